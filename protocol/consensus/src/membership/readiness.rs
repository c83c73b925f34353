//! Tells which shards cannot decide a save now.
//!
//! Liveness alone cannot: a restarted acceptor is live, but votes only after its catch-up, which may wait for another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::roster::{AcceptorSet, Roster, Shard};
use meshdrive_roster::{has_enough_acceptors, keeps_quorum};
use serde::{Deserialize, Serialize};

use crate::membership::service::Membership;

/// Bounds the delay of `status` by an acceptor that has just failed.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks for the shards in which the receiver is an acceptor that has not finished a catch-up.
#[derive(Serialize, Deserialize)]
struct CatchUpStateRequest;

impl Request for CatchUpStateRequest {
    const METHOD: Method = Method::LIST_CATCHING_UP_SHARDS;
    type Reply = Vec<ShardId>;
}

impl Membership {
    pub(crate) fn serve_catch_up_state(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _, CatchUpStateRequest| {
            let roster = this.roster.get_roster();
            let shards = roster.iterate_shards().map(|(shard, _)| shard);
            shards.filter(|&shard| this.consensus.recovery.acceptor.needs_catch_up(shard)).collect()
        });
    }

    /// Asks the acceptors that may be catching up for their state, if a quorum depends on them.
    ///
    /// An acceptor that runs under the boot ID in the roster needs no catch-up, so a settled drive sends no request.
    pub async fn poll_restarted_acceptors(&self) {
        let roster = self.roster.get_roster();
        let is_live = |server: &PeerId| self.liveness.is_live(*server);
        let is_named = |set: &AcceptorSet, server| {
            set.get_boot_id(server).is_some_and(|boot_id| self.liveness.get_boot_id(server) == Some(boot_id))
        };
        // The roster log has no renewals, so its boot IDs are usually old.
        let roster_sets = roster.roster_shard.get_active_sets().iter().filter(|set| !set.acceptors.iter().all(is_live));
        let sets = roster.iterate_file_shards().flat_map(|(_, shard)| shard.get_active_sets()).chain(roster_sets);
        let mut servers = BTreeSet::new();
        for set in sets.filter(|set| !set.has_quorum(|server| is_named(set, server))) {
            servers.extend(set.acceptors.iter().copied().filter(|server| is_live(server) && !is_named(set, *server)));
        }
        let poll_server = async |server| {
            let shards = self.environment.call(server, &CatchUpStateRequest, POLL_TIMEOUT).await.unwrap_or_default();
            shards.into_iter().map(move |shard| (shard, server))
        };
        let acceptors = join_all(servers.into_iter().map(poll_server)).await.into_iter().flatten().collect();
        *self.catching_up_acceptors.lock() = acceptors;
    }

    /// Returns the shards that wait for unreachable acceptors, or for their unreachable predecessors during a handover.
    pub fn list_shards_without_quorum(&self) -> Vec<ShardId> {
        let is_down = |&server: &PeerId| !self.liveness.is_live(server);
        let has_down_acceptor =
            |shard: &Shard| shard.get_active_sets().iter().flat_map(|set| &set.acceptors).any(is_down);
        let roster = self.roster.get_roster();
        self.iterate_stalled_shards(&roster).filter(|(_, shard)| has_down_acceptor(shard)).map(|(id, _)| id).collect()
    }

    /// Returns the shards whose saves wait although all acceptors are reachable: for their catch-ups, or for a move
    /// from too few of them. It adds the homes whose quorum is live, but has too few acceptors for a save.
    pub fn list_waiting_shards(&self) -> BTreeSet<ShardId> {
        let roster = self.roster.get_roster();
        let lacks_live_acceptors = |shard: &Shard| {
            let acceptors = shard.get_active_sets().iter().flat_map(|set| &set.acceptors);
            BTreeSet::from_iter(acceptors.filter(|&&server| self.liveness.is_live(server))).len() < REPLICA_COUNT
        };
        let small_shards = roster.iterate_shards().filter(|&(id, shard)| {
            !has_enough_acceptors(shard) || roster.get_home_site(id).is_some() && lacks_live_acceptors(shard)
        });
        let shards = self.iterate_stalled_shards(&roster).chain(small_shards).map(|(id, _)| id).collect();
        &shards - &BTreeSet::from_iter(self.list_shards_without_quorum())
    }

    fn iterate_stalled_shards<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = (ShardId, &'a Shard)> {
        roster.iterate_shards().filter(|&(id, shard)| {
            let is_catching_up = |server| self.catching_up_acceptors.lock().contains(&(id, server));
            !keeps_quorum(shard, |server| !self.liveness.is_live(server) || is_catching_up(server))
        })
    }
}
