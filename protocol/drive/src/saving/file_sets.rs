//! Saves several files in one transaction.

use futures::TryStreamExt;
use meshdrive_core::interface::{
    DriveError, DriveResult, DriveStream, FileSetPart, MAX_FILE_SET_PARTS, PartChange, VersionInfo, WriteMode,
    WriteOptions,
};
use meshdrive_metadata::namespace::{BaseRule, MAX_UNPACED_COUNT, PendingWrite};

use crate::saving::part_window::PartWindow;
use crate::saving::save::CONFIRMATION_DELAY;
use crate::saving::staged_content::StagedContent;
use crate::saving::{FileSaver, chunker, declare_body};

/// The acceptors hold the first parts of a set up to these limits. Later parts need fewer copies, but wait for receipts.
const MAX_VOTER_BYTES: u64 = 4 << 20;
const MAX_VOTER_PARTS: usize = 64;

impl FileSaver {
    /// Saves all of `parts`, or none. The base and the lease in `options` are those of the first part.
    pub async fn save_file_set(
        &self,
        mut parts: DriveStream<FileSetPart>,
        options: WriteOptions,
    ) -> DriveResult<Vec<VersionInfo>> {
        let WriteOptions { mut idempotency_key, releases_lease, parent_id, timeout, .. } = options;
        let _permit = self.acquire_permit(timeout).await?;
        let has_key = idempotency_key.is_some();
        let (mut writes, mut contents, mut modes, mut total_length) = (Vec::new(), Vec::new(), Vec::new(), 0_u64);
        // After one lookup has failed, the other parts make none. Each could wait for the whole timeout.
        let mut may_predict = true;
        let mut window = PartWindow::new(&self.environment, &self.namespace);
        while let Some(part) = self
            .namespace
            .confirm_during(
                &writes,
                CONFIRMATION_DELAY,
                chunker::wait_for_client(&self.environment, timeout, parts.try_next()),
            )
            .await?
        {
            if writes.len() == MAX_FILE_SET_PARTS {
                return Err(DriveError::TooLarge(format!("a file set has at most {MAX_FILE_SET_PARTS} files")));
            }
            let FileSetPart { path, base_etag, lease_epoch, attributes, change, body } = part;
            let (base_etag, lease_epoch) = match writes.is_empty() {
                true => (
                    merge_precondition("base_etag", base_etag, options.base_etag)?,
                    merge_precondition("lease_epoch", lease_epoch, options.lease_epoch)?,
                ),
                false => (base_etag, lease_epoch),
            };
            let is_deletion = change == PartChange::Delete;
            let source = match &change {
                PartChange::Copy { file_id, version } => Some((file_id.0, *version)),
                _ => None,
            };
            if (is_deletion || source.is_some()) && body.length != Some(0) {
                let verb = if is_deletion { "deletes" } else { "copies a version to" };
                return Err(DriveError::InvalidRequest(format!("the part that {verb} {path} must have size 0")));
            }
            let (mode, base_rule) = match change {
                PartChange::Replace | PartChange::Copy { .. } => (WriteMode::Replace, BaseRule::RequiredIfExists),
                PartChange::Delete => (WriteMode::Replace, BaseRule::Required),
                PartChange::Edit { ranges, size } => {
                    let ranges = ranges.into_iter().map(|[start, end]| start..end).collect();
                    (WriteMode::Edit { ranges, size }, BaseRule::Required)
                }
            };
            let options = WriteOptions {
                base_etag,
                lease_epoch,
                idempotency_key: idempotency_key.take(),
                releases_lease: releases_lease && writes.is_empty(),
                parent_id: parent_id.filter(|_| writes.is_empty()),
                attributes,
                timeout,
                must_create: false,
                replaced_entries: None,
                source_etag: None,
            };
            let mut chunker = self
                .namespace
                .confirm_during(&writes, CONFIRMATION_DELAY, self.uploader.open_client_body(body, &mode, timeout))
                .await?;
            if has_key {
                chunker.start_digest();
            }
            total_length = total_length.saturating_add(chunker.get_length().unwrap_or(u64::MAX));
            let is_small = total_length <= MAX_VOTER_BYTES && writes.len() < MAX_VOTER_PARTS;
            let write = loop {
                match self.namespace.begin_part(&writes, &path, base_rule, options.clone(), is_small).await {
                    Ok(write) => break write,
                    Err(error) => self.relocate_parts(&mut writes, &modes, &mut contents, error).await?,
                }
            };
            writes.push(write);
            if let Some(write) = writes.last().filter(|write| !write.is_saved()) {
                let staging = async {
                    let head = if may_predict { write.predict_head().await } else { write.assume_unavailable_head() };
                    may_predict = !head.is_unavailable;
                    window.wait_for_capacity().await?;
                    let content = self.stage_content(write, head, mode.clone(), &mut chunker, is_small).await?;
                    window.add_part(&content);
                    DriveResult::Ok(content)
                };
                contents.push(self.namespace.confirm_during(&writes, CONFIRMATION_DELAY, Box::pin(staging)).await?);
            }
            let write = writes.last_mut().expect("the part has been added");
            declare_body(write, &mode, &mut chunker).await?;
            if is_deletion {
                write.set_deletion();
            }
            if let Some((file_key, version)) = source {
                write.set_copy(file_key, version);
            }
            modes.push(mode);
            if writes.len() == MAX_UNPACED_COUNT + 2 {
                // Each further part would begin a confirmation, and abandon it. The commit repeats any failure.
                _ = self.namespace.check_all_claims(&writes).await;
            }
        }
        let versions = loop {
            match self.namespace.commit_file_set(&writes, &mut contents).await {
                Ok(versions) => break versions,
                Err(error) => self.relocate_parts(&mut writes, &modes, &mut contents, error).await?,
            }
        };
        writes.iter().zip(&contents).for_each(|(write, content)| self.record_saved(write, content));
        Ok(versions)
    }

    /// Returns `error`, unless it may stem from a directory that `writes` have claimed. Then it resolves them all again.
    async fn relocate_parts(
        &self,
        writes: &mut [PendingWrite<'_>],
        modes: &[WriteMode],
        contents: &mut [StagedContent],
        error: DriveError,
    ) -> DriveResult<()> {
        self.namespace.must_relocate(writes, &error).await?.then_some(()).ok_or(error)?;
        let mut window = PartWindow::new(&self.environment, &self.namespace);
        for (index, mode) in modes.iter().enumerate() {
            let (earlier_parts, [write, ..]) = writes.split_at_mut(index) else { break };
            let former_key = write.get_file_key();
            Box::pin(write.resolve_part_again(earlier_parts)).await?;
            if let Some(content) = contents.get_mut(index) {
                window.wait_for_capacity().await?;
                if Box::pin(self.stage_again(write, former_key, mode, content)).await? {
                    window.add_part(content);
                }
            }
        }
        Ok(())
    }
}

fn merge_precondition<T: PartialEq>(
    name: &str,
    part_value: Option<T>,
    call_value: Option<T>,
) -> DriveResult<Option<T>> {
    if part_value.is_some() && call_value.is_some() && part_value != call_value {
        return Err(DriveError::InvalidRequest(format!(
            "the {name} of the first part differs from the request's header"
        )));
    }
    Ok(part_value.or(call_value))
}
