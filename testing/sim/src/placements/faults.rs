//! The faults and changes of one round.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::environment::Method;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{DEFAULT_TIMEOUT, RemovalRequest};
use meshdrive_simenv::{Verdict, World};

use super::Schedule;
use crate::Services;
use crate::cluster::Backup;
use crate::plan::{ADMIN_PEER, get_peer_name};
use crate::random::Distributions;

/// The servers that stay, so that each shard keeps 5 acceptors.
const MIN_SERVER_COUNT: usize = 5;
const MAX_LOST_DISKS: usize = 2;
/// Their delays make releases, confirmations and copies overlap.
const REPAIR_METHODS: [Method; 3] = [Method::KEEP_REPLICAS, Method::CONFIRM_RETENTION, Method::COPY_REPLICA];

impl Schedule {
    fn list_staying_servers(&self) -> Vec<PeerId> {
        let roster = self.cluster.find_newest_roster();
        roster.iterate_servers().filter(|server| !server.is_draining).map(|server| server.id).collect()
    }

    /// At most 2 servers have faults in one round, besides one that is drained.
    pub(super) async fn inject_faults(&self) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        let (max_delay_ms, generator) = (world.generate_choice(&[0, 500, 4000]), world.clone());
        world.set_message_filter(move |message| match REPAIR_METHODS.contains(&message.method) {
            true => Verdict::Delay(Duration::from_millis(generator.generate_range(0..=max_delay_ms))),
            false => Verdict::Deliver,
        });
        let servers = self.list_staying_servers();
        let others = world.generate_sample(&servers[1..], MAX_LOST_DISKS + 1);
        let drained =
            Some(others[MAX_LOST_DISKS]).filter(|_| servers.len() > MIN_SERVER_COUNT && world.generate_bool(0.4));
        let backups =
            servers.iter().filter(|_| world.generate_bool(0.5)).map(|&server| (server, cluster.create_backup(server)));
        self.state.lock().backups.extend(backups);
        let change_membership = async {
            cluster.sleep_paces(3.0).await;
            if world.generate_bool(0.6) {
                self.set_capacities(&servers).await;
            }
            cluster.sleep_paces(5.0).await;
            if let Some(server) = drained {
                self.remove_server(server).await;
            }
        };
        let faults = join_all(others[..MAX_LOST_DISKS].iter().map(|&server| self.disturb_server(server)));
        futures::future::join(change_membership, faults).await;
        cluster.sleep_paces(5.0).await;
        world.clear_message_filter();
    }

    async fn set_capacities(&self, servers: &[PeerId]) {
        let generate_capacity = |&server| (server, self.cluster.world.generate_choice(&[1, 4, 4, 16]));
        let capacities = Vec::from_iter(servers.iter().map(generate_capacity));
        tracing::info!(?capacities, "set");
        let set = async move |services: Arc<Services>| services.membership.set_capacities(&capacities).await;
        self.cluster.run_on_peer(ADMIN_PEER, set).await;
    }

    async fn remove_server(&self, server: PeerId) {
        tracing::info!(%server, "remove");
        while self.cluster.find_newest_roster().get_peer(server).is_some_and(|peer| peer.removed_at.is_none()) {
            let request = RemovalRequest { peers: vec![get_peer_name(server)], ..RemovalRequest::default() };
            let remove =
                async move |services: Arc<Services>| services.membership.remove_access(request, DEFAULT_TIMEOUT).await;
            self.cluster.run_on_peer(ADMIN_PEER, remove).await;
            self.cluster.sleep_paces(1.0).await;
        }
        self.cluster.decommission_peer(server);
        self.cluster.checker.add_count("removed servers", 1);
    }

    async fn disturb_server(&self, server: PeerId) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        for _ in 0..world.generate_range(0..=2) {
            cluster.sleep_paces(6.0).await;
            let index = world.generate_range(0..6);
            tracing::info!(%server, index, "fault");
            match index {
                0 => world.isolate_peer(server),
                1 => world.pause_peer(server),
                2 => cluster.stop_peer(server, World::crash_peer),
                3 => self.replace_disk(server, None),
                _ => {
                    let backups = self.state.lock().backups.clone();
                    let backups = Vec::from_iter(backups.into_iter().filter(|(owner, _)| *owner == server));
                    self.replace_disk(server, world.generate_sample(&backups, 1).pop().map(|(_, backup)| backup));
                }
            }
            cluster.sleep_paces(world.generate_choice(&[0.1, 6.0])).await;
            world.reconnect_peer(server);
            world.resume_peer(server);
            cluster.start_peer(server);
        }
    }

    /// Stops `server`, and gives it `backup` or an empty disk.
    pub fn replace_disk(&self, server: PeerId, backup: Option<Backup>) {
        self.state.lock().lost_servers.insert(server);
        self.cluster.checker.add_count("replaced disks", 1);
        self.cluster.restore_backup(server, backup, false);
    }
}
