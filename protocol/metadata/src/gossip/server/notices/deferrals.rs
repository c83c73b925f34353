//! Fetches the records of deferred heads for the reads that need them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::Shared;
use futures::{FutureExt, StreamExt, stream};
use meshdrive_consensus::heads::{DeferredHead, defers_shard};
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId, Slot};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;

use crate::gossip::context::Context;
use crate::gossip::messages::Coverage;
use crate::gossip::server::notices::messages::{AddSubscriptions, NoticeCursor};
use crate::gossip::server::notices::subscriptions::{Scope, ScopeSubscriptions};
use crate::gossip::server::{QuorumSync, Round};
use crate::gossip::source::CoveredPage;

/// After this long without an upstream server's reply, this server is cut off, and serves its stored heads.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// Most deferred heads that one page of a listing fetches: about 150 KB.
const MAX_PAGE_DEFERRALS: usize = 128;
/// How late a reply may be, besides the round trips.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Beyond this many fetches, a read starts none and asks again.
const MAX_CONCURRENT_FETCHES: usize = 1024;
const MAX_CONCURRENT_QUORUM_READS: usize = 16;

#[derive(Default)]
pub(super) struct State {
    /// The directories that were read here, and the watched trees.
    pub subscriptions: ScopeSubscriptions,
    /// The server that has last sent notices, unless this one defers no shard.
    pub upstream_server: Option<PeerId>,
    /// For each upstream server, the notices whose heads are known here.
    pub cursors: BTreeMap<PeerId, NoticeCursor>,
}

/// A read records its directory before it looks for deferred heads, and a head is deferred under the same lock. So
/// no head is deferred behind a read's back.
pub(crate) struct Deferrals {
    context: Arc<Context>,
    sync: Arc<QuorumSync>,
    /// Held while a shard is locked, whose observers lock the laptops' sessions. So a holder of those must not lock it.
    pub(super) state: DiskMutex<State>,
    /// When an upstream server last sent notices.
    pub(super) last_reply_time: Mutex<Option<MonotonicTime>>,
    /// Each completes when the fetch of its files has ended.
    fetches: Mutex<BTreeMap<Vec<FileKey>, Shared<oneshot::Receiver<()>>>>,
}

impl Deferrals {
    pub fn new(context: Arc<Context>, sync: Arc<QuorumSync>) -> Arc<Self> {
        let (state, last_reply_time, fetches) = Default::default();
        Arc::new(Self { context, sync, state, last_reply_time, fetches })
    }

    /// Records uses of `scopes`, and tells the upstream server of the new ones.
    pub(super) fn use_scopes(&self, scopes: impl IntoIterator<Item = Scope>) {
        let (mut state, now) = (self.state.lock(), self.context.environment.get_time());
        let scopes = scopes.into_iter().filter_map(|scope| state.subscriptions.use_scope(scope, now)).collect();
        self.send_scopes(&state, scopes);
    }

    pub(super) fn send_all_scopes(&self) {
        let state = self.state.lock();
        self.send_scopes(&state, state.subscriptions.list_scopes());
    }

    fn send_scopes(&self, state: &State, scopes: Vec<Scope>) {
        if let Some(upstream_server) = state.upstream_server.filter(|_| !scopes.is_empty()) {
            let cursor = state.cursors.get(&upstream_server).copied();
            self.context.environment.notify([upstream_server], &AddSubscriptions { scopes, cursor });
        }
    }

    /// Returns whether this server defers the next head of `file_key`, unless it is read before.
    pub fn is_unused(&self, file_key: FileKey) -> bool {
        let state = self.state.lock();
        state.upstream_server.is_some()
            && !state.subscriptions.has_directory(file_key.directory)
            && self.may_be_file(file_key)
    }

    /// Resolving a path through a directory is no use of the files beside it.
    fn may_be_file(&self, file_key: FileKey) -> bool {
        self.context
            .heads
            .get_head(LogId::File(file_key))
            .is_none_or(|head| head.entry.as_ref().is_none_or(|entry| entry.directory_id.is_none()))
    }

    fn is_connected(&self) -> bool {
        let last_reply_time = *self.last_reply_time.lock();
        last_reply_time.is_some_and(|time| time + CONNECTION_TIMEOUT > self.context.environment.get_time())
    }

    /// Returns what the stored head of `file_key` proves to a peer that started before `required_round` began.
    ///
    /// One that a deferred head supersedes counts as current only while this server is cut off, and if it was the
    /// newest at that round. The absence of such a head proves nothing.
    pub fn get_coverage(&self, file_key: FileKey, required_round: Round) -> Coverage {
        let heads = &self.context.heads;
        let coverage = self.sync.get_coverage(self.context.get_shard(file_key.directory), required_round);
        match heads.get_deferred_head(file_key) {
            Some(_) if heads.get_slot(LogId::File(file_key)) == 0 => Coverage::Unknown,
            head => coverage.min(self.limit_coverage(head, required_round)),
        }
    }

