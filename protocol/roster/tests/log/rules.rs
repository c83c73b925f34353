//! Authorisation of changes, and the keys that they grant.

use meshdrive_core::ids::{MemberId, PeerId, ShardId, SiteId};
use meshdrive_core::roster::{AcceptorSet, LinkClass, PeerKind, Role};
use meshdrive_roster::RosterChange::{
    BeginGenerations, BeginRemoval, ChangeSite, CompleteGenerations, Enrol, ReclassifySites, Remove, SetDraining,
    SetRole,
};
use meshdrive_roster::{Removal, SiteSettings, TicketTerms};

use crate::fixture::{Drive, select_members};

pub fn create_acceptor_set(acceptors: impl IntoIterator<Item = u32>) -> AcceptorSet {
    AcceptorSet { acceptors: acceptors.into_iter().map(PeerId).collect(), boot_ids: Vec::new() }
}

#[test]
fn removed_members_get_no_later_key_and_a_later_member_gets_every_key() {
    let drive = Drive::start();
    drive.commit_change(0, &drive.create_removal(&[6, 7]));
    drive.commit_change(0, &drive.create_removal(&[8]));
    drive.commit_change(1, &Enrol(drive.create_enrolment(&drive.create_terms(0, 1), 9)));
    let joined = drive.start_store(9, &drive.stores[1].export_genesis(4).unwrap());
    for (store, newest_key_version) in
        [(&drive.stores[6], 1), (&drive.stores[7], 1), (&drive.stores[8], 2), (&joined, 3)]
    {
        drive.simulation.block_on(store.add_record(drive.stores[0].get_head(), PeerId(0))).unwrap();
        for key_version in 1..=3 {
            let expected = drive.stores[0].get_drive_key(key_version).unwrap();
            assert_eq!(store.get_drive_key(key_version), (key_version <= newest_key_version).then_some(expected));
        }
    }
    assert_ne!(joined.get_drive_key(2), joined.get_drive_key(3));
    assert_eq!((joined.get_drive_key(0), joined.get_drive_key(4)), (None, None));
    assert_eq!(joined.get_roster().get_role_at(PeerId(9), 4), Some(Role::Reader));
}

#[test]
fn rotation_must_cover_exactly_the_remaining_peers() {
    let drive = Drive::start();
    for excluded in [&[][..], &[6, 7]] {
        drive.assert_refused(
            0,
            &Remove(select_members(&[6]), drive.create_rotation(&select_members(excluded))),
            "exactly",
        );
    }
}

#[test]
fn only_admins_change_membership_and_the_last_admin_stays() {
    let drive = Drive::start();
    drive.assert_refused(1, &drive.create_removal(&[6]), "admin role");
    drive.assert_refused(1, &BeginRemoval(select_members(&[2])), "admin role");
    drive.assert_refused(6, &SetRole(MemberId(6), Role::Admin, None), "admin role");
    drive.assert_refused(1, &SetDraining(vec![PeerId(2)], true), "admin role");
    drive.assert_refused(0, &drive.create_removal(&[0]), "last admin");
    drive.assert_refused(0, &drive.create_removal(&[99]), "unknown or removed");
    drive.assert_refused(0, &SetRole(MemberId(0), Role::Writer, None), "last admin");
    drive.commit_change(0, &SetRole(MemberId(6), Role::Admin, None));
    drive.assert_refused(6, &drive.create_removal(&[6]), "cannot remove itself");
    drive.assert_refused(6, &SetRole(MemberId(0), Role::Reader, None), "rotates the key");
    drive.commit_change(6, &SetRole(MemberId(0), Role::Reader, Some(drive.create_rotation(&Removal::default()))));
    drive.assert_refused(0, &drive.create_removal(&[7]), "admin role");
}

#[test]
fn ticket_is_bound_to_its_terms_uses_and_key_version() {
    let drive = Drive::start();
    drive.assert_refused(1, &Enrol(drive.create_enrolment(&drive.create_terms(1, 1), 9)), "current admin");
    let terms = drive.create_terms(0, 2);
    let mut altered = drive.create_enrolment(&terms, 9);
    altered.request.peer.name = "other".to_owned();
    drive.assert_refused(1, &Enrol(altered.clone()), "ticket's key");
    altered.request.ticket.terms.role = Role::Admin;
    drive.assert_refused(1, &Enrol(altered), "current admin");
    let server_terms = TicketTerms { kind: PeerKind::Server, ..terms.clone() };
    drive.assert_refused(1, &Enrol(drive.create_enrolment(&server_terms, 9)), "kind of peer");

    drive.commit_change(1, &Enrol(drive.create_enrolment(&terms, 9)));
    drive.assert_refused(1, &Enrol(drive.create_enrolment(&terms, 9)), "duplicate peer name");
    drive.commit_change(1, &Enrol(drive.create_enrolment(&terms, 10)));
    drive.assert_refused(1, &Enrol(drive.create_enrolment(&terms, 11)), "limit of 2 uses");

    drive.commit_change(0, &drive.create_removal(&[9]));
    drive.assert_refused(1, &Enrol(drive.create_enrolment(&terms, 11)), "revoked");
    drive.assert_refused(
        1,
        &Enrol(drive.create_enrolment(&drive.create_terms(0, 1), 9)),
        "was the key of another peer",
    );
}

