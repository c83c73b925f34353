//! Answers other peers' requests for objects.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::environment::Request;
use meshdrive_core::ids::{ObjectId, PeerId, SiteId};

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
        let topology = self.get_topology();
        let chunk_size = topology.roster.chunk_size;
        let is_fast_wan = !topology.is_local(sender)
            && [sender, self.environment.peer_id].into_iter().all(|peer| topology.is_well_connected(peer));
        let permit = self.downloads.reply_limiter.acquire_permit(sender, request.priority, chunk_size, is_fast_wan);
        let encode_empty_reply = || encode::<[Bytes]>(&[]).into();
        let Ok(ids) = self.environment.run_with_timeout(MAX_FETCH_TIME, self.obtain_objects(request)).await else {
            return encode_empty_reply();
        };
        let permit = self.environment.run_with_timeout(max_backlog, permit).await;
        if is_neighbour {
            self.downloads.uplink.record_request(permit.is_err(), self.environment.get_time());
        }
        let Ok(mut permit) = permit else { return encode_empty_reply() };
        let objects = self.read_objects(&ids).await;
        self.record_sent(sender, &objects);
        if let Some(site) = self.find_slow_site(sender).filter(|_| !objects.is_empty()) {
            self.downloads.reply_limiter.track_completion(&mut permit, site, self.environment.runtime.clone());
        }
        permit.attach_to(encode(&objects))
    }

    /// Returns whether `peer` is at a slow site to which a reply was sent within `period`. All replies to such a site
    /// share one queue, so those to `peer` may be waiting behind others.
    pub(crate) fn is_supplying_site(&self, peer: PeerId, period: Duration) -> bool {
        let time = self.find_slow_site(peer).and_then(|site| self.downloads.reply_limiter.get_completion_time(site));
        time.is_some_and(|time| self.environment.get_time().saturating_sub(time) < period)
    }

    /// Returns the site of `peer`, if that is slow and not this peer's own.
    fn find_slow_site(&self, peer: PeerId) -> Option<SiteId> {
        let topology = self.get_topology();
        let is_slow = !topology.is_local(peer) && !topology.is_well_connected(peer);
        topology.roster.get_peer(peer).filter(|_| is_slow).map(|peer| peer.site)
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
