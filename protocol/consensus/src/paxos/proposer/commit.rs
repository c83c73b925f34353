//! A commit: its attempts, and the outcome that it may report.

mod fast_attempt;
mod reads;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::{Arc, OnceLock};

use futures::future::{Either, select};
use futures::{StreamExt, stream};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{MonotonicTime, wait_until};
use meshdrive_core::ids::{KeyVersion, RequestId, RosterVersion, Slot, Version};
use meshdrive_core::link::LinkClaim;
use meshdrive_core::record::{LogId, Prerequisite, SignedRecord};

use self::fast_attempt::MAX_FAST_ATTEMPTS;
use super::Proposer;
use super::accept::{Decision, Durability};
use super::locks::{BuildGuard, LogLock, QueueWait};
use super::prepare::{Prepared, Purpose};
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::messages::{Proposal, Rejection};
use crate::paxos::reader::{LogBounds, QuorumView};
use crate::paxos::retry::{MAX_TIMEOUT, Retry};
use crate::paxos::{BuildContext, CommitError, CommitRequest, Committed, ConsensusError, Draft, LeaseClaim, Step};

/// This many attempts begin no exclusive period if their base is stale. A distant proposer's first 2 ballots are often
/// overtaken on their way. Later attempts may have to complete another peer's record, which needs an exclusive period.
const MAX_ATTEMPTS_WITHOUT_EXCLUSIVE_PERIOD: u32 = 3;
/// All losers of a slot learn its record at the same time, and would split the votes of the next one. So each waits for
/// the rest of its round divided by this, which keeps them in order.
const RETRY_SPACING_DIVISOR: u32 = 3;

/// The roster version of a peer when the first record of a call left it. All commits of the call share it.
///
/// Once the horizon is later, that record may have been decided and collected, so its request ID proves nothing.
pub type Departure = Arc<OnceLock<RosterVersion>>;

/// Why one attempt of a commit has no result.
enum Failure {
    Rejected(Rejection),
    Refused(ConsensusError),
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl From<ConsensusError> for Failure {
    fn from(error: ConsensusError) -> Self {
        Self::Refused(error)
    }
}

impl Proposer {
    /// Waits, as `queue_wait` says, until this peer's earlier commits to the log have ended, and begins the next.
    pub async fn begin_commit(
        &self,
        request: CommitRequest,
        queue_wait: QueueWait,
    ) -> Result<Commit<'_>, ConsensusError> {
        let timeout = request.timeout.min(MAX_TIMEOUT);
        let acquisition = self.commit_locks.acquire_lock(&self.environment, request.log, timeout, queue_wait).await;
        let (lock, timeout) = acquisition.map_err(|error| {
            ConsensusError::Unavailable(format!("earlier commits of this peer occupy the log: {error}"))
        })?;
        let retry = Retry::new(&self.environment, &self.metrics, timeout);
        let (base_version, state, open_slot, build_count, sent_key_version) = Default::default();
        let fast_attempt_count = if request.batched_request_ids.is_empty() { MAX_FAST_ATTEMPTS } else { 0 };
        Ok(Commit {
            fast_attempt_count,
            is_parent_intent: false,
            is_slot_fixed: false,
            is_forwardable: queue_wait == QueueWait::UnlessContended,
            links: Vec::new(),
            prerequisites: Vec::new(),
            attested_slot: None,
            observed_bounds: None,
            departure: Departure::default(),
            proposer: self,
            request,
            base_version,
            retry,
            state,
            open_slot,
            build_count,
            sent_key_version,
            lock,
        })
    }

    /// Appends the record that `build_draft` derives from the head, unless the log has the request ID already.
    pub async fn commit_with<E: Send>(
        &self,
        request: CommitRequest,
        mut build_draft: impl FnMut(&BuildContext) -> Result<Draft, E> + Send,
    ) -> Result<Committed, CommitError<E>> {
        let mut commit = self.begin_commit(request, QueueWait::WhileProgressing).await?;
        loop {
            match commit.prepare().await? {
                Step::Build(context) => commit.propose(build_draft(&context)).await?,
                Step::Committed(committed) => return Ok(committed),
            }
        }
    }

    pub(crate) fn build_control_request(&self, log: LogId) -> CommitRequest {
        CommitRequest {
            log,
            request_id: RequestId(self.environment.generate_bytes()),
            batched_request_ids: Vec::new(),
            claim: LeaseClaim::Ignored,
            timeout: STEP_TIMEOUT * 2,
        }
    }
}

