//! The acceptor's side of the second phase: votes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use meshdrive_core::certificate::{CertifiedRecord, IncarnationVector, SignedVote, compute_vote_digest};
use meshdrive_core::content::{ContentSource, HoldError};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{PeerId, RecordHash, ShardId, Signature};
use meshdrive_core::record::{LogId, Record, RecordKind};

use super::Acceptor;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::cutover::{KeyStatus, get_key_status};
use crate::paxos::logs::{get_record, get_slot};
use crate::paxos::messages::{Accept, Envelope, Outcome, Proposal, Rejection, RequiredState, Vote, require};
use crate::paxos::retry::Retry;
use crate::paxos::validation::{check_proposal, verify_receipts, verify_witness};

/// The record's predecessor, the head of that intent's primary log, and a cutover.
const MAX_HEADS: usize = 3;
/// The exclusive period of a ballot whose Prepare this acceptor has not answered. Only the certificate is still to
/// come.
const VOTE_EXCLUSIVE_DURATION: Duration = Duration::from_millis(500);
/// The longest wait of a vote for those of the other records in its writer's batch.
const MAX_VOTE_DELAY: Duration = Duration::from_millis(20);

impl Acceptor {
    pub(super) async fn handle_accept(&self, sender: PeerId, request: Envelope<Accept>) -> Outcome<Signature> {
        let Accept { vote, heads } = &request.body;
        self.check_ballot(sender, &request, vote.proposal.record.log, vote.ballot)?;
        self.adopt_heads(heads, sender).await?;
        let record_hash = self.verify_proposal(&vote.proposal, sender).await?;
        self.hold_content(&vote.proposal.record, ContentSource::Holders).await.map_err(Rejection::from_transient)?;
        let incarnations = self.cast_vote(&request)?;
        let signed = self.sync_and_sign_vote(record_hash, vote, incarnations).await?;
        self.metrics.votes.inc();
        self.share_vote(request.shard, vote, signed.clone());
        Ok((signed.incarnations, signed.signature))
    }

    pub(super) async fn adopt_heads(&self, heads: &[Arc<CertifiedRecord>], sender: PeerId) -> Result<(), Rejection> {
        require!(heads.len() <= MAX_HEADS, "the request has {} heads, and the limit is {MAX_HEADS}", heads.len());
        for head in heads {
            self.logs.adopt_head(head.clone(), sender).await?;
        }
        Ok(())
    }

    /// Stores the new content of `record` for which a vote is the receipt.
    ///
    /// It cannot fail if this acceptor has voted for `record` before, so content that was lost since blocks no slot.
    pub async fn hold_content(&self, record: &Record, source: ContentSource) -> Result<(), HoldError> {
        let Some(file_key) = record.get_file_key() else { return Ok(()) };
        for content in record.list_new_entries().into_iter().flat_map(|entry| &entry.content) {
            if content.is_held_by_voters() {
                let result = self.holder.hold_content(file_key, content, record.writer, source).await;
                self.has_failed_hold.store(matches!(result, Err(HoldError::Failed(_))), Ordering::Relaxed);
                result.or_else(|error| self.has_voted_for(record).then_some(()).ok_or(error))?;
            }
        }
        Ok(())
    }

    fn has_voted_for(&self, record: &Record) -> bool {
        let (state, _) = self.lock_shard(self.roster.get_roster().get_log_shard(record.log));
        state.votes.get_vote((record.log, record.slot)).is_some_and(|vote| *vote.proposal.record == *record)
    }

    /// Syncs the written `vote`, and signs it together with the other votes of that sync.
    pub(super) async fn sync_and_sign_vote(
        &self,
        record_hash: RecordHash,
        vote: &Vote,
        incarnations: IncarnationVector,
    ) -> Result<SignedVote, Rejection> {
        let roster = self.roster.get_roster();
        let digest = compute_vote_digest(&roster, &vote.proposal.record, record_hash, vote.ballot, &incarnations);
        let (environment, database) = (&self.environment, self.environment.database.clone());
        let sync = match vote.ballot.is_fast() && vote.proposal.record.signature.has_proof() {
            true => self.vote_window.join_batch(environment, (), MAX_VOTE_DELAY, move |_| database.sync()),
            false => database.sync().shared(),
        };
        let signature = self.vote_signer.sign_when_ready(environment, digest, sync).await?;
        Ok(SignedVote { acceptor: environment.peer_id, incarnations, signature })
    }

