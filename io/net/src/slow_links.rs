//! Finds the servers that answer much later than the others, because their CPU or their link is overloaded.
//!
//! QUIC runs in the remote process, so a link's round trip includes the time for which packets wait for that process.
//! The measure is relative: if this peer or its uplink is the cause, all links are delayed and none is slow.

use std::time::Duration;

use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Network;

/// A delay below this, or below the link's minimum round trip, is jitter.
const MIN_SLOW_DELAY: Duration = Duration::from_millis(20);
/// A slow link has more than this multiple of the median delay.
const SLOW_DELAY_FACTOR: u32 = 4;
/// With the usual wait for a route, this covers a queue of 64 KB at 64 kbit/s.
const MAX_CONGESTION_ALLOWANCE: Duration = Duration::from_secs(5);
const MEDIAN_LIFETIME: Duration = Duration::from_millis(100);

/// The median queueing delay of the links to servers, and when it was computed.
#[derive(Default)]
pub(crate) struct MedianDelay(Mutex<Option<(Duration, Instant)>>);

impl Network {
    /// Returns whether the direct link to `peer` is slow. It then probes the link, whose recovery would otherwise go
    /// unmeasured while callers avoid it.
    pub(crate) fn has_slow_link(&self, peer: PeerId) -> bool {
        let link = self.neighbors.lock().get(&peer).and_then(|neighbor| neighbor.get_best_link().cloned());
        let Some(link) = link else { return false };
        let excess_delay = link.get_queueing_delay().saturating_sub(MIN_SLOW_DELAY + link.connection.min_rtt());
        let is_slow = !excess_delay.is_zero() && excess_delay > SLOW_DELAY_FACTOR * self.get_median_delay();
        if is_slow {
            link.probe_requested.notify_one();
        }
        is_slow
    }

    /// Returns how much longer a request that has been sent waits for its stalled link. If all links are delayed, its
    /// packets are probably in a queue that is still growing, and failing it would only send it again.
    pub(crate) fn get_congestion_allowance(&self) -> Duration {
        (SLOW_DELAY_FACTOR * self.get_median_delay()).min(MAX_CONGESTION_ALLOWANCE)
    }

    pub(crate) fn get_median_delay(&self) -> Duration {
        let mut cached = self.median_delay.0.lock();
        if let Some((delay, _)) = cached.filter(|(_, time)| time.elapsed() < MEDIAN_LIFETIME) {
            return delay;
        }
        let topology = self.get_topology();
        let links =
            topology.iterate_servers().filter_map(|server| self.lock_neighbor(server.id).get_best_link().cloned());
        let mut delays: Vec<_> = links.map(|link| link.get_queueing_delay()).collect();
        delays.sort_unstable();
        // Of two links, the faster one is the reference.
        let delay = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        *cached = Some((delay, Instant::now()));
        delay
    }
}
