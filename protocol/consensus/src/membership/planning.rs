//! Decides which shards get new acceptors, from the roster and from how long each server has been up or down.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::{BootId, Generation, PeerId, ShardId};
use meshdrive_core::roster::{AcceptorSet, FAST_QUORUM_SIZE, Peer, Roster, Shard};
use meshdrive_roster::{get_acceptor_count, select_acceptors, select_home_acceptors};

use crate::membership::boot_history::BootHistories;
use crate::membership::renewals::{RENEWAL_DELAY, RenewalLimiter, is_renewable};

/// The shards that are copied or handed over at once. Few share the bandwidth, so that each finishes soon.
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
    /// Unreachable or unstable for long, or declared lost.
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
pub(crate) struct HealthTracker {
    observations: BTreeMap<PeerId, (Option<BootId>, MonotonicTime)>,
    /// The last boot ID that each server had while it was reachable.
    last_boot_ids: BTreeMap<PeerId, BootId>,
    boot_histories: BootHistories,
    renewal_limiter: RenewalLimiter,
    /// The last value of [`ServerHealth::sealed_generations`], and when it is read again.
    pub sealed_generations: (BTreeSet<(ShardId, Generation)>, MonotonicTime),
}

impl HealthTracker {
    pub fn new(environment: Environment) -> Self {
        let (observations, last_boot_ids, boot_histories, sealed_generations) = Default::default();
        Self {
            observations,
            last_boot_ids,
            boot_histories,
            sealed_generations,
            renewal_limiter: RenewalLimiter::new(environment),
        }
    }

    /// Names the last known boot ID of each acceptor of `set`, the next one of `shard`, that has reported none.
    ///
    /// One that is only cut off then needs no catch-up, which two crashes could block. One that has restarted since
    /// it was `registered` or seen makes its catch-up as if it were not named.
    pub fn add_last_boot_ids(&self, shard: &Shard, set: &mut AcceptorSet, registered: &BTreeMap<PeerId, BootId>) {
        let find_boot_id = |server: PeerId| {
            let last_boot_id = registered.get(&server).or(self.last_boot_ids.get(&server)).copied();
            set.get_boot_id(server).or(last_boot_id).or_else(|| shard.get_acceptor_set().get_boot_id(server))
        };
        set.boot_ids = set.acceptors.iter().filter_map(|&server| Some((server, find_boot_id(server)?))).collect();
    }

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
        let (mut stable_servers, mut renewable_servers) = (BTreeSet::new(), BTreeSet::new());
        let classify_server = |server: PeerId| {
            let boot_id = get_boot_id(server);
            self.last_boot_ids.extend(boot_id.map(|boot_id| (server, boot_id)));
            let observation = self.observations.entry(server).or_insert((boot_id, now));
            if observation.0 != boot_id {
                *observation = (boot_id, now);
            }
            let repair_delay = Duration::from_secs(roster.repair_delay_seconds);
            let age = now - observation.1;
            let is_long = age >= repair_delay;
            stable_servers.extend((age >= RENEWAL_DELAY).then_some(server));
            if boot_id.is_some_and(|boot_id| self.renewal_limiter.observe_boot(roster, server, boot_id, age)) {
                renewable_servers.insert(server);
            }
            let instability = self.boot_histories.observe_peer(server, boot_id, now);
            let health = match boot_id {
                _ if is_lost(server) || instability.is_some_and(|(_, duration)| duration >= repair_delay) => {
                    Health::Absent
                }
                Some(boot_id) if is_long => Health::Stable(boot_id),
                Some(boot_id) => Health::Live(boot_id),
                None if is_long => Health::Absent,
                None => Health::Unreachable,
            };
            (server, health)
        };
        let servers = roster.iterate_servers().map(|server| server.id).map(classify_server).collect();
        let (silent_servers, surveyed_shards, sealed_generations) = Default::default();
        let health = ServerHealth {
            servers,
            stable_servers,
            renewable_servers,
            silent_servers,
            surveyed_shards,
            sealed_generations,
        };
        let mut acceptors: BTreeSet<PeerId> = BTreeSet::new();
        // Any number of homes may be cut off.
        let shards = roster.iterate_shards().filter(|&(id, _)| roster.get_shard_volume(id).is_none());
        acceptors.extend(shards.flat_map(|(_, shard)| &shard.get_acceptor_set().acceptors));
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
pub(crate) struct ServerHealth {
    servers: BTreeMap<PeerId, Health>,
    /// Those that have had their boot ID, or have been unreachable, for [`RENEWAL_DELAY`].
    stable_servers: BTreeSet<PeerId>,
    /// Those whose boot IDs the [`RenewalLimiter`] allows to be named.
    renewable_servers: BTreeSet<PeerId>,
    /// Those for which a fence waits, and that do not answer this peer either.
    silent_servers: BTreeSet<PeerId>,
    /// The shards that may be about to begin an epoch, which would replace a renewal.
    pub surveyed_shards: BTreeSet<ShardId>,
    /// The generations that have no fast commits, because a fence has needed their seals.
    pub sealed_generations: BTreeSet<(ShardId, Generation)>,
}

impl ServerHealth {
    fn get_health(&self, server: PeerId) -> Health {
        self.servers.get(&server).copied().unwrap_or(Health::Absent)
    }

