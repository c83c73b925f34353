//! What the benchmark and the fault test share: an open-loop schedule, and recorded calls.

mod dispatch;
mod recorder;
mod webdav;

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, StandardNormal, Zipf};
pub(crate) use recorder::{KnownFile, Recorder, WriteKind};

use crate::record::Timestamp;

/// Spawns `start_operation(scheduled_start, rng)` at the times of a Poisson process of `rate` a second, whether or not
/// earlier operations have ended. `None` ends the schedule early. Returns all results once the last has ended.
pub(crate) async fn run_open_loop<F>(
    rate: f64,
    duration: Duration,
    seed: u64,
    start_operation: impl Fn(Timestamp, SmallRng) -> Option<F> + Send + 'static,
) -> Result<Vec<F::Output>>
where
    F: Future<Output: Send> + Send + 'static,
{
    ensure!(rate > 0.0 && rate.is_finite(), "the rate is {rate}, expected a positive number");
    // A thread's sleep is accurate to microseconds; the runtime's timers would add up to 1 ms to each latency.
    let scheduler = tokio::task::spawn_blocking(move || {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut scheduled_start = Timestamp::now();
        let end = scheduled_start + duration;
        let mut tasks = Vec::new();
        while scheduled_start < end {
            std::thread::sleep(scheduled_start - Timestamp::now());
            let Some(operation) = start_operation(scheduled_start, SmallRng::from_rng(&mut rng)) else { break };
            tasks.push(tokio::spawn(operation));
            scheduled_start = scheduled_start + Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / rate);
        }
        tasks
    });
    Ok(futures::future::try_join_all(scheduler.await?).await?)
}

/// Generates an index below `count`, with a probability inversely proportional to its rank.
pub(crate) fn sample_zipf_index(rng: &mut SmallRng, count: usize) -> usize {
    rng.sample(Zipf::new(count as f64, 1.0).expect("count is positive")) as usize - 1
}

/// Generates from the log-normal distribution with this `median` and `mean`.
pub(crate) fn sample_size(rng: &mut SmallRng, median: f64, mean: f64) -> u64 {
    let sigma = (2.0 * (mean / median).ln()).sqrt();
    (median * (sigma * rng.sample::<f64, _>(StandardNormal)).exp()) as u64
}

/// Generates one of `choices`, each a value and its weight.
pub(crate) fn sample_weighted<T: Copy>(rng: &mut SmallRng, choices: &[(T, f64)]) -> T {
    rand::seq::IndexedRandom::choose_weighted(choices, rng, |choice| choice.1).expect("a weight is positive").0
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::statistics::Percentiles;

    #[test]
    fn sizes_have_the_requested_median_and_mean() {
        let mut rng = SmallRng::seed_from_u64(1);
        let sizes: Vec<_> = (0..500_000).map(|_| sample_size(&mut rng, 10e3, 200e3) as f64).collect();
        assert!((180e3..220e3).contains(&(sizes.iter().sum::<f64>() / sizes.len() as f64)));
        assert!((9.5e3..10.5e3).contains(&Percentiles::from_iter(sizes).p50));
    }

    #[tokio::test]
    async fn a_blocked_operation_does_not_stop_the_schedule() {
        let started_count = Arc::new(tokio::sync::watch::Sender::new(0));
        let results = run_open_loop(2000.0, Duration::from_millis(100), 1, move |_, _| {
            started_count.send_modify(|count| *count += 1);
            let mut receiver = started_count.subscribe();
            Some(async move { receiver.wait_for(|count| *count >= 150).await.is_ok() })
        });
        let results = results.await.unwrap();
        assert!((150..250).contains(&results.len()) && !results.contains(&false));
    }
}
