//! Opening files.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo};
use meshdrive_client::shapefile::{MAIN_PART, PartName};
use meshdrive_core::interface::{DriveError, FileId};
use meshdrive_core::path::DrivePath;
use rustix::fs::OFlags;
use tokio::time::Instant;

use super::leases::is_lease_on_version;
use super::{OpenFile, Volume};
use crate::error::{MountError, MountResult};
use crate::inodes::{Inode, InodeState, Writer};
use crate::lease_records::RecordedLease;
use crate::processes::ProcessKey;

/// The repeated `open` follows its lookup at once. A later one is a new call, and checks the version itself.
const MAX_REOPENING_DELAY: Duration = Duration::from_secs(1);

/// An `open` that the kernel is repeating.
pub struct Reopening {
    /// Acquired by the first attempt.
    lease: Option<RecordedLease>,
    /// The inode that the lookup between the attempts found to be current, and when.
    current_inode: Option<(INodeNo, Instant)>,
}

impl Volume {
    pub fn get_open_file(&self, handle: FileHandle) -> Result<Arc<OpenFile>, Errno> {
        self.open_files.lock().get(&handle).cloned().ok_or(Errno::EBADF)
    }

    /// The edit of a shapefile counts as an open file until it is saved.
    pub fn has_open_files(&self) -> bool {
        !self.open_files.lock().is_empty() || self.shapefiles.has_edits()
    }

    /// Returns the process that has opened each handle of `inode`.
    pub(super) fn list_openers(&self, inode: &Inode) -> Vec<ProcessKey> {
        let open_files = self.open_files.lock();
        open_files.values().filter(|file| file.inode.number == inode.number).map(|file| file.opener.process).collect()
    }

    pub(super) fn register_open_file(&self, mut file: OpenFile) -> FileHandle {
        if file.flags.intersects(OFlags::WRONLY | OFlags::RDWR) {
            file.last_process_id = self.processes.get_last_process_id();
        }
        // The mount changes the attributes of such a file without a reply to the kernel.
        if file.is_writable() {
            self.kernel_entries.expire_entry(file.inode.number);
            self.recent_calls.record_written_path(file.opener.process, file.inode.get_path());
        }
        let handle = self.allocate_handle();
        self.open_files.lock().insert(handle, Arc::new(file));
        handle
    }

    /// After `ESTALE` the kernel looks the path up again and repeats the `open` once. The repetition accepts the version
    /// that it finds, or keeps `lease`, so that even a file that changes constantly can be opened.
    pub(super) fn request_reopening(&self, thread_id: u32, lease: Option<RecordedLease>) -> MountError {
        self.listed_versions.lock().invalidate_all();
        if let Some(epoch) = lease.as_ref().map(|lease| (lease.grant.file_id, lease.grant.lease_epoch)) {
            tokio::spawn(self.get_shared().release_unclaimed_lease(thread_id, epoch));
        }
        self.reopening_threads.lock().insert(thread_id, Reopening { lease, current_inode: None });
        Errno::ESTALE.into()
    }

    /// Ends the thread's [`Self::request_reopening`], for which the kernel will look up no name.
    pub(super) async fn cancel_reopening(&self, thread_id: u32) {
        let reopening = self.reopening_threads.lock().remove(&thread_id);
        if let Some(lease) = reopening.and_then(|reopening| reopening.lease) {
            lease.release_lease().await;
        }
    }

    /// The kernel repeats no `open` if its lookup fails, and the lease with `epoch` would then block colleagues.
    async fn release_unclaimed_lease(self: Arc<Self>, thread_id: u32, (file_id, epoch): (FileId, u64)) {
        tokio::time::sleep(MAX_REOPENING_DELAY).await;
        if let Some(reopening) = self.reopening_threads.lock().peek_mut(&thread_id) {
            reopening.lease.take_if(|lease| lease.grant.file_id == file_id && lease.grant.lease_epoch == epoch);
        }
    }

    /// Records the result of a lookup. After a failure only a creation can follow, and it needs only the lease.
    pub(super) fn record_lookup(&self, thread_id: u32, inode: Option<&Inode>) {
        let mut threads = self.reopening_threads.lock();
        let Some(reopening) = threads.get_mut(&thread_id) else { return };
        reopening.current_inode = inode.map(|inode| (inode.number, Instant::now()));
        if inode.is_none() && reopening.lease.is_none() {
            threads.remove(&thread_id);
        }
    }