/// One call's attempts to add a record to a log. The caller alternates [`Self::prepare`] and [`Self::propose`].
///
/// It may be dropped at any time. The outcome is then unknown if it has proposed a draft.
pub struct Commit<'a> {
    proposer: &'a Proposer,
    request: CommitRequest,
    base_version: Option<Version>,
    /// How many more attempts may skip the Prepare.
    fast_attempt_count: u32,
    is_parent_intent: bool,
    is_slot_fixed: bool,
    /// Whether the commit ends after [`Rejection::Contended`].
    is_forwardable: bool,
    links: Vec<LinkClaim>,
    /// See [`Self::set_prerequisites`].
    prerequisites: Vec<Prerequisite>,
    /// See [`Self::get_attested_slot`].
    attested_slot: Option<Slot>,
    /// See [`Self::get_observed_bounds`].
    observed_bounds: Option<LogBounds>,
    departure: Departure,
    retry: Retry<'a>,
    state: State<'a>,
    /// The slot for which a record of this call has left the peer, until the slot is known to hold another.
    open_slot: Option<Slot>,
    build_count: u32,
    sent_key_version: Option<KeyVersion>,
    lock: LogLock<'a>,
}

#[derive(Default)]
enum State<'a> {
    /// The next step is a new attempt.
    #[default]
    Idle,
    /// The caller builds a draft.
    Building(Box<Build<'a>>),
    /// A quorum has answered this fast proposal, which was also a Prepare.
    Answered(Box<Prepared<'a>>, Arc<Proposal>),
    /// The log has this record with the request ID.
    Decided(Box<SignedRecord>, Decision),
}

/// What a draft rests on.
enum Basis<'a> {
    /// This peer's own head, for a fast proposal.
    Local(QuorumView),
    Promised(Box<Prepared<'a>>),
    /// A quorum read, which justifies only a refusal.
    Read,
}

struct Build<'a> {
    basis: Basis<'a>,
    /// The current version, with any intent settled.
    entry: Option<Entry>,
    start_time: MonotonicTime,
    guard: BuildGuard<'a>,
}

impl<'a> Commit<'a> {
    /// Declares that the caller refuses to build on a later version than `base_version`. It affects only latency.
    pub fn with_base_version(self, base_version: Option<Version>) -> Self {
        Self { base_version, ..self }
    }

    /// Declares whether the drafts are parent intents. If so, the result may be a parent intent of unknown outcome,
    /// also an earlier call's: a log gets only one for a request.
    pub fn with_parent_intent(self, is_parent_intent: bool) -> Self {
        Self { is_parent_intent, ..self }
    }

    /// Claims `links`, the path to the log. No fast proposal is decided if one of them had ended when this call began.
    ///
    /// Every other step needs a confirmation: a draft that rests on promises, a refusal, and a result. The caller reads the
    /// links at their quorums, unless [`Self::get_attested_slot`] has that confirmation.
    pub fn with_links(self, links: Vec<LinkClaim>) -> Self {
        Self { links, ..self }
    }

    /// Like [`Self::with_links`], for the following attempts.
    pub fn set_links(&mut self, links: Vec<LinkClaim>) {
        (self.links, self.attested_slot) = (links, None);
    }

    /// Returns `None` unless attestations have confirmed the links. Otherwise they did so after the returned slot was decided.
    pub fn get_attested_slot(&self) -> Option<Slot> {
        self.attested_slot.filter(|_| !self.links.is_empty())
    }

    /// Returns bounds for every record that was decided when this commit began, once a quorum has answered.
    pub fn get_observed_bounds(&self) -> Option<LogBounds> {
        self.observed_bounds
    }

    /// Makes this commit one of the call that has `departure`.
    pub fn with_departure(self, departure: Departure) -> Self {
        Self { departure, ..self }
    }

    /// Fails if a record of this call may be collected under the roster of `view`, which does not show one.
    fn check_horizon(&self, view: &QuorumView) -> Result<(), ConsensusError> {
        let horizon = view.roster.get_log_checkpoints(view.log).get_horizon();
        match self.departure.get().is_some_and(|&version| version < horizon) {
            true => Err(self.report_unknown_outcome()),
            false => Ok(()),
        }
    }

