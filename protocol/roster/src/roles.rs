//! What the current roster permits a peer or a member.

use meshdrive_core::ids::{MemberId, PeerId, Signature};
use meshdrive_core::roster::{Peer, PeerKind, Role, Roster};
use meshdrive_core::signing::Signer;

use crate::error::{RosterError, require};

/// Returns the peer `id`, unless it is unknown or removed.
pub(crate) fn get_current_peer(roster: &Roster, id: PeerId) -> Option<&Peer> {
    roster.get_peer(id).filter(|peer| peer.removed_at.is_none())
}

/// Returns the role of `member`, unless it is unknown or removed.
pub fn get_current_role(roster: &Roster, member: MemberId) -> Option<Role> {
    roster.members.get(member.0 as usize)?.get_role_at(roster.version)
}

/// Returns whether giving `role` to `member` revokes write permission, which needs a key rotation.
pub fn revokes_writing(roster: &Roster, member: MemberId, role: Role) -> bool {
    get_current_role(roster, member) >= Some(Role::Writer) && role < Role::Writer
}

pub(crate) fn is_admin(roster: &Roster, peer: PeerId) -> bool {
    roster.get_role_at(peer, roster.version) == Some(Role::Admin)
}

pub(crate) fn is_server(roster: &Roster, peer: PeerId) -> bool {
    get_current_peer(roster, peer).is_some_and(|peer| peer.kind == PeerKind::Server)
}

/// Returns whether `issuer` belongs to a current admin and made `signature` for `digest`.
pub(crate) fn is_signed_by_admin(
    roster: &Roster,
    verifier: &dyn Signer,
    issuer: PeerId,
    digest: &[u8; 32],
    signature: &Signature,
) -> bool {
    is_admin(roster, issuer)
        && roster.get_peer(issuer).is_some_and(|peer| verifier.verify(&peer.public_key, digest, signature))
}

/// Checks that `peer` belongs to an admin.
pub fn check_admin(roster: &Roster, peer: PeerId) -> Result<(), RosterError> {
    let member_role = get_current_peer(roster, peer).and_then(|peer| get_current_role(roster, peer.member));
    require!(
        is_admin(roster, peer) || member_role != Some(Role::Admin),
        Forbidden,
        "this operation needs an admin's laptop: in a drive with access lists, servers and unattended peers are no admins"
    );
    require!(is_admin(roster, peer), Forbidden, "this operation needs a peer whose member has the admin role");
    Ok(())
}
