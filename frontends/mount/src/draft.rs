//! The changes to an open file: a sparse, encrypted local file that overlays the saved version.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use meshdrive_core::interface::{Body, DriveError, VersionInfo, WriteMode};
use rangemap::RangeSet;
use rustix::io::Errno;

use crate::encrypted_file::EncryptedFile;

/// The size of one read of the local file.
const BLOCK_BYTES: u64 = 1 << 20;
/// How many blocks are read ahead of the connection.
const READ_AHEAD_BLOCKS: usize = 2;
/// The ranges of an edit form one line of JSON, whose length the peer limits.
const MAX_EDIT_RANGE_COUNT: usize = 65_536;

/// Clones share the local file.
#[derive(Clone)]
pub struct Draft {
    file: Arc<EncryptedFile>,
    size: u64,
    /// Where `file` has the content. Elsewhere `origin` has it, or else the saved version.
    local_ranges: RangeSet<u64>,
    /// The ranges that are not saved. Without `origin` they are part of `local_ranges`.
    dirty_ranges: RangeSet<u64>,
    /// The version that was copied into the draft by reference, until the next save.
    origin: Option<Arc<VersionInfo>>,
    /// Whether `file` belongs to an unsaved edit, and so must not change.
    is_read_only: bool,
    /// The length of the prefix that has not changed since [`Self::take_unchanged_size`].
    unchanged_size: u64,
}

impl Draft {
    /// Starts a draft in the empty `file`, over a saved version of `size` bytes.
    pub fn new(file: File, size: u64) -> Self {
        Self {
            file: Arc::new(EncryptedFile::create_temporary(file)),
            size,
            local_ranges: RangeSet::new(),
            dirty_ranges: RangeSet::new(),
            origin: None,
            is_read_only: false,
            unchanged_size: 0,
        }
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    fn check_writable(&self) -> io::Result<()> {
        if self.is_read_only { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }

    /// Truncates the content, or extends it with zeros.
    pub fn set_size(&mut self, size: u64) -> io::Result<()> {
        self.check_writable()?;
        self.file.set_size(size)?;
        self.resize_ranges(size);
        Ok(())
    }

    /// Makes the first `size` bytes of `origin` the content. The draft must be empty, or a shorter copy of `origin`.
    pub fn set_origin(&mut self, origin: Arc<VersionInfo>, size: u64) -> io::Result<()> {
        self.set_size(size)?;
        self.local_ranges.clear();
        self.origin = Some(origin);
        Ok(())
    }

    pub fn get_origin(&self) -> Option<&Arc<VersionInfo>> {
        self.origin.as_ref()
    }

    /// Returns the origin if the content is a prefix of it.
    pub fn get_unchanged_origin(&self) -> Option<&Arc<VersionInfo>> {
        self.get_origin().filter(|_| self.local_ranges.is_empty())
    }

    /// Call it once the local file has all content.
    pub fn remove_origin(&mut self) {
        self.origin = None;
    }

    /// Returns a draft of `size` bytes, and leaves the local file as it is. Call [`Self::set_size`] before writing to it.
    pub fn clone_with_size(&self, size: u64) -> Self {
        let mut draft = self.clone();
        draft.resize_ranges(size);
        draft
    }

    fn resize_ranges(&mut self, size: u64) {
        self.local_ranges.remove(size..u64::MAX);
        self.dirty_ranges.remove(size..u64::MAX);
        self.mark_dirty(self.size..size);
        (self.size, self.unchanged_size) = (size, self.unchanged_size.min(size));
    }

    /// Returns the length of the prefix that has not changed since the previous call.
    pub fn take_unchanged_size(&mut self) -> u64 {
        std::mem::replace(&mut self.unchanged_size, self.size)
    }

    /// Makes the next [`Self::take_unchanged_size`] return 0.
    pub fn mark_all_changed(&mut self) {
        self.unchanged_size = 0;
    }

    /// Returns the ranges from `start_offset` on that the local file has.
    pub fn list_local_ranges(&self, start_offset: u64) -> Vec<Range<u64>> {
        self.local_ranges
            .overlapping(start_offset..u64::MAX)
            .map(|range| range.start.max(start_offset)..range.end)
            .collect()
    }

    /// Returns the ranges that only the origin or the saved version has.
    pub fn list_missing_ranges(&self) -> Vec<Range<u64>> {
        self.local_ranges.gaps(&(0..self.size)).collect()
    }

    /// Returns whether the draft overwrites or removes one of the first `saved_size` bytes.
    pub fn is_overwriting(&self, saved_size: u64) -> bool {
        self.size < saved_size || self.dirty_ranges.first().is_some_and(|range| range.start < saved_size)
    }

    /// Returns the ranges that have not been written since the last save.
    pub fn list_clean_ranges(&self) -> Vec<Range<u64>> {
        self.dirty_ranges.gaps(&(0..self.size)).collect()
    }

    pub fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.check_writable()?;
        if offset > self.size {
            self.set_size(offset)?;
        }
        self.file.write_at(bytes, offset)?;
        let end = offset + bytes.len() as u64;
        self.mark_dirty(offset..end);
        self.size = self.size.max(end);
        Ok(())
    }

    fn mark_dirty(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.unchanged_size = self.unchanged_size.min(range.start);
            self.local_ranges.insert(range.clone());
            self.dirty_ranges.insert(range);
        }
    }

