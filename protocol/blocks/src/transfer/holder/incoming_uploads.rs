//! Keeps the objects of streamed uploads from being evicted before their receipts, also across a restart.
//!
//! A holder that was replaced gets no further objects, but its successor fetches the earlier ones only at the end. So
//! the writer renews the protection for as long as it uploads.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::chunk_store::Protection;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::PeerId;

use crate::transfer::BlockService;
use crate::transfer::messages::{RenewUploadRequest, UploadId};

/// The objects of an upload that neither sends nor renews for this much uptime become evictable.
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The writer renews this often, so that the loss of three renewals does no harm.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(25);
/// On a disk without free space, which refused uploads would otherwise keep full, only objects count, for this long.
const FULL_DISK_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Uploads whose objects are protected at once. Objects of further ones may be evicted, and are then fetched again.
const MAX_INCOMING_UPLOADS: usize = 4096;

/// When an upload was last active.
#[derive(Clone, Copy)]
pub struct UploadActivity {
    object_time: MonotonicTime,
    renewal_time: MonotonicTime,
}

/// The uploads that have a protection in the store.
pub type IncomingUploads = HashMap<UploadId, UploadActivity>;

impl BlockService {
    /// Starts the timeouts of the protections that an earlier run has stored.
    pub(crate) fn resume_incoming_uploads(self: &Arc<Self>) {
        self.store.list_protected_uploads().into_iter().for_each(|upload_id| drop(self.protect_upload(upload_id)));
    }

    pub(crate) async fn handle_renewal(self: Arc<Self>, _sender: PeerId, request: RenewUploadRequest) {
        let (RenewUploadRequest { upload_id, is_complete }, now) = (request, self.environment.get_time());
        if !is_complete {
            self.holder.uploads.lock().entry(upload_id).and_modify(|activity| activity.renewal_time = now);
        } else if self.holder.uploads.lock().remove(&upload_id).is_some() {
            self.store.release_upload(upload_id);
        }
    }

    /// Records that `upload_id` is sending an object, and returns its protection.
    pub(super) fn protect_upload(self: &Arc<Self>, upload_id: UploadId) -> Option<Arc<Protection>> {
        let (mut uploads, now) = (self.holder.uploads.lock(), self.environment.get_time());
        (uploads.contains_key(&upload_id) || uploads.len() < MAX_INCOMING_UPLOADS).then_some(())?;
        if uploads.insert(upload_id, UploadActivity { object_time: now, renewal_time: now }).is_none() {
            self.environment.spawn(self.clone().expire_upload(upload_id));
        }
        Some(self.store.protect_upload(upload_id))
    }

    async fn expire_upload(self: Arc<Self>, upload_id: UploadId) {
        loop {
            self.environment.sleep(FULL_DISK_IDLE_TIMEOUT).await;
            let (is_full, now) = (self.store.needs_eviction(), self.environment.get_time());
            let is_expired = |activity: &UploadActivity| match is_full {
                true => activity.object_time + FULL_DISK_IDLE_TIMEOUT <= now,
                false => activity.renewal_time + UPLOAD_IDLE_TIMEOUT <= now,
            };
            {
                let mut uploads = self.holder.uploads.lock();
                if !uploads.get(&upload_id).is_none_or(is_expired) {
                    continue;
                }
                uploads.remove(&upload_id);
            }
            return self.store.release_upload(upload_id);
        }
    }
}
