//! Lists the versions of a path, and follows the file through its moves.
//!
//! A move is a transaction of two parts that name each other: a tombstone, and a copy of the version before it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::ids::{DirectoryId, FileKey, Version};
use meshdrive_core::interface::{
    Consistency, DriveResult, HistoryPage, MoveTracing, PageRequest, VersionInfo, format_history_cursor,
};
use meshdrive_core::path::DrivePath;

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::errors::build_not_found;
use crate::namespace::reads::{BoundCursor, MAX_PAGE_LENGTH, parse_page_request};
use crate::namespace::resolution::Location;
use crate::namespace::{FileVersion, Namespace, Selection};

const MAX_CONCURRENT_TRACES: usize = 32;
/// Versions in one request for the log of another path.
const TRACE_WINDOW_LENGTH: Version = 64;
/// The most moves of directories through which a path is followed.
const MAX_DIRECTORY_MOVES: usize = 64;

/// The paths that directories had when a file was moved into or out of them.
type FormerPaths = BTreeMap<DirectoryId, DrivePath>;

impl Namespace {
    /// Returns one page of the versions of `path`, up to the newest visible one. It needs no content.
    pub async fn list_history(
        &self,
        path: &DrivePath,
        page: &PageRequest,
        selection: Selection,
        policy: ReadPolicy,
    ) -> DriveResult<HistoryPage> {
        let (cursor, length) = parse_page_request::<BoundCursor<DirectoryId, Version>>(page)?;
        let policy = ReadPolicy { needs_content: false, ..policy };
        let mut found = self.find_log(path, selection, policy).await?;
        if found.is_none()
            && selection.moves == MoveTracing::Follow
            && let Some(new_path) = self.follow_directory_moves(path, policy).await?
        {
            found = self.find_log(&new_path, selection, policy).await?;
        }
        let (location, newest) = found.ok_or_else(|| build_not_found(path, None))?;
        let directory_id = location.file_key.directory;
        let cursor = BoundCursor::get_position(&cursor, directory_id, path)?.copied();
        let (newest_version, span) = (newest.entry.version, length as Version - 1);
        let mut first_version = 1;
        let (mut versions, range, final_version) = loop {
            let range = if selection.is_newest_first {
                let last = cursor.map_or(newest_version, |cursor| cursor.saturating_sub(1).min(newest_version));
                last.saturating_sub(span).max(1)..=last
            } else {
                let first = first_version.max(cursor.unwrap_or(0).min(newest_version) + 1);
                first..=newest_version.min(first + span)
            };
            let (versions, collected) = self.read_history(location.file_key, range.clone(), policy.timeout).await?;
            first_version = collected + 1;
            if selection.is_newest_first {
                break (versions, range, first_version);
            } else if collected == 0 || !versions.is_empty() {
                break (versions, range, newest_version);
            }
        };
        let mut last_version = *range.end();
        if selection.is_newest_first {
            versions.reverse();
            last_version = final_version;
        }
        let location = &location;
        let trace_version = |version: FileVersion| async move {
            DriveResult::Ok((
                version.entry.version,
                self.trace_version(location, version, selection.moves, policy).await?,
            ))
        };
        let mut traces = stream::iter(versions).map(trace_version).buffered(MAX_CONCURRENT_TRACES);
        let mut versions = Vec::new();
        while versions.len() < length
            && let Some((version, mut trace)) = traces.try_next().await?
        {
            if selection.is_newest_first {
                trace.reverse();
            }
            versions.append(&mut trace);
            last_version = version;
        }
        Ok(HistoryPage {
            versions,
            next_cursor: (last_version != final_version)
                .then(|| format_history_cursor(location.file_key, last_version)),
        })
    }

