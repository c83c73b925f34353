//! Reports a failed server within about 100 ms while the drive has writes. Heartbeats need 4 to 6 s.
//!
//! An assembler sends each new head to its site's other servers, and reports one that does not reply to all servers.
//! Laptops get the report with their polls. A *suspect* stays live: it is only chosen last, so a false report is cheap.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::decaying_peak::DecayingPeak;
use meshdrive_core::environment::{MonotonicTime, Request};
use meshdrive_core::ids::PeerId;
use meshdrive_core::liveness::Liveness;
use meshdrive_core::token_bucket::TokenBucket;
use parking_lot::Mutex;

use crate::gossip::ServerLiveness;
use crate::gossip::messages::ReportSuspect;

/// How long a report holds. By then heartbeats have shown whether the server is down.
const SUSPICION_PERIOD: Duration = Duration::from_secs(6);
/// The reply timeout within a site whose recent replies were all fast.
const MIN_REPLY_TIMEOUT: Duration = Duration::from_millis(40);
/// A later reply follows a pause, and says nothing about the load.
const MAX_REPLY_TIME: Duration = Duration::from_secs(2);
/// The reply timeout is this multiple of the slowest recent reply, so that a busy site reports nobody.
const REPLY_TIME_FACTOR: u32 = 3;
/// A server ends its laptops' polls for a report at most this often on average. Other reports wait for the next reply.
const WAKE_UP_INTERVAL: Duration = Duration::from_secs(3);
/// Covers 2 failures and 2 false reports at once.
const WAKE_UP_BURST_SECONDS: u64 = 4 * WAKE_UP_INTERVAL.as_secs();
/// More suspects than this indicate load, not failures, and each further report would add a message for every server.
const MAX_REPORTED_SUSPECTS: usize = 8;

#[derive(Default)]
struct State {
    expiry_times: BTreeMap<PeerId, MonotonicTime>,
    revision: u64,
    wake_up_budget: TokenBucket<WAKE_UP_BURST_SECONDS>,
    peak_timeout: DecayingPeak,
}

/// The suspect servers that this peer knows of.
#[derive(Default)]
pub(crate) struct Suspicions {
    state: Mutex<State>,
    /// Notified when [`Self::get_revision`] rises.
    pub changes: Event,
}

impl Suspicions {
    /// Makes `server` suspect for `duration` from `now`, unless it is suspect already.
    pub fn add_suspect(&self, server: PeerId, duration: Duration, now: MonotonicTime) {
        let mut state = self.state.lock();
        state.expiry_times.retain(|_, expiry_time| *expiry_time > now);
        if state.expiry_times.contains_key(&server) {
            return;
        }
        state.expiry_times.insert(server, now + duration.min(SUSPICION_PERIOD));
        if state.wake_up_budget.try_acquire(WAKE_UP_INTERVAL, now) {
            state.revision += 1;
            self.changes.notify(usize::MAX);
        }
    }

    pub fn is_suspect(&self, server: PeerId, now: MonotonicTime) -> bool {
        self.state.lock().expiry_times.get(&server).is_some_and(|&expiry_time| expiry_time > now)
    }

    /// Returns each suspect with the remaining time of its suspicion.
    pub fn list_suspects(&self, now: MonotonicTime) -> Vec<(PeerId, Duration)> {
        let state = self.state.lock();
        let current = state.expiry_times.iter().filter(|&(_, &expiry_time)| expiry_time > now);
        current.map(|(&server, &expiry_time)| (server, expiry_time - now)).collect()
    }

    /// Returns a number that rises with each new suspect that laptops should learn of at once.
    pub fn get_revision(&self) -> u64 {
        self.state.lock().revision
    }

    /// Returns how long a server of this site may take for a reply.
    pub fn get_reply_timeout(&self, now: MonotonicTime) -> Duration {
        self.state.lock().peak_timeout.get_peak(now).max(MIN_REPLY_TIMEOUT)
    }

