//! Keeps the [`OpenedVersions`] across a restart of the mount, which an editor may outlive.
//!
//! The file has file IDs and etags, but no names. It is never synced, because no process outlives a power loss.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshdrive_core::codec::{decode, encode, hash_value, truncate_hash};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use crate::opened_versions::OpenedVersions;

/// The pause after a write of the file is this many times its duration.
const WRITE_PAUSE_FACTOR: u32 = 50;
const MIN_WRITE_PAUSE: Duration = Duration::from_millis(100);

pub struct OpenedVersionsFile {
    shared: Arc<SharedState>,
    _writer_task: AbortOnDropHandle<()>,
}

struct SharedState {
    versions: Mutex<OpenedVersions>,
    write_request: Notify,
    /// Locked during a write, so that an older snapshot never replaces a newer one.
    path: Mutex<PathBuf>,
    /// Process IDs and start times are unique only within one boot.
    boot_id: String,
}

impl OpenedVersionsFile {
    /// Loads what the last mount on `mount_point` stored in `directory` since the machine started.
    pub fn load(directory: &Path, mount_point: &Path) -> Self {
        let hash = truncate_hash(hash_value("mount point", mount_point.as_os_str().as_encoded_bytes()));
        let path = directory.join(format!("opened-v1-{:016x}", u64::from_be_bytes(hash)));
        let boot_id = procfs::sys::kernel::random::boot_id().unwrap_or_default();
        let stored = std::fs::read(&path).ok().and_then(|bytes| decode::<(String, _)>(&bytes).ok());
        let snapshot = stored.filter(|(stored_id, _)| *stored_id == boot_id).map(|(_, snapshot)| snapshot);
        let versions = Mutex::new(OpenedVersions::from_snapshot(snapshot.unwrap_or_default()));
        let shared = Arc::new(SharedState { versions, write_request: Notify::new(), path: Mutex::new(path), boot_id });
        Self { _writer_task: AbortOnDropHandle::new(tokio::spawn(shared.clone().run_writes())), shared }
    }

    /// Locks the versions, and has the file written afterwards.
    pub fn lock(&self) -> MutexGuard<'_, OpenedVersions> {
        let versions = self.shared.versions.lock();
        self.shared.write_request.notify_one();
        versions
    }

    /// Writes the file now.
    pub fn write_snapshot(&self) {
        self.shared.write_snapshot();
    }
}

impl SharedState {
    async fn run_writes(self: Arc<Self>) {
        loop {
            self.write_request.notified().await;
            let start_time = Instant::now();
            tokio::task::block_in_place(|| self.write_snapshot());
            tokio::time::sleep(MIN_WRITE_PAUSE.max(start_time.elapsed() * WRITE_PAUSE_FACTOR)).await;
        }
    }

    fn write_snapshot(&self) {
        let path = self.path.lock();
        let snapshot = self.versions.lock().create_snapshot();
        if let Err(error) = replace_file(&path, &encode(&(&self.boot_id, snapshot))) {
            tracing::warn!(%error, "cannot write {}", path.display());
        }
    }
}

fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    std::fs::write(&temporary_path, bytes)?;
    std::fs::rename(temporary_path, path)
}
