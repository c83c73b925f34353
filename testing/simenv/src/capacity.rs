//! The time that messages wait for a busy processor or link. Both serve in order of arrival, and are unlimited by default.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::ids::PeerId;

use crate::{Message, World};

type CostFunction = fn(&Message) -> Duration;

#[derive(Default)]
pub(crate) struct Capacities {
    /// The cost function of each limited peer, and the time at which its processor becomes idle.
    processors: BTreeMap<PeerId, (CostFunction, Duration)>,
    /// The bytes a second of each limited source and destination, and the time at which that link becomes idle.
    links: BTreeMap<(PeerId, PeerId), (u64, Duration)>,
}

/// Adds `cost` to a queue that becomes idle at `idle_time`, and returns the time from `now` until it is served.
fn reserve_time(idle_time: &mut Duration, cost: Duration, now: Duration) -> Duration {
    *idle_time = now.max(*idle_time) + cost;
    *idle_time - now
}

impl Capacities {
    /// Returns how long after `now` the handler of `request` runs.
    pub fn reserve_processor(&mut self, request: &Message, now: Duration) -> Duration {
        let Some((compute_cost, idle_time)) = self.processors.get_mut(&request.destination) else {
            return Duration::ZERO;
        };
        reserve_time(idle_time, compute_cost(request), now)
    }

    /// Returns how long after `now` the last byte of `message` leaves its source.
    pub fn reserve_link(&mut self, message: &Message, now: Duration) -> Duration {
        let Some((bytes_per_second, idle_time)) = self.links.get_mut(&(message.source, message.destination)) else {
            return Duration::ZERO;
        };
        reserve_time(idle_time, Duration::from_secs_f64(message.payload.len() as f64 / *bytes_per_second as f64), now)
    }
}

impl World {
    /// Gives `peer` one processor, which each request or notification occupies for `compute_cost` before its handler runs.
    pub fn set_request_cost(&self, peer: PeerId, compute_cost: fn(&Message) -> Duration) {
        self.lock().network.capacities.processors.entry(peer).or_insert((compute_cost, Duration::ZERO)).0 =
            compute_cost;
    }

    /// Limits the payloads from `source` to `destination` to `bytes_per_second`, which must be positive.
    pub fn set_link_rate(&self, source: PeerId, destination: PeerId, bytes_per_second: u64) {
        self.lock().network.capacities.links.entry((source, destination)).or_default().0 = bytes_per_second;
    }
}
