//! The acceptor's side of a seal: it stops its fast votes, and has a task finish the seal.

use std::collections::BTreeMap;
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{Generation, ShardId, Slot};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;

use super::{Acceptor, AdmittedShard};
use crate::paxos::messages::fences::Fence;
use crate::paxos::messages::{Envelope, Rejection, RequiredState, ShardQuery, Vote, require};

/// How long the answer to a fence waits for the seal that it has asked for.
const SEAL_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// The generations that may need a seal.
#[derive(Default)]
pub struct SealRequests {
    /// Each value says whether a task serves the generation.
    generations: Mutex<BTreeMap<(ShardId, Generation), bool>>,
    pub additions: Event,
}

impl SealRequests {
    fn add_request(&self, shard: ShardId, generation: Generation) {
        self.generations.lock().entry((shard, generation)).or_default();
        self.additions.notify(1);
    }

    /// Returns a generation without a task, which the caller starts.
    pub fn begin_next(&self) -> Option<(ShardId, Generation)> {
        self.generations
            .lock()
            .iter_mut()
            .find_map(|(&key, has_task)| (!std::mem::replace(has_task, true)).then_some(key))
    }

    /// Ends the request for `key` if `is_finished` holds, and returns whether it does. No new request is lost meanwhile.
    pub fn finish_if(&self, key: (ShardId, Generation), is_finished: impl FnOnce() -> bool) -> bool {
        let mut generations = self.generations.lock();
        is_finished() && generations.remove(&key).is_some()
    }
}

impl Acceptor {
    /// Returns whether this acceptor may cast a fast vote in the newest generation of `log`.
    pub(super) fn has_fast_votes(&self, shard: &AdmittedShard, log: LogId) -> bool {
        let row = shard.roster.get_shard(shard.roster.get_log_shard(log));
        self.remembers_closed_slots(&shard.roster, log)
            && row.is_some_and(|row| shard.state.closed_slots.has_open_slots(row.get_generation()))
    }

    /// Casts no further fast vote in the generation of `query`. Returns the undecided slots with a vote or a promise.
    pub(super) fn stop_fast_votes(&self, query: &Envelope<ShardQuery>) -> Result<Vec<(LogId, Slot)>, Rejection> {
        require!(query.shard != ShardId::ROSTER, "the roster log has no fast votes");
        let mut shard = self.admit_request(query, RequiredState::Active)?;
        shard.state.closed_slots.close_generation(query.generation);
        let voted_slots = shard.state.votes.iterate_votes_after(None).map(Vote::get_position);
        let slots = voted_slots.chain(shard.state.closed_slots.iterate_slots());
        let slots = slots.filter(|(log, _)| matches!(log, LogId::File(_))).collect();
        drop(shard);
        self.seal_requests.add_request(query.shard, query.generation);
        Ok(slots)
    }

    /// Returns whether this acceptor has the seal of the generation of `fence` on its disk. It waits briefly for one that
    /// `fence` asks for.
    pub(super) async fn sync_seal(&self, fence: &Envelope<Fence>) -> Result<bool, Rejection> {
        let find_seal = || self.logs.get_cutover(fence.shard).is_sealed(fence.generation).then_some(());
        if fence.body.needs_seal && find_seal().is_none() {
            self.seal_requests.add_request(fence.shard, fence.generation);
            let seal = wait_until(&self.get_shard(fence.shard).head_changes, find_seal);
            _ = self.environment.run_with_timeout(SEAL_WAIT_TIMEOUT, seal).await;
        }
        if find_seal().is_none() {
            return Ok(false);
        }
        self.environment.database.sync().await?;
        Ok(true)
    }
}
