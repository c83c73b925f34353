//! Reads what stopped peers have stored, without the access checks of a running peer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::Unbounded;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::content_tree::{ContentError, ObjectSource, list_children};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Database, Environment, Table};
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::record::SignedRecord;
use meshdrive_core::roster::Roster;
use meshdrive_node::provision::DataDirectory;
use meshdrive_roster::RosterStore;
use meshdrive_simenv::Simulation;
use meshdrive_store::{PackStore, PackStoreOptions, SqliteDatabase};
use meshdrive_testbed::Peer;

pub struct StoredData {
    databases: Vec<Arc<dyn Database>>,
    chunk_stores: Vec<Arc<PackStore>>,
}

impl StoredData {
    pub fn open(peers: &[Peer]) -> Result<Self> {
        let (mut databases, mut chunk_stores) = (Vec::new(), Vec::new());
        for state in peers.iter().map(Peer::get_state_directory) {
            let database: Arc<dyn Database> = SqliteDatabase::open(&state.join("metadata.sqlite"), 1 << 20)?;
            let options = PackStoreOptions { cache_quota: 1 << 30, memory_cache_bytes: 1 << 20 };
            chunk_stores.push(PackStore::open(&state.join("chunks"), database.clone(), options)?);
            databases.push(database);
        }
        Ok(Self { databases, chunk_stores })
    }

    /// Returns every drive key and volume key that the identity in `directory` unwraps from the first peer's roster log.
    pub fn unwrap_keys(&self, directory: &DataDirectory) -> Result<Vec<SecretKey>> {
        let simulation = Simulation::new(0);
        let environment =
            Environment { database: self.databases[0].clone(), ..simulation.start_peer(directory.peer_id) };
        let store = RosterStore::start(environment, &directory.genesis, directory.identity.derive_grant_seed())?;
        let roster = store.get_roster();
        let tops =
            roster.iterate_volumes().map(|volume| DirectoryId::for_volume_root(volume.id)).chain([DirectoryId::ROOT]);
        let key_ids = tops.flat_map(|top| (1..=roster.key_version).map(move |key_version| (top, key_version)));
        Ok(key_ids.filter_map(|(top, key_version)| store.get_manifest_key(top, key_version)).collect())
    }

    /// Returns the entries of the signed records at any offset of any row, so undecided votes count too.
    pub fn list_entries(&self, directory: &DataDirectory) -> Vec<(FileKey, Entry)> {
        let roster = Roster { version: u64::MAX, ..directory.genesis.get_roster() };
        let mut entries = BTreeMap::new();
        for database in &self.databases {
            for (_, value) in
                (0..=u8::MAX).flat_map(|table| database.scan(Table(table), Unbounded, Unbounded, 1_000_000))
            {
                let records = (0..value.len())
                    .filter_map(|offset| postcard::take_from_bytes::<SignedRecord>(&value[offset..]).ok());
                for (record, _) in records.filter(|(record, _)| record.verify(&roster, &*directory.identity).is_ok()) {
                    for entry in record.entry.iter().chain(record.list_new_entries()) {
                        entries.insert(entry.manifest.salt, (record.get_file_key().unwrap(), entry.clone()));
                    }
                }
            }
        }
        entries.into_values().collect()
    }

    /// Returns the index pages and chunks of `entry`, which needs no key.
    pub async fn list_objects(&self, entry: &Entry) -> Result<BTreeSet<TreeRoot>> {
        let (mut objects, mut pending) =
            (BTreeSet::new(), Vec::from_iter(entry.content.iter().map(|content| content.root)));
        while let Some(object) = pending.pop() {
            if objects.insert(object) && object.height > 0 {
                pending.extend(list_children(&self.get_object(object).await?)?);
            }
        }
        Ok(objects)
    }
}

#[async_trait]
impl ObjectSource for StoredData {
    async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError> {
        for store in &self.chunk_stores {
            if let Some(bytes) = store.get(object.id).await {
                return Ok(bytes);
            }
        }
        Err(ContentError::Unavailable(format!("no peer has object {}", object.id)))
    }
}
