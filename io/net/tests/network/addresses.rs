//! Address families, DNS names that stop resolving, and the servers that a laptop dials.

use std::net::{SocketAddr, UdpSocket};

use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind::{Laptop, Server};
use meshdrive_simenv::Simulation;

use crate::cluster::{Cluster, wait_until};

fn reserve_address(ip: &str) -> SocketAddr {
    UdpSocket::bind((ip, 0)).unwrap().local_addr().unwrap()
}

#[tokio::test]
async fn default_address_reaches_ipv4_and_ipv6_servers() {
    for ip in ["127.0.0.1", "::1"] {
        let mut cluster = Cluster::new(&[(0, Server), (0, Laptop)]);
        cluster.addresses = vec![reserve_address(ip), "0.0.0.0:0".parse().unwrap()];
        cluster.edit_roster().peers[0].address = cluster.addresses[0].to_string();
        cluster.start_peers().await.call_echo(1, 0, 1 << 20).await.unwrap();
    }
}

#[tokio::test]
async fn restarted_peer_dials_the_last_address_of_a_name_that_does_not_resolve() {
    let simulation = Simulation::new(1);
    let database = simulation.start_peer(PeerId(1)).database;
    let mut cluster = Cluster::new(&[(0, Server), (0, Laptop)]);
    cluster.addresses[0] = reserve_address("127.0.0.1");
    // The second lookup fails without a query, because the name has no port.
    for (index, address) in
        [format!("localhost:{}", cluster.addresses[0].port()), "localhost".into()].iter().enumerate()
    {
        cluster.edit_roster().peers[0].address = address.clone();
        cluster.start_peer(1);
        cluster.get_network(1).persist_addresses(&database);
        if index == 0 {
            cluster.start_peer(0);
        }
        cluster.wait_until_reachable(1, 0).await;
        cluster.kill_peer(1);
        cluster.addresses[1].set_port(0);
    }
}

#[tokio::test]
async fn laptop_dials_other_sites_once_its_only_server_has_failed() {
    let peers: Vec<_> = (0..10).map(|site| (site, Server)).chain([(0, Laptop)]).collect();
    let mut cluster = Cluster::new(&peers).start_peers().await;
    cluster.kill_peer(0);
    for server in 1..10 {
        let is_direct = async || cluster.call_echo(10, server, 100).await.is_ok() && cluster.is_connected(10, server);
        wait_until(&format!("the laptop has dialed server {server}"), is_direct).await;
    }
}

#[tokio::test]
async fn laptop_with_one_server_stays_connected_to_every_relay_server_of_a_small_drive() {
    let peers: Vec<_> = (0..8).map(|site| (site, Server)).chain([(0, Laptop)]).collect();
    let cluster = Cluster::new(&peers).start_peers().await;
    for server in 1..8 {
        cluster.wait_until_connected(8, server).await;
    }
}
