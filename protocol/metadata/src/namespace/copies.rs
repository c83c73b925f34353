//! Saves a past version again, at any path, without sending its content.

use std::time::Duration;

use meshdrive_consensus::paxos::QueueWait;
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, VersionInfo, WriteOptions};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::confirmed_paths::build_moved_error;
use crate::namespace::errors::build_conflict;
use crate::namespace::shapefiles::NoContent;
use crate::namespace::versions::NewVersion;
use crate::namespace::writes::operations::Operation;
use crate::namespace::{BaseRule, FileVersion, LogState, Namespace, PendingWrite, Selection, WriteStep};

impl Namespace {
    /// Saves `version` of the log `source` at `path`, with its attributes.
    pub async fn save_copy(
        &self,
        path: &DrivePath,
        source: FileKey,
        version: Version,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let timeout = options.timeout;
        let operation = Operation::Copy { source, version };
        let check_etag = |original: FileVersion| match options.source_etag {
            Some(etag) if etag != self.describe_version(&DrivePath::ROOT, &original).etag => {
                let detail = format!("version {version} of file {source} does not have the etag {etag}");
                Err(DriveError::NotFound { detail, version: None })
            }
            _ => Ok(original),
        };
        let original = match self.read_original(path, source, version, timeout).await.and_then(check_etag) {
            Ok(original) => original,
            Err(error) => return self.replay_or_fail(path, operation, &options, error).await,
        };
        let (original, operation) = (&original, &operation);
        self.run_write(path, BaseRule::RequiredIfExists, options, |write| async move {
            write.with_operation(operation.clone()).commit_copy(original).await
        })
        .await
    }

    /// Returns the first result of a saved restore of `version` at `path`, and otherwise `error`. That version may have
    /// expired or been purged since.
    pub async fn replay_restore(
        &self,
        path: &DrivePath,
        version: Version,
        options: &WriteOptions,
        error: DriveError,
    ) -> DriveResult<VersionInfo> {
        self.replay_or_fail(path, Operation::Restore { version }, options, error).await
    }

    /// Returns `version` of the log `source`, for a copy at `path`.
    pub(crate) async fn read_original(
        &self,
        path: &DrivePath,
        source: FileKey,
        version: Version,
        timeout: Duration,
    ) -> DriveResult<FileVersion> {
        let policy = ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Local, timeout) };
        let selection = Selection { file_key: Some(source), version: Some(version), ..Selection::default() };
        let (original, _) = self.select_version(path, selection, policy).await?;
        if !original.is_file() {
            return Err(build_conflict(path, &format!("is a directory in version {version}")));
        }
        self.check_not_expired(&original)?;
        Ok(original)
    }
}

impl PendingWrite<'_> {
    /// Fails unless `source`, to which this write's path led before, is its own log or a former one that it continues.
    ///
    /// Otherwise a directory above the path was replaced in between, and `source` is another file.
    pub async fn check_restore_source(&self, source: FileKey) -> DriveResult<()> {
        if source == self.get_file_key() {
            return Ok(());
        }
        let policy = ReadPolicy::new(Consistency::Local, self.options.timeout);
        let has_own_versions = self.predict_head().await.record.is_some_and(|record| record.get_version() > 0);
        match has_own_versions || self.namespace.find_directory_path(source.directory, policy).await?.is_some() {
            true => Err(build_moved_error(self.get_path())),
            false => Ok(()),
        }
    }

    pub(crate) async fn commit_copy(&self, original: &FileVersion) -> DriveResult<VersionInfo> {
        if let Some(saved) = self.commit_part(&mut NoContent, Some(original)).await? {
            return Ok(saved);
        }
        self.predict_head().await;
        let mut commit = self.begin_commit(self.options.timeout, QueueWait::WhileProgressing).await?;
        let committed = loop {
            match commit.prepare().await? {
                WriteStep::Build(state) => {
                    let draft =
                        async { self.build_content_draft(&state, self.build_copy(&state, original).await?).await };
                    commit.propose(draft.await).await?
                }
                WriteStep::Committed(committed) => break committed,
            }
        };
        drop(commit);
        self.acknowledge_commit(&committed).await
    }

    /// The name gets the spelling of `original` if that is a version of the same file, or the request has that spelling.
    pub(crate) async fn build_copy(&self, state: &LogState, original: &FileVersion) -> DriveResult<NewVersion> {
        let name = self.check_file_base(state)?.map_or(&self.location.name, |existing| &existing.manifest.name);
        let is_restored = original.file_key == state.file_key && fold_name(name) == fold_name(&original.manifest.name);
        let name =
            if is_restored || self.location.name == original.manifest.name { &original.manifest.name } else { name };
        let (namespace, timeout) = (self.namespace, self.options.timeout);
        let copy = namespace.copy_version(original, state, name, timeout);
        let mut copy = namespace.run_on_past_content(original, timeout, copy).await?;
        // Within a volume, a copy is another file. Between volumes, it may be the first step of a move.
        let [source_volume_id, volume_id] =
            [original.file_key, state.file_key].map(|key| key.directory.get_volume_id());
        if original.file_key != state.file_key && source_volume_id == volume_id {
            copy.manifest.provenance = Default::default();
        }
        Ok(copy)
    }
}
