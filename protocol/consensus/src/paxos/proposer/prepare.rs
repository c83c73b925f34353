//! The proposer's side of the first phase: a new ballot, its promises, and the vote that it has to complete.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, stream};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{Ballot, PeerId, RequestId, Slot, Version};
use meshdrive_core::link::LinkClaim;
use meshdrive_core::record::{LogId, Record, RecordKind};
use meshdrive_core::roster::FAST_QUORUM_SIZE;

use super::Proposer;
use super::assembly::{AnswerStream, Assembly};
use super::split_votes::{Election, SlotVotes};
use crate::paxos::LeaseClaim;
use crate::paxos::cutover::{Cutover, KeyStatus, get_key_status};
use crate::paxos::logs::{get_record, get_slot};
use crate::paxos::messages::{
    Abandon, AwaitCutover, FastAccept, LogView, Prepare, Proposal, ReadLog, Rejection, Vote, Witness,
    select_counting_votes,
};
use crate::paxos::quorum::{Answer, Group, Round};
use crate::paxos::reader::QuorumView;
use crate::paxos::retry::Retry;
use crate::paxos::validation::check_proposer_role;

/// Round trips in an exclusive period: the promise, the vote, and a builder that fetches an index page and collects
/// receipts.
const EXCLUSIVE_PERIOD_ROUND_TRIPS: u32 = 6;
/// The time in an exclusive period for disk syncs and scheduling.
const EXCLUSIVE_PERIOD_MARGIN: Duration = Duration::from_millis(300);
/// An exclusive period doubles with each failure up to this many times, in case the builder was too slow for it.
const MAX_EXCLUSIVE_PERIOD_DOUBLINGS: u32 = 4;
/// Smaller differences between the distances of acceptors are within the error of their estimates.
const MIN_ALIGNMENT_DELAY: Duration = Duration::from_millis(10);
/// Scheduling and disk syncs separate the votes of a round by this much, however short the round trip is.
const MIN_VOTE_SPREAD: Duration = Duration::from_millis(10);
/// With a longer queueing delay, this peer's uplink or the acceptors have no capacity for redundant copies of a record.
const MAX_UNCONGESTED_DELAY: Duration = Duration::from_millis(250);

/// Returns how long other proposers wait for the first ballots of one proposer in `group`.
fn compute_exclusive_duration(group: &Group) -> Duration {
    group.round_trip * EXCLUSIVE_PERIOD_ROUND_TRIPS + EXCLUSIVE_PERIOD_MARGIN
}

/// One ballot of this peer. Dropping it before it has a certificate lets the next ballot begin at the acceptors.
pub struct BallotGuard<'a> {
    environment: &'a Environment,
    pub group: Group,
    pub log: LogId,
    pub ballot: Ballot,
    pub is_certified: bool,
}

impl Drop for BallotGuard<'_> {
    fn drop(&mut self) {
        if !self.is_certified {
            let acceptors = self.group.acceptors.iter().copied();
            self.environment.notify(acceptors, &Abandon { log: self.log, ballot: self.ballot });
        }
    }
}

/// A quorum's answers to a Prepare. Proposing consumes it, so one ballot never proposes two records.
pub struct Prepared<'a> {
    pub ballot_guard: BallotGuard<'a>,
    pub view: QuorumView,
    /// Whether the answers are promises, so that the ballot may propose a successor of the head.
    pub is_promised: bool,
    /// Whether the signed votes in the answers have certified the head.
    pub is_assembled: bool,
    /// The assembly of a fast proposal's certificate, if it still waits for votes.
    pub late_assembly: Option<Assembly<'a>>,
    /// Present if a rival's votes have kept a fast proposal from a quorum of promises.
    pub election: Option<Election<'a>>,
    /// The head of the shard's control log before the Prepare was sent.
    pub control_head: Option<Arc<CertifiedRecord>>,
}

