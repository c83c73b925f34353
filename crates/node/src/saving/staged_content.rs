//! Combines an uploaded body with the base version that the commit finds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use meshdrive_content::{Edit, Tree, apply_edits};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::ids::{KeyVersion, Slot};
use meshdrive_drive::{DriveError, DriveResult, WriteMode};
use meshdrive_namespace::{ContentBuilder, FileVersion, Namespace, PreparedContent};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::reading::convert_content_error;
use crate::saving::uploader::{UploadedBody, collect_receipts};

/// A build that replaces an unfinished one sends the body again, so a prediction does that only up to this length.
const MAX_RESENT_BYTES: u64 = 256 << 10;
/// A shorter upload runs beside the Prepare.
const MAX_UPLOAD_TIME_IN_TURN: Duration = Duration::from_millis(30);

/// Returns whether a write in `mode` keeps bytes of its base version.
pub(crate) fn reuses_base(mode: &WriteMode) -> bool {
    !matches!(mode, WriteMode::Replace | WriteMode::Restore { .. })
}

/// The content of one write. It is built for the predicted base while the Prepare is in flight, and again only if the
/// quorum shows another head or key version.
pub(crate) struct StagedContent {
    state: Arc<Mutex<BuildState>>,
    /// The task of [`Self::follow_proposals`].
    follower: Option<AbortOnDropHandle<()>>,
}

struct BuildState {
    body: Arc<UploadedBody>,
    mode: WriteMode,
    /// The key version of the first manifest that held this body's keys. That manifest may have left this peer.
    first_key_version: Option<KeyVersion>,
    /// Whether a commit has asked for the content.
    is_requested: bool,
    build: Option<Build>,
}

#[derive(Clone)]
struct Build {
    inputs: (Option<TreeRoot>, KeyVersion, Slot),
    /// The outcome and the time at which it arrived.
    result: Shared<BoxFuture<'static, (DriveResult<PreparedContent>, Instant)>>,
}

impl StagedContent {
    pub fn new(body: UploadedBody, mode: WriteMode) -> Self {
        let state =
            BuildState { body: Arc::new(body), mode, first_key_version: None, is_requested: false, build: None };
        Self { state: Arc::new(Mutex::new(state)), follower: None }
    }

    /// Starts to build the content for these inputs in the background, unless a usable build exists.
    pub fn start_build(&mut self, base: Option<&FileVersion>, key_version: KeyVersion, head_slot: Slot) {
        self.state.lock().get_build(base, key_version, head_slot);
    }

    /// Builds on each record that other writers propose after `head_slot`, until the commit has its turn. So the
    /// round trip for the new receipts overlaps the predecessor's Accept instead of following it.
    pub fn follow_proposals(&mut self, namespace: Arc<Namespace>, key_version: KeyVersion, mut head_slot: Slot) {
        let (state, body) = (self.state.clone(), self.state.lock().body.clone());
        let is_long = body.options.length.is_none_or(|length| length > MAX_RESENT_BYTES);
        let first_build = self.state.lock().build.clone().filter(|_| is_long);
        self.follower = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            OptionFuture::from(first_build.map(|build| build.result)).await;
            while let Some((slot, base)) = namespace.predict_next_head(body.options.file_key, head_slot).await {
                let mut state = state.lock();
                if state.is_requested {
                    return;
                }
                head_slot = slot;
                state.get_build(base.as_ref(), key_version, head_slot);
            }
        })));
    }

    /// Waits until the Prepare should leave. From the promise on, the commit holds the log's turn and other writers
    /// wait, so the upload must be nearly done by then. For a file with other writers, `is_contended`, it must be done.
    pub async fn wait_for_upload(&self, is_contended: bool) {
        let (body, build) = {
            let state = self.state.lock();
            (state.body.clone(), state.build.clone())
        };
        let upload_time = body.upload.wait_for_stream().await;
        if let Some(build) = build.filter(|_| upload_time > MAX_UPLOAD_TIME_IN_TURN) {
            let timeout = if is_contended { Duration::MAX } else { upload_time };
            tokio::time::timeout(timeout, build.result).await.ok();
        }
    }

    /// Returns a function that tells whether a commit has asked for this content.
    pub fn watch_first_attempt(&self) -> impl Fn() -> bool + use<> {
        let state = self.state.clone();
        move || state.lock().is_requested
    }
}

