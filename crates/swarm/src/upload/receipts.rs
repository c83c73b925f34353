//! Collects receipts until every stripe has a valid set of holders.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use meshdrive_content::{ContentError, Tree};
use meshdrive_core::content::{Content, Holder, REPLICA_COUNT, TreeRoot};
use meshdrive_core::environment::{MonotonicTime, StorageError, TransportError};
use meshdrive_core::ids::{PeerId, Signature};

use super::delivery::Delivery;
use super::{RETRY_INTERVAL, Upload};
use crate::messages::{ReceiptReply, ReceiptRequest};
use crate::monitor::Tolerance;
use crate::policy::placement::{Assignment, Placement, Planner};
use crate::service::Swarm;

/// Extra servers that an eager save asks from the start, so that 2 failures cost no round trip.
const SPARE_COUNT: usize = 2;
/// A writer's saves are eager up to this rate. Above it the writer is importing, and throughput matters more.
const EAGER_SAVES_PER_SECOND: f64 = 100.0;
/// The same limit in bytes.
const EAGER_BYTES_PER_SECOND: f64 = 8e6;
/// A slow site sends more than this to a second carrier only when the first has clearly failed.
const MAX_HEDGED_EXPORT_BYTES: usize = 16 << 10;
/// A server answers soon after a request has arrived. So objects sent to one that only answers pings are in transit,
/// which counts as progress for this long.
const TRANSIT_TIMEOUT: Duration = Duration::from_secs(120);

enum Event<'a> {
    Replied(Assignment, Result<ReceiptReply, TransportError>),
    /// The server does not answer pings. Its request goes on, and counts if it succeeds after all.
    Unresponsive(PeerId, BoxFuture<'a, Event<'a>>),
    RetryDue(PeerId),
}

/// One call of [`Upload::collect_receipts`].
pub struct ReceiptCollector<'a> {
    swarm: &'a Swarm,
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
    /// How often a server could not obtain the objects. After a few, no attempt extends the deadline.
    stall_count: usize,
    exclusion_count: usize,
    receipts: Vec<(Holder, Signature)>,
    events: FuturesUnordered<BoxFuture<'a, Event<'a>>>,
    is_eager: bool,
    deadline: MonotonicTime,
    storage_error: Option<StorageError>,
    last_failure: Option<String>,
}

impl<'a> ReceiptCollector<'a> {
    /// Prepares to ask the servers of `streamed_placement`, or else the holders of `base`.
    pub fn new(
        upload: &'a Upload,
        tree: &Tree,
        base: Option<&Content>,
        streamed_placement: Option<Placement>,
        objects: Vec<(TreeRoot, Bytes)>,
    ) -> Self {
        let swarm = &*upload.swarm;
        let now = swarm.environment.get_time();
        let sources = Placement::from_holders(base.iter().flat_map(|base| &base.holders));
        let is_small = !objects.is_empty() && !sources.is_striped();
        let delivery = Delivery::new(upload, tree.root, tree.size, objects, sources.clone());
        let length = delivery.get_length();
        let cost = Duration::from_secs_f64((length as f64 / EAGER_BYTES_PER_SECOND).max(1.0 / EAGER_SAVES_PER_SECOND));
        Self {
            swarm,
            upload,
            root: tree.root,
            delivery,
            placement: streamed_placement.unwrap_or(sources),
            requested: Placement::default(),
            in_transit: BTreeSet::new(),
            excluded: BTreeSet::new(),
            stall_count: 0,
            exclusion_count: 0,
            receipts: Vec::new(),
            events: FuturesUnordered::new(),
            is_eager: is_small && swarm.eager_save_budget.lock().try_acquire(cost, now),
            deadline: now + upload.options.timeout,
            storage_error: None,
            last_failure: None,
        }
    }

