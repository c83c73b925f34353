//! A simulated drive whose peers run the roster, the commit protocol and the membership service.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use meshdrive_consensus::heads::HeadStore;
use meshdrive_consensus::membership::{Membership, ReplicaReporter};
use meshdrive_consensus::paxos::Consensus;
use meshdrive_core::content::NoContent;
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{BootId, PeerId, Slot};
use meshdrive_core::interface::{ChangeOptions, DriveResult, RemovalRequest};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{PeerKind, Roster};
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_roster::testing::{create_test_genesis, create_test_spec, derive_grant_seed};
use meshdrive_roster::{DriveSpec, Genesis, RosterStore, list_served_shards};
use meshdrive_simenv::Simulation;
use parking_lot::Mutex;

pub const TIMEOUT: Duration = Duration::from_secs(10);
pub const REPAIR_DELAY: Duration = Duration::from_secs(60);
/// The admin's laptop.
pub const ADMIN: u32 = 0;
/// A writer's laptop. The servers follow it.
pub const WRITER: u32 = 1;

#[derive(Default)]
struct Connectivity {
    boot_ids: BTreeMap<PeerId, BootId>,
    isolated_peers: BTreeSet<PeerId>,
}

/// Reports crashes and isolation without delay.
struct ExactLiveness {
    observer: PeerId,
    connectivity: Arc<Mutex<Connectivity>>,
}

impl Liveness for ExactLiveness {
    fn get_boot_id(&self, server: PeerId) -> Option<BootId> {
        let connectivity = self.connectivity.lock();
        let is_blocked = server != self.observer
            && [server, self.observer].iter().any(|peer| connectivity.isolated_peers.contains(peer));
        connectivity.boot_ids.get(&server).copied().filter(|_| !is_blocked)
    }

    fn get_downtime(&self, _server: PeerId) -> Duration {
        unreachable!("the membership service times absences itself")
    }
}

#[derive(Default)]
struct FixedReporter(AtomicU64);

#[async_trait]
impl ReplicaReporter for FixedReporter {
    async fn count_remaining_replicas(&self, _servers: &[PeerId], _timeout: Duration) -> Option<u64> {
        Some(self.0.load(Ordering::Relaxed))
    }
}

type Services = (Arc<RosterStore>, Arc<Membership>, Arc<Consensus>, Arc<HeadStore>);

pub struct Drive {
    pub simulation: Simulation,
    genesis: Genesis,
    reporter: Arc<FixedReporter>,
    connectivity: Arc<Mutex<Connectivity>>,
    peers: BTreeMap<u32, Services>,
    /// The log and the slot of each head that a peer has handed over.
    undone_heads: Arc<Mutex<Vec<(u32, LogId, Slot)>>>,
}

impl Drive {
    pub fn start(server_count: u32) -> Self {
        let describe_peer = |id| {
            let kind = if id > WRITER { PeerKind::Server } else { PeerKind::Laptop };
            (id as u16, kind, create_identity(id).get_public_key())
        };
        let spec = create_test_spec(&(0..server_count + 2).map(describe_peer).collect::<Vec<_>>(), 8);
        let genesis = create_test_genesis(&DriveSpec { repair_delay_seconds: REPAIR_DELAY.as_secs(), ..spec });
        let mut drive = Self {
            simulation: Simulation::new(1),
            genesis,
            reporter: Arc::default(),
            connectivity: Arc::default(),
            peers: BTreeMap::new(),
            undone_heads: Arc::default(),
        };
        (0..server_count + 2).for_each(|id| drive.start_peer(id));
        drive.simulation.run_for(TIMEOUT);
        drive
    }

    pub fn start_peer(&mut self, id: u32) {
        self.start_with_roster(id, &self.genesis.clone());
    }

    /// Restarts each peer that has found its roster log to be a fork, as `meshdrive serve` does.
    pub fn follow_roster_branches(&mut self) {
        for id in self.list_peers() {
            if let Some(genesis) = self.get_store(id).wait_for_replacement_log().now_or_never() {
                self.simulation.stop_peer(PeerId(id));
                self.start_with_roster(id, &genesis);
            }
        }
    }

    pub fn list_peers(&self) -> Vec<u32> {
        self.peers.keys().copied().collect()
    }

    pub fn list_undone_heads(&self, id: u32) -> Vec<(LogId, Slot)> {
        self.undone_heads.lock().iter().filter(|row| row.0 == id).map(|&(_, log, slot)| (log, slot)).collect()
    }

