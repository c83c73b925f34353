//! Converts between the keys of a tree, local paths and paths on the drive.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use meshdrive_client::shapefile::RECORD_PART_COUNT;
use meshdrive_core::path::{DrivePath, PathError};
use meshdrive_platform::{escape_name, unescape_name};
use parking_lot::Mutex;

use crate::sync::model::keys::{Key, iterate_ancestors, join_key, split_key};
use crate::sync::model::names::{
    classify_ignored_file, is_reserved_name, list_unit_keys, parse_shapefile_part, strip_sidecar_suffix,
};
use crate::sync::model::{Kind, Tree};

/// The two directories that are synchronized.
#[derive(Clone)]
pub struct Roots {
    /// Absolute, and without symbolic links.
    pub local: PathBuf,
    pub remote: DrivePath,
    pub excluded_keys: Vec<Key>,
    /// The files beside `excluded_keys` that have turned out to be sidecars of SQLite.
    excluded_sidecar_keys: Arc<Mutex<BTreeSet<Key>>>,
}

/// Returns the spelling of the last name of `key`. The local one comes first, because the drive accepts any.
pub fn get_name<'a>(tree: &'a Tree, key: &'a str) -> &'a str {
    let node = tree.get_node(key);
    let remote = node.remote.as_ref().or(node.record.as_ref().map(|record| &record.remote));
    let name = node.local.as_ref().map(|local| &local.name).or(remote.map(|remote| &remote.name));
    name.map_or(split_key(key).1, String::as_str)
}

fn iterate_names<'a>(tree: &'a Tree, key: &'a str) -> impl Iterator<Item = &'a str> {
    iterate_ancestors(key).chain([key]).skip(1).map(|key| get_name(tree, key))
}

impl Roots {
    /// A `.shp`, `.shx` or `.dbf` among `excluded_keys` excludes all parts of its shapefile, whether or not they exist.
    pub fn new(local: PathBuf, remote: DrivePath, excluded_keys: Vec<Key>) -> Self {
        let expand_key = |key: Key| match parse_shapefile_part(&key) {
            Some(part) if part.index < RECORD_PART_COUNT => list_unit_keys(&key),
            _ => vec![key],
        };
        let excluded_keys = BTreeSet::from_iter(excluded_keys.into_iter().flat_map(expand_key)).into_iter().collect();
        Self { local, remote, excluded_keys, excluded_sidecar_keys: Arc::default() }
    }

    /// Returns whether `key` has the name of a journal, log or log index of an excluded key.
    pub fn has_excluded_main_file(&self, key: &str) -> bool {
        strip_sidecar_suffix(key).is_some_and(|main_key| self.excluded_keys.iter().any(|excluded| excluded == main_key))
    }

    /// Excludes `key`, for which [`Self::has_excluded_main_file`] holds, until the process ends.
    pub fn exclude_sidecar(&self, key: Key) {
        self.excluded_sidecar_keys.lock().insert(key);
    }

    pub fn get_local_path(&self, tree: &Tree, key: &str) -> PathBuf {
        let mut path = self.local.clone();
        path.extend(iterate_names(tree, key).map(escape_name));
        path
    }

    pub fn get_remote_path(&self, tree: &Tree, key: &str) -> Result<DrivePath, PathError> {
        iterate_names(tree, key).try_fold(self.remote.clone(), |path, name| path.join(name))
    }

    /// Returns the key of `path`, unless that is outside the tree or is not synchronized.
    pub fn find_key(&self, path: &DrivePath) -> Option<Key> {
        let key = path.fold().splitn(self.remote.iterate_names().count() + 1, '/').last()?.to_owned();
        let is_inside = path.starts_with(&self.remote) && !self.remote.starts_with(path);
        (is_inside && !self.is_excluded(&key)).then_some(key)
    }

    /// Returns the key of the local `path`, unless that is outside the directory.
    pub fn find_local_key(&self, path: &Path) -> Option<Key> {
        path.strip_prefix(&self.local)
            .ok()?
            .iter()
            .try_fold(Key::new(), |key, name| Some(join_key(&key, &unescape_name(name)?)))
    }

    /// Returns whether an entry of `kind` at `key` is neither saved nor fetched.
    pub fn is_ignored(&self, key: &str, kind: Kind) -> bool {
        self.is_excluded(key) || kind != Kind::Directory && classify_ignored_file(key).is_some()
    }

    /// Returns whether `key` is left alone on both sides, whatever kind of entry it is.
    pub fn is_excluded(&self, key: &str) -> bool {
        let is_listed = |key: &str| self.excluded_keys.iter().any(|excluded| excluded == key);
        iterate_ancestors(key).chain([key]).any(|key| is_listed(key) || is_reserved_name(split_key(key).1))
            || self.has_excluded_main_file(key) && self.excluded_sidecar_keys.lock().contains(key)
    }
}
