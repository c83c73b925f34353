//! Removal of servers that are gone for good.

use meshdrive_core::environment::Method;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::DriveError;
use meshdrive_core::roster::Role;
use meshdrive_simenv::Verdict;

use crate::fixture::{ADMIN, Drive, TIMEOUT, create_request};

fn list_servers(drive: &Drive) -> Vec<u32> {
    drive.get_roster(ADMIN).iterate_servers().map(|server| server.id.0).collect()
}

#[test]
fn any_two_survivors_of_four_servers_take_over() {
    for (lost, survivors) in [([2, 3], [4, 5]), ([3, 4], [2, 5]), ([4, 5], [2, 3])] {
        let drive = Drive::start(4);
        lost.iter().for_each(|&id| drive.crash_peer(id));
        assert!(drive.get_membership(ADMIN).list_problems()[0].remedy.contains("peer remove --lost"));
        assert_eq!(drive.remove_peers(&lost, true), Ok(2));
        assert_eq!(list_servers(&drive), survivors);
        assert!(drive.get_roster(ADMIN).lossy_recovery_versions.is_empty());
        assert_eq!(drive.get_membership(ADMIN).list_shards_without_quorum(), []);
    }
}

#[test]
fn two_of_four_servers_can_be_declared_lost_one_at_a_time() {
    let drive = Drive::start(4);
    (2..4).for_each(|id| drive.crash_peer(id));
    assert_eq!(drive.remove_peers(&[2], true), Err(DriveError::OutcomeUnknown));
    assert_eq!(drive.remove_peers(&[3], true), Ok(2));
    assert_eq!(list_servers(&drive), [4, 5]);
}

#[test]
fn survivor_of_two_servers_removes_the_other() {
    let drive = Drive::start(2);
    let promotion = drive.get_membership(ADMIN).set_role("member-2", Role::Admin, TIMEOUT);
    drive.simulation.block_on(promotion).unwrap();
    drive.simulation.run_for(TIMEOUT);
    drive.crash_peer(3);
    let removal = drive.get_membership(2).remove_access(create_request(&[3], true), TIMEOUT);
    drive.simulation.block_on(removal).unwrap();
    assert_eq!(drive.get_roster(2).roster_shard.get_acceptor_set().acceptors, [PeerId(2)]);
}

#[test]
fn loss_that_may_undo_a_confirmed_record_needs_an_explicit_recovery() {
    for (server_count, lost) in [(3, &[2, 3][..]), (4, &[2, 3, 4]), (5, &[2, 3, 4])] {
        let drive = Drive::start(server_count);
        lost.iter().for_each(|&id| drive.crash_peer(id));
        assert!(drive.remove_peers(lost, true).unwrap_err().to_string().contains("meshdrive recover"));
        assert_eq!(drive.get_roster(ADMIN).key_version, 1);
    }
}

#[test]
fn acceptor_that_answers_is_not_lost_although_liveness_lacks_it() {
    let drive = Drive::start(5);
    drive.hide_boot_id(6);
    assert!(drive.remove_peers(&[6], true).unwrap_err().to_string().contains("is reachable"));
    assert!(!drive.get_store(ADMIN).is_lost(PeerId(6)));
}

#[test]
fn lost_server_does_not_wait_for_the_replicas_of_another_removal() {
    let drive = Drive::start(8);
    drive.set_remaining_replicas(1);
    assert_eq!(drive.remove_peers(&[2, 3, 4], false), Err(DriveError::OutcomeUnknown));
    assert_eq!(drive.remove_peers(&[3], true), Ok(2));

    // The servers also finish it without the admin's peer.
    drive.get_store(ADMIN).declare_lost(&[PeerId(4)]).unwrap();
    drive.simulation.run_for(TIMEOUT * 3);
    assert_eq!(list_servers(&drive), [2, 5, 6, 7, 8, 9]);
}

#[test]
fn confirmed_change_survives_the_loss_of_its_writer_and_of_another_of_four_servers() {
    for is_announcement_dropped in [false, true] {
        let drive = Drive::start(4);
        drive.simulation.block_on(drive.get_membership(ADMIN).set_role("member-2", Role::Admin, TIMEOUT)).unwrap();
        drive.simulation.run_for(TIMEOUT);
        // Server 4 votes, and learns the decision only if the writer waits for that.
        drive.simulation.set_message_filter(move |message| {
            let is_survivor = |peer| ![PeerId(2), PeerId(3)].contains(&peer);
            let is_crossing = is_survivor(message.source) != is_survivor(message.destination);
            let is_commit = [Method::PREPARE, Method::ACCEPT, Method::SYNC_HEAD].contains(&message.method);
            if is_announcement_dropped && is_crossing && !is_commit { Verdict::Drop } else { Verdict::Deliver }
        });
        drive.simulation.block_on(drive.get_membership(2).set_role("member-1", Role::Admin, TIMEOUT)).unwrap();
        (2..4).for_each(|id| drive.crash_peer(id));
        drive.simulation.run_for(TIMEOUT);
        drive.simulation.clear_message_filter();
        assert_eq!(drive.remove_peers(&[2, 3], true), Ok(2));
        let roster = drive.get_roster(ADMIN);
        assert_eq!(roster.get_role_at(PeerId(1), roster.version), Some(Role::Admin));
    }
}
