//! Saves a colleague's version as a new file, in one transaction with the save that may not include it.

use std::time::Duration;

use futures::{StreamExt, stream};
use meshdrive_core::interface::{
    Attributes, Body, Consistency, Drive, DriveError, DriveResult, Etag, FileSetPart, MoveRequest, ReadOptions,
    VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_core::path::{DrivePath, MAX_NAME_BYTES};

use super::versions::VersionSource;
use crate::retry_write;

/// The number of names that are tried for one copy.
const MAX_COPY_NUMBER: u32 = 99;
/// A longer suffix after the last dot is treated as a part of the stem, which may be truncated.
const MAX_EXTENSION_BYTES: usize = 32;

/// A copy that is still to be saved. Every attempt of one save must use the same value.
#[derive(Clone, Debug)]
pub struct ConflictCopy {
    /// A free name beside the file, such as `plan (version 7 by ana).dwg`.
    pub path: DrivePath,
    original_path: DrivePath,
    version: VersionInfo,
}

impl ConflictCopy {
    /// Plans a copy of `version` at `path`.
    pub fn new(version: VersionInfo, path: DrivePath) -> Self {
        Self { path, original_path: version.path.clone(), version }
    }

    /// Returns the version that is copied.
    pub fn get_version(&self) -> &VersionInfo {
        &self.version
    }

    /// Saves a copy of `version` under a free name, by itself. Returns that name.
    pub async fn save_version(drive: &dyn Drive, version: &VersionInfo, timeout: Duration) -> DriveResult<DrivePath> {
        let source = VersionSource { drive, path: &version.path, timeout };
        let path = &Self::plan(source, version).await?.path;
        let save = |options| async move {
            let (attributes, body) = open_whole_version(source, version).await?;
            drive.write_file(path, WriteMode::Replace, body, WriteOptions { attributes, ..options }).await
        };
        Ok(retry_write(WriteOptions { timeout, ..WriteOptions::default() }, save).await?.path)
    }

    pub(super) async fn plan(source: VersionSource<'_>, version: &VersionInfo) -> DriveResult<Self> {
        Ok(Self::plan_unit(source.drive, &[(source.path.clone(), version.clone())], source.timeout).await?.remove(0))
    }

    /// Plans a copy of each of `versions` beside its path. All get the label of the first, so that they are a unit too.
    pub async fn plan_unit(
        drive: &dyn Drive,
        versions: &[(DrivePath, VersionInfo)],
        timeout: Duration,
    ) -> DriveResult<Vec<Self>> {
        let Some((main_path, VersionInfo { version, member, .. })) = versions.first() else { return Ok(Vec::new()) };
        let options = ReadOptions { consistency: Consistency::Latest, timeout, ..Default::default() };
        'labels: for copy_number in 1..=MAX_COPY_NUMBER {
            let number_suffix = if copy_number == 1 { String::new() } else { format!(", {copy_number}") };
            let label = format!(" (version {version} by {member}{number_suffix})");
            let mut copies = Vec::new();
            for (original_path, version) in versions.iter().cloned() {
                let (directory, name) = original_path.split_last().unwrap_or_default();
                let path = directory.join(&insert_label(name, &label))?;
                match drive.get_info(&path, options).await {
                    Err(DriveError::NotFound { .. }) => copies.push(Self { path, original_path, version }),
                    Err(error) => return Err(error),
                    Ok(_) => continue 'labels,
                }
            }
            return Ok(copies);
        }
        Err(DriveError::PathConflict(format!("version {version} of {main_path} has {MAX_COPY_NUMBER} conflict copies")))
    }

    /// Returns the copy as a part of a file set.
    pub async fn create_part(&self, drive: &dyn Drive, timeout: Duration) -> DriveResult<FileSetPart> {
        let source = VersionSource { drive, path: &self.original_path, timeout };
        let (attributes, body) = open_whole_version(source, &self.version).await?;
        Ok(FileSetPart {
            path: self.path.clone(),
            base_etag: None,
            lease_epoch: None,
            attributes,
            change: Default::default(),
            body,
        })
    }

    /// Replaces the file with `body` and saves this copy, both or neither. Returns the file's new version.
    pub async fn save_with_file(
        &self,
        drive: &dyn Drive,
        body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let WriteOptions { base_etag, lease_epoch, releases_lease, idempotency_key, attributes, timeout, .. } = options;
        let file = FileSetPart {
            path: self.original_path.clone(),
            base_etag,
            lease_epoch,
            attributes,
            change: Default::default(),
            body,
        };
        let parts = stream::iter([Ok(file), Ok(self.create_part(drive, timeout).await?)]).boxed();
        let options = WriteOptions { releases_lease, idempotency_key, timeout, ..WriteOptions::default() };
        drive.write_file_set(parts, options).await?.into_iter().next().ok_or(DriveError::OutcomeUnknown)
    }

    /// Has the effect of `request`, which renames `moved` to the file, and saves this copy.
    ///
    /// A move cannot include a third file. So the file and the copy are saved as one, and the source is deleted next.
    pub async fn save_with_move(
        &self,
        drive: &dyn Drive,
        request: &MoveRequest,
        moved: &VersionInfo,
        timeout: Duration,
    ) -> DriveResult<VersionInfo> {
        let create_options = |base_etag: &Option<Etag>, lease_epoch| WriteOptions {
            base_etag: *base_etag,
            lease_epoch,
            timeout,
            ..WriteOptions::default()
        };
        let save = |options| async move {
            let source = VersionSource { drive, path: &request.from, timeout };
            let (attributes, body) = open_whole_version(source, moved).await?;
            self.save_with_file(drive, body, WriteOptions { attributes, ..options }).await
        };
        let version = retry_write(create_options(&request.to_etag, request.to_lease_epoch), save).await?;
        let options = create_options(&request.from_etag, request.from_lease_epoch);
        if let Err(error) = retry_write(options, |options| drive.delete_file(&request.from, options)).await {
            tracing::warn!(%error, "a renamed file is saved, but its old name remains");
        }
        Ok(version)
    }
}

async fn open_whole_version(source: VersionSource<'_>, version: &VersionInfo) -> DriveResult<(Attributes, Body)> {
    let VersionInfo { size, modified_ns, mode, symlink, .. } = *version;
    let attributes = Attributes { modified_ns: Some(modified_ns), mode: Some(mode), symlink: Some(symlink) };
    Ok((attributes, Body { stream: source.open_stream(version, 0, size).await?, length: Some(size) }))
}

/// Inserts `label` before the extension of `name`, and truncates the stem so that the result is a valid name.
pub fn insert_label(name: &str, label: &str) -> String {
    let dot_index = name.rfind('.').filter(|index| *index > 0 && name.len() - index <= MAX_EXTENSION_BYTES);
    let (stem, extension) = name.split_at(dot_index.unwrap_or(name.len()));
    let stem_length = stem.floor_char_boundary(MAX_NAME_BYTES.saturating_sub(label.len() + extension.len()));
    [&stem[..stem_length], label, extension].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn label_keeps_the_extension_and_the_length_limit() {
        for (name, expected) in [("plan", "plan (2)"), ("a.b.dwg", "a.b (2).dwg"), (".profile", ".profile (2)")] {
            assert_eq!(insert_label(name, " (2)"), expected);
        }
        assert_eq!(insert_label(&("ö".repeat(125) + ".dwg"), " (2)"), "ö".repeat(123) + " (2).dwg");
    }
}
