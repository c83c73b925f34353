//! Makes the log of a `.shp` order the changes of all parts of its shapefile.
//!
//! A write that changes another part, and not the `.shp` beside it, becomes a transaction that also *repeats* the `.shp`:
//! it adds a version with the same content. So each version of the `.shp` names one state of all parts, and its lease
//! fences them all. A repetition does not make the etag of its predecessor stale. If there is nothing to repeat,
//! the log of the `.shp` gets a *guard*, so that it is neither created nor leased until the write is decided.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{OptionFuture, ready};
use meshdrive_core::ids::{FileKey, KeyVersion, LeaseEpoch, Slot};
use meshdrive_core::interface::{DriveError, DriveResult, VersionInfo, WriteOptions};
use meshdrive_core::record::LogId;
use meshdrive_core::shapefile::{MAIN_PART, PartName};

use crate::namespace::errors::build_conflict;
use crate::namespace::file_sets::FileSetPlan;
use crate::namespace::resolution::{Directory, Location};
use crate::namespace::transactions::{Change, TransactionPlan};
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
        (self.origin == WriteOrigin::Client && !file_key.is_internal()).then_some(())?;
        let directory = Directory { id: file_key.directory, path: parent.clone(), ancestors: ancestors.clone() };
        self.namespace.locate_child(&directory, name.create_path(MAIN_PART).split_last()?.1).ok()
    }

    /// Returns whether the commit of this write may have to repeat a `.shp`.
    pub fn may_repeat_main_part(&self) -> bool {
        self.locate_main_part().is_some()
    }

    /// Commits this write with the content of `builder`, or as a copy of `original`, if it has the name of another part.
    /// Otherwise it returns `None`, and the caller commits the write alone.
    pub async fn commit_part<B: ContentBuilder>(
        &self,
        builder: &mut B,
        original: Option<&FileVersion>,
    ) -> DriveResult<Option<VersionInfo>> {
        let Some(main_part) = self.locate_main_part().filter(|_| !self.is_saved) else { return Ok(None) };
        // A transaction cannot depend on the creation of its directory.
        if let Some(parent) = self.get_unconfirmed_parent()
            && !self.namespace.confirm_directory(parent, &self.location, self.get_timeout()).await?
        {
            return Err(build_conflict(self.get_path(), "is below a name that another write has taken"));
        }
        let writes = std::slice::from_ref(self);
        let mut plan = FileSetPlan::new(writes, std::slice::from_mut(builder), vec![original.cloned()]);
        if original.is_none()
            && let Some(saved) = Box::pin(self.commit_in_batch(main_part, &mut plan)).await?
        {
            return Ok(Some(saved));
        }
        Ok(Box::pin(self.namespace.commit_with_main_parts(writes, &mut plan)).await?.pop())
    }

    /// Returns the repetition of the `.shp` in `state`, or `None` if that is no file or no server has its content. It
    /// must not block the other parts for good.
    pub(super) async fn build_repetition(&self, state: &LogState) -> DriveResult<Option<Change>> {
        let (namespace, timeout) = (self.namespace, self.get_timeout());
        let Some(source) = state.get_existing().filter(|source| source.is_file() && !source.is_damaged) else {
            return Ok(None);
        };
        let voters = namespace.consensus.proposer.list_fast_voters(LogId::File(state.file_key));
        let voters = voters.filter(|_| source.entry.manifest.key_version >= state.first_key_version);
        let delta = voters.as_ref().map(|voters| namespace.copier.repeat_content(source, voters, timeout));
        let (content, receipts) = match OptionFuture::from(delta).await.flatten() {
            Some(delta) => delta,
            None => match namespace.copier.copy_content(source, state.file_key, state.first_key_version, timeout).await
            {
                Ok(content) => (content, ready(None).boxed()),
                Err(_) if namespace.is_content_absent(source).await => return Ok(None),
                Err(error) => return Err(error),
            },
        };
        let copy = NewVersion::from_source(source, state, &source.manifest.name);
        Ok(Some((NewVersion { content, is_repetition: true, ..copy }, receipts)))
    }
}

