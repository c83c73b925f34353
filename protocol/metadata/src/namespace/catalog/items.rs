//! One item for each name of each directory, in encrypted pages.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};

use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{DirectoryId, FileKey, MemberId, NameHash, Version};
use meshdrive_core::interface::{DriveResult, FileKind, Usage};
use meshdrive_core::path::DrivePath;
use serde::{Deserialize, Serialize};

use super::Catalog;
use crate::namespace::damaged_manifests::resolve_name;

/// Maps a directory and a name hash to the items up to that hash that no earlier page has, in order.
pub(super) const ITEM_PAGES: Table = Table(182);
/// A page of this length has about 16 KiB.
const MAX_PAGE_LENGTH: usize = 192;
/// The key of a directory's last page.
const LAST_HASH: NameHash = NameHash([u8::MAX; 16]);
pub(super) const FIRST_HASH: NameHash = NameHash([0; 16]);

pub(super) fn get_next_hash(hash: NameHash) -> Option<NameHash> {
    Some(NameHash(u128::from_be_bytes(hash.0).checked_add(1)?.to_be_bytes()))
}

/// The sum of the versions of one log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Item {
    pub name_hash: NameHash,
    pub name: String,
    pub version: Version,
    /// The kind of `version`, or of what it has deleted.
    pub kind: FileKind,
    pub is_deleted: bool,
    /// Whether it has the mark of a conflict copy, or a name like one. The roster decides whose name is a member's.
    pub may_be_conflict: bool,
    /// The member who has saved the newest version that is no deletion.
    pub member: MemberId,
    pub size: u64,
    /// The bytes of the versions after `expired_version` that their successors do not keep.
    pub retained_bytes: u64,
    pub expired_version: Version,
    /// Includes the times of all saves.
    pub times_ns: RangeInclusive<i64>,
    /// The directory that has this name, or that was removed from it.
    pub directory_id: Option<DirectoryId>,
    /// The removed directories whose name another one has taken, oldest first.
    pub former_directories: Vec<DirectoryId>,
}

impl Item {
    pub fn is_directory(&self) -> bool {
        self.kind == FileKind::Directory && !self.is_deleted
    }

    pub fn get_usage(&self) -> Usage {
        Usage {
            file_count: u64::from(self.kind == FileKind::File && !self.is_deleted),
            directory_count: u64::from(self.is_directory()),
            current_bytes: self.size,
            retained_bytes: self.retained_bytes,
        }
    }

    /// Returns the directories that have had this name and no other since, newest first.
    pub fn iterate_directories(&self) -> impl Iterator<Item = DirectoryId> {
        self.directory_id.into_iter().chain(self.former_directories.iter().rev().copied())
    }
}

/// What a path leads to.
pub(super) struct Target {
    /// In its stored spelling.
    pub path: DrivePath,
    /// `None` for the root directory of the drive or of a volume.
    pub item: Option<Item>,
    /// The directories that have or had the path. Only the first can exist.
    pub directories: Vec<DirectoryId>,
    /// Whether the entry and all directories above it exist.
    pub is_current: bool,
    /// The version of the entry and of each directory above it.
    pub links: Vec<(FileKey, Version)>,
}

impl Catalog {
    /// Returns the page that has `file_key` or would have it, and the last name hash that this page covers.
    pub(super) fn read_page(&self, file_key: FileKey) -> (Vec<Item>, NameHash) {
        let [start, end] = [file_key, FileKey { name_hash: LAST_HASH, ..file_key }].map(FileKey::to_bytes);
        let row = self.get_database().scan(ITEM_PAGES, Bound::Included(&start), Bound::Included(&end), 1).pop();
        let get_last_hash = |key: &[u8]| key.last_chunk().copied().map_or(LAST_HASH, NameHash);
        row.map_or((Vec::new(), LAST_HASH), |(key, value)| (self.open_value(&value), get_last_hash(&key)))
    }

    /// Returns the items of `directory`, page by page.
    pub(super) fn iterate_pages(&self, directory: DirectoryId) -> impl Iterator<Item = Vec<Item>> {
        let mut next_hash = Some(FIRST_HASH);
        std::iter::from_fn(move || {
            let (items, last_hash) = self.read_page(FileKey { directory, name_hash: next_hash? });
            next_hash = get_next_hash(last_hash);
            Some(items)
        })
    }

    /// Replaces the page whose key is `last_key` by `items`, which it splits if they are too many.
    pub(super) fn write_page(&self, last_key: FileKey, items: BTreeMap<NameHash, Item>, batch: &mut WriteBatch) {
        let items = Vec::from_iter(items.into_values());
        let page_length = if items.len() <= MAX_PAGE_LENGTH { MAX_PAGE_LENGTH } else { MAX_PAGE_LENGTH * 2 / 3 };
        let mut pages = items.chunks(page_length);
        match pages.next_back() {
            Some(page) => self.put_sealed(ITEM_PAGES, last_key.to_bytes(), &page, batch),
            None => batch.delete(ITEM_PAGES, last_key.to_bytes()),
        }
        for page in pages {
            let key = FileKey { name_hash: page[page.len() - 1].name_hash, ..last_key };
            self.put_sealed(ITEM_PAGES, key.to_bytes(), &page, batch);
        }
    }

    /// Returns `None` if `path` has never had an entry, or a directory above it was moved away.
    pub(super) fn find_target(&self, path: &DrivePath) -> DriveResult<Option<Target>> {
        let naming_key = self.namespace.get_naming_key(self.namespace.find_top_directory(path))?;
        let directories = vec![DirectoryId::ROOT];
        let mut target = Target { path: DrivePath::ROOT, item: None, directories, is_current: true, links: Vec::new() };
        let mut names = path.iterate_names();
        // The catalog of a home's server lacks the root entry.
        if let Some(volume) = self.namespace.find_volume(path) {
            if volume.is_deleted {
                return Ok(None);
            }
            (target.path, target.directories) = (volume.name.parse()?, vec![DirectoryId::for_volume_root(volume.id)]);
            names.next();
        }
        for name in names {
            let find_item = |&directory: &DirectoryId| {
                let file_key = resolve_name(&naming_key, directory, name);
                let item = self.read_page(file_key).0.into_iter().find(|item| item.name_hash == file_key.name_hash);
                Some((file_key, item?))
            };
            let items = Vec::from_iter(target.directories.iter().filter_map(find_item));
            let Some((file_key, item)) = items.first() else { return Ok(None) };
            target.is_current &= target.item.as_ref().is_none_or(Item::is_directory)
                && file_key.directory == target.directories[0]
                && !item.is_deleted;
            target.directories = items.iter().flat_map(|(_, item)| item.iterate_directories()).collect();
            target.links.push((*file_key, item.version));
            (target.path, target.item) = (target.path.join(&item.name)?, Some(item.clone()));
        }
        Ok(Some(target))
    }
}
