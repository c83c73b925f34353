//! Guards the deletions with which a program ends the move of a directory between volumes.
//!
//! After `EXDEV`, `mv` copies the tree and then deletes whatever a second listing has. The invariant: that process deletes
//! a file of the tree only if it has read that version, or if the destination has its content at the same relative path.

use std::collections::HashSet;
use std::sync::Arc;

use fuser::{Errno, INodeNo};
use hashlink::LruCache;
use meshdrive_client::{have_same_content, rebase_path};
use meshdrive_core::interface::{DriveError, Etag};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;

use super::calls::Entry;
use super::{MAX_RECENT_CALLERS, Volume};
use crate::error::{MountError, MountResult};
use crate::inodes::Inode;
use crate::processes::{Caller, ProcessKey};

/// A rename that has failed with `EXDEV`. Both inodes follow later moves of their directories.
struct VolumeMove {
    source: Arc<Inode>,
    destination_parent: Arc<Inode>,
    destination_name: String,
    /// A second deletion of one of these versions is deliberate, as in a file manager whose move was cancelled.
    refused_etags: Mutex<HashSet<Etag>>,
}

/// By process and source.
pub struct VolumeMoves(Mutex<LruCache<(ProcessKey, INodeNo), Arc<VolumeMove>>>);

impl VolumeMoves {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::new(MAX_RECENT_CALLERS)))
    }

    /// Returns whether `process` is moving the file at `path` to another volume.
    pub fn is_moving(&self, process: ProcessKey, path: &DrivePath) -> bool {
        self.find_move(process, path).is_some()
    }

    /// Returns the last move by `process` of `path` or of a directory above it.
    fn find_move(&self, process: ProcessKey, path: &DrivePath) -> Option<Arc<VolumeMove>> {
        let moves = Vec::from_iter(self.0.lock().iter().filter(|(key, _)| key.0 == process).map(|(_, it)| it.clone()));
        moves.into_iter().rfind(|it| !it.source.state.lock().is_detached && path.starts_with(&it.source.get_path()))
    }
}

impl Volume {
    /// Records that the thread's rename of `source_path` to `destination` crosses a volume.
    pub(super) async fn record_volume_move(&self, thread_id: u32, source_path: &DrivePath, destination: Entry<'_>) {
        let source = self.inodes.lock().find_entry(source_path);
        let (Some(source), Ok(destination_parent)) = (source, self.get_inode(destination.0)) else { return };
        let key = (self.processes.identify_caller(thread_id).await.process, source.number);
        let destination_name = destination.1.to_string_lossy().into_owned();
        let volume_move = VolumeMove { source, destination_parent, destination_name, refused_etags: Mutex::default() };
        self.volume_moves.0.lock().insert(key, Arc::new(volume_move));
    }

    /// Fails with `EBUSY` if `caller` is moving a directory above the file at `path`, and has not copied that file.
    pub(super) async fn check_moved_file(&self, thread_id: u32, caller: Caller, path: &DrivePath) -> MountResult<()> {
        let volume_move = self.volume_moves.find_move(caller.process, path);
        let Some(volume_move) = volume_move.filter(|it| it.source.is_directory()) else { return Ok(()) };
        let inode = self.inodes.lock().find_inode(path);
        let Some(saved) = inode.and_then(|inode| inode.get_saved_version()) else { return Ok(()) };
        if self.history.get_bases(caller, &saved).is_known_to_program(&saved.etag.to_string()) {
            return Ok(());
        }
        let destination = volume_move.destination_parent.get_path().join(&volume_move.destination_name)?;
        if let Some(copy_path) = rebase_path(path, &volume_move.source.get_path(), &destination) {
            match self.look_up_entry(thread_id, copy_path).await {
                Ok(copy) => {
                    self.inodes.lock().remove_references(copy.number, 1);
                    let is_copied = match copy.get_saved_version() {
                        _ if saved.size == 0 => true,
                        Some(copy) => have_same_content(&*self.drive, [&saved, &copy], self.timeout).await?,
                        None => false,
                    };
                    if is_copied {
                        return Ok(());
                    }
                }
                Err(MountError::Drive(DriveError::NotFound { .. } | DriveError::PathConflict(_))) => {}
                Err(MountError::Posix(errno)) if errno == Errno::ENOENT => {}
                Err(error) => return Err(error),
            }
        }
        if !volume_move.refused_etags.lock().insert(saved.etag) {
            return Ok(());
        }
        tracing::warn!(
            "{:?} is not deleted, because the move to {:?} has not copied it",
            path.as_str(),
            destination.as_str()
        );
        Err(Errno::EBUSY.into())
    }
}
