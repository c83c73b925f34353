//! One save, from the client's body to its reply.

use std::slice;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{OptionFuture, join};
use meshdrive_blocks::transfer::UploadOptions;
use meshdrive_consensus::paxos::{QueueWait, SaveAdmission};
use meshdrive_core::ids::{FileKey, KeyVersion, PeerId};
use meshdrive_core::interface::{Attributes, Body, DriveResult, VersionInfo, WriteMode, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_metadata::namespace::{BaseRule, BodyDigest, ContentBuilder, PendingWrite, PredictedHead, WriteStep};

use crate::saving::chunker::Chunker;
use crate::saving::resumption::Resumption;
use crate::saving::staged_content::{StagedContent, reuses_base};
use crate::saving::{CONTENTION_PERIOD, FileSaver, declare_body};

/// A longer body has its preconditions checked before the upload too, at the cost of one round trip, unless they
/// probably hold and the upload is short.
const EARLY_CHECK_BYTES: u64 = 4 << 20;
/// An upload of up to this length takes only a few round trips on a fast link. So does a patch to a file of any length.
const MAX_SHORT_UPLOAD_BYTES: u64 = 16 << 20;
/// A longer upload is short too if it takes the uplink at most this time. Two more round trips would add a tenth to it.
const MAX_SHORT_UPLOAD_TIME: Duration = Duration::from_millis(1300);
/// A new file of up to this length is sent during the lookup of its head, and again if that finds a tombstone.
const MAX_SPECULATIVE_BYTES: u64 = 128 << 10;
/// A write that waits this long for its uplink, or for the next part of its file set, confirms its claims meanwhile.
pub(super) const CONFIRMATION_DELAY: Duration = Duration::from_millis(25);
/// A body of more chunks than this can be resumed.
const MAX_UNRESUMABLE_CHUNKS: u64 = 2;

/// The fastest way in which staged content may be committed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CommitKind {
    Classic,
    /// It may be a part of a transaction.
    Fast,
    /// Only [`FileSaver::commit_content`] proposes it.
    FastAlone,
}

impl FileSaver {
    /// Resolves the path, encrypts and sends the body, and commits the version.
    pub async fn save_file(
        &self,
        path: &DrivePath,
        mode: WriteMode,
        mut body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let timeout = options.timeout;
        let _permit = self.acquire_permit(timeout).await?;
        let base_rule = match mode {
            WriteMode::Append => BaseRule::Optional,
            WriteMode::Replace | WriteMode::Restore { .. } => BaseRule::RequiredIfExists,
            WriteMode::Patch { .. } | WriteMode::Edit { .. } => BaseRule::Required,
        };
        let mut restore_source = None;
        if let WriteMode::Restore { version } = mode {
            if let Some(mut write) = self.namespace.find_saved_write(path, &options).await? {
                write.set_body(&mode, BodyDigest::compute(&[]));
                return write.acknowledge_commit(&write.read_saved_commit().await?).await;
            }
            (restore_source, body) = match self.read_past_version(path, version, timeout).await {
                Ok((file_key, past_body)) => (Some(file_key), past_body),
                Err(error) => return self.namespace.replay_restore(path, version, &options, error).await,
            };
        }
        let mut chunker = self.uploader.open_client_body(body, &mode, timeout).await?;
        if options.idempotency_key.is_some() {
            chunker.start_digest();
        }
        let is_plain_append = mode == WriteMode::Append
            && (&options.base_etag, options.lease_epoch, &options.attributes) == (&None, None, &Attributes::default());
        let is_large = chunker.get_length().is_none_or(|length| length > EARLY_CHECK_BYTES);
        let is_short = !is_large || (!reuses_base(&mode) && self.is_short_upload(&chunker));
        let mut write = match !is_short || restore_source.is_some() {
            true => self.namespace.begin_write(path, base_rule, options).await?,
            false => self.namespace.begin_claimed_write(path, base_rule, options).await?,
        };
        if write.is_saved() {
            declare_body(&mut write, &mode, &mut chunker).await?;
            return write.acknowledge_commit(&write.read_saved_commit().await?).await;
        }
        if let Some(source) = restore_source {
            write.check_restore_source(source).await?;
        }
        if let Some(body) = chunker.peek_whole_body().filter(|_| is_plain_append)
            && !write.has_proposed_parent()
            && !write.may_repeat_main_part()
            && Box::pin(self.is_forwardable(&write, body.len())).await
        {
            write.set_body(&mode, BodyDigest::compute(body));
            return Box::pin(self.append_across_moves(write, Bytes::copy_from_slice(body))).await;
        }
        // A large save is paced by its upload, and would hold a permit for too long.
        if chunker.peek_whole_body().is_none() {
            return Box::pin(self.upload_and_commit(write, mode, chunker, is_large, None)).await;
        }
        let admission = self.admit_save(write.get_file_key(), timeout).await?;
        admission.run_save(Box::pin(self.upload_and_commit(write, mode, chunker, is_large, Some(&admission)))).await
    }

