//! A simulated drive with real chunk stores.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::try_join_all;
use meshdrive_consensus::heads::HeadStore;
use meshdrive_consensus::membership::Membership;
use meshdrive_consensus::paxos::{Consensus, QueueWait};
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::content::{Content, TreeRoot};
use meshdrive_core::content_tree::{Edit, ObjectSink, apply_edits, encrypt_chunk};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, KeyVersion, PeerId, Slot};
use meshdrive_core::interface::{DriveResult, WriteOptions};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::Signer;
use meshdrive_metadata::gossip::{MetadataReader, ServerLiveness};
use meshdrive_metadata::namespace::{
    BaseRule, ContentBuilder, ContentCopier, FileVersion, Namespace, PendingWrite, PreparedContent, WriteStep,
};
use meshdrive_roster::testing::{create_test_genesis, create_test_spec, derive_grant_seed};
use meshdrive_roster::{DriveSpec, Genesis, RosterStore};
use meshdrive_simenv::{FakeSigner, Simulation};
use meshdrive_store::{PackStore, PackStoreOptions};
use tempfile::TempDir;

use crate::repair::{PAGE_LENGTH, Repair, STEP_TIMEOUT};
use crate::transfer::{BlockService, TreeWalk, UploadOptions, VoteHolder};

/// The only laptop. The servers precede it.
pub const WRITER: PeerId = PeerId(6);
pub const CHUNK_SIZE: u32 = 4096;

pub struct Cluster {
    pub peers: Vec<(Arc<Repair>, Arc<Namespace>)>,
    pub simulation: Simulation,
    genesis: Genesis,
    pub directory: TempDir,
    /// A server without objects that starts as after a salvage, and never finishes its import.
    pub importing_server: Option<PeerId>,
}

impl Cluster {
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_with(adjust_spec: impl FnOnce(&mut DriveSpec)) -> Self {
        let describe_peer = |id| {
            let kind = if id == WRITER.0 { PeerKind::Laptop } else { PeerKind::Server };
            (id as u16 % 3, kind, FakeSigner::new(PeerId(id)).get_public_key())
        };
        let spec = create_test_spec(&(0..=WRITER.0).map(describe_peer).collect::<Vec<_>>(), 1);
        let mut spec = DriveSpec { chunk_size: CHUNK_SIZE, repair_delay_seconds: 1, ..spec };
        adjust_spec(&mut spec);
        let genesis = create_test_genesis(&spec);
        let mut cluster = Self {
            peers: Vec::new(),
            simulation: Simulation::new(1),
            genesis,
            directory: TempDir::new().unwrap(),
            importing_server: None,
        };
        cluster.peers = (0..=WRITER.0).map(|id| cluster.start_peer(PeerId(id))).collect();
        cluster.simulation.run_for(STEP_TIMEOUT);
        cluster
    }

