//! Collects receipts until every stripe has a valid set of holders.

mod fragments;

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use meshdrive_core::content::{Content, Holder, REPLICA_COUNT, TreeRoot};
use meshdrive_core::content_tree::{ContentError, Tree};
use meshdrive_core::environment::{MonotonicTime, Senders, StorageError, TransportError};
use meshdrive_core::ids::{BootId, PeerId, Signature};
use meshdrive_core::roster::FAST_QUORUM_SIZE;

use self::fragments::{FragmentEvent, FragmentProgress};
use super::delivery::Delivery;
use super::stream::UploadStream;
use super::{RETRY_INTERVAL, Upload};
use crate::transfer::BlockService;
use crate::transfer::messages::{ReceiptReply, ReceiptRequest};
use crate::transfer::metrics::sum_lengths;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::placement::{Assignment, Placement, Planner, is_in_share};

/// Extra servers that an eager save asks from the start, so that 2 failures cost no round trip.
const SPARE_COUNT: usize = 2;
/// An export of more than this replaces a relay only when that has clearly failed, or the other holders report it.
const MAX_HEDGED_EXPORT_BYTES: usize = 16 << 10;
/// A server answers soon after a request has arrived. So objects sent to one that only answers pings are in transit,
/// which counts as progress for this long.
const TRANSIT_TIMEOUT: Duration = Duration::from_secs(120);
/// On an idle uplink that time is this plus the transfer time at the slowest rate, up to the second value.
const MIN_TRANSIT_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_IDLE_TRANSIT_TIMEOUT: Duration = Duration::from_secs(60);
/// A request without objects that has no answer for this long is repeated, unless the uplink is busy.
const RESEND_DELAY: Duration = Duration::from_secs(4);
/// Its objects add their transfer time at this rate.
const SLOWEST_BYTES_PER_SECOND: f64 = 4e3;

/// Requests precede a stream's acknowledgements only if their index pages add at most this part to its bytes.
const CARRIED_PAGE_DIVISOR: u64 = 100;

enum Event<'a> {
    Replied(Assignment, Result<ReceiptReply, TransportError>),
    /// The server does not answer pings. Its request goes on, and counts if it succeeds after all.
    Unresponsive(PendingRequest<'a>),
    /// The server was only late, so its request is still in transit.
    Responsive(PendingRequest<'a>),
    /// The server answers pings, but not its request. That goes on beside its repetition.
    Overdue(PeerId, BoxFuture<'a, Event<'a>>),
    Fragment(FragmentEvent),
    RetryDue(PeerId),
}

/// A request for a receipt that has no reply yet.
struct PendingRequest<'a> {
    assignment: Assignment,
    /// The length of the objects that it carries.
    length: usize,
    reply: BoxFuture<'a, Event<'a>>,
}

struct Receipt {
    holder: Holder,
    signature: Signature,
    /// The holder's boot ID in this peer's liveness view when the receipt arrived.
    live_boot_id: Option<BootId>,
}

/// One call of [`Upload::collect_receipts`].
pub struct ReceiptCollector<'a> {
    block_service: &'a BlockService,
    upload: &'a Upload,
    root: TreeRoot,
    delivery: Delivery<'a>,
    /// The servers that have given a receipt or are expected to.
    placement: Placement,
    /// What the servers of `placement` have been asked for.
    requested: Placement,
    /// The responsive servers that have not answered a request with objects.
    in_transit: BTreeSet<PeerId>,
    /// Servers that are unresponsive or failed recently.
    excluded: BTreeSet<PeerId>,
    /// The servers that are excluded only for a late ping, and have not replied since.
    silent_servers: BTreeSet<PeerId>,
    /// How often a server could not obtain the objects. After a few, no attempt extends the deadline.
    stall_count: usize,
    exclusion_count: usize,
    fragment_progress: FragmentProgress,
    receipts: Vec<Receipt>,
    events: FuturesUnordered<BoxFuture<'a, Event<'a>>>,
    is_eager: bool,
    /// Whether the first servers of `placement` are the acceptors of a fast commit.
    has_voters: bool,
    deadline: MonotonicTime,
    storage_error: Option<StorageError>,
    last_failure: Option<String>,
}

