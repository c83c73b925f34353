//! Asks a shard's acceptors and counts their answers. Every quorum of the protocol is counted here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use meshdrive_core::certificate::{Incarnation, IncarnationVector};
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::{Generation, PeerId, ShardId};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;

use crate::Consensus;
use crate::batcher::RequestBatcher;
use crate::consensus::STEP_TIMEOUT;
use crate::messages::{AcceptorRequest, Envelope, Rejection, Response};

/// The longest round. A round must end, because it may retain an incarnation that no acceptor has any longer.
pub const MAX_ROUND_DURATION: Duration = Duration::from_secs(30);
/// Assumed for a peer to which the transport has no estimate.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Added to three round trips before a request is sent again. It covers a slow disk sync.
const RESEND_MARGIN: Duration = Duration::from_millis(250);
/// A slow round is still resent within the longest time for which an acceptor keeps a ballot in its queue.
const MAX_FIRST_RESEND_INTERVAL: Duration = Duration::from_secs(4);
/// A shorter resend interval doubles up to this value, which bounds the delay after a partition heals.
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// The part of a grace period that covers scheduling delays.
const GRACE_MARGIN: Duration = Duration::from_millis(20);

/// The acceptors of one generation of one shard, as seen from this peer.
#[derive(Clone)]
pub struct Group {
    pub shard: ShardId,
    pub generation: Generation,
    pub acceptors: Vec<PeerId>,
    pub quorum_size: usize,
    /// The network's round-trip time to the nearest quorum.
    pub network_round_trip: Duration,
    /// The expected duration of a round, queueing included.
    pub round_trip: Duration,
}

impl Group {
    /// Returns how long a round that could end waits for a better result.
    pub fn get_grace_period(&self) -> Duration {
        self.round_trip + GRACE_MARGIN
    }
}

/// One acceptor's answer.
pub struct Answer<T> {
    pub acceptor: PeerId,
    pub incarnations: IncarnationVector,
    /// The acceptor's own entry of `incarnations`.
    pub incarnation: Incarnation,
    pub value: T,
}

impl Consensus {
    pub(crate) fn estimate_round_trip(&self, peer: PeerId) -> Duration {
        if peer == self.environment.peer_id {
            return Duration::ZERO;
        }
        self.environment.transport.get_round_trip_time(peer).unwrap_or(DEFAULT_ROUND_TRIP)
    }

    pub(crate) fn get_group(
        &self,
        roster: &Roster,
        shard: ShardId,
        generation: Generation,
    ) -> Result<Group, Rejection> {
        let set = roster.get_acceptor_set(shard, generation);
        let set = set.ok_or_else(|| Rejection::Forbidden(format!("shard {shard} has no generation {generation}")))?;
        let mut round_trips: Vec<_> = set.acceptors.iter().map(|&peer| self.estimate_round_trip(peer)).collect();
        round_trips.sort_unstable();
        let quorum_size = set.get_quorum_size();
        let network_round_trip = round_trips.get(quorum_size - 1).copied().unwrap_or_default();
        let round_trip = network_round_trip + self.queueing_delay.get_average();
        Ok(Group { shard, generation, acceptors: set.acceptors.clone(), quorum_size, network_round_trip, round_trip })
    }

    pub(crate) fn get_newest_group(&self, shard: ShardId) -> Result<Group, Rejection> {
        let roster = self.roster.get_roster();
        self.get_group(&roster, shard, roster.get_shard(shard).map_or(0, |row| row.get_generation()))
    }

    pub(crate) fn get_log_group(&self, log: LogId) -> Result<Group, Rejection> {
        self.get_newest_group(self.roster.get_roster().get_log_shard(log))
    }

    pub(crate) fn build_envelope<R>(&self, group: &Group, body: R) -> Envelope<R> {
        let roster_version = self.roster.get_roster().version;
        Envelope { shard: group.shard, generation: group.generation, roster_version, body }
    }

