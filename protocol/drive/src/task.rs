//! A background task that its owner can cancel.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{AbortHandle, abortable};
use meshdrive_core::environment::Environment;

/// Completes with the task's result, or with `None` if it was cancelled or the peer stops. Dropping it cancels the task.
pub(crate) struct Task<T> {
    result: oneshot::Receiver<T>,
    abort_handle: AbortHandle,
}

impl<T: Send + 'static> Task<T> {
    pub fn spawn(environment: &Environment, future: impl Future<Output = T> + Send + 'static) -> Self {
        let ((sender, result), (future, abort_handle)) = (oneshot::channel(), abortable(future));
        environment.spawn(future.map(|output| drop(output.map(|output| sender.send(output)))));
        Self { result, abort_handle }
    }

    /// Cancels the task, and waits until it has stopped.
    pub async fn cancel(self) {
        self.abort_handle.abort();
        self.await;
    }
}

impl<T> Future for Task<T> {
    type Output = Option<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<T>> {
        self.result.poll_unpin(context).map(Result::ok)
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.abort_handle.abort();
    }
}
