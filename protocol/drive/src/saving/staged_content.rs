//! Combines an uploaded body with the base version that the commit finds.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, OptionFuture, Shared, join, select};
use futures::{FutureExt, StreamExt, stream};
use meshdrive_blocks::transfer::MemoryReservation;
use meshdrive_core::content::{Content, TreeRoot};
use meshdrive_core::content_tree::{Edit, Tree, apply_edits, replace_chunks};
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::{BootId, KeyVersion, Slot};
use meshdrive_core::interface::{Body, DriveError, DriveResult, WriteMode};
use meshdrive_metadata::namespace::{ContentBuilder, FileVersion, LogState, Namespace, PreparedContent};
use parking_lot::Mutex;

use crate::reading::{convert_content_error, stream_plaintext};
use crate::saving::references::DeltaReference;
use crate::saving::resumption::Resumption;
use crate::saving::uploader::{BodyObjects, ReencryptedTree, UploadedBody, collect_receipts};
use crate::task::Task;

/// A shorter upload runs beside the Prepare.
const MAX_UPLOAD_TIME_IN_EXCLUSIVE_PERIOD: Duration = Duration::from_millis(30);
/// A base of up to this length goes to the voters of a fast commit when it is encrypted again.
const MAX_SHORT_ENCRYPTION_BYTES: u64 = 1 << 20;

/// Returns whether a write in `mode` keeps bytes of its base version.
pub(crate) fn reuses_base(mode: &WriteMode) -> bool {
    !matches!(mode, WriteMode::Replace | WriteMode::Restore { .. })
}

/// Returns whether content on `base` needs no long encryption of `base` for `key_version`.
fn is_quick_to_build(base: &FileVersion, key_version: KeyVersion) -> bool {
    base.entry.manifest.key_version >= key_version || base.manifest.size <= MAX_SHORT_ENCRYPTION_BYTES
}

/// The content of one write. It is built for the predicted base at once, and again only if the commit finds another
/// head or key. Each `key_version` here is a [`LogState::first_key_version`].
pub(crate) struct StagedContent {
    environment: Environment,
    state: Arc<Mutex<BuildState>>,
    /// The task of [`Self::follow_proposals`].
    follower: Option<Task<()>>,
    has_voters: bool,
    /// See [`Self::allow_fetched_receipts`].
    may_precede_receipts: bool,
    /// Whether the file is likely to have other writers.
    is_contended: bool,
}

struct BuildState {
    body: Arc<UploadedBody>,
    mode: WriteMode,
    /// The key version of the first manifest that held any of this body's keys, which may be that of its reference or
    /// of an interrupted attempt. That manifest may have left this peer.
    first_key_version: Option<KeyVersion>,
    /// Whether a commit has asked for the content with its receipts, or is decided.
    is_requested: bool,
    /// The last slot for which a commit has asked for the content, or 0.
    proposed_slot: Slot,
    /// When it asked.
    proposal_time: Option<MonotonicTime>,
    build: Option<Build>,
}

#[derive(Clone)]
struct Build {
    inputs: (Option<TreeRoot>, KeyVersion, Slot),
    /// The content of a fast proposal, before it has receipts. It names the voters or the holders of a stream, and is
    /// canceled if there is none.
    voter_content: Shared<oneshot::Receiver<PreparedContent>>,
    /// The tree, once it has had receipts, if all of it was encrypted again. Builds that differ only in their slot
    /// share it. Otherwise each would abandon a tree, and the no-ops that collect that tree would void the next build.
    reencrypted_tree: Arc<OnceLock<ReencryptedTree>>,
    /// The outcome and the time of its arrival.
    result: Shared<BoxFuture<'static, (DriveResult<PreparedContent>, MonotonicTime)>>,
}

impl StagedContent {
    pub fn new(body: UploadedBody, mode: WriteMode, is_contended: bool) -> Self {
        let environment = body.uploader.block_service.get_environment().clone();
        let reference_version = body.reference.as_ref().map(|(reference, _)| reference.key_version);
        let resumed_version = body.resumption.as_ref().and_then(|resumption| resumption.earlier_key_version);
        let first_key_version = reference_version.into_iter().chain(resumed_version).min();
        let state = BuildState {
            body: Arc::new(body),
            mode,
            first_key_version,
            is_requested: false,
            proposed_slot: 0,
            proposal_time: None,
            build: None,
        };
        Self {
            environment,
            state: Arc::new(Mutex::new(state)),
            follower: None,
            has_voters: false,
            may_precede_receipts: false,
            is_contended,
        }
    }

