//! Which servers hold which stripes of a content tree.

use std::collections::BTreeSet;

use meshdrive_core::content::{Holder, REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::ids::{FileKey, PeerId, SiteId};
use meshdrive_core::roster::{LinkClass, Peer, Roster};
use meshdrive_core::topology::{Health, Topology};
use serde::{Deserialize, Serialize};

use super::former_homes::FormerSites;
use super::weights::{PlacementKey, compute_score};

/// The most servers of one site that share a replica's stripes. Twelve holders keep a record under 1 KB.
pub const STRIPE_WIDTH: usize = 4;
/// Repair takes a site that has no copy yet if those have this many servers. Fewer would receive too much.
const MIN_REPAIR_WIDTH: usize = 4;

/// One server's share of a content tree: every index page, and the chunks in `stripes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The server.
    pub peer: PeerId,
    /// Its stripes.
    pub stripes: StripeSet,
}

/// Returns whether a holder of `stripes` stores `object`.
pub fn is_in_share(object: TreeRoot, stripes: StripeSet) -> bool {
    object.height > 0 || stripes.contains(StripeSet::get_stripe(object.id))
}

/// Returns whether `server` is at another site, whose link class is not fibre.
pub fn is_behind_slow_link(topology: &Topology, server: PeerId) -> bool {
    !topology.is_local(server) && topology.get_link_class(server) != LinkClass::Fibre
}

/// Returns the order in which servers outside the home of `file_key` get its off-site copy.
pub fn rank_off_site_server(roster: &Roster, file_key: FileKey, server: &Peer) -> (bool, LinkClass, u64) {
    let (site, key) = (roster.get_site(server), file_key.directory.get_volume_id().map(PlacementKey::Home));
    (!site.is_well_connected(), site.link, compute_score(&key, &server.id, roster.capacities.get_bytes(server.id)))
}

/// Returns the server that should have the off-site copy of `file_key`, which is in a home, among those that are not down.
pub fn select_off_site_server(
    topology: &Topology,
    file_key: FileKey,
    get_health: &dyn Fn(PeerId) -> Health,
) -> Option<PeerId> {
    let home_site = topology.get_home_site(file_key)?;
    let servers = topology.iterate_servers().filter(|server| server.site != home_site && !server.is_draining);
    let ranks = servers.map(|it| (get_health(it.id), rank_off_site_server(&topology.roster, file_key, it), it.id));
    ranks.filter(|(health, ..)| *health < Health::Down).min().map(|(.., server)| server)
}

/// Assignments in the order in which they were chosen, which is the order of each stripe's replication chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// At most one for each server.
    pub assignments: Vec<Assignment>,
    /// Acceptors that may have the newest objects, whatever their stripes.
    pub delta_holders: Vec<PeerId>,
}

impl Placement {
    /// Returns the placement that `holders` gave receipts for.
    pub fn from_holders<'a>(holders: impl IntoIterator<Item = &'a Holder>) -> Self {
        let mut placement = Self::default();
        for holder in holders {
            if holder.is_delta_holder() {
                placement.delta_holders.push(holder.peer);
            } else {
                placement.add_stripes(holder.peer, holder.stripes);
            }
        }
        placement
    }

    /// Adds `stripes` to the assignment of `peer`.
    pub fn add_stripes(&mut self, peer: PeerId, stripes: StripeSet) {
        match self.assignments.iter_mut().find(|assignment| assignment.peer == peer) {
            Some(assignment) => assignment.stripes.0 |= stripes.0,
            None => self.assignments.push(Assignment { peer, stripes }),
        }
    }

    /// Removes the assignment of `peer`.
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.assignments.retain(|assignment| assignment.peer != peer);
    }

    /// Returns the stripes of `peer`, which are empty if it has no assignment.
    pub fn get_stripes(&self, peer: PeerId) -> StripeSet {
        let assignment = self.assignments.iter().find(|assignment| assignment.peer == peer);
        assignment.map(|assignment| assignment.stripes).unwrap_or_default()
    }

    /// Returns every assigned server.
    pub fn iterate_peers(&self) -> impl DoubleEndedIterator<Item = PeerId> {
        self.assignments.iter().map(|assignment| assignment.peer)
    }

    /// Returns the servers of `stripe`.
    pub fn iterate_stripe_holders(&self, stripe: u8) -> impl DoubleEndedIterator<Item = PeerId> {
        let assignments = self.assignments.iter().filter(move |assignment| assignment.stripes.contains(stripe));
        assignments.map(|assignment| assignment.peer)
    }

    /// Returns whether some server holds only a part of the chunks.
    pub fn is_striped(&self) -> bool {
        self.assignments.iter().any(|assignment| assignment.stripes != StripeSet::ALL)
    }
}

