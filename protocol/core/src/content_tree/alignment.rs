//! Cuts new content where the chunks of a base version begin, so that each new chunk has one predecessor.
//!
//! A wrong cut costs only bytes: a chunk is reused after a comparison, and a patch is computed from both plaintexts.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use crate::content_tree::anchors::{AnchorIndex, AnchorMatch};
use crate::content_tree::chunk::{RecentChunks, compress_bytes};
use crate::content_tree::{ContentError, DecodedChunk, ObjectSource, Tree, list_chunks};
use crate::ids::ObjectId;

/// A changed chunk grows by up to this fraction of the chunk size before it splits.
const SLACK_DIVISOR: usize = 16;
/// A moved stretch gets its own chunk if it has this fraction of the base, which bounds the chunks that a reader decodes.
const MAX_STRETCH_COUNT: u64 = 2048;
/// That length is at least this fraction of the chunk size, and at most the slack.
const MIN_STRETCH_DIVISOR: usize = 128;
/// This many strides without a match suggest that the bytes come from a part of the base that is not indexed.
const MAX_GAP_STRIDES: usize = 32;
/// Bounds the pause of one cut.
const MAX_INDEXED_BYTES_PER_CUT: u64 = 256 << 20;
/// Content that looks unrelated is examined at this many positions of each chunk, for this many strides.
const PROBE_COUNT: usize = 4;
const PROBE_STRIDES: usize = 4;
/// After each this many unrelated chunks, the base is read one chunk less often.
const MISSES_PER_BACKOFF: u64 = 8;

/// The next chunk of the new content.
pub enum Cut {
    /// It equals this chunk of the base.
    Reused(Tree),
    /// It has this length, and may resemble the given chunk of the base.
    Changed(usize, Option<Arc<DecodedChunk>>),
}

/// The outcome of a scan: the next `length` bytes follow the base's chunk at `index`, if there is one.
struct Plan {
    length: usize,
    index: Option<usize>,
    /// The chunk of the base that is expected after them.
    next_index: usize,
}

/// Compares a stream of new content with one base version.
pub struct Aligner {
    /// Chunks that it cannot provide are treated as absent.
    source: Arc<dyn ObjectSource>,
    chunks: Vec<(u64, Tree)>,
    base_size: u64,
    chunk_size: usize,
    new_size: Option<u64>,
    /// The length of all earlier cuts.
    new_offset: u64,
    next_index: usize,
    anchors: AnchorIndex,
    is_indexed: Vec<bool>,
    recent_chunks: RecentChunks<Option<Arc<DecodedChunk>>>,
    /// Whether any part of the new content was found in the base.
    is_related: bool,
    miss_count: u64,
    referenced_ids: HashSet<ObjectId>,
    /// The bytes of the referenced chunks, less those of the new content that they stand for.
    unused_byte_count: i64,
}

impl Aligner {
    /// Reads the index pages of `base`. `new_size` is the length of the new content, if it is known.
    pub async fn open(
        base: &Tree,
        source: Arc<dyn ObjectSource>,
        chunk_size: usize,
        new_size: Option<u64>,
    ) -> Result<Self, ContentError> {
        let chunks = list_chunks(base, 0..base.size, &*source).await?;
        Ok(Self {
            source,
            base_size: base.size,
            chunk_size,
            new_size,
            new_offset: 0,
            next_index: 0,
            anchors: AnchorIndex::new(base.size, chunk_size),
            is_indexed: vec![false; chunks.len()],
            chunks,
            recent_chunks: RecentChunks::new(),
            is_related: false,
            miss_count: 0,
            referenced_ids: HashSet::new(),
            unused_byte_count: 0,
        })
    }

    /// Returns how many bytes [`Self::cut_chunk`] needs, unless the content ends before that.
    pub fn get_lookahead(&self) -> usize {
        2 * self.chunk_size
    }

    /// Expects the new content to correspond to the base from `offset` on.
    pub fn seek_base(&mut self, offset: u64) {
        self.next_index = self.chunks.partition_point(|(start, chunk)| start + chunk.size <= offset);
    }

    /// Returns whether content that begins with `bytes` shares some of them with the start of the base.
    pub async fn resembles(&mut self, bytes: &[u8]) -> bool {
        self.index_range(0..bytes.len() as u64).await;
        self.probe_bytes(bytes)
            && (self.starts_with_chunk(bytes, 0).await || !self.anchors.find_matches(bytes).is_empty())
    }

