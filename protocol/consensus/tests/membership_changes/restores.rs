//! Peers whose records the servers have lost in a restore from backups.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::paxos::{BuildContext, CommitRequest, Draft, LeaseClaim};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::{Entry, EntryKind, SealedManifest};
use meshdrive_core::environment::Method;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId, RequestId, Slot};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Role;
use meshdrive_simenv::{DiskImage, Verdict};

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
            block_count: 0,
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

/// Returns the writer and the slot of the head of `file` that `reader` gets from a quorum.
fn describe_latest(drive: &Drive, reader: u32, file: u128) -> Option<(u32, Slot)> {
    read_latest(drive, reader, file).map(|head| (head.writer.0, head.slot))
}

fn create_backups(drive: &Drive, peers: impl IntoIterator<Item = u32>) -> Vec<(u32, DiskImage)> {
    drive.simulation.run_for(TIMEOUT);
    peers.into_iter().map(|id| (id, drive.simulation.snapshot_disk(PeerId(id)))).collect()
}

fn restore_backups(drive: &mut Drive, backups: &[(u32, DiskImage)]) {
    backups.iter().for_each(|(id, backup)| drive.simulation.restore_disk(PeerId(*id), backup.clone()));
    backups.iter().for_each(|&(id, _)| drive.start_peer(id));
    drive.simulation.run_for(TIMEOUT);
}

/// Runs `action`, and then restores all peers to their state before it, while `spared_peer` is cut off.
fn undo_without(drive: &mut Drive, spared_peer: u32, action: impl FnOnce(&Drive)) {
    let backups = create_backups(drive, drive.list_peers().into_iter().filter(|&id| id != spared_peer));
    action(drive);
    drive.simulation.run_for(TIMEOUT);
    drive.isolate_peer(spared_peer);
    restore_backups(drive, &backups);
}

/// Heals the network, and runs until every peer has followed the drive's roster and epochs.
fn converge_peers(drive: &mut Drive) {
    drive.heal_network();
    for _ in 0..3 {
        drive.simulation.run_for(TIMEOUT * 2);
        drive.follow_roster_branches();
    }
    for id in drive.list_peers() {
        assert_eq!(drive.get_roster(id).get_position(), drive.get_roster(ADMIN).get_position());
        assert_eq!(drive.get_heads(id).list_unverified_shards(), []);
    }
}

#[test]
fn one_undone_record_among_many_is_handed_over() {
    const FILE_COUNT: u128 = 200;
    for (undone_file, undone_slot) in [(None, 0), (Some(0), 1), (Some(FILE_COUNT - 1), 2)] {
        let mut drive = Drive::start(5);
        (1..FILE_COUNT).for_each(|file| assert!(save_file(&drive, ADMIN, file, 1)));
        undo_without(&mut drive, WRITER, |drive| {
            undone_file.into_iter().for_each(|file| assert!(save_file(drive, ADMIN, file, 2)));
            undone_file
                .into_iter()
                .chain(1..FILE_COUNT)
                .for_each(|file| drop(read_latest(drive, WRITER, file).unwrap()));
        });
        converge_peers(&mut drive);
        assert_eq!(
            drive.list_undone_heads(WRITER),
            Vec::from_iter(undone_file.map(|file| (create_log(file), undone_slot)))
        );
        assert!((1..FILE_COUNT).all(|file| drive.get_heads(WRITER).get_slot(create_log(file)) == 1));
        assert_eq!(drive.get_heads(WRITER).get_slot(create_log(0)), 0);
    }
}

#[test]
fn undone_head_of_a_laptop_gives_way_to_a_later_save() {
    for (undone_count, new_count, is_write) in
        [(1, 1, false), (1, 2, false), (1, 3, false), (3, 1, false), (3, 1, true)]
    {
        let mut drive = Drive::start(5);
        undo_without(&mut drive, WRITER, |drive| {
            (0..undone_count).for_each(|number| assert!(save_file(drive, WRITER, 1, number.into())))
        });
        (0..new_count).for_each(|number| assert!(save_file(&drive, ADMIN, 1, 100 + u128::from(number))));
        drive.heal_network();
        let new_head = read_latest(&drive, ADMIN, 1).unwrap();
        // This is the laptop's first contact with the restored servers.
        if is_write {
            assert!(save_file(&drive, WRITER, 1, 50));
            assert_eq!(read_latest(&drive, ADMIN, 1).unwrap().previous_hash, new_head.compute_hash());
        } else {
            assert_eq!(describe_latest(&drive, WRITER, 1), Some((ADMIN, new_count)));
            assert_eq!(describe_latest(&drive, ADMIN, 1), Some((ADMIN, new_count)));
        }
        assert_eq!(drive.list_undone_heads(WRITER), [(create_log(1), undone_count)]);
    }
}

