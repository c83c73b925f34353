//! Polling for a condition that becomes true asynchronously.

use std::time::{Duration, Instant};

/// Short enough not to slow tests, long enough that polling 2,400 peers stays cheap.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Calls `attempt` until it returns `Ok`. After `timeout`, returns the last error.
pub async fn retry_until_ok<T, E, F>(timeout: Duration, mut attempt: impl FnMut() -> F) -> anyhow::Result<T>
where
    E: Into<anyhow::Error>,
    F: IntoFuture<Output = Result<T, E>>,
{
    let deadline = Instant::now() + timeout;
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) if Instant::now() >= deadline => {
                return Err(error.into().context(format!("no success within {timeout:?}")));
            }
            Err(_) => {}
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
