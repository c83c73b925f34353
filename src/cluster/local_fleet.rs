//! The peers of the local drive, and their provisioning on first use.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use meshdrive_node::provision::initialize_cluster;

use crate::locations::DEFAULT_PEER;

/// One server of the local drive.
pub struct LocalPeer {
    pub name: &'static str,
    pub site: &'static str,
    pub member: &'static str,
}

/// Six servers keep saving through two crashes.
pub const PEERS: [LocalPeer; 6] = [
    LocalPeer { name: DEFAULT_PEER, site: "perth", member: "ana" },
    LocalPeer { name: "kiruna-1", site: "kiruna", member: "ben" },
    LocalPeer { name: "calama-1", site: "calama", member: "carla" },
    LocalPeer { name: "perth-2", site: "perth", member: "ana" },
    LocalPeer { name: "kiruna-2", site: "kiruna", member: "ben" },
    LocalPeer { name: "calama-2", site: "calama", member: "carla" },
];

/// Below the ephemeral ports, so that no outgoing connection has taken a peer's port at the next start.
const PORT_RANGE: Range<u16> = 20_000..32_000;

/// Creates the peers' data directories in `cluster_directory`, unless an earlier run did.
pub fn provision_if_missing(cluster_directory: &Path) -> Result<()> {
    if PEERS.iter().any(|peer| cluster_directory.join(peer.name).exists()) {
        return Ok(());
    }
    let first_port = rand::random_range(PORT_RANGE);
    let mut free_addresses = (first_port..PORT_RANGE.end)
        .chain(PORT_RANGE.start..first_port)
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|address| UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok());
    let mut peers = Vec::new();
    for LocalPeer { name, site, member } in PEERS {
        let address = free_addresses.next().with_context(|| format!("no free loopback port in {PORT_RANGE:?}"))?;
        let (listen, api) = (address.to_string(), address.to_string());
        peers.push(toml::toml! {
            name = name
            member = member
            site = site
            kind = "server"
            listen = listen
            api = api
        });
    }
    let fleet = toml::toml! {
        name = "local"
        peer = peers
    };
    let fleet_file = tempfile::NamedTempFile::new()?;
    std::fs::write(&fleet_file, fleet.to_string())?;
    initialize_cluster(fleet_file.path(), cluster_directory).map(drop)
}
