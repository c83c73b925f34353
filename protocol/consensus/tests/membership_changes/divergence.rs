//! A peer whose records the servers have lost in a restore from backups.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::membership::DivergenceDetector;
use meshdrive_consensus::paxos::{BuildContext, CommitRequest, Draft, LeaseClaim};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::{Entry, EntryKind, SealedManifest};
use meshdrive_core::environment::Method;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId, RequestId};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Role;
use meshdrive_simenv::Verdict;

use crate::fixture::{ADMIN, Drive, TIMEOUT, WRITER};

const SERVERS: std::ops::Range<u32> = 2..7;

fn create_log(file: u128) -> LogId {
    LogId::File(FileKey { directory: DirectoryId::ROOT, name_hash: NameHash(file.to_le_bytes()) })
}

/// Has `author` save the next version of `file` under the request `number`.
fn save_file(drive: &Drive, author: u32, file: u128, number: u128) -> bool {
    let request_id = RequestId(number.to_le_bytes());
    let request = CommitRequest {
        log: create_log(file),
        request_id,
        batched_request_ids: Vec::new(),
        claim: LeaseClaim::Unleased,
        timeout: TIMEOUT,
    };
    let build_draft = |context: &BuildContext| {
        let entry = Entry {
            version: context.entry.as_ref().map_or(0, |entry| entry.version) + 1,
            kind: EntryKind::File,
            request_id,
            author: PeerId(author),
            lease_epoch: context.lease_epoch,
            directory_id: None,
            content: None,
            transaction: None,
            previous_part_version: 0,
            ancestry: Default::default(),
            manifest: SealedManifest { key_version: context.roster.key_version, ..SealedManifest::default() },
        };
        Ok::<_, ()>(Draft::Write { entries: vec![entry], receipts: Vec::new() })
    };
    drive.simulation.block_on(drive.get_consensus(author).proposer.commit_with(request, build_draft)).is_ok()
}

fn read_latest(drive: &Drive, reader: u32, file: u128) -> Option<Arc<CertifiedRecord>> {
    drive.simulation.block_on(drive.get_consensus(reader).reader.read_latest(create_log(file), TIMEOUT)).ok()?.head
}

fn start_detector(drive: &Drive) -> Arc<DivergenceDetector> {
    let detector = DivergenceDetector::start(drive.get_membership(WRITER).clone(), 0);
    drive.simulation.block_on(detector.check_now());
    detector
}

/// Runs `action`, and then restores the servers and the admin to their state before it, while the writer is cut off.
fn undo_on_servers(drive: &mut Drive, action: impl FnOnce(&Drive)) {
    drive.simulation.run_for(TIMEOUT);
    let backups = Vec::from_iter(SERVERS.chain([ADMIN]).map(|id| (id, drive.simulation.snapshot_disk(PeerId(id)))));
    action(drive);
    drive.simulation.run_for(TIMEOUT);
    drive.isolate_peer(WRITER);
    backups.iter().for_each(|(id, backup)| drive.simulation.restore_disk(PeerId(*id), backup.clone()));
    backups.iter().for_each(|&(id, _)| drive.start_peer(id));
    drive.simulation.run_for(TIMEOUT);
}

#[test]
fn one_undone_record_among_many_is_detected() {
    const FILE_COUNT: u128 = 200;
    for undone_file in [None, Some(0), Some(FILE_COUNT)] {
        let mut drive = Drive::start(5);
        let detector = start_detector(&drive);
        (1..FILE_COUNT).for_each(|file| assert!(save_file(&drive, ADMIN, file, 1)));
        undo_on_servers(&mut drive, |drive| {
            for file in
                undone_file.into_iter().inspect(|&file| assert!(save_file(drive, ADMIN, file, 1))).chain(1..FILE_COUNT)
            {
                read_latest(drive, WRITER, file).unwrap();
            }
        });
        drive.heal_network();
        drive.simulation.run_for(TIMEOUT * 3);
        drive.simulation.block_on(detector.check_now());
        assert_eq!(detector.is_diverged(), undone_file.is_some());
    }
}

