//! Congestion control for connections that are mostly idle and share slow, lossy links.
//!
//! The window starts at the path's nominal bandwidth-delay product, so a message on an idle connection needs no slow
//! start. It shrinks when a queue persists for a whole round trip or loss is heavy, so bulk transfers keep the site's
//! queue short for other connections' control messages. Light loss is ignored, since radio links lose packets at random.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use quinn::congestion::Controller;
use quinn_proto::RttEstimator;

use super::path::{ControllerInputs, PathProfile};
use crate::rate_limit::MIN_PACED_SLICE_BYTES;
use crate::uplink::{AckEvent, Bottleneck, FAST_RATE, Uplink};

/// quinn paces at 1.25 windows per round trip, so this share of the bandwidth-delay product paces at the bandwidth.
const PACED_WINDOW_SHARE: f64 = 0.8;
/// The rest of a window that has been unused opens in steps that each queue for this long. Only a long round trip
/// needs more than one: a fifth of a geostationary one overflows the link's queue.
const RAMP_STEP: Duration = Duration::from_millis(30);
/// Shorter round trips count as this long, because on a LAN the window has to cover scheduling delays.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(10);
/// The target for queueing delay is a sixteenth of the base round trip, and at least this.
const MIN_TARGET_DELAY: Duration = Duration::from_millis(12);
/// A sender that uses little of the nominal bandwidth is unlikely to be the cause of a queue, so it tolerates up to
/// this much more. An upload and a download, which see each other's queues, therefore both fill their direction.
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(20);
/// The extra delay is at its maximum when this share of the nominal bandwidth is unused.
const EXTRA_DELAY_UNUSED_SHARE: f64 = 0.4;
/// Urgent messages get up to this share of the nominal window, and back off only for loss. The queue that they cause
/// makes other connections' bulk transfers yield, so priorities hold across the connections and peers of a site.
const MAX_URGENT_GAIN: f64 = 1.0;
/// That share grows by this factor in each round without heavy loss.
const URGENT_RECOVERY_FACTOR: f64 = 1.1;
/// The base round trip is the minimum over two such periods, so it follows a route change.
const BASE_ROUND_TRIP_PERIOD: Duration = Duration::from_secs(10);
/// A period lasts up to this long while the uplink has a standing queue.
const MAX_BASE_ROUND_TRIP_PERIOD: Duration = Duration::from_secs(300);
/// A backoff aims this far below the measured bandwidth-delay product, so that the queue drains completely.
const DRAIN_FACTOR: f64 = 0.92;
/// The backoff after heavy loss, as in Cubic.
const LOSS_FACTOR: f64 = 0.7;
/// Loss is heavy above this share of a round's bytes: several times the random loss of a satellite link.
const HEAVY_LOSS_SHARE: f64 = 0.08;
/// An unused window doubles in this many round trips, until it is back at the nominal window.
const RECOVERY_ROUND_COUNT: f64 = 4.0;
/// After this many rounds without a queue, each increase adds what would queue for half the target delay.
const PROBE_ROUND_COUNT: i32 = 3;
/// After this many rounds without a queue, that increase doubles in each round.
const ACCELERATION_ROUND_COUNT: i32 = 8;
const MIN_WINDOW_PACKETS: f64 = 4.0;
/// The nominal window while the path is unknown (RFC 9002, section 7.2).
const INITIAL_WINDOW_PACKETS: f64 = 10.0;
/// A window is at most this many times the product of the uplink's measured rate and the round trip. That bounds the
/// retransmissions, which bypass the pacer.
const MAX_MEASURED_WINDOW_GAIN: f64 = 2.0;
/// The nominal bandwidth of the path to a peer of the same site that is not on the LAN: 40 Mbit/s.
const ROAMING_BYTES_PER_SECOND: u64 = 5_000_000;

/// The fate of the packets that were in flight at `start`.
#[derive(Clone)]
struct Round {
    start: Instant,
    acked_bytes: f64,
    lost_bytes: f64,
    /// Whether a router marked a packet with ECN instead of dropping it. Unlike a loss, a mark is never random.
    is_marked: bool,
    /// Jitter and short bursts do not raise the minimum; a standing queue does.
    min_round_trip: Duration,
}

impl Round {
    fn new(start: Instant) -> Self {
        Self { start, acked_bytes: 0.0, lost_bytes: 0.0, is_marked: false, min_round_trip: Duration::MAX }
    }
}

