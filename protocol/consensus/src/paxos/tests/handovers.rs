//! Replacement of acceptors, the roster log's included.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use meshdrive_core::environment::Method;
use meshdrive_core::ids::PeerId;
use meshdrive_core::record::{LogId, RecordKind};
use meshdrive_core::roster::{PeerKind, Role};
use meshdrive_core::signing::Signer;
use meshdrive_roster::testing::create_peer_spec;
use meshdrive_roster::{Enrolment, Grant, JoinRequest, RosterChange, TicketTerms, list_served_shards};
use meshdrive_simenv::{FakeSigner, Verdict};

use super::cluster::{ADMIN, Cluster, ROUND_TRIP, SHARD, TIMEOUT, is_accept};
use super::writes::{FILE, StaleVersion, create_entry, create_request, create_write};
use crate::paxos::messages::{Decided, EnvelopeBatch, ShardQuery};
use crate::paxos::{BuildContext, CommitError, ConsensusError, Draft, QueueWait, Step};

fn list_other_servers(cluster: &Cluster) -> Vec<PeerId> {
    cluster.servers.iter().copied().filter(|server| !cluster.list_acceptors().contains(server)).collect()
}

fn enrol_server(cluster: &mut Cluster, server: PeerId) {
    let (store, drive_id) = (cluster.get_peer(ADMIN).reader.roster.clone(), cluster.get_roster().drive_id);
    let signer = FakeSigner::new(server);
    let peer = create_peer_spec(server, server.0 as u16, PeerKind::Server, signer.get_public_key());
    let terms = TicketTerms {
        ticket_key: signer.get_public_key(),
        member: peer.member.clone(),
        role: Role::Writer,
        kind: PeerKind::Server,
        max_uses: 1,
        expires_at: i64::MAX,
        key_version: 1,
        issuer: ADMIN,
    };
    let grant = Grant::seal(drive_id, 1, &store.get_drive_key(1).unwrap(), &peer.grant_key).unwrap();
    let request = JoinRequest::sign(drive_id, terms.sign(drive_id, &FakeSigner::new(ADMIN)), peer, &signer);
    cluster.change_roster(&RosterChange::Enrol(Box::new(Enrolment { request, grant })));
    cluster.genesis = store.export_genesis(store.get_roster().version).unwrap();
    cluster.servers.push(server);
    cluster.start_peers(&[server]);
}

#[test]
fn drive_grows_from_one_acceptor_to_five_and_shrinks_again() {
    let mut cluster = Cluster::launch(1, 0);
    for server in (1..5).map(PeerId) {
        enrol_server(&mut cluster, server);
        cluster.begin_handover(&cluster.servers);
        cluster.wait_for_handover();
        cluster.start_all_peers();
        cluster.wait_for_handover();
    }
    for acceptor_count in (1..5).rev() {
        // The set has `acceptor_count + 1` acceptors, and a save needs 3.
        assert_eq!(cluster.run_append(ADMIN, create_request(acceptor_count as u128)).is_ok(), acceptor_count >= 2);
        cluster.begin_handover(&cluster.servers[5 - acceptor_count..]);
        cluster.wait_for_handover();
    }
    assert_eq!(cluster.read_history(ADMIN), [4, 3, 2]);
    cluster.begin_handover(&cluster.servers[..3]);
    cluster.wait_for_handover();
    cluster.append_version(ADMIN, 1);
    assert_eq!(cluster.read_history(ADMIN), [4, 3, 2, 1]);
}

#[test]
fn disjoint_generation_inherits_votes_history_and_request_ids() {
    let cluster = Cluster::launch(10, 2);
    let (old_acceptors, [writer, reader]) = (cluster.list_acceptors(), [cluster.laptops[0], cluster.laptops[1]]);
    let new_acceptors = list_other_servers(&cluster);
    // The last version exists only as votes.
    cluster.filter_messages(Verdict::Drop, move |message| message.source == writer && message.is_request::<Decided>());
    (1..=3).for_each(|number| _ = cluster.append_version(writer, number));
    cluster.begin_handover(&new_acceptors);
    cluster.wait_for_handover();
    cluster.run_for(TIMEOUT);

    for &acceptor in &old_acceptors {
        assert!(cluster.get_peer(acceptor).reader.history.get_record(FILE, 1).is_none(), "retired history is deleted");
        cluster.crash_peer(acceptor);
    }
    assert_eq!(cluster.append_version(reader, 1), 1);
    assert_eq!(cluster.read_history(reader), [1, 2, 3]);
}

