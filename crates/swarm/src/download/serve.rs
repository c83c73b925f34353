//! Answers other peers' requests for objects.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::environment::Request;
use meshdrive_core::ids::{ObjectId, PeerId};

use super::fetcher::Fetcher;
use super::in_flight::Route;
use super::requests::MAX_FETCH_TIME;
use crate::messages::{FetchMode, FetchRequest, MAX_REQUEST_ITEMS, Subtree};
use crate::policy::MAX_MESSAGE_BYTES;
use crate::service::Swarm;
use crate::tree_walk::TreeWalk;

/// A neighbour whose uplink is this far behind sends an empty reply, and the requester moves on to the next source.
const MAX_NEIGHBOUR_BACKLOG: Duration = Duration::from_secs(2);

impl Swarm {
    /// Registers a raw handler, because the encoded reply must carry its memory permit.
    pub(crate) fn register_fetch_handler(self: &Arc<Self>) {
        let swarm = self.clone();
        let handler = move |sender, payload: Bytes| {
            let swarm = swarm.clone();
            async move { Ok(swarm.handle_fetch(sender, decode(&payload)?).await) }.boxed()
        };
        self.environment.transport.register_handler(FetchRequest::METHOD, Arc::new(handler));
    }

    async fn handle_fetch(self: Arc<Self>, sender: PeerId, mut request: FetchRequest) -> Bytes {
        request.ids.truncate(MAX_REQUEST_ITEMS);
        let _protection = self.store.protect(request.ids.iter().copied());
        let is_neighbour = matches!(request.mode, FetchMode::Neighbour { .. });
        let max_backlog = if is_neighbour { MAX_NEIGHBOUR_BACKLOG } else { MAX_FETCH_TIME };
        let chunk_size = self.get_topology().roster.chunk_size;
        let permit = self.downloads.reply_limiter.acquire_permit(sender, request.priority, chunk_size);
        if let Ok(ids) = self.environment.run_with_timeout(MAX_FETCH_TIME, self.obtain_objects(request)).await
            && let Ok(permit) = self.environment.run_with_timeout(max_backlog, permit).await
        {
            let objects = self.read_objects(&ids).await;
            self.record_sent(sender, &objects);
            return permit.attach_to(encode(&objects));
        }
        encode::<[Bytes]>(&[]).into()
    }

    /// Does what the mode of `request` asks for, and returns the objects to send, most important first.
    async fn obtain_objects(self: &Arc<Self>, request: FetchRequest) -> Vec<ObjectId> {
        let FetchRequest { mut ids, priority, mode, subtree } = request;
        match mode {
            FetchMode::Stored => {}
            FetchMode::Neighbour { scope, pattern, ticket } => {
                for &id in &ids {
                    if let Some(transfer) = self.downloads.in_flight.find_transfer(Route::Fetch(scope, pattern), id) {
                        transfer.wait_if_earlier(ticket).await;
                    }
                }
            }
            FetchMode::Proxy { origin, scope, pattern, is_page, timeout } => {
                let fetcher = Fetcher::new(self, origin, scope, priority, timeout.min(MAX_FETCH_TIME));
                if let Err(error) = (Fetcher { pattern, is_page, is_proxy: true, ..fetcher }).attempt_batch(&ids).await
                {
                    tracing::warn!(%error, "cannot cache objects for another peer");
                }
            }
        }
        if let Some(Subtree { root, known_root }) = subtree {
            let objects = TreeWalk::new(root, known_root).list_objects(&self.store).await.unwrap_or_default();
            ids.extend(objects.iter().skip(1).map(|object| object.id));
        }
        ids
    }

    /// Reads those of `ids` that are stored and intact, up to the size limit of a message.
    async fn read_objects(&self, ids: &[ObjectId]) -> Vec<Bytes> {
        let (mut objects, mut length) = (Vec::new(), 0);
        for &id in ids {
            if let Some(object) = self.store.get(id).await {
                length += object.len();
                if length > MAX_MESSAGE_BYTES && !objects.is_empty() {
                    break;
                }
                objects.push(object);
            }
        }
        objects
    }
}
