//! Confirms that a path on the drive still leads through the directory that the tree knows.
//!
//! A write creates missing parents, and a file is missing at its path after a move of any directory above it. No
//! precondition of the file itself detects either.

use std::time::Duration;

use meshdrive_client::ignore_absence;
use meshdrive_core::ids::DirectoryId;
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
        id: Option<DirectoryId>,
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
            Some((key, remote)) => Self::Subdirectory {
                path: roots.get_remote_path(tree, key)?,
                etag: remote.etag,
                id: remote.directory_id.as_ref().and_then(|id| id.parse().ok()),
            },
            None => Self::Root { path: roots.remote.clone(), entry_id: root_entry_id },
        })
    }

    /// Returns the precondition by which the creation of `entry_path` checks the directory itself, if that is its parent.
    pub fn find_parent_id(&self, entry_path: &DrivePath) -> Option<DirectoryId> {
        let (path, id) = match self {
            Self::Subdirectory { path, id, .. } => (path, *id),
            Self::Root { path, entry_id } => (path, entry_id.map(FileId::get_directory)),
        };
        id.filter(|_| entry_path.split_last().is_some_and(|(parent, _)| parent.fold() == path.fold()))
    }

    /// Asks a quorum, and fails with [`DriveError::NotFound`] unless the directory is still at its path.
    pub async fn confirm_location(&self, drive: &dyn Drive, timeout: Duration) -> DriveResult<()> {
        let options = ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() };
        let (path, is_confirmed) = match self {
            Self::Subdirectory { path, etag, .. } => (path, drive.get_info(path, options).await?.etag == *etag),
            Self::Root { path, entry_id: Some(entry_id) } if !path.is_root() => {
                let id = ignore_absence(drive.get_info(path, options).await)?.and_then(|root| root.directory_id);
                // A removed directory still has its path. That search takes a round trip for each directory above it.
                let is_present = id == Some(entry_id.get_directory().to_string());
                (path, is_present || drive.locate_file(*entry_id, timeout).await?.fold() == path.fold())
            }
            Self::Root { .. } => return Ok(()),
        };
        let create_error =
            || DriveError::NotFound { detail: format!("/{path} was moved or changed on the drive"), version: None };
        is_confirmed.then_some(()).ok_or_else(create_error)
    }
}
