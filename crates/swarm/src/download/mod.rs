//! The reader's side: fetching objects, and serving them to other readers.
//!
//! A peer fetches in [`Scope::Lan`], from neighbours or from the site's gateway for the object. The gateway fetches
//! in [`Scope::Wan`], from other sites' gateways or from a holder. So each object enters a site once.

mod fetcher;
mod in_flight;
mod locate;
mod pipeline;
mod prefetch;
mod reply_limiter;
mod requests;
mod serve;
mod subscriptions;
mod uplink;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use hashlink::LruCache;
use meshdrive_content::{ContentError, MAX_CHILDREN, ObjectSource, Tree, list_chunks};
use meshdrive_core::content::{Content, TreeRoot};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, ObjectId};
use parking_lot::Mutex;

pub use self::fetcher::{Fetcher, SizedObject};
use crate::monitor::Tolerance;
use crate::policy::is_long_transfer;
use crate::policy::placement::Placement;
use crate::policy::sources::Origin;
use crate::policy::tracker::{Pattern, Scope, Tracker};
use crate::service::Swarm;

/// Files for which a gateway remembers the last tree that it fetched.
const MAX_RECENT_ROOTS: usize = 4096;
/// Stored chunks that one read verifies at once.
const CHECK_CONCURRENCY: usize = 4;

/// What all downloads of one peer share.
pub struct DownloadState {
    pub in_flight: in_flight::InFlightTable,
    tracker: Mutex<Tracker>,
    chain_members: locate::ChainMembers,
    reply_limiter: reply_limiter::ReplyLimiter,
    uplink: uplink::UplinkMonitor,
    /// A holder omits the objects of this tree when it sends the file's next one.
    pub recent_roots: Mutex<LruCache<FileKey, TreeRoot>>,
    subscriptions: subscriptions::Subscriptions,
    prefetches: Mutex<prefetch::Prefetches>,
}

impl Default for DownloadState {
    fn default() -> Self {
        Self {
            in_flight: in_flight::InFlightTable::default(),
            tracker: Mutex::default(),
            chain_members: locate::ChainMembers::default(),
            reply_limiter: reply_limiter::ReplyLimiter::default(),
            uplink: uplink::UplinkMonitor::default(),
            recent_roots: Mutex::new(LruCache::new(MAX_RECENT_ROOTS)),
            subscriptions: subscriptions::Subscriptions::default(),
            prefetches: Mutex::default(),
        }
    }
}

/// A read of one content tree. Every object that it has returned or fetched stays stored until it is dropped.
pub struct Download {
    fetcher: Fetcher,
}

impl Swarm {
    /// Begins a read of `content`. `timeout` is the longest wait without progress.
    pub fn begin_download(
        self: &Arc<Self>,
        file_key: FileKey,
        content: Content,
        priority: Priority,
        timeout: Duration,
    ) -> Download {
        let placement = Placement::from_holders(&content.holders);
        let origin = Origin { file_key, root: Some(content.root), placement, writer: None };
        Download { fetcher: Fetcher::new(self, origin, Scope::Lan, priority, timeout) }
    }
}

impl Fetcher {
    /// Returns the bytes of `object`, which it first fetches if they are not stored.
    async fn load_object(self, object: TreeRoot) -> Result<Bytes, ContentError> {
        let fetcher = Self { is_page: object.height > 0, ..self };
        let store = &fetcher.swarm.store;
        fetcher.protection.add(object.id);
        if let Some(bytes) = store.get(object.id).await {
            return Ok(bytes);
        }
        fetcher.record_progress();
        fetcher.fetch_group(vec![SizedObject { id: object.id, size: 0 }]).await?;
        let corrupt = || ContentError::Corrupt(format!("object {:?} does not survive a write to this disk", object.id));
        store.get(object.id).await.ok_or_else(corrupt)
    }
}

