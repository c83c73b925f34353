//! Encrypts bodies, hands their objects to the block service and collects the receipts.

mod delegation;
mod recent_copies;
mod reencryption;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use meshdrive_blocks::transfer::{BlockService, Upload, UploadOptions};
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::content::{Content, TreeRoot};
use meshdrive_core::content_tree::{ContentError, ObjectSource, Tree};
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, KeyVersion, PeerId};
use meshdrive_core::interface::{Body, DriveError, DriveResult, WriteMode};
use meshdrive_core::liveness::Liveness;
use meshdrive_metadata::namespace::{ContentCopier, FileVersion, PreparedContent};
use meshdrive_roster::RosterStore;
use tokio::sync::Semaphore;

use self::recent_copies::RecentCopies;
pub(crate) use self::reencryption::ReencryptedTree;
use crate::reading::{OpenContent, SequentialSource, convert_content_error};
use crate::saving::chunker::Chunker;
use crate::saving::encoder::Encoder;
use crate::saving::references::{DeltaReference, LocalObjects, OpenReference};
use crate::saving::resumption::Resumption;

/// How often the receipts of a decided version are collected before its outcome is reported as unknown.
const MAX_CONFIRMATION_ATTEMPTS: usize = 3;
/// After a key rotation, a copy or a move fetches its content and encrypts it again. That takes memory in proportion to
/// the file's length, up to a window, so only a few files above this length do so at once.
const MAX_SHORT_FILE_BYTES: u64 = 1 << 20;
const MAX_LONG_ENCRYPTIONS: usize = 4;

#[derive(Clone)]
pub(crate) struct Uploader {
    pub block_service: Arc<BlockService>,
    pub store: Arc<dyn ChunkStore>,
    roster: Arc<RosterStore>,
    liveness: Arc<dyn Liveness>,
    encoder: Arc<Encoder>,
    recent_copies: Arc<RecentCopies>,
    encryption_permits: Arc<Semaphore>,
    /// The same limit for the segments that this server encrypts for other peers.
    segment_permits: Arc<Semaphore>,
    chunk_size: usize,
}

/// The encrypted chunks of one body. They are on their way to the holders.
pub(crate) struct UploadedBody {
    pub uploader: Uploader,
    pub options: UploadOptions,
    pub upload: Upload,
    pub chunks: Vec<Tree>,
    /// The version of which `chunks` name objects, and the guard that keeps those on this peer.
    pub(super) reference: Option<(DeltaReference, Arc<LocalObjects>)>,
    pub(super) resumption: Option<Resumption>,
}

/// Reads the objects of `body`, which this peer may have evicted, and takes all others from `other_objects`.
pub(super) struct BodyObjects {
    pub body: Arc<UploadedBody>,
    pub other_objects: Arc<dyn ObjectSource>,
}

#[async_trait]
impl ObjectSource for BodyObjects {
    async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError> {
        match self.body.upload.load_streamed_object(object).await {
            Some(result) => result,
            None => self.other_objects.get_object(object).await,
        }
    }
}

impl Uploader {
    pub fn start(
        block_service: Arc<BlockService>,
        store: Arc<dyn ChunkStore>,
        roster: Arc<RosterStore>,
        liveness: Arc<dyn Liveness>,
    ) -> Arc<Self> {
        let environment = block_service.get_environment().clone();
        let uploader = Arc::new(Self {
            encoder: Arc::new(Encoder::new(environment.runtime.clone())),
            recent_copies: Arc::default(),
            encryption_permits: Arc::new(Semaphore::new(MAX_LONG_ENCRYPTIONS)),
            segment_permits: Arc::new(Semaphore::new(MAX_LONG_ENCRYPTIONS)),
            chunk_size: roster.get_roster().chunk_size as usize,
            block_service,
            store,
            roster,
            liveness,
        });
        if uploader.roster.get_topology().is_server(environment.peer_id) {
            environment.serve(&uploader, Self::handle_segment);
        }
        uploader
    }