    /// Returns `range`, clipped to the size, and the file offsets in it to fill from the saved version.
    pub fn read_range(&self, range: Range<u64>) -> io::Result<(Vec<u8>, Vec<Range<u64>>)> {
        let range = range.start.min(self.size)..range.end.min(self.size);
        Ok((self.file.read_range(range.clone())?, self.local_ranges.gaps(&range).collect()))
    }

    /// Copies the local bytes to the same offsets of `destination`, and returns the ranges that remain to be filled.
    pub fn copy_to(&self, destination: &EncryptedFile) -> io::Result<Vec<Range<u64>>> {
        for block in split_into_blocks(self.local_ranges.iter().cloned()) {
            destination.fill_range(&self.file.read_range(block.clone())?, block.start)?;
        }
        Ok(self.list_missing_ranges())
    }

    /// As [`Self::copy_to`], but frees each local block first, and so needs no disk space. The draft then reads from
    /// `destination` and refuses changes. After a failure its content is lost.
    pub fn move_to(&mut self, destination: Arc<EncryptedFile>) -> io::Result<Vec<Range<u64>>> {
        self.check_writable()?;
        self.is_read_only = true;
        for block in Vec::from_iter(split_into_blocks(self.local_ranges.iter().cloned())).into_iter().rev() {
            let bytes = self.file.read_range(block.clone())?;
            self.file.set_size(block.start)?;
            destination.fill_range(&bytes, block.start)?;
        }
        let missing_ranges = self.list_missing_ranges();
        missing_ranges.iter().for_each(|range| destination.clear_range(range.clone()));
        self.file = destination;
        Ok(missing_ranges)
    }

    /// Returns whether the changes are local, and few enough for [`Self::create_write`].
    pub fn can_create_write(&self) -> bool {
        self.origin.is_none() && self.dirty_ranges.len() <= MAX_EDIT_RANGE_COUNT
    }

    /// Returns the write that turns the saved version into this draft. It carries only the bytes that changed.
    pub fn create_write(&self) -> (WriteMode, Body) {
        let ranges: Vec<_> = self.dirty_ranges.iter().cloned().collect();
        let body = create_body(Arc::clone(&self.file), ranges.clone());
        let is_whole_file = body.length == Some(self.size);
        (if is_whole_file { WriteMode::Replace } else { WriteMode::Edit { ranges, size: self.size } }, body)
    }

