//! Takes a server's state of a shard into the newest epoch.
//!
//! The first acceptors of the epoch merge the stopped states of all participants. Each reaches the same heads, and from
//! then on takes only records that the epoch has certified. Every other server copies the state of such an acceptor.
//!
//! Where the newest states lack records of the history, older states and votes may offer different ones. Only one acceptor
//! then merges, and [rebuilds](crate::heads::HeadStore::set_rebuild_epoch) the history.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use meshdrive_core::environment::WriteBatch;
use meshdrive_core::epoch::{Epoch, EpochId};
use meshdrive_core::ids::{Generation, PeerId, RecordHash, ShardId};
use meshdrive_core::record::SignedRecord;
use meshdrive_core::roster::Roster;

use super::Recovery;
use super::transfer::find_witnessed_generation;
use crate::heads::{Pull, PullMode, list_active_acceptors};
use crate::paxos::acceptor::is_acceptor;
use crate::paxos::client::batcher::{BATCH_TIMEOUT, compute_resend_period};
use crate::paxos::messages::epochs::{ReadState, StateReport};
use crate::paxos::messages::{Rejection, Vote, Witness, select_counting_votes};
use crate::paxos::quorum::{Answer, Group, Round};

type State = Answer<StateReport>;

impl Recovery {
    /// Returns the state of `shard` on any `server`.
    pub(super) async fn read_state(
        &self,
        shard: ShardId,
        server: PeerId,
        request: ReadState,
    ) -> Result<StateReport, Rejection> {
        self.client.call_server(&self.state_queries, shard, server, request).await
    }

    /// Returns the state of `server` with all of its votes.
    async fn read_whole_state(&self, shard: ShardId, server: PeerId) -> Result<State, Rejection> {
        let mut report = self.read_state(shard, server, ReadState::ListVotes { after: None }).await?;
        while report.has_more_votes {
            let after = report.votes.last().map(Vote::get_position);
            let page = self.read_state(shard, server, ReadState::ListVotes { after }).await?;
            // A vote that a later page lacks has become a head.
            (report.has_more_votes, report.fingerprint) = (page.has_more_votes, page.fingerprint);
            report.votes.extend(page.votes);
        }
        Ok(Answer { acceptor: server, incarnations: Vec::new(), incarnation: Default::default(), value: report })
    }

    /// Makes one attempt to enter the newest epoch of `shard`.
    pub(crate) async fn enter_newest_epoch(&self, shard: ShardId) -> Result<(), Rejection> {
        let roster = self.roster.get_roster();
        let epoch = roster.epochs.get_newest_epoch(shard).cloned().unwrap_or_default();
        let row = roster.get_shard(shard).ok_or(Rejection::Outdated)?;
        let newest_group = self.client.get_group(&roster, shard, row.get_generation())?;
        let (own_id, participants) =
            (self.environment.peer_id, Vec::from_iter(epoch.participants.iter().map(|&(server, _)| server)));
        let is_voter = newest_group.acceptors.contains(&own_id);
        let may_merge = is_voter
            && match epoch.id.is_local() {
                true => self.is_local_participant(&roster, shard, row.get_generation()),
                false => row.complete_generation < epoch.first_generation,
            };
        // A quorum may need this acceptor in order to complete the inherited votes. Any other server waits for that, or
        // its head of a record that has only votes would look undone. A later generation may have no participant at all.
        let may_copy_votes =
            is_voter && (participants.contains(&own_id) || row.get_generation() > epoch.first_generation);
        let is_source = |report: &StateReport| {
            let mut generations = report.generations.iter().filter(|it| it.generation >= epoch.first_generation);
            report.state_epoch == Some(epoch.id)
                && generations.any(|it| it.has_previous_state && (may_copy_votes || it.is_caught_up))
                && (may_copy_votes || !report.has_inherited_votes)
        };
        let acceptors = if may_merge { participants } else { list_active_acceptors(&roster, shard) };
        let group = &Group { acceptors, quorum_size: 1, ..newest_group };
        let round = Round::new(&self.environment, group, |server| self.read_whole_state(shard, server));
        let mut round =
            round.align_resends(compute_resend_period(roster.iterate_servers().count())).await_pending_calls();
        let answers = round.collect_answers(is_source, group.acceptors.len(), BATCH_TIMEOUT);
        let states = super::catch_up::run_until_change(answers, self.wait_for_shard_change(shard, &roster)).await?;
        self.build_gap_indexes(shard).await?;
        match states.iter().find(|state| is_source(&state.value)) {
            Some(source) => self.copy_state(shard, epoch.id, source).await,
            // A later generation may have taken over from the participants before they knew of a local epoch.
            None if epoch.id.is_local() && !self.is_unchanged(&roster, shard) => Err(Rejection::Outdated),
            None if may_merge => self.merge_participants(&roster, shard, &epoch, &states).await,
            None => Err(Rejection::CatchingUp),
        }
    }

