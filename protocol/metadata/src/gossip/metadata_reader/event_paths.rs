//! Finds the paths of a changed file: the one that it has now, and those at which its versions were saved.
//!
//! Each version names the logs of its directories, and a log's name never changes. So no clock orders a version and the
//! move of a directory above it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey, Version};
use meshdrive_core::path::fold_name;

use crate::gossip::change_feed::EventScope;
use crate::gossip::{MetadataReader, ReadError, ReadPolicy};

/// Where a file is now.
pub(super) struct EventPath {
    /// The logs of its directories, from the root downward.
    logs: Vec<FileKey>,
    /// Whether one of those directories may have had another path.
    pub has_moved: bool,
    pub scope: EventScope,
}

impl MetadataReader {
    /// Returns `None` until all directories above `file_key` pass the visibility filter. `entry` gives the file's name.
    pub(super) async fn find_path(
        &self,
        file_key: FileKey,
        entry: Option<&Entry>,
        policy: ReadPolicy,
    ) -> Option<EventPath> {
        let (mut directories, mut ancestors, mut id) =
            (BTreeSet::from([DirectoryId::ROOT]), Vec::new(), file_key.directory);
        while directories.insert(id) {
            let (file_key, entry) = self.find_directory(id, policy).await.ok()??;
            ancestors.push((file_key, entry));
            id = file_key.directory;
        }
        // Directory moves that are read at different moments can look like a cycle.
        (id == DirectoryId::ROOT).then_some(())?;
        ancestors.reverse();
        let components = ancestors.iter().map(|(file_key, entry)| (*file_key, Some(entry))).chain([(file_key, entry)]);
        let names =
            components.map(|(file_key, entry)| Some(fold_name(&self.context.open_manifest(file_key, entry?)?.name)));
        let path = names.collect::<Option<Vec<_>>>().map(|names| Arc::from(names.join("/")));
        Some(EventPath {
            logs: ancestors.iter().map(|&(file_key, _)| file_key).collect(),
            has_moved: ancestors.iter().any(|(_, entry)| entry.get_last_part_version() > 0),
            scope: EventScope { directories, path, saved_paths: BTreeSet::new() },
        })
    }

    /// Returns the name of the log `file_key`, once `version` of it is published. It is `None` if no manifest reveals it.
    async fn read_name(
        &self,
        (file_key, version): (FileKey, Version),
        policy: ReadPolicy,
    ) -> Result<Option<String>, ReadError> {
        let entry = self
            .get_entry(file_key, ReadPolicy { min_version: version.max(1), needs_content: false, ..policy })
            .await?;
        Ok(entry.and_then(|entry| self.context.open_manifest(file_key, &entry)).map(|manifest| manifest.name))
    }

    /// Returns the path of the directory in which `entry` was saved, as its write has resolved it. It is `None` if that
    /// write had no path.
    pub async fn find_saved_parent(
        &self,
        file_key: FileKey,
        entry: &Entry,
        policy: ReadPolicy,
    ) -> Result<Option<String>, ReadError> {
        let Some(logs) = entry.ancestry.list_logs(file_key.directory) else { return Ok(None) };
        let names = try_join_all(logs.into_iter().map(|log| self.read_name(log, policy))).await?;
        Ok(names.into_iter().collect::<Option<Vec<_>>>().map(|names| names.join("/")))
    }

    /// Waits until the directories that `entry` names are published, so that no later path is older than its own.
    pub(super) async fn wait_for_ancestors(&self, file_key: FileKey, entry: &Entry, policy: ReadPolicy) -> Option<()> {
        let logs = entry.ancestry.list_logs(file_key.directory).into_iter().flatten();
        let missing = logs.filter(|&(log, version)| self.view.get_version(log) < version);
        try_join_all(missing.map(|log| self.read_name(log, policy))).await.ok().map(drop)
    }

    /// Returns the folded path at which `entry` was saved, unless that is `current` or unknown.
    pub(super) async fn find_other_path(
        &self,
        (file_key, entry): (FileKey, &Entry),
        current: &EventPath,
        policy: ReadPolicy,
    ) -> Result<Option<Arc<str>>, ReadError> {
        let is_current = |logs: Vec<(FileKey, Version)>| logs.iter().map(|(log, _)| log).eq(&current.logs);
        if entry.ancestry.list_logs(file_key.directory).is_none_or(is_current) {
            return Ok(None);
        }
        let parent = self.find_saved_parent(file_key, entry, policy).await?;
        let names = parent.zip(self.context.open_manifest(file_key, entry));
        Ok(names.map(|(parent, manifest)| fold_name(&format!("{parent}/{}", manifest.name)).into()))
    }
}
