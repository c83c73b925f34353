//! The work of servers that start together. They share one thread and a virtual clock, so the machine's speed is irrelevant.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use meshdrive_core::environment::{Priority, Transport};
use meshdrive_core::roster::PeerKind::Server;
use meshdrive_net::{Network, NetworkOptions};
use tokio::time::{advance, sleep, timeout};

use crate::cluster::{Cluster, ECHO, TEST_TIMEOUT, create_identity, read_metric, to_peer_id};

const SERVER_COUNT: usize = 64;

fn describe_servers() -> Cluster {
    Cluster::new(&Vec::from_iter((0..SERVER_COUNT as u16).map(|site| (site, Server))))
}

fn bind_server(cluster: &Cluster, index: usize) -> Arc<Network> {
    let options = NetworkOptions {
        listen: cluster.addresses[index],
        upload_limit: None,
        download_limit: None,
        limits_only_wan: false,
    };
    let network =
        Network::bind(options, create_identity(index).into(), to_peer_id(index), cluster.roster.clone()).unwrap();
    network.register_handler(ECHO, Arc::new(|_, payload| async { Ok(payload) }.boxed()));
    network
}

#[tokio::test(start_paused = true)]
async fn most_pairs_dial_once_and_no_first_request_is_relayed() {
    let cluster = describe_servers();
    let networks = Vec::from_iter((0..SERVER_COUNT).map(|index| bind_server(&cluster, index)));
    let calls = networks.iter().map(|network| network.call(to_peer_id(0), ECHO, Priority::Control, Bytes::new()));
    let replies = tokio::spawn(try_join_all(calls));
    while !replies.is_finished()
        || networks.iter().any(|network| network.list_connected_peers().len() < SERVER_COUNT - 1)
    {
        advance(Duration::from_micros(20)).await;
    }
    replies.await.unwrap().unwrap();
    let sum_metric = |name| networks.iter().map(|network| read_metric(network, name) as usize).sum::<usize>();
    let (dial_count, pair_count) = (sum_metric("dials_total"), SERVER_COUNT * (SERVER_COUNT - 1) / 2);
    assert!(dial_count < pair_count * 7 / 4, "{dial_count} dials for {pair_count} pairs");
    assert_eq!(sum_metric("relayed_requests_total"), 0);
}

#[tokio::test(start_paused = true)]
async fn silent_servers_are_dialed_one_window_at_a_time() {
    let cluster = describe_servers();
    let _sockets = Vec::from_iter(cluster.addresses[1..].iter().map(|address| UdpSocket::bind(address).unwrap()));
    let network = bind_server(&cluster, 0);
    sleep(Duration::from_millis(250)).await;
    for expected_count in [16, 32, 48, 63] {
        assert_eq!(read_metric(&network, "dials_total"), expected_count);
        sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn call_on_a_closed_network_does_not_wait_for_a_first_dial() {
    let network = bind_server(&describe_servers(), 0);
    network.close().await;
    let call = network.call(to_peer_id(1), ECHO, Priority::Interactive, Bytes::new());
    timeout(TEST_TIMEOUT, call).await.unwrap().unwrap_err();
}