impl<'a> ReceiptCollector<'a> {
    /// Prepares to ask the servers of `streamed_placement`, or the voters, or else the holders of `base`.
    pub fn new(
        upload: &'a Upload,
        tree: &Tree,
        base: Option<&Content>,
        streamed_placement: Option<Placement>,
        objects: Vec<(TreeRoot, Bytes)>,
    ) -> Self {
        let block_service = &*upload.block_service;
        let now = block_service.environment.get_time();
        let sources = Placement::from_holders(base.iter().flat_map(|base| &base.holders));
        let is_small = !objects.is_empty() && !sources.is_striped();
        let delivery = Delivery::new(upload, tree.root, tree.size, objects, sources.clone());
        let voters =
            upload.get_voters(tree.size).filter(|_| *upload.delta_root.lock() != Some(tree.root)).unwrap_or_default();
        let is_eager = is_small && delivery.schedule.is_eager;
        Self {
            block_service,
            upload,
            root: tree.root,
            delivery,
            placement: streamed_placement.unwrap_or(if voters.is_empty() {
                sources
            } else {
                Placement::from_holders(&Content::from_voters(tree.root, voters).holders)
            }),
            has_voters: !voters.is_empty(),
            requested: Placement::default(),
            in_transit: BTreeSet::new(),
            excluded: BTreeSet::new(),
            silent_servers: BTreeSet::new(),
            stall_count: 0,
            exclusion_count: 0,
            fragment_progress: FragmentProgress::default(),
            receipts: Vec::new(),
            events: FuturesUnordered::new(),
            is_eager,
            deadline: now + upload.options.timeout,
            storage_error: None,
            last_failure: None,
        }
    }

    /// Waits until `stream`, which replaces failed servers itself, has delivered its objects. The requests do not wait for
    /// that: they name the chunks among `pending_objects`, and carry the index pages, which every holder needs.
    pub async fn follow_stream(
        &mut self,
        stream: &UploadStream,
        pending_objects: Vec<TreeRoot>,
    ) -> Result<(), ContentError> {
        let (pages, chunks): (Vec<_>, Vec<_>) = pending_objects.iter().copied().partition(|object| object.height > 0);
        let page_ids = Vec::from_iter(pages.iter().map(|page| page.id));
        let pages = self.block_service.read_objects(&page_ids, usize::MAX).await;
        let carried_bytes = (sum_lengths(&pages) * self.placement.assignments.len()) as u64;
        let is_early =
            !pending_objects.is_empty() && carried_bytes <= stream.state.lock().sent_bytes / CARRIED_PAGE_DIVISOR;
        // A server that has begun to drain, or was replaced, still supplies what was streamed to it.
        let add_receivers = |delivery: &mut Delivery| delivery.add_sources(&stream.state.lock().receivers.assignments);
        add_receivers(&mut self.delivery);
        let assignments = if is_early { self.placement.assignments.clone() } else { Vec::new() };
        for (request, assignment) in self.delivery.build_requests(&assignments).into_iter().zip(assignments) {
            let share = chunks.iter().filter(|&&chunk| is_in_share(chunk, assignment.stripes));
            let streamed_ids = share.map(|chunk| chunk.id).collect();
            self.requested.add_stripes(assignment.peer, assignment.stripes);
            self.block_service.record_sent(assignment.peer, &pages);
            self.send_request(assignment, ReceiptRequest { streamed_ids, objects: pages.clone(), ..request });
        }
        self.placement = stream.flush().await?;
        add_receivers(&mut self.delivery);
        self.extend_deadline();
        Ok(())
    }

    /// Returns the first valid set of receipts, replacing servers that fail.
    pub async fn collect(mut self) -> Result<(Content, Vec<Signature>), ContentError> {
        loop {
            if let Some(result) = self.collect_under_roster().await {
                return result;
            }
        }
    }