    /// Starts to build the content for these inputs in the background, unless a usable build exists.
    pub fn start_build(&mut self, base: Option<&FileVersion>, key_version: KeyVersion, head_slot: Slot) {
        let mut state = self.state.lock();
        let base = state.select_base(base);
        state.predict_build(base, key_version, head_slot);
        let is_key_current = base.is_none_or(|base| base.entry.manifest.key_version >= key_version);
        let size =
            base.map_or(0, |base| base.manifest.size).max(state.body.chunks.iter().map(|chunk| chunk.size).sum());
        let upload = &state.body.upload;
        self.has_voters = base.is_none_or(|base| is_quick_to_build(base, key_version))
            && upload.get_voters(size).is_some()
            || is_key_current && base.is_some() && upload.may_send_delta();
    }

    /// Lets a fast proposal of a streamed body precede its receipts, which the voters then fetch. The caller must build
    /// each classic proposal anew.
    pub fn allow_fetched_receipts(&mut self) {
        let state = self.state.lock();
        self.may_precede_receipts = state.build.is_some() && state.body.upload.may_name_holders();
    }

    /// Builds on each record that other writers propose after `head_slot`, until the commit has its exclusive period.
    /// So the round trip for the new receipts overlaps the predecessor's Accept instead of following it.
    pub fn follow_proposals(&mut self, namespace: Arc<Namespace>, key_version: KeyVersion, mut head_slot: Slot) {
        let (state, body) = (self.state.clone(), self.state.lock().body.clone());
        let first_build = self.state.lock().build.clone().filter(|_| body.upload.is_costly_to_repeat());
        self.follower = Some(Task::spawn(&self.environment, async move {
            OptionFuture::from(first_build.map(|build| build.result)).await;
            while let Some((slot, base)) = namespace.predict_next_head(body.options.file_key, head_slot).await {
                let mut state = state.lock();
                if state.is_requested {
                    return;
                }
                head_slot = slot;
                state.predict_build(base.as_ref(), key_version, head_slot);
            }
        }));
    }

    /// Waits until the commit should begin: its timers must not run while the content waits for the uplink.
    ///
    /// From the promise on, a classic commit holds the log's exclusive period and other writers wait, so its upload must
    /// be nearly done by then. For a file with other writers, it must be done.
    pub async fn wait_for_upload(&self) -> DriveResult<()> {
        let (body, build) = {
            let state = self.state.lock();
            (state.body.clone(), state.build.clone())
        };
        if let Some(build) = build.as_ref().filter(|_| self.may_precede_receipts)
            && build.voter_content.clone().await.is_ok()
        {
            return Ok(());
        }
        body.upload.flush_stream().await.map_err(convert_content_error)?;
        let Some(build) = build else { return Ok(()) };
        let upload_time = select(pin!(body.upload.wait_for_departure()), build.result.clone())
            .map(|either| match either {
                Either::Left((upload_time, _)) => upload_time,
                Either::Right(_) => Duration::ZERO,
            })
            .await;
        if !self.has_voters && upload_time > MAX_UPLOAD_TIME_IN_EXCLUSIVE_PERIOD {
            let timeout = if self.is_contended { Duration::MAX } else { upload_time };
            self.environment.run_with_timeout(timeout, build.result).await.ok();
        }
        Ok(())
    }

