//! The lease that makes a byte-range lock hold against other users.
//!
//! Samba sets an exclusive lock of a read-only handle as a shared one, so every lock counts as exclusive. The lease belongs
//! to a second, writable handle, which stays open while the first has a lock.

use std::collections::HashMap;
use std::ops::Range;

use fuser::{Errno, FileHandle, LockType};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use crate::locks::FileLock;
use crate::volume::Volume;

/// The bytes with whose locks every reader of a compound file, such as `.xls`, announces itself.
const COMPOUND_FILE_LOCK_RANGE: Range<u64> = 0x7fff_ff00..0x8000_0000;

/// The writable handle for each handle that has a lock.
pub type LockLeases = Mutex<HashMap<FileHandle, FileHandle>>;

/// The writers of SQLite databases and compound files take the lease otherwise, and their readers must not.
fn needs_lease(lock: &FileLock) -> bool {
    let Range { start, end } = COMPOUND_FILE_LOCK_RANGE;
    let is_compound_file_lock = start <= lock.range.start && lock.range.end <= end;
    lock.lock_type != LockType::Unlock && !lock.is_database_lock() && !lock.inode.is_sidecar() && !is_compound_file_lock
}

impl Volume {
    /// Makes sure that the handle of `request` has the lease. Fails with `EAGAIN` if a colleague holds it, or has saved since
    /// the `open`.
    pub async fn acquire_lock_lease(&self, thread_id: u32, request: &FileLock) -> Result<(), Errno> {
        let Some(gateway) = self.gateway.get().filter(|_| needs_lease(request)) else { return Ok(()) };
        let handle = match self.open_file(thread_id, request.inode.clone(), OFlags::WRONLY).await.map_err(Errno::from) {
            Ok(handle) => handle,
            // A user who can save nothing only reads, and an open file stays on its version.
            Err(Errno::EACCES | Errno::EROFS) if !self.get_open_file(request.handle)?.is_writable() => return Ok(()),
            Err(errno) => {
                self.cancel_reopening(thread_id).await;
                return Err(if [Errno::EBUSY, Errno::ESTALE].contains(&errno) { Errno::EAGAIN } else { errno });
            }
        };
        let earlier_handle = gateway.lock_leases.lock().insert(request.handle, handle);
        match earlier_handle {
            Some(earlier_handle) => Ok(self.release_file(earlier_handle).await?),
            None => Ok(()),
        }
    }

    /// Ends the lease of the locks of `handle`, unless one of them remains.
    pub async fn release_lock_lease(&self, handle: FileHandle) -> Result<(), Errno> {
        let has_lock = || self.locks.find_lock(|lock| lock.handle == handle && needs_lease(lock)).is_some();
        let gateway = self.gateway.get().filter(|_| !has_lock());
        match gateway.and_then(|gateway| gateway.lock_leases.lock().remove(&handle)) {
            Some(lease_handle) => Ok(self.release_file(lease_handle).await?),
            None => Ok(()),
        }
    }
}
