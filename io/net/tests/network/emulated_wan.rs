//! NAT, loss and partitions in the WAN emulator.

use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::roster::PeerKind::{Laptop, Server};
use meshdrive_net::CongestionControl;
use meshdrive_testbed::wan::{Profile, WanConfig};

use crate::cluster::Cluster;

#[tokio::test]
#[ignore = "needs root"]
async fn peers_behind_nat_are_reachable_after_an_idle_period() {
    let peers: Vec<_> = (0..4).flat_map(|site| [(site, Server), (site, Laptop)]).collect();
    let cluster = Cluster::with_wan(&peers, WanConfig::new(Profile::Field, 4)).start_peers().await;
    // Longer than the emulated NAT's flow timeout.
    tokio::time::sleep(Duration::from_secs(38)).await;
    for result in join_all((0..64).map(|pair| cluster.call_echo(pair / 8, pair % 8, 20_000))).await {
        result.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn requests_bypass_one_way_and_partial_partitions() {
    for congestion_control in [CongestionControl::DelayBased, CongestionControl::Bbr, CongestionControl::Cubic] {
        let peers = [(0, Server), (1, Server), (2, Server), (0, Laptop), (1, Laptop)];
        let mut cluster = Cluster::with_wan(&peers, WanConfig::new(Profile::Fibre, 3));
        cluster.congestion_control = congestion_control;
        let cluster = cluster.start_peers().await;
        let wan = cluster.wan.as_ref().unwrap();
        for (source_site, destination_site) in [(0, 1), (1, 0)] {
            wan.set_blocked(source_site, destination_site, true);
            for (source, destination) in [(0, 1), (1, 0), (3, 4), (4, 3)] {
                cluster.call_echo(source, destination, 20_000).await.unwrap();
            }
        }
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn isolated_nat_site_reconnects_after_healing() {
    let peers = [(0, Server), (1, Server), (1, Laptop)];
    let cluster = Cluster::with_wan(&peers, WanConfig::new(Profile::Field, 2)).start_peers().await;
    let wan = cluster.wan.as_ref().unwrap();
    wan.isolate_site(1);
    // Longer than QUIC's idle timeout after the last keep-alive.
    tokio::time::sleep(Duration::from_secs(57)).await;
    cluster.call_echo(2, 1, 100).await.unwrap();
    assert!(!cluster.is_connected(1, 0));
    wan.heal_partitions();
    cluster.wait_until_reachable(0, 2).await;
}
