//! Streams plaintext to a client within the peer's memory budget.
//!
//! Decrypted chunks can be made again from the disk. So a read whose client stalls drops them, and keeps only its offset.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_blocks::transfer::{BlockService, MemoryBudget, MemoryReservation, MemoryShare};
use meshdrive_core::content_tree::{ObjectSource, READ_AHEAD_CHUNKS, Tree};
use meshdrive_core::environment::Environment;
use meshdrive_core::interface::{DriveResult, DriveStream};
use tokio::sync::mpsc;

use super::stream_plaintext;
use crate::task::Task;

const MAX_CHUNK_BYTES: u64 = 1 << 20;
/// Without a reservation, a chunk is handed over in copies of this size, so that the connection keeps no chunk alive.
const PIECE_BYTES: usize = 32 << 10;
/// A read queues for its reservation again after this much, so that long reads take turns.
const TURN_BYTES: u64 = 64 << 20;
/// How long a read keeps its chunks for a client that takes nothing: while other reads wait, and otherwise.
const CONTENDED_STALL_TIMEOUT: Duration = Duration::from_millis(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A chunk that counts against the budget until the connection has sent it.
struct ReservedChunk {
    bytes: Bytes,
    _reservation: MemoryReservation,
}

impl AsRef<[u8]> for ReservedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

struct BudgetedRead {
    environment: Environment,
    budget: Arc<MemoryBudget>,
    tree: Tree,
    source: Arc<dyn ObjectSource>,
    /// The bytes that have not been handed over.
    range: Range<u64>,
    sender: mpsc::Sender<DriveResult<Bytes>>,
}

/// Decrypts `range`, which lies within `tree`.
pub(super) fn stream_within_budget(
    block_service: &BlockService,
    tree: Tree,
    range: Range<u64>,
    source: Arc<dyn ObjectSource>,
) -> DriveStream<Bytes> {
    if tree.size <= PIECE_BYTES as u64 {
        return stream_plaintext(tree, range, source);
    }
    let (sender, mut receiver) = mpsc::channel(1);
    let (environment, budget) = (block_service.get_environment().clone(), block_service.get_memory_budget());
    let read = BudgetedRead { environment, budget, tree, source, range, sender };
    let task = Task::spawn(block_service.get_environment(), read.send_range());
    stream::poll_fn(move |context| {
        let _running = &task;
        receiver.poll_recv(context)
    })
    .boxed()
}

impl BudgetedRead {
    async fn send_range(mut self) {
        while !self.range.is_empty() && self.sender.reserve().await.is_ok() {
            if let Err(error) = self.send_turn().await {
                // Without a receiver the client is gone.
                self.sender.send(Err(error)).await.ok();
                return;
            }
        }
    }

    /// Sends up to [`TURN_BYTES`] under one reservation, and returns early if the client stalls.
    async fn send_turn(&mut self) -> DriveResult<()> {
        let range = self.range.start..self.range.end.min(self.range.start + TURN_BYTES);
        let byte_count = (range.end - range.start).min(READ_AHEAD_CHUNKS as u64 * MAX_CHUNK_BYTES);
        let share = if byte_count <= MAX_CHUNK_BYTES { &self.budget.short_reads } else { &self.budget.long_reads };
        let _reservation = share.reserve_bytes(byte_count + self.tree.size.min(MAX_CHUNK_BYTES)).await;
        let mut chunks = stream_plaintext(self.tree.clone(), range, self.source.clone());
        while let Some(mut chunk) = chunks.try_next().await? {
            while !chunk.is_empty() {
                let Some(slot) = wait_for_client(&self.environment, &self.sender, share).await else { return Ok(()) };
                let piece = split_piece(&mut chunk, &self.budget);
                self.range.start += piece.len() as u64;
                slot.send(Ok(piece));
            }
        }
        Ok(())
    }
}

/// Returns `None` if the client has stalled or is gone.
async fn wait_for_client<'a, T>(
    environment: &Environment,
    sender: &'a mpsc::Sender<T>,
    share: &MemoryShare,
) -> Option<mpsc::Permit<'a, T>> {
    let deadline = environment.get_time() + STALL_TIMEOUT;
    loop {
        match environment.run_with_timeout(CONTENDED_STALL_TIMEOUT, sender.reserve()).await {
            Ok(slot) => return slot.ok(),
            Err(_) if share.is_exhausted() || environment.get_time() >= deadline => return None,
            Err(_) => {}
        }
    }
}

/// Takes all of `chunk` if the budget allows, or else a copy of its start.
fn split_piece(chunk: &mut Bytes, budget: &MemoryBudget) -> Bytes {
    if chunk.len() > PIECE_BYTES
        && let Some(reservation) = budget.replies.try_reserve_bytes(MAX_CHUNK_BYTES)
    {
        return Bytes::from_owner(ReservedChunk { bytes: std::mem::take(chunk), _reservation: reservation });
    }
    Bytes::copy_from_slice(&chunk.split_to(chunk.len().min(PIECE_BYTES)))
}
