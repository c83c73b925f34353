//! The acceptor's side of a transaction whose primary record is proposed together with its intents and guards.
//!
//! A fast vote for the primary follows the same acceptor's fast votes for its prerequisites. So the 4 votes that decide
//! the primary imply 4 that decide each prerequisite.

use std::time::Duration;

use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{FileKey, ShardId, Slot};
use meshdrive_core::record::{LogId, Prerequisite, Record, RecordKind};

use super::Acceptor;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::messages::{Rejection, Vote};
use crate::paxos::retry::Retry;

/// How long a fast vote waits for its prerequisites, whose content may be in transit. The commit is then classic.
const PREREQUISITE_TIMEOUT: Duration = Duration::from_secs(2);

impl Acceptor {
    /// Returns whether this acceptor has each prerequisite of `vote` as its head, or has voted for it at the same ballot.
    pub(super) async fn wait_for_prerequisites(&self, shard: ShardId, vote: &Vote) -> bool {
        let primary = &vote.proposal.record;
        for &Prerequisite { file_key, slot, .. } in &primary.prerequisites {
            let find_result = || {
                let (log, (state, _)) = (LogId::File(file_key), self.lock_shard(shard));
                if let Some(head) = self.logs.get_head(log).filter(|head| head.slot >= slot) {
                    return Some(head.is_prerequisite_of(primary));
                }
                let own_vote = state.votes.get_vote((log, slot))?;
                (own_vote.ballot == vote.ballot && own_vote.proposal.record.is_prerequisite_of(primary)).then_some(true)
            };
            let result = wait_until(&self.get_shard(shard).head_changes, find_result);
            if !self.environment.run_with_timeout(PREREQUISITE_TIMEOUT, result).await.unwrap_or(false) {
                return false;
            }
        }
        true
    }

    /// Wakes the votes that wait for `record`, for which this acceptor has written a fast vote.
    pub(super) fn notify_primary(&self, shard: ShardId, record: &Record) {
        if matches!(record.kind, RecordKind::Intent(_) | RecordKind::Guard(..)) {
            self.get_shard(shard).head_changes.notify(usize::MAX);
        }
    }

    /// Fails unless the slot that a guard names is decided. This acceptor then has a head at or after it.
    pub(super) async fn check_guard_ended(&self, primary: FileKey, slot: Slot) -> Result<(), Rejection> {
        let mut retry = Retry::new(&self.environment, &self.metrics, STEP_TIMEOUT);
        match self.reader.is_slot_open(LogId::File(primary), slot, &mut retry).await? {
            true => Err(Rejection::from_transient("the slot that the guard at its head names is undecided")),
            false => Ok(()),
        }
    }
}
