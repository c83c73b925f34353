//! An admin's statement that a server is gone for good.
//!
//! It takes effect without a commit, because the roster's own acceptors may be waiting for that server.

use meshdrive_core::codec::hash_value;
use meshdrive_core::ids::{PeerId, Signature};
use meshdrive_core::roster::Roster;
use meshdrive_core::signing::Signer;
use serde::{Deserialize, Serialize};

use crate::roles::is_signed_by_admin;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LostStatement {
    pub peer: PeerId,
    issuer: PeerId,
    signature: Signature,
}

impl LostStatement {
    pub fn sign(roster: &Roster, peer: PeerId, issuer: PeerId, signer: &dyn Signer) -> Self {
        Self { peer, issuer, signature: signer.sign(&compute_digest(roster, peer)) }
    }

    pub fn is_valid(&self, roster: &Roster, verifier: &dyn Signer) -> bool {
        roster.get_peer(self.peer).is_some()
            && is_signed_by_admin(roster, verifier, self.issuer, &compute_digest(roster, self.peer), &self.signature)
    }
}

fn compute_digest(roster: &Roster, peer: PeerId) -> [u8; 32] {
    hash_value("lost peer", &(roster.drive_id, peer))
}
