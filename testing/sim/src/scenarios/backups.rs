//! Restores from backups that were taken just after a save.

use std::collections::BTreeSet;

use meshdrive_consensus::paxos::messages::Prepare;
use meshdrive_core::interface::{Drive, ReadOptions};

use super::*;
use crate::checker::{CheckResult, ensure};
use crate::resaves::read_file;

const SERVER_COUNT: u32 = 6;
const WRITER: PeerId = PeerId(SERVER_COUNT);

/// Checks that version 1 of `path` is in the history, although all servers but one go back to the instant of its success.
fn check_first_version(path: &str) -> CheckResult {
    let simulation = Simulation::new(1);
    let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), build_plan(build_topology(SERVER_COUNT, 1)));
    simulation.run_for(DEFAULT_TIMEOUT);
    let (writer, path) = (cluster.get_services(WRITER).unwrap(), parse_path(path));
    let save_file = || {
        let save = writer.saver.save_file(&path, WriteMode::Append, Bytes::new().into(), WriteOptions::default());
        simulation.block_on(save).unwrap().file_id.0
    };
    // No acceptor assembles the certificate from the others' votes.
    simulation.set_message_filter(|message| match message.source.max(message.destination) < WRITER {
        true => Verdict::Drop,
        false => Verdict::Deliver,
    });
    let (file_key, acceptors) =
        (save_file(), cluster.find_newest_roster().shards[0].get_acceptor_set().acceptors.clone());
    let has_head =
        |&acceptor: &PeerId| cluster.get_services(acceptor).unwrap().heads.get_slot(LogId::File(file_key)) > 0;
    assert!(!acceptors.iter().any(has_head));
    let backups = Vec::from_iter(acceptors.iter().map(|&acceptor| (acceptor, cluster.create_backup(acceptor))));
    simulation.set_message_filter(|_| Verdict::Deliver);
    for _ in 0..2 {
        simulation.run_for(DEFAULT_TIMEOUT);
        save_file();
    }
    simulation.run_for(DEFAULT_TIMEOUT);
    backups.into_iter().for_each(|(acceptor, backup)| cluster.restore_backup(acceptor, Some(backup), false));
    acceptors.iter().for_each(|&acceptor| cluster.start_peer(acceptor));
    simulation.run_for(DEFAULT_TIMEOUT);
    let entries = simulation.block_on(writer.consensus.reader.read_versions(file_key, 1..=3, DEFAULT_TIMEOUT));
    let versions = Vec::from_iter(entries.unwrap().iter().map(|entry| entry.version));
    ensure!(versions == [1, 3], BackupsKeepSaves, "the history has versions {versions:?}");
    Ok(())
}

#[test]
fn save_that_backups_have_only_as_votes_stays_in_the_history() {
    assert_eq!(check_first_version("a"), Ok(()));
}

#[test]
fn save_that_backups_have_only_as_an_intent_stays_in_the_history() {
    assert_eq!(check_first_version("d/a"), Ok(()));
}

/// An acceptor that has missed an epoch returns with a head which the others have only as inherited votes.
fn check_head_of_inherited_votes() -> CheckResult {
    let simulation = Simulation::new(1);
    let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), build_plan(build_topology(5, 1)));
    simulation.run_for(DEFAULT_TIMEOUT);
    deliver_only(&simulation, |message| message.source.max(message.destination) == LAPTOP);
    let info = simulation.block_on(append_nothing(&cluster, LAPTOP, WriteOptions::default())).unwrap().unwrap();
    let log = LogId::File(info.file_id.0);
    let head = cluster.get_services(LAPTOP).unwrap().heads.get_head(log).unwrap();
    cluster.shut_down_peer(LAPTOP);
    let servers = [0, 1, 2, 3, 4].map(PeerId);
    let backups_without_head = servers.map(|server| (server, cluster.create_backup(server)));
    let server = cluster.get_services(SERVER).unwrap();
    assert!(server.heads.add_verified_record(head));
    simulation.block_on(server.environment.database.sync()).unwrap();
    drop(server);
    let backup_with_head = cluster.create_backup(SERVER);
    // The laptop's announcement arrives before the first restore.
    simulation.run_for(DEFAULT_TIMEOUT);
    // Nobody completes the votes.
    deliver_only(&simulation, move |message| {
        message.decode_request::<Envelope<Prepare>>().is_none_or(|prepare| prepare.body.read.log != log)
    });
    for backups in [backups_without_head.to_vec(), vec![(SERVER, backup_with_head)]] {
        servers.into_iter().for_each(|server| cluster.shut_down_peer(server));
        backups.into_iter().for_each(|(server, backup)| cluster.restore_backup(server, Some(backup), false));
        servers.into_iter().for_each(|server| cluster.start_peer(server));
        simulation.run_for(DEFAULT_TIMEOUT);
        assert_eq!(cluster.get_services(PeerId(1)).unwrap().heads.get_slot(log), 0);
    }
    deliver_only(&simulation, |_| true);
    simulation.run_for(DEFAULT_TIMEOUT);
    let heads = &cluster.get_services(SERVER).unwrap().heads;
    cluster.checker.take_results().0.map_or(Ok(()), Err)?;
    assert_eq!((heads.get_slot(log), heads.list_unverified_shards()), (1, Vec::new()));
    Ok(())
}

#[test]
fn head_that_an_epoch_has_inherited_as_votes_is_not_undone() {
    assert_eq!(check_head_of_inherited_votes(), Ok(()));
}

#[test]
fn new_file_that_is_saved_again_does_not_replace_the_one_whose_rename_is_undone() {
    let (simulation, topology) =
        (Simulation::new(1), Topology { cache_sizes: &CACHE_SIZES[1..], ..build_topology(SERVER_COUNT, 1) });
    let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), build_plan(topology));
    simulation.run_for(DEFAULT_TIMEOUT);
    let save_file = |peer, content: &'static str, base_etag| {
        let (services, path, body) = (cluster.get_services(peer).unwrap(), parse_path("plan"), Bytes::from(content));
        let options = WriteOptions { base_etag, ..WriteOptions::default() };
        let version = simulation.block_on(services.saver.save_file(&path, WriteMode::Replace, body.into(), options));
        simulation.run_for(DEFAULT_TIMEOUT);
        version.unwrap()
    };
    let old = save_file(SERVER, "old", None);
    let backups = Vec::from_iter((0..SERVER_COUNT).map(PeerId).map(|server| (server, cluster.create_backup(server))));
    let request =
        MoveRequest { from: old.path, to: parse_path("renamed"), from_etag: Some(old.etag), ..Default::default() };
    simulation
        .block_on(cluster.get_services(WRITER).unwrap().namespace.move_entry(request, Default::default()))
        .unwrap();
    // The newest version does not follow the tombstone directly.
    save_file(WRITER, "new", Some(save_file(WRITER, "draft", None).etag));
    backups.into_iter().for_each(|(server, backup)| cluster.restore_backup(server, Some(backup), false));
    (0..SERVER_COUNT).for_each(|server| cluster.start_peer(PeerId(server)));
    simulation.run_for(DEFAULT_TIMEOUT * 12);
    let (reader, options) = (cluster.get_services(SERVER).unwrap(), ReadOptions::default());
    let page = simulation.block_on(reader.list_directory(&DrivePath::ROOT, Default::default(), options)).unwrap();
    let read_content =
        |name: &str| simulation.block_on(read_file(&reader, &parse_path(name), options)).unwrap().unwrap().1;
    let contents = BTreeSet::from_iter(page.entries.iter().map(|entry| read_content(&entry.name)));
    assert_eq!(Vec::from_iter(contents), ["new", "old"]);
}
