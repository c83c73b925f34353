//! Saves the local state of a unit on the drive.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use meshdrive_client::shapefile::{HEADER_BYTES, PART_COUNT, PartHeaders, RECORD_PART_COUNT, find_mismatch};
use meshdrive_client::{SavePlan, retry_write};
use meshdrive_core::conflicts::Conflict;
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{
    Attributes, BaseKind, Consistency, DriveError, DriveResult, FileSetPart, PartChange, ReadOptions, VersionInfo,
    WriteMode, WriteOptions,
};
use meshdrive_platform::{sync_directory, sync_file};

use super::units::{Sharing, check_local_parts, read_local_file};
use super::{Effects, Executor, run_blocking};
use crate::session::allow_missing;
use crate::sync::Part;
use crate::sync::local_entries::{
    compute_age, is_executable, read_accessed_ns, read_prefix, read_stamp, reset_access_time, set_executable_bits,
};
use crate::sync::model::keys::{join_key, split_key};
use crate::sync::model::names::is_conflict_key;
use crate::sync::model::{BaseReading, ContentHash, Record, Stamp, Update, supersede_versions};
use crate::sync::report::{Change, Notice};
use crate::sync::store::IntentKind;
use crate::transfer::batch::acquire_transfer_slot;
use crate::transfer::local_content::LocalContent;
use crate::transfer::upload::SECRET_REASON;

/// The step of a file system's clock: a kernel tick, or 2 s on FAT, whose times are multiples of 10 ms.
const FINE_TIME_STEP: Duration = Duration::from_millis(20);
const COARSE_TIME_STEP: Duration = Duration::from_secs(2);
const COARSE_TIME_UNIT_NS: i64 = 10_000_000;
const OWNER_WRITE_BIT: u32 = 0o200;

/// One part as it was read.
pub(super) struct Snapshot<'a> {
    pub part: &'a Part,
    pub content: Option<LocalContent>,
    hash: Option<ContentHash>,
    /// The access time before this read.
    accessed_ns: Option<i64>,
    /// The mark of a new file that is a refused edit.
    conflict: Option<Box<Conflict>>,
    /// Until then, a further write could leave the same stamp.
    ambiguity_end: Option<tokio::time::Instant>,
}

impl<'a> Snapshot<'a> {
    async fn read(part: &'a Part) -> Result<Self> {
        let Some(stamp) = part.get_local_file().map(|local| local.stamp) else {
            return Ok(Self {
                part,
                content: None,
                hash: None,
                accessed_ns: None,
                conflict: None,
                ambiguity_end: None,
            });
        };
        let time_step = if stamp.modified_ns % COARSE_TIME_UNIT_NS == 0 { COARSE_TIME_STEP } else { FINE_TIME_STEP };
        let ambiguity_end =
            time_step.checked_sub(compute_age(stamp.modified_ns)).map(|time| tokio::time::Instant::now() + time);
        let accessed_ns = read_accessed_ns(&part.local_path);
        let (content, hash) = read_local_file(part, &stamp).await?;
        Ok(Self { part, content: Some(content), hash: Some(hash), accessed_ns, conflict: None, ambiguity_end })
    }

    pub fn has_new_content(&self) -> bool {
        self.hash != self.part.node.record.as_ref().map(|record| record.hash)
    }

    /// Returns whether the content differs from that of the version which it succeeds, at this path or in the history.
    pub fn has_other_content(&self) -> bool {
        self.hash != self.part.get_predecessor().map(|record| record.hash)
    }

