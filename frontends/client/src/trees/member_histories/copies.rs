//! Finds the versions that a member has saved with content from another path, although no move links them to it.
//!
//! Those are the conflict copies of colleagues' versions, and the moves by a copy and a deletion, as between volumes.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{ChangeFilter, Drive, DriveError, DriveResult, FileKind, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::{LogHistory, MAX_CONCURRENT_HISTORIES};
use crate::trees::{allows_walk, walk_changes};

const PAGE_LENGTH: usize = 1000;
/// Many deleted files may be equal. Omitting a source can only keep a copy.
const MAX_SOURCE_COUNT: usize = 4;

/// Versions from the whole drive, except for the parts that are unreachable.
#[derive(Default)]
struct ReachableVersions {
    versions: Vec<VersionInfo>,
    is_complete: bool,
}

/// Lists the versions that match `filter`.
async fn list_changes(
    drive: &dyn Drive,
    filter: &ChangeFilter,
    options: ReadOptions,
) -> DriveResult<ReachableVersions> {
    let (mut changes, mut page_filter) =
        (ReachableVersions { versions: Vec::new(), is_complete: true }, filter.clone());
    loop {
        let page = match drive.query_changes(&DrivePath::ROOT, page_filter.clone(), PAGE_LENGTH, options).await {
            Err(error) if allows_walk(&error) => {
                return match walk_changes(drive, &DrivePath::ROOT, filter, usize::MAX, options).await {
                    Err(DriveError::Unavailable(_)) => Ok(ReachableVersions::default()),
                    result => Ok(ReachableVersions { versions: result?, is_complete: true }),
                };
            }
            result => result?,
        };
        changes.is_complete &= page.omitted_volumes.is_empty();
        changes.versions.extend(page.versions);
        let Some(cursor) = page.next_cursor else { return Ok(changes) };
        page_filter.cursor = Some(cursor.parse()?);
    }
}

fn is_deletion(version: &VersionInfo) -> bool {
    version.deleted && version.moved_to.is_none()
}

/// Returns the last version of each file that the member of `filter` has deleted, in any volume that `drive` can read.
///
/// Outside the tree, it omits the files whose versions the member has all uploaded in the period.
async fn list_deleted_versions(
    drive: &dyn Drive,
    logs: &[LogHistory],
    filter: &ChangeFilter,
    options: ReadOptions,
) -> DriveResult<ReachableVersions> {
    let known_etags: HashSet<_> = logs.iter().flat_map(|log| &log.run).map(|version| version.etag).collect();
    let ReachableVersions { versions: mut deletions, is_complete } = list_changes(drive, filter, options).await?;
    let own_versions = deletions.iter().filter(|it| it.moved_from.is_none() && it.conflict.is_none());
    let own_versions: HashSet<_> = own_versions.map(|version| (version.file_id, version.version)).collect();
    let is_own_file = |deletion: &VersionInfo| {
        (1..deletion.version).all(|version| own_versions.contains(&(deletion.file_id, version)))
    };
    deletions.retain(|version| is_deletion(version) && !is_own_file(version) && !known_etags.contains(&version.etag));
    let read_base = |deletion: VersionInfo| async move {
        let options =
            ReadOptions { file_key: Some(deletion.file_id.0), version: Some(deletion.version - 1), ..options };
        match drive.get_info(&deletion.path, options).await {
            // The record is past the retention period.
            Err(DriveError::NotFound { .. }) => Ok(None),
            result => result.map(Some),
        }
    };
    let bases: Vec<_> =
        stream::iter(deletions).map(read_base).buffer_unordered(MAX_CONCURRENT_HISTORIES).try_collect().await?;
    let known_deletions = logs.iter().flat_map(LogHistory::iterate_run).filter(|(_, version)| is_deletion(version));
    let bases = bases.into_iter().flatten().chain(known_deletions.filter_map(|(base, _)| base.cloned()));
    let versions = bases.filter(|base| base.kind == FileKind::File && base.content_id.is_some()).collect();
    Ok(ReachableVersions { versions, is_complete })
}

