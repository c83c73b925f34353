//! Who may make which change. The rules read no clock, so every acceptor reaches the same verdict.
//!
//! Every peer checks them for every record, so they must accept all that earlier releases have committed.

use meshdrive_core::ids::{MemberId, PeerId, ShardId};
use meshdrive_core::roster::{LinkClass, PeerKind, Role, Roster, SUPPORTED_FEATURE_LEVEL, Shard};
use meshdrive_core::signing::Signer;

use crate::acceptors::{are_distinct, check_acceptor_set, check_boot_ids, iterate_candidates, list_served_shards};
use crate::change::access::check_permanent;
use crate::change::epochs::check_epoch_plan;
use crate::change::key_grants::check_key_grants;
use crate::change::volumes::VolumeChange;
use crate::change::{Enrolment, RosterChange};
use crate::error::{RosterError, require};
use crate::keys::{Grant, Rotation};
use crate::names::find_member;
use crate::removal::Removal;
use crate::roles::{check_admin, get_current_peer, get_current_role, is_admin, is_server, revokes_writing};
use crate::spec::validate_address;
use crate::state::LogState;

/// Checks that `writer` may append `change` to the log.
pub(crate) fn check_change(
    state: &LogState,
    writer: PeerId,
    change: &RosterChange,
    verifier: &dyn Signer,
) -> Result<(), RosterError> {
    let roster = &*state.roster;
    match change {
        RosterChange::Enrol(enrolment) => check_enrolment(state, enrolment, verifier),
        RosterChange::BeginRemoval(removal) => {
            check_remaining_admin(state, writer)?;
            check_removal(state, writer, removal)
        }
        RosterChange::LockOut(removal, rotation) => {
            check_remaining_admin(state, writer)?;
            check_removal(state, writer, removal)?;
            check_grants(roster, &removal.select_lockout(roster), rotation)
        }
        RosterChange::Recover(recovery) => {
            check_remaining_admin(state, writer)?;
            check_removal(state, writer, &recovery.removal)?;
            recovery.validate(roster)?;
            check_grants(roster, &recovery.removal, &recovery.rotation)
        }
        RosterChange::ChangeTickets { .. } | RosterChange::Purge(..) => check_remaining_admin(state, writer),
        RosterChange::ChangeVolume(change) => {
            if !(matches!(change, VolumeChange::Undelete(_)) && is_server(roster, writer)) {
                check_remaining_admin(state, writer)?;
            }
            let is_closing = matches!(change, VolumeChange::Create { list: Some(_), .. });
            require!(
                !(is_closing && roster.get_peer(writer).is_some_and(|peer| roster.is_unattended(peer))),
                Forbidden,
                "a volume with an access list must be created on an admin's laptop, since servers get no key of it and \
                 stop being admins. Run `meshdrive invite MEMBER` for an admin, and `meshdrive join` on the laptop"
            );
            change.validate(roster)
        }
        RosterChange::ChangeAccess(change, items) => {
            check_remaining_admin(state, writer)?;
            check_key_grants(&change.build_successor(roster)?, writer, items)
        }
        RosterChange::ShareKeys(grants) => grants.validate(roster, verifier),
        RosterChange::ChangeDrive { repair_delay_seconds, .. } => {
            require!(*repair_delay_seconds > 0, Invalid, "repair_delay must be at least 1 second");
            check_remaining_admin(state, writer)
        }
        RosterChange::ChangePeer { peer, site, address } => {
            check_remaining_admin(state, writer)?;
            let exists = get_current_peer(roster, *peer).is_some() && usize::from(site.0) < roster.sites.len();
            require!(exists, Invalid, "peer {peer} or site {site} does not exist");
            let is_wildcard =
                address.parse::<std::net::SocketAddr>().is_ok_and(|address| address.ip().is_unspecified());
            require!(!(is_wildcard && is_server(roster, *peer)), Invalid, "other peers cannot dial {address}");
            validate_address(address)
        }
        RosterChange::EnableFeatures(level) => {
            check_remaining_admin(state, writer)?;
            require!(*level >= roster.feature_level, Invalid, "the feature level cannot fall to {level}");
            (SUPPORTED_FEATURE_LEVEL.checked_sub(*level)).map(drop).ok_or(RosterError::UpgradeRequired)
        }
        RosterChange::ChangeSite(site, _) => {
            if !is_server(roster, writer) {
                check_remaining_admin(state, writer)?;
            }
            require!(usize::from(site.0) < roster.sites.len(), Invalid, "site {site} does not exist");
            Ok(())
        }
        RosterChange::SetCapacities(capacities) => {
            require!(is_server(roster, writer), Forbidden, "only a server records capacities");
            let is_valid = capacities.is_sorted_by(|left, right| left.0 < right.0)
                && capacities.iter().all(|&(server, _)| is_server(roster, server));
            require!(is_valid, Invalid, "capacities must name servers in ascending order, but are {capacities:?}");
            Ok(())
        }
        RosterChange::ReclassifySites(classes) => {
            require!(is_server(roster, writer), Forbidden, "only a server measures links");
            for &(site, _) in classes {
                require!(usize::from(site.0) < roster.sites.len(), Invalid, "site {site} does not exist");
                let is_fibre = roster.get_declared_site(site).link == LinkClass::Fibre;
                require!(is_fibre, Invalid, "site {site} has a declared link class, which no measurement changes");
            }
            Ok(())
        }
        RosterChange::Remove(removal, rotation) => {
            let is_expiry = removal.peers.is_empty()
                && removal.members.iter().all(|member| roster.access.expiry_times.contains_key(member));
            if !(is_expiry || state.pending_removal.contains(removal)) || !is_server(roster, writer) {
                check_remaining_admin(state, writer)?;
            }
            check_removal(state, writer, removal)?;
            let is_drained =
                removal.list_servers(roster).iter().all(|&server| list_served_shards(roster, server).is_empty());
            require!(is_drained, Invalid, "a server cannot be removed while it is an acceptor");
            check_grants(roster, removal, rotation)
        }
        RosterChange::SetRole(member, role, rotation) => {
            check_remaining_admin(state, writer)?;
            check_role_change(state, *member, *role, rotation.as_ref())
        }
        RosterChange::SetDraining(servers, is_draining) => {
            check_remaining_admin(state, writer)?;
            check_draining(state, servers, *is_draining)
        }
        RosterChange::BeginGenerations(generations) => {
            check_shard_changes(roster, writer, generations, |id, shard, acceptor_set| {
                require!(
                    shard.complete_generation == shard.get_generation(),
                    Invalid,
                    "the last handover of shard {id} is incomplete"
                );
                check_acceptor_set(roster, acceptor_set)
            })
        }
        RosterChange::SuspendAttesters(suspensions) => {
            check_shard_changes(roster, writer, suspensions, |id, shard, (acceptor_set, acceptor)| {
                let is_renewal = matches!(shard.get_active_sets(), [set] if set.acceptors == acceptor_set.acceptors);
                require!(
                    is_renewal && acceptor_set.acceptors.contains(acceptor),
                    Invalid,
                    "the suspension of peer {acceptor} must keep the acceptors of shard {id}, after their handover"
                );
                check_boot_ids(acceptor_set)
            })
        }
        RosterChange::Checkpoint(scopes) => {
            let are_known = scopes.iter().all(|&scope| roster.iterate_scope_shards(scope).next().is_some());
            require!(are_known, Invalid, "a checkpoint names a home that does not exist");
            check_shard_changes::<()>(roster, writer, &[], |_, _, _| Ok(()))
        }
        RosterChange::BeginEpoch(plan) => {
            check_shard_changes(roster, writer, &plan.shards, |_, _, _| Ok(()))?;
            check_epoch_plan(roster, plan)
        }
        RosterChange::CompleteGenerations(generations) => {
            check_shard_changes(roster, writer, generations, |id, shard, generation| {
                require!(
                    *generation == shard.get_generation(),
                    Invalid,
                    "generation {generation} is not the newest of shard {id}"
                );
                Ok(())
            })
        }
    }
}

