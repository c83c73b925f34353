//! Reads an upstream server's notices, and decides which of their heads this server fetches.

mod first_sync;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use futures::future::select;
use meshdrive_consensus::heads::{DeferredHead, HeadError, defers_shard};
use meshdrive_core::content::Availability;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId, ShardId, Slot, Version};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;
use parking_lot::Mutex;

use crate::gossip::change_feed::ChangeFeed;
use crate::gossip::context::Context;
use crate::gossip::hedging::HedgeTiming;
use crate::gossip::server::notices::messages::{
    AddSubscriptions, MAX_REPLY_NOTICES, Notice, NoticesReply, ReadNotices, SyncForFollower, SyncReply,
};
use crate::gossip::server::notices::subscriptions::{Scope, ScopeSubscriptions};
use crate::gossip::server::notices::{Deferrals, is_deferrable};
use crate::gossip::server::{QuorumSync, SYNC_TIMEOUT};

/// Time between two requests for notices. It bounds the delay that a lost push causes.
const POLL_INTERVAL: Duration = Duration::from_millis(800);
/// How late a reply with notices may be, besides the round trips, before the next server is asked.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Longest wait for a reply with records, which may queue behind others on a slow link.
const PULL_TIMEOUT: Duration = Duration::from_secs(3);
/// Mean time between comparisons with a random server, which reveal what an upstream server has withheld.
const AUDIT_INTERVAL: Duration = Duration::from_secs(600);
/// A follower asks at most this many servers for notices.
const CANDIDATE_COUNT: usize = 4;

/// What the laptops of this server follow.
pub(crate) trait LaptopSubscriptions: Send + Sync {
    /// Returns the trees whose changes some laptop gets.
    fn list_watched_trees(&self) -> BTreeSet<DirectoryId>;
    /// Returns the directories of the files whose next change some laptop gets.
    fn list_subscribed_directories(&self) -> BTreeSet<DirectoryId>;
}

pub(crate) struct Follower {
    context: Arc<Context>,
    sync: Arc<QuorumSync>,
    deferrals: Arc<Deferrals>,
    laptops: Arc<dyn LaptopSubscriptions>,
    feed: Arc<ChangeFeed>,
    availability: Arc<dyn Availability>,
    /// Notified when a cursor advances or the upstream server changes.
    progress: Event,
    /// Ends the pause before the next request for notices.
    poll_requests: Event,
    /// For each shard, the last log whose notice [`Self::list_unknown_shards`] has applied.
    listing_cursors: Mutex<BTreeMap<ShardId, LogId>>,
}

impl Follower {
    pub fn start(
        context: Arc<Context>,
        sync: Arc<QuorumSync>,
        deferrals: Arc<Deferrals>,
        laptops: Arc<dyn LaptopSubscriptions>,
        feed: Arc<ChangeFeed>,
        availability: Arc<dyn Availability>,
    ) -> Arc<Self> {
        let (progress, poll_requests, listing_cursors) = Default::default();
        let follower = Arc::new(Self {
            context,
            sync,
            deferrals,
            laptops,
            feed,
            availability,
            progress,
            poll_requests,
            listing_cursors,
        });
        follower.context.environment.spawn(follower.clone().follow_upstream_servers());
        follower.context.environment.spawn(follower.clone().audit_upstream_servers());
        follower
    }

    /// Returns the well-connected servers: the live ones first, each group best first.
    fn list_upstream_servers(&self) -> Vec<PeerId> {
        let liveness = &self.context.liveness;
        let mut upstream_servers = liveness.get_topology().get_upstream_servers().to_vec();
        upstream_servers.sort_by_cached_key(|&server| !liveness.is_live(server));
        upstream_servers
    }

    fn set_upstream_server(&self, upstream_server: Option<PeerId>) {
        let previous = std::mem::replace(&mut self.deferrals.state.lock().upstream_server, upstream_server);
        if previous != upstream_server {
            self.context.environment.notify(previous, &AddSubscriptions { scopes: Vec::new(), cursor: None });
            self.deferrals.send_all_scopes();
            self.progress.notify(usize::MAX);
        }
    }