    pub fn record_reply_time(&self, reply_time: Duration, now: MonotonicTime) {
        self.state.lock().peak_timeout.record_sample(reply_time.min(MAX_REPLY_TIME) * REPLY_TIME_FACTOR, now);
    }
}

impl ServerLiveness {
    /// Sends `request` to the other live servers of this site, and reports those that do not reply in time.
    pub(crate) fn call_home_servers<R: Request>(self: &Arc<Self>, request: &R) {
        for &server in self.get_topology().home_servers.iter().filter(|&&server| self.is_live(server)) {
            let reply = self.environment.call(server, request, MAX_REPLY_TIME);
            self.environment.spawn(self.clone().monitor_reply(server, Box::pin(async { reply.await.is_ok() })));
        }
    }

    /// `reply` yields whether `server` has answered.
    async fn monitor_reply(self: Arc<Self>, server: PeerId, mut reply: impl Future<Output = bool> + Unpin) {
        let (environment, start_time) = (&self.environment, self.environment.get_time());
        // If this peer's own link is slow, all replies are late.
        let half_timeout = self.suspicions.get_reply_timeout(start_time) / 2
            + environment.transport.get_common_delay() * REPLY_TIME_FACTOR;
        let result = match environment.run_with_timeout(half_timeout, &mut reply).await {
            Err(_) => environment.run_with_timeout(half_timeout, &mut reply).await,
            result => result,
        };
        // A pause of this peer uses up only one half, and one that is starved of CPU time overruns both.
        let is_own_delay = result.is_err() && environment.get_time() - start_time > 4 * half_timeout;
        // A server that is always slow raises the timeout, but not the round trips of the others.
        if result != Ok(true) && !is_own_delay || environment.transport.is_unresponsive(server) {
            self.report_suspect(server);
        }
        if result == Ok(true) || (result.is_err() && reply.await) {
            let now = environment.get_time();
            self.suspicions.record_reply_time(now - start_time, now);
        }
    }

    fn report_suspect(&self, server: PeerId) {
        let now = self.environment.get_time();
        if self.is_live(server)
            && !self.suspicions.is_suspect(server, now)
            && self.suspicions.list_suspects(now).len() < MAX_REPORTED_SUSPECTS
        {
            tracing::debug!(%server, "reporting a server of this site that does not reply");
            self.handle_report(self.environment.peer_id, ReportSuspect(server));
            self.environment.notify(self.get_topology().iterate_other_servers(), &ReportSuspect(server));
        }
    }

    pub(crate) fn handle_report(&self, sender: PeerId, ReportSuspect(server): ReportSuspect) {
        let topology = self.get_topology();
        if topology.is_server(sender) && topology.is_server(server) {
            self.suspicions.add_suspect(server, SUSPICION_PERIOD, self.environment.get_time());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: MonotonicTime = Duration::from_secs(100);

    #[test]
    fn many_reports_are_all_listed_but_wake_laptops_at_a_bounded_rate() {
        let suspicions = Suspicions::default();
        (0..100).for_each(|index| suspicions.add_suspect(PeerId(index), SUSPICION_PERIOD, START));
        assert_eq!((suspicions.list_suspects(START).len(), suspicions.get_revision()), (100, 4));
        (100..200).for_each(|index| suspicions.add_suspect(PeerId(index), SUSPICION_PERIOD, START + WAKE_UP_INTERVAL));
        assert_eq!((suspicions.list_suspects(START + SUSPICION_PERIOD).len(), suspicions.get_revision()), (100, 5));
    }

    #[test]
    fn reply_timeout_follows_the_slowest_reply_and_decays() {
        let suspicions = Suspicions::default();
        for reply_time in [1, 100, 2].map(Duration::from_millis) {
            suspicions.record_reply_time(reply_time, START);
        }
        let get_timeout = |half_lives| suspicions.get_reply_timeout(START + DecayingPeak::HALF_LIFE * half_lives);
        assert_eq!([0, 1, 10].map(get_timeout), [300, 150, 40].map(Duration::from_millis));
    }
}
