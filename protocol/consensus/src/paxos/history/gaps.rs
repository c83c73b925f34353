//! Records the slots that the history lacks, and fetches them from other acceptors.

use std::ops::Bound;

use meshdrive_core::environment::{StorageError, WriteBatch};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{FileKey, PeerId, ShardId, Slot};
use meshdrive_core::record::{LogId, Record, RecordKind, SignedRecord};

use super::{COLLECTED_PREFIXES, GAPS, HEAD_STAMPS, History, PAGE_LENGTH, RECORDS};
use crate::paxos::client::PAGE_TIMEOUT;
use crate::paxos::messages::{ReadRecords, RecordPage, Rejection, SlotRange};

/// Returns whether `later`, which has a higher slot, may descend from `earlier`.
fn may_precede(earlier: &Record, later: &Record) -> bool {
    if earlier.slot + 1 == later.slot {
        return later.previous_hash == earlier.compute_hash();
    }
    let get_request_id = |record: &Record| record.entry.as_ref().map(|entry| entry.request_id);
    match &later.kind {
        RecordKind::Write { batched } => earlier.get_version() + (batched.len() as u64) < later.get_version(),
        _ => earlier.get_version() < later.get_version() || get_request_id(earlier) == get_request_id(later),
    }
}

impl History {
    /// The last slot is inverted, so what remains of a gap sorts after it and no concurrent scan skips it.
    fn encode_gap_key(&self, gap: &SlotRange) -> Vec<u8> {
        self.encode_key(
            gap.file_key,
            [gap.slots.start().to_be_bytes(), (!gap.slots.end()).to_be_bytes()].as_flattened(),
        )
    }

    pub(super) fn put_gap(&self, gap: &SlotRange, batch: &mut WriteBatch) {
        if !gap.slots.is_empty() {
            batch.put(GAPS, self.encode_gap_key(gap), gap);
        }
    }

    /// Records everything below each head of `shard` as a gap. A server has the heads before it becomes an acceptor.
    pub async fn build_gap_index(&self, shard: ShardId) -> Result<(), StorageError> {
        let mut after = None;
        loop {
            let _permit = self.transfer_permits.acquire().await;
            let heads = self.heads.list_shard(shard, after, PAGE_LENGTH);
            let Some(last) = heads.last() else { return Ok(()) };
            after = Some(last.log);
            let mut batch = WriteBatch::default();
            for head in heads {
                if let Some(file_key) = head.get_file_key() {
                    self.put_gap(
                        &SlotRange { file_key, slots: self.get_first_slot(file_key)..=head.slot - 1 },
                        &mut batch,
                    );
                }
            }
            self.database.write(batch);
            self.database.sync().await?;
        }
    }

    /// Returns whether this peer has every record before `head`.
    pub fn is_complete(&self, head: &Record) -> bool {
        let has_gap = |file_key| {
            !self.database.scan_prefix::<SlotRange>(GAPS, &self.encode_key(file_key, &[]), None, 1).is_empty()
        };
        head.slot == 1 || !head.get_file_key().is_some_and(has_gap)
    }

    /// Returns the first shard from `first_shard` on that has a gap.
    pub fn find_shard_with_gaps(&self, first_shard: u16) -> Option<ShardId> {
        let rows = self.database.scan_prefix::<SlotRange>(GAPS, &[], Some(&first_shard.to_be_bytes()), 1);
        Some(self.roster.get_roster().get_directory_shard(rows.first()?.1.file_key.directory))
    }

    /// Stores the records of `page`, and replaces `gap` by the ranges between them.
    fn fill_gap(&self, gap: &SlotRange, page: &RecordPage) -> Result<(), Rejection> {
        let malformed = || Rejection::from_transient("its records do not match the requested slots");
        if page.records.is_empty() {
            return if page.is_truncated { Err(malformed()) } else { Ok(()) };
        }
        let (file_key, mut remaining) = (gap.file_key, gap.slots.clone());
        let mut batch = WriteBatch::default();
        batch.delete(GAPS, self.encode_gap_key(gap));
        for record in &page.records {
            if record.log != LogId::File(file_key) || !remaining.contains(&record.slot) {
                return Err(malformed());
            }
            self.put_gap(&SlotRange { file_key, slots: *remaining.start()..=record.slot - 1 }, &mut batch);
            self.put_record(file_key, record, &mut batch);
            remaining = record.slot + 1..=*remaining.end();
        }
        self.put_gap(&SlotRange { file_key, slots: remaining }, &mut batch);
        self.database.write(batch);
        Ok(())
    }

    /// Returns the gaps that contain the slot of `record`.
    pub fn list_gaps_at(&self, record: &Record) -> Vec<SlotRange> {
        let prefixes = record.get_file_key().map(|file_key| self.encode_key(file_key, &[])).into_iter();
        let gaps = prefixes.flat_map(|prefix| self.database.iterate_prefix::<SlotRange>(GAPS, prefix));
        gaps.map(|(_, gap)| gap).filter(|gap| gap.slots.contains(&record.slot)).collect()
    }

    /// Stores `record` if its slot is in a gap, and the records around that do not contradict it.
    pub fn add_missing_record(&self, record: &SignedRecord) -> Result<(), Rejection> {
        self.list_gaps_at(record).iter().try_for_each(|gap| {
            let mut page = RecordPage { records: vec![record.clone()], is_truncated: false, collection: None };
            self.remove_contradicted_records(gap, &mut page);
            self.fill_gap(gap, &page)
        })
    }

