//! A cluster of swarms. Peer `site * peers_per_site + index` is a server if `index` is below the server count.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_blocks::transfer::BlockService;
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{BootId, PeerId};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::Signer;
use meshdrive_roster::{DriveSpec, Genesis, RosterStore, testing};
use meshdrive_simenv::{FakeSigner, Simulation};
use meshdrive_store::{PackStore, PackStoreOptions};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tempfile::TempDir;

use crate::budgets::LimitedTransport;

pub const CHUNK_SIZE: usize = 16 << 10;
pub const WAN_ROUND_TRIP: Duration = Duration::from_millis(60);
const LAN_LATENCY: Duration = Duration::from_micros(100);

/// Liveness that changes only when a test says so.
#[derive(Default)]
pub struct ManualLiveness {
    boot_ids: Mutex<BTreeMap<PeerId, BootId>>,
    pub suspects: Mutex<Vec<PeerId>>,
}

impl Liveness for ManualLiveness {
    fn get_boot_id(&self, server: PeerId) -> Option<BootId> {
        self.boot_ids.lock().get(&server).copied()
    }

    fn is_suspect(&self, server: PeerId) -> bool {
        self.suspects.lock().contains(&server)
    }

    fn get_downtime(&self, _server: PeerId) -> Duration {
        Duration::ZERO
    }
}

pub struct TestPeer {
    pub environment: Environment,
    pub block_service: Arc<BlockService>,
    pub store: Arc<PackStore>,
    pub directory: PathBuf,
}

impl TestPeer {
    /// Reads the metric `chunk_{direction}_bytes_total` of `scope`.
    pub fn count_bytes(&self, direction: &str, scope: &str) -> usize {
        let (mut registry, mut text) = (Registry::default(), String::new());
        self.block_service.register_metrics(&mut registry);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        let prefix = format!("chunk_{direction}_bytes_total{{scope=\"{scope}\"}} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    pub fn count_sent_bytes(&self) -> usize {
        self.count_bytes("sent", "lan") + self.count_bytes("sent", "wan")
    }
}

pub struct Cluster {
    pub peers: Vec<TestPeer>,
    pub simulation: Simulation,
    pub liveness: Arc<ManualLiveness>,
    pub genesis: Genesis,
    /// That of the peers that start from now on.
    pub cache_quota: u64,
    peers_per_site: usize,
    directory: TempDir,
}

impl Cluster {
    pub fn start(site_count: u16, servers_per_site: usize, laptops_per_site: usize) -> Self {
        Self::start_with(site_count, servers_per_site, laptops_per_site, |_| {})
    }

    pub fn start_with(
        site_count: u16,
        servers_per_site: usize,
        laptops_per_site: usize,
        edit_spec: impl FnOnce(&mut DriveSpec),
    ) -> Self {
        let peers_per_site = servers_per_site + laptops_per_site;
        let peer_ids = (0..usize::from(site_count) * peers_per_site).map(|index| PeerId(index as u32));
        let describe_peer = |peer: PeerId| {
            let (site, index) = (peer.0 as usize / peers_per_site, peer.0 as usize % peers_per_site);
            let kind = if index < servers_per_site { PeerKind::Server } else { PeerKind::Laptop };
            (site as u16, kind, FakeSigner::new(peer).get_public_key())
        };
        let mut spec = testing::create_test_spec(&peer_ids.clone().map(describe_peer).collect::<Vec<_>>(), 1);
        spec.chunk_size = CHUNK_SIZE as u32;
        edit_spec(&mut spec);
        let mut cluster = Self {
            peers: Vec::new(),
            simulation: Simulation::new(1),
            liveness: Arc::default(),
            genesis: testing::create_test_genesis(&spec),
            cache_quota: 1 << 30,
            peers_per_site,
            directory: TempDir::new().unwrap(),
        };
        cluster.simulation.set_default_latency(WAN_ROUND_TRIP / 2);
        for peer in peer_ids.clone() {
            for neighbor in peer_ids.clone().filter(|&other| cluster.get_site(other) == cluster.get_site(peer)) {
                cluster.simulation.set_latency(peer, neighbor, LAN_LATENCY);
            }
            cluster.peers.push(cluster.start_peer(peer, cluster.directory.path().join(peer.to_string())));
        }
        cluster
    }

    pub fn get_peer(&self, peer: PeerId) -> &TestPeer {
        &self.peers[peer.0 as usize]
    }

    pub fn get_site(&self, peer: PeerId) -> usize {
        peer.0 as usize / self.peers_per_site
    }

    /// Sums a WAN byte counter over the peers of `site`.
    pub fn count_wan_bytes(&self, site: usize, direction: &str) -> usize {
        let peers = self.peers.chunks(self.peers_per_site).nth(site).unwrap();
        peers.iter().map(|peer| peer.count_bytes(direction, "wan")).sum()
    }

    /// Crashes `peer` and lets every other peer know.
    pub fn remove_peer(&self, peer: PeerId) {
        self.simulation.crash_peer(peer);
        self.liveness.boot_ids.lock().remove(&peer);
    }

    pub fn restart_peer(&mut self, peer: PeerId) {
        self.simulation.stop_peer(peer);
        self.peers[peer.0 as usize] = self.start_peer(peer, self.get_peer(peer).directory.clone());
    }

    /// Restarts `peer` with an empty disk.
    pub fn wipe_peer(&mut self, peer: PeerId) {
        self.simulation.wipe_disk(peer);
        self.peers[peer.0 as usize] = self.start_peer(peer, self.get_peer(peer).directory.with_extension("wiped"));
    }

    /// Runs the simulation until `future` completes. Disk operations take no virtual time.
    pub fn run<T>(&self, future: impl Future<Output = T>) -> T {
        self.simulation.block_on(future)
    }

    /// Like [`Self::run`], and also returns the virtual time that passed.
    pub fn measure<T>(&self, future: impl Future<Output = T>) -> (T, Duration) {
        let started_at = self.simulation.get_time();
        (self.run(future), self.simulation.get_time() - started_at)
    }

    pub fn run_for(&self, duration: Duration) {
        self.run(self.simulation.sleep(duration));
    }

    fn start_peer(&self, peer: PeerId, directory: PathBuf) -> TestPeer {
        let mut environment = self.simulation.start_peer(peer);
        environment.transport = Arc::new(LimitedTransport::new(environment.transport));
        self.liveness.boot_ids.lock().insert(peer, environment.boot_id);
        let roster = RosterStore::start(environment.clone(), &self.genesis, testing::derive_grant_seed(peer)).unwrap();
        let options = PackStoreOptions { cache_quota: self.cache_quota, memory_cache_bytes: 0 };
        let store = PackStore::open_synchronous(&directory, environment.database.clone(), options).unwrap();
        let block_service = BlockService::start(environment.clone(), roster, store.clone(), self.liveness.clone());
        TestPeer { environment, block_service, store, directory }
    }
}
