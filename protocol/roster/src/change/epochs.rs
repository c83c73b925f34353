//! The roster change that begins a history epoch in shards without a ready quorum.
//!
//! Each shard gets a generation with the same acceptors, which stops the earlier ones. Its acceptors merge the states of
//! all participants, instead of those of a quorum.

use meshdrive_core::epoch::{Epoch, EpochId, EpochPlan};
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::roster::{AcceptorSet, Roster, Shard};

use crate::acceptors::are_distinct;
use crate::change::get_shard_mut;
use crate::change::recovery::keeps_quorum;
use crate::error::{RosterError, require};
use crate::roles::is_server;

pub(crate) fn check_epoch_plan(roster: &Roster, plan: &EpochPlan) -> Result<(), RosterError> {
    let servers = Vec::from_iter(plan.boot_ids.iter().map(|&(server, _)| server));
    let are_servers = are_distinct(&servers) && servers.iter().all(|&server| is_server(roster, server));
    require!(are_servers, Invalid, "the participants of an epoch must be distinct servers");
    plan.shards.iter().try_for_each(|(id, participants)| {
        let shard = roster.get_shard(*id).filter(|_| *id != ShardId::ROSTER);
        let shard = shard.ok_or_else(|| RosterError::Invalid(format!("shard {id} is no file shard")))?;
        let are_named = are_distinct(participants) && participants.iter().all(|server| servers.contains(server));
        require!(are_named, Invalid, "each participant of shard {id} needs one boot ID");
        let has_quorum = keeps_quorum(shard, |server| !participants.contains(&server));
        require!(has_quorum, Invalid, "the participants must include a quorum of each active generation of shard {id}");
        Ok(())
    })
}

/// Applies `plan` to `roster`, whose last record holds it.
pub(crate) fn apply_epoch_plan(roster: &mut Roster, plan: &EpochPlan) {
    let (id, roster_version) = (EpochId(roster.get_position().record_id), roster.version);
    if plan.shards.iter().any(|&(shard, _)| roster.get_shard_volume(shard).is_none()) {
        let hash_shards = &roster.shards[..roster.count_hash_shards()];
        roster.attesters.generations_before_epoch = hash_shards.iter().map(Shard::get_generation).collect();
        roster.attesters.epoch_version = roster_version;
    }
    let select_boot_ids = |servers: &[PeerId]| {
        Vec::from_iter(plan.boot_ids.iter().copied().filter(|(server, _)| servers.contains(server)))
    };
    for (shard_id, participants) in &plan.shards {
        let (shard, participants) = (get_shard_mut(roster, *shard_id), select_boot_ids(participants));
        let acceptors = shard.get_acceptor_set().acceptors.clone();
        let boot_ids = participants.iter().copied().filter(|(server, _)| acceptors.contains(server)).collect();
        shard.generations.push(AcceptorSet { acceptors, boot_ids });
        let first_generation = shard.get_generation();
        roster.epochs.add_epoch(
            *shard_id,
            Epoch { id, roster_version, first_generation, sequence: 0, participants: participants.into() },
        );
    }
}
