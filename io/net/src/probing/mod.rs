//! Measures a site's link before any save needs it, so that its class is only the guess for the first second.
//!
//! The site's first live server probes paths to servers of other sites. A path is as fast as its slower end, so the best
//! path counts. Every server with a link to it gets the result. journal/link-probes.md has the reasons.

mod train;

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::codec::{decode_request, encode};
use meshdrive_core::environment::{Method, Priority, Transport, wait_until};
use meshdrive_core::ids::{PeerId, SiteId, compute_rendezvous_weight};
use meshdrive_core::roster::PeerKind;
use tokio::time::{Instant, sleep, timeout};

use self::train::{FIRST_TRAIN_BYTES, MAX_TRAIN_BYTES, exchange_trains};
pub(crate) use self::train::{answer_train, write_train};
use crate::Network;
use crate::congestion::PathProfile;
use crate::link::Link;
use crate::topology::RoutingTable;
use crate::uplink::{FAST_RATE, LinkMeasurement, Measurements};
use crate::wire::Failure;

/// What a link with `FAST_RATE` is assumed to carry at least, so that congestion still shows one of 400 Mbit/s.
const MIN_FAST_RATE: u64 = 55_000_000;
/// No measurement is below this, in bytes a second.
const MIN_RATE: u64 = 8000;
/// A peer with a lower `upload_limit` or `download_limit` neither sends nor answers probes, which would exceed it.
const MIN_PROBING_LIMIT: u64 = 10_000_000;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(3600);
/// A starting server's CPU is busy, and its probes may agree on such a rate by chance. So the first one is repeated early.
const DOUBTFUL_RATES: Range<u64> = 6_000_000..FAST_RATE;
const FIRST_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(20);
/// The measurement is repeated if the uplink's estimate falls below this share of it.
const MIN_ESTIMATE_SHARE: f64 = 0.6;
const ESTIMATE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The pause after a measurement is back at `FIRST_RETRY_DELAY` once none was needed for this many times its length.
const RETRY_RESET_FACTOR: u32 = 16;
/// The pause before a failed or doubtful measurement is repeated. It doubles each time.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The time for which trains are sized. It doubles after each failed measurement, up to the second value.
const TRAIN_DURATIONS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(80));
/// From this rate on, long trains cost more than precision gains. No further partner is tried once a path's rate times
/// the number of partners reaches it.
const HIGH_RATE: u64 = 20_000_000;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PARTNER_COUNT: usize = 5;
/// A direction's rate is that of this many samples within `MAX_SPREAD`. A slow CPU gives no such agreement.
const AGREEING_SAMPLE_COUNT: usize = 3;
const MAX_SPREAD: f64 = 1.15;
const MAX_SAMPLE_COUNT: usize = 6;
/// A partner is not the bottleneck if its own link is this many times faster than the path.
const CONFIRMING_FACTOR: f64 = 1.5;

impl LinkMeasurement {
    pub(crate) fn get_min_rate(&self) -> u64 {
        self.upload_rate.min(self.download_rate)
    }

    /// Returns the least that the uplink and the downlink carry, each with whether that is also its limit.
    pub(crate) fn get_lower_bounds(&self) -> [(f64, bool); 2] {
        let get_bound = |rate| if rate < FAST_RATE { (rate as f64, true) } else { (MIN_FAST_RATE as f64, false) };
        [self.upload_rate, self.download_rate].map(get_bound)
    }

    fn is_faster_than(&self, rate: u64) -> bool {
        self.get_min_rate() as f64 >= CONFIRMING_FACTOR * rate as f64
    }
}

/// The probes of the path to one server of another site. Arrays have the upload, then the download.
struct PathProbe {
    site: SiteId,
    link: Arc<Link>,
    train_lengths: [u32; 2],
    samples: [Vec<u64>; 2],
}

