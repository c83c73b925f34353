//! Rotations lose their grants once a later one replaces them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{MemberId, PeerId, PublicKey};
use meshdrive_core::record::RecordKind;
use meshdrive_core::roster::Role;
use meshdrive_roster::{Genesis, Removal, RosterChange, RosterStore, Rotation};
use meshdrive_simenv::{FakeSigner, Verdict};

use crate::fixture::{Drive, select_members};

const LAPTOP: PeerId = PeerId(7);
/// Longer than a laptop's periodic check.
const CHECK_TIME: Duration = Duration::from_secs(60);

impl Drive {
    fn remove_absent_laptops(&self, count: u32) {
        (9..9 + count).for_each(|member| self.commit_change(0, &self.create_removal(&[member])));
    }

    #[track_caller]
    fn assert_has_all_keys(&self, store: &RosterStore) {
        assert_eq!(store.get_roster(), self.get_roster());
        for key_version in 1..=self.get_roster().key_version {
            assert_eq!(store.get_drive_key(key_version).unwrap(), self.stores[0].get_drive_key(key_version).unwrap());
        }
    }
}

fn count_log_bytes(store: &RosterStore) -> usize {
    (2..=store.get_roster().version).map(|slot| encode(&store.get_record(slot)).len()).sum()
}

fn count_grants(store: &RosterStore, slot: u64) -> usize {
    RosterChange::from_record(&store.get_record(slot).unwrap()).unwrap().unwrap().get_rotation().unwrap().grants.len()
}

fn offer_records(store: &RosterStore, records: &[Arc<CertifiedRecord>]) {
    store.handle_guest_request(RosterStore::GUEST_METHODS[1], PublicKey([9; 32]), &encode(records));
}

/// Returns the bytes of a peer's log after `removal_count` removals, and those that a returning laptop receives.
fn measure_removals(laptop_count: usize, removal_count: u32) -> (usize, usize) {
    let drive = Drive::start_with_absent_laptops(laptop_count);
    drive.simulation.stop_peer(LAPTOP);
    drive.remove_absent_laptops(removal_count);
    let byte_count = Arc::new(AtomicUsize::new(0));
    let counter = byte_count.clone();
    drive.simulation.set_message_filter(move |message| {
        counter.fetch_add(if message.destination == LAPTOP { message.payload.len() } else { 0 }, Ordering::Relaxed);
        Verdict::Deliver
    });
    let laptop = drive.start_store(LAPTOP.0, &drive.genesis);
    drive.simulation.run_for(CHECK_TIME);
    drive.assert_has_all_keys(&laptop);
    assert_eq!(count_log_bytes(&laptop), count_log_bytes(&drive.stores[0]));
    (count_log_bytes(&laptop), byte_count.load(Ordering::Relaxed))
}

#[test]
fn each_further_removal_costs_under_three_kilobytes() {
    let [small, large] = [3, 30].map(|removal_count| measure_removals(300, removal_count));
    assert!(large.0 < small.0 + 27 * 3000 && large.1 < small.1 + 27 * 3000, "{small:?} and {large:?}");
}

#[test]
#[ignore = "a measurement for journal/abridged-rotations.md"]
fn measure_removals_in_a_fleet_of_2400_peers() {
    for removal_count in [50, 500] {
        println!("{removal_count} removals: {:?}", measure_removals(2391, removal_count));
    }
}

#[test]
fn abridged_log_of_any_size_serves_a_restart_an_empty_disk_and_an_enrolment() {
    // The grants end at many offsets of the first chunks of the hash input.
    for laptop_count in (2..60).step_by(3) {
        let drive = Drive::start_with_absent_laptops(laptop_count);
        let rotation = drive.create_rotation(&Removal::default());
        drive.commit_change(0, &RosterChange::SetRole(MemberId(6), Role::Reader, Some(rotation)));
        let rotation = drive.create_rotation(&select_members(&[6]));
        drive.commit_change(0, &RosterChange::LockOut(select_members(&[6]), rotation));
        drive.remove_absent_laptops(2);
        drive.simulation.stop_peer(LAPTOP);
        let laptop = drive.start_store(LAPTOP.0, &drive.genesis);
        assert_eq!([2, 3, 4, 5].map(|slot| count_grants(&laptop, slot)), [0, 0, 0, laptop_count + 6]);
        drive.assert_has_all_keys(&laptop);

        let roster_file = encode(&laptop.export_genesis(5).unwrap());
        drive.simulation.stop_peer(LAPTOP);
        drive.simulation.wipe_disk(LAPTOP);
        drive.assert_has_all_keys(&drive.start_store(LAPTOP.0, &decode::<Genesis>(&roster_file).unwrap()));

        let id = 9 + laptop_count as u32;
        drive.commit_change(0, &RosterChange::Enrol(drive.create_enrolment(&drive.create_terms(0, 1), id)));
        let mut genesis = drive.genesis.clone();
        for record in drive.stores[1].list_records_after(1) {
            genesis.append_record(record, &FakeSigner::new(PeerId(id))).unwrap();
        }
        drive.assert_has_all_keys(&drive.start_store(id, &genesis));
    }
}