    pub fn start_peer(&self, peer: PeerId) -> (Arc<Repair>, Arc<Namespace>) {
        let environment = self.simulation.start_peer(peer);
        let roster = RosterStore::start(environment.clone(), &self.genesis, derive_grant_seed(peer)).unwrap();
        let heads = HeadStore::start(environment.clone(), roster.clone());
        let liveness = ServerLiveness::start(environment.clone(), roster.clone());
        let options = PackStoreOptions { cache_quota: 1 << 30, memory_cache_bytes: 0 };
        let directory = self.directory.path().join(peer.to_string());
        let database = environment.database.clone();
        let store = if self.importing_server == Some(peer) {
            PackStore::rebuild_index(&directory, &[], database.clone()).unwrap();
            PackStore::open_for_replicas(&directory, &[], database, options).unwrap()
        } else {
            PackStore::open_synchronous(&directory, database, options).unwrap()
        };
        let block_service = BlockService::start(environment.clone(), roster.clone(), store.clone(), liveness.clone());
        let holder = Arc::new(VoteHolder(block_service.clone()));
        let consensus = Consensus::start(environment.clone(), roster.clone(), heads.clone(), holder, |_| None);
        let metadata_reader = MetadataReader::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            consensus.clone(),
            liveness.clone(),
            block_service.clone(),
        );
        let namespace = Namespace::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            consensus.clone(),
            metadata_reader,
            Arc::new(UnusedCopier),
        );
        (Repair::start(environment, roster, heads, consensus, liveness, block_service, store), namespace)
    }

    pub fn get_repair(&self, peer: PeerId) -> &Arc<Repair> {
        &self.peers[peer.0 as usize].0
    }

    pub fn restart_peer(&mut self, peer: PeerId) {
        self.simulation.crash_peer(peer);
        self.peers[peer.0 as usize] = self.start_peer(peer);
    }

    /// Restarts `peer` with an empty disk.
    pub fn wipe_peer(&mut self, peer: PeerId) {
        self.simulation.crash_peer(peer);
        self.simulation.wipe_disk(peer);
        std::fs::remove_dir_all(self.directory.path().join(peer.to_string())).unwrap();
        self.peers[peer.0 as usize] = self.start_peer(peer);
    }

    /// Starts the membership service on every peer, so that shards move, and returns the admin's.
    pub fn start_membership(&self) -> Arc<Membership> {
        let start_service = |(repair, _): &(Arc<Repair>, _)| {
            let Repair { environment, roster, consensus, liveness, .. } = &**repair;
            Membership::start(environment.clone(), roster.clone(), consensus.clone(), liveness.clone(), repair.clone())
        };
        self.peers.iter().map(start_service).collect::<Vec<_>>().swap_remove(0)
    }

    pub fn list_problem_codes(&self, peer: PeerId) -> Vec<String> {
        self.simulation
            .block_on(self.get_repair(peer).list_problems())
            .into_iter()
            .map(|problem| problem.code)
            .collect()
    }

    /// Returns as soon as the laptop lists no problem.
    pub fn wait_for_clean_status(&self) {
        for _ in 0..1200 {
            if self.list_problem_codes(WRITER).is_empty() {
                return;
            }
            self.simulation.run_for(Duration::from_millis(50));
        }
        panic!("problems remain: {:?}", self.list_problem_codes(WRITER));
    }

    pub fn get_file_key(&self, path: &str) -> FileKey {
        let path = path.parse().unwrap();
        let write = self.peers[WRITER.0 as usize].1.begin_write(&path, BaseRule::Optional, WriteOptions::default());
        self.simulation.block_on(write).unwrap().get_file_key()
    }

    /// Uploads a new tree for `file_key`, and returns the receipts of exactly 3 holders. No other server keeps a
    /// replica reference.
    pub fn prepare_content(&self, file_key: FileKey) -> PreparedContent {
        let mut builder = NewContent { block_service: &self.get_repair(WRITER).block_service, file_key };
        let prepared = self.simulation.block_on(builder.build_content(None, 1, 0)).unwrap();
        self.simulation.run_for(Duration::from_millis(200));
        let content = prepared.content.as_ref().unwrap();
        if content.holders.len() > 3 {
            // The first receipts were all from one site.
            (0..WRITER.0).for_each(|server| self.drop_replica(PeerId(server), file_key, content.root));
            return self.prepare_content(file_key);
        }
        assert_eq!(content.holders.len(), 3);
        list_other_servers(content).into_iter().for_each(|server| self.drop_replica(server, file_key, content.root));
        prepared
    }

    /// Releases the replica reference of `server` on `root`, if it has one, and sweeps its objects.
    pub fn drop_replica(&self, server: PeerId, file_key: FileKey, root: TreeRoot) {
        let repair = self.get_repair(server);
        if let Some(reference) = repair.block_service.get_reference(file_key, root) {
            assert!(self.simulation.block_on(repair.block_service.release_reference(&reference)));
            self.simulation.block_on(repair.sweep_objects());
        }
    }

    pub fn commit_content(&self, path: &str, prepared: PreparedContent) -> Content {
        let (path, content) = (path.parse().unwrap(), prepared.content.clone().unwrap());
        self.simulation.block_on(async {
            let write = self.peers[WRITER.0 as usize].1.begin_write(&path, BaseRule::Optional, WriteOptions::default());
            commit_prepared(write.await.unwrap(), prepared).await;
        });
        content
    }

    /// Saves a version with exactly 3 holders.
    pub fn save_file(&self, path: &str) -> (FileKey, Content) {
        let file_key = self.get_file_key(path);
        (file_key, self.commit_content(path, self.prepare_content(file_key)))
    }

    /// Returns the running servers whose stores retain every object of `root`.
    pub fn list_retaining_servers(&self, root: TreeRoot) -> Vec<PeerId> {
        let is_retaining = |server: &PeerId| {
            let store = &self.get_repair(*server).store;
            let objects = self.simulation.block_on(TreeWalk::new(root, None).list_objects(&**store));
            objects.is_ok_and(|objects| objects.iter().all(|object| store.is_retained(Retention::Replica, object.id)))
        };
        (0..WRITER.0).map(PeerId).filter(|&server| self.simulation.is_running(server)).filter(is_retaining).collect()
    }

    pub fn count_retaining_hosts(&self, root: TreeRoot) -> usize {
        let (roster, servers) = (self.get_repair(WRITER).roster.get_roster(), self.list_retaining_servers(root));
        servers.iter().map(|&server| &roster.get_peer(server).unwrap().host).collect::<BTreeSet<_>>().len()
    }

    /// Saves a set of two files.
    pub fn save_file_set(&self, paths: [&str; 2]) -> FileKey {
        let (repair, namespace) = &self.peers[WRITER.0 as usize];
        let paths = paths.map(|path| path.parse().unwrap());
        let writes = paths.iter().map(|path| namespace.begin_write(path, BaseRule::Optional, WriteOptions::default()));
        let writes = self.simulation.block_on(try_join_all(writes)).unwrap();
        let mut contents: Vec<_> = writes
            .iter()
            .map(|write| NewContent { block_service: &repair.block_service, file_key: write.get_file_key() })
            .collect();
        self.simulation.block_on(namespace.commit_file_set(&writes, &mut contents)).unwrap();
        writes[1].get_file_key()
    }

    /// Saves a set of two files and crashes the writer before it settles the intent. Returns the key of the intent's log.
    pub fn save_unsettled_file_set(&self) -> FileKey {
        let file_key = self.save_file_set(["primary", "secondary"]);
        self.simulation.crash_peer(WRITER);
        file_key
    }

    /// A small save also goes to spare servers. This leaves only the replica references that the intent of `file_key`
    /// names.
    pub fn release_surplus_references(&self, file_key: FileKey) {
        // The crashed writer may have lost its unsynced head.
        let head = self.peers.iter().find_map(|(repair, _)| repair.heads.get_head(LogId::File(file_key))).unwrap();
        let content = head.get_intent().unwrap().entry.content.as_ref().unwrap();
        for (repair, _) in &self.peers {
            let is_named = content.holders.iter().any(|holder| holder.peer == repair.environment.peer_id);
            if let Some(reference) = repair.block_service.get_reference(file_key, content.root).filter(|_| !is_named) {
                assert!(self.simulation.block_on(repair.block_service.release_reference(&reference)));
            }
        }
    }

    pub fn list_running_holders(&self, file_key: FileKey) -> Vec<PeerId> {
        let has_reference = |peer: &PeerId| {
            self.peers[peer.0 as usize]
                .0
                .block_service
                .list_references(None, PAGE_LENGTH)
                .iter()
                .any(|reference| reference.file_key == file_key)
        };
        (0..WRITER.0).map(PeerId).filter(|&peer| self.simulation.is_running(peer)).filter(has_reference).collect()
    }
}

