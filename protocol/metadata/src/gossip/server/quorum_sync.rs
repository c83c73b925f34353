//! Numbered rounds of quorum syncs. One round serves this server's start and every laptop that asked before it began.
//!
//! Each scope has its own task, and all draw their numbers from one counter.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use futures::future::select;
use meshdrive_consensus::paxos::SYNC_BACKOFF;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Table, WriteBatch, wait_until};
use meshdrive_core::ids::ShardId;
use meshdrive_core::volumes::Scope;

use crate::gossip::change_feed::ChangeFeed;
use crate::gossip::context::Context;
use crate::gossip::messages::Coverage;

/// Has a row for each shard that was ever synced to this disk.
const SYNCED_SHARDS: Table = Table(40);
/// Longest wait for a quorum. A shard without one delays a round by this much.
pub(crate) const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
/// A round sends a message to each server, so the pause after it grows with their number. That keeps a server's
/// message rate constant while a whole fleet starts.
const PAUSE_PER_SERVER: Duration = Duration::from_millis(15);
/// Until a shard is synced, a round waits for this server's own catch-up, at most this long for each server. While that
/// lasts, the other acceptors are probably catching up too, and would only reject the round's requests.
const CATCH_UP_TIMEOUT_PER_SERVER: Duration = Duration::from_millis(100);
/// The task of a scope that is cut off tests that again after this time, or when a server returns.
const CUT_OFF_PAUSE: Duration = Duration::from_secs(2);

/// Number of a round since this server's start.
pub(crate) type Round = u64;
/// The round that this server's own reads need.
pub(crate) const FIRST_ROUND: Round = 1;

#[derive(Default)]
struct State {
    started_round: Round,
    /// The round that each scope must get. The key `None` stands for all scopes.
    requested_rounds: BTreeMap<Option<Scope>, Round>,
    /// For each shard, the last round that synced it.
    synced_rounds: Vec<Round>,
    /// The scopes of which each shard has been synced.
    synced_scopes: BTreeSet<Scope>,
}

impl State {
    fn get_synced_round(&self, shard: ShardId) -> Round {
        self.synced_rounds.get(usize::from(shard.0)).copied().unwrap_or(0)
    }

    fn select_unsynced(&self, shards: impl IntoIterator<Item = ShardId>, required_round: Round) -> Vec<ShardId> {
        shards.into_iter().filter(|&shard| self.get_synced_round(shard) < required_round).collect()
    }

    fn list_due_shards(&self, scope: Scope, shards: &[ShardId]) -> Vec<ShardId> {
        let requests = [None, Some(scope)].into_iter().filter_map(|key| self.requested_rounds.get(&key).copied());
        self.select_unsynced(shards.iter().copied(), requests.max().unwrap_or(FIRST_ROUND))
    }
}

pub(crate) struct QuorumSync {
    context: Arc<Context>,
    feed: Arc<ChangeFeed>,
    state: DiskMutex<State>,
    requests: Event,
    pub progress: Event,
}

impl QuorumSync {
    pub fn start(context: Arc<Context>, feed: Arc<ChangeFeed>) -> Arc<Self> {
        let (state, requests, progress) = Default::default();
        let sync = Arc::new(Self { context, feed, state, requests, progress });
        let this = sync.clone();
        let tasks = async move { this.context.spawn_scope_tasks(|scope| this.clone().run_rounds(scope)).await };
        sync.context.environment.spawn(tasks);
        sync
    }

    /// Returns a round that begins after this call, and makes sure that every shard of `scope`, or of all scopes, gets it
    /// or a later one.
    pub fn request_round(&self, scope: Option<Scope>) -> Round {
        let mut state = self.state.lock();
        let round = state.started_round + 1;
        state.requested_rounds.insert(scope, round);
        self.requests.notify(usize::MAX);
        round
    }

    /// Returns those of `shards` that neither `required_round` nor a later one has synced.
    pub fn select_unsynced(&self, shards: impl IntoIterator<Item = ShardId>, required_round: Round) -> Vec<ShardId> {
        self.state.lock().select_unsynced(shards, required_round)
    }

