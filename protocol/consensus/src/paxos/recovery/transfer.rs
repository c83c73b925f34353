//! Reads the state of a whole shard from its acceptors.
//!
//! The state does not fit in one reply, so it is read in steps: votes, then heads, then history. A record moves in that
//! same direction, so none is missed. A last step confirms that no source has restarted in between.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::certificate::Incarnation;
use meshdrive_core::content::ContentSource;
use meshdrive_core::ids::{Generation, PeerId, ShardId};
use meshdrive_core::roster::Roster;

use super::{MAX_CONCURRENT_COMPLETIONS, Recovery};
use crate::heads::Pull;
use crate::paxos::messages::{
    Rejection, RequiredState, ShardAction, ShardQuery, ShardReport, Vote, Witness, select_counting_votes,
};
use crate::paxos::quorum::{Answer, Group};

pub type Source = Answer<ShardReport>;

impl Recovery {
    pub(super) async fn send_query(
        &self,
        group: &Group,
        acceptor: PeerId,
        query: ShardQuery,
    ) -> Result<Source, Rejection> {
        self.client.call_in_batch(&self.shard_queries, group, acceptor, query).await
    }

    /// Returns the status of `acceptor` with all of its votes.
    pub(crate) async fn read_votes(
        &self,
        group: &Group,
        acceptor: PeerId,
        required_state: RequiredState,
        incarnation: Option<Incarnation>,
    ) -> Result<Source, Rejection> {
        let build_query = |after| ShardQuery { required_state, incarnation, action: ShardAction::ListVotes { after } };
        let mut source = self.send_query(group, acceptor, build_query(None)).await?;
        while source.value.has_more_votes {
            let after = source.value.votes.last().map(|vote| vote.get_position());
            let page = self.send_query(group, acceptor, build_query(after)).await?.value;
            (source.value.has_more_votes, source.value.fingerprint) = (page.has_more_votes, None);
            source.value.votes.extend(page.votes);
        }
        Ok(source)
    }

