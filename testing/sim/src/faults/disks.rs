//! Replaces disks with old or empty ones, within the protocol's fault bound.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshdrive_core::ids::{PeerId, RosterVersion};
use meshdrive_core::roster::{AcceptorSet, Roster};
use meshdrive_simenv::DiskImage;
use parking_lot::Mutex;

use crate::Services;
use crate::cluster::Cluster;
use crate::packs::PackImage;
use crate::plan::SHORT_REPAIR_DELAY_SECONDS;

type Backup = (DiskImage, PackImage);

pub struct DiskLosses {
    cluster: Arc<Cluster>,
    backups: Mutex<BTreeMap<PeerId, Vec<Backup>>>,
    /// Each peer that has lost state and not caught up, with the newest roster version at the time of the loss.
    unrecovered_peers: Mutex<BTreeMap<PeerId, RosterVersion>>,
}

/// Returns whether the peer is ready in, or has seen the retirement of, every generation of roster `lost_version`.
fn has_recovered(services: &Services, lost_version: RosterVersion) -> bool {
    let roster = services.roster.get_roster();
    let mut stopped_sets = roster.iterate_shards().flat_map(|(_, shard)| shard.get_active_sets().iter().rev().skip(1));
    roster.version >= lost_version
        && !stopped_sets.any(|set| set.acceptors.contains(&services.environment.peer_id))
        && !roster.iterate_shards().any(|(shard, _)| services.consensus.recovery.is_catching_up(shard))
}

/// Returns whether `set` may lose decided records if the acceptors that `has_lost_state` selects lose their state.
///
/// A fault can outlast a short repair delay. A cold start then omits one acceptor, which counts as another loss.
pub fn may_lose_records(roster: &Roster, set: &AcceptorSet, has_lost_state: impl Fn(PeerId) -> bool) -> bool {
    let may_omit = roster.repair_delay_seconds <= SHORT_REPAIR_DELAY_SECONDS && set.acceptors.len() > 3;
    let lost_count = set.acceptors.iter().filter(|&&acceptor| has_lost_state(acceptor)).count();
    lost_count + usize::from(may_omit) >= set.get_quorum_size()
}

impl DiskLosses {
    pub fn new(cluster: &Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self { cluster: cluster.clone(), backups: Mutex::default(), unrecovered_peers: Mutex::default() })
    }

    pub fn create_backup(&self, peer: PeerId) {
        let backup = (self.cluster.world.snapshot_disk(peer), self.cluster.get_packs(peer).create_snapshot());
        self.backups.lock().entry(peer).or_default().push(backup);
    }

    /// Returns whether, without the state of `peer` too, less than a quorum of each generation has lost its state,
    /// and a server that stays has a copy of its content.
    pub fn is_within_bound(&self, peer: PeerId) -> bool {
        let (roster, unrecovered_peers) = (self.cluster.find_newest_roster(), self.unrecovered_peers.lock());
        let is_lost = |set: &AcceptorSet| {
            may_lose_records(&roster, set, |acceptor| acceptor == peer || unrecovered_peers.contains_key(&acceptor))
        };
        // A home's founding generation decides no record of a file.
        let mut sets = roster
            .iterate_shards()
            .flat_map(|(id, shard)| shard.generations.iter().skip(roster.get_shard_volume(id).is_some().into()));
        let servers = roster.iterate_servers().filter(|server| !server.is_draining).map(|server| server.id);
        !sets.any(|set| set.acceptors.contains(&peer) && is_lost(set))
            && self.cluster.checker.lock_model().has_other_copies(peer, &servers.collect::<Vec<_>>())
    }

    /// Stops `peer` and gives it a backup or an empty disk. Returns `false` if the fault bound forbids that.
    pub fn replace_disk(&self, peer: PeerId, uses_backup: bool) -> bool {
        if !self.is_within_bound(peer) {
            return false;
        }
        self.create_backup(peer);
        let Cluster { world, checker, .. } = &*self.cluster;
        let generate_backup = |backups: &[Backup]| backups[world.generate_range(0..(backups.len() - 1).max(1))].clone();
        let (image, packs) = if uses_backup { generate_backup(&self.backups.lock()[&peer]) } else { Backup::default() };
        self.unrecovered_peers.lock().insert(peer, self.cluster.find_newest_roster().version);
        checker.lock_model().add_disk_loss(peer);
        self.cluster.stop_peer(peer, |world, peer| world.restore_disk(peer, image));
        self.cluster.get_packs(peer).restore_snapshot(packs);
        true
    }

    /// Stops counting the running `peer` toward the fault bound once it has durably caught up.
    pub fn watch_recovery(self: &Arc<Self>, peer: PeerId) {
        let lost_version = self.unrecovered_peers.lock().get(&peer).copied();
        let Some((lost_version, services)) = lost_version.zip(self.cluster.get_services(peer)) else { return };
        let losses = self.clone();
        services.environment.clone().spawn(async move {
            while !has_recovered(&services, lost_version) {
                losses.cluster.sleep_paces(0.1).await;
                if !losses.cluster.is_workload_running() {
                    return;
                }
            }
            if services.environment.database.sync().await.is_ok() {
                losses.unrecovered_peers.lock().remove(&peer);
                losses.cluster.sleep_paces(0.1).await;
                losses.cluster.world.release_held_messages();
            }
        });
    }
}