    async fn upload_and_commit(
        &self,
        mut write: PendingWrite<'_>,
        mode: WriteMode,
        mut chunker: Chunker,
        is_large: bool,
        admission: Option<&SaveAdmission<'_>>,
    ) -> DriveResult<VersionInfo> {
        let timeout = write.get_timeout();
        let is_small = chunker.get_length().is_some_and(|length| length <= MAX_SPECULATIVE_BYTES);
        let assumed_head = write.assume_new_file().filter(|_| is_small);
        let needs_lookup = assumed_head.is_some();
        let mut head = match assumed_head {
            Some(head) => head,
            None => write.predict_head().await,
        };
        let length = chunker.get_length();
        let predict_growth = |head: &PredictedHead| match (&mode, length) {
            (WriteMode::Replace | WriteMode::Restore { .. }, Some(length)) => head.compute_growth(length),
            (WriteMode::Append, Some(length)) => head.compute_growth(head.get_size().saturating_add(length)),
            _ => 0,
        };
        if is_large
            && (!write.try_reserve_quota(predict_growth(&head))
                || self.needs_early_check(&write, &head, &mode, &mut chunker).await)
        {
            if write.has_open_claims() {
                // Only a confirmed path justifies a refusal.
                write.resolve_again().await?;
            }
            let earlier_commit = match write.is_saved() {
                true => Some(write.read_saved_commit().await?),
                false => write.check_early().await?,
            };
            if let Some(earlier_commit) = earlier_commit {
                declare_body(&mut write, &mode, &mut chunker).await?;
                return write.acknowledge_commit(&earlier_commit).await;
            }
            head = write.predict_head().await;
            write.reserve_quota(predict_growth(&head)).await?;
        }
        let delay = if chunker.peek_whole_body().is_some() { CONFIRMATION_DELAY } else { Duration::ZERO };
        let lookup = OptionFuture::from(needs_lookup.then(|| write.predict_head()));
        let kind = if write.may_repeat_main_part() { CommitKind::Fast } else { CommitKind::FastAlone };
        let staging = async {
            let mut content = self.begin_staging(&write, head, mode.clone(), &mut chunker, kind).await?;
            content.hold_until_delivered(chunker.take_reservation());
            admission.filter(|_| content.is_paced()).into_iter().for_each(SaveAdmission::leave_window);
            content.wait_for_upload().await?;
            DriveResult::Ok(content)
        };
        let mut content =
            self.namespace.confirm_during(slice::from_ref(&write), delay, join(lookup, Box::pin(staging))).await.1?;
        declare_body(&mut write, &mode, &mut chunker).await?;
        loop {
            let file_key = write.get_file_key();
            match Box::pin(self.commit_content(&write, &mut content, timeout, QueueWait::WhileProgressing)).await {
                Ok(saved) => return Ok(saved),
                // It fails unless a claimed directory has changed, or another write has taken a missing one's name.
                Err(error) => write.relocate_after(error).await?,
            }
            self.stage_again(&write, file_key, &mode, &mut content).await?;
        }
    }

