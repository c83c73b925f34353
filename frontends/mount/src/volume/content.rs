//! Reading and writing the bytes of open files.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use fuser::Errno;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{Body, DriveError, ReadOptions, VersionInfo, WriteMode};

use super::saving::NewContent;
use super::{OpenFile, Volume};
use crate::draft::{Draft, split_into_blocks};
use crate::error::MountResult;
use crate::inodes::Inode;

/// A change of the bytes of a file.
#[derive(Clone, Copy)]
pub enum ContentChange<'a> {
    Write { offset: u64, bytes: &'a [u8] },
    Resize { size: u64 },
}

impl ContentChange<'_> {
    pub fn get_end_offset(self) -> u64 {
        match self {
            Self::Write { offset, bytes } => offset.saturating_add(bytes.len() as u64),
            Self::Resize { size } => size,
        }
    }

    pub fn apply_to(self, draft: &mut Draft) -> io::Result<()> {
        match self {
            Self::Write { offset, bytes } => draft.write_at(bytes, offset),
            Self::Resize { size } => draft.set_size(size),
        }
    }
}

impl Volume {
    pub async fn read_file(&self, file: &OpenFile, range: Range<u64>) -> MountResult<Bytes> {
        if file.is_writer {
            self.check_edit_read(file).await?;
        }
        self.record_read(file).await;
        let result = self.read_content(&file.inode, range.clone()).await;
        if let Ok(bytes) = &result {
            self.record_read_range(file, range);
            let earlier_bytes = file.read_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
            if let Some(version) = file.inode.get_saved_version()
                && (earlier_bytes + 1..=earlier_bytes + bytes.len() as u64).contains(&version.size)
            {
                self.prefetcher.record_read(file.opener.process.process_id, &version);
            }
        }
        if let Some(database) = file.inode.get_database().filter(|_| result.is_err())
            && let Some(writer) = file.inode.writer.write().await.as_mut()
        {
            self.abandon_transaction(&database, &file.inode, writer).await;
        }
        result
    }

    pub async fn read_content(&self, inode: &Inode, range: Range<u64>) -> MountResult<Bytes> {
        let writer_slot = inode.writer.read().await;
        let Some(writer) = &*writer_slot else {
            return self.read_version(inode, &*inode.get_saved_version().ok_or(Errno::ESTALE)?, range).await;
        };
        let (draft, base) = match &writer.checkpointed_file {
            Some(file) => (&file.draft, Some(Arc::clone(&file.base))),
            None => (&writer.draft, writer.draft.get_origin().cloned().or_else(|| inode.get_saved_version())),
        };
        let (mut buffer, missing_ranges) = draft.read_range(range.clone())?;
        for missing_range in missing_ranges {
            let start = (missing_range.start - range.start) as usize;
            let bytes = self.read_version(inode, base.as_deref().ok_or(Errno::ESTALE)?, missing_range).await?;
            buffer[start..start + bytes.len()].copy_from_slice(&bytes);
        }
        Ok(buffer.into())
    }

    /// Reads `version` of the file of `inode`, also after a directory above it was moved.
    pub(super) async fn read_version(
        &self,
        inode: &Inode,
        version: &VersionInfo,
        range: Range<u64>,
    ) -> MountResult<Bytes> {
        let saved = inode.get_saved_version().filter(|saved| saved.file_id == version.file_id);
        let mut version = VersionInfo { path: saved.as_deref().unwrap_or(version).path.clone(), ..version.clone() };
        loop {
            match self.blocks.read_range(&version, range.clone()).await {
                Err(DriveError::NotFound { .. })
                    if self.follow_move(&mut version.path, Some(version.file_id)).await =>
                {
                    saved.as_ref().inspect(|_| self.update_path(inode, version.path.clone()));
                }
                result => return Ok(result?),
            }
        }
    }