    /// Returns whether the newest epoch of `shard` is a local one of `generation`, and names this process.
    pub(super) fn is_local_participant(&self, roster: &Roster, shard: ShardId, generation: Generation) -> bool {
        let epoch =
            roster.epochs.get_newest_epoch(shard).filter(|it| it.id.is_local() && it.first_generation == generation);
        epoch.is_some_and(|epoch| epoch.participants.contains(&(self.environment.peer_id, self.environment.boot_id)))
    }

    /// Returns whether `roster` has the newest generation and epoch of `shard`.
    pub(super) fn is_unchanged(&self, roster: &Roster, shard: ShardId) -> bool {
        let get_state = |roster: &Roster| {
            (roster.get_shard(shard).map(|row| row.get_generation()), roster.epochs.get_newest_id(shard))
        };
        get_state(&self.roster.get_roster()) == get_state(roster)
    }

    /// Returns when `shard` has a later generation or epoch than in `roster`.
    pub(super) async fn wait_for_shard_change(&self, shard: ShardId, roster: &Roster) {
        let mut current = self.roster.get_roster();
        while self.is_unchanged(roster, shard) {
            current = self.roster.wait_for_change(&current).await;
        }
    }

    async fn build_gap_indexes(&self, shard: ShardId) -> Result<(), Rejection> {
        let lacks_index = self.acceptor.lock_shard(shard).0.generations.iterate_states().all(|it| !it.has_gap_index());
        if lacks_index && is_acceptor(&self.roster.get_roster(), shard, self.environment.peer_id) {
            self.history.build_gap_index(shard).await?;
        }
        let (mut state, _) = self.acceptor.lock_shard(shard);
        state.generations.iterate_states().for_each(|it| it.mark_gap_index(&*self.environment.database));
        Ok(())
    }

    /// Replaces this server's state by that of `source`, which has entered `epoch`.
    async fn copy_state(&self, shard: ShardId, epoch: EpochId, source: &State) -> Result<(), Rejection> {
        let pull = Pull { mode: PullMode::Mirror, epoch, source_epoch: epoch };
        let mut has_read = self.pull_state(shard, source, pull).await?;
        let (mut votes, mut batch) = (Vec::new(), WriteBatch::default());
        let keeps_history = is_acceptor(&self.roster.get_roster(), shard, self.environment.peer_id);
        if source.value.rebuild_epoch != self.logs.heads.get_rebuild_epoch(shard) {
            // The two histories may differ even below equal heads.
            if keeps_history {
                self.history.build_gap_index(shard).await?;
            }
            self.logs.heads.set_rebuild_epoch(shard, source.value.rebuild_epoch).await?;
        }
        if keeps_history {
            has_read |= self.history.fill_gaps(shard, source.acceptor, epoch).await?;
            // The source's history has all that the epoch has taken from earlier ones, so the other rows may be undone.
            self.history.delete_records_in_gaps(shard, &mut batch);
            votes = self.recover_votes(shard, source.value.votes.iter().collect(), &[]).await?;
        }
        if has_read {
            self.confirm_state(shard, source).await?;
        }
        self.acceptor.enter_epoch(shard, epoch, votes, batch)
    }

