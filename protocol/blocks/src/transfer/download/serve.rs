//! Answers other peers' requests for objects.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::codec::encode;
use meshdrive_core::ids::{ObjectId, PeerId, SiteId};

use super::fetcher::Fetcher;
use super::fetcher::requests::MAX_FETCH_TIME;
use super::in_flight::Route;
use crate::transfer::BlockService;
use crate::transfer::messages::{FetchMode, FetchRequest, MAX_REQUEST_ITEMS, Subtree};
use crate::transfer::policy::tracker::Pattern;
use crate::transfer::policy::{MAX_INLINE_BYTES, MAX_MESSAGE_BYTES};
use crate::transfer::tree_walk::TreeWalk;

/// A neighbor whose uplink is this far behind sends an empty reply, and the requester moves on to the next source.
const MAX_NEIGHBOR_BACKLOG: Duration = Duration::from_secs(2);

impl BlockService {
    /// Returns the encoded reply, because it must carry its memory permit.
    pub(crate) async fn handle_fetch(self: Arc<Self>, sender: PeerId, mut request: FetchRequest) -> Bytes {
        request.ids.truncate(MAX_REQUEST_ITEMS);
        let _protection = self.store.protect(&request.ids);
        let is_neighbor = matches!(request.mode, FetchMode::Neighbor { .. });
        let max_backlog = if is_neighbor { MAX_NEIGHBOR_BACKLOG } else { MAX_FETCH_TIME };
        let topology = self.get_topology();
        let is_whole_read = request.subtree.is_some_and(|subtree| subtree.is_whole_read);
        let max_length = if is_whole_read { MAX_INLINE_BYTES } else { MAX_MESSAGE_BYTES };
        let chunk_size = topology.roster.chunk_size;
        let is_fast_wan = !topology.is_local(sender)
            && [sender, self.environment.peer_id].into_iter().all(|peer| topology.is_well_connected(peer));
        let mut load = self.downloads.reply_limiter.open_request(request.priority);
        let permit = self.downloads.reply_limiter.acquire_permit(
            &self.environment,
            sender,
            request.priority,
            chunk_size,
            is_fast_wan,
        );
        let encode_empty_reply = || encode::<[Bytes]>(&[]).into();
        let Ok(ids) = self.environment.run_with_timeout(MAX_FETCH_TIME, self.obtain_objects(request)).await else {
            return encode_empty_reply();
        };
        load.mark_ready();
        let permit = self.environment.run_with_timeout(max_backlog, permit).await;
        let Ok(mut permit) = permit else { return encode_empty_reply() };
        let objects = self.read_objects(&ids, max_length).await;
        self.record_sent(sender, &objects);
        if let Some(site) = self.find_slow_site(sender).filter(|_| !objects.is_empty()) {
            self.downloads.reply_limiter.track_completion(&mut permit, site, self.environment.runtime.clone());
        }
        permit.attach_to(encode(&objects), load)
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
            FetchMode::Neighbor { scope, pattern, ticket } => {
                // Each object has its own tree. Waits for whole batches could form a cycle across those trees.
                for &id in ids.iter().take(if pattern == Pattern::Forest { 1 } else { usize::MAX }) {
                    if let Some(transfer) = self.downloads.in_flight.find_transfer(Route(scope, pattern), id) {
                        transfer.wait_if_earlier(ticket).await;
                    }
                }
            }
            FetchMode::Proxy { origin, scope, pattern, is_small_read, is_page, is_whole_read, timeout } => {
                let fetcher = Fetcher::new(self, origin, scope, priority, timeout.min(MAX_FETCH_TIME));
                if let Err(error) =
                    (Fetcher { pattern, is_small_read, is_page, is_whole_read, is_proxy: true, ..fetcher })
                        .attempt_batch(&ids)
                        .await
                {
                    tracing::warn!(%error, "cannot cache objects for another peer");
                }
            }
        }
        if let Some(Subtree { root, known_root, is_whole_read }) = subtree {
            let objects = TreeWalk::new(root, known_root).list_objects(&*self.store).await.unwrap_or_default();
            // A cold read of a range may need none of the later chunks.
            let object_count = if is_whole_read || known_root.is_some() { usize::MAX } else { 1 };
            ids.extend(objects.iter().skip(1).take(object_count).map(|object| object.id));
        }
        ids
    }

    /// Reads those of `ids` that are stored and intact, up to `max_length` bytes but at least one.
    pub(crate) async fn read_objects(&self, ids: &[ObjectId], max_length: usize) -> Vec<Bytes> {
        let (mut objects, mut length) = (Vec::new(), 0);
        for &id in ids {
            if let Some(object) = self.store.get(id).await {
                length += object.len();
                if length > max_length && !objects.is_empty() {
                    break;
                }
                objects.push(object);
            }
        }
        objects
    }
}
