//! Content on too few servers, or missing from a pin.

use std::collections::BTreeSet;

use async_trait::async_trait;
use futures::future::{Either, join, select};
use meshdrive_consensus::paxos::QueueWait;
use meshdrive_consensus::paxos::messages::FastAccept;
use meshdrive_core::content::{Content, Holder, StripeSet, TreeRoot};
use meshdrive_core::ids::{BootId, FileKey, KeyVersion, ObjectId, Slot};
use meshdrive_core::interface::{Attributes, RemovalRequest};
use meshdrive_core::signing::Signer;
use meshdrive_metadata::namespace::{ContentBuilder, FileVersion, PreparedContent, WriteStep};
use meshdrive_simenv::FakeSigner;
use parking_lot::Mutex;

use super::*;
use crate::checker::{Rule, Violation};

/// Returns content for `file_key` that nobody has, with the receipts of `peers`.
fn forge_content(cluster: &Cluster, file_key: FileKey, peers: [PeerId; 3]) -> PreparedContent {
    let (drive_id, root) = (cluster.find_newest_roster().drive_id, TreeRoot { id: ObjectId([1; 32]), height: 0 });
    let holders = peers.map(|peer| Holder { peer, boot_id: BootId(1), stripes: StripeSet::ALL });
    let sign_receipt =
        |holder: &Holder| FakeSigner::new(holder.peer).sign(&holder.compute_receipt_digest(drive_id, file_key, root));
    let receipts = holders.iter().map(sign_receipt).collect();
    PreparedContent {
        size: 1,
        content: Some(Content { root, holders: holders.into() }),
        receipts,
        ..Default::default()
    }
}

struct FixedContent(PreparedContent);

#[async_trait]
impl ContentBuilder for FixedContent {
    async fn build_content(&mut self, _: Option<&FileVersion>, _: KeyVersion, _: Slot) -> DriveResult<PreparedContent> {
        Ok(self.0.clone())
    }
}

#[test]
fn part_of_a_blocked_file_set_gets_its_event_before_its_successor() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(create_client(&cluster, LAPTOP).watch_events());
    let (writer, paths) = (cluster.get_services(SERVER).unwrap(), ["a", "b"].map(parse_path));
    let result = simulation.block_on(async {
        let begin_write = |path| writer.namespace.begin_write(path, BaseRule::Optional, WriteOptions::default());
        let writes = [begin_write(&paths[0]).await?, begin_write(&paths[1]).await?];
        let unavailable = forge_content(&cluster, writes[1].get_file_key(), [1, 2, 3].map(PeerId));
        writer
            .namespace
            .commit_file_set(&writes, &mut [PreparedContent::default(), unavailable].map(FixedContent))
            .await?;
        simulation.sleep(DEFAULT_TIMEOUT / 2).await;
        append_body(&cluster, SERVER, "a", WriteOptions::default()).await
    });
    result.unwrap();
    simulation.run_for(DEFAULT_TIMEOUT * 2);
    let (violation, statistics) = cluster.checker.take_results();
    assert_eq!((violation, statistics.get("events")), (None, Some(&2)));
}

#[test]
fn old_version_is_found_although_the_newest_is_unavailable() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (writer, path) = (cluster.get_services(SERVER).unwrap(), parse_path("job/plan"));
    simulation.block_on(async {
        let first = append_body(&cluster, SERVER, "job/plan", WriteOptions::default()).await?;
        let write = writer.namespace.begin_write(&path, BaseRule::Optional, WriteOptions::default()).await?;
        let unavailable = forge_content(&cluster, write.get_file_key(), [1, 2, 3].map(PeerId));
        let mut commit = write.begin_commit(DEFAULT_TIMEOUT, QueueWait::WithinTimeout).await?;
        while let WriteStep::Build(state) = commit.prepare().await? {
            commit.propose(write.seal_file(&state, unavailable.clone()).await).await?;
        }
        simulation.sleep(DEFAULT_TIMEOUT).await;
        let (reader, policy) =
            (cluster.get_services(LAPTOP).unwrap(), ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT));
        assert!(matches!(reader.namespace.get_info(&path, None, policy).await, Err(DriveError::Unavailable(_))));
        assert_eq!(reader.namespace.get_info(&path, Some(1), policy).await?.etag, first.etag);
        Ok(())
    })
}

