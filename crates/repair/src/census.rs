//! Shares the results of the passes: for `status`, and for removals that wait until a server is drained.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, stream};
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::environment::{Method, MonotonicTime, Request};
use meshdrive_core::ids::PeerId;
use meshdrive_drive::Problem;
use meshdrive_membership::ReplicaCensus;
use serde::{Deserialize, Serialize};

use crate::server_view::{LiveServersDigest, ServerView};
use crate::{Repair, STEP_TIMEOUT};

/// How long a laptop's status waits for a server on its LAN.
const SUMMARY_TIMEOUT: Duration = Duration::from_millis(250);
/// A server repeats a deficit after each pass. An announcement expires, in case the one that withdraws it is lost.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(60);
/// How often a server asks those that have not counted their replicas since the last start or stop of a server.
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(500);
const CONCURRENT_REPORT_REQUESTS: usize = 8;

/// What one pass of one server left undone. Each count is of that server's holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PassReport {
    /// Trees with too few confirmed replicas.
    pub under_replicated_count: u64,
    /// Trees that would have too few without the draining servers.
    pub draining_count: u64,
    /// Trees whose local copy is incomplete.
    pub damaged_count: u64,
    /// Files whose logs could not be read, and holds whose intents are unsettled.
    pub unreviewed_count: u64,
    /// The servers that were draining during this pass and the one before it.
    pub draining: BTreeSet<PeerId>,
    /// The live servers when the pass began.
    pub live_servers: LiveServersDigest,
}

impl PassReport {
    pub fn is_healthy(&self) -> bool {
        self.under_replicated_count + self.damaged_count + self.unreviewed_count == 0
    }
}

#[derive(Default)]
pub(crate) struct CensusState {
    last_pass: Option<(ServerView, PassReport)>,
    /// The last announcement of each server, with the time of its arrival.
    announcements: BTreeMap<PeerId, (MonotonicTime, u64)>,
    /// The last set of live servers of which each has reported a pass under that same set.
    counted_servers: LiveServersDigest,
}

impl CensusState {
    fn is_counted(&self, view: &ServerView) -> bool {
        self.last_pass.as_ref().is_some_and(|(last_view, report)| {
            last_view == view && report.unreviewed_count == 0 && report.live_servers == self.counted_servers
        })
    }

    pub fn has_damaged_local_copies(&self) -> bool {
        self.last_pass.as_ref().is_some_and(|(_, report)| report.damaged_count > 0)
    }
}

/// Asks a server for the report of its last pass.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportRequest;

impl Request for ReportRequest {
    const METHOD: Method = Method(901);
    type Reply = Option<PassReport>;
}

/// Tells the other servers how many of the sender's trees are under-replicated.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct DeficitAnnouncement {
    under_replicated_count: u64,
}

impl Request for DeficitAnnouncement {
    const METHOD: Method = Method(902);
    type Reply = ();
}

/// Asks a server for the highest count that any server has announced.
#[derive(Serialize, Deserialize)]
struct SummaryRequest;

impl Request for SummaryRequest {
    const METHOD: Method = Method(903);
    type Reply = u64;
}

impl Repair {
    pub(crate) fn serve_census(self: &Arc<Self>) {
        self.environment.serve(self, |repair, _, ReportRequest| {
            ready(repair.census.lock().last_pass.as_ref().map(|(_, report)| report.clone()))
        });
        self.environment.serve(self, |repair, _, SummaryRequest| ready(repair.get_highest_deficit()));
        self.environment.serve(self, |repair, sender, announcement: DeficitAnnouncement| {
            repair
                .census
                .lock()
                .announcements
                .insert(sender, (repair.environment.get_time(), announcement.under_replicated_count));
            ready(())
        });
    }

    pub(crate) fn publish_report(&self, view: &ServerView, report: PassReport) {
        let under_replicated_count = report.under_replicated_count;
        let previous = self.census.lock().last_pass.replace((view.clone(), report));
        if under_replicated_count > 0 || previous.is_some_and(|(_, report)| report.under_replicated_count > 0) {
            self.environment.notify(view.iterate_live_servers(), &DeficitAnnouncement { under_replicated_count });
        }
    }

