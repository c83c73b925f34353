//! The save path: resolve the path, encrypt and send the body, then commit.

mod append_batcher;
mod append_forwarding;
mod chunker;
mod staged_content;
mod uploader;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::OptionFuture;
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::FileKey;
use meshdrive_core::liveness::Liveness;
use meshdrive_drive::{
    Attributes, Body, Consistency, DriveError, DrivePath, DriveResult, DriveStream, FileReader, FileSetPart,
    MAX_FILE_SET_PARTS, VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_gossip::{Exposure, ReadPolicy};
use meshdrive_lease::Consensus;
use meshdrive_namespace::{BaseRule, Namespace, PendingWrite, PredictedHead};
use meshdrive_roster::RosterStore;
use meshdrive_swarm::UploadOptions;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
pub(crate) use uploader::Uploader;

use crate::reading::VersionReader;
use crate::saving::append_batcher::{AppendBatcher, MAX_FORWARDED_BYTES};
use crate::saving::chunker::Chunker;
use crate::saving::staged_content::{StagedContent, reuses_base};

/// Saves in progress on one peer. Each buffers about one chunk.
const MAX_CONCURRENT_SAVES: usize = 1024;
/// A longer body has its preconditions checked before the upload too, at the cost of one round trip.
const EARLY_CHECK_BYTES: u64 = 4 << 20;
/// A file that was saved this recently is likely to have other writers.
const CONTENTION_PERIOD: Duration = Duration::from_secs(5);

pub(crate) struct FileSaver {
    consensus: Arc<Consensus>,
    environment: Environment,
    liveness: Arc<dyn Liveness>,
    namespace: Arc<Namespace>,
    roster: Arc<RosterStore>,
    uploader: Arc<Uploader>,
    permits: Semaphore,
    /// When an append last had to wait for each file.
    congested_files: Mutex<HashMap<FileKey, Instant>>,
}

impl FileSaver {
    pub fn start(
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
            congested_files: Mutex::default(),
        }
    }

    pub async fn save_file(
        &self,
        path: &DrivePath,
        mode: WriteMode,
        mut body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let timeout = options.timeout;
        let _permit = self.acquire_permit(timeout).await?;
        let base_rule = match mode {
            WriteMode::Append => BaseRule::Optional,
            WriteMode::Replace | WriteMode::Restore { .. } => BaseRule::RequiredIfExists,
            WriteMode::Patch { .. } | WriteMode::Edit { .. } => BaseRule::Required,
        };
        if let WriteMode::Restore { version } = mode {
            body = self.read_past_version(path, version, timeout).await?;
        }
        let chunker = self.uploader.open_body(body, &mode, timeout).await?;
        let is_plain_append = mode == WriteMode::Append
            && (&options.base_etag, options.lease_epoch, options.attributes) == (&None, None, Attributes::default());
        let write = self.namespace.begin_write(path, base_rule, options).await?;
        if let Some(body) =
            chunker.peek_whole_body().filter(|body| is_plain_append && body.len() <= MAX_FORWARDED_BYTES)
        {
            return self.append_unconditionally(&write, Bytes::copy_from_slice(body)).await;
        }
        // A large save is paced by its upload, and would hold a permit for too long.
        let admission = chunker.peek_whole_body().map(|_| tokio::time::timeout(timeout, self.consensus.admit_save()));
        let _window_permit = OptionFuture::from(admission).await.transpose().map_err(|_| {
            DriveError::Overloaded(format!("the servers had no capacity for this save within {timeout:?}"))
        })?;
        if chunker.get_length().is_none_or(|length| length > EARLY_CHECK_BYTES)
            && let Some(earlier_result) = write.check_early().await?
        {
            return Ok(earlier_result);
        }
        write.commit_file(&mut self.stage_content(&write, write.predict_head().await, mode, chunker).await?).await
    }

    pub async fn save_file_set(
        &self,
        mut parts: DriveStream<FileSetPart>,
        options: WriteOptions,
    ) -> DriveResult<Vec<VersionInfo>> {
        let WriteOptions { mut idempotency_key, timeout, .. } = options;
        let _permit = self.acquire_permit(timeout).await?;
        let (mut writes, mut contents) = (Vec::new(), Vec::new());
        while let Some(part) = chunker::wait_for_client(timeout, parts.try_next()).await? {
            if writes.len() == MAX_FILE_SET_PARTS {
                return Err(DriveError::TooLarge(format!("a file set has at most {MAX_FILE_SET_PARTS} files")));
            }
            let FileSetPart { path, base_etag, lease_epoch, attributes, body } = part;
            let options =
                WriteOptions { base_etag, lease_epoch, idempotency_key: idempotency_key.take(), attributes, timeout };
            let chunker = self.uploader.open_body(body, &WriteMode::Replace, timeout).await?;
            let write = self.namespace.begin_write(&path, BaseRule::RequiredIfExists, options).await?;
            contents.push(self.stage_content(&write, write.predict_head().await, WriteMode::Replace, chunker).await?);
            writes.push(write);
        }
        self.namespace.commit_file_set(&writes, &mut contents).await
    }

    /// Encrypts the body and sends it to the holders. The receipts are collected in the background, beside the Prepare.
    async fn stage_content(
        &self,
        write: &PendingWrite<'_>,
        head: PredictedHead,
        mode: WriteMode,
        chunker: Chunker,
    ) -> DriveResult<StagedContent> {
        let is_contended = self.is_saved_within(&head, CONTENTION_PERIOD);
        let head_slot = head.record.map_or(0, |record| record.slot);
        let base = head.file.filter(|_| reuses_base(&mode));
        let options = UploadOptions {
            file_key: write.get_file_key(),
            author: None,
            path_hashes: write.get_path().hash_ancestors(&self.namespace.get_naming_key()?),
            base: base.as_ref().and_then(|base| base.entry.content.clone()),
            length: chunker.get_length(),
            timeout: write.get_timeout(),
        };
        let mut content = StagedContent::new(self.uploader.upload_body(options, chunker).await?, mode);
        let key_version = self.roster.get_roster().key_version;
        content.start_build(base.as_ref(), key_version, head_slot);
        if write.is_unconditional() {
            content.follow_proposals(self.namespace.clone(), key_version, head_slot);
        }
        content.wait_for_upload(is_contended).await;
        Ok(content)
    }

    /// Compares wall clocks, so the result may choose a route or an order, but never an outcome.
    fn is_saved_within(&self, head: &PredictedHead, period: Duration) -> bool {
        let now_ns = self.environment.runtime.get_wall_time_ns();
        head.file.as_ref().is_some_and(|file| file.manifest.saved_ns.abs_diff(now_ns) < period.as_nanos() as u64)
    }

    async fn read_past_version(&self, path: &DrivePath, version: u64, timeout: Duration) -> DriveResult<Body> {
        let policy = ReadPolicy { consistency: Consistency::Local, min_version: 0, timeout, exposure: Exposure::Peek };
        let (version, info) = self.namespace.find_version(path, Some(version), policy).await?;
        if !version.is_file() {
            return Err(DriveError::PathConflict(format!(
                "version {} of {:?} is a directory",
                info.version,
                path.as_str()
            )));
        }
        let length = info.size;
        let reader = VersionReader {
            namespace: self.namespace.clone(),
            swarm: self.uploader.swarm.clone(),
            version,
            info,
            is_explicit_version: true,
        };
        Ok(Body { stream: reader.read_range(0..length, timeout).await?, length: Some(length) })
    }

    async fn acquire_permit(&self, timeout: Duration) -> DriveResult<SemaphorePermit<'_>> {
        let permit = tokio::time::timeout(timeout, self.permits.acquire()).await.ok().and_then(Result::ok);
        permit
            .ok_or_else(|| DriveError::Overloaded(format!("{MAX_CONCURRENT_SAVES} saves are in progress on this peer")))
    }
}