    /// Returns `sources` without this peer and those that still have the state of an earlier epoch, nearest first.
    fn list_remote_sources<'a>(&self, sources: &'a [Source]) -> Vec<&'a Source> {
        let is_remote = |source: &&Source| source.value.is_current && source.acceptor != self.environment.peer_id;
        let mut sources: Vec<_> = sources.iter().filter(is_remote).collect();
        sources.sort_by_cached_key(|source| self.client.estimate_round_trip(source.acceptor));
        sources
    }

    /// Advances this peer's heads to those of `sources`, and returns the sources from which it had to pull.
    pub(crate) async fn copy_heads<'a>(
        &self,
        group: &Group,
        sources: &'a [Source],
    ) -> Result<Vec<&'a Source>, Rejection> {
        let pull = Pull::within(group.epoch);
        let is_different =
            |source: &&Source| source.value.fingerprint != Some(self.logs.heads.get_shard_fingerprint(group.shard));
        let mut different_sources = self.list_remote_sources(sources).into_iter().filter(is_different);
        // The nearest source goes first, so that the others send only what it lacks.
        let Some(nearest) = different_sources.next() else { return Ok(Vec::new()) };
        self.logs.pull_heads(group.shard, nearest.acceptor, pull).await?;
        let mut pulled_sources: Vec<&Source> = different_sources.collect();
        try_join_all(pulled_sources.iter().map(|source| self.logs.pull_heads(group.shard, source.acceptor, pull)))
            .await?;
        pulled_sources.push(nearest);
        Ok(pulled_sources)
    }

    /// Fails if a source has restarted since it answered, because later steps may then have read an older disk.
    pub(crate) async fn confirm_sources(&self, group: &Group, sources: &[&Source]) -> Result<(), Rejection> {
        let answers = self.query_statuses(group, sources).await?;
        have_same_incarnations(sources.iter().copied(), &answers).then_some(()).ok_or(Rejection::Outdated)
    }

    async fn query_statuses(&self, group: &Group, sources: &[&Source]) -> Result<Vec<Source>, Rejection> {
        let query =
            ShardQuery { required_state: RequiredState::Any, incarnation: None, action: ShardAction::GetStatus };
        try_join_all(sources.iter().map(|source| self.send_query(group, source.acceptor, query))).await
    }

    /// Durably merges the promises, votes, heads and history of `sources` into this acceptor's.
    ///
    /// The sources are a stopped quorum if `is_handover`.
    pub(super) async fn merge_sources(
        &self,
        group: &Group,
        sources: &[Source],
        is_handover: bool,
    ) -> Result<(), Rejection> {
        self.copy_heads(group, sources).await?;
        let remote_sources = self.list_remote_sources(sources);
        if !is_handover && sources.iter().flat_map(|source| &source.value.votes).any(|vote| vote.ballot.is_fast()) {
            // One source may have reported before a seal, and others may have voted after it.
            self.copy_heads(group, &self.query_statuses(group, &remote_sources).await?).await?;
        }
        for source in &remote_sources {
            self.history.fill_gaps(group.shard, source.acceptor, group.epoch).await?;
        }
        self.confirm_sources(group, &remote_sources).await?;
        let reports = Vec::from_iter(sources.iter().map(|source| &source.value).filter(|report| report.is_current));
        let roster = self.roster.get_roster();
        let witnesses = Vec::from_iter(reports.iter().map(|report| {
            let generations = [(group.generation, report.has_previous_state)].into_iter();
            Witness { generation: find_witnessed_generation(&roster, group.shard, generations), votes: &report.votes }
        }));
        let votes = reports.iter().flat_map(|report| &report.votes);
        let votes = self.recover_votes(group.shard, votes.collect(), &witnesses).await?;
        let merged_generation = match is_handover && group.shard != ShardId::ROSTER {
            true => group.generation + 1,
            false => witnesses.iter().map(|witness| witness.generation).max().unwrap_or(0),
        };
        let counter = sources.iter().map(|source| source.value.highest_counter).max().unwrap_or(0);
        self.merge_votes(group, votes, counter, merged_generation)?;
        Ok(self.environment.database.sync().await?)
    }

    /// Returns those of several acceptors' `votes` that may be part of a decision, once this server has their content.
    pub(super) async fn recover_votes(
        &self,
        shard: ShardId,
        votes: Vec<&Vote>,
        witnesses: &[Witness<'_>],
    ) -> Result<Vec<Vote>, Rejection> {
        let (roster, mut votes_by_position) = (self.roster.get_roster(), BTreeMap::<_, Vec<&Vote>>::new());
        let cutover = self.logs.get_cutover(shard);
        for vote in votes {
            let (log, slot) = vote.get_position();
            let is_refuted =
                || cutover.excludes_vote(vote) || witnesses.iter().any(|witness| witness.refutes_vote(vote));
            if roster.get_log_shard(log) == shard && slot > self.logs.get_head_slot(log) && !is_refuted() {
                votes_by_position.entry((log, slot)).or_default().push(vote);
            }
        }
        let select_vote =
            |votes: Vec<&Vote>| select_counting_votes(&votes).into_iter().max_by_key(|vote| vote.ballot).cloned();
        let recover_vote = |mut vote: Vote| async move {
            self.acceptor
                .hold_content(&vote.proposal.record, ContentSource::Holders)
                .await
                .map_err(Rejection::from_transient)?;
            // This acceptor may have been one of the fast voters, so from now on its vote counts alone.
            if vote.ballot.is_fast() {
                vote.ballot = vote.ballot.to_recovered();
            }
            Ok(vote)
        };
        let votes: Vec<Vote> = votes_by_position.into_values().filter_map(select_vote).collect();
        stream::iter(votes).map(recover_vote).buffered(MAX_CONCURRENT_COMPLETIONS).try_collect().await
    }

    /// Adds `votes`, which have every record that a generation before `merged_generation` may decide.
    ///
    /// This acceptor keeps no other record of those generations, and takes none later. It is a [`Witness`] against them.
    fn merge_votes(
        &self,
        group: &Group,
        votes: Vec<Vote>,
        highest_counter: u64,
        merged_generation: Generation,
    ) -> Result<(), Rejection> {
        let (shard, (mut state, roster)) = (group.shard, self.acceptor.lock_shard(group.shard));
        self.logs.heads.is_current_in(shard, group.epoch).then_some(()).ok_or(Rejection::Outdated)?;
        let counter = votes.iter().map(|vote| vote.ballot.counter).fold(highest_counter, u64::max);
        state.promises.raise_default_promise(counter);
        self.acceptor.promise_bounds.get_bound(shard).raise_counter(counter);
        let generations = state.generations.iterate_states().map(|it| (it.generation, it.has_previous_state()));
        let known_generation =
            find_witnessed_generation(&roster, shard, generations).max(state.generations.merged_generation);
        if merged_generation > known_generation {
            let witness = Witness { generation: merged_generation, votes: &votes };
            let refuted_votes = state.votes.iterate_votes_after(None).filter(|vote| witness.refutes_vote(vote));
            for (log, slot) in Vec::from_iter(refuted_votes.map(Vote::get_position)) {
                if slot > self.logs.get_head_slot(log) {
                    state.votes.delete_vote((log, slot), &*self.environment.database);
                }
            }
            state.generations.merged_generation = merged_generation;
        }
        for vote in votes.into_iter().filter(|vote| vote.ballot.generation >= known_generation) {
            state.votes.add_vote(vote, &self.environment);
        }
        Ok(())
    }
}

/// Returns the generation for which an acceptor is a [`Witness`], given whether it has the previous state in each.
pub fn find_witnessed_generation(
    roster: &Roster,
    shard: ShardId,
    generations: impl Iterator<Item = (Generation, bool)>,
) -> Generation {
    let is_witnessed = |&(generation, has_previous_state): &(Generation, bool)| {
        has_previous_state && shard != ShardId::ROSTER && roster.needs_handover(shard, generation)
    };
    generations.filter(is_witnessed).map(|(generation, _)| generation).max().unwrap_or(0)
}

/// Returns whether both rounds have answers from the same acceptors in the same incarnations.
pub fn have_same_incarnations<'a>(first: impl IntoIterator<Item = &'a Source>, second: &[Source]) -> bool {
    let get_identity = |source: &Source| (source.acceptor, source.incarnation);
    first.into_iter().map(get_identity).eq(second.iter().map(get_identity))
}
