//! Finds where short strings of a base version occur in new content.

use std::collections::HashMap;

const ANCHOR_BYTES: usize = 16;
const ANCHORS_PER_CHUNK: u64 = 512;
/// A larger base has a longer stride, so that the index stays under 20 MB.
const MAX_ANCHOR_COUNT: u64 = 400_000;
const FILTER_BITS_PER_ANCHOR: u64 = 32;
/// A match counts if `MIN_SUPPORT` of the `SUPPORT_RADIUS` matches on each side have about the same shift.
const SUPPORT_RADIUS: usize = 4;
const MIN_SUPPORT: usize = 2;
/// In place of the offset of a string that was sampled at several offsets.
const AMBIGUOUS: u64 = u64::MAX;

/// One string that is at `position` of the new bytes and at `base_offset` of the base.
#[derive(Clone, Copy)]
pub(crate) struct AnchorMatch {
    pub position: usize,
    pub base_offset: u64,
}

impl AnchorMatch {
    /// Returns whether both lie in one stretch of the base. Edits between them may have changed its length slightly.
    fn supports(self, other: Self) -> bool {
        let distance = self.position as i64 - other.position as i64;
        (self.base_offset as i64 - other.base_offset as i64 - distance).abs() <= distance.abs() / 4
    }
}

/// The strings of a base at a fixed stride.
pub(crate) struct AnchorIndex {
    pub stride: usize,
    offsets: HashMap<u64, u64>,
    /// One bit for each value of a hash's top bits. It spares nearly every position of a scan the lookup.
    filter: Vec<u64>,
    filter_shift: u32,
}

fn hash_anchor(bytes: &[u8; ANCHOR_BYTES]) -> u64 {
    let value = u128::from_le_bytes(*bytes);
    ((value as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32) ^ (value >> 64) as u64)
        .wrapping_mul(0xd6e8_feb8_6659_fd93)
}

impl AnchorIndex {
    pub fn new(base_size: u64, chunk_size: usize) -> Self {
        // An odd stride samples every field of records whose length is a power of two.
        let stride = (base_size.min(chunk_size as u64) / ANCHORS_PER_CHUNK).max(base_size / MAX_ANCHOR_COUNT);
        let stride = stride.max(2 * ANCHOR_BYTES as u64) | 1;
        let bit_count = (base_size / stride * FILTER_BITS_PER_ANCHOR).next_power_of_two().max(64);
        Self {
            stride: stride as usize,
            offsets: HashMap::new(),
            filter: vec![0; bit_count as usize / 64],
            filter_shift: 64 - bit_count.ilog2(),
        }
    }

    /// Samples `bytes`, which begin at `base_offset`.
    pub fn add_bytes(&mut self, bytes: &[u8], base_offset: u64) {
        for (index, anchor) in bytes.array_windows().enumerate().step_by(self.stride) {
            let hash = hash_anchor(anchor);
            let bit = (hash >> self.filter_shift) as usize;
            self.filter[bit / 64] |= 1 << (bit % 64);
            self.offsets.entry(hash).and_modify(|offset| *offset = AMBIGUOUS).or_insert(base_offset + index as u64);
        }
    }

    /// Returns whether `bytes` contain any sampled string.
    pub fn has_match(&self, bytes: &[u8]) -> bool {
        self.find_next_match(bytes, 0).is_some()
    }

    /// Returns, by position, the matches in `bytes` that are unique and agree with their neighbors.
    pub fn find_matches(&self, bytes: &[u8]) -> Vec<AnchorMatch> {
        let (mut matches, mut start) = (Vec::new(), 0);
        while let Some(found) = self.find_next_match(bytes, start) {
            matches.extend((found.base_offset != AMBIGUOUS).then_some(found));
            start = found.position + ANCHOR_BYTES;
        }
        matches.sort_by_cached_key(|found| found.base_offset);
        let groups = matches.chunk_by(|first, second| first.base_offset == second.base_offset);
        let mut unique: Vec<_> = groups.filter(|group| group.len() == 1).map(|group| group[0]).collect();
        unique.sort_by_cached_key(|found| found.position);
        let is_supported = |&(index, &found): &(usize, &AnchorMatch)| {
            let neighbors = &unique[index.saturating_sub(SUPPORT_RADIUS)..unique.len().min(index + SUPPORT_RADIUS + 1)];
            // Each match supports itself.
            neighbors.iter().filter(|other| other.supports(found)).count() > MIN_SUPPORT
        };
        unique.iter().enumerate().filter(is_supported).map(|(_, &found)| found).collect()
    }

    fn find_next_match(&self, bytes: &[u8], start: usize) -> Option<AnchorMatch> {
        bytes[start..].array_windows().enumerate().find_map(|(index, anchor)| {
            let hash = hash_anchor(anchor);
            let bit = (hash >> self.filter_shift) as usize;
            if self.filter[bit / 64] >> (bit % 64) & 1 == 0 {
                return None;
            }
            Some(AnchorMatch { position: start + index, base_offset: *self.offsets.get(&hash)? })
        })
    }
}