    /// Sends `content` again if `write` was resolved again, and no longer leads to `former_key`. Returns whether it has.
    ///
    /// Receipts hold for one log. The new one may have the base of `write`, whose client knew more than this peer.
    pub(super) async fn stage_again(
        &self,
        write: &PendingWrite<'_>,
        former_key: FileKey,
        mode: &WriteMode,
        content: &mut StagedContent,
    ) -> DriveResult<bool> {
        let has_other_log = write.get_file_key() != former_key && !write.is_saved();
        if has_other_log {
            let mut chunker = self.uploader.open_body(content.read_body(), mode, write.get_timeout()).await?;
            *content = self.stage_content(write, write.predict_head().await, mode.clone(), &mut chunker, true).await?;
        }
        Ok(has_other_log)
    }

    /// Appends `body`, and resolves the path again if its directory is moved while the append waits behind others.
    async fn append_across_moves(&self, mut write: PendingWrite<'_>, body: Bytes) -> DriveResult<VersionInfo> {
        let (mut result, mut deadline) = (self.append_unconditionally(&write, body.clone()).await, None);
        while let Err(error) = &result {
            let now = self.environment.get_time();
            if !write.is_moved() {
                write.relocate_after(error.clone()).await?;
            // The new resolution also settles the attempts in the former log.
            } else if now > *deadline.get_or_insert(now.saturating_add(write.get_timeout()))
                || write.resolve_again().await.is_err()
            {
                break;
            }
            result = match write.is_saved() {
                true => write.acknowledge_commit(&write.read_saved_commit().await?).await,
                false => self.append_unconditionally(&write, body.clone()).await,
            };
        }
        result
    }

    /// Returns whether the large body of `chunker` waits for a quorum to check the preconditions of `write`.
    async fn needs_early_check(
        &self,
        write: &PendingWrite<'_>,
        head: &PredictedHead,
        mode: &WriteMode,
        chunker: &mut Chunker,
    ) -> bool {
        reuses_base(mode)
            || !write.is_based_on(head)
            || !(self.is_short_upload(chunker) || self.is_probably_patch(write, head, chunker).await)
    }

    /// Returns whether so little is lost by uploading the body of `chunker` in vain that no round trip should precede it.
    fn is_short_upload(&self, chunker: &Chunker) -> bool {
        let bytes_per_second = self.uploader.block_service.get_uplink_state().bytes_per_second;
        let max_length = (bytes_per_second as f64 * MAX_SHORT_UPLOAD_TIME.as_secs_f64()) as u64;
        chunker.get_length().is_some_and(|length| length <= max_length.max(MAX_SHORT_UPLOAD_BYTES))
    }

    /// Encrypts the body and sends it to the holders. The receipts are collected in the background, beside the commit.
    ///
    /// With `may_commit_fast`, a small tree goes to the acceptors, so that their votes stand in for receipts.
    pub(super) async fn stage_content(
        &self,
        write: &PendingWrite<'_>,
        head: PredictedHead,
        mode: WriteMode,
        chunker: &mut Chunker,
        may_commit_fast: bool,
    ) -> DriveResult<StagedContent> {
        let kind = if may_commit_fast { CommitKind::Fast } else { CommitKind::Classic };
        let content = self.begin_staging(write, head, mode, chunker, kind).await?;
        content.wait_for_upload().await?;
        Ok(content)
    }

