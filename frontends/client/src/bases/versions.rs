//! Finds the version behind an etag, and tells whether two versions have the same content.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use meshdrive_core::interface::{
    Consistency, Drive, DriveError, DriveResult, DriveStream, Etag, FileId, FileKind, ReadOptions, VersionInfo,
    WriteOptions,
};
use meshdrive_core::path::DrivePath;

use super::BaseEtag;
use crate::{is_outage, retry_write};

/// Two versions are compared in ranges of this length, so that most differences are found in the first one.
const COMPARED_RANGE_BYTES: u64 = 1 << 20;

/// Replaces `base_etag` by the etag in `error`, and returns true, if that refusal names a version with the same content.
///
/// So a colleague's change of attributes makes no edit stale.
pub async fn advance_base(
    drive: &dyn Drive,
    base_etag: &mut Option<Etag>,
    error: &DriveError,
    timeout: Duration,
) -> bool {
    let (Some(etag), DriveError::StaleVersion(Some(current))) = (base_etag, error) else { return false };
    let is_other_file = *etag != current.etag && current.kind == FileKind::File && !current.deleted;
    let source = VersionSource { drive, path: &current.path, timeout };
    let is_same = is_other_file && source.has_same_content(&etag.to_string(), current).await == Ok(true);
    if is_same {
        *etag = current.etag;
    }
    is_same
}

/// As [`retry_write`], and repeats a refused `write` for as long as [`advance_base`] finds the base's content unchanged.
pub async fn write_on_same_content<T, F>(
    drive: &dyn Drive,
    mut options: WriteOptions,
    mut write: impl FnMut(WriteOptions) -> F,
) -> DriveResult<T>
where
    F: Future<Output = DriveResult<T>>,
{
    loop {
        let error = match retry_write(options.clone(), &mut write).await {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        if !advance_base(drive, &mut options.base_etag, &error, options.timeout).await {
            return Err(error);
        }
    }
}

/// Returns whether two versions, which may be of different files, have the same bytes.
pub async fn have_same_content(
    drive: &dyn Drive,
    [first, second]: [&VersionInfo; 2],
    timeout: Duration,
) -> DriveResult<bool> {
    let source = VersionSource { drive, path: &second.path, timeout };
    source.has_same_content(&format!("{}{}", first.file_id, first.etag), second).await
}

/// The history of one path.
#[derive(Clone, Copy)]
pub(super) struct VersionSource<'a> {
    pub drive: &'a dyn Drive,
    pub path: &'a DrivePath,
    pub timeout: Duration,
}

impl VersionSource<'_> {
    /// Returns the file that the path's newest version has removed, unless its content has expired.
    pub async fn find_removed_version(self) -> DriveResult<Option<VersionInfo>> {
        let find_version = async {
            let options = ReadOptions { deleted: true, timeout: self.timeout, ..ReadOptions::default() };
            let newest = self.drive.get_info(self.path, options).await?;
            let version = newest.version - u64::from(newest.deleted);
            let removed = self.drive.get_info(self.path, self.select_version(version)).await?;
            if removed.kind != FileKind::File {
                return Ok(None);
            }
            self.read_bytes(&removed, 0, removed.size.min(1)).await.map(|_| Some(removed))
        };
        match find_version.await {
            Err(DriveError::NotFound { .. }) => Ok(None),
            result => result,
        }
    }

    /// The caller checks the etag, so the peer need not have caught up.
    fn select_version(self, version: u64) -> ReadOptions {
        let (consistency, timeout) = (Consistency::Offline, self.timeout);
        ReadOptions { consistency, version: Some(version), timeout, ..ReadOptions::default() }
    }

    /// Returns `None` unless the history still has a file with `etag`.
    pub async fn find_version(self, etag: impl Into<BaseEtag>) -> DriveResult<Option<VersionInfo>> {
        let BaseEtag { other_file_id, etag } = etag.into();
        let version @ 1.. = etag.get_version() else { return Ok(None) };
        let file_key = other_file_id.filter(|file_id| *file_id != FileId::NONE).map(|file_id| file_id.0);
        match self.drive.get_info(self.path, ReadOptions { file_key, ..self.select_version(version) }).await {
            Err(DriveError::NotFound { .. }) => Ok(None),
            result => Ok(Some(result?).filter(|info| info.etag == etag && info.kind == FileKind::File)),
        }
    }

    pub async fn has_same_content(self, etag: &str, current: &VersionInfo) -> DriveResult<bool> {
        if current.etag == etag.into() {
            return Ok(true);
        }
        let is_comparable = |info: &VersionInfo| (info.size, info.symlink) == (current.size, current.symlink);
        let is_listed = |info: &VersionInfo| info.same_content_etags.contains(&BaseEtag::from(etag).etag);
        if is_listed(current) {
            return Ok(true);
        }
        let other = match self.find_version(etag).await? {
            Some(other) if is_comparable(&other) => other,
            // Its record may be collected, and a version that was built from a directory listing lists no etags.
            None if current.content_id.is_none() => {
                return Ok(self.find_version(current.etag).await?.as_ref().is_some_and(is_listed));
            }
            _ => return Ok(false),
        };
        // A version that was built from a directory listing has no content ID.
        let current = match current.content_id {
            None => self.find_version(current.etag).await?,
            Some(_) => Some(current.clone()),
        };
        let Some(current) = current else { return Ok(false) };
        if other.content_id == current.content_id {
            return Ok(true);
        }
        // Equal bytes have another ID after a second upload or a key rotation.
        for offset in (0..current.size).step_by(COMPARED_RANGE_BYTES as usize) {
            let read = |version| self.read_bytes(version, offset, COMPARED_RANGE_BYTES);
            match futures::try_join!(read(&other), read(&current)) {
                Ok((other_bytes, current_bytes)) if other_bytes == current_bytes => {}
                Err(error) if is_outage(&error) => return Err(error),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    pub async fn read_bytes(self, version: &VersionInfo, offset: u64, length: u64) -> DriveResult<Vec<u8>> {
        let blocks: Vec<Bytes> = self.open_stream(version, offset, length).await?.try_collect().await?;
        Ok(blocks.concat())
    }

    pub async fn open_stream(self, version: &VersionInfo, offset: u64, length: u64) -> DriveResult<DriveStream<Bytes>> {
        let options = ReadOptions {
            file_key: Some(version.file_id.0).filter(|_| version.file_id != FileId::NONE),
            ..self.select_version(version.version)
        };
        let reader = self.drive.open_file(self.path, options).await?;
        if reader.get_info().etag != version.etag {
            return Err(DriveError::StaleVersion(None));
        }
        reader.read_range(offset..offset + length, self.timeout).await
    }
}
