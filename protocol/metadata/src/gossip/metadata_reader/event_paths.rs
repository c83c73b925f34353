//! Finds the path of a changed file, and ends the streams for whose prefix a directory move makes that path misleading.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey, Version};
use meshdrive_core::path::fold_name;

use crate::gossip::change_feed::{EventScope, is_concerned};
use crate::gossip::move_order::{RecentMoves, RecentVersions, SaveTime, get_moved_directory};
use crate::gossip::{MetadataReader, ReadPolicy};

/// A version that more moves have overtaken counts as having been below every prefix.
const MAX_TRACED_MOVES: usize = 64;

/// A directory above a file.
struct Ancestor {
    id: DirectoryId,
    file_key: FileKey,
    entry: Entry,
    /// The folded path and the time of `entry`, unless a manifest on that path does not open.
    location: Option<(Arc<str>, SaveTime)>,
}

/// Where a file is now.
pub(super) struct EventPath {
    /// From the root downward, without the root.
    ancestors: Vec<Ancestor>,
    pub scope: EventScope,
}

/// An acceptor or a server did not answer.
pub(super) struct Unanswered;

pub(super) struct EventPaths {
    metadata_reader: Arc<MetadataReader>,
    policy: ReadPolicy,
    /// Describes each location by its folded path.
    recent_versions: RecentVersions<Arc<str>>,
    recent_moves: RecentMoves<Arc<str>>,
}

impl EventPaths {
    pub fn new(metadata_reader: Arc<MetadataReader>, policy: ReadPolicy) -> Self {
        Self { metadata_reader, policy, recent_versions: RecentVersions::new(), recent_moves: RecentMoves::new() }
    }

    /// Returns `None` until all directories above `file_key` pass the visibility filter. `entry` gives the file's name.
    pub async fn find_path(&self, file_key: FileKey, entry: Option<&Entry>) -> Option<EventPath> {
        let (mut directories, mut ancestors, mut id) =
            (BTreeSet::from([DirectoryId::ROOT]), Vec::new(), file_key.directory);
        while directories.insert(id) {
            let (file_key, entry) = self.metadata_reader.find_directory(id, self.policy).await.ok()??;
            ancestors.push(Ancestor { id, file_key, entry, location: None });
            id = file_key.directory;
        }
        // Directory moves that are read at different moments can look like a cycle.
        (id == DirectoryId::ROOT).then_some(())?;
        ancestors.reverse();
        let mut parent = Some(String::new());
        let mut enter_entry = |file_key, entry: &Entry| {
            let (start, manifest) = (parent.take()?, self.metadata_reader.context.open_manifest(file_key, entry)?);
            let path = start + &fold_name(&manifest.name);
            parent = Some(format!("{path}/"));
            Some((Arc::from(path), SaveTime::new(entry, &manifest)))
        };
        ancestors.iter_mut().for_each(|ancestor| ancestor.location = enter_entry(ancestor.file_key, &ancestor.entry));
        let path = entry.and_then(|entry| enter_entry(file_key, entry)).map(|(path, _)| path);
        Some(EventPath { ancestors, scope: EventScope { directories, path } })
    }

