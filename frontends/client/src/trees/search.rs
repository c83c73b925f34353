//! Finds entries by name.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use meshdrive_core::interface::{Drive, NamePattern, PageRequest, ReadOptions, SearchResult, TreeEntry};
use meshdrive_core::path::DrivePath;

use crate::trees::{ListingError, list_tree};

type Matches<'a> = BoxStream<'a, Result<TreeEntry, ListingError>>;

/// Streams the entries below `root` that match `pattern`: from a catalog, or else from [`walk_names`].
pub async fn search_tree(
    drive: &dyn Drive,
    root: DrivePath,
    pattern: NamePattern,
    options: ReadOptions,
) -> Matches<'_> {
    let Ok(first_page) = drive.query_names(&root, pattern.clone(), PageRequest::default(), options).await else {
        return walk_names(drive, root, pattern, options);
    };
    let later_pages = stream::try_unfold(first_page.next_cursor, move |cursor| {
        let (root, pattern) = (root.clone(), pattern.clone());
        async move {
            let Some(cursor) = cursor else { return Ok(None) };
            let page = drive.query_names(&root, pattern, PageRequest { cursor: Some(cursor), limit: None }, options);
            let SearchResult { entries, next_cursor, .. } =
                page.await.map_err(|error| ListingError { path: root.to_string(), error })?;
            Ok(Some((stream::iter(entries).map(Ok), next_cursor)))
        }
    });
    stream::iter(first_page.entries).map(Ok).chain(later_pages.try_flatten()).boxed()
}

/// Lists every directory below `root` through `drive`, and streams the entries that match `pattern`.
pub fn walk_names(drive: &dyn Drive, root: DrivePath, pattern: NamePattern, options: ReadOptions) -> Matches<'_> {
    let is_match = move |entry: &TreeEntry| future::ready(pattern.matches_folded_path(&entry.path.fold()));
    list_tree(drive, root, true, options).try_filter(is_match).boxed()
}
