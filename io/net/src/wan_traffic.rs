//! Counts the bytes of the connections that leave this peer's LAN.

use std::time::Duration;

use meshdrive_core::ids::{PeerId, SiteId};
use meshdrive_core::topology::LAN_ROUND_TRIP_TIME;

use crate::Network;
use crate::addresses::get_remote_address;
use crate::ip::is_private_ip;
use crate::link::{Link, Traffic};

/// The IPv4 and UDP headers of a packet.
const HEADER_BYTES: u64 = 28;

impl Network {
    /// Returns the WAN traffic since the last call, and the site whose link has carried it. The traffic of a laptop that
    /// is away from its site's servers belongs to no site.
    pub fn take_wan_traffic(&self) -> Option<(SiteId, Traffic)> {
        self.list_links().iter().for_each(|(peer, link)| self.count_traffic(*peer, link));
        let (topology, traffic) = (self.get_topology(), std::mem::take(&mut *self.wan_traffic.lock()));
        let servers = topology.get_site_servers(topology.local_site);
        let is_on_lan = |&server: &PeerId| {
            let link = self.lock_neighbor(server).get_usable_link(Duration::MAX);
            link.is_some_and(|link| self.is_lan_link(server, &link))
        };
        let is_at_site = topology.is_local_server() || servers.is_empty() || servers.iter().any(is_on_lan);
        Some((topology.local_site.filter(|_| is_at_site)?, traffic))
    }

    /// Adds what `link` has carried since the last call to the WAN traffic, unless `peer` is on the LAN.
    pub(crate) fn count_traffic(&self, peer: PeerId, link: &Link) {
        let is_lan = self.is_lan_link(peer, link);
        let (mut counted, statistics) = (link.counted_traffic.lock(), link.connection.stats());
        let [sent_bytes, received_bytes] =
            [statistics.udp_tx, statistics.udp_rx].map(|packets| packets.bytes + packets.datagrams * HEADER_BYTES);
        if !is_lan {
            *self.wan_traffic.lock() += Traffic {
                sent_bytes: sent_bytes - counted.sent_bytes,
                received_bytes: received_bytes - counted.received_bytes,
            };
        }
        *counted = Traffic { sent_bytes, received_bytes };
    }

    fn is_lan_link(&self, peer: PeerId, link: &Link) -> bool {
        let ip = get_remote_address(link).ip();
        self.get_topology().is_local(peer)
            && (is_private_ip(ip) || ip.is_loopback() || link.connection.min_rtt() <= LAN_ROUND_TRIP_TIME)
    }
}