    pub fn is_live(&self, server: PeerId) -> bool {
        self.get_health(server).get_boot_id().is_some()
    }

    fn has_quorum(&self, acceptor_set: &AcceptorSet) -> bool {
        acceptor_set.has_quorum(|server| self.is_live(server))
    }

    /// Counts `silent_servers` as unreachable, which liveness shows only seconds later, and `unstable_servers` as not stable.
    pub fn add_silent_servers(&mut self, silent_servers: BTreeSet<PeerId>, unstable_servers: &BTreeSet<PeerId>) {
        for (server, health) in self.servers.iter_mut().filter(|(_, health)| health.get_boot_id().is_some()) {
            self.stable_servers.retain(|stable| stable != server || !unstable_servers.contains(server));
            if silent_servers.contains(server) {
                *health = Health::Unreachable;
            }
        }
        self.silent_servers = silent_servers;
    }

    /// Returns an attester of `shard` to suspend, if a fence waits for 2 of them.
    pub fn find_silent_attester(&self, roster: &Roster, id: ShardId) -> Option<PeerId> {
        let shard = roster.get_shard(id).filter(|shard| id != ShardId::ROSTER && shard.get_active_sets().len() == 1)?;
        let mut attesters = roster.list_attesters(id, shard.get_generation());
        attesters.retain(|attester| self.silent_servers.contains(attester));
        (attesters.len() >= 2 && self.has_quorum(shard.get_acceptor_set())).then(|| attesters[0])
    }

    /// Returns the next generation of the shards that should change now, the most urgent first.
    ///
    /// If [`Self::find_silent_attester`] finds one in any shard, it returns only those shards, with the same acceptors.
    pub fn plan_generations(&self, roster: &Roster) -> Vec<(ShardId, AcceptorSet)> {
        let blocked_shards = roster.iterate_shards().filter(|&(id, _)| self.find_silent_attester(roster, id).is_some());
        let suspensions = Vec::from_iter(
            blocked_shards.map(|(id, shard)| (id, self.name_boot_ids(shard.get_acceptor_set().acceptors.clone()))),
        );
        if !suspensions.is_empty() {
            return suspensions;
        }
        // A handover that waits for a quorum moves no data, so it does not hold back the others.
        let (idle_shards, moving_shards): (Vec<_>, Vec<_>) = roster
            .iterate_shards()
            .filter(|(_, shard)| shard.get_active_sets().iter().all(|set| self.has_quorum(set)))
            .partition(|(_, shard)| shard.get_active_sets().len() == 1);
        let (mut plan, mut renewals) = (Vec::new(), Vec::new());
        for (id, shard) in idle_shards {
            match self.plan_shard(roster, id, shard) {
                Some(set) => plan.push((!self.is_degraded(roster, id, shard), id, set)),
                // The roster log has no fast commits.
                None if id == ShardId::ROSTER || self.surveyed_shards.contains(&id) => {}
                None => renewals.extend(self.plan_renewal(roster, id, shard).map(|set| (id, set))),
            }
        }
        // The roster log goes first, because no other shard can move once that has lost its quorum.
        plan.sort_by_cached_key(|&(is_optional, id, _)| (is_optional, id != ShardId::ROSTER, id));
        // A renewal moves no data either.
        let moves_data = |shard: &Shard| shard.get_active_sets()[0].acceptors != shard.get_acceptor_set().acceptors;
        let moving_count = moving_shards.iter().filter(|(_, shard)| moves_data(shard)).count();
        plan.truncate(MAX_HANDOVER_COUNT.saturating_sub(moving_count));
        plan.into_iter().map(|(_, id, acceptor_set)| (id, acceptor_set)).chain(renewals).collect()
    }

    /// Returns the acceptors of `shard` with their current boot IDs, if that is due.
    fn plan_renewal(&self, roster: &Roster, id: ShardId, shard: &Shard) -> Option<AcceptorSet> {
        // Like a restarted acceptor, a suspended one casts no fast vote for most files.
        let (set, suspended) = (shard.get_acceptor_set(), roster.get_suspended_attester(id, shard.get_generation()));
        let renewed_set = self.name_boot_ids(set.acceptors.clone());
        let (named, mut restarted): (Vec<&(PeerId, BootId)>, Vec<_>) =
            renewed_set.boot_ids.iter().partition(|boot| set.boot_ids.contains(boot) && Some(boot.0) != suspended);
        restarted.retain(|(server, _)| self.renewable_servers.contains(server));
        let is_due = match FAST_QUORUM_SIZE.saturating_sub(named.len()) {
            0 => restarted.iter().any(|(server, _)| self.stable_servers.contains(server)),
            missing_count => restarted.len() >= missing_count,
        };
        let is_due = is_due
            || self.is_outdated(roster, id, shard)
                && set.acceptors.iter().all(|server| self.stable_servers.contains(server));
        // An unreachable acceptor would need a catch-up in the new generation.
        let may_proceed =
            set.acceptors.iter().all(|server| self.is_live(*server) || self.stable_servers.contains(server));
        (is_due && may_proceed && is_renewable(roster, set)).then_some(renewed_set)
    }

