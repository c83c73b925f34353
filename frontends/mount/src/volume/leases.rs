//! The lease of a [`Writer`]: acquiring it, getting it back after an expiry, and following a moved directory.

use meshdrive_client::{Lease, find_moved_path};
use meshdrive_core::interface::{DriveError, DriveResult, FileId, VersionInfo};
use meshdrive_core::path::DrivePath;
use tokio_util::task::AbortOnDropHandle;

use super::Volume;
use crate::inodes::{Inode, InodeState, Writer};
use crate::lease_records::RecordedLease;

impl Writer {
    /// Returns the epoch of the lease while that is certain to be live.
    pub fn get_lease_epoch(&self) -> Option<u64> {
        let live_lease = self.lease.as_ref().filter(|(lease, renewal)| !renewal.is_finished() && !lease.is_expired());
        live_lease.map(|(lease, _)| lease.grant.lease_epoch)
    }

    /// Returns the epoch of the lease, also if it has been lost. A save must present it, and is then refused.
    pub fn get_last_lease_epoch(&self) -> Option<u64> {
        self.lease.as_ref().map(|(lease, _)| lease.grant.lease_epoch)
    }

    /// Records that a save or a deletion has ended the lease in its own commit.
    pub fn remove_ended_lease(&mut self) {
        self.lease.take().inspect(|(lease, _)| lease.mark_ended());
    }

    /// Returns the ID of the file, whose version is `base`. For a new file only the lease has it.
    pub fn get_file_id(&self, base: Option<&VersionInfo>) -> Option<FileId> {
        base.map(|base| &base.file_id).or(self.lease.as_ref().map(|(lease, _)| &lease.grant.file_id)).cloned()
    }

    /// Returns whether another client had an epoch between the one of the pending changes and that of `next_lease`.
    pub fn is_superseded_before(&self, next_lease: &Lease) -> bool {
        self.has_changes() && self.get_last_lease_epoch().is_some_and(|epoch| next_lease.grant.lease_epoch != epoch + 1)
    }
}

/// Returns whether `version`, or the absence of a file, was the path's state when `lease` was acquired.
pub fn is_lease_on_version(lease: &Lease, version: Option<&VersionInfo>) -> bool {
    lease.grant.etag.as_ref() == version.map(|version| &version.etag)
}

impl Volume {
    /// Acquires the lease of `path`. With `base`, it fails unless that is the newest version.
    pub(super) async fn acquire_lease(
        &self,
        path: &DrivePath,
        base: Option<&VersionInfo>,
    ) -> DriveResult<RecordedLease> {
        let acquisition = self.lease_records.acquire_lease(path, self.create_write_options(base));
        self.peer_view.run_online(path, acquisition).await
    }

    pub(super) fn hold_lease(&self, writer: &mut Writer, lease: RecordedLease) {
        let (drive, renewed_lease) = (self.drive.clone(), Lease::clone(&lease));
        let renewal = tokio::spawn(async move { renewed_lease.renew_until_lost(&*drive).await });
        writer.lease = Some((lease, AbortOnDropHandle::new(renewal)));
    }

    /// Makes sure that `writer` has a live lease on the version of `inode`.
    pub(super) async fn require_lease(&self, inode: &Inode, writer: &mut Writer) -> DriveResult<()> {
        let InodeState { mut path, saved, .. } = inode.get_state();
        let result = self.require_lease_at(&mut path, saved.as_deref(), writer).await;
        self.update_path(inode, path);
        result
    }

    /// Makes sure that `writer` has a live lease on `base`, and updates `path` if a directory above it was moved.
    pub(super) async fn require_lease_at(
        &self,
        path: &mut DrivePath,
        base: Option<&VersionInfo>,
        writer: &mut Writer,
    ) -> DriveResult<()> {
        if writer.get_lease_epoch().is_some() {
            return Ok(());
        }
        // The acceptors' timers end a little after this machine's.
        if let Some((lease, _)) = &writer.lease {
            self.peer_view.run_unless_offline(path, lease.release_lease()).await;
        }
        self.replace_lease(path, base, writer).await
    }

    /// Acquires a lease on `base`. Pending changes continue under it only if the old one merely expired, as it does
    /// during a suspend. A superseded lease stays in `writer`, so that every later save is refused too.
    async fn replace_lease(
        &self,
        path: &mut DrivePath,
        base: Option<&VersionInfo>,
        writer: &mut Writer,
    ) -> DriveResult<()> {
        // Without a base, the acquisition would create a moved directory again.
        if base.is_none() {
            self.follow_move(path, writer.get_file_id(base)).await;
        }
        let lease = match self.acquire_lease(path, base).await {
            Err(DriveError::StaleVersion(_)) if self.follow_move(path, writer.get_file_id(base)).await => {
                self.acquire_lease(path, base).await
            }
            result => result,
        }?;
        if !is_lease_on_version(&lease, base) || writer.is_superseded_before(&lease) {
            lease.release_lease().await;
            return Err(writer.get_last_lease_epoch().map_or(DriveError::StaleVersion(None), DriveError::StaleLease));
        }
        self.hold_lease(writer, lease);
        Ok(())
    }

    /// Removes the cause of `error`, with which a save on `base` at `path` failed. Fails if the save must not be repeated.
    pub(super) async fn prepare_retry(
        &self,
        error: DriveError,
        path: &mut DrivePath,
        base: Option<&VersionInfo>,
        writer: &mut Writer,
    ) -> DriveResult<()> {
        use DriveError::{LeaseHeld, NotFound, StaleLease, StaleVersion};
        match error {
            StaleLease(_) | StaleVersion(_) | NotFound { .. }
                if self.follow_move(path, writer.get_file_id(base)).await =>
            {
                Ok(())
            }
            StaleLease(_) => match self.replace_lease(path, base, writer).await {
                Err(LeaseHeld(_)) => Err(error),
                result => result,
            },
            error => Err(error),
        }
    }

    /// Updates `path`, and returns true, if a directory above the file with `file_id` was moved.
    pub(super) async fn follow_move(&self, path: &mut DrivePath, file_id: Option<FileId>) -> bool {
        let Some(file_id) = file_id else { return false };
        let lookup = find_moved_path(&*self.drive, file_id, path, self.timeout);
        let new_path = self.peer_view.run_unless_offline(path, lookup).await.flatten();
        new_path.map(|new_path| *path = new_path).is_some()
    }

    /// Records that a colleague's move has put the file of `inode` at `path`. The kernel knows it under its old name.
    pub(super) fn update_path(&self, inode: &Inode, path: DrivePath) {
        let mut inodes = self.inodes.lock();
        match inodes.get_inode(inode.number) {
            _ if inode.get_path() == path => {}
            Ok(inode) => inodes.update_path(&inode, path),
            Err(_) => inode.state.lock().set_path(path),
        }
    }

    /// Acquires the lease again if it has ended. Without it, the base version still protects the next save.
    pub(super) async fn restore_lease(&self, inode: &Inode, writer: &mut Writer) {
        if !inode.state.lock().is_detached
            && !writer.has_only_layer_handles()
            && self.require_lease(inode, writer).await.is_err()
            && !writer.has_changes()
        {
            writer.lease = None;
        }
    }

    pub(super) async fn release_lease(&self, writer: &mut Writer) {
        if let Some((lease, _)) = writer.lease.take() {
            lease.release_lease().await;
        }
    }
}
