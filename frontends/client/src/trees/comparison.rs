//! Decides whether a file is as it was.

use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use meshdrive_core::interface::{
    Consistency, DirectoryEntry, Drive, DriveError, DriveResult, FileReader, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use crate::trees::stream_history;

const MAX_CONCURRENT_COMPARISONS: usize = 8;
/// Most versions that differ do so near their start.
const FIRST_RANGE_BYTES: u64 = 4096;
const RANGE_GROWTH_FACTOR: u64 = 64;

/// Reads all of `reader`, and returns the BLAKE3 hash of the bytes.
pub async fn hash_content(reader: &dyn FileReader, timeout: Duration) -> DriveResult<blake3::Hash> {
    hash_range(reader, 0..reader.get_info().size, timeout).await
}

async fn hash_range(reader: &dyn FileReader, range: Range<u64>, timeout: Duration) -> DriveResult<blake3::Hash> {
    let mut blocks = reader.stream_range(range, timeout).await?;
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
        DriveResult::Ok(ReadOptions { file_key: Some(entry.file_id.0), version: entry.version, ..options })
    };
    let (past, current) = (select_version(past)?, select_version(current)?);
    let (past, current) = future::try_join(drive.open_file(path, past), drive.open_file(path, current)).await?;
    Ok(past.get_info().key_version != current.get_info().key_version
        && hash_content(&*past, options.timeout).await? == hash_content(&*current, options.timeout).await?)
}

/// Returns whether two versions of one size have the same bytes. It stops at the first range that differs.
async fn have_same_bytes(first: &dyn FileReader, second: &dyn FileReader, timeout: Duration) -> DriveResult<bool> {
    let (size, mut start, mut length) = (first.get_info().size, 0, FIRST_RANGE_BYTES);
    while start < size {
        let range = start..size.min(start.saturating_add(length));
        if hash_range(first, range.clone(), timeout).await? != hash_range(second, range.clone(), timeout).await? {
            return Ok(false);
        }
        (start, length) = (range.end, length.saturating_mul(RANGE_GROWTH_FACTOR));
    }
    Ok(true)
}

/// Returns the earlier versions of `path` that have the bytes of `version` in another encryption, as after a restore or
/// a key rotation. It returns none if `version` has the newest content.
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
    let is_candidate = |info: &&VersionInfo| {
        info.version < version
            && info.size == target.size
            && info.content_id != target.content_id
            && Some(&info.content_id) != newest_content_id
    };
    let comparisons = history.iter().filter(is_candidate).map(|info| async move {
        let comparison = async {
            let file_key = Some(info.file_id.0);
            let open_version =
                |version| drive.open_file(path, ReadOptions { file_key, version: Some(version), ..options });
            let (earlier, later) = future::try_join(open_version(info.version), open_version(version)).await?;
            have_same_bytes(&*earlier, &*later, timeout).await
        };
        match comparison.await {
            // One of the two has expired or is purged.
            Err(DriveError::NotFound { .. }) => Ok(None),
            // Lost content must not block the purge of every version of its size.
            Err(DriveError::Unavailable(_)) if info.key_version == target.key_version => Ok(None),
            result => result.map(|is_equal| is_equal.then_some(info.version)),
        }
    });
    let comparisons = stream::iter(Vec::from_iter(comparisons)).buffered(MAX_CONCURRENT_COMPARISONS);
    Ok(comparisons.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}
