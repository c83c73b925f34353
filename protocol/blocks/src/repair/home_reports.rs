//! What the servers report about the content of each home.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use meshdrive_core::ids::VolumeId;
use meshdrive_core::interface::VolumeStatus;
use serde::{Deserialize, Serialize};

use crate::repair::Repair;
use crate::repair::server_view::ServersDigest;

/// The state of one home's content, on one server or on all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HomeReport {
    /// The bytes of newest versions that no other site has. Each version counts on one server.
    pub single_site_bytes: u64,
    /// The time since the oldest save of those.
    pub oldest_single_site_age: Duration,
    /// Identifies the live servers of the home, among which the versions are divided. It is `None` until each of them has
    /// queued all of its part.
    pub(crate) counted_servers: Option<ServersDigest>,
    /// A lower bound of the versions that have too few copies at the home's site, which is 0 only if there are none. It is
    /// `None` until each live server has counted them under the present servers and homes.
    pub incomplete_version_count: Option<u64>,
}

impl HomeReport {
    /// Returns whether the single-site figures are exact. Otherwise they are lower bounds.
    pub fn is_counted(&self) -> bool {
        self.counted_servers.is_some()
    }

    /// Returns false for a lower bound of 0, which must not be shown as "nothing is at risk".
    pub fn has_single_site_figures(&self) -> bool {
        self.is_counted() || self.single_site_bytes > 0
    }

    /// Sets the figures of `status`.
    pub fn fill_status(&self, status: &mut VolumeStatus) {
        let has_figures = self.has_single_site_figures();
        status.single_site_bytes = has_figures.then_some(self.single_site_bytes);
        status.oldest_single_site_seconds = has_figures.then_some(self.oldest_single_site_age.as_secs());
        status.single_site_is_lower_bound = has_figures && !self.is_counted();
        status.incomplete_version_count = self.incomplete_version_count;
    }

    /// Adds the report `other` of a server, which is at the home's site if `is_at_home`.
    pub(crate) fn merge(self, other: Self, is_at_home: bool) -> Self {
        let counts = self.incomplete_version_count.zip(other.incomplete_version_count);
        Self {
            single_site_bytes: self.single_site_bytes.saturating_add(other.single_site_bytes),
            oldest_single_site_age: self.oldest_single_site_age.max(other.oldest_single_site_age),
            counted_servers: self
                .counted_servers
                .filter(|&digest| !is_at_home || other.counted_servers == Some(digest)),
            incomplete_version_count: counts.map(|(first, second)| first.max(second)),
        }
    }
}

impl Repair {
    /// Returns this server's part of the report of each home that it reaches or that is at its site. It sends no message.
    pub fn list_own_home_reports(&self) -> BTreeMap<VolumeId, HomeReport> {
        let (view, now_ns) = (self.build_view(), self.environment.runtime.get_wall_time_ns());
        let last_pass = self.replica_reports.last_pass.lock();
        let late_save_count = self.replica_reports.late_save_count.load(Ordering::SeqCst);
        let last_pass = last_pass.as_ref().filter(|pass| pass.late_save_count == late_save_count);
        let queued_pass = last_pass.filter(|pass| self.off_site_copies.has_queued_files(pass.reported_file_count));
        let last_pass = last_pass.filter(|pass| pass.view == view).map(|pass| &pass.report);
        let homes = view.homes.iter().filter(|(_, home)| home.is_maintained());
        let reports = homes.map(|(&volume, home)| {
            let (single_site_bytes, oldest_ns) = match home.is_local {
                true => self.off_site_copies.queue.lock().summarize_volume(volume),
                false => (0, None),
            };
            let age_ns = oldest_ns.map_or(0, |time_ns| now_ns.saturating_sub(time_ns).max(0));
            let incomplete_version_count =
                last_pass.map(|pass| pass.incomplete_counts.get(&volume).copied().unwrap_or(0));
            let oldest_single_site_age = Duration::from_nanos(age_ns as u64);
            // The senders change with the home's live servers, and only a pass finds the versions of a new sender.
            let counted_servers = queued_pass.and_then(|pass| pass.view.hash_home_servers(volume));
            let counted_servers = counted_servers.filter(|&digest| view.hash_home_servers(volume) == Some(digest));
            (
                volume,
                HomeReport { single_site_bytes, oldest_single_site_age, counted_servers, incomplete_version_count },
            )
        });
        reports.collect()
    }
}
