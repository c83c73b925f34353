//! What the namespace needs from the code that encrypts, replicates and pins content.

use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;
use meshdrive_core::content::Content;
use meshdrive_core::ids::{FileKey, KeyVersion, PeerId, Slot};
use meshdrive_core::interface::DriveResult;
use meshdrive_core::path::DrivePath;

use crate::namespace::versions::PreparedContent;
use crate::namespace::{FileVersion, LogState};

/// Supplies the content of one write.
#[async_trait]
pub trait ContentBuilder: Send {
    /// Returns the content that follows `base`, the existing file, for a manifest under the key that begins at
    /// `key_version`.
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

    /// Like [`Self::build_content`], but the result may name [`LogState::fast_voters`] as its holders, without receipts.
    async fn build_for_state(&mut self, base: Option<&FileVersion>, state: &LogState) -> DriveResult<PreparedContent> {
        self.build_content(base, state.first_key_version, state.head_slot).await
    }

    /// Waits for the receipts of the last build, and returns its tree with their holders.
    fn wait_for_receipts(&self) -> BoxFuture<'static, Option<Content>> {
        std::future::ready(None).boxed()
    }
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
    /// Returns the content of `source` with receipts for `destination`, for a manifest under the key that begins at
    /// `key_version`.
    ///
    /// It is encrypted again if `source` is sealed under another key.
    async fn copy_content(
        &self,
        source: &FileVersion,
        destination: FileKey,
        key_version: KeyVersion,
        timeout: Duration,
    ) -> DriveResult<PreparedContent>;

    /// Returns the content of `source` for the next version of its own log, as an empty delta at `voters`, and the
    /// collection of its receipts. Returns `None` unless `source` has enough live holders. The key must be the same.
    async fn repeat_content(
        &self,
        _source: &FileVersion,
        _voters: &[PeerId],
        _timeout: Duration,
    ) -> Option<(PreparedContent, BoxFuture<'static, Option<Content>>)> {
        None
    }

    /// Returns the content of the decided `version` with new receipts from servers besides its author.
    async fn confirm_content(&self, version: &FileVersion, timeout: Duration) -> DriveResult<PreparedContent> {
        self.copy_content(version, version.file_key, version.entry.manifest.key_version, timeout).await
    }

    /// Returns whether the holders that `content` of `file_key` names still retain it.
    async fn verify_receipts(&self, _file_key: FileKey, _content: &Content) -> bool {
        true
    }

    /// Returns whether this peer has `content` of `file_key`, or live servers do. It asks them unless `trusts_receipts`.
    async fn is_readable(&self, _file_key: FileKey, _content: &Content, _trusts_receipts: bool) -> bool {
        true
    }

    /// Asks all servers for `content` of `file_key`. Unless they retain all of it, it returns those that did not answer.
    async fn confirm_absence(&self, _file_key: FileKey, _content: &Content) -> Option<Vec<PeerId>> {
        None
    }
}
