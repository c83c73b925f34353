//! A simulated drive in which the test decides which content is available.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_consensus::heads::HeadStore;
use meshdrive_consensus::paxos::Consensus;
use meshdrive_core::content::{Availability, Content, NoContent, Presence};
use meshdrive_core::environment::{Environment, Method};
use meshdrive_core::ids::{DirectoryId, FileKey, ObjectId, PeerId, Version};
use meshdrive_core::interface::Consistency;
use meshdrive_core::roster::{LinkClass, PeerKind};
use meshdrive_core::signing::Signer;
use meshdrive_metadata::gossip::{ListedEntry, MetadataReader, ReadError, ReadPolicy, ServerLiveness, Visibility};
use meshdrive_roster::testing::{create_test_genesis, create_test_spec, derive_grant_seed};
use meshdrive_roster::{Genesis, RosterStore};
use meshdrive_simenv::{FakeSigner, Message, Simulation, Verdict};
use parking_lot::Mutex;

use crate::writer::derive_root_id;

pub const WAN_LATENCY: Duration = Duration::from_millis(30);
const LAN_LATENCY: Duration = Duration::from_micros(200);
pub const SECOND: Duration = Duration::from_secs(1);
/// The time within which a connected peer must see a saved version.
pub const VISIBILITY_LIMIT: Duration = Duration::from_secs(5);

pub const LOCAL: ReadPolicy = ReadPolicy {
    consistency: Consistency::Local,
    min_version: 0,
    visibility: Visibility::Newest,
    needs_content: true,
    timeout: VISIBILITY_LIMIT,
};
pub const LATEST: ReadPolicy = ReadPolicy { consistency: Consistency::Latest, ..LOCAL };
pub const OFFLINE: ReadPolicy = ReadPolicy { consistency: Consistency::Offline, ..LOCAL };

pub const ANNOUNCE: Method = Method::ANNOUNCE_RECORDS;
pub const COMPARE_SHARDS: Method = Method::COMPARE_SHARDS;
pub const LOOK_UP_FILES: Method = Method::LOOK_UP_FILES;
pub const POLL: Method = Method::POLL;
pub const REPORT_SUSPECT: Method = Method::REPORT_SUSPECT;
pub const PROPOSAL_UPDATE: Method = Method::UPDATE_PROPOSAL;

pub const SITE_COUNT: u32 = 6;
/// The last site has a slow link, so it has no acceptors.
pub const SLOW_SITE: u32 = SITE_COUNT - 1;
pub const SERVERS_PER_SITE: u32 = 3;
/// Each site has its servers, then one laptop.
const PEERS_PER_SITE: u32 = SERVERS_PER_SITE + 1;

pub fn get_server(site: u32, index: u32) -> PeerId {
    PeerId(site * PEERS_PER_SITE + index)
}

pub fn get_laptop(site: u32) -> PeerId {
    get_server(site, SERVERS_PER_SITE)
}

pub fn get_site(peer: PeerId) -> u32 {
    peer.0 / PEERS_PER_SITE
}

pub fn iterate_peers() -> impl Iterator<Item = PeerId> {
    (0..SITE_COUNT * PEERS_PER_SITE).map(PeerId)
}

/// Returns a server and a laptop that vote on nothing.
pub fn list_readers() -> [PeerId; 2] {
    [get_server(SLOW_SITE, 0), get_laptop(SLOW_SITE)]
}

#[derive(Default)]
struct ScriptedAvailability {
    unavailable_roots: Mutex<BTreeSet<ObjectId>>,
    /// If set, the check of an unavailable root takes its whole timeout on this clock.
    stalled_environment: Mutex<Option<Environment>>,
    /// If set, the check of an unavailable root fails at once, as when its holder answers no ping.
    has_silent_holders: Mutex<bool>,
    prefetched_files: Mutex<Vec<FileKey>>,
}

