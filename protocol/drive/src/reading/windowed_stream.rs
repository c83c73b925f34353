//! Delivers a long range while it is fetched. Only the windows around the client's position are kept on the disk.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_blocks::transfer::{BlockService, Download};
use meshdrive_core::content_tree::{ContentError, Tree, list_chunks};
use meshdrive_core::environment::Priority;
use meshdrive_core::interface::{DriveError, DriveResult, DriveStream};
use meshdrive_metadata::namespace::FileVersion;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use super::budgeted_stream::stream_within_budget;
use super::{OpenContent, convert_content_error};
use crate::task::Task;

/// A streamed reply begins when this much is on the peer.
pub(super) const FIRST_WINDOW_BYTES: u64 = 1 << 20;
const WINDOW_BYTES: u64 = 32 << 20;
/// The next window is requested when this much of one has arrived, so that the link stays busy.
const OVERLAP_OFFSET: u64 = WINDOW_BYTES / 4;

/// A range that is being fetched.
struct Window {
    content: OpenContent,
    /// The bytes that have not been delivered.
    range: Range<u64>,
    /// The offset in the file up to which every chunk of the window is on this peer.
    fetched_end: watch::Receiver<u64>,
    fetch: Task<Result<(), ContentError>>,
}

/// Streams `range` of `version`, which lies within the file.
pub(super) fn stream_in_windows(
    block_service: Arc<BlockService>,
    version: &FileVersion,
    range: Range<u64>,
    timeout: Duration,
) -> DriveStream<Bytes> {
    let (sender, mut receiver) = mpsc::channel(1);
    let task = Task::spawn(
        block_service.get_environment(),
        open_windows(block_service.clone(), version.clone(), range, timeout, sender),
    );
    let windows = stream::poll_fn(move |context| {
        let _running = &task;
        receiver.poll_recv(context)
    });
    let stream_window = move |window| {
        let block_service = block_service.clone();
        stream::try_unfold(window, move |window| Window::take_fetched_part(window, block_service.clone())).try_flatten()
    };
    windows.flat_map(stream_window).boxed()
}

/// Starts to fetch each window of `range`, at most one ahead of that which the client reads.
async fn open_windows(
    block_service: Arc<BlockService>,
    version: FileVersion,
    range: Range<u64>,
    timeout: Duration,
    windows: mpsc::Sender<Window>,
) {
    for start in range.clone().step_by(WINDOW_BYTES as usize) {
        let Ok(slot) = windows.reserve().await else { return };
        let Some(content) = OpenContent::open(&block_service, &version, Priority::Interactive, timeout) else { return };
        let (range, (progress, mut fetched_end)) = (start..range.end.min(start + WINDOW_BYTES), watch::channel(start));
        let fetch = fetch_window(content.tree.clone(), content.download.clone(), range.clone(), progress);
        let fetch = Task::spawn(block_service.get_environment(), fetch);
        slot.send(Window { content, range, fetched_end: fetched_end.clone(), fetch });
        fetched_end.wait_for(|&end| end >= start + OVERLAP_OFFSET).await.ok();
    }
}

async fn fetch_window(
    tree: Tree,
    download: Arc<Download>,
    range: Range<u64>,
    fetched_end: watch::Sender<u64>,
) -> Result<(), ContentError> {
    let (offsets, chunks): (Vec<_>, Vec<_>) = list_chunks(&tree, range.clone(), &*download).await?.into_iter().unzip();
    // Whether each chunk is here, and the index of the first that is not.
    let arrivals = Mutex::new((vec![false; chunks.len()], 0));
    let record_chunk = |index: usize| {
        let (is_fetched, first_missing) = &mut *arrivals.lock();
        is_fetched[index] = true;
        if index == *first_missing {
            *first_missing += is_fetched[index..].iter().take_while(|&&is_fetched| is_fetched).count();
            fetched_end.send_replace(offsets.get(*first_missing).copied().unwrap_or(range.end));
        }
    };
    download.fetch_chunks(&chunks, &record_chunk).await
}

impl Window {
    /// Waits until the next bytes are on this peer, and streams as many as are.
    async fn take_fetched_part(
        mut self,
        block_service: Arc<BlockService>,
    ) -> DriveResult<Option<(DriveStream<Bytes>, Self)>> {
        let start = self.range.start;
        if self.range.is_empty() {
            return Ok(None);
        }
        let Some(end) = self.fetched_end.wait_for(|&end| end > start).await.ok().map(|end| *end) else {
            let error = self.fetch.await.and_then(Result::err).map(convert_content_error);
            return Err(error.unwrap_or_else(|| DriveError::Unavailable("this peer is stopping".to_owned())));
        };
        self.range.start = end;
        let OpenContent { tree, download } = &self.content;
        if end == tree.size {
            block_service.sync_laptop_cache().await;
        }
        Ok(Some((stream_within_budget(&block_service, tree.clone(), start..end, download.clone()), self)))
    }
}
