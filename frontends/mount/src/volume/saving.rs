//! The pending changes of a file that is open for writing, and their save.

use std::io;
use std::sync::Arc;

use fuser::Errno;
use meshdrive_client::{generate_idempotency_key, retry_write};
use meshdrive_core::entry::QUOTA_BLOCK_BYTES;
use meshdrive_core::interface::{Attributes, DriveError, DriveResult, VersionInfo, WriteOptions};

use super::creating::LEASE_POLL_INTERVAL;
use super::{Volume, get_current_time};
use crate::UnsavedEdit;
use crate::draft::Draft;
use crate::error::MountResult;
use crate::failed_saves::FailedSaves;
use crate::inodes::{Inode, InodeState, Metadata, Writer};
use crate::processes::Caller;

/// The drive stores a hole as zeros, so a larger `truncate` is refused at once instead of uploading for days.
pub(super) const MAX_FILE_BYTES: u64 = 1 << 40;

/// The content of a save: `draft` over `saved`, or either alone.
#[derive(Clone)]
pub(super) struct NewContent {
    pub draft: Option<Draft>,
    pub saved: Option<Arc<VersionInfo>>,
}

pub(super) fn convert_metadata(metadata: Metadata) -> Attributes {
    Attributes {
        modified_ns: Some(metadata.modified_ns),
        mode: Some(metadata.mode),
        symlink: Some(metadata.is_symlink),
        ..Attributes::default()
    }
}

/// Returns the attributes with which the pending changes of the inode with `state` are saved.
pub(super) fn convert_state(state: &InodeState) -> Attributes {
    Attributes { extended_attributes: state.changed_extended_attributes.clone(), ..convert_metadata(state.metadata) }
}

/// Describes the failed save of the inode with `state`.
pub fn describe_edit(state: InodeState, idempotency_key: String, reason: String) -> UnsavedEdit {
    UnsavedEdit {
        id: format!("{:08x}", rand::random::<u32>()),
        attributes: convert_state(&state),
        path: state.path,
        size: state.metadata.size,
        failed_ns: get_current_time(),
        reason,
        base_etag: state.saved.as_ref().map(|saved| saved.etag),
        idempotency_key,
        missing_ranges: Vec::new(),
        file_id: state.saved.as_ref().map(|saved| saved.file_id),
        unit: None,
        failed_saves: FailedSaves::default(),
        is_interrupted: false,
        is_unreported: false,
        checksum: None,
        evidence: None,
        source: state.saved.map(Arc::unwrap_or_clone),
    }
}

impl Volume {
    pub(super) fn create_draft(&self, saved_size: u64) -> io::Result<Draft> {
        Ok(Draft::new(tempfile::tempfile_in(self.unsaved.get_directory())?, saved_size))
    }

    /// Applies `edit`, which changes bytes below `end_offset`, and updates the size and times of `inode`.
    pub(super) fn edit_content(
        &self,
        inode: &Inode,
        writer: &mut Writer,
        end_offset: u64,
        edit: impl FnOnce(&mut Draft) -> io::Result<()>,
    ) -> MountResult<()> {
        if end_offset > MAX_FILE_BYTES {
            return Err(Errno::EFBIG.into());
        }
        self.recent_drafts.remove_draft(inode.number);
        edit(&mut writer.draft)?;
        writer.mark_changed();
        let (size, now) = (writer.draft.get_size(), get_current_time());
        let metadata = &mut inode.state.lock().metadata;
        *metadata = Metadata { size, modified_ns: now, changed_ns: now, ..*metadata };
        Ok(())
    }

    /// Saves the pending changes. If that fails, they are on the local disk before the error is returned.
    pub(super) async fn save_or_keep(&self, caller: Caller, inode: &Inode, writer: &mut Writer) -> MountResult<()> {
        let Err(error) = self.save_changes(caller, inode, writer).await else { return Ok(()) };
        self.keep_changes(inode, writer, error)
    }

