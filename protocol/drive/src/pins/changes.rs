//! Adds and removes pins, one at a time.

use std::sync::Arc;

use futures::channel::oneshot;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::entry::{Manifest, SealedManifest};
use meshdrive_core::ids::{KeyVersion, PathHash};
use meshdrive_core::interface::{DriveError, DriveResult, PinStatus};
use meshdrive_core::path::DrivePath;

use crate::pins::pinned_trees::SweepGuard;
use crate::pins::verification::VERIFIED_PINS;
use crate::pins::{ActivePin, PINS, Pins, get_seal_position};

/// Each pin has a task and a subscription. A pin of a directory covers any number of files.
const MAX_PIN_COUNT: usize = 256;
/// Marks a path that is sealed under a key of this peer alone. Removed members hold the older drive keys, and a recovery
/// may discard the newer ones.
pub(super) const LOCAL_KEY_VERSION: KeyVersion = 0;
const KEY_DOMAIN: &str = "pinned paths";

impl Pins {
    /// Pins `path` durably, and begins its download.
    pub async fn add_pin(self: &Arc<Self>, path: &DrivePath) -> DriveResult<PinStatus> {
        self.run_change(self.clone().store_pin(path.clone(), None)).await
    }

    /// Pins `path`, to which the files of the pin `predecessor` have moved. A new pin begins with their versions.
    pub(super) async fn add_moved_pin(self: &Arc<Self>, path: &DrivePath, predecessor: PathHash) -> DriveResult<()> {
        self.run_change(self.clone().store_pin(path.clone(), Some(predecessor))).await.map(drop)
    }

    /// Ends the pin of `path`.
    pub async fn remove_pin(self: &Arc<Self>, path: &DrivePath) -> DriveResult<()> {
        self.run_change(self.clone().delete_pin(path.clone())).await
    }

    /// Ends the pin of `path` if it has moved, and no client has pinned `path` again.
    pub(super) async fn remove_moved_pin(self: &Arc<Self>, path: &DrivePath) -> DriveResult<()> {
        let (pins, pin, path) = (self.clone(), self.hash_path(path)?, path.clone());
        self.run_change(async move {
            let is_moved =
                pins.active.lock().get(&pin).is_some_and(|active| active.progress.lock().successor.is_some());
            if is_moved { pins.delete_pin(path).await } else { Ok(()) }
        })
        .await
    }

    /// Runs `change` after all earlier ones, and to its end even if the caller is cancelled.
    async fn run_change<T: Send + 'static>(
        self: &Arc<Self>,
        change: impl Future<Output = DriveResult<T>> + Send + 'static,
    ) -> DriveResult<T> {
        let (pins, (sender, receiver)) = (self.clone(), oneshot::channel());
        self.environment.spawn(async move {
            let _guard = pins.change_lock.lock().await;
            drop(sender.send(change.await));
        });
        receiver.await.unwrap_or(Err(DriveError::OutcomeUnknown))
    }

    async fn store_pin(self: Arc<Self>, path: DrivePath, predecessor: Option<PathHash>) -> DriveResult<PinStatus> {
        let (pin, database) = (self.hash_path(&path)?, &self.environment.database);
        let is_new = database.get(PINS, &pin.0).is_none();
        let pin_count = database.scan_prefix::<(PathHash, SealedManifest)>(PINS, &[], None, MAX_PIN_COUNT).len();
        if is_new && pin_count >= MAX_PIN_COUNT {
            return Err(DriveError::TooLarge(format!("this peer has {MAX_PIN_COUNT} pins; pin a directory instead")));
        }
        database.put_value(PINS, pin.0, &(pin, self.seal_path(pin, &path)));
        if let Err(error) = database.sync().await {
            if is_new {
                database.delete_value(PINS, pin.0);
            }
            return Err(error.into());
        }
        // The predecessor has the objects until its removal, which follows this change.
        let files =
            predecessor.filter(|_| is_new).into_iter().flat_map(|predecessor| self.trees.iterate_files(predecessor));
        files.for_each(|file| self.trees.put_file(pin, &file, SweepGuard::default()));
        Ok(self.activate_pin(pin, path))
    }

    pub(super) fn seal_path(&self, pin: PathHash, path: &DrivePath) -> SealedManifest {
        let manifest = Manifest { name: path.to_string(), ..Manifest::default() };
        let key = self.roster.derive_local_key(KEY_DOMAIN);
        manifest.seal(&key, LOCAL_KEY_VERSION, get_seal_position(pin), self.environment.generate_bytes())
    }

    /// Returns the key that opens `sealed`. Earlier releases used a drive key.
    pub(super) fn find_seal_key(&self, sealed: &SealedManifest) -> Option<SecretKey> {
        match sealed.key_version {
            LOCAL_KEY_VERSION => Some(self.roster.derive_local_key(KEY_DOMAIN)),
            key_version => self.roster.get_drive_key(key_version),
        }
    }

    async fn delete_pin(self: Arc<Self>, path: DrivePath) -> DriveResult<()> {
        let (pin, database) = (self.hash_path(&path)?, &self.environment.database);
        if database.get(PINS, &pin.0).is_none() {
            return Err(DriveError::NotFound { detail: format!("{:?} is not pinned", path.as_str()), version: None });
        }
        // A predecessor is not listed any more, but would pin `path` again after a restart.
        let mut pins = vec![pin];
        while let Some(predecessor) = self.find_predecessor(&pins) {
            pins.push(predecessor);
        }
        for pin in pins.into_iter().rev() {
            self.delete_rows(pin).await;
        }
        Ok(database.sync().await?)
    }

    /// Returns a pin outside `pins` that one of them succeeds.
    fn find_predecessor(&self, pins: &[PathHash]) -> Option<PathHash> {
        let is_predecessor = |(pin, active): &(&PathHash, &ActivePin)| {
            !pins.contains(pin) && active.progress.lock().successor.is_some_and(|successor| pins.contains(&successor))
        };
        self.active.lock().iter().find(is_predecessor).map(|(&pin, _)| pin)
    }

    async fn delete_rows(&self, pin: PathHash) {
        // The follower must have stopped before its rows are deleted.
        if let Some(removed) = self.change_active_pins(|active| active.remove(&pin)) {
            removed.follower.cancel().await;
        }
        self.remove_directories(pin);
        self.trees.iterate_files(pin).for_each(|file| self.release_file(file.file_key));
        self.trees.remove_pin(pin);
        for table in [VERIFIED_PINS, PINS] {
            self.environment.database.delete_value(table, pin.0);
        }
    }
}
