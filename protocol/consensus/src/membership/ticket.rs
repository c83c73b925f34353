//! The secret that lets a new peer join, and its text form.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE32_NOPAD;
use meshdrive_core::codec::{decode, encode, hash_value, truncate_hash};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{DriveId, PublicKey, RecordHash};
use meshdrive_core::signing::Identity;
use meshdrive_roster::{JoinRequest, PeerSpec, SignedTerms};
use serde::{Deserialize, Serialize};

/// Names the format and its version.
const PREFIX: &str = "MESHDRIVE1";

/// Everything that a new machine needs to find a drive, authenticate it and enrol.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The drive.
    pub drive_id: DriveId,
    /// The hash of the drive's first roster record.
    pub first_hash: RecordHash,
    /// Servers to ask, in order. Adjacent entries with one key are addresses of one server.
    pub contacts: Vec<Contact>,
    /// What the ticket allows.
    pub signed_terms: SignedTerms,
    /// The seed of the ticket's private key. It never leaves the new machine.
    pub(crate) seed: SecretKey,
}

/// A server that can enrol a new peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// Its `host:port`.
    pub address: String,
    /// Authenticates it.
    pub public_key: PublicKey,
}

/// The text is not a ticket. The message does not quote it, because it may be most of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the ticket is incomplete or mistyped; copy the whole output of `meshdrive invite`")]
pub struct TicketError;

impl Ticket {
    /// Returns the request that enrols `peer`.
    pub fn sign_request(&self, peer: PeerSpec) -> JoinRequest {
        JoinRequest::sign(self.drive_id, self.signed_terms.clone(), peer, &Identity::from_seed(self.seed.clone()))
    }

    fn compute_checksum(&self) -> [u8; 4] {
        truncate_hash(hash_value("ticket checksum", self))
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = BASE32_NOPAD.encode(&encode(&(self, self.compute_checksum())));
        formatter.write_str(&format!("{PREFIX}{digits}").to_ascii_lowercase())
    }
}

impl FromStr for Ticket {
    type Err = TicketError;

    /// Ignores letter case and whitespace, such as the line breaks that mail programs add.
    fn from_str(text: &str) -> Result<Self, TicketError> {
        let text = text.split_whitespace().collect::<String>().to_ascii_uppercase();
        let bytes =
            BASE32_NOPAD.decode(text.strip_prefix(PREFIX).ok_or(TicketError)?.as_bytes()).or(Err(TicketError))?;
        let (ticket, checksum): (Self, [u8; 4]) = decode(&bytes).or(Err(TicketError))?;
        (ticket.compute_checksum() == checksum).then_some(ticket).ok_or(TicketError)
    }
}
