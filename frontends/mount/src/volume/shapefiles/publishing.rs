//! Ends the edit of a shapefile: saves its parts in one transaction, or keeps them as one unsaved unit.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_client::shapefile::{
    HEADER_BYTES, MAIN_PART, PART_COUNT, PartHeaders, PartName, RECORD_PART_COUNT, find_mismatch,
};
use meshdrive_client::{SavePlan, generate_idempotency_key, plan_unit_save, retry_write};
use meshdrive_core::interface::{
    Attributes, DriveError, DriveResult, FileSetPart, PartChange, VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use tokio::time::Instant;

use super::bases::list_parts;
use super::{EditGuard, PartVersions, ShapefileEdit};
use crate::UnsavedEdit;
use crate::draft::Draft;
use crate::error::MountResult;
use crate::inodes::{Inode, InodeState, Metadata};
use crate::processes::Caller;
use crate::unsaved::units::KeptUnit;
use crate::volume::Volume;
use crate::volume::saving::{NewContent, convert_metadata, convert_state, describe_edit};

/// An edit without an open part is saved after this time, even if its parts do not match.
const EDIT_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The arguments of these show which files they may write.
const COPYING_PROGRAMS: [&str; 6] = ["cp", "install", "mv", "rsync", "tar", "unzip"];

/// What a transaction does to one part.
struct PartUpdate {
    index: usize,
    base: Option<VersionInfo>,
    action: PartAction,
}

enum PartAction {
    Write {
        inode: Arc<Inode>,
        draft: Draft,
        replacing_caller: Option<Caller>,
    },
    Delete,
    /// Adds a version with the same content, so that the lease and the etag of the `.shp` guard the other parts.
    Touch,
}

impl PartUpdate {
    /// Returns the part's path beside `main_path`, in the spelling of its creation.
    fn create_path(&self, main_path: &DrivePath) -> DriveResult<DrivePath> {
        let own_path = match (&self.action, &self.base) {
            (PartAction::Write { inode, .. }, _) => inode.get_path(),
            (_, base) => base.as_ref().map(|base| base.path.clone()).unwrap_or_default(),
        };
        let (directory, _) = main_path.split_last().unwrap_or_default();
        Ok(directory.join(own_path.split_last().unwrap_or_default().1)?)
    }

    fn create_part(
        &self,
        volume: &Volume,
        main_path: &DrivePath,
        lease_epoch: Option<u64>,
    ) -> DriveResult<FileSetPart> {
        let (change, attributes, body) = match (&self.action, &self.base) {
            (PartAction::Write { inode, draft, .. }, _) => {
                let (mode, body) = volume.create_write(draft, inode.get_saved_version());
                let change = match mode {
                    WriteMode::Edit { ranges, size } => {
                        PartChange::Edit { ranges: ranges.iter().map(|range| [range.start, range.end]).collect(), size }
                    }
                    _ => PartChange::Replace,
                };
                (change, convert_state(&inode.state.lock()), body)
            }
            (PartAction::Touch, Some(base)) => {
                let change = PartChange::Edit { ranges: Vec::new(), size: base.size };
                (change, convert_metadata(Metadata::from(base)), Bytes::new().into())
            }
            _ => (PartChange::Delete, Attributes::default(), Bytes::new().into()),
        };
        let (path, base_etag) = (self.create_path(main_path)?, self.base.as_ref().map(|base| base.etag));
        let lease_epoch = lease_epoch.filter(|_| self.index == MAIN_PART);
        Ok(FileSetPart { path, base_etag, lease_epoch, attributes, change, body })
    }
}

impl Volume {
    /// Ends the edit with `slot_key` once it is idle, unless a `close` does so first.
    pub(super) fn watch_edit(&self, slot_key: String) {
        let volume = self.get_shared();
        tokio::spawn(async move {
            while let Some(mut guard) = volume.shapefiles.lock_existing(&slot_key).await {
                if let Some(edit) = guard.as_mut()
                    && volume.is_edit_idle(edit).await
                    && let Some(edit) = guard.take()
                    && let Err(error) = volume.finish_edit(edit).await
                {
                    tracing::warn!("{error}");
                }
                drop(guard);
                tokio::time::sleep(IDLE_POLL_INTERVAL).await;
            }
        });
    }

    /// Returns whether no further part is expected: the last member has ended with a consistent state, or has paused.
    async fn is_edit_idle(&self, edit: &mut ShapefileEdit) -> bool {
        if !edit.handles.is_empty() {
            return false;
        }
        if self.processes.has_ended(edit.caller.process).await {
            if edit.has_replaced_part() && !self.is_awaiting_parts(edit).await {
                return true;
            }
        } else if self.is_receiving_part(edit)
            || self.is_copying_directory_of(edit).await && self.has_mismatched_parts(edit).await
        {
            edit.last_use_time = Instant::now();
        }
        edit.last_use_time.elapsed() > EDIT_IDLE_TIMEOUT
    }

    /// Returns whether the last member has a temporary file such as `.sites.shp.Xa3b9Z`, to which `rsync` transfers a part.
    fn is_receiving_part(&self, edit: &ShapefileEdit) -> bool {
        let find_part = || {
            let state = self.recent_calls.find_last_created_file(edit.caller.process)?.get_state();
            let (directory, name) = state.path.split_last().filter(|_| state.is_at_path())?;
            PartName::parse(&directory.join(name.strip_prefix('.')?.rsplit_once('.')?.0).ok()?)
        };
        find_part().is_some_and(|part| part.key == edit.key)
    }

    /// Returns whether the last member may still copy a part, and has not gone on to a file outside the edit's directory.
    async fn is_copying_directory_of(&self, edit: &ShapefileEdit) -> bool {
        let (directory, _) = edit.main_path.split_last().unwrap_or_default();
        let last_path = self.recent_calls.find_last_written_path(edit.caller.process);
        last_path.is_some_and(|path| path.starts_with(&directory)) && self.is_copying_other_parts(edit).await
    }

    /// Ends the edit if no part is open, unless a replaced part is waiting for the others. That part is kept meanwhile.
    pub(super) async fn finish_edit_if_closed(&self, guard: &mut EditGuard) -> MountResult<()> {
        let Some(edit) = guard.as_mut() else { return Ok(()) };
        if !edit.handles.is_empty() {
            let is_closed = |index: &usize| edit.handles.values().all(|(open_index, _)| open_index != index);
            for (index, part) in &edit.parts {
                if let Some(inode) = part.as_ref().filter(|_| is_closed(index)) {
                    self.store_part(inode, edit).await?;
                }
            }
            return Ok(());
        }
        if edit.failure.is_none() && self.is_awaiting_parts(edit).await {
            for inode in edit.parts.values().flatten() {
                self.keep_waiting_part(inode, edit).await?;
            }
            edit.last_use_time = Instant::now();
            return Ok(());
        }
        match guard.take() {
            Some(edit) => self.finish_edit(edit).await,
            None => Ok(()),
        }
    }

    /// Returns whether a complete shapefile has had only some of its parts replaced, and they do not match the others.
    async fn is_awaiting_parts(&self, edit: &ShapefileEdit) -> bool {
        if edit.bases[..RECORD_PART_COUNT].iter().any(Option::is_none) {
            return false;
        }
        let existing_count = (0..RECORD_PART_COUNT).filter(|index| edit.exists(*index)).count();
        if !edit.has_replaced_part() {
            // Some copying programs delete a file before they write it.
            return (1..RECORD_PART_COUNT).contains(&existing_count) && self.is_copying_other_parts(edit).await;
        }
        if existing_count < RECORD_PART_COUNT || edit.replaced_parts.len() == RECORD_PART_COUNT {
            return (1..RECORD_PART_COUNT).contains(&existing_count);
        }
        // A gateway cannot tell which program of its client has replaced the part.
        self.is_gateway() || self.is_copying_other_parts(edit).await || self.has_mismatched_parts(edit).await
    }

    /// Returns whether a part with records is deleted, or their headers disagree. Some programs write headers that never
    /// match, so a mismatch that the saved state has too shows nothing.
    async fn has_mismatched_parts(&self, edit: &ShapefileEdit) -> bool {
        let [mut saved_headers, mut headers]: [PartHeaders; 2] = Default::default();
        for (index, base) in edit.bases[..RECORD_PART_COUNT].iter().enumerate() {
            let Some(base) = base.as_ref().filter(|_| edit.exists(index)) else { return true };
            let bytes = self.blocks.read_range(base, 0..HEADER_BYTES).await.unwrap_or_default();
            saved_headers[index] = (bytes.into(), base.size);
            headers[index] = match edit.parts.get(&index) {
                Some(Some(inode)) => {
                    let size = inode.state.lock().metadata.size;
                    (self.read_content(inode, 0..HEADER_BYTES).await.unwrap_or_default().into(), size)
                }
                _ => saved_headers[index].clone(),
            };
        }
        find_mismatch(&headers).is_some_and(|mismatch| Some(mismatch) != find_mismatch(&saved_headers))
    }

    /// Handles the `fsync` of a part.
    pub(in crate::volume) async fn store_flushed_part(&self, inode: &Inode) -> io::Result<()> {
        match self.lock_edit_of(inode).await.as_deref() {
            Some(Some(edit)) => self.store_part(inode, edit).await,
            _ => Ok(()),
        }
    }

    /// On a gateway, makes the changes of a part durable on the local disk. They become an unsaved edit if the mount is killed
    /// before `edit` ends. The other parts may not match them, so that is not retried.
    async fn store_part(&self, inode: &Inode, edit: &ShapefileEdit) -> io::Result<()> {
        if !self.is_gateway() {
            return Ok(());
        }
        let mut writer_slot = inode.writer.write().await;
        let Some(writer) = writer_slot.as_mut().filter(|writer| writer.has_changes() && !writer.is_kept()) else {
            return Ok(());
        };
        let reason = format!("the mount stopped before all parts of {} were closed", edit.main_path);
        let unit = Some(KeptUnit { id: edit.id.clone(), part_count: 1, is_incomplete: true });
        let stored_edit = UnsavedEdit { unit, ..describe_edit(inode.get_state(), generate_idempotency_key(), reason) };
        self.unsaved.update_provisional_edit(&mut writer.provisional_edit, stored_edit, &mut writer.draft)
    }

    async fn keep_waiting_part(&self, inode: &Inode, edit: &ShapefileEdit) -> io::Result<()> {
        let mut writer_slot = inode.writer.write().await;
        let Some(writer) = writer_slot.as_mut().filter(|writer| !writer.is_kept()) else { return Ok(()) };
        let Some(change_key) = writer.change_key.clone() else { return Ok(()) };
        let reason = format!("it does not match the other parts of {}", edit.main_path);
        let unit = KeptUnit { id: change_key.clone(), part_count: 1, is_incomplete: true };
        let kept_edit = UnsavedEdit { unit: Some(unit), ..describe_edit(inode.get_state(), change_key, reason) };
        self.unsaved.add_edit(kept_edit.clone(), &writer.draft)?;
        self.replace_kept_edit(writer, Some(kept_edit));
        Ok(())
    }

    pub(super) async fn finish_edit(&self, mut edit: ShapefileEdit) -> MountResult<()> {
        let (updates, mut idempotency_key) = (list_updates(&edit).await, generate_idempotency_key());
        edit.failure = edit.failure.take().or(edit.refused_parts.pop_first().map(|(_, error)| error));
        let result = match edit.failure.clone() {
            _ if updates.is_empty() => Ok(Vec::new()),
            Some(error) => Err(error),
            None => self.save_updates(&mut edit, &updates, &mut idempotency_key).await,
        };
        let keep_result = match &result {
            Ok(versions) => {
                for (update, version) in updates.iter().zip(versions) {
                    self.record_update(&edit, update, version.clone()).await;
                }
                Ok(())
            }
            Err(error) => self.keep_unit(&edit, &updates, idempotency_key, error),
        };
        for inode in edit.parts.values().flatten() {
            if result.is_err() {
                self.inodes.lock().detach_inode(inode);
            }
            if keep_result.is_ok() {
                self.release_part(inode).await;
            }
        }
        edit.members
            .iter()
            .for_each(|member| drop(self.shapefiles.snapshots.lock().remove(&(*member, edit.key.clone()))));
        self.release_lease(&mut edit.lease_holder).await;
        keep_result?;
        Ok(result.map(drop)?)
    }

    /// Turns an inode of an edit into an ordinary one.
    pub(super) async fn release_part(&self, inode: &Inode) {
        let mut writer_slot = inode.writer.write().await;
        inode.state.lock().shapefile_key = None;
        if let Some(writer) = writer_slot.as_mut() {
            self.replace_kept_edit(writer, None);
            writer.handle_count -= 1;
        }
        writer_slot.take_if(|writer| writer.handle_count == 0 && !writer.has_changes());
    }

    async fn save_updates(
        &self,
        edit: &mut ShapefileEdit,
        updates: &[PartUpdate],
        idempotency_key: &mut String,
    ) -> DriveResult<Vec<VersionInfo>> {
        let plan = &self.plan_edit_save(edit, updates).await?;
        edit.lease_holder.mark_changed();
        loop {
            let (main_path, lease_epoch) = (&edit.main_path, edit.lease_holder.get_last_lease_epoch());
            let releases_lease = updates[0].index == MAIN_PART;
            let options = WriteOptions {
                releases_lease,
                idempotency_key: Some(idempotency_key.clone()),
                ..self.create_write_options(None)
            };
            let save = retry_write(options, |options| async move {
                let parts = updates.iter().map(|update| update.create_part(self, main_path, lease_epoch));
                plan.write_file_set(&*self.drive, parts.collect::<DriveResult<_>>()?, options).await
            });
            match save.await {
                Err(error) => {
                    self.prepare_retry(
                        error,
                        &mut edit.main_path,
                        edit.bases[MAIN_PART].as_ref(),
                        &mut edit.lease_holder,
                    )
                    .await?;
                    *idempotency_key = generate_idempotency_key();
                }
                Ok(versions) => {
                    if releases_lease {
                        edit.lease_holder.remove_ended_lease();
                    }
                    return Ok(versions);
                }
            }
        }
    }

    /// If one part needs a conflict copy, every part gets one under the same name, so that the copy is a shapefile.
    async fn plan_edit_save(&self, edit: &ShapefileEdit, updates: &[PartUpdate]) -> DriveResult<SavePlan> {
        let (mut parts, mut copied_versions) = (Vec::new(), PartVersions::default());
        for update in updates {
            let PartAction::Write { inode, draft, replacing_caller: Some(caller) } = &update.action else { continue };
            let (path, content) =
                (inode.get_path(), NewContent { draft: Some(draft.clone()), saved: inode.get_saved_version() });
            let mut evidence = self.history.gather_evidence(*caller, &path, update.base.as_ref(), None).await?;
            self.compare_content(&mut evidence, &content).await?;
            evidence.check_refusal()?;
            match evidence.find_copied_version() {
                Some(_) if update.base.is_some() => copied_versions = edit.bases.clone(),
                // A removed part belongs to another state than the parts that exist now.
                Some(removed) if !self.copy_displaced_shapefile(removed, &path).await? => {
                    copied_versions[update.index] = Some(removed.clone())
                }
                _ => {}
            }
            parts.push(evidence);
        }
        let name = PartName::parse(&edit.main_path).ok_or(DriveError::StaleVersion(None))?;
        plan_unit_save(&*self.drive, &parts, async { Ok(list_parts(&name, copied_versions)) }, self.timeout).await
    }

    async fn record_update(&self, edit: &ShapefileEdit, update: &PartUpdate, version: VersionInfo) {
        let linked_inode = self.inodes.lock().find_inode(&version.path);
        match (&update.action, &update.base) {
            (PartAction::Write { inode, .. }, base) => {
                if let Some(writer) = inode.writer.write().await.as_mut() {
                    self.record_saved_draft(edit.caller, inode, base.as_ref(), version, writer);
                }
                if let Ok(path) = update.create_path(&edit.main_path) {
                    self.inodes.lock().move_inode(inode, path);
                }
            }
            (PartAction::Delete, Some(base)) => {
                self.record_removal(edit.caller, base);
                linked_inode.inspect(|inode| self.inodes.lock().detach_inode(inode));
            }
            (_, Some(base)) => {
                self.history.record_own_change(base.etag, &version);
                self.listed_versions.lock().invalidate_all();
                linked_inode.inspect(|inode| self.inodes.lock().unlink_path(inode));
            }
            (_, None) => {}
        }
    }

    /// Keeps every part, changed or not, so that the unit can be exported or saved without the drive's version.
    fn keep_unit(
        &self,
        edit: &ShapefileEdit,
        updates: &[PartUpdate],
        idempotency_key: String,
        error: &DriveError,
    ) -> io::Result<()> {
        if !updates.iter().any(|update| matches!(update.action, PartAction::Write { .. })) {
            return Ok(());
        }
        let indexes = Vec::from_iter((0..PART_COUNT).filter(|index| edit.exists(*index)));
        let unit =
            KeptUnit { id: idempotency_key.clone(), part_count: indexes.len(), is_incomplete: edit.failure.is_some() };
        let is_unreported = self.is_gateway() && !unit.is_incomplete;
        for index in indexes {
            let base = edit.bases[index].as_ref();
            let action = updates.iter().find(|update| update.index == index).map(|update| &update.action);
            let (state, draft, replacing_caller) = match (action, base) {
                (Some(PartAction::Write { inode, draft, replacing_caller }), _) => {
                    (inode.get_state(), draft.clone(), *replacing_caller)
                }
                (_, Some(base)) => (InodeState::from(base.clone()), self.create_draft(base.size)?, None),
                (_, None) => continue,
            };
            let base_etag = base.map(|base| base.etag);
            let (unit, file_id) = (Some(unit.clone()), edit.lease_holder.get_file_id(edit.bases[MAIN_PART].as_ref()));
            let kept_edit = describe_edit(state, idempotency_key.clone(), error.to_string());
            let mut kept_edit = UnsavedEdit { base_etag, unit, file_id, is_unreported, ..kept_edit };
            if let Some((caller, base)) = replacing_caller.zip(base) {
                self.history.attach_replacement_bases(&mut kept_edit, caller, base);
            }
            self.keep_edit(&kept_edit, &draft)?;
        }
        if is_unreported {
            self.retry_request.notify_one();
        }
        Ok(())
    }

    /// Returns whether the arguments of the last member show that it may replace another part with records: they name one, or
    /// they name no part and so a whole directory or archive. The headers of two states can agree.
    async fn is_copying_other_parts(&self, edit: &ShapefileEdit) -> bool {
        let names = self.processes.list_argument_names(edit.caller.process).await;
        let (directory, _) = edit.main_path.split_last().unwrap_or_default();
        let parts = Vec::from_iter(names.iter().filter_map(|name| PartName::parse(&directory.join(name).ok()?)));
        let is_remaining = |part: &PartName| {
            part.key == edit.key && part.index < RECORD_PART_COUNT && !edit.replaced_parts.contains(&part.index)
        };
        names.first().is_some_and(|program| COPYING_PROGRAMS.contains(&program.as_str()))
            && (parts.is_empty() || parts.iter().any(is_remaining))
    }
}

/// Returns the changes of `edit`, with the `.shp` first.
async fn list_updates(edit: &ShapefileEdit) -> Vec<PartUpdate> {
    let mut updates = Vec::new();
    for (&index, part) in &edit.parts {
        let action = match part {
            Some(inode) => inode.writer.read().await.as_ref().filter(|writer| writer.has_changes()).map(|writer| {
                PartAction::Write {
                    inode: Arc::clone(inode),
                    draft: writer.draft.clone(),
                    replacing_caller: writer.replacing_caller,
                }
            }),
            None => edit.bases[index].is_some().then_some(PartAction::Delete),
        };
        updates.extend(action.map(|action| PartUpdate { index, base: edit.bases[index].clone(), action }));
    }
    if updates.first().is_some_and(|update| update.index != MAIN_PART) && edit.bases[MAIN_PART].is_some() {
        updates
            .insert(0, PartUpdate { index: MAIN_PART, base: edit.bases[MAIN_PART].clone(), action: PartAction::Touch });
    }
    updates
}
