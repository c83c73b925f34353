//! One measured rate and one scheduler for a site's uplink.
//!
//! Priorities hold only within a QUIC connection, and a router's queue has none. Pacing all WAN connections together,
//! just below the uplink's rate, moves that queue into this process, where control messages and short content go first.

mod contention;
mod downlink;
mod estimator;
mod inbound_delay;
mod link_classes;
mod load;
mod measurement;
mod report;
mod site_rates;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use meshdrive_core::environment::{Priority, UplinkState};
use meshdrive_core::roster::LinkClass;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use self::contention::Contention;
use self::downlink::Downlink;
use self::estimator::RateEstimator;
pub(crate) use self::estimator::{AckEvent, Bottleneck};
use self::inbound_delay::InboundDelay;
pub(crate) use self::inbound_delay::{ClockOffset, read_timestamp};
use self::load::Load;
pub(crate) use self::measurement::{FAST_RATE, LinkMeasurement, Measurements};
pub(crate) use self::report::Report;
pub(crate) use self::site_rates::AnnouncementSchedule;
use self::site_rates::SiteRates;
use crate::parity::LossMonitor;
use crate::rate_limit::{PRIORITIES, Rank, RateLimiter};

/// The remote peer acknowledges within this time. QUIC's default of 25 ms would dominate stall detection on a LAN.
pub(crate) const MAX_ACK_DELAY: Duration = Duration::from_millis(4);

/// The pacing rate as a share of the estimate.
const PACING_GAIN: f64 = 0.95;
/// A smaller delay is no queue. A delayed acknowledgement alone must not reach it.
const MIN_QUEUE_DELAY: Duration = MAX_ACK_DELAY.saturating_mul(2);
/// The same on a radio link, whose round trip varies without any load.
const MIN_RADIO_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// Twice the recent delay of this process's timers is added to those, since the remote peer may be as late. It shrinks by
/// this factor with each report.
const TIMER_DELAY_DECAY: f64 = 0.98;
/// So is the delay of inbound messages if it is longer, times this factor, since it lags behind a growing queue.
const INBOUND_DELAY_GAIN: f64 = 1.5;
/// A timer has a resolution of 1 ms, and rounds up.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
/// QUIC adds a byte of headers to this many bytes of payload, and the second value to each write.
const BYTES_PER_HEADER_BYTE: usize = 40;
const WRITE_OVERHEAD_BYTES: usize = 40;
/// Until the uplink has been congested, it counts as this share of its link class, or twice what it has delivered.
const MIN_NOMINAL_SHARE: f64 = 0.4;
/// The uplink is busy while messages above bulk priority take more than this share of it.
const BUSY_SHARE: f64 = 0.6;
/// What a message on a connection of its own adds to the uplink: its packet, a tail probe, and the acknowledgements of
/// its reply.
const MESSAGE_OVERHEAD_BYTES: usize = 250;
/// A full uplink is crowded if that takes more than this share of it.
const CROWDED_SHARE: f64 = 0.02;
/// For how long a gateway's report of a busy uplink holds.
const BUSY_REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// Bounds the delay that one report of another server causes.
const MAX_REPORTED_TIME: Duration = Duration::from_millis(250);

/// What a site has learned of its uplink and its downlink: bytes a second, and whether that is the limit and not a lower bound.
pub type LinkRates = [Option<(u64, bool)>; 2];

struct State {
    estimator: RateEstimator,
    contention: Contention,
    timer_delay: Duration,
    inbound_delay: InboundDelay,
    downlink: Downlink,
    /// The WAN traffic above bulk priority of this peer, and of the site's other servers.
    own_load: Load,
    neighbor_load: Load,
    /// The overhead that the short requests to other sites have on their direct routes.
    overhead_load: Load,
    report: Report,
    /// The state in the last reply from a server on this peer's LAN, unless this peer has measured the uplink since.
    gateway_state: Option<(UplinkState, Instant)>,
    /// The site's rate in that reply.
    gateway_site_rate: u64,
    /// Until then, measurements show a queue for which the pacer has already paused.
    drain_end: Instant,
}

impl State {
    fn estimate_rate(&self, link: LinkClass) -> f64 {
        let (nominal_rate, highest_rate) = (link.get_upload_rate() as f64, self.estimator.get_highest_rate());
        match self.estimator.get_rate() {
            Some(rate) => rate,
            None if highest_rate == 0.0 => nominal_rate,
            None => (2.0 * highest_rate).clamp(MIN_NOMINAL_SHARE * nominal_rate, nominal_rate),
        }
    }
}

/// The state that all WAN connections of one peer share.
pub(crate) struct Uplink {
    pacer: RateLimiter,
    pub(crate) upload_limit: Mutex<Option<u64>>,
    /// The estimate in bytes a second, or 0.
    rate: AtomicU64,
    state: Mutex<State>,
    report_due: Notify,
    losses: LossMonitor,
    pub(crate) site_rates: SiteRates,
    pub(crate) measurements: watch::Sender<Measurements>,
}

