//! Remembers which version of a file each client has opened, since most WebDAV clients send no etag with a save.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::environment::{Database, Table};
use meshdrive_drive::{DrivePath, DriveResult, VersionInfo};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::path_table::PathTable;

const OPENED_VERSIONS: Table = Table(110);
/// File system clients. Each serves every program on its machine, so a read may come from an indexer.
const SHARED_CLIENT_NAMES: [&str; 4] = ["Microsoft-WebDAV-MiniRedir", "WebDAVFS", "davfs2", "gvfs"];
/// A lock of this age was taken to edit the file. A younger one may have been taken only to save it.
const EDITING_LOCK_AGE: Duration = Duration::from_secs(10);
/// A save that is repeated this long after its refusal is the user's decision, and not an automatic retry.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(5);

/// A program, identified by the product name in its `User-Agent`, which survives upgrades.
pub(crate) struct Client {
    id: [u8; 8],
    is_shared: bool,
}

impl Client {
    pub(crate) fn from_user_agent(user_agent: &[u8]) -> Self {
        let name = user_agent.split(|byte| *byte == b'/').next().unwrap_or_default();
        let is_shared = SHARED_CLIENT_NAMES.iter().any(|shared_name| shared_name.as_bytes() == name);
        Self { id: truncate_hash(hash_value("webdav client", name)), is_shared }
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct OpenedVersion {
    etag: String,
    /// A later version that a shared client has read. Whether the editor has it is unknown.
    later_etag: Option<String>,
    /// When a save was first refused because of that uncertainty.
    refusal_time: Option<SystemTime>,
    /// Whether the client was told since then that the file does not exist.
    is_reported_missing: bool,
}

impl OpenedVersion {
    fn new(etag: &str) -> Self {
        Self { etag: etag.to_owned(), later_etag: None, refusal_time: None, is_reported_missing: false }
    }
}

pub(crate) struct OpenedVersions {
    table: PathTable,
    update_lock: Mutex<()>,
}

impl OpenedVersions {
    pub(crate) fn new(database: Arc<dyn Database>) -> Self {
        Self { table: PathTable::new(database, OPENED_VERSIONS), update_lock: Mutex::new(()) }
    }

    /// Durably records that `client` is about to receive the version `info`.
    pub(crate) async fn record_read(&self, client: &Client, path: &DrivePath, info: &VersionInfo) -> DriveResult<()> {
        self.update_row(client, path, |opened| match opened.filter(|_| client.is_shared) {
            Some(opened) if opened.etag == info.etag || opened.later_etag.as_ref() == Some(&info.etag) => opened,
            Some(opened) => OpenedVersion { later_etag: Some(info.etag.clone()), refusal_time: None, ..opened },
            None => OpenedVersion::new(&info.etag),
        })
        .await
    }

    /// Makes the locked version the base, unless `client` has opened another.
    pub(crate) async fn record_lock(&self, client: &Client, path: &DrivePath, info: &VersionInfo) -> DriveResult<()> {
        self.update_row(client, path, |opened| opened.unwrap_or_else(|| OpenedVersion::new(&info.etag))).await
    }

    pub(crate) async fn record_write(&self, client: &Client, path: &DrivePath, info: &VersionInfo) {
        // The file is saved, so the request must succeed. The row stays in memory and is written when the disk recovers.
        if let Err(error) = self.update_row(client, path, |_| OpenedVersion::new(&info.etag)).await {
            tracing::warn!(%error, "cannot store the version that a WebDAV client saved");
        }
    }

    /// Records that `client` was told that `path` does not exist. The base stays, because the file may be missing only
    /// between two renames of a colleague's save.
    pub(crate) fn record_absence(&self, client: &Client, path: &DrivePath) {
        let _guard = self.update_lock.lock();
        if let Some(opened @ OpenedVersion { is_reported_missing: false, .. }) = self.table.get_row(path, &client.id) {
            self.table.put_row(path, &client.id, &OpenedVersion { is_reported_missing: true, ..opened });
        }
    }

    /// Records that `client` has moved `source`, or deleted it if `destination` is `None`.
    pub(crate) fn record_move(&self, client: &Client, source: &DrivePath, destination: Option<&DrivePath>) {
        self.table.move_subtree(source, destination, &client.id);
    }

    /// Returns the etag on which a write of `client` is based, or `None` if it has not opened the file or knows that it
    /// is gone.
    pub(crate) fn choose_base(
        &self,
        client: &Client,
        path: &DrivePath,
        file_exists: bool,
        lock_age: Option<Duration>,
    ) -> Option<String> {
        let _guard = self.update_lock.lock();
        let mut opened: OpenedVersion = self.table.get_row(path, &client.id)?;
        if opened.is_reported_missing && !file_exists {
            return None;
        }
        if opened.later_etag.is_none() {
            return Some(opened.etag);
        }
        let refusal_age = opened.refusal_time.and_then(|time| time.elapsed().ok());
        if lock_age >= Some(EDITING_LOCK_AGE) || refusal_age >= Some(CONFIRMATION_DELAY) {
            return opened.later_etag;
        }
        if refusal_age.is_none() {
            opened.refusal_time = Some(SystemTime::now());
            self.table.put_row(path, &client.id, &opened);
        }
        Some(opened.etag)
    }

    async fn update_row(
        &self,
        client: &Client,
        path: &DrivePath,
        update: impl FnOnce(Option<OpenedVersion>) -> OpenedVersion,
    ) -> DriveResult<()> {
        {
            let _guard = self.update_lock.lock();
            let old_row = self.table.get_row(path, &client.id);
            let new_row = update(old_row.clone());
            if old_row.as_ref() == Some(&new_row) {
                return Ok(());
            }
            self.table.put_row(path, &client.id, &new_row);
        }
        self.table.sync_rows().await
    }
}