impl Prepared<'_> {
    /// Returns whether the promises exclude a later fast certificate in the slot after the head.
    pub fn is_next_slot_closed(&self) -> bool {
        let is_closed = |answer: &Answer<LogView>| answer.value.closed_slot > self.view.get_head_slot();
        !matches!(self.view.log, LogId::File(_)) || self.view.answers.iter().all(is_closed)
    }

    /// Returns `None` unless the answers confirm the links. Otherwise they did so after the returned slot was decided.
    ///
    /// A quorum is still active, so no later generation has been fenced. In this one, a fence misses at most one attester,
    /// unless it rests on a seal. Each quorum then has an acceptor without fast votes.
    pub fn find_attested_slot(&self) -> Option<Slot> {
        let attesting_views = self.view.answers.iter().map(|answer| &answer.value).filter(|view| view.has_attested);
        let head_slots = Vec::from_iter(attesting_views.map(|view| view.head_slot.max(self.view.known_slot)));
        let (quorum_size, answers) = (self.ballot_guard.group.quorum_size, &self.view.answers);
        let may_be_sealed = answers.iter().any(|answer| !answer.value.has_fast_votes);
        let required_count = if may_be_sealed { quorum_size } else { quorum_size.min(2) };
        head_slots.iter().copied().min().filter(|_| head_slots.len() >= required_count)
    }

    /// Returns whether `vote` may have been cast after a seal that the answers do not show.
    ///
    /// A seal decides each slot in which one of a quorum had a vote or a promise when it stopped its fast votes.
    fn may_follow_seal(&self, vote: &Vote) -> bool {
        let has_slot = |view: &LogView| {
            view.votes.iter().any(|own| own.is_same_as(vote))
                || view.has_fast_votes && view.closed_slot >= vote.proposal.record.slot
        };
        vote.ballot.is_fast() && !self.view.answers.iter().all(|answer| has_slot(&answer.value))
    }

    /// Returns whether an answer shows that `vote` can be part of no decision.
    fn is_refuted(&self, vote: &Vote) -> bool {
        let generation = self.ballot_guard.group.generation;
        let mut witnesses = self.view.answers.iter().map(|answer| Witness { generation, votes: &answer.value.votes });
        self.view.log != LogId::Roster && witnesses.any(|witness| witness.refutes_vote(vote))
    }
}

/// What a ballot is for.
pub struct Purpose {
    pub log: LogId,
    pub claim: LeaseClaim,
    pub request_ids: Vec<RequestId>,
    /// See [`Prepare::target_slot`].
    pub target_slot: Option<Slot>,
    /// See [`Prepare::base_version`].
    pub base_version: Option<Version>,
    /// See [`Prepare::needs_exclusive_period`].
    pub needs_exclusive_period: bool,
    /// See [`Prepare::is_forwardable`].
    pub is_forwardable: bool,
    /// The record to propose at the fast ballot in the same request, and its predecessor.
    pub fast_proposal: Option<(Arc<Proposal>, Option<Arc<CertifiedRecord>>)>,
    /// See [`Prepare::links`].
    pub links: Vec<LinkClaim>,
}

impl Purpose {
    /// Returns the purpose of a ballot that looks up no request, and has no target, base or links.
    pub fn new(log: LogId, claim: LeaseClaim) -> Self {
        let (request_ids, target_slot, base_version, fast_proposal, links) = Default::default();
        let (needs_exclusive_period, is_forwardable) = (false, false);
        Self {
            log,
            claim,
            request_ids,
            target_slot,
            base_version,
            needs_exclusive_period,
            is_forwardable,
            fast_proposal,
            links,
        }
    }
}

impl Proposer {
    /// Returns how long to wait for another peer's commit to `log` before competing with it.
    pub fn estimate_commit_timeout(&self, log: LogId) -> Duration {
        self.client.get_log_group(log).map(|group| compute_exclusive_duration(&group)).unwrap_or_default()
    }

