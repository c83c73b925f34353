//! A laptop stores only the heads that it has used, and asks its servers before it reads one without a subscription.

mod attachments;
mod catch_up;
pub(super) mod coverage;
mod horizon;
mod lease_offers;
mod lookups;
mod old_listings;
mod polling;
mod subscriptions;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{Either, join_all, select};
use meshdrive_core::content::Availability;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, RosterVersion, ShardId, Version};
use meshdrive_core::interface::Consistency;
use meshdrive_core::volumes::Scope;
use parking_lot::Mutex;

use self::coverage::CoverageMarks;
use self::lookups::LookupClient;
use self::old_listings::OldListings;
use self::polling::Poller;
use crate::gossip::ReadError;
use crate::gossip::change_feed::ChangeFeed;
use crate::gossip::context::Context;
use crate::gossip::messages::{Change, Coverage, HeadQuery, MAX_LOOKUP_LENGTH, MAX_PAGE_LENGTH, PartRange};
use crate::gossip::policy::Read;
use crate::gossip::skipped_versions::SkippedVersions;
use crate::gossip::source::{CoveredPage, HeadSource};

/// Time between a read's requests while no session changes.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How long the other servers get to confirm a new tree after the first has. One that takes longer costs a quorum sync.
const STANDBY_WATCH_TIMEOUT: Duration = Duration::from_millis(150);
/// The heads in one page on a slow link. They take about 0.5 s at 256 kbit/s.
const MIN_PAGE_LENGTH: usize = 16;
const PAGE_GROWTH_FACTOR: usize = 4;
/// A page that takes longer, besides the round trips, is requested again in short pages. A `latest` one gets twice as long.
const SLOW_PAGE_DURATION: Duration = Duration::from_secs(2);
/// How long a laptop whose polls have not failed waits for any reply before it lists its stored heads.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(3);

pub(crate) struct LaptopSource {
    context: Arc<Context>,
    marks: Arc<CoverageMarks>,
    poller: Arc<Poller>,
    lookups: Arc<LookupClient>,
    old_listings: Arc<OldListings>,
    caught_up_scopes: Mutex<BTreeSet<Scope>>,
    /// The most heads that one page may have, so that the link carries it within a read's timeout.
    page_length: AtomicUsize,
}

impl LaptopSource {
    pub fn start(context: Arc<Context>, feed: Arc<ChangeFeed>, availability: Arc<dyn Availability>) -> Arc<Self> {
        let marks = Arc::new(CoverageMarks::new(context.environment.clone()));
        let poller = Poller::start(context.clone(), feed.clone(), marks.clone());
        context.environment.spawn(lease_offers::request_lease_offers(context.clone(), poller.clone()));
        let lookups = LookupClient::new(context.clone(), poller.clone(), marks.clone(), availability);
        let (caught_up_scopes, page_length) = (Mutex::default(), AtomicUsize::new(MAX_PAGE_LENGTH));
        let old_listings = OldListings::new(context.clone(), feed, lookups.clone());
        let source = Arc::new(Self { context, marks, poller, lookups, old_listings, caught_up_scopes, page_length });
        let this = source.clone();
        let tasks = async move { this.context.spawn_scope_tasks(|scope| this.clone().catch_up(scope)).await };
        source.context.environment.spawn(tasks);
        source
    }

    /// Returns the result of `ask_servers`, or else of `read_stored`, and tries again until the read's deadline.
    /// An `offline` read tries once, and so does one of `shards` that are cut off.
    async fn retry_request<T, F: Future<Output = Option<T>>>(
        &self,
        (shards, read): (&[ShardId], Read),
        ask_servers: impl Fn() -> F,
        read_stored: impl Fn() -> Option<T>,
    ) -> Result<T, ReadError> {
        let environment = &self.context.environment;
        loop {
            let session_change = self.poller.session_changes.listen();
            let answer =
                environment.run_with_timeout(environment.get_remaining_time(read.deadline), ask_servers()).await;
            if let Some(result) = answer.ok().flatten().or_else(&read_stored) {
                return Ok(result);
            }
            let remaining_time = environment.get_remaining_time(read.deadline);
            if remaining_time.is_zero() || read.is_offline() || shards.iter().any(|&it| self.context.is_cut_off(it)) {
                return Err(self.describe_failure(shards));
            }
            let _ = environment.run_with_timeout(remaining_time.min(RETRY_INTERVAL), session_change).await;
        }
    }

