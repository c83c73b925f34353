//! Deletes the oldest records of each log, and keeps a [`CollectedPrefix`] in their place.

use std::ops::Bound;

use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Table, WriteBatch, get_prefix_end};
use meshdrive_core::ids::{FileKey, ShardId, Signature, Slot};
use meshdrive_core::record::{LogId, Record, RecordKind, SignedRecord};

use super::{GAPS, History, PAGE_LENGTH, RECORDS};
use crate::paxos::collection_clock::{CollectionClock, Stamps, Uptime};
use crate::paxos::messages::epochs::HeadQuery;
use crate::paxos::messages::{CollectedPrefix, CollectionReport, Rejection, SlotRange};

/// Maps a shard and a file key to its [`CollectedPrefix`].
pub(super) const COLLECTED_PREFIXES: Table = Table(151);
/// Maps a shard and a file key to the [`Stamps`] of its head slots, while the log has records in the history.
pub(super) const HEAD_STAMPS: Table = Table(152);

fn abridge_signature(signature: &Signature) -> [u8; 16] {
    truncate_hash(hash_value("collected signature", signature))
}

/// Returns whether `record` must stay, however old it is, in the log of `head`.
///
/// A directory's entry decides parent intents that it does not name. Holders find their trees, and the bases of deltas, in
/// the history, until their version has expired.
fn is_needed(record: &Record, head: &Record) -> bool {
    let get_root = |entry: &Entry| entry.content.as_ref().map(|content| content.root);
    let has_retained_content = |entry: &Entry| {
        entry.version > head.get_expired_version()
            && get_root(entry).is_some_and(|root| Some(root) != head.entry.as_ref().and_then(get_root))
    };
    let mut entries = record.list_new_entries().into_iter().chain(&record.entry);
    entries.any(|entry| entry.directory_id.is_some() || has_retained_content(entry))
}

impl History {
    pub(super) fn read_collected_prefix(&self, file_key: FileKey) -> Option<CollectedPrefix> {
        self.database.get_value(COLLECTED_PREFIXES, &self.encode_key(file_key, &[]))
    }

    /// Returns the lowest slot of `file_key` that is not collected.
    pub fn get_first_slot(&self, file_key: FileKey) -> Slot {
        self.read_collected_prefix(file_key).map_or(1, |prefix| prefix.first_slot)
    }

    /// Describes what is collected of `file_key`. It covers every record that this peer has missed in an earlier read.
    pub(super) fn report_collection(&self, file_key: FileKey) -> Option<CollectionReport> {
        let prefix = self.read_collected_prefix(file_key)?;
        Some(CollectionReport {
            prefix,
            server: self.environment.peer_id,
            roster: self.roster.get_roster().get_position(),
        })
    }

    /// Returns whether the collected records prove that the head descends from the one of `query`.
    pub fn has_collected_ancestor(&self, query: &HeadQuery) -> bool {
        let mut ends = self.read_collected_prefix(query.file_key).into_iter().flat_map(|prefix| prefix.epoch_ends);
        let roster = self.roster.get_roster();
        let is_identified =
            roster.epochs.is_identified_by_roster(roster.get_directory_shard(query.file_key.directory), query.epoch);
        ends.any(|(epoch, slot, signature)| {
            (slot, signature) == (query.slot, abridge_signature(&query.signature))
                || is_identified && epoch == query.epoch && slot > query.slot
        })
    }

    /// Ends the gaps within `prefix`, which another acceptor has collected. The records outside those gaps stay.
    pub(super) fn adopt_prefix(&self, file_key: FileKey, prefix: &CollectedPrefix) {
        let head = self.heads.get_head(LogId::File(file_key));
        // A head that lags is replaced soon, and the gap is then filled again.
        if head.is_some_and(|head| head.slot >= prefix.first_slot && head.get_version() >= prefix.first_version) {
            self.write_prefix(file_key, prefix, WriteBatch::default());
        }
    }

    /// Stores `prefix` together with `batch`, unless a longer one is stored, and removes the gaps within it.
    fn write_prefix(&self, file_key: FileKey, prefix: &CollectedPrefix, mut batch: WriteBatch) {
        let (_guard, key) = (self.prefix_lock.lock(), self.encode_key(file_key, &[]));
        for (gap_key, gap) in self.database.iterate_prefix::<SlotRange>(GAPS, key.clone()) {
            if *gap.slots.start() < prefix.first_slot {
                batch.delete(GAPS, gap_key);
                // A restore may have undone the rows within a gap, and no copy will replace them any more.
                let slots = *gap.slots.start()..=*gap.slots.end().min(&(prefix.first_slot - 1));
                self.delete_records(&SlotRange { file_key, slots }, &mut batch);
                self.put_gap(&SlotRange { file_key, slots: prefix.first_slot..=*gap.slots.end() }, &mut batch);
            }
        }
        if prefix.first_slot > self.get_first_slot(file_key) {
            batch.put(COLLECTED_PREFIXES, key, prefix);
        }
        self.database.write(batch);
    }

