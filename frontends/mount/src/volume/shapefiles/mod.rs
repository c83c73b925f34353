//! The parts of a shapefile as one unit.
//!
//! Opening any part for writing begins an edit, which holds the lease of the `.shp`. The edit has inodes of its own, so
//! other programs go on reading the saved state. `publishing` saves it in one transaction when its last part is
//! closed, and `snapshots` gives a reader all parts from one state.

mod bases;
mod publishing;
mod snapshots;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use fuser::{Errno, FileHandle};
use futures::TryStreamExt;
use hashlink::LruCache;
use meshdrive_client::generate_idempotency_key;
use meshdrive_client::shapefile::{MAIN_PART, PART_COUNT, PartName, RECORD_PART_COUNT};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, Etag, FileId, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::OFlags;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use self::snapshots::Snapshot;
use super::leases::is_lease_on_version;
use super::saving::NewContent;
use super::{MAX_RECENT_CALLERS, MAX_REMOVED_FILES, OpenFile, Volume, create_metadata};
use crate::error::{MountError, MountResult};
use crate::inodes::{Inode, Metadata, Writer};
use crate::processes::{Caller, ProcessKey};

/// The saved version of each part, by index.
pub type PartVersions = [Option<VersionInfo>; PART_COUNT];
type EditSlot = Arc<tokio::sync::Mutex<Option<ShapefileEdit>>>;
type EditGuard = OwnedMutexGuard<Option<ShapefileEdit>>;

pub struct Shapefiles {
    /// The edits in progress, by [`Volume::create_slot_key`]. An edit is locked before the writers of its inodes.
    slots: Mutex<HashMap<String, EditSlot>>,
    /// By reading process and [`PartName::key`].
    snapshots: Mutex<LruCache<(ProcessKey, String), Snapshot>>,
    /// The state of its shapefile at the user's last read of each part.
    read_states: Mutex<LruCache<FileId, PartVersions>>,
    /// The complete state before this mount began to remove its parts, by [`PartName::key`].
    removed: Mutex<LruCache<String, PartVersions>>,
    /// The etag of the `.shp` of each removed state that has a conflict copy. It is locked while one is saved.
    copied_etags: tokio::sync::Mutex<LruCache<Etag, ()>>,
}

pub struct ShapefileEdit {
    /// Groups the parts that are stored before the edit ends.
    id: String,
    slot_key: String,
    /// The [`PartName::key`] under which the last member has joined.
    key: String,
    /// The current path of the `.shp`.
    main_path: DrivePath,
    /// Holds the lease. Its draft stays empty.
    lease_holder: Writer,
    bases: PartVersions,
    /// The parts that this edit has opened or created, with `None` for those that it has deleted. The edit counts as one
    /// handle of each inode's writer.
    parts: BTreeMap<usize, Option<Arc<Inode>>>,
    /// The processes that see `parts`.
    members: HashSet<ProcessKey>,
    /// The last member to join.
    caller: Caller,
    /// The part and the opener of each writable handle that is not closed yet.
    handles: HashMap<FileHandle, (usize, ProcessKey)>,
    /// The parts with records that were replaced as a whole. The others may then follow one at a time.
    replaced_parts: HashSet<usize>,
    /// Whether a member has read a saved part through a handle for updating it.
    has_been_read: bool,
    /// Why the parts are incomplete. The edit is then never saved.
    failure: Option<DriveError>,
    /// The parts whose replacement was refused after that of another. The edit is saved only if each is replaced after all.
    refused_parts: BTreeMap<usize, DriveError>,
    last_use_time: Instant,
}

fn is_in_use(slot: &EditSlot) -> bool {
    Arc::strong_count(slot) > 1 || !slot.try_lock().is_ok_and(|edit| edit.is_none())
}

impl Shapefiles {
    pub fn new() -> Self {
        Self {
            slots: Mutex::default(),
            snapshots: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            read_states: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            removed: Mutex::new(LruCache::new(MAX_REMOVED_FILES)),
            copied_etags: LruCache::new(MAX_RECENT_CALLERS).into(),
        }
    }

