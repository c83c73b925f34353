//! Fetches the versions that a server's head has skipped. All laptops that watch the file lack the same ones, so the server
//! asks the acceptors once for them.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};
use hashlink::LruCache;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Method, MonotonicTime, Priority, Request};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{FileKey, PeerId, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::gossip::context::Context;
use crate::gossip::hedging::HedgeTiming;

/// How long a server asks the acceptors.
const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// How long after its start a read answers further queries.
const RESULT_LIFETIME: Duration = READ_TIMEOUT;
const MAX_CACHED_READS: usize = 256;
/// A laptop asks its next server after this time.
const SERVICE_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum SkippedVersions {
    /// In ascending order, without those that a restore or a recovery has lost.
    Entries(Vec<Entry>),
    /// At least the first one is collected.
    Collected,
}

/// Asks a server for some versions in the history of `epoch`.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct QueryVersions {
    file_key: FileKey,
    versions: RangeInclusive<Version>,
    epoch: EpochId,
}

impl Request for QueryVersions {
    const METHOD: Method = Method::QUERY_VERSIONS;
    /// It is `None` if the server is in another epoch, or no acceptor has answered.
    type Reply = Option<SkippedVersions>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

type SharedRead = Shared<RemoteHandle<Option<SkippedVersions>>>;

/// A server's running and recent reads of the history.
pub(crate) struct HistoryCache {
    context: Arc<Context>,
    reads: Mutex<LruCache<QueryVersions, (MonotonicTime, SharedRead)>>,
}

impl HistoryCache {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let cache = Arc::new(Self { context, reads: Mutex::new(LruCache::new(MAX_CACHED_READS)) });
        cache.context.environment.serve(&cache, |cache, _, query| async move { cache.answer_query(query).await });
        cache
    }

    pub async fn read_versions(&self, file_key: FileKey, versions: RangeInclusive<Version>) -> Option<SkippedVersions> {
        self.answer_query(QueryVersions { file_key, versions, epoch: self.context.get_newest_epoch(file_key) }).await
    }

    async fn answer_query(&self, query: QueryVersions) -> Option<SkippedVersions> {
        let (context, now) = (&self.context, self.context.environment.get_time());
        let is_in_epoch = || context.get_newest_epoch(query.file_key) == query.epoch;
        (context.knows_volume(query.file_key.directory) && is_in_epoch()).then_some(())?;
        let read = {
            let mut reads = self.reads.lock();
            let is_usable = |(start_time, read): &&(MonotonicTime, SharedRead)| {
                now < *start_time + RESULT_LIFETIME && !matches!(read.peek(), Some(None))
            };
            reads.peek(&query).filter(is_usable).map(|(_, read)| read.clone()).unwrap_or_else(|| {
                let (reader, QueryVersions { file_key, versions, .. }) = (context.clone(), query.clone());
                let (task, handle) =
                    async move { reader.read_from_acceptors(file_key, versions, READ_TIMEOUT).await }.remote_handle();
                context.environment.spawn(task);
                let read = handle.shared();
                reads.insert(query.clone(), (now, read.clone()));
                read
            })
        };
        read.await.filter(|_| is_in_epoch())
    }
}

impl Context {
    fn get_newest_epoch(&self, file_key: FileKey) -> EpochId {
        self.roster.get_roster().epochs.get_newest_id(self.get_shard(file_key.directory))
    }

    async fn read_from_acceptors(
        &self,
        file_key: FileKey,
        versions: RangeInclusive<Version>,
        timeout: Duration,
    ) -> Option<SkippedVersions> {
        let history = self.consensus.reader.read_past_entries(file_key, versions, timeout).await.ok()?;
        Some(if history.collected_version > 0 {
            SkippedVersions::Collected
        } else {
            SkippedVersions::Entries(history.entries)
        })
    }

    /// Asks a laptop's `servers`, and the acceptors only if none of them has an answer. Each step takes at most `timeout`.
    pub async fn query_skipped_versions(
        &self,
        servers: Vec<PeerId>,
        (file_key, versions): (FileKey, RangeInclusive<Version>),
        timeout: Duration,
    ) -> Option<SkippedVersions> {
        let query = QueryVersions { file_key, versions, epoch: self.get_newest_epoch(file_key) };
        let timing = HedgeTiming { service_time: SERVICE_TIME, timeout };
        match self.hedger.call_any(servers, &query, timing, Option::is_some).await {
            Some((_, Some(SkippedVersions::Entries(mut entries)))) => {
                entries.retain(|entry| query.versions.contains(&entry.version));
                Some(SkippedVersions::Entries(entries))
            }
            Some((_, Some(SkippedVersions::Collected))) => Some(SkippedVersions::Collected),
            _ if self.environment.retry_budget.is_congested(self.environment.get_time()) => None,
            _ => self.read_from_acceptors(file_key, query.versions, timeout).await,
        }
    }
}