    /// Merges `states`, one of each participant of `epoch`. Only those of the newest epoch supply heads and votes.
    async fn merge_participants(
        &self,
        roster: &Roster,
        shard: ShardId,
        epoch: &Epoch,
        states: &[State],
    ) -> Result<(), Rejection> {
        let is_named = |state: &State| epoch.participants.contains(&(state.acceptor, state.value.boot_id));
        if !states.iter().all(is_named) {
            return Err(Rejection::from_transient("a participant has restarted, so the shard needs another epoch"));
        }
        let source_epoch = select_source_epoch(roster, shard, states).filter(|&id| id != epoch.id);
        let source_epoch = source_epoch.ok_or(Rejection::CatchingUp)?;
        let acceptors = list_active_acceptors(roster, shard);
        let is_newest = |state: &State| state.value.state_epoch.unwrap_or(EpochId::DISCARDED) == source_epoch;
        let own_id = self.environment.peer_id;
        let rebuilder = select_rebuilder(roster, shard, epoch, states, is_newest);
        let mut states = Vec::from_iter(states);
        states.sort_by_cached_key(|state| {
            let (server, depth) = (state.acceptor, find_depth(roster, shard, state));
            (!is_newest(state), Reverse(depth), !acceptors.contains(&server), self.client.estimate_round_trip(server))
        });
        let (newest_states, older_states) = states.split_at(states.partition_point(|state| is_newest(state)));
        let is_own_state_newest = newest_states.iter().any(|state| state.acceptor == own_id);
        let rebuild_epoch = self.logs.heads.get_rebuild_epoch(shard);
        let has_other_history = newest_states.iter().any(|state| state.value.rebuild_epoch != rebuild_epoch);
        if (!is_own_state_newest || has_other_history) && rebuilder != Some(own_id) {
            return Err(Rejection::CatchingUp);
        }
        if source_epoch == EpochId::DISCARDED {
            self.logs.heads.drop_discarded_heads(shard, epoch.id).map_err(Rejection::from_transient)?;
        }
        let mut read_servers = BTreeSet::new();
        for (index, state) in newest_states.iter().enumerate() {
            let mode = if index > 0 || is_own_state_newest { PullMode::Merge } else { PullMode::Mirror };
            let has_read = self.pull_state(shard, state, Pull { mode, epoch: epoch.id, source_epoch }).await?;
            read_servers.extend(has_read.then_some(state.acceptor));
        }
        read_servers.extend(self.fill_gaps_from_states(shard, newest_states, &acceptors, true).await?);
        // The history before a restore may be only in older states, or only in votes.
        let has_older_history = older_states.iter().any(|it| it.value.has_state && acceptors.contains(&it.acceptor));
        let mut voted_records = list_voted_records(roster, shard, &states)?;
        voted_records.retain(|record| !self.history.list_gaps_at(record).is_empty());
        let has_gaps = self.history.find_shard_with_gaps(shard.0) == Some(shard);
        let mut batch = WriteBatch::default();
        if !is_own_state_newest || has_other_history || has_older_history && has_gaps || !voted_records.is_empty() {
            (rebuilder == Some(own_id)).then_some(()).ok_or(Rejection::CatchingUp)?;
            tracing::debug!(%shard, "this acceptor rebuilds the history");
            self.logs.heads.set_rebuild_epoch(shard, epoch.id).await?;
            read_servers.extend(self.fill_gaps_from_states(shard, older_states, &acceptors, false).await?);
            voted_records.into_iter().try_for_each(|record| self.history.add_missing_record(record))?;
            self.history.delete_records_in_gaps(shard, &mut batch);
        }
        let read_states = states.iter().filter(|it| it.acceptor != own_id && read_servers.contains(&it.acceptor));
        try_join_all(read_states.map(|state| self.confirm_state(shard, state))).await?;
        let votes = newest_states.iter().flat_map(|state| &state.value.votes);
        let witnesses = Vec::from_iter(newest_states.iter().map(|state| {
            let generations = state.value.generations.iter().map(|it| (it.generation, it.has_previous_state));
            Witness { generation: find_witnessed_generation(roster, shard, generations), votes: &state.value.votes }
        }));
        let votes =
            self.recover_votes(shard, votes.filter(|vote| self.follows_head(vote)).collect(), &witnesses).await?;
        self.acceptor.enter_epoch(shard, epoch.id, votes, batch)
    }

    /// Fills the gaps of the history from those of `states` that belong to `acceptors`. Returns the servers that it has read.
    ///
    /// The order of `states` decides between different records of one slot.
    async fn fill_gaps_from_states(
        &self,
        shard: ShardId,
        states: &[&State],
        acceptors: &[PeerId],
        are_ancestors: bool,
    ) -> Result<Vec<PeerId>, Rejection> {
        let mut read_servers = Vec::new();
        for state in states.iter().filter(|state| acceptors.contains(&state.acceptor)) {
            // No server serves the records of a discarded branch, so a rebuild has only its own.
            let is_own_rebuild = !are_ancestors && state.acceptor == self.environment.peer_id;
            let own_epoch = is_own_rebuild.then_some(EpochId::DISCARDED);
            let Some(state_epoch) = state.value.state_epoch.or(own_epoch) else { continue };
            let has_read = self.history.fill_gaps_from(shard, state.acceptor, state_epoch, are_ancestors).await?;
            read_servers.extend(has_read.then_some(state.acceptor));
        }
        Ok(read_servers)
    }

    /// Returns whether the record of `vote` is a successor of this server's head. After a restore, it need not be.
    fn follows_head(&self, vote: &Vote) -> bool {
        let (record, head) = (&vote.proposal.record, self.logs.get_head(vote.proposal.record.log));
        record.previous_hash == head.map_or(RecordHash::EMPTY_LOG, |head| head.compute_hash())
    }

    /// Pulls the heads of `state` unless they equal this server's. Returns whether it did.
    async fn pull_state(&self, shard: ShardId, state: &State, pull: Pull) -> Result<bool, Rejection> {
        let is_different = state.acceptor != self.environment.peer_id
            && state.value.fingerprint != self.logs.heads.get_shard_fingerprint(shard);
        if is_different {
            self.logs.pull_heads(shard, state.acceptor, pull).await?;
        }
        Ok(is_different)
    }

