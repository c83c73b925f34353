//! Replacement of acceptors without an admin.

use meshdrive_core::ids::PeerId;

use crate::fixture::{ADMIN, Drive, REPAIR_DELAY, TIMEOUT, WRITER};

/// Returns the acceptor of the roster that normally commits changes of the shard table.
fn find_first_acceptor(drive: &Drive) -> u32 {
    drive.get_roster(WRITER).roster_shard.get_acceptor_set().acceptors[0].0
}

#[test]
fn absent_server_is_replaced_and_gets_its_shards_back_once_stable() {
    let mut drive = Drive::start(7);
    let server = find_first_acceptor(&drive);
    let shard_count = drive.count_shards(server);
    let version = drive.get_roster(WRITER).version;
    drive.crash_peer(ADMIN);
    drive.crash_peer(server);
    drive.simulation.run_for(REPAIR_DELAY - TIMEOUT);
    assert_eq!(drive.get_roster(WRITER).version, version);
    drive.simulation.run_for(TIMEOUT * 3);
    assert_eq!(drive.count_shards(server), 0);

    let version = drive.get_roster(WRITER).version;
    for _ in 0..3 {
        drive.start_peer(server);
        drive.simulation.run_for(REPAIR_DELAY - TIMEOUT);
    }
    assert_eq!(drive.get_roster(WRITER).version, version);
    drive.simulation.run_for(TIMEOUT * 3);
    assert_eq!(drive.count_shards(server), shard_count);
}

#[test]
fn isolated_acceptor_replaces_nobody_after_healing() {
    let drive = Drive::start(5);
    let version = drive.get_roster(WRITER).version;
    drive.isolate_peer(find_first_acceptor(&drive));
    drive.simulation.run_for(REPAIR_DELAY * 2);
    drive.heal_network();
    drive.simulation.run_for(REPAIR_DELAY * 2);
    assert_eq!(drive.get_roster(WRITER).version, version);
}

#[test]
fn draining_server_waits_for_a_restarting_replacement() {
    let mut drive = Drive::start(6);
    let acceptors = drive.get_roster(WRITER).roster_shard.get_acceptor_set().acceptors.clone();
    let (server, replacement) = (acceptors[0].0, (2..8).find(|&id| !acceptors.contains(&PeerId(id))).unwrap());
    drive.crash_peer(replacement);
    drive
        .simulation
        .block_on(drive.get_membership(ADMIN).set_draining(&format!("peer-{server}"), true, TIMEOUT))
        .unwrap();
    drive.simulation.run_for(TIMEOUT);
    assert!(drive.get_roster(WRITER).iterate_shards().all(|(_, shard)| shard.get_acceptor_set().acceptors.len() == 5));
    assert!(drive.count_shards(server) > 0);
    drive.start_peer(replacement);
    drive.simulation.run_for(TIMEOUT * 2);
    assert_eq!((drive.count_shards(server), drive.count_shards(replacement)), (0, 9));
}

#[test]
fn missing_quorum_names_the_unreachable_acceptors() {
    let drive = Drive::start(5);
    drive.crash_peer(2);
    drive.crash_peer(3);
    assert_eq!(drive.get_membership(WRITER).list_problems(), []);
    drive.crash_peer(4);
    let problems = drive.get_membership(WRITER).list_problems();
    assert_eq!(problems[0].code, "no_quorum");
    assert!(problems[0].detail.contains("peer-2, peer-3, peer-4"), "{problems:?}");
}

#[test]
fn optional_move_waits_for_an_unreachable_acceptor() {
    let mut drive = Drive::start(7);
    let shard_count = drive.count_shards(8);
    drive.crash_peer(8);
    drive.simulation.run_for(REPAIR_DELAY + TIMEOUT);
    drive.start_peer(8);
    drive.simulation.run_for(REPAIR_DELAY - TIMEOUT);
    drive.crash_peer(7);
    drive.simulation.run_for(TIMEOUT * 3);
    assert!(drive.count_shards(8) < shard_count);
    drive.start_peer(7);
    drive.simulation.run_for(TIMEOUT * 2);
    assert_eq!(drive.count_shards(8), shard_count);
}
