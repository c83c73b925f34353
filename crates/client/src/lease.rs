//! Holding a lease for as long as a task runs.

use std::time::Duration;

use meshdrive_drive::{Drive, DriveError, DrivePath, DriveResult, LeaseGrant, WriteOptions};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::retry_write;

/// Renewing after a third of the lifetime leaves the other two thirds for retries.
const RENEWALS_PER_TTL: u32 = 3;
/// The pause before repeating a failed renewal.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// An acquired lease. It expires unless [`Lease::renew_until_lost`] runs.
#[derive(Clone, Debug)]
pub struct Lease {
    /// The leased path.
    pub path: DrivePath,
    /// The epoch, and the path's version at the acquisition.
    pub grant: LeaseGrant,
    /// Not after the start of the lease's first lifetime.
    start_time: Instant,
}

impl Lease {
    /// Acquires the lease of `path` for `ttl`.
    pub async fn acquire(drive: &dyn Drive, path: &DrivePath, ttl: Duration, timeout: Duration) -> DriveResult<Self> {
        let mut start_time = Instant::now();
        let options = WriteOptions { timeout, ..WriteOptions::default() };
        let grant = retry_write(options, |options| drive.acquire_lease(path, ttl, options)).await?;
        // After a slow acquisition, too little of the lifetime is certain to remain.
        if start_time.elapsed() > ttl / RENEWALS_PER_TTL {
            start_time = Instant::now();
            drive.renew_lease(path, grant.lease_epoch, timeout).await?;
        }
        Ok(Self { path: path.clone(), grant, start_time })
    }

    /// Renews the lease. Returns when a renewal is refused, or when none has succeeded for a whole lifetime.
    pub async fn renew_until_lost(&self, drive: &dyn Drive) -> DriveError {
        let ttl = Duration::from_millis(self.grant.ttl_ms);
        let renewal_interval = ttl / RENEWALS_PER_TTL;
        let mut renewal_time = self.start_time;
        while renewal_time.elapsed() < ttl {
            sleep_until(renewal_time + renewal_interval).await;
            let request_time = Instant::now();
            let renewal = drive.renew_lease(&self.path, self.grant.lease_epoch, renewal_interval);
            match timeout_at(renewal_time + ttl, renewal).await {
                Ok(Ok(_)) => renewal_time = request_time,
                Ok(Err(error @ (DriveError::StaleLease(_) | DriveError::Forbidden(_)))) => return error,
                Ok(Err(_)) => sleep(RETRY_INTERVAL).await,
                Err(_) => break,
            }
        }
        DriveError::StaleLease(self.grant.lease_epoch)
    }
}
