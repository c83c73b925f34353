//! The inodes that the kernel knows.
//!
//! A colleague's save gives a path a new inode, as if the file had been replaced by a rename. The kernel caches pages
//! by inode, so it never mixes two versions. Each spelling of a file's name has its own inode, because the kernel
//! would otherwise skip a rename that changes only letter case. `stat` shows one serial number for all of them.
//!
//! The kernel keeps a directory's locks by inode and does not ask the mount, so its spellings share one inode. Only a
//! process that renames gets a second one.

pub mod database;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use fuser::{Errno, INodeNo};
use hashlink::LruCache;
use meshdrive_client::generate_idempotency_key;
use meshdrive_core::entry::ExtendedAttributes;
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{DriveError, Etag, FileId, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio_util::task::AbortOnDropHandle;

use self::database::{CheckpointedFile, DatabaseRole};
use crate::UnsavedEdit;
use crate::draft::Draft;
use crate::failed_saves::FailedSaves;
use crate::kernel_entries::KernelEntries;
use crate::lease_records::RecordedLease;
use crate::processes::Caller;
use crate::unsaved::provisional::ProvisionalEdit;

/// An entry is needed only between two consecutive lookups.
const MAX_FORGOTTEN_VERSIONS: usize = 256;
const MAX_FORGOTTEN_NUMBERS: usize = 65_536;

/// Shared by all writable handles of an inode.
pub struct Writer {
    pub draft: Draft,
    pub handle_count: usize,
    /// Those of the handles that need no lease.
    pub(super) layer_handle_count: usize,
    /// With the task that renews it.
    pub(super) lease: Option<(RecordedLease, AbortOnDropHandle<DriveError>)>,
    /// The idempotency key of the changes since the last save, if there are any. Each change draws a new one.
    pub(super) change_key: Option<String>,
    /// The last copy of this draft in the store of unsaved edits.
    pub(super) kept_edit: Option<UnsavedEdit>,
    /// The copy that the `close` of a child process has made durable instead of saving it.
    pub(super) provisional_edit: Option<ProvisionalEdit>,
    pub(super) failed_saves: FailedSaves,
    /// The `change_key` when a signal ended a program that was overwriting the file. That state is kept, and not saved.
    pub(super) interrupted_key: Option<String>,
    /// The `change_key` when the `close` of a child process returned this error. Its parent may have skipped the commands
    /// that follow, so that state is kept, and not saved.
    pub(super) failed_close: Option<(String, DriveError)>,
    /// The process whose unsaved changes overwrite content that it has not read under this lease.
    pub replacing_caller: Option<Caller>,
    /// The process whose unsaved changes overwrite content through a handle that has read under this lease.
    pub(super) updating_caller: Option<Caller>,
    /// Whether the next save is the last one, and so ends the lease.
    pub(super) is_closing: bool,
    /// Whether no program gets the result of the save in progress, or only the parent of one whose `close` has succeeded.
    pub(super) is_result_ignored: bool,
    /// What reads return instead of `draft`, for a database with a write-ahead log.
    pub(super) checkpointed_file: Option<CheckpointedFile>,
}

impl Writer {
    pub fn new(draft: Draft) -> Self {
        Self {
            draft,
            handle_count: 0,
            layer_handle_count: 0,
            lease: None,
            change_key: None,
            kept_edit: None,
            provisional_edit: None,
            failed_saves: FailedSaves::default(),
            interrupted_key: None,
            failed_close: None,
            replacing_caller: None,
            updating_caller: None,
            is_closing: false,
            is_result_ignored: false,
            checkpointed_file: None,
        }
    }

    pub fn mark_changed(&mut self) {
        self.change_key = Some(generate_idempotency_key());
    }

    /// Gives up saving the changes. They stay in the draft, and so does any kept copy in the store.
    pub fn discard_changes(&mut self) {
        (self.change_key, self.kept_edit, self.failed_saves) = Default::default();
    }

    pub fn is_interrupted(&self) -> bool {
        self.has_changes() && self.interrupted_key == self.change_key
    }

    /// Returns the error that the `close` of a child process has returned for the present changes.
    pub fn find_failed_close(&self) -> Option<&DriveError> {
        self.failed_close.as_ref().filter(|(key, _)| self.change_key.as_ref() == Some(key)).map(|(_, error)| error)
    }

    pub fn has_changes(&self) -> bool {
        self.change_key.is_some()
    }

    /// Returns whether there is neither a lease nor a change, as after the last `close`.
    pub fn is_idle(&self) -> bool {
        self.lease.is_none() && !self.has_changes()
    }

    /// Returns whether the store of unsaved edits has every change.
    pub fn is_kept(&self) -> bool {
        self.kept_edit.as_ref().is_some_and(|edit| Some(&edit.idempotency_key) == self.change_key.as_ref())
    }

    /// Returns whether the draft is the path's newest content. An idle writer whose lease has ended must not hide a
    /// colleague's save from other programs.
    pub fn is_active(&self) -> bool {
        self.get_lease_epoch().is_some() || self.has_changes() && !self.is_kept()
    }
}

/// What `stat` shows: the saved version with this mount's changes to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    pub kind: FileKind,
    pub is_symlink: bool,
    pub size: u64,
    pub mode: u32,
    pub modified_ns: i64,
    pub changed_ns: i64,
}

