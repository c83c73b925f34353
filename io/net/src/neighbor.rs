//! What this peer knows about reaching one other peer: its links, its dial schedule and its last working relay.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::PeerId;
use quinn::{ConnectionError, Side};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::link::{Link, LinkProtocol, ROUTE_TIMEOUT};
use crate::wire::{CloseCode, MAX_MESSAGE_BYTES};

/// Simultaneous dials and restarts leave more than one link for a few seconds.
const MAX_LINK_COUNT: usize = 4;
/// Each consecutive dial adds this to the delay before the next, up to `MAX_DIAL_BACKOFF`.
const DIAL_BACKOFF_STEP: Duration = Duration::from_millis(50);
/// Short, because it adds to the time until a healed partition is noticed.
const MAX_DIAL_BACKOFF: Duration = Duration::from_secs(1);
/// A dial that follows the previous one by more than this starts without backoff.
const DIAL_BACKOFF_RESET_TIME: Duration = Duration::from_secs(10);
/// The delay before dialing a peer that has reported this peer's removal.
const REMOVED_DIAL_BACKOFF: Duration = Duration::from_secs(60);
/// After every relay has failed to reach a peer, none is asked for this long, so a dead peer causes little traffic.
const RELAY_BACKOFF: Duration = Duration::from_millis(500);
pub(crate) const NOTIFICATION_BUDGET_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

pub(crate) struct Neighbor {
    /// Oldest first.
    pub(crate) links: Vec<Arc<Link>>,
    /// Both ends prefer the link that the peer with the lower ID dialed. This is the local side of that link.
    preferred_side: Side,
    /// Until when a link may be expected to appear.
    link_deadline: Instant,
    /// Whether there has been neither a link nor a dial that ended or outlasted its slot in the dial window.
    pub(crate) is_untried: bool,
    is_dialing: bool,
    consecutive_dial_count: u32,
    /// The start of the dial in progress, or else the earliest start of the next one.
    dial_time: Instant,
    /// Why the last dial or link failed.
    pub(crate) last_error: Option<String>,
    /// Where a relay last saw the peer. A laptop's address in the roster may be out of date.
    pub(crate) observed_address: Option<SocketAddr>,
    /// The addresses that the peer last reported, or that a ticket listed.
    pub(crate) interface_addresses: Vec<SocketAddr>,
    /// When it reported them, unless there has been a link since.
    pub(crate) address_answer_time: Option<Instant>,
    /// Authenticates relayed messages to and from the peer. It is derived at first use.
    pub(crate) shared_key: Option<SecretKey>,
    /// The relay that last carried a message to or from the peer.
    pub(crate) last_relay: Option<PeerId>,
    /// Varies the choice of relays from one failed search to the next.
    pub(crate) failed_search_count: u32,
    pub(crate) relay_retry_time: Instant,
    /// Bytes of notifications in progress.
    pub(crate) notification_budget: Arc<Semaphore>,
}

impl Neighbor {
    pub(crate) fn new(preferred_side: Side, network_start: Instant) -> Self {
        Self {
            links: Vec::new(),
            preferred_side,
            link_deadline: network_start + ROUTE_TIMEOUT,
            is_untried: true,
            is_dialing: false,
            consecutive_dial_count: 0,
            dial_time: network_start,
            last_error: None,
            observed_address: None,
            interface_addresses: Vec::new(),
            address_answer_time: None,
            shared_key: None,
            last_relay: None,
            failed_search_count: 0,
            relay_retry_time: network_start,
            notification_budget: Arc::new(Semaphore::new(NOTIFICATION_BUDGET_BYTES)),
        }
    }

    /// Returns the link for new requests: not stalled if possible, then over UDP, then on the preferred side, then the newest.
    pub(crate) fn get_best_link(&self) -> Option<&Arc<Link>> {
        if let [link] = &self.links[..] {
            return Some(link);
        }
        let is_preferred = |link: &Link| link.connection.side() == self.preferred_side;
        self.links.iter().max_by_key(|link| {
            (link.get_stall_start().is_none(), link.link_protocol == LinkProtocol::Udp, is_preferred(link))
        })
    }

