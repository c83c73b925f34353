//! Routes a slow site's content over one connection, its *site tunnel*: from the site's first server to the site's
//! relay server.
//!
//! Separate connections would each start at the link's whole bandwidth, overflow its queue, and share it equally
//! whatever their priorities. On one connection a single congestion controller sees the link, and an urgent message
//! overtakes bulk transfer with the next packet. Short messages take the direct route, which is one relay shorter, unless
//! their packets crowd a full uplink.

use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{PeerId, SiteId};
use meshdrive_core::roster::{LinkClass, Peer, PeerKind, Roster};

/// The servers that may end a site tunnel on either side: one more than the 2 that may fail together.
const MAX_END_COUNT: usize = 3;
/// An interactive request up to this length leaves in about one burst, which no link's queue minds.
const MAX_DIRECT_BYTES: usize = 16 << 10;

/// The candidates for both ends of one site's site tunnel, best first.
struct SiteTunnel {
    site_ends: Vec<PeerId>,
    relay_servers: Vec<PeerId>,
}

/// The site tunnel of each site. A site on fibre has none.
pub(crate) struct SiteTunnels(Vec<Option<SiteTunnel>>);

impl SiteTunnels {
    pub(crate) fn new(roster: &Roster, servers_by_site: &[Vec<PeerId>]) -> Self {
        let build_site_tunnel = |(index, servers): (usize, &Vec<PeerId>)| {
            let site = Some(SiteId(index as u16)).filter(|_| roster.sites[index].link != LinkClass::Fibre)?;
            let relay_servers: Vec<_> =
                roster.list_site_relay_servers(site, servers_by_site).into_iter().take(MAX_END_COUNT).collect();
            let site_ends = servers.iter().copied().take(MAX_END_COUNT).collect();
            (!relay_servers.is_empty()).then_some(SiteTunnel { site_ends, relay_servers })
        };
        Self(servers_by_site.iter().enumerate().map(build_site_tunnel).collect())
    }

    /// Returns the ends of site tunnels that a request from `local` to `destination` has yet to pass, in order. Each is
    /// a list of candidates. `is_crowded` is asked about a short request that leaves a slow site.
    pub(crate) fn list_waypoints(
        &self,
        local: &Peer,
        destination: &Peer,
        priority: Priority,
        length: usize,
        is_crowded: impl Fn() -> bool,
    ) -> Vec<&[PeerId]> {
        let is_long = priority < Priority::Interactive || (priority != Priority::Control && length > MAX_DIRECT_BYTES);
        // A short request to the relay server makes no detour, and its reply may be long.
        let is_read =
            |site_tunnel: &SiteTunnel| priority != Priority::Control && site_tunnel.relay_servers[0] == destination.id;
        match [local, destination].map(|peer| self.0[usize::from(peer.site.0)].as_ref()) {
            _ if local.site == destination.site => Vec::new(),
            [Some(site_tunnel), _] if is_long || is_read(site_tunnel) || is_crowded() => {
                vec![&site_tunnel.site_ends, &site_tunnel.relay_servers]
            }
            // A laptop may be away from its site.
            [None, Some(site_tunnel)]
                if is_long && local.kind == PeerKind::Server && destination.kind == PeerKind::Server =>
            {
                vec![&site_tunnel.relay_servers, &site_tunnel.site_ends]
            }
            _ => Vec::new(),
        }
    }
}
