//! Commits: latency, contention, outcomes and retries.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::entry::{Entry, compute_delegation_digest};
use meshdrive_core::environment::Request;
use meshdrive_core::ids::PeerId;
use meshdrive_core::signing::Signer;
use meshdrive_simenv::{FakeSigner, NetworkFaults, Verdict};

use super::cluster::{Cluster, ROUND_TRIP, is_accept};
use super::writes::{FILE, StaleVersion, create_entry, create_request, create_write};
use crate::paxos::messages::{Accept, Envelope, Prepare, ReadRecords};
use crate::paxos::{CommitError, CommitRequest, Consensus, ConsensusError, Draft, QueueWait, Step};

#[test]
fn commit_takes_two_round_trips_and_a_read_one_even_with_two_acceptors_paused() {
    let cluster = Cluster::launch(5, 3);
    for (index, &laptop) in cluster.laptops.iter().enumerate() {
        let (version, duration) = cluster.measure_duration(|| cluster.append_version(laptop, index as u128));
        assert_eq!((version, duration.div_duration_f64(ROUND_TRIP).round()), (index as u64 + 1, 2.0));
        let (_, duration) = cluster.measure_duration(|| cluster.read_latest(cluster.laptops[0]));
        assert_eq!(duration, ROUND_TRIP);
        cluster.pause_peer(cluster.servers[index]);
    }
}

#[test]
fn acceptor_that_writes_gets_three_other_replicas_with_two_acceptors_down() {
    let cluster = Cluster::launch(6, 0);
    let acceptors = cluster.list_acceptors();
    acceptors[..2].iter().for_each(|&acceptor| cluster.crash_peer(acceptor));
    let committed = cluster.run_append(acceptors[2], create_request(1)).unwrap();
    let expected: Vec<PeerId> = cluster.servers.iter().copied().filter(|id| !acceptors[..3].contains(id)).collect();
    assert_eq!(committed.replicas, expected);
}

#[test]
fn drive_with_three_servers_refuses_a_save_and_says_how_many_are_missing() {
    let cluster = Cluster::launch(3, 0);
    let error = cluster.run_append(cluster.servers[0], create_request(1)).unwrap_err();
    assert!(
        matches!(error, CommitError::Consensus(ConsensusError::Unavailable(cause)) if cause.contains("add 1 more"))
    );
    assert!(cluster.read_latest(cluster.servers[1]).head.is_none());
}

#[test]
fn exactly_one_of_ten_writers_racing_from_one_base_wins() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 5, 10, 1);
        cluster.start_all_peers();
        cluster.set_network_faults(NetworkFaults {
            jitter: ROUND_TRIP,
            loss_probability: 0.05,
            duplication_probability: 0.05,
            ..NetworkFaults::default()
        });
        let spawn = |&laptop: &PeerId| cluster.spawn_overwrite(laptop, create_request(laptop.0.into()), 0);
        let mut winners = Vec::new();
        for commit in cluster.laptops.iter().map(spawn).collect::<Vec<_>>() {
            match cluster.wait_for_result(commit) {
                Ok(committed) => winners.push(u128::from(committed.record.writer.0)),
                Err(error) => assert_eq!(error, CommitError::Refused(StaleVersion(1)), "seed {seed}"),
            }
        }
        assert_eq!(winners.len(), 1, "seed {seed}");
        assert_eq!(cluster.read_history(cluster.servers[0]), winners, "seed {seed}");
    }
}

