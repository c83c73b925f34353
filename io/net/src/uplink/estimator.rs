//! Estimates the rate of a site's uplink from the acknowledgements of all WAN connections.
//!
//! A queue that delays every connection is at this site. While it persists the link is busy, so the rate of the
//! acknowledged bytes is the link's rate. A slow CPU and another program's traffic also delay every connection, so a
//! sample counts only if the link delivered less than this site sent. journal/uplink-scheduler.md has the reasons.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::rate_limit::MIN_PACED_SLICE_BYTES;

/// A sample covers at least this time, this many bytes and this many acknowledgements.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(40);
const MIN_SAMPLE_BYTES: f64 = 16e3;
const MIN_SAMPLE_ACK_COUNT: u32 = 6;
/// No scheduling delay explains a sample of this duration, so it may be far below the recent peak.
const LONG_SAMPLE_TIME: Duration = Duration::from_millis(200);
/// A shorter sample is at least this share of the recent peak.
const MIN_PEAK_SHARE: f64 = 0.8;
/// Each long sample leaves at least this share of the probed rate. An estimate below the site's load queues every save.
const MIN_PROBE_SHARE: f64 = 0.4;
/// The peak is the maximum over two such periods.
const PEAK_PERIOD: Duration = Duration::from_secs(5);
/// A delivery rate covers at least this time, because a token bucket in a router passes a short burst at any rate.
const DELIVERY_TIME: Duration = Duration::from_millis(20);
/// The share of the sent bytes that must be queued or lost in a sample.
const MIN_EXCESS_SHARE: f64 = 0.04;
/// The same share in a queue that is older than `FOREIGN_QUEUE_AGE`, or for a sample far below the recent peak.
const MIN_CLEAR_EXCESS_SHARE: f64 = 0.2;
/// Pacing drains this site's own queue within this time. An older one is another program's, or is CPU time.
const FOREIGN_QUEUE_AGE: Duration = Duration::from_secs(1);
/// A queue that grows too slowly for those shares is drained once it has this age, while the measured rate is in full
/// use. It would otherwise pass for another program's, beside which the estimate grows.
const STANDING_QUEUE_AGE: Duration = Duration::from_millis(300);
/// A queue that has outlasted a drain may be a longer route, so the next drain waits this long.
const DRAIN_INTERVAL: Duration = Duration::from_millis(1500);
/// A measurement is the median of this many samples, and at least the recent peak.
const MEDIAN_SAMPLE_COUNT: usize = 5;
/// The estimate is in full use while the uplink delivers this share of it. Only then does a missing queue say anything.
const FULL_USE_SHARE: f64 = 0.85;
/// While it is in full use and no queue forms, the estimate's logarithm grows with the cube of the time. The
/// estimate has doubled after this many round trips.
const DOUBLING_ROUND_COUNT: f64 = 16.0;
/// Shorter round trips count as this long, because a sample takes `MIN_SAMPLE_TIME` anyway.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(50);
/// The bounds of an estimate, in bytes a second.
const RATE_RANGE: (f64, f64) = (8e3, 1e10);

/// The packets that one acknowledgement frame of a WAN connection reports.
#[derive(Clone, Copy)]
pub(crate) struct AckEvent {
    pub(crate) time: Instant,
    /// Distinguishes the connections.
    pub(crate) connection_id: usize,
    pub(crate) acked_bytes: f64,
    /// The bytes that the connection has lost since its previous event.
    pub(crate) lost_bytes: f64,
    /// When the oldest and the newest packet were sent.
    pub(crate) send_times: (Instant, Instant),
    pub(crate) base_round_trip: Duration,
    pub(crate) bottleneck: Bottleneck,
}

/// The slower end of a path, according to the link classes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Bottleneck {
    /// A queue on this one path is at the local uplink.
    Local,
    /// A queue is at the local uplink if another path has it too.
    #[default]
    Unknown,
    /// A queue on this path says nothing about the local uplink.
    Remote,
}

impl AckEvent {
    fn get_queue_delay(&self) -> Duration {
        (self.time - self.send_times.1).saturating_sub(self.base_round_trip)
    }
}

