//! A server's background work: catch-up, handover, quorum sync and periodic maintenance.

mod catch_up;
mod handover;
mod maintenance;
mod roster_settlement;
mod sync;
mod transfer;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use futures::future::select;
use meshdrive_core::ids::{Generation, ShardId};
use meshdrive_core::roster::{PeerKind, Roster};

pub use self::roster_settlement::ReadinessSuspension;
pub use self::sync::MAX_CONCURRENT_COMPLETIONS;
use crate::Consensus;
use crate::acceptor::is_acceptor;

impl Consensus {
    /// Runs the background tasks if this peer is a server. An idle laptop has none.
    pub(crate) async fn run_server_tasks(self: Arc<Self>) {
        let mut roster = self.roster.get_roster();
        while !self.is_server(&roster) {
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
        self.environment.spawn(self.clone().settle_roster());
        self.environment.spawn(self.clone().maintain_shards());
        self.environment.spawn(self.clone().exchange_incarnations());
        self.environment.spawn(self.clone().repair_history());
        self.environment.spawn(self.clone().complete_handovers());
        // The shards that may have rows on this disk. At a start that is any shard.
        let mut stored_shards: BTreeSet<ShardId> = roster.iterate_shards().map(|(shard, _)| shard).collect();
        loop {
            self.handle_new_head(&self.roster.get_head());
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
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
    }

    pub(crate) fn is_server(&self, roster: &Roster) -> bool {
        roster.get_peer(self.environment.peer_id).is_some_and(|peer| peer.kind == PeerKind::Server)
    }

    fn start_generation_tasks(self: &Arc<Self>, shard: ShardId) {
        let (mut state, _) = self.lock_shard(shard);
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
        select(pin!(self.maintain_readiness(shard, generation)), pin!(self.drive_cutovers(shard, generation))).await;
    }
}
