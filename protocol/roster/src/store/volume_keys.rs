//! The keys that seal the names and manifests of each directory.

use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{DirectoryId, KeyVersion};
use meshdrive_core::roster::Roster;

use super::RosterStore;
use crate::change::key_grants::KeyGrants;

/// Grants of further volumes go into another record. So a record is no larger than a rotation for 2,400 peers, unless one
/// volume has more recipients.
const MAX_GRANT_COUNT: usize = 2400;

impl RosterStore {
    /// Returns the key that opens the manifests of `directory` under `key_version`, even if this peer may not read them.
    pub fn get_manifest_key(&self, directory: DirectoryId, key_version: KeyVersion) -> Option<SecretKey> {
        let roster = self.get_roster();
        self.keys.lock().get_manifest_key(&roster, directory, key_version)
    }

    /// Like [`Self::get_manifest_key`], but only if that key is safe for new manifests.
    pub fn get_sealing_key(&self, directory: DirectoryId, key_version: KeyVersion) -> Option<SecretKey> {
        let roster = self.get_roster();
        self.keys.lock().get_sealing_key(&roster, directory, key_version)
    }

    /// Returns the key that hashes the names in `directory`. It never changes, because the hashes identify the file logs.
    pub fn get_directory_naming_key(&self, directory: DirectoryId) -> Option<SecretKey> {
        let roster = self.get_roster();
        let first_version = roster.find_closed_volume(directory).map_or(1, |volume| volume.access.key_versions[0]);
        Some(self.keys.lock().get_manifest_key(&roster, directory, first_version)?.derive_key("naming", &()))
    }

    /// Returns the grants that this peer can give to the recipients that lack a key in `roster`, which is the newest one
    /// or its successor. The volumes with a home come first, since an outage may cut them off from a later record.
    pub fn build_key_grants(&self, roster: &Roster) -> Vec<KeyGrants> {
        let mut volumes = Vec::from_iter(roster.iterate_volumes_to_share(self.environment.peer_id));
        volumes.sort_by_key(|volume| volume.home.is_none());
        let (mut items, mut grant_count) = (Vec::new(), 0);
        for volume in volumes {
            let new_key = SecretKey::from_bytes(self.environment.generate_bytes());
            let Some(item) = self.keys.lock().build_grants(roster, volume, new_key) else { continue };
            grant_count += item.grants.len();
            if grant_count > MAX_GRANT_COUNT && !items.is_empty() {
                break;
            }
            items.push(item);
        }
        items
    }
}
