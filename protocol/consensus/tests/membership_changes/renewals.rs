//! Generations that only name new boot IDs.

use std::time::Duration;

use meshdrive_core::ids::{BootId, PeerId};

use crate::fixture::{Drive, TIMEOUT, WRITER};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn new_drive_names_all_boot_ids_in_one_generation() {
    let drive = Drive::start(7);
    let roster = drive.get_roster(WRITER);
    assert!(roster.iterate_file_shards().all(|(_, shard)| shard.complete_generation == 1));
    assert_eq!((drive.count_named_acceptors(), roster.roster_shard.get_generation()), (5, 0));
}

#[test]
fn renewal_waits_a_minute_only_while_fast_commits_work() {
    let mut drive = Drive::start(5);
    drive.start_peer(2);
    drive.simulation.run_for(MINUTE - TIMEOUT);
    assert_eq!(drive.count_named_acceptors(), 4);
    drive.simulation.run_for(TIMEOUT * 2);
    assert_eq!(drive.count_named_acceptors(), 5);

    (3..5).for_each(|id| drive.start_peer(id));
    let membership = drive.get_membership(4);
    assert!(membership.is_awaiting_fast_commits());
    assert!(drive.simulation.run_until(TIMEOUT / 4, || !membership.is_awaiting_fast_commits()));
    assert_eq!(drive.count_named_acceptors(), 5);
}

#[test]
fn missing_server_delays_the_renewal_but_not_readiness() {
    let mut drive = Drive::start(5);
    drive.crash_peer(6);
    drive.start_peer(2);
    drive.simulation.run_for(TIMEOUT / 4);
    assert!(!drive.get_membership(2).is_awaiting_fast_commits());
    assert_eq!(drive.count_named_acceptors(), 3);
    drive.simulation.run_for(MINUTE + TIMEOUT);
    assert_eq!(drive.count_named_acceptors(), 4);
}

#[test]
fn restart_loop_adds_a_bounded_number_of_generations() {
    // With 4 servers every restart ends fast commits. The restarting one normally proposes the renewals.
    let mut drive = Drive::start(4);
    assert_eq!(drive.get_roster(WRITER).roster_shard.get_acceptor_set().acceptors[0], PeerId(2));
    for _ in 0..30 {
        drive.start_peer(2);
        drive.simulation.run_for(TIMEOUT * 2);
    }
    assert_eq!(drive.get_roster(WRITER).shards[0].get_generation(), 12);
    drive.simulation.run_for(MINUTE);
    assert_eq!(drive.count_named_acceptors(), 4);
}

#[test]
fn outdated_liveness_causes_no_renewal() {
    let drive = Drive::start(4);
    let version = drive.get_roster(WRITER).version;
    drive.misreport_boot_id(3, BootId(1));
    drive.simulation.run_for(TIMEOUT);
    assert_eq!(drive.get_roster(WRITER).version, version);
}
