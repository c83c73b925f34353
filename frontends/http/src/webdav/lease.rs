//! The lease behind the locks of one file.
//!
//! A WebDAV lock lasts for minutes. Its lease lasts for seconds and is renewed here, so colleagues can write soon after
//! this peer crashes or sleeps.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meshdrive_client::Lease;
use meshdrive_core::interface::{DEFAULT_LEASE_TTL, DEFAULT_TIMEOUT, Drive, DriveResult};
use meshdrive_core::path::DrivePath;
use tokio_util::task::AbortOnDropHandle;

/// The pause between attempts to acquire a lost lease again.
const REACQUISITION_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct LockLease {
    /// The version of the file when it was locked.
    pub(crate) version: u64,
    drive: Arc<dyn Drive>,
    path: DrivePath,
    epoch: Arc<AtomicU64>,
    renewal_task: AbortOnDropHandle<()>,
}

impl LockLease {
    /// Acquires the lease of `path`, and renews it until it is released or dropped.
    pub(crate) async fn acquire(drive: Arc<dyn Drive>, path: DrivePath) -> DriveResult<Arc<Self>> {
        let lease = Lease::acquire(&*drive, &path, DEFAULT_LEASE_TTL, DEFAULT_TIMEOUT).await?;
        let (version, epoch) = (lease.grant.version, Arc::new(AtomicU64::new(lease.grant.lease_epoch)));
        let renewal_task = AbortOnDropHandle::new(tokio::spawn(keep_lease(drive.clone(), lease, epoch.clone())));
        Ok(Arc::new(Self { version, drive, path, epoch, renewal_task }))
    }

    pub(crate) fn get_epoch(&self) -> u64 {
        self.epoch.load(Ordering::Relaxed)
    }

    pub(crate) async fn release(&self) {
        self.renewal_task.abort();
        if let Err(error) = self.drive.release_lease(&self.path, self.get_epoch(), DEFAULT_TIMEOUT).await {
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
            match Lease::acquire(&*drive, &lease.path, DEFAULT_LEASE_TTL, DEFAULT_TIMEOUT).await {
                Ok(new_lease) => break new_lease,
                Err(_) => tokio::time::sleep(REACQUISITION_INTERVAL).await,
            }
        };
        epoch.store(lease.grant.lease_epoch, Ordering::Relaxed);
    }
}
