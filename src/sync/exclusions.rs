//! Recognizes an excluded entry after a rename of it, or of a directory above it.

use std::collections::BTreeMap;
use std::path::Path;

use meshdrive_client::sync::Identity;
use meshdrive_client::sync::keys::{Key, split_key};

use super::local_entries::read_stamp;

/// An excluded file gets a new identity with each save by rename.
const MAX_IDENTITY_COUNT: usize = 16;

/// Appended to an excluded key, it gives the key of the directories that have contained the entry.
const PARENT_SUFFIX: &str = "/..";

/// The local entries that have been at each `--exclude` path, and their directories, the latest last.
pub struct Exclusions {
    pub identities: BTreeMap<Key, Vec<Identity>>,
    /// Whether `identities` differs from the stored value.
    pub is_changed: bool,
}

impl Exclusions {
    /// Keeps those of `saved_identities` whose keys are still among `excluded_keys`.
    pub fn new(excluded_keys: &[Key], saved_identities: BTreeMap<Key, Vec<Identity>>) -> Self {
        let create_entry = |key: Key| (key.clone(), saved_identities.get(&key).cloned().unwrap_or_default());
        let keys = excluded_keys.iter().flat_map(|key| [key.clone(), format!("{key}{PARENT_SUFFIX}")]);
        let identities = keys.map(create_entry).collect();
        Self { is_changed: identities != saved_identities, identities }
    }

    /// Records the entry at `path` and its directory, if `key` is that of an `--exclude` option.
    pub fn record_entry(&mut self, key: &str, path: &Path) {
        if let Some(parent_path) = path.parent().filter(|_| self.identities.contains_key(key)) {
            self.record_identity(key, path);
            self.record_identity(&format!("{key}{PARENT_SUFFIX}"), parent_path);
        }
    }

    fn record_identity(&mut self, key: &str, path: &Path) {
        if let Some(identities) = self.identities.get_mut(key)
            && let Ok(stamp) = read_stamp(path)
            && !identities.contains(&stamp.identity)
        {
            identities.push(stamp.identity);
            identities.drain(..identities.len().saturating_sub(MAX_IDENTITY_COUNT));
            self.is_changed = true;
        }
    }

    /// Returns the key under which the entry at `key` and `path` was excluded. A save by rename changes
    /// `identity`, but neither the name nor the directory.
    pub fn find_excluded_key(&self, key: &str, path: &Path, identity: Identity) -> Option<&str> {
        self.identities.iter().find_map(|(stored_key, identities)| match stored_key.strip_suffix(PARENT_SUFFIX) {
            None => identities.contains(&identity).then_some(stored_key.as_str()),
            Some(excluded_key) => (split_key(excluded_key).1 == split_key(key).1
                && identities.contains(&read_stamp(path.parent()?).ok()?.identity))
            .then_some(excluded_key),
        })
    }
}
