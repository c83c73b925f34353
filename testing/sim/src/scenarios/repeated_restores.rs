//! Restores that bring back backups of different histories of one file, while a server that is no acceptor keeps its head.

use std::collections::BTreeMap;

use meshdrive_consensus::paxos::messages::EnvelopeBatch;
use meshdrive_consensus::paxos::messages::epochs::ReadState;
use meshdrive_core::codec::decode;
use meshdrive_core::ids::{FileKey, RequestId};
use meshdrive_core::roster::Role;
use meshdrive_roster::RosterChange;

use super::*;
use crate::Violation;
use crate::catalogs::check_peer_catalog;
use crate::checker::{CheckResult, ensure};
use crate::cluster::Backup;

const SERVER_COUNT: u32 = 6;

type Backups = BTreeMap<PeerId, Backup>;

/// A drive whose file `a` has had two versions 2.
struct ForkedDrive {
    simulation: Simulation,
    cluster: Arc<Cluster>,
    acceptors: Vec<PeerId>,
    /// The server that is no acceptor. It makes all saves.
    writer: PeerId,
    file_key: FileKey,
    /// Their head is the first version 2, which a restore has undone.
    undone_backups: Backups,
}

impl ForkedDrive {
    /// Returns a drive whose present history ends with `last_version`.
    fn create(last_version: usize) -> Self {
        let simulation = Simulation::new(1);
        let plan = build_plan(build_topology(SERVER_COUNT, 1));
        let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), plan);
        separate_sites(&simulation, &cluster);
        let acceptors = cluster.find_newest_roster().shards[0].get_acceptor_set().acceptors.clone();
        let writer = (0..SERVER_COUNT).map(PeerId).find(|server| !acceptors.contains(server)).unwrap();
        let first_version = simulation.block_on(append_nothing(&cluster, writer, WriteOptions::default()));
        let file_key = first_version.unwrap().unwrap().file_id.0;
        let mut drive = Self { simulation, cluster, acceptors, writer, file_key, undone_backups: Backups::new() };
        let first_backups = drive.create_backups();
        drive.save_versions("a", 1);
        drive.undone_backups = drive.create_backups();
        drive.restore_servers(first_backups);
        // In a list of changes, it separates the two versions 2.
        drive.save_versions("b", 1);
        drive.save_versions("a", last_version - 1);
        drive
    }

    fn save_versions(&self, path: &str, count: usize) {
        let (saver, path) = (&self.cluster.get_services(self.writer).unwrap().saver, parse_path(path));
        for _ in 0..count {
            let save = saver.save_file(&path, WriteMode::Append, Bytes::new().into(), WriteOptions::default());
            self.simulation.block_on(save).unwrap();
            self.simulation.run_for(Duration::from_secs(1));
        }
    }

    fn create_backups(&self) -> Backups {
        // The catalogs apply their queues, and all disks are synced.
        self.simulation.run_for(DEFAULT_TIMEOUT * 2);
        (0..SERVER_COUNT).map(PeerId).map(|server| (server, self.cluster.create_backup(server))).collect()
    }

    fn restore_servers(&self, backups: Backups) {
        let servers = Vec::from_iter(backups.keys().copied());
        backups.into_iter().for_each(|(server, backup)| self.cluster.restore_backup(server, Some(backup), false));
        servers.into_iter().for_each(|server| self.cluster.start_peer(server));
        self.simulation.run_for(DEFAULT_TIMEOUT * 2);
    }

    /// Gives each acceptor its disk of the backups that `select_backups` returns for it.
    fn restore_acceptors<'a>(&self, select_backups: impl Fn(PeerId) -> &'a Backups) {
        self.restore_servers(self.acceptors.iter().map(|&id| (id, select_backups(id)[&id].clone())).collect());
    }

    fn read_second_version(&self, server: PeerId) -> Option<RequestId> {
        let reader = &self.cluster.get_services(server).unwrap().consensus.reader;
        let entries = self.simulation.block_on(reader.read_versions(self.file_key, 2..=2, DEFAULT_TIMEOUT));
        entries.unwrap().pop().map(|entry| entry.request_id)
    }

    /// Checks that all servers read the same version 2, and returns it.
    fn check_agreement(&self) -> Result<RequestId, Violation> {
        let versions = Vec::from_iter((0..SERVER_COUNT).map(|index| self.read_second_version(PeerId(index))));
        let is_unanimous = versions.iter().all(|version| *version == versions[0]);
        ensure!(is_unanimous, EpochsHaveOneHistory, "the servers read {versions:?} as version 2");
        Ok(versions[0].expect("a backup has a version 2"))
    }

    fn check_catalogs(&self) -> CheckResult {
        for server in (0..SERVER_COUNT).map(PeerId) {
            let result = self.simulation.block_on(check_peer_catalog(&self.cluster, server));
            ensure!(result.is_ok(), Recovery, "{result:?}");
        }
        Ok(())
    }
}

