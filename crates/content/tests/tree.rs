//! Trees behave like a byte vector, stay shallow, and cost what an edit changes.
#![cfg(test)]

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::executor::block_on;
use meshdrive_content::*;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::ids::ObjectId;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

#[derive(Default)]
struct MemoryStore {
    objects: Mutex<HashMap<TreeRoot, Bytes>>,
    reads: Mutex<Vec<TreeRoot>>,
    writes: Mutex<Vec<TreeRoot>>,
}

#[async_trait]
impl ObjectSource for MemoryStore {
    async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError> {
        self.reads.lock().push(object);
        self.objects.lock().get(&object).cloned().ok_or(ContentError::Unavailable("missing".into()))
    }
}

#[async_trait]
impl ObjectSink for MemoryStore {
    async fn put_object(&self, object: TreeRoot, bytes: Bytes) -> Result<(), ContentError> {
        assert_eq!(object.id, ObjectId::compute(&bytes));
        self.writes.lock().push(object);
        self.objects.lock().insert(object, bytes);
        Ok(())
    }
}

#[derive(Default)]
struct TestFile {
    store: Arc<MemoryStore>,
    tree: Option<Tree>,
    expected: Vec<u8>,
}

impl TestFile {
    fn create_edit(&mut self, offset: usize, bytes: &[u8], chunk_size: usize) -> Edit {
        self.expected.resize(self.expected.len().max(offset + bytes.len()), 0);
        self.expected[offset..][..bytes.len()].copy_from_slice(bytes);
        let chunks = bytes.chunks(chunk_size).map(|plaintext| {
            let (chunk, object) = encrypt_chunk(plaintext.to_vec());
            self.store.objects.lock().insert(chunk.root, object);
            chunk
        });
        Edit { offset: offset as u64, chunks: chunks.collect() }
    }

    fn apply(&mut self, edits: &[Edit]) -> Result<(), ContentError> {
        self.store.reads.lock().clear();
        self.store.writes.lock().clear();
        let size = self.expected.len() as u64;
        let future = apply_edits(self.tree.as_ref(), edits, size, &*self.store, &*self.store);
        self.tree = block_on(futures::FutureExt::boxed(future))?;
        Ok(())
    }

    fn write(&mut self, offset: usize, bytes: &[u8], chunk_size: usize) {
        let edit = self.create_edit(offset, bytes, chunk_size);
        self.apply(&[edit]).unwrap();
    }

    fn read(&self, range: Range<u64>) -> Result<Vec<u8>, ContentError> {
        let Some(tree) = self.tree.clone() else { return Ok(Vec::new()) };
        block_on(read_range(tree, range, self.store.clone()).map_ok(Vec::from).try_concat())
    }

    fn list_objects(&self) -> HashSet<TreeRoot> {
        let mut pending: Vec<TreeRoot> = self.tree.iter().map(|tree| tree.root).collect();
        let mut objects = HashSet::new();
        while let Some(object) = pending.pop() {
            if objects.insert(object) && object.height > 0 {
                pending.extend(list_children(&self.store.objects.lock()[&object]).unwrap());
            }
        }
        objects
    }
}

fn draw_bytes(random: &mut SmallRng, max_length: usize) -> Vec<u8> {
    (0..random.random_range(1..=max_length)).map(|_| random.random()).collect()
}

#[test]
fn random_edits_match_a_byte_vector() {
    for seed in 0..40 {
        let (mut random, mut file) = (SmallRng::seed_from_u64(seed), TestFile::default());
        for _ in 0..30 {
            let mut edits = Vec::new();
            for _ in 0..random.random_range(0..4) {
                let offset = random.random_range(0..=file.expected.len() * 3 / 2).min(file.expected.len());
                let max_length = 1 << random.random_range(0..15);
                edits.push(file.create_edit(offset, &draw_bytes(&mut random, max_length), random.random_range(1..9)));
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
        file.write(offset, &draw_bytes(&mut random, 40), 40);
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
        file.write(offset, &draw_bytes(&mut random, max_length), LARGE_CHUNK_SIZE);
        let (start, end) = (offset.saturating_sub(100), (offset + max_length + 100).min(file.expected.len()));
        assert!(file.read(start as u64..end as u64).unwrap() == file.expected[start..end]);
    }
    assert!(file.read(0..u64::MAX).unwrap() == file.expected);
    let chunks = block_on(list_chunks(file.tree.as_ref().unwrap(), 0..u64::MAX, &*file.store)).unwrap();
    assert!(chunks.iter().any(|(_, chunk)| chunk.get_untrimmed_size() > chunk.size));
    assert!(chunks.iter().all(|(_, chunk)| chunk.get_untrimmed_size() <= 4 * chunk.size));
}
