//! Tickets and growth.

use std::time::Duration;

use meshdrive_consensus::membership::Ticket;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{DriveError, DriveResult, InvitationRequest, RemovalRequest};
use meshdrive_core::roster::{PeerKind, Role};
use meshdrive_core::signing::Signer;
use meshdrive_roster::testing::create_peer_spec;
use meshdrive_roster::{JoinRequest, PeerSpec, TicketTerms};

use crate::fixture::{ADMIN, Drive, TIMEOUT, WRITER, create_identity, create_keyed_options, create_request};

const TTL: Duration = Duration::from_secs(300);

fn invite_servers(drive: &Drive, caller: u32, member: &str, role: Option<Role>) -> DriveResult<Ticket> {
    let request = InvitationRequest {
        role,
        max_uses: 6,
        ..InvitationRequest::new(member.to_owned(), PeerKind::Server, TTL.as_secs())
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
        let removal = drive.get_membership(ADMIN).remove_access(request, create_keyed_options(key, TIMEOUT));
        drive.simulation.block_on(removal).unwrap().key_version
    };
    assert_eq!(remove_writer("first"), 2);
    enrol_server(&drive, &invite_servers(&drive, ADMIN, "member-1", None).unwrap(), 7).unwrap();
    assert_eq!(remove_writer("first"), 2);
    assert!(remove_writer("second") > 2);
}

#[test]
fn keyed_removal_that_found_nobody_spares_a_later_bearer_of_the_name() {
    let drive = Drive::start(5);
    assert_eq!(drive.remove_members(ADMIN, &[WRITER], false), Ok(2));
    let remove_writer = || {
        let request = create_request(&[WRITER], false);
        drive
            .simulation
            .block_on(drive.get_membership(ADMIN).remove_access(request, create_keyed_options("key", TIMEOUT)))
    };
    assert_eq!(remove_writer().unwrap().key_version, 2);
    enrol_server(&drive, &invite_servers(&drive, ADMIN, "member-1", None).unwrap(), 7).unwrap();
    assert_eq!(remove_writer().unwrap().key_version, 2);
}

#[test]
fn keyed_removal_of_two_of_four_servers_spares_a_replacement() {
    // The short timeout of the first call ends it after its recovery, and before it has recorded anything else.
    for first_timeout in [TIMEOUT, Duration::from_millis(1)] {
        let drive = Drive::start(4);
        (4..6).for_each(|id| drive.crash_peer(id));
        let remove_servers = |timeout| {
            let peers = vec!["peer-4".to_owned(), "peer-5".to_owned()];
            let request = RemovalRequest { members: Vec::new(), peers, lost: true, force: false };
            drive
                .simulation
                .block_on(drive.get_membership(ADMIN).remove_access(request, create_keyed_options("key", timeout)))
        };
        assert_eq!(remove_servers(first_timeout).is_ok(), first_timeout == TIMEOUT);
        drive.simulation.run_for(TIMEOUT);
        let ticket = invite_servers(&drive, ADMIN, "ops", None).unwrap();
        let peer = create_peer_spec(PeerId(6), 6, PeerKind::Server, create_identity(6).get_public_key());
        let request = ticket.sign_request(PeerSpec { name: "peer-4".to_owned(), member: "ops".to_owned(), ..peer });
        drive.simulation.block_on(drive.get_membership(ADMIN).enrol_peer(request)).unwrap();
        assert_eq!(remove_servers(TIMEOUT).unwrap().key_version, 2);
        assert!(!drive.get_store(ADMIN).is_lost(PeerId(6)));
    }
}

/// Returns the request of peer `id` with a ticket that is signed but not recorded, as in release 0.1.0.
fn create_unlisted_request(drive: &Drive, member: &str, max_uses: u32, id: u32) -> JoinRequest {
    let (roster, ticket_signer) = (drive.get_roster(ADMIN), create_identity(100 + max_uses));
    let terms = TicketTerms {
        ticket_key: ticket_signer.get_public_key(),
        member: member.to_owned(),
        role: Role::Writer,
        kind: PeerKind::Laptop,
        max_uses,
        expires_at: i64::MAX,
        key_version: roster.key_version,
        issuer: PeerId(ADMIN),
    };
    let peer = create_peer_spec(PeerId(id), 0, PeerKind::Laptop, create_identity(id).get_public_key());
    let terms = terms.sign(roster.drive_id, &create_identity(ADMIN));
    JoinRequest::sign(roster.drive_id, terms, PeerSpec { member: member.to_owned(), ..peer }, &ticket_signer)
}

#[test]
fn removal_of_a_name_ends_its_tickets_that_the_roster_does_not_list() {
    let drive = Drive::start(5);
    assert_eq!(drive.remove_members(ADMIN, &[WRITER], false), Ok(2));
    let enrol_peer = |request| drive.simulation.block_on(drive.get_membership(2).enrol_peer(request));
    let (request, other_request) =
        (create_unlisted_request(&drive, "Member-1", 1, 7), create_unlisted_request(&drive, "ops", 1, 7));
    assert_eq!(drive.remove_members(ADMIN, &[WRITER], false), Ok(2));
    assert!(enrol_peer(request).unwrap_err().to_string().contains("revoked"));
    enrol_peer(other_request).unwrap();
    enrol_server(&drive, &invite_servers(&drive, ADMIN, "member-1", None).unwrap(), 8).unwrap();
}

#[test]
fn removal_of_a_name_that_has_never_joined_ends_its_tickets() {
    let drive = Drive::start(5);
    let enrol_peer = |request| drive.simulation.block_on(drive.get_membership(2).enrol_peer(request));
    let listed_ticket = invite_servers(&drive, ADMIN, "member-21", None).unwrap();
    for _ in 0..2 {
        let error = drive.remove_members(ADMIN, &[WRITER, 20, 21], false).unwrap_err();
        assert!(error.to_string().contains("no member \"member-20\""), "{error}");
    }
    assert!(
        enrol_peer(create_unlisted_request(&drive, "Member-20", 1, 7)).unwrap_err().to_string().contains("revoked")
    );
    assert_eq!((drive.get_roster(ADMIN).key_version, drive.get_store(ADMIN).list_open_tickets().len()), (1, 1));

    assert_eq!(drive.remove_members(ADMIN, &[21], false), Ok(1));
    assert!(enrol_server(&drive, &listed_ticket, 7).unwrap_err().to_string().contains("revoked"));
    enrol_server(&drive, &invite_servers(&drive, ADMIN, "member-20", None).unwrap(), 7).unwrap();
}

#[test]
fn unrecorded_ticket_is_listed_and_can_be_revoked_once_a_peer_has_joined_with_it() {
    let drive = Drive::start(5);
    let membership = drive.get_membership(ADMIN);
    let enrol_peer = |max_uses, id| {
        drive
            .simulation
            .block_on(drive.get_membership(2).enrol_peer(create_unlisted_request(&drive, "ana", max_uses, id)))
    };
    let list_tickets = || drive.simulation.block_on(membership.list_tickets(TIMEOUT)).unwrap();
    enrol_peer(1, 7).unwrap();
    enrol_peer(3, 8).unwrap();
    let [ticket] = &list_tickets()[..] else { panic!("expected one ticket") };
    assert_eq!((&ticket.member[..], ticket.remaining_uses), ("ana", 2));
    drive.simulation.block_on(membership.revoke_ticket(&ticket.id, TIMEOUT)).unwrap();
    assert!(list_tickets().is_empty());
    assert!(enrol_peer(3, 9).unwrap_err().to_string().contains("revoked"));
}
