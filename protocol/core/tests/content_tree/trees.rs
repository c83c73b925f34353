//! Trees behave like a byte vector, stay shallow, and cost what an edit changes.

use std::collections::HashSet;

use futures::executor::block_on;
use meshdrive_core::content_tree::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::support::TestFile;

fn generate_bytes(random: &mut SmallRng, max_length: usize) -> Vec<u8> {
    (0..random.random_range(1..=max_length)).map(|_| random.random()).collect()
}

#[test]
fn random_edits_match_a_byte_vector() {
    for seed in 0..40 {
        let (mut random, mut file) = (SmallRng::seed_from_u64(seed), TestFile::with_chunk_size(seed as usize % 2 * 64));
        for _ in 0..30 {
            let mut edits = Vec::new();
            for _ in 0..random.random_range(0..4) {
                let offset = random.random_range(0..=file.expected.len() * 3 / 2).min(file.expected.len());
                let max_length = 1 << random.random_range(0..15);
                edits.push(file.create_edit(
                    offset,
                    &generate_bytes(&mut random, max_length),
                    random.random_range(1..9),
                ));
            }
            file.expected.truncate(random.random_range(0..=file.expected.len() * 4));
            file.apply(&edits).unwrap();
            assert_eq!(file.read(0..u64::MAX).unwrap(), file.expected, "seed {seed}");
            let objects = file.list_objects();
            assert!(file.store.writes.lock().iter().all(|object| objects.contains(object)), "seed {seed}");

            let Some(tree) = &file.tree else { continue };
            let start = random.random_range(0..tree.size);
            let end = random.random_range(start + 1..=tree.size);
            assert_eq!(file.read(start..end).unwrap(), file.expected[start as usize..end as usize]);
            let chunks = block_on(futures::FutureExt::boxed(list_chunks(tree, start..end, &*file.store))).unwrap();
            let ranges: Vec<_> = chunks.iter().map(|(offset, chunk)| *offset..offset + chunk.size).collect();
            assert!(ranges[0].contains(&start) && ranges[ranges.len() - 1].contains(&(end - 1)));
            assert!(ranges.windows(2).all(|pair| pair[0].end == pair[1].start));
        }
    }
}

#[test]
fn tree_stays_shallow_under_100_000_appends_and_patches() {
    let (mut random, mut file) = (SmallRng::seed_from_u64(0), TestFile::default());
    for index in 0..100_000 {
        let length = file.expected.len();
        let offset = if index < 50_000 { length } else { random.random_range(0..length) };
        file.write(offset, &generate_bytes(&mut random, 40), 40);
        let replaced_pages: Vec<_> = file.store.reads.lock().drain(..).filter(|object| object.height > 0).collect();
        for page in replaced_pages {
            file.store.objects.lock().remove(&page);
        }
    }
    assert_eq!(file.tree.as_ref().unwrap().root.height, 3);
    assert_eq!(file.read(0..u64::MAX).unwrap(), file.expected);
}

#[test]
fn cost_follows_the_change() {
    let mut file = TestFile::default();
    file.write(0, &[1; 20_000], 10);
    let mut count_transfers = |offset, length| {
        file.write(offset, &vec![2; length], length);
        (file.store.reads.lock().len(), file.store.writes.lock().len())
    };
    assert_eq!(count_transfers(20_000, 3), (2, 2), "an append rewrites one page at each level");
    assert_eq!(count_transfers(50, 10), (2, 2), "an aligned patch reads no chunk");
    assert_eq!(count_transfers(105, 10), (4, 4), "an unaligned patch trims two chunks");
    assert_eq!(count_transfers(0, 20_003), (0, 0), "an overwrite does not read its base");
}

#[test]
fn hole_is_refused() {
    let mut file = TestFile::default();
    file.write(0, b"abc", 2);
    let edit = file.create_edit(4, b"e", 2);
    assert!(matches!(file.apply(&[edit]), Err(ContentError::InvalidEdit(_))));
    assert!(matches!(file.apply(&[]), Err(ContentError::InvalidEdit(_))));
}

#[test]
fn every_changed_byte_and_a_wrong_size_are_detected() {
    let mut file = TestFile::default();
    file.write(0, b"abcd", 2);
    for object in file.list_objects() {
        let original = file.store.objects.lock()[&object].clone();
        for index in 0..original.len() {
            let mut changed = original.to_vec();
            changed[index] ^= 0x81;
            file.store.objects.lock().insert(object, changed.into());
            assert!(matches!(file.read(0..4), Err(ContentError::Corrupt(_))));
        }
        file.store.objects.lock().insert(object, original);
    }
    file.tree.as_mut().unwrap().size = 5;
    assert!(matches!(file.read(0..5), Err(ContentError::Corrupt(_))));
}

const LARGE_CHUNK_SIZE: usize = 64 << 10;

fn create_large_file(random: &mut SmallRng) -> TestFile {
    let (mut file, mut bytes) = (TestFile::default(), vec![0; 9 << 20]);
    random.fill(&mut bytes[..]);
    file.write(0, &bytes, LARGE_CHUNK_SIZE);
    file
}

#[test]
fn patch_of_a_large_file_reuses_its_boundary_chunks() {
    let mut file = create_large_file(&mut SmallRng::seed_from_u64(0));
    file.write(LARGE_CHUNK_SIZE / 3, &vec![2; LARGE_CHUNK_SIZE], LARGE_CHUNK_SIZE);
    assert!(file.store.reads.lock().iter().chain(&*file.store.writes.lock()).all(|object| object.height > 0));
    assert!(file.read(0..u64::MAX).unwrap() == file.expected);

    // Only the trimmed first chunk is left, and the fields of a manifest must suffice to read it.
    file.expected.truncate(LARGE_CHUNK_SIZE / 3);
    file.apply(&[]).unwrap();
    file.tree = file.tree.map(|tree| Tree::new(tree.root, tree.key, tree.size));
    assert_eq!(file.read(0..u64::MAX).unwrap(), file.expected);
}

