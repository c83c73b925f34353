//! Cuts a client's body into chunks of plaintext.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::Fuse;
use futures::{StreamExt, TryStreamExt};
use meshdrive_blocks::transfer::{MemoryBudget, MemoryReservation};
use meshdrive_core::encryption::TAG_LENGTH;
use meshdrive_core::environment::Environment;
use meshdrive_core::interface::{Body, DriveError, DriveResult, DriveStream, WriteMode};
use meshdrive_metadata::namespace::BodyDigest;

use crate::saving::body_memory::BodyMemory;

/// Chunks in one write, whose list is held in memory. It allows 1 TiB at the default chunk size.
const MAX_CHUNK_COUNT: u64 = 1 << 20;
/// Up to this many ranges of an edit each get their own chunks. More share chunks, since each object has a fixed cost.
const MAX_SEPARATE_RANGES: usize = 1024;

/// Waits at most `timeout` for the client's next input.
pub(crate) async fn wait_for_client<T>(
    environment: &Environment,
    timeout: Duration,
    input: impl Future<Output = DriveResult<T>>,
) -> DriveResult<T> {
    let build_error = |_| DriveError::Unavailable(format!("the body made no progress for {} ms", timeout.as_millis()));
    environment.run_with_timeout(timeout, input).await.map_err(build_error)?
}

pub(crate) struct Chunker {
    environment: Environment,
    stream: Fuse<DriveStream<Bytes>>,
    length: Option<u64>,
    chunk_size: usize,
    /// The lengths of the parts of the body that are still to be read. No chunk spans two parts.
    part_lengths: VecDeque<u64>,
    timeout: Duration,
    received_length: u64,
    /// Received bytes that belong to later chunks.
    remainder: Bytes,
    first_chunk: Option<Vec<u8>>,
    hasher: Option<Box<blake3::Hasher>>,
    memory: Option<BodyMemory>,
}

impl Chunker {
    /// Reads the first chunk, so that a small body has a known length and is complete before anything is committed.
    /// If `budget` has no room for that at once, the chunk is left to [`Self::load_first_chunk`].
    pub async fn open(
        environment: Environment,
        body: Body,
        mode: &WriteMode,
        chunk_size: usize,
        timeout: Duration,
        budget: Option<Arc<MemoryBudget>>,
    ) -> DriveResult<Self> {
        let Body { stream, mut length } = body;
        let mut part_lengths = VecDeque::new();
        if let WriteMode::Edit { ranges, size } = mode {
            if !ranges.iter().flat_map(|range| [range.start, range.end]).chain([*size]).is_sorted() {
                return Err(DriveError::InvalidRequest(format!(
                    "the ranges must ascend, be disjoint and end by size {size}"
                )));
            }
            part_lengths.extend(ranges.iter().map(|range| range.end - range.start).filter(|&length| length > 0));
            length = Some(part_lengths.iter().sum());
            if part_lengths.len() > MAX_SEPARATE_RANGES {
                part_lengths = VecDeque::new();
            }
        }
        let memory =
            budget.and_then(|budget| BodyMemory::new(&environment, budget, length, chunk_size as u64, timeout));
        let mut chunker = Self {
            environment,
            stream: stream.fuse(),
            length,
            chunk_size,
            part_lengths,
            // The body of a restore is a download, which has its own timeout and may be slow.
            timeout: if matches!(mode, WriteMode::Restore { .. }) { Duration::MAX } else { timeout },
            received_length: 0,
            remainder: Bytes::new(),
            first_chunk: None,
            hasher: None,
            memory,
        };
        chunker.check_limit(length.unwrap_or(0))?;
        if chunker.memory.as_ref().is_none_or(BodyMemory::covers_first_chunk) {
            chunker.load_first_chunk().await?;
        }
        Ok(chunker)
    }

    /// Reads the first chunk, unless that has happened. The save must not wait for a shard again before its upload.
    pub async fn load_first_chunk(&mut self) -> DriveResult<()> {
        if self.received_length == 0 {
            self.first_chunk = self.read_chunk().await?;
        }
        Ok(())
    }

    /// Returns the length of the body if it is known.
    pub fn get_length(&self) -> Option<u64> {
        self.length
    }

    /// Returns the body if all of it is in the first chunk, and that has not been read yet.
    pub fn peek_whole_body(&self) -> Option<&[u8]> {
        self.first_chunk.as_deref().filter(|_| self.stream.is_done())
    }

    /// Returns the first chunk, or nothing once it has been read.
    pub fn peek_first_chunk(&self) -> &[u8] {
        self.first_chunk.as_deref().unwrap_or_default()
    }

    /// Returns the memory reservation of a body that has been read.
    pub fn take_reservation(&mut self) -> Option<MemoryReservation> {
        self.memory.take()?.into_reservation()
    }

