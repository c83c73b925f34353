//! Schedules the copies that other servers ask this one to make.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use meshdrive_core::codec::encode;
use meshdrive_core::content::StripeSet;
use meshdrive_core::environment::{Environment, MonotonicTime};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use crate::repair::replication::{COPY_TIMEOUT, CopyRequest};

/// Bounds the copies that run at once. See [`count_permits`].
const PERMIT_COUNT: usize = 1024;
const TREE_BYTES_PER_PERMIT: u32 = 1 << 20;
/// Bounds the waiting, running and recently failed copies.
const MAX_COPY_COUNT: usize = 4096;
/// A superseded tree may have expired at the other holders, and each attempt then lasts for a whole timeout.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);

struct CopyOutcome {
    result: Result<(), String>,
    /// Until then it also answers new requests.
    expiry_time: MonotonicTime,
}

pub(crate) struct CopyQueue {
    environment: Environment,
    chunk_size: u32,
    permits: Semaphore,
    /// Superseded trees take these first, so that half of `permits` is left for the newest versions.
    superseded_permits: Semaphore,
    /// Every holder of a tree asks for the same copy, and all get one outcome.
    outcomes: Mutex<BTreeMap<Vec<u8>, Arc<OnceCell<CopyOutcome>>>>,
}

/// Holders cannot read sizes. But a striped tree has more than 8 chunks, and one of height 2 more than 64.
fn count_permits(request: &CopyRequest, chunk_size: u32) -> u32 {
    let estimated_chunk_count = match request.root.height {
        _ if request.stripes == StripeSet::ALL => 8,
        0 | 1 => 64,
        // Its size has no bound.
        _ => return PERMIT_COUNT as u32 / 4,
    };
    (estimated_chunk_count * chunk_size).div_ceil(TREE_BYTES_PER_PERMIT)
}

impl CopyQueue {
    pub fn new(environment: Environment, chunk_size: u32) -> Self {
        let [permits, superseded_permits] = [PERMIT_COUNT, PERMIT_COUNT / 2].map(Semaphore::new);
        Self { environment, chunk_size, permits, superseded_permits, outcomes: Mutex::default() }
    }

    /// Runs `copy` when it has its permits, unless an equal `request` is in progress or has just failed.
    pub async fn run_copy(
        &self,
        request: &CopyRequest,
        copy: impl Future<Output = Result<(), String>>,
    ) -> Result<(), String> {
        let compute_outcome = || async move {
            let result = self.run_with_permits(request, copy).await;
            let is_remembered = request.idle_duration.is_some() && matches!(result, Ok(Err(_)));
            let expiry_time = self.environment.get_time() + FAILURE_LIFETIME * u32::from(is_remembered);
            CopyOutcome { result: result.flatten(), expiry_time }
        };
        self.register_request(request)?.get_or_init(compute_outcome).await.result.clone()
    }

    fn register_request(&self, request: &CopyRequest) -> Result<Arc<OnceCell<CopyOutcome>>, String> {
        let key = encode(&(request.file_key, request.root, request.stripes, request.idle_duration.is_some()));
        let (mut outcomes, now) = (self.outcomes.lock(), self.environment.get_time());
        let is_live = |cell: &Arc<OnceCell<CopyOutcome>>| {
            cell.get().map_or(Arc::strong_count(cell) > 1, |outcome| now < outcome.expiry_time)
        };
        if outcomes.get(&key).is_some_and(|cell| !is_live(cell)) {
            outcomes.remove(&key);
        }
        if outcomes.len() >= MAX_COPY_COUNT {
            outcomes.retain(|_, cell| is_live(cell));
        }
        if outcomes.len() >= MAX_COPY_COUNT && !outcomes.contains_key(&key) {
            return Err(format!("this server is at its limit of {MAX_COPY_COUNT} queued copies"));
        }
        Ok(outcomes.entry(key).or_default().clone())
    }

    /// Fails without running `copy` if the sender's timeout passes first.
    async fn run_with_permits<T>(&self, request: &CopyRequest, copy: impl Future<Output = T>) -> Result<T, String> {
        let permit_count = count_permits(request, self.chunk_size);
        let acquisition = async {
            let superseded = request.idle_duration.map(|_| self.superseded_permits.acquire_many(permit_count));
            (OptionFuture::from(superseded).await, self.permits.acquire_many(permit_count).await)
        };
        let permits = self.environment.run_with_timeout(COPY_TIMEOUT, acquisition).await;
        let _permits = permits.map_err(|error| format!("other copies occupy this server: {error}"))?;
        Ok(copy.await)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::{join, join_all};
    use meshdrive_core::content::TreeRoot;
    use meshdrive_core::ids::{FileKey, ObjectId, PeerId};
    use meshdrive_simenv::Simulation;

    use super::*;
    use crate::repair::STEP_TIMEOUT;

    fn create_request(id: u8, stripes: StripeSet, is_superseded: bool) -> CopyRequest {
        CopyRequest {
            file_key: FileKey::from_bytes([1; 32]),
            root: TreeRoot { id: ObjectId([id; 32]), height: 2 },
            stripes,
            version: 1,
            holders: Vec::new(),
            idle_duration: is_superseded.then_some(Duration::ZERO),
        }
    }

    #[test]
    fn smaller_chunks_allow_more_concurrent_copies() {
        for (chunk_size, expected_round_count) in [(1 << 20, 4), (4096, 1)] {
            let simulation = Simulation::new(1);
            let queue = CopyQueue::new(simulation.start_peer(PeerId(0)), chunk_size);
            let start_time = queue.environment.get_time();
            simulation.block_on(join_all((0..=255).map(async |id| {
                let copy = async {
                    queue.environment.sleep(Duration::from_secs(1)).await;
                    Ok(())
                };
                queue.run_copy(&create_request(id, StripeSet::ALL, true), copy).await.unwrap();
            })));
            assert_eq!((queue.environment.get_time() - start_time).as_secs(), expected_round_count);
        }
    }

    #[test]
    fn failing_copies_of_superseded_trees_run_once_and_delay_no_newest_version() {
        let simulation = Simulation::new(1);
        let (queue, attempt_count) = (CopyQueue::new(simulation.start_peer(PeerId(0)), 1 << 20), Cell::new(0));
        let time_failing_copy = async |id: u8, is_superseded: bool| {
            let request = create_request(id, StripeSet(1), is_superseded);
            let start_time = queue.environment.get_time();
            let copy = async {
                attempt_count.update(|count| count + 1);
                queue.environment.sleep(STEP_TIMEOUT).await;
                Err("no holder".to_owned())
            };
            queue.run_copy(&request, copy).await.unwrap_err();
            queue.environment.get_time() - start_time
        };
        for expected_count in [1, 1, 2] {
            simulation.block_on(join_all((0..12).map(|_| time_failing_copy(0, true))));
            assert_eq!(attempt_count.get(), expected_count);
            simulation.run_for(FAILURE_LIFETIME * 2 / 3);
        }
        let superseded = join_all((1..30).map(|id| time_failing_copy(id, true)));
        let (superseded_times, newest_time) = simulation.block_on(join(superseded, time_failing_copy(0, false)));
        assert!(newest_time < 2 * STEP_TIMEOUT);
        assert!(superseded_times.iter().all(|time| *time < COPY_TIMEOUT + 2 * STEP_TIMEOUT));
    }
}
