//! Checks that the receipts of a save are still true when it returns.
//!
//! A save may wait long after a holder has signed: for a slower holder, for a quorum, or for its client's retry.

use std::time::Duration;

use futures::future::join_all;
use hashlink::LruCache;
use meshdrive_core::content::{Content, Holder, TreeRoot, count_replicas};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{BootId, FileKey, PeerId};
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::{ConfirmReply, ConfirmRequest};

/// The holder of an older receipt is asked again. This bounds how long before a save's return a crash can go unnoticed.
const MAX_UNVERIFIED_AGE: Duration = Duration::from_secs(2);
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(30);
/// A forgotten receipt costs one round trip.
const MAX_RECENT_RECEIPTS: usize = 8192;

type ReceiptKey = (FileKey, TreeRoot, PeerId);

/// The boot ID and the time of the latest receipts for this peer's saves.
pub struct RecentReceipts(Mutex<LruCache<ReceiptKey, (BootId, MonotonicTime)>>);

impl Default for RecentReceipts {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_RECENT_RECEIPTS)))
    }
}

impl BlockService {
    /// Records that `holder` retained its share of `root` at `time`.
    pub fn record_receipt(&self, file_key: FileKey, root: TreeRoot, holder: &Holder, time: MonotonicTime) {
        self.recent_receipts.0.lock().insert((file_key, root, holder.peer), (holder.boot_id, time));
    }

    /// Asks all live servers for `root`. Unless they together retain every stripe, it returns the servers that are not
    /// live or did not answer.
    pub async fn confirm_absence(&self, file_key: FileKey, root: TreeRoot) -> Option<Vec<PeerId>> {
        let (topology, trees) = (self.get_topology(), &[(file_key, root)]);
        let ask_server = async |server: PeerId| match self.liveness.is_live(server) {
            true => self.confirm_references(server, trees).await.ok_or(server),
            false => Err(server),
        };
        let replies = join_all(topology.iterate_servers().map(|server| ask_server(server.id))).await;
        let holders = Vec::from_iter(replies.iter().flatten().flatten().copied());
        (count_replicas(&holders, |holder| holder.stripes.0 != 0) == 0)
            .then(|| replies.into_iter().filter_map(Result::err).collect())
    }

    /// Returns whether every holder of `content` retains its share. It asks those without a recent receipt from their
    /// current boot.
    pub async fn verify_receipts(&self, file_key: FileKey, content: &Content) -> bool {
        let now = self.environment.get_time();
        let verify_holder = async |holder: &Holder| {
            let receipt = self.recent_receipts.0.lock().peek(&(file_key, content.root, holder.peer)).copied();
            let is_recent = |(boot_id, time): (BootId, MonotonicTime)| {
                self.liveness.get_boot_id(holder.peer) == Some(boot_id)
                    && now.saturating_sub(time) <= MAX_UNVERIFIED_AGE
            };
            if receipt.is_some_and(is_recent) {
                return true;
            }
            let request = ConfirmRequest { trees: vec![(file_key, content.root)] };
            let reply = match self.liveness.is_live(holder.peer) {
                // A holder that is only busy must not be replaced, because that would add to the load.
                true => self.environment.call_while_live(&*self.liveness, holder.peer, &request, CONFIRM_TIMEOUT).await,
                // Liveness lags when this peer has just reconnected.
                false => self.call_while_responsive(holder.peer, request, CONFIRM_TIMEOUT).await,
            };
            let Ok(ConfirmReply { boot_id, stripes, .. }) = reply else { return false };
            let is_retained = stripes.first().is_some_and(|stripes| holder.stripes.0 & !stripes.0 == 0);
            if is_retained {
                self.record_receipt(
                    file_key,
                    content.root,
                    &Holder { boot_id, ..*holder },
                    self.environment.get_time(),
                );
            }
            is_retained
        };
        join_all(content.holders.iter().map(verify_holder)).await.into_iter().all(|is_valid| is_valid)
    }
}
