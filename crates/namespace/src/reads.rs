//! Reads versions, listings and history by path.

use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;

use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Version};
use meshdrive_core::record::LogId;
use meshdrive_drive::{
    Consistency, DirectoryEntry, DirectoryPage, DriveError, DrivePath, DriveResult, FileKind, HistoryPage, PageRequest,
    VersionInfo,
};
use meshdrive_gossip::{EntryPage, Exposure, ListedEntry, ReadPolicy};

use crate::errors::{build_conflict, build_not_found, convert_read_error};
use crate::resolution::{Component, Directory, Location, split_path};
use crate::versions::DEFAULT_DIRECTORY_MODE;
use crate::{FileVersion, Namespace};

/// Bounds the memory and the message size of one page of a listing or a history.
pub(crate) const MAX_PAGE_LENGTH: usize = 1000;

/// Returns the parsed cursor and the page length.
fn parse_page_request<T: FromStr>(page: &PageRequest) -> DriveResult<(Option<T>, usize)> {
    let parse_cursor = |cursor: &str| {
        cursor.parse().map_err(|_| DriveError::InvalidRequest(format!("cursor {cursor:?} is not from an earlier page")))
    };
    let cursor = page.cursor.as_deref().filter(|cursor| !cursor.is_empty()).map(parse_cursor).transpose()?;
    Ok((cursor, page.limit.unwrap_or(MAX_PAGE_LENGTH).clamp(1, MAX_PAGE_LENGTH)))
}

impl Namespace {
    /// Describes the file or directory at `path`, in exactly `version` if that is given.
    pub async fn get_info(
        &self,
        path: &DrivePath,
        version: Option<Version>,
        policy: ReadPolicy,
    ) -> DriveResult<VersionInfo> {
        if path.is_root() {
            return Ok(VersionInfo { kind: FileKind::Directory, mode: DEFAULT_DIRECTORY_MODE, ..Default::default() });
        }
        Ok(self.find_version(path, version, policy).await?.1)
    }

    /// Returns the file or directory at `path` with its description, in exactly `version` if that is given.
    pub async fn find_version(
        &self,
        path: &DrivePath,
        version: Option<Version>,
        policy: ReadPolicy,
    ) -> DriveResult<(FileVersion, VersionInfo)> {
        let (location, found) = match version {
            None => self.read_newest(path, policy).await?.ok_or_else(|| build_not_found(path, None))?,
            Some(version) => self.read_exact(path, version, policy).await?,
        };
        if found.is_tombstone() {
            return Err(build_not_found(path, Some(found.entry.version)));
        }
        let info = self.describe_version(&location.parent, &found);
        Ok((found, info))
    }

