//! Moves of directories, and versions that only a faulty writer saves.

use meshdrive_consensus::paxos::messages::ReadLog;
use meshdrive_consensus::paxos::{BuildContext, CommitRequest, Draft, LeaseClaim};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::{Entry, SealedManifest};
use meshdrive_core::ids::{FileKey, NameHash, RequestId};
use meshdrive_core::interface::PageRequest;
use meshdrive_metadata::namespace::{FileVersion, VersionRetainer};

use super::*;
use crate::faults::DiskLosses;

#[test]
fn concurrent_moves_of_unrelated_directories_take_a_few_round_trips() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let namespace = &cluster.get_services(SERVER).unwrap().namespace;
    simulation.block_on(namespace.create_directory(&parse_path("archive/old"), WriteOptions::default())).unwrap();
    let measure_moves = |indexes: std::ops::Range<u32>| {
        let start_time = simulation.get_time();
        let results = simulation.block_on(join_all(indexes.map(async |index| {
            move_directory(&cluster, PeerId(index % 6), &index.to_string(), &format!("archive/old/{index}")).await
        })));
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        simulation.get_time() - start_time
    };
    let (single_duration, concurrent_duration) = (measure_moves(0..1), measure_moves(1..25));
    assert!(concurrent_duration < single_duration * 2, "{concurrent_duration:?} for 24, {single_duration:?} for 1");
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn ring_of_directory_moves_forms_no_cycle() {
    for (seed, names) in (0..20).zip([&["a", "b"][..], &["a", "b", "c"]].into_iter().cycle()) {
        let simulation = Simulation::new(seed);
        let cluster = start_cluster(&simulation);
        let namespace = &cluster.get_services(SERVER).unwrap().namespace;
        for name in names {
            simulation.block_on(namespace.create_directory(&parse_path(name), WriteOptions::default())).unwrap();
        }
        simulation.run_for(DEFAULT_TIMEOUT);
        let results = simulation.block_on(join_all(names.iter().enumerate().map(async |(index, name)| {
            let destination = format!("{}/{name}", names[(index + 1) % names.len()]);
            move_directory(&cluster, PeerId(index as u32), name, &destination).await
        })));
        assert_eq!(cluster.checker.take_results().0, None, "seed {seed}");
        assert!((1..names.len()).contains(&results.iter().flatten().count()), "seed {seed}: {results:?}");
    }
}

#[test]
fn move_into_itself_through_an_old_path_is_refused() {
    for has_resolved_source in [false, true] {
        move_into_itself_through_an_old_path(has_resolved_source);
    }
}

fn move_into_itself_through_an_old_path(has_resolved_source: bool) {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let laptop = cluster.get_services(LAPTOP).unwrap();
    simulation.block_on(laptop.namespace.create_directory(&parse_path("old/x/y"), WriteOptions::default())).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    let from = parse_path("old/x");
    let from_etag =
        Some(simulation.block_on(laptop.namespace.create_directory(&from, WriteOptions::default())).unwrap().etag);
    // The parent is renamed after the move has begun, and before it resolves its destination.
    let parent = simulation.block_on(laptop.namespace.create_directory(&parse_path("old"), WriteOptions::default()));
    let parent_log = LogId::File(parent.unwrap().file_id.0);
    simulation.set_message_filter(move |message| {
        let request = message.decode_request::<Envelope<ReadLog>>().filter(|_| message.source == LAPTOP);
        let is_held = match has_resolved_source {
            true => request.is_some_and(|request| request.body.log != parent_log),
            false => message.destination == LAPTOP,
        };
        if is_held { Verdict::Hold } else { Verdict::Deliver }
    });
    let request = MoveRequest { from, to: parse_path("new/x/y/x"), from_etag, ..MoveRequest::default() };
    let own_move = async move { laptop.namespace.move_entry(request, WriteOptions::default()).await };
    let own_move = cluster.world.spawn_on(LAPTOP, own_move);
    if has_resolved_source {
        simulation.run_for(Duration::from_secs(1));
    }
    simulation.block_on(move_directory(&cluster, SERVER, "old", "new")).unwrap();
    simulation.clear_message_filter();
    simulation.release_held_messages();
    let result = simulation.block_on(own_move).unwrap();
    assert_eq!(cluster.checker.take_results().0, None);
    // The two paths never existed together.
    assert!(matches!(&result, Err(DriveError::NotFound { .. })), "{result:?}");
}

