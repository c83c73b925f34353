//! Congestion control for connections that are mostly idle and share slow, lossy links.
//!
//! The window starts at the path's nominal bandwidth-delay product, so a message on an idle connection needs no slow
//! start. It shrinks when a queue persists for a whole round trip or loss is heavy, so bulk transfers keep the site's
//! queue short for other connections' control messages. Light loss is ignored, since radio links lose packets at random.

use std::any::Any;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use quinn::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use quinn_proto::RttEstimator;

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

/// The congestion control algorithm. journal/congestion-control.md compares them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CongestionControl {
    /// Starts at the nominal bandwidth of the sites' links, and keeps queues short.
    #[default]
    DelayBased,
    /// quinn's BBR. It takes a larger share of a link that other programs saturate, so it suits only that case. It is
    /// off because it fills the link's queue and needs several round trips for a message on an idle connection.
    Bbr,
    /// quinn's Cubic. It shares a link evenly with TCP, so it suits loss-free links that other programs saturate. It
    /// is off because random loss reduces it to a fraction of the bandwidth.
    Cubic,
}

impl CongestionControl {
    pub(crate) fn build_factory(self, inputs: &Arc<ControllerInputs>) -> Arc<dyn ControllerFactory + Send + Sync> {
        match self {
            Self::DelayBased => inputs.clone(),
            Self::Bbr => Arc::new(BbrConfig::default()),
            Self::Cubic => Arc::new(CubicConfig::default()),
        }
    }
}

/// What the transport tells the controller of one connection.
#[derive(Default)]
pub(crate) struct ControllerInputs {
    /// Set when the remote peer, and with it its site, is known.
    pub(crate) path: OnceLock<PathProfile>,
    /// The length of the unfinished messages that someone waits for.
    pub(crate) urgent_bytes: AtomicU64,
}

/// What the link classes of two sites suggest for one direction between them.
#[derive(Clone, Copy, Default)]
pub(crate) struct PathProfile {
    pub(crate) nominal_bytes_per_second: u64,
    /// Whether the acknowledgements return over a slow uplink.
    pub(crate) has_slow_return_path: bool,
}

impl ControllerFactory for ControllerInputs {
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        Box::new(DelayController::new(self, now, current_mtu))
    }
}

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
struct DelayController {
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
}

