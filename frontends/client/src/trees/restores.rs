//! Compares a tree with its past, and plans the writes that undo the difference.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use meshdrive_core::interface::{
    Consistency, DirectoryEntry, Drive, DriveError, DriveResult, FileKind, ReadOptions, VersionInfo,
};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::trees::comparison::{has_same_attributes, is_encrypted_again};
use crate::trees::file_sets::is_main_part;
use crate::trees::plans::DirectoryIds;
use crate::trees::walk::visit_concurrently;
use crate::trees::{Baseline, TreeChange, TreePlan, list_tree};

const MAX_CONCURRENT_COMPARISONS: usize = 32;

/// One path in the past tree and in the current one.
#[derive(Default)]
struct EntryPair {
    path: DrivePath,
    past: Option<DirectoryEntry>,
    /// Where the entries of `past` are listed. It differs from `path` in a copy, and is `None` if they are left out.
    past_path: Option<DrivePath>,
    current: Option<DirectoryEntry>,
    /// The ID of `current`, if that is a directory other than the root directory.
    directory_id: Option<String>,
}

enum Finding {
    Change(TreeChange),
    /// The change is needed unless this current entry has the same bytes under another `content_id`.
    PossibleChange(TreeChange, Box<DirectoryEntry>),
    /// The change is needed only together with one of another part.
    UnchangedFile(TreeChange),
}

pub(super) fn build_quorum_options(timeout: Duration) -> ReadOptions {
    ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() }
}

/// Plans the writes that make the file or tree at `root` as it was at `time_ns`. It must have existed then.
///
/// The write to an entry outside `baseline` is refused.
pub async fn plan_restore(
    drive: &dyn Drive,
    root: &DrivePath,
    time_ns: i64,
    baseline: impl Into<Baseline>,
    timeout: Duration,
) -> DriveResult<TreePlan> {
    let options = build_quorum_options(timeout);
    let past =
        drive.get_info(root, ReadOptions { at: Some(time_ns), ..options }).await.map_err(|error| match error {
            DriveError::NotFound { detail, version } => {
                DriveError::NotFound { detail: format!("at that time, {detail}"), version }
            }
            error => error,
        })?;
    let current = match drive.get_info(root, options).await {
        Err(DriveError::NotFound { .. }) => None,
        result => Some(result?),
    };
    let root = EntryPair {
        path: past.path.clone(),
        past_path: Some(past.path.clone()),
        past: Some(convert_version(past)),
        directory_id: current.as_ref().and_then(|current| current.directory_id.clone()),
        current: current.map(convert_version),
    };
    compare_trees(drive, root, Some(time_ns), &baseline.into(), options).await
}

/// Plans the deletion of the file or tree at `root`.
pub async fn plan_deletion(
    drive: &dyn Drive,
    root: &DrivePath,
    baseline: impl Into<Baseline>,
    timeout: Duration,
) -> DriveResult<TreePlan> {
    let options = build_quorum_options(timeout);
    let current = drive.get_info(root, options).await?;
    let (path, directory_id) = (current.path.clone(), current.directory_id.clone());
    let root = EntryPair { path, directory_id, current: Some(convert_version(current)), ..EntryPair::default() };
    compare_trees(drive, root, None, &baseline.into(), options).await
}