    pub fn mark_saved(&mut self) {
        self.dirty_ranges.clear();
        self.remove_origin();
    }
}

pub fn split_into_blocks(ranges: impl Iterator<Item = Range<u64>>) -> impl Iterator<Item = Range<u64>> {
    ranges.flat_map(|Range { start, end }| {
        (start..end).step_by(BLOCK_BYTES as usize).map(move |offset| offset..end.min(offset + BLOCK_BYTES))
    })
}

/// Streams the concatenation of `ranges` of `file`.
pub fn create_body(file: Arc<EncryptedFile>, ranges: Vec<Range<u64>>) -> Body {
    let length = Some(ranges.iter().map(|range| range.end - range.start).sum());
    let reads = stream::iter(split_into_blocks(ranges.into_iter())).map(move |block| {
        let file = Arc::clone(&file);
        async move { tokio::task::spawn_blocking(move || file.read_range(block).map(Bytes::from)).await? }
    });
    let describe_error = |error| DriveError::Unavailable(format!("cannot read the local copy: {error}"));
    Body { stream: reads.buffered(READ_AHEAD_BLOCKS).map(move |block| block.map_err(describe_error)).boxed(), length }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    async fn apply_write(saved: &mut Vec<u8>, (mode, body): (WriteMode, Body)) {
        let bytes = body.stream.try_collect::<Vec<_>>().await.unwrap().concat();
        let WriteMode::Edit { ranges, size } = mode else {
            *saved = bytes;
            return;
        };
        // The filler shows a byte past the old end that the edit fails to cover.
        saved.resize(size as usize, u8::MAX);
        for (offset, byte) in ranges.into_iter().flatten().zip(bytes) {
            saved[offset as usize] = byte;
        }
    }

    #[test]
    fn moved_draft_frees_its_file_and_stays_readable() {
        let (draft_file, size) = (tempfile::tempfile().unwrap(), 3 * BLOCK_BYTES);
        let mut draft = Draft::new(draft_file.try_clone().unwrap(), 2);
        draft.write_at(&vec![7; size as usize - 1], 1).unwrap();
        let expected = draft.read_range(0..size).unwrap();
        let key = meshdrive_core::encryption::SecretKey::generate();
        let destination = EncryptedFile::open_persistent(tempfile::tempfile().unwrap(), &key, size);
        assert_eq!(draft.move_to(destination.into()).unwrap(), expected.1);
        assert_eq!(draft_file.metadata().unwrap().len(), 1);
        assert!(draft.read_range(0..size).unwrap() == expected);
        assert!(draft.write_at(b"x", 0).is_err());
    }

    #[tokio::test]
    async fn random_edits_read_and_save_like_a_plain_file() {
        let mut random = StdRng::seed_from_u64(1);
        let mut saved = vec![7; 100];
        for _ in 0..200 {
            let mut draft = Draft::new(tempfile::tempfile().unwrap(), saved.len() as u64);
            let mut expected = saved.clone();
            for step in 1..12 {
                let (offset, length) = (random.random_range(0..150), random.random_range(1..30));
                match random.random_range(0..4) {
                    0 => {
                        draft.set_size(offset as u64).unwrap();
                        expected.resize(offset, 0);
                    }
                    1 => {
                        apply_write(&mut saved, draft.create_write()).await;
                        draft.mark_saved();
                        assert_eq!(saved, expected);
                    }
                    _ => {
                        draft.write_at(&vec![step; length], offset as u64).unwrap();
                        expected.resize(expected.len().max(offset + length), 0);
                        expected[offset..offset + length].fill(step);
                    }
                }
                let (mut content, gaps) = draft.read_range(length as u64..1000).unwrap();
                for offset in gaps.into_iter().flatten() {
                    content[offset as usize - length] = saved[offset as usize];
                }
                assert_eq!(content, expected.get(length..).unwrap_or_default());
            }
        }
    }
}
