//! Performs actions. Each checks that both sides are still as the planner saw them.

mod destinations;
mod directories;
mod entries;
mod evidence;
mod excluded_sidecars;
mod possessions;
mod pull;
mod push;
mod replacement;
mod rows;
mod stored_logs;
mod units;

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
pub use entries::recover_local_move;
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{Consistency, Drive, FileId, ReadOptions, VersionInfo, WriteOptions};
pub use units::recover_database;

use self::entries::is_shapefile_move;
use super::Part;
use super::peer::PeerControl;
use super::report::Notice;
use super::store::Store;
use crate::session::allow_missing;
use crate::sync::model::keys::Key;
use crate::sync::model::{Action, Update};
use crate::transfer::bulk_fetch::BulkFetcher;
use crate::transfer::directory_syncs::DirectorySyncs;
use crate::transfer::secrets::Secrets;

/// Why an action has to be planned again. It is no fault.
#[derive(Debug)]
pub enum Interruption {
    LocalChange,
    RemoteChange(Vec<Update>),
    OpenFile,
    /// A deleted directory still has the file with this name, which is not synchronized.
    IgnoredFile(String),
}

impl fmt::Display for Interruption {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::LocalChange => "it is being changed",
            Self::RemoteChange(_) => "it is being changed on the drive",
            Self::OpenFile => "a program has it open",
            Self::IgnoredFile(name) => {
                return write!(formatter, "it was deleted on one side, and stays on the other while it has {name:?}");
            }
        })
    }
}

impl std::error::Error for Interruption {}

/// The result of an action.
#[derive(Default)]
pub struct Effects {
    pub updates: Vec<Update>,
    pub notices: Vec<Notice>,
    /// The local entries that it has created beside its parts.
    pub created_paths: Vec<PathBuf>,
    /// The files that it has deleted here, with the file to which a colleague's renames lead.
    pub renamed_files: Vec<(Key, FileId)>,
    /// The sidecars of excluded databases, which it has left alone.
    pub excluded_keys: Vec<Key>,
}

pub struct Executor {
    pub drive: Arc<dyn Drive>,
    pub control: Arc<dyn PeerControl>,
    pub store: Store,
    pub secrets: Arc<Secrets>,
    pub member: String,
    pub timeout: Duration,
    pub bulk_fetcher: BulkFetcher,
    pub directory_syncs: DirectorySyncs,
}

impl Executor {
    /// Performs `action`, which has one of `parts` for each of its keys, except those of a [`Part::move_source`].
    pub async fn perform_action(&self, action: &Action, parts: &[Part]) -> Result<Effects> {
        if let Some(effects) = self.exclude_sidecars(parts).await? {
            return Ok(effects);
        }
        match action {
            Action::Push(_) if is_shapefile_move(parts) => self.move_remote_shapefile(parts).await,
            Action::Push(_) => self.push_unit(parts).await,
            Action::Pull(_) => self.pull_unit(parts).await,
            Action::MoveRemote(_) => self.move_remote_entry(&parts[0], &parts[1]).await,
            Action::MoveLocal(_) => self.move_local_entry(&parts[0], &parts[1]).await,
            Action::MoveRecords(_) => self.record_move(&parts[0], &parts[1]).await,
            Action::RenameConflict(_) => self.rename_conflict(&parts[0]),
            Action::CreateDirectory(_) => self.create_directory(&parts[0]).await,
            Action::RemoveDirectory(_) => self.remove_directory(&parts[0]).await,
            Action::RecoverDatabase(_) => recover_database(parts),
            Action::RemoveRecord(_) => Ok(entries::remove_record(&parts[0])),
        }
    }

    fn create_write_options(&self, part: &Part) -> WriteOptions {
        let (base_etag, lease_epoch) = (part.get_remote_etag(), part.lease_epoch);
        WriteOptions { base_etag, lease_epoch, timeout: self.timeout, ..WriteOptions::default() }
    }

    /// Returns the drive's version of `part`, and fails unless it is the one that the planner saw.
    async fn confirm_version(&self, part: &Part, consistency: Consistency) -> Result<Option<VersionInfo>> {
        let options = ReadOptions { consistency, timeout: self.timeout, ..ReadOptions::default() };
        let info = allow_missing(self.drive.get_info(&part.remote_path, options).await)?;
        let is_expected = info.as_ref().map(|info| info.etag) == part.get_remote_etag();
        ensure!(is_expected, Interruption::RemoteChange(vec![part.create_observation(info)]));
        Ok(info)
    }

    /// Must precede the creation of `part` on the drive, and follow the observation that the drive has deleted it.
    async fn confirm_ancestor(&self, part: &Part) -> Result<()> {
        Ok(part.ancestor.confirm_location(&*self.drive, self.timeout).await?)
    }

    /// As [`Self::confirm_ancestor`], unless the creation can check that itself. It must then have the returned `parent_id`.
    async fn prepare_creation(&self, part: &Part) -> Result<Option<DirectoryId>> {
        match part.ancestor.find_parent_id(&part.remote_path) {
            None => self.confirm_ancestor(part).await.map(|()| None),
            parent_id => Ok(parent_id),
        }
    }

    /// Returns a label that gives each of `parts` an unused name for a refused edit.
    fn find_conflict_label(&self, parts: &[Part]) -> String {
        let label = format!("{} {}", self.member, jiff::ZonedDateTime::now().strftime("%F %H%M%S"));
        let mut labels = [label.clone()].into_iter().chain((2_u64..).map(|number| format!("{label}, {number}")));
        let is_unused =
            |label: &String| parts.iter().all(|part| part.get_conflict_path(label).symlink_metadata().is_err());
        labels.find(is_unused).expect("the labels are endless")
    }
}

/// Runs `function` on a copy of `parts`, on a thread that may block.
async fn run_blocking<T: Send + 'static>(
    parts: &[Part],
    function: impl FnOnce(&[Part]) -> Result<T> + Send + 'static,
) -> Result<T> {
    let parts = parts.to_vec();
    tokio::task::spawn_blocking(move || function(&parts)).await?
}
