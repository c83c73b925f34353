//! Listing directories of the drive page by page.

use anyhow::{Context, Result};
use futures::{Stream, TryStreamExt, stream};
use meshdrive_drive::{DirectoryEntry, Drive, DrivePath, FileKind, PageRequest, ReadOptions};
use serde::Serialize;

/// A directory entry with its full path.
#[derive(Serialize)]
pub struct TreeEntry {
    pub path: DrivePath,
    #[serde(flatten)]
    pub entry: DirectoryEntry,
}

/// Streams the entries of the directory `root`, and of every directory below it if `is_recursive`.
///
/// A directory precedes its own entries.
pub fn list_tree(
    drive: &dyn Drive,
    root: DrivePath,
    is_recursive: bool,
    options: ReadOptions,
) -> impl Stream<Item = Result<TreeEntry>> {
    let pages = stream::try_unfold(vec![(root, None)], move |mut pending_pages| async move {
        let Some((directory, cursor)) = pending_pages.pop() else { return Ok(None) };
        let page = drive.list_directory(&directory, PageRequest { cursor, limit: None }, options).await;
        let page = page.with_context(|| format!("cannot list /{directory}"))?;
        let mut entries = Vec::new();
        for entry in page.entries {
            let path = directory.join(&entry.name)?;
            if is_recursive && entry.kind == FileKind::Directory {
                pending_pages.push((path.clone(), None));
            }
            entries.push(Ok(TreeEntry { path, entry }));
        }
        if page.next_cursor.is_some() {
            pending_pages.push((directory, page.next_cursor));
        }
        anyhow::Ok(Some((stream::iter(entries), pending_pages)))
    });
    pages.try_flatten()
}
