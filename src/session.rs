//! The state that the client commands share.

use std::env;
use std::time::Duration;

use anyhow::{Context, Result};
use meshdrive_client::{HttpDrive, retry_write};
use meshdrive_drive::{
    Administration, Consistency, Drive, DriveError, DrivePath, DriveResult, FileKind, ReadOptions, VersionInfo,
    WriteOptions,
};
use serde::{Deserialize, Serialize};

use crate::arguments::GlobalOptions;
use crate::base_versions::BaseVersionStore;
use crate::locations::get_base_version_database;
use crate::peer_selection::PeerLocation;
use crate::terminal::OutputFormat;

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
}

impl Session {
    pub fn open(options: &GlobalOptions) -> Result<Self> {
        let location = options.selection.locate_peer()?;
        let leases = match env::var(LEASES_VARIABLE) {
            Ok(json) => serde_json::from_str(&json).with_context(|| format!("invalid {LEASES_VARIABLE}"))?,
            Err(_) => Vec::new(),
        };
        let drive = location.create_client()?;
        Ok(Self { drive, location, format: options.get_output_format(), timeout: options.timeout, leases })
    }

    /// Returns the epoch of the lease that an enclosing `lock` command holds on `path`.
    pub fn get_lease_epoch(&self, path: &DrivePath) -> Option<u64> {
        self.leases.iter().find(|lease| lease.path.fold() == path.fold()).map(|lease| lease.lease_epoch)
    }

    pub fn create_write_options(&self, path: &DrivePath, base_etag: Option<String>) -> WriteOptions {
        let lease_epoch = self.get_lease_epoch(path);
        WriteOptions { base_etag, lease_epoch, timeout: self.timeout, ..WriteOptions::default() }
    }

    /// Creates the directory at `path` and its missing parents.
    pub async fn create_directory(&self, path: DrivePath) -> Result<VersionInfo> {
        let create = |options| self.drive.create_directory(&path, options);
        retry_write(self.create_write_options(&path, None), create).await.context(path)
    }

    pub async fn open_base_versions(&self) -> Result<BaseVersionStore> {
        BaseVersionStore::open(&get_base_version_database()?, self.drive.get_status().await?.drive_id)
    }

    /// Asks a quorum for `version` of `path`, or else for its newest version.
    pub async fn get_version(&self, path: &DrivePath, version: Option<u64>) -> DriveResult<VersionInfo> {
        self.drive.get_info(path, ReadOptions { version, ..self.create_quorum_read_options() }).await
    }

    pub fn create_quorum_read_options(&self) -> ReadOptions {
        ReadOptions { consistency: Consistency::Latest, timeout: self.timeout, ..ReadOptions::default() }
    }

    /// Returns whether a destination, typed as `text`, means "into this directory", as it does for `cp` and `mv`.
    pub async fn is_directory_destination(&self, text: &str, path: &DrivePath) -> DriveResult<bool> {
        if text.ends_with('/') || path.is_root() {
            return Ok(true);
        }
        let info = self.drive.get_info(path, ReadOptions { timeout: self.timeout, ..ReadOptions::default() }).await;
        Ok(allow_missing(info)?.is_some_and(|info| info.kind == FileKind::Directory))
    }
}

/// Turns `not_found` into `None`.
pub fn allow_missing<T>(result: DriveResult<T>) -> DriveResult<Option<T>> {
    match result {
        Err(DriveError::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}
