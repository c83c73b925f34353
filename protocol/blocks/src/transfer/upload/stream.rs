//! A streamed upload: each object leaves the writer once, and failed holders are replaced on the way.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use event_listener::Event;
use futures::StreamExt;
use futures::future::{OptionFuture, join, join_all};
use futures::stream::FuturesUnordered;
use meshdrive_core::chunk_store::Protection;
use meshdrive_core::content::{REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::environment::{Environment, MonotonicTime, wait_until};
use meshdrive_core::ids::{ObjectId, PeerId};
use meshdrive_core::topology::Topology;
use parking_lot::Mutex;

use super::schedule::MIN_WAN_ROUND_TRIP_TIME;
use super::{RETRY_INTERVAL, UploadAttempt, UploadOptions};
use crate::transfer::BlockService;
use crate::transfer::download::Fetcher;
use crate::transfer::holder::RENEWAL_INTERVAL;
use crate::transfer::messages::{
    FragmentPosition, RenewUploadRequest, StoreFailure, StoreReply, StoreRequest, StreamPush, UploadId,
};
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::placement::{Placement, Planner};
use crate::transfer::policy::sources::Origin;
use crate::transfer::policy::window::Window;
use crate::transfer::policy::{is_inline_length, is_long_transfer};
use crate::transfer::uplink_queue::{SizeClass, UplinkPermit};

/// The most unacknowledged bytes of one upload.
const MAX_WINDOW_BYTES: u64 = 24 << 20;
/// The task, request and stream state of one object in flight.
const OBJECT_OVERHEAD_BYTES: u64 = 16 << 10;

/// A holder passes a message on only when it is complete. One of this length delays each hop by 2 ms at 1 Gbit/s.
const MAX_WAN_FRAGMENT_BYTES: usize = 272 << 10;
/// A longer upload spends no bandwidth or CPU time to save hops. Its reader gets it over the WAN nearly as fast as from its site's servers.
const MAX_EAGER_BYTES: u64 = 64 << 20;
/// The commit begins when the unacknowledged bytes take the uplink at most this many round trips. The acknowledgements of
/// a chain take two, and the acceptors' requests need one to reach the holders.
const DEPARTURE_ROUND_TRIP_COUNT: u32 = 3;

/// The last bytes of an upload, which the site's uplink carries in this part of a round trip, go to each remote holder
/// directly. That gains half a round trip if the writer is the bottleneck, and a quarter if the uplink is.
const SPLIT_ROUND_TRIP_DIVISOR: u32 = 4;

/// Retries go on for this much longer while a holder answers late, because it has then not failed.
const OVERLOAD_ALLOWANCE: Duration = Duration::from_secs(60);

pub struct StreamState {
    /// Always valid: a failed server stays until it has a replacement.
    pub placement: Placement,
    /// Every server that has been in `placement`, and so may have objects that the writer has evicted.
    pub receivers: Placement,
    /// Chunks that have reached their holders and are not announced yet. `None` if the upload is not announced.
    pub unannounced_ids: Option<Vec<ObjectId>>,
    pub is_closed: bool,
    /// The bytes of all objects that have been handed to this stream.
    pub sent_bytes: u64,
    sent_ids: HashSet<ObjectId>,
    /// The objects that have not reached their holders, and whether the uplink's window has admitted all of each.
    pending_objects: BTreeMap<TreeRoot, bool>,
    failed_servers: BTreeSet<PeerId>,
    window: Window,
    /// Objects that wait for the memory budget. The upload takes no further one meanwhile.
    queued_count: usize,
    /// When an object last reached its holders.
    last_success_time: MonotonicTime,
    error: Option<ContentError>,
}

/// One attempt to send an object along its chain.
struct ChainAttempt {
    /// The servers that have got all fragments so far. They are chosen when the first one is admitted, since servers may be
    /// replaced while it waits.
    servers: Option<Vec<PeerId>>,
    /// Whether one of the chosen servers was at another site.
    leaves_site: bool,
    /// When the uplink's window last admitted a fragment.
    admission_time: MonotonicTime,
}

impl ChainAttempt {
    /// Returns whether the servers of other sites have all missed a fragment. Each of their replacements would fetch the
    /// object from this site, so the attempt is repeated instead.
    fn has_lost_export(&self, topology: &Topology) -> bool {
        self.leaves_site && self.servers.iter().flatten().all(|&peer| topology.is_local(peer))
    }
}

/// The state that an upload shares with its sending tasks.
pub struct UploadStream {
    pub block_service: Arc<BlockService>,
    pub options: UploadOptions,
    pub id: UploadId,
    pub state: Mutex<StreamState>,
    is_striped: bool,
    /// Whether the objects travel in short fragments, are pushed if they are striped, and the last ones are split.
    is_eager: bool,
    attempt: UploadAttempt,
    /// Keeps the index pages on this peer, and each chunk until a holder has it.
    protection: Arc<Protection>,
    changes: Event,
}

impl UploadStream {
    /// Completes `placement`. Fails if the drive has too few servers.
    pub fn start(
        block_service: &Arc<BlockService>,
        options: &UploadOptions,
        mut placement: Placement,
        attempt: Option<UploadAttempt>,
        protection: Arc<Protection>,
    ) -> Result<Arc<Self>, ContentError> {
        let topology = block_service.get_topology();
        let is_long = options.length.map(|length| is_long_transfer(length, topology.roster.chunk_size));
        // A reader gets the stripes from all servers of its site at once.
        let is_large = options.length.is_none_or(|length| !is_inline_length(length, topology.roster.chunk_size));
        let is_striped = placement.is_striped() || is_long == Some(true) || (is_large && options.base.is_none());
        // Like a small save, a lone one spends bandwidth to save time.
        let is_eager = options.author.is_none()
            && options.length.is_some_and(|length| length <= MAX_EAGER_BYTES)
            && !block_service.add_pending_bytes(SizeClass::Long, 0).1.is_backlogged;
        if is_striped && !placement.is_striped() {
            placement = Placement::default();
        }
        let is_announced = is_long != Some(false);
        // A paused holder would stall the upload for longer than it takes.
        let tolerance = if is_eager { Tolerance::Low } else { Tolerance::High };
        let placement = complete_placement(block_service, options, placement, is_striped, &BTreeSet::new(), tolerance)?;
        let state = StreamState {
            receivers: placement.clone(),
            placement,
            sent_ids: HashSet::new(),
            pending_objects: BTreeMap::new(),
            unannounced_ids: is_announced.then(Vec::new),
            is_closed: false,
            sent_bytes: 0,
            failed_servers: BTreeSet::new(),
            window: Window::new(&topology, MAX_WINDOW_BYTES),
            queued_count: 0,
            last_success_time: MonotonicTime::ZERO,
            error: None,
        };
        let id = block_service.environment.generate_u64();
        let stream = Arc::new(Self {
            block_service: block_service.clone(),
            options: options.clone(),
            id,
            state: Mutex::new(state),
            is_striped,
            is_eager,
            attempt: attempt.unwrap_or(UploadAttempt { id, is_resumed: false }),
            protection,
            changes: Event::new(),
        });
        if is_announced {
            block_service.environment.spawn(stream.clone().announce_chunks());
        }
        block_service
            .environment
            .spawn(Self::renew_protections(block_service.environment.clone(), Arc::downgrade(&stream)));
        Ok(stream)
    }

    /// Has every receiver keep its objects until the upload is closed.
    async fn renew_protections(environment: Environment, stream: Weak<Self>) {
        loop {
            environment.sleep(RENEWAL_INTERVAL).await;
            let Some(stream) = stream.upgrade().filter(|stream| !stream.state.lock().is_closed) else { return };
            stream.notify_receivers(false);
        }
    }

    /// Renews the protection of the objects at every server that has received any, or ends it if `is_complete`.
    pub fn notify_receivers(&self, is_complete: bool) {
        let (receivers, upload_id) = (self.state.lock().receivers.clone(), self.attempt.id);
        self.block_service
            .environment
            .notify(receivers.iterate_peers(), &RenewUploadRequest { upload_id, is_complete });
    }

    /// Starts to send `object`, and to cache it if it is a chunk, as soon as the peer's memory budget allows.
    pub fn send_object(self: &Arc<Self>, object: TreeRoot, bytes: Bytes) {
        let (stream, length) = (self.clone(), bytes.len() as u64);
        // The request is a second copy of the object.
        let memory_bytes = 2 * length + OBJECT_OVERHEAD_BYTES;
        let reservation = self.block_service.memory_budget.uploads.try_reserve_bytes(memory_bytes);
        let remaining_bytes = {
            let mut state = self.state.lock();
            state.sent_ids.insert(object.id);
            state.pending_objects.insert(object, false);
            state.window.record_start(length);
            state.queued_count += usize::from(reservation.is_none());
            state.sent_bytes += length;
            self.options.length.filter(|_| self.is_eager).unwrap_or(u64::MAX).saturating_sub(state.sent_bytes)
        };
        let split_length = self.compute_split_bytes().saturating_sub(remaining_bytes) as usize;
        self.block_service.environment.spawn(async move {
            let _reservation = match reservation {
                Some(reservation) => reservation,
                None => {
                    let reservation = stream.block_service.memory_budget.uploads.reserve_bytes(memory_bytes).await;
                    stream.state.lock().queued_count -= 1;
                    stream.changes.notify(usize::MAX);
                    reservation
                }
            };
            // The holders have the chunk, so a full disk does not end the save.
            let cache_copy = (object.height == 0).then(|| stream.block_service.store.put(object.id, bytes.clone()));
            let (result, _) =
                join(stream.replicate_object(object, bytes, split_length), OptionFuture::from(cache_copy)).await;
            if object.height == 0 {
                stream.protection.remove(object.id);
            }
            let (mut state, now) = (stream.state.lock(), stream.block_service.environment.get_time());
            state.window.record_completion(length, now);
            state.pending_objects.remove(&object);
            if result.is_ok() {
                state.last_success_time = now;
            }
            match (result, &mut state.unannounced_ids) {
                (Err(error), _) => state.error = Some(error),
                (Ok(()), Some(ids)) if object.height == 0 => ids.push(object.id),
                (Ok(()), _) => {}
            }
            stream.changes.notify(usize::MAX);
        });
    }

    /// Returns how many of the upload's last bytes leave the site once for each remote holder.
    fn compute_split_bytes(&self) -> u64 {
        let (transport, round_trip_time) = (&self.block_service.environment.transport, self.get_round_trip_time());
        let time = round_trip_time.filter(|&time| time >= MIN_WAN_ROUND_TRIP_TIME).unwrap_or_default();
        let bytes_per_second = transport.get_site_uplink_rate().unwrap_or(0);
        (bytes_per_second as f64 * (time / SPLIT_ROUND_TRIP_DIVISOR).as_secs_f64()) as u64
    }

    /// Returns the round trip to other sites, unless this site is slow. Its uploads take so long that none is worth saving.
    fn get_round_trip_time(&self) -> Option<Duration> {
        let topology = self.block_service.get_topology();
        self.block_service.get_wan_round_trip_time().filter(|_| topology.is_well_connected(topology.local_peer))
    }

    /// Waits until the window and the memory budget admit another object.
    pub async fn wait_for_capacity(&self) -> Result<(), ContentError> {
        self.wait_for_state(|state| state.queued_count == 0 && state.window.has_capacity()).await
    }

    /// Waits until every object has reached its holders, and returns them.
    pub async fn flush(&self) -> Result<Placement, ContentError> {
        self.wait_for_state(|state| state.window.is_idle()).await?;
        Ok(self.state.lock().placement.clone())
    }

    /// Waits until the requests for receipts and the commit may follow the objects. Returns the holders, and the objects
    /// that have not reached them yet. At a slow site there are none.
    pub async fn wait_for_departure(&self) -> Result<(Placement, Vec<TreeRoot>), ContentError> {
        let max_time = self.get_round_trip_time().unwrap_or_default() * DEPARTURE_ROUND_TRIP_COUNT;
        let max_bytes = (self.block_service.get_uplink_state().bytes_per_second as f64 * max_time.as_secs_f64()) as u64;
        self.wait_for_state(|state| {
            state.window.get_in_flight_bytes() <= max_bytes
                && state.pending_objects.values().all(|&is_admitted| is_admitted)
        })
        .await?;
        let state = self.state.lock();
        Ok((state.placement.clone(), state.pending_objects.keys().copied().collect()))
    }

    /// Returns a fetcher that asks the receivers, if `id` was sent to them.
    pub fn create_fetcher(&self, id: ObjectId) -> Option<Fetcher> {
        let state = self.state.lock();
        let placement = state.sent_ids.contains(&id).then(|| state.receivers.clone())?;
        let origin = Origin { file_key: self.options.file_key, root: None, placement, writer: None };
        Some(Fetcher::for_holder(&self.block_service, origin, self.options.timeout))
    }

    /// Ends retries and announcements.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
    }

    async fn wait_for_state(&self, is_ready: impl Fn(&StreamState) -> bool) -> Result<(), ContentError> {
        wait_until(&self.changes, || {
            let state = self.state.lock();
            state.error.clone().map(Err).or_else(|| is_ready(&state).then_some(Ok(())))
        })
        .await
    }

    /// Returns the holders of `id` in such an order that it leaves this site once, and passes through no other slow site's uplink.
    fn list_chain(&self, id: ObjectId) -> Vec<PeerId> {
        let topology = self.block_service.get_topology();
        let mut chain = Vec::from_iter(self.state.lock().placement.iterate_stripe_holders(StripeSet::get_stripe(id)));
        chain.sort_by_cached_key(|&peer| (!topology.is_local(peer), !topology.is_well_connected(peer)));
        chain
    }

    /// Sends an object along its chain, until it has left this site if the chain does. A replacement holder fetches it from
    /// the others before it gives its receipt.
    ///
    /// Its last `split_length` bytes are [split](StoreRequest::is_split).
    async fn replicate_object(&self, object: TreeRoot, bytes: Bytes, split_length: usize) -> Result<(), ContentError> {
        let (environment, id) = (&self.block_service.environment, object.id);
        let (mut first_failure_time, mut attempt_count) = (None::<MonotonicTime>, 0);
        loop {
            attempt_count += 1;
            let (chain, topology) = (self.list_chain(id), self.block_service.get_topology());
            if self.attempt.is_resumed && self.is_exported(id, &chain).await {
                return Ok(());
            }
            let start_time = environment.get_time();
            let attempt = Mutex::new(ChainAttempt { servers: None, leaves_site: false, admission_time: start_time });
            let StoreReply { is_stored, failures } =
                self.send_in_fragments(&chain, &attempt, object, &bytes, split_length).await;
            let attempt = attempt.into_inner();
            let is_stored = is_stored && !attempt.has_lost_export(&topology);
            if (is_stored && failures.is_empty()) || self.state.lock().is_closed {
                return Ok(());
            }
            // An attempt may spend longer than the timeout behind other objects, so that time does not count.
            let queue_time = attempt.admission_time - start_time;
            let failure_time = first_failure_time.map_or(environment.get_time(), |time| time + queue_time);
            first_failure_time = Some(failure_time);
            let is_overloaded = chain.iter().any(|&peer| self.block_service.is_overloaded(peer));
            let timeout = self.options.timeout + if is_overloaded { OVERLOAD_ALLOWANCE } else { Duration::ZERO };
            let deadline = failure_time.max(self.state.lock().last_success_time) + timeout;
            match self.replace_servers(&failures) {
                Ok(()) if is_stored => return Ok(()),
                Ok(()) if environment.get_time() < deadline => {
                    // The replacements may be servers that have failed before, and fail again without a message.
                    if attempt_count > topology.roster.iterate_servers().count() {
                        environment.sleep(RETRY_INTERVAL).await;
                    }
                }
                Ok(()) => return Err(build_unreachable_error()),
                Err(shortage) => {
                    if let Some(error) = failures.into_iter().find_map(|failure| failure.error) {
                        return Err(ContentError::Storage(error));
                    }
                    if environment.get_time() >= deadline {
                        return Err(shortage);
                    }
                    environment.sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Sends `object` as the uplink's window admits it: whole, unless the link is slow or the upload eager. `chain` has its
    /// present holders.
    async fn send_in_fragments(
        &self,
        chain: &[PeerId],
        attempt: &Mutex<ChainAttempt>,
        root: TreeRoot,
        object: &Bytes,
        split_length: usize,
    ) -> StoreReply {
        let (block_service, topology) = (&self.block_service, self.block_service.get_topology());
        let leaves_site = chain.iter().any(|&peer| !topology.is_local(peer));
        let _pending_bytes = leaves_site.then(|| block_service.add_pending_bytes(SizeClass::Long, object.len()));
        let is_urgent = self.is_eager && block_service.get_wan_round_trip_time() >= Some(MIN_WAN_ROUND_TRIP_TIME);
        let max_length = if is_urgent { MAX_WAN_FRAGMENT_BYTES } else { usize::MAX };
        let max_length = max_length.min(block_service.get_max_fragment_length());
        let count = if leaves_site { object.len().div_ceil(max_length) } else { 1 };
        let push = (is_urgent && self.is_striped)
            .then(|| StreamPush { file_key: self.options.file_key, holders: chain.to_vec() });
        let id = (count > 1).then(|| block_service.environment.generate_u64());
        let fragments = object.chunks(object.len().div_ceil(count));
        let count = fragments.len() as u8;
        let (mut replies, mut remaining_length) = (Vec::new(), object.len());
        let has_local_holder = chain.first().is_some_and(|&peer| topology.is_local(peer));
        for (index, bytes) in (0..).zip(fragments) {
            let (position, bytes) = (id.map(|id| FragmentPosition { id, index, count }), object.slice_ref(bytes));
            let permit = leaves_site.then(|| block_service.request_uplink(SizeClass::Long, bytes.len()));
            remaining_length -= bytes.len();
            let (push, is_split) =
                (push.clone(), has_local_holder && remaining_length + bytes.len() / 2 < split_length);
            let request =
                StoreRequest { upload_id: self.attempt.id, chain: Vec::new(), position, push, is_split, bytes };
            replies.push(async move {
                let permit = OptionFuture::from(permit).await;
                if index + 1 == count {
                    self.state.lock().pending_objects.insert(root, true);
                    self.changes.notify(usize::MAX);
                }
                self.send_fragment(root.id, attempt, request, permit).await
            });
        }
        join_all(replies).await.into_iter().collect()
    }

    /// Sends `request`, a fragment of the object `id`, to the remaining servers of `attempt`.
    async fn send_fragment(
        &self,
        id: ObjectId,
        attempt: &Mutex<ChainAttempt>,
        mut request: StoreRequest,
        permit: Option<UplinkPermit>,
    ) -> StoreReply {
        let (block_service, topology) = (&self.block_service, self.block_service.get_topology());
        {
            // A server may have been replaced, or the upload dropped, while the fragment was waiting.
            let attempt = &mut *attempt.lock();
            let servers = attempt.servers.get_or_insert_with(|| self.list_chain(id));
            attempt.leaves_site |= servers.iter().any(|&peer| !topology.is_local(peer));
            let state = self.state.lock();
            servers.retain(|&peer| !state.is_closed && state.placement.get_stripes(peer).0 != 0);
            request.chain.clone_from(servers);
            attempt.admission_time = block_service.environment.get_time();
            if attempt.has_lost_export(&topology) {
                return StoreReply::default();
            }
        }
        let remote = Vec::from_iter(request.chain.iter().copied().filter(|&peer| !topology.is_local(peer)));
        // At a site that is cut off, each fragment would otherwise occupy the window until a ping has timed out.
        let reply = if remote.is_empty() || remote.iter().any(|&peer| block_service.liveness.is_live(peer)) {
            block_service.send_along_chain(&request).await
        } else {
            let failures = remote.iter().map(|&peer| StoreFailure { peer, error: None }).collect();
            StoreReply { is_stored: false, failures }
        };
        let has_fragment = |peer: &PeerId| reply.failures.iter().all(|failure| failure.peer != *peer);
        attempt.lock().servers.iter_mut().for_each(|servers| servers.retain(has_fragment));
        let has_arrived = remote.iter().any(has_fragment);
        permit.filter(|_| has_arrived).into_iter().for_each(UplinkPermit::record_acknowledgement);
        // The caller reports a shortage of servers.
        self.replace_servers(&reply.failures).ok();
        reply
    }

    /// Returns whether the holders in `chain` can get `id` from each other, without this site's uplink.
    async fn is_exported(&self, id: ObjectId, chain: &[PeerId]) -> bool {
        let topology = self.block_service.get_topology();
        let is_all_local = chain.iter().all(|&peer| topology.is_local(peer));
        let holders = chain.iter().filter(|&&peer| is_all_local || !topology.is_local(peer));
        let queries: FuturesUnordered<_> =
            holders.map(|&peer| self.block_service.query_object(peer, id, self.options.timeout)).collect();
        queries.any(std::future::ready).await
    }

    fn replace_servers(&self, failures: &[StoreFailure]) -> Result<(), ContentError> {
        if failures.is_empty() {
            return Ok(());
        }
        let mut state = self.state.lock();
        let mut placement = state.placement.clone();
        for failure in failures {
            placement.remove_peer(failure.peer);
            state.failed_servers.insert(failure.peer);
        }
        if placement != state.placement {
            let result = complete_placement(
                &self.block_service,
                &self.options,
                placement,
                self.is_striped,
                &state.failed_servers,
                Tolerance::High,
            );
            // With no server left, the next attempt may use those that failed earlier.
            let placement = result.inspect_err(|_| state.failed_servers.clear())?;
            placement.assignments.iter().for_each(|added| state.receivers.add_stripes(added.peer, added.stripes));
            state.placement = placement;
        }
        Ok(())
    }
}

fn build_unreachable_error() -> ContentError {
    ContentError::Unavailable(format!("{REPLICA_COUNT} more servers are needed: none of the chosen holders answers"))
}

fn complete_placement(
    block_service: &BlockService,
    options: &UploadOptions,
    mut placement: Placement,
    is_striped: bool,
    excluded: &BTreeSet<PeerId>,
    tolerance: Tolerance,
) -> Result<Placement, ContentError> {
    let topology = block_service.get_topology();
    let get_health = |server| block_service.get_upload_health(server, tolerance, None);
    let planner = Planner::new(&topology, options.file_key, options.author.or(Some(topology.local_peer)), &get_health);
    planner.remove_ineligible(&mut placement);
    planner.fill_placement(&mut placement, REPLICA_COUNT, is_striped, excluded);
    match planner.count_missing_servers(&placement) {
        0 => Ok(placement),
        _ => Err(ContentError::Unavailable(planner.describe_shortage(&placement))),
    }
}
