//! Gives the parts of a shapefile one base, and a conflict copy of a deleted one all its parts.

use meshdrive_client::shapefile::{FIRST_INDEX_PART, MAIN_PART, PartName, RECORD_PART_COUNT};
use meshdrive_client::{ConflictCopy, SavePlan, retry_write};
use meshdrive_core::interface::{BaseKind, DriveError, DriveResult, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::PartVersions;
use crate::processes::Caller;
use crate::volume::Volume;

/// Each deletion of another part adds a version of the `.shp` with the same bytes and attributes.
fn is_same_part(first: &VersionInfo, second: &VersionInfo) -> bool {
    (&first.file_id, first.size, first.modified_ns) == (&second.file_id, second.size, second.modified_ns)
}

/// Returns each of `versions` with its path in the shapefile of `name`, the `.shp` first.
pub(super) fn list_parts(name: &PartName, versions: PartVersions) -> Vec<(DrivePath, VersionInfo)> {
    versions.into_iter().enumerate().filter_map(|(index, version)| Some((name.create_path(index), version?))).collect()
}

impl Volume {
    /// Refuses to let `caller` replace `current` if that is a part of a shapefile, and its edit rests on older content of
    /// another part. Having read `current` itself shows that it does not, unless the other part was saved after that read.
    pub(in crate::volume) async fn check_other_parts(&self, caller: Caller, current: &VersionInfo) -> DriveResult<()> {
        let Some(name) = PartName::parse(&current.path) else { return Ok(()) };
        let bases = self.history.get_bases(caller, current);
        if bases.is_known_to_program(&current.etag.to_string()) {
            return Ok(());
        }
        let versions = self.read_part_versions(&name).await?;
        let read_state = self.shapefiles.read_states.lock().get(&current.file_id).cloned().unwrap_or_default();
        let parts = versions[..FIRST_INDEX_PART].iter().flatten().filter(|_| versions[MAIN_PART].is_some());
        for part in parts.filter(|part| part.file_id != current.file_id) {
            let is_later =
                part.saved_ns > current.saved_ns && !read_state.iter().flatten().any(|read| read.etag == part.etag);
            if !bases.is_known_to_user(&current.etag.to_string()) || is_later {
                self.history.check_replacement(caller, part).await?;
            }
        }
        Ok(())
    }

    /// Records the state of the shapefile in which `caller` has read its part `version`, if that is one.
    pub(in crate::volume) fn record_part_read(&self, caller: Caller, version: &VersionInfo) {
        let Some(name) = PartName::parse(&version.path) else { return };
        let state = self
            .shapefiles
            .snapshots
            .lock()
            .peek(&(caller.process, name.key))
            .map(|snapshot| snapshot.versions.clone());
        if let Some(state) = state {
            self.shapefiles.read_states.lock().insert(version.file_id, state);
        }
    }

    /// Fails if `path` is a part of a shapefile whose lease another peer holds.
    pub(in crate::volume) async fn check_shapefile_lease(&self, path: &DrivePath) -> DriveResult<()> {
        let Some(name) = PartName::parse(path).filter(|name| name.index != MAIN_PART) else { return Ok(()) };
        let holder = self
            .peer_view
            .run_online(path, self.drive.get_lease_holder(&name.create_path(MAIN_PART), self.timeout))
            .await?;
        holder
            .filter(|holder| holder.peer != self.lease_records.own_peer)
            .map_or(Ok(()), |holder| Err(DriveError::LeaseHeld(holder)))
    }

    /// Records the state from which `path` is renamed away, if that is a part of a shapefile.
    pub(in crate::volume) async fn record_part_rename(&self, path: &DrivePath) -> DriveResult<()> {
        if let Some(name) = PartName::parse(path) {
            self.record_part_removal(&name, &self.read_part_versions(&name).await?);
        }
        Ok(())
    }

    /// Records that the part `name` is removed from the state `versions`.
    pub(super) fn record_part_removal(&self, name: &PartName, versions: &PartVersions) {
        let mut removed_shapefiles = self.shapefiles.removed.lock();
        let is_recorded = removed_shapefiles.get(&name.key).is_some_and(|removed| {
            let mut pairs = versions.iter().zip(removed);
            pairs.all(|(base, old)| {
                base.as_ref().is_none_or(|base| old.as_ref().is_some_and(|old| is_same_part(base, old)))
            })
        });
        if !is_recorded && versions[..RECORD_PART_COUNT].iter().all(Option::is_some) {
            removed_shapefiles.insert(name.key.clone(), versions.clone());
        }
    }

    /// Returns whether `displaced` is a part of a shapefile that this mount has removed or renamed away. All its parts then
    /// have a conflict copy beside `new_path`. The new parts arrive in several transactions, so that copy has its own.
    pub(in crate::volume) async fn copy_displaced_shapefile(
        &self,
        displaced: &VersionInfo,
        new_path: &DrivePath,
    ) -> DriveResult<bool> {
        let Some((name, new_name)) = PartName::parse(&displaced.path).zip(PartName::parse(new_path)) else {
            return Ok(false);
        };
        let has_part = |versions: &PartVersions| {
            versions[MAIN_PART].is_some()
                && versions[name.index].as_ref().is_some_and(|part| is_same_part(part, displaced))
        };
        let mut versions = self.shapefiles.removed.lock().get(&name.key).cloned().filter(has_part);
        if versions.is_none() && name.key != new_name.key {
            versions = Some(self.read_part_versions(&name).await?).filter(has_part);
        }
        let Some(versions) = versions else { return Ok(false) };
        let parts = list_parts(&new_name, versions);
        let mut copied_etags = self.shapefiles.copied_etags.lock().await;
        if !copied_etags.contains_key(&parts[0].1.etag) {
            let copies = ConflictCopy::plan_unit(&*self.drive, &parts, self.timeout).await?;
            let plan = SavePlan { base: BaseKind::Doubtful, copies };
            retry_write(self.create_write_options(None), |options| {
                plan.write_file_set(&*self.drive, Vec::new(), options)
            })
            .await?;
            copied_etags.insert(parts[0].1.etag, ());
        }
        Ok(true)
    }
}
