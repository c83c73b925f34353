//! How many bytes a transfer keeps in flight.

use std::collections::VecDeque;
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::topology::Topology;

/// The window holds this much time of the measured rate. It is far below the default timeout, so that a slow link
/// reports progress in time.
const BASE_HORIZON: Duration = Duration::from_secs(2);
/// The window grows only if a request takes less than the horizon, so this many round trips are added to it.
const HORIZON_ROUND_TRIPS: u32 = 4;
/// Chunks in flight before a rate is known, at a well-connected site. They must cover the depth of a tree through
/// 30 sites. Their trees are planned before any uplink's load is known, so more would overload the slow ones.
const INITIAL_FAST_CHUNKS: u64 = 64;
/// Chunks in flight before a rate is known, at any other site.
const INITIAL_SLOW_CHUNKS: u64 = 6;
/// Bounds the concurrent requests of one transfer when chunks are small.
const MAX_CHUNKS: u64 = 256;

/// A flow-control window that follows the delivery rate.
pub struct Window {
    horizon: Duration,
    min_bytes: u64,
    max_bytes: u64,
    completions: VecDeque<(MonotonicTime, u64)>,
    completed_bytes: u64,
    in_flight_bytes: u64,
}

impl Window {
    /// Creates a window for this peer's link that never exceeds `max_bytes`.
    pub fn new(topology: &Topology, max_bytes: u64) -> Self {
        let chunk_size = u64::from(topology.roster.chunk_size);
        let is_fast = topology.is_well_connected(topology.local_peer);
        Self {
            horizon: BASE_HORIZON
                + topology.estimate_backbone_round_trip_time(topology.local_peer) * HORIZON_ROUND_TRIPS,
            min_bytes: chunk_size * if is_fast { INITIAL_FAST_CHUNKS } else { INITIAL_SLOW_CHUNKS },
            max_bytes: max_bytes.min(chunk_size * MAX_CHUNKS),
            completions: VecDeque::new(),
            completed_bytes: 0,
            in_flight_bytes: 0,
        }
    }

    /// Returns the current limit in bytes.
    pub fn get_size(&self) -> u64 {
        (self.min_bytes + self.completed_bytes).min(self.max_bytes)
    }

    /// Returns the bytes that are in flight.
    pub fn get_in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    /// Returns whether more may be sent.
    pub fn has_capacity(&self) -> bool {
        self.in_flight_bytes < self.get_size()
    }

    /// Returns whether nothing is in flight.
    pub fn is_idle(&self) -> bool {
        self.in_flight_bytes == 0
    }

    /// Counts `length` bytes as in flight.
    pub fn record_start(&mut self, length: u64) {
        self.in_flight_bytes += length;
    }

    /// Counts `length` bytes that were in flight as delivered at `now`.
    pub fn record_completion(&mut self, length: u64, now: MonotonicTime) {
        self.in_flight_bytes -= length;
        self.completed_bytes += length;
        self.completions.push_back((now, length));
        while let Some(&(time, oldest_length)) = self.completions.front()
            && (time + self.horizon < now || self.completed_bytes - oldest_length >= self.max_bytes)
        {
            self.completed_bytes -= oldest_length;
            self.completions.pop_front();
        }
    }
}
