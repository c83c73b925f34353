//! Holds content for this server's acceptor, whose vote then stands in for a receipt.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use event_listener::Event;
use hashlink::LruCache;
use meshdrive_core::content::{Content, ContentHolder, ContentSource, HoldError, StripeSet, TreeRoot};
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{FileKey, PeerId};
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::ReceiptReply;
use crate::transfer::policy::placement::Placement;
use crate::transfer::policy::sources::Origin;

/// A fast proposal follows or precedes its content closely, so few trees need to be remembered.
const MAX_ARRIVED_TREES: usize = 1024;
/// How long a fast proposal waits for its content. The writer sends the proposal again meanwhile.
pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);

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
            let Arrivals { trees, changes } = &block_service.holder.arrivals;
            let arrival = wait_until(changes, || trees.lock().peek(&(file_key, root)).copied());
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
        match block_service.start_receipt(origin, root, StripeSet::ALL, block_service.store.protect([])).await {
            ReceiptReply::Signed(..) => Ok(()),
            ReceiptReply::StorageFailed(error) => Err(HoldError::Failed(error.to_string())),
            ReceiptReply::Unavailable(reason) => Err(HoldError::Failed(reason)),
            ReceiptReply::InProgress | ReceiptReply::RelayUnresponsive(_) => Err(HoldError::NotDelivered),
        }
    }
}
