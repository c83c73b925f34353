//! Compares a tree with its past, and plans the writes that undo the difference.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use meshdrive_core::interface::{
    Consistency, DirectoryEntry, Drive, DriveError, DriveResult, FileKind, MoveTracing, ReadOptions, VersionInfo,
};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::trees::comparison::{has_same_attributes, is_encrypted_again};
use crate::trees::walk::visit_concurrently;
use crate::trees::{ChangeFilter, StartTime, TreeChange, TreePlan, list_changes, list_tree, stream_history};

const MAX_CONCURRENT_COMPARISONS: usize = 32;
/// Deletions by one member with shorter pauses than this belong to one deletion of a tree.
const MAX_DELETION_PAUSE_NS: i64 = 60_000_000_000;
/// The start of the deletion of a tree is searched for in the day before its end.
const MAX_DELETION_DURATION_NS: i64 = 86_400_000_000_000;

/// One path in the past tree and in the current one.
#[derive(Default)]
struct EntryPair {
    path: DrivePath,
    past: Option<DirectoryEntry>,
    current: Option<DirectoryEntry>,
    /// Whether a directory above `current` has to give way to a past file.
    is_blocking: bool,
}

enum Finding {
    Change(TreeChange),
    /// The change is needed unless this current entry has the same bytes under another `content_id`.
    PossibleChange(TreeChange, Box<DirectoryEntry>),
    UnchangedFile,
}

fn build_quorum_options(timeout: Duration) -> ReadOptions {
    ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() }
}

/// Plans the writes that make the file or tree at `root` as it was at `time_ns`. It must have existed then.
pub async fn plan_restore(
    drive: &dyn Drive,
    root: &DrivePath,
    time_ns: i64,
    timeout: Duration,
) -> DriveResult<TreePlan> {
    let (start_time, options) = (StartTime::read_clock(), build_quorum_options(timeout));
    let past =
        drive.get_info(root, ReadOptions { at: Some(time_ns), ..options }).await.map_err(|error| match error {
            DriveError::NotFound { detail, version } => {
                DriveError::NotFound { detail: format!("at that time, {detail}"), version }
            }
            error => error,
        })?;
    let current = match drive.get_info(root, options).await {
        Err(DriveError::NotFound { .. }) => None,
        result => Some(convert_version(result?)),
    };
    let root = EntryPair { path: past.path.clone(), past: Some(convert_version(past)), current, is_blocking: false };
    compare_trees(drive, root, Some(time_ns), start_time, options).await
}

/// Plans the deletion of the file or tree at `root`.
pub async fn plan_deletion(drive: &dyn Drive, root: &DrivePath, timeout: Duration) -> DriveResult<TreePlan> {
    let (start_time, options) = (StartTime::read_clock(), build_quorum_options(timeout));
    let current = drive.get_info(root, options).await?;
    let root =
        EntryPair { path: current.path.clone(), current: Some(convert_version(current)), ..EntryPair::default() };
    compare_trees(drive, root, None, start_time, options).await
}

/// Returns the last time at which the deleted file or tree at `root` was whole.
pub async fn find_time_before_deletion(drive: &dyn Drive, root: &DrivePath, timeout: Duration) -> DriveResult<i64> {
    let options = ReadOptions { deleted: true, ..build_quorum_options(timeout) };
    let tombstone = drive.get_info(root, options).await?;
    if !tombstone.deleted {
        return Err(DriveError::InvalidRequest(format!("/{root} is not deleted, so its restore needs a time")));
    }
    let mut start_ns = tombstone.saved_ns;
    let earliest_ns = find_last_move(drive, root, start_ns.saturating_sub(MAX_DELETION_DURATION_NS)..start_ns, options);
    let filter = ChangeFilter { member: None, since_ns: Some(earliest_ns.await?) };
    for change in list_changes(drive, root, &filter, usize::MAX, options).await? {
        let is_deletion = change.deleted && change.moved_to.is_none() && change.member == tombstone.member;
        if !is_deletion || start_ns.saturating_sub(change.saved_ns) > MAX_DELETION_PAUSE_NS {
            break;
        }
        start_ns = start_ns.min(change.saved_ns);
    }
    let time_ns = start_ns.saturating_sub(1);
    match drive.get_info(root, ReadOptions { at: Some(time_ns), ..options }).await {
        Ok(past) if past.file_id == tombstone.file_id => Ok(time_ns),
        Ok(_) | Err(DriveError::NotFound { .. }) => Err(DriveError::PathConflict(format!(
            "a directory above /{root} was moved after the deletion; move it back, and restore the earlier path"
        ))),
        Err(error) => Err(error),
    }
}

/// Returns the time in `period_ns` of the last move to `path` or to a directory above it, or else the period's start.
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
            if version.moved_from.is_some() && period_ns.contains(&version.saved_ns) {
                last_move_ns = version.saved_ns;
            }
        }
    }
    Ok(last_move_ns)
}

