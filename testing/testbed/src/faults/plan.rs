//! Generates rounds of concurrent faults from a seed, within the fault bound.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::fleet::PeerKind;

/// The fault bound: the servers of at most this many hosts may have lost state that the drive has not yet restored.
pub(super) const MAX_STATE_LOSSES: usize = 2;
/// Three stopped acceptors leave a shard without a quorum, which must cost only time.
const MAX_CONCURRENT_FAULTS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum FaultKind {
    /// SIGKILL, then a restart.
    Kill,
    /// Several restarts in quick succession, which interrupt the catch-up.
    CrashLoop,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// A restart with an empty disk.
    Wipe,
    /// A restart with an earlier copy of the disk.
    OldDisk,
    /// SIGKILL of every peer, then a restart.
    RestartAll,
    /// Every peer gets 2% of its CPU time, so that requests pile up.
    ThrottleAll,
    /// A site loses its link. Needs an emulated WAN.
    IsolateSite,
    /// Packets from one site to about half of the others are lost. Needs an emulated WAN.
    OneWayPartition,
    /// Two members are removed, one right after the other.
    RemoveMembers,
    /// A server is drained, and the drain is cancelled.
    Drain,
    /// A new server joins, and an old one is removed and wiped.
    ReplaceServer,
    /// Several servers, or all, are replaced at once: new ones join, and the old ones are drained, removed and wiped.
    RetireServers,
    /// Bits are flipped in one kind of stored file. A peer that exits afterwards is restarted.
    BitFlip,
    /// One peer runs for 2 ms in every 500, so that it neither answers in time nor counts as failed.
    Throttle,
    /// A site loses its link, and meanwhile all its peers are killed and restarted. Needs --homes and an emulated WAN.
    RestartIsolatedSite,
    /// A home moves to the target's site. Needs --homes.
    MoveHome,
    /// A home's site loses its link until each peer has worked, before and after a restart of all of them. Needs --homes
    /// and an emulated WAN.
    HomeOutage,
}

impl FaultKind {
    pub fn needs_wan(self) -> bool {
        matches!(self, Self::IsolateSite | Self::OneWayPartition | Self::RestartIsolatedSite | Self::HomeOutage)
    }

    pub fn needs_homes(self) -> bool {
        matches!(self, Self::RestartIsolatedSite | Self::MoveHome | Self::HomeOutage)
    }

    pub fn affects_all_peers(self) -> bool {
        matches!(self, Self::RestartAll | Self::ThrottleAll)
    }

    pub fn changes_roster(self) -> bool {
        matches!(self, Self::RemoveMembers | Self::Drain | Self::ReplaceServer | Self::RetireServers | Self::MoveHome)
    }

    fn is_exclusive(self) -> bool {
        self.affects_all_peers() || matches!(self, Self::RetireServers | Self::RestartIsolatedSite | Self::HomeOutage)
    }

