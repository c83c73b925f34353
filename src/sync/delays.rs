//! When each key may have its next action: after its changes have ended, and after a failure's backoff.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tokio::time::Instant;

use super::local_entries::compute_age;
use crate::sync::model::keys::Key;
use crate::sync::model::names::{list_unit_keys, parse_shapefile_part};
use crate::sync::model::{Kind, Node, Tree};

/// A file that a program has closed may be renamed next, or opened again.
const FILE_DELAY: Duration = Duration::from_millis(10);
/// The wait for the next step of a change that has several: a rename, a save by rename, or a copy of a shapefile.
pub const STEP_DELAY: Duration = Duration::from_secs(1);

/// The last attempt of an action.
pub struct Failure {
    pub keys: Vec<Key>,
    pub error: anyhow::Error,
    attempt_count: u32,
    /// The nodes of `keys` after the attempt, and the number of consecutive attempts that have left them so.
    outcome: (Vec<Node>, u32),
    /// `None` if there will be no further attempt.
    retry_time: Option<Instant>,
}

/// How often and how soon an action is repeated.
pub struct RetryPolicy {
    pub max_attempt_count: u32,
    pub first_delay: Duration,
    pub max_delay: Duration,
}

#[derive(Default)]
pub struct Delays {
    ready_times: HashMap<Key, Instant>,
    /// By the first key of the action.
    pub failures: BTreeMap<Key, Failure>,
}

impl Delays {
    pub fn delay_key(&mut self, key: Key, delay: Duration) {
        if !delay.is_zero() {
            self.ready_times.insert(key, Instant::now() + delay);
        }
    }

    /// Delays `key`, whose local entry has changed.
    pub fn record_local_change(&mut self, tree: &Tree, key: Key) {
        let node = tree.get_node(&key);
        self.ready_times.remove(&key);
        match &node.local {
            _ if !node.has_local_change() => {}
            None => self.delay_key(key, STEP_DELAY),
            Some(local) if local.kind == Kind::Directory => {}
            Some(local) => {
                let has_next_step = local.stamp.size == 0 || parse_shapefile_part(&key).is_some();
                let delay = if has_next_step { STEP_DELAY } else { FILE_DELAY };
                self.delay_key(key, delay.saturating_sub(compute_age(local.stamp.changed_ns)));
            }
        }
    }

    /// Returns how many of the last failures of `keys` have left their nodes as they are in `tree`.
    pub fn count_repetitions(&self, tree: &Tree, keys: &[Key]) -> u32 {
        let outcome = self.failures.get(&keys[0]).map(|failure| &failure.outcome);
        outcome
            .filter(|(nodes, _)| nodes.iter().eq(keys.iter().map(|key| tree.get_node(key))))
            .map_or(0, |(_, count)| *count)
    }

    pub fn record_failure(&mut self, tree: &Tree, keys: &[Key], error: anyhow::Error, policy: RetryPolicy) {
        let nodes = keys.iter().map(|key| tree.get_node(key).clone()).collect();
        let outcome = (nodes, self.count_repetitions(tree, keys).saturating_add(1));
        let previous = self.failures.remove(&keys[0]);
        let attempt_count = previous.map_or(0, |previous| previous.attempt_count).saturating_add(1);
        let delay = policy.first_delay.saturating_mul(2_u32.saturating_pow(attempt_count - 1)).min(policy.max_delay);
        let retry_time = (attempt_count < policy.max_attempt_count).then(|| Instant::now() + delay);
        self.failures
            .insert(keys[0].clone(), Failure { keys: keys.to_vec(), error, attempt_count, outcome, retry_time });
    }

    /// Ends the backoff of the unit of `key` if `has_ended` says that the cause of its failure may have.
    pub fn reset_backoff(&mut self, key: &str, has_ended: impl Fn(&anyhow::Error) -> bool) {
        if !self.failures.is_empty()
            && let Some(failure) = self.failures.get_mut(&list_unit_keys(key)[0])
            && has_ended(&failure.error)
        {
            (failure.attempt_count, failure.retry_time) = (0, Some(Instant::now()));
        }
    }

    pub fn is_changing(&self, key: &str) -> bool {
        self.ready_times.contains_key(key)
    }

    pub fn is_delayed(&self, key: &str, now: Instant) -> bool {
        self.is_changing(key)
            || self.failures.get(key).is_some_and(|failure| failure.retry_time.is_none_or(|time| time > now))
    }

    /// Removes the delays that have ended at `now`, and the failures that no longer matter.
    pub fn remove_ended(&mut self, tree: &Tree, now: Instant) {
        self.ready_times.retain(|key, time| *time > now && !tree.get_node(key).is_stable());
        self.failures.retain(|_, failure| failure.keys.iter().any(|key| !tree.get_node(key).is_stable()));
    }

    /// Returns the first time after `now` at which a delay ends.
    pub fn find_next_time(&self, now: Instant) -> Option<Instant> {
        let retry_times = self.failures.values().filter_map(|failure| failure.retry_time);
        retry_times.chain(self.ready_times.values().copied()).filter(|time| *time > now).min()
    }
}
