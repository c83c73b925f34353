//! Which servers' disks are nearly full, slow or failing. New replicas go there only if no other server can take them.
//!
//! A server says so in its reply to each ping, and any server that keeps a request waiting is pinged.

use std::time::Duration;

use meshdrive_core::ids::PeerId;
use meshdrive_core::topology::Health;

use crate::transfer::BlockService;
use crate::transfer::monitor::Tolerance;

/// An avoided server gets no requests, so it is pinged again when its report is this old.
const REPORT_REFRESH_INTERVAL: Duration = Duration::from_secs(5);

impl BlockService {
    /// Like [`BlockService::get_health`], but a server with an impaired disk is at best suspect.
    pub(crate) fn get_holder_health(&self, server: PeerId, tolerance: Tolerance) -> Health {
        let health = self.get_health(server, tolerance);
        if health == Health::Responsive && self.has_impaired_disk(server) { Health::Suspect } else { health }
    }

    pub(crate) fn has_impaired_disk(&self, server: PeerId) -> bool {
        if server == self.environment.peer_id {
            return self.store.is_impaired();
        }
        let Some(report_time) = self.activity.get_impairment_time(server) else { return false };
        if self.environment.get_time() >= report_time + REPORT_REFRESH_INTERVAL {
            self.activity.send_ping(&self.environment, server, report_time);
        }
        true
    }
}
