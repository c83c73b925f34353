//! Fast commits of small changes to large files, whose writers crash at each step.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join;
use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim, QueueWait};
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::codec::hash_value;
use meshdrive_core::content::{
    Availability, Content, ContentHolder, ContentSource, REPLICA_COUNT, StripeSet, TreeRoot,
};
use meshdrive_core::content_tree::{Edit, ObjectSink, Tree, apply_edits, encrypt_chunk, read_range};
use meshdrive_core::environment::{Method, Priority};
use meshdrive_core::ids::{FileKey, PeerId, RequestId};
use meshdrive_core::interface::WriteOptions;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::AcceptorSet;
use meshdrive_metadata::namespace::{BaseRule, PreparedContent, WriteStep};
use meshdrive_roster::RosterChange;
use meshdrive_simenv::{Message, Verdict};

use super::cluster::{CHUNK_SIZE, Cluster, WRITER};
use crate::repair::STEP_TIMEOUT;
use crate::repair::passes::Pass;
use crate::transfer::{ReplicaReference, TreeWalk, UploadOptions, VoteHolder};

/// Just over the size of the largest tree that acceptors hold.
const CHUNK_COUNT: usize = 1030;
const ROUND_TRIP: Duration = Duration::from_millis(20);
const LAN_LATENCY: Duration = Duration::from_micros(100);
const RETENTION: Duration = Duration::from_secs(20);
const ACCEPTORS: [PeerId; 5] = [PeerId(0), PeerId(1), PeerId(2), PeerId(3), PeerId(4)];

/// A drive with fast commits, and one large file whose chunk `index` has the seed `seeds[index]`.
struct Drive {
    cluster: Cluster,
    file_key: FileKey,
    seeds: Vec<u8>,
}

impl Drive {
    fn start(is_striped: bool) -> Self {
        Self::start_with_retention(is_striped, RETENTION)
    }

    fn start_with_retention(is_striped: bool, retention: Duration) -> Self {
        let cluster = Cluster::start_with(|spec| spec.retention_seconds = retention.as_secs());
        let (admin, writer) = (cluster.get_repair(PeerId(0)), cluster.get_repair(WRITER));
        [0, 3].into_iter().for_each(|server| cluster.simulation.set_latency(WRITER, PeerId(server), LAN_LATENCY));
        let boot_ids = ACCEPTORS.map(|peer| (peer, cluster.get_repair(peer).environment.boot_id)).to_vec();
        let set = AcceptorSet { acceptors: ACCEPTORS.to_vec(), boot_ids };
        let generations = admin.roster.get_roster().iterate_shards().map(|(shard, _)| (shard, set.clone())).collect();
        let change = RosterChange::BeginGenerations(generations);
        let request = CommitRequest {
            log: LogId::Roster,
            request_id: RequestId(admin.environment.generate_bytes()),
            batched_request_ids: Vec::new(),
            claim: LeaseClaim::Ignored,
            timeout: STEP_TIMEOUT,
        };
        let commit = admin.consensus.proposer.commit_with(request, |_| Ok::<_, ()>(Draft::Control(change.encode())));
        cluster.simulation.block_on(commit).unwrap();
        cluster.simulation.run_for(STEP_TIMEOUT);
        let (file_key, size) = (cluster.get_file_key("file"), CHUNK_COUNT as u64 * u64::from(CHUNK_SIZE));
        let prepared = cluster.simulation.block_on(async {
            let length = Some(if is_striped { size } else { 0 });
            let upload = writer.block_service.begin_upload(UploadOptions { length, ..build_options(file_key) });
            let mut chunks = Vec::new();
            for _ in 0..CHUNK_COUNT {
                chunks.push(put_chunk(&upload, 0).await);
            }
            let local_content = Content { root: chunks[0].root, holders: Vec::new() };
            let source =
                writer.block_service.begin_download(file_key, local_content, Priority::Interactive, STEP_TIMEOUT);
            let tree = apply_edits(None, &[Edit { offset: 0, chunks }], size, &source, &upload).await.unwrap().unwrap();
            let (content, receipts) = upload.collect_receipts(&tree, None).await.unwrap();
            PreparedContent { size, content: Some(content), content_key: Some(tree.key), receipts, kept_bytes: 0 }
        });
        let content = cluster.commit_content("file", prepared);
        assert_eq!(content.holders.iter().any(|holder| holder.stripes != StripeSet::ALL), is_striped);
        cluster.simulation.run_for(Duration::from_secs(1));
        Self { cluster, file_key, seeds: vec![0; CHUNK_COUNT] }
    }