#[test]
fn replaced_acceptor_keeps_its_vote_until_it_has_the_head() {
    let cluster = Cluster::launch(10, 1);
    let (old_acceptors, writer) = (cluster.list_acceptors(), cluster.laptops[0]);
    cluster.filter_messages(Verdict::Drop, move |message| message.source == writer && message.is_request::<Decided>());
    cluster.append_version(writer, 1);
    cluster.begin_handover(&list_other_servers(&cluster));
    cluster.wait_for_handover();
    let has_head =
        |&acceptor: &PeerId| cluster.get_peer(acceptor).reader.logs.get_head_slot(create_request(1).log) == 1;
    let has_vote = |&acceptor: &PeerId| {
        cluster.get_peer(acceptor).recovery.acceptor.lock_shard(SHARD).0.votes.iterate_votes_after(None).count() > 0
    };
    assert!(cluster.run_until(TIMEOUT, || {
        assert!(old_acceptors.iter().all(|acceptor| has_vote(acceptor) || has_head(acceptor)));
        old_acceptors.iter().all(has_head)
    }));
}

#[test]
fn accept_of_the_old_generation_is_refused_after_the_handover() {
    let cluster = Cluster::launch(6, 2);
    let [late, current] = [cluster.laptops[0], cluster.laptops[1]];
    cluster.filter_messages(Verdict::Hold, move |message| message.source == late && is_accept(message));
    let late_write = cluster.spawn_overwrite(late, create_request(1), 0);
    cluster.run_for(ROUND_TRIP * 2);
    cluster.begin_handover(&cluster.servers[1..]);
    assert_eq!(cluster.append_version(current, 2), 1);
    cluster.clear_message_filter();
    cluster.release_held_messages();
    assert_eq!(cluster.wait_for_result(late_write).unwrap_err(), CommitError::Refused(StaleVersion(1)));
}

#[test]
fn acceptor_that_missed_the_handover_inherits_the_state_from_the_new_generation() {
    let mut cluster = Cluster::launch(10, 1);
    let writer = cluster.laptops[0];
    let mut new_acceptors = list_other_servers(&cluster);
    new_acceptors.reverse();
    (1..=2).for_each(|number| _ = cluster.append_version(writer, number));
    cluster.pause_peer(new_acceptors[0]);
    cluster.wipe_disk(new_acceptors[1]);
    cluster.begin_handover(&new_acceptors);
    cluster.wait_for_handover();
    cluster.run_for(TIMEOUT);

    cluster.resume_peer(new_acceptors[0]);
    cluster.start_peers(&new_acceptors[1..2]);
    cluster.wait_for_catch_up();
    for &acceptor in &new_acceptors[..2] {
        assert!(cluster.get_peer(acceptor).reader.history.find_request(FILE, create_request(1).request_id).is_some());
    }
}

#[test]
fn replacement_with_old_boot_ids_does_not_stall_ready_servers() {
    let mut cluster = Cluster::launch(6, 1);
    let mut acceptors = [list_other_servers(&cluster), cluster.list_acceptors()].concat();
    acceptors.truncate(5);
    let (admin, change) = (cluster.get_peer(ADMIN), cluster.build_handover(&acceptors).encode());
    cluster.filter_messages(Verdict::Hold, |message| message.source == ADMIN && is_accept(message));
    let _replacement = cluster.spawn_on(ADMIN, async move {
        // A further attempt would ask for the boot IDs again.
        let build_draft =
            |context: &BuildContext| (context.attempt == 0).then(|| Draft::Control(change.clone())).ok_or(());
        admin.proposer.commit_with(admin.proposer.build_control_request(LogId::Roster), build_draft).await
    });
    cluster.run_for(ROUND_TRIP * 2);

    acceptors.retain(|&acceptor| acceptor != ADMIN);
    let (crashed_acceptors, restarted_acceptors) = acceptors.split_at(2);
    cluster.start_peers(restarted_acceptors);
    cluster.wait_for_catch_up();
    crashed_acceptors.iter().for_each(|&acceptor| cluster.crash_peer(acceptor));
    cluster.clear_message_filter();
    cluster.release_held_messages();
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.append_version(cluster.laptops[0], 1), 1);
}

