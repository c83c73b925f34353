//! How the true links differ from their classes, and change during a run.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::wan::profile::{Link, LinkClass};

/// A changing link has between this share of its bandwidth and all of it.
const MIN_CHANGING_SHARE: f64 = 0.5;
/// A Starlink terminal changes its satellite this often.
const OUTAGE_PERIOD: Duration = Duration::from_secs(15);

/// Differences between the emulated links and their classes. The seed determines every draw.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Variation {
    /// Each site's bandwidths are multiplied by a log-uniform draw between this and 1.
    pub min_rate_share: f64,
    /// After each such period, each direction of a link has a new share of 50% to 100% of its bandwidth.
    pub change_period: Option<Duration>,
    /// A Starlink link loses every packet for this long in each 15 s.
    pub outage_duration: Duration,
}

impl Default for Variation {
    fn default() -> Self {
        Self { min_rate_share: 1.0, change_period: None, outage_duration: Duration::ZERO }
    }
}

impl Variation {
    /// Returns the schedules of the uplink and the downlink of `link`.
    pub(crate) fn generate_schedules(self, link: Link, rng: &mut SmallRng) -> [Schedule; 2] {
        let outage_duration = if link.class == LinkClass::Starlink { self.outage_duration } else { Duration::ZERO };
        let phase = OUTAGE_PERIOD.mul_f64(rng.random());
        [(); 2].map(|()| Schedule { change_period: self.change_period, outage_duration, phase, seed: rng.random() })
    }
}

/// The capacity of one direction of a link over time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Schedule {
    change_period: Option<Duration>,
    outage_duration: Duration,
    phase: Duration,
    seed: u64,
}

impl Schedule {
    /// Returns the share of its bandwidth that the link has `elapsed` after the start, or `None` during an outage.
    pub(crate) fn compute_rate_share(&self, elapsed: Duration) -> Option<f64> {
        let time = (elapsed + self.phase).as_nanos();
        let generate_share = |period: Duration| {
            let period_index = time.checked_div(period.as_nanos()).unwrap_or(0) as u64;
            MIN_CHANGING_SHARE.powf(SmallRng::seed_from_u64(self.seed ^ period_index).random())
        };
        let is_connected = time % OUTAGE_PERIOD.as_nanos() >= self.outage_duration.as_nanos();
        is_connected.then(|| self.change_period.map_or(1.0, generate_share))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_changes_each_period_and_only_starlink_has_outages() {
        let second = Duration::from_secs(1);
        let variation = Variation { change_period: Some(5 * second), outage_duration: second, ..Variation::default() };
        for (class, expected_outage_count) in [(LinkClass::Fibre, 0), (LinkClass::Starlink, 4)] {
            let [schedule, _] = variation.generate_schedules(class.into(), &mut SmallRng::seed_from_u64(1));
            let mut shares: Vec<_> = (0..60).filter_map(|index| schedule.compute_rate_share(index * second)).collect();
            assert_eq!(60 - shares.len(), expected_outage_count);
            assert!(shares.iter().all(|share| (0.5..=1.0).contains(share)));
            shares.dedup();
            assert!((12..=13).contains(&shares.len()), "{shares:?}");
        }
    }
}
