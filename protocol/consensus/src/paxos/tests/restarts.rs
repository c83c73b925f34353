//! Catch-up after restarts, wiped disks and restored backups.

use std::time::Duration;

use meshdrive_core::record::LogId;
use meshdrive_roster::RosterChange;
use meshdrive_simenv::Verdict;

use super::cluster::{ADMIN, Cluster, ROUND_TRIP, SHARD, TIMEOUT, is_accept};
use super::writes::{FILE, StaleVersion, create_file_key, create_request, create_write};
use crate::paxos::messages::{Decided, ReadRecords};
use crate::paxos::{CommitError, CommitRequest, ConsensusError};

#[test]
fn cold_start_of_256_shards_waits_for_the_last_server_and_then_takes_few_messages() {
    let mut cluster = Cluster::new(1, 5, 0, 256);
    let servers = cluster.servers.clone();
    cluster.start_all_peers();
    servers.iter().for_each(|&server| cluster.crash_peer(server));
    cluster.start_peers(&servers[1..]);
    cluster.run_for(Duration::from_millis(12_345));
    assert!(!servers[1..].iter().any(|&server| cluster.is_caught_up(server)));

    let message_count = cluster.get_message_count();
    cluster.start_peers(&servers[..1]);
    let ((), duration) = cluster.measure_duration(|| cluster.wait_for_catch_up());
    let message_count = cluster.get_message_count() - message_count;
    eprintln!("{message_count} messages in {duration:?} of virtual time");
    // The roster log's cold start takes 3 round trips, the survey and the commit of the epoch 6, and the merge 2.
    assert!(duration < ROUND_TRIP * 12 && message_count < 512);
    assert_eq!(cluster.append_version(servers[0], 1), 1);
}

#[test]
fn first_start_of_256_shards_takes_few_messages_without_and_with_the_last_server() {
    let mut cluster = Cluster::new(1, 5, 0, 256);
    let servers = cluster.servers.clone();
    for started in [&servers[1..], &servers[..1]] {
        let message_count = cluster.get_message_count();
        cluster.start_peers(started);
        let ((), duration) = cluster.measure_duration(|| cluster.wait_for_catch_up());
        let message_count = cluster.get_message_count() - message_count;
        // The first four servers wait for the fifth, but not with a message for each shard.
        let max_duration = if started.len() == 1 { ROUND_TRIP * 6 } else { TIMEOUT };
        assert!(duration < max_duration && message_count < 256, "{message_count} messages in {duration:?}");
        cluster.run_for(Duration::from_millis(12_345));
    }
    assert_eq!(cluster.append_version(servers[0], 1), 1);
}

#[test]
fn cold_start_omits_one_server_that_has_never_started() {
    let mut cluster = Cluster::new(1, 5, 1, 1);
    let (servers, laptop) = (cluster.servers.clone(), cluster.laptops[0]);
    cluster.start_peers(&[&servers[2..], &[laptop]].concat());
    cluster.run_for(TIMEOUT * 3);
    assert!(!servers[2..].iter().any(|&server| cluster.is_caught_up(server)));
    for version in 1..=2 {
        cluster.start_peers(&servers[1..]);
        cluster.wait_for_catch_up();
        assert_eq!(cluster.append_version(laptop, version.into()), version);
    }
    cluster.start_peers(&servers[..1]);
    cluster.wait_for_catch_up();
    assert_eq!(cluster.read_history(servers[0]), [1, 2]);
}

#[test]
fn cold_start_waits_for_a_server_that_only_one_acceptor_remembers() {
    let mut cluster = Cluster::new(1, 5, 2, 1);
    let (servers, [writer, reader]) = (cluster.servers.clone(), [cluster.laptops[0], cluster.laptops[1]]);
    cluster.start_peers(&[&servers[..4], &[writer]].concat());
    cluster.wait_for_catch_up();
    cluster.crash_peer(servers[3]);
    cluster.append_version(writer, 1);
    servers[..3].iter().for_each(|&server| cluster.crash_peer(server));
    servers[1..3].iter().for_each(|&server| cluster.wipe_disk(server));
    cluster.start_peers(&[&servers[1..], &[reader]].concat());
    cluster.run_for(TIMEOUT * 6);
    assert!(!servers[1..].iter().any(|&server| cluster.is_caught_up(server)));
    cluster.start_peers(&servers[..1]);
    cluster.wait_for_catch_up();
    assert_eq!(cluster.read_history(reader), [1]);
}

