//! Explicit leases: exclusion, renewal, expiry and fencing.

use std::ops::Bound::Unbounded;
use std::time::Duration;

use meshdrive_core::environment::Table;
use meshdrive_core::ids::{LeaseEpoch, MemberId, PeerId};
use meshdrive_core::roster::Role;
use meshdrive_roster::RosterChange;
use meshdrive_simenv::{Message, Verdict};

use super::cluster::{Cluster, ROUND_TRIP, TIMEOUT, is_accept};
use super::writes::{FILE, LEASE_TTL, create_leased_request, create_request};
use crate::paxos::messages::{Decided, Envelope, Prepare};
use crate::paxos::{CommitError, CommitRequest, ConsensusError, Draft};

fn renew_lease(cluster: &Cluster, peer: PeerId, epoch: LeaseEpoch) -> Result<(), ConsensusError> {
    cluster.block_on(cluster.get_peer(peer).proposer.renew_lease(FILE, epoch, TIMEOUT)).map(drop)
}

fn assert_lease_held(cluster: &Cluster, writer: PeerId, holder: PeerId) {
    let error = cluster.run_append(writer, create_request(1000)).unwrap_err();
    assert!(
        matches!(error, CommitError::Consensus(ConsensusError::LeaseHeld(lease)) if lease.holder == holder),
        "{error:?}"
    );
}

#[test]
fn lease_excludes_every_write_without_its_epoch_until_it_is_released() {
    let cluster = Cluster::launch(5, 2);
    let [holder, other] = [cluster.laptops[0], cluster.laptops[1]];
    // Without announcements, only the votes show the acquisition and the release.
    cluster.filter_messages(Verdict::Drop, move |message| message.source == holder && message.is_request::<Decided>());
    let epoch = cluster.acquire_lease(holder, 100);
    assert_lease_held(&cluster, other, holder);
    assert_lease_held(&cluster, holder, holder);
    let stale_lease = ConsensusError::StaleLease(epoch);
    assert_eq!(cluster.run_append(other, create_leased_request(9, epoch)).unwrap_err(), stale_lease.clone().into());
    assert_eq!(renew_lease(&cluster, other, epoch), Err(stale_lease.clone()));

    assert_eq!(cluster.run_append(holder, create_leased_request(1, epoch)).unwrap().record.lease_epoch, epoch);
    cluster.commit_draft(holder, create_leased_request(101, epoch), Draft::Release).unwrap();
    assert_eq!(cluster.run_append(other, create_request(2)).unwrap().record.lease_epoch, epoch + 1);
    assert_eq!(renew_lease(&cluster, holder, epoch), Err(stale_lease));
    assert_eq!(cluster.read_history(other), [1, 2]);
}

#[test]
fn retry_returns_its_first_result_while_another_peer_holds_the_lease() {
    let cluster = Cluster::launch(5, 2);
    cluster.append_version(cluster.laptops[0], 1);
    let epoch = cluster.acquire_lease(cluster.laptops[1], 100);
    assert_eq!(cluster.append_version(cluster.laptops[0], 1), 1);
    assert_eq!(cluster.acquire_lease(cluster.laptops[1], 100), epoch);
}

#[test]
fn renewals_keep_a_lease_through_a_change_of_quorum_and_it_expires_without_them() {
    let cluster = Cluster::launch(5, 2);
    let [holder, other] = [cluster.laptops[0], cluster.laptops[1]];
    let epoch = cluster.acquire_lease(holder, 100);
    for unreachable in [&cluster.servers[..2], &cluster.servers[3..]] {
        cluster.partition_network(&[holder], unreachable);
        for _ in 0..4 {
            cluster.run_for(LEASE_TTL / 2);
            renew_lease(&cluster, holder, epoch).unwrap();
            assert_lease_held(&cluster, other, holder);
        }
        cluster.heal_network();
    }
    assert!(cluster.read_latest(other).lease.is_some());
    cluster.run_for(LEASE_TTL);
    assert_eq!(cluster.read_latest(other).lease, None);
    assert_eq!(renew_lease(&cluster, holder, epoch), Err(ConsensusError::StaleLease(epoch)));
    let error = cluster.run_append(holder, create_leased_request(1, epoch)).unwrap_err();
    assert_eq!(error, ConsensusError::StaleLease(epoch).into());
}

#[test]
fn lease_survives_a_restart_of_all_acceptors() {
    let mut cluster = Cluster::launch(5, 2);
    cluster.acquire_lease(cluster.laptops[0], 100);
    cluster.run_for(LEASE_TTL / 2);
    cluster.start_all_peers();
    assert_lease_held(&cluster, cluster.laptops[1], cluster.laptops[0]);
    cluster.run_for(LEASE_TTL);
    assert_eq!(cluster.append_version(cluster.laptops[1], 1), 1);
}

/// Returns a cluster whose servers have stored a lease of the first laptop as format 2 does, and that lease's epoch.
fn launch_with_format_2_lease() -> (Cluster, u64) {
    let cluster = Cluster::launch(5, 3);
    let epoch = cluster.acquire_lease(cluster.laptops[0], 100);
    cluster.run_for(LEASE_TTL / 4);
    // The votes for another log make the head durable. A head that is learned again would be indexed.
    cluster.change_roster(&RosterChange::SetRole(MemberId(cluster.laptops[2].0), Role::Admin, None));
    cluster.run_for(LEASE_TTL / 4);
    for &server in &cluster.servers {
        // Format 2 has no index of the leased logs.
        let database = cluster.start_peer(server).database;
        for table in [Table(37), Table(39)] {
            database
                .scan(table, Unbounded, Unbounded, usize::MAX)
                .into_iter()
                .for_each(|(key, _)| database.delete_value(table, key));
        }
        cluster.block_on(database.sync()).unwrap();
    }
    (cluster, epoch)
}