#[test]
fn record_that_counts_its_writer_as_a_holder_is_refused() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (writer, path) = (cluster.get_services(SERVER).unwrap(), parse_path("a"));
    let result = simulation.block_on(async {
        let write = writer.namespace.begin_write(&path, BaseRule::Optional, WriteOptions::default()).await?;
        let prepared = forge_content(&cluster, write.get_file_key(), [SERVER, PeerId(1), PeerId(2)]);
        let mut commit = write.begin_commit(DEFAULT_TIMEOUT, QueueWait::WithinTimeout).await?;
        while let WriteStep::Build(state) = commit.prepare().await? {
            commit.propose(write.seal_file(&state, prepared.clone()).await).await?;
        }
        Ok::<_, DriveError>(())
    });
    assert_eq!(cluster.checker.take_results().0, None);
    assert!(result.is_err());
}

#[test]
fn removal_waits_until_the_replicas_of_its_server_are_copied() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    // Only 3 servers get the content, and repair makes no copy.
    simulation.set_message_filter(|message| {
        let is_content =
            [Method::REQUEST_RECEIPT, Method::FETCH_OBJECTS, Method::PUSH_OBJECTS].contains(&message.method);
        let is_excluded = [SERVER, PeerId(4)].iter().any(|peer| [message.source, message.destination].contains(peer));
        if is_content && is_excluded || message.method == Method::COPY_REPLICA {
            Verdict::Drop
        } else {
            Verdict::Deliver
        }
    });
    simulation.block_on(append_body(&cluster, LAPTOP, "a", WriteOptions::default())).unwrap();
    let membership = &cluster.get_services(SERVER).unwrap().membership;
    let remove_server = || {
        let request =
            RemovalRequest { members: Vec::new(), peers: vec![get_peer_name(PeerId(3))], lost: false, force: false };
        let result = simulation.block_on(membership.remove_access(request, DEFAULT_TIMEOUT));
        assert_eq!(cluster.checker.take_results().0, None);
        result
    };
    assert!(remove_server().is_err());
    simulation.clear_message_filter();
    assert!((0..20).any(|_| remove_server().is_ok()));
}

#[test]
fn pin_gets_the_files_of_a_directory_that_reappears() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    create_orphan_behind_move(&simulation, &cluster);
    let peer = PeerId(1);
    simulation.block_on(cluster.get_services(peer).unwrap().pins.add_pin(&DrivePath::ROOT)).unwrap();
    assert_orphan_is_recovered(&simulation, &cluster);
    let result = cluster.checker.lock_model().check_pinned_content(peer);
    assert_eq!(result.map_err(|detail| Violation::new(Rule::Recovery, detail)), Ok(()));
}

#[test]
fn pin_gets_a_file_that_arrived_before_the_pin_and_before_its_directory() {
    let simulation = Simulation::new(1);
    let cluster = start_sized_cluster(&simulation, 6, 2);
    let (peer, path) = (PeerId(1), parse_path("d/a"));
    let [writer, server] = [SERVER, peer].map(|peer| cluster.get_services(peer).unwrap());
    simulation.isolate_peer(peer);
    simulation.run_for(DEFAULT_TIMEOUT);
    let save = writer.saver.save_file(&path, WriteMode::Append, Bytes::from("x").into(), WriteOptions::default());
    simulation.block_on(save).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
    let (file, _) = simulation.block_on(writer.namespace.find_version(&path, None, policy)).unwrap();
    server.heads.add_verified_record(writer.heads.get_head(LogId::File(file.file_key)).unwrap());
    simulation.block_on(server.pins.add_pin(&DrivePath::ROOT)).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    simulation.heal_network();
    simulation.run_for(DEFAULT_TIMEOUT * 3);
    let pin = server.pins.list_pins().remove(0);
    assert!(pin.complete && pin.local_bytes == 1, "{pin:?}");
}

#[test]
fn pin_gets_a_version_that_was_unavailable_during_its_listing() {
    pin_during_unavailable_version(false);
}

#[test]
fn pin_gets_a_recreated_file_that_was_unavailable_during_its_listing() {
    pin_during_unavailable_version(true);
}

