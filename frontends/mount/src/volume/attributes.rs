//! `truncate`, `chmod` and `utimes`.

use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use meshdrive_client::retry_write;
use meshdrive_core::interface::{Attributes, Drive, FileKind, WriteMode, WriteOptions};
use rustix::fs::Mode;

use super::saving::convert_metadata;
use super::{ContentChange, OpenFile, Volume, get_current_time};
use crate::error::MountResult;
use crate::inodes::{Inode, InodeState, Metadata, Writer};
use crate::processes::identify_caller;

/// The attributes that the drive stores. Owners and access times are not among them.
#[derive(Clone, Copy)]
pub struct AttributeChanges {
    pub size: Option<u64>,
    pub mode: Option<u32>,
    pub modified_ns: Option<i64>,
}

impl AttributeChanges {
    fn is_redundant(self, metadata: Metadata) -> bool {
        self.size.is_none_or(|size| size == metadata.size)
            && self.mode.is_none_or(|mode| mode == metadata.mode)
            && self.modified_ns.is_none_or(|modified_ns| modified_ns == metadata.modified_ns)
    }

    fn apply_mode_and_time(self, inode: &Inode) {
        let metadata = &mut inode.state.lock().metadata;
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
        let changes = AttributeChanges { size: None, mode: Some(mode & !set_id_bits), modified_ns: None };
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
        let InodeState { path, saved, metadata, is_detached, .. } = inode.get_state();
        if changes.is_redundant(metadata) {
            Ok(())
        } else if inode.is_sidecar() {
            changes.apply_mode_and_time(inode);
            Ok(())
        } else if let Some(writer) = writer_slot.as_mut() {
            self.change_through_writer(thread_id, inode, writer, changes).await
        } else if is_detached {
            Err(Errno::ESTALE.into())
        } else if changes.size.is_some() {
            let mut writer = Writer::new(self.create_draft(metadata.size)?);
            let result = self.change_through_writer(thread_id, inode, &mut writer, changes).await;
            result.inspect_err(|_| inode.state.lock().metadata = metadata)
        } else if path.is_root() {
            // The drive has no record for its root, but `tar` and `rsync` set the attributes of their destination.
            changes.apply_mode_and_time(inode);
            Ok(())
        } else {
            let base = saved.as_deref().filter(|saved| saved.kind == FileKind::File);
            let attributes = Attributes { modified_ns: changes.modified_ns, mode: changes.mode, symlink: None };
            let options = WriteOptions { attributes, ..self.create_write_options(base) };
            let change = |options: WriteOptions| match base.filter(|base| base.size > 0) {
                // An edit of no bytes gets its receipts beside the votes, and so takes one round trip less.
                Some(base) => {
                    let Metadata { mode, modified_ns, .. } = metadata;
                    let (mode, modified_ns) =
                        (changes.mode.unwrap_or(mode), changes.modified_ns.unwrap_or(modified_ns));
                    let attributes = convert_metadata(Metadata { mode, modified_ns, ..metadata });
                    let edit = WriteMode::Edit { ranges: Vec::new(), size: base.size };
                    self.drive.write_file(&path, edit, Bytes::new().into(), WriteOptions { attributes, ..options })
                }
                None => self.drive.set_attributes(&path, options),
            };
            self.advance_inode(inode, retry_write(options, change).await?);
            Ok(())
        }
    }

    /// The change is saved with the file's `close`, or at once if no lease shows that a `close` is still to come.
    async fn change_through_writer(
        &self,
        thread_id: u32,
        inode: &Inode,
        writer: &mut Writer,
        changes: AttributeChanges,
    ) -> MountResult<()> {
        let caller = identify_caller(thread_id).await;
        if let Some(size) = changes.size {
            if !self.has_read_under_lease(caller, inode) {
                self.begin_replacement(caller, inode, writer).await?;
            }
            self.edit_content(inode, writer, size, |draft| draft.set_size(size))?;
        }
        changes.apply_mode_and_time(inode);
        if let Some(database) = inode.get_database() {
            return self.save_database_attributes(&database, writer).await;
        }
        writer.mark_changed();
        if writer.get_lease_epoch().is_some() || inode.is_edited_part() {
            Ok(())
        } else {
            self.save_or_keep(caller, inode, writer).await
        }
    }
}
