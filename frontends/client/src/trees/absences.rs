//! Keeps the retry of a restore from undoing a deletion or move that followed its first call.
//!
//! A path without an entry has no etag. So the first call stores a fingerprint of each path that it plans to create, and
//! of the last deletion there and at each directory above. A retry creates a path only if it finds no other deletion.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use meshdrive_core::interface::{Drive, DriveError, DriveResult, FileKind, ReadOptions};
use meshdrive_core::path::DrivePath;

use crate::trees::baseline::{hash_deletion, hash_identity};
use crate::trees::walk::build_quorum_options;
use crate::trees::{Baseline, TreeChange, TreePlan, list_tree, stream_history};

const MAX_CONCURRENT_LOOKUPS: usize = 32;

/// The fingerprints of the last deletions at each folded path.
type Deletions = HashMap<String, Vec<String>>;

impl TreePlan {
    fn iterate_creations(&self) -> impl Iterator<Item = &TreeChange> {
        self.iterate_changes().filter(|change| change.is_creation)
    }

    /// Returns the fingerprints that [`Self::refuse_unplanned_restores`] needs in the baseline of a retry.
    pub async fn read_absence_fingerprints(&self, drive: &dyn Drive, timeout: Duration) -> DriveResult<Vec<String>> {
        let deletions = self.read_deletions(drive, timeout).await?.into_values().flatten();
        let paths = self.iterate_creations().map(|change| hash_path(&change.path));
        // The plan itself moves an entry of the other kind away.
        let displaced_changes = self.iterate_changes().filter(|change| change.displacement.is_some());
        let own_deletions = displaced_changes.filter_map(|change| change.deletion_fingerprint.clone());
        Ok(deletions.chain(paths).chain(own_deletions).collect())
    }

    /// Makes each step fail that would undo a deletion, a move or a change of a directory that `baseline` lacks.
    pub async fn refuse_unplanned_restores(
        &mut self,
        drive: &dyn Drive,
        baseline: &Baseline,
        timeout: Duration,
    ) -> DriveResult<()> {
        let Baseline::Plan(known) = baseline else { return Ok(()) };
        let deletions = self.read_deletions(drive, timeout).await?;
        let has_later_deletion = |path: &DrivePath| {
            deletions.get(&path.fold()).into_iter().flatten().any(|fingerprint| !known.contains(fingerprint))
        };
        let find_changed_path = |change: &TreeChange| {
            let is_planned = known.contains(&hash_path(&change.path));
            if change.is_creation {
                let deleted_path = iterate_ancestry(&change.path).find(has_later_deletion);
                return deleted_path.or_else(|| (!is_planned).then(|| change.path.clone()));
            }
            // The restore of a directory's name and mode names no etag.
            let is_known = change.fingerprint.as_ref().is_some_and(|fingerprint| known.contains(fingerprint));
            let is_directory_restore = change.kind == FileKind::Directory && change.past.is_some();
            (is_directory_restore && !is_known && !is_planned).then(|| change.path.clone())
        };
        for step in &mut self.steps {
            let refusal = step.get_changes().iter().find_map(find_changed_path).map(|path| {
                DriveError::PathConflict(format!(
                    "/{path} was deleted, moved or changed since the first call with this idempotency key"
                ))
            });
            step.refusal = refusal.or(step.refusal.take());
        }
        Ok(())
    }

    /// Reads the last deletions at the paths that this plan creates, and at the directories above them.
    async fn read_deletions(&self, drive: &dyn Drive, timeout: Duration) -> DriveResult<Deletions> {
        let options = build_quorum_options(timeout);
        let (mut directories, mut file_parents) = (BTreeMap::new(), BTreeMap::<_, (_, BTreeSet<_>)>::new());
        for TreeChange { path, kind, .. } in self.iterate_creations() {
            let ancestry = iterate_ancestry(path).skip(usize::from(*kind == FileKind::File));
            directories.extend(ancestry.map(|directory| (directory.fold(), directory)));
            if let Some((parent, _)) = path.split_last().filter(|_| *kind == FileKind::File) {
                file_parents.entry(parent.fold()).or_insert((parent, BTreeSet::new())).1.insert(path.fold());
            }
        }
        let histories = directories.into_values().map(|path| read_last_deletion(drive, path, options));
        let listings = file_parents.into_values().map(|(parent, paths)| list_deletions(drive, parent, paths, options));
        let lookups = Vec::from_iter(histories.map(future::Either::Left).chain(listings.map(future::Either::Right)));
        let mut results = stream::iter(lookups).buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        let mut deletions = Deletions::new();
        while let Some(result) = results.next().await {
            match result {
                Ok(found) => found.into_iter().for_each(|(path, hash)| deletions.entry(path).or_default().push(hash)),
                // The path has had no version, or no directory.
                Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(deletions)
    }
}

fn hash_path(path: &DrivePath) -> String {
    hash_identity(&format!("path {}", path.fold()))
}

/// Iterates over `path` and the directories above it, except the root.
fn iterate_ancestry(path: &DrivePath) -> impl Iterator<Item = DrivePath> + use<> {
    std::iter::successors(Some(path.clone()), |path| Some(path.split_last()?.0)).filter(|path| !path.is_root())
}

/// Returns the folded `path` with the fingerprint of its last deletion, if it has one.
async fn read_last_deletion(
    drive: &dyn Drive,
    path: DrivePath,
    options: ReadOptions,
) -> DriveResult<Vec<(String, String)>> {
    let versions = stream_history(drive, path.clone(), ReadOptions { newest_first: true, ..options });
    let tombstone = versions.try_filter(|info| future::ready(info.deleted)).try_next().await?;
    Ok(Vec::from_iter(tombstone.map(|info| (path.fold(), hash_deletion(info.file_id, Some(info.version))))))
}

/// Returns each of the folded `paths` that is deleted in `directory`, with the fingerprint of that deletion.
async fn list_deletions(
    drive: &dyn Drive,
    directory: DrivePath,
    paths: BTreeSet<String>,
    options: ReadOptions,
) -> DriveResult<Vec<(String, String)>> {
    let mut items = list_tree(drive, directory, false, ReadOptions { deleted: true, ..options });
    let mut deletions = Vec::new();
    while let Some(item) = items.try_next().await? {
        if item.entry.deleted && paths.contains(&item.path.fold()) {
            deletions.push((item.path.fold(), hash_deletion(item.entry.file_id, item.entry.version)));
        }
    }
    Ok(deletions)
}
