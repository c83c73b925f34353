//! Reads versions and listings by path.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::str::FromStr;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, pending, select};
use futures::stream::FuturesUnordered;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Version};
use meshdrive_core::interface::{
    Consistency, DirectoryPage, DriveError, DriveResult, FileKind, MoveTracing, PageRequest, ReadOptions, TreeMark,
    VersionInfo,
};
use meshdrive_core::path::DrivePath;

use crate::gossip::{EntryPage, ListedEntry, ReadError, ReadPolicy, Visibility};
use crate::namespace::confirmed_paths::build_moved_error;
use crate::namespace::errors::{build_conflict, build_not_found, convert_read_error};
use crate::namespace::resolution::{Component, Directory, Location, split_path};
use crate::namespace::versions::DEFAULT_DIRECTORY_MODE;
use crate::namespace::{FileVersion, Namespace};

/// Bounds the memory and the message size of one page of a listing or a history.
pub(crate) const MAX_PAGE_LENGTH: usize = 1000;

/// Returns the parsed cursor and the page length.
pub(crate) fn parse_page_request<T: FromStr>(page: &PageRequest) -> DriveResult<(Option<T>, usize)> {
    let parse_cursor = |cursor: &str| {
        cursor.parse().map_err(|_| DriveError::InvalidRequest(format!("cursor {cursor:?} is not from an earlier page")))
    };
    let cursor = page.cursor.as_deref().filter(|cursor| !cursor.is_empty()).map(parse_cursor).transpose()?;
    Ok((cursor, page.limit.unwrap_or(MAX_PAGE_LENGTH).clamp(1, MAX_PAGE_LENGTH)))
}

/// A position in the pages of one directory or file, whichever path that has.
pub(crate) struct BoundCursor<I, P> {
    pub id: I,
    pub position: P,
}

impl<I: FromStr, P: FromStr> FromStr for BoundCursor<I, P> {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (id, position) = text.split_once('-').ok_or(())?;
        Ok(Self { id: id.parse().or(Err(()))?, position: position.parse().or(Err(()))? })
    }
}

impl<I: PartialEq, P> BoundCursor<I, P> {
    /// Returns the position in `cursor`. It fails unless the earlier pages were of `id`, to which `path` leads now.
    pub fn get_position<'a>(cursor: &'a Option<Self>, id: I, path: &DrivePath) -> DriveResult<Option<&'a P>> {
        match cursor {
            Some(cursor) if cursor.id != id => {
                Err(build_conflict(path, "was replaced after the earlier pages; list it again"))
            }
            _ => Ok(cursor.as_ref().map(|cursor| &cursor.position)),
        }
    }
}

impl<I: PartialEq> BoundCursor<I, String> {
    /// Like [`Self::get_position`]. A position of another form is from an earlier release, or from a pin's previous tree.
    pub fn parse_position<P: FromStr>(cursor: &Option<Self>, id: I, path: &DrivePath) -> DriveResult<Option<P>> {
        let position = Self::get_position(cursor, id, path)?.map(|position| position.parse());
        position.transpose().or(Err(convert_read_error(ReadError::UnknownCursor)))
    }
}

/// Names a version other than the newest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Selection {
    /// Exactly this version of the file.
    pub version: Option<Version>,
    /// The tree as it was at this time, in nanoseconds since 1970. With `version`, it selects only the directories.
    pub time_ns: Option<i64>,
    /// Whether deleted entries are listed and described too.
    pub has_deleted: bool,
    /// The log of `version` or of a history, whichever one the path leads to.
    pub file_key: Option<FileKey>,
    /// What a history says about moves.
    pub moves: MoveTracing,
    /// Whether a history begins with the newest version.
    pub is_newest_first: bool,
    /// The mark against which a listing of the current entries orders them.
    pub mark: Option<TreeMark>,
}

impl From<ReadOptions> for Selection {
    fn from(options: ReadOptions) -> Self {
        Self {
            version: options.version,
            time_ns: options.at,
            has_deleted: options.deleted,
            file_key: options.file_key,
            moves: options.moves,
            is_newest_first: options.newest_first,
            mark: options.mark,
        }
    }
}

