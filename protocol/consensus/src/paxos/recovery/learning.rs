//! Copies a shard to a server that is about to become one of its acceptors, while the present ones still decide.
//!
//! Such a *learner* has no vote, and the handover still merges a stopped quorum. So only availability rests on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::environment::{Method, MonotonicTime, Request, wait_until};
use meshdrive_core::ids::{PeerId, ShardId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Recovery;
use super::catch_up::run_until_change;
use super::transfer::Source;
use crate::paxos::acceptor::is_acceptor;
use crate::paxos::client::batcher::BATCH_TIMEOUT;
use crate::paxos::messages::{Rejection, RequiredState};
use crate::paxos::quorum::{Group, Round};

/// A learner deletes its copy this long after the last request for it.
const REQUEST_LIFETIME: Duration = Duration::from_secs(600);
/// How long a request waits for the copies. Small ones then need no second request.
const REPLY_DELAY: Duration = Duration::from_millis(300);
/// The pause after a failed copy, and the period of resent requests for a source.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Asks a server to copy shards. The reply lists those whose history it has.
#[derive(Serialize, Deserialize)]
struct LearnShards(Vec<ShardId>);

impl Request for LearnShards {
    const METHOD: Method = Method::LEARN_SHARDS;
    type Reply = Vec<ShardId>;
}

struct Learner {
    request_time: MonotonicTime,
    has_copy: bool,
}

#[derive(Default)]
pub(super) struct Learners {
    shards: Mutex<BTreeMap<ShardId, Learner>>,
    copies: Event,
}

impl Recovery {
    /// Has `server` copy the file shards `shards` in the background, and returns those whose history it has.
    pub async fn request_copies(&self, server: PeerId, shards: Vec<ShardId>) -> Vec<ShardId> {
        let timeout = REPLY_DELAY * 3 + self.client.estimate_round_trip(server) * 3;
        self.environment.call(server, &LearnShards(shards), timeout).await.unwrap_or_default()
    }

    pub(super) fn serve_learners(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, sender, LearnShards(mut shards)| {
            let roster = this.roster.get_roster();
            let is_planner = roster.roster_shard.get_acceptor_set().acceptors.contains(&sender);
            shards.retain(|shard| is_planner && usize::from(shard.0) < roster.shards.len());
            let is_new = |shard: &&ShardId| !is_acceptor(&roster, **shard, this.environment.peer_id);
            shards.iter().filter(is_new).for_each(|&shard| this.start_learner(shard));
            let completion = || shards.iter().all(|&shard| this.has_history(shard)).then_some(());
            _ = this.environment.run_with_timeout(REPLY_DELAY, wait_until(&this.learners.copies, completion)).await;
            shards.retain(|&shard| this.has_history(shard));
            shards
        });
    }

    fn has_history(&self, shard: ShardId) -> bool {
        let has_copy = self.learners.shards.lock().get(&shard).is_some_and(|learner| learner.has_copy);
        has_copy || self.acceptor.lock_shard(shard).0.generations.iterate_states().any(|it| it.has_previous_state())
    }

    fn start_learner(self: &Arc<Self>, shard: ShardId) {
        let (mut learners, request_time) = (self.learners.shards.lock(), self.environment.get_time());
        let has_copy = learners.get(&shard).is_some_and(|learner| learner.has_copy);
        if learners.insert(shard, Learner { request_time, has_copy }).is_none() {
            self.environment.spawn(self.clone().run_learner(shard));
        }
    }

    /// Keeps a copy of `shard` until this server is its acceptor, it begins an epoch, or nobody asks for the copy.
    async fn run_learner(self: Arc<Self>, shard: ShardId) {
        let (epoch, learners) = (self.roster.get_roster().epochs.get_newest_id(shard), &self.learners.shards);
        let copy = async {
            // Rows from an earlier time as an acceptor may be undone.
            self.clone().delete_retired_shards(vec![shard]).await;
            self.logs.heads.wait_until_current(shard).await;
            self.acceptor.begin_learning(shard);
            self.history.build_gap_index(shard).await?;
            self.acceptor.lock_shard(shard).0.generations.learned_epoch = Some(epoch);
            while let Err(cause) = self.copy_shard(shard).await {
                tracing::debug!(%shard, %cause, "cannot copy the shard yet");
                self.environment.sleep(RETRY_DELAY).await;
            }
            learners.lock().entry(shard).and_modify(|learner| learner.has_copy = true);
            self.learners.copies.notify(usize::MAX);
            std::future::pending::<Result<(), Rejection>>().await
        };
        let end = async {
            let (mut roster, peer_id) = (self.roster.get_roster(), self.environment.peer_id);
            let get_remaining_time =
                || self.environment.get_remaining_time(learners.lock()[&shard].request_time + REQUEST_LIFETIME);
            while !is_acceptor(&roster, shard, peer_id)
                && roster.epochs.get_newest_id(shard) == epoch
                && !get_remaining_time().is_zero()
            {
                let change = self.roster.wait_for_change(&roster);
                _ = self.environment.run_with_timeout(get_remaining_time(), change).await;
                roster = self.roster.get_roster();
            }
        };
        _ = run_until_change(copy, end).await;
        self.acceptor.end_learning(shard);
        learners.lock().remove(&shard);
        self.delete_retired_shards(vec![shard]).await;
    }

    /// Copies the heads and the history of one ready acceptor. Gossip then keeps them nearly current.
    async fn copy_shard(&self, shard: ShardId) -> Result<(), Rejection> {
        let group = &Group { quorum_size: 1, ..self.client.get_newest_group(shard)? };
        let read_source = |acceptor| self.read_votes(group, acceptor, RequiredState::Active, None);
        let find_sources = || async move {
            let round = Round::new(&self.environment, group, read_source).align_resends(RETRY_DELAY);
            round.await_pending_calls().collect_quorum(BATCH_TIMEOUT).await
        };
        let copy_records = |sources: Arc<[Source]>| async move {
            self.copy_heads(group, &sources).await?;
            self.history.fill_gaps(shard, sources[0].acceptor, group.epoch).await.map(drop)
        };
        self.run_transfer(find_sources, copy_records).await.map(drop)
    }
}
