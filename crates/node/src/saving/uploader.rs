//! Encrypts bodies, hands their objects to the swarm and collects the receipts.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::try_join;
use meshdrive_content::{ContentError, Edit, ObjectSink, ObjectSource, Tree, apply_edits, encrypt_chunk};
use meshdrive_core::content::{Content, TreeRoot};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, KeyVersion};
use meshdrive_drive::{Body, DriveResult, WriteMode};
use meshdrive_namespace::{ContentCopier, FileVersion, PreparedContent};
use meshdrive_store::ChunkStore;
use meshdrive_swarm::{Swarm, Upload, UploadOptions};

use crate::reading::{OpenContent, convert_content_error, stream_plaintext};
use crate::saving::chunker::Chunker;

#[derive(Clone)]
pub(crate) struct Uploader {
    pub swarm: Arc<Swarm>,
    store: Arc<ChunkStore>,
    chunk_size: usize,
}

/// The encrypted chunks of one body. They are on this peer, and on their way to the holders.
pub(crate) struct UploadedBody {
    pub uploader: Uploader,
    pub options: UploadOptions,
    pub upload: Upload,
    pub chunks: Vec<Tree>,
}

impl Uploader {
    pub fn new(swarm: Arc<Swarm>, store: Arc<ChunkStore>, chunk_size: u32) -> Self {
        Self { swarm, store, chunk_size: chunk_size as usize }
    }

    pub async fn open_body(&self, body: Body, mode: &WriteMode, timeout: Duration) -> DriveResult<Chunker> {
        Chunker::open(body, mode, self.chunk_size, timeout).await
    }

    pub async fn upload_body(&self, options: UploadOptions, mut chunker: Chunker) -> DriveResult<UploadedBody> {
        let upload = self.swarm.begin_upload(options.clone());
        let mut chunks = Vec::new();
        let mut next_chunk = chunker.read_chunk().await?.map(encrypt_chunk);
        while let Some((chunk, ciphertext)) = next_chunk {
            // Another thread writes this chunk to the disk while the next is received and encrypted.
            let storing = upload.put_object(chunk.root, ciphertext).map_err(convert_content_error);
            let encrypting = chunker.read_chunk().map_ok(|plaintext| plaintext.map(encrypt_chunk));
            ((), next_chunk) = try_join(storing, encrypting).await?;
            chunks.push(chunk);
        }
        Ok(UploadedBody { uploader: self.clone(), options, upload, chunks })
    }

    /// Opens the content of `base`, and returns it with a source of both its objects and newly uploaded ones.
    pub fn open_base(
        &self,
        base: Option<&FileVersion>,
        timeout: Duration,
    ) -> (Option<OpenContent>, Arc<dyn ObjectSource>) {
        let content = base.and_then(|base| OpenContent::open(&self.swarm, base, Priority::Interactive, timeout));
        let source: Arc<dyn ObjectSource> = match &content {
            Some(content) => content.download.clone(),
            None => Arc::new(self.clone()),
        };
        (content, source)
    }

    /// Encrypts all of `tree` under new keys, and replicates the result.
    pub async fn encrypt_again(
        &self,
        tree: Tree,
        source: Arc<dyn ObjectSource>,
        options: UploadOptions,
    ) -> DriveResult<PreparedContent> {
        let size = tree.size;
        let body = Body { stream: stream_plaintext(tree, 0..size, source), length: Some(size) };
        let chunker = self.open_body(body, &WriteMode::Replace, options.timeout).await?;
        let UploadedBody { upload, chunks, .. } =
            self.upload_body(UploadOptions { base: None, length: Some(size), ..options }, chunker).await?;
        let tree = apply_edits(None, &[Edit { offset: 0, chunks }], size, self, &upload).await;
        collect_receipts(&upload, tree.map_err(convert_content_error)?, None).await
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
    Ok(PreparedContent { size: tree.size, content: Some(content), content_key: Some(tree.key), receipts })
}

/// Reads the objects of an upload in progress, which are local.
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
        let Some(content) = OpenContent::open(&self.swarm, source, Priority::Interactive, timeout) else {
            return Ok(PreparedContent::default());
        };
        let base = source.entry.content.as_ref();
        let options = UploadOptions {
            file_key: destination,
            author: None,
            path_hashes: Vec::new(),
            base: base.cloned(),
            length: Some(0),
            timeout,
        };
        if source.entry.manifest.key_version < key_version {
            content.fetch_range(0..content.tree.size, drop).await?;
            return self.encrypt_again(content.tree, content.download, options).await;
        }
        collect_receipts(&self.swarm.begin_upload(options), Some(content.tree), base).await
    }
}