    pub async fn open_file(&self, thread_id: u32, inode: Arc<Inode>, flags: OFlags) -> MountResult<FileHandle> {
        let opener = self.processes.identify_caller(thread_id).await;
        let is_layer = self.is_layer_opening(opener, &inode.get_path(), flags).await;
        let mut file = OpenFile { is_layer, ..OpenFile::new(Arc::clone(&inode), opener, flags) };
        if inode.is_sidecar() {
            return self.open_sidecar(file).await;
        }
        self.database_threads.lock().remove(&(thread_id, inode.get_path()));
        // A database takes its lease for each write transaction instead.
        let is_database = self.is_database_opening(&file).await;
        file.is_writer = file.is_writable() && !is_database;
        // The rename of a directory must find the handle.
        let rename_guard = if file.is_writer { Some(self.rename_lock.read().await) } else { None };
        if file.is_writer {
            file = match self.open_part_for_writing(thread_id, file).await? {
                Ok(handle) => return Ok(handle),
                Err(ordinary_file) => ordinary_file,
            };
            self.open_for_writing(thread_id, &file).await?;
        } else if !self.is_current_file(thread_id, &file).await? {
            self.invalidate_listing_of(&inode.get_path());
            self.record_found_file(thread_id, &inode).await;
            return Err(self.request_reopening(thread_id, None));
        }
        // The kernel answers each cached read of an empty file itself. A stale writer must be seen to read it.
        if !flags.intersects(OFlags::WRONLY | OFlags::TRUNC) && inode.state.lock().metadata.size == 0 {
            file.is_direct = file.is_writer && self.has_read_only_older_content(opener, &inode).await;
            if !file.is_direct {
                self.record_read(&file).await;
            }
        }
        self.record_document_load(&file).await;
        let handle = self.register_open_file(file);
        drop(rename_guard);
        if is_database && !self.is_being_copied(&inode, opener).await {
            let attachment = self.attach_database(&inode, opener).await;
            let database = attachment.inspect_err(|_| drop(self.open_files.lock().remove(&handle)))?;
            self.record_database_thread(thread_id, &database);
        }
        if let Some(database) = inode.get_database() {
            database.wait_for_refresh().await;
        }
        Ok(handle)
    }

    /// Returns whether `file` has the version that a reader must get.
    async fn is_current_file(&self, thread_id: u32, file: &OpenFile) -> MountResult<bool> {
        let lookup = self.reopening_threads.lock().remove(&thread_id).and_then(|reopening| reopening.current_inode);
        let is_looked_up =
            lookup.is_some_and(|(number, time)| number == file.inode.number && time.elapsed() < MAX_REOPENING_DELAY);
        let main_part = PartName::parse(&file.inode.get_path()).filter(|name| name.index == MAIN_PART);
        match (self.is_current_part(file).await, main_part) {
            (Some(true), Some(name)) => Ok(self.fetch_part_headers(file.opener.process, &name).await.map(|()| true)?),
            (Some(is_current), _) => Ok(is_current),
            (None, main_part) => Ok(is_looked_up && main_part.is_none() || self.is_newest_version(&file.inode).await?),
        }
    }

    async fn is_newest_version(&self, inode: &Inode) -> MountResult<bool> {
        self.unlink_if_superseded(inode).await;
        let is_linked = self.inodes.lock().is_linked(inode);
        if !is_linked || inode.is_being_changed() {
            return Ok(is_linked);
        }
        let earlier_version = inode.get_saved_version();
        let newest = self.peer_view.find_info(&inode.get_path()).await?;
        let Some((saved, newest)) = inode.get_saved_version().zip(newest) else { return Ok(false) };
        let is_undone = saved.file_id == newest.file_id && saved.version >= newest.version && saved.etag != newest.etag;
        // A lookup keeps an inode that is ahead of the peer, but only a recovery of the drive lasts beyond this request.
        if is_undone && earlier_version.as_ref() == Some(&saved) && !inode.is_being_changed() {
            self.inodes.lock().unlink_path(inode);
        }
        Ok(saved.etag == newest.etag)
    }

    async fn open_for_writing(&self, thread_id: u32, file: &OpenFile) -> MountResult<()> {
        let inode = &file.inode;
        inode.opening_count.fetch_add(1, Ordering::SeqCst);
        let mut writer_slot = inode.writer.write().await;
        inode.state.lock().is_awaiting_lease = writer_slot.as_ref().is_none_or(|writer| !writer.is_active());
        let result = self.add_writer(thread_id, file, &mut writer_slot).await;
        // The lock passes to the next `open` without being free in between.
        let is_last_opening = inode.opening_count.fetch_sub(1, Ordering::SeqCst) == 1;
        inode.state.lock().is_awaiting_lease &= result.is_err() && !is_last_opening;
        result
    }

    async fn add_writer(
        &self,
        thread_id: u32,
        file: &OpenFile,
        writer_slot: &mut Option<Box<Writer>>,
    ) -> MountResult<()> {
        let metadata = file.inode.get_state().metadata;
        if !self.inodes.lock().is_linked(&file.inode) {
            return Err(self.request_reopening(thread_id, None));
        }
        let mut writer = match writer_slot.take() {
            Some(writer) => writer,
            None => Box::new(Writer::new(self.create_draft(metadata.size)?)),
        };
        let result = self.add_handle(thread_id, file, &mut writer).await;
        // The acquisition has shown that a layer can be edited. Otherwise QGIS loads it read-only.
        if writer.handle_count == writer.layer_handle_count {
            self.release_lease(&mut writer).await;
        }
        if writer.handle_count > 0 {
            *writer_slot = Some(writer);
        }
        result
    }

