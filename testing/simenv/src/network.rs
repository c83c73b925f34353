//! Message delivery with delay, loss, duplication and partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use meshdrive_core::codec::decode;
use meshdrive_core::environment::{Handler, Method, Priority, Request, Transport, TransportError, UplinkState};
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;

use crate::capacity::Capacities;
use crate::{Event, Process, State, World};

const DEFAULT_LATENCY: Duration = Duration::from_millis(10);
/// Not zero, so that a loop of calls to the local peer lets virtual time advance.
const LOOPBACK_LATENCY: Duration = Duration::from_micros(10);

/// Random faults of each message between two different peers. The default has none.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkFaults {
    /// The maximum of a uniform delay that is added to the link's latency.
    pub jitter: Duration,
    /// Probability that a message is lost.
    pub loss_probability: f64,
    /// Probability that a message is sent twice, each copy with its own delay.
    pub duplication_probability: f64,
    /// Probability that a message is delayed by up to `long_delay`.
    pub long_delay_probability: f64,
    /// See `long_delay_probability`.
    pub long_delay: Duration,
    /// Probability that a call fails as `Unreachable`, instead of timing out, when its request or reply meets a
    /// blocked link or its destination is down.
    pub error_probability: f64,
}

/// A request, notification or reply at the moment it is sent.
#[derive(Clone, Debug)]
pub struct Message {
    /// The sender.
    pub source: PeerId,
    /// The receiver.
    pub destination: PeerId,
    /// The method of the request, also in a reply.
    pub method: Method,
    /// Whether this is a reply.
    pub is_reply: bool,
    /// The encoded request or reply.
    pub payload: Bytes,
}

impl Message {
    /// Returns whether this is a request or notification of type `R`.
    pub fn is_request<R: Request>(&self) -> bool {
        self.method == R::METHOD && !self.is_reply
    }

    /// Decodes the payload if this is a request or notification of type `R`.
    pub fn decode_request<R: Request>(&self) -> Option<R> {
        self.is_request::<R>().then(|| decode(&self.payload).ok())?
    }

    /// Decodes the payload if this is a reply to a request of type `R`.
    pub fn decode_reply<R: Request>(&self) -> Option<R::Reply> {
        (self.method == R::METHOD && self.is_reply).then(|| decode(&self.payload).ok())?
    }
}

/// What a message filter does with a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Sends it, subject to partitions and [`NetworkFaults`].
    Deliver,
    /// Loses it.
    Drop,
    /// Sends it with this additional delay, during which a reply counts as arriving slowly.
    Delay(Duration),
    /// Keeps it until [`World::release_held_messages`].
    Hold,
}

type MessageFilter = Arc<Mutex<dyn FnMut(&Message) -> Verdict + Send>>;

/// Completes one call. Duplicates of a request share it, and the first reply wins.
#[derive(Clone)]
struct ReplySender(Arc<Mutex<Option<oneshot::Sender<Option<Bytes>>>>>);

impl ReplySender {
    /// `None` fails the call as `Unreachable`.
    fn complete_call(&self, reply: Option<Bytes>) {
        if let Some(sender) = self.0.lock().take() {
            let _ = sender.send(reply);
        }
    }
}

#[derive(Clone)]
struct Packet {
    message: Message,
    /// `None` for a notification.
    reply_sender: Option<ReplySender>,
}

#[derive(Default)]
pub(crate) struct Network {
    default_latency: Option<Duration>,
    latencies: BTreeMap<(PeerId, PeerId), Duration>,
    blocked_links: BTreeSet<(PeerId, PeerId)>,
    faults: NetworkFaults,
    filter: Option<MessageFilter>,
    held_packets: Vec<Packet>,
    /// For each source and destination, when the last reply with a [`Verdict::Delay`] is complete.
    slow_reply_ends: BTreeMap<(PeerId, PeerId), Duration>,
    message_count: u64,
    uplink_states: BTreeMap<PeerId, UplinkState>,
    site_uplink_rate: Option<u64>,
    pub capacities: Capacities,
}

impl Network {
    fn get_latency(&self, source: PeerId, destination: PeerId) -> Duration {
        if source == destination {
            return LOOPBACK_LATENCY;
        }
        let link = (source.min(destination), source.max(destination));
        self.latencies.get(&link).copied().or(self.default_latency).unwrap_or(DEFAULT_LATENCY)
    }
}

