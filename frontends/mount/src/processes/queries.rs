//! Reads `/proc` without blocking the mount.

use std::time::Duration;

use procfs::{Current, LoadAverage, ProcResult};

/// Parts of `/proc` block while their process is in `execve`, which may in turn be waiting for this mount.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout passes in steps, so that a pause of the mount uses up only one of them.
const QUERY_STEP_COUNT: u32 = 20;

pub(super) async fn query_proc<T: Default + Send + 'static>(
    query: impl FnOnce() -> ProcResult<T> + Send + 'static,
) -> T {
    let mut answer = tokio::task::spawn_blocking(query);
    for _ in 0..QUERY_STEP_COUNT {
        if let Ok(result) = tokio::time::timeout(QUERY_TIMEOUT / QUERY_STEP_COUNT, &mut answer).await {
            return result.ok().and_then(Result::ok).unwrap_or_default();
        }
    }
    T::default()
}

pub(super) fn read_last_process_id() -> Option<u32> {
    LoadAverage::current().ok().map(|load| load.latest_pid)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn query_outlasts_a_pause_of_the_mount() {
        let (sender, receiver) = mpsc::channel();
        let mut query = pin!(query_proc(move || Ok(receiver.recv().is_ok())));
        assert!(futures::poll!(&mut query).is_pending());
        tokio::time::sleep(QUERY_TIMEOUT + QUERY_TIMEOUT / 10).await;
        assert!(futures::poll!(&mut query).is_pending());
        sender.send(()).unwrap();
        assert!(query.await);
    }
}
