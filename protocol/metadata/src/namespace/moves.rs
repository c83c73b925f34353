//! Atomic renames of files and directories.

use std::time::Duration;

use async_trait::async_trait;
use futures::future::join;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, MoveRequest, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::commits::Change;
use crate::namespace::confirmed_paths::{ConfirmedPath, build_resolution_timeout};
use crate::namespace::directory_moves::Ancestor;
use crate::namespace::errors::build_conflict;
use crate::namespace::move_links::link_move;
use crate::namespace::replaced_trees::ReplacedDirectory;
use crate::namespace::transactions::TransactionPlan;
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::writes::locating::DirectoryCreation;
use crate::namespace::writes::operations::Operation;
use crate::namespace::{BaseRule, FileVersion, Namespace, PendingWrite};

// Indexes of a move's logs in its transaction.
const DESTINATION: usize = 0;
const SOURCE: usize = 1;
const MOVE_LOG: usize = 2;

impl Namespace {
    /// Renames a file or directory, and returns the new version of `request.to`.
    pub async fn move_entry(&self, request: MoveRequest, options: WriteOptions) -> DriveResult<VersionInfo> {
        let MoveRequest { from, to, from_etag, to_etag, from_lease_epoch, to_lease_epoch } = request;
        if to.starts_with(&from) && !from.starts_with(&to) {
            return Err(build_conflict(&from, "cannot be moved into itself"));
        }
        if options.replaced_entries.is_some() && from.starts_with(&to) {
            return Err(build_conflict(&from, "cannot replace itself or a directory above it"));
        }
        let operation = Operation::Move { from: from.clone(), to: to.clone(), from_etag, to_etag };
        let defaults = WriteOptions { timeout: options.timeout, ..WriteOptions::default() };
        let source_options = WriteOptions { base_etag: from_etag, lease_epoch: from_lease_epoch, ..defaults.clone() };
        let WriteOptions { idempotency_key, parent_id, replaced_entries, attributes, .. } = options;
        let options = WriteOptions {
            base_etag: to_etag,
            lease_epoch: to_lease_epoch,
            idempotency_key,
            parent_id,
            replaced_entries,
            attributes: attributes.select_for_move(),
            ..defaults
        };
        self.check_write(&from, options.timeout).await?;
        self.check_same_volume(&from, &to)?;
        self.check_volume_write(&to, options.timeout).await?;
        let (mut deadline, mut creation) = (None, DirectoryCreation::Awaited);
        if let Some(paths) = self.claim_move(&from, &to, options.timeout).await
            && let Ok(Some((source, destination))) =
                Box::pin(self.begin_move(paths, &source_options, &options, creation)).await
        {
            let writes = [source.clone(), destination.clone()];
            match Box::pin(self.commit_move(source, destination.with_operation(operation.clone()))).await {
                Err(error) if self.must_relocate(&writes, &error).await? => {}
                result => return result,
            }
        }
        loop {
            let paths = self.confirm_paths([&from, &to], options.timeout).await?;
            if self.are_links_simultaneous(&paths[0].links, &paths[1].links, options.timeout).await?
                && let Some((source, destination)) =
                    Box::pin(self.begin_move(paths, &source_options, &options, creation)).await?
            {
                return self.commit_move(source, destination.with_operation(operation)).await;
            }
            let now = self.environment.get_time();
            if now > *deadline.get_or_insert(now.saturating_add(options.timeout)) {
                return Err(build_resolution_timeout(&to));
            }
            creation = DirectoryCreation::InOrder;
        }
    }

    /// Returns the paths of a move between existing directories, if it can claim both.
    async fn claim_move(&self, from: &DrivePath, to: &DrivePath, timeout: Duration) -> Option<[ConfirmedPath; 2]> {
        let (source, destination) = join(self.claim_path(from, timeout), self.claim_path(to, timeout)).await;
        let (source, destination) = source.zip(destination)?;
        // A move within one log has a single record, which claims one path.
        let has_two_names =
            source.location.file_key == destination.location.file_key && source.links != destination.links;
        (source.has_parent() && destination.has_parent() && !has_two_names).then_some([source, destination])
    }

