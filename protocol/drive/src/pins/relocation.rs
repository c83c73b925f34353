//! Makes a pin follow the move of its directory, or of one above it.
//!
//! The new path gets a pin of its own, while the old pin still keeps the content. A crash in between leaves both, and
//! the old one then continues here.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::path::DrivePath;
use meshdrive_metadata::namespace::DeepestAncestor;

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
        let Some(new_path) = self.namespace.follow_directory_moves(path, PEEK).await? else { return Ok(()) };
        let new_pin = self.hash_path(&new_path)?;
        match self.add_pin(&new_path).await {
            Err(DriveError::TooLarge(_)) => return Ok(()),
            result => result?,
        };
        progress.lock().is_moved = true;
        let end_time = self.environment.get_time() + REPLACEMENT_PERIOD;
        loop {
            self.environment.sleep(POLL_INTERVAL).await;
            self.preserve_trees();
            let Ok(new_ancestor) = self.namespace.find_deepest_ancestor(path, PEEK).await else { continue };
            if new_ancestor != ancestor || !progress.lock().is_moved {
                progress.lock().is_moved = false;
                return Ok(());
            }
            let successor =
                self.active.lock().get(&new_pin).map(|pin| pin.progress.lock().describe_pin(&pin.path, true));
            let is_released = successor.is_none_or(|pin| pin.complete || pin.problem.is_some());
            if is_released && self.environment.get_time() >= end_time {
                // The removal cancels the task that runs this function.
                self.remove_moved_pin(path).await?;
            }
        }
    }
}
