//! Finds the pinned files of which the store has lost an object, so that they are downloaded again.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{FileKey, PathHash};

use crate::pins::Pins;

/// Maps a pin's path hash to the store's loss count at the start of the last verification that found no damage.
pub(super) const VERIFIED_PINS: Table = Table(105);

impl Pins {
    /// Checks every pinned file after each loss. A pin's follower makes its first check.
    pub(super) async fn run_verification(self: Arc<Self>) {
        loop {
            let known_count = self.verified_lost_count.load(Ordering::SeqCst);
            let lost_count = self.store.wait_for_lost_pins(known_count).await;
            let pins: Vec<PathHash> = self.active.lock().keys().copied().collect();
            for pin in pins {
                self.verify_pin(pin).await;
            }
            self.verified_lost_count.store(lost_count, Ordering::SeqCst);
        }
    }

    /// Returns whether every loss so far is known to its pin.
    pub(super) fn is_verified(&self) -> bool {
        self.verified_lost_count.load(Ordering::SeqCst) == self.store.get_lost_pin_count()
    }

    /// Returns the root of the version of `file_key` that `pin` has, if all of its objects are known to be retained.
    pub(super) fn get_intact_root(&self, pin: PathHash, file_key: FileKey) -> Option<TreeRoot> {
        let active = self.active.lock();
        let progress = active.get(&pin)?.progress.lock();
        let is_intact = self.is_verified() && progress.is_checked && !progress.damaged.contains_key(&file_key);
        self.trees.get_file(pin, file_key)?.root.filter(|_| is_intact)
    }

    /// Compares the files of `pin` with the store, unless that has lost nothing since they were found intact.
    pub(super) async fn verify_pin(&self, pin: PathHash) {
        let (database, loss_count) = (&self.environment.database, self.store.get_loss_count());
        if database.get_value(VERIFIED_PINS, &pin.0) == Some(loss_count) {
            return;
        }
        let mut is_intact = true;
        for file in self.trees.iterate_files(pin) {
            if !self.trees.is_retained(file.root).await
                && let Some(active_pin) = self.active.lock().get(&pin)
            {
                is_intact = false;
                let mut progress = active_pin.progress.lock();
                // The row may have been replaced meanwhile, by one that shares the lost object.
                if let Some(file) = self.trees.get_file(pin, file.file_key) {
                    tracing::warn!(file_key = %file.file_key, "a pinned file is damaged, and will be downloaded again");
                    progress.damaged.insert(file.file_key, file.size);
                }
            }
        }
        if is_intact && self.active.lock().contains_key(&pin) {
            database.put_value(VERIFIED_PINS, pin.0, &loss_count);
        }
    }
}