#[derive(Clone)]
pub(super) struct DelayController {
    inputs: Arc<ControllerInputs>,
    mtu: f64,
    /// The window as a multiple of the nominal window.
    gain: f64,
    /// The most that urgent messages may have in flight despite a queue, as a multiple of the nominal window.
    urgent_gain: f64,
    round: Round,
    /// The smallest round trips of the current and the previous period.
    period_minima: [Option<Duration>; 2],
    period_start: Instant,
    queue_free_round_count: i32,
    /// The consecutive rounds that have used at least half of the window.
    busy_round_count: u32,
    /// The current round's packets were sent before the last backoff, so they do not show its effect.
    is_draining: bool,
    idle_since: Option<Instant>,
    /// The packets of the acknowledgement frame that quinn is processing.
    pending_ack: Option<AckEvent>,
    /// The lost bytes that the uplink has not been told of.
    unreported_lost_bytes: f64,
    /// The window doubles in each round from persistent congestion until a queue, heavy loss or the nominal window.
    is_in_slow_start: bool,
}

impl DelayController {
    pub(super) fn new(inputs: Arc<ControllerInputs>, now: Instant, mtu: u16) -> Self {
        Self {
            inputs,
            mtu: mtu.into(),
            gain: 1.0,
            urgent_gain: MAX_URGENT_GAIN,
            round: Round::new(now),
            period_minima: [None; 2],
            period_start: now,
            queue_free_round_count: 0,
            busy_round_count: 0,
            is_draining: false,
            idle_since: None,
            pending_ack: None,
            unreported_lost_bytes: 0.0,
            is_in_slow_start: false,
        }
    }

    fn get_path(&self) -> PathProfile {
        self.inputs.get_profile().unwrap_or_default()
    }

    fn get_base_round_trip(&self) -> Duration {
        self.period_minima.into_iter().flatten().min().unwrap_or_default()
    }

    fn get_round_seconds(&self) -> f64 {
        self.get_base_round_trip().max(MIN_ROUND_TRIP).as_secs_f64()
    }

    fn get_nominal_window(&self) -> f64 {
        let bytes_per_second =
            if self.inputs.is_roaming() { ROAMING_BYTES_PER_SECOND } else { self.get_path().nominal_bytes_per_second };
        (bytes_per_second as f64 * self.get_round_seconds()).max(INITIAL_WINDOW_PACKETS * self.mtu)
    }

    fn get_window(&self) -> f64 {
        (self.gain * self.get_nominal_window()).max(MIN_WINDOW_PACKETS * self.mtu)
    }

    /// Returns the window that the unfinished urgent messages, or paced ones, get despite a queue.
    fn get_urgent_window(&self) -> f64 {
        let [urgent_bytes, bulk_bytes] =
            [&self.inputs.urgent_bytes, &self.inputs.bulk_bytes].map(|counter| counter.load(Ordering::Relaxed) as f64);
        let mut window = urgent_bytes / PACED_WINDOW_SHARE + MIN_WINDOW_PACKETS * self.mtu;
        // quinn paces a window of that size over most of a round trip. Only bulk messages could misuse a larger one.
        if urgent_bytes > 0.0 && bulk_bytes <= self.get_window() {
            window = window.max(self.get_nominal_window());
        }
        // The bytes in the tolerated queue are in flight too.
        let queue_factor = 1.0 + MAX_EXTRA_DELAY.as_secs_f64() / self.get_round_seconds();
        let compute_window = |rate| rate * self.get_round_seconds() * queue_factor + MIN_PACED_SLICE_BYTES as f64;
        let paced_window = self.get_paced_rate().map_or(0.0, compute_window);
        window.max(paced_window).min(self.urgent_gain * self.get_nominal_window() * queue_factor)
    }

    /// Returns the uplink's estimate if that is this path's bottleneck. The pacer then keeps the queue short and orders
    /// the messages, so a backoff for jitter or for a longer route would only leave the link idle.
    fn get_paced_rate(&self) -> Option<f64> {
        let (rate, path) = (self.inputs.get_uplink()?.get_measured_rate()?, self.get_path());
        let is_bottleneck = match path.bottleneck {
            Bottleneck::Local => true,
            // The nominal rate is then that of the remote downlink.
            Bottleneck::Unknown => 2 * rate <= path.nominal_bytes_per_second,
            Bottleneck::Remote => false,
        };
        is_bottleneck.then_some(rate as f64)
    }

