//! The acceptor: its state for each shard, and the handlers of requests.

mod accept;
mod attestation;
mod closed_slots;
mod contention;
mod cutover;
mod epochs;
mod fast;
mod fetched_receipts;
mod generations;
mod leases;
mod prepare;
mod prerequisites;
mod promises;
mod queries;
mod requests;
mod seals;
mod votes;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use event_listener::Event;
use meshdrive_core::batch_signer::BatchSigner;
use meshdrive_core::batch_window::BatchWindow;
use meshdrive_core::certificate::{CertifiedRecord, IncarnationVector};
use meshdrive_core::content::ContentHolder;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Environment, MonotonicTime, WriteBatch};
use meshdrive_core::ids::{Generation, PeerId, RosterVersion, ShardId};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;
use meshdrive_roster::RosterStore;
use parking_lot::{Mutex, MutexGuard};

use self::attestation::{LinkSyncs, ReadyCount};
use self::closed_slots::ClosedSlots;
use self::contention::Contention;
pub use self::generations::GenerationState;
use self::generations::Generations;
use self::leases::LeaseTimers;
use self::promises::Promises;
use self::votes::Votes;
use crate::heads::ShardTable;
use crate::paxos::ballots::PromiseBounds;
use crate::paxos::client::AcceptorClient;
use crate::paxos::events::EventSender;
use crate::paxos::history::History;
use crate::paxos::logs::Logs;
use crate::paxos::messages::{Envelope, Rejection, RequiredState};
use crate::paxos::metrics::Metrics;
use crate::paxos::reader::LogReader;

/// Promises, votes and lease timers of the shards that this server decides.
pub struct Acceptor {
    environment: Environment,
    roster: Arc<RosterStore>,
    logs: Arc<Logs>,
    client: Arc<AcceptorClient>,
    history: Arc<History>,
    reader: Arc<LogReader>,
    holder: Arc<dyn ContentHolder>,
    /// See [`crate::paxos::messages::LogView::has_failed_hold`].
    has_failed_hold: AtomicBool,
    vote_signer: BatchSigner,
    /// The votes for records that their writers have sent in batches.
    vote_window: BatchWindow,
    events: EventSender,
    metrics: Metrics,
    /// Every shard of the drive, whether or not this peer is one of its acceptors.
    shards: ShardTable<AcceptorShard>,
    first_roster_version: RosterVersion,
    pub promise_bounds: PromiseBounds,
    pub lease_timers: LeaseTimers,
    pub link_syncs: LinkSyncs,
    pub seal_requests: seals::SealRequests,
}

pub struct AcceptorShard {
    state: DiskMutex<ShardState>,
    /// Notified when a generation's incarnations or readiness change, and on each roster change.
    pub generation_changes: Event,
    /// Notified for each new head, and for each fast vote that may be a prerequisite.
    pub head_changes: Event,
    /// Whether this server keeps the shard's history as a learner. It changes only under the lock of `state`.
    is_learning: AtomicBool,
}

/// Promises and votes are shared by the two generations of a handover. Ballots begin with their generation, and it is
/// always safe to know a higher promise or another proposed record.
pub struct ShardState {
    pub generations: Generations,
    pub promises: Promises,
    pub closed_slots: ClosedSlots,
    pub contention: Contention,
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
    /// See [`GenerationState::ready_count`].
    pub ready_count: Option<ReadyCount>,
}

