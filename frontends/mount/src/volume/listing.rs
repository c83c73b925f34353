//! Reading directories, from the cache or page by page.

use std::collections::BTreeMap;
use std::sync::Arc;

use fuser::{Errno, FileHandle, FileType, INodeNo};
use meshdrive_client::DirectoryPager;
use meshdrive_core::interface::{DirectoryEntry, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use tokio::time::Instant;

use super::Volume;
use super::tree_copies::may_be_unit_file;
use super::watching::MIN_CACHED_NAME_COUNT;
use crate::error::{MountError, MountResult};
use crate::inodes::database::DatabaseRole;
use crate::inodes::{Inode, InodeState};
use crate::listed_versions::convert_entry;
use crate::metadata_cache::{Epoch, ListingId, MAX_LISTED_ENTRIES};

/// The conventional number of an entry that has not been looked up. Some programs skip entries with the number 0.
pub const UNKNOWN_INODE: INodeNo = INodeNo(0xffff_ffff);

/// One entry, with the offset at which the listing continues after it.
pub struct ListedEntry<'a> {
    pub name: &'a str,
    pub file_type: FileType,
    pub number: INodeNo,
    pub next_offset: u64,
    /// For an entry that may stand for a lookup: what the peer has listed, and the epoch in which that is current.
    details: Option<(&'a DirectoryEntry, Epoch)>,
}

#[derive(Default)]
pub struct DirectoryListing {
    id: ListingId,
    /// The entries that precede `page`. An offset keeps its entry until the listing is rewound, since `seekdir` may return to it.
    earlier_entries: Vec<(String, FileType)>,
    /// How many of those are `.`, `..` and the files that are not saved yet. A page may name them again.
    local_entry_count: usize,
    page: Arc<[DirectoryEntry]>,
    /// Present unless the listing is from the cache, with the time of its first request. No page is older than that.
    pager: Option<(DirectoryPager, Instant)>,
    /// The entries of all pages so far, unless they are too many for the cache.
    entries: Option<Vec<DirectoryEntry>>,
}

impl DirectoryListing {
    fn set_page(&mut self, page: Arc<[DirectoryEntry]>) {
        let passed_entries =
            self.page.iter().map(|entry| (entry.name.clone(), select_file_type(entry.kind, entry.symlink)));
        self.earlier_entries.extend(passed_entries);
        let local_entries = &self.earlier_entries[..self.local_entry_count];
        let is_repeated = |entry: &DirectoryEntry| local_entries.iter().any(|(name, _)| *name == entry.name);
        self.page = match page.iter().any(is_repeated) {
            true => page.iter().filter(|entry| !is_repeated(entry)).cloned().collect(),
            false => page,
        };
    }
}

pub fn select_file_type(kind: FileKind, is_symlink: bool) -> FileType {
    match kind {
        FileKind::Directory => FileType::Directory,
        FileKind::File if is_symlink => FileType::Symlink,
        FileKind::File => FileType::RegularFile,
    }
}

impl Volume {
    /// Passes entries from `offset` to `add_entry` until it returns false. It gets none at the end of the directory.
    pub async fn read_directory(
        &self,
        thread_id: u32,
        directory: &Arc<Inode>,
        handle: FileHandle,
        offset: u64,
        mut add_entry: impl FnMut(ListedEntry) -> bool,
    ) -> MountResult<()> {
        let listing = self.open_directories.lock().get_listing(handle).ok_or(Errno::EBADF)?;
        let mut listing = listing.lock().await;
        if offset == 0 || listing.earlier_entries.is_empty() {
            let mut local_entries = Vec::from([".", ".."].map(|name| (name.to_owned(), FileType::Directory)));
            local_entries.extend(self.list_new_files(directory).into_iter().map(|name| (name, FileType::RegularFile)));
            let (local_entry_count, earlier_entries) = (local_entries.len(), local_entries);
            *listing = DirectoryListing { earlier_entries, local_entry_count, ..DirectoryListing::default() };
            let cached_listing = self.get_cached_listing(directory);
            if let Some((id, entries)) = cached_listing {
                self.prefetcher.record_listing(thread_id, directory.get_path(), &entries);
                listing.id = id;
                listing.set_page(entries);
            } else {
                listing.id = self.metadata_cache.lock().begin_listing(directory.number);
                listing.pager = Some((DirectoryPager::default(), Instant::now()));
                listing.entries = Some(Vec::new());
            }
        }
        while offset >= (listing.earlier_entries.len() + listing.page.len()) as u64
            && let Some((pager, request_time)) = &mut listing.pager
            && let Some(request) = pager.get_request()
        {
            let (path, page) = match self.list_page(directory, request).await {
                Err(MountError::Drive(error)) => {
                    pager.restart_after(error)?;
                    listing.entries = None;
                    continue;
                }
                result => result?,
            };
            let (page, has_next) = (pager.take_entries(page)?, pager.get_request().is_some());
            self.listed_versions.lock().insert_page(&path, &page, *request_time);
            listing.set_page(page.as_slice().into());
            let Some(mut entries) = listing.entries.take() else { continue };
            entries.extend(page);
            if has_next {
                listing.entries = (entries.len() < MAX_LISTED_ENTRIES).then_some(entries);
                continue;
            }
            self.prefetcher.record_listing(thread_id, path.clone(), &entries);
            if entries.len() + self.inodes.lock().get_inode_count() >= MIN_CACHED_NAME_COUNT {
                self.metadata_cache.lock().complete_listing((directory.number, &path), listing.id, entries);
            }
        }
        let path = directory.get_path();
        let is_large = listing.page.len() + self.inodes.lock().get_inode_count() >= MIN_CACHED_NAME_COUNT;
        let epoch = {
            let cache = self.metadata_cache.lock();
            cache.get_epoch().filter(|_| is_large && cache.is_unchanged(directory.number, listing.id))
        };
        let earlier_entries =
            listing.earlier_entries.iter().skip(offset as usize).map(|(name, file_type)| (name, *file_type, None));
        let saved_entries = (listing.page.iter().skip((offset as usize).saturating_sub(listing.earlier_entries.len())))
            .map(|entry| (&entry.name, select_file_type(entry.kind, entry.symlink), Some(entry).zip(epoch)));
        let entries = earlier_entries.chain(saved_entries);
        for ((name, file_type, details), next_offset) in entries.zip(offset + 1..) {
            let inode = path.join(name).ok().and_then(|path| self.inodes.lock().find_inode(&path));
            let number = inode.map_or(UNKNOWN_INODE, |inode| inode.serial_number);
            if !add_entry(ListedEntry {
                name,
                file_type,
                number,
                next_offset,
                details: details.filter(|_| number == UNKNOWN_INODE),
            }) {
                break;
            }
        }
        Ok(())
    }

    /// Returns a new inode with one reference for the file `entry` of `directory`, and the epoch in which it is current.
    /// Returns `None` if only a lookup can decide: for a directory, a unit's file, and a path that has an inode.
    pub fn resolve_entry(&self, directory: &Inode, entry: &ListedEntry) -> Option<(Arc<Inode>, Epoch)> {
        let (details, epoch) = entry.details.filter(|(details, _)| details.kind == FileKind::File)?;
        let version = convert_entry(&directory.get_path(), details.clone())?;
        let is_ordinary =
            version.file_id.get_directory() == directory.get_id_for_entries() && !may_be_unit_file(&version.path);
        if !is_ordinary || !self.peer_view.record_version(&version) {
            return None;
        }
        let mut inodes = self.inodes.lock();
        let is_new = inodes.is_linked(directory) && inodes.list_spellings(&version.path).is_empty();
        is_new.then(|| (inodes.resolve_version(version.path.clone(), version), epoch))
    }

    /// Changes invalidate only the listing of an inode that a path leads to.
    fn get_cached_listing(&self, directory: &Inode) -> Option<(ListingId, Arc<[DirectoryEntry]>)> {
        let is_linked = self.inodes.lock().is_linked(directory);
        self.metadata_cache.lock().get_listing(directory.number).filter(|_| is_linked)
    }

    /// Returns the version of `path` in the cached listing of its directory.
    pub(super) fn find_cached_version(&self, path: &DrivePath) -> Option<VersionInfo> {
        let (directory_path, name) = path.split_last()?;
        let directory = self.inodes.lock().find_inode(&directory_path)?;
        let (_, entries) = self.metadata_cache.lock().get_listing(directory.number)?;
        let index = entries.binary_search_by(|entry| entry.name.as_str().cmp(name)).ok()?;
        convert_entry(&directory_path, entries[index].clone())
    }

    /// Returns the open, attached inodes that satisfy `is_selected`, in the order of their numbers.
    pub(super) fn list_open_inodes(&self, is_selected: impl Fn(&InodeState) -> bool) -> Vec<Arc<Inode>> {
        let open_files = self.open_files.lock();
        let inodes = open_files.values().map(|file| &file.inode).filter(|inode| {
            let state = inode.state.lock();
            !state.is_detached && is_selected(&state)
        });
        inodes.map(|inode| (inode.number.0, Arc::clone(inode))).collect::<BTreeMap<_, _>>().into_values().collect()
    }

    /// Returns the names in `directory` of the files that exist only on this mount.
    pub(super) fn list_new_files(&self, directory: &Inode) -> Vec<String> {
        let (directory_id, directory) = (directory.get_id_for_entries(), &directory.get_path());
        let mut inodes = self.list_open_inodes(|state| {
            state.saved.is_none()
                && state.may_be_entry_of(directory_id)
                && state.database_role.as_ref().is_none_or(|role| matches!(role, DatabaseRole::Main(_)))
        });
        inodes.extend(self.list_sidecars());
        let get_name = |path: DrivePath| {
            path.split_last().filter(|(parent, _)| parent.fold() == directory.fold()).map(|(_, name)| name.to_owned())
        };
        inodes.iter().filter_map(|inode| get_name(inode.get_path())).collect()
    }
}
