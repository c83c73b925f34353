//! Versions whose manifest does not open, or names no valid file. Acceptors cannot check that, so a faulty writer can
//! save one. It must affect no other file, and a writer must be able to replace or delete it.
//!
//! A log stores only the hash of its name. If no version reveals the name, a *placeholder name* leads to the log.

use std::time::Duration;

use meshdrive_core::encryption::SecretKey;
use meshdrive_core::entry::{Entry, Manifest};
use meshdrive_core::ids::{DirectoryId, FileKey, Version};
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::path::{DrivePath, derive_file_key};

use crate::namespace::versions::{DEFAULT_DIRECTORY_MODE, DEFAULT_FILE_MODE};
use crate::namespace::{FileVersion, Namespace};

/// The versions before a damaged one that a listing reads to find its name.
const MAX_NAME_SEARCH_LENGTH: Version = 64;
/// No character outside ASCII folds to one of these, so a placeholder name compares like any other name.
const PLACEHOLDER_PREFIX: &str = "damaged-entry-";

/// The keyed suffix keeps a name that a user chose, or copied to another directory, from being a placeholder name.
fn build_placeholder_name(naming_key: &SecretKey, file_key: FileKey) -> String {
    let suffix = hex::encode(&naming_key.hash_value("placeholder name", &file_key)[..8]);
    format!("{PLACEHOLDER_PREFIX}{}-{suffix}", file_key.name_hash)
}

/// Returns the log that `name`, which may be a placeholder name, leads to in `directory`.
pub(crate) fn resolve_name(naming_key: &SecretKey, directory: DirectoryId, name: &str) -> FileKey {
    let name_hash = name.get(PLACEHOLDER_PREFIX.len()..).and_then(|rest| rest.split_once('-')?.0.parse().ok());
    (name_hash.map(|name_hash| FileKey { directory, name_hash }))
        .filter(|&file_key| build_placeholder_name(naming_key, file_key).eq_ignore_ascii_case(name))
        .unwrap_or_else(|| derive_file_key(naming_key, directory, name))
}

impl FileVersion {
    /// Fails for a file whose size and content key are unknown. Directories and tombstones need neither.
    pub(crate) fn check_manifest(&self) -> DriveResult<&Self> {
        if !self.is_damaged || !self.is_file() {
            return Ok(self);
        }
        Err(DriveError::Unavailable(format!(
            "version {} of file {} has a damaged manifest; replace, restore or delete it with the etag {}",
            self.entry.version,
            self.file_key,
            self.get_etag()
        )))
    }
}

impl Namespace {
    /// Like [`Self::open_version`], but it gives a damaged version an empty manifest with `name`, or with its
    /// placeholder name if `name` is empty.
    pub fn open_any_version(&self, file_key: FileKey, entry: Entry, name: &str) -> DriveResult<FileVersion> {
        self.check_log_access(file_key)?;
        if let Some(manifest) = self.metadata_reader.context.describe_volume_root(file_key, &entry) {
            return Ok(FileVersion { file_key, entry, manifest, is_damaged: false });
        }
        let key = self.get_manifest_key(file_key.directory, entry.manifest.key_version)?;
        let is_valid = |manifest: &Manifest| file_key.is_internal() || DrivePath::ROOT.join(&manifest.name).is_ok();
        let manifest = entry.manifest.open(&key, (file_key, entry.version)).ok().filter(is_valid);
        let is_damaged = manifest.is_none();
        let mode = if entry.directory_id.is_some() { DEFAULT_DIRECTORY_MODE } else { DEFAULT_FILE_MODE };
        let mut manifest = manifest.unwrap_or_else(|| Manifest { name: name.to_owned(), mode, ..Manifest::default() });
        if is_damaged && name.is_empty() {
            manifest.name = build_placeholder_name(&self.get_naming_key(file_key.directory)?, file_key);
        }
        Ok(FileVersion { file_key, entry, manifest, is_damaged })
    }

    /// Returns the name in the manifest of `version`. For a damaged one it prefers that of a recent predecessor.
    pub(crate) async fn find_name(&self, version: &FileVersion, timeout: Duration) -> String {
        let FileVersion { file_key, entry, manifest, is_damaged } = version;
        if !is_damaged {
            return manifest.name.clone();
        }
        tracing::warn!(%file_key, entry.version, "a listed version has a damaged manifest");
        let versions = entry.version.saturating_sub(MAX_NAME_SEARCH_LENGTH).max(1)..=entry.version - 1;
        let predecessors = self.read_past_versions(*file_key, versions, timeout).await.unwrap_or_default();
        predecessors.iter().rfind(|predecessor| !predecessor.is_damaged).unwrap_or(version).manifest.name.clone()
    }
}
