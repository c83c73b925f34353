//! Fast commits.

use std::time::Duration;

use futures::FutureExt;
use meshdrive_core::ids::PeerId;
use meshdrive_core::record::LogId;
use meshdrive_simenv::{Message, Verdict};

use super::cluster::{Cluster, ROUND_TRIP, TIMEOUT, is_accept};
use super::writes::{FILE, LEASE_TTL, StaleVersion, create_leased_request, create_request};
use crate::paxos::messages::{Envelope, FastAccept};
use crate::paxos::{CommitError, ConsensusError, Draft, QueueWait, Step};

/// Returns a drive whose acceptors may cast fast votes, and whose laptops have roster leases that never expire.
fn launch_fast_cluster(server_count: u32, laptop_count: u32) -> Cluster {
    let cluster = Cluster::launch(server_count, laptop_count);
    cluster.begin_handover(&cluster.servers);
    cluster.wait_for_handover();
    for &laptop in &cluster.laptops {
        let peer = cluster.get_peer(laptop);
        cluster.block_on(peer.reader.read_latest(LogId::Roster, TIMEOUT)).unwrap();
        peer.roster_lease.extend_lease(1, peer.roster_lease.read_clocks(), Duration::from_secs(86_400));
    }
    cluster
}

fn count_round_trips(cluster: &Cluster, action: impl FnOnce()) -> f64 {
    (cluster.measure_duration(action).1.div_duration_f64(ROUND_TRIP) * 4.0).round() / 4.0
}

/// Lets `writer` send one fast proposal to `acceptors` only, and crashes it.
fn leave_fast_votes(cluster: &Cluster, writer: PeerId, acceptors: Vec<PeerId>) {
    let is_dropped = move |message: &Message| {
        message.is_request::<Envelope<FastAccept>>() && !acceptors.contains(&message.destination)
    };
    cluster.filter_messages(Verdict::Drop, is_dropped);
    let _commit = cluster.spawn_append(writer, create_request(1));
    cluster.run_for(ROUND_TRIP * 3 / 4);
    cluster.crash_peer(writer);
    cluster.clear_message_filter();
}

#[test]
fn save_takes_one_round_trip_with_four_acceptors_and_two_with_three() {
    let cluster = launch_fast_cluster(5, 1);
    for (number, expected_round_trips) in [(1, 1.0), (2, 1.0), (3, 2.25)] {
        let append = || assert_eq!(cluster.append_version(cluster.laptops[0], number), number as u64);
        assert_eq!(count_round_trips(&cluster, append), expected_round_trips);
        cluster.crash_peer(PeerId(number as u32));
    }
}

#[test]
fn save_does_not_wait_for_the_votes_of_suspects_and_uses_those_that_arrive() {
    let cluster = launch_fast_cluster(5, 1);
    let append = |number| count_round_trips(&cluster, || _ = cluster.append_version(cluster.laptops[0], number));
    cluster.set_latency(cluster.laptops[0], PeerId(1), ROUND_TRIP / 4);
    *cluster.suspects.lock() = vec![PeerId(1), PeerId(2)];
    assert_eq!(append(1), 1.0);
    [1, 2].into_iter().for_each(|server| cluster.crash_peer(PeerId(server)));
    assert_eq!(append(2), 2.0);
}

#[test]
fn save_is_refused_without_a_proposal_if_most_acceptors_are_suspects() {
    let (cluster, suspects) = (launch_fast_cluster(5, 1), [0, 1, 2].map(PeerId));
    *cluster.suspects.lock() = suspects.to_vec();
    suspects.into_iter().for_each(|server| cluster.crash_peer(server));
    let result = cluster.run_append(cluster.laptops[0], create_request(1));
    assert!(matches!(result, Err(CommitError::Consensus(ConsensusError::Unavailable(_)))), "{:?}", result.err());
}

#[test]
fn late_fourth_vote_ends_the_commit_without_the_classic_accept() {
    let cluster = launch_fast_cluster(5, 1);
    cluster.set_message_filter(|message| match message.destination {
        _ if is_accept(message) => Verdict::Drop,
        PeerId(3 | 4) if message.is_request::<Envelope<FastAccept>>() => Verdict::Delay(ROUND_TRIP / 2),
        _ => Verdict::Deliver,
    });
    let append = || {
        let committed = cluster.run_append(cluster.laptops[0], create_request(1)).unwrap();
        assert_eq!((committed.head.ballot.is_fast(), committed.replicas.len()), (true, 4));
    };
    assert_eq!(count_round_trips(&cluster, append), 1.5);
    assert_eq!(cluster.read_history(cluster.laptops[0]), [1]);
}

#[test]
fn lease_is_acquired_renewed_used_and_released_in_one_round_trip_each() {
    let cluster = launch_fast_cluster(5, 2);
    let holder = cluster.laptops[0];
    let round_trips = count_round_trips(&cluster, || {
        let epoch = cluster.acquire_lease(holder, 1);
        cluster.block_on(cluster.get_peer(holder).proposer.renew_lease(FILE, epoch, TIMEOUT)).unwrap();
        cluster.run_append(holder, create_leased_request(2, epoch)).unwrap();
        cluster.commit_draft(holder, create_leased_request(3, epoch), Draft::Release).unwrap();
    });
    assert_eq!(round_trips.round(), 4.0);
}

#[test]
fn expired_lease_gets_no_fast_vote() {
    let cluster = launch_fast_cluster(5, 1);
    let epoch = cluster.acquire_lease(cluster.laptops[0], 1);
    cluster.run_for(LEASE_TTL * 2);
    let refusal = cluster.run_append(cluster.laptops[0], create_leased_request(2, epoch)).unwrap_err();
    assert_eq!(refusal, ConsensusError::StaleLease(epoch).into());
}

