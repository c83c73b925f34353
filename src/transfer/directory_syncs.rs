//! Syncs a local directory once for all the names that have been created in it meanwhile.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use meshdrive_platform::sync_directory;

use super::coalescer::{BatchLimits, Coalescer, copy_error, run_blocking};

const LIMITS: BatchLimits = BatchLimits { concurrent_batch_count: 8, full_weight: 256 };

/// The directories that one batch has synced, after it had created all of its names.
#[derive(Default)]
pub struct SyncedDirectories(HashMap<PathBuf, Result<()>>);

impl SyncedDirectories {
    pub fn sync_once(&mut self, directory: &Path) -> Result<()> {
        let result = self.0.entry(directory.to_owned()).or_insert_with(|| Ok(sync_directory(directory)?));
        result.as_ref().copied().map_err(copy_error)
    }
}

pub struct DirectorySyncs(Coalescer<PathBuf, Result<()>>);

impl DirectorySyncs {
    pub fn start() -> Self {
        Self(Coalescer::start(LIMITS, |directories: Vec<PathBuf>| {
            let mut synced = SyncedDirectories::default();
            run_blocking(move || directories.iter().map(|directory| synced.sync_once(directory)).collect())
        }))
    }

    /// Returns when the names that `directory` had at this call are durable.
    pub async fn sync_directory(&self, directory: &Path) -> Result<()> {
        self.0.submit_request(directory.to_owned(), 1).await?
    }
}
