//! Creates and removes directories.

use std::time::Duration;

use meshdrive_core::entry::EntryKind;
use meshdrive_drive::{Consistency, DriveError, DrivePath, DriveResult, VersionInfo, WriteOptions};
use meshdrive_gossip::ReadPolicy;
use tokio::sync::Mutex;

use crate::errors::build_conflict;
use crate::reads::MAX_PAGE_LENGTH;
use crate::resolution::{Component, Directory};
use crate::{BaseRule, FileVersion, Namespace, PendingWrite};

/// Lets one of many concurrent writes into a missing directory create it; the others then find it locally.
/// The first byte of the name hash selects the lock.
pub(crate) struct CreationLocks(Vec<Mutex<()>>);

impl Default for CreationLocks {
    fn default() -> Self {
        Self((0..=u8::MAX).map(|_| Mutex::new(())).collect())
    }
}

/// Why no directory record was proposed.
enum CreationRefusal {
    Exists(Box<FileVersion>),
    Failed(DriveError),
}

impl From<DriveError> for CreationRefusal {
    fn from(error: DriveError) -> Self {
        Self::Failed(error)
    }
}

impl Namespace {
    /// Creates the directory at `path` and its missing parents. An existing directory is returned unchanged.
    pub async fn create_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        if path.is_root() {
            return self.get_info(path, None, ReadPolicy::new(Consistency::Local, options.timeout)).await;
        }
        let write = self.begin_write(path, BaseRule::Optional, options).await?;
        Ok(self.describe_version(&write.location.parent, &write.commit_directory().await?))
    }

    /// Resolves the directory at `path` on behalf of a write below it, and creates each missing component.
    pub(crate) async fn create_directories(&self, path: &DrivePath, timeout: Duration) -> DriveResult<Directory> {
        let mut directory = Directory::ROOT;
        for name in path.iterate_names() {
            let location = self.locate_child(&directory, name)?;
            let options = WriteOptions { timeout, ..WriteOptions::default() };
            let version =
                match self.begin_write_at(location.clone(), BaseRule::Optional, options).ensure_directory().await {
                    // The write below this directory has not been proposed, so its outcome is known.
                    Err(DriveError::OutcomeUnknown) => Err(DriveError::Unavailable(format!(
                        "no quorum confirmed the directory {:?}",
                        location.path.as_str()
                    ))),
                    result => result,
                }?;
            let component = Component { location, version: Some(version) };
            directory =
                component.enter_directory().ok_or_else(|| build_conflict(&component.location.path, "has no ID"))?;
        }
        Ok(directory)
    }

    /// Removes the empty directory at `path`. If a file is created in it meanwhile, the directory reappears.
    pub async fn remove_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        let policy = ReadPolicy::new(Consistency::Latest, options.timeout);
        let write = self.begin_write(path, BaseRule::OptionalButExists, options).await?;
        let mut empty_directory = None;
        if let Some(version) = self.read_version(write.get_file_key(), policy).await?
            && let Some(directory_id) = version.get_directory_id()
            && self.list_entries(directory_id, None, MAX_PAGE_LENGTH, policy).await?.entries.is_empty()
        {
            empty_directory = Some(directory_id);
        }
        let committed = write.commit_draft(write.build_request(), |state| {
            match write.check_existing_base(&state)?.get_directory_id() {
                None => Err(build_conflict(path, "is a file, not a directory")),
                directory_id if directory_id != empty_directory => Err(build_conflict(path, "is not empty")),
                _ => write
                    .build_write_draft(&state, self.draft_version(&state, EntryKind::Tombstone, &write.location.name)),
            }
        });
        write.acknowledge_commit(&committed.await?).await
    }
}

impl PendingWrite<'_> {
    async fn ensure_directory(&self) -> DriveResult<FileVersion> {
        if let Some(version) = self.find_local_directory().await? {
            return Ok(version);
        }
        let lock = &self.namespace.creation_locks.0[usize::from(self.get_file_key().name_hash.0[0])];
        let _guard =
            self.namespace.environment.run_with_timeout(self.options.timeout, lock.lock()).await.map_err(|error| {
                DriveError::Unavailable(format!(
                    "cannot create the directory {:?}: {error}",
                    self.location.path.as_str()
                ))
            })?;
        match self.find_local_directory().await? {
            Some(version) => Ok(version),
            None => self.commit_directory().await,
        }
    }

    async fn find_local_directory(&self) -> DriveResult<Option<FileVersion>> {
        let policy = ReadPolicy::new(Consistency::Local, self.options.timeout);
        let version = self.namespace.read_version(self.get_file_key(), policy).await?;
        Ok(version.filter(|version| version.get_directory_id().is_some()))
    }

    /// Returns the directory at this location, after creating it if the quorum shows none.
    async fn commit_directory(&self) -> DriveResult<FileVersion> {
        let result = self.commit_draft(self.build_request(), |state| match state.get_existing() {
            Some(file) if file.is_file() => {
                Err(build_conflict(&self.location.path, "is a file, not a directory").into())
            }
            Some(directory) => Err(CreationRefusal::Exists(Box::new(directory.clone()))),
            None => {
                let new_version = self.namespace.draft_version(&state, EntryKind::Directory, &self.location.name);
                Ok(self.build_write_draft(&state, new_version)?)
            }
        });
        let version = match result.await {
            Ok(committed) => self.find_own_version(&committed)?,
            Err(CreationRefusal::Exists(version)) => *version,
            Err(CreationRefusal::Failed(error)) => return Err(error),
        };
        self.namespace.catalog.raise_floor(version.file_key, version.entry.version);
        Ok(version)
    }
}
