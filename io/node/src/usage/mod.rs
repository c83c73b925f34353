//! Each peer's version, disk space, pending work and WAN traffic, for `status`, `peer list`, `df` and the roster's capacities.
//!
//! Every peer reports to the same 3 servers, the collectors, so a total takes one request. journal/usage-reports.md
//! has the alternatives.

mod capacities;
mod collector;
mod report;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use jiff::Timestamp;
use meshdrive_blocks::transfer::BlockService;
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::environment::{Environment, Table};
use meshdrive_drive::Services;
use meshdrive_metadata::gossip::ServerLiveness;
use meshdrive_net::Network;
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::collector::{TotalsRequest, load_reports};
pub(crate) use self::report::UsageTotals;
use self::report::{MonthlyTraffic, Reports, UsageReport};
use crate::syncs::SyncReports;

/// Has one row, this peer's [`MonthlyTraffic`].
pub(crate) const OWN_TRAFFIC: Table = Table(107);
/// How often traffic is attributed to the peer's current site, and a report that is due is attempted.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(3);
const SERVER_REPORT_INTERVAL: Duration = Duration::from_secs(30);
const LAPTOP_REPORT_INTERVAL: Duration = Duration::from_secs(600);
/// Spreads the first reports of laptops that start together.
const START_DELAY_PER_PEER: Duration = Duration::from_millis(50);
/// `status` and `df` wait for the totals, and must stay quick in an outage.
const TOTALS_TIMEOUT: Duration = Duration::from_millis(1500);
const TOTALS_LIFETIME: Duration = Duration::from_secs(5);
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Usage {
    environment: Environment,
    roster: Arc<RosterStore>,
    liveness: Arc<ServerLiveness>,
    store: Arc<dyn ChunkStore>,
    block_service: Arc<BlockService>,
    network: Arc<Network>,
    sync_reports: Arc<SyncReports>,
    own_traffic: Mutex<MonthlyTraffic>,
    reports: Mutex<Reports>,
    /// The last totals that arrived, and the earliest time of the next request.
    totals: tokio::sync::Mutex<(Option<UsageTotals>, Instant)>,
}

impl Usage {
    pub(crate) fn start(services: &Services, network: Arc<Network>, sync_reports: Arc<SyncReports>) -> Arc<Self> {
        let database = &services.environment.database;
        let usage = Arc::new(Self {
            environment: services.environment.clone(),
            roster: services.roster.clone(),
            liveness: services.liveness.clone(),
            store: services.store.clone(),
            block_service: services.block_service.clone(),
            network,
            sync_reports,
            own_traffic: Mutex::new(database.get_value(OWN_TRAFFIC, &[]).unwrap_or_default()),
            reports: Mutex::new(load_reports(&**database)),
            totals: (None, Instant::now()).into(),
        });
        usage.serve_requests();
        services.environment.spawn(usage.clone().send_reports());
        if services.roster.get_topology().is_server(services.environment.peer_id) {
            services.environment.spawn(usage.clone().record_capacities(services.membership.clone()));
        }
        usage
    }

    /// Returns the drive's totals: the last known ones if no collector answers.
    pub(crate) async fn get_totals(&self) -> Option<UsageTotals> {
        let (totals, request_time) = &mut *self.totals.lock().await;
        if Instant::now() >= *request_time
            && let Some(&collector) = self.list_collectors().first()
        {
            if let Ok(reply) = self.environment.call(collector, &TotalsRequest, TOTALS_TIMEOUT).await {
                let space = reply.space.or(totals.as_ref().and_then(|totals| totals.space));
                *totals = Some(UsageTotals { space, ..reply });
            }
            *request_time = Instant::now() + TOTALS_LIFETIME;
        }
        totals.as_mut()?.wan_traffic.advance_to(Timestamp::now());
        totals.clone()
    }

    async fn send_reports(self: Arc<Self>) {
        let topology = self.roster.get_topology();
        let (is_server, peer_count) = (topology.is_server(topology.local_peer), topology.roster.peers.len() as u32);
        drop(topology);
        let (interval, start_delay) = match is_server {
            true => (SERVER_REPORT_INTERVAL, Duration::ZERO),
            false => (LAPTOP_REPORT_INTERVAL, (START_DELAY_PER_PEER * peer_count).mul_f64(rand::random())),
        };
        let (mut due_time, mut informed_collectors) = (Instant::now() + start_delay, Vec::new());
        let (mut reported_work, mut sampled_work) = Default::default();
        loop {
            sleep(SAMPLE_INTERVAL).await;
            self.sample_traffic();
            // An ordinary save is pending for less than two samples, and causes no report.
            let previous_work = std::mem::replace(&mut sampled_work, self.sync_reports.sum_pending_work());
            if ![sampled_work, previous_work].contains(&reported_work) {
                due_time = due_time.min(Instant::now());
            }
            // A new collector has no free space to report until it has heard from all servers.
            if Instant::now() < due_time && (!is_server || self.list_collectors() == informed_collectors) {
                continue;
            }
            let (collectors, own_id) = (self.list_collectors(), self.environment.peer_id);
            if collectors.contains(&own_id) && !informed_collectors.contains(&own_id) {
                self.store_reports(self.fetch_reports().await);
            }
            let report = self.build_report();
            let calls = collectors.iter().map(|&collector| self.environment.call(collector, &report, REPORT_TIMEOUT));
            if join_all(calls).await.iter().any(Result::is_ok) {
                self.store_traffic();
                reported_work = report.pending_work;
                (due_time, informed_collectors) = (Instant::now() + interval, collectors);
            }
        }
    }

    fn build_report(&self) -> UsageReport {
        let (usage, disk) = (self.store.get_usage(), self.store.get_health());
        UsageReport {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            stored_bytes: usage.retained_bytes + usage.cached_bytes,
            retained_bytes: disk.retained_bytes,
            available_bytes: disk.available_bytes,
            wan_traffic: self.sample_traffic(),
            pending_work: self.sync_reports.sum_pending_work(),
        }
    }

    fn sample_traffic(&self) -> MonthlyTraffic {
        let (sample, mut own_traffic) = (self.network.take_wan_traffic(), self.own_traffic.lock());
        own_traffic.advance_to(Timestamp::now());
        if let Some((site, traffic)) = sample {
            own_traffic.add_traffic(site, traffic);
        }
        own_traffic.clone()
    }

    /// Writes this peer's traffic to the database, from which the next start continues.
    pub(crate) fn store_traffic(&self) {
        self.environment.database.put_value(OWN_TRAFFIC, [], &self.sample_traffic());
    }
}
