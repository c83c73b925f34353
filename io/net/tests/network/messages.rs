//! Delivery, routes, limits and priorities.

use std::future::pending;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use meshdrive_core::codec::decode;
use meshdrive_core::environment::{MAX_CHAIN_LENGTH, Method, Priority, Transport};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind::{Laptop, Server};
use meshdrive_net::MAX_MESSAGE_BYTES;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use crate::cluster::{Cluster, ECHO, TEST_TIMEOUT, to_peer_id, wait_until};

const METHOD: Method = Method(2);

/// Peer 0 is a relay server. Sites 1 and 2 accept no inbound connection, and have servers 1 and 2 and laptops 3 and 4.
async fn start_nat_cluster() -> Cluster {
    let mut cluster = Cluster::new(&[(0, Server), (1, Server), (2, Server), (1, Laptop), (2, Laptop)]);
    cluster.edit_roster().sites[1..].iter_mut().for_each(|site| site.inbound = false);
    cluster.start_peers().await
}

#[tokio::test]
async fn every_peer_calls_and_notifies_every_peer() {
    let cluster = start_nat_cluster().await;
    for destination in 0..5 {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let record_message = move |origin, payload| {
            _ = sender.send((origin, payload));
            async { Ok(Bytes::new()) }.boxed()
        };
        cluster.get_network(destination).register_handler(METHOD, Arc::new(record_message));
        for source in 0..5 {
            for length in [0, 1, 300_000] {
                cluster.call_echo(source, destination, length).await.unwrap();
            }
            let (network, payload) = (cluster.get_network(source), Bytes::from(vec![source as u8]));
            assert!(network.get_round_trip_time(to_peer_id(destination)).is_some());
            network.notify(to_peer_id(destination), METHOD, Priority::Control, payload.clone());
            // Earlier notifications may arrive twice.
            let find_notification =
                async { while receiver.recv().await.unwrap() != (to_peer_id(source), payload.clone()) {} };
            timeout(TEST_TIMEOUT, find_notification).await.unwrap();
        }
    }
    assert!(!cluster.is_connected(1, 2) && !cluster.is_connected(3, 4));
}

#[tokio::test]
async fn size_limit_applies_to_requests_and_replies() {
    let cluster = start_nat_cluster().await;
    cluster.call_echo(1, 2, MAX_MESSAGE_BYTES).await.unwrap();
    let oversized_reply = |_, _| async { Ok(vec![0; MAX_MESSAGE_BYTES + 1].into()) }.boxed();
    cluster.get_network(2).register_handler(ECHO, Arc::new(oversized_reply));
    for request_length in [MAX_MESSAGE_BYTES + 1, 1] {
        let error = cluster.call_echo(1, 2, request_length).await.unwrap_err().to_string();
        assert!(error.contains("16777217 bytes exceeds the limit"), "{error}");
    }
}

