//! Removal of members, with and without servers.

use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{DriveError, SettingsChange};
use meshdrive_core::roster::Role;
use meshdrive_roster::SiteSettings;

use crate::fixture::{ADMIN, Drive, TIMEOUT, WRITER, create_request};

#[test]
fn removal_needs_an_admin_and_can_be_repeated() {
    let drive = Drive::start(5);
    assert!(matches!(drive.remove_members(2, &[WRITER], false), Err(DriveError::Forbidden(_))));
    assert!(matches!(drive.remove_members(ADMIN, &[WRITER, 99], false), Err(DriveError::NotFound { .. })));
    assert!(matches!(drive.remove_members(ADMIN, &[ADMIN], false), Err(DriveError::InvalidRequest(_))));
    assert_eq!(drive.remove_members(ADMIN, &[WRITER], false), Ok(2));
    assert_eq!(drive.remove_members(ADMIN, &[WRITER], false), Ok(2));
    assert_eq!(drive.get_membership(2).list_members().len(), 6);
}

#[test]
fn removal_returns_9_seconds_after_the_serving_process_had_its_record() {
    let mut drive = Drive::start(5);
    for (is_restarted, expected_seconds) in [(false, 9), (false, 0), (true, 9)] {
        if is_restarted {
            drive.start_peer(ADMIN);
        }
        let start_time = drive.simulation.get_time();
        let removal = drive.get_membership(ADMIN).remove_access(create_request(&[WRITER], false), TIMEOUT / 5);
        assert_eq!(drive.simulation.block_on(removal).unwrap().key_version, 2);
        assert_eq!((drive.simulation.get_time() - start_time).as_secs(), expected_seconds);
    }
}

#[test]
fn only_revoking_write_permission_rotates_the_key() {
    let drive = Drive::start(5);
    for (role, expected) in [(Role::Admin, 1), (Role::Reader, 2), (Role::Reader, 2), (Role::Writer, 2)] {
        let rotation = drive.simulation.block_on(drive.get_membership(ADMIN).set_role("Member-1", role, TIMEOUT));
        assert_eq!(rotation.unwrap().key_version, expected);
        assert_eq!(drive.get_membership(ADMIN).list_members()[1].role, role);
    }
}

#[test]
fn members_with_servers_leave_in_two_rotations() {
    let drive = Drive::start(7);
    assert_eq!(drive.remove_members(ADMIN, &[WRITER, 2, 3, 4], false), Ok(3));
    let expected: Vec<_> = (5..9).map(PeerId).collect();
    assert!(drive.get_roster(ADMIN).iterate_shards().all(|(_, shard)| shard.get_acceptor_set().acceptors == expected));
}

#[test]
fn servers_finish_a_removal_after_the_admin_peer_dies() {
    let drive = Drive::start(7);
    let admin = drive.get_membership(ADMIN).clone();
    let _reply = drive
        .simulation
        .spawn_on(PeerId(ADMIN), async move { admin.remove_access(create_request(&[2], false), TIMEOUT).await });
    assert!(drive.simulation.run_until(TIMEOUT, || drive.get_roster(3).key_version > 1));
    drive.crash_peer(ADMIN);
    assert_eq!(drive.list_problem_codes(3), ["removal_pending", "single_admin_peer"]);
    drive.simulation.run_for(TIMEOUT * 2);
    assert_eq!(drive.get_roster(WRITER).key_version, 3);
    assert_eq!(drive.list_problem_codes(3), ["single_admin_peer"]);
}

#[test]
fn server_is_removed_only_after_its_replicas_are_copied() {
    let drive = Drive::start(6);
    drive.set_remaining_replicas(1);
    assert_eq!(drive.remove_members(ADMIN, &[2], false), Err(DriveError::OutcomeUnknown));
    assert_eq!((drive.count_shards(2), drive.get_roster(ADMIN).key_version), (0, 2));
    drive.set_remaining_replicas(0);
    assert_eq!(drive.remove_members(ADMIN, &[2], false), Ok(3));
}

#[test]
fn member_is_locked_out_while_its_server_drains() {
    let drive = Drive::start(6);
    drive.set_remaining_replicas(1);
    let set_role =
        |member, role| drive.simulation.block_on(drive.get_membership(ADMIN).set_role(member, role, TIMEOUT));
    for _ in 0..2 {
        assert_eq!(drive.remove_members(ADMIN, &[WRITER, 2], false), Err(DriveError::OutcomeUnknown));
    }
    let roster = drive.get_roster(2);
    assert_eq!(roster.key_version, 2);
    assert_eq!([WRITER, 2].map(|id| roster.get_role_at(PeerId(id), roster.version)), [None, Some(Role::Reader)]);
    assert!(set_role("member-2", Role::Writer).unwrap_err().to_string().contains("being removed"));

    assert_eq!(set_role("member-3", Role::Reader).unwrap().key_version, 3);
    drive.set_remaining_replicas(0);
    assert_eq!(drive.remove_members(ADMIN, &[2], false), Ok(4));
    drive.simulation.run_for(TIMEOUT * 3);
    let count_keys = |id| (1..=4).filter_map(|key_version| drive.get_store(id).get_drive_key(key_version)).count();
    assert_eq!([WRITER, 2, 3].map(count_keys), [1, 1, 4]);
}

