//! Finds the result of a write whose directory was moved before the client's retry.
//!
//! A request ID is stored in the file's log, and the move took that log to another path.

use std::collections::BTreeSet;

use meshdrive_core::ids::DirectoryId;
use meshdrive_drive::{Consistency, DriveError, DrivePath, DriveResult, WriteOptions};
use meshdrive_gossip::ReadPolicy;

use crate::reads::MAX_PAGE_LENGTH;
use crate::resolution::{Directory, Location, split_path};
use crate::writes::Probe;
use crate::{BaseRule, Namespace};

impl Namespace {
    /// Returns the log that `path` led to earlier, if a write with the idempotency key in `options` was saved there.
    pub(crate) async fn find_moved_result(
        &self,
        path: &DrivePath,
        options: &WriteOptions,
    ) -> DriveResult<Option<Location>> {
        let (parent, name) = split_path(path)?;
        for id in self.list_former_directories(&parent, ReadPolicy::new(Consistency::Local, options.timeout)).await? {
            let location = self.locate_child(&Directory { id, path: parent.clone() }, name)?;
            let write = self.begin_write_at(location, BaseRule::Optional, options.clone());
            match write.probe_log().await {
                Ok(Probe::Decided(_)) => return Ok(Some(write.location)),
                Ok(Probe::Undecided(_)) | Err(DriveError::LeaseHeld(_) | DriveError::StaleLease(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Returns the directories that have been at `path` and no longer are. Without such a move it sends no message
    /// beyond those that resolve the path.
    async fn list_former_directories(
        &self,
        path: &DrivePath,
        policy: ReadPolicy,
    ) -> DriveResult<BTreeSet<DirectoryId>> {
        let (mut ids, mut current_id) = (BTreeSet::from([DirectoryId::ROOT]), Some(DirectoryId::ROOT));
        for name in path.iterate_names() {
            let current_parent = current_id.take();
            for id in std::mem::take(&mut ids) {
                let file_key = self.locate_child(&Directory { id, path: DrivePath::ROOT }, name)?.file_key;
                let Some(entry) = self.read_version(file_key, policy).await?.map(|version| version.entry) else {
                    continue;
                };
                ids.extend(entry.directory_id);
                if Some(id) == current_parent {
                    current_id = entry.directory_id;
                }
                if entry.version > 1 && entry.directory_id != Some(DirectoryId::derive(file_key, 1)) {
                    let first_version = entry.version.saturating_sub(MAX_PAGE_LENGTH as u64).max(1);
                    let history =
                        self.read_past_versions(file_key, first_version..=entry.version - 1, policy.timeout).await?;
                    ids.extend(history.iter().filter_map(|version| version.entry.directory_id));
                }
            }
        }
        ids.retain(|&id| Some(id) != current_id);
        Ok(ids)
    }
}