    pub async fn open_body(&self, body: Body, mode: &WriteMode, timeout: Duration) -> DriveResult<Chunker> {
        Chunker::open(self.block_service.get_environment().clone(), body, mode, self.chunk_size, timeout, None).await
    }

    /// As [`Self::open_body`], within the memory budget. A save must drop the result before it calls this again.
    pub async fn open_client_body(&self, body: Body, mode: &WriteMode, timeout: Duration) -> DriveResult<Chunker> {
        let (environment, budget) =
            (self.block_service.get_environment().clone(), self.block_service.get_memory_budget());
        Chunker::open(environment, body, mode, self.chunk_size, timeout, Some(budget)).await
    }

    /// Stores and sends what the body does not share with `reference`.
    pub(super) async fn upload_body(
        &self,
        options: UploadOptions,
        chunker: &mut Chunker,
        reference: Option<OpenReference>,
        resumption: Option<Resumption>,
    ) -> DriveResult<UploadedBody> {
        let attempt = resumption.as_ref().map(Resumption::describe_attempt);
        let upload = self.block_service.begin_upload(options.clone()).with_attempt(attempt);
        let secret = resumption.as_ref().map(|resumption| &resumption.secret);
        let (aligner, reference) = reference.map(|open| (open.aligner, (open.reference, open.objects))).unzip();
        let (chunks, is_dependent) = self.encoder.encode_body(chunker, aligner, secret, &upload).await?;
        let reference = reference.filter(|_| is_dependent);
        Ok(UploadedBody { uploader: self.clone(), options, upload, chunks, reference, resumption })
    }

    /// Opens the content of `base`, and returns it with a source of both its objects and newly uploaded ones.
    pub fn open_base(
        &self,
        base: Option<&FileVersion>,
        timeout: Duration,
    ) -> (Option<OpenContent>, Arc<dyn ObjectSource>) {
        let content =
            base.and_then(|base| OpenContent::open(&self.block_service, base, Priority::Interactive, timeout));
        let source: Arc<dyn ObjectSource> = match &content {
            Some(content) => content.download.clone(),
            None => Arc::new(self.clone()),
        };
        (content, source)
    }

    /// Returns the source from which [`Self::encrypt_again`] reads the first `length` bytes of `content`.
    pub async fn open_sequential_source(
        &self,
        content: &OpenContent,
        length: u64,
    ) -> DriveResult<Arc<dyn ObjectSource>> {
        SequentialSource::open(self.block_service.get_environment(), content, length, self.chunk_size as u64).await
    }
}

/// Waits for the receipts of `tree`. Its objects were put into `upload` or belong to `base`.
pub(crate) async fn collect_receipts(
    upload: &Upload,
    tree: Option<Tree>,
    base: Option<&Content>,
) -> DriveResult<PreparedContent> {
    let Some(tree) = tree else { return Ok(PreparedContent::default()) };
    let (content, receipts) = upload.collect_receipts(&tree, base).await.map_err(convert_content_error)?;
    Ok(PreparedContent {
        size: tree.size,
        content: Some(content),
        content_key: Some(tree.key),
        receipts,
        kept_bytes: 0,
    })
}

/// Reads the objects that an upload in progress keeps on this peer.
#[async_trait]
impl ObjectSource for Uploader {
    async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError> {
        let build_error = || ContentError::Corrupt(format!("the local copy of new object {} is damaged", object.id));
        self.store.get(object.id).await.ok_or_else(build_error)
    }
}

#[async_trait]
impl ContentCopier for Uploader {
    async fn copy_content(
        &self,
        source: &FileVersion,
        destination: FileKey,
        key_version: KeyVersion,
        timeout: Duration,
    ) -> DriveResult<PreparedContent> {
        self.replicate_content(source, destination, key_version, None, timeout).await
    }

