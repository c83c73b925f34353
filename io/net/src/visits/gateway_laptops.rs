//! Connects the laptops of a site without a server, so that one of them can fetch each file for all.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::PeerId;

use crate::Network;

/// Only the first laptops of a site in the roster are gateways, which bounds the dials to those that are away.
const MAX_CANDIDATE_COUNT: usize = 16;
/// A change of gateway fetches a second copy, so a scheduling delay must not cause one.
const STALL_TOLERANCE: Duration = Duration::from_millis(400);

impl Network {
    fn list_gateway_candidates(&self) -> Vec<PeerId> {
        let topology = self.get_topology();
        if !topology.get_site_servers(topology.local_site).is_empty() {
            return Vec::new();
        }
        let laptops = topology.roster.iterate_peers().filter(|peer| Some(peer.site) == topology.local_site);
        laptops.map(|laptop| laptop.id).take(MAX_CANDIDATE_COUNT).collect()
    }

    /// Returns the candidates that respond on this peer's LAN, this peer included if it is one.
    pub(crate) fn list_responsive_candidates(&self) -> Vec<PeerId> {
        let mut laptops = self.list_gateway_candidates();
        laptops.retain(|&laptop| laptop == self.local_id || self.has_lan_link(laptop, STALL_TOLERANCE));
        laptops
    }

    /// Dials each candidate without a connection once.
    pub(super) fn dial_gateway_candidates(self: &Arc<Self>) {
        for laptop in self.list_gateway_candidates().into_iter().filter(|&laptop| laptop != self.local_id) {
            self.start_dial(laptop, false);
        }
    }
}