#[async_trait]
impl ObjectSource for Download {
    async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError> {
        // Pages are short and everything else waits for them, so they overtake queued chunks.
        let priority = if object.height > 0 { Priority::Interactive } else { self.fetcher.priority };
        Fetcher { priority, ..self.fetcher.clone() }.load_object(object).await
    }
}

/// Fetches the many index pages of a long read as the first objects of its chains.
///
/// If every site asked the holders for all of them at interactive priority, small saves would queue behind them.
struct ChainedIndex<'a>(&'a Download);

#[async_trait]
impl ObjectSource for ChainedIndex<'_> {
    async fn get_object(&self, page: TreeRoot) -> Result<Bytes, ContentError> {
        let pattern = if page.height == 1 { Pattern::Chain } else { Pattern::Tree };
        self.0.build_bulk_fetcher(pattern).load_object(page).await
    }
}

impl Download {
    /// Fetches the index pages above `range` of `tree`, and returns the chunks that overlap it, in order.
    pub async fn list_chunks(&self, tree: &Tree, range: Range<u64>) -> Result<Vec<Tree>, ContentError> {
        let topology = self.fetcher.swarm.get_topology();
        let page_span = MAX_CHILDREN as u64 * u64::from(topology.roster.chunk_size);
        let is_chained = range.end.saturating_sub(range.start) > page_span
            && self.fetcher.origin.placement.is_striped()
            && topology.is_well_connected(topology.local_peer);
        let source: &dyn ObjectSource = if is_chained { &ChainedIndex(self) } else { self };
        Ok(list_chunks(tree, range, source).await?.into_iter().map(|(_, chunk)| chunk).collect())
    }

    /// Stores all of `chunks` on this peer, and calls `on_progress` with the index of each one that is there.
    pub async fn fetch_chunks(
        &self,
        chunks: &[Tree],
        on_progress: &(dyn Fn(usize) + Send + Sync),
    ) -> Result<(), ContentError> {
        let mut fetcher = self.fetcher.clone();
        // Several entries may name byte ranges of one chunk.
        let (mut indexes, mut missing) = (HashMap::<ObjectId, Vec<usize>>::new(), Vec::new());
        let checks = stream::iter(0..chunks.len()).map(|index| self.protect_and_check(chunks[index].root.id));
        let mut checks = checks.buffered(CHECK_CONCURRENCY).enumerate();
        while let Some((index, is_stored)) = checks.next().await {
            let chunk = &chunks[index];
            if is_stored {
                on_progress(index);
            } else {
                let (id, size) = (chunk.root.id, chunk.get_untrimmed_size().try_into().unwrap_or(u32::MAX));
                missing.extend((!indexes.contains_key(&id)).then_some(SizedObject { id, size }));
                indexes.entry(id).or_default().push(index);
            }
        }
        // A pin that has prefetched most of a long file stays in the chains that the prefetch joined.
        let length = match fetcher.priority {
            Priority::Bulk => chunks.iter().map(|chunk| chunk.size).sum(),
            _ => missing.iter().map(|object| u64::from(object.size)).sum(),
        };
        if is_long_transfer(length, fetcher.swarm.get_topology().roster.chunk_size) {
            fetcher = self.build_bulk_fetcher(Pattern::Chain);
        }
        fetcher.fetch_all(&missing, &|index| indexes[&missing[index].id].iter().copied().for_each(on_progress)).await
    }

    fn build_bulk_fetcher(&self, pattern: Pattern) -> Fetcher {
        Fetcher { pattern, priority: Priority::Bulk, tolerance: Tolerance::High, ..self.fetcher.clone() }
    }

    /// Returns whether `id` is stored. A reader verifies it now, because it cannot fail cleanly after its first byte.
    /// A pin does not, or each append would make it hash the whole file.
    async fn protect_and_check(&self, id: ObjectId) -> bool {
        let store = &self.fetcher.swarm.store;
        self.fetcher.protection.add(id);
        store.contains(id) && (self.fetcher.priority == Priority::Bulk || store.get(id).await.is_some())
    }
}