#[async_trait]
impl Availability for ScriptedAvailability {
    async fn check_contents(&self, contents: &[(FileKey, Content)], timeout: Duration) -> Vec<Presence> {
        let results = Vec::from_iter(
            contents.iter().map(|(_, content)| !self.unavailable_roots.lock().contains(&content.root.id)),
        );
        let environment = self.stalled_environment.lock().clone();
        let failure =
            if environment.is_some() || *self.has_silent_holders.lock() { Presence::Unknown } else { Presence::Absent };
        if let Some(environment) = environment.filter(|_| results.contains(&false)) {
            environment.sleep(timeout).await;
        }
        results.into_iter().map(|is_available| if is_available { Presence::Present } else { failure }).collect()
    }

    fn prefetch_recent_content(self: Arc<Self>, file_key: FileKey) {
        self.prefetched_files.lock().push(file_key);
    }
}

pub struct Peer {
    pub environment: Environment,
    pub heads: Arc<HeadStore>,
    pub consensus: Arc<Consensus>,
    pub roster: Arc<RosterStore>,
    pub liveness: Arc<ServerLiveness>,
    pub metadata_reader: Arc<MetadataReader>,
}

pub struct Cluster {
    simulation: Simulation,
    pub genesis: Genesis,
    availability: Arc<ScriptedAvailability>,
    peers: Vec<Peer>,
}

impl Deref for Cluster {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.simulation
    }
}

impl Cluster {
    pub fn start() -> Self {
        let get_kind = |peer| if peer == get_laptop(get_site(peer)) { PeerKind::Laptop } else { PeerKind::Server };
        Self::start_with_layout(&iterate_peers().map(|peer| (get_site(peer), get_kind(peer))).collect::<Vec<_>>())
    }

    /// Starts one peer for each site and kind, and waits until all have caught up.
    pub fn start_with_layout(layout: &[(u32, PeerKind)]) -> Self {
        let cluster = Self::launch_peers(layout, 4);
        (0..layout.len() as u32).for_each(|id| cluster.wait_until_ready(PeerId(id)));
        cluster.run_for(SECOND * 6);
        cluster
    }

    /// Starts one peer for each site and kind. None has sent a message yet.
    pub fn launch_peers(layout: &[(u32, PeerKind)], shard_count: u16) -> Self {
        let peers: Vec<_> = (0..).map(PeerId).zip(layout.iter().copied()).collect();
        let keys =
            peers.iter().map(|&(peer, (site, kind))| (site as u16, kind, FakeSigner::new(peer).get_public_key()));
        let mut spec = create_test_spec(&keys.collect::<Vec<_>>(), shard_count);
        let simulation = Simulation::new(1);
        simulation.set_default_latency(WAN_LATENCY);
        for &(peer, (site, _)) in &peers {
            if site == SLOW_SITE {
                spec.peers[peer.0 as usize].site.link = LinkClass::Starlink;
            }
            for (neighbor, _) in peers.iter().filter(|(other, (other_site, _))| *other != peer && *other_site == site) {
                simulation.set_latency(peer, *neighbor, LAN_LATENCY);
            }
        }
        let mut cluster =
            Self { simulation, genesis: create_test_genesis(&spec), availability: Arc::default(), peers: Vec::new() };
        cluster.peers = peers.iter().map(|&(peer, _)| cluster.assemble_peer(peer)).collect();
        cluster
    }