    /// Removes the slots that nobody uses, and returns the others.
    fn lock_slots(&self) -> MutexGuard<'_, HashMap<String, EditSlot>> {
        let mut slots = self.slots.lock();
        slots.retain(|_, slot| is_in_use(slot));
        slots
    }

    pub fn has_edits(&self) -> bool {
        !self.lock_slots().is_empty()
    }

    fn has_slot(&self, slot_key: &str) -> bool {
        self.lock_slots().contains_key(slot_key)
    }

    async fn lock_existing(&self, slot_key: &str) -> Option<EditGuard> {
        let slot = self.lock_slots().get(slot_key).cloned()?;
        Some(slot.lock_owned().await).filter(|guard| guard.is_some())
    }

    async fn lock_slot(&self, slot_key: &str) -> EditGuard {
        let slot = Arc::clone(self.lock_slots().entry(slot_key.to_owned()).or_default());
        slot.lock_owned().await
    }
}

fn format_slot_key(directory: &Inode, name: &PartName) -> String {
    format!("{}/{}", directory.get_directory_id().unwrap_or_default(), name.key.rsplit('/').next().unwrap_or_default())
}

impl Inode {
    pub fn is_edited_part(&self) -> bool {
        self.state.lock().shapefile_key.is_some()
    }
}

impl ShapefileEdit {
    fn exists(&self, index: usize) -> bool {
        self.parts.get(&index).map_or(self.bases[index].is_some(), Option::is_some)
    }

    fn has_replaced_part(&self) -> bool {
        !self.replaced_parts.is_empty()
    }

    /// A second replacement of a part begins another state.
    fn record_replacement(&mut self, index: usize) {
        self.refused_parts.remove(&index);
        if index < RECORD_PART_COUNT && !self.replaced_parts.insert(index) {
            self.replaced_parts = HashSet::from([index]);
        }
    }

    /// Records that the replacement of a part was refused. Those that were replaced before it must not be saved alone.
    fn record_refusal(&mut self, index: usize, error: &DriveError) {
        if self.has_replaced_part() {
            self.refused_parts.insert(index, error.clone());
        }
    }

    fn is_open_by_another(&self, index: usize, process: ProcessKey) -> bool {
        self.handles.values().any(|(open_index, opener)| *open_index == index && *opener != process)
    }
}

impl Volume {
    fn find_part_directory(&self, name: &PartName) -> Option<Arc<Inode>> {
        self.inodes.lock().find_directory(&name.create_path(MAIN_PART).split_last()?.0)
    }

    /// Returns a key of the shapefile that no rename of a directory changes. Returns `None` if its directory has moved.
    fn create_slot_key(&self, name: &PartName) -> Option<String> {
        self.find_part_directory(name).map(|directory| format_slot_key(&directory, name))
    }

    async fn lock_edit(&self, name: &PartName) -> Option<EditGuard> {
        self.shapefiles.lock_existing(&self.create_slot_key(name)?).await
    }

    /// Returns the edit of the shapefile that `name` is a part of, which `caller` joins, or `None` for an ordinary file.
    /// Fails with [`DriveError::StaleVersion`] if the directory has moved.
    async fn join_edit(&self, thread_id: u32, caller: Caller, name: &PartName) -> MountResult<Option<EditGuard>> {
        // A part that was opened before its `.shp` existed stays an ordinary file until it is closed.
        let linked_inode = self.inodes.lock().find_inode(&name.create_path(name.index));
        if let Some(inode) = linked_inode.filter(|inode| !inode.is_edited_part())
            && inode.has_active_writer().await
        {
            return Ok(None);
        }
        let directory = self.find_part_directory(name).ok_or(DriveError::StaleVersion(None))?;
        let slot_key = format_slot_key(&directory, name);
        let mut guard = self.shapefiles.lock_slot(&slot_key).await;
        if guard.is_none() {
            let main_path = name.create_path(MAIN_PART);
            // Without an answer, the ordinary `open` fails.
            let is_file = |info: Option<VersionInfo>| info.is_some_and(|info| info.kind == FileKind::File);
            if name.index != MAIN_PART && !self.peer_view.find_info(&main_path).await.is_ok_and(is_file) {
                self.check_part_directory(&directory, name).await?;
                return Ok(None);
            }
            *guard = Some(self.begin_edit(thread_id, caller, name, directory).await?);
            self.watch_edit(slot_key);
        }
        if let Some(edit) = guard.as_mut() {
            if edit.is_open_by_another(name.index, caller.process) {
                return Err(Errno::EBUSY.into());
            }
            edit.members.insert(caller.process);
            (edit.caller, edit.key, edit.last_use_time) = (caller, name.key.clone(), Instant::now());
        }
        Ok(Some(guard))
    }