impl PathProbe {
    /// Exchanges trains until each direction has another sample.
    async fn add_samples(&mut self, train_duration: Duration) -> Option<()> {
        let mut rates = [None; 2];
        // Two steps lead from the shortest train to the longest.
        for _ in 0..5 {
            let arrivals =
                timeout(EXCHANGE_TIMEOUT, exchange_trains(&self.link, self.train_lengths)).await.ok()?.ok()?;
            for ((arrival, length), rate) in arrivals.into_iter().zip(&mut self.train_lengths).zip(&mut rates) {
                *rate = arrival.get_rate().or((*length == MAX_TRAIN_BYTES).then_some(FAST_RATE)).or(*rate);
                *length = arrival.compute_next_length(*length, train_duration);
            }
            if let [Some(upload_rate), Some(download_rate)] = rates {
                self.samples[0].push(upload_rate);
                self.samples[1].push(download_rate);
                return Some(());
            }
        }
        None
    }

    fn get_first_rate(&self) -> u64 {
        self.samples[0][0].min(self.samples[1][0])
    }
}

/// Returns whether a peer with this `upload_limit` or `download_limit` takes part in probes.
fn permits_probes(limit: Option<u64>) -> bool {
    limit.is_none_or(|limit| limit == 0 || limit >= MIN_PROBING_LIMIT)
}

/// Returns the rate on which `samples` agree. One higher sample is ignored, since a late reader sees a train compressed.
fn find_agreed_rate(samples: &[u64]) -> Option<u64> {
    let mut rates = samples.to_vec();
    rates.sort_by_cached_key(|&rate| Reverse(rate));
    if rates.get(1) == Some(&FAST_RATE) {
        return Some(FAST_RATE);
    }
    // High rates that disagree are those of a busy CPU, so the link is faster than all of them.
    let is_high = rates.get(1).is_some_and(|&rate| rate >= HIGH_RATE) && rates.len() > AGREEING_SAMPLE_COUNT;
    let agrees = |group: &&[u64]| group[0] as f64 <= MAX_SPREAD * group[AGREEING_SAMPLE_COUNT - 1] as f64;
    rates
        .windows(AGREEING_SAMPLE_COUNT)
        .take(2)
        .find(agrees)
        .map(|group| group[AGREEING_SAMPLE_COUNT / 2])
        .or(is_high.then_some(FAST_RATE))
}

impl Network {
    /// Returns whether the rate limits leave room for probes of the link.
    pub(crate) fn may_probe(&self) -> bool {
        let limits = self.get_rate_limits();
        permits_probes(limits.upload_limit) && permits_probes(limits.download_limit)
    }

    /// Returns the current estimates of this site's link, or else the lower bounds from its last probe.
    pub(crate) fn get_link_rates(&self) -> crate::LinkRates {
        let (uplink, site) = (&self.payload_io.uplink, self.get_topology().local_site);
        let bounds = site.and_then(|site| Some(uplink.measurements.borrow().get(&site)?.1.get_lower_bounds()));
        let estimates = [uplink.get_measured_rate(), uplink.get_download_rate()];
        let get_bound = |index: usize| bounds.map(|bounds| (bounds[index].0 as u64, false));
        std::array::from_fn(|index| estimates[index].map(|rate| (rate, true)).or(get_bound(index)))
    }

