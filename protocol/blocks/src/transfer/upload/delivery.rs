//! How the objects of an inline upload travel with its requests for receipts.
//!
//! If the uplink has the capacity, each request carries them. Otherwise one copy leaves the site, as an [`Export`].

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::{Priority, UplinkState};
use meshdrive_core::ids::{ObjectId, PeerId};
use meshdrive_core::topology::Health;

use super::export::{Export, FragmentState};
use super::schedule::{MIN_WAN_ROUND_TRIP_TIME, Schedule};
use super::{Upload, UploadOptions};
use crate::transfer::messages::{AwaitedExport, FragmentPush, MAX_RELAY_COUNT, PushPlan, ReceiptRequest};
use crate::transfer::metrics::sum_lengths;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::MAX_MESSAGE_BYTES;
use crate::transfer::policy::broadcast::{BroadcastPlan, MAX_WHOLE_PUSH_BYTES, PushEdge, select_subtree};
use crate::transfer::policy::placement::{Assignment, Placement, is_in_share};
use crate::transfer::policy::sources::Origin;

/// Three more copies that each take this long cost as much time as the extra hop of an export.
const MAX_DIRECT_COPY_TIME: Duration = Duration::from_millis(10);
/// The same at a slow site, whose bytes may be metered.
const MAX_SLOW_DIRECT_COPY_TIME: Duration = Duration::from_millis(2);
/// Up to this duration the receivers report a silent relay early. A false report would repeat too much of a longer export.
const MAX_WATCHED_EXPORT_TIME: Duration = Duration::from_millis(250);
/// Objects of this length add little to a request, so an export would save nothing.
const MAX_NEGLIGIBLE_BYTES: usize = 512;
/// The writer's site starts pushes only if a copy for every site takes less than this.
const MAX_LOCAL_PUSH_TIME: Duration = Duration::from_millis(10);

/// What earlier attempts of one upload have delivered, and a later one need not send again.
#[derive(Default)]
pub struct DeliveryLog {
    acknowledged: HashSet<(PeerId, ObjectId)>,
    /// The objects of complete exports.
    exported_ids: HashSet<ObjectId>,
    holders: Placement,
}

