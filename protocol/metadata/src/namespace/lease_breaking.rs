//! An admin ends another member's lease.

use std::time::Duration;

use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim};
use meshdrive_core::interface::{DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_roster::check_admin;

use crate::namespace::{BaseRule, Namespace};

impl Namespace {
    /// Ends the lease of `path`, if it has one. The holder's later writes under that lease are refused.
    pub async fn break_lease(&self, path: &DrivePath, timeout: Duration) -> DriveResult<()> {
        check_admin(&self.roster.get_roster(), self.environment.peer_id)
            .map_err(|error| DriveError::Forbidden(error.to_string()))?;
        // A write would create the missing directories of `path`.
        if self.get_lease_holder(path, timeout).await?.is_none() {
            return Ok(());
        }
        let write =
            self.begin_write(path, BaseRule::Optional, WriteOptions { timeout, ..WriteOptions::default() }).await?;
        let request = CommitRequest { claim: LeaseClaim::Overriding, ..write.build_request() };
        write.commit_draft(request, |_| Ok(Draft::Release)).await.map(drop)
    }
}
