//! The shards that a peer reports as unable to save.

use std::time::Duration;

use meshdrive_core::environment::Method;
use meshdrive_core::ids::PeerId;
use meshdrive_simenv::Verdict;

use crate::fixture::{ADMIN, Drive, TIMEOUT, WRITER};

#[test]
fn shards_whose_cold_start_waits_for_a_down_server_have_no_quorum() {
    let mut drive = Drive::start(5);
    (2..5).for_each(|id| drive.crash_peer(id));
    (2..4).for_each(|id| drive.start_peer(id));
    drive.simulation.run_for(TIMEOUT);
    drive.simulation.block_on(drive.get_membership(WRITER).poll_restarted_acceptors());
    let problems = drive.get_membership(WRITER).list_problems();
    assert!(problems[0].code == "no_quorum" && problems[0].detail.ends_with(": peer-4."), "{problems:?}");

    drive.start_peer(4);
    drive.simulation.run_for(TIMEOUT);
    drive.simulation.block_on(drive.get_membership(WRITER).poll_restarted_acceptors());
    assert_eq!(drive.get_membership(WRITER).list_problems(), []);
    assert!(drive.get_membership(WRITER).list_waiting_shards().is_empty());
}

#[test]
fn shards_with_two_acceptors_are_waiting() {
    assert_eq!(Drive::start(2).get_membership(WRITER).list_waiting_shards().len(), 9);
}

#[test]
fn acceptor_that_was_cut_off_during_a_replacement_votes_after_two_other_crashes() {
    replace_acceptor_during_partition(&Drive::start(6));
}

#[test]
fn acceptor_whose_restart_the_proposer_has_missed_votes_after_two_other_crashes() {
    let mut drive = Drive::start(6);
    let PeerId(isolated) = drive.get_roster(WRITER).roster_shard.get_acceptor_set().acceptors[1];
    drive.start_peer(isolated);
    drive.simulation.run_for(TIMEOUT);
    drive.isolate_peer(isolated);
    // No running process has then seen the boot ID of the isolated server.
    for server in (2..8).filter(|&server| server != isolated) {
        drive.start_peer(server);
        drive.simulation.run_for(TIMEOUT);
    }
    replace_acceptor_during_partition(&drive);
}

#[test]
fn acceptor_that_started_before_the_others_votes_after_two_other_crashes() {
    let mut drive = Drive::start(6);
    drive.simulation.run_for(TIMEOUT);
    let PeerId(isolated) = drive.get_roster(WRITER).roster_shard.get_acceptor_set().acceptors[1];
    (2..8).for_each(|server| drive.crash_peer(server));
    // Its first registration reaches no other server.
    drive.start_peer(isolated);
    drive.simulation.run_for(Duration::from_millis(100));
    (2..8).filter(|&server| server != isolated).for_each(|server| drive.start_peer(server));
    drive.simulation.run_for(Duration::from_secs(3));
    replace_acceptor_during_partition(&drive);
}

#[test]
fn late_registration_of_an_earlier_process_does_not_replace_the_current_boot_id() {
    let mut drive = Drive::start(6);
    drive.simulation.run_for(TIMEOUT);
    let isolated = drive.get_roster(WRITER).roster_shard.get_acceptor_set().acceptors[1];
    drive.simulation.set_message_filter(|message| match message.method {
        Method::REGISTER_BOOT => Verdict::Hold,
        _ => Verdict::Deliver,
    });
    drive.start_peer(isolated.0);
    drive.simulation.run_for(Duration::from_millis(100));
    drive.simulation.clear_message_filter();
    drive.start_peer(isolated.0);
    drive.simulation.run_for(TIMEOUT);
    drive.simulation.release_held_messages();
    drive.simulation.run_for(TIMEOUT);
    replace_acceptor_during_partition(&drive);
}

#[test]
fn acceptor_whose_first_registration_is_lost_registers_when_the_roster_advances() {
    let mut drive = Drive::start(6);
    drive.simulation.run_for(TIMEOUT);
    let acceptors = drive.get_roster(WRITER).roster_shard.get_acceptor_set().acceptors.clone();
    drive.simulation.set_message_filter(|message| match message.method {
        Method::REGISTER_BOOT => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    drive.start_peer(acceptors[1].0);
    drive.simulation.run_for(Duration::from_secs(2));
    drive.simulation.clear_message_filter();
    let name = format!("peer-{}", (2..8).find(|&server| !acceptors.contains(&PeerId(server))).unwrap());
    for is_draining in [true, false] {
        drive.simulation.block_on(drive.get_membership(ADMIN).set_draining(&name, is_draining, TIMEOUT)).unwrap();
    }
    drive.simulation.run_for(Duration::from_millis(500));
    replace_acceptor_during_partition(&drive);
}

/// Replaces the roster's first acceptor while its second is cut off, crashes two others, and checks that it has a quorum.
fn replace_acceptor_during_partition(drive: &Drive) {
    let list_acceptors = || drive.get_roster(WRITER).roster_shard.get_acceptor_set().acceptors.clone();
    let (PeerId(drained), PeerId(isolated)) = (list_acceptors()[0], list_acceptors()[1]);
    let set_draining = |server, is_draining| {
        let name = format!("peer-{server}");
        drive.simulation.block_on(drive.get_membership(ADMIN).set_draining(&name, is_draining, TIMEOUT))
    };
    drive.isolate_peer(isolated);
    set_draining(drained, true).unwrap();
    drive.simulation.run_for(TIMEOUT * 2);
    assert_eq!(drive.count_shards(drained), 0);

    list_acceptors().iter().filter(|server| server.0 != isolated).take(2).for_each(|server| drive.crash_peer(server.0));
    drive.heal_network();
    drive.simulation.run_for(TIMEOUT * 2);
    set_draining(drained, false).unwrap();
}
