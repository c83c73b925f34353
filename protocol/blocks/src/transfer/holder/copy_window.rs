//! Limits the chunks that all copies of repair request at once to what the links deliver in about half a second.
//!
//! More would only wait in the sources' queues, and then be requested again from other sources.

use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::content_tree::ContentError;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::transfer::BlockService;
use crate::transfer::download::{Fetcher, SizedObject};

const MIN_REQUEST_COUNT: usize = 4;
const MAX_REQUEST_COUNT: usize = 128;
/// A request may take this long, plus [`ROUND_TRIP_COUNT`] round trips. That is a third of the delay of a hedge.
const TARGET_DELAY: Duration = Duration::from_millis(400);
const ROUND_TRIP_COUNT: u32 = 2;
/// A request leaves the window after this many times that delay, since no source may have its objects.
const MAX_DELAY_FACTOR: u32 = 6;

pub struct CopyWindow {
    permits: Semaphore,
    size: Mutex<usize>,
}

impl Default for CopyWindow {
    fn default() -> Self {
        Self { permits: Semaphore::new(MIN_REQUEST_COUNT), size: Mutex::new(MIN_REQUEST_COUNT) }
    }
}

impl BlockService {
    /// Stores all of `objects`, which have equal sizes, within the window.
    pub(super) async fn fetch_in_copy_window(
        &self,
        fetcher: &Fetcher,
        objects: &[SizedObject],
    ) -> Result<(), ContentError> {
        let group_length =
            objects.first().map_or(1, |object| self.get_topology().roster.chunk_size / object.size.max(1));
        let groups = Vec::from_iter(objects.chunks(group_length.clamp(1, 64) as usize).map(<[_]>::to_vec));
        let groups = stream::iter(groups).map(Ok);
        groups.try_for_each_concurrent(MAX_REQUEST_COUNT, |group| self.fetch_copy_group(fetcher, group)).await
    }

    async fn fetch_copy_group(&self, fetcher: &Fetcher, group: Vec<SizedObject>) -> Result<(), ContentError> {
        let (window, topology) = (&self.holder.copy_window, self.get_topology());
        let target_delay =
            TARGET_DELAY + topology.estimate_backbone_round_trip_time(topology.local_peer) * ROUND_TRIP_COUNT;
        let permit = window.permits.acquire().await.expect("the semaphore is never closed");
        // The wait for the window is no stall.
        fetcher.record_progress();
        let (start_time, mut fetch) = (self.environment.get_time(), pin!(fetcher.fetch_group(group)));
        let Ok(result) = self.environment.run_with_timeout(target_delay * MAX_DELAY_FACTOR, &mut fetch).await else {
            drop(permit);
            return fetch.await;
        };
        let (is_late, mut size) = (self.environment.get_time() - start_time > target_delay, window.size.lock());
        if is_late && *size > MIN_REQUEST_COUNT {
            permit.forget();
            *size -= 1;
        } else if !is_late && *size < MAX_REQUEST_COUNT && window.permits.available_permits() == 0 {
            window.permits.add_permits(1);
            *size += 1;
        }
        result
    }
}
