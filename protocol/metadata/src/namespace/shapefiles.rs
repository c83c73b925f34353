//! Makes the log of a `.shp` order the changes of all parts of its shapefile.
//!
//! A write that changes another part, and not the `.shp` beside it, becomes a transaction that also *repeats* the `.shp`:
//! it adds a version with the same content. So each version of the `.shp` names one state of all parts, and its lease
//! fences them all. A repetition does not make the etag of its predecessor stale.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use futures::future::{BoxFuture, join, join_all};
use meshdrive_core::content::Content;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{FileKey, KeyVersion, LeaseEpoch, Slot};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, VersionInfo, WriteOptions};
use meshdrive_core::record::LogId;
use meshdrive_core::shapefile::{MAIN_PART, PartName};

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::file_sets::FileSetPlan;
use crate::namespace::resolution::{Directory, Location};
use crate::namespace::transactions::TransactionPlan;
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::writes::WriteOrigin;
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
        if self.namespace.find_main_parts(writes).await.is_empty() {
            return Ok(None);
        }
        let mut plan = FileSetPlan::new(writes, std::slice::from_mut(builder), vec![original.cloned()]);
        Ok(Box::pin(self.namespace.commit_with_main_parts(writes, &mut plan)).await?.pop())
    }
}

impl Namespace {
    /// Returns the location of each existing `.shp` of which `writes` change only other parts.
    async fn find_main_parts(&self, writes: &[PendingWrite<'_>]) -> Vec<Location> {
        let locations = writes.iter().filter(|_| !writes[0].is_saved).filter_map(PendingWrite::locate_main_part);
        let mut locations = BTreeMap::from_iter(locations.map(|location| (location.file_key, location)));
        writes.iter().for_each(|write| _ = locations.remove(&write.get_file_key()));
        let policy =
            ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Local, writes[0].get_timeout()) };
        let select_file = async |location: Location| {
            let entry = self.read_entry(location.file_key, policy).await.ok()??;
            (entry.kind == EntryKind::File).then_some(location)
        };
        join_all(locations.into_values().map(select_file)).await.into_iter().flatten().collect()
    }

    /// Like [`Self::commit_transaction`], and repeats the `.shp` of each shapefile of which `writes` change only other
    /// parts.
    pub(crate) async fn commit_with_main_parts(
        &self,
        writes: &[PendingWrite<'_>],
        plan: &mut dyn TransactionPlan,
    ) -> DriveResult<Vec<VersionInfo>> {
        let mut locations = self.find_main_parts(writes).await;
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
            let begin_repetition = |(location, &lease_epoch): (&Location, &Option<LeaseEpoch>)| {
                let options = WriteOptions { lease_epoch, timeout: writes[0].get_timeout(), ..WriteOptions::default() };
                let write = self.begin_write_at(location.clone(), BaseRule::Optional, options);
                PendingWrite { origin: WriteOrigin::Repetition, ..write }
            };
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
    /// Each `.shp` that has turned out to be deleted or unavailable. It must not block the changes of other parts.
    skipped_keys: Vec<FileKey>,
}

async fn build_repetition(write: &PendingWrite<'_>, state: &LogState) -> Option<NewVersion> {
    let source = state.get_existing().filter(|source| source.is_file() && !source.is_damaged)?;
    let copy = write.namespace.copy_version(source, state, &source.manifest.name, write.get_timeout()).await.ok()?;
    Some(NewVersion { is_repetition: true, ..copy })
}

#[async_trait]
impl TransactionPlan for RepetitionPlan<'_> {
    async fn build_versions(&mut self, states: &[LogState]) -> DriveResult<Vec<NewVersion>> {
        let (own_states, main_states) = states.split_at(states.len() - self.repetitions.len());
        let repetitions = self.repetitions.iter().zip(main_states).map(|(write, state)| build_repetition(write, state));
        let (versions, repetitions) = join(self.plan.build_versions(own_states), join_all(repetitions)).await;
        let mut versions = versions?;
        let skipped_states = main_states.iter().zip(&repetitions).filter(|(_, repetition)| repetition.is_none());
        self.skipped_keys = skipped_states.map(|(state, _)| state.file_key).collect();
        versions.extend(repetitions.into_iter().flatten());
        if self.skipped_keys.is_empty() { Ok(versions) } else { Err(DriveError::StaleVersion(None)) }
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
