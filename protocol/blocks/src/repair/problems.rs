//! Turns a survey of the servers into the problems that `status` lists.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_consensus::membership::{Instability, create_problem, format_peer_names};
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::{PeerId, VolumeId};
use meshdrive_core::interface::Problem;

use crate::repair::Repair;
use crate::repair::disk_problems::list_disk_problems;
use crate::repair::home_reports::HomeReport;
use crate::repair::laptop_reports::MAX_CLOCK_OFFSET;
use crate::repair::replica_reports::Summary;

/// The result of [`Repair::survey_replicas`].
#[derive(Default)]
pub struct ReplicaSurvey {
    /// What `status` says about replicas, unstable servers, clocks and disks.
    pub problems: Vec<Problem>,
    /// The peers whose disks have no space for replicas.
    pub full_peers: Vec<PeerId>,
    /// The content of each reachable home.
    pub homes: BTreeMap<VolumeId, HomeReport>,
}

impl Repair {
    /// Asks all live servers, and returns what `status` says about replicas, unstable servers, clocks and disks.
    pub async fn list_problems(&self) -> Vec<Problem> {
        self.survey_replicas().await.problems
    }

    /// Like [`Self::list_problems`], and also returns the figures that `status` shows.
    pub async fn survey_replicas(&self) -> ReplicaSurvey {
        let summary = self.fetch_summary().await;
        let mut problems = Vec::from_iter(summary.as_ref().and_then(|summary| self.describe_deficit(summary)));
        problems.extend(summary.as_ref().and_then(describe_lost_files));
        problems.extend(self.describe_pending_count(summary.as_ref()));
        if let Some(summary) = &summary {
            let instabilities = [Instability::RestartLoop, Instability::DuplicateIdentity];
            problems.extend(instabilities.into_iter().filter_map(|kind| self.describe_instability(summary, kind)));
            problems.extend(self.describe_wrong_clocks(summary));
            problems.extend(self.describe_single_site_content(summary));
        }
        let Summary { impaired_disks: mut disks, homes, .. } = summary.unwrap_or_default();
        disks.insert(self.environment.peer_id, self.store.get_health());
        problems.extend(list_disk_problems(&self.roster.get_roster(), &disks));
        let full_peers = disks.into_iter().filter(|(_, disk)| disk.is_full()).map(|(peer, _)| peer).collect();
        ReplicaSurvey { problems, full_peers, homes }
    }

    /// Returns how many of this server's trees had too few replicas in its last pass. It is `None` before the first
    /// pass, and while most servers are unreachable, because no pass runs then.
    pub fn count_under_replicated(&self) -> Option<u64> {
        self.build_view().has_majority().then_some(())?;
        self.replica_reports.last_pass.lock().as_ref().map(|pass| pass.report.under_replicated_count)
    }

    fn describe_deficit(&self, summary: &Summary) -> Option<Problem> {
        let (count, repair_delay) = (summary.under_replicated_count, self.roster.get_roster().repair_delay_seconds);
        let detail =
            format!("at least {count} versions are on fewer than {REPLICA_COUNT} reachable hosts, or at one site only");
        let remedy = format!(
            "Start the servers that are down. After {repair_delay} s of absence, their replicas are copied to other \
             servers that have free space."
        );
        (count > 0).then(|| create_problem("under_replicated", detail, &remedy))
    }

    fn describe_single_site_content(&self, summary: &Summary) -> Option<Problem> {
        let roster = self.roster.get_roster();
        let overdue_homes =
            summary.homes.iter().filter(|(_, home)| home.oldest_single_site_age > roster.get_repair_delay());
        let descriptions = Vec::from_iter(overdue_homes.filter_map(|(&volume, home)| {
            let (name, age) = (&roster.get_volume(volume)?.name, home.oldest_single_site_age.as_secs());
            Some(format!("{name} ({} bytes, the oldest for {age} s)", home.single_site_bytes))
        }));
        let detail = format!("these homes have content that exists only at their sites: {}", descriptions.join(", "));
        let remedy =
            "Restore the site's uplink, or wait until it has carried the content. The loss of the site would lose it.";
        (!descriptions.is_empty()).then(|| create_problem("single_site_content", detail, remedy))
    }

