//! Delays readiness while an undecided replacement of acceptors may lack a server's current boot ID.
//!
//! That server needs a catch-up in the new generation. A starting server finalizes the roster changes that were
//! prepared before its start. A server that was only unreachable cannot know of the replacement, so its proposer is not
//! ready.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::ShardId;
use meshdrive_core::record::LogId;

use super::Recovery;
use super::catch_up::RETRY_DELAY;
use crate::paxos::ConsensusError;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::messages::{LogView, ReadLog, Rejection};

/// Keeps the roster's shard in [`Recovery::list_catching_up_shards`] until it is dropped.
#[must_use]
pub struct ReadinessSuspension {
    _marker: Arc<()>,
}

impl Recovery {
    /// Returns whether this peer is an acceptor of the newest generation of `shard` that may not vote yet.
    pub fn is_catching_up(&self, shard: ShardId) -> bool {
        self.acceptor.is_catching_up(shard)
    }

    /// Returns the shards for which this acceptor is catching up, and the roster's until a server has finalized it.
    pub fn list_catching_up_shards(&self) -> Vec<ShardId> {
        let is_settled = self.is_roster_finalized() || !self.is_server(&self.roster.get_roster());
        let is_pending =
            |&shard: &ShardId| self.acceptor.is_catching_up(shard) || (shard == ShardId::ROSTER && !is_settled);
        self.roster.get_roster().iterate_shards().map(|(shard, _)| shard).filter(is_pending).collect()
    }

    /// Makes this server report that it is not ready. It still votes, reads and saves.
    pub fn suspend_readiness(&self) -> ReadinessSuspension {
        ReadinessSuspension { _marker: self.suspension_marker.clone() }
    }

    pub(crate) fn is_roster_finalized(&self) -> bool {
        self.is_roster_finalized.load(Ordering::Acquire) && Arc::strong_count(&self.suspension_marker) == 1
    }

    /// Returns when every roster record that this peer lacks is built, if at all, after this peer's start.
    pub(super) async fn finalize_roster(self: Arc<Self>) {
        while let Err(cause) = self.attempt_finalization().await {
            tracing::debug!(%cause, "the roster is not settled yet");
            self.environment.sleep(RETRY_DELAY).await;
        }
        self.is_roster_finalized.store(true, Ordering::Release);
    }

    async fn attempt_finalization(&self) -> Result<(), ConsensusError> {
        if !self.may_have_successor(&self.roster.get_head()).await? {
            return Ok(());
        }
        // No slot after this read's head was decided before the start, so only the first can have an earlier proposal.
        self.reader.read_latest(LogId::Roster, STEP_TIMEOUT).await?;
        let head = self.roster.get_head();
        if self.may_have_successor(&head).await? {
            // All servers that start together fill the same slot.
            self.proposer.fill_slot(LogId::Roster, head.slot + 1, STEP_TIMEOUT * 2).await?;
        }
        Ok(())
    }

    /// Returns whether a proposer may have a quorum of promises for the slot after `head`.
    ///
    /// Votes would not show that: its Accept may be in flight, or have reached only an unreachable acceptor.
    async fn may_have_successor(&self, head: &CertifiedRecord) -> Result<bool, Rejection> {
        let group = self.client.get_log_group(LogId::Roster)?;
        let request = ReadLog { log: LogId::Roster, known_slot: head.slot, request_ids: Vec::new() };
        let is_idle = |view: &LogView| view.highest_counter <= head.ballot.counter;
        let answers =
            self.client.begin_round(&group, &request).collect_answers(is_idle, group.quorum_size, STEP_TIMEOUT).await?;
        Ok(!answers.iter().all(|answer| is_idle(&answer.value)))
    }
}
