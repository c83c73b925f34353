//! Combines concurrent calls into batches, so that they share a request, a sync of the disk or a transaction.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::{RwLock, Semaphore, mpsc, oneshot};

/// How long a batch waits for further calls while another batch runs. A lone call never waits.
const FILL_DELAY: Duration = Duration::from_millis(4);

/// The longest wait for the batches of an interrupted command. One that still waits for the peer has no files yet.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

/// Each coalescer, and each of its running batches, holds a read lock.
static ACTIVITY: RwLock<()> = RwLock::const_new(());

pub struct BatchLimits {
    pub concurrent_batch_count: usize,
    /// A batch takes no further call once the weights of its calls add up to this.
    pub full_weight: u64,
}

struct Call<Request, Reply> {
    request: Request,
    weight: u64,
    reply_sender: oneshot::Sender<Reply>,
}

/// Each caller waits for its reply, so the number of callers bounds the queue.
pub struct Coalescer<Request, Reply>(mpsc::UnboundedSender<Call<Request, Reply>>);

impl<Request: Send + 'static, Reply: Send + 'static> Coalescer<Request, Reply> {
    /// `process_batch` returns one reply for each request, in order.
    pub fn start<Replies: Future<Output = Result<Vec<Reply>>> + Send + 'static>(
        BatchLimits { concurrent_batch_count, full_weight }: BatchLimits,
        process_batch: impl Fn(Vec<Request>) -> Replies + Send + 'static,
    ) -> Self {
        let (sender, mut calls) = mpsc::unbounded_channel::<Call<Request, Reply>>();
        let slots = Arc::new(Semaphore::new(concurrent_batch_count));
        tokio::spawn(async move {
            let activity = Arc::new(ACTIVITY.read().await);
            while let Some(first_call) = calls.recv().await
                && let Ok(slot) = slots.clone().acquire_owned().await
            {
                let is_busy = slots.available_permits() + 1 < concurrent_batch_count;
                let mut fill_delay = is_busy.then_some(FILL_DELAY);
                let (mut weight, mut batch) = (first_call.weight, vec![first_call]);
                while weight < full_weight {
                    if let Ok(call) = calls.try_recv() {
                        weight += call.weight;
                        batch.push(call);
                    } else if let Some(delay) = fill_delay.take() {
                        tokio::time::sleep(delay).await;
                    } else {
                        break;
                    }
                }
                batch.retain(|call| !call.reply_sender.is_closed());
                let (requests, senders): (_, Vec<_>) =
                    batch.into_iter().map(|call| (call.request, call.reply_sender)).unzip();
                let (replies, activity) = (process_batch(requests), activity.clone());
                tokio::spawn(async move {
                    let replies = replies.await;
                    drop(slot);
                    senders
                        .into_iter()
                        .zip(replies.into_iter().flatten())
                        .for_each(|(sender, reply)| _ = sender.send(reply));
                    drop(activity);
                });
            }
        });
        Self(sender)
    }

    /// Adds `request` to the next batch, and returns its reply.
    pub async fn submit_request(&self, request: Request, weight: u64) -> Result<Reply> {
        let (reply_sender, reply) = oneshot::channel();
        self.0.send(Call { request, weight, reply_sender }).ok();
        reply.await.context("the batch of this file was interrupted")
    }
}

/// Waits until the coalescers that were dropped have deleted or installed their temporary files.
pub async fn wait_for_batches() {
    tokio::time::timeout(EXIT_TIMEOUT, ACTIVITY.write()).await.ok();
}

/// Runs `step` on a thread that may block.
pub async fn run_blocking<T: Send + 'static>(step: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    Ok(tokio::task::spawn_blocking(step).await?)
}

/// Returns an error for one of several files whose shared operation has failed with `error`.
pub fn copy_error(error: &anyhow::Error) -> anyhow::Error {
    let kind = error.downcast_ref().map_or(std::io::ErrorKind::Other, std::io::Error::kind);
    std::io::Error::new(kind, format!("{error:#}")).into()
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_calls_share_bounded_batches_and_a_lone_call_does_not_wait() {
        let limits = BatchLimits { concurrent_batch_count: 2, full_weight: 20 };
        let coalescer = Coalescer::start(limits, async |requests: Vec<u32>| {
            Ok(requests.iter().map(|request| (*request, requests.len())).collect())
        });
        let start_time = tokio::time::Instant::now();
        assert_eq!(coalescer.submit_request(7, 2).await.unwrap(), (7, 1));
        assert!(start_time.elapsed().is_zero());
        let replies = try_join_all((0..30).map(|request| coalescer.submit_request(request, 2))).await.unwrap();
        assert_eq!(replies, Vec::from_iter((0..30).map(|request| (request, 10))));
    }
}
