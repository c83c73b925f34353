//! Links that are slower than their class, in the WAN emulator.

use futures::future::try_join_all;
use meshdrive_core::environment::{Priority, Transport};
use meshdrive_core::ids::SiteId;
use meshdrive_core::roster::LinkClass;
use meshdrive_core::roster::PeerKind::{Laptop, Server};
use meshdrive_testbed::wan::{Profile, WanConfig};

use crate::cluster::{Cluster, to_peer_id, wait_until};

const UPLINK_BYTES_PER_SECOND: f64 = 2.5e6;

#[tokio::test]
#[ignore = "needs root"]
async fn site_learns_its_undeclared_rate_and_then_keeps_its_queue_from_overflowing() {
    let mut config = WanConfig::new(Profile::Fibre, 4);
    config.links[0].upload_bits_per_second = 8.0 * UPLINK_BYTES_PER_SECOND;
    let peers = [(0, Server), (0, Server), (0, Laptop), (1, Server), (2, Server), (3, Server), (1, Laptop)];
    let mut cluster = Cluster::with_wan(&peers, config);
    // This limit rules out probes, so only the congestion shows the rate, as after a change of the link.
    cluster.download_limit = Some(9_000_000);
    let cluster = cluster.start_peers().await;
    let pairs = || (0..2).flat_map(|source| (3..6).map(move |destination| (source, destination)));
    // Each round offers the bytes of 0.7 s at once, and the link's queue holds 0.1 s.
    let count_overflows = async |round_count| {
        let read_count = || cluster.wan.as_ref().unwrap().get_counters(0).overflowed_packets;
        let earlier_count = read_count();
        for _ in 0..round_count {
            let send_message = |(source, destination)| {
                cluster.call_echo_with_priority(source, destination, Priority::Interactive, 300_000)
            };
            try_join_all(pairs().map(send_message)).await.unwrap();
        }
        read_count() - earlier_count
    };
    let (first_count, later_count) = (count_overflows(2).await, count_overflows(6).await);
    assert!(later_count < first_count / 10, "{first_count} packets overflowed at first, and {later_count} later");
    cluster.call_echo(2, 0, 10).await.unwrap();
    for peer in 0..3 {
        let share =
            cluster.get_network(peer).get_uplink_state().unwrap().bytes_per_second as f64 / UPLINK_BYTES_PER_SECOND;
        assert!((0.6..1.4).contains(&share), "peer {peer} estimates {share} of the rate");
    }
    // A laptop at another site learns the rate from its own server.
    cluster.call_echo(6, 3, 10).await.unwrap();
    let remote_rate = cluster.get_network(6).get_site_link_rate(to_peer_id(0)).unwrap();
    assert!((0.3..2.0).contains(&(remote_rate as f64 / UPLINK_BYTES_PER_SECOND)), "{remote_rate}");
}

#[tokio::test]
#[ignore = "needs root"]
async fn idle_sites_probe_their_links_and_find_the_slow_one() {
    let mut config = WanConfig::new(Profile::Fibre, 4);
    for (link, rate) in config.links.iter_mut().zip([0.1, 1.0, 1.0, 1.0].map(|share| share * UPLINK_BYTES_PER_SECOND)) {
        (link.upload_bits_per_second, link.download_bits_per_second) = (8.0 * rate, 8.0 * rate);
    }
    let peers = [(0, Server), (0, Server), (1, Server), (2, Server), (3, Server)];
    let cluster = Cluster::with_wan(&peers, config).start_peers().await;
    let is_measured = |rate: u64| (0.07..0.13).contains(&(rate as f64 / UPLINK_BYTES_PER_SECOND));
    let is_known = async || {
        is_measured(cluster.get_network(1).get_uplink_state().unwrap().bytes_per_second)
            && cluster.get_network(2).list_misclassified_sites() == [(SiteId(0), LinkClass::Lte)]
    };
    wait_until("the slow site's other server and another site know of its link", is_known).await;
}
