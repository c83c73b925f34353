//! Guests, removed peers, and peers with the wrong key or drive.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use meshdrive_core::environment::{Method, Priority, Transport};
use meshdrive_core::ids::{DriveId, PeerId, PublicKey};
use meshdrive_core::roster::PeerKind::{Laptop, Server};
use meshdrive_core::signing::Signer;
use meshdrive_net::{MAX_GUEST_REQUEST_BYTES, call_as_guest};

use crate::cluster::{Cluster, ECHO, create_identity, wait_until};

/// Replies with the guest's public key.
const GET_KEY: Method = Method(2);

fn register_key_handler(cluster: &Cluster, index: usize) {
    let handler = |key: PublicKey, _| async move { Bytes::copy_from_slice(&key.0) }.boxed();
    cluster.get_network(index).register_guest_handler(GET_KEY, Arc::new(handler));
}

async fn wait_for_error(cluster: &Cluster, source: usize, destination: usize, expected: &str) {
    let has_error =
        async || cluster.call_echo(source, destination, 1).await.unwrap_err().to_string().contains(expected);
    wait_until(&format!("the error contains {expected:?}"), has_error).await;
}

#[tokio::test]
async fn guest_reaches_only_guest_handlers_of_the_expected_server() {
    let cluster = Cluster::new(&[(0, Server), (0, Laptop)]).start_peers().await;
    register_key_handler(&cluster, 0);
    let (drive_id, server) = (cluster.roster.drive_id, &cluster.roster.peers[0]);
    let call_server = async |identity_index, drive_id, server_key, method, length| {
        let identity = create_identity(identity_index);
        call_as_guest(&identity, drive_id, &server.address, &[], server_key, method, vec![0; length].into()).await
    };
    for identity_index in [1, 9] {
        let reply = call_server(identity_index, drive_id, server.public_key, GET_KEY, MAX_GUEST_REQUEST_BYTES).await;
        assert_eq!(reply.unwrap()[..], create_identity(identity_index).get_public_key().0);
    }
    for (drive_id, server_key, method, length, expected) in [
        (drive_id, server.public_key, ECHO, 1, "not open to guests"),
        (drive_id, server.public_key, GET_KEY, MAX_GUEST_REQUEST_BYTES + 1, "exceeds the limit"),
        (DriveId([9; 16]), server.public_key, GET_KEY, 1, "another drive"),
        (drive_id, cluster.roster.peers[1].public_key, GET_KEY, 1, "the remote public key is"),
    ] {
        let error = call_server(9, drive_id, server_key, method, length).await.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn peer_of_another_drive_is_refused() {
    let mut cluster = Cluster::new(&[(0, Server), (0, Server)]);
    cluster.start_peer(0);
    cluster.edit_roster().drive_id = DriveId([9; 16]);
    cluster.start_peer(1);
    wait_for_error(&cluster, 1, 0, "another drive").await;
    assert!(cluster.get_network(1).get_connection_error(PeerId(0)).unwrap().contains("another drive"));
}

#[tokio::test]
async fn unknown_peer_is_a_guest_until_the_roster_lists_it() {
    let mut cluster = Cluster::new(&[(0, Server), (0, Laptop)]);
    let new_peer = cluster.edit_roster().peers.pop().unwrap();
    cluster.start_peer(0);
    register_key_handler(&cluster, 0);
    // The laptop's own roster does not list it either, as after the loss of its disk.
    cluster.start_peer(1);
    wait_for_error(&cluster, 1, 0, "not in roster version 2").await;
    let reply = cluster.get_network(1).call(PeerId(0), GET_KEY, Priority::Control, Bytes::new()).await;
    assert_eq!(reply.unwrap()[..], new_peer.public_key.0);

    cluster.edit_roster().peers.push(new_peer);
    cluster.get_network(0).set_roster(cluster.roster.clone());
    cluster.call_echo(1, 0, 1 << 20).await.unwrap();
    cluster.wait_until_reachable(0, 1).await;
}

#[tokio::test]
async fn removed_peer_is_disconnected_and_told_why() {
    let mut cluster = Cluster::new(&[(0, Server), (0, Laptop)]).start_peers().await;
    let old_roster = cluster.roster.clone();
    cluster.edit_roster().peers[1].removed_at = Some(2);
    cluster.get_network(0).set_roster(cluster.roster.clone());
    cluster.get_network(0).set_roster(old_roster);
    wait_for_error(&cluster, 1, 0, "removed from the drive").await;
    assert_eq!(cluster.get_network(1).wait_for_removal_report().await, PeerId(0));
    wait_for_error(&cluster, 0, 1, "removed from the drive").await;
    wait_until("the connection is closed", async || cluster.read_metric(0, "connections") == 0).await;
}

#[tokio::test]
async fn destination_checks_a_relayed_request_against_its_own_roster() {
    for is_origin_removed in [true, false] {
        let mut cluster = Cluster::new(&[(0, Server), (0, Laptop), (1, Server)]);
        cluster.edit_roster().sites[1].inbound = false;
        let mut cluster = cluster.start_peers().await;
        cluster.call_echo(1, 2, 1).await.unwrap();
        let expected = if is_origin_removed {
            cluster.edit_roster().peers[1].removed_at = Some(3);
            "peer 1 was removed"
        } else {
            cluster.edit_roster().peers[0].kind = Laptop;
            "peer 0 is not a server"
        };
        cluster.get_network(2).set_roster(cluster.roster.clone());
        wait_for_error(&cluster, 1, 2, expected).await;
    }
}
