//! One QUIC connection, its memory budgets, and the detection of a stalled remote peer.
//!
//! QUIC runs in the remote process, so its acknowledgements stop when that process is killed, paused or cut off. A
//! link is *stalled* once a request and then a probe have both gone unacknowledged, until the next acknowledgement.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use event_listener::Event;
use futures::FutureExt;
use futures::future::OptionFuture;
use meshdrive_core::environment::{MAX_CHAIN_LENGTH, Priority};
use meshdrive_core::ids::{PublicKey, SiteId};
use quinn::Connection;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify, OwnedSemaphorePermit, Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::ack_counter::AckCounter;
use crate::ack_margin::{AckMargin, LinkMargin};
use crate::congestion::{ControllerInputs, PathProfile};
use crate::ip::is_private_ip;
use crate::rate_limit::PRIORITY_COUNT;
use crate::tls::get_remote_key;
use crate::topology::MAX_RELAY_COUNT;
use crate::uplink::{ClockOffset, MAX_ACK_DELAY, Uplink, read_timestamp};
use crate::wire::{CloseCode, Failure, MAX_MESSAGE_BYTES, RequestHeader, Timestamp};

/// Requests wait this long for a link after a start, a stall or a lost connection. Later requests fail at once.
pub(crate) const ROUTE_TIMEOUT: Duration = Duration::from_secs(3);

/// A request that tolerates a longer stall still probes after this time, because stalls are the measure of overload.
const MAX_FIRST_PROBE_DELAY: Duration = Duration::from_millis(500);
/// A round trip that exceeds the minimum by more than this is attributed to a pause, not to a queue.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);

/// A longer message may wait for its sender's pacer, so its arrival time says nothing about the path.
const MAX_TIMED_BYTES: usize = 4 << 10;
/// A message with a full chunk is usually one of many, so it does not displace other connections' traffic.
const MAX_URGENT_BYTES: usize = 1 << 20;
/// Bytes of unanswered requests of each priority. Separate budgets keep bulk requests from blocking control requests.
const OUTBOUND_BUDGET_BYTES: usize = 32 << 20;
/// Bytes of unanswered chain requests with each successor count. Such a request waits only for requests with a lower
/// count, so chains cannot deadlock, even where many senders share a relay's link.
const CHAIN_BUDGET_BYTES: usize = MAX_MESSAGE_BYTES;
const TOTAL_OUTBOUND_BYTES: usize = PRIORITY_COUNT * OUTBOUND_BUDGET_BYTES + MAX_CHAIN_LENGTH * CHAIN_BUDGET_BYTES;
/// Bytes of received requests in progress and of their unacknowledged replies.
const INBOUND_BUDGET_BYTES: usize = 256 << 20;

/// Bytes of packets, with their headers and retransmissions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names describe the fields")]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl std::ops::AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.sent_bytes = self.sent_bytes.saturating_add(other.sent_bytes);
        self.received_bytes = self.received_bytes.saturating_add(other.received_bytes);
    }
}

const _: () = assert!(TOTAL_OUTBOUND_BYTES < INBOUND_BUDGET_BYTES);
/// A message counts as at least this long, so a budget also bounds the number of messages.
const MIN_MESSAGE_COST: usize = 32 << 10;
/// Connection-level flow control ignores priorities, so a member's window exceeds the budgets and never binds.
pub(crate) const MEMBER_WINDOW: u32 = 2 * INBOUND_BUDGET_BYTES as u32;
/// What a key that is not in the roster can make this peer buffer.
pub(crate) const INITIAL_RECEIVE_WINDOW: u32 = 256 << 10;
/// quinn allocates state for every permitted stream, so only a busy connection gets `MAX_STREAM_LIMIT`.
pub(crate) const INITIAL_STREAM_LIMIT: u32 = 100;
/// A cancelled request returns its budget at once, but keeps its stream until the remote handler ends.
const SPARE_STREAM_COUNT: u32 = 1024;
/// More streams than all outbound budgets admit.
const MAX_STREAM_LIMIT: u32 = (TOTAL_OUTBOUND_BYTES / MIN_MESSAGE_COST) as u32 + SPARE_STREAM_COUNT;

/// For how long a request checks that its link responds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Probing {
    /// For the link to the destination. No other route replaces a destination that fails later, and a long poll would
    /// cause many probes.
    UntilAcknowledged,
    /// For the link to a relay, which may fail before the reply passes.
    Continuously,
}

