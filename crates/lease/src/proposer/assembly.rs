//! Assembles the certificate of another peer's record from the signed votes in a quorum's answers.
//!
//! It is the same certificate that the record's proposer is collecting, so the record is a head like any other.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::{CertifiedRecord, SignedVote};

use super::view::QuorumView;
use crate::Consensus;
use crate::messages::{LogView, Vote};
use crate::quorum::Round;

fn get_signed_vote(view: &LogView) -> Option<(Vote, SignedVote)> {
    view.votes.first().cloned().zip(view.signed_vote.clone())
}

impl Consensus {
    /// Advances the head of `view` if signed votes certify the next slot, and returns whether they do.
    ///
    /// The first quorum of answers may include an acceptor that has not voted, so it waits up to `timeout` for others.
    pub(super) async fn assemble_next_head(
        &self,
        view: &mut QuorumView,
        round: &mut Round<'_, LogView>,
        timeout: Duration,
    ) -> bool {
        let next_position = (view.log, view.get_head_slot() + 1);
        let is_next = |(vote, _): &(Vote, SignedVote)| vote.get_position() == next_position;
        let mut votes: Vec<_> =
            view.answers.iter().filter_map(|answer| get_signed_vote(&answer.value)).filter(is_next).collect();
        if votes.is_empty() {
            return false;
        }
        let assembly = async {
            loop {
                if let Some(head) = self.assemble_certificate(&votes) {
                    return Some(head);
                }
                votes.extend(get_signed_vote(&round.receive_late_answer().await?.value).filter(is_next));
            }
        };
        let Ok(Some(head)) = self.environment.run_with_timeout(timeout, assembly).await else { return false };
        self.heads.add_verified_record(head.clone());
        view.head = Some(head);
        true
    }

    /// Returns the record of the highest ballot in `votes`, if that ballot's votes are a valid certificate.
    fn assemble_certificate(&self, votes: &[(Vote, SignedVote)]) -> Option<Arc<CertifiedRecord>> {
        let (Vote { ballot, proposal }, _) = votes.iter().max_by_key(|(vote, _)| vote.ballot)?;
        let votes = votes.iter().filter(|(vote, _)| vote.ballot == *ballot).map(|(_, signed)| signed.clone()).collect();
        let record = CertifiedRecord { signed: proposal.record.clone(), ballot: *ballot, votes };
        record.verify(&self.roster.get_roster(), &*self.environment.signer).is_ok().then(|| Arc::new(record))
    }
}
