//! Fetching one version into a temporary file.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use meshdrive_client::{is_outage, stream_across_outages};
use meshdrive_core::interface::FileReader;
use meshdrive_platform::{create_file, create_symlink, try_lock_file};
use tempfile::TempPath;
use tokio::sync::mpsc;

use super::partial_files::create_partial_builder;
use super::resumable_file::ResumableFile;

/// A file up to this length is fetched in one round trip. A longer one is streamed, and can be resumed.
const MAX_SHORT_BYTES: u64 = 4 << 20;
pub const WRITE_FAILURE: &str = "cannot write the local file";
const SYNC_INTERVAL_BYTES: usize = 32 << 20;
/// How many received blocks may wait for the disk.
const WRITE_QUEUE_LENGTH: usize = 8;
/// The longest target of a symbolic link, as on Linux.
const MAX_LINK_BYTES: u64 = 4096;

/// A synced temporary file or symbolic link with the content of one version.
pub struct FetchedFile {
    pub path: TempPath,
    pub content_hash: blake3::Hash,
    /// Keeps a regular file locked.
    pub file: Option<File>,
}

pub struct Fetcher {
    pub timeout: Duration,
    pub progress: ProgressBar,
}

impl Fetcher {
    /// Fetches the version of `reader` into a temporary file in `directory`.
    ///
    /// `target_path`, which is in `directory`, identifies the interrupted download to continue.
    pub async fn fetch_into(
        &self,
        reader: &Arc<dyn FileReader>,
        directory: &Path,
        target_path: &Path,
    ) -> Result<FetchedFile> {
        let info = reader.get_info();
        if info.symlink {
            ensure!(
                info.size <= MAX_LINK_BYTES,
                "the link's target has {} bytes; the limit is {MAX_LINK_BYTES}",
                info.size
            );
            let blocks: Vec<_> = reader.read_range(0..info.size, self.timeout).await?.try_collect().await?;
            let target = blocks.concat();
            let link = create_partial_builder().make_in(directory, |path| create_symlink(&target, path));
            let path = link.with_context(|| describe_creation_failure(directory))?.into_temp_path();
            return Ok(FetchedFile { path, content_hash: blake3::hash(&target), file: None });
        }
        self.progress.inc_length(info.size);
        let (owned_path, version) = (target_path.to_owned(), info.clone());
        if info.size > MAX_SHORT_BYTES
            && let Ok(partial) = tokio::task::spawn_blocking(move || ResumableFile::open(&owned_path, &version)).await?
        {
            return self.continue_download(reader, partial).await;
        }
        let (file, path) = create_temporary_file(directory, info.mode)?;
        let mut hasher = blake3::Hasher::new();
        self.copy_content(reader, 0, file.try_clone()?, |block| hasher.write_all(block)).await?;
        Ok(FetchedFile {
            path,
            content_hash: hasher.finalize(),
            file: Some(complete_file(file, info.modified_ns).await?),
        })
    }

    /// Fetches what `partial` lacks. After an outage it stays for the next `get`.
    async fn continue_download(&self, reader: &Arc<dyn FileReader>, mut partial: ResumableFile) -> Result<FetchedFile> {
        let (info, offset, file) = (reader.get_info(), partial.hasher.count(), partial.file.try_clone()?);
        self.progress.inc(offset);
        if let Err(error) = self.copy_content(reader, offset, file, |block| partial.record_bytes(block)).await {
            if partial.hasher.count() == 0 || !error.downcast_ref().is_some_and(is_outage) {
                partial.discard_download();
            }
            return Err(error);
        }
        let content_hash = partial.hasher.finalize();
        let (path, file) = partial.finish_download(info.mode)?;
        Ok(FetchedFile { path, content_hash, file: Some(complete_file(file, info.modified_ns).await?) })
    }

    /// Appends the content from `offset` on to `file`, on another thread, and passes it to `hash_block`.
    async fn copy_content(
        &self,
        reader: &Arc<dyn FileReader>,
        offset: u64,
        file: File,
        mut hash_block: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<()> {
        let (size, timeout) = (reader.get_info().size, self.timeout);
        let mut blocks = match size > MAX_SHORT_BYTES {
            true => stream_across_outages(reader.clone(), offset..size, timeout).await?,
            false => reader.read_range(offset..size, timeout).await?,
        };
        let (sender, receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
        let writer = tokio::task::spawn_blocking(move || write_blocks(receiver, file));
        let receive_blocks = async move {
            while let Some(block) = blocks.try_next().await? {
                self.progress.inc(block.len() as u64);
                hash_block(&block).context(WRITE_FAILURE)?;
                if sender.send(block).await.is_err() {
                    break;
                }
            }
            anyhow::Ok(())
        };
        let read_result = receive_blocks.await;
        writer.await?.context(WRITE_FAILURE).and(read_result)
    }
}

/// Writes `blocks`, and syncs earlier ones meanwhile, so that the last sync has little left to do.
fn write_blocks(mut blocks: mpsc::Receiver<Bytes>, file: File) -> io::Result<()> {
    thread::scope(|scope| {
        let (mut sync, mut unsynced_bytes) = (None::<ScopedJoinHandle<_>>, 0);
        let join_sync = |sync: ScopedJoinHandle<io::Result<()>>| sync.join().expect("a sync does not panic");
        while let Some(block) = blocks.blocking_recv() {
            (&file).write_all(&block)?;
            unsynced_bytes += block.len();
            if unsynced_bytes >= SYNC_INTERVAL_BYTES && sync.as_ref().is_none_or(ScopedJoinHandle::is_finished) {
                sync.replace(scope.spawn(|| file.sync_data())).map_or(Ok(()), join_sync)?;
                unsynced_bytes = 0;
            }
        }
        sync.map_or(Ok(()), join_sync)
    })
}

/// Sets the modification time of `file`, and syncs it. After a power cut, a truncated copy with a valid base would be
/// saved as an edit.
async fn complete_file(file: File, modified_ns: i64) -> Result<File> {
    let sync_file = move || {
        set_modified_time(&file, modified_ns)?;
        file.sync_all().map(|()| file).context(WRITE_FAILURE)
    };
    tokio::task::spawn_blocking(sync_file).await?
}

pub fn set_modified_time(file: &File, modified_ns: i64) -> Result<()> {
    file.set_modified(jiff::Timestamp::from_nanosecond(modified_ns.into())?.try_into()?).context(WRITE_FAILURE)
}

/// Creates a locked file with `mode` in `directory`.
pub fn create_temporary_file(directory: &Path, mode: u32) -> Result<(File, TempPath)> {
    let file = create_partial_builder().make_in(directory, |path| create_file(path, mode));
    let (file, path) = file.with_context(|| describe_creation_failure(directory))?.into_parts();
    // Where locks are unsupported, no other process can take one and delete the file either.
    try_lock_file(&file).ok();
    Ok((file, path))
}

fn describe_creation_failure(directory: &Path) -> String {
    format!("cannot create a file in {}", directory.display())
}
