//! Schedules in which restores undo saves with content, removals and purges, and the peers repeat them.
//!
//! Each client appends a line to the content that it has read. So one version descends from another exactly if the other's
//! content is a prefix of its own, and the checks need nothing from the lineages that they test.

mod checks;
mod clients;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{DEFAULT_TIMEOUT, Drive, RemovalRequest};
use meshdrive_core::path::DrivePath;
use meshdrive_simenv::World;
use parking_lot::Mutex;

#[cfg(test)]
pub use self::clients::read_file;
use crate::checker::CheckResult;
use crate::cluster::{Backup, Cluster};
use crate::plan::{ADMIN_PEER, CHUNK_SIZE, Plan, Topology, get_peer_name};
use crate::profile::{LONG_RETENTION_SECONDS, PROFILES};
use crate::random::Distributions;
use crate::restores::HistoryChecker;

/// Longer than gossip and the settlement of intents take.
const SETTLEMENT_DURATION: Duration = Duration::from_secs(8);
/// The first two have clients. The third may be removed.
const LAPTOP_COUNT: u32 = 3;

pub fn generate_plan(world: &World) -> Plan {
    let topology = Topology {
        server_count: world.generate_choice(&[5, 5, 6, 7]),
        laptop_count: LAPTOP_COUNT,
        site_count: world.generate_choice(&[1, 3]),
        shard_count: world.generate_choice(&[1, 2]),
        repair_delay_seconds: 3600,
        retention_seconds: LONG_RETENTION_SECONDS,
        chunk_size: CHUNK_SIZE,
        cache_sizes: &[1 << 30],
    };
    Plan {
        profile: PROFILES[0],
        topology,
        latency: world.generate_milliseconds(0.5..=30.0),
        pace: Duration::from_secs(1),
        workload_deadline: Duration::ZERO,
        expendable_server: None,
        max_body_length: 0,
    }
}

/// What the clients and the admin have been told.
#[derive(Default)]
struct Model {
    /// The content that each laptop has last saved or read at each path, in this round.
    held_contents: BTreeMap<(PeerId, DrivePath), String>,
    /// The laptop that the admin has removed.
    removed_laptop: Option<PeerId>,
    /// Whether that removal has returned, and no restore has followed.
    is_removal_in_effect: bool,
    /// The lines that were saved meanwhile.
    secret_lines: BTreeSet<String>,
    /// Contents that were saved and purged since the backup.
    purged_contents: Vec<String>,
    line_count: u32,
    restore_count: u32,
}

struct Schedule {
    cluster: Arc<Cluster>,
    /// The laptops with clients.
    laptops: [PeerId; 2],
    model: Mutex<Model>,
}

/// Runs one or two rounds of saves, a restore and its repair, and checks the drive after each.
pub async fn run_phases(cluster: &Arc<Cluster>, history: &HistoryChecker) -> CheckResult {
    let (world, server_count) = (&cluster.world, cluster.plan.topology.server_count);
    let laptops = [PeerId(server_count), PeerId(server_count + 1)];
    let (schedule, mut backups) = (Schedule { cluster: cluster.clone(), laptops, model: Mutex::default() }, Vec::new());
    world.sleep(SETTLEMENT_DURATION).await;
    for laptop in laptops.into_iter().filter(|_| world.generate_bool(0.3)) {
        cluster.run_on_peer(laptop, async |services| services.add_pin(&DrivePath::ROOT).await).await;
    }
    for _ in 0..world.generate_choice(&[1, 1, 2]) {
        schedule.run_operations(4).await;
        world.sleep(SETTLEMENT_DURATION).await;
        backups.push(Vec::from_iter((0..server_count).map(|index| cluster.create_backup(PeerId(index)))));
        if world.generate_bool(0.5) {
            // The backup then belongs to an earlier epoch than the undone saves.
            schedule.restart_servers().await;
        }
        schedule.run_undone_phase().await;
        history.history.lock().restore_count += 1;
        schedule.restore_servers(world.generate_choice(&backups));
        join(schedule.run_operations(4), schedule.revive_peers()).await;
        schedule.verify_drive().await?;
        schedule.model.lock().held_contents.clear();
    }
    Ok(())
}

