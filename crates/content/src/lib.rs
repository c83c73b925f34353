//! A file's content as a tree of encrypted, content-addressed objects: chunks, and index pages that list them.
//!
//! Every object has its own random key, which its parent holds. Only the root's key is sealed under the drive key, so
//! objects may leave the writer before the key version of the save is known.

mod edit;
mod object;
mod read;
mod slices;

use async_trait::async_trait;
use bytes::Bytes;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::StorageError;
use serde::{Deserialize, Serialize};

pub use edit::{Edit, apply_edits};
pub use object::{MAX_CHILDREN, encrypt_chunk, list_children};
pub use read::{list_chunks, read_range};

/// Everything needed to read a tree. A single chunk is a tree of height 0; an empty file has no tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    /// The top object.
    pub root: TreeRoot,
    /// Decrypts the top object.
    pub key: SecretKey,
    /// Plaintext length in bytes.
    pub size: u64,
    /// Empty, except in a chunk of which the file uses only a byte range. A root is never such a chunk.
    trim: Trim,
}

impl Tree {
    /// Describes the whole content of `root`.
    pub fn new(root: TreeRoot, key: SecretKey, size: u64) -> Self {
        Self { root, key, size, trim: Trim::default() }
    }

    /// Returns `size` plus the bytes of this chunk that the file no longer uses.
    pub fn get_untrimmed_size(&self) -> u64 {
        self.size.saturating_add(self.trim.prefix_length).saturating_add(self.trim.suffix_length)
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

/// Provides stored objects.
#[async_trait]
pub trait ObjectSource: Send + Sync {
    /// Returns the stored bytes of `object`.
    async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError>;
}

/// Receives new objects.
#[async_trait]
pub trait ObjectSink: Send + Sync {
    /// Stores `bytes` as `object`.
    async fn put_object(&self, object: TreeRoot, bytes: Bytes) -> Result<(), ContentError>;
}
