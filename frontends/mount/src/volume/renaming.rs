//! Renames, and the refusal of a stale save that uses them.
//!
//! Programs save by renaming a temporary file over the original, or by first renaming or deleting the original. Each
//! way is refused at the first step that touches an original which a colleague saved after the program read it.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use futures::future::OptionFuture;
use meshdrive_client::shapefile::PartName;
use meshdrive_client::{generate_idempotency_key, retry_write};
use meshdrive_core::interface::{Attributes, DriveError, Etag, FileKind, MoveRequest, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;
use tokio::sync::RwLockWriteGuard;

use super::saving::{NewContent, convert_metadata, describe_edit};
use super::{AttributeChanges, Volume};
use crate::UnsavedEdit;
use crate::error::{MountError, MountResult};
use crate::inodes::{Inode, InodeState};
use crate::processes::Caller;

/// Each attempt to acquire the exclusive rename lock has a timeout that is longer by this than the previous one.
const LOCK_TIMEOUT_STEP: Duration = Duration::from_millis(200);

/// What a rename does if its target exists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TargetRule {
    Replace,
    /// It fails with `EEXIST`, as for `RENAME_NOREPLACE`.
    Refuse,
    /// It fails with `EEXIST`, and is otherwise a plain `rename`, which may add a part to the edit of a shapefile.
    ExpectNone,
}

