//! The commit of one version to one log.

use std::time::Duration;

use meshdrive_consensus::paxos::{BuildContext, Commit, CommitRequest, Committed, Draft, QueueWait, Step};
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{Slot, Version};
use meshdrive_core::interface::{Attributes, DriveResult, Etag, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;

use crate::namespace::shapefiles::NoContent;
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::writes::new_directories::ProposedDirectory;
use crate::namespace::writes::operations::Operation;
use crate::namespace::{BaseRule, Namespace, PendingWrite, PreparedContent};

/// The attempts of one write. The caller alternates [`Self::prepare`] and [`Self::propose`].
pub struct WriteCommit<'a> {
    write: &'a PendingWrite<'a>,
    commit: Commit<'a>,
    /// The directory on which the record depends.
    parent: Option<&'a ProposedDirectory>,
    /// The slot on which the next draft builds.
    head_slot: Slot,
    /// Whether the acceptors are asked to attest the path.
    has_claims: bool,
    /// Whether the next draft goes to them without a Prepare.
    is_fast: bool,
}

/// What the caller of a [`WriteCommit`] does next.
pub enum WriteStep {
    /// It builds the successor of this state, and proposes that.
    Build(Box<LogState>),
    /// It acknowledges this result.
    Committed(Box<Committed>),
}

/// The version that a write without a body adds.
pub(crate) enum Change<'a> {
    Deletion,
    /// The existing file or directory with new attributes and, if given, a new spelling of its name.
    Metadata {
        spelling: Option<&'a str>,
    },
}

impl PendingWrite<'_> {
    /// Returns the state in `context` once this peer can seal its successor, unless `path_check` has failed.
    pub(crate) async fn load_state(
        &self,
        path_check: DriveResult<()>,
        context: &BuildContext,
    ) -> DriveResult<LogState> {
        path_check?;
        let (namespace, file_key) = (self.namespace, self.get_file_key());
        namespace.wait_for_key(file_key.directory, context.roster.key_version, self.options.timeout).await?;
        Ok(namespace.check_content(namespace.open_log_state(file_key, &self.location.name, context)?).await)
    }
}

impl<'a> WriteCommit<'a> {
    fn new(
        write: &'a PendingWrite<'a>,
        commit: Commit<'a>,
        parent: Option<&'a ProposedDirectory>,
    ) -> DriveResult<Self> {
        let (commit, has_claims) = (write.attach_claims(commit)?, write.has_open_claims());
        Ok(Self { write, commit, parent, head_slot: 0, has_claims, is_fast: false })
    }

    /// Returns the state of the log, or the result once the log has the write.
    pub async fn prepare(&mut self) -> DriveResult<WriteStep> {
        let namespace = self.write.namespace;
        loop {
            let step = self.commit.prepare().await;
            self.write.record_attestation(&self.commit);
            let context = match step.map_err(|error| namespace.convert_consensus_error(error))? {
                Step::Build(context) => context,
                Step::Committed(committed) => {
                    self.write.path_status.claims.record_decision();
                    self.write.confirm_parent_intent(&committed).await?;
                    return Ok(WriteStep::Committed(Box::new(committed)));
                }
            };
            let path_check = if context.fast_voters.is_some() { Ok(()) } else { self.confirm_claims().await };
            match self.write.load_state(path_check, &context).await {
                Ok(state) => {
                    (self.head_slot, self.is_fast) = (state.head_slot, state.fast_voters.is_some());
                    return Ok(WriteStep::Build(Box::new(state)));
                }
                Err(error) => self.propose(Err(error)).await?,
            }
        }
    }

    /// Proposes `draft`. An error in it is returned once it is certain that no attempt of this write is saved.
    pub async fn propose(&mut self, draft: DriveResult<Draft>) -> DriveResult<()> {
        self.propose_during(draft, std::future::ready(true)).await
    }

    /// See [`Commit::propose_during`].
    pub async fn propose_during(
        &mut self,
        draft: DriveResult<Draft>,
        delivery: impl Future<Output = bool> + Send,
    ) -> DriveResult<()> {
        let draft = match draft {
            // Each voter attests the path after the previous slot was decided.
            Ok(draft) if self.is_fast && self.has_claims => Ok(draft),
            Ok(draft) => self.write.check_path(self.head_slot).await.map(|()| draft),
            refusal => refusal,
        };
        let draft = draft.map(|draft| match (draft, self.parent) {
            (Draft::Write { mut entries, receipts }, Some(parent)) => {
                Draft::Intent { intent: parent.build_intent(entries.remove(0)), receipts }
            }
            (draft, _) => draft,
        });
        self.commit
            .propose_during(draft, delivery)
            .await
            .map_err(|error| self.write.namespace.convert_commit_error(error))
    }

    /// Precedes each draft that rests on promises. It may reveal a mark, which the draft must name.
    async fn confirm_claims(&mut self) -> DriveResult<()> {
        if self.write.has_open_claims() {
            self.write.check_claims().await?;
            self.commit.set_links(Vec::new());
            self.has_claims = false;
        }
        Ok(())
    }

