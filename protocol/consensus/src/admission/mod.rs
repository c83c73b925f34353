//! Admission of clients' writes while the servers are congested.
//!
//! An acceptor cannot refuse a proposal cleanly: one vote of another acceptor leaves its outcome open. So the decision
//! precedes the write. Once a peer's votes queue, it sends nothing of a write without a permit from the *admission
//! server*, one server of its site. That server sizes its [`pool`] of permits by the queueing delays of all its writers.
//! Without congestion, no message of this module is sent. No commit depends on it for safety.

mod demand;
mod messages;
mod pool;
mod server;
mod wait_queue;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::channel::oneshot::Receiver;
use futures::future::{Either, pending, select};
use futures::stream::{FuturesUnordered, StreamExt};
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::PeerId;
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;

use self::messages::{
    AnnounceCongestion, MAX_SAMPLE_COUNT, PermitId, PermitReply, ReportWrites, RequestPermits, WriterLoad,
};
use self::server::AdmissionServer;
use self::wait_queue::WaitQueue;

/// After a longer queueing delay of a round, a peer asks before it writes. At 5 times the capacity, each further
/// millisecond without asking would add 4 to the servers' queues.
const WARNING_DELAY: Duration = Duration::from_millis(100);
/// After a longer one, the admission server limits its site's writes.
const CONGESTION_DELAY: Duration = Duration::from_millis(250);
/// Congestion ends this long after its last sign.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(2);
/// The admission server answers within this time. During an overload, a write that has waited this long is refused.
const MAX_HOLD_TIME: Duration = Duration::from_millis(200);
/// How late the admission server may answer, besides the round trips and the last queueing delay.
const REPLY_MARGIN: Duration = Duration::from_secs(1);
/// A server that has not answered is not the admission server for this long. Its substitute is kept as long.
const FAILURE_LIFETIME: Duration = Duration::from_secs(5);
/// The search for a substitute doubles the number of probed servers at this interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// How often a pending request checks that its server is still the admission server.
const SELECTION_INTERVAL: Duration = Duration::from_millis(100);
/// A peer also asks before it writes if it has this many writes, and none has ended for `CONGESTION_DELAY`.
const MIN_STALLED_COUNT: usize = 2;
/// Longer samples come from partitions and pauses.
const MAX_SAMPLE: Duration = Duration::from_secs(2);
/// For how long after a refusal the status reports it.
const REPORT_LIFETIME: Duration = Duration::from_secs(10);

/// Why a write was not admitted. Nothing of it has left this peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PermitError {
    /// The queue of the site's waiting writes keeps growing.
    #[error("writes arrive faster than the servers complete them; nothing was changed, so try again in a moment")]
    Overload,
    /// No write of this peer was admitted for the timeout.
    #[error("the servers had no capacity for this write within {0:?}; nothing was changed")]
    Timeout(Duration),
    /// No server has answered a request for permits.
    #[error("no acceptor has answered within {0:?}")]
    NoReply(Duration),
}

/// A permit, with the server that has granted it.
type Grant = (PeerId, PermitId);
type Admission = Result<WritePermit, PermitError>;

/// Admits the writes of this peer's clients.
pub struct WriteAdmission {
    environment: Environment,
    roster: Arc<RosterStore>,
    is_suspect: Box<dyn Fn(PeerId) -> bool + Send + Sync>,
    /// See [`Self::set_delay_source`].
    delay_source: OnceLock<Box<dyn Fn() -> Duration + Send + Sync>>,
    state: Mutex<WriterState>,
}

#[derive(Default)]
struct WriterState {
    queue: WaitQueue<Admission>,
    /// Whether a task runs [`WriteAdmission::request_permits`].
    is_requesting: bool,
    /// The writes in progress, admitted or not.
    write_count: usize,
    /// When a write last ended, or began while there was none.
    progress_time: MonotonicTime,
    /// The last server that has limited this peer's writes, and the time of that reply.
    limiting_server: Option<(PeerId, MonotonicTime)>,
    /// What that reply has said.
    is_overloaded: bool,
    /// The queueing delay of that reply. A quorum's votes hide the queues of the slowest servers.
    server_delay: Duration,
    /// When a waiting write was last admitted.
    admission_time: MonotonicTime,
    /// The queueing delays that the admission server has not been sent, each with the time of its measurement.
    samples: Vec<(Duration, MonotonicTime)>,
    last_sample: Duration,
    /// See [`WriterLoad::base_delay`].
    base_delay: Duration,
    failure_times: BTreeMap<PeerId, MonotonicTime>,
    /// The last result of [`WriteAdmission::find_substitute`].
    substitute: Option<(PeerId, MonotonicTime)>,
    /// The refusals since the last pause of `REPORT_LIFETIME` between two, and the time of the last.
    refusals: (u64, MonotonicTime),
}