    /// Returns the part from which the user has moved this content.
    fn get_move_source(&self) -> Option<&'a Part> {
        let source = self.part.move_source.as_deref()?;
        (source.node.record.as_ref().map(|record| record.hash) == self.hash).then_some(source)
    }

    pub fn get_base_reading(&self) -> BaseReading {
        let states = self.part.get_predecessor().zip(self.part.get_local_file());
        states.map_or(BaseReading::Unknown, |(record, local)| record.assess_reading(&local.stamp, self.accessed_ns))
    }

    /// Returns the update with which the next plan counts an overwrite that has kept the size and the time.
    fn record_hidden_overwrite(&self) -> Option<Update> {
        let (record, stamp) = (self.part.node.record.as_ref()?, self.part.get_local_file()?.stamp);
        (self.has_new_content() && !self.part.node.is_overwritten()).then(|| {
            Update::Record(self.part.key.clone(), Some(Record { overwritten_stamp: Some(stamp), ..record.clone() }))
        })
    }

    /// Of an existing file only the execute permission is saved: the umask and leases change the other bits. No saved
    /// content is read-only, because the file may be a copy of one that a lease has marked.
    fn get_new_mode(&self) -> Option<u32> {
        let Some(record) = &self.part.node.record else {
            return Some(self.content.as_ref()?.attributes.mode? | OWNER_WRITE_BIT);
        };
        let is_set = self.part.get_local_file()?.stamp.is_executable?;
        let is_changed = record.stamp.is_executable != Some(is_set) && is_executable(record.remote.mode) != is_set;
        let mode = if is_changed { set_executable_bits(record.remote.mode, is_set) } else { record.remote.mode };
        Some(if self.has_new_content() { mode | OWNER_WRITE_BIT } else { mode })
            .filter(|mode| *mode != record.remote.mode)
    }

    fn create_file_set_part(&self, base: BaseKind) -> FileSetPart {
        let (change, attributes, body) = match &self.content {
            None => (PartChange::Delete, Attributes::default(), Bytes::new().into()),
            Some(content) if self.has_new_content() => {
                (PartChange::Replace, content.attributes.clone(), content.create_body(&ProgressBar::hidden()))
            }
            Some(content) => (
                PartChange::Edit { ranges: Vec::new(), size: content.get_size() },
                content.attributes.clone(),
                Bytes::new().into(),
            ),
        };
        let (path, attributes) = (
            self.part.remote_path.clone(),
            Attributes { mode: self.get_new_mode(), base: Some(base), conflict: self.conflict.clone(), ..attributes },
        );
        FileSetPart {
            path,
            base_etag: self.part.get_remote_etag(),
            lease_epoch: self.part.lease_epoch,
            attributes,
            change,
            body,
        }
    }

    /// Returns the record of the part, after it was saved as `version` or found unchanged.
    async fn create_record(&self, version: Option<&VersionInfo>, has_copy: bool) -> Option<Record> {
        let (mut stamp, hash) = (self.part.get_local_file()?.stamp, self.hash?);
        let record = match version {
            Some(version) => self.part.rebase_record(version.clone().into()),
            None => self.part.node.record.clone()?,
        };
        let is_dirty = self.detect_hidden_write(&stamp).await;
        let (versions, is_unread) = (self.part.list_older_versions(), self.get_base_reading() == BaseReading::Never);
        // An append keeps the colleague's changes, and leaves them as unread as they were.
        let replaced_versions = match self.has_other_content() {
            true if has_copy => Vec::new(),
            true if !is_unread => supersede_versions(&versions),
            _ => versions,
        };
        let path = &self.part.local_path;
        let is_unchanged = read_stamp(path).is_ok_and(|current| current == stamp);
        let unread_accessed_ns =
            (is_unread && is_unchanged && !replaced_versions.is_empty()).then(|| reset_access_time(path)).flatten();
        if unread_accessed_ns.is_some() {
            stamp = read_stamp(path).ok().filter(|current| current.has_same_write(&stamp)).unwrap_or(stamp);
        }
        Some(Record { stamp, hash, is_dirty, overwritten_stamp: None, unread_accessed_ns, replaced_versions, ..record })
    }

    async fn detect_hidden_write(&self, stamp: &Stamp) -> bool {
        let Some(ambiguity_end) = self.ambiguity_end else { return false };
        tokio::time::sleep_until(ambiguity_end).await;
        read_local_file(self.part, stamp).await.ok().map(|(_, hash)| hash) != self.hash
    }
}