fn check_enrolment(state: &LogState, enrolment: &Enrolment, verifier: &dyn Signer) -> Result<(), RosterError> {
    let Enrolment { request, grant } = enrolment;
    request.authorize(&state.roster, verifier)?;
    let terms = &request.ticket.terms;
    check_remaining_admin(state, terms.issuer)?;
    let member = find_member(&state.roster, &terms.member);
    let is_guest = member.is_some_and(|member| state.roster.is_guest(member));
    require!(!is_guest || *grant == Grant::EMPTY, Invalid, "a guest gets no drive key");
    member
        .filter(|_| terms.kind == PeerKind::Server)
        .map_or(Ok(()), |member| check_permanent(&state.roster, member))?;
    let is_leaving = member.is_some_and(|member| state.pending_removal.members.contains(&member));
    require!(!is_leaving, Forbidden, "member {:?} is being removed", terms.member);
    state.tickets.check_ticket(&state.roster, terms)?;
    request.peer.validate(&state.roster)
}

/// Checks that `peer` belongs to an admin and is not being removed, so that nobody can resist their own removal.
pub(crate) fn check_remaining_admin(state: &LogState, peer: PeerId) -> Result<(), RosterError> {
    let is_leaving = state.roster.get_peer(peer).is_some_and(|peer| state.pending_removal.includes_peer(peer));
    require!(!is_leaving, Forbidden, "a peer that is being removed cannot administer the drive");
    check_admin(&state.roster, peer)
}