#[test]
fn twenty_writers_with_skewed_clocks_take_turns_on_one_file() {
    const APPEND_COUNT: u128 = 10;
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, 5, 20, 1);
        cluster.start_all_peers();
        cluster.set_network_faults(NetworkFaults { jitter: ROUND_TRIP / 10, ..NetworkFaults::default() });
        cluster.servers[..seed as usize % 3].iter().for_each(|&server| cluster.crash_peer(server));
        let spawn_writer = |&laptop: &PeerId| {
            cluster.set_wall_clock_offset(laptop, cluster.generate_range(-60_000_000_000..60_000_000_000));
            let consensus = cluster.get_peer(laptop);
            cluster.spawn_on(laptop, async move {
                let mut versions = vec![0];
                for index in 0..APPEND_COUNT {
                    let request = create_request(u128::from(laptop.0) * APPEND_COUNT + index);
                    let request_id = request.request_id;
                    let build = |context: &_| Ok::<_, ()>(create_write(create_entry(context, laptop, request_id)));
                    versions.push(consensus.proposer.commit_with(request, build).await.unwrap().record.get_version());
                }
                versions
            })
        };
        let start_time = cluster.get_time();
        for writer in cluster.laptops.iter().map(spawn_writer).collect::<Vec<_>>() {
            let versions = cluster.block_on(writer).unwrap();
            assert!(versions.windows(2).all(|pair| pair[1] - pair[0] <= 60), "seed {seed}: starved at {versions:?}");
        }
        eprintln!("seed {seed}: 200 appends took {:?} of virtual time", cluster.get_time() - start_time);
        let mut history = cluster.read_history(cluster.laptops[0]);
        history.sort_unstable();
        assert!(history.into_iter().eq(5 * APPEND_COUNT..25 * APPEND_COUNT), "seed {seed}");
    }
}

#[test]
fn waiting_writer_finishes_one_round_trip_after_its_predecessor() {
    let cluster = Cluster::launch(5, 4);
    let start_time = cluster.get_time();
    // The last writer retries the request of the one before it.
    let commits = [0, 1, 2, 3].map(|index| {
        cluster.run_for(ROUND_TRIP / 60);
        cluster.spawn_append(cluster.laptops[index], create_request(index.min(2) as u128))
    });
    let results = commits.map(|commit| {
        let version = cluster.wait_for_result(commit).unwrap().record.get_version();
        (version, (cluster.get_time() - start_time).div_duration_f64(ROUND_TRIP).round())
    });
    assert_eq!(results, [(1, 2.0), (2, 3.0), (3, 4.0), (3, 4.0)]);
}

/// Runs a commit that builds for `build_duration`, and then refuses.
async fn refuse_commit(
    consensus: Arc<Consensus>,
    request: CommitRequest,
    base_version: Option<u64>,
    build_duration: Duration,
) -> Result<(), CommitError<()>> {
    let mut commit =
        consensus.proposer.begin_commit(request, QueueWait::WhileProgressing).await?.with_base_version(base_version);
    loop {
        assert!(matches!(commit.prepare().await?, Step::Build(_)));
        consensus.reader.environment.sleep(build_duration).await;
        commit.propose(Err(())).await?;
    }
}

#[test]
fn waiting_writer_with_a_stale_base_delays_nobody() {
    let cluster = Cluster::launch(5, 3);
    let _first = cluster.spawn_append(cluster.laptops[0], create_request(1));
    cluster.run_for(ROUND_TRIP / 60);
    let consensus = cluster.get_peer(cluster.laptops[1]);
    let _stale =
        cluster.spawn_on(cluster.laptops[1], refuse_commit(consensus, create_request(2), Some(0), Duration::ZERO));
    cluster.run_for(ROUND_TRIP / 60);
    let (version, duration) = cluster.measure_duration(|| cluster.append_version(cluster.laptops[2], 3));
    assert_eq!((version, duration.div_duration_f64(ROUND_TRIP).round()), (2, 3.0));
}

#[test]
fn distant_writer_with_a_stale_base_takes_no_exclusive_period_after_it_was_preempted() {
    let cluster = Cluster::launch(5, 2);
    let [near, distant] = [cluster.laptops[0], cluster.laptops[1]];
    let latency = Duration::from_millis(350);
    cluster.servers.iter().for_each(|&server| cluster.set_latency(distant, server, latency));
    let (consensus, start_time) = (cluster.get_peer(distant), cluster.get_time());
    let stale = cluster.spawn_on(distant, refuse_commit(consensus, create_request(0), Some(0), Duration::ZERO));
    cluster.run_for(ROUND_TRIP);
    cluster.append_version(near, 1);
    // The second Prepare of the distant writer has just arrived.
    cluster.run_for(start_time + latency * 3 + ROUND_TRIP - cluster.get_time());
    let (version, duration) = cluster.measure_duration(|| cluster.append_version(near, 2));
    assert_eq!((version, duration.div_duration_f64(ROUND_TRIP).round()), (2, 2.0));
    assert_eq!(cluster.block_on(stale).unwrap().unwrap_err(), CommitError::Refused(()));
}

