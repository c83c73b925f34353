//! Chain replication of a streamed upload: each holder stores an object and passes it to the next.

use std::sync::Arc;

use futures::future::{join, join_all};
use meshdrive_core::environment::MAX_CHAIN_LENGTH;
use meshdrive_core::ids::PeerId;

use crate::transfer::BlockService;
use crate::transfer::messages::{StoreFailure, StoreReply, StoreRequest};
use crate::transfer::policy::placement::is_behind_slow_link;

impl BlockService {
    pub(crate) async fn handle_store(self: Arc<Self>, sender: PeerId, request: StoreRequest) -> StoreReply {
        let protection = self.protect_upload(request.upload_id);
        let reception = self.receive_streamed_bytes(sender, &request, protection.as_deref());
        let (mut reply, result) = join(self.send_along_chain(&request), reception).await;
        match result.as_deref() {
            Ok(&[id, ..]) => {
                reply.is_stored = true;
                self.store.store_upload_protection(request.upload_id, id);
                let store = self.store.clone();
                self.environment.spawn(async move { store.write_back_pack(id).await });
            }
            Ok([]) => {}
            Err(error) => {
                reply.failures.push(StoreFailure { peer: self.environment.peer_id, error: Some(error.clone()) })
            }
        }
        reply
    }

    /// Sends `request` to all servers of its chain.
    ///
    /// A well-connected peer sends each slow site its own copy, so that none forwards the object over its uplink.
    /// It does the same for all sites if the request is split.
    /// Servers after the first `MAX_CHAIN_LENGTH` are skipped. They fetch the object before they give a receipt.
    pub(crate) async fn send_along_chain(&self, request: &StoreRequest) -> StoreReply {
        let (topology, chain) = (self.get_topology(), &request.chain[..request.chain.len().min(MAX_CHAIN_LENGTH)]);
        let has_own_copy = |&peer: &PeerId| match request.is_split {
            true => !topology.is_local(peer),
            false => is_behind_slow_link(&topology, peer),
        };
        let is_split = topology.is_well_connected(topology.local_peer) && chain.iter().all(has_own_copy);
        if !is_split {
            return self.send_to_first_server(chain, request).await;
        }
        let get_site = |peer| topology.roster.get_peer(peer).map(|peer| peer.site);
        let site_chains = chain.chunk_by(|&left, &right| get_site(left) == get_site(right));
        join_all(site_chains.map(|chain| self.send_to_first_server(chain, request))).await.into_iter().collect()
    }

    /// Sends `request` to the first server of `chain` that answers, which continues.
    async fn send_to_first_server(&self, chain: &[PeerId], request: &StoreRequest) -> StoreReply {
        let mut failures = Vec::new();
        for (index, &peer) in chain.iter().enumerate() {
            let (length, next_request) =
                (request.bytes.len(), StoreRequest { chain: chain[index + 1..].to_vec(), ..request.clone() });
            // A reply with failures may have waited for a successor's timeout, so it does not show that the link was busy.
            match self.call_with_content(peer, next_request, length, |reply| reply.failures.is_empty()).await {
                Ok(reply) => {
                    // A request that fails has usually not left this peer's queue.
                    self.record_sent(peer, std::slice::from_ref(&request.bytes));
                    failures.extend(reply.failures);
                    return StoreReply { failures, ..reply };
                }
                Err(error) => {
                    tracing::debug!(%peer, %error, "cannot send an object to its holder");
                    failures.push(StoreFailure { peer, error: None });
                }
            }
        }
        StoreReply { is_stored: false, failures }
    }
}
