//! Gives the parts of a shapefile one base, and a conflict copy of a deleted one all its parts.

use futures::{StreamExt, stream};
use meshdrive_client::shapefile::{FIRST_INDEX_PART, MAIN_PART, PartName, RECORD_PART_COUNT};
use meshdrive_client::{ConflictCopy, insert_label, retry_write};
use meshdrive_core::interface::{DriveError, DriveResult, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::PartVersions;
use crate::processes::Caller;
use crate::volume::Volume;

/// The number of names that are tried for one copy.
const MAX_COPY_NUMBER: u32 = 99;

/// A complete shapefile before this mount began to delete its parts.
#[derive(Clone)]
pub struct RemovedShapefile {
    versions: PartVersions,
    has_conflict_copy: bool,
}

/// Each deletion of another part adds a version of the `.shp` with the same bytes and attributes.
fn is_same_part(first: &VersionInfo, second: &VersionInfo) -> bool {
    (&first.file_id, first.size, first.modified_ns) == (&second.file_id, second.size, second.modified_ns)
}

impl Volume {
    /// Refuses to let `caller` replace `current` if that is a part of a shapefile, and its edit rests on older content of
    /// another part. Having read `current` itself shows that it does not, unless the other part was saved after that read.
    pub(in crate::volume) async fn check_other_parts(&self, caller: Caller, current: &VersionInfo) -> DriveResult<()> {
        let Some(name) = PartName::parse(&current.path) else { return Ok(()) };
        let bases = self.get_judged_bases(caller, current);
        if bases.is_known_to_program(&current.etag.to_string()) {
            return Ok(());
        }
        let versions = self.read_part_versions(&name).await?;
        let read_state = self.read_shapefile_states.lock().get(&current.file_id).cloned().unwrap_or_default();
        let parts = versions[..FIRST_INDEX_PART].iter().flatten().filter(|_| versions[MAIN_PART].is_some());
        for part in parts.filter(|part| part.file_id != current.file_id) {
            let is_later =
                part.saved_ns > current.saved_ns && !read_state.iter().flatten().any(|read| read.etag == part.etag);
            if !bases.is_known_to_user(&current.etag.to_string()) || is_later {
                self.check_replacement(caller, part).await?;
            }
        }
        Ok(())
    }

    /// Records the state of the shapefile in which `caller` has read its part `version`, if that is one.
    pub(in crate::volume) fn record_part_read(&self, caller: Caller, version: &VersionInfo) {
        let Some(name) = PartName::parse(&version.path) else { return };
        let state =
            self.shapefile_snapshots.lock().peek(&(caller.process, name.key)).map(|snapshot| snapshot.versions.clone());
        if let Some(state) = state {
            self.read_shapefile_states.lock().insert(version.file_id, state);
        }
    }

    /// Fails if `path` is a part of a shapefile whose lease another peer holds.
    pub(in crate::volume) async fn check_shapefile_lease(&self, path: &DrivePath) -> DriveResult<()> {
        let Some(name) = PartName::parse(path).filter(|name| name.index != MAIN_PART) else { return Ok(()) };
        let holder =
            self.peer_view.run_online(self.drive.get_lease_holder(&name.create_path(MAIN_PART), self.timeout)).await?;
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
        let mut removed_shapefiles = self.removed_shapefiles.lock();
        let is_recorded = removed_shapefiles.get(&name.key).is_some_and(|removed| {
            let mut pairs = versions.iter().zip(&removed.versions);
            pairs.all(|(base, old)| {
                base.as_ref().is_none_or(|base| old.as_ref().is_some_and(|old| is_same_part(base, old)))
            })
        });
        if !is_recorded && versions[..RECORD_PART_COUNT].iter().all(Option::is_some) {
            let removed = RemovedShapefile { versions: versions.clone(), has_conflict_copy: false };
            removed_shapefiles.insert(name.key.clone(), removed);
        }
    }

    /// Returns whether the file that was deleted at `path` is a part of a shapefile that this mount has deleted. All its
    /// parts then have a conflict copy beside `new_path`. The new parts arrive in several transactions, so that copy has its own.
    pub(in crate::volume) async fn copy_removed_shapefile(
        &self,
        path: &DrivePath,
        new_path: &DrivePath,
    ) -> DriveResult<bool> {
        let Some((name, new_name)) = PartName::parse(path).zip(PartName::parse(new_path)) else { return Ok(false) };
        let Some(removed) = self.removed_shapefiles.lock().get(&name.key).cloned() else { return Ok(false) };
        let options = ReadOptions { deleted: true, timeout: self.timeout, ..ReadOptions::default() };
        let version = Some(self.drive.get_info(path, options).await?.version - 1);
        let removed_part = self.drive.get_info(path, ReadOptions { version, ..options }).await?;
        if !removed.versions[name.index].as_ref().is_some_and(|part| is_same_part(part, &removed_part)) {
            return Ok(false);
        }
        if !removed.has_conflict_copy {
            self.save_shapefile_copy(&new_name, &removed.versions).await?;
            self.removed_shapefiles.lock().insert(name.key, RemovedShapefile { has_conflict_copy: true, ..removed });
        }
        Ok(true)
    }

    async fn save_shapefile_copy(&self, name: &PartName, versions: &PartVersions) -> DriveResult<()> {
        let main = versions[MAIN_PART].as_ref().ok_or(DriveError::StaleVersion(None))?;
        let main_path = name.create_path(MAIN_PART);
        let (directory, main_name) = main_path.split_last().unwrap_or_default();
        for copy_number in 1..=MAX_COPY_NUMBER {
            let number_suffix = if copy_number == 1 { String::new() } else { format!(", {copy_number}") };
            let label = format!(" (version {} by {}{number_suffix})", main.version, main.member);
            let copy_path = directory.join(&insert_label(main_name, &label))?;
            let copy_name = &PartName::parse(&copy_path).ok_or(DriveError::StaleVersion(None))?;
            let save = retry_write(self.create_write_options(None), |options| async move {
                let mut parts = Vec::new();
                for (index, version) in versions.iter().enumerate() {
                    if let Some(version) = version {
                        let copy = ConflictCopy::new(version.clone(), copy_name.create_path(index));
                        parts.push(Ok(copy.create_part()));
                    }
                }
                self.drive.write_file_set(stream::iter(parts).boxed(), options).await
            });
            match save.await {
                Err(DriveError::PreconditionRequired(_)) => {}
                result => return result.map(drop),
            }
        }
        Err(DriveError::PathConflict(format!(
            "version {} of {main_path} has {MAX_COPY_NUMBER} conflict copies",
            main.version
        )))
    }
}