#[test]
fn restarted_server_is_not_ready_before_it_has_the_replacement_that_names_it() {
    let mut cluster = Cluster::launch(12, 0);
    let is_idle = |&server: &PeerId| server != ADMIN && list_served_shards(&cluster.get_roster(), server).is_empty();
    let server = cluster.servers.iter().copied().find(is_idle).unwrap();
    cluster.crash_peer(server);
    cluster.begin_handover(&[&cluster.list_acceptors()[..4], &[server]].concat());
    cluster.isolate_peer(server);
    cluster.start_peers(&[server]);
    assert!(!cluster.run_until(TIMEOUT, || cluster.is_caught_up(server)));
    cluster.heal_network();
    assert!(cluster.run_until(TIMEOUT, || cluster.is_caught_up(server)));
    assert!(!list_served_shards(&cluster.get_peer(server).reader.roster.get_roster(), server).is_empty());
}

#[test]
fn restart_of_all_servers_commits_a_no_op_in_the_roster_only_after_an_unused_promise() {
    let count_later_no_ops = |cluster: &Cluster| {
        cluster.wait_for_handover();
        let records = cluster.get_peer(ADMIN).reader.roster.list_records_after(2);
        records.iter().filter(|record| record.kind == RecordKind::Noop).count()
    };
    let mut cluster = Cluster::launch(60, 0);
    cluster.block_on(cluster.get_peer(ADMIN).proposer.fill_slot(LogId::Roster, 2, TIMEOUT)).unwrap();
    cluster.append_version(ADMIN, 1);
    cluster.start_all_peers();
    assert_eq!(count_later_no_ops(&cluster), 0);
    // The epoch and the completion of its handover.
    assert_eq!(cluster.get_roster().version, 4);

    let admin = cluster.get_peer(ADMIN);
    cluster
        .block_on(admin.proposer.commit_with(admin.proposer.build_control_request(LogId::Roster), |_| Err(())))
        .unwrap_err();
    cluster.start_all_peers();
    assert_eq!(count_later_no_ops(&cluster), 1);
}

#[test]
fn handover_of_256_shards_completes_with_one_roster_record() {
    let mut cluster = Cluster::new(1, 6, 0, 256);
    cluster.start_all_peers();
    cluster.append_version(ADMIN, 1);
    let ((), duration) = cluster.measure_duration(|| {
        cluster.begin_handover(&cluster.servers[..5]);
        cluster.wait_for_handover();
    });
    eprintln!("{duration:?} of virtual time");
    assert_eq!(cluster.get_roster().version, 3);
}

#[test]
fn commit_whose_acceptors_were_retired_during_its_build_goes_to_the_new_ones() {
    let cluster = Cluster::launch(10, 1);
    let (writer, old_acceptors) = (cluster.get_peer(cluster.laptops[0]), cluster.list_acceptors());
    let mut commit =
        cluster.block_on(writer.proposer.begin_commit(create_request(1), QueueWait::WhileProgressing)).unwrap();
    let mut step = cluster.block_on(commit.prepare()).unwrap();
    let new_acceptors = list_other_servers(&cluster);
    cluster.begin_handover(&new_acceptors);
    cluster.wait_for_handover();
    cluster.block_on(writer.reader.read_latest(LogId::Roster, TIMEOUT)).unwrap();
    old_acceptors.iter().for_each(|&acceptor| cluster.crash_peer(acceptor));
    while let Step::Build(context) = step {
        let entry = create_entry(&context, cluster.laptops[0], create_request(1).request_id);
        cluster.block_on(commit.propose::<()>(Ok(create_write(entry)))).unwrap();
        step = cluster.block_on(commit.prepare()).unwrap();
    }
    assert_eq!(cluster.read_history(cluster.laptops[0]), [1]);
}

#[test]
fn two_crashes_just_after_a_handover_with_a_slow_acceptor_stop_no_save() {
    let cluster = Cluster::launch(7, 1);
    let (acceptors, writer) = (cluster.list_acceptors(), cluster.laptops[0]);
    cluster.append_version(writer, 1);
    let others: Vec<PeerId> = acceptors.iter().copied().filter(|&acceptor| acceptor != ADMIN).collect();
    let straggler = others[0];
    cluster.filter_messages(Verdict::Delay(ROUND_TRIP * 5), move |message| {
        message.source == straggler && !message.is_reply
    });
    cluster.begin_handover(&acceptors);
    cluster.wait_for_handover();
    others[1..3].iter().for_each(|&acceptor| cluster.crash_peer(acceptor));
    cluster.clear_message_filter();
    assert_eq!(cluster.append_version(writer, 2), 2);
}

