//! `truncate`, `chmod`, `utimes` and `setxattr`.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use fuser::Errno;
use meshdrive_client::retry_write;
use meshdrive_core::entry::ExtendedAttributes;
use meshdrive_core::interface::{
    Attributes, Consistency, DriveError, DriveResult, FileKind, VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use rustix::fs::Mode;

use super::saving::{MAX_FILE_BYTES, convert_metadata};
use super::{ContentChange, OpenFile, Volume, get_current_time};
use crate::error::MountResult;
use crate::inodes::{Inode, InodeState, Metadata, Writer};
use crate::processes::Caller;

/// The attributes that the drive stores. Owners and access times are not among them.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct AttributeChanges {
    pub size: Option<u64>,
    pub mode: Option<u32>,
    pub modified_ns: Option<i64>,
    /// Present only if they differ from those of the inode.
    pub extended_attributes: Option<ExtendedAttributes>,
}

impl AttributeChanges {
    fn is_redundant(&self, metadata: Metadata) -> bool {
        self.extended_attributes.is_none()
            && self.size.is_none_or(|size| size == metadata.size)
            && self.mode.is_none_or(|mode| mode == metadata.mode)
            && self.modified_ns.is_none_or(|modified_ns| modified_ns == metadata.modified_ns)
    }

    /// Adds the mode and the time of `inode`, if they are deferred and these changes do not replace them.
    pub(super) fn add_deferred_changes(self, inode: &Inode) -> Self {
        let InodeState { saved, metadata, has_deferred_attributes, .. } = inode.get_state();
        let Some(saved) = saved.filter(|_| has_deferred_attributes) else { return self };
        Self {
            mode: self.mode.or(Some(metadata.mode).filter(|mode| *mode != saved.mode)),
            modified_ns: self.modified_ns.or(Some(metadata.modified_ns).filter(|time| *time != saved.modified_ns)),
            ..self
        }
    }

    fn apply_except_size(&self, inode: &Inode) {
        let InodeState { metadata, changed_extended_attributes, .. } = &mut *inode.state.lock();
        *changed_extended_attributes = self.extended_attributes.clone().or(changed_extended_attributes.take());
        metadata.mode = self.mode.unwrap_or(metadata.mode);
        metadata.modified_ns = self.modified_ns.unwrap_or(metadata.modified_ns);
        metadata.changed_ns = get_current_time();
    }
}

impl Volume {
    /// Clears the set-user-ID bit, and the set-group-ID bit of a file that its group may execute.
    pub async fn clear_set_id_bits(&self, thread_id: u32, inode: &Arc<Inode>) -> MountResult<()> {
        let Metadata { kind, mode, .. } = inode.state.lock().metadata;
        let set_id_bits = if mode & Mode::XGRP.bits() == 0 { Mode::SUID } else { Mode::SUID | Mode::SGID }.bits();
        if kind == FileKind::Directory || mode & set_id_bits == 0 {
            return Ok(());
        }
        let changes = AttributeChanges { mode: Some(mode & !set_id_bits), ..AttributeChanges::default() };
        self.set_attributes(thread_id, inode, None, changes).await?;
        // The kernel has cached the old mode. A negative offset leaves its pages alone.
        Ok(self.notifier.get().ok_or(Errno::EIO)?.inval_inode(inode.number, -1, 0)?)
    }

