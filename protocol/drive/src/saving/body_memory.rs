//! Keeps the chunks that clients' saves buffer within the memory budget.
//!
//! No save waits for a shard while it holds memory for which others wait. Its first chunk is read before its path is
//! resolved only if a share without a queue has room. It then reads its body in exclusive periods: long bodies take
//! turns, and a slow client loses its period. The last period ends when the holders have the content, before the commit.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_blocks::transfer::{MAX_SHORT_BYTES, MemoryBudget, MemoryReservation};
use meshdrive_core::environment::Environment;
use meshdrive_core::interface::{DriveError, DriveResult};

/// The chunks of one save that are being received, encoded or stored.
const RESERVED_CHUNK_COUNT: u64 = 4;
const CHUNKS_PER_EXCLUSIVE_PERIOD: u32 = 8;
/// An exclusive period ends once it has waited this long for the client in all.
const MAX_CLIENT_WAIT: Duration = Duration::from_millis(500);

pub(super) struct BodyMemory {
    environment: Environment,
    budget: Arc<MemoryBudget>,
    length: u64,
    chunk_size: u64,
    /// The longest wait for a period during which no upload of this peer progresses.
    timeout: Duration,
    /// Covers the first chunk until the second begins.
    first_chunk_reservation: Option<MemoryReservation>,
    exclusive_period: Option<ExclusivePeriod>,
    has_begun: bool,
}

struct ExclusivePeriod {
    reservation: MemoryReservation,
    chunk_count: u32,
    remaining_wait: Duration,
}

impl BodyMemory {
    /// `length` is that of the body, if it is known. A short one needs no reservation, so that it never waits behind an
    /// import. The limit of saves in progress bounds the memory of those.
    pub fn new(
        environment: &Environment,
        budget: Arc<MemoryBudget>,
        length: Option<u64>,
        chunk_size: u64,
        timeout: Duration,
    ) -> Option<Self> {
        let length = Some(length.unwrap_or(u64::MAX)).filter(|&length| length > MAX_SHORT_BYTES as u64)?;
        Some(Self {
            environment: environment.clone(),
            first_chunk_reservation: budget.first_chunks.try_reserve_bytes(length.min(chunk_size)),
            budget,
            length,
            chunk_size,
            timeout,
            exclusive_period: None,
            has_begun: false,
        })
    }

    /// Returns whether the first chunk can be read without an exclusive period.
    pub fn covers_first_chunk(&self) -> bool {
        self.first_chunk_reservation.is_some()
    }

    /// Waits for an exclusive period, unless the current chunk has a reservation.
    pub async fn wait_for_reservation(&mut self) -> DriveResult<()> {
        if self.exclusive_period.is_none() && !self.covers_first_chunk() {
            self.begin_exclusive_period().await?;
        }
        Ok(())
    }

    async fn begin_exclusive_period(&mut self) -> DriveResult<()> {
        let MemoryBudget { short_bodies, long_bodies, upload_progress, .. } = &*self.budget;
        let share = if self.length <= self.chunk_size { short_bodies } else { long_bodies };
        let byte_count = self.length.min(RESERVED_CHUNK_COUNT * self.chunk_size);
        let reservation =
            upload_progress.wait_behind_uploads(&self.environment, self.timeout, share.reserve_bytes(byte_count));
        let reservation = reservation.await.map_err(|_| {
            let milliseconds = self.timeout.as_millis();
            DriveError::Unavailable(format!("the earlier uploads of this peer made no progress for {milliseconds} ms"))
        })?;
        self.exclusive_period = Some(ExclusivePeriod { reservation, chunk_count: 0, remaining_wait: MAX_CLIENT_WAIT });
        self.first_chunk_reservation = None;
        Ok(())
    }

    /// Waits until the save may buffer another chunk.
    pub async fn begin_chunk(&mut self) -> DriveResult<()> {
        if self.exclusive_period.take_if(|period| period.chunk_count == CHUNKS_PER_EXCLUSIVE_PERIOD).is_some() {
            self.budget.upload_progress.record_progress(self.environment.get_time());
        }
        let is_covered = !std::mem::replace(&mut self.has_begun, true) && self.covers_first_chunk();
        if self.exclusive_period.is_none() && !is_covered {
            self.begin_exclusive_period().await?;
        }
        self.exclusive_period.iter_mut().for_each(|period| period.chunk_count += 1);
        Ok(())
    }

    /// Returns the reservation that covers the chunks read last.
    pub fn into_reservation(self) -> Option<MemoryReservation> {
        self.exclusive_period.map(|period| period.reservation).or(self.first_chunk_reservation)
    }

    /// Waits for `input` from the client, and ends the exclusive period if that takes too long.
    pub async fn wait_for_input<T>(&mut self, input: impl Future<Output = T>) -> T {
        let (mut input, start_time) = (pin!(input), self.environment.get_time());
        if let Some(period) = &mut self.exclusive_period
            && let Ok(output) = self.environment.run_with_timeout(period.remaining_wait, &mut input).await
        {
            period.remaining_wait = period.remaining_wait.saturating_sub(self.environment.get_time() - start_time);
            return output;
        }
        self.exclusive_period = None;
        input.await
    }
}