#[test]
fn move_into_a_directory_that_has_just_moved_below_it_is_refused() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let laptop = cluster.get_services(LAPTOP).unwrap();
    let create_directory = |path| {
        simulation.block_on(laptop.namespace.create_directory(&parse_path(path), WriteOptions::default())).unwrap()
    };
    let (source, _) = (create_directory("x"), create_directory("a/y"));
    simulation.run_for(DEFAULT_TIMEOUT);
    // The destination is moved after the move has resolved both paths.
    let source_log = LogId::File(source.file_id.0);
    simulation.set_message_filter(move |message| {
        let request = message.decode_request::<Envelope<ReadLog>>().filter(|_| message.source == LAPTOP);
        let is_probe = request.is_some_and(|request| request.body.log == source_log);
        let is_prepare = message.source == LAPTOP && message.method == Method::PREPARE;
        if is_probe || is_prepare { Verdict::Hold } else { Verdict::Deliver }
    });
    let request = MoveRequest {
        from: source.path,
        to: parse_path("a/y/x"),
        from_etag: Some(source.etag),
        ..MoveRequest::default()
    };
    let own_move = async move { laptop.namespace.move_entry(request, WriteOptions::default()).await };
    let own_move = cluster.world.spawn_on(LAPTOP, own_move);
    simulation.run_for(Duration::from_secs(1));
    simulation.block_on(move_directory(&cluster, SERVER, "a", "x/a")).unwrap();
    simulation.clear_message_filter();
    simulation.release_held_messages();
    let result = simulation.block_on(own_move).unwrap();
    assert_eq!(cluster.checker.take_results().0, None);
    assert!(matches!(&result, Err(DriveError::PathConflict(detail)) if detail.contains("was moved")), "{result:?}");
}

/// Adds a version of the existing `path` whose manifest is random bytes, and returns its etag.
async fn save_damaged_version(cluster: &Cluster, path: &str) -> String {
    let services = cluster.get_services(SERVER).unwrap();
    let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
    let (base, _) = services.namespace.find_version(&parse_path(path), None, policy).await.unwrap();
    save_damaged_successor(cluster, base.file_key, base.entry).await
}

/// Commits a version of `file_key` that follows `base` and whose manifest does not open, and returns its etag.
async fn save_damaged_successor(cluster: &Cluster, file_key: FileKey, base: Entry) -> String {
    let services = cluster.get_services(SERVER).unwrap();
    let (log, request_id) = (LogId::File(file_key), RequestId(services.environment.generate_bytes()));
    let (claim, timeout) = (LeaseClaim::Unleased, DEFAULT_TIMEOUT);
    let request = CommitRequest { log, request_id, batched_request_ids: Vec::new(), claim, timeout };
    let build_draft = |context: &BuildContext| {
        let manifest = SealedManifest { salt: [0; 16], ..base.manifest.clone() };
        let (version, lease_epoch) = (base.version + 1, context.lease_epoch);
        let entry = Entry { version, request_id, lease_epoch, content: None, manifest, ..base.clone() };
        Ok::<_, ()>(Draft::Write { entries: vec![entry], receipts: Vec::new() })
    };
    services.consensus.proposer.commit_with(request, build_draft).await.unwrap();
    format!("\"{}-{}\"", base.version + 1, "00".repeat(8))
}

