//! The mode and the time of a temporary file, which its rename saves.
//!
//! `rsync` closes a hidden file, sets both, and renames it. Each of those calls would be a commit of a version that
//! nobody reads. As on a local disk, they are durable only after an `fsync`.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::interface::DriveResult;

use super::{AttributeChanges, Volume};
use crate::inodes::Inode;

/// Without a rename or an `fsync`, the attributes are saved after this time.
const MAX_DELAY: Duration = Duration::from_millis(100);

impl Volume {
    /// Returns whether the thread may change the attributes of `inode`, which is closed, without saving them.
    pub(super) async fn defer_attributes(&self, thread_id: u32, inode: &Arc<Inode>) -> bool {
        if !inode.state.lock().is_temporary {
            return false;
        }
        let process = self.processes.identify_caller(thread_id).await.process;
        let is_creator =
            self.recent_calls.find_last_created_file(process).is_some_and(|last| Arc::ptr_eq(&last, inode));
        if is_creator && !std::mem::replace(&mut inode.state.lock().has_deferred_attributes, true) {
            // The kernel may forget the inode meanwhile.
            let inode = self.inodes.lock().add_reference(Arc::clone(inode));
            self.deferred_saves.spawn(self.get_shared().save_attributes_later(inode));
        }
        is_creator
    }

    async fn save_attributes_later(self: Arc<Self>, inode: Arc<Inode>) {
        tokio::time::sleep(MAX_DELAY).await;
        let _rename_guard = self.rename_lock.read().await;
        if let Err(error) = self.save_deferred_attributes(&inode).await {
            tracing::warn!("the mode and the time of {:?} were not saved: {error}", inode.get_path().as_str());
        }
        self.inodes.lock().remove_references(inode.number, 1);
    }

    /// After a failure, the next lookup gets the drive's attributes.
    pub(super) async fn save_deferred_attributes(&self, inode: &Inode) -> DriveResult<()> {
        if !inode.state.lock().has_deferred_attributes {
            return Ok(());
        }
        let mut writer_slot = inode.writer.write().await;
        let changes = AttributeChanges::default().add_deferred_changes(inode);
        inode.state.lock().has_deferred_attributes = false;
        if changes == AttributeChanges::default() || inode.state.lock().is_detached {
            return Ok(());
        }
        // A program has opened the file again, and its `close` saves them.
        if let Some(writer) = writer_slot.as_mut().filter(|writer| !writer.is_idle()) {
            if !writer.has_changes() {
                writer.mark_changed();
            }
            return Ok(());
        }
        self.save_file_attributes(inode, changes).await.inspect_err(|_| self.inodes.lock().unlink_path(inode))
    }
}
