//! Fetches small files in batches: one request to the peer, and one sync of the local disk, for many temporary files.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use meshdrive_core::interface::{
    Drive, FileContent, FileRead, MAX_BULK_FILE_BYTES, MAX_BULK_READ_BYTES, MAX_BULK_READ_FILES, VersionInfo,
};
use meshdrive_platform::FileSystemSync;

use super::coalescer::{BatchLimits, Coalescer, copy_error, run_blocking};
use super::fetch::{FetchedFile, WRITE_FAILURE, create_temporary_file, set_modified_time};

const LIMITS: BatchLimits =
    BatchLimits { concurrent_batch_count: 8, full_weight: MAX_BULK_READ_BYTES - MAX_BULK_FILE_BYTES };
/// Fills a batch with half of the files that the peer accepts, so that the stages of several batches overlap.
const MIN_FILE_WEIGHT: u64 = 2 * MAX_BULK_READ_BYTES / MAX_BULK_READ_FILES as u64;
/// Fewer files are synced one by one, because the sync of a file system also waits for the writes of other programs.
const MIN_SHARED_SYNC_FILES: usize = 16;

struct Request {
    file: FileRead,
    directory: PathBuf,
    mode: u32,
}

type Reply = Option<Result<(VersionInfo, FetchedFile)>>;

pub struct BulkFetcher(Coalescer<Request, Reply>);

impl BulkFetcher {
    pub fn start(drive: Arc<dyn Drive>, timeout: Duration) -> Self {
        Self(Coalescer::start(LIMITS, move |requests| fetch_batch(drive.clone(), requests, timeout)))
    }

    /// Returns the version, and a synced temporary file with `mode` in `directory`, of the regular `file` of `size`
    /// bytes. After `None`, the caller uses [`super::fetch::Fetcher`], which also reports why a file cannot be read.
    pub async fn fetch_into(
        &self,
        file: FileRead,
        size: u64,
        directory: &Path,
        mode: u32,
    ) -> Result<Option<(VersionInfo, FetchedFile)>> {
        if size > MAX_BULK_FILE_BYTES {
            return Ok(None);
        }
        let request = Request { file, directory: directory.to_owned(), mode };
        self.0.submit_request(request, size.max(MIN_FILE_WEIGHT)).await?.transpose()
    }
}

async fn fetch_batch(drive: Arc<dyn Drive>, requests: Vec<Request>, timeout: Duration) -> Result<Vec<Reply>> {
    let files = Vec::from_iter(requests.iter().map(|request| request.file.clone()));
    let contents = drive.read_files(&files, timeout).await.unwrap_or_else(|_| vec![None; files.len()]);
    let replies = run_blocking(move || write_files(&requests, contents)).await?;
    let sync_file = async |(reply, is_synced): (Reply, bool)| match reply {
        Some(Ok((info, fetched))) if !is_synced => {
            let sync = move || fetched.file.iter().try_for_each(|file| file.sync_all()).map(|()| (info, fetched));
            Some(run_blocking(sync).await.and_then(|result| result.context(WRITE_FAILURE)))
        }
        reply => reply,
    };
    Ok(join_all(replies.into_iter().map(sync_file)).await)
}

/// Returns the reply to each of `requests`, and whether its file is synced.
fn write_files(requests: &[Request], contents: Vec<Option<FileContent>>) -> Vec<(Reply, bool)> {
    let mut shared_sync = (contents.iter().flatten().count() >= MIN_SHARED_SYNC_FILES).then(FileSystemSync::default);
    let mut write_file = |request: &Request, FileContent { info, bytes }| {
        let (mut file, path) = create_temporary_file(&request.directory, request.mode)?;
        let is_shared = shared_sync.as_mut().is_some_and(|shared_sync| shared_sync.add_file(&file));
        file.write_all(&bytes).context(WRITE_FAILURE)?;
        set_modified_time(&file, info.modified_ns)?;
        Ok(((info, FetchedFile { path, content_hash: blake3::hash(&bytes), file: Some(file) }), is_shared))
    };
    let results: Vec<Option<Result<_>>> =
        requests.iter().zip(contents).map(|(request, content)| Some(write_file(request, content?))).collect();
    let sync_result = shared_sync.map_or(Ok(()), FileSystemSync::sync_files).context(WRITE_FAILURE);
    let create_reply = |result| match result {
        Some(Ok((reply, true))) => (Some(sync_result.as_ref().map(|()| reply).map_err(copy_error)), true),
        result => (result.map(|result| result.map(|(reply, _)| reply)), false),
    };
    results.into_iter().map(create_reply).collect()
}