    /// `file` is the handle of an `ftruncate`.
    pub async fn set_attributes(
        &self,
        thread_id: u32,
        inode: &Arc<Inode>,
        file: Option<&OpenFile>,
        mut changes: AttributeChanges,
    ) -> MountResult<()> {
        if let Some(size) = changes.size.take_if(|_| inode.is_database_file()) {
            return self.change_database_file(inode, file, ContentChange::Resize { size }).await;
        }
        self.check_edit(inode).await?;
        let mut writer_slot = inode.writer.write().await;
        let InodeState { path, metadata, is_detached, has_deferred_attributes, .. } = inode.get_state();
        // The release of a handle can arrive after the next call of its process.
        let is_closed =
            !is_detached && !inode.is_database_file() && writer_slot.as_ref().is_none_or(|writer| writer.is_idle());
        let is_root = path.is_root() || inode.get_id_for_entries().is_volume_root();
        let is_local = writer_slot.is_some() || is_detached || has_deferred_attributes || is_root;
        if changes.is_redundant(metadata) && (is_local || self.is_redundant_on_peer(&path, &changes).await?) {
            Ok(())
        } else if inode.is_sidecar() || is_root || is_detached && inode.is_directory() {
            // The root of the drive or of a volume cannot change, but `tar` and `rsync` set the attributes of their destination.
            changes.apply_except_size(inode);
            Ok(())
        } else if changes.size.is_none()
            && changes.extended_attributes.is_none()
            && is_closed
            && self.defer_attributes(thread_id, inode).await
        {
            changes.apply_except_size(inode);
            Ok(())
        } else if let Some(writer) = writer_slot.as_mut() {
            self.change_through_writer(thread_id, inode, file, writer, changes).await
        } else if is_detached {
            Err(Errno::ESTALE.into())
        } else if changes.size.is_some() {
            let mut writer = Writer::new(self.create_draft(metadata.size)?);
            self.save_with_draft(self.processes.identify_caller(thread_id).await, inode, &mut writer, changes).await
        } else if inode.is_directory() {
            self.save_directory_attributes(inode, changes).await
        } else {
            changes = changes.add_deferred_changes(inode);
            Ok(self.save_file_attributes(inode, changes).await?)
        }
    }

    /// Saves the mode and the time of a file that has no writer. The caller holds the lock of that writer.
    pub(super) async fn save_file_attributes(&self, inode: &Inode, changes: AttributeChanges) -> DriveResult<()> {
        let InodeState { mut path, saved, .. } = inode.get_state();
        loop {
            match self.save_attributes(&path, saved.as_deref(), None, &changes).await {
                Err(DriveError::NotFound { .. } | DriveError::StaleVersion(_))
                    if self.follow_move(&mut path, saved.as_ref().map(|saved| saved.file_id)).await =>
                {
                    self.update_path(inode, path.clone());
                }
                result => return result.map(|version| self.advance_inode(inode, version)),
            }
        }
    }

    /// The etag ties the first attempt to the directory. After a colleague's change of it, a quorum confirms its path.
    async fn save_directory_attributes(&self, inode: &Arc<Inode>, changes: AttributeChanges) -> MountResult<()> {
        let InodeState { path, saved, .. } = inode.get_state();
        match self.save_attributes(&path, saved.as_deref(), None, &changes).await {
            Err(DriveError::NotFound { .. } | DriveError::PathConflict(_) | DriveError::StaleVersion(_)) => {
                self.update_directory_path(inode, Consistency::Latest).await?;
                self.save_attributes(&inode.get_path(), None, None, &changes).await
            }
            result => result,
        }
        .map(|version| self.advance_inode(inode, version))
        .map_err(Into::into)
    }

    /// The attributes of an inode can be older than a colleague's change.
    async fn is_redundant_on_peer(&self, path: &DrivePath, changes: &AttributeChanges) -> DriveResult<bool> {
        if *changes == AttributeChanges::default() {
            return Ok(true);
        }
        Ok(self.peer_view.find_info(path).await?.is_some_and(|newest| changes.is_redundant(Metadata::from(&newest))))
    }

    /// Saves a version with the content of `base`.
    async fn save_attributes(
        &self,
        path: &DrivePath,
        base: Option<&VersionInfo>,
        lease_epoch: Option<u64>,
        changes: &AttributeChanges,
    ) -> DriveResult<VersionInfo> {
        let AttributeChanges { mode, modified_ns, extended_attributes, .. } = changes.clone();
        let attributes = Attributes { modified_ns, mode, extended_attributes, ..Attributes::default() };
        let options = WriteOptions { attributes, lease_epoch, ..self.create_write_options(base) };
        let change = |options: WriteOptions| match base.filter(|base| base.kind == FileKind::File && base.size > 0) {
            // An edit of no bytes gets its receipts beside the votes, and so takes one round trip less.
            Some(base) => {
                let (mode, modified_ns) =
                    (changes.mode.unwrap_or(base.mode), changes.modified_ns.unwrap_or(base.modified_ns));
                let attributes = Attributes {
                    extended_attributes: changes.extended_attributes.clone(),
                    ..convert_metadata(Metadata { mode, modified_ns, ..Metadata::from(base) })
                };
                let edit = WriteMode::Edit { ranges: Vec::new(), size: base.size };
                self.drive.write_file(path, edit, Bytes::new().into(), WriteOptions { attributes, ..options })
            }
            None => self.drive.set_attributes(path, options),
        };
        retry_write(options, change).await
    }

