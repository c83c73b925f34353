//! A server knows every head, and serves laptops from them.

mod anti_entropy;
mod laptop_service;
mod primary_monitor;
mod quorum_sync;
mod session;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::environment::{MonotonicTime, wait_until};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, RosterVersion, ShardId, Version};
use meshdrive_core::volumes::Scope;

pub(crate) use self::laptop_service::LaptopService;
pub(crate) use self::quorum_sync::{FIRST_ROUND, QuorumSync};
use crate::gossip::ReadError;
use crate::gossip::change_feed::ChangeFeed;
use crate::gossip::context::Context;
use crate::gossip::head_hints::HeadHints;
use crate::gossip::messages::{Change, Coverage, PartRange};
use crate::gossip::policy::Read;
use crate::gossip::skipped_versions::{HistoryCache, SkippedVersions};
use crate::gossip::source::{CoveredPage, HeadSource};

/// A server's heads are fit to read once their shard has had a quorum sync.
pub(crate) struct ServerSource {
    context: Arc<Context>,
    feed: Arc<ChangeFeed>,
    sync: Arc<QuorumSync>,
    hints: Arc<HeadHints>,
    laptop_service: Arc<LaptopService>,
    history: Arc<HistoryCache>,
}

impl ServerSource {
    pub fn start(context: Arc<Context>, feed: Arc<ChangeFeed>) -> Arc<Self> {
        let sync = QuorumSync::start(context.clone(), feed.clone());
        let hints = HeadHints::new(context.clone());
        let laptop_service = LaptopService::start(context.clone(), sync.clone(), hints.clone());
        let (own_feed, laptops) = (feed.clone(), laptop_service.clone());
        hints.start(move || &own_feed.list_watched_trees() | &laptops.list_watched_trees());
        context.serve_outcomes();
        context.serve_usage(sync.clone());
        anti_entropy::start_anti_entropy(&context, &hints);
        let history = HistoryCache::start(context.clone());
        Arc::new(Self { context, feed, sync, hints, laptop_service, history })
    }

    /// Waits until the coverage of `shards` satisfies `read`.
    async fn wait_for_shards(&self, shards: &[ShardId], read: Read) -> Result<Coverage, ReadError> {
        let get_coverage = || self.sync.get_joint_coverage(shards, FIRST_ROUND);
        if !read.is_offline() {
            let is_satisfied = || get_coverage().satisfies(read);
            self.context.wait_unless_cut_off(shards, (&self.sync.progress, read.deadline), is_satisfied).await;
        }
        Some(get_coverage()).filter(|coverage| coverage.satisfies(read)).ok_or_else(|| self.describe_catch_up(shards))
    }

    async fn refresh_shards(&self, shards: &[ShardId], read: Read) -> Result<Coverage, ReadError> {
        if !read.is_latest() {
            return self.wait_for_shards(shards, read).await;
        }
        shards.iter().try_for_each(|&shard| self.context.check_reachable(shard))?;
        let timeout = self.context.environment.get_remaining_time(read.deadline);
        let synced_shards = self.context.consensus.recovery.sync_shards(shards, timeout).await;
        match shards.iter().find(|shard| !synced_shards.contains(shard)) {
            Some(shard) => Err(ReadError::Unavailable(format!("no quorum of shard {shard} answered"))),
            None => Ok(Coverage::Current),
        }
    }

    fn describe_catch_up(&self, shards: &[ShardId]) -> ReadError {
        let shards = self.sync.select_unsynced(shards.iter().copied(), FIRST_ROUND);
        ReadError::CatchingUp(match shards.iter().find(|&&shard| self.context.is_cut_off(shard)) {
            Some(&shard) => self.context.describe_cut_off(shard),
            None => format!("this server has not synced {} shards with a quorum since it started", shards.len()),
        })
    }
}

#[async_trait]
impl HeadSource for ServerSource {
    async fn refresh_files(&self, file_keys: &[FileKey], read: Read) -> Result<(), ReadError> {
        let shards: Vec<ShardId> =
            file_keys.iter().map(|file_key| self.context.get_shard(file_key.directory)).collect();
        if !read.is_offline() {
            self.hints.refresh_files(file_keys.iter().copied()).await;
        }
        self.wait_for_shards(&shards, read).await.map(drop)
    }

    async fn refresh_page(
        &self,
        directory: DirectoryId,
        _: Option<NameHash>,
        _: usize,
        read: Read,
    ) -> Result<CoveredPage, ReadError> {
        if !read.is_offline() {
            self.hints.refresh_directory(directory).await;
        }
        let coverage = self.refresh_shards(&[self.context.get_shard(directory)], read).await?;
        Ok(CoveredPage { coverage, end: None })
    }

    async fn refresh_directory_logs(&self, directory: DirectoryId, read: Read) -> Result<(), ReadError> {
        self.refresh_shards(&self.context.list_scope_shards(self.context.get_scope(directory)), read).await.map(drop)
    }

    /// A server asks the acceptors directly.
    async fn refresh_closures(&self, _: &[PartRange], _: Read) -> usize {
        0
    }

    async fn read_skipped_versions(
        &self,
        file_key: FileKey,
        versions: RangeInclusive<Version>,
        timeout: Duration,
    ) -> Option<SkippedVersions> {
        self.context.environment.run_with_timeout(timeout, self.history.read_versions(file_key, versions)).await.ok()?
    }

    fn get_coverage(&self, file_key: FileKey) -> Coverage {
        self.get_directory_coverage(file_key.directory)
    }

    fn get_directory_coverage(&self, directory: DirectoryId) -> Coverage {
        self.sync.get_coverage(self.context.get_shard(directory), FIRST_ROUND)
    }

    /// A server tracks coverage by shard only.
    fn record_quorum_access(&self, _: FileKey) {}

    fn handle_change(&self, file_key: FileKey, change: &Change) {
        self.hints.handle_head(file_key, change.head.slot);
        self.laptop_service.push_change(file_key, change);
        self.feed.widen_watchers(change);
        // Before the sync, a change may be older than what this peer has shown: its disk may have been empty.
        if self.sync.has_synced_scope(self.context.get_scope(file_key.directory)) {
            self.feed.push_change(change);
        }
    }

    async fn wait_for_feed(
        &self,
        scope: Scope,
        _: Option<DirectoryId>,
        deadline: MonotonicTime,
    ) -> Result<(), ReadError> {
        let (shards, is_synced) = (self.context.list_scope_shards(scope), || self.sync.has_synced_scope(scope));
        let has_synced = self.context.wait_unless_cut_off(&shards, (&self.sync.progress, deadline), is_synced).await;
        has_synced.then_some(()).ok_or_else(|| self.describe_catch_up(&shards))
    }

    /// Each change of a server's heads enters its feed at once.
    async fn flush_feed(&self, _: Scope, _: MonotonicTime) -> bool {
        true
    }

    async fn sync_stored_heads(&self, scope: Scope, _: RosterVersion) {
        let round = self.sync.request_round(Some(scope));
        let is_synced = || self.sync.list_unsynced_shards(scope, round).is_empty().then_some(());
        wait_until(&self.sync.progress, is_synced).await;
    }

    fn list_unsynced_shards(&self, scope: Scope) -> Vec<ShardId> {
        self.sync.list_unsynced_shards(scope, FIRST_ROUND)
    }
}
