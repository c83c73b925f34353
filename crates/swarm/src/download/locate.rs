//! The tracker's handler, which also keeps the downloaders of a long transfer in a stable order.
//!
//! Every uplink in a chain is almost fully used. If the order changed from one group of chunks to the next, groups
//! would collide at some peers while others idle, and that time is never regained. So a downloader that asks slightly
//! before its usual predecessor waits for it.

use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use hashlink::LruCache;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{FileKey, ObjectId, PeerId};
use parking_lot::Mutex;

use crate::messages::{LocateReply, LocateRequest, MAX_REQUEST_ITEMS};
use crate::policy::topology::Topology;
use crate::policy::tracker::{Pattern, Registration, Scope, compute_root_count};
use crate::service::Swarm;

/// A predecessor that is further behind than this is overtaken, so a slow or failed one holds nobody back.
const MAX_ORDERING_DELAY: Duration = Duration::from_secs(1);
/// Chain members remembered at once.
const MAX_MEMBERS: usize = 4096;

/// A member's position in the preferred order: its peer ID in a LAN chain, and its site ID in a WAN chain.
type Rank = u32;

#[derive(Default)]
struct Member {
    /// The nearest lower rank that was seen to fetch the same objects first.
    predecessor: Option<Rank>,
    registrations: Arc<Event>,
}

/// The members of the chains that this server tracks.
pub struct ChainMembers(Mutex<LruCache<(Scope, FileKey, Rank), Member>>);

impl Default for ChainMembers {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_MEMBERS)))
    }
}

/// One request for a position in chains.
struct ChainRequest<'a> {
    swarm: &'a Swarm,
    topology: &'a Topology,
    request: &'a LocateRequest,
    peer: PeerId,
}

impl ChainRequest<'_> {
    async fn wait_for_predecessor(&self) {
        let rank = self.get_rank(self.peer);
        let Some(predecessor) = self.update_member(rank, |member| member.predecessor) else { return };
        let registrations = self.update_member(predecessor, |member| member.registrations.clone());
        let has_registered =
            || self.request.ids.iter().all(|&id| self.list_ranks(id).contains(&predecessor)).then_some(());
        let registration = wait_until(&registrations, has_registered);
        if self.swarm.environment.run_with_timeout(MAX_ORDERING_DELAY, registration).await.is_err() {
            self.update_member(rank, |member| member.predecessor.take_if(|current| *current == predecessor));
        }
    }

    fn record_registration(&self) {
        let rank = self.get_rank(self.peer);
        let ranks = self.request.ids.last().map(|&id| self.list_ranks(id)).unwrap_or_default();
        let nearest = ranks.into_iter().filter(|&other| other < rank).max();
        self.update_member(rank, |member| {
            member.predecessor = member.predecessor.max(nearest);
            member.registrations.notify(usize::MAX);
        });
    }

    fn update_member<T>(&self, rank: Rank, update: impl FnOnce(&mut Member) -> T) -> T {
        let mut members = self.swarm.downloads.chain_members.0.lock();
        update(members.entry((self.request.scope, self.request.file_key, rank)).or_insert_with(Member::default))
    }

    fn list_ranks(&self, id: ObjectId) -> Vec<Rank> {
        let tracker = self.swarm.downloads.tracker.lock();
        let peers = tracker.get_chain(self.request.scope, id).iter().copied();
        peers.filter(|&peer| self.is_member(peer)).map(|peer| self.get_rank(peer)).collect()
    }

    /// Returns whether others may wait for `peer`. On the LAN, a server's uplink is taken by its work as a gateway.
    fn is_member(&self, peer: PeerId) -> bool {
        self.request.scope == Scope::Wan || !self.topology.is_server(peer)
    }

    fn get_rank(&self, peer: PeerId) -> Rank {
        match self.request.scope {
            Scope::Lan => peer.0,
            Scope::Wan => self.topology.roster.get_peer(peer).map_or(Rank::MAX, |peer| peer.site.0.into()),
        }
    }
}

impl Swarm {
    pub(crate) async fn handle_locate(self: Arc<Self>, peer: PeerId, mut request: LocateRequest) -> LocateReply {
        request.ids.truncate(MAX_REQUEST_ITEMS);
        let (scope, pattern, topology) = (request.scope, request.pattern, self.get_topology());
        // Every other site waits for the servers at the writer's, so they keep one more uplink's worth idle.
        let server_count = topology.get_site_servers(topology.local_site).len();
        let root_count =
            compute_root_count(scope, pattern, server_count.saturating_sub(request.is_local_upload.into()));
        let chain_request = ChainRequest { swarm: &self, topology: &topology, request: &request, peer };
        let is_member = chain_request.is_member(peer);
        // A supplier runs at a slow site's rate. So it is usually last in a chain, where an uplink is idle.
        let can_forward = is_member || request.is_proxy;
        let is_ordered = is_member && pattern == Pattern::Chain;
        if is_ordered {
            chain_request.wait_for_predecessor().await;
        }
        let (registration, now) =
            (Registration { peer, scope, pattern, root_count, can_forward }, self.environment.get_time());
        let (sequence_number, ancestors) =
            self.downloads.tracker.lock().register_downloader(registration, &request.ids, now);
        if is_ordered {
            chain_request.record_registration();
        }
        LocateReply { sequence_number, ancestors }
    }
}
