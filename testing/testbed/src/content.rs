//! Self-describing file content.
//!
//! A write's bytes are pseudorandom cells, each of which also encodes its write ID and its index in that write. Any
//! read therefore decodes to a short list of extents, or is proved corrupt. A record stores the extents instead of the
//! bytes, and the checker can still compare every byte and name the write that a wrong byte came from.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A prime, so that writes and ranges are not aligned to chunks, pages or cipher blocks.
pub const CELL_BYTES: u64 = 61;
const CELL_LENGTH: usize = CELL_BYTES as usize;

/// Identifies one write of a run, across its retries.
pub type WriteId = u32;

/// Set in an extent's write ID if its cells differ only in their first [`LABEL_LENGTH`] bytes.
const COMPRESSIBLE_FLAG: WriteId = 1 << 31;
/// The label and its mask.
const LABEL_LENGTH: usize = 16;

/// Consecutive cells of one write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Extent {
    write: WriteId,
    start: u32,
    end: u32,
}

/// The bytes of a file or of a range, as extents with adjacent ones merged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content(Vec<Extent>);

/// Bytes that no write produced.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the body of {length} bytes is corrupt or truncated in the cell at byte {offset}")]
pub struct CorruptContent {
    offset: usize,
    length: usize,
}

impl Content {
    /// Returns the payload of the write `write`: `size` bytes, rounded down to whole cells but at least one.
    pub fn new(write: WriteId, size: u64) -> Self {
        Self(vec![Extent { write, start: 0, end: (size / CELL_BYTES).max(1) as u32 }])
    }

    /// As [`Self::new`], but the bytes compress to about a third.
    pub fn new_compressible(write: WriteId, size: u64) -> Self {
        Self::new(write | COMPRESSIBLE_FLAG, size)
    }

    /// Returns the length in cells.
    pub fn count_cells(&self) -> u32 {
        self.0.iter().map(|extent| extent.end - extent.start).sum()
    }

    /// Returns the length in bytes.
    pub fn count_bytes(&self) -> u64 {
        u64::from(self.count_cells()) * CELL_BYTES
    }

    /// Returns the write of each extent.
    pub fn list_writes(&self) -> Vec<WriteId> {
        self.0.iter().map(|extent| extent.write & !COMPRESSIBLE_FLAG).collect()
    }

    /// Returns the cells in `range`, which may extend past the end.
    pub fn slice_cells(&self, range: Range<u32>) -> Self {
        let mut position = 0;
        let clipped = self.0.iter().map(|extent| {
            let length = extent.end - extent.start;
            let [start, end] = [range.start, range.end].map(|cell| cell.saturating_sub(position).min(length));
            position += length;
            Extent { write: extent.write, start: extent.start + start, end: extent.start + end }
        });
        Self::from_extents(clipped)
    }

    /// Returns this content with `patch` written from the cell `offset`.
    pub fn apply_patch(&self, offset: u32, patch: &Self) -> Self {
        self.replace_cells(offset..offset + patch.count_cells(), patch)
    }

    /// Returns this content with `replacement`, of any length, instead of the cells in `range`.
    pub fn replace_cells(&self, range: Range<u32>, replacement: &Self) -> Self {
        let (prefix, suffix) = (self.slice_cells(0..range.start), self.slice_cells(range.end..u32::MAX));
        Self::from_extents([prefix.0, replacement.0.clone(), suffix.0].into_iter().flatten())
    }

    /// Returns this content followed by `suffix`.
    pub fn apply_append(&self, suffix: &Self) -> Self {
        self.apply_patch(self.count_cells(), suffix)
    }

    fn from_extents(extents: impl Iterator<Item = Extent>) -> Self {
        let mut merged: Vec<Extent> = Vec::new();
        for extent in extents.filter(|extent| extent.start < extent.end) {
            match merged.last_mut() {
                Some(last) if last.write == extent.write && last.end == extent.start => last.end = extent.end,
                _ => merged.push(extent),
            }
        }
        Self(merged)
    }

    /// Generates the bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.count_bytes() as usize];
        let mut remaining = bytes.as_mut_slice();
        for extent in &self.0 {
            let (cells, rest) = remaining.split_at_mut((extent.end - extent.start) as usize * CELL_LENGTH);
            let mut stream = blake3::Hasher::new().update(&extent.write.to_le_bytes()).finalize_xof();
            let mut filler = [0; CELL_LENGTH - LABEL_LENGTH];
            stream.fill(&mut filler);
            stream.set_position(u64::from(extent.start) * CELL_BYTES);
            stream.fill(cells);
            for (cell, index) in cells.chunks_exact_mut(CELL_LENGTH).zip(extent.start..extent.end) {
                // Masking the label with the random word after it keeps the content incompressible.
                let label = (u64::from(extent.write) << 32 | u64::from(index)) ^ read_word(&cell[8..]);
                cell[..8].copy_from_slice(&label.to_le_bytes());
                if extent.write & COMPRESSIBLE_FLAG != 0 {
                    cell[LABEL_LENGTH..].copy_from_slice(&filler);
                }
            }
            remaining = rest;
        }
        bytes
    }

    /// Decodes `bytes` and verifies every one of them.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, CorruptContent> {
        let content = Self::from_extents(bytes.chunks_exact(CELL_LENGTH).map(|cell| {
            let label = read_word(cell) ^ read_word(&cell[8..]);
            Extent { write: (label >> 32) as u32, start: label as u32, end: (label as u32).saturating_add(1) }
        }));
        let expected = content.to_bytes();
        if expected == bytes {
            return Ok(content);
        }
        let equal_length = bytes.iter().zip(&expected).take_while(|(actual, expected)| actual == expected).count();
        Err(CorruptContent { offset: equal_length / CELL_LENGTH * CELL_LENGTH, length: bytes.len() })
    }
}

fn read_word(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("a cell is longer than two words"))
}

impl fmt::Display for Content {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let extents = self.0.iter().map(|Extent { write, start, end }| format!("write {write} cells {start}..{end}"));
        write!(formatter, "[{}]", extents.collect::<Vec<_>>().join(", "))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn patches_and_slices_agree_with_a_byte_vector() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut content, mut bytes) = (Content::default(), Vec::new());
        for write in 0..200 {
            let build_content = if rng.random() { Content::new } else { Content::new_compressible };
            let patch = build_content(write, rng.random_range(0..1000));
            let offset = rng.random_range(0..=content.count_cells());
            content = content.apply_patch(offset, &patch);
            let start = offset as usize * CELL_LENGTH;
            bytes.splice(start..bytes.len().min(start + patch.count_bytes() as usize), patch.to_bytes());
            assert_eq!(Content::from_bytes(&bytes), Ok(content.clone()));
            assert_eq!(content.slice_cells(offset..u32::MAX).to_bytes(), bytes[start..]);
        }
    }

    #[test]
    fn any_flipped_byte_or_truncation_is_detected() {
        let bytes = Content::new(7, 200).apply_append(&Content::new_compressible(8, 200)).to_bytes();
        for index in 0..bytes.len() {
            let mut corrupt = bytes.clone();
            corrupt[index] ^= 1;
            assert_eq!(Content::from_bytes(&corrupt).unwrap_err().offset, index / CELL_LENGTH * CELL_LENGTH);
        }
        assert!(Content::from_bytes(&bytes[..bytes.len() - 1]).is_err());
    }
}
