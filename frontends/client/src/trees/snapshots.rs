//! Lists a tree so that it has all parts of each file set or none.
//!
//! A listing takes time, so it can have one part from before a save and another from after it. The parts of a set have
//! the same `saved_ns`. So the tree is listed again until no file has a further version up to the newest time in the first listing.
//!
//! It can also miss an entry that is moved from a directory that it has yet to read to one that it has read. A quorum
//! listing therefore includes the deletions: the source's shows the time of that move, and the destination's a further move.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, stream};
use meshdrive_core::interface::{Consistency, DirectoryEntry, Drive, DriveError, FileKind, ReadOptions};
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
    /// Those of the last listing, if it asked a quorum.
    deletions: Vec<TreeEntry>,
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
        let (fallback_directories, deletions, entries, errors) = Default::default();
        let mut listing = Self { drive, root, options, is_excluded, fallback_directories, deletions, entries, errors };
        ([listing.entries, listing.deletions], listing.errors) = listing.list_entries().await;
        listing
    }

    /// If the root could not be listed, lists its subdirectories `directories` instead, and returns the root's errors.
    pub async fn fall_back_to_directories(&mut self, directories: Vec<DrivePath>) -> Vec<ListingError> {
        if directories.is_empty() || !self.is_failed(self.root) {
            return Vec::new();
        }
        self.fallback_directories = directories;
        let root_errors = std::mem::take(&mut self.errors);
        ([self.entries, self.deletions], self.errors) = self.list_entries().await;
        root_errors
    }

    /// Returns whether `path` is at or below a failure. A home that is cut off then delays only the first listing.
    fn is_failed(&self, path: &DrivePath) -> bool {
        self.errors.iter().any(|failure| failure.path.parse().is_ok_and(|failed_path| path.starts_with(&failed_path)))
    }

    /// Returns the existing entries and the deletions.
    async fn list_entries(&self) -> ([Vec<TreeEntry>; 2], Vec<ListingError>) {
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
        let options = ReadOptions { deleted: self.follows_moves(), ..self.options };
        for root in roots {
            let mut results = list_filtered_tree(self.drive, root, true, false, options, &is_skipped);
            while let Some(result) = results.next().await {
                result.map_or_else(|error| errors.push(error), |listed| entries.push(listed));
            }
        }
        let (deletions, entries): (_, Vec<_>) = entries.into_iter().partition(|listed| listed.entry.deleted);
        // With deletions, a directory that is gone has a listing too.
        if options.deleted && entries.is_empty() && errors.is_empty() && !self.root.is_root() {
            let error = self.drive.get_info(self.root, self.options).await.err();
            errors.extend(error.map(|error| ListingError { path: self.root.to_string(), error }));
        }
        ([entries, deletions], errors)
    }

    /// Returns whether [`Self::complete_file_sets`] also finds each file that was moved during the listings.
    pub fn follows_moves(&self) -> bool {
        self.options.consistency == Consistency::Latest && self.options.at.is_none()
    }

    /// Lists the tree again until the entries have all parts of each file set or none.
    pub async fn complete_file_sets(&mut self) {
        if self.options.at.is_some() || self.entries.is_empty() {
            return;
        }
        if self.follows_moves() {
            // The next listing shows what has become of such a directory.
            self.errors.retain(|failure| !matches!(failure.error, DriveError::NotFound { .. }));
        }
        let mut time_ns =
            self.entries.iter().chain(&self.deletions).map(|listed| listed.entry.saved_ns).max().unwrap_or(0);
        let (mut peer_times, mut past_directories) = (HashMap::new(), HashSet::new());
        for listing_count in 1..=MAX_LISTING_COUNT {
            if listing_count == LISTINGS_BEFORE_PEER_TIMES {
                for TreeEntry { entry, .. } in
                    self.entries.iter().chain(self.deletions.iter().filter(|it| it.entry.saved_ns <= time_ns))
                {
                    let peer_time_ns = peer_times.entry(entry.peer.clone()).or_insert(entry.saved_ns);
                    *peer_time_ns = entry.saved_ns.max(*peer_time_ns);
                }
            }
            let ([listing, deletions], errors) = self.list_entries().await;
            self.errors
                .extend(errors.into_iter().filter(|failure| !matches!(failure.error, DriveError::NotFound { .. })));
            let first_time_ns = time_ns;
            if listing_count == 1 && self.follows_moves() {
                // A directory may have left its path after the first listing had read its parent.
                let paths: HashSet<_> = self.iterate_directories().map(|listed| listed.path.fold()).collect();
                let heads = listing.iter().chain(&deletions).filter(|listed| paths.contains(&listed.path.fold()));
                time_ns = heads.map(|listed| listed.entry.saved_ns).fold(time_ns, i64::max);
            }
            let directories = listing.iter().filter(|listed| listed.entry.kind == FileKind::Directory);
            let directory_ids =
                HashMap::from_iter(directories.map(|it| (it.path.fold(), it.entry.directory_id.clone())));
            let get_time =
                |peer: Option<&String>| peer.and_then(|peer| peer_times.get(peer)).copied().unwrap_or(time_ns);
            let advance = async {
                let is_changed = self.advance_entries(listing, deletions, get_time).await?;
                Ok(self.add_past_directories(&directory_ids, &mut past_directories, time_ns).await? || is_changed)
            };
            match advance.await {
                Ok(false) if time_ns == first_time_ns => return,
                Ok(_) => {}
                Err(failure) => return self.errors.push(failure),
            }
        }
        let error = DriveError::Unavailable(format!("the tree changed during {MAX_LISTING_COUNT} listings"));
        self.errors.push(ListingError { path: self.root.to_string(), error });
    }

    fn iterate_directories(&self) -> impl Iterator<Item = &TreeEntry> {
        self.entries.iter().filter(|listed| listed.entry.kind == FileKind::Directory)
    }

    /// Adds the entries that each directory had at `time_ns`, if the last listing, which had `directory_ids` by folded path,
    /// could not read it, and it is not among `visited_paths`. Returns whether there was such an entry.
    async fn add_past_directories(
        &mut self,
        directory_ids: &HashMap<String, Option<String>>,
        visited_paths: &mut HashSet<String>,
        time_ns: i64,
    ) -> Result<bool, ListingError> {
        let is_gone = |TreeEntry { path, entry }: &&TreeEntry| {
            let is_listed = directory_ids
                .get(&path.fold())
                .is_some_and(|id| entry.directory_id.is_none() || *id == entry.directory_id);
            self.follows_moves() && !is_listed && !self.is_failed(path)
        };
        let paths = Vec::from_iter(self.iterate_directories().filter(is_gone).map(|listed| listed.path.clone()));
        if paths.is_empty() {
            return Ok(false);
        }
        let mut keys: HashSet<_> = self.entries.iter().map(build_key).collect();
        let (options, mut is_changed) = (ReadOptions { at: Some(time_ns), ..self.options }, false);
        let mut absent_paths = Vec::<DrivePath>::new();
        for path in paths {
            if !visited_paths.insert(path.fold()) || absent_paths.iter().any(|absent| path.starts_with(absent)) {
                continue;
            }
            let mut results = list_filtered_tree(self.drive, path.clone(), true, false, options, self.is_excluded);
            while let Some(result) = results.next().await {
                match result {
                    Ok(listed) => {
                        visited_paths.extend((listed.entry.kind == FileKind::Directory).then(|| listed.path.fold()));
                        if keys.insert(build_key(&listed)) {
                            self.entries.push(listed);
                            is_changed = true;
                        }
                    }
                    Err(ListingError {
                        path: failed_path,
                        error: DriveError::NotFound { .. } | DriveError::PathConflict(_),
                    }) if failed_path == path.as_str() => absent_paths.push(path.clone()),
                    Err(failure) => return Err(failure),
                }
            }
        }
        for absent_path in absent_paths {
            let is_below = |listed: &TreeEntry| listed.path.starts_with(&absent_path);
            let has_file = |listed: &TreeEntry| {
                listed.entry.kind == FileKind::File && is_below(listed) && listed.path.fold() != absent_path.fold()
            };
            if !self.entries.iter().any(has_file) {
                self.entries.retain(|listed| listed.entry.kind == FileKind::File || !is_below(listed));
            }
        }
        Ok(is_changed)
    }

    /// Applies the changes that another `listing` and its `deletions` reveal, up to the time that `get_time` has for their peer. Returns
    /// whether there was one.
    async fn advance_entries(
        &mut self,
        listing: Vec<TreeEntry>,
        deletions: Vec<TreeEntry>,
        get_time: impl Fn(Option<&String>) -> i64 + Copy,
    ) -> Result<bool, ListingError> {
        let mut visited_keys: HashSet<_> = listing.iter().map(build_key).collect();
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
        let known_deletions: HashSet<_> = self.deletions.iter().map(|it| (it.entry.file_id, it.entry.etag)).collect();
        let mut is_changed = false;
        for deletion @ TreeEntry { path, entry } in &deletions {
            let is_new = !known_deletions.contains(&(entry.file_id, entry.etag));
            // The destination of such a move may have been read before it.
            is_changed |= is_new && entry.saved_ns <= get_time(Some(&entry.peer));
            let key = build_key(deletion);
            let index = indexes.get(&key).copied();
            if (index.is_none() && is_new || index.is_some() && entry.kind == FileKind::File)
                && visited_keys.insert(key.clone())
            {
                indexes.remove(&key);
                changes.push((path.clone(), index, Some(entry.clone())));
            }
        }
        self.deletions = deletions;
        let missing_indexes = indexes.into_iter().filter(|((_, is_file), _)| *is_file).map(|(_, index)| index);
        let missing_files = missing_indexes.map(|index| (self.entries[index].path.clone(), Some(index), None));
        changes.extend(missing_files.filter(|(path, ..)| !self.is_failed(path)));
        let (drive, options, entries) = (self.drive, self.options, &mut self.entries);
        let mut lookups = stream::iter(changes)
            .map(|(path, index, later_entry)| async move {
                let is_listed = later_entry.as_ref().is_some_and(|entry| !entry.deleted);
                let time_ns = get_time(later_entry.as_ref().map(|entry| &entry.peer));
                let kind = later_entry.as_ref().map_or(FileKind::File, |entry| entry.kind);
                // A new path may be one to which a directory with older files was moved.
                let entry = match later_entry.filter(|entry| is_listed && index.is_some() && entry.saved_ns <= time_ns)
                {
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
        let mut removed_paths = HashSet::new();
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

fn build_key(listed: &TreeEntry) -> (String, bool) {
    (listed.path.fold(), listed.entry.kind == FileKind::File)
}

fn is_later(entry: &DirectoryEntry, other: &DirectoryEntry) -> bool {
    entry.version > other.version || entry.file_id != other.file_id
}