    /// Returns the first valid set of receipts, replacing servers that fail.
    pub async fn collect(mut self) -> Result<(Content, Vec<Signature>), ContentError> {
        let (swarm, tolerance) = (self.swarm, self.get_tolerance());
        let topology = swarm.get_topology();
        let file_key = self.upload.options.file_key;
        let author = self.upload.options.author.or(Some(topology.local_peer));
        let planner = Planner::new(&topology, file_key, author, &|peer| swarm.get_health(peer, tolerance));
        let is_striped = self.placement.is_striped();
        planner.remove_ineligible(&mut self.placement);
        let server_count = REPLICA_COUNT + if self.is_eager { SPARE_COUNT } else { 0 };
        planner.fill_placement(&mut self.placement, server_count, is_striped, &self.excluded);
        if planner.count_missing_servers(&self.placement) > 0 {
            return Err(ContentError::Unavailable(planner.describe_shortage(&self.placement)));
        }
        self.send_requests(self.is_eager);
        loop {
            let signed = Placement::from_holders(self.receipts.iter().map(|(holder, _)| holder));
            if planner.count_missing_servers(&signed) == 0 {
                // Readers rely on the chain order to find the holder whose uplink is idle.
                self.receipts
                    .sort_by_key(|(holder, _)| self.placement.iterate_peers().position(|peer| peer == holder.peer));
                let (holders, signatures) = self.receipts.into_iter().unzip();
                return Ok((Content { root: self.root, holders }, signatures));
            }
            planner.fill_placement(&mut self.placement, REPLICA_COUNT, is_striped, &self.excluded);
            if self.is_eager && !self.excluded.is_empty() {
                planner.add_local_spare(&mut self.placement, &self.excluded);
            }
            self.send_requests(false);
            let timeout = swarm.environment.get_remaining_time(self.deadline + self.get_transit_allowance());
            match swarm.environment.run_with_timeout(timeout, self.events.next()).await {
                Ok(Some(event)) => self.handle_event(event),
                Ok(None) | Err(_) => return Err(self.build_error(planner.describe_shortage(&signed))),
            }
        }
    }

    fn extend_deadline(&mut self) {
        self.deadline = self.swarm.environment.get_time() + self.upload.options.timeout;
    }

    /// A save that has met more failures than it has spares gets no allowance, so that a site that is cut off fails in time.
    fn get_transit_allowance(&self) -> Duration {
        let is_healthy = self.exclusion_count <= SPARE_COUNT;
        if !self.in_transit.is_empty() && is_healthy { TRANSIT_TIMEOUT } else { Duration::ZERO }
    }

    fn get_tolerance(&self) -> Tolerance {
        let topology = self.swarm.get_topology();
        let is_cheap =
            topology.is_well_connected(topology.local_peer) || self.delivery.get_length() <= MAX_HEDGED_EXPORT_BYTES;
        if self.is_eager && is_cheap { Tolerance::Low } else { Tolerance::High }
    }

    fn build_error(self, shortage: String) -> ContentError {
        match (self.storage_error, self.last_failure) {
            (Some(error), _) => ContentError::Storage(error),
            (None, Some(failure)) => ContentError::Unavailable(format!("{shortage}; last failure: {failure}")),
            (None, None) => ContentError::Unavailable(shortage),
        }
    }

    fn handle_event(&mut self, event: Event<'a>) {
        match event {
            Event::Replied(assignment, Ok(reply)) => self.handle_reply(assignment, reply),
            Event::Replied(assignment, Err(error)) => self.handle_failure(assignment.peer, error.to_string()),
            Event::Unresponsive(peer, reply) => {
                self.exclude_server(peer);
                self.events.push(reply);
            }
            Event::RetryDue(peer) => {
                self.excluded.remove(&peer);
            }
        }
    }

