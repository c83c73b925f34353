//! A SQLite database and its `-journal`, `-wal` and `-shm` files as one unit.
//!
//! The drive holds only the main file, and each of its versions is a committed state. The sidecars exist on this mount
//! alone, and belong to one inode of the main file. `commits` saves a version in the call that completes a commit,
//! `locking` takes the lease for write transactions only, and `refreshing` moves connections to a colleague's version.

mod commits;
mod locking;
mod refreshing;
mod sidecars;

use std::sync::Arc;

use fuser::{Errno, LockOwner};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::{OpenFile, Volume};
use crate::error::MountResult;
use crate::inodes::database::{Database, DatabaseRole, DatabaseState};
use crate::inodes::{Inode, Writer};
use crate::processes::Caller;
use crate::sqlite::{DATABASE_MAGIC, MIN_PAGE_BYTES, Sidecar, read_stated_size};

impl Database {
    fn get_main(&self) -> Result<Arc<Inode>, Errno> {
        self.main.upgrade().ok_or(Errno::ESTALE)
    }

    fn get_sidecar(&self, sidecar: Sidecar) -> Option<Arc<Inode>> {
        self.state.lock().sidecars.get(&sidecar).cloned()
    }

    fn is_connection(&self, file: &OpenFile) -> bool {
        self.state.lock().connected_processes.contains(&file.opener.process)
    }

    /// Returns after any refresh that did not see a handle which was just added.
    pub(super) async fn wait_for_refresh(&self) {
        drop(self.refresh_lock.lock().await);
    }
}

impl Inode {
    /// Returns the database whose main file this is.
    pub fn get_database(&self) -> Option<Arc<Database>> {
        match &self.state.lock().database_role {
            Some(DatabaseRole::Main(database)) => Some(Arc::clone(database)),
            _ => None,
        }
    }

    /// Returns whether this is the main file or a sidecar of a database.
    pub fn is_database_file(&self) -> bool {
        self.state.lock().database_role.is_some()
    }

    pub fn is_sidecar(&self) -> bool {
        matches!(self.state.lock().database_role, Some(DatabaseRole::Sidecar(..)))
    }

    /// Returns the database that this inode belongs to, and the kind of sidecar unless it is the main file.
    fn get_database_part(&self) -> Option<(Arc<Database>, Option<Sidecar>)> {
        match self.state.lock().database_role.clone()? {
            DatabaseRole::Main(database) => Some((database, None)),
            DatabaseRole::Sidecar(database, sidecar) => Some((database.upgrade()?, Some(sidecar))),
        }
    }
}

impl Volume {
    /// Returns whether `file` opens a database as SQLite does, which asks for write access even if it will only read.
    pub(super) async fn is_database_opening(&self, file: &OpenFile) -> bool {
        if !file.flags.contains(OFlags::RDWR) || file.flags.intersects(OFlags::TRUNC | OFlags::APPEND) {
            return false;
        }
        let size = file.inode.state.lock().metadata.size;
        file.inode.get_database().is_some()
            || size > 0
                && size.is_multiple_of(MIN_PAGE_BYTES)
                && self
                    .read_content(&file.inode, 0..DATABASE_MAGIC.len() as u64)
                    .await
                    .is_ok_and(|bytes| bytes == DATABASE_MAGIC)
    }

    /// Returns whether another process than that of `caller` is writing `inode` as an ordinary file, and has not completed
    /// it. The calls of a connection would save that content.
    pub(super) async fn is_being_copied(&self, inode: &Inode, caller: Caller) -> bool {
        let is_copier = |file: &&Arc<OpenFile>| {
            file.inode.number == inode.number && file.opener.process != caller.process && file.may_have_overwritten()
        };
        let copier_flags = Vec::from_iter(self.open_files.lock().values().filter(is_copier).map(|file| file.flags));
        if copier_flags.is_empty() || inode.get_database().is_some() {
            return false;
        }
        let writer_slot = inode.writer.read().await;
        let Some(writer) = writer_slot.as_ref().filter(|writer| writer.has_changes()) else { return false };
        let size = writer.draft.get_size();
        // Only the size of a file that is written from its start shows when it is complete.
        let is_in_place = copier_flags.iter().any(|flags| *flags & (OFlags::WRONLY | OFlags::TRUNC) == OFlags::WRONLY);
        writer.draft.get_unchanged_origin().is_some_and(|origin| size < origin.size)
            || read_stated_size(&writer.draft).is_ok_and(|stated_size| size < stated_size)
            || (size < MIN_PAGE_BYTES || is_in_place)
                && inode.get_saved_version().is_some_and(|saved| writer.draft.is_overwriting(saved.size))
    }

