//! The lease and the pending changes of a file that is open for writing, and their save.

use std::io;
use std::sync::Arc;

use fuser::Errno;
use meshdrive_client::{Lease, generate_idempotency_key, retry_write};
use meshdrive_drive::{
    Attributes, DEFAULT_LEASE_TTL, Drive, DriveError, DrivePath, DriveResult, VersionInfo, WriteOptions,
};
use tokio_util::task::AbortOnDropHandle;

use super::{Volume, get_current_time};
use crate::UnsavedEdit;
use crate::draft::Draft;
use crate::error::MountResult;
use crate::inodes::{Inode, InodeState, Metadata};
use crate::processes::Caller;

/// The drive stores a hole as zeros, so a larger `truncate` is refused at once instead of uploading for days.
const MAX_FILE_BYTES: u64 = 1 << 40;

/// Shared by all writable handles of an inode.
pub struct Writer {
    pub draft: Draft,
    pub handle_count: usize,
    /// With the task that renews it.
    lease: Option<(Lease, AbortOnDropHandle<DriveError>)>,
    /// The idempotency key of the changes since the last save, if there are any. Each change draws a new one.
    change_key: Option<String>,
    /// The last copy of this draft in the store of unsaved edits.
    kept_edit: Option<UnsavedEdit>,
}

impl Writer {
    pub fn new(draft: Draft) -> Self {
        Self { draft, handle_count: 0, lease: None, change_key: None, kept_edit: None }
    }

    pub fn get_lease_epoch(&self) -> Option<u64> {
        self.lease.as_ref().filter(|(_, renewal)| !renewal.is_finished()).map(|(lease, _)| lease.grant.lease_epoch)
    }

    pub fn mark_changed(&mut self) {
        self.change_key = Some(generate_idempotency_key());
    }

    pub fn has_changes(&self) -> bool {
        self.change_key.is_some()
    }

    /// Returns whether the store of unsaved edits has every change.
    pub fn is_kept(&self) -> bool {
        self.kept_edit.as_ref().is_some_and(|edit| Some(&edit.idempotency_key) == self.change_key.as_ref())
    }

    /// Returns whether the draft is the path's newest content. An idle writer whose lease has ended must not hide a
    /// colleague's save from other programs.
    pub fn is_active(&self) -> bool {
        self.get_lease_epoch().is_some() || self.has_changes() && !self.is_kept()
    }
}

/// Returns whether `version`, or the absence of a file, was the path's state when `lease` was acquired.
pub fn is_lease_on_version(lease: &Lease, version: Option<&VersionInfo>) -> bool {
    lease.grant.etag.as_ref() == version.map(|version| &version.etag)
}

fn convert_metadata(metadata: Metadata) -> Attributes {
    Attributes {
        modified_ns: Some(metadata.modified_ns),
        mode: Some(metadata.mode),
        symlink: Some(metadata.is_symlink),
    }
}

/// Describes the failed save of the inode with `state`.
pub fn describe_edit(state: InodeState, idempotency_key: String, reason: String) -> UnsavedEdit {
    UnsavedEdit {
        id: format!("{:08x}", rand::random::<u32>()),
        path: state.path,
        size: state.metadata.size,
        failed_ns: get_current_time(),
        reason,
        base_etag: state.saved.as_ref().map(|saved| saved.etag.clone()),
        attributes: convert_metadata(state.metadata),
        idempotency_key,
        missing_ranges: Vec::new(),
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

    pub(super) async fn acquire_lease(&self, path: &DrivePath) -> DriveResult<Lease> {
        Lease::acquire(&self.drive, path, DEFAULT_LEASE_TTL, self.timeout).await
    }

    pub(super) fn hold_lease(&self, writer: &mut Writer, lease: Option<Lease>) {
        writer.lease = lease.map(|lease| {
            let (drive, renewed_lease) = (self.drive.clone(), lease.clone());
            (lease, AbortOnDropHandle::new(tokio::spawn(async move { renewed_lease.renew_until_lost(&drive).await })))
        });
    }

    /// Acquires the lease again if it has ended. Without it, the base version still protects the next save.
    pub(super) async fn restore_lease(&self, inode: &Inode, writer: &mut Writer) {
        let InodeState { path, saved, is_detached, .. } = inode.get_state();
        if writer.get_lease_epoch().is_none() && !is_detached {
            let lease = self.acquire_lease(&path).await.ok();
            let is_outdated = lease.as_ref().is_some_and(|lease| !is_lease_on_version(lease, saved.as_deref()));
            self.hold_lease(writer, lease);
            if is_outdated {
                self.release_lease(writer).await;
            }
        }
    }

    pub(super) async fn release_lease(&self, writer: &mut Writer) {
        if let Some((Lease { path, grant, .. }, _)) = writer.lease.take()
            && let Err(error) = self.drive.release_lease(&path, grant.lease_epoch, self.timeout).await
        {
            tracing::debug!(?path, %error, "the lease is left to expire");
        }
    }

    /// Saves the pending changes. If that fails, they are on the local disk before the error is returned.
    pub(super) async fn save_or_keep(&self, caller: Caller, inode: &Inode, writer: &mut Writer) -> MountResult<()> {
        let state = inode.get_state();
        let Some(change_key) = writer.change_key.clone().filter(|_| !state.is_detached) else { return Ok(()) };
        let (superseded_edit, result) = match self.save_draft(&state, writer).await {
            Ok(version) => {
                writer.draft.mark_saved();
                writer.change_key = None;
                self.recent_drafts.insert_draft(inode.number, writer.draft.clone());
                self.advance_inode(inode, version.clone());
                self.opened_versions.lock().record_write(caller, &version);
                (writer.kept_edit.take(), Ok(()))
            }
            Err(error) if writer.is_kept() => (None, Err(error)),
            Err(error) => {
                let edit = describe_edit(state, change_key, error.to_string());
                self.keep_edit(&edit, &writer.draft)?;
                (writer.kept_edit.replace(edit), Err(error))
            }
        };
        // The user may have removed it already.
        let _ = superseded_edit.map(|edit| self.unsaved.remove_edit(&edit.id));
        Ok(result?)
    }

    async fn save_draft(&self, state: &InodeState, writer: &mut Writer) -> DriveResult<VersionInfo> {
        loop {
            let options = WriteOptions {
                lease_epoch: writer.lease.as_ref().map(|(lease, _)| lease.grant.lease_epoch),
                idempotency_key: writer.change_key.clone(),
                attributes: convert_metadata(state.metadata),
                ..self.create_write_options(state.saved.as_deref())
            };
            let result = retry_write(options, |options| {
                let (mode, body) = writer.draft.create_write();
                self.drive.write_file(&state.path, mode, body, options)
            });
            match result.await {
                // The lease expires while a laptop sleeps. The save is still valid if no one has taken over since.
                Err(DriveError::StaleLease(_)) if writer.lease.is_some() => writer.lease = None,
                result => return result,
            }
        }
    }

    pub(super) fn keep_edit(&self, edit: &UnsavedEdit, draft: &Draft) -> io::Result<()> {
        self.unsaved.add_edit(edit.clone(), draft)?;
        tracing::warn!("{:?} was not saved; `meshdrive unsaved` lists it as {}", edit.path.as_str(), edit.id);
        Ok(())
    }
}