#[test]
fn undone_head_neither_replaces_a_later_save_nor_is_replaced_by_it() {
    for (undone_count, new_count, is_write) in
        [(1, 1, false), (1, 2, false), (1, 3, false), (3, 1, false), (3, 1, true)]
    {
        let mut drive = Drive::start(5);
        let detector = start_detector(&drive);
        undo_on_servers(&mut drive, |drive| {
            (0..undone_count).for_each(|number| assert!(save_file(drive, WRITER, 1, number)))
        });
        (0..new_count).for_each(|number| assert!(save_file(&drive, ADMIN, 1, 100 + number)));
        drive.heal_network();
        assert!(if is_write { !save_file(&drive, WRITER, 1, 50) } else { read_latest(&drive, WRITER, 1).is_none() });
        assert!(detector.is_diverged());
        drive.simulation.run_for(TIMEOUT);
        let head = read_latest(&drive, ADMIN, 1).unwrap();
        assert_eq!((head.writer, u128::from(head.slot)), (PeerId(ADMIN), new_count));
        assert_eq!(drive.get_heads(WRITER).get_head(create_log(1)).unwrap().writer, PeerId(WRITER));
    }
}

#[test]
fn undone_head_that_was_replaced_before_the_restart_was_noticed_is_detected() {
    for new_count in [2, 3] {
        let mut drive = Drive::start(5);
        let detector = start_detector(&drive);
        undo_on_servers(&mut drive, |drive| assert!(save_file(drive, WRITER, 1, 1)));
        (0..new_count).for_each(|number| assert!(save_file(&drive, ADMIN, 1, 100 + number)));
        drive.get_heads(WRITER).add_verified_record(read_latest(&drive, ADMIN, 1).unwrap());
        drive.heal_network();
        drive.simulation.run_for(TIMEOUT * 3);
        drive.simulation.block_on(detector.check_now());
        assert!(detector.is_diverged());
    }
}

#[test]
fn ordinary_restart_and_skipped_slots_are_no_divergence() {
    let mut drive = Drive::start(5);
    let detector = start_detector(&drive);
    assert!(save_file(&drive, WRITER, 1, 1));
    for round in 1..=2 {
        SERVERS.for_each(|id| drive.start_peer(id));
        drive.simulation.run_for(TIMEOUT);
        (0..3).for_each(|number| assert!(save_file(&drive, ADMIN, 1, round * 100 + number)));
        let start_time = drive.simulation.get_time();
        assert!(read_latest(&drive, WRITER, 1).is_some());
        drive.simulation.block_on(detector.check_now());
        assert!(drive.simulation.get_time() - start_time < Duration::from_secs(1));
    }
    assert!(!detector.is_diverged());
}

#[test]
fn server_that_missed_the_restore_does_not_replace_later_saves() {
    for (undone_count, has_forked_roster) in [(2, false), (3, false), (3, true)] {
        let (mut drive, absent, acceptor) = start_with_spare_server();
        let shard = drive.get_roster(ADMIN).get_log_shard(create_log(1));
        let restored = Vec::from_iter((0..8).filter(|&id| id != absent));
        let backups = Vec::from_iter(restored.iter().map(|&id| drive.simulation.snapshot_disk(PeerId(id))));
        for role in [Role::Admin, Role::Writer, Role::Admin].into_iter().filter(|_| has_forked_roster) {
            drive.simulation.block_on(drive.get_membership(ADMIN).set_role("member-1", role, TIMEOUT)).unwrap();
        }
        (0..undone_count).for_each(|number| assert!(save_file(&drive, absent, 1, number)));
        drive.simulation.run_for(TIMEOUT);
        drive.isolate_peer(absent);
        restored.iter().zip(backups).for_each(|(&id, backup)| drive.simulation.restore_disk(PeerId(id), backup));
        restored.iter().for_each(|&id| drive.start_peer(id));
        drive.simulation.run_for(TIMEOUT);
        assert!(save_file(&drive, ADMIN, 1, 100));
        drive.simulation.run_for(TIMEOUT);

        drive.heal_network();
        let [detector, _puller_detector] =
            [absent, acceptor].map(|id| DivergenceDetector::start(drive.get_membership(id).clone(), 0));
        let shards = [shard];
        let pull = drive.get_heads(acceptor).pull_shards(PeerId(absent), &shards, TIMEOUT);
        assert!(drive.simulation.block_on(pull).is_err());
        drive.simulation.block_on(detector.check_now());
        drive.simulation.block_on(drive.get_heads(acceptor).pull_shards(PeerId(absent), &shards, TIMEOUT)).unwrap_err();
        drive.simulation.run_for(TIMEOUT);
        assert!(detector.is_diverged());
        assert_eq!(drive.get_heads(acceptor).get_head(create_log(1)).unwrap().writer, PeerId(ADMIN));
    }
}

