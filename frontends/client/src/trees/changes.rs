//! Lists the versions that were saved below a directory.

use std::cmp::Reverse;

use futures::{StreamExt, TryStreamExt, future};
use meshdrive_core::interface::{
    ChangeCursor, ChangeFilter, Drive, DriveError, DriveResult, FileId, FileKind, MoveTracing, PageRequest,
    ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use super::search::build_walk_options;
use crate::history::stream_history;
use crate::trees::list_tree;

const MAX_CONCURRENT_HISTORIES: usize = 128;

/// Returns the newest `limit` versions below `root` that match `filter`, newest first. A move within `root` is one item.
///
/// It reads every directory and history of the tree through `drive`, for where [`Drive::query_changes`] fails.
pub async fn walk_changes(
    drive: &dyn Drive,
    root: &DrivePath,
    filter: &ChangeFilter,
    limit: usize,
    options: ReadOptions,
) -> DriveResult<Vec<VersionInfo>> {
    read_changes(drive, root, filter, limit, build_walk_options(options)).await
}

/// Like [`walk_changes`], with the consistency of `options`. So it may lack saves, and serves to test one peer's state.
pub async fn read_changes(
    drive: &dyn Drive,
    root: &DrivePath,
    filter: &ChangeFilter,
    limit: usize,
    options: ReadOptions,
) -> DriveResult<Vec<VersionInfo>> {
    let options = ReadOptions { deleted: true, moves: MoveTracing::Link, newest_first: true, ..options };
    let list_versions = |path, file_id: FileId| async move {
        let is_selected = |info: &VersionInfo| {
            filter.matches_version(info)
                && options.at.is_none_or(|time_ns| info.saved_ns <= time_ns)
                && !info.moved_to.as_ref().is_some_and(|destination| destination.starts_with(root))
        };
        stream_history(drive, path, ReadOptions { file_key: Some(file_id.0), ..options })
            .try_take_while(|info| future::ok(filter.is_recent(info.saved_ns)))
            .try_filter(|info| future::ready(is_selected(info)))
            .take(limit)
            .boxed()
            .try_collect::<Vec<_>>()
            .await
    };
    let info = drive.get_info(root, options).await?;
    let mut changes = Vec::new();
    if info.kind == FileKind::File {
        changes = list_versions(info.path.clone(), info.file_id).await?;
        // The file may have the name of a deleted directory.
        match drive.list_directory(root, PageRequest { cursor: None, limit: Some(1) }, options).await {
            Err(DriveError::PathConflict(_)) => return Ok(changes),
            result => drop(result?),
        }
    }
    let mut histories = list_tree(drive, info.path, true, options)
        .err_into::<DriveError>()
        .try_filter(|item| future::ready(filter.is_recent(item.entry.saved_ns)))
        .map_ok(|item| list_versions(item.path, item.entry.file_id))
        .try_buffer_unordered(MAX_CONCURRENT_HISTORIES)
        .boxed();
    let keep_newest = |changes: &mut Vec<VersionInfo>| {
        changes.sort_by_cached_key(|info| Reverse(ChangeCursor::from(info)));
        changes.truncate(limit);
    };
    while let Some(versions) = histories.try_next().await? {
        changes.extend(versions);
        if changes.len() / 2 > limit {
            keep_newest(&mut changes);
        }
    }
    keep_newest(&mut changes);
    Ok(changes)
}