    /// Describes the pending changes, whose save has `idempotency_key`.
    fn describe_changes(&self, inode: &Inode, writer: &Writer, idempotency_key: String, reason: String) -> UnsavedEdit {
        let mut edit = describe_edit(inode.get_state(), idempotency_key, reason);
        edit.file_id = writer.get_file_id(edit.source.as_ref());
        match (writer.replacing_caller, writer.updating_caller, edit.source.clone()) {
            (Some(caller), _, Some(current)) => self.history.attach_replacement_bases(&mut edit, caller, &current),
            (None, Some(caller), Some(current)) => self.history.attach_update_bases(&mut edit, caller, &current),
            _ => {}
        }
        if let Some(origin) = writer.draft.get_origin() {
            edit.file_id = edit.file_id.or(inode.state.lock().reserved_file_id);
            edit.source = Some(VersionInfo::clone(origin));
        }
        edit
    }

    /// Makes the pending changes durable on the local disk, and leaves their save to a later call. A shell ignores the
    /// result of its own `close`, so this call fails if that save would fail now. `is_result_returned` is false during an exit.
    pub(super) async fn defer_save(
        &self,
        caller: Caller,
        inode: &Inode,
        writer: &mut Writer,
        is_result_returned: bool,
    ) -> MountResult<()> {
        if !writer.has_changes() || inode.state.lock().is_detached {
            return Ok(());
        }
        let check_result = self.check_deferred_save(inode, writer).await;
        let reason = "the mount stopped before the last process had closed the file".to_owned();
        let mut edit = self.describe_changes(inode, writer, generate_idempotency_key(), reason);
        edit.is_interrupted = inode.get_saved_version().is_some_and(|saved| writer.draft.is_overwriting(saved.size));
        if self.unsaved.update_provisional_edit(&mut writer.provisional_edit, edit, &mut writer.draft).is_err() {
            return self.save_or_keep(caller, inode, writer).await;
        }
        if is_result_returned {
            writer.failed_close = writer.change_key.clone().zip(check_result.clone().err());
        }
        Ok(check_result?)
    }

