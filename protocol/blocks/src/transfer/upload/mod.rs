//! The writer's side of a save.
//!
//! An upload starts *inline*: its objects stay in memory and travel inside the requests for receipts. Once it
//! outgrows 4 MiB it is *streamed*: each object leaves at once, along its stripe's replication chain, and the writer
//! keeps a replicated chunk only as a cache entry. Either way the requests for receipts and the commit follow the last
//! object without waiting for its acknowledgement.

mod announce;
mod delivery;
mod delta;
mod export;
mod moved_base;
mod receipts;
mod schedule;
mod stream;
mod verification;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use event_listener::Event;
use futures::future::OptionFuture;
use meshdrive_core::chunk_store::Protection;
use meshdrive_core::content::{Content, Holder, StripeSet, TreeRoot};
use meshdrive_core::content_tree::{ContentError, ObjectSink, Tree, list_children};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{FileKey, PathHash, PeerId, Signature};
use meshdrive_core::topology::Health;
use parking_lot::Mutex;

use self::delivery::DeliveryLog;
use self::receipts::ReceiptCollector;
use self::schedule::Schedule;
use self::stream::UploadStream;
pub use self::verification::RecentReceipts;
use crate::transfer::BlockService;
use crate::transfer::memory_budget::MemoryReservation;
use crate::transfer::messages::MAX_REQUEST_ITEMS;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::placement::{Assignment, Placement, STRIPE_WIDTH, is_behind_slow_link};
use crate::transfer::policy::{MAX_MESSAGE_BYTES, MAX_SHORT_BYTES, is_inline_length};
use crate::transfer::uplink_queue::PendingBytes;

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

/// On an uplink with spare capacity, this many bytes are sent again if that saves a round trip.
const MAX_REPEATED_BYTES: usize = 256 << 10;

/// The chunks of a longer body are spread evenly enough by chance.
const MAX_BALANCED_BYTES: u64 = 32 << 20;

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
    /// An object is `None` once only the store has it.
    Inline {
        objects: BTreeMap<TreeRoot, Option<Bytes>>,
        length: usize,
    },
    Streamed(Arc<UploadStream>),
}

/// The content of one save on its way to the holders. Dropping it ends the upload.
pub struct Upload {
    block_service: Arc<BlockService>,
    options: UploadOptions,
    /// The log under which servers hold the base.
    base_key: FileKey,
    /// Whether the save may commit fast, even if `options` has no voters that could hold the tree.
    may_commit_fast: bool,
    attempt: Option<UploadAttempt>,
    protection: Arc<Protection>,
    mode: Mutex<Mode>,
    deliveries: Arc<Mutex<DeliveryLog>>,
    inline_reservation: Mutex<Option<MemoryReservation>>,
    /// The last tree of which the voters were sent only the delta.
    delta_root: Mutex<Option<TreeRoot>>,
    schedule: OnceLock<Schedule>,
    pending_bytes: Mutex<Option<PendingBytes>>,
    /// See [`Upload::hold_until_delivered`]. It is `None` after the first collection of receipts.
    body_reservations: Mutex<Option<Vec<MemoryReservation>>>,
    /// Set when the first requests for receipts leave.
    has_departed: OnceLock<()>,
    departures: Event,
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
        let may_commit_fast = !options.voters.is_empty();
        if options.voters.iter().any(is_avoided) {
            options.voters.clear();
        }
        Upload {
            block_service: self.clone(),
            base_key: options.file_key,
            options,
            may_commit_fast,
            attempt: None,
            protection: Arc::new(self.store.protect(&[])),
            mode: Mutex::new(Mode::Inline { objects: BTreeMap::new(), length: 0 }),
            deliveries: Arc::default(),
            inline_reservation: Mutex::default(),
            delta_root: Mutex::default(),
            schedule: OnceLock::new(),
            pending_bytes: Mutex::default(),
            body_reservations: Mutex::new(Some(Vec::new())),
            has_departed: OnceLock::new(),
            departures: Event::new(),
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

    /// The few chunks of a medium file take the servers of each site in turn. By chance, one would have half of them.
    fn select_stripes(&self, index: u64) -> StripeSet {
        let topology = self.block_service.get_topology();
        let sites = topology.iterate_sites().filter(|(_, site)| site.is_well_connected());
        let width = sites.map(|(site, _)| topology.get_site_servers(Some(site)).len()).max().unwrap_or(0);
        let width = width.clamp(1, STRIPE_WIDTH) as u64;
        let is_medium = |length| !is_inline_length(length, topology.roster.chunk_size) && length <= MAX_BALANCED_BYTES;
        if !self.options.length.is_some_and(is_medium) {
            return StripeSet::ALL;
        }
        let stripes = (0..StripeSet::STRIPE_COUNT).filter(|&stripe| u64::from(stripe) % width == index % width);
        StripeSet(stripes.map(|stripe| 1 << stripe).sum())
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
        }
        stream.wait_for_capacity().await
    }
}

