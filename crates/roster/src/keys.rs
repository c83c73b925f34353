//! Drive keys: HPKE grants, rotation, and the keys that one peer can unwrap.

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, HpkeError, Kem, OpModeR, OpModeS, Serializable};
use meshdrive_core::codec::hash_value;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{DriveId, KeyVersion, PeerId};
use meshdrive_core::roster::Roster;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use crate::change::Removal;
use crate::error::RosterError;

/// Returns the X25519 public key that belongs to `grant_seed`.
pub fn derive_grant_key(grant_seed: &SecretKey) -> [u8; 32] {
    X25519HkdfSha256::derive_keypair(grant_seed.as_bytes()).1.to_bytes().into()
}

/// One version of the drive key, encrypted for one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    encapsulated_key: [u8; 32],
    #[serde(with = "serde_bytes")]
    ciphertext: [u8; 48],
}

impl Grant {
    /// Encrypts `drive_key`, which is version `key_version`, for the owner of `grant_key`.
    pub fn seal(
        drive_id: DriveId,
        key_version: KeyVersion,
        drive_key: &SecretKey,
        grant_key: &[u8; 32],
    ) -> Result<Self, RosterError> {
        let describe_error = |error: HpkeError| RosterError::Invalid(format!("the grant key is unusable: {error}"));
        // The ephemeral key protects only `drive_key`, so it can be derived from it and needs no further randomness.
        let mut generator = StdRng::from_seed(drive_key.hash_value("grant randomness", grant_key));
        let (encapsulated_key, ciphertext) =
            hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                &OpModeS::Base,
                &Deserializable::from_bytes(grant_key).map_err(describe_error)?,
                &hash_value("grant", &(drive_id, key_version)),
                drive_key.as_bytes(),
                &[],
                &mut generator,
            )
            .map_err(describe_error)?;
        let ciphertext = ciphertext.try_into().expect("a 32-byte key and a 16-byte tag have 48 bytes");
        Ok(Self { encapsulated_key: encapsulated_key.to_bytes().into(), ciphertext })
    }

    /// Returns the drive key, or `None` if the grant is for another peer, drive or key version.
    pub fn open(&self, drive_id: DriveId, key_version: KeyVersion, grant_seed: &SecretKey) -> Option<SecretKey> {
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &X25519HkdfSha256::derive_keypair(grant_seed.as_bytes()).0,
            &Deserializable::from_bytes(&self.encapsulated_key).ok()?,
            &hash_value("grant", &(drive_id, key_version)),
            &self.ciphertext,
            &[],
        );
        plaintext.ok()?.try_into().ok().map(SecretKey::from_bytes)
    }
}

/// The next version of the drive key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rotation {
    /// One grant for each remaining peer, in ascending order.
    pub grants: Vec<(PeerId, Grant)>,
    /// The previous key under the new one, so that later members read history.
    pub sealed_predecessor: Vec<u8>,
}

impl Rotation {
    /// Grants `new_key`, which must be fresh for each call, to the peers of `roster` that `removal` leaves.
    pub fn create(
        roster: &Roster,
        removal: &Removal,
        current_key: &SecretKey,
        new_key: &SecretKey,
    ) -> Result<Self, RosterError> {
        let grants = removal
            .iterate_remaining_peers(roster)
            .map(|peer| Ok((peer.id, Grant::seal(roster.drive_id, roster.key_version + 1, new_key, &peer.grant_key)?)))
            .collect::<Result<_, RosterError>>()?;
        let mut sealed_predecessor = current_key.as_bytes().to_vec();
        derive_predecessor_key(new_key).encrypt_once(&[], &mut sealed_predecessor);
        Ok(Self { grants, sealed_predecessor })
    }
}

fn derive_predecessor_key(drive_key: &SecretKey) -> SecretKey {
    drive_key.derive_key("predecessor", &())
}

/// The drive keys of one peer. They are unwrapped at first use and never stored.
pub(crate) struct KeyRing {
    drive_id: DriveId,
    grant_seed: SecretKey,
    /// This peer's newest grant.
    grant: Option<(KeyVersion, Grant)>,
    /// Index `i` holds key version `i + 1` under key version `i + 2`.
    sealed_predecessors: Vec<Vec<u8>>,
    /// Index `i` holds key version `i + 1`.
    keys: Vec<SecretKey>,
}

impl KeyRing {
    pub fn new(drive_id: DriveId, grant_seed: SecretKey) -> Self {
        Self { drive_id, grant_seed, grant: None, sealed_predecessors: Vec::new(), keys: Vec::new() }
    }

    /// Stores this peer's grant of the newest key version.
    pub fn set_grant(&mut self, grant: &Grant) {
        self.grant = Some((self.sealed_predecessors.len() as KeyVersion + 1, grant.clone()));
    }

    pub fn add_rotation(&mut self, rotation: &Rotation, own_id: PeerId) {
        self.sealed_predecessors.push(rotation.sealed_predecessor.clone());
        if let Some((_, grant)) = rotation.grants.iter().find(|(peer, _)| *peer == own_id) {
            self.set_grant(grant);
        }
    }

    pub fn get_key(&mut self, key_version: KeyVersion) -> Option<SecretKey> {
        let (granted_version, grant) = self.grant.as_ref()?;
        if key_version as usize > self.keys.len() && key_version <= *granted_version {
            let mut new_keys = vec![grant.open(self.drive_id, *granted_version, &self.grant_seed)?];
            for sealed in self.sealed_predecessors[self.keys.len()..*granted_version as usize - 1].iter().rev() {
                let mut buffer = sealed.clone();
                derive_predecessor_key(new_keys.last()?).decrypt(&[], &mut buffer).ok()?;
                new_keys.push(SecretKey::from_bytes(buffer.try_into().ok()?));
            }
            self.keys.extend(new_keys.into_iter().rev());
        }
        self.keys.get(key_version.checked_sub(1)? as usize).cloned()
    }
}
