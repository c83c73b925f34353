//! The keys of one volume, as a roster record carries them.

use meshdrive_core::access::Recipient;
use meshdrive_core::ids::{KeyVersion, VolumeId};
use serde::{Deserialize, Serialize};

use super::Grant;

/// What the first grants of a volume key add to them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyDraw {
    /// A hash that tells the key from any other.
    pub commitment: [u8; 32],
    /// The earlier keys that no other one opens, under this key.
    pub sealed_predecessors: Vec<u8>,
}

/// The newest key of one volume, for all recipients that lack it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyGrants {
    /// The volume.
    pub volume: VolumeId,
    /// The first key version of the key.
    pub key_version: KeyVersion,
    /// Present if the key was missing.
    pub draw: Option<KeyDraw>,
    /// In ascending order.
    pub grants: Vec<(Recipient, Grant)>,
}
