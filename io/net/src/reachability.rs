//! Finds the sites that are declared to accept inbound connections, but are behind NAT.

use futures::future::join_all;
use meshdrive_core::ids::SiteId;
use meshdrive_core::roster::Peer;
use tokio::time::sleep;

use crate::Network;
use crate::addresses::{race_dials, resolve_address};
use crate::guest::{GUEST_DIAL_TIMEOUT, GUEST_SERVER_NAME};
use crate::ip::{has_private_address, is_private_ip};
use crate::wire::CloseCode;

impl Network {
    /// Returns the other sites that are declared inbound, whose servers are all listed by private addresses, are
    /// connected from public ones, and do not answer a dial. A site that is down, or reachable by a VPN, is not listed.
    pub async fn list_undialable_sites(&self) -> Vec<SiteId> {
        let topology = &self.get_topology();
        let is_behind_nat = |server: &Peer| {
            let is_public = |ip| !is_private_ip(ip) && !ip.is_loopback();
            has_private_address(server)
                && self.has_usable_link(server.id, Default::default())
                && self.get_link_address(server.id).is_some_and(|address| is_public(address.ip()))
        };
        let check_site = async |site: SiteId| {
            let servers = || topology.iterate_servers().filter(|server| server.site == site);
            let is_undialable = servers().next().is_some()
                && servers().all(is_behind_nat)
                && !join_all(servers().map(|server| self.is_dialable(server))).await.contains(&true)
                && servers().all(is_behind_nat);
            is_undialable.then_some(site)
        };
        let sites = topology.iterate_sites().filter(|(id, site)| site.inbound && Some(*id) != topology.local_site);
        let checks: Vec<_> = sites.map(|(id, _)| check_site(id)).collect();
        join_all(checks).await.into_iter().flatten().collect()
    }

    async fn is_dialable(&self, server: &Peer) -> bool {
        let dial_address = |address| self.endpoint.dial_address(address, server.public_key, GUEST_SERVER_NAME);
        let result = race_dials(resolve_address(&server.address), &[], sleep(GUEST_DIAL_TIMEOUT), dial_address).await;
        result.map(|link| link.close(CloseCode::Redundant)).is_ok()
    }
}
