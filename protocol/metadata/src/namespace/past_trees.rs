//! Reads the tree as it was at some time, and the entries that were deleted from it.
//!
//! Each log has its whole history, and each version its writer's time. So a past path is resolved like a present one,
//! with each component's last version at that time.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::ids::{DirectoryId, Version};
use meshdrive_core::interface::{
    DirectoryEntry, DirectoryPage, DriveError, DriveResult, FileKind, PageRequest, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use crate::gossip::{ListedEntry, ListingCursor, ReadPolicy};
use crate::namespace::errors::{build_conflict, build_not_found, convert_read_error};
use crate::namespace::reads::{BoundCursor, MAX_PAGE_LENGTH, parse_page_request};
use crate::namespace::resolution::{Component, Directory, Location, split_path};
use crate::namespace::{FileVersion, Namespace};

/// Versions in one request of the search for a time. The newest are read first, and then the rest is bisected.
const SEARCH_WINDOW_LENGTH: Version = 64;
const MAX_CONCURRENT_SEARCHES: usize = 32;
/// The most directories that have been at one path and are searched for deleted entries. Older ones need a time.
const MAX_FORMER_DIRECTORIES: usize = 64;

/// A position in a listing of several directories: the index of one, and the cursor of its next page.
#[derive(Clone, Copy, Default)]
struct DeletedCursor(usize, Option<ListingCursor>);

impl std::str::FromStr for DeletedCursor {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (index, cursor) = text.split_once('-').ok_or(())?;
        Ok(Self(index.parse().or(Err(()))?, (!cursor.is_empty()).then(|| cursor.parse()).transpose()?))
    }
}

impl Namespace {
    /// Returns the last version of the log of `newest` that was saved by `time_ns`.
    pub(crate) async fn find_version_at(
        &self,
        newest: FileVersion,
        time_ns: i64,
        timeout: Duration,
    ) -> DriveResult<Option<FileVersion>> {
        let is_saved = |version: &FileVersion| version.manifest.saved_ns <= time_ns;
        if is_saved(&newest) {
            return Ok(Some(newest));
        }
        // The result is `found` or one of the versions in `first..end`.
        let (mut found, mut first, mut end) = (None, 1, newest.entry.version);
        let (mut window_end, mut collected_version, mut later_versions) = (end, 0, BTreeSet::from([end]));
        while first < end {
            let window_start = window_end.saturating_sub(SEARCH_WINDOW_LENGTH).max(first);
            let (window, collected) =
                self.read_history(newest.file_key, window_start..=window_end - 1, timeout).await?;
            (collected_version, first) = (collected_version.max(collected), first.max(collected + 1));
            later_versions.extend(window.iter().filter(|it| !is_saved(it)).map(|version| version.entry.version));
            match window.into_iter().rfind(is_saved) {
                Some(version) if version.entry.version < window_end - 1 => (found, first) = (Some(version), end),
                Some(version) => (found, first) = (Some(version), window_end),
                None if collected + 1 >= window_end => {}
                None => end = window_start,
            }
            window_end = end.min(first.midpoint(end) + SEARCH_WINDOW_LENGTH / 2);
        }
        // Only its successor shows that `found` was still the newest. A missing one may be from before `time_ns`.
        let found_version = found.as_ref().map_or(0, |found| found.entry.version);
        if !later_versions.contains(&(found_version + 1)) {
            let cause = if collected_version > found_version { "is past the retention period" } else { "is lost" };
            let detail = format!("the history of {:?} at that time {cause}", newest.manifest.name);
            return Err(DriveError::InvalidRequest(detail));
        }
        Ok(found)
    }

    /// Returns the log that `path` led to at `time_ns`, with its newest version.
    pub(crate) async fn read_newest_at(
        &self,
        path: &DrivePath,
        time_ns: i64,
        policy: ReadPolicy,
    ) -> DriveResult<Option<(Location, FileVersion)>> {
        let (parent, name) = split_path(path)?;
        let mut directory = Directory::ROOT;
        for name in parent.iterate_names() {
            let location = self.locate_child(&directory, name)?;
            let newest = self.read_retained_version(&location, ReadPolicy { min_version: 0, ..policy }).await?;
            let Some(newest) = newest else { return Ok(None) };
            let version = self.find_version_at(newest, time_ns, policy.timeout).await?;
            // A file retains the ID of a deleted directory that had its name, whose entries are all deleted.
            let retained = (version.as_ref().and_then(|version| version.entry.directory_id))
                .map(|id| Directory::from_id(id, location.path.clone()));
            let Some(child) = (Component { location, version }).enter_directory().or(retained) else { return Ok(None) };
            directory = child;
        }
        let location = self.locate_child(&directory, name)?;
        Ok(self.read_retained_version(&location, policy).await?.map(|version| (location, version)))
    }