#[test]
fn acceptors_that_missed_the_handover_inherit_the_state_from_the_only_ready_one() {
    let cluster = Cluster::launch(10, 2);
    let [writer, reader] = [cluster.laptops[0], cluster.laptops[1]];
    let (old_acceptors, new_acceptors) = (cluster.list_acceptors(), list_other_servers(&cluster));
    let stragglers = [new_acceptors[0], new_acceptors[1]];
    // The last version exists only as votes, and the stragglers can read the state of no acceptor.
    cluster.filter_messages(Verdict::Drop, move |message| {
        message.source == writer && message.is_request::<Decided>()
            || stragglers.contains(&message.source) && message.is_request::<EnvelopeBatch<ShardQuery>>()
    });
    (1..=3).for_each(|number| _ = cluster.append_version(writer, number));
    cluster.begin_handover(&new_acceptors);
    cluster.wait_for_handover();
    cluster.run_for(ROUND_TRIP * 5);
    assert!(!stragglers.iter().any(|&straggler| cluster.is_caught_up(straggler)));

    old_acceptors.iter().chain(&new_acceptors[3..]).for_each(|&acceptor| cluster.crash_peer(acceptor));
    cluster.clear_message_filter();
    cluster.wait_for_catch_up();
    for straggler in stragglers {
        assert!(cluster.get_peer(straggler).reader.history.find_request(FILE, create_request(1).request_id).is_some());
    }
    assert_eq!(cluster.append_version(reader, 4), 4);
    assert_eq!(cluster.read_history(reader), [1, 2, 3, 4]);
}

#[test]
fn acceptors_that_missed_the_handover_inherit_nothing_from_each_other_or_from_an_empty_disk() {
    let mut cluster = Cluster::launch(10, 1);
    let (writer, new_acceptors) = (cluster.laptops[0], list_other_servers(&cluster));
    let stragglers = [new_acceptors[0], new_acceptors[1]];
    cluster.append_version(writer, 1);
    cluster.filter_messages(Verdict::Drop, move |message| {
        stragglers.contains(&message.source) && message.is_request::<EnvelopeBatch<ShardQuery>>()
    });
    cluster.begin_handover(&new_acceptors);
    cluster.wait_for_handover();
    cluster.run_for(ROUND_TRIP * 5);

    new_acceptors[3..].iter().for_each(|&acceptor| cluster.crash_peer(acceptor));
    cluster.wipe_disk(new_acceptors[2]);
    cluster.start_peers(&new_acceptors[2..3]);
    cluster.clear_message_filter();
    let is_ready = |&acceptor: &PeerId| !cluster.get_peer(acceptor).recovery.acceptor.is_catching_up(SHARD);
    assert!(!cluster.run_until(TIMEOUT * 6, || stragglers.iter().any(is_ready)));

    cluster.start_peers(&new_acceptors[3..]);
    cluster.wait_for_catch_up();
    assert_eq!(cluster.append_version(writer, 2), 2);
}

#[test]
fn save_waits_until_its_shard_and_the_roster_have_three_acceptors() {
    let cluster = Cluster::launch(5, 1);
    for acceptor_count in [1, 2] {
        cluster.begin_handover(&cluster.servers[..acceptor_count]);
        cluster.wait_for_handover();
        let error = cluster.run_append(cluster.laptops[0], create_request(1)).unwrap_err();
        assert!(matches!(error, CommitError::Consensus(ConsensusError::Unavailable(_))), "{error:?}");
    }
    let commit = cluster.spawn_append(cluster.laptops[0], create_request(1));
    cluster.begin_handover(&cluster.servers[..3]);
    assert_eq!(cluster.wait_for_result(commit).unwrap().record.get_version(), 1);
}

