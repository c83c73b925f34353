//! Which changes end a recorded ticket.

use meshdrive_roster::RosterChange::{ChangeTickets, Enrol, Remove};
use meshdrive_roster::{Removal, TicketTerms};

use crate::fixture::Drive;

fn issue_ticket(drive: &Drive, member: &str, max_uses: u32) -> TicketTerms {
    let terms = TicketTerms { member: member.to_owned(), ..drive.create_terms(0, max_uses) };
    drive.commit_change(0, &ChangeTickets { issued: Some(terms.clone()), revoked: Vec::new() });
    terms
}

#[test]
fn recorded_ticket_keeps_its_use_count_through_the_removal_of_another_member() {
    let drive = Drive::start();
    let terms = issue_ticket(&drive, "invited", 2);
    drive.commit_change(1, &Enrol(drive.create_enrolment(&terms, 9)));
    drive.commit_change(0, &drive.create_removal(&[6]));
    drive.commit_change(1, &Enrol(drive.create_enrolment(&terms, 10)));
    drive.assert_refused(1, &Enrol(drive.create_enrolment(&terms, 11)), "spent");
}

#[test]
fn revoked_ticket_stays_revoked_after_a_rotation() {
    let drive = Drive::start();
    let terms = issue_ticket(&drive, "invited", 1);
    let revocation = ChangeTickets { issued: None, revoked: vec![terms.ticket_key] };
    drive.assert_refused(1, &revocation, "admin role");
    drive.commit_change(0, &revocation);
    drive.assert_refused(1, &Enrol(drive.create_enrolment(&terms, 9)), "revoked");
    drive.commit_change(0, &drive.create_removal(&[6]));
    drive.assert_refused(1, &Enrol(drive.create_enrolment(&terms, 9)), "revoked");
}

#[test]
fn removal_of_a_member_without_peers_revokes_its_ticket() {
    let drive = Drive::start();
    let laptop = drive.get_roster().peers[6].clone();
    let removal = Removal { members: Vec::new(), peers: vec![laptop.id] };
    drive.commit_change(0, &Remove(removal.clone(), drive.create_rotation(&removal)));
    issue_ticket(&drive, &drive.get_roster().get_member(&laptop).name, 1);
    assert_eq!(drive.stores[0].list_open_tickets().len(), 1);
    drive.commit_change(0, &drive.create_removal(&[laptop.member.0]));
    assert_eq!(drive.stores[0].list_open_tickets(), []);
}

/// The previous release votes for this enrolment. If this one refused it, a rolling upgrade could block the slot for good.
#[test]
fn unrecorded_ticket_ends_with_its_name_and_not_with_its_key() {
    let drive = Drive::start();
    let terms = TicketTerms { member: "invited".to_owned(), ..drive.create_terms(0, 5) };
    drive.commit_change(1, &Enrol(drive.create_enrolment(&terms, 9)));
    drive.commit_change(0, &ChangeTickets { issued: None, revoked: vec![terms.ticket_key] });
    drive.stores[1].validate_change(&Enrol(drive.create_enrolment(&terms, 10))).unwrap();
    drive.commit_change(0, &ChangeTickets { issued: None, revoked: drive.stores[0].list_revocation_keys(&terms) });
    let error = drive.stores[1].validate_change(&Enrol(drive.create_enrolment(&terms, 10))).unwrap_err();
    assert!(error.to_string().contains("revoked"), "{error}");
}