    /// Returns `None` if the roster changes first, because other servers may then be eligible.
    async fn collect_under_roster(&mut self) -> Option<Result<(Content, Vec<Signature>), ContentError>> {
        let (block_service, tolerance) = (self.block_service, self.get_tolerance());
        let topology = block_service.get_topology();
        if !Senders::Writers.contains(&topology.roster, topology.local_peer) {
            // No server gives it a receipt, but its exports and repeated requests would still count as progress.
            return Some(Err(ContentError::Unavailable("this peer's member has lost the writer role".to_owned())));
        }
        let file_key = self.upload.options.file_key;
        let author = self.upload.options.author.or(Some(topology.local_peer));
        let length = Some(self.delivery.get_length() as u64).filter(|&length| length > 0);
        let planner =
            Planner::new(&topology, file_key, author, &|peer| block_service.get_upload_health(peer, tolerance, length));
        let (is_striped, is_first_round) = (self.placement.is_striped(), self.events.is_empty());
        planner.remove_ineligible(&mut self.placement);
        self.delivery.retain_receivers(&self.placement);
        planner.fill_placement(&mut self.placement, REPLICA_COUNT, is_striped, &self.excluded);
        if self.is_eager && is_first_round {
            planner.add_spares(&mut self.placement, SPARE_COUNT, &self.excluded);
        }
        if self.has_voters && is_first_round && !self.placement.iterate_peers().any(|peer| topology.is_local(peer)) {
            // The writer's site keeps a copy, as after a classic commit.
            planner.add_local_spare(&mut self.placement, &self.excluded);
        }
        if is_first_round && self.excluded.is_empty() && planner.count_missing_servers(&self.placement) > 0 {
            return Some(Err(ContentError::Unavailable(planner.describe_shortage(&self.placement))));
        }
        self.send_requests(self.is_eager && is_first_round);
        loop {
            self.discard_invalid_receipts();
            let signed = Placement::from_holders(self.receipts.iter().map(|receipt| &receipt.holder));
            if planner.count_missing_servers(&signed) == 0 {
                // Readers rely on the chain order to find the holder whose uplink is idle.
                self.receipts.sort_by_cached_key(|receipt| {
                    self.placement.iterate_peers().position(|peer| peer == receipt.holder.peer)
                });
                let (holders, signatures) =
                    self.receipts.iter().map(|receipt| (receipt.holder, receipt.signature)).unzip();
                return Some(Ok((Content { root: self.root, holders }, signatures)));
            }
            if block_service.get_topology().roster.version != topology.roster.version {
                return None;
            }
            planner.fill_placement(&mut self.placement, REPLICA_COUNT, is_striped, &self.excluded);
            if self.is_eager && !self.excluded.is_empty() {
                planner.add_local_spare(&mut self.placement, &self.excluded);
            }
            self.send_requests(false);
            let event = block_service.environment.run_with_timeout(self.get_remaining_time(), self.events.next()).await;
            self.adopt_queue_progress();
            match event {
                Ok(Some(event)) => self.handle_event(event),
                Err(_) if !self.get_remaining_time().is_zero() => {}
                Ok(None) | Err(_) => return Some(Err(self.build_error(planner.describe_shortage(&signed)))),
            }
        }
    }

    /// Drops the receipts of servers that have begun to drain, or have restarted since they signed.
    fn discard_invalid_receipts(&mut self) {
        let (block_service, receipts) = (self.block_service, std::mem::take(&mut self.receipts));
        for receipt in receipts {
            let Holder { peer, boot_id, .. } = receipt.holder;
            // Liveness may lag behind a restart that preceded the receipt.
            let has_restarted = |live_id| live_id != boot_id && Some(live_id) != receipt.live_boot_id;
            if block_service.get_topology().accepts_replicas(peer)
                && !block_service.liveness.get_boot_id(peer).is_some_and(has_restarted)
            {
                self.receipts.push(receipt);
            } else {
                self.placement.remove_peer(peer);
                self.requested.remove_peer(peer);
            }
        }
    }