#[test]
fn acceptor_that_restarted_while_it_was_cut_off_waits_for_three_others() {
    let mut cluster = Cluster::launch(5, 1);
    let servers = cluster.servers.clone();
    let handover = cluster.build_handover(&servers);
    cluster.isolate_peer(servers[4]);
    cluster.start_peers(&servers[4..]);
    cluster.change_roster(&handover);
    cluster.wait_for_handover();
    servers[1..3].iter().for_each(|&server| cluster.crash_peer(server));
    cluster.heal_network();
    cluster.run_for(TIMEOUT * 3);
    // Its disk may be old, and may have been the third with a record that only the crashed servers now have.
    assert!(!cluster.is_caught_up(servers[4]));
    cluster.start_peers(&servers[1..3]);
    cluster.wait_for_catch_up();
    assert_eq!(cluster.append_version(cluster.laptops[0], 1), 1);
}

#[test]
fn catch_up_replaces_a_crashed_source_within_a_second() {
    for index in 0..4 {
        let mut cluster = Cluster::launch(5, 1);
        let (server, source) = (cluster.servers[4], cluster.servers[index]);
        cluster.crash_peer(server);
        (1..=3).for_each(|number| _ = cluster.append_version(cluster.laptops[0], number));
        // The source answers the reservation and the first round, and then nothing more.
        let reply_count = AtomicUsize::new(0);
        cluster.filter_messages(Verdict::Drop, move |message| {
            let is_answer = message.is_reply && message.destination == server;
            let increment = usize::from(is_answer && message.method == Method::QUERY_SHARDS);
            message.source == source && reply_count.fetch_add(increment, Ordering::Relaxed) >= 2
        });
        cluster.start_peers(&[server]);
        let is_ready = || !cluster.get_peer(server).recovery.is_catching_up(SHARD);
        // Without the crash, it takes 6 round trips.
        assert!(cluster.run_until(ROUND_TRIP * 6 + Duration::from_secs(1), is_ready), "source {source}");
    }
}

#[test]
fn learners_leave_no_history_for_the_handover() {
    let cluster = Cluster::launch(10, 1);
    let (writer, new_acceptors) = (cluster.laptops[0], list_other_servers(&cluster));
    let planner = cluster.get_peer(cluster.get_roster().roster_shard.get_acceptor_set().acceptors[0]);
    (1..=3).for_each(|number| _ = cluster.append_version(writer, number));
    for &server in &new_acceptors {
        let mut replies = (0..3).map(|_| cluster.block_on(planner.recovery.request_copies(server, vec![SHARD])));
        assert!(replies.any(|shards| shards == [SHARD]));
    }
    cluster.append_version(writer, 4);
    cluster.filter_messages(Verdict::Drop, |message| message.method == Method::READ_RECORDS);
    cluster.begin_handover(&new_acceptors);
    cluster.wait_for_handover();
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.append_version(writer, 1), 1);
    assert_eq!(cluster.read_history(writer), [1, 2, 3, 4]);
}

#[test]
fn learner_that_is_not_named_deletes_its_copy() {
    let cluster = Cluster::launch(6, 1);
    let server = list_other_servers(&cluster)[0];
    let planner = cluster.get_peer(cluster.get_roster().roster_shard.get_acceptor_set().acceptors[0]);
    (1..=2).for_each(|number| _ = cluster.append_version(cluster.laptops[0], number));
    let has_history = || cluster.get_peer(server).reader.history.get_record(FILE, 1).is_some();
    cluster.block_on(planner.recovery.request_copies(server, vec![SHARD]));
    assert!(cluster.run_until(TIMEOUT, has_history));
    cluster.run_for(TIMEOUT * 61);
    assert!(!has_history());
}

#[test]
#[should_panic = "a known issue"]
fn shard_with_all_its_acceptors_starts_without_one_acceptor_of_the_roster() {
    let mut cluster = Cluster::launch(10, 1);
    cluster.append_version(cluster.laptops[0], 1);
    let roster_acceptors = cluster.get_roster().roster_shard.get_acceptor_set().acceptors.clone();
    let missing = *roster_acceptors.iter().find(|server| !cluster.list_acceptors().contains(server)).unwrap();
    cluster.crash_peer(missing);
    cluster.start_peers(&Vec::from_iter(cluster.servers.iter().copied().filter(|&server| server != missing)));
    cluster.run_for(TIMEOUT * 3);
    assert!(
        cluster.run_append(cluster.laptops[0], create_request(2)).is_ok(),
        "a known issue: the epoch needs the roster"
    );
}