/// Consecutive acknowledgements that all show a queue.
struct Sample {
    first: AckEvent,
    last_time: Instant,
    longest_gap: Duration,
    ack_count: u32,
    acked_bytes: f64,
    lost_bytes: f64,
    /// The bytes that the site's other servers have reported as acknowledged.
    neighbor_bytes: f64,
    is_local_queue: bool,
}

impl Sample {
    fn new(first: AckEvent, is_local_queue: bool) -> Self {
        Self {
            first,
            last_time: first.time,
            longest_gap: Duration::ZERO,
            ack_count: 0,
            acked_bytes: 0.0,
            lost_bytes: 0.0,
            neighbor_bytes: 0.0,
            is_local_queue: is_local_queue || first.bottleneck == Bottleneck::Local,
        }
    }

    fn add_ack(&mut self, ack: &AckEvent) {
        self.longest_gap = self.longest_gap.max(ack.time - self.last_time);
        self.last_time = ack.time;
        self.ack_count += 1;
        self.acked_bytes += ack.acked_bytes;
        self.lost_bytes += ack.lost_bytes;
        self.is_local_queue |= ack.connection_id != self.first.connection_id;
    }

    fn get_duration(&self) -> Duration {
        self.last_time - self.first.time
    }

    fn is_complete(&self) -> bool {
        self.get_duration() >= MIN_SAMPLE_TIME
            && self.acked_bytes >= MIN_SAMPLE_BYTES
            && self.ack_count >= MIN_SAMPLE_ACK_COUNT
    }

    /// Returns the share of the sent bytes that was lost, or that raised the queueing delay to `queue_delay`.
    fn compute_excess_share(&self, queue_delay: Duration) -> f64 {
        let growth = queue_delay.as_secs_f64() - self.first.get_queue_delay().as_secs_f64();
        growth / self.get_duration().as_secs_f64() + self.lost_bytes / (self.acked_bytes + self.lost_bytes)
    }
}

/// The acknowledgements of one `DELIVERY_TIME`.
struct Delivery {
    start: Instant,
    first_send_time: Instant,
    /// No packet left the site later than this: the time of its acknowledgement less the base round trip.
    last_departure: Instant,
    acked_bytes: f64,
    neighbor_bytes: f64,
    min_queue_delay: Duration,
}

/// The rate of one site's uplink, in bytes of QUIC packets a second.
pub(crate) struct RateEstimator {
    /// The last measurement. It is `None` while the uplink has no known limit.
    measured_rate: Option<f64>,
    /// The round trips since then in which the estimate was in full use without a queue.
    probing_round_count: f64,
    sample_rates: VecDeque<f64>,
    sample: Option<Sample>,
    delivery: Option<Delivery>,
    /// The highest delivery rates of the current and the previous `PEAK_PERIOD`.
    peaks: [f64; 2],
    peak_period_start: Instant,
    /// The rate of the last probe, as far as long samples have not lowered it. It counts as a peak.
    probed_rate: f64,
    highest_rate: f64,
    last_empty_queue_time: Instant,
    /// From then on, a queue counts as standing.
    standing_queue_time: Instant,
}

