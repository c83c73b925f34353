//! The roster change that continues a drive whose lost servers were a quorum of some shards.
//!
//! Each shard that had a lost acceptor gets two generations. The first is a *merge generation*: it is stopped from the
//! start, so its acceptors only merge their states. In the roster's shard they do so by a cold start, and an ordinary
//! handover to the second follows. A file shard has no ready quorum then, and continues in a new epoch.

use std::collections::BTreeSet;

use meshdrive_core::certificate::{CertifiedRecord, VerificationError};
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::roster::{AcceptorSet, Roster, Shard};
use meshdrive_core::signing::Signer;
use serde::{Deserialize, Serialize};

use crate::acceptors::{check_acceptor_set, select_acceptors};
use crate::change::get_shard_mut;
use crate::error::{RosterError, require};
use crate::keys::Rotation;
use crate::removal::Removal;
use crate::roles::is_server;

/// Removes servers without a handover from them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The lost servers, and nobody else.
    pub removal: Removal,
    /// The next acceptors of each shard that has a lost one, in the order of [`Roster::iterate_shards`].
    acceptor_sets: Vec<(ShardId, AcceptorSet)>,
    /// The key that the lost servers do not get.
    pub rotation: Rotation,
}

/// Returns whether `shard` can decide records, and finish its handover, without the servers that are `is_lost`.
pub fn keeps_quorum(shard: &Shard, is_lost: impl Fn(PeerId) -> bool) -> bool {
    shard.get_active_sets().iter().all(|set| set.has_quorum(|server| !is_lost(server)))
}

fn iterate_acceptors(shard: &Shard) -> impl Iterator<Item = PeerId> {
    shard.get_active_sets().iter().flat_map(|set| &set.acceptors).copied()
}

fn iterate_affected_shards(roster: &Roster, lost_servers: &[PeerId]) -> impl Iterator<Item = ShardId> {
    let is_affected = |shard| iterate_acceptors(shard).any(|server| lost_servers.contains(&server));
    roster.iterate_shards().filter(move |(_, shard)| is_affected(shard)).map(|(id, _)| id)
}

impl Recovery {
    /// Selects new acceptors among the servers of `roster` that `removal` leaves.
    pub fn new(roster: &Roster, removal: Removal, rotation: Rotation) -> Self {
        let select_set = |shard| {
            let acceptors = select_acceptors(roster, shard, |server| !removal.peers.contains(&server));
            (shard, AcceptorSet { acceptors, boot_ids: Vec::new() })
        };
        let acceptor_sets = iterate_affected_shards(roster, &removal.peers).map(select_set).collect();
        Self { removal, acceptor_sets, rotation }
    }

    /// Returns whether this recovery removes `server`.
    pub fn is_lost(&self, server: PeerId) -> bool {
        self.removal.peers.contains(&server)
    }

    /// Returns the other servers of `roster`, in ascending order.
    pub fn list_survivors(&self, roster: &Roster) -> Vec<PeerId> {
        roster.iterate_servers().map(|server| server.id).filter(|&server| !self.is_lost(server)).collect()
    }

    pub(crate) fn validate(&self, roster: &Roster) -> Result<(), RosterError> {
        let Removal { members, peers } = &self.removal;
        let are_servers = members.is_empty() && peers.iter().all(|&peer| is_server(roster, peer));
        require!(are_servers, Invalid, "a recovery removes only servers");
        require!(
            roster.iterate_shards().any(|(_, shard)| !keeps_quorum(shard, |server| self.is_lost(server))),
            Invalid,
            "the drive works without these servers, and needs no recovery; run `meshdrive peer remove --lost`"
        );
        let is_complete = iterate_affected_shards(roster, peers).eq(self.acceptor_sets.iter().map(|(id, _)| *id));
        require!(is_complete, Invalid, "a recovery must replace exactly the shards that have a lost acceptor");
        self.acceptor_sets.iter().try_for_each(|(_, set)| {
            let has_lost_server = set.acceptors.iter().any(|&server| self.is_lost(server));
            require!(!has_lost_server, Invalid, "a lost server cannot be an acceptor");
            check_acceptor_set(roster, set)
        })
    }

    /// Checks the certificate of a recovery that the acceptors of `roster` cannot decide: the vote of every survivor.
    pub(crate) fn verify_unanimous_record(
        &self,
        record: &CertifiedRecord,
        roster: &Roster,
        verifier: &dyn Signer,
    ) -> Result<(), RosterError> {
        let voters = record.votes.iter().map(|vote| vote.acceptor);
        if keeps_quorum(&roster.roster_shard, |server| self.is_lost(server)) || !voters.eq(self.list_survivors(roster))
        {
            return Err(VerificationError::NoQuorum.into());
        }
        let mut recovered_roster = roster.clone();
        self.apply_to(&mut recovered_roster);
        Ok(record.verify(&recovered_roster, verifier).map(drop)?)
    }

    pub(crate) fn apply_to(&self, roster: &mut Roster) {
        let survivors = self.list_survivors(roster);
        // Otherwise a survivor has a vote for each decided record, which the merge keeps.
        let is_lost_quorum = |set: &AcceptorSet| set.has_quorum(|server| self.is_lost(server));
        let lossy_shards =
            roster.iterate_shards().filter(|(_, shard)| shard.get_active_sets().iter().any(is_lost_quorum));
        let lossy_shards = Vec::from_iter(lossy_shards.map(|(id, _)| id));
        if !lossy_shards.is_empty() {
            roster.lossy_recovery_versions.push(roster.version);
            roster.recovered_key_version = roster.key_version;
        }
        for id in lossy_shards {
            roster.shard_recovery_key_versions.entry(id).or_default().push(roster.key_version);
        }
        for (id, acceptor_set) in &self.acceptor_sets {
            let shard = get_shard_mut(roster, *id);
            let mut acceptors = survivors.clone();
            // Without a quorum, the newest head may be on any server that gossip has reached.
            if keeps_quorum(shard, |server| self.is_lost(server)) {
                let old_acceptors: BTreeSet<_> = iterate_acceptors(shard).collect();
                acceptors.retain(|server| old_acceptors.contains(server));
            }
            let merge_generation = shard.get_generation() + 1;
            shard.generations.extend([AcceptorSet { acceptors, boot_ids: Vec::new() }, acceptor_set.clone()]);
            shard.complete_generation = merge_generation;
            roster.merge_generations.insert((*id, merge_generation));
        }
        for server in &self.removal.peers {
            roster.peers[server.0 as usize].removed_at = Some(roster.version);
        }
        roster.recovery_versions.push(roster.version);
    }
}
