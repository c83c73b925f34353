//! `close` and `fsync`: which of them save a file, and which end its lease.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle, LockOwner};
use rustix::fs::OFlags;
use rustix::process::Signal;

use super::{OpenFile, Volume};
use crate::error::MountResult;
use crate::inodes::Writer;
use crate::processes::ChildRole;
use crate::processes::descriptors::DescriptorTarget;

impl OpenFile {
    fn has_opener_written(&self) -> bool {
        self.writing_processes.lock().contains(&self.opener.process.process_id)
    }

    /// Returns false for a handle that only appends. Each prefix of a log is a valid version.
    fn is_replacing(&self) -> bool {
        self.may_have_overwritten() || !self.flags.contains(OFlags::APPEND)
    }

    /// Returns whether this handle may have overwritten or removed saved bytes.
    pub(super) fn may_have_overwritten(&self) -> bool {
        self.has_overwritten.load(Ordering::Relaxed)
    }
}

impl Volume {
    /// Records that the thread changes the file through `file`.
    pub async fn record_writing_thread(&self, file: &OpenFile, thread_id: u32) {
        file.has_been_written.store(true, Ordering::Relaxed);
        if file.last_writing_thread.load(Ordering::Relaxed) != thread_id
            && let Some(process_id) = self.processes.find_process_id(thread_id).await
        {
            file.writing_processes.lock().insert(process_id);
            file.last_writing_thread.store(thread_id, Ordering::Relaxed);
        }
    }

    /// Handles the `close` of one descriptor.
    ///
    /// A shell's `>` closes a duplicate before anything is written, and each child process closes what it inherited.
    /// Saving then would publish an empty or partial version. So a save needs the last descriptor of the opener, or of a
    /// process whose parent has none. What another process has written is saved only if it is appended, and else
    /// becomes durable on the local disk.
    pub async fn flush_file(&self, thread_id: u32, file: &OpenFile, owner: LockOwner) -> MountResult<()> {
        if file.inode.is_database_file() {
            return self.flush_database_file(thread_id, file, owner).await;
        }
        if !file.is_writer {
            return Ok(());
        }
        if file.inode.is_edited_part() {
            return self.flush_part(thread_id, file).await;
        }
        let opener_id = file.opener.process.process_id;
        let closer_id = self.processes.find_process_id(thread_id).await.filter(|_| opener_id != 0).unwrap_or(opener_id);
        let (is_opener, has_written) = (closer_id == opener_id, file.writing_processes.lock().contains(&closer_id));
        if !is_opener && !has_written {
            if !self.processes.is_exiting(thread_id).await {
                return Ok(());
            }
            if !file.is_closed_by_opener.load(Ordering::SeqCst) || self.is_open_in_parent(thread_id, file).await {
                self.record_idle_exit(thread_id, file).await;
                return Ok(());
            }
        }
        let is_open_in_closer = self.processes.has_descriptor(closer_id, self.create_descriptor_target(file)).await;
        file.is_closed_by_opener.fetch_or(is_opener && !is_open_in_closer, Ordering::SeqCst);
        let is_open_in_opener = !is_opener && self.is_still_open(file).await;
        let has_later_close = is_open_in_opener || !is_opener && self.is_open_in_parent(thread_id, file).await;
        let is_still_open = is_open_in_closer || has_later_close || self.is_inherited(file).await;
        if !is_open_in_closer {
            file.writing_processes.lock().remove(&closer_id);
            file.last_writing_thread.store(0, Ordering::Relaxed);
        }
        let mut writer_slot = file.inode.writer.write().await;
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        let is_only_handle = writer.handle_count - writer.layer_handle_count <= usize::from(!file.is_layer);
        // The descriptor may belong to another handle, which delays the save of no write. Another layer of the same file does
        // not delay the save of a commit.
        if is_open_in_closer && (is_only_handle || !file.has_been_written.load(Ordering::Relaxed)) && !file.is_layer {
            return Ok(());
        }
        if !is_only_handle && self.is_other_overwrite(file, writer) {
            return Ok(());
        }
        if is_pending_overwrite(file, writer) && self.processes.is_killed(thread_id).await {
            // The overwrite belongs to another process, whose `close` decides whether it is complete.
            if is_open_in_opener && file.has_opener_written() || !is_only_handle && !file.may_have_overwritten() {
                return Ok(());
            }
            writer.interrupted_key.clone_from(&writer.change_key);
        }
        let is_exiting = writer.has_changes() && self.processes.is_exiting(thread_id).await;
        if has_later_close && file.is_replacing() && !writer.is_interrupted() {
            return self.defer_save(file.opener, &file.inode, writer, !is_exiting).await;
        }
        // A shell ignores the result of its `close`, after that of its command has succeeded. So do GDAL and
        // Windows.
        writer.is_result_ignored = writer.provisional_edit.is_some()
            || is_exiting
            || file.is_layer_rewrite()
            || self.is_gateway()
            || writer.has_changes() && self.processes.is_replacing_descriptor(thread_id).await;
        // The kernel sends the release after `close` has returned. By then a colleague must be able to write.
        let result = match is_only_handle && (!is_still_open || file.is_layer) {
            true => self.save_and_release(file.opener, &file.inode, writer).await,
            false => self.save_or_keep(file.opener, &file.inode, writer).await,
        };
        writer.is_result_ignored = false;
        result
    }

