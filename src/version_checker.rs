//! Decides whether a local copy may be replaced: the drive's history must still have its version.
//!
//! A restore of the servers from backups undoes versions, and a restored peer cannot know of it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meshdrive_client::{HttpDrive, is_version_undone};
use meshdrive_core::interface::{
    Administration, Consistency, Drive, DriveResult, Etag, FileId, PageRequest, ReadOptions, Status,
    format_history_cursor,
};
use meshdrive_core::path::DrivePath;
use meshdrive_core::roster::PeerKind;

use crate::session::{allow_missing, is_ready_except_for_space};

/// Bounds the delay of a lookup through a peer that is cut off.
pub const VERSION_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

pub struct VersionChecker {
    drive: HttpDrive,
    timeout: Duration,
    /// Whether to ask for the status before a lookup, which spares an offline laptop a timeout for each file.
    may_be_offline: AtomicBool,
}

/// Returns whether `status` is that of a laptop that reaches no server.
fn is_offline(status: &Status) -> bool {
    status.kind == PeerKind::Laptop && !status.ready && status.sites.iter().all(|site| site.live_server_count == 0)
}

impl VersionChecker {
    pub fn new(drive: HttpDrive, timeout: Duration) -> Self {
        Self { drive, timeout, may_be_offline: AtomicBool::new(true) }
    }

    /// Returns whether the drive lacks `version`, a file ID and an etag, whose copy is about to be replaced by `path`.
    /// It fails if that is unknown.
    ///
    /// `is_superseded` says that the peer shows a later version. A laptop that cannot ask the servers is trusted with
    /// that: it disconnects from restored servers instead of following them.
    pub async fn is_version_missing(
        &self,
        path: &DrivePath,
        version: (FileId, Etag),
        is_superseded: bool,
    ) -> DriveResult<bool> {
        if is_superseded && self.may_be_offline.load(Ordering::Relaxed) && is_offline(&self.get_status().await?) {
            return Ok(false);
        }
        let mut result = is_version_undone(&self.drive, path, version, self.timeout.min(VERSION_CHECK_TIMEOUT)).await;
        if result.is_err() {
            let status = self.get_status().await?;
            if is_ready_except_for_space(&status) {
                result = self.is_missing_from_history(path, version).await;
            }
            if result.is_err() && status.kind == PeerKind::Laptop && is_superseded {
                return Ok(false);
            }
        }
        result
    }

    /// Returns whether the peer runs, and is not ready.
    pub async fn is_cut_off(&self) -> bool {
        self.get_status().await.is_ok_and(|status| !is_ready_except_for_space(&status))
    }

    async fn get_status(&self) -> DriveResult<Status> {
        self.drive.get_status().await.inspect(|status| self.may_be_offline.store(is_offline(status), Ordering::Relaxed))
    }

    /// Returns whether the history of `file_id` lacks `etag`. Unlike a lookup, it also answers if the record is lost.
    async fn is_missing_from_history(&self, path: &DrivePath, (file_id, etag): (FileId, Etag)) -> DriveResult<bool> {
        let file_key = file_id.0;
        let options = ReadOptions {
            consistency: Consistency::Latest,
            file_key: Some(file_key),
            timeout: self.timeout,
            ..ReadOptions::default()
        };
        let version = Some(etag.get_version()).filter(|version| *version > 1);
        let cursor = version.map(|version| format_history_cursor(file_key, version - 1));
        let page = allow_missing(self.drive.list_history(path, PageRequest { cursor, limit: Some(1) }, options).await)?;
        Ok(page.is_none_or(|page| page.versions.iter().all(|info| info.etag != etag)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use meshdrive_core::ids::FileKey;
    use meshdrive_core::interface::VersionInfo;
    use parking_lot::Mutex;
    use serde_json::json;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    const ETAG: Etag = Etag::new(2, [0xab; 8]);

    /// Checks [`ETAG`] through a mock laptop whose lookups fail, and whose history has `history_etag` as version 2.
    /// It makes one check for each of `readiness`, and returns the last result and the number of lookups.
    async fn check_version(readiness: &[bool], history_etag: Etag) -> (DriveResult<bool>, usize) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let drive = HttpDrive::from_address(&listener.local_addr().unwrap().to_string(), "token").unwrap();
        let status = json!({"drive": "", "drive_id": "", "peer": "", "member": "", "site": "", "kind": PeerKind::Laptop,
            "ready": false, "key_version": 1, "roster_version": 1, "stored_bytes": 0, "sites": [], "problems": []});
        let path: DrivePath = "plan".parse().unwrap();
        let version = VersionInfo { path: path.clone(), version: 2, etag: history_etag, ..Default::default() };
        let lookup_count = Arc::new(Mutex::new(0));
        let status = Arc::new(Mutex::new(status));
        let (served_count, served_status) = (lookup_count.clone(), status.clone());
        tokio::spawn(async move {
            while let Ok((mut connection, _)) = listener.accept().await {
                let mut lines = BufReader::new(&mut connection).lines();
                let request_line = lines.next_line().await.unwrap().unwrap();
                while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
                let (code, body) = if request_line.contains("/v1/status") {
                    (200, served_status.lock().clone())
                } else if request_line.contains("/v1/history") {
                    (200, json!({"versions": [version], "next_cursor": null}))
                } else {
                    *served_count.lock() += 1;
                    (503, json!({"status": 503, "title": "", "code": "unavailable", "detail": "timeout"}))
                };
                let reply = format!("HTTP/1.1 {code} Mock\r\nconnection: close\r\n\r\n{body}");
                connection.write_all(reply.as_bytes()).await.unwrap();
            }
        });
        let (checker, file_id) =
            (VersionChecker::new(drive, Duration::from_secs(60)), FileId(FileKey::from_bytes([1; 32])));
        let mut result = Ok(false);
        for is_ready in readiness {
            status.lock()["ready"] = json!(is_ready);
            result = checker.is_version_missing(&path, (file_id, ETAG), true).await;
        }
        (result, *lookup_count.lock())
    }

    #[tokio::test]
    async fn only_the_history_shows_that_a_version_is_missing_if_its_lookups_fail() {
        assert_eq!(check_version(&[true], ETAG).await.0, Ok(false));
        assert_eq!(check_version(&[true], Etag::new(2, [0xcd; 8])).await.0, Ok(true));
    }

    #[tokio::test]
    async fn offline_laptop_makes_no_lookup() {
        assert_eq!(check_version(&[false], ETAG).await, (Ok(false), 0));
    }

    #[tokio::test]
    async fn lookups_resume_as_soon_as_the_peer_is_ready() {
        assert_eq!(check_version(&[false, true], Etag::new(2, [0xcd; 8])).await, (Ok(true), 1));
    }
}
