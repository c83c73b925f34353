//! Makes a pin follow the move of its directory, or of one above it.
//!
//! The new path gets a pin of its own, while the old pin still keeps the content. A crash in between leaves both, and
//! the old one then continues here.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::ids::{DirectoryId, PathHash};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult};
use meshdrive_core::path::DrivePath;
use meshdrive_metadata::gossip::ReadPolicy;
use meshdrive_metadata::namespace::DeepestAncestor;

use crate::pins::previous_trees::LinkState;
use crate::pins::progress::PinProgress;
use crate::pins::{PEEK, Pins};

/// A program may replace a directory by moving it away first. The old path stays pinned if it is reused this soon.
const REPLACEMENT_PERIOD: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Pins {
    /// Hands the files of the pin of `path` to a pin of their new path, if they have moved, and then removes the pin.
    ///
    /// It returns only if the pin stays: nothing has moved, `ancestor` has changed, or a client has pinned `path`
    /// again.
    pub(super) async fn follow_move(
        self: &Arc<Self>,
        path: &DrivePath,
        ancestor: DeepestAncestor,
        progress: &DiskMutex<PinProgress>,
    ) -> DriveResult<()> {
        let pin = self.hash_path(path)?;
        let Some(new_path) = self.find_new_path(pin, path).await? else { return Ok(()) };
        let new_pin = self.hash_path(&new_path)?;
        match self.add_moved_pin(&new_path, pin).await {
            Err(DriveError::TooLarge(_)) => return Ok(()),
            result => result?,
        }
        progress.lock().successor = Some(new_pin);
        let end_time = self.environment.get_time() + REPLACEMENT_PERIOD;
        let mut has_released_files = false;
        loop {
            self.environment.sleep(POLL_INTERVAL).await;
            self.preserve_trees();
            let Ok(new_ancestor) = self.namespace.find_deepest_ancestor(path, PEEK).await else { continue };
            if new_ancestor != ancestor || progress.lock().successor.is_none() {
                progress.lock().successor = None;
                return Ok(());
            }
            // The successor may have given up a file before this pin counted as moved.
            if !has_released_files && self.has_taken_over(new_pin, pin) {
                self.trees.iterate_files(pin).for_each(|file| self.release_file(file.file_key));
                has_released_files = true;
            }
            if self.environment.get_time() >= end_time && self.has_taken_over(new_pin, pin) {
                // The removal cancels the task that runs this function.
                self.remove_moved_pin(path).await?;
            }
        }
    }

    /// Returns where the files of `pin` are, if its directory or one above it has moved.
    async fn find_new_path(&self, pin: PathHash, path: &DrivePath) -> DriveResult<Option<DrivePath>> {
        if let Some(new_path) = self.namespace.follow_directory_moves(path, PEEK).await? {
            return Ok(Some(new_path));
        }
        // If the name of a moved directory is in use again, only the pin's rows lead to that directory.
        self.preserve_trees();
        let (mut directory, mut depth, mut has_departed) = (DirectoryId::ROOT, 0, false);
        for name in path.iterate_names() {
            let Some(row) = self.get_directory((pin, self.namespace.resolve_child(directory, name)?)) else { break };
            (directory, depth) = (row.entry.directory_id.unwrap_or(directory), depth + 1);
            has_departed |= row.state != LinkState::Current;
        }
        if !has_departed {
            return Ok(None);
        }
        let policy = ReadPolicy { consistency: Consistency::Latest, ..PEEK };
        let Some(parent) = self.namespace.find_directory_path(directory, policy).await? else { return Ok(None) };
        let new_path = path.iterate_names().skip(depth).try_fold(parent, |parent, name| parent.join(name)).ok();
        Ok(new_path.filter(|new_path| new_path.fold() != path.fold()))
    }

    /// Returns whether `successor` has a version of each file that it needs and that `pin` has.
    fn has_taken_over(&self, successor: PathHash, pin: PathHash) -> bool {
        let Some(progress) = self.active.lock().get(&successor).map(|active| active.progress.clone()) else {
            return true;
        };
        let progress = progress.lock();
        let has_file = |pin, file_key| self.trees.get_file(pin, file_key).is_some();
        (progress.is_listed || progress.successor.is_some())
            && progress.pending.keys().all(|&file_key| has_file(successor, file_key) || !has_file(pin, file_key))
    }
}