/// The state that a link shares with its congestion controller.
#[derive(Default)]
pub(crate) struct ControllerHandles {
    pub(crate) inputs: Arc<ControllerInputs>,
    pub(crate) acks: Arc<AckCounter>,
}

/// What carries the packets of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkProtocol {
    /// The normal case.
    Udp,
    /// A tunnel over TCP.
    Tls,
}

/// Bounds the unanswered requests of one class on one link.
///
/// A relayed request holds the budget of its previous link while it waits, so a ring of relays with full budgets would
/// deadlock. It may therefore take a reserved slot instead. The holder of a slot waits only for slots with a lower index.
struct OutboundBudget {
    capacity_bytes: usize,
    bytes: Arc<Semaphore>,
    /// One request each, indexed by the number of relays that it may still pass.
    relay_slots: [Arc<Semaphore>; MAX_RELAY_COUNT as usize],
}

impl OutboundBudget {
    fn new(capacity_bytes: usize) -> Self {
        let relay_slots = std::array::from_fn(|_| Arc::new(Semaphore::new(1)));
        Self { capacity_bytes, bytes: Arc::new(Semaphore::new(capacity_bytes)), relay_slots }
    }

    async fn reserve_bytes(&self, byte_count: u32, remaining_relay_count: Option<u8>) -> OwnedSemaphorePermit {
        let slot = remaining_relay_count.and_then(|count| self.relay_slots.get(usize::from(count)));
        let permit = tokio::select! {
            biased;
            permit = self.bytes.clone().acquire_many_owned(byte_count) => permit,
            Some(permit) = OptionFuture::from(slot.map(|slot| slot.clone().acquire_owned())) => permit,
        };
        permit.expect("a budget is never closed")
    }

    fn is_in_use(&self) -> bool {
        self.bytes.available_permits() < self.capacity_bytes
            || self.relay_slots.iter().any(|slot| slot.available_permits() == 0)
    }
}

pub(crate) struct Link {
    pub(crate) link_protocol: LinkProtocol,
    pub(crate) connection: Connection,
    pub(crate) remote_key: PublicKey,
    pub(crate) probe_requested: Notify,
    pub(crate) guest_request_lock: Mutex<()>,
    /// Whether a guest's complete request is being handled.
    pub(crate) has_guest_request: AtomicBool,
    /// The site whose uplink rate was in the last reply.
    pub(crate) last_reported_site: parking_lot::Mutex<Option<SiteId>>,
    /// The part of the traffic that `wan_traffic` has seen.
    pub(crate) counted_traffic: parking_lot::Mutex<Traffic>,
    urgent_message_sent: Notify,
    clock_offset: parking_lot::Mutex<ClockOffset>,
    controller: ControllerHandles,
    ack_margin: LinkMargin,
    /// Indexed by [`Priority`].
    outbound_budgets: [OutboundBudget; PRIORITY_COUNT],
    /// Indexed by the successor count.
    chain_budgets: [OutboundBudget; MAX_CHAIN_LENGTH],
    inbound_budget: Semaphore,
    stalled_since: watch::Sender<Option<Instant>>,
}

impl Link {
    pub(crate) fn new(
        connection: Connection,
        link_protocol: LinkProtocol,
        controller: ControllerHandles,
        ack_margin: Arc<AckMargin>,
    ) -> Self {
        let remote_key = get_remote_key(&connection);
        Self {
            remote_key,
            connection,
            link_protocol,
            probe_requested: Notify::new(),
            guest_request_lock: Mutex::new(()),
            has_guest_request: AtomicBool::new(false),
            last_reported_site: None.into(),
            counted_traffic: Default::default(),
            urgent_message_sent: Notify::new(),
            clock_offset: Default::default(),
            controller,
            ack_margin: LinkMargin::new(remote_key, ack_margin),
            outbound_budgets: std::array::from_fn(|_| OutboundBudget::new(OUTBOUND_BUDGET_BYTES)),
            chain_budgets: std::array::from_fn(|_| OutboundBudget::new(CHAIN_BUDGET_BYTES)),
            inbound_budget: Semaphore::new(INBOUND_BUDGET_BYTES),
            stalled_since: watch::Sender::new(None),
        }
    }

