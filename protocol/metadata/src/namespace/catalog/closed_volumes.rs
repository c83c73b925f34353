//! Answers queries of closed volumes from this peer's own tables.
//!
//! Servers usually lack their keys, and must learn neither a path nor a pattern. So the peer that asks lists the volume's
//! directories, and adds what has changed to its tables. An answer for the root directory merges the parts.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use meshdrive_consensus::heads::QueuedLog;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey, Version, VolumeId};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;

use super::Catalog;
use crate::gossip::{ChangedLog, ReadPolicy, Visibility};
use crate::namespace::reads::MAX_PAGE_LENGTH;

/// Each listing takes a round trip to a quorum.
const MAX_CONCURRENT_LISTINGS: usize = 32;
/// The rounds that list a directory again, which covers any number of renames in it. Later rounds read only the missing
/// versions, and so do not follow further moves.
const MAX_LISTING_ROUND_COUNT: usize = 2;
const MAX_ROUND_COUNT: usize = 256;

type Versions = Vec<(FileKey, Version)>;
/// The directories that one call has listed, or is listing.
type Walk = BTreeMap<DirectoryId, DirectorySummary>;

#[derive(Default)]
struct DirectorySummary {
    /// Each directory that has or had a name in this one, with whether it has.
    children: Vec<(DirectoryId, bool)>,
    has_entries: bool,
}

impl Catalog {
    /// Returns the closed volume that `path` is in or names.
    pub(super) fn find_closed_volume(&self, path: &DrivePath) -> Option<VolumeId> {
        self.namespace.find_volume(path).filter(|volume| volume.is_closed()).map(|volume| volume.id)
    }

    /// Returns the closed volumes below `path` that this peer may read, in ascending order.
    pub(super) fn list_closed_volumes(&self, path: &DrivePath) -> Vec<(VolumeId, DrivePath)> {
        let (roster, own_id) = (self.namespace.roster.get_roster(), self.namespace.environment.peer_id);
        let volumes = roster.iterate_volumes().filter(|volume| {
            path.is_root() && volume.is_closed() && roster.may_read(own_id, DirectoryId::for_volume_root(volume.id))
        });
        volumes.filter_map(|volume| Some((volume.id, volume.name.parse().ok()?))).collect()
    }

    /// Returns whether no server answers this peer for `path`, because that is the root directory of a guest.
    pub(super) fn has_only_volumes(&self, path: &DrivePath) -> bool {
        path.is_root() && self.namespace.check_read_access(DirectoryId::ROOT).is_err()
    }

    /// Returns `None` for the answer of the closed volume at `path` if that must be omitted, like an unreachable home.
    pub(super) fn omit_if_cut_off<T>(&self, path: &DrivePath, answer: DriveResult<T>) -> DriveResult<Option<T>> {
        let is_cut_off = self.namespace.metadata_reader.is_scope_cut_off(self.get_scope(path));
        match answer {
            Err(DriveError::Unavailable(_)) if is_cut_off => Ok(None),
            answer => answer.map(Some),
        }
    }

