//! Reads the changed logs of a server's published view at one instant.

use meshdrive_consensus::heads::QueuedLog;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Scope;

use super::{HELD_LOGS, LogView, PublishedView};

/// A log of the change queue, with its published state.
pub(crate) struct ChangedLog {
    pub file_key: FileKey,
    pub queued: QueuedLog,
    pub entry: Option<Entry>,
    pub expired_version: Version,
}

impl PublishedView {
    /// Returns the logs of the first `limit` rows of `scope` in the change queue that follow `after`. No transaction is published
    /// during the call.
    pub fn read_changed_logs(&self, scope: Scope, after: Option<&[u8]>, limit: usize) -> Vec<ChangedLog> {
        let (heads, _guard) = (&self.context.heads, self.snapshots.lock());
        let describe_log = |(file_key, queued)| {
            let head = heads.get_head(LogId::File(file_key));
            let log = self.read_log(file_key, head.as_deref().map(|head| &**head));
            let expired_version = head.map_or(0, |head| head.get_expired_version());
            ChangedLog { file_key, queued, entry: log.entry, expired_version }
        };
        heads.read_change_queue(scope, after, limit).into_iter().map(describe_log).collect()
    }

    /// Returns the first `limit` held logs of `scope` that follow `after`.
    pub fn list_scope_held_logs(&self, scope: Scope, after: Option<FileKey>, limit: usize) -> Vec<FileKey> {
        let scope = (&*self.context.roster.get_roster(), scope);
        let (database, after) = (&self.context.environment.database, after.map(FileKey::to_bytes));
        let rows = database.scan_scope::<LogView>(HELD_LOGS, scope, after.as_ref().map(|key| &key[..]), limit);
        rows.into_iter().filter_map(|(key, _)| key.try_into().ok().map(FileKey::from_bytes)).collect()
    }
}
