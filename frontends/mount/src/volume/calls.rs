//! The kernel's requests that take a name or change attributes. Each holds its locks, and follows moved directories.

use std::ffi::OsStr;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo};
use meshdrive_client::shapefile::PartName;
use meshdrive_core::interface::Consistency;
use meshdrive_core::path::DrivePath;
use rustix::fs::OFlags;

use super::renaming::TargetRule;
use super::{AttributeChanges, RenameGuard, Volume};
use crate::error::{MountError, MountResult};
use crate::inodes::Inode;

type Result<T> = std::result::Result<T, Errno>;
/// A directory, and a name in it.
pub type Entry<'a> = (INodeNo, &'a OsStr);

impl Volume {
    /// Runs `change` of `paths`. No lookup during or after it uses an earlier listing, also when the kernel repeats it
    /// after `ESTALE`.
    async fn run_change<T>(&self, paths: &[DrivePath], change: impl Future<Output = MountResult<T>>) -> MountResult<T> {
        let _call = self.kernel_entries.begin_directory_call();
        let invalidate_listings = || {
            self.listed_versions.lock().invalidate_all();
            paths.iter().for_each(|path| self.invalidate_listing_of(path));
        };
        invalidate_listings();
        let result = change.await;
        invalidate_listings();
        result
    }

    /// Runs `change`, which adds or removes the entry `name` of the directory `parent`.
    async fn change_entry<T, F>(
        &self,
        (parent, name): Entry<'_>,
        change: impl Fn(Arc<Inode>, DrivePath, RenameGuard) -> F,
    ) -> Result<T>
    where
        F: Future<Output = MountResult<T>>,
    {
        let _call = self.kernel_entries.begin_directory_call();
        let rename_guard = Arc::new(Arc::clone(&self.rename_lock).read_owned().await);
        let directory = self.get_inode(parent)?;
        self.update_directory_path(&directory, Consistency::Local).await?;
        let run_change = || async {
            let path = self.get_child_path(parent, name)?;
            let change = change(Arc::clone(&directory), path.clone(), Arc::clone(&rename_guard));
            self.run_change(&[path], change).await
        };
        let result = self.run_in_directories(std::slice::from_ref(&directory), run_change).await?;
        self.touch_directory(parent);
        Ok(result)
    }

    pub async fn handle_lookup(&self, thread_id: u32, parent: INodeNo, name: &OsStr) -> Result<Arc<Inode>> {
        let result = self.look_up_child(thread_id, parent, name).await;
        if self.is_gateway() {
            self.record_gateway_lookup(thread_id, self.get_child_path(parent, name)?, result.is_ok());
        }
        let inode = self.record_read_result(thread_id, result).await?;
        self.creations.wait_for_acquisition(thread_id, inode.number).await;
        if !inode.is_directory() {
            self.record_found_file(thread_id, &inode).await;
        }
        Ok(inode)
    }

    /// `handle` is that of an `ftruncate`.
    pub async fn handle_setattr(
        &self,
        thread_id: u32,
        inode: &Arc<Inode>,
        handle: Option<FileHandle>,
        changes: AttributeChanges,
        clears_set_id_bits: bool,
    ) -> Result<()> {
        let file = handle.and_then(|handle| self.get_open_file(handle).ok());
        if let Some(file) = &file {
            self.record_writing_thread(file, thread_id).await;
        }
        let _rename_guard = self.rename_lock.read().await;
        if inode.is_directory() && !inode.state.lock().is_detached {
            self.update_directory_path(inode, Consistency::Local).await?;
        }
        let paths = [inode.get_path()];
        let is_truncation = self.is_gateway() && changes.size == Some(0);
        let result = self.run_change(&paths, self.set_attributes(thread_id, inode, file.as_deref(), changes)).await;
        if is_truncation {
            self.record_part_truncation(inode, &result).await;
        }
        result?;
        if clears_set_id_bits {
            self.run_change(&paths, self.clear_set_id_bits(thread_id, inode)).await?;
        }
        Ok(())
    }

    pub async fn handle_mkdir(&self, entry: Entry<'_>, mode: u32) -> Result<Arc<Inode>> {
        let create =
            |directory: Arc<Inode>, path, _| async move { self.create_directory(&directory, path, mode).await };
        self.change_entry(entry, create).await
    }

    pub async fn handle_symlink(&self, thread_id: u32, entry: Entry<'_>, target: &Bytes) -> Result<Arc<Inode>> {
        let create = |directory: Arc<Inode>, path, _| async move {
            self.create_symlink(thread_id, &directory, path, target.clone()).await
        };
        self.change_entry(entry, create).await
    }

    pub async fn handle_create(
        &self,
        thread_id: u32,
        entry: Entry<'_>,
        mode: u32,
        flags: OFlags,
    ) -> Result<(Arc<Inode>, FileHandle)> {
        let create = |_, path, rename_guard| self.create_file(thread_id, entry.0, path, mode, flags, rename_guard);
        self.change_entry(entry, create).await
    }

