//! Renames, and the refusal of a stale save that uses them.
//!
//! Programs save by renaming a temporary file over the original, or by first renaming or deleting the original. Each
//! way is refused at the first step that touches an original which a colleague saved after the program opened it.

use std::sync::Arc;

use fuser::Errno;
use futures::future::OptionFuture;
use meshdrive_client::{generate_idempotency_key, retry_write};
use meshdrive_drive::{Drive, DriveError, DrivePath, FileKind, MoveRequest, VersionInfo};

use super::Volume;
use super::saving::describe_edit;
use crate::UnsavedEdit;
use crate::error::MountResult;
use crate::inodes::Inode;
use crate::processes::{Caller, identify_caller};

impl Volume {
    pub async fn rename_entry(
        &self,
        thread_id: u32,
        from: DrivePath,
        to: DrivePath,
        may_replace: bool,
    ) -> MountResult<()> {
        let source = self.inodes.lock().find_inode(&from).ok_or(Errno::ESTALE)?;
        let is_respelling = from.fold() == to.fold();
        if !is_respelling && to.starts_with(&from) {
            return Err(Errno::EINVAL.into());
        }
        let target = if may_replace && !is_respelling { self.find_target(thread_id, &to).await } else { None };
        let kind = source.state.lock().metadata.kind;
        if kind == FileKind::File {
            let _rename_guard = self.rename_lock.read().await;
            return self.rename_file(identify_caller(thread_id).await, &source, to, target.as_deref()).await;
        }
        if target.is_some() {
            self.remove_directory(&to).await?;
        }
        let _rename_guard = self.rename_lock.write().await;
        self.rename_directory(&source, to).await
    }

    /// The table alone is not enough: it may still hold the inode of a file that a colleague deleted.
    async fn find_target(&self, thread_id: u32, path: &DrivePath) -> Option<Arc<Inode>> {
        let inode = self.look_up_path(thread_id, path.clone()).await.ok()?;
        self.inodes.lock().remove_references(inode.number, 1);
        Some(inode)
    }

    async fn rename_file(
        &self,
        caller: Caller,
        source: &Arc<Inode>,
        to: DrivePath,
        target: Option<&Inode>,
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
        self.check_removal(caller, &moved)?;
        if let Some(replaced) = &replaced {
            let stale_base = self.opened_versions.lock().find_stale_base(caller, replaced);
            self.refuse_if_stale(replaced, stale_base, Some(source))?;
        }
        let request = MoveRequest {
            from: source.get_path(),
            to: to.clone(),
            from_etag: Some(moved.etag.clone()),
            to_etag: replaced.as_ref().map(|replaced| replaced.etag.clone()),
            from_lease_epoch: source_slot.as_ref().and_then(|writer| writer.get_lease_epoch()),
            to_lease_epoch: target_writer.as_ref().and_then(|writer| writer.get_lease_epoch()),
        };
        let version = match (self.commit_move(&request).await, &replaced) {
            // For a caller that never opened the target, the kernel's repetition after `ESTALE` may succeed.
            (Err(DriveError::StaleVersion(Some(current))), Some(_)) => {
                let stale_base = self.opened_versions.lock().find_stale_base(caller, &current);
                self.refuse_if_stale(&current, stale_base.filter(|_| current.file_id != moved.file_id), Some(source))?;
                return Err(DriveError::StaleVersion(Some(current)).into());
            }
            (Err(error), Some(replaced)) => {
                self.keep_temporary_file(source, replaced, replaced.etag.clone(), &error)?;
                return Err(error.into());
            }
            (result, _) => result?,
        };
        self.opened_versions.lock().record_move(caller, &moved, replaced.as_deref(), &version);
        source.set_saved_version(version);
        self.inodes.lock().move_inode(source, to);
        if let Some(writer) = target_writer {
            self.release_lease(writer).await;
        }
        if let Some(writer) = source_slot.as_mut().filter(|_| request.from_lease_epoch.is_some()) {
            self.release_lease(writer).await;
            self.restore_lease(source, writer).await;
        }
        Ok(())
    }

    /// Reads, saves and leases go by path, so those of the files below the directory pause during the move.
    async fn rename_directory(&self, source: &Arc<Inode>, to: DrivePath) -> MountResult<()> {
        let from = source.get_path();
        let from_etag = Some(self.drive.get_info(&from, self.create_read_options()).await?.etag);
        let open_inodes = self.list_open_inodes(|state| state.path.starts_with(&from));
        let mut writer_slots = Vec::new();
        for inode in &open_inodes {
            let mut writer_slot = inode.writer.write().await;
            if let Some(writer) = writer_slot.as_mut() {
                self.release_lease(writer).await;
            }
            writer_slots.push(writer_slot);
        }
        let request = MoveRequest { from, to, from_etag, ..MoveRequest::default() };
        let result = self.commit_move(&request).await.map(|version| {
            source.set_saved_version(version);
            self.inodes.lock().move_tree(source, &request.to);
        });
        for (inode, mut writer_slot) in open_inodes.iter().zip(writer_slots) {
            if let Some(writer) = writer_slot.as_mut() {
                self.restore_lease(inode, writer).await;
            }
        }
        Ok(result?)
    }

    async fn commit_move(&self, request: &MoveRequest) -> Result<VersionInfo, DriveError> {
        retry_write(self.create_write_options(None), |options| self.drive.move_entry(request.clone(), options)).await
    }

    /// Refuses to let a process delete `current` or rename it away, if that process opened an older version.
    pub(super) fn check_removal(&self, caller: Caller, current: &VersionInfo) -> MountResult<()> {
        let stale_base = self.opened_versions.lock().find_own_stale_base(caller, current);
        let last_created = self.last_created_files.lock().get(&caller.process).and_then(|inode| inode.upgrade());
        let get_directory = |path: &DrivePath| path.split_last().map(|(directory, _)| directory.fold());
        let temporary_file = last_created.filter(|inode| {
            let state = inode.get_state();
            !state.is_detached && get_directory(&state.path) == get_directory(&current.path)
        });
        self.refuse_if_stale(current, stale_base, temporary_file.as_deref())
    }

    fn refuse_if_stale(
        &self,
        current: &VersionInfo,
        stale_base: Option<String>,
        temporary_file: Option<&Inode>,
    ) -> MountResult<()> {
        let Some(base_etag) = stale_base else { return Ok(()) };
        let error = DriveError::StaleVersion(Some(Box::new(current.clone())));
        if let Some(temporary_file) = temporary_file {
            self.keep_temporary_file(temporary_file, current, base_etag, &error)?;
        }
        Err(error.into())
    }

    /// Keeps the content that was meant to replace `original`, since the program will now delete its temporary file.
    fn keep_temporary_file(
        &self,
        temporary_file: &Inode,
        original: &VersionInfo,
        base_etag: String,
        error: &DriveError,
    ) -> MountResult<()> {
        let state = temporary_file.get_state();
        let Some(content) = state.saved.clone().filter(|saved| state.kept_etag.as_ref() != Some(&saved.etag)) else {
            return Ok(());
        };
        let reason = format!("{error} (written as {})", state.path);
        let edit = describe_edit(state, generate_idempotency_key(), reason);
        let edit = UnsavedEdit { path: original.path.clone(), base_etag: Some(base_etag), size: content.size, ..edit };
        let recent_draft = self.recent_drafts.remove_draft(temporary_file.number);
        self.keep_edit(&edit, &recent_draft.map_or_else(|| self.create_draft(content.size), Ok)?)?;
        temporary_file.state.lock().kept_etag = Some(content.etag.clone());
        Ok(())
    }
}