#[test]
fn random_patches_of_a_large_file_match_a_byte_vector_and_bound_unused_bytes() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut file = create_large_file(&mut random);
    for _ in 0..1000 {
        let (offset, max_length) = (random.random_range(0..file.expected.len()), 1 << random.random_range(0..17));
        file.write(offset, &generate_bytes(&mut random, max_length), LARGE_CHUNK_SIZE);
        let (start, end) = (offset.saturating_sub(100), (offset + max_length + 100).min(file.expected.len()));
        assert!(file.read(start as u64..end as u64).unwrap() == file.expected[start..end]);
    }
    assert!(file.read(0..u64::MAX).unwrap() == file.expected);
    assert!(file.count_new_bytes(&HashSet::new()) < 2 * file.expected.len());
}

#[test]
fn patch_or_append_of_4_kb_adds_under_20_kb_to_a_file_of_any_size() {
    let mut random = SmallRng::seed_from_u64(2);
    for size in [5000, 100_000, 1 << 20, 9 << 20] {
        let (mut file, mut bytes) = (TestFile::with_chunk_size(1 << 20), vec![0; size]);
        random.fill(&mut bytes[..]);
        file.write(0, &bytes, 1 << 20);
        for index in 0..200 {
            let (known_objects, length) = (file.list_objects(), file.expected.len());
            random.fill(&mut bytes[..4096]);
            let offset = if index % 20 == 0 { length } else { random.random_range(0..length - 4096) };
            file.write(offset, &bytes[..4096], 1 << 20);
            assert!(file.count_new_bytes(&known_objects) < 20_000, "write {index} to {size} bytes");
        }
        assert!(file.read(0..u64::MAX).unwrap() == file.expected);
    }
}

#[test]
fn every_append_of_4_kb_adds_under_20_kb() {
    let (mut random, mut file) = (SmallRng::seed_from_u64(4), TestFile::with_chunk_size(1 << 20));
    let mut bytes = vec![0; 4096];
    // The tree grows to 3 levels of pages, and short appends leave chunks that are due for a merge.
    for index in 0..5000 {
        let length = if (100..400).contains(&index) && index % 16 > 0 { 80 } else { bytes.len() };
        random.fill(&mut bytes[..]);
        file.write(file.expected.len(), &bytes[..length], 1 << 20);
        let objects = file.store.objects.lock();
        let page_length: usize = file.store.writes.lock().iter().map(|object| objects[object].len()).sum();
        assert!(length == 80 || length + page_length < 20_000, "append {index} added {page_length} further bytes");
    }
    assert!(file.read(0..u64::MAX).unwrap() == file.expected);
}

#[test]
fn short_appends_merge_into_long_chunks_at_a_bounded_mean_cost() {
    for (append_length, append_count) in [(80, 30_000), (500, 4000), (2000, 2000)] {
        let (mut random, mut file) = (SmallRng::seed_from_u64(3), TestFile::with_chunk_size(1 << 20));
        let (mut bytes, mut written_length) = (vec![0; append_length], 0);
        for _ in 0..append_count {
            random.fill(&mut bytes[..]);
            file.write(file.expected.len(), &bytes, 1 << 20);
            let objects = file.store.objects.lock();
            written_length += file.store.writes.lock().iter().map(|object| objects[object].len()).sum::<usize>();
        }
        assert!(file.read(0..u64::MAX).unwrap() == file.expected);
        assert!(file.list_objects().len() < file.expected.len() / 50_000 + 50, "appends of {append_length} bytes");
        assert!(written_length / append_count < 2 * append_length + 7000, "appends of {append_length} bytes");
    }
}

#[test]
fn adjacent_remainders_of_overwritten_chunks_become_one_chunk() {
    let mut file = TestFile::default();
    file.write(0, &[1; 8192], 4096);
    let packed_chunk = TestFile { store: file.store.clone(), ..TestFile::default() }.create_edit(0, &[2; 4096], 4096);
    let edits = Vec::from_iter((0..4096).map(|index| {
        file.expected[2 * index as usize] = 2;
        Edit { offset: 2 * index, chunks: vec![packed_chunk.chunks[0].slice_chunk(index..index + 1)] }
    }));
    file.apply(&edits).unwrap();
    assert_eq!((file.store.reads.lock().len(), file.store.writes.lock().len()), (5, 3));
    assert_eq!(file.read(0..u64::MAX).unwrap(), file.expected);
}

#[test]
fn listing_the_new_chunks_reads_only_the_changed_pages() {
    let mut file = TestFile::default();
    file.write(0, &[1; 20_000], 1);
    for offset in [20_000, 7] {
        let (old_root, old_objects) = (file.tree.as_ref().map(|tree| tree.root), file.list_objects());
        file.write(offset, &[2; 2], 1);
        file.store.reads.lock().clear();
        let chunks = block_on(list_new_chunks(file.tree.as_ref().unwrap(), 0..u64::MAX, old_root, &*file.store));
        let mut expected = &file.list_objects() - &old_objects;
        expected.retain(|object| object.height == 0);
        assert_eq!(HashSet::from_iter(chunks.unwrap().into_iter().map(|(_, chunk)| chunk.root)), expected);
        // The old and the new page at each of 3 heights, and a page that was split.
        assert!(expected.len() == 2 && file.store.reads.lock().len() <= 7);
    }
}
