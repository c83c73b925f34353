//! Opening and closing files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, INodeNo, LockOwner};
use meshdrive_client::shapefile::{MAIN_PART, PartName};
use meshdrive_core::interface::DriveError;
use meshdrive_core::path::DrivePath;
use rustix::fs::OFlags;

use super::leases::is_lease_on_version;
use super::qgis::is_layer_opening;
use super::{OpenFile, Volume};
use crate::error::{MountError, MountResult};
use crate::inodes::{Inode, InodeState, Writer};
use crate::lease_records::RecordedLease;
use crate::processes::{has_writable_descriptor, identify_caller};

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

    pub(super) fn register_open_file(&self, file: OpenFile) -> FileHandle {
        // The mount changes the attributes of such a file without a reply to the kernel.
        if file.is_writable() {
            self.kernel_entries.expire_entry(file.inode.number);
        }
        let handle = self.allocate_handle();
        self.open_files.lock().insert(handle, Arc::new(file));
        handle
    }

    /// After `ESTALE` the kernel looks the path up again and repeats the `open` once. The repetition accepts the version
    /// that it finds, or keeps `lease`, so that even a file that changes constantly can be opened.
    pub(super) fn request_reopening(&self, thread_id: u32, lease: Option<RecordedLease>) -> MountError {
        self.listed_versions.lock().invalidate_all();
        if let Some(epoch) = lease.as_ref().map(|lease| (lease.grant.file_id.clone(), lease.grant.lease_epoch)) {
            tokio::spawn(self.get_shared().release_unclaimed_lease(thread_id, epoch));
        }
        self.reopening_threads.lock().insert(thread_id, Reopening { lease, current_inode: None });
        Errno::ESTALE.into()
    }

    /// The kernel repeats no `open` if its lookup fails, and the lease with `epoch` would then block colleagues.
    async fn release_unclaimed_lease(self: Arc<Self>, thread_id: u32, (file_id, epoch): (String, u64)) {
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
        let opener = identify_caller(thread_id).await;
        let is_layer = is_layer_opening(opener, &inode.get_path(), flags).await;
        let mut file = OpenFile {
            inode: Arc::clone(&inode),
            opener,
            flags,
            is_writer: false,
            is_layer,
            has_been_read: false.into(),
        };
        if inode.is_sidecar() {
            return self.open_sidecar(file).await;
        }
        self.database_threads.lock().remove(&(thread_id, inode.get_path()));
        // A database takes its lease for each write transaction instead.
        let is_database = self.is_database_opening(&file).await;
        file.is_writer = file.is_writable() && !is_database;
        if file.is_writer {
            file = match self.open_part_for_writing(thread_id, file).await? {
                Ok(handle) => return Ok(handle),
                Err(ordinary_file) => ordinary_file,
            };
            self.open_for_writing(thread_id, &file).await?;
        } else if !self.is_current_file(thread_id, &file).await? {
            self.invalidate_listing_of(&inode.get_path());
            return Err(self.request_reopening(thread_id, None));
        }
        self.record_document_load(&file).await;
        let handle = self.register_open_file(file);
        if is_database {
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
        let is_linked = self.inodes.lock().is_linked(inode);
        if !is_linked || inode.is_being_changed() {
            return Ok(is_linked);
        }
        let newest = self.peer_view.find_info(&inode.get_path()).await?;
        Ok(inode.get_saved_version().zip(newest).is_some_and(|(saved, newest)| saved.etag == newest.etag))
    }

    async fn open_for_writing(&self, thread_id: u32, file: &OpenFile) -> MountResult<()> {
        let mut writer_slot = file.inode.writer.write().await;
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
            let InodeState { path, saved, .. } = file.inode.get_state();
            let is_repetition = self.reopening_threads.lock().contains_key(&thread_id);
            let lease = self.acquire_lease_to_open(thread_id, &path).await?;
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
        }
        self.reopening_threads.lock().remove(&thread_id);
        if file.flags.contains(OFlags::TRUNC) {
            self.begin_replacement(file.opener, &file.inode, writer).await?;
            self.edit_content(&file.inode, writer, 0, |draft| draft.set_size(0))?;
        }
        writer.handle_count += 1;
        writer.layer_handle_count += usize::from(file.is_layer);
        Ok(())
    }

    /// Returns the lease of the thread's first attempt, or else a new one.
    pub(super) async fn acquire_lease_to_open(&self, thread_id: u32, path: &DrivePath) -> MountResult<RecordedLease> {
        match self.take_earlier_lease(thread_id, path) {
            Some(lease) => Ok(lease),
            None => self.acquire_new_lease(path).await,
        }
    }

    pub(super) fn take_earlier_lease(&self, thread_id: u32, path: &DrivePath) -> Option<RecordedLease> {
        self.reopening_threads.lock().remove(&thread_id)?.lease.filter(|lease| lease.path == *path)
    }

    /// Fails with `EROFS` if the drive is unreachable. Shells ignore an error of `close`, and on this one editors fall
    /// back to reading.
    pub(super) async fn acquire_new_lease(&self, path: &DrivePath) -> MountResult<RecordedLease> {
        self.acquire_lease(path, None).await.map_err(|error| {
            let errno = match error {
                DriveError::Unavailable(_) | DriveError::CatchingUp(_) | DriveError::OutcomeUnknown => Errno::EROFS,
                DriveError::LeaseHeld(_) => Errno::EBUSY,
                error => return error.into(),
            };
            tracing::warn!("{:?} cannot be opened for writing: {error}", path.as_str());
            errno.into()
        })
    }

    /// Handles the `close` of one descriptor.
    ///
    /// A shell's `>` closes a duplicate before anything is written, and each child process closes what it inherited.
    /// Saving then would publish an empty or partial version, so the save waits for the opener's last descriptor.
    pub async fn flush_file(&self, thread_id: u32, file: &OpenFile, owner: LockOwner) -> MountResult<()> {
        if file.inode.is_database_file() {
            return self.flush_database_file(thread_id, file, owner).await;
        }
        if !file.is_writer {
            return Ok(());
        }
        if file.inode.is_edited_part() {
            return self.flush_part(thread_id, file).await;
        }
        let is_still_open = self.is_still_open(file).await;
        let mut writer_slot = file.inode.writer.write().await;
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        let is_only_handle = writer.handle_count - writer.layer_handle_count <= usize::from(!file.is_layer);
        // Another layer of the same file does not delay the save of a commit.
        if is_only_handle && is_still_open && !file.is_layer {
            return Ok(());
        }
        // The kernel sends the release after `close` has returned. By then a colleague must be able to write.
        if is_only_handle {
            self.save_and_release(file.opener, &file.inode, writer).await
        } else {
            self.save_or_keep(file.opener, &file.inode, writer).await
        }
    }

    /// Returns whether the opener of `file` has a writable descriptor of it besides one that it is closing.
    pub(super) async fn is_still_open(&self, file: &OpenFile) -> bool {
        let (path, numbers) = (file.inode.get_path(), [file.inode.number, file.inode.serial_number]);
        has_writable_descriptor(file.opener.process, self.mount_point.clone(), &path, numbers).await
    }

    /// A unit of several files is saved by the call that completes its state, and not by the `fsync` of one of them.
    pub async fn sync_file(&self, file: &OpenFile) -> MountResult<()> {
        if file.inode.is_sidecar() {
            return Ok(());
        }
        if file.inode.is_edited_part() {
            return self.check_edit(&file.inode).await;
        }
        if let Some(writer) = file.inode.writer.write().await.as_mut() {
            if let Some(database) = file.inode.get_database() {
                return self.sync_database(&database, file, writer).await;
            }
            self.save_or_keep(file.opener, &file.inode, writer).await?;
            self.restore_lease(&file.inode, writer).await;
        }
        Ok(())
    }

    /// Handles the end of the last descriptor and memory mapping of a handle.
    pub async fn release_file(&self, handle: FileHandle) -> MountResult<()> {
        let Some(file) = self.open_files.lock().remove(&handle) else { return Ok(()) };
        if !file.is_writer && file.inode.get_database().is_none() {
            return Ok(());
        }
        let part_result = self.release_part_handle(handle, &file.inode).await;
        self.release_handle(&file).await.and(part_result)
    }

    async fn release_handle(&self, file: &OpenFile) -> MountResult<()> {
        let mut writer_slot = file.inode.writer.write().await;
        if let Some(database) = file.inode.get_database() {
            return self.release_database_file(&database, file, &mut writer_slot).await;
        }
        if !file.is_writer {
            return Ok(());
        }
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        writer.handle_count -= 1;
        writer.layer_handle_count -= usize::from(file.is_layer);
        if writer.has_only_layer_handles() {
            self.release_lease(writer).await;
        }
        let Some(mut writer) = writer_slot.take_if(|writer| writer.handle_count == 0) else { return Ok(()) };
        // Changes that are already kept were reported as failed, and so are not saved now.
        let result =
            if writer.is_kept() { Ok(()) } else { self.save_and_release(file.opener, &file.inode, &mut writer).await };
        if writer.has_changes() {
            self.inodes.lock().detach_inode(&file.inode);
        }
        self.release_lease(&mut writer).await;
        // Handles that still read the detached inode keep seeing its unsaved content.
        *writer_slot = Some(writer).filter(|writer| writer.has_changes());
        result
    }
}
