//! Completes the versions that were saved with too few holders at their home.
//!
//! Such saves are ordinary: a writer is never its own holder, and one elsewhere uses a server of its site. A pass for each would
//! visit all changed files, so only their own files are processed.

use std::mem;
use std::sync::atomic::Ordering;
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::FileKey;

use crate::repair::Repair;
use crate::repair::baseline::FileSet;
use crate::repair::passes::Pass;

/// A file waits one or two of these intervals, in which its writer settles an intent and finishes its uploads.
const BATCH_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct IncompleteSaves {
    new_files: FileSet,
    due_files: FileSet,
    due_time: MonotonicTime,
}

impl IncompleteSaves {
    pub fn add_file(&mut self, file_key: FileKey) {
        self.new_files.insert(file_key);
    }

    fn take_due_files(&mut self, now: MonotonicTime) -> FileSet {
        if now < self.due_time {
            return FileSet::default();
        }
        self.due_time = now + BATCH_INTERVAL;
        mem::replace(&mut self.due_files, mem::take(&mut self.new_files))
    }
}

impl Repair {
    /// Processes the due files, and requests a pass if that leaves work undone. It runs between passes, which write the same
    /// retention states.
    pub(crate) async fn complete_due_saves(&self) {
        let (files, pass) = (self.incomplete_saves.lock().take_due_files(self.environment.get_time()), Pass::default());
        self.process_files(files.list_files(), &pass).await;
        if files.has_overflowed() || !pass.report.into_inner().is_healthy() {
            self.replica_reports.late_save_count.fetch_add(1, Ordering::SeqCst);
        }
    }
}
