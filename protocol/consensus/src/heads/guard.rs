//! Lets a peer keep heads that the servers have lost, as after most of them were restored from backups.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::WriteBatch;
use meshdrive_core::ids::ShardId;
use meshdrive_core::record::{LogId, Record};

use crate::heads::HeadError;

/// Decides whether the heads of this peer may be used and replaced.
#[async_trait]
pub trait HeadGuard: Send + Sync {
    /// Returns whether the acceptors of `log` are known to have this peer's head of it.
    fn is_head_trusted(&self, log: LogId) -> bool;

    /// Returns whether [`Self::is_head_trusted`] may rest on outdated boot IDs, as it does just after a pause.
    fn may_have_missed_restart(&self) -> bool;

    /// Looks up this peer's head of `log` at its acceptors, and fails unless they confirm it within `timeout`.
    async fn confirm_head(&self, log: LogId, timeout: Duration) -> Result<(), HeadError>;

    /// Like [`Self::confirm_head`], before a record that skips slots replaces the head. It fails only if records are
    /// lost, since the laptops of a site that is cut off must still follow its server.
    async fn prepare_replacement(&self, log: LogId) -> Result<(), HeadError>;

    /// Looks up those of `heads` that are not trusted, before a server sends them to a laptop. Like
    /// [`Self::prepare_replacement`], it fails only if records are lost.
    async fn prepare_sharing(&self, heads: &[Arc<CertifiedRecord>]) -> Result<(), HeadError>;

    /// Looks up this peer's head of `log`, which another peer has refused.
    async fn check_conflict(&self, log: LogId);

    /// Returns whether `record` competes with a vote of this peer that may be for a save since a restore.
    fn has_later_vote(&self, record: &Record) -> bool;

    /// Returns whether other servers may pull this peer's heads of `shard`.
    fn may_share_heads(&self, shard: ShardId) -> bool;

    /// Returns whether `head` may replace `previous_head` by `batch`. It runs under the shard's lock.
    fn admit_head(
        &self,
        previous_head: Option<&CertifiedRecord>,
        head: &CertifiedRecord,
        batch: &mut WriteBatch,
    ) -> bool;
}