pub(super) fn convert_version(info: VersionInfo) -> DirectoryEntry {
    let VersionInfo { kind, file_id, content_id, saved_ns, modified_ns, mode, symlink, .. } = info;
    let name = info.path.iterate_names().next_back().unwrap_or_default().to_owned();
    let (size, version, etag) = (Some(info.size), Some(info.version), Some(info.etag));
    let entry = DirectoryEntry { name, kind, size, version, etag, file_id, content_id, ..DirectoryEntry::default() };
    DirectoryEntry { saved_ns, modified_ns, mode, symlink, ..entry }
}

/// Fails if any listing does, because the entries that it lacks would be deleted.
async fn compare_trees(
    drive: &dyn Drive,
    root: EntryPair,
    time_ns: Option<i64>,
    start_time: StartTime,
    options: ReadOptions,
) -> DriveResult<TreePlan> {
    let visit = |directory: EntryPair| async move {
        let (mut findings, mut directories) = (Vec::new(), Vec::new());
        match list_children(drive, &directory, time_ns, options).await {
            Ok(children) => directories.extend(children.filter_map(|mut child| {
                // Without an etag, a write to this file is refused.
                if let Some(current) = child.current.as_mut().filter(|current| start_time.precedes_save(current)) {
                    current.etag = None;
                }
                compare_entries(child, &mut findings)
            })),
            Err(error) => return (vec![Err(error)], directories),
        }
        (findings.into_iter().map(Ok).collect(), directories)
    };
    let confirm_finding = |finding| async move {
        match finding {
            Finding::Change(change) => DriveResult::Ok(Some(change)),
            Finding::PossibleChange(change, current) => {
                let Some(past) = &change.past else { return Ok(Some(change)) };
                // If a version is unreadable, the restore of this file reports it.
                let is_equal = is_encrypted_again(drive, &change.path, past, &current, options).await == Ok(true);
                Ok((!is_equal).then_some(change))
            }
            Finding::UnchangedFile => Ok(None),
        }
    };
    let mut root_findings = Vec::new();
    let root_directory = compare_entries(root, &mut root_findings);
    let findings = stream::iter(root_directory).flat_map(|root| visit_concurrently(root, visit, |_| true));
    let findings = stream::iter(root_findings).map(Ok).chain(findings);
    let mut results = findings.map_ok(confirm_finding).try_buffer_unordered(MAX_CONCURRENT_COMPARISONS).boxed();
    let (mut changes, mut unchanged_count) = (Vec::new(), 0);
    while let Some(change) = results.try_next().await? {
        unchanged_count += u64::from(change.is_none());
        changes.extend(change);
    }
    Ok(TreePlan::new(changes, unchanged_count))
}

fn is_directory(entry: Option<&DirectoryEntry>) -> bool {
    entry.is_some_and(|entry| entry.kind == FileKind::Directory)
}

/// Adds the findings about `pair` itself. Returns it if there is a directory below it to compare.
fn compare_entries(mut pair: EntryPair, findings: &mut Vec<Finding>) -> Option<EntryPair> {
    match (pair.past.clone(), pair.current.clone()) {
        (Some(past), Some(current)) if past.kind == current.kind => {
            let build_change = || TreeChange::build_restore(pair.path.clone(), past.clone(), current.etag.clone());
            findings.extend(match past.kind {
                FileKind::Directory if (&past.name, past.mode) == (&current.name, current.mode) => None,
                FileKind::File if has_same_attributes(&past, &current) => {
                    Some(match past.content_id == current.content_id {
                        true => Finding::UnchangedFile,
                        false => Finding::PossibleChange(build_change(), Box::new(current)),
                    })
                }
                _ => Some(Finding::Change(build_change())),
            });
        }
        (past, current) => {
            pair.is_blocking |= past.is_some();
            let deletion =
                current.map(|current| TreeChange::build_deletion(pair.path.clone(), current, pair.is_blocking));
            let restore = past.map(|past| TreeChange::build_restore(pair.path.clone(), past, None));
            findings.extend(deletion.into_iter().chain(restore).map(Finding::Change));
        }
    }
    (is_directory(pair.past.as_ref()) || is_directory(pair.current.as_ref())).then_some(pair)
}

async fn list_children(
    drive: &dyn Drive,
    parent: &EntryPair,
    time_ns: Option<i64>,
    options: ReadOptions,
) -> DriveResult<impl Iterator<Item = EntryPair> + use<>> {
    let list_entries = |is_directory: bool, at| async move {
        let entries = list_tree(drive, parent.path.clone(), false, ReadOptions { at, ..options });
        if is_directory { entries.try_collect().await } else { Ok(Vec::new()) }
    };
    let (past_items, current_items) = future::try_join(
        list_entries(is_directory(parent.past.as_ref()), time_ns),
        list_entries(is_directory(parent.current.as_ref()), None),
    )
    .await?;
    let mut pairs = BTreeMap::new();
    for item in current_items {
        let key = fold_name(&item.entry.name);
        pairs.insert(
            key,
            EntryPair { path: item.path, past: None, current: Some(item.entry), is_blocking: parent.is_blocking },
        );
    }
    for item in past_items {
        let pair: &mut EntryPair = pairs.entry(fold_name(&item.entry.name)).or_default();
        (pair.path, pair.past) = (item.path, Some(item.entry));
    }
    Ok(pairs.into_values())
}
