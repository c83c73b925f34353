//! Lists the versions below a directory, newest first, by merging the time indexes of its directories.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::environment::{MonotonicTime, Table};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId, Version};
use meshdrive_core::interface::{
    ChangeCursor, ChangeFilter, ChangeList, Consistency, DriveResult, FileId, MoveTracing, VersionInfo,
};
use meshdrive_core::path::DrivePath;
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::items::Target;
use super::requests::{MAX_CONCURRENT_READS, ShownVersions};
use super::scopes::OmittedHomes;
use super::subtrees::Node;
use crate::gossip::ReadPolicy;
use crate::namespace::resolution::Location;

/// Maps a directory and the position of a version, in descending order, to a [`SaveRow`].
pub(super) const SAVE_TIMES: Table = Table(185);
/// Rows that are read from one directory at once.
const SCAN_LENGTH: usize = 16;
const SIGN_BIT: u64 = 1 << 63;

/// What selects a version. The records show the same without a key.
#[derive(Serialize, Deserialize)]
pub(super) struct SaveRow {
    pub author: PeerId,
    /// The destination's directory, if the version is the deletion of a move.
    pub moved_to: Option<DirectoryId>,
}

pub(super) fn encode_time_key(file_key: FileKey, saved_ns: i64, version: Version) -> Vec<u8> {
    let position = [&(saved_ns as u64 ^ SIGN_BIT).to_be_bytes()[..], &file_key.name_hash.0, &version.to_be_bytes()];
    file_key.directory.0.into_iter().chain(position.concat().into_iter().map(|byte| !byte)).collect()
}

fn decode_time_key(directory: DirectoryId, key: &[u8]) -> Option<ChangeCursor> {
    let position = Vec::from_iter(key.get(directory.0.len()..)?.iter().map(|byte| !byte));
    let (time, rest) = position.split_first_chunk()?;
    let (name_hash, version) = rest.split_first_chunk()?;
    Some(ChangeCursor {
        saved_ns: (u64::from_be_bytes(*time) ^ SIGN_BIT) as i64,
        file_id: FileId(FileKey { directory, name_hash: NameHash(*name_hash) }),
        version: u64::from_be_bytes(version.try_into().ok()?),
    })
}

/// Returns the position above all versions of `directory` that were saved by `saved_ns`.
fn find_upper_bound(directory: DirectoryId, saved_ns: i64) -> ChangeCursor {
    let file_id = FileId(FileKey { directory, name_hash: NameHash([u8::MAX; 16]) });
    ChangeCursor { saved_ns, file_id, version: Version::MAX }
}

/// One step of the merge.
enum Step {
    /// Reads a directory's first rows, and queues its children.
    Enter(Node),
    /// Selects a version. If it is the last that was read of its directory, the next rows are read too.
    Select { row: SaveRow, is_last: bool },
}

/// The versions of one page, each with the path of its directory.
pub(super) struct Changes {
    versions: Vec<(DrivePath, ChangeCursor)>,
    next_cursor: Option<ChangeCursor>,
}

/// The steps of a merge, of which the last is the next.
type Steps = BTreeMap<(i64, bool, ChangeCursor), Step>;

impl Catalog {
    /// Returns the newest `limit` versions below `root` that match `filter`. A move within `root` is one version.
    /// The page ends early at `deadline`.
    pub(super) async fn scan_changes(
        &self,
        (root, omitted): (Target, &OmittedHomes),
        filter: &ChangeFilter,
        (limit, deadline): (usize, MonotonicTime),
        shown: &mut ShownVersions,
    ) -> DriveResult<Changes> {
        let (mut steps, mut nodes, mut versions) = (Steps::new(), BTreeMap::new(), Vec::new());
        let root_ids = BTreeSet::from_iter(root.directories);
        for &id in &root_ids {
            self.queue_directory(
                Node { id, path: root.path.clone(), links: root.links.clone() },
                (filter, omitted),
                &mut steps,
            );
        }
        let (mut member_matches, mut last_position) = (BTreeMap::new(), None);
        while let Some(((saved_ns, _, position), step)) = steps.pop_last()
            && filter.is_recent(saved_ns)
        {
            self.count_rows(1).await;
            let (file_key, directory) = (position.file_id.0, position.file_id.get_directory());
            let row = match step {
                Step::Enter(_) if nodes.contains_key(&directory) => continue,
                Step::Enter(node) => {
                    for child in &self.sum_subtree(directory, omitted).children {
                        self.queue_directory(node.enter_child(child)?, (filter, omitted), &mut steps);
                    }
                    self.queue_rows(directory, filter.cursor, &mut steps);
                    nodes.insert(directory, node);
                    continue;
                }
                Step::Select { row, is_last } => {
                    if is_last {
                        self.queue_rows(directory, Some(position), &mut steps);
                    }
                    row
                }
            };
            if self.namespace.metadata_reader.context.is_deleted_volume(file_key) {
                continue;
            }
            let next_cursor = last_position.replace(position);
            if next_cursor.is_some() && self.namespace.environment.get_time() >= deadline {
                return Ok(Changes { versions, next_cursor });
            }
            let matches_author = || filter.matches_member(&self.namespace.get_member_and_peer_names(row.author).0);
            if !*member_matches.entry(row.author).or_insert_with(matches_author) {
                continue;
            }
            if row.moved_to.is_some_and(|destination| !self.list_ancestors(destination).is_disjoint(&root_ids)) {
                shown.add_omitted_version(file_key, position.version);
            } else if versions.len() == limit {
                return Ok(Changes { versions, next_cursor });
            } else {
                let Node { path, links, .. } = &nodes[&directory];
                shown.add_versions(links.iter().copied().chain([(file_key, position.version)]));
                versions.push((path.clone(), position));
            }
        }
        Ok(Changes { versions, next_cursor: None })
    }

