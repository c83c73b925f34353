//! The save path: resolve the path, encrypt and send the body, then commit.

mod chunker;
mod staged_content;
mod uploader;

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use meshdrive_drive::{
    Body, Consistency, DriveError, DrivePath, DriveResult, DriveStream, FileReader, FileSetPart, MAX_FILE_SET_PARTS,
    VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_gossip::{Exposure, ReadPolicy};
use meshdrive_namespace::{BaseRule, Namespace, PendingWrite};
use meshdrive_roster::RosterStore;
use meshdrive_swarm::UploadOptions;
use tokio::sync::{Semaphore, SemaphorePermit};
pub(crate) use uploader::Uploader;

use crate::reading::VersionReader;
use crate::saving::chunker::Chunker;
use crate::saving::staged_content::{StagedContent, reuses_base};

/// Saves in progress on one peer. Each buffers about one chunk.
const MAX_CONCURRENT_SAVES: usize = 1024;
/// A longer body has its preconditions checked before the upload too, at the cost of one round trip.
const EARLY_CHECK_BYTES: u64 = 4 << 20;

pub(crate) struct FileSaver {
    namespace: Arc<Namespace>,
    roster: Arc<RosterStore>,
    uploader: Arc<Uploader>,
    permits: Semaphore,
}

impl FileSaver {
    pub fn new(namespace: Arc<Namespace>, roster: Arc<RosterStore>, uploader: Arc<Uploader>) -> Self {
        Self { namespace, roster, uploader, permits: Semaphore::new(MAX_CONCURRENT_SAVES) }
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
        let write = self.namespace.begin_write(path, base_rule, options).await?;
        if chunker.get_length().is_none_or(|length| length > EARLY_CHECK_BYTES)
            && let Some(earlier_result) = write.check_early().await?
        {
            return Ok(earlier_result);
        }
        write.commit_file(&mut self.stage_content(&write, path, mode, chunker, timeout).await?).await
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
            contents.push(self.stage_content(&write, &path, WriteMode::Replace, chunker, timeout).await?);
            writes.push(write);
        }
        self.namespace.commit_file_set(&writes, &mut contents).await
    }

    /// Encrypts the body and sends it to the holders. The receipts are collected in the background, beside the Prepare.
    async fn stage_content(
        &self,
        write: &PendingWrite<'_>,
        path: &DrivePath,
        mode: WriteMode,
        chunker: Chunker,
        timeout: Duration,
    ) -> DriveResult<StagedContent> {
        let (head_slot, base) = write.predict_head().await;
        let base = base.filter(|_| reuses_base(&mode));
        let options = UploadOptions {
            file_key: write.get_file_key(),
            author: None,
            path_hashes: path.hash_ancestors(&self.namespace.get_naming_key()?),
            base: base.as_ref().and_then(|base| base.entry.content.clone()),
            length: chunker.get_length(),
            timeout,
        };
        let mut content = StagedContent::new(self.uploader.upload_body(options, chunker).await?, mode);
        content.start_build(base.as_ref(), self.roster.get_roster().key_version, head_slot);
        Ok(content)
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
        let reader = VersionReader { swarm: self.uploader.swarm.clone(), version, info };
        Ok(Body { stream: reader.read_range(0..length, timeout).await?, length: Some(length) })
    }

    async fn acquire_permit(&self, timeout: Duration) -> DriveResult<SemaphorePermit<'_>> {
        let permit = tokio::time::timeout(timeout, self.permits.acquire()).await.ok().and_then(Result::ok);
        permit
            .ok_or_else(|| DriveError::Overloaded(format!("{MAX_CONCURRENT_SAVES} saves are in progress on this peer")))
    }
}
