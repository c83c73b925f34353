//! The one difference between a server's reads and a laptop's: how the local heads become fit to read.

use std::ops::RangeInclusive;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, RosterVersion, ShardId, Version};
use meshdrive_core::volumes::Scope;

use crate::gossip::ReadError;
use crate::gossip::messages::{Change, Coverage, PartRange};
use crate::gossip::policy::Read;
use crate::gossip::skipped_versions::SkippedVersions;

/// The part of a directory whose local heads may be listed.
pub(crate) struct CoveredPage {
    pub coverage: Coverage,
    /// The last covered name hash, or `None` for the end of the directory.
    pub end: Option<NameHash>,
}

/// Brings the local heads up to date. A coverage speaks of heads that are read after it was obtained.
#[async_trait]
pub(crate) trait HeadSource: Send + Sync {
    /// Updates the heads of `file_keys` and makes sure that their next changes arrive. It fails if the coverage of
    /// one does not satisfy `read`. It asks no quorum, even if `read` is `latest`.
    async fn refresh_files(&self, file_keys: &[FileKey], read: Read) -> Result<(), ReadError>;

    /// Returns whether [`Self::refresh_files`] would wait for a reply about `file_key`.
    fn needs_lookup(&self, _file_key: FileKey) -> bool {
        false
    }

    /// Starts one lookup for those of `path_keys` that need any. They are the logs of a path, from the root downward.
    fn prefetch_path(&self, _path_keys: &[FileKey]) {}

    /// Updates at most `limit` heads of `directory` that follow `after`.
    async fn refresh_page(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        read: Read,
    ) -> Result<CoveredPage, ReadError>;

    /// Updates the heads whose entries have the ID `directory`.
    async fn refresh_directory_logs(&self, directory: DirectoryId, read: Read) -> Result<(), ReadError>;

    /// Stores what this laptop's servers say of the first `ranges`, and returns the number of their answers.
    async fn refresh_closures(&self, ranges: &[PartRange], read: Read) -> usize;

    /// Returns `versions` of `file_key`, which the feed has skipped, or `None` if nobody has supplied them in time.
    async fn read_skipped_versions(
        &self,
        file_key: FileKey,
        versions: RangeInclusive<Version>,
        timeout: Duration,
    ) -> Option<SkippedVersions>;

    fn get_coverage(&self, file_key: FileKey) -> Coverage;

    /// Returns the coverage of the names in `directory` that have none of their own.
    fn get_directory_coverage(&self, directory: DirectoryId) -> Coverage;

    /// Records that a quorum has just confirmed the stored head of `file_key` as the newest.
    fn record_quorum_access(&self, file_key: FileKey);

    /// Receives each change of a local head, under the shard's lock.
    fn handle_change(&self, file_key: FileKey, change: &Change);

    /// Waits until every later change of `scope` in `tree`, which is watched, will reach the
    /// [`crate::gossip::change_feed::ChangeFeed`]. Without a tree, it waits only for the catch-up.
    async fn wait_for_feed(
        &self,
        scope: Scope,
        tree: Option<DirectoryId>,
        deadline: MonotonicTime,
    ) -> Result<(), ReadError>;

    /// Waits until the feed has the watched changes that lead to the local heads of `scope`. Returns `false` at `deadline`.
    async fn flush_feed(&self, scope: Scope, deadline: MonotonicTime) -> bool;

    /// Returns when every stored head of `scope` includes what was certified before the roster record `checkpoint`.
    async fn sync_stored_heads(&self, scope: Scope, checkpoint: RosterVersion);

    /// Returns the shards of `scope` that keep this peer from having caught up on it.
    fn list_unsynced_shards(&self, scope: Scope) -> Vec<ShardId>;
}
