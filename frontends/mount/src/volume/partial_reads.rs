//! Remembers the versions of which the user has read only a part, as `head` and file managers do. Such a read does not
//! show that another program's save rests on that version.

use std::ops::Range;
use std::sync::atomic::Ordering;

use meshdrive_client::{Bases, FileBases};
use meshdrive_core::interface::VersionInfo;

use super::{OpenFile, Volume};

/// An inherited etag begins with the ID of its file.
fn create_row_key(etag: &str) -> String {
    format!("partial-{}", &etag[etag.find('"').unwrap_or(0)..])
}

impl Volume {
    fn is_partly_read(&self, etag: &str) -> bool {
        self.bases.get_user_bases(&create_row_key(etag)).get_last_etag().is_some()
    }

    /// Prepares the first read of `version` through `file`, before that read is added to the bases.
    pub(super) fn begin_partial_read(&self, file: &OpenFile, version: &VersionInfo) {
        let bases = self.get_judged_bases(file.opener, version);
        if version.size > 0
            && bases.has_saved_other_version(&version.etag.to_string())
            && !bases.is_known_to_user(&version.etag.to_string())
        {
            self.bases.update_user_bases(&create_row_key(&version.etag.to_string()), |bases| {
                bases.user.record_read(&version.etag.to_string())
            });
        }
        file.is_counting_reads.store(self.is_partly_read(&version.etag.to_string()), Ordering::Relaxed);
    }

    /// Records that the bytes in `range` were read through `file`.
    pub(super) fn record_read_range(&self, file: &OpenFile, range: Range<u64>) {
        let is_counted = file.is_counting_reads.load(Ordering::Relaxed) && !range.is_empty();
        let Some(version) = file.inode.get_saved_version().filter(|_| is_counted) else { return };
        let mut read_ranges = self.read_ranges.lock();
        let mut ranges = read_ranges.remove(&version.etag).unwrap_or_default();
        ranges.insert(range);
        if ranges.gaps(&(0..version.size)).next().is_some() {
            read_ranges.insert(version.etag, ranges);
            return;
        }
        file.is_counting_reads.store(false, Ordering::Relaxed);
        self.bases.update_user_bases(&create_row_key(&version.etag.to_string()), |bases| bases.user = Bases::default());
    }

    /// Returns whether the user's last read is incomplete, and was not made by the program in `bases`.
    pub(super) fn has_only_partial_read(&self, bases: &FileBases) -> bool {
        bases.user.get_last_etag().is_some_and(|etag| !bases.is_known_to_program(etag) && self.is_partly_read(etag))
    }
}
