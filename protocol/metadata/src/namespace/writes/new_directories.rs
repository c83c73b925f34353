//! Creates the missing directories of a path, and saves a file in them, in one round trip.
//!
//! A directory's ID follows from its log, so the writer knows every file key in advance. It proposes a plain record for
//! the first missing directory, and a *parent intent* for each further one and for the file. Such an intent takes
//! effect exactly if the entry that creates its directory does.
//!
//! Concurrent creators may win different slots of one path, which aborts all their intents. The author of the highest
//! aborted intent then proposes the remaining directories again, and the others wait for that.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry::{Occupied, Vacant};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{OptionFuture, Shared};
use meshdrive_consensus::paxos::{Committed, Draft, QueueWait, Step};
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{FileKey, Slot, Version};
use meshdrive_core::interface::{DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::{Intent, LogId, MAX_INTENT_DEPTH, ParentLink};
use parking_lot::Mutex;

use crate::namespace::confirmed_paths::ConfirmedPath;
use crate::namespace::errors::build_conflict;
use crate::namespace::path_status::PathStatus;
use crate::namespace::resolution::{Component, Directory, Location};
use crate::namespace::writes::locating::DirectoryCreation;
use crate::namespace::{BaseRule, FileVersion, Namespace, PendingWrite};

/// A result that concurrent writes share. It is canceled after a failure.
type SharedResult<T> = Shared<oneshot::Receiver<T>>;

/// The directories that this peer is creating, so that its concurrent saves name the same records.
#[derive(Default)]
pub(crate) struct DirectoryProposals(Mutex<BTreeMap<FileKey, SharedResult<ProposedDirectory>>>);

/// A directory whose entry is sealed for one slot.
#[derive(Clone)]
pub(crate) struct ProposedDirectory {
    directory: Directory,
    position: (FileKey, Slot),
    /// What an intent in this directory names.
    link: ParentLink,
    /// Whether no directory had this ID before, so that its logs need no lookup.
    pub has_new_id: bool,
    /// Completes once the entry has taken effect. A cancellation does not prove an abort.
    confirmation: SharedResult<()>,
    /// Completes if the answers to this proposal and to those above it confirm the path, also after a rival has won: the
    /// claims are attested, and no log had a mark, or a version after the proposed one, such as a move.
    path_confirmation: SharedResult<()>,
}

/// The channels through which one proposal shares its results.
struct ProposalChannels {
    sender: oneshot::Sender<ProposedDirectory>,
    confirmation: SharedResult<()>,
    path_confirmation: SharedResult<()>,
}

impl ProposedDirectory {
    fn is_confirmed(&self) -> bool {
        self.confirmation.clone().now_or_never() == Some(Ok(()))
    }

    /// Returns the intent that adds `entry` to a log in this directory.
    pub fn build_intent(&self, entry: Entry) -> Box<Intent> {
        let (primary, primary_slot) = self.position;
        Box::new(Intent { primary, primary_slot, entry, parent: Some(self.link) })
    }
}

impl Namespace {
    /// Resolves the parent of `path`, and proposes each missing component without waiting for a decision.
    ///
    /// Returns the directory and its proposal, or `None` if the directories have to be created one by one. With claims,
    /// `None` means that the path has to be confirmed.
    pub(crate) async fn propose_directories(
        &self,
        path: &ConfirmedPath,
        timeout: Duration,
    ) -> DriveResult<Option<(Directory, Option<ProposedDirectory>)>> {
        let claimed_count = path.claims.as_ref().map_or(0, Vec::len);
        let Some(directory) = Directory::find_last(&path.components[..claimed_count]) else { return Ok(None) };
        self.propose_directories_below(directory, &path.location.parent, Some(path), timeout).await
    }

    /// Like [`Self::propose_directories`], for the components of `target` below `directory`.
    ///
    /// Only a write's first attempt has `first_path`. It leaves each directory to a rival that has an intent for it.
    async fn propose_directories_below(
        &self,
        mut directory: Directory,
        target: &DrivePath,
        first_path: Option<&ConfirmedPath>,
        timeout: Duration,
    ) -> DriveResult<Option<(Directory, Option<ProposedDirectory>)>> {
        let claimed_path = first_path.filter(|path| path.claims.is_some());
        let (mut parent, mut claims) = (None::<ProposedDirectory>, claimed_path.and_then(|path| path.claims.clone()));
        let deadline = self.environment.get_time().saturating_add(timeout);
        for (index, name) in target.iterate_names().enumerate().skip(directory.ancestors.len()) {
            let location = self.locate_child(&directory, name)?;
            let options = WriteOptions { timeout, ..WriteOptions::default() };
            let path_status = Arc::new(PathStatus::new(0, claims.take().unwrap_or_default()));
            let write = PendingWrite {
                parent,
                path_status,
                ..self.begin_write_at(location.clone(), BaseRule::Optional, options)
            };
            let version = if write.is_in_new_directory() { None } else { write.find_local_directory().await? };
            if let Some(existing) = (Component { location, version }).enter_directory() {
                if claimed_path.is_some() || write.parent.is_some_and(|parent| !parent.is_confirmed()) {
                    return Ok(None);
                }
                (directory, parent) = (existing, None);
                continue;
            }
            if first_path.is_some() && write.has_rival_intent() {
                return Ok(None);
            }
            let claimed_version = claimed_path.map(|path| path.components.get(index).map_or(0, Component::get_version));
            let Some(proposal) = write.propose_directory(claimed_version) else { return Ok(None) };
            let proposal = self.wait_for_result(proposal, &write.location, timeout).await?;
            let Some(proposal) = proposal else { return Ok(None) };
            let is_deepest = proposal.link.depth > MAX_INTENT_DEPTH;
            if is_deepest && !self.confirm_directory(&proposal, &write.location, timeout).await? {
                return Ok(None);
            }
            let (created_count, total_count) = (index + 1, target.iterate_names().count());
            // Each record names all its ancestors, so the cost of a path grows with the square of its depth.
            if is_deepest && created_count < total_count && self.environment.get_time() >= deadline {
                return Err(DriveError::Unavailable(format!(
                    "only {created_count} of the path's {total_count} directories were created within the timeout; a retry continues"
                )));
            }
            (directory, parent) = (proposal.directory.clone(), Some(proposal).filter(|_| !is_deepest));
        }
        Ok(Some((directory, parent)))
    }

    /// Finds or creates the directories above `location`, whose path is confirmed, and returns its new description.
    ///
    /// Returns `None` if one of them has another ID than predicted. The path must then be confirmed again.
    pub(crate) async fn create_directories_in_order(
        &self,
        location: &Location,
        timeout: Duration,
    ) -> DriveResult<Option<Location>> {
        let (mut directory, options) = (Directory::ROOT, WriteOptions { timeout, ..WriteOptions::default() });
        let next_logs = location.ancestors.iter().skip(1).map(|(log, _)| log).chain([&location.file_key]);
        for (name, next_log) in location.parent.iterate_names().zip(next_logs) {
            let write = self.begin_write_at(self.locate_child(&directory, name)?, BaseRule::Optional, options.clone());
            let mut version = write.wait_for_rival_directory().await?;
            // No intent in a volume may depend on its root entry, which is in another scope.
            let is_volume_root = directory.ancestors.is_empty() && self.find_volume(&location.path).is_some();
            if version.is_none()
                && !is_volume_root
                && let Some((_, Some(deepest))) =
                    self.propose_directories_below(directory, &location.parent, None, timeout).await?
            {
                self.confirm_directory(&deepest, location, timeout).await?;
            }
            if version.is_none() {
                version = Some(write.ensure_directory().await?);
            }
            match (Component { location: write.location, version }).enter_directory() {
                Some(child) if child.id == next_log.directory => directory = child,
                _ => return Ok(None),
            }
        }
        self.locate_child(&directory, &location.name).map(Some)
    }

    /// Like [`Self::create_directories_in_order`], after `parent`, the proposal of the directory of `location`, has ended.
    pub(crate) async fn adopt_rival_directories(
        &self,
        parent: &ProposedDirectory,
        location: &Location,
        timeout: Duration,
    ) -> DriveResult<Option<Location>> {
        match self.wait_for_result(parent.path_confirmation.clone(), location, timeout).await? {
            Some(()) => Box::pin(self.create_directories_in_order(location, timeout)).await,
            None => Ok(None),
        }
    }

    /// Returns whether `proposal`, which is at or above `location`, is known to have taken effect.
    pub(crate) async fn confirm_directory(
        &self,
        proposal: &ProposedDirectory,
        location: &Location,
        timeout: Duration,
    ) -> DriveResult<bool> {
        Ok(self.wait_for_result(proposal.confirmation.clone(), location, timeout).await?.is_some())
    }

    async fn wait_for_result<T: Clone>(
        &self,
        result: SharedResult<T>,
        location: &Location,
        timeout: Duration,
    ) -> DriveResult<Option<T>> {
        self.environment.run_with_timeout(timeout, result).await.map(Result::ok).map_err(|_| {
            DriveError::Unavailable(format!("no quorum confirmed the directories of {:?}", location.path.as_str()))
        })
    }
}

impl PendingWrite<'_> {
    /// Returns whether the write's directory is proposed, and its log therefore almost surely empty.
    pub(crate) fn is_in_new_directory(&self) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.has_new_id)
    }

    /// Returns whether the write's directory was only proposed when the write began.
    pub fn has_proposed_parent(&self) -> bool {
        self.parent.is_some()
    }

    /// Returns the directory on which the write's record must depend.
    pub(crate) fn get_unconfirmed_parent(&self) -> Option<&ProposedDirectory> {
        self.parent.as_ref().filter(|parent| !parent.is_confirmed())
    }

    /// Returns whether the head of this write's log is another peer's parent intent for a directory.
    fn has_rival_intent(&self) -> bool {
        self.namespace.heads.get_head(LogId::File(self.get_file_key())).is_some_and(|head| {
            head.writer != self.namespace.environment.peer_id
                && head.get_parent_intent().is_some_and(|intent| intent.entry.kind == EntryKind::Directory)
        })
    }

    /// Returns the directory at this location. While a rival's intent is the head, it waits briefly for that rival.
    async fn wait_for_rival_directory(&self) -> DriveResult<Option<FileVersion>> {
        let (Namespace { environment, consensus, metadata_reader, .. }, file_key) =
            (self.namespace, self.get_file_key());
        let timeout = consensus.proposer.estimate_commit_timeout(LogId::File(file_key)).min(self.options.timeout / 4);
        let deadline = environment.get_time() + timeout;
        loop {
            let change = metadata_reader.signals.get_signal(file_key).listen();
            let (has_rival_intent, version) = (self.has_rival_intent(), self.find_local_directory().await?);
            let remaining_time = environment.get_remaining_time(deadline);
            if version.is_some() || !(has_rival_intent || self.has_rival_intent()) || remaining_time.is_zero() {
                return Ok(version);
            }
            _ = environment.run_with_timeout(remaining_time, change).await;
        }
    }

    /// Begins or joins the creation of a directory at this write's location.
    ///
    /// On a claimed path, the directory must follow `claimed_version`. The write then joins no other creation, whose
    /// attestations may precede its call.
    fn propose_directory(&self, claimed_version: Option<Version>) -> Option<SharedResult<ProposedDirectory>> {
        let (sender, proposal) = oneshot::channel();
        let proposal = match self.namespace.directory_proposals.0.lock().entry(self.get_file_key()) {
            Occupied(entry) => return claimed_version.is_none().then(|| entry.get().clone()),
            Vacant(entry) => entry.insert(proposal.shared()).clone(),
        };
        let (namespace, location, parent) = (self.namespace.clone(), self.location.clone(), self.parent.clone());
        // The task outlasts the timeout of the write that starts it, and so serves the writes that join it.
        let options = WriteOptions { timeout: self.options.timeout.saturating_mul(2), ..WriteOptions::default() };
        let path_status = self.path_status.clone();
        self.namespace.environment.spawn(async move {
            let write =
                PendingWrite { parent, path_status, ..namespace.begin_write_at(location, BaseRule::Optional, options) };
            let ((confirmer, confirmation), (path_confirmer, path_confirmation)) =
                (oneshot::channel(), oneshot::channel());
            let channels = ProposalChannels {
                sender,
                confirmation: confirmation.shared(),
                path_confirmation: path_confirmation.shared(),
            };
            let mut is_log_confirmed = false;
            let result = write.commit_proposed_directory(claimed_version, channels, &mut is_log_confirmed).await;
            namespace.directory_proposals.0.lock().remove(&write.get_file_key());
            result.and_then(|()| confirmer.send(()).ok());
            let parent_result = OptionFuture::from(write.parent.map(|parent| parent.path_confirmation)).await;
            if is_log_confirmed && parent_result.is_none_or(|result| result.is_ok()) {
                _ = path_confirmer.send(());
            }
        });
        Some(proposal)
    }

    /// Seals the directory's entry, shares it, and returns `Some` once it has taken effect.
    ///
    /// It sets `is_log_confirmed` if a quorum has attested the claims, and has shown no later version and no new mark.
    async fn commit_proposed_directory(
        &self,
        claimed_version: Option<Version>,
        ProposalChannels { sender, confirmation, path_confirmation }: ProposalChannels,
        is_log_confirmed: &mut bool,
    ) -> Option<()> {
        let (namespace, location, parent) = (self.namespace, &self.location, self.get_unconfirmed_parent());
        let commit =
            namespace.consensus.proposer.begin_commit(self.build_request(), QueueWait::WhileProgressing).await.ok()?;
        let mut commit = self
            .attach_claims(commit)
            .ok()?
            .with_base_version(Some(self.get_local_version()))
            .with_parent_intent(parent.is_some())
            .with_fixed_slot();
        let Step::Build(context) = commit.prepare().await.ok()? else { return None };
        let state = namespace.open_log_state(location.file_key, &location.name, &context).ok()?;
        (state.get_existing().is_none() && claimed_version.is_none_or(|version| version == state.get_version()))
            .then_some(())?;
        self.check_proposal(&commit, state.fast_voters.is_some()).await.ok()?;
        let new_version = namespace.draft_version(&state, EntryKind::Directory, &location.name);
        let entry = namespace.seal_version(&state, &new_version, self.request_id, None).ok()?.entry;
        let entry = Entry { ancestry: self.build_ancestry(), ..entry };
        let link = ParentLink::new(&entry, parent.map(|parent| parent.link));
        _ = sender.send(ProposedDirectory {
            directory: location.enter_directory(entry.directory_id?, entry.version, location.path.clone()),
            position: (location.file_key, state.head_slot + 1),
            link,
            has_new_id: state.get_retained_directory_id().is_none(),
            confirmation,
            path_confirmation,
        });
        let (version, directory_id, receipts) = (entry.version, entry.directory_id?, Vec::new());
        let draft = match parent {
            Some(parent) => Draft::Intent { intent: parent.build_intent(entry), receipts },
            None => Draft::Write { entries: vec![entry], receipts },
        };
        let min_claim_slot = context.head.as_ref().map_or(0, |head| head.link.min_claim_slot);
        let committed = loop {
            commit.propose(Ok::<_, ()>(draft.clone())).await.ok()?;
            let step = commit.prepare().await;
            self.record_attestation(&commit);
            *is_log_confirmed = !self.has_open_claims()
                && commit
                    .get_observed_bounds()
                    .is_some_and(|it| it.version <= version && it.min_claim_slot <= min_claim_slot);
            match step.ok()? {
                Step::Committed(committed) => break committed,
                // Intents name the entry with its slot, and must not have an older key than it.
                Step::Build(next)
                    if (next.head == context.head, next.roster.key_version) == (true, state.key_version) =>
                {
                    self.check_proposal(&commit, next.fast_voters.is_some()).await.ok()?;
                    // The entry is sealed, and may lack a mark that the confirmation has revealed.
                    (!self.has_outdated_claim()).then_some(())?;
                }
                Step::Build(_) => return None,
            }
        };
        drop(commit);
        if let Some(parent) = parent {
            namespace.settle_intent(location.file_key, committed.record.slot, &self.options);
            parent.confirmation.clone().await.ok()?;
        }
        namespace.metadata_reader.raise_watermark(location.file_key, version);
        namespace.request_grants(location.ancestors.iter().map(|(log, _)| *log), directory_id);
        Some(())
    }

    /// Waits for the outcome of `committed` if it is a parent intent, and fails if that is an abort.
    pub(crate) async fn confirm_parent_intent(&self, committed: &Committed) -> DriveResult<()> {
        let Self { namespace, location, options, .. } = self;
        let (Some(intent), Some(parent)) = (committed.record.get_parent_intent(), &self.parent) else { return Ok(()) };
        let slot = committed.record.slot;
        namespace.settle_intent(location.file_key, slot, options);
        // An intent is no barrier, so the write may follow it without confirming its path again.
        _ = self.path_status.confirmed_slot.compare_exchange(slot - 1, slot, Ordering::SeqCst, Ordering::SeqCst);
        // After the confirmation, the outcome follows from this peer's heads. Without it, a quorum tells.
        namespace.confirm_directory(parent, location, options.timeout).await.ok();
        let is_committed = namespace.consensus.proposer.decide_intent(intent, options.timeout).await;
        is_committed.or(Err(DriveError::OutcomeUnknown))?.then_some(()).ok_or_else(|| self.build_abort_error())
    }

    fn build_abort_error(&self) -> DriveError {
        build_conflict(&self.location.path, "is below a name that another write has taken")
    }

    /// Returns `error`, with which the commit of this write has ended, unless it may stem from a claimed or a proposed
    /// directory. In that case it resolves the path again, and the caller commits again. The file key may then differ.
    pub async fn relocate_after(&mut self, error: DriveError) -> DriveResult<()> {
        let is_aborted =
            self.parent.is_some() && !matches!(error, DriveError::OutcomeUnknown | DriveError::Unavailable(_));
        if let Some(parent) = self.parent.as_ref().filter(|_| is_aborted)
            && let Some(location) =
                self.namespace.adopt_rival_directories(parent, &self.location, self.options.timeout).await?
        {
            (self.location, self.parent) = (location, None);
            return Ok(());
        }
        match is_aborted || self.namespace.must_relocate(std::slice::from_ref(self), &error).await? {
            true => self.resolve_again().await,
            false => Err(error),
        }
    }

    /// Resolves the path of this write at a quorum again, and waits for the creation of its missing directories.
    pub async fn resolve_again(&mut self) -> DriveResult<()> {
        let (namespace, options, creation) = (self.namespace, self.options.clone(), DirectoryCreation::InOrder);
        let write = namespace.locate_write(&self.location.path, self.base_rule, options, creation, None).await?;
        self.move_to(write);
        Ok(())
    }
}
