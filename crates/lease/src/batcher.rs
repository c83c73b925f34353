//! Merges the concurrent requests of many shards into one operation for each peer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, join_all};
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;

use crate::consensus::STEP_TIMEOUT;
use crate::messages::{AcceptorRequest, Envelope, EnvelopeBatch, Rejection, Response};

/// The most items in one batch. All shards of a default drive fit.
pub const MAX_BATCH_LENGTH: usize = 512;
/// How long the first item of a batch waits for the other shards' tasks to add theirs.
const BATCH_DELAY: Duration = Duration::from_millis(2);

type Operation<I, O> = dyn Fn(PeerId, Vec<I>) -> BoxFuture<'static, Result<Vec<O>, Rejection>> + Send + Sync;
type Queue<I, O> = Vec<(I, oneshot::Sender<Result<O, Rejection>>)>;

/// Runs an operation on batches of items `I`, with one output `O` for each item.
pub struct Batcher<I, O> {
    environment: Environment,
    operation: Box<Operation<I, O>>,
    queues: Mutex<BTreeMap<PeerId, Queue<I, O>>>,
}

impl<I: Send + 'static, O: Send + 'static> Batcher<I, O> {
    pub fn new(environment: Environment, operation: Box<Operation<I, O>>) -> Arc<Self> {
        Arc::new(Self { environment, operation, queues: Mutex::default() })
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
        let mut queue = self.queues.lock().remove(&peer).unwrap_or_default();
        let mut batches = Vec::new();
        while !queue.is_empty() {
            batches.push(self.run_batch(peer, queue.split_off(queue.len().saturating_sub(MAX_BATCH_LENGTH))));
        }
        join_all(batches).await;
    }

    async fn run_batch(&self, peer: PeerId, batch: Queue<I, O>) {
        let (items, senders): (Vec<I>, Vec<_>) = batch.into_iter().unzip();
        let results: Vec<_> = match (self.operation)(peer, items).await {
            Ok(outputs) => outputs.into_iter().map(Ok).collect(),
            Err(rejection) => senders.iter().map(|_| Err(rejection.clone())).collect(),
        };
        for (sender, result) in senders.into_iter().zip(results) {
            // The submitter may have its quorum already.
            let _ = sender.send(result);
        }
    }
}

/// Sends the concurrent requests of type `R` to one acceptor as one message.
pub type RequestBatcher<R> = Batcher<Envelope<R>, Response<<R as AcceptorRequest>::Value>>;

pub fn create_request_batcher<R: AcceptorRequest>(environment: Environment) -> Arc<RequestBatcher<R>> {
    let caller = environment.clone();
    let send_requests = move |peer, requests| {
        let reply = caller.call(peer, &EnvelopeBatch(requests), STEP_TIMEOUT);
        async move { reply.await.map_err(Rejection::from_transient) }.boxed()
    };
    Batcher::new(environment, Box::new(send_requests))
}
