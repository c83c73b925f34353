//! Creates and deletes volumes. Each has a row in the roster and a root entry in the namespace.

use std::time::Duration;

use meshdrive_core::interface::{
    ChangeOptions, Consistency, Drive, DriveError, DriveResult, NewVolume, PageRequest, ReadOptions, VolumeInfo,
};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;

use crate::Node;

impl Node {
    /// Commits the row and then the root entry, each unless it exists. So a repetition finishes an interrupted call.
    pub(crate) async fn add_volume(&self, request: &NewVolume, timeout: Duration) -> DriveResult<VolumeInfo> {
        let volume = self.membership.add_volume_row(request, timeout).await?;
        let result = self.namespace.create_volume_root(&volume, timeout).await;
        let entry = self.heads.get_head(LogId::File(volume.root)).and_then(|head| head.entry.clone());
        if entry.is_some_and(|entry| !entry.is_volume_root()) {
            // A peer without the row has written the name's first version.
            self.membership.set_volume_deleted(volume.id, true, timeout).await?;
            let detail = format!("someone has used the name {:?} meanwhile; choose another one", volume.name);
            return Err(DriveError::PathConflict(detail));
        }
        result?;
        self.namespace.prepare_home(&volume.name, timeout).await?;
        self.describe_changed_volume(&volume.name).await
    }

    /// Gives the home `name` to `site`, whose servers get its root entry.
    pub(crate) async fn move_home(&self, name: &str, site: &str, options: ChangeOptions) -> DriveResult<()> {
        let timeout = options.timeout;
        self.membership.move_home(name, site, options).await?;
        self.namespace.prepare_home(name, timeout).await
    }

    /// Hides the volume `name` if it is empty.
    pub(crate) async fn remove_volume(&self, name: &str, timeout: Duration) -> DriveResult<()> {
        let volume = self.membership.read_volume(name, timeout).await?;
        if volume.is_deleted {
            return Ok(());
        }
        let path = DrivePath::ROOT.join(&volume.name)?;
        let options = ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() };
        let mut page = PageRequest::default();
        loop {
            let listing = match self.services.list_directory(&path, page.clone(), options).await {
                // The creation was interrupted before the root entry.
                Err(DriveError::NotFound { .. }) => break,
                listing => listing?,
            };
            if let Some(entry) = listing.entries.first() {
                return Err(DriveError::PathConflict(format!("volume {name:?} is not empty: it has {:?}", entry.name)));
            }
            let Some(cursor) = listing.next_cursor else { break };
            page.cursor = Some(cursor);
        }
        self.membership.set_volume_deleted(volume.id, true, timeout).await
    }
}