    /// Makes the commit fail, without another ballot, once the slot of its first proposal holds another record.
    /// Its request ID must be random.
    pub fn with_fixed_slot(self) -> Self {
        Self { is_slot_fixed: true, ..self }
    }

    /// Returns the state of the log on which the caller builds its draft, or the result once the log has the request ID.
    pub async fn prepare(&mut self) -> Result<Step, ConsensusError> {
        if let Some(late_decision) = self.take_late_decision() {
            let decision = match select(Box::pin(self.run_attempts()), Box::pin(late_decision)).await {
                Either::Left((result, _)) => return result,
                Either::Right((decision, _)) => decision,
            };
            self.attested_slot = self.attested_slot.max(Some(decision.head.slot - 1));
            self.state = State::Decided(Box::new(decision.head.signed.clone()), decision);
        }
        self.run_attempts().await
    }

    async fn run_attempts(&mut self) -> Result<Step, ConsensusError> {
        loop {
            let prepared = match std::mem::take(&mut self.state) {
                State::Decided(record, decision) => {
                    return self.finish_commit(*record, decision).await.map(Step::Committed);
                }
                State::Answered(prepared, _) => Some(*prepared),
                State::Idle | State::Building(_) => None,
            };
            // Boxed, because callers nest this future several levels deep.
            match Box::pin(self.begin_attempt(prepared)).await {
                Ok(Some(context)) => return Ok(Step::Build(context)),
                Ok(None) => {}
                Err(failure) => Box::pin(self.handle_failure(failure)).await?,
            }
        }
    }

    /// Proposes `draft`, which rests on the last result of [`Self::prepare`]. The next one shows whether it is decided.
    ///
    /// An error in `draft` ends the commit, unless an earlier draft turns out to be decided.
    pub async fn propose<E: Send>(&mut self, draft: Result<Draft, E>) -> Result<(), CommitError<E>> {
        self.propose_during(draft, std::future::ready(true)).await
    }

    /// Like [`Self::propose`], for a draft whose content is in transit to its voters until `delivery` says
    /// whether it arrived. That time does not count toward the timeout.
    pub async fn propose_during<E: Send>(
        &mut self,
        draft: Result<Draft, E>,
        delivery: impl Future<Output = bool> + Send,
    ) -> Result<(), CommitError<E>> {
        let State::Building(build) = std::mem::take(&mut self.state) else { panic!("a draft needs a prepared commit") };
        let Build { basis, entry, start_time, mut guard } = *build;
        if draft.is_err() {
            guard.record_failure();
        }
        drop(guard);
        self.retry.extend_deadline(self.proposer.environment.get_time() - start_time);
        let result = match (draft, basis) {
            (Ok(draft), Basis::Local(view)) => Box::pin(self.propose_fast(view, entry, draft, delivery)).await,
            (Ok(draft), Basis::Promised(prepared)) => Box::pin(self.propose_draft(*prepared, entry, draft)).await,
            (Ok(_), Basis::Read) => {
                self.base_version = None;
                Ok(())
            }
            // This peer's head may be old, so only a quorum's answers justify a refusal.
            (Err(_), Basis::Local(view)) => {
                // They will probably confirm it, as for the creation of an existing file.
                self.base_version = self
                    .base_version
                    .into_iter()
                    .chain(view.head.and_then(|head| head.get_version().checked_sub(1)))
                    .min();
                self.fast_attempt_count = 0;
                Ok(())
            }
            (Err(refusal), basis) => {
                drop(basis);
                let is_decided = Box::pin(self.finalize_open_slot()).await?;
                self.lock.record_progress();
                return is_decided.then_some(()).ok_or(CommitError::Refused(refusal));
            }
        };
        match result {
            Ok(()) => Ok(()),
            Err(failure) => Ok(Box::pin(self.handle_failure(failure)).await?),
        }
    }

    /// Returns an error if the commit ends without a record.
    async fn handle_failure(&mut self, failure: Failure) -> Result<(), ConsensusError> {
        let error = match failure {
            Failure::Rejected(Rejection::Contended) if self.is_forwardable => return Err(ConsensusError::Contended),
            Failure::Refused(error) => error,
            Failure::Rejected(rejection) => match self.retry.wait_after(rejection).await {
                Ok(()) => return Ok(()),
                Err(rejection) => rejection.into(),
            },
        };
        if self.finalize_open_slot().await? {
            return Ok(());
        }
        if let ConsensusError::StaleLease(epoch) = error {
            self.proposer.record_expiry(self.request.log, epoch, self.retry.get_remaining_time()).await;
        }
        if !matches!(error, ConsensusError::Unavailable(_)) {
            self.lock.record_progress();
        }
        Err(error)
    }