    fn extend_deadline(&mut self) {
        self.deadline = self.block_service.environment.get_time() + self.upload.options.timeout;
    }

    /// A save that has met more failures than it has spares gets no allowance, so that a site that is cut off fails in time.
    fn is_healthy(&self) -> bool {
        self.exclusion_count <= SPARE_COUNT && !self.fragment_progress.is_link_down
    }

    fn get_remaining_time(&self) -> Duration {
        self.block_service.environment.get_remaining_time(self.deadline + self.get_transit_allowance())
    }

    fn get_transit_allowance(&self) -> Duration {
        let is_in_transit = !self.in_transit.is_empty() || self.delivery.is_exporting();
        if !(is_in_transit && self.is_healthy()) {
            return Duration::ZERO;
        }
        if self.block_service.get_uplink_state().is_busy {
            return TRANSIT_TIMEOUT;
        }
        let transfer_time = Duration::from_secs_f64(self.delivery.get_length() as f64 / SLOWEST_BYTES_PER_SECOND);
        MAX_IDLE_TRANSIT_TIMEOUT.min(MIN_TRANSIT_TIMEOUT + transfer_time)
    }

    fn get_tolerance(&self) -> Tolerance {
        let is_cheap = self.delivery.is_direct() || self.delivery.get_length() <= MAX_HEDGED_EXPORT_BYTES;
        if self.is_eager && is_cheap { Tolerance::Low } else { Tolerance::High }
    }

    fn build_error(&mut self, shortage: String) -> ContentError {
        match (self.storage_error.take(), self.last_failure.take()) {
            (Some(error), _) => ContentError::Storage(error),
            (None, Some(failure)) => ContentError::Unavailable(format!("{shortage}; last failure: {failure}")),
            (None, None) => ContentError::Unavailable(shortage),
        }
    }

    fn handle_event(&mut self, event: Event<'a>) {
        if let Event::Unresponsive(..)
        | Event::Overdue(..)
        | Event::Replied(_, Ok(ReceiptReply::InProgress | ReceiptReply::RelayUnresponsive(_))) = event
        {
            self.block_service.late_receipts.inc();
        }
        match event {
            Event::Replied(assignment, Ok(reply)) => self.handle_reply(assignment, reply),
            Event::Replied(assignment, Err(error)) => self.handle_failure(assignment.peer, error.to_string()),
            Event::Unresponsive(request) => self.handle_silence(request),
            Event::Responsive(request) => self.resume_request(request),
            Event::Overdue(peer, reply) => {
                if self.receipts.iter().all(|receipt| receipt.holder.peer != peer) {
                    self.requested.remove_peer(peer);
                }
                self.events.push(reply);
            }
            Event::Fragment(event) => self.handle_fragment_event(event),
            Event::RetryDue(peer) => {
                self.excluded.remove(&peer);
            }
        }
    }

    /// Replaces the server of `request` until it answers again.
    fn handle_silence(&mut self, mut request: PendingRequest<'a>) {
        let (block_service, peer) = (self.block_service, request.assignment.peer);
        let is_first_cause = !self.excluded.contains(&peer) || self.silent_servers.contains(&peer);
        self.exclude_server(peer);
        self.silent_servers.extend(is_first_cause.then_some(peer));
        self.events.push(Box::pin(async move {
            match select(&mut request.reply, pin!(block_service.wait_until_responsive(peer))).await {
                Either::Left((event, _)) => event,
                Either::Right(_) => Event::Responsive(request),
            }
        }));
    }

    /// Undoes [`Self::handle_silence`]. When this peer's uplink has a queue, all servers are late at once.
    fn resume_request(&mut self, request: PendingRequest<'a>) {
        let Assignment { peer, stripes } = request.assignment;
        if !self.readmit_server(peer) {
            return self.events.push(request.reply);
        }
        self.placement.add_stripes(peer, stripes);
        self.requested.add_stripes(peer, stripes);
        self.in_transit.extend((request.length > 0).then_some(peer));
        self.watch_request(request);
    }

