//! Finds names.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Version};
use meshdrive_core::interface::{DriveResult, NameFilter, SearchResult, TreeEntry};
use meshdrive_core::path::{DrivePath, fold_name};

use super::Catalog;
use super::items::{FIRST_HASH, Item, Target, get_next_hash};
use super::requests::{MAX_CONCURRENT_READS, ShownVersions, build_cursor_error};
use super::scopes::OmittedHomes;

/// A page ends after this many deleted names that match. Each takes 34 bytes of the reply.
const MAX_OMITTED_COUNT: usize = 8192;

/// The matching logs of one page, each with its directory.
pub(super) struct Matches {
    logs: Vec<(DrivePath, FileKey, Version)>,
    has_deleted: bool,
    next_cursor: Option<String>,
    omitted_volumes: Vec<DrivePath>,
}

/// A depth-first traversal of one snapshot.
#[derive(Clone, Default)]
pub(super) struct Scan {
    pub snapshot_id: u64,
    omitted: OmittedHomes,
    /// From the root of the search downward.
    levels: Vec<Level>,
}

/// The position of a [`Scan`] in the directories of one path.
#[derive(Clone)]
struct Level {
    path: DrivePath,
    /// The folded `path`, with a trailing slash unless it is the root.
    folded_prefix: String,
    /// The versions that give the directories their path, except for those of the levels above.
    links: Vec<(FileKey, Version)>,
    /// The first one is being read.
    directories: VecDeque<DirectoryId>,
    /// The items that are read and not visited yet.
    items: VecDeque<Item>,
    /// Where the directory's unread items begin.
    next_hash: Option<NameHash>,
}

impl Level {
    fn new(path: DrivePath, links: Vec<(FileKey, Version)>, directories: VecDeque<DirectoryId>) -> Self {
        let folded_prefix = if path.is_root() { String::new() } else { path.fold() + "/" };
        Self { path, folded_prefix, links, directories, items: VecDeque::new(), next_hash: Some(FIRST_HASH) }
    }
}

impl Catalog {
    /// Returns a scan of the current entries below `root`, which is at `path`.
    pub(super) fn begin_scan(
        &self,
        path: &DrivePath,
        (root, omitted): (Target, OmittedHomes),
        has_deleted: bool,
    ) -> Scan {
        let directories = root.directories.into_iter().take(if has_deleted { usize::MAX } else { 1 }).collect();
        let levels = vec![Level::new(path.clone(), root.links, directories)];
        Scan { snapshot_id: self.snapshots.lock().get_current_id(), omitted, levels }
    }

    /// Returns the scan of `path` that was suspended under `token`.
    pub(super) fn resume_scan(&self, path: &DrivePath, token: u64) -> DriveResult<Scan> {
        let scan = self.snapshots.lock().find_scan(token);
        scan.filter(|scan| scan.levels[0].path.fold() == path.fold()).ok_or_else(build_cursor_error)
    }

    /// Returns the cursor of `scan`.
    fn suspend_scan(&self, mut scan: Scan) -> String {
        for level in &mut scan.levels {
            level.next_hash = std::mem::take(&mut level.items).front().map(|item| item.name_hash).or(level.next_hash);
        }
        let environment = &self.namespace.environment;
        let token = environment.generate_u64();
        self.snapshots.lock().suspend_scan(token, scan, environment.get_time());
        format!("{}-{token}", environment.peer_id)
    }

