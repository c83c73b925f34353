//! Reads the state of a whole shard from its acceptors.
//!
//! The state does not fit in one reply, so it is read in steps: votes, then heads, then history. A record moves in that
//! same direction, so none is missed. A last step confirms that no source has restarted in between.

use futures::future::try_join_all;
use meshdrive_core::certificate::Incarnation;
use meshdrive_core::ids::{PeerId, ShardId};

use crate::Consensus;
use crate::messages::{Rejection, RequiredState, ShardAction, ShardQuery, ShardReport};
use crate::quorum::{Answer, Group};

pub type Source = Answer<ShardReport>;

impl Consensus {
    pub(super) async fn send_query(
        &self,
        group: &Group,
        acceptor: PeerId,
        query: ShardQuery,
    ) -> Result<Source, Rejection> {
        self.call_in_batch(&self.shard_queries, group, acceptor, query).await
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

    /// Advances this peer's heads of `shard` to those of `source`.
    pub(crate) async fn pull_heads(&self, shard: ShardId, source: PeerId) -> Result<(), Rejection> {
        // The head of the roster log arrives with every reply.
        if shard == ShardId::ROSTER || source == self.environment.peer_id {
            return Ok(());
        }
        self.head_pulls.submit_item(source, shard).await
    }

    /// Returns `sources` without this peer, nearest first.
    fn list_remote_sources<'a>(&self, sources: &'a [Source]) -> Vec<&'a Source> {
        let mut sources: Vec<_> = sources.iter().filter(|source| source.acceptor != self.environment.peer_id).collect();
        sources.sort_by_cached_key(|source| self.estimate_round_trip(source.acceptor));
        sources
    }

    /// Advances this peer's heads to those of `sources`, and returns the sources from which it had to pull.
    pub(crate) async fn copy_heads<'a>(
        &self,
        group: &Group,
        sources: &'a [Source],
    ) -> Result<Vec<&'a Source>, Rejection> {
        let is_different =
            |source: &&Source| source.value.fingerprint != Some(self.heads.get_shard_fingerprint(group.shard));
        let mut different_sources = self.list_remote_sources(sources).into_iter().filter(is_different);
        // The nearest source goes first, so that the others send only what it lacks.
        let Some(nearest) = different_sources.next() else { return Ok(Vec::new()) };
        self.pull_heads(group.shard, nearest.acceptor).await?;
        let mut pulled_sources: Vec<&Source> = different_sources.collect();
        try_join_all(pulled_sources.iter().map(|source| self.pull_heads(group.shard, source.acceptor))).await?;
        pulled_sources.push(nearest);
        Ok(pulled_sources)
    }

    /// Fails if a source has restarted since it answered, because later steps may then have read an older disk.
    pub(crate) async fn confirm_sources(&self, group: &Group, sources: &[&Source]) -> Result<(), Rejection> {
        let query =
            ShardQuery { required_state: RequiredState::Any, incarnation: None, action: ShardAction::GetStatus };
        let answers = try_join_all(sources.iter().map(|source| self.send_query(group, source.acceptor, query))).await?;
        have_same_incarnations(sources.iter().copied(), &answers).then_some(()).ok_or(Rejection::Outdated)
    }

    /// Durably merges the promises, votes, heads and history of `sources` into this acceptor's.
    pub(super) async fn merge_sources(&self, group: &Group, sources: &[Source]) -> Result<(), Rejection> {
        self.copy_heads(group, sources).await?;
        let remote_sources = self.list_remote_sources(sources);
        for source in &remote_sources {
            self.fill_gaps(group.shard, source.acceptor).await?;
        }
        self.confirm_sources(group, &remote_sources).await?;
        for source in sources {
            self.merge_report(group.shard, &source.value);
        }
        Ok(self.environment.database.sync().await?)
    }

    fn merge_report(&self, shard: ShardId, report: &ShardReport) {
        let (mut state, roster) = self.lock_shard(shard);
        let counter = report.votes.iter().map(|vote| vote.ballot.counter).fold(report.highest_counter, u64::max);
        state.promises.raise_floor(counter);
        self.acceptor.promise_bounds.get_bound(shard).raise_counter(counter);
        for vote in &report.votes {
            let (log, slot) = vote.get_position();
            if roster.get_log_shard(log) == shard && slot > self.get_head_slot(log) {
                state.votes.add_vote(vote.clone(), &self.environment);
            }
        }
    }
}

/// Returns whether both rounds have answers from the same acceptors in the same incarnations.
pub fn have_same_incarnations<'a>(first: impl IntoIterator<Item = &'a Source>, second: &[Source]) -> bool {
    let get_identity = |source: &Source| (source.acceptor, source.incarnation);
    first.into_iter().map(get_identity).eq(second.iter().map(get_identity))
}
