//! `truncate`, `chmod` and `utimes`.

use meshdrive_client::retry_write;
use meshdrive_drive::{Attributes, Drive, FileKind, WriteOptions};

use super::{Volume, Writer, get_current_time};
use crate::error::MountResult;
use crate::inodes::{Inode, InodeState, Metadata};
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
    pub async fn set_attributes(&self, thread_id: u32, inode: &Inode, changes: AttributeChanges) -> MountResult<()> {
        let mut writer_slot = inode.writer.write().await;
        let InodeState { path, saved, metadata, is_detached, .. } = inode.get_state();
        if changes.is_redundant(metadata) {
            Ok(())
        } else if let Some(writer) = writer_slot.as_mut() {
            self.change_through_writer(thread_id, inode, writer, changes).await
        } else if is_detached {
            Err(fuser::Errno::ESTALE.into())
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
            self.advance_inode(inode, retry_write(options, |options| self.drive.set_attributes(&path, options)).await?);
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
            self.check_opened_version(caller, inode)?;
            self.edit_content(inode, writer, size, |draft| draft.set_size(size))?;
        }
        changes.apply_mode_and_time(inode);
        writer.mark_changed();
        if writer.get_lease_epoch().is_some() { Ok(()) } else { self.save_or_keep(caller, inode, writer).await }
    }
}
