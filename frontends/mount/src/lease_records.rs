//! Ends the leases that would otherwise be left to expire: those of a killed mount, and those whose acquisition or
//! release got no reply. An expiry blocks colleagues for 10 s, and each restart of an acceptor begins that time again.
//!
//! Each mount keeps one encrypted file for each lease, in a directory that it locks while it runs. Nothing is synced,
//! since no lease outlasts a reboot, and a lease without a record merely expires.

use std::fs::{self, File};
use std::io;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meshdrive_client::{Lease, find_moved_path, generate_idempotency_key};
use meshdrive_core::interface::{DEFAULT_LEASE_TTL, DriveError, DriveResult, LeaseGrant, WriteOptions};
use meshdrive_core::path::DrivePath;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::UnsavedStore;

const RECORD_DOMAIN: &str = "lease record";
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// Any further lease is left to expire.
const MAX_PENDING_RELEASES: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
struct Acquisition {
    path: DrivePath,
    idempotency_key: String,
    /// `None` until the reply has arrived.
    grant: Option<LeaseGrant>,
}

pub struct LeaseRecords {
    store: UnsavedStore,
    pub own_peer: String,
    directory: PathBuf,
    _directory_lock: File,
    release_permits: Arc<Semaphore>,
}

/// Releases its lease in the background when it is dropped, unless that is known to have ended.
struct LeaseRecord {
    records: Arc<LeaseRecords>,
    acquisition: Acquisition,
    has_ended: AtomicBool,
}

/// A lease that is released even if it is dropped, or if the mount is killed and started again.
pub struct RecordedLease {
    lease: Lease,
    record: LeaseRecord,
}

/// Returns whether a call that failed with `error` may succeed later, or may have been applied.
fn is_transient(error: &DriveError) -> bool {
    use DriveError::{CatchingUp, OutcomeUnknown, Overloaded, Unavailable};
    matches!(error, Unavailable(_) | CatchingUp(_) | Overloaded(_) | OutcomeUnknown)
}

impl LeaseRecords {
    /// Creates this mount's directory, and starts to release the leases of the mounts that no longer run.
    pub fn open(store: UnsavedStore, own_peer: String) -> io::Result<Arc<Self>> {
        let parent = store.get_directory().join("leases");
        fs::create_dir_all(&parent)?;
        // Excludes other starting mounts, which would take the new directory for an abandoned one.
        let parent_lock = File::open(&parent)?;
        parent_lock.lock()?;
        let directory = parent.join(generate_idempotency_key());
        fs::create_dir(&directory)?;
        let directory_lock = File::open(&directory)?;
        directory_lock.lock()?;
        let release_permits = Arc::new(Semaphore::new(MAX_PENDING_RELEASES));
        let records = Arc::new(Self { store, own_peer, directory, _directory_lock: directory_lock, release_permits });
        for entry in fs::read_dir(parent)? {
            records.adopt_if_abandoned(&entry?.path())?;
        }
        Ok(records)
    }

    fn adopt_if_abandoned(self: &Arc<Self>, directory: &Path) -> io::Result<()> {
        if File::open(directory)?.try_lock().is_err() {
            return Ok(());
        }
        for entry in fs::read_dir(directory)? {
            // A kill can interrupt the write of a record.
            let json = self.store.key.open_bytes(RECORD_DOMAIN, &fs::read(entry?.path())?).unwrap_or_default();
            if let Ok(acquisition) = serde_json::from_slice(&json) {
                drop(self.create_record(acquisition));
            }
        }
        fs::remove_dir_all(directory)
    }

    fn create_record(self: &Arc<Self>, acquisition: Acquisition) -> LeaseRecord {
        self.write_acquisition(&acquisition);
        LeaseRecord { records: Arc::clone(self), acquisition, has_ended: false.into() }
    }

    fn write_acquisition(&self, acquisition: &Acquisition) {
        let write = || {
            let bytes = self.store.key.seal_bytes(RECORD_DOMAIN, serde_json::to_vec(acquisition)?);
            // A record only grows. Some file systems flush a file that was truncated when it is closed.
            let mut file = File::options().write(true).create(true).truncate(false).open(self.get_path(acquisition))?;
            io::Write::write_all(&mut file, &bytes)
        };
        if let Err(error) = write() {
            tracing::debug!(%error, "cannot record a lease");
        }
    }

