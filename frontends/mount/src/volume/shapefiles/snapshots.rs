//! Gives each process all parts of a shapefile from one state, although it opens them one at a time.

use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use futures::future::try_join_all;
use meshdrive_client::shapefile::{FIRST_INDEX_PART, HEADER_BYTES, MAIN_PART, PART_COUNT, PartName};
use meshdrive_core::interface::{DriveError, DriveResult, Etag, VersionInfo};
use meshdrive_core::path::DrivePath;
use tokio::time::Instant;

use super::PartVersions;
use crate::error::MountResult;
use crate::inodes::{Inode, Metadata};
use crate::processes::ProcessKey;
use crate::volume::{OpenFile, Volume};

/// A snapshot outlasts its last `open` by this much, for programs such as `cp` that close each part before the next.
const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_READ_ATTEMPTS: usize = 16;
const EDIT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The state of a shapefile that one process reads.
pub struct Snapshot {
    pub(super) versions: PartVersions,
    opened_parts: [bool; PART_COUNT],
    last_use_time: Instant,
}

fn get_etag(version: Option<&VersionInfo>) -> Option<Etag> {
    version.map(|version| version.etag)
}

impl Volume {
    /// Returns versions that were the newest at one instant. A peer shows a transaction's parts all at once, so equal
    /// answers before and after prove that.
    pub(super) async fn read_part_versions(&self, name: &PartName) -> DriveResult<PartVersions> {
        let paths: [DrivePath; PART_COUNT] = std::array::from_fn(|index| name.create_path(index));
        let mut earlier_versions = Vec::new();
        for _ in 0..MAX_READ_ATTEMPTS {
            let versions = try_join_all(paths.iter().map(|path| self.peer_view.find_info(path))).await?;
            if versions == earlier_versions {
                return Ok(std::array::from_fn(|index| versions[index].clone()));
            }
            earlier_versions = versions;
        }
        Err(DriveError::Unavailable(format!("{} changed during {MAX_READ_ATTEMPTS} reads", paths[MAIN_PART])))
    }

    /// Returns the state from which `process` must get the part `name`, or `None` if opening it begins a new read.
    fn find_snapshot(&self, process: ProcessKey, name: &PartName) -> Option<PartVersions> {
        let open_indexes = self.list_open_parts(process, name);
        let mut snapshots = self.shapefiles.snapshots.lock();
        let snapshot = snapshots.get(&(process, name.key.clone()))?;
        let is_repeated =
            snapshot.opened_parts[name.index] && (name.index == MAIN_PART || !open_indexes.contains(&MAIN_PART));
        let is_expired = open_indexes.is_empty() && snapshot.last_use_time.elapsed() > SNAPSHOT_IDLE_TIMEOUT;
        (!is_repeated && !is_expired).then(|| snapshot.versions.clone())
    }

    fn list_open_parts(&self, process: ProcessKey, name: &PartName) -> Vec<usize> {
        let open_files = self.open_files.lock();
        let paths = open_files.values().filter(|file| file.opener.process == process).map(|file| file.inode.get_path());
        paths
            .filter_map(|path| PartName::parse(&path))
            .filter(|part| part.key == name.key)
            .map(|part| part.index)
            .collect()
    }

    /// Returns whether `process` would change the part `name` while it reads a `.shp` that is older than `main`.
    pub(super) fn holds_older_state(&self, process: ProcessKey, name: &PartName, main: Option<&VersionInfo>) -> bool {
        name.index != MAIN_PART
            && self.list_open_parts(process, name).contains(&MAIN_PART)
            && self
                .find_snapshot(process, name)
                .is_some_and(|versions| get_etag(versions[MAIN_PART].as_ref()) != get_etag(main))
    }

    /// Returns the inode that the caller sees at `path`, which has the name of a part, with one more reference.
    pub async fn look_up_part(&self, thread_id: u32, path: DrivePath, name: &PartName) -> MountResult<Arc<Inode>> {
        let process = self.processes.identify_caller(thread_id).await.process;
        let mut is_member = false;
        if let Some(guard) = self.lock_edit(name).await
            && let Some(edit) = guard.as_ref()
        {
            is_member = edit.members.contains(&process);
            // Other processes see the parts that have no saved version, and those whose `close` has returned.
            let is_visible =
                is_member || edit.bases[name.index].is_none() || edit.handles.is_empty() && edit.has_replaced_part();
            if let Some(part) = edit.parts.get(&name.index).filter(|_| is_visible) {
                let inode = self.inodes.lock().add_reference(part.clone().ok_or(Errno::ENOENT)?);
                // The move of a directory updates only the inodes that the kernel has.
                if inode.get_path().fold() != path.fold() {
                    self.update_path(&inode, path);
                }
                return Ok(inode);
            }
        }
        let result = self.look_up_path(thread_id, path.clone()).await;
        let Some(mut versions) = self.find_snapshot(process, name).filter(|_| !is_member) else { return result };
        let version = versions[name.index].take();
        let mut inodes = self.inodes.lock();
        if let Ok(inode) = result {
            if inode.is_being_changed() || get_etag(inode.get_saved_version().as_deref()) == get_etag(version.as_ref())
            {
                return Ok(inode);
            }
            inodes.remove_references(inode.number, 1);
        }
        let version = version.ok_or(Errno::ENOENT)?;
        let inode = inodes.create_inode(path, Metadata::from(&version), None);
        inode.set_saved_version(version);
        Ok(inodes.add_reference(inode))
    }

