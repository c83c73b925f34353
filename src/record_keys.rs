//! The keys of the databases that describe local copies. They are hashes, so the databases hold no file names.

use std::path::Path;

use meshdrive_core::path::DrivePath;

/// The length of the prefix. Earlier releases wrote the same keys without it, to other tables.
const PREFIX_BYTES: usize = 8;

/// A hash of the directory, and then a hash of the entry. The rows of one directory thus share their pages, and the
/// transfer of a tree writes few of them.
pub type RecordKey = [u8; PREFIX_BYTES + 32];

fn build_key(directory: &[u8], entry: &[u8]) -> RecordKey {
    let mut key = [0; _];
    key[..PREFIX_BYTES].copy_from_slice(&blake3::hash(directory).as_bytes()[..PREFIX_BYTES]);
    key[PREFIX_BYTES..].copy_from_slice(blake3::hash(entry).as_bytes());
    key
}

/// Returns the key of `local_path` among the rows whose hashes begin with `scope`.
pub fn build_local_key(scope: &[u8], local_path: &Path) -> RecordKey {
    let [directory, path] =
        [local_path.parent().unwrap_or(local_path), local_path].map(|path| path.as_os_str().as_encoded_bytes());
    build_key(directory, &[scope, path].concat())
}

/// Returns the key of `remote_path` in the history with `history_id`.
pub fn build_remote_key(history_id: &str, remote_path: &DrivePath) -> RecordKey {
    let path = format!("{history_id}/{}", remote_path.fold());
    build_key(path.rsplit_once('/').map_or("", |(directory, _)| directory).as_bytes(), path.as_bytes())
}

/// Returns the key that an earlier release used instead of `key`.
pub fn get_legacy_key(key: &RecordKey) -> &[u8; 32] {
    key.last_chunk().expect("a key is longer than its hash")
}
