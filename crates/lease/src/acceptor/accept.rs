//! The acceptor's side of the second phase: votes.

use std::time::Duration;

use meshdrive_core::certificate::{IncarnationVector, SignedVote, compute_vote_digest};
use meshdrive_core::ids::{PeerId, RecordHash, ShardId, Signature};
use meshdrive_core::record::{LogId, RecordKind};

use crate::Consensus;
use crate::consensus::{get_record, get_slot};
use crate::cutover::{KeyStatus, get_key_status};
use crate::messages::{Accept, Envelope, Outcome, Proposal, Rejection, RequiredState, Vote};
use crate::validation::{require, verify_receipts};

/// The record's predecessor and a cutover.
const MAX_HEADS: usize = 2;
/// The turn of a ballot whose Prepare this acceptor has not answered. Only the certificate is still to come.
const VOTE_TURN_DURATION: Duration = Duration::from_millis(500);

impl Consensus {
    pub(super) async fn handle_accept(&self, sender: PeerId, request: Envelope<Accept>) -> Outcome<Signature> {
        let Accept { vote, heads } = &request.body;
        self.check_log_shard(vote.proposal.record.log, request.shard)?;
        require!(vote.ballot.generation == request.generation, "the ballot belongs to another generation");
        require!(heads.len() <= MAX_HEADS, "the request has {} heads, and the limit is {MAX_HEADS}", heads.len());
        for head in heads {
            self.adopt_head(head.clone(), sender).await?;
        }
        let record_hash = self.verify_proposal(&vote.proposal)?;
        let incarnations = self.cast_vote(&request)?;
        let sync = self.environment.database.sync();
        let digest = compute_vote_digest(self.roster.get_roster().drive_id, record_hash, vote.ballot, &incarnations);
        let signature = self.environment.signer.sign(&digest);
        sync.await?;
        self.metrics.votes.inc();
        let acceptor = self.environment.peer_id;
        self.share_vote(request.shard, vote, SignedVote { acceptor, incarnations: incarnations.clone(), signature });
        Ok((incarnations, signature))
    }

    /// Reports the signature of the synced `vote`, and puts it into later answers. A quorum of those is the
    /// certificate, so neither readers nor the next proposer need to wait for the announcement.
    fn share_vote(&self, shard: ShardId, vote: &Vote, signed: SignedVote) {
        self.report_proposal(&vote.proposal.record, vote.ballot, Some(&signed));
        let (record, (mut state, _)) = (&vote.proposal.record, self.lock_shard(shard));
        // Around other records, the next promise may depend on a lease that only the new head shows.
        if matches!(record.kind, RecordKind::Write { .. }) && record.lease.is_none() {
            state.votes.set_signature(vote, signed);
            state.promises.end_turns_through(record.log, vote.ballot, self.environment.get_time());
        }
    }

    /// Makes the checks that need no lock, because a later head or roster cannot make their result unsafe.
    fn verify_proposal(&self, proposal: &Proposal) -> Result<RecordHash, Rejection> {
        let (record, verifier) = (&proposal.record, &*self.environment.signer);
        let (head, roster) = (self.get_head(record.log), self.roster.get_roster());
        if get_slot(&head) + 1 != record.slot {
            return Err(Rejection::Outdated);
        }
        let record_hash = record.verify(&roster, verifier).map_err(Rejection::from_invalid)?;
        self.check_proposal(proposal, get_record(&head), &roster)?;
        if let Some(file_key) = record.get_file_key() {
            verify_receipts(proposal, file_key, &roster, verifier)?;
        }
        Ok(record_hash)
    }

    /// Writes the vote, without a sync, if the generation, the key version and the ballot allow it.
    fn cast_vote(&self, request: &Envelope<Accept>) -> Result<IncarnationVector, Rejection> {
        let vote = &request.body.vote;
        let record = &vote.proposal.record;
        let mut shard = self.admit_request(request, RequiredState::Active)?;
        let get_control_head = || self.get_head(LogId::Control(request.shard));
        if !matches!(get_key_status(record, &shard.roster, get_control_head), KeyStatus::Current | KeyStatus::Listed) {
            return Err(Rejection::Outdated);
        }
        if !shard.state.votes.has_capacity_for(vote.get_position()) {
            return Err(Rejection::Unavailable(format!("shard {} has too many undecided slots", request.shard)));
        }
        shard.state.promises.promise_ballot(
            record.log,
            vote.ballot,
            VOTE_TURN_DURATION,
            self.environment.get_time(),
        )?;
        self.acceptor.promise_bounds.get_bound(request.shard).raise_counter(vote.ballot.counter);
        shard.state.votes.add_vote(vote.clone(), &self.environment);
        Ok(shard.incarnations)
    }
}