    /// Returns a future of the time at which the current build ends. It fails only if too few servers give receipts, since
    /// any other error may stem from a wrongly predicted base.
    pub(super) fn wait_for_delivery(&self) -> BoxFuture<'static, DriveResult<MonotonicTime>> {
        let result = OptionFuture::from(self.state.lock().build.as_ref().map(|build| build.result.clone()));
        let get_end_time = |result| match result {
            Some((Err(error @ DriveError::Unavailable(_)), _)) => Err(error),
            Some((_, end_time)) => Ok(end_time),
            None => Ok(MonotonicTime::ZERO),
        };
        result.map(get_end_time).boxed()
    }

    /// Returns whether the voters of a fast commit get the content for the predicted base, or its receipts.
    pub fn has_voters(&self) -> bool {
        self.has_voters || self.may_precede_receipts
    }

    /// Returns whether the content waits for the uplink.
    pub(super) fn is_paced(&self) -> bool {
        self.state.lock().body.upload.is_paced()
    }

    /// Keeps `reservation` while the upload is running. One that begins only in the commit would keep it too long.
    pub(super) fn hold_until_delivered(&mut self, reservation: Option<MemoryReservation>) {
        let state = self.state.lock();
        state.body.upload.hold_until_delivered(reservation.filter(|_| state.build.is_some()));
    }

    /// Returns the last slot for which a commit has asked for the content, or 0.
    pub(super) fn get_proposed_slot(&self) -> Slot {
        self.state.lock().proposed_slot
    }

    /// Returns the plaintext of the body again.
    pub fn read_body(&self) -> Body {
        let body = self.state.lock().body.clone();
        let length = Some(body.chunks.iter().map(|chunk| chunk.size).sum());
        let chunks = stream::iter(body.chunks.clone());
        let source = Arc::new(BodyObjects { other_objects: Arc::new(body.uploader.clone()), body });
        let read_chunk = move |chunk: Tree| stream_plaintext(chunk.clone(), 0..chunk.size, source.clone());
        Body { stream: chunks.flat_map(read_chunk).boxed(), length }
    }

    /// All bytes of `content` that are not from the body are from its base.
    fn add_kept_bytes(&self, content: PreparedContent) -> PreparedContent {
        let body_length = self.state.lock().body.chunks.iter().map(|chunk| chunk.size).sum();
        PreparedContent { kept_bytes: content.size.saturating_sub(body_length), ..content }
    }

    /// Records that no later attempt continues this upload.
    pub(super) fn finish_upload(&self) {
        self.state.lock().body.resumption.iter().for_each(Resumption::finish);
    }

    /// Returns the last build, if it is complete, as the reference of a later save.
    pub(super) fn describe_reference(&self) -> Option<DeltaReference> {
        let state = self.state.lock();
        let Build { inputs: (_, key_version, _), result, .. } = state.build.as_ref()?;
        DeltaReference::from_prepared(state.body.options.file_key, result.peek()?.0.clone().ok()?, *key_version)
    }

    /// Records that the log has this write, so that the save no longer counts as waiting for its exclusive period.
    pub(super) fn record_decision(&self) {
        self.state.lock().is_requested = true;
    }

    /// Returns a function that tells whether the commit can be dropped because it has not had an exclusive period. If
    /// so, it returns the highest slot that a fast proposal of it may take, or 0.
    pub fn watch_first_attempt(&self) -> impl Fn() -> Option<Slot> + use<> {
        let state = self.state.clone();
        move || Some(state.lock()).filter(|state| !state.is_requested).map(|state| state.proposed_slot)
    }

    /// Returns a function that tells when a commit has last asked for the content.
    pub(super) fn watch_proposal_time(&self) -> impl Fn() -> Option<MonotonicTime> + use<> {
        let state = self.state.clone();
        move || state.lock().proposal_time
    }
}

