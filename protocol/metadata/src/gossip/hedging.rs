//! Requests that any of several servers can answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use meshdrive_core::environment::{Environment, MonotonicTime, Request};
use meshdrive_core::hedging::{Attempt, run_hedged};
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;

use crate::gossip::ServerLiveness;

/// How long a server is asked last after another overtook it. By then liveness has noticed a failure.
const DEMOTION_PERIOD: Duration = Duration::from_secs(6);
/// Most servers that receive one request: a whole site of 4, and 2 more.
const MAX_ATTEMPTS: usize = 6;

/// The timing of one hedged request.
#[derive(Clone, Copy)]
pub(crate) struct HedgeTiming {
    /// How long a healthy server may take, besides the round trip.
    pub service_time: Duration,
    /// The longest wait for all attempts together.
    pub timeout: Duration,
}

pub(crate) struct Hedger {
    environment: Environment,
    liveness: Arc<ServerLiveness>,
    demoted_until: Mutex<BTreeMap<PeerId, MonotonicTime>>,
}

impl Hedger {
    pub fn new(environment: Environment, liveness: Arc<ServerLiveness>) -> Self {
        Self { environment, liveness, demoted_until: Mutex::default() }
    }

    /// Makes the next requests ask `server` last.
    pub fn demote_server(&self, server: PeerId) {
        self.demoted_until.lock().insert(server, self.environment.get_time() + DEMOTION_PERIOD);
    }

    /// Sends `request` to the first of `servers`, and to the next whenever a reply is late, fails or is not final.
    ///
    /// Returns the first reply that satisfies `is_final`, or else the last reply.
    pub async fn call_any<R: Request + Sync>(
        &self,
        servers: Vec<PeerId>,
        request: &R,
        timing: HedgeTiming,
        is_final: impl Fn(&R::Reply) -> bool,
    ) -> Option<(PeerId, R::Reply)> {
        self.call_with_hedge(servers, request, timing, is_final, |_, delay| self.environment.sleep(delay)).await
    }

    /// Like [`Self::call_any`], but a reply is late when the result of `wait_for_hedge` completes. That gets the server and
    /// the time that it may take if it is healthy.
    pub async fn call_with_hedge<R: Request + Sync, H: Future<Output = ()>>(
        &self,
        mut servers: Vec<PeerId>,
        request: &R,
        timing: HedgeTiming,
        is_final: impl Fn(&R::Reply) -> bool,
        wait_for_hedge: impl Fn(PeerId, Duration) -> H,
    ) -> Option<(PeerId, R::Reply)> {
        let environment = &self.environment;
        let start_time = environment.get_time();
        let deadline = start_time.saturating_add(timing.timeout);
        {
            let mut demoted_until = self.demoted_until.lock();
            demoted_until.retain(|_, until| *until > start_time);
            servers.sort_by_cached_key(|server| demoted_until.contains_key(server));
        }
        servers.truncate(MAX_ATTEMPTS);
        let mut unasked = servers.iter().copied().enumerate();
        let (last_reply, is_final) = (&Mutex::new(None), &is_final);
        let start_attempt = |_| {
            let (index, server) = unasked.next()?;
            let select_reply = move |result: Result<R::Reply, _>| match result.ok()? {
                reply if is_final(&reply) => Some((index, reply)),
                reply => last_reply.lock().replace((server, reply)).and(None),
            };
            let result = environment.call(server, request, environment.get_remaining_time(deadline)).map(select_reply);
            let hedge = wait_for_hedge(server, timing.service_time + self.liveness.estimate_round_trip(server) * 3 / 2);
            Some(Attempt { result, hedge, hedges_on_failure: true })
        };
        let Some((index, reply)) = run_hedged(start_attempt).await else { return last_reply.lock().take() };
        servers[..index].iter().for_each(|&server| self.demote_server(server));
        Some((servers[index], reply))
    }
}