    /// Sends a Prepare with a new ballot, and waits for a quorum of answers.
    pub(super) async fn prepare_ballot(&self, purpose: &Purpose, retry: &Retry<'_>) -> Result<Prepared<'_>, Rejection> {
        let Purpose { log, claim, target_slot, base_version, needs_exclusive_period, .. } = *purpose;
        check_proposer_role(&self.roster.get_roster(), self.environment.peer_id, log)?;
        self.logs.wait_for_epoch(log, retry.get_remaining_time()).await?;
        let group = self.client.get_log_group(log)?;
        let known_head = match &purpose.fast_proposal {
            // The head on which it was built may be undone in a later epoch.
            Some((proposal, _)) if self.predates_epoch(&proposal.record, &group) => return Err(Rejection::Outdated),
            Some((_, head)) => head.clone(),
            None => self.logs.get_head_for(log, &group)?,
        };
        let control_head =
            matches!(log, LogId::File(_)).then(|| self.logs.get_head(LogId::Control(group.shard))).flatten();
        known_head.iter().for_each(|head| self.client.ballot_clock.observe_counter(head.ballot.counter));
        // A distant proposer's ballot is old when it arrives. Without a lead, nearer proposers could always preempt it.
        let lead = if retry.failure_count > 1 { group.round_trip * 2 } else { Duration::ZERO };
        let ballot = self.client.generate_ballot(&group, lead);
        let doublings = retry.failure_count.saturating_sub(1).min(MAX_EXCLUSIVE_PERIOD_DOUBLINGS);
        let exclusive_duration = compute_exclusive_duration(&group) * (1 << doublings);
        let read = ReadLog { log, known_slot: get_slot(&known_head), request_ids: purpose.request_ids.clone() };
        let request = Prepare {
            read,
            ballot,
            claim,
            exclusive_duration,
            target_slot,
            base_version,
            needs_exclusive_period,
            is_forwardable: purpose.is_forwardable,
            links: purpose.links.clone(),
        };
        let ballot_guard = BallotGuard { environment: &self.environment, group, log, ballot, is_certified: false };

        let fast_request = purpose.fast_proposal.as_ref().map(|(proposal, head)| FastAccept {
            prepare: request.clone(),
            proposal: proposal.clone(),
            heads: head.iter().cloned().chain(self.get_primary_head(head.as_deref())).collect(),
        });
        let (is_fast, start_time) = (fast_request.is_some(), self.environment.get_time());
        let mut round = self.stream_promises(ballot_guard.group.clone(), request.clone(), fast_request, retry);
        let answers = round.next().await.expect("a round yields its result first")?;
        let mut assembly_timeout = ballot_guard.group.get_grace_period();
        if is_fast {
            // Only a vote is answered without waiting for an exclusive period. That wait says nothing about the
            // acceptors' speed.
            let mut votes = answers.iter().flat_map(|answer| &answer.value.votes);
            let mut round_duration = self.environment.get_time() - start_time;
            if votes.any(|vote| vote.proposal.record.writer != self.environment.peer_id) {
                round_duration = round_duration.min(ballot_guard.group.round_trip);
            } else {
                self.record_round_duration(&ballot_guard.group, start_time);
            }
            // On busy servers the votes are further apart, and needless Accepts would add to the load.
            let queueing_delay = round_duration.saturating_sub(ballot_guard.group.network_round_trip);
            let vote_spread = (2 * queueing_delay).clamp(round_duration / 4, round_duration).max(MIN_VOTE_SPREAD);
            assembly_timeout = ballot_guard.group.fast_quorum_delay + vote_spread;
            let may_vote = |&&acceptor: &&PeerId| {
                !(self.is_suspect)(acceptor) || answers.iter().any(|answer| answer.acceptor == acceptor)
            };
            if ballot_guard.group.acceptors.iter().filter(may_vote).count() < FAST_QUORUM_SIZE {
                assembly_timeout = Duration::ZERO;
            }
        }
        let is_promised = answers.iter().all(|answer| answer.value.is_promised);
        let mut view = self.reader.merge_answers(&ballot_guard.group, log, known_head.clone(), answers)?;
        let slot_votes = target_slot.filter(|&slot| is_fast && !is_promised && view.get_head_slot() < slot);
        let slot_votes = slot_votes.map(|slot| SlotVotes::new(slot, &view.answers));
        let election = slot_votes.filter(|votes| votes.has_rival(self.environment.peer_id)).map(|votes| {
            self.begin_election(
                ballot_guard.group.clone(),
                votes,
                std::mem::replace(&mut round, stream::empty().boxed()),
            )
        });
        let assembly = self.begin_assembly(&view, round);
        let result = self.environment.run_with_timeout(assembly_timeout, OptionFuture::from(assembly.clone())).await;
        let late_assembly = assembly.filter(|_| is_fast && result.is_err());
        let assembled_head = result.ok().flatten().flatten();
        let is_assembled = assembled_head.is_some();
        view.head = assembled_head.or(view.head);
        if let Some(voter) = view.find_dispensable_voter().filter(|_| is_promised && !is_assembled)
            && let Some(answers) = self.collect_promises_without(voter, &ballot_guard.group, &request).await
        {
            view = self.reader.merge_answers(&ballot_guard.group, log, known_head, answers)?;
        }
        if let Some(head) = view.head.as_ref().filter(|_| is_assembled && target_slot.is_some()) {
            // A slot needs completion when its proposer has failed, so nobody else announces the record.
            // Gossip brings a fast commit to the acceptors one hop later, but takes it over a slow uplink only once, and
            // has one message for a whole batch.
            let (topology, mut acceptors) = (self.roster.get_topology(), ballot_guard.group.acceptors.clone());
            let is_slow_site = !topology.is_well_connected(self.environment.peer_id);
            acceptors.retain(|&acceptor| !(is_fast && is_slow_site) || topology.is_local(acceptor));
            acceptors.retain(|_| !(is_fast && head.signed.signature.has_proof()));
            // No reader waits for an intent, and a file set has up to 63.
            let is_congested = self.get_queueing_delay() > MAX_UNCONGESTED_DELAY;
            acceptors.retain(|_| !(is_fast && is_congested && matches!(head.kind, RecordKind::Intent(_))));
            self.announce_record(head, &acceptors).await?;
        }
        // A head from a lower ballot got its votes before the promises, so they report every request up to it.
        if let Some(head) = view.head.as_ref().filter(|head| is_promised && head.ballot > ballot) {
            self.client.ballot_clock.observe_counter(head.ballot.counter);
            return Err(Rejection::Preempted { highest_counter: head.ballot.counter });
        }
        view.roster = self.roster.get_roster();
        // A starting server detects a roster proposal by a promised counter above that of the head.
        let is_tied = is_promised && view.head.as_ref().is_some_and(|head| head.ballot.counter >= ballot.counter);
        if log == LogId::Roster && (view.roster.version != view.get_head_slot() || is_tied) {
            return Err(Rejection::Outdated);
        }
        Ok(Prepared { ballot_guard, view, is_promised, is_assembled, late_assembly, election, control_head })
    }

    /// Returns how much longer than a round trip the recent rounds of this peer have taken.
    pub fn get_queueing_delay(&self) -> Duration {
        self.client.queueing_delay.get_average()
    }

    fn predates_epoch(&self, record: &Record, group: &Group) -> bool {
        self.roster.get_roster().epochs.find_id_at(group.shard, record.roster_version) != group.epoch
    }

    /// Sends `fast_request`, or else `request`. Yields the round's result, and then each later answer.
    fn stream_promises(
        &self,
        group: Group,
        request: Prepare,
        fast_request: Option<FastAccept>,
        retry: &Retry<'_>,
    ) -> AnswerStream<'_> {
        let ((sender, receiver), timeout) = (mpsc::unbounded(), retry.get_remaining_time());
        let run_round = async move {
            let is_preferred = |view: &LogView| {
                let has_fast_vote =
                    view.signed_vote.is_some() && view.votes.first().is_some_and(|vote| vote.ballot.is_fast());
                view.is_promised || has_fast_vote || request.target_slot.is_some_and(|slot| view.head_slot >= slot)
            };
            let request_promise = |acceptor| match &fast_request {
                Some(request) => self.request_fast_vote(&group, acceptor, request).left_future(),
                None => self.request_promise(&group, acceptor, &request).right_future(),
            };
            let mut round = Round::new(&self.environment, &group, request_promise);
            _ = sender.unbounded_send(round.collect_answers(is_preferred, group.quorum_size, timeout).await);
            while let Some(answer) = round.receive_late_answer().await {
                _ = sender.unbounded_send(Ok(vec![answer]));
            }
        };
        stream::select(run_round.into_stream().filter_map(async |()| None), receiver).boxed()
    }

