//! Assembles the certificate of a record from the signed votes in a quorum's answers.
//!
//! For a fast proposal that is the commit. For another peer's record it is the same certificate that its proposer is
//! collecting, so the record is a head like any other.

use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use meshdrive_core::certificate::{CertifiedRecord, SignedVote};

use super::Proposer;
use crate::paxos::messages::{LogView, Rejection, Vote};
use crate::paxos::quorum::Answer;
use crate::paxos::reader::QuorumView;

fn get_signed_vote(view: &LogView) -> Option<(Vote, SignedVote)> {
    view.votes.first().cloned().zip(view.signed_vote.clone())
}

/// A round that owns its request, and so may go on beside the next one.
pub(super) type AnswerStream<'a> = BoxStream<'a, Result<Vec<Answer<LogView>>, Rejection>>;
/// Yields the certificate once enough votes have arrived, or `None` if the round ends without one.
pub(super) type Assembly<'a> = Shared<BoxFuture<'a, Option<Arc<CertifiedRecord>>>>;

impl Proposer {
    /// Begins to certify the slot after the head of `view`, unless no answer has a signed vote for it.
    ///
    /// The first quorum of answers may include an acceptor that has not voted, so it also uses later answers of `round`.
    pub(super) fn begin_assembly<'a>(&'a self, view: &QuorumView, round: AnswerStream<'a>) -> Option<Assembly<'a>> {
        let next_position = (view.log, view.get_head_slot() + 1);
        let is_next = move |(vote, _): &(Vote, SignedVote)| vote.get_position() == next_position;
        let mut votes: Vec<_> =
            view.answers.iter().filter_map(|answer| get_signed_vote(&answer.value)).filter(is_next).collect();
        if votes.is_empty() {
            return None;
        }
        let mut late_answers = round.flat_map(|result| stream::iter(result.unwrap_or_default()));
        let assembly = async move {
            loop {
                if let Some(head) = self.assemble_certificate(&votes) {
                    return self.logs.store_certified_record(&head).ok().map(|()| head);
                }
                if let Some(late) = get_signed_vote(&late_answers.next().await?.value).filter(is_next) {
                    // A request that was sent again has several answers.
                    votes.retain(|(_, signed)| signed.acceptor != late.1.acceptor);
                    votes.push(late);
                }
            }
        };
        Some(assembly.boxed().shared())
    }

    /// Returns the record of the highest ballot in `votes`, if that ballot's votes are a valid certificate.
    fn assemble_certificate(&self, votes: &[(Vote, SignedVote)]) -> Option<Arc<CertifiedRecord>> {
        let (highest @ Vote { ballot, proposal }, _) = votes.iter().max_by_key(|(vote, _)| vote.ballot)?;
        let votes =
            votes.iter().filter(|(vote, _)| vote.is_same_as(highest)).map(|(_, signed)| signed.clone()).collect();
        let record = CertifiedRecord { signed: proposal.record.clone(), ballot: *ballot, votes };
        let roster = self.roster.get_roster();
        let set = roster.get_acceptor_set(roster.get_log_shard(record.log), ballot.generation)?;
        let is_complete = record.votes.len() >= set.get_certificate_size(record.log, *ballot);
        (is_complete && record.verify(&roster, &*self.environment.signer).is_ok()).then(|| Arc::new(record))
    }
}