/// Returns whether the file of `part` is read-only, and its record is of the same write.
fn is_recorded_read_only_file(part: &Part) -> bool {
    let states = part.node.record.as_ref().zip(part.get_local_file());
    states.is_some_and(|(record, local)| record.stamp.has_same_write(&local.stamp))
        && part.local_path.metadata().is_ok_and(|metadata| metadata.permissions().readonly())
}

/// After a power loss, a truncated or missing file with a valid record would be saved as an edit.
fn sync_parts(parts: &[Part], has_changes: bool) -> Result<()> {
    for part in parts.iter().filter(|part| part.get_local_file().is_some_and(|local| !local.stamp.is_symlink)) {
        // On Windows, `sync_file` changes the stamp of a read-only file, which causes another push.
        if has_changes || !is_recorded_read_only_file(part) {
            sync_file(&part.local_path)?;
        }
    }
    if parts.iter().any(|part| part.node.local.is_some()) {
        sync_directory(parts[0].get_directory())?;
    }
    Ok(())
}

impl Executor {
    pub(super) async fn push_unit(&self, parts: &[Part]) -> Result<Effects> {
        let size = parts.iter().filter_map(Part::get_local_file).map(|local| local.stamp.size).sum();
        check_local_parts(parts, Sharing::Readers)?;
        let _slot = acquire_transfer_slot(size).await;
        let result = self.read_and_save(parts).await;
        // A failed read of a file that a program has changed is no fault.
        result.or_else(|error| check_local_parts(parts, Sharing::Readers).and(Err(error)))
    }

    async fn read_and_save(&self, parts: &[Part]) -> Result<Effects> {
        let parts = &try_join_all(parts.iter().map(|part| self.add_possession(part))).await?[..];
        let mut snapshots = try_join_all(parts.iter().map(Snapshot::read)).await?;
        for snapshot in &mut snapshots {
            snapshot.conflict = self.describe_refused_edit(snapshot.part).await?;
        }
        // The hashes are now known to be of one state without a writer, and each body fails unless it has its hash.
        check_local_parts(parts, Sharing::Readers)?;
        let updates = Vec::from_iter(snapshots.iter().filter_map(Snapshot::record_hidden_overwrite));
        if !updates.is_empty() {
            return Ok(Effects { updates, ..Effects::default() });
        }
        let is_changed = |snapshot: &&Snapshot| snapshot.has_new_content() || snapshot.get_new_mode().is_some();
        let mut changed = Vec::from_iter(snapshots.iter().filter(is_changed));
        // The version and the lease of the main file stand for all parts.
        if !changed.is_empty() && !is_changed(&&snapshots[0]) && snapshots[0].content.is_some() {
            changed.insert(0, &snapshots[0]);
        }
        if changed
            .iter()
            .filter_map(|snapshot| snapshot.content.as_ref())
            .any(|content| self.secrets.is_secret(content))
        {
            bail!(SECRET_REASON);
        }
        if parts.len() == PART_COUNT && !changed.is_empty() {
            self.check_shapefile(&parts[..RECORD_PART_COUNT]).await?;
        }
        // The base version of any part proves that the directory is still at its path.
        let is_creation = !changed.is_empty() && changed.iter().all(|snapshot| snapshot.part.node.remote.is_none());
        let parent_id = if is_creation { self.prepare_creation(&parts[0]).await? } else { None };
        // The deletion of a renamed file completes the save of the file that has its former path.
        let is_deletion = parts.iter().all(|part| part.node.local.is_none());
        let successors =
            Vec::from_iter(parts.iter().filter(|_| is_deletion).filter_map(|part| part.successor.as_deref().cloned()));
        let successor_snapshots = try_join_all(successors.iter().map(Snapshot::read)).await?;
        let (saved_parts, (plan, is_precaution)) = match successors.is_empty() {
            true => (parts, self.plan_save(parts, &changed).await?),
            false => (&successors[..], self.plan_save(&successors, &Vec::from_iter(&successor_snapshots)).await?),
        };
        // It fails after a rename, which must not leave a save without its record.
        let has_changes = !changed.is_empty();
        run_blocking(parts, move |parts| sync_parts(parts, has_changes)).await?;
        let mut effects = Effects::default();
        let versions = match self.save_snapshots(&changed, &plan, parent_id).await {
            Err(error) if matches!(error.downcast_ref(), Some(DriveError::QuotaExceeded(_))) => {
                let sources = changed.iter().map(|snapshot| snapshot.get_move_source()).collect::<Option<Vec<_>>>();
                self.save_with_deletions(&changed, &sources.ok_or(error)?, &plan, parent_id, &mut effects).await?
            }
            result => result?,
        };
        for copy in &versions[changed.len()..] {
            let key =
                join_key(split_key(&saved_parts[0].key).0, copy.path.iterate_names().next_back().unwrap_or_default());
            effects.updates.push(Update::Version(key, copy.clone()));
            effects
                .notices
                .push(Notice::new(Change::SavedCopy { copy_path: copy.path.clone(), is_precaution }, &saved_parts[0]));
        }
        for part in saved_parts.iter().filter(|part| part.removed_record.is_some()) {
            self.store.clear_removed_record(&part.key)?;
        }
        for snapshot in &snapshots {
            let part = snapshot.part;
            let version =
                changed.iter().zip(&versions).find(|(other, _)| other.part.key == part.key).map(|(_, version)| version);
            if snapshot.has_new_content() && snapshot.hash.is_some() {
                self.store.take_removed_versions(&part.key)?;
            }
            let record = snapshot.create_record(version, !plan.copies.is_empty()).await;
            effects.updates.push(Update::Record(part.key.clone(), record));
            effects.updates.extend(version.map(|version| part.create_observation(Some(version.clone()))));
            if is_changed(&snapshot) {
                effects.notices.push(Notice::new(
                    if snapshot.hash.is_some() { Change::Saved } else { Change::SavedDeletion },
                    part,
                ));
            }
        }
        Ok(effects)
    }