impl BuildState {
    /// Returns `base` if the result keeps objects of it.
    fn select_base<'a>(&self, base: Option<&'a FileVersion>) -> Option<&'a FileVersion> {
        let reference_root = self.body.reference.as_ref().map(|(reference, _)| reference.content.root);
        let is_kept = |content: &Content| reuses_base(&self.mode) || Some(content.root) == reference_root;
        base.filter(|base| base.entry.content.as_ref().is_some_and(is_kept))
    }

    /// Starts a build before a commit asks for it, unless it encrypts all of `base` again. Only the first save of those
    /// that wait for the log needs to do that, and the uploads of the others would starve it.
    fn predict_build(&mut self, base: Option<&FileVersion>, key_version: KeyVersion, head_slot: Slot) {
        if self.select_base(base).is_none_or(|base| base.entry.manifest.key_version >= key_version) {
            self.get_build(base, key_version, head_slot, true);
        }
    }

    /// Without `needs_receipts`, a successful build does not age: each voter checks that it still has the content.
    fn get_build(
        &mut self,
        base: Option<&FileVersion>,
        key_version: KeyVersion,
        head_slot: Slot,
        needs_receipts: bool,
    ) -> &Build {
        let base = self.select_base(base);
        let inputs =
            (base.and_then(|base| base.entry.content.as_ref()).map(|content| content.root), key_version, head_slot);
        let environment = self.body.uploader.block_service.get_environment();
        let previous_build = self.build.take_if(|build| {
            build.inputs != inputs
                || build.result.peek().is_some_and(|(result, time)| {
                    (needs_receipts || result.is_err())
                        && environment.get_time().saturating_sub(*time) > PreparedContent::MAX_RECEIPT_AGE
                })
        });
        self.build.get_or_insert_with(|| {
            let mut earlier_versions =
                base.map(|base| base.entry.manifest.key_version).into_iter().chain(self.first_key_version);
            let needs_new_keys = earlier_versions.any(|earlier_version| earlier_version < key_version);
            let (sender, voter_content) = oneshot::channel();
            // The new build then finds the objects at the holders, and does not send them again.
            let has_same_tree = |build: &&Build| (build.inputs.0, build.inputs.1) == (inputs.0, key_version);
            let running_build = previous_build.as_ref().filter(|build| match needs_new_keys {
                true => has_same_tree(build),
                false => self.body.upload.is_costly_to_repeat(),
            });
            let previous_result = OptionFuture::from(running_build.map(|build| build.result.clone()));
            let reencrypted_tree = previous_build
                .as_ref()
                .filter(has_same_tree)
                .map_or_else(Arc::default, |build| build.reencrypted_tree.clone());
            let (body, mode) = (self.body.clone(), self.mode.clone());
            let build = build_content(
                body,
                mode,
                base.cloned(),
                needs_new_keys.then_some(key_version),
                reencrypted_tree.clone(),
                sender,
            );
            let (build, clock) = (previous_result.then(|_| build), environment.clone());
            let task = Task::spawn(environment, build.map(move |result| (result, clock.get_time())));
            let stop_error = (Err(DriveError::Unavailable("this peer is stopping".to_owned())), MonotonicTime::MAX);
            let result = task.map(|result| result.unwrap_or(stop_error)).boxed().shared();
            Build { inputs, voter_content: voter_content.shared(), reencrypted_tree, result }
        })
    }
}

#[async_trait]
impl ContentBuilder for StagedContent {
    async fn build_for_state(&mut self, base: Option<&FileVersion>, state: &LogState) -> DriveResult<PreparedContent> {
        let LogState { first_key_version: key_version, head_slot, .. } = *state;
        self.state.lock().proposed_slot = head_slot + 1;
        self.state.lock().proposal_time = Some(self.environment.get_time());
        if let Some(voters) = &state.fast_voters {
            let Build { voter_content, result, .. } =
                self.state.lock().get_build(base, key_version, head_slot, self.may_precede_receipts).clone();
            // The outcome of a proposal whose upload has failed would stay unknown.
            let has_failed = result.peek().is_some_and(|(result, _)| result.is_err());
            let names_voters = |prepared: &PreparedContent| {
                let holders = prepared.content.iter().flat_map(|content| &content.holders);
                holders.filter(|holder| holder.boot_id == BootId::NULL).map(|holder| &holder.peer).eq(voters)
            };
            let is_usable = |prepared: &PreparedContent| match &prepared.content {
                // Receipts that have arrived save the voters a round trip.
                Some(content) if !content.is_held_by_voters() => self.may_precede_receipts && result.peek().is_none(),
                _ => !has_failed && names_voters(prepared),
            };
            if let Some(prepared) = voter_content.await.ok().filter(is_usable) {
                self.state.lock().first_key_version.get_or_insert(key_version);
                return Ok(self.add_kept_bytes(prepared));
            }
        }
        let content = self.build_content(base, key_version, head_slot).await?;
        Ok(self.add_kept_bytes(content))
    }

    fn wait_for_receipts(&self) -> BoxFuture<'static, Option<Content>> {
        let result = self.state.lock().build.as_ref().map(|build| build.result.clone());
        async move { result?.await.0.ok()?.content }.boxed()
    }

    async fn build_content(
        &mut self,
        base: Option<&FileVersion>,
        key_version: KeyVersion,
        head_slot: Slot,
    ) -> DriveResult<PreparedContent> {
        self.state.lock().is_requested = true;
        loop {
            let build = self.state.lock().get_build(base, key_version, head_slot, true).clone();
            let (result, time) = build.result.await;
            if self.environment.get_time().saturating_sub(time) <= PreparedContent::MAX_RECEIPT_AGE {
                self.state.lock().first_key_version.get_or_insert(key_version);
                return result;
            }
        }
    }
}

