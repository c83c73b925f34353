//! Opening directories, so that a `flock` of one excludes its other spellings.
//!
//! The kernel keeps such a lock by inode. A spelling has an inode of its own if its lookup may have been for a rename,
//! which is always so if the mount may not read system calls. A lock needs an open directory, so while one inode is open,
//! the `open` of another fails with `ESTALE`. The kernel repeats it, and that lookup gets the open inode.

use std::collections::HashMap;
use std::sync::Arc;

use fuser::{Errno, FileHandle, INodeNo};
use hashlink::LruCache;
use meshdrive_core::path::DrivePath;

use super::listing::DirectoryListing;
use super::{MAX_RECENT_CALLERS, Volume};
use crate::inodes::Inode;
use crate::processes::proc_files::are_inodes_unlocked;

type SharedListing = Arc<tokio::sync::Mutex<DirectoryListing>>;

pub struct OpenDirectories {
    handles: HashMap<FileHandle, (INodeNo, SharedListing)>,
    /// For each thread whose `open` the kernel is repeating, the inode that it must get.
    redirections: LruCache<u32, Arc<Inode>>,
}

impl OpenDirectories {
    pub fn new() -> Self {
        Self { handles: HashMap::new(), redirections: LruCache::new(MAX_RECENT_CALLERS) }
    }

    pub fn get_listing(&self, handle: FileHandle) -> Option<SharedListing> {
        self.handles.get(&handle).map(|(_, listing)| Arc::clone(listing))
    }

    /// Returns the inode number of each handle.
    pub fn iterate_numbers(&self) -> impl Iterator<Item = INodeNo> {
        self.handles.values().map(|(number, _)| *number)
    }

    fn is_open(&self, inode: &Inode) -> bool {
        self.iterate_numbers().any(|number| number == inode.number)
    }
}

impl Volume {
    pub async fn open_directory(&self, thread_id: u32, inode: Arc<Inode>) -> Result<FileHandle, Errno> {
        let handle = self.allocate_handle();
        let open_numbers = {
            let mut directories = self.open_directories.lock();
            let is_repetition = directories.redirections.remove(&thread_id).is_some();
            let mut spellings = self.inodes.lock().list_spellings(&inode.get_path());
            spellings.retain(|other| other.number != inode.number && directories.is_open(other));
            if let Some(spelling) = spellings.first().filter(|_| !is_repetition) {
                directories.redirections.insert(thread_id, Arc::clone(spelling));
                return Err(Errno::ESTALE);
            }
            directories.handles.insert(handle, (inode.number, Arc::default()));
            Vec::from_iter(spellings.iter().map(|spelling| spelling.number))
        };
        // No lookup preceded the repetition, so the path is `.`, and only a refusal can keep the lock exclusive.
        if !open_numbers.is_empty() && !are_inodes_unlocked(self.mount_point.clone(), open_numbers).await {
            self.release_directory(handle);
            return Err(Errno::EBUSY);
        }
        Ok(handle)
    }

    pub fn release_directory(&self, handle: FileHandle) {
        self.open_directories.lock().handles.remove(&handle);
    }

    /// Returns the open inode of the directory `path` with one more reference, if the thread repeats an `open` of it.
    pub(super) fn resolve_redirection(&self, thread_id: u32, path: &DrivePath) -> Option<Arc<Inode>> {
        let directories = self.open_directories.lock();
        let is_valid = |inode: &&Arc<Inode>| inode.get_path().fold() == path.fold() && directories.is_open(inode);
        let inode = Arc::clone(directories.redirections.peek(&thread_id).filter(is_valid)?);
        let mut inodes = self.inodes.lock();
        inodes.is_linked(&inode).then(|| inodes.add_reference(inode))
    }
}
