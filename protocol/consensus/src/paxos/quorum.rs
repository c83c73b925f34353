//! Counts the answers of a shard's acceptors. Every quorum of the protocol is counted here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::certificate::{Incarnation, IncarnationVector};
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{Generation, PeerId, ShardId};

use crate::paxos::interface::MAX_EXCLUSIVE_DURATION;
use crate::paxos::messages::Rejection;

/// The longest round. A round must end, because it may retain an incarnation that no acceptor has any longer.
pub const MAX_ROUND_DURATION: Duration = Duration::from_secs(30);
/// Added to three round trips before a request is sent again. It covers a slow disk sync.
pub const RESEND_MARGIN: Duration = Duration::from_millis(250);
/// A slow round is still resent within the longest time for which an acceptor keeps a ballot in its queue.
const MAX_FIRST_RESEND_INTERVAL: Duration = MAX_EXCLUSIVE_DURATION.saturating_sub(Duration::from_secs(1));
/// A shorter resend interval doubles up to this value, which bounds the delay after a partition heals.
pub const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// The part of a grace period that covers scheduling delays.
const GRACE_MARGIN: Duration = Duration::from_millis(20);

/// The acceptors of one generation of one shard, as seen from this peer.
#[derive(Clone)]
pub struct Group {
    pub shard: ShardId,
    pub generation: Generation,
    /// The epoch that `generation` belongs to.
    pub epoch: EpochId,
    pub acceptors: Vec<PeerId>,
    pub quorum_size: usize,
    /// The network's round-trip time to the nearest quorum.
    pub network_round_trip: Duration,
    /// How much later than a quorum the fourth nearest acceptor answers, up to the time of a classic Accept.
    pub fast_quorum_delay: Duration,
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
    /// The index of an acceptor that counts toward a fallback without answering.
    optional_index: Option<usize>,
    /// Whether the fallback needs no further answers once a preferred quorum is impossible.
    has_early_fallback: bool,
    /// Each resend is delayed to the next multiple of this time, unless it is zero.
    resend_period: Duration,
    /// Whether an acceptor is asked again while an earlier call to it is pending.
    repeats_pending_calls: bool,
    /// The indexes of the acceptors whose last call has not ended.
    pending_indexes: BTreeSet<usize>,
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
        let (excluded, deferred, resend_period, pending_indexes, calls, rejections) = Default::default();
        let begin_call = Box::new(begin_call);
        Self {
            environment,
            group,
            begin_call,
            excluded,
            deferred,
            optional_index: None,
            has_early_fallback: false,
            resend_period,
            repeats_pending_calls: true,
            pending_indexes,
            calls,
            tally,
            rejections,
        }
    }

    pub fn exclude_acceptors(self, excluded: Vec<PeerId>) -> Self {
        Self { excluded, ..self }
    }

    pub fn defer_acceptors(self, deferred: Vec<PeerId>) -> Self {
        Self { deferred, ..self }
    }

    /// Lets [`Self::collect_answers`] fall back without the answer of the acceptor at `optional_index`.
    pub fn with_optional_acceptor(self, optional_index: Option<usize>) -> Self {
        Self { optional_index, ..self }
    }

    /// Makes [`Self::collect_answers`] return as soon as a preferred quorum is impossible.
    pub fn with_early_fallback(self) -> Self {
        Self { has_early_fallback: true, ..self }
    }

    /// Makes all rounds with the same `resend_period` resend together, so that their requests share batches.
    pub fn align_resends(self, resend_period: Duration) -> Self {
        Self { resend_period, ..self }
    }

    /// Asks an acceptor again only after its call has ended. On a slow link, a copy would queue behind the original.
    pub fn await_pending_calls(self) -> Self {
        Self { repeats_pending_calls: false, ..self }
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
        let first_interval = (self.group.round_trip * 3 + RESEND_MARGIN).min(MAX_FIRST_RESEND_INTERVAL);
        let mut backoff = Backoff::new(first_interval, MAX_RESEND_INTERVAL);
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
            let lacks_optional_answer = self.optional_index.is_some_and(|index| self.tally.answers[index].is_none());
            let fallback_count = fallback_count - usize::from(lacks_optional_answer);
            let has_fallback = answer_count >= fallback_count;
            let is_quorum_impossible = preferred_count + open_count < self.group.quorum_size;
            if is_quorum_impossible && (has_fallback || self.has_early_fallback) || has_fallback && now >= deadline {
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
                resend_time = round_up_time(now + backoff.take_delay(), self.resend_period);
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
        let may_repeat = || self.environment.retry_budget.try_acquire(self.environment.get_time());
        for (index, acceptor) in self.group.acceptors.iter().enumerate() {
            let is_answered = self.tally.answers[index].as_ref().is_some_and(|answer| is_preferred(&answer.value));
            if !is_answered
                && !self.excluded.contains(acceptor)
                && !deferred.contains(acceptor)
                && (self.pending_indexes.insert(index) || self.repeats_pending_calls && may_repeat())
            {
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
        self.pending_indexes.remove(&index);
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