    /// Returns the database of `inode`, which is created if needed. The inode must have a registered handle.
    pub(super) async fn attach_database(&self, inode: &Arc<Inode>, caller: Caller) -> MountResult<Arc<Database>> {
        // The release of the last earlier handle either has ended the database, or sees the caller's handle.
        if let Some(database) = inode.get_database() {
            return Ok(database);
        }
        let mut writer_slot = inode.writer.write().await;
        if let Some(database) = inode.get_database() {
            return Ok(database);
        }
        let draft = self.create_draft(inode.state.lock().metadata.size)?;
        let writer = writer_slot.get_or_insert_with(|| Box::new(Writer::new(draft)));
        self.fetch_origin(inode, &mut writer.draft).await?;
        writer.handle_count += 1;
        let state = Mutex::new(DatabaseState { caller, ..DatabaseState::default() });
        let database = Arc::new(Database { main: Arc::downgrade(inode), refresh_lock: Default::default(), state });
        inode.state.lock().database_role = Some(DatabaseRole::Main(Arc::clone(&database)));
        self.kernel_entries.expire_entry(inode.number);
        Ok(database)
    }

    /// Handles the `close` of a descriptor of a database or a sidecar by `owner`, before its locks are removed.
    pub async fn flush_database_file(&self, thread_id: u32, file: &OpenFile, owner: LockOwner) -> MountResult<()> {
        let Some((database, sidecar)) = file.inode.get_database_part() else { return Ok(()) };
        self.record_database_thread(thread_id, &database);
        let (main, is_writable) = (database.get_main()?, file.is_writable());
        let is_still_open = sidecar.is_some() || is_writable && self.is_still_open(file).await;
        let write_lock = self.find_write_lock(&database);
        if is_still_open && write_lock.is_none() || !is_writable && write_lock.is_none() {
            return Ok(());
        }
        let mut writer_slot = main.writer.write().await;
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        match write_lock {
            // The process ends in a transaction. If it has a journal, the next connection rolls it back.
            Some(lock) if lock.owner == owner && lock.inode.number == file.inode.number => {
                let is_torn = {
                    let state = database.state.lock();
                    state.has_unindexed_commit || writer.has_changes() && !state.has_active_journal
                };
                if is_torn {
                    self.mark_diverged(&database, &main, writer).await;
                }
                Ok(())
            }
            Some(_) => Ok(()),
            None => {
                let result = self.sync_database(&database, file, writer).await;
                self.release_lease(writer).await;
                result
            }
        }
    }

    /// Handles the release of a handle of the main file, which is no longer registered.
    pub(super) async fn release_database_file(
        &self,
        database: &Database,
        file: &OpenFile,
        writer_slot: &mut Option<Box<Writer>>,
    ) -> MountResult<()> {
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        writer.handle_count -= usize::from(file.is_writer);
        let is_in_use =
            |open_files: &super::OpenFiles| open_files.values().any(|other| other.inode.number == file.inode.number);
        if writer.handle_count > 1 || is_in_use(&self.open_files.lock()) {
            return Ok(());
        }
        let result = self.commit_database(database, &file.inode, writer).await;
        self.release_lease(writer).await;
        let is_clean = {
            let state = database.state.lock();
            !state.has_active_journal
                && !state.is_diverged
                && state.change_counter_offset == 0
                && !writer.has_changes()
                && writer.checkpointed_file.is_none()
        };
        if !is_clean {
            // The kernel has cached other pages than those of the saved version.
            self.inodes.lock().unlink_path(&file.inode);
            return result;
        }
        let open_files = self.open_files.lock();
        if !is_in_use(&open_files) {
            file.inode.state.lock().database_role = None;
            *writer_slot = None;
        }
        result
    }
}
