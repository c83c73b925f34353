//! The state that the client commands share.

use std::env;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use meshdrive_client::{HttpDrive, read_at_least, retry_write};
use meshdrive_core::interface::{
    Administration, Consistency, Drive, DriveError, DriveResult, Etag, FileKind, FileReader, PinStatus, ReadOptions,
    Status, VersionInfo, WriteOptions, find_volume,
};
use meshdrive_core::path::DrivePath;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::arguments::GlobalOptions;
use crate::base_versions::BaseVersionStore;
use crate::copy_records::CopyRecords;
use crate::locations::{get_base_version_database, get_copy_record_database};
use crate::peer_selection::PeerLocation;
use crate::terminal::{OutputFormat, print_diagnostic};

/// Passes the leases of the enclosing `lock` commands, as a JSON array of [`HeldLease`].
pub const LEASES_VARIABLE: &str = "MESHDRIVE_LEASES";

/// A lease that an enclosing `lock` command holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct HeldLease {
    pub path: DrivePath,
    pub lease_epoch: u64,
}

/// A connection to one peer, with the global options.
pub struct Session {
    pub drive: HttpDrive,
    pub location: PeerLocation,
    pub format: OutputFormat,
    pub timeout: Duration,
    pub leases: Vec<HeldLease>,
    history_id: OnceCell<String>,
}

impl Session {
    pub fn open(options: &GlobalOptions) -> Result<Self> {
        let location = options.selection.locate_peer()?;
        let leases = match env::var(LEASES_VARIABLE) {
            Ok(json) => serde_json::from_str(&json).with_context(|| format!("invalid {LEASES_VARIABLE}"))?,
            Err(_) => Vec::new(),
        };
        let drive = location.create_client()?;
        Ok(Self {
            drive,
            location,
            format: options.get_output_format(),
            timeout: options.timeout,
            leases,
            history_id: OnceCell::new(),
        })
    }

    /// Returns the epoch of the lease that an enclosing `lock` command holds on `path`.
    pub fn get_lease_epoch(&self, path: &DrivePath) -> Option<u64> {
        self.leases.iter().find(|lease| lease.path.fold() == path.fold()).map(|lease| lease.lease_epoch)
    }

    pub fn create_write_options(&self, path: &DrivePath, base_etag: Option<Etag>) -> WriteOptions {
        let lease_epoch = self.get_lease_epoch(path);
        WriteOptions { base_etag, lease_epoch, timeout: self.timeout, ..WriteOptions::default() }
    }

    /// Creates the directory at `path` and its missing parents.
    pub async fn create_directory(&self, path: DrivePath) -> Result<VersionInfo> {
        let create = |options| self.drive.create_directory(&path, options);
        retry_write(self.create_write_options(&path, None), create).await.context(path)
    }

    async fn get_history_id(&self) -> DriveResult<String> {
        self.history_id.get_or_try_init(|| self.drive.get_history_id()).await.cloned()
    }

    pub async fn open_base_versions(&self) -> Result<BaseVersionStore> {
        BaseVersionStore::open(&get_base_version_database()?, self.get_history_id().await?)
    }

    pub async fn open_copy_records(&self) -> Result<CopyRecords> {
        CopyRecords::open(get_copy_record_database()?, self.get_history_id().await?)
    }

    /// Opens `path`, but never an older version than `bases` or the copy at `local_path` show that the user has seen.
    pub async fn open_file(
        &self,
        bases: Option<&BaseVersionStore>,
        path: &DrivePath,
        local_path: Option<&Path>,
        options: ReadOptions,
    ) -> Result<Arc<dyn FileReader>> {
        // The path may have named another file then.
        let bases = bases.filter(|_| options.at.is_none());
        let min_version = bases.map_or(Ok(0), |bases| bases.get_min_version(path, local_path))?;
        let open = |options| self.drive.open_file(path, options);
        let reader = read_at_least(min_version, options, open, |reader| reader.get_info().version).await?;
        if let Some(bases) = bases.filter(|_| options.version.is_none()) {
            bases.set_min_version(path, reader.get_info().version);
        }
        Ok(reader)
    }

    /// Returns the version of `path` that this peer exposes, if the path exists.
    pub async fn find_local_version(&self, path: &DrivePath) -> DriveResult<Option<VersionInfo>> {
        let options = ReadOptions { timeout: self.timeout, ..ReadOptions::default() };
        allow_missing(self.get_info_for_write(path, options).await)
    }

