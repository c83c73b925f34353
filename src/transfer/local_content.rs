//! Local bytes to upload. They can be read more than once, so that a write can be retried.

use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use meshdrive_drive::{Attributes, Body, DriveError};
use tokio::sync::mpsc;

use crate::arguments::STANDARD_STREAM;

/// The size of one read.
const BLOCK_BYTES: u64 = 1 << 20;
/// How many blocks are read ahead of the connection.
const READ_AHEAD_BLOCKS: usize = 2;

/// An open regular file, or a temporary copy of a pipe's bytes or of a link's target.
#[derive(Clone)]
pub struct LocalContent {
    file: Arc<File>,
    /// As of opening. If it differs after the last read, the bytes may mix two states of the file.
    metadata: Metadata,
    content_hash: Arc<OnceLock<blake3::Hash>>,
    /// The metadata to save with the content.
    pub attributes: Attributes,
    /// Whether the bytes came from a pipe, which unlike a file is no copy of any earlier version.
    pub is_pipe: bool,
}

impl LocalContent {
    /// Opens `path`. With `is_symlink`, the content is the link's target; otherwise a link is followed.
    pub async fn open(path: &Path, is_symlink: bool) -> Result<Self> {
        let owned_path = path.to_owned();
        let open = move || if is_symlink { Self::open_symlink(&owned_path) } else { Self::open_file(&owned_path) };
        tokio::task::spawn_blocking(open).await?.with_context(|| format!("cannot read {}", path.display()))
    }

    fn open_file(path: &Path) -> io::Result<Self> {
        if path == STANDARD_STREAM {
            return Self::from_pipe(io::stdin());
        }
        let file = File::open(path)?;
        if file.metadata()?.is_file() { Self::from_file(file) } else { Self::from_pipe(file) }
    }

    fn open_symlink(path: &Path) -> io::Result<Self> {
        let modified_ns = get_modified_ns(&fs::symlink_metadata(path)?);
        let attributes = Attributes { modified_ns, mode: None, symlink: Some(true) };
        let target = fs::read_link(path)?;
        Ok(Self { attributes, is_pipe: false, ..Self::from_pipe(target.as_os_str().as_encoded_bytes())? })
    }

    fn from_file(file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let mode = Some(metadata.mode() & 0o777);
        let attributes = Attributes { modified_ns: get_modified_ns(&metadata), mode, symlink: None };
        Ok(Self { file: Arc::new(file), metadata, content_hash: Arc::default(), attributes, is_pipe: false })
    }

    fn from_pipe(mut pipe: impl Read) -> io::Result<Self> {
        let mut file = tempfile::tempfile()?;
        io::copy(&mut pipe, &mut file)?;
        Ok(Self { attributes: Attributes::default(), is_pipe: true, ..Self::from_file(file)? })
    }

    pub fn get_size(&self) -> u64 {
        self.metadata.len()
    }

    /// Returns the hash of the content. It is computed only if no complete upload has done so.
    pub async fn compute_hash(&self) -> Result<blake3::Hash> {
        if let Some(hash) = self.content_hash.get() {
            return Ok(*hash);
        }
        let content = self.clone();
        Ok(tokio::task::spawn_blocking(move || content.read_blocks(|_| Ok(()))).await??)
    }

    /// Starts reading the content. The body fails if the file changes meanwhile, so a torn copy is never saved.
    pub fn create_body(&self, progress: &ProgressBar) -> Body {
        let (sender, mut receiver) = mpsc::channel(READ_AHEAD_BLOCKS);
        let (content, progress) = (self.clone(), progress.clone());
        progress.inc_length(self.get_size());
        tokio::task::spawn_blocking(move || {
            let result = content.read_blocks(|block| {
                progress.inc(block.len() as u64);
                sender.blocking_send(Ok(block)).map_err(|_| io::ErrorKind::BrokenPipe.into())
            });
            if let Err(error) = result {
                // Without a receiver the write has already ended.
                let _ = sender
                    .blocking_send(Err(DriveError::InvalidRequest(format!("cannot read the local file: {error}"))));
            }
        });
        let stream = stream::poll_fn(move |context| receiver.poll_recv(context)).boxed();
        Body { stream, length: Some(self.get_size()) }
    }

    fn read_blocks(&self, mut consume_block: impl FnMut(Bytes) -> io::Result<()>) -> io::Result<blake3::Hash> {
        let mut hasher = blake3::Hasher::new();
        for offset in (0..self.get_size()).step_by(BLOCK_BYTES as usize) {
            let mut block = vec![0; BLOCK_BYTES.min(self.get_size() - offset) as usize];
            self.file.read_exact_at(&mut block, offset)?;
            hasher.update(&block);
            consume_block(block.into())?;
        }
        let (metadata, hash) = (self.file.metadata()?, hasher.finalize());
        let is_unchanged = self.file.read_at(&mut [0], self.get_size())? == 0
            && metadata.modified()? == self.metadata.modified()?
            && *self.content_hash.get_or_init(|| hash) == hash;
        if is_unchanged { Ok(hash) } else { Err(io::Error::other("it changed while it was being read")) }
    }
}

/// Returns `None` outside the years 1678 to 2261.
fn get_modified_ns(metadata: &Metadata) -> Option<i64> {
    metadata.mtime().checked_mul(1_000_000_000)?.checked_add(metadata.mtime_nsec())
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
}
