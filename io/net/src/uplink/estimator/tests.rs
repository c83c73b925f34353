use std::collections::VecDeque;

use super::*;
use crate::uplink::{MIN_QUEUE_DELAY, PACING_GAIN};

const ROUND_TRIP: Duration = Duration::from_millis(60);
const STEP: Duration = Duration::from_millis(1);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// A paced sender behind a drop-tail queue, in virtual time.
struct Model {
    estimator: RateEstimator,
    now: Instant,
    link_rate: f64,
    link_free_time: Instant,
    drain_end: Instant,
    connection_count: usize,
    /// Returns the delay that is added to the acknowledgement of the packet with the given number.
    get_extra_delay: fn(usize) -> Duration,
    packet_count: usize,
    lost_bytes: f64,
    acks: VecDeque<AckEvent>,
}

impl Model {
    fn new(link_rate: f64) -> Self {
        let now = Instant::now();
        Self {
            estimator: RateEstimator::new(now),
            now,
            link_rate,
            link_free_time: now,
            drain_end: now,
            connection_count: 4,
            get_extra_delay: |_| Duration::ZERO,
            packet_count: 0,
            lost_bytes: 0.0,
            acks: VecDeque::new(),
        }
    }

    /// Offers `offered_rate` bytes a second for `milliseconds`, and returns the estimate as a share of the link's rate.
    fn run_load(&mut self, offered_rate: f64, milliseconds: u32) -> Option<f64> {
        for _ in 0..milliseconds {
            self.now += STEP;
            while let Some(ack) = self.acks.pop_front_if(|ack| ack.time <= self.now) {
                let queue_delay = self.estimator.record_ack(ack, MIN_QUEUE_DELAY);
                if let Some(queue_delay) = queue_delay.filter(|_| ack.send_times.1 >= self.drain_end) {
                    self.drain_end = ack.time + queue_delay;
                }
            }
            let pacing_rate = self.estimator.get_rate().map_or(f64::MAX, |rate| rate * PACING_GAIN);
            if self.now >= self.drain_end {
                self.send_packet(offered_rate.min(pacing_rate) * STEP.as_secs_f64());
            }
        }
        self.estimator.get_rate().map(|rate| rate / self.link_rate)
    }

    fn send_packet(&mut self, byte_count: f64) {
        if self.link_free_time - self.now > MAX_QUEUE_DELAY {
            self.lost_bytes += byte_count;
            return;
        }
        self.packet_count += 1;
        self.link_free_time = self.link_free_time.max(self.now) + Duration::from_secs_f64(byte_count / self.link_rate);
        let time = self.link_free_time + ROUND_TRIP + (self.get_extra_delay)(self.packet_count);
        self.acks.push_back(AckEvent {
            time: self.acks.back().map_or(time, |previous| previous.time.max(time)),
            connection_id: self.packet_count % self.connection_count,
            acked_bytes: byte_count,
            lost_bytes: std::mem::take(&mut self.lost_bytes),
            send_times: (self.now, self.now),
            base_round_trip: ROUND_TRIP,
            bottleneck: Bottleneck::Unknown,
        });
    }
}

#[test]
fn estimate_follows_a_rate_that_falls_and_rises() {
    let mut model = Model::new(12e6);
    for (link_rate, milliseconds) in [(12e6, 1000), (3e6, 1500), (30e6, 3000), (10e6, 1500)] {
        model.link_rate = link_rate;
        let share = model.run_load(60e6, milliseconds).unwrap();
        assert!((0.85..1.25).contains(&share), "{link_rate}: {share}");
    }
}

#[test]
fn saturated_link_has_a_short_queue() {
    let mut model = Model::new(12e6);
    model.run_load(60e6, 3000);
    for _ in 0..1000 {
        let share = model.run_load(60e6, 10).unwrap();
        let queue_delay = model.link_free_time - model.now;
        assert!(share > 0.9 && queue_delay < Duration::from_millis(30), "{share}, {queue_delay:?}");
    }
}

#[test]
fn queue_that_grows_slowly_is_drained() {
    let mut model = Model::new(0.6e6);
    // The pacer then sends 1% more than the link carries.
    model.estimator.record_probe(0.6e6 * 1.01 / PACING_GAIN, true);
    for _ in 0..2000 {
        let share = model.run_load(0.6e6 * 1.01, 10).unwrap();
        let queue_delay = model.link_free_time - model.now;
        assert!(share > 0.9 && queue_delay < Duration::from_millis(30), "{share}, {queue_delay:?}");
    }
}

#[test]
fn delays_that_are_not_caused_by_the_load_give_no_estimate() {
    let stall = |number| Duration::from_millis(if number % 300 == 0 { 120 } else { 10 });
    let foreign_queue = |number| Duration::from_millis(40 + number as u64 % 5000 / 100);
    for get_extra_delay in [stall, foreign_queue] {
        assert_eq!(Model { get_extra_delay, ..Model::new(100e6) }.run_load(2e6, 20_000), None);
    }
}

#[test]
fn varying_delays_do_not_lower_the_estimate_of_a_saturated_link() {
    let mut model = Model::new(12e6);
    model.run_load(60e6, 2000);
    model.get_extra_delay = |number| Duration::from_micros(9000 + number as u64 % 60 * 100);
    let share = model.run_load(60e6, 30_000).unwrap();
    assert!(share > 0.9, "{share}");
}

#[test]
fn queue_on_one_path_is_not_attributed_to_the_uplink() {
    assert_eq!(Model { connection_count: 1, ..Model::new(1e6) }.run_load(5e6, 3000), None);
}

#[test]
fn short_queues_do_not_undercut_a_probe_but_a_lasting_one_does() {
    let mut model = Model::new(12e6);
    model.estimator.record_probe(125e6, false);
    for _ in 0..5 {
        model.run_load(30e6, 50);
        assert_eq!(model.run_load(1e6, 500), None);
    }
    assert!((0.85..1.25).contains(&model.run_load(60e6, 1500).unwrap()));
}

#[test]
fn one_long_sample_lowers_a_probed_rate_by_a_bounded_factor() {
    let mut model = Model::new(3e6);
    model.estimator.record_probe(55e6, false);
    model.run_load(7e6, 350);
    assert_eq!(model.estimator.get_rate(), Some(55e6 * MIN_PROBE_SHARE));
    assert!((0.85..1.25).contains(&model.run_load(7e6, 2000).unwrap()));
}
