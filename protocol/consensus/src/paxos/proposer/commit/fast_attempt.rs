//! The attempts of a commit that build on this peer's own head, and send no Prepare first.

use std::pin::pin;
use std::sync::Arc;

use futures::future::{Either, maybe_done, select};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::Ballot;
use meshdrive_core::record::Prerequisite;

use super::{Basis, Commit, Failure, State};
use crate::paxos::messages::Proposal;
use crate::paxos::proposer::accept::Decision;
use crate::paxos::proposer::prepare::Purpose;
use crate::paxos::reader::QuorumView;
use crate::paxos::{BuildContext, CommitRequest, Draft, LeaseClaim};

/// A write that lost its slot is sent again without a Prepare. After this many attempts it joins the queue of ballots,
/// which is fair to distant writers but takes 3 round trips for an append.
pub(super) const MAX_FAST_ATTEMPTS: u32 = 4;

impl<'a> Commit<'a> {
    /// Makes every attempt begin with a Prepare, which suits a draft that takes a round trip to build.
    pub fn without_fast_attempts(self) -> Self {
        Self { fast_attempt_count: 0, ..self }
    }

    /// Makes the next fast proposal depend on the undecided intents and guards in `prerequisites`. Before any other
    /// draft, the caller waits for their decisions.
    pub fn set_prerequisites(&mut self, prerequisites: Vec<Prerequisite>) {
        self.prerequisites = prerequisites;
    }

    /// Returns the state on which a fast attempt would build now, if one is possible. No quorum has confirmed it.
    pub async fn peek(mut self) -> Option<BuildContext> {
        Box::pin(self.begin_fast_attempt()).await
    }

    /// Begins a build on this peer's own head, unless the attempt needs a Prepare.
    pub(super) async fn begin_fast_attempt(&mut self) -> Option<BuildContext> {
        let (proposer, log) = (self.proposer, self.request.log);
        let voters = proposer.list_fast_voters(log).filter(|_| self.fast_attempt_count > 0)?;
        let view = proposer.reader.read_local(log)?;
        // A slot that has had a fast proposal of this call needs a ballot.
        let is_possible = self.open_slot.is_none_or(|slot| slot <= view.get_head_slot())
            && view.find_request(self.request.request_id).is_none()
            && matches!(self.request.claim, LeaseClaim::Unleased | LeaseClaim::Held(_));
        is_possible.then_some(())?;
        let context = BuildContext { fast_voters: Some(voters), ..self.build_context(&view).await.ok()? };
        self.fast_attempt_count -= 1;
        self.begin_build(Basis::Local(view), &context);
        Some(context)
    }

    /// Sends `draft`, which follows the head of `view`, at the fast ballot.
    pub(super) async fn propose_fast(
        &mut self,
        view: QuorumView,
        entry: Option<Entry>,
        draft: Draft,
        delivery: impl Future<Output = bool>,
    ) -> Result<(), Failure> {
        let (proposer, CommitRequest { request_id, claim, .. }) = (self.proposer, &self.request);
        let mut proposal = proposer.build_unsigned_proposal(&view, entry, (*request_id, *claim), draft).ok();
        if let Some(Proposal { record, .. }) = &mut proposal {
            record.record.prerequisites = std::mem::take(&mut self.prerequisites);
            record.signature = proposer.sign_fast_record(record, view.roster.drive_id).await;
        }
        // The key and the roster lease are checked after the wait for a batch.
        let key_version = proposer.roster.get_roster().key_version;
        let is_key_current = view.roster.key_version == key_version && proposer.roster_lease.covers_key(key_version);
        let Some(proposal) = proposal.filter(|_| is_key_current).map(Arc::new) else {
            self.fast_attempt_count = 0;
            return Ok(());
        };
        self.record_departure(&proposal);
        proposer.metrics.fast_proposals.inc();
        let (record, target_slot) = (&proposal.record, Some(proposal.record.slot));
        let purpose =
            Purpose { target_slot, fast_proposal: Some((proposal.clone(), view.head)), ..self.build_purpose() };
        let (mut guard, start_time) = (self.lock.begin_build(), proposer.environment.get_time());
        let mut delivery = pin!(maybe_done(async {
            let generation = proposer.client.get_log_group(record.log).map_or(0, |group| group.generation);
            proposer.events.report_proposal(record, Ballot::get_fast(generation), None);
            if !delivery.await {
                guard.record_failure();
            }
            drop(guard);
            proposer.environment.get_time() - start_time
        }));
        let result = match select(pin!(self.prepare_while_slot_is_open(&purpose)), delivery.as_mut()).await {
            Either::Left((result, _)) => result,
            Either::Right(((), round)) => round.await,
        };
        if result.as_ref().is_err_and(|rejection| !rejection.is_permanent()) {
            delivery.as_mut().await;
        }
        self.retry.extend_deadline(delivery.take_output().unwrap_or(proposer.environment.get_time() - start_time));
        let Some(prepared) = result? else { return Ok(()) };
        let head = prepared.view.head.as_ref().filter(|head| head.ballot.is_fast() && head.signed == *record);
        proposer.metrics.fast_commits.inc_by(u64::from(head.is_some()));
        // Each of the 4 voters has attested the links.
        self.attested_slot = self.attested_slot.max(head.map(|head| head.slot - 1));
        self.state = State::Answered(Box::new(prepared), proposal.clone());
        Ok(())
    }

    /// Returns a future that completes if late votes certify the last fast proposal, unless none can.
    ///
    /// It runs beside the classic Accept, which the acceptors refuse once the sites have assembled that certificate.
    pub(super) fn take_late_decision(&mut self) -> Option<impl Future<Output = Decision> + use<'a>> {
        let (proposer, State::Answered(prepared, proposal)) = (self.proposer, &mut self.state) else { return None };
        let (assembly, proposal) = (prepared.late_assembly.take()?, proposal.clone());
        let acceptors = prepared.ballot_guard.group.acceptors.clone();
        Some(async move {
            if let Some(head) = assembly.await.filter(|head| head.ballot.is_fast() && head.signed == proposal.record)
                && proposer.announce_record(&head, &acceptors).await.is_ok()
            {
                proposer.metrics.fast_commits.inc();
                return Decision { replicas: proposer.list_other_voters(&head), head };
            }
            std::future::pending().await
        })
    }
}