#[test]
fn damaged_manifest_affects_only_its_own_version() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let services = cluster.get_services(SERVER).unwrap();
    let (namespace, policy) = (&services.namespace, ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT));
    let write_file = async |path, mode, base_etag| {
        let options = WriteOptions { base_etag, ..WriteOptions::default() };
        services.saver.save_file(&parse_path(path), mode, Bytes::from("x").into(), options).await
    };
    let list_entries = async || {
        let page = namespace.list_directory(&parse_path("d"), &PageRequest::default(), policy).await.unwrap();
        page.entries.into_iter().map(|entry| (entry.name, entry.available)).collect::<Vec<_>>()
    };
    simulation.block_on(async {
        for path in ["d/deleted", "d/intact", "d/replaced"] {
            write_file(path, WriteMode::Append, None).await.unwrap();
        }
        let etag = save_damaged_version(&cluster, "d/deleted").await;
        save_damaged_version(&cluster, "d/replaced").await;
        save_damaged_version(&cluster, "d").await;
        let expected = [("deleted", false), ("intact", true), ("replaced", false)];
        assert_eq!(list_entries().await, expected.map(|(name, available)| (name.to_owned(), available)));
        let read = namespace.get_info(&parse_path("d/replaced"), None, policy).await;
        assert!(matches!(&read, Err(DriveError::Unavailable(detail)) if detail.contains(&etag)), "{read:?}");
        assert!(matches!(write_file("d/replaced", WriteMode::Append, None).await, Err(DriveError::Unavailable(_))));

        write_file("d/replaced", WriteMode::Replace, Some(etag.as_str().into())).await.unwrap();
        let options = WriteOptions { base_etag: Some(etag.as_str().into()), ..WriteOptions::default() };
        let deletion = namespace.begin_write(&parse_path("d/deleted"), BaseRule::Required, options).await.unwrap();
        deletion.commit_deletion().await.unwrap();
        assert_eq!(list_entries().await, ["intact", "replaced"].map(|name| (name.to_owned(), true)));
    });
}

#[test]
fn entry_without_a_readable_name_is_listed_and_deleted_under_a_placeholder_name() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let services = cluster.get_services(SERVER).unwrap();
    let (namespace, policy) = (&services.namespace, ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT));
    let list_entries =
        async || namespace.list_directory(&parse_path("d"), &PageRequest::default(), policy).await.unwrap().entries;
    simulation.block_on(async {
        let (path, options) = (parse_path("d/intact"), WriteOptions::default());
        services.saver.save_file(&path, WriteMode::Append, Bytes::from("x").into(), options).await.unwrap();
        let (intact, _) = namespace.find_version(&path, None, policy).await.unwrap();
        let file_key = FileKey { name_hash: NameHash([7; 16]), ..intact.file_key };
        let etag = save_damaged_successor(&cluster, file_key, Entry { version: 0, ..intact.entry }).await;
        let entries = list_entries().await;
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.available)), [false, true]);

        let path = parse_path(&format!("d/{}", entries[0].name.to_uppercase()));
        let read = namespace.get_info(&path, None, policy).await;
        assert!(matches!(&read, Err(DriveError::Unavailable(detail)) if detail.contains(&etag)), "{read:?}");
        let options = WriteOptions { base_etag: Some(etag.as_str().into()), ..WriteOptions::default() };
        namespace.begin_write(&path, BaseRule::Required, options).await.unwrap().commit_deletion().await.unwrap();
        assert_eq!(list_entries().await, entries[1..]);
    });
}

#[test]
fn source_of_a_move_is_not_listed_beside_a_destination_that_arrived_alone() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let [writer, laptop] = [SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
    let list_names = |consistency| {
        let (page, policy) = (PageRequest::default(), ReadPolicy::new(consistency, DEFAULT_TIMEOUT));
        let page = simulation.block_on(laptop.namespace.list_directory(&DrivePath::ROOT, &page, policy)).unwrap();
        page.entries.into_iter().map(|entry| entry.name).collect::<Vec<_>>()
    };
    simulation.block_on(writer.namespace.create_directory(&parse_path("old"), WriteOptions::default())).unwrap();
    assert_eq!(list_names(Consistency::Latest), ["old"]);
    simulation.isolate_peer(LAPTOP);
    simulation.block_on(move_directory(&cluster, SERVER, "old", "new")).unwrap();
    let (path, policy) = (parse_path("new"), ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT));
    let (moved, _) = simulation.block_on(writer.namespace.find_version(&path, None, policy)).unwrap();
    laptop.heads.add_verified_record(writer.heads.get_head(LogId::File(moved.file_key)).unwrap());
    assert_eq!(list_names(Consistency::Local), ["old"]);
}