    /// Queues `node` at the time of its tree's newest save, unless all its saves precede the cursor.
    fn queue_directory(&self, node: Node, (filter, omitted): (&ChangeFilter, &OmittedHomes), steps: &mut Steps) {
        let max_time_ns = filter.cursor.map_or(i64::MAX, |cursor| cursor.saved_ns);
        if let Some(times_ns) =
            self.sum_subtree(node.id, omitted).times_ns.filter(|times_ns| *times_ns.start() <= max_time_ns)
        {
            steps.insert((*times_ns.end(), true, find_upper_bound(node.id, 0)), Step::Enter(node));
        }
    }

    /// Queues the first rows of `directory` that are below `cursor`.
    fn queue_rows(&self, directory: DirectoryId, cursor: Option<ChangeCursor>, steps: &mut Steps) {
        let encode_bound = |cursor: ChangeCursor| {
            let bound = match directory.cmp(&cursor.file_id.get_directory()) {
                std::cmp::Ordering::Less => find_upper_bound(directory, cursor.saved_ns),
                std::cmp::Ordering::Equal => cursor,
                std::cmp::Ordering::Greater => find_upper_bound(directory, cursor.saved_ns.saturating_sub(1)),
            };
            encode_time_key(bound.file_id.0, bound.saved_ns, bound.version)
        };
        let after = cursor.map(encode_bound);
        let rows = self.get_database().scan_prefix(SAVE_TIMES, &directory.0, after.as_deref(), SCAN_LENGTH);
        for (index, (key, row)) in rows.into_iter().enumerate() {
            let position = decode_time_key(directory, &key)
                .unwrap_or_else(|| self.get_database().report_corruption("a key of the catalog has another length"));
            steps.insert((position.saved_ns, false, position), Step::Select { row, is_last: index + 1 == SCAN_LENGTH });
        }
    }

    /// Describes `changes` as a history does. It omits the versions whose records no acceptor has any more.
    pub(super) async fn describe_changes(
        &self,
        changes: Changes,
        omitted: &OmittedHomes,
        timeout: Duration,
    ) -> DriveResult<ChangeList> {
        let (versions, next_cursor) = (changes.versions, changes.next_cursor.map(|position| position.to_string()));
        let describe_change = |(parent, position)| self.describe_change(parent, position, timeout);
        let versions = stream::iter(versions).map(describe_change).buffered(MAX_CONCURRENT_READS).try_concat().await?;
        Ok(ChangeList {
            versions,
            truncated: next_cursor.is_some(),
            next_cursor,
            omitted_volumes: self.list_volume_paths(omitted),
        })
    }

    async fn describe_change(
        &self,
        parent: DrivePath,
        ChangeCursor { file_id: FileId(file_key), version, .. }: ChangeCursor,
        timeout: Duration,
    ) -> DriveResult<Vec<VersionInfo>> {
        let version = match self.find_stored_entry(file_key, version) {
            Some(entry) => Some(self.namespace.open_any_version(file_key, entry, "")?),
            None => self.namespace.read_past_versions(file_key, version..=version, timeout).await?.pop(),
        };
        let Some(version) = version else { return Ok(Vec::new()) };
        let name = self.namespace.find_name(&version, timeout).await;
        let location = Location { file_key, path: parent.join_unbounded(&name)?, parent, name, ancestors: Vec::new() };
        let policy = ReadPolicy { needs_content: false, ..ReadPolicy::new(Consistency::Local, timeout) };
        let trace = self.namespace.trace_version(&location, version, MoveTracing::Link, policy).await?;
        Ok(trace.into_iter().map(|info| VersionInfo { path: location.path.clone(), ..info }).collect())
    }
}