    /// Returns the writer's commit, at the fast ballot, of a version whose chunk `index` has the seed `seed`.
    fn begin_patch(&mut self, index: usize, seed: u8) -> impl Future<Output = ()> + Send + use<> {
        self.seeds[index] = seed;
        let ((repair, namespace), file_key) = (self.cluster.peers[WRITER.0 as usize].clone(), self.file_key);
        let lease = &repair.consensus.roster_lease;
        lease.extend_lease(1, lease.read_clocks(), Duration::from_secs(86_400));
        async move {
            let path = "file".parse().unwrap();
            let write = namespace.begin_write(&path, BaseRule::Optional, WriteOptions::default()).await.unwrap();
            let base = write.predict_head().await.file.unwrap();
            let (content, size) = (base.entry.content.unwrap(), base.manifest.size);
            let base_tree = Tree::new(content.root, base.manifest.content_key.unwrap(), size);
            let options = UploadOptions { voters: ACCEPTORS.to_vec(), ..build_options(file_key) };
            let upload = repair.block_service.begin_upload(UploadOptions { base: Some(content.clone()), ..options });
            let edit =
                Edit { offset: index as u64 * u64::from(CHUNK_SIZE), chunks: vec![put_chunk(&upload, seed).await] };
            let source =
                repair.block_service.begin_download(file_key, content.clone(), Priority::Interactive, STEP_TIMEOUT);
            let tree = apply_edits(Some(&base_tree), &[edit], size, &source, &upload).await.unwrap().unwrap();
            let delta_content = upload.name_voters(&tree, Some(&content)).await.filter(Content::has_delta).unwrap();
            let content_key = Some(tree.key.clone());
            let prepared = PreparedContent { size, content: Some(delta_content), content_key, ..Default::default() };
            let commit = async {
                let mut commit = write.begin_commit(STEP_TIMEOUT, QueueWait::WhileProgressing).await.unwrap();
                while let WriteStep::Build(state) = commit.prepare().await.unwrap() {
                    commit.propose(write.seal_file(&state, prepared.clone()).await).await.unwrap();
                }
            };
            join(commit, upload.collect_receipts(&tree, Some(&content))).await.1.unwrap();
        }
    }

    /// Starts a patch, and crashes the writer after `delay`. Its messages that match `is_lost` do not arrive.
    fn crash_during_patch(
        &mut self,
        index: usize,
        delay: Duration,
        is_lost: impl Fn(&Message) -> bool + Send + 'static,
    ) {
        let patch = self.begin_patch(index, 7);
        self.drop_messages(move |message| message.source == WRITER && is_lost(message));
        let _patch = self.cluster.simulation.spawn_on(WRITER, patch);
        self.cluster.simulation.run_for(delay);
        self.cluster.simulation.crash_peer(WRITER);
    }

    fn drop_messages(&self, is_dropped: impl Fn(&Message) -> bool + Send + 'static) {
        let filter = move |message: &Message| if is_dropped(message) { Verdict::Drop } else { Verdict::Deliver };
        self.cluster.simulation.set_message_filter(filter);
    }

    /// Decides the slot of the patch as the next writer would, and returns the number of versions.
    fn decide_slot(&self, slot: u64) -> u64 {
        let (consensus, log) = (&self.cluster.get_repair(PeerId(5)).consensus, LogId::File(self.file_key));
        self.cluster.simulation.block_on(async {
            consensus.proposer.fill_slot(log, slot, STEP_TIMEOUT).await.unwrap();
            consensus.reader.read_latest(log, STEP_TIMEOUT).await.unwrap().head.unwrap().get_version()
        })
    }