struct Candidate<'a> {
    peer: &'a Peer,
    health: Health,
    site_score: u64,
    /// Index among the candidates of the same site, in order of health and score.
    rank: usize,
}

/// Chooses and checks the holders of one file. They are servers other than the writer that are not draining, on
/// different hosts, and at 2 or more sites where the drive has them. If no other server of a second site is up, a
/// writing server holds a fourth copy.
///
/// The holders of a file in a home are that site's servers, as far as those suffice, and need no second site. Most are
/// outside its [`FormerSites`].
pub struct Planner<'a> {
    topology: &'a Topology,
    candidates: Vec<Candidate<'a>>,
    writer: Option<&'a Peer>,
    required_site_count: usize,
    /// Ranks the servers for a repair.
    repair_key: Option<PlacementKey>,
    home_site: Option<SiteId>,
    former_sites: FormerSites,
}

impl<'a> Planner<'a> {
    /// Ranks the servers for `file_key`, in proportion to their capacities.
    pub fn new(
        topology: &'a Topology,
        file_key: FileKey,
        writer: Option<PeerId>,
        get_health: &dyn Fn(PeerId) -> Health,
    ) -> Self {
        let servers = topology.iterate_servers().filter(|server| Some(server.id) != writer && !server.is_draining);
        let mut servers: Vec<_> = servers.map(|server| (server, get_health(server.id))).collect();
        let get_capacity = |server: &Peer| topology.roster.capacities.get_bytes(server.id);
        servers.sort_by_cached_key(|(server, health)| {
            (server.site, *health, compute_score(&file_key, &server.id, get_capacity(server)))
        });
        let (mut candidates, mut site_count) = (Vec::new(), 0);
        for site_servers in servers.chunk_by(|left, right| left.0.site == right.0.site) {
            let capacity = site_servers.iter().map(|(server, _)| get_capacity(server)).fold(0, u64::saturating_add);
            let site_score = compute_score(&file_key, &("site", site_servers[0].0.site), capacity);
            let ranked = site_servers.iter().enumerate();
            candidates.extend(ranked.map(|(rank, &(peer, health))| Candidate { peer, health, site_score, rank }));
            // Repair prefers a third host at a site that has a holder to waiting for a site that is down.
            // A save waits for it until the repair delay ends, unless its servers have never started.
            let (server, health) = site_servers[0];
            let is_awaited = || health == Health::Down && topology.roster.has_roster_acceptor_at(server.site);
            site_count += usize::from(health < Health::Down || (writer.is_some() && is_awaited()));
        }
        let writer = writer.and_then(|writer| topology.roster.get_peer(writer));
        let home_site = topology.get_home_site(file_key);
        let site_count = site_count.min(if home_site.is_some() { 1 } else { 2 });
        let reachable = candidates.iter().filter(|candidate| candidate.health < Health::Down);
        let reachable_sites: BTreeSet<_> = reachable.map(|candidate| candidate.peer.site).collect();
        if let Some(peer) = writer.filter(|peer| topology.accepts_replicas(peer.id))
            && site_count > 1
            && reachable_sites.len() == 1
            && !reachable_sites.contains(&peer.site)
        {
            candidates.push(Candidate { peer, health: Health::Responsive, site_score: u64::MAX, rank: 0 });
        }
        let former_sites = FormerSites::new(&topology.roster, file_key);
        Self {
            topology,
            candidates,
            writer,
            required_site_count: site_count,
            repair_key: None,
            home_site,
            former_sites,
        }
    }

    /// Ranks the servers for further copies of `root`. The ranking of its save would choose the neighbor of a lost server.
    pub fn for_repair(
        topology: &'a Topology,
        file_key: FileKey,
        root: TreeRoot,
        get_health: &dyn Fn(PeerId) -> Health,
    ) -> Self {
        Self {
            repair_key: Some(PlacementKey::from_tree(file_key, root)),
            ..Self::new(topology, file_key, None, get_health)
        }
    }

    /// Returns whether this is a save at the file's home, whose servers are enough for it. It then uses no uplink.
    pub fn is_local_save(&self) -> bool {
        self.repair_key.is_none()
            && self.home_site == self.topology.local_site
            && self.count_home_hosts(&BTreeSet::new()) >= REPLICA_COUNT
    }

    /// Removes from `placement` the servers that are down or may not hold new replicas.
    pub fn remove_ineligible(&self, placement: &mut Placement) {
        let is_local_save = self.is_local_save();
        placement.assignments.retain(|assignment| {
            let mut candidates = self.candidates.iter();
            candidates.any(|candidate| candidate.peer.id == assignment.peer && candidate.health < Health::Down)
                && (!is_local_save || self.topology.is_local(assignment.peer))
        });
    }

