//! Confirms that a path on the drive still leads through the directory that the tree knows.
//!
//! A write creates missing parents, and a file is missing at its path after a move of any directory above it. No
//! precondition of the file itself detects either.

use std::time::Duration;

use meshdrive_core::interface::{Consistency, Drive, DriveError, DriveResult, Etag, FileId, ReadOptions};
use meshdrive_core::path::{DrivePath, PathError};

use super::roots::Roots;
use crate::sync::model::Tree;
use crate::sync::model::keys::iterate_ancestors;

/// The nearest directory above a key that the tree has on the drive.
#[derive(Clone)]
pub enum Ancestor {
    Subdirectory {
        path: DrivePath,
        etag: Etag,
    },
    /// `entry_id` is the `file_id` of any entry that was recorded directly below it.
    Root {
        path: DrivePath,
        entry_id: Option<FileId>,
    },
}

pub fn have_same_directory(file_id: FileId, other_file_id: FileId) -> bool {
    let [first, second] = [file_id, other_file_id].map(|id| Some(id.0).map(|key| key.directory));
    first == second
}

impl Ancestor {
    pub fn find(roots: &Roots, tree: &Tree, key: &str, root_entry_id: Option<FileId>) -> Result<Self, PathError> {
        let directories = iterate_ancestors(key).filter_map(|key| Some((key, tree.get_node(key).remote.as_ref()?)));
        Ok(match directories.last() {
            Some((key, remote)) => Self::Subdirectory { path: roots.get_remote_path(tree, key)?, etag: remote.etag },
            None => Self::Root { path: roots.remote.clone(), entry_id: root_entry_id },
        })
    }

    /// Asks a quorum, and fails with [`DriveError::NotFound`] unless the directory is still at its path.
    pub async fn confirm_location(&self, drive: &dyn Drive, timeout: Duration) -> DriveResult<()> {
        let (path, is_confirmed) = match self {
            Self::Subdirectory { path, etag } => {
                let options = ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() };
                (path, drive.get_info(path, options).await?.etag == *etag)
            }
            Self::Root { path, entry_id: Some(entry_id) } if !path.is_root() => {
                (path, drive.locate_file(*entry_id, timeout).await?.fold() == path.fold())
            }
            Self::Root { .. } => return Ok(()),
        };
        let create_error =
            || DriveError::NotFound { detail: format!("/{path} was moved or changed on the drive"), version: None };
        is_confirmed.then_some(()).ok_or_else(create_error)
    }
}
