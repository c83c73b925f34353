//! Resolves the path of a write from this peer's heads. The write *claims* those links, and its own acceptors attest them.
//!
//! A fast proposal carries the claims. Before any other proposal, and before a refusal, a quorum must have attested them,
//! or the directories' own quorums must have confirmed them. A write whose claims are refuted resolves its path again.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{pending, select, try_join_all};
use meshdrive_consensus::paxos::Commit;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::{DirectoryId, FileKey, ShardId, Version};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, WriteOptions};
use meshdrive_core::link::{LinkClaim, MAX_LINK_CLAIMS, get_link_target};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;

use crate::gossip::ReadPolicy;
use crate::namespace::confirmed_paths::{ConfirmedPath, build_moved_error};
use crate::namespace::resolution::{Component, Location, PREDICTION_TIMEOUT_DIVISOR};
use crate::namespace::writes::locating::DirectoryCreation;
use crate::namespace::{BaseRule, Namespace, PendingWrite};

/// The longest wait for a head or a grant that only saves a round trip. It covers one over a geostationary link.
const MAX_LOOKUP_DELAY: Duration = Duration::from_millis(800);

impl Namespace {
    /// Like [`Self::begin_write`], but it claims the directories of `path` if it can. The missing ones may only be
    /// proposed, so that the file's commit shares their round trip.
    ///
    /// If the commit fails, the caller passes its error to [`PendingWrite::relocate_after`].
    pub async fn begin_claimed_write(
        &self,
        path: &DrivePath,
        base_rule: BaseRule,
        options: WriteOptions,
    ) -> DriveResult<PendingWrite<'_>> {
        self.locate_claimed_write(path, base_rule, options, DirectoryCreation::Proposed).await
    }

    /// Calls `commit` with the write at `path`, and once more if the claimed directories turn out to have changed.
    pub(crate) async fn run_write<'a, T, F: Future<Output = DriveResult<T>>>(
        &'a self,
        path: &DrivePath,
        base_rule: BaseRule,
        options: WriteOptions,
        commit: impl Fn(PendingWrite<'a>) -> F,
    ) -> DriveResult<T> {
        let mut write = self.locate_claimed_write(path, base_rule, options, DirectoryCreation::Awaited).await?;
        loop {
            match Box::pin(commit(write.clone())).await {
                Err(error) => write.relocate_after(error).await?,
                result => return result,
            }
        }
    }

    pub(crate) async fn locate_claimed_write(
        &self,
        path: &DrivePath,
        base_rule: BaseRule,
        options: WriteOptions,
        creation: DirectoryCreation,
    ) -> DriveResult<PendingWrite<'_>> {
        self.check_write(path, options.timeout).await?;
        let deadline = self.environment.get_time().saturating_add(options.timeout);
        let creates_directories = matches!(base_rule, BaseRule::Optional | BaseRule::RequiredIfExists)
            && (options.base_etag, options.lease_epoch) == (None, None);
        if let Some(claimed) = self.claim_path(path, options.timeout).await
            && (creates_directories || claimed.has_parent())
        {
            match Box::pin(self.begin_resolved_write(claimed, base_rule, &options, creation, None)).await {
                Ok(Some(write)) => return Ok(write),
                Err(error @ DriveError::Unavailable(_)) if self.environment.get_time() >= deadline => {
                    return Err(error);
                }
                // Only a confirmed path justifies a refusal.
                Ok(None) | Err(_) => {}
            }
        }
        Box::pin(self.locate_write(path, base_rule, options, creation, None)).await
    }

    /// Resolves the directories above `path` without a quorum, if the first log that a write there extends may claim them.
    pub(crate) async fn claim_path(&self, path: &DrivePath, timeout: Duration) -> Option<ConfirmedPath> {
        self.prefetch_write_path(path, timeout);
        let policy = ReadPolicy::new(Consistency::Offline, timeout / PREDICTION_TIMEOUT_DIVISOR);
        let (parent, _) = path.split_last()?;
        let components = self.walk_path(&parent, policy, Default::default()).await.ok()?;
        let existing_count = components.iter().map_while(Component::get_directory_id).count();
        let (existing, missing) = components.split_at(existing_count);
        // A removed directory may have entries, and a file refuses the write.
        let is_unused = |component: &Component| {
            component
                .version
                .as_ref()
                .is_none_or(|version| version.is_tombstone() && version.entry.directory_id.is_none())
        };
        (missing.iter().all(is_unused) && existing_count <= MAX_LINK_CLAIMS).then_some(())?;
        let directory = existing.last().and_then(Component::get_directory_id).unwrap_or(DirectoryId::ROOT);
        let shard = self.roster.get_roster().get_directory_shard(directory);
        // The link of a volume never ends.
        let existing = &existing[usize::from(directory.get_volume_id().is_some())..];
        (existing.is_empty() || self.consensus.proposer.can_attest(shard)).then_some(())?;
        // A quorum read would wait for that record too.
        let grants = self.wait_for_grants(Vec::from_iter(existing.iter().map(|it| it.location.file_key)), shard);
        _ = self.environment.run_with_timeout(policy.timeout.min(MAX_LOOKUP_DELAY), grants).await;
        let claims = existing.iter().map(|component| self.claim_link(component, shard)).collect::<Option<_>>()?;
        Some(ConfirmedPath { claims: Some(claims), ..self.complete_path(path, components, &Default::default()).ok()? })
    }

    fn claim_link(&self, component: &Component, shard: ShardId) -> Option<LinkClaim> {
        let (file_key, entry) = (component.location.file_key, &component.version.as_ref()?.entry);
        let link_shard = self.roster.get_roster().get_directory_shard(file_key.directory);
        let epoch = self.heads.get_state_epoch(link_shard)?;
        let head = self.heads.get_head(LogId::File(file_key))?;
        let is_claimable = head.get_link_target() == get_link_target(Some(entry))
            && head.permits_claim(shard)
            && self.heads.is_current_in(link_shard, epoch);
        is_claimable.then_some(LinkClaim { file_key, slot: head.slot, epoch })
    }

    /// Fails unless a quorum has attested or confirms the claims of all `writes`.
    pub async fn check_all_claims(&self, writes: &[PendingWrite<'_>]) -> DriveResult<()> {
        try_join_all(writes.iter().map(PendingWrite::check_claims)).await.map(drop)
    }

    /// Returns whether `error`, with which the call of `writes` has ended, may stem from directories that they have
    /// wrongly claimed. None of them is then saved, and the caller resolves them again.
    pub async fn must_relocate(&self, writes: &[PendingWrite<'_>], error: &DriveError) -> DriveResult<bool> {
        let is_decided = writes.iter().any(|write| write.path_status.claims.is_decided.load(Ordering::SeqCst));
        if is_decided || matches!(error, DriveError::OutcomeUnknown) {
            return Ok(false);
        }
        let result =
            if matches!(error, DriveError::Unavailable(_)) { Ok(()) } else { self.check_all_claims(writes).await };
        if writes.iter().any(PendingWrite::is_refuted) { Ok(true) } else { result.map(|()| false) }
    }

    /// Runs `upload`. If that outlasts `delay`, it confirms the claims of `writes`, so that a later move takes them along.
    pub async fn confirm_during<T>(
        &self,
        writes: &[PendingWrite<'_>],
        delay: Duration,
        upload: impl Future<Output = T>,
    ) -> T {
        let confirmation = async {
            if writes.iter().any(PendingWrite::has_open_claims) {
                self.environment.sleep(delay).await;
                // The commit repeats any failure.
                _ = self.check_all_claims(writes).await;
            }
            pending().await
        };
        select(pin!(upload), Box::pin(confirmation)).await.factor_first().0
    }
}

impl PendingWrite<'_> {
    /// Returns whether the client has named a base version.
    pub fn has_base(&self) -> bool {
        self.options.base_etag.is_some()
    }

    /// Returns whether the path of this write still rests only on this peer's heads.
    pub fn has_open_claims(&self) -> bool {
        !self.path_status.claims.get_open_links().is_empty()
    }

    /// Returns whether every directory above this write, if it has any, is yet to be attested.
    pub(crate) fn awaits_attestation(&self) -> bool {
        self.has_open_claims() || self.location.ancestors.is_empty() || self.get_file_key().directory.is_volume_root()
    }

    /// Returns whether a quorum has shown that a claimed directory was moved or removed.
    pub fn is_refuted(&self) -> bool {
        self.path_status.claims.is_refuted.load(Ordering::SeqCst)
    }

    /// Returns whether this peer has learned of a closing record or a mark that the claims of this write precede.
    pub(crate) fn has_outdated_claim(&self) -> bool {
        self.path_status.claims.links.iter().any(|claim| {
            self.namespace.heads.get_head(LogId::File(claim.file_key)).is_none_or(|head| claim.is_refuted_by(&head))
        })
    }

    /// Returns the head that a fast attempt builds on. A laptop may first have to look it up.
    pub(crate) async fn look_up_head(&self) -> Option<Arc<CertifiedRecord>> {
        let (file_key, timeout) = (self.get_file_key(), self.options.timeout / PREDICTION_TIMEOUT_DIVISOR);
        self.namespace.metadata_reader.refresh_heads(&[file_key], timeout.min(MAX_LOOKUP_DELAY)).await;
        self.namespace.heads.get_head(LogId::File(file_key))
    }

    /// Makes `commit` ask for the attestation of the open claims.
    pub(crate) fn attach_claims<'c>(&self, commit: Commit<'c>) -> DriveResult<Commit<'c>> {
        match self.is_refuted() {
            true => Err(build_moved_error(self.get_path())),
            false => Ok(commit.with_links(self.path_status.claims.get_open_links().to_vec())),
        }
    }

    /// Takes note of a quorum's attestation in `commit`, which [`Self::attach_claims`] has returned.
    pub(crate) fn record_attestation(&self, commit: &Commit<'_>) {
        if let Some(slot) = commit.get_attested_slot().filter(|_| !self.path_status.claims.links.is_empty()) {
            self.path_status.claims.is_confirmed.store(true, Ordering::SeqCst);
            self.path_status.record_confirmation(slot);
        }
    }

    /// Precedes each proposal in `commit`, and each refusal. A fast proposal needs no check, since each voter makes it.
    pub(crate) async fn check_proposal(&self, commit: &Commit<'_>, is_fast: bool) -> DriveResult<()> {
        self.record_attestation(commit);
        if is_fast { Ok(()) } else { self.check_claims().await }
    }

    /// Fails unless a quorum has attested the claims, or the quorums of their own logs confirm them now.
    pub(crate) async fn check_claims(&self) -> DriveResult<()> {
        let (namespace, claims) = (self.namespace, &self.path_status.claims);
        if self.has_open_claims() && !self.is_refuted() {
            let known_slot = namespace.heads.get_slot(LogId::File(self.get_file_key()));
            let Location { ancestors, file_key, .. } = &self.location;
            let directories = ancestors.iter().skip(1).map(|(log, _)| log.directory).chain([file_key.directory]);
            let is_current = |(&(log, version), directory): (&(FileKey, Version), DirectoryId)| async move {
                let entry = namespace.read_directory_entry(log, self.options.timeout).await?;
                let target = get_link_target(entry.as_ref());
                DriveResult::Ok(target.is_some_and(|(id, last_move)| id == directory && last_move <= version))
            };
            if try_join_all(ancestors.iter().zip(directories).map(is_current)).await?.contains(&false) {
                claims.is_refuted.store(true, Ordering::SeqCst);
            } else {
                claims.is_confirmed.store(true, Ordering::SeqCst);
                self.path_status.record_confirmation(known_slot);
            }
        }
        if self.is_refuted() { Err(build_moved_error(self.get_path())) } else { Ok(()) }
    }
}
