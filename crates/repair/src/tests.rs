//! Repair and collection on virtual time, where a test can stop a peer between two commits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::try_join_all;
use meshdrive_content::{Edit, ObjectSink, apply_edits, encrypt_chunk};
use meshdrive_core::content::{Content, REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, KeyVersion, ObjectId, PeerId, Slot};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::Signer;
use meshdrive_drive::{DriveResult, WriteOptions};
use meshdrive_gossip::{Catalog, ServerLiveness};
use meshdrive_heads::HeadStore;
use meshdrive_lease::Consensus;
use meshdrive_membership::ReplicaCensus;
use meshdrive_namespace::{BaseRule, ContentBuilder, ContentCopier, FileVersion, Namespace, PreparedContent};
use meshdrive_roster::testing::{create_test_genesis, create_test_spec, derive_grant_seed};
use meshdrive_roster::{DriveSpec, Genesis, RosterStore};
use meshdrive_simenv::{FakeSigner, Message, Simulation, Verdict};
use meshdrive_store::{ChunkStore, ChunkStoreOptions, Retention};
use meshdrive_swarm::{Swarm, UploadOptions};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::census::ReportRequest;
use crate::replication::CopyRequest;
use crate::{PAGE_LENGTH, Repair, STEP_TIMEOUT};

/// The only laptop. The servers precede it.
const WRITER: PeerId = PeerId(6);
const CHUNK_SIZE: u32 = 4096;

struct Cluster {
    peers: Vec<(Arc<Repair>, Arc<Namespace>)>,
    simulation: Simulation,
    genesis: Genesis,
    directory: TempDir,
}

impl Cluster {
    fn start() -> Self {
        let describe_peer = |id| {
            let kind = if id == WRITER.0 { PeerKind::Laptop } else { PeerKind::Server };
            (id as u16 % 3, kind, FakeSigner::new(PeerId(id)).get_public_key())
        };
        let spec = create_test_spec(&(0..=WRITER.0).map(describe_peer).collect::<Vec<_>>(), 1);
        let genesis = create_test_genesis(&DriveSpec { chunk_size: CHUNK_SIZE, repair_delay_seconds: 1, ..spec });
        let mut cluster =
            Self { peers: Vec::new(), simulation: Simulation::new(1), genesis, directory: TempDir::new().unwrap() };
        cluster.peers = (0..=WRITER.0).map(|id| cluster.start_peer(PeerId(id))).collect();
        cluster.simulation.run_for(STEP_TIMEOUT);
        cluster
    }

