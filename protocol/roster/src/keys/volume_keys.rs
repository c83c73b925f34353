//! The keys of closed volumes that one peer can unwrap, and the grants that it makes of them.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::access::Recipient;
use meshdrive_core::codec::{decode, encode, hash_value};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{DirectoryId, KeyVersion, VolumeId};
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Volume;

use super::grants::{KeyDraw, KeyGrants};
use super::{Grant, KeyRing, derive_grant_key, derive_predecessor_key};
use crate::roles::is_admin;

/// What the roster log has of one volume key.
struct DrawnKey {
    draw: KeyDraw,
    /// The peers among the recipients of the draw, and the hash of their grants.
    recipients: Vec<Recipient>,
    grants_hash: [u8; 32],
    /// The grants for this peer or for everyone, each with the key version of the roster that it has made.
    own_grants: Vec<(Recipient, KeyVersion, Grant)>,
    /// Whether the key gives all grants of the draw, once this peer has checked that.
    is_valid: Option<bool>,
}

/// The keys of one volume, each under its first key version.
#[derive(Default)]
pub(super) struct VolumeKeys {
    drawn_keys: BTreeMap<KeyVersion, DrawnKey>,
    keys: BTreeMap<KeyVersion, SecretKey>,
    /// Those of `keys` that a later one opens.
    sealed_versions: BTreeSet<KeyVersion>,
    /// Whether `keys` has all that the grants open.
    is_unwrapped: bool,
}

fn compute_commitment(key: &SecretKey) -> [u8; 32] {
    key.hash_value("volume key commitment", &())
}

/// A guest cannot recompute the grant for everyone. Each admin has one of its own.
fn hash_peer_grants(grants: &[(Recipient, Grant)]) -> [u8; 32] {
    hash_value("volume key draw", &Vec::from_iter(grants.iter().filter(|(it, _)| *it != Recipient::Everyone)))
}

impl KeyRing {
    /// Takes the grants of the newest record.
    pub fn add_volume_grants(&mut self, items: &[KeyGrants]) {
        for KeyGrants { volume, key_version, draw, grants } in items {
            let keys = self.volumes.entry(*volume).or_default();
            if let Some(draw) = draw.clone() {
                let recipients = grants.iter().map(|(it, _)| *it).filter(|&it| it != Recipient::Everyone).collect();
                let grants_hash = hash_peer_grants(grants);
                let drawn_key = DrawnKey { draw, recipients, grants_hash, own_grants: Vec::new(), is_valid: None };
                keys.drawn_keys.insert(*key_version, drawn_key);
            }
            let Some(drawn_key) = keys.drawn_keys.get_mut(key_version) else { continue };
            for (recipient, grant) in grants {
                if [Recipient::Everyone, Recipient::Peer(self.own_id)].contains(recipient) {
                    drawn_key.own_grants.push((*recipient, self.key_version, grant.clone()));
                    keys.is_unwrapped = false;
                }
            }
        }
    }

    /// Makes the next use of each volume try its grants again, because this peer has a new drive key.
    pub(super) fn retry_volume_grants(&mut self) {
        self.volumes.values_mut().for_each(|keys| keys.is_unwrapped = false);
    }

    /// Returns the seed of the key pair that stands for [`Recipient::Everyone`] under `key_version`.
    fn derive_shared_seed(&mut self, key_version: KeyVersion) -> Option<SecretKey> {
        Some(self.get_key(key_version)?.derive_key("volume grants", &()))
    }

    fn compute_grant_context(&self, volume: VolumeId, key_version: KeyVersion) -> [u8; 32] {
        hash_value("volume grant", &(self.drive_id, volume, key_version))
    }

    /// Returns the keys of `volume`, after opening all that this peer's grants lead to.
    fn unwrap_volume_keys(&mut self, volume: VolumeId) -> &mut VolumeKeys {
        if self.volumes.get(&volume).is_some_and(|keys| !keys.is_unwrapped) {
            let mut keys = self.volumes.remove(&volume).unwrap_or_default();
            for (&key_version, drawn_key) in keys.drawn_keys.iter().rev() {
                let context = self.compute_grant_context(volume, key_version);
                let open_grant = |(recipient, granted_at, grant): &(Recipient, KeyVersion, Grant)| {
                    let seed = match recipient {
                        Recipient::Everyone => self.derive_shared_seed(*granted_at)?,
                        Recipient::Peer(_) => self.grant_seed.clone(),
                    };
                    grant.open_in(&context, &seed).filter(|key| compute_commitment(key) == drawn_key.draw.commitment)
                };
                let key = keys.keys.get(&key_version).cloned();
                let Some(key) = key.or_else(|| drawn_key.own_grants.iter().find_map(open_grant)) else { continue };
                for (earlier_version, earlier_key) in open_predecessors(&key, &drawn_key.draw).unwrap_or_default() {
                    let commitment = keys.drawn_keys.get(&earlier_version).map(|earlier| earlier.draw.commitment);
                    if earlier_version < key_version && commitment == Some(compute_commitment(&earlier_key)) {
                        keys.sealed_versions.insert(earlier_version);
                        keys.keys.insert(earlier_version, earlier_key);
                    }
                }
                keys.keys.insert(key_version, key);
            }
            self.volumes.insert(volume, VolumeKeys { is_unwrapped: true, ..keys });
        }
        self.volumes.entry(volume).or_default()
    }