    /// Reads the newest version through the visibility filter of a laptop with an empty disk, and returns its content.
    fn assert_readable(&mut self) -> Content {
        self.cluster.wipe_peer(WRITER);
        self.cluster.simulation.run_for(Duration::from_secs(5));
        let (repair, namespace) = &self.cluster.peers[WRITER.0 as usize];
        self.cluster.simulation.block_on(async {
            let path = "file".parse().unwrap();
            let write = namespace.begin_write(&path, BaseRule::Optional, WriteOptions::default()).await.unwrap();
            let version = write.predict_head().await.file.unwrap();
            let (content, size) = (version.entry.content.unwrap(), version.manifest.size);
            let tree = Tree::new(content.root, version.manifest.content_key.unwrap(), size);
            let download = repair.block_service.begin_download(
                self.file_key,
                content.clone(),
                Priority::Interactive,
                STEP_TIMEOUT,
            );
            download.fetch_chunks(&download.list_chunks(&tree, 0..size).await.unwrap(), &|_| {}).await.unwrap();
            let parts: Vec<_> = read_range(tree, 0..size, Arc::new(download)).try_collect().await.unwrap();
            let expected: Vec<u8> = self.seeds.iter().flat_map(|&seed| generate_chunk(seed)).collect();
            assert!(parts.concat() == expected, "the newest version has other bytes than the last patch");
            content
        })
    }

    fn iterate_servers(&self) -> impl Iterator<Item = &Arc<crate::repair::Repair>> {
        let servers = (0..WRITER.0).map(PeerId).filter(|&server| self.cluster.simulation.is_running(server));
        servers.map(|server| self.cluster.get_repair(server))
    }

    /// Asserts that each object of `root`, which the laptop has read, is retained under a replica reference on it by
    /// enough servers.
    fn assert_replicated(&self, root: TreeRoot) {
        let objects = TreeWalk::new(root, None).list_objects(&*self.cluster.get_repair(WRITER).store);
        let references: Vec<_> = (self.iterate_servers())
            .filter_map(|repair| {
                Some((&repair.store, repair.block_service.get_reference(self.file_key, root)?.stripes))
            })
            .collect();
        for TreeRoot { id, .. } in self.cluster.simulation.block_on(objects).unwrap() {
            let holders = references.iter().filter(|(_, stripes)| stripes.contains(StripeSet::get_stripe(id)));
            let replica_count = holders.filter(|(store, _)| store.is_retained(Retention::Replica, id)).count();
            assert!(replica_count >= REPLICA_COUNT, "object {id} has {replica_count} replicas");
        }
    }

    /// Asserts that after the retention period the newest version is replicated, and that nothing else is held.
    fn assert_collected(&mut self) {
        self.cluster.simulation.run_for(RETENTION * 5);
        let root = self.assert_readable().root;
        self.assert_replicated(root);
        for repair in self.iterate_servers() {
            let references = repair.block_service.list_references(None, 100);
            let is_delta = |reference: &ReplicaReference| {
                reference.stripes.0 == 0 && !repair.block_service.is_monitoring(reference)
            };
            assert!(
                references.iter().all(|reference| reference.root == root && !is_delta(reference)),
                "{references:?}"
            );
            assert_eq!(repair.block_service.get_delta(self.file_key, root), None);
        }
    }
}

fn build_options(file_key: FileKey) -> UploadOptions {
    let (voters, path_hashes) = (Vec::new(), Vec::new());
    UploadOptions { file_key, voters, author: None, path_hashes, base: None, length: Some(0), timeout: STEP_TIMEOUT }
}

/// Returns incompressible bytes that depend on `seed`.
fn generate_chunk(seed: u8) -> Vec<u8> {
    (0..CHUNK_SIZE / 32).flat_map(|index| hash_value("chunk", &(seed, index))).collect()
}

