//! A simulated drive whose peers run the roster store, the head store and the commit protocol.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::content::NoContent;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{MemberId, PeerId, ShardId};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{AcceptorSet, PeerKind, Role, Roster};
use meshdrive_core::signing::Signer;
use meshdrive_roster::testing::{create_test_genesis, create_test_spec, derive_grant_seed};
use meshdrive_roster::{Genesis, Removal, RosterChange, RosterStore, Rotation};
use meshdrive_simenv::{FakeSigner, Message, Simulation, Verdict};

use crate::heads::HeadStore;
use crate::paxos::messages::{Accept, Envelope};
use crate::paxos::{Consensus, Draft};

pub const ROUND_TRIP: Duration = Duration::from_millis(60);
pub const TIMEOUT: Duration = Duration::from_secs(10);
/// The shard of every test file.
pub const SHARD: ShardId = ShardId(0);
pub const ADMIN: PeerId = PeerId(0);

pub struct Cluster {
    peers: BTreeMap<PeerId, Arc<Consensus>>,
    simulation: Simulation,
    pub genesis: Genesis,
    pub servers: Vec<PeerId>,
    pub laptops: Vec<PeerId>,
    pub suspects: Arc<parking_lot::Mutex<Vec<PeerId>>>,
}

impl Deref for Cluster {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.simulation
    }
}

pub fn is_accept(message: &Message) -> bool {
    message.is_request::<Envelope<Accept>>()
}

impl Cluster {
    /// Founds a drive and starts no peer.
    pub fn new(seed: u64, server_count: u32, laptop_count: u32, shard_count: u16) -> Self {
        let describe_peer = |id: u32| {
            let kind = if id < server_count { PeerKind::Server } else { PeerKind::Laptop };
            ((id % server_count) as u16, kind, FakeSigner::new(PeerId(id)).get_public_key())
        };
        let peers: Vec<_> = (0..server_count + laptop_count).map(describe_peer).collect();
        let simulation = Simulation::new(seed);
        simulation.set_default_latency(ROUND_TRIP / 2);
        Self {
            peers: BTreeMap::new(),
            simulation,
            genesis: create_test_genesis(&create_test_spec(&peers, shard_count)),
            servers: (0..server_count).map(PeerId).collect(),
            laptops: (server_count..server_count + laptop_count).map(PeerId).collect(),
            suspects: Arc::default(),
        }
    }

    /// Returns a running drive with one file shard.
    pub fn launch(server_count: u32, laptop_count: u32) -> Self {
        let mut cluster = Self::new(1, server_count, laptop_count, 1);
        cluster.start_all_peers();
        cluster
    }

    pub fn start_all_peers(&mut self) {
        self.start_peers(&[self.servers.clone(), self.laptops.clone()].concat());
        self.wait_for_catch_up();
    }

    /// Starts or restarts `peers`.
    pub fn start_peers(&mut self, peers: &[PeerId]) {
        for &peer in peers {
            let environment = self.simulation.start_peer(peer);
            let roster = RosterStore::start(environment.clone(), &self.genesis, derive_grant_seed(peer)).unwrap();
            let heads = HeadStore::start(environment.clone(), roster.clone());
            let (suspects, clock) = (self.suspects.clone(), environment.clone());
            let start_time = clock.get_time();
            let find_downtime = move |server| suspects.lock().contains(&server).then(|| clock.get_time() - start_time);
            self.peers.insert(peer, Consensus::start(environment, roster, heads, Arc::new(NoContent), find_downtime));
        }
    }

    pub fn get_peer(&self, peer: PeerId) -> Arc<Consensus> {
        self.peers[&peer].clone()
    }

    pub fn is_caught_up(&self, peer: PeerId) -> bool {
        self.peers[&peer].recovery.list_catching_up_shards().is_empty()
    }

    /// Runs until every running server has the newest roster and may vote.
    pub fn wait_for_catch_up(&self) {
        let is_ready = |&server: &PeerId| {
            self.peers[&server].reader.roster.get_roster().version == self.get_roster().version
                && self.is_caught_up(server)
        };
        let are_ready = || self.servers.iter().filter(|&&server| self.is_running(server)).all(is_ready);
        let deadline = self.get_time() + TIMEOUT * 2;
        while !are_ready() {
            assert!(self.get_time() < deadline, "the servers did not catch up");
            self.run_for(Duration::from_millis(10));
        }
    }

