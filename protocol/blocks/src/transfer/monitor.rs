//! Failure detection for running transfers.
//!
//! A transfer's duration says little: it depends on size, queues and the peers upstream. So while a request is
//! outstanding its peer is pinged at control priority, and only an unanswered ping counts as a failure.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::{Environment, MonotonicTime, Request, TransportError, wait_for_reply};
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::PingRequest;

/// How long a peer stays suspect after its last unanswered ping.
const SUSPICION_PERIOD: Duration = Duration::from_secs(10);
/// The longest interval between pings.
const MAX_PING_INTERVAL: Duration = Duration::from_millis(500);

/// How long a late reply raises the ping timeout, beyond the raise itself for [`Tolerance::High`].
const EXTRA_TIMEOUT_LIFETIME: Duration = Duration::from_secs(3);
/// A peer whose replies raise the ping timeout of [`Tolerance::High`] by this much is overloaded.
const MIN_OVERLOAD_TIMEOUT: Duration = Duration::from_secs(1);

/// For how long the delay of a ping counts toward [`BlockService::estimate_queueing_delay`].
const PING_DELAY_LIFETIME: Duration = Duration::from_millis(500);

/// The most that the queue of this peer's own uplink adds to a wait. Longer samples come from pauses.
const MAX_CONGESTION_DELAY: Duration = Duration::from_secs(5);

/// Bounds the wait for a stuck holder. Content leaves in order, so it counts from the reply to the previous request.
const CONTENT_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the wait of one request with content behind all earlier ones.
const MAX_CONTENT_TIME: Duration = Duration::from_secs(3600);
/// A request with fewer bytes may have overtaken earlier ones. So may one with a sixteenth of a small chunk size.
const MIN_ORDERED_BYTES: usize = 16 << 10;

/// When a request with content was sent, and when it was answered.
#[derive(Clone, Copy, Default)]
pub struct ContentCall {
    sent_at: MonotonicTime,
    answered_at: MonotonicTime,
}

/// How long a peer may be silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tolerance {
    /// Little more than a round trip. For requests that are cheap to duplicate.
    Low,
    /// Over a second, which covers lost packets and a busy host.
    High,
}

impl Tolerance {
    fn get_first_ping_delay(self) -> Duration {
        match self {
            Self::Low => Duration::from_millis(5),
            Self::High => MAX_PING_INTERVAL,
        }
    }

    /// Returns what a ping that was answered `delay` late adds to the ping timeout, and for how long.
    fn compute_extra_timeout(self, delay: Duration) -> (Duration, Duration) {
        match self {
            Self::Low => ((delay * 2).min(Duration::from_millis(400)), EXTRA_TIMEOUT_LIFETIME),
            // Giving up on a holder discards all that is queued for it. The raise must last until the next late reply.
            Self::High => {
                let timeout = (delay * 2).min(Duration::from_secs(7));
                (timeout, EXTRA_TIMEOUT_LIFETIME + timeout)
            }
        }
    }