impl State {
    /// It borrows `packet`, so that a lost one is dropped outside the lock: its payload's destructor may read the clock.
    fn transmit_packet(&mut self, packet: &Packet, extra_delay: Duration) {
        let Message { source, destination, .. } = packet.message;
        let faults = if source == destination { NetworkFaults::default() } else { self.network.faults };
        let extra_delay = extra_delay + self.network.capacities.reserve_link(&packet.message, self.now);
        if self.generate_bool(faults.loss_probability) {
            return;
        }
        let copy_count = 1 + usize::from(self.generate_bool(faults.duplication_probability));
        for packet in std::iter::repeat_n(packet.clone(), copy_count) {
            let jitter =
                if self.generate_bool(faults.long_delay_probability) { faults.long_delay } else { faults.jitter };
            let delay = self.network.get_latency(source, destination) + extra_delay + self.generate_duration(jitter);
            self.schedule_event(delay, Event::Run(Box::new(move |world| world.deliver_packet(packet))));
        }
    }
}

impl World {
    fn send_packet(&self, packet: Packet) {
        let filter = self.lock().network.filter.clone();
        let verdict = filter.map_or(Verdict::Deliver, |filter| filter.lock()(&packet.message));
        let (now, mut state) = (self.get_time(), self.lock());
        state.network.message_count += 1;
        match verdict {
            Verdict::Deliver => state.transmit_packet(&packet, Duration::ZERO),
            Verdict::Delay(delay) => {
                if let Message { source, destination, is_reply: true, .. } = packet.message {
                    let end = state.network.slow_reply_ends.entry((source, destination)).or_default();
                    *end = (now + delay).max(*end);
                }
                state.transmit_packet(&packet, delay);
            }
            Verdict::Hold => state.network.held_packets.push(packet),
            Verdict::Drop => {}
        }
    }

    fn deliver_packet(&self, packet: Packet) {
        let Message { source, destination, is_reply, .. } = packet.message;
        let mut state = self.lock();
        // A malformed request may name any peer, for which no machine must be created.
        let is_reachable = state.machines.get(destination.0 as usize).is_some_and(|machine| machine.boot_id.is_some())
            && !state.network.blocked_links.contains(&(source, destination));
        let error_probability = state.network.faults.error_probability;
        if is_reachable && !is_reply {
            let now = state.now;
            let delay = state.network.capacities.reserve_processor(&packet.message, now);
            state.add_task(Some(destination), Box::pin(self.clone().handle_request(packet, delay)));
        } else if let Some(reply_sender) = packet.reply_sender
            && (is_reachable || state.generate_bool(error_probability))
        {
            drop(state);
            // The sender's payload may own a memory permit, which the receiver must not keep with the bytes.
            reply_sender.complete_call(is_reachable.then(|| Bytes::copy_from_slice(&packet.message.payload)));
        }
    }

    async fn handle_request(self, Packet { message, reply_sender }: Packet, processor_delay: Duration) {
        if !processor_delay.is_zero() {
            self.sleep(processor_delay).await;
        }
        let Message { source, destination, method, payload, .. } = message;
        let handler = self.lock().get_machine(destination).handlers.get(&method).cloned();
        let reply = match handler {
            Some(handler) => handler(source, payload).await.ok(),
            None => None,
        };
        match (reply, reply_sender) {
            (_, None) => {}
            (None, Some(reply_sender)) => reply_sender.complete_call(None),
            (Some(payload), reply_sender) => {
                let message = Message { source: destination, destination: source, method, is_reply: true, payload };
                self.send_packet(Packet { message, reply_sender });
            }
        }
    }

    /// Sets the one-way latency of every link that has none of its own. The default is 10 ms.
    pub fn set_default_latency(&self, latency: Duration) {
        self.lock().network.default_latency = Some(latency);
    }

    /// Sets the one-way latency between `first` and `second`, in both directions.
    pub fn set_latency(&self, first: PeerId, second: PeerId, latency: Duration) {
        self.lock().network.latencies.insert((first.min(second), first.max(second)), latency);
    }

    /// Applies `faults` to the messages sent from now on.
    pub fn set_network_faults(&self, faults: NetworkFaults) {
        self.lock().network.faults = faults;
    }

    /// Loses each message that arrives at `destination` from `source`. The other direction still works.
    pub fn block_link(&self, source: PeerId, destination: PeerId) {
        if source != destination {
            self.lock().network.blocked_links.insert((source, destination));
        }
    }

    /// Blocks both directions between each peer of `first_side` and each of `second_side`. Other peers reach both.
    pub fn partition_network(&self, first_side: &[PeerId], second_side: &[PeerId]) {
        for &first in first_side {
            for &second in second_side {
                self.block_link(first, second);
                self.block_link(second, first);
            }
        }
    }

    /// Blocks both directions between `peer` and every peer started so far.
    pub fn isolate_peer(&self, peer: PeerId) {
        let peers: Vec<PeerId> = (0..self.lock().machines.len() as u32).map(PeerId).collect();
        self.partition_network(&[peer], &peers);
    }

