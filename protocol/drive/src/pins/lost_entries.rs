//! Finds the entries of pinned versions again. Release 0.1.0 stored none, and a salvage of the database discards them.
//!
//! Without its entry, a pinned version is unreadable as soon as its file has a newer one.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{FileKey, PathHash};
use meshdrive_core::interface::DEFAULT_TIMEOUT;

use crate::pins::Pins;
use crate::pins::pinned_files::PinnedFile;

const MAX_CONCURRENT_FETCHES: usize = 64;

fn is_entry_of(file: &PinnedFile, entry: &Entry) -> bool {
    (entry.version, entry.kind) == (file.version, EntryKind::File)
        && entry.content.as_ref().map(|content| content.root) == file.root
}

impl Pins {
    pub(super) fn lacks_entry(&self, file: &PinnedFile) -> bool {
        file.version > 0 && self.metadata_reader.get_pinned_entry(file.file_key).is_none()
    }

    /// Takes the missing entries of `pin` from the read watermarks. It must precede all reads, which raise those.
    pub(super) fn restore_local_entries(&self, pin: PathHash) {
        for file in self.trees.iterate_files(pin).filter(|file| self.lacks_entry(file)) {
            let returned = self.metadata_reader.get_returned_entry(file.file_key);
            if let Some(entry) = returned.filter(|entry| is_entry_of(&file, entry)) {
                self.metadata_reader.record_pinned(file.file_key, &entry);
            }
        }
    }

    /// Takes the missing entries of `file_keys` from their histories, and returns those that must be tried again.
    pub(super) async fn fetch_lost_entries(&self, pin: PathHash, file_keys: BTreeSet<FileKey>) -> BTreeSet<FileKey> {
        let find_file = |file_key| self.trees.get_file(pin, file_key).filter(|file| self.lacks_entry(file));
        let fetch_entry = async |file_key| {
            let read = self.namespace.read_past_entry(file_key, find_file(file_key)?.version, DEFAULT_TIMEOUT);
            let Ok(entry) = read.await else { return Some(file_key) };
            // After a recovery of the drive, that version may be another one, or be lost.
            let entry = entry.filter(|entry| find_file(file_key).is_some_and(|file| is_entry_of(&file, entry)))?;
            self.metadata_reader.record_pinned(file_key, &entry);
            self.metadata_reader.record_returned(file_key, entry);
            None
        };
        let fetches = Vec::from_iter(file_keys.into_iter().map(fetch_entry));
        let results: Vec<_> = stream::iter(fetches).buffer_unordered(MAX_CONCURRENT_FETCHES).collect().await;
        results.into_iter().flatten().collect()
    }
}
