//! The state that all simulated peers share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::PeerId;
use parking_lot::{Mutex, MutexGuard};
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use slab::Slab;

use crate::network::Network;
use crate::process::Machine;
use crate::{Event, EventKey, State, World};

impl State {
    pub fn new(seed: u64) -> Self {
        Self {
            now: Duration::ZERO,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            events: BTreeMap::new(),
            event_count: 0,
            tasks: Slab::new(),
            ready_queue: Arc::default(),
            machines: Vec::new(),
            network: Network::default(),
        }
    }

    pub fn schedule_event(&mut self, delay: Duration, event: Event) -> EventKey {
        self.event_count += 1;
        let key = (self.now.saturating_add(delay), self.event_count);
        self.events.insert(key, event);
        key
    }

    /// Returns the machine of `peer`, which is created on first use.
    pub fn get_machine(&mut self, peer: PeerId) -> &mut Machine {
        let index = peer.0 as usize;
        if self.machines.len() <= index {
            self.machines.resize_with(index + 1, Machine::default);
        }
        &mut self.machines[index]
    }

    pub fn generate_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }

    pub fn generate_duration(&mut self, maximum: Duration) -> Duration {
        Duration::from_nanos(self.random.random_range(0..=maximum.as_nanos() as u64))
    }
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State::new(seed))))
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    /// Returns the virtual time since the simulation began. No peer's clock faults affect it.
    pub fn get_time(&self) -> Duration {
        self.lock().now
    }

    /// Calls `action` after `delay` of virtual time.
    pub fn schedule_action(&self, delay: Duration, action: impl FnOnce(&World) + Send + 'static) {
        self.lock().schedule_event(delay, Event::Run(Box::new(action)));
    }

    /// Generates a value of `range` from the seeded generator.
    pub fn generate_range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.lock().random.random_range(range)
    }

    /// Fills `buffer` from the seeded generator.
    pub fn fill_random(&self, buffer: &mut [u8]) {
        self.lock().random.fill(buffer);
    }

    /// Generates `true` with `probability`.
    pub fn generate_bool(&self, probability: f64) -> bool {
        self.lock().generate_bool(probability)
    }

    /// Returns the number of timers, messages and actions scheduled so far.
    pub fn get_event_count(&self) -> u64 {
        self.lock().event_count
    }

    /// Returns whether no other clone and no environment exists. If this is false after the [`crate::Simulation`] and
    /// all services were dropped, a reference cycle has leaked a service.
    pub fn is_last_reference(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}
