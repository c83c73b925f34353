//! Backups, restores, and the faults around them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_simenv::{NetworkFaults, Verdict, World};
use parking_lot::Mutex;

use super::HistoryChecker;
use super::history::Position;
use super::home::list_home_peers;
use crate::Services;
use crate::cluster::{Backup, Cluster};
use crate::faults::FlowFaults;
use crate::random::Distributions;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Backup,
    /// Most servers go back to one backup.
    Restore,
    /// One peer goes back to any backup, or gets an empty disk, within the fault bound.
    Rollback,
    Crash,
    PowerLoss,
    Isolation,
    /// The home's uplink fails, or works again.
    Outage,
}

struct Injector {
    cluster: Arc<Cluster>,
    history: Arc<HistoryChecker>,
    /// The peers that faults strike: those of the home if there is one, and otherwise all.
    peers: Vec<PeerId>,
    /// The peers that an outage cuts off from those.
    remote_peers: Vec<PeerId>,
    is_cut_off: AtomicBool,
    backups: Mutex<Vec<FleetBackup>>,
}

#[derive(Clone)]
struct FleetBackup {
    /// Has a disk of every peer.
    disks: BTreeMap<PeerId, Backup>,
    /// The saves that `disks` must have. It is empty unless they are all current.
    saves: BTreeSet<(FileKey, Position)>,
}

/// Injects faults until the workload's deadline, and then ends them. With `has_many_restores`, most replace disks.
pub async fn inject_faults(cluster: &Arc<Cluster>, history: &Arc<HistoryChecker>, has_many_restores: bool) {
    let Cluster { world, plan, .. } = &**cluster;
    let home_peers = list_home_peers(plan);
    let all_peers = (0..plan.topology.get_joining_peer().0).map(PeerId);
    let (peers, remote_peers) = all_peers.partition(|peer| home_peers.is_empty() || home_peers.contains(peer));
    let (is_cut_off, backups) = Default::default();
    let injector = Arc::new(Injector {
        cluster: cluster.clone(),
        history: history.clone(),
        peers,
        remote_peers,
        is_cut_off,
        backups,
    });
    cluster.sleep_paces(2.0).await;
    world.sleep(plan.pace * 4).await;
    if world.generate_bool(0.4) {
        let (mut flow_faults, filter_world) = (FlowFaults::generate(world, *plan), world.clone());
        world.set_message_filter(move |message| flow_faults.judge_message(&filter_world, message));
    }
    let optional_faults = match has_many_restores {
        true => vec![Fault::Restore, Fault::Rollback],
        false => world.generate_mix(&[Fault::Rollback, Fault::Crash, Fault::PowerLoss, Fault::Isolation]),
    };
    let restore = if world.generate_bool(0.8) { Fault::Restore } else { Fault::PowerLoss };
    let interval = world.generate_choice(&[1.5, 3.0, 6.0]);
    injector.create_backup();
    while cluster.is_workload_running() {
        cluster.sleep_paces(interval).await;
        if !home_peers.is_empty() && world.generate_bool(if injector.is_cut_off() { 0.1 } else { 0.4 }) {
            injector.inject_fault(Fault::Outage);
        }
        let [first, second] = [(); 2].map(|()| world.generate_choice(&optional_faults));
        injector.inject_fault(world.generate_choice(&[Fault::Backup, Fault::Backup, restore, first, second]));
        world.release_held_messages();
    }
    tracing::info!("all faults end");
    world.set_message_filter(|_| Verdict::Deliver);
    world.release_held_messages();
    world.set_network_faults(NetworkFaults::default());
    injector.is_cut_off.store(false, Ordering::Relaxed);
    injector.peers.iter().for_each(|&peer| injector.revive_peer(peer));
}

