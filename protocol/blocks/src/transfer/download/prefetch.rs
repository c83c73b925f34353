//! Fetches the announced chunks of a running upload to a pinned path.
//!
//! They are unreadable without the manifest, and only cache entries: the pin retains them once the save commits.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::environment::Priority;
use tokio::sync::mpsc;

use super::fetcher::{Fetcher, SizedObject};
use super::pipeline::Pipeline;
use crate::transfer::BlockService;
use crate::transfer::messages::{AnnounceRequest, UploadId};
use crate::transfer::policy::sources::Origin;
use crate::transfer::policy::tracker::{Pattern, Scope};

/// Uploads that one peer prefetches at once. Pins fetch the others after their commits.
const MAX_PREFETCHES: usize = 8;
/// Announcements that wait for a prefetch task.
const MAX_QUEUED_ANNOUNCEMENTS: usize = 64;
/// Announced chunks that wait for the window, on a peer that is slower than the writer.
const MAX_QUEUED_CHUNKS: usize = 65_536;
/// A prefetch ends after this long without an announcement or without a chunk.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// After the upload has ended, new chunks are requested for this long, until the pin's own download has taken over.
const HANDOVER_PERIOD: Duration = Duration::from_secs(8);
/// The chunks stay protected from eviction for this long after the prefetch.
const PROTECTION_PERIOD: Duration = Duration::from_secs(30);

/// The queue of each running prefetch.
pub type Prefetches = HashMap<UploadId, mpsc::Sender<AnnounceRequest>>;

impl BlockService {
    /// Queues the chunks of `announcement`, and starts its upload's prefetch if necessary.
    pub(super) fn prefetch_chunks(self: &Arc<Self>, announcement: AnnounceRequest) {
        let upload_id = announcement.upload_id;
        let mut prefetches = self.downloads.prefetches.lock();
        if !prefetches.contains_key(&upload_id)
            && prefetches.len() < MAX_PREFETCHES
            && !announcement.is_last
            && announcement.length.is_none_or(|length| length <= self.store.get_health().available_bytes)
        {
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_ANNOUNCEMENTS);
            prefetches.insert(upload_id, sender);
            let fetcher = Fetcher::new(self, build_origin(&announcement), Scope::Lan, Priority::Bulk, IDLE_TIMEOUT);
            let (block_service, mut fetcher) = (self.clone(), Fetcher { pattern: Pattern::Forest, ..fetcher });
            self.environment.spawn(async move {
                if let Err(error) = block_service.run_prefetch(&mut fetcher, receiver).await {
                    tracing::debug!(%error, "cannot prefetch the chunks of an upload");
                }
                block_service.downloads.prefetches.lock().remove(&upload_id);
                block_service.environment.sleep(PROTECTION_PERIOD).await;
            });
        }
        if prefetches.get(&upload_id).is_none_or(|queue| queue.try_send(announcement).is_err()) {
            tracing::debug!(upload_id, "an announcement is dropped; its chunks are fetched after the commit");
        }
    }

    async fn run_prefetch(
        &self,
        fetcher: &mut Fetcher,
        mut announcements: mpsc::Receiver<AnnounceRequest>,
    ) -> Result<(), ContentError> {
        let environment = &self.environment;
        let size = self.get_topology().roster.chunk_size;
        let (mut pipeline, mut queue) = (Pipeline::new(self), Vec::new());
        let (mut deadline, mut has_ended) = (environment.get_time() + IDLE_TIMEOUT, false);
        let mut available_bytes = self.store.get_health().available_bytes;
        loop {
            let remaining_time = environment.get_remaining_time(deadline);
            if !remaining_time.is_zero() {
                queue.drain(..pipeline.start_objects(fetcher, &queue));
            }
            let announcement = if pipeline.is_idle() {
                environment.run_with_timeout(remaining_time, announcements.recv()).await.ok().flatten()
            } else {
                match select(pin!(announcements.recv()), pin!(pipeline.wait_for_group())).await {
                    Either::Left((announcement, _)) => announcement,
                    Either::Right((result, _)) => {
                        result?;
                        continue;
                    }
                }
            };
            let Some(announcement) = announcement else { return Ok(()) };
            has_ended |= announcement.is_last;
            deadline = environment.get_time() + if has_ended { HANDOVER_PERIOD } else { IDLE_TIMEOUT };
            fetcher.origin = Arc::new(build_origin(&announcement));
            for id in announcement.ids.into_iter().take(MAX_QUEUED_CHUNKS - queue.len()) {
                // The pin could not retain the rest.
                let Some(remaining_bytes) = available_bytes.checked_sub(size.into()) else { break };
                available_bytes = remaining_bytes;
                fetcher.protection.add(id);
                queue.push(SizedObject { id, size });
            }
        }
    }
}

fn build_origin(announcement: &AnnounceRequest) -> Origin {
    Origin { file_key: announcement.file_key, root: None, placement: announcement.placement.clone(), writer: None }
}
