//! Drops the heads of the volumes that only a discarded roster branch has.
//!
//! No epoch can do that: their logs now map to other shards, and the drive gives their numbers to other volumes.

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Volume;

use crate::heads::HeadStore;
use crate::heads::index::{HeadId, STORED_INDEX};
use crate::heads::store::undone::UnverifiedHead;
use crate::heads::store::volume_totals::remove_totals;
use crate::heads::store::{FILE_HEADS, locate_head, update_directory_logs};

/// Maps a file key to the [`UnverifiedHead`] that it had in such a volume, until that is handed over.
const VOLUME_HEADS: Table = Table(216);

/// Takes all heads of `volume`, a row of the discarded `roster`, out of a store that is not open yet. It can be repeated.
pub(in crate::heads) fn remove_volume_heads(database: &(dyn Database + 'static), roster: &Roster, volume: &Volume) {
    let remove_head = |log, mut batch: WriteBatch| {
        let shard = roster.get_log_shard(log);
        let ids = (STORED_INDEX.read_id(database, shard, log), HeadId::default());
        STORED_INDEX.update_head(database, shard, log, ids, &mut batch);
        locate_head(log).into_iter().for_each(|(table, key)| batch.delete(table, key));
        database.write(batch);
    };
    let prefix = DirectoryId::get_volume_prefix(volume.id);
    for (_, record) in database.iterate_prefix::<std::sync::Arc<CertifiedRecord>>(FILE_HEADS, prefix.into()) {
        let (Some(file_key), mut batch) = (record.get_file_key(), WriteBatch::default()) else { continue };
        update_directory_logs(file_key, Some(&record), None, &mut batch);
        let head = UnverifiedHead { file_key, epoch: record.get_epoch(roster), record };
        batch.put(VOLUME_HEADS, file_key.to_bytes(), &head);
        remove_head(LogId::File(file_key), batch);
    }
    remove_totals(database, volume.id);
    volume.home.into_iter().for_each(|home| remove_head(LogId::Control(home.shard), WriteBatch::default()));
}

impl HeadStore {
    /// Hands over the heads that [`remove_volume_heads`] has taken out. All undo hooks must have been added.
    pub(crate) async fn hand_over_volume_heads(&self) {
        let database = &self.environment.database;
        for (key, head) in database.iterate_prefix::<UnverifiedHead>(VOLUME_HEADS, Vec::new()) {
            self.hand_over_removed_head(&head, key);
            tokio::task::consume_budget().await;
        }
    }

    fn hand_over_removed_head(&self, head: &UnverifiedHead, key: Vec<u8>) {
        let (FileKey { directory, .. }, mut batch) = (head.file_key, WriteBatch::default());
        let _guard = self.shard_fingerprints[self.roster.get_roster().get_directory_shard(directory)].lock();
        batch.delete(VOLUME_HEADS, key);
        self.rewind_hook.read().iter().for_each(|hook| hook(head.file_key, 0, &mut batch));
        self.hand_over(Some(head), None, batch, |batch| self.environment.database.write(batch));
    }
}
