//! A server knows every head, and serves laptops from them.

mod anti_entropy;
mod laptop_service;
mod notices;
mod quorum_sync;
mod session;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::content::Availability;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, ShardId};

pub(crate) use self::laptop_service::LaptopService;
use self::notices::{Deferrals, Follower, UpstreamServer};
pub(crate) use self::quorum_sync::{FIRST_ROUND, QuorumSync, Round, SYNC_TIMEOUT};
use crate::gossip::ReadError;
use crate::gossip::change_feed::ChangeFeed;
use crate::gossip::context::Context;
use crate::gossip::messages::{Change, Coverage, PartRange};
use crate::gossip::policy::Read;
use crate::gossip::source::{CoveredPage, HeadSource};

/// Time between a read's attempts to fetch deferred heads.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// A server's heads are fit to read once their shard has had a quorum sync, and the deferred ones are fetched.
pub(crate) struct ServerSource {
    context: Arc<Context>,
    feed: Arc<ChangeFeed>,
    sync: Arc<QuorumSync>,
    deferrals: Arc<Deferrals>,
    laptop_service: Arc<LaptopService>,
    _upstream_server: Arc<UpstreamServer>,
}

impl ServerSource {
    pub fn start(context: Arc<Context>, feed: Arc<ChangeFeed>, availability: Arc<dyn Availability>) -> Arc<Self> {
        let sync = QuorumSync::new(context.clone());
        let deferrals = Deferrals::new(context.clone(), sync.clone());
        let laptop_service = LaptopService::start(context.clone(), sync.clone(), deferrals.clone());
        let follower = Follower::start(
            context.clone(),
            sync.clone(),
            deferrals.clone(),
            laptop_service.clone(),
            feed.clone(),
            availability,
        );
        let rounds = sync.clone();
        context.environment.spawn(async move { rounds.run_rounds(|shards| follower.sync_shards(shards)).await });
        anti_entropy::start_anti_entropy(&context);
        let _upstream_server = UpstreamServer::start(context.clone(), sync.clone());
        Arc::new(Self { context, feed, sync, deferrals, laptop_service, _upstream_server })
    }

    /// Repeats `fetch` until its coverage satisfies `read`. An `offline` read tries once.
    async fn retry_fetch<F: Future<Output = CoveredPage>>(
        &self,
        read: Read,
        fetch: impl Fn() -> F,
    ) -> Result<CoveredPage, ReadError> {
        let environment = &self.context.environment;
        loop {
            let (page, remaining_time) = (fetch().await, environment.get_remaining_time(read.deadline));
            if page.coverage.satisfies(read) {
                return Ok(page);
            } else if read.is_offline() || remaining_time.is_zero() {
                return Err(ReadError::Unavailable(
                    "this server cannot fetch a newer record from another site".to_owned(),
                ));
            }
            environment.sleep(remaining_time.min(RETRY_INTERVAL)).await;
        }
    }

    /// Waits until the coverage of `shards` satisfies `read`.
    async fn wait_for_shards(&self, shards: &[ShardId], read: Read) -> Result<Coverage, ReadError> {
        let get_coverage = || self.sync.get_joint_coverage(shards, FIRST_ROUND);
        if !read.is_offline() {
            self.context
                .wait_for_condition(&self.sync.progress, read.deadline, || get_coverage().satisfies(read))
                .await;
        }
        Some(get_coverage()).filter(|coverage| coverage.satisfies(read)).ok_or_else(|| self.describe_catch_up())
    }

    async fn refresh_shards(&self, shards: &[ShardId], read: Read) -> Result<Coverage, ReadError> {
        if !read.is_latest() {
            return self.wait_for_shards(shards, read).await;
        }
        let timeout = self.context.environment.get_remaining_time(read.deadline);
        let synced_shards = self.context.consensus.recovery.sync_shards(shards, timeout).await;
        match shards.iter().find(|shard| !synced_shards.contains(shard)) {
            Some(shard) => Err(ReadError::Unavailable(format!("no quorum of shard {shard} answered"))),
            None => Ok(Coverage::Current),
        }
    }

    fn describe_catch_up(&self) -> ReadError {
        let shard_count = self.list_unsynced_shards().len();
        ReadError::CatchingUp(format!("this server has not synced {shard_count} shards with a quorum since it started"))
    }
}

#[async_trait]
impl HeadSource for ServerSource {
    async fn refresh_files(&self, file_keys: &[FileKey], read: Read) -> Result<(), ReadError> {
        let shards: Vec<ShardId> =
            file_keys.iter().map(|file_key| self.context.get_shard(file_key.directory)).collect();
        self.wait_for_shards(&shards, read).await?;
        let fetch = || async {
            self.deferrals.fetch_files(file_keys, read.deadline).await;
            let coverage = file_keys.iter().map(|&file_key| self.get_coverage(file_key)).min();
            CoveredPage { coverage: coverage.unwrap_or(Coverage::Current), end: None }
        };
        self.retry_fetch(read, fetch).await.map(drop)
    }

    async fn refresh_page(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        _: usize,
        read: Read,
    ) -> Result<CoveredPage, ReadError> {
        let coverage = self.refresh_shards(&[self.context.get_shard(directory)], read).await?;
        let fetch = || async { self.deferrals.fetch_page(directory, after, FIRST_ROUND, read.deadline).await.0 };
        let page = self.retry_fetch(read, fetch).await?;
        Ok(CoveredPage { coverage: coverage.min(page.coverage), ..page })
    }

    async fn refresh_directory_logs(&self, _: DirectoryId, read: Read) -> Result<(), ReadError> {
        self.refresh_shards(&self.context.list_shards(), read).await.map(drop)
    }

    /// A server asks the acceptors directly.
    async fn refresh_past_parts(&self, _: PartRange, _: Read) {}

    fn get_coverage(&self, file_key: FileKey) -> Coverage {
        self.deferrals.get_coverage(file_key, FIRST_ROUND)
    }

    /// A server tracks coverage by shard only.
    fn record_quorum_access(&self, _: FileKey) {}

    fn handle_change(&self, file_key: FileKey, change: &Change) {
        self.laptop_service.push_change(file_key, change);
        self.feed.widen_watchers(change);
        self.feed.push_change(change);
    }

    async fn wait_for_feed(&self, _: Option<DirectoryId>, deadline: MonotonicTime) -> Result<(), ReadError> {
        let is_synced = || self.list_unsynced_shards().is_empty();
        let has_synced = self.context.wait_for_condition(&self.sync.progress, deadline, is_synced).await;
        has_synced.then_some(()).ok_or_else(|| self.describe_catch_up())
    }

    /// Each change of a server's heads enters its feed at once.
    async fn flush_feed(&self, _: MonotonicTime) -> bool {
        true
    }

    fn list_unsynced_shards(&self) -> Vec<ShardId> {
        self.sync.list_unsynced_shards(FIRST_ROUND)
    }
}
