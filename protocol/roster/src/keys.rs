//! Drive keys: HPKE grants, rotation, and the keys that one peer can unwrap.

pub(crate) mod grants;
mod volume_keys;

use std::collections::BTreeMap;

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, HpkeError, Kem, OpModeR, OpModeS, Serializable};
use meshdrive_core::codec::hash_value;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{DriveId, KeyVersion, PeerId, RosterVersion, VolumeId};
use meshdrive_core::roster::Roster;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use self::volume_keys::VolumeKeys;
use crate::error::{RosterError, require};
use crate::removal::Removal;

/// Returns the X25519 public key that belongs to `grant_seed`.
pub fn derive_grant_key(grant_seed: &SecretKey) -> [u8; 32] {
    X25519HkdfSha256::derive_keypair(grant_seed.as_bytes()).1.to_bytes().into()
}

/// One version of the drive key or of a volume key, encrypted for one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    encapsulated_key: [u8; 32],
    #[serde(with = "serde_bytes")]
    ciphertext: [u8; 48],
}

impl Grant {
    /// Opens nothing. The enrolment of a guest's peer has it.
    pub const EMPTY: Self = Self { encapsulated_key: [0; 32], ciphertext: [0; 48] };

    /// Encrypts `drive_key`, which is version `key_version`, for the owner of `grant_key`.
    pub fn seal(
        drive_id: DriveId,
        key_version: KeyVersion,
        drive_key: &SecretKey,
        grant_key: &[u8; 32],
    ) -> Result<Self, RosterError> {
        Self::seal_in(&hash_value("grant", &(drive_id, key_version)), drive_key, grant_key)
    }

    fn seal_in(context: &[u8; 32], key: &SecretKey, grant_key: &[u8; 32]) -> Result<Self, RosterError> {
        let describe_error = |error: HpkeError| RosterError::Invalid(format!("the grant key is unusable: {error}"));
        // The ephemeral key protects only `key`, so it can be derived from it. Any recipient can then verify all grants.
        let mut generator = StdRng::from_seed(key.hash_value("grant randomness", grant_key));
        let (encapsulated_key, ciphertext) =
            hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                &OpModeS::Base,
                &Deserializable::from_bytes(grant_key).map_err(describe_error)?,
                context,
                key.as_bytes(),
                &[],
                &mut generator,
            )
            .map_err(describe_error)?;
        let ciphertext = ciphertext.try_into().expect("a 32-byte key and a 16-byte tag have 48 bytes");
        Ok(Self { encapsulated_key: encapsulated_key.to_bytes().into(), ciphertext })
    }

    /// Returns the drive key, or `None` if the grant is for another peer, drive or key version.
    pub fn open(&self, drive_id: DriveId, key_version: KeyVersion, grant_seed: &SecretKey) -> Option<SecretKey> {
        self.open_in(&hash_value("grant", &(drive_id, key_version)), grant_seed)
    }

    fn open_in(&self, context: &[u8; 32], grant_seed: &SecretKey) -> Option<SecretKey> {
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &X25519HkdfSha256::derive_keypair(grant_seed.as_bytes()).0,
            &Deserializable::from_bytes(&self.encapsulated_key).ok()?,
            context,
            &self.ciphertext,
            &[],
        );
        plaintext.ok()?.try_into().ok().map(SecretKey::from_bytes)
    }
}

/// The next version of the drive key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rotation {
    /// One grant for each remaining peer, in ascending order. An abridged record has none.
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
            .iterate_grant_recipients(roster)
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

/// The keys of one peer. They are unwrapped at first use and never stored.
pub(crate) struct KeyRing {
    drive_id: DriveId,
    own_id: PeerId,
    grant_seed: SecretKey,
    /// That of the newest roster.
    key_version: KeyVersion,
    /// This peer's newest grant.
    grant: Option<(KeyVersion, Grant)>,
    /// The first key version of each drive key after the first, with the previous key under it.
    sealed_predecessors: Vec<(KeyVersion, Vec<u8>)>,
    /// The drive keys, oldest first.
    keys: Vec<SecretKey>,
    /// The slots of the rotations that are stored with their grants, in ascending order.
    whole_rotations: Vec<RosterVersion>,
    last_rotation: Option<RosterVersion>,
    volumes: BTreeMap<VolumeId, VolumeKeys>,
}

impl KeyRing {
    pub fn new(drive_id: DriveId, own_id: PeerId, grant_seed: SecretKey) -> Self {
        let (sealed_predecessors, keys, whole_rotations, last_rotation, volumes) = Default::default();
        Self {
            drive_id,
            own_id,
            grant_seed,
            key_version: 1,
            grant: None,
            sealed_predecessors,
            keys,
            whole_rotations,
            last_rotation,
            volumes,
        }
    }

