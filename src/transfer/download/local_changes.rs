//! Tells what has happened to a local copy since its last transfer. Except in a backup, it reads only files whose
//! status has changed.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use meshdrive_core::interface::Etag;
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{LocalKind, get_path_status};

use super::{Downloader, hash_existing_copy};
use crate::tree::TreeEntry;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LocalChange {
    /// No change is known, or the caller compares the file itself.
    None,
    Edited,
    /// It has the bytes of an earlier download. The rollback of a backup looks the same as an edit that undoes a change.
    RolledBack,
}

impl Downloader<'_> {
    /// Returns the etag of each of the listed `files` whose copy is the very file that was fetched as that version.
    pub fn list_untouched_copies<'a>(
        &self,
        files: impl Iterator<Item = (&'a TreeEntry, PathBuf)>,
    ) -> Result<HashMap<DrivePath, Etag>> {
        let mut etags = HashMap::new();
        for (TreeEntry { path, entry }, local_path) in files.filter(|_| !self.discard_edits && !self.is_backup) {
            if let Ok(status) = get_path_status(&local_path)
                && let Some(base) = self.bases.get_base(path, &local_path)?.filter(|base| Some(base.etag) == entry.etag)
                && let Some(origin) = self.records.get_origin(&local_path)?
                && origin.has_content_of(&base)
                && origin.is_unmodified(&status)
                && origin.is_copy_of(self.records.hash_source(path))
            {
                etags.insert(path.clone(), base.etag);
            }
        }
        Ok(etags)
    }

    pub(super) async fn find_local_change(&self, remote_path: &DrivePath, local_path: &Path) -> Result<LocalChange> {
        let status = get_path_status(local_path).ok().filter(|status| status.kind == LocalKind::File || self.is_backup);
        let Some(status) = status.filter(|_| !self.discard_edits) else { return Ok(LocalChange::None) };
        let Some(base) = self.bases.get_base(remote_path, local_path)? else { return Ok(LocalChange::None) };
        let origin = self.records.get_origin(local_path)?;
        let is_unmodified = match origin.as_ref().filter(|origin| origin.has_content_of(&base)) {
            Some(origin) => origin.is_unmodified(&status),
            None => Some(status.changed_ns) < self.records.get_presence_time(local_path)?,
        };
        if is_unmodified && !self.is_backup || self.is_replaced(remote_path, local_path)? {
            return Ok(LocalChange::None);
        }
        Ok(match hash_existing_copy(local_path).await?.filter(|hash| *hash != base.content_hash) {
            None => LocalChange::None,
            // A directory from which edits are saved is no backup.
            Some(hash)
                if origin.is_some_and(|origin| origin.has_content_of(&base) && origin.find_version(hash).is_some()) =>
            {
                LocalChange::RolledBack
            }
            Some(_) => LocalChange::Edited,
        })
    }
}
