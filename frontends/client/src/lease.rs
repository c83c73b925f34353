//! Holding a lease for as long as a task runs.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::interface::{Drive, DriveError, DriveResult, LeaseGrant, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::read_boot_clock;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{find_moved_path, retry_write};

/// Renewing after a third of the lifetime leaves the other two thirds for retries.
const RENEWALS_PER_TTL: u32 = 3;
/// The pause before repeating a failed renewal.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Tokio's timers stop during a suspend, so a wait reads the boot clock this often.
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A reading of the boot clock, which counts a suspend, and of Tokio's, which a simulation advances.
#[derive(Clone, Copy, Debug)]
struct Timestamp(Duration, Instant);

impl Timestamp {
    fn now() -> Self {
        Self(read_boot_clock(), Instant::now())
    }

    fn get_age(self) -> Duration {
        read_boot_clock().saturating_sub(self.0).max(self.1.elapsed())
    }

    async fn sleep_until_age(self, age: Duration) {
        while self.get_age() < age {
            sleep(age.saturating_sub(self.get_age()).min(CLOCK_POLL_INTERVAL)).await;
        }
    }
}

/// An acquired lease. It expires unless [`Lease::renew_until_lost`] runs on it or on a clone.
#[derive(Clone, Debug)]
pub struct Lease {
    /// The leased path.
    pub path: DrivePath,
    /// The epoch, and the path's version at the acquisition.
    pub grant: LeaseGrant,
    /// The time before the last successful acquisition or renewal was requested.
    renewal_time: Arc<Mutex<Timestamp>>,
}

impl Lease {
    /// Acquires the lease of `path` for `ttl`.
    pub async fn acquire(drive: &dyn Drive, path: &DrivePath, ttl: Duration, timeout: Duration) -> DriveResult<Self> {
        Self::acquire_with_options(drive, path, ttl, WriteOptions { timeout, ..WriteOptions::default() }).await
    }

    /// As [`Lease::acquire`]. With a base etag in `options`, it fails unless that is the newest version.
    pub async fn acquire_with_options(
        drive: &dyn Drive,
        path: &DrivePath,
        ttl: Duration,
        options: WriteOptions,
    ) -> DriveResult<Self> {
        let (mut start_time, timeout) = (Timestamp::now(), options.timeout);
        let grant = retry_write(options, |options| drive.acquire_lease(path, ttl, options)).await?;
        // After a slow acquisition, too little of the lifetime is certain to remain.
        if start_time.get_age() > ttl / RENEWALS_PER_TTL {
            start_time = Timestamp::now();
            drive.renew_lease(path, grant.lease_epoch, timeout).await?;
        }
        Ok(Self { path: path.clone(), grant, renewal_time: Arc::new(Mutex::new(start_time)) })
    }

    /// Returns whether a whole lifetime has passed without a renewal. It is true at once after a long suspend or pause.
    pub fn is_expired(&self) -> bool {
        self.renewal_time.lock().get_age() >= self.get_ttl()
    }

    /// Renews the lease at `path`, which is updated if a directory above it was moved.
    async fn renew_once(&self, drive: &dyn Drive, path: &mut DrivePath, timeout: Duration) -> DriveResult<LeaseGrant> {
        loop {
            let result = match drive.renew_lease(path, self.grant.lease_epoch, timeout).await {
                // Another file has the path now, with a lease of this member that has the same epoch.
                Ok(grant) if grant.file_id != self.grant.file_id => Err(DriveError::StaleLease(grant.lease_epoch)),
                result => result,
            };
            if matches!(result, Err(DriveError::StaleLease(_)))
                && let Some(new_path) = find_moved_path(drive, self.grant.file_id, path, timeout).await
            {
                *path = new_path;
            } else {
                return result;
            }
        }
    }

    /// Renews the lease. Returns when a renewal is refused, or when none has succeeded for a whole lifetime.
    pub async fn renew_until_lost(&self, drive: &dyn Drive) -> DriveError {
        let renewal_interval = self.get_ttl() / RENEWALS_PER_TTL;
        let mut path = self.path.clone();
        loop {
            let renewal_time = *self.renewal_time.lock();
            renewal_time.sleep_until_age(renewal_interval).await;
            let request_time = Timestamp::now();
            let result = tokio::select! {
                biased;
                () = renewal_time.sleep_until_age(self.get_ttl()) => {
                    return DriveError::StaleLease(self.grant.lease_epoch);
                }
                result = self.renew_once(drive, &mut path, renewal_interval) => result,
            };
            match result {
                Ok(_) => *self.renewal_time.lock() = request_time,
                Err(error @ (DriveError::StaleLease(_) | DriveError::Forbidden(_))) => return error,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    fn get_ttl(&self) -> Duration {
        Duration::from_millis(self.grant.ttl_ms)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::HttpDrive;

    /// With Tokio's clock paused, a blocking sleep advances only the boot clock, as a suspend does.
    #[tokio::test(start_paused = true)]
    async fn lease_expires_while_timers_are_stopped() {
        let grant = LeaseGrant { file_id: Default::default(), lease_epoch: 4, ttl_ms: 30, version: 0, etag: None };
        let lease = Lease { path: DrivePath::ROOT, grant, renewal_time: Arc::new(Mutex::new(Timestamp::now())) };
        std::thread::sleep(lease.get_ttl());
        assert!(lease.is_expired());
        let directory = tempfile::tempdir().unwrap();
        let drive = HttpDrive::from_data_directory(directory.path()).unwrap();
        assert_eq!(lease.renew_until_lost(&drive).now_or_never(), Some(DriveError::StaleLease(4)));
    }
}