    /// Saves the `snapshots` of a moved shapefile and deletes their `sources` in one file set, which needs no quota. Returns
    /// the versions of [`Self::save_snapshots`], and adds the deletions to `effects`.
    async fn save_with_deletions(
        &self,
        snapshots: &[&Snapshot<'_>],
        sources: &[&Part],
        plan: &SavePlan,
        parent_id: Option<DirectoryId>,
        effects: &mut Effects,
    ) -> Result<Vec<VersionInfo>> {
        let deletions = try_join_all(sources.iter().map(|part| Snapshot::read(part))).await?;
        let source_parts = Vec::from_iter(sources.iter().map(|part| (*part).clone()));
        check_local_parts(&source_parts, Sharing::Readers)?;
        let all_snapshots = Vec::from_iter(snapshots.iter().copied().chain(&deletions));
        let mut versions = self.save_snapshots(&all_snapshots, plan, parent_id).await?;
        for (part, version) in sources.iter().zip(versions.drain(snapshots.len()..all_snapshots.len())) {
            effects.updates.extend([Update::Record(part.key.clone(), None), part.create_observation(Some(version))]);
            effects.notices.push(Notice::new(Change::SavedDeletion, part));
        }
        Ok(versions)
    }

    /// Returns the mark for `part`, if it is a new file with the name of this member's refused edit.
    async fn describe_refused_edit(&self, part: &Part) -> Result<Option<Box<Conflict>>> {
        let is_new = part.node.record.is_none() && part.get_local_file().is_some() && is_conflict_key(&part.key);
        let Some(mut conflict) = Conflict::parse_name(part.get_name(), |member| is_new && member == self.member) else {
            return Ok(None);
        };
        let options = ReadOptions { deleted: true, timeout: self.timeout, ..ReadOptions::default() };
        let original = allow_missing(self.drive.get_info(&part.spell_path(&conflict.original_name), options).await)?;
        conflict.other_member = original.map(|version| version.member).filter(|member| !member.is_empty());
        Ok(Some(Box::new(conflict)))
    }

    /// Fails if the `.shp`, `.shx` and `.dbf` in `parts` would replace a state in which they agree by one in which they
    /// do not. Some programs write headers that never agree.
    async fn check_shapefile(&self, parts: &[Part]) -> Result<()> {
        if parts.iter().any(|part| part.get_local_file().is_none() || part.node.record.is_none()) {
            return Ok(());
        }
        let mut headers = PartHeaders::default();
        for (part, header) in parts.iter().zip(&mut headers) {
            let size = part.get_local_file().map_or(0, |local| local.stamp.size);
            *header = (read_prefix(&part.local_path, HEADER_BYTES as usize)?, size);
        }
        if find_mismatch(&headers).is_none() {
            return Ok(());
        }
        for (part, header) in parts.iter().zip(&mut headers) {
            let reader =
                self.control.open_version(self.confirm_version(part, Consistency::Local).await?.unwrap_or_default());
            let blocks: Vec<_> = reader.read_range(0..HEADER_BYTES, self.timeout).await?.try_collect().await?;
            *header = (blocks.concat(), reader.get_info().size);
        }
        ensure!(
            find_mismatch(&headers).is_some(),
            "its .shp, .shx and .dbf describe different features; write all three again"
        );
        Ok(())
    }

    /// Records the contents as sent, so that a version with an unknown outcome is recognized later, and saves them.
    async fn save_snapshots(
        &self,
        snapshots: &[&Snapshot<'_>],
        plan: &SavePlan,
        parent_id: Option<DirectoryId>,
    ) -> Result<Vec<VersionInfo>> {
        if snapshots.is_empty() {
            return Ok(Vec::new());
        }
        let mut first_attempts = Vec::new();
        for Snapshot { part, hash, .. } in snapshots {
            if self.store.add_intent(&part.key, &part.node, IntentKind::Sent, *hash)? {
                first_attempts.push((part, *hash));
            }
        }
        let options = WriteOptions { parent_id, timeout: self.timeout, ..WriteOptions::default() };
        let error = match retry_write(options, |options| self.write_snapshots(snapshots, plan, options)).await {
            Ok(versions) => return Ok(versions),
            Err(error) => error,
        };
        for (part, hash) in first_attempts.into_iter().filter(|_| error != DriveError::OutcomeUnknown) {
            self.store.remove_intent(&part.key, &part.node, IntentKind::Sent, hash)?;
        }
        Err(LocalContent::explain_failure(snapshots.iter().filter_map(|snapshot| snapshot.content.as_ref()), error))
    }

    async fn write_snapshots(
        &self,
        snapshots: &[&Snapshot<'_>],
        plan: &SavePlan,
        options: WriteOptions,
    ) -> DriveResult<Vec<VersionInfo>> {
        let mut parts = Vec::from_iter(snapshots.iter().map(|snapshot| snapshot.create_file_set_part(plan.base)));
        for copy in &plan.copies {
            parts.push(copy.create_part());
        }
        if parts.len() > 1 {
            return self.drive.write_file_set(stream::iter(parts).map(Ok).boxed(), options).await;
        }
        let FileSetPart { path, base_etag, lease_epoch, attributes, change, body } = parts.remove(0);
        let options = WriteOptions { base_etag, lease_epoch, attributes, ..options };
        let version = match change {
            PartChange::Replace => self.drive.write_file(&path, WriteMode::Replace, body, options).await?,
            PartChange::Edit { .. } => self.drive.set_attributes(&path, options).await?,
            PartChange::Delete => self.drive.delete_file(&path, options).await?,
            PartChange::Copy { .. } => unreachable!("a snapshot copies no version"),
        };
        Ok(vec![version])
    }
}