#[test]
fn writer_beside_an_acceptor_does_not_overtake_an_older_ballot_there() {
    let cluster = Cluster::launch(5, 2);
    cluster.servers[..2].iter().for_each(|&server| cluster.pause_peer(server));
    cluster.set_latency(cluster.laptops[1], cluster.servers[2], Duration::ZERO);
    let older = cluster.spawn_append(cluster.laptops[0], create_request(1));
    cluster.run_for(ROUND_TRIP / 60);
    let (version, duration) = cluster.measure_duration(|| cluster.append_version(cluster.laptops[1], 2));
    assert_eq!((version, duration.div_duration_f64(ROUND_TRIP).round()), (2, 3.0));
    assert_eq!(cluster.wait_for_result(older).unwrap().record.get_version(), 1);
}

#[test]
fn queued_commits_of_one_peer_time_out_only_without_progress() {
    let cluster = Cluster::launch(5, 1);
    let timeout = ROUND_TRIP * 5;
    let run_queue = |numbers: std::ops::Range<u128>| {
        let spawn =
            |number| cluster.spawn_append(cluster.laptops[0], CommitRequest { timeout, ..create_request(number) });
        let commits: Vec<_> = numbers.map(spawn).collect();
        commits.into_iter().filter_map(|commit| cluster.wait_for_result(commit).ok()).count()
    };
    assert_eq!(run_queue(0..30), 30);
    cluster.servers[..3].iter().for_each(|&server| cluster.pause_peer(server));
    let (saved_count, duration) = cluster.measure_duration(|| run_queue(30..60));
    assert_eq!((saved_count, duration.div_duration_f64(timeout).round()), (0, 1.0));
}

#[test]
fn commits_leave_a_long_queue_of_their_peer_and_are_never_applied() {
    let cluster = Cluster::launch(5, 1);
    let commits: Vec<_> =
        (0..1000).map(|number| cluster.spawn_append(cluster.laptops[0], create_request(number))).collect();
    let (results, duration): (Vec<_>, _) =
        cluster.measure_duration(|| commits.into_iter().map(|commit| cluster.wait_for_result(commit)).collect());
    assert!(duration < Duration::from_secs(20), "{duration:?}");
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    assert!(errors.all(|error| matches!(error, CommitError::Consensus(ConsensusError::Unavailable(_)))));
    assert_eq!(cluster.read_history(cluster.laptops[0]).len(), results.iter().flatten().count());
}

#[test]
fn queued_commit_outlasts_a_slow_builder_of_its_peer() {
    let cluster = Cluster::launch(5, 1);
    let (writer, consensus) = (cluster.laptops[0], cluster.get_peer(cluster.laptops[0]));
    let _slow = cluster.spawn_on(writer, refuse_commit(consensus, create_request(1), None, ROUND_TRIP * 100));
    cluster.run_for(ROUND_TRIP / 2);
    let queued = cluster.spawn_append(writer, CommitRequest { timeout: ROUND_TRIP * 10, ..create_request(2) });
    assert!(cluster.wait_for_result(queued).is_ok());
}

