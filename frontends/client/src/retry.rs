//! Retrying a write until its outcome is known.

mod backpressure;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meshdrive_core::backoff::Backoff;
use meshdrive_core::interface::{DriveError, DriveResult, WriteOptions};
use tokio::time::Instant;

use self::backpressure::Backpressure;
pub use self::backpressure::OVERLOAD_RETRY_DELAY;
use crate::outages::{get_outage_period, is_outage};

/// Retries start for this many of the write's timeouts after the first failure.
const RETRY_PERIOD_IN_TIMEOUTS: u32 = 3;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
/// A peer takes more of a body than this only after the servers have answered. The rest is what a connection buffers.
const MAX_UNSTARTED_BYTES: u64 = 6 << 20;

tokio::task_local! {
    /// The bytes of bodies that the current attempt of [`retry_write`] has sent to the peer.
    pub(crate) static SENT_BYTES: Arc<AtomicU64>;
}

/// Returns a random key that no other write has.
pub fn generate_idempotency_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// Calls `write` with one idempotency key until its outcome is settled, so that it is applied at most once.
///
/// The key is random unless `options` has one. The result is [`DriveError::OutcomeUnknown`] if an attempt may have been
/// applied and no later one settled it. After any other error the write is never applied.
///
/// A long upload that an outage or a restart interrupts is retried for longer, and anew after each attempt that got
/// further than all earlier ones. The peer then sends only what the servers lack. After [`DriveError::Overloaded`], a
/// write is retried for as long as other writes of this process succeed.
pub fn retry_write<T, F>(
    options: WriteOptions,
    write: impl FnMut(WriteOptions) -> F,
) -> impl Future<Output = DriveResult<T>>
where
    F: Future<Output = DriveResult<T>>,
{
    static BACKPRESSURE: Backpressure = Backpressure::new();
    retry_with_backpressure(&BACKPRESSURE, options, write)
}

