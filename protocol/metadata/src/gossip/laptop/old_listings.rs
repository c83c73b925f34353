//! Ends the event streams beside which a connected laptop has listed its stored heads.
//!
//! A consumer opens a stream and then lists, since the stream lacks the earlier versions. If no server could answer, as
//! while they enter a new epoch, the listing may lack some too. So it is a gap, and is reported once a listing can fill it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::{DirectoryId, ShardId};
use meshdrive_core::interface::DEFAULT_TIMEOUT;
use parking_lot::Mutex;

use super::lookups::LookupClient;
use crate::gossip::change_feed::ChangeFeed;
use crate::gossip::context::Context;

/// The pause between the questions whether a server can list a shard again.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct OldListings {
    context: Arc<Context>,
    feed: Arc<ChangeFeed>,
    lookups: Arc<LookupClient>,
    /// The shards whose gap is not reported yet.
    pending_shards: Mutex<BTreeSet<ShardId>>,
}

impl OldListings {
    pub fn new(context: Arc<Context>, feed: Arc<ChangeFeed>, lookups: Arc<LookupClient>) -> Arc<Self> {
        Arc::new(Self { context, feed, lookups, pending_shards: Mutex::default() })
    }

    /// Records that a listing of `directory` has used the stored heads.
    pub fn record_listing(self: &Arc<Self>, directory: DirectoryId) {
        let shard = self.context.get_shard(directory);
        if self.feed.has_watchers() && self.pending_shards.lock().insert(shard) {
            self.context.environment.spawn(self.clone().report_gap(shard, directory));
        }
    }

    async fn report_gap(self: Arc<Self>, shard: ShardId, directory: DirectoryId) {
        let build_query = || self.lookups.build_page_query(directory, None, 1);
        while self.feed.has_watchers() && self.lookups.confirm_page(build_query(), 0, DEFAULT_TIMEOUT).await.is_none() {
            self.context.environment.sleep(PROBE_INTERVAL).await;
        }
        self.pending_shards.lock().remove(&shard);
        let roster = self.context.roster.get_roster();
        self.feed.end_scope_streams(&roster, roster.get_shard_scope(shard));
    }
}
