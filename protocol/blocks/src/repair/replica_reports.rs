//! Collects the results of all servers' passes: for `status`, and for removals that wait until a server is drained.
//!
//! Only a tree's holders count its replicas, and servers notice a failure seconds apart. So an answer rests on a report
//! from every live server, given after the question, of a pass under the servers that are live now.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{join_all, try_join_all};
use meshdrive_consensus::membership::{Instability, ReplicaReporter};
use meshdrive_core::chunk_store::DiskHealth;
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::environment::{Method, MonotonicTime, Request};
use meshdrive_core::ids::{PeerId, RosterVersion, VolumeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::repair::Repair;
use crate::repair::home_reports::HomeReport;
use crate::repair::laptop_reports::LaptopState;
use crate::repair::server_view::{ServerView, ServersDigest};

/// The timeout of a report from a server that answers pings.
const REPORT_TIMEOUT: Duration = Duration::from_secs(4);
/// A summary waits for the running survey, and then for its own.
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(10);
/// A laptop asks a second server for the summary if the nearest has just stopped or started.
const MAX_SURVEYOR_COUNT: usize = 2;
/// A server's surveys send at most one request in this time, on average.
const SURVEY_INTERVAL_PER_SERVER: Duration = Duration::from_millis(5);

/// What one pass of one server left undone. Each count is of that server's replica references.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PassReport {
    /// Trees with too few confirmed replicas.
    pub under_replicated_count: u64,
    /// Trees that need a draining server, and receipts of this one that a save can still use.
    pub draining_count: u64,
    /// Trees whose local copy is incomplete.
    pub damaged_count: u64,
    /// Files whose logs could not be read, and unsettled intents whose holders are too few.
    pub unevaluated_count: u64,
    /// Newest versions with a stripe that this server and all other live holders have lost. It is sent as a part of
    /// [`ServerReport::lost_file_count`].
    #[serde(skip)]
    pub lost_count: u64,
    /// For each home, the trees with too few replicas at its site. They are sent in [`ServerReport::homes`].
    #[serde(skip)]
    pub incomplete_counts: BTreeMap<VolumeId, u64>,
}

impl PassReport {
    pub fn is_healthy(&self) -> bool {
        self.under_replicated_count + self.draining_count + self.damaged_count + self.unevaluated_count == 0
    }
}

/// A pass, with the inputs that it began with.
pub(crate) struct CompletedPass {
    pub view: Arc<ServerView>,
    pub late_save_count: u64,
    /// The files of local homes that had been reported for the off-site queue at its end.
    pub reported_file_count: u64,
    pub report: PassReport,
}

#[derive(Default)]
pub(crate) struct ReplicaReports {
    pub last_pass: Mutex<Option<CompletedPass>>,
    /// Versions that were decided with too few confirmed holders. Their saves were in flight when those failed.
    pub late_save_count: AtomicU64,
    /// The replica references that the running pass of a retired server has not finished. A removal takes its decline
    /// as progress.
    pub pending_reference_count: AtomicU64,
    /// The replica references that passes have visited since the start.
    pub visited_reference_count: AtomicU64,
    survey_count: AtomicU64,
    /// The last summary, with the number of its survey and the earliest time of the next one.
    last_survey: tokio::sync::Mutex<(u64, MonotonicTime, Summary)>,
}

/// Asks a server for its [`ServerReport`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportRequest;

impl Request for ReportRequest {
    const METHOD: Method = Method::GET_REPAIR_REPORT;
    type Reply = ServerReport;
}

/// A server's state when it answers.
#[derive(Serialize, Deserialize)]
pub(crate) struct ServerReport {
    last_pass: PassReport,
    /// Whether nothing that `last_pass` depends on has changed since it began. For a draining server, that pass also
    /// began after its last handover, its last receipt and its last adoption.
    is_current: bool,
    pending_reference_count: u64,
    /// The files of its shards or replica references that no live server holds, if it has checked that under the current servers.
    lost_file_count: Option<u64>,
    unstarted_servers: BTreeSet<PeerId>,
    /// It includes the verification and the import of packs, for which no other server's removal waits.
    is_catching_up: bool,
    servers_digest: ServersDigest,
    roster_version: RosterVersion,
    suspect_laptops: Vec<(PeerId, LaptopState)>,
    /// The servers that run twice. Only those that get their heartbeats can tell.
    duplicate_servers: Vec<PeerId>,
    wall_time_ns: i64,
    disk: DiskHealth,
    homes: BTreeMap<VolumeId, HomeReport>,
}