impl Acceptor {
    /// Loads the stored state, and begins to answer requests.
    pub fn start(reader: Arc<LogReader>, holder: Arc<dyn ContentHolder>, events: EventSender) -> Arc<Self> {
        let LogReader { environment, roster, logs, client, history, metrics } = (*reader).clone();
        let promise_bounds = PromiseBounds::load(&environment);
        let branch_count = roster.count_discarded_branches();
        let undone_volumes = roster.find_undone_volumes(generations::count_known_branches(&*environment.database));
        for home in undone_volumes.iter().flat_map(|(_, volumes)| volumes).filter_map(|volume| volume.home) {
            // Another home may get the same shard number.
            while history.delete_page(home.shard) {}
        }
        generations::prepare_stored_state(&*environment.database, branch_count);
        let votes = Mutex::new(votes::load_votes(&environment, &roster.get_roster()));
        let may_be_first_start = roster.has_initial_genesis() && branch_count == 0;
        let counters = [ShardId(0), ShardId::ROSTER].map(|shard| promise_bounds.get_bound(shard).get_counter());
        let create_shard = move |shard: ShardId| {
            let state = DiskMutex::new(ShardState {
                generations: Generations::new(shard, may_be_first_start),
                promises: Promises::new(counters[usize::from(shard == ShardId::ROSTER)]),
                closed_slots: ClosedSlots::default(),
                contention: Contention::default(),
                votes: votes.lock().remove(&shard).unwrap_or_default(),
            });
            let (generation_changes, head_changes, is_learning) = Default::default();
            AcceptorShard { state, generation_changes, head_changes, is_learning }
        };
        let shards = ShardTable::new(roster.clone(), create_shard);
        let lease_timers = LeaseTimers::default();
        let acceptor = Arc::new(Self {
            first_roster_version: generations::load_first_roster_version(&*environment.database, &roster.get_roster()),
            seal_requests: Default::default(),
            link_syncs: LinkSyncs::new(&roster.get_roster()),
            environment,
            roster,
            logs,
            client,
            history,
            reader,
            holder,
            has_failed_hold: false.into(),
            vote_signer: BatchSigner::default(),
            vote_window: BatchWindow::default(),
            events,
            metrics,
            shards,
            promise_bounds,
            lease_timers,
        });
        acceptor.observe_heads();
        acceptor.serve_requests();
        acceptor
    }

    /// Returns the state of `shard`, which must be in the roster.
    pub fn get_shard(&self, shard: ShardId) -> &AcceptorShard {
        &self.shards[shard]
    }

    /// Locks `shard`, and brings its generations up to date with the returned roster.
    pub fn lock_shard(&self, shard: ShardId) -> (MutexGuard<'_, ShardState>, Arc<Roster>) {
        let mut state = self.get_shard(shard).state.lock();
        let roster = self.roster.get_roster();
        state.generations.apply_roster(&roster, &self.environment);
        (state, roster)
    }

