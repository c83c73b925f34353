//! A server's side of a hot file: it queues the appends that other peers forward, and commits them in batches.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use meshdrive_blocks::transfer::UploadOptions;
use meshdrive_core::ancestry::Ancestry;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::content_tree::{Edit, apply_edits};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Environment, Method, Priority, Request};
use meshdrive_core::ids::{FileKey, KeyVersion, PeerId, RequestId, RosterVersion, Signature};
use meshdrive_core::interface::{DEFAULT_TIMEOUT, DriveResult, WriteMode};
use meshdrive_core::path::MAX_PATH_BYTES;
use meshdrive_metadata::namespace::{
    AppendBuilder, AppendOrigin, BodyDigest, FileVersion, Namespace, PathLink, PreparedContent, SavedAppends,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, broadcast};

use crate::reading::convert_content_error;
use crate::saving::uploader::{UploadedBody, Uploader, collect_receipts};

/// The longest append that is forwarded.
pub(super) const MAX_FORWARDED_BYTES: usize = 256 << 10;
/// Keeps a record, which every server receives, near 20 KB.
const MAX_BATCH_LENGTH: usize = 64;
/// Bytes of queued appends on one server. Each append counts as at least `MIN_QUEUE_COST`.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const MIN_QUEUE_COST: usize = 8 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct ForwardedAppend {
    file_key: FileKey,
    request_id: RequestId,
    key_version: KeyVersion,
    delegation: Signature,
    links: Vec<PathLink>,
    ancestry: Ancestry,
    departure: RosterVersion,
    salt: [u8; 16],
    /// A relay can read the messages that it passes on, and may be a server that has just been removed.
    encrypted_body: Bytes,
}

impl ForwardedAppend {
    /// Encrypts `body` under `drive_key`, which seals the manifests of `file_key` under `key_version`.
    pub fn seal(
        file_key: FileKey,
        request_id: RequestId,
        key_version: KeyVersion,
        delegation: Signature,
        drive_key: &SecretKey,
        body: &[u8],
    ) -> Self {
        let ((links, ancestry, departure, encrypted_body), salt) = (Default::default(), rand::random());
        let request =
            Self { file_key, request_id, key_version, delegation, links, ancestry, departure, salt, encrypted_body };
        let mut buffer = body.to_vec();
        request.derive_body_key(drive_key).encrypt_once(&[], &mut buffer);
        Self { encrypted_body: buffer.into(), ..request }
    }

    /// Makes the batcher confirm `links` before it proposes the append, whose version names `ancestry`.
    pub fn with_path(self, links: &[PathLink], ancestry: Ancestry) -> Self {
        Self { links: links.to_vec(), ancestry, ..self }
    }

    /// Makes the batcher decline the append once a record from after roster version `departure` may be collected.
    pub fn with_departure(self, departure: RosterVersion) -> Self {
        Self { departure, ..self }
    }

    fn open_body(&self, drive_key: &SecretKey) -> Option<Bytes> {
        let mut buffer = self.encrypted_body.to_vec();
        self.derive_body_key(drive_key).decrypt(&[], &mut buffer).ok()?;
        Some(buffer.into())
    }

    fn derive_body_key(&self, drive_key: &SecretKey) -> SecretKey {
        drive_key.derive_key("forwarded append", &(self.file_key, self.request_id, self.salt))
    }
}

impl Request for ForwardedAppend {
    const METHOD: Method = Method::FORWARD_APPEND;
    /// The saved version and a head at or after it. Without them the outcome is unknown.
    type Reply = Option<(Entry, Arc<CertifiedRecord>)>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

#[derive(Clone)]
struct QueuedAppend {
    origin: AppendOrigin,
    body: Bytes,
    /// Duplicates of the request subscribe too.
    reply: broadcast::Sender<Arc<SavedAppends>>,
}

pub(super) struct AppendBatcher {
    namespace: Arc<Namespace>,
    uploader: Arc<Uploader>,
    /// A file has a queue exactly while a task commits its batches. The current batch is at the front.
    queues: Mutex<HashMap<FileKey, Vec<QueuedAppend>>>,
    queue_capacity: Semaphore,
}

impl AppendBatcher {
    pub fn start(environment: &Environment, namespace: Arc<Namespace>, uploader: Arc<Uploader>) {
        let batcher =
            Self { namespace, uploader, queues: Mutex::default(), queue_capacity: Semaphore::new(MAX_QUEUED_BYTES) };
        environment.serve(&Arc::new(batcher), Self::handle_append);
    }

