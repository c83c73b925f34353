//! Holds the lease of each unit that a local program is writing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_client::sync::keys::{Key, get_descendant_range, split_key};
use meshdrive_client::sync::names::list_unit_keys;
use meshdrive_client::sync::{Kind, Tree};
use meshdrive_client::{HttpDrive, Lease, find_moved_path};
use meshdrive_core::interface::{DEFAULT_LEASE_TTL, Drive, Etag, FileId, LeaseGrant, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{OpenState, get_open_state};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::ancestors::Ancestor;
use super::roots::Roots;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Further open files get no lease. Their stale edits are still refused.
const MAX_LEASE_COUNT: usize = 1000;

/// Dropping it releases the lease.
struct HeldLease {
    base: watch::Sender<LeaseBase>,
    epoch: Arc<Mutex<Option<u64>>>,
}

/// The etag of the recorded version, and the directory of the file.
type LeaseBase = (Option<Etag>, Ancestor);

pub struct HeldLeases {
    drive: HttpDrive,
    roots: Arc<Roots>,
    timeout: Duration,
    /// The files that a program may have opened since the last update.
    pub candidate_keys: BTreeSet<Key>,
    /// By the key of the main file, also while the lease could not be acquired.
    leases: BTreeMap<Key, HeldLease>,
    tasks: JoinSet<()>,
}

impl HeldLeases {
    pub fn new(drive: HttpDrive, roots: Arc<Roots>, timeout: Duration) -> Self {
        Self { drive, roots, timeout, candidate_keys: BTreeSet::new(), leases: BTreeMap::new(), tasks: JoinSet::new() }
    }

    pub fn get_epoch(&self, key: &str) -> Option<u64> {
        *self.leases.get(key)?.epoch.lock()
    }

    /// Returns whether a program is writing a file below `directory`.
    pub fn has_writer_below(&self, directory: &str) -> bool {
        self.leases.range(get_descendant_range(directory)).next().is_some()
    }

    /// Acquires and releases leases. A unit keeps its lease while `is_being_saved` is true of one of its keys.
    pub fn update_leases(
        &mut self,
        tree: &Tree,
        root_entry_id: Option<FileId>,
        locked_keys: &BTreeSet<Key>,
        is_being_saved: impl Fn(&str) -> bool,
    ) {
        while self.tasks.try_join_next().is_some() {}
        let candidate_keys = std::mem::take(&mut self.candidate_keys);
        let keys = candidate_keys.iter().chain(locked_keys).chain(self.leases.keys());
        for unit in BTreeSet::from_iter(keys.map(|key| list_unit_keys(key))) {
            let is_written = |key: &Key| {
                let is_file = tree
                    .get_node(key)
                    .local
                    .as_ref()
                    .is_some_and(|local| local.kind == Kind::File && !local.stamp.is_symlink);
                let get_state = || get_open_state(&self.roots.get_local_path(tree, key)).ok();
                locked_keys.contains(key) || is_file && get_state() == Some(OpenState::OpenForWriting)
            };
            if unit.iter().any(is_written) {
                self.hold_lease(tree, root_entry_id, &unit[0]);
            } else if !unit.iter().any(|key| is_being_saved(key)) {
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
            let lease = HeldLease { base: watch::Sender::new((base_etag, ancestor)), epoch: Arc::default() };
            self.tasks.spawn(keep_lease(
                self.drive.clone(),
                path,
                lease.base.subscribe(),
                lease.epoch.clone(),
                self.timeout,
            ));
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
/// so it gets no lease.
async fn keep_lease(
    drive: HttpDrive,
    path: DrivePath,
    base: watch::Receiver<LeaseBase>,
    epoch: Arc<Mutex<Option<u64>>>,
    timeout: Duration,
) {
    let mut receiver = base.clone();
    let mut end_of_writing = std::pin::pin!(async move { while receiver.changed().await.is_ok() {} });
    let last_grant = loop {
        let (base_etag, ancestor) = base.borrow().clone();
        let acquire_lease = async {
            if base_etag.is_none() {
                ancestor.confirm_location(&drive, timeout).await.ok()?;
            }
            let options = WriteOptions { base_etag, timeout, ..WriteOptions::default() };
            Lease::acquire_with_options(&drive, &path, DEFAULT_LEASE_TTL, options).await.ok()
        };
        let lease = acquire_lease.await;
        *epoch.lock() = lease.as_ref().map(|lease| lease.grant.lease_epoch);
        let next_attempt = async {
            match &lease {
                Some(lease) => drop(lease.renew_until_lost(&drive).await),
                None => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        };
        tokio::select! {
            biased;
            () = &mut end_of_writing => break lease.as_ref().map(|lease| lease.grant.clone()),
            () = next_attempt => *epoch.lock() = None,
        }
    };
    if let Some(LeaseGrant { file_id, lease_epoch, .. }) = last_grant {
        // The lease has followed a rename of a directory above the file.
        let path = find_moved_path(&drive, file_id, &path, timeout).await.unwrap_or(path);
        drive.release_lease(&path, lease_epoch, timeout).await.ok();
    }
}