impl From<&VersionInfo> for Metadata {
    fn from(version: &VersionInfo) -> Self {
        let VersionInfo { kind, symlink, size, mode, modified_ns, saved_ns, .. } = *version;
        Self { kind, is_symlink: symlink, size, mode, modified_ns, changed_ns: saved_ns }
    }
}

#[derive(Clone)]
pub struct InodeState {
    pub path: DrivePath,
    /// `None` for a new file before its first save.
    pub saved: Option<Arc<VersionInfo>>,
    /// The file ID that the lease of a new file has reserved.
    pub reserved_file_id: Option<FileId>,
    pub metadata: Metadata,
    /// Present while they may differ from those of `saved`.
    pub changed_extended_attributes: Option<ExtendedAttributes>,
    /// Whether this mount deleted or replaced the file. Its changes are then never saved.
    pub is_detached: bool,
    /// Whether the only process that had the file open has deleted it, and so expects no save of its changes.
    pub is_scratch_file: bool,
    /// Whether the file was created with `O_EXCL` under the hidden name that it still has.
    pub is_temporary: bool,
    /// Whether `metadata` may have a mode or a time that `saved` lacks, although the file has no pending changes.
    pub has_deferred_attributes: bool,
    /// Whether the lock of the writer is held only by an `open` that waits for the lease.
    pub is_awaiting_lease: bool,
    /// The unsaved edit as which a failed rename has kept this file. A repetition keeps no second copy.
    pub kept_copy: Option<Arc<UnsavedEdit>>,
    /// Whether `st_ino` depends on the caller, so that the kernel must not cache it.
    pub has_other_serial_numbers: bool,
    pub database_role: Option<DatabaseRole>,
    /// The size that `stat` shows for a database with a write-ahead log.
    pub checkpointed_size: Option<u64>,
    /// The slot key of the shapefile whose edit in progress owns this inode.
    pub shapefile_key: Option<String>,
}

impl InodeState {
    fn new(path: DrivePath, metadata: Metadata) -> Self {
        Self {
            path,
            saved: None,
            reserved_file_id: None,
            metadata,
            changed_extended_attributes: None,
            is_detached: false,
            is_scratch_file: false,
            is_temporary: false,
            has_deferred_attributes: false,
            is_awaiting_lease: false,
            kept_copy: None,
            has_other_serial_numbers: false,
            database_role: None,
            checkpointed_size: None,
            shapefile_key: None,
        }
    }

    /// Returns whether this mount has neither deleted nor replaced the file.
    pub fn is_at_path(&self) -> bool {
        !self.is_detached
    }

    /// Returns false if the inode is known to be an entry of another directory than the one with `directory_id`.
    pub fn may_be_entry_of(&self, directory_id: DirectoryId) -> bool {
        let file_id = self.saved.as_ref().map(|saved| &saved.file_id).or(self.reserved_file_id.as_ref());
        file_id.is_none_or(|file_id| file_id.get_directory() == directory_id)
    }

