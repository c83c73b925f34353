//! Whether a live server's earlier receipt or confirmation still shows that a share can be fetched.
//!
//! The server may have released the share since, without a restart. It did so only while 3 keepers on different hosts had
//! confirmed it, at 2 sites unless it reached only its own. So its statement counts unless the servers that have failed
//! since could be all of those keepers. Otherwise it has to be asked again.

use std::collections::BTreeSet;
use std::time::Duration;

use meshdrive_core::content::{Holder, REPLICA_COUNT};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{BootId, FileKey, PeerId, RosterVersion};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::{Peer, PeerKind};
use meshdrive_core::topology::Topology;

/// A holder's answer to this peer.
#[derive(Clone, Copy)]
pub struct Confirmation {
    pub holder: Holder,
    /// When it was requested.
    pub time: MonotonicTime,
    /// This peer's roster at that time.
    pub roster_version: RosterVersion,
}

/// The servers that this peer cannot reach.
pub struct Outage<'a> {
    topology: &'a Topology,
    liveness: &'a dyn Liveness,
    now: MonotonicTime,
    downtimes: Vec<(&'a Peer, Duration)>,
}

/// The servers that may have failed since some statements about one tree.
pub struct FailedServers<'a> {
    topology: &'a Topology,
    /// It is empty if they cannot be all keepers.
    servers: Vec<&'a Peer>,
}

impl<'a> Outage<'a> {
    pub fn new(topology: &'a Topology, liveness: &'a dyn Liveness, now: MonotonicTime) -> Self {
        let is_down = |server: &&Peer| server.id != topology.local_peer && !liveness.is_live(server.id);
        let servers = topology.iterate_servers().filter(is_down);
        let downtimes = servers.map(|server| (server, liveness.get_downtime(server.id))).collect();
        Self { topology, liveness, now, downtimes }
    }

    /// Returns the failures since the receipts of `holders`, whose age is unknown.
    pub fn list_failures_since_receipts(&self, file_key: FileKey, holders: &[Holder]) -> FailedServers<'a> {
        let (roster, mut servers) = (&self.topology.roster, Vec::from_iter(self.downtimes.iter().map(|down| down.0)));
        // It may have lost its disk.
        let has_restarted = |holder: &&Holder| {
            holder.boot_id != BootId::NULL
                && self.liveness.get_boot_id(holder.peer).is_some_and(|it| it != holder.boot_id)
        };
        servers.extend(holders.iter().filter(has_restarted).filter_map(|holder| roster.get_peer(holder.peer)));
        if holders.iter().filter_map(|holder| roster.get_peer(holder.peer)).any(|peer| peer.removed_at.is_some()) {
            servers.extend(self.iterate_removed_servers(0));
        }
        FailedServers::new(self.topology, file_key, servers)
    }

    /// Returns the failures since `confirmation`.
    pub fn list_failures_since_confirmation(
        &self,
        file_key: FileKey,
        confirmation: &Confirmation,
    ) -> FailedServers<'a> {
        let age = self.now.saturating_sub(confirmation.time);
        let mut servers = Vec::from_iter(self.downtimes.iter().filter(|down| down.1 < age).map(|down| down.0));
        if confirmation.roster_version != self.topology.roster.version {
            servers.extend(self.iterate_removed_servers(confirmation.roster_version));
        }
        FailedServers::new(self.topology, file_key, servers)
    }

    /// Iterates over the servers that were removed after `version`.
    fn iterate_removed_servers(&self, version: RosterVersion) -> impl Iterator<Item = &'a Peer> {
        let peers = self.topology.roster.peers.iter();
        peers.filter(move |peer| peer.kind == PeerKind::Server && peer.removed_at > Some(version))
    }
}

impl<'a> FailedServers<'a> {
    fn new(topology: &'a Topology, file_key: FileKey, mut servers: Vec<&'a Peer>) -> Self {
        // The keepers of a home's tree include servers of its site, or of a former site that was removed.
        let may_keep_home = |site| servers.iter().any(|server| server.site == site || server.removed_at.is_some());
        if BTreeSet::from_iter(servers.iter().map(|server| &server.host)).len() < REPLICA_COUNT
            || !topology.get_home_site(file_key).is_none_or(may_keep_home)
        {
            servers.clear();
        }
        Self { topology, servers }
    }

    /// Returns whether these servers could be all keepers of a share that `holder` has released.
    pub fn may_include_keepers(&self, holder: PeerId) -> bool {
        let Some(first) = self.servers.first() else { return false };
        self.servers.iter().any(|server| server.site != first.site)
            || self.topology.roster.get_peer(holder).is_none_or(|holder| holder.site == first.site)
    }
}
