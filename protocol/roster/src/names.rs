//! Names of drives, members, peers, sites and hosts. They keep their spelling and compare without letter case.

use meshdrive_core::ids::{GroupId, MemberId, SiteId};
use meshdrive_core::roster::{Peer, Roster};
use meshdrive_core::unicode::iterate_lowercase;

use crate::error::{RosterError, require};

/// The longest name in bytes. Every peer holds every name in memory.
const MAX_NAME_LENGTH: usize = 128;

/// Checks that `name` is safe as a directory name, in a URL path and on a terminal. `field` labels the error.
pub fn validate_name(field: &str, name: &str) -> Result<(), RosterError> {
    let length = name.len();
    require!(
        (1..=MAX_NAME_LENGTH).contains(&length),
        Invalid,
        "{field} must have 1 to {MAX_NAME_LENGTH} bytes, not {length}"
    );
    require!(name.trim() == name, Invalid, "{field} {name:?} must not start or end with whitespace");
    require!(!name.starts_with(['.', '-']), Invalid, "{field} {name:?} must not start with '.' or '-'");
    let is_forbidden = |character: char| character.is_control() || matches!(character, '/' | '\\');
    require!(!name.contains(is_forbidden), Invalid, "{field} {name:?} must not contain a slash or a control character");
    Ok(())
}

/// Returns whether two names differ at most in letter case.
pub fn is_same_name(left: &str, right: &str) -> bool {
    iterate_lowercase(left).eq(iterate_lowercase(right))
}

/// Returns the member called `name`, unless it is removed.
pub fn find_member(roster: &Roster, name: &str) -> Option<MemberId> {
    let mut members = roster.members.iter();
    let index =
        members.position(|member| is_same_name(&member.name, name) && member.get_role_at(roster.version).is_some())?;
    Some(MemberId(index as u32))
}

/// Returns the group called `name`.
pub fn find_group(roster: &Roster, name: &str) -> Option<GroupId> {
    roster.access.group_names.iter().position(|group| is_same_name(group, name)).map(|index| GroupId(index as u32))
}

/// Returns the peer called `name`, unless it is removed.
pub fn find_peer<'a>(roster: &'a Roster, name: &str) -> Option<&'a Peer> {
    roster.iterate_peers().find(|peer| is_same_name(&peer.name, name))
}

/// Returns the site called `name`.
pub fn find_site(roster: &Roster, name: &str) -> Option<SiteId> {
    roster.sites.iter().position(|site| is_same_name(&site.name, name)).map(|index| SiteId(index as u16))
}
