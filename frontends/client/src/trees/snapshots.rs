//! Lists a tree so that it has all parts of each file set or none.
//!
//! A listing takes time, so it can have one part from before a save and another from after it. The parts of a set have
//! the same `saved_ns`. So the tree is listed again until no file has a further version up to the newest time in the first listing.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, stream};
use meshdrive_core::interface::{DirectoryEntry, Drive, DriveError, FileKind, ReadOptions};
use meshdrive_core::path::DrivePath;

use super::restores::convert_version;
use super::{ListingError, TreeEntry, list_tree};

/// If the tree still changes after this many listings, the writers' clocks differ, and each peer gets its own time.
const LISTINGS_BEFORE_PEER_TIMES: usize = 4;
const MAX_LISTING_COUNT: usize = 16;
const MAX_CONCURRENT_LOOKUPS: usize = 32;

type Listing = Vec<Result<TreeEntry, ListingError>>;

/// Returns the entries below `root`, each directory before its own. If one is an error, file sets may be incomplete.
pub async fn list_snapshot(drive: &dyn Drive, root: &DrivePath, options: ReadOptions) -> Listing {
    let list = || list_tree(drive, root.clone(), true, options).collect::<Listing>();
    let listing = list().await;
    if options.at.is_some() || listing.iter().any(Result::is_err) {
        return listing;
    }
    let mut entries = Vec::from_iter(listing.into_iter().flatten());
    let time_ns = entries.iter().map(|listed| listed.entry.saved_ns).max().unwrap_or(0);
    let (mut peer_times, mut failure) = (HashMap::new(), None);
    for listing_count in 1..=MAX_LISTING_COUNT {
        if listing_count == LISTINGS_BEFORE_PEER_TIMES {
            for TreeEntry { entry, .. } in &entries {
                let peer_time_ns = peer_times.entry(entry.peer.clone()).or_insert(entry.saved_ns);
                *peer_time_ns = entry.saved_ns.max(*peer_time_ns);
            }
        }
        let get_time = |peer: Option<&String>| peer.and_then(|peer| peer_times.get(peer)).copied().unwrap_or(time_ns);
        match advance_entries(drive, &mut entries, list().await, get_time, options).await {
            Ok(true) if listing_count < MAX_LISTING_COUNT => continue,
            Ok(true) => {
                let error = DriveError::Unavailable(format!("the tree changed during {listing_count} listings"));
                failure = Some(ListingError { path: root.to_string(), error });
            }
            result => failure = result.err(),
        }
        break;
    }
    entries.into_iter().map(Ok).chain(failure.map(Err)).collect()
}

/// Applies to `entries` the changes that the later `listing` reveals, up to the time that `get_time` has for their
/// peer. Returns whether there was one.
async fn advance_entries(
    drive: &dyn Drive,
    entries: &mut Vec<TreeEntry>,
    listing: Listing,
    get_time: impl Fn(Option<&String>) -> i64 + Copy,
    options: ReadOptions,
) -> Result<bool, ListingError> {
    let build_key = |listed: &TreeEntry| (listed.path.fold(), listed.entry.kind == FileKind::File);
    let mut indexes: HashMap<_, _> =
        entries.iter().enumerate().map(|(index, listed)| (build_key(listed), index)).collect();
    // Each entry that differs, with its index and its later entry, if it has them.
    let mut changes = Vec::new();
    for result in listing {
        let listed = match result {
            Err(ListingError { error: DriveError::NotFound { .. }, .. }) => continue,
            result => result?,
        };
        match (indexes.remove(&build_key(&listed)), listed.entry.kind) {
            (Some(_), FileKind::Directory) => {}
            (Some(index), _) if entries[index].entry.etag == listed.entry.etag => {}
            (index, _) => changes.push((listed.path, index, Some(listed.entry))),
        }
    }
    let missing_indexes = indexes.into_iter().filter(|((_, is_file), _)| *is_file).map(|(_, index)| index);
    changes.extend(missing_indexes.map(|index| (entries[index].path.clone(), Some(index), None)));
    let mut lookups = stream::iter(changes)
        .map(|(path, index, later_entry)| async move {
            let is_listed = later_entry.is_some();
            let time_ns = get_time(later_entry.as_ref().map(|entry| &entry.peer));
            let kind = later_entry.as_ref().map_or(FileKind::File, |entry| entry.kind);
            // A new path may be one to which a directory with older files was moved.
            let entry = match later_entry.filter(|entry| index.is_some() && entry.saved_ns <= time_ns) {
                Some(entry) => Some(entry),
                None => match drive.get_info(&path, ReadOptions { at: Some(time_ns), ..options }).await {
                    Ok(info) => {
                        (info.kind == kind).then(|| DirectoryEntry { peer: info.peer.clone(), ..convert_version(info) })
                    }
                    Err(DriveError::NotFound { .. }) => None,
                    Err(error) => return Err(ListingError { path: path.to_string(), error }),
                },
            };
            Ok((path, index, is_listed, entry))
        })
        .buffered(MAX_CONCURRENT_LOOKUPS);
    let (mut is_changed, mut removed_paths) = (false, HashSet::new());
    while let Some(lookup) = lookups.next().await {
        let (path, index, is_listed, entry) = lookup?;
        match (index, entry) {
            (Some(index), Some(entry)) if is_later(&entry, &entries[index].entry) => entries[index].entry = entry,
            (Some(_), None) if !is_listed => drop(removed_paths.insert(path)),
            (None, Some(entry)) => entries.push(TreeEntry { path, entry }),
            _ => continue,
        }
        is_changed = true;
    }
    entries.retain(|listed| listed.entry.kind == FileKind::Directory || !removed_paths.contains(&listed.path));
    Ok(is_changed)
}

fn is_later(entry: &DirectoryEntry, other: &DirectoryEntry) -> bool {
    entry.version > other.version || entry.file_id != other.file_id
}
