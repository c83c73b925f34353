//! A drive as a FUSE file system, on top of a peer's HTTP API. docs/mount.md describes its behaviour.
//!
//! `fuse` translates the kernel's requests into calls of `volume`, which holds the rules. An inode stands for one
//! version and this mount's own changes to it, so a colleague's save never changes an open file. Writes collect in a
//! `draft` until `close` or `fsync` saves them, and what cannot be saved goes to the [`UnsavedStore`].
#![cfg(target_os = "linux")]
// The futures of the client simulation are nested deeper than the default limit.
#![cfg_attr(test, recursion_limit = "256")]

mod base_store;
mod block_cache;
mod blocking;
mod draft;
mod encrypted_file;
mod error;
mod failed_saves;
mod fuse;
mod history;
mod inodes;
mod kernel_entries;
mod lease_records;
mod listed_versions;
mod locks;
mod metadata_cache;
mod peer_view;
mod prefetch;
mod processes;
mod recent_drafts;
#[cfg(test)]
mod simulation;
mod snapshots;
mod sqlite;
mod unsaved;
mod volume;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fuser::asynchronous::AsyncAdapter;
use fuser::{Session, SessionACL, SessionUnmounter};
use meshdrive_client::{HttpDrive, Interface};
use meshdrive_core::interface::Administration;
pub use snapshots::mount_snapshots;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;
pub use unsaved::units::RetryBase;
pub use unsaved::{UnsavedEdit, UnsavedStore};
pub use volume::{ChangeNotification, GatewayOptions};

const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A mounted drive.
pub struct Mount {
    unmounter: SessionUnmounter,
    session: JoinHandle<std::io::Result<()>>,
    volume: Arc<volume::Volume>,
    _cache_invalidation: AbortOnDropHandle<()>,
}

impl Mount {
    /// Mounts `drive` on the empty directory `mount_point`. Requests run on the current tokio runtime.
    ///
    /// With `gateway`, the mount serves Samba, and admits every user who can reach `mount_point`.
    pub async fn start(
        drive: HttpDrive,
        mount_point: &Path,
        unsaved: UnsavedStore,
        timeout: Duration,
        gateway: Option<GatewayOptions>,
    ) -> Result<Self> {
        let describe_failure = || format!("cannot mount on {}", mount_point.display());
        let mount_point = mount_point.canonicalize().with_context(describe_failure)?;
        // Mounting would hide the directory's files, which may include the peer's own.
        let is_empty = mount_point.read_dir().with_context(describe_failure)?.next().is_none();
        ensure!(is_empty, "{}: the directory is not empty", describe_failure());
        for edit in unsaved.list_edits()? {
            unsaved.complete_in_background(edit);
        }
        for (_, error) in unsaved.list_damaged_edits()? {
            tracing::warn!("{error:#}");
        }
        unsaved.reserve_space();
        let status = drive.get_status().await?;
        let (drive, processes) =
            (Arc::new(drive.with_interface(Interface::Mount)), Arc::new(processes::proc_files::ProcFiles));
        let mut bases = base_store::BaseStore::open(unsaved.get_directory(), &status, &mount_point, processes.clone())?;
        bases.keeps_process_bases = gateway.is_none();
        let lease_records = lease_records::LeaseRecords::open(unsaved.clone(), status.peer.clone())
            .with_context(|| format!("cannot open the lease records in {}", unsaved.get_directory().display()))?;
        let volume = volume::Volume::new(
            (drive.clone(), drive),
            processes,
            mount_point.clone(),
            unsaved,
            bases.into(),
            lease_records,
            timeout,
        );
        let adapter = AsyncAdapter::with_runtime(fuse::FuseAdapter(volume.clone()), tokio::runtime::Handle::current());
        let config = fuse::create_mount_config(if gateway.is_some() { SessionACL::All } else { SessionACL::Owner });
        if let Some(options) = gateway {
            volume.enable_gateway(options);
        }
        let mut session = Session::new(adapter, &mount_point, &config).with_context(describe_failure)?;
        let notifier = volume.notifier.get_or_init(|| session.notifier()).clone();
        let shared_volume = volume.clone();
        let cache_invalidation = tokio::spawn(async move {
            tokio::join!(
                volume.watch_drive(&status.peer),
                volume.follow_working_directories(),
                volume.retry_unreported_edits(),
                volume.maintain_gateway(),
                volume.kernel_entries.send_expiries(notifier)
            );
        });
        Ok(Self {
            unmounter: session.unmount_callable(),
            session: tokio::task::spawn_blocking(|| session.run()),
            volume: shared_volume,
            _cache_invalidation: AbortOnDropHandle::new(cache_invalidation),
        })
    }

    /// Detaches the mount. Files that are open keep working until they are closed.
    pub fn unmount(&mut self) -> Result<()> {
        self.unmounter.unmount().context("cannot unmount")
    }

    /// Waits until the drive is unmounted and its last file is closed.
    pub async fn wait_until_closed(&mut self) -> Result<()> {
        let result = (&mut self.session).await;
        self.wait_for_deferred_saves().await;
        Ok(result??)
    }

    /// Waits until no file is open and every save has ended. A detached mount can outlast that: a working directory keeps it,
    /// and so does its copy in another mount namespace.
    pub async fn wait_until_saved(&self) {
        while self.volume.has_open_files() {
            // The kernel discards the releases that are pending when the last reference to the mount ends.
            if self.session.is_finished() {
                self.volume.release_all_files().await;
            }
            tokio::time::sleep(CLOSE_POLL_INTERVAL).await;
        }
        self.wait_for_deferred_saves().await;
    }

    async fn wait_for_deferred_saves(&self) {
        self.volume.deferred_saves.close();
        self.volume.deferred_saves.wait().await;
    }
}