    /// Returns how many more servers the worst stripe of `placement` needs. Zero means that it is valid.
    pub fn count_missing_servers(&self, placement: &Placement) -> usize {
        let stripe_count = if placement.is_striped() { StripeSet::STRIPE_COUNT } else { 1 };
        let count_stripe = |stripe| self.count_shortfall(&self.list_holders(placement, stripe), REPLICA_COUNT);
        (0..stripe_count).map(count_stripe).max().unwrap_or(REPLICA_COUNT)
    }

    /// Adds servers outside `excluded` until each stripe has `replica_count` holders, or no candidate is left.
    /// An empty `placement` is striped if `is_striped`; one that is already striped stays so.
    pub fn fill_placement(
        &self,
        placement: &mut Placement,
        replica_count: usize,
        is_striped: bool,
        excluded: &BTreeSet<PeerId>,
    ) {
        let is_striped = is_striped || placement.is_striped();
        let home_host_count = self.count_home_hosts(excluded).min(REPLICA_COUNT);
        let lacks_home_hosts = |holders: &[&Peer]| {
            home_host_count > 0
                && self.count_hosts(&Vec::from_iter(holders.iter().copied().filter(|holder| self.is_at_home(holder))))
                    < home_host_count
        };
        // One replica of every stripe is placed before the next, so that `assignments` is in chain order.
        for _ in 0..=replica_count {
            for stripe in 0..if is_striped { StripeSet::STRIPE_COUNT } else { 1 } {
                let holders = self.list_holders(placement, stripe);
                if (self.count_shortfall(&holders, replica_count) > 0 || lacks_home_hosts(&holders))
                    && let Some(peer) = self.choose_server(placement, is_striped.then_some(stripe), &holders, excluded)
                {
                    placement.add_stripes(peer, if is_striped { StripeSet(1 << stripe) } else { StripeSet::ALL });
                }
            }
        }
    }

    /// Adds up to `spare_count` servers beyond the replicas. None is behind another site's slow link, which may be metered,
    /// or outside the file's home.
    pub fn add_spares(&self, placement: &mut Placement, spare_count: usize, excluded: &BTreeSet<PeerId>) {
        let is_costly = |server: &&Peer| {
            is_behind_slow_link(self.topology, server.id) || self.home_site.is_some_and(|site| site != server.site)
        };
        let costly_servers = self.candidates.iter().map(|candidate| candidate.peer).filter(is_costly);
        let excluded = costly_servers.map(|server| server.id).chain(excluded.iter().copied()).collect();
        self.fill_placement(placement, REPLICA_COUNT + spare_count, false, &excluded);
    }

    /// Returns whether the servers that are not down give a valid placement, and one more host.
    pub fn has_spare_server(&self) -> bool {
        let mut placement = Placement::default();
        self.fill_placement(&mut placement, REPLICA_COUNT + 1, false, &BTreeSet::new());
        self.remove_ineligible(&mut placement);
        self.count_hosts(&self.list_holders(&placement, 0)) > REPLICA_COUNT
            && self.count_missing_servers(&placement) == 0
    }

    /// Adds a second server of the writer's site to an unstriped `placement`. Its receipt takes no WAN round trip.
    pub fn add_local_spare(&self, placement: &mut Placement, excluded: &BTreeSet<PeerId>) {
        let local = self.candidates.iter().filter(|candidate| self.topology.is_local(candidate.peer.id));
        let usable =
            local.filter(|candidate| candidate.health == Health::Responsive).map(|candidate| candidate.peer.id);
        let spare = usable.filter(|peer| !excluded.contains(peer)).find(|&peer| placement.get_stripes(peer).0 == 0);
        let local_count = placement.iterate_peers().filter(|&peer| self.topology.is_local(peer)).count();
        if let Some(spare) = spare.filter(|_| local_count < REPLICA_COUNT - 1) {
            placement.add_stripes(spare, StripeSet::ALL);
        }
    }

    /// Explains why `placement`, the servers that could be used, is not enough for a save.
    pub fn describe_shortage(&self, placement: &Placement) -> String {
        let missing_count = self.count_missing_servers(placement);
        let subject = if missing_count == 1 { "server is" } else { "servers are" };
        let sites = if self.required_site_count > 1 { " and at 2 or more sites" } else { "" };
        format!(
            "{missing_count} more {subject} needed: a save needs {REPLICA_COUNT} reachable servers besides the \
             writer, on different hosts{sites} (the drive has {} that can hold replicas)",
            self.candidates.len()
        )
    }

