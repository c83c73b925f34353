//! Which scopes this peer reaches. Each scope has its own syncs, catch-up and change feed, so none waits for another.

use std::time::Duration;

use event_listener::Event;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, PeerId, ShardId};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Scope;

use crate::gossip::ReadError;
use crate::gossip::context::Context;
use crate::gossip::policy::Read;

/// How long a server must be down to count toward a cut-off shard. A peer that has just started needs that long to hear
/// of the servers behind a slow link.
const CUT_OFF_DELAY: Duration = Duration::from_secs(3);
/// How often a wait tests whether its shards have been cut off.
const CUT_OFF_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Returns whether `is_counted` holds for a quorum of the newest acceptors of `shard`.
pub(crate) fn has_quorum(roster: &Roster, shard: ShardId, is_counted: impl Fn(PeerId) -> bool) -> bool {
    roster.get_shard(shard).is_some_and(|row| row.get_acceptor_set().has_quorum(is_counted))
}

impl Context {
    pub fn get_scope(&self, directory: DirectoryId) -> Scope {
        self.roster.get_roster().get_directory_scope(directory)
    }

    /// Returns whether this peer's roster has the volume of `directory`, if that is in one. Otherwise its shard is unknown.
    pub fn knows_volume(&self, directory: DirectoryId) -> bool {
        directory.get_volume_id().is_none_or(|id| self.roster.get_roster().get_volume(id).is_some())
    }

    /// Returns the shard of `directory`, once the roster has its volume.
    pub async fn wait_for_shard(&self, directory: DirectoryId, read: Read) -> Result<ShardId, ReadError> {
        loop {
            let version = self.roster.get_roster().version;
            if self.knows_volume(directory) {
                return Ok(self.get_shard(directory));
            }
            let (timeout, change) =
                (self.environment.get_remaining_time(read.deadline), self.roster.wait_for_version(version + 1));
            let result = self.environment.run_with_timeout(timeout, Box::pin(change)).await;
            result.map_err(|_| {
                ReadError::CatchingUp(format!("this peer does not know the volume of the directory {directory}"))
            })?;
        }
    }

    pub fn list_scope_shards(&self, scope: Scope) -> Vec<ShardId> {
        self.roster.get_roster().iterate_scope_shards(scope).collect()
    }

    /// Runs `start_task` for each scope, also for that of a later home.
    pub async fn spawn_scope_tasks<F: Future<Output = ()> + Send + 'static>(&self, start_task: impl Fn(Scope) -> F) {
        let (mut roster, mut started_count) = (self.roster.get_roster(), 0);
        loop {
            for scope in roster.iterate_scopes().skip(started_count) {
                self.environment.spawn(start_task(scope));
                started_count += 1;
            }
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
    }

    /// Returns whether `shard` has no live quorum, although another scope has one. Calls that need it then fail at once.
    ///
    /// A peer that reaches no scope may be reconnecting, so its calls wait for their timeouts.
    pub fn is_cut_off(&self, shard: ShardId) -> bool {
        let (roster, liveness) = (self.roster.get_roster(), &self.liveness);
        let mut other_shards = (roster.iterate_scopes())
            .filter(|&scope| scope != roster.get_shard_scope(shard))
            .flat_map(|scope| roster.iterate_scope_shards(scope));
        roster.count_hash_shards() < roster.shards.len()
            && !has_quorum(&roster, shard, |server| liveness.get_downtime(server) < CUT_OFF_DELAY)
            && other_shards.any(|other| has_quorum(&roster, other, |server| liveness.is_live(server)))
    }

    /// Returns whether any shard of `scope` is cut off.
    pub fn is_scope_cut_off(&self, scope: Scope) -> bool {
        self.roster.get_roster().iterate_scope_shards(scope).any(|shard| self.is_cut_off(shard))
    }

    /// Fails if `shard` is cut off.
    pub fn check_reachable(&self, shard: ShardId) -> Result<(), ReadError> {
        if self.is_cut_off(shard) { Err(ReadError::Unavailable(self.describe_cut_off(shard))) } else { Ok(()) }
    }

    pub fn describe_cut_off(&self, shard: ShardId) -> String {
        let roster = self.roster.get_roster();
        match roster.get_shard_volume(shard).and_then(|volume| Some((&volume.name, volume.home?.site))) {
            Some((name, site)) => {
                let site = &roster.sites[usize::from(site.0)].name;
                format!("the volume {name:?} has its home at the site {site:?}, whose servers are unreachable")
            }
            None => "the servers of the paths outside the homes are unreachable".to_owned(),
        }
    }

    /// Like [`Self::wait_for_condition`], but it also returns `false` once one of `shards` is cut off.
    pub async fn wait_unless_cut_off(
        &self,
        shards: &[ShardId],
        (changes, deadline): (&Event, MonotonicTime),
        condition: impl Fn() -> bool,
    ) -> bool {
        while !condition() {
            let now = self.environment.get_time();
            if now >= deadline || shards.iter().any(|&shard| self.is_cut_off(shard)) {
                return false;
            }
            self.wait_for_condition(changes, deadline.min(now + CUT_OFF_CHECK_INTERVAL), &condition).await;
        }
        true
    }
}
