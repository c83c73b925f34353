//! The catch-up that an acceptor makes after every start, before it counts toward any quorum.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::certificate::Incarnation;
use meshdrive_core::ids::{Generation, PeerId, ShardId};
use meshdrive_core::roster::{Roster, Shard};
use meshdrive_roster::ACCEPTOR_COUNT;

use super::transfer::{Source, have_same_incarnations};
use super::{MIN_PARTICIPANT_COUNT, Recovery};
use crate::paxos::acceptor::GenerationState;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::client::batcher::{BATCH_TIMEOUT, compute_resend_period};
use crate::paxos::messages::{Rejection, RequiredState, ShardAction, ShardQuery, ShardReport};
use crate::paxos::quorum::{Group, Round};

/// The same for a server that a cold start can do without. If that was not restored, it has newer records.
pub(super) const HAND_BACK_TIMEOUTS: RangeInclusive<Duration> = Duration::from_secs(2)..=STEP_TIMEOUT;

/// The delay after a failed step. It has no jitter, so that the shards' next requests share a message.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The delays of a catch-up while its shard seems to need an epoch. On a slow link, more attempts would displace the survey.
const EPOCH_BACKOFF: Backoff = Backoff::new(STEP_TIMEOUT, BATCH_TIMEOUT);
/// How often a catch-up that waits checks which acceptors have been down for the repair delay.
const ABSENCE_INTERVAL: Duration = Duration::from_secs(1);

/// The answers that a round returns if no quorum gives the preferred one.
enum Fallback {
    /// Those of all other acceptors that are not lost, except perhaps the one at this index.
    AllBut(Option<usize>),
    /// Those that rule the quorum out.
    Early,
}

impl Recovery {
    /// Makes this acceptor ready whenever it is not, and returns when the generation is retired or abandoned.
    pub(super) async fn maintain_readiness(&self, shard: ShardId, generation: Generation) {
        let mut epoch_backoff = EPOCH_BACKOFF;
        loop {
            let roster = self.roster.get_roster();
            let changes = self.acceptor.get_shard(shard).generation_changes.listen();
            let read_flags = |state: &mut GenerationState| (state.is_ready(), state.is_abandoned);
            let Ok((is_ready, false)) = self.acceptor.update_generation(shard, generation, read_flags) else { return };
            if is_ready {
                self.acceptor.request_link_syncs(shard, generation);
            }
            if !is_ready || roster.epochs.get_newest_id(shard).is_local() {
                self.report_stall(shard, false);
            }
            if is_ready || !self.logs.heads.is_current(shard) {
                changes.await;
            } else if let Err(cause) = Box::pin(self.recover_state(shard, generation)).await {
                tracing::debug!(%shard, generation, %cause, "the shard is not caught up yet");
                if cause == Rejection::NeedsEpoch {
                    self.wait_for_epoch(shard, &roster, epoch_backoff.take_delay()).await;
                } else {
                    // A change, such as another acceptor's start, ends the delay early.
                    _ = self.environment.run_with_timeout(RETRY_DELAY, changes).await;
                }
            } else {
                self.acceptor.get_shard(shard).generation_changes.notify(usize::MAX);
            }
        }
    }

    /// Waits until `shard` has a later generation or epoch than in `roster`, for at most `timeout`. Quorum syncs wait meanwhile.
    async fn wait_for_epoch(&self, shard: ShardId, roster: &Roster, timeout: Duration) {
        self.shards_without_quorum.lock().insert(shard);
        _ = self.environment.run_with_timeout(timeout, self.wait_for_shard_change(shard, roster)).await;
        self.shards_without_quorum.lock().remove(&shard);
        self.acceptor.get_shard(shard).generation_changes.notify(usize::MAX);
    }