impl Volume {
    /// Acquires the rename lock exclusively. A queued request blocks all other changes, so it leaves the queue at
    /// intervals while a slow call holds the lock.
    pub async fn acquire_exclusive_rename_lock(&self) -> RwLockWriteGuard<'_, ()> {
        let mut timeout = LOCK_TIMEOUT_STEP;
        loop {
            if let Ok(guard) = tokio::time::timeout(timeout, self.rename_lock.write()).await {
                return guard;
            }
            tokio::time::sleep(LOCK_TIMEOUT_STEP).await;
            timeout += LOCK_TIMEOUT_STEP;
        }
    }

    /// The caller holds the rename lock, exclusively for a directory.
    pub async fn rename_entry(
        &self,
        thread_id: u32,
        from: DrivePath,
        (new_parent, to): (&Inode, DrivePath),
        target_rule: TargetRule,
    ) -> MountResult<()> {
        self.resolve_edit(&from).await?;
        self.remove_first_serial_numbers(&from);
        let source = self.inodes.lock().find_entry(&from).ok_or(Errno::ESTALE)?;
        if source.get_database().is_some_and(|database| self.is_in_transaction(&database)) {
            return Err(Errno::EBUSY.into());
        }
        let is_respelling = from.fold() == to.fold();
        if !is_respelling && to.starts_with(&from) {
            return Err(Errno::EINVAL.into());
        }
        let (is_plain, may_replace) = (target_rule != TargetRule::Refuse, target_rule == TargetRule::Replace);
        let target = if is_plain && !is_respelling { self.find_target(thread_id, &to).await } else { None };
        if target.is_some() && !may_replace {
            return Err(Errno::EEXIST.into());
        }
        let parent_id = new_parent.get_id_for_entries();
        if target.as_ref().is_some_and(|target| !target.state.lock().may_be_entry_of(parent_id)) {
            return Err(DriveError::StaleVersion(None).into());
        }
        let (caller, kind) = (self.processes.identify_caller(thread_id).await, source.state.lock().metadata.kind);
        if kind == FileKind::File {
            for path in [&from, &to] {
                self.remove_snapshot(caller.process, path);
            }
            self.check_shapefile_lease(&from).await?;
            self.record_part_rename(&from).await?;
            if PartName::parse(&to).is_some() {
                self.save_deferred_attributes(&source).await?;
            }
            let moved = source.get_saved_version();
            if !(is_plain && self.rename_into_part(thread_id, caller, &source, &to, target.as_deref()).await?) {
                self.rename_file(caller, &source, (new_parent, to.clone()), target.as_deref(), may_replace).await?;
            }
            let is_saved = |edit: &mut Arc<UnsavedEdit>| {
                edit.path.iterate_names().next_back() == to.iterate_names().next_back()
                    && edit.source.as_ref().zip(moved).is_some_and(|(kept, moved)| kept.etag == moved.etag)
            };
            let _ = source.state.lock().kept_copy.take_if(is_saved).map(|edit| self.unsaved.remove_edit(&edit.id));
            return Ok(());
        }
        let info = self.peer_view.get_info(&source.get_path(), false).await?;
        if info.directory_id != source.get_directory_id() {
            return Err(DriveError::StaleVersion(None).into());
        }
        // A move cannot replace a directory, so the empty target is removed first, and created again after a failure.
        let Some(target) = target else {
            return self.rename_directory(&source, info.etag, new_parent, to).await;
        };
        self.remove_directory(new_parent, &to).await?;
        let rename = async {
            self.copy_displaced_files(caller, &from, &to).await?;
            self.rename_directory(&source, info.etag, new_parent, to).await
        };
        let result = rename.await;
        if result.is_err() {
            self.restore_directory(new_parent, &target).await;
        }
        result
    }

    /// Keeps the file `from`, whose rename over `to` has failed with `error`, whichever step that came from.
    pub async fn keep_renamed_file(
        &self,
        thread_id: u32,
        [from, to]: &[DrivePath; 2],
        error: &MountError,
    ) -> MountResult<()> {
        // A stale target has kept the file already, and a stale source is no edit of this user.
        if matches!(error, MountError::Drive(DriveError::StaleVersion(Some(_))) | MountError::Posix(Errno::ESTALE)) {
            return Ok(());
        }
        let [source, target] =
            [from, to].map(|path| self.inodes.lock().find_inode(path).filter(|inode| !inode.is_directory()));
        let original = target.and_then(|target| target.get_saved_version()).filter(|_| from.fold() != to.fold());
        // The pending changes of a file are kept by their own save.
        match source.filter(|source| !source.has_pending_changes()).zip(original) {
            Some((source, original)) => {
                self.keep_temporary_file(self.processes.identify_caller(thread_id).await, &source, &original, error)
            }
            None => Ok(()),
        }
    }

    async fn restore_directory(&self, parent: &Inode, directory: &Arc<Inode>) {
        let InodeState { path, metadata, .. } = directory.get_state();
        let attributes = Attributes { symlink: None, ..convert_metadata(metadata) };
        let options = WriteOptions { attributes, ..self.create_entry_options(Some(parent)) };
        match retry_write(options, |options| self.drive.create_directory(&path, options)).await {
            Ok(_) => self.inodes.lock().move_inode(directory, path),
            Err(error) => {
                tracing::warn!("a failed rename has removed the empty directory {:?}: {error}", path.as_str())
            }
        }
    }

    /// The table alone is not enough: it may still hold the inode of a file that a colleague deleted.
    async fn find_target(&self, thread_id: u32, path: &DrivePath) -> Option<Arc<Inode>> {
        let inode = self.look_up_path(thread_id, path.clone()).await.ok()?;
        self.inodes.lock().remove_references(inode.number, 1);
        Some(inode)
    }

    /// Renames `source` to a part of a shapefile, or returns false if a plain move does that.
    async fn rename_into_part(
        &self,
        thread_id: u32,
        caller: Caller,
        source: &Inode,
        to: &DrivePath,
        target: Option<&Inode>,
    ) -> MountResult<bool> {
        let (false, Some(moved)) = (source.has_active_writer().await, source.get_saved_version()) else {
            return Ok(false);
        };
        let is_copied = self.copy_into_part(thread_id, caller, source, to, target.is_some()).await?;
        if is_copied {
            let path = source.get_path();
            retry_write(self.create_write_options(Some(&moved)), |options| self.drive.delete_file(&path, options))
                .await?;
            self.record_removal(caller, &moved);
            self.inodes.lock().detach_inode(source);
            // The kernel now has this inode at `to`, and may open it once more before it looks the name up.
            source.state.lock().path = to.clone();
        }
        Ok(is_copied)
    }

    async fn rename_file(
        &self,
        caller: Caller,
        source: &Arc<Inode>,
        (new_parent, to): (&Inode, DrivePath),
        target: Option<&Inode>,
        may_replace: bool,
    ) -> MountResult<()> {
        // The kernel locks both inodes for a rename, so no other rename takes these locks in the opposite order.
        let mut source_slot = source.writer.write().await;
        let mut target_slot = OptionFuture::from(target.map(|target| target.writer.write())).await;
        let target_writer = target_slot.as_mut().and_then(|slot| slot.as_mut());
        if let Some(writer) = source_slot.as_mut() {
            self.save_or_keep(caller, source, writer).await?;
        }
        let moved = source.get_saved_version().ok_or(Errno::ESTALE)?;
        let replaced = target.and_then(Inode::get_saved_version);
        // The file that QGIS puts in the place of a layer is judged as a creation.
        if !self.is_layer(caller, &moved.path).await {
            self.check_removal(caller, &moved).await?;
        }
        let request = MoveRequest {
            from: source.get_path(),
            to: to.clone(),
            from_etag: Some(moved.etag),
            to_etag: replaced.as_ref().map(|replaced| replaced.etag),
            from_lease_epoch: source_slot.as_ref().and_then(|writer| writer.get_lease_epoch()),
            to_lease_epoch: target_writer.as_ref().and_then(|writer| writer.get_lease_epoch()),
        };
        let AttributeChanges { mode, modified_ns, .. } = AttributeChanges::default().add_deferred_changes(source);
        let attributes = Attributes { mode, modified_ns, ..Attributes::default() };
        let options = WriteOptions { attributes, ..self.create_entry_options(Some(new_parent)) };
        let result = self.move_file(caller, &moved, (options, &request), replaced.as_deref()).await;
        let version = match result {
            Err(DriveError::StaleVersion(Some(current)) | DriveError::PreconditionRequired(current))
                if may_replace && current.file_id != moved.file_id =>
            {
                self.peer_view.record_version(&current);
                // Unless the edit is stale, the kernel's repetition after `ESTALE` succeeds, and removes the kept copy.
                let error = DriveError::StaleVersion(Some(current.clone()));
                // The error can name another file of the target's shapefile or database.
                let is_target = get_folded_name(&current.path) == get_folded_name(&to);
                if let Some(original) = if is_target { Some(&*current) } else { replaced.as_deref() } {
                    self.keep_temporary_file(caller, source, original, &error)?;
                }
                return Err(error.into());
            }
            result => result?,
        };
        self.record_move(caller, &moved, replaced.as_deref(), &version).await;
        self.peer_view.record_version(&version);
        source.set_saved_version(version);
        source.state.lock().is_temporary = false;
        self.inodes.lock().move_inode(source, to);
        target.inspect(|target| self.inodes.lock().detach_inode(target));
        if let Some(writer) = target_writer {
            self.release_lease(writer).await;
        }
        if let Some(writer) = source_slot.as_mut().filter(|_| request.from_lease_epoch.is_some()) {
            self.release_lease(writer).await;
            self.restore_lease(source, writer).await;
        }
        Ok(())
    }

    async fn move_file(
        &self,
        caller: Caller,
        moved: &Arc<VersionInfo>,
        (options, request): (WriteOptions, &MoveRequest),
        replaced: Option<&VersionInfo>,
    ) -> Result<VersionInfo, DriveError> {
        let created =
            self.recent_calls.find_last_created_file(caller.process).and_then(|inode| inode.get_saved_version());
        let is_temporary = created.is_some_and(|created| created.etag == moved.etag);
        let evidence =
            self.history.gather_evidence(caller, &request.to, replaced, (!is_temporary).then_some(moved)).await?;
        OptionFuture::from(replaced.map(|replaced| self.check_other_parts(caller, replaced))).await.transpose()?;
        let content = NewContent { draft: None, saved: Some(Arc::clone(moved)) };
        let plan = self.plan_save(caller, &request.to, vec![evidence], &content).await?;
        retry_write(options, |options| plan.move_file(&*self.drive, request, moved, options)).await
    }

    /// Reads, saves and leases go by path, so those of the files below the directory pause during the move.
    async fn rename_directory(
        &self,
        source: &Arc<Inode>,
        etag: Etag,
        new_parent: &Inode,
        to: DrivePath,
    ) -> MountResult<()> {
        let from = source.get_path();
        // The parts of a shapefile have no lease of their own, and that of their edit follows the move.
        let open_inodes = self.list_open_inodes(|state| state.path.starts_with(&from) && state.shapefile_key.is_none());
        let mut writer_slots = Vec::new();
        for inode in &open_inodes {
            let mut writer_slot = inode.writer.write().await;
            if let Some(writer) = writer_slot.as_mut() {
                self.release_lease(writer).await;
            }
            writer_slots.push(writer_slot);
        }
        let request = MoveRequest { from, to, from_etag: Some(etag), ..MoveRequest::default() };
        let commit = |options| self.drive.move_entry(request.clone(), options);
        let result = retry_write(self.create_entry_options(Some(new_parent)), commit).await;
        // A move with an unknown outcome may have been applied.
        if matches!(result, Ok(_) | Err(DriveError::OutcomeUnknown)) && request.from.fold() != request.to.fold() {
            self.history.record_directory_move(&request.from, &source.get_directory_id().unwrap_or_default());
        }
        let result = result.map(|version| {
            source.set_saved_version(version);
            let mut inodes = self.inodes.lock();
            inodes.move_tree(source, &request.to);
            inodes.move_inode(source, request.to.clone());
        });
        for (inode, mut writer_slot) in open_inodes.iter().zip(writer_slots) {
            if let Some(writer) = writer_slot.as_mut() {
                self.restore_lease(inode, writer).await;
            }
        }
        Ok(result?)
    }

    /// Refuses to let a process delete `current` or rename it away, if that process has read only older content.
    pub(super) async fn check_removal(&self, caller: Caller, current: &VersionInfo) -> MountResult<()> {
        let Err(error) = self.history.check_removal(caller, current).await else { return Ok(()) };
        let last_created = self.recent_calls.find_last_created_file(caller.process);
        let get_directory = |path: &DrivePath| path.split_last().map(|(directory, _)| directory.fold());
        let is_sibling = |state: InodeState| {
            !state.is_detached
                && state.path != current.path
                && get_directory(&state.path) == get_directory(&current.path)
        };
        match last_created.filter(|inode| is_sibling(inode.get_state())) {
            Some(inode) if may_be_temporary_file(&inode.get_path(), &current.path) => {
                self.keep_temporary_file(caller, &inode, current, &error)?
            }
            Some(inode) => {
                let reason = format!("its program deleted it after it was refused to remove {}", current.path);
                self.recent_calls.record_refused_creation(caller.process, inode.get_path(), reason);
            }
            None => {}
        }
        Err(error.into())
    }

    /// Keeps `inode`, which `caller` is deleting, if that process created it just before a refusal. It may be the edit or
    /// an unrelated file, so it is kept under its own name.
    pub(super) fn keep_refused_creation(&self, caller: Caller, inode: &Inode) -> MountResult<()> {
        let state = inode.get_state();
        let Some(reason) = self.recent_calls.take_refused_creation(caller.process, &state.path) else {
            return Ok(());
        };
        let Some(size) = state.saved.as_ref().map(|saved| saved.size).filter(|size| *size > 0) else { return Ok(()) };
        let edit = UnsavedEdit { base_etag: None, size, ..describe_edit(state, generate_idempotency_key(), reason) };
        let recent_draft = self.recent_drafts.remove_draft(inode.number);
        Ok(self.keep_edit(&edit, &recent_draft.map_or_else(|| self.create_draft(size), Ok)?)?)
    }

    /// Keeps the content that was meant to replace `original`, since the program will now delete its temporary file.
    pub(super) fn keep_temporary_file(
        &self,
        caller: Caller,
        temporary_file: &Inode,
        original: &VersionInfo,
        error: &dyn Display,
    ) -> MountResult<()> {
        let state = temporary_file.get_state();
        let kept_etag = state.kept_copy.as_ref().and_then(|edit| edit.source.as_ref()).map(|source| source.etag);
        let Some(content) = state.saved.clone().filter(|saved| kept_etag.as_ref() != Some(&saved.etag)) else {
            return Ok(());
        };
        let reason = format!("{error} (written as {})", state.path);
        let edit = describe_edit(state, generate_idempotency_key(), reason);
        let file_id = Some(original.file_id);
        let mut edit = UnsavedEdit { path: original.path.clone(), file_id, size: content.size, ..edit };
        self.history.attach_replacement_bases(&mut edit, caller, original);
        let recent_draft = self.recent_drafts.remove_draft(temporary_file.number);
        self.keep_edit(&edit, &recent_draft.map_or_else(|| self.create_draft(content.size), Ok)?)?;
        temporary_file.state.lock().kept_copy = Some(Arc::new(edit));
        Ok(())
    }
}

pub(super) fn get_folded_name(path: &DrivePath) -> String {
    path.fold().rsplit('/').next().unwrap_or_default().to_owned()
}

/// Returns whether the name of `path` suggests that the file is written in order to replace `original_path`.
fn may_be_temporary_file(path: &DrivePath, original_path: &DrivePath) -> bool {
    let [name, original_name] =
        [path, original_path].map(|path| path.iterate_names().next_back().unwrap_or_default().to_lowercase());
    let Some((_, extension)) = name.rsplit_once('.') else { return true };
    let (original_stem, original_extension) = original_name.rsplit_once('.').unwrap_or((&original_name, ""));
    name != original_name
        && (name.contains(&original_name)
            || name.contains(original_stem) && extension == original_extension
            || name.starts_with(['.', '~', '#'])
            || name.starts_with("tmp")
            || ["tmp", "temp", "new", "part", "$$$"].contains(&extension))
}
