//! Admits the content of this peer's saves to the network at the rate at which it is acknowledged.
//!
//! Timers start when a request is sent, and each that expires sends something again. So content waits here, where it has
//! no timer, and the transport holds only a *window* of it: a fraction of a second of the uplink.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::policy::{MAX_MESSAGE_BYTES, MAX_SHORT_BYTES};

/// The window holds two round trips and this time, which covers the receivers' disks and a low estimate of the rate.
const WINDOW_MARGIN: Duration = Duration::from_millis(250);
/// A backlog lasts this long after its cause, so that all files of one import are treated alike.
const BACKLOG_LIFETIME: Duration = Duration::from_secs(1);
/// A shorter fragment or save counts as this long, because its commit takes the uplink too.
const MIN_COST_BYTES: u64 = 16 << 10;
/// A fragment takes the uplink for at most this time, so that a save overtakes others soon and shows its progress.
const MAX_FRAGMENT_TIME: Duration = Duration::from_millis(100);
/// On a slower link a fragment may still have this length, which makes its headers negligible.
pub const SLOW_FRAGMENT_BYTES: usize = 32 << 10;

/// The order in which uploads are admitted. None waits for a longer class, and those of one class take turns.
#[derive(Clone, Copy, Debug)]
pub enum SizeClass {
    Short,
    /// Up to one chunk.
    Medium,
    Long,
}

impl SizeClass {
    pub fn from_length(length: usize) -> Self {
        match length {
            ..=MAX_SHORT_BYTES => Self::Short,
            _ if length <= MAX_MESSAGE_BYTES => Self::Medium,
            _ => Self::Long,
        }
    }
}

#[derive(Default)]
struct ClassState {
    /// The cost of each waiting fragment, in order of arrival.
    waiters: VecDeque<(u64, oneshot::Sender<UplinkPermit>)>,
    in_flight_bytes: u64,
    /// The bytes of all [`PendingBytes`], whether they wait or are in flight.
    pending_bytes: u64,
    backlog_end: MonotonicTime,
}

/// The state of the queue, by [`SizeClass`].
#[derive(Default)]
pub struct UplinkQueue {
    classes: Mutex<[ClassState; 3]>,
}

/// Counts an upload's bytes as pending until it is dropped.
pub struct PendingBytes {
    block_service: Arc<BlockService>,
    class: SizeClass,
    cost: u64,
}

/// What an upload finds in the queue, among the uploads of its own and of shorter classes.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueState {
    /// Whether they have recently had more bytes pending than the window holds.
    pub is_backlogged: bool,
    /// Whether there is none.
    pub is_empty: bool,
    /// Whether the upload must expect to wait for the window.
    pub is_paced: bool,
}

/// Counts one fragment toward the window until it is dropped.
pub struct UplinkPermit {
    block_service: Arc<BlockService>,
    class: SizeClass,
    cost: u64,
    grant_time: MonotonicTime,
}

impl BlockService {
    /// Returns the round trip to the servers that receive this site's content, or `None` if the drive has one site.
    pub(crate) fn get_wan_round_trip_time(&self) -> Option<Duration> {
        let topology = self.get_topology();
        let mut remote = topology.iterate_servers().map(|server| server.id).filter(|&id| !topology.is_local(id));
        let first: PeerId = remote.next()?;
        let server = std::iter::once(first).chain(remote).find(|&server| topology.is_well_connected(server));
        Some(self.get_round_trip_time(server.unwrap_or(first)))
    }

    fn get_window_time(&self) -> Option<Duration> {
        Some(WINDOW_MARGIN + 2 * self.get_wan_round_trip_time()?)
    }

    fn compute_window_bytes(&self) -> u64 {
        let compute_bytes = |time: Duration| self.get_uplink_state().bytes_per_second as f64 * time.as_secs_f64();
        self.get_window_time().map_or(u64::MAX, |time| compute_bytes(time) as u64)
    }

    /// Returns the most bytes of one fragment on this uplink.
    pub(crate) fn get_max_fragment_length(&self) -> usize {
        let length = self.get_uplink_state().bytes_per_second as f64 * MAX_FRAGMENT_TIME.as_secs_f64();
        SLOW_FRAGMENT_BYTES.max(length as usize)
    }

