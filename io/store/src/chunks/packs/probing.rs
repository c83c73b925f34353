//! Notices a disk that has failed as a whole while nobody reads it. Its files may still report their lengths.

use std::sync::atomic::Ordering;

use meshdrive_core::ids::ObjectId;

use super::Packs;
use crate::chunks::index::{Index, LOCATIONS, Location};
use crate::chunks::pack_directory::Extent;

/// The rows among which a probe looks for a retained copy.
const SAMPLED_ROW_COUNT: usize = 16;

impl Packs {
    /// Reads one byte of a pseudo-random retained copy. If that copy is lost, it checks every pack.
    pub fn probe_retained_copies(&self) {
        let start = ObjectId::compute(&self.probe_count.fetch_add(1, Ordering::Relaxed).to_be_bytes());
        let scan_rows = |after| self.database.scan_prefix::<Location>(LOCATIONS, &[], after, SAMPLED_ROW_COUNT);
        let rows = [Some(&start.0[..]), None].into_iter().flat_map(scan_rows);
        if self.is_first_copy_lost(rows.filter_map(|(key, _)| key.try_into().ok().map(ObjectId))) {
            let packs: Vec<_> = self.index.lock().packs.keys().copied().collect();
            for pack in packs {
                let members = Index::list_members(&*self.database, pack);
                if self.is_first_copy_lost(members.iter().copied()) {
                    members.into_iter().for_each(|id| _ = self.read_object(id));
                }
            }
        }
    }

    /// Probes the first of `ids` that counts as retained, and returns whether that has quarantined it.
    fn is_first_copy_lost(&self, ids: impl Iterator<Item = ObjectId>) -> bool {
        let mut copies =
            ids.filter_map(|id| Some((id, self.find_location(id).filter(|location| location.is_retained())?)));
        copies.next().is_some_and(|(id, Location { extent, .. })| {
            self.files.read_extent(Extent { length: 1, ..extent }).is_err() && matches!(self.read_object(id), Ok(None))
        })
    }
}
