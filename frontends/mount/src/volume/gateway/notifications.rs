//! Reports colleagues' changes to Samba. The kernel sends `inotify` events only for calls that pass through it.

use std::sync::atomic::Ordering;

use meshdrive_core::interface::{FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;

use crate::volume::Volume;

/// A change that the clients with an open directory must learn of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangeNotification {
    /// The entry was created or changed. An event does not say which.
    Saved(DrivePath, FileKind),
    /// The entry was deleted or moved away.
    Removed(DrivePath),
    /// Any entry of this directory may have changed.
    Unknown(DrivePath),
}

impl Volume {
    fn send_notification(&self, notification: ChangeNotification) {
        if self.gateway.get().is_some_and(|gateway| gateway.options.notifications.try_send(notification).is_err()) {
            self.record_missed_changes();
        }
    }

    /// The caller has invalidated what the mount has cached of the path of `version`.
    pub(in crate::volume) fn report_change(&self, version: &VersionInfo) {
        if self.has_watching_client() {
            self.send_notification(match version.deleted {
                true => ChangeNotification::Removed(version.path.clone()),
                false => ChangeNotification::Saved(version.path.clone(), version.kind),
            });
        }
    }

    /// Returns whether a client of the gateway may be waiting for a notification.
    pub(in crate::volume) fn has_watching_client(&self) -> bool {
        self.is_gateway() && self.open_directories.lock().iterate_numbers().next().is_some()
    }

    pub(in crate::volume) fn record_missed_changes(&self) {
        self.gateway.get().inspect(|gateway| gateway.has_missed_changes.store(true, Ordering::Relaxed));
    }

    pub(in crate::volume) fn report_missed_changes(&self) {
        if !self.gateway.get().is_some_and(|gateway| gateway.has_missed_changes.swap(false, Ordering::Relaxed)) {
            return;
        }
        let numbers = Vec::from_iter(self.open_directories.lock().iterate_numbers());
        for directory in numbers.into_iter().filter_map(|number| self.get_inode(number).ok()) {
            self.send_notification(ChangeNotification::Unknown(directory.get_path()));
        }
    }
}
