//! Creating files.
//!
//! The kernel locks a directory while it creates a file there, so waiting for the lease would delay every other creation
//! and lookup in it by a round trip. Instead the first attempt starts the acquisition and fails with `ESTALE`. The kernel
//! then resolves the path again without that lock, and the mount makes this step wait for the lease.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo};
use hashlink::LruCache;
use meshdrive_core::interface::{DEFAULT_LEASE_TTL, DriveError, FileKind};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use tokio::time::Instant;

use super::tree_copies::may_be_unit_file;
use super::{MAX_RECENT_CALLERS, OpenFile, RenameGuard, Volume, create_metadata};
use crate::error::{MountError, MountResult};
use crate::inodes::{Inode, Writer};
use crate::lease_records::RecordedLease;
use crate::processes::Caller;

pub(super) const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A lease that no creation has taken within this time is released.
const UNCLAIMED_LEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// Locked until the acquisition has ended. It is empty if the file exists, or once a creation has taken the result.
type Acquisition = Arc<tokio::sync::Mutex<Option<MountResult<RecordedLease>>>>;

/// The ID of a directory and a name in it. The directory may be renamed between the attempts.
type EntryKey = (Option<String>, String);

pub struct Creations {
    acquisitions: Mutex<HashMap<EntryKey, Acquisition>>,
    /// The threads that got `ESTALE` since their last creation, with the directory and the acquisition that they wait
    /// for. The kernel repeats a call only once.
    repeating_threads: Mutex<LruCache<u32, Option<(INodeNo, Acquisition)>>>,
}

impl Creations {
    pub fn new() -> Self {
        Self { acquisitions: Mutex::default(), repeating_threads: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)) }
    }

    pub fn record_repetition(&self, thread_id: u32) {
        self.repeating_threads.lock().insert(thread_id, None);
    }

    /// Waits for the lease of the file that the thread is creating, if that is in `directory`.
    pub async fn wait_for_acquisition(&self, thread_id: u32, directory: INodeNo) {
        let creation = self.repeating_threads.lock().get(&thread_id).cloned().flatten();
        if let Some((_, acquisition)) = creation.filter(|(parent, _)| *parent == directory) {
            drop(acquisition.lock().await);
        }
    }
}

fn create_entry_key(directory: &Inode, path: &DrivePath) -> EntryKey {
    (directory.get_directory_id(), path.iterate_names().next_back().unwrap_or_default().to_owned())
}

impl Volume {
    /// Starts to acquire the lease of `path`, and returns the error that makes the kernel repeat its creation.
    fn begin_acquisition(
        &self,
        thread_id: u32,
        caller: Caller,
        directory: Arc<Inode>,
        path: DrivePath,
        rename_guard: RenameGuard,
    ) -> MountError {
        let parent = directory.number;
        let acquisition = self.spawn_acquisition(Some(caller), directory, path, rename_guard);
        self.creations.repeating_threads.lock().insert(thread_id, Some((parent, acquisition)));
        // If the path names no directory on the mount, the kernel's check of permissions is the request that waits.
        if let Some(Err(error)) = self.notifier.get().map(|notifier| notifier.inval_inode(parent, -1, 0)) {
            tracing::debug!(%error, "cannot invalidate the attributes of a directory");
        }
        self.request_reopening(thread_id, None)
    }

    /// Without `caller` the creation is only predicted, and gets no error of this acquisition.
    fn spawn_acquisition(
        &self,
        caller: Option<Caller>,
        directory: Arc<Inode>,
        path: DrivePath,
        rename_guard: RenameGuard,
    ) -> Acquisition {
        let (volume, key, acquisition) =
            (self.get_shared(), create_entry_key(&directory, &path), Acquisition::default());
        let mut guard = Arc::clone(&acquisition).try_lock_owned().expect("nobody else has the new mutex");
        self.creations.acquisitions.lock().insert(key.clone(), Arc::clone(&acquisition));
        let shared_acquisition = Arc::clone(&acquisition);
        tokio::spawn(async move {
            match volume.acquire_lease_to_create(caller.unwrap_or_default(), &directory, &path).await {
                // The kernel's lookup finds the file, and for `O_EXCL` no further request follows.
                Ok(lease) if lease.grant.etag.is_some() => {
                    volume.invalidate_listing_of(&path);
                    volume.listed_versions.lock().invalidate_all();
                    lease.release_lease().await;
                }
                // The directory was moved, and the repetition has its new path.
                Err(MountError::Posix(Errno::ESTALE)) => {}
                Err(_) if caller.is_none() => {}
                result => *guard = Some(result),
            }
            drop((guard, rename_guard));
            tokio::time::sleep(UNCLAIMED_LEASE_TIMEOUT).await;
            // A late creation waits for the release, since its own acquisition would meet this lease.
            let mut guard = acquisition.lock().await;
            if let Some(Ok(lease)) = guard.take() {
                lease.release_lease().await;
            }
            let mut acquisitions = volume.creations.acquisitions.lock();
            if acquisitions.get(&key).is_some_and(|current| Arc::ptr_eq(current, &acquisition)) {
                acquisitions.remove(&key);
            }
        });
        shared_acquisition
    }

