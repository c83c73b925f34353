//! Waits for a shard's cutover, which its acceptors drive.

use std::time::Duration;

use meshdrive_core::ids::{KeyVersion, ShardId};
use meshdrive_core::record::LogId;

use super::Proposer;
use crate::paxos::ConsensusError;
use crate::paxos::messages::{AwaitCutover, Rejection, require};
use crate::paxos::quorum::{Group, Round};
use crate::paxos::retry::Retry;

impl Proposer {
    /// Completes when no record of `shard` under a key before `key_version` can become decided any more.
    pub async fn drive_cutover(
        &self,
        shard: ShardId,
        key_version: KeyVersion,
        timeout: Duration,
    ) -> Result<(), ConsensusError> {
        let (request, mut retry) = (
            AwaitCutover { key_version, needs_completion: true },
            Retry::new(&self.environment, &self.metrics, timeout),
        );
        while let Err(rejection) = self.request_cutover(shard, request, retry.get_remaining_time()).await {
            retry.wait_after(rejection).await?;
        }
        Ok(())
    }

    /// Sends the acceptors this peer's roster, which makes them drive the cutover, and stores its record.
    pub(crate) async fn request_cutover(
        &self,
        shard: ShardId,
        request: AwaitCutover,
        timeout: Duration,
    ) -> Result<(), Rejection> {
        self.logs.wait_for_epoch(LogId::Control(shard), timeout).await?;
        if shard == ShardId::ROSTER || self.logs.has_cutover(shard, request) {
            return Ok(());
        }
        // The answer rests on certified records only, so one acceptor's is enough.
        let group = Group { quorum_size: 1, ..self.client.get_newest_group(shard)? };
        let send_request = |acceptor| self.client.call_in_batch(&self.cutover_requests, &group, acceptor, request);
        let answers = Round::new(&self.environment, &group, send_request).collect_quorum(timeout).await?;
        for answer in answers {
            let (head, roster) = (answer.value, self.roster.get_roster());
            require!(head.log == LogId::Control(shard), "peer {} sent the head of another log", answer.acceptor);
            head.verify(&roster, &*self.environment.signer).map_err(Rejection::from_transient)?;
            self.logs.store_head(&head, &group)?;
        }
        Ok(())
    }
}
