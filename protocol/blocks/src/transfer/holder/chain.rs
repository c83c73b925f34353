//! Chain replication of a streamed upload: each holder stores an object and passes it to the next.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use meshdrive_core::environment::{MAX_CHAIN_LENGTH, MonotonicTime, TransportError, wait_for_reply};
use meshdrive_core::ids::PeerId;
use meshdrive_store::Protection;

use crate::transfer::BlockService;
use crate::transfer::messages::{PingRequest, StoreFailure, StoreRequest, UploadId};
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::placement::is_behind_slow_link;

/// The objects of an upload that sends nothing for this long become evictable.
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The same on a disk without free space, which refused uploads would otherwise keep full.
const FULL_DISK_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Uploads whose objects are protected at once. Objects of further ones may be evicted, and are then fetched again.
const MAX_INCOMING_UPLOADS: usize = 4096;
/// Bounds the wait for a stuck holder. Chunks leave in order, so it counts from the reply for the previous one.
const STORE_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the wait of one object behind all earlier ones.
const MAX_STORE_TIME: Duration = Duration::from_secs(3600);

/// When a full chunk was queued, and when its holders had stored it.
#[derive(Clone, Copy, Default)]
pub struct SentChunk {
    sent_at: MonotonicTime,
    stored_at: MonotonicTime,
}

/// The protected objects of each running upload, and when it last sent one.
pub type IncomingUploads = HashMap<UploadId, (Arc<Protection>, MonotonicTime)>;

impl BlockService {
    pub(crate) async fn handle_store(self: Arc<Self>, sender: PeerId, request: StoreRequest) -> Vec<StoreFailure> {
        let StoreRequest { upload_id, chain, object } = request;
        let protection = self.protect_upload(upload_id);
        let forwarding = self.send_along_chain(upload_id, &chain, object.clone());
        let (mut failures, result) =
            join(forwarding, self.receive_objects(sender, vec![object], protection.as_deref())).await;
        match result {
            Ok(ids) => {
                let store = self.store.clone();
                self.environment.spawn(async move { store.write_back_pack(ids[0]).await });
            }
            Err(error) => failures.push(StoreFailure { peer: self.environment.peer_id, error: Some(error) }),
        }
        failures
    }

    /// Sends `object` to the servers of `chain`, and returns those that failed.
    ///
    /// A well-connected peer sends each slow site its own copy, so that none forwards the object over its uplink.
    /// Servers after the first `MAX_CHAIN_LENGTH` are skipped. They fetch the object before they give a receipt.
    pub(crate) async fn send_along_chain(
        &self,
        upload_id: UploadId,
        chain: &[PeerId],
        object: Bytes,
    ) -> Vec<StoreFailure> {
        let (topology, chain) = (self.get_topology(), &chain[..chain.len().min(MAX_CHAIN_LENGTH)]);
        let is_split = topology.is_well_connected(topology.local_peer)
            && chain.iter().all(|&peer| is_behind_slow_link(&topology, peer));
        if !is_split {
            return self.send_to_first_server(upload_id, chain, object).await;
        }
        let get_site = |peer| topology.roster.get_peer(peer).map(|peer| peer.site);
        let site_chains = chain.chunk_by(|&left, &right| get_site(left) == get_site(right));
        let failures = join_all(site_chains.map(|chain| self.send_to_first_server(upload_id, chain, object.clone())));
        failures.await.into_iter().flatten().collect()
    }

    /// Sends `object` to the first server of `chain` that answers, which continues. Returns the servers that failed.
    async fn send_to_first_server(&self, upload_id: UploadId, chain: &[PeerId], object: Bytes) -> Vec<StoreFailure> {
        let mut failures = Vec::new();
        for (index, &peer) in chain.iter().enumerate() {
            let request = StoreRequest { upload_id, chain: chain[index + 1..].to_vec(), object: object.clone() };
            match self.send_store_request(peer, request).await {
                Ok(later_failures) => {
                    // A request that fails has usually not left this peer's queue.
                    self.record_sent(peer, std::slice::from_ref(&object));
                    failures.extend(later_failures);
                    break;
                }
                Err(error) => {
                    tracing::debug!(%peer, %error, "cannot send an object to its holder");
                    failures.push(StoreFailure { peer, error: None });
                }
            }
        }
        failures
    }

    async fn send_store_request(
        &self,
        peer: PeerId,
        request: StoreRequest,
    ) -> Result<Vec<StoreFailure>, TransportError> {
        // During an outage, each retry would otherwise queue the whole window again.
        if self.is_suspect(peer, Tolerance::High) {
            self.call_while_responsive(peer, PingRequest, STORE_TIMEOUT).await?;
        }
        let (environment, last_chunk) = (&self.environment, &self.holder.last_sent_chunk);
        // A full chunk may be compressed to a fraction of the chunk size.
        let min_full_length = self.get_topology().roster.chunk_size as usize / 16;
        let (sent_at, is_full) = (environment.get_time(), request.object.len() >= min_full_length);
        let stall = async {
            let mut remaining = STORE_TIMEOUT;
            while !remaining.is_zero() {
                environment.sleep(remaining).await;
                let predecessor = Some(*last_chunk.lock()).filter(|chunk| chunk.sent_at <= sent_at);
                remaining = predecessor
                    .map_or(Duration::ZERO, |chunk| environment.get_remaining_time(chunk.stored_at + STORE_TIMEOUT));
            }
        };
        let reply = self.call_while_responsive(peer, request, MAX_STORE_TIME);
        let failures = wait_for_reply(peer, reply, stall).await?;
        // A reply with failures may have waited for a successor's timeout, so it does not show that the link was busy.
        if is_full && failures.is_empty() {
            *last_chunk.lock() = SentChunk { sent_at, stored_at: environment.get_time() };
        }
        Ok(failures)
    }

    fn protect_upload(self: &Arc<Self>, upload_id: UploadId) -> Option<Arc<Protection>> {
        let now = self.environment.get_time();
        let mut uploads = self.holder.uploads.lock();
        if !uploads.contains_key(&upload_id) && uploads.len() < MAX_INCOMING_UPLOADS {
            uploads.insert(upload_id, (Arc::new(self.store.protect([])), now));
            self.environment.spawn(self.clone().expire_upload(upload_id));
        }
        let (protection, last_object_at) = uploads.get_mut(&upload_id)?;
        *last_object_at = now;
        Some(protection.clone())
    }

    async fn expire_upload(self: Arc<Self>, upload_id: UploadId) {
        loop {
            self.environment.sleep(FULL_DISK_IDLE_TIMEOUT).await;
            let timeout = if self.store.needs_eviction() { FULL_DISK_IDLE_TIMEOUT } else { UPLOAD_IDLE_TIMEOUT };
            let now = self.environment.get_time();
            let mut uploads = self.holder.uploads.lock();
            if uploads.get(&upload_id).is_none_or(|(_, last_object_at)| *last_object_at + timeout <= now) {
                uploads.remove(&upload_id);
                return;
            }
        }
    }
}
