//! Counts the acknowledgements that a connection receives.
//!
//! quinn's frame statistics include repeated ACK frames, which also arrive through a one-way partition. Only the
//! congestion controller is told about *new* acknowledgements, so this module wraps it.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use event_listener::Event;
use meshdrive_core::environment::wait_until;
use parking_lot::Mutex;
use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;
use tokio::sync::Notify;

/// The least that QUIC needs of a path.
const MIN_DATAGRAM_BYTES: u64 = 1200;
/// quinn returns to [`MIN_DATAGRAM_BYTES`] after 4 losses of long packets, so that this many show that those fail too.
const BLACK_HOLE_LOSS_COUNT: u64 = 12;

#[derive(Default)]
pub(crate) struct AckCounter {
    count: AtomicU64,
    /// When the newest acknowledged packet was sent.
    last_send_time: Mutex<Option<Instant>>,
    /// The losses of at least [`MIN_DATAGRAM_BYTES`] since a packet of that length was acknowledged.
    long_loss_count: AtomicU64,
    changes: Event,
    black_hole_detected: Notify,
}

impl AckCounter {
    pub(crate) fn get_count(&self) -> u64 {
        self.count.load(Ordering::Relaxed)
    }

    /// Returns whether a packet that was sent at or after `time` has been acknowledged.
    pub(crate) fn has_ack_since(&self, time: Instant) -> bool {
        *self.last_send_time.lock() >= Some(time)
    }

    /// Completes when the path passes only short packets, whose acknowledgements make the connection seem responsive.
    pub(crate) async fn wait_for_black_hole(&self) {
        self.black_hole_detected.notified().await;
    }

    pub(crate) async fn wait_until_above(&self, count: u64) {
        wait_until(&self.changes, || (self.get_count() > count).then_some(())).await;
    }
}

/// A controller, or a factory of controllers, that also updates `counter`.
pub(crate) struct AckCounting<T> {
    pub(crate) inner: T,
    pub(crate) counter: Arc<AckCounter>,
}

impl ControllerFactory for AckCounting<Arc<dyn ControllerFactory + Send + Sync>> {
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        Box::new(AckCounting { inner: self.inner.clone().build(now, current_mtu), counter: self.counter.clone() })
    }
}

impl Controller for AckCounting<Box<dyn Controller>> {
    fn on_end_acks(&mut self, now: Instant, in_flight: u64, app_limited: bool, largest_acked: Option<u64>) {
        self.inner.on_end_acks(now, in_flight, app_limited, largest_acked);
        self.counter.count.fetch_add(1, Ordering::Relaxed);
        self.counter.changes.notify(usize::MAX);
    }

    fn on_sent(&mut self, now: Instant, bytes: u64, last_packet_number: u64) {
        self.inner.on_sent(now, bytes, last_packet_number);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        let mut last_send_time = self.counter.last_send_time.lock();
        *last_send_time = last_send_time.max(Some(sent));
        if bytes >= MIN_DATAGRAM_BYTES {
            self.counter.long_loss_count.store(0, Ordering::Relaxed);
        }
        self.inner.on_ack(now, sent, bytes, app_limited, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost_bytes: u64) {
        if lost_bytes >= MIN_DATAGRAM_BYTES
            && self.counter.long_loss_count.fetch_add(1, Ordering::Relaxed) + 1 == BLACK_HOLE_LOSS_COUNT
        {
            self.counter.black_hole_detected.notify_one();
        }
        self.inner.on_congestion_event(now, sent, is_persistent, lost_bytes);
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.inner.on_mtu_update(new_mtu);
    }

    fn window(&self) -> u64 {
        self.inner.window()
    }

    fn initial_window(&self) -> u64 {
        self.inner.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { inner: self.inner.clone_box(), counter: self.counter.clone() })
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
