//! Reading and writing the bytes of open files.

use std::ops::Range;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use fuser::Errno;
use meshdrive_drive::DriveError;
use rustix::fs::OFlags;

use super::{OpenFile, Volume};
use crate::error::MountResult;
use crate::inodes::Inode;
use crate::processes::Caller;

impl Volume {
    pub(super) fn record_first_read(&self, file: &OpenFile) {
        if !file.has_been_read.swap(true, Ordering::Relaxed)
            && let Some(version) = file.inode.get_saved_version()
        {
            self.opened_versions.lock().record_read(file.opener, &version);
        }
    }

    /// Refuses to let `caller` overwrite a version that is newer than the one that it opened.
    pub(super) fn check_opened_version(&self, caller: Caller, inode: &Inode) -> MountResult<()> {
        match inode.get_saved_version() {
            Some(current) if self.opened_versions.lock().find_stale_base(caller, &current).is_some() => {
                Err(DriveError::StaleVersion(Some(Box::new((*current).clone()))).into())
            }
            _ => Ok(()),
        }
    }

    pub async fn read_file(&self, file: &OpenFile, range: Range<u64>) -> MountResult<Bytes> {
        self.record_first_read(file);
        self.read_content(&file.inode, range).await
    }

    pub async fn read_content(&self, inode: &Inode, range: Range<u64>) -> MountResult<Bytes> {
        let writer_slot = inode.writer.read().await;
        let Some(writer) = &*writer_slot else { return self.read_saved_version(inode, range).await };
        let (mut buffer, missing_ranges) = writer.draft.read_range(range.clone())?;
        for missing_range in missing_ranges {
            let start = (missing_range.start - range.start) as usize;
            let bytes = self.read_saved_version(inode, missing_range).await?;
            buffer[start..start + bytes.len()].copy_from_slice(&bytes);
        }
        Ok(buffer.into())
    }

    async fn read_saved_version(&self, inode: &Inode, range: Range<u64>) -> MountResult<Bytes> {
        let version = inode.get_saved_version().ok_or(Errno::ESTALE)?;
        Ok(self.blocks.read_range(&version, range).await?)
    }

    pub async fn write_file(&self, file: &OpenFile, offset: u64, bytes: &[u8]) -> MountResult<()> {
        let mut writer_slot = file.inode.writer.write().await;
        if !file.has_been_read.load(Ordering::Relaxed) && !file.flags.contains(OFlags::APPEND) {
            self.check_opened_version(file.opener, &file.inode)?;
        }
        let end = offset.saturating_add(bytes.len() as u64);
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        self.edit_content(&file.inode, writer, end, |draft| draft.write_at(bytes, offset))
    }
}