impl Uplink {
    pub(crate) fn new(upload_limit: Option<u64>) -> Self {
        let state = State {
            estimator: RateEstimator::new(Instant::now()),
            contention: Contention::default(),
            timer_delay: Duration::ZERO,
            inbound_delay: InboundDelay::default(),
            downlink: Downlink::new(Instant::now()),
            own_load: Load::default(),
            neighbor_load: Load::default(),
            overhead_load: Load::default(),
            report: Report::default(),
            gateway_state: None,
            gateway_site_rate: 0,
            drain_end: Instant::now(),
        };
        Self {
            pacer: RateLimiter::create_pacer(),
            upload_limit: upload_limit.filter(|&limit| limit > 0).into(),
            rate: AtomicU64::new(0),
            state: Mutex::new(state),
            report_due: Notify::new(),
            losses: LossMonitor::default(),
            site_rates: SiteRates::default(),
            measurements: watch::Sender::default(),
        }
    }

    /// Returns the estimate in bytes a second, or `None` if neither a probe nor congestion has found a limit.
    pub(crate) fn get_measured_rate(&self) -> Option<u64> {
        Some(self.rate.load(Ordering::Relaxed)).filter(|&rate| rate > 0)
    }

    /// Returns the state of the path to other sites. `link` is the class of this peer's site.
    pub(crate) fn get_state(&self, link: LinkClass) -> UplinkState {
        let (state, now) = (self.state.lock(), Instant::now());
        let site_rate =
            state.gateway_state.map_or_else(|| state.estimate_rate(link), |(state, _)| state.bytes_per_second as f64);
        let rate = self.upload_limit.lock().map_or(site_rate, |limit| site_rate.min(limit as f64));
        let own_load = state.own_load.get_rate(now);
        let is_busy = own_load > BUSY_SHARE * rate
            || own_load + state.neighbor_load.get_rate(now) > BUSY_SHARE * site_rate
            || state.gateway_state.is_some_and(|(state, time)| state.is_busy && now - time < BUSY_REPORT_LIFETIME);
        UplinkState { bytes_per_second: rate as u64, is_busy }
    }

    /// Returns the bytes a second of the site's uplink, whatever the upload limits of its peers.
    pub(crate) fn get_site_rate(&self, link: LinkClass) -> u64 {
        let state = self.state.lock();
        if state.gateway_state.is_some() { state.gateway_site_rate } else { state.estimate_rate(link) as u64 }
    }

    /// Records what a server on the LAN reported to this laptop.
    pub(crate) fn record_gateway_state(&self, gateway_state: UplinkState, site_rate: u64) {
        let mut state = self.state.lock();
        (state.gateway_state, state.gateway_site_rate) = (Some((gateway_state, Instant::now())), site_rate);
    }

    /// Adopts the result of a probe of this site's link.
    pub(crate) fn adopt_measurement(&self, measurement: LinkMeasurement) {
        let mut state = self.state.lock();
        let [(upload_rate, is_upload_limit), (download_rate, is_download_limit)] = measurement.get_lower_bounds();
        state.estimator.record_probe(upload_rate, is_upload_limit);
        state.downlink.record_probe(download_rate, is_download_limit);
        state.report.is_urgent = true;
        self.publish_rate(&state);
        self.notify_if_due(&state.report);
    }

    /// Counts a message of `length` bytes as load, before it waits for the pacer.
    pub(crate) fn record_message(&self, priority: Priority, length: usize) {
        if priority != Priority::Bulk {
            self.state.lock().own_load.add_bytes(length, Instant::now());
        }
    }