    /// Handles the exit of a child process that has inherited `file` and not written to it.
    async fn record_idle_exit(&self, thread_id: u32, file: &OpenFile) {
        // A shell opens the file twice for `> file 2> file`.
        let is_of_same_command = |other: &&Arc<OpenFile>| {
            (other.inode.number, other.opener.process) == (file.inode.number, file.opener.process)
                && other.may_have_overwritten()
                && !other.has_opener_written()
        };
        if self.is_interrupting_exit(thread_id, file).await
            && let Some(writer) = file.inode.writer.write().await.as_mut()
            && writer.handle_count == self.open_files.lock().values().filter(is_of_same_command).count()
            && is_pending_overwrite(file, writer)
        {
            writer.interrupted_key.clone_from(&writer.change_key);
        }
    }

    /// Handles a write of mapped pages through `file`. If its opener has closed it, no `close` shows that a signal has
    /// ended that process. Its exit waits for this write.
    pub async fn record_mapped_write(&self, file: &OpenFile) {
        if file.is_closed_by_opener.load(Ordering::SeqCst)
            && self.processes.is_killed(file.opener.process.process_id.cast_unsigned()).await
            && let Some(writer) = file.inode.writer.write().await.as_mut()
            && writer.handle_count == 1
            && is_pending_overwrite(file, writer)
        {
            writer.interrupted_key.clone_from(&writer.change_key);
        }
    }

    /// Returns whether nothing was written through `file`, while the overwrite of another handle is incomplete.
    fn is_other_overwrite(&self, file: &OpenFile, writer: &Writer) -> bool {
        // The kernel writes the pages of a memory mapping through any handle that has one.
        let is_overwriting = |other: &Arc<OpenFile>| {
            other.inode.number == file.inode.number
                && other.may_have_overwritten()
                && (file.flags.contains(OFlags::WRONLY) || other.flags.intersects(OFlags::WRONLY | OFlags::TRUNC))
        };
        !file.has_been_written.load(Ordering::Relaxed)
            && !file.may_have_overwritten()
            && (writer.is_interrupted()
                || is_pending_overwrite(file, writer) && self.open_files.lock().values().any(is_overwriting))
    }

    fn create_descriptor_target(&self, file: &OpenFile) -> DescriptorTarget {
        DescriptorTarget::new(&self.mount_point, &file.inode.get_path(), [file.inode.number, file.inode.serial_number])
    }

    /// Returns whether the opener of `file` has a writable descriptor of it besides one that it is closing.
    pub(super) async fn is_still_open(&self, file: &OpenFile) -> bool {
        self.processes.has_descriptor(file.opener.process.process_id, self.create_descriptor_target(file)).await
    }

    async fn is_open_in_parent(&self, thread_id: u32, file: &OpenFile) -> bool {
        let Some(parent_id) = self.processes.find_parent_id(thread_id).await else { return false };
        self.processes.has_descriptor(parent_id, self.create_descriptor_target(file)).await
    }

    async fn is_inherited(&self, file: &OpenFile) -> bool {
        let Some(last_process_id) = file.last_process_id else { return false };
        self.processes.has_inherited_descriptor(last_process_id, self.create_descriptor_target(file)).await
    }

