//! The parameters that one schedule draws at its start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::Signer;
use meshdrive_roster::testing::{create_peer_spec, create_test_genesis};
use meshdrive_roster::{DriveSpec, Genesis, PeerSpec};
use meshdrive_simenv::{FakeSigner, World};
use parking_lot::Mutex;

use crate::profile::Profile;
use crate::random::Distributions;

/// No monotonic clock runs this many times faster than virtual time.
pub const MAX_CLOCK_RATE: f64 = 1.5;

/// The server of the only admin. It is never removed or destroyed.
pub const ADMIN_PEER: PeerId = PeerId(0);
/// Saving on a server needs this many.
pub const MIN_SERVER_COUNT: usize = 4;
/// The smallest that a drive can have.
pub const CHUNK_SIZE: u32 = 4096;
/// Many faults last longer.
pub const SHORT_REPAIR_DELAY_SECONDS: u64 = 1;
/// A cache holds either nothing or everything.
pub const CACHE_SIZES: [u64; 2] = [0, 1 << 30];
/// Bodies near this length are streamed in stripes.
const STREAMED_LENGTH: usize = 2 << 20;

/// The founding peers: first the servers, then the laptops. One more peer may join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Topology {
    pub server_count: u32,
    pub laptop_count: u32,
    pub site_count: u32,
    pub shard_count: u16,
    pub repair_delay_seconds: u64,
    pub retention_seconds: u64,
    pub chunk_size: u32,
    /// The sizes from which each start of a peer draws those of its caches.
    pub cache_sizes: &'static [u64],
}

impl Topology {
    pub fn get_joining_peer(self) -> PeerId {
        PeerId(self.server_count + self.laptop_count)
    }

    pub fn list_servers(self) -> Vec<PeerId> {
        (0..self.server_count).map(PeerId).collect()
    }

    /// Returns the founding peers and the joining one.
    pub fn list_peers(self) -> Vec<PeerId> {
        (0..=self.get_joining_peer().0).map(PeerId).collect()
    }

    pub fn get_site(self, peer: PeerId) -> u16 {
        (peer.0 % self.site_count) as u16
    }

    /// Returns the other peer of the member of `peer`, or `peer` itself. The first laptop is the last server's member's.
    pub fn get_sibling(self, peer: PeerId) -> PeerId {
        match peer.0 {
            _ if self.laptop_count == 0 => peer,
            index if index + 1 == self.server_count => PeerId(index + 1),
            index if index == self.server_count => PeerId(index - 1),
            _ => peer,
        }
    }

    pub fn get_member_name(self, peer: PeerId) -> String {
        format!("member-{}", peer.min(self.get_sibling(peer)))
    }

    pub fn describe_peer(self, peer: PeerId, kind: PeerKind) -> PeerSpec {
        let spec = create_peer_spec(peer, self.get_site(peer), kind, FakeSigner::new(peer).get_public_key());
        PeerSpec { name: get_peer_name(peer), member: self.get_member_name(peer), ..spec }
    }

    /// Founding a drive costs more than a short schedule, so each topology is founded once.
    pub fn get_genesis(self) -> Arc<Genesis> {
        static CACHE: Mutex<BTreeMap<Topology, Arc<Genesis>>> = Mutex::new(BTreeMap::new());
        let create_genesis = || {
            let get_kind = |index| if index < self.server_count { PeerKind::Server } else { PeerKind::Laptop };
            let peers = (0..self.get_joining_peer().0).map(|index| self.describe_peer(PeerId(index), get_kind(index)));
            let Self { shard_count, repair_delay_seconds, retention_seconds, chunk_size, .. } = self;
            let defaults = DriveSpec::new("simulated", peers.collect());
            let spec = DriveSpec { shard_count, repair_delay_seconds, retention_seconds, chunk_size, ..defaults };
            Arc::new(create_test_genesis(&spec))
        };
        CACHE.lock().entry(self).or_insert_with(create_genesis).clone()
    }
}

pub fn get_peer_name(peer: PeerId) -> String {
    format!("peer-{peer}")
}

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub profile: &'static Profile,
    pub topology: Topology,
    /// The typical one-way delay between sites.
    pub latency: Duration,
    /// The mean delay between one client's operations. Faults and changes of membership scale with it.
    pub pace: Duration,
    /// When clients stop beginning operations.
    pub workload_deadline: Duration,
    /// The one server that a fault may destroy for good.
    pub expendable_server: Option<PeerId>,
    /// The longest body of a write. With 0 every file is empty, and no content limits the loss of disks.
    pub max_body_length: usize,
}

impl Plan {
    pub fn generate(world: &World, profiles: &[&'static Profile]) -> Self {
        let profile = world.generate_choice(profiles);
        let max_body_length =
            if world.generate_bool(0.003) { STREAMED_LENGTH } else { world.generate_choice(profile.body_lengths) };
        let topology = Topology {
            server_count: world.generate_choice(profile.server_counts),
            laptop_count: world.generate_choice(&[0, 1, 1, 2]),
            site_count: world.generate_choice(&[1, 3, 10]),
            shard_count: world.generate_choice(&[1, 1, 1, 2, 3]),
            repair_delay_seconds: world.generate_choice(&[SHORT_REPAIR_DELAY_SECONDS, 3600]),
            retention_seconds: world.generate_choice(profile.retention_seconds),
            chunk_size: if max_body_length == STREAMED_LENGTH || profile.has_large_file { 1 << 17 } else { CHUNK_SIZE },
            cache_sizes: &CACHE_SIZES,
        };
        let latency = world.generate_milliseconds(if world.generate_bool(0.03) { 100.0..=400.0 } else { 0.5..=30.0 });
        let pace = latency.min(Duration::from_millis(50)) * 2
            + world.generate_milliseconds(profile.min_pace_ms..=profile.max_pace_ms);
        let has_spare_server = topology.server_count as usize > MIN_SERVER_COUNT && world.generate_bool(0.1);
        let expendable_server = has_spare_server.then(|| PeerId(world.generate_range(1..topology.server_count - 1)));
        Self {
            profile,
            topology,
            latency,
            pace,
            workload_deadline: (pace + latency * 2) * 16,
            expendable_server,
            max_body_length,
        }
    }
}
