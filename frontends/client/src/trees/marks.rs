//! The start of an operation on a tree, as marks of its directories.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{Drive, DriveError, DriveResult, FileKind, TreeMark, VersionInfo};
use meshdrive_core::path::DrivePath;

use crate::trees::walk::build_quorum_options;
use crate::trees::{TreeEntry, list_tree};

const MAX_CONCURRENT_MARKS: usize = 256;

/// The marks with which an operation began.
#[derive(Clone, Default)]
pub struct TreeMarks {
    /// The mark of each directory, by its folded path.
    marks: HashMap<String, TreeMark>,
    /// The folded paths of the root directories, of the drive or of a volume, whose subdirectories stand for them.
    root_paths: HashSet<String>,
}

impl TreeMarks {
    /// Marks those of `paths` that are directories. A root directory cannot be marked, so its subdirectories are.
    pub async fn create(drive: &dyn Drive, paths: &[DrivePath], timeout: Duration) -> DriveResult<Self> {
        let (mut paths, mut result) = (paths.to_vec(), Self::default());
        while !paths.is_empty() {
            let mark_path = |path: DrivePath| async move {
                let mark = if path.is_root() { None } else { Some(drive.mark_directory(&path, timeout).await) };
                (path, mark)
            };
            let replies =
                stream::iter(std::mem::take(&mut paths)).map(mark_path).buffer_unordered(MAX_CONCURRENT_MARKS);
            for (path, reply) in replies.collect::<Vec<_>>().await {
                match reply {
                    Some(Ok(mark)) => drop(result.marks.insert(path.fold(), mark)),
                    Some(Err(DriveError::NotFound { .. } | DriveError::PathConflict(_))) => {}
                    Some(Err(error))
                        if !matches!(error, DriveError::InvalidRequest(_)) || path.iterate_names().count() > 1 =>
                    {
                        return Err(error);
                    }
                    None | Some(Err(_)) => {
                        result.root_paths.insert(path.fold());
                        let entries: Vec<_> =
                            list_tree(drive, path, false, build_quorum_options(timeout)).try_collect().await?;
                        let is_directory = |listed: &TreeEntry| listed.entry.kind == FileKind::Directory;
                        paths.extend(entries.into_iter().filter(is_directory).map(|listed| listed.path));
                    }
                }
            }
        }
        Ok(result)
    }

    /// Returns whether `directory` is the root directory of the drive or of a volume, and so has no mark.
    pub fn is_root(&self, directory: &DrivePath) -> bool {
        directory.is_root() || self.root_paths.contains(&directory.fold())
    }

    /// Returns the mark for a listing of `directory`. Without one, it is a root, or was created after the operation began.
    pub fn find_mark(&self, directory: &DrivePath) -> Option<TreeMark> {
        let mut ancestors = std::iter::successors(Some(directory.clone()), |path| Some(path.split_last()?.0));
        ancestors.find_map(|path| self.marks.get(&path.fold()).copied())
    }
}

/// Returns whether `directory_id` is that of a volume's root directory, which no tree operation changes or removes.
pub fn is_volume_root(directory_id: Option<&str>) -> bool {
    directory_id.and_then(|id| id.parse().ok()).is_some_and(DirectoryId::is_volume_root)
}

/// Refuses the deletion of the tree at `root` before it begins, if that is a volume.
pub fn check_deletable(root: &VersionInfo) -> DriveResult<()> {
    match is_volume_root(root.directory_id.as_deref()) {
        true => Err(DriveError::InvalidRequest(format!(
            "{:?} is a volume; delete its entries, and then run `meshdrive volume delete`",
            root.path.as_str()
        ))),
        false => Ok(()),
    }
}