    /// See [`Commit::with_base_version`].
    pub(crate) fn with_base_version(self, base_version: Version) -> Self {
        Self { commit: self.commit.with_base_version(Some(base_version)), ..self }
    }

    /// See [`Commit::without_fast_attempts`].
    pub fn without_fast_attempts(self) -> Self {
        Self { commit: self.commit.without_fast_attempts(), ..self }
    }
}

impl Namespace {
    /// Deletes the file at `path`.
    pub async fn delete_file(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.run_write(path, BaseRule::Required, options, PendingWrite::commit_deletion).await
    }

    /// Saves the file or directory at `path` with the attributes in `options`.
    pub async fn set_attributes(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.run_write(path, BaseRule::OptionalButExists, options, PendingWrite::commit_attributes).await
    }
}

impl PendingWrite<'_> {
    /// Begins the commit. Call it only after the client has handed over the last byte.
    pub async fn begin_commit(&self, timeout: Duration, queue_wait: QueueWait) -> DriveResult<WriteCommit<'_>> {
        let request = CommitRequest { timeout, ..self.build_request() };
        let commit = self.namespace.consensus.proposer.begin_commit(request, queue_wait).await;
        let commit = commit.map_err(|error| self.namespace.convert_consensus_error(error))?;
        let parent = self.get_unconfirmed_parent();
        let commit = commit
            .with_base_version(self.get_base_version())
            .with_parent_intent(parent.is_some())
            .with_departure(self.departure.clone());
        WriteCommit::new(self, commit, parent)
    }

    /// Commits the record that `build_draft` derives from the log's state.
    pub(crate) async fn commit_draft(
        &self,
        request: CommitRequest,
        mut build_draft: impl FnMut(LogState) -> DriveResult<Draft> + Send,
    ) -> DriveResult<Committed> {
        let commit = self.namespace.consensus.proposer.begin_commit(request, QueueWait::WhileProgressing).await;
        let commit = commit.map_err(|error| self.namespace.convert_consensus_error(error))?;
        let mut commit = WriteCommit::new(self, commit, None)?;
        loop {
            match commit.prepare().await? {
                WriteStep::Build(state) => commit.propose(build_draft(*state)).await?,
                WriteStep::Committed(committed) => return Ok(*committed),
            }
        }
    }

    /// Seals the file with `content` as the successor of `state`.
    pub async fn seal_file(&self, state: &LogState, content: PreparedContent) -> DriveResult<Draft> {
        let empty_file = self.namespace.draft_version(state, EntryKind::File, &self.location.name);
        self.build_content_draft(state, NewVersion { content, ..empty_file }).await
    }

    /// Deletes the file.
    pub async fn commit_deletion(self) -> DriveResult<VersionInfo> {
        let write = self.with_operation(Operation::DeleteFile);
        match write.commit_part(&mut NoContent, None).await? {
            Some(tombstone) => Ok(tombstone),
            None => write.commit_change(Change::Deletion).await,
        }
    }

    /// Saves the existing file or directory with the attributes in the write's options.
    pub async fn commit_attributes(self) -> DriveResult<VersionInfo> {
        let Attributes { modified_ns, mode, symlink, .. } = self.options.attributes;
        let operation = match self.options.attributes.extended_attributes.clone() {
            Some(values) => Operation::SetExtendedAttributes { modified_ns, mode, symlink, values },
            None => Operation::SetAttributes { modified_ns, mode, symlink },
        };
        self.with_operation(operation).commit_change(Change::Metadata { spelling: None }).await
    }

    pub(crate) async fn commit_change(&self, change: Change<'_>) -> DriveResult<VersionInfo> {
        // A fast attempt builds on this peer's head, which a laptop may first have to look up.
        self.predict_head().await;
        let mut commit = self.begin_commit(self.options.timeout, QueueWait::WhileProgressing).await?;
        loop {
            match commit.prepare().await? {
                WriteStep::Build(state) => commit.propose(self.build_change(&state, &change).await).await?,
                WriteStep::Committed(committed) => {
                    drop(commit);
                    return self.acknowledge_commit(&committed).await;
                }
            }
        }
    }

    async fn build_change(&self, state: &LogState, change: &Change<'_>) -> DriveResult<Draft> {
        let Self { namespace, location, options, .. } = self;
        let new_version = match change {
            Change::Deletion => {
                self.check_file_base(state)?;
                namespace.draft_version(state, EntryKind::Tombstone, &location.name)
            }
            Change::Metadata { spelling } => {
                let source = self.check_existing_base(state)?;
                namespace
                    .copy_version(source, state, spelling.unwrap_or(&source.manifest.name), options.timeout)
                    .await?
            }
        };
        self.build_write_draft(state, new_version)
    }

    /// Returns the version of this peer's head, or 0.
    pub(crate) fn get_local_version(&self) -> Version {
        self.namespace.heads.get_head(LogId::File(self.get_file_key())).map_or(0, |head| head.get_version())
    }

    /// Returns the version after which the write will probably be refused.
    fn get_base_version(&self) -> Option<Version> {
        if self.is_creation() {
            return Some(self.get_local_version());
        }
        self.options.base_etag.map(Etag::get_version).filter(|version| *version > 0)
    }
}