    /// Fails if `directory` has left the path in `name`, so that the parts which were read there may not be its own.
    async fn check_part_directory(&self, directory: &Inode, name: &PartName) -> DriveResult<()> {
        let path = name.create_path(MAIN_PART).split_last().unwrap_or_default().0;
        match self.is_directory_at(directory, &path, Consistency::Local).await {
            Ok(false) => Err(DriveError::StaleVersion(None)),
            _ => Ok(()),
        }
    }

    async fn begin_edit(
        &self,
        thread_id: u32,
        caller: Caller,
        name: &PartName,
        directory: Arc<Inode>,
    ) -> MountResult<ShapefileEdit> {
        let (main_path, mut lease_holder) = (name.create_path(MAIN_PART), Writer::new(self.create_draft(0)?));
        let lease = self.acquire_lease_to_open(thread_id, &main_path, Some(Arc::clone(&directory))).await?;
        let bases = self.read_part_versions(name).await;
        let bases = self.check_part_directory(&directory, name).await.and(bases).and_then(|bases| {
            let main = &bases[MAIN_PART];
            let is_current = is_lease_on_version(&lease, main.as_ref())
                && !self.holds_older_state(caller.process, name, main.as_ref());
            if is_current { Ok(bases) } else { Err(DriveError::StaleVersion(main.clone().map(Box::new))) }
        });
        if bases.is_err() {
            lease.release_lease().await;
        }
        let bases = bases?;
        self.hold_lease(&mut lease_holder, lease);
        Ok(ShapefileEdit {
            id: generate_idempotency_key(),
            slot_key: format_slot_key(&directory, name),
            key: name.key.clone(),
            main_path,
            lease_holder,
            bases,
            parts: BTreeMap::new(),
            members: HashSet::new(),
            caller,
            handles: HashMap::new(),
            replaced_parts: HashSet::new(),
            has_been_read: false,
            failure: None,
            refused_parts: BTreeMap::new(),
            last_use_time: Instant::now(),
        })
    }

    /// Gives `edit` a new inode for the part with `index`, whose content is that of `saved`.
    async fn add_part(
        &self,
        edit: &mut ShapefileEdit,
        index: usize,
        path: DrivePath,
        metadata: Metadata,
        saved: Option<VersionInfo>,
    ) -> MountResult<Arc<Inode>> {
        // vim refuses to write if `open` finds another serial number than `stat` did.
        let serial_number = saved.as_ref().and_then(|saved| self.inodes.lock().find_serial_number(&path, saved));
        let writer =
            Writer { handle_count: 1, ..Writer::new(self.create_draft(saved.as_ref().map_or(0, |saved| saved.size))?) };
        let inode = self.inodes.lock().create_inode(path, metadata, serial_number);
        if let Some(saved) = saved {
            inode.set_saved_version(saved);
        }
        inode.state.lock().shapefile_key = Some(edit.slot_key.clone());
        *inode.writer.write().await = Some(Box::new(writer));
        self.replace_part(edit, index, Some(Arc::clone(&inode))).await;
        Ok(inode)
    }

    /// Makes `inode` the part with `index`, and returns true, if it has the content of `base` and no writer. A gateway's
    /// `open` cannot move to another inode at once, and no other user reads this one.
    async fn adopt_part(
        &self,
        edit: &mut ShapefileEdit,
        index: usize,
        inode: &Arc<Inode>,
        base: &VersionInfo,
    ) -> MountResult<bool> {
        if !self.is_gateway() {
            return Ok(false);
        }
        let mut writer_slot = inode.writer.write().await;
        let has_base = inode.get_saved_version().is_some_and(|saved| saved.etag == base.etag);
        if writer_slot.is_some() || !has_base || !inode.state.lock().is_at_path() {
            return Ok(false);
        }
        *writer_slot = Some(Box::new(Writer { handle_count: 1, ..Writer::new(self.create_draft(base.size)?) }));
        inode.state.lock().shapefile_key = Some(edit.slot_key.clone());
        edit.parts.insert(index, Some(Arc::clone(inode)));
        Ok(true)
    }

