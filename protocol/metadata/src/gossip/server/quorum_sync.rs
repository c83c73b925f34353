//! Numbered rounds of quorum syncs. One round serves this server's start and every laptop that asked before it began.

use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Table, WriteBatch, wait_until};
use meshdrive_core::ids::ShardId;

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

/// Number of a round since this server's start.
pub(crate) type Round = u64;
/// The round that this server's own reads need.
pub(crate) const FIRST_ROUND: Round = 1;

struct State {
    started_round: Round,
    requested_round: Round,
    /// For each shard, the last round that synced it.
    synced_rounds: Vec<Round>,
}

impl State {
    fn list_unsynced_shards(&self, required_round: Round) -> Vec<ShardId> {
        let rounds = self.synced_rounds.iter().enumerate();
        rounds.filter(|(_, round)| **round < required_round).map(|(index, _)| ShardId(index as u16)).collect()
    }
}

pub(crate) struct QuorumSync {
    context: Arc<Context>,
    state: DiskMutex<State>,
    pub progress: Event,
}

impl QuorumSync {
    /// No round begins before [`Self::run_rounds`].
    pub fn new(context: Arc<Context>) -> Arc<Self> {
        let synced_rounds = vec![0; context.list_shards().len()];
        let state = DiskMutex::new(State { started_round: 0, requested_round: FIRST_ROUND, synced_rounds });
        Arc::new(Self { context, state, progress: Event::new() })
    }

    /// Returns a round that begins after this call, and makes sure that every shard gets it or a later one.
    pub fn request_round(&self) -> Round {
        let mut state = self.state.lock();
        state.requested_round = state.started_round + 1;
        self.progress.notify(usize::MAX);
        state.requested_round
    }

    /// Returns the last round that synced `shard`, or 0.
    fn get_synced_round(&self, shard: ShardId) -> Round {
        self.state.lock().synced_rounds[usize::from(shard.0)]
    }

    pub fn list_unsynced_shards(&self, required_round: Round) -> Vec<ShardId> {
        self.state.lock().list_unsynced_shards(required_round)
    }

    /// Returns the coverage of `shard` for a peer that started before `required_round` began.
    pub fn get_coverage(&self, shard: ShardId, required_round: Round) -> Coverage {
        if self.get_synced_round(shard) >= required_round {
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

    pub async fn run_rounds(self: Arc<Self>) {
        let Context { environment, consensus, liveness, .. } = &*self.context;
        for shard in self.context.list_shards() {
            self.context.wait_for_acceptors(shard).await;
        }
        loop {
            let server_count = liveness.get_topology().monitor_ranking.len() as u32;
            if self.state.lock().synced_rounds.iter().all(|&round| round < FIRST_ROUND) {
                let timeout = CATCH_UP_TIMEOUT_PER_SERVER * server_count;
                let _ = environment.run_with_timeout(timeout, consensus.recovery.wait_for_catch_up()).await;
            }
            let (round, shards) = wait_until(&self.progress, || self.begin_round()).await;
            self.finish_round(round, &consensus.recovery.sync_shards(&shards, SYNC_TIMEOUT).await);
            environment.sleep(PAUSE_PER_SERVER * server_count).await;
        }
    }

    fn begin_round(&self) -> Option<(Round, Vec<ShardId>)> {
        let mut state = self.state.lock();
        let shards = state.list_unsynced_shards(state.requested_round);
        (!shards.is_empty()).then(|| {
            state.started_round += 1;
            (state.started_round, shards)
        })
    }

    fn finish_round(&self, round: Round, synced_shards: &[ShardId]) {
        let mut state = self.state.lock();
        let mut batch = WriteBatch::default();
        for shard in synced_shards {
            if std::mem::replace(&mut state.synced_rounds[usize::from(shard.0)], round) < FIRST_ROUND {
                batch.put(SYNCED_SHARDS, shard.0.to_be_bytes(), &true);
            }
        }
        if !batch.changes.is_empty() {
            self.context.environment.database.write(batch);
        }
        self.progress.notify(usize::MAX);
    }
}