    fn start_peer(&self, peer: PeerId) -> (Arc<Repair>, Arc<Namespace>) {
        let environment = self.simulation.start_peer(peer);
        let roster = RosterStore::start(environment.clone(), &self.genesis, derive_grant_seed(peer)).unwrap();
        let heads = HeadStore::start(environment.clone(), roster.clone());
        let consensus = Consensus::start(environment.clone(), roster.clone(), heads.clone());
        let liveness = ServerLiveness::start(environment.clone(), roster.clone());
        let options = ChunkStoreOptions { cache_quota: 1 << 30, memory_cache_bytes: 0 };
        let directory = self.directory.path().join(peer.to_string());
        let store = ChunkStore::open_synchronous(&directory, environment.database.clone(), options).unwrap();
        let swarm = Swarm::start(environment.clone(), roster.clone(), store.clone(), liveness.clone());
        let catalog = Catalog::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            consensus.clone(),
            liveness.clone(),
            swarm.clone(),
        );
        let namespace = Namespace::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            consensus.clone(),
            catalog,
            Arc::new(UnusedCopier),
        );
        (Repair::start(environment, roster, heads, consensus, liveness, swarm, store), namespace)
    }

    /// Saves a set of two files and crashes the writer before it settles the intent. Returns the key of the intent's log.
    fn save_unsettled_file_set(&self) -> FileKey {
        let (repair, namespace) = &self.peers[WRITER.0 as usize];
        let paths = ["primary", "secondary"].map(|path| path.parse().unwrap());
        let writes = paths.iter().map(|path| namespace.begin_write(path, BaseRule::Optional, WriteOptions::default()));
        let writes = self.simulation.block_on(try_join_all(writes)).unwrap();
        let mut contents: Vec<_> =
            writes.iter().map(|write| NewContent { swarm: &repair.swarm, file_key: write.get_file_key() }).collect();
        self.simulation.block_on(namespace.commit_file_set(&writes, &mut contents)).unwrap();
        self.simulation.crash_peer(WRITER);
        writes[1].get_file_key()
    }

    /// A small save also goes to spare servers. This leaves only the holds that the intent of `file_key` names.
    fn release_surplus_holds(&self, file_key: FileKey) {
        // The crashed writer may have lost its unsynced head.
        let head = self.peers.iter().find_map(|(repair, _)| repair.heads.get_head(LogId::File(file_key))).unwrap();
        let content = head.get_intent().unwrap().entry.content.as_ref().unwrap();
        for (repair, _) in &self.peers {
            let is_named = content.holders.iter().any(|holder| holder.peer == repair.environment.peer_id);
            if let Some(hold) = repair.swarm.get_hold(file_key, content.root).filter(|_| !is_named) {
                assert!(self.simulation.block_on(repair.swarm.release_hold(&hold)));
            }
        }
    }

    fn list_running_holders(&self, file_key: FileKey) -> Vec<PeerId> {
        let has_hold = |peer: &PeerId| {
            self.peers[peer.0 as usize]
                .0
                .swarm
                .list_holds(None, PAGE_LENGTH)
                .iter()
                .any(|hold| hold.file_key == file_key)
        };
        (0..WRITER.0).map(PeerId).filter(|&peer| self.simulation.is_running(peer)).filter(has_hold).collect()
    }
}

/// Two chunks below one index page.
struct NewContent<'a> {
    swarm: &'a Arc<Swarm>,
    file_key: FileKey,
}

#[async_trait]
impl ContentBuilder for NewContent<'_> {
    async fn build_content(&mut self, _: Option<&FileVersion>, _: KeyVersion, _: Slot) -> DriveResult<PreparedContent> {
        let (file_key, size, timeout) = (self.file_key, 2 * u64::from(CHUNK_SIZE), STEP_TIMEOUT);
        let options =
            UploadOptions { file_key, author: None, path_hashes: Vec::new(), base: None, length: Some(size), timeout };
        let (upload, mut chunks) = (self.swarm.begin_upload(options), Vec::new());
        for byte in [1, 2] {
            let (chunk, object) = encrypt_chunk(vec![byte; CHUNK_SIZE as usize]);
            upload.put_object(chunk.root, object).await.unwrap();
            chunks.push(chunk);
        }
        let local_content = Content { root: chunks[0].root, holders: Vec::new() };
        let source = self.swarm.begin_download(file_key, local_content, Priority::Interactive, timeout);
        let tree = apply_edits(None, &[Edit { offset: 0, chunks }], size, &source, &upload).await.unwrap().unwrap();
        let (content, receipts) = upload.collect_receipts(&tree, None).await.unwrap();
        Ok(PreparedContent { size, content: Some(content), content_key: None, receipts })
    }
}

struct UnusedCopier;

#[async_trait]
impl ContentCopier for UnusedCopier {
    async fn copy_content(
        &self,
        _: &FileVersion,
        _: FileKey,
        _: KeyVersion,
        _: Duration,
    ) -> DriveResult<PreparedContent> {
        unreachable!("no test moves or copies a file")
    }
}

#[test]
fn version_that_only_an_unsettled_intent_names_is_repaired() {
    let cluster = Cluster::start();
    let file_key = cluster.save_unsettled_file_set();
    cluster.release_surplus_holds(file_key);
    cluster.simulation.crash_peer(cluster.list_running_holders(file_key)[0]);
    assert_eq!(cluster.list_running_holders(file_key).len(), REPLICA_COUNT - 1);
    cluster.simulation.run_for(Duration::from_secs(60));
    assert!(cluster.list_running_holders(file_key).len() >= REPLICA_COUNT);
}