    pub fn set_path(&mut self, path: DrivePath) {
        if let Some(saved) = &mut self.saved {
            Arc::make_mut(saved).path = path.clone();
        }
        self.path = path;
    }
}

impl From<VersionInfo> for InodeState {
    fn from(version: VersionInfo) -> Self {
        let state = Self::new(version.path.clone(), Metadata::from(&version));
        Self { saved: Some(Arc::new(version)), ..state }
    }
}

pub struct Inode {
    pub number: INodeNo,
    /// The value of `st_ino`. It is the number of the first inode among the spellings of one version's path.
    pub serial_number: INodeNo,
    pub state: Mutex<InodeState>,
    /// Present while the file is open for writing. Every change of the inode on the drive holds the write lock.
    pub writer: RwLock<Option<Box<Writer>>>,
    /// The calls of `open` for writing that hold or wait for that lock.
    pub opening_count: AtomicUsize,
}

impl Inode {
    fn new(number: INodeNo, serial_number: INodeNo, state: InodeState) -> Self {
        Self { number, serial_number, state: Mutex::new(state), writer: RwLock::default(), opening_count: 0.into() }
    }

    pub fn get_state(&self) -> InodeState {
        self.state.lock().clone()
    }

    pub fn get_path(&self) -> DrivePath {
        self.state.lock().path.clone()
    }

    pub fn is_directory(&self) -> bool {
        self.state.lock().metadata.kind == FileKind::Directory
    }

    /// Returns the ID that a directory keeps when it is moved. The root has none, since it cannot move.
    pub fn get_directory_id(&self) -> Option<String> {
        self.state.lock().saved.as_ref()?.directory_id.clone()
    }

    /// Returns the directory ID that the file IDs of this directory's entries have.
    pub fn get_id_for_entries(&self) -> DirectoryId {
        self.get_directory_id().and_then(|text| text.parse().ok()).unwrap_or(DirectoryId::ROOT)
    }

    pub fn get_saved_version(&self) -> Option<Arc<VersionInfo>> {
        self.state.lock().saved.clone()
    }

    /// Returns whether both inodes are versions or spellings of a file that this mount has neither deleted nor replaced.
    pub fn is_same_file(&self, other: &Self) -> bool {
        let get_key = |inode: &Self| {
            let state = inode.state.lock();
            state.is_at_path().then(|| state.path.fold())
        };
        get_key(self).is_some_and(|key| Some(key) == get_key(other))
    }

    pub fn set_saved_version(&self, version: VersionInfo) {
        let mut state = self.state.lock();
        (state.metadata, state.has_deferred_attributes) = (Metadata::from(&version), false);
        state.changed_extended_attributes = None;
        state.saved = Some(Arc::new(VersionInfo { replicas: Vec::new(), ..version }));
    }

    /// Returns whether this mount is changing the file, and so knows it better than the peer does.
    pub fn is_being_changed(&self) -> bool {
        match self.writer.try_read() {
            Ok(writer) => writer.as_ref().is_some_and(|writer| writer.is_active()),
            Err(_) => !self.state.lock().is_awaiting_lease,
        }
    }

    /// As [`Self::is_being_changed`], but waits for the lock of the writer. The late release of a closed handle and the save
    /// of deferred attributes hold it too.
    pub async fn has_active_writer(&self) -> bool {
        self.is_being_changed() && self.writer.read().await.as_ref().is_some_and(|writer| writer.is_active())
    }

    pub fn has_pending_changes(&self) -> bool {
        self.writer.try_read().is_ok_and(|writer| writer.as_ref().is_some_and(|writer| writer.has_changes()))
    }

    /// Returns whether the file has pending changes that no lease protects from a colleague's save.
    pub fn has_unleased_changes(&self) -> bool {
        let is_unleased = |writer: &Writer| writer.is_active() && writer.get_lease_epoch().is_none();
        self.writer.try_read().is_ok_and(|writer| writer.as_deref().is_some_and(is_unleased))
    }
}

