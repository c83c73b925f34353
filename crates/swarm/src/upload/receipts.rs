//! Collects receipts until every stripe has a valid set of holders.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use meshdrive_content::ContentError;
use meshdrive_core::content::{Content, Holder, REPLICA_COUNT, TreeRoot};
use meshdrive_core::environment::{MonotonicTime, StorageError, TransportError};
use meshdrive_core::ids::{PeerId, Signature};

use super::{RETRY_INTERVAL, Upload};
use crate::messages::{PushEdge, ReceiptReply, ReceiptRequest};
use crate::metrics::sum_lengths;
use crate::monitor::Tolerance;
use crate::policy::placement::{Assignment, Placement, Planner, is_in_share};
use crate::service::Swarm;

/// Extra servers that an eager save asks from the start, so that 2 failures cost no round trip.
const SPARE_COUNT: usize = 2;
/// A writer's saves are eager up to this rate. Above it the writer is importing, and throughput matters more.
const EAGER_SAVES_PER_SECOND: f64 = 100.0;
/// The same limit in bytes.
const EAGER_BYTES_PER_SECOND: f64 = 8e6;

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
    /// The new objects of an inline upload.
    objects: Vec<(TreeRoot, Bytes)>,
    /// Every server that may have some of the objects.
    sources: Placement,
    /// The servers that have given a receipt or are expected to.
    placement: Placement,
    /// What the servers of `placement` have been asked for.
    requested: Placement,
    /// Servers that are unresponsive or failed recently.
    excluded: BTreeSet<PeerId>,
    /// At a slow site: the one remote server that receives the objects, and those to which it pushes them.
    carrier: Option<(PeerId, Vec<PeerId>)>,
    /// How often a server could not obtain the objects. After a few, no attempt extends the deadline.
    stall_count: usize,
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
        root: TreeRoot,
        base: Option<&Content>,
        streamed_placement: Option<Placement>,
        objects: Vec<(TreeRoot, Bytes)>,
    ) -> Self {
        let swarm = &*upload.swarm;
        let now = swarm.environment.get_time();
        let sources = Placement::from_holders(base.iter().flat_map(|base| &base.holders));
        let length = sum_lengths(objects.iter().map(|(_, bytes)| bytes));
        let cost = Duration::from_secs_f64((length as f64 / EAGER_BYTES_PER_SECOND).max(1.0 / EAGER_SAVES_PER_SECOND));
        let is_small = !objects.is_empty() && !sources.is_striped();
        Self {
            swarm,
            upload,
            root,
            objects,
            placement: streamed_placement.unwrap_or_else(|| sources.clone()),
            sources,
            requested: Placement::default(),
            excluded: BTreeSet::new(),
            carrier: None,
            stall_count: 0,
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
        let planner =
            Planner::new(&topology, file_key, Some(topology.local_peer), &|peer| swarm.get_health(peer, tolerance));
        let is_striped = self.placement.is_striped();
        planner.remove_ineligible(&mut self.placement);
        let server_count = REPLICA_COUNT + if self.is_eager { SPARE_COUNT } else { 0 };
        planner.fill_placement(&mut self.placement, server_count, is_striped, &self.excluded);
        if planner.count_missing_servers(&self.placement) > 0 {
            return Err(ContentError::Unavailable(planner.describe_shortage(&self.placement)));
        }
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
            self.send_requests();
            let timeout = swarm.environment.get_remaining_time(self.deadline);
            match swarm.environment.run_with_timeout(timeout, self.events.next()).await {
                Ok(Some(event)) => self.handle_event(event),
                Ok(None) | Err(_) => return Err(self.build_error(planner.describe_shortage(&signed))),
            }
        }
    }

    fn get_tolerance(&self) -> Tolerance {
        if self.is_eager { Tolerance::Low } else { Tolerance::High }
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
        match reply {
            ReceiptReply::Signed(holder, signature) if (holder.peer, holder.stripes) == (peer, stripes) => {
                let share = self.objects.iter().filter(|(object, _)| is_in_share(*object, stripes));
                self.upload.delivered.lock().extend(share.map(|(object, _)| (peer, object.id)));
                self.add_receipt(holder, signature);
            }
            ReceiptReply::Signed(..) => self.handle_failure(peer, format!("peer {peer} signed the wrong receipt")),
            ReceiptReply::InProgress => {
                // Waiting for the carrier is no progress. A holder that is fetching fails by itself if it stalls.
                if !self.is_awaiting_push(peer) && self.stall_count < REPLICA_COUNT {
                    self.deadline = self.swarm.environment.get_time() + self.upload.options.timeout;
                }
                self.excluded.remove(&peer);
                self.requested.remove_peer(peer);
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
        self.excluded.insert(peer);
        self.placement.remove_peer(peer);
        self.requested.remove_peer(peer);
        if let Some((_, receivers)) = self.carrier.take_if(|(carrier, _)| *carrier == peer) {
            // They are asked again, and the first of them becomes the carrier.
            for receiver in receivers {
                if !self.has_receipt(receiver) {
                    self.requested.remove_peer(receiver);
                }
            }
        }
    }

    fn has_receipt(&self, peer: PeerId) -> bool {
        self.receipts.iter().any(|(holder, _)| holder.peer == peer)
    }

    fn is_awaiting_push(&self, peer: PeerId) -> bool {
        self.carrier
            .as_ref()
            .is_some_and(|(carrier, receivers)| receivers.contains(&peer) && !self.has_receipt(*carrier))
    }

    /// Asks each server whose assignment is new or has grown.
    fn send_requests(&mut self) {
        let mut assignments = self.placement.assignments.clone();
        assignments.retain(|assignment| self.requested.get_stripes(assignment.peer) != assignment.stripes);
        for assignment in &assignments {
            self.sources.add_stripes(assignment.peer, assignment.stripes);
            self.requested.add_stripes(assignment.peer, assignment.stripes);
        }
        // The uplink sends one copy at a time. Those with the longest way go first, and the spares last.
        let (topology, required_count) = (self.swarm.get_topology(), assignments.len().min(REPLICA_COUNT));
        assignments[..required_count].sort_by_key(|assignment| topology.is_local(assignment.peer));
        for assignment in assignments {
            let request = self.build_request(assignment);
            self.swarm.record_sent(assignment.peer, &request.objects);
            let (swarm, tolerance) = (self.swarm, self.get_tolerance());
            let reply = swarm.call_peer(assignment.peer, request, self.upload.options.timeout);
            let reply = reply.map(move |result| Event::Replied(assignment, result)).boxed();
            self.events.push(Box::pin(async move {
                match select(reply, pin!(swarm.wait_until_unresponsive(assignment.peer, tolerance))).await {
                    Either::Left((event, _)) => event,
                    Either::Right(((), reply)) => Event::Unresponsive(assignment.peer, reply),
                }
            }));
        }
    }

    fn build_request(&mut self, Assignment { peer, stripes }: Assignment) -> ReceiptRequest {
        let mut request = ReceiptRequest {
            file_key: self.upload.options.file_key,
            root: self.root,
            stripes,
            sources: self.sources.clone(),
            awaited_ids: Vec::new(),
            push_edges: Vec::new(),
            objects: Vec::new(),
        };
        let topology = self.swarm.get_topology();
        let delivered = self.upload.delivered.lock();
        let is_needed = |object: TreeRoot| is_in_share(object, stripes) && !delivered.contains(&(peer, object.id));
        let needed = self.objects.iter().filter(|(object, _)| is_needed(*object));
        if topology.is_local(peer) || topology.is_well_connected(topology.local_peer) || needed.clone().count() == 0 {
            request.objects = needed.map(|(_, bytes)| bytes.clone()).collect();
        } else if self.carrier.is_none() {
            let mut receivers: Vec<PeerId> = self.placement.iterate_peers().collect();
            receivers.retain(|&other| other != peer && !topology.is_local(other) && !self.has_receipt(other));
            request.push_edges = receivers.iter().map(|&receiver| PushEdge { sender: peer, receiver }).collect();
            request.objects = self.objects.iter().map(|(_, bytes)| bytes.clone()).collect();
            self.carrier = Some((peer, receivers));
        } else if self.is_awaiting_push(peer) {
            request.awaited_ids = needed.map(|(object, _)| object.id).collect();
        }
        request
    }
}