#[test]
fn shard_of_a_used_drive_waits_until_one_acceptor_has_its_state() {
    for intact_count in [0, 1] {
        let mut cluster = Cluster::launch(5, 1);
        let (servers, laptop) = (cluster.servers.clone(), cluster.laptops[0]);
        cluster.append_version(laptop, 1);
        cluster.change_roster(&RosterChange::EnableFeatures(0));
        cluster.run_for(TIMEOUT);
        cluster.genesis = cluster.get_peer(ADMIN).reader.roster.export_genesis(2).unwrap();
        servers[intact_count..].iter().chain([&laptop]).for_each(|&peer| cluster.wipe_disk(peer));
        cluster.start_peers(&[&servers[..], &[laptop]].concat());
        let state = cluster.block_on(cluster.get_peer(laptop).reader.read_latest(LogId::File(FILE), TIMEOUT));
        let version = state.ok().map(|state| state.head.map_or(0, |head| head.get_version()));
        assert_eq!(version, (intact_count > 0).then_some(1));
    }
}

#[test]
fn backups_from_an_earlier_generation_restart_the_shard() {
    for (wiped_count, is_roster_file_restored) in [(0, false), (4, false), (0, true)] {
        let mut cluster = Cluster::launch(5, 1);
        let (servers, laptop) = (cluster.servers.clone(), cluster.laptops[0]);
        cluster.append_version(laptop, 1);
        cluster.run_for(TIMEOUT);
        let backups = Vec::from_iter(servers.iter().map(|&server| cluster.snapshot_disk(server)));
        for _ in 0..2 {
            cluster.begin_handover(&servers);
            cluster.wait_for_handover();
        }
        cluster.run_for(TIMEOUT);
        let roster = cluster.get_peer(ADMIN).reader.roster.clone();
        if !is_roster_file_restored {
            cluster.genesis = roster.export_genesis(roster.get_roster().version).unwrap();
            cluster.wipe_disk(laptop);
        }
        servers.iter().zip(backups).for_each(|(&server, backup)| cluster.restore_disk(server, backup));
        servers[..wiped_count].iter().for_each(|&server| cluster.wipe_disk(server));
        cluster.start_all_peers();
        assert_eq!(cluster.append_version(laptop, 2), 2);
        assert_eq!(cluster.read_history(laptop), [1, 2]);
    }
}

#[test]
fn backups_from_an_earlier_generation_wait_for_the_acceptor_with_the_newest_state() {
    let mut cluster = Cluster::launch(5, 1);
    let (servers, laptop) = (cluster.servers.clone(), cluster.laptops[0]);
    let backups = Vec::from_iter(servers[1..].iter().map(|&server| cluster.snapshot_disk(server)));
    cluster.begin_handover(&servers);
    cluster.wait_for_handover();
    cluster.append_version(laptop, 1);
    cluster.run_for(TIMEOUT);
    let roster = cluster.get_peer(ADMIN).reader.roster.clone();
    cluster.genesis = roster.export_genesis(roster.get_roster().version).unwrap();
    cluster.crash_peer(servers[0]);
    servers[1..].iter().zip(backups).for_each(|(&server, backup)| cluster.restore_disk(server, backup));
    cluster.wipe_disk(laptop);
    cluster.start_peers(&[&servers[1..], &[laptop]].concat());
    cluster.run_for(TIMEOUT * 6);
    assert!(!servers[1..].iter().any(|&server| cluster.is_caught_up(server)));
    cluster.start_peers(&servers[..1]);
    cluster.wait_for_catch_up();
    assert_eq!(cluster.read_history(laptop), [1]);
}

#[test]
fn saved_versions_survive_a_power_loss_of_all_peers() {
    let mut cluster = Cluster::launch(5, 1);
    (1..=3).for_each(|number| _ = cluster.append_version(cluster.laptops[0], number));
    cluster.wipe_disk(cluster.laptops[0]);
    cluster.servers.iter().for_each(|&server| cluster.cut_power(server));
    cluster.run_for(ROUND_TRIP);
    cluster.start_all_peers();
    assert_eq!(cluster.read_history(cluster.laptops[0]), [1, 2, 3]);
}