pub struct InodeTable {
    /// Each inode with the number of references that the kernel holds.
    by_number: HashMap<INodeNo, (Arc<Inode>, u64)>,
    /// The inode to which each path leads, by [`create_path_key`].
    by_path: BTreeMap<(String, String), Arc<Inode>>,
    /// The first inode of each directory that the kernel still has, by directory ID.
    by_directory_id: HashMap<String, Arc<Inode>>,
    /// The kernel forgets the inode of a new version at once and looks it up again, when the peer may have died.
    forgotten_versions: LruCache<DrivePath, Arc<VersionInfo>>,
    /// The number and the serial number that each version had when the kernel forgot its file, by file ID and etag. Programs
    /// take another serial number for another file.
    forgotten_numbers: LruCache<(FileId, Etag), (INodeNo, INodeNo)>,
    next_number: u64,
    /// The entry of an inode expires when its path no longer leads to it.
    kernel_entries: Arc<KernelEntries>,
}

impl InodeTable {
    pub fn new(root_metadata: Metadata, kernel_entries: Arc<KernelEntries>) -> Self {
        let mut table = Self {
            by_number: HashMap::new(),
            by_path: BTreeMap::new(),
            by_directory_id: HashMap::new(),
            forgotten_versions: LruCache::new(MAX_FORGOTTEN_VERSIONS),
            forgotten_numbers: LruCache::new(MAX_FORGOTTEN_NUMBERS),
            next_number: INodeNo::ROOT.0,
            kernel_entries,
        };
        table.insert_inode(DrivePath::ROOT, root_metadata);
        table
    }

    pub fn get_inode(&self, number: INodeNo) -> Result<Arc<Inode>, Errno> {
        self.by_number.get(&number).map(|(inode, _)| Arc::clone(inode)).ok_or(Errno::ESTALE)
    }

    pub fn get_inode_count(&self) -> usize {
        self.by_number.len()
    }

    /// Returns the inodes of all spellings of `path`.
    pub fn list_spellings(&self, path: &DrivePath) -> Vec<Arc<Inode>> {
        let folded_path = path.fold();
        let spellings = self.by_path.range((folded_path.clone(), String::new())..);
        spellings.take_while(|((key, _), _)| *key == folded_path).map(|(_, inode)| Arc::clone(inode)).collect()
    }

    pub fn find_inode(&self, path: &DrivePath) -> Option<Arc<Inode>> {
        self.by_path.get(&create_path_key(path)).cloned()
    }

    /// Returns the inode that the spellings of the directory `path` share.
    pub fn find_directory(&self, path: &DrivePath) -> Option<Arc<Inode>> {
        self.list_spellings(path).into_iter().filter(|inode| inode.is_directory()).min_by_key(|inode| inode.number.0)
    }

    pub fn find_directory_by_id(&self, directory_id: &str) -> Option<Arc<Inode>> {
        self.by_directory_id.get(directory_id).filter(|inode| inode.state.lock().is_at_path()).cloned()
    }

    /// Returns the directory that has `inode`, also if its path is outdated.
    pub fn find_parent(&self, inode: &Inode) -> Option<Arc<Inode>> {
        // A file ID is a directory ID and a name hash of the same length.
        let find_by_id =
            |saved: Arc<VersionInfo>| self.find_directory_by_id(&saved.file_id.get_directory().to_string());
        inode
            .get_saved_version()
            .and_then(find_by_id)
            .or_else(|| self.find_directory(&inode.get_path().split_last()?.0))
    }

    /// Returns the inode that the kernel has at `path`.
    pub fn find_entry(&self, path: &DrivePath) -> Option<Arc<Inode>> {
        self.find_inode(path).or_else(|| self.find_directory(path))
    }

    /// Returns whether the path of `inode` still leads to it.
    pub fn is_linked(&self, inode: &Inode) -> bool {
        self.find_inode(&inode.get_path()).is_some_and(|current| current.number == inode.number)
    }

