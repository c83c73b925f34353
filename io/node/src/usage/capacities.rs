//! Records the capacities that the servers report in the roster, by which writers and repair place content.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::membership::Membership;
use meshdrive_core::ids::PeerId;
use meshdrive_core::liveness::Liveness;
use tokio::time::sleep;

use super::{SERVER_REPORT_INTERVAL, Usage};

/// Every peer keeps each roster record, and a disk that other programs use may change all the time.
const MIN_RECORD_INTERVAL: Duration = Duration::from_secs(6 * 3600);

impl Usage {
    /// Returns what each server that has reported can retain, once every live one has.
    fn list_capacities(&self) -> Option<Vec<(PeerId, u64)>> {
        let (roster, reports, mut capacities) = (self.roster.get_roster(), self.reports.lock(), Vec::new());
        for server in roster.iterate_servers() {
            match reports.get(&server.id) {
                Some((_, report)) => {
                    capacities.push((server.id, report.retained_bytes.saturating_add(report.available_bytes)))
                }
                None if self.liveness.is_live(server.id) => return None,
                None => {}
            }
        }
        Some(capacities)
    }

    /// Only the first collector writes records. A new server is recorded at once.
    pub(super) async fn record_capacities(self: Arc<Self>, membership: Arc<Membership>) {
        let (mut next_time, mut recorded_servers) = (self.environment.get_time(), Vec::new());
        loop {
            sleep(SERVER_REPORT_INTERVAL).await;
            let is_first = self.list_collectors().first() == Some(&self.environment.peer_id);
            let Some(capacities) = self.list_capacities().filter(|_| is_first) else { continue };
            let servers = Vec::from_iter(capacities.iter().map(|&(server, _)| server));
            if (servers != recorded_servers || self.environment.get_time() >= next_time)
                && self.roster.get_roster().capacities.is_outdated(&capacities)
            {
                match membership.set_capacities(&capacities).await {
                    Ok(()) => {
                        (next_time, recorded_servers) = (self.environment.get_time() + MIN_RECORD_INTERVAL, servers)
                    }
                    Err(error) => tracing::debug!(%error, "cannot record the capacities of the servers"),
                }
            }
        }
    }
}
