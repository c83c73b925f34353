//! Local bytes to upload. They can be read more than once, so that a write can be retried.

use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use meshdrive_core::interface::{Attributes, Body, DriveError};
use meshdrive_platform::{FileExt, get_mode, open_without_access_time};
use tokio::sync::mpsc;

use super::parallel_hash::hash_in_parallel;
use crate::arguments::STANDARD_STREAM;

/// The size of one read.
const BLOCK_BYTES: u64 = 1 << 20;
/// How many blocks are read ahead of the connection.
const READ_AHEAD_BLOCKS: usize = 2;
/// A file of up to this length is read into the page cache when it is opened, and later reads run on the calling
/// thread. Each change of threads would cost more than the read.
const MAX_SHORT_BYTES: u64 = 64 << 10;

const CHANGED_REASON: &str = "it changed while it was being read";

/// An open regular file, or a temporary copy of a pipe's bytes or of a link's target.
#[derive(Clone)]
pub struct LocalContent {
    file: Arc<File>,
    path: PathBuf,
    /// As of opening. If it differs after the last read, the bytes may mix two states of the file.
    metadata: Metadata,
    content_hash: Arc<OnceLock<blake3::Hash>>,
    /// Why a body failed.
    read_failure: Arc<OnceLock<String>>,
    /// The metadata to save with the content.
    pub attributes: Attributes,
    /// Whether the bytes came from a pipe, which unlike a file is no copy of any earlier version.
    pub is_pipe: bool,
}

impl LocalContent {
    /// Opens `path`. With `is_symlink`, the content is the link's target; otherwise a link is followed.
    pub async fn open(path: &Path, is_symlink: bool) -> Result<Self> {
        let owned_path = path.to_owned();
        let open = move || {
            let content = if is_symlink { Self::open_symlink(&owned_path) } else { Self::open_file(&owned_path) };
            // After a failure, `compute_hash` reads the file again and reports it.
            content.inspect(|content| _ = content.is_short().then(|| content.read_bytes()))
        };
        let content = tokio::task::spawn_blocking(open).await?.with_context(|| describe_failure(path))?;
        Ok(Self { path: path.to_owned(), ..content })
    }

    fn open_file(path: &Path) -> io::Result<Self> {
        if path == STANDARD_STREAM {
            return Self::from_pipe(io::stdin());
        }
        let file = File::open(path)?;
        // These name another file in each command.
        let is_descriptor = ["/dev/stdin", "/dev/fd", "/proc"].iter().any(|prefix| path.starts_with(prefix));
        if file.metadata()?.is_file() && !is_descriptor { Self::from_file(file) } else { Self::from_pipe(file) }
    }

    fn open_symlink(path: &Path) -> io::Result<Self> {
        let modified_ns = get_modified_ns(&fs::symlink_metadata(path)?);
        let attributes = Attributes { modified_ns, mode: None, symlink: Some(true), ..Attributes::default() };
        let target = fs::read_link(path)?;
        Ok(Self { attributes, is_pipe: false, ..Self::from_pipe(target.as_os_str().as_encoded_bytes())? })
    }

    fn from_file(file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let mode = get_mode(&metadata);
        let attributes =
            Attributes { modified_ns: get_modified_ns(&metadata), mode, symlink: None, ..Attributes::default() };
        let (path, content_hash, read_failure) = Default::default();
        Ok(Self { file: Arc::new(file), path, metadata, content_hash, read_failure, attributes, is_pipe: false })
    }

    fn from_pipe(mut pipe: impl Read) -> io::Result<Self> {
        let mut file = tempfile::tempfile()?;
        io::copy(&mut pipe, &mut file)?;
        Ok(Self { attributes: Attributes::default(), is_pipe: true, ..Self::from_file(file)? })
    }

    pub fn get_size(&self) -> u64 {
        self.metadata.len()
    }

    fn is_short(&self) -> bool {
        self.get_size() <= MAX_SHORT_BYTES
    }

