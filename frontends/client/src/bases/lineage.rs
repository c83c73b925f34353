//! Finds the files and directories that an entry succeeds. A rename and the replacement of a directory both give content
//! another file ID.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{
    Consistency, Drive, DriveError, DriveResult, FileId, FileKind, HistoryPage, MoveTracing, PageRequest, ReadOptions,
    VersionInfo,
};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::lock_files::is_lock_file;
use crate::trees::{TreeEntry, list_tree};

/// The length of the first page of a history. Later ones are as long as the peer allows.
const FIRST_PAGE_LENGTH: usize = 64;
/// The most pages that one search reads.
const MAX_PAGE_COUNT: usize = 8;

/// The versions at the path of an entry and at its earlier ones.
#[derive(Default)]
pub struct Trace {
    /// Those of one request are newest first.
    pub versions: Vec<VersionInfo>,
    /// False if the search has stopped at its bound.
    pub is_complete: bool,
}

impl Trace {
    /// Returns the content ID that the history has for `version`. One that was built from a directory listing has none.
    pub fn find_content_id(&self, version: &VersionInfo) -> Option<&Option<String>> {
        self.versions.iter().find(|listed| listed.etag == version.etag).map(|listed| &listed.content_id)
    }

    /// Returns the files that these versions have come from, and to which the history does not lead: those in another
    /// volume, and those whose records are collected.
    pub fn list_unlinked_sources(&self) -> Vec<FileId> {
        let mut known_ids: HashSet<_> =
            self.versions.iter().filter(|version| !version.deleted).map(|version| version.file_id).collect();
        let source_ids = self.versions.iter().flat_map(|version| version.source_file_ids.iter().rev());
        source_ids.copied().filter(|file_id| known_ids.insert(*file_id)).collect()
    }
}

/// The names under which a user may have had a file.
pub struct EarlierNames {
    /// Each path that the file or a predecessor has had, with the file ID if a history has it.
    pub files: BTreeSet<(DrivePath, Option<FileId>)>,
    /// The directories whose place that of the file has taken.
    pub replaced_directories: BTreeSet<DirectoryId>,
    /// False if a search has stopped at its bound.
    pub is_complete: bool,
}

impl EarlierNames {
    /// Has only the name that `entry` has now.
    pub fn from_entry(entry: &VersionInfo) -> Self {
        let files = BTreeSet::from([(entry.path.clone(), Some(entry.file_id))]);
        Self { files, replaced_directories: BTreeSet::new(), is_complete: true }
    }
}

/// Returns the directories above `path`, innermost first and without the root.
pub fn list_ancestors(path: &DrivePath) -> Vec<DrivePath> {
    let get_parent = |path: &DrivePath| path.split_last().map(|(parent, _)| parent).filter(|parent| !parent.is_root());
    std::iter::successors(get_parent(path), get_parent).collect()
}

/// Returns the path that `path` has if the directory `ancestor` above it is at `other`.
pub fn rebase_path(path: &DrivePath, ancestor: &DrivePath, other: &DrivePath) -> Option<DrivePath> {
    let mut names = path.iterate_names().skip(ancestor.iterate_names().count());
    names.try_fold(other.clone(), |parent, name| parent.join(name)).ok()
}

/// Searches the histories of a drive.
#[derive(Clone, Copy)]
pub struct Lineage<'a> {
    /// The drive.
    pub drive: &'a dyn Drive,
    /// The timeout of each request.
    pub timeout: Duration,
}

/// Returns `None` if `result` says that the path has no such entry.
pub fn ignore_absence<T>(result: DriveResult<T>) -> DriveResult<Option<T>> {
    match result {
        Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) => Ok(None),
        result => result.map(Some),
    }
}

