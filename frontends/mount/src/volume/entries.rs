//! Creating directories and symbolic links, and removing entries.

use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use meshdrive_client::retry_write;
use meshdrive_core::interface::{Attributes, DriveError, WriteMode, WriteOptions};
use meshdrive_core::path::DrivePath;

use super::{Volume, get_current_time};
use crate::error::MountResult;
use crate::inodes::Inode;
use crate::processes::Caller;
use crate::sqlite::DATABASE_MAGIC;

/// Each of the calls between a failed read and a deletion may wait for one timeout.
const READ_FAILURE_DURATION_IN_TIMEOUTS: u32 = 3;

impl Volume {
    pub async fn create_directory(&self, parent: &Inode, path: DrivePath, mode: u32) -> MountResult<Arc<Inode>> {
        let modified_ns = get_current_time();
        let attributes =
            Attributes { mode: Some(mode), modified_ns: Some(modified_ns), symlink: None, ..Attributes::default() };
        let options = WriteOptions { attributes, ..self.create_entry_options(Some(parent)) };
        let version = retry_write(options, |options| self.drive.create_directory(&path, options)).await?;
        // The drive returns a directory that exists already, and that has another time.
        if version.modified_ns != modified_ns {
            self.peer_view.record_version(&version);
            return Err(Errno::EEXIST.into());
        }
        self.directory_move_times.lock().remove(&path.fold());
        Ok(self.inodes.lock().resolve_version(path, version))
    }

    pub async fn create_symlink(
        &self,
        thread_id: u32,
        parent: &Inode,
        path: DrivePath,
        target: Bytes,
    ) -> MountResult<Arc<Inode>> {
        let attributes =
            Attributes { mode: Some(0o777), symlink: Some(true), modified_ns: None, ..Attributes::default() };
        let options = WriteOptions { attributes, ..self.create_entry_options(Some(parent)) };
        let write = |options| self.drive.write_file(&path, WriteMode::Replace, target.clone().into(), options);
        let version = retry_write(options, write).await?;
        self.record_save(self.processes.identify_caller(thread_id).await, None, &version, true);
        Ok(self.inodes.lock().resolve_version(path, version))
    }

    /// Converts the `result` of a lookup, an `open` or a read, and records the failures that affect later calls.
    pub async fn record_read_result<T>(&self, thread_id: u32, result: MountResult<T>) -> Result<T, Errno> {
        let result = result.map_err(Errno::from);
        if result.as_ref().is_err_and(|errno| *errno == Errno::ESTALE) {
            self.creations.record_repetition(thread_id);
        } else if result.as_ref().is_err_and(|errno| *errno == Errno::EIO) {
            let process = self.processes.identify_caller(thread_id).await.process;
            self.recent_calls.record_read_failure(process);
            self.fail_edits_of(process).await;
        }
        result
    }

    /// GDAL takes a dataset that it cannot open for a missing one. `ogr2ogr -append` then deletes it and creates another,
    /// which would succeed if the drive has become reachable in between. SQLite also fails to open a relative path just after
    /// the move of a directory above it, while `getcwd` has the old path.
    async fn check_read_failures(&self, caller: Caller, path: &DrivePath) -> MountResult<()> {
        let failure_time = self.recent_calls.find_read_failure_time(caller.process);
        let get_parent = |path: &DrivePath| path.split_last().map(|(parent, _)| parent);
        let has_moved = std::iter::successors(get_parent(path), get_parent).any(|directory| {
            self.directory_move_times.lock().peek(&directory.fold()).is_some_and(|time| time.elapsed() < self.timeout)
        });
        let is_database = async || {
            let Some(inode) = self.inodes.lock().find_inode(path) else { return true };
            !self.read_content(&inode, 0..DATABASE_MAGIC.len() as u64).await.is_ok_and(|bytes| bytes != DATABASE_MAGIC)
        };
        let has_failed =
            failure_time.is_some_and(|time| time.elapsed() < self.timeout * READ_FAILURE_DURATION_IN_TIMEOUTS);
        if (has_failed || has_moved)
            && !self.is_editing_shapefile(caller.process, path).await
            && self.processes.has_loaded_library(caller.process, "libgdal").await
            && (has_failed || is_database().await)
        {
            tracing::warn!("{:?} is not deleted, because GDAL may just have failed to open it", path.as_str());
            return Err(Errno::EIO.into());
        }
        Ok(())
    }

    pub async fn remove_file(&self, thread_id: u32, path: DrivePath) -> MountResult<()> {
        if self.remove_sidecar(thread_id, &path).await? {
            return Ok(());
        }
        let caller = self.processes.identify_caller(thread_id).await;
        self.check_read_failures(caller, &path).await?;
        self.check_moved_file(thread_id, caller, &path).await?;
        if self.remove_part(thread_id, &path).await? {
            return Ok(());
        }
        let inode = self.inodes.lock().find_inode(&path).ok_or(Errno::ESTALE)?;
        let mut writer_slot = inode.writer.write().await;
        if let Some(saved) = inode.get_saved_version() {
            self.check_removal(caller, &saved).await?;
            self.keep_refused_creation(caller, &inode)?;
            let lease_epoch = writer_slot.as_ref().and_then(|writer| writer.get_lease_epoch());
            let options = WriteOptions { lease_epoch, releases_lease: true, ..self.create_write_options(Some(&saved)) };
            retry_write(options, |options| self.drive.delete_file(&path, options)).await?;
            self.record_removal(caller, &saved);
            if let Some(writer) = writer_slot.as_mut() {
                writer.remove_ended_lease();
            }
        }
        let openers = self.list_openers(&inode);
        inode.state.lock().is_scratch_file =
            !openers.is_empty() && openers.iter().all(|process| *process == caller.process);
        self.kernel_entries.remove_entry(inode.number);
        self.inodes.lock().detach_inode(&inode);
        if let Some(writer) = writer_slot.as_mut() {
            self.release_lease(writer).await;
        }
        Ok(())
    }

    pub async fn remove_directory(&self, parent: &Inode, path: &DrivePath) -> MountResult<()> {
        let directory = self.inodes.lock().find_entry(path);
        if directory.is_some_and(|directory| !self.list_new_files(&directory).is_empty()) {
            return Err(Errno::ENOTEMPTY.into());
        }
        match retry_write(self.create_entry_options(Some(parent)), |options| self.drive.remove_directory(path, options))
            .await
        {
            Err(DriveError::PathConflict(_)) => return Err(Errno::ENOTEMPTY.into()),
            result => result?,
        };
        let mut inodes = self.inodes.lock();
        if let Some(inode) = inodes.find_entry(path) {
            self.kernel_entries.remove_entry(inode.number);
            inodes.detach_inode(&inode);
        }
        Ok(())
    }
}