    async fn request_fast_vote(
        &self,
        group: &Group,
        acceptor: PeerId,
        request: &FastAccept,
    ) -> Result<Answer<LogView>, Rejection> {
        let mut answer = self.client.call_acceptor(group, acceptor, request.clone()).await?;
        answer.value.restore_vote(group.generation, &request.proposal);
        Ok(answer)
    }

    /// Returns another quorum's promises for `request`, if the acceptors other than `voter` give them soon.
    async fn collect_promises_without(
        &self,
        voter: PeerId,
        group: &Group,
        request: &Prepare,
    ) -> Option<Vec<Answer<LogView>>> {
        let request_promise = |acceptor| self.client.call_acceptor(group, acceptor, request.clone());
        let mut round = Round::new(&self.environment, group, request_promise).exclude_acceptors(vec![voter]);
        let (is_promised, timeout) = (|view: &LogView| view.is_promised, group.get_grace_period() * 2);
        let answers = round.collect_answers(is_promised, group.quorum_size, timeout).await.ok()?;
        answers.iter().all(|answer| is_promised(&answer.value)).then_some(answers)
    }

    /// Delays `request` to a near acceptor so that it arrives there when it arrives at the quorum, at no cost in time.
    ///
    /// Otherwise that acceptor would promise this ballot before an older one that is still in flight, and then deny the
    /// older one its vote. With 2 acceptors down, every vote is needed.
    async fn request_promise(
        &self,
        group: &Group,
        acceptor: PeerId,
        request: &Prepare,
    ) -> Result<Answer<LogView>, Rejection> {
        let delay = group.network_round_trip.saturating_sub(self.client.estimate_round_trip(acceptor)) / 2;
        if delay >= MIN_ALIGNMENT_DELAY {
            self.environment.sleep(delay).await;
        }
        self.client.call_acceptor(group, acceptor, request.clone()).await
    }

