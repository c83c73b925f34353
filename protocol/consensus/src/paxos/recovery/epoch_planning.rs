//! Begins an epoch in each shard that cannot reach a ready quorum by catch-ups and handovers.
//!
//! An acceptor that is not ready tells the roster's acceptors. One of those surveys the shard, and commits the plan.

mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use event_listener::Event;
use futures::StreamExt;
use futures::future::{Either, join_all, select};
use futures::stream::FuturesUnordered;
use meshdrive_core::environment::wait_until;
use meshdrive_core::epoch::EpochPlan;
use meshdrive_core::ids::{PeerId, ShardId, Slot};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;
use meshdrive_roster::RosterChange;
use parking_lot::Mutex;

pub(super) use self::survey::Planner;
use self::survey::Survey;
use super::Recovery;
use super::catch_up::{HAND_BACK_TIMEOUTS, RETRY_DELAY};
use crate::heads::list_active_acceptors;
use crate::paxos::acceptor::is_acceptor;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::client::batcher::BATCH_TIMEOUT;
use crate::paxos::messages::epochs::{ReadState, RequestEpoch};
use crate::paxos::{CommitError, Draft, QueueWait, Step};

/// How often an acceptor reports the shards in which it is not ready. Most catch-ups end before the first report.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// How long an urgent report waits for the other shards' tasks.
const REQUEST_BATCH_DELAY: Duration = Duration::from_millis(5);
/// Each acceptor of the roster leaves each live one before it this long to begin an epoch.
const PLANNER_STAGGER: Duration = Duration::from_secs(2);
/// How long a survey waits for an acceptor that seems to be down, besides the round trips, and for one that is live.
const ACCEPTOR_TIMEOUTS: RangeInclusive<Duration> = Duration::from_millis(300)..=BATCH_TIMEOUT;
/// How often a wait for a server checks that it is still live.
const LIVENESS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct EpochRequests {
    /// The shards in which this acceptor has not been ready since it last looked.
    stalled_shards: Mutex<BTreeSet<ShardId>>,
    /// The shards that this acceptor of the roster has been asked to survey.
    requested_shards: Mutex<BTreeSet<ShardId>>,
    /// Whether a catch-up has found no quorum that is caught up, since the last report.
    is_urgent: AtomicBool,
    changes: Event,
}

