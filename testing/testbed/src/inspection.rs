//! Reads a copy of a server's `state/`: which objects it retains, and the root and writer of each recorded version.
//!
//! This is the only module that links code under test, and it uses that code only to decode stored formats. It reads
//! neither holds nor any other count of replicas, and hashes each object itself. A corrupt database may end the
//! process, so the fault test runs this module as a subprocess.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::path::Path;

use anyhow::Result;
use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::{Database, Table};
use meshdrive_core::ids::ObjectId;
use meshdrive_core::record::SignedRecord;
use meshdrive_store::{PackStore, PackStoreOptions, SqliteDatabase};
use serde::{Deserialize, Serialize};

/// The tables of heads and of earlier records. Each of their rows begins with a [`SignedRecord`].
const RECORD_TABLES: [Table; 2] = [Table(20), Table(33)];
const DATABASE_CACHE_BYTES: usize = 16 << 20;

/// The hash of an object in hexadecimal, and its height in its tree.
pub(crate) type Object = (String, u8);

/// What one server has on its disk.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DiskContents {
    /// By etag, the root of each version. `None` for a version without content.
    pub(crate) roots: BTreeMap<String, Option<Object>>,
    /// By etag, the ID of the peer whose client saved each version.
    pub(crate) writers: BTreeMap<String, u32>,
    /// The etags of the versions whose record shares its writer's signature with others.
    pub(crate) batched_versions: BTreeSet<String>,
    /// The objects that are retained as replicas and have the right hash.
    pub(crate) replicas: BTreeSet<String>,
    /// The objects that are indexed as replicas, but are missing or have another hash.
    pub(crate) corrupt_replicas: BTreeSet<String>,
    /// The children of each of `replicas` that parses as an index page.
    pub(crate) children: BTreeMap<String, Vec<Object>>,
}

/// Returns the key of the version with `etag` in [`DiskContents`]. It lacks the history epoch, which is in the sealed manifest.
pub(crate) fn remove_epoch(etag: &str) -> String {
    etag.match_indices('-').nth(1).map_or(etag.to_owned(), |(index, _)| format!("{}\"", &etag[..index]))
}

fn format_id(id: ObjectId) -> String {
    blake3::Hash::from_bytes(id.0).to_string()
}

fn describe_root(root: TreeRoot) -> Object {
    (format_id(root.id), root.height)
}

/// Reads `state_directory`. That recovers it as a restart would, so no peer may use it.
pub async fn inspect_disk(state_directory: &Path) -> Result<DiskContents> {
    let database = SqliteDatabase::open(&state_directory.join("metadata.sqlite"), DATABASE_CACHE_BYTES)?;
    let mut contents = DiskContents::default();
    // Scanning every table reveals damage that the server has not met yet.
    for table in (0..=u8::MAX).map(Table) {
        let rows = database.scan(table, Bound::Unbounded, Bound::Unbounded, usize::MAX);
        for (_, value) in rows.iter().filter(|_| RECORD_TABLES.contains(&table)) {
            let (record, _): (SignedRecord, _) = postcard::take_from_bytes(value)?;
            for entry in record.list_new_entries().into_iter().chain(&record.entry) {
                let salt = u64::from_be_bytes(entry.manifest.salt[..8].try_into()?);
                let root = entry.content.as_ref().map(|content| describe_root(content.root));
                let etag = format!("\"{}-{salt:016x}\"", entry.version);
                contents.writers.insert(etag.clone(), entry.author.0);
                contents.batched_versions.extend(record.signature.has_proof().then(|| etag.clone()));
                contents.roots.insert(etag, root);
            }
        }
    }
    let options = PackStoreOptions { cache_quota: u64::MAX, memory_cache_bytes: 0 };
    let store = PackStore::open_synchronous(&state_directory.join("chunks"), database, options)?;
    for id in store.list_retained(Retention::Replica, None, usize::MAX) {
        let Some(object) = store.read_from_disk(id).await.filter(|object| ObjectId::compute(object) == id) else {
            contents.corrupt_replicas.insert(format_id(id));
            continue;
        };
        if let Ok(children) = meshdrive_core::content_tree::list_children(&object) {
            contents.children.insert(format_id(id), children.into_iter().map(describe_root).collect());
        }
        contents.replicas.insert(format_id(id));
    }
    Ok(contents)
}
