//! Answers a writer's request for a receipt.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use meshdrive_core::chunk_store::Protection;
use meshdrive_core::content::{Holder, StripeSet, TreeRoot};
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::ids::{FileKey, PeerId};

use crate::transfer::BlockService;
use crate::transfer::messages::{ReceiptReply, ReceiptRequest};
use crate::transfer::policy::sources::Origin;

/// A request is answered within this time, so that the writer can tell a long top-up from a lost message.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The longest wait without progress in a top-up.
const TOP_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// Receipts that one server prepares at once.
const MAX_PENDING_RECEIPTS: usize = 4096;

type PendingReply = Shared<BoxFuture<'static, ReceiptReply>>;

/// The receipts being prepared. A repeated request joins the running work.
pub type PendingReceipts = HashMap<(FileKey, TreeRoot, StripeSet), PendingReply>;

impl BlockService {
    pub(crate) async fn handle_receipt(self: Arc<Self>, writer: PeerId, request: ReceiptRequest) -> ReceiptReply {
        let ReceiptRequest { file_key, root, stripes, sources, awaited, streamed_ids, mut push, objects } = request;
        if !self.get_topology().is_server(self.environment.peer_id) {
            return ReceiptReply::Unavailable("this peer is not a server".into());
        }
        if let Some(plan) = push.take_if(|plan| awaited.is_none() && !plan.completes_tree) {
            self.start_push(plan, &objects);
        }
        let protection = self.store.protect(&[]);
        let mut ids = match self.receive_replicas(writer, objects, &protection).await {
            Ok(ids) => ids,
            Err(error) => return ReceiptReply::StorageFailed(error),
        };
        let reply = async {
            if let Some(export) = awaited {
                ids = match self.wait_for_import(&export).await {
                    Ok(ids) => ids,
                    Err(relay) => return ReceiptReply::RelayUnresponsive(relay),
                };
                ids.iter().for_each(|&id| protection.add(id));
            }
            self.wait_for_streamed_objects(&streamed_ids).await;
            if let Some(plan) = push {
                self.start_stored_push(plan, ids);
            }
            let origin = Origin { file_key, root: Some(root), placement: sources, writer: Some(writer) };
            let reply = self.start_receipt(origin, root, stripes, protection);
            self.holder.arrivals.record_arrival(file_key, root);
            reply.await
        };
        self.environment.run_with_timeout(POLL_INTERVAL, reply).await.unwrap_or(ReceiptReply::InProgress)
    }

    /// Starts or joins the work for a receipt, which outlives the request.
    pub(super) fn start_receipt(
        self: &Arc<Self>,
        origin: Origin,
        root: TreeRoot,
        stripes: StripeSet,
        protection: Protection,
    ) -> PendingReply {
        let key = (origin.file_key, root, stripes);
        let mut pending_receipts = self.holder.pending_receipts.lock();
        if !pending_receipts.contains_key(&key) && pending_receipts.len() < MAX_PENDING_RECEIPTS {
            let block_service = self.clone();
            let work = async move {
                let reply = block_service.sign_receipt(origin, root, stripes).await;
                block_service.holder.pending_receipts.lock().remove(&key);
                drop(protection);
                reply
            };
            let (task, reply) = work.remote_handle();
            pending_receipts.insert(key, reply.boxed().shared());
            self.environment.spawn(task);
        }
        pending_receipts.get(&key).cloned().unwrap_or_else(|| {
            let refusal = ReceiptReply::Unavailable(format!("{MAX_PENDING_RECEIPTS} receipts are already pending"));
            std::future::ready(refusal).boxed().shared()
        })
    }

    async fn sign_receipt(self: &Arc<Self>, origin: Origin, root: TreeRoot, stripes: StripeSet) -> ReceiptReply {
        let file_key = origin.file_key;
        match self.sync_share(origin, root, stripes, TOP_UP_TIMEOUT).await {
            Ok(()) => {
                self.recent_trees.record_save(file_key, root, self.environment.get_time());
                let holder = Holder { peer: self.environment.peer_id, boot_id: self.environment.boot_id, stripes };
                let digest = holder.compute_receipt_digest(self.get_topology().roster.drive_id, file_key, root);
                ReceiptReply::Signed(holder, self.environment.signer.sign(&digest))
            }
            Err(ContentError::Storage(error)) => ReceiptReply::StorageFailed(error),
            Err(error) => ReceiptReply::Unavailable(error.to_string()),
        }
    }
}
