//! The reader's side: fetching objects, and serving them to other readers.
//!
//! A peer fetches in [`Scope::Lan`], from neighbors or from the site's gateway for the object. The gateway fetches
//! in [`Scope::Wan`], from other sites' gateways or from a holder. So each object enters a site once.

mod fetcher;
mod in_flight;
mod locate;
mod object_sources;
mod pipeline;
mod prefetch;
mod reply_limiter;
mod serve;
mod small_files;
mod subscriptions;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use hashlink::LruCache;
use meshdrive_core::content::{Content, TreeRoot};
use meshdrive_core::content_tree::{ContentError, MAX_CHILDREN, ObjectSource, Tree, list_new_chunks};
use meshdrive_core::environment::{MonotonicTime, Priority};
use meshdrive_core::ids::{FileKey, ObjectId, PeerId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub use self::fetcher::{Fetcher, SizedObject};
pub use self::small_files::SmallFile;
use crate::transfer::BlockService;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::placement::Placement;
use crate::transfer::policy::sources::Origin;
use crate::transfer::policy::tracker::{Pattern, Scope, Tracker};
use crate::transfer::policy::{is_inline_length, is_long_transfer};

/// Files for which a gateway remembers the last tree that it fetched.
const MAX_RECENT_ROOTS: usize = 4096;
/// Stored chunks that one read verifies at once.
const CHECK_CONCURRENCY: usize = 4;
/// Stored chunks that all longer reads together verify at once, so that short reads and saves find the disk's queue short.
const LONG_READ_CHECK_CONCURRENCY: usize = 8;
/// Chunks for which the last check by a long read is remembered.
const MAX_RECENT_CHECKS: usize = 1024;

/// What all downloads of one peer share.
pub struct DownloadState {
    pub in_flight: in_flight::InFlightTable,
    tracker: Mutex<Tracker>,
    forests: locate::Forests,
    object_sources: object_sources::ObjectSources,
    reply_limiter: reply_limiter::ReplyLimiter,
    /// Bounds this peer's requests that each source may hold until its own fetches end.
    deferred_request_limits: Mutex<HashMap<(PeerId, Priority), Arc<Semaphore>>>,
    /// A holder omits the objects of this tree when it sends the file's next one.
    pub recent_roots: Mutex<LruCache<FileKey, TreeRoot>>,
    subscriptions: subscriptions::Subscriptions,
    prefetches: Mutex<prefetch::Prefetches>,
    long_read_checks: Semaphore,
    /// When each successful check began. It also counts for the reads that began before it.
    recent_checks: Mutex<LruCache<ObjectId, MonotonicTime>>,
}

impl Default for DownloadState {
    fn default() -> Self {
        Self {
            in_flight: in_flight::InFlightTable::default(),
            tracker: Mutex::default(),
            forests: locate::Forests::default(),
            object_sources: object_sources::ObjectSources::default(),
            reply_limiter: reply_limiter::ReplyLimiter::default(),
            deferred_request_limits: Mutex::default(),
            recent_roots: Mutex::new(LruCache::new(MAX_RECENT_ROOTS)),
            subscriptions: subscriptions::Subscriptions::default(),
            prefetches: Mutex::default(),
            long_read_checks: Semaphore::new(LONG_READ_CHECK_CONCURRENCY),
            recent_checks: Mutex::new(LruCache::new(MAX_RECENT_CHECKS)),
        }
    }
}

/// A read of one content tree. Every object that it has returned or fetched stays stored until it is dropped.
pub struct Download {
    fetcher: Fetcher,
}

impl BlockService {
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
    pub(crate) async fn load_object(self, object: TreeRoot) -> Result<Bytes, ContentError> {
        let fetcher = Self { is_page: object.height > 0, ..self };
        let store = &fetcher.block_service.store;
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

/// Fetches the many index pages of a long read as the first objects of its forest.
///
/// If every site asked the holders for all of them at interactive priority, small saves would queue behind them.
struct ForestIndex<'a>(&'a Download);

#[async_trait]
impl ObjectSource for ForestIndex<'_> {
    async fn get_object(&self, page: TreeRoot) -> Result<Bytes, ContentError> {
        let pattern = if page.height == 1 { Pattern::Forest } else { Pattern::Tree };
        self.0.build_bulk_fetcher(pattern).load_object(page).await
    }
}

impl Download {
    /// Declares the file's `size`. The root page of a large file is fetched alone, even if its content is not striped.
    pub fn with_file_size(mut self, size: u64) -> Self {
        self.fetcher.is_small_read &=
            !is_long_transfer(size, self.fetcher.block_service.get_topology().roster.chunk_size);
        self
    }

    /// Begins another read of the same content, which keeps only the objects that it fetches or returns itself.
    pub fn begin_another(&self) -> Self {
        let Fetcher { block_service, origin, scope, priority, timeout, is_small_read, .. } = &self.fetcher;
        let fetcher = Fetcher::new(block_service, Origin::clone(origin), *scope, *priority, *timeout);
        Self { fetcher: Fetcher { is_small_read: *is_small_read, ..fetcher } }
    }

    /// Fetches the index pages above `range` of `tree`, and returns the chunks that overlap it, in order.
    pub async fn list_chunks(&self, tree: &Tree, range: Range<u64>) -> Result<Vec<Tree>, ContentError> {
        self.list_new_chunks(tree, range, None).await
    }

    /// Like [`Self::list_chunks`], without the subtrees that `tree` shares with the stored tree `known_root`.
    pub async fn list_new_chunks(
        &self,
        tree: &Tree,
        range: Range<u64>,
        known_root: Option<TreeRoot>,
    ) -> Result<Vec<Tree>, ContentError> {
        let topology = self.fetcher.block_service.get_topology();
        let page_span = MAX_CHILDREN as u64 * u64::from(topology.roster.chunk_size);
        let is_long =
            range.end.saturating_sub(range.start) > page_span && topology.is_well_connected(topology.local_peer);
        let is_whole_read = range.end.saturating_sub(range.start) > tree.size / 2
            && is_inline_length(tree.size, topology.roster.chunk_size);
        let download = Self { fetcher: Fetcher { is_whole_read, ..self.fetcher.clone() } };
        let source: &dyn ObjectSource = if is_long { &ForestIndex(self) } else { &download };
        Ok(list_new_chunks(tree, range, known_root, source).await?.into_iter().map(|(_, chunk)| chunk).collect())
    }

    /// Stores all of `chunks` on this peer, and calls `on_progress` with the index of each one that is there.
    pub async fn fetch_chunks(
        &self,
        chunks: &[Tree],
        on_progress: &(dyn Fn(usize) + Send + Sync),
    ) -> Result<(), ContentError> {
        let mut fetcher = self.fetcher.clone();
        // A patched chunk has several objects, and several entries may name byte ranges of one chunk.
        let mut objects = Vec::new();
        let mut indexes = HashMap::<ObjectId, Vec<usize>>::new();
        for (index, chunk) in chunks.iter().enumerate() {
            for (id, length) in chunk.iterate_objects() {
                let size = length.try_into().unwrap_or(u32::MAX);
                objects.extend((!indexes.contains_key(&id)).then_some(SizedObject { id, size }));
                indexes.entry(id).or_default().push(index);
            }
        }
        let missing_counts =
            Vec::from_iter(chunks.iter().map(|chunk| AtomicUsize::new(chunk.iterate_objects().count())));
        let record_object = |id| {
            let is_complete = |&index: &usize| missing_counts[index].fetch_sub(1, Ordering::Relaxed) == 1;
            indexes[&id].iter().copied().filter(is_complete).for_each(on_progress);
        };
        let long_read_start = (chunks.len() > CHECK_CONCURRENCY).then(|| fetcher.block_service.environment.get_time());
        let checks =
            stream::iter(0..objects.len()).map(|index| self.protect_and_check(objects[index].id, long_read_start));
        let (mut checks, mut missing) = (checks.buffered(CHECK_CONCURRENCY).enumerate(), Vec::new());
        while let Some((index, is_stored)) = checks.next().await {
            if is_stored {
                record_object(objects[index].id);
            } else {
                missing.push(objects[index]);
            }
        }
        // A pin that has prefetched most of a long file stays in the trees that the prefetch joined.
        let counted_objects =
            if fetcher.priority == Priority::Bulk || self.is_prefetching(&missing) { &objects } else { &missing };
        let length = counted_objects.iter().map(|object| u64::from(object.size)).sum();
        if is_long_transfer(length, fetcher.block_service.get_topology().roster.chunk_size) {
            fetcher = self.build_bulk_fetcher(Pattern::Forest);
        }
        fetcher.fetch_all(&missing, &|index| record_object(missing[index].id)).await
    }

    /// Returns whether a long transfer is bringing some of `objects`. A reader that fetched those again from their holders
    /// would slow down the end of that transfer at every site.
    fn is_prefetching(&self, objects: &[SizedObject]) -> bool {
        let (transfers, route) =
            (&self.fetcher.block_service.downloads.in_flight, in_flight::Route(Scope::Lan, Pattern::Forest));
        objects.iter().any(|object| transfers.find_transfer(route, object.id).is_some())
    }

    fn build_bulk_fetcher(&self, pattern: Pattern) -> Fetcher {
        Fetcher { pattern, priority: Priority::Bulk, tolerance: Tolerance::High, ..self.fetcher.clone() }
    }

    /// Returns whether `id` is stored. A reader verifies it now, because it cannot fail cleanly after its first byte.
    /// A pin does not, or each append would make it hash the whole file.
    async fn protect_and_check(&self, id: ObjectId, long_read_start: Option<MonotonicTime>) -> bool {
        let store = &self.fetcher.block_service.store;
        self.fetcher.protection.add(id);
        let is_stored = store.contains(id);
        if !is_stored || self.fetcher.priority == Priority::Bulk {
            return is_stored;
        }
        let Some(start_time) = long_read_start else { return store.get(id).await.is_some() };
        let downloads = &self.fetcher.block_service.downloads;
        let _permit = downloads.long_read_checks.acquire().await;
        if downloads.recent_checks.lock().get(&id).is_some_and(|&time| time > start_time) {
            return store.contains(id);
        }
        let check_time = self.fetcher.block_service.environment.get_time();
        store.get(id).await.inspect(|_| _ = downloads.recent_checks.lock().insert(id, check_time)).is_some()
    }
}
