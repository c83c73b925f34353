//! Encrypts a whole file again, because a removed member knows the keys of its objects.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use meshdrive_blocks::transfer::{Placement, Upload, UploadOptions};
use meshdrive_core::content_tree::{Edit, ObjectSource, Tree, apply_edits};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::KeyVersion;
use meshdrive_core::interface::{Body, DriveResult, WriteMode};
use meshdrive_metadata::namespace::{FileVersion, PreparedContent};

use super::delegation::Delegation;
use super::{Uploader, collect_receipts};
use crate::reading::{convert_content_error, stream_plaintext};
use crate::task::Task;

/// A server works on the next segment while the writer computes this one.
const MAX_PENDING_SEGMENTS: usize = 2;

/// The result of [`Uploader::encrypt_again`].
pub(crate) struct ReencryptedTree {
    upload: Upload,
    tree: Option<Tree>,
}

impl ReencryptedTree {
    /// Returns the content for a fast proposal, if the requests for receipts take all of it to the voters.
    pub async fn name_voters(&self) -> Option<PreparedContent> {
        let tree = self.tree.as_ref()?;
        let content = Some(self.upload.name_voters(tree, None).await?);
        Some(PreparedContent { size: tree.size, content, content_key: Some(tree.key.clone()), ..Default::default() })
    }

    /// Requests new receipts on each call, and waits for them.
    pub async fn collect_receipts(&self) -> DriveResult<PreparedContent> {
        collect_receipts(&self.upload, self.tree.clone(), None).await
    }
}

impl Uploader {
    /// Encrypts all of `tree` under new keys for a manifest under `key_version`, and uploads the result.
    ///
    /// `original` is a stored version with the same bytes, except in the ascending ranges beside it.
    pub async fn encrypt_again(
        &self,
        tree: Tree,
        source: Arc<dyn ObjectSource>,
        original: Option<(&FileVersion, &[Range<u64>])>,
        key_version: KeyVersion,
        options: UploadOptions,
    ) -> DriveResult<ReencryptedTree> {
        let (size, mut options) = (tree.size, UploadOptions { base: None, length: Some(tree.size), ..options });
        let delegation = original.and_then(|(version, changed_ranges)| {
            Delegation::plan(self, version, changed_ranges, (options.file_key, size), key_version)
        });
        let (upload, chunks) = if let Some(delegation) = delegation
            && let Some(first_index) = delegation.segments.iter().position(|segment| segment.is_unchanged)
            && let Some(placement) =
                delegation.request_segment(&delegation.segments[first_index], Placement::default()).await
        {
            options.voters.clear();
            let upload = self.block_service.begin_upload(options).with_attempt(Some(delegation.describe_attempt()));
            upload.begin_stream(placement.clone()).map_err(convert_content_error)?;
            let (delegation, mut chunks) = (Arc::new(delegation), Vec::new());
            let request_segment = |index: usize| {
                let (delegation, placement) = (delegation.clone(), placement.clone());
                Task::spawn(self.block_service.get_environment(), async move {
                    if index > first_index {
                        delegation.request_segment(&delegation.segments[index], placement).await;
                    }
                })
            };
            let requests = stream::iter(0..delegation.segments.len()).map(request_segment);
            let mut requests = requests.buffered(MAX_PENDING_SEGMENTS).boxed();
            for segment in &delegation.segments {
                requests.next().await;
                let (range, secret) = (segment.range.clone(), delegation.derive_secret(segment));
                chunks.extend(self.encode_range(&tree, range, source.clone(), secret.as_ref(), &upload).await?);
            }
            (upload, chunks)
        } else {
            let upload = self.block_service.begin_upload(options);
            let chunks = self.encode_range(&tree, 0..size, source, None, &upload).await?;
            (upload, chunks)
        };
        let tree = apply_edits(None, &[Edit { offset: 0, chunks }], size, self, &upload).await;
        Ok(ReencryptedTree { upload, tree: tree.map_err(convert_content_error)? })
    }

    /// Puts `range` of `tree` into `upload` as new chunks, whose keys derive from `secret` or else are random.
    pub(super) async fn encode_range(
        &self,
        tree: &Tree,
        range: Range<u64>,
        source: Arc<dyn ObjectSource>,
        secret: Option<&SecretKey>,
        upload: &Upload,
    ) -> DriveResult<Vec<Tree>> {
        let body =
            Body { length: Some(range.end - range.start), stream: stream_plaintext(tree.clone(), range, source) };
        // `source` has its own timeout, and delivers a whole window at a time.
        let mut chunker = self.open_body(body, &WriteMode::Replace, Duration::MAX).await?;
        Ok(self.encoder.encode_body(&mut chunker, None, secret, upload).await?.0)
    }
}
