//! What pins and events ask of the visibility filter, and record in it.

use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{FileKey, Version};

use crate::gossip::policy::Read;
use crate::gossip::{MetadataReader, ReadPolicy};

impl MetadataReader {
    /// Returns the pinned version of `file_key`, if a read with `policy` may get it in place of a newer one.
    pub fn find_permitted_pinned_entry(&self, file_key: FileKey, policy: ReadPolicy) -> Option<Entry> {
        self.visibility_filter.find_permitted_pinned_entry(file_key, Read::begin(&self.context.environment, policy))
    }

    /// Returns the versions that the transaction of `entry` adds to other logs, as far as this peer stores its primary.
    pub fn list_other_parts(&self, file_key: FileKey, entry: &Entry) -> Vec<(FileKey, Version)> {
        self.visibility_filter.list_other_parts(file_key, entry)
    }

    /// Returns the parts of other files that `entry` depends on, and that a pin must record together with it.
    pub fn list_unsettled_parts(&self, file_key: FileKey, entry: &Entry) -> Vec<(FileKey, Version)> {
        let parts = self.visibility_filter.list_unsettled_parts([(file_key, entry)]);
        parts.into_iter().filter(|&(part_key, _)| part_key != file_key).collect()
    }

    /// Returns the entry at the read watermark of `file_key`, if it is known.
    pub fn get_returned_entry(&self, file_key: FileKey) -> Option<Entry> {
        self.visibility_filter.watermarks.get_watermark(file_key).entry
    }

    /// Records that the tombstone `version` has moved the pinned version of `file_key` out of its pin. Reads get that
    /// version again only as the predecessor of a new file under the name, unless a client has seen the move.
    pub fn record_departure(&self, file_key: FileKey, version: Version) {
        self.visibility_filter.record_departure(file_key, version);
    }

    /// Returns the version of `file_key` that a pin keeps, and whether no client has got a newer one.
    pub fn get_pinned_version(&self, file_key: FileKey) -> Option<(Entry, bool)> {
        self.visibility_filter.get_pinned_version(file_key)
    }

    /// Records that a client gets the event of `entry`.
    pub fn record_event(&self, file_key: FileKey, entry: &Entry) {
        self.visibility_filter.record_returned(file_key, entry);
        self.visibility_filter.record_shown_tombstone(file_key, entry);
    }

    /// Makes the next [`MetadataReader::sync_watermarks`] cover all rows that have been written so far.
    pub fn require_sync(&self) {
        self.visibility_filter.watermarks.require_sync();
    }
}