/// Starts 6 servers, and drains one that is no acceptor of the root directory. Returns it and an acceptor.
fn start_with_spare_server() -> (Drive, u32, u32) {
    let drive = Drive::start(6);
    let roster = drive.get_roster(ADMIN);
    let acceptors = &roster.get_shard(roster.get_log_shard(create_log(1))).unwrap().get_acceptor_set().acceptors;
    let spare = (2..8).find(|&id| !acceptors.contains(&PeerId(id))).unwrap();
    drive
        .simulation
        .block_on(drive.get_membership(ADMIN).set_draining(&format!("peer-{spare}"), true, TIMEOUT))
        .unwrap();
    drive.simulation.run_for(TIMEOUT * 3);
    (drive, spare, acceptors[0].0)
}

/// Has `spare` save `file`, and then restores all other peers to their state before that, while `spare` is cut off.
fn undo_save_of_server(drive: &mut Drive, spare: u32, file: u128) {
    let restored = Vec::from_iter((0..8).filter(|&id| id != spare));
    let backups = Vec::from_iter(restored.iter().map(|&id| drive.simulation.snapshot_disk(PeerId(id))));
    assert!(save_file(drive, spare, file, 50));
    drive.simulation.run_for(TIMEOUT);
    drive.isolate_peer(spare);
    restored.iter().zip(backups).for_each(|(&id, backup)| drive.simulation.restore_disk(PeerId(id), backup));
    restored.iter().for_each(|&id| drive.start_peer(id));
    drive.simulation.run_for(TIMEOUT);
}

#[test]
fn server_that_missed_the_restore_detects_another_record_in_the_slot_of_its_head() {
    const FILE_COUNT: u128 = 300;
    for trigger in ["read", "laptop", "check"] {
        let (mut drive, spare, _) = start_with_spare_server();
        let detector = DivergenceDetector::start(drive.get_membership(spare).clone(), 0);
        let file_count = if trigger == "check" { FILE_COUNT } else { 1 };
        (1..=file_count).for_each(|file| assert!(save_file(&drive, spare, file, 1)));
        drive.simulation.run_for(TIMEOUT);
        drive.simulation.block_on(detector.check_now());
        undo_save_of_server(&mut drive, spare, 1);
        assert!(save_file(&drive, ADMIN, 1, 100));
        drive.simulation.run_for(TIMEOUT);
        drive.heal_network();
        let heads = drive.get_heads(spare);
        match trigger {
            "read" => assert!(read_latest(&drive, spare, 1).is_none()),
            "laptop" => {
                let reply = [heads.get_head(create_log(1)).unwrap()];
                assert!(drive.simulation.block_on(heads.prepare_sharing(&reply)).is_err());
            }
            _ => {
                drive.simulation.run_for(TIMEOUT);
                drive.simulation.block_on(detector.check_now());
            }
        }
        assert!(detector.is_diverged(), "{trigger}");
    }
}