    /// Records the `result` of an `ftruncate` of `inode` to no bytes, which Samba calls in place of `O_TRUNC`.
    pub(super) async fn record_part_truncation(&self, inode: &Inode, result: &MountResult<()>) {
        if let Some(mut guard) = self.lock_edit_of(inode).await
            && let Some((edit, name)) = guard.as_mut().zip(PartName::parse(&inode.get_path()))
        {
            match result {
                Ok(()) => edit.record_replacement(name.index),
                Err(MountError::Drive(error)) => edit.record_refusal(name.index, error),
                Err(_) => {}
            }
        }
    }

    async fn replace_part(&self, edit: &mut ShapefileEdit, index: usize, inode: Option<Arc<Inode>>) {
        edit.handles.retain(|_, (open_index, _)| *open_index != index);
        if let Some(old_inode) = edit.parts.insert(index, inode).flatten() {
            self.inodes.lock().detach_inode(&old_inode);
            self.release_part(&old_inode).await;
        }
    }

    fn register_part_handle(
        &self,
        edit: &mut ShapefileEdit,
        index: usize,
        file: OpenFile,
        writer: &mut Writer,
    ) -> FileHandle {
        writer.handle_count += 1;
        let process = file.opener.process;
        let handle = self.register_open_file(file);
        edit.handles.insert(handle, (index, process));
        handle
    }

    /// Opens a part of a shapefile for writing. It returns `file` if that is an ordinary file.
    pub(super) async fn open_part_for_writing(
        &self,
        thread_id: u32,
        file: OpenFile,
    ) -> MountResult<Result<FileHandle, OpenFile>> {
        let join_edit = || async {
            let path = file.inode.get_path();
            let Some(name) = PartName::parse(&path) else { return Ok(None) };
            Ok(self.join_edit(thread_id, file.opener, &name).await?.map(|guard| (path, name, guard)))
        };
        // The kernel repeats an `open` only once, and the first one of each part uses that to get the edit's inode.
        let directory = self.inodes.lock().find_parent(&file.inode);
        let Some((path, name, mut guard)) = self.run_in_directories(directory.as_slice(), join_edit).await? else {
            return Ok(Err(file));
        };
        let edit = guard.as_mut().ok_or(Errno::ESTALE)?;
        if let Some(base) = edit.bases[name.index].clone().filter(|_| !edit.parts.contains_key(&name.index))
            && !self.adopt_part(edit, name.index, &file.inode, &base).await?
        {
            self.add_part(edit, name.index, path, Metadata::from(&base), Some(base)).await?;
        }
        let own_inode =
            edit.parts.get(&name.index).cloned().flatten().filter(|inode| inode.number == file.inode.number);
        let Some(inode) = own_inode else { return Err(self.request_reopening(thread_id, None)) };
        self.reopening_threads.lock().remove(&thread_id);
        let mut writer_slot = inode.writer.write().await;
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        if file.flags.contains(OFlags::TRUNC) {
            if let Err(error) = self.begin_replacement(file.opener, &inode, writer).await {
                drop(writer_slot);
                if let MountError::Drive(error) = &error {
                    edit.record_refusal(name.index, error);
                }
                self.finish_edit_if_closed(&mut guard).await?;
                return Err(error);
            }
            self.edit_content(&inode, writer, 0, |draft| draft.set_size(0))?;
            edit.record_replacement(name.index);
        }
        Ok(Ok(self.register_part_handle(edit, name.index, file, writer)))
    }

    /// Creates a part of a shapefile, or returns `None` if `path` is an ordinary file.
    pub async fn create_part(
        &self,
        thread_id: u32,
        path: &DrivePath,
        mode: u32,
        flags: OFlags,
    ) -> MountResult<Option<(Arc<Inode>, FileHandle)>> {
        let Some(name) = PartName::parse(path) else { return Ok(None) };
        let opener = self.processes.identify_caller(thread_id).await;
        let Some(mut guard) = self.join_edit(thread_id, opener, &name).await? else { return Ok(None) };
        let edit = guard.as_mut().ok_or(Errno::ESTALE)?;
        if edit.exists(name.index) {
            if !flags.contains(OFlags::EXCL) {
                return Err(self.request_reopening(thread_id, None));
            }
            self.finish_edit_if_closed(&mut guard).await?;
            return Err(Errno::EEXIST.into());
        }
        self.reopening_threads.lock().remove(&thread_id);
        edit.record_replacement(name.index);
        let inode = self.add_part(edit, name.index, path.clone(), create_metadata(FileKind::File, mode), None).await?;
        let mut writer_slot = inode.writer.write().await;
        let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
        writer.replacing_caller = Some(opener);
        writer.mark_changed();
        let file_inode = self.inodes.lock().add_reference(Arc::clone(&inode));
        let file = OpenFile::from_creation(file_inode, opener, flags);
        Ok(Some((Arc::clone(&inode), self.register_part_handle(edit, name.index, file, writer))))
    }