    fn limit_coverage(&self, head: Option<DeferredHead>, required_round: Round) -> Coverage {
        let is_usable = |DeferredHead { last_sync: (boot_id, round), .. }| {
            boot_id == self.context.environment.boot_id && round >= required_round && !self.is_connected()
        };
        if head.is_none_or(is_usable) { Coverage::Current } else { Coverage::Stale }
    }

    /// Records that `file_keys` are read, and fetches their deferred heads. Returns whether that goes on at `deadline`.
    pub async fn fetch_files(self: &Arc<Self>, file_keys: &[FileKey], deadline: MonotonicTime) -> bool {
        if !self.context.liveness.get_topology().is_home_well_connected {
            let scopes =
                file_keys.iter().filter(|&&key| self.may_be_file(key)).map(|key| Scope::Directory(key.directory));
            self.use_scopes(BTreeSet::from_iter(scopes));
        }
        self.wait_for_fetch(file_keys, deadline).await
    }

    /// Like [`Self::fetch_files`], for the files of `directory` that follow `after`. The coverage leaves out the shard's.
    pub async fn fetch_page(
        self: &Arc<Self>,
        directory: DirectoryId,
        after: Option<NameHash>,
        required_round: Round,
        deadline: MonotonicTime,
    ) -> (CoveredPage, bool) {
        let Context { heads, liveness, .. } = &*self.context;
        if !liveness.get_topology().is_home_well_connected {
            self.use_scopes([Scope::Directory(directory)]);
        }
        let file_keys = heads.list_deferred_files(directory, after, MAX_PAGE_DEFERRALS);
        let is_fetching = self.wait_for_fetch(&file_keys, deadline).await;
        let limits = file_keys.iter().map(|&key| self.limit_coverage(heads.get_deferred_head(key), required_round));
        let end = file_keys.get(MAX_PAGE_DEFERRALS - 1).map(|file_key| file_key.name_hash);
        (CoveredPage { coverage: limits.min().unwrap_or(Coverage::Current), end }, is_fetching)
    }

    fn list_deferred_slots(&self, file_keys: &[FileKey]) -> Vec<(FileKey, Slot)> {
        file_keys.iter().filter_map(|&key| Some((key, self.context.heads.get_deferred_head(key)?.slot))).collect()
    }

    /// Concurrent calls for the same files share one fetch. Returns whether it goes on at `deadline`.
    async fn wait_for_fetch(self: &Arc<Self>, file_keys: &[FileKey], deadline: MonotonicTime) -> bool {
        let file_keys = Vec::from_iter(self.list_deferred_slots(file_keys).into_iter().map(|(file_key, _)| file_key));
        if file_keys.is_empty() {
            return false;
        }
        let (environment, upstream_server) = (&self.context.environment, self.state.lock().upstream_server);
        let (roster, shard) = (self.context.roster.get_roster(), self.context.get_shard(file_keys[0].directory));
        let is_cut_off = !self.is_connected() && defers_shard(&roster, environment.peer_id, shard);
        if is_cut_off || self.fetches.lock().len() >= MAX_CONCURRENT_FETCHES {
            return false;
        }
        let start_fetch = || {
            let ((guard, end), deferrals, file_keys) = (oneshot::channel(), self.clone(), file_keys.clone());
            environment.spawn(async move {
                deferrals.fetch_heads(&file_keys, upstream_server).await;
                deferrals.fetches.lock().remove(&file_keys);
                drop(guard);
            });
            end.shared()
        };
        let end = self.fetches.lock().entry(file_keys.clone()).or_insert_with(start_fetch).clone();
        environment.run_with_timeout(environment.get_remaining_time(deadline), end).await.is_err()
    }

    /// Asks `upstream_server`, and then a quorum, which also refutes a false notice.
    async fn fetch_heads(&self, file_keys: &[FileKey], upstream_server: Option<PeerId>) {
        let Context { environment, heads, consensus, liveness, .. } = &*self.context;
        let timeout =
            REPLY_TIMEOUT + upstream_server.map_or(Duration::ZERO, |server| liveness.estimate_round_trip(server) * 3);
        let logs =
            self.list_deferred_slots(file_keys).into_iter().map(|(file_key, slot)| (LogId::File(file_key), slot));
        if let Some(upstream_server) = upstream_server
            && let Err(error) = heads.pull_heads(upstream_server, logs.collect(), timeout).await
        {
            tracing::debug!(%upstream_server, %error, "cannot fetch deferred heads from the supplier");
        }
        let read_head = |(file_key, slot)| async move {
            if consensus.reader.read_latest(LogId::File(file_key), timeout).await.is_ok() {
                heads.discard_deferred_head(file_key, slot);
            }
        };
        let remaining = stream::iter(self.list_deferred_slots(file_keys));
        let reads = remaining.for_each_concurrent(MAX_CONCURRENT_QUORUM_READS, read_head);
        _ = environment.run_with_timeout(timeout * 2, reads).await;
    }
}
