//! The steps of a commit that read a quorum without a ballot, and so delay no other writer.

use super::{Basis, Commit, Failure};
use crate::paxos::messages::Rejection;
use crate::paxos::reader::QuorumView;
use crate::paxos::{BuildContext, ConsensusError, Step};

impl Commit<'_> {
    /// Returns the state of the log, or the result if the log has the request ID.
    pub async fn probe(mut self) -> Result<Step, ConsensusError> {
        let Some(view) = self.read_unless_decided().await? else { return self.prepare().await };
        match Box::pin(self.build_context(&view)).await {
            Ok(context) => Ok(Step::Build(context)),
            Err(Failure::Refused(error)) => Err(error),
            Err(Failure::Rejected(rejection)) => Err(rejection.into()),
        }
    }

    /// Returns whether this peer's head is later than the base, and other writers probably compete for ballots.
    ///
    /// Most saves of a busy file are stale, and their ballots would preempt the others. Otherwise a Prepare is faster than
    /// a read, since it also attests the path.
    pub(super) fn is_stale_in_contention(&self) -> bool {
        self.proposer.logs.get_head(self.request.log).is_some_and(|head| {
            self.base_version.is_some_and(|version| (1..head.get_version()).contains(&version))
                && self.open_slot <= Some(head.slot)
                && (!head.ballot.is_fast() || self.retry.failure_count > 0)
        })
    }

    /// Begins a build that the caller is expected to refuse. Returns `None` if the request is decided.
    pub(super) async fn begin_refusal(&mut self) -> Result<Option<BuildContext>, Failure> {
        let Some(view) = self.read_unless_decided().await? else { return Ok(None) };
        let context = self.build_context(&view).await?;
        self.open_slot.take_if(|slot| *slot <= view.get_head_slot());
        self.begin_build(Basis::Read, &context);
        Ok(Some(context))
    }

    /// Returns a view that proves the request ID absent up to its head, or `None` after adopting the request's record.
    async fn read_unless_decided(&mut self) -> Result<Option<QuorumView>, Rejection> {
        let (reader, log) = (&self.proposer.reader, self.request.log);
        loop {
            let mut view = Box::pin(reader.read_decided(log, self.request.list_request_ids(), &mut self.retry)).await?;
            if self.adopt_result(&mut view).await? {
                return Ok(None);
            }
            if view.is_lookup_complete() {
                return Ok(Some(view));
            }
            self.retry.wait_after(Rejection::Outdated).await?;
        }
    }
}