    fn describe_pending_count(&self, summary: Option<&Summary>) -> Option<Problem> {
        let detail = match summary {
            None => "no server has reported the state of the replicas".to_owned(),
            Some(summary) if !summary.pending_servers.is_empty() => format!(
                "these servers have not finished counting or copying their replicas: {}",
                self.format_names(summary.pending_servers.iter().copied())
            ),
            // This peer does not yet list a server that has stopped or begun to drain. Only servers see unstable ones.
            Some(summary)
                if summary.unstable_servers.is_empty()
                    && summary.servers_digest != self.build_view().hash_servers() =>
            {
                "a server has just started, stopped or begun to drain".to_owned()
            }
            Some(_) => return None,
        };
        Some(create_problem("checking_replicas", detail, "Wait before you take another server out of service."))
    }

    fn describe_instability(&self, summary: &Summary, kind: Instability) -> Option<Problem> {
        let duplicate_laptops = summary.suspect_laptops.iter().filter(|(_, state)| state.is_duplicate);
        let laptops = duplicate_laptops.map(|(laptop, _)| (laptop, &Instability::DuplicateIdentity));
        let peers = summary.unstable_servers.iter().chain(laptops).filter(|(_, instability)| **instability == kind);
        let peers = Some(peers.map(|(&peer, _)| peer).collect::<Vec<_>>()).filter(|peers| !peers.is_empty())?;
        let (code, symptom, remedy) = match kind {
            Instability::RestartLoop => ("restart_loop", "stop soon after each start", "Their logs name the cause."),
            Instability::DuplicateIdentity => (
                "duplicate_identity",
                "run twice, from copies of one data directory",
                "Stop one copy, and enrol its machine with `meshdrive join`.",
            ),
        };
        let detail = format!("these peers {symptom}: {}", self.format_names(peers));
        Some(create_problem(code, detail, remedy))
    }

    /// Compares each clock with the servers' median.
    fn describe_wrong_clocks(&self, summary: &Summary) -> Option<Problem> {
        let mut offsets: Vec<i64> = summary.clock_offsets.values().copied().collect();
        offsets.sort_unstable();
        let median = *offsets.get(offsets.len() / 2)?;
        let laptops = summary.suspect_laptops.iter().map(|(laptop, state)| (laptop, &state.clock_offset));
        let own_clock = (&self.environment.peer_id, &0);
        let clocks: BTreeMap<_, _> = laptops.chain(&summary.clock_offsets).chain([own_clock]).collect();
        let is_wrong = |offset: i64| Duration::from_nanos(offset.abs_diff(median)) > MAX_CLOCK_OFFSET;
        let peers: Vec<PeerId> =
            clocks.into_iter().filter(|(_, offset)| is_wrong(**offset)).map(|(&peer, _)| peer).collect();
        let detail = format!(
            "the clocks of these peers differ by more than {MAX_CLOCK_OFFSET:?} from those of most servers: {}",
            self.format_names(peers.iter().copied())
        );
        let remedy = "Set their clocks. The times of versions and the expiry of tickets depend on them.";
        (!peers.is_empty()).then(|| create_problem("wrong_clock", detail, remedy))
    }

    fn format_names(&self, peers: impl IntoIterator<Item = PeerId>) -> String {
        format_peer_names(&self.roster.get_roster(), peers)
    }
}

fn describe_lost_files(summary: &Summary) -> Option<Problem> {
    let detail = format!("no reachable server has the newest version of at least {} files", summary.lost_file_count);
    let remedy = "Start the servers that are down, and connect the laptops. If disks are lost, \
                  `GET /v1/replicas/DIRECTORY` shows those files as unavailable: \
                  replace each from a backup, restore an earlier version, or remove it.";
    (summary.lost_file_count > 0).then(|| create_problem("content_unavailable", detail, remedy))
}
