//! The grants of volume keys in the roster log.

use meshdrive_core::codec::hash_value;
use meshdrive_core::ids::{PeerId, Signature};
use meshdrive_core::roster::Roster;
use meshdrive_core::signing::Signer;
use serde::{Deserialize, Serialize};

use crate::acceptors::are_distinct;
use crate::change::access::get_access_mut;
use crate::change::get_volume;
use crate::error::{RosterError, require};
pub use crate::keys::grants::{KeyDraw, KeyGrants};

/// Each earlier key of a volume takes at most 37 bytes, and a draw usually seals one.
const MAX_PREDECESSOR_BYTES: usize = 1 << 16;

/// Grants that any server may commit for their author.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedKeyGrants {
    /// The peer that has sealed them.
    pub author: PeerId,
    /// At most one for each volume.
    pub items: Vec<KeyGrants>,
    signature: Signature,
}

/// A grant for [`Recipient::Everyone`] is under the drive key, so the signature ends with the key version.
fn compute_digest(roster: &Roster, items: &[KeyGrants]) -> [u8; 32] {
    hash_value("volume key grants", &(roster.drive_id, roster.key_version, items))
}

impl SignedKeyGrants {
    /// Signs `items`, which were built for `roster`, as `author`.
    pub fn sign(roster: &Roster, author: PeerId, items: Vec<KeyGrants>, signer: &dyn Signer) -> Self {
        Self { author, signature: signer.sign(&compute_digest(roster, &items)), items }
    }

    pub(crate) fn validate(&self, roster: &Roster, verifier: &dyn Signer) -> Result<(), RosterError> {
        let digest = compute_digest(roster, &self.items);
        let author = roster.get_peer(self.author);
        let is_signed = author.is_some_and(|author| verifier.verify(&author.public_key, &digest, &self.signature));
        require!(is_signed, Forbidden, "the grants are not signed for key version {}", roster.key_version);
        require!(!self.items.is_empty(), Invalid, "the record grants no key");
        check_key_grants(roster, self.author, &self.items)
    }
}

/// Checks that `author` may give `items` in `roster`, and that they go to exactly the recipients that lack the keys.
pub(crate) fn check_key_grants(roster: &Roster, author: PeerId, items: &[KeyGrants]) -> Result<(), RosterError> {
    require!(are_distinct(items.iter().map(|item| item.volume)), Invalid, "a record must not grant a key twice");
    for KeyGrants { volume, key_version, draw, grants } in items {
        let volume = get_volume(roster, *volume)?;
        let (name, access) = (&volume.name, &volume.access);
        require!(
            roster.may_share_keys(author, volume),
            Forbidden,
            "peer {author} may not grant the key of volume {name:?}"
        );
        let is_exact = access.key_versions.last() == Some(key_version)
            && draw.is_some() == access.is_key_missing
            && draw.as_ref().is_none_or(|draw| draw.sealed_predecessors.len() <= MAX_PREDECESSOR_BYTES)
            && !grants.is_empty()
            && grants.iter().map(|(recipient, _)| *recipient).eq(access.iterate_waiting_recipients());
        require!(is_exact, Invalid, "the newest key of volume {name:?} must go to exactly the recipients that lack it");
    }
    Ok(())
}

pub(crate) fn apply_key_grants(roster: &mut Roster, items: &[KeyGrants]) {
    for item in items {
        let access = get_access_mut(roster, item.volume);
        access.is_key_missing = false;
        access.recipients.values_mut().for_each(|is_granted| *is_granted = true);
    }
}
