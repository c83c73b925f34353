//! A peer's state for each shard of a roster that gains a shard with each home.

use std::sync::{Arc, OnceLock};

use meshdrive_core::ids::ShardId;
use meshdrive_core::volumes::MAX_HOME_COUNT;
use meshdrive_roster::RosterStore;

/// Has a value for each file shard of the newest roster, and for the roster's own. No value ever moves.
pub(crate) struct ShardTable<T> {
    roster: Arc<RosterStore>,
    /// The roster's own shard comes first.
    cells: Box<[OnceLock<Box<T>>]>,
    load_value: Box<dyn Fn(ShardId) -> T + Send + Sync>,
}

impl<T> ShardTable<T> {
    /// Calls `load_value` for each shard that exists, and for a later one at its first use.
    pub fn new(roster: Arc<RosterStore>, load_value: impl Fn(ShardId) -> T + Send + Sync + 'static) -> Self {
        let current_roster = roster.get_roster();
        let cells = (0..=current_roster.count_hash_shards() + MAX_HOME_COUNT).map(|_| OnceLock::new()).collect();
        let table = Self { roster, cells, load_value: Box::new(load_value) };
        current_roster.iterate_shards().for_each(|(shard, _)| _ = table.get(shard));
        table
    }

    /// Returns the value of `shard`, if the roster has that.
    pub fn get(&self, shard: ShardId) -> Option<&T> {
        let cell = self.cells.get(usize::from(shard.0.wrapping_add(1)))?;
        let load_value = || {
            self.roster.get_roster().get_shard(shard)?;
            Some(cell.get_or_init(|| Box::new((self.load_value)(shard))))
        };
        cell.get().or_else(load_value).map(Box::as_ref)
    }
}

impl<T> std::ops::Index<ShardId> for ShardTable<T> {
    type Output = T;

    fn index(&self, shard: ShardId) -> &T {
        self.get(shard).expect("the shard is in the roster")
    }
}
