//! A server's background work: catch-up, handover, epochs, quorum sync and periodic maintenance. A laptop only
//! follows the epochs.

mod catch_up;
mod checkpoints;
mod cutover;
mod epoch_entry;
mod epoch_follower;
mod epoch_planning;
mod handover;
mod learning;
mod lease_expiry;
mod lease_rounds;
mod local_epochs;
mod maintenance;
mod roster_finalization;
mod roster_observation;
mod seals;
mod sources;
mod sync;
mod transfer;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join, select};
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{Generation, PeerId, ShardId};
use meshdrive_core::roster::{PeerKind, Roster};
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;

use self::epoch_follower::EpochFollower;
use self::epoch_planning::EpochRequests;
pub use self::roster_finalization::ReadinessSuspension;
pub use self::sync::SYNC_BACKOFF;
use crate::paxos::CollectionClock;
use crate::paxos::acceptor::{Acceptor, is_acceptor};
use crate::paxos::client::AcceptorClient;
use crate::paxos::client::batcher::{RequestBatcher, create_request_batcher};
use crate::paxos::history::History;
use crate::paxos::logs::Logs;
use crate::paxos::messages::ShardQuery;
use crate::paxos::messages::epochs::ReadState;
use crate::paxos::metrics::Metrics;
use crate::paxos::proposer::Proposer;
use crate::paxos::reader::LogReader;

/// The most slots of one shard that a task completes at once.
pub const MAX_CONCURRENT_COMPLETIONS: usize = 64;

/// A cold start omits an absent acceptor only if this many remain.
const MIN_PARTICIPANT_COUNT: usize = 3;

/// Keeps this server's acceptor ready, and finishes what failed peers have left undecided.
pub struct Recovery {
    environment: Environment,
    roster: Arc<RosterStore>,
    logs: Arc<Logs>,
    client: Arc<AcceptorClient>,
    history: Arc<History>,
    reader: Arc<LogReader>,
    pub(crate) acceptor: Arc<Acceptor>,
    /// Tells which rows are old enough to be collected.
    pub collection_clock: CollectionClock,
    proposer: Arc<Proposer>,
    metrics: Metrics,
    shard_queries: Arc<RequestBatcher<ShardQuery>>,
    state_queries: Arc<RequestBatcher<ReadState>>,
    epoch_requests: EpochRequests,
    learners: learning::Learners,
    probes: sources::Probes,
    /// The shards in which this acceptor's last catch-up has found no quorum that is caught up.
    shards_without_quorum: Mutex<BTreeSet<ShardId>>,
    /// Returns how long a server has been down, if it has probably failed.
    find_downtime: Arc<dyn Fn(PeerId) -> Option<Duration> + Send + Sync>,
    /// Whether [`Self::finalize_roster`] has finished.
    is_roster_finalized: AtomicBool,
    /// Has one more reference for each [`ReadinessSuspension`].
    suspension_marker: Arc<()>,
}

impl Recovery {
    pub(crate) fn start(
        reader: Arc<LogReader>,
        acceptor: Arc<Acceptor>,
        proposer: Arc<Proposer>,
        find_downtime: Arc<dyn Fn(PeerId) -> Option<Duration> + Send + Sync>,
    ) -> Arc<Self> {
        let LogReader { environment, roster, logs, client, history, metrics } = (*reader).clone();
        let shard_queries = create_request_batcher(environment.clone());
        let recovery = Arc::new(Self {
            state_queries: create_request_batcher(environment.clone()),
            epoch_requests: EpochRequests::default(),
            learners: Default::default(),
            probes: Default::default(),
            shards_without_quorum: Mutex::default(),
            collection_clock: CollectionClock::new(reader.environment.clone(), reader.roster.clone()),
            find_downtime,
            environment,
            roster,
            logs,
            client,
            history,
            reader,
            acceptor,
            proposer,
            metrics,
            shard_queries,
            is_roster_finalized: false.into(),
            suspension_marker: Arc::default(),
        });
        recovery.environment.spawn(recovery.clone().run_server_tasks());
        recovery.serve_epoch_requests();
        recovery.serve_learners();
        EpochFollower::start(recovery.reader.clone(), recovery.clone());
        recovery
    }

    /// Runs the background tasks if this peer is a server. An idle laptop has none.
    async fn run_server_tasks(self: Arc<Self>) {
        let mut roster = self.roster.get_roster();
        while !self.is_server(&roster) {
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
        self.environment.spawn(self.clone().finalize_roster().then({
            let this = self.clone();
            |()| this.maintain_roster_lease()
        }));
        self.environment.spawn(self.clone().maintain_shards());
        self.environment.spawn(self.clone().release_expired_leases());
        self.environment.spawn(self.clone().exchange_incarnations());
        self.environment.spawn(self.clone().repair_history());
        self.environment.spawn(self.clone().sync_links());
        self.environment.spawn(self.clone().seal_generations());
        self.environment.spawn(self.clone().complete_handovers());
        self.environment.spawn(self.clone().request_epochs());
        self.environment.spawn(self.clone().begin_epochs());
        self.environment.spawn(self.clone().decide_checkpoints());
        self.environment.spawn(self.clone().collect_records());
        // The shards that may have rows on this disk. At a start that is any shard.
        let mut stored_shards: BTreeSet<ShardId> = roster.iterate_shards().map(|(shard, _)| shard).collect();
        loop {
            self.acceptor.handle_new_head(&self.roster.get_head());
            let mut retired_shards = Vec::new();
            for (shard, _) in roster.iterate_shards() {
                self.start_generation_tasks(shard);
                if is_acceptor(&roster, shard, self.environment.peer_id) {
                    stored_shards.insert(shard);
                } else {
                    retired_shards.extend(stored_shards.take(&shard));
                }
            }
            self.environment.spawn(self.clone().delete_retired_shards(retired_shards));
            roster = self.roster.wait_for_change(&roster).await;
        }
    }

    pub(crate) fn is_server(&self, roster: &Roster) -> bool {
        roster.get_peer(self.environment.peer_id).is_some_and(|peer| peer.kind == PeerKind::Server)
    }

    fn is_suspect(&self, server: PeerId) -> bool {
        (self.find_downtime)(server).is_some()
    }

    /// Returns whether `server` has been down for the repair delay. A cold start then counts it as failed.
    fn is_absent(&self, server: PeerId) -> bool {
        (self.find_downtime)(server).is_some_and(|downtime| downtime >= self.roster.get_roster().get_repair_delay())
    }

    fn start_generation_tasks(self: &Arc<Self>, shard: ShardId) {
        let (mut state, _) = self.acceptor.lock_shard(shard);
        for state in state.generations.iterate_states().filter(|state| !state.has_task) {
            state.has_task = true;
            self.environment.spawn(self.clone().run_generation(shard, state.generation));
        }
        self.acceptor.get_shard(shard).generation_changes.notify(usize::MAX);
    }

    /// Does this acceptor's work in one generation, until the generation is retired.
    async fn run_generation(self: Arc<Self>, shard: ShardId, generation: Generation) {
        if shard == ShardId::ROSTER {
            // The roster log has no encrypted records, and so no cutover.
            return self.maintain_readiness(shard, generation).await;
        }
        let is_home = self.roster.get_roster().get_shard_volume(shard).is_some();
        let local_epochs = OptionFuture::from(is_home.then(|| Box::pin(self.begin_local_epochs(shard, generation))));
        let endless_tasks = pin!(join(self.drive_cutovers(shard, generation), local_epochs));
        select(pin!(self.maintain_readiness(shard, generation)), endless_tasks).await;
    }
}
