//! Decides whether a local copy may be replaced: the drive's history must still have its version.
//!
//! A restore of the servers from backups undoes versions, and a restored peer cannot know of it.

use std::time::Duration;

use meshdrive_client::{HttpDrive, is_version_undone, parse_etag_version};
use meshdrive_core::interface::{
    Administration, Consistency, Drive, DriveResult, PageRequest, ReadOptions, format_history_cursor, parse_file_id,
};
use meshdrive_core::path::DrivePath;
use meshdrive_core::roster::PeerKind;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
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
    first_status_check: OnceCell<()>,
}

impl VersionChecker {
    pub fn new(drive: HttpDrive, timeout: Duration) -> Self {
        Self { drive, timeout, outage: Mutex::default(), first_status_check: OnceCell::new() }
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
        self.first_status_check.get_or_init(|| self.detect_offline_laptop()).await;
        if let Some(kind) = self.get_cut_off_kind() {
            return if is_trusted(kind) { Ok(false) } else { look_up(OUTAGE_CHECK_TIMEOUT).await };
        }
        let mut result = look_up(VERSION_CHECK_TIMEOUT).await;
        if result.is_err() && is_ready_except_for_space(&self.drive.get_status().await?) {
            result = self.is_missing_from_history(path, version).await;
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

    /// Spares a laptop that reaches no server the timeout of its first lookup.
    async fn detect_offline_laptop(&self) {
        if let Ok(status) = self.drive.get_status().await
            && status.kind == PeerKind::Laptop
            && !status.ready
            && status.sites.iter().all(|site| site.live_server_count == 0)
        {
            *self.outage.lock() = Some((Instant::now(), status.kind));
        }
    }

    /// Returns whether the history of `file_id` lacks `etag`. Unlike a lookup, it also answers if the record is lost.
    async fn is_missing_from_history(&self, path: &DrivePath, (file_id, etag): (&str, &str)) -> DriveResult<bool> {
        let file_key = parse_file_id(file_id)?;
        let options = ReadOptions {
            consistency: Consistency::Latest,
            file_key: Some(file_key),
            timeout: self.timeout,
            ..ReadOptions::default()
        };
        let version = parse_etag_version(etag).filter(|version| *version > 1);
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
    use serde_json::json;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    const ETAG: &str = "\"2-ab\"";

    /// Checks [`ETAG`] through a mock laptop whose lookups fail, and whose history has `history_etag` as version 2.
    /// Returns the result and the number of lookups.
    async fn check_version(is_ready: bool, history_etag: &str) -> (DriveResult<bool>, usize) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let drive = HttpDrive::from_address(&listener.local_addr().unwrap().to_string(), "token").unwrap();
        let status = json!({"drive": "", "drive_id": "", "peer": "", "member": "", "site": "", "kind": PeerKind::Laptop,
            "ready": is_ready, "key_version": 1, "roster_version": 1, "stored_bytes": 0, "sites": [], "problems": []});
        let path: DrivePath = "plan".parse().unwrap();
        let version = VersionInfo { path: path.clone(), version: 2, etag: history_etag.into(), ..Default::default() };
        let lookup_count = Arc::new(Mutex::new(0));
        let served_count = lookup_count.clone();
        tokio::spawn(async move {
            while let Ok((mut connection, _)) = listener.accept().await {
                let mut lines = BufReader::new(&mut connection).lines();
                let request_line = lines.next_line().await.unwrap().unwrap();
                while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
                let (code, body) = if request_line.contains("/v1/status") {
                    (200, status.clone())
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
            (VersionChecker::new(drive, Duration::from_secs(60)), FileKey::from_bytes([1; 32]).to_string());
        let result = checker.is_version_missing(&path, (&file_id, ETAG), true).await;
        (result, *lookup_count.lock())
    }

    #[tokio::test]
    async fn only_the_history_shows_that_a_version_is_missing_if_its_lookups_fail() {
        assert_eq!(check_version(true, ETAG).await.0, Ok(false));
        assert_eq!(check_version(true, "\"2-cd\"").await.0, Ok(true));
    }

    #[tokio::test]
    async fn offline_laptop_makes_no_lookup() {
        assert_eq!(check_version(false, ETAG).await, (Ok(false), 0));
    }
}
