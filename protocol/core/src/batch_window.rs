//! Lets the operations of a busy peer share one step, such as a sync or a signature.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::environment::{Environment, StorageError};
use crate::ids::MAX_BATCH_LENGTH;

/// A batch closes when no operation has joined it for this long.
const IDLE_TIMEOUT: Duration = Duration::from_millis(3);

/// The result of the step that the operations of one batch share.
pub type BatchResult<O = ()> = Shared<BoxFuture<'static, Result<O, StorageError>>>;

struct OpenBatch<I, O> {
    items: Vec<I>,
    result: BatchResult<O>,
    /// Passes the items of a full batch to its task.
    closer: oneshot::Sender<Vec<I>>,
}

/// Collects items `I` into batches of up to [`MAX_BATCH_LENGTH`], each of which has one output `O`.
pub struct BatchWindow<I = (), O = ()>(Arc<Mutex<Option<OpenBatch<I, O>>>>);

impl<I, O> Default for BatchWindow<I, O> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<I: Send + 'static, O: Clone + Send + Sync + 'static> BatchWindow<I, O> {
    /// Adds `item` to the open batch, and returns the result of its shared step, which begins after this call.
    ///
    /// A call that opens a batch supplies that step, and the longest time for which the batch stays open.
    pub fn join_batch<F: Future<Output = Result<O, StorageError>> + Send>(
        &self,
        environment: &Environment,
        item: I,
        max_delay: Duration,
        run_step: impl FnOnce(Vec<I>) -> F + Send + 'static,
    ) -> BatchResult<O> {
        let mut open_batch = self.0.lock();
        let batch = open_batch.get_or_insert_with(|| {
            let ((closer, closing), (sender, receiver)) = (oneshot::channel(), oneshot::channel());
            let (window, clock) = (Self(self.0.clone()), environment.clone());
            environment.spawn(async move {
                if let Some(items) = window.wait_for_items(&clock, max_delay, closing).await {
                    _ = sender.send(run_step(items).await);
                }
            });
            let result = receiver.map(|result| result.unwrap_or(Err(StorageError::Io("this peer is stopping".into()))));
            OpenBatch { items: Vec::new(), result: result.boxed().shared(), closer }
        });
        batch.items.push(item);
        let result = batch.result.clone();
        if let Some(OpenBatch { items, closer, .. }) = open_batch.take_if(|batch| batch.items.len() == MAX_BATCH_LENGTH)
        {
            _ = closer.send(items);
        }
        result
    }

    async fn wait_for_items(
        &self,
        environment: &Environment,
        max_delay: Duration,
        mut closing: oneshot::Receiver<Vec<I>>,
    ) -> Option<Vec<I>> {
        let (deadline, mut known_length) = (environment.get_time() + max_delay, 1);
        loop {
            let timeout = environment.get_remaining_time(deadline).min(IDLE_TIMEOUT);
            if let Ok(items) = environment.run_with_timeout(timeout, &mut closing).await {
                return items.ok();
            }
            let mut open_batch = self.0.lock();
            if let Some(items) = closing.try_recv().ok()? {
                return Some(items);
            }
            let length = open_batch.as_ref()?.items.len();
            if std::mem::replace(&mut known_length, length) == length || environment.get_time() >= deadline {
                return open_batch.take().map(|batch| batch.items);
            }
        }
    }
}