    /// Returns the next `limit` matches of `scan`. The page ends early at `deadline`.
    pub(super) async fn scan_names(
        &self,
        mut scan: Scan,
        (filter, has_deleted): (&NameFilter, bool),
        (limit, deadline): (usize, MonotonicTime),
        shown: &mut ShownVersions,
    ) -> DriveResult<Matches> {
        // Only a faulty writer can make a cycle.
        let mut visited = BTreeSet::from_iter(scan.levels.iter().flat_map(|level| level.directories.clone()));
        let (mut logs, mut folded_path, mut is_late) = (Vec::new(), String::new(), false);
        while let Some((level, upper_levels)) = scan.levels.split_last_mut() {
            let Some(&directory) = level.directories.front() else {
                scan.levels.pop();
                continue;
            };
            let Some(item) = level.items.pop_front() else {
                match level.next_hash {
                    None => (_, level.next_hash) = (level.directories.pop_front(), Some(FIRST_HASH)),
                    Some(_) if is_late => break,
                    Some(name_hash) => {
                        self.read_items(scan.snapshot_id, FileKey { directory, name_hash }, level);
                        self.count_rows(1).await;
                        is_late = self.namespace.environment.get_time() >= deadline;
                    }
                }
                continue;
            };
            if item.directory_id.is_some_and(|id| self.is_deleted_volume(id)) {
                continue;
            }
            let file_key = FileKey { directory, name_hash: item.name_hash };
            let is_match = (item.may_be_conflict || !filter.is_conflict) && {
                folded_path.clone_from(&level.folded_prefix);
                folded_path.push_str(&fold_name(&item.name));
                filter.pattern.matches_folded_path(&folded_path)
            };
            match (is_match, item.is_deleted && !has_deleted) {
                (false, _) => {}
                (true, true) if shown.omitted.len() < MAX_OMITTED_COUNT => {
                    shown.omitted.insert(file_key, item.version);
                }
                (true, false) if logs.len() < limit => {
                    let links = upper_levels.iter().flat_map(|upper| &upper.links).chain(&level.links);
                    shown.add_versions(links.copied().chain([(file_key, item.version)]));
                    logs.push((level.path.clone(), file_key, item.version));
                }
                (true, _) => {
                    level.items.push_front(item);
                    break;
                }
            }
            let child_count = if has_deleted { usize::MAX } else { usize::from(item.is_directory()) };
            let children = item
                .iterate_directories()
                .take(child_count)
                .filter(|&id| self.is_included(id, &scan.omitted) && visited.insert(id));
            let children = VecDeque::from_iter(children);
            if !children.is_empty() {
                let path = level.path.join_unbounded(&item.name)?;
                scan.levels.push(Level::new(path, vec![(file_key, item.version)], children));
            }
        }
        let omitted_volumes = self.list_volume_paths(&scan.omitted);
        Ok(Matches {
            logs,
            has_deleted,
            omitted_volumes,
            next_cursor: (!scan.levels.is_empty()).then(|| self.suspend_scan(scan)),
        })
    }

    /// Gives `level` the items that the snapshot `snapshot_id` has from `start` to the end of its page.
    fn read_items(&self, snapshot_id: u64, start: FileKey, level: &mut Level) {
        let (mut items, name_hash) = self.read_page(start);
        items.retain(|item| item.name_hash >= start.name_hash);
        self.snapshots.lock().revert_items(snapshot_id, start..=FileKey { name_hash, ..start }, &mut items);
        (level.items, level.next_hash) = (items.into(), get_next_hash(name_hash));
    }

    /// Describes `matches` as a listing does.
    pub(super) async fn describe_matches(&self, matches: Matches, timeout: Duration) -> DriveResult<SearchResult> {
        let (Matches { logs, has_deleted, next_cursor, omitted_volumes }, namespace) = (matches, &self.namespace);
        let read_entry = |(file_key, version): (FileKey, Version)| async move {
            DriveResult::Ok(match self.find_stored_entry(file_key, version) {
                Some(entry) => (file_key, entry),
                None => (file_key, namespace.read_past_version(file_key, version, timeout).await?.entry),
            })
        };
        let versions = Vec::from_iter(logs.iter().map(|&(_, file_key, version)| (file_key, version)));
        let entries = stream::iter(versions).map(read_entry).buffered(MAX_CONCURRENT_READS).try_collect().await?;
        let listed = namespace.metadata_reader.check_entries(entries, timeout).await;
        let parents = BTreeMap::from_iter(logs.into_iter().map(|(path, key, _)| (key, path)));
        let mut entries = Vec::new();
        for entry in namespace.describe_logs(listed, None, has_deleted, timeout).await? {
            entries.push(TreeEntry { path: parents[&entry.file_id.0].join_unbounded(&entry.name)?, entry });
        }
        Ok(SearchResult { entries, truncated: next_cursor.is_some(), next_cursor, omitted_volumes })
    }
}