impl Namespace {
    /// Describes the file or directory at `path`, in exactly `version` if that is given.
    pub async fn get_info(
        &self,
        path: &DrivePath,
        version: Option<Version>,
        policy: ReadPolicy,
    ) -> DriveResult<VersionInfo> {
        self.describe_path(path, Selection { version, ..Selection::default() }, policy).await
    }

    /// Describes the version of the file or directory at `path` that `selection` names.
    pub async fn describe_path(
        &self,
        path: &DrivePath,
        selection: Selection,
        policy: ReadPolicy,
    ) -> DriveResult<VersionInfo> {
        if path.is_root() {
            return Ok(VersionInfo { kind: FileKind::Directory, mode: DEFAULT_DIRECTORY_MODE, ..Default::default() });
        }
        if selection.has_deleted && selection.version.is_none() && selection.file_key.is_none() {
            return self.describe_with_deleted(path, selection.time_ns, policy).await;
        }
        Ok(self.select_version(path, selection, policy).await?.1)
    }

    /// Returns the file or directory at `path` with its description, in exactly `version` if that is given.
    pub async fn find_version(
        &self,
        path: &DrivePath,
        version: Option<Version>,
        policy: ReadPolicy,
    ) -> DriveResult<(FileVersion, VersionInfo)> {
        self.select_version(path, Selection { version, ..Selection::default() }, policy).await
    }

    /// Returns the version of the file or directory at `path` that `selection` names, with its description.
    pub async fn select_version(
        &self,
        path: &DrivePath,
        selection: Selection,
        policy: ReadPolicy,
    ) -> DriveResult<(FileVersion, VersionInfo)> {
        let found = match (selection.version, selection.time_ns) {
            (None, _) if selection.file_key.is_some() => {
                return Err(DriveError::InvalidRequest("file_id needs version".to_owned()));
            }
            (None, None) => self.read_newest(path, policy).await?,
            (None, Some(time_ns)) => self.read_version_at(path, time_ns, policy).await?,
            (Some(version), _) => Some(self.read_exact(path, version, selection, policy).await?),
        };
        let (location, found) = found.ok_or_else(|| build_not_found(path, None))?;
        if found.is_tombstone() {
            return Err(build_not_found(path, Some(found.entry.version)));
        }
        let mut info = self.describe_version(&location.parent, found.check_manifest()?);
        info.expired =
            (selection.version.is_some() || selection.time_ns.is_some()) && self.check_not_expired(&found).is_err();
        Ok((found, info))
    }

    /// Returns the log whose past versions `path` names, with its newest version.
    ///
    /// That is the log of `selection`, or else the newest one with a version: the directory of a deleted file may have
    /// been replaced.
    pub(crate) async fn find_log(
        &self,
        path: &DrivePath,
        selection: Selection,
        policy: ReadPolicy,
    ) -> DriveResult<Option<(Location, FileVersion)>> {
        if let Some(file_key) = selection.file_key {
            let (parent, name) = split_path(path)?;
            let location =
                Location { file_key, parent, name: name.to_owned(), path: path.clone(), ancestors: Vec::new() };
            return Ok(self.read_named_version(&location, policy).await?.map(|version| (location, version)));
        }
        if let Some(time_ns) = selection.time_ns {
            return self.read_newest_at(path, time_ns, policy).await;
        }
        if let Some(found) = self.read_newest(path, policy).await? {
            return Ok(Some(found));
        }
        let Some(former) = self.read_former_log(path, policy).await? else { return Ok(None) };
        // The client may know of a new file at this path that has not reached this peer.
        Ok(self.read_newest(path, ReadPolicy { consistency: Consistency::Latest, ..policy }).await?.or(Some(former)))
    }

