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

use crate::profile::{PROFILES, Profile};
use crate::random::Distributions;

/// The server of the only admin. It is never removed or destroyed.
pub const ADMIN_PEER: PeerId = PeerId(0);
/// Saving on a server needs this many.
pub const MIN_SERVER_COUNT: usize = 4;

/// The founding peers: first the servers, then the laptops. One more peer may join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Topology {
    pub server_count: u32,
    pub laptop_count: u32,
    pub site_count: u32,
    pub shard_count: u16,
    pub repair_delay_seconds: u64,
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
            let Self { shard_count, repair_delay_seconds, .. } = self;
            let spec = DriveSpec { shard_count, repair_delay_seconds, ..DriveSpec::new("simulated", peers.collect()) };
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
}

impl Plan {
    pub fn draw(world: &World) -> Self {
        let profile = world.draw_choice(&PROFILES);
        let topology = Topology {
            server_count: world.draw_choice(profile.server_counts),
            laptop_count: world.draw_choice(&[0, 1, 1, 2]),
            site_count: world.draw_choice(&[1, 3, 10]),
            shard_count: world.draw_choice(&[1, 1, 1, 2, 3]),
            repair_delay_seconds: world.draw_choice(&[1, 3600]),
        };
        let latency = world.draw_milliseconds(if world.draw_bool(0.03) { 100.0..=400.0 } else { 0.5..=30.0 });
        let pace = latency.min(Duration::from_millis(50)) * 2 + world.draw_milliseconds(profile.min_pace_ms..=300.0);
        let has_spare_server = topology.server_count as usize > MIN_SERVER_COUNT && world.draw_bool(0.1);
        let expendable_server = has_spare_server.then(|| PeerId(world.draw_range(1..topology.server_count - 1)));
        Self { profile, topology, latency, pace, workload_deadline: (pace + latency * 2) * 16, expendable_server }
    }
}
