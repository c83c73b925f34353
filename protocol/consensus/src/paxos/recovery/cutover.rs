//! Drives a shard's cutover. Its acceptors do so by themselves, so a removal finishes even if the admin's peer dies.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::ids::{Generation, KeyVersion, ShardId};
use meshdrive_core::record::LogId;

use super::Recovery;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::cutover::{Cutover, ListedRecord};
use crate::paxos::logs::get_record;
use crate::paxos::messages::{AwaitCutover, RequiredState, ShardAction, ShardQuery};
use crate::paxos::quorum::Group;
use crate::paxos::recovery::MAX_CONCURRENT_COMPLETIONS;
use crate::paxos::{CommitError, ConsensusError, Draft};

/// Each acceptor leaves the one before it this long to finish the cutover. Concurrent drivers are safe.
const DRIVER_STAGGER: Duration = Duration::from_millis(450);
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Recovery {
    /// Completes the cutover to each new key version, as an acceptor of `generation`. It never returns.
    pub(crate) async fn drive_cutovers(&self, shard: ShardId, generation: Generation) {
        loop {
            let key_version = self.roster.get_roster().key_version;
            let driver = async {
                let completion =
                    self.acceptor.wait_for_cutover(shard, AwaitCutover { key_version, needs_completion: true });
                select(pin!(completion), Box::pin(self.repeat_cutover_steps(shard, generation, key_version))).await;
                std::future::pending::<()>().await;
            };
            // A listed slot may be blocked by a vote that needs the next cutover, so that one must not wait for it.
            select(pin!(self.wait_for_key_change(key_version)), pin!(driver)).await;
        }
    }

    async fn wait_for_key_change(&self, key_version: KeyVersion) {
        let mut next_version = 0;
        loop {
            let roster = self.roster.wait_for_version(next_version).await;
            if roster.key_version != key_version {
                return;
            }
            next_version = roster.version + 1;
        }
    }

    async fn repeat_cutover_steps(&self, shard: ShardId, generation: Generation, key_version: KeyVersion) {
        let Ok(group) = self.client.get_group(&self.roster.get_roster(), shard, generation) else { return };
        let index = group.acceptors.iter().position(|&acceptor| acceptor == self.environment.peer_id).unwrap_or(0);
        // The shard number spreads the first drivers over all servers.
        let rank = (index + usize::from(shard.0)) % group.acceptors.len();
        self.environment.sleep(DRIVER_STAGGER * rank as u32).await;
        while self.acceptor.update_generation(shard, generation, |state| state.is_stopped) == Ok(false) {
            if let Err(cause) = self.run_cutover_steps(&group, key_version).await {
                tracing::debug!(%shard, key_version, %cause, "the cutover is not complete yet");
            }
            self.environment.sleep(RETRY_DELAY).await;
        }
    }

    async fn run_cutover_steps(&self, group: &Group, key_version: KeyVersion) -> Result<(), ConsensusError> {
        if self.logs.get_cutover(group.shard).key_version < key_version {
            self.commit_cutover(group, key_version).await?;
        }
        stream::iter(self.logs.get_cutover(group.shard).listed)
            .map(|listed| self.proposer.fill_slot(LogId::File(listed.file_key), listed.slot, STEP_TIMEOUT * 2))
            .buffer_unordered(MAX_CONCURRENT_COMPLETIONS)
            .try_collect()
            .await
    }

    /// Commits the cutovers up to `key_version`, unless another driver's record comes first.
    async fn commit_cutover(&self, group: &Group, key_version: KeyVersion) -> Result<(), ConsensusError> {
        let votes = self.collect_shard(group, Duration::ZERO, STEP_TIMEOUT).await?;
        let previous = self.logs.get_cutover(group.shard);
        let new_versions = previous.key_version..key_version;
        if new_versions.is_empty() {
            return Ok(());
        }
        let voted = votes.iter().filter_map(|vote| ListedRecord::from_record(&vote.proposal.record));
        let added = voted.filter(|listed| new_versions.contains(&listed.key_version));
        let retained = previous.listed.iter().copied().filter(|listed| !self.logs.is_slot_decided(listed));
        let body = Cutover { key_version, listed: retained.chain(added).collect(), ..previous }.to_bytes();

        // A decided record is not listed, so its votes will be ignored. A quorum must have it as a head before that.
        let write_back =
            ShardQuery { required_state: RequiredState::Active, incarnation: None, action: ShardAction::PullHeads };
        self.client.call_quorum(group, &write_back, STEP_TIMEOUT * 2).await?;

        let request = self.proposer.build_control_request(LogId::Control(group.shard));
        let result = self.proposer.commit_with(request, |context| {
            let is_first = Cutover::from_head(get_record(&context.head)) == previous;
            is_first.then(|| Draft::Control(body.clone())).ok_or(())
        });
        match result.await {
            Ok(_) | Err(CommitError::Refused(())) => Ok(()),
            Err(CommitError::Consensus(error)) => Err(error),
        }
    }
}