#[test]
fn head_of_a_later_epoch_does_not_replace_an_undone_one_silently() {
    for new_count in [2, 3] {
        let mut drive = Drive::start(5);
        undo_without(&mut drive, WRITER, |drive| assert!(save_file(drive, WRITER, 1, 1)));
        (0..new_count).for_each(|number| assert!(save_file(&drive, ADMIN, 1, 100 + number)));
        let new_head = read_latest(&drive, ADMIN, 1).unwrap();
        drive.heal_network();
        drive.simulation.block_on(drive.get_heads(WRITER).add_record(new_head.clone(), PeerId(SERVERS.start))).unwrap();
        assert_eq!(drive.get_heads(WRITER).get_slot(create_log(1)), new_head.slot);
        assert_eq!(drive.list_undone_heads(WRITER), [(create_log(1), 1)]);
    }
}

#[test]
fn ordinary_restart_and_skipped_slots_undo_nothing() {
    let mut drive = Drive::start(5);
    assert!(save_file(&drive, WRITER, 1, 1));
    for round in 1..=2 {
        drive.isolate_peer(WRITER);
        SERVERS.for_each(|id| drive.start_peer(id));
        drive.simulation.run_for(TIMEOUT);
        (0..3).for_each(|number| assert!(save_file(&drive, ADMIN, 1, round * 100 + number)));
        drive.heal_network();
        let start_time = drive.simulation.get_time();
        assert!(read_latest(&drive, WRITER, 1).is_some());
        assert!(drive.simulation.get_time() - start_time < Duration::from_secs(1));
        let roster = drive.get_roster(WRITER);
        assert!(roster.iterate_file_shards().all(|(id, _)| roster.epochs.list_epochs(id).len() == round as usize));
    }
    assert!(drive.list_peers().into_iter().all(|id| drive.list_undone_heads(id).is_empty()));
}

#[test]
fn server_that_missed_the_restore_does_not_replace_later_saves() {
    for (undone_count, has_forked_roster) in [(1, false), (2, false), (3, false), (1, true), (3, true)] {
        let (mut drive, absent, acceptor) = start_with_spare_server();
        undo_without(&mut drive, absent, |drive| {
            for role in [Role::Admin, Role::Writer, Role::Admin].into_iter().filter(|_| has_forked_roster) {
                let change = drive.get_membership(ADMIN).set_role("member-1", role, TIMEOUT);
                drive.simulation.block_on(change).unwrap();
            }
            (0..undone_count).for_each(|number| assert!(save_file(drive, absent, 1, number.into())));
        });
        assert!(save_file(&drive, ADMIN, 1, 100));
        drive.heal_network();
        let shards = [drive.get_roster(ADMIN).get_log_shard(create_log(1))];
        drive.simulation.block_on(drive.get_heads(acceptor).pull_shards(PeerId(absent), &shards, TIMEOUT)).unwrap_err();
        converge_peers(&mut drive);
        for server in [absent, acceptor] {
            assert_eq!(drive.get_heads(server).get_head(create_log(1)).unwrap().writer, PeerId(ADMIN));
        }
        assert_eq!(drive.list_undone_heads(absent), [(create_log(1), undone_count)]);
        assert_eq!(drive.get_store(absent).count_discarded_branches(), u32::from(has_forked_roster));
    }
}

#[test]
fn server_that_missed_the_restore_finds_the_one_slot_that_has_another_record() {
    const FILE_COUNT: u128 = 300;
    for new_count in [1, 2, 3] {
        let (mut drive, spare, _) = start_with_spare_server();
        (1..=FILE_COUNT).for_each(|file| assert!(save_file(&drive, spare, file, 1)));
        undo_without(&mut drive, spare, |drive| assert!(save_file(drive, spare, 1, 50)));
        // These skip the slots after a head that is kept.
        (0..3).for_each(|number| assert!(save_file(&drive, ADMIN, 2, 100 + number)));
        (0..new_count).for_each(|number| assert!(save_file(&drive, ADMIN, 1, 100 + number)));
        converge_peers(&mut drive);
        assert_eq!(drive.list_undone_heads(spare), [(create_log(1), 2)]);
        assert_eq!(
            drive.get_heads(spare).get_fingerprint(),
            drive.get_heads(SERVERS.into_iter().find(|&id| id != spare).unwrap()).get_fingerprint()
        );
    }
}