    /// Returns the result of the acquisition that any thread has begun for `path`.
    async fn take_acquisition(&self, directory: &Inode, path: &DrivePath) -> Option<MountResult<RecordedLease>> {
        let acquisition = self.creations.acquisitions.lock().remove(&create_entry_key(directory, path))?;
        acquisition.lock().await.take()
    }

    /// A program that has just removed the file would leave none if it failed now. So it waits for a colleague's lease
    /// or an outage to end.
    async fn acquire_lease_to_create(
        &self,
        caller: Caller,
        directory: &Arc<Inode>,
        path: &DrivePath,
    ) -> MountResult<RecordedLease> {
        let is_replacement =
            self.recent_calls.find_removal_time(caller.process, path).is_some_and(|time| time.elapsed() < self.timeout);
        let deadline = Instant::now() + DEFAULT_LEASE_TTL + self.timeout;
        loop {
            match self.acquire_new_lease(path, Some(Arc::clone(directory))).await {
                Err(MountError::Posix(Errno::EBUSY | Errno::EROFS)) if is_replacement && Instant::now() < deadline => {
                    tokio::time::sleep(LEASE_POLL_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    /// GDAL updates some formats by renaming the file to a backup, and a new one to its name. Another GDAL process that
    /// finds no file in between must not create a new dataset.
    async fn check_gdal_backup(&self, caller: Caller, path: &DrivePath) -> MountResult<()> {
        let Ok(backup_path) = format!("{path}.ogr_bak").parse::<DrivePath>() else { return Ok(()) };
        let is_remover = self.recent_calls.find_removal_time(caller.process, path).is_some();
        if is_remover || !self.processes.has_loaded_library(caller.process, "libgdal").await {
            return Ok(());
        }
        match self.read_latest_info(&backup_path).await {
            Ok(_) => {
                tracing::warn!("{:?} is not created, because {backup_path} has its dataset", path.as_str());
                Err(Errno::EBUSY.into())
            }
            Err(DriveError::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Creates a file that other peers see from its first save. Until then its lease reserves the name.
    pub async fn create_file(
        &self,
        thread_id: u32,
        parent: INodeNo,
        path: DrivePath,
        mode: u32,
        flags: OFlags,
        rename_guard: RenameGuard,
    ) -> MountResult<(Arc<Inode>, FileHandle)> {
        let directory = self.get_inode(parent)?;
        let is_repetition = self.creations.repeating_threads.lock().remove(&thread_id).is_some();
        if let Some(created) = self.create_sidecar(thread_id, &path, mode, flags).await? {
            return Ok(created);
        }
        if let Some(created) = self.create_part(thread_id, &path, mode, flags).await? {
            return Ok(created);
        }
        let opener = self.processes.identify_caller(thread_id).await;
        let lease = match self
            .take_earlier_lease(thread_id, &path)
            .map(Ok)
            .or(self.take_acquisition(&directory, &path).await)
        {
            Some(result) => result?,
            // The next attempt may find that such a name belongs to a unit.
            None if is_repetition || may_be_unit_file(&path) => {
                self.acquire_lease_to_create(opener, &directory, &path).await?
            }
            None => return Err(self.begin_acquisition(thread_id, opener, directory, path, rename_guard)),
        };
        if lease.grant.file_id.get_directory() != directory.get_id_for_entries() {
            lease.release_lease().await;
            return Err(Errno::ESTALE.into());
        }
        let path = directory.get_path().join(path.iterate_names().next_back().unwrap_or_default())?;
        let mut writer = Box::new(Writer::new(self.create_draft(0)?));
        let exists = lease.grant.etag.is_some();
        if !exists && let Err(error) = self.check_gdal_backup(opener, &path).await {
            lease.release_lease().await;
            return Err(error);
        }
        if exists && !flags.contains(OFlags::EXCL) {
            self.creations.record_repetition(thread_id);
            return Err(self.request_reopening(thread_id, Some(lease)));
        }
        self.hold_lease(&mut writer, lease);
        if exists {
            self.release_lease(&mut writer).await;
            return Err(Errno::EEXIST.into());
        }
        if let Some(next_path) = self.predict_next_file(thread_id, opener, parent, &path).await
            && !self.creations.acquisitions.lock().contains_key(&create_entry_key(&directory, &next_path))
        {
            self.spawn_acquisition(None, directory, next_path, rename_guard);
        }
        writer.handle_count = 1;
        writer.replacing_caller = Some(opener);
        writer.mark_changed();
        let is_hidden = path.iterate_names().next_back().is_some_and(|name| name.starts_with('.'));
        let inode = self.inodes.lock().insert_inode(path, create_metadata(FileKind::File, mode));
        inode.state.lock().is_temporary = is_hidden && flags.contains(OFlags::EXCL);
        inode.state.lock().reserved_file_id = writer.get_file_id(None);
        *inode.writer.write().await = Some(writer);
        self.recent_calls.record_creation(opener.process, &inode);
        let file = OpenFile::from_creation(Arc::clone(&inode), opener, flags);
        Ok((inode, self.register_open_file(file)))
    }
}