    /// Fails if the lease is lost, the drive is unreachable, it or the volume is full, or the peer does not become ready within the timeout.
    async fn check_deferred_save(&self, inode: &Inode, writer: &mut Writer) -> DriveResult<()> {
        let path = inode.get_path();
        let check_lease = async {
            self.require_lease(inode, writer).await?;
            self.peer_view.run_online(&path, self.drive.get_lease_holder(&inode.get_path(), self.timeout)).await
        };
        match check_lease.await {
            // A directory above the file was moved.
            Ok(_) | Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) => {}
            Err(error) => return Err(error),
        }
        let saved_size = inode.get_saved_version().map_or(0, |saved| saved.size);
        let growth_bytes = writer.draft.get_size().saturating_sub(saved_size.next_multiple_of(QUOTA_BLOCK_BYTES));
        if self.peer_view.was_in_available_home(&path) {
            let peer_view = Arc::clone(&self.peer_view);
            tokio::spawn(async move { peer_view.update_health().await });
            return self.peer_view.check_quota(&path, growth_bytes).await;
        }
        let wait_until_ready = async {
            loop {
                if let Ok(health) = self.peer_view.update_health().await {
                    match health.problems.iter().find(|problem| problem.code == "no_space") {
                        Some(problem) => return Err(DriveError::NoSpace(problem.detail.clone())),
                        None if health.is_ready_at(&path) => return Ok(()),
                        None => {}
                    }
                }
                tokio::time::sleep(LEASE_POLL_INTERVAL).await;
            }
        };
        let (readiness, space) =
            tokio::join!(tokio::time::timeout(self.timeout, wait_until_ready), self.drive.get_space());
        readiness.map_err(|_| DriveError::Unavailable(format!("the peer was not ready for {:?}", self.timeout)))??;
        let size = writer.draft.get_size();
        match space {
            Ok(space) if space.available_bytes < size => Err(DriveError::NoSpace(format!(
                "{size} bytes exceed the drive's {} free bytes",
                space.available_bytes
            ))),
            _ => self.peer_view.check_quota(&path, growth_bytes).await,
        }
    }

    /// Stores the pending changes as an unsaved edit, and returns `error`, which has prevented their save.
    fn keep_changes(&self, inode: &Inode, writer: &mut Writer, error: DriveError) -> MountResult<()> {
        let is_unreported =
            writer.is_result_ignored && !writer.is_interrupted() && writer.find_failed_close().is_none();
        // A client of a gateway that closes the file after a failed rename has not rolled its change back.
        let needs_retry =
            self.is_gateway() && is_unreported && writer.kept_edit.as_ref().is_some_and(|edit| !edit.is_unreported);
        if let Some(change_key) = writer.change_key.clone().filter(|_| !writer.is_kept() || needs_retry) {
            let modified_ns = inode.state.lock().metadata.modified_ns;
            let mut edit = self.describe_changes(inode, writer, change_key, error.to_string());
            writer.failed_saves.record_attempt(&self.lease_records.own_peer, edit.size, modified_ns);
            (edit.failed_saves, edit.is_interrupted) = (writer.failed_saves.clone(), writer.is_interrupted());
            edit.is_unreported = is_unreported;
            match self.keep_edit(&edit, &writer.draft) {
                Err(error) if writer.is_closing && is_disk_full(&error) => {
                    self.unsaved.move_edit(edit.clone(), &mut writer.draft).inspect_err(|_| {
                        writer.discard_changes();
                        self.inodes.lock().detach_inode(inode);
                    })?;
                    log_kept_edit(&edit);
                }
                result => result?,
            }
            if edit.is_unreported {
                self.retry_request.notify_one();
            }
            self.replace_kept_edit(writer, Some(edit));
        }
        Err(error.into())
    }

    /// As [`Self::save_or_keep`], and ends the lease. A successful save does that in its own commit.
    pub(super) async fn save_and_release(&self, caller: Caller, inode: &Inode, writer: &mut Writer) -> MountResult<()> {
        // A failed save of the same changes may have been applied, and then has left the lease in place.
        writer.is_closing = !writer.is_kept();
        let result = self.save_or_keep(caller, inode, writer).await;
        writer.is_closing = false;
        // No `open` may find a draft that was refused.
        if result.is_err() {
            self.inodes.lock().unlink_path(inode);
        }
        self.release_lease(writer).await;
        result
    }

    /// Removes the copies of the draft of `writer`, which `edit` or a save supersedes.
    pub(super) fn replace_kept_edit(&self, writer: &mut Writer, edit: Option<UnsavedEdit>) {
        // The user may have removed it already.
        let _ = std::mem::replace(&mut writer.kept_edit, edit).map(|edit| self.unsaved.remove_edit(&edit.id));
        self.remove_provisional_edit(writer);
    }

    pub(super) fn remove_provisional_edit(&self, writer: &mut Writer) {
        let _ = writer.provisional_edit.take().map(|edit| self.unsaved.remove_edit(edit.get_id()));
    }

    /// Saves the pending changes, if there are any.
    pub(super) async fn save_changes(&self, caller: Caller, inode: &Inode, writer: &mut Writer) -> DriveResult<()> {
        let mut state = inode.get_state();
        if !writer.has_changes() || state.is_detached {
            return Ok(());
        }
        if writer.is_interrupted() {
            return Err(DriveError::Unavailable("a signal ended the program while it overwrote the file".to_owned()));
        }
        if let Some(error) = writer.find_failed_close() {
            return Err(error.clone());
        }
        let version = loop {
            match self.save_draft(&state, writer).await {
                Ok(version) => break version,
                Err(error) => {
                    let result = match self.rebase_on_failed_save(caller, inode, writer, &error).await {
                        true => Ok(()),
                        false => self.prepare_retry(error, &mut state.path, state.saved.as_deref(), writer).await,
                    };
                    self.update_path(inode, state.path.clone());
                    match result {
                        Err(error) if writer.has_only_layer_handles() => {
                            break self.save_refused_layer(error, &state, writer).await?;
                        }
                        result => result?,
                    }
                    // The peer ties a key to the directory in which it first met it.
                    writer.mark_changed();
                    state = inode.get_state();
                }
            }
        };
        if writer.is_closing {
            writer.remove_ended_lease();
        }
        self.record_saved_draft(caller, inode, state.saved.as_deref(), version, writer);
        Ok(())
    }

    /// Makes the newest version the base of the draft, and returns true, if a failed save of that draft has created it
    /// and so has caused `error`.
    async fn rebase_on_failed_save(
        &self,
        caller: Caller,
        inode: &Inode,
        writer: &mut Writer,
        error: &DriveError,
    ) -> bool {
        use DriveError::{PreconditionRequired, StaleLease, StaleVersion};
        if writer.failed_saves.is_empty() || !matches!(error, PreconditionRequired(_) | StaleLease(_) | StaleVersion(_))
        {
            return false;
        }
        let InodeState { path, saved, .. } = inode.get_state();
        let Ok(newest) = self.read_latest_info(&path).await else { return false };
        let is_own_version = writer.failed_saves.has_created(&newest)
            && writer.get_file_id(saved.as_deref()).is_none_or(|file_id| file_id == newest.file_id)
            && saved.as_ref().is_none_or(|saved| saved.version < newest.version);
        if is_own_version {
            // The write of `unsaved retry` supersedes an expired lease. The new base alone then protects the next save.
            writer.lease.take_if(|(lease, _)| lease.grant.lease_epoch != newest.lease_epoch);
            self.advance_base(inode, newest.clone());
            let replacing_caller = writer.replacing_caller;
            self.record_save(replacing_caller.unwrap_or(caller), saved.as_deref(), &newest, replacing_caller.is_some());
            // A lookup may have given that version an inode of its own.
            let mut inodes = self.inodes.lock();
            if inodes.find_inode(&path).is_none_or(|linked| !linked.is_being_changed())
                && let Ok(inode) = inodes.get_inode(inode.number)
            {
                inodes.move_inode(&inode, path);
            }
        }
        is_own_version
    }

    /// Records that the draft of `writer` was saved in place of `replaced`, as `version`.
    pub(super) fn record_saved_draft(
        &self,
        caller: Caller,
        inode: &Inode,
        replaced: Option<&VersionInfo>,
        version: VersionInfo,
        writer: &mut Writer,
    ) {
        writer.draft.mark_saved();
        (writer.change_key, writer.updating_caller, writer.failed_saves) = Default::default();
        self.recent_drafts.insert_draft(inode.number, writer.draft.clone());
        self.advance_inode(inode, version.clone());
        let replacing_caller = writer.replacing_caller.take();
        self.record_save(replacing_caller.unwrap_or(caller), replaced, &version, replacing_caller.is_some());
        self.replace_kept_edit(writer, None);
    }

    async fn save_draft(&self, state: &InodeState, writer: &Writer) -> DriveResult<VersionInfo> {
        let content = NewContent { draft: Some(writer.draft.clone()), saved: state.saved.clone() };
        let plan = self.plan_draft_save(state, writer, &content).await?;
        let options = WriteOptions {
            lease_epoch: writer.get_last_lease_epoch(),
            releases_lease: writer.is_closing && writer.lease.is_some(),
            idempotency_key: writer.change_key.clone(),
            attributes: convert_state(state),
            ..self.create_write_options(state.saved.as_deref())
        };
        let origin = writer.draft.get_unchanged_origin().filter(|origin| origin.size == writer.draft.get_size());
        let (plan, content) = (&plan, &content);
        let save = retry_write(options, |options| async move {
            if !plan.copies.is_empty() {
                let body = self.create_whole_body(content.clone());
                return plan.write_file(&*self.drive, &state.path, body, options).await;
            }
            let options = plan.add_base(options);
            if let Some(origin) = origin {
                match self.save_by_reference(state, origin, options.clone()).await {
                    // The history of `origin` is undone or unreachable, but this peer may still have its content.
                    Err(DriveError::NotFound { .. } | DriveError::Unavailable(_) | DriveError::CatchingUp(_)) => {}
                    result => return result,
                }
            }
            let (mode, body) = self.create_write(&writer.draft, state.saved.clone());
            self.drive.write_file(&state.path, mode, body, options).await
        });
        save.await
    }

    /// Saves exactly the version `origin` as the file of the inode with `state`.
    async fn save_by_reference(
        &self,
        state: &InodeState,
        origin: &VersionInfo,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        // Without the directory's ID, a copy restores the deleted directories of its path.
        let parent_id = state.reserved_file_id.map(|file_id| file_id.get_directory()).filter(|_| state.saved.is_none());
        let options = WriteOptions { parent_id, source_etag: Some(origin.etag), ..options };
        self.drive.copy_version(&state.path, origin.file_id.0, origin.version, options).await
    }

    pub(super) fn keep_edit(&self, edit: &UnsavedEdit, draft: &Draft) -> io::Result<()> {
        self.unsaved.add_edit(edit.clone(), draft)?;
        log_kept_edit(edit);
        Ok(())
    }
}

fn log_kept_edit(edit: &UnsavedEdit) {
    tracing::warn!("{:?} was not saved; `meshdrive unsaved` lists it as {}", edit.path.as_str(), edit.id);
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
