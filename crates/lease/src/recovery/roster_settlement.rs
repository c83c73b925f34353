//! Delays readiness while an undecided replacement of acceptors may lack a server's current boot ID.
//!
//! That server needs a catch-up in the new generation. A starting server settles the roster changes that were prepared
//! before its start. A server that was only unreachable cannot know of the replacement, so its proposer is not ready.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::record::LogId;

use super::catch_up::RETRY_DELAY;
use crate::consensus::STEP_TIMEOUT;
use crate::messages::{LogView, ReadLog, Rejection};
use crate::{Consensus, ConsensusError};

/// Keeps the roster's shard in [`Consensus::list_catching_up_shards`] until it is dropped.
#[must_use]
pub struct ReadinessSuspension {
    _marker: Arc<()>,
}

impl Consensus {
    /// Makes this server report that it is not ready. It still votes, reads and saves.
    pub fn suspend_readiness(&self) -> ReadinessSuspension {
        ReadinessSuspension { _marker: self.acceptor.suspension_marker.clone() }
    }

    pub(crate) fn is_roster_settled(&self) -> bool {
        self.acceptor.is_roster_settled.load(Ordering::Acquire)
            && Arc::strong_count(&self.acceptor.suspension_marker) == 1
    }

    /// Returns when every roster record that this peer lacks is built, if at all, after this peer's start.
    pub(super) async fn settle_roster(self: Arc<Self>) {
        while let Err(cause) = self.attempt_settlement().await {
            tracing::debug!(%cause, "the roster is not settled yet");
            self.environment.sleep(RETRY_DELAY).await;
        }
        self.acceptor.is_roster_settled.store(true, Ordering::Release);
    }

    async fn attempt_settlement(&self) -> Result<(), ConsensusError> {
        if !self.may_have_successor(&self.roster.get_head()).await? {
            return Ok(());
        }
        // No slot after this read's head was decided before the start, so only the first can have an earlier proposal.
        self.read_latest(LogId::Roster, STEP_TIMEOUT).await?;
        let head = self.roster.get_head();
        if self.may_have_successor(&head).await? {
            // All servers that start together fill the same slot.
            self.fill_slot(LogId::Roster, head.slot + 1, STEP_TIMEOUT * 2).await?;
        }
        Ok(())
    }

    /// Returns whether a proposer may have a quorum of promises for the slot after `head`.
    ///
    /// Votes would not show that: its Accept may be in flight, or have reached only an unreachable acceptor.
    async fn may_have_successor(&self, head: &CertifiedRecord) -> Result<bool, Rejection> {
        let group = self.get_log_group(LogId::Roster)?;
        let request = ReadLog { log: LogId::Roster, known_slot: head.slot, request_ids: Vec::new() };
        let is_idle = |view: &LogView| view.highest_counter <= head.ballot.counter;
        let answers =
            self.begin_round(&group, &request).collect_answers(is_idle, group.quorum_size, STEP_TIMEOUT).await?;
        Ok(!answers.iter().all(|answer| is_idle(&answer.value)))
    }
}
