//! Moves all parts of a shapefile to another directory in one transaction, when the user has moved one.

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use meshdrive_core::interface::{Attributes, Drive, DriveResult, FileSetPart, PartChange, VersionInfo, WriteOptions};
use meshdrive_core::path::{DrivePath, fold_name};

use super::history::is_file;
use super::{MAIN_PART, PART_COUNT, PartName, RECORD_PART_COUNT};

/// The move of one shapefile.
pub struct ShapefileMove {
    /// The newest version of each part, and its destination.
    pub parts: Vec<(VersionInfo, DrivePath)>,
    /// An entry in the destination directory with the name of a part. The move would mix it with this shapefile.
    pub existing_path: Option<DrivePath>,
}

impl ShapefileMove {
    /// Returns the names of both ends, if they are the same part in two directories.
    pub fn parse_names(source: &DrivePath, destination: &DrivePath) -> Option<[PartName; 2]> {
        let [(source_parent, source_name), (parent, name)] = [source.split_last()?, destination.split_last()?];
        (source_parent.fold() != parent.fold() && fold_name(source_name) == fold_name(name)).then_some(())?;
        Some([PartName::parse(source)?, PartName::parse(destination)?])
    }

    /// Plans the move of `source` to `destination`. `find_entry` returns the newest version of a path, if it exists.
    ///
    /// Returns `None` unless `source` is the `.shp`, `.shx` or `.dbf` of a shapefile with several parts, and
    /// `destination` is its name in another directory.
    pub async fn plan<F: Future<Output = DriveResult<Option<VersionInfo>>>>(
        source: &VersionInfo,
        destination: &DrivePath,
        find_entry: impl Fn(DrivePath) -> F,
    ) -> DriveResult<Option<Self>> {
        let names = Self::parse_names(&source.path, destination);
        let Some([source_name, name]) = names.filter(|[name, _]| name.index < RECORD_PART_COUNT && is_file(source))
        else {
            return Ok(None);
        };
        let find_parts =
            |name: &PartName| try_join_all((0..PART_COUNT).map(|index| find_entry(name.create_path(index))));
        let (mut sources, targets) = futures::try_join!(find_parts(&source_name), find_parts(&name))?;
        sources[name.index] = Some(source.clone());
        if !sources[MAIN_PART].as_ref().is_some_and(is_file) {
            return Ok(None);
        }
        let (directory, mut parts) = (destination.split_last().unwrap_or_default().0, Vec::new());
        for info in sources.into_iter().flatten().filter(is_file) {
            let target_path = directory.join(info.path.split_last().unwrap_or_default().1)?;
            parts.push((info, target_path));
        }
        let existing_path = targets.into_iter().flatten().next().map(|target| target.path);
        Ok((parts.len() > 1).then_some(Self { parts, existing_path }))
    }

    /// Moves all parts or none, and returns their versions at the destination.
    ///
    /// `options` gives the idempotency key and the timeout, and `get_lease_epoch` the leases that the caller holds.
    pub async fn apply_to(
        &self,
        drive: &dyn Drive,
        options: WriteOptions,
        get_lease_epoch: &(dyn Fn(&DrivePath) -> Option<u64> + Sync),
    ) -> DriveResult<Vec<VersionInfo>> {
        let build_part = |path: &DrivePath, base_etag, change| FileSetPart {
            path: path.clone(),
            base_etag,
            lease_epoch: get_lease_epoch(path),
            attributes: Attributes::default(),
            change,
            body: Bytes::new().into(),
        };
        let mut set_parts = Vec::new();
        for (info, target_path) in &self.parts {
            set_parts.push(build_part(
                target_path,
                None,
                PartChange::Copy { file_id: info.file_id, version: info.version },
            ));
            set_parts.push(build_part(&info.path, Some(info.etag), PartChange::Delete));
        }
        let versions = drive.write_file_set(stream::iter(set_parts).map(Ok).boxed(), options).await?;
        Ok(versions.into_iter().step_by(2).collect())
    }
}
