//! The thread that moves the overlay into SQLite, and runs the checkpoints.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::MutexGuard;

use super::connection::Connection;
use super::failure::{stop_peer, stop_unless_disk_is_full};
use super::{Shared, State};
use crate::OpenError;

/// How long changes stay in the overlay. Waiting merges repeated writes of a key or a page.
const COMMIT_DELAY: Duration = Duration::from_secs(1);
/// A busy database skips up to this many commits in a row, and syncs the redo log instead. That takes only the bytes of
/// the rows, where a commit writes a page of the table and of both indexes for each.
const MAX_SKIPPED_COMMITS: usize = 14;
/// A database is busy if it gets this many batches in one [`COMMIT_DELAY`].
const MIN_BUSY_BATCH_COUNT: u64 = 16;
/// The growth of the write-ahead log, in pages, that starts a checkpoint. It is SQLite's default.
const CHECKPOINT_FRAME_COUNT: u64 = 1000;

pub(super) struct Writer {
    pub shared: Arc<Shared>,
    pub connection: Connection,
    /// The length of the log at the last checkpoint if that was blocked, or else 0.
    pub blocked_frame_count: i64,
}

impl Writer {
    pub fn run(mut self) {
        loop {
            let mut state = self.wait_until_commit_is_due();
            state.committing = Arc::new(std::mem::take(&mut state.pending));
            state.uncommitted_bytes = 0;
            let (changes, batch_count) = (state.committing.clone(), state.batch_count);
            let (is_requested, is_closing) = (state.is_commit_requested, state.is_closing);
            // A sync frees the redo log for reuse. A peer that only caches metadata never needs one.
            let needs_sync = is_closing || state.synced_batch_count > state.durable_batch_count;
            drop(state);

            // SQLite rolls back cleanly on a full disk.
            let result = self.connection.commit_changes(&changes, batch_count);
            let is_committed = result.map_err(|error| stop_unless_disk_is_full(&error)).is_ok();
            if is_committed && needs_sync {
                self.shared.sync_commits(batch_count);
            }
            self.finish_commit(is_committed.then_some(batch_count), is_requested);
            // The last reference, so that the rows are freed outside the locks.
            drop(changes);
            if is_closing {
                return;
            }
            // A retry after a failed sync would skip the pages that an earlier, partial checkpoint has copied.
            self.checkpoint_if_due().unwrap_or_else(|error| stop_peer(&error));
        }
    }

    fn wait_until_commit_is_due(&self) -> MutexGuard<'_, State> {
        let Shared { state, work_added, sync_requested, commit_bytes, .. } = &*self.shared;
        let mut state = state.lock();
        let is_urgent = |state: &State| state.is_closing || state.is_commit_requested;
        work_added.wait_while(&mut state, |state| !is_urgent(state) && state.pending.rows.is_empty());
        let may_wait =
            |state: &mut State| !is_urgent(state) && (state.is_disk_full || state.pending.memory_bytes < *commit_bytes);
        for skipped_count in 0..=MAX_SKIPPED_COMMITS {
            let earlier_count = state.batch_count;
            work_added.wait_while_for(&mut state, may_wait, COMMIT_DELAY);
            let is_busy = state.batch_count - earlier_count >= MIN_BUSY_BATCH_COUNT;
            // A peer whose callers request no sync gets none here either.
            let is_syncing = state.accepts_syncs && state.synced_batch_count > state.durable_batch_count;
            let has_room = !state.is_disk_full && state.uncommitted_bytes < *commit_bytes;
            if !(is_busy && is_syncing && has_room && may_wait(&mut state)) || skipped_count == MAX_SKIPPED_COMMITS {
                break;
            }
            state.sync_senders.push(oneshot::channel().0);
            sync_requested.notify_one();
        }
        state
    }

    fn checkpoint_if_due(&mut self) -> Result<(), OpenError> {
        let frame_count = self.connection.count_log_frames()?;
        if frame_count.abs_diff(self.blocked_frame_count) >= CHECKPOINT_FRAME_COUNT {
            // After a checkpoint, a log that damage has cut short would put old pages among newer ones.
            self.shared.sync_commits(self.connection.read_batch_count()?);
            self.blocked_frame_count = if self.connection.checkpoint_log()? { 0 } else { frame_count };
        }
        Ok(())
    }

    /// Removes the changes of the last commit from the overlay or, if it failed, puts them beneath the newer changes.
    fn finish_commit(&self, committed_count: Option<u64>, was_requested: bool) {
        let _scan_guard = self.shared.scan_lock.write();
        let mut state = self.shared.state.lock();
        let changes = std::mem::take(&mut state.committing);
        if let Some(batch_count) = committed_count {
            state.commit_count += 1;
            state.empty_prefixes = Default::default();
            state.discard_unlogged_batches(batch_count);
        } else {
            for (key, value) in std::mem::replace(&mut state.pending, Arc::unwrap_or_clone(changes)).rows {
                state.pending.insert(key, value);
            }
            if !state.is_disk_full {
                let path = &self.shared.path;
                tracing::error!(?path, "the disk is full: this peer confirms nothing until there is space");
            }
        }
        state.is_disk_full = committed_count.is_none();
        state.is_commit_requested &= !was_requested;
        self.shared.commit_finished.notify_all();
    }
}
