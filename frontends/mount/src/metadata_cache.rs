//! Decides which names, attributes and listings may be cached until the peer reports a change.
//!
//! Nothing is cached outside an *epoch*, which is a period in which the mount receives every change. An answer is cached
//! only if it was requested in the current epoch and is not older than a change that was reported.

use std::sync::Arc;

use fuser::INodeNo;
use hashlink::LruCache;
use meshdrive_core::interface::{DirectoryEntry, FileId, VersionInfo};
use meshdrive_core::path::DrivePath;

/// An entry takes about 250 bytes, and is needed until the peer answers with that version.
const MAX_REPORTED_VERSIONS: usize = 65_536;
/// The bound on the entries of all listings. Each takes about 400 bytes.
pub const MAX_LISTED_ENTRIES: usize = 262_144;
const MAX_LISTING_COUNT: usize = 65_536;

pub type Epoch = u64;

/// Identifies one pass over the pages of a directory.
pub type ListingId = u64;

/// A listing of a directory that has not changed since that listing began.
struct Listing {
    id: ListingId,
    /// Sorted by name, and absent until the last page.
    entries: Option<Arc<[DirectoryEntry]>>,
}

impl Listing {
    fn get_entry_count(&self) -> usize {
        self.entries.as_ref().map_or(0, |entries| entries.len())
    }
}

pub struct MetadataCache {
    last_epoch: Epoch,
    last_listing_id: ListingId,
    is_enabled: bool,
    /// The file ID and the version of the last change, by folded path.
    reported_versions: LruCache<String, (FileId, u64)>,
    listings: LruCache<INodeNo, Listing>,
    entry_count: usize,
}

impl MetadataCache {
    pub fn new() -> Self {
        let (reported_versions, listings) = (LruCache::new(MAX_REPORTED_VERSIONS), LruCache::new_unbounded());
        Self { last_epoch: 0, last_listing_id: 0, is_enabled: false, reported_versions, listings, entry_count: 0 }
    }

    pub fn get_epoch(&self) -> Option<Epoch> {
        self.is_enabled.then_some(self.last_epoch)
    }

    /// Prevents caching the answers to the lookups in progress.
    pub fn advance_epoch(&mut self) {
        self.last_epoch += 1;
    }

    /// Removes all listings, and begins an epoch if `is_enabled`.
    pub fn reset_cache(&mut self, is_enabled: bool) {
        self.advance_epoch();
        self.listings.clear();
        (self.is_enabled, self.entry_count) = (is_enabled, 0);
    }

    pub fn record_change(&mut self, version: &VersionInfo) {
        self.reported_versions.insert(version.path.fold(), (version.file_id, version.version));
    }

    /// Returns whether `version` of `file_id` includes the last change of `path`. A pinned file lags until it is downloaded.
    pub fn is_current(&self, path: &DrivePath, file_id: FileId, version: u64) -> bool {
        let reported = self.reported_versions.peek(&path.fold());
        reported.is_none_or(|(reported_id, reported_version)| *reported_id == file_id && *reported_version <= version)
    }

    pub fn get_listing(&mut self, directory: INodeNo) -> Option<(ListingId, Arc<[DirectoryEntry]>)> {
        let listing = self.listings.get(&directory)?;
        Some((listing.id, listing.entries.clone()?))
    }

    /// Call it before the request for the first page of `directory`.
    pub fn begin_listing(&mut self, directory: INodeNo) -> ListingId {
        self.last_listing_id += 1;
        if self.is_enabled {
            self.insert_listing(directory, Listing { id: self.last_listing_id, entries: None });
        }
        self.last_listing_id
    }

    /// Returns whether no change of `directory` can have been missed or reported since the listing `id` began.
    pub fn is_unchanged(&self, directory: INodeNo, id: ListingId) -> bool {
        self.listings.peek(&directory).is_some_and(|listing| listing.id == id)
    }

    /// Caches `entries`, unless the directory at `path` has changed since [`Self::begin_listing`].
    pub fn complete_listing(
        &mut self,
        (directory, path): (INodeNo, &DrivePath),
        id: ListingId,
        mut entries: Vec<DirectoryEntry>,
    ) {
        let is_current = |entry: &DirectoryEntry| {
            let version = path.join(&entry.name).ok().zip(entry.version);
            version.is_some_and(|(path, version)| self.is_current(&path, entry.file_id, version))
        };
        if self.is_unchanged(directory, id) && entries.iter().all(is_current) {
            entries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
            self.insert_listing(directory, Listing { id, entries: Some(entries.into()) });
        }
    }

    pub fn remove_listing(&mut self, directory: INodeNo) {
        self.entry_count -= self.listings.remove(&directory).map_or(0, |listing| listing.get_entry_count());
    }

    fn insert_listing(&mut self, directory: INodeNo, listing: Listing) {
        self.remove_listing(directory);
        self.entry_count += listing.get_entry_count();
        self.listings.insert(directory, listing);
        while (self.entry_count > MAX_LISTED_ENTRIES || self.listings.len() > MAX_LISTING_COUNT)
            && let Some((_, evicted)) = self.listings.remove_lru()
        {
            self.entry_count -= evicted.get_entry_count();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIRECTORY: INodeNo = INodeNo::ROOT;

    /// Lists `plan` in `version`, with `interruption` during the listing. Returns whether the listing is cached.
    fn list_plan(cache: &mut MetadataCache, version: u64, interruption: impl FnOnce(&mut MetadataCache)) -> bool {
        let id = cache.begin_listing(DIRECTORY);
        interruption(cache);
        let entry = DirectoryEntry { name: "Plan".to_owned(), version: Some(version), ..DirectoryEntry::default() };
        cache.complete_listing((DIRECTORY, &DrivePath::ROOT), id, vec![entry]);
        cache.get_listing(DIRECTORY).is_some()
    }

    #[test]
    fn listing_is_cached_only_if_it_cannot_have_missed_a_change() {
        let mut cache = MetadataCache::new();
        assert!(!list_plan(&mut cache, 1, |cache| cache.reset_cache(true)));
        assert!(!list_plan(&mut cache, 1, |cache| cache.remove_listing(DIRECTORY)));
        assert!(list_plan(&mut cache, 1, |_| ()));
        cache.record_change(&VersionInfo { path: "plan".parse().unwrap(), version: 2, ..VersionInfo::default() });
        assert!(!list_plan(&mut cache, 1, |_| ()));
        assert!(list_plan(&mut cache, 2, |_| ()));
        cache.reset_cache(false);
        assert!(cache.get_listing(DIRECTORY).is_none());
    }
}
