//! Changes to a database and its sidecars, and the calls that complete a commit.
//!
//! | Journal mode | The commit is saved in |
//! | --- | --- |
//! | `DELETE`, `TRUNCATE`, `PERSIST` | The removal of the journal, its truncation, or the zeroing of its header |
//! | `WAL` | The write that completes the commit frame |
//! | `MEMORY`, `OFF` | The `fsync` of the main file, or else the end of the exclusive lock |
//!
//! SQLite reports a failure of each of these calls as a failed commit, whatever `synchronous` is.

use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use tokio::time::Instant;

use crate::draft::Draft;
use crate::error::MountResult;
use crate::inodes::database::Database;
use crate::inodes::{Inode, InodeState, Writer};
use crate::sqlite::{DATABASE_LOCK_RANGE, SCHEMA_COOKIE_RANGE, Sidecar, names_super_journal, read_stated_size};
use crate::volume::{ContentChange, OpenFile, Volume};

/// The lease outlasts a transaction by this much, so that a program's consecutive transactions share it.
const LEASE_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Volume {
    /// Applies `change` to a database or a sidecar. `file` is the handle that it came through, if any.
    pub async fn change_database_file(
        &self,
        inode: &Arc<Inode>,
        file: Option<&OpenFile>,
        change: ContentChange<'_>,
    ) -> MountResult<()> {
        let (database, sidecar) = match inode.get_database_part() {
            // The kernel writes back the mapped pages of the index at any time, also after the last `close`.
            None | Some((_, Some(Sidecar::LogIndex))) => return self.edit_sidecar(inode, change).await,
            Some(part) => part,
        };
        let main = database.get_main()?;
        let mut writer_slot = main.writer.write().await;
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        let is_connection = file.is_some_and(|file| database.is_connection(file));
        let has_active_journal = database.state.lock().has_active_journal;
        if !is_connection && (sidecar.is_some() || has_active_journal || writer.checkpointed_file.is_some()) {
            return Err(Errno::EBUSY.into());
        }
        match (sidecar, &mut writer.checkpointed_file) {
            (Some(Sidecar::Journal), _) => self.change_journal(&database, inode, writer, change).await,
            (Some(_), _) => self.change_log(&database, inode, writer, change).await,
            // A checkpoint copies pages that are saved already.
            (None, Some(checkpointed_file)) => {
                change.apply_to(&mut checkpointed_file.draft)?;
                main.state.lock().checkpointed_size = Some(checkpointed_file.draft.get_size());
                Ok(())
            }
            (None, None) => {
                let result = self.change_main_file(&database, file, writer, change).await;
                if result.is_err() {
                    self.abandon_transaction(&database, &main, writer).await;
                }
                result
            }
        }
    }

    async fn change_main_file(
        &self,
        database: &Arc<Database>,
        file: Option<&OpenFile>,
        writer: &mut Writer,
        change: ContentChange<'_>,
    ) -> MountResult<()> {
        let main = database.get_main()?;
        if !database.state.lock().has_active_journal {
            self.begin_change(database, &main, writer).await?;
        }
        if let Some(file) =
            file.filter(|file| !database.is_connection(file) && file.is_blind_write(change, &writer.draft))
        {
            self.begin_replacement(file.opener, &main, writer).await?;
        }
        self.edit_content(&main, writer, change.get_end_offset(), |draft| change.apply_to(draft))?;
        // This is the rollback of a refused commit.
        if database.state.lock().is_diverged {
            writer.discard_changes();
        }
        // No `close` follows a `truncate` by path.
        if file.is_none() { self.commit_database(database, &main, writer).await } else { Ok(()) }
    }

    /// Handles a failed read or write. Without a journal SQLite may be unable to roll back, and its unlock must not
    /// pass for a commit.
    pub(in crate::volume) async fn abandon_transaction(&self, database: &Database, main: &Inode, writer: &mut Writer) {
        let is_unprotected = {
            let state = database.state.lock();
            !state.has_active_journal && !state.connected_processes.is_empty()
        };
        if is_unprotected && writer.has_changes() && writer.checkpointed_file.is_none() {
            writer.discard_changes();
            self.mark_diverged(database, main, writer).await;
        }
    }

    async fn edit_sidecar(&self, inode: &Inode, change: ContentChange<'_>) -> MountResult<()> {
        let mut writer_slot = inode.writer.write().await;
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        self.edit_content(inode, writer, change.get_end_offset(), |draft| change.apply_to(draft))
    }

    async fn change_journal(
        &self,
        database: &Arc<Database>,
        journal: &Inode,
        writer: &mut Writer,
        change: ContentChange<'_>,
    ) -> MountResult<()> {
        let main = database.get_main()?;
        let has_header = match change {
            ContentChange::Write { offset: 0, bytes } => Some(bytes.iter().any(|byte| *byte != 0)),
            ContentChange::Resize { size: 0 } => Some(false),
            _ => None,
        };
        if has_header == Some(false) {
            self.end_journal(database, &main, writer).await?;
        } else if has_header == Some(true) && !database.state.lock().has_active_journal {
            // The commit finds out if the lease of the transaction's lock has been lost since.
            if writer.lease.is_none() || self.find_write_lock(database).is_none() {
                self.begin_change(database, &main, writer).await?;
            }
            database.state.lock().has_active_journal = true;
        }
        self.edit_sidecar(journal, change).await
    }

    /// Completes a commit or a rollback. After a failure the journal stays active, and SQLite rolls the commit back.
    pub(super) async fn end_journal(
        &self,
        database: &Database,
        main: &Arc<Inode>,
        writer: &mut Writer,
    ) -> MountResult<()> {
        let was_active = std::mem::take(&mut database.state.lock().has_active_journal);
        if !database.state.lock().stored_sidecars.is_empty() {
            self.save_replay(database, main, writer).await;
            return Ok(());
        }
        let result = self.commit_database(database, main, writer).await;
        result.inspect_err(|_| database.state.lock().has_active_journal = was_active)
    }

    async fn change_log(
        &self,
        database: &Arc<Database>,
        log: &Inode,
        writer: &mut Writer,
        change: ContentChange<'_>,
    ) -> MountResult<()> {
        self.edit_sidecar(log, change).await?;
        let draft = log.writer.read().await.as_ref().ok_or(Errno::EBADF)?.draft.clone();
        let is_write = matches!(change, ContentChange::Write { .. });
        // The kernel splits a write, and reports the failure of its last part as a short write. SQLite repeats that part.
        if is_write && database.state.lock().is_diverged {
            return Err(Errno::ESTALE.into());
        }
        if !is_write || !database.state.lock().log_cursor.is_commit_end(&draft, change.get_end_offset())? {
            return Ok(());
        }
        let main = database.get_main()?;
        let commit = async {
            self.begin_change(database, &main, writer).await?;
            if self.apply_log(database, &draft, writer)? {
                self.commit_database(database, &main, writer).await?;
                database.state.lock().has_unindexed_commit = true;
            }
            Ok(())
        };
        let result = commit.await;
        if result.is_err() {
            // A recovery would find the commit frame.
            self.mark_diverged(database, &main, writer).await;
        }
        result
    }

    /// Copies the pages of the new commits in `log` to the draft of the main file, and returns whether there were any.
    pub(super) fn apply_log(&self, database: &Database, log: &Draft, writer: &mut Writer) -> MountResult<bool> {
        let Some(commit) = database.state.lock().log_cursor.read_commits(log)? else { return Ok(false) };
        self.edit_content(&*database.get_main()?, writer, commit.database_size, |draft| {
            draft.set_size(commit.database_size)?;
            commit.pages.into_iter().try_for_each(|(offset, range)| draft.write_at(&log.read_range(range)?.0, offset))
        })?;
        Ok(true)
    }

    /// Makes sure that `writer` holds the lease on the version that the connections see.
    pub(super) async fn begin_change(
        &self,
        database: &Arc<Database>,
        main: &Arc<Inode>,
        writer: &mut Writer,
    ) -> MountResult<()> {
        if database.state.lock().is_diverged {
            return Err(Errno::ESTALE.into());
        }
        if writer.get_lease_epoch().is_none() && !main.state.lock().is_detached {
            if !database.state.lock().connected_processes.is_empty() {
                self.check_stored_sidecars(main).await?;
            }
            self.require_lease(main, writer).await?;
        }
        if database.state.lock().last_change_time.replace(Instant::now()).is_none() {
            let (volume, database) = (self.get_shared(), Arc::clone(database));
            tokio::spawn(async move { volume.release_idle_lease(&database).await });
        }
        Ok(())
    }

    /// Runs while `last_change_time` is set. A program that keeps a database open thus blocks no colleague.
    async fn release_idle_lease(&self, database: &Database) {
        while let Ok(main) = database.get_main() {
            tokio::time::sleep(IDLE_POLL_INTERVAL).await;
            let mut writer_slot = main.writer.write().await;
            let Some(writer) =
                writer_slot.as_mut().filter(|_| main.get_database().is_some_and(|own| std::ptr::eq(&*own, database)))
            else {
                return;
            };
            let is_locked = self.find_write_lock(database).is_some();
            let is_idle = {
                let mut state = database.state.lock();
                let is_busy = is_locked || state.has_active_journal || writer.has_changes();
                writer.get_lease_epoch().is_none() && state.last_change_time.take().is_some()
                    || !is_busy && state.last_change_time.take_if(|time| time.elapsed() > LEASE_IDLE_TIMEOUT).is_some()
            };
            if is_idle {
                if writer.get_lease_epoch().is_some() {
                    self.release_lease(writer).await;
                }
                return;
            }
        }
    }

    /// Saves the changes of the main file, unless a journal shows that they belong to an unfinished transaction.
    pub(super) async fn commit_database(
        &self,
        database: &Database,
        main: &Arc<Inode>,
        writer: &mut Writer,
    ) -> MountResult<()> {
        let InodeState { is_detached, is_scratch_file, .. } = main.get_state();
        let (caller, has_active_journal, is_diverged) = {
            let state = database.state.lock();
            // A deleted or replaced file is not saved. SQLite itself refuses to write one only if it creates a journal.
            let is_lost_commit = is_detached && !is_scratch_file && !state.connected_processes.is_empty();
            (state.caller, state.has_active_journal, state.is_diverged || is_lost_commit)
        };
        if has_active_journal || !writer.has_changes() {
            return Ok(());
        }
        if !is_diverged && self.is_whole_rewrite(main, &writer.draft).await {
            writer.replacing_caller.get_or_insert(caller);
        }
        let is_logged_commit = writer.checkpointed_file.is_some() && writer.replacing_caller.is_none();
        let earlier_bases = main
            .get_saved_version()
            .filter(|_| is_logged_commit)
            .map(|saved| self.history.get_bases(caller, &saved).user);
        let result =
            if is_diverged { Err(Errno::ESTALE.into()) } else { self.save_or_keep(caller, main, writer).await };
        if result.is_err() {
            writer.discard_changes();
            self.mark_diverged(database, main, writer).await;
        } else if let Some((saved, earlier_bases)) = main.get_saved_version().zip(earlier_bases) {
            // With a log, commits leave the change counter as it is, so no comparison would recognize an older copy.
            self.history.update_bases(caller, &saved, |bases| bases.restore_superseded_read(&earlier_bases));
        }
        if let Some(time) = &mut database.state.lock().last_change_time {
            *time = Instant::now();
        }
        result
    }

    /// Returns whether a commit replaces every page and the schema, as the backup API does with a copy of any age.
    async fn is_whole_rewrite(&self, main: &Inode, draft: &Draft) -> bool {
        let size = read_stated_size(draft).ok().filter(|size| *size > 0).unwrap_or(draft.get_size());
        // SQLite never writes the page that has its locks.
        let is_whole = draft
            .list_clean_ranges()
            .iter()
            .all(|range| range.start >= size || range.start == DATABASE_LOCK_RANGE.start);
        let Some(saved) = main.get_saved_version().filter(|saved| is_whole && saved.size > 0) else { return false };
        let saved_cookie = self.blocks.read_range(&saved, SCHEMA_COOKIE_RANGE).await.ok();
        saved_cookie.as_deref() != draft.read_range(SCHEMA_COOKIE_RANGE).ok().as_ref().map(|(cookie, _)| &cookie[..])
    }

    /// Handles `fsync` and `close` of the main file.
    pub(in crate::volume) async fn sync_database(
        &self,
        database: &Database,
        file: &OpenFile,
        writer: &mut Writer,
    ) -> MountResult<()> {
        // SQLite has seen the failure. Another program may have written before it, and now expects success.
        if !database.is_connection(file) && database.state.lock().is_diverged {
            return Err(Errno::ESTALE.into());
        }
        let is_other_transaction = !database.is_connection(file) && self.find_write_lock(database).is_some();
        if is_other_transaction {
            return Ok(());
        }
        // In a commit of several databases, SQLite ignores a failure to remove the journal, so this call completes it.
        let is_final_call = match database.get_sidecar(Sidecar::Journal) {
            Some(journal) => names_super_journal(&journal.writer.read().await.as_ref().ok_or(Errno::EBADF)?.draft)?,
            None => false,
        };
        let was_active = is_final_call && std::mem::take(&mut database.state.lock().has_active_journal);
        let result = self.commit_database(database, &file.inode, writer).await;
        database.state.lock().has_active_journal |= was_active;
        result
    }

    /// Saves a change of the mode or the time, at once unless it can wait for a commit.
    pub(in crate::volume) async fn save_database_attributes(
        &self,
        database: &Database,
        writer: &mut Writer,
    ) -> MountResult<()> {
        let is_in_transaction = writer.has_changes();
        writer.mark_changed();
        if is_in_transaction { Ok(()) } else { self.commit_database(database, &database.get_main()?, writer).await }
    }

    /// Refuses all changes until a refresh, and gives new connections another inode.
    pub(super) async fn mark_diverged(&self, database: &Database, main: &Inode, writer: &mut Writer) {
        let is_replay = {
            let mut state = database.state.lock();
            state.is_diverged = true;
            !state.stored_sidecars.is_empty()
        };
        if is_replay {
            writer.discard_changes();
        }
        self.inodes.lock().unlink_path(main);
        self.release_lease(writer).await;
    }

    /// Returns whether the main file has changes that no commit has completed.
    pub(in crate::volume) fn is_in_transaction(&self, database: &Database) -> bool {
        let has_active_journal = database.state.lock().has_active_journal;
        has_active_journal || self.find_write_lock(database).is_some()
    }
}
