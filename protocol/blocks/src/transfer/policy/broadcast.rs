//! Plans how the objects of a small save reach every well-connected site while the save commits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, PeerId, compute_rendezvous_weight};
use meshdrive_core::topology::{Health, Topology};
use serde::{Deserialize, Serialize};

/// The plan assumes this uplink for every peer. A wrong value makes the tree deeper or wider than the optimum.
const ASSUMED_BYTES_PER_SECOND: f64 = 50e6;
/// The plan assumes this one-way delay between any two sites.
const ASSUMED_WAN_LATENCY: Duration = Duration::from_millis(30);
/// A save up to this length goes to a second server of each site as well, so that no single failure delays a reader.
const MAX_DUPLICATED_BYTES: usize = 72 << 10;

/// A longer export is pushed fragment by fragment. A tree of whole copies would end long after the commit.
pub const MAX_WHOLE_PUSH_BYTES: usize = 256 << 10;

/// If a seed would send more copies than this, the other servers of its site share them. That costs only a hop on the LAN.
const MAX_UNSHARED_COPY_COUNT: usize = 4;

/// One transfer of a push. An edge comes after the edge that reaches its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushEdge {
    pub sender: PeerId,
    pub receiver: PeerId,
    pub priority: Priority,
}

/// Returns those of `edges` that are reachable from `root`.
pub fn select_subtree(edges: &[PushEdge], root: PeerId) -> Vec<PushEdge> {
    let mut reached = BTreeSet::from([root]);
    edges.iter().copied().filter(|edge| reached.contains(&edge.sender) && reached.insert(edge.receiver)).collect()
}

/// Removes the edges to the receivers that `is_skipped` selects. Their senders take over the edges that start there.
pub fn bypass_receivers(edges: &mut Vec<PushEdge>, is_skipped: impl Fn(PeerId) -> bool) {
    let mut substitutes = BTreeMap::new();
    edges.retain_mut(|edge| {
        edge.sender = substitutes.get(&edge.sender).copied().unwrap_or(edge.sender);
        let is_removed = is_skipped(edge.receiver);
        substitutes.extend(is_removed.then_some((edge.receiver, edge.sender)));
        !is_removed
    });
}

/// Returns the priority of a speculative push of `length` bytes. A long one must not delay another save.
pub fn select_push_priority(length: usize) -> Priority {
    if length <= MAX_DUPLICATED_BYTES { Priority::Interactive } else { Priority::Bulk }
}

/// A greedy broadcast schedule: each new receiver gets the objects from the server whose uplink is free first.
pub struct BroadcastPlan<'a> {
    topology: &'a Topology,
    length: usize,
    writer_free_at: Duration,
    /// The servers that have the objects, and when each can start another transfer.
    senders: Vec<(Duration, PeerId)>,
    /// The servers that have the objects, and send them to nobody.
    leaves: Vec<PeerId>,
    edges: Vec<PushEdge>,
}

impl<'a> BroadcastPlan<'a> {
    /// Starts a plan for `length` bytes that only this peer has.
    pub fn new(topology: &'a Topology, length: usize) -> Self {
        Self {
            topology,
            length,
            writer_free_at: Duration::ZERO,
            senders: Vec::new(),
            leaves: Vec::new(),
            edges: Vec::new(),
        }
    }

    /// Records that this peer itself sends its next copy to `server`.
    pub fn add_seed(&mut self, server: PeerId) {
        let latency = if self.topology.is_local(server) { Duration::ZERO } else { ASSUMED_WAN_LATENCY };
        self.writer_free_at += self.get_transfer_time();
        if self.topology.is_well_connected(server) || self.senders.is_empty() {
            self.senders.push((self.writer_free_at + latency, server));
        }
    }

    /// Records that `server` gets the objects from one copy that this peer sends, with or without an extra hop.
    pub fn add_relayed_seed(&mut self, server: PeerId, has_extra_hop: bool) {
        self.senders.push((self.get_transfer_time() + ASSUMED_WAN_LATENCY * (1 + u32::from(has_extra_hop)), server));
    }

    /// Records that `server` gets the objects, and must not use its uplink for them.
    pub fn add_leaf(&mut self, server: PeerId) {
        self.leaves.push(server);
    }

    /// Adds an edge to `receiver`, from another site if possible, so that a site's two copies fail independently.
    pub fn add_receiver(&mut self, receiver: PeerId, priority: Priority) {
        let transfer_time = self.get_transfer_time();
        let get_site = |peer| self.topology.roster.get_peer(peer).map(|peer| peer.site);
        let best =
            self.senders.iter_mut().min_by_key(|(free_at, sender)| (get_site(*sender) == get_site(receiver), *free_at));
        let Some((free_at, sender)) = best else { return };
        *free_at += transfer_time;
        let arrives_at = *free_at + ASSUMED_WAN_LATENCY;
        self.edges.push(PushEdge { sender: *sender, receiver, priority });
        if self.topology.is_well_connected(receiver) {
            self.senders.push((arrives_at, receiver));
        }
    }