/// Only the acceptor at `index` has a backup of the history from which the head descends.
fn check_newer_backup_wins(index: usize) -> CheckResult {
    let drive = ForkedDrive::create(5);
    let (expected, backups) = (drive.check_agreement()?, drive.create_backups());
    // The writer's state gets a later epoch than every backup.
    drive.restore_acceptors(|_| &backups);
    drive.save_versions("a", 3);
    drive.restore_acceptors(|id| if id == drive.acceptors[index] { &backups } else { &drive.undone_backups });
    ensure!(drive.check_agreement()? == expected, BackupsKeepSaves, "the history has the undone version 2");
    Ok(())
}

#[test]
fn backup_of_the_later_epoch_supplies_the_history() {
    assert_eq!((0..5).try_for_each(check_newer_backup_wins), Ok(()));
}

fn completes_handover(message: &Message) -> bool {
    message.decode_request::<Envelope<Accept>>().is_some_and(|accept| match &accept.body.vote.proposal.record.kind {
        RecordKind::Control(body) => matches!(decode(body), Ok(RosterChange::CompleteGenerations(_))),
        _ => false,
    })
}

fn begins_epoch_entry(message: &Message) -> bool {
    let requests = message.decode_request::<EnvelopeBatch<ReadState>>().map(|batch| batch.0).unwrap_or_default();
    requests.iter().any(|request| matches!(request.body, ReadState::ListVotes { .. }))
}

/// Returns a drive whose history has the undone version 2 in place of the lost one, and backups that have the latter.
fn lose_second_version() -> Result<(ForkedDrive, Backups), Violation> {
    let drive = ForkedDrive::create(5);
    let (lost_version, backups) = (drive.check_agreement()?, drive.create_backups());
    // Otherwise the generation of `backups` would retire, and their acceptors would fetch every record again.
    deliver_only(&drive.simulation, |message| !completes_handover(message));
    drive.restore_acceptors(|_| &drive.undone_backups);
    assert_ne!(drive.check_agreement()?, lost_version);
    Ok((drive, backups))
}

fn check_late_backups() -> CheckResult {
    let (drive, backups) = lose_second_version()?;
    for &acceptor in &drive.acceptors {
        drive.restore_servers([(acceptor, backups[&acceptor].clone())].into());
        drive.check_agreement()?;
        drive.check_catalogs()?;
    }
    Ok(())
}

#[test]
fn acceptor_with_the_same_head_and_another_history_takes_that_of_the_epoch() {
    assert_eq!(check_late_backups(), Ok(()));
}

/// The acceptor at `index` gets the lost version back, in a state that is older than the others'.
fn check_merged_histories(index: usize) -> CheckResult {
    let (drive, backups) = lose_second_version()?;
    let later_backups = drive.create_backups();
    // All read the states of the next epoch's participants at once. Otherwise that acceptor would copy another's state.
    drive.simulation.set_message_filter(|message| match message {
        _ if completes_handover(message) => Verdict::Drop,
        _ if begins_epoch_entry(message) => Verdict::Hold,
        _ => Verdict::Deliver,
    });
    drive.restore_acceptors(|id| if id == drive.acceptors[index] { &backups } else { &later_backups });
    deliver_only(&drive.simulation, |_| true);
    drive.simulation.release_held_messages();
    drive.simulation.run_for(DEFAULT_TIMEOUT * 2);
    drive.check_agreement()?;
    drive.check_catalogs()
}