#[test]
fn large_history_and_request_ids_survive_wiping_every_acceptor_in_turn() {
    let mut cluster = Cluster::launch(5, 2);
    let create_file_request =
        |file, number| CommitRequest { log: LogId::File(create_file_key(file)), ..create_request(number) };
    // Both the bytes of one log and the number of logs exceed one page.
    for number in 1..=20 {
        let commit = cluster.spawn_commit(cluster.laptops[0], create_request(number), |mut entry| {
            entry.manifest.ciphertext = vec![0; 50_000].into();
            Ok(create_write(entry))
        });
        cluster.wait_for_result(commit).unwrap();
    }
    for (file, number) in (2..300).flat_map(|file| [(file, 1), (file, 2)]) {
        cluster.run_append(cluster.laptops[0], create_file_request(file, number)).unwrap();
    }
    for wiped in cluster.servers.clone().chunks(2) {
        wiped.iter().for_each(|&server| cluster.wipe_disk(server));
        cluster.start_peers(wiped);
        cluster.wait_for_catch_up();
    }
    assert_eq!(cluster.append_version(cluster.laptops[1], 7), 7);
    assert!(cluster.read_history(cluster.laptops[1]).into_iter().eq(1..=20));
    for file in 2..300 {
        assert_eq!(cluster.run_append(cluster.laptops[1], create_file_request(file, 1)).unwrap().record.slot, 1);
    }
}

#[test]
fn wiped_acceptor_counts_toward_no_quorum_before_its_catch_up() {
    let mut cluster = Cluster::launch(5, 2);
    let (servers, [writer, reader]) = (cluster.servers.clone(), [cluster.laptops[0], cluster.laptops[1]]);
    cluster.partition_network(&[writer], &servers[3..]);
    cluster.append_version(writer, 1);
    cluster.wipe_disk(servers[2]);
    servers[..2].iter().for_each(|&server| cluster.isolate_peer(server));
    cluster.run_for(ROUND_TRIP);
    cluster.start_peers(&servers[2..3]);

    // The reader reaches three acceptors, none of which has the version.
    let result = cluster.block_on(cluster.get_peer(reader).reader.read_latest(LogId::File(FILE), TIMEOUT));
    assert!(matches!(result, Err(ConsensusError::Unavailable(cause)) if cause.contains("catching up")));
    cluster.heal_network();
    assert_eq!(cluster.read_history(reader), [1]);
}

#[test]
fn vote_that_its_acceptor_has_forgotten_is_not_counted() {
    let mut cluster = Cluster::launch(5, 2);
    let (servers, [first, second]) = (cluster.servers.clone(), [cluster.laptops[0], cluster.laptops[1]]);
    let wiped = servers[0];
    cluster.partition_network(&[first], &servers[3..]);
    cluster.filter_messages(Verdict::Hold, move |message| is_accept(message) && message.destination != wiped);
    let first_write = cluster.spawn_overwrite(first, create_request(1), 0);
    cluster.run_for(ROUND_TRIP * 3);

    // The only voter so far loses its disk, and catches up from acceptors that have not voted yet. Then two of them vote.
    cluster.wipe_disk(wiped);
    cluster.partition_network(&[first], &[wiped]);
    cluster.start_peers(&[wiped]);
    cluster.wait_for_catch_up();
    cluster.partition_network(&servers[1..3], &[wiped, servers[3], servers[4], second]);
    cluster.clear_message_filter();
    cluster.release_held_messages();
    cluster.run_for(ROUND_TRIP * 2);

    cluster.wait_for_result(cluster.spawn_overwrite(second, create_request(2), 0)).unwrap();
    cluster.heal_network();
    assert_eq!(cluster.wait_for_result(first_write).unwrap_err(), CommitError::Refused(StaleVersion(1)));
}

