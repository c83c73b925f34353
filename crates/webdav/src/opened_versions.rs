//! Remembers which version of a file each client has opened, since most WebDAV clients send no etag with a save.
//!
//! An indexer's read and an editor's reload are the same request. So a colleague's version becomes the base only when
//! the client reads it after a write was refused because of it. Even that read may be an indexer's, so the base is
//! then *unconfirmed*: the version gets a conflict copy before it is replaced.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::http::{HeaderMap, header};
use meshdrive_api::parse_basic_credentials;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Database, Table};
use meshdrive_drive::{DriveError, DrivePath, DriveResult, VersionInfo};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::path_table::{PathTable, TableIds};

const OPENED_VERSIONS: TableIds = TableIds { encrypted: Table(112), plaintext: Table(110) };
/// File system clients, which may download a file again by themselves when its upload fails.
const FILE_SYSTEM_CLIENT_NAMES: [&str; 4] = ["Microsoft-WebDAV-MiniRedir", "WebDAVFS", "davfs2", "gvfs"];
/// A file system client's read within this time of a refusal is automatic, and not the user's reload.
const FILE_SYSTEM_RELOAD_DELAY: Duration = Duration::from_secs(5);

/// One user's program, identified by the user name and by the product name in `User-Agent`, which survives upgrades.
pub(crate) struct Client {
    id: [u8; 8],
    /// The minimum time from a refusal to a read that changes the base.
    reload_delay: Duration,
}

impl Client {
    pub(crate) fn from_headers(headers: &HeaderMap) -> Self {
        let user_name = parse_basic_credentials(headers).map(|(user_name, _)| user_name);
        let user_agent = headers.get(header::USER_AGENT).map_or(&[][..], |value| value.as_bytes());
        let name = user_agent.split(|byte| *byte == b'/').next().unwrap_or_default();
        let is_file_system = FILE_SYSTEM_CLIENT_NAMES.iter().any(|known_name| known_name.as_bytes() == name);
        let reload_delay = if is_file_system { FILE_SYSTEM_RELOAD_DELAY } else { Duration::ZERO };
        Self { id: truncate_hash(hash_value("webdav client", &(name, user_name))), reload_delay }
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Refusal {
    /// The version that the refused write would have replaced.
    etag: String,
    time: SystemTime,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct OpenedVersion {
    etag: String,
    /// If it names `etag`, then `etag` became the base by a reload.
    last_refusal: Option<Refusal>,
    /// Whether the client was told since then that the file does not exist.
    is_reported_missing: bool,
}

impl OpenedVersion {
    fn new(etag: &str) -> Self {
        Self { etag: etag.to_owned(), last_refusal: None, is_reported_missing: false }
    }

    /// Returns whether a read of `etag` by `client` is a reload in response to the last refusal.
    fn is_reload(&self, client: &Client, etag: &str) -> bool {
        self.last_refusal.as_ref().is_some_and(|refusal| {
            refusal.etag == etag && refusal.time.elapsed().unwrap_or_default() >= client.reload_delay
        })
    }
}

/// The version on which a write is based.
pub(crate) struct Base {
    pub(crate) etag: String,
    /// Whether it became the base by a read that may have come from another program than the one that writes.
    pub(crate) is_unconfirmed: bool,
}

pub(crate) struct OpenedVersions {
    table: PathTable,
    update_lock: Mutex<()>,
}

impl OpenedVersions {
    pub(crate) fn open(database: Arc<dyn Database>, key: SecretKey) -> Self {
        Self { table: PathTable::open(database, OPENED_VERSIONS, key), update_lock: Mutex::new(()) }
    }

    /// Durably records that `client` is about to receive the version `info`.
    pub(crate) async fn record_read(&self, client: &Client, path: &DrivePath, info: &VersionInfo) -> DriveResult<()> {
        self.update_row(client, path, |opened| match opened {
            Some(opened) if opened.is_reload(client, &info.etag) => {
                OpenedVersion { etag: info.etag.clone(), is_reported_missing: false, ..opened }
            }
            opened => opened.unwrap_or_else(|| OpenedVersion::new(&info.etag)),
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

    /// Records that `client` is told of a colleague's version, if `error` names one.
    pub(crate) fn record_refusal(&self, client: &Client, error: &DriveError) {
        let DriveError::StaleVersion(Some(current)) = error else { return };
        let _guard = self.update_lock.lock();
        if let Some(opened) = self.table.get_row(&current.path, &client.id) {
            let last_refusal = Some(Refusal { etag: current.etag.clone(), time: SystemTime::now() });
            self.table.put_row(&current.path, &client.id, &OpenedVersion { last_refusal, ..opened });
        }
    }

    /// Records that `client` has moved or deleted the file `info`, perhaps as the first step of a save. It may create
    /// the file again, but not replace one that a colleague creates first.
    pub(crate) fn record_removal(&self, client: &Client, path: &DrivePath, info: &VersionInfo) {
        let _guard = self.update_lock.lock();
        let opened = OpenedVersion { is_reported_missing: true, ..OpenedVersion::new(&info.etag) };
        self.table.put_row(path, &client.id, &opened);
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

    /// Returns the base of a write of `client`, or `None` if it has not opened the file or knows that it
    /// is gone.
    pub(crate) fn get_base(&self, client: &Client, path: &DrivePath, file_exists: bool) -> Option<Base> {
        let opened: OpenedVersion = self.table.get_row(path, &client.id)?;
        let is_unconfirmed = opened.last_refusal.is_some_and(|refusal| refusal.etag == opened.etag);
        (file_exists || !opened.is_reported_missing).then_some(Base { etag: opened.etag, is_unconfirmed })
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

#[cfg(test)]
mod tests {
    use super::*;

    fn get_client_id(user_agent: &str, authorization: &str) -> [u8; 8] {
        let headers = [(header::USER_AGENT, user_agent), (header::AUTHORIZATION, authorization)];
        Client::from_headers(&HeaderMap::from_iter(headers.map(|(name, value)| (name, value.parse().unwrap())))).id
    }

    #[test]
    fn users_of_one_program_are_separate_clients() {
        let (ana, ben) = ("Basic YW5hOng=", "Basic YmVuOng=");
        assert_eq!(get_client_id("editor/1", ana), get_client_id("editor/2", ana));
        assert_ne!(get_client_id("editor/1", ana), get_client_id("editor/1", ben));
    }
}
