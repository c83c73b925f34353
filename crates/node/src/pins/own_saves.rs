//! Keeps what this peer saves under a pin from eviction until the pin has retained it.
//!
//! After the save, no read here may return the older pinned version. So the new one must not depend on the network.

use meshdrive_drive::{Consistency, DrivePath};
use meshdrive_gossip::ReadPolicy;

use crate::pins::Pins;
use crate::pins::follower::PEEK;

const OFFLINE_PEEK: ReadPolicy = ReadPolicy { consistency: Consistency::Offline, ..PEEK };

impl Pins {
    /// Does nothing unless `path` is pinned and the index of its newest version is local.
    pub async fn protect_own_save(&self, path: &DrivePath) -> Option<()> {
        let (pin, progress) = self
            .active
            .lock()
            .iter()
            .find_map(|(&pin, active)| path.starts_with(&active.path).then(|| (pin, active.progress.clone())))?;
        let (saved, _) = self.namespace.find_version(path, None, OFFLINE_PEEK).await.ok()?;
        let protection = self.trees.protect_tree(saved.entry.content.as_ref()?.root).await.ok()?;
        let (mut progress, version) = (progress.lock(), saved.entry.version);
        if self.trees.get_file(pin, saved.file_key).is_none_or(|file| file.version < version) {
            progress.own_saves.insert((saved.file_key, version), protection);
        }
        Some(())
    }
}