    /// Returns the key that opens the manifests of `directory` under `key_version`, whatever this peer's access is now.
    pub fn get_manifest_key(
        &mut self,
        roster: &Roster,
        directory: DirectoryId,
        key_version: KeyVersion,
    ) -> Option<SecretKey> {
        let Some(volume) = roster.find_closed_volume(directory) else { return self.get_key(key_version) };
        let first_version = volume.access.find_first_key_version(key_version);
        self.unwrap_volume_keys(volume.id)
            .keys
            .get(&first_version.filter(|_| key_version <= roster.key_version)?)
            .cloned()
    }

    /// Like [`Self::get_manifest_key`], but only if every recipient of the key's draw has got the same key.
    ///
    /// Otherwise a faulty writer could make others save what no admin can read.
    pub fn get_sealing_key(
        &mut self,
        roster: &Roster,
        directory: DirectoryId,
        key_version: KeyVersion,
    ) -> Option<SecretKey> {
        let key = self.get_manifest_key(roster, directory, key_version)?;
        let Some(volume) = roster.find_closed_volume(directory) else { return Some(key) };
        let first_version = volume.access.find_first_key_version(key_version)?;
        let drawn_key = self.volumes.get(&volume.id)?.drawn_keys.get(&first_version)?;
        if let Some(is_valid) = drawn_key.is_valid {
            return is_valid.then_some(key);
        }
        let (recipients, grants_hash) = (drawn_key.recipients.clone(), drawn_key.grants_hash);
        let grants = self.seal_grants(roster, (volume.id, first_version), &key, recipients);
        let is_valid = grants.is_some_and(|grants| hash_peer_grants(&grants) == grants_hash);
        self.volumes.get_mut(&volume.id)?.drawn_keys.get_mut(&first_version)?.is_valid = Some(is_valid);
        is_valid.then_some(key)
    }

    fn seal_grants(
        &mut self,
        roster: &Roster,
        (volume, key_version): (VolumeId, KeyVersion),
        key: &SecretKey,
        recipients: Vec<Recipient>,
    ) -> Option<Vec<(Recipient, Grant)>> {
        let context = self.compute_grant_context(volume, key_version);
        let seal_grant = |recipient| {
            let grant_key = match recipient {
                Recipient::Everyone => derive_grant_key(&self.derive_shared_seed(roster.key_version)?),
                Recipient::Peer(peer) => roster.get_peer(peer)?.grant_key,
            };
            // A peer with an unusable grant key must not keep the key from the others.
            Some((recipient, Grant::seal_in(&context, key, &grant_key).unwrap_or(Grant::EMPTY)))
        };
        recipients.into_iter().map(seal_grant).collect()
    }

    /// Grants the newest key of `volume` to the recipients that lack it. If that is missing, the random `new_key` becomes it.
    ///
    /// Returns `None` if this peer lacks the key. A draw needs the first key, which hashes the names, and the previous one.
    pub fn build_grants(&mut self, roster: &Roster, volume: &Volume, new_key: SecretKey) -> Option<KeyGrants> {
        let is_admin = is_admin(roster, self.own_id);
        let (versions, keys) = (&volume.access.key_versions, self.unwrap_volume_keys(volume.id));
        let key_version = *versions.last()?;
        let (key, draw) = if volume.access.is_key_missing {
            // An admin must be able to replace a key that a faulty writer has withheld from it.
            let mut needed_versions = versions[..versions.len() - 1].iter().take(if is_admin { 1 } else { usize::MAX });
            needed_versions
                .next()
                .into_iter()
                .chain(needed_versions.next_back())
                .all(|it| keys.keys.contains_key(it))
                .then_some(())?;
            let is_unsealed = |(version, _): &(&KeyVersion, _)| !keys.sealed_versions.contains(version);
            let mut sealed_predecessors = encode(&Vec::from_iter(keys.keys.iter().filter(is_unsealed)));
            derive_predecessor_key(&new_key).encrypt_once(&[], &mut sealed_predecessors);
            let draw = KeyDraw { commitment: compute_commitment(&new_key), sealed_predecessors };
            (new_key, Some(draw))
        } else {
            (keys.keys.get(&key_version)?.clone(), None)
        };
        let recipients = volume.access.iterate_waiting_recipients().collect();
        let grants = self.seal_grants(roster, (volume.id, key_version), &key, recipients)?;
        Some(KeyGrants { volume: volume.id, key_version, draw, grants })
    }
}

fn open_predecessors(key: &SecretKey, draw: &KeyDraw) -> Option<Vec<(KeyVersion, SecretKey)>> {
    let mut buffer = draw.sealed_predecessors.clone();
    derive_predecessor_key(key).decrypt(&[], &mut buffer).ok()?;
    decode(&buffer).ok()
}