    /// Returns the newest visible version of `path`, which may be a tombstone. It waits for `policy.min_version`,
    /// also while directories above the path are missing or are replaced.
    pub(crate) async fn read_newest(
        &self,
        path: &DrivePath,
        policy: ReadPolicy,
    ) -> DriveResult<Option<(Location, FileVersion)>> {
        let (parent, name) = split_path(path)?;
        self.prefetch_path(path, policy.timeout);
        if policy.min_version == 0 {
            let components = self.resolve_path(path, policy).await?;
            let last = components.into_iter().nth(parent.iterate_names().count());
            return Ok(last.and_then(|Component { location, version }| Some((location, version?))));
        }
        let deadline = self.environment.get_time().saturating_add(policy.timeout);
        let get_policy = || ReadPolicy { timeout: self.environment.get_remaining_time(deadline), ..policy };
        let mut components = self.resolve_path(&parent, ReadPolicy { min_version: 0, ..policy }).await?;
        loop {
            let directory = Directory::find_last(&components);
            let read_file = async {
                let Some(directory) = &directory else {
                    self.environment.sleep(get_policy().timeout).await;
                    let detail = format!("version {} has not reached this peer", policy.min_version);
                    return Err(DriveError::Unavailable(detail));
                };
                let location = self.locate_child(directory, name)?;
                Ok(self.read_named_version(&location, get_policy()).await?.map(|version| (location, version)))
            };
            let result = match select(pin!(read_file), pin!(self.wait_for_change(&components, get_policy()))).await {
                Either::Left((result, _)) => Some(result?),
                Either::Right(_) => None,
            };
            // The awaited version may have been saved after its directory had left the path.
            components = self.resolve_path(&parent, ReadPolicy { min_version: 0, ..policy }).await?;
            let is_same = Directory::find_last(&components).map(|new| new.id) == directory.map(|old| old.id);
            if let Some(found) = result.filter(|_| is_same) {
                return Ok(found);
            }
            if self.environment.get_time() >= deadline {
                return Err(build_moved_error(path));
            }
        }
    }

    /// Completes when this peer has a later version of one of `components`, and never after the timeout.
    async fn wait_for_change(&self, components: &[Component], mut policy: ReadPolicy) {
        if policy.consistency == Consistency::Latest {
            policy.consistency = Consistency::Local;
        }
        let read_successor = |component: &Component| {
            self.read_entry(
                component.location.file_key,
                ReadPolicy { min_version: component.get_version() + 1, ..policy },
            )
        };
        let mut reads = FuturesUnordered::from_iter(components.iter().map(read_successor));
        while let Some(result) = reads.next().await {
            if result.is_ok() {
                return;
            }
        }
        pending().await
    }

    async fn read_exact(
        &self,
        path: &DrivePath,
        version: Version,
        selection: Selection,
        policy: ReadPolicy,
    ) -> DriveResult<(Location, FileVersion)> {
        if version < policy.min_version {
            let detail = format!("version {version} is below min_version {}", policy.min_version);
            return Err(DriveError::InvalidRequest(detail));
        }
        if selection.time_ns.is_none()
            && let Some(pinned) = self.find_pinned_version(path, version, policy).await?
            && selection.file_key.is_none_or(|file_key| file_key == pinned.0.file_key)
        {
            return Ok(pinned);
        }
        // Usually it is the version that this peer showed last. But the client may have learned of it on another
        // peer, so only a quorum can deny that it exists.
        let returned = ReadPolicy { visibility: Visibility::Returned, ..policy };
        for policy in [returned, policy, ReadPolicy { consistency: Consistency::Latest, ..policy }] {
            if let Some((location, newest)) =
                self.find_log(path, selection, ReadPolicy { needs_content: false, ..policy }).await?
                && (1..=newest.entry.version).contains(&version)
            {
                if newest.entry.version == version {
                    return self.confirm_newest(location, newest, policy).await;
                }
                let found = self.read_past_version(location.file_key, version, policy.timeout).await?;
                return Ok((location, found));
            }
        }
        Err(DriveError::NotFound { detail: format!("{:?} has no version {version}", path.as_str()), version: None })
    }