    /// Returns the directories that are at `path` or were removed from it, newest first.
    async fn list_former_directories(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<Vec<DirectoryId>> {
        let mut directories = vec![DirectoryId::ROOT];
        for name in path.iterate_names() {
            for id in std::mem::take(&mut directories) {
                let location = self.locate_child(&Directory::from_id(id, DrivePath::ROOT), name)?;
                let Some(newest) = self.read_retained_version(&location, policy).await? else { continue };
                directories.extend(newest.entry.directory_id);
                // A removed directory keeps its name until another is moved there. One that moves away leaves no ID.
                let last_version = newest.entry.get_last_part_version();
                let first_version = last_version.saturating_sub(MAX_PAGE_LENGTH as Version - 1).max(1);
                let history = self.read_past_versions(location.file_key, first_version..=last_version, policy.timeout);
                for pair in history.await?.windows(2).rev() {
                    let [old_id, new_id] = [0, 1].map(|index| pair[index].entry.directory_id);
                    directories.extend(old_id.filter(|_| new_id.is_some() && new_id != old_id));
                }
            }
            directories.truncate(MAX_FORMER_DIRECTORIES);
        }
        Ok(directories)
    }

    /// Returns the newest log with a version that `path` led to before a directory above it was replaced.
    pub(crate) async fn read_former_log(
        &self,
        path: &DrivePath,
        policy: ReadPolicy,
    ) -> DriveResult<Option<(Location, FileVersion)>> {
        let ((parent, name), policy) = (split_path(path)?, ReadPolicy { min_version: 0, ..policy });
        for id in self.list_former_directories(&parent, policy).await? {
            let location = self.locate_child(&Directory::from_id(id, parent.clone()), name)?;
            if let Some(version) = self.read_retained_version(&location, policy).await? {
                return Ok(Some((location, version)));
            }
        }
        Ok(None)
    }

    /// Returns the kind of what `version` is, or of what it deleted.
    pub(crate) async fn find_former_kind(&self, version: &FileVersion, timeout: Duration) -> DriveResult<FileKind> {
        let FileVersion { file_key, entry, .. } = version;
        let may_be_directory = entry.directory_id.is_some() || entry.transaction.is_some();
        let directory_id = match version.is_tombstone() && may_be_directory {
            true => match self.read_past_version(*file_key, entry.version - 1, timeout).await {
                // No version of a directory is collected.
                Err(DriveError::NotFound { .. }) => None,
                result => result?.get_directory_id(),
            },
            false => version.get_directory_id(),
        };
        Ok(if directory_id.is_some() { FileKind::Directory } else { FileKind::File })
    }

    /// Describes the file or directory at `path` as it is, or was at `time_ns`, also if it is deleted.
    pub(crate) async fn describe_with_deleted(
        &self,
        path: &DrivePath,
        time_ns: Option<i64>,
        policy: ReadPolicy,
    ) -> DriveResult<VersionInfo> {
        let found = match time_ns {
            Some(time_ns) => self.read_version_at(path, time_ns, policy).await?,
            // Only the log that the path leads to now can reach that version.
            None if policy.min_version > 0 => self.read_newest(path, policy).await?,
            None => self.read_former_log(path, policy).await?,
        };
        let (location, version) = found.ok_or_else(|| build_not_found(path, None))?;
        let kind = self.find_former_kind(&version, policy.timeout).await?;
        let info = self.describe_version(&location.parent, version.check_manifest()?);
        let deleted = info.deleted || time_ns.is_none() && self.is_deleted_root(location.file_key);
        Ok(VersionInfo { kind, deleted, ..info })
    }

    /// Returns the version that `path` had at `time_ns`, which may be a tombstone.
    pub(crate) async fn read_version_at(
        &self,
        path: &DrivePath,
        time_ns: i64,
        policy: ReadPolicy,
    ) -> DriveResult<Option<(Location, FileVersion)>> {
        if policy.min_version > 0 {
            return Err(DriveError::InvalidRequest("at and min_version exclude each other".to_owned()));
        }
        let found = self.read_newest_at(path, time_ns, ReadPolicy { needs_content: false, ..policy }).await?;
        let Some((location, newest)) = found else { return Ok(None) };
        let newest_version = newest.entry.version;
        match self.find_version_at(newest, time_ns, policy.timeout).await? {
            Some(found) if self.is_deleted_root(found.file_key) => {
                Ok((!self.is_absent_root(&found, time_ns, policy).await?).then_some((location, found)))
            }
            Some(found) if found.entry.version == newest_version => {
                self.confirm_newest(location, found, policy).await.map(Some)
            }
            found => Ok(found.map(|version| (location, version))),
        }
    }

    /// Returns one page of the directory at `path` as it was at `time_ns`.
    pub(crate) async fn list_directory_at(
        &self,
        path: &DrivePath,
        page: &PageRequest,
        (time_ns, has_deleted): (i64, bool),
        policy: ReadPolicy,
    ) -> DriveResult<DirectoryPage> {
        let (mut cursor, length) = parse_page_request(page)?;
        let mut directory = DirectoryId::ROOT;
        if !path.is_root() {
            let found = self.read_version_at(path, time_ns, policy).await?;
            let (_, version) = found.ok_or_else(|| build_not_found(path, None))?;
            directory = match version.entry.directory_id {
                Some(directory) if has_deleted => directory,
                _ if version.is_file() => return Err(build_conflict(path, "is a file, not a directory")),
                _ if version.is_tombstone() && !has_deleted => {
                    return Err(build_not_found(path, Some(version.entry.version)));
                }
                Some(directory) => directory,
                None => return Ok(DirectoryPage::default()),
            };
        }
        loop {
            let logs = self.list_logs_at(directory, cursor, (length, time_ns), policy).await?;
            let entries = self.describe_logs(logs.entries, Some(time_ns), has_deleted, policy.timeout).await?;
            cursor = logs.next;
            if !entries.is_empty() || cursor.is_none() {
                return Ok(DirectoryPage { entries, next_cursor: cursor.map(|name_hash| name_hash.to_string()) });
            }
        }
    }

    /// Returns one page of the entries at `path`, and of those that were deleted from any directory at that path.
    pub(crate) async fn list_with_deleted(
        &self,
        path: &DrivePath,
        page: &PageRequest,
        policy: ReadPolicy,
    ) -> DriveResult<DirectoryPage> {
        let (cursor, length) = parse_page_request::<BoundCursor<DirectoryId, String>>(page)?;
        let directories = self.list_former_directories(path, policy).await?;
        if directories.is_empty() && self.describe_with_deleted(path, None, policy).await?.kind == FileKind::File {
            return Err(build_conflict(path, "is a file, not a directory"));
        }
        // The other directories were replaced by this one, so they change only with it.
        let newest_id = directories.first().copied().unwrap_or(DirectoryId::ROOT);
        let position = BoundCursor::parse_position(&cursor, newest_id, path)?;
        let (DeletedCursor(mut index, mut after), mut entries) = (position.unwrap_or_default(), Vec::new());
        while entries.is_empty()
            && let Some(&directory) = directories.get(index)
        {
            let logs = self.metadata_reader.list_snapshot(directory, after, (length, true), policy).await;
            let logs = logs.map_err(convert_read_error)?;
            entries = self.describe_logs(logs.entries, None, true, policy.timeout).await?;
            (index, after) = (index + usize::from(logs.next.is_none()), logs.next);
            if after.is_some() {
                break;
            }
        }
        let after = after.map(|cursor| cursor.to_string()).unwrap_or_default();
        Ok(DirectoryPage {
            entries,
            next_cursor: (index < directories.len()).then(|| format!("{newest_id}-{index}-{after}")),
        })
    }

    /// Describes the version of each of `logs` that is the newest, or was at `time_ns`. The result is sorted by name.
    pub(crate) async fn describe_logs(
        &self,
        logs: Vec<ListedEntry>,
        time_ns: Option<i64>,
        has_deleted: bool,
        timeout: Duration,
    ) -> DriveResult<Vec<DirectoryEntry>> {
        let describe_log = |listed| self.describe_log(listed, time_ns, has_deleted, timeout);
        let entries: Vec<_> =
            stream::iter(logs).map(describe_log).buffer_unordered(MAX_CONCURRENT_SEARCHES).try_collect().await?;
        let mut entries: Vec<_> = entries.into_iter().flatten().collect();
        entries.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(entries)
    }

    async fn describe_log(
        &self,
        listed: ListedEntry,
        time_ns: Option<i64>,
        has_deleted: bool,
        timeout: Duration,
    ) -> DriveResult<Option<DirectoryEntry>> {
        let newest_version = listed.entry.version;
        let mut version = self.open_any_version(listed.file_key, listed.entry, "")?;
        if let Some(time_ns) = time_ns {
            let Some(past_version) = self.find_version_at(version, time_ns, timeout).await? else { return Ok(None) };
            version = past_version;
        }
        let is_visible = listed.is_available || version.entry.version < newest_version;
        let deleted = is_visible && version.is_tombstone();
        if deleted && !has_deleted {
            return Ok(None);
        }
        let name = self.find_name(&version, timeout).await;
        let available = is_visible && !version.is_damaged;
        let info = self.describe_version(&DrivePath::ROOT, &version);
        let retained_directory_id = version.entry.directory_id.filter(|_| has_deleted).map(|id| id.to_string());
        Ok(Some(DirectoryEntry {
            name,
            kind: if deleted { self.find_former_kind(&version, timeout).await? } else { info.kind },
            available,
            deleted,
            expired: version.entry.version < newest_version && self.check_not_expired(&version).is_err(),
            size: available.then_some(info.size),
            manifest_size: (!version.is_damaged).then_some(info.size),
            unavailable_etag: (!available && !version.is_tombstone()).then_some(info.etag),
            version: available.then_some(info.version),
            etag: available.then_some(info.etag),
            file_id: info.file_id,
            content_id: info.content_id.filter(|_| available),
            directory_id: info.directory_id.or(retained_directory_id),
            member: info.member,
            peer: info.peer,
            saved_ns: info.saved_ns,
            modified_ns: info.modified_ns,
            mode: info.mode,
            symlink: info.symlink,
            extended_attributes: info.extended_attributes,
            conflict: info.conflict,
            lease_member: (listed.lease.filter(|_| time_ns.is_none()))
                .map(|lease| self.get_member_and_peer_names(lease.holder).0),
            after_mark: false,
        }))
    }
}
