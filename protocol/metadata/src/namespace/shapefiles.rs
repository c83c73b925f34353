//! Makes the log of a `.shp` order the changes of all parts of its shapefile.
//!
//! A write that changes another part, and not the `.shp` beside it, becomes a transaction that also *repeats* the `.shp`:
//! it adds a version with the same content. So each version of the `.shp` names one state of all parts, and its lease
//! fences them all. A repetition does not make the etag of its predecessor stale.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{BoxFuture, join, try_join_all};
use meshdrive_core::content::Content;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{FileKey, KeyVersion, LeaseEpoch, Slot};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, VersionInfo, WriteOptions};
use meshdrive_core::record::LogId;
use meshdrive_core::shapefile::{MAIN_PART, PartName};

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::file_sets::FileSetPlan;
use crate::namespace::resolution::{Directory, Location, PREDICTION_TIMEOUT_DIVISOR};
use crate::namespace::transactions::TransactionPlan;
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::writes::{Probe, WriteOrigin};
use crate::namespace::{BaseRule, ContentBuilder, FileVersion, Namespace, PendingWrite, PreparedContent};

/// An attempt may reveal that this member has acquired or lost the lease of a `.shp`.
const MAX_ATTEMPTS: usize = 3;

/// The content of a deletion or a copy.
pub(crate) struct NoContent;

#[async_trait]
impl ContentBuilder for NoContent {
    async fn build_content(&mut self, _: Option<&FileVersion>, _: KeyVersion, _: Slot) -> DriveResult<PreparedContent> {
        Ok(PreparedContent::default())
    }
}

impl PendingWrite<'_> {
    /// Returns the location of the `.shp`, if this is a client's write of a name that another part can have.
    fn locate_main_part(&self) -> Option<Location> {
        let Location { file_key, parent, path, ancestors, .. } = &self.location;
        let name = PartName::parse(path).filter(|name| name.index != MAIN_PART)?;
        (self.origin == WriteOrigin::Client && !file_key.is_internal() && !self.has_proposed_parent()).then_some(())?;
        let directory = Directory { id: file_key.directory, path: parent.clone(), ancestors: ancestors.clone() };
        self.namespace.locate_child(&directory, name.create_path(MAIN_PART).split_last()?.1).ok()
    }

    /// Returns whether the commit of this write may have to repeat a `.shp`.
    pub fn may_repeat_main_part(&self) -> bool {
        self.locate_main_part().is_some()
    }

    /// Commits this write with the content of `builder`, or as a copy of `original`, if it must repeat a `.shp`.
    /// Otherwise it returns `None`, and the caller commits the write alone.
    pub async fn commit_part<B: ContentBuilder>(
        &self,
        builder: &mut B,
        original: Option<&FileVersion>,
    ) -> DriveResult<Option<VersionInfo>> {
        let writes = std::slice::from_ref(self);
        let locations = Box::pin(self.namespace.find_main_parts(writes)).await?;
        if locations.is_empty() {
            return Ok(None);
        }
        let mut plan = FileSetPlan::new(writes, std::slice::from_mut(builder), vec![original.cloned()]);
        Ok(Box::pin(self.namespace.commit_with_repetitions(writes, locations, &mut plan)).await?.pop())
    }
}