    /// Takes the next step toward readiness.
    async fn recover_state(&self, shard: ShardId, generation: Generation) -> Result<(), Rejection> {
        let read_flags =
            |state: &mut GenerationState| (state.has_gap_index(), state.is_caught_up, state.has_previous_state());
        let (has_gap_index, is_caught_up, has_previous_state) =
            self.acceptor.update_generation(shard, generation, read_flags)?;
        if !has_gap_index {
            self.history.build_gap_index(shard).await?;
            return self
                .acceptor
                .update_generation(shard, generation, |state| state.mark_gap_index(&*self.environment.database));
        }
        let roster = self.roster.get_roster();
        let is_handover_open = roster.get_shard(shard).is_some_and(|row| row.complete_generation < generation);
        if !has_previous_state && generation > 0 && generation == roster.epochs.get_first_generation(shard) {
            // This acceptor has entered the epoch, and with it the state that the generation begins with.
            self.environment.database.sync().await?;
            self.finish_handover(shard, generation)
        } else if !is_caught_up {
            self.catch_up(&self.client.get_group(&roster, shard, generation)?).await
        } else if is_handover_open {
            self.take_over_state(&self.client.get_group(&roster, shard, generation - 1)?).await
        } else {
            // After a handover the old acceptors have dropped their state, and a quorum of the new ones has it.
            self.inherit_state(self.client.get_group(&roster, shard, generation)?).await
        }
    }

    /// Merges the state of one ready acceptor of `group`, which includes that of a quorum of the previous generation.
    ///
    /// This is no catch-up and needs no quorum: a caught-up acceptor has forgotten nothing in its own generation.
    async fn inherit_state(&self, group: Group) -> Result<(), Rejection> {
        let group = &Group { quorum_size: 1, ..group };
        let changes = &self.acceptor.get_shard(group.shard).generation_changes;
        self.merge_found_sources(group, false, || {
            run_until_change(self.find_inheritance_sources(group), changes.listen())
        })
        .await?;
        self.finish_handover(group.shard, group.generation)
    }

    /// Returns one ready acceptor of `group`, or all others if every disk predates the generation and this one is not empty.
    ///
    /// A quorum had the generation's state, so the latter happens only after a quorum was restored from backups. A file
    /// shard then needs a new epoch instead.
    async fn find_inheritance_sources(&self, group: &Group) -> Result<Vec<Source>, Rejection> {
        let is_ready = |report: &ShardReport| report.is_caught_up && report.has_previous_state;
        let read_source = |acceptor| self.read_votes(group, acceptor, RequiredState::Any, None);
        let mut first_round = self.call_other_acceptors(group, Fallback::AllBut(None), read_source, is_ready).await?;
        if let Some(index) = first_round.iter().position(|source| is_ready(&source.value)) {
            return Ok(vec![first_round.swap_remove(index)]);
        }
        if group.shard != ShardId::ROSTER || !self.acceptor.has_had_state(group.shard) {
            return Err(Rejection::CatchingUp);
        }
        // As in a cold start, two rounds with the same incarnations show one instant.
        let second_round = self.call_other_acceptors(group, Fallback::AllBut(None), read_source, is_ready).await?;
        let is_state_lost = have_same_incarnations(&first_round, &second_round)
            && second_round.iter().all(|source| !source.value.has_previous_state);
        is_state_lost.then_some(second_round).ok_or(Rejection::CatchingUp)
    }

    async fn catch_up(&self, group: &Group) -> Result<(), Rejection> {
        let Group { shard, generation, .. } = *group;
        // A round that waits for an acceptor begins again as soon as that acceptor announces its start.
        let changes = &self.acceptor.get_shard(shard).generation_changes;
        let incarnation = self.acceptor.update_generation(shard, generation, |state| state.get_incarnation())?;
        // Otherwise a start after a power loss could repeat the counter, and later be superseded by this incarnation.
        self.environment.database.sync().await?;
        let absent = self.find_absent_acceptor(group);
        let find_sources = || async move {
            let absence_change = pin!(async {
                while self.find_absent_acceptor(group) == absent {
                    self.environment.sleep(ABSENCE_INTERVAL).await;
                }
            });
            run_until_change(self.find_sources(group, incarnation, absent), select(changes.listen(), absence_change))
                .await
        };
        let sources = self.merge_found_sources(group, false, find_sources).await?;
        self.acceptor
            .update_generation(shard, generation, |state| self.finish_catch_up(state, incarnation, &sources))?
    }

