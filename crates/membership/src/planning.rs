//! Decides which shards get new acceptors, from the roster and from how long each server has been up or down.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{BootId, PeerId, ShardId};
use meshdrive_core::roster::{AcceptorSet, Roster, Shard};
use meshdrive_roster::{ACCEPTOR_COUNT, select_acceptors};

/// A shard decides nothing during its handover, so few share the bandwidth at once.
const MAX_HANDOVER_COUNT: usize = 64;

/// A server's reachability. "Long" means for the drive's repair delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    /// Reachable for long, without a restart.
    Stable(BootId),
    /// Reachable, but not yet for long.
    Live(BootId),
    /// Unreachable, but not yet for long.
    Unreachable,
    /// Unreachable for long, or declared lost.
    Absent,
}

impl Health {
    pub fn get_boot_id(self) -> Option<BootId> {
        match self {
            Self::Stable(boot_id) | Self::Live(boot_id) => Some(boot_id),
            Self::Unreachable | Self::Absent => None,
        }
    }
}

/// Remembers since when each server has had its current boot ID, or has been unreachable.
#[derive(Default)]
pub(crate) struct HealthTracker {
    observations: BTreeMap<PeerId, (Option<BootId>, MonotonicTime)>,
}

impl HealthTracker {
    /// Returns the health of each server, or `None` if this peer reaches no majority of the drive's acceptors.
    ///
    /// A peer in a minority forgets its observations: it may be the one that was away.
    pub fn observe_servers(
        &mut self,
        roster: &Roster,
        now: MonotonicTime,
        get_boot_id: impl Fn(PeerId) -> Option<BootId>,
        is_lost: impl Fn(PeerId) -> bool,
    ) -> Option<ServerHealth> {
        let classify_server = |server: PeerId| {
            let boot_id = get_boot_id(server);
            let observation = self.observations.entry(server).or_insert((boot_id, now));
            if observation.0 != boot_id {
                *observation = (boot_id, now);
            }
            let is_long = now - observation.1 >= Duration::from_secs(roster.repair_delay_seconds);
            let health = match boot_id {
                _ if is_lost(server) => Health::Absent,
                Some(boot_id) if is_long => Health::Stable(boot_id),
                Some(boot_id) => Health::Live(boot_id),
                None if is_long => Health::Absent,
                None => Health::Unreachable,
            };
            (server, health)
        };
        let health = ServerHealth(roster.iterate_servers().map(|server| server.id).map(classify_server).collect());
        let mut acceptors: BTreeSet<PeerId> = BTreeSet::new();
        acceptors.extend(roster.iterate_shards().flat_map(|(_, shard)| &shard.get_acceptor_set().acceptors));
        acceptors.retain(|&acceptor| !is_lost(acceptor));
        if acceptors.iter().filter(|&&acceptor| health.is_live(acceptor)).count() * 2 <= acceptors.len() {
            self.observations.clear();
            return None;
        }
        Some(health)
    }
}

/// The health of each server that is not removed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ServerHealth(BTreeMap<PeerId, Health>);

impl ServerHealth {
    fn get_health(&self, server: PeerId) -> Health {
        self.0.get(&server).copied().unwrap_or(Health::Absent)
    }

    pub fn is_live(&self, server: PeerId) -> bool {
        self.get_health(server).get_boot_id().is_some()
    }

    fn has_quorum(&self, acceptor_set: &AcceptorSet) -> bool {
        acceptor_set.has_quorum(|server| self.is_live(server))
    }

    /// Returns the next generation of the shards that should change now, the most urgent first.
    pub fn plan_generations(&self, roster: &Roster) -> Vec<(ShardId, AcceptorSet)> {
        // A handover that waits for a quorum moves no data, so it does not hold back the others.
        let (idle_shards, moving_shards): (Vec<_>, Vec<_>) = roster
            .iterate_shards()
            .filter(|(_, shard)| shard.get_active_sets().iter().all(|set| self.has_quorum(set)))
            .partition(|(_, shard)| shard.get_active_sets().len() == 1);
        let mut plan: Vec<_> = idle_shards
            .into_iter()
            .filter_map(|(id, shard)| Some((!self.is_degraded(roster, shard), id, self.plan_shard(roster, id, shard)?)))
            .collect();
        plan.sort_by_key(|&(is_optional, id, _)| (is_optional, id));
        plan.truncate(MAX_HANDOVER_COUNT.saturating_sub(moving_shards.len()));
        plan.into_iter().map(|(_, id, acceptor_set)| (id, acceptor_set)).collect()
    }

    /// Returns whether `server` is expected to go on serving.
    fn is_staying(&self, roster: &Roster, server: PeerId) -> bool {
        !is_draining(roster, server) && self.get_health(server) != Health::Absent
    }

    fn is_degraded(&self, roster: &Roster, shard: &Shard) -> bool {
        shard.get_acceptor_set().acceptors.iter().filter(|&&server| self.is_staying(roster, server)).count()
            < ACCEPTOR_COUNT
    }

    fn plan_shard(&self, roster: &Roster, id: ShardId, shard: &Shard) -> Option<AcceptorSet> {
        let (current, is_degraded) = (&shard.get_acceptor_set().acceptors, self.is_degraded(roster, shard));
        let is_eligible = |server: PeerId| match self.get_health(server) {
            Health::Stable(_) => true,
            // A server that was replaced gets the shard back only once it is stable, so one that flaps moves nothing.
            Health::Live(_) => {
                is_degraded
                    || current.contains(&server)
                    || !shard.generations.iter().any(|set| set.acceptors.contains(&server))
            }
            Health::Unreachable => current.contains(&server),
            Health::Absent => false,
        };
        let mut acceptors = select_acceptors(roster, id, is_eligible);
        // An absent acceptor that nobody can replace stays, since it may return.
        let irreplaceable = current.iter().filter(|&&server| !is_eligible(server) && !is_draining(roster, server));
        acceptors.extend(irreplaceable.take(ACCEPTOR_COUNT - acceptors.len()));
        acceptors.sort();
        // A draining acceptor waits for a replacement that is briefly unreachable, rather than leave a smaller set.
        let staying_count = || self.0.keys().filter(|&&server| self.is_staying(roster, server)).count();
        if acceptors == *current || (acceptors.len() < current.len() && acceptors.len() < staying_count()) {
            return None;
        }
        // An unreachable acceptor would need a catch-up in the new generation, so an optional move waits for it.
        if !is_degraded && !acceptors.iter().all(|&server| self.is_live(server)) {
            return None;
        }
        let boot_ids =
            acceptors.iter().filter_map(|&server| Some((server, self.get_health(server).get_boot_id()?))).collect();
        Some(AcceptorSet { acceptors, boot_ids }).filter(|acceptor_set| self.has_quorum(acceptor_set))
    }
}

fn is_draining(roster: &Roster, server: PeerId) -> bool {
    roster.get_peer(server).is_none_or(|server| server.is_draining)
}
