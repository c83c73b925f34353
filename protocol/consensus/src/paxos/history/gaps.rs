//! Records the slots that the history lacks, and fetches them from other acceptors.

use meshdrive_core::environment::{StorageError, WriteBatch};
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::record::{LogId, Record};

use super::{GAPS, History, PAGE_LENGTH};
use crate::paxos::client::PAGE_TIMEOUT;
use crate::paxos::messages::{ReadRecords, RecordPage, Rejection, SlotRange};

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
                    self.put_gap(&SlotRange { file_key, slots: 1..=head.slot - 1 }, &mut batch);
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

    /// Copies every record that `source` has in this peer's gaps of `shard`. Without gaps it sends nothing.
    pub async fn fill_gaps(&self, shard: ShardId, source: PeerId) -> Result<(), Rejection> {
        let mut after: Option<Vec<u8>> = None;
        loop {
            let rows = self.database.scan_prefix(GAPS, &shard.0.to_be_bytes(), after.as_deref(), PAGE_LENGTH);
            if rows.is_empty() || source == self.environment.peer_id {
                return Ok(());
            }
            let _permit = self.transfer_permits.acquire().await;
            let (keys, gaps): (Vec<_>, Vec<SlotRange>) = rows.into_iter().unzip();
            let request = ReadRecords(gaps);
            let pages =
                self.environment.call(source, &request, PAGE_TIMEOUT).await.map_err(Rejection::from_transient)?;
            if pages.is_empty() {
                return Err(Rejection::Unavailable(format!("peer {source} sent no page of history")));
            }
            for ((key, gap), page) in keys.into_iter().zip(&request.0).zip(&pages) {
                self.fill_gap(gap, page)?;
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
