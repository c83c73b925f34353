//! Moves a SQLite database within a volume together with its sidecars, and deletes those that it would otherwise meet.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use meshdrive_core::interface::{
    Attributes, Drive, DriveError, DriveResult, FileId, FileKind, FileSetPart, MoveRequest, PartChange, TreeEntry,
    VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use super::restores::convert_version;
use super::units::{PartPair, find_part_pairs, is_stored_sidecar};
use super::walk::{build_quorum_options, get_version};
use crate::shapefile::PartName;
use crate::{ignore_absence, retry_write};

/// The sidecars that the move of one file must change.
pub struct DatabaseMove {
    source: VersionInfo,
    sidecars: Vec<PartPair>,
}

impl DatabaseMove {
    /// Returns `None` unless `source` or the file at `destination` is a database, and either path has a sidecar. A
    /// move between volumes is left to [`super::TreeCopy`]: it has no plan, or its commit fails with `CrossesVolumes`.
    pub async fn plan_move(
        drive: &dyn Drive,
        source: &VersionInfo,
        destination: &DrivePath,
        timeout: Duration,
    ) -> DriveResult<Option<Self>> {
        if source.kind != FileKind::File
            || source.path.fold() == destination.fold()
            || [&source.path, destination].iter().any(|path| PartName::parse(path).is_some())
        {
            return Ok(None);
        }
        let options = build_quorum_options(timeout);
        let pairs = find_part_pairs(drive, [&source.path, destination], options).await?;
        if pairs.is_empty() {
            return Ok(None);
        }
        let replaced = ignore_absence(drive.get_info(destination, options).await)?.map(convert_version);
        let get_volume_id = |file_id: FileId| file_id.get_directory().get_volume_id();
        let mut existing_entries =
            replaced.iter().chain(pairs.iter().flat_map(|pair| &pair.existing).map(|part| &part.entry));
        if existing_entries.any(|entry| get_volume_id(entry.file_id) != get_volume_id(source.file_id)) {
            return Ok(None);
        }
        let (entry, mut sidecars) = (convert_version(source.clone()), Vec::new());
        let databases =
            Vec::from_iter([(&source.path, &entry)].into_iter().chain(replaced.iter().map(|it| (destination, it))));
        for pair in pairs {
            let files = Vec::from_iter(pair.source.iter().chain(&pair.existing).map(|file| (&file.path, &file.entry)));
            if is_stored_sidecar(drive, databases.clone(), files, options).await? {
                sidecars.push(pair);
            }
        }
        Ok((!sidecars.is_empty()).then(|| Self { source: source.clone(), sidecars }))
    }

    /// Returns the path of a sidecar at the destination, which the move replaces or deletes.
    pub fn find_replaced_path(&self) -> Option<&DrivePath> {
        self.sidecars.iter().find_map(|sidecar| Some(&sidecar.existing.as_ref()?.path))
    }

    /// Commits `request` and the changes of the sidecars in one transaction. Returns the database's new version.
    pub async fn commit_move(
        &self,
        drive: &dyn Drive,
        request: &MoveRequest,
        options: WriteOptions,
        get_lease_epoch: &(dyn Fn(&DrivePath) -> Option<u64> + Sync),
    ) -> DriveResult<VersionInfo> {
        let copy = PartChange::Copy { file_id: self.source.file_id, version: self.source.version };
        let mut changes =
            vec![(&request.to, request.to_etag, copy), (&request.from, request.from_etag, PartChange::Delete)];
        for PartPair { path, source, existing } in &self.sidecars {
            let base_etag = existing.as_ref().and_then(|existing| existing.entry.etag);
            match source {
                Some(TreeEntry { path: source_path, entry }) => {
                    let copy = PartChange::Copy { file_id: entry.file_id, version: get_version(entry)? };
                    changes.extend([(path, base_etag, copy), (source_path, entry.etag, PartChange::Delete)]);
                }
                None => changes.push((path, base_etag, PartChange::Delete)),
            }
        }
        let write = |options| {
            let parts = Vec::from_iter(changes.iter().map(|(path, base_etag, change)| {
                Ok(FileSetPart {
                    path: (*path).clone(),
                    base_etag: *base_etag,
                    lease_epoch: get_lease_epoch(path),
                    attributes: Attributes::default(),
                    change: change.clone(),
                    body: Bytes::new().into(),
                })
            }));
            drive.write_file_set(stream::iter(parts).boxed(), options)
        };
        retry_write(options, write).await?.into_iter().next().ok_or(DriveError::OutcomeUnknown)
    }
}
