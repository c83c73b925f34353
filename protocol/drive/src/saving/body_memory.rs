//! Keeps the chunks that clients' saves buffer within the memory budget.
//!
//! A save reads its body only while it has a reservation. Long bodies take turns, and a slow client loses its exclusive
//! period.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_blocks::transfer::{MemoryBudget, MemoryReservation, MemoryShare};
use meshdrive_core::environment::Environment;

/// The chunks of one save that are being received, encoded or stored.
const RESERVED_CHUNK_COUNT: u64 = 4;
const CHUNKS_PER_EXCLUSIVE_PERIOD: u32 = 8;
/// An exclusive period ends once it has waited this long for the client in all.
const MAX_CLIENT_WAIT: Duration = Duration::from_millis(500);

pub(super) struct BodyMemory {
    budget: Arc<MemoryBudget>,
    byte_count: u64,
    is_short: bool,
    exclusive_period: Option<BallotGuard>,
}

struct BallotGuard {
    _reservation: MemoryReservation,
    chunk_count: u32,
    remaining_wait: Duration,
}

impl BodyMemory {
    /// `length` is that of the body, if it is known.
    pub fn new(budget: Arc<MemoryBudget>, length: Option<u64>, chunk_size: u64) -> Self {
        let length = length.unwrap_or(u64::MAX);
        let byte_count = length.min(RESERVED_CHUNK_COUNT * chunk_size);
        Self { budget, byte_count, is_short: length <= chunk_size, exclusive_period: None }
    }

    fn get_share(&self) -> &MemoryShare {
        if self.is_short { &self.budget.short_bodies } else { &self.budget.long_bodies }
    }

    /// Waits for an exclusive period, unless the current one goes on.
    pub async fn wait_for_exclusive_period(&mut self) {
        if self.exclusive_period.is_none() && self.byte_count > 0 {
            let reservation = self.get_share().reserve_bytes(self.byte_count).await;
            self.exclusive_period =
                Some(BallotGuard { _reservation: reservation, chunk_count: 0, remaining_wait: MAX_CLIENT_WAIT });
        }
    }

    /// Waits until the save may buffer another chunk.
    pub async fn begin_chunk(&mut self) {
        self.exclusive_period.take_if(|exclusive_period| exclusive_period.chunk_count == CHUNKS_PER_EXCLUSIVE_PERIOD);
        self.wait_for_exclusive_period().await;
        self.exclusive_period.iter_mut().for_each(|exclusive_period| exclusive_period.chunk_count += 1);
    }

    /// Waits for `input` from the client, and ends the exclusive period if that takes too long.
    pub async fn wait_for_input<T>(&mut self, environment: &Environment, input: impl Future<Output = T>) -> T {
        let (mut input, start_time) = (pin!(input), environment.get_time());
        if let Some(exclusive_period) = &mut self.exclusive_period
            && let Ok(output) = environment.run_with_timeout(exclusive_period.remaining_wait, &mut input).await
        {
            exclusive_period.remaining_wait =
                exclusive_period.remaining_wait.saturating_sub(environment.get_time() - start_time);
            return output;
        }
        self.exclusive_period = None;
        input.await
    }
}