    /// Reports the signature of the synced `vote`, and puts it into later answers. A quorum of those is the
    /// certificate, so neither readers nor the next proposer need to wait for the announcement.
    fn share_vote(&self, shard: ShardId, vote: &Vote, signed: SignedVote) {
        self.events.report_proposal(&vote.proposal.record, vote.ballot, Some(&signed));
        let (record, (mut state, _)) = (&vote.proposal.record, self.lock_shard(shard));
        // Only a write without a lease shares its vote. Any other record may grant, keep or end a lease, and this
        // acceptor learns that from the certified head. Example: slot 5 grants a lease. A promise for slot 6 that is
        // given before the head of slot 5 arrives would not report that lease.
        if matches!(record.kind, RecordKind::Write { .. }) && record.lease.is_none() {
            state.votes.set_signature(vote, signed);
            state.promises.end_exclusive_periods_through(record.log, vote.ballot, self.environment.get_time());
        }
    }

    /// Makes the checks that need no lock, because a later head or roster cannot make their result unsafe.
    pub(super) async fn verify_proposal(&self, proposal: &Proposal, sender: PeerId) -> Result<RecordHash, Rejection> {
        let (record, verifier) = (&proposal.record, &*self.environment.signer);
        let (head, roster) = (self.logs.get_head(record.log), self.roster.get_roster());
        if get_slot(&head) + 1 != record.slot {
            return Err(Rejection::Outdated);
        }
        let record_hash = record.verify(&roster, verifier).map_err(Rejection::from_invalid)?;
        let base = self.find_base(get_record(&head)).await?;
        check_proposal(&self.roster, proposal, get_record(&head), base, &roster)?;
        if let Some(file_key) = record.get_file_key() {
            match record.expiry.filter(|_| record.expiry != head.as_ref().and_then(|head| head.expiry)) {
                Some(expiry) => verify_witness(proposal, file_key, expiry, &roster, verifier)?,
                None => verify_receipts(proposal, file_key, sender, &roster, verifier)?,
            }
        }
        Ok(record_hash)
    }

    /// Returns the version that `head` leaves. The proposer is not trusted with the outcome of an intent, since a wrong
    /// one would undo a part of a committed transaction.
    async fn find_base<'a>(&self, head: Option<&'a Record>) -> Result<Option<&'a Entry>, Rejection> {
        let entry = head.and_then(|head| head.entry.as_ref());
        if let Some(&RecordKind::Guard(primary, slot)) = head.map(|head| &head.kind) {
            Box::pin(self.check_guard_ended(primary, slot)).await?;
        }
        let Some(intent) = head.and_then(Record::get_intent) else { return Ok(entry) };
        let mut retry = Retry::new(&self.environment, &self.metrics, STEP_TIMEOUT);
        let is_committed = match Box::pin(self.reader.read_outcome(intent, &mut retry)).await {
            // Had the transaction committed, the next slot would be decided, and this vote could not change it.
            Err(Rejection::Collected) => Some(false),
            result => result?,
        };
        let is_committed =
            is_committed.ok_or_else(|| Rejection::from_transient("the intent at its head is unsettled"))?;
        Ok(if is_committed { Some(&intent.entry) } else { entry })
    }

    /// Writes the vote, without a sync, if the generation, the key version and the ballot allow it.
    fn cast_vote(&self, request: &Envelope<Accept>) -> Result<IncarnationVector, Rejection> {
        let vote = &request.body.vote;
        let record = &vote.proposal.record;
        let mut shard = self.admit_request(request, RequiredState::Active)?;
        let get_control_head = || self.logs.get_head(LogId::Control(request.shard));
        if !matches!(get_key_status(record, &shard.roster, get_control_head), KeyStatus::Current | KeyStatus::Listed) {
            return Err(Rejection::Outdated);
        }
        if !shard.state.votes.has_capacity_for(vote.get_position()) {
            return Err(Rejection::Unavailable(format!("shard {} has too many undecided slots", request.shard)));
        }
        let earlier = shard.state.votes.get_vote(vote.get_position()).filter(|earlier| earlier.ballot == vote.ballot);
        require!(earlier.is_none_or(|earlier| earlier.is_same_as(vote)), "the ballot has proposed another record");
        shard.state.promises.promise_ballot(
            record.log,
            vote.ballot,
            VOTE_EXCLUSIVE_DURATION,
            self.environment.get_time(),
        )?;
        self.promise_bounds.get_bound(request.shard).raise_counter(vote.ballot.counter);
        shard.state.votes.add_vote(vote.clone(), &self.environment);
        Ok(shard.incarnations)
    }
}