    /// Remembers that `entries` of `file_key` were handled at `path`. If one is the move of a directory, it ends the
    /// streams that have missed a later version below that directory.
    pub fn record_entries<'a>(&self, file_key: FileKey, path: &EventPath, entries: impl Iterator<Item = &'a Entry>) {
        let MetadataReader { context, feed, .. } = &*self.metadata_reader;
        let end_streams = |old_path: &str, new_path: &str| {
            let old_start = format!("{old_path}/");
            feed.end_event_streams(u64::MAX, |prefix| is_concerned(prefix, new_path) && !old_start.starts_with(prefix));
        };
        let now_ns = context.environment.runtime.get_wall_time_ns();
        for entry in entries {
            let Some(time) = context.read_save_time(file_key, entry) else { continue };
            for Ancestor { id, location, .. } in &path.ancestors {
                let Some((old_path, location_time)) = location else { continue };
                self.recent_versions.record_version(*id, *location_time, time, now_ns, old_path);
                for new_path in self.recent_moves.list_destinations(*id, *location_time, time) {
                    end_streams(old_path, &new_path);
                }
            }
            if let Some((directory, new_path)) = get_moved_directory(entry).zip(path.scope.path.as_ref()) {
                self.recent_moves.record_move(directory, time, now_ns, new_path.clone());
                for old_path in self.recent_versions.list_outdated_locations(directory, time, now_ns) {
                    end_streams(&old_path, new_path);
                }
            }
        }
    }

    /// Ends the streams, among the first `added_count`, whose prefix the directory of `file_key` may have left after
    /// `first_version` was saved. The caller may have that `entry`.
    pub async fn check_departure(
        &self,
        (file_key, first_version): (FileKey, Version),
        entry: Option<&Entry>,
        path: &EventPath,
        added_count: u64,
    ) -> Result<(), Unanswered> {
        let MetadataReader { context, feed, .. } = &*self.metadata_reader;
        let Some(file_path) = &path.scope.path else { return Ok(()) };
        let is_excluded = |prefix: &str| !file_path.starts_with(prefix);
        let has_moved = path.ancestors.iter().any(|ancestor| ancestor.entry.get_last_part_version() > 0);
        if !has_moved || !feed.has_event_stream(added_count, is_excluded) {
            return Ok(());
        }
        let entry = self.read_entry(file_key, first_version, entry).await?;
        let Some(time) = context.read_save_time(file_key, &entry) else { return Ok(()) };
        let sources = self.list_sources(self.list_later_moves(path, time).await?, time).await?;
        let was_included = |prefix: &str| {
            sources.as_ref().is_none_or(|sources| sources.iter().any(|source| is_concerned(prefix, source)))
        };
        feed.end_event_streams(added_count, |prefix| is_excluded(prefix) && was_included(prefix));
        Ok(())
    }

    /// Returns the last move of each directory on `path`, if that may have happened after `time`.
    pub async fn list_later_moves(&self, path: &EventPath, time: SaveTime) -> Result<Vec<Entry>, Unanswered> {
        let mut later_moves = Vec::new();
        for Ancestor { id, file_key, entry, .. } in &path.ancestors {
            later_moves.extend(self.find_later_move(*id, *file_key, entry, time).await?);
        }
        Ok(later_moves)
    }

    /// Returns the version that moved `directory` to the log of `entry`, if that may have happened after `time`.
    async fn find_later_move(
        &self,
        directory: DirectoryId,
        file_key: FileKey,
        entry: &Entry,
        time: SaveTime,
    ) -> Result<Option<Entry>, Unanswered> {
        let context = &self.metadata_reader.context;
        let now_ns = context.environment.runtime.get_wall_time_ns();
        let is_later = |entry: &Entry| {
            context.read_save_time(file_key, entry).is_some_and(|other| time.may_precede(other, now_ns))
        };
        if entry.get_last_part_version() == 0 || !is_later(entry) {
            return Ok(None);
        }
        let part = self.read_entry(file_key, entry.get_last_part_version(), Some(entry)).await?;
        Ok(Some(part).filter(|part| get_moved_directory(part) == Some(directory) && is_later(part)))
    }

    /// Returns the folded paths from which `moves`, and the earlier moves after `time` on those paths, took a directory.
    /// At `time` the moved files were below one of them. It returns `None` if one is unknown, or they are too many.
    async fn list_sources(&self, mut moves: Vec<Entry>, time: SaveTime) -> Result<Option<Vec<Arc<str>>>, Unanswered> {
        let (mut sources, mut visited_parts) = (Vec::new(), BTreeSet::new());
        while let Some(destination) = moves.pop() {
            let part = destination.transaction.as_ref().and_then(|transaction| transaction.other_parts.last());
            let Some((&(file_key, version), directory)) = part.zip(destination.directory_id) else { return Ok(None) };
            if !visited_parts.insert((file_key, version)) {
                continue;
            }
            let entry = self.read_entry(file_key, version.saturating_sub(1).max(1), None).await?;
            let path = self.find_path(file_key, Some(&entry)).await.filter(|_| sources.len() < MAX_TRACED_MOVES);
            let Some((path, source)) = path.and_then(|path| path.scope.path.clone().map(|source| (path, source)))
            else {
                return Ok(None);
            };
            moves.extend(self.list_later_moves(&path, time).await?);
            moves.extend(self.find_later_move(directory, file_key, &entry, time).await?);
            sources.push(source);
        }
        Ok(Some(sources))
    }

    /// Returns `version` of `file_key`, from the acceptors unless it is `known`.
    async fn read_entry(
        &self,
        file_key: FileKey,
        version: Version,
        known: Option<&Entry>,
    ) -> Result<Entry, Unanswered> {
        if let Some(entry) = known.filter(|entry| entry.version == version) {
            return Ok(entry.clone());
        }
        let reader = &self.metadata_reader.context.consensus.reader;
        let entries = reader.read_versions(file_key, version..=version, self.policy.timeout).await;
        entries.unwrap_or_default().pop().ok_or(Unanswered)
    }
}
