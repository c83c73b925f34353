//! The rules that a new record must meet, beyond those of [`crate::state::rules`], to get a vote.
//!
//! They do not apply to a certified record. So a release may tighten them, and still read the logs of earlier ones. But
//! it must not run beside those: a record that only they have voted for could be neither decided nor replaced.

use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::roster::{AcceptorSet, Roster};

use crate::acceptors::iterate_candidates;
use crate::change::RosterChange;
use crate::error::{RosterError, require};
use crate::keys::KeyRing;
use crate::names::find_member;
use crate::roles::{get_current_peer, get_current_role, is_admin, is_server};
use crate::state::LogState;

/// The smallest set in which one acceptor can neither decide nor block a slot.
const MIN_INDEPENDENT_COUNT: usize = 3;

/// Checks that `writer` may propose `change`, which meets [`crate::state::rules::check_change`], to the owner of `keys`.
pub(crate) fn check_admission(
    state: &LogState,
    writer: PeerId,
    change: &RosterChange,
    keys: &mut KeyRing,
) -> Result<(), RosterError> {
    let roster = &*state.roster;
    let is_leaving = roster.get_peer(writer).is_some_and(|peer| state.pending_removal.includes_peer(peer));
    let is_trusted = is_admin(roster, writer) && !is_leaving;
    match change {
        RosterChange::Enrol(enrolment) => {
            // Only the writer checks the ticket's expiry.
            require!(is_trusted || is_server(roster, writer), Forbidden, "only servers and admins enrol peers");
            let terms = &enrolment.request.ticket.terms;
            state.tickets.check_unlisted_ticket(terms)?;
            let role = find_member(roster, &terms.member).and_then(|member| get_current_role(roster, member));
            require!(
                role <= Some(terms.role),
                Forbidden,
                "member {:?} now has a higher role than the ticket's {:?}; ask an admin for a new ticket",
                terms.member,
                terms.role
            );
            Ok(())
        }
        RosterChange::SetRole(member, ..) => {
            require!(!state.pending_removal.members.contains(member), Invalid, "member {member} is being removed");
            Ok(())
        }
        _ if is_trusted => Ok(()),
        RosterChange::BeginGenerations(generations) => {
            check_roster_acceptor(roster, writer)?;
            generations.iter().try_for_each(|(shard, set)| check_set_size(roster, *shard, set))
        }
        RosterChange::CompleteGenerations(_) | RosterChange::BeginEpoch(_) | RosterChange::Checkpoint(_) => {
            check_roster_acceptor(roster, writer)
        }
        RosterChange::SuspendAttesters(_) => check_roster_acceptor(roster, writer),
        RosterChange::Remove(removal, rotation) => {
            check_roster_acceptor(roster, writer)?;
            keys.verify_rotation(roster, removal, rotation)
        }
        // The rules name the writers of the other changes.
        _ => Ok(()),
    }
}

fn check_roster_acceptor(roster: &Roster, writer: PeerId) -> Result<(), RosterError> {
    let is_acceptor = roster.roster_shard.get_active_sets().iter().any(|set| set.acceptors.contains(&writer));
    require!(is_acceptor, Forbidden, "only an admin or an acceptor of the roster may make this change");
    Ok(())
}

/// A set may lose only draining acceptors without a replacement, or those away from its home. So no server
/// can make itself a quorum.
fn check_set_size(roster: &Roster, shard: ShardId, set: &AcceptorSet) -> Result<(), RosterError> {
    let current = roster.get_shard(shard).map_or(&[][..], |row| &row.get_acceptor_set().acceptors);
    let is_staying = |server: &&PeerId| get_current_peer(roster, **server).is_some_and(|server| !server.is_draining);
    let independent_count = iterate_candidates(roster).take(MIN_INDEPENDENT_COUNT).count().min(current.len());
    let is_at_home = |server: &&PeerId| {
        roster.get_home_site(shard).is_none_or(|site| roster.get_peer(**server).is_some_and(|peer| peer.site == site))
    };
    let staying_count = current.iter().filter(is_staying).filter(is_at_home).count();
    let (count, minimum) = (set.acceptors.len(), staying_count.max(independent_count));
    require!(count >= minimum, Forbidden, "shard {shard} needs at least {minimum} acceptors, not {count}");
    Ok(())
}
