//! The names of the sidecars, and those sidecars that were saved on the drive as files of their own.

use std::sync::Arc;

use fuser::{Errno, FileHandle};
use futures::TryStreamExt;
use meshdrive_client::sqlite_files::{
    DATABASE_HEADER_BYTES, SidecarOrigin, find_sidecar_origin, has_active_sidecar_prefix, is_mismatched_sidecar,
};
use meshdrive_client::{ConflictCopy, is_outdated_log, retry_write};
use meshdrive_core::interface::{DriveError, DriveResult, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use rustix::fs::OFlags;

use crate::draft::split_into_blocks;
use crate::error::{MountError, MountResult};
use crate::inodes::database::{CheckpointedFile, Database, DatabaseRole};
use crate::inodes::{Inode, Writer};
use crate::processes::Caller;
use crate::sqlite::{CHANGE_COUNTER_RANGES, LogCursor, Sidecar};
use crate::volume::saving::NewContent;
use crate::volume::{OpenFile, Volume, create_metadata};

impl Volume {
    /// Two versions of one database can be open at once. SQLite locks or closes one of its files before it names a
    /// sidecar, so the name refers to the database that the thread used last.
    pub(in crate::volume) fn record_database_thread(&self, thread_id: u32, database: &Arc<Database>) {
        if let Ok(main) = database.get_main() {
            self.database_threads.lock().insert((thread_id, main.get_path()), Arc::downgrade(database));
        }
    }

    fn find_thread_database(&self, thread_id: u32, path: &DrivePath) -> Option<Arc<Database>> {
        self.database_threads.lock().get(&(thread_id, path.clone()))?.upgrade()
    }

    fn find_linked_database(&self, path: &DrivePath) -> Option<Arc<Database>> {
        self.inodes.lock().find_inode(path)?.get_database()
    }

    /// Returns `None` if `path` is an ordinary name, and else the thread's file of a database with one more reference.
    pub async fn look_up_database_file(&self, thread_id: u32, path: &DrivePath) -> Option<MountResult<Arc<Inode>>> {
        // SQLite creates no journal unless the path still leads to its inode. The lease makes that version the newest.
        if let Some(database) = self.find_thread_database(thread_id, path)
            && self.find_write_lock(&database).is_some()
            && !self.reopening_threads.lock().contains_key(&thread_id)
            && let Some(main) =
                database.get_main().ok().filter(|main| main.get_path() == *path && main.state.lock().is_at_path())
        {
            return Some(Ok(self.inodes.lock().add_reference(main)));
        }
        let (main_path, sidecar) = Sidecar::parse_path(path)?;
        let database = match self.find_thread_database(thread_id, &main_path) {
            Some(database) => match self.import_stored_sidecar(&database, sidecar, path).await {
                Ok(()) => database,
                Err(error) => return Some(Err(error)),
            },
            None => self.find_linked_database(&main_path).filter(|database| database.get_sidecar(sidecar).is_some())?,
        };
        let inode = database.get_sidecar(sidecar).ok_or(Errno::ENOENT.into());
        Some(inode.map(|inode| self.inodes.lock().add_reference(inode)))
    }

    /// Returns the sidecars of the databases that paths lead to.
    pub(in crate::volume) fn list_sidecars(&self) -> Vec<Arc<Inode>> {
        let mains = self.list_open_inodes(|state| matches!(state.database_role, Some(DatabaseRole::Main(_))));
        let databases =
            mains.iter().filter(|main| self.inodes.lock().is_linked(main)).filter_map(|main| main.get_database());
        databases.flat_map(|database| Vec::from_iter(database.state.lock().sidecars.values().cloned())).collect()
    }

    /// Creates `path` as a sidecar, or returns `None` if it is an ordinary file.
    pub async fn create_sidecar(
        &self,
        thread_id: u32,
        path: &DrivePath,
        mode: u32,
        flags: OFlags,
    ) -> MountResult<Option<(Arc<Inode>, FileHandle)>> {
        let Some((main_path, sidecar)) = Sidecar::parse_path(path) else { return Ok(None) };
        let opener = self.processes.identify_caller(thread_id).await;
        let open_files = Vec::from_iter(self.open_files.lock().values().cloned());
        // `/proc` may have failed to identify the caller, and a journal must not be saved as an ordinary file then.
        let thread_main =
            self.find_thread_database(thread_id, &main_path).and_then(|database| database.get_main().ok());
        let thread_number = thread_main.map(|main| main.number).filter(|_| flags.contains(OFlags::RDWR));
        let mains = open_files.iter().filter(|file| {
            (file.opener.process == opener.process || Some(file.inode.number) == thread_number)
                && file.inode.get_path() == main_path
        });
        // A new database that SQLite opened without locks has shown no other sign yet.
        let is_new_database =
            |file: &OpenFile| (flags & file.flags).contains(OFlags::RDWR) && file.inode.state.lock().metadata.size == 0;
        let Some(main) =
            mains.filter(|file| file.inode.get_database().is_some() || is_new_database(file)).max_by_key(|file| {
                let database = file.inode.get_database();
                let thread_database = self.find_thread_database(thread_id, &main_path);
                let is_writing = database.as_ref().is_some_and(|database| self.find_write_lock(database).is_some());
                let is_last_used = database.zip(thread_database).is_some_and(|(own, last)| Arc::ptr_eq(&own, &last));
                (is_writing && sidecar == Sidecar::Journal, is_last_used, file.inode.number.0)
            })
        else {
            return Ok(None);
        };
        let database = self.attach_database(&main.inode, opener).await?;
        let mut writer_slot = main.inode.writer.write().await;
        let inode = match database.get_sidecar(sidecar) {
            Some(_) if flags.contains(OFlags::EXCL) => return Err(Errno::EEXIST.into()),
            Some(inode) => inode,
            None => {
                self.insert_sidecar(&database, sidecar, path, mode, writer_slot.as_mut().ok_or(Errno::EBADF)?).await?
            }
        };
        database.state.lock().connected_processes.insert(opener.process);
        self.record_database_thread(thread_id, &database);
        let inode = self.inodes.lock().add_reference(inode);
        let file = OpenFile { is_writer: false, ..OpenFile::from_creation(Arc::clone(&inode), opener, flags) };
        Ok(Some((inode, self.register_open_file(file))))
    }

    pub(in crate::volume) async fn open_sidecar(&self, file: OpenFile) -> MountResult<FileHandle> {
        let (database, _) = file.inode.get_database_part().ok_or(Errno::ESTALE)?;
        if file.is_writable() && !database.is_connection(&file) || file.flags.contains(OFlags::TRUNC) {
            return Err(Errno::EBUSY.into());
        }
        Ok(self.register_open_file(file))
    }

    async fn insert_sidecar(
        &self,
        database: &Arc<Database>,
        sidecar: Sidecar,
        path: &DrivePath,
        mode: u32,
        writer: &mut Writer,
    ) -> MountResult<Arc<Inode>> {
        let main = database.get_main()?;
        if sidecar == Sidecar::Log {
            self.commit_database(database, &main, writer).await?;
            let base = main.get_saved_version().ok_or(Errno::ESTALE)?;
            // A rollback on a diverged database has restored the saved content.
            let mut draft = self.create_draft(base.size)?;
            if database.state.lock().change_counter_offset > 0 {
                for range in CHANGE_COUNTER_RANGES {
                    draft.write_at(&writer.draft.read_range(range.clone())?.0, range.start)?;
                }
            }
            writer.checkpointed_file = Some(CheckpointedFile { draft, base });
            main.state.lock().checkpointed_size = Some(writer.draft.get_size());
            database.state.lock().log_cursor = LogCursor::default();
        }
        let inode = self.inodes.lock().create_inode(path.clone(), create_metadata(FileKind::File, mode), None);
        inode.state.lock().database_role = Some(DatabaseRole::Sidecar(Arc::downgrade(database), sidecar));
        *inode.writer.write().await = Some(Box::new(Writer::new(self.create_draft(0)?)));
        database.state.lock().sidecars.insert(sidecar, Arc::clone(&inode));
        Ok(inode)
    }

    /// Removes `path` if it is a sidecar, and returns whether it is one. Removing a journal completes a commit.
    pub async fn remove_sidecar(&self, thread_id: u32, path: &DrivePath) -> MountResult<bool> {
        let Some((main_path, sidecar)) = Sidecar::parse_path(path) else { return Ok(false) };
        let Some(database) = self.find_thread_database(thread_id, &main_path) else {
            // Only a connection knows that the main file no longer needs the sidecar.
            let sidecar = self.find_linked_database(&main_path).and_then(|database| database.get_sidecar(sidecar));
            return if sidecar.is_some() { Err(Errno::EBUSY.into()) } else { Ok(false) };
        };
        let main = database.get_main()?;
        let mut writer_slot = main.writer.write().await;
        let writer = writer_slot.as_mut().ok_or(Errno::ENOENT)?;
        match sidecar {
            Sidecar::Journal => {
                self.end_journal(&database, &main, writer).await.map_err(MountError::forbid_repetition)?
            }
            Sidecar::Log => {
                let checkpointed_file = writer.checkpointed_file.take();
                main.state.lock().checkpointed_size = None;
                if let Some(file) = checkpointed_file.filter(|_| database.state.lock().is_diverged) {
                    // The checkpoint has left content that no saved version has.
                    main.state.lock().checkpointed_size = Some(file.draft.get_size());
                    writer.checkpointed_file = Some(file);
                }
            }
            Sidecar::LogIndex => {}
        }
        let inode = database.state.lock().sidecars.remove(&sidecar).ok_or(Errno::ENOENT)?;
        inode.state.lock().is_detached = true;
        Ok(true)
    }

    /// Turns a sidecar on the drive into a local one. Older releases saved them, and so does a copy of a directory.
    async fn import_stored_sidecar(
        &self,
        database: &Arc<Database>,
        sidecar: Sidecar,
        path: &DrivePath,
    ) -> MountResult<()> {
        if database.state.lock().checked_sidecars.contains(&sidecar) {
            return Ok(());
        }
        let main = database.get_main()?;
        let mut writer_slot = main.writer.write().await;
        let Some(writer) = writer_slot.as_mut() else { return Ok(()) };
        if database.state.lock().checked_sidecars.contains(&sidecar) || database.get_sidecar(sidecar).is_some() {
            return Ok(());
        }
        // Offline, the peer may know only the pinned main file. No change is saved before this lookup has succeeded.
        let stored = self.peer_view.find_info(path).await.ok().flatten().filter(|info| info.kind == FileKind::File);
        if let Some(stored) = stored {
            // SQLite itself discards the sidecars of an empty database, and rebuilds the index of a log.
            if writer.draft.get_size() > 0 && sidecar != Sidecar::LogIndex {
                self.load_sidecar(database, sidecar, &stored, writer).await?;
            }
            database.state.lock().stored_sidecars.push(stored);
            self.save_replay(database, &main, writer).await;
        }
        database.state.lock().checked_sidecars.insert(sidecar);
        Ok(())
    }

    async fn load_sidecar(
        &self,
        database: &Arc<Database>,
        sidecar: Sidecar,
        stored: &VersionInfo,
        writer: &mut Writer,
    ) -> MountResult<()> {
        let saved = database.get_main()?.get_saved_version();
        let mut draft = self.create_draft(0)?;
        for block in split_into_blocks(std::iter::once(0..stored.size)) {
            draft.write_at(&self.blocks.read_range(stored, block.clone()).await?, block.start)?;
        }
        let mut origin = SidecarOrigin::Unknown;
        if let Some(saved) = saved.as_deref()
            && has_active_sidecar_prefix(&draft.read_range(0..DATABASE_HEADER_BYTES)?.0)
        {
            let header = self.blocks.read_range(saved, 0..DATABASE_HEADER_BYTES).await?;
            let is_mismatched = is_mismatched_sidecar(&header, |range| Ok(draft.read_range(range)?.0))?;
            // Offline, the peer may lack the history. The replay is then not saved.
            origin = find_sidecar_origin(&*self.drive, saved, (sidecar, stored), self.timeout).await.unwrap_or(origin);
            if is_mismatched
                || origin == SidecarOrigin::OtherState
                || (origin, sidecar) == (SidecarOrigin::Unknown, Sidecar::Log)
                    && is_outdated_log(&*self.drive, saved, stored, self.timeout).await?
            {
                tracing::warn!("{:?} is ignored, because its database is in another state", stored.path.as_str());
                // A journal has no commit of its own.
                if !is_mismatched || sidecar == Sidecar::Log {
                    database.state.lock().displaced_versions.push(stored.clone());
                }
                return Ok(());
            }
        }
        let inode = self.insert_sidecar(database, sidecar, &stored.path, stored.mode, writer).await?;
        if sidecar == Sidecar::Log {
            self.apply_log(database, &draft, writer)?;
        } else {
            database.state.lock().has_active_journal = draft.read_range(0..1)?.0.iter().any(|byte| *byte != 0);
        }
        // A commit beside an old sidecar looks the same as a crash.
        let has_effect = writer.has_changes() || database.state.lock().has_active_journal;
        let displaced_version = saved.filter(|_| has_effect && origin != SidecarOrigin::SameTransaction);
        database.state.lock().displaced_versions.extend(displaced_version.map(Arc::unwrap_or_clone));
        inode.state.lock().metadata.size = stored.size;
        *inode.writer.write().await = Some(Box::new(Writer::new(draft)));
        Ok(())
    }

    /// Saves the main file with the stored sidecars applied, and then deletes them. Applying them again does no harm,
    /// so the steps need no transaction. A connection that cannot do this still reads the right state.
    pub(super) async fn save_replay(&self, database: &Database, main: &Arc<Inode>, writer: &mut Writer) {
        if database.state.lock().has_active_journal {
            return;
        }
        let (caller, stored_sidecars) = {
            let state = database.state.lock();
            (state.caller, state.stored_sidecars.clone())
        };
        let replay = async {
            if database.state.lock().is_diverged {
                return Err(DriveError::StaleVersion(None));
            }
            self.require_lease(main, writer).await?;
            let displaced_versions = std::mem::take(&mut database.state.lock().displaced_versions);
            for version in &displaced_versions {
                ConflictCopy::save_version(&*self.drive, version, self.timeout).await?;
            }
            self.save_changes(caller, main, writer).await?;
            for stored in &stored_sidecars {
                let options = self.create_write_options(Some(stored));
                retry_write(options, |options| self.drive.delete_file(&stored.path, options)).await?;
            }
            Ok(())
        };
        match replay.await {
            Ok(()) => {
                database.state.lock().stored_sidecars.clear();
                self.release_lease(writer).await;
            }
            Err(error) => {
                tracing::warn!(
                    "{:?} is read-only, because its stored journal or log remains: {error}",
                    main.get_path().as_str()
                );
                self.mark_diverged(database, main, writer).await;
            }
        }
    }

    /// Refuses to save `content` at `path` if it is a journal or log, and `caller` could not replace its database. The
    /// files of a database have one base.
    pub(in crate::volume) async fn check_sidecar_base(
        &self,
        caller: Caller,
        path: &DrivePath,
        content: &NewContent,
    ) -> DriveResult<()> {
        let Some((database_path, _)) = Sidecar::parse_path(path) else { return Ok(()) };
        let first_block = self.create_whole_body(content.clone()).stream.try_next().await?.unwrap_or_default();
        if !has_active_sidecar_prefix(&first_block) {
            return Ok(());
        }
        match self.read_latest_info(&database_path).await {
            Ok(database) if database.kind == FileKind::File => self.history.check_replacement(caller, &database).await,
            Ok(_) | Err(DriveError::NotFound { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Fails if the drive has a journal or a log that the next reader would apply to a version that is saved now.
    pub(super) async fn check_stored_sidecars(&self, main: &Inode) -> MountResult<()> {
        for path in [Sidecar::Journal, Sidecar::Log].iter().filter_map(|sidecar| sidecar.create_path(&main.get_path()))
        {
            if let Some(stored) = self.peer_view.find_info(&path).await?.filter(|stored| stored.size > 0) {
                return Err(DriveError::StaleVersion(Some(Box::new(stored))).into());
            }
        }
        Ok(())
    }
}
