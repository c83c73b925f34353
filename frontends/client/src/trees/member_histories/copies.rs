//! Finds the versions that a member has saved with content from another path, although no move links them to it.
//!
//! Those are the conflict copies of colleagues' versions, and the moves by a copy and a deletion, as between volumes.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{
    ChangeFilter, Drive, DriveError, DriveResult, FileId, FileKind, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use super::{LogHistory, MAX_CONCURRENT_HISTORIES};
use crate::trees::{allows_walk, walk_changes};

const PAGE_LENGTH: usize = 1000;
/// Many deleted files may be equal. Omitting a source can only keep a copy.
const MAX_SOURCE_COUNT: usize = 4;

/// Lists the versions in the whole drive that match `filter`.
async fn list_changes(drive: &dyn Drive, filter: &ChangeFilter, options: ReadOptions) -> DriveResult<Vec<VersionInfo>> {
    let (mut versions, mut page_filter) = (Vec::new(), filter.clone());
    loop {
        let page = match drive.query_changes(&DrivePath::ROOT, page_filter.clone(), PAGE_LENGTH, options).await {
            Err(error) if allows_walk(&error) => {
                return walk_changes(drive, &DrivePath::ROOT, filter, usize::MAX, options).await;
            }
            result => result?,
        };
        if let Some(volume) = page.omitted_volumes.first() {
            return Err(DriveError::Unavailable(format!(
                "the home of the volume {volume} is unreachable, and the member may have moved files from there"
            )));
        }
        versions.extend(page.versions);
        let Some(cursor) = page.next_cursor else { return Ok(versions) };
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
) -> DriveResult<Vec<VersionInfo>> {
    let known_etags: HashSet<_> = logs.iter().flat_map(|log| &log.run).map(|version| version.etag).collect();
    let changes = list_changes(drive, filter, options).await?;
    let unmoved_versions = changes.iter().filter(|it| it.moved_from.is_none() && it.conflict.is_none());
    let unmoved_versions: HashMap<_, _> = unmoved_versions.map(|it| ((it.file_id, it.version), it)).collect();
    let (mut deletions, mut new_files) = (Vec::new(), Vec::new());
    for deletion in changes.iter().filter(|it| is_deletion(it) && it.version > 1 && !known_etags.contains(&it.etag)) {
        let versions = (1..deletion.version).map(|version| unmoved_versions.get(&(deletion.file_id, version)).copied());
        match versions.collect::<Option<Vec<_>>>() {
            Some(versions) => new_files.push(versions),
            None => deletions.push(deletion.clone()),
        }
    }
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
    let mut sources = Vec::from_iter(bases.filter(has_content));
    add_copied_files(&mut sources, new_files);
    Ok(sources)
}

fn has_content(version: &VersionInfo) -> bool {
    version.kind == FileKind::File && version.content_id.is_some()
}

/// A copy through a mount or `sync` is a new upload, which has only the size and the modification time of its source.
fn get_stamp(version: &VersionInfo) -> (u64, i64) {
    (version.size, version.modified_ns)
}

/// Adds to `sources` the last version of each of `new_files` that has a version which may be a copy of a source.
fn add_copied_files(sources: &mut Vec<VersionInfo>, mut new_files: Vec<Vec<&VersionInfo>>) {
    let mut start_index = 0;
    while start_index < sources.len() {
        let content_ids: HashSet<_> = sources[start_index..].iter().map(|source| source.content_id.clone()).collect();
        let stamps: HashSet<_> = sources[start_index..].iter().map(get_stamp).collect();
        let is_copy = |it: &&VersionInfo| content_ids.contains(&it.content_id) || stamps.contains(&get_stamp(it));
        start_index = sources.len();
        let copies = new_files.extract_if(.., |versions| versions.iter().any(is_copy));
        sources.extend(copies.filter_map(|mut versions| versions.pop().cloned()).filter(has_content));
    }
}

/// Returns the path of the original file, if `version` is a conflict copy of a version by another member than its author.
pub fn find_conflict_source(version: &VersionInfo) -> Option<DrivePath> {
    let conflict = version.conflict.as_ref().filter(|conflict| conflict.member != version.member)?;
    version.path.split_last()?.0.join(&conflict.original_name).ok()
}

fn get_name(version: &VersionInfo) -> Option<&str> {
    version.path.iterate_names().next_back()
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
    let deleted_versions = list_deleted_versions(drive, logs, filter, options).await?;
    let tree_file_ids: HashSet<_> = logs.iter().map(|log| log.file_id).collect();
    let mut by_content = HashMap::<_, Vec<_>>::new();
    let (mut by_name, mut by_stamp) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    for version in &deleted_versions {
        by_content.entry(version.content_id.clone()).or_default().push(version);
        by_name.entry((get_stamp(version), get_name(version).map(str::to_owned))).or_default().push(version);
        by_stamp.entry(get_stamp(version)).or_default().push(version);
    }
    for LogHistory { past, run, copy_sources, .. } in &mut *logs {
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
    trace_unreadable_sources(drive, logs, options).await
}

/// Gives the root as `moved_from` to each untraced copy from another volume whose source this peer cannot find. The member
/// may have deleted that source.
async fn trace_unreadable_sources(drive: &dyn Drive, logs: &mut [LogHistory], options: ReadOptions) -> DriveResult<()> {
    let mut is_readable = HashMap::new();
    for LogHistory { past, run, .. } in logs {
        let mut inherited_ids = past.iter().flat_map(|past| past.source_file_ids.clone()).collect();
        for version in run {
            let inherited_ids: Vec<_> = std::mem::replace(&mut inherited_ids, version.source_file_ids.clone());
            let get_volume_id = |file_id: &FileId| file_id.get_directory().get_volume_id();
            let source_id = version.source_file_ids.iter().rfind(|id| !inherited_ids.contains(id)).copied();
            let Some(source_id) = source_id
                .filter(|id| version.moved_from.is_none() && get_volume_id(id) != get_volume_id(&version.file_id))
            else {
                continue;
            };
            if let Entry::Vacant(entry) = is_readable.entry(source_id.get_directory()) {
                entry.insert(match drive.locate_file(source_id, options.timeout).await {
                    Err(DriveError::Forbidden(_) | DriveError::NotFound { .. }) => false,
                    result => result.map(|_| true)?,
                });
            }
            if !is_readable[&source_id.get_directory()] {
                version.moved_from = Some(DrivePath::ROOT);
            }
        }
    }
    Ok(())
}
