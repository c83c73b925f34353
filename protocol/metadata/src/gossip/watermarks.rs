//! The newest version of each file that this peer has returned.
//!
//! Heads only advance, so the newest version is never backward. Read watermarks decide when an older one may be
//! returned.

use std::sync::atomic::{AtomicU64, Ordering};

use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Environment, StorageError, Table, WriteBatch};
use meshdrive_core::ids::{BootId, FileKey, Version};
use serde::{Deserialize, Serialize};

/// Maps a file key to its read watermark.
pub(crate) const WATERMARKS: Table = Table(43);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReadWatermark {
    pub version: Version,
    /// The entry of `version`, unless a newer one had replaced it when the read watermark rose.
    pub entry: Option<Entry>,
    /// The start during which `version` was confirmed to be at least everything returned before. In any other start the
    /// disk may be old, and this read watermark too low.
    pub confirmed_in: Option<BootId>,
}

impl ReadWatermark {
    fn merge(self, other: Self) -> Self {
        let confirmed_in = other.confirmed_in.or(self.confirmed_in);
        let is_other_higher = (other.version, other.entry.is_some()) > (self.version, self.entry.is_some());
        Self { confirmed_in, ..if is_other_higher { other } else { self } }
    }
}

/// Returns the version of the read watermark of `file_key`, or 0.
pub(crate) fn read_watermark_version(environment: &Environment, file_key: FileKey) -> Version {
    environment.database.get_value(WATERMARKS, &file_key.to_bytes()).map_or(0, |stored: ReadWatermark| stored.version)
}

pub(super) struct ReadWatermarks {
    environment: Environment,
    update_lock: DiskMutex<()>,
    /// Counts the writes without which a read after a restart could go backward, and those of them that are durable.
    write_count: AtomicU64,
    synced_count: AtomicU64,
}

impl ReadWatermarks {
    pub fn new(environment: Environment) -> Self {
        Self { environment, update_lock: DiskMutex::default(), write_count: 0.into(), synced_count: 0.into() }
    }

    pub fn get_watermark(&self, file_key: FileKey) -> ReadWatermark {
        self.environment.database.get_value(WATERMARKS, &file_key.to_bytes()).unwrap_or_default()
    }

    /// Raises the read watermarks of distinct files, all together.
    pub fn raise_watermarks(&self, watermarks: Vec<(FileKey, ReadWatermark)>) {
        let _guard = self.update_lock.lock();
        let (mut batch, mut is_raised) = (WriteBatch::default(), false);
        for (file_key, watermark) in watermarks {
            let stored = self.get_watermark(file_key);
            let merged = stored.clone().merge(watermark);
            is_raised |= merged.version > stored.version;
            if merged != stored {
                batch.put(WATERMARKS, file_key.to_bytes(), &merged);
            }
        }
        if !batch.changes.is_empty() {
            self.environment.database.write(batch);
        }
        if is_raised {
            self.require_sync();
        }
    }

    pub fn forget_watermark(&self, file_key: FileKey, batch: &mut WriteBatch) {
        batch.delete(WATERMARKS, file_key.to_bytes());
    }

    /// Makes the next [`Self::sync_watermarks`] cover what has been written so far.
    pub fn require_sync(&self) {
        self.write_count.fetch_add(1, Ordering::SeqCst);
    }

    /// Waits until the read watermarks are durable, and with them the heads that were stored before. Usually they are.
    pub async fn sync_watermarks(&self) -> Result<(), StorageError> {
        let write_count = self.write_count.load(Ordering::SeqCst);
        if self.synced_count.load(Ordering::SeqCst) < write_count {
            self.environment.database.sync().await?;
            self.synced_count.fetch_max(write_count, Ordering::SeqCst);
        }
        Ok(())
    }
}
