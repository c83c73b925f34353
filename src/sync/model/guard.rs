//! Holds back a mass deletion or overwrite, or many conflict copies, until the user has answered.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use crate::sync::model::keys::Key;
use crate::sync::model::{Action, Node, Plan, Tree, Update};

/// Changes that were started this recently count together with the outstanding ones.
const WINDOW: Duration = Duration::from_secs(60);

/// This many conflict copies are a mass change too. A restore on the drive turns held overwrites into them.
const MAX_COPY_COUNT: usize = 100;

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
    /// The conflict copies that wait for an answer, and the stale edits that may become further ones.
    held_copy_keys: HashSet<Key>,
    /// The files whose changes have caused a pause. It lasts while any of them would change the drive.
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
        let (confirmed_keys, held_keys, held_copy_keys) = Default::default();
        Self { limits, confirmed_keys, held_keys, held_copy_keys, pausing_keys }
    }

    /// Removes the actions that need an answer from `plan`. `now` is the time since the Unix epoch. If the local directory
    /// `is_empty`, a single deletion needs one.
    pub fn filter_plan(&mut self, plan: &mut Plan, tree: &Tree, is_empty: bool, now: Duration) {
        let planned_keys = [&plan.deleted_keys, &plan.overwritten_keys, &plan.stale_keys, &plan.copy_keys];
        let [deleted_keys, overwritten_keys, stale_keys, copy_keys] = planned_keys.map(|keys| -> HashSet<Key> {
            keys.iter().filter(|key| !self.confirmed_keys.contains(*key)).cloned().collect()
        });
        let (outstanding_keys, conflict_keys) = ([deleted_keys, overwritten_keys], &stale_keys | &copy_keys);
        // Many stale edits alone are no mass change: an interrupted pull leaves them too.
        if !copy_keys.is_empty() && conflict_keys.len() >= MAX_COPY_COUNT {
            self.pausing_keys.extend(conflict_keys.iter().cloned());
        }
        // A plan omits the changes in unlisted directories.
        let is_unlisted =
            |key: &Key| tree.iterate_volume_ancestors(key).any(|key| tree.get_unlisted_keys().contains(key));
        self.pausing_keys.retain(|key| {
            outstanding_keys.iter().chain([&conflict_keys]).any(|keys| keys.contains(key)) || is_unlisted(key)
        });
        let planned_keys: HashSet<&Key> =
            planned_keys.into_iter().flatten().filter(|key| self.confirmed_keys.contains(*key)).collect();
        self.confirmed_keys.retain(|key| planned_keys.contains(key) || is_unlisted(key));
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
            let pushed_keys = match action {
                Action::Push(keys) => keys,
                Action::Pull(keys) => return !is_paused || !keys.iter().any(|key| stale_keys.contains(key)),
                _ => return true,
            };
            for (limit, keys) in self.limits.iter_mut().zip(&outstanding_keys) {
                // A unit counts once.
                match pushed_keys.iter().find(|key| keys.contains(*key)) {
                    Some(_) if is_paused => return false,
                    Some(key) => drop(limit.start_times.insert(key.clone(), now)),
                    None => {}
                }
            }
            !is_paused || !pushed_keys.iter().any(|key| copy_keys.contains(key))
        });
        (self.held_keys, self.held_copy_keys) =
            if is_paused { (outstanding_keys, conflict_keys) } else { Default::default() };
    }

    /// Returns whether changes wait for an answer.
    pub fn is_paused(&self) -> bool {
        !self.pausing_keys.is_empty()
    }

    /// Returns whether the held deletion or overwrite of `key` was allowed to start before the pause began.
    pub fn has_started_change(&self, key: &Key) -> bool {
        self.limits
            .iter()
            .zip(&self.held_keys)
            .any(|(limit, keys)| keys.contains(key) && limit.start_times.contains_key(key))
    }

    /// Returns the files whose changes have caused the pause.
    pub fn get_pausing_keys(&self) -> &HashSet<Key> {
        &self.pausing_keys
    }

    /// Returns the changes that count together with the next ones.
    pub fn get_recent_changes(&self) -> RecentChanges {
        self.limits.each_ref().map(|limit| limit.start_times.clone())
    }

    /// Returns the number of deletions, of overwrites and of conflict copies that wait.
    pub fn count_held_changes(&self) -> [usize; 3] {
        [&self.held_keys[0], &self.held_keys[1], &self.held_copy_keys].map(HashSet::len)
    }

    /// Lets the held changes proceed, unless one is not among `answered_keys`, the changes at the time of the answer.
    pub fn confirm_changes(&mut self, answered_keys: &HashSet<Key>) {
        if self.held_keys.iter().chain([&self.held_copy_keys]).all(|keys| keys.is_subset(answered_keys)) {
            let keys = self.take_held_keys();
            self.confirmed_keys.extend(keys.into_iter().chain(self.held_copy_keys.drain()));
        }
    }

    /// Removes the records of the held files and of their deleted directories, so that the drive's are fetched again.
    pub fn revert_changes(&mut self, tree: &mut Tree) {
        let is_deleted = |node: &Node| node.local.is_none() && node.record.is_some();
        let mut keys = self.take_held_keys();
        // The pull of a stale edit fetches the drive's state, and keeps the edit as a copy.
        self.confirmed_keys.extend(self.held_copy_keys.drain().filter(|key| tree.get_node(key).record.is_some()));
        keys.extend(tree.iterate_unsettled().filter(|(_, node)| is_deleted(node)).map(|(key, _)| key.clone()));
        keys.into_iter().for_each(|key| tree.apply_update(Update::Record(key, None)));
    }

    fn take_held_keys(&mut self) -> Vec<Key> {
        self.pausing_keys.clear();
        self.limits.iter_mut().for_each(|limit| limit.start_times.clear());
        std::mem::take(&mut self.held_keys).into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sync::model::{Kind, RemoteEntry};

    /// Returns a tree with the directories `listed` and `unlisted`, and a guard that 100 deletions in each of
    /// `directories` have paused.
    fn create_paused_guard(directories: &[&str]) -> (Tree, MassChangeGuard, Vec<Key>) {
        let (mut tree, mut guard) = (Tree::new([]), MassChangeGuard::new(HashSet::new(), RecentChanges::default()));
        let create_entry =
            |name: &str| RemoteEntry { name: name.to_owned(), kind: Kind::Directory, ..Default::default() };
        tree.apply_listing("", tree.get_sequence_number(), ["listed", "unlisted"].map(create_entry).into());
        tree.apply_listing("listed", tree.get_sequence_number(), Vec::new());
        assert_eq!(Vec::from_iter(tree.get_unlisted_keys()), ["unlisted"]);
        let keys =
            Vec::from_iter(directories.iter().flat_map(|name| (0..100).map(move |index| format!("{name}/{index}"))));
        assert!(is_paused_after(&mut guard, &tree, &keys));
        (tree, guard, keys)
    }

    fn is_paused_after(guard: &mut MassChangeGuard, tree: &Tree, deleted_keys: &[Key]) -> bool {
        let mut plan = Plan { deleted_keys: deleted_keys.to_vec(), ..Plan::default() };
        guard.filter_plan(&mut plan, tree, false, Duration::ZERO);
        guard.is_paused()
    }

    #[test]
    fn confirmation_ends_with_its_changes_although_another_directory_is_unlisted() {
        let (tree, mut guard, keys) = create_paused_guard(&["listed"]);
        guard.confirm_changes(&keys.iter().cloned().collect());
        assert!(!is_paused_after(&mut guard, &tree, &keys));
        assert!(!is_paused_after(&mut guard, &tree, &[]));
        assert!(is_paused_after(&mut guard, &tree, &keys));
    }

    #[test]
    fn pause_ends_with_its_changes_unless_their_own_directory_is_unlisted() {
        for (directory, is_paused) in [("listed", false), ("unlisted", true)] {
            let (tree, mut guard, _) = create_paused_guard(&[directory]);
            assert_eq!(is_paused_after(&mut guard, &tree, &[]), is_paused, "{directory}");
        }
    }
}
