//! The stored version of each pinned file.

use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{FileKey, Version};
use serde::{Deserialize, Serialize};

/// Maps a pin's path hash and a file key to a [`PinnedFile`].
pub(super) const PINNED_FILES: Table = Table(101);

#[derive(Serialize, Deserialize)]
pub(crate) struct PinnedFile {
    pub file_key: FileKey,
    pub version: Version,
    pub size: u64,
    pub root: Option<TreeRoot>,
}
