//! Storage and spreading of records.

use std::time::Duration;

use meshdrive_core::codec::encode;
use meshdrive_core::ids::PeerId;
use meshdrive_roster::RosterStore;

use crate::fixture::Drive;

#[test]
fn record_is_pushed_to_every_remaining_peer_and_survives_a_restart() {
    let drive = Drive::start();
    drive.simulation.run_for(Duration::from_millis(100));
    drive.commit_change(0, &drive.create_removal(&[6]));
    let versions: Vec<_> = drive.stores.iter().map(|store| store.get_roster().version).collect();
    assert_eq!(versions, [2, 2, 2, 2, 2, 2, 1, 2, 2]);

    drive.simulation.stop_peer(PeerId(8));
    let restarted = drive.start_store(8, &drive.genesis);
    assert_eq!(restarted.get_roster(), drive.get_roster());
    assert_eq!(restarted.get_drive_key(2).unwrap(), drive.stores[0].get_drive_key(2).unwrap());
    let head = drive.stores[0].get_head();
    assert_eq!(restarted.find_request(head.request_id), Some(head));
}

#[test]
fn isolated_peers_learn_records_and_lost_statements_after_healing() {
    let drive = Drive::start();
    drive.simulation.isolate_peer(PeerId(3));
    drive.simulation.isolate_peer(PeerId(8));
    drive.commit_change(0, &drive.create_removal(&[6]));
    drive.commit_change(0, &drive.create_removal(&[7]));
    assert!(drive.stores[1].declare_lost(&[PeerId(4)]).is_err());
    drive.stores[0].declare_lost(&[PeerId(5)]).unwrap();
    drive.simulation.run_for(Duration::from_secs(1));
    assert_eq!(drive.stores[3].get_roster().version, 1);

    drive.simulation.heal_network();
    drive.simulation.run_for(Duration::from_secs(60));
    for store in [&drive.stores[3], &drive.stores[8]] {
        assert_eq!(store.get_roster(), drive.get_roster());
        assert!(store.is_lost(PeerId(5)) && !store.is_lost(PeerId(4)));
    }
}

#[test]
fn fetch_does_not_wait_for_a_fetch_from_a_paused_source() {
    let drive = Drive::start();
    drive.simulation.run_for(Duration::from_millis(100));
    drive.simulation.isolate_peer(PeerId(7));
    drive.commit_change(0, &drive.create_removal(&[6]));
    drive.simulation.heal_network();
    drive.simulation.pause_peer(PeerId(1));
    let fetch_from = |source, seconds| drive.stores[7].fetch_version(2, PeerId(source), Duration::from_secs(seconds));
    let (first, second) = drive.simulation.block_on(futures::future::join(fetch_from(1, 5), fetch_from(2, 1)));
    assert_eq!((first.unwrap().version, second.unwrap().version), (2, 2));
}

#[test]
fn unknown_sender_can_offer_only_certified_records() {
    let drive = Drive::start();
    let record = drive.certify_change(0, &drive.create_removal(&[6]));
    let mut uncertified = record.clone();
    uncertified.votes.clear();
    for (record, expected_version) in [(uncertified, 1), (record, 2)] {
        let sender = meshdrive_core::ids::PublicKey([9; 32]);
        drive.stores[3].handle_guest_request(RosterStore::GUEST_METHODS[1], sender, &encode(&vec![record]));
        assert_eq!(drive.stores[3].get_roster().version, expected_version);
    }
}
