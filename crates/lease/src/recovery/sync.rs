//! Quorum sync: brings all heads of a shard on this peer up to date.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::ids::ShardId;

use crate::Consensus;
use crate::messages::{Rejection, RequiredState, Vote};
use crate::proposer::Retry;
use crate::quorum::{Group, Round};

/// The most slots of one shard that a task completes at once.
pub const MAX_CONCURRENT_COMPLETIONS: usize = 64;

impl Consensus {
    /// Returns those of `shards` for which this peer now has every record that was certified before this call.
    ///
    /// It copies every head of the shards, so it is meant for servers. A transfer that keeps making progress may take
    /// longer than `timeout`.
    pub async fn sync_shards(&self, shards: &[ShardId], timeout: Duration) -> Vec<ShardId> {
        let sync_shard = |&shard| async move {
            let mut retry = Retry::new(self, timeout);
            while let Err(rejection) = self.attempt_sync(shard, retry.get_remaining_time()).await {
                retry.wait_after(rejection).await.ok()?;
            }
            Some(shard)
        };
        join_all(shards.iter().map(sync_shard)).await.into_iter().flatten().collect()
    }

    async fn attempt_sync(&self, shard: ShardId, timeout: Duration) -> Result<(), Rejection> {
        let votes = self.collect_shard(&self.get_newest_group(shard)?, timeout).await?;
        let mut positions: Vec<_> = votes.iter().map(Vote::get_position).collect();
        positions.sort_unstable();
        let highest_slots = BTreeMap::from_iter(positions);
        stream::iter(highest_slots)
            .map(|(log, slot)| async move { self.complete_slot(log, slot, &mut Retry::new(self, timeout)).await })
            .buffer_unordered(MAX_CONCURRENT_COMPLETIONS)
            .try_collect()
            .await
    }

    /// Copies the heads of a quorum of `group`, and returns the quorum's votes after those heads.
    ///
    /// Each acceptor of the quorum has synced this peer's roster, so it is fenced at that roster's key version.
    pub(crate) async fn collect_shard(&self, group: &Group, timeout: Duration) -> Result<Vec<Vote>, Rejection> {
        let read_source = |acceptor| self.read_votes(group, acceptor, RequiredState::Active, None);
        let sources = Round::new(&self.environment, group, read_source).collect_quorum(timeout).await?;
        let pulled_sources = self.copy_heads(group, &sources).await?;
        self.confirm_sources(group, &pulled_sources).await?;
        let votes = sources.into_iter().flat_map(|source| source.value.votes);
        Ok(votes.filter(|vote| vote.proposal.record.slot > self.get_head_slot(vote.proposal.record.log)).collect())
    }
}
