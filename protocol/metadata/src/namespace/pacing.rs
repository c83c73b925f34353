//! Paces the steps that a large transaction takes for each of its parts.
//!
//! All at once, their requests would queue on a slow uplink for longer than any of them may take, and be sent again.

use std::time::Duration;

use futures::future::join_all;

use crate::namespace::Namespace;

/// A transaction with up to this many secondary parts takes each step for all parts at once.
pub(crate) const MAX_UNPACED_COUNT: usize = 12;
/// How long each batch of a larger transaction should take.
const BATCH_DURATION: Duration = Duration::from_secs(1);
const FIRST_BATCH_LENGTH: usize = 2;

impl Namespace {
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
            let growth = BATCH_DURATION.div_duration_f64(self.environment.get_time() - start_time);
            batch_length = (batch_length * growth.min(2.0)).max(1.0);
        }
        Ok(results)
    }
}