    pub fn list_unsynced_shards(&self, scope: Scope, required_round: Round) -> Vec<ShardId> {
        self.select_unsynced(self.context.roster.get_roster().iterate_scope_shards(scope), required_round)
    }

    /// Returns whether each shard of `scope` has been synced since this server's start.
    pub fn has_synced_scope(&self, scope: Scope) -> bool {
        self.state.lock().synced_scopes.contains(&scope)
    }

    /// Returns the coverage of `shard` for a peer that started before `required_round` began.
    pub fn get_coverage(&self, shard: ShardId, required_round: Round) -> Coverage {
        if self.state.lock().get_synced_round(shard) >= required_round {
            Coverage::Current
        } else if self.context.environment.database.get(SYNCED_SHARDS, &shard.0.to_be_bytes()).is_some() {
            Coverage::Stale
        } else {
            Coverage::Unknown
        }
    }

    /// Returns the lowest coverage among `shards`.
    pub fn get_joint_coverage(&self, shards: &[ShardId], required_round: Round) -> Coverage {
        shards.iter().map(|&shard| self.get_coverage(shard, required_round)).min().unwrap_or(Coverage::Current)
    }

    async fn run_rounds(self: Arc<Self>, scope: Scope) {
        let Context { environment, consensus, liveness, .. } = &*self.context;
        let shards = self.context.list_scope_shards(scope);
        for &shard in &shards {
            self.context.wait_for_acceptors(shard).await;
        }
        let list_due_shards = || Some(self.state.lock().list_due_shards(scope, &shards)).filter(|due| !due.is_empty());
        let mut backoff = SYNC_BACKOFF;
        loop {
            let server_count = liveness.get_topology().monitor_ranking.len() as u32;
            if self.select_unsynced(shards.iter().copied(), FIRST_ROUND).len() == shards.len() {
                let timeout = CATCH_UP_TIMEOUT_PER_SERVER * server_count;
                let _ = environment.run_with_timeout(timeout, consensus.recovery.wait_for_catch_up(scope)).await;
            }
            let mut due_shards = wait_until(&self.requests, list_due_shards).await;
            let view_change = liveness.view_changes.listen();
            due_shards.retain(|&shard| !self.context.is_cut_off(shard));
            if due_shards.is_empty() {
                let _ = environment.run_with_timeout(CUT_OFF_PAUSE, view_change).await;
                continue;
            }
            let round = self.begin_round();
            let synced_shards = consensus.recovery.sync_shards(&due_shards, SYNC_TIMEOUT).await;
            self.finish_round(scope, round, &synced_shards);
            let pause = consensus.recovery.pause_after_sync(synced_shards.len(), due_shards.len(), &mut backoff);
            select(pin!(pause), liveness.view_changes.listen()).await;
            environment.sleep(PAUSE_PER_SERVER * server_count).await;
        }
    }

    fn begin_round(&self) -> Round {
        let mut state = self.state.lock();
        state.started_round += 1;
        state.started_round
    }

    fn finish_round(&self, scope: Scope, round: Round, synced_shards: &[ShardId]) {
        let (roster, mut state) = (self.context.roster.get_roster(), self.state.lock());
        let mut batch = WriteBatch::default();
        for shard in synced_shards {
            let shard_count = state.synced_rounds.len().max(usize::from(shard.0) + 1);
            state.synced_rounds.resize(shard_count, 0);
            if std::mem::replace(&mut state.synced_rounds[usize::from(shard.0)], round) < FIRST_ROUND {
                batch.put(SYNCED_SHARDS, shard.0.to_be_bytes(), &true);
            }
        }
        if !batch.changes.is_empty() {
            self.context.environment.database.write(batch);
            if state.select_unsynced(roster.iterate_scope_shards(scope), FIRST_ROUND).is_empty() {
                // The streams that began without this scope have had none of its changes.
                state.synced_scopes.insert(scope);
                self.feed.end_scope_streams(&roster, scope);
            }
        }
        self.progress.notify(usize::MAX);
    }
}