/// Builds the requests for the receipts of one tree.
pub struct Delivery<'a> {
    upload: &'a Upload,
    root: TreeRoot,
    /// The new objects, or none if the upload is streamed.
    objects: Vec<(TreeRoot, Bytes)>,
    /// Every server that may have some of the tree's objects.
    sources: Placement,
    uplink: UplinkState,
    pub schedule: Schedule,
    pub export: Option<Export>,
    /// The planned push, until the first requests have taken it along.
    edges: Option<Vec<PushEdge>>,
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
        Self {
            upload,
            root,
            objects,
            sources,
            uplink: upload.block_service.get_uplink_state(),
            schedule: upload.get_schedule(),
            export: None,
            edges: None,
            completes_tree,
        }
    }

    /// Names the servers of `assignments` to later holders as sources of the objects.
    pub fn add_sources(&mut self, assignments: &[Assignment]) {
        assignments.iter().for_each(|assignment| self.sources.add_stripes(assignment.peer, assignment.stripes));
    }

    /// Returns the length of the new objects.
    pub fn get_length(&self) -> usize {
        sum_lengths(self.objects.iter().map(|(_, bytes)| bytes))
    }

    /// Returns whether each remote holder gets its own copy from this peer.
    pub fn is_direct(&self) -> bool {
        let (topology, length) = (self.upload.block_service.get_topology(), self.get_length());
        let is_well_connected = topology.is_well_connected(topology.local_peer);
        let max_time = if is_well_connected { MAX_DIRECT_COPY_TIME } else { MAX_SLOW_DIRECT_COPY_TIME };
        let has_capacity =
            !self.schedule.is_import && !self.uplink.is_busy && self.uplink.compute_transfer_time(length) <= max_time;
        has_capacity || (length <= MAX_NEGLIGIBLE_BYTES && !self.schedule.queue.is_backlogged)
    }

    /// Returns a function that records that the server of `assignment` has the new objects of its share. A spare's
    /// receipt arrives after the collection has ended.
    pub fn prepare_acknowledgement(&self, Assignment { peer, stripes }: Assignment) -> impl FnOnce() + use<> {
        let share = self.objects.iter().filter(|(object, _)| is_in_share(*object, stripes));
        let (keys, log) = (Vec::from_iter(share.map(|(object, _)| (peer, object.id))), self.upload.deliveries.clone());
        move || log.lock().acknowledged.extend(keys)
    }

    /// Records that the server of `assignment` has its share.
    pub fn record_receipt(&mut self, Assignment { peer, stripes }: Assignment) {
        let mut log = self.upload.deliveries.lock();
        log.holders.add_stripes(peer, stripes);
        // A receiver's receipt may overtake the acknowledgements of the fragments.
        if self.export.take_if(|export| export.receivers.contains(&peer)).is_some() {
            log.exported_ids.extend(self.objects.iter().map(|(object, _)| object.id));
        }
    }

    /// Records that `peer` is still working on its receipt. If the export is complete, it fetches what it lacks.
    pub fn record_delay(&mut self, peer: PeerId) {
        if self.export.take_if(|export| export.is_complete() && export.receivers.contains(&peer)).is_some() {
            self.upload.deliveries.lock().exported_ids.extend(self.objects.iter().map(|(object, _)| object.id));
        }
    }

    /// Records that `peer` failed. The other receivers relay its fragments, and without any the export is abandoned.
    pub fn record_failure(&mut self, peer: PeerId) {
        let Some(mut export) = self.export.take() else { return };
        export.receivers.retain(|&receiver| receiver != peer);
        if !export.receivers.is_empty() {
            export.replace_relay(peer, &self.choose_relays(&export.receivers));
            self.export = Some(export);
        }
    }

    /// Takes the servers that have left `placement` out of the export, which would otherwise wait for their receipts.
    pub fn retain_receivers(&mut self, placement: &Placement) {
        let receivers = self.export.iter().flat_map(|export| export.receivers.iter().copied());
        let former_receivers: Vec<_> = receivers.filter(|&peer| placement.get_stripes(peer).0 == 0).collect();
        former_receivers.into_iter().for_each(|peer| self.record_failure(peer));
    }

    /// Returns whether `peer` relays fragments that the holders may still wait for.
    pub fn is_relay(&self, peer: PeerId) -> bool {
        self.export.as_ref().is_some_and(|export| export.list_relays().contains(&peer))
    }

    /// Returns whether fragments are on their way to the relays.
    pub fn is_exporting(&self) -> bool {
        self.export.as_ref().is_some_and(|export| !export.is_complete())
    }

    /// Returns whether `peer` waits for fragments.
    pub fn is_receiver(&self, peer: PeerId) -> bool {
        self.export.as_ref().is_some_and(|export| export.receivers.contains(&peer))
    }

    /// Returns whether the export, if there is one, is so far on its way that requests for receipts may follow it.
    pub fn has_departed(&self) -> bool {
        let awaits_acknowledgements = self.schedule.awaits_acknowledgements();
        let state = if awaits_acknowledgements { FragmentState::Acknowledged } else { FragmentState::Sent };
        self.export.as_ref().is_none_or(|export| export.has_reached(state))
    }

    /// Returns whether `peer` can be asked now. During an export, a new remote holder would fetch a second copy.
    ///
    /// Behind a slow uplink, a holder of this site waits until the export has arrived. Its vote would otherwise stand
    /// alone for so long that the slot is completed, and the others would fetch from it. Its receipt is still in time.
    pub fn is_ready_for(&self, peer: PeerId) -> bool {
        let (Some(export), topology) = (&self.export, self.upload.block_service.get_topology()) else { return true };
        let is_fast = topology.is_well_connected(topology.local_peer) && !self.schedule.queue.is_paced;
        export.receivers.contains(&peer) || (topology.is_local(peer) && (is_fast || export.is_complete()))
    }

    /// Begins an export if the servers of `assignments` need one. With `pushes_to_sites`, they will also pass the
    /// objects on to every well-connected site.
    pub fn plan_requests(&mut self, assignments: &[Assignment], pushes_to_sites: bool) {
        self.add_sources(assignments);
        let topology = self.upload.block_service.get_topology();
        let lacking = assignments.iter().filter(|&&assignment| !self.list_undelivered(assignment).is_empty());
        let (local, remote): (Vec<_>, Vec<_>) =
            lacking.map(|assignment| assignment.peer).partition(|&server| topology.is_local(server));
        if self.export.is_none() && !self.is_direct() {
            self.export = self.begin_export(&remote);
        }
        if !pushes_to_sites {
            return;
        }
        let mut edges = self.plan_push(&local, &remote);
        let (length, plan, block_service) =
            (self.get_length(), self.build_push_plan(Vec::new()), &self.upload.block_service);
        if let Some((export, edges)) = self.export.as_mut().zip(edges.as_mut()) {
            if length > MAX_WHOLE_PUSH_BYTES {
                let receivers = edges.drain(..).map(|edge| edge.receiver);
                let gateways: Vec<_> = receivers
                    .filter(|&server| !block_service.is_too_slow_for_push(server, length))
                    .take(MAX_RELAY_COUNT)
                    .collect();
                export.push = (!gateways.is_empty()).then_some(FragmentPush { gateways, plan });
            }
            export.edges = Some(edges.clone());
        }
        self.edges = edges;
    }

    /// Returns a request for each of `assignments`, which [`Self::plan_requests`] has seen.
    pub fn build_requests(&mut self, assignments: &[Assignment]) -> Vec<ReceiptRequest> {
        let edges = self.edges.take();
        assignments.iter().map(|&assignment| self.build_request(assignment, edges.as_deref())).collect()
    }

    fn begin_export(&self, receivers: &[PeerId]) -> Option<Export> {
        let exported_ids = &self.upload.deliveries.lock().exported_ids;
        let unexported = self.objects.iter().filter(|(object, _)| !exported_ids.contains(&object.id));
        let objects: Vec<Bytes> = unexported.map(|(_, bytes)| bytes.clone()).collect();
        (!objects.is_empty() && !receivers.is_empty()).then(|| {
            let id = self.upload.block_service.environment.generate_u64();
            let max_length = self.upload.block_service.get_max_fragment_length();
            let mut export = Export::new(id, &objects, max_length, &self.choose_relays(receivers), receivers.to_vec());
            if self.schedule.queue.is_backlogged {
                export.priority = Priority::Bulk;
            }
            export
        })
    }

    /// Returns the best of `receivers`, which is not empty. One of them keeps up with a slow site, and fails less often.
    fn choose_relays(&self, receivers: &[PeerId]) -> Vec<PeerId> {
        let (block_service, topology) = (&self.upload.block_service, self.upload.block_service.get_topology());
        let own_rate = self.uplink.bytes_per_second;
        let get_rate = |server| {
            block_service.environment.transport.get_site_link_rate(server).map_or(own_rate, |rate| rate.min(own_rate))
        };
        let best_rate = receivers.iter().map(|&server| get_rate(server)).max().unwrap_or(own_rate);
        // Every holder waits for the slowest relay.
        let is_slow = |server| !topology.is_well_connected(server) || get_rate(server) < best_rate / 2;
        let rank_server = |server| (block_service.get_health(server, Tolerance::Low), is_slow(server));
        let mut relays = receivers.to_vec();
        relays.sort_by_cached_key(|&server| rank_server(server));
        let good_count =
            relays.iter().take_while(|&&server| rank_server(server) == (Health::Responsive, false)).count();
        relays.truncate(if topology.is_well_connected(topology.local_peer) { good_count.max(1) } else { 1 });
        relays
    }

    /// Plans the push from the holders at this site, `local`, and those at other sites, `remote`.
    fn plan_push(&self, local: &[PeerId], remote: &[PeerId]) -> Option<Vec<PushEdge>> {
        let (block_service, topology) = (&self.upload.block_service, self.upload.block_service.get_topology());
        if self.schedule.is_local && block_service.get_wan_round_trip_time() >= Some(MIN_WAN_ROUND_TRIP_TIME) {
            return block_service.plan_home_push(self.upload.options.file_key, local, self.get_length());
        }
        if remote.iter().all(|&server| block_service.get_round_trip_time(server) < MIN_WAN_ROUND_TRIP_TIME) {
            return None;
        }
        let mut plan = BroadcastPlan::new(&topology, self.get_length());
        let relays = self.export.as_ref().map(Export::list_relays);
        for &server in remote {
            match &relays {
                _ if block_service.is_too_slow_for_push(server, self.get_length()) => plan.add_leaf(server),
                Some(relays) => plan.add_relayed_seed(server, *relays != [server]),
                None => plan.add_seed(server),
            }
        }
        let broadcast_time = self.uplink.compute_transfer_time(self.get_length() * topology.roster.sites.len());
        let may_send = !self.uplink.is_busy && !self.schedule.is_import && broadcast_time <= MAX_LOCAL_PUSH_TIME;
        local.iter().for_each(|&server| if may_send { plan.add_seed(server) } else { plan.add_leaf(server) });
        let UploadOptions { file_key, voters, .. } = &self.upload.options;
        plan.add_gateways(*file_key, voters, &|server| block_service.get_health(server, Tolerance::Low));
        Some(plan.into_edges())
    }

    fn build_push_plan(&self, edges: Vec<PushEdge>) -> PushPlan {
        let (file_key, placement) = (self.upload.options.file_key, self.sources.clone());
        let origin = Origin { file_key, root: Some(self.root), placement, writer: None };
        PushPlan { origin, completes_tree: self.completes_tree, edges }
    }

    fn build_request(&self, assignment: Assignment, edges: Option<&[PushEdge]>) -> ReceiptRequest {
        let (Assignment { peer, stripes }, topology) = (assignment, self.upload.block_service.get_topology());
        let (file_key, root, sources) = (self.upload.options.file_key, self.root, self.sources.clone());
        let export = self.export.as_ref().filter(|export| export.receivers.contains(&peer));
        let (awaited, edges) =
            (export.map(|export| self.describe_export(export)), export.map_or(edges, |export| export.edges.as_deref()));
        let mut objects = Vec::new();
        if topology.is_local(peer) || self.is_direct() {
            objects.extend(self.list_undelivered(assignment).into_iter().map(|(_, bytes)| bytes));
        }
        let edges = edges.filter(|_| !objects.is_empty() || awaited.is_some());
        let push = edges.map(|edges| self.build_push_plan(select_subtree(edges, peer)));
        ReceiptRequest { file_key, root, stripes, sources, awaited, streamed_ids: Vec::new(), push, objects }
    }

    fn describe_export(&self, export: &Export) -> AwaitedExport {
        let is_short = self.uplink.compute_transfer_time(self.get_length()) <= MAX_WATCHED_EXPORT_TIME;
        AwaitedExport { id: export.id, relays: if is_short { export.list_relays() } else { Vec::new() } }
    }

    fn list_undelivered(&self, Assignment { peer, stripes }: Assignment) -> Vec<(TreeRoot, Bytes)> {
        let delivered = &self.upload.deliveries.lock().acknowledged;
        let is_needed = |object: TreeRoot| is_in_share(object, stripes) && !delivered.contains(&(peer, object.id));
        self.objects.iter().filter(|(object, _)| is_needed(*object)).cloned().collect()
    }
}

impl Drop for Delivery<'_> {
    /// A later attempt need not repeat an export that has arrived, even if no receipt has.
    fn drop(&mut self) {
        if self.export.as_ref().is_some_and(Export::is_complete) {
            self.upload.deliveries.lock().exported_ids.extend(self.objects.iter().map(|(object, _)| object.id));
        }
    }
}
