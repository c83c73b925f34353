//! Keeps each call in the directory that the kernel names, after that directory was moved.
//!
//! A working directory or a descriptor names a directory by its inode, while the drive is addressed by paths. So a
//! directory's inode has the directory's ID, and each answer and each change is checked against that ID. After a mismatch the inode gets
//! the directory's new path, or the call fails.

use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{Errno, INodeNo};
use meshdrive_core::interface::{
    Consistency, DirectoryPage, DriveError, DriveResult, PageRequest, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use tokio::time::Instant;

use super::Volume;
use crate::error::{MountError, MountResult};
use crate::inodes::Inode;

/// A call fails with `ESTALE` if its directory is at another path after each of these attempts.
const MAX_ATTEMPT_COUNT: usize = 4;

fn is_missing(error: &DriveError) -> bool {
    matches!(error, DriveError::NotFound { .. } | DriveError::PathConflict(_))
}

impl Volume {
    /// Returns the inode that the thread sees as `name` in the directory `parent`, with one more reference.
    pub async fn look_up_child(&self, thread_id: u32, parent: INodeNo, name: &OsStr) -> MountResult<Arc<Inode>> {
        let directory = self.get_inode(parent)?;
        let directory_id = directory.get_id_for_entries();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let path = directory.get_path();
            match self.look_up_entry(thread_id, path.join(name.to_str().ok_or(Errno::EILSEQ)?)?).await {
                Ok(inode) if !inode.state.lock().may_be_entry_of(directory_id) => {
                    let has_moved = self.follow_directory(&directory, &path).await;
                    let mut inodes = self.inodes.lock();
                    // The inode or the cached listing then belongs to an earlier directory at this path.
                    if matches!(has_moved, Ok(false)) {
                        inodes.unlink_path(&inode);
                        self.listed_versions.lock().invalidate_all();
                        let spellings = inodes.list_spellings(&path);
                        spellings.iter().for_each(|other| self.metadata_cache.lock().remove_listing(other.number));
                    }
                    inodes.remove_references(inode.number, 1);
                    has_moved?;
                }
                Err(MountError::Drive(error))
                    if is_missing(&error) && self.follow_directory(&directory, &path).await? => {}
                result => return result,
            }
        }
        Err(Errno::ESTALE.into())
    }

    /// Returns a page of the entries of `directory`, and the path at which they were found.
    pub(super) async fn list_page(
        &self,
        directory: &Arc<Inode>,
        request: PageRequest,
    ) -> MountResult<(DrivePath, DirectoryPage)> {
        let directory_id = directory.get_id_for_entries();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let path = directory.get_path();
            let result = self.peer_view.list_directory(&path, request.clone()).await;
            let first_entry = result.as_ref().ok().and_then(|page| page.entries.first());
            let is_own_page = first_entry.map(|entry| entry.file_id.get_directory() == directory_id);
            let is_other_error = result.as_ref().is_err_and(|error| !is_missing(error));
            if is_own_page == Some(true)
                || is_other_error
                || !self.follow_directory(directory, &path).await? && is_own_page.is_none()
            {
                return Ok((path, result?));
            }
        }
        Err(Errno::ESTALE.into())
    }

    /// Updates the path of `directory` before a change in it. A change that no etag, lease or `parent_id` ties to the
    /// directory needs [`Consistency::Latest`]. During an outage the change itself reports the error.
    pub async fn update_directory_path(&self, directory: &Arc<Inode>, consistency: Consistency) -> MountResult<()> {
        let path = directory.get_path();
        if self.is_directory_at(directory, &path, consistency).await == Ok(false) {
            self.locate_directory(directory, &path).await?;
        }
        Ok(())
    }

    /// Updates the path of any directory whose move `result`, the peer's answer for `path`, reveals. A second inode for
    /// it would leave the working directories in the first one without a path.
    pub(super) async fn follow_revealed_moves(&self, path: &DrivePath, result: Result<&VersionInfo, &DriveError>) {
        let directory_id = match result {
            Ok(version) => version.directory_id.as_ref(),
            Err(error) if is_missing(error) => None,
            Err(_) => return,
        };
        let directories = {
            let inodes = self.inodes.lock();
            let departed =
                inodes.find_directory(path).filter(|inode| inode.get_directory_id().as_ref() != directory_id);
            let arrived = directory_id.and_then(|directory_id| inodes.find_directory_by_id(directory_id));
            [departed, arrived.filter(|inode| inode.get_path().fold() != path.fold())]
        };
        for directory in directories.iter().flatten() {
            // After a failure, the next call in the directory follows it.
            let _ = self.follow_directory(directory, &directory.get_path()).await;
        }
    }

    /// Updates the path of `directory`, and returns whether it differs from `path`.
    async fn follow_directory(&self, directory: &Arc<Inode>, path: &DrivePath) -> MountResult<bool> {
        if directory.get_path() == *path && !self.is_directory_at(directory, path, Consistency::Local).await? {
            self.locate_directory(directory, path).await?;
        }
        Ok(directory.get_path() != *path)
    }

    pub(super) async fn is_directory_at(
        &self,
        directory: &Inode,
        path: &DrivePath,
        consistency: Consistency,
    ) -> DriveResult<bool> {
        let Some(directory_id) = directory.get_directory_id() else { return Ok(true) };
        let result = match consistency {
            Consistency::Latest => self.read_latest_info(path).await,
            _ => self.peer_view.get_info(path, false).await,
        };
        match result {
            Err(error) if is_missing(&error) => Ok(false),
            result => Ok(result?.directory_id == Some(directory_id)),
        }
    }

    pub(super) async fn read_latest_info(&self, path: &DrivePath) -> DriveResult<VersionInfo> {
        let options = ReadOptions { consistency: Consistency::Latest, timeout: self.timeout, ..ReadOptions::default() };
        self.peer_view.run_online(path, self.drive.get_info(path, options)).await
    }

    /// Asks a quorum for the path of `directory`, which is not at `old_path`. A removed directory keeps its last path
    /// until another entry takes it.
    pub(super) async fn locate_directory(&self, directory: &Arc<Inode>, old_path: &DrivePath) -> MountResult<()> {
        // A file ID is a directory ID and a name hash of the same length. The file need not exist.
        let file_id = directory.get_directory_id().unwrap_or_default().repeat(2).parse()?;
        let path = match self.peer_view.run_online(old_path, self.drive.locate_file(file_id, self.timeout)).await {
            Err(DriveError::NotFound { .. }) => return Err(Errno::ESTALE.into()),
            result => result?,
        };
        let mut inodes = self.inodes.lock();
        if directory.get_path() == *old_path && path.fold() != old_path.fold() {
            inodes.move_tree(directory, &path);
            self.directory_move_times.lock().insert(path.fold(), Instant::now());
            self.trigger_lookup(&path);
        }
        Ok(())
    }

    /// Runs `change`, which derives its paths from `directories`, again while it is refused because one has moved.
    pub async fn run_in_directories<T, F>(&self, directories: &[Arc<Inode>], change: impl Fn() -> F) -> MountResult<T>
    where
        F: Future<Output = MountResult<T>>,
    {
        use DriveError::{NotFound, PathConflict, PreconditionRequired, StaleVersion};
        for _ in 1..MAX_ATTEMPT_COUNT {
            let paths = Vec::from_iter(directories.iter().map(|directory| directory.get_path()));
            let result = change().await;
            let mut has_moved = false;
            if let Err(MountError::Drive(
                NotFound { .. } | PathConflict(_) | PreconditionRequired(_) | StaleVersion(_),
            )) = &result
            {
                for (directory, path) in directories.iter().zip(&paths) {
                    has_moved |= self.follow_directory(directory, path).await?;
                }
            }
            if !has_moved {
                return result;
            }
        }
        change().await
    }

    /// Returns the options of a change that the drive refuses unless its path leads into `directory`.
    pub(super) fn create_entry_options(&self, directory: Option<&Inode>) -> WriteOptions {
        let parent_id = directory.and_then(|directory| directory.get_directory_id()?.parse().ok());
        WriteOptions { parent_id, ..self.create_write_options(None) }
    }
}
