//! Saves several files as one.

use std::collections::BTreeSet;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, ready, try_join_all};
use meshdrive_core::content::Content;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::interface::{DriveError, DriveResult, VersionInfo};

use crate::namespace::move_links::link_file_set;
use crate::namespace::pacing::MAX_UNPACED_COUNT;
use crate::namespace::transactions::TransactionPlan;
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::writes::Probe;
use crate::namespace::writes::operations::Operation;
use crate::namespace::{ContentBuilder, FileVersion, Namespace, PendingWrite};

impl Namespace {
    /// Saves each of `writes` with the content from the builder at the same index, all or nothing.
    ///
    /// Only the first write may have an idempotency key; it stands for the whole set. If any write [is
    /// saved](PendingWrite::is_saved), no builder is used.
    pub async fn commit_file_set<B: ContentBuilder>(
        &self,
        writes: &[PendingWrite<'_>],
        builders: &mut [B],
    ) -> DriveResult<Vec<VersionInfo>> {
        if writes.is_empty() {
            return Err(DriveError::InvalidRequest("a file set needs at least one file".to_owned()));
        }
        // After a move, another path of a saved set may lead to the log of its first part.
        let (is_saved, mut file_keys) = (writes.iter().any(PendingWrite::is_saved), BTreeSet::new());
        if let Some(repeated) = writes.iter().find(|write| !is_saved && !file_keys.insert(write.get_file_key())) {
            let detail = format!("{:?} appears twice in the file set", repeated.location.path.as_str());
            return Err(DriveError::InvalidRequest(detail));
        }
        let originals = try_join_all(writes.iter().map(|write| async move {
            let Some(Operation::Copy { source, version }) = write.operation.clone().filter(|_| !is_saved) else {
                return Ok(None);
            };
            self.read_original(write.get_path(), source, version, write.get_timeout()).await.map(Some)
        }));
        let (originals, is_saved) = match originals.await {
            Ok(originals) => (originals, is_saved),
            // An original may have been purged since an earlier call saved the set.
            Err(_) if matches!(writes[0].probe_log().await, Ok(Probe::Decided(_))) => (Vec::new(), true),
            Err(error) => return Err(error),
        };
        let mut plan = FileSetPlan::new(writes, builders, originals);
        let mut writes = writes.to_vec();
        let parts = writes.iter_mut().map(|write| (write.location.path.fold(), write.operation.take())).collect();
        writes[0].operation = Some(Operation::FileSet(parts));
        writes[0].is_saved = is_saved;
        writes[0].links = Vec::from_iter(BTreeSet::from_iter(writes.iter().flat_map(|write| write.links.clone())));
        self.commit_with_main_parts(&writes, &mut plan).await
    }
}

impl PendingWrite<'_> {
    /// Declares that this part of a file set deletes its file. Its builder must supply empty content.
    pub fn set_deletion(&mut self) {
        self.operation = Some(Operation::DeleteFile);
    }

    /// Declares that this part of a file set copies `version` of `source`. Its builder must supply empty content.
    pub fn set_copy(&mut self, source: FileKey, version: Version) {
        self.operation = Some(Operation::Copy { source, version });
    }
}

pub(crate) struct FileSetPlan<'a, B> {
    writes: &'a [PendingWrite<'a>],
    builders: &'a mut [B],
    /// The version that the write at each index copies.
    originals: Vec<Option<FileVersion>>,
}

impl<'a, B> FileSetPlan<'a, B> {
    pub fn new(writes: &'a [PendingWrite<'a>], builders: &'a mut [B], originals: Vec<Option<FileVersion>>) -> Self {
        Self { writes, builders, originals }
    }
}

#[async_trait]
impl<B: ContentBuilder> TransactionPlan for FileSetPlan<'_, B> {
    async fn build_versions(&mut self, states: &[LogState]) -> DriveResult<Vec<NewVersion>> {
        let (mut versions, is_paced) = (Vec::new(), states.len() > MAX_UNPACED_COUNT);
        for ((write, builder), state) in self.writes.iter().zip(self.builders.iter_mut()).zip(states) {
            let base = write.check_file_base(state)?;
            let is_deletion = matches!(write.operation, Some(Operation::DeleteFile));
            let kind = if is_deletion { EntryKind::Tombstone } else { EntryKind::File };
            let original = self.originals[versions.len()].as_ref();
            versions.push(async move {
                if let Some(original) = original {
                    return Ok(write.build_copy(state, original).await?.with_attributes(write.get_attributes()));
                }
                let content = builder.build_for_state(base, state).await?;
                if is_paced {
                    // Content that names voters is returned while its requests are still in the uplink's queue.
                    builder.wait_for_receipts().await;
                }
                let empty_file = write.namespace.draft_version(state, kind, &write.location.name);
                DriveResult::Ok(NewVersion { content, ..empty_file }.with_attributes(write.get_attributes()))
            });
        }
        // A copy collects receipts, and so does content whose receipts have aged.
        let mut versions = match is_paced {
            true => self.writes[0].namespace.run_paced(versions).await?,
            false => try_join_all(versions).await?,
        };
        link_file_set(&self.originals, self.writes, states, &mut versions);
        Ok(versions)
    }

    fn wait_for_receipts(&self, index: usize) -> BoxFuture<'static, Option<Content>> {
        self.builders.get(index).map_or_else(|| ready(None).boxed(), B::wait_for_receipts)
    }
}