    /// Measures the site's link whenever that is due and this peer is the site's first live server.
    pub(crate) async fn probe_site_link(self: Arc<Self>) {
        let uplink = &self.payload_io.uplink;
        let get_kind = |topology: &RoutingTable| topology.get_local_peer().map(|peer| peer.kind);
        if self.wait_for_topology(get_kind).await != PeerKind::Server {
            return;
        }
        let (mut retry_delay, mut train_duration) = (FIRST_RETRY_DELAY, TRAIN_DURATIONS.0);
        let mut first_interval = Some(FIRST_MEASUREMENT_INTERVAL);
        loop {
            // The pause lets the other connections of a starting server open, and the first round trips be measured.
            sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0))).await;
            retry_delay = (2 * retry_delay).min(MEASUREMENT_INTERVAL);
            wait_until(&self.link_changes, || (self.may_probe() && self.is_site_prober()).then_some(())).await;
            let Some(measurement) = self.measure_link(train_duration).await else {
                train_duration = (2 * train_duration).min(TRAIN_DURATIONS.1);
                continue;
            };
            train_duration = TRAIN_DURATIONS.0;
            tracing::debug!(?measurement, "probed the site's link");
            self.record_measurement(self.local_id, measurement);
            // A site that turns out to be faster is a better partner.
            let has_better_partner = |measurements: &Measurements| {
                !measurement.is_confirmed
                    && measurements.values().any(|(_, other)| other.is_faster_than(measurement.get_min_rate()))
            };
            // Light traffic never raises an estimate that has fallen, so only a probe shows that the link has recovered.
            let fall_of_estimate = async {
                let has_fallen = |rate| (rate as f64) < MIN_ESTIMATE_SHARE * measurement.get_lower_bounds()[0].0;
                while !uplink.get_measured_rate().is_some_and(has_fallen) {
                    sleep(ESTIMATE_CHECK_INTERVAL).await;
                }
            };
            let (mut measurements, wait_start) = (uplink.measurements.subscribe(), Instant::now());
            let interval = first_interval.take_if(|_| DOUBTFUL_RATES.contains(&measurement.get_min_rate()));
            tokio::select! {
                _ = measurements.wait_for(has_better_partner) => {}
                _ = timeout(interval.unwrap_or(MEASUREMENT_INTERVAL), fall_of_estimate) => {}
            }
            if wait_start.elapsed() >= MEASUREMENT_INTERVAL.min(RETRY_RESET_FACTOR * retry_delay) {
                retry_delay = FIRST_RETRY_DELAY;
            }
        }
    }

    fn is_site_prober(&self) -> bool {
        let topology = self.get_topology();
        let mut earlier_servers =
            topology.get_site_servers(topology.local_site).iter().filter(|&&id| id < self.local_id);
        !earlier_servers.any(|&server| self.has_usable_link(server, EXCHANGE_TIMEOUT))
    }

    /// Returns a WAN link to a server of each other site that has one.
    pub(crate) fn list_site_links(&self) -> Vec<(SiteId, PeerId, Arc<Link>)> {
        let topology = self.get_topology();
        let find_link = |site| {
            topology.get_site_servers(Some(site)).iter().rev().find_map(|&server| {
                let link = self.lock_neighbor(server).get_usable_link(Duration::ZERO)?;
                link.get_path().get_uplink().is_some().then(|| (site, server, link.clone()))
            })
        };
        let other_sites =
            topology.iterate_sites().map(|(site, _)| site).filter(|&site| Some(site) != topology.local_site);
        other_sites.filter_map(find_link).collect()
    }

    fn get_measurement(&self, site: SiteId) -> Option<LinkMeasurement> {
        self.payload_io.uplink.measurements.borrow().get(&site).map(|&(_, measurement)| measurement)
    }

    async fn measure_link(&self, train_duration: Duration) -> Option<LinkMeasurement> {
        let (topology, mut partners) = (self.get_topology(), self.list_site_links());
        let round_trip = partners.iter().map(|(.., link)| link.connection.min_rtt()).min()?;
        partners.retain(|&(_, server, _)| topology.is_well_connected(server));
        let is_confirmed = |site, rate| self.get_measurement(site).is_some_and(|other| other.is_faster_than(rate));
        let mut best_probe: Option<PathProbe> = None;
        for partner_count in 1..=MAX_PARTNER_COUNT.min(partners.len()) as u64 {
            // The fastest known site, and otherwise a near one. Sites that are alike draw different partners.
            partners.sort_by_cached_key(|(site, _, link)| {
                let rate = self.get_measurement(*site).map_or(FAST_RATE / 2, |other| other.get_min_rate());
                let distance = link.connection.min_rtt().div_duration_f64(round_trip).mul_add(4.0, 0.5) as u32;
                (rate.ilog2(), Reverse(distance), compute_rendezvous_weight(&self.local_id, site))
            });
            let (site, _, link) = partners.pop()?;
            let mut probe =
                PathProbe { site, link, train_lengths: [FIRST_TRAIN_BYTES; 2], samples: Default::default() };
            if probe.add_samples(train_duration).await.is_some() {
                let rate = probe.get_first_rate();
                best_probe = best_probe.filter(|best| best.get_first_rate() > rate).or(Some(probe));
                if rate * partner_count >= HIGH_RATE || is_confirmed(site, rate) {
                    break;
                }
            }
        }
        let mut probe = best_probe?;
        for _ in 1..MAX_SAMPLE_COUNT {
            probe.add_samples(train_duration).await?;
            if let [Some(upload_rate), Some(download_rate)] =
                probe.samples.each_ref().map(|rates| find_agreed_rate(rates))
            {
                let is_confirmed = is_confirmed(probe.site, upload_rate.min(download_rate));
                return Some(LinkMeasurement {
                    upload_rate,
                    download_rate,
                    round_trip,
                    is_confirmed,
                    id: rand::random(),
                });
            }
        }
        tracing::debug!(samples = ?probe.samples, "the probes of the site's link disagree");
        None
    }

    fn record_measurement(&self, server: PeerId, mut measurement: LinkMeasurement) {
        let (topology, uplink) = (self.get_topology(), &self.payload_io.uplink);
        let Some(site) = topology.get_home_site(server) else { return };
        for rate in [&mut measurement.upload_rate, &mut measurement.download_rate] {
            *rate = (*rate).clamp(MIN_RATE, FAST_RATE);
        }
        let is_new = |measurements: &mut Measurements| {
            measurements.insert(site, (server, measurement)) != Some((server, measurement))
        };
        if uplink.measurements.send_if_modified(is_new) && topology.is_local(server) {
            uplink.adopt_measurement(measurement);
        }
    }

    pub(crate) fn handle_measurement(&self, server: PeerId, payload: &[u8]) -> Result<(), Failure> {
        self.record_measurement(server, decode_request(payload).map_err(Failure::from_refusal)?);
        Ok(())
    }

    /// Sends this server's measurements to `peer`, and keeps the profile of `link` up to date with all measurements.
    pub(crate) async fn follow_measurements(&self, peer: PeerId, link: &Link) -> ! {
        let (mut measurements, mut sent_entry) = (self.payload_io.uplink.measurements.subscribe(), None);
        loop {
            let topology = self.get_topology();
            let [local_entry, remote_entry] = [self.local_id, peer]
                .map(|end| measurements.borrow_and_update().get(&topology.get_home_site(end)?).copied());
            let class_profile = topology.get_path_profile(peer);
            let mut profile = class_profile;
            if !topology.is_local(peer) {
                // The uplink's estimate follows the load, and bounds the window anyway.
                let upload_rate = topology.get_link_class(self.local_id).get_upload_rate();
                let upload_rate = local_entry.map_or(upload_rate, |(_, local)| local.upload_rate.max(upload_rate));
                let download_rate = topology.get_link_class(peer).get_download_rate();
                let download_rate = remote_entry.map_or(download_rate, |(_, remote)| remote.download_rate);
                profile = PathProfile { nominal_bytes_per_second: upload_rate.min(download_rate), ..profile };
            }
            link.get_path().update_profile(profile);
            let own_entry = local_entry.filter(|&(server, _)| server == self.local_id && topology.is_server(peer));
            if let Some((_, measurement)) = own_entry.filter(|_| own_entry != sent_entry) {
                self.notify(peer, Method::ANNOUNCE_LINK, Priority::Control, encode(&measurement).into());
                sent_entry = own_entry;
            }
            drop(topology);
            tokio::select! {
                _ = measurements.changed() => {}
                () = self.wait_for_topology(|new| (new.get_path_profile(peer) != class_profile).then_some(())) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_needs_three_agreeing_samples_and_at_most_one_above_them() {
        for (samples, expected) in [
            (&[100, 104][..], None),
            (&[100, 104, 97], Some(100)),
            (&[100, 40, 104, 900, 97], Some(100)),
            (&[100, 500, 104, 900, 97], None),
            (&[100, 130, 170, 220], None),
            (&[25_000_000, 50_000_000, 100, 35_000_000], Some(FAST_RATE)),
            (&[FAST_RATE, 100, FAST_RATE], Some(FAST_RATE)),
        ] {
            assert_eq!(find_agreed_rate(samples), expected, "{samples:?}");
        }
    }
}
