//! The WebDAV locks of this peer. A lock on a file also holds the file's lease, which excludes writers everywhere.

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use meshdrive_core::interface::{Drive, DriveError, FileKind};
use meshdrive_core::path::{DrivePath, fold_name};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::webdav::errors::{DavError, DavResult};
use crate::webdav::if_header::IfHeader;
use crate::webdav::lease::LockLease;

/// Far more than the files that people have open, and few enough for linear searches.
const MAX_LOCK_COUNT: usize = 1024;

/// What a `LOCK` request asks for.
#[derive(Clone)]
pub(crate) struct LockScope {
    pub(crate) path: DrivePath,
    pub(crate) kind: FileKind,
    pub(crate) is_shared: bool,
    pub(crate) is_recursive: bool,
    /// The client's `owner` element, or an empty string.
    pub(crate) owner_xml: String,
}

pub(crate) struct Lock {
    pub(crate) scope: LockScope,
    pub(crate) token: String,
    /// `None` for a directory. The shared locks of one file have the same lease.
    pub(crate) lease: Option<Arc<LockLease>>,
    /// The path of `scope`, until a directory above a locked file is moved.
    location: Mutex<(DrivePath, PathKey)>,
    expiry_time: Mutex<Instant>,
    expiry_changed: Notify,
}

impl Lock {
    pub(crate) fn get_path(&self) -> DrivePath {
        self.location.lock().0.clone()
    }

    fn has_key(&self, key: &PathKey) -> bool {
        self.location.lock().1 == *key
    }

    fn is_in_subtree(&self, key: &PathKey) -> bool {
        key.contains_key(&self.location.lock().1)
    }

    pub(crate) fn get_lease_epoch(&self) -> Option<u64> {
        self.lease.as_ref().map(|lease| lease.get_epoch())
    }

    pub(crate) fn get_expiry_time(&self) -> Instant {
        *self.expiry_time.lock()
    }

    pub(crate) fn set_timeout(&self, timeout: Duration) {
        *self.expiry_time.lock() = Instant::now() + timeout;
        self.expiry_changed.notify_one();
    }

    fn covers_key(&self, key: &PathKey) -> bool {
        if self.scope.is_recursive { self.location.lock().1.contains_key(key) } else { self.has_key(key) }
    }

    fn build_refusal(&self) -> DavError {
        DavError::new(StatusCode::LOCKED, format!("another WebDAV client of this peer has locked /{}", self.get_path()))
    }
}

/// A folded path with a `/` after each name.
#[derive(PartialEq, Eq)]
struct PathKey(String);

impl PathKey {
    fn new(path: &DrivePath) -> Self {
        Self(if path.is_root() { String::new() } else { path.fold() + "/" })
    }

    fn contains_key(&self, descendant: &Self) -> bool {
        descendant.0.starts_with(&self.0)
    }
}

pub(crate) struct LockTable {
    drive: Arc<dyn Drive>,
    locks: Mutex<Vec<Arc<Lock>>>,
}

impl LockTable {
    pub(crate) fn new(drive: Arc<dyn Drive>) -> Self {
        Self { drive, locks: Mutex::default() }
    }

    pub(crate) async fn create_lock(self: &Arc<Self>, scope: LockScope, timeout: Duration) -> DavResult<Arc<Lock>> {
        let key = PathKey::new(&scope.path);
        check_compatibility(&self.locks.lock(), &scope, &key)?;
        let lease = match self.find_file_lock(&scope.path) {
            Some(shared_lock) => shared_lock.lease.clone(),
            None if scope.kind == FileKind::File => {
                Some(LockLease::acquire(self.drive.clone(), scope.path.clone()).await?)
            }
            None => None,
        };
        let mut locks = self.locks.lock();
        check_compatibility(&locks, &scope, &key)?;
        let token = uuid::Uuid::new_v4().urn().to_string();
        let (expiry_time, expiry_changed) = (Mutex::new(Instant::now() + timeout), Notify::new());
        let location = Mutex::new((scope.path.clone(), key));
        let lock = Arc::new(Lock { scope, token, lease, location, expiry_time, expiry_changed });
        locks.push(lock.clone());
        tokio::spawn(remove_at_expiry(Arc::downgrade(self), lock.clone()));
        Ok(lock)
    }

    /// Removes `lock`, and releases its lease unless another lock shares it.
    pub(crate) async fn remove_lock(&self, lock: &Lock) {
        let unused_lease = {
            let mut locks = self.locks.lock();
            let Some(index) = locks.iter().position(|other| other.token == lock.token) else { return };
            locks.remove(index);
            lock.lease.as_ref().filter(|lease| {
                !locks.iter().flat_map(|other| &other.lease).any(|other_lease| Arc::ptr_eq(lease, other_lease))
            })
        };
        lock.set_timeout(Duration::ZERO);
        if let Some(lease) = unused_lease {
            lease.release(lock.get_path()).await;
        }
    }

