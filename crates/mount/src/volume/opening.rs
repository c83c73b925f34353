//! Opening, creating and closing files.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, INodeNo};
use meshdrive_client::Lease;
use meshdrive_drive::{Drive, DriveError, DrivePath, FileKind};
use rustix::fs::OFlags;

use super::saving::is_lease_on_version;
use super::{Volume, Writer, create_metadata};
use crate::error::{MountError, MountResult};
use crate::inodes::{Inode, InodeState};
use crate::processes::{Caller, has_writable_descriptor, identify_caller};

/// One `open` of a file. Duplicated and inherited descriptors share it.
pub struct OpenFile {
    pub inode: Arc<Inode>,
    pub opener: Caller,
    pub flags: OFlags,
    /// Whether it counts among the handles of the inode's [`Writer`]. The handle that creates a file always does.
    is_writer: bool,
    pub has_been_read: AtomicBool,
}

/// The repeated `open` follows its lookup at once. A later one is a new call, and checks the version itself.
const MAX_REOPENING_DELAY: Duration = Duration::from_secs(1);

/// An `open` that the kernel is repeating.
pub struct Reopening {
    /// Acquired by the first attempt.
    lease: Option<Lease>,
    /// The inode that the lookup between the attempts found to be current, and when.
    current_inode: Option<(INodeNo, Instant)>,
}

impl Volume {
    pub fn get_open_file(&self, handle: FileHandle) -> Result<Arc<OpenFile>, Errno> {
        self.open_files.lock().get(&handle).cloned().ok_or(Errno::EBADF)
    }

    fn register_open_file(&self, file: OpenFile) -> FileHandle {
        let handle = self.allocate_handle();
        self.open_files.lock().insert(handle, Arc::new(file));
        handle
    }

    /// After `ESTALE` the kernel looks the path up again and repeats the `open` once. The repetition accepts the version
    /// that it finds, or keeps `lease`, so that even a file that changes constantly can be opened.
    fn request_reopening(&self, thread_id: u32, lease: Option<Lease>) -> MountError {
        self.listed_versions.lock().invalidate_all();
        self.reopening_threads.lock().insert(thread_id, Reopening { lease, current_inode: None });
        Errno::ESTALE.into()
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
        let (opener, is_writer) = (identify_caller(thread_id).await, flags.intersects(OFlags::WRONLY | OFlags::RDWR));
        let file = OpenFile { inode, opener, flags, is_writer, has_been_read: false.into() };
        if file.is_writer {
            self.open_for_writing(thread_id, &file).await?;
        } else {
            let lookup = self.reopening_threads.lock().remove(&thread_id).and_then(|reopening| reopening.current_inode);
            let is_current = lookup
                .is_some_and(|(number, time)| number == file.inode.number && time.elapsed() < MAX_REOPENING_DELAY);
            if !is_current && !self.is_newest_version(&file.inode).await? {
                return Err(self.request_reopening(thread_id, None));
            }
            self.record_first_read(&file);
        }
        Ok(self.register_open_file(file))
    }