    fn handle_reply(&mut self, Assignment { peer, stripes }: Assignment, reply: ReceiptReply) {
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
                // Waiting for the carrier is no progress. A holder that is fetching fails by itself if it stalls.
                if !self.delivery.is_awaiting_push(peer) && self.stall_count < REPLICA_COUNT {
                    self.extend_deadline();
                }
                self.delivery.record_arrival(peer);
                self.excluded.remove(&peer);
                self.requested.remove_peer(peer);
            }
            ReceiptReply::CarrierUnresponsive(carrier) => {
                // Later reports are stale: their senders have been asked again.
                if self.delivery.is_carrier(carrier) {
                    self.handle_failure(carrier, format!("peer {carrier} does not answer peer {peer}"));
                }
            }
            ReceiptReply::StorageFailed(error) => {
                self.storage_error = Some(error);
                self.exclude_server(peer);
            }
            ReceiptReply::Unavailable(reason) => {
                self.stall_count += 1;
                self.handle_failure(peer, format!("peer {peer}: {reason}"));
            }
        }
    }

    /// Keeps one receipt for each server: the one with the most stripes.
    fn add_receipt(&mut self, holder: Holder, signature: Signature) {
        let is_covered = |other: &Holder| other.peer == holder.peer && holder.stripes.0 & !other.stripes.0 == 0;
        if !self.receipts.iter().any(|(other, _)| is_covered(other)) {
            self.receipts.retain(|(other, _)| other.peer != holder.peer);
            self.receipts.push((holder, signature));
        }
        self.excluded.remove(&holder.peer);
        self.placement.add_stripes(holder.peer, holder.stripes);
        self.requested.add_stripes(holder.peer, holder.stripes);
    }

    fn handle_failure(&mut self, peer: PeerId, cause: String) {
        self.last_failure = Some(cause);
        self.exclude_server(peer);
        self.events.push(self.swarm.environment.sleep(RETRY_INTERVAL).map(move |()| Event::RetryDue(peer)).boxed());
    }

    fn exclude_server(&mut self, peer: PeerId) {
        self.exclusion_count += usize::from(self.excluded.insert(peer));
        self.in_transit.remove(&peer);
        self.placement.remove_peer(peer);
        self.requested.remove_peer(peer);
        // Those that waited for a failed carrier are asked again, and one of them becomes the carrier.
        self.delivery.record_failure(peer).into_iter().for_each(|receiver| self.requested.remove_peer(receiver));
    }

    /// Asks each server whose assignment is new or has grown.
    fn send_requests(&mut self, pushes_to_sites: bool) {
        let mut assignments = self.placement.assignments.clone();
        assignments.retain(|assignment| self.requested.get_stripes(assignment.peer) != assignment.stripes);
        assignments.retain(|assignment| self.delivery.is_ready_for(assignment.peer));
        // The uplink sends one copy at a time. Those with the longest way go first, and the spares last.
        let (topology, required_count) = (self.swarm.get_topology(), assignments.len().min(REPLICA_COUNT));
        assignments[..required_count].sort_by_key(|assignment| topology.is_local(assignment.peer));
        for (request, assignment) in
            self.delivery.build_requests(&assignments, pushes_to_sites).into_iter().zip(assignments)
        {
            self.requested.add_stripes(assignment.peer, assignment.stripes);
            self.in_transit.extend((!request.objects.is_empty()).then_some(assignment.peer));
            self.swarm.record_sent(assignment.peer, &request.objects);
            self.send_request(assignment, request);
        }
    }

    /// The call runs in its own task, because a spare must still receive and push the objects after others have won.
    fn send_request(&mut self, assignment: Assignment, request: ReceiptRequest) {
        let (swarm, tolerance, timeout) =
            (self.swarm, self.get_tolerance(), self.upload.options.timeout + self.get_transit_allowance());
        let (caller, (sender, receiver)) = (self.upload.swarm.clone(), oneshot::channel());
        let mut call =
            async move { drop(sender.send(caller.call_peer(assignment.peer, request, timeout).await)) }.boxed();
        // Tasks start in any order, so the first poll, which queues the request, happens here.
        if (&mut call).now_or_never().is_none() {
            swarm.environment.spawn(call);
        }
        let stopped = TransportError::Unreachable { peer: assignment.peer, reason: "this peer is stopping".into() };
        let reply = receiver.map(move |result| Event::Replied(assignment, result.unwrap_or(Err(stopped)))).boxed();
        self.events.push(Box::pin(async move {
            match select(reply, pin!(swarm.wait_until_unresponsive(assignment.peer, tolerance))).await {
                Either::Left((event, _)) => event,
                Either::Right(((), reply)) => Event::Unresponsive(assignment.peer, reply),
            }
        }));
    }
}
