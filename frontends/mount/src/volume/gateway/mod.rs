//! The rules of a mount whose only caller is Samba. docs/gateway.md describes their effect.
//!
//! | Samba | So this mount |
//! | --- | --- |
//! | Runs all programs of a client in one process | Keeps no bases for processes, and takes a read under the lease for the load of a document |
//! | Opens a file through `/proc/self/fd`, so that the kernel looks up no name after `ESTALE` | Makes Samba repeat the `open` |
//! | Matches the paths of notifications byte by byte, and searches other spellings itself | Finds only the stored spelling |
//! | Checks the target of a rename itself, and then calls a plain `rename` | Replaces a file only if that check has found one |
//! | Serves clients that ignore the result of a close | Retries every save that fails there |

mod extended_attributes;
mod lock_leases;
mod notifications;
mod replacements;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use fuser::Errno;
use meshdrive_client::lock_files::is_lock_file;
use meshdrive_core::interface::VersionInfo;
use meshdrive_core::path::DrivePath;
use tokio::sync::mpsc;

use self::lock_leases::LockLeases;
pub use self::notifications::ChangeNotification;
use self::replacements::LookupCounts;
use super::{OpenFile, Volume};

/// Enough for one sequential reader. A gateway runs a mount for each user.
const CACHED_BLOCK_COUNT: usize = 32;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// A program writes its lock file in a few consecutive calls.
const LOCK_FILE_SAVE_DELAY: Duration = Duration::from_millis(200);
/// A larger file has more than the name of a user.
const MAX_LOCK_FILE_BYTES: u64 = 4096;

/// The settings of a mount that Samba exports.
pub struct GatewayOptions {
    /// The user ID and the group ID under which Samba serves the user. They own every file.
    pub user_id: u32,
    /// Receives the changes of open directories that did not pass through this mount.
    pub notifications: mpsc::Sender<ChangeNotification>,
}

pub struct Gateway {
    options: GatewayOptions,
    lock_leases: LockLeases,
    lookup_counts: LookupCounts,
    /// Whether a change may have caused no notification.
    has_missed_changes: AtomicBool,
}

impl Volume {
    /// Must precede the first request.
    pub fn enable_gateway(&self, options: GatewayOptions) {
        self.blocks.set_capacity(CACHED_BLOCK_COUNT);
        self.gateway.get_or_init(|| Gateway {
            options,
            lock_leases: LockLeases::default(),
            lookup_counts: LookupCounts::default(),
            has_missed_changes: false.into(),
        });
    }

    pub fn is_gateway(&self) -> bool {
        self.gateway.get().is_some()
    }

    pub fn get_gateway_user_id(&self) -> Option<u32> {
        self.gateway.get().map(|gateway| gateway.options.user_id)
    }

    /// Frees the memory of finished reads, and reports missed changes. It never returns on a gateway.
    pub async fn maintain_gateway(&self) {
        while self.is_gateway() {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            self.blocks.clear_if_idle();
            self.report_missed_changes();
        }
    }

    /// Samba reports `ETXTBSY` as a sharing violation, and `EBUSY` as denied access.
    pub fn translate_refusal(&self, error: impl Into<Errno>) -> Errno {
        match error.into() {
            Errno::EBUSY if self.is_gateway() => Errno::ETXTBSY,
            errno => errno,
        }
    }

    /// Returns the error for the thread's failed `open`. After `EAGAIN`, Samba looks the name up again in 1 s.
    pub async fn translate_open_error(&self, thread_id: u32, errno: Errno) -> Errno {
        if errno != Errno::ESTALE || !self.is_gateway() {
            return self.translate_refusal(errno);
        }
        self.cancel_reopening(thread_id).await;
        Errno::EAGAIN
    }

    /// Returns whether a lookup of `path` must not find `version`.
    pub(super) fn is_hidden_spelling(&self, path: &DrivePath, version: &VersionInfo) -> bool {
        self.is_gateway() && path.iterate_names().next_back() != version.path.iterate_names().next_back()
    }

    /// Saves `file` soon if it is a lock file. Office and AutoCAD keep theirs open, and a colleague's program reads from it
    /// who has the document.
    pub fn schedule_lock_file_save(&self, file: Arc<OpenFile>) {
        let is_small = |file: &OpenFile| file.inode.state.lock().metadata.size <= MAX_LOCK_FILE_BYTES;
        if !self.is_gateway() || !is_small(&file) || !is_lock_file(&file.inode.get_path()) {
            return;
        }
        let volume = self.get_shared();
        self.deferred_saves.spawn(async move {
            tokio::time::sleep(LOCK_FILE_SAVE_DELAY).await;
            let mut writer_slot = file.inode.writer.write().await;
            if let Some(writer) =
                writer_slot.as_mut().filter(|writer| writer.get_lease_epoch().is_some() && is_small(&file))
                && let Err(error) = volume.save_changes(file.opener, &file.inode, writer).await
            {
                tracing::debug!(%error, "the save of a lock file is left to its close");
            }
        });
    }
}