    async fn add_handle(&self, thread_id: u32, file: &OpenFile, writer: &mut Writer) -> MountResult<()> {
        if file.flags.contains(OFlags::TRUNC)
            && file.inode.get_database().is_some()
            && !file.inode.state.lock().is_detached
        {
            if writer.has_changes()
                || file.inode.get_database().is_some_and(|database| self.is_in_transaction(&database))
            {
                return Err(Errno::EBUSY.into());
            }
            // The connections stay on their version, as if a colleague had replaced the file.
            self.release_lease(writer).await;
            self.inodes.lock().unlink_path(&file.inode);
            return Err(self.request_reopening(thread_id, None));
        }
        if writer.get_lease_epoch().is_none() {
            match self.lease_opened_version(thread_id, file, writer).await {
                // The save waits for the lease, or else keeps the edit.
                Err(MountError::Posix(Errno::EBUSY | Errno::EROFS))
                    if file.is_layer_rewrite() && self.inodes.lock().is_linked(&file.inode) => {}
                result => result?,
            }
            file.inode.state.lock().is_awaiting_lease = false;
        }
        self.reopening_threads.lock().remove(&thread_id);
        if file.flags.contains(OFlags::TRUNC) {
            if file.is_layer {
                self.allow_layer_rewrite(file.opener, &file.inode).await;
            }
            self.begin_replacement(file.opener, &file.inode, writer).await?;
            self.edit_content(&file.inode, writer, 0, |draft| draft.set_size(0))?;
        }
        writer.handle_count += 1;
        writer.layer_handle_count += usize::from(file.is_layer);
        Ok(())
    }

    /// Makes `writer` hold the lease on the version of `file`.
    async fn lease_opened_version(&self, thread_id: u32, file: &OpenFile, writer: &mut Writer) -> MountResult<()> {
        let InodeState { path, saved, .. } = file.inode.get_state();
        let is_repetition = self.reopening_threads.lock().contains_key(&thread_id);
        let directory = self.inodes.lock().find_parent(&file.inode);
        let lease = self.acquire_lease_to_open(thread_id, &path, directory).await?;
        if !is_lease_on_version(&lease, saved.as_deref()) || writer.is_superseded_before(&lease) {
            // An earlier handle that has lost or released the lease must not keep the path on this old version.
            self.inodes.lock().unlink_path(&file.inode);
            if !is_repetition {
                return Err(self.request_reopening(thread_id, Some(lease)));
            }
            lease.release_lease().await;
            return Err(Errno::EBUSY.into());
        }
        self.hold_lease(writer, lease);
        Ok(())
    }

    /// Returns the lease of the thread's first attempt, or else a new one.
    pub(super) async fn acquire_lease_to_open(
        &self,
        thread_id: u32,
        path: &DrivePath,
        directory: Option<Arc<Inode>>,
    ) -> MountResult<RecordedLease> {
        match self.take_earlier_lease(thread_id, path) {
            Some(lease) => Ok(lease),
            None => self.acquire_new_lease(path, directory).await,
        }
    }

    pub(super) fn take_earlier_lease(&self, thread_id: u32, path: &DrivePath) -> Option<RecordedLease> {
        self.reopening_threads.lock().remove(&thread_id)?.lease.filter(|lease| lease.path == *path)
    }

    /// Fails with `EROFS` if the drive is unreachable. Shells ignore an error of `close`, and on this one editors fall
    /// back to reading.
    pub(super) async fn acquire_new_lease(
        &self,
        path: &DrivePath,
        directory: Option<Arc<Inode>>,
    ) -> MountResult<RecordedLease> {
        let acquire_lease = || async {
            let path = match directory.as_ref().zip(path.split_last()) {
                Some((directory, (_, name))) => directory.get_path().join(name)?,
                None => path.clone(),
            };
            let acquisition = self.lease_records.acquire_lease(&path, self.create_entry_options(directory.as_deref()));
            Ok(self.peer_view.run_online(&path, acquisition).await?)
        };
        self.run_in_directories(directory.as_slice(), acquire_lease).await.map_err(|error| {
            let errno = match &error {
                MountError::Drive(
                    DriveError::Unavailable(_) | DriveError::CatchingUp(_) | DriveError::OutcomeUnknown,
                ) => Errno::EROFS,
                MountError::Drive(DriveError::LeaseHeld(_)) => Errno::EBUSY,
                _ => return error,
            };
            tracing::warn!("{:?} cannot be opened for writing: {error}", path.as_str());
            MountError::from(errno)
        })
    }
}
