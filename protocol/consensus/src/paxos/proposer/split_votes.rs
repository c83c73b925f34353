//! Selects one writer to resolve a slot whose fast votes are split.
//!
//! An acceptor that has voted for another record answers a FastAccept at once, without a promise. So each writer sees the
//! votes after one round trip. The one with the most votes takes a classic ballot, and all others only wait for the slot.
//! This affects only progress: two resolvers compete like any ballots, and without one the wait times out.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::future::{BoxFuture, Shared, pending, select};
use futures::{FutureExt, StreamExt, stream};
use meshdrive_core::ids::{Ballot, PeerId, RequestId, Slot};

use super::Proposer;
use super::assembly::AnswerStream;
use crate::paxos::messages::LogView;
use crate::paxos::quorum::{Answer, Group};

/// Completes if this peer has to resolve a split vote.
pub(super) type Election<'a> = Shared<BoxFuture<'a, ()>>;

/// The ballot, the request ID and the writer of a vote's record.
type Candidate = (Ballot, RequestId, PeerId);

/// The vote in one slot of each acceptor that has answered.
pub(super) struct SlotVotes {
    slot: Slot,
    candidates: BTreeMap<PeerId, Option<Candidate>>,
}

impl SlotVotes {
    pub fn new(slot: Slot, answers: &[Answer<LogView>]) -> Self {
        let mut votes = Self { slot, candidates: BTreeMap::new() };
        answers.iter().for_each(|answer| votes.add_answer(answer));
        votes
    }

    fn add_answer(&mut self, answer: &Answer<LogView>) {
        let vote = answer.value.votes.iter().find(|vote| vote.proposal.record.slot == self.slot);
        let candidate = vote.map(|vote| (vote.ballot, vote.proposal.record.request_id, vote.proposal.record.writer));
        self.candidates.insert(answer.acceptor, candidate);
    }

    /// Returns whether an acceptor has voted for a record of another peer than `writer`.
    pub fn has_rival(&self, writer: PeerId) -> bool {
        self.candidates.values().flatten().any(|candidate| candidate.2 != writer)
    }

    /// Returns the writer with the most votes, or `None` if a classic ballot is resolving the slot already.
    fn select_resolver(&self) -> Option<PeerId> {
        let candidates = || self.candidates.values().flatten();
        let count_votes = |candidate: &Candidate| candidates().filter(|other| *other == candidate).count();
        let leader = candidates().max_by_key(|candidate| (candidate.0, count_votes(candidate), candidate.1))?;
        leader.0.is_fast().then_some(leader.2)
    }
}

impl Proposer {
    /// Adds the later answers of `round` to `votes`, until those select this peer.
    ///
    /// A vote is answered after its sync, and so later than the rivals that see it. Each writer therefore counts its own
    /// for as long as it waits.
    pub(super) fn begin_election<'a>(
        &'a self,
        group: Group,
        mut votes: SlotVotes,
        round: AnswerStream<'a>,
    ) -> Election<'a> {
        let deadline = self.environment.get_time() + group.get_grace_period();
        let mut late_answers =
            round.flat_map(|result| stream::iter(result.unwrap_or_default())).chain(stream::pending());
        let election = async move {
            loop {
                let remaining_time = self.environment.get_remaining_time(deadline);
                let is_awaited =
                    |&acceptor: &PeerId| !votes.candidates.contains_key(&acceptor) && !(self.is_suspect)(acceptor);
                let is_complete = remaining_time.is_zero() || !group.acceptors.iter().any(is_awaited);
                if is_complete && votes.select_resolver() == Some(self.environment.peer_id) {
                    return;
                }
                let expiry = async {
                    if is_complete {
                        pending().await
                    } else {
                        self.environment.sleep(remaining_time).await
                    }
                    None
                };
                if let (Some(answer), _) = select(late_answers.next(), pin!(expiry)).await.factor_first() {
                    votes.add_answer(&answer);
                }
            }
        };
        election.boxed().shared()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_resolver(writers: &[(u8, Ballot)]) -> Option<PeerId> {
        let build_candidate =
            |&(writer, ballot): &(u8, Ballot)| Some((ballot, RequestId([writer; 16]), PeerId(writer.into())));
        let candidates = (0..).map(PeerId).zip(writers.iter().map(build_candidate)).collect();
        SlotVotes { slot: 1, candidates }.select_resolver()
    }

    #[test]
    fn writer_with_most_votes_resolves_unless_a_classic_ballot_has_a_vote() {
        let (fast, classic) = (Ballot::get_fast(1), Ballot { generation: 1, counter: 5, nonce: 0 });
        assert_eq!(select_resolver(&[(1, fast), (9, fast), (1, fast)]), Some(PeerId(1)));
        assert_eq!(select_resolver(&[(1, fast), (9, fast), (3, fast)]), Some(PeerId(9)));
        assert_eq!(select_resolver(&[(1, fast), (1, fast), (3, classic)]), None);
    }
}