#[test]
fn catch_up_begins_again_if_a_source_is_wiped_between_its_steps() {
    let mut cluster = Cluster::launch(5, 1);
    let (servers, writer) = (cluster.servers.clone(), cluster.laptops[0]);
    cluster.partition_network(&[writer], &servers[3..]);
    (1..=3).for_each(|number| _ = cluster.append_version(writer, number));
    cluster.run_for(ROUND_TRIP);

    // Server 1 is the only source with history. It is wiped after it has sent its heads.
    cluster.isolate_peer(servers[2]);
    cluster.wipe_disk(servers[0]);
    cluster.filter_messages(Verdict::Hold, |message| message.is_request::<ReadRecords>());
    cluster.start_peers(&servers[..1]);
    cluster.run_for(ROUND_TRIP * 10);
    cluster.wipe_disk(servers[1]);
    cluster.start_peers(&servers[1..2]);
    cluster.clear_message_filter();
    cluster.release_held_messages();
    cluster.run_for(TIMEOUT);
    assert!(cluster.get_peer(servers[0]).recovery.list_catching_up_shards().contains(&SHARD));

    cluster.heal_network();
    cluster.wait_for_catch_up();
    assert!(cluster.get_peer(servers[0]).reader.history.find_request(FILE, create_request(1).request_id).is_some());
}

#[test]
fn promise_outlasts_a_power_loss_of_all_acceptors() {
    let mut cluster = Cluster::launch(5, 2);
    let (servers, [first, second]) = (cluster.servers.clone(), [cluster.laptops[0], cluster.laptops[1]]);
    cluster
        .filter_messages(Verdict::Hold, move |message| is_accept(message) && [first, second].contains(&message.source));
    let writes = [(first, 1), (second, 2)].map(|(laptop, number)| {
        let write = cluster.spawn_overwrite(laptop, create_request(number), 0);
        cluster.run_for(Duration::from_secs(1));
        write
    });
    servers.iter().for_each(|&server| cluster.cut_power(server));
    cluster.start_peers(&servers);
    cluster.wait_for_catch_up();
    cluster.clear_message_filter();
    cluster.release_held_messages();
    assert_eq!(writes.map(|write| cluster.wait_for_result(write)).iter().flatten().count(), 1);
}

#[test]
fn announced_incarnation_survives_a_power_loss() {
    let mut cluster = Cluster::launch(5, 0);
    let acceptors = cluster.list_acceptors();
    cluster.set_sync_latency(acceptors[0], ROUND_TRIP * 4..=ROUND_TRIP * 4);
    cluster.start_peers(&acceptors[..1]);
    cluster.run_for(ROUND_TRIP * 3 / 4);
    cluster.cut_power(acceptors[0]);
    cluster.start_peers(&acceptors[..1]);
    let [own_counter, known_counter] = [0, 1].map(|index| {
        cluster
            .get_peer(acceptors[index])
            .recovery
            .acceptor
            .update_generation(SHARD, 0, |state| state.get_incarnations()[0].counter)
            .unwrap()
    });
    assert!(own_counter > known_counter);
}

#[test]
fn incarnation_that_reached_one_acceptor_does_not_supersede_its_ready_successor() {
    let mut cluster = Cluster::launch(5, 1);
    let (servers, writer) = (cluster.servers.clone(), cluster.laptops[0]);
    cluster.partition_network(&servers[..1], &servers[2..]);
    // Several starts make the counter decide the order, instead of the random nonce.
    for _ in 0..3 {
        cluster.start_peers(&servers[..1]);
        cluster.run_for(ROUND_TRIP * 2);
    }
    cluster.wipe_disk(servers[0]);
    cluster.heal_network();
    cluster.partition_network(&servers[..1], &servers[1..2]);
    cluster.start_peers(&servers[..1]);
    cluster.wait_for_catch_up();

    servers[3..].iter().for_each(|&server| cluster.crash_peer(server));
    cluster.heal_network();
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.append_version(writer, 1), 1);
}

#[test]
fn acceptor_with_a_restored_backup_votes_again() {
    let mut cluster = Cluster::launch(5, 1);
    let (servers, writer) = (cluster.servers.clone(), cluster.laptops[0]);
    let backup = cluster.snapshot_disk(servers[0]);
    for number in 1..=3 {
        cluster.start_peers(&servers[..1]);
        cluster.wait_for_catch_up();
        cluster.append_version(writer, number);
    }
    cluster.restore_disk(servers[0], backup);
    cluster.start_peers(&servers[..1]);
    cluster.wait_for_catch_up();
    servers[3..].iter().for_each(|&server| cluster.crash_peer(server));
    assert_eq!(cluster.append_version(writer, 4), 4);
}

