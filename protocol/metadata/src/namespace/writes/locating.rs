//! Finds the log of a write: the one that its path leads to at a quorum, or the one that has an earlier call.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::ShardId;
use meshdrive_core::interface::{DriveError, DriveResult, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Role;

use crate::namespace::confirmed_paths::{ConfirmedPath, build_moved_error, build_resolution_timeout};
use crate::namespace::errors::{build_conflict, build_not_found};
use crate::namespace::path_status::PathStatus;
use crate::namespace::resolution::{Directory, Location, split_path};
use crate::namespace::writes::Probe;
use crate::namespace::writes::operations::Operation;
use crate::namespace::{BaseRule, Namespace, PendingWrite};

/// How a write creates its missing directories.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DirectoryCreation {
    /// It proposes them together, and its own commit shares their round trip.
    Proposed,
    /// It proposes them together, and waits for the decision.
    Awaited,
    /// It waits for those that rivals are creating, and creates the others.
    InOrder,
}

impl Namespace {
    /// Resolves `path` for a write. It creates missing parent directories unless the preconditions imply that they exist.
    pub async fn begin_write(
        &self,
        path: &DrivePath,
        base_rule: BaseRule,
        options: WriteOptions,
    ) -> DriveResult<PendingWrite<'_>> {
        self.locate_write(path, base_rule, options, DirectoryCreation::Awaited, None).await
    }

    /// Begins the part of a file set that follows `earlier_parts`. Parts with the same parent path get the same
    /// directory, also if that is moved during the upload.
    ///
    /// With `may_claim`, the caller resolves all parts again after an error that [`Self::must_relocate`] accepts.
    pub async fn begin_part<'a>(
        &'a self,
        earlier_parts: &[PendingWrite<'a>],
        path: &DrivePath,
        base_rule: BaseRule,
        options: WriteOptions,
        may_claim: bool,
    ) -> DriveResult<PendingWrite<'a>> {
        let creation = DirectoryCreation::Awaited;
        let Some(primary) = earlier_parts.first() else {
            return match may_claim {
                true => self.locate_claimed_write(path, base_rule, options, creation).await,
                false => self.begin_write(path, base_rule, options).await,
            };
        };
        self.check_same_volume(primary.get_path(), path)?;
        let (parent, name) = split_path(path)?;
        let is_saved = earlier_parts.iter().any(PendingWrite::is_saved);
        let folded_parent = parent.fold();
        if let Some(sibling) = earlier_parts.iter().find(|part| part.location.parent.fold() == folded_parent) {
            let Location { file_key, parent, ancestors, .. } = &sibling.location;
            let directory = Directory { id: file_key.directory, path: parent.clone(), ancestors: ancestors.clone() };
            let location = self.locate_child(&directory, name)?;
            let path_status = Arc::new(PathStatus::new(0, sibling.path_status.claims.get_open_links().to_vec()));
            return Ok(PendingWrite { is_saved, path_status, ..self.begin_write_at(location, base_rule, options) });
        }
        let primary = PendingWrite { is_saved, ..primary.clone() };
        // Claims that are all attested after the last was resolved have held at one instant.
        if may_claim
            && earlier_parts.iter().all(PendingWrite::awaits_attestation)
            && let Some(claimed) = self.claim_path(path, options.timeout).await.filter(ConfirmedPath::has_parent)
            && let Some(write) =
                self.begin_resolved_write(claimed, base_rule, &options, creation, Some(&primary)).await?
        {
            return Ok(write);
        }
        self.check_all_claims(if is_saved { &[] } else { earlier_parts }).await?;
        let write = self.locate_write(path, base_rule, options, creation, Some(&primary)).await?;
        let earlier_links =
            Vec::from_iter(BTreeSet::from_iter(earlier_parts.iter().flat_map(|part| part.links.clone())));
        match self.are_successive_links_simultaneous(&earlier_links, &write.links, write.options.timeout).await? {
            true => Ok(write),
            false => Err(build_moved_error(path)),
        }
    }

    /// Returns the write at `path` if an earlier call with the idempotency key in `options` has saved it. It creates
    /// no directory. Afterwards this peer's reads of `path` see every directory move that returned before the call.
    pub async fn find_saved_write(
        &self,
        path: &DrivePath,
        options: &WriteOptions,
    ) -> DriveResult<Option<PendingWrite<'_>>> {
        self.check_writer_role(options.timeout).await?;
        let confirmed = self.confirm_path(path, options.timeout).await?;
        let location = self.find_earlier_call(&confirmed, options).await?;
        Ok(location.map(|location| self.begin_saved_write(location, BaseRule::Optional, options.clone())))
    }

    /// Returns the first result if an earlier call has saved `operation` at `path`, and otherwise `error`, with which
    /// the source of that write cannot be read.
    pub(crate) async fn replay_or_fail(
        &self,
        path: &DrivePath,
        operation: Operation,
        options: &WriteOptions,
        error: DriveError,
    ) -> DriveResult<VersionInfo> {
        if options.idempotency_key.is_none() {
            return Err(error);
        }
        let confirmed = self.confirm_path(path, options.timeout).await?;
        let location = self.find_earlier_call(&confirmed, options).await?.unwrap_or(confirmed.location);
        let write = self.begin_write_at(location, BaseRule::Optional, options.clone()).with_operation(operation);
        match write.probe_log().await {
            Ok(Probe::Decided(committed)) => write.acknowledge_commit(&committed).await,
            Err(probe_error @ DriveError::Unavailable(_)) => Err(probe_error),
            Ok(Probe::Undecided(_)) | Err(_) => Err(error),
        }
    }

    /// `primary` has the idempotency key if the write is a secondary part of a transaction.
    pub(crate) async fn locate_write(
        &self,
        path: &DrivePath,
        base_rule: BaseRule,
        options: WriteOptions,
        mut creation: DirectoryCreation,
        primary: Option<&PendingWrite<'_>>,
    ) -> DriveResult<PendingWrite<'_>> {
        self.check_write(path, options.timeout).await?;
        self.prefetch_write_path(path, options.timeout);
        let mut deadline = None;
        loop {
            let confirmed = self.confirm_path(path, options.timeout).await?;
            if let Some(write) = self.begin_resolved_write(confirmed, base_rule, &options, creation, primary).await? {
                return Ok(write);
            }
            let now = self.environment.get_time();
            if now > *deadline.get_or_insert(now.saturating_add(options.timeout)) {
                return Err(build_resolution_timeout(path));
            }
            creation = DirectoryCreation::InOrder;
        }
    }

    /// Like [`Self::begin_confirmed_write`], unless an earlier call has saved the write.
    pub(crate) async fn begin_resolved_write(
        &self,
        path: ConfirmedPath,
        base_rule: BaseRule,
        options: &WriteOptions,
        creation: DirectoryCreation,
        primary: Option<&PendingWrite<'_>>,
    ) -> DriveResult<Option<PendingWrite<'_>>> {
        let saved_location = match primary {
            Some(primary) => primary.is_saved_with(&path).await?.then(|| path.location.clone()),
            None => self.find_earlier_call(&path, options).await?,
        };
        match saved_location {
            Some(location) => Ok(Some(self.begin_saved_write(location, base_rule, options.clone()))),
            None => self.begin_confirmed_write(path, base_rule, options, creation).await,
        }
    }

    pub(crate) fn begin_saved_write(
        &self,
        location: Location,
        base_rule: BaseRule,
        options: WriteOptions,
    ) -> PendingWrite<'_> {
        PendingWrite { is_saved: true, ..self.begin_write_at(location, base_rule, options) }
    }

    /// Returns `None` if the missing directories of `path` have not got the predicted IDs. It must then be confirmed again.
    pub(crate) async fn begin_confirmed_write(
        &self,
        mut path: ConfirmedPath,
        base_rule: BaseRule,
        options: &WriteOptions,
        creation: DirectoryCreation,
    ) -> DriveResult<Option<PendingWrite<'_>>> {
        if let Some(parent_id) = options.parent_id.filter(|parent_id| *parent_id != path.location.file_key.directory) {
            let detail = format!("{:?} is not the directory {parent_id}", path.location.parent.as_str());
            return Err(DriveError::NotFound { detail, version: None });
        }
        let missing_error = match (options.lease_epoch, base_rule, &options.base_etag) {
            // The lease may be live, in a removed directory whose name the file has taken.
            (Some(_), BaseRule::Optional | BaseRule::RequiredIfExists, None) if path.find_file().is_some() => None,
            (Some(lease_epoch), ..) => Some(DriveError::StaleLease(lease_epoch)),
            (None, BaseRule::Required | BaseRule::OptionalButExists, _) => {
                Some(build_not_found(&path.location.path, None))
            }
            (None, _, Some(_)) => Some(DriveError::StaleVersion(None)),
            (None, _, None) => None,
        };
        let (mut location, mut parent) = (path.location.clone(), None);
        if path.has_parent() && path.claims.is_none() || !path.has_parent() && missing_error.is_none() {
            self.request_grants(location.ancestors.iter().map(|(log, _)| *log), location.file_key.directory);
        }
        if let Some(error) = missing_error {
            path.has_parent_id().then_some(()).ok_or(error)?;
            // A lease or the etag of a deletion outlives the removal of the directory.
            if !path.has_parent()
                && self.begin_write_at(location.clone(), base_rule, options.clone()).would_create().await?
            {
                let created = Box::pin(self.create_directories_in_order(&location, options.timeout)).await?;
                let Some(created) = created else { return Ok(None) };
                location = created;
            }
        } else if let Some(file) = path.find_file() {
            return Err(build_conflict(&file.location.path, "is a file, not a directory"));
        } else if !path.has_parent() {
            let proposal = match creation {
                DirectoryCreation::InOrder => None,
                // No intent in a volume may depend on its root entry, which is in another scope.
                _ if self.find_volume(&location.path).is_some_and(|volume| !self.has_volume_root(volume.root)) => None,
                _ => self.propose_directories(&path, options.timeout).await?,
            };
            (location, parent) = match proposal {
                Some((directory, parent)) => (self.locate_child(&directory, &location.name)?, parent),
                None if path.claims.is_some() => return Ok(None),
                None => match Box::pin(self.create_directories_in_order(&location, options.timeout)).await? {
                    Some(created) => (created, None),
                    None => return Ok(None),
                },
            };
            // The record of the first missing directory has the claims, and the write depends on it.
            path.claims = None;
        }
        if let Some(parent) = parent.take_if(|_| creation == DirectoryCreation::Awaited)
            && !self.confirm_directory(&parent, &location, options.timeout).await?
        {
            let adopted = self.adopt_rival_directories(&parent, &location, options.timeout).await?;
            let Some(adopted) = adopted else { return Ok(None) };
            location = adopted;
        }
        let (links, path_status) =
            (path.links, Arc::new(PathStatus::new(path.known_slot, path.claims.unwrap_or_default())));
        let write =
            PendingWrite { parent, links, path_status, ..self.begin_write_at(location, base_rule, options.clone()) };
        Ok((write.get_file_key() == path.location.file_key).then_some(write))
    }

    /// Waits until an admin has repeated or dismissed the removals that this peer knows a restore to have undone.
    pub(crate) async fn wait_for_undone_removals(&self, is_closed: bool, timeout: Duration) -> DriveResult<()> {
        let deadline = self.environment.get_time().saturating_add(timeout);
        loop {
            let version = self.roster.get_roster().version;
            if !self.roster.has_undone_removal(is_closed) {
                return Ok(());
            }
            let (timeout, change) =
                (self.environment.get_remaining_time(deadline), self.roster.wait_for_version(version + 1));
            self.environment.run_with_timeout(timeout, change).await.map_err(|_| {
                let detail = "a restore has undone a removal, which an admin must repeat first; see `meshdrive status`";
                DriveError::Unavailable(detail.to_owned())
            })?;
        }
    }

    /// Refuses a write to `path` that the acceptors would refuse in any state of its log.
    pub(crate) async fn check_write(&self, path: &DrivePath, timeout: Duration) -> DriveResult<()> {
        self.check_writer_role(timeout).await?;
        self.check_volume_write(path, timeout).await?;
        self.check_write_access(path, timeout).await
    }

    /// Refuses a reader before it uploads anything. The acceptors enforce the role.
    pub(crate) async fn check_writer_role(&self, timeout: Duration) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        if roster.get_role_at(self.environment.peer_id, roster.version) == Some(Role::Reader)
            && !self.metadata_reader.context.is_cut_off(ShardId::ROSTER)
        {
            // A promotion may not have arrived yet. Without a quorum the local roster decides.
            _ = self.consensus.reader.read_latest(LogId::Roster, timeout).await;
        }
        let roster = self.roster.get_roster();
        let is_enrolled = roster.get_peer(self.environment.peer_id).is_some();
        match roster.get_role_at(self.environment.peer_id, roster.version) {
            Some(Role::Writer | Role::Admin) => self.wait_for_undone_removals(false, timeout).await,
            Some(Role::Reader) => Err(DriveError::Forbidden("this peer's member has the reader role".to_owned())),
            None if is_enrolled => Err(DriveError::Forbidden("this peer was removed from the drive".to_owned())),
            None => Err(DriveError::CatchingUp("this peer has not fetched its own enrolment yet".to_owned())),
        }
    }
}

impl<'a> PendingWrite<'a> {
    /// Resolves the path of this write at a quorum again, as that of the part which follows `earlier_parts`.
    pub async fn resolve_part_again(&mut self, earlier_parts: &[Self]) -> DriveResult<()> {
        let (path, options) = (self.get_path(), self.options.clone());
        let write = self.namespace.begin_part(earlier_parts, path, self.base_rule, options, false).await?;
        self.move_to(write);
        Ok(())
    }

    /// Continues this write where `write`, which has the same options, leads.
    pub(crate) fn move_to(&mut self, write: Self) {
        let Self { location, parent, links, path_status, is_saved, .. } = write;
        (self.location, self.parent, self.links, self.path_status, self.is_saved) =
            (location, parent, links, path_status, is_saved);
    }

    /// Returns whether a quorum shows that the preconditions of this write hold, and that its path does not exist.
    async fn would_create(&self) -> DriveResult<bool> {
        if matches!(self.base_rule, BaseRule::Required | BaseRule::OptionalButExists) {
            return Ok(false);
        }
        Ok(matches!(self.probe_log().await?, Probe::Undecided(state) if matches!(self.check_base(&state), Ok(None))))
    }
}
