//! Bounds the memory of replies that wait for the uplink.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::select;
use meshdrive_core::environment::{Environment, MonotonicTime, Priority, Runtime};
use meshdrive_core::ids::{PeerId, SiteId};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Unsent reply bytes for all requesters together, for bulk and for interactive requests each.
const MAX_TOTAL_BYTES: usize = 48 << 20;
/// Unacknowledged reply bytes for one requester, so that a paused one cannot use up the total.
const MAX_BYTES_PER_PEER: usize = 8 << 20;
/// Enough for a LAN or a slow link, where more would only queue.
const MIN_REPLIES_PER_PEER: usize = 8;
/// Leaves three quarters of a connection's message budget to other traffic.
const MAX_REPLIES_PER_PEER: usize = 256;
/// A request that waits for the uplink counts this many times, because only a slow uplink has many of those.
const READY_REQUEST_WEIGHT: u32 = 2;

/// If no reply has been admitted for this long, the total may belong to requesters that have vanished. The transport
/// frees their replies only after its idle timeout. It is longer than a neighbor's request waits.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

type SharedTime = Arc<Mutex<Option<MonotonicTime>>>;

struct BytePool {
    bytes: Arc<Semaphore>,
    admission_count: AtomicU64,
}

impl Default for BytePool {
    fn default() -> Self {
        Self { bytes: Arc::new(Semaphore::new(MAX_TOTAL_BYTES)), admission_count: AtomicU64::new(0) }
    }
}

#[derive(Clone)]
struct PeerPermits {
    replies: Arc<Semaphore>,
    /// One reply that needs no bytes of a stalled pool.
    reserve: Arc<Semaphore>,
}

/// Admits replies in order of arrival. Interactive replies never wait for bulk ones.
#[derive(Default)]
pub struct ReplyLimiter {
    bulk_pool: BytePool,
    interactive_pool: BytePool,
    /// The sum of all [`RequestLoad`]s.
    bulk_load: Arc<AtomicU32>,
    replies_by_peer: Mutex<HashMap<(PeerId, Priority), PeerPermits>>,
    /// When the transport last finished a reply to each slow site.
    completion_times: Mutex<HashMap<SiteId, SharedTime>>,
}

/// One request's part of [`ReplyLimiter::get_bulk_load`], until it is dropped.
pub struct RequestLoad {
    total: Option<Arc<AtomicU32>>,
    weight: u32,
}

impl RequestLoad {
    /// Records that the objects are stored, so that only the uplink delays the reply.
    pub fn mark_ready(&mut self) {
        self.set_weight(READY_REQUEST_WEIGHT);
    }

    fn set_weight(&mut self, weight: u32) {
        if let Some(total) = &self.total {
            total.fetch_add(weight, Ordering::Relaxed);
            total.fetch_sub(std::mem::replace(&mut self.weight, weight), Ordering::Relaxed);
        }
    }
}

impl Drop for RequestLoad {
    fn drop(&mut self) {
        self.set_weight(0);
    }
}

impl ReplyLimiter {
    /// Records the arrival of a request.
    pub fn open_request(&self, priority: Priority) -> RequestLoad {
        let mut load = RequestLoad { total: (priority == Priority::Bulk).then(|| self.bulk_load.clone()), weight: 0 };
        load.set_weight(1);
        load
    }

    /// Returns the weighted number of bulk requests that wait for their objects or for the uplink.
    pub fn get_bulk_load(&self) -> u32 {
        self.bulk_load.load(Ordering::Relaxed)
    }