    pub async fn handle_unlink(&self, thread_id: u32, entry: Entry<'_>) -> Result<()> {
        self.change_entry(entry, |_, path, _| self.remove_file(thread_id, path)).await
    }

    /// A volume's directory is like a mount point: it cannot be renamed, replaced or removed.
    fn check_not_volume_root(&self, (parent, name): Entry<'_>) -> Result<()> {
        let path = self.get_child_path(parent, name)?;
        let directory = self.inodes.lock().find_directory(&path);
        match directory.is_some_and(|directory| directory.get_id_for_entries().is_volume_root()) {
            true => Err(Errno::EBUSY),
            false => Ok(()),
        }
    }

    pub async fn handle_rmdir(&self, entry: Entry<'_>) -> Result<()> {
        self.check_not_volume_root(entry)?;
        let remove = |directory: Arc<Inode>, path, _| async move { self.remove_directory(&directory, &path).await };
        self.change_entry(entry, remove).await
    }

    pub async fn handle_rename(
        &self,
        thread_id: u32,
        (parent, name): Entry<'_>,
        (new_parent, new_name): Entry<'_>,
        may_replace: bool,
    ) -> Result<()> {
        let _call = self.kernel_entries.begin_directory_call();
        self.check_not_volume_root((parent, name))?;
        self.check_not_volume_root((new_parent, new_name))?;
        // The steps before the move can save conflict copies, and remove an empty target.
        let get_volume_id =
            |directory| self.get_inode(directory).map(|inode| inode.get_id_for_entries().get_volume_id());
        let source_path = self.get_child_path(parent, name)?;
        if get_volume_id(parent)? != get_volume_id(new_parent)? {
            self.record_volume_move(thread_id, &source_path, (new_parent, new_name)).await;
            return Err(Errno::EXDEV);
        }
        let is_file = self.inodes.lock().find_entry(&source_path).is_some_and(|source| !source.is_directory());
        let target_rule = match may_replace {
            false => TargetRule::Refuse,
            true if is_file && self.is_unexpected_target(thread_id, &self.get_child_path(new_parent, new_name)?) => {
                TargetRule::ExpectNone
            }
            true => TargetRule::Replace,
        };
        if !is_file {
            // This can take long, so it precedes the lock that makes all other changes wait.
            let (caller, path) =
                (self.processes.identify_caller(thread_id).await, self.get_child_path(new_parent, new_name)?);
            self.copy_displaced_files(caller, &source_path, &path).await.map_err(MountError::from)?;
        }
        let rename_guards = match is_file {
            true => (Some(self.rename_lock.read().await), None),
            false => (None, Some(self.acquire_exclusive_rename_lock().await)),
        };
        let directories = [self.get_inode(parent)?, self.get_inode(new_parent)?];
        let get_paths =
            || MountResult::Ok([self.get_child_path(parent, name)?, self.get_child_path(new_parent, new_name)?]);
        let rename = || async {
            self.update_directory_path(&directories[0], Consistency::Local).await?;
            if new_parent != parent {
                // Other renames take several writes, of which not all are tied to the directory.
                let is_one_write = is_file && PartName::parse(&get_paths()?[1]).is_none();
                let consistency = if is_one_write { Consistency::Local } else { Consistency::Latest };
                self.update_directory_path(&directories[1], consistency).await?;
            }
            let paths = get_paths()?;
            let [from, to] = paths.clone();
            let source = self.inodes.lock().find_entry(&from);
            let directory_id = directories[0].get_id_for_entries();
            if source.as_ref().is_some_and(|source| {
                is_file && source.is_directory() || !source.state.lock().may_be_entry_of(directory_id)
            }) {
                return Err(Errno::ESTALE.into());
            }
            let rename = self.rename_entry(thread_id, from, (&directories[1], to), target_rule);
            self.run_change(&paths, rename).await.map(|()| source)
        };
        let result = self.run_in_directories(&directories, rename).await;
        if let Some(error) = result.as_ref().err().filter(|_| target_rule == TargetRule::Replace) {
            self.keep_renamed_file(thread_id, &get_paths()?, error).await?;
        }
        let source = result?;
        let moved_directory_id = source.as_ref().and_then(|source| source.get_directory_id());
        source.inspect(|source| self.kernel_entries.move_entry(source.number, new_parent, new_name.to_owned()));
        self.touch_directory(parent);
        self.touch_directory(new_parent);
        drop(rename_guards);
        if let Some(directory_id) = moved_directory_id {
            let [from, to] = get_paths()?;
            self.peer_view
                .run_unless_offline(&to, self.history.inspect_directory_move(&from, &to, &directory_id))
                .await;
        }
        Ok(())
    }
}
