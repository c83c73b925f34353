//! Recognizes an excluded entry after a rename of it, or of a directory above it.

use std::collections::BTreeMap;
use std::path::Path;

use meshdrive_client::sync::Identity;
use meshdrive_client::sync::keys::Key;

use super::local_entries::read_stamp;

/// An excluded file gets a new identity with each save by rename.
const MAX_IDENTITY_COUNT: usize = 16;

/// The local entries that have been at each `--exclude` path, the latest last.
pub struct Exclusions {
    pub identities: BTreeMap<Key, Vec<Identity>>,
    /// Whether `identities` differs from the stored value.
    pub is_changed: bool,
}

impl Exclusions {
    /// Keeps those of `saved_identities` whose keys are still among `excluded_keys`.
    pub fn new(excluded_keys: &[Key], saved_identities: BTreeMap<Key, Vec<Identity>>) -> Self {
        let create_entry = |key: &Key| (key.clone(), saved_identities.get(key).cloned().unwrap_or_default());
        let identities = excluded_keys.iter().map(create_entry).collect();
        Self { is_changed: identities != saved_identities, identities }
    }

    /// Records the entry at `path`, if `key` is that of an `--exclude` option.
    pub fn record_entry(&mut self, key: &str, path: &Path) {
        if let Some(identities) = self.identities.get_mut(key)
            && let Ok(stamp) = read_stamp(path)
            && !identities.contains(&stamp.identity)
        {
            identities.push(stamp.identity);
            identities.drain(..identities.len().saturating_sub(MAX_IDENTITY_COUNT));
            self.is_changed = true;
        }
    }

    /// Returns the key under which the entry with `identity` was excluded.
    pub fn find_excluded_key(&self, identity: Identity) -> Option<&Key> {
        self.identities.iter().find(|(_, identities)| identities.contains(&identity)).map(|(key, _)| key)
    }
}
