//! Compares a tree with its past, and plans the writes that undo the difference.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use meshdrive_core::interface::{DirectoryEntry, Drive, DriveError, DriveResult, FileKind, ReadOptions, VersionInfo};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::shapefile::{MAIN_PART, PART_COUNT, PartName, RECORD_PART_COUNT};
use crate::trees::comparison::{has_same_attributes, has_same_directory_attributes, is_encrypted_again};
use crate::trees::file_sets::is_main_part;
use crate::trees::planned_changes::DirectoryIds;
use crate::trees::walk::{build_quorum_options, visit_concurrently};
use crate::trees::{Baseline, TreeChange, TreePlan, check_deletable, is_volume_root, list_tree};

const MAX_CONCURRENT_COMPARISONS: usize = 32;

/// One path in the past tree and in the current one.
#[derive(Default)]
struct EntryPair {
    path: DrivePath,
    past: Option<DirectoryEntry>,
    /// Where the entries of `past` are listed. It differs from `path` in a copy, and is `None` if they are left out.
    past_path: Option<DrivePath>,
    current: Option<DirectoryEntry>,
    /// The ID of `past`, if that is a directory other than the root directory.
    past_directory_id: Option<String>,
    /// The ID of `current`, if that is a directory other than the root directory.
    directory_id: Option<String>,
}

enum Finding {
    Change(TreeChange),
    /// The change is needed unless this current entry has the same bytes under another `content_id`.
    PossibleChange(TreeChange, Box<DirectoryEntry>),
    /// This current entry is saved again only together with another part.
    UnchangedFile(DrivePath, Box<DirectoryEntry>),
}

/// Plans the writes that make the file or tree at `root` as it was at `time_ns`. It must have existed then. A part of a
/// shapefile stands for all its parts.
///
/// The write to an entry outside `baseline` is refused.
pub async fn plan_restore(
    drive: &dyn Drive,
    root: &DrivePath,
    time_ns: i64,
    baseline: &Baseline,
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
    let name = PartName::parse(root).filter(|name| name.index < RECORD_PART_COUNT && past.kind == FileKind::File);
    let mut roots = vec![EntryPair::from_versions(Some(past), find_entry(drive, root, options).await?)];
    if let Some(name) = name
        && find_entry(drive, &name.create_path(MAIN_PART), ReadOptions { at: Some(time_ns), ..options })
            .await?
            .is_some()
    {
        let read_part = async |path: DrivePath| {
            let find_file = async |at| {
                let info = find_entry(drive, &path, ReadOptions { at, ..options }).await?;
                DriveResult::Ok(info.filter(|info| info.kind == FileKind::File))
            };
            let (past, current) = future::try_join(find_file(Some(time_ns)), find_file(None)).await?;
            DriveResult::Ok(EntryPair::from_versions(past, current))
        };
        let other_paths = (0..PART_COUNT).filter(|&index| index != name.index).map(|index| name.create_path(index));
        roots.extend(future::try_join_all(other_paths.map(read_part)).await?);
    }
    compare_trees(drive, roots, Some(time_ns), baseline, options).await
}