impl Namespace {
    /// Returns the location of each `.shp` of which `writes` change only other parts, unless a quorum shows that it is
    /// no file and that no other member has its lease.
    async fn find_main_parts(&self, writes: &[PendingWrite<'_>]) -> DriveResult<Vec<Location>> {
        let locations = writes.iter().filter(|_| !writes[0].is_saved).filter_map(PendingWrite::locate_main_part);
        let mut locations = BTreeMap::from_iter(locations.map(|location| (location.file_key, location)));
        writes.iter().for_each(|write| _ = locations.remove(&write.get_file_key()));
        let timeout = writes[0].get_timeout();
        let policy = ReadPolicy::new(Consistency::Local, timeout / PREDICTION_TIMEOUT_DIVISOR);
        let policy = ReadPolicy { visibility: Visibility::Peek, ..policy };
        let select_main_part = async |location: Location| {
            // This read may lag or fail. It only saves the probe if the transaction will ask the acceptors anyway.
            let local_entry = self.read_entry(location.file_key, policy).await.ok().flatten();
            if local_entry.is_some_and(|entry| entry.kind == EntryKind::File) {
                return Ok(Some(location));
            }
            let repetition = self.begin_repetition(&location, self.find_own_lease(location.file_key), timeout);
            match repetition.probe_log().await {
                Ok(Probe::Undecided(state)) if find_source(&state).is_none() => Ok(None),
                // The transaction finds out who has the lease, and whether an earlier call has saved `writes`.
                Ok(_) | Err(DriveError::LeaseHeld(_) | DriveError::StaleLease(_)) => Ok(Some(location)),
                Err(error) => Err(error),
            }
        };
        let selected = self.run_paced(Vec::from_iter(locations.into_values().map(select_main_part))).await?;
        Ok(selected.into_iter().flatten().collect())
    }

    fn begin_repetition(
        &self,
        location: &Location,
        lease_epoch: Option<LeaseEpoch>,
        timeout: Duration,
    ) -> PendingWrite<'_> {
        let options = WriteOptions { lease_epoch, timeout, ..WriteOptions::default() };
        let write = self.begin_write_at(location.clone(), BaseRule::Optional, options);
        PendingWrite { origin: WriteOrigin::Repetition, ..write }
    }

    /// Like [`Self::commit_transaction`], and repeats the `.shp` of each shapefile of which `writes` change only other
    /// parts.
    pub(crate) async fn commit_with_main_parts(
        &self,
        writes: &[PendingWrite<'_>],
        plan: &mut dyn TransactionPlan,
    ) -> DriveResult<Vec<VersionInfo>> {
        let locations = Box::pin(self.find_main_parts(writes)).await?;
        self.commit_with_repetitions(writes, locations, plan).await
    }

    /// `locations` are the result of [`Self::find_main_parts`].
    async fn commit_with_repetitions(
        &self,
        writes: &[PendingWrite<'_>],
        mut locations: Vec<Location>,
        plan: &mut dyn TransactionPlan,
    ) -> DriveResult<Vec<VersionInfo>> {
        // The parts that a client uploads at once would abort each other's attempts.
        let lock_indexes = BTreeSet::from_iter(locations.iter().map(|location| location.file_key.name_hash.0[0]));
        let mut guards = Vec::new();
        for index in lock_indexes {
            let lock =
                self.environment.run_with_timeout(writes[0].get_timeout(), self.main_part_locks.get_lock(index).lock());
            guards.extend(lock.await);
        }
        let (mut ended_epochs, mut attempt_count) = (BTreeSet::new(), 0);
        while !locations.is_empty() {
            let find_epoch = |location: &Location| {
                self.find_own_lease(location.file_key).filter(|epoch| !ended_epochs.contains(epoch))
            };
            let epochs = Vec::from_iter(locations.iter().map(find_epoch));
            let begin_repetition = |(location, &epoch)| self.begin_repetition(location, epoch, writes[0].get_timeout());
            let all_writes =
                Vec::from_iter(writes.iter().cloned().chain(locations.iter().zip(&epochs).map(begin_repetition)));
            let mut plan = RepetitionPlan { plan, repetitions: &all_writes[writes.len()..], skipped_keys: Vec::new() };
            let error = match self.commit_transaction(&all_writes, &mut plan).await {
                Ok(versions) => return Ok(versions),
                Err(error) => error,
            };
            attempt_count += 1;
            match error {
                DriveError::OutcomeUnknown => return Err(error),
                _ if !plan.skipped_keys.is_empty() => {
                    locations.retain(|location| !plan.skipped_keys.contains(&location.file_key));
                }
                _ if attempt_count >= MAX_ATTEMPTS => return Err(error),
                DriveError::StaleLease(epoch) if epochs.contains(&Some(epoch)) => _ = ended_epochs.insert(epoch),
                DriveError::LeaseHeld(_) if !locations.iter().map(find_epoch).eq(epochs) => {}
                _ => return Err(error),
            }
        }
        self.commit_transaction(writes, plan).await
    }

    /// Returns whether every server that is not lost answers, and they lack a part of the content of `version`.
    async fn is_content_absent(&self, version: &FileVersion) -> bool {
        let Some(content) = &version.entry.content else { return false };
        let silent_servers = self.copier.confirm_absence(version.file_key, content).await;
        silent_servers.is_some_and(|servers| servers.into_iter().all(|server| self.roster.is_lost(server)))
    }

    /// Returns the epoch of the lease of `file_key`, if this peer's member holds it.
    fn find_own_lease(&self, file_key: FileKey) -> Option<LeaseEpoch> {
        let head = self.heads.get_head(LogId::File(file_key))?;
        let roster = self.roster.get_roster();
        let get_member = |peer| roster.get_peer(peer).map(|peer| peer.member);
        (get_member(head.lease?.holder) == get_member(self.environment.peer_id)).then_some(head.lease_epoch)
    }
}

/// Extends `plan` by a version for each of `repetitions`, which are the last writes of the transaction.
struct RepetitionPlan<'a> {
    plan: &'a mut dyn TransactionPlan,
    repetitions: &'a [PendingWrite<'a>],
    /// Each `.shp` that a quorum has shown without another member's lease, and with nothing to repeat.
    skipped_keys: Vec<FileKey>,
}

