//! What the namespace needs from the code that encrypts, replicates and pins content.

use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::content::Content;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{FileKey, KeyVersion, Signature, Slot};
use meshdrive_drive::{DrivePath, DriveResult};

use crate::FileVersion;

/// Content whose replicas have given receipts. The default is an empty file.
#[derive(Clone, Debug, Default)]
pub struct PreparedContent {
    /// Plaintext length in bytes.
    pub size: u64,
    /// The tree and its holders.
    pub content: Option<Content>,
    /// The key of the tree's root.
    pub content_key: Option<SecretKey>,
    /// One signature for each holder, in order.
    pub receipts: Vec<Signature>,
}

impl PreparedContent {
    /// Older receipts are collected again, because a holder may have lost its disk since.
    pub const MAX_RECEIPT_AGE: Duration = Duration::from_secs(2);
}

/// Supplies the content of one write.
#[async_trait]
pub trait ContentBuilder: Send {
    /// Returns the content that follows `base`, the existing file, for a manifest sealed under `key_version`.
    ///
    /// It is called for each attempt to commit. No key of the result may have been sealed under an older key version.
    /// Its receipts must have been requested after the slot before `head_slot` was decided: a holder may discard an
    /// unused tree as soon as two further slots are.
    async fn build_content(
        &mut self,
        base: Option<&FileVersion>,
        key_version: KeyVersion,
        head_slot: Slot,
    ) -> DriveResult<PreparedContent>;
}

/// Keeps the files that this peer saves readable without a network.
#[async_trait]
pub trait VersionRetainer: Send + Sync {
    /// Runs after `saved` is committed at `path`, and before reads on this peer stop returning older versions.
    async fn retain_version(&self, path: &DrivePath, saved: &FileVersion, timeout: Duration) -> DriveResult<()>;
}

/// Supplies the content of moves and attribute changes.
#[async_trait]
pub trait ContentCopier: Send + Sync {
    /// Returns the content of `source` with receipts for `destination`, for a manifest sealed under `key_version`.
    ///
    /// It is encrypted again if `source` is sealed under an older key version.
    async fn copy_content(
        &self,
        source: &FileVersion,
        destination: FileKey,
        key_version: KeyVersion,
        timeout: Duration,
    ) -> DriveResult<PreparedContent>;
}
