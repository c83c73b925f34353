//! Finds the result of a write whose directory was moved before the client's retry.
//!
//! A request ID is stored in the file's log, and the move took that log to another path.

use std::collections::BTreeSet;

use meshdrive_core::ids::DirectoryId;
use meshdrive_drive::{Consistency, DriveError, DrivePath, DriveResult, WriteOptions};
use meshdrive_gossip::ReadPolicy;
use meshdrive_lease::Committed;

use crate::reads::MAX_PAGE_LENGTH;
use crate::resolution::{Component, Directory, Location, split_path};
use crate::writes::Probe;
use crate::{BaseRule, FileVersion, Namespace, PendingWrite};

/// The directories that a path leads to, now and in the past.
struct PathHistory {
    /// The directory at the path, if it and all of its ancestors exist.
    current: Option<Directory>,
    /// The directories that have been at the path and no longer are.
    former_ids: BTreeSet<DirectoryId>,
}

impl Namespace {
    /// Returns the log that `path` led to earlier, if a write with the idempotency key in `options` was saved there.
    /// Otherwise it returns the log that `path` leads to now, or `None` if a directory above it is missing.
    pub(crate) async fn locate_idempotent_write(
        &self,
        path: &DrivePath,
        options: &WriteOptions,
    ) -> DriveResult<Option<Location>> {
        let (parent, name) = split_path(path)?;
        let history = self.read_path_history(&parent, ReadPolicy::new(Consistency::Local, options.timeout)).await?;
        for id in history.former_ids {
            let location = self.locate_child(&Directory { id, path: parent.clone() }, name)?;
            let write = self.begin_write_at(location, BaseRule::Optional, options.clone());
            if write.find_commit().await?.is_some() {
                return Ok(Some(write.location));
            }
        }
        history.current.map(|directory| self.locate_child(&directory, name)).transpose()
    }

    /// Returns the source and the destination of the saved move with the idempotency key in `options`, if a directory
    /// above `from` has been moved since.
    pub(crate) async fn find_saved_move(
        &self,
        from: &DrivePath,
        to: &DrivePath,
        options: WriteOptions,
    ) -> DriveResult<Option<(PendingWrite<'_>, PendingWrite<'_>)>> {
        let ((parent, name), timeout) = (split_path(from)?, options.timeout);
        let former_ids =
            self.read_path_history(&parent, ReadPolicy::new(Consistency::Local, timeout)).await?.former_ids;
        if former_ids.is_empty() {
            return Ok(None);
        }
        let location = match self.locate_idempotent_write(to, &options).await? {
            None => self.find_location(to, timeout).await?,
            location => location,
        };
        let Some(location) = location else { return Ok(None) };
        let destination = self.begin_write_at(location, BaseRule::RequiredIfExists, options);
        let Some(committed) = destination.find_commit().await? else { return Ok(None) };
        let transaction = destination.find_own_version(&committed)?.entry.transaction;
        let other_keys = transaction.iter().flat_map(|transaction| &transaction.other_parts).map(|(key, _)| *key);
        // A move that changes only the spelling has one log.
        let file_keys: Vec<_> = other_keys.chain([destination.get_file_key()]).collect();
        for id in former_ids {
            let location = self.locate_child(&Directory { id, path: parent.clone() }, name)?;
            if file_keys.contains(&location.file_key) {
                let options = WriteOptions { timeout, ..WriteOptions::default() };
                return Ok(Some((self.begin_write_at(location, BaseRule::Required, options), destination)));
            }
        }
        Ok(None)
    }

    /// Without a move of a directory on `path`, it sends no message beyond those that resolve the path.
    async fn read_path_history(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<PathHistory> {
        let (mut ids, mut current) = (BTreeSet::from([DirectoryId::ROOT]), Some(Directory::ROOT));
        let mut has_removed_component = false;
        for name in path.iterate_names() {
            let mut current_parent = current.take();
            for id in std::mem::take(&mut ids) {
                let parent = current_parent.take_if(|parent| parent.id == id);
                let is_current = parent.is_some();
                let location = self.locate_child(&parent.unwrap_or(Directory { id, path: DrivePath::ROOT }), name)?;
                let Some(version) = self.read_version(location.file_key, policy).await? else { continue };
                ids.extend(self.list_directory_ids(&version, policy).await?);
                if is_current {
                    has_removed_component |= version.is_tombstone();
                    current = Component { location, version: Some(version) }.enter_directory();
                }
            }
        }
        ids.retain(|&id| current.as_ref().is_none_or(|directory| directory.id != id));
        Ok(PathHistory { current: current.filter(|_| !has_removed_component), former_ids: ids })
    }

    /// Returns the directory IDs of `version` and of the earlier versions of its log.
    async fn list_directory_ids(&self, version: &FileVersion, policy: ReadPolicy) -> DriveResult<Vec<DirectoryId>> {
        let &FileVersion { file_key, ref entry, .. } = version;
        let mut ids = Vec::from_iter(entry.directory_id);
        if entry.version > 1 && entry.directory_id != Some(DirectoryId::derive(file_key, 1)) {
            let first_version = entry.version.saturating_sub(MAX_PAGE_LENGTH as u64).max(1);
            let history = self.read_past_versions(file_key, first_version..=entry.version - 1, policy.timeout).await?;
            ids.extend(history.iter().filter_map(|version| version.entry.directory_id));
        }
        Ok(ids)
    }
}

impl PendingWrite<'_> {
    /// Returns the commit of an earlier call with this write's request ID.
    async fn find_commit(&self) -> DriveResult<Option<Committed>> {
        match self.probe_log().await {
            Ok(Probe::Decided(committed)) => Ok(Some(committed)),
            Ok(Probe::Undecided(_)) | Err(DriveError::LeaseHeld(_) | DriveError::StaleLease(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