    fn get_path(&self, acquisition: &Acquisition) -> PathBuf {
        self.directory.join(&acquisition.idempotency_key)
    }

    pub async fn acquire_lease(
        self: &Arc<Self>,
        path: &DrivePath,
        options: WriteOptions,
    ) -> DriveResult<RecordedLease> {
        let idempotency_key = generate_idempotency_key();
        let options = WriteOptions { idempotency_key: Some(idempotency_key.clone()), ..options };
        let mut record = self.create_record(Acquisition { path: path.clone(), idempotency_key, grant: None });
        let result = Lease::acquire_with_options(&*self.store.drive, path, DEFAULT_LEASE_TTL, options).await;
        let lease = result.inspect_err(|error| *record.has_ended.get_mut() = !is_transient(error))?;
        record.acquisition.grant = Some(lease.grant.clone());
        self.write_acquisition(&record.acquisition);
        Ok(RecordedLease { lease, record })
    }

    /// Releases the lease with `grant`, also after a directory above `path` was moved. Returns whether it has ended.
    async fn release_grant(&self, path: &DrivePath, grant: &LeaseGrant) -> bool {
        let (UnsavedStore { drive, timeout, .. }, mut path) = (&self.store, path.clone());
        while let Err(error) = drive.release_lease(&path, grant.lease_epoch, *timeout).await {
            if matches!(error, DriveError::StaleLease(_))
                && let Some(new_path) = find_moved_path(&**drive, grant.file_id, &path, *timeout).await
            {
                path = new_path;
            } else {
                return !is_transient(&error);
            }
        }
        true
    }

    /// Returns the grant of `acquisition` by repeating it, unless that would begin a new lease.
    async fn find_grant(&self, acquisition: &Acquisition) -> DriveResult<Option<LeaseGrant>> {
        let UnsavedStore { drive, timeout, .. } = &self.store;
        let holder = drive.get_lease_holder(&acquisition.path, *timeout).await?;
        if holder.is_none_or(|holder| holder.peer != self.own_peer) {
            return Ok(None);
        }
        let idempotency_key = Some(acquisition.idempotency_key.clone());
        let options = WriteOptions { idempotency_key, timeout: *timeout, ..WriteOptions::default() };
        drive.acquire_lease(&acquisition.path, DEFAULT_LEASE_TTL, options).await.map(Some)
    }

    async fn release_until_ended(&self, acquisition: &mut Acquisition) {
        let start_time = Instant::now();
        loop {
            if acquisition.grant.is_none() {
                match self.find_grant(acquisition).await {
                    // Until then, the acceptors may still complete an acquisition that was interrupted.
                    Ok(None) if start_time.elapsed() > DEFAULT_LEASE_TTL => return,
                    Err(error) if !is_transient(&error) => return,
                    result => acquisition.grant = result.ok().flatten(),
                }
            }
            if let Some(grant) = &acquisition.grant
                && self.release_grant(&acquisition.path, grant).await
            {
                return;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

impl Drop for LeaseRecord {
    fn drop(&mut self) {
        let record_path = self.records.get_path(&self.acquisition);
        let permit = Arc::clone(&self.records.release_permits).try_acquire_owned();
        let (false, Ok(permit)) = (*self.has_ended.get_mut(), permit) else {
            return drop(fs::remove_file(record_path));
        };
        // Without a runtime the mount is exiting, and the next one finds the record.
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let (records, mut acquisition) = (Arc::clone(&self.records), self.acquisition.clone());
        runtime.spawn(async move {
            let _ = tokio::time::timeout(RETRY_TIMEOUT, records.release_until_ended(&mut acquisition)).await;
            drop((fs::remove_file(record_path), permit));
        });
    }
}

impl RecordedLease {
    /// Tries once to release the lease.
    pub async fn release_lease(&self) {
        if self.record.records.release_grant(&self.lease.path, &self.lease.grant).await {
            self.mark_ended();
        }
    }

    pub fn mark_ended(&self) {
        self.record.has_ended.store(true, Ordering::Relaxed);
    }
}

impl Deref for RecordedLease {
    type Target = Lease;

    fn deref(&self) -> &Lease {
        &self.lease
    }
}
