//! Repeats the deletion of a directory. A file with an ignored name does not bring the directory back.

use std::io::ErrorKind;
use std::{fs, slice};

use anyhow::{Result, bail};
use futures::TryStreamExt;
use meshdrive_client::retry_write;
use meshdrive_core::interface::{
    Consistency, DirectoryEntry, DriveError, FileKind, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_platform::remove_file;

use super::entries::remove_record;
use super::units::{Sharing, check_local_parts};
use super::{Effects, Executor, Interruption};
use crate::sync::Part;
use crate::sync::model::keys::join_key;
use crate::sync::model::names::{IgnoredKind, classify_ignored_file};
use crate::sync::model::{Kind, RemoteEntry};
use crate::tree::list_tree;

/// Returns whether `entries`, the names in the directory `part` with whether each is a directory, may be deleted with it.
///
/// Fails if all have ignored names, and one may be a user's only copy of its content.
fn check_remaining_entries(part: &Part, entries: impl Iterator<Item = (String, bool)>) -> Result<bool> {
    let mut kept_name = None;
    for (name, is_directory) in entries {
        match classify_ignored_file(&join_key(&part.key, &name)).filter(|_| !is_directory) {
            None => return Ok(false),
            Some(IgnoredKind::DirectoryMetadata) => {}
            Some(_) => kept_name = Some(name),
        }
    }
    let Some(name) = kept_name else { return Ok(true) };
    bail!(Interruption::IgnoredFile(name))
}

fn remove_local_directory(part: &Part) -> Result<()> {
    let entries = fs::read_dir(&part.local_path)?.collect::<Result<Vec<_>, _>>()?;
    let describe_entry = |entry: &fs::DirEntry| {
        (entry.file_name().to_string_lossy().into_owned(), entry.file_type().is_ok_and(|file_type| file_type.is_dir()))
    };
    if check_remaining_entries(part, entries.iter().map(describe_entry))? {
        entries.iter().try_for_each(|entry| remove_file(&entry.path()))?;
    }
    match fs::remove_dir(&part.local_path) {
        Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(()),
        result => Ok(result?),
    }
}

impl Executor {
    pub(super) async fn remove_directory(&self, part: &Part) -> Result<Effects> {
        let mut effects = remove_record(part);
        check_local_parts(slice::from_ref(part), Sharing::Readers)?;
        if part.node.match_kind(Kind::Directory)[0] {
            self.confirm_version(part, Consistency::Latest).await?;
            self.confirm_ancestor(part).await?;
            remove_local_directory(part)?;
            return Ok(effects);
        }
        // Only an admin deletes a volume, so its directory returns.
        if part.node.remote.as_ref().is_some_and(RemoteEntry::is_volume_root) {
            return Ok(effects);
        }
        let mut deletion = self.remove_empty_directory(part).await?;
        if deletion.is_none() && self.delete_directory_metadata(part).await? {
            deletion = self.remove_empty_directory(part).await?;
        }
        effects.updates.extend(deletion.map(|deletion| part.create_observation(Some(deletion))));
        Ok(effects)
    }

    /// Returns `None` if the drive's directory at `part` has an entry.
    async fn remove_empty_directory(&self, part: &Part) -> Result<Option<VersionInfo>> {
        let remove = |options| self.drive.remove_directory(&part.remote_path, options);
        match retry_write(self.create_write_options(part), remove).await {
            Err(DriveError::PathConflict(_)) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Deletes the files in the drive's directory at `part` if all only describe it, and returns whether they did.
    async fn delete_directory_metadata(&self, part: &Part) -> Result<bool> {
        let options = ReadOptions { consistency: Consistency::Latest, timeout: self.timeout, ..ReadOptions::default() };
        let entries: Vec<DirectoryEntry> = list_tree(&*self.drive, part.remote_path.clone(), false, options)
            .map_ok(|entry| entry.entry)
            .try_collect()
            .await?;
        let names = entries.iter().map(|entry| (entry.name.clone(), entry.kind == FileKind::Directory));
        if !check_remaining_entries(part, names)? {
            return Ok(false);
        }
        for entry in entries {
            let path = part.remote_path.join(&entry.name)?;
            let options = WriteOptions { base_etag: entry.etag, timeout: self.timeout, ..WriteOptions::default() };
            retry_write(options, |options| self.drive.delete_file(&path, options)).await?;
        }
        Ok(true)
    }
}
