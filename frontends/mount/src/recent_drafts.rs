//! Holds on to the local bytes of files that were just saved.
//!
//! Such a file may be a temporary one. If its rename then fails because the peer is down, its content can be kept as an
//! unsaved edit only from here.

use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use hashlink::LruCache;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::draft::Draft;

/// A rename follows its `close` at once, but the lookups before it may each wait for a timeout.
const DRAFT_LIFETIME: Duration = Duration::from_secs(120);
const MAX_DRAFT_COUNT: usize = 64;
/// Bounds the disk space of all drafts but the newest.
const MAX_TOTAL_BYTES: u64 = 1 << 30;

/// A draft with the task that removes it at the end of its lifetime.
type ExpiringDraft = (Draft, AbortOnDropHandle<()>);

pub struct RecentDrafts(Arc<Mutex<LruCache<INodeNo, ExpiringDraft>>>);

impl RecentDrafts {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(LruCache::new(MAX_DRAFT_COUNT))))
    }

    /// Records `draft` as the content of the saved version of the inode `number`.
    pub fn insert_draft(&self, number: INodeNo, draft: Draft) {
        let mut drafts = self.0.lock();
        while drafts.iter().map(|(_, (draft, _))| draft.get_size()).sum::<u64>() > MAX_TOTAL_BYTES {
            drafts.remove_lru();
        }
        let shared_drafts = Arc::clone(&self.0);
        let expiry = tokio::spawn(async move {
            tokio::time::sleep(DRAFT_LIFETIME).await;
            shared_drafts.lock().remove(&number);
        });
        drafts.insert(number, (draft, AbortOnDropHandle::new(expiry)));
    }

    /// Must also be called before the content of the inode `number` changes.
    pub fn remove_draft(&self, number: INodeNo) -> Option<Draft> {
        self.0.lock().remove(&number).map(|(draft, _)| draft)
    }
}
