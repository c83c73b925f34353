//! Moves the connections of a database to a colleague's version, between their transactions.
//!
//! To SQLite this looks like a commit by another process on the same machine. Whenever it is not possible, the
//! connections stay on their version and their changes are refused.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, LockType};
use meshdrive_core::interface::{DriveResult, VersionInfo};
use meshdrive_core::path::DrivePath;
use tokio::time::Instant;

use super::locking::is_overlapping;
use crate::block_cache::BlockCache;
use crate::blocking::run_blocking;
use crate::draft::Draft;
use crate::error::MountResult;
use crate::inodes::database::{CheckpointedFile, Database};
use crate::inodes::{Inode, Writer};
use crate::sqlite::{
    CHANGE_COUNTER_RANGES, LOG_INDEX_HEADER_BYTES, LOG_LOCK_RANGE, ReadDatabase, Sidecar, check_succession,
    create_empty_log, read_change_counters, read_page_size,
};
use crate::volume::Volume;

/// A connection that runs many short transactions asks the peer this often.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A transaction that waits longer for the peer starts on the version that it has.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// Reads a version. The draft, if any, has parts of it that the drive may have lost.
struct VersionReader<'a>(&'a BlockCache, &'a VersionInfo, Option<Draft>);

impl ReadDatabase for VersionReader<'_> {
    async fn read_range(&self, range: Range<u64>) -> DriveResult<Bytes> {
        match self.2.as_ref().map(|draft| draft.read_range(range.clone())) {
            Some(Ok((bytes, missing_ranges))) if missing_ranges.is_empty() => Ok(bytes.into()),
            _ => self.0.read_range(self.1, range).await,
        }
    }
}

impl Volume {
    /// Refreshes `database` before a transaction. The caller holds the refresh lock.
    pub(super) async fn poll_newest_version(&self, database: &Database) {
        let is_due = {
            let state = database.state.lock();
            state.is_diverged || state.last_refresh_time.is_none_or(|time| time.elapsed() > MIN_POLL_INTERVAL)
        };
        let Ok(main) = database.get_main() else { return };
        if !is_due
            || main.is_being_changed() && !database.state.lock().is_diverged
            || !self.is_refreshable(database, &main)
        {
            return;
        }
        if let Ok(Ok(newest)) =
            tokio::time::timeout(POLL_TIMEOUT, self.peer_view.get_info(&main.get_path(), true)).await
        {
            self.refresh_database(database, newest).await;
        }
        database.state.lock().last_refresh_time = Some(Instant::now());
    }

    /// Refreshes the database at `path`, if there is one, so that a new connection joins the existing ones.
    pub(in crate::volume) async fn refresh_linked_database(&self, path: &DrivePath, newest: &VersionInfo) {
        let Some(main) = self.inodes.lock().find_inode(path) else { return };
        let Some(database) = main.get_database() else { return };
        let _refresh_guard = database.refresh_lock.lock().await;
        if self.is_refreshable(&database, &main) {
            self.refresh_database(&database, newest.clone()).await;
        }
    }

    /// Returns whether only SQLite has the database open, and no transaction is in progress.
    fn is_refreshable(&self, database: &Database, main: &Inode) -> bool {
        let open_files =
            Vec::from_iter(self.open_files.lock().values().filter(|file| file.inode.number == main.number).cloned());
        let log_index_number = database.get_sidecar(Sidecar::LogIndex).map(|inode| inode.number);
        // With a shared log, each connection holds a read lock on the main file for its whole life.
        let transaction_lock = self.locks.find_lock(|lock| {
            let is_idle_connection = log_index_number.is_some() && lock.lock_type == LockType::Read;
            lock.inode.number == main.number && lock.is_database_lock() && !is_idle_connection
                || Some(lock.inode.number) == log_index_number && is_overlapping(lock, LOG_LOCK_RANGE)
        });
        let is_blocked = {
            let state = database.state.lock();
            !state.stored_sidecars.is_empty() || state.connected_processes.is_empty()
        };
        !is_blocked
            && transaction_lock.is_none()
            && !main.state.lock().is_detached
            && open_files.iter().all(|file| database.is_connection(file))
    }

    async fn refresh_database(&self, database: &Database, newest: VersionInfo) {
        if let Err(error) = self.replace_version(database, newest).await {
            tracing::warn!("an open database stays on its version: {error}");
        }
    }

