//! Sums the sizes of the stored heads of each volume. On a server that is the volume's usage.

use std::collections::BTreeMap;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::QUOTA_BLOCK_BYTES;
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::{DirectoryId, ShardId, VolumeId};
use meshdrive_core::record::Record;
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;

use crate::heads::HeadStore;
use crate::heads::store::{FILE_HEADS, HeadWrite};

/// Maps a volume and a shard to the volume and its bytes in that shard. The shard's lock protects the row.
///
/// The row with the empty key has 0 bytes, and says that the heads of storage format 5 are counted.
const SHARD_TOTALS: Table = Table(228);

/// The sum of the stored heads of one volume.
#[derive(Clone, Copy, Default)]
pub struct VolumeTotal {
    /// The sum.
    pub byte_count: u64,
    /// The [`HeadStore::get_totals_revision`] after its last change.
    pub revision: u64,
}

#[derive(Default)]
struct State {
    totals: BTreeMap<VolumeId, VolumeTotal>,
    revision: u64,
}

pub(super) struct VolumeTotals(Mutex<State>);

impl VolumeTotals {
    pub fn load(database: &(dyn Database + 'static), roster: &RosterStore) -> Self {
        if database.get(SHARD_TOTALS, &[]).is_none() {
            count_stored_heads(database, roster);
        }
        let totals = Self(Mutex::default());
        for (_, (volume, byte_count)) in database.iterate_prefix(SHARD_TOTALS, Vec::new()) {
            totals.replace_part(volume, 0, byte_count);
        }
        totals
    }

    fn replace_part(&self, volume: VolumeId, old_bytes: u64, new_bytes: u64) {
        let State { totals, revision } = &mut *self.0.lock();
        *revision += 1;
        let total = totals.entry(volume).or_default();
        let byte_count = total.byte_count.saturating_sub(old_bytes).saturating_add(new_bytes);
        *total = VolumeTotal { byte_count, revision: *revision };
    }
}

/// An intent counts as committed, as nearly all are. Otherwise a moved file would count twice until its settlement.
fn get_counted_bytes(head: &Record, roster: &RosterStore) -> u64 {
    let Some(entry) = head.get_intent().map(|intent| &intent.entry).or(head.entry.as_ref()) else { return 0 };
    // An entry of storage format 5 has its size only in its manifest. Its volume is not closed, so servers have the key.
    let read_size = || {
        let file_key = head.get_file_key().filter(|_| entry.block_count == 0 && entry.content.is_some())?;
        let key = roster.get_manifest_key(file_key.directory, entry.manifest.key_version)?;
        Some(entry.manifest.open(&key, (file_key, entry.version)).ok()?.size)
    };
    read_size()
        .map_or(entry.get_quota_bytes(), |size| size.div_ceil(QUOTA_BLOCK_BYTES).saturating_mul(QUOTA_BLOCK_BYTES))
}

/// Writes the sums of all stored heads, which storage format 5 lacks, in one batch.
fn count_stored_heads(database: &(dyn Database + 'static), roster_store: &RosterStore) {
    let (roster, mut batch) = (roster_store.get_roster(), WriteBatch::default());
    for volume in roster.volumes.list_rows() {
        let (prefix, mut sums) = (DirectoryId::get_volume_prefix(volume.id), BTreeMap::<ShardId, u64>::new());
        for (_, head) in database.iterate_prefix::<CertifiedRecord>(FILE_HEADS, prefix.into()) {
            let sum = sums.entry(roster.get_log_shard(head.log)).or_default();
            *sum = sum.saturating_add(get_counted_bytes(&head, roster_store));
        }
        sums.into_iter()
            .for_each(|(shard, sum)| batch.put(SHARD_TOTALS, build_key(volume.id, shard), &(volume.id, sum)));
    }
    batch.put(SHARD_TOTALS, [], &(VolumeId(0), 0_u64));
    database.write(batch);
}

fn build_key(volume: VolumeId, shard: ShardId) -> Vec<u8> {
    [volume.0.to_be_bytes(), shard.0.to_be_bytes()].concat()
}

/// Deletes the sums of `volume` from a store that is not open yet.
pub(super) fn remove_totals(database: &(dyn Database + 'static), volume: VolumeId) {
    for (key, _) in database.iterate_prefix::<(VolumeId, u64)>(SHARD_TOTALS, volume.0.to_be_bytes().into()) {
        database.delete_value(SHARD_TOTALS, key);
    }
}

impl HeadStore {
    /// Adds to `batch` what makes the sums follow `write`. The caller holds the lock of `shard`.
    pub(super) fn update_totals(&self, write: &HeadWrite, volume: VolumeId, shard: ShardId, batch: &mut WriteBatch) {
        let [old_bytes, new_bytes] = [write.old_head, write.head.map(|head| &**head)]
            .map(|head| head.map_or(0, |head| get_counted_bytes(head, &self.roster)));
        if old_bytes != new_bytes {
            let key = build_key(volume, shard);
            let (_, old_sum): (_, u64) = self.environment.database.get_value(SHARD_TOTALS, &key).unwrap_or((volume, 0));
            let new_sum = old_sum.saturating_sub(old_bytes).saturating_add(new_bytes);
            batch.put(SHARD_TOTALS, key, &(volume, new_sum));
            self.volume_totals.replace_part(volume, old_sum, new_sum);
        }
    }

    /// Returns the sum of the stored heads of `volume`.
    pub fn get_volume_total(&self, volume: VolumeId) -> VolumeTotal {
        self.volume_totals.0.lock().totals.get(&volume).copied().unwrap_or_default()
    }

    /// Returns a number that rises with each change of any volume's sum since this peer's start.
    pub fn get_totals_revision(&self) -> u64 {
        self.volume_totals.0.lock().revision
    }
}
