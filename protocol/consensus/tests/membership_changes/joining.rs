//! Tickets and growth.

use std::time::Duration;

use meshdrive_consensus::membership::Ticket;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{DriveError, DriveResult, InvitationRequest, RemovalRequest};
use meshdrive_core::roster::{PeerKind, Role};
use meshdrive_core::signing::Signer;
use meshdrive_roster::PeerSpec;
use meshdrive_roster::testing::create_peer_spec;

use crate::fixture::{ADMIN, Drive, TIMEOUT, WRITER, create_identity};

const TTL: Duration = Duration::from_secs(300);

fn invite_servers(drive: &Drive, caller: u32, member: &str, role: Option<Role>) -> DriveResult<Ticket> {
    let request = InvitationRequest {
        member: member.to_owned(),
        role,
        kind: PeerKind::Server,
        max_uses: 6,
        ttl_seconds: TTL.as_secs(),
    };
    Ok(drive
        .simulation
        .block_on(drive.get_membership(caller).create_invitation(request, TIMEOUT))?
        .ticket
        .parse()
        .unwrap())
}

fn enrol_server(drive: &Drive, ticket: &Ticket, id: u32) -> DriveResult<()> {
    let peer = create_peer_spec(PeerId(id), id as u16, PeerKind::Server, create_identity(id).get_public_key());
    let request = ticket.sign_request(PeerSpec { member: ticket.signed_terms.terms.member.clone(), ..peer });
    drive.simulation.block_on(drive.get_membership(2).enrol_peer(request))
}

#[test]
fn drive_grows_from_one_server_and_uses_only_started_ones() {
    let mut drive = Drive::start(1);
    let ticket = invite_servers(&drive, ADMIN, "ops", None).unwrap();
    for id in 3..9 {
        enrol_server(&drive, &ticket, id).unwrap();
        enrol_server(&drive, &ticket, id).unwrap();
    }
    assert!(enrol_server(&drive, &ticket, 9).unwrap_err().to_string().contains("limit of 6 uses"));
    drive.simulation.run_for(TIMEOUT);
    assert_eq!(drive.count_shards(3), 0);
    for id in 3..9 {
        drive.start_joined_peer(id);
        drive.simulation.run_for(TIMEOUT);
        assert!(drive.count_shards(id) > 0, "server {id} has no shard");
        let position_count: usize = (2..9).map(|server| drive.count_shards(server)).sum();
        assert_eq!(position_count, 9 * (id as usize - 1).min(5));
    }
}

#[test]
fn ticket_needs_an_admin_and_ends_with_its_ttl_or_a_removal() {
    let drive = Drive::start(5);
    assert!(matches!(invite_servers(&drive, WRITER, "ops", None), Err(DriveError::Forbidden(_))));
    assert!(matches!(
        invite_servers(&drive, ADMIN, "member-0", Some(Role::Reader)),
        Err(DriveError::InvalidRequest(_))
    ));

    let ticket = invite_servers(&drive, ADMIN, "ops", None).unwrap();
    drive.simulation.run_for(TTL + TIMEOUT);
    assert!(enrol_server(&drive, &ticket, 7).unwrap_err().to_string().contains("expired"));

    let ticket = invite_servers(&drive, ADMIN, "member-1", None).unwrap();
    drive.remove_members(ADMIN, &[WRITER], false).unwrap();
    assert!(enrol_server(&drive, &ticket, 7).unwrap_err().to_string().contains("revoked"));
}

#[test]
fn one_wrong_clock_neither_extends_nor_shortens_a_ticket() {
    for (server_count, peer, offset_days) in [(5, 2, -400), (5, 2, 400), (3, 2, -400), (3, 2, 400), (5, ADMIN, 400)] {
        let drive = Drive::start(server_count);
        drive.simulation.set_wall_clock_offset(PeerId(peer), offset_days * 86_400_000_000_000);
        let ticket = invite_servers(&drive, ADMIN, "ops", None).unwrap();
        enrol_server(&drive, &ticket, 7).unwrap();
        drive.simulation.run_for(TTL + TIMEOUT);
        assert!(enrol_server(&drive, &ticket, 8).unwrap_err().to_string().contains("expired"));
    }
}

#[test]
fn ticket_does_not_enrol_a_peer_with_a_higher_role() {
    let drive = Drive::start(5);
    let ticket = invite_servers(&drive, ADMIN, "carol", Some(Role::Reader)).unwrap();
    enrol_server(&drive, &ticket, 7).unwrap();
    drive.simulation.block_on(drive.get_membership(ADMIN).set_role("carol", Role::Admin, TIMEOUT)).unwrap();
    assert!(enrol_server(&drive, &ticket, 8).unwrap_err().to_string().contains("higher role"));
}

#[test]
fn ticket_text_survives_wrapping_and_detects_damage() {
    let ticket = invite_servers(&Drive::start(3), ADMIN, "ops", None).unwrap();
    let text = ticket.to_string();
    assert_eq!(format!(" {}\r\n{}\n", &text[..70], text[70..].to_uppercase()).parse(), Ok(ticket));
    for index in 0..text.len() {
        assert!(text[..index].parse::<Ticket>().is_err());
        let replacement = if text[index..].starts_with('a') { 'b' } else { 'a' };
        assert!(format!("{}{replacement}{}", &text[..index], &text[index + 1..]).parse::<Ticket>().is_err());
    }
}

#[test]
fn removal_of_a_name_that_was_invited_again_revokes_its_ticket() {
    let drive = Drive::start(5);
    assert_eq!(drive.remove_members(ADMIN, &[WRITER], false), Ok(2));
    let ticket = invite_servers(&drive, ADMIN, "Member-1", None).unwrap();
    let other_ticket = invite_servers(&drive, ADMIN, "ops", None).unwrap();
    assert_eq!(drive.remove_members(ADMIN, &[WRITER], false), Ok(2));
    assert!(enrol_server(&drive, &ticket, 7).unwrap_err().to_string().contains("revoked"));
    enrol_server(&drive, &other_ticket, 7).unwrap();
}

#[test]
fn removal_that_is_repeated_with_its_key_spares_a_new_bearer_of_the_name() {
    let drive = Drive::start(5);
    let remove_writer = |key| {
        let request = RemovalRequest { members: vec!["member-1".to_owned()], ..RemovalRequest::default() };
        let removal = drive.get_membership(ADMIN).remove_access_with_key(request, Some(key), TIMEOUT);
        drive.simulation.block_on(removal).unwrap().key_version
    };
    assert_eq!(remove_writer("first"), 2);
    enrol_server(&drive, &invite_servers(&drive, ADMIN, "member-1", None).unwrap(), 7).unwrap();
    assert_eq!(remove_writer("first"), 2);
    assert!(remove_writer("second") > 2);
}