    /// Returns the writes of the source and the destination, or `None` if a directory above them has just changed.
    async fn begin_move(
        &self,
        [source_path, destination_path]: [ConfirmedPath; 2],
        source_options: &WriteOptions,
        options: &WriteOptions,
        creation: DirectoryCreation,
    ) -> DriveResult<Option<(PendingWrite<'_>, PendingWrite<'_>)>> {
        let has_one_path = source_path.location.path.fold() == destination_path.location.path.fold();
        let mut saved_location = self.find_earlier_call(&destination_path, options).await?;
        if saved_location.is_none() && source_path.links != destination_path.links {
            let primary = self.begin_write_at(destination_path.location.clone(), BaseRule::Optional, options.clone());
            saved_location = primary.is_saved_with(&source_path).await?.then_some(primary.location);
        }
        if let Some(location) = saved_location {
            // A move that changes only the spelling has one log.
            let source_location = if has_one_path { location.clone() } else { source_path.location };
            let source = self.begin_saved_write(source_location, BaseRule::Required, source_options.clone());
            return Ok(Some((source, self.begin_saved_write(location, BaseRule::RequiredIfExists, options.clone()))));
        }
        let source = self.begin_confirmed_write(source_path, BaseRule::Required, source_options, creation).await?;
        let destination = self.begin_confirmed_write(destination_path, BaseRule::RequiredIfExists, options, creation);
        Ok(source.zip(destination.await?))
    }

    pub(crate) async fn commit_move(
        &self,
        source: PendingWrite<'_>,
        mut destination: PendingWrite<'_>,
    ) -> DriveResult<VersionInfo> {
        if source.get_file_key() == destination.get_file_key() {
            return destination.change_spelling(source).await;
        }
        let directory_id = if destination.is_saved { None } else { source.find_base_directory().await? };
        let mut replaced = None;
        if let Some(etags) = &destination.options.replaced_entries
            && let Some(id) = destination.find_base_directory().await?
        {
            replaced = Some(self.store_replaced_entries(id, etags, destination.options.timeout).await?);
        }
        destination.links.extend(&source.links);
        let mut writes = vec![destination, source];
        if let Some(directory_id) = directory_id {
            self.check_path_lengths(directory_id, &writes[SOURCE].location, &writes[DESTINATION].location).await?;
            writes.push(self.begin_move_log_write(directory_id, &writes[SOURCE]));
        }
        if let Some(replaced) = &replaced {
            writes.push(self.begin_move_log_write(replaced.id, &writes[DESTINATION]));
        }
        let mut plan = MovePlan {
            namespace: self,
            writes: &writes,
            has_move_log: directory_id.is_some(),
            replaced: replaced.as_ref(),
            new_ancestors: Vec::new(),
            uncopied_source: None,
        };
        let mut versions = self.commit_with_main_parts(&writes, &mut plan).await?;
        if let Some(replaced) = replaced
            && let Err(error) = self.delete_replaced_tree(replaced).await
        {
            tracing::debug!(%error, "the recovery of orphans deletes the remaining entries of a replaced directory");
        }
        Ok(versions.swap_remove(DESTINATION))
    }
}

impl PendingWrite<'_> {
    /// Commits a move whose `source` is in this write's log. The preconditions of both ends apply to that log.
    async fn change_spelling(self, source: PendingWrite<'_>) -> DriveResult<VersionInfo> {
        let lease_epoch = match (source.options.lease_epoch, self.options.lease_epoch) {
            (Some(first), Some(second)) if first != second => return Err(DriveError::StaleLease(first.min(second))),
            (first, second) => first.or(second),
        };
        let (from_etag, to_etag) = (source.options.base_etag, &self.options.base_etag);
        if from_etag.is_some() && to_etag.is_some() && from_etag != *to_etag {
            let detail = "from and to are the same file, but from_etag and to_etag differ";
            return Err(DriveError::InvalidRequest(detail.to_owned()));
        }
        let options = WriteOptions { base_etag: from_etag, lease_epoch, ..self.options };
        let write = PendingWrite { base_rule: BaseRule::Required, options, ..self };
        write.commit_change(Change::Metadata { spelling: Some(&write.location.name) }).await
    }

    /// Returns the ID of the client's base if that is a directory. It asks a quorum only if this peer shows another version.
    async fn find_base_directory(&self) -> DriveResult<Option<DirectoryId>> {
        for consistency in [Consistency::Local, Consistency::Latest] {
            let policy =
                ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(consistency, self.options.timeout) };
            if let Some(version) = self.namespace.read_version(self.get_file_key(), policy).await?
                && self.options.base_etag == Some(version.get_etag())
            {
                return Ok(version.get_directory_id());
            }
        }
        Ok(None)
    }
}