impl Upload {
    /// Returns the voters if a tree of `size` bytes goes to each of them with the requests for receipts.
    pub fn get_voters(&self, size: u64) -> Option<&[PeerId]> {
        let is_small = size <= MAX_VOTER_TREE_BYTES && matches!(*self.mode.lock(), Mode::Inline { .. });
        Some(&self.options.voters[..]).filter(|_| is_small && self.may_use_voters())
    }

    /// Returns whether a fast proposal may name the holders of this upload's stream, whose receipts the voters then fetch.
    pub fn may_name_holders(&self) -> bool {
        let topology = self.block_service.get_topology();
        self.may_commit_fast && self.get_stream().is_some() && topology.is_well_connected(topology.local_peer)
    }

    /// Waits until the stream has departed, and returns `tree` with the holders whose receipts are expected.
    pub async fn name_holders(&self, tree: &Tree) -> Option<Content> {
        let (placement, _) = self.get_stream().filter(|_| self.may_name_holders())?.wait_for_departure().await.ok()?;
        let name_holder = |Assignment { peer, stripes }| {
            Some(Holder { peer, boot_id: self.block_service.liveness.get_boot_id(peer)?, stripes })
        };
        let holders = placement.assignments.into_iter().map(name_holder).collect::<Option<_>>()?;
        Some(Content { root: tree.root, holders })
    }

    /// A series of saves is committed in two round trips if one would send it to a slow site, whose bytes may be metered.
    fn may_use_voters(&self) -> bool {
        let (topology, voters) = (self.block_service.get_topology(), &self.options.voters);
        let has_slow_voter = voters.iter().any(|&voter| is_behind_slow_link(&topology, voter));
        !voters.is_empty() && (!has_slow_voter || self.get_schedule().is_occasional)
    }

    /// Decides on the first call, which must follow the body's last chunk.
    fn get_schedule(&self) -> Schedule {
        *self.schedule.get_or_init(|| {
            let (schedule, pending_bytes) =
                Schedule::decide(&self.block_service, &self.options, self.get_inline_length());
            *self.pending_bytes.lock() = pending_bytes;
            schedule
        })
    }

    fn get_inline_length(&self) -> usize {
        if let Mode::Inline { length, .. } = *self.mode.lock() { length } else { 0 }
    }

    /// Returns whether the objects wait for the uplink. Call it after the body's last chunk.
    pub fn is_paced(&self) -> bool {
        self.get_stream().is_some() || self.get_schedule().queue.is_paced
    }

    /// Returns whether a second collection of receipts should wait for the first, instead of sending the objects again.
    pub fn is_costly_to_repeat(&self) -> bool {
        self.is_paced() || self.get_inline_length() > MAX_REPEATED_BYTES
    }

    fn record_departure(&self) {
        if self.has_departed.set(()).is_ok() {
            self.departures.notify(usize::MAX);
        }
    }

    /// Keeps `reservation`, which covers the body, until the objects have left this peer's memory.
    pub fn hold_until_delivered(&self, reservation: Option<MemoryReservation>) {
        self.body_reservations.lock().iter_mut().zip([reservation]).for_each(|(held, added)| held.extend(added));
    }

    /// Records that the objects are no longer on their way. All but a short upload then keep them only in the store, since
    /// the commit may wait long.
    pub fn release_memory(&self) {
        drop(self.pending_bytes.lock().take());
        if let Mode::Inline { objects, length } = &mut *self.mode.lock()
            && *length > MAX_SHORT_BYTES
        {
            objects.values_mut().for_each(|bytes| *bytes = None);
        }
        drop((self.body_reservations.lock().take(), self.inline_reservation.lock().take()));
    }

