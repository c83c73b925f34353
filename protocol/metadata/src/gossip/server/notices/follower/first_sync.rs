//! Lets a new server learn the slots of the drive's heads, without their records.
//!
//! It only saves bytes: the comparison that follows fetches whatever is still unknown.

use futures::{TryStreamExt, stream};
use meshdrive_consensus::heads::HeadError;
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::record::LogId;

use super::Follower;
use crate::gossip::messages::Coverage;
use crate::gossip::server::FIRST_ROUND;
use crate::gossip::server::notices::messages::{ListNotices, MAX_REPLY_NOTICES, Notice};

/// About 1 MB of records. Fewer are fetched in less time than a request for each shard takes.
const MIN_UNKNOWN_HEAD_COUNT: u64 = 1024;
/// About 1 MB in flight, which fills a geostationary link.
const MAX_CONCURRENT_LISTINGS: usize = 32;

impl Follower {
    /// Applies a notice of each head in the deferred shards that were never synced to this disk. `upstream_server` has
    /// `head_count` heads. After a failure, the next call continues.
    pub(super) async fn list_unknown_shards(&self, upstream_server: PeerId, head_count: u64) -> Result<(), HeadError> {
        if head_count < self.context.heads.get_known_fingerprint().head_count + MIN_UNKNOWN_HEAD_COUNT {
            return Ok(());
        }
        let shards = stream::iter(self.list_deferred_shards().into_iter().map(Ok));
        shards.try_for_each_concurrent(MAX_CONCURRENT_LISTINGS, |shard| self.list_shard(upstream_server, shard)).await
    }

    async fn list_shard(&self, upstream_server: PeerId, shard: ShardId) -> Result<(), HeadError> {
        let timeout = self.compute_pull_timeout(upstream_server);
        // No read, subscription or stream rests on such a shard yet, so even the heads in watched trees may be deferred.
        let is_unknown = || self.sync.get_coverage(shard, FIRST_ROUND) == Coverage::Unknown;
        while is_unknown() {
            let request = ListNotices { shard, after: self.listing_cursors.lock().get(&shard).copied() };
            let notices = self.context.environment.call(upstream_server, &request, timeout).await?;
            let mut required_logs = Vec::new();
            for notice @ &Notice { log, slot, version } in &notices {
                match (log, version) {
                    (LogId::File(file_key), Some(version)) if self.may_defer(notice) && is_unknown() => {
                        self.defer_head(file_key, slot, version);
                    }
                    _ => required_logs.push((log, slot)),
                }
            }
            self.context.heads.pull_heads(upstream_server, required_logs, timeout).await?;
            self.listing_cursors.lock().extend(notices.last().map(|notice| (shard, notice.log)));
            if notices.len() < MAX_REPLY_NOTICES {
                break;
            }
        }
        Ok(())
    }
}
