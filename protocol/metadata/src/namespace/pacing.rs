//! Paces the steps that a large transaction takes for each of its parts.
//!
//! All at once, their requests would queue on a slow uplink for longer than any of them may take, and be sent again.

use std::time::Duration;

use futures::future::join_all;

use crate::namespace::Namespace;

/// A transaction with up to this many secondary parts takes each step for all parts at once.
pub const MAX_UNPACED_COUNT: usize = 12;
/// How long each batch of a larger transaction should take, besides its round trips.
const BATCH_DURATION: Duration = Duration::from_secs(1);
const FIRST_BATCH_LENGTH: usize = 2;

impl Namespace {
    /// Returns how long a batch of steps may take before the next one is shorter. A classic commit takes 2 round trips.
    pub fn get_pacing_interval(&self) -> Duration {
        let roster = self.roster.get_roster();
        let mut round_trips =
            Vec::from_iter(roster.iterate_servers().map(|server| self.roster.estimate_round_trip_time(server.id)));
        round_trips.sort_unstable();
        BATCH_DURATION + 2 * round_trips.get(round_trips.len() / 2).copied().unwrap_or_default()
    }

    /// Returns the results of `steps` in order, which run in batches whose length adapts to the link. A batch with an
    /// error is the last.
    pub(crate) async fn run_paced<T, E>(&self, steps: Vec<impl Future<Output = Result<T, E>>>) -> Result<Vec<T>, E> {
        let mut batch_length = if steps.len() > MAX_UNPACED_COUNT { FIRST_BATCH_LENGTH } else { steps.len() } as f64;
        let (mut results, mut steps) = (Vec::new(), steps.into_iter());
        while steps.len() > 0 {
            let start_time = self.environment.get_time();
            for result in join_all(steps.by_ref().take(batch_length as usize)).await {
                results.push(result?);
            }
            if steps.len() > 0 {
                // A step ends with a quorum's answers, while its other requests may still be queued.
                let queue_time = 2 * self.environment.transport.get_common_delay();
                let duration = queue_time.max(self.environment.get_time() - start_time);
                let growth = self.get_pacing_interval().div_duration_f64(duration);
                batch_length = (batch_length * growth.min(2.0)).max(1.0);
            }
        }
        Ok(results)
    }
}