    /// Returns the next log of `shard` that has records in the history.
    fn find_next_log(&self, shard: ShardId, after: Option<FileKey>) -> Option<FileKey> {
        let shard_key = shard.0.to_be_bytes();
        let start = after.map(|file_key| self.encode_key(file_key, &Slot::MAX.to_be_bytes()));
        let (start, end) = (Bound::Excluded(start.as_deref().unwrap_or(&shard_key)), get_prefix_end(&shard_key));
        let (key, _) = self.database.scan(RECORDS, start, end.as_ref().map(Vec::as_slice), 1).pop()?;
        Some(FileKey::from_bytes(*key[shard_key.len()..].first_chunk()?))
    }

    /// Deletes the records of `shard` that were superseded before `due_time`, and stamps the present heads.
    ///
    /// With `are_gaps_lost` it continues past gaps. Each write happens under the result of `lock_shard`.
    pub async fn collect_shard<Guard>(
        &self,
        shard: ShardId,
        clock: &CollectionClock,
        (due_time, are_gaps_lost): (Uptime, bool),
        lock_shard: impl Fn() -> Result<Guard, Rejection>,
    ) -> Result<(), Rejection> {
        let mut after = None;
        while let Some(file_key) = self.find_next_log(shard, after) {
            after = Some(file_key);
            // An internal log is a list, which is read from its first version.
            let head = self.heads.get_head(LogId::File(file_key)).filter(|_| !file_key.is_internal());
            let (Some(head), key) = (head, self.encode_key(file_key, &[])) else { continue };
            let old_stamps: Stamps = self.database.get_value(HEAD_STAMPS, &key).unwrap_or_default();
            let mut stamps = old_stamps.clone();
            let due_slot = stamps.take_due_value(due_time).min(head.slot);
            stamps.add_value(head.slot, clock.get_uptime());
            let proven_slot = self.find_lowest_ancestor(file_key, shard, due_slot).await;
            let mut first_slot = 0;
            while let Some((prefix, batch)) = self.plan_deletion(&head, proven_slot..=due_slot, are_gaps_lost) {
                first_slot = prefix.first_slot;
                lock_shard().map(|_guard| self.write_prefix(file_key, &prefix, batch))?;
                // Without backpressure from the disk, the deletions would accumulate in memory.
                self.database.sync().await?;
            }
            lock_shard().map(|_guard| match first_slot >= head.slot {
                true => self.database.delete_value(HEAD_STAMPS, key),
                false if stamps != old_stamps => self.database.put_value(HEAD_STAMPS, key, &stamps),
                false => {}
            })?;
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    /// Returns the slot from which on the head descends from every record here, if any record below `due_slot` is due.
    async fn find_lowest_ancestor(&self, file_key: FileKey, shard: ShardId, due_slot: Slot) -> Slot {
        let first_slot = self.get_first_slot(file_key);
        // Only a restore leaves other records in the history, and begins an epoch.
        if due_slot <= first_slot || self.roster.get_roster().epochs.get_newest_epoch(shard).is_none() {
            return 0;
        }
        let mut lowest_slot = Slot::MAX;
        for record in self.iterate_head_ancestors(file_key, first_slot - 1) {
            lowest_slot = record.slot;
            tokio::task::consume_budget().await;
        }
        lowest_slot
    }

    /// Returns the deletion of the next page of records below the end of `slots`, with the prefix that results.
    ///
    /// `head` descends from those from the start of `slots` on.
    fn plan_deletion(
        &self,
        head: &Record,
        slots: std::ops::RangeInclusive<Slot>,
        are_gaps_lost: bool,
    ) -> Option<(CollectedPrefix, WriteBatch)> {
        let (file_key, roster, (proven_slot, due_slot)) =
            (head.get_file_key()?, self.roster.get_roster(), slots.into_inner());
        let mut prefix = self.read_collected_prefix(file_key).unwrap_or_default();
        let mut records = self.iterate_records(&SlotRange { file_key, slots: 1..=due_slot }).take(PAGE_LENGTH);
        let (mut record, mut batch): (SignedRecord, _) = (records.next()?, WriteBatch::default());
        for successor in records {
            // Another acceptor's prefix may cover records that this one still has.
            let is_next = |slot: Slot, previous_slot: Slot| slot <= prefix.first_slot.max(previous_slot + 1);
            let has_gap = !is_next(record.slot, 0) || !is_next(successor.slot, record.slot);
            if has_gap && !are_gaps_lost || is_needed(&record, head) {
                break;
            }
            self.delete_record(file_key, &record, &mut batch);
            if record.slot >= proven_slot.max(prefix.first_slot) {
                let epoch = roster.epochs.find_id_at(roster.get_log_shard(head.log), record.roster_version);
                prefix.epoch_ends.retain(|&(other_epoch, ..)| other_epoch != epoch);
                prefix.epoch_ends.push((epoch, record.slot, abridge_signature(&record.signature)));
            }
            let first_version = match &successor.kind {
                RecordKind::Write { batched } => successor.get_version().saturating_sub(batched.len() as u64),
                _ => successor.get_version(),
            };
            prefix.first_slot = prefix.first_slot.max(successor.slot);
            prefix.first_version = prefix.first_version.max(first_version);
            record = successor;
        }
        (!batch.changes.is_empty()).then_some((prefix, batch))
    }
}
