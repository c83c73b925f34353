//! The thread that makes batches durable, with one write and one sync of the redo log for all waiting callers.

use std::sync::Arc;

use futures::channel::oneshot;
use meshdrive_core::environment::StorageError;
use parking_lot::MutexGuard;

use super::failure::{stop_peer, stop_unless_disk_is_full};
use super::redo_log::RedoLog;
use super::{Shared, State};
use crate::OpenError;

pub(super) type SyncSender = oneshot::Sender<Result<(), StorageError>>;

pub(super) struct Syncer {
    pub shared: Arc<Shared>,
    pub redo_log: RedoLog,
}

impl Syncer {
    pub fn run(mut self) {
        let shared = self.shared.clone();
        loop {
            let mut state = shared.state.lock();
            shared.sync_requested.wait_while(&mut state, |state| state.sync_senders.is_empty() && state.accepts_syncs);
            let sync_senders = std::mem::take(&mut state.sync_senders);
            if sync_senders.is_empty() {
                return;
            }
            let result = self.sync_batches(state);
            for sender in sync_senders {
                let _ = sender.send(result.clone());
            }
        }
    }

    /// Fails only if the disk is full.
    fn sync_batches(&mut self, mut state: MutexGuard<'_, State>) -> Result<(), StorageError> {
        // The redo log may have room when SQLite has none, but confirming more would only grow the overlay.
        if state.is_disk_full {
            state.is_commit_requested = true;
            self.shared.work_added.notify_one();
            self.shared.commit_finished.wait_while(&mut state, |state| state.is_commit_requested);
            if state.is_disk_full {
                return Err(StorageError::NoSpace);
            }
        }
        let batches = Vec::from_iter(state.unlogged_batches.iter().cloned());
        let (batch_count, mut durable_count) = (state.batch_count, state.durable_batch_count);
        let preceding_count = batch_count - batches.len() as u64;
        let has_unsynced_commit = state.synced_batch_count.max(durable_count) < preceding_count;
        drop(state);

        if has_unsynced_commit {
            self.shared.sync_commits(preceding_count);
            durable_count = preceding_count;
        }
        if !batches.is_empty() {
            let convert_error = |error| OpenError::from_io(&self.shared.path, error);
            let result = self.redo_log.append_batches(preceding_count + 1, &batches, durable_count);
            result.map_err(|error| stop_unless_disk_is_full(&convert_error(error)))?;
            // The kernel may discard dirty pages after a failed sync, so a retry could report a false success.
            self.redo_log.sync().unwrap_or_else(|error| stop_peer(&convert_error(error)));
            self.shared.watermark_file.raise_watermarks(durable_count, batch_count);
        }
        let mut state = self.shared.state.lock();
        state.synced_batch_count = batch_count;
        state.discard_unlogged_batches(batch_count);
        Ok(())
    }
}
