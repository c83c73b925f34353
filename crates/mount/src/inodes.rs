//! The inodes that the kernel knows.
//!
//! A colleague's save gives a path a new inode, as if the file had been replaced by a rename. The kernel caches pages
//! by inode, so it never mixes two versions. Each spelling of a name has its own inode, because the kernel would
//! otherwise skip a rename that changes only letter case.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use fuser::{Errno, INodeNo};
use hashlink::LruCache;
use meshdrive_drive::{DrivePath, FileKind, VersionInfo};
use parking_lot::Mutex;
use tokio::sync::RwLock;

use crate::volume::Writer;

/// An entry is needed only between two consecutive lookups.
const MAX_FORGOTTEN_VERSIONS: usize = 256;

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
    pub metadata: Metadata,
    /// Whether this mount deleted or replaced the file. Its changes are then never saved.
    pub is_detached: bool,
    /// The etag with which a failed rename kept this file as an unsaved edit, so that a repetition keeps no second copy.
    pub kept_etag: Option<String>,
}

pub struct Inode {
    pub number: INodeNo,
    pub state: Mutex<InodeState>,
    /// Present while the file is open for writing. Every change of the inode on the drive holds the write lock.
    pub writer: RwLock<Option<Box<Writer>>>,
}

impl Inode {
    pub fn get_state(&self) -> InodeState {
        self.state.lock().clone()
    }

    pub fn get_path(&self) -> DrivePath {
        self.state.lock().path.clone()
    }

    pub fn get_saved_version(&self) -> Option<Arc<VersionInfo>> {
        self.state.lock().saved.clone()
    }

    pub fn set_saved_version(&self, version: VersionInfo) {
        let mut state = self.state.lock();
        state.metadata = Metadata::from(&version);
        state.saved = Some(Arc::new(VersionInfo { replicas: Vec::new(), ..version }));
    }

    /// Returns whether this mount is changing the file, and so knows it better than the peer does.
    pub fn is_being_changed(&self) -> bool {
        !self.writer.try_read().is_ok_and(|writer| writer.as_ref().is_none_or(|writer| !writer.is_active()))
    }
}

pub struct InodeTable {
    /// Each inode with the number of references that the kernel holds.
    by_number: HashMap<INodeNo, (Arc<Inode>, u64)>,
    /// The inode to which each path, as it was spelled, leads.
    by_path: BTreeMap<String, Arc<Inode>>,
    /// The kernel forgets the inode of a new version at once and looks it up again, when the peer may have died.
    forgotten_versions: LruCache<DrivePath, Arc<VersionInfo>>,
    next_number: u64,
}

impl InodeTable {
    pub fn new(root_metadata: Metadata) -> Self {
        let mut table = Self {
            by_number: HashMap::new(),
            by_path: BTreeMap::new(),
            forgotten_versions: LruCache::new(MAX_FORGOTTEN_VERSIONS),
            next_number: INodeNo::ROOT.0,
        };
        table.insert_inode(DrivePath::ROOT, root_metadata);
        table
    }

    pub fn get_inode(&self, number: INodeNo) -> Result<Arc<Inode>, Errno> {
        self.by_number.get(&number).map(|(inode, _)| Arc::clone(inode)).ok_or(Errno::ESTALE)
    }

    pub fn find_inode(&self, path: &DrivePath) -> Option<Arc<Inode>> {
        self.by_path.get(path.as_str()).cloned()
    }

    /// Returns whether the path of `inode` still leads to it.
    pub fn is_linked(&self, inode: &Inode) -> bool {
        self.find_inode(&inode.get_path()).is_some_and(|current| current.number == inode.number)
    }

    /// Puts the inode of a directory at `path`, and those below it at their new paths.
    pub fn move_tree(&mut self, directory: &Arc<Inode>, path: &DrivePath) {
        let old_path = directory.get_path();
        for inode in self.list_descendants(&old_path) {
            match format!("{path}{}", &inode.get_path().as_str()[old_path.as_str().len()..]).parse() {
                Ok(new_path) => self.move_inode(&inode, new_path),
                Err(_) => self.detach_inode(&inode),
            }
        }
        self.move_inode(directory, path.clone());
    }

