//! The votes of one shard. A vote is kept until this peer has the decided record of its slot.

use std::collections::BTreeMap;
use std::ops::Bound;

use meshdrive_core::codec::encode;
use meshdrive_core::environment::{Database, Environment, MonotonicTime, Table};
use meshdrive_core::ids::{ShardId, Slot};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;

use crate::messages::Vote;

/// Maps a log and a slot to a [`Vote`].
const VOTES: Table = Table(32);
/// A shard with this many votes accepts none for further slots. Slots are decided within seconds, so there are few.
const MAX_VOTES: usize = 1 << 14;

type Position = (LogId, Slot);

/// A copy in memory of the stored votes, each with the time at which its slot got its first one.
#[derive(Default)]
pub struct Votes(BTreeMap<Position, (Vote, MonotonicTime)>);

pub fn load_votes(environment: &Environment, roster: &Roster) -> BTreeMap<ShardId, Votes> {
    let mut shards: BTreeMap<ShardId, Votes> = BTreeMap::new();
    for (_, vote) in environment.database.scan_prefix::<Vote>(VOTES, &[], None, usize::MAX) {
        let votes = shards.entry(roster.get_log_shard(vote.proposal.record.log)).or_default();
        votes.0.insert(vote.get_position(), (vote, environment.get_time()));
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
        if existing.is_none_or(|(existing, _)| existing.ballot < vote.ballot) {
            let first_time = existing.map_or_else(|| environment.get_time(), |(_, time)| *time);
            environment.database.put_value(VOTES, encode(&position), &vote);
            self.0.insert(position, (vote, first_time));
        }
    }

    pub fn delete_vote(&mut self, position: Position, database: &(dyn Database + 'static)) {
        if self.0.remove(&position).is_some() {
            database.delete_value(VOTES, encode(&position));
        }
    }

    pub fn list_log_votes(&self, log: LogId) -> Vec<Vote> {
        self.0.range((log, 0)..=(log, Slot::MAX)).map(|(_, (vote, _))| vote.clone()).collect()
    }

    pub fn iterate_votes_after(&self, after: Option<Position>) -> impl Iterator<Item = &Vote> {
        self.0.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).map(|(_, (vote, _))| vote)
    }

    /// Returns the slots that have had a vote since `time` or longer.
    pub fn list_positions_since(&self, time: MonotonicTime) -> Vec<Position> {
        self.0.iter().filter(|(_, (_, first_time))| *first_time <= time).map(|(position, _)| *position).collect()
    }
}