    /// Unblocks every link to and from `peer`.
    pub fn reconnect_peer(&self, peer: PeerId) {
        self.lock().network.blocked_links.retain(|&(source, destination)| source != peer && destination != peer);
    }

    /// Unblocks every link.
    pub fn heal_network(&self) {
        self.lock().network.blocked_links.clear();
    }

    /// Calls `filter` for each message when it is sent, in place of any earlier filter. It may call this world.
    pub fn set_message_filter(&self, filter: impl FnMut(&Message) -> Verdict + Send + 'static) {
        let previous_filter = self.lock().network.filter.replace(Arc::new(Mutex::new(filter)));
        drop(previous_filter);
    }

    /// Removes the message filter.
    pub fn clear_message_filter(&self) {
        self.set_message_filter(|_| Verdict::Deliver);
    }

    /// Sends the messages that got [`Verdict::Hold`], without filtering them again.
    pub fn release_held_messages(&self) {
        let packets = std::mem::take(&mut self.lock().network.held_packets);
        for packet in &packets {
            self.lock().transmit_packet(packet, Duration::ZERO);
        }
    }

    /// Sets what transports report about the uplink of `peer`. It does not delay any message.
    pub fn set_uplink_state(&self, peer: PeerId, state: UplinkState) {
        self.lock().network.uplink_states.insert(peer, state);
    }

    /// Sets the rate that all peers report for their sites' uplinks.
    pub fn set_site_uplink_rate(&self, bytes_per_second: u64) {
        self.lock().network.site_uplink_rate = Some(bytes_per_second);
    }

    /// Returns the number of requests, notifications and replies sent so far.
    pub fn get_message_count(&self) -> u64 {
        self.lock().network.message_count
    }
}

impl Process {
    fn send_request(&self, destination: PeerId, method: Method, payload: Bytes, reply_sender: Option<ReplySender>) {
        if self.is_alive(&mut self.world.lock()) {
            let message = Message { source: self.peer, destination, method, is_reply: false, payload };
            self.world.send_packet(Packet { message, reply_sender });
        }
    }
}

impl Transport for Process {
    fn call(
        &self,
        peer: PeerId,
        method: Method,
        _priority: Priority,
        payload: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, TransportError>> {
        let process = self.clone();
        Box::pin(async move {
            let (sender, receiver) = oneshot::channel();
            // This reference keeps the channel open, so the caller cannot tell that a message was lost.
            let reply_sender = ReplySender(Arc::new(Mutex::new(Some(sender))));
            process.send_request(peer, method, payload, Some(reply_sender.clone()));
            let reply = receiver.await.ok().flatten();
            reply.ok_or_else(|| TransportError::Unreachable { peer, reason: "simulated connection failure".into() })
        })
    }

    fn notify(&self, peer: PeerId, method: Method, _priority: Priority, payload: Bytes) {
        self.send_request(peer, method, payload, None);
    }

    fn register_handler(&self, method: Method, handler: Handler) {
        if self.is_alive(&mut self.world.lock()) {
            let previous_handler = self.world.lock().get_machine(self.peer).handlers.insert(method, handler);
            drop(previous_handler);
        }
    }

    fn get_round_trip_time(&self, peer: PeerId) -> Option<Duration> {
        Some(2 * self.world.lock().network.get_latency(self.peer, peer))
    }

    fn get_uplink_state(&self) -> Option<UplinkState> {
        self.world.lock().network.uplink_states.get(&self.peer).copied()
    }

    fn get_site_uplink_rate(&self) -> Option<u64> {
        self.world.lock().network.site_uplink_rate
    }

    fn get_site_link_rate(&self, peer: PeerId) -> Option<u64> {
        self.world.lock().network.uplink_states.get(&peer).map(|state| state.bytes_per_second)
    }

    fn get_reply_idle_time(&self, peer: PeerId) -> Option<Duration> {
        let end = *self.world.lock().network.slow_reply_ends.get(&(peer, self.peer))?;
        Some(self.world.get_time().saturating_sub(end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Simulation;

    struct ClockReadingPayload(World);

    impl AsRef<[u8]> for ClockReadingPayload {
        fn as_ref(&self) -> &[u8] {
            b"payload"
        }
    }

    impl Drop for ClockReadingPayload {
        fn drop(&mut self) {
            self.0.get_time();
        }
    }

    #[test]
    fn destructor_of_a_lost_payload_does_not_deadlock() {
        let simulation = Simulation::new(1);
        simulation.set_network_faults(NetworkFaults { loss_probability: 1.0, ..NetworkFaults::default() });
        let payload = Bytes::from_owner(ClockReadingPayload(World::clone(&simulation)));
        simulation.start_peer(PeerId(0)).transport.notify(PeerId(1), Method(0), Priority::Control, payload);
        assert_eq!(simulation.get_message_count(), 1);
    }
}
