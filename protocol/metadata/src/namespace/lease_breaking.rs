//! An admin ends another member's lease.

use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim};
use meshdrive_core::ids::LeaseEpoch;
use meshdrive_core::interface::{DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_roster::check_admin;

use crate::namespace::{BaseRule, LogState, Namespace};

impl Namespace {
    /// Ends the lease of `path`, if it has one. The holder's later writes under that lease are refused.
    ///
    /// A retry with the idempotency key in `options` ends no lease that was acquired after the first call.
    pub async fn break_lease(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<()> {
        check_admin(&self.roster.get_roster(), self.environment.peer_id)
            .map_err(|error| DriveError::Forbidden(error.to_string()))?;
        let (timeout, noted_epoch) = (options.timeout, self.note_first_epoch(path, options).await?);
        // A write would create the missing directories of `path`.
        if self.get_lease_holder(path, timeout).await?.is_none() {
            return Ok(());
        }
        let write =
            self.begin_write(path, BaseRule::Optional, WriteOptions { timeout, ..WriteOptions::default() }).await?;
        let request = CommitRequest { claim: LeaseClaim::Overriding, ..write.build_request() };
        let build_draft = |state: LogState| match noted_epoch {
            Some(epoch) if epoch != state.lease_epoch => Err(DriveError::StaleLease(epoch)),
            _ => Ok(Draft::Release),
        };
        match write.commit_draft(request, build_draft).await {
            Ok(_) | Err(DriveError::StaleLease(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns the epoch that `path` had at the first call with the idempotency key in `options`, if there is a key.
    async fn note_first_epoch(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<Option<LeaseEpoch>> {
        let Some(key) = &options.idempotency_key else { return Ok(None) };
        // A tree request with the same key and path has its own notes. No header has a line break.
        let options = WriteOptions { idempotency_key: Some(format!("{key}\nforced release")), ..options };
        let mut epoch = 0;
        if let Some(location) = self.find_location(path, options.timeout).await? {
            let latest = self.consensus.reader.read_latest(LogId::File(location.file_key), options.timeout).await;
            let head = latest.map_err(|error| self.convert_consensus_error(error))?.head;
            epoch = head.map_or(0, |head| head.lease_epoch);
        }
        self.add_request_note(path, &options, 1, &epoch.to_string()).await?;
        let noted_epoch = self.read_request_note(path, &options).await?.and_then(|note| note.parse().ok());
        noted_epoch
            .map(Some)
            .ok_or_else(|| DriveError::Unavailable(format!("no epoch of {path} is noted for this key")))
    }
}
