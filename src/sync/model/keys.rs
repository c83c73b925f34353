//! The keys of a tree: folded paths, relative to its root. The root has the empty key.

use std::ops::Bound;

use meshdrive_core::path::fold_name;

/// A folded relative path with `/` separators.
pub type Key = String;

/// Returns the key of the entry `name` in the directory `parent`.
pub fn join_key(parent: &str, name: &str) -> Key {
    if parent.is_empty() { fold_name(name) } else { format!("{parent}/{}", fold_name(name)) }
}

/// Returns the key of the parent directory, and the folded name.
pub fn split_key(key: &str) -> (&str, &str) {
    key.rsplit_once('/').unwrap_or(("", key))
}

/// Returns the directories above `key`, from the root downward.
pub fn iterate_ancestors(key: &str) -> impl Iterator<Item = &str> {
    let root = (!key.is_empty()).then_some("");
    root.into_iter().chain(key.match_indices('/').map(|(index, _)| &key[..index]))
}

/// Returns the range of all keys below `directory`.
pub fn get_descendant_range(directory: &str) -> (Bound<Key>, Bound<Key>) {
    match directory {
        "" => (Bound::Excluded(Key::new()), Bound::Unbounded),
        // `0` is the character after `/`.
        _ => (Bound::Included(format!("{directory}/")), Bound::Excluded(format!("{directory}0"))),
    }
}