#[test]
fn expiry_of_a_lease_from_format_2_is_recorded() {
    let (mut cluster, epoch) = launch_with_format_2_lease();
    cluster.start_all_peers();
    cluster.run_for(LEASE_TTL * 2);
    cluster.start_all_peers();
    assert_eq!(renew_lease(&cluster, cluster.laptops[0], epoch), Err(ConsensusError::StaleLease(epoch)));
    assert_eq!(cluster.append_version(cluster.laptops[1], 1), 1);
}

#[test]
fn renewal_after_a_restart_excludes_a_takeover_that_has_one_vote() {
    let mut cluster = Cluster::launch(5, 2);
    let (servers, [holder, other]) = (cluster.servers.clone(), [cluster.laptops[0], cluster.laptops[1]]);
    let (epoch, voter) = (cluster.acquire_lease(holder, 100), servers[4]);
    // No acceptor can record the expiry.
    let proposers = servers.clone();
    let is_server_prepare =
        move |message: &Message| message.is_request::<Envelope<Prepare>>() && proposers.contains(&message.source);
    cluster.filter_messages(Verdict::Drop, is_server_prepare.clone());
    cluster.run_for(LEASE_TTL * 2);
    let is_dropped = is_server_prepare.clone();
    cluster.filter_messages(Verdict::Drop, move |message| {
        is_dropped(message) || is_accept(message) && message.destination != voter
    });
    let _takeover = cluster.spawn_append(other, create_request(1));
    cluster.run_for(ROUND_TRIP * 2);
    cluster.crash_peer(other);
    cluster.isolate_peer(voter);
    cluster.filter_messages(Verdict::Drop, is_server_prepare);
    // Each restarted acceptor assumes that the expired lease was just renewed.
    for server in servers[..3].chunks(1) {
        cluster.start_peers(server);
        cluster.wait_for_catch_up();
    }
    renew_lease(&cluster, holder, epoch).unwrap();

    cluster.clear_message_filter();
    cluster.heal_network();
    servers[..2].iter().for_each(|&server| cluster.crash_peer(server));
    cluster.run_append(holder, create_leased_request(2, epoch)).unwrap();
    assert_eq!(cluster.read_history(holder), [2]);
}

#[test]
fn paused_writer_is_fenced_after_a_takeover() {
    let cluster = Cluster::launch(5, 2);
    let [paused, successor] = [cluster.laptops[0], cluster.laptops[1]];
    let old_epoch = cluster.acquire_lease(paused, 100);
    cluster.run_append(paused, create_leased_request(1, old_epoch)).unwrap();

    // The writer pauses for 20 s while its next Accept is in the network.
    cluster.filter_messages(Verdict::Hold, is_accept);
    let late_write =
        cluster.spawn_append(paused, CommitRequest { timeout: TIMEOUT * 6, ..create_leased_request(2, old_epoch) });
    cluster.run_for(ROUND_TRIP * 2);
    cluster.pause_peer(paused);
    cluster.clear_message_filter();
    cluster.run_for(Duration::from_secs(20));

    // The successor takes over without writing, so the old write's base version is still current.
    let new_epoch = cluster.acquire_lease(successor, 101);
    assert_eq!(new_epoch, old_epoch + 1);
    cluster.release_held_messages();
    cluster.resume_peer(paused);

    let stale_lease = ConsensusError::StaleLease(old_epoch);
    assert_eq!(cluster.wait_for_result(late_write).unwrap_err(), stale_lease.clone().into());
    assert_eq!(
        cluster.run_append(paused, create_leased_request(3, old_epoch)).unwrap_err(),
        stale_lease.clone().into()
    );
    assert_eq!(renew_lease(&cluster, paused, old_epoch), Err(stale_lease));
    cluster.run_append(successor, create_leased_request(4, new_epoch)).unwrap();
    assert_eq!(cluster.read_history(paused), [1, 4]);
}

#[test]
fn write_ends_the_lease_of_its_holder_only_and_its_retry_succeeds() {
    let cluster = Cluster::launch(5, 2);
    let [holder, other] = [cluster.laptops[0], cluster.laptops[1]];
    let write_and_release = |peer, request| {
        let build_draft = |entry| Ok(Draft::WriteAndRelease { entry: Box::new(entry), receipts: Vec::new() });
        cluster.wait_for_result(cluster.spawn_commit(peer, request, build_draft))
    };
    let epoch = cluster.acquire_lease(holder, 100);
    let stale_lease = ConsensusError::StaleLease(epoch);
    assert_eq!(write_and_release(other, create_leased_request(9, epoch)).unwrap_err(), stale_lease.clone().into());
    assert_lease_held(&cluster, other, holder);

    for _ in 0..2 {
        let record = write_and_release(holder, create_leased_request(1, epoch)).unwrap().record;
        assert_eq!((record.slot, record.lease_epoch, record.lease), (2, epoch, None));
    }
    assert_eq!(write_and_release(holder, create_leased_request(8, epoch)).unwrap_err(), stale_lease.clone().into());
    assert_eq!(renew_lease(&cluster, holder, epoch), Err(stale_lease));
    assert_eq!(cluster.run_append(other, create_request(2)).unwrap().record.lease_epoch, epoch + 1);
    assert_eq!(cluster.read_history(other), [1, 2]);
}