/// With `follows_deletion`, the last available version is a tombstone.
fn pin_during_unavailable_version(follows_deletion: bool) {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (laptop, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("a"));
    let read_version = || {
        let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
        simulation.block_on(laptop.namespace.find_version(&path, None, policy)).ok().map(|(_, info)| info.version)
    };
    let save_empty_file =
        laptop.saver.save_file(&path, WriteMode::Append, Bytes::new().into(), WriteOptions::default());
    let base_etag = Some(simulation.block_on(save_empty_file).unwrap().etag);
    if follows_deletion {
        let write = laptop.namespace.begin_write(
            &path,
            BaseRule::Required,
            WriteOptions { base_etag, ..WriteOptions::default() },
        );
        simulation.block_on(async { write.await?.commit_deletion().await }).unwrap();
    }
    let old_version = (!follows_deletion).then_some(1);
    assert_eq!(read_version(), old_version);
    simulation.isolate_peer(LAPTOP);
    simulation.block_on(append_body(&cluster, SERVER, "a", WriteOptions::default())).unwrap();
    // After their restart, the holders of the new version count only once they have confirmed.
    for server in cluster.plan.topology.list_servers() {
        cluster.stop_peer(server, World::crash_peer);
        cluster.start_peer(server);
    }
    simulation.heal_network();
    simulation.set_message_filter(|message| {
        if [Method::CONFIRM_TREES, Method::FIND_HOLDERS].contains(&message.method) {
            Verdict::Drop
        } else {
            Verdict::Deliver
        }
    });
    simulation.run_for(DEFAULT_TIMEOUT);
    assert_eq!(read_version(), old_version);
    simulation.block_on(laptop.pins.add_pin(&DrivePath::ROOT)).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT * 2);
    let was_complete = laptop.pins.list_pins()[0].complete;

    simulation.clear_message_filter();
    simulation.run_for(DEFAULT_TIMEOUT * 2);
    let result = cluster.checker.lock_model().check_pinned_content(LAPTOP);
    assert_eq!(result.map_err(|detail| Violation::new(Rule::Recovery, detail)), Ok(()));
    assert!(!was_complete && laptop.pins.list_pins()[0].complete);
}

#[test]
fn save_survives_the_loss_of_its_first_requests_for_receipts() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.set_message_filter(|message| {
        if message.method == Method::REQUEST_RECEIPT { Verdict::Drop } else { Verdict::Deliver }
    });
    simulation.schedule_action(Duration::from_secs(1), World::clear_message_filter);
    let start_time = simulation.get_time();
    simulation.block_on(append_body(&cluster, LAPTOP, "a", WriteOptions::default())).unwrap();
    assert!(simulation.get_time() - start_time < DEFAULT_TIMEOUT * 2);
}

/// Returns whether `message` is a request for a receipt that brings an incompressible body.
fn is_receipt_request_with_body(message: &Message) -> bool {
    message.method == Method::REQUEST_RECEIPT && message.payload.len() > RANDOM_BODY_LENGTH
}

const RANDOM_BODY_LENGTH: usize = 2000;

fn generate_random_body(simulation: &Simulation) -> Bytes {
    let mut body = vec![0; RANDOM_BODY_LENGTH];
    simulation.fill_random(&mut body);
    body.into()
}

#[test]
fn retry_of_a_decided_append_does_not_wait_for_its_unused_tree() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (writer, path, body) =
        (cluster.get_services(SERVER).unwrap(), parse_path("a"), generate_random_body(&simulation));
    let append = || {
        let options = WriteOptions { idempotency_key: Some("key".to_owned()), ..WriteOptions::default() };
        simulation.block_on(writer.saver.save_file(&path, WriteMode::Append, body.clone().into(), options)).unwrap()
    };
    let saved = append();
    simulation.run_for(DEFAULT_TIMEOUT);
    // The retry's own tree gets no receipts, as if its base had been collected.
    deliver_only(&simulation, |message| !is_receipt_request_with_body(message));
    let start_time = simulation.get_time();
    assert_same_version(append(), saved);
    let duration = simulation.get_time() - start_time;
    assert!(duration < Duration::from_secs(1), "{duration:?}");
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn append_after_a_rotation_finishes_although_no_ops_are_decided_faster_than_its_upload() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let ([collector, writer], path) =
        ([SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap()), parse_path("a"));
    let append = |body: Bytes| writer.saver.save_file(&path, WriteMode::Append, body.into(), WriteOptions::default());
    simulation.block_on(append(generate_random_body(&simulation))).unwrap();
    super::roster_lease::rotate_key(&simulation, &cluster);
    // The upload outlasts the longest exclusive period, which is 5 s.
    let (upload_duration, no_op_interval) = (Duration::from_secs(8), Duration::from_secs(1));
    simulation.set_message_filter(move |message| {
        if is_receipt_request_with_body(message) { Verdict::Delay(upload_duration) } else { Verdict::Deliver }
    });
    let log = LogId::File(cluster.checker.lock_model().list_file_keys()[0]);
    let fill_slots = async {
        for _ in 0..30 {
            simulation.sleep(no_op_interval).await;
            let slot = collector.heads.get_slot(log) + 1;
            collector.consensus.proposer.fill_slot(log, slot, DEFAULT_TIMEOUT).await.unwrap();
        }
    };
    let result = simulation.block_on(async {
        match select(Box::pin(append(Bytes::from("x"))), Box::pin(fill_slots)).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => panic!("the append has not finished after 30 no-ops"),
        }
    });
    assert_eq!(result.unwrap().version, 2);
    let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
    let (file, _) = simulation.block_on(writer.namespace.find_version(&path, None, policy)).unwrap();
    assert_eq!(file.manifest.size, RANDOM_BODY_LENGTH as u64 + 1);
    assert_eq!(cluster.checker.take_results().0, None);
}

