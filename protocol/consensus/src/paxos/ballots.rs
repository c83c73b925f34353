//! Ballot counters: how a proposer picks them, and how an acceptor makes its promises durable.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Environment, StorageError, Table};
use meshdrive_core::ids::{Ballot, Generation, ShardId};

/// Has one row for each [`PromiseBound`].
const PROMISE_BOUND: Table = Table(30);
/// How far the file shards' bound runs ahead of the counters, in microseconds. A larger value saves disk syncs, but a
/// restarted acceptor rejects first attempts until the proposers' clocks have passed it.
const BOUND_MARGIN: u64 = 500_000;
/// No wall clock gives a higher counter.
const MAX_CLOCK_COUNTER: u64 = i64::MAX as u64 / 1000;
/// The limit of counters rises this many times faster than the counters of correct proposers.
const COUNTER_LIMIT_RATE: u64 = 16;

/// A hybrid logical clock in microseconds: it follows the wall clock, and jumps above every counter that it sees.
///
/// So a first Prepare is nearly always above the log's last promise, and ballots are ordered by age. A wrong wall clock
/// costs one retry, never safety.
pub struct BallotClock {
    environment: Environment,
    /// The counter minus the monotonic time.
    offset: AtomicU64,
}

impl BallotClock {
    pub fn new(environment: Environment) -> Self {
        Self { environment, offset: AtomicU64::new(1) }
    }

    /// Makes all later ballots higher than `counter`.
    pub fn observe_counter(&self, counter: u64) {
        let counter = counter.min(self.get_counter_limit());
        self.offset.fetch_max(counter.saturating_add(1).saturating_sub(self.get_uptime_us()), Ordering::Relaxed);
    }

    /// Returns the highest counter that an acceptor takes now.
    ///
    /// Correct proposers stay far below it, whatever their clocks show. It depends on no message, so nobody can exhaust
    /// the counters, and a log whose promise was pushed to the limit accepts a higher ballot a moment later.
    pub fn get_counter_limit(&self) -> u64 {
        2 * MAX_CLOCK_COUNTER + COUNTER_LIMIT_RATE * self.get_wall_time_us()
    }

    /// Returns a new ballot whose counter is `lead` ahead of the clock.
    pub fn generate_ballot(&self, generation: Generation, lead: Duration) -> Ballot {
        self.observe_counter(self.get_wall_time_us());
        let counter = self.get_uptime_us().saturating_add(self.offset.load(Ordering::Relaxed));
        self.observe_counter(counter);
        let counter = counter.saturating_add(lead.as_micros() as u64);
        Ballot { generation, counter, nonce: self.environment.generate_u64() }
    }

    fn get_wall_time_us(&self) -> u64 {
        u64::try_from(self.environment.runtime.get_wall_time_ns() / 1000).unwrap_or(0)
    }

    fn get_uptime_us(&self) -> u64 {
        self.environment.get_time().as_micros() as u64
    }
}

/// The bound that all file shards share, and the roster log's.
pub struct PromiseBounds {
    files: PromiseBound,
    /// It has no margin, since a starting server commits a no-op if this bound is above the head's counter.
    roster: PromiseBound,
}

impl PromiseBounds {
    pub fn load(environment: &Environment) -> Self {
        let files = PromiseBound::load(environment, b"bound", BOUND_MARGIN, 0);
        // On a disk without the roster's row, the other row covers the roster log too.
        let roster = PromiseBound::load(environment, b"roster", 0, files.get_counter());
        Self { files, roster }
    }

    pub fn get_bound(&self, shard: ShardId) -> &PromiseBound {
        if shard == ShardId::ROSTER { &self.roster } else { &self.files }
    }
}

/// A durable upper bound of every counter that this acceptor has promised in some logs.
///
/// A promise may always be raised, so a restarted acceptor treats the bound as promised in each of them. Promises
/// therefore need no row for each file, and most need no disk sync.
pub struct PromiseBound {
    environment: Environment,
    key: &'static [u8],
    margin: u64,
    written: DiskMutex<u64>,
    durable: AtomicU64,
}

impl PromiseBound {
    fn load(environment: &Environment, key: &'static [u8], margin: u64, initial_bound: u64) -> Self {
        let bound = environment.database.get_value(PROMISE_BOUND, key).unwrap_or_else(|| {
            environment.database.put_value(PROMISE_BOUND, key, &initial_bound);
            initial_bound
        });
        Self {
            environment: environment.clone(),
            key,
            margin,
            written: DiskMutex::new(bound),
            durable: AtomicU64::new(0),
        }
    }

    pub fn get_counter(&self) -> u64 {
        *self.written.lock()
    }

    /// Writes a bound of at least `counter`, without a sync, and returns it.
    pub fn raise_counter(&self, counter: u64) -> u64 {
        let mut written = self.written.lock();
        if counter > *written {
            *written = counter.saturating_add(self.margin);
            self.environment.database.put_value(PROMISE_BOUND, self.key, &*written);
        }
        *written
    }

    /// Completes when a bound of at least `counter` is durable.
    pub async fn sync_counter(&self, counter: u64) -> Result<(), StorageError> {
        if counter > self.durable.load(Ordering::Acquire) {
            let bound = self.raise_counter(counter);
            self.environment.database.sync().await?;
            self.durable.fetch_max(bound, Ordering::Release);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::ids::PeerId;
    use meshdrive_simenv::Simulation;

    use super::*;

    #[test]
    fn roster_bound_begins_at_the_shared_bound_of_an_older_disk_and_is_then_separate() {
        let simulation = Simulation::new(1);
        let environment = simulation.start_peer(PeerId(0));
        environment.database.put_value(PROMISE_BOUND, *b"bound", &70_u64);
        PromiseBounds::load(&environment).get_bound(ShardId(0)).raise_counter(90);
        assert_eq!(PromiseBounds::load(&environment).get_bound(ShardId::ROSTER).get_counter(), 70);
        PromiseBounds::load(&environment).get_bound(ShardId::ROSTER).raise_counter(80);
        assert_eq!(PromiseBounds::load(&environment).get_bound(ShardId::ROSTER).get_counter(), 80);
    }
}