    /// Reads the whole of a small file.
    pub fn read_bytes(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.get_size() as usize];
        self.file.read_exact_at(&mut bytes, 0).map(|()| bytes)
    }

    pub fn starts_with(&self, prefix: &[u8]) -> bool {
        let mut bytes = vec![0; prefix.len()];
        self.file.read_exact_at(&mut bytes, 0).is_ok() && bytes == prefix
    }

    /// Returns the local cause of a write's `error`, if the body of one of `contents` failed.
    pub fn explain_failure<'a>(contents: impl IntoIterator<Item = &'a Self>, error: DriveError) -> anyhow::Error {
        match contents.into_iter().find_map(|content| content.read_failure.get()) {
            Some(detail) if error != DriveError::OutcomeUnknown => anyhow::anyhow!(detail.clone()),
            _ => error.into(),
        }
    }

    /// Returns the hash of the content, which it reads at the first call.
    pub async fn compute_hash(&self) -> Result<blake3::Hash> {
        if let Some(hash) = self.content_hash.get() {
            return Ok(*hash);
        }
        if self.is_short() {
            return self.read_blocks(|_| Ok(())).with_context(|| describe_failure(&self.path));
        }
        let content = self.clone();
        let hash_content = move || {
            content
                .check_unchanged(hash_in_parallel(content.get_size(), &|block, offset| content.read_at(block, offset))?)
        };
        let hash = tokio::task::spawn_blocking(hash_content).await?;
        hash.with_context(|| describe_failure(&self.path))
    }

    /// Starts reading the content. Call [`Self::compute_hash`] first: the body fails unless both reads give the same
    /// bytes, so a torn copy is never saved. Times cannot show that, since a write through `mmap` may not change them.
    pub fn create_body(&self, progress: &ProgressBar) -> Body {
        let (sender, mut receiver) = mpsc::channel(READ_AHEAD_BLOCKS);
        let (content, progress) = (self.clone(), progress.clone());
        progress.inc_length(self.get_size());
        let mut block = Bytes::new();
        if self.is_short()
            && self
                .read_blocks(|bytes| {
                    block = bytes;
                    Ok(())
                })
                .is_ok()
        {
            progress.inc(self.get_size());
            return block.into();
        }
        tokio::task::spawn_blocking(move || {
            let result = content.read_blocks(|block| {
                progress.inc(block.len() as u64);
                sender.blocking_send(Ok(block)).map_err(|_| io::ErrorKind::BrokenPipe.into())
            });
            // Without a receiver the write has already ended.
            if let Some(error) = result.err().filter(|_| !sender.is_closed()) {
                let detail =
                    content.read_failure.get_or_init(|| format!("{}: {error}", describe_failure(&content.path)));
                sender.blocking_send(Err(DriveError::InvalidRequest(detail.clone()))).ok();
            }
        });
        let stream = stream::poll_fn(move |context| receiver.poll_recv(context)).boxed();
        Body { stream, length: Some(self.get_size()) }
    }

    fn read_blocks(&self, mut consume_block: impl FnMut(Bytes) -> io::Result<()>) -> io::Result<blake3::Hash> {
        let mut hasher = blake3::Hasher::new();
        for offset in (0..self.get_size()).step_by(BLOCK_BYTES as usize) {
            let mut block = vec![0; BLOCK_BYTES.min(self.get_size() - offset) as usize];
            self.read_at(&mut block, offset)?;
            hasher.update(&block);
            consume_block(block.into())?;
        }
        self.check_unchanged(hasher.finalize())
    }

    fn read_at(&self, block: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(block, offset).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => io::Error::other(format!("{CHANGED_REASON}: it became shorter")),
            _ => error,
        })
    }

    /// Returns `hash`, the result of a complete read, unless the file has changed since it was opened.
    fn check_unchanged(&self, hash: blake3::Hash) -> io::Result<blake3::Hash> {
        let metadata = self.file.metadata()?;
        let is_unchanged = self.file.read_at(&mut [0], self.get_size())? == 0
            && metadata.modified()? == self.metadata.modified()?
            && *self.content_hash.get_or_init(|| hash) == hash;
        if is_unchanged { Ok(hash) } else { Err(io::Error::other(CHANGED_REASON)) }
    }
}

/// Hashes the bytes of the file at `path`, or with `is_symlink` the link's target. It blocks, and preserves the access
/// time where the system allows that.
pub fn hash_local_file(path: &Path, is_symlink: bool) -> io::Result<blake3::Hash> {
    if is_symlink {
        return Ok(blake3::hash(fs::read_link(path)?.as_os_str().as_encoded_bytes()));
    }
    let content = LocalContent::from_file(open_without_access_time(path)?)?;
    content.check_unchanged(hash_in_parallel(content.get_size(), &|block, offset| content.read_at(block, offset))?)
}

fn describe_failure(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

/// Returns `None` outside the years 1678 to 2261.
pub fn get_modified_ns(metadata: &Metadata) -> Option<i64> {
    jiff::Timestamp::try_from(metadata.modified().ok()?).ok()?.as_nanosecond().try_into().ok()
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;

    #[tokio::test]
    async fn body_fails_if_the_file_changed_since_it_was_opened() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "first").unwrap();
        let content = LocalContent::open(file.path(), false).await.unwrap();
        let read_body = || content.create_body(&ProgressBar::hidden()).stream.try_collect::<Vec<_>>();
        assert_eq!(read_body().await.unwrap().concat(), b"first");

        fs::write(&file, "other").unwrap();
        assert!(read_body().await.unwrap_err().to_string().contains("changed"));
    }

    #[tokio::test]
    async fn body_fails_if_the_bytes_changed_and_the_times_did_not() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "first").unwrap();
        let content = LocalContent::open(file.path(), false).await.unwrap();
        content.compute_hash().await.unwrap();
        fs::write(&file, "other").unwrap();
        file.as_file().set_modified(content.metadata.modified().unwrap()).unwrap();
        let error = content.create_body(&ProgressBar::hidden()).stream.try_collect::<Vec<_>>().await.unwrap_err();
        let error = LocalContent::explain_failure([&content], error);
        assert!(error.to_string().contains("changed") && !error.is::<DriveError>(), "{error}");
    }

    #[tokio::test]
    async fn error_for_a_truncated_file_names_the_file_and_the_cause() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "first").unwrap();
        let content = LocalContent::open(file.path(), false).await.unwrap();
        file.as_file().set_len(1).unwrap();
        let error = format!("{:#}", content.compute_hash().await.unwrap_err());
        assert!(error.contains(file.path().to_str().unwrap()) && error.contains("became shorter"), "{error}");
    }
}
