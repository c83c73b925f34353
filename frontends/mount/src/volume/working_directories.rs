//! Corrects the kernel's path of a working directory that a colleague has moved.
//!
//! `getcwd` sends no request to the mount, and programs such as `rsync` open the path that it returns. The kernel moves
//! its entry when a lookup of the new path returns the same inode, and drops it when a lookup of the old one does not.

use std::process::{Command, Stdio};
use std::time::Duration;

use meshdrive_core::interface::Consistency;
use meshdrive_core::path::DrivePath;

use super::Volume;
use crate::processes::proc_files::list_working_directories;

/// Covers the moves that no event reports, because the mount is idle or its peer has restarted.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Volume {
    /// Checks the working directories on the mount after each change of a directory, and periodically. It never returns.
    pub async fn follow_working_directories(&self) {
        loop {
            let _ = tokio::time::timeout(POLL_INTERVAL, self.watch.directory_change.notified()).await;
            for path in list_working_directories(self.mount_point.clone()).await {
                self.follow_working_directory(&path).await;
            }
            tokio::time::sleep(MIN_POLL_INTERVAL).await;
        }
    }

    async fn follow_working_directory(&self, path: &DrivePath) {
        let directory = self.inodes.lock().find_directory(path);
        if let Some(directory) = directory {
            if self.is_directory_at(&directory, path, Consistency::Local).await != Ok(false) {
                return;
            }
            if self.locate_directory(&directory, path).await.is_ok() && directory.get_path() != *path {
                return;
            }
        }
        self.trigger_lookup(path);
    }

    /// Makes the kernel look up `path`. Another process does that, because a mount that is killed while it waits for its
    /// own reply could never exit.
    pub(super) fn trigger_lookup(&self, path: &DrivePath) {
        if self.notifier.get().is_none() {
            return;
        }
        let mut command = Command::new("test");
        command.arg("-e").arg(self.mount_point.join(path.as_str())).stdin(Stdio::null());
        tokio::task::spawn_blocking(move || {
            if let Err(error) = command.status() {
                tracing::debug!(%error, "cannot run `test` to update the path of a moved directory");
            }
        });
    }
}