/// Delays each request that brings a whole body by `delay`, and returns a function that counts their trees.
fn count_uploaded_trees(simulation: &Simulation, delay: Duration) -> impl Fn() -> usize + use<> {
    // A request for a receipt begins with the file key and the root.
    const TREE_PREFIX_LENGTH: usize = 64;
    let trees = Arc::new(Mutex::new(BTreeSet::new()));
    let recorded_trees = trees.clone();
    simulation.set_message_filter(move |message| {
        if !is_receipt_request_with_body(message) {
            return Verdict::Deliver;
        }
        recorded_trees.lock().insert(message.payload[..TREE_PREFIX_LENGTH].to_vec());
        Verdict::Delay(delay)
    });
    move || trees.lock().len()
}

#[test]
fn concurrent_appends_after_a_rotation_encrypt_the_file_once() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (writer, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("a"));
    let append = |body: Bytes| writer.saver.save_file(&path, WriteMode::Append, body.into(), WriteOptions::default());
    simulation.block_on(append(generate_random_body(&simulation))).unwrap();
    super::roster_lease::rotate_key(&simulation, &cluster);
    simulation.run_for(DEFAULT_TIMEOUT);
    let count_trees = count_uploaded_trees(&simulation, Duration::from_secs(1));
    let results = simulation.block_on(join_all((0..4).map(|_| append(Bytes::from("x")))));
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    assert_eq!((count_trees(), cluster.checker.take_results().0), (1, None));
}

#[test]
fn attribute_change_after_a_rotation_encrypts_the_file_once_although_its_slot_is_taken() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let ([collector, writer], path) =
        ([SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap()), parse_path("a"));
    let body = generate_random_body(&simulation).into();
    let saved = simulation.block_on(writer.saver.save_file(&path, WriteMode::Append, body, WriteOptions::default()));
    super::roster_lease::rotate_key(&simulation, &cluster);
    simulation.run_for(DEFAULT_TIMEOUT);
    // The upload outlasts the longest exclusive period, which is 5 s.
    let count_trees = count_uploaded_trees(&simulation, Duration::from_secs(8));
    let log = LogId::File(cluster.checker.lock_model().list_file_keys()[0]);
    let fill_slot = async {
        simulation.sleep(Duration::from_secs(1)).await;
        collector.consensus.proposer.fill_slot(log, collector.heads.get_slot(log) + 1, DEFAULT_TIMEOUT).await
    };
    let change_mode = async {
        let attributes = Attributes { mode: Some(0o600), ..Attributes::default() };
        let options = WriteOptions { base_etag: Some(saved?.etag), attributes, ..WriteOptions::default() };
        writer.namespace.begin_write(&path, BaseRule::Required, options).await?.commit_attributes().await
    };
    let (no_op, changed) = simulation.block_on(join(fill_slot, change_mode));
    assert_eq!((no_op.is_ok(), changed.unwrap().version, count_trees()), (true, 2, 1));
}