async fn find_entry(drive: &dyn Drive, path: &DrivePath, options: ReadOptions) -> DriveResult<Option<VersionInfo>> {
    match drive.get_info(path, options).await {
        Err(DriveError::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Plans the deletion of the file or tree at `root`.
pub async fn plan_deletion(
    drive: &dyn Drive,
    root: &DrivePath,
    baseline: &Baseline,
    timeout: Duration,
) -> DriveResult<TreePlan> {
    let options = build_quorum_options(timeout);
    let root = drive.get_info(root, options).await?;
    check_deletable(&root)?;
    compare_trees(drive, vec![EntryPair::from_versions(None, Some(root))], None, baseline, options).await
}

impl TreePlan {
    /// Plans the writes that give the directory `destination` the entries of the directory `source`, or else no entries.
    pub async fn for_copy(
        drive: &dyn Drive,
        source: Option<&VersionInfo>,
        destination: &VersionInfo,
        timeout: Duration,
    ) -> DriveResult<Self> {
        let root = EntryPair {
            past_path: source.map(|source| source.path.clone()),
            past_directory_id: source.and_then(|source| source.directory_id.clone()),
            ..EntryPair::from_versions(Some(destination.clone()), Some(destination.clone()))
        };
        compare_trees(drive, vec![root], None, &Baseline::Listing, build_quorum_options(timeout)).await
    }

    /// Plans the writes that create `destination` as a copy of the directory `source`.
    pub async fn for_new_copy(
        drive: &dyn Drive,
        source: &VersionInfo,
        destination: &DrivePath,
        timeout: Duration,
    ) -> DriveResult<Self> {
        let copy = VersionInfo { path: destination.clone(), ..source.clone() };
        let root = EntryPair { past_path: Some(source.path.clone()), ..EntryPair::from_versions(Some(copy), None) };
        compare_trees(drive, vec![root], None, &Baseline::Listing, build_quorum_options(timeout)).await
    }
}

impl EntryPair {
    fn from_versions(past: Option<VersionInfo>, current: Option<VersionInfo>) -> Self {
        Self {
            path: past.as_ref().or(current.as_ref()).map(|info| info.path.clone()).unwrap_or_default(),
            past_path: past.as_ref().map(|past| past.path.clone()),
            past_directory_id: past.as_ref().and_then(|past| past.directory_id.clone()),
            past: past.map(convert_version),
            directory_id: current.as_ref().and_then(|current| current.directory_id.clone()),
            current: current.map(convert_version),
        }
    }
}

pub(super) fn convert_version(info: VersionInfo) -> DirectoryEntry {
    let VersionInfo { kind, file_id, content_id, expired, saved_ns, modified_ns, mode, symlink, .. } = info;
    let name = info.path.iterate_names().next_back().unwrap_or_default().to_owned();
    let (size, version, etag) = (Some(info.size), Some(info.version), Some(info.etag));
    let entry = DirectoryEntry { name, kind, size, version, etag, file_id, content_id, ..DirectoryEntry::default() };
    DirectoryEntry {
        expired,
        saved_ns,
        modified_ns,
        mode,
        symlink,
        extended_attributes: info.extended_attributes,
        ..entry
    }
}

/// Fails if any listing does, because the entries that it lacks would be deleted.
async fn compare_trees(
    drive: &dyn Drive,
    roots: Vec<EntryPair>,
    time_ns: Option<i64>,
    baseline: &Baseline,
    options: ReadOptions,
) -> DriveResult<TreePlan> {
    let directory_ids = &DirectoryIds::default();
    let visit = |directory: EntryPair| async move {
        let id = directory.directory_id.as_ref().filter(|_| is_directory(directory.current.as_ref()));
        directory_ids.lock().extend(id.and_then(|id| Some((directory.path.fold(), id.parse().ok()?))));
        let (mut findings, mut directories) = (Vec::new(), Vec::new());
        match list_children(drive, &directory, time_ns, baseline, options).await {
            Ok(children) => {
                directories.extend(children.filter_map(|child| compare_entries(child, baseline, &mut findings)))
            }
            Err(error) => return (vec![Err(error)], directories),
        }
        (findings.into_iter().map(Ok).collect(), directories)
    };
    // Returns the change, and whether it is needed. The past version of an unchanged file may have expired.
    let confirm_finding = |finding| async move {
        let (path, current) = match finding {
            Finding::Change(change) => return DriveResult::Ok((change, true)),
            Finding::PossibleChange(change, current) => {
                let Some(past) = &change.past else { return Ok((change, true)) };
                // If a version is unreadable, the restore of this file reports it.
                if is_encrypted_again(drive, &change.path, past, &current, options).await != Ok(true) {
                    return Ok((change, true));
                }
                (change.path, current)
            }
            Finding::UnchangedFile(path, current) => (path, current),
        };
        Ok((TreeChange::build_restore(path, (*current).clone(), Some(&current)), false))
    };
    let mut root_findings = Vec::new();
    let root_directories =
        Vec::from_iter(roots.into_iter().filter_map(|root| compare_entries(root, baseline, &mut root_findings)));
    let findings = stream::iter(root_directories).flat_map(|root| visit_concurrently(root, visit, |_| true));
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
                FileKind::Directory if has_same_directory_attributes(&past, &current) => None,
                FileKind::File if has_same_attributes(&past, &current) => {
                    Some(match past.content_id == current.content_id {
                        true => Finding::UnchangedFile(pair.path.clone(), Box::new(current)),
                        false => Finding::PossibleChange(build_change(), Box::new(current)),
                    })
                }
                _ => Some(Finding::Change(build_change())),
            });
        }
        (None, _) if is_volume_root(pair.directory_id.as_deref()) => {}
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
    baseline: &Baseline,
    options: ReadOptions,
) -> DriveResult<impl Iterator<Item = EntryPair> + use<>> {
    let marks = if let Baseline::Marks(marks) = baseline {
        Some(marks).filter(|marks| !marks.is_root(&parent.path))
    } else {
        None
    };
    let mark = marks.map(|marks| marks.find_mark(&parent.path));
    let is_later = mark == Some(None) || parent.current.as_ref().is_some_and(|current| current.after_mark);
    let list_entries = |path: Option<DrivePath>, at, mark| async move {
        let Some(path) = path else { return Ok(Vec::new()) };
        list_tree(drive, path, false, ReadOptions { at, mark, ..options }).try_collect().await
    };
    let (past_items, current_items) = future::try_join(
        list_entries(parent.past_path.clone().filter(|_| is_directory(parent.past.as_ref())), time_ns, None),
        list_entries(is_directory(parent.current.as_ref()).then(|| parent.path.clone()), None, mark.flatten()),
    )
    .await?;
    let mut pairs = BTreeMap::new();
    for mut item in current_items {
        item.entry.after_mark |= is_later;
        parent.directory_id.iter().try_for_each(|parent_id| item.check_parent(parent_id))?;
        let (key, directory_id) = (fold_name(&item.entry.name), item.entry.directory_id.clone());
        pairs.insert(
            key,
            EntryPair { path: item.path, directory_id, current: Some(item.entry), ..EntryPair::default() },
        );
    }
    for item in past_items {
        parent.past_directory_id.iter().try_for_each(|parent_id| item.check_parent(parent_id))?;
        let pair: &mut EntryPair = pairs.entry(fold_name(&item.entry.name)).or_default();
        pair.path = parent.path.join(&item.entry.name)?;
        pair.past_directory_id.clone_from(&item.entry.directory_id);
        (pair.past_path, pair.past) = (Some(item.path), Some(item.entry));
    }
    Ok(pairs.into_values())
}