    fn assemble_peer(&self, peer: PeerId) -> Peer {
        let environment = self.start_peer(peer);
        let roster = RosterStore::start(environment.clone(), &self.genesis, derive_grant_seed(peer)).unwrap();
        let heads = HeadStore::start(environment.clone(), roster.clone());
        let consensus =
            Consensus::start(environment.clone(), roster.clone(), heads.clone(), Arc::new(NoContent), |_| None);
        let liveness = ServerLiveness::start(environment.clone(), roster.clone());
        let availability = self.availability.clone();
        let metadata_reader = MetadataReader::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            consensus.clone(),
            liveness.clone(),
            availability,
        );
        Peer { environment, roster, heads, consensus, liveness, metadata_reader }
    }

    pub fn get_peer(&self, peer: PeerId) -> &Peer {
        &self.peers[peer.0 as usize]
    }

    pub fn restart_peer(&mut self, peer: PeerId) {
        self.peers[peer.0 as usize] = self.assemble_peer(peer);
    }

    pub fn wait_until_ready(&self, peer: PeerId) {
        let is_ready = || self.get_peer(peer).metadata_reader.list_unsynced_shards().is_empty();
        assert!(self.run_until(SECOND * 10, is_ready), "peer {peer} did not catch up");
    }

    pub fn isolate_site(&self, site: u32) {
        let (inside, outside): (Vec<_>, Vec<_>) = iterate_peers().partition(|&peer| get_site(peer) == site);
        self.partition_network(&inside, &outside);
    }

    pub fn set_available(&self, file_key: FileKey, version: Version, is_available: bool) {
        let (mut unavailable_roots, root_id) =
            (self.availability.unavailable_roots.lock(), derive_root_id(file_key, version));
        if is_available {
            unavailable_roots.remove(&root_id)
        } else {
            unavailable_roots.insert(root_id)
        };
    }

    /// Makes each check of unavailable content time out.
    pub fn stall_content_checks(&self, peer: PeerId) {
        *self.availability.stalled_environment.lock() = Some(self.get_peer(peer).environment.clone());
    }

    /// Makes each check of unavailable content end at once without an answer.
    pub fn silence_holders(&self) {
        *self.availability.has_silent_holders.lock() = true;
    }

    pub fn list_prefetched_files(&self) -> Vec<FileKey> {
        self.availability.prefetched_files.lock().clone()
    }

    pub fn drop_messages(&self, is_dropped: impl Fn(&Message) -> bool + Send + 'static) {
        self.set_message_filter(move |message| if is_dropped(message) { Verdict::Drop } else { Verdict::Deliver });
    }

    /// Stops pushes between servers, and their repair.
    pub fn drop_gossip(&self) {
        self.drop_repair_and(&[ANNOUNCE, PROPOSAL_UPDATE]);
    }

    /// Stops anti-entropy and `other_methods`.
    pub fn drop_repair_and(&self, other_methods: &'static [Method]) {
        self.drop_messages(move |message| message.method == COMPARE_SHARDS || other_methods.contains(&message.method));
    }

    /// Returns the messages that are sent during `action`.
    pub fn record_messages(&self, action: impl FnOnce()) -> Vec<Message> {
        let (sender, receiver) = std::sync::mpsc::channel();
        self.set_message_filter(move |message| {
            sender.send(message.clone()).unwrap();
            Verdict::Deliver
        });
        action();
        self.clear_message_filter();
        receiver.try_iter().collect()
    }

    pub fn read_version(&self, peer: PeerId, file_key: FileKey, policy: ReadPolicy) -> Result<Version, ReadError> {
        let entry = self.block_on(self.get_peer(peer).metadata_reader.get_entry(file_key, policy))?;
        Ok(entry.map_or(0, |entry| entry.version))
    }

    /// Waits at most [`VISIBILITY_LIMIT`] until `peer` shows `version`.
    pub fn wait_for_version(&self, peer: PeerId, file_key: FileKey, version: Version) {
        assert_eq!(
            self.read_version(peer, file_key, ReadPolicy { min_version: version, ..LOCAL }),
            Ok(version),
            "peer {peer}"
        );
    }

    pub fn list_entries(
        &self,
        peer: PeerId,
        directory: DirectoryId,
        policy: ReadPolicy,
    ) -> Result<Vec<ListedEntry>, ReadError> {
        const PAGE_LENGTH: usize = 16;
        let (mut entries, mut after) = (Vec::new(), None);
        loop {
            let page = self.block_on(self.get_peer(peer).metadata_reader.list_directory(
                directory,
                after,
                PAGE_LENGTH,
                policy,
            ))?;
            entries.extend(page.entries);
            after = page.next;
            if after.is_none() {
                return Ok(entries);
            }
        }
    }
}

#[test]
fn stopped_cluster_leaks_no_service() {
    let world = Cluster::start().get_world();
    assert!(world.is_last_reference());
}