async fn put_chunk(upload: &impl ObjectSink, seed: u8) -> Tree {
    let (chunk, object) = encrypt_chunk(generate_chunk(seed), upload.generate_key());
    upload.put_object(chunk.root, object).await.unwrap();
    chunk
}

/// Returns whether `message` would bring the new objects to a holder of the base.
fn is_for_holder(message: &Message) -> bool {
    [Method::REQUEST_RECEIPT, Method::PUSH_OBJECTS].contains(&message.method)
}

#[test]
fn each_patch_takes_one_round_trip_and_passes_the_gate_without_a_message() {
    for is_striped in [false, true] {
        let mut drive = Drive::start(is_striped);
        // The laptop subscribes to the file first.
        let first_patch = drive.begin_patch(0, 9);
        drive.cluster.simulation.block_on(first_patch);
        for index in [5, 700, 5] {
            let (patch, simulation) = (drive.begin_patch(index, index as u8), &drive.cluster.simulation);
            let start_time = simulation.get_time();
            simulation.block_on(patch);
            let duration = simulation.get_time() - start_time;
            assert!(duration < ROUND_TRIP * 3 / 2, "the patch took {duration:?}");
        }
        let mut content = drive.assert_readable();
        drive.assert_replicated(content.root);
        // A server has only its stripes, so it relies on the holders that the record names.
        let server = drive.cluster.get_repair(PeerId(5));
        server.heads.resolve_holders(drive.file_key, &mut content);
        let contents = [(drive.file_key, content)];
        assert_eq!(
            drive.cluster.simulation.block_on(server.block_service.check_contents(&contents, Duration::ZERO)),
            [meshdrive_core::content::Presence::Present]
        );
        drive.assert_collected();
    }
}

#[test]
fn patch_that_two_votes_force_is_completed_although_no_holder_got_it() {
    for (is_striped, vote_count) in [(false, 2), (true, 2), (true, 5)] {
        let mut drive = Drive::start(is_striped);
        let is_lost = move |message: &Message| {
            let is_for_acceptor = [Method::STORE_DELTA, Method::FAST_ACCEPT].contains(&message.method);
            is_for_holder(message) || is_for_acceptor && message.destination.0 >= vote_count
        };
        drive.crash_during_patch(100, ROUND_TRIP * 10, move |message| {
            is_lost(message) || message.method == Method::ACCEPT || message.method == Method::PREPARE
        });
        // The next quorum includes both voters.
        [3, 4].into_iter().for_each(|server| drive.cluster.simulation.pause_peer(PeerId(server)));
        assert_eq!(drive.decide_slot(2), 2);
        [3, 4].into_iter().for_each(|server| drive.cluster.simulation.resume_peer(PeerId(server)));
        let root = drive.assert_readable().root;
        drive.assert_replicated(root);
        drive.assert_collected();
    }
}

#[test]
fn crash_of_the_writer_and_a_server_at_any_time_leaves_one_whole_version() {
    for step in 1..=8 {
        let mut drive = Drive::start(step % 2 == 0);
        let first_patch = drive.begin_patch(0, 9);
        drive.cluster.simulation.block_on(first_patch);
        // One server in three gets nothing, and the others' messages are cut off by the power loss.
        drive.crash_during_patch(100, ROUND_TRIP * step / 7, move |message| message.destination.0 % 3 == step % 3);
        drive.cluster.simulation.cut_power(PeerId(step % 5));
        drive.cluster.restart_peer(PeerId(step % 5));
        if drive.decide_slot(3) == 2 {
            drive.seeds[100] = 0;
        }
        drive.assert_collected();
    }
}