    /// Hashes the body as it is read. Call it before the first [`Self::read_chunk`].
    pub fn start_digest(&mut self) {
        self.hasher.insert(Box::default()).update(self.first_chunk.as_deref().unwrap_or_default());
    }

    /// Discards the rest of the body, and returns the digest of all of it if [`Self::start_digest`] was called.
    pub async fn finish_digest(&mut self) -> DriveResult<Option<BodyDigest>> {
        while self.read_chunk().await?.is_some() {}
        self.memory = None;
        Ok(self.hasher.take().map(|hasher| BodyDigest { length: hasher.count(), hash: hasher.finalize().into() }))
    }

    /// Returns the next chunk, with spare capacity for encryption in place, or `None` at the end of the body.
    pub async fn read_chunk(&mut self) -> DriveResult<Option<Vec<u8>>> {
        if let Some(chunk) = self.first_chunk.take() {
            return Ok(Some(chunk));
        }
        let part_length = self.part_lengths.pop_front().unwrap_or(self.chunk_size as u64);
        let chunk_size = part_length.min(self.chunk_size as u64) as usize;
        if part_length > chunk_size as u64 {
            self.part_lengths.push_front(part_length - chunk_size as u64);
        }
        let mut chunk = Vec::new();
        while chunk.len() < chunk_size && self.receive_bytes().await? {
            if chunk.is_empty() {
                if let Some(memory) = &mut self.memory {
                    memory.begin_chunk().await?;
                }
                chunk.reserve_exact(self.length.unwrap_or(u64::MAX).min(chunk_size as u64) as usize + TAG_LENGTH);
            }
            chunk.extend_from_slice(&self.remainder.split_to(self.remainder.len().min(chunk_size - chunk.len())));
        }
        // A slow client has lost its exclusive period meanwhile.
        if let Some(memory) = self.memory.as_mut().filter(|_| !chunk.is_empty()) {
            memory.wait_for_reservation().await?;
        }
        if let Some(hasher) = &mut self.hasher {
            hasher.update(&chunk);
        }
        Ok((!chunk.is_empty()).then_some(chunk))
    }

    /// Fills `remainder` if it is empty. Returns false at the end of the body.
    async fn receive_bytes(&mut self) -> DriveResult<bool> {
        while self.remainder.is_empty() {
            let input = wait_for_client(&self.environment, self.timeout, self.stream.try_next());
            let input = match &mut self.memory {
                Some(memory) => memory.wait_for_input(input).await,
                None => input.await,
            };
            let Some(bytes) = input? else {
                let (received, declared) = (self.received_length, *self.length.get_or_insert(self.received_length));
                if received != declared {
                    return Err(DriveError::InvalidRequest(format!(
                        "the body has {received} bytes, not the declared {declared}"
                    )));
                }
                return Ok(false);
            };
            self.received_length += bytes.len() as u64;
            self.check_limit(self.received_length)?;
            self.remainder = bytes;
        }
        Ok(true)
    }