    /// Returns the proposal that the ballot must complete: the usable vote with the highest ballot in the next slot.
    pub(super) async fn select_vote(
        &self,
        prepared: &Prepared<'_>,
        retry: &Retry<'_>,
    ) -> Result<Option<Arc<Proposal>>, Rejection> {
        let next_position = (prepared.ballot_guard.log, prepared.view.get_head_slot() + 1);
        let votes: Vec<&Vote> =
            prepared.view.iterate_undecided_votes().filter(|vote| vote.get_position() == next_position).collect();
        let mut usable_votes = Vec::new();
        let is_excluded = |vote: &Vote| Cutover::from_head(get_record(&prepared.control_head)).excludes_vote(vote);
        for vote in
            select_counting_votes(&votes).into_iter().filter(|vote| !prepared.is_refuted(vote) && !is_excluded(vote))
        {
            let record = &vote.proposal.record;
            match get_key_status(record, &prepared.view.roster, || prepared.control_head.clone()) {
                KeyStatus::Current | KeyStatus::Listed => {
                    if self.decide_prerequisites(record, retry.get_remaining_time()).await? {
                        usable_votes.push(vote);
                    }
                }
                KeyStatus::Unlisted => {}
                KeyStatus::AwaitingCutover => {
                    // An unlisted record may be decided. Only promises given after the cutover are sure to show that.
                    let request = AwaitCutover { key_version: record.key_version + 1, needs_completion: false };
                    self.request_cutover(prepared.ballot_guard.group.shard, request, retry.get_remaining_time())
                        .await?;
                    return Err(Rejection::Outdated);
                }
            }
        }
        let Some(vote) = usable_votes.into_iter().max_by_key(|vote| vote.ballot) else { return Ok(None) };
        if prepared.may_follow_seal(vote) {
            let log = LogId::Control(prepared.ballot_guard.group.shard);
            let mut retry = Retry::new(&self.environment, &self.metrics, retry.get_remaining_time());
            let view = self.reader.read_quorum(log, Vec::new(), &mut retry).await?;
            // Only promises given after the seal are sure to show a record that the votes have decided.
            if Cutover::from_head(get_record(&view.head)).excludes_vote(vote) {
                return Err(Rejection::Outdated);
            }
        }
        Ok(Some(vote.proposal.clone()))
    }
}
