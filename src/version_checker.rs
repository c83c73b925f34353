//! Decides whether a local copy may be replaced: the drive's history must still have its version.
//!
//! A restore of the servers from backups undoes versions, and a restored peer cannot know of it.

use std::time::Duration;

use meshdrive_client::{HttpDrive, is_version_undone};
use meshdrive_core::interface::{
    Administration, Consistency, Drive, DriveError, DriveResult, PageRequest, ReadOptions, parse_file_id,
};
use meshdrive_core::path::DrivePath;
use meshdrive_core::roster::PeerKind;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::session::{allow_missing, is_ready_except_for_space};

/// Bounds the delay of a lookup through a peer that is cut off.
pub const VERSION_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// Suffices for the records that a peer has on its own disk.
const OUTAGE_CHECK_TIMEOUT: Duration = Duration::from_millis(100);
/// For how long a peer that was not ready counts as cut off, so that not every file waits for a timeout.
const OUTAGE_LIFETIME: Duration = Duration::from_secs(10);

pub struct VersionChecker {
    drive: HttpDrive,
    timeout: Duration,
    /// When the peer was last found not ready, and its kind.
    outage: Mutex<Option<(Instant, PeerKind)>>,
}

impl VersionChecker {
    pub fn new(drive: HttpDrive, timeout: Duration) -> Self {
        Self { drive, timeout, outage: Mutex::default() }
    }

    /// Returns whether the drive lacks `version`, a file ID and an etag, whose copy is about to be replaced by `path`.
    /// It fails if that is unknown.
    ///
    /// `is_superseded` says that the peer shows a later version. A laptop that cannot ask the servers is trusted with
    /// that: it disconnects from restored servers instead of following them.
    pub async fn is_version_missing(
        &self,
        path: &DrivePath,
        version: (&str, &str),
        is_superseded: bool,
    ) -> DriveResult<bool> {
        let is_trusted = |kind| kind == PeerKind::Laptop && is_superseded;
        let look_up = |timeout: Duration| is_version_undone(&self.drive, path, version, timeout.min(self.timeout));
        if let Some(kind) = self.get_cut_off_kind() {
            return if is_trusted(kind) { Ok(false) } else { look_up(OUTAGE_CHECK_TIMEOUT).await };
        }
        let mut result = look_up(VERSION_CHECK_TIMEOUT).await;
        if result.is_err() && is_ready_except_for_space(&self.drive.get_status().await?) {
            result = self.repeat_lookup(path, version).await;
        }
        if result.is_ok() {
            return result;
        }
        // A peer is still ready for some seconds after its link has failed.
        let status = self.drive.get_status().await?;
        if !is_ready_except_for_space(&status) {
            *self.outage.lock() = Some((Instant::now(), status.kind));
        }
        if is_trusted(status.kind) { Ok(false) } else { result }
    }

    /// Returns the kind of the peer, if it was not ready after a recent lookup had failed.
    pub fn get_cut_off_kind(&self) -> Option<PeerKind> {
        self.outage.lock().filter(|(time, _)| time.elapsed() < OUTAGE_LIFETIME).map(|(_, kind)| kind)
    }

    /// A version counts as missing if its lookup fails between two answers of a quorum. No acceptor has its record then.
    async fn repeat_lookup(&self, path: &DrivePath, version: (&str, &str)) -> DriveResult<bool> {
        self.confirm_quorum(path, version.0).await?;
        match is_version_undone(&self.drive, path, version, self.timeout).await {
            Err(DriveError::Unavailable(_)) => self.confirm_quorum(path, version.0).await.map(|()| true),
            result => result,
        }
    }

    async fn confirm_quorum(&self, path: &DrivePath, file_id: &str) -> DriveResult<()> {
        let options = ReadOptions {
            consistency: Consistency::Latest,
            file_key: Some(parse_file_id(file_id)?),
            newest_first: true,
            timeout: self.timeout,
            ..ReadOptions::default()
        };
        let page = PageRequest { cursor: None, limit: Some(1) };
        allow_missing(self.drive.list_history(path, page, options).await).map(drop)
    }
}