    async fn finish_commit(&mut self, record: SignedRecord, decision: Decision) -> Result<Committed, ConsensusError> {
        let (Decision { head, mut replicas }, timeout) = (decision, self.retry.get_remaining_time());
        Box::pin(self.proposer.add_replicas(&head, &mut replicas, stream::pending().boxed(), timeout)).await;
        if self.proposer.count_missing_replicas(self.request.log, &replicas) > 0 {
            return Err(self.report_unknown_outcome());
        }
        replicas.remove(&self.proposer.environment.peer_id);
        self.lock.record_progress();
        Ok(Committed { record, head, replicas: replicas.into_iter().collect() })
    }

    fn report_unknown_outcome(&self) -> ConsensusError {
        self.proposer.metrics.unknown_outcomes.inc();
        ConsensusError::OutcomeUnknown
    }

    /// Decides the open slot, and returns whether the log then has the request ID.
    ///
    /// Rejections prove nothing about a record that has left: one vote is enough for another proposer to complete it.
    async fn finalize_open_slot(&mut self) -> Result<bool, ConsensusError> {
        let Some(slot) = self.open_slot else { return Ok(false) };
        let (proposer, CommitRequest { log, request_id, .. }) = (self.proposer, &self.request);
        let view = async {
            proposer.decide_slot(*log, slot, &mut self.retry).await?;
            // This peer has a head at or after the slot now, so the lookup covers the slot.
            proposer.reader.read_quorum(*log, vec![*request_id], &mut self.retry).await
        };
        let mut view = view.await.map_err(|_| self.report_unknown_outcome())?;
        let is_decided = self.adopt_result(&mut view).await.map_err(|_| self.report_unknown_outcome())?;
        if is_decided { Ok(true) } else { self.check_horizon(&view).map(|()| false) }
    }

    /// Takes the record of `view` that has the request ID as the result. Returns whether there is one.
    async fn adopt_result(&mut self, view: &mut QuorumView) -> Result<bool, Rejection> {
        let (needs_effect, timeout) = (!self.is_parent_intent, self.retry.get_remaining_time());
        self.proposer.resolve_request_intents(view, &self.request, needs_effect, timeout).await?;
        let Some((record, head)) = view.find_request(self.request.request_id).zip(view.head.clone()) else {
            return Ok(false);
        };
        self.state = State::Decided(Box::new(record.clone()), Decision { head, replicas: BTreeSet::new() });
        Ok(true)
    }

