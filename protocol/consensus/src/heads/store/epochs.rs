//! The epoch that this peer's heads of each shard belong to.
//!
//! A shard is *current* while that is the newest epoch in the roster. Otherwise its heads may be undone, so this peer
//! neither passes them on nor builds on them, and it takes no other heads until it has entered the newest epoch.

use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::{Environment, Table, WriteBatch, wait_until};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::ShardId;
use meshdrive_core::roster::{Roster, RosterPosition};
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::heads::store::rebuilds::REBUILD_EPOCHS;
use crate::heads::store::undone::{REPLACED_HEADS, UnverifiedHead};
use crate::heads::store::undone_volumes::remove_volume_heads;
use crate::heads::{HeadError, HeadStore, ShardTable};

/// Maps a shard to its [`StateEpoch`]. The row with the empty key counts the discarded roster branches that they reflect.
const STATE_EPOCHS: Table = Table(25);

/// Describes this peer's state of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::heads) struct StateEpoch {
    /// The last epoch that this peer has entered.
    id: EpochId,
    /// Whether some heads have been replaced by those of a later epoch since.
    pub is_mixed: bool,
    /// Whether this peer has left a roster branch since. Its heads may name that branch's records.
    is_foreign: bool,
    /// Whether some replaced heads wait for their lookup.
    pub has_replaced_heads: bool,
    /// Whether a call waits for the shard to become current.
    #[serde(skip)]
    is_awaited: bool,
}

/// Loads the state of each file shard.
pub(in crate::heads) fn load_state_epochs(
    environment: &Environment,
    roster: &Arc<RosterStore>,
) -> ShardTable<Mutex<StateEpoch>> {
    let (database, branch_count) = (environment.database.clone(), roster.count_discarded_branches());
    let read_state = move |shard: ShardId| {
        database.get_value::<StateEpoch>(STATE_EPOCHS, &shard.0.to_be_bytes()).unwrap_or_default()
    };
    let known_branch_count = environment.database.get_value(STATE_EPOCHS, &[]).unwrap_or(0);
    if known_branch_count != branch_count {
        let (database, mut batch) = (&*environment.database, WriteBatch::default());
        if let Some((old_roster, volumes)) = roster.find_undone_volumes(known_branch_count) {
            volumes.iter().for_each(|volume| remove_volume_heads(database, &old_roster, volume));
            for prefix in volumes.iter().filter_map(|volume| Some(volume.home?.shard.0.to_be_bytes())) {
                let rows = database.iterate_prefix::<UnverifiedHead>(REPLACED_HEADS, prefix.into());
                rows.for_each(|(key, _)| database.delete_value(REPLACED_HEADS, key));
                [STATE_EPOCHS, REBUILD_EPOCHS].into_iter().for_each(|table| database.delete_value(table, prefix));
            }
        }
        for (shard, _) in roster.get_roster().iterate_file_shards() {
            batch.put(STATE_EPOCHS, shard.0.to_be_bytes(), &StateEpoch { is_foreign: true, ..read_state(shard) });
        }
        batch.put(STATE_EPOCHS, [], &branch_count);
        environment.database.write(batch);
    }
    ShardTable::new(roster.clone(), move |shard| Mutex::new(read_state(shard)))
}

/// A server's statement that the heads in its reply are in the history of their shards' newest epochs.
///
/// A certificate of the newest epoch proves that by itself. One of an earlier epoch does not, as it may be undone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// The server's roster.
    pub(in crate::heads) position: RosterPosition,
    /// The shards that the statement excludes, because they are not current at the server.
    excluded_shards: Vec<ShardId>,
    /// The homes whose newest epoch is a local one, which `position` does not show.
    local_epochs: Vec<(ShardId, EpochId)>,
}

impl Voucher {
    /// Returns the epoch of `shard` that this voucher speaks of. `roster` includes its position.
    pub(in crate::heads) fn get_epoch(&self, roster: &Roster, shard: ShardId) -> Option<EpochId> {
        let local_epoch = self.local_epochs.iter().find(|&&(home, _)| home == shard).map(|&(_, epoch)| epoch);
        let find_epoch = || local_epoch.unwrap_or_else(|| roster.epochs.find_id_at(shard, self.position.version));
        (!self.excluded_shards.contains(&shard)).then(find_epoch)
    }
}

impl HeadStore {
    pub(in crate::heads) fn get_state(&self, shard: ShardId) -> StateEpoch {
        self.state_epochs.get(shard).map(|state| *state.lock()).unwrap_or_default()
    }

    /// Changes the state of `shard`, and adds its row to `batch`. The caller holds the shard's lock.
    pub(in crate::heads) fn update_state(
        &self,
        shard: ShardId,
        batch: &mut WriteBatch,
        update: impl FnOnce(&mut StateEpoch),
    ) {
        let mut state = self.state_epochs[shard].lock();
        update(&mut state);
        batch.put(STATE_EPOCHS, shard.0.to_be_bytes(), &*state);
    }

    /// Returns the last epoch of `shard` that this peer has entered, unless it has left a roster branch since.
    pub fn get_state_epoch(&self, shard: ShardId) -> Option<EpochId> {
        Some(self.get_state(shard)).filter(|state| !state.is_foreign).map(|state| state.id)
    }

