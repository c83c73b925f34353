//! A server's side of a hot file: it queues the appends that other peers forward, and commits them in batches.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use meshdrive_blocks::transfer::UploadOptions;
use meshdrive_core::ancestry::Ancestry;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::content_tree::{Edit, apply_edits};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Environment, Method, MonotonicTime, Priority, Request};
use meshdrive_core::ids::{FileKey, KeyVersion, PeerId, RequestId, RosterVersion, Signature};
use meshdrive_core::interface::{DEFAULT_TIMEOUT, DriveError, DriveResult, WriteMode};
use meshdrive_core::path::MAX_PATH_BYTES;
use meshdrive_metadata::namespace::{
    AppendBuilder, AppendOrigin, BodyDigest, FileVersion, Namespace, PathLink, PreparedContent, SavedAppends,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, broadcast};

use crate::reading::convert_content_error;
use crate::saving::uploader::{UploadedBody, Uploader, collect_receipts};

/// The longest append that is forwarded.
pub(super) const MAX_FORWARDED_BYTES: usize = 1 << 20;
/// Every server and every author receives the record, which this keeps near 40 KB. See journal/hot-file-appends.md.
const MAX_BATCH_LENGTH: usize = 128;
/// A batch ends with the body that reaches this total, since other writers wait while it is uploaded.
const MAX_BATCH_BYTES: usize = 4 << 20;
/// An author with a longer timeout sends its append again after this time.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(120);
/// After a failed batch, the declined authors have this long to reach the log before the other appends are tried again.
const DECLINE_DELAY: Duration = Duration::from_millis(200);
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
    /// How long the author waits for the reply.
    timeout: Duration,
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
        let timeout = MAX_QUEUE_DURATION;
        let request = Self {
            file_key,
            request_id,
            key_version,
            delegation,
            links,
            ancestry,
            departure,
            timeout,
            salt,
            encrypted_body,
        };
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

    /// Makes the batcher drop the append if its batch has not begun after `timeout`.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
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
    type Reply = Result<(Entry, Arc<CertifiedRecord>), AppendRefusal>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

/// Why a batcher has no version for an append.
#[derive(Serialize, Deserialize)]
pub(super) enum AppendRefusal {
    /// The author has to commit it.
    Declined,
    /// The author may send it again later.
    QueueFull,
}

/// Asks a batcher whether a forwarded append is only waiting behind others.
#[derive(Serialize, Deserialize)]
pub(super) struct GetAppendProgress {
    pub file_key: FileKey,
    pub request_id: RequestId,
}

impl Request for GetAppendProgress {
    const METHOD: Method = Method::GET_APPEND_PROGRESS;
    /// If the append is queued, the time since the queue began or last saved a batch.
    type Reply = Option<Duration>;
}

#[derive(Clone)]
struct QueuedAppend {
    origin: AppendOrigin,
    body: Bytes,
    /// Duplicates of the request subscribe too. Each subscription ends at the timeout of its request.
    reply: broadcast::Sender<Arc<SavedAppends>>,
    _capacity: Arc<OwnedSemaphorePermit>,
}

struct AppendQueue {
    /// The current batch is at the front.
    appends: Vec<QueuedAppend>,
    /// When the queue began or last saved a batch.
    progress_time: MonotonicTime,
}

impl AppendQueue {
    fn find_append(&self, request_id: RequestId) -> Option<&QueuedAppend> {
        self.appends.iter().find(|append| append.origin.request_id == request_id)
    }
}

pub(super) struct AppendBatcher {
    environment: Environment,
    namespace: Arc<Namespace>,
    uploader: Arc<Uploader>,
    /// A file has a queue exactly while a task commits its batches.
    queues: Mutex<HashMap<FileKey, AppendQueue>>,
    queue_capacity: Arc<Semaphore>,
}

impl AppendBatcher {
    pub fn start(environment: &Environment, namespace: Arc<Namespace>, uploader: Arc<Uploader>) {
        let (queues, queue_capacity) = (Mutex::default(), Arc::new(Semaphore::new(MAX_QUEUED_BYTES)));
        let batcher = Arc::new(Self { environment: environment.clone(), namespace, uploader, queues, queue_capacity });
        environment.serve(&batcher, Self::handle_append);
        environment.serve(&batcher, Self::handle_progress);
    }