#[tokio::test]
async fn refusal_names_its_cause() {
    let cluster = start_nat_cluster().await;
    let decode_request = |_, payload: Bytes| async move { Ok(decode::<u64>(&payload).map(|_| payload)?) }.boxed();
    cluster.get_network(4).register_handler(METHOD, Arc::new(decode_request));
    let cases =
        [(4, METHOD, "cannot decode u64"), (4, Method(9), "no handler for method 9"), (5, ECHO, "not in roster")];
    for (peer, method, expected) in cases {
        let error = cluster.get_network(3).call(PeerId(peer), method, Priority::Bulk, Bytes::new()).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

/// Makes `peer` never answer `METHOD`. The result gets a permit for each request.
fn register_blocked_handler(cluster: &Cluster, peer: usize) -> Arc<Semaphore> {
    let started_handlers = Arc::new(Semaphore::new(0));
    let counter = started_handlers.clone();
    let never_reply = move |_, _| {
        counter.add_permits(1);
        pending().boxed()
    };
    cluster.get_network(peer).register_handler(METHOD, Arc::new(never_reply));
    started_handlers
}

#[tokio::test]
async fn last_request_of_a_chain_passes_a_relay_whose_other_budgets_are_full() {
    let cluster = start_nat_cluster().await;
    let (network, started_handlers) = (cluster.get_network(1), register_blocked_handler(&cluster, 2));
    let call_chain = |method, count| network.call_chain(PeerId(2), method, Priority::Bulk, count, Bytes::new());
    for _ in 0..1100 {
        for priority in [Priority::Bulk, Priority::Interactive, Priority::Control] {
            // Too long for a batch.
            tokio::spawn(network.call(PeerId(2), METHOD, priority, vec![0; 9000].into()));
        }
        for successor_count in 1..MAX_CHAIN_LENGTH as u8 {
            tokio::spawn(call_chain(METHOD, successor_count));
        }
    }
    timeout(TEST_TIMEOUT, started_handlers.acquire_many(3 * 1024 + 4 * 512)).await.unwrap().unwrap().forget();
    timeout(TEST_TIMEOUT, call_chain(ECHO, 0)).await.unwrap().unwrap();
    assert_eq!(started_handlers.available_permits(), 0);
    let error = call_chain(ECHO, MAX_CHAIN_LENGTH as u8).await.unwrap_err();
    assert!(error.to_string().contains("5 successors exceed the limit"), "{error}");
}

#[tokio::test]
async fn ring_of_relays_with_full_budgets_delivers_every_request() {
    const SERVER_COUNT: usize = 5;
    let mut cluster = Cluster::new(&Vec::from_iter((0..SERVER_COUNT as u16).map(|site| (site, Server))));
    // Each server has the right addresses of only its two neighbors in the ring.
    let (addresses, silent_socket) = (cluster.addresses.clone(), UdpSocket::bind("127.0.0.1:0").unwrap());
    for index in 0..SERVER_COUNT {
        for (other, peer) in Arc::make_mut(&mut cluster.roster).peers.iter_mut().enumerate() {
            let is_cut_off = matches!(other.abs_diff(index), 2 | 3);
            peer.address = if is_cut_off { silent_socket.local_addr().unwrap() } else { addresses[other] }.to_string();
        }
        cluster.start_peer(index);
    }
    let pairs = (0..SERVER_COUNT).map(|source| (source, (source + 2) % SERVER_COUNT));
    join_all(pairs.clone().map(|(source, destination)| cluster.wait_until_reachable(source, destination))).await;
    // No request reaches its relay before that server's own requests have filled its budget.
    let pauses = join_all((0..SERVER_COUNT).map(|index| cluster.pause_peer(index))).await;
    let mut calls = Vec::new();
    for (source, destination) in pairs {
        let count_requests = || cluster.read_metric(source, "sent_requests_total");
        let expected_count = count_requests() + 1024;
        let call_echo =
            |_| cluster.get_network(source).call(to_peer_id(destination), ECHO, Priority::Bulk, Bytes::new());
        calls.extend((0..1100).map(call_echo).map(tokio::spawn));
        wait_until("the budget is full", async || count_requests() >= expected_count).await;
    }
    drop(pauses);
    for result in timeout(TEST_TIMEOUT, join_all(calls)).await.unwrap() {
        result.unwrap().unwrap();
    }
}

#[tokio::test]
async fn unanswered_bulk_requests_do_not_block_control_requests() {
    let cluster = Cluster::new(&[(0, Laptop), (0, Server)]).start_peers().await;
    let started_handlers = register_blocked_handler(&cluster, 1);
    for _ in 0..5000 {
        tokio::spawn(cluster.get_network(0).call(PeerId(1), METHOD, Priority::Bulk, Bytes::new()));
    }
    timeout(TEST_TIMEOUT, started_handlers.acquire_many(1024)).await.unwrap().unwrap().forget();
    assert!(join_all((0..3000).map(|_| cluster.call_echo(0, 1, 10))).await.iter().all(Result::is_ok));
    assert_eq!(started_handlers.available_permits(), 0);
}

#[tokio::test]
async fn rate_limits_delay_transfers() {
    for limits in [(Some(1_000_000), None), (None, Some(1_000_000))] {
        let mut cluster = Cluster::new(&[(0, Server), (0, Server)]);
        (cluster.upload_limit, cluster.download_limit) = limits;
        let cluster = cluster.start_peers().await;
        let start = Instant::now();
        cluster.call_echo(0, 1, 600_000).await.unwrap();
        // Each direction may begin with a burst of about 110 kB.
        assert!(start.elapsed() >= Duration::from_millis(950));
    }
}

#[tokio::test]
async fn limits_for_the_wan_leave_out_the_lan() {
    for limits in [(Some(1_000_000), None), (None, Some(1_000_000))] {
        let mut cluster = Cluster::new(&[(0, Server), (0, Server), (1, Server)]);
        ((cluster.upload_limit, cluster.download_limit), cluster.limits_only_wan) = (limits, true);
        let cluster = cluster.start_peers().await;
        cluster.wait_until_connected(0, 1).await;
        // At the limit this would take 32 s.
        timeout(Duration::from_secs(15), cluster.call_echo(0, 1, 16_000_000)).await.unwrap().unwrap();
        let start = Instant::now();
        cluster.call_echo(0, 2, 600_000).await.unwrap();
        assert!(start.elapsed() >= Duration::from_millis(950));
    }
}

#[tokio::test]
async fn control_request_overtakes_rate_limited_bulk_request() {
    let mut cluster = Cluster::new(&[(0, Server), (0, Server)]);
    cluster.upload_limit = Some(50_000);
    let cluster = cluster.start_peers().await;
    let bulk_call = tokio::spawn(cluster.get_network(0).call(PeerId(1), ECHO, Priority::Bulk, vec![0; 8 << 20].into()));
    wait_until("the bulk request is arriving", async || cluster.read_metric(1, "received_bytes_total") > 0).await;
    cluster.call_echo(0, 1, 5000).await.unwrap();
    assert!(!bulk_call.is_finished());
}

#[tokio::test]
async fn abandoned_control_request_is_handled_to_completion() {
    let cluster = start_nat_cluster().await;
    for destination in [3, 4] {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let handle_slowly = move |_, payload| {
            let sender = sender.clone();
            tokio::time::sleep(Duration::from_millis(50))
                .map(move |()| _ = sender.send(()))
                .map(|()| Ok(payload))
                .boxed()
        };
        cluster.get_network(destination).register_handler(METHOD, Arc::new(handle_slowly));
        _ = cluster
            .get_network(3)
            .call(to_peer_id(destination), METHOD, Priority::Control, Bytes::new())
            .now_or_never();
        timeout(TEST_TIMEOUT, receiver.recv()).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn notification_queue_to_a_paused_peer_is_bounded() {
    let cluster = Cluster::new(&[(0, Server), (0, Server)]).start_peers().await;
    let _pause = cluster.pause_peer(1).await;
    let _sender_pause = cluster.pause_peer(0).await;
    let payload = Bytes::from(vec![0; 1 << 20]);
    (0..100).for_each(|_| cluster.get_network(0).notify(PeerId(1), ECHO, Priority::Bulk, payload.clone()));
    assert_eq!(cluster.read_metric(0, "dropped_notifications_total"), 100 - 32);
}

#[tokio::test]
async fn laptop_dials_the_address_that_a_gateway_observes() {
    let mut cluster = Cluster::new(&[(0, Server), (0, Laptop), (0, Laptop)]);
    cluster.edit_roster().peers[2].address = "0.0.0.0:7400".to_owned();
    let cluster = cluster.start_peers().await;
    wait_until("the laptops are connected", async || {
        cluster.call_echo(1, 2, 10).await.unwrap();
        cluster.is_connected(1, 2)
    })
    .await;
}
