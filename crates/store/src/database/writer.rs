//! The thread that moves the overlay into SQLite, with one commit and one sync for all waiting callers.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use meshdrive_core::environment::StorageError;

use super::connection::{Connection, stop_peer};
use super::overlay::{Overlay, count_row_bytes};
use super::{Shared, State};
use crate::OpenError;

/// How long changes that nobody syncs stay in memory only. Waiting merges repeated writes of a key or a page.
const FLUSH_DELAY: Duration = Duration::from_millis(500);
/// An overlay of this size is flushed without that delay, so that the next sync finds little to write.
pub(super) const FLUSH_BYTES: usize = 256 << 10;
/// The growth of the write-ahead log, in pages, that starts a checkpoint. It is SQLite's default.
const CHECKPOINT_FRAME_COUNT: u64 = 1000;

pub(super) type SyncSender = oneshot::Sender<Result<(), StorageError>>;

pub(super) struct Writer {
    pub shared: Arc<Shared>,
    pub connection: Connection,
    /// SQLite's write-ahead log. SQLite locks other files, so closing this descriptor releases no POSIX lock.
    pub log_file: File,
    pub path: PathBuf,
    /// The length of the log at the last checkpoint if that was blocked, or else 0.
    pub blocked_frame_count: i64,
}

impl Writer {
    pub fn run(mut self) {
        loop {
            let mut state = self.shared.state.lock();
            let is_urgent = |state: &State| state.is_closing || !state.sync_senders.is_empty();
            self.shared.work_added.wait_while(&mut state, |state| !is_urgent(state) && state.pending.rows.is_empty());
            let may_wait = |state: &mut State| {
                !is_urgent(state) && (state.is_disk_full || state.pending.memory_bytes < FLUSH_BYTES)
            };
            self.shared.work_added.wait_while_for(&mut state, may_wait, FLUSH_DELAY);
            state.committing = Arc::new(std::mem::take(&mut state.pending));
            let sync_senders = std::mem::take(&mut state.sync_senders);
            let (changes, batch_count, is_closing) = (state.committing.clone(), state.batch_count, state.is_closing);
            let needs_sync = (is_closing || !sync_senders.is_empty()) && state.synced_batch_count < batch_count;
            drop(state);

            let result = self.commit_changes(changes);
            if result.is_ok() && needs_sync {
                // The kernel may discard dirty pages after a failed sync, so a retry could report a false success.
                self.log_file.sync_data().unwrap_or_else(|error| stop_peer(&OpenError::from_io(&self.path, error)));
                self.shared.state.lock().synced_batch_count = batch_count;
            }
            for sender in sync_senders {
                let _ = sender.send(result.clone());
            }
            self.finish_commit(result.is_ok());
            if is_closing {
                return;
            }
            // A retry after a failed sync would skip the pages that an earlier, partial checkpoint has copied.
            self.checkpoint_if_due().unwrap_or_else(|error| stop_peer(&error));
        }
    }

    fn checkpoint_if_due(&mut self) -> Result<(), OpenError> {
        let frame_count = self.connection.count_log_frames()?;
        if frame_count.abs_diff(self.blocked_frame_count) >= CHECKPOINT_FRAME_COUNT {
            self.blocked_frame_count = if self.connection.checkpoint_log()? { 0 } else { frame_count };
        }
        Ok(())
    }

    /// Fails only if the disk is full, which SQLite rolls back cleanly.
    fn commit_changes(&self, changes: Arc<Overlay>) -> Result<(), StorageError> {
        self.connection.commit_changes(&changes).map_err(|error| match error {
            OpenError::Storage { cause: StorageError::NoSpace, .. } => StorageError::NoSpace,
            _ => stop_peer(&error),
        })
    }

    /// Moves the changes of the last commit to the row cache or, if it failed, back beneath the newer changes.
    fn finish_commit(&self, is_committed: bool) {
        let _scan_guard = self.shared.scan_lock.write();
        let mut state = self.shared.state.lock();
        let changes = Arc::unwrap_or_clone(std::mem::take(&mut state.committing));
        if is_committed {
            state.commit_count += 1;
            for (key, value) in changes.rows {
                let row_bytes = count_row_bytes(&key, &value);
                state.row_cache.insert(key, value, row_bytes);
            }
        } else {
            for (key, value) in std::mem::replace(&mut state.pending, changes).rows {
                state.pending.insert(key, value);
            }
            if !state.is_disk_full {
                tracing::error!(path = ?self.path, "the disk is full: this peer confirms nothing until there is space");
            }
        }
        state.is_disk_full = !is_committed;
        self.shared.commit_finished.notify_all();
    }
}
