//! Saves a past version again, at any path, without sending its content.

use meshdrive_consensus::paxos::{Draft, QueueWait};
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, VersionInfo, WriteOptions};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::errors::build_conflict;
use crate::namespace::writes::operations::Operation;
use crate::namespace::{BaseRule, FileVersion, LogState, Namespace, PendingWrite, Selection, WriteStep};

/// After a key rotation a copy fetches the content and encrypts it again. Only a few longer ones do that at once.
const MAX_SHORT_FILE_BYTES: u64 = 1 << 20;
pub(crate) const MAX_LONG_ENCRYPTIONS: usize = 4;

impl Namespace {
    /// Saves `version` of the log `source` at `path`, with its attributes.
    pub async fn save_copy(
        &self,
        path: &DrivePath,
        source: FileKey,
        version: Version,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let timeout = options.timeout;
        let policy = ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Local, timeout) };
        let selection = Selection { file_key: Some(source), version: Some(version), ..Selection::default() };
        let (original, _) = self.select_version(path, selection, policy).await?;
        if !original.is_file() {
            return Err(build_conflict(path, &format!("is a directory in version {version}")));
        }
        self.check_not_purged(&original)?;
        let is_long_encryption = original.manifest.size > MAX_SHORT_FILE_BYTES
            && original.entry.manifest.key_version < self.roster.get_roster().key_version;
        let _permit = if is_long_encryption { self.encryption_permits.acquire().await.ok() } else { None };
        let write = self.begin_write(path, BaseRule::RequiredIfExists, options).await?;
        match write.with_operation(Operation::Copy { source, version }).commit_copy(&original).await {
            Err(DriveError::Unavailable(detail)) if self.is_past_retention(&original, timeout).await => {
                Err(DriveError::Unavailable(format!("version {version} is past the retention period: {detail}")))
            }
            result => result,
        }
    }
}

impl PendingWrite<'_> {
    pub(crate) async fn commit_copy(&self, original: &FileVersion) -> DriveResult<VersionInfo> {
        self.predict_head().await;
        let mut commit = self.begin_commit(self.options.timeout, QueueWait::WhileProgressing).await?;
        let committed = loop {
            match commit.prepare().await? {
                WriteStep::Build(state) => commit.propose(self.build_copy(&state, original).await).await?,
                WriteStep::Committed(committed) => break committed,
            }
        };
        drop(commit);
        self.acknowledge_commit(&committed).await
    }

    /// The name gets the spelling of `original`, unless that had another name.
    async fn build_copy(&self, state: &LogState, original: &FileVersion) -> DriveResult<Draft> {
        let name = self.check_file_base(state)?.map_or(&self.location.name, |existing| &existing.manifest.name);
        let name = if fold_name(name) == fold_name(&original.manifest.name) { &original.manifest.name } else { name };
        self.build_write_draft(state, self.namespace.copy_version(original, state, name, self.options.timeout).await?)
    }
}