    /// Counts a short request to another site. Returns whether the uplink is full, and such requests are so many that they
    /// should share the packets of the site tunnel.
    pub(crate) fn record_short_request(&self) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.overhead_load.add_bytes(MESSAGE_OVERHEAD_BYTES, now);
        self.get_measured_rate().is_some_and(|rate| {
            state.contention.delivered.get_rate(now) > BUSY_SHARE * rate as f64
                && state.overhead_load.get_rate(now) > CROWDED_SHARE * rate as f64
        })
    }

    /// Returns the most bytes to acquire at once.
    pub(crate) fn get_slice_length(&self) -> usize {
        self.pacer.get_slice_length()
    }

    /// Waits until `length` bytes of the message with `rank` may leave the site.
    pub(crate) async fn acquire_bytes(&self, rank: Rank, length: usize) {
        let byte_count = length + length / BYTES_PER_HEADER_BYTE + WRITE_OVERHEAD_BYTES;
        self.pacer.acquire_bytes(rank, byte_count).await;
        let mut state = self.state.lock();
        let sent_bytes = &mut state.report.sent_bytes[rank.priority as usize];
        *sent_bytes = sent_bytes.saturating_add(byte_count as u32);
        self.notify_if_due(&state.report);
    }

    /// Returns whether packets are being lost, and the uplink has spare capacity for forward error correction.
    pub(crate) fn needs_parity(&self) -> bool {
        let has_capacity = |rate: u64| {
            let (state, now) = (self.state.lock(), Instant::now());
            state.own_load.get_rate(now) + state.neighbor_load.get_rate(now) <= BUSY_SHARE * rate as f64
        };
        self.losses.is_lossy() && self.get_measured_rate().is_none_or(has_capacity)
    }

    pub(crate) fn record_ack(&self, ack: AckEvent) {
        self.losses.record_ack(ack.acked_bytes as u64, ack.lost_bytes > 0.0);
        let mut state = self.state.lock();
        let min_delay = if ack.bottleneck == Bottleneck::Local { MIN_RADIO_QUEUE_DELAY } else { MIN_QUEUE_DELAY };
        let noise = min_delay
            + (2 * state.timer_delay).max(state.inbound_delay.get_delay(ack.time).mul_f64(INBOUND_DELAY_GAIN));
        let queue_delay = state.estimator.record_ack(ack, noise);
        let (empty_queue_time, link_rate) =
            (state.estimator.get_empty_queue_time(), state.estimator.get_highest_rate());
        state.contention.delivered.add_bytes(ack.acked_bytes as usize, ack.time);
        if ack.bottleneck != Bottleneck::Remote {
            state.contention.record_ack(ack.time, empty_queue_time, ack.base_round_trip, link_rate);
        }
        let rate = self.publish_rate(&state);
        if let Some(queue_delay) = queue_delay.filter(|_| !state.contention.is_contended(ack.time)) {
            state.contention.record_drain(ack.time + queue_delay);
            tracing::debug!(bytes_per_second = rate, ?queue_delay, "measured the uplink");
            (state.report.measured_rate, state.gateway_state) = (Some(rate), None);
            if ack.send_times.1 >= state.drain_end {
                state.drain_end = ack.time + queue_delay;
                self.pacer.charge_time(Priority::LongInteractive, queue_delay);
            }
        }
        state.report.acked_bytes = state.report.acked_bytes.saturating_add(ack.acked_bytes as u32);
        self.notify_if_due(&state.report);
    }

    pub(crate) fn record_inbound_delay(&self, delay: Duration) {
        let mut state = self.state.lock();
        state.inbound_delay.record_delay(delay, Instant::now());
        let network_delay = delay.saturating_sub(2 * state.timer_delay);
        state.downlink.record_delay(network_delay);
    }

    pub(crate) fn record_received_bytes(&self, byte_count: usize) {
        let mut state = self.state.lock();
        state.report.is_urgent |= state.downlink.record_bytes(byte_count, Instant::now());
        self.notify_if_due(&state.report);
    }

    /// Returns the bytes a second of the slower direction of the site's link, among those that have a known limit.
    pub(crate) fn get_link_rate(&self) -> Option<u64> {
        self.get_download_rate().into_iter().chain(self.get_measured_rate()).min()
    }

    pub(crate) fn get_download_rate(&self) -> Option<u64> {
        self.state.lock().downlink.get_rate(Instant::now())
    }

    /// Returns whether another program keeps the uplink's queue full.
    pub(crate) fn is_contended(&self) -> bool {
        self.state.lock().contention.is_contended(Instant::now())
    }

    /// Returns whether the uplink has been contended within the last seconds.
    pub(crate) fn has_standing_queue(&self, now: Instant) -> bool {
        self.state.lock().contention.is_recent(now)
    }

    pub(crate) fn is_sampling(&self) -> bool {
        self.state.lock().estimator.is_sampling(Instant::now())
    }

    fn publish_rate(&self, state: &State) -> u64 {
        // Beside another program the estimate is only the share that this site has had so far.
        let is_contended = state.contention.is_contended(Instant::now());
        let min_rate = if is_contended { state.estimator.get_highest_rate() } else { 0.0 };
        let rate = state.estimator.get_rate().map_or(0.0, |rate| rate.max(min_rate));
        self.rate.store(rate as u64, Ordering::Relaxed);
        self.pacer.set_rate((rate * PACING_GAIN) as u64);
        rate as u64
    }

    fn notify_if_due(&self, report: &Report) {
        if report.is_due() {
            self.report_due.notify_one();
        }
    }

    pub(crate) async fn wait_for_report(&self) -> Report {
        while !self.state.lock().report.is_due() {
            self.report_due.notified().await;
        }
        std::mem::take(&mut self.state.lock().report)
    }

    pub(crate) fn record_report(&self, report: &Report) {
        let mut state = self.state.lock();
        state.estimator.record_neighbor_bytes(report.acked_bytes.into());
        state.contention.delivered.add_bytes(report.acked_bytes as usize, Instant::now());
        report.measured_rate.into_iter().for_each(|rate| state.estimator.set_rate(rate as f64));
        self.publish_rate(&state);
        for (priority, byte_count) in PRIORITIES.into_iter().zip(report.sent_bytes) {
            if priority != Priority::Bulk {
                state.neighbor_load.add_bytes(byte_count as usize, Instant::now());
            }
            if let Some(transfer_time) = self.pacer.compute_transfer_time(byte_count as usize) {
                self.pacer.charge_time(priority, transfer_time.min(MAX_REPORTED_TIME));
            }
        }
    }

    pub(crate) fn record_timer_delay(&self, delay: Duration) {
        let mut state = self.state.lock();
        state.timer_delay = state.timer_delay.mul_f64(TIMER_DELAY_DECAY).max(delay.saturating_sub(TIMER_RESOLUTION));
    }
}
