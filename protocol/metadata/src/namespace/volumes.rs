//! The boundaries of volumes: a root entry never changes, and no transaction has parts on both sides.
//!
//! The acceptors enforce both. These checks refuse a call before it uploads anything, and without any quorum.

use std::time::Duration;

use meshdrive_consensus::paxos::{BuildContext, CommitError};
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{FileKey, ShardId};
use meshdrive_core::interface::{DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Volume;

use crate::namespace::errors::convert_read_error;
use crate::namespace::resolution::Location;
use crate::namespace::{BaseRule, Namespace, PendingWrite};

fn build_crossing_error(first: &DrivePath, second: &DrivePath) -> DriveError {
    DriveError::CrossesVolumes(format!(
        "a volume's boundary is between {:?} and {:?}, and no move or file set crosses it; copy and delete instead",
        first.as_str(),
        second.as_str()
    ))
}

/// Fails unless the logs of all `writes` are in one volume, or in none.
pub(crate) fn check_transaction_volume(writes: &[PendingWrite<'_>]) -> DriveResult<()> {
    let get_volume_id = |write: &PendingWrite<'_>| write.get_file_key().directory.get_volume_id();
    match writes.iter().find(|write| get_volume_id(write) != get_volume_id(&writes[0])) {
        Some(other) => Err(build_crossing_error(writes[0].get_path(), other.get_path())),
        None => Ok(()),
    }
}

impl Namespace {
    /// Returns the volume that the first name of `path` names, unless another write took that name during its creation.
    pub(crate) fn find_volume(&self, path: &DrivePath) -> Option<Volume> {
        let volume = self.roster.get_roster().find_path_volume(path)?.clone();
        let head = self.heads.get_head(LogId::File(volume.root));
        head.is_none_or(|head| head.entry.as_ref().is_none_or(|entry| entry.is_volume_root())).then_some(volume)
    }

    /// Commits the root entry of `volume` unless it exists. An admin needs no access to the volume for that.
    pub async fn create_volume_root(&self, volume: &Volume, timeout: Duration) -> DriveResult<()> {
        let (name, path) = (volume.name.clone(), DrivePath::ROOT.join(&volume.name)?);
        let location = Location { file_key: volume.root, parent: DrivePath::ROOT, name, path, ancestors: Vec::new() };
        let write = self.begin_write_at(location, BaseRule::Optional, WriteOptions { timeout, ..Default::default() });
        let build_draft = |context: &BuildContext| {
            if context.entry.is_some() {
                return Err(None);
            }
            let state = self.open_log_state(volume.root, &volume.name, context)?;
            Ok(write.build_write_draft(&state, self.draft_version(&state, EntryKind::Directory, &volume.name))?)
        };
        match self.consensus.proposer.commit_with(write.build_request(), build_draft).await {
            Ok(_) | Err(CommitError::Refused(None)) => Ok(()),
            Err(CommitError::Refused(Some(error))) => Err(error),
            Err(CommitError::Consensus(error)) => Err(self.convert_consensus_error(error)),
        }
    }

    /// Returns whether this peer has the root entry of a volume in the log `file_key`.
    pub(crate) fn has_volume_root(&self, file_key: FileKey) -> bool {
        self.metadata_reader.context.has_volume_root(file_key)
    }

    /// Returns whether `path` is the existing root directory of a volume.
    pub(crate) async fn is_volume_root(&self, path: &DrivePath, timeout: Duration) -> bool {
        match self.find_volume(path).filter(|volume| !volume.is_deleted && path.iterate_names().count() == 1) {
            Some(volume) => self.metadata_reader.find_volume_root(volume.root, timeout).await,
            None => false,
        }
    }

    /// Returns when the home of the volume `name`, if it has one, can resolve its paths without the uplink.
    pub async fn prepare_home(&self, name: &str, timeout: Duration) -> DriveResult<()> {
        let Some(volume) = self.find_volume(&DrivePath::ROOT.join(name)?) else { return Ok(()) };
        self.metadata_reader.send_volume_root(&volume, timeout).await.map_err(convert_read_error)
    }

    /// Refuses a write to the root entry of a volume, into a deleted volume, or under the name of an undone closed one.
    pub(crate) async fn check_volume_write(&self, path: &DrivePath, timeout: Duration) -> DriveResult<()> {
        if self.roster.find_undone_closed_volume(path).is_some() {
            if !self.metadata_reader.context.is_cut_off(ShardId::ROSTER) {
                // Its new row may not have arrived yet. Without a quorum the local roster decides.
                _ = self.consensus.reader.read_latest(LogId::Roster, timeout).await;
            }
            if let Some(volume) = self.roster.find_undone_closed_volume(path) {
                return Err(DriveError::Forbidden(format!(
                    "a restore has undone the closed volume {:?}, which an admin must create again",
                    volume.as_str()
                )));
            }
        }
        if let Some(Volume { name, is_deleted: true, .. }) = self.find_volume(path) {
            return Err(DriveError::InvalidRequest(format!(
                "{name:?} is the reserved name of a deleted volume. `meshdrive get -r --at TIME` fetches its former files"
            )));
        }
        match self.is_volume_root(path, timeout).await {
            true => Err(DriveError::InvalidRequest(format!(
                "{:?} is the root directory of a volume, which cannot be changed, moved, locked or removed",
                path.as_str()
            ))),
            false => Ok(()),
        }
    }

    /// Fails unless `first` and `second` are in one volume, or in none.
    pub(crate) fn check_same_volume(&self, first: &DrivePath, second: &DrivePath) -> DriveResult<()> {
        let [first_id, second_id] = [first, second].map(|path| self.find_volume(path).map(|volume| volume.id));
        if first_id == second_id { Ok(()) } else { Err(build_crossing_error(first, second)) }
    }

    /// Fails if the shard of `file_key` is cut off.
    pub(crate) fn check_reachable(&self, file_key: FileKey) -> DriveResult<()> {
        let context = &self.metadata_reader.context;
        context.check_reachable(context.get_shard(file_key.directory)).map_err(convert_read_error)
    }
}