#[test]
fn distant_writer_gets_through_while_a_near_one_never_stops() {
    let cluster = Cluster::launch(5, 2);
    let [near, distant] = [cluster.laptops[0], cluster.laptops[1]];
    cluster.servers.iter().for_each(|&server| cluster.set_latency(distant, server, Duration::from_millis(350)));
    let spawn = |number| cluster.spawn_append(near, CommitRequest { timeout: Duration::MAX, ..create_request(number) });
    let _near_commits: Vec<_> = (1..=200).map(spawn).collect();
    assert!(cluster.append_version(distant, 0) < 100);
    let refusal =
        cluster.block_on(refuse_commit(cluster.get_peer(distant), create_request(201), Some(0), Duration::ZERO));
    assert_eq!(refusal.unwrap_err(), CommitError::Refused(()));
    assert!(cluster.get_peer(near).reader.logs.get_head_slot(create_request(0).log) < 200);
}

#[test]
fn prepares_that_arrive_after_their_ballots_were_abandoned_get_no_exclusive_period() {
    let cluster = Cluster::launch(5, 2);
    cluster.filter_messages(Verdict::Hold, |message| message.is_request::<Envelope<Prepare>>());
    for number in 1..=50 {
        cluster
            .run_append(cluster.laptops[0], CommitRequest { timeout: ROUND_TRIP, ..create_request(number) })
            .unwrap_err();
    }
    cluster.run_for(ROUND_TRIP);
    cluster.clear_message_filter();
    cluster.release_held_messages();
    let (version, duration) = cluster.measure_duration(|| cluster.append_version(cluster.laptops[1], 0));
    assert_eq!((version, duration.div_duration_f64(ROUND_TRIP).round()), (1, 2.0));
}

#[test]
fn fifty_writers_that_die_in_the_queue_do_not_time_out_the_next() {
    let cluster = Cluster::launch(5, 51);
    let (survivor, others) = cluster.laptops.split_first().unwrap();
    let _commits: Vec<_> = others.iter().map(|&laptop| cluster.spawn_append(laptop, create_request(1))).collect();
    cluster.run_for(ROUND_TRIP * 3 / 4);
    others.iter().for_each(|&laptop| cluster.crash_peer(laptop));
    assert_eq!(cluster.append_version(*survivor, 2), 1);
}

#[test]
fn lost_votes_give_an_unknown_outcome_and_a_retry_elsewhere_finds_the_first_result() {
    let cluster = Cluster::launch(5, 2);
    let [first, second] = [cluster.laptops[0], cluster.laptops[1]];
    cluster.filter_messages(Verdict::Drop, move |message| {
        message.destination == first && message.method == Envelope::<Accept>::METHOD
    });
    let request = CommitRequest { timeout: Duration::from_millis(500), ..create_request(1) };
    assert_eq!(cluster.run_append(first, request).unwrap_err(), ConsensusError::OutcomeUnknown.into());

    assert_eq!([2, 3].map(|number| cluster.append_version(second, number)), [2, 3]);
    let retried = cluster.wait_for_result(cluster.spawn_overwrite(second, create_request(1), 0)).unwrap();
    assert_eq!((retried.record.get_version(), retried.record.writer, retried.replicas.len()), (1, first, 3));
    assert_eq!(cluster.read_history(second), [1, 2, 3]);
}

#[test]
fn refusal_after_an_accept_has_left_first_fills_the_slot() {
    let cluster = Cluster::launch(5, 2);
    let [writer, rival] = [cluster.laptops[0], cluster.laptops[1]];
    cluster.filter_messages(Verdict::Hold, is_accept);
    let consensus = cluster.get_peer(writer);
    let request = create_request(1);
    let build = move |context: &crate::paxos::BuildContext| match context.attempt {
        0 => Ok(create_write(create_entry(context, writer, request.request_id))),
        _ => Err(StaleVersion(0)),
    };
    let commit = cluster.spawn_on(writer, async move { consensus.proposer.commit_with(request, build).await });
    cluster.run_for(ROUND_TRIP * 2);
    // The rival's Prepare preempts the writer, and its own refusal leaves the slot empty.
    cluster.wait_for_result(cluster.spawn_overwrite(rival, create_request(2), 7)).unwrap_err();
    cluster.clear_message_filter();
    cluster.release_held_messages();

    assert_eq!(cluster.wait_for_result(commit).unwrap_err(), CommitError::Refused(StaleVersion(0)));
    let head = cluster.read_latest(rival).head.unwrap();
    assert_eq!((head.slot, head.get_version()), (1, 0));
}