#[test]
fn save_returns_only_with_holders_that_outlived_its_wait_for_a_quorum() {
    let simulation = Simulation::new(1);
    let cluster = start_sized_cluster(&simulation, 6, 2);
    let (writer, path) = (cluster.get_services(PeerId(6)).unwrap(), parse_path("a"));
    let mut body = vec![0; 20 * CHUNK_SIZE as usize];
    simulation.fill_random(&mut body);
    let saved = simulation.block_on(writer.saver.save_file(
        &path,
        WriteMode::Append,
        Bytes::from(body).into(),
        WriteOptions::default(),
    ));
    let saved = saved.unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    let mut servers = cluster.plan.topology.list_servers().into_iter();
    let victim = servers.find(|&server| saved.replicas.contains(&get_peer_name(server))).unwrap();
    // An attribute change collects its receipts, and then waits for its Accept. A holder crashes meanwhile.
    let delay = Duration::from_secs(3);
    simulation.set_message_filter(move |message| {
        let is_proposal = message.is_request::<Envelope<Accept>>() || message.is_request::<Envelope<FastAccept>>();
        if is_proposal { Verdict::Delay(delay) } else { Verdict::Deliver }
    });
    let crash_holder = async {
        simulation.sleep(delay / 2).await;
        cluster.stop_peer(victim, World::crash_peer);
    };
    let change_mode = async {
        let attributes = Attributes { mode: Some(0o600), ..Attributes::default() };
        let options = WriteOptions { base_etag: Some(saved.etag), attributes, ..WriteOptions::default() };
        writer.namespace.begin_write(&path, BaseRule::Required, options).await?.commit_attributes().await
    };
    let replicas = simulation.block_on(join(crash_holder, change_mode)).1.unwrap().replicas;
    assert!(replicas.len() >= 3 && !replicas.contains(&get_peer_name(victim)), "{victim}: {replicas:?}");
}

#[test]
fn retry_gets_its_result_after_its_content_has_expired() {
    let simulation = Simulation::new(1);
    let cluster = start_topology(&simulation, Topology { retention_seconds: 1, ..build_topology(5, 2) });
    let (writer, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("a"));
    let save_file = |base_etag| {
        let (body, options) =
            (generate_random_body(&simulation).into(), WriteOptions { base_etag, ..Default::default() });
        simulation.block_on(writer.saver.save_file(&path, WriteMode::Replace, body, options)).unwrap()
    };
    let base_etag = Some(save_file(None).etag);
    // An attribute change is decided with receipts, and not with votes in their place.
    let change_mode = || {
        let attributes = Attributes { mode: Some(0o600), ..Attributes::default() };
        let (base_etag, idempotency_key) = (base_etag, Some("key".to_owned()));
        let options = WriteOptions { base_etag, idempotency_key, attributes, ..WriteOptions::default() };
        simulation.block_on(async {
            writer.namespace.begin_write(&path, BaseRule::Required, options).await?.commit_attributes().await
        })
    };
    let changed = change_mode().unwrap();
    let file_key = cluster.checker.lock_model().list_file_keys()[0];
    let root = writer.heads.get_head(LogId::File(file_key)).unwrap().entry.clone().unwrap().content.unwrap().root;
    save_file(Some(changed.etag));
    simulation.run_for(DEFAULT_TIMEOUT * 12);
    assert_eq!(simulation.block_on(writer.block_service.confirm_absence(file_key, root)), Some(Vec::new()));
    // No server can fetch the tree from a cache either.
    deliver_only(&simulation, |message| message.method != Method::REQUEST_RECEIPT);
    assert_eq!(change_mode(), Ok(changed));
}

#[test]
fn retry_of_a_fast_commit_gets_its_result_after_its_content_has_expired() {
    let simulation = Simulation::new(1);
    let cluster = start_topology(&simulation, Topology { retention_seconds: 1, ..build_topology(5, 2) });
    let (writer, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("a"));
    let save_file = |body: &'static [u8], base_etag, key: &str| {
        let options = WriteOptions { base_etag, idempotency_key: Some(key.to_owned()), ..Default::default() };
        simulation.block_on(writer.saver.save_file(&path, WriteMode::Replace, Bytes::from(body).into(), options))
    };
    let first_etag = save_file(b"first", None, "first").unwrap().etag;
    let file_key = cluster.checker.lock_model().list_file_keys()[0];
    let content = writer.heads.get_head(LogId::File(file_key)).unwrap().entry.clone().unwrap().content.unwrap();
    assert!(content.is_held_by_voters());
    save_file(b"second", Some(first_etag), "second").unwrap();
    simulation.run_for(DEFAULT_TIMEOUT * 12);
    assert_eq!(simulation.block_on(writer.block_service.confirm_absence(file_key, content.root)), Some(Vec::new()));
    // No server can fetch the tree from a cache either.
    deliver_only(&simulation, |message| message.method != Method::REQUEST_RECEIPT);
    assert_eq!(save_file(b"first", None, "first").map(|saved| saved.etag), Ok(first_etag));
}