    /// Returns the objects of an inline upload that belong to the tree `root`. The others are pages of earlier attempts.
    async fn load_inline_objects(&self, root: TreeRoot) -> Result<Vec<(TreeRoot, Bytes)>, ContentError> {
        let (mut reachable, mut stack) = (Vec::new(), vec![root]);
        while let Some(object) = stack.pop() {
            let entry = match &*self.mode.lock() {
                Mode::Inline { objects, .. } => objects.get(&object).cloned(),
                Mode::Streamed(_) => None,
            };
            let bytes = match entry {
                Some(None) => self.block_service.store.get(object.id).await,
                entry => entry.flatten(),
            };
            // The holders fetch an object that is damaged here from each other.
            let Some(bytes) = bytes else { continue };
            if object.height > 0 {
                stack.extend(list_children(&bytes)?);
            }
            reachable.push((object, bytes));
        }
        Ok(reachable)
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
        let result = self.send_and_collect(tree, base).await;
        if result.is_ok() {
            self.get_stream().inspect(|stream| stream.notify_receivers(true));
            self.block_service.memory_budget.upload_progress.record_progress(self.block_service.environment.get_time());
        }
        self.release_memory();
        result
    }

    async fn send_and_collect(
        &self,
        tree: &Tree,
        base: Option<&Content>,
    ) -> Result<(Content, Vec<Signature>), ContentError> {
        let (block_service, UploadOptions { file_key, timeout, .. }) = (&self.block_service, &self.options);
        let locate_base = OptionFuture::from(base.map(|base| block_service.locate_content(*file_key, base, *timeout)));
        let Some(stream) = self.get_stream() else {
            let objects = self.load_inline_objects(tree.root).await?;
            if base.is_some_and(|base| Placement::from_holders(&base.holders).is_striped()) {
                block_service.push_short_objects(*file_key, tree.root, objects.clone());
            }
            return self.collect_inline_receipts(tree, locate_base.await.as_ref(), objects).await;
        };
        let base = locate_base.await;
        let (placement, pending_objects) = stream.wait_for_departure().await?;
        block_service.push_index(*file_key, tree.root).await;
        let mut collector = ReceiptCollector::new(self, tree, base.as_ref(), Some(placement), Vec::new());
        collector.follow_stream(&stream, pending_objects).await?;
        collector.collect().await
    }

    /// Makes this new upload a stream to the servers of `placement`, as far as they are eligible.
    pub fn begin_stream(&self, placement: Placement) -> Result<(), ContentError> {
        *self.mode.lock() = Mode::Streamed(self.start_stream(placement)?);
        Ok(())
    }

    fn start_stream(&self, placement: Placement) -> Result<Arc<UploadStream>, ContentError> {
        UploadStream::start(&self.block_service, &self.options, placement, self.attempt, self.protection.clone())
    }

    /// Waits until a streamed upload has reached its holders, and returns them.
    pub async fn flush_stream(&self) -> Result<Option<Placement>, ContentError> {
        let Some(stream) = self.get_stream() else { return Ok(None) };
        stream.flush().await.map(Some)
    }

    /// Waits until no object of an inline upload waits for the uplink any longer, so that a commit may begin. That needs
    /// a call of [`Self::collect_receipts`]. Returns how long the uplink then still needs, at least.
    pub async fn wait_for_departure(&self) -> Duration {
        let length = if self.get_schedule().is_local { 0 } else { self.get_inline_length() };
        let transfer_time = self.block_service.get_uplink_state().compute_transfer_time(length);
        let arrival_time = self.block_service.environment.get_time() + transfer_time;
        if self.get_schedule().queue.is_paced {
            wait_until(&self.departures, || self.has_departed.get().copied()).await;
        }
        self.block_service.environment.get_remaining_time(arrival_time)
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
                // A later attempt adds only index pages, and the holders have the rest.
                let is_delivered = self.body_reservations.lock().is_none();
                // The rest of a new body probably compresses as badly as this chunk, so its stream begins at once.
                let is_incompressible = self.options.base.is_none() && bytes.len() as u64 >= self.get_chunk_size();
                let expected_length =
                    self.options.length.filter(|_| is_incompressible).unwrap_or(0).max(*length as u64);
                if is_delivered || (objects.len() < MAX_REQUEST_ITEMS && self.admit_inline(expected_length)) {
                    objects.insert(object, Some(bytes));
                    return Ok(None);
                }
                let holders = self.options.base.iter().flat_map(|base| &base.holders);
                let stream = self.start_stream(Placement::from_holders(holders))?;
                let buffered = std::mem::take(objects).into_iter().filter_map(|(object, bytes)| Some((object, bytes?)));
                buffered.for_each(|(object, bytes)| stream.send_object(object, bytes));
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
