//! Continuing a long transfer after an outage of the network or a restart of the peer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{DriveError, DriveResult, DriveStream, FileReader};
use tokio::time::Instant;

/// A transfer that has made progress is retried for this many of its timeouts after it fails.
const OUTAGE_PERIOD_IN_TIMEOUTS: u32 = 9;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns for how long an interrupted transfer with `timeout` is retried.
pub fn get_outage_period(timeout: Duration) -> Duration {
    timeout.saturating_mul(OUTAGE_PERIOD_IN_TIMEOUTS)
}

/// Returns whether the same call may succeed once the peer or its network is back.
pub fn is_outage(error: &DriveError) -> bool {
    matches!(error, DriveError::Unavailable(_) | DriveError::CatchingUp(_) | DriveError::Overloaded(_))
}

/// Repeats `read`, which has just failed with `error`, while that is an outage that has not exceeded its period.
pub async fn retry_during_outage<T, F>(
    mut error: DriveError,
    timeout: Duration,
    mut read: impl FnMut() -> F,
) -> DriveResult<T>
where
    F: Future<Output = DriveResult<T>>,
{
    let start_time = Instant::now();
    while is_outage(&error) && start_time.elapsed() < get_outage_period(timeout) {
        tokio::time::sleep(RETRY_DELAY).await;
        error = match read().await {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
    }
    Err(error)
}

/// Like [`FileReader::stream_range`], but a stream that an outage cuts short continues at its next byte.
pub async fn stream_across_outages(
    reader: Arc<dyn FileReader>,
    range: Range<u64>,
    timeout: Duration,
) -> DriveResult<DriveStream<Bytes>> {
    let blocks = reader.stream_range(range.clone(), timeout).await?;
    let read_block = move |(mut blocks, range): (DriveStream<Bytes>, Range<u64>)| {
        let reader = reader.clone();
        async move {
            let reopen = || async {
                let mut blocks = reader.stream_range(range.clone(), timeout).await?;
                Ok((blocks.try_next().await?, blocks))
            };
            let (block, blocks) = match blocks.try_next().await {
                Ok(block) => (block, blocks),
                Err(error) => retry_during_outage(error, timeout, reopen).await?,
            };
            let start = range.start + block.as_ref().map_or(0, |block| block.len() as u64);
            Ok(block.map(|block| (block, (blocks, start..range.end))))
        }
    };
    Ok(stream::try_unfold((blocks, range), read_block).boxed())
}