    async fn follow_upstream_servers(self: Arc<Self>) {
        let Context { environment, roster, .. } = &*self.context;
        loop {
            let roster_version = roster.get_roster().version;
            if self.list_deferred_shards().is_empty() {
                self.set_upstream_server(None);
                self.deferrals.state.lock().cursors.clear();
                roster.wait_for_version(roster_version + 1).await;
                continue;
            }
            let pause = select(self.poll_requests.listen(), environment.sleep(POLL_INTERVAL));
            if let Some((upstream_server, reply)) = self.request_notices().await {
                let has_more = reply.notices.as_ref().is_none_or(|notices| notices.len() == MAX_REPLY_NOTICES);
                match self.apply_reply(upstream_server, reply).await {
                    Ok(()) if has_more => continue,
                    Ok(()) => {}
                    Err(error) => {
                        tracing::debug!(%upstream_server, %error, "cannot fetch the heads of the supplier's notices");
                        self.context.hedger.demote_server(upstream_server);
                    }
                }
            }
            pause.await;
        }
    }

    fn list_deferred_shards(&self) -> Vec<ShardId> {
        let (roster, mut shards) = (self.context.roster.get_roster(), self.context.list_shards());
        shards.retain(|&shard| defers_shard(&roster, self.context.environment.peer_id, shard));
        shards
    }

    fn iterate_watched_trees(&self) -> impl Iterator<Item = Scope> {
        self.laptops.list_watched_trees().into_iter().chain(self.feed.list_watched_trees()).map(Scope::Tree)
    }

    fn compute_pull_timeout(&self, server: PeerId) -> Duration {
        PULL_TIMEOUT + self.context.liveness.estimate_round_trip(server) * 8
    }

    /// Returns the reply of the best server that answers in time.
    async fn request_notices(&self) -> Option<(PeerId, NoticesReply)> {
        let Context { environment, hedger, liveness, .. } = &*self.context;
        let mut candidates = self.list_upstream_servers();
        candidates.truncate(CANDIDATE_COUNT);
        let request = {
            let mut state = self.deferrals.state.lock();
            state.subscriptions.expire_scopes(environment.get_time());
            state.cursors.retain(|server, _| candidates.contains(server));
            ReadNotices(state.cursors.clone())
        };
        self.deferrals.use_scopes(self.iterate_watched_trees());
        let timeout = (REPLY_TIMEOUT + liveness.estimate_round_trip(*candidates.first()?)) * CANDIDATE_COUNT as u32;
        let timing = HedgeTiming { service_time: REPLY_TIMEOUT, timeout };
        let (upstream_server, reply) = hedger.call_any(candidates, &request, timing, Option::is_some).await?;
        Some((upstream_server, reply?))
    }

    async fn apply_reply(
        &self,
        upstream_server: PeerId,
        NoticesReply { notices, cursor, head_count }: NoticesReply,
    ) -> Result<(), HeadError> {
        let Context { environment, heads, .. } = &*self.context;
        *self.deferrals.last_reply_time.lock() = Some(environment.get_time());
        self.set_upstream_server(Some(upstream_server));
        let timeout = self.compute_pull_timeout(upstream_server);
        match notices {
            Some(notices) => {
                // Directories come first, since they decide which files are in a watched tree.
                let required = notices.iter().filter(|notice| !self.may_defer(notice));
                heads
                    .pull_heads(upstream_server, required.map(|notice| (notice.log, notice.slot)).collect(), timeout)
                    .await?;
                heads.pull_heads(upstream_server, self.defer_unused_heads(&notices), timeout).await?;
            }
            None => {
                // The upstream server may have restarted.
                self.deferrals.send_all_scopes();
                self.list_unknown_shards(upstream_server, head_count).await?;
                heads.pull_unknown_heads(upstream_server, &self.context.list_shards(), timeout).await?;
                // No use was recorded while this site counted as well connected.
                self.deferrals.use_scopes(self.laptops.list_subscribed_directories().into_iter().map(Scope::Directory));
            }
        }
        self.deferrals.state.lock().cursors.insert(upstream_server, cursor);
        self.progress.notify(usize::MAX);
        Ok(())
    }

    /// Returns whether only a read of its directory needs the head of `notice`.
    fn may_defer(&self, notice: &Notice) -> bool {
        let Context { environment, roster, heads, .. } = &*self.context;
        let (LogId::File(file_key), Some(_)) = (notice.log, notice.version) else { return false };
        defers_shard(&roster.get_roster(), environment.peer_id, self.context.get_shard(file_key.directory))
            && heads.get_head(notice.log).is_none_or(|head| is_deferrable(&head))
            && !self.availability.holds_content(file_key)
    }

