//! Moves all parts of a shapefile to another directory, when a client moves the first.
//!
//! A client sends one `MOVE` for each part, so an outage could leave them in two directories. The later requests find
//! their parts moved already, and succeed.

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use meshdrive_client::shapefile::{MAIN_PART, PART_COUNT, PartName, RECORD_PART_COUNT};
use meshdrive_core::interface::{
    Attributes, Consistency, DriveError, FileSetPart, MoveTracing, PageRequest, PartChange, ReadOptions, WriteOptions,
};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::webdav::WebDav;
use crate::webdav::conditions::Resource;
use crate::webdav::errors::DavResult;
use crate::webdav::request::DavRequest;

/// Returns the names of both ends, if they are the same part in two directories.
fn parse_names(source: &DrivePath, destination: &DrivePath) -> Option<[PartName; 2]> {
    let [(source_parent, source_name), (parent, name)] = [source.split_last()?, destination.split_last()?];
    (source_parent.fold() != parent.fold() && fold_name(source_name) == fold_name(name)).then_some(())?;
    Some([PartName::parse(source)?, PartName::parse(destination)?])
}

impl WebDav {
    /// Moves the file `source` and the other parts of its shapefile in one transaction. Returns false, with no change,
    /// unless it is the `.shp`, `.shx` or `.dbf` of a shapefile with several parts, none of which the destination has.
    pub(super) async fn move_shapefile(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &DrivePath,
    ) -> DavResult<bool> {
        let names = parse_names(&source.path, destination).filter(|[name, _]| name.index < RECORD_PART_COUNT);
        let Some([source_name, name]) = names.filter(|_| !source.is_directory()) else { return Ok(false) };
        let find_parts = |name: PartName| async move {
            let paths = Vec::from_iter((0..PART_COUNT).map(|index| name.create_path(index)));
            try_join_all(paths.iter().map(|path| self.find_resource(path))).await
        };
        let (mut parts, targets) = futures::try_join!(find_parts(source_name), find_parts(name.clone()))?;
        parts[name.index] = Resource::new(&source.path, source.info.clone());
        let is_file = |part: &Resource| part.info.is_some() && !part.is_directory();
        if !is_file(&parts[MAIN_PART])
            || parts.iter().filter(|part| is_file(part)).count() == 1
            || targets.iter().any(|target| target.info.is_some())
        {
            return Ok(false);
        }
        let (directory, mut moves, mut set_parts) =
            (destination.split_last().unwrap_or_default().0, Vec::new(), Vec::new());
        for part in parts.into_iter().filter(is_file) {
            let info = part.get_existing()?;
            let target = Resource::new(
                &directory.join(info.path.split_last().unwrap_or_default().1).map_err(DriveError::from)?,
                None,
            );
            self.locks.check_membership_change(&part.path, &request.if_header)?;
            let copy = PartChange::Copy { file_id: info.file_id, version: info.version };
            set_parts.extend([
                self.build_set_part(request, &target, copy),
                self.build_set_part(request, &part, PartChange::Delete),
            ]);
            moves.push((part, target));
        }
        let result = self.drive.write_file_set(stream::iter(set_parts).map(Ok).boxed(), WriteOptions::default()).await;
        let versions = result.inspect_err(|error| self.record_refusal(request, error))?;
        for ((part, target), saved) in moves.iter().zip(versions.iter().step_by(2)) {
            self.record_move(request, part, target, saved).await?;
        }
        Ok(true)
    }

    fn build_set_part(&self, request: &DavRequest, resource: &Resource, change: PartChange) -> FileSetPart {
        let WriteOptions { base_etag, lease_epoch, .. } = self.create_write_options(request, resource);
        let (path, attributes, body) = (resource.path.clone(), Attributes::default(), Bytes::new().into());
        FileSetPart { path, base_etag, lease_epoch, attributes, change, body }
    }

    /// Returns whether `source` was last moved to `destination` in one transaction with another part of its shapefile,
    /// and neither path has changed since.
    pub(super) async fn is_moved_with_shapefile(&self, source: &DrivePath, destination: &DrivePath) -> bool {
        let Some([name, _]) = parse_names(source, destination) else { return false };
        let options = ReadOptions {
            consistency: Consistency::Latest,
            moves: MoveTracing::Link,
            newest_first: true,
            ..ReadOptions::default()
        };
        let read_newest = async |path: DrivePath| {
            let page = self.drive.list_history(&path, PageRequest { cursor: None, limit: Some(1) }, options).await;
            page.ok()?.versions.pop()
        };
        let is_moved = |moved_to: &DrivePath| moved_to.fold() == destination.fold();
        let Some(tombstone) =
            read_newest(source.clone()).await.filter(|info| info.moved_to.as_ref().is_some_and(is_moved))
        else {
            return false;
        };
        let other_paths =
            (0..RECORD_PART_COUNT).filter(|&index| index != name.index).map(|index| name.create_path(index));
        let (copy, others) = futures::join!(read_newest(destination.clone()), join_all(other_paths.map(read_newest)));
        copy.is_some_and(|copy| copy.saved_ns == tombstone.saved_ns)
            && others.iter().flatten().any(|other| other.deleted && other.saved_ns == tombstone.saved_ns)
    }
}