    /// Makes the rows of `volume` include each version that was decided before the call, and whole transactions only. The
    /// caller holds the tables' lock.
    ///
    /// Each directory is listed at another instant, so later rounds add what the listings lack of a concurrent move.
    pub(super) async fn index_volume(&self, volume: VolumeId, timeout: Duration) -> DriveResult<()> {
        let top = DirectoryId::for_volume_root(volume);
        self.namespace.get_naming_key(top)?;
        self.snapshots.lock().drop_expired(self.namespace.environment.get_time());
        let (mut walk, mut queue, mut parts) = (Walk::new(), vec![top], Vec::new());
        let mut located_directories = BTreeSet::new();
        for round in 0..MAX_ROUND_COUNT {
            parts.extend(self.index_trees(&mut walk, std::mem::take(&mut queue), timeout).await?);
            let mut missing = self.select_missing_versions(std::mem::take(&mut parts));
            if missing.is_empty() {
                // A move may have led into a directory that got its name after the listing of its parent.
                let directories = list_unlinked_directories(&walk, top).into_iter();
                let directories = Vec::from_iter(directories.filter(|&id| located_directories.insert(id)));
                if directories.is_empty() {
                    self.complete_subtrees(top).await;
                    return Ok(());
                }
                missing = self.select_missing_versions(self.read_links(directories, timeout).await?);
            }
            let directories = BTreeSet::from_iter(missing.keys().map(|file_key| file_key.directory));
            if round < MAX_LISTING_ROUND_COUNT {
                queue.extend(directories);
                continue;
            }
            parts = self.apply_versions(missing, timeout).await?;
            for directory in directories {
                match walk.get_mut(&directory) {
                    Some(summary) => *summary = self.summarize_directory(directory),
                    None => queue.push(directory),
                }
            }
            let children = walk.values().flat_map(|summary| &summary.children).map(|&(id, _)| id);
            queue.extend(BTreeSet::from_iter(children.filter(|id| !walk.contains_key(id) && !queue.contains(id))));
        }
        Err(DriveError::Overloaded("the volume's directories are moved faster than this peer lists them".to_owned()))
    }

    /// Lists each directory in `queue`, and those below that `walk` lacks. Returns what [`Self::apply_logs`] does.
    async fn index_trees(
        &self,
        walk: &mut Walk,
        mut queue: Vec<DirectoryId>,
        timeout: Duration,
    ) -> DriveResult<Versions> {
        let (mut listings, mut parts) = (FuturesUnordered::new(), Vec::new());
        walk.extend(queue.iter().map(|&directory| (directory, DirectorySummary::default())));
        loop {
            let first_index = queue.len().saturating_sub(MAX_CONCURRENT_LISTINGS - listings.len());
            let index_directory = |directory| self.index_directory(directory, timeout).map(move |it| (directory, it));
            listings.extend(queue.drain(first_index..).map(index_directory));
            let Some((directory, result)) = listings.next().await else { return Ok(parts) };
            parts.extend(result?);
            let summary = self.summarize_directory(directory);
            for &(child, _) in &summary.children {
                if let btree_map::Entry::Vacant(slot) = walk.entry(child) {
                    slot.insert(DirectorySummary::default());
                    queue.push(child);
                }
            }
            walk.insert(directory, summary);
        }
    }

    /// Updates the items of `directory`. Returns what [`Self::apply_logs`] does.
    async fn index_directory(&self, directory: DirectoryId, timeout: Duration) -> DriveResult<Versions> {
        let (roster, mut cursor, mut parts) = (self.namespace.roster.get_roster(), None, Vec::new());
        let purged_logs = BTreeSet::from_iter(roster.purged_versions.keys().map(|&(file_key, _)| file_key));
        let items = self.iterate_pages(directory).flatten();
        let mut missing_logs = BTreeSet::from_iter(items.map(|item| FileKey { directory, name_hash: item.name_hash }));
        let describe_log = |file_key, entry| self.describe_log(file_key, entry, purged_logs.contains(&file_key));
        loop {
            let page = self.namespace.list_logs(directory, cursor, MAX_PAGE_LENGTH, build_policy(timeout)).await?;
            let logs = Vec::from_iter(page.entries.into_iter().map(|it| describe_log(it.file_key, Some(it.entry))));
            logs.iter().for_each(|log| _ = missing_logs.remove(&log.file_key));
            parts.extend(self.apply_logs(&logs, timeout).await?);
            cursor = page.next;
            if cursor.is_none() {
                break;
            }
        }
        // A restore has undone these.
        self.apply_logs(&Vec::from_iter(missing_logs.into_iter().map(|it| describe_log(it, None))), timeout).await?;
        Ok(parts)
    }

    fn describe_log(&self, file_key: FileKey, entry: Option<Entry>, is_reset: bool) -> ChangedLog {
        let (head, mut queued) = (self.namespace.heads.get_head(LogId::File(file_key)), QueuedLog::default());
        queued.change.is_reset = is_reset;
        ChangedLog { file_key, queued, entry, expired_version: head.map_or(0, |head| head.get_expired_version()) }
    }