    async fn is_newest_version(&self, inode: &Inode) -> MountResult<bool> {
        let is_linked = self.inodes.lock().is_linked(inode);
        if !is_linked || inode.is_being_changed() {
            return Ok(is_linked);
        }
        match self.drive.get_info(&inode.get_path(), self.create_read_options()).await {
            Ok(newest) => Ok(inode.get_saved_version().is_some_and(|saved| saved.etag == newest.etag)),
            Err(DriveError::NotFound { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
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
        if writer.handle_count == 0 {
            self.release_lease(&mut writer).await;
        } else {
            *writer_slot = Some(writer);
        }
        result
    }

    async fn add_handle(&self, thread_id: u32, file: &OpenFile, writer: &mut Writer) -> MountResult<()> {
        if writer.get_lease_epoch().is_none() {
            let InodeState { path, saved, .. } = file.inode.get_state();
            let is_repetition = self.reopening_threads.lock().contains_key(&thread_id);
            let lease = self.acquire_lease_to_open(thread_id, &path).await?;
            if lease.as_ref().is_some_and(|lease| !is_lease_on_version(lease, saved.as_deref())) {
                // An earlier handle that has lost or released the lease must not keep the path on this old version.
                self.inodes.lock().unlink_path(&file.inode);
                if !is_repetition {
                    return Err(self.request_reopening(thread_id, lease));
                }
                self.hold_lease(writer, lease);
                self.release_lease(writer).await;
                return Err(Errno::EBUSY.into());
            }
            self.hold_lease(writer, lease);
        }
        self.reopening_threads.lock().remove(&thread_id);
        if file.flags.contains(OFlags::TRUNC) {
            self.check_opened_version(file.opener, &file.inode)?;
            self.edit_content(&file.inode, writer, 0, |draft| draft.set_size(0))?;
        }
        writer.handle_count += 1;
        Ok(())
    }

    /// Returns `None` if the drive is unreachable. The file opens anyway, so that offline edits can be kept.
    async fn acquire_lease_to_open(&self, thread_id: u32, path: &DrivePath) -> MountResult<Option<Lease>> {
        let earlier_lease = self.reopening_threads.lock().remove(&thread_id).and_then(|reopening| reopening.lease);
        if let Some(lease) = earlier_lease.filter(|lease| lease.path == *path) {
            return Ok(Some(lease));
        }
        match self.acquire_lease(path).await {
            Err(DriveError::Unavailable(_) | DriveError::CatchingUp(_) | DriveError::OutcomeUnknown) => Ok(None),
            Err(error @ DriveError::LeaseHeld(_)) => {
                tracing::warn!("{:?} cannot be opened for writing: {error}", path.as_str());
                Err(Errno::EBUSY.into())
            }
            result => Ok(Some(result?)),
        }
    }

    /// Creates a file that other peers see from its first save. Until then its lease reserves the name.
    pub async fn create_file(
        &self,
        thread_id: u32,
        path: DrivePath,
        mode: u32,
        flags: OFlags,
    ) -> MountResult<(Arc<Inode>, FileHandle)> {
        let opener = identify_caller(thread_id).await;
        let mut writer = Box::new(Writer::new(self.create_draft(0)?));
        let lease = self.acquire_lease_to_open(thread_id, &path).await?;
        let exists = lease.as_ref().is_some_and(|lease| lease.grant.etag.is_some());
        if exists && !flags.contains(OFlags::EXCL) {
            return Err(self.request_reopening(thread_id, lease));
        }
        self.hold_lease(&mut writer, lease);
        if exists {
            self.release_lease(&mut writer).await;
            return Err(Errno::EEXIST.into());
        }
        writer.handle_count = 1;
        writer.mark_changed();
        let inode = self.inodes.lock().insert_inode(path, create_metadata(FileKind::File, mode));
        *inode.writer.write().await = Some(writer);
        self.last_created_files.lock().insert(opener.process, Arc::downgrade(&inode));
        let file = OpenFile { inode: Arc::clone(&inode), opener, flags, is_writer: true, has_been_read: true.into() };
        Ok((inode, self.register_open_file(file)))
    }

    /// Handles the `close` of one descriptor.
    ///
    /// A shell's `>` closes a duplicate before anything is written, and each child process closes what it inherited.
    /// Saving then would publish an empty or partial version, so the save waits for the opener's last descriptor.
    pub async fn flush_file(&self, file: &OpenFile) -> MountResult<()> {
        if !file.is_writer {
            return Ok(());
        }
        let local_path = self.mount_point.join(file.inode.get_path().as_str());
        let is_still_open = has_writable_descriptor(file.opener.process, local_path).await;
        let mut writer_slot = file.inode.writer.write().await;
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        let is_only_handle = writer.handle_count == 1;
        if is_only_handle && is_still_open {
            return Ok(());
        }
        let result = self.save_or_keep(file.opener, &file.inode, writer).await;
        // The kernel sends the release after `close` has returned. By then a colleague must be able to write, and no
        // `open` may find a draft that was refused.
        if is_only_handle {
            if result.is_err() {
                self.inodes.lock().unlink_path(&file.inode);
            }
            self.release_lease(writer).await;
        }
        result
    }

    pub async fn sync_file(&self, file: &OpenFile) -> MountResult<()> {
        if let Some(writer) = file.inode.writer.write().await.as_mut() {
            self.save_or_keep(file.opener, &file.inode, writer).await?;
            self.restore_lease(&file.inode, writer).await;
        }
        Ok(())
    }

    /// Handles the end of the last descriptor and memory mapping of a handle.
    pub async fn release_file(&self, handle: FileHandle) -> MountResult<()> {
        let Some(file) = self.open_files.lock().remove(&handle).filter(|file| file.is_writer) else {
            return Ok(());
        };
        let mut writer_slot = file.inode.writer.write().await;
        writer_slot.as_mut().ok_or(Errno::EBADF)?.handle_count -= 1;
        let Some(mut writer) = writer_slot.take_if(|writer| writer.handle_count == 0) else { return Ok(()) };
        // Changes that are already kept were reported as failed, and so are not saved now.
        let result =
            if writer.is_kept() { Ok(()) } else { self.save_or_keep(file.opener, &file.inode, &mut writer).await };
        if writer.has_changes() {
            self.inodes.lock().detach_inode(&file.inode);
        }
        self.release_lease(&mut writer).await;
        // Handles that still read the detached inode keep seeing its unsaved content.
        *writer_slot = Some(writer).filter(|writer| writer.has_changes());
        result
    }
}
