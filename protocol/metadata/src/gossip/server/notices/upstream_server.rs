//! What a well-connected server does for the servers that follow it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::heads::{HeadChange, defers_shard};
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_core::record::LogId;

use crate::gossip::context::Context;
use crate::gossip::messages::{Announce, Forwarding};
use crate::gossip::server::notices::is_deferrable;
use crate::gossip::server::notices::messages::{
    AddSubscriptions, ListNotices, MAX_REPLY_NOTICES, Notice, NoticeCursor, NoticesReply, ReadNotices, SyncForFollower,
    SyncReply,
};
use crate::gossip::server::notices::subscriptions::{MAX_SCOPES, ScopeSubscriptions};
use crate::gossip::server::{FIRST_ROUND, QuorumSync, SYNC_TIMEOUT};

/// About 1 MB, or 5 minutes at 50 saves a second. A follower that is further behind compares all heads.
const MAX_KEPT_NOTICES: usize = 16_384;
/// A follower gets no pushes after this long without a request.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a request for notices waits for the end of this server's first quorum sync.
const START_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct FollowerState {
    subscriptions: ScopeSubscriptions,
    last_request_time: MonotonicTime,
}

#[derive(Default)]
struct State {
    /// Empty until the first follower's request.
    notices: VecDeque<Notice>,
    /// The number of notices before `notices`, once there has been a follower.
    dropped_count: Option<u64>,
    followers: BTreeMap<PeerId, FollowerState>,
}

pub(crate) struct UpstreamServer {
    context: Arc<Context>,
    sync: Arc<QuorumSync>,
    state: DiskMutex<State>,
}

impl UpstreamServer {
    pub fn start(context: Arc<Context>, sync: Arc<QuorumSync>) -> Arc<Self> {
        let upstream_server = Arc::new(Self { context, sync, state: DiskMutex::default() });
        let Context { environment, heads, .. } = &*upstream_server.context;
        environment.serve(&upstream_server, Self::read_notices);
        environment.serve(&upstream_server, Self::sync_for_follower);
        environment.serve(&upstream_server, Self::list_notices);
        environment.serve(&upstream_server, |upstream_server, follower, request| async move {
            upstream_server.add_subscriptions(follower, request);
        });
        let weak_upstream_server = Arc::downgrade(&upstream_server);
        heads.add_change_observer(Box::new(move |change| {
            weak_upstream_server.upgrade().inspect(|upstream_server| upstream_server.handle_change(change));
        }));
        upstream_server
    }

    /// Returns whether this server stores the record of every head that it knows of.
    fn has_all_records(&self) -> bool {
        self.context.liveness.get_topology().is_home_well_connected && !self.context.heads.has_deferred_heads()
    }

    fn get_cursor(&self, state: &mut State, index: usize) -> NoticeCursor {
        let notice_count = *state.dropped_count.get_or_insert(0) + index as u64;
        NoticeCursor { boot_id: self.context.environment.boot_id, notice_count }
    }

    /// Returns the index in `state.notices` that `cursor` names.
    fn find_index(&self, state: &State, cursor: Option<NoticeCursor>) -> Option<usize> {
        let cursor = cursor.filter(|cursor| cursor.boot_id == self.context.environment.boot_id)?;
        let index = usize::try_from(cursor.notice_count.checked_sub(state.dropped_count?)?).ok()?;
        (index <= state.notices.len()).then_some(index)
    }

    async fn read_notices(
        self: Arc<Self>,
        follower: PeerId,
        ReadNotices(cursors): ReadNotices,
    ) -> Option<NoticesReply> {
        // A catch-up from an empty disk would make a notice of every head.
        (self.sync.wait_for_round(FIRST_ROUND, START_TIMEOUT).await && self.has_all_records()).then_some(())?;
        let mut reply = self.build_reply(follower, &cursors);
        // Outside the state's lock, which the holder of a shard's lock may need.
        if reply.notices.is_none() {
            reply.head_count = self.context.heads.get_fingerprint().head_count;
        }
        Some(reply)
    }

    fn build_reply(&self, follower: PeerId, cursors: &BTreeMap<PeerId, NoticeCursor>) -> NoticesReply {
        let (state, now) = (&mut *self.state.lock(), self.context.environment.get_time());
        let follower_state = state.followers.entry(follower).or_default();
        follower_state.last_request_time = now;
        follower_state.subscriptions.expire_scopes(now);
        let start = self.find_index(state, cursors.get(&self.context.environment.peer_id).copied());
        let end = start.map_or(usize::MAX, |start| start + MAX_REPLY_NOTICES).min(state.notices.len());
        let notices = start.map(|start| state.notices.range(start..end).copied().collect());
        NoticesReply { notices, cursor: self.get_cursor(state, end), head_count: 0 }
    }