#[test]
fn base_and_deltas_outlast_the_retention_period_until_the_newest_version_is_complete() {
    let mut drive = Drive::start(true);
    let base_root = drive.assert_readable().root;
    let is_completion = |message: &Message| message.source != WRITER && message.method == Method::FETCH_OBJECTS;
    for index in [100, 900] {
        let patch = drive.begin_patch(index, 7);
        drive.drop_messages(move |message| {
            is_for_holder(message)
                || is_completion(message)
                || message.method == Method::STORE_DELTA && message.destination == PeerId(4)
        });
        let _patch = drive.cluster.simulation.spawn_on(WRITER, patch);
        drive.cluster.simulation.run_for(Duration::from_secs(1));
    }
    drive.cluster.simulation.crash_peer(WRITER);
    drive.cluster.simulation.run_for(RETENTION * 75);
    // Released objects would stay in the caches, so the read below would not notice a release.
    let find_holder = |repair: &Arc<crate::repair::Repair>| {
        let stripes = repair.block_service.find_retained_stripes(drive.file_key, base_root);
        repair.build_own_holder(drive.cluster.simulation.block_on(stripes))
    };
    let holders: Vec<_> = drive.iterate_servers().map(find_holder).collect();
    assert!(Content { root: base_root, holders }.count_replicas(|_| true) >= REPLICA_COUNT);
    drive.cluster.simulation.clear_message_filter();
    // Now only a pass of an acceptor knows that the holders lack the newest version.
    drive.cluster.restart_peer(PeerId(5));
    assert_eq!(drive.decide_slot(3), 3);
    drive.assert_collected();
}

#[test]
fn version_whose_voters_are_down_passes_the_gate_only_if_its_holders_have_it() {
    let mut drive = Drive::start(true);
    let patch = drive.begin_patch(100, 7);
    drive.drop_messages(|message| is_for_holder(message) || message.method == Method::FETCH_OBJECTS);
    let _patch = drive.cluster.simulation.spawn_on(WRITER, patch);
    drive.cluster.simulation.run_for(Duration::from_secs(1));
    let (server, simulation) = (drive.cluster.get_repair(PeerId(5)), &drive.cluster.simulation);
    let is_available = || {
        let mut content =
            server.heads.get_head(LogId::File(drive.file_key)).unwrap().entry.clone().unwrap().content.unwrap();
        assert!(content.has_delta());
        server.heads.resolve_holders(drive.file_key, &mut content);
        simulation.block_on(server.block_service.check_contents(&[(drive.file_key, content)], STEP_TIMEOUT))[0]
            == meshdrive_core::content::Presence::Present
    };
    assert!(is_available());
    simulation.crash_peer(WRITER);
    ACCEPTORS.into_iter().for_each(|acceptor| simulation.crash_peer(acceptor));
    simulation.run_for(STEP_TIMEOUT);
    assert!(!is_available());
}

#[test]
fn acceptor_that_is_named_as_a_holder_but_has_only_the_delta_does_not_count_on_itself() {
    // No audit falls within the test.
    let mut drive = Drive::start_with_retention(false, Duration::from_secs(86_400));
    let patch = drive.begin_patch(100, 7);
    drive.cluster.simulation.block_on(patch);
    let (content, file_key) = (drive.assert_readable(), drive.file_key);
    let server = content.list_tree_holders().into_iter().find(|holder| ACCEPTORS.contains(&holder.peer)).unwrap().peer;
    // This is its state after a restart between its vote and its request for the whole tree.
    drive.cluster.drop_replica(server, file_key, content.root);
    let holder = VoteHolder(drive.cluster.get_repair(server).block_service.clone());
    drive.cluster.simulation.block_on(holder.hold_content(file_key, &content, WRITER, ContentSource::Holders)).unwrap();
    drive.cluster.get_repair(server).retention_states.delete_retention_state(&ReplicaReference {
        file_key,
        root: content.root,
        stripes: StripeSet::ALL,
        nonce: 0,
    });
    assert_eq!(content.list_tree_holders().len(), REPLICA_COUNT);
    let pass = Pass::default();
    drive.cluster.simulation.block_on(drive.cluster.get_repair(server).run_pass(&pass));
    assert!(pass.report.lock().is_healthy(), "{:?}", pass.report.lock());
    drive.assert_replicated(content.root);
}
