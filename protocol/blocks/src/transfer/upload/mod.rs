//! The writer's side of a save.
//!
//! An upload starts *inline*: its objects stay in memory and travel inside the requests for receipts. Once it
//! outgrows 4 MiB it is *streamed*: each object leaves at once, along its stripe's replication chain, and the writer
//! keeps a replicated chunk only as a cache entry.

mod announce;
mod delivery;
mod delta;
mod export;
mod receipts;
mod stream;
mod verification;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::OptionFuture;
use meshdrive_core::content::{Content, TreeRoot};
use meshdrive_core::content_tree::{ContentError, ObjectSink, Tree, list_children};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{FileKey, PathHash, PeerId, Signature};
use meshdrive_core::topology::Health;
use meshdrive_store::Protection;
use parking_lot::Mutex;

use self::delivery::DeliveryLog;
use self::receipts::ReceiptCollector;
use self::stream::UploadStream;
pub use self::verification::RecentReceipts;
use crate::transfer::BlockService;
use crate::transfer::memory_budget::MemoryReservation;
use crate::transfer::messages::MAX_REQUEST_ITEMS;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::placement::{Placement, is_behind_slow_link};
use crate::transfer::policy::{MAX_MESSAGE_BYTES, is_inline_length};

/// The pause before servers that failed are tried again, when no others are left.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// A site that is much slower than the writer's is avoided for a copy that takes it longer than this: half a round trip.
const MAX_BOTTLENECK_COPY_TIME: Duration = Duration::from_millis(30);
/// The same for any other site. Such copies from all writers together would fill its link.
const MAX_HOLDER_COPY_TIME: Duration = Duration::from_millis(120);
/// The size of the largest tree that acceptors hold.
const MAX_VOTER_TREE_BYTES: u64 = 4 << 20;
/// The most new bytes that an acceptor with an impaired disk is sent for a fast commit.
const MAX_IMPAIRED_VOTER_BYTES: u64 = 1 << 20;

/// What an inline upload of more than one message may need: its objects, their export and a copy for the LAN.
const LONG_INLINE_MEMORY_BYTES: u64 = 12 << 20;

/// What is known about a save before its first byte.
#[derive(Clone, Debug)]
pub struct UploadOptions {
    /// The log that will name the content.
    pub file_key: FileKey,
    /// The peer whose client saves, if it is not this peer. The author is never a holder.
    pub author: Option<PeerId>,
    /// The hashes of the path and its ancestors, which select the pinned peers that prefetch the chunks.
    pub path_hashes: Vec<PathHash>,
    /// The probable base version, if its chunks will be reused. Its holders are kept.
    pub base: Option<Content>,
    /// The length of the new bytes, before compression.
    pub length: Option<u64>,
    /// The acceptors, if a fast commit may name them as the holders of a small tree. Each is then sent all of it.
    pub voters: Vec<PeerId>,
    /// The longest wait without progress.
    pub timeout: Duration,
}

/// Relates an upload to the interrupted ones that had the same objects.
#[derive(Clone, Copy)]
pub struct UploadAttempt {
    /// The same for all attempts, so that holders keep the objects of the earlier ones while this one runs.
    pub id: u64,
    /// Whether there was an earlier one. A stream then asks the holders before it sends each object.
    pub is_resumed: bool,
}

enum Mode {
    Inline { objects: BTreeMap<TreeRoot, Bytes>, length: usize },
    Streamed(Arc<UploadStream>),
}

/// The content of one save on its way to the holders. Dropping it ends the upload.
pub struct Upload {
    block_service: Arc<BlockService>,
    options: UploadOptions,
    attempt: Option<UploadAttempt>,
    protection: Arc<Protection>,
    mode: Mutex<Mode>,
    deliveries: Mutex<DeliveryLog>,
    inline_reservation: Mutex<Option<MemoryReservation>>,
    /// The last tree of which the voters were sent only the delta.
    delta_root: Mutex<Option<TreeRoot>>,
}