    pub async fn write_file(&self, file: &OpenFile, offset: u64, bytes: &[u8]) -> MountResult<()> {
        let change = ContentChange::Write { offset, bytes };
        if file.inode.is_database_file() {
            return self.change_database_file(&file.inode, Some(file), change).await;
        }
        // A refused write still reaches the draft, so that the edit can be kept.
        let edit_result = self.check_edit(&file.inode).await;
        let mut writer_slot = file.inode.writer.write().await;
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        // The search at a `close` cannot find every process that still has a descriptor.
        if writer.lease.is_none() && !writer.has_changes() && !file.inode.is_edited_part() {
            self.restore_lease(&file.inode, writer).await;
        }
        if file.is_blind_write(change, &writer.draft) {
            self.begin_replacement(file.opener, &file.inode, writer).await?;
        } else if !file.is_append(offset, &writer.draft) {
            writer.updating_caller = Some(file.opener);
        }
        file.has_overwritten.fetch_or(!file.is_append(offset, &writer.draft), Ordering::Relaxed);
        self.edit_content(&file.inode, writer, change.get_end_offset(), |draft| change.apply_to(draft))?;
        edit_result
    }

    /// Returns the write that turns `saved` into `draft`.
    pub(super) fn create_write(&self, draft: &Draft, saved: Option<Arc<VersionInfo>>) -> (WriteMode, Body) {
        if draft.can_create_write() {
            draft.create_write()
        } else {
            (WriteMode::Replace, self.create_whole_body(NewContent { draft: Some(draft.clone()), saved }))
        }
    }

    /// Streams all of `content`. The parts that only a saved version has are fetched from the peer.
    pub(super) fn create_whole_body(&self, NewContent { draft, saved }: NewContent) -> Body {
        let origin = draft.as_ref().and_then(Draft::get_origin).cloned();
        let (has_origin, saved) = (origin.is_some(), origin.or(saved));
        let size = draft.as_ref().map(Draft::get_size).or(saved.as_ref().map(|saved| saved.size)).unwrap_or(0);
        let (drive, timeout) = (self.drive.clone(), self.timeout);
        let blocks = stream::iter(split_into_blocks(std::iter::once(0..size))).then(move |block| {
            let (drive, draft, saved) = (drive.clone(), draft.clone(), saved.clone());
            async move {
                let describe_error = |error| DriveError::Unavailable(format!("cannot read the local copy: {error}"));
                let (mut buffer, missing_ranges) = match draft {
                    Some(draft) => draft.read_range(block.clone()).map_err(describe_error)?,
                    None => (vec![0; (block.end - block.start) as usize], vec![block.clone()]),
                };
                if let (Some(first), Some(last)) = (missing_ranges.first(), missing_ranges.last()) {
                    let saved = saved.as_deref().ok_or(DriveError::StaleVersion(None))?;
                    let frames = match drive.read_version(saved, first.start..last.end, timeout).await {
                        // The save follows only the moves of its own directory.
                        Err(DriveError::NotFound { .. }) if has_origin => {
                            let (version, file_key) = (Some(saved.version), Some(saved.file_id.0));
                            let options = ReadOptions { version, file_key, timeout, ..ReadOptions::default() };
                            let reader = drive.open_file(&saved.path, options).await?;
                            (reader.get_info().etag == saved.etag)
                                .then_some(())
                                .ok_or(DriveError::StaleVersion(None))?;
                            reader.read_range(first.start..last.end, timeout).await?
                        }
                        result => result?,
                    };
                    let bytes = frames.try_collect::<Vec<_>>().await?.concat();
                    for range in &missing_ranges {
                        let get_indexes = |start: u64| (range.start - start) as usize..(range.end - start) as usize;
                        let saved_bytes = bytes.get(get_indexes(first.start)).ok_or(DriveError::StaleVersion(None))?;
                        buffer[get_indexes(block.start)].copy_from_slice(saved_bytes);
                    }
                }
                Ok(Bytes::from(buffer))
            }
        });
        Body { stream: blocks.boxed(), length: Some(size) }
    }
}
