//! Fetches under the real transport's limit of unanswered requests.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use meshdrive_core::content_tree::ObjectSource;
use meshdrive_core::environment::{Handler, Method, Priority, Transport, TransportError, UplinkState};
use meshdrive_core::ids::{FileKey, NameHash, PeerId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::cluster::{Cluster, WAN_ROUND_TRIP};
use crate::files::{FILE_KEY, TIMEOUT};
use crate::uploads::make_first_site_slow;

const MAX_OPEN_REQUEST_COUNT: usize = 1024;

/// Queues the calls above [`MAX_OPEN_REQUEST_COUNT`] for each peer and priority.
pub struct LimitedTransport {
    inner: Arc<dyn Transport>,
    budgets: Mutex<HashMap<(PeerId, Priority), Arc<Semaphore>>>,
}

impl LimitedTransport {
    pub fn new(inner: Arc<dyn Transport>) -> Self {
        Self { inner, budgets: Mutex::default() }
    }
}

impl Transport for LimitedTransport {
    fn call(
        &self,
        peer: PeerId,
        method: Method,
        priority: Priority,
        payload: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, TransportError>> {
        let create_budget = || Arc::new(Semaphore::new(MAX_OPEN_REQUEST_COUNT));
        let budget = self.budgets.lock().entry((peer, priority)).or_insert_with(create_budget).clone();
        let reply = self.inner.call(peer, method, priority, payload);
        Box::pin(async move {
            let _permit = budget.acquire().await;
            reply.await
        })
    }

    fn notify(&self, peer: PeerId, method: Method, priority: Priority, payload: Bytes) {
        self.inner.notify(peer, method, priority, payload);
    }

    fn register_handler(&self, method: Method, handler: Handler) {
        self.inner.register_handler(method, handler);
    }

    fn get_round_trip_time(&self, peer: PeerId) -> Option<Duration> {
        self.inner.get_round_trip_time(peer)
    }

    fn get_reply_idle_time(&self, peer: PeerId) -> Option<Duration> {
        self.inner.get_reply_idle_time(peer)
    }

    fn get_uplink_state(&self) -> Option<UplinkState> {
        self.inner.get_uplink_state()
    }

    fn get_site_uplink_rate(&self) -> Option<u64> {
        self.inner.get_site_uplink_rate()
    }

    fn get_site_link_rate(&self, peer: PeerId) -> Option<u64> {
        self.inner.get_site_link_rate(peer)
    }
}

#[test]
fn servers_that_are_each_others_gateway_do_not_block_each_other() {
    const CHUNK_SIZE: usize = 4096;
    let cluster = Cluster::start_with(4, 2, 1, |spec| {
        make_first_site_slow(spec);
        spec.chunk_size = CHUNK_SIZE as u32;
    });
    let (writer, length) = (cluster.get_peer(PeerId(5)), 5 * MAX_OPEN_REQUEST_COUNT * CHUNK_SIZE);
    let file = cluster.run(writer.save_file(None, length)).unwrap();
    let index = writer.block_service.begin_download(FILE_KEY, file.content.clone(), Priority::Interactive, TIMEOUT);
    let chunks = cluster.run(index.list_chunks(&file.tree, 0..file.tree.size)).unwrap();
    // Each chunk stands for one file, whose key selects its gateway.
    let reads = chunks.iter().zip(0_u128..).map(async |(chunk, index)| {
        let file_key = FileKey { name_hash: NameHash(index.to_be_bytes()), ..FILE_KEY };
        let reader = &cluster.peers[index as usize % 2].block_service;
        let download = reader.begin_download(file_key, file.content.clone(), Priority::Interactive, TIMEOUT);
        download.get_object(chunk.root).await.map(|_| cluster.simulation.get_time())
    });
    let mut times = vec![cluster.simulation.get_time()];
    times.extend(cluster.run(try_join_all(reads)).unwrap());
    times.sort_unstable();
    let longest_stall = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    assert!(longest_stall < 4 * WAN_ROUND_TRIP, "{longest_stall:?}");
}
