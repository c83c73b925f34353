//! Holds the lease of each unit that a local program is writing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use meshdrive_client::{Lease, find_moved_path};
use meshdrive_core::interface::{DEFAULT_LEASE_TTL, Drive, DriveError, Etag, FileId, LeaseGrant, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::is_open_for_writing;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::ancestors::Ancestor;
use super::roots::Roots;
use super::watcher::Watcher;
use crate::sync::model::keys::{Key, get_descendant_range, split_key};
use crate::sync::model::names::list_unit_keys;
use crate::sync::model::{Kind, Tree};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Further open files get no lease. Their stale edits are still refused.
const MAX_LEASE_COUNT: usize = 1000;

/// Dropping it releases the lease.
struct HeldLease {
    base: watch::Sender<LeaseBase>,
    epoch: Arc<Mutex<Option<u64>>>,
    /// Whether someone has ended the lease by force. It is not acquired again before the next write.
    is_revoked: bool,
}

/// The etag of the recorded version, and the directory of the file.
type LeaseBase = (Option<Etag>, Ancestor);

pub struct HeldLeases {
    drive: Arc<dyn Drive>,
    roots: Arc<Roots>,
    timeout: Duration,
    /// The files that a program may have opened since the last update.
    pub candidate_keys: BTreeSet<Key>,
    /// By the key of the main file, also while the lease could not be acquired.
    leases: BTreeMap<Key, HeldLease>,
    /// Each returns its key if the lease was revoked.
    tasks: JoinSet<Option<Key>>,
}

impl HeldLeases {
    pub fn new(drive: Arc<dyn Drive>, roots: Arc<Roots>, timeout: Duration) -> Self {
        Self { drive, roots, timeout, candidate_keys: BTreeSet::new(), leases: BTreeMap::new(), tasks: JoinSet::new() }
    }

    pub fn get_epoch(&self, key: &str) -> Option<u64> {
        *self.leases.get(key)?.epoch.lock()
    }

    /// Returns whether a program is writing a file below `directory`.
    pub fn has_writer_below(&self, directory: &str) -> bool {
        self.leases.range(get_descendant_range(directory)).next().is_some()
    }

    /// Returns the main files whose leases someone has ended by force since the last call.
    pub fn take_revoked_keys(&mut self) -> Vec<Key> {
        let mut keys = Vec::new();
        while let Some(result) = self.tasks.try_join_next() {
            if let Ok(Some(key)) = result
                && let Some(lease) = self.leases.get_mut(&key).filter(|lease| lease.base.is_closed())
            {
                lease.is_revoked = true;
                keys.push(key);
            }
        }
        keys
    }

    /// Allows a new lease after a revoked one, because a program has changed the file `key`.
    pub fn reinstate_lease(&mut self, key: &str) {
        let main_key = &list_unit_keys(key)[0];
        if self.leases.get(main_key).is_some_and(|lease| lease.is_revoked) {
            self.leases.remove(main_key);
        }
    }

    /// Acquires and releases leases. A unit keeps its lease while `is_being_saved` is true of one of its keys.
    pub fn update_leases(
        &mut self,
        tree: &Tree,
        root_entry_id: Option<FileId>,
        locked_keys: &BTreeSet<Key>,
        watcher: Option<&Watcher>,
        is_being_saved: impl Fn(&str) -> bool,
    ) {
        let candidate_keys = std::mem::take(&mut self.candidate_keys);
        let keys = candidate_keys.iter().chain(locked_keys).chain(self.leases.keys());
        for unit in BTreeSet::from_iter(keys.map(|key| list_unit_keys(key))) {
            let query_writer = |key: &Key| {
                let is_file = tree
                    .get_node(key)
                    .local
                    .as_ref()
                    .is_some_and(|local| local.kind == Kind::File && !local.stamp.is_symlink);
                if !is_file || locked_keys.contains(key) {
                    return Some(locked_keys.contains(key));
                }
                let path = self.roots.get_local_path(tree, key);
                watcher.map_or_else(
                    || Some(is_open_for_writing(&path).unwrap_or(false)),
                    |watcher| watcher.query_writer(&path),
                )
            };
            let answers = Vec::from_iter(unit.iter().map(query_writer));
            if answers.contains(&Some(true)) {
                self.hold_lease(tree, root_entry_id, &unit[0]);
            } else if !answers.contains(&None) && !unit.iter().any(|key| is_being_saved(key)) {
                self.leases.remove(&unit[0]);
            }
        }
    }

    fn hold_lease(&mut self, tree: &Tree, root_entry_id: Option<FileId>, key: &Key) {
        let Ok(ancestor) = Ancestor::find(&self.roots, tree, key, root_entry_id) else { return };
        let base_etag = tree.get_node(key).record.as_ref().map(|record| record.remote.etag);
        let parent = split_key(key).0;
        // An acquisition would create a missing directory, which may be the destination of a rename.
        let has_parent = parent.is_empty() || tree.get_node(parent).match_kind(Kind::Directory) == [true; 3];
        if let Some(lease) = self.leases.get(key) {
            lease.base.send_replace((base_etag, ancestor));
        } else if has_parent
            && self.leases.len() < MAX_LEASE_COUNT
            && let Ok(path) = self.roots.get_remote_path(tree, key)
        {
            let lease =
                HeldLease { base: watch::Sender::new((base_etag, ancestor)), epoch: Arc::default(), is_revoked: false };
            let (task, task_key) = (
                keep_lease(self.drive.clone(), path, lease.base.subscribe(), lease.epoch.clone(), self.timeout),
                key.clone(),
            );
            self.tasks.spawn(async move { task.await.then_some(task_key) });
            self.leases.insert(key.clone(), lease);
        } else {
            self.candidate_keys.insert(key.clone());
        }
    }

    pub async fn release_all(&mut self) {
        self.leases.clear();
        std::mem::take(&mut self.tasks).join_all().await;
    }
}

/// Holds the lease of `path` until the sender of `base` is dropped. An edit of an older version will be refused,
/// so it gets no lease. Returns true, and earlier, if someone has ended the lease by force.
async fn keep_lease(
    drive: Arc<dyn Drive>,
    path: DrivePath,
    base: watch::Receiver<LeaseBase>,
    epoch: Arc<Mutex<Option<u64>>>,
    timeout: Duration,
) -> bool {
    let mut receiver = base.clone();
    let mut end_of_writing = std::pin::pin!(async move { while receiver.changed().await.is_ok() {} });
    let last_grant = loop {
        let (base_etag, ancestor) = base.borrow().clone();
        let acquire_lease = async {
            if base_etag.is_none() {
                ancestor.confirm_location(&*drive, timeout).await.ok()?;
            }
            let options = WriteOptions { base_etag, timeout, ..WriteOptions::default() };
            Lease::acquire_with_options(&*drive, &path, DEFAULT_LEASE_TTL, options).await.ok()
        };
        let lease = acquire_lease.await;
        *epoch.lock() = lease.as_ref().map(|lease| lease.grant.lease_epoch);
        let next_attempt = async {
            match &lease {
                Some(lease) => {
                    matches!(lease.renew_until_lost(&*drive).await, DriveError::StaleLease(_)) && !lease.is_expired()
                }
                None => tokio::time::sleep(RETRY_INTERVAL).map(|()| false).await,
            }
        };
        tokio::select! {
            biased;
            () = &mut end_of_writing => break lease.as_ref().map(|lease| lease.grant.clone()),
            is_revoked = next_attempt => {
                *epoch.lock() = None;
                if is_revoked {
                    return true;
                }
            }
        }
    };
    if let Some(LeaseGrant { file_id, lease_epoch, .. }) = last_grant {
        // The lease has followed a rename of a directory above the file.
        let path = find_moved_path(&*drive, file_id, &path, timeout).await.unwrap_or(path);
        drive.release_lease(&path, lease_epoch, timeout).await.ok();
    }
    false
}
