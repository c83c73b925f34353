//! Resolves and describes entries that the caller has stored, without the heads and the visibility filter.

use std::time::Duration;

use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Version};
use meshdrive_core::interface::{DirectoryEntry, DirectoryPage, DriveResult, PageRequest, VersionInfo};
use meshdrive_core::path::DrivePath;

use crate::gossip::{ListedEntry, ReadPolicy};
use crate::namespace::errors::build_conflict;
use crate::namespace::reads::{BoundCursor, parse_page_request};
use crate::namespace::{FileVersion, Namespace};

impl Namespace {
    /// Reads `version` from the history of `file_key`. It is `None` if a recovery of the drive has lost it.
    pub async fn read_past_entry(
        &self,
        file_key: FileKey,
        version: Version,
        timeout: Duration,
    ) -> DriveResult<Option<Entry>> {
        Ok(self.read_past_versions(file_key, version..=version, timeout).await?.pop().map(|version| version.entry))
    }

    /// Returns the pinned version that a read of `path` with `policy` may get if `newer` cannot be fetched.
    pub fn find_pinned_predecessor(
        &self,
        path: &DrivePath,
        newer: &FileVersion,
        policy: ReadPolicy,
    ) -> Option<(FileVersion, VersionInfo)> {
        let pinned = self.metadata_reader.find_permitted_pinned_entry(newer.file_key, policy);
        let pinned = pinned.filter(|pinned| pinned.version < newer.entry.version)?;
        self.describe_entry(&path.split_last()?.0, newer.file_key, pinned).ok()
    }

    /// Opens and describes `entry`, whose directory is at `parent`.
    pub fn describe_entry(
        &self,
        parent: &DrivePath,
        file_key: FileKey,
        entry: Entry,
    ) -> DriveResult<(FileVersion, VersionInfo)> {
        let version = self.open_version(file_key, entry)?;
        let info = self.describe_version(parent, &version);
        Ok((version, info))
    }

    /// Describes `version` as an available entry of a listing.
    pub async fn describe_stored_entry(
        &self,
        version: FileVersion,
        timeout: Duration,
    ) -> DriveResult<Option<DirectoryEntry>> {
        let listed = ListedEntry { file_key: version.file_key, entry: version.entry, is_available: true, lease: None };
        Ok(self.describe_logs(vec![listed], None, false, timeout).await?.pop())
    }

    /// Returns one page of `directory`, which is at `path`. `list_entries` gets its ID, a cursor and the page length.
    pub async fn describe_stored_page(
        &self,
        path: &DrivePath,
        directory: &FileVersion,
        page: &PageRequest,
        list_entries: impl FnOnce(DirectoryId, Option<NameHash>, usize) -> Vec<ListedEntry>,
        timeout: Duration,
    ) -> DriveResult<DirectoryPage> {
        let id = directory.get_directory_id().ok_or_else(|| build_conflict(path, "is a file, not a directory"))?;
        let (cursor, length) = parse_page_request::<BoundCursor<DirectoryId, String>>(page)?;
        let mut entries = list_entries(id, BoundCursor::parse_position(&cursor, id, path)?, length + 1);
        let next_cursor = (entries.len() > length).then(|| format!("{id}-{}", entries[length - 1].file_key.name_hash));
        entries.truncate(length);
        Ok(DirectoryPage { entries: self.describe_logs(entries, None, false, timeout).await?, next_cursor })
    }
}
