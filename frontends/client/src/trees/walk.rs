//! Lists the directories of a tree, several at once.

use std::collections::HashMap;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use meshdrive_core::interface::{
    Consistency, DirectoryEntry, Drive, DriveError, DriveResult, FileKind, ReadOptions, TreeEntry, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use crate::pager::list_all_entries;

/// A listing may take a round trip to a quorum.
const MAX_CONCURRENT_VISITS: usize = 32;
/// The first version of a name that can follow a directory, another directory, and the move of that one.
const MIN_HIDING_VERSION: u64 = 4;

/// Fails if a move has replaced `root`, or a directory below it, while its `members` were listed.
pub fn check_single_tree<'a>(root: &VersionInfo, members: impl IntoIterator<Item = &'a TreeEntry>) -> DriveResult<()> {
    let mut directory_ids = HashMap::from([(root.path.fold(), &root.directory_id)]);
    for member in members {
        let (parent, _) = member.path.split_last().unwrap_or_default();
        if let Some(Some(parent_id)) = directory_ids.get(&parent.fold()) {
            member.check_parent(parent_id)?;
        }
        if member.entry.kind == FileKind::Directory {
            directory_ids.insert(member.path.fold(), &member.entry.directory_id);
        }
    }
    Ok(())
}

/// Why a directory, or one of its entries, cannot be listed.
pub struct ListingError {
    /// The directory or entry.
    pub path: String,
    /// The cause.
    pub error: DriveError,
}

impl From<ListingError> for DriveError {
    fn from(failure: ListingError) -> Self {
        failure.error
    }
}

/// Returns whether a walk of the tree stands in for a query that has failed with `error`. It would add to an overload.
pub fn allows_walk(error: &DriveError) -> bool {
    !matches!(error, DriveError::Overloaded(_))
}

/// Streams the items of `visit` for `root`, and for each further task that a visit returns and `is_new` accepts.
pub(crate) fn visit_concurrently<Task, Item, Visit: Future<Output = (Vec<Item>, Vec<Task>)>>(
    root: Task,
    visit: impl Fn(Task) -> Visit,
    is_new: impl FnMut(&Task) -> bool,
) -> impl Stream<Item = Item> {
    let state = (vec![root], FuturesUnordered::new(), visit, is_new);
    let batches = stream::unfold(state, |(mut tasks, mut visits, visit, mut is_new)| async move {
        let first_index = tasks.len().saturating_sub(MAX_CONCURRENT_VISITS - visits.len());
        visits.extend(tasks.drain(first_index..).map(&visit));
        let (items, new_tasks) = visits.next().await?;
        tasks.extend(new_tasks.into_iter().filter(&mut is_new));
        Some((stream::iter(items), (tasks, visits, visit, is_new)))
    });
    batches.flatten()
}

/// Streams the entries of the directory `root`, and of every directory below it if `is_recursive`.
///
/// A directory precedes its own entries, which are of one instant. An error concerns one directory or entry, and the stream continues after it.
/// All below a directory with `after_mark` has it too, since a move may have brought it into the tree.
pub fn list_tree(
    drive: &dyn Drive,
    root: DrivePath,
    is_recursive: bool,
    options: ReadOptions,
) -> stream::BoxStream<'_, Result<TreeEntry, ListingError>> {
    list_filtered_tree(drive, root, is_recursive, options.deleted, options, &|_| false)
}

/// Like [`list_tree`], without the paths for which `is_excluded` holds and all below them. It lists the deleted
/// directories only if it `visits_deleted`.
pub(super) fn list_filtered_tree<'a>(
    drive: &'a dyn Drive,
    root: DrivePath,
    is_recursive: bool,
    visits_deleted: bool,
    options: ReadOptions,
    is_excluded: PathFilter<'a>,
) -> stream::BoxStream<'a, Result<TreeEntry, ListingError>> {
    let root_depth = root.iterate_names().count();
    let list_directory = move |(directory, is_after_mark): (DrivePath, bool)| async move {
        // A directory that was moved away leaves no entries, and a file of another directory may have its path.
        let may_be_file = options.deleted && directory.iterate_names().count() > root_depth;
        let entries = match list_all_entries(drive, &directory, options).await {
            Ok(entries) => entries,
            Err(DriveError::PathConflict(_)) if may_be_file => return (Vec::new(), Vec::new()),
            Err(error) => return (vec![Err(ListingError { path: directory.to_string(), error })], Vec::new()),
        };
        let mut children = Vec::new();
        let mut entries = Vec::from_iter(entries.into_iter().map(|mut entry| {
            entry.after_mark |= is_after_mark;
            let path = (directory.join(&entry.name))
                .map_err(|error| ListingError { path: format!("{directory}/{}", entry.name), error: error.into() })?;
            // A listing with deleted entries gives a file the ID of the directory that had its name, unless that was moved
            // away. Only a listing of the path finds the directories that this one had replaced.
            let may_hide_directory = options.deleted
                && options.at.is_none()
                && entry.version.is_none_or(|version| version >= MIN_HIDING_VERSION);
            let is_visited = match visits_deleted {
                true => entry.kind == FileKind::Directory || entry.directory_id.is_some() || may_hide_directory,
                false => entry.kind == FileKind::Directory && !entry.deleted,
            };
            if is_recursive && is_visited {
                children.push((path.clone(), entry.after_mark));
            }
            Ok(TreeEntry { path, entry })
        }));
        entries.retain(|result| !result.as_ref().is_ok_and(|listed| is_excluded(&listed.path)));
        children.retain(|(path, _)| !is_excluded(path));
        (entries, children)
    };
    // With deleted entries a name may appear twice, and one listing of its path covers both directories.
    let mut listed_paths = std::collections::HashSet::new();
    let is_new = move |(path, _): &(DrivePath, bool)| !options.deleted || listed_paths.insert(path.fold());
    visit_concurrently((root, false), list_directory, is_new).boxed()
}

/// Returns whether a path is left out of a listing, with all that is below it.
pub type PathFilter<'a> = &'a (dyn Fn(&DrivePath) -> bool + Sync);

pub(super) fn build_quorum_options(timeout: Duration) -> ReadOptions {
    ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() }
}

pub(super) fn get_version(past: &DirectoryEntry) -> DriveResult<u64> {
    past.version.ok_or_else(|| DriveError::Unavailable("the version to restore cannot be fetched".to_owned()))
}