    /// Returns the newest roster of any peer.
    pub fn get_roster(&self) -> Arc<Roster> {
        self.peers.values().map(|peer| peer.reader.roster.get_roster()).max_by_key(|roster| roster.version).unwrap()
    }

    pub fn list_acceptors(&self) -> Vec<PeerId> {
        self.get_roster().get_shard(SHARD).unwrap().get_acceptor_set().acceptors.clone()
    }

    /// Applies `verdict` to each message that passes `filter`.
    pub fn filter_messages(&self, verdict: Verdict, filter: impl Fn(&Message) -> bool + Send + 'static) {
        self.set_message_filter(move |message| if filter(message) { verdict } else { Verdict::Deliver });
    }

    /// Returns the result of `action` and the virtual time that it took.
    pub fn measure_duration<T>(&self, action: impl FnOnce() -> T) -> (T, Duration) {
        let start_time = self.get_time();
        (action(), self.get_time() - start_time)
    }

    pub fn change_roster(&self, change: &RosterChange) {
        let admin = self.get_peer(ADMIN);
        let request = admin.proposer.build_control_request(LogId::Roster);
        self.block_on(admin.proposer.commit_with(request, |_| Ok::<_, ()>(Draft::Control(change.encode())))).unwrap();
    }

    /// Commits the removal of the member of `peer`, without waiting for the cutover.
    pub fn remove_member(&self, peer: PeerId) {
        let removal = Removal { members: vec![MemberId(peer.0)], peers: Vec::new() };
        let rotation = self.create_rotation(&removal);
        self.change_roster(&RosterChange::Remove(removal, rotation));
    }

    /// Commits the demotion of the member of `peer`, and waits for the cutover.
    pub fn demote_to_reader(&self, peer: PeerId) {
        let rotation = self.create_rotation(&Removal::default());
        self.change_roster(&RosterChange::SetRole(MemberId(peer.0), Role::Reader, Some(rotation)));
        self.wait_for_cutover();
        self.run_for(TIMEOUT);
    }

    pub fn create_rotation(&self, removal: &Removal) -> Rotation {
        let (store, roster) = (self.get_peer(ADMIN).reader.roster.clone(), self.get_roster());
        let (old_key, new_key) = (store.get_drive_key(roster.key_version).unwrap(), SecretKey::from_bytes([9; 32]));
        Rotation::create(&roster, removal, &old_key, &new_key).unwrap()
    }

    pub fn wait_for_cutover(&self) {
        let (admin, roster) = (self.get_peer(ADMIN), self.get_roster());
        let drive_shard = |(shard, _)| admin.proposer.drive_cutover(shard, roster.key_version, TIMEOUT * 3);
        self.block_on(futures::future::try_join_all(roster.iterate_file_shards().map(drive_shard))).unwrap();
    }

    pub fn begin_handover(&self, acceptors: &[PeerId]) {
        self.change_roster(&self.build_handover(acceptors));
    }

    /// Names `acceptors` as the next generation of every shard, the roster's included.
    pub fn build_handover(&self, acceptors: &[PeerId]) -> RosterChange {
        let running = acceptors.iter().filter_map(|acceptor| self.peers.get(acceptor));
        let boot_ids = running.map(|peer| (peer.reader.environment.peer_id, peer.reader.environment.boot_id)).collect();
        let set = AcceptorSet { acceptors: acceptors.to_vec(), boot_ids };
        let generations = self.get_roster().iterate_shards().map(|(shard, _)| (shard, set.clone())).collect();
        RosterChange::BeginGenerations(generations)
    }

    pub fn is_handover_complete(&self) -> bool {
        self.get_roster().iterate_shards().all(|(_, row)| row.complete_generation == row.get_generation())
    }

    pub fn wait_for_handover(&self) {
        assert!(self.run_until(TIMEOUT * 2, || self.is_handover_complete()), "the handover did not complete");
    }
}
