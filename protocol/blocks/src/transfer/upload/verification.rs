//! Checks that the receipts of a save are still true when it returns.
//!
//! A save may wait long after a holder has signed: for a slower holder, for a quorum, or for its client's retry.
//!
//! A writer is none of the 3 replicas of its save, but a holder that releases its copy may count it as a keeper. So a server
//! that confirms a tree as a keeper trusts only the answers to questions that it asks afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use hashlink::LruCache;
use meshdrive_core::content::{Content, Holder, StripeSet, TreeRoot, count_replicas};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{BootId, FileKey, PeerId};
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::{ConfirmReply, ConfirmRequest, MAX_REQUEST_ITEMS};
use crate::transfer::policy::former_homes::FormerSites;
use crate::transfer::policy::placement::Placement;

/// The holder of an older receipt is asked again. This bounds how long before a save's return a crash can go unnoticed.
const MAX_UNVERIFIED_AGE: Duration = Duration::from_secs(2);
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(30);
/// The parts of a file set ask within this time, and share a request. One each would overflow a slow uplink.
const BATCH_DELAY: Duration = Duration::from_millis(1);
/// A forgotten receipt costs one round trip.
const MAX_RECENT_RECEIPTS: usize = 8192;

type ReceiptKey = (FileKey, TreeRoot, PeerId);
/// A tree, and the sender of the boot ID and the stripes with which its holder confirms it.
type Question = ((FileKey, TreeRoot), oneshot::Sender<(BootId, StripeSet)>);

/// What this peer knows of the receipts for its saves.
pub struct RecentReceipts {
    /// The boot ID and the time of the latest ones, and the tree's release count before the holder was asked.
    times: Mutex<LruCache<ReceiptKey, (BootId, MonotonicTime, u64)>>,
    /// How often a holder has asked this server to keep each tree.
    release_counts: Mutex<LruCache<(FileKey, TreeRoot), u64>>,
    /// For each holder, the questions of its next request.
    questions: Mutex<BTreeMap<PeerId, Vec<Question>>>,
}

impl Default for RecentReceipts {
    fn default() -> Self {
        Self {
            times: Mutex::new(LruCache::new(MAX_RECENT_RECEIPTS)),
            release_counts: Mutex::new(LruCache::new(MAX_RECENT_RECEIPTS)),
            questions: Mutex::default(),
        }
    }
}

impl BlockService {
    /// Records that `holder` retained its share of `root` at `time`.
    pub fn record_receipt(&self, file_key: FileKey, root: TreeRoot, holder: &Holder, time: MonotonicTime) {
        self.recent_receipts.times.lock().insert((file_key, root, holder.peer), (holder.boot_id, time, 0));
    }

    /// Invalidates the receipts for `root`, also those in transit, because a holder may release its copy in favor of this one.
    pub(crate) fn invalidate_receipts(&self, file_key: FileKey, root: TreeRoot) {
        let mut release_counts = self.recent_receipts.release_counts.lock();
        let release_count = release_counts.get(&(file_key, root)).map_or(1, |count| count + 1);
        release_counts.insert((file_key, root), release_count);
    }

    fn get_release_count(&self, file_key: FileKey, root: TreeRoot) -> u64 {
        self.recent_receipts.release_counts.lock().get(&(file_key, root)).copied().unwrap_or(0)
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

    /// Returns whether every holder of `content` retains its share, and the file's home has not left their site. It asks
    /// those without a recent receipt from their current boot.
    pub async fn verify_receipts(self: &Arc<Self>, file_key: FileKey, content: &Content) -> bool {
        let (now, release_count) = (self.environment.get_time(), self.get_release_count(file_key, content.root));
        let verify_holder = async |holder: &Holder| {
            let receipt = self.recent_receipts.times.lock().peek(&(file_key, content.root, holder.peer)).copied();
            let is_recent = |(boot_id, time, count): (BootId, MonotonicTime, u64)| {
                self.liveness.get_boot_id(holder.peer) == Some(boot_id)
                    && count == release_count
                    && now.saturating_sub(time) <= MAX_UNVERIFIED_AGE
            };
            if receipt.is_some_and(is_recent) {
                return true;
            }
            let Ok((boot_id, stripes)) = self.ask_holder(holder.peer, (file_key, content.root)).await else {
                return false;
            };
            let is_retained = holder.stripes.0 & !stripes.0 == 0;
            if is_retained {
                let receipt = (boot_id, self.environment.get_time(), release_count);
                self.recent_receipts.times.lock().insert((file_key, content.root, holder.peer), receipt);
            }
            is_retained
        };
        let are_retained =
            join_all(content.holders.iter().map(verify_holder)).await.into_iter().all(|is_valid| is_valid);
        let roster = &self.get_topology().roster;
        are_retained
            && FormerSites::new(roster, file_key).allow_placement(roster, &Placement::from_holders(&content.holders))
            && self.get_release_count(file_key, content.root) == release_count
    }

    /// Adds `tree` to the next request to `server`. The result is cancelled if that fails.
    fn ask_holder(
        self: &Arc<Self>,
        server: PeerId,
        tree: (FileKey, TreeRoot),
    ) -> oneshot::Receiver<(BootId, StripeSet)> {
        let ((sender, receiver), mut questions) = (oneshot::channel(), self.recent_receipts.questions.lock());
        if !questions.contains_key(&server) {
            self.environment.spawn(self.clone().send_questions(server));
        }
        questions.entry(server).or_default().push((tree, sender));
        receiver
    }

    async fn send_questions(self: Arc<Self>, server: PeerId) {
        self.environment.sleep(BATCH_DELAY).await;
        let mut questions = self.recent_receipts.questions.lock().remove(&server).unwrap_or_default();
        while !questions.is_empty() {
            let (trees, senders): (_, Vec<_>) = questions.drain(..questions.len().min(MAX_REQUEST_ITEMS)).unzip();
            let request = ConfirmRequest { trees };
            let reply = match self.liveness.is_live(server) {
                // A holder that is only busy must not be replaced, because that would add to the load.
                true => self.environment.call_while_live(&*self.liveness, server, &request, CONFIRM_TIMEOUT).await,
                // Liveness lags when this peer has just reconnected.
                false => self.call_while_responsive(server, request, CONFIRM_TIMEOUT).await,
            };
            let Ok(ConfirmReply { boot_id, stripes, .. }) = reply else { return };
            senders.into_iter().zip(stripes).for_each(|(sender, stripes)| _ = sender.send((boot_id, stripes)));
        }
    }
}
