//! Routes a slow site's content over one connection, its *trunk*: from the site's first server to the site's hub.
//!
//! Separate connections would each start at the link's whole bandwidth, overflow its queue, and share it equally
//! whatever their priorities. On one connection a single congestion controller sees the link, and an urgent message
//! overtakes bulk transfer with the next packet. Short messages take the direct route, which is one relay shorter.

use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{PeerId, SiteId};
use meshdrive_core::roster::{LinkClass, Peer, PeerKind, Roster};

/// The servers that may end a trunk on either side: one more than the 2 that may fail together.
const MAX_END_COUNT: usize = 3;
/// An interactive request up to this length leaves in about one burst, which no link's queue minds.
const MAX_DIRECT_BYTES: usize = 16 << 10;

/// The candidates for both ends of one site's trunk, best first.
struct Trunk {
    site_ends: Vec<PeerId>,
    hubs: Vec<PeerId>,
}

/// The trunk of each site. A site on fibre has none.
pub(crate) struct Trunks(Vec<Option<Trunk>>);

impl Trunks {
    pub(crate) fn new(roster: &Roster, servers_by_site: &[Vec<PeerId>]) -> Self {
        let build_trunk = |(index, servers): (usize, &Vec<PeerId>)| {
            let site = Some(SiteId(index as u16)).filter(|_| roster.sites[index].link != LinkClass::Fibre)?;
            let hubs: Vec<_> = roster.list_site_hubs(site, servers_by_site).into_iter().take(MAX_END_COUNT).collect();
            let site_ends = servers.iter().copied().take(MAX_END_COUNT).collect();
            (!hubs.is_empty()).then_some(Trunk { site_ends, hubs })
        };
        Self(servers_by_site.iter().enumerate().map(build_trunk).collect())
    }

    /// Returns the ends of trunks that a request from `local` to `destination` has yet to pass, in order. Each is a
    /// list of candidates.
    pub(crate) fn list_waypoints(
        &self,
        local: &Peer,
        destination: &Peer,
        priority: Priority,
        length: usize,
    ) -> Vec<&[PeerId]> {
        let is_long = priority == Priority::Bulk || length > MAX_DIRECT_BYTES;
        match [local, destination].map(|peer| self.0[usize::from(peer.site.0)].as_ref()) {
            _ if priority == Priority::Control || local.site == destination.site => Vec::new(),
            // A short request to the hub makes no detour, and its reply may be long.
            [Some(trunk), _] if is_long || trunk.hubs[0] == destination.id => vec![&trunk.site_ends, &trunk.hubs],
            // A laptop may be away from its site.
            [None, Some(trunk)]
                if is_long && local.kind == PeerKind::Server && destination.kind == PeerKind::Server =>
            {
                vec![&trunk.hubs, &trunk.site_ends]
            }
            _ => Vec::new(),
        }
    }
}