    /// Returns the newest exposed version of `path`, which may be a tombstone. It waits for `policy.min_version`,
    /// also while directories above the path are missing.
    async fn read_newest(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<Option<(Location, FileVersion)>> {
        let (parent, name) = split_path(path)?;
        self.prefetch_path(path, policy.timeout);
        if policy.min_version == 0 {
            let components = self.resolve_path(path, policy).await?;
            let last = components.into_iter().nth(parent.iterate_names().count());
            return Ok(last.and_then(|Component { location, version }| Some((location, version?))));
        }
        loop {
            let components = self.resolve_path(&parent, ReadPolicy { min_version: 0, ..policy }).await?;
            if let Some(directory) = Directory::find_last(&components) {
                let location = self.locate_child(&directory, name)?;
                return Ok(self.read_version(location.file_key, policy).await?.map(|version| (location, version)));
            }
            if let Some(Component { location, version }) = components.last() {
                let min_version = version.as_ref().map_or(0, |version| version.entry.version) + 1;
                self.read_version(location.file_key, ReadPolicy { min_version, ..policy }).await?;
            }
        }
    }

    async fn read_exact(
        &self,
        path: &DrivePath,
        version: Version,
        policy: ReadPolicy,
    ) -> DriveResult<(Location, FileVersion)> {
        if version < policy.min_version {
            let detail = format!("version {version} is below min_version {}", policy.min_version);
            return Err(DriveError::InvalidRequest(detail));
        }
        // Usually it is the version that this peer showed last. But the client may have learned of it on another
        // peer, so only a quorum can deny that it exists.
        let shown = ReadPolicy { exposure: Exposure::Shown, ..policy };
        for policy in [shown, policy, ReadPolicy { consistency: Consistency::Latest, ..policy }] {
            if let Some((location, newest)) = self.read_newest(path, policy).await?
                && (1..=newest.entry.version).contains(&version)
            {
                if newest.entry.version == version {
                    return Ok((location, newest));
                }
                let found = self.read_past_version(location.file_key, version, policy.timeout).await?;
                return Ok((location, found));
            }
        }
        Err(DriveError::NotFound { detail: format!("{:?} has no version {version}", path.as_str()), version: None })
    }

    /// Returns the error for content of `version` that cannot be fetched: `not_found` if a later version superseded it
    /// more than the retention period ago, and else `error`. Wall clocks thus choose only between two errors.
    pub async fn explain_missing_content(
        &self,
        version: &FileVersion,
        error: DriveError,
        timeout: Duration,
    ) -> DriveError {
        let (file_key, number) = (version.file_key, version.entry.version);
        let retention = Duration::from_secs(self.roster.get_roster().retention_seconds);
        let now_ns = self.environment.runtime.get_wall_time_ns();
        let is_old = |version: &FileVersion| {
            i128::from(now_ns) - i128::from(version.manifest.saved_ns) > retention.as_nanos() as i128
        };
        let is_superseded = self.heads.get_head(LogId::File(file_key)).is_some_and(|head| head.get_version() > number);
        if matches!(error, DriveError::Unavailable(_))
            && is_superseded
            && is_old(version)
            && self.read_past_version(file_key, number + 1, timeout).await.is_ok_and(|successor| is_old(&successor))
        {
            let detail = format!("version {number} is past the retention period of {} s", retention.as_secs());
            return DriveError::NotFound { detail, version: None };
        }
        error
    }

    /// Reads `version`, which is known to exist, from the acceptors.
    pub(crate) async fn read_past_version(
        &self,
        file_key: FileKey,
        version: Version,
        timeout: Duration,
    ) -> DriveResult<FileVersion> {
        let found = self.read_past_versions(file_key, version..=version, timeout).await?.pop();
        found.ok_or_else(|| {
            DriveError::Unavailable(format!("no acceptor returned version {version} of file {file_key}"))
        })
    }

    pub(crate) async fn read_past_versions(
        &self,
        file_key: FileKey,
        versions: RangeInclusive<Version>,
        timeout: Duration,
    ) -> DriveResult<Vec<FileVersion>> {
        if versions.is_empty() {
            return Ok(Vec::new());
        }
        let entries = self.consensus.read_versions(file_key, versions, timeout).await;
        let entries = entries.map_err(|error| self.convert_consensus_error(error))?;
        entries.into_iter().map(|entry| self.open_version(file_key, entry)).collect()
    }

    /// Returns one page of the versions of `path`, up to the newest exposed one.
    pub async fn list_history(
        &self,
        path: &DrivePath,
        page: &PageRequest,
        policy: ReadPolicy,
    ) -> DriveResult<HistoryPage> {
        let (cursor, length) = parse_page_request::<Version>(page)?;
        let (location, newest) = self.read_newest(path, policy).await?.ok_or_else(|| build_not_found(path, None))?;
        let previous = cursor.unwrap_or(0).min(newest.entry.version);
        let last = newest.entry.version.min(previous + length as u64);
        let versions = self.read_past_versions(location.file_key, previous + 1..=last, policy.timeout).await?;
        Ok(HistoryPage {
            versions: versions.iter().map(|version| self.describe_version(&location.parent, version)).collect(),
            next_cursor: (last < newest.entry.version).then(|| last.to_string()),
        })
    }

    /// Returns one page of the directory at `path`.
    pub async fn list_directory(
        &self,
        path: &DrivePath,
        page: &PageRequest,
        policy: ReadPolicy,
    ) -> DriveResult<DirectoryPage> {
        let (cursor, length) = parse_page_request(page)?;
        let policy = ReadPolicy { min_version: 0, ..policy };
        let directory_id = self.find_directory_id(path, policy).await?;
        let page = self.list_entries(directory_id, cursor, length, policy).await?;
        let entries = page.entries.into_iter().map(|listed| self.describe_listed_entry(listed));
        let mut entries = entries.collect::<DriveResult<Vec<_>>>()?;
        entries.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(DirectoryPage { entries, next_cursor: page.next.map(|name_hash| name_hash.to_string()) })
    }

    /// Returns the ID of the directory that exists at `path`.
    pub(crate) async fn find_directory_id(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<DirectoryId> {
        if path.is_root() {
            return Ok(DirectoryId::ROOT);
        }
        let (version, _) = self.find_version(path, None, policy).await?;
        version.get_directory_id().ok_or_else(|| build_conflict(path, "is a file, not a directory"))
    }

    /// Returns up to `length` entries after `cursor`. The page is empty only at the end of the directory.
    pub async fn list_entries(
        &self,
        directory_id: DirectoryId,
        mut cursor: Option<NameHash>,
        length: usize,
        policy: ReadPolicy,
    ) -> DriveResult<EntryPage> {
        loop {
            let page =
                self.catalog.list_directory(directory_id, cursor, length, policy).await.map_err(convert_read_error)?;
            if !page.entries.is_empty() || page.next.is_none() {
                return Ok(page);
            }
            cursor = page.next;
        }
    }

    fn describe_listed_entry(&self, listed: ListedEntry) -> DriveResult<DirectoryEntry> {
        let version = self.open_version(listed.file_key, listed.entry)?;
        let info = self.describe_version(&DrivePath::ROOT, &version);
        Ok(DirectoryEntry {
            name: version.manifest.name,
            kind: info.kind,
            available: listed.is_available,
            size: listed.is_available.then_some(info.size),
            version: listed.is_available.then_some(info.version),
            etag: listed.is_available.then_some(info.etag),
            file_id: info.file_id,
            member: info.member,
            peer: info.peer,
            saved_ns: info.saved_ns,
            modified_ns: info.modified_ns,
            mode: info.mode,
            symlink: info.symlink,
            lease_member: listed.lease.map(|lease| self.get_member_and_peer_names(lease.holder).0),
        })
    }
}
