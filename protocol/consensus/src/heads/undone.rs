//! Hands over the heads that a restore from backups or a recovery has undone.

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::WriteBatch;
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::FileKey;

use crate::heads::HeadStore;

/// A head of this peer that is not in the history of its shard's newest epoch.
pub struct UndoneHead<'a> {
    /// The log.
    pub file_key: FileKey,
    /// The undone record. It may name a roster version or a key version of a discarded roster branch.
    pub record: &'a CertifiedRecord,
    /// The epoch in which `record` was certified.
    pub epoch: EpochId,
    /// This peer's head of the log from now on. Its slot may be lower than that of `record`, equal or higher.
    pub current_head: Option<&'a CertifiedRecord>,
    /// Whether the entry of `current_head` is proven to be an ancestor of that of `record`, or there is no entry.
    pub is_descendant: bool,
}

/// Adds changes to the batch that drops an undone head, so that a crash keeps both or neither. It runs under the
/// shard's lock, and may only read heads.
pub type UndoHook = Box<dyn Fn(&UndoneHead<'_>, &mut WriteBatch) + Send + Sync>;

/// Runs under the shard's lock, after the batch that drops an undone head is written. It may only read heads.
pub type UndoObserver = Box<dyn Fn(&UndoneHead<'_>) + Send + Sync>;

impl HeadStore {
    /// Calls `hook` for each undone head.
    pub fn add_undo_hook(&self, hook: UndoHook) {
        self.undo_hooks.write().push(hook);
    }

    /// Calls `observer` for each undone head.
    pub fn add_undo_observer(&self, observer: UndoObserver) {
        self.undo_observers.write().push(observer);
    }
}