impl Lineage<'_> {
    fn create_options(self) -> ReadOptions {
        ReadOptions { timeout: self.timeout, ..ReadOptions::default() }
    }

    /// Returns one page of the history of `entry`, newest first.
    pub async fn read_page(
        self,
        entry: &VersionInfo,
        moves: MoveTracing,
        cursor: Option<String>,
    ) -> DriveResult<HistoryPage> {
        let page = PageRequest { limit: cursor.is_none().then_some(FIRST_PAGE_LENGTH), cursor };
        let options =
            ReadOptions { moves, newest_first: true, file_key: Some(entry.file_id.0), ..self.create_options() };
        self.drive.list_history(&entry.path, page, options).await
    }

    /// Returns every version at the path of `entry`, and at each path from which one of them was renamed.
    pub async fn trace_entry(self, entry: &VersionInfo) -> DriveResult<Trace> {
        // The entry of a volume is the only one that its name has ever had, and its log is outside the volume's home.
        if entry.directory_id.as_ref().and_then(|id| id.parse().ok()).is_some_and(DirectoryId::is_volume_root) {
            return Ok(Trace { versions: vec![entry.clone()], is_complete: true });
        }
        let (mut requests, mut file_ids) = (VecDeque::from([(entry.clone(), None)]), HashSet::from([entry.file_id]));
        let mut versions = Vec::new();
        for _ in 0..MAX_PAGE_COUNT {
            let Some((entry, cursor)) = requests.pop_front() else { break };
            let Some(page) = ignore_absence(self.read_page(&entry, MoveTracing::Follow, cursor).await)? else {
                continue;
            };
            requests.extend(page.next_cursor.map(|cursor| (entry, Some(cursor))));
            // A page follows a renamed file only back to its arrival at the other path.
            let oldest_versions =
                page.versions.chunk_by(|left, right| left.file_id == right.file_id).filter_map(<[_]>::last);
            for version in oldest_versions.filter(|version| version.version > 1 && file_ids.insert(version.file_id)) {
                requests.push_back((version.clone(), None));
            }
            versions.extend(page.versions);
        }
        Ok(Trace { versions, is_complete: requests.is_empty() })
    }

    /// Traces the file `entry` and each directory above it, concurrently.
    pub async fn trace_names(self, entry: &VersionInfo) -> DriveResult<EarlierNames> {
        let ancestors = list_ancestors(&entry.path);
        let trace_directory = async |path: &DrivePath| match self.find_last_entry(path).await? {
            Some(directory) => self.trace_entry(&directory).await,
            None => Ok(Trace { versions: Vec::new(), is_complete: true }),
        };
        let directory_traces = try_join_all(ancestors.iter().map(trace_directory));
        let (trace, directory_traces) = futures::try_join!(self.trace_entry(entry), directory_traces)?;
        let mut files = EarlierNames::from_entry(entry).files;
        files.extend(trace.versions.iter().map(|version| (version.path.clone(), Some(version.file_id))));
        files.extend(trace.list_unlinked_sources().into_iter().map(|file_id| (entry.path.clone(), Some(file_id))));
        let paths = BTreeSet::from_iter(files.iter().map(|(path, _)| path.clone()));
        for (ancestor, trace) in ancestors.iter().zip(&directory_traces) {
            for other in BTreeSet::from_iter(trace.versions.iter().map(|version| &version.path)) {
                let members = paths.iter().filter(|path| path.starts_with(ancestor));
                files.extend(members.filter_map(|path| Some((rebase_path(path, ancestor, other)?, None))));
            }
        }
        let parents = directory_traces.iter().take(1).flat_map(|trace| &trace.versions);
        let parent_ids = parents.filter_map(|parent| parent.directory_id.as_ref()?.parse().ok());
        Ok(EarlierNames {
            files,
            replaced_directories: parent_ids.filter(|id| *id != entry.file_id.get_directory()).collect(),
            is_complete: directory_traces.iter().chain([&trace]).all(|trace| trace.is_complete),
        })
    }

    /// Returns the newest version of `path`, which may be a deletion.
    pub async fn find_last_entry(self, path: &DrivePath) -> DriveResult<Option<VersionInfo>> {
        ignore_absence(self.drive.get_info(path, ReadOptions { deleted: true, ..self.create_options() }).await)
    }

    /// Returns the file that is at `path`, or that was removed from it last.
    pub async fn find_last_file(self, path: &DrivePath) -> DriveResult<Option<VersionInfo>> {
        let Some(entry) = self.find_last_entry(path).await?.filter(|entry| entry.kind == FileKind::File) else {
            return Ok(None);
        };
        if !entry.deleted {
            return Ok(Some(entry));
        }
        let (version, file_key) = (Some(entry.version - 1), Some(entry.file_id.0));
        ignore_absence(self.drive.get_info(path, ReadOptions { version, file_key, ..self.create_options() }).await)
    }

    /// Returns where the entries are of the directory that was last removed from `path` or renamed away from it.
    pub async fn find_displaced_directory(self, path: &DrivePath) -> DriveResult<Option<DrivePath>> {
        let Some(entry) = self.find_last_entry(path).await?.filter(|entry| entry.version > 1) else { return Ok(None) };
        let versions = self.read_page(&entry, MoveTracing::Link, None).await?.versions;
        let removal = versions.into_iter().find(|version| version.deleted);
        Ok(removal.map(|removal| removal.moved_to.unwrap_or_else(|| path.clone())))
    }

    /// Returns each file below `directory` whose relative path has or had an entry below `displaced`, with that path.
    /// It omits lock files.
    pub async fn pair_displaced_files(
        self,
        directory: &DrivePath,
        displaced: &DrivePath,
    ) -> DriveResult<Vec<(TreeEntry, DrivePath)>> {
        let (mut directories, mut files) = (vec![[directory.clone(), displaced.clone()]], Vec::new());
        while let Some([directory, displaced]) = directories.pop() {
            let (entries, old_entries) =
                futures::try_join!(self.list_entries(directory, false), self.list_entries(displaced.clone(), true))?;
            let old_names: HashSet<_> = old_entries.iter().map(|old| fold_name(&old.entry.name)).collect();
            for member in entries.into_iter().filter(|member| old_names.contains(&fold_name(&member.entry.name))) {
                let displaced_path = displaced.join(&member.entry.name)?;
                match member.entry.kind {
                    FileKind::Directory => directories.push([member.path, displaced_path]),
                    FileKind::File if is_lock_file(&member.path) => {}
                    FileKind::File => files.push((member, displaced_path)),
                }
            }
        }
        Ok(files)
    }

    /// `has_deleted` adds the entries that were deleted.
    async fn list_entries(self, path: DrivePath, has_deleted: bool) -> DriveResult<Vec<TreeEntry>> {
        let options = ReadOptions { consistency: Consistency::Latest, deleted: has_deleted, ..self.create_options() };
        let entries = list_tree(self.drive, path, false, options).map_err(DriveError::from).try_collect().await;
        Ok(ignore_absence(entries)?.unwrap_or_default())
    }
}