/// Returns the path of the original file, if `version` is a conflict copy of a version by another member than its author.
pub fn find_conflict_source(version: &VersionInfo) -> Option<DrivePath> {
    let conflict = version.conflict.as_ref().filter(|conflict| conflict.member != version.member)?;
    version.path.split_last()?.0.join(&conflict.original_name).ok()
}

fn get_name(version: &VersionInfo) -> Option<&str> {
    version.path.iterate_names().next_back()
}

/// Sets `is_origin_unknown` of each new file whose content the tree did not have before.
fn mark_new_files(logs: &mut [LogHistory]) {
    let past_ids: HashSet<_> = logs.iter().filter_map(|log| log.past.as_ref()?.content_id.clone()).collect();
    for log in logs.iter_mut().filter(|log| log.past.is_none()) {
        let content_id = log.current.as_ref().and_then(|current| current.content_id.as_ref());
        log.is_origin_unknown = content_id.is_some_and(|id| !past_ids.contains(id));
    }
}

/// Sets `moved_from` of each such version in the runs of `logs`, and fills their `copy_sources`.
pub(super) async fn trace_copies(
    drive: &dyn Drive,
    logs: &mut [LogHistory],
    filter: &ChangeFilter,
    options: ReadOptions,
) -> DriveResult<()> {
    let is_candidate = |version: &VersionInfo| version.content_id.is_some() && version.moved_from.is_none();
    if !logs.iter().flat_map(|log| &log.run).any(is_candidate) {
        return Ok(());
    }
    let ReachableVersions { versions: deleted_versions, is_complete } =
        list_deleted_versions(drive, logs, filter, options).await?;
    if !is_complete {
        mark_new_files(logs);
    }
    let tree_file_ids: HashSet<_> = logs.iter().map(|log| log.file_id).collect();
    // A copy through a mount or `sync` is a new upload, which has only the size and the modification time of its source.
    let get_stamp = |version: &VersionInfo| (version.size, version.modified_ns);
    let mut by_content = HashMap::<_, Vec<_>>::new();
    let (mut by_name, mut by_stamp) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    for version in &deleted_versions {
        by_content.entry(version.content_id.clone()).or_default().push(version);
        by_name.entry((get_stamp(version), get_name(version).map(str::to_owned))).or_default().push(version);
        by_stamp.entry(get_stamp(version)).or_default().push(version);
    }
    for LogHistory { past, run, copy_sources, .. } in logs {
        let mut has_base = past.is_some();
        for version in run {
            let is_creation = !std::mem::replace(&mut has_base, !version.deleted);
            if !is_candidate(version) {
                continue;
            }
            if let Some(path) = find_conflict_source(version).filter(|_| is_creation) {
                version.moved_from = Some(path);
                continue;
            }
            let stamp = get_stamp(version);
            let has_new_stamp = past.as_ref().is_none_or(|past| get_stamp(past) != stamp);
            let matches = [
                by_content.get(&version.content_id),
                by_name.get(&(stamp, get_name(version).map(str::to_owned))).filter(|_| has_new_stamp),
                by_stamp.get(&stamp).filter(|_| past.is_none()),
            ];
            // Of two equal files that one peer has saved in the tree, the earlier is not the copy.
            let may_be_source = |source: &&&VersionInfo| {
                source.peer != version.peer
                    || source.saved_ns < version.saved_ns
                    || !tree_file_ids.contains(&source.file_id)
            };
            let select_sources = |sources: &Vec<&VersionInfo>| {
                Vec::from_iter(sources.iter().filter(may_be_source).take(MAX_SOURCE_COUNT).map(|it| (*it).clone()))
            };
            if let Some(sources) = matches.into_iter().flatten().map(select_sources).find(|it| !it.is_empty()) {
                version.moved_from = Some(sources[0].path.clone());
                copy_sources.push((version.clone(), sources));
            }
        }
    }
    Ok(())
}