    /// Prevents the save of each edit of `process`. After a failed read, GDAL would go on without that part.
    pub(super) async fn fail_edits_of(&self, process: ProcessKey) {
        let keys = Vec::from_iter(self.shapefiles.slots.lock().keys().cloned());
        for key in keys {
            if let Some(mut guard) = self.shapefiles.lock_existing(&key).await
                && let Some(edit) = guard.as_mut().filter(|edit| edit.members.contains(&process))
            {
                edit.failure.get_or_insert(DriveError::Unavailable("a read failed during the edit".to_owned()));
            }
        }
    }

    /// Returns whether `process` is a member of an edit of the shapefile that `path` is a part of.
    pub(super) async fn is_editing_shapefile(&self, process: ProcessKey, path: &DrivePath) -> bool {
        let Some(name) = PartName::parse(path) else { return false };
        let guard = self.lock_edit(&name).await;
        guard.is_some_and(|guard| guard.as_ref().is_some_and(|edit| edit.members.contains(&process)))
    }

    /// Deletes a part of a shapefile, and returns whether `path` is one.
    pub async fn remove_part(&self, thread_id: u32, path: &DrivePath) -> MountResult<bool> {
        let Some(name) = PartName::parse(path) else { return Ok(false) };
        let caller = self.processes.identify_caller(thread_id).await;
        let Some(mut guard) = self.join_edit(thread_id, caller, &name).await? else { return Ok(false) };
        let edit = guard.as_mut().ok_or(Errno::ESTALE)?;
        let result = match edit.bases[name.index].clone() {
            _ if !edit.exists(name.index) => Err(Errno::ENOENT.into()),
            Some(base) => self.check_removal(caller, &base).await,
            None => Ok(()),
        };
        if result.is_ok() {
            self.record_part_removal(&name, &edit.bases);
            self.replace_part(edit, name.index, None).await;
        }
        self.finish_edit_if_closed(&mut guard).await.map_err(MountError::forbid_repetition)?;
        result.map(|()| true)
    }

    /// Makes the saved content of `source` the part at `to`, or returns false if a plain move does that.
    ///
    /// A move takes effect at once, but GDAL and `rsync` replace the parts one after another.
    pub(super) async fn copy_into_part(
        &self,
        thread_id: u32,
        caller: Caller,
        source_inode: &Inode,
        to: &DrivePath,
        has_target: bool,
    ) -> MountResult<bool> {
        let source = source_inode.get_state();
        let is_respelling = source.path.fold() == to.fold();
        let Some(name) = PartName::parse(to).filter(|_| !is_respelling) else { return Ok(false) };
        let is_record_part = has_target && name.index < RECORD_PART_COUNT;
        if !is_record_part && self.lock_edit(&name).await.is_none() {
            return Ok(false);
        }
        let Some(mut guard) = self.join_edit(thread_id, caller, &name).await? else { return Ok(false) };
        let edit = guard.as_mut().ok_or(Errno::ESTALE)?;
        // GDAL repacks what it has read under the edit's lease.
        let is_derived = edit.has_been_read;
        let copy = async {
            let check_base = async |base| {
                self.history.check_replacement(caller, base).await?;
                if is_derived { Ok(()) } else { self.check_other_parts(caller, base).await }
            };
            if let Some(base) = &edit.bases[name.index].clone()
                && let Err(error) = check_base(base).await
            {
                edit.record_refusal(name.index, &error);
                self.keep_temporary_file(caller, source_inode, base, &error)?;
                return Err(error.into());
            }
            let mut draft = self.create_draft(0)?;
            let mut body = self.create_whole_body(NewContent { draft: None, saved: source.saved });
            while let Some(block) = body.stream.try_next().await? {
                draft.write_at(&block, draft.get_size())?;
            }
            let inode = self.add_part(edit, name.index, to.clone(), source.metadata, None).await?;
            let mut writer_slot = inode.writer.write().await;
            let writer = writer_slot.as_mut().ok_or(Errno::EBADF)?;
            (writer.draft, writer.replacing_caller) = (draft, Some(caller).filter(|_| !is_derived));
            writer.mark_changed();
            edit.record_replacement(name.index);
            MountResult::Ok(true)
        };
        let result = copy.await;
        self.finish_edit_if_closed(&mut guard).await.map_err(MountError::forbid_repetition)?;
        result
    }

