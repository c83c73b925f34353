//! Killed, paused and restarted peers.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use meshdrive_core::environment::Transport;
use meshdrive_core::roster::PeerKind::{Laptop, Server};
use tokio::sync::watch;

use crate::cluster::{Cluster, ECHO, TEST_TIMEOUT, to_peer_id, wait_until};

#[tokio::test]
async fn request_survives_a_relay_that_pauses_after_forwarding_it() {
    let cluster = Cluster::new(&[(0, Server), (0, Server), (0, Server), (0, Laptop), (1, Server), (1, Laptop)]);
    let cluster = cluster.start_peers().await;
    let (release_sender, release_receiver) = watch::channel(false);
    let echo_after_release = move |_, payload| {
        let mut release_receiver = release_receiver.clone();
        async move { Ok(release_receiver.wait_for(|is_released| *is_released).await.map(|_| payload).unwrap()) }.boxed()
    };
    cluster.get_network(5).register_handler(ECHO, Arc::new(echo_after_release));
    let pause_relay = async {
        wait_until("the request has arrived", async || cluster.read_metric(5, "received_bytes_total") > 0).await;
        let relay = (0..3).find(|server| cluster.read_metric(*server, "relayed_requests_total") > 0).unwrap_or(0);
        let pause = cluster.pause_peer(relay).await;
        release_sender.send_replace(true);
        pause
    };
    let (result, _pause) = tokio::join!(cluster.call_echo(3, 5, 100), pause_relay);
    result.unwrap();
}

#[tokio::test]
async fn nat_sites_fail_over_to_the_last_relay_server() {
    for surviving_relay_server in 0..3 {
        let mut cluster = Cluster::new(&[(0, Server), (1, Server), (2, Server), (3, Server), (4, Server)]);
        cluster.edit_roster().sites[3..].iter_mut().for_each(|site| site.inbound = false);
        let mut cluster = cluster.start_peers().await;
        cluster.call_echo(3, 4, 100).await.unwrap();
        cluster.kill_peer((surviving_relay_server + 1) % 3);
        let _pause = cluster.pause_peer((surviving_relay_server + 2) % 3).await;
        cluster.call_echo(3, 4, 1 << 20).await.unwrap();
    }
}

#[tokio::test]
async fn laptop_stays_reachable_without_its_sites_servers() {
    let cluster = Cluster::new(&[(0, Server), (0, Server), (0, Server), (0, Laptop), (1, Server), (1, Laptop)]);
    let mut cluster = cluster.start_peers().await;
    (0..3).for_each(|server| cluster.kill_peer(server));
    cluster.wait_until_reachable(3, 5).await;
    cluster.wait_until_reachable(5, 3).await;
}

#[tokio::test]
async fn request_on_a_stale_connection_reaches_the_restarted_peer() {
    let mut cluster = Cluster::new(&[(0, Server), (0, Laptop)]).start_peers().await;
    for _ in 0..3 {
        cluster.kill_peer(0);
        cluster.start_peer(0);
        cluster.call_echo(1, 0, 100).await.unwrap();
    }
}

#[tokio::test]
async fn restarted_server_reaches_its_neighbors_and_they_reach_it() {
    let mut cluster = Cluster::new(&[(0, Server), (1, Server), (0, Laptop)]).start_peers().await;
    for server in [0, 1, 1, 0] {
        cluster.kill_peer(server);
        cluster.start_peer(server);
        for (source, destination) in [(server, 1 - server), (1 - server, server), (server, 2)] {
            cluster.call_echo(source, destination, 100).await.unwrap();
        }
    }
}

#[tokio::test]
async fn request_to_a_paused_peer_completes_when_it_resumes() {
    let cluster = Cluster::new(&[(0, Server), (1, Server), (2, Server)]).start_peers().await;
    cluster.call_echo(0, 1, 100).await.unwrap();
    let pause = cluster.pause_peer(1).await;
    let resume_peer = async {
        wait_until("the stall is detected", async || !cluster.is_connected(0, 1)).await;
        drop(pause);
    };
    tokio::join!(cluster.call_echo(0, 1, 100), resume_peer).0.unwrap();
}

#[tokio::test]
async fn requests_to_a_dead_peer_fail_without_a_timeout_of_the_caller() {
    let mut cluster = Cluster::new(&[(0, Server), (1, Server), (2, Server)]).start_peers().await;
    cluster.get_network(2).close().await;
    cluster.kill_peer(1);
    for (source, destination) in [(0, 1), (0, 2), (2, 0)] {
        cluster.call_echo(source, destination, 100).await.unwrap_err();
    }
}