#[test]
fn acceptors_complete_the_slot_of_a_writer_that_died() {
    let cluster = Cluster::launch(5, 1);
    let _commit = cluster.spawn_append(cluster.laptops[0], create_request(1));
    cluster.run_for(ROUND_TRIP * 7 / 4);
    cluster.crash_peer(cluster.laptops[0]);
    let has_head = |&server: &PeerId| cluster.get_peer(server).reader.logs.get_head_slot(create_request(1).log) == 1;
    assert!(cluster.run_until(Duration::from_secs(2), || cluster.servers.iter().all(has_head)));
    assert_eq!(cluster.read_history(cluster.servers[0]), [1]);
}

#[test]
fn request_is_found_when_most_of_the_quorum_has_only_a_later_head() {
    let cluster = Cluster::launch(5, 2);
    let servers = &cluster.servers;
    cluster.filter_messages(Verdict::Drop, |message| message.is_request::<ReadRecords>());
    cluster.partition_network(&servers[..2], &cluster.laptops[..1]);
    let head = (1..=4).map(|number| cluster.run_append(cluster.laptops[0], create_request(number)).unwrap().head);
    let head = head.max_by_key(|head| head.slot).unwrap();
    // Gossip delivers only the newest head to the two acceptors that missed the commits.
    servers[..2]
        .iter()
        .for_each(|&server| assert!(cluster.get_peer(server).reader.logs.heads.add_verified_record(head.clone())));
    servers[3..].iter().for_each(|&server| cluster.crash_peer(server));

    assert_eq!(cluster.append_version(cluster.laptops[1], 2), 2);
    assert_eq!(cluster.read_history(servers[0]), [1, 2, 3, 4]);

    cluster.clear_message_filter();
    let has_no_gaps = || cluster.get_peer(servers[0]).reader.history.find_shard_with_gaps(0).is_none();
    assert!(cluster.run_until(Duration::from_secs(300), has_no_gaps));
}

#[test]
fn batched_request_is_decided_once() {
    let cluster = Cluster::launch(5, 2);
    let [owner, batcher] = [cluster.laptops[0], cluster.laptops[1]];
    cluster.append_version(owner, 1);
    let [first_id, second_id, third_id] = [1, 2, 3].map(|number| create_request(number).request_id);
    let request = CommitRequest { batched_request_ids: vec![first_id, second_id], ..create_request(3) };
    let consensus = cluster.get_peer(batcher);
    let commit = consensus.proposer.commit_with(request, |context| {
        assert!(context.decided_batched.iter().map(|entry| entry.request_id).eq([first_id]));
        let second = create_entry(context, owner, second_id);
        let third = Entry { version: 3, lease_epoch: 3, ..create_entry(context, batcher, third_id) };
        let delegation =
            FakeSigner::new(owner).sign(&compute_delegation_digest(context.roster.drive_id, FILE, second_id, 1));
        Ok::<_, ()>(Draft::Write { entries: vec![second, third], receipts: vec![delegation] })
    });
    assert_eq!(cluster.block_on(commit).unwrap().record.lease_epoch, 3);
    assert_eq!(cluster.append_version(owner, 4), 4);
    assert_eq!(cluster.run_append(owner, create_request(2)).unwrap().record.slot, 2);
    assert_eq!(cluster.read_history(owner), [1, 2, 3, 4]);
}

#[test]
fn full_disks_refuse_a_commit_until_there_is_space() {
    let cluster = Cluster::launch(5, 1);
    cluster.servers[..3].iter().for_each(|&server| cluster.set_disk_full(server, true));
    assert_eq!(cluster.run_append(cluster.laptops[0], create_request(1)).unwrap_err(), ConsensusError::NoSpace.into());
    cluster.set_disk_full(cluster.servers[0], false);
    assert_eq!(cluster.append_version(cluster.laptops[0], 2), 1);
}
