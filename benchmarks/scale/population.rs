//! Writes certified heads of empty files straight into the databases of stopped servers.
//!
//! Saving 10 million files through the protocol takes hours. These heads carry real signatures, made with the servers'
//! own keys, but have no content and no history.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use meshdrive_consensus::heads::HeadStore;
use meshdrive_core::certificate::{CertifiedRecord, Incarnation, SignedVote, compute_vote_digest};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::entry::{Entry, EntryKind, Manifest};
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{Ballot, DirectoryId, PeerId, RecordHash, RequestId};
use meshdrive_core::path::derive_file_key;
use meshdrive_core::record::{LogId, Record, RecordKind};
use meshdrive_core::roster::Roster;
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_node::provision::DataDirectory;
use meshdrive_roster::RosterStore;
use meshdrive_simenv::Simulation;
use meshdrive_store::SqliteDatabase;

const DATABASE_FILE_NAME: &str = "metadata.sqlite";
const DATABASE_CACHE_BYTES: usize = 2 << 30;
/// Enough threads that signing keeps up with the database's one writer.
const THREAD_COUNT: usize = 6;

/// A directory in the root, with files named by [`format_file_name`].
pub struct DirectorySpec {
    pub name: String,
    pub file_count: usize,
}

pub fn format_file_name(index: usize) -> String {
    format!("scan-{index}.las")
}

struct HeadWriter {
    roster: Arc<Roster>,
    /// Indexed by [`PeerId`].
    identities: Vec<Arc<Identity>>,
    drive_key: SecretKey,
    naming_key: SecretKey,
    heads: Arc<HeadStore>,
}

/// Stores `directories` on each server. `server_paths` are the data directories of the drive's first peers, in order.
pub fn populate_servers(server_paths: &[PathBuf], directories: &[DirectorySpec]) -> Result<()> {
    let servers: Vec<DataDirectory> =
        server_paths.iter().map(|path| DataDirectory::open(path)).collect::<Result<_>>()?;
    let locate_database = |server: &DataDirectory| server.get_state_directory().join(DATABASE_FILE_NAME);
    let (first_server, other_servers) = servers.split_first().context("the drive has no server")?;
    {
        // The simulation only supplies the network and the clock, which nothing here uses. Its end closes the database.
        let simulation = Simulation::new(0);
        let database = SqliteDatabase::open(&locate_database(first_server), DATABASE_CACHE_BYTES)?;
        let environment = Environment { database, ..simulation.start_peer(first_server.peer_id) };
        let roster =
            RosterStore::start(environment.clone(), &first_server.genesis, first_server.identity.derive_grant_seed())?;
        let writer = &HeadWriter {
            roster: roster.get_roster(),
            identities: servers.iter().map(|server| server.identity.clone()).collect(),
            drive_key: roster.get_drive_key(1).context("the server has no grant")?,
            naming_key: roster.get_naming_key().context("the server has no grant")?,
            heads: HeadStore::start(environment, roster),
        };
        std::thread::scope(|scope| {
            for share in directories.chunks(directories.len().div_ceil(THREAD_COUNT)) {
                scope.spawn(move || share.iter().for_each(|directory| writer.write_directory(directory)));
            }
        });
    }
    for server in other_servers {
        std::fs::copy(locate_database(first_server), locate_database(server))?;
    }
    println!("database size: {} MB", locate_database(first_server).metadata()?.len() / 1_000_000);
    Ok(())
}

impl HeadWriter {
    fn write_directory(&self, spec: &DirectorySpec) {
        let directory = DirectoryId(rand::random());
        self.write_head(DirectoryId::ROOT, spec.name.clone(), Some(directory));
        (0..spec.file_count).for_each(|index| self.write_head(directory, format_file_name(index), None));
    }

    fn write_head(&self, parent: DirectoryId, name: String, directory_id: Option<DirectoryId>) {
        let (author, request_id) = (PeerId(0), RequestId(rand::random()));
        let file_key = derive_file_key(&self.naming_key, parent, &name);
        let entry = Entry {
            version: 1,
            kind: if directory_id.is_some() { EntryKind::Directory } else { EntryKind::File },
            request_id,
            author,
            lease_epoch: 1,
            directory_id,
            content: None,
            transaction: None,
            previous_part_version: 0,
            block_count: 0,
            ancestry: Default::default(),
            manifest: Manifest { name, ..Manifest::default() }.seal(&self.drive_key, 1, (file_key, 1), rand::random()),
        };
        self.heads.add_verified_record(self.certify_record(Record {
            log: LogId::File(file_key),
            slot: 1,
            previous_hash: RecordHash::EMPTY_LOG,
            kind: RecordKind::Write { batched: Vec::new() },
            entry: Some(entry),
            lease_epoch: 1,
            lease: None,
            expiry: None,
            link: Default::default(),
            prerequisites: Vec::new(),
            roster_version: 1,
            key_version: 1,
            request_id,
            writer: author,
        }));
    }

    fn certify_record(&self, record: Record) -> Arc<CertifiedRecord> {
        let get_signer = |peer: PeerId| &*self.identities[peer.0 as usize];
        let acceptor_set = self.roster.shards[usize::from(self.roster.get_log_shard(record.log).0)].get_acceptor_set();
        let ballot = Ballot { generation: 0, counter: 1, nonce: rand::random() };
        let incarnations = vec![Incarnation::default(); acceptor_set.acceptors.len()];
        let digest = compute_vote_digest(&self.roster, &record, record.compute_hash(), ballot, &incarnations);
        let sign_vote = |&acceptor| SignedVote {
            acceptor,
            incarnations: incarnations.clone(),
            signature: get_signer(acceptor).sign(&digest),
        };
        let votes = acceptor_set.acceptors[..acceptor_set.get_quorum_size()].iter().map(sign_vote).collect();
        let writer = get_signer(record.writer);
        Arc::new(CertifiedRecord { signed: record.sign(self.roster.drive_id, writer), ballot, votes })
    }
}
