//! Hashes a long file on several threads. `put` cannot begin to send before it has the hash.

use std::io;
use std::ops::Range;

use blake3::hazmat::{ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root};

/// A range is split between two threads if it is longer than this, and than 1 / [`MAX_PART_COUNT`] of the file.
const MIN_SPLIT_BYTES: u64 = 16 << 20;
const MAX_PART_COUNT: u64 = 6;
/// Fits a core's cache.
const BLOCK_BYTES: u64 = 256 << 10;

/// Fills a buffer with the bytes at an offset.
type ReadAt<'a> = &'a (dyn Fn(&mut [u8], u64) -> io::Result<()> + Sync);

/// Returns the BLAKE3 hash of the `size` bytes that `read_at` provides.
pub fn hash_in_parallel(size: u64, read_at: ReadAt) -> io::Result<blake3::Hash> {
    let max_part_length = MIN_SPLIT_BYTES.max(size / MAX_PART_COUNT);
    if size <= max_part_length {
        return Ok(hash_range(0..size, read_at)?.finalize());
    }
    let [left, right] = hash_children(0..size, max_part_length, read_at)?;
    Ok(merge_subtrees_root(&left, &right, Mode::Hash))
}

/// Hashes the two children of the subtree that covers `range`, concurrently.
fn hash_children(range: Range<u64>, max_part_length: u64, read_at: ReadAt) -> io::Result<[ChainingValue; 2]> {
    let hash_subtree = |range: Range<u64>| -> io::Result<ChainingValue> {
        if range.end - range.start <= max_part_length {
            return Ok(hash_range(range, read_at)?.finalize_non_root());
        }
        let [left, right] = hash_children(range, max_part_length, read_at)?;
        Ok(merge_subtrees_non_root(&left, &right, Mode::Hash))
    };
    let middle = range.start + left_subtree_len(range.end - range.start);
    std::thread::scope(|scope| {
        let right = scope.spawn(|| hash_subtree(middle..range.end));
        Ok([hash_subtree(range.start..middle)?, right.join().expect("hashing does not panic")?])
    })
}

fn hash_range(range: Range<u64>, read_at: ReadAt) -> io::Result<blake3::Hasher> {
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), vec![0; BLOCK_BYTES.min(range.end - range.start) as usize]);
    hasher.set_input_offset(range.start);
    for offset in range.clone().step_by(BLOCK_BYTES as usize) {
        let block = &mut buffer[..BLOCK_BYTES.min(range.end - offset) as usize];
        read_at(block, offset)?;
        hasher.update(block);
    }
    Ok(hasher)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_equals_the_sequential_hash() {
        let mut content = vec![0; 70 << 20];
        blake3::Hasher::new().finalize_xof().fill(&mut content);
        let read_at = |block: &mut [u8], offset: u64| {
            block.copy_from_slice(&content[offset as usize..][..block.len()]);
            Ok(())
        };
        for size in [0, 1, 16 << 20, (16 << 20) + 1, 32 << 20, 50_000_001, content.len()] {
            assert_eq!(hash_in_parallel(size as u64, &read_at).unwrap(), blake3::hash(&content[..size]), "size {size}");
        }
    }
}