    fn start_with_roster(&mut self, id: u32, genesis: &Genesis) {
        let environment =
            Environment { signer: Arc::new(create_identity(id)), ..self.simulation.start_peer(PeerId(id)) };
        self.connectivity.lock().boot_ids.insert(PeerId(id), environment.boot_id);
        let roster = RosterStore::start(environment.clone(), genesis, derive_grant_seed(PeerId(id))).unwrap();
        let heads = HeadStore::start(environment.clone(), roster.clone());
        let undone_heads = self.undone_heads.clone();
        heads.add_undo_observer(Box::new(move |undone| {
            undone_heads.lock().push((id, undone.record.log, undone.record.slot))
        }));
        let liveness = Arc::new(ExactLiveness { observer: PeerId(id), connectivity: self.connectivity.clone() });
        let servers = liveness.clone();
        let find_downtime = move |server| (!servers.is_live(server)).then_some(Duration::ZERO);
        let consensus =
            Consensus::start(environment.clone(), roster.clone(), heads.clone(), Arc::new(NoContent), find_downtime);
        self.peers.insert(
            id,
            (
                roster.clone(),
                Membership::start(environment, roster, consensus.clone(), liveness, self.reporter.clone()),
                consensus,
                heads,
            ),
        );
    }

    /// Starts a peer that was enrolled after the drive's founding.
    pub fn start_joined_peer(&mut self, id: u32) {
        self.simulation.run_for(Duration::from_secs(1));
        self.genesis = self.peers[&ADMIN].0.export_genesis(self.get_roster(ADMIN).version).unwrap();
        self.start_peer(id);
    }

    pub fn set_remaining_replicas(&self, count: u64) {
        self.reporter.0.store(count, Ordering::Relaxed);
    }

    pub fn crash_peer(&self, id: u32) {
        self.connectivity.lock().boot_ids.remove(&PeerId(id));
        self.simulation.crash_peer(PeerId(id));
    }

    /// Makes liveness show `boot_id` for the running peer `id`.
    pub fn misreport_boot_id(&self, id: u32, boot_id: BootId) {
        self.connectivity.lock().boot_ids.insert(PeerId(id), boot_id);
    }

    /// Makes liveness show the running peer `id` as down.
    pub fn hide_boot_id(&self, id: u32) {
        self.connectivity.lock().boot_ids.remove(&PeerId(id));
    }

    pub fn isolate_peer(&self, id: u32) {
        self.connectivity.lock().isolated_peers.insert(PeerId(id));
        self.simulation.isolate_peer(PeerId(id));
    }

    pub fn heal_network(&self) {
        self.connectivity.lock().isolated_peers.clear();
        self.simulation.heal_network();
    }

    pub fn get_membership(&self, id: u32) -> &Arc<Membership> {
        &self.peers[&id].1
    }

    pub fn get_consensus(&self, id: u32) -> &Arc<Consensus> {
        &self.peers[&id].2
    }

    pub fn get_heads(&self, id: u32) -> &Arc<HeadStore> {
        &self.peers[&id].3
    }

    pub fn get_store(&self, id: u32) -> &RosterStore {
        &self.peers[&id].0
    }

    pub fn get_roster(&self, id: u32) -> Arc<Roster> {
        self.peers[&id].0.get_roster()
    }

    pub fn count_shards(&self, server: u32) -> usize {
        list_served_shards(&self.get_roster(WRITER), PeerId(server)).len()
    }

    /// Returns the fewest running acceptors whose boot IDs any file shard names.
    pub fn count_named_acceptors(&self) -> usize {
        let (roster, connectivity) = (self.get_roster(WRITER), self.connectivity.lock());
        let is_current = |(server, boot_id): &&(PeerId, BootId)| connectivity.boot_ids.get(server) == Some(boot_id);
        roster
            .shards
            .iter()
            .map(|shard| shard.get_acceptor_set().boot_ids.iter().filter(is_current).count())
            .min()
            .unwrap()
    }

    pub fn list_problem_codes(&self, id: u32) -> Vec<String> {
        self.get_membership(id).list_problems().into_iter().map(|problem| problem.code).collect()
    }

    /// Has the peer `caller` remove `members`, and returns the key version.
    pub fn remove_members(&self, caller: u32, members: &[u32], lost: bool) -> DriveResult<u32> {
        let removal = self.get_membership(caller).remove_access(create_request(members, lost), TIMEOUT);
        Ok(self.simulation.block_on(removal)?.key_version)
    }

    /// Has the admin remove `peers`, and returns the key version.
    pub fn remove_peers(&self, peers: &[u32], lost: bool) -> DriveResult<u32> {
        let peers = peers.iter().map(|id| format!("peer-{id}")).collect();
        let removal = self
            .get_membership(ADMIN)
            .remove_access(RemovalRequest { members: Vec::new(), peers, lost, force: false }, TIMEOUT);
        Ok(self.simulation.block_on(removal)?.key_version)
    }
}

/// Returns real keys, because the simulator's signer cannot verify the signature of a ticket's key.
pub fn create_keyed_options(key: &str, timeout: Duration) -> ChangeOptions {
    ChangeOptions { idempotency_key: Some(key.to_owned()), timeout }
}

pub fn create_identity(id: u32) -> Identity {
    Identity::from_seed(derive_grant_seed(PeerId(id)))
}

pub fn create_request(members: &[u32], lost: bool) -> RemovalRequest {
    RemovalRequest {
        members: members.iter().map(|id| format!("member-{id}")).collect(),
        peers: Vec::new(),
        lost,
        force: false,
    }
}
