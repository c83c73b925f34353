//! An acceptor's periodic tasks. On an idle drive they send one small message to each fellow acceptor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{PeerId, ShardId, Slot};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;

use super::Recovery;
use crate::paxos::acceptor::is_acceptor;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::messages::KnownIncarnations;
use crate::paxos::quorum::Group;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(400);
/// The age at which the first acceptor of a shard completes an undecided vote, because its proposer has probably failed.
const VOTE_TIMEOUT: Duration = Duration::from_millis(800);
/// Each further acceptor waits this much longer, so that they rarely compete.
const COMPLETION_STAGGER: Duration = Duration::from_millis(250);
/// How much longer an acceptor leaves an overdue slot to the proposers of its log.
const PROPOSER_TIMEOUT: Duration = Duration::from_secs(1);
/// The most slots that this acceptor completes at once.
const MAX_COMPLETION_TASKS: usize = 128;
/// The most closed slots of one shard that one pass fills. The other tasks remain for votes, also in control logs.
const MAX_RECLAIMED_SLOTS: usize = 16;
const INCARNATION_EXCHANGE_INTERVAL: Duration = Duration::from_secs(5);
const HISTORY_REPAIR_INTERVAL: Duration = Duration::from_secs(2);

impl Recovery {
    /// Completes slots whose votes stay undecided, and frees expired promises.
    pub(super) async fn maintain_shards(self: Arc<Self>) {
        let completions: Arc<Mutex<BTreeSet<(LogId, Slot)>>> = Arc::default();
        loop {
            self.environment.sleep(MAINTENANCE_INTERVAL).await;
            let (roster, now) = (self.roster.get_roster(), self.environment.get_time());
            for (log, slot) in roster.iterate_shards().flat_map(|(shard, _)| self.maintain_shard(shard, now)) {
                let mut running = completions.lock();
                // In a congested drive most overdue slots are only queued.
                if running.len() < MAX_COMPLETION_TASKS
                    && !running.contains(&(log, slot))
                    && self.environment.retry_budget.try_acquire(now)
                {
                    running.insert((log, slot));
                    let (this, completions) = (self.clone(), completions.clone());
                    self.environment.spawn(async move {
                        if let Err(cause) = this.proposer.fill_slot(log, slot, STEP_TIMEOUT * 2).await {
                            tracing::debug!(?log, slot, %cause, "cannot complete the slot");
                        }
                        completions.lock().remove(&(log, slot));
                    });
                }
            }
        }
    }

    /// Frees what `shard` no longer needs, and returns its slots that are overdue.
    fn maintain_shard(&self, shard: ShardId, now: MonotonicTime) -> Vec<(LogId, Slot)> {
        // A catch-up ends as soon as the shard has a quorum, and no reader sees this acceptor's votes until then.
        let is_catching_up = self.is_catching_up(shard);
        let (mut state, roster) = self.acceptor.lock_shard(shard);
        state.promises.evict_entries(now);
        if is_catching_up || !self.logs.heads.is_current(shard) {
            return Vec::new();
        }
        let peer_id = self.environment.peer_id;
        // A replaced acceptor comes last. It keeps its votes too, since a writer may still count them as replicas.
        let set = roster.get_shard(shard).map(|row| row.get_acceptor_set());
        let index = set.map_or(0, |set| set.find_index(peer_id).unwrap_or(set.acceptors.len()));
        let slack = self.client.queueing_delay.get_average() * 2;
        let due_time = now.checked_sub(VOTE_TIMEOUT + slack + (COMPLETION_STAGGER + slack) * index as u32);
        let mut overdue = Vec::new();
        for (log, slot) in due_time.map(|time| state.votes.list_positions_since(time)).unwrap_or_default() {
            match log {
                _ if self.logs.get_head_slot(log) < slot => overdue.push((log, slot)),
                // The head skipped the slot, so the vote may be one of the record's few copies.
                LogId::File(file_key)
                    if is_acceptor(&roster, shard, peer_id)
                        && self.history.get_record(file_key, slot).is_none()
                        && slot >= self.history.get_first_slot(file_key) => {}
                _ => state.votes.delete_vote((log, slot), &*self.environment.database),
            }
        }
        // The log's next proposer completes the slot if it sees the vote. Readers wait for that, so it has a time limit.
        let stalled_time = due_time.and_then(|time| time.checked_sub(PROPOSER_TIMEOUT));
        let stalled =
            BTreeSet::from_iter(stalled_time.into_iter().flat_map(|time| state.votes.list_positions_since(time)));
        overdue.retain(|position| stalled.contains(position) || !state.promises.has_proposer(position.0, now));
        let is_next = |&(log, slot): &(LogId, Slot)| self.logs.get_head_slot(log) + 1 == slot;
        overdue.extend(state.closed_slots.iterate_excess_slots().filter(is_next).take(MAX_RECLAIMED_SLOTS));
        overdue
    }

    /// Tells each fellow acceptor its highest incarnation known here. One that was started from an old disk may have a
    /// lower one without knowing it.
    pub(super) async fn exchange_incarnations(self: Arc<Self>) {
        loop {
            self.environment.sleep(self.environment.generate_jitter(INCARNATION_EXCHANGE_INTERVAL)).await;
            let mut messages: BTreeMap<PeerId, Vec<_>> = BTreeMap::new();
            for (shard, _) in self.roster.get_roster().iterate_shards() {
                let (mut state, roster) = self.acceptor.lock_shard(shard);
                for state in state.generations.iterate_states() {
                    let acceptors = roster.get_acceptor_set(shard, state.generation).into_iter();
                    for (&acceptor, &known) in acceptors.flat_map(|set| &set.acceptors).zip(state.get_incarnations()) {
                        messages.entry(acceptor).or_default().push((shard, state.generation, known));
                    }
                }
            }
            messages.remove(&self.environment.peer_id);
            for (acceptor, incarnations) in messages {
                self.environment.notify([acceptor], &KnownIncarnations(incarnations));
            }
        }
    }

    /// Fills gaps of the history from a random fellow acceptor.
    pub(super) async fn repair_history(self: Arc<Self>) {
        loop {
            self.environment.sleep(self.environment.generate_jitter(HISTORY_REPAIR_INTERVAL)).await;
            let (mut next_shard, mut failed_sources) = (0, BTreeSet::from([self.environment.peer_id]));
            while let Some(shard) = self.history.find_shard_with_gaps(next_shard) {
                next_shard = shard.0 + 1;
                let Ok(Group { acceptors: mut sources, epoch, .. }) = self.client.get_newest_group(shard) else {
                    continue;
                };
                let is_member =
                    sources.contains(&self.environment.peer_id) && self.logs.heads.is_current_in(shard, epoch);
                sources.retain(|source| is_member && !failed_sources.contains(source));
                let Some(index) = self.environment.generate_u64().checked_rem(sources.len() as u64) else { continue };
                if self.history.fill_gaps(shard, sources[index as usize], epoch).await.is_err() {
                    failed_sources.insert(sources[index as usize]);
                }
            }
        }
    }

    /// Deletes the history of `shards`, unless this peer becomes their acceptor or learner.
    pub(super) async fn delete_retired_shards(self: Arc<Self>, shards: Vec<ShardId>) {
        for shard in shards {
            while self.delete_retired_page(shard) && self.environment.database.sync().await.is_ok() {}
        }
    }

    fn delete_retired_page(&self, shard: ShardId) -> bool {
        // The lock keeps a new generation from beginning between the check and the deletion.
        let _guard = self.acceptor.lock_shard(shard);
        !self.acceptor.keeps_history(shard) && self.history.delete_page(shard)
    }
}