    /// Returns whether every process sees `inode` as the part `name`: no edit is in progress, and no snapshot differs.
    pub fn is_common_part(&self, name: &PartName, inode: &Inode) -> bool {
        let saved = inode.get_saved_version();
        let is_same =
            |snapshot: &Snapshot| get_etag(snapshot.versions[name.index].as_ref()) == get_etag(saved.as_deref());
        self.create_slot_key(name).is_some_and(|slot_key| !self.shapefiles.has_slot(&slot_key))
            && self.shapefiles.snapshots.lock().iter().all(|((_, key), snapshot)| *key != name.key || is_same(snapshot))
    }

    /// Returns whether `file`, which is opened for reading, has the version that its opener must see. It returns `None`
    /// for an ordinary file.
    pub(in crate::volume) async fn is_current_part(&self, file: &OpenFile) -> Option<bool> {
        let (name, process) = (PartName::parse(&file.inode.get_path())?, file.opener.process);
        let deadline = Instant::now() + self.timeout;
        while let Some(guard) = self.lock_edit(&name).await {
            let edit = guard.as_ref()?;
            if edit.members.contains(&process) || edit.bases[name.index].is_none() {
                let part = edit.parts.get(&name.index)?;
                return Some(part.as_ref().is_some_and(|inode| inode.number == file.inode.number));
            }
            if !edit.handles.is_empty() || !edit.has_replaced_part() || Instant::now() > deadline {
                break;
            }
            // A part whose `close` has returned is waiting for the others.
            drop(guard);
            tokio::time::sleep(EDIT_POLL_INTERVAL).await;
        }
        if file.inode.is_edited_part() {
            return Some(false);
        }
        if file.inode.is_being_changed() {
            return None;
        }
        let key = (process, name.key.clone());
        if self.find_snapshot(process, &name).is_none() {
            self.shapefiles.snapshots.lock().remove(&key);
            self.peer_view.find_info(&name.create_path(MAIN_PART)).await.ok()??;
            let versions = self.read_part_versions(&name).await.ok()?;
            let snapshot = Snapshot { versions, opened_parts: Default::default(), last_use_time: Instant::now() };
            self.shapefiles.snapshots.lock().insert(key.clone(), snapshot);
        }
        let mut snapshots = self.shapefiles.snapshots.lock();
        let snapshot = snapshots.get_mut(&key)?;
        let is_current = !file.inode.state.lock().is_detached
            && get_etag(file.inode.get_saved_version().as_deref()) == get_etag(snapshot.versions[name.index].as_ref());
        snapshot.opened_parts[name.index] |= is_current;
        snapshot.last_use_time = Instant::now();
        Some(is_current)
    }

    /// Caches the first block of each part in the snapshot of `process`. GDAL takes a part whose header it cannot read for
    /// a missing one, and would return features without their attributes or their projection.
    pub(in crate::volume) async fn fetch_part_headers(&self, process: ProcessKey, name: &PartName) -> DriveResult<()> {
        let key = (process, name.key.clone());
        let versions =
            self.shapefiles.snapshots.lock().get(&key).map(|snapshot| snapshot.versions.clone()).unwrap_or_default();
        let reads = versions[..FIRST_INDEX_PART]
            .iter()
            .flatten()
            .map(|version| self.blocks.read_range(version, 0..HEADER_BYTES));
        try_join_all(reads).await?;
        if let Some(snapshot) = self.shapefiles.snapshots.lock().get_mut(&key) {
            snapshot.last_use_time = Instant::now();
        }
        Ok(())
    }

    /// Lets the caller see its own rename of `path`.
    pub(in crate::volume) fn remove_snapshot(&self, process: ProcessKey, path: &DrivePath) {
        if let Some(name) = PartName::parse(path) {
            self.shapefiles.snapshots.lock().remove(&(process, name.key));
        }
    }
}
