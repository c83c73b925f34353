//! Spares the local files whose recorded versions a restore from backups has undone.

use meshdrive_client::{VersionOrder, compare_versions};
use meshdrive_core::interface::{DriveResult, VersionRef};

use crate::sync::executor::Executor;
use crate::sync::model::keys::Key;
use crate::sync::model::{RemoteEntry, Update};

impl Executor {
    /// Returns the update for `key` if its `recorded` version is undone. `shown` is what the drive shows in its place.
    pub(super) async fn check_record(
        &self,
        key: &Key,
        recorded: &RemoteEntry,
        shown: Option<VersionRef>,
    ) -> DriveResult<Option<Update>> {
        let base = VersionRef { file_id: recorded.file_id, etag: recorded.etag };
        Ok(match compare_versions(&*self.drive, base, shown, self.timeout).await? {
            VersionOrder::Undone => Some(Update::Undone(key.clone(), base.etag)),
            VersionOrder::SavedAgain if recorded.version > 0 => Some(Update::SavedAgain(key.clone(), base.etag)),
            _ => None,
        })
    }
}