/// Asks a server to survey all live servers.
#[derive(Serialize, Deserialize)]
struct SummaryRequest;

impl Request for SummaryRequest {
    const METHOD: Method = Method::GET_REPAIR_SUMMARY;
    type Reply = Summary;
}

/// The result of one survey.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// Several servers count the same tree, so this highest count is a lower bound of the drive's.
    pub under_replicated_count: u64,
    /// The same for the files whose newest version no live server holds.
    pub lost_file_count: u64,
    /// The live servers that have not completed a count under `servers_digest`.
    pub pending_servers: BTreeSet<PeerId>,
    pub servers_digest: ServersDigest,
    pub unstable_servers: BTreeMap<PeerId, Instability>,
    /// Each server's wall clock minus that of the peer that has this summary, in nanoseconds.
    pub clock_offsets: BTreeMap<PeerId, i64>,
    /// The laptops that a server has reported, with clock offsets like those above.
    pub suspect_laptops: BTreeMap<PeerId, LaptopState>,
    pub impaired_disks: BTreeMap<PeerId, DiskHealth>,
    /// The homes with a quorum.
    pub homes: BTreeMap<VolumeId, HomeReport>,
    /// The surveying server's wall clock when it answered.
    wall_time_ns: i64,
}

impl Repair {
    pub(crate) fn serve_replica_reports(self: &Arc<Self>) {
        self.environment.serve(self, async |repair: Arc<Self>, _, ReportRequest| repair.build_report().await);
        self.environment.serve(self, async |repair: Arc<Self>, _, SummaryRequest| repair.get_new_summary().await);
    }

    async fn build_report(&self) -> ServerReport {
        let has_recent_saves = self.flush_off_site_queue().await;
        // These are read before the view, which counts the quarantined objects and the adopted replica references.
        let is_verified = !self.store.has_unverified_packs() && !self.store.has_imported_replicas();
        let is_adopting = self.store.has_imported_replicas() || self.has_pending_adoptions();
        let mut homes = self.list_own_home_reports();
        homes.values_mut().filter(|_| !has_recent_saves).for_each(|home| home.counted_servers = None);
        let (roster_version, view) = (self.roster.get_roster().version, self.build_view());
        let (last_pass, late_save_count) =
            (self.replica_reports.last_pass.lock(), &self.replica_reports.late_save_count);
        let is_current = |pass: &CompletedPass| {
            (&pass.view, pass.late_save_count) == (&view, late_save_count.load(Ordering::SeqCst))
                && (view.is_retired() && !is_adopting || !view.draining.contains(&self.environment.peer_id))
        };
        let lost_files = self.lost_files.lock();
        let lost_count = last_pass.as_ref().map_or(0, |pass| pass.report.lost_count).max(lost_files.file_count);
        let lost_count = lost_count.max(self.missing_shares.lock().lost_files.len() as u64);
        let lost_file_count = (lost_files.view.as_ref() == Some(&view)).then_some(lost_count);
        drop(lost_files);
        let get_report = |pass: &CompletedPass| {
            // A server that has returned since may have the missing copies. The pass is then not current either.
            let has_returned =
                |server| pass.view.get_boot_id(server).is_none() && pass.view.servers.contains_key(&server);
            let is_obsolete = view.iterate_live_servers().any(has_returned);
            let under_replicated_count = if is_obsolete { 0 } else { pass.report.under_replicated_count };
            PassReport { under_replicated_count, ..pass.report.clone() }
        };
        ServerReport {
            lost_file_count,
            unstarted_servers: self.list_unstarted_servers(&view),
            last_pass: last_pass.as_ref().map(get_report).unwrap_or_default(),
            is_current: last_pass.as_ref().is_some_and(is_current),
            pending_reference_count: self.replica_reports.pending_reference_count.load(Ordering::Relaxed),
            is_catching_up: !is_verified || !self.consensus.recovery.list_catching_up_shards().is_empty(),
            servers_digest: view.hash_servers(),
            roster_version,
            suspect_laptops: self.list_suspect_laptops(),
            duplicate_servers: view
                .servers
                .keys()
                .copied()
                .filter(|&server| self.liveness.is_duplicate(server))
                .collect(),
            disk: self.store.get_health(),
            homes,
            wall_time_ns: self.environment.runtime.get_wall_time_ns(),
        }
    }

