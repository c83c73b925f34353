//! Each laptop tells one server its boot ID and its time, so that `status` on any peer can name a faulty one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::membership::{BootHistories, Instability};
use meshdrive_core::environment::{Method, MonotonicTime, Request};
use meshdrive_core::ids::{BootId, PeerId, compute_rendezvous_weight};
use serde::{Deserialize, Serialize};

use crate::repair::Repair;

/// Far above the delay of a report, and small against the lifetime of a ticket.
pub(crate) const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(60);

const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// A laptop that has been silent for this long is switched off, or reports to another server.
const REPORT_LIFETIME: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
struct LaptopReport {
    boot_id: BootId,
    wall_time_ns: i64,
}

impl Request for LaptopReport {
    const METHOD: Method = Method::REPORT_LAPTOP;
    type Reply = ();
}

/// What a server has seen of one laptop.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LaptopState {
    /// The laptop's wall clock minus the server's, in nanoseconds.
    pub clock_offset: i64,
    pub is_duplicate: bool,
}

#[derive(Default)]
pub(crate) struct LaptopTable {
    boot_histories: BootHistories,
    states: BTreeMap<PeerId, (MonotonicTime, LaptopState)>,
}

impl Repair {
    pub(crate) async fn send_laptop_reports(self: Arc<Self>) {
        let environment = &self.environment;
        loop {
            environment.sleep(REPORT_INTERVAL).await;
            // Two processes with one identity choose the same server.
            let roster = self.roster.get_roster();
            let site = roster.get_peer(environment.peer_id).map(|peer| peer.site);
            let servers = roster.iterate_servers().filter(|server| self.liveness.is_live(server.id));
            let server = servers.max_by_key(|server| {
                (Some(server.site) == site, compute_rendezvous_weight(&environment.peer_id, &server.id))
            });
            let report =
                LaptopReport { boot_id: environment.boot_id, wall_time_ns: environment.runtime.get_wall_time_ns() };
            environment.notify(server.map(|server| server.id), &report);
        }
    }

    pub(crate) fn serve_laptop_reports(self: &Arc<Self>) {
        self.environment.serve(self, async |repair: Arc<Self>, laptop, report: LaptopReport| {
            let (mut table, now) = (repair.laptops.lock(), repair.environment.get_time());
            let instability = table.boot_histories.observe_peer(laptop, Some(report.boot_id), now);
            let is_duplicate = matches!(instability, Some((Instability::DuplicateIdentity, _)));
            let state = LaptopState { clock_offset: repair.compute_clock_offset(report.wall_time_ns), is_duplicate };
            table.states.insert(laptop, (now, state));
        });
    }

    /// Returns the laptops that run twice, or whose clocks disagree with this server's.
    pub(crate) fn list_suspect_laptops(&self) -> Vec<(PeerId, LaptopState)> {
        let (states, now) = (&mut self.laptops.lock().states, self.environment.get_time());
        states.retain(|_, (arrival_time, _)| now < *arrival_time + REPORT_LIFETIME);
        let is_suspect = |state: &LaptopState| {
            state.is_duplicate || Duration::from_nanos(state.clock_offset.unsigned_abs()) > MAX_CLOCK_OFFSET
        };
        states.iter().map(|(&laptop, &(_, state))| (laptop, state)).filter(|(_, state)| is_suspect(state)).collect()
    }
}