#[test]
fn status_shows_a_problem_until_every_server_has_counted_after_a_failure() {
    let cluster = Cluster::start();
    let (simulation, file_key) = (&cluster.simulation, cluster.save_unsettled_file_set());
    simulation.run_for(Duration::from_secs(60));
    let [observer, late_server, victim, ..] = cluster.list_running_holders(file_key)[..] else { panic!("no holders") };
    let list_codes = || {
        let problems = simulation.block_on(cluster.peers[observer.0 as usize].0.list_problems());
        problems.into_iter().map(|problem| problem.code).collect::<Vec<_>>()
    };
    simulation.set_message_filter(move |message| {
        if message.is_request::<ReportRequest>() && message.destination == late_server {
            Verdict::Drop
        } else {
            Verdict::Deliver
        }
    });
    simulation.crash_peer(victim);
    simulation.run_for(Duration::from_secs(120));
    assert_eq!(list_codes(), ["checking_replicas"]);
    simulation.clear_message_filter();
    simulation.run_for(Duration::from_secs(30));
    assert!(list_codes().is_empty());
}

#[test]
fn unused_receipt_is_fenced_only_by_the_second_slot() {
    let cluster = Cluster::start();
    for (name, decided_slot, is_fenced) in [("one", 1, false), ("two", 2, true)] {
        let (writer, namespace) = &cluster.peers[WRITER.0 as usize];
        let path = name.parse().unwrap();
        let write = namespace.begin_write(&path, BaseRule::Optional, WriteOptions::default());
        let file_key = cluster.simulation.block_on(write).unwrap().get_file_key();
        cluster.simulation.block_on(NewContent { swarm: &writer.swarm, file_key }.build_content(None, 1, 0)).unwrap();
        let holder = &cluster.peers[cluster.list_running_holders(file_key)[0].0 as usize].0;
        let hold = holder.swarm.list_holds(None, PAGE_LENGTH).into_iter().find(|hold| hold.file_key == file_key);
        let mut reviewed = [holder.reviews.load_review(hold.unwrap())];
        cluster.simulation.block_on(async {
            holder.review_holds(&mut reviewed).await.unwrap();
            for slot in 1..=decided_slot {
                writer.consensus.fill_slot(LogId::File(file_key), slot, STEP_TIMEOUT).await.unwrap();
            }
            holder.environment.sleep(STEP_TIMEOUT).await;
            holder.review_holds(&mut reviewed).await.unwrap();
        });
        assert_eq!(reviewed[0].review.fence.unwrap().is_closed, is_fenced);
    }
}

#[test]
fn sweep_releases_nothing_while_an_index_page_is_unreadable() {
    let cluster = Cluster::start();
    let holder = cluster.list_running_holders(cluster.save_unsettled_file_set())[0];
    // After a restart no pack is open, and a file in place of the directory makes each `open` fail with ENOTDIR.
    let (repair, _) = cluster.start_peer(holder);
    let pack_directory = cluster.directory.path().join(holder.to_string());
    std::fs::rename(&pack_directory, pack_directory.with_extension("moved")).unwrap();
    std::fs::write(&pack_directory, []).unwrap();

    let expected_usage = repair.store.get_usage();
    assert!(expected_usage.retained_bytes > 0);
    repair.request_sweep();
    cluster.simulation.block_on(repair.sweep_objects());
    assert_eq!(repair.store.get_usage(), expected_usage);
}

#[test]
fn scrub_replaces_corrupt_replicas_that_nobody_reads() {
    let cluster = Cluster::start();
    let file_key = cluster.save_unsettled_file_set();
    cluster.release_surplus_holds(file_key);
    cluster.simulation.run_for(Duration::from_secs(60));
    let holder = cluster.list_running_holders(file_key)[0];
    let store = &cluster.peers[holder.0 as usize].0.store;
    let ids: Vec<_> = store.iterate_retained_pages(Retention::Replica, None).flatten().collect();
    for entry in std::fs::read_dir(cluster.directory.path().join(holder.to_string())).unwrap() {
        let path = entry.unwrap().path();
        std::fs::write(&path, vec![0xee; path.metadata().unwrap().len() as usize]).unwrap();
    }

    // A server's first scrub begins after 10 minutes.
    cluster.simulation.run_for(Duration::from_secs(480));
    assert_eq!(store.get_corrupt_count(), 0);
    cluster.simulation.run_for(Duration::from_secs(120));
    assert!(store.get_corrupt_count() > 0);
    assert!(ids.iter().all(|&id| cluster.simulation.block_on(store.read_from_disk(id)).is_some()));
}