    /// Returns whether `peer`, which has answered, was excluded only for its silence. That then counts as no failure.
    fn readmit_server(&mut self, peer: PeerId) -> bool {
        let was_silent = self.silent_servers.remove(&peer) && self.excluded.remove(&peer);
        self.exclusion_count = self.exclusion_count.saturating_sub(usize::from(was_silent));
        was_silent
    }

    fn handle_reply(&mut self, Assignment { peer, stripes }: Assignment, reply: ReceiptReply) {
        self.readmit_server(peer);
        if self.in_transit.remove(&peer) && self.exclusion_count <= SPARE_COUNT {
            self.extend_deadline();
        }
        match reply {
            ReceiptReply::Signed(holder, signature) if (holder.peer, holder.stripes) == (peer, stripes) => {
                self.delivery.record_receipt(Assignment { peer, stripes });
                self.add_receipt(holder, signature);
            }
            ReceiptReply::Signed(..) => self.handle_failure(peer, format!("peer {peer} signed the wrong receipt")),
            ReceiptReply::InProgress => {
                // Waiting for fragments is no progress. A holder that is fetching fails by itself if it stalls.
                if !self.delivery.is_receiver(peer) && self.stall_count < REPLICA_COUNT {
                    self.extend_deadline();
                }
                self.delivery.record_delay(peer);
                self.excluded.remove(&peer);
                self.requested.remove_peer(peer);
            }
            ReceiptReply::RelayUnresponsive(relay) => {
                // After the first report the relay has been replaced.
                if self.delivery.is_relay(relay) {
                    self.handle_failure(relay, format!("peer {relay} does not answer peer {peer}"));
                }
                self.requested.remove_peer(peer);
            }
            ReceiptReply::StorageFailed(error) => {
                self.storage_error = Some(error);
                self.exclude_server(peer);
            }
            ReceiptReply::Unavailable(reason) => {
                self.stall_count += usize::from(self.block_service.get_topology().accepts_replicas(peer));
                self.handle_failure(peer, format!("peer {peer}: {reason}"));
            }
        }
    }

    /// Keeps one receipt for each server: the one with the most stripes.
    fn add_receipt(&mut self, holder: Holder, signature: Signature) {
        let now = self.block_service.environment.get_time();
        self.block_service.record_receipt(self.upload.options.file_key, self.root, &holder, now);
        let is_covered = |other: &Holder| other.peer == holder.peer && holder.stripes.0 & !other.stripes.0 == 0;
        if !self.receipts.iter().any(|other| is_covered(&other.holder)) {
            self.receipts.retain(|other| other.holder.peer != holder.peer);
            self.receipts.push(Receipt {
                holder,
                signature,
                live_boot_id: self.block_service.liveness.get_boot_id(holder.peer),
            });
        }
        self.excluded.remove(&holder.peer);
        self.placement.add_stripes(holder.peer, holder.stripes);
        self.requested.add_stripes(holder.peer, holder.stripes);
    }

    fn handle_failure(&mut self, peer: PeerId, cause: String) {
        self.last_failure = Some(cause);
        self.exclude_server(peer);
        self.events
            .push(self.block_service.environment.sleep(RETRY_INTERVAL).map(move |()| Event::RetryDue(peer)).boxed());
    }

    fn exclude_server(&mut self, peer: PeerId) {
        // A server that is leaving the drive says nothing about this peer's link.
        self.exclusion_count +=
            usize::from(self.excluded.insert(peer) && self.block_service.get_topology().accepts_replicas(peer));
        self.silent_servers.remove(&peer);
        self.in_transit.remove(&peer);
        self.placement.remove_peer(peer);
        self.requested.remove_peer(peer);
        self.delivery.record_failure(peer);
    }

