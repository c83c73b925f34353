//! The servers that keep every peer's last report, and the requests to them.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use jiff::Timestamp;
use meshdrive_core::environment::{Database, Method, Priority, Request, Table, WriteBatch};
use meshdrive_core::ids::{PeerId, compute_rendezvous_weight};
use meshdrive_core::interface::PendingWork;
use meshdrive_core::liveness::Liveness;
use serde::{Deserialize, Serialize};

use super::Usage;
use super::report::{MonthlyTraffic, Reports, UsageReport, UsageTotals, compute_space, sum_traffic};

/// Big-endian peer ID to an entry of [`Reports`].
const REPORTS: Table = Table(142);
/// The same in format 4, whose reports end with the traffic.
const FORMAT_4_REPORTS: Table = Table(108);
const COLLECTOR_COUNT: usize = 3;
const MAX_VERSION_LENGTH: usize = 64;
/// The reports of 10,000 peers are about 0.5 MB.
const LIST_TIMEOUT: Duration = Duration::from_secs(5);

impl Request for UsageReport {
    const METHOD: Method = Method::REPORT_USAGE;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub(super) struct TotalsRequest;

impl Request for TotalsRequest {
    const METHOD: Method = Method::GET_USAGE_TOTALS;
    type Reply = UsageTotals;
}

#[derive(Serialize, Deserialize)]
struct ListRequest;

impl Request for ListRequest {
    const METHOD: Method = Method::LIST_USAGE_REPORTS;
    /// With the collector's time.
    type Reply = (i64, Reports);

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

/// Reads the stored reports, and converts those of format 4.
pub(super) fn load_reports(database: &(dyn Database + 'static)) -> Reports {
    type Format4Row = (PeerId, i64, (String, u64, u64, u64, MonthlyTraffic));
    let mut batch = WriteBatch::default();
    for (key, (peer, time, fields)) in database.iterate_prefix::<Format4Row>(FORMAT_4_REPORTS, Vec::new()) {
        batch.put(REPORTS, key.clone(), &(peer, time, fields, PendingWork::default()));
        batch.delete(FORMAT_4_REPORTS, key);
    }
    database.write(batch);
    database.iterate_prefix(REPORTS, Vec::new()).map(|(_, entry)| entry).collect()
}

impl Usage {
    pub(super) fn serve_requests(self: &Arc<Self>) {
        self.environment.serve(self, async |usage: Arc<Self>, peer, report: UsageReport| {
            let site_count = usage.roster.get_roster().sites.len();
            if report.version.len() <= MAX_VERSION_LENGTH && report.wan_traffic.by_site.len() <= site_count {
                usage.store_reports([(peer, (Timestamp::now().as_second(), report))].into());
            }
        });
        self.environment.serve(self, |usage, _, TotalsRequest| ready(usage.compute_totals()));
        let list_reports = |usage: Arc<Self>| (Timestamp::now().as_second(), usage.reports.lock().clone());
        self.environment.serve(self, move |usage, _, ListRequest| ready(list_reports(usage)));
    }

    /// Returns the same servers on all peers that agree on which are live.
    pub(crate) fn list_collectors(&self) -> Vec<PeerId> {
        let topology = self.roster.get_topology();
        let mut servers: Vec<_> = topology.iterate_servers().map(|server| server.id).collect();
        servers.retain(|&server| self.liveness.is_live(server));
        servers.sort_by_cached_key(|id| (!topology.is_well_connected(*id), compute_rendezvous_weight(&"usage", id)));
        servers.truncate(COLLECTOR_COUNT);
        servers
    }

    /// Returns the newest report of each peer among all collectors, with times by this peer's clock.
    pub(crate) async fn fetch_reports(&self) -> Reports {
        let fetch_list = |server| self.block_service.call_while_responsive(server, ListRequest, LIST_TIMEOUT);
        let replies = join_all(self.list_collectors().into_iter().map(fetch_list)).await;
        let (now, mut entries) = (Timestamp::now().as_second(), Vec::new());
        for (collector_time, reports) in replies.into_iter().flatten() {
            let convert_time = |time| now.saturating_sub(collector_time.saturating_sub(time).max(0));
            entries.extend(reports.into_iter().map(|(peer, (time, report))| (peer, (convert_time(time), report))));
        }
        // The last entry of each peer stays.
        entries.sort_by_cached_key(|(_, (time, _))| *time);
        entries.into_iter().collect()
    }

    /// Keeps those of `new_reports` that are not older than the stored ones.
    pub(super) fn store_reports(&self, new_reports: Reports) {
        let (roster, now, mut batch) = (self.roster.get_roster(), Timestamp::now().as_second(), WriteBatch::default());
        let mut reports = self.reports.lock();
        for (peer, entry) in new_reports {
            // A stored time in the future is from a clock that has been corrected since.
            let is_newest = reports.get(&peer).is_none_or(|&(time, _)| time <= entry.0 || time > now);
            if is_newest && roster.get_peer(peer).is_some() {
                batch.put(REPORTS, peer.0.to_be_bytes(), &(peer, &entry));
                reports.insert(peer, entry);
            }
        }
        drop(reports);
        self.environment.database.write(batch);
    }

    fn compute_totals(&self) -> UsageTotals {
        let (roster, reports) = (self.roster.get_roster(), self.reports.lock());
        let live_servers = roster.iterate_servers().filter(|server| self.liveness.is_live(server.id));
        UsageTotals {
            space: compute_space(&reports, live_servers),
            wan_traffic: sum_traffic(&reports, Timestamp::now()),
        }
    }
}
