//! What a listing of several pages shows in place of deferred versions. Its first page decides that for all.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use meshdrive_core::ids::FileKey;

use crate::gossip::ListedEntry;

/// The most overrides of all listings, about 10 MB. Beyond that, the oldest listings end, but never the newest.
const MAX_OVERRIDE_COUNT: usize = 16_384;

/// The entry that a listing has for a log instead of that of its snapshot, or `None` if it omits the name.
pub(crate) type Overrides = BTreeMap<FileKey, Option<ListedEntry>>;

#[derive(Default)]
pub(crate) struct ListingOverrides {
    listings: VecDeque<(u64, Arc<Overrides>)>,
    last_id: u64,
}

impl ListingOverrides {
    /// Keeps `overrides` for later pages, and returns their ID. Equal ones share it, and empty ones have 0.
    pub fn retain_overrides(&mut self, overrides: Arc<Overrides>) -> u64 {
        if overrides.is_empty() {
            return 0;
        }
        let index = self.listings.iter().position(|(_, kept)| *kept == overrides);
        let listing = index.and_then(|index| self.listings.remove(index)).unwrap_or_else(|| {
            self.last_id += 1;
            (self.last_id, overrides)
        });
        let (id, mut count) = (listing.0, listing.1.len());
        let fits = |(_, kept): &&(u64, Arc<Overrides>)| {
            count += kept.len();
            count <= MAX_OVERRIDE_COUNT
        };
        self.listings.truncate(self.listings.iter().take_while(fits).count());
        self.listings.push_front(listing);
        id
    }

    /// Returns the overrides with `id`, unless they have been displaced.
    pub fn find_overrides(&self, id: u64) -> Option<Arc<Overrides>> {
        let kept = self.listings.iter().find(|(kept_id, _)| *kept_id == id).map(|(_, overrides)| overrides.clone());
        kept.or_else(|| (id == 0).then(Arc::default))
    }
}