#[test]
fn change_of_any_byte_of_an_abridged_record_is_refused() {
    let drive = Drive::start_with_absent_laptops(50);
    drive.remove_absent_laptops(2);
    let (record, verifier) = (drive.stores[0].get_record(2).unwrap(), FakeSigner::new(LAPTOP));
    let RecordKind::Control(body) = &record.kind else { panic!("{record:?}") };
    drive.genesis.clone().append_record(record.clone(), &verifier).unwrap();
    for (index, mask) in (0..body.len()).flat_map(|index| [(index, 1), (index, 0x80)]) {
        let (mut changed_record, mut changed_body) = (CertifiedRecord::clone(&record), body.to_vec());
        changed_body[index] ^= mask;
        changed_record.signed.record.kind = RecordKind::Control(changed_body.into());
        assert!(drive.genesis.clone().append_record(changed_record.into(), &verifier).is_err(), "byte {index}");
    }
}

#[test]
fn new_record_without_grants_gets_no_vote() {
    let drive = Drive::start_with_absent_laptops(2);
    drive.simulation.isolate_peer(PeerId(3));
    drive.remove_absent_laptops(2);
    let error = drive.stores[3].validate_record(&drive.stores[0].get_record(2).unwrap()).unwrap_err();
    assert!(error.to_string().contains("cannot be abridged"), "{error}");
    let rotation = Rotation { grants: Vec::new(), ..drive.create_rotation(&select_members(&[6])) };
    drive.assert_refused(0, &RosterChange::Remove(select_members(&[6]), rotation), "must grant the new key");
}

#[test]
fn peer_fetches_the_grants_that_its_source_has_withheld() {
    let drive = Drive::start_with_absent_laptops(30);
    let (source, laptop) = (&drive.stores[1], &drive.stores[LAPTOP.0 as usize]);
    drive.simulation.isolate_peer(LAPTOP);
    drive.remove_absent_laptops(1);
    // Only the source learns of the next rotation, and so abridges the first.
    drive.simulation.isolate_peer(PeerId(1));
    offer_records(source, &[drive.certify_change(0, &drive.create_removal(&[10])).into()]);
    offer_records(laptop, &[source.get_record(2).unwrap()]);
    assert_eq!((laptop.find_incomplete_rotation(), laptop.get_drive_key(2)), (Some(2), None));
    // Another record for that slot is no substitute.
    let mut forged = CertifiedRecord::clone(&drive.stores[0].get_record(2).unwrap());
    forged.signed.record.kind = RecordKind::Control(drive.create_removal(&[9]).encode());
    offer_records(laptop, &[forged.into()]);
    assert_eq!(laptop.find_incomplete_rotation(), Some(2));

    drive.simulation.stop_peer(PeerId(1));
    drive.simulation.heal_network();
    drive.simulation.run_for(CHECK_TIME);
    drive.assert_has_all_keys(laptop);
    drive.simulation.stop_peer(LAPTOP);
    drive.assert_has_all_keys(&drive.start_store(LAPTOP.0, &drive.genesis));
}

#[test]
fn rotation_that_does_not_open_the_earlier_keys_destroys_no_grant() {
    let drive = Drive::start_with_absent_laptops(2);
    drive.remove_absent_laptops(1);
    let (removal, wrong_key) = (select_members(&[10]), SecretKey::generate());
    let rotation = Rotation::create(&drive.get_roster(), &removal, &wrong_key, &SecretKey::generate()).unwrap();
    drive.commit_change(0, &RosterChange::Remove(removal, rotation));
    assert_eq!([2, 3].map(|slot| count_grants(&drive.stores[1], slot)), [10, 9]);
}

#[test]
fn removed_laptop_keeps_its_last_key() {
    let drive = Drive::start_with_absent_laptops(1);
    drive.remove_absent_laptops(1);
    drive.commit_change(0, &drive.create_removal(&[LAPTOP.0]));
    offer_records(&drive.stores[LAPTOP.0 as usize], &[drive.stores[0].get_head()]);
    drive.simulation.stop_peer(LAPTOP);
    let laptop = drive.start_store(LAPTOP.0, &drive.genesis);
    assert_eq!(laptop.get_roster().key_version, 3);
    assert_eq!([2, 3].map(|key_version| laptop.get_drive_key(key_version).is_some()), [true, false]);
}
