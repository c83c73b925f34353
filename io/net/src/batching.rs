//! Combines the short messages to a busy destination, so that they share one stream, one route search and few packets.
//!
//! A batch is a notification. The replies to its requests return in other batches as they become ready, so a slow
//! handler delays no other. Messages wait only while many calls to their destination are in progress: a peer that saves
//! one file after another is never delayed, at any rate.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meshdrive_core::codec::{decode_request, encode};
use meshdrive_core::environment::{Method, Priority};
use meshdrive_core::ids::PeerId;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::wire::Failure;
use crate::{LocalRequest, Network};

/// A longer payload fills several packets anyway.
const MAX_ITEM_BYTES: usize = 8 << 10;
/// An upper bound of what the encoding of an item adds to its payload.
const ITEM_OVERHEAD_BYTES: usize = 32;
/// A batch of this size leaves at once.
const FULL_BATCH_BYTES: usize = 48 << 10;
/// A destination is busy while this many control calls to it are in progress.
const BUSY_CALL_COUNT: u32 = 8;
/// A batch waits this long for each such call, so the delay stays a small part of the time that the calls take.
const DELAY_PER_CALL: Duration = Duration::from_micros(125);
const MAX_DELAY: Duration = Duration::from_millis(10);
/// A peer that has received batched requests within this time is serving a busy peer, and batches the resulting notifications.
const BUSY_PERIOD: Duration = Duration::from_millis(5);
/// How long those notifications wait.
const NOTIFICATION_DELAY: Duration = Duration::from_millis(3);
/// No stream reports that the destination has lost a batched request, so after this time it is also sent alone.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// Random, so that a reply to a call of an earlier process matches none of this one.
type CallId = u64;
type CallResult = Result<Bytes, Failure>;

#[derive(Serialize, Deserialize)]
enum Item {
    Notification { method: Method, payload: Bytes },
    Request { id: CallId, method: Method, priority: Priority, payload: Bytes },
    Reply { id: CallId, result: CallResult },
}

#[derive(Default, Serialize, Deserialize)]
struct Batch {
    /// How long the first item waits for others. The replies may wait as long.
    delay: Duration,
    items: Vec<Item>,
}

/// The state of batching for all destinations.
#[derive(Default)]
pub(crate) struct Batcher {
    control_call_counts: HashMap<PeerId, u32>,
    last_batch_arrival: Option<Instant>,
    /// Each waiting batch, with its size.
    batches: HashMap<PeerId, (Batch, usize)>,
    reply_senders: HashMap<(PeerId, CallId), oneshot::Sender<CallResult>>,
    /// The methods that have fetched long content. Such a reply needs a stream, so that the caller can cancel it.
    download_methods: HashSet<Method>,
}

impl Network {
    /// Returns how long `request` may wait for other messages, or `None` if it is sent alone.
    fn get_batch_delay(&self, request: &LocalRequest) -> Option<Duration> {
        let batcher = self.batcher.lock();
        let call_count = batcher.control_call_counts.get(&request.destination).copied().unwrap_or(0);
        let delay = if call_count >= BUSY_CALL_COUNT {
            (DELAY_PER_CALL * call_count).min(MAX_DELAY)
        } else if !request.expects_reply && batcher.last_batch_arrival?.elapsed() < BUSY_PERIOD {
            NOTIFICATION_DELAY
        } else {
            return None;
        };
        // The first two read their stream themselves. The others must reach a peer whose roster lacks this one, and
        // such a peer refuses a batch.
        if [Method::PROBE_LINK, Method::SEND_BATCH].contains(&request.method) || request.method.is_open_to_guests() {
            return None;
        }
        let is_batched = request.payload.len() <= MAX_ITEM_BYTES
            && !(request.expects_reply && request.priority == Priority::Bulk)
            && !batcher.download_methods.contains(&request.method)
            && request.destination != self.local_id
            // A batch has one priority, and on a slow link priorities matter more than processor time.
            && !self.get_topology().is_radio_path(request.destination);
        is_batched.then_some(delay)
    }