    /// Returns a ring of the same peer without any grant.
    pub fn create_empty_ring(&self) -> Self {
        Self::new(self.drive_id, self.own_id, self.grant_seed.clone())
    }

    pub fn get_own_id(&self) -> PeerId {
        self.own_id
    }

    pub fn derive_local_key(&self, domain: &str) -> SecretKey {
        self.grant_seed.derive_key(domain, &())
    }

    /// Stores this peer's grant of the newest key version.
    pub fn set_grant(&mut self, grant: &Grant) {
        self.grant = Some((self.key_version, grant.clone()));
    }

    pub fn set_key_version(&mut self, key_version: KeyVersion) {
        self.key_version = key_version;
    }

    /// Takes the rotation that has begun the newest key version.
    pub fn add_rotation(&mut self, slot: RosterVersion, rotation: &Rotation) {
        self.sealed_predecessors.push((self.key_version, rotation.sealed_predecessor.clone()));
        self.last_rotation = Some(slot);
        self.add_grants(slot, rotation);
    }

    /// Takes the grants of the newest rotation, which is in `slot`.
    pub fn add_grants(&mut self, slot: RosterVersion, rotation: &Rotation) {
        self.whole_rotations.extend((!rotation.grants.is_empty()).then_some(slot));
        if let Some((_, grant)) = rotation.grants.iter().find(|(peer, _)| *peer == self.own_id) {
            self.grant = self.sealed_predecessors.last().map(|&(key_version, _)| (key_version, grant.clone()));
            self.retry_volume_grants();
        }
    }

    /// Returns the slot of the newest rotation if its grants are missing.
    pub fn get_incomplete_rotation(&self) -> Option<RosterVersion> {
        self.last_rotation.filter(|slot| self.whole_rotations.last() != Some(slot))
    }

    /// Returns the slots of the earlier rotations that still have grants, once the newest grant opens every key.
    ///
    /// So a rotation that excludes this peer, or is faulty, destroys no key that it had.
    pub fn take_superseded_rotations(&mut self) -> Vec<RosterVersion> {
        let key_count = self.sealed_predecessors.len() + 1;
        if self.whole_rotations.len() < 2
            || self.get_incomplete_rotation().is_some()
            || self.unwrap_keys(0).is_none_or(|keys| keys.len() < key_count)
        {
            return Vec::new();
        }
        self.whole_rotations.drain(..self.whole_rotations.len() - 1).collect()
    }

    /// Checks that `rotation` gives every recipient the same key, and that this key opens the current one.
    ///
    /// A peer that is not a recipient cannot tell, and accepts it.
    pub fn verify_rotation(
        &mut self,
        roster: &Roster,
        removal: &Removal,
        rotation: &Rotation,
    ) -> Result<(), RosterError> {
        let Some((_, grant)) = rotation.grants.iter().find(|(peer, _)| *peer == self.own_id) else { return Ok(()) };
        let new_key = grant.open(self.drive_id, roster.key_version + 1, &self.grant_seed);
        let keys = self.get_key(roster.key_version).zip(new_key);
        let expected = keys.map(|(current_key, new_key)| Rotation::create(roster, removal, &current_key, &new_key));
        require!(expected.transpose()?.as_ref() == Some(rotation), Invalid, "the rotation has an unusable grant");
        Ok(())
    }

    /// Returns the index in `keys` of the drive key that `key_version` uses.
    fn find_key_index(&self, key_version: KeyVersion) -> usize {
        self.sealed_predecessors.partition_point(|&(first_version, _)| first_version <= key_version)
    }

    pub fn get_key(&mut self, key_version: KeyVersion) -> Option<SecretKey> {
        let index = (1..=self.key_version).contains(&key_version).then(|| self.find_key_index(key_version))?;
        if index >= self.keys.len() && index <= self.find_key_index(self.grant.as_ref()?.0) {
            self.keys.extend(self.unwrap_keys(self.keys.len())?);
        }
        self.keys.get(index).cloned()
    }

    /// Returns the keys after the first `known_count`, up to that of the grant.
    fn unwrap_keys(&self, known_count: usize) -> Option<Vec<SecretKey>> {
        let (granted_version, grant) = self.grant.as_ref()?;
        let mut keys = vec![grant.open(self.drive_id, *granted_version, &self.grant_seed)?];
        for (_, sealed) in self.sealed_predecessors[known_count..self.find_key_index(*granted_version)].iter().rev() {
            let mut buffer = sealed.clone();
            derive_predecessor_key(keys.last()?).decrypt(&[], &mut buffer).ok()?;
            keys.push(SecretKey::from_bytes(buffer.try_into().ok()?));
        }
        keys.reverse();
        Some(keys)
    }
}
