//! What `sync` needs of its peer besides the files, so that it runs over HTTP and in the simulator.

use std::sync::Arc;

use async_trait::async_trait;
use meshdrive_client::{HttpDrive, PossessionQuery};
use meshdrive_core::interface::{Administration, DriveResult, FileReader, SyncStatus, VersionInfo};
use meshdrive_core::path::DrivePath;

use crate::session::is_path_available;

#[async_trait]
pub trait PeerControl: Send + Sync {
    /// Opens a version that the peer has shown, without a request.
    fn open_version(&self, info: VersionInfo) -> Arc<dyn FileReader>;

    async fn get_history_id(&self) -> DriveResult<String>;

    /// Returns an older version of a file that the user has had through another interface.
    async fn find_possession(&self, query: &PossessionQuery) -> DriveResult<Option<String>>;

    /// Returns whether the peer runs and reaches the servers of `path`.
    async fn is_ready(&self, path: &DrivePath) -> bool;

    /// Returns the volumes that have a home, as far as the peer answers.
    async fn list_homes(&self) -> Vec<DrivePath>;

    /// A report that is lost is repeated by the next.
    async fn report_status(&self, status: SyncStatus);
}

pub struct HttpPeer {
    pub drive: HttpDrive,
}

#[async_trait]
impl PeerControl for HttpPeer {
    fn open_version(&self, info: VersionInfo) -> Arc<dyn FileReader> {
        self.drive.open_version(info)
    }

    async fn get_history_id(&self) -> DriveResult<String> {
        self.drive.get_history_id().await
    }

    async fn find_possession(&self, query: &PossessionQuery) -> DriveResult<Option<String>> {
        self.drive.find_possession(query).await
    }

    async fn is_ready(&self, path: &DrivePath) -> bool {
        self.drive.get_status().await.is_ok_and(|status| is_path_available(&status, path))
    }

    async fn list_homes(&self) -> Vec<DrivePath> {
        let volumes = self.drive.get_status().await.into_iter().flat_map(|status| status.volumes);
        volumes.filter(|volume| volume.site.is_some()).map(|volume| volume.path).collect()
    }

    async fn report_status(&self, status: SyncStatus) {
        self.drive.report_sync(status).await.ok();
    }
}
