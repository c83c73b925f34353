//! The `flock` and `fcntl` locks of one mount.
//!
//! The kernel would keep them by inode. A file has an inode for each version and each spelling of its path, and a lock
//! must exclude all of them.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use fuser::{Errno, FileHandle, LockOwner, LockType};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::inodes::Inode;
use crate::sqlite::DATABASE_LOCK_RANGE;

/// Each request scans all locks.
const MAX_LOCK_COUNT: usize = 16_384;

/// Locks of different kinds never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockKind {
    Flock,
    Fcntl,
}

/// A lock, or a request to set or remove one.
#[derive(Clone)]
pub struct FileLock {
    pub inode: Arc<Inode>,
    pub handle: FileHandle,
    pub kind: LockKind,
    pub owner: LockOwner,
    pub process_id: u32,
    pub range: Range<u64>,
    pub lock_type: LockType,
}

impl FileLock {
    /// SQLite's locks guard one version of a database. Between versions, the lease and the base etag decide.
    pub fn is_database_lock(&self) -> bool {
        let Range { start, end } = DATABASE_LOCK_RANGE;
        self.kind == LockKind::Fcntl && start <= self.range.start && self.range.end <= end
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.kind == other.kind
            && self.range.start < other.range.end
            && other.range.start < self.range.end
            && (self.inode.number == other.inode.number
                || !self.is_database_lock() && !other.is_database_lock() && self.inode.is_same_file(&other.inode))
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        let lock_types = [self.lock_type, other.lock_type];
        self.owner != other.owner
            && lock_types.contains(&LockType::Write)
            && !lock_types.contains(&LockType::Unlock)
            && self.overlaps(other)
    }
}

#[derive(Default)]
pub struct LockTable {
    locks: Mutex<Vec<FileLock>>,
    changes: Notify,
}

impl LockTable {
    pub fn find_lock(&self, is_selected: impl Fn(&FileLock) -> bool) -> Option<FileLock> {
        self.locks.lock().iter().find(|lock| is_selected(lock)).cloned()
    }

    pub fn find_conflict(&self, request: &FileLock) -> Option<FileLock> {
        self.find_lock(|lock| lock.conflicts_with(request))
    }

    /// Replaces what the owner of `request` holds in its range. Fails with `EAGAIN` if another owner's lock conflicts.
    pub fn try_set_lock(&self, request: &FileLock) -> Result<(), Errno> {
        let mut locks = self.locks.lock();
        if locks.iter().any(|lock| lock.conflicts_with(request)) {
            return Err(Errno::EAGAIN);
        }
        let is_unlock = request.lock_type == LockType::Unlock;
        if locks.len() >= MAX_LOCK_COUNT && !is_unlock {
            return Err(Errno::ENOLCK);
        }
        let replaced: Vec<_> =
            locks.extract_if(.., |lock| lock.owner == request.owner && lock.overlaps(request)).collect();
        for lock in replaced {
            let remainders = [lock.range.start..request.range.start, request.range.end..lock.range.end];
            let remainders = remainders.into_iter().filter(|range| !range.is_empty());
            locks.extend(remainders.map(|range| FileLock { range, ..lock.clone() }));
        }
        locks.extend((!is_unlock).then(|| request.clone()));
        self.changes.notify_waiters();
        Ok(())
    }

    /// Waits until no lock conflicts with `request`, and sets it.
    pub async fn wait_for_lock(&self, request: &FileLock) -> Result<(), Errno> {
        loop {
            let mut change = pin!(self.changes.notified());
            change.as_mut().enable();
            match self.try_set_lock(request) {
                Err(Errno::EAGAIN) => {}
                result => return result,
            }
            // As on a local disk, two owners that both convert a shared `flock` do not wait for each other.
            if request.kind == LockKind::Flock {
                self.remove_locks(|lock| lock.kind == LockKind::Flock && lock.handle == request.handle);
            }
            change.await;
        }
    }

    pub fn remove_locks(&self, is_selected: impl Fn(&FileLock) -> bool) {
        if self.locks.lock().extract_if(.., |lock| is_selected(lock)).count() > 0 {
            self.changes.notify_waiters();
        }
    }
}
