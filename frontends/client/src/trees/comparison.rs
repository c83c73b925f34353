//! Decides whether a file is as it was.

use std::time::Duration;

use futures::{TryStreamExt, future};
use meshdrive_core::interface::{
    Consistency, DirectoryEntry, Drive, DriveError, DriveResult, FileReader, ReadOptions, parse_file_id,
};
use meshdrive_core::path::DrivePath;

use crate::trees::restores::convert_version;
use crate::trees::stream_history;

/// Reads all of `reader`, and returns the BLAKE3 hash of the bytes.
pub async fn hash_content(reader: &dyn FileReader, timeout: Duration) -> DriveResult<blake3::Hash> {
    let mut blocks = reader.stream_range(0..reader.get_info().size, timeout).await?;
    let mut hasher = blake3::Hasher::new();
    while let Some(block) = blocks.try_next().await? {
        hasher.update(&block);
    }
    Ok(hasher.finalize())
}

/// Returns whether two files are equal in all but, perhaps, their bytes.
pub(crate) fn has_same_attributes(past: &DirectoryEntry, current: &DirectoryEntry) -> bool {
    let get_attributes = |entry: &DirectoryEntry| (entry.size, entry.modified_ns, entry.mode, entry.symlink);
    past.name == current.name && get_attributes(past) == get_attributes(current)
}

/// Returns whether `current` has the bytes of `past` under a newer drive key, as after an earlier restore.
pub(crate) async fn is_encrypted_again(
    drive: &dyn Drive,
    path: &DrivePath,
    past: &DirectoryEntry,
    current: &DirectoryEntry,
    options: ReadOptions,
) -> DriveResult<bool> {
    let select_version = |entry: &DirectoryEntry| {
        DriveResult::Ok(ReadOptions {
            file_key: Some(parse_file_id(&entry.file_id)?),
            version: entry.version,
            ..options
        })
    };
    let (past, current) = (select_version(past)?, select_version(current)?);
    let (past, current) = future::try_join(drive.open_file(path, past), drive.open_file(path, current)).await?;
    Ok(past.get_info().key_version != current.get_info().key_version
        && hash_content(&*past, options.timeout).await? == hash_content(&*current, options.timeout).await?)
}

/// Returns the versions of `path` that have the bytes of `version` under an older drive key. It returns none if `version`
/// has the newest content.
pub async fn list_earlier_encryptions(
    drive: &dyn Drive,
    path: &DrivePath,
    version: u64,
    timeout: Duration,
) -> DriveResult<Vec<u64>> {
    let options = ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() };
    let history: Vec<_> = stream_history(drive, path.clone(), options).try_collect().await?;
    let newest_content_id = history.last().map(|newest| &newest.content_id);
    let target = history.iter().find(|info| info.version == version && Some(&info.content_id) != newest_content_id);
    let Some(target) = target.filter(|target| target.size > 0) else { return Ok(Vec::new()) };
    let mut versions = Vec::new();
    for info in history.iter().filter(|info| info.key_version < target.key_version && info.size == target.size) {
        let [past, current] = [info, target].map(|info| convert_version(info.clone()));
        match is_encrypted_again(drive, path, &past, &current, options).await {
            Ok(true) => versions.push(info.version),
            // One of the two has expired or is purged.
            Ok(false) | Err(DriveError::NotFound { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(versions)
}
