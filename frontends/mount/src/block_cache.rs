//! Reads saved versions in blocks, ahead of a sequential reader.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use hashlink::LruCache;
use meshdrive_client::retry_during_outage;
use meshdrive_core::interface::{Drive, DriveError, DriveResult, Etag, VersionInfo};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio_util::task::AbortOnDropHandle;

/// The default chunk size, so that a small read fetches one chunk.
const BLOCK_BYTES: u64 = 1 << 20;
/// Covers a round trip of 300 ms at 50 MB/s.
const MAX_READ_AHEAD_BLOCKS: u64 = 16;
/// A reader that has read this many consecutive blocks is copying the file, and waits for the end of an outage.
const MIN_COPIED_BLOCKS: u64 = 6;
/// Enough for four sequential readers. The kernel's page cache keeps what has been read.
const CACHED_BLOCK_COUNT: usize = 96;

/// The versions whose reads are tracked.
const MAX_TRACKED_VERSIONS: usize = 64;
/// Beyond this many separate ranges, the reads of a version are random, and their record begins again.
const MAX_TRACKED_RANGES: usize = 1024;

type Block = Shared<BoxFuture<'static, DriveResult<Bytes>>>;

pub struct BlockCache {
    drive: Arc<dyn Drive>,
    timeout: Duration,
    /// By etag and block index. Evicting a block that no one waits for cancels its fetch.
    blocks: Mutex<LruCache<(Etag, u64), Block>>,
    /// What has been read of each version, until that is all of it. The kernel's requests can arrive out of order.
    read_ranges: Mutex<LruCache<Etag, RangeSet<u64>>>,
    /// Whether a read has begun since the last [`Self::clear_if_idle`].
    is_in_use: AtomicBool,
}

/// Returns the number of blocks to fetch ahead of a reader that has read all of `run`.
///
/// A program that begins at the start usually reads the whole file. Any other may be reading a tile or a record, so it
/// gets at most half of what it has read.
fn count_blocks_ahead(run: Range<u64>) -> u64 {
    let window_bytes =
        if run.start == 0 { run.end.saturating_sub(BLOCK_BYTES / 4) * 4 } else { (run.end - run.start) / 2 };
    (window_bytes / BLOCK_BYTES).min(MAX_READ_AHEAD_BLOCKS)
}

impl BlockCache {
    pub fn new(drive: Arc<dyn Drive>, timeout: Duration) -> Self {
        let (blocks, read_ranges) = (LruCache::new(CACHED_BLOCK_COUNT), LruCache::new(MAX_TRACKED_VERSIONS));
        Self {
            drive,
            timeout,
            blocks: Mutex::new(blocks),
            read_ranges: Mutex::new(read_ranges),
            is_in_use: false.into(),
        }
    }

    pub fn set_capacity(&self, block_count: usize) {
        self.blocks.lock().set_capacity(block_count);
    }

    /// Removes all blocks, unless one is being fetched or a read has begun since the last call.
    pub fn clear_if_idle(&self) {
        let mut blocks = self.blocks.lock();
        let is_fetched = |(_, block): (_, &Block)| block.clone().now_or_never().is_some();
        if !self.is_in_use.swap(false, Ordering::Relaxed) && blocks.iter().all(is_fetched) {
            blocks.clear();
        }
    }

    /// Returns `range` of `version`, clipped to its size.
    pub async fn read_range(&self, version: &VersionInfo, range: Range<u64>) -> DriveResult<Bytes> {
        let (mut offset, end) = (range.start, range.end.min(version.size));
        let mut parts = Vec::new();
        self.is_in_use.store(true, Ordering::Relaxed);
        while offset < end {
            let (index, start) = (offset / BLOCK_BYTES, offset % BLOCK_BYTES);
            let block = self.request_block(version, index);
            let length = (end - offset).min(BLOCK_BYTES - start);
            self.read_ahead(version, offset..offset + length);
            let block = block.or_else(|error| self.retry_block(version, index, error)).await?;
            parts.push(block.slice(start as usize..(start + length) as usize));
            offset += length;
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    /// Requests the block at `index`, which has failed with `error`, again if it continues a copy.
    async fn retry_block(&self, version: &VersionInfo, index: u64, error: DriveError) -> DriveResult<Bytes> {
        let is_read = |index| {
            let block = self.blocks.lock().peek(&(version.etag, index)).cloned();
            block.is_some_and(|block| matches!(block.peek(), Some(Ok(_))))
        };
        if index < MIN_COPIED_BLOCKS || !(index - MIN_COPIED_BLOCKS..index).all(is_read) {
            return Err(error);
        }
        let result = retry_during_outage(error, self.timeout, || self.request_block(version, index)).await;
        // The kernel repeats a failed read, which must not wait again.
        result.inspect_err(|_| _ = self.blocks.lock().remove(&(version.etag, index - 1)))
    }

    /// Records the read of `range`, which is within one block, and requests the blocks that a sequential reader needs next.
    fn read_ahead(&self, version: &VersionInfo, range: Range<u64>) {
        if version.size <= BLOCK_BYTES {
            return;
        }
        let run = {
            let mut read_ranges = self.read_ranges.lock();
            let ranges = read_ranges.remove(&version.etag).filter(|ranges| ranges.len() < MAX_TRACKED_RANGES);
            let mut ranges = ranges.unwrap_or_default();
            ranges.insert(range.clone());
            let run = ranges.get(&range.start).cloned().unwrap_or_default();
            if run != (0..version.size) {
                read_ranges.insert(version.etag, ranges);
            }
            run
        };
        let next_indexes = range.start / BLOCK_BYTES + 1..version.size.div_ceil(BLOCK_BYTES);
        for index in next_indexes.take(count_blocks_ahead(run.start..range.end) as usize) {
            drop(self.request_block(version, index));
        }
    }

    fn request_block(&self, version: &VersionInfo, index: u64) -> Block {
        let key = (version.etag, index);
        let mut blocks = self.blocks.lock();
        if let Some(block) = blocks.get(&key)
            && !matches!(block.clone().now_or_never(), Some(Err(_)))
        {
            return block.clone();
        }
        let (drive, version, timeout) = (self.drive.clone(), version.clone(), self.timeout);
        let fetch = AbortOnDropHandle::new(tokio::spawn(async move {
            let frames = drive.read_version(&version, index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES, timeout).await?;
            Ok(Bytes::from(frames.try_collect::<Vec<_>>().await?.concat()))
        }));
        let block = fetch.map(|result| result.map_err(|error| DriveError::Unavailable(error.to_string()))?);
        let block = block.boxed().shared();
        blocks.insert(key, block.clone());
        block
    }
}
