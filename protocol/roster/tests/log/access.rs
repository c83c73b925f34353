//! The rules of volume keys, against writers and servers that break them.

use std::collections::BTreeMap;

use meshdrive_core::access::{AccessLevel, Principal, Recipient};
use meshdrive_core::ids::{DirectoryId, MemberId, NameHash, PeerId, VolumeId};
use meshdrive_core::roster::Role;
use meshdrive_roster::{AccessChange, Grant, KeyGrants, RosterChange, SignedKeyGrants, VolumeChange};
use meshdrive_simenv::FakeSigner;

use crate::fixture::Drive;

const ADMIN: u32 = 6;
const WRITER: u32 = 7;
const READER: u32 = 8;
const VOLUME: VolumeId = VolumeId(0);

fn sign_grants(drive: &Drive, author: u32, items: Vec<KeyGrants>) -> RosterChange {
    let (roster, author) = (drive.get_roster(), PeerId(author));
    RosterChange::ShareKeys(SignedKeyGrants::sign(&roster, author, items, &FakeSigner::new(author)))
}

fn build_grants(drive: &Drive, author: u32) -> Vec<KeyGrants> {
    drive.stores[author as usize].build_key_grants(&drive.get_roster())
}

fn change_access(drive: &Drive, change: AccessChange) {
    drive.commit_change(ADMIN, &RosterChange::ChangeAccess(change, Vec::new()));
}

fn start_drive_with_volume() -> Drive {
    let drive = Drive::start();
    drive.commit_change(0, &RosterChange::SetRole(MemberId(ADMIN), Role::Admin, None));
    let entries = [(WRITER, AccessLevel::Write), (READER, AccessLevel::Read)];
    let list = Some(BTreeMap::from(entries.map(|(member, level)| (Principal::Member(MemberId(member)), level))));
    let (name, name_hash, trusted_sites) = ("hr".to_owned(), NameHash([1; 16]), Default::default());
    let creation = VolumeChange::Create { name, name_hash, home: None, list, trusted_sites };
    drive.commit_change(ADMIN, &RosterChange::ChangeVolume(creation));
    drive.commit_change(0, &sign_grants(&drive, ADMIN, build_grants(&drive, ADMIN)));
    drive
}

#[test]
fn grants_need_a_listed_writer_and_exactly_the_recipients() {
    let drive = start_drive_with_volume();
    let listing = AccessChange::SetEntry(VOLUME, Principal::Everyone, Some(AccessLevel::Read));
    drive.assert_refused(0, &RosterChange::ChangeAccess(listing, Vec::new()), "needs an admin's laptop");
    change_access(&drive, AccessChange::RetireKey(VOLUME));
    let items = build_grants(&drive, WRITER);
    for author in [0, READER] {
        drive.assert_refused(0, &sign_grants(&drive, author, items.clone()), "may not grant");
    }
    let (mut fewer, mut more) = (items.clone(), items.clone());
    fewer[0].grants.remove(0);
    more[0].grants.insert(0, (Recipient::Peer(PeerId(0)), Grant::EMPTY));
    for items in [fewer, more] {
        drive.assert_refused(0, &sign_grants(&drive, WRITER, items), "exactly the recipients");
    }
    let delayed = sign_grants(&drive, WRITER, items);
    change_access(&drive, AccessChange::SetEntry(VOLUME, Principal::Member(MemberId(READER)), None));
    drive.assert_refused(0, &delayed, "not signed for key version");
}

#[test]
fn key_that_an_admin_lacks_seals_nothing_and_a_rotation_keeps_the_history() {
    let (drive, top) = (start_drive_with_volume(), DirectoryId::for_volume_root(VOLUME));
    let first_key = drive.stores[ADMIN as usize].get_manifest_key(top, 1).unwrap();
    change_access(&drive, AccessChange::RetireKey(VOLUME));
    let mut items = build_grants(&drive, WRITER);
    assert_eq!(items[0].grants[0].0, Recipient::Peer(PeerId(ADMIN)));
    items[0].grants[0].1 = Grant::EMPTY;
    drive.commit_change(0, &sign_grants(&drive, WRITER, items));
    let reader = &drive.stores[READER as usize];
    assert!(reader.get_manifest_key(top, 2).is_some() && reader.get_sealing_key(top, 2).is_none());
    change_access(&drive, AccessChange::RetireKey(VOLUME));
    change_access(&drive, AccessChange::SetEntry(VOLUME, Principal::Everyone, Some(AccessLevel::Read)));
    drive.commit_change(0, &sign_grants(&drive, ADMIN, build_grants(&drive, ADMIN)));
    assert!(reader.get_sealing_key(top, 3).is_some());
    assert_eq!(drive.stores[0].get_manifest_key(top, 1), Some(first_key));
}
