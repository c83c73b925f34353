//! The acceptor: its state for each shard, and the handlers of requests.

mod accept;
mod generations;
mod leases;
mod prepare;
mod promises;
mod queries;
mod requests;
mod votes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use event_listener::Event;
use meshdrive_core::certificate::{CertifiedRecord, IncarnationVector};
use meshdrive_core::environment::{Environment, MonotonicTime, WriteBatch};
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::roster::Roster;
use parking_lot::{Mutex, MutexGuard};

pub use self::generations::GenerationState;
use self::generations::Generations;
use self::leases::LeaseTimers;
pub use self::leases::get_lease_ttl;
use self::promises::Promises;
use self::votes::Votes;
use crate::Consensus;
use crate::ballots::PromiseBounds;
use crate::messages::{Envelope, Rejection, RequiredState};

pub struct Acceptor {
    /// Every shard of the drive, whether or not this peer is one of its acceptors.
    shards: BTreeMap<ShardId, AcceptorShard>,
    pub promise_bounds: PromiseBounds,
    pub lease_timers: LeaseTimers,
    /// Whether [`Consensus::settle_roster`] has finished.
    pub is_roster_settled: AtomicBool,
    /// Has one more reference for each [`crate::ReadinessSuspension`].
    pub suspension_marker: Arc<()>,
}

pub struct AcceptorShard {
    state: Mutex<ShardState>,
    /// Notified when a generation's incarnations or readiness change, and on each roster change.
    pub generation_changes: Event,
    /// Notified for each new head.
    pub head_changes: Event,
}

/// Promises and votes are shared by the two generations of a handover. Ballots begin with their generation, and it is
/// always safe to know a higher promise or another proposed record.
pub struct ShardState {
    pub generations: Generations,
    pub promises: Promises,
    pub votes: Votes,
}

/// A locked shard in which this peer may answer a request.
///
/// The roster is read under the lock. So once a handover or a cutover has read the votes, no vote can be added under
/// an older roster.
pub struct AdmittedShard<'a> {
    pub state: MutexGuard<'a, ShardState>,
    pub roster: Arc<Roster>,
    pub incarnations: IncarnationVector,
    pub ready_time: MonotonicTime,
}

impl Acceptor {
    pub fn load(environment: &Environment, roster: &Roster) -> Self {
        let promise_bounds = PromiseBounds::load(environment);
        let mut votes = votes::load_votes(environment, roster);
        let create_shard = |(shard, _)| {
            let state = Mutex::new(ShardState {
                generations: Generations::new(shard),
                promises: Promises::new(promise_bounds.get_bound(shard).get_counter()),
                votes: votes.remove(&shard).unwrap_or_default(),
            });
            (shard, AcceptorShard { state, generation_changes: Event::new(), head_changes: Event::new() })
        };
        let shards = roster.iterate_shards().map(create_shard).collect();
        let (lease_timers, suspension_marker) = Default::default();
        Self { shards, promise_bounds, lease_timers, is_roster_settled: false.into(), suspension_marker }
    }

    /// Returns the state of `shard`, which must be in the roster.
    pub fn get_shard(&self, shard: ShardId) -> &AcceptorShard {
        &self.shards[&shard]
    }
}

/// Returns whether `peer` is an acceptor of `shard` in a generation that is not retired.
pub fn is_acceptor(roster: &Roster, shard: ShardId, peer: PeerId) -> bool {
    roster.get_shard(shard).is_some_and(|row| {
        row.generations.iter().skip(row.complete_generation as usize).any(|set| set.acceptors.contains(&peer))
    })
}

impl Consensus {
    /// Locks `shard`, and brings its generations up to date with the returned roster.
    pub(crate) fn lock_shard(&self, shard: ShardId) -> (MutexGuard<'_, ShardState>, Arc<Roster>) {
        let mut state = self.acceptor.get_shard(shard).state.lock();
        let roster = self.roster.get_roster();
        state.generations.apply_roster(&roster, &self.environment);
        (state, roster)
    }