    /// Waits for the reply for as long as a server answers probes or sends anything, since a page may take long on a slow
    /// link.
    ///
    /// `is_reply_pending` stays set if the call is dropped, times out or fails meanwhile.
    async fn query_heads(&self, query: HeadQuery, read: Read, is_reply_pending: &AtomicBool) -> Option<CoveredPage> {
        let environment = &self.context.environment;
        let (start_time, timeout) = (environment.get_time(), environment.get_remaining_time(read.deadline));
        let (is_link_slow, scope) = (self.is_link_slow(), self.context.get_scope(query.get_directory()));
        let is_receiving = || self.lookups.is_receiving((!is_link_slow).then_some(start_time));
        let reply =
            self.lookups.query_heads(query, read.is_latest(), is_link_slow.then_some(SLOW_PAGE_DURATION), timeout);
        let wait_for_disconnection = async {
            loop {
                environment.sleep(RETRY_INTERVAL).await;
                let is_connected = read.is_latest() || self.lookups.probe_servers(scope).await || is_receiving();
                is_reply_pending.store(is_connected, Ordering::Relaxed);
                // The page itself can delay the probes, and its own first bytes, until the link's queue has drained.
                let may_be_congested = !read.is_offline()
                    && environment.get_time() < start_time + MAX_QUEUE_DELAY
                    && !self.poller.attachments.lock().list_sessions(scope).is_empty();
                if !is_connected && !may_be_congested {
                    return None;
                }
            }
        };
        let page = select(pin!(reply), pin!(wait_for_disconnection)).await.factor_first().0;
        if !environment.get_remaining_time(read.deadline).is_zero() {
            is_reply_pending.store(page.is_none() && is_receiving(), Ordering::Relaxed);
        }
        page.filter(|page| page.coverage.satisfies(read))
    }

    fn is_link_slow(&self) -> bool {
        self.page_length.load(Ordering::Relaxed) <= MIN_PAGE_LENGTH * PAGE_GROWTH_FACTOR
    }

    /// A laptop that has received no byte from `start_time` to the deadline of `read` counts as disconnected. A slow
    /// link has longer pauses, so its caller passes `None`.
    async fn request_page(
        &self,
        (directory, after, limit): (DirectoryId, Option<NameHash>, usize),
        read: Read,
        is_reply_pending: &AtomicBool,
        start_time: Option<MonotonicTime>,
    ) -> Result<CoveredPage, ReadError> {
        let build_query = || self.lookups.build_page_query(directory, after, limit);
        let ask_servers = || self.query_heads(build_query(), read, is_reply_pending);
        let read_mark = || {
            let coverage = self.marks.get_directory_coverage(directory);
            // Only a laptop without servers may show an old listing.
            let now = self.context.environment.get_time();
            let is_silent = now >= read.deadline
                && start_time.is_some_and(|start_time| !self.lookups.has_received_within(now - start_time));
            let is_connected = is_reply_pending.load(Ordering::Relaxed) && !is_silent;
            let may_be_old = read.is_offline() || !(read.is_latest() || is_connected);
            (coverage.satisfies(read) && may_be_old).then_some(())?;
            // A session that is lost reports its own gap.
            let has_session =
                !self.poller.attachments.lock().list_sessions(self.context.get_scope(directory)).is_empty();
            if has_session && !read.is_offline() {
                self.old_listings.record_listing(directory);
            }
            Some(CoveredPage { coverage, end: None })
        };
        self.retry_request((&[self.context.get_shard(directory)], read), ask_servers, read_mark).await
    }