    /// Returns the epoch whose history has all of this peer's heads of `shard`, or `None` while they are being replaced.
    ///
    /// Of two versions of a file that were read under the same epoch, the higher one descends from the lower one. A
    /// version was read under an epoch if this function returned that epoch both before and after the read.
    pub fn get_history_epoch(&self, shard: ShardId) -> Option<EpochId> {
        Some(self.get_state(shard)).filter(|state| !state.is_mixed && !state.has_replaced_heads).map(|state| state.id)
    }

    /// Returns whether this peer has entered the newest epoch of `shard` in its roster.
    pub fn is_current(&self, shard: ShardId) -> bool {
        self.is_current_in(shard, self.roster.get_roster().epochs.get_newest_id(shard))
    }

    /// Returns whether `shard` is current, and `epoch` is its newest epoch.
    pub fn is_current_in(&self, shard: ShardId, epoch: EpochId) -> bool {
        self.get_state_epoch(shard) == Some(epoch) && self.roster.get_roster().epochs.get_newest_id(shard) == epoch
    }

    /// Returns whether this peer has checked all of its heads of `shard` against the newest epoch in its roster, and has
    /// handed over the undone ones.
    pub fn is_verified(&self, shard: ShardId) -> bool {
        self.is_current(shard) && !self.get_state(shard).has_replaced_heads
    }

    /// Returns the shards for which [`Self::is_verified`] does not hold.
    pub fn list_unverified_shards(&self) -> Vec<ShardId> {
        self.roster.get_roster().iterate_file_shards().map(|(id, _)| id).filter(|&id| !self.is_verified(id)).collect()
    }

    /// Returns when [`Self::is_verified`] holds.
    pub async fn wait_until_verified(&self, shard: ShardId) {
        self.wait_for_state(shard, Self::is_verified).await;
    }

    /// Returns when [`Self::is_current`] holds.
    pub async fn wait_until_current(&self, shard: ShardId) {
        self.wait_for_state(shard, Self::is_current).await;
    }

    async fn wait_for_state(&self, shard: ShardId, condition: fn(&Self, ShardId) -> bool) {
        if !condition(self, shard) {
            self.state_epochs[shard].lock().is_awaited = true;
            self.epoch_changes.notify(usize::MAX);
            wait_until(&self.epoch_changes, || condition(self, shard).then_some(())).await;
        }
    }

    /// Returns when a call waits for `shard` to be current or verified.
    pub(crate) async fn wait_for_demand(&self, shard: ShardId) {
        wait_until(&self.epoch_changes, || self.get_state(shard).is_awaited.then_some(())).await;
    }

    /// Declares that all heads of `shard` belong to `epoch`, together with `batch`. It fails if a later one has begun.
    pub(crate) fn enter_epoch(&self, shard: ShardId, epoch: EpochId, mut batch: WriteBatch) -> Result<(), HeadError> {
        let _guard = self.lock_pending_shard(shard, epoch)?;
        let has_replaced_heads = self.get_state(shard).has_replaced_heads;
        let state = StateEpoch { id: epoch, has_replaced_heads, ..StateEpoch::default() };
        batch.put(STATE_EPOCHS, shard.0.to_be_bytes(), &state);
        self.environment.database.write(batch);
        *self.state_epochs[shard].lock() = state;
        self.epoch_changes.notify(usize::MAX);
        Ok(())
    }

    /// Returns the result of `read_heads` with a voucher for the heads in it.
    pub fn vouch_for<T>(&self, read_heads: impl FnOnce() -> T) -> (T, Voucher) {
        // A shard that is current in this roster has only heads of its history, until a later roster has another epoch.
        let roster = self.roster.get_roster();
        let is_excluded = |&shard: &ShardId| self.get_state_epoch(shard) != Some(roster.epochs.get_newest_id(shard));
        let mut excluded_shards = Vec::from_iter(roster.iterate_file_shards().map(|(id, _)| id).filter(is_excluded));
        let (result, later_roster) = (read_heads(), self.roster.get_roster());
        if later_roster.get_position() != roster.get_position() {
            let is_changed = |&id: &ShardId| later_roster.epochs.get_newest_id(id) != roster.epochs.get_newest_id(id);
            excluded_shards.extend(roster.iterate_file_shards().map(|(id, _)| id).filter(is_changed));
        }
        let homes = roster.iterate_file_shards().skip(roster.count_hash_shards());
        let epochs = homes.map(|(shard, _)| (shard, roster.epochs.get_newest_id(shard)));
        let local_epochs = epochs.filter(|(_, epoch)| epoch.is_local()).collect();
        (result, Voucher { position: roster.get_position(), excluded_shards, local_epochs })
    }

    /// Returns whether `record` was certified in another epoch than the newest of its shard.
    pub fn predates_epoch(&self, record: &CertifiedRecord) -> bool {
        let roster = self.roster.get_roster();
        let shard = roster.get_log_shard(record.log);
        record.get_epoch(&roster) != roster.epochs.get_newest_id(shard)
    }
}