    async fn handle_append(
        self: Arc<Self>,
        author: PeerId,
        request: ForwardedAppend,
    ) -> Option<(Entry, Arc<CertifiedRecord>)> {
        let body = request
            .open_body(&self.namespace.get_manifest_key(request.file_key.directory, request.key_version).ok()?)?;
        let ForwardedAppend { file_key, request_id, delegation, links, ancestry, departure, .. } = request;
        (links.len().max(ancestry.get_depth()) <= MAX_PATH_BYTES / 2).then_some(())?;
        let _capacity = self.queue_capacity.try_acquire_many(body.len().max(MIN_QUEUE_COST) as u32).ok()?;
        let origin = AppendOrigin {
            author,
            request_id,
            body: BodyDigest::compute(&body),
            delegation,
            links,
            ancestry,
            departure,
        };
        let saved = self.enqueue_append(file_key, origin, body).recv().await.ok()?;
        Some((saved.entries.iter().find(|entry| entry.request_id == request_id)?.clone(), saved.head.clone()))
    }

    fn enqueue_append(
        self: &Arc<Self>,
        file_key: FileKey,
        origin: AppendOrigin,
        body: Bytes,
    ) -> broadcast::Receiver<Arc<SavedAppends>> {
        let mut queues = self.queues.lock();
        let queue = queues.entry(file_key).or_insert_with(|| {
            self.uploader.block_service.get_environment().spawn(self.clone().commit_batches(file_key));
            Vec::new()
        });
        if let Some(original) = queue.iter().find(|append| append.origin.request_id == origin.request_id) {
            return original.reply.subscribe();
        }
        let (reply, receiver) = broadcast::channel(1);
        queue.push(QueuedAppend { origin, body, reply });
        receiver
    }

    async fn commit_batches(self: Arc<Self>, file_key: FileKey) {
        loop {
            let appends: Vec<QueuedAppend> =
                self.queues.lock()[&file_key].iter().take(MAX_BATCH_LENGTH).cloned().collect();
            let origins: Vec<AppendOrigin> = appends.iter().map(|append| append.origin.clone()).collect();
            let contents = BatchContents { uploader: &self.uploader, appends: &appends };
            let result = self.namespace.commit_append_batch(file_key, &origins, &contents, DEFAULT_TIMEOUT).await;
            let mut queues = self.queues.lock();
            match result.map(Arc::new) {
                Ok(saved) => appends.iter().for_each(|append| drop(append.reply.send(saved.clone()))),
                Err(error) => tracing::debug!(%file_key, %error, "the authors will commit their appends themselves"),
            }
            let remaining = queues.remove(&file_key).unwrap_or_default().split_off(appends.len());
            if remaining.is_empty() {
                return;
            }
            queues.insert(file_key, remaining);
        }
    }
}

struct BatchContents<'a> {
    uploader: &'a Uploader,
    appends: &'a [QueuedAppend],
}

/// Each attempt encrypts the bodies under new keys, so a key rotation between two attempts needs no special case.
#[async_trait]
impl AppendBuilder for BatchContents<'_> {
    async fn build_contents(&self, base: &FileVersion, indexes: &[usize]) -> DriveResult<Vec<PreparedContent>> {
        let (base_content, source) = self.uploader.open_base(Some(base), DEFAULT_TIMEOUT);
        let mut tree = base_content.map(|content| content.tree);
        let mut receipts = Vec::new();
        for QueuedAppend { origin, body, .. } in indexes.iter().map(|&index| &self.appends[index]) {
            let (offset, length) = (tree.as_ref().map_or(0, |tree| tree.size), body.len() as u64);
            let options = UploadOptions {
                file_key: base.file_key,
                voters: Vec::new(),
                author: Some(origin.author),
                path_hashes: Vec::new(),
                base: base.entry.content.clone(),
                length: Some(length),
                timeout: DEFAULT_TIMEOUT,
            };
            let mut chunker = self.uploader.open_body(body.clone().into(), &WriteMode::Append, DEFAULT_TIMEOUT).await?;
            let UploadedBody { upload, chunks, .. } =
                self.uploader.upload_body(options, &mut chunker, None, None).await?;
            let edits = [Edit { offset, chunks }];
            tree = apply_edits(tree.as_ref(), &edits, offset + length, &*source, &upload)
                .await
                .map_err(convert_content_error)?;
            let tree = tree.clone();
            receipts.push(async move { collect_receipts(&upload, tree, base.entry.content.as_ref()).await });
        }
        try_join_all(receipts).await
    }
}

#[cfg(test)]
mod deadline_tests;
#[cfg(test)]
mod fuzz_tests;

#[cfg(test)]
mod tests {
    use meshdrive_core::codec::encode;

    use super::*;

    #[test]
    fn forwarded_append_is_readable_only_with_the_drive_key() {
        let ([drive_key, old_key], body) = ([[1; 32], [2; 32]].map(SecretKey::from_bytes), b"easting,northing");
        let request = ForwardedAppend::seal(
            FileKey::from_bytes([3; 32]),
            RequestId([4; 16]),
            2,
            Signature::from_ed25519([0; 64]),
            &drive_key,
            body,
        );
        assert!(!encode(&request).windows(body.len()).any(|window| window == body));
        assert_eq!(request.open_body(&old_key), None);
        assert_eq!(request.open_body(&drive_key).unwrap(), body[..]);
        assert_eq!(ForwardedAppend { request_id: RequestId([5; 16]), ..request }.open_body(&drive_key), None);
    }
}
