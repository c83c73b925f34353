//! Merges the concurrent requests of many shards into one operation for each peer.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, join_all, maybe_done, select};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::environment::{Environment, wait_until};
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;

use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::messages::{AcceptorRequest, Envelope, EnvelopeBatch, Rejection, Response};

/// The most items in one batch. All shards of a default drive fit.
pub const MAX_BATCH_LENGTH: usize = 512;
/// At a start, the batches for all shards share the site's uplink, which may carry only 1 Mbit/s.
pub const BATCH_TIMEOUT: Duration = Duration::from_secs(20);
/// How long the first item of a batch waits for the other shards' tasks to add theirs.
const BATCH_DELAY: Duration = Duration::from_millis(2);
/// The delay doubles this often with each unanswered batch for the same peer. Each shard resends on its own timer, so
/// a constant delay would send hundreds of messages a second to a peer that is already too busy to answer.
const DOUBLINGS_PER_BATCH: u32 = 3;
const MAX_BATCH_DELAY: Duration = Duration::from_secs(2);
const RESEND_PERIOD_PER_SERVER: Duration = Duration::from_millis(15);
/// Leaves time for a resend within `STEP_TIMEOUT`.
const MAX_RESEND_PERIOD: Duration = Duration::from_secs(2);
const _: () = assert!(2 * MAX_RESEND_PERIOD.as_millis() < STEP_TIMEOUT.as_millis());

type Operation<I, O> = dyn Fn(PeerId, Vec<I>) -> BoxFuture<'static, Result<Vec<O>, Rejection>> + Send + Sync;
type Queue<I, O> = Vec<(I, oneshot::Sender<Result<O, Rejection>>)>;

/// Runs an operation on batches of items `I`, with one output `O` for each item.
pub struct Batcher<I, O> {
    environment: Environment,
    operation: Box<Operation<I, O>>,
    queues: Mutex<BTreeMap<PeerId, Queue<I, O>>>,
    /// For each peer, the batches that began after its last answer and that a submitter still waits for.
    unanswered_counts: Mutex<BTreeMap<PeerId, u32>>,
    answers: Event,
}

impl<I: Send + 'static, O: Send + 'static> Batcher<I, O> {
    pub fn new(environment: Environment, operation: Box<Operation<I, O>>) -> Arc<Self> {
        Arc::new(Self {
            environment,
            operation,
            queues: Mutex::default(),
            unanswered_counts: Mutex::default(),
            answers: Event::new(),
        })
    }

    /// Returns the output for `item` of an operation that begins after this call.
    pub async fn submit_item(self: &Arc<Self>, peer: PeerId, item: I) -> Result<O, Rejection> {
        let (sender, receiver) = oneshot::channel();
        let is_first = {
            let mut queues = self.queues.lock();
            let queue = queues.entry(peer).or_default();
            queue.push((item, sender));
            queue.len() == 1
        };
        if is_first {
            self.environment.spawn(self.clone().flush_queue(peer));
        }
        receiver.await.map_err(|_| Rejection::from_transient(format!("the reply of peer {peer} is incomplete")))?
    }

    async fn flush_queue(self: Arc<Self>, peer: PeerId) {
        self.environment.sleep(BATCH_DELAY).await;
        let get_unanswered_count = || self.unanswered_counts.lock().get(&peer).copied().unwrap_or(0);
        let delay =
            Backoff::new(BATCH_DELAY, MAX_BATCH_DELAY).compute_delay(DOUBLINGS_PER_BATCH * get_unanswered_count());
        let answer = wait_until(&self.answers, || (get_unanswered_count() == 0).then_some(()));
        let _ = self.environment.run_with_timeout(delay, answer).await;
        let mut queue = self.queues.lock().remove(&peer).unwrap_or_default();
        queue.retain(|(_, sender)| !sender.is_canceled());
        let mut batches = Vec::new();
        while !queue.is_empty() {
            batches.push(self.run_batch(peer, queue.split_off(queue.len().saturating_sub(MAX_BATCH_LENGTH))));
        }
        join_all(batches).await;
    }

    async fn run_batch(&self, peer: PeerId, batch: Queue<I, O>) {
        let (items, mut senders): (Vec<I>, Vec<_>) = batch.into_iter().unzip();
        *self.unanswered_counts.lock().entry(peer).or_default() += 1;
        let cancellations = join_all(senders.iter_mut().map(oneshot::Sender::cancellation));
        let mut operation = pin!(maybe_done((self.operation)(peer, items)));
        select(operation.as_mut(), cancellations).await;
        let is_answered = operation.as_mut().output_mut().is_some_and(|result| result.is_ok());
        let update_count = |count: &mut u32| *count = if is_answered { 0 } else { count.saturating_sub(1) };
        self.unanswered_counts.lock().entry(peer).and_modify(update_count);
        self.answers.notify(usize::MAX);
        operation.as_mut().await;
        let Some(result) = operation.take_output() else { return };
        let results: Vec<_> = match result {
            Ok(outputs) => outputs.into_iter().map(Ok).collect(),
            Err(rejection) => senders.iter().map(|_| Err(rejection.clone())).collect(),
        };
        for (sender, result) in senders.into_iter().zip(results) {
            // The submitter may have its quorum already.
            let _ = sender.send(result);
        }
    }
}

/// Returns the period at which batched rounds resend to `server_count` servers. It bounds the rate of messages, which in
/// a starting fleet would otherwise displace the catch-ups that the rounds wait for.
pub fn compute_resend_period(server_count: usize) -> Duration {
    (RESEND_PERIOD_PER_SERVER * server_count as u32).min(MAX_RESEND_PERIOD)
}

/// Sends the concurrent requests of type `R` to one acceptor as one message.
pub type RequestBatcher<R> = Batcher<Envelope<R>, Response<<R as AcceptorRequest>::Value>>;

pub fn create_request_batcher<R: AcceptorRequest>(environment: Environment) -> Arc<RequestBatcher<R>> {
    let caller = environment.clone();
    let send_requests = move |peer, requests| {
        let reply = caller.call(peer, &EnvelopeBatch(requests), BATCH_TIMEOUT);
        async move { reply.await.map_err(Rejection::from_transient) }.boxed()
    };
    Batcher::new(environment, Box::new(send_requests))
}

#[cfg(test)]
mod tests {
    use meshdrive_simenv::Simulation;

    use super::*;

    #[test]
    fn peer_that_does_not_answer_gets_few_batches_with_every_item() {
        let simulation = Simulation::new(1);
        let (environment, batches) = (simulation.start_peer(PeerId(0)), Arc::new(Mutex::new(Vec::new())));
        let sent_batches = batches.clone();
        let record_batch = move |_, items: Vec<u32>| {
            sent_batches.lock().push(items);
            std::future::pending().boxed()
        };
        let batcher = Batcher::<u32, ()>::new(environment.clone(), Box::new(record_batch));
        for item in 0..500 {
            let batcher = batcher.clone();
            environment.spawn(async move { drop(batcher.submit_item(PeerId(1), item).await) });
            simulation.run_for(Duration::from_millis(10));
        }
        simulation.run_for(MAX_BATCH_DELAY);
        assert!(batches.lock().len() < 10);
        assert!(batches.lock().concat().into_iter().eq(0..500));
    }
}
