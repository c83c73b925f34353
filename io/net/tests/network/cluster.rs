//! Peers that each run on their own thread, so that one can be paused or killed like a process.

#![allow(clippy::unwrap_used, reason = "a failed set-up ends the test or benchmark")]

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Method, Priority, Transport, TransportError};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::{LinkClass, PeerKind, Roster};
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_net::{CongestionControl, Network, NetworkOptions};
use meshdrive_roster::testing::{create_test_genesis, create_test_spec};
use meshdrive_testbed::wan::{Wan, WanConfig};
use prometheus_client::registry::Registry;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Replies with the request's payload.
pub const ECHO: Method = Method(1);
pub const TEST_TIMEOUT: Duration = Duration::from_secs(30);

pub fn create_identity(index: usize) -> Identity {
    Identity::from_seed(SecretKey::from_bytes([0; 32]).derive_key("test identity", &index))
}

pub fn to_peer_id(index: usize) -> PeerId {
    PeerId(index as u32)
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !condition().await {
        assert!(start.elapsed() < TEST_TIMEOUT, "timeout while waiting until {description}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

struct RunningPeer {
    network: Arc<Network>,
    runtime: Handle,
    stop_sender: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

pub struct Cluster {
    /// Given to the peers that are started next, as are the limits and the congestion control.
    pub roster: Arc<Roster>,
    pub upload_limit: Option<u64>,
    pub limits_only_wan: bool,
    pub download_limit: Option<u64>,
    pub congestion_control: CongestionControl,
    pub addresses: Vec<SocketAddr>,
    pub wan: Option<Wan>,
    peers: Vec<Option<RunningPeer>>,
}

impl Cluster {
    /// Describes one peer on loopback for each `(site, kind)`, and starts none.
    pub fn new(peers: &[(u16, PeerKind)]) -> Self {
        Self::build_cluster(peers, None)
    }

    /// Like `new`, in emulated sites whose links the roster describes.
    pub fn with_wan(peers: &[(u16, PeerKind)], config: WanConfig) -> Self {
        let links = config.links.clone();
        let mut cluster = Self::build_cluster(peers, Some(Wan::start(config).unwrap()));
        for (site, link) in cluster.edit_roster().sites.iter_mut().zip(links) {
            site.inbound = link.accepts_inbound;
            site.link = [LinkClass::Fibre, LinkClass::Starlink, LinkClass::Lte, LinkClass::Geo][link.class as usize];
        }
        cluster
    }

    fn build_cluster(peers: &[(u16, PeerKind)], wan: Option<Wan>) -> Self {
        // Each cluster has its own loopback address, so no other test takes the port of a stopped peer.
        static CLUSTER_COUNT: AtomicU8 = AtomicU8::new(1);
        let [.., high, low] = std::process::id().to_be_bytes();
        let loopback = Ipv4Addr::new(127, high, low, CLUSTER_COUNT.fetch_add(1, Ordering::Relaxed));
        let reserve_port = |&(site, _): &(u16, PeerKind)| match &wan {
            Some(wan) => wan.run_in_site(site.into(), || UdpSocket::bind((wan.get_address(site.into()), 0))).unwrap(),
            None => UdpSocket::bind((loopback, 0)).unwrap(),
        };
        let sockets: Vec<_> = peers.iter().map(reserve_port).collect();
        let addresses: Vec<_> = sockets.iter().map(|socket| socket.local_addr().unwrap()).collect();
        let add_key = |(index, &(site, kind))| (site, kind, create_identity(index).get_public_key());
        let mut spec = create_test_spec(&Vec::from_iter(peers.iter().enumerate().map(add_key)), 1);
        spec.peers.iter_mut().zip(&addresses).for_each(|(peer, address)| peer.address = address.to_string());
        Self {
            roster: Arc::new(create_test_genesis(&spec).get_roster()),
            upload_limit: None,
            limits_only_wan: false,
            download_limit: None,
            congestion_control: CongestionControl::default(),
            addresses,
            wan,
            peers: peers.iter().map(|_| None).collect(),
        }
    }

    pub fn edit_roster(&mut self) -> &mut Roster {
        let roster = Arc::make_mut(&mut self.roster);
        roster.version += 1;
        roster
    }

    /// Starts every peer, and waits for the connections between servers and from laptops to their sites' servers.
    pub async fn start_peers(mut self) -> Self {
        (0..self.peers.len()).for_each(|index| self.start_peer(index));
        let is_inbound = |peer| self.roster.get_site(peer).inbound;
        for (index, peer) in self.roster.peers.iter().enumerate() {
            for server in self.roster.iterate_servers().filter(|server| server.id != peer.id) {
                let is_server_pair = peer.kind == PeerKind::Server && (is_inbound(peer) || is_inbound(server));
                if is_server_pair || peer.site == server.site {
                    self.wait_until_connected(index, server.id.0 as usize).await;
                }
            }
        }
        self
    }

    pub fn start_peer(&mut self, index: usize) {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let (upload_limit, download_limit) = (self.upload_limit, self.download_limit);
        let options = NetworkOptions {
            listen: self.addresses[index],
            upload_limit,
            download_limit,
            limits_only_wan: self.limits_only_wan,
        };
        let bind_network = || {
            let (_context, identity, roster) = (runtime.enter(), create_identity(index), self.roster.clone());
            Network::bind_with_congestion_control(
                options,
                &identity,
                to_peer_id(index),
                roster,
                self.congestion_control,
            )
        };
        let network = match &self.wan {
            Some(wan) => wan.run_in_site(self.roster.peers[index].site.0.into(), bind_network).unwrap(),
            None => bind_network().unwrap(),
        };
        network.register_handler(ECHO, Arc::new(|_, payload| async { Ok(payload) }.boxed()));
        let ((stop_sender, stop_receiver), handle) = (oneshot::channel(), runtime.handle().clone());
        let thread = std::thread::spawn(move || _ = runtime.block_on(stop_receiver));
        self.peers[index] = Some(RunningPeer { network, runtime: handle, stop_sender, thread });
    }

    /// Stops a peer without closing its connections.
    pub fn kill_peer(&mut self, index: usize) {
        let peer = self.peers[index].take().unwrap();
        drop(peer.stop_sender);
        peer.thread.join().unwrap();
    }

    /// Blocks a peer's thread until the result is dropped.
    pub async fn pause_peer(&self, index: usize) -> mpsc::Sender<()> {
        let ((resume_sender, resume_receiver), (paused_sender, paused_receiver)) =
            (mpsc::channel(), oneshot::channel());
        self.get_runtime(index).spawn(async move {
            paused_sender.send(()).unwrap();
            _ = resume_receiver.recv();
        });
        paused_receiver.await.unwrap();
        resume_sender
    }

    pub fn get_network(&self, index: usize) -> &Arc<Network> {
        &self.peers[index].as_ref().unwrap().network
    }

    pub fn get_runtime(&self, index: usize) -> &Handle {
        &self.peers[index].as_ref().unwrap().runtime
    }

    pub fn is_connected(&self, source: usize, destination: usize) -> bool {
        self.get_network(source).list_connected_peers().contains(&to_peer_id(destination))
    }

    pub async fn wait_until_connected(&self, left: usize, right: usize) {
        let is_connected = async || self.is_connected(left, right) && self.is_connected(right, left);
        wait_until(&format!("peers {left} and {right} are connected"), is_connected).await;
    }

    pub async fn call_echo(&self, source: usize, destination: usize, length: usize) -> Result<(), TransportError> {
        self.call_echo_with_priority(source, destination, Priority::Control, length).await
    }

    pub async fn call_echo_with_priority(
        &self,
        source: usize,
        destination: usize,
        priority: Priority,
        length: usize,
    ) -> Result<(), TransportError> {
        let payload = Bytes::from_iter((0..length).map(|index| (index % 251) as u8));
        let call = self.get_network(source).call(to_peer_id(destination), ECHO, priority, payload.clone());
        assert!(tokio::time::timeout(TEST_TIMEOUT, call).await.unwrap()? == payload);
        Ok(())
    }

    pub async fn wait_until_reachable(&self, source: usize, destination: usize) {
        let is_reachable = async || self.call_echo(source, destination, 100).await.is_ok();
        wait_until(&format!("peer {source} reaches peer {destination}"), is_reachable).await;
    }

    pub fn read_metric(&self, index: usize, name: &str) -> u64 {
        read_metric(self.get_network(index), name)
    }
}

pub fn read_metric(network: &Network, name: &str) -> u64 {
    let (mut registry, mut text) = (Registry::default(), String::new());
    network.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    text.lines().find_map(|line| line.strip_prefix(&format!("network_{name} "))).unwrap().parse().unwrap()
}
