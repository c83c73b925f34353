//! How the objects of an inline upload travel with its requests for receipts.
//!
//! From a well-connected site each request carries them. From a slow site only one remote server, the *carrier*,
//! receives them, and it pushes them to the other holders.

use std::collections::HashSet;

use bytes::Bytes;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{ObjectId, PeerId};

use super::Upload;
use crate::messages::{PushPlan, ReceiptRequest};
use crate::metrics::sum_lengths;
use crate::monitor::Tolerance;
use crate::policy::MAX_MESSAGE_BYTES;
use crate::policy::broadcast::{BroadcastPlan, PushEdge, select_subtree};
use crate::policy::placement::{Assignment, Placement, is_in_share};
use crate::policy::sources::Origin;

/// Between sites that are closer than this, a push to all of them costs more than the round trip that it saves.
const MIN_PUSH_ROUND_TRIP_TIME: std::time::Duration = std::time::Duration::from_millis(5);

/// What earlier attempts of one upload have delivered, and a later one need not send again.
#[derive(Default)]
pub struct DeliveryLog {
    acknowledged: HashSet<(PeerId, ObjectId)>,
    /// The objects that a carrier has acknowledged.
    exported_ids: HashSet<ObjectId>,
    holders: Placement,
}

/// A carrier that has not answered yet.
struct Carrier {
    server: PeerId,
    /// The holders that wait for its push.
    receivers: Vec<PeerId>,
}

/// Builds the requests for the receipts of one tree.
pub struct Delivery<'a> {
    upload: &'a Upload,
    root: TreeRoot,
    /// The new objects, or none if the upload is streamed.
    objects: Vec<(TreeRoot, Bytes)>,
    /// Every server that may have some of the tree's objects.
    sources: Placement,
    carrier: Option<Carrier>,
    completes_tree: bool,
}

impl<'a> Delivery<'a> {
    /// `sources` are the holders of the base version, and `file_size` is the plaintext length of the whole tree.
    pub fn new(
        upload: &'a Upload,
        root: TreeRoot,
        file_size: u64,
        objects: Vec<(TreeRoot, Bytes)>,
        mut sources: Placement,
    ) -> Self {
        let completes_tree = !sources.assignments.is_empty() && file_size <= MAX_MESSAGE_BYTES as u64;
        for assignment in &upload.deliveries.lock().holders.assignments {
            sources.add_stripes(assignment.peer, assignment.stripes);
        }
        Self { upload, root, objects, sources, carrier: None, completes_tree }
    }

    /// Returns the length of the new objects.
    pub fn get_length(&self) -> usize {
        sum_lengths(self.objects.iter().map(|(_, bytes)| bytes))
    }

    /// Records that the server of `assignment` has its share.
    pub fn record_receipt(&mut self, Assignment { peer, stripes }: Assignment) {
        self.record_arrival(peer);
        self.carrier.iter_mut().for_each(|carrier| carrier.receivers.retain(|&receiver| receiver != peer));
        let share = self.objects.iter().filter(|(object, _)| is_in_share(*object, stripes));
        let mut log = self.upload.deliveries.lock();
        log.holders.add_stripes(peer, stripes);
        log.acknowledged.extend(share.map(|(object, _)| (peer, object.id)));
    }

    /// Records that `peer` has received its request. If it is the carrier, the export is complete.
    pub fn record_arrival(&mut self, peer: PeerId) {
        if self.carrier.take_if(|carrier| carrier.server == peer).is_some() {
            self.upload.deliveries.lock().exported_ids.extend(self.objects.iter().map(|(object, _)| object.id));
        }
    }

    /// Records that `peer` failed, and returns the servers that were waiting for its push.
    pub fn record_failure(&mut self, peer: PeerId) -> Vec<PeerId> {
        self.carrier.take_if(|carrier| carrier.server == peer).map(|carrier| carrier.receivers).unwrap_or_default()
    }

    /// Returns whether the objects are on their way to `peer` as the carrier.
    pub fn is_carrier(&self, peer: PeerId) -> bool {
        self.carrier.as_ref().is_some_and(|carrier| carrier.server == peer)
    }

    /// Returns whether `peer` waits for the carrier.
    pub fn is_awaiting_push(&self, peer: PeerId) -> bool {
        self.carrier.as_ref().is_some_and(|carrier| carrier.receivers.contains(&peer))
    }