    /// Returns whether a renewal of `shard` would end a seal, or spare moves from telling it of the newest epoch.
    pub fn is_outdated(&self, roster: &Roster, id: ShardId, shard: &Shard) -> bool {
        !roster.list_generations_before_epoch(id).is_empty()
            || self.sealed_generations.contains(&(id, shard.get_generation()))
    }

    fn name_boot_ids(&self, acceptors: Vec<PeerId>) -> AcceptorSet {
        let boot_ids =
            acceptors.iter().filter_map(|&server| Some((server, self.get_health(server).get_boot_id()?))).collect();
        AcceptorSet { acceptors, boot_ids }
    }

    /// Returns whether `server` is expected to go on serving.
    fn is_staying(&self, roster: &Roster, server: PeerId) -> bool {
        !is_draining(roster, server) && self.get_health(server) != Health::Absent
    }

    /// Returns whether the staying acceptors of `shard` are on too few hosts. Only those at its home count, if it has one.
    fn is_degraded(&self, roster: &Roster, id: ShardId, shard: &Shard) -> bool {
        let staying = shard.get_acceptor_set().acceptors.iter().filter(|&&server| {
            self.is_staying(roster, server) && (roster.get_home_site(id).is_none() || is_at_home(roster, id, server))
        });
        let hosts: BTreeSet<_> = staying.filter_map(|&server| Some(&roster.get_peer(server)?.host)).collect();
        hosts.len() < get_acceptor_count(roster, id)
    }

    /// Returns as many absent `acceptors` of a home as its site has stable spare hosts.
    fn list_replaceable_acceptors(&self, roster: &Roster, id: ShardId, acceptors: &[PeerId]) -> Vec<PeerId> {
        let (mut absent, present): (Vec<PeerId>, Vec<_>) = (acceptors.iter())
            .filter(|&&server| is_at_home(roster, id, server))
            .partition(|&&server| self.get_health(server) == Health::Absent);
        let is_spare = |server: &&Peer| {
            is_at_home(roster, id, server.id)
                && !server.is_draining
                && matches!(self.get_health(server.id), Health::Stable(_))
                && present.iter().filter_map(|&other| roster.get_peer(other)).all(|other| other.host != server.host)
        };
        if !absent.is_empty() {
            absent.truncate(BTreeSet::from_iter(roster.iterate_servers().filter(is_spare).map(|it| &it.host)).len());
        }
        absent
    }

    fn plan_shard(&self, roster: &Roster, id: ShardId, shard: &Shard) -> Option<AcceptorSet> {
        let (current, is_degraded) = (&shard.get_acceptor_set().acceptors, self.is_degraded(roster, id, shard));
        let replaceable = self.list_replaceable_acceptors(roster, id, current);
        let is_eligible = |server: PeerId| match self.get_health(server) {
            // A remote replacement would stop the home's cold start in an outage.
            _ if is_at_home(roster, id, server) && current.contains(&server) => !replaceable.contains(&server),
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
        let set_size = get_acceptor_count(roster, id);
        acceptors.extend(irreplaceable.take(set_size - acceptors.len()));
        acceptors.sort();
        // A draining acceptor waits for a replacement that is briefly unreachable, rather than leave a smaller set.
        let staying_count = || self.servers.keys().filter(|&&server| self.is_staying(roster, server)).count();
        if acceptors == *current || (acceptors.len() < current.len().min(set_size) && acceptors.len() < staying_count())
        {
            return None;
        }
        // Neither does a server of the site that is down now bring in a remote one.
        let count_local = |servers: &[PeerId]| servers.iter().filter(|&&server| is_at_home(roster, id, server)).count();
        if let Some(site) = roster.get_home_site(id)
            && count_local(&acceptors) < count_local(&select_home_acceptors(roster, id, site))
        {
            acceptors.retain(|&server| is_at_home(roster, id, server));
            if acceptors == *current || acceptors.len() < REPLICA_COUNT.max(count_local(current)) {
                return None;
            }
        }
        // An unreachable acceptor would need a catch-up in the new generation, so an optional move waits for it.
        if !is_degraded && !acceptors.iter().all(|&server| self.is_live(server)) {
            return None;
        }
        Some(self.name_boot_ids(acceptors)).filter(|acceptor_set| self.has_quorum(acceptor_set))
    }
}

fn is_at_home(roster: &Roster, shard: ShardId, server: PeerId) -> bool {
    roster.get_peer(server).is_some_and(|server| Some(server.site) == roster.get_home_site(shard))
}

fn is_draining(roster: &Roster, server: PeerId) -> bool {
    roster.get_peer(server).is_none_or(|server| server.is_draining)
}