#[tokio::test]
async fn stall_after_many_false_alarms_causes_no_hedge_and_no_dial() {
    let cluster = Cluster::new(&[(0, Server), (1, Server), (2, Server), (3, Server)]).start_peers().await;
    let call_during_stall = async |peer, stall_duration| {
        let pause = cluster.pause_peer(peer).await;
        let end_stall = async {
            wait_until("the link stalls", async || !cluster.is_connected(0, peer)).await;
            tokio::time::sleep(stall_duration).await;
            drop(pause);
            cluster.wait_until_connected(0, peer).await;
        };
        tokio::join!(cluster.call_echo(0, peer, 100), end_stall).0.unwrap();
    };
    let get_round_trip = || cluster.get_network(0).get_round_trip_time(to_peer_id(1)).unwrap();
    let count_duplicates = || ["hedged_requests_total", "dials_total"].map(|name| cluster.read_metric(0, name));
    // The stalls of one peer alone show that it is slow, and not that this one is overloaded.
    let mut stalled_peers = [1, 3].into_iter().cycle();
    let is_overloaded = async || {
        let (round_trip, [hedge_count, _]) = (get_round_trip(), count_duplicates());
        call_during_stall(stalled_peers.next().unwrap(), Duration::ZERO).await;
        // Simultaneous dials leave a spare link. Its stall must be found without a hedge on it.
        assert!(round_trip < Duration::from_millis(600) || count_duplicates()[0] == hedge_count);
        get_round_trip() > Duration::from_secs(1)
    };
    wait_until("the round trip includes the overload", is_overloaded).await;
    let duplicate_counts = count_duplicates();
    call_during_stall(1, Duration::from_millis(1700)).await;
    assert_eq!(count_duplicates(), duplicate_counts);
}

#[tokio::test]
async fn laptop_avoids_a_slow_gateway_until_it_recovers() {
    const MAX_DELAY: Duration = Duration::from_millis(1600);
    let mut peers = vec![(0, Server), (0, Server), (0, Laptop)];
    peers.extend([(1, Laptop); 6]);
    peers.push((1, Server));
    let cluster = Cluster::new(&peers).start_peers().await;
    let other_round_trip = Cell::new(Duration::ZERO);
    // Before each counted request the gateway answers one after `delay`, because its prompt answers to probes soon
    // lower its smoothed round trip again. It is running while the requests are counted.
    let count_relayed_requests = async |delay: Duration| {
        let earlier_count = cluster.read_metric(0, "relayed_requests_total");
        for destination in 3..9 {
            let pause = cluster.pause_peer(0).await;
            let resume_gateway = tokio::time::sleep(delay).map(|()| drop(pause));
            tokio::join!(cluster.call_echo(2, 0, 100), resume_gateway).0.unwrap();
            let round_trip = cluster.get_network(2).get_round_trip_time(to_peer_id(1)).unwrap_or(Duration::MAX);
            other_round_trip.update(|longest| longest.max(round_trip));
            cluster.call_echo(2, destination, 100).await.unwrap();
        }
        cluster.read_metric(0, "relayed_requests_total") - earlier_count
    };
    let is_relaying = async || count_relayed_requests(Duration::ZERO).await > 0;
    wait_until("the gateway relays", is_relaying).await;
    // A server is slow only relative to the others, which a busy machine delays too. So an attempt counts as a failure
    // only if the other gateway was prompt throughout.
    let (mut delay, mut failure_count, start_time) = (Duration::ZERO, 0, Instant::now());
    loop {
        delay = (delay + MAX_DELAY / 4).min(MAX_DELAY);
        other_round_trip.set(Duration::ZERO);
        if count_relayed_requests(delay).await == 0 {
            break;
        }
        failure_count += u32::from(delay == MAX_DELAY && other_round_trip.get() < MAX_DELAY / 50);
        assert!(failure_count < 2, "the laptop does not avoid the gateway");
        assert!(start_time.elapsed() < 10 * TEST_TIMEOUT, "the other gateway takes {:?}", other_round_trip.get());
    }
    wait_until("the gateway relays again", is_relaying).await;
}

#[tokio::test]
async fn servers_of_one_site_without_a_direct_path_use_a_relay_at_another_site() {
    let mut cluster = Cluster::new(&[(0, Server), (0, Server), (1, Server)]);
    let black_hole = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    cluster.start_peer(2);
    for (index, other_index) in [(0, 1), (1, 0)] {
        let unreachable_address = black_hole.local_addr().unwrap().to_string();
        let address = std::mem::replace(&mut cluster.edit_roster().peers[other_index].address, unreachable_address);
        cluster.start_peer(index);
        cluster.edit_roster().peers[other_index].address = address;
    }
    cluster.wait_until_reachable(0, 1).await;
    cluster.wait_until_reachable(1, 0).await;
}
