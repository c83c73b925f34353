//! The retry of an admin's call with its idempotency key.

use meshdrive_consensus::membership::{Membership, Ticket};
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{ChangeOptions, DriveError, DriveResult, InvitationRequest, SettingsChange};
use meshdrive_core::roster::{LinkClass, PeerKind, Role, Roster};
use meshdrive_core::signing::Signer;
use meshdrive_roster::PeerSpec;
use meshdrive_roster::testing::create_peer_spec;

use crate::fixture::{ADMIN, Drive, TIMEOUT, create_identity, create_keyed_options};

/// A second laptop of the admin's member.
const SIBLING: u32 = 7;

fn create_invitation(drive: &Drive, caller: u32, options: ChangeOptions) -> DriveResult<Ticket> {
    let member = "member-0".to_owned();
    let request = InvitationRequest::new(member, PeerKind::Laptop, 3600);
    let invitation = drive.simulation.block_on(drive.get_membership(caller).create_invitation(request, options))?;
    Ok(invitation.ticket.parse().unwrap())
}

fn start_drive_with_sibling() -> Drive {
    let mut drive = Drive::start(5);
    let peer = create_peer_spec(PeerId(SIBLING), 0, PeerKind::Laptop, create_identity(SIBLING).get_public_key());
    let ticket = create_invitation(&drive, ADMIN, TIMEOUT.into()).unwrap();
    let request = ticket.sign_request(PeerSpec { member: "member-0".to_owned(), ..peer });
    drive.simulation.block_on(drive.get_membership(ADMIN).enrol_peer(request)).unwrap();
    drive.start_joined_peer(SIBLING);
    drive.simulation.run_for(TIMEOUT);
    drive
}

/// `set_value` switches one property, which `get_value` reads. A keyed call sets it, another call resets it, and the
/// retry of the first must leave it so, whether or not the first had anything to change.
fn verify_retry_changes_nothing(
    set_value: impl AsyncFn(&std::sync::Arc<Membership>, bool, ChangeOptions) -> DriveResult<()>,
    get_value: impl Fn(&Roster) -> bool,
) {
    let drive = start_drive_with_sibling();
    let call = |caller, value, options| {
        drive.simulation.block_on(set_value(drive.get_membership(caller), value, options)).unwrap();
        get_value(&drive.get_roster(caller))
    };
    for (key, initial_value) in [("with effect", false), ("without effect", true)] {
        assert_eq!(call(ADMIN, initial_value, TIMEOUT.into()), initial_value);
        assert!(call(ADMIN, true, create_keyed_options(key, TIMEOUT)));
        assert!(!call(ADMIN, false, TIMEOUT.into()));
        for caller in [ADMIN, SIBLING] {
            assert!(!call(caller, true, create_keyed_options(key, TIMEOUT)), "{key}, through peer {caller}");
        }
    }
}

#[test]
fn retry_of_a_promotion_undoes_no_demotion() {
    verify_retry_changes_nothing(
        async |membership, is_admin, options| {
            membership.set_role("member-1", if is_admin { Role::Admin } else { Role::Reader }, options).await.map(drop)
        },
        |roster| roster.get_role_at(PeerId(1), roster.version) == Some(Role::Admin),
    );
}

#[test]
fn retry_of_a_drain_undoes_no_cancellation() {
    verify_retry_changes_nothing(
        async |membership, is_draining, options| membership.set_draining("peer-6", is_draining, options).await,
        |roster| roster.peers[6].is_draining,
    );
}

#[test]
fn retry_of_a_change_of_settings_undoes_no_later_one() {
    verify_retry_changes_nothing(
        async |membership, is_short, options| {
            let retention_seconds = Some(if is_short { 60 } else { 6000 });
            membership
                .change_settings(SettingsChange::Drive { retention_seconds, repair_delay_seconds: None }, options)
                .await
        },
        |roster| roster.retention_seconds == 60,
    );
    verify_retry_changes_nothing(
        async |membership, is_slow, options| {
            let link = Some(if is_slow { LinkClass::Geo } else { LinkClass::Fibre });
            membership
                .change_settings(SettingsChange::Site { name: "site-0".into(), link, inbound: None }, options)
                .await
        },
        |roster| roster.sites[0].link == LinkClass::Geo,
    );
}

#[test]
fn retry_of_a_change_of_role_returns_the_first_key_version_also_to_a_former_admin() {
    let drive = Drive::start(5);
    let set_role = |caller, member, role, options: ChangeOptions| {
        let rotation = drive.simulation.block_on(drive.get_membership(caller).set_role(member, role, options));
        rotation.map(|rotation| rotation.key_version)
    };
    let promote = || set_role(ADMIN, "member-1", Role::Admin, create_keyed_options("key", TIMEOUT));
    assert_eq!(promote(), Ok(1));
    assert_eq!(set_role(1, "member-0", Role::Reader, TIMEOUT.into()), Ok(2));
    assert_eq!(promote(), Ok(1));
    let result = set_role(ADMIN, "member-1", Role::Admin, create_keyed_options("other key", TIMEOUT));
    assert!(matches!(result, Err(DriveError::Forbidden(_))), "{result:?}");
}

#[test]
fn retry_of_an_invitation_returns_the_first_ticket_and_does_not_reopen_it() {
    let drive = start_drive_with_sibling();
    let invite = |caller| {
        create_invitation(&drive, caller, create_keyed_options("key", TIMEOUT)).map(|ticket| ticket.to_string())
    };
    let list_tickets = || drive.simulation.block_on(drive.get_membership(SIBLING).list_tickets(TIMEOUT)).unwrap();
    let ticket = invite(ADMIN).unwrap();
    assert_eq!([invite(ADMIN), invite(SIBLING)], [Ok(ticket.clone()), Ok(ticket.clone())]);
    let [listed] = &list_tickets()[..] else { panic!("the retries have issued further tickets") };
    for caller in [ADMIN, SIBLING] {
        let revocation = drive.get_membership(caller).revoke_ticket(&listed.id, create_keyed_options("key", TIMEOUT));
        drive.simulation.block_on(revocation).unwrap();
    }
    assert_eq!(invite(SIBLING), Ok(ticket));
    drive.crash_peer(ADMIN);
    assert!(matches!(invite(SIBLING), Err(DriveError::Unavailable(detail)) if detail.contains(&listed.id)));
    assert_eq!(list_tickets(), []);
}