    pub(crate) async fn call_acceptor<R: AcceptorRequest>(
        &self,
        group: &Group,
        acceptor: PeerId,
        body: R,
    ) -> Result<Answer<R::Value>, Rejection> {
        let response = self.environment.call(acceptor, &self.build_envelope(group, body), MAX_ROUND_DURATION);
        self.open_response(group, acceptor, response.await.map_err(Rejection::from_transient)?).await
    }

    /// Like [`Self::call_acceptor`], but in one message with the other shards' requests to `acceptor`.
    pub(crate) async fn call_in_batch<R: AcceptorRequest>(
        &self,
        batcher: &Arc<RequestBatcher<R>>,
        group: &Group,
        acceptor: PeerId,
        body: R,
    ) -> Result<Answer<R::Value>, Rejection> {
        let response = batcher.submit_item(acceptor, self.build_envelope(group, body)).await?;
        self.open_response(group, acceptor, response).await
    }

    /// Fetches the acceptor's roster first, so whoever has a quorum also has the quorum's newest roster.
    async fn open_response<T>(
        &self,
        group: &Group,
        acceptor: PeerId,
        response: Response<T>,
    ) -> Result<Answer<T>, Rejection> {
        let roster = self.roster.fetch_version(response.roster_version, acceptor, STEP_TIMEOUT).await;
        roster.map_err(Rejection::from_transient)?;
        if let Err(Rejection::Preempted { highest_counter }) = response.result {
            self.ballot_clock.observe_counter(highest_counter);
        }
        let (incarnations, value) = response.result?;
        let index = group.acceptors.iter().position(|&peer| peer == acceptor);
        let index = index.filter(|_| incarnations.len() == group.acceptors.len());
        let index = index.ok_or_else(|| Rejection::from_transient("its incarnation vector is malformed"))?;
        Ok(Answer { acceptor, incarnation: incarnations[index], incarnations, value })
    }

    /// Sends `request` to every acceptor of `group`, and returns the first quorum of answers.
    pub(crate) async fn call_quorum<R: AcceptorRequest + Clone>(
        &self,
        group: &Group,
        request: &R,
        timeout: Duration,
    ) -> Result<Vec<Answer<R::Value>>, Rejection> {
        self.begin_round(group, request).collect_quorum(timeout).await
    }

    pub(crate) fn begin_round<'a, R: AcceptorRequest + Clone>(
        &'a self,
        group: &'a Group,
        request: &'a R,
    ) -> Round<'a, R::Value> {
        Round::new(&self.environment, group, move |acceptor| self.call_acceptor(group, acceptor, request.clone()))
    }
}

/// The answers of one round, without those from superseded incarnations.
///
/// An acceptor may answer, lose its disk, and catch up from acceptors that have not seen the request yet. These report
/// its new incarnation in their own answers, which exposes the answer that it has forgotten.
struct Tally<T> {
    /// In the order of [`Group::acceptors`].
    answers: Vec<Option<Answer<T>>>,
    highest_incarnations: IncarnationVector,
}

impl<T> Tally<T> {
    fn add_answer(&mut self, index: usize, answer: Answer<T>) {
        for (highest, incarnation) in self.highest_incarnations.iter_mut().zip(&answer.incarnations) {
            *highest = (*highest).max(*incarnation);
        }
        self.answers[index] = Some(answer);
        for (answer, highest) in self.answers.iter_mut().zip(&self.highest_incarnations) {
            answer.take_if(|answer| answer.incarnation < *highest);
        }
    }

    fn count_answers(&self, filter: impl Fn(&T) -> bool) -> usize {
        self.answers.iter().flatten().filter(|answer| filter(&answer.value)).count()
    }

    fn take_answers(&mut self, filter: impl Fn(&T) -> bool) -> Vec<Answer<T>> {
        self.answers.iter_mut().filter_map(|answer| answer.take_if(|answer| filter(&answer.value))).collect()
    }
}

type Call<'a, T> = BoxFuture<'a, (usize, Result<Answer<T>, Rejection>)>;

