//! Resolves overlapping edits into disjoint slices of their chunks.

use std::collections::BTreeMap;

use crate::content_tree::{ContentError, Tree};

/// New bytes at one offset of a file.
#[derive(Clone, Debug)]
pub struct Edit {
    /// The offset of the first chunk.
    pub offset: u64,
    /// Consecutive results of `encrypt_chunk`, already stored, or slices of them.
    pub chunks: Vec<Tree>,
}

/// The bytes `start..end` of a file, taken from a `chunk` that begins at `chunk_offset` in that file.
#[derive(Clone, Copy)]
pub(crate) struct Slice<'a> {
    pub chunk: &'a Tree,
    pub chunk_offset: u64,
    pub start: u64,
    pub end: u64,
}

/// Returns, in file order, what remains of `edits` after later ones overwrite earlier ones and the file is cut to
/// `size`. The slices cover all of `base_size..size`.
pub(crate) fn resolve_edits(edits: &[Edit], base_size: u64, size: u64) -> Result<Vec<Slice<'_>>, ContentError> {
    let mut slices = BTreeMap::new();
    for edit in edits {
        let mut start = edit.offset;
        for chunk in &edit.chunks {
            if chunk.root.height != 0 {
                return Err(ContentError::InvalidEdit(format!("object {} is not a chunk", chunk.root.id)));
            }
            let end = start.saturating_add(chunk.size).min(size);
            if start < end {
                insert_slice(&mut slices, Slice { chunk, chunk_offset: start, start, end });
                start = end;
            }
        }
    }
    let defined_size =
        slices.values().fold(base_size, |end, slice| if slice.start <= end { end.max(slice.end) } else { end });
    if defined_size < size {
        let reason = format!("the file has {size} bytes, but neither its base nor an edit has byte {defined_size}");
        return Err(ContentError::InvalidEdit(reason));
    }
    Ok(slices.into_values().collect())
}

/// Adds `new` to `slices`, which are disjoint and keyed by their start, and trims the ones that it overlaps.
fn insert_slice<'a>(slices: &mut BTreeMap<u64, Slice<'a>>, new: Slice<'a>) {
    while let Some((_, &old)) = slices.range(..new.end).next_back().filter(|(_, old)| old.end > new.start) {
        slices.remove(&old.start);
        if old.end > new.end {
            slices.insert(new.end, Slice { start: new.end, ..old });
        }
        if old.start < new.start {
            slices.insert(old.start, Slice { end: new.start, ..old });
        }
    }
    slices.insert(new.start, new);
}
