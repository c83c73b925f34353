//! Orders the writes below a directory against the start of a request for its tree, without a clock.
//!
//! A *mark* is a no-op in the directory's log. It refutes earlier claims, so each later write learns of it, and stores its
//! slot in its ancestry.

use std::time::Duration;

use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim};
use meshdrive_core::interface::{DriveError, DriveResult, TreeMark, WriteOptions};
use meshdrive_core::link::LinkChange;
use meshdrive_core::path::DrivePath;

use crate::namespace::errors::build_conflict;
use crate::namespace::{BaseRule, Namespace};

impl Namespace {
    /// Commits a mark in the log of the directory at `path`.
    pub async fn mark_directory(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeMark> {
        let options = WriteOptions { timeout, ..WriteOptions::default() };
        let result = self.run_write(path, BaseRule::OptionalButExists, options, |write| async move {
            write.look_up_head().await;
            let build_request = || self.build_link_request(write.get_file_key(), timeout);
            let build_draft = |state| match write.check_existing_base(&state)?.is_file() {
                true => Err(build_conflict(path, "is a file, not a directory")),
                false => Ok(Draft::Link(LinkChange::Mark)),
            };
            let committed = match write.commit_draft(build_request(), build_draft).await {
                // No lease refuses a mark, but this peer's head did not have that lease yet.
                Err(DriveError::LeaseHeld(_)) => {
                    let request = CommitRequest { claim: LeaseClaim::Ignored, ..build_request() };
                    write.commit_draft(request, build_draft).await?
                }
                result => result?,
            };
            self.fence_links(&[&committed], timeout).await?;
            Ok(TreeMark { file_key: write.get_file_key(), slot: committed.record.slot })
        });
        result.await.map_err(|error| match error {
            // A mark changes nothing that a client sees.
            DriveError::OutcomeUnknown => {
                DriveError::Unavailable(format!("no quorum answered for the directory {:?}", path.as_str()))
            }
            error => error,
        })
    }
}