    fn compute_ping_timeout(self, round_trip_time: Duration) -> Duration {
        match self {
            Self::Low => Duration::from_millis(15) + round_trip_time * 3 / 2,
            Self::High => Duration::from_secs(1) + round_trip_time * 4,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct PeerActivity {
    last_reply_at: Option<MonotonicTime>,
    last_ping_at: Option<MonotonicTime>,
    /// When the first ping since the last reply was sent.
    silent_since: Option<MonotonicTime>,
    /// For each [`Tolerance`], twice the queueing delay of a recent ping, and when that expires. Hedging around a busy
    /// peer only adds load.
    extra_timeouts: [(Duration, MonotonicTime); 2],
    /// How much longer than the minimum round trip the last answered ping took, and when that expires.
    ping_delay: (Duration, MonotonicTime),
    /// When the last ping was answered, if that answer reported an impaired disk.
    impairment_time: Option<MonotonicTime>,
}

impl PeerActivity {
    fn get_extra_timeout(&self, tolerance: Tolerance, now: MonotonicTime) -> Duration {
        let (timeout, expires_at) = self.extra_timeouts[tolerance as usize];
        if now < expires_at { timeout } else { Duration::ZERO }
    }
}

/// The recent replies and pings of each peer that this peer has called.
#[derive(Clone, Default)]
pub struct ActivityTable(Arc<Mutex<HashMap<PeerId, PeerActivity>>>);

impl ActivityTable {
    fn get_activity(&self, peer: PeerId) -> PeerActivity {
        self.0.lock().get(&peer).copied().unwrap_or_default()
    }

    fn record_reply(&self, peer: PeerId, now: MonotonicTime) {
        let mut peers = self.0.lock();
        let activity = peers.entry(peer).or_default();
        *activity = PeerActivity { last_reply_at: Some(now), last_ping_at: None, silent_since: None, ..*activity };
    }

    fn record_queueing_delay(&self, peer: PeerId, delay: Duration, now: MonotonicTime) {
        let mut peers = self.0.lock();
        let activity = peers.entry(peer).or_default();
        for tolerance in [Tolerance::Low, Tolerance::High] {
            let (timeout, lifetime) = tolerance.compute_extra_timeout(delay);
            if timeout >= activity.get_extra_timeout(tolerance, now) {
                activity.extra_timeouts[tolerance as usize] = (timeout, now + lifetime);
            }
        }
    }

    pub(crate) fn get_impairment_time(&self, peer: PeerId) -> Option<MonotonicTime> {
        self.get_activity(peer).impairment_time
    }

    /// Pings `peer`, unless another request has done so after `since`.
    pub(crate) fn send_ping(&self, environment: &Environment, peer: PeerId, since: MonotonicTime) {
        let now = environment.get_time();
        {
            let mut peers = self.0.lock();
            let activity = peers.entry(peer).or_default();
            if activity.last_ping_at > Some(since) {
                return;
            }
            activity.last_ping_at = Some(now);
            activity.silent_since.get_or_insert(now);
        }
        let reply = environment.call(peer, &PingRequest, SUSPICION_PERIOD);
        let due_at = now + environment.transport.get_round_trip_time(peer).unwrap_or_default();
        let earliest_time = now + environment.transport.get_min_round_trip_time(peer).unwrap_or_default();
        let (table, runtime) = (self.clone(), environment.runtime.clone());
        environment.spawn(async move {
            if let Ok(reply) = reply.await {
                let now = runtime.get_time();
                table.record_reply(peer, now);
                table.record_queueing_delay(peer, now.saturating_sub(due_at), now);
                let mut peers = table.0.lock();
                let activity = peers.entry(peer).or_default();
                activity.impairment_time = reply.has_impaired_disk.then_some(now);
                activity.ping_delay = (now.saturating_sub(earliest_time), now + PING_DELAY_LIFETIME);
            }
        });
    }
}

impl BlockService {
    /// Returns whether `peer` has left a recent ping unanswered for longer than `tolerance` allows.
    pub(crate) fn is_suspect(&self, peer: PeerId, tolerance: Tolerance) -> bool {
        let activity = self.activity.get_activity(peer);
        let (Some(silent_since), Some(last_ping_at)) = (activity.silent_since, activity.last_ping_at) else {
            return false;
        };
        let now = self.environment.get_time();
        now < last_ping_at + SUSPICION_PERIOD && now >= silent_since + self.compute_ping_timeout(peer, tolerance)
    }

    /// Returns whether `peer` has recently answered a ping, but late. It or this peer is then short of CPU time.
    pub(crate) fn is_overloaded(&self, peer: PeerId) -> bool {
        let now = self.environment.get_time();
        self.activity.get_activity(peer).get_extra_timeout(Tolerance::High, now) >= MIN_OVERLOAD_TIMEOUT
    }

    /// Returns the queueing delay of the slowest peers that transfers have just waited for.
    ///
    /// It is at most twice that of the second slowest, since one peer may be slow at any load.
    pub fn estimate_queueing_delay(&self) -> Duration {
        let (peers, now) = (self.activity.0.lock(), self.environment.get_time());
        let delays =
            peers.values().filter(|activity| now < activity.ping_delay.1).map(|activity| activity.ping_delay.0);
        let (highest, second) = delays.fold((Duration::ZERO, Duration::ZERO), |(highest, second), delay| {
            (highest.max(delay), second.max(highest.min(delay)))
        });
        highest.min(second * 2)
    }

    /// Pings `peer` whenever it has been silent for a while, and completes when a ping stays unanswered.
    pub(crate) async fn wait_until_unresponsive(&self, peer: PeerId, tolerance: Tolerance) {
        let mut interval = tolerance.get_first_ping_delay();
        loop {
            let since = self.environment.get_time();
            let is_silent = || self.activity.get_activity(peer).last_reply_at <= Some(since);
            self.environment.sleep(interval + self.get_congestion_delay()).await;
            if is_silent() {
                self.activity.send_ping(&self.environment, peer, since);
                self.environment.sleep(self.compute_ping_timeout(peer, tolerance)).await;
                if is_silent() {
                    return;
                }
            }
            interval = (interval * 3).min(MAX_PING_INTERVAL);
        }
    }

    /// Completes after `peer` has answered anything, such as the ping that [`Self::wait_until_unresponsive`] has given up on.
    pub(crate) async fn wait_until_responsive(&self, peer: PeerId) {
        let since = self.environment.get_time();
        while self.activity.get_activity(peer).last_reply_at <= Some(since) {
            self.environment.sleep(MAX_PING_INTERVAL).await;
        }
    }

    /// Calls `peer`, and records whether it answered.
    pub(crate) async fn call_peer<R: Request>(
        &self,
        peer: PeerId,
        request: R,
        timeout: Duration,
    ) -> Result<R::Reply, TransportError> {
        let started_at = self.environment.get_time();
        let reply = self.environment.call(peer, &request, timeout);
        drop(request);
        let result = reply.await;
        match &result {
            Ok(_) => self.activity.record_reply(peer, self.environment.get_time()),
            Err(_) => self.activity.send_ping(&self.environment, peer, started_at),
        }
        result
    }

    /// Calls `peer`, and fails as soon as it leaves a ping unanswered for over a second.
    pub async fn call_while_responsive<R: Request>(
        &self,
        peer: PeerId,
        request: R,
        timeout: Duration,
    ) -> Result<R::Reply, TransportError> {
        let failure = self.wait_until_unresponsive(peer, Tolerance::High);
        wait_for_reply(peer, self.call_peer(peer, request, timeout), failure).await
    }

    /// Sends `request` with `length` bytes of content, and waits for as long as `peer` answers pings and earlier content
    /// arrives. A reply shows the latter if `is_progress` holds.
    pub(crate) async fn call_with_content<R: Request>(
        &self,
        peer: PeerId,
        request: R,
        length: usize,
        is_progress: fn(&R::Reply) -> bool,
    ) -> Result<R::Reply, TransportError> {
        // During an outage, each retry would otherwise queue the whole window again.
        if self.is_suspect(peer, Tolerance::High) {
            self.call_while_responsive(peer, PingRequest, CONTENT_TIMEOUT).await?;
        }
        let (environment, sent_at) = (&self.environment, self.environment.get_time());
        let _transit = self.memory_budget.upload_progress.track_transit();
        let stall = async {
            let mut remaining = CONTENT_TIMEOUT;
            while !remaining.is_zero() {
                environment.sleep(remaining).await;
                let predecessor = Some(*self.last_content_call.lock()).filter(|call| call.sent_at <= sent_at);
                remaining = predecessor
                    .map_or(Duration::ZERO, |call| environment.get_remaining_time(call.answered_at + CONTENT_TIMEOUT));
            }
        };
        let reply = wait_for_reply(peer, self.call_while_responsive(peer, request, MAX_CONTENT_TIME), stall).await?;
        if length >= MIN_ORDERED_BYTES.min(self.get_topology().roster.chunk_size as usize / 16) && is_progress(&reply) {
            *self.last_content_call.lock() = ContentCall { sent_at, answered_at: environment.get_time() };
        }
        Ok(reply)
    }

    /// Pings `peer`, and returns whether it has answered anything within the timeout of [`Tolerance::High`].
    pub(crate) async fn probe_peer(&self, peer: PeerId) -> bool {
        let (since, timeout) = (self.environment.get_time(), self.compute_ping_timeout(peer, Tolerance::High));
        self.activity.send_ping(&self.environment, peer, since.saturating_sub(MAX_PING_INTERVAL));
        self.environment.sleep(timeout).await;
        self.activity.get_activity(peer).last_reply_at > Some(since)
    }

    /// Returns the measured round-trip time to `peer`, or else an estimate.
    pub(crate) fn get_round_trip_time(&self, peer: PeerId) -> Duration {
        let measured = self.environment.transport.get_round_trip_time(peer);
        measured.unwrap_or_else(|| self.get_topology().estimate_round_trip_time(peer))
    }

    fn compute_ping_timeout(&self, peer: PeerId, tolerance: Tolerance) -> Duration {
        let extra_timeout = self.activity.get_activity(peer).get_extra_timeout(tolerance, self.environment.get_time());
        tolerance.compute_ping_timeout(self.get_round_trip_time(peer)) + extra_timeout.max(self.get_congestion_delay())
    }

    /// Returns how much longer a reply may take because all links are delayed. Pings and hedges would add to that queue.
    pub(crate) fn get_congestion_delay(&self) -> Duration {
        (2 * self.environment.transport.get_common_delay()).min(MAX_CONGESTION_DELAY)
    }
}