/// One request to a group. It is sent again to acceptors without a usable answer.
pub struct Round<'a, T> {
    environment: &'a Environment,
    group: &'a Group,
    begin_call: Box<dyn Fn(usize) -> Call<'a, T> + Send + Sync + 'a>,
    /// The acceptors that are not asked.
    excluded: Vec<PeerId>,
    /// The acceptors that are asked only when the request is sent again.
    deferred: Vec<PeerId>,
    /// Each resend is delayed to the next multiple of this time, unless it is zero.
    resend_period: Duration,
    calls: FuturesUnordered<Call<'a, T>>,
    tally: Tally<T>,
    rejections: BTreeMap<usize, Rejection>,
}

impl<'a, T: Send + 'a> Round<'a, T> {
    pub fn new<F>(environment: &'a Environment, group: &'a Group, call: impl Fn(PeerId) -> F + Send + Sync + 'a) -> Self
    where
        F: Future<Output = Result<Answer<T>, Rejection>> + Send + 'a,
    {
        let begin_call = move |index: usize| call(group.acceptors[index]).map(move |result| (index, result)).boxed();
        let tally = Tally {
            answers: group.acceptors.iter().map(|_| None).collect(),
            highest_incarnations: vec![Incarnation::default(); group.acceptors.len()],
        };
        let (excluded, deferred, resend_period, calls, rejections) = Default::default();
        let begin_call = Box::new(begin_call);
        Self { environment, group, begin_call, excluded, deferred, resend_period, calls, tally, rejections }
    }

    pub fn exclude_acceptors(self, excluded: Vec<PeerId>) -> Self {
        Self { excluded, ..self }
    }

    pub fn defer_acceptors(self, deferred: Vec<PeerId>) -> Self {
        Self { deferred, ..self }
    }

    /// Makes all rounds with the same `resend_period` resend together, so that their requests share batches.
    pub fn align_resends(self, resend_period: Duration) -> Self {
        Self { resend_period, ..self }
    }

    /// Returns the first quorum of answers.
    pub async fn collect_quorum(&mut self, timeout: Duration) -> Result<Vec<Answer<T>>, Rejection> {
        self.collect_answers(|_| true, self.group.quorum_size, timeout).await
    }

    /// Returns the first quorum of answers that pass `is_preferred`. If there is none shortly after `fallback_count`
    /// answers of any kind have arrived, it returns all answers instead.
    pub async fn collect_answers(
        &mut self,
        is_preferred: impl Fn(&T) -> bool + Copy,
        fallback_count: usize,
        timeout: Duration,
    ) -> Result<Vec<Answer<T>>, Rejection> {
        let mut resend_time = self.environment.get_time();
        let mut deadline = resend_time + timeout.min(MAX_ROUND_DURATION);
        let mut resend_interval = (self.group.round_trip * 3 + RESEND_MARGIN).min(MAX_FIRST_RESEND_INTERVAL);
        let asked_count = self.group.acceptors.len() - self.excluded.len();
        loop {
            let now = self.environment.get_time();
            let (answer_count, preferred_count) =
                (self.tally.count_answers(|_| true), self.tally.count_answers(is_preferred));
            if preferred_count >= self.group.quorum_size {
                return Ok(self.tally.take_answers(is_preferred));
            }
            let is_final = |rejection: &&Rejection| rejection.requires_new_round() || rejection.is_permanent();
            let open_count = asked_count - answer_count - self.rejections.values().filter(is_final).count();
            let has_fallback = answer_count >= fallback_count;
            let is_quorum_impossible = preferred_count + open_count < self.group.quorum_size;
            if has_fallback && (is_quorum_impossible || now >= deadline) {
                return Ok(self.tally.take_answers(|_| true));
            }
            if now >= deadline || is_quorum_impossible && answer_count + open_count < fallback_count {
                return Err(self.explain_failure());
            }
            if has_fallback || self.rejections.values().any(Rejection::requires_new_round) {
                // The acceptors that have not answered may be down.
                deadline = deadline.min(now + self.group.get_grace_period());
            }
            if now >= resend_time {
                self.send_requests(is_preferred);
                resend_time = round_up_time(now + resend_interval, self.resend_period);
                resend_interval = resend_interval.max((resend_interval * 2).min(MAX_RESEND_INTERVAL));
            }
            self.receive_result(deadline.min(resend_time), is_preferred).await;
        }
    }

    /// Waits for an answer that arrives after the round's result. Returns `None` when no request is pending.
    pub async fn receive_late_answer(&mut self) -> Option<Answer<T>> {
        loop {
            if let (_, Ok(answer)) = self.calls.next().await? {
                return Some(answer);
            }
        }
    }

    fn send_requests(&mut self, is_preferred: impl Fn(&T) -> bool) {
        let deferred = std::mem::take(&mut self.deferred);
        for (index, acceptor) in self.group.acceptors.iter().enumerate() {
            let is_answered = self.tally.answers[index].as_ref().is_some_and(|answer| is_preferred(&answer.value));
            if !is_answered && !self.excluded.contains(acceptor) && !deferred.contains(acceptor) {
                self.calls.push((self.begin_call)(index));
            }
        }
    }

    async fn receive_result(&mut self, deadline: MonotonicTime, is_preferred: impl Fn(&T) -> bool) {
        let timeout = self.environment.get_remaining_time(deadline);
        let Ok((index, result)) = self.environment.run_with_timeout(timeout, receive_next(&mut self.calls)).await
        else {
            return;
        };
        match (result, &self.tally.answers[index]) {
            (Ok(_), Some(earlier)) if is_preferred(&earlier.value) => {}
            (Ok(answer), _) => {
                self.rejections.remove(&index);
                self.tally.add_answer(index, answer);
            }
            (Err(_), Some(_)) => {}
            (Err(rejection), None) => drop(self.rejections.insert(index, rejection)),
        }
    }

    fn explain_failure(&self) -> Rejection {
        let Group { shard, acceptors, quorum_size, .. } = self.group;
        let mut permanent_rejections = self.rejections.values().filter(|rejection| rejection.is_permanent());
        let decisive_rejection = permanent_rejections
            .nth(acceptors.len() - quorum_size)
            .or_else(|| self.rejections.values().find(|rejection| rejection.requires_new_round()));
        if let Some(rejection) = decisive_rejection {
            return rejection.clone();
        }
        let mut message =
            format!("shard {shard} needs answers from {quorum_size} of its {} acceptors", acceptors.len());
        for (index, acceptor) in acceptors.iter().enumerate() {
            if self.tally.answers[index].is_none() && !self.excluded.contains(acceptor) {
                let cause = self.rejections.get(&index).map_or("no reply".to_owned(), Rejection::to_string);
                message += &format!("; peer {acceptor}: {cause}");
            }
        }
        Rejection::Unavailable(message)
    }
}

