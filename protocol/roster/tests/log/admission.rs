//! What acceptors refuse to vote for, and what a peer does with the records of other releases.

use meshdrive_core::codec::hash_value;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::roster::SUPPORTED_FEATURE_LEVEL;
use meshdrive_roster::RosterChange::{
    BeginGenerations, CompleteGenerations, EnableFeatures, Enrol, LockOut, Remove, SetDraining,
};
use meshdrive_roster::{Removal, RosterChange, RosterError, Rotation};

use crate::fixture::{Drive, select_members};
use crate::rules::create_acceptor_set;

fn request_vote(drive: &Drive, writer: u32, change: &RosterChange) -> Result<(), RosterError> {
    drive.stores[0].validate_record(&drive.certify_change(writer, change))
}

#[track_caller]
fn assert_no_vote(drive: &Drive, writer: u32, change: &RosterChange, expected: &str) {
    let error = request_vote(drive, writer, change).unwrap_err().to_string();
    assert!(error.contains(expected), "{error}");
}

/// Returns a server that is an acceptor of the roster and one that is not. Neither belongs to the admin.
fn select_servers(drive: &Drive) -> (u32, u32) {
    let acceptors = drive.get_roster().roster_shard.get_acceptor_set().acceptors.clone();
    let find_server = |is_acceptor| (1..6).find(|&id| acceptors.contains(&PeerId(id)) == is_acceptor).unwrap();
    (find_server(true), find_server(false))
}

#[test]
fn server_cannot_make_itself_a_quorum() {
    let drive = Drive::start();
    let (acceptor, other_server) = select_servers(&drive);
    let build_change = |shard, servers: &[u32]| BeginGenerations(vec![(shard, create_acceptor_set(servers.to_vec()))]);
    for shard in [ShardId(0), ShardId::ROSTER] {
        assert_no_vote(&drive, acceptor, &build_change(shard, &[acceptor]), "at least 5 acceptors");
        assert_no_vote(&drive, other_server, &build_change(shard, &[1, 2, 3, 4, 5]), "acceptor of the roster");
        assert_no_vote(&drive, other_server, &CompleteGenerations(vec![(shard, 0)]), "acceptor of the roster");
        request_vote(&drive, acceptor, &build_change(shard, &[1, 2, 3, 4, 5])).unwrap();
    }

    drive.commit_change(0, &SetDraining([0, 4, 5].map(PeerId).into(), true));
    assert_no_vote(&drive, acceptor, &build_change(ShardId(0), &[1, 2]), "at least 3 acceptors");
    request_vote(&drive, acceptor, &build_change(ShardId(0), &[1, 2, 3])).unwrap();
}

#[test]
fn laptop_cannot_enrol_a_peer_but_such_a_record_of_an_earlier_release_stays_valid() {
    let drive = Drive::start();
    let enrolment = Enrol(drive.create_enrolment(&drive.create_terms(0, 1), 9));
    assert_no_vote(&drive, 6, &enrolment, "only servers and admins");
    drive.commit_change(6, &enrolment);
}

#[test]
fn server_cannot_finish_a_removal_with_unusable_grants() {
    let drive = Drive::start();
    let (acceptor, _) = select_servers(&drive);
    let removal = select_members(&[6]);
    drive.commit_change(0, &LockOut(removal.clone(), drive.create_rotation(&removal)));
    let (rotation, other) = (drive.create_rotation(&removal), drive.create_rotation(&removal));
    request_vote(&drive, acceptor, &Remove(removal.clone(), rotation.clone())).unwrap();

    let mut mixed_keys = rotation.clone();
    mixed_keys.grants[4] = other.grants[4].clone();
    for rotation in [mixed_keys, Rotation { sealed_predecessor: other.sealed_predecessor, ..rotation }] {
        assert_no_vote(&drive, acceptor, &Remove(removal.clone(), rotation), "unusable grant");
    }
}

/// Acceptors of different releases recompute each other's rotations.
#[test]
fn rotation_is_the_same_in_every_build() {
    let [current_key, new_key] = [[1; 32], [2; 32]].map(SecretKey::from_bytes);
    let rotation = Rotation::create(&Drive::start().get_roster(), &Removal::default(), &current_key, &new_key).unwrap();
    assert_eq!(hash_value("test", &rotation)[..8], [83, 149, 20, 171, 63, 16, 86, 120]);
}

#[test]
fn unsupported_feature_level_gets_no_vote_and_stops_the_roster() {
    let drive = Drive::start();
    assert_no_vote(&drive, 1, &EnableFeatures(SUPPORTED_FEATURE_LEVEL), "admin role");
    drive.commit_change(0, &EnableFeatures(SUPPORTED_FEATURE_LEVEL));
    let change = EnableFeatures(SUPPORTED_FEATURE_LEVEL + 1);
    assert_no_vote(&drive, 0, &change, "upgrade meshdrive");
    assert!(!drive.stores[0].is_upgrade_required());

    drive.assert_refused(0, &change, "upgrade meshdrive");
    assert!(drive.stores[0].is_upgrade_required());
    assert_eq!(drive.get_roster().version, 2);
}
