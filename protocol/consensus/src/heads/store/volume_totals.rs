//! Sums the sizes of the stored heads of each volume. On a server that is the volume's usage.

use std::collections::BTreeMap;

use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::{ShardId, VolumeId};
use meshdrive_core::record::Record;
use parking_lot::Mutex;

use crate::heads::HeadStore;
use crate::heads::store::HeadWrite;

/// Maps a volume and a shard to the volume and its bytes in that shard. The shard's lock protects the row.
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
    pub fn load(database: &(dyn Database + 'static)) -> Self {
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
fn get_counted_bytes(head: &Record) -> u64 {
    head.get_intent().map(|intent| &intent.entry).or(head.entry.as_ref()).map_or(0, |entry| entry.get_quota_bytes())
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
        let [old_bytes, new_bytes] =
            [write.old_head, write.head.map(|head| &**head)].map(|head| head.map_or(0, |head| get_counted_bytes(head)));
        if old_bytes != new_bytes {
            let key = [volume.0.to_be_bytes(), shard.0.to_be_bytes()].concat();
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