    /// Waits until a reply of about `length` bytes to `peer` may be built. With `is_fast_wan`, small replies get
    /// enough permits to fill a round trip.
    pub async fn acquire_permit(
        &self,
        environment: &Environment,
        peer: PeerId,
        priority: Priority,
        length: u32,
        is_fast_wan: bool,
    ) -> ReplyPermit {
        let max_count = if is_fast_wan { MAX_REPLIES_PER_PEER } else { MIN_REPLIES_PER_PEER };
        let reply_count = (MAX_BYTES_PER_PEER / length as usize).clamp(MIN_REPLIES_PER_PEER, max_count);
        let create_permits =
            || PeerPermits { replies: Arc::new(Semaphore::new(reply_count)), reserve: Arc::new(Semaphore::new(1)) };
        let permits = self.replies_by_peer.lock().entry((peer, priority)).or_insert_with(create_permits).clone();
        let pool = if priority == Priority::Bulk { &self.bulk_pool } else { &self.interactive_pool };
        let _reply = permits.replies.acquire_owned().await.expect("the semaphore is never closed");
        let take_bytes = async {
            let bytes = pool.bytes.clone().acquire_many_owned(length).await;
            pool.admission_count.fetch_add(1, Ordering::Relaxed);
            bytes
        };
        let take_reserve = async {
            loop {
                let admission_count = pool.admission_count.load(Ordering::Relaxed);
                environment.sleep(STALL_TIMEOUT).await;
                if pool.admission_count.load(Ordering::Relaxed) == admission_count {
                    return permits.reserve.acquire_owned().await;
                }
            }
        };
        let bytes = select(pin!(take_bytes), pin!(take_reserve)).await.factor_first().0;
        ReplyPermit { _reply, bytes: bytes.expect("the semaphore is never closed"), completion: None }
    }

    /// Makes the end of `permit` count in [`Self::get_completion_time`] of `site`.
    pub fn track_completion(&self, permit: &mut ReplyPermit, site: SiteId, runtime: Arc<dyn Runtime>) {
        permit.completion = Some((self.completion_times.lock().entry(site).or_default().clone(), runtime));
    }

    /// Returns when the last tracked reply to `site` ended.
    pub fn get_completion_time(&self, site: SiteId) -> Option<MonotonicTime> {
        *self.completion_times.lock().get(&site)?.lock()
    }
}

/// The right to keep one reply in memory.
pub struct ReplyPermit {
    _reply: OwnedSemaphorePermit,
    bytes: OwnedSemaphorePermit,
    completion: Option<(SharedTime, Arc<dyn Runtime>)>,
}

impl Drop for ReplyPermit {
    fn drop(&mut self) {
        if let Some((time, runtime)) = &self.completion {
            *time.lock() = Some(runtime.get_time());
        }
    }
}

impl ReplyPermit {
    /// Returns `payload` as bytes that keep the permit and `load` until the transport has dropped them.
    pub fn attach_to(mut self, payload: Vec<u8>, load: RequestLoad) -> Bytes {
        drop(self.bytes.split(self.bytes.num_permits().saturating_sub(payload.len().max(1))));
        Bytes::from_owner(LimitedPayload { payload, _permit: self, _load: load })
    }
}

struct LimitedPayload {
    payload: Vec<u8>,
    _permit: ReplyPermit,
    _load: RequestLoad,
}

impl AsRef<[u8]> for LimitedPayload {
    fn as_ref(&self) -> &[u8] {
        &self.payload
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use meshdrive_simenv::Simulation;

    use super::*;

    #[test]
    fn small_chunks_get_more_replies_only_on_a_fast_wan() {
        for (length, is_fast_wan, expected_count) in [(4096, true, 256), (4096, false, 8), (1 << 20, true, 8)] {
            let (limiter, simulation) = (ReplyLimiter::default(), Simulation::new(1));
            let environment = &simulation.start_peer(PeerId(0));
            let acquire_permit =
                || limiter.acquire_permit(environment, PeerId(0), Priority::Bulk, length, is_fast_wan).now_or_never();
            assert_eq!(Vec::from_iter(std::iter::from_fn(acquire_permit)).len(), expected_count);
        }
    }

    #[test]
    fn requester_gets_replies_while_vanished_ones_hold_the_total() {
        let (limiter, simulation) = (ReplyLimiter::default(), Simulation::new(1));
        let environment = &simulation.start_peer(PeerId(0));
        let acquire_permit = |peer| limiter.acquire_permit(environment, PeerId(peer), Priority::Bulk, 1 << 20, false);
        let held_permits: Vec<_> = (0..48).filter_map(|index| acquire_permit(index / 8).now_or_never()).collect();
        assert_eq!(held_permits.len(), 48);
        let wait_for_permit =
            || simulation.block_on(environment.run_with_timeout(STALL_TIMEOUT * 2, acquire_permit(6)));
        let permit = wait_for_permit();
        assert!(permit.is_ok() && wait_for_permit().is_err());
        drop(permit);
        assert!(wait_for_permit().is_ok());
    }
}
