//! The peers of the local drive, and their provisioning on first use.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail};
use meshdrive_node::provision::initialize_cluster;

use crate::failure::create_usage_error;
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

/// The volume that `cluster up --home` creates, and the site of its home.
pub const HOME_VOLUME: &str = "camp";
pub const HOME_SITE: &str = "calama";
/// A save in a home needs 3 servers at its site besides the writer, which is a server too here.
pub const HOME_PEERS: [LocalPeer; 2] = [
    LocalPeer { name: "calama-3", site: HOME_SITE, member: "carla" },
    LocalPeer { name: "calama-4", site: HOME_SITE, member: "carla" },
];

/// Below the ephemeral ports, so that no outgoing connection has taken a peer's port at the next start.
const PORT_RANGE: Range<u16> = 20_000..32_000;

/// Returns the peers of the drive in `cluster_directory`, and creates their data directories unless an earlier run did.
pub fn provision_if_missing(cluster_directory: &Path, needs_home: bool) -> Result<Vec<&'static LocalPeer>> {
    let exists = |peer: &LocalPeer| cluster_directory.join(peer.name).exists();
    let is_provisioned = PEERS.iter().any(exists);
    let has_home = if is_provisioned { HOME_PEERS.iter().any(exists) } else { needs_home };
    if needs_home && !has_home {
        bail!(create_usage_error(format!(
            "the drive in {} has too few servers for a home: name a new directory with --cluster-dir",
            cluster_directory.display()
        )));
    }
    let peers = Vec::from_iter(PEERS.iter().chain(HOME_PEERS.iter().filter(|_| has_home)));
    if !is_provisioned {
        provision_peers(cluster_directory, &peers)?;
    }
    Ok(peers)
}

fn provision_peers(cluster_directory: &Path, local_peers: &[&LocalPeer]) -> Result<()> {
    let first_port = rand::random_range(PORT_RANGE);
    let mut free_addresses = (first_port..PORT_RANGE.end)
        .chain(PORT_RANGE.start..first_port)
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|address| UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok());
    let mut peers = Vec::new();
    for &&LocalPeer { name, site, member } in local_peers {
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
