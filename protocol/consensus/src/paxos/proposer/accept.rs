//! The proposer's side of the second phase: votes and the certificate.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join;
use futures::{StreamExt, stream};
use meshdrive_core::certificate::{CertifiedRecord, SignedVote, compute_vote_digest};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{PeerId, RecordHash, Signature};
use meshdrive_core::record::LogId;

use super::Proposer;
use super::prepare::Prepared;
use crate::paxos::messages::{Accept, Decided, Proposal, Rejection, Vote};
use crate::paxos::quorum::{Answer, Group, Round};
use crate::paxos::retry::Retry;

/// With commits to this many logs in progress, a peer favours throughput: it asks only for the votes that it needs, and
/// a voter that fails between the two phases costs one resend interval.
const BUSY_LOG_COUNT: usize = 8;

/// A record that this peer has certified.
pub struct Decision {
    pub head: Arc<CertifiedRecord>,
    /// The peers that are known to have synced it.
    pub replicas: BTreeSet<PeerId>,
}

/// What a proposer waits for after it has the certificate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// Nothing.
    Quorum,
    /// The copies that a save needs, for as long as the deadline allows.
    Replicas,
}

impl Proposer {
    /// Proposes `proposal` at the promised ballot of `prepared`, and stores and announces the certified record.
    pub(super) async fn propose_record(
        &self,
        mut prepared: Prepared<'_>,
        proposal: Arc<Proposal>,
        durability: Durability,
        retry: &Retry<'_>,
    ) -> Result<Decision, Rejection> {
        assert!(prepared.is_promised, "a ballot proposes only after a quorum of promises");
        if !prepared.is_next_slot_closed() {
            return Err(Rejection::Outdated);
        }
        let (ballot, group) = (prepared.ballot_guard.ballot, &prepared.ballot_guard.group);
        let record_hash = proposal.record.compute_hash();
        let request_vote = |acceptor| self.request_vote(&prepared, &proposal, record_hash, acceptor);
        let mut round =
            Round::new(&self.environment, group, request_vote).defer_acceptors(self.list_spare_acceptors(&prepared));
        let start_time = self.environment.get_time();
        // The first poll sends the Accepts, which go before the report.
        let report = async { self.events.report_proposal(&proposal.record, ballot, None) };
        let (answers, ()) = join(round.collect_quorum(retry.get_remaining_time()), report).await;
        self.record_round_duration(group, start_time);
        let answers = answers?;
        let votes = answers.into_iter().map(|Answer { acceptor, incarnations, value, .. }| SignedVote {
            acceptor,
            incarnations,
            signature: value,
        });
        let head = Arc::new(CertifiedRecord { signed: proposal.record.clone(), ballot, votes: votes.collect() });
        self.metrics.certified_records.inc();
        self.announce_record(&head, &group.acceptors).await?;

        let mut replicas = self.list_other_voters(&head);
        if durability == Durability::Replicas {
            let late_voters = stream::unfold(&mut round, |round| async move {
                Some((round.receive_late_answer().await?.acceptor, round))
            });
            self.add_replicas(
                &head,
                &mut replicas,
                late_voters.chain(stream::pending()).boxed(),
                retry.get_remaining_time(),
            )
            .await;
        }
        drop(round);
        // After a contention an acceptor may have had the record already, and then no new head ends this exclusive
        // period there.
        prepared.ballot_guard.is_certified = retry.failure_count == 0;
        Ok(Decision { head, replicas })
    }

    pub(super) fn list_other_voters(&self, head: &CertifiedRecord) -> BTreeSet<PeerId> {
        head.votes.iter().map(|vote| vote.acceptor).filter(|&voter| voter != self.environment.peer_id).collect()
    }

    /// Measures how much longer than a round trip the votes that were requested at `start_time` have taken.
    pub(super) fn record_round_duration(&self, group: &Group, start_time: MonotonicTime) {
        let queueing_delay = self.environment.get_time().saturating_sub(start_time + group.network_round_trip);
        self.client.queueing_delay.add_sample(queueing_delay);
        self.save_window.add_sample(queueing_delay);
        let round_duration = self.environment.get_time().saturating_sub(start_time);
        self.write_admission.record_round(&group.acceptors, group.quorum_size, round_duration, queueing_delay);
        self.silent_shards.record_answer(group.shard, self.environment.get_time());
    }

    /// Returns whether this peer has so many commits in progress that throughput matters more than latency.
    pub fn is_busy(&self) -> bool {
        self.commit_locks.count_busy_logs() >= BUSY_LOG_COUNT
    }

    /// Returns the acceptors that a busy peer does not ask for votes at first. Those that have just promised are alive.
    fn list_spare_acceptors(&self, prepared: &Prepared) -> Vec<PeerId> {
        if !self.is_busy() {
            return Vec::new();
        }
        let has_promised = |peer: &PeerId| prepared.view.answers.iter().any(|answer| answer.acceptor == *peer);
        let others = prepared.ballot_guard.group.acceptors.iter().copied().filter(|peer| !has_promised(peer));
        // This peer's own vote is not one of the replicas that a save needs.
        others.skip(has_promised(&self.environment.peer_id).into()).collect()
    }

    async fn request_vote(
        &self,
        prepared: &Prepared<'_>,
        proposal: &Arc<Proposal>,
        record_hash: RecordHash,
        acceptor: PeerId,
    ) -> Result<Answer<Signature>, Rejection> {
        let Prepared { ballot_guard, view, control_head, .. } = prepared;
        let roster = &view.roster;
        let head_slot =
            view.answers.iter().find(|answer| answer.acceptor == acceptor).map(|answer| answer.value.head_slot);
        // The roster version of the request stands in for the head of the roster log.
        let head = view.head.iter().filter(|head| head_slot != Some(head.slot) && ballot_guard.log != LogId::Roster);
        let cutover = control_head.iter().filter(|_| proposal.record.key_version < roster.key_version);
        let request = Accept {
            vote: Vote { ballot: ballot_guard.ballot, proposal: proposal.clone() },
            heads: head.chain(cutover).cloned().chain(self.get_primary_head(view.head.as_deref())).collect(),
        };
        let answer = self.client.call_acceptor(&ballot_guard.group, acceptor, request).await?;
        // The record of another proposer may name a later roster than that of `view`.
        let (roster, ballot) = (self.roster.get_roster(), ballot_guard.ballot);
        let digest = compute_vote_digest(&roster, &proposal.record, record_hash, ballot, &answer.incarnations);
        let is_valid = acceptor == self.environment.peer_id
            || roster
                .get_peer(acceptor)
                .is_some_and(|peer| self.environment.signer.verify(&peer.public_key, &digest, &answer.value));
        if is_valid { Ok(answer) } else { Err(Rejection::from_transient("the signature of its vote is invalid")) }
    }

    pub(super) async fn announce_record(
        &self,
        record: &Arc<CertifiedRecord>,
        acceptors: &[PeerId],
    ) -> Result<(), Rejection> {
        let peer_id = self.environment.peer_id;
        self.environment.notify(acceptors.iter().copied().filter(|&peer| peer != peer_id), &Decided(record.clone()));
        if record.log == LogId::Roster {
            return self.logs.adopt_head(record.clone(), peer_id).await;
        }
        self.logs.store_certified_record(record)?;
        self.events.report_certificate(record);
        Ok(())
    }
}