impl Injector {
    fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Ordering::Relaxed)
    }

    fn list_servers(&self) -> Vec<PeerId> {
        self.peers.iter().copied().filter(|peer| peer.0 < self.cluster.plan.topology.server_count).collect()
    }

    /// Some disks of a backup are older than the others.
    fn create_backup(&self) {
        let (cluster, mut backups) = (&self.cluster, self.backups.lock());
        let mut is_current = self.history.history.lock().has_no_rollbacks();
        let select_disk = |&peer: &PeerId| {
            let previous = backups.last().filter(|_| cluster.world.generate_bool(0.15));
            is_current &= previous.is_none();
            (peer, previous.map_or_else(|| cluster.create_backup(peer), |backup| backup.disks[&peer].clone()))
        };
        let disks = self.peers.iter().map(select_disk).collect();
        let saves = if is_current { self.history.history.lock().stored_saves.clone() } else { BTreeSet::new() };
        backups.push(FleetBackup { disks, saves });
    }

    fn inject_fault(self: &Arc<Self>, fault: Fault) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        let (peer, servers) = (world.generate_choice(&self.peers), self.list_servers());
        tracing::info!(?fault, %peer, time = ?world.get_time(), "fault");
        match fault {
            Fault::Backup => self.create_backup(),
            Fault::Restore => self.restore_servers(),
            Fault::Rollback if self.history.history.lock().exceeds_fault_bound(&cluster.find_newest_roster(), peer) => {
            }
            Fault::Rollback => {
                let backup = world.generate_choice(&self.backups.lock()).disks.remove(&peer);
                self.restore_peer(peer, backup.filter(|_| world.generate_bool(0.8)), world.generate_bool(0.5));
                cluster.checker.add_count("old or empty disks", 1);
            }
            Fault::Outage if self.is_cut_off.fetch_not(Ordering::Relaxed) => world.heal_network(),
            Fault::Outage => world.partition_network(&self.peers, &self.remote_peers),
            Fault::Crash => self.stop_peer(peer),
            Fault::PowerLoss => {
                let count = world.generate_range(if self.remote_peers.is_empty() { 3 } else { 2 }..=servers.len());
                world.generate_sample(&servers, count).into_iter().for_each(|server| self.stop_peer(server));
            }
            Fault::Isolation => {
                world.isolate_peer(peer);
                self.schedule_revival(peer, 6.0);
            }
        }
    }

    fn restore_servers(self: &Arc<Self>) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        let (servers, backup) = (self.list_servers(), world.generate_choice(&self.backups.lock()));
        let spared_count = world.generate_choice(&[0, 0, 1, 1, 2]);
        let (restored, has_roster_file) =
            (world.generate_sample(&servers, servers.len() - spared_count), world.generate_bool(0.5));
        cluster.checker.add_count("restores of most servers", 1);
        let mut saves = backup.saves;
        // A server that is not restored may be the only one left with a save.
        saves.retain(|save| spared_count == 0 || self.history.history.lock().stored_saves.contains(save));
        for (peer, disk) in backup.disks {
            if restored.contains(&peer) || !servers.contains(&peer) && world.generate_bool(0.1) {
                self.restore_peer(peer, Some(disk), has_roster_file);
                continue;
            }
            match world.generate_range(0..5) {
                0 => cluster.stop_peer(peer, World::crash_peer),
                1 => world.pause_peer(peer),
                2 => world.isolate_peer(peer),
                _ => continue,
            }
            self.schedule_revival(peer, 15.0);
        }
        self.history.history.lock().stored_saves = saves;
    }

    fn restore_peer(self: &Arc<Self>, peer: PeerId, backup: Option<Backup>, has_roster_file: bool) {
        tracing::info!(%peer, is_empty = backup.is_none(), has_roster_file, "restore");
        self.history.history.lock().add_rollback(&self.cluster.find_newest_roster(), peer);
        self.cluster.restore_backup(peer, backup, has_roster_file);
        self.schedule_revival(peer, 0.5);
    }

    fn stop_peer(self: &Arc<Self>, peer: PeerId) {
        self.cluster.stop_peer(peer, World::crash_peer);
        self.schedule_revival(peer, self.cluster.world.generate_choice(&[0.1, 1.0, 4.0]));
    }

    fn schedule_revival(self: &Arc<Self>, peer: PeerId, pace_count: f64) {
        let this = self.clone();
        self.cluster.world.spawn(async move {
            this.cluster.sleep_paces(pace_count).await;
            this.revive_peer(peer);
        });
    }

    /// Starts or resumes `peer`, and heals its links. It counts as rolled back until it has durably caught up.
    fn revive_peer(self: &Arc<Self>, peer: PeerId) {
        let (cluster, this) = (&self.cluster, self.clone());
        cluster.world.resume_peer(peer);
        cluster.world.reconnect_peer(peer);
        if self.is_cut_off() {
            cluster.world.partition_network(&[peer], &self.remote_peers);
        }
        cluster.start_peer(peer);
        let Some(services) = cluster.get_services(peer) else { return };
        services.environment.clone().spawn(async move {
            while !has_caught_up(&services) {
                services.environment.sleep(this.cluster.plan.pace / 4).await;
            }
            if services.environment.database.sync().await.is_ok() {
                this.history.history.lock().remove_rollback(peer);
            }
        });
    }
}

fn has_caught_up(services: &Services) -> bool {
    let roster = services.roster.get_roster();
    services.consensus.recovery.list_catching_up_shards().is_empty()
        && services.metadata_reader.list_unsynced_shards().is_empty()
        && roster.iterate_shards().all(|(_, shard)| shard.get_active_sets().len() == 1)
}
