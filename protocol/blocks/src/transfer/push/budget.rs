//! Limits the pushes of all writers together.
//!
//! Every well-connected site receives every push, so a server can tell the whole drive's rate from its own share. While
//! that share is over the budget, the server starts no push. Readers then fetch the content on demand.

use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::token_bucket::TokenBucket;

/// The bytes that a site receives in pushes: a quarter of a gigabit link, or 8 times the volume of 50 saves a second.
const SITE_BYTES_PER_SECOND: f64 = 32e6;
/// The same limit in messages, each of which costs a server about as much CPU as a record does.
const SITE_PUSHES_PER_SECOND: f64 = 300.0;
/// The debt that stops no push, as time at the sustained rate.
const TOLERATED_DEBT: Duration = Duration::from_secs(1);

/// A token bucket that is charged for each received push, also beyond its capacity.
#[derive(Default)]
pub struct PushBudget(TokenBucket);

impl PushBudget {
    /// Charges `push_count` pushes of `length` bytes in all to one of a site's `server_count` servers.
    pub fn record_push(&mut self, length: usize, push_count: f64, server_count: usize, now: MonotonicTime) {
        let seconds =
            (length as f64 / SITE_BYTES_PER_SECOND).max(push_count / SITE_PUSHES_PER_SECOND) * server_count as f64;
        self.0.charge_cost(Duration::from_secs_f64(seconds), TOLERATED_DEBT * 3, now);
    }

    pub fn is_exhausted(&self, now: MonotonicTime) -> bool {
        self.0.get_debt(now) > TOLERATED_DEBT
    }
}