/// Offers an undone record to an acceptor that has received only the `methods` of a later save's writer.
fn check_refusal_of_undone_record(methods: &'static [Method]) {
    let (mut drive, spare, acceptor) = start_with_spare_server();
    undo_without(&mut drive, spare, |drive| assert!(save_file(drive, spare, 1, 50)));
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
fn undone_record_does_not_replace_a_save_that_an_acceptor_has_missed() {
    check_refusal_of_undone_record(&[]);
}

#[test]
fn paused_server_reads_no_undone_head_from_a_quorum() {
    let (mut drive, spare, _) = start_with_spare_server();
    undo_without(&mut drive, spare, |drive| {
        assert!(save_file(drive, spare, 1, 50));
        drive.simulation.pause_peer(PeerId(spare));
    });
    assert!(save_file(&drive, ADMIN, 1, 100));
    drive.heal_network();
    drive.simulation.resume_peer(PeerId(spare));
    assert_eq!(describe_latest(&drive, spare, 1), Some((ADMIN, 1)));
    assert_eq!(drive.list_undone_heads(spare), [(create_log(1), 1)]);
}

#[test]
fn server_that_was_not_restored_hands_back_its_saves_and_its_epoch() {
    for has_later_epoch in [false, true] {
        let (mut drive, spare, _) = start_with_spare_server();
        assert!(save_file(&drive, ADMIN, 1, 1));
        let backups = create_backups(&drive, drive.list_peers().into_iter().filter(|&id| id != spare));
        if has_later_epoch {
            drive.list_peers().into_iter().for_each(|id| drive.start_peer(id));
        }
        (0..3).for_each(|number| assert!(save_file(&drive, spare, 1, 50 + number)));
        // A server that is no acceptor supplies only an epoch whose handover its roster shows as complete.
        let is_complete = || drive.get_roster(spare).iterate_shards().all(|(_, row)| row.get_active_sets().len() == 1);
        assert!(drive.simulation.run_until(TIMEOUT, is_complete));
        restore_backups(&mut drive, &backups);
        assert_eq!(describe_latest(&drive, WRITER, 1), Some((spare, 4)));
        let LogId::File(file_key) = create_log(1) else { unreachable!() };
        let history =
            drive.simulation.block_on(drive.get_consensus(WRITER).reader.read_versions(file_key, 1..=4, TIMEOUT));
        assert_eq!(Vec::from_iter(history.unwrap().iter().map(|entry| entry.version)), [1, 4]);
        assert!(drive.list_peers().into_iter().all(|id| drive.list_undone_heads(id).is_empty()));
    }
}

#[test]
fn one_acceptor_with_a_backup_of_undone_saves_loses_nothing() {
    for undone_count in [1, 2, 5] {
        let mut drive = Drive::start(5);
        assert!(save_file(&drive, ADMIN, 1, 1));
        let first_backups = create_backups(&drive, drive.list_peers());
        (0..undone_count).for_each(|number| assert!(save_file(&drive, WRITER, 1, 50 + u128::from(number))));
        let undone_backup = create_backups(&drive, [SERVERS.start]);
        restore_backups(&mut drive, &first_backups);
        (0..3).for_each(|number| assert!(save_file(&drive, ADMIN, 1, 100 + number)));
        restore_backups(&mut drive, &undone_backup);
        assert_eq!(drive.list_undone_heads(SERVERS.start), [(create_log(1), 1 + undone_count)]);
        // Each quorum now includes that acceptor, whose history and request IDs must be the drive's.
        SERVERS.skip(3).for_each(|id| drive.crash_peer(id));
        let LogId::File(file_key) = create_log(1) else { unreachable!() };
        let reader = &drive.get_consensus(SERVERS.start).reader;
        let history = drive.simulation.block_on(reader.read_versions(file_key, 1..=4, TIMEOUT)).unwrap();
        assert_eq!(Vec::from_iter(history.iter().map(|entry| entry.author.0)), [ADMIN; 4]);
        assert!(save_file(&drive, WRITER, 1, 50));
        assert_eq!(describe_latest(&drive, ADMIN, 1), Some((WRITER, 5)));
    }
}

#[test]
fn backups_of_retired_servers_do_not_roll_the_roster_back() {
    let mut drive = Drive::start(10);
    let retired_servers =
        Vec::from_iter(drive.get_roster(ADMIN).roster_shard.get_acceptor_set().acceptors.iter().map(|id| id.0));
    let backups = create_backups(&drive, retired_servers.iter().copied());
    for server in &retired_servers {
        let name = format!("peer-{server}");
        drive.simulation.block_on(drive.get_membership(ADMIN).set_draining(&name, true, TIMEOUT)).unwrap();
        drive.simulation.run_for(TIMEOUT * 2);
    }
    let position = drive.get_roster(ADMIN).get_position();
    let (retired, others): (Vec<_>, Vec<_>) =
        drive.list_peers().into_iter().map(PeerId).partition(|id| retired_servers.contains(&id.0));
    drive.simulation.partition_network(&retired, &others);
    restore_backups(&mut drive, &backups);
    let change = drive.get_consensus(retired_servers[0]).proposer.fill_slot(
        LogId::Roster,
        drive.get_roster(retired_servers[0]).version + 1,
        TIMEOUT,
    );
    drive.simulation.block_on(change).unwrap();
    drive.heal_network();
    drive.simulation.run_for(TIMEOUT * 3);
    drive.follow_roster_branches();
    for id in others {
        assert_eq!(drive.get_store(id.0).count_discarded_branches(), 0);
        assert!(drive.get_roster(id.0).version >= position.version && !drive.get_roster(id.0).contradicts(position));
    }
}

#[test]
fn half_of_the_acceptors_on_a_later_fork_yield_to_the_branch_that_was_last_extended() {
    let mut drive = Drive::start(4);
    let common_backups = create_backups(&drive, drive.list_peers());
    let [first_backups, second_backups] = [Role::Admin, Role::Reader].map(|role| {
        restore_backups(&mut drive, &common_backups);
        drive.simulation.block_on(drive.get_membership(ADMIN).set_role("member-1", role, TIMEOUT)).unwrap();
        create_backups(&drive, drive.list_peers())
    });
    // Both branches begin with an epoch record. The cold start adds one to the first.
    restore_backups(&mut drive, &first_backups);
    assert!(save_file(&drive, ADMIN, 1, 1));
    let old_disks = Vec::from_iter(second_backups.into_iter().filter(|(id, _)| [2, 3].contains(id)));
    restore_backups(&mut drive, &old_disks);
    converge_peers(&mut drive);
    assert_eq!([2, 3, 4, 5].map(|id| drive.get_store(id).count_discarded_branches()), [1, 1, 0, 0]);
    assert_eq!(describe_latest(&drive, ADMIN, 1), Some((ADMIN, 1)));
}

/// Gives 6 servers two roster branches that differ in one acceptor, so that each has 3 of its acceptors. Returns the servers
/// of the undone branch and those of the later one.
///
/// After the later one has begun, only 2 servers get old disks. The third one of the undone branch has been cut off since the restore.
fn split_roster_acceptors(drive: &mut Drive) -> [[u32; 3]; 2] {
    let roster = drive.get_roster(ADMIN);
    let acceptors = Vec::from_iter(roster.roster_shard.get_acceptor_set().acceptors.iter().map(|id| id.0));
    let (spare, mut undone_backups) = ((2..8).find(|id| !acceptors.contains(id)).unwrap(), Vec::new());
    undo_without(drive, spare, |drive| {
        let name = format!("peer-{}", acceptors[4]);
        drive.simulation.block_on(drive.get_membership(ADMIN).set_draining(&name, true, TIMEOUT)).unwrap();
        drive.simulation.run_for(TIMEOUT * 2);
        undone_backups = create_backups(drive, acceptors[..2].iter().copied());
    });
    drive.simulation.block_on(drive.get_membership(ADMIN).set_role("member-1", Role::Admin, TIMEOUT)).unwrap();
    restore_backups(drive, &undone_backups);
    [[acceptors[0], acceptors[1], spare], [acceptors[2], acceptors[3], acceptors[4]]]
}

fn count_discarded_branches(drive: &Drive, servers: [u32; 3]) -> [u32; 3] {
    servers.map(|id| drive.get_store(id).count_discarded_branches())
}

#[test]
fn branch_that_cannot_start_yields_to_one_with_other_acceptors_that_works() {
    let mut drive = Drive::start(6);
    let groups = split_roster_acceptors(&mut drive);
    converge_peers(&mut drive);
    assert_eq!(groups.map(|servers| count_discarded_branches(&drive, servers)), [[1; 3], [0; 3]]);
    assert!(save_file(&drive, WRITER, 1, 1));
}

#[test]
fn branches_with_other_acceptors_that_both_cannot_start_are_reported_and_decide_nothing() {
    let mut drive = Drive::start(6);
    let groups = split_roster_acceptors(&mut drive);
    (2..8).for_each(|id| drive.start_peer(id));
    drive.heal_network();
    drive.simulation.run_for(TIMEOUT * 3);
    drive.follow_roster_branches();
    assert_eq!(groups.map(|servers| count_discarded_branches(&drive, servers)), [[0; 3]; 2]);
    for id in 2..8 {
        assert_eq!(drive.get_store(id).list_forked_acceptors().len(), 2);
        assert!(!save_file(&drive, id, 1, id.into()));
    }
}
