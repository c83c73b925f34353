//! The single connection that carries a slow site's content.

use meshdrive_core::environment::Priority::{Bulk, Interactive};
use meshdrive_core::roster::LinkClass;
use meshdrive_core::roster::PeerKind::{Laptop, Server};

use crate::cluster::{Cluster, wait_until};

const SITE_END: usize = 0;
const SLOW_SERVER: usize = 1;
const SLOW_LAPTOP: usize = 2;
const RELAY_SERVER: usize = 3;
const FAST_SERVER: usize = 5;
const LENGTH: usize = 200_000;

async fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(&[(0, Server), (0, Server), (0, Laptop), (1, Server), (2, Server), (3, Server)]);
    cluster.edit_roster().sites[0].link = LinkClass::Starlink;
    cluster.start_peers().await
}

#[tokio::test]
async fn long_messages_pass_both_ends_of_the_site_tunnel() {
    let cluster = start_cluster().await;
    let count_relayed_bytes =
        || [SITE_END, RELAY_SERVER].map(|relay| cluster.read_metric(relay, "sent_bytes_total") as usize);
    for (source, destination, priority) in
        [(SLOW_LAPTOP, FAST_SERVER, Interactive), (SLOW_SERVER, FAST_SERVER, Bulk), (FAST_SERVER, SLOW_SERVER, Bulk)]
    {
        // On a loaded machine a connection can seem stalled, and a message then bypasses it.
        let passes_site_tunnel = async || {
            let before = count_relayed_bytes();
            cluster.call_echo_with_priority(source, destination, priority, LENGTH).await.unwrap();
            count_relayed_bytes().iter().zip(before).all(|(after, before)| after - before >= 2 * LENGTH)
        };
        wait_until(&format!("a request from peer {source} and its reply pass the trunk"), passes_site_tunnel).await;
    }
}

#[tokio::test]
async fn long_messages_survive_the_failure_of_either_end() {
    for end in [SITE_END, RELAY_SERVER] {
        let cluster = start_cluster().await;
        let _pause = cluster.pause_peer(end).await;
        for (source, destination) in [(SLOW_LAPTOP, FAST_SERVER), (FAST_SERVER, SLOW_SERVER)] {
            cluster.call_echo_with_priority(source, destination, Bulk, LENGTH).await.unwrap();
            cluster.call_echo_with_priority(source, destination, Interactive, LENGTH).await.unwrap();
        }
    }
}
