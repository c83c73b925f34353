//! The public half of a ticket, and the request that spends it.

use meshdrive_core::codec::hash_value;
use meshdrive_core::ids::{DriveId, KeyVersion, PeerId, PublicKey, Signature};
use meshdrive_core::roster::{PeerKind, Role, Roster};
use meshdrive_core::signing::Signer;
use serde::{Deserialize, Serialize};

use crate::error::{RosterError, require};
use crate::roles::is_signed_by_admin;
use crate::spec::PeerSpec;

/// What the holder of a ticket may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketTerms {
    /// Identifies the ticket. Only the ticket's holders have the private key.
    pub ticket_key: PublicKey,
    /// The member who owns the new peers.
    pub member: String,
    /// The member's role if it is new. Otherwise the highest role that the member may have at the enrolment.
    pub role: Role,
    /// The kind of the new peers.
    pub kind: PeerKind,
    /// How many peers may join.
    pub max_uses: u32,
    /// Seconds since 1970. The enrolling server checks it against the clocks of the roster's acceptors.
    pub expires_at: i64,
    /// A ticket that the roster log does not list as open is void after the next key rotation.
    pub key_version: KeyVersion,
    /// The admin's peer that signs the terms.
    pub issuer: PeerId,
}

impl TicketTerms {
    /// Signs the terms as `issuer`.
    pub fn sign(self, drive_id: DriveId, signer: &dyn Signer) -> SignedTerms {
        SignedTerms { signature: signer.sign(&self.compute_digest(drive_id)), terms: self }
    }

    fn compute_digest(&self, drive_id: DriveId) -> [u8; 32] {
        hash_value("ticket", &(drive_id, self))
    }
}

/// Terms with their issuer's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedTerms {
    /// The terms.
    pub terms: TicketTerms,
    signature: Signature,
}

/// A new peer's request to join. It proves possession of the ticket without revealing its private key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinRequest {
    /// The public half of the ticket.
    pub ticket: SignedTerms,
    /// The new peer.
    pub peer: PeerSpec,
    signature: Signature,
}

impl JoinRequest {
    /// Signs `peer` with the ticket's private key.
    pub fn sign(drive_id: DriveId, ticket: SignedTerms, peer: PeerSpec, ticket_signer: &dyn Signer) -> Self {
        Self { signature: ticket_signer.sign(&compute_join_digest(drive_id, &peer)), ticket, peer }
    }

    /// Checks that an admin of `roster` issued the ticket, and that the ticket allows this peer.
    pub fn authorize(&self, roster: &Roster, verifier: &dyn Signer) -> Result<(), RosterError> {
        let SignedTerms { terms, signature } = &self.ticket;
        let is_issued =
            is_signed_by_admin(roster, verifier, terms.issuer, &terms.compute_digest(roster.drive_id), signature);
        require!(is_issued, Forbidden, "the ticket is not signed by a current admin of this drive");
        let is_held =
            verifier.verify(&terms.ticket_key, &compute_join_digest(roster.drive_id, &self.peer), &self.signature);
        require!(is_held, Forbidden, "the request is not signed with the ticket's key");
        require!(
            self.peer.member == terms.member && self.peer.kind == terms.kind,
            Forbidden,
            "the ticket is for another member or kind of peer"
        );
        Ok(())
    }
}

fn compute_join_digest(drive_id: DriveId, peer: &PeerSpec) -> [u8; 32] {
    hash_value("join", &(drive_id, peer))
}