    fn list_descendants(&self, directory: &DrivePath) -> Vec<Arc<Inode>> {
        // "0" follows "/" in ASCII.
        self.by_path
            .range(format!("{directory}/")..format!("{directory}0"))
            .map(|(_, inode)| Arc::clone(inode))
            .collect()
    }

    /// Gives `path` a new inode with one reference and no saved version.
    pub fn insert_inode(&mut self, path: DrivePath, metadata: Metadata) -> Arc<Inode> {
        let state =
            Mutex::new(InodeState { path: path.clone(), saved: None, metadata, is_detached: false, kept_etag: None });
        let inode = Arc::new(Inode { number: INodeNo(self.next_number), state, writer: RwLock::default() });
        self.next_number += 1;
        self.by_number.insert(inode.number, (Arc::clone(&inode), 1));
        self.move_inode(&inode, path);
        inode
    }

    /// Returns the inode for the peer's answer `version` at `path`, with one more reference.
    pub fn resolve_version(&mut self, path: DrivePath, version: VersionInfo) -> Arc<Inode> {
        let Some(inode) = self.find_inode(&path).filter(|inode| is_still_valid(inode, &version)) else {
            let inode = self.insert_inode(path, Metadata::from(&version));
            inode.set_saved_version(version);
            return inode;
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

    fn add_reference(&mut self, inode: Arc<Inode>) -> Arc<Inode> {
        self.by_number.entry(inode.number).or_insert((Arc::clone(&inode), 0)).1 += 1;
        inode
    }

    pub fn remove_references(&mut self, number: INodeNo, removed_count: u64) {
        let Some((_, reference_count)) = self.by_number.get_mut(&number) else { return };
        *reference_count = reference_count.saturating_sub(removed_count);
        if *reference_count == 0
            && let Some((inode, _)) = self.by_number.remove(&number)
        {
            if let Some(version) = inode.get_saved_version().filter(|_| self.is_linked(&inode)) {
                self.forgotten_versions.insert(inode.get_path(), version);
            }
            self.detach_inode(&inode);
        }
    }

    pub fn detach_inode(&mut self, inode: &Inode) {
        self.unlink_path(inode);
        inode.state.lock().is_detached = true;
    }

    /// Makes the next lookup create a new inode. Unlike after [`Self::detach_inode`], a save is tried and refused.
    pub fn unlink_path(&mut self, inode: &Inode) {
        if self.is_linked(inode) {
            self.by_path.remove(inode.get_path().as_str());
        }
    }

    /// Puts `inode` at `path`, and unlinks the inode that was there.
    pub fn move_inode(&mut self, inode: &Arc<Inode>, path: DrivePath) {
        self.detach_inode(inode);
        if !self.by_number.contains_key(&inode.number) {
            return;
        }
        self.forgotten_versions.remove(&path);
        self.by_path.insert(path.to_string(), Arc::clone(inode));
        let mut state = inode.state.lock();
        if let Some(saved) = &mut state.saved {
            Arc::make_mut(saved).path = path.clone();
        }
        (state.path, state.is_detached) = (path, false);
    }
}

/// A file's inode may be ahead of `version`: a lookup can race with a save, or show a pinned file's older version.
fn is_still_valid(inode: &Inode, version: &VersionInfo) -> bool {
    inode.is_being_changed()
        || inode.get_saved_version().is_some_and(|saved| match (saved.kind, version.kind) {
            (FileKind::Directory, FileKind::Directory) => true,
            (FileKind::File, FileKind::File) => saved.file_id == version.file_id && saved.version >= version.version,
            _ => false,
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forgotten_inode_is_resolved_without_the_peer_until_its_absence_is_known() {
        let version = VersionInfo { path: "plan".parse().unwrap(), etag: "1".to_owned(), ..VersionInfo::default() };
        let mut table = InodeTable::new(Metadata::from(&version));
        let inode = table.resolve_version(version.path.clone(), version.clone());
        table.remove_references(inode.number, 1);
        let inode = table.resolve_last_known(version.path.clone()).unwrap();
        assert_eq!(inode.get_saved_version().as_deref(), Some(&version));

        table.remove_references(inode.number, 1);
        table.record_absence(&version.path, Some(2));
        assert!(table.resolve_last_known(version.path).is_none());
    }
}
