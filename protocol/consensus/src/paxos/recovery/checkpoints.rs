//! Decides the checkpoints, and after each one collects this server's old records. docs/design/collection.md has the rules.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use meshdrive_core::checkpoints::HORIZON_DISTANCE;
use meshdrive_core::ids::{RosterVersion, ShardId};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{Roster, Shard};
use meshdrive_core::volumes::Scope;
use meshdrive_roster::RosterChange;

use super::Recovery;
use crate::paxos::acceptor::is_acceptor;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::collection_clock::Uptime;
use crate::paxos::messages::Rejection;
use crate::paxos::{BuildContext, CommitError, ConsensusError, Draft};

/// Every checkpoint's record has this scope, and the homes that its writer could seal too.
const SCOPE: Scope = Scope::HashShards;
/// A home that takes longer to seal is left to the next checkpoint.
const HOME_TIMEOUT: Duration = Duration::from_secs(30);
/// Each acceptor of the roster leaves each one before it this fraction of the interval to decide a checkpoint.
const STAGGER_DIVISOR: u32 = 8;
/// The least of that time.
const MIN_STAGGER: Duration = Duration::from_secs(1);
/// After this many checkpoints without a new record or a handover, every stamp is due, and the roster gets no further one.
const MAX_IDLE_CHECKPOINTS: usize = HORIZON_DISTANCE + 3;
/// The heads that a scan of a shard holds in memory.
const SCAN_PAGE_LENGTH: usize = 256;

impl Recovery {
    fn get_last_checkpoint(&self) -> RosterVersion {
        self.roster.get_roster().get_checkpoints(SCOPE).get_last()
    }

    /// Keeps the stored uptime current and, on an acceptor of the roster, decides each checkpoint that is due.
    pub(super) async fn decide_checkpoints(self: Arc<Self>) {
        // The heads and generations at a checkpoint, and the number of later ones that had the same.
        let (mut observed, mut idle_count) = ((0, self.logs.heads.get_fingerprint(), Vec::new()), 0);
        loop {
            let (roster, clock) = (self.roster.get_roster(), &self.collection_clock);
            let (checkpoint, fingerprint) =
                (roster.get_checkpoints(SCOPE).get_last(), self.logs.heads.get_fingerprint());
            // A new acceptor stamps the records that it has copied anew, so they need as many checkpoints as a new record.
            let generations = Vec::from_iter(roster.iterate_file_shards().map(|(_, row)| row.complete_generation));
            let is_idle = fingerprint == observed.1 && generations == observed.2;
            idle_count = if is_idle { idle_count + usize::from(checkpoint != observed.0) } else { 0 };
            observed = (checkpoint, fingerprint, generations);
            let (age, interval) = (clock.measure_checkpoint_age(checkpoint), clock.get_checkpoint_interval());
            let index = roster.roster_shard.get_acceptor_set().find_index(self.environment.peer_id);
            let mut pause = clock.get_store_interval();
            if let Some(index) = index.filter(|_| idle_count < MAX_IDLE_CHECKPOINTS && fingerprint.head_count > 0) {
                let stagger = (interval / STAGGER_DIVISOR).max(MIN_STAGGER) * index as u32;
                match interval.saturating_add(stagger).checked_sub(age).filter(|remaining| !remaining.is_zero()) {
                    Some(remaining) => pause = pause.min(remaining),
                    None if let Err(cause) = self.seal_checkpoint(checkpoint).await => {
                        tracing::debug!(checkpoint, %cause, "cannot decide the next checkpoint");
                        pause = pause.max(MIN_STAGGER);
                    }
                    None => continue,
                }
            }
            _ = self.environment.run_with_timeout(pause, self.roster.wait_for_version(roster.version + 1)).await;
        }
    }