    /// Gives a moved directory `path`, and its other spellings and all inodes below it their new paths. Inodes of another
    /// directory that has had its old path stay where they are.
    pub fn move_tree(&mut self, directory: &Arc<Inode>, path: &DrivePath) {
        let old_path = directory.get_path();
        let inodes = self.by_number.values().map(|(inode, _)| (inode.get_path(), Arc::clone(inode)));
        let mut inodes = Vec::from_iter(inodes.filter(|(inode_path, _)| inode_path.starts_with(&old_path)));
        inodes.sort_by_cached_key(|(inode_path, inode)| (inode_path.iterate_names().count(), inode.number.0));
        let mut directory_ids: HashMap<String, Vec<DirectoryId>> = HashMap::new();
        for (inode_path, inode) in inodes {
            let names = Vec::from_iter(inode_path.iterate_names().skip(old_path.iterate_names().count()));
            let is_moved = match inode_path.split_last().filter(|_| !names.is_empty()) {
                None => inode.get_directory_id() == directory.get_directory_id(),
                Some((parent, _)) => (directory_ids.get(&parent.fold()).into_iter().flatten())
                    .any(|directory_id| inode.state.lock().may_be_entry_of(*directory_id)),
            };
            if !is_moved {
                continue;
            }
            if inode.is_directory() {
                directory_ids.entry(inode_path.fold()).or_default().push(inode.get_id_for_entries());
            }
            match names.into_iter().try_fold(path.clone(), |parent, name| parent.join(name)) {
                Ok(new_path) => self.update_path(&inode, new_path),
                Err(_) => self.unlink_path(&inode),
            }
        }
    }

    /// Records that `inode` is at `path` after the move of a directory. If it is a directory or a path led to it, `path`
    /// does now, unless the kernel has found the same directory there or a program is changing the file there.
    pub fn update_path(&mut self, inode: &Arc<Inode>, path: DrivePath) {
        let is_in_use = self.find_inode(&path).is_some_and(|other| {
            let is_same_directory = other.is_directory() && other.get_directory_id() == inode.get_directory_id();
            other.number != inode.number && (is_same_directory || other.is_being_changed())
        });
        let is_live_directory = inode.is_directory() && inode.state.lock().is_at_path();
        if (self.is_linked(inode) || is_live_directory) && !is_in_use {
            return self.move_inode(inode, path);
        }
        self.unlink_path(inode);
        inode.state.lock().set_path(path);
    }

    pub fn list_descendants(&self, directory: &DrivePath) -> Vec<Arc<Inode>> {
        // "0" follows "/" in ASCII.
        let [start, end] = ["/", "0"].map(|suffix| (directory.fold() + suffix, String::new()));
        self.by_path.range(start..end).map(|(_, inode)| Arc::clone(inode)).collect()
    }

    /// Returns the serial number that another spelling of the path of the file `version` has.
    pub fn find_serial_number(&self, path: &DrivePath, version: &VersionInfo) -> Option<INodeNo> {
        let mut inodes = self.list_spellings(path).into_iter();
        let inode = inodes.find(|inode| inode.get_saved_version().is_some_and(|saved| saved.etag == version.etag))?;
        (version.kind == FileKind::File).then_some(inode.serial_number)
    }

    /// Gives `path` a new inode with one reference and no saved version.
    pub fn insert_inode(&mut self, path: DrivePath, metadata: Metadata) -> Arc<Inode> {
        let inode = self.create_inode(path, metadata, None);
        self.link_new_inode(inode)
    }

    /// Returns an inode without references, to which no path leads.
    pub fn create_inode(&mut self, path: DrivePath, metadata: Metadata, serial_number: Option<INodeNo>) -> Arc<Inode> {
        let number = INodeNo(self.next_number);
        self.next_number += 1;
        Arc::new(Inode::new(number, serial_number.unwrap_or(number), InodeState::new(path, metadata)))
    }

    fn link_new_inode(&mut self, inode: Arc<Inode>) -> Arc<Inode> {
        let inode = self.add_reference(inode);
        self.move_inode(&inode, inode.get_path());
        inode
    }