fn check_removal(state: &LogState, writer: PeerId, removal: &Removal) -> Result<(), RosterError> {
    let roster = &*state.roster;
    require!(!removal.is_empty(), Invalid, "a removal must name at least one member or peer");
    let mut current = removal.clone();
    current.retain_current(roster);
    require!(current == *removal, Invalid, "a removal must not name an unknown or removed member or peer");
    let total = removal.merge(&state.pending_removal);
    let iterate_remaining = || total.iterate_remaining_peers(roster);
    require!(iterate_remaining().any(|peer| is_admin(roster, peer.id)), Invalid, "the last admin cannot be removed");
    // The writer draws the new key, so a writer that removed itself would still know it.
    require!(
        iterate_remaining().any(|peer| peer.id == writer),
        Invalid,
        "a peer cannot remove itself or its own member; use another admin peer"
    );
    let has_server = iterate_candidates(roster).any(|server| !total.includes_peer(server));
    require!(has_server, Invalid, "the last server that is not draining cannot be removed");
    Ok(())
}

fn check_role_change(
    state: &LogState,
    member: MemberId,
    role: Role,
    rotation: Option<&Rotation>,
) -> Result<(), RosterError> {
    let roster = &*state.roster;
    require!(get_current_role(roster, member).is_some(), Invalid, "member {member} is unknown or removed");
    if role == Role::Admin {
        check_permanent(roster, member)?;
    }
    let mut remaining_peers = state.pending_removal.iterate_remaining_peers(roster);
    let has_other_admin = remaining_peers.any(|peer| peer.member != member && is_admin(roster, peer.id));
    require!(role == Role::Admin || has_other_admin, Invalid, "the last admin cannot give up the admin role");
    let is_consistent = rotation.is_some() == revokes_writing(roster, member, role);
    require!(is_consistent, Invalid, "a role change rotates the key exactly if it revokes write permission");
    rotation.map_or(Ok(()), |rotation| check_grants(roster, &Removal::default(), rotation))
}

fn check_draining(state: &LogState, servers: &[PeerId], is_draining: bool) -> Result<(), RosterError> {
    let roster = &*state.roster;
    require!(servers.iter().all(|&server| is_server(roster, server)), Invalid, "only servers can be drained");
    let has_other_server = iterate_candidates(roster).any(|server| !servers.contains(&server.id));
    require!(!is_draining || has_other_server, Invalid, "the last server cannot be drained");
    let is_leaving = state.pending_removal.list_servers(roster).iter().any(|server| servers.contains(server));
    require!(is_draining || !is_leaving, Invalid, "a server that is being removed cannot stop draining");
    Ok(())
}

/// [`LogState`] checks that only an abridged record has no grants.
fn check_grants(roster: &Roster, removal: &Removal, rotation: &Rotation) -> Result<(), RosterError> {
    let recipients = rotation.grants.iter().map(|(peer, _)| *peer);
    let is_exact = removal.iterate_grant_recipients(roster).map(|peer| peer.id).eq(recipients);
    require!(
        is_exact || rotation.grants.is_empty(),
        Invalid,
        "a rotation must grant the new key to exactly the remaining peers"
    );
    Ok(())
}

fn check_shard_changes<T>(
    roster: &Roster,
    writer: PeerId,
    changes: &[(ShardId, T)],
    check_shard: impl Fn(ShardId, &Shard, &T) -> Result<(), RosterError>,
) -> Result<(), RosterError> {
    require!(
        is_server(roster, writer) || is_admin(roster, writer),
        Forbidden,
        "only servers and admins change the shard table"
    );
    require!(are_distinct(changes.iter().map(|(id, _)| id)), Invalid, "a record must not change a shard twice");
    changes.iter().try_for_each(|(id, change)| {
        let shard = roster.get_shard(*id).ok_or_else(|| RosterError::Invalid(format!("shard {id} does not exist")))?;
        check_shard(*id, shard, change)
    })
}