    fn loses_state(self) -> bool {
        matches!(self, Self::Wipe | Self::OldDisk | Self::BitFlip)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct PlannedFault {
    pub kind: FaultKind,
    /// The index of the peer, which for a network fault selects the site.
    pub target: usize,
    /// From the start of the round.
    pub delay: Duration,
    pub duration: Duration,
    /// Seeds the fault's remaining choices.
    pub seed: u64,
}

impl PlannedFault {
    /// Returns the indexes of the sites that the target's packets do not reach during this network fault.
    pub fn list_blocked_sites(&self, site_count: usize) -> impl Iterator<Item = usize> {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        (0..site_count).filter(move |_| self.kind != FaultKind::OneWayPartition || rng.random())
    }
}

/// An active server.
pub(super) struct Server {
    pub index: usize,
    pub host: String,
    /// Whether its disk may have damage that no status shows.
    pub may_be_damaged: bool,
}

pub(super) struct Planner {
    rng: SmallRng,
    kinds: Vec<FaultKind>,
    /// Kinds are drawn without replacement, so that even a short run has each.
    undrawn_kinds: Vec<FaultKind>,
    peer_kinds: Vec<PeerKind>,
    max_duration: Duration,
    /// The only servers that may lose state until [`Self::redraw_state_loss_servers`].
    pub state_loss_servers: Vec<usize>,
}

impl Planner {
    pub fn new(seed: u64, kinds: Vec<FaultKind>, peer_kinds: Vec<PeerKind>, max_duration: Duration) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        Self { rng, kinds, undrawn_kinds: Vec::new(), peer_kinds, max_duration, state_loss_servers: Vec::new() }
    }

    /// Call only when every chunk has all of its replicas.
    pub fn redraw_state_loss_servers(&mut self, mut servers: Vec<Server>) {
        // The times of these calls depend on the drive, so they must not advance the plan's generator.
        servers.shuffle(&mut self.rng.clone());
        servers.sort_by_cached_key(|server| !server.may_be_damaged);
        let mut hosts = BTreeSet::new();
        servers.retain(|server| {
            (hosts.len() < MAX_STATE_LOSSES && hosts.insert(server.host.clone())) || hosts.contains(&server.host)
        });
        self.state_loss_servers = servers.iter().map(|server| server.index).collect();
    }

    /// Generates faults on distinct peers among `candidates`. A fault of many peers is a round by itself.
    pub fn generate_round(&mut self, mut candidates: Vec<usize>) -> Vec<PlannedFault> {
        let mut round: Vec<PlannedFault> = Vec::new();
        for _ in 0..self.rng.random_range(1..=MAX_CONCURRENT_FAULTS) {
            if self.undrawn_kinds.is_empty() {
                self.undrawn_kinds.clone_from(&self.kinds);
                self.undrawn_kinds.shuffle(&mut self.rng);
            }
            let is_compatible = |kind: &mut FaultKind| {
                !round.iter().any(|other| {
                    kind.is_exclusive()
                        || other.kind.is_exclusive()
                        || (kind.needs_wan() && other.kind.needs_wan())
                        || [*kind, other.kind] == [FaultKind::ReplaceServer; 2]
                })
            };
            let Some(kind) = self.undrawn_kinds.pop_if(is_compatible) else { break };
            let get_weight = |index: &usize| match self.peer_kinds[*index] {
                PeerKind::Laptop => usize::from(!matches!(kind, FaultKind::Drain | FaultKind::ReplaceServer)),
                PeerKind::Server if !kind.loses_state() => 6,
                PeerKind::Server => candidates.len() * usize::from(self.state_loss_servers.contains(index)),
            };
            let Ok(&target) = candidates.choose_weighted(&mut self.rng, get_weight) else { break };
            candidates.retain(|&index| index != target);
            // Squaring favours short faults, which leaves time for more of them.
            let [delay, duration] =
                [0.2, 1.0].map(|scale| self.max_duration.mul_f64(scale * self.rng.random::<f64>().powi(2)));
            round.push(PlannedFault { kind, target, delay, duration, seed: self.rng.random() });
        }
        round
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use clap::ValueEnum;

    use super::*;

    fn build_server(index: usize) -> Server {
        Server { index, host: index.to_string(), may_be_damaged: false }
    }

    #[test]
    fn state_losses_stay_on_damaged_hosts_and_cover_whole_hosts() {
        let mut planner = Planner::new(1, Vec::new(), Vec::new(), Duration::ZERO);
        let servers = (0..8).map(|index| Server { index, may_be_damaged: index < 2, ..build_server(index % 6) });
        planner.redraw_state_loss_servers(servers.collect());
        assert_eq!(BTreeSet::from_iter(planner.state_loss_servers), [0, 1, 6, 7].into());
    }

    fn generate_rounds(seed: u64) -> Vec<Vec<PlannedFault>> {
        let peer_kinds = [[PeerKind::Server; 6], [PeerKind::Laptop; 6]].concat();
        let mut planner = Planner::new(seed, FaultKind::value_variants().to_vec(), peer_kinds, Duration::from_secs(9));
        planner.redraw_state_loss_servers((0..6).map(build_server).collect());
        (0..500).map(|_| planner.generate_round((0..12).collect())).collect()
    }

    #[test]
    fn a_seed_determines_the_plan() {
        assert_eq!(generate_rounds(1), generate_rounds(1));
        assert_ne!(generate_rounds(1), generate_rounds(2));
    }

    #[test]
    fn only_two_servers_lose_state_and_no_peer_gets_two_faults_at_once() {
        let rounds = generate_rounds(1);
        let losses = rounds.iter().flatten().filter(|fault| fault.kind.loses_state() && fault.target < 6);
        assert_eq!(losses.map(|fault| fault.target).collect::<HashSet<_>>().len(), MAX_STATE_LOSSES);
        for round in &rounds {
            assert_eq!(round.iter().map(|fault| fault.target).collect::<HashSet<_>>().len(), round.len());
        }
    }
}
