//! SQLite's locks, which show where its transactions begin and end.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, LockOwner, LockType};
use meshdrive_core::interface::DriveError;
use tokio::time::Instant;

use crate::error::{MountError, MountResult};
use crate::inodes::database::Database;
use crate::locks::FileLock;
use crate::sqlite::{LOG_READ_LOCK_RANGE, LOG_WRITE_LOCK_RANGE, RESERVED_LOCK_RANGE, Sidecar};
use crate::volume::{OpenFile, Volume};

/// A transaction is refused for this long after its first refusal. GDAL ignores the errors of its first statements, and
/// would otherwise commit the later ones if the colleague's lease ends in between.
const REFUSAL_DURATION: Duration = Duration::from_secs(1);

pub(super) fn is_overlapping(lock: &FileLock, range: Range<u64>) -> bool {
    lock.range.start < range.end && range.start < lock.range.end
}

impl Volume {
    /// Returns a lock of a write transaction, a recovery or a checkpoint of `database`.
    pub(super) fn find_write_lock(&self, database: &Database) -> Option<FileLock> {
        let (main, log_index) = (database.get_main().ok()?, database.get_sidecar(Sidecar::LogIndex));
        let log_index_number = log_index.map(|inode| inode.number);
        self.locks.find_lock(|lock| {
            let is_on_main = lock.inode.number == main.number && lock.is_database_lock();
            let is_on_log = Some(lock.inode.number) == log_index_number && is_overlapping(lock, LOG_WRITE_LOCK_RANGE);
            lock.lock_type == LockType::Write && (is_on_main || is_on_log)
        })
    }

    /// Sets or removes a lock without waiting, and takes the step of a transaction that it stands for.
    pub async fn try_set_lock(&self, thread_id: u32, request: &FileLock) -> MountResult<()> {
        let opener = self.get_open_file(request.handle)?.opener;
        if request.is_database_lock() && !request.inode.is_sidecar() {
            if self.is_being_copied(&request.inode, opener).await {
                return match request.lock_type {
                    LockType::Unlock => Ok(self.locks.try_set_lock(request)?),
                    _ => Err(Errno::EAGAIN.into()),
                };
            }
            let database = self.attach_database(&request.inode, opener).await?;
            let mut state = database.state.lock();
            state.connected_processes.insert(opener.process);
            state.caller = opener;
        }
        let Some((database, sidecar)) = request.inode.get_database_part() else {
            return Ok(self.locks.try_set_lock(request)?);
        };
        self.record_database_thread(thread_id, &database);
        let is_on_log = sidecar == Some(Sidecar::LogIndex);
        let commit_result = self.end_transaction(&database, request).await;
        let is_on_read_lock = request.is_database_lock() || is_on_log && is_overlapping(request, LOG_READ_LOCK_RANGE);
        if request.lock_type == LockType::Unlock {
            // SQLite ends a transaction with a request for the whole file, or for its read lock of the log.
            if is_on_log && is_on_read_lock || sidecar.is_none() && request.range.start == 0 {
                database.state.lock().last_refusal.take_if(|(owner, ..)| *owner == request.owner);
            }
            self.locks.try_set_lock(request)?;
            return commit_result;
        }
        let refresh_guard = database.refresh_lock.lock().await;
        if request.lock_type == LockType::Read && is_on_read_lock {
            self.poll_newest_version(&database).await;
        }
        self.locks.try_set_lock(request)?;
        drop(refresh_guard);
        // A recovery and a checkpoint take the log's write lock too, but hold no read lock.
        let is_reading_log = |lock: &FileLock| {
            (lock.inode.number, lock.owner, lock.lock_type) == (request.inode.number, request.owner, LockType::Read)
                && is_overlapping(lock, LOG_READ_LOCK_RANGE)
        };
        let is_transaction_start = request.lock_type == LockType::Write
            && (sidecar.is_none() && request.range == RESERVED_LOCK_RANGE
                || is_on_log
                    && request.range == LOG_WRITE_LOCK_RANGE
                    && self.locks.find_lock(is_reading_log).is_some());
        if is_transaction_start && let Err(error) = self.begin_transaction(&database, request.owner).await {
            self.locks.try_set_lock(&FileLock { lock_type: LockType::Unlock, ..request.clone() })?;
            return Err(error);
        }
        // The transaction reads the leased version, but perhaps only from pages that the kernel has cached for another.
        if is_transaction_start {
            let main = database.get_main()?;
            let is_own_handle =
                |file: &&Arc<OpenFile>| (file.inode.number, file.opener.process) == (main.number, opener.process);
            let files = Vec::from_iter(self.open_files.lock().values().filter(is_own_handle).cloned());
            for file in files {
                self.record_read(&file).await;
            }
        }
        commit_result
    }

    /// Takes the lease for a write transaction, or fails with the error of its lock.
    ///
    /// After a failed write, SQLite would roll the transaction back, and a program that ignores the error would commit
    /// its next statements one by one. A refused lock leaves the transaction open. SQLite reports `EAGAIN` as "database
    /// is locked", and retries on the newest version unless the transaction has read the old one.
    async fn begin_transaction(&self, database: &Arc<Database>, owner: LockOwner) -> MountResult<()> {
        if let Some((refused_owner, errno, time)) = database.state.lock().last_refusal
            && refused_owner == owner
            && time.elapsed() < REFUSAL_DURATION
        {
            return Err(errno.into());
        }
        let main = database.get_main()?;
        let mut writer_slot = main.writer.write().await;
        let result = self.begin_change(database, &main, writer_slot.as_mut().ok_or(Errno::EBADF)?).await;
        let Err(error) = result else { return Ok(()) };
        if let MountError::Drive(DriveError::StaleVersion(Some(newest))) = &error {
            self.peer_view.record_version(newest);
        }
        let is_conflict = [Errno::EBUSY, Errno::ESTALE].contains(&Errno::from(error));
        let errno = if is_conflict { Errno::EAGAIN } else { Errno::EPERM };
        let mut state = database.state.lock();
        (state.last_refresh_time, state.last_refusal) = (None, Some((owner, errno, Instant::now())));
        Err(errno.into())
    }

    /// Completes a commit without a journal, if `request` ends a write lock.
    async fn end_transaction(&self, database: &Database, request: &FileLock) -> MountResult<()> {
        let is_ended = |lock: &FileLock| {
            (lock.inode.number, lock.owner, lock.lock_type) == (request.inode.number, request.owner, LockType::Write)
                && (lock.is_database_lock() || lock.range == LOG_WRITE_LOCK_RANGE)
                && is_overlapping(lock, request.range.clone())
        };
        if request.lock_type == LockType::Write || self.locks.find_lock(is_ended).is_none() {
            return Ok(());
        }
        let main = database.get_main()?;
        let mut writer_slot = main.writer.write().await;
        database.state.lock().has_unindexed_commit = false;
        self.commit_database(database, &main, writer_slot.as_mut().ok_or(Errno::EBADF)?).await
    }
}