#[test]
fn server_finishes_a_pending_removal_only_after_the_handover() {
    let drive = Drive::start();
    drive.commit_change(0, &SetRole(MemberId(5), Role::Admin, None));
    drive.commit_change(0, &BeginGenerations(vec![(ShardId(0), create_acceptor_set(1..6))]));
    drive.commit_change(0, &CompleteGenerations(vec![(ShardId(0), 1)]));
    drive.commit_change(0, &BeginRemoval(select_members(&[5])));
    drive.assert_refused(5, &BeginRemoval(select_members(&[0])), "being removed");
    drive.assert_refused(1, &Enrol(drive.create_enrolment(&drive.create_terms(5, 1), 9)), "being removed");
    drive.assert_refused(0, &SetRole(MemberId(0), Role::Writer, None), "last admin");
    drive.assert_refused(0, &SetDraining(vec![PeerId(5)], false), "being removed");
    drive.assert_refused(1, &BeginGenerations(vec![(ShardId(0), create_acceptor_set(1..6))]), "not draining");
    drive.commit_change(1, &BeginGenerations(vec![(ShardId(0), create_acceptor_set(0..5))]));
    drive.assert_refused(1, &drive.create_removal(&[5]), "while it is an acceptor");
    drive.assert_refused(1, &drive.create_removal(&[5, 6]), "admin role");
}

#[test]
fn shard_has_one_handover_at_a_time() {
    let drive = Drive::start();
    let begin = BeginGenerations(vec![(ShardId(1), create_acceptor_set(0..5))]);
    drive.assert_refused(6, &begin, "only servers and admins");
    drive.assert_refused(1, &BeginGenerations(vec![(ShardId(1), create_acceptor_set(2..7))]), "distinct servers");
    drive.assert_refused(1, &BeginGenerations(vec![(ShardId(4), create_acceptor_set(0..5))]), "does not exist");
    drive.commit_change(1, &begin);
    drive.assert_refused(1, &begin, "incomplete");
    drive.assert_refused(1, &CompleteGenerations(vec![(ShardId(1), 2)]), "not the newest");
    drive.commit_change(1, &CompleteGenerations(vec![(ShardId(1), 1)]));
    drive.commit_change(1, &begin);
}

#[test]
fn record_needs_a_quorum_of_the_current_acceptors() {
    let drive = Drive::start();
    let mut record = drive.certify_change(0, &drive.create_removal(&[6]));
    record.votes.pop();
    assert!(drive.add_record(record).unwrap_err().to_string().contains("not a quorum"));
    drive.commit_change(1, &BeginGenerations(vec![(ShardId::ROSTER, create_acceptor_set(0..5))]));
    drive.assert_refused(0, &drive.create_removal(&[6]), "votes of generation 1");
}

#[test]
fn measured_class_is_reversible_and_never_replaces_a_declared_one() {
    let (drive, site) = (Drive::start(), SiteId(1));
    let get_links = || (drive.get_roster().sites[1].link, drive.get_roster().get_declared_site(site).link);
    let reclassify_site = |link| ReclassifySites(vec![(site, link)]);
    drive.assert_refused(6, &reclassify_site(LinkClass::Lte), "only a server");
    drive.assert_refused(1, &ReclassifySites(vec![(SiteId(99), LinkClass::Lte)]), "does not exist");
    for link in [LinkClass::Lte, LinkClass::Fibre, LinkClass::Geo] {
        drive.commit_change(1, &reclassify_site(link));
        assert_eq!(get_links(), (link, LinkClass::Fibre));
    }
    drive.commit_change(1, &ChangeSite(site, SiteSettings { link: Some(LinkClass::Starlink), inbound: None }));
    assert_eq!(get_links(), (LinkClass::Starlink, LinkClass::Starlink));
    drive.assert_refused(1, &reclassify_site(LinkClass::Fibre), "declared link class");
}
