//! Keeps a pinned file readable offline when this peer saves it.
//!
//! After the acknowledgement, no read here may return the older pinned version. So the pin must have the new one first.

use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::interface::DriveResult;
use meshdrive_core::path::DrivePath;
use meshdrive_metadata::namespace::{FileVersion, VersionRetainer};

use crate::pins::Pins;
use crate::pins::downloads::UpdateError;

#[async_trait]
impl VersionRetainer for Pins {
    async fn retain_version(&self, path: &DrivePath, saved: &FileVersion, timeout: Duration) -> DriveResult<()> {
        let (file_key, version) = (saved.file_key, saved.entry.version);
        let root = saved.entry.content.as_ref().map(|content| content.root);
        for pin in self.list_pins_where(|pinned| path.starts_with(pinned)) {
            if self.list_outdated_pins(file_key, version).contains(&pin) {
                match self.update_file(pin, file_key, version, timeout).await {
                    // The save must not fail for as long as the disk is full. The pin reports its problem.
                    Ok(_) | Err(UpdateError::DoesNotFit(_)) => {}
                    Err(UpdateError::Failed(error)) => return Err(error),
                }
            } else if self.trees.is_local(root, self.get_intact_root(pin, file_key)).await {
                // The pin has no readable version to lose, so a failure is left to its follower.
                self.update_file(pin, file_key, version, timeout).await.ok();
            }
        }
        Ok(())
    }
}