impl RateEstimator {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            measured_rate: None,
            probing_round_count: 0.0,
            sample_rates: VecDeque::new(),
            sample: None,
            delivery: None,
            peaks: [0.0; 2],
            peak_period_start: now,
            probed_rate: 0.0,
            highest_rate: 0.0,
            last_empty_queue_time: now,
            standing_queue_time: now + STANDING_QUEUE_AGE,
        }
    }

    /// Returns the estimate, or `None` if the uplink has no known limit.
    pub(crate) fn get_rate(&self) -> Option<f64> {
        let gain = (self.probing_round_count / DOUBLING_ROUND_COUNT).powi(3).exp2();
        Some((self.measured_rate? * gain).clamp(RATE_RANGE.0, RATE_RANGE.1))
    }

    /// Returns whether all acknowledgements have shown a queue for half the time of a sample.
    pub(crate) fn is_sampling(&self, now: Instant) -> bool {
        let is_open = |sample: &Sample| now - sample.last_time < MIN_SAMPLE_TIME;
        self.sample.as_ref().is_some_and(|sample| is_open(sample) && sample.get_duration() >= MIN_SAMPLE_TIME / 2)
    }

    /// Returns when an acknowledgement last showed no queue.
    pub(crate) fn get_empty_queue_time(&self) -> Instant {
        self.last_empty_queue_time
    }

    /// Returns the highest rate that the uplink has delivered.
    pub(crate) fn get_highest_rate(&self) -> f64 {
        self.highest_rate
    }

    /// Adopts a measurement, which may be that of another server of the site.
    pub(crate) fn set_rate(&mut self, rate: f64) {
        (self.measured_rate, self.probing_round_count) = (Some(rate), 0.0);
    }

    /// Starts over from a probe that arrived at `rate`. Without `is_limit`, the uplink was too fast to measure.
    pub(crate) fn record_probe(&mut self, rate: f64, is_limit: bool) {
        (self.measured_rate, self.probing_round_count) = (is_limit.then_some(rate), 0.0);
        (self.sample_rates, self.probed_rate, self.highest_rate) = (VecDeque::new(), rate, rate);
    }

    pub(crate) fn record_neighbor_bytes(&mut self, acked_bytes: f64) {
        self.sample.iter_mut().for_each(|sample| sample.neighbor_bytes += acked_bytes);
        self.delivery.iter_mut().for_each(|delivery| delivery.neighbor_bytes += acked_bytes);
    }

    /// Records `ack`, in which a delay of up to `noise` is no queue. Returns the queueing delay if it completes a measurement.
    pub(crate) fn record_ack(&mut self, ack: AckEvent, noise: Duration) -> Option<Duration> {
        self.record_delivery(&ack, noise);
        let queue_delay = ack.get_queue_delay();
        // A path with a longer round trip may report a packet from before the queue.
        let is_current = self.sample.as_ref().is_none_or(|sample| ack.send_times.1 >= sample.first.send_times.1);
        if is_current && queue_delay <= noise + self.get_slice_time() {
            (self.sample, self.last_empty_queue_time) = (None, ack.time);
            self.standing_queue_time = ack.time + STANDING_QUEUE_AGE;
            return None;
        }
        if !is_current || ack.bottleneck == Bottleneck::Remote {
            self.sample.as_mut()?.acked_bytes += ack.acked_bytes;
            return None;
        }
        // If a packet has waited for less than the time since the previous one, the link was idle in between.
        let Some(mut sample) = self.sample.take().filter(|sample| ack.time - sample.last_time < queue_delay) else {
            self.sample = Some(Sample::new(ack, false));
            return None;
        };
        sample.add_ack(&ack);
        let rate = self.evaluate_sample(&sample, &ack, noise);
        let duration = sample.get_duration();
        let is_finished = rate.is_some() || (sample.is_complete() && duration >= LONG_SAMPLE_TIME);
        self.sample = Some(if is_finished { Sample::new(ack, sample.is_local_queue) } else { sample });
        let rate = rate?;
        self.record_sample_rate(rate, duration);
        self.standing_queue_time = ack.time + DRAIN_INTERVAL;
        Some(queue_delay)
    }

    fn record_sample_rate(&mut self, rate: f64, duration: Duration) {
        let mut min_rate = 0.0;
        // A long sample shows that the link has changed, unless the CPU was the bottleneck throughout.
        if duration >= LONG_SAMPLE_TIME {
            min_rate = Some(self.probed_rate * MIN_PROBE_SHARE).filter(|&min_rate| min_rate > rate).unwrap_or(0.0);
            (self.sample_rates, self.peaks, self.probed_rate) = (VecDeque::new(), [0.0; 2], min_rate);
        }
        self.sample_rates.push_front(rate);
        self.sample_rates.truncate(MEDIAN_SAMPLE_COUNT);
        let mut rates = Vec::from(self.sample_rates.clone());
        rates.sort_by(f64::total_cmp);
        self.set_rate(rates[rates.len() / 2].max(self.get_peak()).max(min_rate));
    }

    /// Returns how long the shortest slice of the pacer takes. Its last packet waits that long on an idle link too.
    fn get_slice_time(&self) -> Duration {
        self.get_rate().map_or(Duration::ZERO, |rate| Duration::from_secs_f64(MIN_PACED_SLICE_BYTES as f64 / rate))
    }

    fn get_peak(&self) -> f64 {
        self.peaks[0].max(self.peaks[1])
    }

    /// Returns the delivery rate of `sample`, which ends with `ack`, if that is the rate of the uplink.
    fn evaluate_sample(&self, sample: &Sample, ack: &AckEvent, noise: Duration) -> Option<f64> {
        let duration = sample.get_duration();
        let rate = (sample.acked_bytes + sample.neighbor_bytes) / duration.as_secs_f64();
        let is_plausible = rate >= MIN_PEAK_SHARE * self.get_peak().max(self.probed_rate);
        let min_excess_share =
            if is_plausible && !self.is_queue_foreign(ack) { MIN_EXCESS_SHARE } else { MIN_CLEAR_EXCESS_SHARE };
        // Otherwise each delay would make the pacing rate the next estimate, which lowers it step by step.
        let noise_share = noise.div_duration_f64(duration);
        let has_excess = sample.compute_excess_share(ack.get_queue_delay()) >= min_excess_share.max(noise_share);
        let is_standing = ack.time > self.standing_queue_time
            && duration >= LONG_SAMPLE_TIME
            && self.measured_rate.is_some_and(|measured_rate| rate >= FULL_USE_SHARE * measured_rate);
        let is_valid = sample.is_complete()
            && sample.is_local_queue
            && sample.longest_gap < duration / 3
            && (has_excess || is_standing)
            && (is_plausible || duration >= LONG_SAMPLE_TIME);
        is_valid.then_some(rate)
    }

    fn is_queue_foreign(&self, ack: &AckEvent) -> bool {
        ack.time - self.last_empty_queue_time > FOREIGN_QUEUE_AGE + 2 * ack.base_round_trip
    }

    fn record_delivery(&mut self, ack: &AckEvent, noise: Duration) {
        if let Some(delivery) = self.delivery.take_if(|delivery| ack.time - delivery.start >= DELIVERY_TIME) {
            self.record_delivery_rate(&delivery, ack.time);
            let rate = (delivery.acked_bytes + delivery.neighbor_bytes) / (ack.time - delivery.start).as_secs_f64();
            let is_in_full_use = self.get_rate().is_some_and(|estimate| rate >= FULL_USE_SHARE * estimate);
            if is_in_full_use
                && (delivery.min_queue_delay <= noise / 2 + self.get_slice_time() || self.is_queue_foreign(ack))
            {
                let duration = (ack.time - delivery.start).min(3 * DELIVERY_TIME);
                self.probing_round_count += duration.div_duration_f64(ack.base_round_trip.max(MIN_ROUND_TRIP));
            }
        }
        let (first_send_time, departure) = (ack.send_times.0, ack.send_times.1 + ack.get_queue_delay());
        let delivery = self.delivery.get_or_insert(Delivery {
            start: ack.time,
            first_send_time,
            last_departure: departure,
            acked_bytes: 0.0,
            neighbor_bytes: 0.0,
            min_queue_delay: Duration::MAX,
        });
        delivery.first_send_time = delivery.first_send_time.min(first_send_time);
        delivery.last_departure = delivery.last_departure.max(departure);
        delivery.acked_bytes += ack.acked_bytes;
        delivery.min_queue_delay = delivery.min_queue_delay.min(ack.get_queue_delay());
    }

    /// Any delay only lowers this rate, so it is a lower bound of the uplink's.
    fn record_delivery_rate(&mut self, delivery: &Delivery, now: Instant) {
        let duration = (delivery.last_departure - delivery.first_send_time).max(DELIVERY_TIME);
        let rate = delivery.acked_bytes / duration.as_secs_f64();
        if now - self.peak_period_start > PEAK_PERIOD {
            (self.peaks, self.peak_period_start) = ([0.0, self.peaks[0]], now);
        }
        self.peaks[0] = self.peaks[0].max(rate);
        self.highest_rate = self.highest_rate.max(rate);
    }
}

#[cfg(test)]
mod tests;