    /// Fails if the edit that `inode` belongs to can no longer be saved. Programs ignore an error of `close`.
    pub(super) async fn check_edit(&self, inode: &Inode) -> MountResult<()> {
        let Some(mut guard) = self.lock_edit_of(inode).await else { return Ok(()) };
        let edit = guard.as_mut().ok_or(Errno::ESTALE)?;
        if edit.failure.is_none() {
            let ShapefileEdit { main_path, bases, lease_holder, .. } = edit;
            edit.failure = self.require_lease_at(main_path, bases[MAIN_PART].as_ref(), lease_holder).await.err();
            edit.lease_holder.mark_changed();
        }
        edit.failure.clone().map_or(Ok(()), |error| Err(error.into()))
    }

    /// As [`Self::check_edit`], before a read through the writable handle `file`.
    pub(super) async fn check_edit_read(&self, file: &OpenFile) -> MountResult<()> {
        if let Some(mut guard) = self.lock_edit_of(&file.inode).await
            && let Some(edit) = guard.as_mut()
        {
            edit.has_been_read |= file.inode.get_saved_version().is_some() && !file.flags.contains(OFlags::TRUNC);
        }
        self.check_edit(&file.inode).await
    }

    async fn lock_edit_of(&self, inode: &Inode) -> Option<EditGuard> {
        let key = inode.state.lock().shapefile_key.clone()?;
        self.shapefiles.lock_existing(&key).await
    }

    /// Handles the `close` of a writable descriptor of a part.
    pub(super) async fn flush_part(&self, thread_id: u32, file: &OpenFile) -> MountResult<()> {
        if self.is_still_open(file).await {
            if self.is_interrupted_child(thread_id, file).await
                && let Some(writer) = file.inode.writer.write().await.as_mut()
            {
                writer.interrupted_key.clone_from(&writer.change_key);
            }
            return Ok(self.store_flushed_part(&file.inode).await?);
        }
        let is_interrupted = self.processes.is_killed(thread_id).await
            || file.inode.writer.read().await.as_ref().is_some_and(|writer| writer.is_interrupted());
        let Some(mut guard) = self.lock_edit_of(&file.inode).await else { return Ok(()) };
        let edit = guard.as_mut().ok_or(Errno::ESTALE)?;
        if is_interrupted {
            edit.failure
                .get_or_insert(DriveError::Unavailable("a signal ended the program during the edit".to_owned()));
        }
        let is_closed =
            |index: &usize| edit.parts[index].as_ref().is_some_and(|inode| inode.number == file.inode.number);
        edit.handles.retain(|_, (index, opener)| !is_closed(index) || *opener != file.opener.process);
        self.finish_edit_if_closed(&mut guard).await
    }

    pub(super) async fn release_part_handle(&self, handle: FileHandle, inode: &Inode) -> MountResult<()> {
        let Some(mut guard) = self.lock_edit_of(inode).await else { return Ok(()) };
        let was_open = guard.as_mut().is_some_and(|edit| edit.handles.remove(&handle).is_some());
        if was_open { self.finish_edit_if_closed(&mut guard).await } else { Ok(()) }
    }

    /// Saves any edit of the shapefile of `path`, so that the part can be renamed. Fails if a part is open for writing.
    pub(super) async fn resolve_edit(&self, path: &DrivePath) -> MountResult<()> {
        let Some(name) = PartName::parse(path) else { return Ok(()) };
        let Some(mut guard) = self.lock_edit(&name).await else { return Ok(()) };
        match guard.take_if(|edit| edit.handles.is_empty()) {
            Some(edit) => self.finish_edit(edit).await.map_err(MountError::forbid_repetition),
            None if guard.as_ref().is_some_and(|edit| edit.parts.contains_key(&name.index)) => Err(Errno::EBUSY.into()),
            None => Ok(()),
        }
    }
}
