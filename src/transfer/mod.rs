//! Copying files between the local file system and the drive.

pub mod batch;
pub mod bulk_fetch;
pub mod coalescer;
pub mod congestion;
pub mod directory_modes;
pub mod directory_syncs;
pub mod download;
pub mod exclusions;
pub mod fetch;
pub mod local_content;
pub mod local_tree;
mod parallel_hash;
pub mod partial_files;
pub mod progress;
pub mod respelling;
pub mod resumable_file;
pub mod secrets;
pub mod sidecars;
pub mod tree_origin;
pub mod upload;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// Resolves every directory above `path`, but not its last name, so that a local copy has one name in the base version
/// store from any working directory.
pub fn canonicalize_parent(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let canonicalize = |path: &Path| path.canonicalize().with_context(|| format!("cannot open {}", path.display()));
    match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => Ok(canonicalize(parent)?.join(name)),
        _ => canonicalize(&path),
    }
}
