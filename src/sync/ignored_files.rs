//! The local files that are not saved because of their names, and the documents that those among them lock.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use meshdrive_client::lock_files::LockName;
use meshdrive_platform::{HAS_DEFERRED_DELETION, LocalKind, get_path_status, read_uptime};

use super::local_entries::{compute_age, is_missing};
use crate::sync::model::Tree;
use crate::sync::model::keys::{Key, get_descendant_range, split_key};
use crate::sync::model::names::{IgnoredKind, classify_ignored_file};

pub struct IgnoredFile {
    pub path: PathBuf,
    pub kind: IgnoredKind,
    modified_ns: i64,
}

#[derive(Default)]
pub struct IgnoredFiles {
    /// The temporary files and the lock files. Those of the system are no user's work.
    pub files: BTreeMap<Key, IgnoredFile>,
    /// The modification time of each lock file whose lease someone has ended with `unlock`.
    pub revoked_locks: BTreeMap<Key, i64>,
    /// Whether `revoked_locks` differs from the stored value.
    pub has_changed_revocations: bool,
}

fn is_lock_of(lock_key: &str, document_key: &str) -> bool {
    let ((lock_directory, lock_name), (directory, name)) = (split_key(lock_key), split_key(document_key));
    lock_directory == directory && LockName::parse(lock_name).is_some_and(|lock| lock.locks_document(name))
}

impl IgnoredFiles {
    /// Observes the entry at `path`. Returns whether `key` has an ignored name, and no directory is there.
    pub fn observe_entry(&mut self, key: &Key, path: &Path) -> bool {
        let Some(kind) = classify_ignored_file(key) else { return false };
        self.files.remove(key);
        let status = match get_path_status(path) {
            Ok(status) => status,
            // Windows denies access to a file that is being deleted. Elsewhere, the entry may be an unreadable directory.
            Err(error) => return is_missing(&error) || HAS_DEFERRED_DELETION && !path.is_dir(),
        };
        if status.kind != LocalKind::Directory && matches!(kind, IgnoredKind::Temporary | IgnoredKind::Lock) {
            self.files
                .insert(key.clone(), IgnoredFile { path: path.to_owned(), kind, modified_ns: status.modified_ns });
        }
        status.kind != LocalKind::Directory
    }

    /// Forgets the files below `directory` for which `predicate` is true.
    pub fn remove_files(&mut self, directory: &str, predicate: impl Fn(&Key) -> bool) {
        self.files.extract_if(get_descendant_range(directory), |key, _| predicate(key)).for_each(drop);
    }

    /// Returns whether the lock file `key` may be that of a running program. None has survived the machine's last start.
    pub fn is_active_lock(&self, key: &str) -> bool {
        self.files.get(key).is_some_and(|IgnoredFile { kind, modified_ns, .. }| {
            *kind == IgnoredKind::Lock
                && compute_age(*modified_ns) <= read_uptime()
                && self.revoked_locks.get(key) != Some(modified_ns)
        })
    }

    /// Returns the files that have an active lock file beside them.
    pub fn list_locked_documents(&self, tree: &Tree) -> BTreeSet<Key> {
        let list_documents = |lock_key| {
            tree.list_children(split_key(lock_key).0).into_iter().filter(move |key| is_lock_of(lock_key, key))
        };
        self.files.keys().map(String::as_str).filter(|key| self.is_active_lock(key)).flat_map(list_documents).collect()
    }

    /// Disregards the present lock files of `document_key`.
    pub fn revoke_locks(&mut self, document_key: &str) {
        self.revoked_locks.retain(|key, _| self.files.contains_key(key));
        let locks = self.files.iter().filter(|(key, _)| is_lock_of(key, document_key));
        self.revoked_locks.extend(locks.map(|(key, file)| (key.clone(), file.modified_ns)));
        self.has_changed_revocations = true;
    }

    /// Undoes [`Self::revoke_locks`], because a program has written `document_key`.
    pub fn reinstate_locks(&mut self, document_key: &str) {
        self.has_changed_revocations |=
            self.revoked_locks.extract_if(.., |key, _| is_lock_of(key, document_key)).count() > 0;
    }
}
