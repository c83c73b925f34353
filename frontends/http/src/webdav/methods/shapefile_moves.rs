//! Moves all parts of a shapefile to another directory, when a client moves the first.
//!
//! A client sends one `MOVE` for each part, so an outage could leave them in two directories. The later requests find
//! their parts moved already, and succeed.

use futures::future::join_all;
use meshdrive_client::shapefile::{RECORD_PART_COUNT, ShapefileMove};
use meshdrive_core::interface::{Consistency, MoveTracing, PageRequest, ReadOptions, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::errors::DavResult;
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;

impl WebDav {
    /// Returns `None` unless `source` is the `.shp`, `.shx` or `.dbf` of a shapefile with several parts, none of which
    /// the destination has.
    pub(super) async fn plan_shapefile_move(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &DrivePath,
    ) -> DavResult<Option<ShapefileMove>> {
        let find_entry = |path: DrivePath| async move { Ok(self.find_resource(&path).await?.info) };
        let plan = ShapefileMove::plan(source.get_existing()?, destination, find_entry).await?;
        let Some(plan) = plan.filter(|plan| plan.existing_path.is_none()) else { return Ok(None) };
        for (info, _) in &plan.parts {
            self.locks.check_membership_change(&info.path, &request.if_header)?;
        }
        Ok(Some(plan))
    }

    /// Moves the parts from [`Self::plan_shapefile_move`] in one transaction. Returns false, with no change, without any.
    pub(super) async fn move_shapefile(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &DrivePath,
    ) -> DavResult<bool> {
        let Some(plan) = self.plan_shapefile_move(request, source, destination).await? else { return Ok(false) };
        let get_lease_epoch =
            |path: &DrivePath| self.create_write_options(request, &Resource::new(path, None)).lease_epoch;
        let result = plan.apply_to(&*self.drive, WriteOptions::default(), &get_lease_epoch).await;
        let versions = result.inspect_err(|error| self.record_refusal(request, error))?;
        for ((info, target_path), saved) in plan.parts.into_iter().zip(&versions) {
            let part = Resource::new(&info.path.clone(), Some(info));
            self.record_move(request, &part, &Resource::new(&target_path, None), saved).await?;
        }
        Ok(true)
    }

    /// Returns whether `source` was last moved to `destination` in one transaction with another part of its shapefile,
    /// and neither path has changed since.
    pub(super) async fn is_moved_with_shapefile(&self, source: &DrivePath, destination: &DrivePath) -> bool {
        let Some([name, _]) = ShapefileMove::parse_names(source, destination) else { return false };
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
        let Some(tombstone) = read_newest(source.clone()).await.filter(|info| info.deleted) else { return false };
        let other_paths =
            (0..RECORD_PART_COUNT).filter(|&index| index != name.index).map(|index| name.create_path(index));
        let (copy, others) = futures::join!(read_newest(destination.clone()), join_all(other_paths.map(read_newest)));
        let Some(copy) = copy.filter(|copy| !copy.deleted) else { return false };
        let is_moved = match &tombstone.moved_to {
            Some(moved_to) => moved_to.fold() == destination.fold() && copy.saved_ns == tombstone.saved_ns,
            // Between volumes, the deletion follows the copy, which has the identity of the content.
            None => {
                let get_volume_id = |info: &VersionInfo| info.file_id.get_directory().get_volume_id();
                let last_file = self.get_lineage().find_last_file(source).await.ok().flatten();
                get_volume_id(&copy) != get_volume_id(&tombstone)
                    && last_file.is_some_and(|file| (file.content_id, file.size) == (copy.content_id, copy.size))
            }
        };
        is_moved && others.iter().flatten().any(|other| other.deleted && other.saved_ns == tombstone.saved_ns)
    }
}
