//! Plans the writes that undo the deletion of a tree.
//!
//! Each entry gets the version before its own deletion. No path is resolved at a past time, so it does not matter where
//! the tree was then, nor what colleagues changed while it was being deleted.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{
    Drive, DriveError, DriveResult, FileId, FileKind, MoveTracing, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::retry_write;
use crate::trees::restores::convert_version;
use crate::trees::walk::{build_quorum_options, visit_concurrently};
use crate::trees::{Baseline, TreeChange, TreeEntry, TreeMarks, TreePlan, list_tree, plan_restore, stream_history};

const MAX_CONCURRENT_HISTORIES: usize = 32;
/// Deletions by one member with shorter pauses than this belong to one deletion of a tree.
const MAX_DELETION_PAUSE_NS: i64 = 60_000_000_000;
/// The start of the deletion of a tree is searched for in the day before its end.
const MAX_DELETION_DURATION_NS: i64 = 86_400_000_000_000;

/// The last deletion of one entry.
struct Deletion {
    tombstone: VersionInfo,
    /// The version before `tombstone`.
    removed: VersionInfo,
    /// The newest version, unless that is `tombstone`.
    successor: Option<VersionInfo>,
    /// Whether `removed` is a file with the bytes of the version before it. A `.shp` gets such a version with the
    /// deletion of each other part.
    is_content_unchanged: bool,
}

impl Deletion {
    fn is_move(&self) -> bool {
        self.tombstone.moved_to.is_some()
    }

    /// Returns whether a restore has created this directory again. It copies the time, which `mkdir` does not.
    ///
    /// A moved directory gets its ID back only by another move.
    fn is_directory_restored(&self) -> bool {
        let get_identity = |info: &VersionInfo| (info.directory_id.clone(), info.modified_ns);
        self.removed.kind == FileKind::Directory
            && !self.is_move()
            && self.successor.as_ref().is_some_and(|successor| get_identity(successor) == get_identity(&self.removed))
    }
}

/// Plans the writes that undo the deletion of the file or tree at `root`, or the rest of such a plan that has failed.
pub async fn plan_undeletion(drive: &dyn Drive, root: &DrivePath, timeout: Duration) -> DriveResult<TreePlan> {
    let options = ReadOptions { deleted: true, ..build_quorum_options(timeout) };
    let build_error = || DriveError::InvalidRequest(format!("/{root} is not deleted, so its restore needs a time"));
    let newest = drive.get_info(root, options).await?;
    if root.is_root() || !newest.deleted && newest.kind == FileKind::File {
        return Err(build_error());
    }
    let deletion = find_deletion(drive, newest.path, newest.file_id, i64::MIN..i64::MAX, options).await?;
    let deletion = deletion.filter(|deletion| newest.deleted || deletion.is_directory_restored());
    let deletion = deletion.ok_or_else(build_error)?;
    if deletion.is_move() && deletion.removed.kind == FileKind::Directory {
        return plan_before_move(drive, &deletion.tombstone, &Baseline::Marks(TreeMarks::default()), options).await;
    }
    // What was deleted after a restore had begun stays deleted.
    let (start_ns, deletions) = find_deletion_run(drive, &deletion, newest.deleted, options).await?;
    let mut directory_ids = HashSet::from([deletion.removed.directory_id.clone().unwrap_or_default()]);
    let mut versions = Vec::from_iter(newest.deleted.then_some(deletion.removed));
    for Deletion { tombstone, removed, successor, .. } in deletions {
        let directory_id = removed.file_id.get_directory().to_string();
        if tombstone.saved_ns >= start_ns && tombstone.moved_to.is_none() && directory_ids.contains(&directory_id) {
            directory_ids.extend(removed.directory_id.clone());
            versions.extend(successor.is_none().then_some(removed));
        }
    }
    if versions.is_empty() {
        return Err(build_error());
    }
    versions.extend(list_removed_ancestors(drive, root, options).await?);
    Ok(plan_creations(versions))
}

/// Returns the start of the deletion of the tree that `deletion` has ended, and the deletions below it since its last
/// move. Those after `deletion` count only with `is_newest`.
async fn find_deletion_run(
    drive: &dyn Drive,
    deletion: &Deletion,
    is_newest: bool,
    options: ReadOptions,
) -> DriveResult<(i64, Vec<Deletion>)> {
    let Deletion { tombstone, removed, .. } = deletion;
    let search_period_ns = tombstone.saved_ns.saturating_sub(MAX_DELETION_DURATION_NS)..tombstone.saved_ns;
    let earliest_ns = find_last_move(drive, &tombstone.path, search_period_ns, options).await?;
    let period_ns = earliest_ns..if is_newest { i64::MAX } else { tombstone.saved_ns.saturating_add(1) };
    let deletions = list_deletions(drive, removed, period_ns, options).await?;
    Ok((find_start_time(tombstone, &deletions), deletions))
}

