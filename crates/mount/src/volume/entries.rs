//! Creating directories and symbolic links, and removing entries.

use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use meshdrive_client::retry_write;
use meshdrive_drive::{Attributes, Drive, DriveError, DrivePath, WriteMode, WriteOptions};

use super::Volume;
use crate::error::MountResult;
use crate::inodes::Inode;
use crate::processes::identify_caller;

impl Volume {
    pub async fn create_directory(&self, path: DrivePath, mode: u32) -> MountResult<Arc<Inode>> {
        let attributes = Attributes { mode: Some(mode), ..Attributes::default() };
        let options = WriteOptions { attributes, ..self.create_write_options(None) };
        let version = retry_write(options, |options| self.drive.create_directory(&path, options)).await?;
        Ok(self.inodes.lock().resolve_version(path, version))
    }

    pub async fn create_symlink(&self, path: DrivePath, target: Bytes) -> MountResult<Arc<Inode>> {
        let attributes = Attributes { mode: Some(0o777), symlink: Some(true), modified_ns: None };
        let options = WriteOptions { attributes, ..self.create_write_options(None) };
        let write = |options| self.drive.write_file(&path, WriteMode::Replace, target.clone().into(), options);
        let version = retry_write(options, write).await?;
        Ok(self.inodes.lock().resolve_version(path, version))
    }

    pub async fn remove_file(&self, thread_id: u32, path: DrivePath) -> MountResult<()> {
        let inode = self.inodes.lock().find_inode(&path).ok_or(Errno::ESTALE)?;
        let mut writer_slot = inode.writer.write().await;
        if let Some(saved) = inode.get_saved_version() {
            self.check_removal(identify_caller(thread_id).await, &saved)?;
            let lease_epoch = writer_slot.as_ref().and_then(|writer| writer.get_lease_epoch());
            let options = WriteOptions { lease_epoch, ..self.create_write_options(Some(&saved)) };
            retry_write(options, |options| self.drive.delete_file(&path, options)).await?;
            self.opened_versions.lock().advance_version(&saved, None);
        }
        self.inodes.lock().detach_inode(&inode);
        if let Some(writer) = writer_slot.as_mut() {
            self.release_lease(writer).await;
        }
        Ok(())
    }

    pub async fn remove_directory(&self, path: &DrivePath) -> MountResult<()> {
        if !self.list_new_files(path).is_empty() {
            return Err(Errno::ENOTEMPTY.into());
        }
        match retry_write(self.create_write_options(None), |options| self.drive.remove_directory(path, options)).await {
            Err(DriveError::PathConflict(_)) => return Err(Errno::ENOTEMPTY.into()),
            result => result?,
        };
        let mut inodes = self.inodes.lock();
        if let Some(inode) = inodes.find_inode(path) {
            inodes.detach_inode(&inode);
        }
        Ok(())
    }
}
