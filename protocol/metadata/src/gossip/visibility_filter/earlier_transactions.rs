//! The transactions before a version. A reader of that version has seen their effect on its file, so their other parts
//! must not be returned as they were before.

use meshdrive_core::entry::Entry;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::FileKey;

use super::transactions::Transactions;
use crate::gossip::messages::PartRange;
use crate::gossip::policy::Read;

/// Maps a file key to the version up to which all of its transactions have raised the read watermarks of their parts.
const RETURNED_PART_VERSIONS: Table = Table(45);

impl Transactions {
    /// Returns the parts before `entry` that no returned version of the file follows.
    pub fn find_unreturned_range(&self, file_key: FileKey, entry: &Entry) -> Option<PartRange> {
        let last_version = Some(entry.previous_part_version).filter(|&version| version > 0)?;
        let after = self.context.environment.database.get_value(RETURNED_PART_VERSIONS, &file_key.to_bytes());
        Some(PartRange { file_key, after: after.unwrap_or(0), last_version }).filter(|range| !range.is_empty())
    }

    /// Returns the stored parts in `range` whose transactions this peer has not returned.
    pub fn iterate_unreturned_parts(&self, range: PartRange) -> impl Iterator<Item = Entry> {
        self.context.iterate_past_parts(range).filter(|part| self.find_unreturned_transaction(part).is_some())
    }

    pub fn record_range_returned(&self, range: PartRange) {
        let database = &self.context.environment.database;
        database.put_value(RETURNED_PART_VERSIONS, range.file_key.to_bytes(), &range.last_version);
    }

    /// Returns whether all parts in `range` are stored, after asking this laptop's servers, or else the acceptors.
    pub async fn fetch_past_parts(&self, range: PartRange, read: Read) -> bool {
        let context = &self.context;
        let mut missing = context.find_missing_parts(range);
        while !missing.is_empty() {
            self.source.refresh_past_parts(missing, read).await;
            if context.find_missing_parts(missing) == missing {
                context.fetch_part_history(missing, context.environment.get_remaining_time(read.deadline)).await;
            }
            let still_missing = context.find_missing_parts(missing);
            if still_missing == missing {
                return false;
            }
            missing = still_missing;
        }
        true
    }
}
