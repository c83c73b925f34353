//! Close, fence, commit: a directory's link ends only after the acceptors that may attest it have its closing record.

use std::collections::BTreeSet;
use std::time::Duration;

use meshdrive_consensus::paxos::{
    BuildContext, CommitError, CommitRequest, Committed, ConsensusError, Draft, LeaseClaim,
};
use meshdrive_core::ids::{FileKey, RequestId, Slot};
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::link::{LinkChange, get_link_target};
use meshdrive_core::record::{LogId, RecordKind};
use meshdrive_core::volumes::Scope;

use crate::namespace::Namespace;

impl Namespace {
    /// Returns the request for a no-op that changes the link in `file_key`.
    pub(crate) fn build_link_request(&self, file_key: FileKey, timeout: Duration) -> CommitRequest {
        let (log, request_id) = (LogId::File(file_key), RequestId(self.environment.generate_bytes()));
        // A commit that ignores leases is never fast.
        let is_leased = self.heads.get_head(log).is_some_and(|head| head.lease.is_some());
        let claim = if is_leased { LeaseClaim::Ignored } else { LeaseClaim::Unleased };
        CommitRequest { log, request_id, batched_request_ids: Vec::new(), claim, timeout }
    }

    /// Returns a closing no-op in the log `file_key`, or `None` if that has no directory.
    ///
    /// It takes one that it finds at the head, so that concurrent removals do not displace each other's.
    pub(crate) async fn close_link(&self, file_key: FileKey, timeout: Duration) -> DriveResult<Option<Committed>> {
        let build_draft = |context: &BuildContext| match &context.head {
            _ if get_link_target(context.entry.as_ref()).is_none() => Err(None),
            Some(head) if head.kind == RecordKind::Noop && head.is_closing() => Err(Some(head.clone())),
            _ => Ok(Draft::Link(LinkChange::Close)),
        };
        match self.consensus.proposer.commit_with(self.build_link_request(file_key, timeout), build_draft).await {
            Ok(committed) => Ok(Some(committed)),
            Err(CommitError::Refused(head)) => {
                Ok(head.map(|head| Committed { record: head.signed.clone(), head, replicas: Vec::new() }))
            }
            // The call itself has not been proposed, so its outcome is known.
            Err(CommitError::Consensus(ConsensusError::OutcomeUnknown)) => {
                Err(DriveError::Unavailable("no quorum answered for the directory".to_owned()))
            }
            Err(CommitError::Consensus(error)) => Err(self.convert_consensus_error(error)),
        }
    }

    /// Returns once no shard attests a claim that one of `records` refutes. No write in a home claims a link.
    pub(crate) async fn fence_links(&self, records: &[&Committed], timeout: Duration) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        if records.iter().all(|committed| roster.get_log_scope(committed.record.log) != Scope::HashShards) {
            return Ok(());
        }
        let shards = BTreeSet::from_iter(records.iter().flat_map(|it| it.record.link.grants.list_shards(&roster)));
        let heads = records.iter().map(|committed| committed.head.clone()).collect();
        let result = self.consensus.proposer.fence_shards(heads, shards.into_iter().collect(), timeout).await;
        result.map_err(|error| self.convert_consensus_error(error))
    }

    /// Opens the link in `file_key` again in the background, if its head is still the closing record of `slot`.
    pub(crate) fn reopen_link(&self, file_key: FileKey, slot: Slot) {
        let namespace = self.clone();
        self.environment.spawn(async move { namespace.commit_grants(file_key, BTreeSet::new(), Some(slot)).await });
    }
}