#[test]
fn writer_with_an_old_head_is_neither_refused_nor_applied_twice() {
    let cluster = launch_fast_cluster(5, 4);
    assert_eq!([1, 2].map(|number| cluster.append_version(cluster.laptops[0], number)), [1, 2]);
    let overwrite = |laptop, number, base| {
        cluster.wait_for_result(cluster.spawn_overwrite(cluster.laptops[laptop], create_request(number), base))
    };
    assert_eq!(overwrite(1, 3, 2).unwrap().record.get_version(), 3);
    assert_eq!(overwrite(0, 4, 2).unwrap_err(), CommitError::Refused(StaleVersion(3)));
    cluster.read_latest(cluster.laptops[2]);
    assert_eq!([2, 3].map(|laptop| cluster.append_version(cluster.laptops[laptop], 1)), [1, 1]);
    assert_eq!(cluster.read_history(cluster.laptops[0]), [1, 2, 3]);
}

#[test]
fn simultaneous_appends_are_all_saved() {
    let cluster = launch_fast_cluster(5, 4);
    for (index, &laptop) in cluster.laptops.iter().enumerate() {
        cluster.set_latency(laptop, PeerId(index as u32), Duration::from_millis(1));
    }
    let commits: Vec<_> = (1..)
        .zip(&cluster.laptops)
        .map(|(number, &laptop)| cluster.spawn_append(laptop, create_request(number)))
        .collect();
    let mut versions: Vec<_> =
        commits.into_iter().map(|commit| cluster.wait_for_result(commit).unwrap().record.get_version()).collect();
    versions.sort_unstable();
    assert_eq!(versions, [1, 2, 3, 4]);
}

#[test]
fn fast_decision_that_nobody_saw_survives_two_lost_disks() {
    let mut cluster = launch_fast_cluster(5, 2);
    leave_fast_votes(&cluster, cluster.laptops[0], cluster.servers[..4].to_vec());
    let wiped = [PeerId(0), PeerId(1)];
    wiped.iter().for_each(|&server| cluster.wipe_disk(server));
    cluster.start_peers(&wiped);
    cluster.wait_for_catch_up();
    [2, 3].into_iter().for_each(|server| cluster.crash_peer(PeerId(server)));
    assert_eq!(cluster.append_version(cluster.laptops[1], 2), 2);
    assert_eq!(cluster.read_history(cluster.laptops[1]), [1, 2]);
}

#[test]
fn single_fast_vote_does_not_take_the_slot() {
    let cluster = launch_fast_cluster(5, 2);
    leave_fast_votes(&cluster, cluster.laptops[0], vec![PeerId(0)]);
    [3, 4].into_iter().for_each(|server| cluster.crash_peer(PeerId(server)));
    assert_eq!(cluster.append_version(cluster.laptops[1], 2), 1);
}

#[test]
fn restarted_acceptors_cast_no_fast_votes() {
    let mut cluster = launch_fast_cluster(5, 1);
    cluster.start_peers(&[PeerId(1), PeerId(2)]);
    cluster.wait_for_catch_up();
    assert!(!cluster.run_append(cluster.laptops[0], create_request(1)).unwrap().head.ballot.is_fast());
}

#[test]
fn fast_proposal_under_a_superseded_key_is_stored_by_no_fenced_acceptor() {
    let cluster = launch_fast_cluster(5, 2);
    let writer = cluster.laptops[0];
    // A writer that has the rotation would propose under the new key.
    cluster.filter_messages(Verdict::Drop, move |message| message.destination == writer);
    cluster.remove_member(cluster.laptops[1]);
    cluster.wait_for_cutover();
    cluster.clear_message_filter();
    let committed = cluster.run_append(writer, create_request(1)).unwrap();
    assert_eq!((committed.record.key_version, cluster.get_peer(writer).reader.metrics.fast_proposals.get()), (2, 1));
    assert!(cluster.servers.iter().all(|&server| cluster.get_peer(server).reader.metrics.fast_votes.get() == 0));
}

#[test]
fn commits_behind_failed_deliveries_time_out_together() {
    let cluster = launch_fast_cluster(5, 1);
    let writer = cluster.laptops[0];
    cluster.filter_messages(Verdict::Drop, |message| message.is_request::<Envelope<FastAccept>>());
    let spawn_commit = |number| {
        let consensus = cluster.get_peer(writer);
        cluster.spawn_on(writer, async move {
            let mut commit =
                consensus.proposer.begin_commit(create_request(number), QueueWait::WhileProgressing).await?;
            while let Step::Build(context) = commit.prepare().await? {
                // Like a save, it can build a classic record only from content that has arrived.
                let draft = context.fast_voters.map(|_| Draft::Acquire { ttl_ms: 1000, min_epoch: 0 }).ok_or(());
                let delivery = consensus.reader.environment.sleep(TIMEOUT).map(|()| false);
                commit.propose_during(draft, delivery).await?;
            }
            Ok::<_, CommitError<()>>(())
        })
    };
    let commits: Vec<_> = (0..20).map(spawn_commit).collect();
    let (results, duration): (Vec<_>, _) =
        cluster.measure_duration(|| commits.into_iter().map(|commit| cluster.block_on(commit).unwrap()).collect());
    assert!(results.iter().all(Result::is_err), "{results:?}");
    assert!(duration < TIMEOUT * 5, "{duration:?}");
}
