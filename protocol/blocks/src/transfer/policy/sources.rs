//! Whom to ask for an object, and in which order.

use meshdrive_core::content::{StripeSet, TreeRoot};
use meshdrive_core::ids::{FileKey, ObjectId, PeerId, SiteId, compute_rendezvous_weight};
use meshdrive_core::roster::LinkClass;
use meshdrive_core::topology::{Health, Topology};
use serde::{Deserialize, Serialize};

use super::placement::{Placement, select_off_site_server};
use super::tracker::{Pattern, Scope};

/// Servers tried for one job before the fallback: one more than the 2 that may fail together.
const MAX_ALTERNATIVES: usize = 3;

/// Where the objects of one content tree are stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// The file.
    pub file_key: FileKey,
    /// The tree, or `None` while it is being uploaded.
    pub root: Option<TreeRoot>,
    /// The holders.
    pub placement: Placement,
    /// The uploading peer, which is asked last.
    pub writer: Option<PeerId>,
}

/// Returns the gateways at `site` for the object `id` of striped content, best first. The site's servers take the stripes in
/// turn, as equal holders do. So chunks that have different holders also have different gateways.
pub fn rank_stripe_gateways(
    topology: &Topology,
    site: Option<SiteId>,
    id: ObjectId,
    get_health: &dyn Fn(PeerId) -> Health,
) -> Vec<PeerId> {
    let first = topology.get_site_servers(site).iter().cycle().nth(StripeSet::get_stripe(id).into()).copied();
    let mut servers = topology.rank_gateways(site, id, get_health);
    servers.sort_by_cached_key(|&server| (get_health(server), Some(server) != first));
    servers
}

/// Orders the peers that can supply the objects of `origin`.
pub struct SourceSelector<'a> {
    /// This peer's view of the roster.
    pub topology: &'a Topology,
    /// The content.
    pub origin: &'a Origin,
    /// Returns the health of a server.
    pub get_health: &'a dyn Fn(PeerId) -> Health,
    /// Returns the bytes a second that the site of a server has announced for its link.
    pub get_link_rate: &'a dyn Fn(PeerId) -> Option<u64>,
}

