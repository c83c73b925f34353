//! A file in memory, beside the byte vector that it must equal.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::executor::block_on;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::content_tree::*;
use meshdrive_core::ids::ObjectId;
use parking_lot::Mutex;

#[derive(Default)]
pub struct MemoryStore {
    /// With the default of 0, no chunks are merged.
    pub chunk_size: u64,
    pub objects: Mutex<HashMap<TreeRoot, Bytes>>,
    pub reads: Mutex<Vec<TreeRoot>>,
    pub writes: Mutex<Vec<TreeRoot>>,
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
    fn get_chunk_size(&self) -> u64 {
        self.chunk_size
    }

    async fn put_object(&self, object: TreeRoot, bytes: Bytes) -> Result<(), ContentError> {
        assert_eq!(object.id, ObjectId::compute(&bytes));
        self.writes.lock().push(object);
        self.objects.lock().insert(object, bytes);
        Ok(())
    }
}

#[derive(Default)]
pub struct TestFile {
    pub store: Arc<MemoryStore>,
    pub tree: Option<Tree>,
    pub expected: Vec<u8>,
}

impl TestFile {
    pub fn with_chunk_size(chunk_size: usize) -> Self {
        Self { store: Arc::new(MemoryStore { chunk_size: chunk_size as u64, ..Default::default() }), ..Self::default() }
    }

    /// Returns the length of those objects of the current tree that are not among `known_objects`.
    pub fn count_new_bytes(&self, known_objects: &HashSet<TreeRoot>) -> usize {
        self.list_objects().difference(known_objects).map(|object| self.store.objects.lock()[object].len()).sum()
    }

    pub fn create_edit(&mut self, offset: usize, bytes: &[u8], chunk_size: usize) -> Edit {
        self.expected.resize(self.expected.len().max(offset + bytes.len()), 0);
        self.expected[offset..][..bytes.len()].copy_from_slice(bytes);
        let chunks = bytes.chunks(chunk_size).map(|plaintext| {
            let (chunk, object) = encrypt_chunk(plaintext.to_vec(), self.store.generate_key());
            self.store.objects.lock().insert(chunk.root, object);
            chunk
        });
        Edit { offset: offset as u64, chunks: chunks.collect() }
    }

    pub fn apply(&mut self, edits: &[Edit]) -> Result<(), ContentError> {
        self.store.reads.lock().clear();
        self.store.writes.lock().clear();
        let size = self.expected.len() as u64;
        let future = apply_edits(self.tree.as_ref(), edits, size, &*self.store, &*self.store);
        self.tree = block_on(futures::FutureExt::boxed(future))?;
        Ok(())
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8], chunk_size: usize) {
        let edit = self.create_edit(offset, bytes, chunk_size);
        self.apply(&[edit]).unwrap();
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>, ContentError> {
        let Some(tree) = self.tree.clone() else { return Ok(Vec::new()) };
        block_on(read_range(tree, range, self.store.clone()).map_ok(Vec::from).try_concat())
    }

    pub fn list_objects(&self) -> HashSet<TreeRoot> {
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
