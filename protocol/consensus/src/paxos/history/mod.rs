//! The decided records below the heads of the file logs for which this peer is an acceptor.
//!
//! A head moves here, with its request IDs, in the database write that replaces it. If the new head skips slots, the
//! same write records the gap. An acceptor votes in slot `n + 1` only while its head is at slot `n`, so each record
//! below a decided one is in the history of a quorum. A lookup at any quorum is therefore complete despite gaps,
//! for the records that were superseded after the horizon.

mod collection;
mod gaps;
mod versions;

use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::encode;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Database, Environment, Table, WriteBatch, get_prefix_end};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{FileKey, RequestId, ShardId, Slot};
use meshdrive_core::record::{LogId, Record, RecordKind, SignedRecord};
use meshdrive_roster::RosterStore;
use tokio::sync::Semaphore;

use self::collection::{COLLECTED_PREFIXES, HEAD_STAMPS};
use crate::heads::HeadStore;
use crate::paxos::messages::{ReadRecords, ReadVersions, RecordPage, SlotRange, VersionPage};

/// Maps a shard, a file key and a slot to the decided [`SignedRecord`].
const RECORDS: Table = Table(33);
/// Maps a shard, a file key and a request ID to the slot in [`RECORDS`] that has it.
const REQUESTS: Table = Table(34);
/// Has a [`SlotRange`] for each run of slots that [`RECORDS`] may lack. Ranges may overlap.
const GAPS: Table = Table(35);

/// A reply ends with the record or entry that reaches this size.
const REPLY_BYTES: usize = 256 << 10;
/// The most rows in one database scan, and the most ranges in one request.
const PAGE_LENGTH: usize = 256;
/// The most history requests in flight for all shards together, which bounds the memory of a catch-up.
const MAX_CONCURRENT_TRANSFERS: usize = 16;

pub struct History {
    environment: Environment,
    database: Arc<dyn Database>,
    roster: Arc<RosterStore>,
    heads: Arc<HeadStore>,
    transfer_permits: Semaphore,
    /// Serializes the updates of collected prefixes.
    prefix_lock: DiskMutex<()>,
}

/// Returns the request IDs that `record` decides. An intent's entry is not among them, since it may be aborted.
pub fn list_request_ids(record: &Record) -> Vec<RequestId> {
    let entries = if matches!(record.kind, RecordKind::Write { .. }) { record.list_new_entries() } else { Vec::new() };
    let entry_ids = entries.into_iter().map(|entry| entry.request_id).filter(|id| *id != record.request_id);
    entry_ids.chain([record.request_id]).collect()
}

impl History {
    pub fn start(environment: Environment, roster: Arc<RosterStore>, heads: Arc<HeadStore>) -> Arc<Self> {
        let (database, transfer_permits) = (environment.database.clone(), Semaphore::new(MAX_CONCURRENT_TRANSFERS));
        let history = Arc::new(Self {
            environment,
            database,
            roster,
            heads,
            transfer_permits,
            prefix_lock: DiskMutex::default(),
        });
        history.serve_requests();
        history
    }

    /// Keys begin with the shard, so that a shard's rows can be listed and deleted.
    fn encode_key(&self, file_key: FileKey, suffix: &[u8]) -> Vec<u8> {
        let shard = self.roster.get_roster().get_directory_shard(file_key.directory);
        [&shard.0.to_be_bytes()[..], &file_key.to_bytes(), suffix].concat()
    }

    /// Adds to `batch` what follows from replacing the head `previous` by one at `new_slot`.
    pub fn archive_head(
        &self,
        file_key: FileKey,
        previous: Option<&CertifiedRecord>,
        new_slot: Slot,
        batch: &mut WriteBatch,
    ) {
        if let Some(previous) = previous {
            self.put_record(file_key, &previous.signed, batch);
        }
        let first_slot = previous.map_or(0, |previous| previous.slot) + 1;
        self.put_gap(&SlotRange { file_key, slots: first_slot..=new_slot - 1 }, batch);
    }

    fn put_record(&self, file_key: FileKey, record: &SignedRecord, batch: &mut WriteBatch) {
        batch.put(RECORDS, self.encode_key(file_key, &record.slot.to_be_bytes()), record);
        for request_id in list_request_ids(record) {
            batch.put(REQUESTS, self.encode_key(file_key, &request_id.0), &record.slot);
        }
    }

    fn delete_record(&self, file_key: FileKey, record: &Record, batch: &mut WriteBatch) {
        batch.delete(RECORDS, self.encode_key(file_key, &record.slot.to_be_bytes()));
        list_request_ids(record).iter().for_each(|id| batch.delete(REQUESTS, self.encode_key(file_key, &id.0)));
    }

    /// Returns the record below the head that has `request_id`.
    pub fn find_request(&self, file_key: FileKey, request_id: RequestId) -> Option<SignedRecord> {
        let slot: Slot = self.database.get_value(REQUESTS, &self.encode_key(file_key, &request_id.0))?;
        let record = self.database.get_value::<SignedRecord>(RECORDS, &self.encode_key(file_key, &slot.to_be_bytes()));
        // The record with that ID may have been undone, and its slot decided again.
        record.filter(|record| list_request_ids(record).contains(&request_id))
    }