impl TreePlan {
    /// Plans the writes that give the directory `destination` the entries of the directory `source`, or else no entries.
    pub async fn for_copy(
        drive: &dyn Drive,
        source: Option<&DrivePath>,
        destination: &VersionInfo,
        baseline: impl Into<Baseline>,
        timeout: Duration,
    ) -> DriveResult<Self> {
        let current = Some(convert_version(destination.clone()));
        let root = EntryPair {
            path: destination.path.clone(),
            past: current.clone(),
            past_path: source.cloned(),
            current,
            directory_id: destination.directory_id.clone(),
        };
        compare_trees(drive, root, None, &baseline.into(), build_quorum_options(timeout)).await
    }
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
    baseline: &Baseline,
    options: ReadOptions,
) -> DriveResult<TreePlan> {
    let directory_ids = &DirectoryIds::default();
    let visit = |directory: EntryPair| async move {
        let id = directory.directory_id.as_ref().filter(|_| is_directory(directory.current.as_ref()));
        directory_ids.lock().extend(id.and_then(|id| Some((directory.path.fold(), id.parse().ok()?))));
        let (mut findings, mut directories) = (Vec::new(), Vec::new());
        match list_children(drive, &directory, time_ns, options).await {
            Ok(children) => {
                directories.extend(children.filter_map(|child| compare_entries(child, baseline, &mut findings)))
            }
            Err(error) => return (vec![Err(error)], directories),
        }
        (findings.into_iter().map(Ok).collect(), directories)
    };
    // Returns the change, and whether it is needed.
    let confirm_finding = |finding| async move {
        DriveResult::Ok(match finding {
            Finding::Change(change) => (change, true),
            Finding::PossibleChange(change, current) => {
                let Some(past) = &change.past else { return Ok((change, true)) };
                // If a version is unreadable, the restore of this file reports it.
                let is_equal = is_encrypted_again(drive, &change.path, past, &current, options).await == Ok(true);
                (change, !is_equal)
            }
            Finding::UnchangedFile(change) => (change, false),
        })
    };
    let mut root_findings = Vec::new();
    let root_directory = compare_entries(root, baseline, &mut root_findings);
    let findings = stream::iter(root_directory).flat_map(|root| visit_concurrently(root, visit, |_| true));
    let findings = stream::iter(root_findings).map(Ok).chain(findings);
    let mut results = findings.map_ok(confirm_finding).try_buffer_unordered(MAX_CONCURRENT_COMPARISONS).boxed();
    let (mut changes, mut unchanged_main_parts, mut unchanged_count) = (Vec::new(), Vec::new(), 0);
    while let Some((change, is_needed)) = results.try_next().await? {
        if is_needed {
            changes.push(change);
        } else {
            unchanged_count += 1;
            unchanged_main_parts.extend(Some(change).filter(is_main_part));
        }
    }
    let plan = TreePlan::new(changes, unchanged_main_parts, unchanged_count);
    *plan.directory_ids.lock() = std::mem::take(&mut directory_ids.lock());
    Ok(plan)
}

fn is_directory(entry: Option<&DirectoryEntry>) -> bool {
    entry.is_some_and(|entry| entry.kind == FileKind::Directory)
}

/// Adds the findings about `pair` itself. Returns it if there is a directory below it to compare.
fn compare_entries(mut pair: EntryPair, baseline: &Baseline, findings: &mut Vec<Finding>) -> Option<EntryPair> {
    pair.current.iter_mut().for_each(|current| baseline.protect_entry(current));
    match (pair.past.clone(), pair.current.clone()) {
        (Some(past), Some(current)) if past.kind == current.kind => {
            let build_change = || TreeChange::build_restore(pair.path.clone(), past.clone(), Some(&current));
            findings.extend(match past.kind {
                FileKind::Directory if (&past.name, past.mode) == (&current.name, current.mode) => None,
                FileKind::File if has_same_attributes(&past, &current) => {
                    Some(match past.content_id == current.content_id {
                        true => Finding::UnchangedFile(build_change()),
                        false => Finding::PossibleChange(build_change(), Box::new(current)),
                    })
                }
                _ => Some(Finding::Change(build_change())),
            });
        }
        (past, current) => {
            let deletion = current.map(|current| TreeChange::build_deletion(pair.path.clone(), current));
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
    let list_entries = |path: Option<DrivePath>, at| async move {
        let Some(path) = path else { return Ok(Vec::new()) };
        list_tree(drive, path, false, ReadOptions { at, ..options }).try_collect().await
    };
    let (past_items, current_items) = future::try_join(
        list_entries(parent.past_path.clone().filter(|_| is_directory(parent.past.as_ref())), time_ns),
        list_entries(is_directory(parent.current.as_ref()).then(|| parent.path.clone()), None),
    )
    .await?;
    let mut pairs = BTreeMap::new();
    for item in current_items {
        parent.directory_id.iter().try_for_each(|parent_id| item.check_parent(parent_id))?;
        let (key, directory_id) = (fold_name(&item.entry.name), item.entry.directory_id.clone());
        pairs.insert(
            key,
            EntryPair { path: item.path, directory_id, current: Some(item.entry), ..EntryPair::default() },
        );
    }
    for item in past_items {
        let pair: &mut EntryPair = pairs.entry(fold_name(&item.entry.name)).or_default();
        pair.path = parent.path.join(&item.entry.name)?;
        (pair.past_path, pair.past) = (Some(item.path), Some(item.entry));
    }
    Ok(pairs.into_values())
}
