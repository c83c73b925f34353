//! Identifies the choice of records that a shard's history has where no hash chain decides.
//!
//! After a restore, a slot that the newest states lack may be filled from an older state or from votes. Such a record need
//! not be an ancestor of the head, and two states can have different ones. So one acceptor *rebuilds* the history for the
//! whole epoch. Servers with the same rebuild epoch agree on every slot below a head that both have kept.

use meshdrive_core::environment::{StorageError, Table, WriteBatch};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::ShardId;

use crate::heads::{HeadStore, QueuedChange};

/// Maps a shard to the last epoch that has rebuilt its history, if any has.
pub(super) const REBUILD_EPOCHS: Table = Table(27);
/// The resets of the change queue in one database write.
const RESET_PAGE_LENGTH: usize = 256;

impl HeadStore {
    /// Returns the last epoch that has rebuilt this server's history of `shard`.
    pub(crate) fn get_rebuild_epoch(&self, shard: ShardId) -> EpochId {
        self.environment.database.get_value(REBUILD_EPOCHS, &shard.0.to_be_bytes()).unwrap_or_default()
    }

    /// Stores `epoch` as the rebuild epoch of `shard`, and resets what was derived from the shard's earlier history.
    pub(crate) async fn set_rebuild_epoch(&self, shard: ShardId, epoch: EpochId) -> Result<(), StorageError> {
        let (database, mut after) = (&self.environment.database, None);
        while self.get_queued_logs().is_some() {
            let (heads, mut batch) = (self.list_shard(shard, after, RESET_PAGE_LENGTH), WriteBatch::default());
            let Some(last_head) = heads.last() else { break };
            after = Some(last_head.log);
            for file_key in heads.iter().filter_map(|head| head.get_file_key()) {
                self.queue_change(file_key, QueuedChange { is_reset: true, entries: Vec::new() }, &mut batch);
            }
            database.write(batch);
            // Without backpressure from the disk, the resets would accumulate in memory.
            database.sync().await?;
        }
        database.put_value(REBUILD_EPOCHS, shard.0.to_be_bytes(), &epoch);
        Ok(())
    }
}
