//! A file's content as a tree of encrypted, content-addressed objects: chunks, patches of chunks, and the index pages
//! that list them.
//!
//! Every object has its own random key, which its parent holds. Only the root's key is sealed under the drive key, so
//! objects may leave the writer before the key version of the save is known.

mod alignment;
mod anchors;
mod chunk;
mod edit;
mod page;
mod read;
mod slices;

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::alignment::{Aligner, Cut};
pub use self::chunk::{DecodedChunk, KeySource, encrypt_changed_chunk, encrypt_chunk};
pub use self::edit::{apply_edits, replace_chunks};
pub use self::page::{FULL_PAGE_BYTES, MAX_CHILDREN, list_children};
pub use self::read::{READ_AHEAD_CHUNKS, list_chunks, list_new_chunks, read_range};
pub use self::slices::Edit;
use crate::content::{StripeSet, TreeRoot};
use crate::encryption::{SecretKey, TAG_LENGTH};
use crate::environment::StorageError;
use crate::ids::ObjectId;

/// Everything needed to read a tree. A single chunk is a tree of height 0; an empty file has no tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    /// The top object: a page, a chunk, or the last patch of a chunk.
    pub root: TreeRoot,
    /// Decrypts the top object.
    pub key: SecretKey,
    /// Plaintext length in bytes.
    pub size: u64,
    /// The length of the top object, or an upper bound.
    stored_length: u64,
    /// Empty, except in a chunk of which the file uses only a byte range.
    trim: Trim,
    /// Empty, except if the top object is a patch: the chunk's first object and its earlier patches.
    bases: Vec<Layer>,
}

/// One object of a chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Layer {
    id: ObjectId,
    key: SecretKey,
    /// The length of the plaintext that it yields.
    size: u64,
    stored_length: u64,
}

impl Tree {
    /// Describes the whole content of `root`.
    pub fn new(root: TreeRoot, key: SecretKey, size: u64) -> Self {
        let stored_length = size.saturating_add(TAG_LENGTH as u64);
        Self { root, key, size, stored_length, trim: Trim::default(), bases: Vec::new() }
    }

    /// Describes `range` of this chunk.
    pub fn slice_chunk(&self, range: Range<u64>) -> Self {
        let trim = Trim {
            prefix_length: self.trim.prefix_length.saturating_add(range.start),
            suffix_length: self.trim.suffix_length.saturating_add(self.size - range.end),
        };
        Self { size: range.end - range.start, trim, ..self.clone() }
    }

    /// Returns `size` plus the bytes of this chunk that the file no longer uses.
    pub fn get_untrimmed_size(&self) -> u64 {
        self.size.saturating_add(self.trim.get_length())
    }

    /// Iterates over the objects that a read of this chunk needs, each with an upper bound of its length.
    pub fn iterate_objects(&self) -> impl Iterator<Item = (ObjectId, u64)> {
        self.bases.iter().map(|base| (base.id, base.stored_length)).chain([(self.root.id, self.stored_length)])
    }

    /// Returns whether this is all of one object. A manifest can name nothing else.
    pub fn is_one_object(&self) -> bool {
        self.trim.is_empty() && self.bases.is_empty()
    }

    fn list_layers(&self) -> Vec<Layer> {
        let (id, key, stored_length) = (self.root.id, self.key.clone(), self.stored_length);
        self.bases.iter().cloned().chain([Layer { id, key, size: self.get_untrimmed_size(), stored_length }]).collect()
    }
}

/// The bytes at each end of a chunk that an index entry leaves out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Trim {
    prefix_length: u64,
    suffix_length: u64,
}

impl Trim {
    fn is_empty(self) -> bool {
        self == Self::default()
    }

    fn get_length(self) -> u64 {
        self.prefix_length.saturating_add(self.suffix_length)
    }
}

/// Why content could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ContentError {
    /// Too few holders are reachable.
    #[error("{0}")]
    Unavailable(String),
    /// A disk failed or is full.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// An object does not decode, decrypt or agree with its parent.
    #[error("corrupt content: {0}")]
    Corrupt(String),
    /// The edits do not describe a file.
    #[error("invalid edit: {0}")]
    InvalidEdit(String),
}

fn report_corruption(id: ObjectId, reason: impl std::fmt::Display) -> ContentError {
    ContentError::Corrupt(format!("object {id}: {reason}"))
}

/// Provides stored objects.
#[async_trait]
pub trait ObjectSource: Send + Sync {
    /// Returns the stored bytes of `object`.
    async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError>;
}

/// Receives new objects.
#[async_trait]
pub trait ObjectSink: Send + Sync {
    /// Generates the key of one new object.
    fn generate_key(&self) -> SecretKey {
        SecretKey::generate()
    }

    /// Returns the drive's chunk size, which bounds the chunks that are merged for this sink.
    fn get_chunk_size(&self) -> u64;

    /// Returns the stripes of which the body's chunk at `index` should be in one.
    fn select_stripes(&self, _index: u64) -> StripeSet {
        StripeSet::ALL
    }

    /// Stores `bytes` as `object`.
    async fn put_object(&self, object: TreeRoot, bytes: Bytes) -> Result<(), ContentError>;
}
