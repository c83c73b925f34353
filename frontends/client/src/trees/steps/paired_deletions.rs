//! Pairs restores with deletions. If a quota refuses a restore, it is saved in one file set with its deletion.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use meshdrive_core::interface::{FileKind, MAX_FILE_SET_PARTS, VersionInfo};

use super::TreeStep;
use crate::trees::TreeChange;
use crate::trees::planned_changes::Phase;

/// The changes of a step that deletes files.
pub(super) struct PairedDeletion {
    pub changes: Vec<TreeChange>,
    /// Set once the restore has committed `changes`.
    pub versions: OnceLock<Vec<VersionInfo>>,
}

impl TreeStep {
    fn is_pairable(&self, phase: Phase) -> bool {
        self.order.0 == phase
            && self.refusal.is_none()
            && self.changes.len() <= MAX_FILE_SET_PARTS / 2
            && self.changes.iter().all(|change| change.kind == FileKind::File && change.displacement.is_none())
    }

    fn iterate_restored_contents(&self) -> impl Iterator<Item = &String> {
        self.changes.iter().filter_map(|change| change.past.as_ref()?.content_id.as_ref())
    }

    fn iterate_deleted_contents(&self) -> impl Iterator<Item = &String> {
        self.changes.iter().filter_map(|change| change.deleted_content_id.as_ref())
    }

    /// Returns the top directory of the first path. A file set cannot span volumes.
    fn get_top_directory(&self) -> Option<String> {
        Some(self.changes[0].path.fold().split_once('/')?.0.to_owned())
    }
}

/// Pairs each deletion with the restore of its content. With `may_discard_content`, a deletion whose content no step
/// restores is paired by size.
pub(in crate::trees) fn pair_deletions(steps: &mut [TreeStep], may_discard_content: bool) {
    let is_creation = |step: &TreeStep| step.changes.iter().any(|change| change.is_creation);
    let restored_contents: HashSet<_> = steps.iter().flat_map(TreeStep::iterate_restored_contents).collect();
    let restores =
        || steps.iter().enumerate().filter(|(_, step)| step.is_pairable(Phase::Restore) && is_creation(step));
    let mut restores_by_content = HashMap::<_, Vec<usize>>::new();
    for (index, step) in restores() {
        restores_by_content.entry(BTreeSet::from_iter(step.iterate_restored_contents())).or_default().push(index);
    }
    // The index of the deletion of each restore, and the sizes and indexes of the remaining restores and deletions.
    let (mut pairs, mut remaining) = (HashMap::new(), BTreeMap::<_, [Vec<(Reverse<u64>, usize)>; 2]>::new());
    for (index, step) in steps.iter().enumerate().filter(|(_, step)| step.is_pairable(Phase::Delete)) {
        let contents = BTreeSet::from_iter(step.iterate_deleted_contents());
        if contents.is_empty() {
            continue;
        }
        if let Some(restore_index) = restores_by_content.get_mut(&contents).and_then(Vec::pop) {
            pairs.insert(restore_index, index);
        } else if may_discard_content && !contents.iter().any(|id| restored_contents.contains(id)) {
            let size = step.changes.iter().map(|change| change.deleted_size).sum();
            remaining.entry(step.get_top_directory()).or_default()[1].push((Reverse(size), index));
        }
    }
    for (index, step) in restores().filter(|(index, _)| !pairs.contains_key(index)) {
        let size = step.changes.iter().filter_map(|change| change.past.as_ref()?.size).sum();
        remaining.entry(step.get_top_directory()).or_default()[0].push((Reverse(size), index));
    }
    for mut lists in remaining.into_values() {
        lists.iter_mut().for_each(|list| list.sort_unstable());
        pairs.extend(lists[0].iter().zip(&lists[1]).map(|(restore, deletion)| (restore.1, deletion.1)));
    }
    steps.iter_mut().for_each(|step| step.paired_deletion = None);
    for (restore_index, deletion_index) in pairs {
        let changes = steps[deletion_index].changes.clone();
        let deletion = Some(Arc::new(PairedDeletion { changes, versions: OnceLock::new() }));
        steps[restore_index].paired_deletion.clone_from(&deletion);
        steps[deletion_index].paired_deletion = deletion;
    }
}
