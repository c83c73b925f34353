//! What each peer reports about itself, and the drive's totals.

use std::collections::BTreeMap;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::{PeerId, SiteId};
use meshdrive_core::interface::{DriveSpace, PendingWork};
use meshdrive_core::roster::Peer;
use meshdrive_net::Traffic;
use serde::{Deserialize, Serialize};

/// WAN traffic in one calendar month of UTC.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MonthlyTraffic {
    /// The year and the month.
    month: (i16, i8),
    pub(crate) by_site: BTreeMap<SiteId, Traffic>,
}

impl MonthlyTraffic {
    /// Starts at 0 again if `now` is in another month.
    pub(super) fn advance_to(&mut self, now: Timestamp) {
        let date = now.to_zoned_datetime(TimeZone::UTC).date();
        if self.month != (date.year(), date.month()) {
            *self = Self { month: (date.year(), date.month()), by_site: BTreeMap::new() };
        }
    }

    pub(super) fn add_traffic(&mut self, site: SiteId, traffic: Traffic) {
        *self.by_site.entry(site).or_default() += traffic;
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UsageReport {
    /// The release of meshdrive.
    pub(crate) version: String,
    pub(crate) stored_bytes: u64,
    pub(super) retained_bytes: u64,
    pub(super) available_bytes: u64,
    pub(super) wan_traffic: MonthlyTraffic,
    pub(crate) pending_work: PendingWork,
}

/// The last report of each peer, with the time of its arrival in seconds since 1970.
pub(crate) type Reports = BTreeMap<PeerId, (i64, UsageReport)>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UsageTotals {
    /// `None` until every live server has reported.
    pub(crate) space: Option<DriveSpace>,
    pub(crate) wan_traffic: MonthlyTraffic,
}

pub(super) fn sum_traffic(reports: &Reports, now: Timestamp) -> MonthlyTraffic {
    let mut total = MonthlyTraffic::default();
    total.advance_to(now);
    for MonthlyTraffic { month, by_site } in reports.values().map(|(_, report)| &report.wan_traffic) {
        if *month == total.month {
            by_site.iter().for_each(|(&site, &traffic)| total.add_traffic(site, traffic));
        }
    }
    total
}

pub(super) fn compute_space<'a>(reports: &Reports, live_servers: impl Iterator<Item = &'a Peer>) -> Option<DriveSpace> {
    let (mut retained_bytes, mut available_by_host) = (0_u64, BTreeMap::<&str, u128>::new());
    for server in live_servers {
        let (_, report) = reports.get(&server.id)?;
        retained_bytes = retained_bytes.saturating_add(report.retained_bytes);
        if !server.is_draining {
            *available_by_host.entry(&server.host).or_default() += u128::from(report.available_bytes);
        }
    }
    let available_bytes = compute_capacity(available_by_host.into_values().collect());
    Some(DriveSpace { used_bytes: retained_bytes / REPLICA_COUNT as u64, available_bytes })
}

/// Returns the most content that fits on hosts with `available_bytes`, if no host has two replicas of one byte.
fn compute_capacity(mut available_bytes: Vec<u128>) -> u64 {
    available_bytes.sort_unstable();
    // If the largest hosts have one replica each, the others must hold the remaining ones.
    let compute_bound = |large_count| {
        available_bytes.iter().rev().skip(large_count).sum::<u128>() / (REPLICA_COUNT - large_count) as u128
    };
    (0..REPLICA_COUNT).map(compute_bound).fold(i64::MAX as u128, u128::min) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_needs_three_hosts_for_each_byte() {
        for (hosts, expected) in
            [(&[900, 900][..], 0), (&[30, 30, 30, 30], 40), (&[900, 10, 10, 10], 15), (&[5, 900, 900, 6], 11)]
        {
            assert_eq!(compute_capacity(hosts.to_vec()), expected, "{hosts:?}");
        }
    }

    #[test]
    fn traffic_of_an_earlier_month_does_not_count() {
        let [january, february] = ["2027-01-31T23:59:59Z", "2027-02-01T00:00:00Z"].map(|time| time.parse().unwrap());
        let (site, mut reports, mut wan_traffic) = (SiteId(1), Reports::new(), MonthlyTraffic::default());
        for (peer, time, sent_bytes) in [(0, january, 100), (1, february, 10), (2, february, 1)] {
            wan_traffic.advance_to(time);
            wan_traffic.add_traffic(site, Traffic { sent_bytes, received_bytes: 0 });
            reports.insert(PeerId(peer), (0, UsageReport { wan_traffic: wan_traffic.clone(), ..Default::default() }));
        }
        assert_eq!(sum_traffic(&reports, february).by_site[&site].sent_bytes, 10 + 11);
    }
}
