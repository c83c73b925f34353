//! Answers a writer's request for a receipt.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, Shared, select};
use meshdrive_content::ContentError;
use meshdrive_core::content::{Holder, StripeSet, TreeRoot};
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_store::Protection;

use crate::messages::{MAX_REQUEST_ITEMS, ReceiptReply, ReceiptRequest};
use crate::monitor::Tolerance;
use crate::policy::sources::Origin;
use crate::service::Swarm;

/// A request is answered within this time, so that the writer can tell a long top-up from a lost message.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The longest wait without progress in a top-up.
const TOP_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// Receipts that one server prepares at once.
const MAX_PENDING_RECEIPTS: usize = 4096;

type PendingReply = Shared<BoxFuture<'static, ReceiptReply>>;

/// The receipts being prepared. A repeated request joins the running work.
pub type PendingReceipts = HashMap<(FileKey, TreeRoot, StripeSet), PendingReply>;

impl Swarm {
    pub(crate) async fn handle_receipt(self: Arc<Self>, writer: PeerId, request: ReceiptRequest) -> ReceiptReply {
        let ReceiptRequest { file_key, root, stripes, sources, awaited, push, objects } = request;
        if !self.get_topology().is_server(self.environment.peer_id) {
            return ReceiptReply::Unavailable("this peer is not a server".into());
        }
        if let Some(plan) = push {
            self.start_push(plan, &objects);
        }
        let protection = self.store.protect([]);
        if let Err(error) = self.receive_objects(writer, objects, Some(&protection)).await {
            return ReceiptReply::StorageFailed(error);
        }
        let reply = async {
            if let Some((carrier, mut ids)) = awaited {
                ids.truncate(MAX_REQUEST_ITEMS);
                ids.iter().for_each(|&id| protection.add(id));
                let failure = pin!(self.wait_until_unresponsive(carrier, Tolerance::Low));
                if let Either::Right(_) = select(pin!(self.wait_for_push(&ids)), failure).await {
                    return ReceiptReply::CarrierUnresponsive(carrier);
                }
            }
            let origin = Origin { file_key, root: Some(root), placement: sources, writer: Some(writer) };
            match self.start_receipt(origin, root, stripes, protection) {
                Some(reply) => reply.await,
                None => ReceiptReply::Unavailable(format!("{MAX_PENDING_RECEIPTS} receipts are already pending")),
            }
        };
        self.environment.run_with_timeout(POLL_INTERVAL, reply).await.unwrap_or(ReceiptReply::InProgress)
    }

    /// Starts or joins the work for a receipt, which outlives the request. Returns `None` under overload.
    fn start_receipt(
        self: &Arc<Self>,
        origin: Origin,
        root: TreeRoot,
        stripes: StripeSet,
        protection: Protection,
    ) -> Option<PendingReply> {
        let key = (origin.file_key, root, stripes);
        let mut pending_receipts = self.holder.pending_receipts.lock();
        if !pending_receipts.contains_key(&key) && pending_receipts.len() < MAX_PENDING_RECEIPTS {
            let swarm = self.clone();
            let work = async move {
                let reply = swarm.sign_receipt(origin, root, stripes).await;
                swarm.holder.pending_receipts.lock().remove(&key);
                drop(protection);
                reply
            };
            let (task, reply) = work.remote_handle();
            pending_receipts.insert(key, reply.boxed().shared());
            self.environment.spawn(task);
        }
        pending_receipts.get(&key).cloned()
    }

    async fn sign_receipt(self: &Arc<Self>, origin: Origin, root: TreeRoot, stripes: StripeSet) -> ReceiptReply {
        let file_key = origin.file_key;
        match self.sync_share(origin, root, stripes, TOP_UP_TIMEOUT).await {
            Ok(()) => {
                let holder = Holder { peer: self.environment.peer_id, boot_id: self.environment.boot_id, stripes };
                let digest = holder.compute_receipt_digest(self.get_topology().roster.drive_id, file_key, root);
                ReceiptReply::Signed(holder, self.environment.signer.sign(&digest))
            }
            Err(ContentError::Storage(error)) => ReceiptReply::StorageFailed(error),
            Err(error) => ReceiptReply::Unavailable(error.to_string()),
        }
    }
}