    /// Waits for the content of `newest`, which a read that needs none has returned, or for a later version.
    pub(crate) async fn confirm_newest(
        &self,
        location: Location,
        newest: FileVersion,
        policy: ReadPolicy,
    ) -> DriveResult<(Location, FileVersion)> {
        let (file_key, min_version) = (location.file_key, newest.entry.version);
        // A version that has passed the visibility filter is at the read watermark, unless the read only peeks.
        if self.metadata_reader.get_watermark_version(file_key) < min_version {
            let consistency =
                if policy.consistency == Consistency::Latest { Consistency::Local } else { policy.consistency };
            self.read_entry(file_key, ReadPolicy { consistency, min_version, ..policy }).await?;
        }
        Ok((location, newest))
    }

    /// Returns `version` of `path` if a pin keeps it. It is then readable whatever has happened to later versions.
    async fn find_pinned_version(
        &self,
        path: &DrivePath,
        version: Version,
        policy: ReadPolicy,
    ) -> DriveResult<Option<(Location, FileVersion)>> {
        let (parent, name) = split_path(path)?;
        self.prefetch_path(path, policy.timeout);
        if policy.consistency == Consistency::Latest {
            return Ok(None);
        }
        let components = self.resolve_path(&parent, ReadPolicy { min_version: 0, ..policy }).await?;
        let Some(directory) = Directory::find_last(&components) else { return Ok(None) };
        let location = self.locate_child(&directory, name)?;
        let entry = self.metadata_reader.get_pinned_entry(location.file_key).filter(|entry| entry.version == version);
        entry.map(|entry| self.open_version(location.file_key, entry).map(|version| (location, version))).transpose()
    }

    /// Records that a client is about to get content of `version`, so that no later read returns an older one.
    pub async fn record_delivered(&self, version: &FileVersion) {
        self.metadata_reader.record_delivered(version.file_key, &version.entry);
        self.sync_watermarks().await;
    }

    /// Waits until what this peer has returned or acknowledged would survive a crash. Reads go on if the disk is full.
    pub async fn sync_watermarks(&self) {
        if let Err(error) = self.metadata_reader.sync_watermarks().await {
            tracing::debug!(%error, "cannot sync the floors");
        }
    }

    /// Reads `version`, which is known to have existed, from the acceptors. It is `not_found` if it is collected.
    pub(crate) async fn read_past_version(
        &self,
        file_key: FileKey,
        version: Version,
        timeout: Duration,
    ) -> DriveResult<FileVersion> {
        let (mut versions, collected_version) = self.read_history(file_key, version..=version, timeout).await?;
        versions.pop().ok_or_else(|| match collected_version {
            0 => DriveError::Unavailable(format!("no acceptor returned version {version} of file {file_key}")),
            _ => DriveError::NotFound {
                detail: format!("version {version} is past the retention period"),
                version: None,
            },
        })
    }

    /// Returns those of `versions` whose records the acceptors have, also if their content is lost.
    pub async fn read_past_versions(
        &self,
        file_key: FileKey,
        versions: RangeInclusive<Version>,
        timeout: Duration,
    ) -> DriveResult<Vec<FileVersion>> {
        Ok(self.read_history(file_key, versions, timeout).await?.0)
    }

    /// Like [`Self::read_past_versions`], and also returns the newest collected version if one of `versions` is, or else 0.
    pub(crate) async fn read_history(
        &self,
        file_key: FileKey,
        versions: RangeInclusive<Version>,
        timeout: Duration,
    ) -> DriveResult<(Vec<FileVersion>, Version)> {
        if versions.is_empty() {
            return Ok((Vec::new(), 0));
        }
        if let Some(root) = self.metadata_reader.context.get_volume_root(file_key) {
            let entries = root.entry.iter().filter(|entry| versions.contains(&entry.version));
            return Ok((entries.map(|entry| self.open_version(file_key, entry.clone())).collect::<Result<_, _>>()?, 0));
        }
        self.check_reachable(file_key)?;
        let history = self.consensus.reader.read_past_entries(file_key, versions, timeout).await;
        let history = history.map_err(|error| self.convert_consensus_error(error))?;
        let versions = history.entries.into_iter().map(|entry| self.open_any_version(file_key, entry, ""));
        Ok((versions.collect::<DriveResult<_>>()?, history.collected_version))
    }

