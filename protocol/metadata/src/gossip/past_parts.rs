//! The superseded versions of a file that were parts of a move or file set.
//!
//! [`Entry::previous_part_version`] links them into a list. A peer stores each part that it sees being replaced, and
//! fetches the others on demand. A file that was never part of a transaction costs nothing.

use std::time::Duration;

use meshdrive_core::entry::Entry;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{FileKey, Version};

use crate::gossip::context::Context;
use crate::gossip::messages::PartRange;

/// Maps a file key and a version to its entry.
const PAST_PARTS: Table = Table(49);
/// Versions in one request to an acceptor. A file that is saved by rename has a part in each.
const HISTORY_PAGE_LENGTH: Version = 256;

fn encode_key(file_key: FileKey, version: Version) -> Vec<u8> {
    [&file_key.to_bytes()[..], &version.to_be_bytes()].concat()
}

impl Context {
    pub fn store_past_part(&self, file_key: FileKey, entry: &Entry) {
        if entry.transaction.is_some() {
            self.environment.database.put_value(PAST_PARTS, encode_key(file_key, entry.version), entry);
        }
    }

    /// Returns the parts in `range`, newest first, up to the first that is not stored here.
    pub fn iterate_past_parts(&self, mut range: PartRange) -> impl Iterator<Item = Entry> {
        std::iter::from_fn(move || {
            let key = (!range.is_empty()).then(|| encode_key(range.file_key, range.last_version))?;
            self.environment.database.get_value(PAST_PARTS, &key).inspect(|part| range = range.remove_part(part))
        })
    }

    /// Returns the rest of `range` from its newest part that is not stored here.
    pub fn find_missing_parts(&self, range: PartRange) -> PartRange {
        self.iterate_past_parts(range).last().map_or(range, |oldest_part| range.remove_part(&oldest_part))
    }

    /// Stores the newest parts of `range` from the acceptors' history. After a failure they stay missing.
    pub async fn fetch_part_history(&self, range: PartRange, timeout: Duration) {
        let after = range.after.max(range.last_version.saturating_sub(HISTORY_PAGE_LENGTH));
        let versions = after.saturating_add(1)..=range.last_version;
        for entry in self.consensus.reader.read_versions(range.file_key, versions, timeout).await.unwrap_or_default() {
            self.store_past_part(range.file_key, &entry);
        }
    }
}