impl SourceSelector<'_> {
    /// Returns the site servers through which `id` enters this site. The list ends where this peer itself is next.
    ///
    /// All objects of unstriped content share a gateway, so that one WAN request can fetch them together. So do all
    /// objects behind the slowest links, whose queue several connections would overflow.
    pub fn list_gateways(&self, id: ObjectId) -> Vec<PeerId> {
        let Self { topology, origin, get_health, .. } = *self;
        let is_fast = topology.get_link_class(topology.local_peer) <= LinkClass::Starlink;
        let mut servers = if origin.placement.is_striped() && is_fast {
            rank_stripe_gateways(topology, topology.local_site, id, get_health)
        } else {
            topology.rank_site_servers(topology.local_site, &origin.file_key, get_health)
        };
        let stripe = StripeSet::get_stripe(id);
        servers.sort_by_cached_key(|&peer| (get_health(peer), !origin.placement.get_stripes(peer).contains(stripe)));
        servers.into_iter().take_while(|&server| server != topology.local_peer).take(MAX_ALTERNATIVES).collect()
    }

    /// Returns the well-connected server through which this peer fetches, if its own site is slow.
    ///
    /// It is the relay server through which the transport routes the site's content anyway.
    pub fn find_upstream_server(&self) -> Option<PeerId> {
        self.topology.get_upstream_servers().iter().copied().find(|&peer| (self.get_health)(peer) == Health::Responsive)
    }

    /// Returns the other server of this site that receives the file's pushes, if it is responsive.
    pub fn find_substitute(&self) -> Option<PeerId> {
        let Self { topology, origin, get_health, .. } = *self;
        let servers = topology.rank_site_servers(topology.local_site, &origin.file_key, get_health);
        servers.into_iter().take(2).find(|&peer| peer != topology.local_peer && get_health(peer) == Health::Responsive)
    }

    /// Returns the other peers that should have stored `id`, best first.
    pub fn list_holders(&self, id: ObjectId, is_page: bool, pattern: Pattern) -> Vec<PeerId> {
        let Self { topology, origin, get_health, .. } = *self;
        let has_stripe = |peer| origin.placement.get_stripes(peer).contains(StripeSet::get_stripe(id));
        // Reversed because the last server of a replication chain is the only one whose uplink the upload leaves idle.
        let mut holders: Vec<PeerId> = origin.placement.iterate_peers().rev().collect();
        holders
            .retain(|&peer| topology.is_server(peer) && Some(peer) != origin.writer && (is_page || has_stripe(peer)));
        // It probably has the tree of a home, which then need not leave that slow site again.
        let is_behind_slow_link = |&holder: &PeerId| !topology.is_local(holder) && !topology.is_well_connected(holder);
        let off_site_server = (holders.iter().all(is_behind_slow_link) && origin.writer.is_none())
            .then(|| select_off_site_server(topology, origin.file_key, get_health));
        let off_site_server = off_site_server.flatten().filter(|server| !holders.contains(server));
        holders.extend(off_site_server);
        let has_stripe = |peer| has_stripe(peer) || Some(peer) == off_site_server;
        let tree_holders = holders.clone();
        let is_other = |peer: &&PeerId| Some(**peer) != origin.writer && !tree_holders.contains(peer);
        holders.extend(origin.placement.delta_holders.iter().filter(is_other));
        holders.extend(origin.writer);
        holders.retain(|&peer| peer != topology.local_peer);
        let get_site = |peer| topology.roster.get_peer(peer).map(|peer| peer.site);
        let keepers = origin.root.filter(|_| origin.writer.is_none() && !origin.placement.is_striped());
        let keepers = keepers.map(|root| origin.placement.select_keepers(&topology.roster, origin.file_key, root));
        holders.sort_by_cached_key(|&peer| {
            // It may have released its copy, and a miss costs a round trip.
            let is_surplus =
                !topology.is_local(peer) && keepers.as_ref().is_some_and(|keepers| keepers.get_stripes(peer).0 == 0);
            let is_writer = Some(peer) == origin.writer;
            let health = if is_writer { Health::Responsive } else { get_health(peer) };
            let distance = (!topology.is_local(peer), !topology.is_well_connected(peer), topology.get_link_class(peer));
            // A long transfer needs the uplinks of all holders.
            let slowness =
                (self.get_link_rate)(peer).filter(|_| pattern == Pattern::Tree).map_or(0, u64::leading_zeros);
            let spread = match pattern {
                Pattern::Tree => Some(compute_rendezvous_weight(&topology.local_site, &peer)),
                Pattern::Forest => origin.root.map(|_| compute_rendezvous_weight(&(topology.local_site, id), &peer)),
            };
            // The upload has already sent a copy over that uplink, and may still be filling it.
            let is_behind_writer = !topology.is_local(peer) && origin.writer.map(get_site) == Some(get_site(peer));
            (
                health,
                is_writer,
                is_behind_writer,
                !tree_holders.contains(&peer),
                !has_stripe(peer),
                distance,
                is_surplus,
                slowness,
                spread,
            )
        });
        holders
    }

    /// Returns the servers that track this content's downloaders in `scope`. All downloaders compute the same order.
    ///
    /// A long transfer at a site without a live server has the same tracker as the WAN.
    pub fn list_trackers(&self, scope: Scope, pattern: Pattern) -> Vec<PeerId> {
        let Self { topology, origin, get_health, .. } = *self;
        let mut trackers = Vec::new();
        if scope == Scope::Lan {
            trackers = topology.rank_site_servers(topology.local_site, &origin.file_key, get_health);
        }
        if trackers.is_empty() && pattern == Pattern::Forest {
            trackers = self.rank_coordinators(&origin.file_key);
        }
        trackers.truncate(MAX_ALTERNATIVES);
        trackers
    }

    /// Returns the best servers for the control messages of a long transfer, in an order that depends on `key`.
    ///
    /// The sites of the holders come last, because the upload fills their uplinks. The writer's site is one of them.
    pub fn rank_coordinators(&self, key: &impl Serialize) -> Vec<PeerId> {
        let Self { topology, origin, get_health, .. } = *self;
        let holders = origin.placement.iterate_peers().filter_map(|holder| topology.roster.get_peer(holder));
        let holder_sites: Vec<_> = holders.map(|holder| holder.site).collect();
        let mut servers: Vec<_> = topology.iterate_servers().collect();
        servers.sort_by_cached_key(|server| {
            let weight = compute_rendezvous_weight(key, &server.id);
            (!topology.is_well_connected(server.id), holder_sites.contains(&server.site), weight)
        });
        let live_servers = servers.iter().map(|server| server.id).filter(|&server| get_health(server) < Health::Down);
        let mut servers: Vec<PeerId> = live_servers.take(MAX_ALTERNATIVES).collect();
        servers.sort_by_cached_key(|&server| get_health(server));
        servers
    }
}