    /// Returns whether `peer` can be asked now. During an export, a new remote holder would fetch a second copy.
    pub fn is_ready_for(&self, peer: PeerId) -> bool {
        self.carrier.is_none() || self.is_awaiting_push(peer) || self.upload.swarm.get_topology().is_local(peer)
    }

    /// Returns a request for each of `assignments`, to be sent in that order. With `pushes_to_sites`, their servers
    /// also pass the objects on to every well-connected site.
    pub fn build_requests(&mut self, assignments: &[Assignment], pushes_to_sites: bool) -> Vec<ReceiptRequest> {
        assignments.iter().for_each(|assignment| self.sources.add_stripes(assignment.peer, assignment.stripes));
        let edges = self.plan_push(assignments, pushes_to_sites);
        assignments.iter().map(|&assignment| self.build_request(assignment, &edges)).collect()
    }

    fn plan_push(&mut self, assignments: &[Assignment], pushes_to_sites: bool) -> Vec<PushEdge> {
        let (swarm, topology) = (&self.upload.swarm, self.upload.swarm.get_topology());
        let lacking = assignments.iter().filter(|&&assignment| !self.list_undelivered(assignment).is_empty());
        let servers: Vec<PeerId> = lacking.map(|assignment| assignment.peer).collect();
        let remote: Vec<PeerId> = servers.iter().copied().filter(|&server| !topology.is_local(server)).collect();
        let mut plan = BroadcastPlan::new(&topology, self.get_length());
        if topology.is_well_connected(topology.local_peer) {
            servers.iter().for_each(|&server| plan.add_seed(server));
        } else if self.carrier.is_none()
            && !self.list_unexported().is_empty()
            && let Some(&server) = remote.iter().min_by_key(|&&server| !topology.is_well_connected(server))
        {
            let receivers: Vec<PeerId> = remote.iter().copied().filter(|&receiver| receiver != server).collect();
            plan.add_seed(server);
            receivers.iter().for_each(|&receiver| plan.add_receiver(receiver, Priority::Interactive));
            self.carrier = Some(Carrier { server, receivers });
        }
        if pushes_to_sites && remote.iter().any(|&server| swarm.get_round_trip_time(server) >= MIN_PUSH_ROUND_TRIP_TIME)
        {
            plan.add_gateways(self.upload.options.file_key, &|server| swarm.get_health(server, Tolerance::Low));
        }
        plan.into_edges()
    }

    fn build_request(&self, assignment: Assignment, edges: &[PushEdge]) -> ReceiptRequest {
        let (Assignment { peer, stripes }, topology) = (assignment, self.upload.swarm.get_topology());
        let (file_key, root, sources) = (self.upload.options.file_key, self.root, self.sources.clone());
        let (mut objects, mut awaited) = (Vec::new(), None);
        if topology.is_local(peer) || topology.is_well_connected(topology.local_peer) {
            objects.extend(self.list_undelivered(assignment).into_iter().map(|(_, bytes)| bytes));
        } else if self.is_carrier(peer) {
            objects.extend(self.list_unexported().into_iter().map(|(_, bytes)| bytes));
        } else if let Some(carrier) = self.carrier.as_ref().filter(|carrier| carrier.receivers.contains(&peer)) {
            awaited = Some((carrier.server, self.list_unexported().into_iter().map(|(object, _)| object.id).collect()));
        }
        let push = (!edges.is_empty() && !objects.is_empty()).then(|| PushPlan {
            origin: Origin { file_key, root: Some(root), placement: sources.clone(), writer: None },
            completes_tree: self.completes_tree,
            edges: select_subtree(edges, peer),
        });
        ReceiptRequest { file_key, root, stripes, sources, awaited, push, objects }
    }

    fn list_unexported(&self) -> Vec<(TreeRoot, Bytes)> {
        let exported_ids = &self.upload.deliveries.lock().exported_ids;
        self.objects.iter().filter(|(object, _)| !exported_ids.contains(&object.id)).cloned().collect()
    }

    fn list_undelivered(&self, Assignment { peer, stripes }: Assignment) -> Vec<(TreeRoot, Bytes)> {
        let delivered = &self.upload.deliveries.lock().acknowledged;
        let is_needed = |object: TreeRoot| is_in_share(object, stripes) && !delivered.contains(&(peer, object.id));
        self.objects.iter().filter(|(object, _)| is_needed(*object)).cloned().collect()
    }
}
