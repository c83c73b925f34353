//! The memory for the content that clients upload and download, for the whole peer.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::transfer::UploadProgress;

/// The budget has fixed shares, so that uploads on a slow link or replies that nobody reads exhaust only their own.
pub struct MemoryBudget {
    /// The first chunks of saves that have not begun their uploads. Nobody waits for this share: without it a save reads
    /// its body only after its shards have answered.
    pub first_chunks: MemoryShare,
    /// The chunks that saves of several chunks are receiving and encoding. A save gives them up when its client is slow.
    pub long_bodies: MemoryShare,
    /// The same for saves of at most one chunk, which so never queue behind long ones.
    pub short_bodies: MemoryShare,
    /// Objects on their way to their holders. Only the network frees them, never a client.
    pub(crate) uploads: MemoryShare,
    /// Inline uploads of more than 1 MiB. Nobody waits for this share: without it an upload is streamed.
    pub(crate) inline_uploads: MemoryShare,
    /// Chunks that long reads decrypt ahead of their clients. A read gives them up when its client stalls.
    pub long_reads: MemoryShare,
    /// The same for reads of at most 1 MiB, which so never queue behind long ones.
    pub short_reads: MemoryShare,
    /// Chunks that wait in a connection. Nobody may wait for this share, since a client can hold it for ever.
    pub replies: MemoryShare,
    /// Whether the saves that hold the shares for bodies are progressing.
    pub upload_progress: UploadProgress,
}

impl Default for MemoryBudget {
    fn default() -> Self {
        Self {
            first_chunks: MemoryShare::new(16 << 20),
            long_bodies: MemoryShare::new(48 << 20),
            short_bodies: MemoryShare::new(32 << 20),
            uploads: MemoryShare::new(128 << 20),
            inline_uploads: MemoryShare::new(96 << 20),
            long_reads: MemoryShare::new(48 << 20),
            short_reads: MemoryShare::new(16 << 20),
            replies: MemoryShare::new(32 << 20),
            upload_progress: UploadProgress::default(),
        }
    }
}

/// One share of the [`MemoryBudget`]. It serves waiting reservations in order.
pub struct MemoryShare {
    free_bytes: Arc<Semaphore>,
    capacity: u32,
}

/// Returns its bytes to their share when it is dropped.
pub struct MemoryReservation {
    _permit: OwnedSemaphorePermit,
}

impl MemoryShare {
    fn new(capacity: u32) -> Self {
        Self { free_bytes: Arc::new(Semaphore::new(capacity as usize)), capacity }
    }

    /// Waits for `byte_count` bytes, or for the whole share if that is less.
    pub async fn reserve_bytes(&self, byte_count: u64) -> MemoryReservation {
        let permit = self.free_bytes.clone().acquire_many_owned(self.clamp_count(byte_count)).await;
        MemoryReservation { _permit: permit.expect("the semaphore is never closed") }
    }

    /// Reserves `byte_count` bytes if they are free now.
    pub fn try_reserve_bytes(&self, byte_count: u64) -> Option<MemoryReservation> {
        let permit = self.free_bytes.clone().try_acquire_many_owned(self.clamp_count(byte_count)).ok()?;
        Some(MemoryReservation { _permit: permit })
    }

    /// Returns whether no byte is free, which is the case whenever a reservation waits.
    pub fn is_exhausted(&self) -> bool {
        self.free_bytes.available_permits() == 0
    }

    fn clamp_count(&self, byte_count: u64) -> u32 {
        byte_count.min(self.capacity.into()) as u32
    }
}