impl WriterState {
    fn get_limiting_server(&self, now: MonotonicTime) -> Option<PeerId> {
        self.limiting_server.filter(|&(_, time)| now < time + CONGESTION_LIFETIME).map(|(server, _)| server)
    }
}

/// Returns its permit, if it has one, when it is dropped.
struct WritePermit {
    admission: Arc<WriteAdmission>,
    grant: Option<Grant>,
    /// If the write has waited, when an earlier reply last admitted one.
    previous_admission_time: Option<MonotonicTime>,
}

impl Drop for WritePermit {
    fn drop(&mut self) {
        self.admission.send_report(self.grant);
    }
}

impl WriteAdmission {
    pub(crate) fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        is_suspect: impl Fn(PeerId) -> bool + Send + Sync + 'static,
    ) -> Arc<Self> {
        if roster.get_topology().is_server(environment.peer_id) {
            AdmissionServer::start(environment.clone(), roster.clone());
        }
        environment.serve(&Arc::new(environment.clone()), async |environment, _, AnnounceCongestion| {
            environment.retry_budget.extend_congestion(environment.get_time(), CONGESTION_LIFETIME * 2);
        });
        Arc::new(Self {
            environment,
            roster,
            is_suspect: Box::new(is_suspect),
            delay_source: OnceLock::new(),
            state: Mutex::default(),
        })
    }

    /// Makes each sample of an overload at least `estimate_delay`, the queueing delay of the holders that writes wait for.
    /// The first call has effect.
    pub fn set_delay_source(&self, estimate_delay: impl Fn() -> Duration + Send + Sync + 'static) {
        self.delay_source.get_or_init(|| Box::new(estimate_delay));
    }

    /// Runs `write` once it is admitted, with what remains of `timeout`. After an error it has not been called.
    ///
    /// Waiting writes take turns by `queue_key`. `timeout` restarts whenever another write of this peer is admitted.
    pub async fn run_write<F: Future>(
        self: &Arc<Self>,
        queue_key: &str,
        timeout: Duration,
        write: impl FnOnce(Duration) -> F,
    ) -> Result<F::Output, PermitError> {
        let (environment, start_time) = (&self.environment, self.environment.get_time());
        let waiter = self.register_write(queue_key, start_time);
        let count_guard = scopeguard::guard((), |()| self.state.lock().write_count -= 1);
        let permit = match waiter {
            Some(waiter) => self.wait_for_permit(waiter, start_time, timeout).await?,
            None => WritePermit { admission: self.clone(), grant: None, previous_admission_time: None },
        };
        let wait_start = permit.previous_admission_time.map(|time| time.max(start_time));
        let wait_duration = wait_start.map_or(Duration::ZERO, |time| environment.get_time().saturating_sub(time));
        environment.retry_budget.record_write();
        // A write with hardly any time left would end with an unknown outcome.
        let output = write(timeout - wait_duration.min(timeout / 2)).await;
        self.state.lock().progress_time = environment.get_time();
        // The permit's report has the new count.
        drop((count_guard, permit));
        Ok(output)
    }

    /// Records that `quorum_size` of `acceptors` have voted in `duration`, which is `excess` above their smoothed round trip.
    ///
    /// A link's own jitter shows no congestion, so only `excess` begins one. The smoothed round trip then soon includes
    /// the servers' queues, so the pool is sized by the delay above the minimum.
    pub(crate) fn record_round(&self, acceptors: &[PeerId], quorum_size: usize, duration: Duration, excess: Duration) {
        let mut round_trips = Vec::from_iter(acceptors.iter().map(|&peer| self.get_min_round_trip(peer)));
        round_trips.sort_unstable();
        let delay = duration.saturating_sub(round_trips.get(quorum_size - 1).copied().unwrap_or_default());
        let (mut state, now) = (self.state.lock(), self.environment.get_time());
        if excess > WARNING_DELAY || self.environment.retry_budget.is_congested(now) {
            let is_limited = state.get_limiting_server(now).is_some();
            drop(state);
            self.add_sample(if is_limited { delay } else { excess });
        } else {
            // It rises slowly, so that the start of a congestion changes it little.
            let divisor = if delay < state.base_delay { 4 } else { 32 };
            state.base_delay = (state.base_delay * (divisor - 1) + delay) / divisor;
        }
    }

    fn add_sample(&self, queueing_delay: Duration) {
        let (mut state, now) = (self.state.lock(), self.environment.get_time());
        if queueing_delay > WARNING_DELAY {
            self.environment.retry_budget.extend_congestion(now, CONGESTION_LIFETIME);
        }
        if state.samples.len() == MAX_SAMPLE_COUNT {
            state.samples.remove(0);
        }
        state.last_sample = queueing_delay.min(MAX_SAMPLE);
        state.samples.push((queueing_delay.min(MAX_SAMPLE), now));
    }

    fn get_min_round_trip(&self, peer: PeerId) -> Duration {
        let measured = self.environment.transport.get_min_round_trip_time(peer);
        measured.unwrap_or_else(|| self.roster.estimate_round_trip_time(peer))
    }

    /// Returns how many writes the current overload has refused, or 0 if there has been none for some seconds.
    pub fn count_recent_refusals(&self) -> u64 {
        let (count, time) = self.state.lock().refusals;
        if self.environment.get_time() < time + REPORT_LIFETIME { count } else { 0 }
    }

    /// Counts a new write, and queues it if it needs a permit.
    fn register_write(self: &Arc<Self>, queue_key: &str, now: MonotonicTime) -> Option<Receiver<Admission>> {
        let mut state = self.state.lock();
        if state.write_count == 0 {
            state.progress_time = now;
        }
        // A sudden overload gives no sample until much later.
        let is_stalled = state.write_count >= MIN_STALLED_COUNT && now > state.progress_time + CONGESTION_DELAY;
        state.write_count += 1;
        if !state.is_requesting && !is_stalled && !self.environment.retry_budget.is_congested(now) {
            return None;
        }
        if !std::mem::replace(&mut state.is_requesting, true) {
            self.environment.spawn(self.clone().request_permits());
        }
        Some(state.queue.add_waiter(queue_key, now))
    }

    async fn wait_for_permit(
        &self,
        mut waiter: Receiver<Admission>,
        start_time: MonotonicTime,
        timeout: Duration,
    ) -> Admission {
        loop {
            let deadline = self.state.lock().admission_time.max(start_time).saturating_add(timeout);
            let remaining_time = self.environment.get_remaining_time(deadline);
            match self.environment.run_with_timeout(remaining_time, &mut waiter).await {
                Ok(Ok(result)) => return result,
                Err(_) if !remaining_time.is_zero() => {}
                _ => break,
            }
        }
        match self.state.lock().get_limiting_server(self.environment.get_time()).is_some() {
            true => Err(PermitError::Timeout(timeout)),
            false => Err(PermitError::NoReply(timeout)),
        }
    }

    /// Returns the first healthy server of this site, or else of any site. A slow link affords no further round trip.
    ///
    /// An overloaded server is often suspect, so one that limits this peer's writes is kept until a call to it fails.
    /// A recent substitute takes precedence. If that is no candidate, the result is `None`, and writes need no permit.
    fn select_server(&self) -> Option<PeerId> {
        let (topology, now) = (self.roster.get_topology(), self.environment.get_time());
        let may_leave_site = topology.is_well_connected(topology.local_peer);
        let servers = topology.iterate_servers().map(|server| server.id);
        let remote_servers = servers.filter(|&server| may_leave_site && topology.is_well_connected(server));
        let mut candidates = topology.get_site_servers(topology.local_site).iter().copied().chain(remote_servers);
        let substitute = self.state.lock().substitute.filter(|&(_, time)| now < time + FAILURE_LIFETIME);
        if let Some((substitute, _)) = substitute {
            return candidates.find(|&server| server == substitute);
        }
        let limiting_server = self.state.lock().get_limiting_server(now);
        let mut best_candidate = None;
        for server in candidates {
            let failure_time = self.state.lock().failure_times.get(&server).copied();
            let failure_time = failure_time.filter(|&time| now < time + FAILURE_LIFETIME);
            let is_limiting = limiting_server == Some(server);
            let rank = (failure_time, !is_limiting && (self.is_suspect)(server));
            if rank == (None, false) {
                return Some(server);
            }
            best_candidate = best_candidate.filter(|&(best_rank, _)| best_rank <= rank).or(Some((rank, server)));
        }
        best_candidate.map(|(_, server)| server)
    }

    /// Describes this peer's writes, and takes the recent samples.
    fn take_load(&self) -> WriterLoad {
        let (mut state, now) = (self.state.lock(), self.environment.get_time());
        let is_limited = state.get_limiting_server(now).is_some();
        let delay_source = self.delay_source.get().filter(|_| state.is_overloaded);
        let holder_delay = delay_source.map_or(Duration::ZERO, |estimate_delay| estimate_delay().min(MAX_SAMPLE));
        let min_delay = if is_limited { state.server_delay.max(holder_delay) } else { Duration::ZERO };
        let samples = state.samples.drain(..).filter(|&(_, time)| now < time + CONGESTION_LIFETIME);
        let queueing_delays = samples.map(|(delay, _)| delay.max(min_delay)).collect();
        let WriterState { write_count, base_delay, .. } = *state;
        WriterLoad { waiting_count: state.queue.count_waiters(), write_count, queueing_delays, base_delay }
    }

    fn has_unsent_warning(&self) -> bool {
        self.state.lock().samples.iter().any(|&(delay, _)| delay > WARNING_DELAY)
    }

    /// Releases `grant`, and passes on the samples of the write that has ended.
    fn send_report(&self, grant: Option<Grant>) {
        let (server, permit) = grant.unzip();
        if permit.is_some() || self.has_unsent_warning() {
            let report = ReportWrites { permit, load: self.take_load() };
            self.environment.notify(server.or_else(|| self.select_server()), &report);
        }
    }

    /// Keeps one request open until no write waits. So its cost to the server does not grow with the offered load.
    ///
    /// Nothing is admitted while no server answers: collapsed servers are silent too, and unreachable ones save nothing.
    /// That covers every server of the drive, because [`Self::call_server`] searches all of them for a substitute.
    async fn request_permits(self: Arc<Self>) {
        let environment = &self.environment;
        loop {
            let start_time = environment.get_time();
            let (first_arrival_time, reply_time) = {
                let mut state = self.state.lock();
                let Some(first_arrival_time) = state.queue.remove_canceled_waiters() else {
                    state.is_requesting = false;
                    return;
                };
                // The wait for a server that has a substitute shows no congestion. The duration of the probe may.
                let replies = state.limiting_server.into_iter().chain(state.substitute);
                (first_arrival_time, replies.map(|(_, time)| time).max().unwrap_or_default())
            };
            let Some(server) = self.select_server() else {
                self.admit_all_writes();
                continue;
            };
            let max_reply_time = CONGESTION_DELAY + self.get_min_round_trip(server);
            let silence = start_time.saturating_sub(first_arrival_time.max(reply_time));
            if silence > max_reply_time {
                self.add_sample(silence);
            }
            match self.call_server(server, start_time.saturating_sub(first_arrival_time)).await {
                // The next request tells the server how late it is.
                Some(PermitReply::Unlimited)
                    if silence <= max_reply_time && environment.get_time() > start_time + max_reply_time => {}
                Some(PermitReply::Unlimited) => self.admit_all_writes(),
                Some(PermitReply::Limited { permits, is_overloaded, hold_time }) => {
                    self.record_limit(server, start_time, hold_time, is_overloaded);
                    self.admit_writes(permits.into_iter().map(|permit| Some((server, permit))));
                    if is_overloaded {
                        self.refuse_overdue_writes();
                    }
                }
                None => environment.sleep(environment.get_remaining_time(start_time + SELECTION_INTERVAL)).await,
            }
        }
    }

    /// Returns `None` if the call fails, or another server has become the admission server.
    ///
    /// Once the reply is late or the call has failed, it races a search for a substitute.
    async fn call_server(&self, server: PeerId, longest_wait: Duration) -> Option<PermitReply> {
        let environment = &self.environment;
        let previous_server = self.state.lock().get_limiting_server(environment.get_time());
        let inherited_overload =
            previous_server.filter(|&previous| previous != server).map(|_| self.state.lock().is_overloaded);
        let request = RequestPermits { load: self.take_load(), longest_wait, inherited_overload };
        let delay = self.state.lock().last_sample + self.get_min_round_trip(server);
        let due_time = environment.get_time() + CONGESTION_DELAY + self.get_min_round_trip(server);
        let replacement = async {
            while self.select_server() == Some(server) {
                if environment.get_time() > due_time {
                    environment.retry_budget.extend_congestion(environment.get_time(), CONGESTION_LIFETIME);
                }
                environment.sleep(SELECTION_INTERVAL).await;
            }
        };
        let reply = environment.call(server, &request, MAX_HOLD_TIME + REPLY_MARGIN + delay * 2);
        let mut search = pin!(async {
            environment.sleep(environment.get_remaining_time(due_time + MAX_HOLD_TIME)).await;
            self.find_substitute(server).await
        });
        let substitute = match select(select(reply, pin!(replacement)), &mut search).await {
            Either::Left((Either::Left((Ok(reply), _)), _)) => return Some(reply),
            Either::Left((Either::Right(_), _)) => return None,
            Either::Left((Either::Left((Err(error), _)), _)) => {
                tracing::debug!(%server, %error, "the admission server has not answered");
                self.state.lock().failure_times.insert(server, environment.get_time());
                environment.run_with_timeout(MAX_SAMPLE, search).await.ok()
            }
            Either::Right((substitute, _)) => Some(substitute),
        };
        self.state.lock().substitute = substitute;
        None
    }

    /// Returns the first server besides `late_server` to answer a probe, and when that was sent, or stays pending.
    ///
    /// Every acceptor is a server, so this finds one whenever a write could commit without `late_server`.
    async fn find_substitute(&self, late_server: PeerId) -> (PeerId, MonotonicTime) {
        let (environment, topology) = (&self.environment, self.roster.get_topology());
        let mut servers = Vec::from_iter(topology.iterate_servers().map(|it| it.id).filter(|&id| id != late_server));
        servers.sort_by_key(|&id| ((self.is_suspect)(id), !topology.is_local(id), !topology.is_well_connected(id)));
        let load = WriterLoad { base_delay: self.state.lock().base_delay, ..WriterLoad::default() };
        let probe = &ReportWrites { permit: None, load };
        let probes = servers.into_iter().enumerate().map(|(index, server)| async move {
            environment.sleep(PROBE_INTERVAL * (index + 1).ilog2()).await;
            let send_time = environment.get_time();
            environment.call(server, probe, FAILURE_LIFETIME).await.map(|()| (server, send_time))
        });
        let mut probes = FuturesUnordered::from_iter(probes);
        while let Some(result) = probes.next().await {
            if let Ok(substitute) = result {
                return substitute;
            }
        }
        pending().await
    }

    /// Records that `server` has answered a request of `start_time` with a limit, after holding it for `hold_time`.
    fn record_limit(&self, server: PeerId, start_time: MonotonicTime, hold_time: Duration, is_overloaded: bool) {
        let (now, round_trip) = (self.environment.get_time(), self.get_min_round_trip(server));
        self.environment.retry_budget.extend_congestion(now, CONGESTION_LIFETIME);
        let mut state = self.state.lock();
        (state.limiting_server, state.is_overloaded) = (Some((server, now)), is_overloaded);
        state.server_delay = now.saturating_sub(start_time + round_trip).saturating_sub(hold_time).min(MAX_SAMPLE);
    }

    fn admit_all_writes(self: &Arc<Self>) {
        let waiting_count = self.state.lock().queue.count_waiters();
        self.admit_writes(std::iter::repeat_n(None, waiting_count));
    }

    fn admit_writes(self: &Arc<Self>, grants: impl Iterator<Item = Option<Grant>>) {
        let previous_admission_time = Some(self.state.lock().admission_time);
        for grant in grants {
            let permit = WritePermit { admission: self.clone(), grant, previous_admission_time };
            let sender = {
                let mut state = self.state.lock();
                state.admission_time = self.environment.get_time();
                state.queue.take_next_waiter()
            };
            // Without a waiter, this drops the permit, which locks the state.
            drop(sender.map(|sender| sender.send(Ok(permit))));
        }
    }

    fn refuse_overdue_writes(&self) {
        let now = self.environment.get_time();
        let senders = self.state.lock().queue.take_waiters_until(now.saturating_sub(MAX_HOLD_TIME));
        for sender in senders {
            let refusal_count = self.count_recent_refusals() + 1;
            self.state.lock().refusals = (refusal_count, now);
            if refusal_count.is_power_of_two() {
                tracing::warn!(refusal_count, "the servers are overloaded: writes arrive faster than they complete");
            }
            drop(sender.send(Err(PermitError::Overload)));
        }
    }
}