    /// Returns the version of `path` that this peer exposes now, or `None` unless it has one that it can read.
    ///
    /// A write on it needs no quorum read first. After [`is_outdated_prediction`], the caller asks a quorum and repeats it.
    pub async fn predict_version(&self, path: &DrivePath) -> Option<VersionInfo> {
        self.drive.get_info(path, ReadOptions { timeout: self.timeout, ..ReadOptions::default() }).await.ok()
    }

    /// Waits for a peer that is catching up or overloaded as long as the write that follows would.
    pub async fn get_info_for_write(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<VersionInfo> {
        retry_write(self.create_write_options(path, None), |_| self.drive.get_info(path, options)).await
    }

    /// Asks a quorum for `version` of `path`, or else for its newest version.
    pub async fn get_version(&self, path: &DrivePath, version: Option<u64>) -> DriveResult<VersionInfo> {
        self.get_info_for_write(path, ReadOptions { version, ..self.create_quorum_read_options() }).await
    }

    /// Asks a quorum for the newest version of `path`, to replace it. Its content may be lost.
    pub async fn get_replaced_version(&self, path: &DrivePath) -> DriveResult<VersionInfo> {
        let result = self.get_version(path, None).await;
        // No read shows such a version, but the refusal of a deletion without a base names it.
        if let Err(DriveError::Unavailable(_)) = result
            && is_path_available(&self.drive.get_status().await?, path)
            && let Err(DriveError::PreconditionRequired(current)) =
                self.drive.delete_file(path, self.create_write_options(path, None)).await
        {
            return Ok(*current);
        }
        result
    }

    pub fn create_quorum_read_options(&self) -> ReadOptions {
        ReadOptions { consistency: Consistency::Latest, timeout: self.timeout, ..ReadOptions::default() }
    }

    /// Returns whether a destination, typed as `text`, means "into this directory", as it does for `cp` and `mv`.
    pub async fn is_directory_destination(&self, text: &str, path: &DrivePath) -> DriveResult<bool> {
        if text.ends_with('/') || path.is_root() {
            return Ok(true);
        }
        match self.find_local_version(path).await {
            // Only a file has content that can be lost.
            Err(DriveError::Unavailable(_)) if is_path_available(&self.drive.get_status().await?, path) => Ok(false),
            result => Ok(result?.is_some_and(|info| info.kind == FileKind::Directory)),
        }
    }
}

/// Returns the options for a search of `path`, which otherwise needs a quorum. In an outage, a complete pin outside the homes
/// is searched as `ls -r` lists it and `get -r` fetches it.
pub async fn select_search_options(session: &Session, path: &DrivePath, options: ReadOptions) -> ReadOptions {
    let has_path = |pin: &PinStatus| pin.complete && path.starts_with(&pin.path);
    let is_cut_off = |status: Status| {
        let lacks_quorum = !status.ready && status.problems.iter().any(|problem| problem.code == "no_quorum");
        (status.cut_off || lacks_quorum)
            && find_volume(&status.volumes, path).is_none_or(|volume| volume.site.is_none())
    };
    if options.consistency == Consistency::Local
        && !options.deleted
        && !path.is_root()
        && session.drive.list_pins().await.is_ok_and(|pins| pins.iter().any(has_path))
        && session.drive.get_status().await.is_ok_and(is_cut_off)
    {
        print_diagnostic(format!(
            "{path}: its servers are unreachable, so the result lacks the saves that its pin has not received"
        ));
        return ReadOptions { consistency: Consistency::Offline, ..options };
    }
    options
}

/// Returns whether the peer is ready, or would be if the servers had free space. It then reads and deletes as usual.
pub fn is_ready_except_for_space(status: &Status) -> bool {
    status.ready || status.problems.iter().any(|problem| problem.code == "no_space")
}

/// Returns whether the peer reaches the servers of `path`. Those of a home are independent of all others.
pub fn is_path_available(status: &Status, path: &DrivePath) -> bool {
    let home = find_volume(&status.volumes, path).filter(|volume| volume.site.is_some());
    home.map_or_else(|| is_ready_except_for_space(status), |home| home.available)
}

/// Returns whether a write on the version that this peer exposes has failed because that may not be the newest one.
pub fn is_outdated_prediction(error: &anyhow::Error) -> bool {
    use DriveError::{NotFound, PathConflict, PreconditionRequired, StaleVersion};
    matches!(error.downcast_ref(), Some(NotFound { .. } | PathConflict(_) | PreconditionRequired(_) | StaleVersion(_)))
}

/// Turns `not_found` into `None`.
pub fn allow_missing<T>(result: DriveResult<T>) -> DriveResult<Option<T>> {
    match result {
        Err(DriveError::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}