    /// Returns a quorum of other acceptors that are caught up or, in a cold start, all others that may have voted.
    /// The acceptor at index `absent` need not be among those.
    async fn find_sources(
        &self,
        group: &Group,
        incarnation: Incarnation,
        absent: Option<usize>,
    ) -> Result<Vec<Source>, Rejection> {
        let has_quorum =
            |sources: &[Source]| sources.iter().filter(|source| source.value.is_caught_up).count() >= group.quorum_size;
        self.reserve_incarnation(group, incarnation, absent).await?;
        let unstarted = self.find_unstarted_acceptor(group)?;
        let omitted = unstarted.or(absent);
        let first_round = self.run_catch_up_round(group, incarnation, omitted).await?;
        if has_quorum(&first_round) {
            return Ok(first_round);
        }
        self.prepare_cold_start(group, &first_round).await?;
        // During one round, state may move from an acceptor that has not answered yet to one that has, and the former
        // may then lose its disk. A second round with the same incarnations rules that out.
        let second_round = self.run_catch_up_round(group, incarnation, omitted).await?;
        if has_quorum(&second_round) {
            return Ok(second_round);
        }
        self.check_omission(group, unstarted, &second_round)?;
        self.check_absence(group, absent.filter(|_| unstarted.is_none()), &second_round)?;
        have_same_incarnations(&first_round, &second_round).then_some(second_round).ok_or(Rejection::Outdated)
    }

    /// Fails if `group`, whose other acceptors are `sources`, may have decided saves that a restore has undone. Such a
    /// shard continues only in a new epoch.
    ///
    /// The roster log has no epochs, since its records name their branch. It first takes back those that any server has.
    async fn prepare_cold_start(&self, group: &Group, sources: &[Source]) -> Result<(), Rejection> {
        let (roster, Group { shard, generation, .. }) = (self.roster.get_roster(), group);
        let is_first_run = self.acceptor.update_generation(*shard, *generation, |state| state.is_first_run)?;
        if is_first_run && sources.iter().all(|source| source.value.is_first_run) {
            return Ok(());
        } else if self.needs_epoch(group) {
            self.report_stall(*shard, true);
            return Err(Rejection::NeedsEpoch);
        } else if *shard != ShardId::ROSTER {
            return Ok(());
        }
        let servers = roster.iterate_servers().map(|server| server.id);
        let others = servers.filter(|server| !group.acceptors.contains(server) && !self.roster.is_lost(*server));
        let pull_records = |server| {
            self.call_while_responsive(server, HAND_BACK_TIMEOUTS, move || self.roster.pull_all_records(server))
        };
        join_all(others.map(pull_records)).await;
        Ok(())
    }

    /// Returns whether a cold start of `group` needs a new epoch.
    ///
    /// A founding generation is too small to decide the records of files. A process that a local epoch names has
    /// forgotten nothing in it, and needs the cold start only for the incarnations, which belong to the generation.
    fn needs_epoch(&self, group: &Group) -> bool {
        let (roster, is_founding) =
            (self.roster.get_roster(), |row: &Shard| row.is_founding_generation(group.generation));
        group.shard != ShardId::ROSTER
            && !roster.get_shard(group.shard).is_some_and(is_founding)
            && !self.is_local_participant(&roster, group.shard, group.generation)
    }

    /// Returns the index of an acceptor that a cold start need not wait for, because it seems never to have started.
    ///
    /// An acceptor whose boot ID the generation does not name votes only after it has announced an incarnation to 3 of
    /// the other 4, of which at most 2 lose their disks. So if those 4 know none, it has never voted. That holds for
    /// only one acceptor of a full set.
    fn find_unstarted_acceptor(&self, group: &Group) -> Result<Option<usize>, Rejection> {
        let (roster, Group { shard, generation, .. }) = (self.roster.get_roster(), group);
        let set = roster.get_acceptor_set(*shard, *generation).ok_or(Rejection::Outdated)?;
        if set.acceptors.len() < ACCEPTOR_COUNT
            || roster.merge_generations.contains(&(*shard, *generation))
            || set.acceptors.iter().any(|&acceptor| self.roster.is_lost(acceptor))
        {
            return Ok(None);
        }
        let vector = self.acceptor.update_generation(*shard, *generation, |state| state.get_incarnations().to_vec())?;
        let is_unknown =
            |&index: &usize| vector[index] == Incarnation::default() && set.get_boot_id(set.acceptors[index]).is_none();
        let mut indexes = (0..vector.len()).filter(is_unknown);
        Ok(indexes.next().filter(|_| indexes.next().is_none()))
    }

