//! Moves a shard from one generation of acceptors to the next.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meshdrive_core::codec::encode;
use meshdrive_core::ids::{Generation, PeerId, ShardId};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;
use meshdrive_roster::RosterChange;

use super::Recovery;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::messages::{Rejection, RequiredState, ShardAction, ShardQuery};
use crate::paxos::quorum::{Group, Round};
use crate::paxos::{CommitError, Draft};

/// Each acceptor of the roster log leaves the one before it this long to mark handovers complete.
const COORDINATOR_STAGGER: Duration = Duration::from_millis(700);
/// How long the first finished handover waits for others, so that they share one roster record.
const COMPLETION_BATCH_DELAY: Duration = Duration::from_secs(1);
/// How long a handover that a quorum has finished waits for its other acceptors. Afterwards the old acceptors
/// drop their state, so a transfer from them must begin again from a new one.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(2);
/// The delay after a failed commit of the roster record.
const RETRY_DELAY: Duration = Duration::from_secs(1);

fn list_open_handovers(roster: &Roster) -> Vec<(ShardId, Generation)> {
    let open_rows = roster.iterate_shards().filter(|(_, row)| row.complete_generation < row.get_generation());
    open_rows.map(|(shard, row)| (shard, row.get_generation())).collect()
}

impl Recovery {
    /// Merges the state of a quorum of `old_group` whose members have stopped, so that it can decide nothing more.
    pub(super) async fn take_over_state(&self, old_group: &Group) -> Result<(), Rejection> {
        let read_source = |acceptor| self.read_votes(old_group, acceptor, RequiredState::Stopped, None);
        let find_sources =
            || async move { Round::new(&self.environment, old_group, read_source).collect_quorum(STEP_TIMEOUT).await };
        self.merge_found_sources(old_group, true, find_sources).await?;
        self.finish_handover(old_group.shard, old_group.generation + 1)
    }

    /// Records that this acceptor has synced the state of the generation before `generation`.
    pub(super) fn finish_handover(&self, shard: ShardId, generation: Generation) -> Result<(), Rejection> {
        self.acceptor.update_generation(shard, generation, |state| {
            state.mark_previous_state(&*self.environment.database);
            state.ready_time = self.environment.get_time();
        })
    }

    /// Marks each handover complete in the roster once a quorum of the new acceptors is ready.
    ///
    /// The roster log's acceptors do this for all shards, so that many handovers need few records.
    pub(super) async fn complete_handovers(self: Arc<Self>) {
        loop {
            let roster = self.roster.get_roster();
            let mut handovers = list_open_handovers(&roster);
            let index = roster.roster_shard.get_acceptor_set().find_index(self.environment.peer_id);
            let Some(index) = index.filter(|_| !handovers.is_empty()) else {
                self.roster.wait_for_version(roster.version + 1).await;
                continue;
            };
            self.environment.sleep(COORDINATOR_STAGGER * index as u32).await;
            retain_open_handovers(&mut handovers, &self.roster.get_roster());
            let mut finished = self.list_finished_handovers(&roster, handovers).await;
            retain_open_handovers(&mut finished, &self.roster.get_roster());
            if finished.is_empty() || !self.commit_completion(finished).await {
                let change = self.roster.wait_for_version(roster.version + 1);
                // A roster change ends the delay early.
                let _ = self.environment.run_with_timeout(RETRY_DELAY, change).await;
            }
        }
    }

    async fn list_finished_handovers(
        &self,
        roster: &Roster,
        handovers: Vec<(ShardId, Generation)>,
    ) -> Vec<(ShardId, Generation)> {
        let query =
            ShardQuery { required_state: RequiredState::Active, incarnation: None, action: ShardAction::GetStatus };
        let check_handover = |(shard, generation)| async move {
            let group = self.client.get_group(roster, shard, generation)?;
            let ask_quorum = async |group: &Group, timeout| {
                Round::new(&self.environment, group, |acceptor| self.send_query(group, acceptor, query))
                    .await_pending_calls()
                    .collect_quorum(timeout)
                    .await
            };
            ask_quorum(&group, STEP_TIMEOUT).await?;
            // An epoch begins without an acceptor only if that is not expected to return soon.
            let epoch = roster.epochs.get_newest_epoch(shard).filter(|epoch| epoch.first_generation == generation);
            let is_expected = |acceptor: &&PeerId| {
                epoch.is_none_or(|epoch| epoch.participants.iter().any(|(server, _)| server == *acceptor))
            };
            let whole_group = Group { quorum_size: group.acceptors.iter().filter(is_expected).count(), ..group };
            ask_quorum(&whole_group, STRAGGLER_TIMEOUT + group.round_trip * 2).await.ok();
            Ok::<_, Rejection>((shard, generation))
        };
        let mut checks: FuturesUnordered<_> = handovers.into_iter().map(check_handover).collect();
        let (environment, mut finished) = (&self.environment, Vec::new());
        let mut deadline = environment.get_time() + STEP_TIMEOUT * 2;
        while let Ok(Some(result)) =
            environment.run_with_timeout(environment.get_remaining_time(deadline), checks.next()).await
        {
            if let Ok(handover) = result {
                finished.push(handover);
                deadline = deadline.min(environment.get_time() + COMPLETION_BATCH_DELAY);
            }
        }
        finished.sort_unstable();
        finished
    }

    /// Returns whether the roster now marks all of `handovers` complete.
    async fn commit_completion(&self, mut handovers: Vec<(ShardId, Generation)>) -> bool {
        let result = self.proposer.commit_with(self.proposer.build_control_request(LogId::Roster), |context| {
            retain_open_handovers(&mut handovers, &context.roster);
            if handovers.is_empty() {
                return Err(());
            }
            Ok(Draft::Control(encode(&RosterChange::CompleteGenerations(handovers.clone())).into()))
        });
        let Err(CommitError::Consensus(cause)) = result.await else { return true };
        tracing::debug!(%cause, "cannot mark handovers complete");
        false
    }
}

fn retain_open_handovers(handovers: &mut Vec<(ShardId, Generation)>, roster: &Roster) {
    let open_handovers = list_open_handovers(roster);
    handovers.retain(|handover| open_handovers.binary_search(handover).is_ok());
}