    async fn replace_version(&self, database: &Database, newest: VersionInfo) -> MountResult<()> {
        let main = database.get_main()?;
        let mut writer_slot = main.writer.write().await;
        let (Some(writer), Some(saved)) = (writer_slot.as_mut(), main.get_saved_version()) else { return Ok(()) };
        let is_diverged = database.state.lock().is_diverged;
        let is_undone = !writer.is_active() && self.peer_view.is_undone(&saved, &newest).await;
        let is_needed = is_undone
            || is_diverged && newest.version >= saved.version
            || newest.version > saved.version && !writer.is_active();
        let (log, log_index) = (database.get_sidecar(Sidecar::Log), database.get_sidecar(Sidecar::LogIndex));
        let old_reader = VersionReader(&self.blocks, &saved, (is_undone && !is_diverged).then(|| writer.draft.clone()));
        let new_reader = VersionReader(&self.blocks, &newest, None);
        let is_same_content =
            saved.etag == newest.etag || saved.content_id.is_some() && saved.content_id == newest.content_id;
        if !is_needed
            || newest.file_id != saved.file_id
            || !is_same_content && !check_succession(&old_reader, &new_reader, log.is_some() || is_undone).await?
        {
            return Ok(());
        }
        let empty_log = create_empty_log(read_page_size(&new_reader).await?);
        let counters = read_change_counters(&new_reader).await?;
        let [old_counter, _] = read_change_counters(&old_reader).await?;
        let is_raised = counters[0] > old_counter || is_same_content || log.is_some();
        let added_offset = if is_raised { 0 } else { (old_counter - counters[0]).wrapping_add(1) };
        let counter_offset = {
            let mut state = database.state.lock();
            // A failure from here on leaves the files in no common state.
            state.is_diverged = true;
            state.change_counter_offset = state.change_counter_offset.wrapping_add(added_offset);
            state.change_counter_offset
        };
        let create_draft = || {
            let mut draft = self.create_draft(newest.size)?;
            for (range, counter) in CHANGE_COUNTER_RANGES.into_iter().zip(counters).filter(|_| counter_offset > 0) {
                draft.write_at(&counter.wrapping_add(counter_offset).to_be_bytes(), range.start)?;
            }
            // Only a commit that writes the header saves the raised counter.
            draft.mark_saved();
            io::Result::Ok(draft)
        };
        **writer = Writer { handle_count: writer.handle_count, ..Writer::new(create_draft()?) };
        self.recent_drafts.remove_draft(main.number);
        main.set_saved_version(newest.clone());
        // The next read of each connection counts as one of the new version.
        for file in self.open_files.lock().values().filter(|file| file.inode.number == main.number) {
            file.has_been_read.store(false, Ordering::Relaxed);
        }
        main.state.lock().checkpointed_size = log.is_some().then_some(newest.size);
        if let Some(log) = &log {
            writer.checkpointed_file = Some(CheckpointedFile { draft: create_draft()?, base: newest.into() });
            self.replace_sidecar_content(log, &empty_log).await?;
        }
        let journal = database.get_sidecar(Sidecar::Journal);
        if let Some(journal) = &journal {
            self.replace_sidecar_content(journal, &[]).await?;
        }
        let log_index = log_index.filter(|inode| inode.state.lock().metadata.size > LOG_INDEX_HEADER_BYTES as u64);
        if let Some(log_index) = &log_index {
            let mut index_slot = log_index.writer.write().await;
            index_slot.as_mut().ok_or(Errno::EBADF)?.draft.write_at(&[0; LOG_INDEX_HEADER_BYTES], 0)?;
        }
        // The kernel waits for reads of the pages that it drops, and those need the lock.
        drop(writer_slot);
        let notifier = self.notifier.get().ok_or(Errno::EIO)?;
        run_blocking(|| {
            [Some(&main), log.as_ref(), journal.as_ref()]
                .into_iter()
                .flatten()
                .try_for_each(|inode| notifier.inval_inode(inode.number, 0, 0))?;
            log_index.map_or(io::Result::Ok(()), |inode| notifier.store(inode.number, 0, &[0; LOG_INDEX_HEADER_BYTES]))
        })?;
        let mut state = database.state.lock();
        (state.is_diverged, state.has_active_journal, state.has_unindexed_commit) = Default::default();
        drop(state);
        // Without a log, SQLite refuses to write a database whose path leads to another inode.
        let (mut inodes, path) = (self.inodes.lock(), main.get_path());
        if inodes.find_inode(&path).is_none_or(|inode| inode.get_database().is_none() && !inode.is_being_changed()) {
            inodes.move_inode(&main, path);
        }
        Ok(())
    }

    async fn replace_sidecar_content(&self, inode: &Inode, bytes: &[u8]) -> MountResult<()> {
        let mut writer_slot = inode.writer.write().await;
        self.edit_content(inode, writer_slot.as_mut().ok_or(Errno::EBADF)?, 0, |draft| {
            draft.set_size(0)?;
            draft.write_at(bytes, 0)
        })
    }
}
