//! The votes of one shard. A vote is kept until this peer has the decided record of its slot.

use std::collections::BTreeMap;
use std::ops::Bound;

use meshdrive_core::certificate::SignedVote;
use meshdrive_core::codec::encode;
use meshdrive_core::environment::{Database, Environment, MonotonicTime, Table, WriteBatch};
use meshdrive_core::ids::{ShardId, Slot};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;

use crate::paxos::messages::Vote;

/// Maps a log and a slot to a [`Vote`].
pub(super) const VOTES: Table = Table(32);
/// A shard with this many votes accepts none for further slots. Slots are decided within seconds, so there are few.
const MAX_VOTES: usize = 1 << 14;
/// A page of votes ends with the vote that reaches this size.
const VOTE_PAGE_BYTES: usize = 64 << 10;

type Position = (LogId, Slot);

struct VoteState {
    vote: Vote,
    /// When the slot got its first vote.
    first_time: MonotonicTime,
    /// Set once this acceptor has synced `vote` as its own. A vote copied in a catch-up has none.
    signed: Option<SignedVote>,
}

/// A copy in memory of the stored votes.
#[derive(Default)]
pub struct Votes(BTreeMap<Position, VoteState>);

pub fn load_votes(environment: &Environment, roster: &Roster) -> BTreeMap<ShardId, Votes> {
    let mut shards: BTreeMap<ShardId, Votes> = BTreeMap::new();
    for (_, vote) in environment.database.scan_prefix::<Vote>(VOTES, &[], None, usize::MAX) {
        let votes = shards.entry(roster.get_log_shard(vote.proposal.record.log)).or_default();
        votes.0.insert(vote.get_position(), VoteState { vote, first_time: environment.get_time(), signed: None });
    }
    shards
}

impl Votes {
    pub fn has_capacity_for(&self, position: Position) -> bool {
        self.0.len() < MAX_VOTES || self.0.contains_key(&position)
    }

    /// Writes `vote`, without a sync, unless its slot has a vote with at least that ballot.
    pub fn add_vote(&mut self, vote: Vote, environment: &Environment) {
        let position = vote.get_position();
        let existing = self.0.get(&position);
        if existing.is_none_or(|existing| existing.vote.ballot < vote.ballot) {
            let first_time = existing.map_or_else(|| environment.get_time(), |existing| existing.first_time);
            environment.database.put_value(VOTES, encode(&position), &vote);
            self.0.insert(position, VoteState { vote, first_time, signed: None });
        }
    }

    /// Keeps the signature of `vote`, unless the vote has been replaced or deleted.
    pub fn set_signature(&mut self, vote: &Vote, signed: SignedVote) {
        if let Some(state) = self.0.get_mut(&vote.get_position()).filter(|state| state.vote.ballot == vote.ballot) {
            state.signed = Some(signed);
        }
    }

    pub fn get_vote(&self, position: Position) -> Option<&Vote> {
        self.0.get(&position).map(|state| &state.vote)
    }

    pub fn get_signature(&self, position: Position) -> Option<SignedVote> {
        self.0.get(&position)?.signed.clone()
    }

    pub fn delete_vote(&mut self, position: Position, database: &(dyn Database + 'static)) {
        if self.0.remove(&position).is_some() {
            database.delete_value(VOTES, encode(&position));
        }
    }

    pub fn list_log_votes(&self, log: LogId) -> Vec<Vote> {
        self.0.range((log, 0)..=(log, Slot::MAX)).map(|(_, state)| state.vote.clone()).collect()
    }

    pub fn iterate_votes_after(&self, after: Option<Position>) -> impl Iterator<Item = &Vote> {
        self.0.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).map(|(_, state)| &state.vote)
    }

    /// Returns one page of the votes after `after`, and whether more follow.
    pub fn read_page(&self, after: Option<Position>) -> (Vec<Vote>, bool) {
        let (mut page, mut byte_count) = (Vec::new(), 0);
        for vote in self.iterate_votes_after(after) {
            if byte_count >= VOTE_PAGE_BYTES {
                return (page, true);
            }
            byte_count += encode(vote).len();
            page.push(vote.clone());
        }
        (page, false)
    }

    /// Returns `votes`, which were first seen at `first_time`, and adds to `batch` what replaces the stored ones by them.
    pub fn build_replacement(&self, votes: Vec<Vote>, first_time: MonotonicTime, batch: &mut WriteBatch) -> Self {
        self.0.keys().for_each(|position| batch.delete(VOTES, encode(position)));
        votes.iter().for_each(|vote| batch.put(VOTES, encode(&vote.get_position()), vote));
        Self(
            votes.into_iter().map(|vote| (vote.get_position(), VoteState { vote, first_time, signed: None })).collect(),
        )
    }

    /// Returns the slots that have had a vote since `time` or longer.
    pub fn list_positions_since(&self, time: MonotonicTime) -> Vec<Position> {
        self.0.iter().filter(|(_, state)| state.first_time <= time).map(|(position, _)| *position).collect()
    }
}
