//! The save path. `save.rs` has one save from top to bottom.

mod append_batcher;
mod append_forwarding;
mod body_memory;
mod chunker;
mod encoder;
mod file_sets;
mod part_window;
mod references;
mod resumption;
mod save;
mod staged_content;
mod uploader;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::paxos::{AdmissionError, Consensus, SaveAdmission};
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_core::interface::{Body, Consistency, DriveError, DriveResult, FileReader, WriteMode};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::path::DrivePath;
use meshdrive_metadata::gossip::{ReadPolicy, Visibility};
use meshdrive_metadata::namespace::{Namespace, PendingWrite, PredictedHead};
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
pub(crate) use uploader::Uploader;

use crate::reading::VersionReader;
use crate::saving::append_batcher::AppendBatcher;
use crate::saving::append_forwarding::BatcherHistory;
use crate::saving::chunker::Chunker;
use crate::saving::references::RecentFiles;
use crate::saving::resumption::ActiveUploads;

/// Saves in progress on one peer.
const MAX_CONCURRENT_SAVES: usize = 1024;
/// A restored version up to this length is fetched first, so that all its chunks can be references. A longer one is streamed.
const MAX_PREFETCHED_BYTES: u64 = 64 << 20;
/// A file that was saved this recently is likely to have other writers.
const CONTENTION_PERIOD: Duration = Duration::from_secs(5);

/// Saves files for this peer's clients, and commits the appends that other peers forward.
pub struct FileSaver {
    consensus: Arc<Consensus>,
    environment: Environment,
    liveness: Arc<dyn Liveness>,
    namespace: Arc<Namespace>,
    roster: Arc<RosterStore>,
    uploader: Arc<Uploader>,
    permits: Semaphore,
    recent_files: RecentFiles,
    active_uploads: ActiveUploads,
    /// When an append last had to wait for each file.
    congested_files: Mutex<HashMap<FileKey, MonotonicTime>>,
    batchers: Mutex<HashMap<PeerId, BatcherHistory>>,
}

impl FileSaver {
    pub(crate) fn start(
        consensus: Arc<Consensus>,
        environment: Environment,
        liveness: Arc<dyn Liveness>,
        namespace: Arc<Namespace>,
        roster: Arc<RosterStore>,
        uploader: Arc<Uploader>,
    ) -> Self {
        AppendBatcher::start(&environment, namespace.clone(), uploader.clone());
        Self {
            consensus,
            environment,
            liveness,
            namespace,
            roster,
            uploader,
            permits: Semaphore::new(MAX_CONCURRENT_SAVES),
            recent_files: RecentFiles::new(),
            active_uploads: ActiveUploads::default(),
            congested_files: Mutex::default(),
            batchers: Mutex::default(),
        }
    }

    /// Compares wall clocks, so the result may choose a route or an order, but never an outcome.
    fn is_saved_within(&self, head: &PredictedHead, period: Duration) -> bool {
        let now_ns = self.environment.runtime.get_wall_time_ns();
        head.file.as_ref().is_some_and(|file| file.manifest.saved_ns.abs_diff(now_ns) < period.as_nanos() as u64)
    }

    /// Returns the log and the content of `version` of `path`.
    async fn read_past_version(
        &self,
        path: &DrivePath,
        version: u64,
        timeout: Duration,
    ) -> DriveResult<(FileKey, Body)> {
        let policy = ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Local, timeout) };
        let (version, info) = self.namespace.find_version(path, Some(version), policy).await?;
        if !version.is_file() {
            return Err(DriveError::PathConflict(format!(
                "version {} of {:?} is a directory",
                info.version,
                path.as_str()
            )));
        }
        let (file_key, length) = (version.file_key, info.size);
        let reader = VersionReader {
            namespace: self.namespace.clone(),
            block_service: self.uploader.block_service.clone(),
            version,
            info,
            is_explicit_version: true,
            fallback_policy: None,
        };
        let read_range = if length > MAX_PREFETCHED_BYTES { FileReader::stream_range } else { FileReader::read_range };
        Ok((file_key, Body { stream: read_range(&reader, 0..length, timeout).await?, length: Some(length) }))
    }

    /// Waits until the window of saves admits one to `file_key`.
    async fn admit_save(&self, file_key: FileKey, timeout: Duration) -> DriveResult<SaveAdmission<'_>> {
        let save_count = MAX_CONCURRENT_SAVES - self.permits.available_permits();
        self.consensus.proposer.admit_save(file_key.directory, save_count, timeout).await.map_err(|error| match error {
            AdmissionError::SilentShard(..) => DriveError::Unavailable(error.to_string()),
            AdmissionError::Overload | AdmissionError::Timeout(_) => DriveError::Overloaded(error.to_string()),
        })
    }

    async fn acquire_permit(&self, timeout: Duration) -> DriveResult<SemaphorePermit<'_>> {
        let permit = self.environment.run_with_timeout(timeout, self.permits.acquire()).await.ok().and_then(Result::ok);
        permit
            .ok_or_else(|| DriveError::Overloaded(format!("{MAX_CONCURRENT_SAVES} saves are in progress on this peer")))
    }
}

/// Gives `write` the digest of its body, if `chunker` computes one.
async fn declare_body(write: &mut PendingWrite<'_>, mode: &WriteMode, chunker: &mut Chunker) -> DriveResult<()> {
    if let Some(digest) = chunker.finish_digest().await? {
        write.set_body(mode, digest);
    }
    Ok(())
}