    async fn handle_append(
        self: Arc<Self>,
        author: PeerId,
        request: ForwardedAppend,
    ) -> <ForwardedAppend as Request>::Reply {
        let drive_key = self.namespace.get_manifest_key(request.file_key.directory, request.key_version).ok();
        let body = drive_key.and_then(|key| request.open_body(&key)).ok_or(AppendRefusal::Declined)?;
        let ForwardedAppend { file_key, request_id, delegation, links, ancestry, departure, timeout, .. } = request;
        if links.len().max(ancestry.get_depth()) > MAX_PATH_BYTES / 2 {
            return Err(AppendRefusal::Declined);
        }
        let origin = AppendOrigin {
            author,
            request_id,
            body: BodyDigest::compute(&body),
            delegation,
            links,
            ancestry,
            departure,
        };
        let mut receiver = self.enqueue_append(file_key, origin, body).ok_or(AppendRefusal::QueueFull)?;
        let result = self.environment.run_with_timeout(timeout.min(MAX_QUEUE_DURATION), receiver.recv()).await;
        let saved = result.or(Err(AppendRefusal::QueueFull))?.or(Err(AppendRefusal::Declined))?;
        let entry = saved.entries.iter().find(|entry| entry.request_id == request_id).ok_or(AppendRefusal::Declined)?;
        Ok((entry.clone(), saved.head.clone()))
    }

    async fn handle_progress(self: Arc<Self>, _: PeerId, request: GetAppendProgress) -> Option<Duration> {
        let queues = self.queues.lock();
        let queue = queues.get(&request.file_key).filter(|queue| queue.find_append(request.request_id).is_some())?;
        Some(self.environment.get_time().saturating_sub(queue.progress_time))
    }

    /// Returns `None` if the queues have no capacity for `body`.
    fn enqueue_append(
        self: &Arc<Self>,
        file_key: FileKey,
        origin: AppendOrigin,
        body: Bytes,
    ) -> Option<broadcast::Receiver<Arc<SavedAppends>>> {
        let mut queues = self.queues.lock();
        if let Some(original) = queues.get(&file_key).and_then(|queue| queue.find_append(origin.request_id)) {
            return Some(original.reply.subscribe());
        }
        let capacity =
            self.queue_capacity.clone().try_acquire_many_owned(body.len().max(MIN_QUEUE_COST) as u32).ok()?;
        let queue = queues.entry(file_key).or_insert_with(|| {
            self.environment.spawn(self.clone().commit_batches(file_key));
            AppendQueue { appends: Vec::new(), progress_time: self.environment.get_time() }
        });
        let (reply, receiver) = broadcast::channel(1);
        queue.appends.push(QueuedAppend { origin, body, reply, _capacity: Arc::new(capacity) });
        Some(receiver)
    }

    /// Drops the appends whose authors no longer wait, and returns the next batch. Without one it deletes the queue.
    fn select_batch(&self, file_key: FileKey) -> Option<Vec<QueuedAppend>> {
        let mut queues = self.queues.lock();
        let appends = &mut queues.get_mut(&file_key)?.appends;
        appends.retain(|append| append.reply.receiver_count() > 0);
        if appends.is_empty() {
            queues.remove(&file_key);
            return None;
        }
        let mut byte_count = 0;
        let has_room = |append: &&QueuedAppend| {
            byte_count += append.body.len();
            byte_count - append.body.len() < MAX_BATCH_BYTES
        };
        Some(appends.iter().take(MAX_BATCH_LENGTH).take_while(has_room).cloned().collect())
    }

    async fn commit_batches(self: Arc<Self>, file_key: FileKey) {
        let mut decline_count = 1;
        while let Some(appends) = self.select_batch(file_key) {
            let origins: Vec<AppendOrigin> = appends.iter().map(|append| append.origin.clone()).collect();
            let contents = BatchContents { uploader: &self.uploader, appends: &appends };
            let result = self.namespace.commit_append_batch(file_key, &origins, &contents, DEFAULT_TIMEOUT).await;
            let result = result.inspect_err(|error| tracing::debug!(%file_key, %error, "cannot commit a batch"));
            // One author can create the file or encrypt it again. All of them together would compete for its log.
            let end_count = match &result {
                Err(DriveError::Unavailable(_) | DriveError::OutcomeUnknown) => decline_count.min(appends.len()),
                _ => appends.len(),
            };
            decline_count = if result.is_ok() { 1 } else { (decline_count * 2).min(MAX_BATCH_LENGTH) };
            let (saved, has_remainder) = (result.ok().map(Arc::new), end_count < appends.len());
            drop(appends);
            self.finish_appends(file_key, end_count, saved);
            if has_remainder {
                self.environment.sleep(DECLINE_DELAY).await;
            }
        }
    }

    /// Ends the first `append_count` appends of the queue of `file_key`. It declines those that `saved` lacks.
    fn finish_appends(&self, file_key: FileKey, append_count: usize, saved: Option<Arc<SavedAppends>>) {
        let mut queues = self.queues.lock();
        let Some(queue) = queues.get_mut(&file_key) else { return };
        let appends = queue.appends.drain(..append_count);
        if let Some(saved) = saved {
            appends.for_each(|append| drop(append.reply.send(saved.clone())));
            queue.progress_time = self.environment.get_time();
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
mod queue_tests;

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