    /// Adds the notification `request` to a batch and returns `true`, if its destination is busy.
    pub(crate) fn try_batch_notification(self: &Arc<Self>, request: &LocalRequest) -> bool {
        let Some(delay) = self.get_batch_delay(request) else { return false };
        let item = Item::Notification { method: request.method, payload: request.payload.clone() };
        self.add_item(request.destination, item, request.payload.len(), delay);
        true
    }

    /// Sends `request`, in a batch if its destination is busy, and returns the reply.
    pub(crate) async fn send_call(self: Arc<Self>, request: LocalRequest) -> CallResult {
        let LocalRequest { destination, method, priority, .. } = request;
        let batch_delay = self.get_batch_delay(&request);
        let _call_count_guard = (priority == Priority::Control).then(|| {
            *self.batcher.lock().control_call_counts.entry(destination).or_default() += 1;
            scopeguard::guard((), |()| *self.batcher.lock().control_call_counts.entry(destination).or_default() -= 1)
        });
        let reply = match batch_delay {
            Some(delay) => self.send_batched_call(request, delay).await?,
            None => self.clone().send_single_call(request).await?,
        };
        if priority != Priority::Control && reply.len() > MAX_ITEM_BYTES {
            self.batcher.lock().download_methods.insert(method);
        }
        Ok(reply)
    }

    async fn send_batched_call(self: &Arc<Self>, request: LocalRequest, delay: Duration) -> CallResult {
        let LocalRequest { destination, method, priority, .. } = request;
        let (id, (sender, receiver)) = (rand::random(), oneshot::channel());
        self.batcher.lock().reply_senders.insert((destination, id), sender);
        scopeguard::defer! { self.batcher.lock().reply_senders.remove(&(destination, id)); }
        let item = Item::Request { id, method, priority, payload: request.payload.clone() };
        self.add_item(destination, item, request.payload.len(), delay);
        let single_call = async {
            sleep(REPLY_TIMEOUT + self.endpoint.ack_margin.get_duplication_delay()).await;
            sleep(self.get_congestion_allowance()).await;
            self.clone().send_single_call(request).await
        };
        tokio::select! {
            biased;
            Ok(result) = receiver => result,
            result = single_call => result,
        }
    }

    fn add_item(self: &Arc<Self>, destination: PeerId, item: Item, payload_length: usize, delay: Duration) {
        let mut batcher = self.batcher.lock();
        let (batch, byte_count) = batcher.batches.entry(destination).or_default();
        batch.items.push(item);
        batch.delay = batch.delay.max(delay);
        *byte_count += payload_length + ITEM_OVERHEAD_BYTES;
        let (is_first, is_full) = (batch.items.len() == 1, *byte_count >= FULL_BATCH_BYTES);
        drop(batcher);
        if is_full {
            self.flush_batch(destination);
        } else if is_first {
            let network = self.clone();
            self.spawn_task(async move {
                sleep(delay).await;
                network.flush_batch(destination);
            });
        }
    }

    fn flush_batch(self: &Arc<Self>, destination: PeerId) {
        let Some((batch, _)) = self.batcher.lock().batches.remove(&destination) else { return };
        self.send_batch(destination, Priority::Control, batch);
    }

    /// Sends `batch` in the background. If that fails, so do its calls.
    fn send_batch(self: &Arc<Self>, destination: PeerId, priority: Priority, batch: Batch) {
        self.metrics.batched_messages.inc_by(batch.items.len() as u64);
        let payload = encode(&batch).into();
        let request = LocalRequest {
            destination,
            method: Method::SEND_BATCH,
            priority,
            successor_count: None,
            expects_reply: false,
            payload,
        };
        self.send_notification(request, move |network, failure| {
            for item in batch.items {
                if let Item::Request { id, .. } = item {
                    network.complete_call(destination, id, Err(failure.clone()));
                }
            }
        });
    }

