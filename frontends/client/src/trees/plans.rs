//! The writes that turn one tree into another, and their order.
//!
//! Nothing is deleted before every restore has succeeded, since any entry may be a renamed one whose restore fails.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use futures::stream::{self, Stream, StreamExt};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{DirectoryEntry, Etag, FileKind};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use serde::Serialize;
use utoipa::ToSchema;

use crate::trees::baseline::{Baseline, compute_fingerprint, hash_deletion, hash_identity};
use crate::trees::displacements::{Displacement, plan_displacements};
use crate::trees::file_sets::group_changes;
use crate::trees::steps::TreeStep;

/// What a change does to its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum TreeAction {
    /// It saves the past version again.
    Restore,
    /// It deletes the entry.
    Delete,
}

/// A phase runs only if the restores of all earlier ones have succeeded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    Restore,
    /// Restores the paths at or below which an entry of the other kind is.
    RestoreBlocked,
    Delete,
}

/// The steps of one stage of a phase run concurrently. A field is the depth of a directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    CreateDirectory(usize),
    File,
    RemoveDirectory(Reverse<usize>),
}

/// The paths that a plan has not restored yet.
pub(super) type UnrestoredPaths = Mutex<BTreeSet<(Phase, DrivePath)>>;

/// The ID of the directory at each folded path that a plan has listed or restored.
pub(super) type DirectoryIds = Mutex<HashMap<String, DirectoryId>>;

/// One write.
#[derive(Clone, Serialize, ToSchema)]
pub struct TreeChange {
    /// The path from the drive's root.
    pub path: DrivePath,
    /// What happens to it.
    pub action: TreeAction,
    /// What is restored or deleted.
    pub kind: FileKind,
    #[serde(skip)]
    pub(super) past: Option<Box<DirectoryEntry>>,
    /// The version that the plan saw. The write is refused if there is a later one.
    #[serde(skip)]
    pub(super) base_etag: Option<Etag>,
    /// The `content_id` of the file that a restore overwrites.
    #[serde(skip)]
    pub(super) replaced_content_id: Option<String>,
    /// The fingerprint of the entry that is replaced or deleted.
    #[serde(skip)]
    pub(super) fingerprint: Option<String>,
    /// The fingerprint of the tombstone that a deletion adds.
    #[serde(skip)]
    pub(super) deletion_fingerprint: Option<String>,
    /// Whether it restores a path that has no entry of its kind.
    #[serde(skip)]
    pub(super) is_creation: bool,
    /// The rename that frees `path`, or a path above it, for an entry of the other kind.
    #[serde(skip)]
    pub(super) displacement: Option<Arc<Displacement>>,
}

impl TreeChange {
    pub(super) fn build_restore(path: DrivePath, past: DirectoryEntry, current: Option<&DirectoryEntry>) -> Self {
        Self {
            path,
            action: TreeAction::Restore,
            kind: past.kind,
            past: Some(Box::new(past)),
            base_etag: current.and_then(|current| current.etag),
            replaced_content_id: current.and_then(|current| current.content_id.clone()),
            fingerprint: current.and_then(compute_fingerprint),
            deletion_fingerprint: None,
            is_creation: current.is_none(),
            displacement: None,
        }
    }

    pub(super) fn build_deletion(path: DrivePath, current: DirectoryEntry) -> Self {
        Self {
            path,
            action: TreeAction::Delete,
            kind: current.kind,
            past: None,
            fingerprint: compute_fingerprint(&current),
            deletion_fingerprint: current.version.map(|version| hash_deletion(current.file_id, Some(version + 1))),
            base_etag: current.etag,
            replaced_content_id: None,
            is_creation: false,
            displacement: None,
        }
    }

    fn compute_fingerprint(&self) -> String {
        hash_identity(&format!("{:?} {}", self.action, self.path.fold()))
    }

    pub(super) fn get_order(&self) -> (Phase, Stage) {
        let phase = match self.action {
            TreeAction::Restore if self.displacement.is_some() => Phase::RestoreBlocked,
            TreeAction::Restore => Phase::Restore,
            TreeAction::Delete => Phase::Delete,
        };
        let depth = self.path.iterate_names().count();
        let stage = match (self.kind, self.action) {
            (FileKind::File, _) => Stage::File,
            (FileKind::Directory, TreeAction::Restore) => Stage::CreateDirectory(depth),
            (FileKind::Directory, TreeAction::Delete) => Stage::RemoveDirectory(Reverse(depth)),
        };
        (phase, stage)
    }
}

/// The writes of a restore or deletion of a tree.
#[derive(Default)]
pub struct TreePlan {
    pub(super) steps: Vec<TreeStep>,
    /// Each restore is bound to its parent, so that it fails if that is moved away.
    pub(super) directory_ids: Arc<DirectoryIds>,
    /// The files that are already as they were.
    pub unchanged_count: u64,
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
        Self { steps, directory_ids, unchanged_count }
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
