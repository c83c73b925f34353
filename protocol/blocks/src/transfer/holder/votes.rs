//! Makes the content of a fast proposal durable before this server's acceptor votes for it.
//!
//! The acceptor holds a short tree itself, and its vote stands in for a receipt. For a streamed tree it fetches the receipts.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use event_listener::Event;
use futures::future::try_join_all;
use hashlink::LruCache;
use meshdrive_core::content::{Content, ContentHolder, ContentSource, HoldError, Holder, StripeSet, TreeRoot};
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{FileKey, PeerId, Signature};
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::{AwaitReceiptRequest, ReceiptReply};
use crate::transfer::policy::placement::Placement;
use crate::transfer::policy::sources::Origin;

/// A fast proposal follows or precedes its content closely, so few trees need to be remembered.
const MAX_ARRIVED_TREES: usize = 1024;
/// How long a fast proposal waits for its content. The writer sends the proposal again meanwhile.
pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);

/// How long an acceptor waits for a receipt from a holder that answers pings. The commit is then classic.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(3);

/// The trees whose writers have recently delivered their new objects with a request for a receipt.
pub struct Arrivals {
    trees: Mutex<LruCache<(FileKey, TreeRoot), ()>>,
    changes: Event,
}

impl Default for Arrivals {
    fn default() -> Self {
        Self { trees: Mutex::new(LruCache::new(MAX_ARRIVED_TREES)), changes: Event::new() }
    }
}

impl Arrivals {
    pub fn record_arrival(&self, file_key: FileKey, root: TreeRoot) {
        self.trees.lock().insert((file_key, root), ());
        self.changes.notify(usize::MAX);
    }

    async fn wait_for_arrival(&self, file_key: FileKey, root: TreeRoot) {
        wait_until(&self.changes, || self.trees.lock().peek(&(file_key, root)).copied()).await;
    }
}

impl BlockService {
    pub(crate) async fn handle_await_receipt(
        self: Arc<Self>,
        _sender: PeerId,
        request: AwaitReceiptRequest,
    ) -> ReceiptReply {
        let AwaitReceiptRequest { file_key, root, stripes, sources, writer } = request;
        let reply = async {
            self.holder.arrivals.wait_for_arrival(file_key, root).await;
            let origin = Origin { file_key, root: Some(root), placement: sources, writer: Some(writer) };
            self.start_receipt(origin, root, stripes, self.store.protect(&[])).await
        };
        self.environment.run_with_timeout(DELIVERY_TIMEOUT, reply).await.unwrap_or(ReceiptReply::InProgress)
    }
}

/// The acceptor's access to a [`BlockService`].
pub struct VoteHolder(pub Arc<BlockService>);

#[async_trait]
impl ContentHolder for VoteHolder {
    async fn hold_content(
        &self,
        file_key: FileKey,
        content: &Content,
        writer: PeerId,
        source: ContentSource,
    ) -> Result<(), HoldError> {
        let (block_service, root) = (&self.0, content.root);
        if content.has_delta() {
            let result = block_service.hold_delta(file_key, content, writer, source).await;
            return result.map_err(|error| HoldError::Failed(error.to_string()));
        }
        if source == ContentSource::Delivery && writer != block_service.environment.peer_id {
            // A part of a file set may have arrived long before its proposal.
            let is_remembered = block_service.holder.arrivals.trees.lock().contains_key(&(file_key, root));
            if !is_remembered && block_service.renew_synced_tree(file_key, root) {
                return Ok(());
            }
            let arrival = block_service.holder.arrivals.wait_for_arrival(file_key, root);
            block_service
                .environment
                .run_with_timeout(DELIVERY_TIMEOUT, arrival)
                .await
                .or(Err(HoldError::NotDelivered))?;
        }
        if block_service.renew_synced_tree(file_key, root) {
            return Ok(());
        }
        let origin = Origin {
            file_key,
            root: Some(root),
            placement: Placement::from_holders(&content.holders),
            writer: Some(writer),
        };
        // It joins the work for the writer's request if that is still running. Either way the replica reference gets a
        // new nonce.
        match block_service.start_receipt(origin, root, StripeSet::ALL, block_service.store.protect(&[])).await {
            ReceiptReply::Signed(..) => Ok(()),
            ReceiptReply::StorageFailed(error) => Err(HoldError::Failed(error.to_string())),
            ReceiptReply::Unavailable(reason) => Err(HoldError::Failed(reason)),
            ReceiptReply::InProgress | ReceiptReply::RelayUnresponsive(_) => Err(HoldError::NotDelivered),
        }
    }

    async fn fetch_receipts(&self, file_key: FileKey, content: &Content, writer: PeerId) -> Option<Vec<Signature>> {
        let (root, sources) = (content.root, Placement::from_holders(&content.holders));
        let fetch_receipt = async |&named_holder: &Holder| {
            let Holder { peer, stripes, .. } = named_holder;
            let request = AwaitReceiptRequest { file_key, root, stripes, sources: sources.clone(), writer };
            match self.0.call_while_responsive(peer, request, RECEIPT_TIMEOUT).await {
                Ok(ReceiptReply::Signed(holder, signature)) if holder == named_holder => Ok(signature),
                _ => Err(()),
            }
        };
        // Each holder has one request, however often a malformed record names it.
        (sources.assignments.len() == content.holders.len()).then_some(())?;
        try_join_all(content.holders.iter().map(fetch_receipt)).await.ok()
    }
}