    async fn list_notices(self: Arc<Self>, _: PeerId, ListNotices { shard, after }: ListNotices) -> Vec<Notice> {
        let heads = self.context.heads.list_shard(shard, after, MAX_REPLY_NOTICES);
        heads.iter().map(|head| Notice::new(head, is_deferrable(head))).collect()
    }

    async fn sync_for_follower(self: Arc<Self>, _: PeerId, _: SyncForFollower) -> Option<SyncReply> {
        self.has_all_records().then_some(())?;
        let round = self.sync.request_round();
        self.sync.wait_for_round(round, SYNC_TIMEOUT * 2).await;
        let unsynced_shards = self.sync.list_unsynced_shards(round);
        let state = &mut *self.state.lock();
        let end = state.notices.len();
        Some(SyncReply { unsynced_shards, cursor: self.get_cursor(state, end) })
    }

    fn add_subscriptions(&self, follower: PeerId, AddSubscriptions { scopes, cursor }: AddSubscriptions) {
        let Context { environment, heads, .. } = &*self.context;
        if scopes.is_empty() {
            self.state.lock().followers.remove(&follower);
            return;
        }
        let (mut added, now) = (ScopeSubscriptions::default(), environment.get_time());
        let unread_notices: Vec<Notice> = {
            let state = &mut *self.state.lock();
            let follower_state = state.followers.entry(follower).or_default();
            follower_state.last_request_time = now;
            for scope in scopes.into_iter().take(MAX_SCOPES + 1) {
                added.renew_scope(follower_state.subscriptions.renew_scope(scope, now), now);
            }
            let start = self.find_index(state, cursor).unwrap_or(state.notices.len());
            state.notices.range(start..).rev().take(MAX_REPLY_NOTICES).copied().collect()
        };
        // A read at the follower may be waiting for one of these.
        let is_added = |log: &LogId| {
            let LogId::File(file_key) = *log else { return false };
            let ancestors = LazyCell::new(|| self.context.collect_ancestors(vec![file_key]));
            added.matches_directory(file_key.directory, || &ancestors)
        };
        let deferrable_logs = unread_notices.iter().filter(|notice| notice.version.is_some()).map(|notice| notice.log);
        let records: Vec<_> = heads.get_head_batch(deferrable_logs.filter(is_added)).into_iter().flatten().collect();
        if !records.is_empty() {
            environment.notify([follower], &Announce { records, forwarding: Forwarding::None });
        }
    }

    fn handle_change(&self, &HeadChange { head, previous_head, is_pulled, .. }: &HeadChange) {
        let (state, now) = (&mut *self.state.lock(), self.context.environment.get_time());
        let Some(dropped_count) = &mut state.dropped_count else { return };
        let may_defer = is_deferrable(head) && previous_head.is_none_or(|previous_head| is_deferrable(previous_head));
        if state.notices.len() == MAX_KEPT_NOTICES {
            state.notices.pop_front();
            *dropped_count += 1;
        }
        state.notices.push_back(Notice::new(head, may_defer));
        state.followers.retain(|_, follower| follower.last_request_time + FOLLOWER_TIMEOUT > now);
        let Some(file_key) = head.get_file_key().filter(|_| !is_pulled) else { return };
        let ancestors = LazyCell::new(|| self.context.collect_ancestors(vec![file_key]));
        let (roster, shard) = (self.context.roster.get_roster(), self.context.get_shard(file_key.directory));
        for (&follower, FollowerState { subscriptions, .. }) in &state.followers {
            let forwarding = if !defers_shard(&roster, follower, shard) {
                continue;
            } else if !may_defer && self.is_site_entry(follower, file_key) {
                Forwarding::OwnSite
            } else if subscriptions.matches_directory(file_key.directory, || &ancestors) {
                Forwarding::None
            } else {
                continue;
            };
            self.context.environment.notify([follower], &Announce { records: vec![head.clone()], forwarding });
        }
    }

    /// Returns whether the records of `file_key` that all servers need enter the site of `follower` there.
    fn is_site_entry(&self, follower: PeerId, file_key: FileKey) -> bool {
        let topology = self.context.liveness.get_topology();
        let servers = topology.get_site_servers(topology.roster.get_peer(follower).map(|peer| peer.site));
        self.context.choose_server(servers, file_key) == Some(follower)
    }
}
