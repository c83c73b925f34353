//! Lets concurrent callers share the result of a call that began after each of them arrived.
//!
//! A burst of writes into one directory thus costs a few quorum reads of each ancestor, and not one for each write.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use meshdrive_core::environment::Environment;
use meshdrive_core::interface::{DriveError, DriveResult};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// The calls in progress, at most `MAX_CONCURRENT_CALLS` for each key.
pub(crate) struct SharedCalls<K, T, const MAX_CONCURRENT_CALLS: usize>(Mutex<BTreeMap<K, Weak<CallQueue<T>>>>);

struct CallQueue<T> {
    permits: Semaphore,
    state: Mutex<QueueState<T>>,
}

struct QueueState<T> {
    started_count: u64,
    /// The result of the successful call that began last, with the index of that call.
    result: Option<(u64, T)>,
}

impl<K, T, const MAX_CONCURRENT_CALLS: usize> Default for SharedCalls<K, T, MAX_CONCURRENT_CALLS> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, T: Clone, const MAX_CONCURRENT_CALLS: usize> SharedCalls<K, T, MAX_CONCURRENT_CALLS> {
    /// Returns the result of a call for `key` that begins after this function does. `call` gets the rest of `timeout`.
    pub async fn run_call<F: Future<Output = DriveResult<T>>>(
        &self,
        environment: &Environment,
        key: K,
        timeout: Duration,
        call: impl FnOnce(Duration) -> F,
    ) -> DriveResult<T> {
        let (queue, deadline) = (self.join_queue(key), environment.get_time().saturating_add(timeout));
        let first_index = queue.state.lock().started_count;
        let _permit = environment.run_with_timeout(timeout, queue.permits.acquire()).await.map_err(|_| {
            DriveError::Unavailable("no quorum answered for the directories of the path within the timeout".to_owned())
        })?;
        let index = {
            let mut state = queue.state.lock();
            if let Some((_, value)) = state.result.as_ref().filter(|(index, _)| *index >= first_index) {
                return Ok(value.clone());
            }
            state.started_count += 1;
            state.started_count - 1
        };
        let value = call(environment.get_remaining_time(deadline)).await?;
        let mut state = queue.state.lock();
        if state.result.as_ref().is_none_or(|(other_index, _)| *other_index < index) {
            state.result = Some((index, value.clone()));
        }
        Ok(value)
    }

    fn join_queue(&self, key: K) -> Arc<CallQueue<T>> {
        let mut queues = self.0.lock();
        if let Some(queue) = queues.get(&key).and_then(Weak::upgrade) {
            return queue;
        }
        let state = Mutex::new(QueueState { started_count: 0, result: None });
        let queue = Arc::new(CallQueue { permits: Semaphore::new(MAX_CONCURRENT_CALLS), state });
        queues.retain(|_, queue| queue.strong_count() > 0);
        queues.insert(key, Arc::downgrade(&queue));
        queue
    }
}