/// Returns the time of the first deletion that belongs to the last deletion of the file or tree at `root`, by `time_ns`
/// if that is given. A directory is deleted after its entries, so just before its own deletion it is empty.
pub async fn find_deletion_start(
    drive: &dyn Drive,
    root: &DrivePath,
    time_ns: Option<i64>,
    timeout: Duration,
) -> DriveResult<i64> {
    let options = ReadOptions { deleted: true, ..build_quorum_options(timeout) };
    let version = drive.get_info(root, ReadOptions { at: time_ns, ..options }).await?;
    let period_ns = i64::MIN..time_ns.map_or(i64::MAX, |time_ns| time_ns.saturating_add(1));
    match find_deletion(drive, version.path, version.file_id, period_ns, options).await? {
        Some(deletion) if deletion.is_move() => Ok(deletion.tombstone.saved_ns),
        Some(deletion) => Ok(find_deletion_run(drive, &deletion, false, options).await?.0),
        None => Err(DriveError::NotFound { detail: format!("/{root} has no deletion"), version: None }),
    }
}

/// Undoes the deletion of the directories above `path`, without their other entries. It precedes the restore of a file,
/// whose write would create them as new ones, with the default mode.
pub async fn restore_ancestors(drive: &dyn Drive, path: &DrivePath, timeout: Duration) -> DriveResult<()> {
    let options = ReadOptions { deleted: true, ..build_quorum_options(timeout) };
    let ancestors = match list_removed_ancestors(drive, path, options).await {
        // A directory above `path` has been moved away.
        Err(DriveError::NotFound { .. }) => return Ok(()),
        result => result?,
    };
    for step in plan_creations(ancestors).get_steps() {
        let options = WriteOptions { timeout, ..WriteOptions::default() };
        retry_write(options, |options| step.apply_to(drive, options, &|_| None)).await?;
    }
    Ok(())
}

fn plan_creations(versions: Vec<VersionInfo>) -> TreePlan {
    let build_restore = |info: VersionInfo| TreeChange::build_restore(info.path.clone(), convert_version(info), None);
    TreePlan::new(versions.into_iter().map(build_restore).collect(), Vec::new(), 0)
}

/// Plans the rest of an undeletion that began when `root` had `version` in the log `file_id`.
pub async fn plan_rest_of_undeletion(
    drive: &dyn Drive,
    root: &DrivePath,
    (file_id, version): (FileId, u64),
    baseline: &Baseline,
    timeout: Duration,
) -> DriveResult<TreePlan> {
    let options = ReadOptions { deleted: true, ..build_quorum_options(timeout) };
    // The copy of a moved directory has a new ID, so only the caller knows that it is a restore.
    match find_deletion(drive, root.clone(), file_id, i64::MIN..i64::MAX, options).await? {
        Some(deletion)
            if deletion.tombstone.version == version
                && deletion.is_move()
                && deletion.removed.kind == FileKind::Directory =>
        {
            plan_before_move(drive, &deletion.tombstone, baseline, options).await
        }
        Some(deletion) if deletion.tombstone.version > version => Err(DriveError::PathConflict(format!(
            "/{root} was deleted or moved again since the first call with this idempotency key"
        ))),
        _ => plan_undeletion(drive, root, timeout).await,
    }
}

/// Returns the last version of each deleted directory above `path`. A write below one would create it with the default
/// mode, and as a new directory whose deletion cannot be undone.
async fn list_removed_ancestors(
    drive: &dyn Drive,
    path: &DrivePath,
    options: ReadOptions,
) -> DriveResult<Vec<VersionInfo>> {
    let (mut ancestors, mut path) = (Vec::new(), path.clone());
    while let Some((parent, _)) = path.split_last().filter(|(parent, _)| !parent.is_root()) {
        let newest = drive.get_info(&parent, options).await?;
        if !newest.deleted {
            break;
        }
        let deletion = find_deletion(drive, newest.path, newest.file_id, i64::MIN..i64::MAX, options).await?;
        let is_removal = |deletion: &Deletion| !deletion.is_move() && deletion.removed.kind == FileKind::Directory;
        ancestors.extend(deletion.filter(is_removal).map(|deletion| deletion.removed));
        path = parent;
    }
    Ok(ancestors)
}

/// Plans a copy of the directory that `tombstone` has moved away, as it was then.
async fn plan_before_move(
    drive: &dyn Drive,
    tombstone: &VersionInfo,
    baseline: &Baseline,
    options: ReadOptions,
) -> DriveResult<TreePlan> {
    let (root, time_ns) = (&tombstone.path, tombstone.saved_ns.saturating_sub(1));
    match drive.get_info(root, ReadOptions { at: Some(time_ns), ..options }).await {
        Ok(past) if past.file_id == tombstone.file_id => {
            plan_restore(drive, root, time_ns, baseline, options.timeout).await
        }
        Ok(_) | Err(DriveError::NotFound { .. }) => {
            let new_path = tombstone.moved_to.clone().unwrap_or_default();
            Err(DriveError::PathConflict(format!("/{root} was not deleted, but moved to /{new_path}")))
        }
        Err(error) => Err(error),
    }
}

