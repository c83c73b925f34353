//! This peer's standing in each generation of one shard: its incarnations, and whether it may vote.

use std::collections::BTreeMap;
use std::ops::Bound;

use meshdrive_core::certificate::{Incarnation, IncarnationVector};
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::environment::{Database, Environment, MonotonicTime, Table, WriteBatch};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{Generation, RosterVersion, ShardId};
use meshdrive_core::roster::{AcceptorSet, Roster, RosterPosition};
use serde::{Deserialize, Serialize};

use super::attestation::ReadyCount;
use super::votes::VOTES;

/// Maps a shard and a generation to a [`StoredState`].
const GENERATIONS: Table = Table(31);
/// Maps a shard and a generation to [`GenerationState::reservations`].
const RESERVATIONS: Table = Table(36);
/// Has a row for each shard of which this disk has had the state as an acceptor. The row with the empty key counts the
/// discarded roster branches that this module's tables and the votes reflect.
const KNOWN_SHARDS: Table = Table(38);
/// Has one row: the version of the roster with which this disk was first used.
const FIRST_ROSTER_VERSION: Table = Table(217);

#[derive(Serialize, Deserialize)]
struct StoredState {
    incarnations: IncarnationVector,
    /// Whether the data includes that of a quorum of the previous generation or, in the first, reaches back to its start.
    has_previous_state: bool,
    /// Whether every slot that the history lacks is in a recorded gap.
    has_gap_index: bool,
}

pub struct GenerationState {
    shard: ShardId,
    pub generation: Generation,
    /// This peer's index among the acceptors.
    index: usize,
    stored: StoredState,
    /// The highest incarnation that each other acceptor may have announced.
    reservations: IncarnationVector,
    /// Whether a quorum has this acceptor's incarnation among its reservations, so that it may be announced.
    pub is_reserved: bool,
    /// Never stored: an old disk looks like a current one, so every start needs a catch-up.
    pub is_caught_up: bool,
    /// Whether this is this peer's first start in a new drive, so that its disk is no backup.
    pub is_first_run: bool,
    /// Whether a later generation has begun an epoch. Its acceptors read this one's state without a catch-up.
    pub is_abandoned: bool,
    /// Whether the roster names a later generation.
    pub is_stopped: bool,
    /// The end of the last catch-up or handover. Every lease counts as renewed then.
    pub ready_time: MonotonicTime,
    /// Set once this process is ready. It attests links after quorum syncs that began with at least this count.
    pub ready_count: Option<ReadyCount>,
    /// Whether the generation's background task is running.
    pub has_task: bool,
}

/// The generations of one shard that are not retired and have this peer as an acceptor.
pub struct Generations {
    shard: ShardId,
    /// Whether this peer knows of no earlier run of the drive.
    may_be_first_start: bool,
    roster_position: RosterPosition,
    states: BTreeMap<Generation, GenerationState>,
    /// The epoch in which this server, as a learner, has a gap index.
    pub learned_epoch: Option<EpochId>,
    /// This process has merged every vote that may decide a slot in an earlier generation than this.
    pub merged_generation: Generation,
}

fn encode_key(shard: ShardId, generation: Generation) -> Vec<u8> {
    [&shard.0.to_be_bytes()[..], &generation.to_be_bytes()].concat()
}

