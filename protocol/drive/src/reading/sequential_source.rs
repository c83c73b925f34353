//! Fetches a version's chunks ahead of a reader that asks for them in order, and releases those behind it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use meshdrive_blocks::transfer::Download;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::content_tree::{ContentError, ObjectSource, Tree};
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::ObjectId;
use meshdrive_core::interface::DriveResult;
use parking_lot::Mutex;

use super::{OpenContent, convert_content_error};
use crate::task::Task;

/// The length of a window, in chunks of the drive's size. Three windows are on the disk at a time.
const WINDOW_CHUNK_COUNT: u64 = 16;

/// The objects of one version, for a reader of any tree that has its chunks in the same order.
pub(crate) struct SequentialSource {
    environment: Environment,
    /// Keeps the index pages.
    download: Arc<Download>,
    window_chunks: Vec<Vec<Tree>>,
    /// The first window that has each object.
    window_indexes: HashMap<ObjectId, usize>,
    open_windows: Mutex<BTreeMap<usize, Window>>,
}

#[derive(Clone)]
struct Window {
    download: Arc<Download>,
    fetch: Shared<Task<Result<(), ContentError>>>,
}

impl SequentialSource {
    /// Fetches the index pages of the first `length` bytes of `content`.
    pub async fn open(
        environment: &Environment,
        content: &OpenContent,
        length: u64,
        chunk_size: u64,
    ) -> DriveResult<Arc<dyn ObjectSource>> {
        let chunks = content.download.list_chunks(&content.tree, 0..length).await.map_err(convert_content_error)?;
        let window_bytes = WINDOW_CHUNK_COUNT * chunk_size;
        let (mut window_chunks, mut window_indexes, mut offset) = (Vec::<Vec<Tree>>::new(), HashMap::new(), 0);
        for chunk in chunks {
            let index = (offset / window_bytes) as usize;
            for (id, _) in chunk.iterate_objects() {
                window_indexes.entry(id).or_insert(index);
            }
            offset += chunk.size;
            window_chunks.resize_with(index + 1, Vec::new);
            window_chunks[index].push(chunk);
        }
        let (environment, download) = (environment.clone(), content.download.clone());
        Ok(Arc::new(Self { environment, download, window_chunks, window_indexes, open_windows: Mutex::default() }))
    }

    /// Returns the window at `index`, or the first open one if the reader has passed that, and starts to fetch the next.
    fn advance_to_window(&self, index: usize) -> Window {
        let mut windows = self.open_windows.lock();
        let index = windows.keys().next().map_or(index, |&first_index| index.max(first_index));
        // Chunks are decoded concurrently, so the previous window may still be in use.
        windows.retain(|&other_index, _| other_index + 1 >= index);
        for (index, chunks) in self.window_chunks.iter().enumerate().skip(index).take(2) {
            windows.entry(index).or_insert_with(|| self.start_window(chunks.clone()));
        }
        windows[&index].clone()
    }

    fn start_window(&self, chunks: Vec<Tree>) -> Window {
        let download = Arc::new(self.download.begin_another());
        let fetching_download = download.clone();
        let fetch = async move { fetching_download.fetch_chunks(&chunks, &drop).await };
        Window { download, fetch: Task::spawn(&self.environment, fetch).shared() }
    }
}

#[async_trait]
impl ObjectSource for SequentialSource {
    async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError> {
        let Some(&index) = self.window_indexes.get(&object.id) else { return self.download.get_object(object).await };
        let Window { download, fetch } = self.advance_to_window(index);
        fetch.await.transpose()?;
        download.get_object(object).await
    }
}
