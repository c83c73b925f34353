//! A server's rounds for its roster lease.
//!
//! Every quorum has a voter of each decided roster record. So a quorum without a vote for a rotation shows the newest
//! key version that was decided when the round began.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::record::LogId;
use meshdrive_roster::RosterChange;

use super::Recovery;
use super::catch_up::RETRY_DELAY;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::messages::{LogView, ReadLog, Rejection, Vote};
use crate::paxos::roster_lease::LEASE_DURATION;

/// The time between the starts of two successful rounds.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);

/// A change that this release cannot decode may be a rotation too.
fn may_rotate_key(vote: &Vote) -> bool {
    let change = RosterChange::from_record(&vote.proposal.record);
    change.map_or(true, |change| change.is_some_and(|change| change.may_raise_key_version()))
}

impl Recovery {
    pub(super) async fn maintain_roster_lease(self: Arc<Self>) {
        loop {
            let next_time = self.environment.get_time() + ROUND_INTERVAL;
            if let Err(cause) = self.confirm_key_version().await {
                tracing::debug!(%cause, "cannot extend the roster lease");
                self.environment.sleep(RETRY_DELAY).await;
                continue;
            }
            let rotation = async {
                let mut roster = self.roster.get_roster();
                while self.proposer.roster_lease.get_key_version().is_none_or(|leased| leased == roster.key_version) {
                    roster = self.roster.wait_for_version(roster.version + 1).await;
                }
            };
            _ = self.environment.run_with_timeout(self.environment.get_remaining_time(next_time), rotation).await;
        }
    }

    async fn confirm_key_version(&self) -> Result<(), Rejection> {
        let lease = &self.proposer.roster_lease;
        let start = lease.read_clocks();
        let group = self.client.get_log_group(LogId::Roster)?;
        let request = ReadLog { log: LogId::Roster, known_slot: 0, request_ids: Vec::new() };
        let is_confirming = |view: &LogView| !view.votes.iter().any(may_rotate_key);
        let mut round = self.client.begin_round(&group, &request);
        let answers = round.collect_answers(is_confirming, group.quorum_size, STEP_TIMEOUT).await?;
        answers.iter().all(|answer| is_confirming(&answer.value)).then_some(()).ok_or(Rejection::Outdated)?;
        // Each answer has brought its acceptor's roster.
        lease.extend_lease(self.roster.get_roster().key_version, start, LEASE_DURATION);
        Ok(())
    }
}