    /// A unit of several files is saved by the call that completes its state, and not by the `fsync` of one of them.
    /// A gateway stores the part on its disk.
    pub async fn sync_file(&self, file: &OpenFile) -> MountResult<()> {
        if file.inode.is_sidecar() {
            return Ok(());
        }
        if file.inode.is_edited_part() {
            self.store_flushed_part(&file.inode).await?;
            return self.check_edit(&file.inode).await;
        }
        self.save_deferred_attributes(&file.inode).await?;
        if let Some(writer) = file.inode.writer.write().await.as_mut() {
            if let Some(database) = file.inode.get_database() {
                return self.sync_database(&database, file, writer).await;
            }
            writer.is_result_ignored = self.is_gateway();
            let result = self.save_or_keep(file.opener, &file.inode, writer).await;
            writer.is_result_ignored = false;
            match result {
                Ok(()) => self.restore_lease(&file.inode, writer).await,
                // Samba's `streams_xattr` may never answer a flush that fails. The edit is on the disk, and is retried.
                Err(error) if self.is_gateway() && writer.is_kept() => tracing::warn!("{error}"),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Handles the end of the last descriptor and memory mapping of a handle.
    pub async fn release_file(&self, handle: FileHandle) -> MountResult<()> {
        let Some(file) = self.open_files.lock().remove(&handle) else { return Ok(()) };
        if !file.is_writer && file.inode.get_database().is_none() {
            return Ok(());
        }
        let part_result = self.release_part_handle(handle, &file.inode).await;
        self.release_handle(&file).await.and(part_result)
    }

    pub async fn release_all_files(&self) {
        let handles = Vec::from_iter(self.open_files.lock().keys().copied());
        for handle in handles {
            if let Err(error) = self.release_file(handle).await {
                tracing::warn!("{error}");
            }
        }
    }

    async fn release_handle(&self, file: &OpenFile) -> MountResult<()> {
        let mut writer_slot = file.inode.writer.write().await;
        if let Some(database) = file.inode.get_database() {
            return self.release_database_file(&database, file, &mut writer_slot).await;
        }
        if !file.is_writer {
            return Ok(());
        }
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        writer.handle_count -= 1;
        writer.layer_handle_count -= usize::from(file.is_layer);
        if writer.has_only_layer_handles() {
            self.release_lease(writer).await;
        }
        let Some(mut writer) = writer_slot.take_if(|writer| writer.handle_count == 0) else { return Ok(()) };
        writer.is_result_ignored = true;
        // Changes that are already kept were reported as failed, and so are not saved now.
        let result =
            if writer.is_kept() { Ok(()) } else { self.save_and_release(file.opener, &file.inode, &mut writer).await };
        if result.is_ok() {
            self.remove_provisional_edit(&mut writer);
        }
        if writer.has_changes() {
            self.inodes.lock().detach_inode(&file.inode);
        }
        self.release_lease(&mut writer).await;
        // Handles that still read the detached inode keep seeing its unsaved content.
        *writer_slot = Some(writer).filter(|writer| writer.has_changes());
        result
    }

    /// Returns whether the exit of a child process that has inherited `file` and not written to it interrupts an overwrite.
    ///
    /// A command's death interrupts an overwrite that has no content yet, and Ctrl-C interrupts a shell's whole command. Other
    /// signals also end the helpers of a program that succeeds.
    async fn is_interrupting_exit(&self, thread_id: u32, file: &OpenFile) -> bool {
        let is_interruption = |signal, role: ChildRole| {
            // A copy of the opener is a subshell. A copy of another program is its worker, which it may end with `SIGINT`.
            let is_part_of_command = role.is_command || role.parent_id == file.opener.process.process_id;
            signal == Signal::INT.as_raw() && role.is_in_foreground && is_part_of_command
                || signal != Signal::PIPE.as_raw() && role.is_command && !file.has_been_written.load(Ordering::Relaxed)
        };
        if !file.may_have_overwritten() || file.has_opener_written() {
            return false;
        }
        let Some(signal) = self.processes.find_fatal_signal(thread_id).await else { return false };
        is_interruption(signal, self.processes.find_child_role(thread_id).await)
    }

    /// Returns whether the thread closes `file` because a signal interrupts a command for which its parent has opened it.
    pub(super) async fn is_interrupted_child(&self, thread_id: u32, file: &OpenFile) -> bool {
        let closer_id = self.processes.find_process_id(thread_id).await;
        let Some(closer_id) = closer_id.filter(|id| *id != file.opener.process.process_id) else { return false };
        if file.writing_processes.lock().contains(&closer_id) {
            !file.has_opener_written() && self.processes.is_killed(thread_id).await
        } else {
            self.is_interrupting_exit(thread_id, file).await
        }
    }
}

/// Returns whether the draft of `writer` overwrites saved bytes, and is not kept yet.
fn is_pending_overwrite(file: &OpenFile, writer: &Writer) -> bool {
    let saved_size = file.inode.get_saved_version().map_or(0, |saved| saved.size);
    writer.has_changes() && !writer.is_kept() && writer.draft.is_overwriting(saved_size)
}
