//! Lets the operations of a busy peer share one step, such as a sync or a signature.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::environment::{Environment, StorageError};
use crate::signing::{MAX_BATCH_LENGTH, Readiness};

/// A batch closes when no operation has joined it for this long.
const IDLE_TIMEOUT: Duration = Duration::from_millis(3);

struct OpenBatch {
    length: usize,
    result: Readiness,
    /// Dropping it closes the batch.
    _closer: oneshot::Sender<()>,
}

/// Collects operations into batches of up to [`MAX_BATCH_LENGTH`].
#[derive(Default)]
pub struct BatchWindow(Arc<Mutex<Option<OpenBatch>>>);

impl BatchWindow {
    /// Joins the open batch, and returns the result of its shared step, which begins after this call.
    ///
    /// A call that opens a batch supplies that step, and the longest time for which the batch stays open.
    pub fn join_batch(
        &self,
        environment: &Environment,
        max_delay: Duration,
        run_step: impl FnOnce(&Environment) -> BoxFuture<'static, Result<(), StorageError>> + Send + 'static,
    ) -> Readiness {
        let mut open_batch = self.0.lock();
        let batch = open_batch.get_or_insert_with(|| {
            let ((_closer, closing), (sender, receiver)) = (oneshot::channel(), oneshot::channel());
            let (window, task_environment) = (Self(self.0.clone()), environment.clone());
            environment.spawn(async move {
                window.wait_until_closed(&task_environment, max_delay, closing).await;
                _ = sender.send(run_step(&task_environment).await);
            });
            let result = receiver.map(|result| result.unwrap_or(Err(StorageError::Io("this peer is stopping".into()))));
            OpenBatch { length: 0, result: result.boxed().shared(), _closer }
        });
        batch.length += 1;
        let result = batch.result.clone();
        open_batch.take_if(|batch| batch.length == MAX_BATCH_LENGTH);
        result
    }

    async fn wait_until_closed(&self, environment: &Environment, max_delay: Duration, mut closing: oneshot::Receiver<()>) {
        let (deadline, mut known_length) = (environment.get_time() + max_delay, 1);
        loop {
            _ = environment.run_with_timeout(environment.get_remaining_time(deadline).min(IDLE_TIMEOUT), &mut closing).await;
            let mut open_batch = self.0.lock();
            // Under the lock, an open `closing` shows that the open batch is still this one.
            let Some(batch) = open_batch.as_ref().filter(|_| closing.try_recv().is_ok()) else { return };
            if std::mem::replace(&mut known_length, batch.length) == batch.length || environment.get_time() >= deadline {
                *open_batch = None;
                return;
            }
        }
    }
}