    /// Servers notice a failure seconds apart, and only a tree's holders count it. So one server's pass proves nothing
    /// about the drive until all others have made theirs.
    pub(crate) async fn collect_reports(self: Arc<Self>) {
        let (mut live_servers, mut pending_servers) = (LiveServersDigest::default(), BTreeSet::new());
        loop {
            self.environment.sleep(REPORT_POLL_INTERVAL).await;
            if let Some((view, report)) = &self.census.lock().last_pass
                && report.live_servers != live_servers
            {
                (live_servers, pending_servers) = (report.live_servers, view.iterate_live_servers().collect());
            }
            let request_report =
                |server| self.environment.call(server, &ReportRequest, STEP_TIMEOUT).map(move |reply| (server, reply));
            let mut replies =
                stream::iter(pending_servers.clone()).map(request_report).buffer_unordered(CONCURRENT_REPORT_REQUESTS);
            // Stopping at the first difference keeps the traffic low while many servers start.
            while let Some((server, Ok(Some(report)))) = replies.next().await
                && report.live_servers == live_servers
            {
                pending_servers.remove(&server);
            }
            if pending_servers.is_empty() {
                self.census.lock().counted_servers = live_servers;
            }
        }
    }

    /// Several servers count the same tree, so the highest count is a lower bound of the drive's.
    fn get_highest_deficit(&self) -> u64 {
        let census = self.census.lock();
        let now = self.environment.get_time();
        let current =
            census.announcements.values().filter(|(arrival_time, _)| now < *arrival_time + ANNOUNCEMENT_LIFETIME);
        let own_count = census.last_pass.as_ref().map_or(0, |(_, report)| report.under_replicated_count);
        current.map(|&(_, count)| count).fold(own_count, u64::max)
    }

    /// Returns what `status` says about replicas.
    pub async fn list_problems(&self) -> Vec<Problem> {
        let view = self.build_view();
        let mut problems = Vec::new();
        // Read before the deficit, which a pass that ends meanwhile may raise.
        let is_counting = self.has_holds() && !self.census.lock().is_counted(&view);
        let deficit =
            if self.is_server() { self.get_highest_deficit() } else { self.fetch_deficit(&view).await.unwrap_or(0) };
        if deficit > 0 {
            let repair_delay = self.roster.get_roster().repair_delay_seconds;
            problems.push(Problem {
                code: "under_replicated".to_owned(),
                detail: format!("at least {deficit} versions have fewer than {REPLICA_COUNT} reachable replicas"),
                remedy: format!(
                    "Start the servers that are down. After {repair_delay} s of absence, their replicas are copied to \
                     other servers that have free space."
                ),
            });
        }
        if is_counting {
            problems.push(Problem {
                code: "checking_replicas".to_owned(),
                detail: "a server has started or stopped, and not all servers have counted their replicas since"
                    .to_owned(),
                remedy: "Wait before you take another server out of service.".to_owned(),
            });
        }
        problems
    }

    fn has_holds(&self) -> bool {
        self.is_server() && !self.swarm.list_holds(None, 1).is_empty()
    }

    async fn fetch_deficit(&self, view: &ServerView) -> Option<u64> {
        let measure = |server| Some((self.environment.transport.get_round_trip_time(server)?, server));
        let (_, nearest) = view.iterate_live_servers().filter_map(measure).min()?;
        self.environment.call(nearest, &SummaryRequest, SUMMARY_TIMEOUT).await.ok()
    }
}

#[async_trait]
impl ReplicaCensus for Repair {
    async fn count_remaining_replicas(&self, servers: &[PeerId], timeout: Duration) -> Option<u64> {
        let view = self.build_view();
        let mut reporters = servers.to_vec();
        if servers.iter().any(|&server| view.get_boot_id(server).is_none()) {
            // The other holders report for an unreachable server, unless all holders of a tree may be unreachable.
            reporters = view.iterate_live_servers().collect();
            if view.servers.len() - reporters.len() >= REPLICA_COUNT {
                return None;
            }
        }
        let requests = reporters.into_iter().map(|server| self.environment.call(server, &ReportRequest, timeout));
        let count_remaining = |report: Option<PassReport>| {
            let report = report.filter(|report| servers.iter().all(|server| report.draining.contains(server)))?;
            Some(report.draining_count + report.unreviewed_count)
        };
        try_join_all(requests).await.ok()?.into_iter().map(count_remaining).sum()
    }
}
