//! An admin ends another member's lease.
//!
//! Each call with an idempotency key commits its request ID, so that its retry ends no later lease. The ID goes into the
//! file's log. If the file's directory is missing, it goes into the log of the path's first name, which no move changes
//! and which every call for that path reads anyway.

use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim, QueueWait, Step};
use meshdrive_core::interface::{DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;

use crate::namespace::resolution::Directory;
use crate::namespace::{BaseRule, Namespace, PendingWrite};

impl Namespace {
    /// Ends the lease of `path`, if it has one. The holder's later writes under that lease are refused.
    ///
    /// A retry with the idempotency key in `options` ends no lease that was acquired after the first call.
    pub async fn break_lease(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<()> {
        self.roster
            .check_current_admin(self.environment.peer_id)
            .map_err(|error| DriveError::Forbidden(error.to_string()))?;
        let WriteOptions { idempotency_key, timeout, .. } = options;
        if idempotency_key.is_none() && self.get_lease_holder(path, timeout).await?.is_none() {
            return Ok(());
        }
        // A client may use the same key for a save, and for other paths. No header has a line break.
        let idempotency_key = idempotency_key.map(|key| format!("{key}\nforced release {}", path.fold()));
        let options = WriteOptions { idempotency_key, timeout, ..WriteOptions::default() };
        let top_level_request = self.build_top_level_request(path, &options)?;
        // This rule creates no directory.
        match self.begin_write(path, BaseRule::OptionalButExists, options).await {
            Ok(write) if write.is_saved() => Ok(()),
            Ok(write) => write.commit_forced_release(top_level_request).await,
            Err(DriveError::NotFound { .. }) => {
                let Some(request) = top_level_request else { return Ok(()) };
                let result = self.consensus.proposer.commit_with(request, |_| Ok(Draft::Noop)).await;
                result.map(drop).map_err(|error| self.convert_commit_error(error))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the request for the log of the first name of `path`, if `options` has a key and that name is not the last.
    fn build_top_level_request(&self, path: &DrivePath, options: &WriteOptions) -> DriveResult<Option<CommitRequest>> {
        let mut names = path.iterate_names();
        let (Some(name), Some(_), Some(_)) = (names.next(), names.next(), &options.idempotency_key) else {
            return Ok(None);
        };
        let write =
            self.begin_write_at(self.locate_child(&Directory::ROOT, name)?, BaseRule::Optional, options.clone());
        Ok(Some(CommitRequest { claim: LeaseClaim::Ignored, ..write.build_request() }))
    }
}

impl PendingWrite<'_> {
    /// Commits a release that takes the next epoch, unless an earlier call has committed it or `top_level_request`.
    async fn commit_forced_release(&self, top_level_request: Option<CommitRequest>) -> DriveResult<()> {
        let (namespace, proposer) = (self.namespace, &self.namespace.consensus.proposer);
        let convert_error = |error| namespace.convert_consensus_error(error);
        let request = CommitRequest { claim: LeaseClaim::Overriding, ..self.build_request() };
        let mut commit = proposer.begin_commit(request, QueueWait::WhileProgressing).await.map_err(convert_error)?;
        while let Step::Build(context) = commit.prepare().await.map_err(convert_error)? {
            let build_draft = async {
                self.check_path(context.head.as_ref().map_or(0, |head| head.slot)).await?;
                // The lookup follows the head, so it finds every call that returned before that lease was acquired.
                if let Some(request) = &top_level_request
                    && !proposer.find_requests(request).await.map_err(convert_error)?.is_empty()
                {
                    return Err(DriveError::StaleLease(context.lease_epoch));
                }
                Ok(Draft::Release)
            };
            match commit.propose(build_draft.await).await.map_err(|error| namespace.convert_commit_error(error)) {
                Err(DriveError::StaleLease(_)) => break,
                result => result?,
            }
        }
        Ok(())
    }
}
