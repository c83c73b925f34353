//! Keeps the chunks that clients' saves buffer within the memory budget.
//!
//! A save reads its body only while it has a reservation. Long bodies take turns, and a slow client loses its exclusive
//! period. So does a save that has no live quorum while others need the memory.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use meshdrive_blocks::transfer::{MemoryBudget, MemoryReservation, MemoryShare};
use meshdrive_core::environment::Environment;

/// The chunks of one save that are being received, encoded or stored.
const RESERVED_CHUNK_COUNT: u64 = 4;
const CHUNKS_PER_EXCLUSIVE_PERIOD: u32 = 8;
/// An exclusive period ends once it has waited this long for the client in all.
const MAX_CLIENT_WAIT: Duration = Duration::from_millis(500);
/// How often a save that waits for a quorum checks whether its share is exhausted.
const QUORUM_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct BodyMemory {
    budget: Arc<MemoryBudget>,
    byte_count: u64,
    is_short: bool,
    exclusive_period: Option<BallotGuard>,
    /// What the save keeps in memory while it waits for a quorum.
    buffered_bytes: u64,
    /// Covers `buffered_bytes` until the next exclusive period.
    buffer_reservation: Option<MemoryReservation>,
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
        Self {
            budget,
            byte_count,
            is_short: length <= chunk_size,
            exclusive_period: None,
            buffered_bytes: length.min(chunk_size),
            buffer_reservation: None,
        }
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
            self.buffer_reservation = None;
        }
    }

    /// Waits until the save may buffer another chunk.
    pub async fn begin_chunk(&mut self) {
        self.exclusive_period.take_if(|exclusive_period| exclusive_period.chunk_count == CHUNKS_PER_EXCLUSIVE_PERIOD);
        self.wait_for_exclusive_period().await;
        self.exclusive_period.iter_mut().for_each(|exclusive_period| exclusive_period.chunk_count += 1);
    }

    /// Records that another share of the budget covers all of the body that is still in memory.
    pub fn clear_buffered_bytes(&mut self) {
        (self.buffered_bytes, self.buffer_reservation) = (0, None);
    }

    /// Waits for `reply` from other peers. If the share is exhausted while `has_quorum` is false, it exchanges the exclusive
    /// period for a reservation that blocks no other save. A save that is only slow keeps it, which limits the uplink's load.
    pub async fn wait_for_quorum<T>(
        &mut self,
        environment: &Environment,
        has_quorum: impl Fn() -> bool,
        reply: impl Future<Output = T> + Unpin,
    ) -> T {
        let exchange = pin!(async {
            while self.exclusive_period.is_some() {
                environment.sleep(QUORUM_POLL_INTERVAL).await;
                if self.get_share().is_exhausted()
                    && !has_quorum()
                    && let Some(reservation) = self.budget.inline_uploads.try_reserve_bytes(self.buffered_bytes)
                {
                    (self.exclusive_period, self.buffer_reservation) = (None, Some(reservation));
                }
            }
        });
        match select(reply, exchange).await {
            Either::Left((output, _)) => output,
            Either::Right(((), reply)) => reply.await,
        }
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
