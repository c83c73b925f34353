//! The state of one mount, and the resolution of names. Each submodule adds one group of operations.

mod attributes;
mod content;
mod entries;
mod listing;
mod opening;
mod renaming;
mod saving;

use std::collections::HashMap;
use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo};
use hashlink::LruCache;
use meshdrive_client::HttpDrive;
use meshdrive_drive::{
    Administration, Consistency, Drive, DriveError, DrivePath, DriveResult, FileKind, ReadOptions, VersionInfo,
    WriteOptions,
};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

pub use self::attributes::AttributeChanges;
use self::listing::DirectoryListing;
pub use self::listing::select_file_type;
use self::opening::{OpenFile, Reopening};
pub use self::saving::Writer;
use crate::UnsavedStore;
use crate::block_cache::BlockCache;
use crate::error::MountResult;
use crate::inodes::{Inode, InodeTable, Metadata};
use crate::listed_versions::ListedVersions;
use crate::opened_versions_file::OpenedVersionsFile;
use crate::processes::ProcessKey;
use crate::recent_drafts::RecentDrafts;

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The bound of each table that has an entry for a recent thread or process.
const MAX_RECENT_CALLERS: usize = 1024;

pub struct Volume {
    drive: HttpDrive,
    mount_point: PathBuf,
    timeout: Duration,
    pub unsaved: UnsavedStore,
    blocks: BlockCache,
    recent_drafts: RecentDrafts,
    pub inodes: Mutex<InodeTable>,
    pub opened_versions: OpenedVersionsFile,
    pub listed_versions: Mutex<ListedVersions>,
    open_files: Mutex<HashMap<FileHandle, Arc<OpenFile>>>,
    open_directories: Mutex<HashMap<FileHandle, Arc<tokio::sync::Mutex<DirectoryListing>>>>,
    next_handle: AtomicU64,
    /// Renames alone lock several inodes. That of a directory excludes all others, which rules out a deadlock.
    rename_lock: tokio::sync::RwLock<()>,
    /// The threads whose `open` the kernel is repeating.
    reopening_threads: Mutex<LruCache<u32, Reopening>>,
    /// The file that each process created last, which may be the temporary file of a save.
    last_created_files: Mutex<LruCache<ProcessKey, Weak<Inode>>>,
    /// Runs from the start of a mount without a ready peer until the peer is ready for the first time.
    offline_start: Option<AbortOnDropHandle<()>>,
}

impl Volume {
    pub async fn connect(
        drive: HttpDrive,
        mount_point: PathBuf,
        unsaved: UnsavedStore,
        timeout: Duration,
    ) -> DriveResult<Self> {
        let is_ready = drive.get_status().await?.ready;
        Ok(Self {
            offline_start: (!is_ready).then(|| AbortOnDropHandle::new(tokio::spawn(wait_until_ready(drive.clone())))),
            blocks: BlockCache::new(drive.clone(), timeout),
            inodes: Mutex::new(InodeTable::new(create_metadata(FileKind::Directory, 0o755))),
            recent_drafts: RecentDrafts::new(),
            opened_versions: OpenedVersionsFile::load(unsaved.get_directory(), &mount_point),
            listed_versions: Mutex::new(ListedVersions::new()),
            open_files: Mutex::default(),
            open_directories: Mutex::default(),
            rename_lock: Default::default(),
            next_handle: AtomicU64::new(1),
            reopening_threads: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            last_created_files: Mutex::new(LruCache::new(MAX_RECENT_CALLERS)),
            drive,
            mount_point,
            timeout,
            unsaved,
        })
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

    /// Returns the inode at `path`, with one more reference.
    pub async fn look_up_path(&self, thread_id: u32, path: DrivePath) -> MountResult<Arc<Inode>> {
        let prefer_pinned = !self.reopening_threads.lock().contains_key(&thread_id);
        let result = self.resolve_path(&path, prefer_pinned).await;
        self.record_lookup(thread_id, result.as_deref().ok());
        match result {
            // The kernel looks up both names before a rename. If that failed, the mount would never learn of the save,
            // and could not keep its temporary file. `open` still asks the peer.
            Err(error @ (DriveError::Unavailable(_) | DriveError::CatchingUp(_) | DriveError::Overloaded(_))) => {
                Ok(self.inodes.lock().resolve_last_known(path).ok_or(error)?)
            }
            result => Ok(result?),
        }
    }

    async fn resolve_path(&self, path: &DrivePath, prefer_pinned: bool) -> DriveResult<Arc<Inode>> {
        if let Some(inode) = self.inodes.lock().resolve_local_change(path) {
            return Ok(inode);
        }
        let listed_version = self.listed_versions.lock().take_version(path);
        if let Some(version) = listed_version.filter(|_| prefer_pinned) {
            return Ok(self.inodes.lock().resolve_version(path.clone(), version));
        }
        let result = self.drive.get_info(path, ReadOptions { prefer_pinned, ..self.create_read_options() }).await;
        let mut inodes = self.inodes.lock();
        if let Err(DriveError::NotFound { version, .. }) = &result {
            inodes.record_absence(path, *version);
        }
        Ok(inodes.resolve_version(path.clone(), result?))
    }

    pub async fn describe_lease_holder(&self, path: &DrivePath) -> MountResult<String> {
        let holder = self.drive.get_lease_holder(path, self.timeout).await?.ok_or(Errno::ENODATA)?;
        Ok(format!("{} on {}", holder.member, holder.peer))
    }

    /// A mount never returns to offline reads: a peer that restarts with an old disk would show older versions.
    fn create_read_options(&self) -> ReadOptions {
        let is_offline = self.offline_start.as_ref().is_some_and(|task| !task.is_finished());
        let consistency = if is_offline { Consistency::Offline } else { Consistency::Local };
        ReadOptions { consistency, timeout: self.timeout, ..ReadOptions::default() }
    }

    fn create_write_options(&self, base: Option<&VersionInfo>) -> WriteOptions {
        WriteOptions { base_etag: base.map(|base| base.etag.clone()), timeout: self.timeout, ..WriteOptions::default() }
    }

    fn allocate_handle(&self) -> FileHandle {
        FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed))
    }

    /// Records that this mount saved `version` as the successor of the inode's version.
    fn advance_inode(&self, inode: &Inode, version: VersionInfo) {
        match inode.get_saved_version() {
            Some(old_version) => self.opened_versions.lock().advance_version(&old_version, Some(&version)),
            None => self.opened_versions.lock().record_creation(&version),
        }
        self.listed_versions.lock().invalidate_all();
        inode.set_saved_version(version);
    }
}

async fn wait_until_ready(drive: HttpDrive) {
    while !drive.get_status().await.is_ok_and(|status| status.ready) {
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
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