struct MovePlan<'a> {
    namespace: &'a Namespace,
    writes: &'a [PendingWrite<'a>],
    /// Whether the source is a directory, so that the transaction has its [`MOVE_LOG`].
    has_move_log: bool,
    /// The directory at the destination. Its move log is the last of the transaction.
    replaced: Option<&'a ReplacedDirectory>,
    /// The directories that a moved directory is moved below.
    new_ancestors: Vec<Ancestor>,
    /// The file whose content gets its receipts while the intent is being committed.
    uncopied_source: Option<FileVersion>,
}

#[async_trait]
impl TransactionPlan for MovePlan<'_> {
    async fn build_versions(&mut self, states: &[LogState]) -> DriveResult<Vec<NewVersion>> {
        let (source, destination) = (&self.writes[SOURCE], &self.writes[DESTINATION]);
        let moved = source.check_existing_base(&states[SOURCE])?;
        let mut tombstone = self.namespace.draft_version(&states[SOURCE], EntryKind::Tombstone, &source.location.name);
        if let Some(directory_id) = moved.get_directory_id() {
            if !self.has_move_log {
                return Err(DriveError::Unavailable("the source became a directory during the move".to_owned()));
            }
            if states[DESTINATION].get_existing().is_some() && destination.options.replaced_entries.is_none() {
                return Err(build_conflict(&destination.location.path, "exists, and a directory replaces nothing"));
            }
            let (from, to, timeout) = (&source.location, &destination.location, destination.options.timeout);
            self.new_ancestors = self.namespace.list_new_ancestors(directory_id, from, to, timeout).await?;
            tombstone.directory_id = None;
        }
        match self.replaced {
            Some(_) => destination.check_base(&states[DESTINATION])?,
            None => destination.check_file_base(&states[DESTINATION])?,
        };
        let (name, timeout) = (&destination.location.name, destination.options.timeout);
        // An encryption under a new key may take long, and the intent would block the source's writers meanwhile.
        self.uncopied_source =
            (moved.entry.manifest.key_version >= states[DESTINATION].first_key_version).then(|| moved.clone());
        let mut copy = match self.uncopied_source {
            Some(_) => NewVersion::from_source(moved, &states[DESTINATION], name),
            None => self.namespace.copy_version(moved, &states[DESTINATION], name, timeout).await?,
        };
        if self.replaced.is_some() && moved.is_file() {
            // A later directory of this name must not get the replaced ID, whose entries may not be deleted yet.
            let state = &states[DESTINATION];
            copy.directory_id = Some(DirectoryId::derive(state.file_key, state.get_version() + 1));
        }
        let mut versions = vec![copy.with_attributes(destination.get_attributes()), tombstone];
        link_move([DESTINATION, SOURCE], self.writes, states, &mut versions);
        if self.has_move_log {
            versions.push(self.namespace.draft_version(&states[MOVE_LOG], EntryKind::Tombstone, ""));
        }
        if let Some(replaced) = self.replaced {
            versions.push(replaced.draft_marker(self.namespace, &states[versions.len()]));
        }
        Ok(versions)
    }

    fn needs_quorum_states(&self) -> bool {
        self.writes.len() > MOVE_LOG
    }

    async fn complete_primary(&mut self, state: &LogState, version: &mut NewVersion) -> DriveResult<()> {
        if let Some(source) = &self.uncopied_source {
            let (copier, timeout) = (&self.namespace.copier, self.writes[DESTINATION].options.timeout);
            version.content = copier.copy_content(source, state.file_key, state.first_key_version, timeout).await?;
        }
        Ok(())
    }

    async fn confirm_attempt(&mut self) -> DriveResult<bool> {
        self.namespace.confirm_ancestors(&self.new_ancestors, self.writes[DESTINATION].options.timeout).await
    }
}