/// Moves `a` to `b` and appends to it. Returns the head of `b`.
fn move_and_append(simulation: &Simulation, cluster: &Cluster) -> Arc<CertifiedRecord> {
    let (writer, options) = (cluster.get_services(SERVER).unwrap(), WriteOptions::default);
    let result = simulation.block_on(async {
        let from_etag = Some(append_body(cluster, SERVER, "a", options()).await?.etag);
        let request = MoveRequest { from: parse_path("a"), to: parse_path("b"), from_etag, ..MoveRequest::default() };
        writer.namespace.move_entry(request, options()).await?;
        append_body(cluster, SERVER, "b", options()).await?;
        let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
        writer.namespace.find_version(&parse_path("b"), None, policy).await
    });
    writer.heads.get_head(LogId::File(result.unwrap().0.file_key)).unwrap()
}

fn list_root_names(simulation: &Simulation, cluster: &Cluster, peer: PeerId) -> Vec<String> {
    let namespace = &cluster.get_services(peer).unwrap().namespace;
    let (page, policy) = (PageRequest::default(), ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT));
    let page = simulation.block_on(namespace.list_directory(&DrivePath::ROOT, &page, policy)).unwrap();
    page.entries.into_iter().map(|entry| entry.name).collect()
}

#[test]
fn edited_destination_that_arrived_alone_is_not_listed() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    assert!(list_root_names(&simulation, &cluster, LAPTOP).is_empty());
    simulation.isolate_peer(LAPTOP);
    cluster.get_services(LAPTOP).unwrap().heads.add_verified_record(move_and_append(&simulation, &cluster));
    assert!(list_root_names(&simulation, &cluster, LAPTOP).is_empty());
}

#[test]
fn moved_and_edited_file_stays_listed_on_a_wiped_server_that_is_cut_off() {
    let simulation = Simulation::new(1);
    let cluster = start_sized_cluster(&simulation, 8, 1);
    let LogId::File(file_key) = move_and_append(&simulation, &cluster).log else { unreachable!() };
    let roster = cluster.find_newest_roster();
    let acceptors =
        &roster.get_shard(roster.get_directory_shard(file_key.directory)).unwrap().get_acceptor_set().acceptors;
    let server = (1..8).map(PeerId).find(|server| !acceptors.contains(server)).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    assert_eq!(list_root_names(&simulation, &cluster, server), ["b"]);
    assert!(DiskLosses::new(&cluster).replace_disk(server, false));
    cluster.start_peer(server);
    simulation.run_for(DEFAULT_TIMEOUT);
    simulation.isolate_peer(server);
    assert_eq!(list_root_names(&simulation, &cluster, server), ["b"]);
}

/// Stands in for a pin's slow download, during which `victim` crashes.
struct CrashingRetainer {
    cluster: Arc<Cluster>,
    victim: PeerId,
}

#[async_trait::async_trait]
impl VersionRetainer for CrashingRetainer {
    async fn retain_version(&self, _: &DrivePath, _: &FileVersion, _: Duration) -> DriveResult<()> {
        self.cluster.stop_peer(self.victim, World::crash_peer);
        self.cluster.world.sleep(DEFAULT_TIMEOUT).await;
        Ok(())
    }
}

#[test]
fn move_names_no_holder_that_crashed_while_a_pin_downloaded_the_file() -> DriveResult<()> {
    for victim in (0..5).map(PeerId) {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let from_etag = Some(simulation.block_on(append_body(&cluster, LAPTOP, "a", WriteOptions::default()))?.etag);
        let retainer = Arc::new(CrashingRetainer { cluster: cluster.clone(), victim });
        let namespace = cluster.get_services(LAPTOP).unwrap().namespace.with_retainer(retainer);
        let request = MoveRequest { from: parse_path("a"), to: parse_path("b"), from_etag, ..MoveRequest::default() };
        let replicas = simulation.block_on(namespace.move_entry(request, WriteOptions::default()))?.replicas;
        assert!(replicas.len() >= 3 && !replicas.contains(&get_peer_name(victim)), "{victim}: {replicas:?}");
    }
    Ok(())
}
