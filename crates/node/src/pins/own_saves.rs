//! Keeps a pinned file readable offline when this peer saves it.
//!
//! After the acknowledgement, no read here may return the older pinned version. So the pin must have the new one first.

use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::ids::PathHash;
use meshdrive_drive::{DrivePath, DriveResult};
use meshdrive_namespace::{FileVersion, VersionRetainer};

use crate::pins::Pins;

#[async_trait]
impl VersionRetainer for Pins {
    async fn retain_version(&self, path: &DrivePath, saved: &FileVersion, timeout: Duration) -> DriveResult<()> {
        let (file_key, version) = (saved.file_key, saved.entry.version);
        for pin in self.list_covering_pins(path) {
            if self.list_outdated_pins(file_key, version).contains(&pin) {
                self.update_file(pin, file_key, version, timeout).await?;
            } else if self.trees.is_local(saved.entry.content.as_ref().map(|content| content.root)).await {
                // The pin has no readable version to lose, so a failure is left to its follower.
                self.update_file(pin, file_key, version, timeout).await.ok();
            }
        }
        Ok(())
    }
}

impl Pins {
    fn list_covering_pins(&self, path: &DrivePath) -> Vec<PathHash> {
        self.active.lock().iter().filter(|(_, active)| path.starts_with(&active.path)).map(|(&pin, _)| pin).collect()
    }
}