    /// Replaces the limits for a guest with those for a peer in the roster.
    pub(crate) fn apply_member_limits(&self, path: PathProfile, uplink: &Arc<Uplink>) {
        // TCP's slow start and retransmissions would look like a queue on the site's uplink.
        if self.link_protocol == LinkProtocol::Udp {
            self.controller.inputs.uplink.get_or_init(|| uplink.clone());
        }
        let ip = self.connection.remote_address().ip().to_canonical();
        let has_private_address = is_private_ip(ip) || ip.is_loopback();
        self.controller.inputs.path.lock().get_or_insert(PathProfile { has_private_address, ..path });
        self.connection.set_receive_window(MEMBER_WINDOW.into());
    }

    /// Returns what is known about the path to the remote peer.
    pub(crate) fn get_path(&self) -> &ControllerInputs {
        &self.controller.inputs
    }

    /// Measures the delay of a message that has arrived, unless it may have waited behind content at its sender.
    pub(crate) fn record_arrival(&self, priority: Priority, length: usize, send_time: Timestamp) {
        let is_urgent = priority >= Priority::Interactive && length <= MAX_TIMED_BYTES;
        if let Some(uplink) = self.get_path().get_uplink().filter(|_| is_urgent) {
            let offset = read_timestamp().wrapping_sub(send_time);
            uplink.record_inbound_delay(self.clock_offset.lock().measure_delay(offset, std::time::Instant::now()));
        }
    }

    pub(crate) fn raise_stream_limits(&self) {
        self.connection.set_max_concurrent_bi_streams(MAX_STREAM_LIMIT.into());
        self.connection.set_max_concurrent_uni_streams(MAX_STREAM_LIMIT.into());
    }

    pub(crate) fn close(&self, code: CloseCode) {
        self.connection.close(code.into(), code.get_reason());
    }

    /// If this peer relays the request, `remaining_relay_count` is the most relays that it passes after this one.
    pub(crate) async fn reserve_outbound(
        &self,
        header: &RequestHeader,
        remaining_relay_count: Option<u8>,
    ) -> Result<OwnedSemaphorePermit, Failure> {
        let budget = match header.successor_count {
            None => &self.outbound_budgets[header.priority as usize],
            Some(count) => self.chain_budgets.get(usize::from(count)).ok_or_else(|| {
                Failure::Refused(format!("{count} successors exceed the limit of {MAX_CHAIN_LENGTH} peers in a chain"))
            })?,
        };
        let cost = header.length.max(MIN_MESSAGE_COST) as u32;
        Ok(budget.reserve_bytes(cost, remaining_relay_count).await)
    }