impl BlockService {
    /// Returns whether a copy of `length` bytes, or of unknown length, would take too long at the site of `server`.
    fn is_bottleneck(&self, server: PeerId, length: Option<u64>) -> bool {
        let topology = self.get_topology();
        // A site of a slow class announces no rate.
        let class_rate =
            is_behind_slow_link(&topology, server).then(|| topology.get_link_class(server).get_upload_rate());
        class_rate.or_else(|| self.environment.transport.get_site_link_rate(server)).is_some_and(|rate| {
            let exceeds_time = |length: u64, time: Duration| length as f64 > rate as f64 * time.as_secs_f64();
            let is_slower = rate < self.get_uplink_state().bytes_per_second / 2;
            let max_time = if is_slower { MAX_BOTTLENECK_COPY_TIME } else { MAX_HOLDER_COPY_TIME };
            length.map_or(is_slower, |length| exceeds_time(length, max_time))
        })
    }

    /// Like [`BlockService::get_holder_health`], but a server that would be the bottleneck for `length` bytes is at
    /// best suspect.
    fn get_upload_health(&self, server: PeerId, tolerance: Tolerance, length: Option<u64>) -> Health {
        let health = self.get_holder_health(server, tolerance);
        if self.is_bottleneck(server, length) { health.max(Health::Suspect) } else { health }
    }

    /// Begins the upload of one save's content.
    pub fn begin_upload(self: &Arc<Self>, mut options: UploadOptions) -> Upload {
        // A classic commit chooses its holders, and so avoids the slow site or disk.
        let is_long = options.length.is_none_or(|length| length > MAX_IMPAIRED_VOTER_BYTES);
        let is_avoided =
            |&voter: &PeerId| self.is_bottleneck(voter, options.length) || (is_long && self.has_impaired_disk(voter));
        if options.voters.iter().any(is_avoided) {
            options.voters.clear();
        }
        Upload {
            block_service: self.clone(),
            options,
            attempt: None,
            protection: Arc::new(self.store.protect([])),
            mode: Mutex::new(Mode::Inline { objects: BTreeMap::new(), length: 0 }),
            deliveries: Mutex::default(),
            inline_reservation: Mutex::default(),
            delta_root: Mutex::default(),
        }
    }
}

#[async_trait]
impl ObjectSink for Upload {
    fn generate_key(&self) -> SecretKey {
        SecretKey::from_bytes(self.block_service.environment.generate_bytes())
    }

    fn get_chunk_size(&self) -> u64 {
        self.block_service.get_topology().roster.chunk_size.into()
    }

    async fn put_object(&self, object: TreeRoot, bytes: Bytes) -> Result<(), ContentError> {
        self.protection.add(object.id);
        let Some(stream) = self.get_stream() else {
            self.block_service.store.put(object.id, bytes.clone()).await.map_err(ContentError::Storage)?;
            let Some(stream) = self.add_object(object, bytes)? else { return Ok(()) };
            return stream.wait_for_capacity().await;
        };
        stream.send_object(object, bytes.clone());
        if object.height > 0 {
            self.block_service.store.put_or_buffer(object.id, bytes).await.map_err(ContentError::Storage)?;
        } else {
            // The holders have the chunk, so a full disk does not end the save.
            self.block_service.store.put(object.id, bytes).await.ok();
        }
        stream.wait_for_capacity().await
    }
}

impl Upload {
    /// Returns the voters if a tree of `size` bytes goes to each of them with the requests for receipts.
    pub fn get_voters(&self, size: u64) -> Option<&[PeerId]> {
        let is_small = size <= MAX_VOTER_TREE_BYTES && matches!(*self.mode.lock(), Mode::Inline { .. });
        Some(&self.options.voters[..]).filter(|voters| is_small && !voters.is_empty())
    }

    /// Returns whether the memory budget covers the objects that this upload holds.
    pub fn is_within_budget(&self) -> bool {
        self.get_stream().is_some() || self.inline_reservation.lock().is_some()
    }

    /// Makes this upload one `attempt` of a resumable save.
    pub fn with_attempt(mut self, attempt: Option<UploadAttempt>) -> Self {
        self.attempt = attempt;
        self
    }

    /// Returns `object` if this upload has streamed it: from the cache, or else from its holders.
    pub async fn load_streamed_object(&self, object: TreeRoot) -> Option<Result<Bytes, ContentError>> {
        Some(self.get_stream()?.create_fetcher(object.id)?.load_object(object).await)
    }

    fn get_stream(&self) -> Option<Arc<UploadStream>> {
        if let Mode::Streamed(stream) = &*self.mode.lock() { Some(stream.clone()) } else { None }
    }