fn round_up_time(time: MonotonicTime, period: Duration) -> MonotonicTime {
    (time.as_nanos() as u64).checked_next_multiple_of(period.as_nanos() as u64).map_or(time, Duration::from_nanos)
}

/// Returns the next output of `futures`. It never completes if there is none.
pub async fn receive_next<F: Future>(futures: &mut FuturesUnordered<F>) -> F::Output {
    match futures.next().await {
        Some(output) => output,
        None => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_answer(index: usize, counters: [u32; 3]) -> Answer<()> {
        let incarnations = counters.map(|counter| Incarnation { counter, nonce: 0 }).to_vec();
        Answer { acceptor: PeerId(index as u32), incarnation: incarnations[index], incarnations, value: () }
    }

    #[test]
    fn superseded_answer_is_discarded_in_either_arrival_order() {
        for order in [[0, 1], [1, 0]] {
            let highest_incarnations = vec![Incarnation::default(); 3];
            let mut tally = Tally { answers: vec![None, None, None], highest_incarnations };
            for index in order {
                tally.add_answer(index, create_answer(index, [[1, 1, 1], [2, 1, 1]][index]));
            }
            assert_eq!(tally.count_answers(|()| true), 1);
            tally.add_answer(0, create_answer(0, [2, 1, 1]));
            assert_eq!(tally.count_answers(|()| true), 2);
        }
    }
}