impl DelayController {
    fn new(inputs: Arc<ControllerInputs>, now: Instant, mtu: u16) -> Self {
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
        }
    }

    fn get_path(&self) -> PathProfile {
        self.inputs.path.get().copied().unwrap_or_default()
    }

    fn get_base_round_trip(&self) -> Duration {
        self.period_minima.into_iter().flatten().min().unwrap_or_default()
    }

    fn get_round_seconds(&self) -> f64 {
        self.get_base_round_trip().max(MIN_ROUND_TRIP).as_secs_f64()
    }

    fn get_nominal_window(&self) -> f64 {
        let bytes_per_second = self.get_path().nominal_bytes_per_second as f64;
        (bytes_per_second * self.get_round_seconds()).max(INITIAL_WINDOW_PACKETS * self.mtu)
    }

    fn get_window(&self) -> f64 {
        (self.gain * self.get_nominal_window()).max(MIN_WINDOW_PACKETS * self.mtu)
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
        if now - self.period_start > BASE_ROUND_TRIP_PERIOD {
            self.period_minima = [None, self.period_minima[0]];
            self.period_start = now;
        }
        self.period_minima[0] = Some(self.period_minima[0].map_or(round_trip, |minimum| minimum.min(round_trip)));
        self.round.min_round_trip = self.round.min_round_trip.min(round_trip);
        self.round.acked_bytes += byte_count as f64;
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
        } else if flight_bytes < window / 2.0 {
            self.recover_window(now - round.start);
        } else if queue_delay <= max_delay && !is_ramping {
            self.increase_window(queue_delay, target_delay);
        }
    }

    fn reduce_window(&mut self, window: f64) {
        self.set_window(window.min(self.get_window()));
        self.queue_free_round_count = 0;
        self.is_draining = true;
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
    }

    fn on_congestion_event(&mut self, _now: Instant, _sent: Instant, _is_persistent: bool, lost_bytes: u64) {
        self.round.lost_bytes += lost_bytes as f64;
        self.round.is_marked |= lost_bytes == 0;
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.mtu = new_mtu.into();
    }

    fn window(&self) -> u64 {
        let urgent_bytes = self.inputs.urgent_bytes.load(Ordering::Relaxed) as f64;
        // The bytes in the tolerated queue are in flight too.
        let queue_factor = 1.0 + MAX_EXTRA_DELAY.as_secs_f64() / self.get_round_seconds();
        let urgent_window = (urgent_bytes / PACED_WINDOW_SHARE + MIN_WINDOW_PACKETS * self.mtu)
            .min(self.urgent_gain * self.get_nominal_window() * queue_factor);
        (self.get_window().max(urgent_window) * self.get_ramp_share()) as u64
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
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::testing::connect_to_server;

    const MTU: u16 = 1250;
    const ROUND_TRIP: Duration = Duration::from_millis(60);
    /// The simulated link transmits one packet per millisecond.
    const LINK_BYTES_PER_SECOND: u64 = 1000 * MTU as u64;
    const QUEUE_PACKETS: usize = 100;
    const ACK_PACKET_BYTES: u64 = 40;

    fn create_controller(nominal_bytes_per_second: u64, now: Instant) -> DelayController {
        let path = PathProfile { nominal_bytes_per_second, has_slow_return_path: false }.into();
        DelayController::new(Arc::new(ControllerInputs { path, ..Default::default() }), now, MTU)
    }

    /// Runs saturating senders on a link that loses 1% of its packets, for 60 s of virtual time. Returns each sender's
    /// share of the bandwidth and the mean queueing delay in milliseconds, both for the second half.
    fn simulate_link(nominal_bandwidths: &[u64]) -> (Vec<f64>, f64) {
        const MEASURED_MILLISECONDS: u64 = 30_000;
        let start = Instant::now();
        let mut senders: Vec<_> = nominal_bandwidths.iter().map(|rate| (create_controller(*rate, start), 0)).collect();
        let (mut queue, mut outcomes) = (VecDeque::new(), VecDeque::<(Instant, usize, Option<Instant>)>::new());
        let (mut shares, mut mean_delay) = (vec![0.0; senders.len()], 0.0);
        for millisecond in 0..2 * MEASURED_MILLISECONDS {
            let now = start + Duration::from_millis(millisecond);
            let weight = (millisecond / MEASURED_MILLISECONDS) as f64 / MEASURED_MILLISECONDS as f64;
            while let Some((_, index, acked_send_time)) = outcomes.pop_front_if(|(time, ..)| *time <= now) {
                let (controller, in_flight) = &mut senders[index];
                *in_flight -= u64::from(MTU);
                match acked_send_time {
                    Some(sent) => controller.record_ack(now, sent, MTU.into()),
                    None => controller.on_congestion_event(now, now, false, MTU.into()),
                }
            }
            for (index, (controller, in_flight)) in senders.iter_mut().enumerate() {
                while *in_flight < controller.window() {
                    *in_flight += u64::from(MTU);
                    match queue.len() {
                        QUEUE_PACKETS => outcomes.push_back((now + ROUND_TRIP, index, None)),
                        _ => queue.push_back((index, now)),
                    }
                }
            }
            if let Some((index, sent)) = queue.pop_front() {
                outcomes.push_back((now + ROUND_TRIP, index, (millisecond % 100 != 0).then_some(sent)));
                shares[index] += weight;
            }
            mean_delay += weight * queue.len() as f64;
        }
        (shares, mean_delay)
    }

    #[test]
    fn lossy_link_is_filled_with_a_short_queue_even_if_the_nominal_bandwidth_is_wrong() {
        for nominal_bandwidth in [LINK_BYTES_PER_SECOND / 20, LINK_BYTES_PER_SECOND, LINK_BYTES_PER_SECOND * 20] {
            let (shares, mean_delay) = simulate_link(&[nominal_bandwidth]);
            assert!(shares[0] > 0.9 && mean_delay < 25.0, "{nominal_bandwidth}: {shares:?}, {mean_delay} ms");
        }
    }

    #[test]
    fn unequal_windows_converge_to_similar_shares() {
        let (shares, mean_delay) = simulate_link(&[1, 1, 4, 16].map(|factor| factor * LINK_BYTES_PER_SECOND));
        assert!(shares.iter().all(|share| *share > 0.18) && mean_delay < 30.0, "{shares:?}, {mean_delay} ms");
    }

    #[test]
    fn reduced_window_reopens_for_urgent_messages_and_after_an_idle_period() {
        let start = Instant::now();
        let mut controller = create_controller(LINK_BYTES_PER_SECOND, start);
        controller.record_ack(start + ROUND_TRIP, start, MTU.into());
        assert_eq!(controller.window(), 75_000);
        controller.reduce_window(0.0);
        for (urgent_bytes, expected_window) in [(1000, 6250), (1_000_000, 100_000), (0, 5000)] {
            controller.inputs.urgent_bytes.store(urgent_bytes, Ordering::Relaxed);
            assert_eq!(controller.window(), expected_window);
        }
        controller.on_end_acks(start + ROUND_TRIP, 0, true, None);
        controller.on_sent(start + ROUND_TRIP, ACK_PACKET_BYTES, 1);
        controller.on_sent(start + Duration::from_secs(2), MTU.into(), 2);
        assert_eq!(controller.window(), 75_000);
    }

    #[test]
    fn unused_window_of_a_long_path_opens_in_steps() {
        let (start, round_trip) = (Instant::now(), Duration::from_millis(600));
        let mut controller = create_controller(LINK_BYTES_PER_SECOND, start);
        let kilobytes = [0, 1, 2, 3, 4].map(|round| {
            controller.record_ack(start + round_trip * (round + 1), start + round_trip * round, 600_000);
            (controller.window() + 1) / 1000
        });
        assert_eq!(kilobytes, [637, 675, 712, 750, 757]);
    }

    /// Keeps an [`RttEstimator`] of a real connection, since quinn exports no constructor.
    #[derive(Clone, Default)]
    struct EstimatorCapture(Arc<OnceLock<RttEstimator>>);

    impl ControllerFactory for EstimatorCapture {
        fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
            self.clone_box()
        }
    }

    impl Controller for EstimatorCapture {
        fn on_ack(&mut self, _: Instant, _: Instant, _: u64, _: bool, estimator: &RttEstimator) {
            self.0.get_or_init(|| *estimator);
        }

        fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

        fn on_mtu_update(&mut self, _: u16) {}

        fn window(&self) -> u64 {
            1 << 20
        }

        fn initial_window(&self) -> u64 {
            self.window()
        }

        fn clone_box(&self) -> Box<dyn Controller> {
            Box::new(self.clone())
        }

        fn into_any(self: Box<Self>) -> Box<dyn Any> {
            self
        }
    }

    #[tokio::test]
    async fn early_ack_timestamp_does_not_lower_the_base_round_trip() {
        let (capture, mut config) = (EstimatorCapture::default(), quinn::TransportConfig::default());
        config.congestion_controller_factory(Arc::new(capture.clone()));
        connect_to_server(config).await;
        let sent = Instant::now().checked_sub(ROUND_TRIP).unwrap();
        let mut controller = create_controller(LINK_BYTES_PER_SECOND, sent);
        controller.on_ack(sent + ROUND_TRIP / 10, sent, MTU.into(), false, capture.0.get().unwrap());
        assert!(controller.get_base_round_trip() >= ROUND_TRIP);
    }

    #[test]
    fn ecn_mark_reduces_the_window() {
        let start = Instant::now();
        let mut controller = create_controller(LINK_BYTES_PER_SECOND, start);
        controller.record_ack(start + ROUND_TRIP, start, 60_000);
        controller.on_congestion_event(start + ROUND_TRIP, start, false, 0);
        controller.record_ack(start + 2 * ROUND_TRIP, start + ROUND_TRIP, MTU.into());
        assert!((41_000..43_000).contains(&controller.window()), "{}", controller.window());
    }
}