    /// Fails if `sources` lack the acceptor at index `omitted` and know an incarnation of it. It stores that
    /// incarnation, so the next attempt waits for the acceptor.
    fn check_omission(&self, group: &Group, omitted: Option<usize>, sources: &[Source]) -> Result<(), Rejection> {
        let is_missing = |&index: &usize| sources.iter().all(|source| source.acceptor != group.acceptors[index]);
        let Some(index) = omitted.filter(is_missing) else { return Ok(()) };
        let known = sources.iter().filter_map(|source| source.incarnations.get(index)).copied().max();
        self.acceptor.update_generation(group.shard, group.generation, |state| {
            state.raise_incarnation(index, known.unwrap_or_default(), &*self.environment.database);
            let is_unknown = known.max(Some(state.get_incarnations()[index])) == Some(Incarnation::default());
            is_unknown.then_some(()).ok_or(Rejection::Outdated)
        })?
    }

    /// Returns the index of an acceptor that has been down for the repair delay, if `group` can do without it.
    fn find_absent_acceptor(&self, group: &Group) -> Option<usize> {
        let has_spare = group.acceptors.len() > MIN_PARTICIPANT_COUNT
            && !group.acceptors.iter().any(|&acceptor| self.roster.is_lost(acceptor));
        let is_absent = |&acceptor: &PeerId| acceptor != self.environment.peer_id && self.is_absent(acceptor);
        group.acceptors.iter().position(is_absent).filter(|_| has_spare)
    }

    /// Fails if `sources` lack the acceptor at index `absent`, and wiped disks leave the others without a quorum.
    fn check_absence(&self, group: &Group, absent: Option<usize>, sources: &[Source]) -> Result<(), Rejection> {
        if !absent.is_some_and(|index| sources.iter().all(|source| source.acceptor != group.acceptors[index])) {
            return Ok(());
        }
        let roster = self.roster.get_roster();
        let is_complete = roster.get_shard(group.shard).is_some_and(|row| row.complete_generation >= group.generation);
        let has_disk = |is_first_run: bool, has_previous_state| !is_first_run && (has_previous_state || !is_complete);
        let read_own_flag = |state: &mut GenerationState| has_disk(state.is_first_run, state.has_previous_state());
        let disk_count = usize::from(self.acceptor.update_generation(group.shard, group.generation, read_own_flag)?)
            + sources.iter().filter(|it| has_disk(it.value.is_first_run, it.value.has_previous_state)).count();
        (disk_count >= group.quorum_size).then_some(()).ok_or(Rejection::CatchingUp)
    }

    /// Stores `incarnation` on a quorum of other acceptors before any of them uses it to supersede an answer.
    ///
    /// Every later start meets that reservation and picks a higher incarnation, even with an empty disk. Otherwise an
    /// incarnation that reached only one acceptor could supersede its successor after that has become ready.
    async fn reserve_incarnation(
        &self,
        group: &Group,
        incarnation: Incarnation,
        absent: Option<usize>,
    ) -> Result<(), Rejection> {
        if self.acceptor.update_generation(group.shard, group.generation, |state| state.is_reserved)? {
            return Ok(());
        }
        let action = ShardAction::ReserveIncarnation(incarnation);
        let query = ShardQuery { required_state: RequiredState::Any, incarnation: None, action };
        let send_reservation = move |acceptor| async move {
            let source = self.send_query(group, acceptor, query).await?;
            self.check_own_incarnation(group, incarnation, &source.value.reservations).map(|()| source)
        };
        self.call_other_acceptors(group, Fallback::AllBut(absent), send_reservation, |_| true).await?;
        self.acceptor.update_generation(group.shard, group.generation, |state| {
            state.is_reserved = state.get_incarnation() == incarnation;
        })
    }

