//! Decides from the local heads whether a file is below a pinned path.

use std::collections::BTreeSet;

use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::record::LogId;
use meshdrive_metadata::namespace::DeepestAncestor;

use crate::pins::Pins;

impl Pins {
    /// Returns the newest entry in the local head of `file_key`, even that of an undecided intent.
    pub(super) fn get_newest_entry(&self, file_key: FileKey) -> Option<Entry> {
        let head = self.heads.get_head(LogId::File(file_key))?;
        head.get_intent().map(|intent| &intent.entry).or(head.entry.as_ref()).cloned()
    }

    /// Returns whether the pinned path that leads to `ancestor` includes `file_key`.
    pub(super) fn covers_file(&self, ancestor: DeepestAncestor, file_key: FileKey) -> bool {
        if let Some(next_component) = ancestor.next_component {
            return ancestor.is_parent && next_component == file_key;
        }
        let (mut directory, mut visited) = (file_key.directory, BTreeSet::new());
        while directory != ancestor.directory {
            match self.find_parent(directory).filter(|_| visited.insert(directory)) {
                Some(parent) => directory = parent,
                None => return false,
            }
        }
        true
    }

    fn find_parent(&self, directory: DirectoryId) -> Option<DirectoryId> {
        let is_link = |entry: Entry| entry.kind == EntryKind::Directory && entry.directory_id == Some(directory);
        let mut file_keys = self.heads.find_directory_logs(directory).into_iter();
        Some(file_keys.find(|&file_key| self.get_newest_entry(file_key).is_some_and(is_link))?.directory)
    }
}
