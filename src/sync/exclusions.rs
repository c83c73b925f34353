//! Recognizes an excluded entry after a rename of it, or of a directory above it.

use std::collections::BTreeMap;
use std::path::Path;

use super::local_entries::read_stamp;
use crate::sync::model::Identity;
use crate::sync::model::keys::{Key, iterate_ancestors};

/// An excluded file gets a new identity with each save by rename.
const MAX_IDENTITY_COUNT: usize = 16;

/// Appended to an excluded key, it gives the key of the directories that have been at its parent's path. It is repeated
/// for each further level.
const PARENT_SUFFIX: &str = "/..";

/// The local entries that have been at each `--exclude` path and at the paths above it, the latest last.
pub struct Exclusions {
    /// For each directory below the root and above an excluded key, its keys in `identities`.
    ancestor_keys: BTreeMap<Key, Vec<Key>>,
    pub identities: BTreeMap<Key, Vec<Identity>>,
    /// Whether `identities` differs from the stored value.
    pub is_changed: bool,
}

impl Exclusions {
    /// Keeps those of `saved_identities` whose keys are still among `excluded_keys`.
    pub fn new(excluded_keys: &[Key], saved_identities: BTreeMap<Key, Vec<Identity>>) -> Self {
        let create_entry = |key: Key| (key.clone(), saved_identities.get(&key).cloned().unwrap_or_default());
        let mut ancestor_keys = BTreeMap::<Key, Vec<Key>>::new();
        for key in excluded_keys {
            for ancestor in iterate_ancestors(key).skip(1) {
                let level_count = key[ancestor.len()..].matches('/').count();
                ancestor_keys
                    .entry(ancestor.into())
                    .or_default()
                    .push(key.clone() + &PARENT_SUFFIX.repeat(level_count));
            }
        }
        let identities =
            excluded_keys.iter().chain(ancestor_keys.values().flatten()).cloned().map(create_entry).collect();
        Self { ancestor_keys, is_changed: identities != saved_identities, identities }
    }

    /// Records the directory at `path`, if `key` is above an excluded key. That entry need not exist yet.
    pub fn record_directory(&mut self, key: &str, path: &Path) {
        for stored_key in self.ancestor_keys.get(key).cloned().unwrap_or_default() {
            self.record_entry(&stored_key, path);
        }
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

    /// Returns the key under which the entry at `key` and `path` was excluded. A save by rename changes
    /// `identity`, but neither the name nor the directory.
    pub fn find_excluded_key(&self, key: &str, path: &Path, identity: Identity) -> Option<&str> {
        self.identities.iter().find_map(|(stored_key, identities)| {
            let excluded_key = stored_key.trim_end_matches(PARENT_SUFFIX);
            let level_count = (stored_key.len() - excluded_key.len()) / PARENT_SUFFIX.len();
            if !key.rsplit('/').take(level_count).eq(excluded_key.rsplit('/').take(level_count)) {
                return None;
            }
            let identity =
                if level_count == 0 { identity } else { read_stamp(path.ancestors().nth(level_count)?).ok()?.identity };
            identities.contains(&identity).then_some(excluded_key)
        })
    }
}