    /// Cuts the first chunk from `bytes`, which follow the earlier cuts and are not empty.
    pub async fn cut_chunk(&mut self, bytes: &[u8]) -> Cut {
        let plan = match self.starts_with_chunk(bytes, self.next_index).await {
            true => self.plan_reuse(self.next_index),
            false => self.plan_cut(bytes).await,
        };
        let Plan { mut length, index, next_index } = plan;
        let cut = match index {
            Some(index) if self.admit_reference(index, length, bytes.len()) => {
                let chunk = self.chunks[index].1.clone();
                if length as u64 == chunk.size && self.starts_with_chunk(bytes, index).await {
                    self.is_related = true;
                    Cut::Reused(chunk)
                } else {
                    Cut::Changed(length, self.decode_chunk(index).await)
                }
            }
            Some(_) => {
                length = bytes.len().min(self.chunk_size);
                Cut::Changed(length, None)
            }
            None => Cut::Changed(length, None),
        };
        (self.new_offset, self.next_index) = (self.new_offset + length as u64, next_index);
        cut
    }

    fn get_slack(&self) -> usize {
        self.chunk_size / SLACK_DIVISOR
    }

    fn get_min_stretch(&self) -> usize {
        ((self.base_size / MAX_STRETCH_COUNT) as usize).clamp(self.chunk_size / MIN_STRETCH_DIVISOR, self.get_slack())
    }

    fn plan_reuse(&self, index: usize) -> Plan {
        Plan { length: self.chunks[index].1.size as usize, index: Some(index), next_index: index + 1 }
    }

    async fn plan_cut(&mut self, bytes: &[u8]) -> Plan {
        let window = &bytes[..bytes.len().min(self.chunk_size + 2 * self.get_slack())];
        self.index_expected_chunks(window.len() as u64).await;
        if !self.is_related && !self.probe_bytes(window) && !is_compressible(window) {
            self.miss_count += 1;
            return Plan { length: bytes.len().min(self.chunk_size), index: None, next_index: self.next_index };
        }
        // Where the chunks are short, a scan of the whole window for each of them would take quadratic time.
        let mut matches = self.anchors.find_matches(&window[..window.len() / 8]);
        if self.find_run_end(&matches).is_none() {
            matches = self.anchors.find_matches(window);
            let positions = [0].into_iter().chain(matches.iter().map(|found| found.position)).chain([window.len()]);
            let max_gap = MAX_GAP_STRIDES * self.anchors.stride;
            let has_gap = !positions.is_sorted_by(|first, second| second - first <= max_gap);
            if has_gap && self.index_range(0..self.base_size).await {
                matches = self.anchors.find_matches(window);
            }
        }
        self.is_related |= !matches.is_empty();
        self.plan_from_matches(bytes, &matches).await
    }

    async fn plan_from_matches(&mut self, bytes: &[u8], matches: &[AnchorMatch]) -> Plan {
        let max_length = self.chunk_size + self.get_slack();
        let expected_index = (self.next_index < self.chunks.len()).then_some(self.next_index);
        let Some(&first) = matches.first() else {
            // Repetitive content has no unique strings, and is probably where it was.
            let expected_length = expected_index.map_or(0, |index| self.chunks[index].1.size as usize);
            let is_full = (self.chunk_size / 2..=max_length).contains(&expected_length);
            let length = if is_full { expected_length } else { self.chunk_size };
            let length = if bytes.len() <= max_length { bytes.len() } else { length };
            return Plan { length, index: expected_index, next_index: self.next_index + 1 };
        };
        let (index, range) = self.locate_chunk(first);
        if let Ok(start) = usize::try_from(range.start) {
            let is_identical = self.starts_with_chunk(&bytes[start..], index).await;
            if is_identical && start == 0 {
                return self.plan_reuse(index);
            }
            if is_identical || start >= self.get_slack() {
                let length = if start <= max_length { start } else { self.chunk_size };
                return Plan { length, index: expected_index.filter(|&other| other != index), next_index: index };
            }
        }
        let run_end = self.find_run_end(matches);
        let run = matches[..run_end.unwrap_or(matches.len())].iter().copied();
        let last = run.rev().find(|&found| self.locate_chunk(found).0 == index).unwrap_or(first);
        let end = self.locate_chunk(last).1.end as usize;
        let (length, next_index) = match run_end.map(|run_end| (matches[run_end], self.locate_chunk(matches[run_end])))
        {
            Some((_, (next_index, range))) if range.start > max_length as i64 => (end, next_index),
            Some((_, (next_index, range))) if range.start > last.position as i64 => (range.start as usize, next_index),
            // The start of the next chunk was deleted.
            Some((found, (next_index, _))) => (found.position.min(end), next_index),
            None if bytes.len() <= max_length => (bytes.len(), index + 1),
            None => (end, index + 1),
        };
        match length <= max_length {
            true => Plan { length, index: Some(index), next_index },
            // Both halves have room to grow.
            false => Plan { length: (length / 2).min(self.chunk_size), index: Some(index), next_index: index },
        }
    }

