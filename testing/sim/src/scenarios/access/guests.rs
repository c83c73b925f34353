//! Guests, and memberships that end by themselves.

use meshdrive_consensus::membership::Ticket;
use meshdrive_core::access::EVERYONE;
use meshdrive_core::interface::InvitationRequest;
use meshdrive_core::roster::PeerKind;

use super::*;

pub(super) const GUEST: PeerId = PeerId(SERVER_COUNT + LAPTOP_COUNT);

impl Office {
    pub(super) fn invite_guest(&self, member_ttl_seconds: Option<u64>) -> Ticket {
        let defaults = InvitationRequest::new(self.get_member(GUEST), PeerKind::Laptop, 3600);
        let request = InvitationRequest { guest: true, member_ttl_seconds, ..defaults };
        let invitation =
            self.simulation.block_on(self.get_peer(ADMIN).membership.create_invitation(request, CALL_TIMEOUT));
        invitation.unwrap().ticket.parse().unwrap()
    }

    pub(super) fn enrol_guest(&self, ticket: &Ticket) -> DriveResult<()> {
        let (server, spec) = (self.get_peer(SERVER), self.cluster.plan.topology.describe_peer(GUEST, PeerKind::Laptop));
        self.simulation.block_on(server.membership.enrol_peer(ticket.sign_request(spec)))?;
        let genesis = server.roster.export_genesis(server.roster.get_roster().version).unwrap();
        self.cluster.provision_peer(GUEST, Arc::new(genesis));
        self.simulation.run_for(GRANT_DURATION);
        Ok(())
    }
}

#[test]
fn guest_has_only_its_volumes_until_it_expires_without_an_admin() -> DriveResult<()> {
    const TTL: Duration = Duration::from_secs(120);
    for has_home in [false, true] {
        let office = Office::start(1);
        for (name, has_home) in [("north", has_home), ("staff", false)] {
            office.create_volume(name, has_home, &[]);
            office.set_access(name, EVERYONE, Some(Write));
        }
        ["north/plan", "staff/plan", "plan"]
            .iter()
            .try_for_each(|path| office.append_text(ALICE, path, "a").map(drop))?;
        let (start_time, ticket) = (office.simulation.get_time(), office.invite_guest(Some(TTL.as_secs())));
        office.set_access("north", &office.get_member(GUEST), Some(Write));
        office.cluster.stop_peer(ADMIN, World::crash_peer);
        office.enrol_guest(&ticket)?;
        let guest = office.get_peer(GUEST);
        let mut events = office.simulation.block_on(guest.subscribe_events(""))?;
        office.append_text(ALICE, "plan", "b")?;
        office.append_text(GUEST, "north/survey/points", "g")?;
        assert!(office.simulation.block_on(events.next()).unwrap()?.path.as_str().starts_with("north/survey"));
        assert_eq!([office.read_text(GUEST, "north/plan")?, office.read_text(BOB, "north/survey/points")?], ["a", "g"]);
        assert_eq!(office.list_names(GUEST, "")?, ["north"]);
        assert_eq!(office.query_paths(GUEST, "")?, ["north", "north/plan", "north/survey", "north/survey/points"]);
        for path in ["staff/plan", "plan"] {
            assert_forbidden(office.read_text(GUEST, path));
            assert_forbidden(office.append_text(GUEST, path, "g"));
        }
        assert!(guest.roster.get_drive_key(1).is_none());
        let is_removed = || office.cluster.find_newest_roster().get_peer(GUEST).unwrap().removed_at.is_some();
        assert!(office.simulation.run_until(TTL, is_removed));
        assert!((office.simulation.get_time() - start_time).abs_diff(TTL) < GRANT_DURATION);
        office.simulation.run_for(GRANT_DURATION);
        let saved = office.append_text(ALICE, "north/plan", "b")?;
        assert!(guest.roster.get_manifest_key(saved.file_id.0.directory, saved.key_version).is_none());
        assert_eq!(office.read_text(BOB, "north/plan")?, "ab");
        office.assert_no_violation();
    }
    Ok(())
}

#[test]
fn guest_becomes_neither_an_admin_nor_a_member_after_its_expiry() {
    let office = Office::start(1);
    let (ticket, membership) = (office.invite_guest(Some(30)), office.get_peer(ADMIN).membership.clone());
    assert!(
        office.simulation.block_on(membership.set_role(&office.get_member(GUEST), Role::Admin, CALL_TIMEOUT)).is_err()
    );
    for peer in [ADMIN, PeerId(1)] {
        let member = office.get_member(peer);
        assert!(office.simulation.block_on(membership.set_member_expiry(&member, Some(0), CALL_TIMEOUT)).is_err());
    }
    office.simulation.run_for(CALL_TIMEOUT);
    assert_forbidden(office.enrol_guest(&ticket));
}

#[test]
fn new_peer_waits_for_a_key_holder_and_pins_the_rest_meanwhile() -> DriveResult<()> {
    let office = Office::start(1);
    office.create_volume("hr", false, &[(ALICE, Write)]);
    office.create_volume("north", false, &[(BOB, Write)]);
    office.append_text(ALICE, "hr/a", "secret")?;
    office.append_text(BOB, "north/a", "x")?;
    let ticket = office.invite_guest(None);
    ["hr", "north"].into_iter().for_each(|volume| office.set_access(volume, &office.get_member(GUEST), Some(Read)));
    [ADMIN, ALICE].into_iter().for_each(|peer| office.cluster.stop_peer(peer, World::crash_peer));
    office.enrol_guest(&ticket)?;
    assert!(matches!(office.read_text(GUEST, "hr/a"), Err(DriveError::CatchingUp(_))));
    let guest = office.get_peer(GUEST);
    office.simulation.block_on(guest.add_pin(&DrivePath::ROOT))?;
    let describe_pin = || {
        office.simulation.run_for(CALL_TIMEOUT);
        let pin = office.simulation.block_on(guest.list_pins()).unwrap().remove(0);
        (pin.local_bytes, pin.complete)
    };
    assert_eq!(describe_pin(), (1, false));
    office.cluster.start_peer(ALICE);
    assert_eq!(describe_pin(), (7, true));
    Ok(())
}