    /// Announces that `length` bytes are about to be sent.
    pub(crate) fn add_pending_bytes(self: &Arc<Self>, class: SizeClass, length: usize) -> (PendingBytes, QueueState) {
        let (window_bytes, now) = (self.compute_window_bytes(), self.environment.get_time());
        let (cost, mut classes) = (MIN_COST_BYTES.max(length as u64), self.uplink_queue.classes.lock());
        let earlier = &classes[..=class as usize];
        let pending_bytes: u64 = earlier.iter().map(|state| state.pending_bytes).sum();
        let is_backlogged = pending_bytes > window_bytes || earlier.iter().any(|state| now < state.backlog_end);
        let is_paced = is_backlogged || pending_bytes + cost > window_bytes;
        classes[class as usize].pending_bytes += cost;
        let state = QueueState { is_backlogged, is_empty: pending_bytes == 0, is_paced };
        (PendingBytes { block_service: self.clone(), class, cost }, state)
    }

    /// Queues a fragment of `length` bytes at once. The result is ready if the window has room.
    pub(crate) fn request_uplink(
        self: &Arc<Self>,
        class: SizeClass,
        length: usize,
    ) -> BoxFuture<'static, UplinkPermit> {
        let (sender, receiver) = oneshot::channel();
        self.uplink_queue.classes.lock()[class as usize].waiters.push_back((MIN_COST_BYTES.max(length as u64), sender));
        self.grant_permits();
        let block_service = self.clone();
        async move {
            let permit = receiver.await.expect("the queue drops only a waiter that is cancelled");
            drop(block_service);
            permit
        }
        .boxed()
    }

    fn grant_permits(self: &Arc<Self>) {
        if self.uplink_queue.classes.lock().iter().all(|state| state.waiters.is_empty()) {
            return;
        }
        let (window_bytes, grant_time) = (self.compute_window_bytes(), self.environment.get_time());
        let (mut grants, mut in_flight_bytes) = (Vec::new(), 0);
        let mut classes = self.uplink_queue.classes.lock();
        for (state, class) in classes.iter_mut().zip([SizeClass::Short, SizeClass::Medium, SizeClass::Long]) {
            while in_flight_bytes + state.in_flight_bytes < window_bytes.max(1)
                && let Some((cost, sender)) = state.waiters.pop_front()
            {
                if !sender.is_canceled() {
                    state.in_flight_bytes += cost;
                    grants.push((sender, UplinkPermit { block_service: self.clone(), class, cost, grant_time }));
                }
            }
            in_flight_bytes += state.in_flight_bytes;
        }
        // A permit that nobody takes locks the queue again.
        drop(classes);
        grants.into_iter().for_each(|(sender, permit)| drop(sender.send(permit)));
    }
}

impl UplinkPermit {
    /// Records that the fragment has arrived. If that took long, other peers share the uplink and have a backlog too.
    pub fn record_acknowledgement(self) {
        let (block_service, now) = (&self.block_service, self.block_service.environment.get_time());
        block_service.memory_budget.upload_progress.record_progress(now);
        if block_service.get_window_time().is_some_and(|time| now > self.grant_time + time + BACKLOG_LIFETIME) {
            block_service.uplink_queue.classes.lock()[self.class as usize].backlog_end = now + BACKLOG_LIFETIME;
        }
    }
}

impl Drop for UplinkPermit {
    fn drop(&mut self) {
        self.block_service.uplink_queue.classes.lock()[self.class as usize].in_flight_bytes -= self.cost;
        self.block_service.grant_permits();
    }
}

impl Drop for PendingBytes {
    fn drop(&mut self) {
        let (window_bytes, now) =
            (self.block_service.compute_window_bytes(), self.block_service.environment.get_time());
        let state = &mut self.block_service.uplink_queue.classes.lock()[self.class as usize];
        if state.pending_bytes > window_bytes {
            state.backlog_end = now + BACKLOG_LIFETIME;
        }
        state.pending_bytes -= self.cost;
    }
}
