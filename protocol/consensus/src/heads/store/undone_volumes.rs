//! Drops the heads of the volumes that only a discarded roster branch has.
//!
//! No epoch can do that: their logs now map to other shards, and the drive gives their numbers to other volumes. So
//! the name of its volume is recorded for each undone head, and identifies that volume from then on.

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::path::{DrivePath, fold_name};
use meshdrive_core::record::{LogId, Record};
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Volume;

use crate::heads::HeadStore;
use crate::heads::index::{HeadId, STORED_INDEX};
use crate::heads::store::undone::UnverifiedHead;
use crate::heads::store::volume_totals::remove_totals;
use crate::heads::store::{FILE_HEADS, locate_head, update_directory_logs};

/// Maps a file key to the [`UnverifiedHead`] that it had in such a volume, until that is handed over.
const VOLUME_HEADS: Table = Table(216);
/// Maps a file key and the salt of an undone version to the name of the volume in which that was saved.
const VOLUME_NAMES: Table = Table(231);

fn encode_name_key(file_key: FileKey, entry: &Entry) -> Vec<u8> {
    [&file_key.to_bytes()[..], &entry.manifest.salt].concat()
}

/// Returns the keys in [`VOLUME_NAMES`] of the versions in `record`.
fn iterate_name_keys(file_key: FileKey, record: &Record) -> impl Iterator<Item = Vec<u8>> {
    let intents = record.get_intent().into_iter().chain(record.get_parent_intent());
    record.entry.iter().chain(intents.map(|intent| &intent.entry)).map(move |entry| encode_name_key(file_key, entry))
}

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
        iterate_name_keys(file_key, &record).for_each(|key| batch.put(VOLUME_NAMES, key, &volume.name));
        let head = UnverifiedHead { file_key, epoch: record.get_epoch(roster), record };
        batch.put(VOLUME_HEADS, file_key.to_bytes(), &head);
        remove_head(LogId::File(file_key), batch);
    }
    remove_totals(database, volume.id);
    volume.home.into_iter().for_each(|home| remove_head(LogId::Control(home.shard), WriteBatch::default()));
}

impl HeadStore {
    /// Returns the volume in which the undone head with `entry` was saved, unless the volume's number still has that name.
    pub fn find_undone_volume(&self, file_key: FileKey, entry: &Entry) -> Option<DrivePath> {
        let name: String = self.environment.database.get_value(VOLUME_NAMES, &encode_name_key(file_key, entry))?;
        let roster = self.roster.get_roster();
        let volume = roster.get_directory_volume(file_key.directory);
        name.parse().ok().filter(|_| volume.is_none_or(|volume| fold_name(&volume.name) != fold_name(&name)))
    }

    /// Records the volume of the undone `record`, unless [`remove_volume_heads`] has. A later restore may undo it too.
    pub(in crate::heads) fn record_volume_name(&self, file_key: FileKey, record: &Record, batch: &mut WriteBatch) {
        let (roster, database) = (self.roster.get_roster(), &self.environment.database);
        let Some(volume) = roster.get_directory_volume(file_key.directory) else { return };
        for key in iterate_name_keys(file_key, record).filter(|key| database.get(VOLUME_NAMES, key).is_none()) {
            batch.put(VOLUME_NAMES, key, &volume.name);
        }
    }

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
