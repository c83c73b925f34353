//! Holds back a mass deletion or overwrite until the user has answered.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use crate::sync::model::keys::Key;
use crate::sync::model::{Action, Node, Plan, Tree, Update};

/// Changes that were started this recently count together with the outstanding ones.
const WINDOW: Duration = Duration::from_secs(60);

/// When the deletion, and when the overwrite, of each file was started within the last minute.
pub type RecentChanges = [HashMap<Key, Duration>; 2];

struct Limit {
    /// This many files are a mass change if they are more than half of all.
    min_count: usize,
    /// This many files always are.
    max_count: usize,
    start_times: HashMap<Key, Duration>,
}

/// Counts the files that a directory deletes and overwrites on the drive.
pub struct MassChangeGuard {
    /// For deletions, and for overwrites.
    limits: [Limit; 2],
    confirmed_keys: HashSet<Key>,
    /// The deletions and the overwrites that wait for an answer.
    held_keys: [HashSet<Key>; 2],
    /// The files whose changes have caused a pause. It lasts while any of them would be deleted or overwritten.
    pausing_keys: HashSet<Key>,
}

impl MassChangeGuard {
    /// Continues the pause of an earlier process, which had `pausing_keys` from [`Self::get_pausing_keys`], and
    /// `recent_changes` from [`Self::get_recent_changes`].
    pub fn new(pausing_keys: HashSet<Key>, recent_changes: RecentChanges) -> Self {
        let [deletions, overwrites] = recent_changes;
        let limits = [(10, 100, deletions), (20, 1000, overwrites)].map(|(min_count, max_count, start_times)| Limit {
            min_count,
            max_count,
            start_times,
        });
        Self { limits, confirmed_keys: HashSet::new(), held_keys: Default::default(), pausing_keys }
    }

    /// Removes the actions that need an answer from `plan`. `now` is the time since the Unix epoch. If the local directory
    /// `is_empty`, a single deletion needs one.
    pub fn filter_plan(&mut self, plan: &mut Plan, tree: &Tree, is_empty: bool, now: Duration) {
        let outstanding_keys = [&plan.deleted_keys, &plan.overwritten_keys].map(|keys| -> HashSet<Key> {
            keys.iter().filter(|key| !self.confirmed_keys.contains(*key)).cloned().collect()
        });
        // A plan omits the changes in unlisted directories.
        if tree.get_unlisted_keys().is_empty() {
            self.pausing_keys.retain(|key| outstanding_keys.iter().any(|keys| keys.contains(key)));
            let keys = plan.deleted_keys.iter().chain(&plan.overwritten_keys);
            self.confirmed_keys = keys.filter(|key| self.confirmed_keys.contains(*key)).cloned().collect();
        }
        self.limits.iter_mut().for_each(|limit| limit.start_times.retain(|_, time| time.abs_diff(now) < WINDOW));
        let count_finished = |index: usize| {
            self.limits[index].start_times.keys().filter(|key| !outstanding_keys[index].contains(*key)).count()
        };
        if is_empty {
            self.pausing_keys.extend(outstanding_keys[0].iter().cloned());
        }
        let earlier_file_count = tree.get_recorded_file_count() + count_finished(0);
        for (index, (limit, keys)) in self.limits.iter().zip(&outstanding_keys).enumerate() {
            let count = keys.len() + count_finished(index);
            if count >= limit.max_count || count >= limit.min_count && 2 * count > earlier_file_count {
                self.pausing_keys.extend(keys.iter().cloned());
            }
        }
        let is_paused = self.is_paused();
        plan.actions.retain(|action| {
            let Action::Push(pushed_keys) = action else { return true };
            for (limit, keys) in self.limits.iter_mut().zip(&outstanding_keys) {
                // A unit counts once.
                match pushed_keys.iter().find(|key| keys.contains(*key)) {
                    Some(_) if is_paused => return false,
                    Some(key) => drop(limit.start_times.insert(key.clone(), now)),
                    None => {}
                }
            }
            true
        });
        self.held_keys = if is_paused { outstanding_keys } else { Default::default() };
    }

    /// Returns whether changes wait for an answer.
    pub fn is_paused(&self) -> bool {
        !self.pausing_keys.is_empty()
    }

    /// Returns the files whose changes have caused the pause.
    pub fn get_pausing_keys(&self) -> &HashSet<Key> {
        &self.pausing_keys
    }

    /// Returns the changes that count together with the next ones.
    pub fn get_recent_changes(&self) -> RecentChanges {
        self.limits.each_ref().map(|limit| limit.start_times.clone())
    }

    /// Returns the number of deletions and of overwrites that wait.
    pub fn count_held_changes(&self) -> [usize; 2] {
        self.held_keys.each_ref().map(HashSet::len)
    }

    /// Lets the held changes proceed, unless one is not among `answered_keys`, the changes at the time of the answer.
    pub fn confirm_changes(&mut self, answered_keys: &HashSet<Key>) {
        if self.held_keys.iter().all(|keys| keys.is_subset(answered_keys)) {
            let keys = self.take_held_keys();
            self.confirmed_keys.extend(keys);
        }
    }

    /// Removes the records of the held files and of their deleted directories, so that the drive's are fetched again.
    pub fn revert_changes(&mut self, tree: &mut Tree) {
        let is_deleted = |node: &Node| node.local.is_none() && node.record.is_some();
        let mut keys = self.take_held_keys();
        keys.extend(tree.iterate_unsettled().filter(|(_, node)| is_deleted(node)).map(|(key, _)| key.clone()));
        keys.into_iter().for_each(|key| tree.apply_update(Update::Record(key, None)));
    }

    fn take_held_keys(&mut self) -> Vec<Key> {
        self.pausing_keys.clear();
        self.limits.iter_mut().for_each(|limit| limit.start_times.clear());
        std::mem::take(&mut self.held_keys).into_iter().flatten().collect()
    }
}
