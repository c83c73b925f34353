//! Quorum sync: brings all heads of a shard on this peer up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::ShardId;
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Scope;

use super::transfer::Source;
use super::{MAX_CONCURRENT_COMPLETIONS, Recovery};
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::client::batcher::compute_resend_period;
use crate::paxos::messages::{Rejection, RequiredState, Vote};
use crate::paxos::quorum::{Group, Round};
use crate::paxos::retry::Retry;

/// A sync for attestations waits for this acceptor's catch-ups, at most this long for each server that it has to ask.
const LINK_SYNC_DELAY_PER_SERVER: Duration = Duration::from_millis(100);
/// It then waits this long for the tasks of the generations that have just become ready.
const LINK_SYNC_BATCH_DELAY: Duration = Duration::from_millis(5);
/// The queries for fewer shards take under 1 KB to each server.
const MIN_CONGESTING_SHARD_COUNT: usize = 16;
/// The pauses after consecutive syncs in which most shards have failed. Their queries may be what fills a slow uplink.
pub const SYNC_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(8));

impl Recovery {
    /// Returns those of `shards` for which this peer now has every record that was certified before this call.
    ///
    /// It copies every head of the shards, so it is meant for servers. A transfer that keeps making progress may take
    /// longer than `timeout`.
    pub async fn sync_shards(&self, shards: &[ShardId], timeout: Duration) -> Vec<ShardId> {
        let roster = self.roster.get_roster();
        let rows = shards.iter().filter_map(|&shard| roster.get_shard(shard));
        let acceptor_count = BTreeSet::from_iter(rows.flat_map(|row| &row.get_acceptor_set().acceptors)).len();
        let resend_period = compute_resend_period(acceptor_count);
        let sync_shard = |&shard| async move {
            let mut retry = Retry::new(&self.environment, &self.metrics, timeout);
            let start = self.acceptor.link_syncs.begin_sync(&self.roster.get_roster(), shard);
            while let Err(rejection) = self.attempt_sync(shard, resend_period, retry.get_remaining_time()).await {
                retry.wait_after(rejection).await.ok()?;
            }
            self.acceptor.link_syncs.finish_sync(shard, start);
            Some(shard)
        };
        join_all(shards.iter().map(sync_shard)).await.into_iter().flatten().collect()
    }

    /// Returns the shards whose links this acceptor cannot yet attest in all of its generations.
    pub fn list_unattested_shards(&self) -> Vec<ShardId> {
        self.acceptor.link_syncs.list_unsynced_shards(&self.roster.get_roster())
    }

    /// Syncs all hash shards whenever this acceptor has become ready in a generation, and each one that begins an epoch.
    pub(super) async fn sync_links(self: Arc<Self>) {
        let mut backoff = SYNC_BACKOFF;
        loop {
            let (request, roster) = (self.acceptor.link_syncs.requests.listen(), self.roster.get_roster());
            if self.list_unattested_shards().is_empty() {
                select(request, pin!(self.roster.wait_for_change(&roster))).await;
                continue;
            }
            // Generations begin together, and one round can serve them all.
            let timeout = LINK_SYNC_DELAY_PER_SERVER * roster.iterate_servers().count() as u32;
            _ = self.environment.run_with_timeout(timeout, self.wait_for_catch_up(Scope::HashShards)).await;
            self.environment.sleep(LINK_SYNC_BATCH_DELAY).await;
            let shards = self.list_unattested_shards();
            let synced_count = self.sync_shards(&shards, STEP_TIMEOUT).await.len();
            self.pause_after_sync(synced_count, shards.len(), &mut backoff).await;
            if synced_count < shards.len() {
                self.environment.sleep(timeout).await;
            }
        }
    }

    /// Lets the links drain if a sync has failed for most of many shards. A new roster ends the pause.
    pub async fn pause_after_sync(&self, synced_count: usize, shard_count: usize, backoff: &mut Backoff) {
        if synced_count * 2 >= shard_count || shard_count < MIN_CONGESTING_SHARD_COUNT {
            *backoff = SYNC_BACKOFF;
            return;
        }
        let roster_change = self.roster.wait_for_version(self.roster.get_roster().version + 1);
        _ = self.environment.run_with_timeout(backoff.take_delay(), roster_change).await;
    }

    /// Returns when this acceptor has no shard of `scope` left to catch up on.
    pub async fn wait_for_catch_up(&self, scope: Scope) {
        let is_in_scope = |&shard: &ShardId| self.roster.get_roster().get_shard_scope(shard) == scope;
        while let Some(shard) = self.list_catching_up_shards().into_iter().find(is_in_scope) {
            let is_caught_up = || (!self.list_catching_up_shards().contains(&shard)).then_some(());
            wait_until(&self.acceptor.get_shard(shard).generation_changes, is_caught_up).await;
        }
    }

    pub(super) async fn attempt_sync(
        &self,
        shard: ShardId,
        resend_period: Duration,
        timeout: Duration,
    ) -> Result<(), Rejection> {
        self.logs.wait_for_epoch(LogId::Control(shard), timeout).await?;
        let has_no_quorum = || self.shards_without_quorum.lock().contains(&shard);
        if has_no_quorum() {
            // On a slow link, queries that must fail would displace those that begin the epoch.
            let changes = &self.acceptor.get_shard(shard).generation_changes;
            _ = self
                .environment
                .run_with_timeout(timeout, wait_until(changes, || (!has_no_quorum()).then_some(())))
                .await;
            return Err(Rejection::Outdated);
        }
        let votes = self.collect_shard(&self.client.get_newest_group(shard)?, resend_period, timeout).await?;
        let mut positions: Vec<_> = votes.iter().map(Vote::get_position).collect();
        positions.sort_unstable();
        let highest_slots = BTreeMap::from_iter(positions);
        stream::iter(highest_slots)
            .map(|(log, slot)| async move {
                self.reader
                    .wait_for_slot(log, slot, &[], &mut Retry::new(&self.environment, &self.metrics, timeout))
                    .await
                    .map(drop)
            })
            .buffer_unordered(MAX_CONCURRENT_COMPLETIONS)
            .try_collect()
            .await
    }

    /// Copies the heads of a quorum of `group`, and returns the quorum's votes after those heads.
    ///
    /// Each acceptor of the quorum has synced this peer's roster, so it is fenced at that roster's key version.
    pub(crate) async fn collect_shard(
        &self,
        group: &Group,
        resend_period: Duration,
        timeout: Duration,
    ) -> Result<Vec<Vote>, Rejection> {
        let read_source = |acceptor| self.read_votes(group, acceptor, RequiredState::Active, None);
        let find_sources = || async move {
            Round::new(&self.environment, group, read_source).align_resends(resend_period).collect_quorum(timeout).await
        };
        let copy_heads = |sources: Arc<[Source]>| async move {
            self.confirm_sources(group, &self.copy_heads(group, &sources).await?).await
        };
        let sources = self.run_transfer(find_sources, copy_heads).await?;
        self.logs.heads.is_current_in(group.shard, group.epoch).then_some(()).ok_or(Rejection::Outdated)?;
        let votes = sources.iter().flat_map(|source| &source.value.votes).cloned();
        Ok(votes.filter(|vote| vote.proposal.record.slot > self.logs.get_head_slot(vote.proposal.record.log)).collect())
    }
}