    /// Returns holders that have synced all of `tree`, and their receipts in the same order.
    ///
    /// Holders fetch the objects that this upload did not add from the holders of `base`. Calls may be repeated, and
    /// may run concurrently with other trees.
    pub async fn collect_receipts(
        &self,
        tree: &Tree,
        base: Option<&Content>,
    ) -> Result<(Content, Vec<Signature>), ContentError> {
        let (stream, objects) = match &*self.mode.lock() {
            Mode::Inline { objects, .. } => (None, select_reachable(objects, tree.root)?),
            Mode::Streamed(stream) => (Some(stream.clone()), Vec::new()),
        };
        let placement = match stream {
            Some(stream) => Some(stream.flush().await?),
            None => None,
        };
        if placement.is_some() {
            self.block_service.push_index(self.options.file_key, tree.root).await;
        } else if base.is_some_and(|base| Placement::from_holders(&base.holders).is_striped()) {
            self.block_service.push_short_objects(self.options.file_key, tree.root, objects.clone());
        }
        let locate_base = |base| self.block_service.locate_content(self.options.file_key, base, self.options.timeout);
        let base = OptionFuture::from(base.map(locate_base)).await;
        ReceiptCollector::new(self, tree, base.as_ref(), placement, objects).collect().await
    }

    /// Waits until a streamed upload has reached its holders. Returns how long this site's uplink then still needs,
    /// at least, for the objects that travel with the requests for receipts.
    pub async fn wait_for_stream(&self) -> Duration {
        let stream = match &*self.mode.lock() {
            Mode::Streamed(stream) => stream.clone(),
            Mode::Inline { length, .. } => return self.block_service.get_uplink_state().compute_transfer_time(*length),
        };
        // The collection of the receipts reports an error.
        stream.flush().await.ok();
        Duration::ZERO
    }

    /// Returns whether an upload of `length` bytes stays inline. Above one message, that needs free memory.
    fn admit_inline(&self, length: u64) -> bool {
        let reserve_memory = || {
            let mut reservation = self.inline_reservation.lock();
            let try_reserve =
                || self.block_service.memory_budget.inline_uploads.try_reserve_bytes(LONG_INLINE_MEMORY_BYTES);
            *reservation = reservation.take().or_else(try_reserve);
            reservation.is_some()
        };
        let is_inline = length <= MAX_MESSAGE_BYTES as u64
            || (is_inline_length(length, self.block_service.get_topology().roster.chunk_size) && reserve_memory());
        self.inline_reservation.lock().take_if(|_| !is_inline);
        is_inline
    }

    /// Buffers or sends `object`. Returns the stream if the upload is streamed.
    fn add_object(&self, object: TreeRoot, bytes: Bytes) -> Result<Option<Arc<UploadStream>>, ContentError> {
        let mut mode = self.mode.lock();
        let stream = match &mut *mode {
            Mode::Streamed(stream) => stream.clone(),
            Mode::Inline { objects, length } => {
                *length += bytes.len();
                if objects.len() < MAX_REQUEST_ITEMS && self.admit_inline(*length as u64) {
                    objects.insert(object, bytes);
                    return Ok(None);
                }
                let stream =
                    UploadStream::start(&self.block_service, &self.options, self.attempt, self.protection.clone())?;
                std::mem::take(objects).into_iter().for_each(|(object, bytes)| stream.send_object(object, bytes));
                *mode = Mode::Streamed(stream.clone());
                stream
            }
        };
        stream.send_object(object, bytes);
        Ok(Some(stream))
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Mode::Streamed(stream) = self.mode.get_mut() {
            stream.close();
        }
    }
}

/// Returns those of `objects` that belong to the tree `root`. The others are pages of earlier attempts.
fn select_reachable(
    objects: &BTreeMap<TreeRoot, Bytes>,
    root: TreeRoot,
) -> Result<Vec<(TreeRoot, Bytes)>, ContentError> {
    let (mut reachable, mut stack) = (Vec::new(), vec![root]);
    while let Some(object) = stack.pop() {
        if let Some(bytes) = objects.get(&object) {
            if object.height > 0 {
                stack.extend(list_children(bytes)?);
            }
            reachable.push((object, bytes.clone()));
        }
    }
    Ok(reachable)
}
