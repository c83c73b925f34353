//! Reads files. `read` has the steps of one read in order; saves and pins share the rest.

mod budgeted_stream;
mod bulk;
mod read;
mod sequential_source;
mod windowed_stream;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use meshdrive_blocks::transfer::{BlockService, Download};
use meshdrive_core::content_tree::{ContentError, ObjectSource, Tree, read_range};
use meshdrive_core::environment::Priority;
use meshdrive_core::interface::{DriveError, DriveResult, DriveStream};
use meshdrive_metadata::namespace::FileVersion;

pub(crate) use self::read::VersionReader;
pub(crate) use self::sequential_source::SequentialSource;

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
    pub fn open(
        block_service: &Arc<BlockService>,
        version: &FileVersion,
        priority: Priority,
        timeout: Duration,
    ) -> Option<Self> {
        let content = version.entry.content.clone()?;
        let tree = Tree::new(content.root, version.manifest.content_key.clone()?, version.manifest.size);
        let download =
            block_service.begin_download(version.file_key, content, priority, timeout).with_file_size(tree.size);
        Some(Self { tree, download: Arc::new(download) })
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