    /// Locks the shard of `request` if this peer is in `required_state` in the request's generation.
    pub fn admit_request<R>(
        &self,
        request: &Envelope<R>,
        required_state: RequiredState,
    ) -> Result<AdmittedShard<'_>, Rejection> {
        let (mut state, roster) = self.lock_shard(request.shard);
        let generation = state.generations.get_state(request.generation).ok_or(Rejection::Outdated)?;
        match required_state {
            RequiredState::Any => {}
            _ if request.epoch != roster.epochs.find_id(request.shard, request.generation) => {
                return Err(Rejection::Outdated);
            }
            RequiredState::Active if generation.is_stopped => return Err(Rejection::Outdated),
            RequiredState::Stopped if !generation.is_stopped => return Err(Rejection::Outdated),
            _ if !generation.is_ready() || self.awaits_local_epoch(&roster, request.shard) => {
                return Err(Rejection::CatchingUp);
            }
            _ => {}
        }
        let (ready_time, ready_count) = (generation.ready_time, generation.ready_count);
        let incarnations = generation.get_incarnations().to_vec();
        Ok(AdmittedShard { state, roster, incarnations, ready_time, ready_count })
    }

    /// Returns whether the newest epoch of `shard` is a local one that this peer has not entered. Such an epoch has no
    /// generation of its own, whose handover would be missing.
    pub fn awaits_local_epoch(&self, roster: &Roster, shard: ShardId) -> bool {
        let epoch = roster.epochs.get_newest_id(shard);
        epoch.is_local() && self.logs.heads.get_state_epoch(shard) != Some(epoch)
    }

    /// Returns whether this peer is an acceptor of the newest generation of `shard` that may not vote yet.
    pub fn is_catching_up(&self, shard: ShardId) -> bool {
        let (mut state, _) = self.lock_shard(shard);
        state.generations.iterate_states().any(|generation| !generation.is_stopped && !generation.is_ready())
    }

    /// Returns whether this peer has a catch-up or a handover ahead of it in a generation of `shard`, also in a stopped one.
    pub fn needs_catch_up(&self, shard: ShardId) -> bool {
        self.lock_shard(shard).0.generations.iterate_states().any(|state| !state.is_abandoned && !state.is_ready())
    }

    /// Calls `update` on this acceptor's state in a generation, unless the generation is retired.
    pub fn update_generation<T>(
        &self,
        shard: ShardId,
        generation: Generation,
        update: impl FnOnce(&mut GenerationState) -> T,
    ) -> Result<T, Rejection> {
        self.lock_shard(shard).0.generations.get_state(generation).map(update).ok_or(Rejection::Outdated)
    }

    /// Heads arrive through commits, gossip and reconciliation alike, so the acceptor follows the head store.
    fn observe_heads(self: &Arc<Self>) {
        let acceptor = Arc::downgrade(self);
        self.logs.heads.add_write_hook(Box::new(move |previous, head, batch| {
            if let Some(acceptor) = acceptor.upgrade() {
                acceptor.extend_head_write(previous, head, batch);
            }
        }));
        let acceptor = Arc::downgrade(self);
        self.logs.heads.set_rewind_hook(Box::new(move |file_key, head_slot, batch| {
            if let Some(acceptor) = acceptor.upgrade().filter(|acceptor| acceptor.keeps_log(LogId::File(file_key))) {
                acceptor.history.rewind_log(file_key, head_slot, batch);
            }
        }));
        let acceptor = Arc::downgrade(self);
        self.logs.heads.add_observer(Box::new(move |head| {
            if let Some(acceptor) = acceptor.upgrade() {
                acceptor.handle_new_head(head);
            }
        }));
    }

    /// Returns whether this server is an acceptor or a learner of `shard`.
    pub fn keeps_history(&self, shard: ShardId) -> bool {
        // A learner ends only after the roster has made it an acceptor, so the order leaves no gap between the two.
        self.get_shard(shard).is_learning.load(Ordering::SeqCst)
            || is_acceptor(&self.roster.get_roster(), shard, self.environment.peer_id)
    }

    fn keeps_log(&self, log: LogId) -> bool {
        self.keeps_history(self.roster.get_roster().get_log_shard(log))
    }

    /// Makes each replaced head of `shard` enter the history, although this server is no acceptor of it.
    pub fn begin_learning(&self, shard: ShardId) {
        let _guard = self.lock_shard(shard);
        self.get_shard(shard).is_learning.store(true, Ordering::SeqCst);
    }

    pub fn end_learning(&self, shard: ShardId) {
        let (mut state, _) = self.lock_shard(shard);
        state.generations.learned_epoch = None;
        self.get_shard(shard).is_learning.store(false, Ordering::SeqCst);
    }

    /// Runs before `head` is visible, so nobody sees a head without its history or its lease timer.
    fn extend_head_write(&self, previous: Option<&CertifiedRecord>, head: &CertifiedRecord, batch: &mut WriteBatch) {
        let Some(file_key) = head.get_file_key().filter(|_| self.keeps_log(head.log)) else { return };
        self.history.archive_head(file_key, previous, head.slot, batch);
        if previous.is_none_or(|previous| previous.lease_epoch != head.lease_epoch) {
            self.lease_timers.restart_timer(head, self.environment.get_time());
        }
    }

    pub fn handle_new_head(&self, head: &CertifiedRecord) {
        self.client.ballot_clock.observe_counter(head.ballot.counter);
        let shard = self.get_shard(self.roster.get_roster().get_log_shard(head.log));
        let mut state = shard.state.lock();
        state.votes.delete_vote((head.log, head.slot), &*self.environment.database);
        // A ballot can propose nothing after the slot that it has closed.
        let is_finished = state.closed_slots.remove_decided(head.log, head.slot)
            || state.promises.is_target_reached(head.log, head.slot);
        let ended_ballot = state.promises.get_promise(head.log).filter(|_| is_finished);
        let ended_ballot = ended_ballot.map_or(head.ballot, |ballot| ballot.max(head.ballot));
        state.promises.end_exclusive_periods_through(head.log, ended_ballot, self.environment.get_time());
        let is_uncontested = || match head.ballot.is_fast() {
            true => {
                self.remembers_closed_slots(&self.roster.get_roster(), head.log)
                    && !state.closed_slots.is_closed(head.log, head.slot + 1)
            }
            false => state.promises.check_ballot(head.log, head.ballot).is_ok(),
        };
        if head.lease.is_some() && is_uncontested() {
            self.lease_timers.mark_uncontested(head);
        }
        drop(state);
        shard.head_changes.notify(usize::MAX);
    }
}

/// Returns whether `peer` is an acceptor of `shard` in a generation that is not retired.
pub fn is_acceptor(roster: &Roster, shard: ShardId, peer: PeerId) -> bool {
    roster.get_shard(shard).is_some_and(|row| {
        row.generations.iter().skip(row.complete_generation as usize).any(|set| set.acceptors.contains(&peer))
    })
}