    /// Locks the shard of `request` if this peer is in `required_state` in the request's generation.
    pub(crate) fn admit_request<R>(
        &self,
        request: &Envelope<R>,
        required_state: RequiredState,
    ) -> Result<AdmittedShard<'_>, Rejection> {
        let (mut state, roster) = self.lock_shard(request.shard);
        let generation = state.generations.get_state(request.generation).ok_or(Rejection::Outdated)?;
        match required_state {
            RequiredState::Any => {}
            RequiredState::Active if generation.is_stopped => return Err(Rejection::Outdated),
            RequiredState::Stopped if !generation.is_stopped => return Err(Rejection::Outdated),
            _ if !generation.is_ready() => return Err(Rejection::CatchingUp),
            _ => {}
        }
        let (incarnations, ready_time) = (generation.get_incarnations().to_vec(), generation.ready_time);
        Ok(AdmittedShard { state, roster, incarnations, ready_time })
    }

    /// Returns whether this peer is an acceptor of the newest generation of `shard` that may not vote yet.
    pub fn is_catching_up(&self, shard: ShardId) -> bool {
        let (mut state, _) = self.lock_shard(shard);
        state.generations.iterate_states().any(|generation| !generation.is_stopped && !generation.is_ready())
    }

    /// Returns the shards for which [`Self::is_catching_up`] holds, and the roster's until a server has settled it.
    pub fn list_catching_up_shards(&self) -> Vec<ShardId> {
        let is_settled = self.is_roster_settled() || !self.is_server(&self.roster.get_roster());
        let is_pending = |&shard: &ShardId| self.is_catching_up(shard) || (shard == ShardId::ROSTER && !is_settled);
        self.acceptor.shards.keys().copied().filter(is_pending).collect()
    }

    /// Heads arrive through commits, gossip and reconciliation alike, so the acceptor follows the head store.
    pub(crate) fn observe_heads(self: &Arc<Self>) {
        let consensus = Arc::downgrade(self);
        self.heads.set_write_hook(Box::new(move |previous, head, batch| {
            if let Some(consensus) = consensus.upgrade() {
                consensus.extend_head_write(previous, head, batch);
            }
        }));
        let consensus = Arc::downgrade(self);
        self.heads.add_observer(Box::new(move |head| {
            if let Some(consensus) = consensus.upgrade() {
                consensus.handle_new_head(head);
            }
        }));
    }

    /// Runs before `head` is visible, so nobody sees a head without its history or its lease timer.
    fn extend_head_write(&self, previous: Option<&CertifiedRecord>, head: &CertifiedRecord, batch: &mut WriteBatch) {
        let roster = self.roster.get_roster();
        let Some(file_key) = head.get_file_key() else { return };
        if !is_acceptor(&roster, roster.get_log_shard(head.log), self.environment.peer_id) {
            return;
        }
        self.history.archive_head(file_key, previous, head.slot, batch);
        if previous.is_none_or(|previous| previous.lease_epoch != head.lease_epoch) {
            self.acceptor.lease_timers.restart_timer(head, self.environment.get_time());
        }
    }

    pub(crate) fn handle_new_head(&self, head: &CertifiedRecord) {
        self.ballot_clock.observe_counter(head.ballot.counter);
        let shard = self.acceptor.get_shard(self.roster.get_roster().get_log_shard(head.log));
        let mut state = shard.state.lock();
        state.votes.delete_vote((head.log, head.slot), &*self.environment.database);
        state.promises.end_turns_through(head.log, head.ballot, self.environment.get_time());
        if head.lease.is_some() && state.promises.check_ballot(head.log, head.ballot).is_ok() {
            self.acceptor.lease_timers.mark_uncontested(head);
        }
        drop(state);
        shard.head_changes.notify(usize::MAX);
    }
}
