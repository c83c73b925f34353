//! Tells a server which of its rows are old enough to be collected.
//!
//! A server stamps a row with its uptime, and then asks a quorum for the roster. So the row precedes every later roster
//! record, whatever any clock shows. The uptime only keeps a row longer: no other server can shorten its lifetime.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::checkpoints::{HORIZON_DISTANCE, MIN_RECORD_LIFETIME};
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Environment, MonotonicTime, Table};
use meshdrive_core::ids::RosterVersion;
use meshdrive_core::roster::RosterPosition;
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Its row with the empty key has the [`State`].
const COLLECTION_CLOCK: Table = Table(150);
/// The most uptime that a crash loses.
const MAX_STORE_INTERVAL: Duration = Duration::from_secs(600);
/// While nothing becomes due, as after the retention period was raised, the newest observation replaces its predecessor.
const MAX_OBSERVATION_COUNT: usize = 64;

/// A server's uptime, summed over all its starts.
pub type Uptime = Duration;

#[derive(Default, Serialize, Deserialize)]
struct State {
    uptime: Uptime,
    /// Each has a time, and the newest roster of a quorum read that began after it. The oldest is first.
    observations: Vec<(Uptime, RosterPosition)>,
    /// The last checkpoint, and when this server learned of it.
    checkpoint: (RosterVersion, Uptime),
}

/// One server's uptime, and what it knows of the roster at earlier times.
pub struct CollectionClock {
    environment: Environment,
    roster: Arc<RosterStore>,
    /// The uptime at the monotonic time of this start.
    start: (Uptime, MonotonicTime),
    state: DiskMutex<State>,
    min_lifetime: Mutex<Duration>,
}

/// The values that rise with one log, each with the time from which it has held. The oldest is first.
#[derive(Default, PartialEq, Eq, Clone, Serialize, Deserialize)]
pub struct Stamps(Vec<(u64, Uptime)>);

impl Stamps {
    /// Adds `value`, unless it is no higher than the last one.
    pub fn add_value(&mut self, value: u64, time: Uptime) {
        if self.0.last().is_none_or(|&(last_value, _)| last_value < value) {
            self.0.truncate(MAX_OBSERVATION_COUNT);
            self.0.push((value, time));
        }
    }

    /// Returns the highest value from before `due_time`, or 0, and drops the lower ones.
    pub fn take_due_value(&mut self, due_time: Uptime) -> u64 {
        let Some(index) = self.0.iter().rposition(|&(_, time)| time < due_time) else { return 0 };
        self.0.drain(..index);
        self.0[0].0
    }
}

impl CollectionClock {
    pub(crate) fn new(environment: Environment, roster: Arc<RosterStore>) -> Self {
        let state: State = environment.database.get_value(COLLECTION_CLOCK, &[]).unwrap_or_default();
        let start = (state.uptime, environment.get_time());
        Self { environment, roster, start, state: DiskMutex::new(state), min_lifetime: MIN_RECORD_LIFETIME.into() }
    }

    /// Sets how long superseded records last if the retention period is shorter. The default is [`MIN_RECORD_LIFETIME`].
    pub fn set_min_lifetime(&self, lifetime: Duration) {
        *self.min_lifetime.lock() = lifetime;
    }

    fn get_lifetime(&self) -> Duration {
        Duration::from_secs(self.roster.get_roster().retention_seconds).max(*self.min_lifetime.lock())
    }

    pub(crate) fn get_checkpoint_interval(&self) -> Duration {
        self.get_lifetime() / HORIZON_DISTANCE as u32
    }

    /// Returns the stamp for a row that was read before this call.
    pub fn get_uptime(&self) -> Uptime {
        self.start.0 + (self.environment.get_time() - self.start.1)
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        state.uptime = self.get_uptime();
        let result = update(&mut state);
        self.environment.database.put_value(COLLECTION_CLOCK, [], &*state);
        result
    }

    /// Stores the uptime, and returns how long this server has known `checkpoint` as the last one.
    pub(crate) fn measure_checkpoint_age(&self, checkpoint: RosterVersion) -> Duration {
        self.update_state(|state| {
            if state.checkpoint.0 != checkpoint {
                state.checkpoint = (checkpoint, state.uptime);
            }
            state.uptime - state.checkpoint.1
        })
    }

    /// Returns the longest pause between calls of [`Self::measure_checkpoint_age`].
    pub(crate) fn get_store_interval(&self) -> Duration {
        self.get_checkpoint_interval().min(MAX_STORE_INTERVAL)
    }

    /// Records that a quorum read of the roster, which began after `time`, has returned.
    pub(crate) fn record_roster_read(&self, time: Uptime) {
        self.update_state(|state| {
            let position = self.roster.get_roster().get_position();
            // Each scope of a checkpoint causes a call.
            let last = state.observations.pop_if(|(_, last)| last.record_id == position.record_id);
            state.observations.truncate(MAX_OBSERVATION_COUNT);
            state.observations.push((last.map_or(time, |(last_time, _)| last_time.max(time)), position));
        });
    }

    /// Returns the time before which all stamps are older than the lifetime, and than the roster record `horizon`.
    pub fn find_due_time(&self, horizon: RosterVersion) -> Uptime {
        let (roster, lifetime) = (self.roster.get_roster(), self.get_lifetime());
        self.update_state(|State { uptime, observations, .. }| {
            observations.retain(|&(_, position)| roster.get_record_id(position.version) == Some(position.record_id));
            let is_due = |&(time, position): &(Uptime, RosterPosition)| {
                position.version < horizon && time.saturating_add(lifetime) <= *uptime
            };
            let Some(index) = observations.iter().rposition(is_due) else { return Uptime::ZERO };
            let due_time = observations[index].0;
            // Another caller may have an earlier horizon.
            observations.drain(..index.saturating_sub(HORIZON_DISTANCE));
            due_time
        })
    }
}
