//! Moves the receipts for a change of a large file to the servers that have its base now.
//!
//! The holders in the base's record may have released their shares, and would fetch all of them again before their receipts.
//! Asking them beforehand would cost each such save a round trip, so they are asked only if the receipts are late.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, pending, select};
use meshdrive_core::content::{Content, TreeRoot};
use meshdrive_core::content_tree::{ContentError, Tree};
use meshdrive_core::ids::{FileKey, Signature};

use super::receipts::ReceiptCollector;
use super::{MAX_VOTER_TREE_BYTES, Upload};

/// Receipts are late after this time and [`ROUND_TRIP_COUNT`] round trips.
const RECEIPT_DELAY: Duration = Duration::from_millis(200);
const ROUND_TRIP_COUNT: u32 = 4;

impl Upload {
    /// Makes this upload look for the holders of its base under `file_key`, which is the source of a move or a copy.
    pub fn with_base_key(mut self, file_key: FileKey) -> Self {
        self.base_key = file_key;
        self
    }

    /// Collects the receipts for `tree`, whose new `objects` travel with the requests.
    pub(super) async fn collect_inline_receipts(
        &self,
        tree: &Tree,
        base: Option<&Content>,
        objects: Vec<(TreeRoot, Bytes)>,
    ) -> Result<(Content, Vec<Signature>), ContentError> {
        let collect =
            |base: Option<&Content>, objects| ReceiptCollector::new(self, tree, base, None, objects).collect();
        let Some(base) = base.filter(|_| tree.size > MAX_VOTER_TREE_BYTES) else { return collect(base, objects).await };
        let (block_service, topology) = (&self.block_service, self.block_service.get_topology());
        let delay = RECEIPT_DELAY + topology.estimate_backbone_round_trip_time(topology.local_peer) * ROUND_TRIP_COUNT;
        let search = async {
            block_service.environment.sleep(delay).await;
            match block_service.find_moved_content(self.base_key, base).await {
                Some(moved_base) => moved_base,
                None => pending().await,
            }
        };
        let moved_base = match select(Box::pin(collect(Some(base), objects.clone())), pin!(search)).await {
            Either::Left((result, _)) => return result,
            Either::Right((moved_base, _)) => moved_base,
        };
        Box::pin(collect(Some(&moved_base), objects)).await
    }
}