    /// Returns the summary of a survey that began after this call, or `None` if a laptop reaches no server.
    pub(crate) async fn fetch_summary(&self) -> Option<Summary> {
        if self.is_server() {
            return Some(self.get_new_summary().await);
        }
        let (view, mut summary) = (self.build_view(), None);
        for server in self.list_nearest_servers().into_iter().take(MAX_SURVEYOR_COUNT) {
            let deadline = self.environment.get_time() + SUMMARY_TIMEOUT;
            let reply = self.block_service.call_while_responsive(server, SummaryRequest, SUMMARY_TIMEOUT).await;
            summary = reply.ok().map(|reply| self.convert_clock_offsets(reply)).or(summary);
            // A server that has just started does not know yet that the others of its home are live.
            let mut local_homes = view.homes.iter().filter(|(_, home)| home.is_local && home.has_quorum);
            if summary.as_ref().is_some_and(|summary| local_homes.all(|(volume, _)| summary.homes.contains_key(volume)))
                || self.environment.get_time() >= deadline
            {
                break;
            }
        }
        summary
    }

    /// Makes the clock offsets in a server's new `summary` relative to this peer's clock.
    fn convert_clock_offsets(&self, mut summary: Summary) -> Summary {
        let offset = self.compute_clock_offset(summary.wall_time_ns);
        let laptop_offsets = summary.suspect_laptops.values_mut().map(|state| &mut state.clock_offset);
        summary
            .clock_offsets
            .values_mut()
            .chain(laptop_offsets)
            .for_each(|other| *other = other.saturating_add(offset));
        summary
    }

    pub(crate) fn find_nearest_server(&self) -> Option<PeerId> {
        self.list_nearest_servers().first().copied()
    }

    /// Returns the live servers, the nearest first.
    fn list_nearest_servers(&self) -> Vec<PeerId> {
        let get_distance = |&server: &PeerId| {
            (
                server != self.environment.peer_id,
                self.environment.transport.get_round_trip_time(server).unwrap_or(Duration::MAX),
            )
        };
        let mut servers = Vec::from_iter(self.build_view().iterate_live_servers());
        servers.sort_by_cached_key(get_distance);
        servers
    }

    /// Concurrent callers share the next survey.
    async fn get_new_summary(&self) -> Summary {
        let earlier_count = self.replica_reports.survey_count.load(Ordering::SeqCst);
        let (number, next_time, summary) = &mut *self.replica_reports.last_survey.lock().await;
        if *number <= earlier_count {
            self.environment.sleep(self.environment.get_remaining_time(*next_time)).await;
            let new_number = self.replica_reports.survey_count.fetch_add(1, Ordering::SeqCst) + 1;
            let start_time = self.environment.get_time();
            (*summary, *number) = (self.survey_servers().await, new_number);
            *next_time = start_time + SURVEY_INTERVAL_PER_SERVER * summary.clock_offsets.len() as u32;
        }
        Summary { wall_time_ns: self.environment.runtime.get_wall_time_ns(), ..summary.clone() }
    }