    /// Seals `checkpoint` in each scope that has a quorum, and commits its successor.
    async fn seal_checkpoint(&self, checkpoint: RosterVersion) -> Result<(), ConsensusError> {
        let roster = self.roster.get_roster();
        let seal_home = async |(shard, row): (ShardId, &Shard)| {
            row.get_acceptor_set().has_quorum(|server| !self.is_suspect(server)).then_some(())?;
            let seal = self.seal_scope(&roster, Scope::Home(shard));
            self.environment.run_with_timeout(HOME_TIMEOUT, seal).await.ok()?.ok().map(|()| shard)
        };
        let homes = Vec::from_iter(roster.iterate_file_shards().skip(roster.count_hash_shards()).map(seal_home));
        let (result, sealed_homes) = join(self.seal_scope(&roster, SCOPE), join_all(homes)).await;
        result?;
        let build_draft = |context: &BuildContext| {
            let is_next = context.roster.get_checkpoints(SCOPE).get_last() == checkpoint;
            // A new epoch may have brought intents back from a backup.
            let has_same_epoch =
                |shard| context.roster.epochs.get_newest_id(shard) == roster.epochs.get_newest_id(shard);
            let homes = sealed_homes.iter().flatten().copied().filter(|&shard| has_same_epoch(shard));
            let scopes = BTreeSet::from_iter(homes.map(Scope::Home).chain([SCOPE]));
            (is_next && roster.iterate_scope_shards(SCOPE).all(has_same_epoch))
                .then(|| Draft::Control(RosterChange::Checkpoint(scopes).encode()))
                .ok_or(())
        };
        match self.proposer.commit_with(self.proposer.build_control_request(LogId::Roster), build_draft).await {
            Ok(_) | Err(CommitError::Refused(())) => Ok(()),
            Err(CommitError::Consensus(error)) => Err(error),
        }
    }

    /// Settles the intents of all transactions of `scope` that had committed before `roster`.
    async fn seal_scope(&self, roster: &Roster, scope: Scope) -> Result<(), ConsensusError> {
        let shards = Vec::from_iter(roster.iterate_scope_shards(scope));
        if self.sync_shards(&shards, STEP_TIMEOUT).await.len() < shards.len() {
            return Err(ConsensusError::Unavailable("a shard has no quorum".to_owned()));
        }
        for shard in shards {
            self.settle_decided_intents(shard).await?;
        }
        Ok(())
    }

    /// Fills the slot after each head of `shard` that is an intent whose primary slot is decided.
    async fn settle_decided_intents(&self, shard: ShardId) -> Result<(), ConsensusError> {
        let (heads, mut after) = (&self.logs.heads, None);
        loop {
            let page = heads.list_shard(shard, after, SCAN_PAGE_LENGTH);
            let Some(last_head) = page.last() else { return Ok(()) };
            after = Some(last_head.log);
            for head in page {
                if head.get_intent().is_some_and(|it| heads.get_slot(LogId::File(it.primary)) >= it.primary_slot) {
                    self.proposer.fill_slot(head.log, head.slot + 1, STEP_TIMEOUT * 2).await?;
                }
            }
            tokio::task::consume_budget().await;
        }
    }

    /// After each checkpoint, deletes the records that are due and stamps the others.
    pub(super) async fn collect_records(self: Arc<Self>) {
        let (mut roster, mut visited_checkpoint) = (self.roster.get_roster(), self.get_last_checkpoint());
        loop {
            let previous_checkpoint =
                std::mem::replace(&mut visited_checkpoint, roster.get_checkpoints(SCOPE).get_last());
            if visited_checkpoint != previous_checkpoint {
                for scope in
                    roster.iterate_scopes().filter(|&it| roster.get_checkpoints(it).get_last() > previous_checkpoint)
                {
                    let due_time = self.collection_clock.find_due_time(roster.get_checkpoints(scope).get_horizon());
                    for shard in roster.iterate_scope_shards(scope) {
                        if let Err(cause) = self.collect_shard_records(shard, due_time).await {
                            tracing::debug!(%shard, %cause, "the shard's records are left to the next checkpoint");
                        }
                    }
                }
                self.observe_roster().await;
            }
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
    }

    async fn collect_shard_records(&self, shard: ShardId, due_time: Uptime) -> Result<(), Rejection> {
        let (group, peer_id) = (self.client.get_newest_group(shard)?, self.environment.peer_id);
        if !group.acceptors.contains(&peer_id) || self.acceptor.needs_catch_up(shard) {
            return Ok(());
        }
        // What a ready acceptor and all others lack is lost. Any other gap may hide a record that must stay.
        let mut are_gaps_lost = true;
        for &source in &group.acceptors {
            are_gaps_lost = are_gaps_lost && self.history.fill_gaps(shard, source, group.epoch).await.is_ok();
        }
        // A fast vote reads the roster and the request IDs under this lock.
        let lock_shard = || {
            let (state, roster) = self.acceptor.lock_shard(shard);
            let is_kept = is_acceptor(&roster, shard, peer_id) && self.logs.heads.is_current_in(shard, group.epoch);
            is_kept.then_some(state).ok_or(Rejection::Outdated)
        };
        self.history.collect_shard(shard, &self.collection_clock, (due_time, are_gaps_lost), lock_shard).await
    }
}