    fn get_ramp_share(&self) -> f64 {
        let step_count = f64::from(self.busy_round_count) + 1.0;
        (PACED_WINDOW_SHARE + step_count * RAMP_STEP.as_secs_f64() / self.get_round_seconds()).min(1.0)
    }

    fn set_window(&mut self, window: f64) {
        self.gain = window.max(MIN_WINDOW_PACKETS * self.mtu) / self.get_nominal_window();
    }

    fn record_ack(&mut self, now: Instant, sent: Instant, byte_count: u64) {
        if sent >= self.round.start {
            self.finish_round(now);
        }
        let round_trip = now - sent;
        if now - self.period_start > BASE_ROUND_TRIP_PERIOD && !self.is_base_hidden(now) {
            self.period_minima = [None, self.period_minima[0]];
            self.period_start = now;
        }
        self.period_minima[0] = Some(self.period_minima[0].map_or(round_trip, |minimum| minimum.min(round_trip)));
        self.round.min_round_trip = self.round.min_round_trip.min(round_trip);
        self.round.acked_bytes += byte_count as f64;
        let ack = self.pending_ack.get_or_insert(AckEvent {
            time: now,
            connection_id: Arc::as_ptr(&self.inputs).addr(),
            acked_bytes: 0.0,
            lost_bytes: 0.0,
            send_times: (sent, sent),
            base_round_trip: Duration::ZERO,
            bottleneck: Bottleneck::Unknown,
        });
        ack.acked_bytes += byte_count as f64;
        ack.send_times = (ack.send_times.0.min(sent), ack.send_times.1.max(sent));
    }

    /// Returns whether a queue that another program keeps full would become part of the base round trip.
    fn is_base_hidden(&self, now: Instant) -> bool {
        now - self.period_start < MAX_BASE_ROUND_TRIP_PERIOD
            && self.inputs.get_uplink().is_some_and(|uplink| uplink.has_standing_queue(now))
    }

    fn report_ack(&mut self) {
        let (base_round_trip, bottleneck) = (self.get_base_round_trip(), self.get_path().bottleneck);
        self.inputs.base_round_trip_micros.store(base_round_trip.as_micros() as u64, Ordering::Relaxed);
        let lost_bytes = std::mem::take(&mut self.unreported_lost_bytes);
        if let Some((ack, uplink)) = self.pending_ack.take().zip(self.inputs.get_uplink()) {
            uplink.record_ack(AckEvent { lost_bytes, base_round_trip, bottleneck, ..ack });
        }
    }

    /// Restarts from the minimum window after an outage (RFC 9002, section 7.6.2).
    fn collapse_window(&mut self, now: Instant) {
        self.reduce_window(0.0);
        (self.round, self.urgent_gain, self.is_in_slow_start) = (Round::new(now), self.gain, true);
        self.is_draining = false;
    }

