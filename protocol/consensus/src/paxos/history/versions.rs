//! Finds versions in the history, which is ordered by slot.

use std::ops::RangeInclusive;

use meshdrive_core::codec::encode;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{FileKey, Slot, Version};
use meshdrive_core::record::{LogId, Record, RecordKind, SignedRecord};

use super::{History, REPLY_BYTES};
use crate::paxos::messages::{SlotRange, VersionPage};

/// The most records that one request reads. Leases and no-ops fill slots without adding versions.
const MAX_SCANNED_RECORDS: usize = 4096;

impl History {
    /// Returns this peer's entries in `versions`, or as many of them as fit in a reply.
    pub fn read_versions(&self, file_key: FileKey, versions: &RangeInclusive<Version>) -> VersionPage {
        // The slot before may be an intent that holds the first version.
        let first_slot = self.find_first_slot(file_key, *versions.start()) - 1;
        let records = self.iterate_records(&SlotRange { file_key, slots: first_slot..=Slot::MAX });
        let (mut entries, mut open_intents, mut byte_count) = (Vec::<Entry>::new(), Vec::new(), 0);
        let mut previous: Option<SignedRecord> = None;
        for record in records.take(MAX_SCANNED_RECORDS) {
            let is_open_intent = |previous: &&SignedRecord| {
                previous.slot + 1 < record.slot
                    && previous.get_intent().is_some_and(|intent| versions.contains(&intent.entry.version))
            };
            if let Some(intent_record) = previous.as_ref().filter(is_open_intent) {
                byte_count += encode(intent_record).len();
                open_intents.push(intent_record.clone());
            }
            for entry in list_effective_entries(previous.as_deref(), &record) {
                if versions.contains(&entry.version) && entries.last().is_none_or(|last| last.version < entry.version) {
                    byte_count += encode(entry).len();
                    entries.push(entry.clone());
                }
            }
            if record.get_version() >= *versions.end() || byte_count >= REPLY_BYTES {
                break;
            }
            previous = Some(record);
        }
        VersionPage { entries, open_intents, collection: self.report_collection(file_key) }
    }

    /// Returns the lowest slot from which on every record here has at least `version`.
    fn find_first_slot(&self, file_key: FileKey, version: Version) -> Slot {
        let (mut low, mut high) = (1, self.heads.get_slot(LogId::File(file_key)) + 1);
        while low < high {
            let middle = low.midpoint(high);
            match self.iterate_records(&SlotRange { file_key, slots: middle..=high - 1 }).next() {
                Some(record) if record.get_version() < version => low = record.slot + 1,
                _ => high = middle,
            }
        }
        low
    }
}

/// Returns the versions that `record` proves to exist, oldest first. That includes the entry of an intent in
/// `previous` on which `record` builds.
fn list_effective_entries<'a>(previous: Option<&'a Record>, record: &'a Record) -> Vec<&'a Entry> {
    if !matches!(record.kind, RecordKind::Write { .. }) {
        return record.entry.iter().collect();
    }
    let written = record.list_new_entries();
    let intent = previous.filter(|previous| previous.slot + 1 == record.slot).and_then(Record::get_intent);
    let is_base = |entry: &&Entry| written.first().is_some_and(|first| first.version == entry.version + 1);
    let base = intent.map(|intent| &intent.entry).filter(is_base);
    base.into_iter().chain(written).collect()
}
