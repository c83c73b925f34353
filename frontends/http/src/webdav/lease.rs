//! The lease behind the locks of one file.
//!
//! A WebDAV lock lasts for minutes. Its lease lasts for seconds and is renewed here, so colleagues can write soon after
//! this peer crashes or sleeps.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meshdrive_client::{Lease, find_moved_path};
use meshdrive_core::interface::{
    Consistency, DEFAULT_LEASE_TTL, DEFAULT_TIMEOUT, Drive, DriveError, DriveResult, FileId, LeaseGrant, ReadOptions,
};
use meshdrive_core::path::DrivePath;
use tokio_util::task::AbortOnDropHandle;

/// The pause between attempts to acquire a lost lease again.
const REACQUISITION_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct LockLease {
    /// The version of the file when it was locked.
    pub(crate) version: u64,
    pub(crate) file_id: FileId,
    drive: Arc<dyn Drive>,
    epoch: Arc<AtomicU64>,
    renewal_task: AbortOnDropHandle<()>,
}

impl LockLease {
    /// Acquires the lease of `path`, and renews it until it is released or dropped.
    pub(crate) async fn acquire(drive: Arc<dyn Drive>, path: DrivePath) -> DriveResult<Arc<Self>> {
        let lease = Lease::acquire(&*drive, &path, DEFAULT_LEASE_TTL, DEFAULT_TIMEOUT).await?;
        let LeaseGrant { version, lease_epoch, file_id, .. } = lease.grant.clone();
        let epoch = Arc::new(AtomicU64::new(lease_epoch));
        let renewal_task = AbortOnDropHandle::new(tokio::spawn(keep_lease(drive.clone(), lease, epoch.clone())));
        Ok(Arc::new(Self { version, file_id, drive, epoch, renewal_task }))
    }

    pub(crate) fn get_epoch(&self) -> u64 {
        self.epoch.load(Ordering::Relaxed)
    }

    /// Returns the new path of the file that was at `path`, if this peer has seen the move of a directory above it.
    pub(crate) async fn find_moved_path(&self, path: &DrivePath) -> Option<DrivePath> {
        match self.drive.get_info(path, ReadOptions { prefer_pinned: true, ..ReadOptions::default() }).await {
            Ok(info) if info.file_id != self.file_id => {}
            Err(DriveError::NotFound { .. }) => {}
            _ => return None,
        }
        find_moved_path(&*self.drive, self.file_id, path, DEFAULT_TIMEOUT).await
    }

    /// Releases the lease of the file that was last seen at `path`.
    pub(crate) async fn release(&self, path: DrivePath) {
        self.renewal_task.abort();
        let path = self.find_moved_path(&path).await.unwrap_or(path);
        if let Err(error) = self.drive.release_lease(&path, self.get_epoch(), DEFAULT_TIMEOUT).await {
            tracing::debug!(%error, "cannot release the lease of a WebDAV lock, so it will expire");
        }
    }
}

/// Renews `lease`, and acquires a new one after it expires, as it does while a laptop sleeps. If a colleague saved in
/// between, the base version of the client's next write is stale.
async fn keep_lease(drive: Arc<dyn Drive>, mut lease: Lease, epoch: Arc<AtomicU64>) {
    loop {
        let error = lease.renew_until_lost(&*drive).await;
        tracing::debug!(%error, "a WebDAV lock lost its lease");
        lease = loop {
            match reacquire_lease(&*drive, &lease).await {
                Ok(new_lease) => break new_lease,
                Err(_) => tokio::time::sleep(REACQUISITION_INTERVAL).await,
            }
        };
        epoch.store(lease.grant.lease_epoch, Ordering::Relaxed);
    }
}

/// Acquires a lease of the same file as `lost_lease`, whose directory may have been moved or removed.
async fn reacquire_lease(drive: &dyn Drive, lost_lease: &Lease) -> DriveResult<Lease> {
    let (file_id, (_, name)) = (&lost_lease.grant.file_id, lost_lease.path.split_last().unwrap_or_default());
    let directory = drive.locate_file(*file_id, DEFAULT_TIMEOUT).await?;
    // An acquisition would create a missing directory.
    drive.get_info(&directory, ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() }).await?;
    let lease = Lease::acquire(drive, &directory.join(name)?, DEFAULT_LEASE_TTL, DEFAULT_TIMEOUT).await?;
    if lease.grant.file_id != *file_id {
        drive.release_lease(&lease.path, lease.grant.lease_epoch, DEFAULT_TIMEOUT).await?;
        return Err(DriveError::PathConflict(format!("the directory {directory} was replaced")));
    }
    Ok(lease)
}