#[test]
fn reachable_server_without_shards_cannot_delay_its_removal_as_lost() {
    let drive = Drive::start(6);
    drive.set_remaining_replicas(1);
    assert_eq!(drive.remove_members(ADMIN, &[2], false), Err(DriveError::OutcomeUnknown));
    assert_eq!(drive.remove_members(ADMIN, &[2], true), Ok(3));
}

#[test]
fn lost_statement_unblocks_a_cold_start_and_is_refused_for_a_reachable_server() {
    let mut drive = Drive::start(5);
    assert!(drive.remove_members(ADMIN, &[6], true).unwrap_err().to_string().contains("is reachable"));
    (2..7).for_each(|id| drive.crash_peer(id));
    (2..6).for_each(|id| drive.start_peer(id));
    assert!(matches!(drive.remove_members(ADMIN, &[6], false), Err(DriveError::Unavailable(_))));
    assert_eq!(drive.remove_members(ADMIN, &[6], true), Ok(3));
}

#[test]
fn removal_reports_the_shards_that_its_cutover_waits_for() {
    let drive = Drive::start(12);
    let roster = drive.get_roster(ADMIN);
    let roster_acceptors = &roster.roster_shard.get_acceptor_set().acceptors;
    (2..14).filter(|&id| !roster_acceptors.contains(&PeerId(id))).for_each(|id| drive.isolate_peer(id));
    assert_eq!(drive.remove_members(ADMIN, &[WRITER], false), Err(DriveError::OutcomeUnknown));
    assert_eq!(drive.list_problem_codes(ADMIN), ["no_quorum", "single_admin_peer", "cutover_pending"]);
    drive.heal_network();
    drive.simulation.run_for(TIMEOUT * 3);
    assert_eq!(drive.list_problem_codes(ADMIN), ["single_admin_peer"]);
}

#[test]
fn last_server_that_accepts_inbound_connections_cannot_be_retired() {
    let drive = Drive::start(6);
    let roster = drive.get_roster(ADMIN);
    for server in roster.iterate_servers().skip(2) {
        let settings = SiteSettings { link: None, inbound: Some(false) };
        drive
            .simulation
            .block_on(drive.get_membership(ADMIN).change_site(&roster.get_site(server).name, settings))
            .unwrap();
    }
    assert_eq!(drive.remove_peers(&[2], false), Ok(2));
    assert!(drive.remove_peers(&[3], false).unwrap_err().to_string().contains("inbound"));
}

#[test]
fn last_server_that_accepts_inbound_connections_keeps_its_site_and_its_setting() {
    let drive = Drive::start(5);
    let (roster, membership) = (drive.get_roster(ADMIN), drive.get_membership(ADMIN));
    let get_site_name = |id| roster.get_site(roster.get_peer(PeerId(id)).unwrap()).name.clone();
    let change_settings = |change| drive.simulation.block_on(membership.change_settings(change, TIMEOUT));
    let close_site =
        |id| change_settings(SettingsChange::Site { name: get_site_name(id), link: None, inbound: Some(false) });
    (3..7).for_each(|id| close_site(id).unwrap());
    let version = drive.get_roster(ADMIN).version;
    let results = [
        close_site(2),
        change_settings(SettingsChange::Peer {
            name: "peer-2".to_owned(),
            site: Some(get_site_name(3)),
            address: None,
        }),
        drive
            .simulation
            .block_on(membership.change_site(&get_site_name(2), SiteSettings { link: None, inbound: Some(false) })),
    ];
    results.into_iter().for_each(|result| assert!(result.unwrap_err().to_string().contains("inbound")));
    assert_eq!(drive.get_roster(ADMIN).version, version);
}

#[test]
#[should_panic(expected = "the removed member has the key that hashes new names")]
fn removed_member_cannot_hash_a_guessed_name() {
    let drive = Drive::start(5);
    let known_key = drive.get_store(WRITER).get_naming_key().unwrap();
    drive.remove_members(ADMIN, &[WRITER], false).unwrap();
    let keys = [known_key, drive.get_store(ADMIN).get_naming_key().unwrap()];
    let [guessed_hash, stored_hash] = keys.map(|key| key.hash_value("name", &"plan"));
    assert!(guessed_hash != stored_hash, "the removed member has the key that hashes new names");
}