    fn describe_failure(&self, shards: &[ShardId]) -> ReadError {
        let cut_off_shard = shards.iter().copied().find(|&shard| self.context.is_cut_off(shard));
        let shard = cut_off_shard.or(shards.first().copied());
        let scope = shard.map_or(Scope::HashShards, |shard| self.context.roster.get_roster().get_shard_scope(shard));
        let cause = match (cut_off_shard, self.poller.attachments.lock().list_sessions(scope).is_empty()) {
            (Some(shard), _) => self.context.describe_cut_off(shard),
            (None, true) => "this laptop cannot reach a server".to_owned(),
            (None, false) => "no server that has synced with a quorum answered this laptop".to_owned(),
        };
        match self.caught_up_scopes.lock().contains(&scope) {
            true => ReadError::Unavailable(cause),
            false => ReadError::CatchingUp(cause),
        }
    }
}

#[async_trait]
impl HeadSource for LaptopSource {
    async fn refresh_files(&self, file_keys: &[FileKey], read: Read) -> Result<(), ReadError> {
        let file_keys: Vec<FileKey> =
            file_keys.iter().copied().filter(|&file_key| self.needs_lookup(file_key)).collect();
        if file_keys.is_empty() {
            return Ok(());
        }
        let shards = Vec::from_iter(file_keys.iter().map(|file_key| self.context.get_shard(file_key.directory)));
        let mut keys_by_scope = BTreeMap::<Scope, Vec<FileKey>>::new();
        for &file_key in &file_keys {
            keys_by_scope.entry(self.context.get_scope(file_key.directory)).or_default().push(file_key);
        }
        let batches = Vec::from_iter(keys_by_scope.values().flat_map(|file_keys| file_keys.chunks(MAX_LOOKUP_LENGTH)));
        // The replies take effect through the marks.
        let ask_servers = || async {
            join_all(
                batches.iter().map(|batch| self.lookups.start_lookup(batch, (batch.len() == 1).then(|| batch[0]))),
            )
            .await;
            None
        };
        let read_marks = || file_keys.iter().all(|&file_key| self.get_coverage(file_key).satisfies(read)).then_some(());
        self.retry_request((&shards, read), ask_servers, read_marks).await
    }

    fn needs_lookup(&self, file_key: FileKey) -> bool {
        !self.lookups.check_subscription(file_key)
    }

    fn prefetch_path(&self, path_keys: &[FileKey]) {
        let file_keys = Vec::from_iter(path_keys.iter().copied().filter(|&file_key| self.needs_lookup(file_key)));
        let get_scope = |file_key: &FileKey| self.context.get_scope(file_key.directory);
        for batch in file_keys.chunk_by(|a, b| get_scope(a) == get_scope(b)).flat_map(|it| it.chunks(MAX_LOOKUP_LENGTH))
        {
            drop(self.lookups.start_lookup(batch, batch.last().copied().filter(|it| path_keys.last() == Some(it))));
        }
    }

    async fn refresh_page(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        read: Read,
    ) -> Result<CoveredPage, ReadError> {
        let (environment, is_reply_pending) = (&self.context.environment, AtomicBool::new(false));
        let (start_time, length) = (environment.get_time(), limit.min(self.page_length.load(Ordering::Relaxed)));
        let round_trip = self.lookups.estimate_round_trip(self.context.get_scope(directory));
        let slow_duration = SLOW_PAGE_DURATION * (1 + u32::from(read.is_latest())) + round_trip * 2;
        let wait_until_slow = async {
            environment.sleep(slow_duration).await;
            while length <= MIN_PAGE_LENGTH || !is_reply_pending.load(Ordering::Relaxed) {
                environment.sleep(RETRY_INTERVAL).await;
            }
        };
        let silence_start_time = (!self.is_link_slow()).then_some(start_time);
        let request = self.request_page((directory, after, length), read, &is_reply_pending, silence_start_time);
        if let Either::Left((result, _)) = select(pin!(request), pin!(wait_until_slow)).await {
            if result.as_ref().is_ok_and(|page| page.end.is_some())
                && environment.get_time() - start_time < slow_duration / 4
            {
                self.page_length.fetch_max((length * PAGE_GROWTH_FACTOR).min(MAX_PAGE_LENGTH), Ordering::Relaxed);
            }
            return result;
        }
        self.page_length.store(MIN_PAGE_LENGTH, Ordering::Relaxed);
        // A server that answers probes is progress, but a quorum sync may be what delays a `latest` page.
        let read =
            if read.policy.consistency == Consistency::Local { Read::begin(environment, read.policy) } else { read };
        self.request_page((directory, after, MIN_PAGE_LENGTH), read, &is_reply_pending, silence_start_time).await
    }