    /// The change is saved with the caller's `close`, or at once if no lease shows that such a `close` is still to come.
    async fn change_through_writer(
        &self,
        thread_id: u32,
        inode: &Inode,
        file: Option<&OpenFile>,
        writer: &mut Writer,
        changes: AttributeChanges,
    ) -> MountResult<()> {
        if let Some(database) = inode.get_database() {
            changes.apply_except_size(inode);
            return self.save_database_attributes(&database, writer).await;
        }
        let caller = self.processes.identify_caller(thread_id).await;
        let (InodeState { path, saved, is_detached, .. }, lease_epoch) = (inode.get_state(), writer.get_lease_epoch());
        let is_opened_by_caller = |other: &Arc<OpenFile>| {
            other.is_writer && (other.inode.number, other.opener.process) == (inode.number, caller.process)
        };
        let has_later_close =
            file.is_some() || saved.is_none() || self.open_files.lock().values().any(is_opened_by_caller);
        if is_detached || inode.is_edited_part() || lease_epoch.is_some() && has_later_close {
            if let Some(size) = changes.size {
                self.check_resize(caller, inode, writer).await?;
                self.edit_content(inode, writer, size, |draft| draft.set_size(size))?;
                file.inspect(|file| file.has_overwritten.store(true, Ordering::Relaxed));
            }
            changes.apply_except_size(inode);
            writer.mark_changed();
        } else if changes.size.is_none() && lease_epoch.is_some() && writer.has_changes() {
            // The pending changes belong to another program, which has not completed them.
            self.advance_base(inode, self.save_attributes(&path, saved.as_deref(), lease_epoch, &changes).await?);
            changes.apply_except_size(inode);
        } else {
            self.save_with_draft(caller, inode, writer, changes).await?;
        }
        Ok(())
    }

    async fn check_resize(&self, caller: Caller, inode: &Inode, writer: &mut Writer) -> MountResult<()> {
        if self.has_read_under_lease(caller, inode) {
            writer.updating_caller = Some(caller);
            Ok(())
        } else {
            self.begin_replacement(caller, inode, writer).await
        }
    }

    /// Saves `changes` together with the pending changes of `writer`. A failure leaves both the draft and the inode as
    /// they were, because the kernel keeps the old size.
    async fn save_with_draft(
        &self,
        caller: Caller,
        inode: &Inode,
        writer: &mut Writer,
        mut changes: AttributeChanges,
    ) -> MountResult<()> {
        let InodeState { metadata: old_metadata, changed_extended_attributes, .. } = inode.get_state();
        let old_changes = (writer.draft.clone(), writer.change_key.clone(), writer.replacing_caller);
        if let Some(size) = changes.size {
            if size > MAX_FILE_BYTES {
                return Err(Errno::EFBIG.into());
            }
            self.check_resize(caller, inode, writer).await?;
            writer.draft = writer.draft.clone_with_size(size);
            changes.modified_ns.get_or_insert_with(get_current_time);
        }
        changes.apply_except_size(inode);
        writer.mark_changed();
        if let Err(error) = self.save_changes(caller, inode, writer).await {
            (writer.draft, writer.change_key, writer.replacing_caller) = old_changes;
            let mut state = inode.state.lock();
            (state.metadata, state.changed_extended_attributes) = (old_metadata, changed_extended_attributes);
            return Err(error.into());
        }
        Ok(changes.size.map_or(Ok(()), |size| writer.draft.set_size(size))?)
    }
}