    /// Fails if the server of `state` has restarted or begun a rebuild since it answered, because later steps may then have
    /// read an older disk or another history.
    async fn confirm_state(&self, shard: ShardId, state: &State) -> Result<(), Rejection> {
        let report = self.read_state(shard, state.acceptor, ReadState::GetStatus).await?;
        let is_unchanged = report.boot_id == state.value.boot_id && report.rebuild_epoch == state.value.rebuild_epoch;
        is_unchanged.then_some(()).ok_or(Rejection::Outdated)
    }
}

fn find_depth(roster: &Roster, shard: ShardId, state: &State) -> Option<usize> {
    roster.epochs.find_depth(shard, state.value.state_epoch?)
}

/// Returns the only acceptor of `epoch` that may rebuild the history. All derive it from the same stopped `states`.
fn select_rebuilder(
    roster: &Roster,
    shard: ShardId,
    epoch: &Epoch,
    states: &[State],
    is_newest: impl Fn(&State) -> bool,
) -> Option<PeerId> {
    let set = roster.get_acceptor_set(shard, epoch.first_generation)?;
    let candidates = states.iter().filter(|state| set.acceptors.contains(&state.acceptor));
    let rank_state = |state: &&State| (is_newest(state), find_depth(roster, shard, state), state.acceptor);
    candidates.max_by_key(rank_state).map(|state| state.acceptor)
}

/// Returns the records that the votes of `states`, which are stopped, may have decided. Those of newer epochs come first.
///
/// A save succeeds before its acceptors have its certificate. If another participant supplies a later head, nobody
/// completes that slot again.
fn list_voted_records<'a>(
    roster: &Roster,
    shard: ShardId,
    states: &[&'a State],
) -> Result<Vec<&'a SignedRecord>, Rejection> {
    let set = roster.get_shard(shard).ok_or(Rejection::Outdated)?.get_acceptor_set();
    let (mut votes_by_slot, mut records) = (BTreeMap::<_, Vec<&Vote>>::new(), Vec::new());
    for state in states {
        let (Some(depth), StateReport { state_epoch, votes, .. }) = (find_depth(roster, shard, state), &state.value)
        else {
            continue;
        };
        for vote in votes.iter().filter(|vote| roster.get_log_shard(vote.proposal.record.log) == shard) {
            votes_by_slot.entry((Reverse(depth), *state_epoch, vote.get_position())).or_default().push(vote);
        }
    }
    for ((_, state_epoch, (log, _)), mut votes) in votes_by_slot {
        let Some(vote) = select_counting_votes(&votes).into_iter().max_by_key(|vote| vote.ballot) else { continue };
        votes.retain(|other| other.proposal.record == vote.proposal.record);
        // An acceptor without a state of that epoch may have voted too.
        let is_known = |state: &&&State| {
            set.acceptors.contains(&state.acceptor) && state.value.has_state && state.value.state_epoch == state_epoch
        };
        let unknown_count = set.acceptors.len() - states.iter().filter(is_known).count();
        if votes.len() + unknown_count >= set.get_certificate_size(log, vote.ballot) {
            records.push(&vote.proposal.record);
        }
    }
    Ok(records)
}

/// Returns the newest epoch of `states` on the branch of `roster`.
///
/// If all states that are not empty are from a discarded branch, those supply the heads from before its fork.
fn select_source_epoch(roster: &Roster, shard: ShardId, states: &[State]) -> Option<EpochId> {
    let (acceptors, row) = (list_active_acceptors(roster, shard), roster.get_shard(shard)?);
    let is_complete = |id| {
        let epoch = roster.epochs.list_epochs(shard).iter().find(|epoch| epoch.id == id);
        epoch.is_none_or(|epoch| epoch.first_generation <= row.complete_generation)
    };
    // A quorum has had a complete epoch, so one modified server that is no acceptor cannot displace their states.
    let rank_state = |state: &State| {
        let id = state.value.state_epoch.filter(|&id| acceptors.contains(&state.acceptor) || is_complete(id))?;
        Some((roster.epochs.find_depth(shard, id)?, id))
    };
    let is_empty = |state: &State| !state.value.has_state && acceptors.contains(&state.acceptor);
    let is_discarded = |state: &State| state.value.state_epoch.is_none();
    if states.iter().any(is_discarded) && states.iter().all(|state| is_discarded(state) || is_empty(state)) {
        return Some(EpochId::DISCARDED);
    }
    // A local epoch began without the other servers. Its saves stay, whichever epoch those have.
    let acceptor_rank = states.iter().filter(|state| acceptors.contains(&state.acceptor)).filter_map(rank_state).max();
    let local_rank = acceptor_rank.filter(|(_, id)| id.is_local());
    local_rank.or_else(|| states.iter().filter_map(rank_state).max()).map(|(_, id)| id)
}
