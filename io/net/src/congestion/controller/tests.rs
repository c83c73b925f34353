use std::collections::VecDeque;
use std::sync::OnceLock;

use quinn::congestion::ControllerFactory;

use super::*;
use crate::testing::connect_to_server;

const MTU: u16 = 1250;
const ROUND_TRIP: Duration = Duration::from_millis(60);
/// The simulated link transmits one packet per millisecond.
const LINK_BYTES_PER_SECOND: u64 = 1000 * MTU as u64;
const QUEUE_PACKETS: usize = 100;
const ACK_PACKET_BYTES: u64 = 40;

fn create_controller(nominal_bytes_per_second: u64, now: Instant) -> DelayController {
    let path = Some(PathProfile { nominal_bytes_per_second, ..PathProfile::default() }).into();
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
    for (urgent_bytes, bulk_bytes, expected_window) in
        [(1000, 5001, 6250), (1000, 5000, 75_000), (1_000_000, 5001, 100_000), (0, 0, 5000)]
    {
        controller.inputs.bulk_bytes.store(bulk_bytes, Ordering::Relaxed);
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
fn persistent_congestion_restarts_from_the_minimum_window_and_doubles_it() {
    let start = Instant::now();
    let mut controller = create_controller(LINK_BYTES_PER_SECOND, start);
    controller.record_ack(start + ROUND_TRIP, start, MTU.into());
    controller.inputs.urgent_bytes.store(500_000, Ordering::Relaxed);
    controller.on_congestion_event(start + ROUND_TRIP, start, true, 75_000);
    assert!(controller.window() < 6 * u64::from(MTU), "{}", controller.window());
    controller.inputs.urgent_bytes.store(0, Ordering::Relaxed);
    let windows = [1, 2, 3, 4, 5].map(|round| {
        controller.record_ack(start + ROUND_TRIP * (round + 1), start + ROUND_TRIP * round, controller.window());
        controller.window()
    });
    assert_eq!(windows, [5000, 10_000, 20_000, 40_000, 75_000]);
}

#[test]
fn distant_peer_of_the_same_site_does_not_get_the_window_of_a_lan() {
    let path = PathProfile { nominal_bytes_per_second: 125_000_000, is_same_site: true, ..PathProfile::default() };
    let (inputs, start) = (ControllerInputs { path: Some(path).into(), ..Default::default() }, Instant::now());
    let mut controller = DelayController::new(Arc::new(inputs), start, MTU);
    controller.record_ack(start + ROUND_TRIP, start, MTU.into());
    controller.report_ack();
    assert_eq!((controller.inputs.is_wan(), controller.window()), (true, 300_000));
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
