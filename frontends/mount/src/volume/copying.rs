//! `copy_file_range`: a copy of a whole saved file references its version, and so transfers no content.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::Errno;
use meshdrive_core::interface::VersionInfo;
use rustix::fs::Mode;

use super::tree_copies::may_be_unit_file;
use super::{OpenFile, Volume};
use crate::draft::{Draft, split_into_blocks};
use crate::error::MountResult;
use crate::inodes::{Inode, Writer};

/// A save by reference takes more round trips than one with content, so it is slower for a smaller file.
const MIN_REFERENCED_BYTES: u64 = 256 << 10;

impl Volume {
    /// Copies `range` of `source` to the same offsets of `destination`, and returns the number of bytes.
    ///
    /// Fails with `EOPNOTSUPP` unless that begins or continues a copy of a saved version into an empty file. The kernel
    /// then reads and writes the bytes.
    pub async fn copy_range(&self, source: &OpenFile, destination: &OpenFile, range: Range<u64>) -> MountResult<u64> {
        let inode = &destination.inode;
        let is_unit = inode.is_database_file() || may_be_unit_file(&inode.get_path());
        // Only a write says whether it must clear these bits.
        let has_set_id_bits = inode.state.lock().metadata.mode & (Mode::SUID | Mode::SGID).bits() != 0;
        // Only a reference records the source of a move, by which a colleague's stale save is recognized.
        let is_move = self.volume_moves.is_moving(source.opener.process, &source.inode.get_path());
        let min_size = if is_move { 1 } else { MIN_REFERENCED_BYTES };
        let origin =
            find_origin(&source.inode, min_size).filter(|_| !is_unit && !has_set_id_bits).ok_or(Errno::EOPNOTSUPP)?;
        let is_continued = |draft: &Draft| {
            draft.get_size() == range.start
                && (range.start == 0 || draft.get_unchanged_origin().is_some_and(|other| other.etag == origin.etag))
        };
        let is_accepted = inode.writer.read().await.as_ref().is_some_and(|writer| is_continued(&writer.draft));
        let end_offset = range.end.min(origin.size);
        if !is_accepted || end_offset <= range.start {
            return Err(Errno::EOPNOTSUPP.into());
        }
        // The user now has this version, which the mount and the peer record at a read.
        self.read_file(source, 0..1).await?;
        self.record_read_range(source, range.start..end_offset);
        let mut writer_slot = inode.writer.write().await;
        let is_leased = |writer: &&mut Box<Writer>| writer.get_lease_epoch().is_some();
        let writer = writer_slot.as_mut().filter(is_leased).filter(|writer| is_continued(&writer.draft));
        let writer = writer.filter(|_| !inode.is_database_file()).ok_or(Errno::EOPNOTSUPP)?;
        self.begin_replacement(destination.opener, inode, writer).await?;
        self.edit_content(inode, writer, end_offset, |draft| draft.set_origin(origin, end_offset))?;
        destination.has_overwritten.store(true, Ordering::Relaxed);
        Ok(end_offset - range.start)
    }

    /// Copies the bytes that only the origin of `draft` has into its local file.
    pub(super) async fn fetch_origin(&self, inode: &Inode, draft: &mut Draft) -> MountResult<()> {
        let Some(origin) = draft.get_origin().cloned() else { return Ok(()) };
        for block in split_into_blocks(draft.list_missing_ranges().into_iter()) {
            draft.write_at(&self.read_version(inode, &origin, block.clone()).await?, block.start)?;
        }
        draft.remove_origin();
        Ok(())
    }
}

/// Returns the version that has exactly the content of `inode`, if it has at least `min_size` bytes.
fn find_origin(inode: &Inode, min_size: u64) -> Option<Arc<VersionInfo>> {
    let writer_slot = inode.writer.try_read().ok()?;
    inode.get_saved_version().filter(|saved| writer_slot.is_none() && saved.size >= min_size)
}
