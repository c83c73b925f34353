//! Orders the writes below a directory against the start of a request for its tree, without a clock.
//!
//! A *mark* is a no-op in the directory's log. Each later write learns of it when it resolves its path, and stores that
//! slot in its ancestry.

use std::time::Duration;

use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim};
use meshdrive_core::interface::{DriveError, DriveResult, TreeMark, WriteOptions};
use meshdrive_core::path::DrivePath;

use crate::namespace::errors::build_conflict;
use crate::namespace::{BaseRule, Namespace};

impl Namespace {
    /// Commits a mark in the log of the directory at `path`.
    pub async fn mark_directory(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeMark> {
        let options = WriteOptions { timeout, ..WriteOptions::default() };
        let write = self.begin_write(path, BaseRule::OptionalButExists, options).await?;
        write.predict_head().await;
        let request = CommitRequest { claim: LeaseClaim::Ignored, ..write.build_request() };
        let commit = write.commit_draft(request, |state| match write.check_existing_base(&state)?.is_file() {
            true => Err(build_conflict(path, "is a file, not a directory")),
            false => Ok(Draft::Noop),
        });
        match commit.await {
            Ok(committed) => Ok(TreeMark { file_key: write.get_file_key(), slot: committed.record.slot }),
            // A mark changes nothing that a client sees.
            Err(DriveError::OutcomeUnknown) => {
                Err(DriveError::Unavailable(format!("no quorum answered for the directory {:?}", path.as_str())))
            }
            Err(error) => Err(error),
        }
    }
}