    async fn run_catch_up_round(
        &self,
        group: &Group,
        incarnation: Incarnation,
        omitted: Option<usize>,
    ) -> Result<Vec<Source>, Rejection> {
        let read_source = move |acceptor| async move {
            let source = self.read_votes(group, acceptor, RequiredState::Any, Some(incarnation)).await?;
            self.check_own_incarnation(group, incarnation, &source.incarnations).map(|()| source)
        };
        let is_first_run =
            self.acceptor.update_generation(group.shard, group.generation, |state| state.is_first_run)?;
        let fallback =
            if self.needs_epoch(group) && !is_first_run { Fallback::Early } else { Fallback::AllBut(omitted) };
        self.call_other_acceptors(group, fallback, read_source, |report| report.is_caught_up).await
    }

    /// Returns a quorum of other acceptors' answers that pass `is_preferred`, or else those of `fallback`.
    async fn call_other_acceptors<F: Future<Output = Result<Source, Rejection>> + Send>(
        &self,
        group: &Group,
        fallback: Fallback,
        call: impl Fn(PeerId) -> F + Send + Sync,
        is_preferred: fn(&ShardReport) -> bool,
    ) -> Result<Vec<Source>, Rejection> {
        let is_excluded = |&acceptor: &PeerId| acceptor == self.environment.peer_id || self.roster.is_lost(acceptor);
        let (excluded, others): (Vec<PeerId>, Vec<PeerId>) = group.acceptors.iter().copied().partition(is_excluded);
        let resend_period = compute_resend_period(self.roster.get_roster().iterate_servers().count());
        let round = Round::new(&self.environment, group, call).exclude_acceptors(excluded);
        let round = match fallback {
            Fallback::AllBut(omitted) => round.with_optional_acceptor(omitted),
            Fallback::Early => round.with_early_fallback(),
        };
        let mut round = round.align_resends(resend_period).await_pending_calls();
        let answers = round.collect_answers(is_preferred, others.len(), BATCH_TIMEOUT);
        run_until_change(answers, self.roster.wait_for_lost_peer(&others)).await
    }

    /// Fails, and begins a higher incarnation, if this acceptor's entry of `vector` is above `incarnation`.
    fn check_own_incarnation(
        &self,
        group: &Group,
        incarnation: Incarnation,
        vector: &[Incarnation],
    ) -> Result<(), Rejection> {
        match group.acceptors.iter().zip(vector).find(|(acceptor, _)| **acceptor == self.environment.peer_id) {
            Some((_, &known)) if known > incarnation => {
                self.acceptor.observe_own_incarnation(group.shard, group.generation, known);
                Err(Rejection::Outdated)
            }
            _ => Ok(()),
        }
    }

    fn finish_catch_up(
        &self,
        state: &mut GenerationState,
        incarnation: Incarnation,
        sources: &[Source],
    ) -> Result<(), Rejection> {
        let database = &*self.environment.database;
        if state.get_incarnation() != incarnation {
            return Err(Rejection::Outdated);
        }
        for (index, &known) in sources.iter().flat_map(|source| source.incarnations.iter().enumerate()) {
            state.raise_incarnation(index, known, database);
        }
        for (index, &reserved) in sources.iter().flat_map(|source| source.value.reservations.iter().enumerate()) {
            state.raise_reservation(index, reserved, database);
        }
        if sources.iter().any(|source| source.value.has_previous_state) {
            state.mark_previous_state(database);
        }
        (state.is_caught_up, state.ready_time) = (true, self.environment.get_time());
        self.metrics.catch_ups.inc();
        Ok(())
    }
}

/// Returns the result of `round`, or [`Rejection::Outdated`] if `change` completes first.
pub(super) async fn run_until_change<T>(
    round: impl Future<Output = Result<T, Rejection>>,
    change: impl Future,
) -> Result<T, Rejection> {
    match select(pin!(round), pin!(change)).await {
        Either::Left((result, _)) => result,
        Either::Right(_) => Err(Rejection::Outdated),
    }
}