    async fn refresh_directory_logs(&self, directory: DirectoryId, read: Read) -> Result<(), ReadError> {
        let is_reply_pending = AtomicBool::new(false);
        let ask_servers = || self.query_heads(HeadQuery::DirectoryLogs(directory), read, &is_reply_pending);
        let shards = self.context.list_scope_shards(self.context.get_scope(directory));
        self.retry_request((&shards, read), ask_servers, || None).await.map(drop)
    }

    async fn refresh_closures(&self, ranges: &[PartRange], read: Read) -> usize {
        self.lookups.query_closures(ranges, self.context.environment.get_remaining_time(read.deadline)).await
    }

    async fn read_skipped_versions(
        &self,
        file_key: FileKey,
        versions: RangeInclusive<Version>,
        timeout: Duration,
    ) -> Option<SkippedVersions> {
        let servers = self.lookups.list_nearest_servers(self.context.get_scope(file_key.directory));
        self.context.query_skipped_versions(servers, (file_key, versions), timeout).await
    }

    fn get_directory_coverage(&self, directory: DirectoryId) -> Coverage {
        self.marks.get_directory_coverage(directory)
    }

    fn get_coverage(&self, file_key: FileKey) -> Coverage {
        self.marks.get_file_coverage(file_key)
    }

    fn record_quorum_access(&self, file_key: FileKey) {
        self.marks.record_file(file_key, Coverage::Current);
    }

    /// A laptop's heads also advance when it looks up an old version, so its events come from its servers instead.
    fn handle_change(&self, _: FileKey, _: &Change) {}

    async fn wait_for_feed(
        &self,
        scope: Scope,
        tree: Option<DirectoryId>,
        deadline: MonotonicTime,
    ) -> Result<(), ReadError> {
        let (attachments, session_changes) = (&self.poller.attachments, &self.poller.session_changes);
        let (shards, is_watching) =
            (self.context.list_scope_shards(scope), || attachments.lock().is_watching(scope, tree));
        let has_synced_server = || attachments.lock().iterate_sync_states(scope).any(|is_synced| is_synced);
        if !self.context.wait_unless_cut_off(&shards, (session_changes, deadline), has_synced_server).await {
            return Err(self.describe_failure(&shards));
        }
        if !is_watching() || attachments.lock().has_poll_without(tree) {
            self.poller.announce_trees();
        }
        if !self.context.wait_for_condition(session_changes, deadline, is_watching).await {
            return Err(self.describe_failure(&shards));
        }
        let standby_deadline = deadline.min(self.context.environment.get_time() + STANDBY_WATCH_TIMEOUT);
        self.context
            .wait_for_condition(session_changes, standby_deadline, || attachments.lock().are_all_watching(tree))
            .await;
        attachments.lock().demote_sessions_without(tree);
        Ok(())
    }

    async fn flush_feed(&self, scope: Scope, deadline: MonotonicTime) -> bool {
        let request = self.poller.request_flush(scope);
        let is_flushed = || self.poller.attachments.lock().delivered_sync_requests.get(&scope) >= Some(&request);
        self.context.wait_for_condition(&self.poller.session_changes, deadline, is_flushed).await
    }

    async fn sync_stored_heads(&self, scope: Scope, checkpoint: RosterVersion) {
        self.confirm_since(scope, checkpoint).await;
    }

    fn list_unsynced_shards(&self, scope: Scope) -> Vec<ShardId> {
        if self.caught_up_scopes.lock().contains(&scope) {
            return Vec::new();
        }
        let shards = self.context.list_scope_shards(scope);
        self.poller
            .attachments
            .lock()
            .select_unsynced(&shards)
            .filter(|unsynced| !unsynced.is_empty())
            .unwrap_or(shards)
    }
}
