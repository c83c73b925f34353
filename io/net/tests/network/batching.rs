//! Messages to a destination with many calls in progress.

use std::future::{pending, ready};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use meshdrive_core::environment::{Method, Priority, Transport};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind::{Laptop, Server};
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio::time::timeout;

use crate::cluster::{Cluster, ECHO, TEST_TIMEOUT};

/// Reports its payload, and never replies.
const BLOCK: Method = Method(2);
const DESTINATION: PeerId = PeerId(0);
/// A laptop that reaches the destination through its gateway.
const SOURCE: usize = 2;

async fn wait_for_payload(payloads: &mut UnboundedReceiver<Bytes>, expected: &str) {
    timeout(TEST_TIMEOUT, async { while payloads.recv().await.unwrap() != expected {} }).await.unwrap();
}

/// Returns a cluster, the payloads that reach [`BLOCK`], and the calls that keep the destination busy.
async fn start_busy_cluster() -> (Cluster, UnboundedReceiver<Bytes>, impl Sized) {
    let cluster = Cluster::new(&[(0, Server), (1, Server), (1, Laptop)]).start_peers().await;
    let (sender, payloads) = mpsc::unbounded_channel();
    let report_payload = move |_, payload| {
        _ = sender.send(payload);
        pending().boxed()
    };
    cluster.get_network(0).register_handler(BLOCK, Arc::new(report_payload));
    let start_call = |_| cluster.get_network(SOURCE).call(DESTINATION, BLOCK, Priority::Control, Bytes::new());
    let mut calls: Vec<_> = (0..8).map(start_call).collect();
    assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
    assert_eq!(cluster.read_metric(SOURCE, "batched_messages_total"), 0);
    (cluster, payloads, calls)
}

#[tokio::test]
async fn each_batched_message_gets_its_own_result_beside_a_blocked_handler() {
    let (cluster, mut payloads, _calls) = start_busy_cluster().await;
    let network = cluster.get_network(SOURCE);
    network.notify(DESTINATION, BLOCK, Priority::Control, "notification".into());
    let requests: Vec<Bytes> = (0..200).map(|index| vec![index; usize::from(index) * 40].into()).collect();
    let calls = requests.iter().map(|payload| network.call(DESTINATION, ECHO, Priority::Control, payload.clone()));
    assert_eq!(timeout(TEST_TIMEOUT, try_join_all(calls)).await.unwrap().unwrap(), requests);
    wait_for_payload(&mut payloads, "notification").await;
    assert_eq!(cluster.read_metric(SOURCE, "batched_messages_total"), 201);
    assert!(cluster.read_metric(0, "batched_messages_total") > 0);

    let error = network.call(DESTINATION, Method(3), Priority::Control, Bytes::new()).await.unwrap_err();
    assert!(error.to_string().contains("no handler for method 3"), "{error}");
}

#[tokio::test]
async fn method_with_a_long_reply_is_not_batched_again() {
    let (cluster, _payloads, _calls) = start_busy_cluster().await;
    cluster.get_network(0).register_handler(ECHO, Arc::new(|_, _| async { Ok(vec![7; 100_000].into()) }.boxed()));
    for _ in 0..3 {
        let reply = cluster.get_network(SOURCE).call(DESTINATION, ECHO, Priority::Interactive, Bytes::new()).await;
        assert_eq!(reply.unwrap(), vec![7; 100_000]);
    }
    assert_eq!(cluster.read_metric(SOURCE, "batched_messages_total"), 1);
}

#[tokio::test]
async fn batched_call_ends_after_the_destination_restarts() {
    let (mut cluster, mut payloads, _calls) = start_busy_cluster().await;
    let call = tokio::spawn(cluster.get_network(SOURCE).call(DESTINATION, BLOCK, Priority::Control, "lost".into()));
    wait_for_payload(&mut payloads, "lost").await;
    cluster.kill_peer(0);
    cluster.start_peer(0);
    timeout(TEST_TIMEOUT, call).await.unwrap().unwrap().unwrap_err();
}

#[tokio::test]
async fn malformed_batches_are_refused_and_the_destination_survives() {
    const BATCH: Method = Method(99);
    /// No delay, and 3 items: a notification and a request of [`ECHO`], and a reply.
    const VALID_BATCH: [u8; 18] = [0, 0, 3, 0, 1, 1, 7, 1, 9, 1, 2, 1, 7, 2, 9, 0, 1, 7];
    let cluster = Cluster::new(&[(0, Server), (0, Server)]).start_peers().await;
    let send_batch = |bytes: Vec<u8>| {
        timeout(TEST_TIMEOUT, cluster.get_network(1).call(DESTINATION, BATCH, Priority::Control, bytes.into()))
    };
    for index in 0..VALID_BATCH.len() {
        send_batch(VALID_BATCH[..index].to_vec()).await.unwrap().unwrap_err();
        for replacement in [&[0][..], &[1], &[2], &[99], &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1]] {
            let result = send_batch([&VALID_BATCH[..index], replacement, &VALID_BATCH[index + 1..]].concat()).await;
            assert!(result.unwrap().err().is_none_or(|error| error.to_string().contains("cannot decode")));
        }
    }
    let long_batch = [&[0, 0, 0x80, 0x10][..], &[0, 1, 0].repeat(2048)].concat();
    let error = send_batch(long_batch).await.unwrap().unwrap_err();
    assert!(error.to_string().contains("2048 items exceeds the limit"), "{error}");
    send_batch(VALID_BATCH.to_vec()).await.unwrap().unwrap();
}

#[tokio::test]
async fn guest_notification_reaches_a_busy_destination_whose_roster_lacks_the_sender() {
    let mut cluster = Cluster::new(&[(0, Server), (0, Server)]);
    let new_server = cluster.edit_roster().peers.pop().unwrap();
    cluster.start_peer(0);
    cluster.edit_roster().peers.push(new_server);
    cluster.start_peer(1);
    let (sender, mut payloads) = mpsc::unbounded_channel();
    let report_payload = move |_, payload| {
        _ = sender.send(payload);
        ready(Bytes::new()).boxed()
    };
    cluster.get_network(0).register_guest_handler(Method::OFFER_ROSTER, Arc::new(report_payload));

    let network = cluster.get_network(1);
    let mut calls: Vec<_> = (0..8).map(|_| network.call(DESTINATION, ECHO, Priority::Control, Bytes::new())).collect();
    assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
    network.notify(DESTINATION, Method::OFFER_ROSTER, Priority::Control, "records".into());
    wait_for_payload(&mut payloads, "records").await;
}