/// Returns the version that a repetition after `state` copies.
fn find_source(state: &LogState) -> Option<&FileVersion> {
    state.get_existing().filter(|source| source.is_file() && !source.is_damaged)
}

/// Returns `None` if the `.shp` is no file, or no server has its content. It must not block the other parts for good.
async fn build_repetition(write: &PendingWrite<'_>, state: &LogState) -> DriveResult<Option<NewVersion>> {
    let (namespace, Some(source)) = (write.namespace, find_source(state)) else { return Ok(None) };
    match namespace.copy_version(source, state, &source.manifest.name, write.get_timeout()).await {
        Ok(copy) => Ok(Some(NewVersion { is_repetition: true, ..copy })),
        Err(_) if namespace.is_content_absent(source).await => Ok(None),
        Err(error) => Err(error),
    }
}

#[async_trait]
impl TransactionPlan for RepetitionPlan<'_> {
    async fn build_versions(&mut self, states: &[LogState]) -> DriveResult<Vec<NewVersion>> {
        let (own_states, main_states) = states.split_at(states.len() - self.repetitions.len());
        let repetitions = self.repetitions.iter().zip(main_states).map(|(write, state)| build_repetition(write, state));
        let (versions, repetitions) = join(self.plan.build_versions(own_states), try_join_all(repetitions)).await;
        let (mut versions, repetitions) = (versions?, repetitions?);
        let skipped_states = main_states.iter().zip(&repetitions).filter(|(_, repetition)| repetition.is_none());
        // This peer's own head shows neither the current version nor the lease. The next attempt reads a quorum.
        let confirmed_states = skipped_states.filter(|(state, _)| state.fast_voters.is_none());
        self.skipped_keys = confirmed_states.map(|(state, _)| state.file_key).collect();
        versions.extend(repetitions.into_iter().flatten());
        if versions.len() == states.len() { Ok(versions) } else { Err(DriveError::StaleVersion(None)) }
    }

    fn needs_quorum_states(&self) -> bool {
        self.plan.needs_quorum_states()
    }

    async fn complete_primary(&mut self, state: &LogState, version: &mut NewVersion) -> DriveResult<()> {
        self.plan.complete_primary(state, version).await
    }

    fn wait_for_receipts(&self, index: usize) -> BoxFuture<'static, Option<Content>> {
        self.plan.wait_for_receipts(index)
    }

    async fn confirm_attempt(&mut self) -> DriveResult<bool> {
        self.plan.confirm_attempt().await
    }
}