    /// Removes the records of `page` that cannot be in one history with this peer's records around `gap`.
    fn remove_contradicted_records(&self, &SlotRange { file_key, ref slots }: &SlotRange, page: &mut RecordPage) {
        let previous = self.get_record(file_key, slots.start() - 1);
        let next = self.find_record_from(file_key, slots.end() + 1..=Slot::MAX);
        let follows_previous = previous.zip(page.records.first()).is_none_or(|(it, first)| may_precede(&it, first));
        let is_compatible =
            |record: &&SignedRecord| follows_previous && next.as_ref().is_some_and(|next| may_precede(record, next));
        let length = page.records.iter().take_while(is_compatible).count();
        page.is_truncated &= length == page.records.len();
        page.records.truncate(length);
    }

    /// Adds to `batch` what follows from a head at `head_slot` that may not descend from the records of `file_key` here.
    ///
    /// The slots below it become a gap, so their records are replaced by those of other acceptors.
    pub fn rewind_log(&self, file_key: FileKey, head_slot: Slot, batch: &mut WriteBatch) {
        let gaps = self.database.iterate_prefix::<SlotRange>(GAPS, self.encode_key(file_key, &[]));
        gaps.for_each(|(key, _)| batch.delete(GAPS, key));
        [COLLECTED_PREFIXES, HEAD_STAMPS]
            .into_iter()
            .for_each(|table| batch.delete(table, self.encode_key(file_key, &[])));
        self.delete_records(&SlotRange { file_key, slots: head_slot..=Slot::MAX }, batch);
        self.put_gap(&SlotRange { file_key, slots: 1..=head_slot.saturating_sub(1) }, batch);
    }

    /// Adds to `batch` the deletion of each record of `shard` that is within a gap.
    pub fn delete_records_in_gaps(&self, shard: ShardId, batch: &mut WriteBatch) {
        let gaps = self.database.iterate_prefix::<SlotRange>(GAPS, shard.0.to_be_bytes().into());
        gaps.for_each(|(_, gap)| self.delete_records(&gap, batch));
    }

    pub(super) fn delete_records(&self, &SlotRange { file_key, ref slots }: &SlotRange, batch: &mut WriteBatch) {
        let [start, end] = [slots.start(), slots.end()].map(|slot| self.encode_key(file_key, &slot.to_be_bytes()));
        for (_, value) in self.database.scan(RECORDS, Bound::Included(&start), Bound::Included(&end), usize::MAX) {
            self.delete_record(file_key, &self.database.decode_value::<SignedRecord>(&value), batch);
        }
    }

    /// Copies every record that `source`, whose state must have `epoch`, has in this peer's gaps of `shard`. Returns
    /// whether it sent a request, which it does not without gaps.
    pub async fn fill_gaps(&self, shard: ShardId, source: PeerId, epoch: EpochId) -> Result<bool, Rejection> {
        Ok(source != self.environment.peer_id && self.fill_gaps_from(shard, source, epoch, true).await?)
    }

    /// Like [`Self::fill_gaps`]. Unless the heads of `source` `are_ancestors` of this peer's, it takes no record that
    /// this peer's contradict, and what `source` has collected ends no gap.
    ///
    /// If `source` is this peer, the records that [`Self::rewind_log`] has left within gaps fill those.
    pub async fn fill_gaps_from(
        &self,
        shard: ShardId,
        source: PeerId,
        epoch: EpochId,
        are_ancestors: bool,
    ) -> Result<bool, Rejection> {
        let (mut after, mut has_asked): (Option<Vec<u8>>, _) = (None, false);
        let own_epoch = self.heads.get_state_epoch(shard);
        loop {
            let rows = self.database.scan_prefix(GAPS, &shard.0.to_be_bytes(), after.as_deref(), PAGE_LENGTH);
            if rows.is_empty() {
                return Ok(has_asked);
            }
            has_asked = true;
            let _permit = self.transfer_permits.acquire().await;
            let (keys, gaps): (Vec<_>, Vec<SlotRange>) = rows.into_iter().unzip();
            let request = ReadRecords(gaps, epoch);
            let mut pages = match source == self.environment.peer_id {
                true => self.read_pages(&request.0),
                false => {
                    self.environment.call(source, &request, PAGE_TIMEOUT).await.map_err(Rejection::from_transient)?
                }
            };
            if pages.is_empty() {
                return Err(Rejection::Unavailable(format!("peer {source} sent no page of history")));
            }
            let iterate_reports = || pages.iter().filter_map(|page| page.collection.as_ref());
            if let Some(position) = iterate_reports().map(|report| report.roster).max_by_key(|it| it.version) {
                self.roster.fetch_position(position, source, PAGE_TIMEOUT).await.map_err(Rejection::from_transient)?;
            }
            if self.heads.get_state_epoch(shard) != own_epoch {
                return Err(Rejection::Outdated);
            }
            for ((key, gap), page) in keys.into_iter().zip(&request.0).zip(&mut pages) {
                if !are_ancestors {
                    self.remove_contradicted_records(gap, page);
                }
                self.fill_gap(gap, page)?;
                let prefix = page.collection.as_ref().map(|report| &report.prefix).filter(|_| are_ancestors);
                if let Some(prefix) = prefix.filter(|prefix| prefix.first_slot > *gap.slots.start()) {
                    self.adopt_prefix(gap.file_key, prefix);
                }
                if page.is_truncated {
                    break;
                }
                after = Some(key);
            }
            // Without backpressure from the disk, a large history would accumulate in memory.
            self.database.sync().await?;
        }
    }
}
