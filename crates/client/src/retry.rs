//! Retrying a write until its outcome is known.

use std::time::Duration;

use meshdrive_drive::{DriveError, DriveResult, WriteOptions};
use tokio::time::Instant;

/// Retries start for this many of the write's timeouts after the first failure.
const RETRY_PERIOD_IN_TIMEOUTS: u32 = 3;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns a random key that no other write has.
pub fn generate_idempotency_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// Calls `write` with one idempotency key until its outcome is settled, so that it is applied at most once.
///
/// The key is random unless `options` has one. The result is [`DriveError::OutcomeUnknown`] if an attempt may have been
/// applied and no later one settled it. After any other error the write is never applied.
pub async fn retry_write<T, F>(mut options: WriteOptions, mut write: impl FnMut(WriteOptions) -> F) -> DriveResult<T>
where
    F: Future<Output = DriveResult<T>>,
{
    options.idempotency_key.get_or_insert_with(generate_idempotency_key);
    let mut first_failure_time = None;
    let mut is_outcome_unknown = false;
    let mut delay = FIRST_RETRY_DELAY;
    loop {
        let error = match write(options.clone()).await {
            Ok(result) => return Ok(result),
            Err(error) => error,
        };
        match error {
            // A superseded base also rules out the earlier attempts. `StaleLease` does not: the lease may only have
            // expired, with an earlier attempt's vote still undecided.
            DriveError::StaleVersion(_) => return Err(error),
            DriveError::OutcomeUnknown => is_outcome_unknown = true,
            DriveError::Overloaded(_) | DriveError::CatchingUp(_) => {}
            _ if is_outcome_unknown => {}
            _ => return Err(error),
        }
        let retry_period = options.timeout.saturating_mul(RETRY_PERIOD_IN_TIMEOUTS);
        if first_failure_time.get_or_insert_with(Instant::now).elapsed() >= retry_period {
            return Err(if is_outcome_unknown { DriveError::OutcomeUnknown } else { error });
        }
        tokio::time::sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(delay * 2);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::ready;
    use meshdrive_drive::DriveError::{OutcomeUnknown, StaleVersion, Unavailable};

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

    #[tokio::test(start_paused = true)]
    async fn refusal_of_the_first_attempt_is_final() {
        let (result, keys) = run_attempts(&[Err(Unavailable("down".into())), Ok(1)]).await;
        assert_eq!((result, keys.len()), (Err(Unavailable("down".into())), 1));
    }
}
