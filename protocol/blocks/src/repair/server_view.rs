//! A snapshot of everything outside the replica references that a pass depends on. A change of it starts a pass.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::membership::{BootHistories, Instability};
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::content::{Holder, REPLICA_COUNT, StripeSet, count_replicas};
use meshdrive_core::ids::{BootId, FileKey, PeerId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::repair::Repair;
use crate::repair::retention_states::EvaluatedReference;

/// A hash of the live servers with their boot IDs, of the draining servers, of the hosts and sites, and of the servers of
/// each home.
pub(crate) type ServersDigest = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Presence {
    Live(BootId),
    /// Unreachable or unstable for less than the repair delay, so its replicas are not yet copied.
    Absent,
    /// Unreachable or unstable for longer.
    Overdue,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HomeView {
    /// Those of [`ServerView::servers`] that are at the home's site.
    pub servers: BTreeSet<PeerId>,
    /// Whether this peer is at that site.
    pub is_local: bool,
    /// Whether a quorum of the home's acceptors is live.
    pub has_quorum: bool,
}

impl HomeView {
    /// A home that is cut off repairs its content itself, and the other sites leave their copies of it as they are.
    pub fn is_maintained(&self) -> bool {
        self.is_local || self.has_quorum
    }

    /// A newest version needs a holder outside the home. An earlier one never leaves the site, but keeps a copy that has left.
    fn requires_off_site_copy(&self, evaluated: &EvaluatedReference) -> bool {
        evaluated.is_newest || !self.is_local && evaluated.reference.stripes.0 != 0
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ServerView {
    /// The servers that are neither removed nor declared lost.
    pub servers: BTreeMap<PeerId, Presence>,
    /// For each server, the first server of its host.
    pub host_ids: BTreeMap<PeerId, PeerId>,
    /// For each server, the first server of its site.
    pub site_ids: BTreeMap<PeerId, PeerId>,
    pub draining: BTreeSet<PeerId>,
    pub unstable: BTreeMap<PeerId, Instability>,
    /// Three, or the number of hosts that can hold replicas if that is lower.
    pub target_replica_count: usize,
    /// Whether live servers at two or more sites can hold replicas.
    pub has_several_sites: bool,
    pub homes: BTreeMap<VolumeId, HomeView>,
    /// Corrupt objects that the local store has dropped or quarantined.
    pub corrupt_count: u64,
    /// See [`crate::transfer::BlockService::get_final_acquisition_count`].
    pub final_acquisition_count: Option<u64>,
}

/// What [`Repair::build_view`] remembers.
#[derive(Default)]
pub(crate) struct ViewState {
    boot_histories: BootHistories,
    pub last_view: Arc<ServerView>,
}

impl ServerView {
    pub fn iterate_live_servers(&self) -> impl Iterator<Item = PeerId> {
        self.servers.keys().copied().filter(|&server| self.get_boot_id(server).is_some())
    }

    pub fn hash_servers(&self) -> ServersDigest {
        let servers: Vec<_> = self.iterate_live_servers().map(|server| (server, self.get_boot_id(server))).collect();
        let homes = Vec::from_iter(self.homes.iter().map(|(volume, home)| (volume, &home.servers)));
        truncate_hash(hash_value("counted servers", &(servers, &self.draining, &self.host_ids, &self.site_ids, homes)))
    }

    /// Returns a hash of the servers of the home `volume`, with the boot IDs of the live ones.
    pub fn hash_home_servers(&self, volume: VolumeId) -> Option<ServersDigest> {
        let servers = self.homes.get(&volume)?.servers.iter().map(|&server| (server, self.get_boot_id(server)));
        Some(truncate_hash(hash_value("home servers", &Vec::from_iter(servers))))
    }

    pub fn get_boot_id(&self, server: PeerId) -> Option<BootId> {
        match self.servers.get(&server)? {
            Presence::Live(boot_id) => Some(*boot_id),
            Presence::Absent | Presence::Overdue => None,
        }
    }

    /// Returns whether this server has handed over its last shard, and can gain no replica reference.
    pub fn is_retired(&self) -> bool {
        self.final_acquisition_count.is_some()
    }

    /// Returns whether `holder` is live, has not restarted since it confirmed, and is not leaving.
    pub fn is_confirmed(&self, holder: &Holder) -> bool {
        self.get_boot_id(holder.peer) == Some(holder.boot_id) && !self.draining.contains(&holder.peer)
    }

    /// Returns whether `holder` is confirmed, or may still confirm.
    pub fn is_expected(&self, holder: &Holder) -> bool {
        let is_present = self.servers.get(&holder.peer).is_some_and(|&presence| presence != Presence::Overdue);
        is_present && !self.draining.contains(&holder.peer)
    }

    /// Returns whether those of `holders` that pass `filter` have some stripe on too few hosts.
    pub fn lacks_replicas(&self, holders: &[Holder], filter: fn(&Self, &Holder) -> bool) -> bool {
        self.count_hosts(holders, |holder| filter(self, holder)) < self.target_replica_count
    }

    fn count_hosts(&self, holders: &[Holder], filter: impl Fn(&Holder) -> bool) -> usize {
        let hosts = holders.iter().filter(|holder| filter(holder));
        let hosts: Vec<_> = hosts.map(|&holder| Holder { peer: self.host_ids[&holder.peer], ..holder }).collect();
        count_replicas(&hosts, |_| true)
    }

    pub fn get_home(&self, file_key: FileKey) -> Option<&HomeView> {
        self.homes.get(&file_key.directory.get_volume_id()?)
    }

    /// Returns whether this server repairs and collects the trees of `file_key`.
    pub fn is_maintained(&self, file_key: FileKey) -> bool {
        self.get_home(file_key).map_or_else(|| self.has_majority(), HomeView::is_maintained)
    }

    /// Returns whether the expected `holders` have some stripe at only one site, although another could take it. In a
    /// home, it returns whether they have it on fewer than 3 hosts of that site, although another could take it.
    pub fn lacks_sites(&self, file_key: FileKey, holders: &[Holder]) -> bool {
        if let Some(home) = self.get_home(file_key) {
            let is_counted = |holder: &Holder| self.is_expected(holder) && home.servers.contains(&holder.peer);
            let servers =
                home.servers.iter().map(|&peer| Holder { peer, boot_id: BootId::NULL, stripes: StripeSet::ALL });
            let host_count = self.count_hosts(&Vec::from_iter(servers), is_counted);
            return self.count_hosts(holders, is_counted) < host_count.min(REPLICA_COUNT);
        }
        self.has_several_sites && self.count_sites(holders, |holder| self.is_expected(holder)) < 2
    }

    fn count_sites(&self, holders: &[Holder], filter: impl Fn(&Holder) -> bool) -> usize {
        let sites = holders.iter().filter(|holder| filter(holder));
        let sites: Vec<_> = sites.map(|&holder| Holder { peer: self.site_ids[&holder.peer], ..holder }).collect();
        count_replicas(&sites, |_| true)
    }

    /// Returns whether the tree of `evaluated` is at a second site only because of live holders that drain, although the
    /// roster has a server that could replace them.
    ///
    /// A drain ends for good, so it waits for such a server, however long that has been down.
    pub fn needs_draining_site(&self, evaluated: &EvaluatedReference) -> bool {
        let holders = &evaluated.state.holders;
        let is_staying = |holder: &Holder| self.is_expected(holder);
        let is_present = |holder: &Holder| is_staying(holder) || self.get_boot_id(holder.peer).is_some();
        let mut servers = self.servers.keys().filter(|server| !self.draining.contains(server));
        if !self.has_draining_holder(holders) {
            false
        } else if let Some(home) = self.get_home(evaluated.reference.file_key) {
            let has_off_site_copy = |filter: &dyn Fn(&Holder) -> bool| {
                count_replicas(holders, |holder| !home.servers.contains(&holder.peer) && filter(holder)) > 0
            };
            home.requires_off_site_copy(evaluated)
                && servers.any(|server| !home.servers.contains(server))
                && has_off_site_copy(&is_present)
                && !has_off_site_copy(&is_staying)
        } else {
            BTreeSet::from_iter(servers.map(|server| self.site_ids[server])).len() >= 2
                && self.count_sites(holders, is_present) >= 2
                && self.count_sites(holders, is_staying) < 2
        }
    }

    /// Returns whether some stripe of `holders` exists only at the site of `home`, although the drive has another.
    ///
    /// A draining holder hands its copy over itself, and one that only this site cannot reach still has it.
    pub fn is_single_site(&self, home: &HomeView, holders: &[Holder]) -> bool {
        let is_present = |&presence: &Presence| presence != Presence::Overdue || !self.has_majority();
        let is_off_site = |holder: &Holder| {
            !home.servers.contains(&holder.peer) && self.servers.get(&holder.peer).is_some_and(is_present)
        };
        count_replicas(holders, is_off_site) == 0 && self.servers.len() > home.servers.len()
    }

    /// Returns whether the tree of `evaluated` needs a holder outside its home that `holders` lack, and a server could take it.
    pub fn lacks_off_site_copy(&self, evaluated: &EvaluatedReference, holders: &[Holder]) -> bool {
        let Some(home) = self.get_home(evaluated.reference.file_key) else { return false };
        let is_off_site = |server: &PeerId| !home.servers.contains(server) && !self.draining.contains(server);
        home.requires_off_site_copy(evaluated)
            && count_replicas(holders, |holder| is_off_site(&holder.peer) && self.is_expected(holder)) == 0
            && self.iterate_live_servers().any(|server| is_off_site(&server))
    }

    /// Returns whether `holders` lack a copy that the passes make, and that `status` reports.
    pub fn has_deficit(&self, file_key: FileKey, holders: &[Holder]) -> bool {
        self.lacks_replicas(holders, Self::is_confirmed) || self.lacks_sites(file_key, holders)
    }

    /// Returns whether the confirmed `holders` are enough for the tree of `evaluated`. Repair copies until that holds, and no
    /// release may end it.
    pub fn is_replicated(&self, evaluated: &EvaluatedReference, holders: &[Holder]) -> bool {
        !self.has_deficit(evaluated.reference.file_key, holders) && !self.lacks_off_site_copy(evaluated, holders)
    }

    /// Returns the stripes that the live ones of `holders` have confirmed, even if they are draining.
    pub fn find_source_stripes(&self, holders: &[Holder]) -> StripeSet {
        let sources = holders.iter().filter(|holder| self.get_boot_id(holder.peer) == Some(holder.boot_id));
        StripeSet(sources.fold(0, |stripes, holder| stripes | holder.stripes.0))
    }

    pub fn has_draining_holder(&self, holders: &[Holder]) -> bool {
        holders.iter().any(|holder| self.draining.contains(&holder.peer))
    }

    /// A server that reaches only a minority is probably the one that is cut off, and must not copy the whole drive.
    pub fn has_majority(&self) -> bool {
        self.iterate_live_servers().count() * 2 > self.servers.len()
    }
}

impl Repair {
    pub(crate) fn build_view(&self) -> Arc<ServerView> {
        let mut state = self.views.lock();
        let (roster, now) = (self.roster.get_roster(), self.environment.get_time());
        let repair_delay = Duration::from_secs(roster.repair_delay_seconds);
        let (mut view, mut host_ids, mut usable_hosts) = (ServerView::default(), BTreeMap::new(), BTreeSet::new());
        let (mut site_ids, mut usable_sites) = (BTreeMap::new(), BTreeSet::new());
        for server in roster.iterate_servers().filter(|server| !self.roster.is_lost(server.id)) {
            let boot_id = self.liveness.get_boot_id(server.id);
            let instability = state.boot_histories.observe_peer(server.id, boot_id, now);
            let downtime = instability.map_or_else(|| self.liveness.get_downtime(server.id), |(_, duration)| duration);
            let presence = match boot_id.filter(|_| instability.is_none()) {
                Some(boot_id) => Presence::Live(boot_id),
                None if downtime < repair_delay => Presence::Absent,
                None => Presence::Overdue,
            };
            view.servers.insert(server.id, presence);
            view.host_ids.insert(server.id, *host_ids.entry(&server.host).or_insert(server.id));
            view.site_ids.insert(server.id, *site_ids.entry(server.site).or_insert(server.id));
            view.unstable.extend(instability.map(|(instability, _)| (server.id, instability)));
            if server.is_draining {
                view.draining.insert(server.id);
            } else {
                usable_hosts.insert(&server.host);
                usable_sites.extend(view.get_boot_id(server.id).map(|_| server.site));
            }
        }
        view.target_replica_count = usable_hosts.len().clamp(1, REPLICA_COUNT);
        view.has_several_sites = usable_sites.len() > 1;
        let topology = self.roster.get_topology();
        for (volume, home) in roster.iterate_volumes().filter_map(|volume| Some((volume.id, volume.home?))) {
            let servers = topology.get_site_servers(Some(home.site)).iter().copied();
            let servers = servers.filter(|server| view.servers.contains_key(server)).collect();
            let mut sets = roster.get_shard(home.shard).into_iter().flat_map(|shard| shard.get_active_sets());
            let has_quorum = sets.all(|set| set.has_quorum(|server| view.get_boot_id(server).is_some()));
            view.homes
                .insert(volume, HomeView { servers, is_local: topology.local_site == Some(home.site), has_quorum });
        }
        view.corrupt_count = self.store.get_corrupt_count();
        view.final_acquisition_count = self.block_service.get_final_acquisition_count();
        state.last_view = Arc::new(view);
        state.last_view.clone()
    }
}
