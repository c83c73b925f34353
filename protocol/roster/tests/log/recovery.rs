//! Who can recover a drive without the roster's quorum.

use std::sync::Arc;

use meshdrive_core::certificate::{CertifiedRecord, SignedVote, compute_unbound_vote_digest};
use meshdrive_core::ids::PeerId;
use meshdrive_core::signing::Signer;
use meshdrive_roster::{Recovery, Removal, RosterChange};
use meshdrive_simenv::FakeSigner;

use crate::fixture::Drive;

/// Returns a recovery from the first `survivor_count` servers, with the votes of the first `voter_count`.
fn certify_recovery(drive: &Drive, writer: u32, survivor_count: u32, voter_count: u32) -> CertifiedRecord {
    let removal = Removal { members: Vec::new(), peers: (survivor_count..6).map(PeerId).collect() };
    let (roster, rotation) = (drive.get_roster(), drive.create_rotation(&removal));
    let mut record =
        drive.certify_change(writer, &RosterChange::Recover(Box::new(Recovery::new(&roster, removal, rotation))));
    record.ballot.generation = 1;
    let digest = compute_unbound_vote_digest(roster.drive_id, record.compute_hash(), record.ballot, &[]);
    let sign_vote = |acceptor| SignedVote {
        acceptor,
        incarnations: Vec::new(),
        signature: FakeSigner::new(acceptor).sign(&digest),
    };
    CertifiedRecord { votes: (0..voter_count).map(PeerId).map(sign_vote).collect(), ..record }
}

#[test]
fn recovery_needs_an_admin_and_every_survivor_and_a_second_witness() {
    let drive = Drive::start();
    assert!(drive.add_record(certify_recovery(&drive, 1, 2, 2)).unwrap_err().to_string().contains("admin role"));
    assert!(drive.add_record(certify_recovery(&drive, 0, 2, 1)).unwrap_err().to_string().contains("quorum"));
    let addition = drive.stores[8].add_record(Arc::new(certify_recovery(&drive, 0, 1, 1)), PeerId(0));
    assert!(drive.simulation.block_on(addition).unwrap_err().to_string().contains("only one server"));

    drive.add_record(certify_recovery(&drive, 0, 2, 2)).unwrap();
    assert_eq!((drive.get_roster().iterate_servers().count(), drive.get_roster().key_version), (2, 2));
}
