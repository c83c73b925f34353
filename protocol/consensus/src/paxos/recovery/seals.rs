//! Ends the fast votes of a generation without the roster, so that a fence needs only a quorum of its acceptors.
//!
//! A quorum stops its fast votes, and names the slots in which it has a vote or a promise. Once those are decided and a
//! quorum has the heads, the control log records a *seal*: no fast vote of the generation counts any more.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{Generation, ShardId, Slot};
use meshdrive_core::record::LogId;

use super::{MAX_CONCURRENT_COMPLETIONS, Recovery};
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::cutover::Cutover;
use crate::paxos::logs::get_record;
use crate::paxos::messages::{RequiredState, ShardAction, ShardQuery};
use crate::paxos::{CommitError, ConsensusError, Draft};

/// How long an acceptor waits for its own view to confirm the failures that a fence has reported.
const REQUEST_LIFETIME: Duration = Duration::from_secs(10);
/// The pause between attempts. Each acceptor also leaves the one before it this long.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Recovery {
    /// Returns the newest generation of each shard in which that is sealed, as far as this server knows.
    pub fn list_sealed_generations(&self) -> BTreeSet<(ShardId, Generation)> {
        let roster = self.roster.get_roster();
        let generations = roster.iterate_file_shards().map(|(shard, row)| (shard, row.get_generation()));
        generations.filter(|&(shard, generation)| self.logs.get_cutover(shard).is_sealed(generation)).collect()
    }

    /// Runs one task for each generation in which a fence has asked for a seal, or this acceptor has stopped its fast votes.
    pub(super) async fn seal_generations(self: Arc<Self>) {
        let requests = &self.acceptor.seal_requests;
        loop {
            let (shard, generation) = wait_until(&requests.additions, || requests.begin_next()).await;
            let this = self.clone();
            self.environment.spawn(async move { this.seal_generation(shard, generation).await });
        }
    }

    async fn seal_generation(&self, shard: ShardId, generation: Generation) {
        let (deadline, roster) = (self.environment.get_time() + REQUEST_LIFETIME, self.roster.get_roster());
        let (attesters, own_id) = (roster.list_attesters(shard, generation), self.environment.peer_id);
        let is_down = |server| (self.find_downtime)(server).is_some();
        let rank = attesters.iter().take_while(|&&server| server != own_id).filter(|&&server| !is_down(server)).count();
        self.environment.sleep(RETRY_INTERVAL * rank as u32).await;
        loop {
            // A generation without fast votes needs its seal, since only that brings a renewal.
            let is_stopped = || self.acceptor.lock_shard(shard).0.closed_slots.is_generation_closed(generation);
            let is_active = self.acceptor.update_generation(shard, generation, |state| state.is_stopped) == Ok(false);
            let is_obsolete = !is_active || self.logs.get_cutover(shard).is_sealed(generation);
            let is_expired = || self.environment.get_time() >= deadline && !is_stopped();
            if self.acceptor.seal_requests.finish_if((shard, generation), || is_obsolete || is_expired()) {
                return;
            }
            if (is_stopped() || attesters.iter().filter(|&&server| is_down(server)).count() >= 2)
                && let Err(cause) = self.commit_seal(shard, generation).await
            {
                tracing::debug!(%shard, generation, %cause, "the generation is not sealed yet");
            }
            self.environment.sleep(RETRY_INTERVAL).await;
        }
    }

    async fn commit_seal(&self, shard: ShardId, generation: Generation) -> Result<(), ConsensusError> {
        let group = &self.client.get_group(&self.roster.get_roster(), shard, generation)?;
        let build_query = |action| ShardQuery { required_state: RequiredState::Active, incarnation: None, action };
        let reports = self.client.call_quorum(group, &build_query(ShardAction::StopFastVotes), STEP_TIMEOUT).await?;
        self.attempt_sync(shard, Duration::ZERO, STEP_TIMEOUT).await?;
        // A proposer with an earlier promise could still adopt later votes in its slot, so that is decided now.
        let fill_log = |(log, last_slot): (LogId, Slot)| async move {
            let head_slot = self.logs.get_head_slot(log);
            // No vote follows an undecided slot, so only a faulty sender has closed a later one.
            for slot in head_slot + 1..=last_slot.min(head_slot + 2) {
                self.proposer.fill_slot(log, slot, STEP_TIMEOUT * 2).await?;
            }
            Ok::<_, ConsensusError>(())
        };
        let open_slots = Vec::from_iter(reports.iter().flat_map(|report| &report.value.open_slots).copied());
        stream::iter(open_slots).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_COMPLETIONS, fill_log).await?;
        // The votes for those records will be ignored, so a quorum must have them as heads.
        self.client.call_quorum(group, &build_query(ShardAction::PullHeads), STEP_TIMEOUT * 2).await?;
        let request = self.proposer.build_control_request(LogId::Control(shard));
        let result = self.proposer.commit_with(request, |context| {
            let previous = Cutover::from_head(get_record(&context.head));
            let is_new = !previous.is_sealed(generation);
            is_new.then(|| Draft::Control(Cutover { sealed_count: generation + 1, ..previous }.to_bytes())).ok_or(())
        });
        match result.await {
            Ok(_) | Err(CommitError::Refused(())) => Ok(()),
            Err(CommitError::Consensus(error)) => Err(error),
        }
    }
}
