//! Fetches and decrypts the content of one version.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_content::{ContentError, ObjectSource, Tree, read_range};
use meshdrive_core::environment::Priority;
use meshdrive_drive::{DriveError, DriveResult, DriveStream, FileReader, VersionInfo};
use meshdrive_namespace::{FileVersion, Namespace};
use meshdrive_swarm::{Download, Swarm};

pub(crate) fn convert_content_error(error: ContentError) -> DriveError {
    match error {
        ContentError::Unavailable(_) | ContentError::Corrupt(_) => DriveError::Unavailable(error.to_string()),
        ContentError::Storage(error) => error.into(),
        ContentError::InvalidEdit(detail) => DriveError::InvalidRequest(detail),
    }
}

/// Decrypts `range` of `tree`.
pub(crate) fn stream_plaintext(tree: Tree, range: Range<u64>, source: Arc<dyn ObjectSource>) -> DriveStream<Bytes> {
    read_range(tree, range, source).map_err(convert_content_error).boxed()
}

/// The content of a version that is not empty. Fetched objects stay on this peer while `download` lives.
pub(crate) struct OpenContent {
    pub tree: Tree,
    pub download: Arc<Download>,
}

impl OpenContent {
    /// Returns `None` if `version` has no content.
    pub fn open(swarm: &Arc<Swarm>, version: &FileVersion, priority: Priority, timeout: Duration) -> Option<Self> {
        let content = version.entry.content.clone()?;
        let tree = Tree::new(content.root, version.manifest.content_key.clone()?, version.manifest.size);
        Some(Self { tree, download: Arc::new(swarm.begin_download(version.file_key, content, priority, timeout)) })
    }

    /// Makes every chunk of `range` local, and calls `on_progress` with the size of each.
    pub async fn fetch_range(&self, range: Range<u64>, on_progress: impl Fn(u64) + Send + Sync) -> DriveResult<()> {
        let chunks = self.download.list_chunks(&self.tree, range).await.map_err(convert_content_error)?;
        self.download
            .fetch_chunks(&chunks, &|index| on_progress(chunks[index].size))
            .await
            .map_err(convert_content_error)
    }
}

pub(crate) struct VersionReader {
    pub namespace: Arc<Namespace>,
    pub swarm: Arc<Swarm>,
    pub version: FileVersion,
    pub info: VersionInfo,
    /// Whether the client asked for this version by number. Otherwise `not_found` would say that the file does not exist.
    pub is_explicit_version: bool,
}

#[async_trait]
impl FileReader for VersionReader {
    fn get_info(&self) -> &VersionInfo {
        &self.info
    }

    async fn read_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        let range = range.start..range.end.min(self.info.size);
        match OpenContent::open(&self.swarm, &self.version, Priority::Interactive, timeout) {
            Some(content) if !range.is_empty() => match content.fetch_range(range.clone(), drop).await {
                Ok(()) => Ok(stream_plaintext(content.tree, range, content.download)),
                Err(error) if self.is_explicit_version => {
                    Err(self.namespace.explain_missing_content(&self.version, error, timeout).await)
                }
                Err(error) => Err(error),
            },
            _ => Ok(stream::empty().boxed()),
        }
    }
}