    async fn repeat_content(
        &self,
        source: &FileVersion,
        voters: &[PeerId],
        timeout: Duration,
    ) -> Option<(PreparedContent, BoxFuture<'static, Option<Content>>)> {
        let (file_key, base) = (source.file_key, source.entry.content.clone()?);
        let tree = OpenContent::open(&self.block_service, source, Priority::Interactive, timeout)?.tree;
        let upload = self.block_service.begin_upload(UploadOptions {
            file_key,
            voters: voters.to_vec(),
            author: None,
            path_hashes: Vec::new(),
            base: Some(base.clone()),
            length: Some(0),
            timeout,
        });
        let (content, content_key) = (Some(upload.send_delta(&tree, &base).await?), Some(tree.key.clone()));
        let prepared = PreparedContent { size: tree.size, content, content_key, ..PreparedContent::default() };
        Some((prepared, async move { collect_receipts(&upload, Some(tree), Some(&base)).await.ok()?.content }.boxed()))
    }

    async fn confirm_content(&self, version: &FileVersion, timeout: Duration) -> DriveResult<PreparedContent> {
        let Entry { author, ref manifest, .. } = version.entry;
        for _ in 0..MAX_CONFIRMATION_ATTEMPTS {
            let prepared =
                self.replicate_content(version, version.file_key, manifest.key_version, Some(author), timeout).await?;
            // A new holder may have fetched the tree for long.
            let verification = prepared.content.as_ref().map(|content| self.verify_receipts(version.file_key, content));
            if OptionFuture::from(verification).await != Some(false) {
                return Ok(prepared);
            }
        }
        Err(DriveError::Unavailable(format!("a holder failed in each of {MAX_CONFIRMATION_ATTEMPTS} attempts")))
    }

    async fn verify_receipts(&self, file_key: FileKey, content: &Content) -> bool {
        self.block_service.verify_receipts(file_key, content).await
    }

    async fn is_readable(&self, file_key: FileKey, content: &Content, trusts_receipts: bool) -> bool {
        trusts_receipts || self.block_service.confirm_readable(file_key, content).await
    }

    async fn confirm_absence(&self, file_key: FileKey, content: &Content) -> Option<Vec<PeerId>> {
        self.block_service.confirm_absence(file_key, content.root).await
    }
}

impl Uploader {
    /// Implements [`ContentCopier::copy_content`] for a version of `author`, by default this peer.
    async fn replicate_content(
        &self,
        source: &FileVersion,
        destination: FileKey,
        key_version: KeyVersion,
        author: Option<PeerId>,
        timeout: Duration,
    ) -> DriveResult<PreparedContent> {
        let Some(content) = OpenContent::open(&self.block_service, source, Priority::Interactive, timeout) else {
            return Ok(PreparedContent::default());
        };
        // Holders that repair has chosen are found only under the source's file key.
        let locate_source = |content| self.block_service.locate_content(source.file_key, content, timeout);
        let base = OptionFuture::from(source.entry.content.as_ref().map(locate_source)).await;
        let options = UploadOptions {
            file_key: destination,
            voters: Vec::new(),
            author,
            path_hashes: Vec::new(),
            base: base.clone(),
            length: Some(0),
            timeout,
        };
        let has_same_keys = self.roster.get_roster().have_same_keys(source.file_key.directory, destination.directory);
        if source.entry.manifest.key_version < key_version || !has_same_keys {
            let key = (destination, content.tree.root, key_version);
            let recent_tree = self.recent_copies.take_tree(&key);
            let is_long_encryption = recent_tree.is_none() && content.tree.size > MAX_SHORT_FILE_BYTES;
            let _permit = OptionFuture::from(is_long_encryption.then(|| self.encryption_permits.acquire())).await;
            let tree = match recent_tree {
                Some(tree) => tree,
                None => {
                    let objects = self.open_sequential_source(&content, content.tree.size).await?;
                    self.encrypt_again(content.tree, objects, Some((source, &[])), key_version, options).await?
                }
            };
            let prepared = tree.collect_receipts().await?;
            self.recent_copies.store_tree(self.block_service.get_environment(), key, tree);
            return Ok(prepared);
        }
        let upload = self.block_service.begin_upload(options).with_base_key(source.file_key);
        collect_receipts(&upload, Some(content.tree), base.as_ref()).await
    }
}