pub async fn commit_prepared(write: PendingWrite<'_>, prepared: PreparedContent) {
    let mut commit = write.begin_commit(STEP_TIMEOUT, QueueWait::WhileProgressing).await.unwrap();
    let committed = loop {
        match commit.prepare().await.unwrap() {
            WriteStep::Build(state) => commit.propose(write.seal_file(&state, prepared.clone()).await).await.unwrap(),
            WriteStep::Committed(committed) => break committed,
        }
    };
    write.acknowledge_commit(&committed).await.unwrap();
}

/// Returns the servers that `content` does not name.
pub fn list_other_servers(content: &Content) -> Vec<PeerId> {
    (0..WRITER.0).map(PeerId).filter(|&server| content.holders.iter().all(|holder| holder.peer != server)).collect()
}

/// Two chunks below one index page.
pub struct NewContent<'a> {
    pub block_service: &'a Arc<BlockService>,
    pub file_key: FileKey,
}

#[async_trait]
impl ContentBuilder for NewContent<'_> {
    async fn build_content(&mut self, _: Option<&FileVersion>, _: KeyVersion, _: Slot) -> DriveResult<PreparedContent> {
        let (file_key, size, timeout) = (self.file_key, 2 * u64::from(CHUNK_SIZE), STEP_TIMEOUT);
        let options = UploadOptions {
            file_key,
            voters: Vec::new(),
            author: None,
            path_hashes: Vec::new(),
            base: None,
            length: Some(size),
            timeout,
        };
        let (upload, mut chunks) = (self.block_service.begin_upload(options), Vec::new());
        for byte in [1, 2] {
            let (chunk, object) = encrypt_chunk(vec![byte; CHUNK_SIZE as usize], upload.generate_key());
            upload.put_object(chunk.root, object).await.unwrap();
            chunks.push(chunk);
        }
        let local_content = Content { root: chunks[0].root, holders: Vec::new() };
        let source = self.block_service.begin_download(file_key, local_content, Priority::Interactive, timeout);
        let tree = apply_edits(None, &[Edit { offset: 0, chunks }], size, &source, &upload).await.unwrap().unwrap();
        let (content, receipts) = upload.collect_receipts(&tree, None).await.unwrap();
        Ok(PreparedContent { size, content: Some(content), content_key: None, receipts, kept_bytes: 0 })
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
