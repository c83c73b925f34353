//! The epoch that this peer's heads of each shard belong to.

use meshdrive_core::environment::{Table, wait_until};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::ShardId;
use serde::{Deserialize, Serialize};

use crate::heads::HeadStore;

/// Maps a shard to its [`StateEpoch`].
const STATE_EPOCHS: Table = Table(25);

/// Describes this peer's state of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateEpoch {
    /// The last epoch that this peer has entered.
    pub id: EpochId,
    /// Whether some heads have been replaced by those of a later epoch since.
    pub is_mixed: bool,
}

impl HeadStore {
    fn get_state_epoch(&self, shard: ShardId) -> StateEpoch {
        self.environment.database.get_value(STATE_EPOCHS, &shard.0.to_be_bytes()).unwrap_or_default()
    }

    /// Returns the epoch whose history has all of this peer's heads of `shard`, or `None` while they are being replaced.
    ///
    /// Of two versions of a file that were read under the same epoch, the higher one descends from the lower one. A
    /// version was read under an epoch if this function returned that epoch both before and after the read.
    pub fn get_history_epoch(&self, shard: ShardId) -> Option<EpochId> {
        Some(self.get_state_epoch(shard)).filter(|state| !state.is_mixed).map(|state| state.id)
    }

    /// Returns whether this peer has checked all of its heads of `shard` against the newest epoch in its roster, and has
    /// handed over the undone ones.
    pub fn is_verified(&self, shard: ShardId) -> bool {
        self.get_history_epoch(shard).is_some()
    }

    /// Returns when [`Self::is_verified`] holds.
    pub async fn wait_until_verified(&self, shard: ShardId) {
        wait_until(&self.epoch_changes, || self.is_verified(shard).then_some(())).await;
    }
}
