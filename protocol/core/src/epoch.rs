//! History epochs. A shard without a ready quorum continues only in a new epoch, because its disks may be backups.
//!
//! Within one epoch, all heads of a log are on one hash chain, so slots and versions order them. Across epochs they
//! do not: a restore can undo records, whose slots and versions are then used again.
//!
//! A roster record begins an epoch with a generation. A home that is cut off begins a *local* one within its generation.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::codec::{hash_value, truncate_hash};
use crate::ids::{Ballot, BootId, Generation, PeerId, RosterVersion, ShardId};

/// Identifies an epoch. It is random or a hash of the record that begins the epoch, since a restore would repeat a counter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EpochId(pub u64);

impl EpochId {
    /// The epoch of a new drive, and of all data that releases before 0.3.0 have stored.
    pub const INITIAL: Self = Self(0);
    /// Stands for the state of a peer that has left a roster branch, and has entered no epoch since.
    pub const DISCARDED: Self = Self(u64::MAX);

    /// Returns the ID of a local epoch, given a random `tag`.
    pub fn from_local_tag(tag: u32) -> Self {
        Self(tag.max(1).into())
    }

    /// Returns whether the acceptors of a home have begun this epoch without the roster log.
    pub fn is_local(self) -> bool {
        self != Self::INITIAL && self.0 <= u32::MAX.into()
    }

    /// Returns `ballot` for use in this epoch of a home. The upper half of its nonce is the ID of a local epoch, or 0.
    pub fn tag_ballot(self, ballot: Ballot) -> Ballot {
        let tag = if self.is_local() { self.0 } else { 0 };
        Ballot { nonce: tag << u32::BITS | ballot.nonce & u64::from(u32::MAX), ..ballot }
    }

    /// Returns the local epoch that [`Self::tag_ballot`] has named in `ballot`, which belongs to a home.
    pub fn from_home_ballot(ballot: Ballot) -> Option<Self> {
        Some(Self(ballot.nonce >> u32::BITS)).filter(|id| id.is_local())
    }
}

impl fmt::Display for EpochId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl std::str::FromStr for EpochId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// The decision to begin an epoch in some shards. The other shards keep their epochs, and keep running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochPlan {
    /// The boot ID of each participant, in ascending order of peer IDs.
    pub boot_ids: Vec<(PeerId, BootId)>,
    /// Each shard with its participants: the servers whose states are merged.
    pub shards: Vec<(ShardId, Vec<PeerId>)>,
}

/// One epoch of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Epoch {
    /// Shared by all shards that one record has named.
    pub id: EpochId,
    /// The version of the first roster that has this epoch, or that of the peer that has begun a local one.
    pub roster_version: RosterVersion,
    /// The generation that the epoch begins with.
    pub first_generation: Generation,
    /// Orders the local epochs of one generation, from 1. It is 0 for an epoch that a roster record has begun.
    pub sequence: u32,
    /// The servers whose states it merges, each with the boot ID under which it must be read.
    pub participants: Arc<[(PeerId, BootId)]>,
}

/// The epochs of all shards on one branch of the roster log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EpochTable {
    /// The epochs after the initial one, oldest first.
    shards: BTreeMap<ShardId, Vec<Epoch>>,
    local_digest: u64,
}

impl EpochTable {
    /// Returns the epochs of `shard` after the initial one, oldest first.
    pub fn list_epochs(&self, shard: ShardId) -> &[Epoch] {
        self.shards.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// Returns the newest epoch of `shard`, unless that is the initial one.
    pub fn get_newest_epoch(&self, shard: ShardId) -> Option<&Epoch> {
        self.list_epochs(shard).last()
    }

    /// Returns the ID of the newest epoch of `shard`.
    pub fn get_newest_id(&self, shard: ShardId) -> EpochId {
        self.get_newest_epoch(shard).map_or(EpochId::INITIAL, |epoch| epoch.id)
    }

    /// Returns the first generation of the newest epoch of `shard`.
    pub fn get_first_generation(&self, shard: ShardId) -> Generation {
        self.get_newest_epoch(shard).map_or(0, |epoch| epoch.first_generation)
    }

    /// Returns a digest of the set of local epochs. It is 0 if there are none.
    pub fn get_local_digest(&self) -> u64 {
        self.local_digest
    }

    /// Like [`Self::find_id`], but ignores local epochs.
    pub fn find_roster_id(&self, shard: ShardId, generation: Generation) -> EpochId {
        let epoch = self.list_epochs(shard).iter().rfind(|it| !it.id.is_local() && it.first_generation <= generation);
        epoch.map_or(EpochId::INITIAL, |epoch| epoch.id)
    }

    /// Returns the ID of the last epoch in which `generation` of `shard` has voted or may vote.
    pub fn find_id(&self, shard: ShardId, generation: Generation) -> EpochId {
        let epoch = self.list_epochs(shard).iter().rfind(|epoch| epoch.first_generation <= generation);
        epoch.map_or(EpochId::INITIAL, |epoch| epoch.id)
    }

    /// Returns the ID of the epoch that was the newest of `shard` in roster `version`, without local epochs.
    pub fn find_id_at(&self, shard: ShardId, version: RosterVersion) -> EpochId {
        let epoch = self.list_epochs(shard).iter().rfind(|it| !it.id.is_local() && it.roster_version <= version);
        epoch.map_or(EpochId::INITIAL, |epoch| epoch.id)
    }

    /// Returns whether `id` has every record of `shard` for whose roster version [`Self::find_id_at`] returns it.
    ///
    /// A roster version does not show whether a record was built in a local epoch that followed.
    pub fn is_identified_by_roster(&self, shard: ShardId, id: EpochId) -> bool {
        let mut local_epochs = self.list_epochs(shard).iter().filter(|epoch| epoch.id.is_local());
        local_epochs.all(|epoch| self.find_id_at(shard, epoch.roster_version) != id)
    }

    /// Returns how many epochs of `shard` precede the one with `id`, or `None` if that belongs to another branch.
    pub fn find_depth(&self, shard: ShardId, id: EpochId) -> Option<usize> {
        let index = self.list_epochs(shard).iter().position(|epoch| epoch.id == id);
        index.map(|index| index + 1).or((id == EpochId::INITIAL).then_some(0))
    }

    /// Adds `epoch` to those of `shard`. Only a local one can be older than one of them.
    pub fn add_epoch(&mut self, shard: ShardId, epoch: Epoch) {
        if epoch.id.is_local() {
            self.local_digest ^= u64::from_le_bytes(truncate_hash(hash_value("local epoch id", &(shard, epoch.id))));
        }
        let get_rank = |epoch: &Epoch| (epoch.first_generation, epoch.sequence, epoch.id);
        let epochs = self.shards.entry(shard).or_default();
        epochs.insert(epochs.partition_point(|other| get_rank(other) < get_rank(&epoch)), epoch);
    }
}