/// Returns the last deletion in the log `file_id` before the end of `period_ns`, unless that precedes the period.
async fn find_deletion(
    drive: &dyn Drive,
    path: DrivePath,
    file_id: FileId,
    period_ns: Range<i64>,
    options: ReadOptions,
) -> DriveResult<Option<Deletion>> {
    let file_key = Some(file_id.0);
    let options = ReadOptions { file_key, moves: MoveTracing::Link, newest_first: true, ..options };
    let (mut versions, mut successor) = (stream_history(drive, path, options), None);
    while let Some(version) = versions.try_next().await?.filter(|version| version.saved_ns >= period_ns.start) {
        if version.deleted && period_ns.contains(&version.saved_ns) {
            let Some(removed) = versions.try_next().await? else { break };
            let is_content_unchanged = versions.try_next().await?.is_some_and(|earlier| {
                let is_encrypted_again = earlier.key_version != removed.key_version && earlier.size == removed.size;
                let are_files = !earlier.deleted && [earlier.kind, removed.kind] == [FileKind::File; 2];
                are_files && (earlier.content_id == removed.content_id || is_encrypted_again)
            });
            return Ok(Some(Deletion { tombstone: version, removed, successor, is_content_unchanged }));
        }
        successor.get_or_insert(version);
    }
    Ok(None)
}

/// Returns the deletions in `period_ns` below the deleted directory `root`, that of each directory before its entries'.
async fn list_deletions(
    drive: &dyn Drive,
    root: &VersionInfo,
    period_ns: Range<i64>,
    options: ReadOptions,
) -> DriveResult<Vec<Deletion>> {
    let get_directory = |info: &VersionInfo| Some((info.path.clone(), info.directory_id.clone()?));
    let list_directory = |path, directory_id: String| {
        let period_ns = period_ns.clone();
        async move {
            let items: Vec<TreeEntry> = list_tree(drive, path, false, options).try_collect().await?;
            // The listing also has the entries of other directories that were at this path.
            let items = items.iter().filter(|item| item.entry.file_id.get_directory().to_string() == directory_id);
            let searches =
                Vec::from_iter(items.filter(|item| item.entry.saved_ns >= period_ns.start).map(|item| {
                    find_deletion(drive, item.path.clone(), item.entry.file_id, period_ns.clone(), options)
                }));
            let deletions: Vec<_> =
                stream::iter(searches).buffer_unordered(MAX_CONCURRENT_HISTORIES).try_collect().await?;
            DriveResult::Ok(Vec::from_iter(deletions.into_iter().flatten()))
        }
    };
    let visit = |(path, directory_id)| {
        let listing = list_directory(path, directory_id);
        async move {
            let deletions = match listing.await {
                Ok(deletions) => deletions,
                Err(error) => return (vec![Err(error)], Vec::new()),
            };
            let removals = deletions.iter().filter(|deletion| !deletion.is_move());
            let directories = removals.filter_map(|deletion| get_directory(&deletion.removed)).collect();
            (deletions.into_iter().map(Ok).collect(), directories)
        }
    };
    let Some(root) = get_directory(root) else { return Ok(Vec::new()) };
    visit_concurrently(root, visit, |_| true).boxed().try_collect().await
}

/// Returns the start of the run of deletions that ends with `tombstone`. It follows that member's last other change.
fn find_start_time(tombstone: &VersionInfo, deletions: &[Deletion]) -> i64 {
    let versions = deletions.iter().flat_map(|deletion| {
        [&deletion.tombstone].into_iter().chain((!deletion.is_content_unchanged).then_some(&deletion.removed))
    });
    let is_earlier =
        |version: &&VersionInfo| version.member == tombstone.member && version.saved_ns <= tombstone.saved_ns;
    let mut versions = Vec::from_iter(versions.filter(is_earlier));
    versions.sort_by_cached_key(|version| version.saved_ns);
    let mut start_ns = tombstone.saved_ns;
    for version in versions.into_iter().rev() {
        let is_deletion = version.deleted && version.moved_to.is_none();
        if !is_deletion || start_ns.saturating_sub(version.saved_ns) > MAX_DELETION_PAUSE_NS {
            break;
        }
        start_ns = version.saved_ns;
    }
    start_ns
}

/// Returns the time in `period_ns` of the last move of `path` or of a directory above it, or else the period's start.
async fn find_last_move(
    drive: &dyn Drive,
    path: &DrivePath,
    period_ns: Range<i64>,
    options: ReadOptions,
) -> DriveResult<i64> {
    let options = ReadOptions { moves: MoveTracing::Link, newest_first: true, ..options };
    let (mut last_move_ns, mut ancestor) = (period_ns.start, DrivePath::ROOT);
    for name in path.iterate_names() {
        ancestor = ancestor.join(name)?;
        let mut versions = stream_history(drive, ancestor.clone(), options);
        while let Some(version) = versions.try_next().await?.filter(|version| version.saved_ns > last_move_ns) {
            // An earlier move brought another directory.
            if version.moved_from.is_some() {
                last_move_ns = if period_ns.contains(&version.saved_ns) { version.saved_ns } else { last_move_ns };
                break;
            }
        }
    }
    Ok(last_move_ns)
}
