//! Decides whether a file is as it was.

use std::time::Duration;

use futures::{TryStreamExt, future};
use meshdrive_core::interface::{DirectoryEntry, Drive, DriveResult, FileReader, ReadOptions};
use meshdrive_core::path::DrivePath;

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
    past.name == current.name
        && get_attributes(past) == get_attributes(current)
        && past.extended_attributes == current.extended_attributes
}

/// Returns whether two directories have the same name and attributes, apart from their times.
pub(crate) fn has_same_directory_attributes(past: &DirectoryEntry, current: &DirectoryEntry) -> bool {
    (&past.name, past.mode, &past.extended_attributes) == (&current.name, current.mode, &current.extended_attributes)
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
        DriveResult::Ok(ReadOptions { file_key: Some(entry.file_id.0), version: entry.version, ..options })
    };
    let (past, current) = (select_version(past)?, select_version(current)?);
    let (past, current) = future::try_join(drive.open_file(path, past), drive.open_file(path, current)).await?;
    Ok(past.get_info().key_version != current.get_info().key_version
        && hash_content(&*past, options.timeout).await? == hash_content(&*current, options.timeout).await?)
}