    /// Removes the locks at and below `path`, which was deleted or moved.
    pub(crate) async fn remove_subtree(&self, path: &DrivePath) {
        for lock in self.list_subtree(path) {
            self.remove_lock(&lock).await;
        }
    }

    /// Updates the paths of the file locks that may have left `path` or arrived at it by the move of a directory.
    pub(crate) async fn follow_moves(&self, path: &DrivePath) {
        let get_name = |path: &DrivePath| path.iterate_names().next_back().map(fold_name);
        let name = get_name(path);
        for lock in self.filter_locks(path, |lock, key| lock.is_in_subtree(key) || get_name(&lock.scope.path) == name) {
            if let Some(lease) = &lock.lease
                && let Some(new_path) = lease.find_moved_path(&lock.get_path()).await
            {
                let key = PathKey::new(&new_path);
                *lock.location.lock() = (new_path, key);
            }
        }
    }

    /// Returns a lock with an accepted token that covers `path`, or that was created at `path` and has moved since.
    pub(crate) fn find_lock(&self, path: &DrivePath, is_accepted_token: impl Fn(&str) -> bool) -> Option<Arc<Lock>> {
        let is_match = |lock: &Lock, key: &PathKey| {
            is_accepted_token(&lock.token) && (lock.covers_key(key) || PathKey::new(&lock.scope.path) == *key)
        };
        self.filter_locks(path, is_match).pop()
    }

    /// Returns the locks that cover `path`.
    pub(crate) fn list_locks(&self, path: &DrivePath) -> Vec<Arc<Lock>> {
        self.filter_locks(path, |lock, key| lock.covers_key(key))
    }

    /// Returns a lock that holds the lease of `path`.
    pub(crate) fn find_file_lock(&self, path: &DrivePath) -> Option<Arc<Lock>> {
        self.filter_locks(path, |lock, key| lock.has_key(key) && lock.lease.is_some()).pop()
    }

    pub(crate) fn list_subtree(&self, path: &DrivePath) -> Vec<Arc<Lock>> {
        self.filter_locks(path, |lock, key| lock.is_in_subtree(key))
    }

    fn filter_locks(&self, path: &DrivePath, predicate: impl Fn(&Lock, &PathKey) -> bool) -> Vec<Arc<Lock>> {
        let key = PathKey::new(path);
        self.locks.lock().iter().filter(|lock| predicate(lock, &key)).cloned().collect()
    }

    /// Checks that `path` is unlocked, or that `if_header` submits the token of one of its locks.
    pub(crate) fn check_update(&self, path: &DrivePath, if_header: &IfHeader) -> DavResult<()> {
        let locks = self.list_locks(path);
        match locks.first() {
            Some(lock) if !locks.iter().any(|lock| if_header.contains_token(&lock.token)) => Err(lock.build_refusal()),
            _ => Ok(()),
        }
    }

    /// Checks the locks for creating or removing `path`: those of its parent, its own, and those below it.
    pub(crate) fn check_membership_change(&self, path: &DrivePath, if_header: &IfHeader) -> DavResult<()> {
        let (parent, _) = path.split_last().unwrap_or_default();
        self.check_update(&parent, if_header)?;
        self.list_subtree(path).iter().try_for_each(|lock| self.check_update(&lock.get_path(), if_header))
    }
}

fn check_compatibility(locks: &[Arc<Lock>], scope: &LockScope, key: &PathKey) -> DavResult<()> {
    if locks.len() >= MAX_LOCK_COUNT {
        return Err(
            DriveError::Overloaded(format!("this peer is at its limit of {MAX_LOCK_COUNT} WebDAV locks")).into()
        );
    }
    let overlaps_scope = |lock: &Lock| lock.covers_key(key) || scope.is_recursive && lock.is_in_subtree(key);
    let conflict = locks.iter().find(|lock| overlaps_scope(lock) && !(scope.is_shared && lock.scope.is_shared));
    conflict.map_or(Ok(()), |lock| Err(lock.build_refusal()))
}

async fn remove_at_expiry(table: Weak<LockTable>, lock: Arc<Lock>) {
    while timeout_at(lock.get_expiry_time(), lock.expiry_changed.notified()).await.is_ok() {}
    if let Some(table) = table.upgrade() {
        table.remove_lock(&lock).await;
    }
}