    /// Like [`Self::stage_content`], but the result may still wait for the uplink.
    async fn begin_staging(
        &self,
        write: &PendingWrite<'_>,
        head: PredictedHead,
        mode: WriteMode,
        chunker: &mut Chunker,
        kind: CommitKind,
    ) -> DriveResult<StagedContent> {
        chunker.load_first_chunk().await?;
        let is_contended = self.is_saved_within(&head, CONTENTION_PERIOD);
        let reference = self.choose_reference(write, &head, &mode, chunker).await;
        let head_slot = head.record.map_or(0, |record| record.slot);
        let base = head.file;
        let options = UploadOptions {
            file_key: write.get_file_key(),
            author: None,
            path_hashes: self.namespace.hash_ancestors(write.get_path())?,
            base: match &reference {
                Some(open) => Some(open.reference.content.clone()),
                None => base.as_ref().filter(|_| reuses_base(&mode)).and_then(|base| base.entry.content.clone()),
            },
            length: chunker.get_length(),
            voters: if kind == CommitKind::Classic { Vec::new() } else { self.list_voters(write.get_file_key()) },
            timeout: write.get_timeout(),
        };
        let roster = self.roster.get_roster();
        let is_long =
            options.length.is_none_or(|length| length > MAX_UNRESUMABLE_CHUNKS * u64::from(roster.chunk_size));
        let resumption = is_long.then(|| {
            Resumption::begin(
                &self.environment,
                &self.active_uploads,
                options.file_key,
                self.get_first_key_version(options.file_key),
            )
        });
        let body = self.uploader.upload_body(options, chunker, reference, resumption.flatten()).await?;
        let mut content = StagedContent::new(body, mode, is_contended);
        let key_version = self.get_first_key_version(write.get_file_key());
        content.start_build(base.as_ref(), key_version, head_slot);
        if kind == CommitKind::FastAlone {
            content.allow_fetched_receipts();
        }
        if !content.has_voters() && write.is_unconditional() {
            content.follow_proposals(self.namespace.clone(), key_version, head_slot);
        }
        Ok(content)
    }

    /// Returns the [`LogState::first_key_version`] that the next version of `file_key` will probably have.
    ///
    /// [`LogState::first_key_version`]: meshdrive_metadata::namespace::LogState::first_key_version
    pub(super) fn get_first_key_version(&self, file_key: FileKey) -> KeyVersion {
        let roster = self.roster.get_roster();
        roster.get_first_key_version(file_key.directory, roster.key_version)
    }

    /// Returns the acceptors of `file_key` if its next version can be committed fast, and otherwise none.
    ///
    /// Such a commit is decided before its receipts arrive and so cannot be refused cleanly. It needs a server to spare.
    fn list_voters(&self, file_key: FileKey) -> Vec<PeerId> {
        let voters = self.consensus.proposer.list_fast_voters(LogId::File(file_key));
        let writer = Some(self.environment.peer_id);
        voters.filter(|_| self.uploader.block_service.has_spare_server(file_key, writer, |_| true)).unwrap_or_default()
    }

    /// Proposes `content` as the next version until the log has the write or refuses it.
    pub(super) async fn commit_content(
        &self,
        write: &PendingWrite<'_>,
        content: &mut StagedContent,
        timeout: Duration,
        queue_wait: QueueWait,
    ) -> DriveResult<VersionInfo> {
        if let Some(saved) = write.commit_part(content, None).await? {
            self.record_saved(write, content);
            return Ok(saved);
        }
        let mut commit = write.begin_commit(timeout, queue_wait).await?;
        if !content.has_voters() {
            // The round trip for the receipts overlaps that of a Prepare.
            commit = commit.without_fast_attempts();
        }
        let committed = loop {
            let state = match commit.prepare().await? {
                WriteStep::Build(state) => state,
                WriteStep::Committed(committed) => break committed,
            };
            let draft = async {
                let base = write.check_file_base(&state)?;
                write.seal_file(&state, content.build_for_state(base, &state).await?).await
            };
            let draft = draft.await;
            commit.propose_during(draft, content.wait_for_receipts().map(|content| content.is_some())).await?;
        };
        // The next commit to this log waits neither for the receipts nor for a pin's download.
        drop(commit);
        content.record_decision();
        // An earlier call may have decided the record. This call's tree is then unused, and its base may be collected.
        let is_proposed = content.get_proposed_slot() == committed.record.slot;
        let stored_content = if is_proposed { content.wait_for_receipts().await } else { None };
        self.record_saved(write, content);
        write.acknowledge_stored(&committed, stored_content).await
    }

    /// Ends the upload of the committed `content`, and makes it a candidate reference of later saves.
    pub(super) fn record_saved(&self, write: &PendingWrite<'_>, content: &StagedContent) {
        content.finish_upload();
        self.recent_files.record_file(write.get_path(), content.describe_reference());
    }
}
