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
/// Maps a file key and a version that is lost, or that is no part, to the next version that may be a part.
const PART_LINKS: Table = Table(77);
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
        std::iter::from_fn(move || self.take_newest_part(&mut range))
    }

    /// Removes the newest part from `range` if it is stored here, and the lost ones above it in any case.
    fn take_newest_part(&self, range: &mut PartRange) -> Option<Entry> {
        let database = &self.environment.database;
        loop {
            let key = (!range.is_empty()).then(|| encode_key(range.file_key, range.last_version))?;
            if let Some(part) = database.get_value(PAST_PARTS, &key) {
                *range = range.remove_part(&part);
                return Some(part);
            }
            range.last_version = database.get_value(PART_LINKS, &key)?;
        }
    }

    /// Returns the rest of `range` from its newest part that is neither stored here nor lost.
    pub fn find_missing_parts(&self, mut range: PartRange) -> PartRange {
        while self.take_newest_part(&mut range).is_some() {}
        range
    }

    /// Stores the newest parts of `range` from the acceptors' history. After a failure they stay missing.
    pub async fn fetch_part_history(&self, range: PartRange, timeout: Duration) {
        let after = range.after.max(range.last_version.saturating_sub(HISTORY_PAGE_LENGTH));
        let versions = after.saturating_add(1)..=range.last_version;
        let Ok(entries) = self.consensus.reader.read_versions(range.file_key, versions, timeout).await else { return };
        entries.iter().for_each(|entry| self.store_past_part(range.file_key, entry));
        // The history omits only what a recovery or a restore has lost. Such a part never arrives, so nothing may wait for it.
        let get_newest_part =
            |entry: &Entry| entry.transaction.as_ref().map_or(entry.previous_part_version, |_| entry.version);
        let next_version = entries.last().map_or(after, get_newest_part);
        if next_version < range.last_version {
            self.environment.database.put_value(
                PART_LINKS,
                encode_key(range.file_key, range.last_version),
                &next_version,
            );
        }
    }
}