    /// Defers the heads of `notices` outside the directories in use, and returns the others.
    fn defer_unused_heads(&self, notices: &[Notice]) -> Vec<(LogId, Slot)> {
        let Context { environment, heads, .. } = &*self.context;
        // A stream that begins after this needs none of these heads.
        let mut watched = ScopeSubscriptions::default();
        for tree in self.iterate_watched_trees() {
            watched.renew_scope(tree, environment.get_time());
        }
        let mut used_logs = Vec::new();
        for &Notice { log, slot, version } in notices.iter().filter(|notice| notice.slot > heads.get_slot(notice.log)) {
            let (LogId::File(file_key), Some(version)) = (log, version) else { continue };
            let ancestors = LazyCell::new(|| self.context.collect_ancestors(vec![file_key]));
            let state = self.deferrals.state.lock();
            if [&watched, &state.subscriptions]
                .iter()
                .any(|scopes| scopes.matches_directory(file_key.directory, || &ancestors))
            {
                used_logs.push((log, slot));
            } else {
                self.defer_head(file_key, slot, version);
            }
        }
        used_logs
    }

    fn defer_head(&self, file_key: FileKey, slot: Slot, version: Version) {
        let Context { environment, heads, metrics, .. } = &*self.context;
        let last_sync = (environment.boot_id, self.sync.get_synced_round(self.context.get_shard(file_key.directory)));
        heads.defer_head(file_key, DeferredHead { slot, version, last_sync });
        metrics.deferred_heads.inc();
    }

    /// Returns those of `shards` in which this server now knows every slot that was decided before this call.
    pub async fn sync_shards(&self, mut shards: Vec<ShardId>) -> Vec<ShardId> {
        if shards.is_empty() {
            return shards;
        }
        let (environment, state) = (&self.context.environment, &self.deferrals.state);
        let delegate_sync = async |upstream_server| {
            let reply = environment.call(upstream_server, &SyncForFollower, SYNC_TIMEOUT * 3).await;
            let SyncReply { unsynced_shards, cursor } = reply.ok().flatten()?;
            let has_arrived = || {
                let reached = *state.lock().cursors.get(&upstream_server)?;
                (reached.boot_id == cursor.boot_id && reached.notice_count >= cursor.notice_count).then_some(())
            };
            self.poll_requests.notify(usize::MAX);
            environment.run_with_timeout(SYNC_TIMEOUT, wait_until(&self.progress, has_arrived)).await.ok()?;
            Some(unsynced_shards)
        };
        let find_upstream_server = wait_until(&self.progress, || state.lock().upstream_server);
        let Ok(upstream_server) = environment.run_with_timeout(SYNC_TIMEOUT, find_upstream_server).await else {
            return Vec::new();
        };
        let replacement = pin!(async {
            wait_until(&self.progress, || (state.lock().upstream_server != Some(upstream_server)).then_some(None)).await
        });
        let Some(unsynced_shards) = select(pin!(delegate_sync(upstream_server)), replacement).await.factor_first().0
        else {
            return Vec::new();
        };
        let shard_count = shards.len();
        shards.retain(|shard| !unsynced_shards.contains(shard));
        if shards.len() < shard_count {
            // Another upstream server may reach a quorum.
            self.context.hedger.demote_server(upstream_server);
        }
        shards
    }

    async fn audit_upstream_servers(self: Arc<Self>) {
        let Context { environment, heads, liveness, .. } = &*self.context;
        loop {
            wait_until(&self.progress, || self.deferrals.state.lock().upstream_server).await;
            environment.sleep(environment.generate_jitter(AUDIT_INTERVAL)).await;
            let mut servers = self.list_upstream_servers();
            servers.retain(|&server| liveness.is_live(server));
            let Some(index) = (environment.generate_u64() as usize).checked_rem(servers.len()) else { continue };
            let (server, shards) = (servers[index], self.list_deferred_shards());
            if let Err(error) = heads.pull_unknown_heads(server, &shards, self.compute_pull_timeout(server)).await {
                tracing::debug!(%server, %error, "cannot compare the known heads");
            }
        }
    }
}