/// With `new_key_version`, a removed member may know keys of `base` or of `body`, so the result shares no object with them.
/// Such a result is stored in `reencrypted_tree`. If that is set already, only its receipts are collected again.
async fn build_content(
    body: Arc<UploadedBody>,
    mode: WriteMode,
    base: Option<FileVersion>,
    new_key_version: Option<KeyVersion>,
    reencrypted_tree: Arc<OnceLock<ReencryptedTree>>,
    voter_content: oneshot::Sender<PreparedContent>,
) -> DriveResult<PreparedContent> {
    if let Some(tree) = reencrypted_tree.get() {
        return tree.collect_receipts().await;
    }
    let UploadedBody { uploader, options, upload, chunks, reference, .. } = &*body;
    let (base_content, other_objects) =
        uploader.open_base(base.as_ref().filter(|_| reuses_base(&mode)), options.timeout);
    let source = Arc::new(BodyObjects { body: body.clone(), other_objects });
    let base_tree = base_content.as_ref().map(|content| &content.tree);
    let (edits, size) = plan_edits(&mode, base_tree.map_or(0, |tree| tree.size), chunks)?;
    let tree = match reference.as_ref().filter(|_| !reuses_base(&mode)) {
        Some((reference, objects)) => replace_chunks(&reference.tree, chunks, &**objects, upload).await,
        None => apply_edits(base_tree, &edits, size, &*source, upload).await,
    };
    let tree = tree.map_err(convert_content_error)?;
    if let Some((tree, key_version)) = tree.clone().zip(new_key_version) {
        let other_objects = match &base_content {
            Some(content) => uploader.open_sequential_source(content, size).await?,
            None => source.other_objects.clone(),
        };
        let source = Arc::new(BodyObjects { body: body.clone(), other_objects });
        let get_range =
            |edit: &Edit| edit.offset..edit.offset + edit.chunks.iter().map(|chunk| chunk.size).sum::<u64>();
        let changed_ranges = Vec::from_iter(edits.iter().map(get_range));
        let original = base.as_ref().filter(|_| base_content.is_some()).map(|base| (base, &changed_ranges[..]));
        let tree = uploader.encrypt_again(tree, source, original, key_version, options.clone()).await?;
        upload.release_memory();
        if base.as_ref().is_none_or(|base| is_quick_to_build(base, key_version))
            && let Some(content) = tree.name_voters().await
        {
            _ = voter_content.send(content);
        }
        return tree.collect_receipts().await.inspect(|_| _ = reencrypted_tree.set(tree));
    }
    let reused_content = base.as_ref().and_then(|base| base.entry.content.as_ref());
    let reference = reference.as_ref().map(|(reference, _)| &reference.content);
    // The holders of the base need not have the objects of another reference.
    let delta_base = reused_content.filter(|base| reference.is_none_or(|reference| reference.root == base.root));
    let voters = OptionFuture::from(tree.as_ref().map(|tree| upload.name_voters(tree, delta_base))).await.flatten();
    let name_content = async {
        let (voter_content, tree) = (voter_content, tree.as_ref()?);
        let content = Some(if let Some(content) = voters { content } else { upload.name_holders(tree).await? });
        let content_key = Some(tree.key.clone());
        voter_content.send(PreparedContent { size, content, content_key, ..Default::default() }).ok()
    };
    join(name_content, collect_receipts(upload, tree.clone(), reused_content.or(reference))).await.1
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
            let (mut index, mut used_length) = (0, 0);
            let edits = ranges.iter().map(|range| {
                let (mut edit, mut end) = (Edit { offset: range.start, chunks: Vec::with_capacity(1) }, range.start);
                while end < range.end
                    && let Some(chunk) = chunks.get(index)
                {
                    let length = (chunk.size - used_length).min(range.end - end);
                    edit.chunks.push(chunk.slice_chunk(used_length..used_length + length));
                    (end, used_length) = (end + length, (used_length + length) % chunk.size);
                    index += usize::from(used_length == 0);
                }
                edit
            });
            return Ok((edits.collect(), size));
        }
    };
    let end = offset + chunks.iter().map(|chunk| chunk.size).sum::<u64>();
    Ok((vec![Edit { offset, chunks: chunks.to_vec() }], base_size.max(end)))
}
