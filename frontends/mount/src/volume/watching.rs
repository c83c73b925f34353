//! Follows the drive's changes while the mount is in use. They update the times of directories, and invalidate caches.

use std::convert::Infallible;
use std::ffi::OsStr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fuser::INodeNo;
use futures::TryStreamExt;
use meshdrive_core::interface::{DriveResult, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{Volume, get_current_time};
use crate::inodes::Inode;
use crate::metadata_cache::Epoch;

/// A watch makes a laptop receive every head of the drive, so an unused mount ends it.
const WATCH_IDLE_TIMEOUT: Duration = Duration::from_secs(900);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// With fewer names in use, the mount caches nothing for long: asking the peer is quick enough, and has no lag.
pub const MIN_CACHED_NAME_COUNT: usize = 256;

#[derive(Default)]
pub struct Watch {
    /// Whether the kernel can expire all entries at once, which Linux does from version 6.16.
    can_expire_entries: AtomicBool,
    last_use_time: Mutex<Option<Instant>>,
    start_request: Notify,
    /// Signals that a directory which the kernel knows may have been moved.
    pub(super) directory_change: Notify,
}

impl Watch {
    pub fn record_use(&self) {
        *self.last_use_time.lock() = Some(Instant::now());
        self.start_request.notify_waiters();
    }

    fn is_idle(&self) -> bool {
        self.last_use_time.lock().is_none_or(|time| time.elapsed() > WATCH_IDLE_TIMEOUT)
    }
}

impl Volume {
    /// Watches the drive whenever the mount is in use. `own_peer` is the name of its peer. It never returns.
    pub async fn watch_drive(&self, own_peer: &str) {
        let can_expire_entries = self.notifier.get().is_some_and(|notifier| notifier.inc_epoch().is_ok());
        self.watch.can_expire_entries.store(can_expire_entries, Ordering::Relaxed);
        self.watch.record_use();
        loop {
            let start_request = self.watch.start_request.notified();
            if self.is_watch_idle() {
                start_request.await;
            }
            let result = self.follow_changes(own_peer).await;
            self.reset_caches(false);
            if let Err(error) = result {
                tracing::debug!(%error, "the watch of the drive has ended");
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    fn is_watch_idle(&self) -> bool {
        self.watch.is_idle() && !self.has_watching_client()
    }

    async fn follow_changes(&self, own_peer: &str) -> DriveResult<()> {
        let hints = self.drive.subscribe_hints("").await?;
        self.record_missed_changes();
        self.report_missed_changes();
        let changes = hints.try_for_each(|version| {
            self.apply_change(&version, version.peer == own_peer);
            std::future::ready(Ok(()))
        });
        let idleness = async {
            while !self.is_watch_idle() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            result = changes => result,
            Err(error) = self.follow_pins() => Err(error),
            () = idleness => Ok(()),
        }
    }

    /// Enables the caches once all pins have been complete. Before that, a download can change what a path shows
    /// without an event, because its version may be older than the watch.
    async fn follow_pins(&self) -> DriveResult<Infallible> {
        let mut known_paths = Vec::new();
        loop {
            let pins = self.drive.list_pins().await?;
            let is_complete = pins.iter().all(|pin| pin.complete);
            let paths = Vec::from_iter(pins.into_iter().map(|pin| pin.path));
            if paths != known_paths || is_complete && self.metadata_cache.lock().get_epoch().is_none() {
                self.reset_caches(is_complete);
            }
            known_paths = paths;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn reset_caches(&self, is_enabled: bool) {
        self.listed_versions.lock().invalidate_all();
        self.metadata_cache.lock().reset_cache(is_enabled);
        self.kernel_entries.expire_all();
    }

    /// `is_local` says whether this mount's peer saved `version`.
    fn apply_change(&self, version: &VersionInfo, is_local: bool) {
        self.metadata_cache.lock().record_change(version);
        self.invalidate_listing_of(&version.path);
        let inodes = self.inodes.lock().list_spellings(&version.path);
        inodes.iter().for_each(|inode| self.kernel_entries.expire_entry(inode.number));
        let is_known = |inode: &Inode| {
            inode.is_being_changed() || inode.get_saved_version().is_some_and(|saved| saved.etag == version.etag)
        };
        if !is_local || !inodes.iter().any(|inode| is_known(inode)) {
            self.update_directory_time(version, is_local);
        }
        // Samba reports the changes of its own calls.
        if !is_local || version.conflict.is_some() {
            self.report_change(version);
        }
        let directories = Vec::from_iter(inodes.iter().filter(|inode| inode.is_directory()));
        if directories.is_empty() {
            return;
        }
        self.watch.directory_change.notify_one();
        // Another directory may have taken the path, and no event names the entries below it.
        self.listed_versions.lock().invalidate_all();
        self.metadata_cache.lock().advance_epoch();
        let descendants = self.inodes.lock().list_descendants(&version.path);
        for inode in descendants.iter().chain(&inodes) {
            self.metadata_cache.lock().remove_listing(inode.number);
            self.kernel_entries.expire_entry(inode.number);
        }
        for directory in directories.into_iter().filter(|_| version.kind == FileKind::Directory && !version.deleted) {
            let is_older = |saved: &VersionInfo| {
                (&saved.file_id, &saved.directory_id) == (&version.file_id, &version.directory_id)
                    && saved.version < version.version
            };
            if !directory.is_being_changed() && directory.get_saved_version().is_some_and(|saved| is_older(&saved)) {
                directory.set_saved_version(version.clone());
            }
        }
    }

    /// Updates the times of the directory of `version`, unless its writer set them afterwards, as `cp -a` does.
    fn update_directory_time(&self, version: &VersionInfo, is_local: bool) {
        let Some((path, _)) = version.path.split_last() else { return };
        let directories = self.inodes.lock().list_spellings(&path);
        for directory in directories.iter().filter(|inode| inode.is_directory()) {
            let mut state = directory.state.lock();
            let is_set_later = |saved: &VersionInfo| saved.peer == version.peer && saved.saved_ns >= version.saved_ns;
            if is_local && state.metadata.changed_ns >= version.saved_ns
                || state.saved.as_deref().is_some_and(is_set_later)
            {
                continue;
            }
            let now = get_current_time();
            (state.metadata.modified_ns, state.metadata.changed_ns) = (now, now);
            drop(state);
            if let Some(Err(error)) = self.notifier.get().map(|notifier| notifier.inval_inode(directory.number, -1, 0))
            {
                tracing::debug!(?path, %error, "cannot invalidate the attributes of a directory");
            }
        }
    }

    /// Removes the cached listing that has `path`.
    pub fn invalidate_listing_of(&self, path: &DrivePath) {
        let Some((directory, _)) = path.split_last() else { return };
        let directories = self.inodes.lock().list_spellings(&directory);
        directories.iter().for_each(|directory| self.metadata_cache.lock().remove_listing(directory.number));
    }

    /// Returns whether the kernel may keep the entry `name` of `parent` until `inode` changes, and if so records that.
    /// `epoch` is that of the start of the lookup.
    pub fn grant_long_ttl(&self, epoch: Option<Epoch>, parent: INodeNo, name: &OsStr, inode: &Inode) -> bool {
        // A change that comes after these checks needs one of the locks, and then expires the entry.
        let Ok(writer_slot) = inode.writer.try_read() else { return false };
        let inodes = self.inodes.lock();
        let cache = self.metadata_cache.lock();
        let is_current = |saved: &VersionInfo| cache.is_current(&saved.path, saved.file_id, saved.version);
        // A client of a gateway reads the entry as soon as it is notified, and an expiry can take longer.
        let is_granted = self.watch.can_expire_entries.load(Ordering::Relaxed)
            && !self.is_gateway()
            && inodes.get_inode_count() >= MIN_CACHED_NAME_COUNT
            && epoch.is_some()
            && epoch == cache.get_epoch()
            && writer_slot.is_none()
            && inodes.is_linked(inode)
            && inodes.get_inode(parent).is_ok_and(|parent| inodes.is_linked(&parent))
            && inode.get_saved_version().is_some_and(|saved| is_current(&saved));
        if is_granted {
            self.kernel_entries.insert_entry(inode.number, parent, name.to_owned());
        }
        is_granted
    }
}