    fn list_holders(&self, placement: &Placement, stripe: u8) -> Vec<&'a Peer> {
        placement.iterate_stripe_holders(stripe).filter_map(|peer| self.topology.roster.get_peer(peer)).collect()
    }

    fn is_at_home(&self, server: &Peer) -> bool {
        Some(server.site) == self.home_site
    }

    /// Counts the hosts at the file's home whose servers are neither down nor `excluded`.
    fn count_home_hosts(&self, excluded: &BTreeSet<PeerId>) -> usize {
        let servers = self.candidates.iter().filter(|it| it.health < Health::Down && self.is_at_home(it.peer));
        self.count_hosts(&Vec::from_iter(servers.map(|it| it.peer).filter(|server| !excluded.contains(&server.id))))
    }

    fn count_shortfall(&self, holders: &[&Peer], replica_count: usize) -> usize {
        let missing_host_count = replica_count.saturating_sub(self.count_hosts(holders));
        missing_host_count.max(self.count_missing_sites(holders)).max(self.former_sites.count_missing_hosts(holders))
    }

    /// The writer's own copy counts only toward the sites.
    fn count_hosts(&self, holders: &[&Peer]) -> usize {
        let others = holders.iter().filter(|holder| self.writer.is_none_or(|writer| writer.id != holder.id));
        others.map(|holder| &holder.host).collect::<BTreeSet<_>>().len()
    }

    fn count_missing_sites(&self, holders: &[&Peer]) -> usize {
        self.required_site_count.saturating_sub(holders.iter().map(|holder| holder.site).collect::<BTreeSet<_>>().len())
    }

    /// Prefers the writer's site for the first holder, then the file's home, and then well-connected sites that have the
    /// fewest holders. So a save from outside a home leaves its off-site copy at the writer's site.
    fn choose_server(
        &self,
        placement: &Placement,
        stripe: Option<u8>,
        holders: &[&Peer],
        excluded: &BTreeSet<PeerId>,
    ) -> Option<PeerId> {
        let needs_new_site = holders.len() + 1 >= REPLICA_COUNT && self.count_missing_sites(holders) > 0;
        let count_site_holders = |peer: &Peer| holders.iter().filter(|holder| holder.site == peer.site).count();
        let is_allowed = |peer: &Peer| {
            !excluded.contains(&peer.id)
                && holders.iter().all(|holder| holder.host != peer.host)
                && !(needs_new_site && count_site_holders(peer) > 0)
        };
        let (roster, allowed) =
            (&self.topology.roster, self.candidates.iter().filter(|candidate| is_allowed(candidate.peer)));
        let is_live_at_home =
            |candidate: &Candidate| candidate.health < Health::Down && self.is_at_home(candidate.peer);
        let is_remote_first = holders.is_empty() && self.writer.is_some() && self.home_site != self.topology.local_site;
        let is_first_copy = |candidate: &Candidate| {
            is_remote_first && candidate.health == Health::Responsive && self.topology.is_local(candidate.peer.id)
        };
        let prefers_home = self.home_site.is_some() && allowed.clone().any(is_live_at_home);
        let allowed = allowed.filter(|it| !prefers_home || is_live_at_home(it) || is_first_copy(it));
        if let Some(key) = self.repair_key {
            let get_class = |candidate: &Candidate| {
                let site = roster.get_site(candidate.peer);
                (candidate.health, !site.is_well_connected(), site.link)
            };
            let best_class = allowed.clone().map(get_class).min()?;
            let best = allowed.filter(|candidate| get_class(candidate) == best_class).map(|candidate| candidate.peer);
            let has_new_sites = best.clone().filter(|peer| count_site_holders(peer) == 0).count() >= MIN_REPAIR_WIDTH;
            let key = (key, usize::from(stripe.unwrap_or(0)) * STRIPE_WIDTH / usize::from(StripeSet::STRIPE_COUNT));
            let rank_server = |peer: &&Peer| {
                let score = compute_score(&key, &peer.id, roster.capacities.get_bytes(peer.id));
                (has_new_sites && count_site_holders(peer) > 0, score)
            };
            return best.min_by_key(rank_server).map(|peer| peer.id);
        }
        let best = allowed.min_by_key(|candidate| {
            let site = roster.get_site(candidate.peer);
            let is_first_local = holders.is_empty() && self.writer.is_some_and(|peer| peer.site == candidate.peer.site);
            let site_order =
                (!is_first_local, !site.is_well_connected(), count_site_holders(candidate.peer), site.link);
            let stripe_count = placement.get_stripes(candidate.peer.id).0.count_ones();
            let load = (u128::from(stripe_count + 1) << u64::BITS)
                / u128::from(roster.capacities.get_bytes(candidate.peer.id));
            let server_order = (candidate.rank >= STRIPE_WIDTH, stripe.map(|_| load), candidate.rank);
            (candidate.health, site_order, candidate.site_score, server_order)
        });
        best.map(|candidate| candidate.peer.id)
    }
}