    /// Asks each server whose assignment is new or has grown.
    fn send_requests(&mut self, pushes_to_sites: bool) {
        let mut assignments = self.placement.assignments.clone();
        assignments.retain(|assignment| self.requested.get_stripes(assignment.peer) != assignment.stripes);
        // The uplink sends one copy at a time. Those with the longest way go first, and the spares last.
        let (topology, required_count) = (
            self.block_service.get_topology(),
            assignments.len().min(if self.has_voters { FAST_QUORUM_SIZE } else { REPLICA_COUNT }),
        );
        assignments[..required_count].sort_by_cached_key(|assignment| topology.is_local(assignment.peer));
        self.delivery.plan_requests(&assignments, pushes_to_sites);
        self.send_fragments();
        if !self.delivery.has_departed() {
            return self.watch_relays();
        }
        self.upload.record_departure();
        assignments.retain(|assignment| self.delivery.is_ready_for(assignment.peer));
        let requests = self.delivery.build_requests(&assignments);
        for (request, assignment) in requests.into_iter().zip(assignments) {
            self.requested.add_stripes(assignment.peer, assignment.stripes);
            self.in_transit.extend((!request.objects.is_empty()).then_some(assignment.peer));
            self.block_service.record_sent(assignment.peer, &request.objects);
            self.send_request(assignment, request);
        }
    }

    /// The call runs in its own task, because a spare must still receive and push the objects after others have won.
    fn start_call<T: Send + 'static>(
        &self,
        peer: PeerId,
        call: impl Future<Output = Result<T, TransportError>> + Send + 'static,
    ) -> BoxFuture<'a, Result<T, TransportError>> {
        let (sender, receiver) = oneshot::channel();
        let mut call = async move { drop(sender.send(call.await)) }.boxed();
        // Tasks start in any order, so the first poll, which queues the request, happens here.
        if (&mut call).now_or_never().is_none() {
            self.block_service.environment.spawn(call);
        }
        let stopped = TransportError::Unreachable { peer, reason: "this peer is stopping".into() };
        receiver.map(|result| result.unwrap_or(Err(stopped))).boxed()
    }

    fn send_request(&mut self, assignment: Assignment, request: ReceiptRequest) {
        let (peer, length) = (assignment.peer, sum_lengths(&request.objects));
        let (caller, timeout) =
            (self.upload.block_service.clone(), self.upload.options.timeout + self.get_transit_allowance());
        let record_acknowledgement = self.delivery.prepare_acknowledgement(assignment);
        let call = async move {
            let result = caller.call_peer(peer, request, timeout).await;
            if matches!(result, Ok(ReceiptReply::Signed(..))) {
                record_acknowledgement();
            }
            result
        };
        let reply = self.start_call(peer, call).map(move |result| Event::Replied(assignment, result)).boxed();
        self.watch_request(PendingRequest { assignment, length, reply });
    }

    /// Makes an event of the reply to `request`, or of the first sign that none will come soon.
    fn watch_request(&mut self, PendingRequest { assignment, length, reply }: PendingRequest<'a>) {
        let (block_service, tolerance, peer) = (self.block_service, self.get_tolerance(), assignment.peer);
        let transfer_time = Duration::from_secs_f64(length as f64 / SLOWEST_BYTES_PER_SECOND);
        let transit = (length > 0).then(|| block_service.memory_budget.upload_progress.track_transit());
        self.events.push(Box::pin(async move {
            let _transit = transit;
            let overdue = pin!(async {
                block_service.environment.sleep(RESEND_DELAY + transfer_time).await;
                block_service.environment.sleep(block_service.get_congestion_delay()).await;
                while block_service.get_uplink_state().is_busy {
                    block_service.environment.sleep(RESEND_DELAY).await;
                }
            });
            match select(reply, select(pin!(block_service.wait_until_unresponsive(peer, tolerance)), overdue)).await {
                Either::Left((event, _)) => event,
                Either::Right((Either::Left(_), reply)) => {
                    Event::Unresponsive(PendingRequest { assignment, length, reply })
                }
                Either::Right((Either::Right(_), reply)) => Event::Overdue(peer, reply),
            }
        }));
    }
}
