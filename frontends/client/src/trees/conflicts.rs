//! Finds the conflict copies that nobody has deleted or renamed yet.

use futures::{Stream, TryStreamExt, future};
use meshdrive_core::conflicts::Conflict;
use meshdrive_core::interface::{DirectoryEntry, Drive, DriveResult, Etag, FileKind, NameFilter, ReadOptions};
use meshdrive_core::path::{DrivePath, fold_name};
use serde::Serialize;
use utoipa::ToSchema;

use super::search::build_walk_options;
use crate::trees::{ListingError, TreeEntry, list_tree, search_tree};

/// A conflict copy, and the file beside which it was saved.
#[derive(Debug, Serialize, ToSchema)]
pub struct OpenConflict {
    /// The path of the copy. Deleting or renaming it resolves the conflict.
    pub path: DrivePath,
    /// The other file. It may have been deleted since.
    pub original_path: DrivePath,
    /// The member whose content the copy keeps.
    pub member: String,
    /// The member whose content the other file had when the copy was made. Null if an earlier release did not record it.
    pub other_member: Option<String>,
    /// When the copy was last saved, in nanoseconds since 1970.
    pub saved_ns: i64,
    /// The length of the copy in bytes. Null if it cannot be fetched now.
    pub size: Option<u64>,
    /// The etag of the copy. Null if it cannot be fetched now.
    pub etag: Option<Etag>,
}

/// Streams the conflict copies below the directory `root`. If `root` is a file, they are its copies, or that copy itself.
pub async fn list_conflicts(
    drive: &dyn Drive,
    root: DrivePath,
    options: ReadOptions,
) -> DriveResult<impl Stream<Item = Result<OpenConflict, ListingError>>> {
    let is_file = drive.get_info(&root, options).await?.kind == FileKind::File;
    let (directory, name) = match root.split_last().filter(|_| is_file) {
        Some((directory, name)) => (directory, Some(fold_name(name))),
        None => (root, None),
    };
    let describe_conflict = move |TreeEntry { path, entry }| {
        let Conflict { original_name, member, other_member } = *entry.conflict?;
        if name.as_ref().is_some_and(|name| [&entry.name, &original_name].iter().all(|other| fold_name(other) != *name))
        {
            return None;
        }
        let original_path = path.split_last()?.0.join(&original_name).ok()?;
        let DirectoryEntry { saved_ns, size, etag, .. } = entry;
        Some(OpenConflict { path, original_path, member, other_member, saved_ns, size, etag })
    };
    let filter = NameFilter { pattern: Default::default(), is_conflict: true };
    let entries = match is_file {
        true => list_tree(drive, directory, false, build_walk_options(options)),
        false => search_tree(drive, directory, filter, options).await,
    };
    Ok(entries.try_filter_map(move |entry| future::ok(describe_conflict(entry))))
}
