//! Whom to ask for an object, and in which order.

use meshdrive_core::content::{StripeSet, TreeRoot};
use meshdrive_core::ids::{FileKey, ObjectId, PeerId, compute_rendezvous_weight};
use meshdrive_core::roster::LinkClass;
use serde::{Deserialize, Serialize};

use super::placement::Placement;
use super::topology::{Health, Topology};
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

/// Orders the peers that can supply the objects of `origin`.
pub struct SourceSelector<'a> {
    /// This peer's view of the roster.
    pub topology: &'a Topology,
    /// The content.
    pub origin: &'a Origin,
    /// Returns the health of a server.
    pub get_health: &'a dyn Fn(PeerId) -> Health,
}

impl SourceSelector<'_> {
    /// Returns the site servers through which `id` enters this site. The list ends where this peer itself is next.
    ///
    /// All objects of unstriped content share a gateway, so that one WAN request can fetch them together. So do all
    /// objects behind the slowest links, whose queue several connections would overflow.
    pub fn list_gateways(&self, id: ObjectId) -> Vec<PeerId> {
        let Self { topology, origin, get_health } = *self;
        let is_fast = topology.get_link_class(topology.local_peer) <= LinkClass::Starlink;
        let mut servers = if origin.placement.is_striped() && is_fast {
            topology.rank_gateways(topology.local_site, id, get_health)
        } else {
            topology.rank_site_servers(topology.local_site, &origin.file_key, get_health)
        };
        let stripe = StripeSet::get_stripe(id);
        servers.sort_by_cached_key(|&peer| (get_health(peer), !origin.placement.get_stripes(peer).contains(stripe)));
        servers.into_iter().take_while(|&server| server != topology.local_peer).take(MAX_ALTERNATIVES).collect()
    }

    /// Returns the well-connected server through which this peer fetches, if its own site is slow.
    ///
    /// It is the hub through which the transport routes the site's content anyway.
    pub fn find_supplier(&self) -> Option<PeerId> {
        self.topology.get_suppliers().iter().copied().find(|&peer| (self.get_health)(peer) == Health::Responsive)
    }

    /// Returns the other server of this site that receives the file's pushes, if it is responsive.
    pub fn find_substitute(&self) -> Option<PeerId> {
        let Self { topology, origin, get_health } = *self;
        let servers = topology.rank_site_servers(topology.local_site, &origin.file_key, get_health);
        servers.into_iter().take(2).find(|&peer| peer != topology.local_peer && get_health(peer) == Health::Responsive)
    }

    /// Returns the other peers that should have stored `id`, best first.
    pub fn list_holders(&self, id: ObjectId, is_page: bool, pattern: Pattern) -> Vec<PeerId> {
        let Self { topology, origin, get_health } = *self;
        let has_stripe = |peer| origin.placement.get_stripes(peer).contains(StripeSet::get_stripe(id));
        // Reversed because the last server of a replication chain is the only one whose uplink the upload leaves idle.
        let mut holders: Vec<PeerId> = origin.placement.iterate_peers().rev().collect();
        holders
            .retain(|&peer| topology.is_server(peer) && Some(peer) != origin.writer && (is_page || has_stripe(peer)));
        holders.extend(origin.writer);
        holders.retain(|&peer| peer != topology.local_peer);
        holders.sort_by_cached_key(|&peer| {
            let is_writer = Some(peer) == origin.writer;
            let health = if is_writer { Health::Responsive } else { get_health(peer) };
            let distance = (!topology.is_local(peer), !topology.is_well_connected(peer), topology.get_link_class(peer));
            let spread = (pattern == Pattern::Tree).then(|| compute_rendezvous_weight(&topology.local_site, &peer));
            (health, is_writer, !has_stripe(peer), distance, spread)
        });
        holders
    }

    /// Returns the servers that track this content's downloaders in `scope`. All downloaders compute the same order.
    pub fn list_trackers(&self, scope: Scope) -> Vec<PeerId> {
        let Self { topology, origin, get_health } = *self;
        let mut trackers = match scope {
            Scope::Lan => topology.rank_site_servers(topology.local_site, &origin.file_key, get_health),
            Scope::Wan => {
                let mut holders: Vec<PeerId> = origin.placement.iterate_peers().collect();
                holders.retain(|&peer| get_health(peer) != Health::Down);
                holders.sort_by_cached_key(|&peer| {
                    let weight = compute_rendezvous_weight(&origin.file_key, &peer);
                    (get_health(peer), !topology.is_well_connected(peer), weight)
                });
                holders
            }
        };
        trackers.truncate(MAX_ALTERNATIVES);
        trackers
    }
}