#[test]
fn failed_copy_does_not_restart_the_retention_period() {
    let cluster = Cluster::start();
    let (file_key, sender) = (cluster.save_unsettled_file_set(), &cluster.peers[0].0);
    // No server has this tree any more, and at the sender it expires in 30 s.
    let root = TreeRoot { id: ObjectId([1; 32]), height: 1 };
    let idle_duration = Some(sender.get_retention() - Duration::from_secs(30));
    let request =
        CopyRequest { file_key, root, stripes: StripeSet::ALL, version: 1, holders: Vec::new(), idle_duration };
    let reply = cluster.simulation.block_on(sender.environment.call(PeerId(1), &request, 6 * STEP_TIMEOUT));
    assert!(reply.unwrap().is_err());
    cluster.simulation.run_for(Duration::from_secs(240));
    for (repair, _) in &cluster.peers[..WRITER.0 as usize] {
        assert_eq!(cluster.simulation.block_on(repair.list_problems()), []);
        if let Some(hold) = repair.swarm.get_hold(file_key, root) {
            assert!(repair.is_expired(&repair.reviews.load_review(hold).review));
        }
    }
}

#[test]
fn mutated_requests_cause_no_panic_and_release_no_replica() {
    const MUTATIONS_PER_METHOD: usize = 400;
    let cluster = Cluster::start();
    let (simulation, requests) = (&cluster.simulation, Arc::new(Mutex::new(BTreeMap::<u16, Vec<Message>>::new())));
    let recorded_requests = requests.clone();
    simulation.set_message_filter(move |message| {
        if !message.is_reply && (900..1000).contains(&message.method.0) {
            recorded_requests.lock().entry(message.method.0).or_default().push(message.clone());
        }
        Verdict::Deliver
    });
    simulation.block_on(cluster.peers[WRITER.0 as usize].0.list_problems());
    simulation.block_on(cluster.peers[0].0.count_remaining_replicas(&[PeerId(1)], STEP_TIMEOUT));
    let file_key = cluster.save_unsettled_file_set();
    cluster.release_surplus_holds(file_key);
    // With the intent settled, the first pass after the crash announces a deficit, before the repair delay has passed.
    simulation.block_on(cluster.peers[0].0.consensus.fill_slot(LogId::File(file_key), 2, STEP_TIMEOUT)).unwrap();
    simulation.crash_peer(cluster.list_running_holders(file_key)[0]);
    simulation.run_for(Duration::from_secs(60));
    simulation.clear_message_filter();
    assert_eq!(requests.lock().keys().copied().collect::<Vec<_>>(), [900, 901, 902, 903]);

    let holders: Vec<_> =
        cluster.list_running_holders(file_key).iter().map(|peer| &cluster.peers[peer.0 as usize].0).collect();
    let get_retained_bytes =
        || holders.iter().map(|holder| holder.store.get_usage().retained_bytes).collect::<Vec<_>>();
    let expected_bytes = get_retained_bytes();
    for messages in requests.lock().values() {
        for _ in 0..MUTATIONS_PER_METHOD {
            let Message { method, payload, .. } = &messages[simulation.draw_range(0..messages.len())];
            let (destination, payload) =
                (PeerId(simulation.draw_range(0..WRITER.0)), simulation.mutate_payload(payload));
            holders[0].environment.transport.notify(destination, *method, Priority::Control, payload.into());
        }
    }
    simulation.run_for(Duration::from_secs(60));
    for holder in &holders {
        holder.request_sweep();
        simulation.block_on(holder.run_pass(true));
    }
    assert_eq!(get_retained_bytes(), expected_bytes);
}