async fn retry_with_backpressure<T, F>(
    backpressure: &Backpressure,
    mut options: WriteOptions,
    mut write: impl FnMut(WriteOptions) -> F,
) -> DriveResult<T>
where
    F: Future<Output = DriveResult<T>>,
{
    let mut success_count = backpressure.count_successes();
    options.idempotency_key.get_or_insert_with(generate_idempotency_key);
    let mut first_failure_time = None;
    let mut is_outcome_unknown = false;
    let mut backoff = RETRY_BACKOFF;
    let mut max_sent_bytes = MAX_UNSTARTED_BYTES;
    loop {
        let sent_bytes = Arc::<AtomicU64>::default();
        let error = match SENT_BYTES.scope(sent_bytes.clone(), write(options.clone())).await {
            Ok(result) => {
                backpressure.record_success();
                return Ok(result);
            }
            Err(error) => error,
        };
        let sent_bytes = sent_bytes.load(Ordering::Relaxed);
        if sent_bytes > max_sent_bytes {
            (max_sent_bytes, first_failure_time) = (sent_bytes, None);
        }
        let is_overloaded = matches!(error, DriveError::Overloaded(_));
        if is_overloaded && backpressure.count_successes() > success_count {
            (success_count, first_failure_time) = (backpressure.count_successes(), None);
        }
        let is_interrupted = max_sent_bytes > MAX_UNSTARTED_BYTES;
        match error {
            // A superseded base also rules out the earlier attempts. `StaleLease` does not: the lease may only have
            // expired, with an earlier attempt's vote still undecided.
            DriveError::StaleVersion(_) => return Err(error),
            DriveError::OutcomeUnknown => is_outcome_unknown = true,
            DriveError::Overloaded(_) | DriveError::CatchingUp(_) => {}
            _ if is_outcome_unknown || is_interrupted && is_outage(&error) => {}
            _ => return Err(error),
        }
        let retry_period = match is_interrupted && (is_outage(&error) || error == DriveError::OutcomeUnknown) {
            true => get_outage_period(options.timeout),
            false => options.timeout.saturating_mul(RETRY_PERIOD_IN_TIMEOUTS),
        };
        if first_failure_time.get_or_insert_with(Instant::now).elapsed() >= retry_period {
            return Err(if is_outcome_unknown { DriveError::OutcomeUnknown } else { error });
        }
        tokio::time::sleep(backoff.take_delay()).await;
        if is_overloaded {
            backpressure.wait_for_retry(retry_period).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::{join_all, ready};
    use meshdrive_core::interface::DriveError::{OutcomeUnknown, StaleVersion, Unavailable};

    use super::*;

    /// Answers the attempts with `replies`, repeating the last. Returns the result and each attempt's key.
    async fn run_attempts(replies: &[DriveResult<u64>]) -> (DriveResult<u64>, Vec<String>) {
        let mut keys = Vec::new();
        let result = retry_write(WriteOptions::default(), |options| {
            keys.push(options.idempotency_key.unwrap());
            ready(replies[keys.len().min(replies.len()) - 1].clone())
        });
        (result.await, keys)
    }

    #[tokio::test(start_paused = true)]
    async fn unknown_outcome_is_retried_with_the_same_key() {
        let (result, keys) = run_attempts(&[Err(OutcomeUnknown), Err(Unavailable("restarting".into())), Ok(7)]).await;
        assert_eq!(result, Ok(7));
        assert_eq!(keys, vec![keys[0].clone(); 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_stale_version_settles_an_unknown_outcome_as_refused() {
        assert_eq!(run_attempts(&[Err(OutcomeUnknown), Err(StaleVersion(None))]).await.0, Err(StaleVersion(None)));
        assert_eq!(run_attempts(&[Err(OutcomeUnknown), Err(Unavailable("down".into()))]).await.0, Err(OutcomeUnknown));
    }

    /// Each attempt fails after one timeout, having sent the next of `sent_lengths` or nothing. Returns the timeouts.
    async fn count_timeouts_until_failure(sent_lengths: &[u64]) -> u64 {
        let (options, start_time, mut lengths) = (WriteOptions::default(), Instant::now(), sent_lengths.iter());
        let result = retry_write::<(), _>(options.clone(), |options| {
            let length = lengths.next().copied().unwrap_or(0);
            async move {
                SENT_BYTES.with(|sent_bytes| sent_bytes.store(length, Ordering::Relaxed));
                tokio::time::sleep(options.timeout).await;
                Err(Unavailable("down".into()))
            }
        });
        assert_eq!(result.await, Err(Unavailable("down".into())));
        start_time.elapsed().as_secs() / options.timeout.as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn long_upload_is_retried_for_the_outage_period_after_its_last_progress() {
        assert_eq!(count_timeouts_until_failure(&[2 << 20]).await, 1);
        assert_eq!(count_timeouts_until_failure(&[50 << 20]).await, 10);
        assert_eq!(count_timeouts_until_failure(&[50 << 20; 30]).await, 10);
        assert_eq!(count_timeouts_until_failure(&[50 << 20, 0, 0, 0, 0, 60 << 20]).await, 16);
    }

    #[tokio::test(start_paused = true)]
    async fn batch_that_takes_many_retry_periods_completes_with_few_refusals() {
        let (backpressure, attempt_count, next_time) = (Backpressure::new(), Cell::new(0), Cell::new(Instant::now()));
        // The drive takes 2 writes a second.
        let write = |_| {
            attempt_count.update(|count| count + 1);
            let is_admitted = Instant::now() >= next_time.get();
            next_time.update(|time| if is_admitted { Instant::now() + Duration::from_millis(500) } else { time });
            ready(if is_admitted { Ok(()) } else { Err(DriveError::Overloaded("busy".into())) })
        };
        let writes = (0..200).map(|_| retry_with_backpressure(&backpressure, WriteOptions::default(), write));
        assert_eq!(join_all(writes).await, vec![Ok(()); 200]);
        // A retry of each write once a second would make over 10,000 attempts.
        assert!(attempt_count.get() < 3000, "{attempt_count:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn overloaded_writes_fail_together_if_none_succeeds() {
        let (backpressure, options, start_time) = (Backpressure::new(), WriteOptions::default(), Instant::now());
        let write = |_| ready(Err::<(), _>(DriveError::Overloaded("busy".into())));
        let results = join_all((0..2000).map(|_| retry_with_backpressure(&backpressure, options.clone(), write))).await;
        assert!(results.iter().all(Result::is_err));
        assert!(start_time.elapsed() < options.timeout * (2 * RETRY_PERIOD_IN_TIMEOUTS + 1));
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_of_the_first_attempt_is_final() {
        let (result, keys) = run_attempts(&[Err(Unavailable("down".into())), Ok(1)]).await;
        assert_eq!((result, keys.len()), (Err(Unavailable("down".into())), 1));
    }
}
