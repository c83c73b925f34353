//! Follows the leases of other peers, and makes their files read-only here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use meshdrive_core::interface::{Drive, LeaseHolder};
use meshdrive_platform::{LocalKind, get_path_status, set_read_only};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::local_entries::{list_sidecar_paths, read_stamp};
use super::roots::Roots;
use super::store::Store;
use crate::sync::model::keys::Key;
use crate::sync::model::names::list_unit_keys;
use crate::sync::model::{Record, Tree, Update};

const MAX_CONCURRENT_QUERIES: usize = 32;

pub struct LeaseHolders {
    drive: Arc<dyn Drive>,
    roots: Arc<Roots>,
    pub own_peer: String,
    timeout: Duration,
    /// By the key of the leased file.
    pub holders: BTreeMap<Key, LeaseHolder>,
    query_times: BTreeMap<Key, Instant>,
    queried_keys: BTreeSet<Key>,
    queries: JoinSet<(Key, Option<LeaseHolder>)>,
}

/// Returns whether `record` is the first of `key`, and has the content of a file that a lease has made read-only. A copy
/// or a rename has then given it that flag.
pub fn is_copy_of_marked_file(tree: &Tree, key: &str, record: &Record) -> bool {
    let has_same_content =
        |key: &Key| tree.get_node(key).record.as_ref().is_some_and(|other| other.hash == record.hash);
    tree.get_node(key).record.is_none() && tree.get_read_only_keys().iter().any(has_same_content)
}

impl LeaseHolders {
    pub fn new(drive: Arc<dyn Drive>, roots: Arc<Roots>, own_peer: String, timeout: Duration) -> Self {
        let (holders, query_times, queried_keys, queries) = Default::default();
        Self { drive, roots, own_peer, timeout, holders, query_times, queried_keys, queries }
    }

    /// Notes that the lease of `key` may have changed.
    pub fn request_query(&mut self, key: Key) {
        self.query_times.insert(key, Instant::now());
    }

    pub fn start_due_queries(&mut self, tree: &Tree) {
        let is_due = |(key, time): &(&Key, &Instant)| **time <= Instant::now() && !self.queried_keys.contains(*key);
        let due_keys = self.query_times.iter().filter(is_due).map(|(key, _)| key.clone());
        for key in Vec::from_iter(due_keys.take(MAX_CONCURRENT_QUERIES - self.queries.len())) {
            self.query_times.remove(&key);
            let Ok(path) = self.roots.get_remote_path(tree, &key) else { continue };
            let (drive, timeout) = (self.drive.clone(), self.timeout);
            self.queried_keys.insert(key.clone());
            // Without a network every file is writable.
            self.queries.spawn(async move { (key, drive.get_lease_holder(&path, timeout).await.ok().flatten()) });
        }
    }

    /// Waits for the next answer, and returns its key. Returns `None` at once if no query runs.
    pub async fn receive_answer(&mut self) -> Option<Key> {
        let (key, holder) = self.queries.join_next().await?.expect("a query does not panic");
        self.queried_keys.remove(&key);
        self.holders.remove(&key);
        if let Some(holder) = holder.filter(|holder| holder.peer != self.own_peer) {
            self.query_times.entry(key.clone()).or_insert(Instant::now() + Duration::from_millis(holder.remaining_ms));
            self.holders.insert(key.clone(), holder);
        }
        Some(key)
    }

    /// Sets and clears the read-only flags of the files that are not among `busy_keys`. Returns the changed keys.
    pub fn update_flags(&self, tree: &mut Tree, store: &Store, busy_keys: &BTreeSet<Key>) -> Result<Vec<Key>> {
        let leased_keys = BTreeSet::from_iter(self.holders.keys().flat_map(|key| list_unit_keys(key)));
        let mut changed_keys = Vec::new();
        for (key, identity) in tree.take_unrecorded_read_only_files() {
            let path = self.roots.get_local_path(tree, &key);
            if read_stamp(&path).is_ok_and(|stamp| stamp.identity == identity && !stamp.is_symlink)
                && set_read_only(&path, false).is_ok()
            {
                changed_keys.push(key);
            }
        }
        for key in &(&leased_keys | tree.get_read_only_keys()) - busy_keys {
            let (path, is_leased) = (self.roots.get_local_path(tree, &key), leased_keys.contains(&key));
            let status = get_path_status(&path).ok().filter(|status| status.kind == LocalKind::File);
            let Some((record, status)) = tree.get_node(&key).record.clone().zip(status) else { continue };
            if is_leased && status.is_read_only {
                continue;
            }
            // The record comes first, so that the flag is cleared after a crash too.
            let mut record = Record { is_marked_read_only: true, ..record };
            tree.apply_update(Update::Record(key.clone(), Some(record.clone())));
            store.save_records(tree)?;
            let is_unchanged = read_stamp(&path).is_ok_and(|stamp| stamp == record.stamp);
            if let Err(error) = set_read_only(&path, is_leased) {
                tracing::debug!(%error, "cannot change a read-only flag");
            }
            if !is_leased {
                // SQLite creates them with the permissions of the database.
                list_sidecar_paths(&path)
                    .iter()
                    .filter(|path| !path.is_symlink())
                    .for_each(|path| drop(set_read_only(path, false)));
            }
            if let Some(stamp) =
                read_stamp(&path).ok().filter(|stamp| is_unchanged && stamp.has_same_write(&record.stamp))
            {
                record.stamp = stamp;
            }
            tree.apply_update(Update::Record(key.clone(), Some(Record { is_marked_read_only: is_leased, ..record })));
            changed_keys.push(key);
        }
        Ok(changed_keys)
    }
}