    fn finish_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        if round.acked_bytes == 0.0 || std::mem::take(&mut self.is_draining) {
            return;
        }
        let (window, base_round_trip) = (self.get_window(), self.get_base_round_trip());
        let flight_bytes = round.acked_bytes + round.lost_bytes;
        let queue_delay = round.min_round_trip.saturating_sub(base_round_trip);
        let target_delay = MIN_TARGET_DELAY.max(base_round_trip / 16);
        let round_seconds = self.get_round_seconds();
        let unqueued_bytes = round.acked_bytes * round_seconds / (round_seconds + queue_delay.as_secs_f64());
        let unused_share = (1.0 - unqueued_bytes / self.get_nominal_window()).clamp(0.0, EXTRA_DELAY_UNUSED_SHARE);
        let max_delay = target_delay + MAX_EXTRA_DELAY.mul_f64(unused_share / EXTRA_DELAY_UNUSED_SHARE);
        let is_ramping = self.get_ramp_share() < 1.0;
        self.busy_round_count = if flight_bytes < window / 2.0 { 0 } else { self.busy_round_count.saturating_add(1) };
        let is_loss_heavy = round.is_marked || round.lost_bytes > (HEAVY_LOSS_SHARE * flight_bytes).max(3.0 * self.mtu);
        self.urgent_gain = (self.urgent_gain * if is_loss_heavy { LOSS_FACTOR } else { URGENT_RECOVERY_FACTOR })
            .clamp(self.gain.min(MAX_URGENT_GAIN), MAX_URGENT_GAIN);
        if is_loss_heavy {
            self.reduce_window(LOSS_FACTOR * unqueued_bytes);
        } else if queue_delay > max_delay && flight_bytes > MIN_WINDOW_PACKETS * self.mtu {
            // The lower bound keeps one scheduling delay from collapsing the window of a lightly used connection.
            self.reduce_window((DRAIN_FACTOR * unqueued_bytes).max(window / 4.0));
        } else if self.is_in_slow_start {
            self.gain = (2.0 * self.gain).min(1.0);
            self.is_in_slow_start = self.gain < 1.0;
        } else if flight_bytes < window / 2.0 {
            self.recover_window(now - round.start);
        } else if queue_delay <= max_delay && !is_ramping {
            self.increase_window(queue_delay, target_delay);
        }
    }

    fn reduce_window(&mut self, window: f64) {
        self.set_window(window.min(self.get_window()));
        self.queue_free_round_count = 0;
        (self.is_draining, self.is_in_slow_start) = (true, false);
    }

    /// An increase by the square root favours small windows, so connections on one link converge to equal shares.
    fn increase_window(&mut self, queue_delay: Duration, target_delay: Duration) {
        let round_count =
            if queue_delay < target_delay / 4 { self.queue_free_round_count.saturating_add(1) } else { 0 };
        self.queue_free_round_count = round_count;
        let window = self.get_window();
        let mut increase = (window * self.mtu).sqrt() / 4.0;
        if round_count >= PROBE_ROUND_COUNT {
            let acceleration = 2f64.powi((round_count - ACCELERATION_ROUND_COUNT).max(0));
            let share = acceleration * target_delay.as_secs_f64() / 2.0 / self.get_round_seconds();
            increase = increase.max(window * share.min(0.5));
        }
        self.set_window(window + increase);
    }

    fn recover_window(&mut self, unused_time: Duration) {
        if self.gain < 1.0 {
            let doubling_count = unused_time.as_secs_f64() / (RECOVERY_ROUND_COUNT * self.get_round_seconds());
            self.gain = (self.gain * doubling_count.exp2()).min(1.0);
        }
    }
}

impl Controller for DelayController {
    fn on_sent(&mut self, now: Instant, bytes: u64, _last_packet_number: u64) {
        if let Some(idle_since) = self.idle_since.take() {
            self.finish_round(idle_since);
            self.recover_window(now - idle_since);
            self.is_draining = false;
            // quinn also reports packets that only acknowledge. A short packet leaves the window unused.
            self.idle_since = (2.0 * (bytes as f64) < self.mtu).then_some(now);
        }
    }

    fn on_ack(&mut self, _now: Instant, sent: Instant, bytes: u64, _app_limited: bool, _rtt: &RttEstimator) {
        // quinn reads the clock before the socket, so its time is too early if its thread was descheduled in between.
        // One such sample would lower the base round trip, and all later ones would seem to show a queue.
        self.record_ack(Instant::now(), sent, bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, app_limited: bool, _largest_acked: Option<u64>) {
        self.idle_since = (in_flight == 0 && app_limited).then_some(now);
        self.report_ack();
    }

    fn on_congestion_event(&mut self, now: Instant, _sent: Instant, is_persistent: bool, lost_bytes: u64) {
        if is_persistent {
            return self.collapse_window(now);
        }
        self.unreported_lost_bytes += lost_bytes as f64;
        self.round.lost_bytes += lost_bytes as f64;
        self.round.is_marked |= lost_bytes == 0;
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.mtu = new_mtu.into();
    }

    fn window(&self) -> u64 {
        if self.inputs.train_count.load(Ordering::Relaxed) > 0 {
            return (FAST_RATE as f64 * self.get_round_seconds()).max(self.get_window()) as u64;
        }
        let window = self.get_window().max(self.get_urgent_window()) * self.get_ramp_share();
        let measured_rate = self.inputs.get_uplink().and_then(Uplink::get_measured_rate);
        let limit =
            measured_rate.map_or(window, |rate| MAX_MEASURED_WINDOW_GAIN * rate as f64 * self.get_round_seconds());
        window.min(limit.max(INITIAL_WINDOW_PACKETS * self.mtu)) as u64
    }

    fn initial_window(&self) -> u64 {
        self.get_nominal_window() as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests;