impl BuildState {
    fn get_build(&mut self, base: Option<&FileVersion>, key_version: KeyVersion, head_slot: Slot) -> &Build {
        let base = base.filter(|base| reuses_base(&self.mode) && base.entry.content.is_some());
        let inputs =
            (base.and_then(|base| base.entry.content.as_ref()).map(|content| content.root), key_version, head_slot);
        self.build.take_if(|build| {
            build.inputs != inputs
                || build.result.peek().is_some_and(|(_, time)| time.elapsed() > PreparedContent::MAX_RECEIPT_AGE)
        });
        self.build.get_or_insert_with(|| {
            let mut earlier_versions =
                base.map(|base| base.entry.manifest.key_version).into_iter().chain(self.first_key_version);
            let needs_new_keys = earlier_versions.any(|earlier_version| earlier_version < key_version);
            let build = build_content(self.body.clone(), self.mode.clone(), base.cloned(), needs_new_keys);
            let task = AbortOnDropHandle::new(tokio::spawn(build.map(|result| (result, Instant::now()))));
            let build_stop_error =
                |_| (Err(DriveError::Unavailable("this peer is stopping".to_owned())), Instant::now());
            Build { inputs, result: task.map(move |joined| joined.unwrap_or_else(build_stop_error)).boxed().shared() }
        })
    }
}

#[async_trait]
impl ContentBuilder for StagedContent {
    async fn build_content(
        &mut self,
        base: Option<&FileVersion>,
        key_version: KeyVersion,
        head_slot: Slot,
    ) -> DriveResult<PreparedContent> {
        self.state.lock().is_requested = true;
        loop {
            let build = self.state.lock().get_build(base, key_version, head_slot).clone();
            let (result, time) = build.result.await;
            if time.elapsed() <= PreparedContent::MAX_RECEIPT_AGE {
                self.state.lock().first_key_version.get_or_insert(key_version);
                return result;
            }
        }
    }
}

/// With `needs_new_keys`, a removed member may know keys of `base` or of `body`, so the result shares no object with them.
async fn build_content(
    body: Arc<UploadedBody>,
    mode: WriteMode,
    base: Option<FileVersion>,
    needs_new_keys: bool,
) -> DriveResult<PreparedContent> {
    let UploadedBody { uploader, options, upload, chunks } = &*body;
    let (base_content, source) = uploader.open_base(base.as_ref(), options.timeout);
    let base_tree = base_content.as_ref().map(|content| &content.tree);
    let (edits, size) = plan_edits(&mode, base_tree.map_or(0, |tree| tree.size), chunks)?;
    if needs_new_keys && let Some(content) = &base_content {
        content.fetch_range(0..content.tree.size.min(size), drop).await?;
    }
    match apply_edits(base_tree, &edits, size, &*source, upload).await.map_err(convert_content_error)? {
        Some(tree) if needs_new_keys => uploader.encrypt_again(tree, source, options.clone()).await,
        tree => collect_receipts(upload, tree, base.as_ref().and_then(|base| base.entry.content.as_ref())).await,
    }
}

/// Returns where `chunks` go in a file of `base_size` bytes, and the file's new size.
fn plan_edits(mode: &WriteMode, base_size: u64, chunks: &[Tree]) -> DriveResult<(Vec<Edit>, u64)> {
    let offset = match *mode {
        WriteMode::Replace | WriteMode::Restore { .. } | WriteMode::Append => base_size,
        WriteMode::Patch { offset } if offset <= base_size => offset,
        WriteMode::Patch { offset } => {
            return Err(DriveError::InvalidRequest(format!(
                "offset {offset} is past the end of the file, at {base_size}"
            )));
        }
        WriteMode::Edit { ref ranges, size } => {
            let mut chunks = chunks.iter().cloned();
            let edits = ranges.iter().map(|range| {
                let (mut edit, mut end) = (Edit { offset: range.start, chunks: Vec::new() }, range.start);
                while end < range.end
                    && let Some(chunk) = chunks.next()
                {
                    end += chunk.size;
                    edit.chunks.push(chunk);
                }
                edit
            });
            return Ok((edits.collect(), size));
        }
    };
    let end = offset + chunks.iter().map(|chunk| chunk.size).sum::<u64>();
    Ok((vec![Edit { offset, chunks: chunks.to_vec() }], base_size.max(end)))
}