    /// Returns the inode for the peer's answer `version` at `path`, with one more reference.
    pub fn resolve_version(&mut self, path: DrivePath, version: VersionInfo) -> Arc<Inode> {
        let Some(inode) = self.find_inode(&path).filter(|inode| is_still_valid(inode, &version)) else {
            let serial_number = self.find_serial_number(&path, &version);
            let metadata = Metadata::from(&version);
            let inode = match self.forgotten_numbers.remove(&(version.file_id, version.etag)) {
                Some((number, earlier_serial_number)) => {
                    let state = InodeState::new(path, metadata);
                    Arc::new(Inode::new(number, serial_number.unwrap_or(earlier_serial_number), state))
                }
                None => self.create_inode(path, metadata, serial_number),
            };
            if let Some(directory_id) =
                version.directory_id.clone().filter(|id| self.find_directory_by_id(id).is_none())
            {
                self.by_directory_id.insert(directory_id, Arc::clone(&inode));
            }
            inode.set_saved_version(version);
            return self.link_new_inode(inode);
        };
        let is_new_version = inode.get_saved_version().is_some_and(|saved| saved.etag != version.etag);
        if version.kind == FileKind::Directory && is_new_version && !inode.is_being_changed() {
            inode.set_saved_version(version);
        }
        self.add_reference(inode)
    }

    /// Returns the inode at `path` with one more reference, if this mount is changing it.
    pub fn resolve_local_change(&mut self, path: &DrivePath) -> Option<Arc<Inode>> {
        self.find_inode(path).filter(|inode| inode.is_being_changed()).map(|inode| self.add_reference(inode))
    }

    /// Returns the inode of the last version that `path` is known to have had, with one more reference.
    pub fn resolve_last_known(&mut self, path: DrivePath) -> Option<Arc<Inode>> {
        if let Some(inode) = self.find_inode(&path) {
            return Some(self.add_reference(inode));
        }
        let version = self.forgotten_versions.remove(&path)?;
        Some(self.resolve_version(path, Arc::unwrap_or_clone(version)))
    }

    /// Records the peer's answer that `path` does not exist. An inode newer than `deletion_version` raced with it.
    pub fn record_absence(&mut self, path: &DrivePath, deletion_version: Option<u64>) {
        self.forgotten_versions.remove(path);
        if let Some(inode) = self.find_inode(path).filter(|inode| !inode.is_being_changed())
            && inode.get_saved_version().is_some_and(|saved| Some(saved.version) < deletion_version)
        {
            self.unlink_path(&inode);
        }
    }

    pub fn add_reference(&mut self, inode: Arc<Inode>) -> Arc<Inode> {
        self.by_number.entry(inode.number).or_insert((Arc::clone(&inode), 0)).1 += 1;
        inode
    }

    pub fn remove_references(&mut self, number: INodeNo, removed_count: u64) {
        let Some((_, reference_count)) = self.by_number.get_mut(&number) else { return };
        *reference_count = reference_count.saturating_sub(removed_count);
        if *reference_count > 0 {
            return;
        }
        self.kernel_entries.remove_entry(number);
        let Some((inode, _)) = self.by_number.remove(&number) else { return };
        if let Some(directory_id) = inode.get_directory_id()
            && self.by_directory_id.get(&directory_id).is_some_and(|indexed| indexed.number == number)
        {
            self.by_directory_id.remove(&directory_id);
        }
        if self.is_linked(&inode) {
            if let Some(version) = inode.get_saved_version() {
                self.forgotten_versions.insert(inode.get_path(), version);
            }
            self.detach_inode(&inode);
            // Inodes are told apart by their numbers, so one that is still in use keeps its own.
            if let Some(inode) = Arc::into_inner(inode)
                && let Some(version) = inode.get_saved_version().filter(|version| version.kind == FileKind::File)
            {
                let key = (version.file_id, version.etag);
                self.forgotten_numbers.insert(key, (inode.number, inode.serial_number));
            }
        }
    }