    fn summarize_directory(&self, directory: DirectoryId) -> DirectorySummary {
        let mut summary = DirectorySummary::default();
        for item in self.iterate_pages(directory).flatten() {
            let is_current = |id| item.is_directory() && item.directory_id == Some(id);
            summary.children.extend(item.iterate_directories().map(|id| (id, is_current(id))));
            summary.has_entries |= !item.is_deleted;
        }
        summary
    }

    /// Returns, for each log, the highest of `versions` if its item is older.
    fn select_missing_versions(&self, mut versions: Versions) -> BTreeMap<FileKey, Version> {
        versions.sort_unstable();
        let (mut items, mut page_key) = (Vec::new(), None);
        let is_missing = |&(file_key, version): &(FileKey, Version)| {
            if page_key < Some(file_key) {
                let name_hash;
                (items, name_hash) = self.read_page(file_key);
                page_key = Some(FileKey { name_hash, ..file_key });
            }
            !items.iter().any(|item| item.name_hash == file_key.name_hash && item.version >= version)
        };
        versions.into_iter().filter(|(file_key, _)| !file_key.is_internal()).filter(is_missing).collect()
    }

    /// Returns the newest version of the name that each of `directories` has or had.
    async fn read_links(&self, directories: Vec<DirectoryId>, timeout: Duration) -> DriveResult<Versions> {
        let reads = directories.into_iter().map(|id| self.namespace.find_directory(id, build_policy(timeout)).boxed());
        let links: Vec<_> = stream::iter(Vec::from_iter(reads)).buffered(MAX_CONCURRENT_LISTINGS).try_collect().await?;
        Ok(links.into_iter().flatten().map(|link| (link.file_key, link.entry.version)).collect())
    }

    /// Advances each item to its one of `versions`, unless a restore has undone that. Returns what [`Self::apply_logs`] does.
    async fn apply_versions(&self, versions: BTreeMap<FileKey, Version>, timeout: Duration) -> DriveResult<Versions> {
        let read_log = async |file_key, number| {
            // Only this read shows the version of an intent that is not settled yet.
            let mut version = self.namespace.read_newest_version(file_key, timeout).await?;
            if version.as_ref().is_some_and(|newest| newest.entry.version > number) {
                version =
                    self.namespace.read_past_versions(file_key, number..=number, timeout).await?.pop().or(version);
            }
            let version = version.filter(|version| version.entry.version >= number);
            DriveResult::Ok(version.map(|version| self.describe_log(file_key, Some(version.entry), false)))
        };
        let reads = Vec::from_iter(versions.into_iter().map(|(file_key, number)| read_log(file_key, number).boxed()));
        let logs: Vec<_> = stream::iter(reads).buffered(MAX_CONCURRENT_LISTINGS).try_collect().await?;
        self.apply_logs(&Vec::from_iter(logs.into_iter().flatten()), timeout).await
    }
}

fn build_policy(timeout: Duration) -> ReadPolicy {
    ReadPolicy { visibility: Visibility::Peek, needs_content: false, ..ReadPolicy::new(Consistency::Latest, timeout) }
}

/// Returns the directories of `walk` that have entries, although its links do not lead from `top` to them.
fn list_unlinked_directories(walk: &Walk, top: DirectoryId) -> Vec<DirectoryId> {
    let (mut stack, mut linked) = (vec![top], BTreeSet::from([top]));
    while let Some(directory) = stack.pop() {
        let children = walk.get(&directory).into_iter().flat_map(|summary| &summary.children);
        stack.extend(children.filter(|&&(id, is_current)| is_current && linked.insert(id)).map(|&(id, _)| id));
    }
    walk.iter().filter(|(id, summary)| summary.has_entries && !linked.contains(id)).map(|(&id, _)| id).collect()
}
