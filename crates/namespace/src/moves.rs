//! Atomic renames of files and directories.

use async_trait::async_trait;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_drive::{Consistency, DriveError, DriveResult, MoveRequest, VersionInfo, WriteOptions};
use meshdrive_gossip::{Exposure, ReadPolicy};

use crate::errors::build_conflict;
use crate::resolution::{Directory, Location};
use crate::transactions::TransactionPlan;
use crate::versions::{LogState, NewVersion};
use crate::writes::Change;
use crate::{BaseRule, Namespace, PendingWrite};

// Indexes of a move's logs in its transaction.
const DESTINATION: usize = 0;
const SOURCE: usize = 1;
const DIRECTORY_MOVES: usize = 2;

impl Namespace {
    /// Renames a file or directory, and returns the new version of `request.to`.
    pub async fn move_entry(&self, request: MoveRequest, options: WriteOptions) -> DriveResult<VersionInfo> {
        let MoveRequest { from, to, from_etag, to_etag, from_lease_epoch, to_lease_epoch } = request;
        if to.starts_with(&from) && !from.starts_with(&to) {
            return Err(build_conflict(&from, "cannot be moved into itself"));
        }
        let defaults = WriteOptions { timeout: options.timeout, ..WriteOptions::default() };
        let source_options = WriteOptions { base_etag: from_etag, lease_epoch: from_lease_epoch, ..defaults.clone() };
        let idempotency_key = options.idempotency_key;
        let options = WriteOptions { base_etag: to_etag, lease_epoch: to_lease_epoch, idempotency_key, ..defaults };
        let attempt = async {
            let source = self.begin_write(&from, BaseRule::Required, source_options).await?;
            self.commit_move(source, self.begin_write(&to, BaseRule::RequiredIfExists, options.clone()).await?).await
        };
        match attempt.await {
            // These are the errors of a retry whose `from` now leads to no log, or to another than it did.
            Err(error @ (DriveError::NotFound { .. } | DriveError::StaleLease(_) | DriveError::InvalidRequest(_)))
                if options.idempotency_key.is_some() =>
            {
                let (source, destination) = self.find_saved_move(&from, &to, options).await?.ok_or(error)?;
                self.commit_move(source, destination).await
            }
            result => result,
        }
    }

    pub(crate) async fn commit_move(
        &self,
        source: PendingWrite<'_>,
        destination: PendingWrite<'_>,
    ) -> DriveResult<VersionInfo> {
        if source.get_file_key() == destination.get_file_key() {
            let write = PendingWrite { request_id: destination.request_id, ..source };
            return write.commit_change(Change::Metadata { spelling: Some(&destination.location.name) }).await;
        }
        let timeout = source.options.timeout;
        let is_directory = source.names_directory().await?;
        let location = Location { file_key: FileKey::DIRECTORY_MOVES, ..source.location.clone() };
        let mut writes = vec![destination, source];
        if is_directory {
            writes.push(self.begin_write_at(
                location,
                BaseRule::Optional,
                WriteOptions { timeout, ..Default::default() },
            ));
        }
        let mut versions = self.commit_transaction(&writes, &mut MovePlan { namespace: self, writes: &writes }).await?;
        Ok(versions.swap_remove(DESTINATION))
    }
}

impl PendingWrite<'_> {
    /// Returns whether the client's base is a directory. It asks a quorum only if this peer shows another version.
    async fn names_directory(&self) -> DriveResult<bool> {
        for consistency in [Consistency::Local, Consistency::Latest] {
            let policy = ReadPolicy { exposure: Exposure::Peek, ..ReadPolicy::new(consistency, self.options.timeout) };
            if let Some(version) = self.namespace.read_version(self.get_file_key(), policy).await?
                && self.options.base_etag == Some(version.get_etag())
            {
                return Ok(version.get_directory_id().is_some());
            }
        }
        Ok(false)
    }
}

struct MovePlan<'a> {
    namespace: &'a Namespace,
    writes: &'a [PendingWrite<'a>],
}

#[async_trait]
impl TransactionPlan for MovePlan<'_> {
    async fn build_versions(&mut self, states: &[LogState]) -> DriveResult<Vec<NewVersion>> {
        let (source, destination) = (&self.writes[SOURCE], &self.writes[DESTINATION]);
        let moved = source.check_existing_base(&states[SOURCE])?;
        let mut tombstone = self.namespace.draft_version(&states[SOURCE], EntryKind::Tombstone, &source.location.name);
        if let Some(directory_id) = moved.get_directory_id() {
            if states.len() <= DIRECTORY_MOVES {
                return Err(DriveError::Unavailable("the source became a directory during the move".to_owned()));
            }
            if states[DESTINATION].get_existing().is_some() {
                return Err(build_conflict(&destination.location.path, "exists, and a directory replaces nothing"));
            }
            self.check_for_cycle(directory_id).await?;
            tombstone.directory_id = None;
        }
        destination.check_file_base(&states[DESTINATION])?;
        let (name, timeout) = (&destination.location.name, destination.options.timeout);
        let copy = self.namespace.copy_version(moved, &states[DESTINATION], name, timeout).await?;
        let marker =
            states.get(DIRECTORY_MOVES).map(|state| self.namespace.draft_version(state, EntryKind::Tombstone, ""));
        Ok([copy, tombstone].into_iter().chain(marker).collect())
    }
}

impl MovePlan<'_> {
    /// Checks that the destination is outside `moved_directory`. The answer holds until the commit, because any
    /// other directory move adds a version to [`FileKey::DIRECTORY_MOVES`], which aborts this attempt.
    async fn check_for_cycle(&self, moved_directory: DirectoryId) -> DriveResult<()> {
        let PendingWrite { location, options, .. } = &self.writes[DESTINATION];
        let policy = ReadPolicy::new(Consistency::Latest, options.timeout);
        let ancestors = self.namespace.resolve_path(&location.parent, policy).await?;
        if Directory::find_last(&ancestors).is_none_or(|parent| parent.id != location.file_key.directory) {
            return Err(build_conflict(&location.parent, "was moved concurrently"));
        }
        if ancestors.iter().any(|ancestor| ancestor.get_directory_id() == Some(moved_directory)) {
            return Err(build_conflict(&self.writes[SOURCE].location.path, "cannot be moved into itself"));
        }
        Ok(())
    }
}
