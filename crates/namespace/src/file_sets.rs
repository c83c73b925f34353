//! Saves several files as one.

use std::collections::BTreeSet;

use async_trait::async_trait;
use futures::future::try_join_all;
use meshdrive_core::entry::EntryKind;
use meshdrive_drive::{DriveError, DriveResult, VersionInfo};

use crate::transactions::TransactionPlan;
use crate::versions::{LogState, NewVersion};
use crate::{ContentBuilder, Namespace, PendingWrite};

impl Namespace {
    /// Saves each of `writes` with the content from the builder at the same index, all or nothing.
    ///
    /// Only the first write may have an idempotency key; it stands for the whole set.
    pub async fn commit_file_set<B: ContentBuilder>(
        &self,
        writes: &[PendingWrite<'_>],
        builders: &mut [B],
    ) -> DriveResult<Vec<VersionInfo>> {
        if writes.is_empty() {
            return Err(DriveError::InvalidRequest("a file set needs at least one file".to_owned()));
        }
        let mut file_keys = BTreeSet::new();
        if let Some(repeated) = writes.iter().find(|write| !file_keys.insert(write.get_file_key())) {
            let detail = format!("{:?} appears twice in the file set", repeated.location.path.as_str());
            return Err(DriveError::InvalidRequest(detail));
        }
        self.commit_transaction(writes, &mut FileSetPlan { writes, builders }).await
    }
}

struct FileSetPlan<'a, B> {
    writes: &'a [PendingWrite<'a>],
    builders: &'a mut [B],
}

#[async_trait]
impl<B: ContentBuilder> TransactionPlan for FileSetPlan<'_, B> {
    async fn build_versions(&mut self, states: &[LogState]) -> DriveResult<Vec<NewVersion>> {
        let mut versions = Vec::new();
        for ((write, builder), state) in self.writes.iter().zip(self.builders.iter_mut()).zip(states) {
            let base = write.check_file_base(state)?;
            versions.push(async move {
                let content = builder.build_content(base, state.key_version, state.head_slot).await?;
                let empty_file = write.namespace.draft_version(state, EntryKind::File, &write.location.name);
                Ok(NewVersion { content, ..empty_file }.with_attributes(write.options.attributes))
            });
        }
        try_join_all(versions).await
    }
}
