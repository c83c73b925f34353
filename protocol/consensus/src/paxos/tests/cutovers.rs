//! Key rotation while saves are under way.

use meshdrive_core::ids::PeerId;
use meshdrive_core::record::LogId;
use meshdrive_simenv::Verdict;

use super::cluster::{ADMIN, Cluster, ROUND_TRIP, TIMEOUT, is_accept};
use super::writes::{FILE, create_file_key, create_request};
use crate::paxos::messages::{Accept, Decided, Envelope};
use crate::paxos::{CommitError, CommitRequest, ConsensusError};

#[test]
fn save_interrupted_by_a_rotation_is_sealed_again_under_the_new_key() {
    let cluster = Cluster::launch(5, 2);
    let [writer, removed] = [cluster.laptops[0], cluster.laptops[1]];
    cluster.filter_messages(Verdict::Hold, move |message| message.source == writer && is_accept(message));
    let write = cluster.spawn_append(writer, create_request(1));
    cluster.run_for(ROUND_TRIP * 2);

    cluster.remove_member(removed);
    cluster.wait_for_cutover();
    cluster.clear_message_filter();
    cluster.release_held_messages();

    let record = cluster.wait_for_result(write).unwrap().record;
    assert_eq!((record.get_version(), record.key_version), (1, 2));
    let error = cluster.run_append(removed, create_request(2)).unwrap_err();
    // As on the real network, the acceptors answer no request of a removed peer.
    assert!(matches!(error, CommitError::Consensus(ConsensusError::Unavailable(_))), "{error:?}");
    assert_eq!(cluster.read_history(writer), [1]);
}

#[test]
fn saved_record_that_only_votes_show_is_completed_before_two_removals_return() {
    let cluster = Cluster::launch(5, 3);
    let writer = cluster.laptops[0];
    cluster.filter_messages(Verdict::Drop, move |message| message.source == writer && message.is_request::<Decided>());
    cluster.append_version(writer, 1);
    cluster.crash_peer(writer);
    cluster.remove_member(writer);
    cluster.remove_member(cluster.laptops[1]);
    cluster.wait_for_cutover();

    assert!(
        cluster
            .servers
            .iter()
            .any(|&server| cluster.get_peer(server).reader.logs.get_head_slot(LogId::File(FILE)) == 1)
    );
    assert_eq!(cluster.run_append(cluster.laptops[2], create_request(2)).unwrap().record.key_version, 3);
    assert_eq!(cluster.read_history(ADMIN), [1, 2]);
}

#[test]
fn vote_that_the_cutover_did_not_list_is_never_decided() {
    let cluster = Cluster::launch(5, 1);
    let (removed, voter) = (cluster.laptops[0], cluster.servers[4]);
    cluster.filter_messages(Verdict::Drop, move |message| is_accept(message) && message.destination != voter);
    let _write = cluster.spawn_append(removed, create_request(1));
    cluster.run_for(ROUND_TRIP * 2);
    cluster.crash_peer(removed);
    cluster.clear_message_filter();
    cluster.isolate_peer(voter);
    cluster.remove_member(removed);
    cluster.wait_for_cutover();

    // From now on every quorum includes the vote.
    cluster.heal_network();
    cluster.servers[1..3].iter().for_each(|&server| cluster.crash_peer(server));
    cluster.run_for(TIMEOUT);
    let head = cluster.read_latest(ADMIN).head.unwrap();
    assert_eq!((head.slot, head.get_version(), head.key_version), (1, 0, 2));
}

#[test]
fn writes_under_the_new_key_flow_while_the_cutover_is_stalled_and_acceptors_finish_it_without_the_admin() {
    let cluster = Cluster::launch(5, 2);
    cluster.filter_messages(Verdict::Drop, |message| {
        let accept = message.decode_request::<Envelope<Accept>>();
        accept.is_some_and(|accept| matches!(accept.body.vote.proposal.record.log, LogId::Control(_)))
    });
    cluster.remove_member(cluster.laptops[1]);
    cluster.crash_peer(ADMIN);
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.run_append(cluster.laptops[0], create_request(1)).unwrap().record.key_version, 2);

    let control_log = LogId::Control(super::cluster::SHARD);
    let has_cutover = || cluster.get_peer(PeerId(1)).reader.logs.get_head_slot(control_log) > 0;
    assert!(!has_cutover());
    cluster.clear_message_filter();
    assert!(cluster.run_until(TIMEOUT, has_cutover));
}

#[test]
fn cutovers_of_256_shards_run_concurrently() {
    for down_count in 0..3 {
        let mut cluster = Cluster::new(1, 6, 2, 256);
        cluster.start_all_peers();
        cluster.servers[6 - down_count..].iter().for_each(|&server| cluster.crash_peer(server));
        let spawn_write = |number: u128| {
            let mut file_key = create_file_key(number % 10);
            file_key.directory.0[0] = (number % 10) as u8;
            cluster.spawn_append(
                cluster.laptops[0],
                CommitRequest { log: LogId::File(file_key), ..create_request(number) },
            )
        };
        let writes: Vec<_> = (0..100).map(spawn_write).collect();
        cluster.run_for(ROUND_TRIP * 3 / 4);
        let ((), duration) = cluster.measure_duration(|| {
            cluster.remove_member(cluster.laptops[1]);
            cluster.wait_for_cutover();
        });
        eprintln!("{down_count} servers down: {duration:?} of virtual time");
        assert!(duration < ROUND_TRIP * 33);
        writes.into_iter().for_each(|write| drop(cluster.wait_for_result(write).unwrap()));
    }
}

#[test]
fn removal_certifies_one_roster_record_and_one_cutover_for_each_file_shard() {
    let cluster = Cluster::launch(5, 1);
    cluster.remove_member(cluster.laptops[0]);
    cluster.run_for(TIMEOUT);
    let counts = cluster.servers.iter().map(|&server| cluster.get_peer(server).reader.metrics.certified_records.get());
    assert_eq!(counts.sum::<u64>(), 2);
}