/// Returns the location of each `.shp` of which `writes` change only other parts.
fn list_main_parts(writes: &[PendingWrite<'_>]) -> Vec<Location> {
    let locations = writes.iter().filter(|_| !writes[0].is_saved).filter_map(PendingWrite::locate_main_part);
    let mut locations = BTreeMap::from_iter(locations.map(|location| (location.file_key, location)));
    writes.iter().for_each(|write| _ = locations.remove(&write.get_file_key()));
    locations.into_values().collect()
}

impl Namespace {
    pub(super) fn begin_repetition(
        &self,
        location: &Location,
        lease_epoch: Option<LeaseEpoch>,
        timeout: Duration,
    ) -> PendingWrite<'_> {
        let options = WriteOptions { lease_epoch, timeout, ..WriteOptions::default() };
        let write = self.begin_write_at(location.clone(), BaseRule::Optional, options);
        PendingWrite { origin: WriteOrigin::Repetition, ..write }
    }

    /// Like [`Self::commit_transaction`], and repeats or guards the `.shp` of each shapefile of which `writes` change only other
    /// parts.
    pub(crate) async fn commit_with_main_parts(
        &self,
        writes: &[PendingWrite<'_>],
        plan: &mut dyn TransactionPlan,
    ) -> DriveResult<Vec<VersionInfo>> {
        let locations = list_main_parts(writes);
        // The parts that a client uploads at once would abort each other's attempts.
        let lock_indexes = BTreeSet::from_iter(locations.iter().map(|location| location.file_key.name_hash.0[0]));
        let mut guards = Vec::new();
        for index in lock_indexes {
            let lock =
                self.environment.run_with_timeout(writes[0].get_timeout(), self.main_part_locks.get_lock(index).lock());
            guards.extend(lock.await);
        }
        let (mut ended_epochs, mut attempt_count) = (BTreeSet::new(), 0);
        loop {
            let find_epoch = |location: &Location| {
                self.find_own_lease(location.file_key).filter(|epoch| !ended_epochs.contains(epoch))
            };
            let epochs = Vec::from_iter(locations.iter().map(find_epoch));
            let begin_repetition = |(location, &epoch)| self.begin_repetition(location, epoch, writes[0].get_timeout());
            let all_writes =
                Vec::from_iter(writes.iter().cloned().chain(locations.iter().zip(&epochs).map(begin_repetition)));
            let error = match self.commit_transaction(&all_writes, plan).await {
                Ok(versions) => return Ok(versions),
                Err(error) => error,
            };
            attempt_count += 1;
            match error {
                _ if attempt_count >= MAX_ATTEMPTS => return Err(error),
                DriveError::StaleLease(epoch) if epochs.contains(&Some(epoch)) => _ = ended_epochs.insert(epoch),
                DriveError::LeaseHeld(_) if !locations.iter().map(find_epoch).eq(epochs) => {}
                _ => return Err(error),
            }
        }
    }

    /// Returns whether every server that is not lost answers, and they lack a part of the content of `version`.
    async fn is_content_absent(&self, version: &FileVersion) -> bool {
        let Some(content) = &version.entry.content else { return false };
        let silent_servers = self.copier.confirm_absence(version.file_key, content).await;
        silent_servers.is_some_and(|servers| servers.into_iter().all(|server| self.roster.is_lost(server)))
    }

    /// Returns the epoch of the lease of `file_key`, if this peer's member holds it.
    pub(super) fn find_own_lease(&self, file_key: FileKey) -> Option<LeaseEpoch> {
        let head = self.heads.get_head(LogId::File(file_key))?;
        let roster = self.roster.get_roster();
        let get_member = |peer| roster.get_peer(peer).map(|peer| peer.member);
        (get_member(head.lease?.holder) == get_member(self.environment.peer_id)).then_some(head.lease_epoch)
    }
}