    fn complete_call(&self, destination: PeerId, id: CallId, result: CallResult) {
        let Some(sender) = self.batcher.lock().reply_senders.remove(&(destination, id)) else { return };
        _ = sender.send(result);
    }

    /// Handles each item of a batch from `origin`, and returns when all handlers have.
    pub(crate) async fn handle_batch(self: &Arc<Self>, origin: PeerId, payload: &[u8]) -> Result<(), Failure> {
        let Batch { delay, items } = decode_request(payload).map_err(Failure::from_refusal)?;
        let max_count = FULL_BATCH_BYTES / ITEM_OVERHEAD_BYTES;
        if items.len() > max_count {
            return Err(Failure::Refused(format!("a batch of {} items exceeds the limit of {max_count}", items.len())));
        }
        // Batched notifications do not count, or peers would keep each other in this state.
        if items.iter().any(|item| matches!(item, Item::Request { .. })) {
            self.batcher.lock().last_batch_arrival = Some(Instant::now());
        }
        let handlers = items.into_iter().map(|item| self.handle_item(origin, item, delay.min(MAX_DELAY)));
        FuturesUnordered::from_iter(handlers).collect::<()>().await;
        Ok(())
    }

    async fn handle_item(self: &Arc<Self>, origin: PeerId, item: Item, reply_delay: Duration) {
        match item {
            Item::Notification { method, payload } => drop(self.run_handler(origin, method, payload).await),
            Item::Reply { id, result } => self.complete_call(origin, id, result),
            Item::Request { id, method, priority, payload } => {
                let result = self.run_handler(origin, method, payload).await;
                let (length, reply) = (result.as_ref().map_or(0, Bytes::len), Item::Reply { id, result });
                if length <= MAX_ITEM_BYTES {
                    self.add_item(origin, reply, length, reply_delay);
                } else {
                    self.send_batch(origin, priority, Batch { delay: Duration::ZERO, items: vec![reply] });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::testing::{ECHO, LAPTOP, connect_to_server};

    #[test]
    fn mutated_batches_are_handled_or_refused_and_bound_the_reply_delay() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (network, _connection) = runtime.block_on(connect_to_server(Default::default()));
        let payload = Bytes::from_static(b"abc");
        let items = vec![
            Item::Notification { method: ECHO, payload: payload.clone() },
            Item::Request { id: u64::MAX, method: ECHO, priority: Priority::Bulk, payload: payload.clone() },
            Item::Reply { id: 1, result: Ok(payload) },
            Item::Reply { id: 2, result: Err(Failure::from_refusal("€")) },
        ];
        let encoded = encode(&Batch { delay: Duration::MAX, items });
        let config = ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..Default::default() };
        proptest!(config, |(mutations in prop::collection::vec(any::<(usize, u8)>(), 0..4), length in 0..4 * encoded.len())| {
            let mut bytes = encoded.clone();
            mutations.iter().for_each(|(index, value)| bytes[index % encoded.len()] = *value);
            bytes.truncate(length);
            match runtime.block_on(network.handle_batch(LAPTOP, &bytes)) {
                Ok(()) => prop_assert!(!mutations.is_empty() || bytes == encoded),
                Err(failure) => prop_assert!(bytes != encoded && matches!(failure, Failure::Refused(_))),
            }
            let replies = network.batcher.lock().batches.remove(&LAPTOP);
            prop_assert!(replies.map_or(bytes != encoded, |(batch, _)| batch.delay <= MAX_DELAY));
        });
    }

    #[tokio::test]
    async fn batch_with_too_many_items_is_refused() {
        let (network, _connection) = connect_to_server(Default::default()).await;
        let items = (0..2000).map(|_| Item::Notification { method: ECHO, payload: Bytes::new() }).collect();
        let result = network.handle_batch(LAPTOP, &encode(&Batch { delay: Duration::ZERO, items })).await;
        assert_eq!(result, Err(Failure::from_refusal("a batch of 2000 items exceeds the limit of 1536")));
    }
}
