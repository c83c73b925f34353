//! The state of one mount, and the resolution of names. Each submodule adds one group of operations.

mod attributes;
mod bases;
mod calls;
mod closing;
mod content;
mod copying;
mod creating;
mod databases;
mod deferred_attributes;
mod entries;
mod gateway;
mod leases;
mod listing;
mod moved_directories;
mod open_directories;
mod opening;
mod qgis;
mod recent_calls;
mod renaming;
mod replaced_directories;
mod retrying;
mod saving;
mod serial_numbers;
mod shapefiles;
mod tree_copies;
mod volume_moves;
mod watching;
mod working_directories;

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo, Notifier};
use hashlink::LruCache;
use meshdrive_client::shapefile::PartName;
use meshdrive_core::interface::{Drive, DriveError, DriveResult, FileKind, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use tokio::sync::{Notify, OwnedRwLockReadGuard, RwLock};
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

pub use self::attributes::AttributeChanges;
#[cfg(test)]
pub use self::calls::Entry;
use self::content::ContentChange;
use self::creating::Creations;
use self::gateway::Gateway;
pub use self::gateway::{ChangeNotification, GatewayOptions};
pub use self::listing::{ListedEntry, UNKNOWN_INODE, select_file_type};
use self::open_directories::OpenDirectories;
use self::opening::Reopening;
use self::recent_calls::RecentCalls;
use self::shapefiles::Shapefiles;
use self::tree_copies::TreeCopies;
use self::volume_moves::VolumeMoves;
pub use self::watching::MIN_CACHED_NAME_COUNT;
use self::watching::Watch;
use crate::UnsavedStore;
use crate::base_store::BaseStore;
use crate::block_cache::BlockCache;
use crate::draft::Draft;
use crate::error::MountResult;
use crate::history::CallerHistory;
use crate::inodes::database::Database;
use crate::inodes::{Inode, InodeTable, Metadata};
use crate::kernel_entries::KernelEntries;
use crate::lease_records::LeaseRecords;
use crate::listed_versions::ListedVersions;
use crate::locks::LockTable;
use crate::metadata_cache::MetadataCache;
use crate::peer_view::{PeerControl, PeerView};
use crate::prefetch::Prefetcher;
use crate::processes::{Caller, ProcessTable};
use crate::recent_drafts::RecentDrafts;

/// The bound of each table that has an entry for a recent thread or process.
const MAX_RECENT_CALLERS: usize = 1024;
/// Enough for a program that deletes a whole tree before it writes its own copy of it.
const MAX_REMOVED_FILES: usize = 65_536;

/// One `open` of a file. Duplicated and inherited descriptors share it.
pub struct OpenFile {
    pub inode: Arc<Inode>,
    pub opener: Caller,
    pub flags: OFlags,
    /// Whether it counts among the handles of the inode's `Writer`. The handle that creates a file always does.
    pub is_writer: bool,
    /// Whether QGIS has opened it to load a layer, or GDAL to rewrite one. It then holds no lease.
    pub is_layer: bool,
    /// Whether its reads must bypass the kernel's cache.
    pub is_direct: bool,
    pub has_been_read: AtomicBool,
    read_bytes: AtomicU64,
    /// Whether the user has read only a part of its version.
    is_counting_reads: AtomicBool,
    /// The process ID that the kernel had allocated last when the file was opened for writing.
    last_process_id: Option<u32>,
    /// The processes that have changed the file through this handle and not closed it.
    writing_processes: Mutex<HashSet<i32>>,
    last_writing_thread: AtomicU32,
    has_been_written: AtomicBool,
    /// Whether a change through this handle, or its `O_TRUNC`, was no append.
    has_overwritten: AtomicBool,
    is_closed_by_opener: AtomicBool,
}

impl OpenFile {
    fn new(inode: Arc<Inode>, opener: Caller, flags: OFlags) -> Self {
        Self {
            inode,
            opener,
            flags,
            is_writer: false,
            is_layer: false,
            is_direct: false,
            has_been_read: false.into(),
            read_bytes: AtomicU64::default(),
            is_counting_reads: false.into(),
            last_process_id: None,
            writing_processes: Mutex::default(),
            last_writing_thread: AtomicU32::default(),
            has_been_written: false.into(),
            has_overwritten: flags.contains(OFlags::TRUNC).into(),
            is_closed_by_opener: false.into(),
        }
    }

    /// Describes the `open` that has created the file, whose content the opener therefore knows.
    fn from_creation(inode: Arc<Inode>, opener: Caller, flags: OFlags) -> Self {
        Self { is_writer: true, has_been_read: true.into(), ..Self::new(inode, opener, flags) }
    }

    /// Linux truncates a file also through a read-only `open`.
    pub fn is_writable(&self) -> bool {
        self.flags.intersects(OFlags::WRONLY | OFlags::RDWR | OFlags::TRUNC)
    }

    /// Returns whether a write at `offset` adds to the end of `draft`. `fcntl` can clear `O_APPEND` after the `open`.
    fn is_append(&self, offset: u64, draft: &Draft) -> bool {
        self.flags.contains(OFlags::APPEND) && offset >= draft.get_size()
    }

    /// Returns whether `change` of `draft` overwrites content that this handle has not read.
    fn is_blind_write(&self, change: ContentChange, draft: &Draft) -> bool {
        !self.has_been_read.load(Ordering::Relaxed)
            && !matches!(change, ContentChange::Write { offset, .. } if self.is_append(offset, draft))
    }
}

/// Prevents this mount from renaming a directory.
pub type RenameGuard = Arc<OwnedRwLockReadGuard<()>>;

type OpenFiles = HashMap<FileHandle, Arc<OpenFile>>;

pub struct Volume {
    /// For the tasks that end idle leases and edits.
    shared_self: Weak<Self>,
    /// Set once the drive is mounted.
    pub notifier: OnceLock<Notifier>,
    /// Set if Samba is the only caller.
    gateway: OnceLock<Gateway>,
    pub drive: Arc<dyn Drive>,
    pub processes: Arc<dyn ProcessTable>,
    mount_point: PathBuf,
    timeout: Duration,
    pub unsaved: UnsavedStore,
    /// Signals a new edit for [`Self::retry_unreported_edits`].
    retry_request: Notify,
    /// The tasks that an unmount waits for.
    pub deferred_saves: TaskTracker,
    peer_view: Arc<PeerView>,
    lease_records: Arc<LeaseRecords>,
    pub locks: LockTable,
    blocks: BlockCache,
    prefetcher: Prefetcher,
    recent_drafts: RecentDrafts,
    pub inodes: Mutex<InodeTable>,
    history: CallerHistory,
    recent_calls: RecentCalls,
    /// When each directory was found to have left or reached a folded path by a colleague's rename.
    directory_move_times: Mutex<LruCache<String, Instant>>,
    /// By thread and path.
    first_serial_numbers: Mutex<LruCache<(u32, DrivePath), INodeNo>>,
    pub listed_versions: Mutex<ListedVersions>,
    /// It is locked after `inodes`.
    pub metadata_cache: Mutex<MetadataCache>,
    pub kernel_entries: Arc<KernelEntries>,
    pub watch: Watch,
    open_files: Mutex<OpenFiles>,
    /// It is locked before `inodes`.
    open_directories: Mutex<OpenDirectories>,
    next_handle: AtomicU64,
    /// The rename of a directory holds it exclusively, and each other change of a name and each `open` for writing
    /// shares it. So no such call uses an outdated path, and no two calls lock several inodes in opposite orders.
    pub rename_lock: Arc<RwLock<()>>,
    /// The threads whose `open` the kernel is repeating.
    reopening_threads: Mutex<LruCache<u32, Reopening>>,
    pub creations: Creations,
    pub tree_copies: TreeCopies,
    volume_moves: VolumeMoves,
    /// The database that each thread used last at each path.
    database_threads: Mutex<LruCache<(u32, DrivePath), Weak<Database>>>,
    shapefiles: Shapefiles,
}

impl Volume {
    pub fn new(
        (drive, control): (Arc<dyn Drive>, Arc<dyn PeerControl>),
        processes: Arc<dyn ProcessTable>,
        mount_point: PathBuf,
        unsaved: UnsavedStore,
        bases: Arc<BaseStore>,
        lease_records: Arc<LeaseRecords>,
        timeout: Duration,
    ) -> Arc<Self> {
        let kernel_entries = Arc::<KernelEntries>::default();
        let peer_view = Arc::new(PeerView::new(drive.clone(), control, bases.clone(), timeout));
        Arc::new_cyclic(|shared_self| Self {
            shared_self: shared_self.clone(),
            notifier: OnceLock::new(),
            gateway: OnceLock::new(),
            database_threads: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            shapefiles: Shapefiles::new(),
            retry_request: Notify::new(),
            deferred_saves: TaskTracker::new(),
            locks: LockTable::default(),
            blocks: BlockCache::new(drive.clone(), timeout),
            prefetcher: Prefetcher::new(drive.clone(), timeout),
            inodes: Mutex::new(InodeTable::new(create_metadata(FileKind::Directory, 0o755), kernel_entries.clone())),
            metadata_cache: Mutex::new(MetadataCache::new()),
            kernel_entries,
            watch: Watch::default(),
            recent_drafts: RecentDrafts::new(),
            history: CallerHistory::new(&unsaved, bases, peer_view.clone(), lease_records.own_peer.clone()),
            peer_view,
            recent_calls: RecentCalls::new(),
            lease_records,
            directory_move_times: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            first_serial_numbers: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            listed_versions: Mutex::new(ListedVersions::new()),
            open_files: Mutex::default(),
            open_directories: Mutex::new(OpenDirectories::new()),
            rename_lock: Default::default(),
            next_handle: AtomicU64::new(1),
            reopening_threads: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            creations: Creations::new(),
            tree_copies: TreeCopies::new(),
            volume_moves: VolumeMoves::new(),
            drive,
            processes,
            mount_point,
            timeout,
            unsaved,
        })
    }

    fn get_shared(&self) -> Arc<Self> {
        self.shared_self.upgrade().expect("a volume exists only in an `Arc`")
    }

    pub fn get_inode(&self, number: INodeNo) -> Result<Arc<Inode>, Errno> {
        self.inodes.lock().get_inode(number)
    }

    pub fn get_child_path(&self, parent: INodeNo, name: &OsStr) -> MountResult<DrivePath> {
        Ok(self.get_inode(parent)?.get_path().join(name.to_str().ok_or(Errno::EILSEQ)?)?)
    }

    /// Updates the times of a directory whose entries this mount changed. They are not saved: that would add a
    /// commit to each change, in a log that all writers of the directory share.
    pub fn touch_directory(&self, directory: INodeNo) {
        if let Ok(inode) = self.get_inode(directory) {
            let metadata = &mut inode.state.lock().metadata;
            metadata.modified_ns = get_current_time();
            metadata.changed_ns = metadata.modified_ns;
        }
    }

    /// Returns the inode that the thread sees at `path`, with one more reference.
    async fn look_up_entry(&self, thread_id: u32, path: DrivePath) -> MountResult<Arc<Inode>> {
        match (self.look_up_database_file(thread_id, &path).await, PartName::parse(&path)) {
            (Some(result), _) => result,
            (None, Some(name)) => self.look_up_part(thread_id, path, &name).await,
            (None, None) => self.look_up_path(thread_id, path).await,
        }
    }

    /// Returns the inode that is linked at `path`, with one more reference.
    async fn look_up_path(&self, thread_id: u32, path: DrivePath) -> MountResult<Arc<Inode>> {
        if let Some(inode) = self.resolve_redirection(thread_id, &path) {
            return Ok(inode);
        }
        let shared_path = self.inodes.lock().find_directory(&path).map(|directory| directory.get_path());
        if let Some(shared_path) = shared_path.filter(|shared_path| *shared_path != path)
            && !self.is_gateway()
            && !self.processes.may_be_renaming(thread_id).await
        {
            let inode = self.look_up_spelling(thread_id, shared_path).await?;
            if inode.is_directory() {
                return Ok(inode);
            }
            self.inodes.lock().remove_references(inode.number, 1);
        }
        self.look_up_spelling(thread_id, path).await
    }

    async fn look_up_spelling(&self, thread_id: u32, path: DrivePath) -> MountResult<Arc<Inode>> {
        let prefer_pinned = !self.reopening_threads.lock().contains_key(&thread_id);
        let result = self.resolve_path(&path, prefer_pinned).await;
        self.record_lookup(thread_id, result.as_deref().ok());
        match result {
            // The kernel looks up both names before a rename. If that failed, the mount would never learn of the save,
            // and could not keep its temporary file. `open` still asks the peer.
            Err(error @ (DriveError::Unavailable(_) | DriveError::CatchingUp(_) | DriveError::Overloaded(_))) => {
                self.metadata_cache.lock().advance_epoch();
                Ok(self.inodes.lock().resolve_last_known(path).ok_or(error)?)
            }
            result => Ok(result?),
        }
    }

    async fn resolve_path(&self, path: &DrivePath, prefer_pinned: bool) -> DriveResult<Arc<Inode>> {
        let linked_inode = self.inodes.lock().find_inode(path);
        if let Some(inode) = linked_inode {
            self.unlink_if_superseded(&inode).await;
        }
        if let Some(inode) = self.inodes.lock().resolve_local_change(path) {
            return Ok(inode);
        }
        let recent_version = self.listed_versions.lock().take_version(path);
        let listed_version = self.find_cached_version(path).or(recent_version);
        if let Some(version) = listed_version.filter(|version| prefer_pinned && self.peer_view.record_version(version))
        {
            self.refresh_linked_database(path, &version).await;
            self.unlink_if_undone(path, &version).await;
            self.follow_revealed_moves(path, Ok(&version)).await;
            return Ok(self.inodes.lock().resolve_version(path.clone(), version));
        }
        let result = self.peer_view.get_info(path, prefer_pinned).await;
        if let Ok(version) = &result {
            if self.is_hidden_spelling(path, version) {
                return Err(DriveError::NotFound { detail: format!("{path} has another spelling"), version: None });
            }
            self.refresh_linked_database(path, version).await;
            self.unlink_if_undone(path, version).await;
        }
        if matches!(result, Err(DriveError::NotFound { .. })) && self.inodes.lock().find_directory(path).is_some() {
            self.directory_move_times.lock().insert(path.fold(), Instant::now());
        }
        self.follow_revealed_moves(path, result.as_ref()).await;
        let mut inodes = self.inodes.lock();
        if let Err(DriveError::NotFound { version, .. }) = &result {
            inodes.record_absence(path, *version);
        }
        Ok(inodes.resolve_version(path.clone(), result?))
    }

    /// A lookup keeps an inode that is ahead of the peer's `answer`, but not one whose version no longer exists.
    async fn unlink_if_undone(&self, path: &DrivePath, answer: &VersionInfo) {
        let Some(inode) = self.inodes.lock().find_inode(path) else { return };
        if let Some(saved) = inode.get_saved_version().filter(|saved| saved.kind == FileKind::File)
            && self.peer_view.is_undone(&saved, answer).await
            && inode.get_saved_version() == Some(saved)
            && !inode.is_being_changed()
        {
            self.inodes.lock().unlink_path(&inode);
        }
    }

    /// A writer that has lost its lease must not hide a colleague's save behind its pending changes.
    async fn unlink_if_superseded(&self, inode: &Inode) {
        if inode.has_unleased_changes()
            && let Ok(newest) = self.peer_view.find_info(&inode.get_path()).await
            && inode.has_unleased_changes()
            && newest.map(|newest| newest.etag) != inode.get_saved_version().map(|saved| saved.etag)
        {
            self.inodes.lock().unlink_path(inode);
        }
    }

    async fn describe_lease_holder(&self, path: &DrivePath) -> MountResult<String> {
        let holder = self.drive.get_lease_holder(path, self.timeout).await?.ok_or(Errno::ENODATA)?;
        Ok(format!("{} on {}", holder.member, holder.peer))
    }

    fn create_write_options(&self, base: Option<&VersionInfo>) -> WriteOptions {
        WriteOptions { base_etag: base.map(|base| base.etag), timeout: self.timeout, ..WriteOptions::default() }
    }

    fn allocate_handle(&self) -> FileHandle {
        FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed))
    }

    /// Records that this mount saved `version` as the successor of the inode's version.
    fn advance_inode(&self, inode: &Inode, version: VersionInfo) {
        self.record_own_version(inode, &version);
        inode.set_saved_version(version);
    }

    /// As [`Self::advance_inode`], for an inode whose size and times are those of pending changes.
    fn advance_base(&self, inode: &Inode, version: VersionInfo) {
        self.record_own_version(inode, &version);
        inode.state.lock().saved = Some(Arc::new(version));
    }

    fn record_own_version(&self, inode: &Inode, version: &VersionInfo) {
        if let Some(old_version) = inode.get_saved_version().filter(|_| version.kind == FileKind::File) {
            self.history.record_own_change(old_version.etag, version);
        }
        self.listed_versions.lock().invalidate_all();
        self.invalidate_listing_of(&version.path);
        self.peer_view.record_version(version);
    }
}

/// Returns the time in nanoseconds since 1970.
pub fn get_current_time() -> i64 {
    jiff::Timestamp::now().as_nanosecond().try_into().unwrap_or(i64::MAX)
}

fn create_metadata(kind: FileKind, mode: u32) -> Metadata {
    let now = get_current_time();
    Metadata { kind, is_symlink: false, size: 0, mode, modified_ns: now, changed_ns: now }
}