    pub(crate) fn reserve_inbound(&self, length: usize) -> Result<SemaphorePermit<'_>, Failure> {
        self.inbound_budget.try_acquire_many(length.max(MIN_MESSAGE_COST) as u32).map_err(|_| {
            Failure::Refused(format!("the connection has over {INBOUND_BUDGET_BYTES} bytes of requests in progress"))
        })
    }

    /// Returns whether a request is in progress in either direction.
    pub(crate) fn is_in_use(&self) -> bool {
        self.inbound_budget.available_permits() < INBOUND_BUDGET_BYTES
            || self.outbound_budgets.iter().chain(&self.chain_budgets).any(OutboundBudget::is_in_use)
    }

    /// Returns whether a packet that was sent within the last `duration` has been acknowledged.
    pub(crate) fn has_recent_ack(&self, duration: Duration) -> bool {
        let (acks, start_time) = (&self.controller.acks, Instant::now().checked_sub(duration));
        start_time.map_or_else(|| acks.get_count() > 0, |time| acks.has_ack_since(time.into_std()))
    }

    pub(crate) fn get_stall_start(&self) -> Option<Instant> {
        *self.stalled_since.borrow()
    }

    /// Returns when requests stop waiting for this link, which failed at `failure_time` unless it stalled before.
    pub(crate) fn get_recovery_deadline(&self, failure_time: Instant) -> Instant {
        self.get_stall_start().unwrap_or(failure_time) + ROUTE_TIMEOUT
    }

    /// Returns whether the link has been stalled for at least `tolerance`.
    pub(crate) fn is_stalled(&self, tolerance: Duration) -> bool {
        self.get_stall_start().is_some_and(|start| start.elapsed() >= tolerance)
    }

    /// Completes when `is_stalled(tolerance)` holds. The caller has a request in progress on this link.
    pub(crate) async fn wait_until_stalled(&self, tolerance: Duration, probing: Probing) {
        let mut stalled_since = self.stalled_since.subscribe();
        let mut probe_requests = pin!(self.request_probes(tolerance.min(MAX_FIRST_PROBE_DELAY), probing).fuse());
        loop {
            let deadline = stalled_since.borrow_and_update().map(|start| start + tolerance);
            tokio::select! {
                biased;
                _ = stalled_since.changed() => {}
                Some(()) = OptionFuture::from(deadline.map(sleep_until)) => return,
                () = &mut probe_requests => {}
            }
        }
    }

    /// Requests a probe after each interval without an acknowledgement. The intervals grow with the request's age.
    async fn request_probes(&self, min_interval: Duration, probing: Probing) {
        let request_start = Instant::now();
        loop {
            let ack_count = self.controller.acks.get_count();
            sleep(self.get_ack_timeout().max(min_interval).max(request_start.elapsed() / 3)).await;
            // An acknowledgement of an earlier packet may have been in transit when the path failed.
            let acks = &self.controller.acks;
            if acks.get_count() == ack_count || !acks.has_ack_since(request_start.into_std()) {
                self.probe_requested.notify_one();
            } else if probing == Probing::UntilAcknowledged {
                return;
            }
        }
    }

    /// Sends probes until an acknowledgement arrives. Notifies `link_changes` when a stall begins and when it ends.
    pub(crate) async fn probe_until_acknowledged(&self, link_changes: &Event) {
        let (ack_count, record_false_alarm) = (self.controller.acks.get_count(), self.ack_margin.prepare_false_alarm());
        if self.send_probe(ack_count, Duration::ZERO).await {
            return;
        }
        let stall_start = Instant::now();
        self.stalled_since.send_replace(Some(stall_start));
        link_changes.notify(usize::MAX);
        while !self.send_probe(ack_count, stall_start.elapsed() / 4).await {}
        record_false_alarm();
        self.stalled_since.send_replace(None);
        link_changes.notify(usize::MAX);
    }

    /// Returns whether the acknowledgement count exceeded `ack_count` within the ack timeout plus `backoff`.
    async fn send_probe(&self, ack_count: u64, backoff: Duration) -> bool {
        self.send_probe_datagram();
        timeout(self.get_ack_timeout() + backoff, self.controller.acks.wait_until_above(ack_count)).await.is_ok()
    }

    pub(crate) async fn wait_for_black_hole(&self) {
        self.controller.acks.wait_for_black_hole().await;
    }

    pub(crate) fn send_probe_datagram(&self) {
        // This fails only on a closed connection, whose task then stops probing.
        _ = self.connection.send_datagram(Bytes::from_static(&[0]));
    }

    /// Counts a message as urgent or as bulk until the result is dropped.
    pub(crate) fn track_urgency(&self, priority: Priority, length: usize) -> impl Sized {
        let ControllerInputs { urgent_bytes, bulk_bytes, .. } = &*self.controller.inputs;
        let counter = if priority != Priority::Bulk && length < MAX_URGENT_BYTES { urgent_bytes } else { bulk_bytes };
        counter.fetch_add(length as u64, Ordering::Relaxed);
        scopeguard::guard((), move |()| _ = counter.fetch_sub(length as u64, Ordering::Relaxed))
    }

    pub(crate) fn record_sent_message(&self, priority: Priority) {
        if priority != Priority::Bulk {
            self.urgent_message_sent.notify_one();
        }
    }

    /// Follows each urgent message with a probe, whose acknowledgement reveals the loss of the message's last packet
    /// one round trip before QUIC's own timeout does.
    pub(crate) async fn send_tail_probes(&self) -> ! {
        loop {
            self.urgent_message_sent.notified().await;
            // QUIC declares a packet lost after 9/8 of a round trip at the earliest, so an earlier probe gains nothing.
            sleep(self.get_round_trip() / 8).await;
            self.send_probe_datagram();
        }
    }

    /// Returns the smoothed round trip, without the samples of many seconds that follow a pause of either peer.
    pub(crate) fn get_round_trip(&self) -> Duration {
        self.connection.rtt().min(self.connection.min_rtt() + MAX_QUEUE_DELAY)
    }

    /// Returns how much the smoothed round trip exceeds the minimum.
    pub(crate) fn get_queueing_delay(&self) -> Duration {
        self.connection.rtt().saturating_sub(self.connection.min_rtt())
    }

    fn get_ack_timeout(&self) -> Duration {
        self.get_round_trip() * 5 / 4 + MAX_ACK_DELAY + self.ack_margin.get_margin()
    }
}