    fn check_limit(&self, length: u64) -> DriveResult<()> {
        let limit = MAX_CHUNK_COUNT * self.chunk_size as u64;
        if length > limit {
            return Err(DriveError::TooLarge(format!("the body has {length} bytes; one write has at most {limit}")));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::stream;
    use meshdrive_core::ids::PeerId;
    use meshdrive_core::interface::DEFAULT_TIMEOUT;
    use meshdrive_simenv::Simulation;

    use parking_lot::Mutex;

    use super::*;

    const CHUNK_BYTES: usize = 1 << 20;

    fn read_chunks(body: Body) -> DriveResult<Vec<Vec<u8>>> {
        let simulation = Simulation::new(1);
        simulation.block_on(async {
            let environment = simulation.start_peer(PeerId(0));
            let mut chunker = Chunker::open(environment, body, &WriteMode::Replace, 4, DEFAULT_TIMEOUT, None).await?;
            let mut chunks = Vec::new();
            while let Some(chunk) = chunker.read_chunk().await? {
                chunks.push(chunk);
            }
            Ok(chunks)
        })
    }

    fn collect_chunks(frames: &[&'static str], length: Option<u64>) -> DriveResult<Vec<Vec<u8>>> {
        let frames: Vec<_> = frames.iter().map(|frame| Ok(Bytes::from_static(frame.as_bytes()))).collect();
        read_chunks(Body { stream: stream::iter(frames).boxed(), length })
    }

    #[test]
    fn chunks_do_not_depend_on_frame_boundaries() {
        let expected = [b"abcd".to_vec(), b"efgh".to_vec(), b"i".to_vec()];
        assert_eq!(collect_chunks(&["a", "", "bcdefg", "hi"], None).unwrap(), expected);
        assert_eq!(collect_chunks(&["abcdefghi"], Some(9)).unwrap(), expected);
    }

    #[test]
    fn body_with_a_wrong_or_excessive_length_is_refused() {
        assert!(matches!(collect_chunks(&["abcd"], Some(5)), Err(DriveError::InvalidRequest(_))));
        assert!(matches!(collect_chunks(&["abcd"], Some(3)), Err(DriveError::InvalidRequest(_))));
        assert!(matches!(collect_chunks(&[], Some(u64::MAX)), Err(DriveError::TooLarge(_))));
    }

    #[test]
    fn stalled_and_long_bodies_that_exceed_the_memory_budget_keep_no_other_body_waiting() {
        let simulation = Simulation::new(1);
        let (environment, budget) = (simulation.start_peer(PeerId(0)), Arc::<MemoryBudget>::default());
        let read_body = |stream: DriveStream<Bytes>| {
            let (environment, budget, body) = (environment.clone(), budget.clone(), Body { stream, length: None });
            async move {
                let opening = Chunker::open(
                    environment.clone(),
                    body,
                    &WriteMode::Replace,
                    CHUNK_BYTES,
                    Duration::MAX,
                    Some(budget),
                );
                let mut chunker = opening.await.unwrap();
                while chunker.read_chunk().await.unwrap().is_some() {
                    environment.sleep(Duration::from_secs(1)).await;
                }
            }
        };
        let create_frames = |length| stream::repeat(Ok(Bytes::from(vec![0; length])));
        for _ in 0..13 {
            environment.spawn(read_body(create_frames(1).take(1).chain(stream::pending()).boxed()));
            environment.spawn(read_body(create_frames(CHUNK_BYTES).boxed()));
        }
        simulation.run_for(Duration::from_secs(2));
        assert!(budget.long_bodies.is_exhausted());
        let read = environment.run_with_timeout(Duration::from_secs(20), read_body(create_frames(1).take(1).boxed()));
        simulation.block_on(read).unwrap();
    }

    /// Opens 100 bodies of one chunk that each wait for `shard_wait` and then keep their memory. Returns their outcomes.
    fn open_waiting_bodies(
        simulation: &Simulation,
        budget: &Arc<MemoryBudget>,
        shard_wait: Duration,
    ) -> Arc<Mutex<Vec<DriveResult<Chunker>>>> {
        let (environment, outcomes) = (simulation.start_peer(PeerId(0)), Arc::<Mutex<Vec<_>>>::default());
        for _ in 0..100 {
            let (body, budget) = (Bytes::from(vec![0; CHUNK_BYTES]).into(), Some(budget.clone()));
            let (clock, outcomes) = (environment.clone(), outcomes.clone());
            environment.spawn(async move {
                let opening =
                    Chunker::open(clock.clone(), body, &WriteMode::Replace, CHUNK_BYTES, DEFAULT_TIMEOUT, budget);
                let mut chunker = opening.await.unwrap();
                clock.sleep(shard_wait).await;
                let outcome = chunker.load_first_chunk().await.map(|()| chunker);
                outcomes.lock().push(outcome);
            });
        }
        outcomes
    }

    #[test]
    fn saves_that_wait_for_a_shard_hold_no_share_for_which_others_wait() {
        let (simulation, budget) = (Simulation::new(1), Arc::default());
        open_waiting_bodies(&simulation, &budget, 2 * DEFAULT_TIMEOUT);
        simulation.run_for(DEFAULT_TIMEOUT);
        assert!(budget.first_chunks.is_exhausted());
        assert!(budget.short_bodies.try_reserve_bytes(u64::MAX).is_some());
    }

    #[test]
    fn wait_for_memory_ends_one_timeout_after_the_last_progress_of_any_upload() {
        let (simulation, budget) = (Simulation::new(1), Arc::default());
        let outcomes = open_waiting_bodies(&simulation, &budget, Duration::ZERO);
        let count_failures = || outcomes.lock().iter().filter(|outcome| outcome.is_err()).count();
        for _ in 0..5 {
            simulation.run_for(DEFAULT_TIMEOUT * 9 / 10);
            budget.upload_progress.record_progress(simulation.get_time());
        }
        assert_eq!(count_failures(), 0);
        simulation.run_for(DEFAULT_TIMEOUT * 11 / 10);
        assert!(outcomes.lock().len() == 100 && count_failures() > 0);
    }

    #[test]
    fn stalled_body_is_a_retryable_error() {
        let body = Body { stream: stream::pending().boxed(), length: None };
        assert!(matches!(read_chunks(body), Err(DriveError::Unavailable(_))));
    }
}
