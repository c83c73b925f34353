//! Finds entries by name.

use std::collections::BTreeSet;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use meshdrive_core::interface::{
    Consistency, Drive, DriveError, NameFilter, PageRequest, ReadOptions, SearchResult, TreeEntry,
};
use meshdrive_core::path::DrivePath;

use crate::trees::{ListingError, allows_walk, list_tree};

type Matches<'a> = BoxStream<'a, Result<TreeEntry, ListingError>>;

/// Streams the entries below `root` that match `filter`: from a catalog, or else from [`walk_names`]. A volume that
/// the catalog has omitted gives an error at the end.
pub async fn search_tree(drive: &dyn Drive, root: DrivePath, filter: NameFilter, options: ReadOptions) -> Matches<'_> {
    let first_page = match drive.query_names(&root, filter.clone(), PageRequest::default(), options).await {
        Ok(page) => page,
        Err(error) if allows_walk(&error) => return walk_names(drive, root, filter, options),
        Err(error) => return stream::iter([Err(ListingError { path: root.to_string(), error })]).boxed(),
    };
    let first_state = (first_page.next_cursor, BTreeSet::from_iter(first_page.omitted_volumes));
    let later_pages = stream::try_unfold(Some(first_state), move |state| {
        let (root, filter) = (root.clone(), filter.clone());
        async move {
            let Some((cursor, mut omitted)) = state else { return Ok(None) };
            let Some(cursor) = cursor else {
                let omissions = Vec::from_iter(omitted.iter().map(|path| Err(describe_omission(path))));
                return Ok(Some((stream::iter(omissions), None)));
            };
            let page = drive.query_names(&root, filter, PageRequest { cursor: Some(cursor), limit: None }, options);
            let SearchResult { entries, next_cursor, omitted_volumes, .. } =
                page.await.map_err(|error| ListingError { path: root.to_string(), error })?;
            omitted.extend(omitted_volumes);
            Ok(Some((stream::iter(Vec::from_iter(entries.into_iter().map(Ok))), Some((next_cursor, omitted)))))
        }
    });
    stream::iter(first_page.entries).map(Ok).chain(later_pages.try_flatten()).boxed()
}

/// Returns the error for one of the `omitted_volumes` of a catalog's answer.
pub fn describe_omission(volume: &DrivePath) -> ListingError {
    ListingError {
        path: volume.to_string(),
        error: DriveError::Unavailable("this volume is left out, because its home is unreachable".to_owned()),
    }
}

impl ListingError {
    /// Returns the argument of [`describe_omission`], if that has returned this error.
    pub fn get_omitted_volume(&self) -> Option<DrivePath> {
        self.path.parse().ok().filter(|volume| describe_omission(volume).error == self.error)
    }
}

/// Returns the options of a listing that stands in for a catalog. Like that, it has every save that has returned, or fails.
/// A local read would succeed without the saves of an unreachable home. Only an `offline` read may lack them.
pub(super) fn build_walk_options(options: ReadOptions) -> ReadOptions {
    match options.consistency {
        Consistency::Local | Consistency::Latest => ReadOptions { consistency: Consistency::Latest, ..options },
        Consistency::Offline => options,
    }
}

/// Lists every directory below `root` through `drive`, and streams the entries that match `filter`.
pub fn walk_names(drive: &dyn Drive, root: DrivePath, filter: NameFilter, options: ReadOptions) -> Matches<'_> {
    let is_match = move |entry: &TreeEntry| future::ready(filter.matches_entry(entry));
    list_tree(drive, root, true, build_walk_options(options)).try_filter(is_match).boxed()
}