    /// Returns the decided record of `slot`, if this peer has it.
    pub fn get_record(&self, file_key: FileKey, slot: Slot) -> Option<SignedRecord> {
        self.find_record_from(file_key, slot..=slot)
    }

    /// Returns the first decided record in `slots` that this peer has.
    pub fn find_record_from(&self, file_key: FileKey, slots: RangeInclusive<Slot>) -> Option<SignedRecord> {
        self.iterate_records(&SlotRange { file_key, slots }).next()
    }

    /// Returns the records of `file_key` after `slot` from which this peer's head provably descends, the head first.
    ///
    /// A row below a gap proves nothing, since an older state may have supplied it from a history that is undone.
    pub fn iterate_head_ancestors(
        &self,
        file_key: FileKey,
        slot: Slot,
    ) -> impl Iterator<Item = SignedRecord> + use<'_> {
        let head = self.heads.get_head(LogId::File(file_key)).map(|head| head.signed.clone());
        let find_parent = move |child: &SignedRecord| {
            let parent_slot = child.slot.checked_sub(1).filter(|&parent_slot| parent_slot > slot)?;
            let parent = self.find_record_from(file_key, parent_slot..=parent_slot)?;
            (parent.compute_hash() == child.previous_hash).then_some(parent)
        };
        std::iter::successors(head.filter(|head| head.slot > slot), find_parent)
    }

    /// Returns this peer's decided records in `range`, the head included, in slot order.
    fn iterate_records(&self, range: &SlotRange) -> impl Iterator<Item = SignedRecord> + use<'_> {
        let file_key = range.file_key;
        // The head is read first, because it may move into the history meanwhile.
        let head = self.heads.get_head(LogId::File(file_key));
        let last_slot = (*range.slots.end()).min(head.as_ref().map_or(0, |head| head.slot - 1));
        let head = head.filter(|head| range.slots.contains(&head.slot)).map(|head| head.signed.clone());
        // Pages grow, because many callers need only the first record.
        let (mut next_slot, mut limit) = (*range.slots.start(), 1);
        let read_page = move || {
            (next_slot <= last_slot).then_some(())?;
            let [start, end] = [next_slot, last_slot].map(|slot| self.encode_key(file_key, &slot.to_be_bytes()));
            let rows = self.database.scan(RECORDS, Bound::Included(&start), Bound::Included(&end), limit);
            let page: Vec<SignedRecord> = rows.iter().map(|(_, value)| self.database.decode_value(value)).collect();
            (next_slot, limit) = (page.last()?.slot + 1, (limit * 4).min(PAGE_LENGTH));
            Some(page)
        };
        std::iter::from_fn(read_page).flatten().chain(head)
    }

    fn read_pages(&self, ranges: &[SlotRange]) -> Vec<RecordPage> {
        let (mut pages, mut byte_count) = (Vec::new(), 0);
        for range in ranges.iter().take(PAGE_LENGTH) {
            let mut records = Vec::new();
            for record in self.iterate_records(range) {
                byte_count += encode(&record).len();
                records.push(record);
                if byte_count >= REPLY_BYTES {
                    pages.push(RecordPage {
                        records,
                        is_truncated: true,
                        collection: self.report_collection(range.file_key),
                    });
                    return pages;
                }
            }
            pages.push(RecordPage { records, is_truncated: false, collection: self.report_collection(range.file_key) });
        }
        pages
    }

    /// Deletes one page of the rows of `shard`, and returns whether there were any.
    pub fn delete_page(&self, shard: ShardId) -> bool {
        let prefix = shard.0.to_be_bytes();
        let end = get_prefix_end(&prefix);
        let mut batch = WriteBatch::default();
        for table in [COLLECTED_PREFIXES, HEAD_STAMPS, GAPS, REQUESTS, RECORDS] {
            let rows =
                self.database.scan(table, Bound::Included(&prefix), end.as_ref().map(Vec::as_slice), PAGE_LENGTH);
            rows.into_iter().for_each(|(key, _)| batch.delete(table, key));
        }
        let has_rows = !batch.changes.is_empty();
        if has_rows {
            self.database.write(batch);
        }
        has_rows
    }

    /// Returns whether this peer's state of the shard of `file_key` has `epoch`.
    pub fn has_epoch(&self, file_key: FileKey, epoch: EpochId) -> bool {
        self.heads.get_state_epoch(self.roster.get_roster().get_directory_shard(file_key.directory)) == Some(epoch)
    }

    /// Within an epoch decided records never change, so a peer that is catching up may serve those that it has.
    fn serve_requests(self: &Arc<Self>) {
        self.environment.serve(self, |this, _, ReadRecords(ranges, epoch)| async move {
            let has_epoch = ranges.first().is_some_and(|range| this.has_epoch(range.file_key, epoch));
            if has_epoch { this.read_pages(&ranges) } else { Vec::new() }
        });
        self.environment.serve(self, |this, _, ReadVersions { file_key, versions, epoch }| async move {
            if this.has_epoch(file_key, epoch) {
                this.read_versions(file_key, &versions)
            } else {
                VersionPage::default()
            }
        });
    }
}
