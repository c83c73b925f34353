//! The catalog: an index of names, sizes and times of saves, from which a few servers answer queries of whole trees.
//!
//! It is derived from the published view, and can be built again from the logs. Every value is encrypted.
//! docs/design/catalog.md describes it.

mod changes;
mod closed_volumes;
mod collection;
mod items;
mod merging;
mod requests;
mod scopes;
mod search;
mod snapshots;
mod subtrees;
mod updates;
mod usage;
mod versions;

use std::ops::Bound::Unbounded;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use meshdrive_consensus::heads::{QUEUED_CHANGES, QueuedChange};
use meshdrive_core::codec::encode;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::interface::DEFAULT_TIMEOUT;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::volumes::Scope;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, Semaphore};

use crate::namespace::Namespace;

/// The servers that keep a catalog of the drive, and those that keep one of each home. Any 2 may fail.
const CATALOG_SERVER_COUNT: usize = 3;
/// Bounds the backlog that a query must apply first.
const UPDATE_INTERVAL: Duration = Duration::from_secs(10);
/// Queries wait while a home is updated, so that step gives up sooner.
const HOME_UPDATE_TIMEOUT: Duration = Duration::from_secs(3);
/// The queries that one server runs or queues.
const MAX_CONCURRENT_QUERIES: usize = 64;
/// The rows that a scan reads before it lets other tasks run.
const ROWS_PER_YIELD: usize = 512;
const ENCRYPTION_DOMAIN: &str = "catalog";

/// Answers queries of whole trees, from this peer's catalog or from another server's.
pub struct Catalog {
    namespace: Arc<Namespace>,
    /// It derives from this peer's identity, which is not in its database.
    key: SecretKey,
    /// Held while the tables are changed or scanned.
    table_lock: Mutex<()>,
    /// They change only under `table_lock`.
    snapshots: parking_lot::Mutex<snapshots::Snapshots>,
    query_permits: Semaphore,
    read_row_count: AtomicUsize,
}

impl Catalog {
    /// Keeps a catalog for as long as this peer is one of the servers that do.
    pub fn start(namespace: Arc<Namespace>) -> Arc<Self> {
        let catalog = Arc::new(Self {
            key: namespace.roster.derive_local_key(ENCRYPTION_DOMAIN),
            namespace,
            table_lock: Mutex::default(),
            snapshots: Default::default(),
            query_permits: Semaphore::new(MAX_CONCURRENT_QUERIES),
            read_row_count: 0.into(),
        });
        let Namespace { environment, heads, .. } = &*catalog.namespace;
        let weak_heads = Arc::downgrade(heads);
        heads.add_undo_hook(Box::new(move |undone, batch| {
            let reset = QueuedChange { is_reset: true, entries: Vec::new() };
            weak_heads.upgrade().inspect(|heads| heads.queue_change(undone.file_key, reset, batch));
        }));
        catalog.serve_queries();
        environment.spawn(catalog.clone().maintain_tables());
        environment.spawn(catalog.clone().collect_rows());
        catalog
    }

    async fn maintain_tables(self: Arc<Self>) {
        let Namespace { environment, roster, heads, .. } = &*self.namespace;
        if !self.has_valid_key() {
            heads.disable_change_queue();
        }
        loop {
            let current_roster = roster.get_roster();
            if current_roster.get_peer(environment.peer_id).is_some_and(|peer| peer.kind == PeerKind::Laptop) {
                return;
            }
            let (guard, selected_logs) = (self.table_lock.lock().await, self.select_logs());
            if selected_logs.is_none() || selected_logs != heads.get_queued_logs() {
                self.clear_tables().await;
                selected_logs.clone().into_iter().for_each(|logs| heads.enable_change_queue(logs));
            }
            drop(guard);
            let Some(logs) = selected_logs else {
                roster.wait_for_version(current_roster.version + 1).await;
                continue;
            };
            for scope in current_roster.iterate_scopes() {
                let timeout = if scope == Scope::HashShards { DEFAULT_TIMEOUT } else { HOME_UPDATE_TIMEOUT };
                if scopes::list_root_directories(&current_roster, scope).first().is_some_and(|&top| logs.contains(top))
                {
                    let _guard = self.table_lock.lock().await;
                    if let Err(error) = self.update_tables(scope, timeout).await {
                        tracing::debug!(?scope, %error, "cannot update the catalog");
                    }
                }
            }
            environment.sleep(UPDATE_INTERVAL).await;
        }
    }

    async fn clear_tables(&self) {
        *self.snapshots.lock() = Default::default();
        if self.namespace.heads.get_queued_logs().is_some() {
            self.namespace.heads.disable_change_queue();
        }
        let tables = [
            QUEUED_CHANGES,
            items::ITEM_PAGES,
            subtrees::SUBTREES,
            versions::VERSIONS,
            changes::SAVE_TIMES,
            updates::APPLIED_PURGES,
        ];
        for table in tables {
            while let rows @ [_, ..] = &self.get_database().scan(table, Unbounded, Unbounded, ROWS_PER_YIELD)[..] {
                let changes = rows.iter().map(|(key, _)| (table, key.clone(), None)).collect();
                self.get_database().write(WriteBatch { changes });
                self.count_rows(rows.len()).await;
            }
        }
    }

    fn get_database(&self) -> &(dyn Database + 'static) {
        &*self.namespace.environment.database
    }

    /// Lets other tasks run after every [`ROWS_PER_YIELD`] rows.
    async fn count_rows(&self, row_count: usize) {
        if self.read_row_count.fetch_add(row_count, Ordering::Relaxed) >= ROWS_PER_YIELD {
            self.read_row_count.store(0, Ordering::Relaxed);
            self.namespace.environment.sleep(Duration::ZERO).await;
        }
    }

    fn put_sealed(&self, table: Table, key: impl Into<Vec<u8>>, value: &impl Serialize, batch: &mut WriteBatch) {
        batch.changes.push((table, key.into(), Some(self.key.seal_bytes(ENCRYPTION_DOMAIN, encode(value)).into())));
    }

    fn get_sealed<T: DeserializeOwned>(&self, table: Table, key: &[u8]) -> Option<T> {
        self.get_database().get(table, key).map(|value| self.open_value(&value))
    }

    fn open_value<T: DeserializeOwned>(&self, value: &Bytes) -> T {
        let database = self.get_database();
        let plaintext = self.key.open_bytes(ENCRYPTION_DOMAIN, value);
        database.decode_value(&plaintext.unwrap_or_else(|error| database.report_corruption(&error.to_string())))
    }

    /// Returns `false` if the database is from a peer with another identity.
    fn has_valid_key(&self) -> bool {
        let value = self.get_database().get(updates::APPLIED_PURGES, &[]);
        value.is_none_or(|value| self.key.open_bytes(ENCRYPTION_DOMAIN, &value).is_ok())
    }
}