    /// Returns where `path` is now, if it or a directory above it is a directory that has been moved away.
    pub async fn follow_directory_moves(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<Option<DrivePath>> {
        let (mut new_path, policy) = (None, ReadPolicy { min_version: 0, ..policy });
        for _ in 0..MAX_DIRECTORY_MOVES {
            let path = new_path.as_ref().unwrap_or(path);
            let components = self.resolve_path(path, policy).await?;
            let last = components.last().and_then(|component| component.version.as_ref());
            // The removal of a directory below a replaced one is a transaction too, but retains the ID.
            let is_moved = |version: &&FileVersion| {
                version.is_tombstone() && version.entry.transaction.is_some() && version.entry.directory_id.is_none()
            };
            let Some(tombstone) = last.filter(is_moved) else { break };
            let moved = self.find_kept_version(tombstone.file_key, tombstone.entry.version - 1, policy.timeout).await?;
            let Some(directory_id) = moved.and_then(|version| version.get_directory_id()) else { break };
            let quorum_policy = ReadPolicy { consistency: Consistency::Latest, ..policy };
            let Some(directory) = self.find_directory_path(directory_id, quorum_policy).await? else { break };
            let path = path.iterate_names().skip(components.len()).try_fold(directory, |path, name| path.join(name))?;
            new_path = Some(path);
        }
        Ok(new_path)
    }

    /// Describes `version` of the log at `location`, oldest first with the versions to which its move leads.
    pub(crate) async fn trace_version(
        &self,
        location: &Location,
        version: FileVersion,
        moves: MoveTracing,
        policy: ReadPolicy,
    ) -> DriveResult<Vec<VersionInfo>> {
        let policy = ReadPolicy { min_version: 0, visibility: Visibility::Peek, ..policy };
        let counterpart = match moves {
            MoveTracing::Ignore => None,
            _ => self.find_counterpart(&version, policy.timeout).await?,
        };
        let (is_forward, mut former_paths, mut trace) = (version.is_tombstone(), FormerPaths::new(), Vec::new());
        let chain = match counterpart.as_ref().filter(|_| moves == MoveTracing::Follow) {
            Some(counterpart) => self.follow_move(&version, counterpart.clone(), policy).await?,
            None => Vec::new(),
        };
        for (version, counterpart) in [(version, counterpart)].into_iter().chain(chain) {
            former_paths.extend(version.get_linked_directory());
            trace.push(self.describe_traced((location, &former_paths), &version, counterpart.as_ref(), policy).await?);
        }
        if !is_forward {
            trace.reverse();
        }
        Ok(trace)
    }

    /// Returns the file's versions in other logs, each with its counterpart, beginning with `first`, that of `origin`.
    /// They lead forward in time from a tombstone, and otherwise backward.
    async fn follow_move(
        &self,
        origin: &FileVersion,
        first: FileVersion,
        policy: ReadPolicy,
    ) -> DriveResult<Vec<(FileVersion, Option<FileVersion>)>> {
        let is_forward = origin.is_tombstone();
        let (mut chain, mut window, mut next) = (Vec::new(), Vec::new(), Some((first, Some(origin.clone()))));
        while chain.len() < MAX_PAGE_LENGTH
            && let Some((version, known_counterpart)) = next.take()
        {
            if version.file_key == origin.file_key {
                // The file came back. Its versions elsewhere are listed once, after the tombstone.
                return Ok(if is_forward { chain } else { Vec::new() });
            }
            let is_first_in_log = known_counterpart.is_some();
            let counterpart = match known_counterpart {
                None => self.find_counterpart(&version, policy.timeout).await?,
                known => known,
            };
            if is_first_in_log || counterpart.is_none() && !version.is_tombstone() {
                if is_first_in_log || window.is_empty() {
                    window = self.read_adjacent_versions(&version, is_forward, policy).await?;
                }
                next = window.pop().map(|version| (version, None));
            } else if version.is_tombstone() == is_forward {
                next = counterpart.clone().map(|counterpart| (counterpart, Some(version.clone())));
            } else {
                // This version belongs to another file at the same path.
                break;
            }
            chain.push((version, counterpart));
        }
        Ok(chain)
    }

    /// Returns some versions after or before `version`, the nearest last.
    async fn read_adjacent_versions(
        &self,
        version: &FileVersion,
        is_forward: bool,
        policy: ReadPolicy,
    ) -> DriveResult<Vec<FileVersion>> {
        let (file_key, number) = (version.file_key, version.entry.version);
        if !is_forward {
            let range = number.saturating_sub(TRACE_WINDOW_LENGTH).max(1)..=number - 1;
            return self.read_past_versions(file_key, range, policy.timeout).await;
        }
        let newest_version = self.read_entry(file_key, policy).await?.map_or(0, |entry| entry.version);
        let range = number + 1..=newest_version.min(number + TRACE_WINDOW_LENGTH);
        Ok(self.read_past_versions(file_key, range, policy.timeout).await?.into_iter().rev().collect())
    }

    pub(crate) async fn find_kept_version(
        &self,
        file_key: FileKey,
        version: Version,
        timeout: Duration,
    ) -> DriveResult<Option<FileVersion>> {
        Ok(self.read_past_versions(file_key, version.max(1)..=version, timeout).await?.pop())
    }

    /// Describes `version` for the history of `origin`, with the path of its `counterpart`.
    async fn describe_traced(
        &self,
        origin: (&Location, &FormerPaths),
        version: &FileVersion,
        counterpart: Option<&FileVersion>,
        policy: ReadPolicy,
    ) -> DriveResult<VersionInfo> {
        let mut info = self.describe_in_any_log(origin, version, policy).await?;
        if let Some(counterpart) = counterpart {
            let link = if info.deleted { &mut info.moved_to } else { &mut info.moved_from };
            *link = Some(self.describe_in_any_log(origin, counterpart, policy).await?.path);
        }
        Ok(info)
    }

    /// A version in a directory to which no path leads any more has its former path, or else only its name.
    async fn describe_in_any_log(
        &self,
        (origin, former_paths): (&Location, &FormerPaths),
        version: &FileVersion,
        policy: ReadPolicy,
    ) -> DriveResult<VersionInfo> {
        let parent = match version.file_key.directory {
            directory if directory == origin.file_key.directory => origin.parent.clone(),
            directory => {
                let path = self.find_directory_path(directory, policy).await?;
                path.or_else(|| former_paths.get(&directory).cloned()).unwrap_or_default()
            }
        };
        let info = VersionInfo {
            expired: self.check_not_expired(version).is_err(),
            ..self.describe_version(&parent, version)
        };
        let lacks_name = version.is_damaged && version.file_key == origin.file_key;
        Ok(if lacks_name { VersionInfo { path: origin.path.clone(), ..info } } else { info })
    }
}
