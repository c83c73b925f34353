//! Chain replication of a streamed upload: each holder stores an object and passes it to the next.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use meshdrive_core::environment::{MAX_CHAIN_LENGTH, MonotonicTime, TransportError, wait_for_reply};
use meshdrive_core::ids::PeerId;
use meshdrive_store::Protection;

use crate::messages::{StoreFailure, StoreRequest, UploadId};
use crate::service::Swarm;

/// The objects of an upload that sends nothing for this long become evictable.
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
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

impl Swarm {
    pub(crate) async fn handle_store(self: Arc<Self>, sender: PeerId, request: StoreRequest) -> Vec<StoreFailure> {
        let StoreRequest { upload_id, chain, object } = request;
        let protection = self.protect_upload(upload_id);
        let forwarding = self.send_along_chain(upload_id, &chain, object.clone());
        let (mut failures, result) =
            join(forwarding, self.receive_objects(sender, vec![object], protection.as_deref())).await;
        failures.extend(result.err().map(|error| StoreFailure { peer: self.environment.peer_id, error: Some(error) }));
        failures
    }

    /// Sends `object` to the first server of `chain` that answers, which continues. Returns the servers that failed.
    ///
    /// Servers after the first `MAX_CHAIN_LENGTH` are skipped. They fetch the object before they give a receipt.
    pub(crate) async fn send_along_chain(
        &self,
        upload_id: UploadId,
        chain: &[PeerId],
        object: Bytes,
    ) -> Vec<StoreFailure> {
        let chain = &chain[..chain.len().min(MAX_CHAIN_LENGTH)];
        let mut failures = Vec::new();
        for (index, &peer) in chain.iter().enumerate() {
            self.record_sent(peer, std::slice::from_ref(&object));
            let request = StoreRequest { upload_id, chain: chain[index + 1..].to_vec(), object: object.clone() };
            match self.send_store_request(peer, request).await {
                Ok(later_failures) => {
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
        let (environment, last_chunk) = (&self.environment, &self.holder.last_sent_chunk);
        let (sent_at, is_full) =
            (environment.get_time(), request.object.len() >= self.get_topology().roster.chunk_size as usize);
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
        if is_full {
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
            let since = self.environment.get_time();
            self.environment.sleep(UPLOAD_IDLE_TIMEOUT).await;
            let mut uploads = self.holder.uploads.lock();
            if uploads.get(&upload_id).is_none_or(|(_, last_object_at)| *last_object_at <= since) {
                uploads.remove(&upload_id);
                return;
            }
        }
    }
}