    /// Returns the first of `matches` that ends the run of the chunk with which they begin.
    fn find_run_end(&self, matches: &[AnchorMatch]) -> Option<usize> {
        let (index, range) = self.locate_chunk(*matches.first()?);
        let min_position = self.get_min_stretch().min(range.end as usize);
        matches.iter().position(|&found| found.position >= min_position && self.locate_chunk(found).0 != index)
    }

    /// Returns the index of the chunk that contains `found`, and the positions that it has if it is unchanged.
    fn locate_chunk(&self, found: AnchorMatch) -> (usize, Range<i64>) {
        let index = self.chunks.partition_point(|(offset, _)| *offset <= found.base_offset) - 1;
        let (offset, chunk) = &self.chunks[index];
        let start = found.position as i64 - (found.base_offset - offset) as i64;
        (index, start..start + chunk.size as i64)
    }

    /// Counts the chunk at `index` as the base of `length` bytes, unless a cold read of the new version would then
    /// decode more than twice its size.
    fn admit_reference(&mut self, index: usize, length: usize, buffered_length: usize) -> bool {
        let layers = self.chunks[index].1.list_layers();
        let added_bytes = if self.referenced_ids.contains(&layers[0].id) { 0 } else { layers[0].size as i64 };
        let unused_byte_count = self.unused_byte_count.saturating_add(added_bytes) - length as i64;
        let is_admitted = unused_byte_count <= self.new_size.unwrap_or(self.new_offset + buffered_length as u64) as i64;
        if is_admitted {
            self.unused_byte_count = unused_byte_count;
            self.referenced_ids.insert(layers[0].id);
        }
        is_admitted
    }

    fn probe_bytes(&self, bytes: &[u8]) -> bool {
        let probe_length = (PROBE_STRIDES * self.anchors.stride).min(bytes.len());
        let mut starts = (0..PROBE_COUNT).map(|index| (bytes.len() - probe_length) * index / (PROBE_COUNT - 1));
        starts.any(|start| self.anchors.has_match(&bytes[start..start + probe_length]))
    }

    /// Indexes `length` bytes of the base where it is expected to continue, and at the same distance from its end.
    async fn index_expected_chunks(&mut self, length: u64) {
        let expected_offset = self.chunks.get(self.next_index).map(|(offset, _)| *offset);
        let remaining_length = self.new_size.and_then(|size| size.checked_sub(self.new_offset));
        let end_offset = remaining_length.and_then(|length| self.base_size.checked_sub(length));
        let is_due = self.is_related || self.miss_count.is_multiple_of(1 + self.miss_count / MISSES_PER_BACKOFF);
        for offset in expected_offset.into_iter().chain(Some(end_offset.unwrap_or(self.new_offset)).filter(|_| is_due))
        {
            self.index_range(offset..offset + length).await;
        }
    }

    /// Indexes the chunks that overlap `range`, and returns whether any was new.
    async fn index_range(&mut self, range: Range<u64>) -> bool {
        let start_index = self.chunks.partition_point(|(offset, chunk)| offset + chunk.size <= range.start);
        let end_index = self.chunks.partition_point(|(offset, _)| *offset < range.end);
        let mut byte_count = 0;
        for index in start_index..end_index {
            if byte_count < MAX_INDEXED_BYTES_PER_CUT
                && !std::mem::replace(&mut self.is_indexed[index], true)
                && let Some(decoded) = self.decode_chunk(index).await
            {
                let (offset, chunk) = &self.chunks[index];
                self.anchors.add_bytes(&decoded.get_range(chunk), *offset);
                byte_count += chunk.size;
            }
        }
        byte_count > 0
    }

    async fn starts_with_chunk(&mut self, bytes: &[u8], index: usize) -> bool {
        self.chunks.get(index).is_some_and(|(_, chunk)| chunk.size <= bytes.len() as u64)
            && (self.decode_chunk(index).await)
                .is_some_and(|decoded| bytes.starts_with(&decoded.get_range(&self.chunks[index].1)))
    }

    async fn decode_chunk(&mut self, index: usize) -> Option<Arc<DecodedChunk>> {
        let chunk = &self.chunks[index].1;
        if let Some(decoded) = self.recent_chunks.get_value(chunk) {
            return decoded;
        }
        let decoded = DecodedChunk::read(chunk, &*self.source).await.ok().map(Arc::new);
        self.recent_chunks.insert_value(chunk, decoded)
    }
}

/// Judges by a sample from the middle of `bytes`.
fn is_compressible(bytes: &[u8]) -> bool {
    let sample = &bytes[bytes.len() / 2..][..(bytes.len() / 2).min(4096)];
    compress_bytes(sample, None).is_some_and(|frame| frame.len() < sample.len() * 15 / 16)
}
