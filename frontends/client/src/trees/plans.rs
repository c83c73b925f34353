//! The writes that turn one tree into another, and their order.
//!
//! Nothing is deleted before every restore has succeeded, since any entry may be a renamed one whose restore fails.
//! Only a restore that a quota refuses takes a deletion into its own commit.

use std::sync::Arc;

use futures::stream::{self, Stream, StreamExt};
use meshdrive_core::path::DrivePath;
use serde::Serialize;
use utoipa::ToSchema;

use crate::trees::baseline::Baseline;
use crate::trees::file_sets::group_changes;
use crate::trees::planned_changes::{DirectoryIds, TreeAction, TreeChange, UnrestoredPaths, plan_displacements};
use crate::trees::steps::{TreeStep, pair_deletions};

/// An entry that a restore does not make as it was.
#[derive(Clone, Serialize, ToSchema)]
pub struct KeptEntry {
    /// Its path after the restore.
    pub path: DrivePath,
    /// The cause, such as a colleague's later save.
    pub reason: String,
}

/// The writes of a restore or deletion of a tree.
#[derive(Default)]
pub struct TreePlan {
    pub(super) steps: Vec<TreeStep>,
    /// Each restore is bound to its parent, so that it fails if that is moved away.
    pub(super) directory_ids: Arc<DirectoryIds>,
    unrestored_paths: Arc<UnrestoredPaths>,
    /// The files that are already as they were.
    pub unchanged_count: u64,
    /// The volumes that this peer cannot read, and then, sorted by path, what a restore of one member's changes leaves.
    pub kept_entries: Vec<KeptEntry>,
}

impl TreePlan {
    /// `unchanged_main_parts` has a restore for each `.shp` that is as it was. It is saved only with another part.
    pub(super) fn new(
        mut changes: Vec<TreeChange>,
        unchanged_main_parts: Vec<TreeChange>,
        mut unchanged_count: u64,
    ) -> Self {
        changes.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        plan_displacements(&mut changes);
        let (change_count, unrestored_paths, directory_ids) = (changes.len(), Arc::default(), Arc::default());
        let groups = group_changes(changes, unchanged_main_parts);
        unchanged_count -= (groups.iter().map(Vec::len).sum::<usize>() - change_count) as u64;
        let mut steps =
            Vec::from_iter(groups.into_iter().map(|changes| TreeStep::new(changes, &unrestored_paths, &directory_ids)));
        steps.sort_by_cached_key(|step| step.order);
        pair_deletions(&mut steps, false);
        Self { steps, directory_ids, unrestored_paths, unchanged_count, kept_entries: Vec::new() }
    }

    /// Adds `changes` before all others.
    pub(super) fn with_clearings(mut self, changes: Vec<TreeChange>) -> Self {
        for change in changes {
            let changes = vec![TreeChange { is_clearing: true, ..change }];
            self.steps.push(TreeStep::new(changes, &self.unrestored_paths, &self.directory_ids));
        }
        self.steps.sort_by_cached_key(|step| step.order);
        self
    }

    /// Returns the steps in their order.
    pub fn get_steps(&self) -> &[TreeStep] {
        &self.steps
    }

    /// Returns a fingerprint of each change, and of each entry that it replaces or deletes, for a [`Baseline::Plan`].
    pub fn list_fingerprints(&self) -> Vec<String> {
        let entries = self.iterate_changes().filter_map(|change| change.fingerprint.clone());
        entries.chain(self.iterate_changes().map(TreeChange::compute_fingerprint)).collect()
    }

    /// Counts the changes with `action`. With `baseline`, those are only the ones that it has planned too.
    pub fn count_changes(&self, action: TreeAction, baseline: Option<&Baseline>) -> u64 {
        let is_planned = |change: &TreeChange| match baseline {
            Some(Baseline::Plan(known)) => known.contains(&change.compute_fingerprint()),
            _ => true,
        };
        self.iterate_changes().filter(|change| change.action == action && is_planned(change)).count() as u64
    }

    pub(super) fn iterate_changes(&self) -> impl Iterator<Item = &TreeChange> {
        self.steps.iter().flat_map(TreeStep::get_changes)
    }

    /// Calls `apply` for each step, `job_count` at once, and streams the results. A failure does not stop the others.
    pub fn run_steps<'a, Apply: Future + 'a>(
        &'a self,
        job_count: usize,
        apply: impl Fn(&'a TreeStep) -> Apply + Copy + 'a,
    ) -> impl Stream<Item = Apply::Output> + 'a {
        stream::iter(self.steps.chunk_by(|left, right| left.order == right.order))
            .flat_map(move |steps| stream::iter(steps).map(apply).buffer_unordered(job_count))
    }
}