/// Returns the version of the roster with which `database` was first used. At that start, it stores that of `roster`.
pub fn load_first_roster_version(database: &(dyn Database + 'static), roster: &Roster) -> RosterVersion {
    database.get_value(FIRST_ROSTER_VERSION, &[]).unwrap_or_else(|| {
        database.put_value(FIRST_ROSTER_VERSION, [], &roster.version);
        roster.version
    })
}

/// Returns how many discarded roster branches the stored state reflects.
pub fn count_known_branches(database: &(dyn Database + 'static)) -> u32 {
    database.get_value(KNOWN_SHARDS, &[]).unwrap_or(0)
}

/// Prepares the stored state for a roster that has left `branch_count` branches.
///
/// Another branch uses the numbers of generations again. So this acceptor drops its votes and its standing, and returns
/// as if its disk were empty.
pub fn prepare_stored_state(database: &(dyn Database + 'static), branch_count: u32) {
    let mut batch = WriteBatch::default();
    if count_known_branches(database) != branch_count {
        for table in [GENERATIONS, RESERVATIONS, KNOWN_SHARDS, VOTES] {
            let rows = database.scan(table, Bound::Unbounded, Bound::Unbounded, usize::MAX);
            rows.into_iter().for_each(|(key, _)| batch.delete(table, key));
        }
        batch.put(KNOWN_SHARDS, [], &branch_count);
        // The roster log is still there, also if all of its acceptors have left a branch.
        batch.put(KNOWN_SHARDS, ShardId::ROSTER.0.to_be_bytes(), &());
    } else {
        // A database from before 0.3.0 has no such rows.
        let rows = database.iterate_prefix::<StoredState>(GENERATIONS, Vec::new());
        let keys = rows.filter(|(_, stored)| stored.has_previous_state).map(|(key, _)| key[..2].to_vec());
        keys.filter(|key| database.get(KNOWN_SHARDS, key).is_none()).for_each(|key| batch.put(KNOWN_SHARDS, key, &()));
    }
    if !batch.changes.is_empty() {
        database.write(batch);
    }
}

/// Returns whether `database` has had the state of `shard` as an acceptor, unlike one that was wiped.
pub fn has_had_state(database: &dyn Database, shard: ShardId) -> bool {
    database.get(KNOWN_SHARDS, &shard.0.to_be_bytes()).is_some()
}

impl Generations {
    pub fn new(shard: ShardId, may_be_first_start: bool) -> Self {
        Self {
            shard,
            may_be_first_start,
            roster_position: RosterPosition::default(),
            states: BTreeMap::new(),
            learned_epoch: None,
            merged_generation: 0,
        }
    }

    pub fn get_state(&mut self, generation: Generation) -> Option<&mut GenerationState> {
        self.states.get_mut(&generation)
    }

    pub fn iterate_states(&mut self) -> impl Iterator<Item = &mut GenerationState> {
        self.states.values_mut()
    }

    /// Joins, stops and retires generations as `roster` says.
    pub fn apply_roster(&mut self, roster: &Roster, environment: &Environment) {
        let Some(row) = roster.get_shard(self.shard).filter(|_| roster.get_position() != self.roster_position) else {
            return;
        };
        self.roster_position = roster.get_position();
        for (generation, set) in (0..).zip(&row.generations).skip(row.complete_generation as usize) {
            let Some(index) = set.find_index(environment.peer_id) else { continue };
            // An acceptor that stays has recorded its gaps without interruption.
            let previous = Generation::checked_sub(generation, 1).and_then(|previous| self.states.get(&previous));
            let has_gap_index = previous.map_or(generation == 0, |previous| previous.stored.has_gap_index)
                || self.learned_epoch == Some(roster.epochs.find_id(self.shard, generation));
            // Without stored state, an acceptor of a used drive needs that of another, or the shard would restart empty.
            let has_lost_state = generation == 0 && !self.may_be_first_start && set.acceptors.len() >= REPLICA_COUNT;
            let has_previous_state = !roster.needs_handover(self.shard, generation) && !has_lost_state;
            let load = || {
                GenerationState::load(
                    (self.shard, generation),
                    (set, index),
                    (has_previous_state, has_gap_index, self.may_be_first_start),
                    environment,
                )
            };
            let state = self.states.entry(generation).or_insert_with(load);
            state.is_stopped = generation < row.get_generation();
            state.is_abandoned = generation < roster.epochs.get_first_generation(self.shard);
        }
        for (generation, _) in self.states.extract_if(..row.complete_generation, |_, _| true) {
            environment.database.delete_value(RESERVATIONS, encode_key(self.shard, generation));
            environment.database.delete_value(GENERATIONS, encode_key(self.shard, generation));
        }
    }
}

impl GenerationState {
    fn load(
        (shard, generation): (ShardId, Generation),
        (set, index): (&AcceptorSet, usize),
        (has_previous_state, has_gap_index, may_be_first_start): (bool, bool, bool),
        environment: &Environment,
    ) -> Self {
        let stored = environment.database.get_value(GENERATIONS, &encode_key(shard, generation));
        let is_first_run = may_be_first_start && generation == 0 && stored.is_none();
        let stored = stored.unwrap_or_else(|| StoredState {
            incarnations: vec![Incarnation::default(); set.acceptors.len()],
            has_previous_state,
            has_gap_index,
        });
        let reservations = environment.database.get_value(RESERVATIONS, &encode_key(shard, generation));
        let mut state = Self {
            shard,
            generation,
            index,
            reservations: reservations.unwrap_or_else(|| stored.incarnations.clone()),
            // No incarnation is below the initial one.
            is_reserved: true,
            stored,
            // A process that was running when the generation began cannot have forgotten anything in it.
            is_caught_up: set.boot_ids.contains(&(environment.peer_id, environment.boot_id)),
            is_first_run,
            is_abandoned: false,
            is_stopped: false,
            ready_time: environment.get_time(),
            ready_count: None,
            has_task: false,
        };
        if !state.is_caught_up {
            state.begin_incarnation(state.get_incarnation(), environment);
        }
        state
    }

    /// Returns whether this acceptor has everything that it may have promised or voted for.
    pub fn is_ready(&self) -> bool {
        self.is_caught_up && self.stored.has_previous_state
    }

    pub fn has_previous_state(&self) -> bool {
        self.stored.has_previous_state
    }

    pub fn has_gap_index(&self) -> bool {
        self.stored.has_gap_index
    }

    pub fn get_incarnations(&self) -> &[Incarnation] {
        &self.stored.incarnations
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.stored.incarnations[self.index]
    }

    /// Begins a new catch-up if another acceptor knows a higher incarnation of this one, since every quorum would
    /// discard this acceptor's answers. Returns whether it did.
    pub fn observe_own_incarnation(&mut self, observed: Incarnation, environment: &Environment) -> bool {
        let is_superseded = observed > self.get_incarnation() && is_plausible(observed, self.get_incarnation());
        if is_superseded {
            self.begin_incarnation(observed, environment);
        }
        is_superseded
    }

    fn begin_incarnation(&mut self, above: Incarnation, environment: &Environment) {
        let nonce = u32::from_le_bytes(environment.generate_bytes());
        self.stored.incarnations[self.index] = Incarnation { counter: above.counter.saturating_add(1), nonce };
        (self.is_reserved, self.is_caught_up) = (false, false);
        self.write_state(&*environment.database);
    }

    /// Stores the incarnation of the other acceptor at `index`, and returns whether it is new.
    pub fn raise_incarnation(
        &mut self,
        index: usize,
        incarnation: Incarnation,
        database: &(dyn Database + 'static),
    ) -> bool {
        let is_new = self.is_newer(index, incarnation, &self.stored.incarnations);
        if is_new {
            self.stored.incarnations[index] = incarnation;
            self.write_state(database);
        }
        is_new
    }

    pub fn get_reservations(&self) -> &[Incarnation] {
        &self.reservations
    }

    /// Stores the reservation of the other acceptor at `index`, and returns whether it is new.
    pub fn raise_reservation(
        &mut self,
        index: usize,
        incarnation: Incarnation,
        database: &(dyn Database + 'static),
    ) -> bool {
        let is_new = self.is_newer(index, incarnation, &self.reservations);
        if is_new {
            self.reservations[index] = incarnation;
            database.put_value(RESERVATIONS, encode_key(self.shard, self.generation), &self.reservations);
        }
        is_new
    }

    /// Returns whether `incarnation` may replace another acceptor's entry at `index` of `vector`.
    fn is_newer(&self, index: usize, incarnation: Incarnation, vector: &[Incarnation]) -> bool {
        let known = vector.get(index).filter(|_| index != self.index);
        known.is_some_and(|&known| incarnation > known && is_plausible(incarnation, known))
    }

    pub fn mark_previous_state(&mut self, database: &(dyn Database + 'static)) {
        self.stored.has_previous_state = true;
        self.write_state(database);
    }

    pub fn mark_gap_index(&mut self, database: &(dyn Database + 'static)) {
        self.stored.has_gap_index = true;
        self.write_state(database);
    }

    fn write_state(&self, database: &(dyn Database + 'static)) {
        let mut batch = WriteBatch::default();
        batch.put(GENERATIONS, encode_key(self.shard, self.generation), &self.stored);
        if self.stored.has_previous_state {
            batch.put(KNOWN_SHARDS, self.shard.0.to_be_bytes(), &());
        }
        database.write(batch);
    }
}

/// Counters rise by 1 with each start. A larger jump comes from a malformed message, and could exhaust the counter.
fn is_plausible(incarnation: Incarnation, known: Incarnation) -> bool {
    const MAX_MISSED_STARTS: u32 = 1 << 20;
    incarnation.counter.saturating_sub(known.counter) <= MAX_MISSED_STARTS
}