    /// Returns one page of the directory at `path`, in the state that `selection` names.
    pub async fn list_selection(
        &self,
        path: &DrivePath,
        page: &PageRequest,
        selection: Selection,
        policy: ReadPolicy,
    ) -> DriveResult<DirectoryPage> {
        let policy = ReadPolicy { min_version: 0, ..policy };
        match selection.time_ns {
            Some(time_ns) => self.list_directory_at(path, page, (time_ns, selection.has_deleted), policy).await,
            None if selection.has_deleted => self.list_with_deleted(path, page, policy).await,
            None => self.list_current_entries(path, page, selection.mark, policy).await,
        }
    }

    /// Returns one page of the directory at `path`.
    pub async fn list_directory(
        &self,
        path: &DrivePath,
        page: &PageRequest,
        policy: ReadPolicy,
    ) -> DriveResult<DirectoryPage> {
        self.list_current_entries(path, page, None, policy).await
    }

    async fn list_current_entries(
        &self,
        path: &DrivePath,
        page: &PageRequest,
        mark: Option<TreeMark>,
        policy: ReadPolicy,
    ) -> DriveResult<DirectoryPage> {
        let (cursor, length) = parse_page_request::<BoundCursor<DirectoryId, String>>(page)?;
        let policy = ReadPolicy { min_version: 0, ..policy };
        let deadline = self.environment.get_time().saturating_add(policy.timeout);
        let mut directory_id = self.find_directory_id(path, policy).await?;
        let page = loop {
            let cursor = BoundCursor::parse_position(&cursor, directory_id, path)?;
            let page = self.metadata_reader.list_directory(directory_id, cursor, length, policy).await;
            let page = page.map_err(convert_read_error)?;
            // The directory may have been moved away and emptied while it was listed.
            let listed_id = std::mem::replace(&mut directory_id, self.find_directory_id(path, policy).await?);
            if listed_id == directory_id {
                break page;
            }
            if self.environment.get_time() >= deadline {
                return Err(build_moved_error(path));
            }
        };
        let is_later = |listed: &&ListedEntry| {
            mark.is_some_and(|mark| listed.entry.ancestry.follows_slot(mark.file_key, mark.slot))
        };
        let later_keys = BTreeSet::from_iter(page.entries.iter().filter(is_later).map(|listed| listed.file_key));
        let mut entries = self.describe_logs(page.entries, None, false, policy.timeout).await?;
        entries.iter_mut().for_each(|entry| entry.after_mark = later_keys.contains(&entry.file_id.0));
        Ok(DirectoryPage { entries, next_cursor: page.next.map(|after| format!("{directory_id}-{after}")) })
    }

    /// Returns the ID of the directory that exists at `path`.
    pub(crate) async fn find_directory_id(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<DirectoryId> {
        if path.is_root() {
            return Ok(DirectoryId::ROOT);
        }
        let (version, _) = self.find_version(path, None, policy).await?;
        version.get_directory_id().ok_or_else(|| build_conflict(path, "is a file, not a directory"))
    }

    /// Returns up to `length` entries and tombstones after `cursor`.
    pub async fn list_logs(
        &self,
        directory_id: DirectoryId,
        cursor: Option<NameHash>,
        length: usize,
        policy: ReadPolicy,
    ) -> DriveResult<EntryPage> {
        self.metadata_reader.list_logs(directory_id, cursor, length, policy).await.map_err(convert_read_error)
    }

    /// Returns up to `length` entries after `cursor`. The page is empty only at the end of the directory.
    pub async fn list_entries(
        &self,
        directory_id: DirectoryId,
        cursor: Option<NameHash>,
        length: usize,
        policy: ReadPolicy,
    ) -> DriveResult<EntryPage> {
        self.metadata_reader.list_entries(directory_id, cursor, length, policy).await.map_err(convert_read_error)
    }
}