    pub fn detach_inode(&mut self, inode: &Inode) {
        self.unlink_path(inode);
        inode.state.lock().is_detached = true;
    }

    /// Makes the next lookup create a new inode. Unlike after [`Self::detach_inode`], a save is tried and refused.
    pub fn unlink_path(&mut self, inode: &Inode) {
        self.kernel_entries.expire_entry(inode.number);
        if self.is_linked(inode) {
            self.by_path.remove(&create_path_key(&inode.get_path()));
        }
    }

    /// Puts `inode` at `path`, and unlinks the inode that was there.
    pub fn move_inode(&mut self, inode: &Arc<Inode>, path: DrivePath) {
        if !self.by_number.contains_key(&inode.number) {
            return self.detach_inode(inode);
        }
        self.unlink_path(inode);
        self.forgotten_versions.remove(&path);
        if let Some(replaced) = self.by_path.insert(create_path_key(&path), Arc::clone(inode)) {
            self.kernel_entries.expire_entry(replaced.number);
        }
        let mut state = inode.state.lock();
        state.set_path(path);
        state.is_detached = false;
    }
}

/// Returns the folded and the spelled path, so that the spellings of one path are adjacent.
fn create_path_key(path: &DrivePath) -> (String, String) {
    (path.fold(), path.to_string())
}

/// A file's inode may be ahead of `version`: a lookup can race with a save, or show a pinned file's older version.
fn is_still_valid(inode: &Inode, version: &VersionInfo) -> bool {
    inode.is_being_changed() && !inode.is_directory()
        || inode.get_saved_version().is_some_and(|saved| match (saved.kind, version.kind) {
            (FileKind::Directory, FileKind::Directory) => saved.directory_id == version.directory_id,
            (FileKind::File, FileKind::File) => saved.file_id == version.file_id && saved.version >= version.version,
            _ => false,
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn derive_directory_id(name: &str) -> String {
        name.bytes().cycle().take(16).map(|byte| format!("{byte:02x}")).collect()
    }

    fn resolve_entry(table: &mut InodeTable, path: &str, parent_id: &str, directory_id: Option<&str>) -> Arc<Inode> {
        let version = VersionInfo {
            path: path.parse().unwrap(),
            file_id: derive_directory_id(parent_id).repeat(2).parse().unwrap(),
            kind: if directory_id.is_some() { FileKind::Directory } else { FileKind::File },
            directory_id: directory_id.map(derive_directory_id),
            ..VersionInfo::default()
        };
        table.resolve_version(version.path.clone(), version)
    }

    #[test]
    fn move_takes_all_spellings_of_a_directory_and_nothing_of_its_replacement() {
        let mut table = InodeTable::new(Metadata::from(&VersionInfo::default()), Arc::default());
        let inodes = [
            ("job", "root", Some("old")),
            ("JOB", "root", Some("old")),
            ("JOB/plan", "old", None),
            ("job/day", "old", None),
            ("job", "root", Some("new")),
            ("job/day", "new", None),
        ]
        .map(|(path, parent_id, directory_id)| resolve_entry(&mut table, path, parent_id, directory_id));
        table.move_tree(&inodes[0], &"done".parse().unwrap());
        let paths = inodes.map(|inode| inode.get_path().to_string());
        assert_eq!(paths, ["done", "done", "done/plan", "done/day", "job", "job/day"]);
    }

    #[test]
    fn forgotten_inode_is_resolved_without_the_peer_until_its_absence_is_known() {
        let version =
            VersionInfo { path: "plan".parse().unwrap(), etag: Etag::new(1, [0; 8]), ..VersionInfo::default() };
        let mut table = InodeTable::new(Metadata::from(&version), Arc::default());
        let inode = table.resolve_version(version.path.clone(), version.clone());
        table.remove_references(inode.number, 1);
        let inode = table.resolve_last_known(version.path.clone()).unwrap();
        assert_eq!(inode.get_saved_version().as_deref(), Some(&version));

        table.remove_references(inode.number, 1);
        table.record_absence(&version.path, Some(2));
        assert!(table.resolve_last_known(version.path).is_none());
    }
}
