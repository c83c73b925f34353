//! Which acceptors may attest the links of a path, and which of them may not know the newest history epoch.

use std::collections::BTreeMap;

use crate::ids::{Generation, PeerId, RosterVersion, ShardId};
use crate::roster::Roster;

/// The exceptions that a fence must know of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AttesterTable {
    /// For each shard, the last generation in which an acceptor does not attest, and that acceptor.
    pub suspensions: BTreeMap<ShardId, (Generation, PeerId)>,
    /// The version of the last roster that has begun an epoch in a hash shard, or 0.
    pub epoch_version: RosterVersion,
    /// The newest generation of each hash shard before that record. A home has one shard, which its own epoch stops.
    pub generations_before_epoch: Vec<Generation>,
}

impl Roster {
    /// Returns the acceptor that does not attest in `generation` of `shard`, so that no fence waits for it.
    pub fn get_suspended_attester(&self, shard: ShardId, generation: Generation) -> Option<PeerId> {
        let &(suspended_generation, acceptor) = self.attesters.suspensions.get(&shard)?;
        (suspended_generation == generation).then_some(acceptor)
    }

    /// Returns the acceptors that may attest in `generation` of `shard`.
    pub fn list_attesters(&self, shard: ShardId, generation: Generation) -> Vec<PeerId> {
        let acceptors = self.get_acceptor_set(shard, generation).into_iter().flat_map(|set| &set.acceptors);
        acceptors.copied().filter(|&peer| Some(peer) != self.get_suspended_attester(shard, generation)).collect()
    }

    /// Returns the active generations of `shard` whose acceptors may attest under a grant that a restore has undone.
    pub fn list_generations_before_epoch(&self, shard: ShardId) -> Vec<Generation> {
        let bounds = self.get_shard(shard).zip(self.attesters.generations_before_epoch.get(usize::from(shard.0)));
        bounds.into_iter().flat_map(|(row, &last_generation)| row.complete_generation..=last_generation).collect()
    }
}