    /// Runs a round for `purpose`. Returns `None` as soon as this peer has another peer's record in the open slot.
    ///
    /// That record usually arrives before the answers, so the next attempt starts earlier. And the losers of a slot
    /// leave the queue of ballots together, instead of taking an exclusive period each.
    async fn prepare_while_slot_is_open(&self, purpose: &Purpose) -> Result<Option<Prepared<'a>>, Rejection> {
        let Proposer { logs, environment, client, .. } = self.proposer;
        // A commit with a fixed slot has no next attempt, and its caller uses the answers to its fast proposal.
        let is_fast = purpose.fast_proposal.is_some();
        let open_slot = self.open_slot.filter(|_| purpose.needs_exclusive_period || is_fast && !self.is_slot_fixed);
        let find_rival = || {
            let slot = open_slot.filter(|&slot| slot == logs.get_head_slot(purpose.log))?;
            logs.get_head(purpose.log).filter(|head| head.slot == slot && head.writer != environment.peer_id)
        };
        let start_time = environment.get_time();
        let loss = async {
            wait_until(self.lock.get_head_changes(), find_rival).await;
            let round_trip = client.get_log_group(purpose.log).map(|group| group.round_trip).unwrap_or_default();
            environment.sleep(environment.get_remaining_time(start_time + round_trip) / RETRY_SPACING_DIVISOR).await;
        };
        match select(pin!(self.proposer.prepare_ballot(purpose, &self.retry)), pin!(loss)).await {
            Either::Left((result, _)) => result.map(Some),
            Either::Right(_) => Ok(None),
        }
    }

    /// Waits without a ballot until this peer has the record of `slot`, but no longer than for an exclusive period.
    async fn wait_for_rival(&self, slot: Slot) {
        let (Proposer { logs, environment, metrics, reader, .. }, log) = (self.proposer, self.request.log);
        let timeout = self.proposer.estimate_commit_timeout(log).min(self.retry.get_remaining_time());
        let arrival = wait_until(self.lock.get_head_changes(), || (logs.get_head_slot(log) >= slot).then_some(()));
        let mut retry = Retry::new(environment, metrics, timeout);
        select(pin!(arrival), pin!(reader.wait_for_slot(log, slot, &[], &mut retry))).await;
    }

    /// Returns `None` if the request is decided, or its open slot is.
    async fn begin_attempt(&mut self, prepared: Option<Prepared<'a>>) -> Result<Option<BuildContext>, Failure> {
        let (proposer, log) = (self.proposer, self.request.log);
        let is_fast = prepared.is_some();
        let mut target_slot = self.open_slot.filter(|_| is_fast);
        let mut prepared = match prepared {
            Some(prepared) => prepared,
            None if self.is_slot_fixed
                && self.open_slot.is_some_and(|slot| slot <= proposer.logs.get_head_slot(log)) =>
            {
                let is_rival = |head: &CertifiedRecord| head.writer != proposer.environment.peer_id;
                let head = proposer.logs.get_head(log).filter(|head| is_rival(head));
                self.open_slot.take_if(|slot| head.is_some_and(|head| head.slot == *slot));
                return Err(ConsensusError::Unavailable("another record has taken the slot".to_owned()).into());
            }
            None if self.is_stale_in_contention() => return self.begin_refusal().await,
            None if let Some(context) = self.begin_fast_attempt().await => return Ok(Some(context)),
            None => {
                // Without the base, a refused write would close the next slot, and cost its writer the fast commit.
                let base_version =
                    self.base_version.filter(|_| self.retry.failure_count < MAX_ATTEMPTS_WITHOUT_EXCLUSIVE_PERIOD);
                let needs_exclusive_period = self.open_slot > Some(proposer.logs.get_head_slot(log));
                // The decision of the open slot releases this ballot from the queue, also if no gossip reports it.
                target_slot = self.open_slot.filter(|_| needs_exclusive_period);
                let purpose = Purpose { base_version, needs_exclusive_period, target_slot, ..self.build_purpose() };
                let Some(prepared) = self.prepare_while_slot_is_open(&purpose).await? else { return Ok(None) };
                prepared
            }
        };
        self.attested_slot = self.attested_slot.max(prepared.find_attested_slot());
        self.observed_bounds.get_or_insert_with(|| prepared.view.compute_bounds());
        if self.adopt_result(&mut prepared.view).await? {
            if let State::Decided(_, decision) = &mut self.state
                && prepared.is_assembled
            {
                decision.replicas = proposer.list_other_voters(&decision.head);
                prepared.ballot_guard.is_certified = is_fast && decision.head.ballot.is_fast();
            }
            return Ok(None);
        }
        self.check_horizon(&prepared.view)?;
        if target_slot.is_some_and(|slot| slot <= prepared.view.get_head_slot()) {
            // Another record has taken the slot, which is the only one that the promises have closed.
            return Err(Rejection::Outdated.into());
        }
        if let Some((election, slot)) = prepared.election.take().zip(target_slot) {
            drop(prepared);
            select(election, pin!(self.wait_for_rival(slot))).await;
            return Err(Rejection::Outdated.into());
        }
        if !prepared.is_promised {
            return Err(self.explain_missing_promises(prepared).await);
        }
        // The votes for a fast head may follow the promises, which then miss the requests just before it.
        let has_fast_head = prepared.view.head.as_ref().is_some_and(|head| head.ballot.is_fast());
        if has_fast_head && !prepared.view.is_lookup_complete() {
            return Err(Rejection::Outdated.into());
        }
        self.open_slot.take_if(|slot| *slot <= prepared.view.get_head_slot());
        if let Some(proposal) = proposer.select_vote(&prepared, &self.retry).await? {
            let request_id = self.request.request_id;
            let record_id = if self.is_parent_intent { request_id.derive_intent_id() } else { request_id };
            if proposal.record.request_id == record_id && matches!(log, LogId::File(_)) {
                return self.propose_own_record(prepared, proposal).await.map(|()| None);
            }
            proposer.propose_record(prepared, proposal, Durability::Quorum, &self.retry).await?;
            return Err(Rejection::Outdated.into());
        }
        let context = self.build_context(&prepared.view).await?;
        self.begin_build(Basis::Promised(Box::new(prepared)), &context);
        Ok(Some(context))
    }

    /// Checks the lease of `view`, and describes it for the next draft.
    async fn build_context(&self, view: &QuorumView) -> Result<BuildContext, Failure> {
        self.check_horizon(view)?;
        view.check_claim(self.request.claim, self.proposer.environment.peer_id)?;
        self.proposer.check_server_count(view.log)?;
        self.proposer.check_acceptor_count(view)?;
        let context = self.proposer.build_context(&self.request, view, self.retry.get_remaining_time()).await?;
        Ok(BuildContext { attempt: self.build_count, sent_key_version: self.sent_key_version, ..context })
    }

    fn begin_build(&mut self, basis: Basis<'a>, context: &BuildContext) {
        self.build_count += 1;
        let (entry, start_time) = (context.entry.clone(), self.proposer.environment.get_time());
        self.state = State::Building(Box::new(Build { basis, entry, start_time, guard: self.lock.begin_build() }));
    }

    fn build_purpose(&self) -> Purpose {
        let (CommitRequest { log, claim, .. }, request_ids) = (&self.request, self.request.list_request_ids());
        Purpose {
            request_ids,
            is_forwardable: self.is_forwardable,
            links: self.links.clone(),
            ..Purpose::new(*log, *claim)
        }
    }

    /// Some acceptors saw a live lease. That refuses the commit only if their answers show the log's current state.
    async fn explain_missing_promises(&mut self, prepared: Prepared<'_>) -> Failure {
        self.proposer.reader.send_missing_head(&prepared.view);
        if let Some(slot) = prepared.view.find_undecided_slot() {
            // The slot may hold the release, or an earlier attempt of this request.
            drop(prepared);
            let result = self.proposer.decide_slot(self.request.log, slot, &mut self.retry).await;
            return result.err().unwrap_or(Rejection::Outdated).into();
        }
        match prepared.view.check_claim(self.request.claim, self.proposer.environment.peer_id) {
            Err(error) if prepared.view.is_after_head() => error.into(),
            _ => Rejection::Outdated.into(),
        }
    }

    async fn propose_draft(
        &mut self,
        prepared: Prepared<'_>,
        entry: Option<Entry>,
        draft: Draft,
    ) -> Result<(), Failure> {
        let (proposer, CommitRequest { request_id, claim, .. }) = (self.proposer, &self.request);
        if proposer.roster.get_roster().key_version != prepared.view.roster.key_version {
            // Nothing sealed under the superseded key has to leave this peer.
            return Err(Rejection::Outdated.into());
        }
        if proposer.client.get_log_group(self.request.log)?.generation != prepared.ballot_guard.group.generation {
            // The acceptors that promised were replaced during a slow build, and may have been turned off.
            return Err(Rejection::Outdated.into());
        }
        let proposal = proposer.build_proposal(&prepared.view, entry, (*request_id, *claim), draft)?;
        let is_decided = |entry: &&Entry| prepared.view.find_request(entry.request_id).is_some();
        if let Some(entry) = proposal.record.list_new_entries().into_iter().find(is_decided) {
            return Err(ConsensusError::Forbidden(format!("request {} is decided already", entry.request_id)).into());
        }
        self.propose_own_record(prepared, proposal).await
    }

    async fn propose_own_record(&mut self, prepared: Prepared<'_>, proposal: Arc<Proposal>) -> Result<(), Failure> {
        if !prepared.is_next_slot_closed() {
            // The next promises must close it, whatever they think of the base.
            self.base_version = None;
            return Err(Rejection::Outdated.into());
        }
        self.record_departure(&proposal);
        let decision = self.proposer.propose_record(prepared, proposal, Durability::Replicas, &self.retry).await?;
        self.state = State::Decided(Box::new(decision.head.signed.clone()), decision);
        Ok(())
    }

    fn record_departure(&mut self, proposal: &Proposal) {
        self.departure.get_or_init(|| proposal.record.roster_version);
        (self.open_slot, self.sent_key_version) = (Some(proposal.record.slot), Some(proposal.record.key_version));
    }
}