    /// Returns the best link unless it has been stalled for `stall_tolerance`.
    pub(crate) fn get_usable_link(&self, stall_tolerance: Duration) -> Option<Arc<Link>> {
        self.get_best_link().filter(|link| !link.is_stalled(stall_tolerance)).cloned()
    }

    /// Probes the other links if `link` is the best. Otherwise one of them would pass for responsive when `link` stalls.
    pub(crate) fn probe_spare_links(&self, link: &Arc<Link>) {
        if self.get_best_link().is_some_and(|best| Arc::ptr_eq(best, link)) {
            let spare_links = self.links.iter().filter(|other| !Arc::ptr_eq(other, link));
            spare_links.for_each(|spare_link| spare_link.probe_requested.notify_one());
        }
    }

    pub(crate) fn add_link(&mut self, link: Arc<Link>) {
        // If the peer has restarted, it answers these probes with resets.
        self.links.iter().for_each(|older_link| older_link.probe_requested.notify_one());
        if self.links.len() == MAX_LINK_COUNT {
            self.links.remove(0).close(CloseCode::Redundant);
        }
        self.links.push(link);
        (self.is_untried, self.address_answer_time) = (false, None);
    }

    pub(crate) fn remove_link(&mut self, link: &Arc<Link>, error: &ConnectionError) {
        self.links.retain(|other| !Arc::ptr_eq(other, link));
        self.last_error = Some(error.to_string());
        let now = Instant::now();
        let is_removed = CloseCode::Removed.is_cause_of(error);
        let is_final = is_removed || CloseCode::Shutdown.is_cause_of(error);
        self.link_deadline = if is_final { now } else { link.get_recovery_deadline(now) };
        if is_removed {
            self.dial_time = now + REMOVED_DIAL_BACKOFF;
        }
    }

    /// Returns until when a request without a route should wait for a link to this peer.
    pub(crate) fn get_route_deadline(&self, request_start: Instant) -> Instant {
        match self.get_best_link() {
            // A link that is not stalled has just failed the request, and is about to be removed or replaced.
            Some(link) => link.get_recovery_deadline(request_start),
            None => self.link_deadline,
        }
    }

    /// Registers a dial and returns when it may start, or `None` if one is in progress.
    pub(crate) fn begin_dial(&mut self, is_on_demand: bool) -> Option<Instant> {
        if std::mem::replace(&mut self.is_dialing, true) {
            return None;
        }
        if self.dial_time.elapsed() > DIAL_BACKOFF_RESET_TIME {
            self.consecutive_dial_count = 0;
        }
        self.dial_time = self.dial_time.max(Instant::now());
        if is_on_demand && self.consecutive_dial_count == 0 {
            self.link_deadline = Instant::now() + ROUTE_TIMEOUT;
        }
        Some(self.dial_time)
    }

    pub(crate) fn record_dial_error(&mut self, error: String) {
        self.last_error = Some(error);
        self.link_deadline = self.link_deadline.min(Instant::now());
    }

    pub(crate) fn finish_dial(&mut self) {
        (self.is_dialing, self.is_untried) = (false, false);
        let backoff = (DIAL_BACKOFF_STEP * self.consecutive_dial_count).min(MAX_DIAL_BACKOFF);
        self.dial_time = self.dial_time.max(Instant::now() + backoff);
        self.consecutive_dial_count = self.consecutive_dial_count.saturating_add(1);
    }

    /// Returns the start of the dial in progress, unless that dial is a retry.
    pub(crate) fn get_first_dial_start(&self) -> Option<Instant> {
        (self.is_dialing && self.consecutive_dial_count == 0).then_some(self.dial_time)
    }

    pub(crate) fn record_working_relay(&mut self, relay: PeerId) {
        self.last_relay = Some(relay);
        self.relay_retry_time = Instant::now();
    }

    pub(crate) fn record_failed_search(&mut self) {
        self.last_relay = None;
        self.failed_search_count = self.failed_search_count.wrapping_add(1);
        self.relay_retry_time = Instant::now() + RELAY_BACKOFF;
    }
}