impl Recovery {
    pub(super) fn serve_epoch_requests(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, sender, RequestEpoch(shards)| {
            let roster = this.roster.get_roster();
            let is_own =
                |&shard: &ShardId| shard != ShardId::ROSTER && list_active_acceptors(&roster, shard).contains(&sender);
            this.epoch_requests.requested_shards.lock().extend(shards.into_iter().filter(is_own));
            this.epoch_requests.changes.notify(usize::MAX);
        });
    }

    /// Returns the shards for which this peer is about to find out whether they need an epoch.
    pub fn list_surveyed_shards(&self) -> BTreeSet<ShardId> {
        self.epoch_requests.requested_shards.lock().clone()
    }

    /// Reports `shard` to the roster's acceptors until this acceptor is ready in it. With `is_urgent`, it begins at once.
    pub(super) fn report_stall(&self, shard: ShardId, is_urgent: bool) {
        if shard != ShardId::ROSTER {
            self.epoch_requests.stalled_shards.lock().insert(shard);
            self.epoch_requests.is_urgent.fetch_or(is_urgent, Ordering::Relaxed);
            self.epoch_requests.changes.notify(usize::MAX);
        }
    }

    pub(super) async fn request_epochs(self: Arc<Self>) {
        let EpochRequests { stalled_shards, is_urgent, changes, .. } = &self.epoch_requests;
        loop {
            wait_until(changes, || (!stalled_shards.lock().is_empty()).then_some(())).await;
            let urgency = wait_until(changes, || is_urgent.load(Ordering::Relaxed).then_some(()));
            _ = self.environment.run_with_timeout(REQUEST_INTERVAL, urgency).await;
            self.environment.sleep(REQUEST_BATCH_DELAY).await;
            is_urgent.store(false, Ordering::Relaxed);
            let mut shards = Vec::from_iter(std::mem::take(&mut *stalled_shards.lock()));
            let roster = self.roster.get_roster();
            // An epoch of the roster log replaces a local one, which has no fast commits.
            let has_local_epoch = |shard| {
                roster.epochs.get_newest_id(shard).is_local() && is_acceptor(&roster, shard, self.environment.peer_id)
            };
            shards.retain(|&shard| self.acceptor.needs_catch_up(shard) || has_local_epoch(shard));
            stalled_shards.lock().extend(&shards);
            if !shards.is_empty() {
                let acceptors = roster.roster_shard.get_acceptor_set().acceptors.clone();
                self.environment.notify(acceptors, &RequestEpoch(shards));
                self.environment.sleep(RETRY_DELAY).await;
            }
        }
    }

    pub(super) async fn begin_epochs(self: Arc<Self>) {
        let EpochRequests { requested_shards, changes, .. } = &self.epoch_requests;
        loop {
            wait_until(changes, || (!requested_shards.lock().is_empty()).then_some(())).await;
            let index = self.roster.get_roster().roster_shard.get_acceptor_set().find_index(self.environment.peer_id);
            let Some(index) = index else {
                requested_shards.lock().clear();
                continue;
            };
            // A survey that waited for the roster's own cold start would be outdated.
            if self.reader.read_latest(LogId::Roster, STEP_TIMEOUT).await.is_err() {
                self.environment.sleep(RETRY_DELAY).await;
                continue;
            }
            let (old_roster, old_shards) = (self.roster.get_roster(), self.list_surveyed_shards());
            let predecessors = old_roster.roster_shard.get_acceptor_set().acceptors.iter().take(index);
            let live_count = predecessors.filter(|&&acceptor| !self.is_suspect(acceptor)).count();
            self.environment.sleep(PLANNER_STAGGER * live_count as u32).await;
            let roster = self.roster.get_roster();
            // An acceptor that is not ready in a new generation asks again.
            let is_outdated = |&shard: &ShardId| {
                old_shards.contains(&shard) && roster.get_shard(shard) != old_roster.get_shard(shard)
            };
            requested_shards.lock().retain(|shard| !is_outdated(shard));
            let shards = self.list_surveyed_shards();
            let surveys = self.find_stalled_shards(&roster, &shards).await;
            if !surveys.is_empty() {
                self.decide_epoch(&surveys).await;
            }
            requested_shards.lock().retain(|shard| !shards.contains(shard));
        }
    }

    /// Returns a survey of all servers for each of `shards` that needs an epoch, and whose acceptors answer.
    async fn find_stalled_shards<'a>(&self, roster: &'a Roster, shards: &BTreeSet<ShardId>) -> Vec<Survey<'a>> {
        let survey_if_stalled = async |&shard: &ShardId| {
            let acceptors = list_active_acceptors(roster, shard);
            let mut survey = self.survey_acceptors(roster, shard, Planner::Roster).await?;
            let others =
                Vec::from_iter(roster.iterate_servers().map(|server| server.id).filter(|id| !acceptors.contains(id)));
            if survey.accepts_other_states() {
                survey.reports.extend(
                    self.survey_shard(roster, shard, Planner::Roster, &others, HAND_BACK_TIMEOUTS).await.reports,
                );
            }
            Some(survey)
        };
        let results = FuturesUnordered::from_iter(shards.iter().map(survey_if_stalled));
        let mut results = pin!(results.filter_map(std::future::ready));
        let mut surveys = Vec::from_iter(results.next().await);
        // A shard whose acceptor does not answer is left to the next record.
        let collect_others = results.for_each(|survey| {
            surveys.push(survey);
            std::future::ready(())
        });
        _ = self.environment.run_with_timeout(*HAND_BACK_TIMEOUTS.start(), collect_others).await;
        surveys
    }

    /// Returns a survey of the acceptors of `shard`, if that needs an epoch and they answer.
    pub(super) async fn survey_acceptors<'a>(
        &self,
        roster: &'a Roster,
        shard: ShardId,
        planner: Planner,
    ) -> Option<Survey<'a>> {
        let acceptors = list_active_acceptors(roster, shard);
        let survey = self.survey_shard(roster, shard, planner, &acceptors, ACCEPTOR_TIMEOUTS).await;
        survey.select_participants().map(|_| survey)
    }

    /// Surveys the participants that `surveys` have selected again, and plans an epoch for the shards that still need one.
    ///
    /// During one survey, knowledge may move from an acceptor that has not answered yet to one that has, and the former
    /// may then lose its disk. Two surveys with the same boot IDs rule that out.
    pub(super) async fn plan_epoch(&self, roster: &Roster, surveys: &[Survey<'_>]) -> EpochPlan {
        let confirm_survey = async |survey: &Survey<'_>| {
            let is_unchanged = roster.get_shard(survey.shard) == survey.roster.get_shard(survey.shard);
            let expected = survey.select_participants().filter(|_| is_unchanged)?;
            let servers = Vec::from_iter(expected.iter().map(|&(server, _)| server));
            let participants = self
                .survey_shard(roster, survey.shard, survey.planner, &servers, ACCEPTOR_TIMEOUTS)
                .await
                .select_participants()?;
            participants.iter().all(|boot| expected.contains(boot)).then_some((survey.shard, participants))
        };
        let (mut boot_ids, mut shards) = (BTreeMap::new(), Vec::new());
        for (shard, participants) in join_all(surveys.iter().map(confirm_survey)).await.into_iter().flatten() {
            if participants.iter().all(|&(server, id)| *boot_ids.entry(server).or_insert(id) == id) {
                shards.push((shard, participants.into_iter().map(|(server, _)| server).collect()));
            }
        }
        EpochPlan { boot_ids: boot_ids.into_iter().collect(), shards }
    }

    async fn survey_shard<'a>(
        &self,
        roster: &'a Roster,
        shard: ShardId,
        planner: Planner,
        servers: &[PeerId],
        timeouts: RangeInclusive<Duration>,
    ) -> Survey<'a> {
        let iterate_servers = || roster.iterate_servers().map(|server| server.id);
        let lost_servers = Vec::from_iter(iterate_servers().filter(|&id| self.roster.is_lost(id)));
        let absent_servers = Vec::from_iter(iterate_servers().filter(|&id| self.is_absent(id)));
        let read_state = async |&server: &PeerId| {
            let read_status = || self.read_state(shard, server, ReadState::GetStatus);
            Some((server, self.call_while_responsive(server, timeouts.clone(), read_status).await?))
        };
        let servers = servers.iter().filter(|server| !lost_servers.contains(server));
        let mut replies = FuturesUnordered::from_iter(servers.map(read_state));
        let round_trip = self.client.get_newest_group(shard).map(|group| group.round_trip).unwrap_or_default();
        let grace_deadline = self.environment.get_time() + *timeouts.start() + round_trip * 3;
        let mut survey = Survey { roster, shard, planner, reports: BTreeMap::new(), lost_servers, absent_servers };
        while !survey.has_ready_quorum() {
            let is_sufficient = survey.select_participants().is_some();
            let timeout =
                if is_sufficient { self.environment.get_remaining_time(grace_deadline) } else { *timeouts.end() };
            let Ok(Some(reply)) = self.environment.run_with_timeout(timeout, replies.next()).await else { break };
            survey.reports.extend(reply);
        }
        survey
    }

    /// Repeats `call` until it succeeds. It gives up at the end of `timeouts`, or from their start if `server` is suspect.
    pub(super) async fn call_while_responsive<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        server: PeerId,
        timeouts: RangeInclusive<Duration>,
        call: impl Fn() -> F,
    ) -> Option<T> {
        let environment = &self.environment;
        // A request to a server that has not started yet may never arrive. On a slow link, a copy would delay the reply.
        let replies = pin!(async {
            let mut calls = FuturesUnordered::new();
            loop {
                calls.push(call());
                match environment.run_with_timeout(STEP_TIMEOUT, calls.next()).await {
                    Ok(Some(Ok(reply))) => return reply,
                    Ok(_) => environment.sleep(RETRY_DELAY).await,
                    Err(_) => {}
                }
            }
        });
        let failure = async {
            environment.sleep(*timeouts.start() + self.client.estimate_round_trip(server) * 3).await;
            while !self.is_suspect(server) {
                environment.sleep(LIVENESS_INTERVAL).await;
            }
        };
        match environment.run_with_timeout(*timeouts.end(), select(replies, pin!(failure))).await {
            Ok(Either::Left((reply, _))) => Some(reply),
            _ => None,
        }
    }

    /// Begins an epoch in the shards of `surveys`, by a roster record.
    ///
    /// A transfer that is under way may still make such a shard ready, and the epoch then stops it. So this server does
    /// not report ready until the slot is decided.
    async fn decide_epoch(&self, surveys: &[Survey<'_>]) {
        let (_suspension, mut proposed_slot) = (self.suspend_readiness(), 0);
        match self.commit_plan(surveys, &mut proposed_slot).await {
            Ok(()) => tracing::info!("shards without a ready quorum continue in a new epoch"),
            Err(CommitError::Refused(())) => {}
            Err(CommitError::Consensus(cause)) => tracing::debug!(%cause, "cannot begin an epoch"),
        }
        while let Err(cause) = self.proposer.fill_slot(LogId::Roster, proposed_slot, STEP_TIMEOUT).await {
            tracing::debug!(proposed_slot, %cause, "cannot decide the slot of an epoch");
            self.environment.sleep(RETRY_DELAY).await;
        }
    }

    /// Plans after the promises. A server that starts later sees those, and decides the slot before it reports ready.
    async fn commit_plan(&self, surveys: &[Survey<'_>], proposed_slot: &mut Slot) -> Result<(), CommitError<()>> {
        let request = self.proposer.build_control_request(LogId::Roster);
        let mut commit = self.proposer.begin_commit(request, QueueWait::WhileProgressing).await?;
        while let Step::Build(context) = commit.prepare().await? {
            let plan = self.plan_epoch(&context.roster, surveys).await;
            let change = Some(plan).filter(|plan| !plan.shards.is_empty()).map(RosterChange::BeginEpoch);
            let change = change.filter(|change| self.roster.validate_change(change).is_ok());
            if change.is_some() {
                *proposed_slot = context.roster.version + 1;
            }
            commit.propose(change.map(|change| Draft::Control(change.encode())).ok_or(())).await?;
        }
        Ok(())
    }
}