    /// Adds the gateway for `file_key` of each well-connected site, and for a short save its substitute too.
    ///
    /// Readers ask a holder that the record names first. So a seed among `voters` is its site's gateway.
    pub fn add_gateways(&mut self, file_key: FileKey, voters: &[PeerId], get_health: &dyn Fn(PeerId) -> Health) {
        let topology = self.topology;
        self.senders.retain(|&(_, server)| topology.is_well_connected(server));
        let reached: Vec<PeerId> = self
            .senders
            .iter()
            .map(|&(_, server)| server)
            .chain([topology.local_peer])
            .chain(self.leaves.clone())
            .collect();
        // The acceptors of a fast commit get their copies whatever their health.
        if self.senders.iter().any(|&(_, server)| get_health(server) == Health::Responsive) {
            self.senders.retain(|&(_, server)| get_health(server) == Health::Responsive);
        }
        let mut sites: Vec<_> = topology.iterate_sites().filter(|(_, site)| site.is_well_connected()).collect();
        // The order changes with the file, so that no site is always served last.
        sites.sort_by_cached_key(|(site, _)| compute_rendezvous_weight(&file_key, site));
        let rank_servers = |&(site, _)| {
            let mut servers = topology.rank_site_servers(Some(site), &file_key, get_health);
            let is_holder = |server| voters.contains(&server) && reached.contains(&server);
            servers.sort_by_cached_key(|&server| (get_health(server), !is_holder(server)));
            servers
        };
        let servers_by_site: Vec<Vec<PeerId>> = sites.iter().map(rank_servers).collect();
        let rank_count = if self.length <= MAX_DUPLICATED_BYTES { 2 } else { 1 };
        let receivers = servers_by_site.iter().flat_map(|servers| servers.iter().take(rank_count));
        let copy_count = receivers.filter(|server| !reached.contains(server)).count();
        let is_shared =
            copy_count > self.senders.len() * MAX_UNSHARED_COPY_COUNT && self.length <= MAX_WHOLE_PUSH_BYTES;
        if is_shared {
            // A gateway or a substitute gets its copy from another site.
            let others = servers_by_site.iter().flat_map(|servers| servers.iter().skip(rank_count)).copied();
            let helpers =
                others.filter(|&server| !reached.contains(&server) && get_health(server) == Health::Responsive);
            self.add_helpers(helpers);
        }
        for rank in 0..rank_count {
            let edge_count = self.edges.len();
            let servers = servers_by_site.iter().filter_map(|servers| servers.get(rank).copied());
            for server in servers.filter(|server| !reached.contains(server)) {
                self.add_receiver(server, select_push_priority(self.length));
            }
            // The second copies start at holders that send no first copy, if there are any.
            let is_unused = |&(_, server): &_| {
                reached.contains(&server) && self.edges[edge_count..].iter().all(|edge| edge.sender != server)
            };
            if !is_shared && self.senders.iter().any(is_unused) {
                self.senders.retain(is_unused);
            }
        }
    }

    /// Makes those of `servers` senders that share a site with a seed, up to [`MAX_UNSHARED_COPY_COUNT`] for each.
    fn add_helpers(&mut self, servers: impl Iterator<Item = PeerId> + Clone) {
        let (topology, transfer_time) = (self.topology, self.get_transfer_time());
        let get_site = |peer| topology.roster.get_peer(peer).map(|peer| peer.site);
        // The seed that the writer serves first would otherwise send the most copies of every save in its directory.
        self.senders.iter_mut().for_each(|(free_at, _)| *free_at = self.writer_free_at + ASSUMED_WAN_LATENCY);
        for index in 0..self.senders.len() {
            let sender = self.senders[index].1;
            let is_free = |server: &PeerId| self.edges.iter().all(|edge| edge.receiver != *server);
            let neighbors = servers.clone().filter(|&server| get_site(server) == get_site(sender)).filter(is_free);
            for receiver in Vec::from_iter(neighbors.take(MAX_UNSHARED_COPY_COUNT)) {
                self.senders[index].0 += transfer_time;
                self.senders.push((self.senders[index].0, receiver));
                self.edges.push(PushEdge { sender, receiver, priority: select_push_priority(self.length) });
            }
        }
    }

    /// Returns the edges in sending order.
    pub fn into_edges(self) -> Vec<PushEdge> {
        self.edges
    }

    fn get_transfer_time(&self) -> Duration {
        Duration::from_secs_f64(self.length as f64 / ASSUMED_BYTES_PER_SECOND)
    }
}