/// Offers an undone record to an acceptor that has received only the `methods` of a later save's writer.
fn check_refusal_of_undone_record(methods: &'static [Method]) {
    let (mut drive, spare, acceptor) = start_with_spare_server();
    undo_save_of_server(&mut drive, spare, 1);
    let _detectors = [spare, acceptor].map(|id| DivergenceDetector::start(drive.get_membership(id).clone(), 0));
    drive.simulation.set_message_filter(move |message| {
        let is_vote = methods.contains(&message.method);
        let has_peer = |id| [message.source, message.destination].contains(&PeerId(id));
        if !has_peer(acceptor) || is_vote && has_peer(ADMIN) { Verdict::Deliver } else { Verdict::Drop }
    });
    assert!(save_file(&drive, ADMIN, 1, 100));
    assert!(drive.get_heads(acceptor).get_head(create_log(1)).is_none());
    let undone = drive.get_heads(spare).get_head(create_log(1)).unwrap();
    let adoption = drive.simulation.block_on(drive.get_heads(acceptor).add_record(undone, PeerId(spare)));
    assert!(adoption.is_err(), "the acceptor has adopted the undone record");
    drive.simulation.clear_message_filter();
    assert_eq!(read_latest(&drive, acceptor, 1).unwrap().writer, PeerId(ADMIN));
}

#[test]
fn undone_record_does_not_replace_a_save_of_which_an_acceptor_has_only_its_vote() {
    check_refusal_of_undone_record(&[Method::PREPARE, Method::ACCEPT, Method::FAST_ACCEPT]);
}

#[test]
#[should_panic(expected = "the acceptor has adopted the undone record")]
fn undone_record_does_not_replace_a_save_that_an_acceptor_has_missed() {
    check_refusal_of_undone_record(&[]);
}

#[test]
fn paused_server_reads_no_undone_head_while_liveness_shows_the_old_boot_ids() {
    for is_restored in [false, true] {
        let (mut drive, spare, _) = start_with_spare_server();
        let detector = DivergenceDetector::start(drive.get_membership(spare).clone(), 0);
        drive.simulation.block_on(detector.check_now());
        let others = Vec::from_iter((0..8).filter(|&id| id != spare));
        let boot_ids = Vec::from_iter(others.iter().map(|&id| drive.get_boot_id(id)));
        let backups = Vec::from_iter(others.iter().map(|&id| drive.simulation.snapshot_disk(PeerId(id))));
        assert!(save_file(&drive, spare, 1, 50));
        drive.simulation.run_for(TIMEOUT);
        drive.simulation.pause_peer(PeerId(spare));
        drive.isolate_peer(spare);
        if is_restored {
            others.iter().zip(backups).for_each(|(&id, backup)| drive.simulation.restore_disk(PeerId(id), backup));
            others.iter().for_each(|&id| drive.start_peer(id));
            drive.simulation.run_for(TIMEOUT);
            assert!(save_file(&drive, ADMIN, 1, 100));
        }
        drive.simulation.run_for(TIMEOUT);
        others.iter().zip(boot_ids).for_each(|(&id, boot_id)| drive.misreport_boot_id(id, boot_id));
        drive.heal_network();
        drive.simulation.resume_peer(PeerId(spare));
        assert_eq!(read_latest(&drive, spare, 1).is_none(), is_restored);
        assert_eq!(detector.is_diverged(), is_restored);
    }
}

#[test]
fn server_that_missed_the_restore_hands_back_a_save_whose_slot_is_still_empty() {
    let (mut drive, spare, acceptor) = start_with_spare_server();
    let detector = DivergenceDetector::start(drive.get_membership(spare).clone(), 0);
    undo_save_of_server(&mut drive, spare, 1);
    drive.heal_network();
    drive.simulation.run_for(TIMEOUT);
    drive.simulation.block_on(detector.check_now());
    // Another save can still take the slot, so no `latest` read may show the record yet.
    assert!(read_latest(&drive, spare, 1).is_none());
    let shards = [drive.get_roster(ADMIN).get_log_shard(create_log(1))];
    drive.simulation.block_on(drive.get_heads(acceptor).pull_shards(PeerId(spare), &shards, TIMEOUT)).unwrap();
    assert_eq!(read_latest(&drive, spare, 1).unwrap().writer, PeerId(spare));
    assert!(!detector.is_diverged());
}
