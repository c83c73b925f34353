//! Keeps a pinned path readable offline while another directory replaces its own, or one above it.
//!
//! The previous tree still exists under another path. Until the pin has the new tree, offline reads go there.

use meshdrive_core::entry::EntryKind;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{DirectoryId, FileKey, PathHash};
use meshdrive_core::interface::{Consistency, ReadOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_metadata::gossip::ReadPolicy;

use crate::pins::Pins;

/// Maps a pin's path hash to its [`PinnedDirectories`].
pub(super) const PINNED_DIRECTORIES: Table = Table(106);

/// The log and the ID of each directory on a pinned path, when the pin last had all of its files.
pub(super) type PinnedDirectories = Vec<(FileKey, DirectoryId)>;

impl Pins {
    pub(super) fn get_directories(&self, pin: PathHash) -> Option<PinnedDirectories> {
        self.environment.database.get_value(PINNED_DIRECTORIES, &pin.0)
    }

    pub(super) fn store_directories(&self, pin: PathHash, directories: &PinnedDirectories) {
        if self.get_directories(pin).as_ref() != Some(directories) {
            self.environment.database.put_value(PINNED_DIRECTORIES, pin.0, directories);
        }
    }

    /// Returns the stored directories of `pin`, if another directory has taken the name of one of them.
    pub(super) fn find_replaced_directories(&self, pin: PathHash) -> Option<PinnedDirectories> {
        let is_replaced = |&(file_key, directory): &(FileKey, DirectoryId)| {
            self.get_newest_entry(file_key)
                .is_some_and(|entry| entry.kind == EntryKind::Directory && entry.directory_id != Some(directory))
        };
        self.get_directories(pin).filter(|directories| directories.iter().any(is_replaced))
    }

    /// Ends the reads of the previous tree of `pin`, because a client gets or saves content in the new one.
    pub(super) fn discard_previous_tree(&self, pin: PathHash) -> bool {
        let is_replaced = self.find_replaced_directories(pin).is_some();
        if is_replaced {
            self.environment.database.delete_value(PINNED_DIRECTORIES, pin.0);
        }
        is_replaced
    }

    /// Records that a client has opened `file_key` at `path`, so that no later read of `path` gets a previous tree.
    pub(crate) async fn record_opened(&self, path: &DrivePath, file_key: FileKey, options: ReadOptions) {
        for pin in self.list_covering_pins(path) {
            let may_be_previous =
                options.at.is_some() || options.file_key.is_some() && self.trees.get_file(pin, file_key).is_some();
            if !may_be_previous
                && self.discard_previous_tree(pin)
                && let Err(error) = self.environment.database.sync().await
            {
                tracing::debug!(%pin, %error, "cannot sync the directories of a pin");
            }
        }
    }

    /// Returns the path of the previous tree that a read of `path` with `options` must use instead, if any.
    pub async fn find_previous_path(&self, path: &DrivePath, options: ReadOptions) -> Option<DrivePath> {
        let is_selected_by_path = options.at.is_none() && options.file_key.is_none();
        (options.consistency == Consistency::Offline && is_selected_by_path).then_some(())?;
        let directories =
            self.list_covering_pins(path).into_iter().find_map(|pin| self.find_replaced_directories(pin))?;
        let policy = ReadPolicy::new(Consistency::Offline, options.timeout);
        let directory_path = self.namespace.find_directory_path(directories.last()?.1, policy).await.ok()??;
        let previous_path =
            path.iterate_names().skip(directories.len()).try_fold(directory_path, |path, name| path.join(name)).ok()?;
        // A removed directory keeps the path at which the new one is.
        (previous_path.fold() != path.fold()).then_some(previous_path)
    }
}
