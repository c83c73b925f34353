//! One write of a plan, and its order among the others.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{DirectoryEntry, Etag, FileKind};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use serde::Serialize;
use utoipa::ToSchema;

use crate::trees::baseline::{compute_fingerprint, hash_deletion, hash_identity};
use crate::trees::directory_moves::DirectoryMove;
use crate::trees::displacements::Displacement;

/// What a change does to its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum TreeAction {
    /// It saves the past version again.
    Restore,
    /// It deletes the entry.
    Delete,
    /// It moves a directory here, with everything in it.
    Move,
}

/// A phase runs only if the restores of all earlier ones have succeeded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    /// Frees the paths to which directories return, or from which they do.
    Clear,
    Restore,
    /// Restores the paths at or below which an entry of the other kind is.
    RestoreBlocked,
    Delete,
}

/// The steps of one stage of a phase run concurrently. A field is the depth of a directory, or of its source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    CreateDirectory(usize, Reverse<usize>),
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
    /// The path that a moved directory has before any change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<DrivePath>,
    #[serde(skip)]
    pub(super) directory_move: Option<Arc<DirectoryMove>>,
    /// The path at which a directory is created before it moves to `path`, where it would get another directory's ID.
    #[serde(skip)]
    pub(super) creation_path: Option<DrivePath>,
    /// Whether it belongs to [`Phase::Clear`].
    #[serde(skip)]
    pub(super) is_clearing: bool,
    #[serde(skip)]
    pub(super) past: Option<Box<DirectoryEntry>>,
    /// The version that the plan saw. The write is refused if there is a later one.
    #[serde(skip)]
    pub(super) base_etag: Option<Etag>,
    /// The `content_id` of the file that a restore overwrites.
    #[serde(skip)]
    pub(super) replaced_content_id: Option<String>,
    /// The `content_id` of the file that a deletion removes.
    #[serde(skip)]
    pub(super) deleted_content_id: Option<String>,
    #[serde(skip)]
    pub(super) deleted_size: u64,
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
            from: None,
            directory_move: None,
            creation_path: None,
            is_clearing: false,
            past: Some(Box::new(past)),
            base_etag: current.and_then(DirectoryEntry::get_base_etag),
            replaced_content_id: current.and_then(|current| current.content_id.clone()),
            deleted_content_id: None,
            deleted_size: 0,
            fingerprint: current.and_then(compute_fingerprint),
            deletion_fingerprint: None,
            is_creation: current.is_none(),
            displacement: None,
        }
    }

    /// The directory gets the mode of `past`.
    pub(super) fn build_move(directory_move: DirectoryMove, path: DrivePath, past: DirectoryEntry) -> Self {
        let restore = Self::build_restore(path, past, Some(&directory_move.source));
        let from = Some(directory_move.listed_path.clone());
        Self { action: TreeAction::Move, from, directory_move: Some(Arc::new(directory_move)), ..restore }
    }

    pub(super) fn build_deletion(path: DrivePath, current: DirectoryEntry) -> Self {
        Self {
            path,
            action: TreeAction::Delete,
            kind: current.kind,
            from: None,
            directory_move: None,
            creation_path: None,
            is_clearing: false,
            past: None,
            fingerprint: compute_fingerprint(&current),
            deletion_fingerprint: current.version.map(|version| hash_deletion(current.file_id, Some(version + 1))),
            base_etag: current.get_base_etag(),
            replaced_content_id: None,
            deleted_content_id: current.content_id,
            deleted_size: current.size.unwrap_or(0),
            is_creation: false,
            displacement: None,
        }
    }

    pub(super) fn compute_fingerprint(&self) -> String {
        hash_identity(&format!("{:?} {}", self.action, self.path.fold()))
    }

    pub(super) fn get_order(&self) -> (Phase, Stage) {
        let phase = match self.action {
            _ if self.is_clearing => Phase::Clear,
            TreeAction::Restore if self.displacement.is_some() => Phase::RestoreBlocked,
            TreeAction::Restore | TreeAction::Move => Phase::Restore,
            TreeAction::Delete => Phase::Delete,
        };
        let depth = self.path.iterate_names().count();
        let stage = match self.kind {
            FileKind::File => Stage::File,
            _ if matches!(phase, Phase::Clear | Phase::Delete) => Stage::RemoveDirectory(Reverse(depth)),
            _ => Stage::CreateDirectory(depth, Reverse(self.from.iter().flat_map(DrivePath::iterate_names).count())),
        };
        (phase, stage)
    }
}

/// Gives a displacement to each change at or below a path that has both a deletion and a restore.
pub(super) fn plan_displacements(changes: &mut [TreeChange]) {
    let deletions = changes.iter().filter(|change| change.action == TreeAction::Delete);
    let deletions: HashMap<_, _> = deletions.map(|change| (change.path.fold(), change)).collect();
    let restores = || changes.iter().filter_map(|change| Some((&change.path, change.past.as_deref()?)));
    let mut displacements = HashMap::new();
    for (path, _) in restores() {
        if let Some(deletion) = deletions.get(&path.fold()) {
            let (etag, blocked_files, new_etag) = (deletion.base_etag, Vec::new(), OnceLock::new());
            displacements
                .insert(path.fold(), Displacement { path: deletion.path.clone(), etag, blocked_files, new_etag });
        }
    }
    for (path, past) in restores().filter(|(_, past)| past.kind == FileKind::File) {
        if let Some(displacement) = find_key(&displacements, path).and_then(|key| displacements.get_mut(&key)) {
            displacement.blocked_files.push((path.clone(), past.clone()));
        }
    }
    let displacements = HashMap::from_iter(displacements.into_iter().map(|(key, value)| (key, Arc::new(value))));
    for change in changes {
        change.displacement = find_key(&displacements, &change.path).map(|key| displacements[&key].clone());
    }
}

/// Returns the key of `displacements` that is the folded `path` or a directory above it.
fn find_key<T>(displacements: &HashMap<String, T>, path: &DrivePath) -> Option<String> {
    let mut key = path.fold();
    while !displacements.contains_key(&key) {
        key.truncate(key.rfind('/')?);
    }
    Some(key)
}
