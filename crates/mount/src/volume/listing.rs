//! Reading directories, with one page in memory for each open directory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FileHandle, FileType, INodeNo};
use meshdrive_drive::{Drive, DrivePath, FileKind, PageRequest, ReadOptions};

use super::Volume;
use crate::error::MountResult;
use crate::inodes::{Inode, InodeState};

/// The conventional number of an entry that has not been looked up. Some programs skip entries with the number 0.
const UNKNOWN_INODE: INodeNo = INodeNo(0xffff_ffff);

/// One entry, with the offset at which the listing continues after it.
pub struct ListedEntry<'a> {
    pub name: &'a str,
    pub file_type: FileType,
    pub number: INodeNo,
    pub next_offset: u64,
}

#[derive(Default)]
pub struct DirectoryListing {
    page: Vec<(String, FileType)>,
    /// The offset of the first entry of `page`.
    page_offset: u64,
    next_page: Option<PageRequest>,
    /// The files that were listed first because they were not saved yet. A later page may name them again.
    new_files: Vec<String>,
}

pub fn select_file_type(kind: FileKind, is_symlink: bool) -> FileType {
    match kind {
        FileKind::Directory => FileType::Directory,
        FileKind::File if is_symlink => FileType::Symlink,
        FileKind::File => FileType::RegularFile,
    }
}

impl Volume {
    pub fn open_directory(&self) -> FileHandle {
        let handle = self.allocate_handle();
        self.open_directories.lock().insert(handle, Arc::default());
        handle
    }

    pub fn release_directory(&self, handle: FileHandle) {
        self.open_directories.lock().remove(&handle);
    }

    /// Passes entries from `offset` to `add_entry` until it returns false. It gets none at the end of the directory.
    pub async fn read_directory(
        &self,
        path: &DrivePath,
        handle: FileHandle,
        offset: u64,
        mut add_entry: impl FnMut(ListedEntry) -> bool,
    ) -> MountResult<()> {
        let listing = self.open_directories.lock().get(&handle).cloned().ok_or(Errno::EBADF)?;
        let mut listing = listing.lock().await;
        if offset == 0 || offset < listing.page_offset || listing.page.is_empty() && listing.page_offset == 0 {
            let new_files = self.list_new_files(path);
            let mut page = vec![(".".to_owned(), FileType::Directory), ("..".to_owned(), FileType::Directory)];
            page.extend(new_files.iter().map(|name| (name.clone(), FileType::RegularFile)));
            *listing = DirectoryListing { page, page_offset: 0, next_page: Some(PageRequest::default()), new_files };
        }
        while offset >= listing.page_offset + listing.page.len() as u64
            && let Some(request) = listing.next_page.clone()
        {
            let options = ReadOptions { prefer_pinned: true, ..self.create_read_options() };
            let request_time = Instant::now();
            let page = self.drive.list_directory(path, request, options).await?;
            self.listed_versions.lock().insert_page(path, &page.entries, request_time);
            listing.page_offset += listing.page.len() as u64;
            listing.next_page = page.next_cursor.map(|cursor| PageRequest { cursor: Some(cursor), limit: None });
            let entries = page.entries.into_iter().filter(|entry| !listing.new_files.contains(&entry.name));
            listing.page = entries.map(|entry| (entry.name, select_file_type(entry.kind, entry.symlink))).collect();
        }
        let entries = listing.page.iter().skip((offset - listing.page_offset) as usize);
        for ((name, file_type), next_offset) in entries.zip(offset + 1..) {
            let inode = path.join(name).ok().and_then(|path| self.inodes.lock().find_inode(&path));
            let number = inode.map_or(UNKNOWN_INODE, |inode| inode.number);
            if !add_entry(ListedEntry { name, file_type: *file_type, number, next_offset }) {
                break;
            }
        }
        Ok(())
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

    /// Returns the names in `directory` of the files that have been created but not yet saved.
    pub(super) fn list_new_files(&self, directory: &DrivePath) -> Vec<String> {
        let inodes = self.list_open_inodes(|state| state.saved.is_none());
        let get_name = |path: DrivePath| {
            path.split_last().filter(|(parent, _)| parent == directory).map(|(_, name)| name.to_owned())
        };
        inodes.iter().filter_map(|inode| get_name(inode.get_path())).collect()
    }
}
