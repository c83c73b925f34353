//! The start of an operation on a tree, as marks of its directories.

use std::collections::HashMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{Drive, DriveError, DriveResult, FileKind, TreeMark};
use meshdrive_core::path::DrivePath;

use crate::trees::restores::build_quorum_options;
use crate::trees::{TreeEntry, list_tree};

const MAX_CONCURRENT_MARKS: usize = 256;

/// The mark of each directory that an operation began with, by its folded path.
#[derive(Clone, Default)]
pub struct TreeMarks(HashMap<String, TreeMark>);

impl TreeMarks {
    /// Marks those of `roots` that are directories. The root directory has no log, so its subdirectories stand for it.
    pub async fn create(drive: &dyn Drive, roots: &[DrivePath], timeout: Duration) -> DriveResult<Self> {
        let mut paths = roots.to_vec();
        if roots.iter().any(DrivePath::is_root) {
            let listing = list_tree(drive, DrivePath::ROOT, false, build_quorum_options(timeout));
            let is_directory = |listed: &TreeEntry| listed.entry.kind == FileKind::Directory;
            let entries: Vec<_> = listing.try_collect().await?;
            paths = entries.into_iter().filter(is_directory).map(|listed| listed.path).collect();
        }
        let mark_path = |path: DrivePath| async move {
            match drive.mark_directory(&path, timeout).await {
                Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) => Ok(None),
                result => result.map(|mark| Some((path.fold(), mark))),
            }
        };
        let marks: Vec<_> =
            stream::iter(paths).map(mark_path).buffer_unordered(MAX_CONCURRENT_MARKS).try_collect().await?;
        Ok(Self(marks.into_iter().flatten().collect()))
    }

    /// Returns the mark for a listing of `directory`. Without one, it was created after the operation began.
    pub fn find_mark(&self, directory: &DrivePath) -> Option<TreeMark> {
        let mut ancestors = std::iter::successors(Some(directory.clone()), |path| Some(path.split_last()?.0));
        ancestors.find_map(|path| self.0.get(&path.fold()).copied())
    }
}
