//! Keeps a colleague's version as a new file. It is saved by reference, so no content is sent.

use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::conflicts::{Conflict, MAX_COPY_NUMBER, format_copy_name};
use meshdrive_core::interface::{
    Attributes, Consistency, Drive, DriveError, DriveResult, FileSetPart, PartChange, ReadOptions, VersionInfo,
    WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::retry_write;

/// A copy that is still to be saved. Every attempt of one save must use the same value.
#[derive(Clone, Debug)]
pub struct ConflictCopy {
    /// A free name beside the file, such as `plan (version 7 by ana).dwg`.
    pub path: DrivePath,
    pub(super) version: VersionInfo,
}

impl ConflictCopy {
    /// Plans a copy of `version` at `path`.
    pub fn new(version: VersionInfo, path: DrivePath) -> Self {
        Self { path, version }
    }

    /// Returns the version that is copied.
    pub fn get_version(&self) -> &VersionInfo {
        &self.version
    }

    /// Saves a copy of `version` under a free name, by itself. Returns that name.
    pub async fn save_version(drive: &dyn Drive, version: &VersionInfo, timeout: Duration) -> DriveResult<DrivePath> {
        let copy = Self::plan_unit(drive, &[(version.path.clone(), version.clone())], timeout).await?.remove(0);
        let options = WriteOptions { attributes: copy.create_attributes(), timeout, ..WriteOptions::default() };
        let save = |options| drive.copy_version(&copy.path, version.file_id.0, version.version, options);
        Ok(retry_write(options, save).await?.path)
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
            let mut copies = Vec::new();
            for (original_path, original) in versions {
                let (directory, name) = original_path.split_last().unwrap_or_default();
                let path = directory.join(&format_copy_name(name, *version, member, copy_number))?;
                match drive.get_info(&path, options).await {
                    Err(DriveError::NotFound { .. }) => {
                        copies.push(Self::new(VersionInfo { path: original_path.clone(), ..original.clone() }, path))
                    }
                    Err(error) => return Err(error),
                    Ok(_) => continue 'labels,
                }
            }
            return Ok(copies);
        }
        Err(DriveError::PathConflict(format!("version {version} of {main_path} has {MAX_COPY_NUMBER} conflict copies")))
    }

    /// Returns the copy as a part of a file set.
    pub fn create_part(&self) -> FileSetPart {
        FileSetPart {
            path: self.path.clone(),
            base_etag: None,
            lease_epoch: None,
            attributes: self.create_attributes(),
            change: PartChange::Copy { file_id: self.version.file_id, version: self.version.version },
            body: Bytes::new().into(),
        }
    }

    fn create_attributes(&self) -> Attributes {
        let original_name = self.version.path.iterate_names().next_back().unwrap_or_default().to_owned();
        let conflict = Conflict { original_name, member: self.version.member.clone(), other_member: None };
        Attributes { conflict: Some(Box::new(conflict)), ..Attributes::default() }
    }
}