impl Schedule {
    fn list_peers(&self) -> Vec<PeerId> {
        (0..self.cluster.plan.topology.get_joining_peer().0).map(PeerId).collect()
    }

    async fn restart_servers(&self) {
        let (cluster, servers) = (&self.cluster, self.cluster.plan.topology.list_servers());
        servers.iter().for_each(|&server| cluster.shut_down_peer(server));
        servers.iter().for_each(|&server| cluster.start_peer(server));
        cluster.world.sleep(SETTLEMENT_DURATION).await;
    }

    /// One laptop may leave early, and then holds only ancestors of the other's versions.
    async fn run_undone_phase(&self) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        self.run_operations(6).await;
        if world.generate_bool(0.3) {
            self.remove_laptop().await;
        }
        if world.generate_bool(0.4) {
            cluster.stop_peer(self.laptops[1], World::stop_peer);
        }
        self.run_operations(6).await;
        if world.generate_bool(0.3) {
            self.purge_version().await;
        }
        world.sleep(SETTLEMENT_DURATION).await;
    }

    async fn remove_laptop(&self) {
        let laptop = PeerId(self.laptops[1].0 + 1);
        self.cluster.decommission_peer(laptop);
        let request = RemovalRequest { peers: vec![get_peer_name(laptop)], ..RemovalRequest::default() };
        let remove = async move |services: Arc<crate::Services>| {
            services.membership.remove_access(request, DEFAULT_TIMEOUT).await
        };
        if let Some(Ok(_)) = self.cluster.run_on_peer(ADMIN_PEER, remove).await {
            let model = &mut *self.model.lock();
            (model.removed_laptop, model.is_removal_in_effect) = (Some(laptop), true);
        }
    }

    /// A server that is not restored either hands its saves back at once, or returns after the others have moved on.
    fn restore_servers(&self, backup: Vec<Backup>) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        let spared = world.generate_sample(&cluster.plan.topology.list_servers(), world.generate_choice(&[0, 0, 1]));
        let has_roster_file = world.generate_bool(0.5);
        for (disk, server) in backup.into_iter().zip((0..).map(PeerId)) {
            if !spared.contains(&server) {
                cluster.restore_backup(server, Some(disk), has_roster_file);
            } else if world.generate_bool(0.5) {
                cluster.stop_peer(server, World::crash_peer);
            }
        }
        for laptop in self.laptops.into_iter().filter(|_| world.generate_bool(0.4)) {
            cluster.stop_peer(laptop, World::stop_peer);
        }
        let restored = cluster.plan.topology.list_servers().into_iter().filter(|server| !spared.contains(server));
        restored.for_each(|server| cluster.start_peer(server));
        let model = &mut *self.model.lock();
        (model.restore_count, model.is_removal_in_effect) = (model.restore_count + 1, false);
        cluster.checker.add_count("restores that undo content", 1);
    }

    /// Starts the stopped peers one by one, and crashes some while they save again.
    async fn revive_peers(&self) {
        let (cluster, world, peers) = (&self.cluster, &self.cluster.world, self.list_peers());
        let (mut order, has_purge) =
            (world.generate_sample(&peers, peers.len()), !self.model.lock().purged_contents.is_empty());
        // No peer can respect a purge that only a stopped one remembers.
        order.sort_by_cached_key(|&peer| has_purge && peer == self.laptops[1]);
        for peer in order {
            if !world.is_running(peer) {
                if has_purge && peer == self.laptops[1] {
                    world.sleep(SETTLEMENT_DURATION * 4).await;
                }
                cluster.sleep_paces(4.0).await;
                cluster.start_peer(peer);
            }
        }
        for _ in 0..world.generate_choice(&[0, 1, 3]) {
            cluster.sleep_paces(1.0).await;
            let peer = world.generate_choice(&[self.laptops[0], self.laptops[1], world.generate_choice(&peers)]);
            if world.is_running(peer) {
                cluster.stop_peer(peer, World::crash_peer);
                cluster.start_peer(peer);
            }
        }
    }
}