#[test]
fn participants_with_the_same_head_and_different_histories_agree() {
    assert_eq!((0..5).try_for_each(check_merged_histories), Ok(()));
}

/// The head, in slot 3, names another record than the backups have in slot 2.
fn check_contradicted_record() -> CheckResult {
    let drive = ForkedDrive::create(3);
    drive.restore_acceptors(|_| &drive.undone_backups);
    let version = drive.read_second_version(drive.writer);
    ensure!(version.is_none(), EpochsHaveOneHistory, "the history has the undone version 2");
    Ok(())
}

#[test]
fn history_omits_a_record_that_its_successor_contradicts() {
    assert_eq!(check_contradicted_record(), Ok(()));
}

/// The restore keeps the deletion of `a` by a move, and undoes the version of `c` that it names.
fn check_split_move() -> CheckResult {
    let drive = ForkedDrive::create(2);
    let (ForkedDrive { simulation, cluster, writer, .. }, backups) = (&drive, drive.create_backups());
    simulation.isolate_peer(*writer);
    let (mover, from) = (cluster.get_services(drive.acceptors[0]).unwrap(), parse_path("a"));
    let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
    let from_etag = Some(simulation.block_on(mover.namespace.find_version(&from, None, policy)).unwrap().1.etag);
    let request = MoveRequest { from, to: parse_path("c"), from_etag, ..MoveRequest::default() };
    simulation.block_on(mover.namespace.move_entry(request, WriteOptions::default())).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    let deletion = mover.heads.get_head(LogId::File(drive.file_key)).unwrap();
    assert!(cluster.get_services(*writer).unwrap().heads.add_verified_record(deletion));
    simulation.reconnect_peer(*writer);
    drive.restore_acceptors(|_| &backups);
    drive.check_catalogs()
}

#[test]
fn catalog_answers_after_a_restore_has_split_a_move() {
    assert_eq!(check_split_move(), Ok(()));
}

/// The laptop abridges the first rotation because of a second one, which a restore undoes. After a restore to before both, the
/// laptop's roster file is the only source of the first.
fn check_rotation_from_roster_file() -> CheckResult {
    let simulation = Simulation::new(1);
    let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), build_plan(build_topology(5, 1)));
    separate_sites(&simulation, &cluster);
    let create_backups = |peer_count: u32| {
        simulation.run_for(DEFAULT_TIMEOUT * 3);
        Backups::from_iter((0..peer_count).map(PeerId).map(|peer| (peer, cluster.create_backup(peer))))
    };
    let rotate_key = || {
        let (admin, member) = (cluster.get_services(SERVER).unwrap(), cluster.plan.topology.get_member_name(PeerId(1)));
        for role in [Role::Reader, Role::Writer] {
            simulation.block_on(admin.membership.set_role(&member, role, DEFAULT_TIMEOUT)).unwrap();
        }
    };
    let restore_peers = |backups: Backups| {
        let peers = Vec::from_iter(backups.keys().copied());
        backups.into_iter().for_each(|(peer, backup)| cluster.restore_backup(peer, Some(backup), false));
        for peer in peers.into_iter().rev() {
            cluster.start_peer(peer);
        }
        simulation.run_for(DEFAULT_TIMEOUT * 3);
    };
    let first_backups = create_backups(LAPTOP.0 + 1);
    rotate_key();
    let server_backups = create_backups(LAPTOP.0);
    rotate_key();
    simulation.run_for(DEFAULT_TIMEOUT * 3);
    restore_peers(server_backups);
    restore_peers(first_backups);
    let result = simulation.block_on(append_body(&cluster, SERVER, "a", WriteOptions::default()));
    ensure!(result.is_ok(), Recovery, "{result:?}");
    let roster = cluster.get_services(LAPTOP).unwrap().roster.clone();
    ensure!(roster.find_incomplete_rotation().is_none(), Recovery, "the laptop lacks the newest grants");
    Ok(())
}

#[test]
fn roster_file_of_a_peer_that_changed_its_branch_has_the_newest_grants() {
    assert_eq!(check_rotation_from_roster_file(), Ok(()));
}