#[test]
fn cold_start_omits_an_acceptor_as_soon_as_it_is_declared_lost() {
    let mut cluster = Cluster::launch(5, 1);
    let servers = cluster.servers.clone();
    cluster.append_version(cluster.laptops[0], 1);
    cluster.crash_peer(servers[4]);
    cluster.start_peers(&servers[..4]);
    cluster.run_for(Duration::from_secs(120));
    assert!(!servers[..4].iter().any(|&server| cluster.is_caught_up(server)));

    cluster.get_peer(ADMIN).reader.roster.declare_lost(&servers[4..]).unwrap();
    cluster.wait_for_catch_up();
    assert_eq!(cluster.append_version(cluster.laptops[0], 2), 2);
}

/// Restarts all servers but the last, of which the first `wiped_count` have empty disks. Returns when the repair delay ends.
fn restart_without_last_server(server_count: u32, wiped_count: usize) -> Cluster {
    let mut cluster = Cluster::launch(server_count, 1);
    let (servers, roster) = (cluster.servers.clone(), cluster.get_roster());
    let (&absent_server, other_servers) = servers.split_last().unwrap();
    cluster.append_version(cluster.laptops[0], 1);
    cluster.crash_peer(absent_server);
    cluster.suspects.lock().push(absent_server);
    servers[..wiped_count].iter().for_each(|&server| cluster.wipe_disk(server));
    cluster.start_peers(other_servers);
    cluster.run_for(roster.get_repair_delay() - TIMEOUT);
    assert!(!other_servers.iter().any(|&server| cluster.is_caught_up(server)));
    cluster.run_for(TIMEOUT);
    cluster
}

#[test]
fn cold_start_omits_one_acceptor_after_the_repair_delay() {
    for (server_count, wiped_count) in [(5, 0), (5, 1), (4, 0)] {
        let mut cluster = restart_without_last_server(server_count, wiped_count);
        cluster.wait_for_catch_up();
        assert_eq!(cluster.append_version(cluster.laptops[0], 2), 2);

        let absent_server = cluster.suspects.lock().remove(0);
        cluster.start_peers(&[absent_server]);
        cluster.wait_for_catch_up();
        assert_eq!(cluster.append_version(cluster.laptops[0], 3), 3);
    }
}

#[test]
fn cold_start_waits_for_an_absent_acceptor_without_3_other_disks() {
    for (server_count, wiped_count) in [(5, 2), (4, 1), (3, 0)] {
        let cluster = restart_without_last_server(server_count, wiped_count);
        cluster.run_for(TIMEOUT * 10);
        let reader = &cluster.get_peer(cluster.laptops[0]).reader;
        assert!(cluster.block_on(reader.read_latest(LogId::File(FILE), TIMEOUT)).is_err());
    }
}

#[test]
fn certificate_is_invalid_on_another_branch_of_the_roster() {
    let cluster = Cluster::launch(5, 1);
    cluster.append_version(cluster.laptops[0], 1);
    let reader = &cluster.get_peer(cluster.laptops[0]).reader;
    let (head, signer) = (reader.logs.get_head(LogId::File(FILE)).unwrap(), &*reader.environment.signer);
    let mut roster = (*cluster.get_roster()).clone();
    assert!(head.verify(&roster, signer).is_ok());
    roster.record_ids[head.roster_version as usize - 1] ^= 1;
    assert!(head.verify(&roster, signer).is_err());
}

#[test]
fn quorum_sync_finds_a_record_that_only_votes_show() {
    let cluster = Cluster::launch(6, 1);
    let (acceptors, writer) = (cluster.list_acceptors(), cluster.laptops[0]);
    let observer = cluster.get_peer(*cluster.servers.iter().find(|server| !acceptors.contains(server)).unwrap());
    cluster.filter_messages(Verdict::Drop, move |message| {
        message.is_request::<Decided>() || is_accept(message) && acceptors.contains(&message.source)
    });
    (1..=2).for_each(|number| _ = cluster.append_version(writer, number));
    assert_eq!(cluster.block_on(observer.recovery.sync_shards(&[SHARD], TIMEOUT)), [SHARD]);
    assert_eq!(observer.reader.logs.get_head(LogId::File(FILE)).unwrap().get_version(), 2);
}