    async fn survey_servers(&self) -> Summary {
        let view = self.build_view();
        let mut summary = Summary {
            servers_digest: view.hash_servers(),
            unstable_servers: view.unstable.clone(),
            ..Summary::default()
        };
        if view.homes.is_empty() && !self.consensus.recovery.list_catching_up_shards().is_empty() {
            // Clients poll the status while a whole drive starts, and no report could make it clean.
            summary.pending_servers.insert(self.environment.peer_id);
            return summary;
        }
        let fetch_report = async |server| {
            let report = self.block_service.call_while_responsive(server, ReportRequest, REPORT_TIMEOUT).await.ok();
            (server, report.map(|report| (self.compute_clock_offset(report.wall_time_ns), report)))
        };
        let servers: Vec<PeerId> = view.iterate_live_servers().collect();
        summary.pending_servers.extend(&servers);
        for (&volume, _) in view.homes.iter().filter(|(_, home)| home.has_quorum) {
            let (counted_servers, incomplete_version_count) = (view.hash_home_servers(volume), Some(0));
            summary
                .homes
                .insert(volume, HomeReport { counted_servers, incomplete_version_count, ..Default::default() });
        }
        for (server, reply) in join_all(servers.into_iter().map(fetch_report)).await {
            for (volume, total) in &mut summary.homes {
                let report = reply.as_ref().map(|(_, report)| report);
                let mut home = report.and_then(|report| report.homes.get(volume)).copied().unwrap_or_default();
                if report.is_some_and(|report| report.servers_digest != summary.servers_digest) {
                    home.incomplete_version_count = None;
                }
                *total = total.merge(home, view.homes[volume].servers.contains(&server));
            }
            let Some((clock_offset, report)) = reply else { continue };
            let PassReport { under_replicated_count, draining_count, unevaluated_count, .. } = report.last_pass;
            summary.clock_offsets.insert(server, clock_offset);
            summary.impaired_disks.extend(report.disk.is_impaired().then_some((server, report.disk)));
            summary
                .unstable_servers
                .extend(report.duplicate_servers.iter().map(|&server| (server, Instability::DuplicateIdentity)));
            for &(laptop, state) in &report.suspect_laptops {
                let clock_offset = state.clock_offset.saturating_add(clock_offset);
                summary.suspect_laptops.insert(laptop, LaptopState { clock_offset, ..state });
            }
            summary.under_replicated_count = summary.under_replicated_count.max(under_replicated_count);
            summary.lost_file_count = summary.lost_file_count.max(report.lost_file_count.unwrap_or(0));
            if report.is_current
                && report.lost_file_count.is_some()
                && report.servers_digest == summary.servers_digest
                && !report.is_catching_up
                && (draining_count, unevaluated_count) == (0, 0)
            {
                summary.pending_servers.remove(&server);
            }
        }
        summary
    }

    pub(crate) fn compute_clock_offset(&self, wall_time_ns: i64) -> i64 {
        wall_time_ns.saturating_sub(self.environment.runtime.get_wall_time_ns())
    }
}

#[async_trait]
impl ReplicaReporter for Repair {
    async fn count_remaining_replicas(&self, servers: &[PeerId], timeout: Duration) -> Option<u64> {
        let (roster_version, view) = (self.roster.get_roster().version, self.build_view());
        let mut reporters = servers.to_vec();
        let mut unreachable_servers = Vec::new();
        if servers.iter().any(|&server| view.get_boot_id(server).is_none()) {
            (reporters, unreachable_servers) =
                view.servers.keys().partition(|&&server| view.get_boot_id(server).is_some());
        }
        let requests = reporters.into_iter().map(|server| self.environment.call(server, &ReportRequest, timeout));
        let count_remaining = |report: ServerReport| {
            if report.is_current && report.roster_version >= roster_version {
                Some(report.last_pass.draining_count.saturating_add(report.last_pass.unevaluated_count))
            } else {
                Some(report.pending_reference_count).filter(|&count| count > 0)
            }
        };
        let reports = try_join_all(requests).await.ok()?;
        // The other holders report for an unreachable server, unless all holders of a tree may be unreachable. A server
        // that none has seen running holds nothing.
        let has_started = |server: &PeerId| {
            reports.is_empty() || reports.iter().any(|report| !report.unstarted_servers.contains(server))
        };
        if unreachable_servers.into_iter().filter(has_started).count() >= REPLICA_COUNT {
            return None;
        }
        reports.into_iter().map(count_remaining).try_fold(0, |total: u64, count| Some(total.saturating_add(count?)))
    }
}
