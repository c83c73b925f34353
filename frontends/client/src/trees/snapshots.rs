//! Lists a tree so that it has all parts of each file set or none.
//!
//! A listing takes time, so it can have one part from before a save and another from after it. The parts of a set have
//! the same `saved_ns`. So the tree is listed again until no file has a further version up to the newest time in the first listing.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, stream};
use meshdrive_core::interface::{DirectoryEntry, Drive, DriveError, FileKind, ReadOptions};
use meshdrive_core::path::DrivePath;

use super::restores::convert_version;
use super::walk::list_filtered_tree;
use super::{ListingError, PathFilter, TreeEntry};

/// If the tree still changes after this many listings, the writers' clocks differ, and each peer gets its own time.
const LISTINGS_BEFORE_PEER_TIMES: usize = 4;
const MAX_LISTING_COUNT: usize = 16;
const MAX_CONCURRENT_LOOKUPS: usize = 32;

/// The entries below one directory.
pub struct TreeListing<'a> {
    drive: &'a dyn Drive,
    root: &'a DrivePath,
    options: ReadOptions,
    is_excluded: PathFilter<'a>,
    /// The subdirectories that are listed in place of `root`, if there are any.
    fallback_directories: Vec<DrivePath>,
    /// Each directory precedes its own entries.
    pub entries: Vec<TreeEntry>,
    /// The paths at and below which entries may be missing, so that a file set with a part there may be incomplete.
    pub errors: Vec<ListingError>,
}

impl<'a> TreeListing<'a> {
    /// Lists each directory below `root` once.
    pub async fn list_once(
        drive: &'a dyn Drive,
        root: &'a DrivePath,
        options: ReadOptions,
        is_excluded: PathFilter<'a>,
    ) -> Self {
        let (fallback_directories, entries, errors) = Default::default();
        let mut listing = Self { drive, root, options, is_excluded, fallback_directories, entries, errors };
        (listing.entries, listing.errors) = listing.list_entries().await;
        listing
    }

    /// If the root could not be listed, lists its subdirectories `directories` instead, and returns the root's errors.
    pub async fn fall_back_to_directories(&mut self, directories: Vec<DrivePath>) -> Vec<ListingError> {
        if directories.is_empty() || !self.is_failed(self.root) {
            return Vec::new();
        }
        self.fallback_directories = directories;
        let root_errors = std::mem::take(&mut self.errors);
        (self.entries, self.errors) = self.list_entries().await;
        root_errors
    }

    /// Returns whether `path` is at or below a failure. A home that is cut off then delays only the first listing.
    fn is_failed(&self, path: &DrivePath) -> bool {
        self.errors.iter().any(|failure| failure.path.parse().is_ok_and(|failed_path| path.starts_with(&failed_path)))
    }

    async fn list_entries(&self) -> (Vec<TreeEntry>, Vec<ListingError>) {
        let failed_paths: HashSet<&str> = self.errors.iter().map(|failure| failure.path.as_str()).collect();
        let is_skipped = |path: &DrivePath| (self.is_excluded)(path) || failed_paths.contains(path.as_str());
        let (mut entries, mut errors) = (Vec::new(), Vec::new());
        let mut roots = Vec::from_iter(self.fallback_directories.is_empty().then(|| self.root.clone()));
        for path in self.fallback_directories.iter().filter(|path| !is_skipped(path)) {
            match self.drive.get_info(path, self.options).await {
                Ok(info) => {
                    roots.push(path.clone());
                    entries.push(TreeEntry { path: path.clone(), entry: convert_version(info) });
                }
                Err(error) => errors.push(ListingError { path: path.to_string(), error }),
            }
        }
        for root in roots {
            let mut results = list_filtered_tree(self.drive, root, true, self.options, &is_skipped);
            while let Some(result) = results.next().await {
                result.map_or_else(|error| errors.push(error), |listed| entries.push(listed));
            }
        }
        (entries, errors)
    }

    /// Lists the tree again until the entries have all parts of each file set or none.
    pub async fn complete_file_sets(&mut self) {
        if self.options.at.is_some() || self.entries.is_empty() {
            return;
        }
        let time_ns = self.entries.iter().map(|listed| listed.entry.saved_ns).max().unwrap_or(0);
        let mut peer_times = HashMap::new();
        for listing_count in 1..=MAX_LISTING_COUNT {
            if listing_count == LISTINGS_BEFORE_PEER_TIMES {
                for TreeEntry { entry, .. } in &self.entries {
                    let peer_time_ns = peer_times.entry(entry.peer.clone()).or_insert(entry.saved_ns);
                    *peer_time_ns = entry.saved_ns.max(*peer_time_ns);
                }
            }
            let get_time =
                |peer: Option<&String>| peer.and_then(|peer| peer_times.get(peer)).copied().unwrap_or(time_ns);
            match self.advance_entries(get_time).await {
                Ok(true) => {}
                Ok(false) => return,
                Err(failure) => return self.errors.push(failure),
            }
        }
        let error = DriveError::Unavailable(format!("the tree changed during {MAX_LISTING_COUNT} listings"));
        self.errors.push(ListingError { path: self.root.to_string(), error });
    }

    /// Applies the changes that another listing reveals, up to the time that `get_time` has for their peer. Returns
    /// whether there was one.
    async fn advance_entries(
        &mut self,
        get_time: impl Fn(Option<&String>) -> i64 + Copy,
    ) -> Result<bool, ListingError> {
        let (listing, errors) = self.list_entries().await;
        self.errors.extend(errors.into_iter().filter(|failure| !matches!(failure.error, DriveError::NotFound { .. })));
        let build_key = |listed: &TreeEntry| (listed.path.fold(), listed.entry.kind == FileKind::File);
        let mut indexes: HashMap<_, _> =
            self.entries.iter().enumerate().map(|(index, listed)| (build_key(listed), index)).collect();
        // Each entry that differs, with its index and its later entry, if it has them.
        let mut changes = Vec::new();
        for listed in listing {
            match (indexes.remove(&build_key(&listed)), listed.entry.kind) {
                (Some(_), FileKind::Directory) => {}
                (Some(index), _) if self.entries[index].entry.etag == listed.entry.etag => {}
                (index, _) => changes.push((listed.path, index, Some(listed.entry))),
            }
        }
        let missing_indexes = indexes.into_iter().filter(|((_, is_file), _)| *is_file).map(|(_, index)| index);
        let missing_files = missing_indexes.map(|index| (self.entries[index].path.clone(), Some(index), None));
        changes.extend(missing_files.filter(|(path, ..)| !self.is_failed(path)));
        let (drive, options, entries) = (self.drive, self.options, &mut self.entries);
        let mut lookups = stream::iter(changes)
            .map(|(path, index, later_entry)| async move {
                let is_listed = later_entry.is_some();
                let time_ns = get_time(later_entry.as_ref().map(|entry| &entry.peer));
                let kind = later_entry.as_ref().map_or(FileKind::File, |entry| entry.kind);
                // A new path may be one to which a directory with older files was moved.
                let entry = match later_entry.filter(|entry| index.is_some() && entry.saved_ns <= time_ns) {
                    Some(entry) => Some(entry),
                    None => match drive.get_info(&path, ReadOptions { at: Some(time_ns), ..options }).await {
                        Ok(info) => (info.kind == kind)
                            .then(|| DirectoryEntry { peer: info.peer.clone(), ..convert_version(info) }),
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
}

fn is_later(entry: &DirectoryEntry, other: &DirectoryEntry) -> bool {
    entry.version > other.version || entry.file_id != other.file_id
}
