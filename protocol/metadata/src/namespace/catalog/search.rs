//! Finds names.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::interface::{DriveError, DriveResult, FileId, NameFilter, SearchResult, TreeEntry};
use meshdrive_core::path::{DrivePath, fold_name};

use super::Catalog;
use super::items::Target;
use super::requests::{MAX_CONCURRENT_READS, ShownVersions};
use super::subtrees::Node;

/// A page ends after this many deleted names that match. Each takes 34 bytes of the reply.
const MAX_OMITTED_COUNT: usize = 8192;

/// The matching logs of one page, each with its directory.
pub(super) struct Matches {
    logs: Vec<(DrivePath, FileKey, Version)>,
    has_deleted: bool,
    next_cursor: Option<FileId>,
}

impl Catalog {
    /// Returns at most `limit` matches below `root`, which is at `path`. They follow `cursor` in depth-first order.
    /// The page ends early at `deadline`.
    pub(super) async fn scan_names(
        &self,
        (path, root): (&DrivePath, Target),
        (filter, has_deleted): (&NameFilter, bool),
        (mut cursor, limit, deadline): (Option<FileKey>, usize, MonotonicTime),
        shown: &mut ShownVersions,
    ) -> DriveResult<Matches> {
        let root_count = if has_deleted { root.directories.len() } else { 1 };
        let build_node = |&id| Node { id, path: path.clone(), links: root.links.clone() };
        let mut stack = Vec::from_iter(root.directories.iter().take(root_count).rev().map(build_node));
        let cursor_ancestors = cursor.map(|cursor| self.list_ancestors(cursor.directory)).unwrap_or_default();
        let (mut logs, mut visited, mut last_key) = (Vec::new(), BTreeSet::new(), None);
        while let Some(node) = stack.pop() {
            if cursor.is_some() && !cursor_ancestors.contains(&node.id) || !visited.insert(node.id) {
                continue;
            }
            for child in self.get_subtree(node.id).children.iter().rev() {
                if has_deleted || child.is_current {
                    stack.push(node.enter_child(child)?);
                }
            }
            let after = cursor.take_if(|cursor| cursor.directory == node.id).map(|cursor| cursor.name_hash);
            if cursor.is_some() {
                continue;
            }
            let mut folded_path = if node.path.is_root() { String::new() } else { node.path.fold() + "/" };
            let prefix_length = folded_path.len();
            for items in self.iterate_pages(node.id, after) {
                let page_end = items.last().map(|item| FileKey { directory: node.id, name_hash: item.name_hash });
                for item in items.into_iter().filter(|item| item.may_be_conflict || !filter.is_conflict) {
                    folded_path.replace_range(prefix_length.., &fold_name(&item.name));
                    if !filter.pattern.matches_folded_path(&folded_path) {
                        continue;
                    }
                    let (file_key, is_omitted) =
                        (FileKey { directory: node.id, name_hash: item.name_hash }, item.is_deleted && !has_deleted);
                    if logs.len() == limit && !is_omitted {
                        return Ok(Matches { logs, has_deleted, next_cursor: last_key.map(FileId) });
                    }
                    last_key = Some(file_key);
                    if is_omitted {
                        shown.omitted.insert(file_key, item.version);
                    } else {
                        shown.add_versions(node.links.iter().copied().chain([(file_key, item.version)]));
                        logs.push((node.path.clone(), file_key, item.version));
                    }
                    if shown.omitted.len() == MAX_OMITTED_COUNT {
                        return Ok(Matches { logs, has_deleted, next_cursor: last_key.map(FileId) });
                    }
                }
                if page_end.is_some() && self.namespace.environment.get_time() >= deadline {
                    return Ok(Matches { logs, has_deleted, next_cursor: page_end.map(FileId) });
                }
                self.count_rows(1).await;
            }
        }
        match cursor {
            Some(_) => Err(DriveError::PathConflict("the cursor's directory has left the tree; search again".into())),
            None => Ok(Matches { logs, has_deleted, next_cursor: None }),
        }
    }

    /// Describes `matches` as a listing does.
    pub(super) async fn describe_matches(&self, matches: Matches, timeout: Duration) -> DriveResult<SearchResult> {
        let (Matches { logs, has_deleted, next_cursor }, namespace) = (matches, &self.namespace);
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
            entries.push(TreeEntry { path: parents[&entry.file_id.0].join(&entry.name)?, entry });
        }
        let next_cursor = next_cursor.map(|file_id| file_id.to_string());
        Ok(SearchResult { entries, truncated: next_cursor.is_some(), next_cursor })
    }
}
