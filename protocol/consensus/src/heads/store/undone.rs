//! Replaces this peer's heads by those of a later epoch, and hands over the ones that the epoch has undone.

use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{FileKey, RecordHash, ShardId, Slot};
use meshdrive_core::record::LogId;
use parking_lot::MutexGuard;
use serde::{Deserialize, Serialize};

use crate::heads::index::{Fingerprint, HeadId};
use crate::heads::store::HeadWrite;
use crate::heads::{HeadError, HeadStore};

/// Maps a shard, a file key and a signature to an [`UnverifiedHead`] that another head has replaced.
pub(in crate::heads) const REPLACED_HEADS: Table = Table(26);
/// The heads that a scan of a shard holds in memory.
const SCAN_PAGE_LENGTH: usize = 256;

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
}

/// Adds changes to the batch that drops an undone head, so that a crash keeps both or neither. It runs under the
/// shard's lock, and may only read heads.
pub type UndoHook = Box<dyn Fn(&UndoneHead<'_>, &mut WriteBatch) + Send + Sync>;

/// Runs under the shard's lock, after the batch that drops an undone head is written. It may only read heads.
pub type UndoObserver = Box<dyn Fn(&UndoneHead<'_>) + Send + Sync>;

/// Given a log and the slot of its new head, adds changes to the batch of a head that may not descend from the old one.
pub type RewindHook = Box<dyn Fn(FileKey, Slot, &mut WriteBatch) + Send + Sync>;

/// A head from an earlier epoch that may be undone.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnverifiedHead {
    pub file_key: FileKey,
    pub record: Arc<CertifiedRecord>,
    /// The epoch of its certificate.
    pub epoch: EpochId,
}

impl UnverifiedHead {
    fn encode_key(&self, shard: ShardId) -> Vec<u8> {
        [&shard.0.to_be_bytes()[..], &self.file_key.to_bytes(), self.record.signed.signature.as_bytes()].concat()
    }

    /// Returns whether the history with `head`, which was certified in `epoch`, has this record, if the two show that.
    fn is_kept_by(&self, head: Option<&CertifiedRecord>, epoch: EpochId) -> Option<bool> {
        // The epoch may have inherited votes for the successor of its head, and decide it again.
        if self.record.previous_hash == head.map_or(RecordHash::EMPTY_LOG, |head| head.compute_hash()) {
            return None;
        }
        let Some(head) = head else { return Some(false) };
        match head.slot.checked_sub(self.record.slot) {
            None => Some(false),
            Some(0) => Some(head.signed.signature == self.record.signed.signature),
            Some(1) => Some(head.previous_hash == self.record.compute_hash()),
            Some(_) => (epoch == self.epoch).then_some(true),
        }
    }
}

impl HeadStore {
    /// Keeps this peer from entering an epoch until the result is dropped. It must precede the start of the commit protocol.
    #[must_use]
    pub fn defer_epoch_changes(&self) -> impl Sized + use<> {
        self.startup_lock.clone().try_lock_owned()
    }

    /// Returns when the result of [`Self::defer_epoch_changes`] is dropped.
    pub(crate) async fn wait_for_hooks(&self) {
        drop(self.startup_lock.lock().await);
    }

    /// Calls `hook` for each undone head.
    pub fn add_undo_hook(&self, hook: UndoHook) {
        self.undo_hooks.write().push(hook);
    }

    /// Calls `observer` for each undone head.
    pub fn add_undo_observer(&self, observer: UndoObserver) {
        self.undo_observers.write().push(observer);
    }

    /// Calls `hook` under the shard's lock, before the write hook. It must not call this store.
    pub(crate) fn set_rewind_hook(&self, hook: RewindHook) {
        *self.rewind_hook.write() = Some(hook);
    }

    /// Locks `shard` if `epoch` is its newest one, and this peer has not entered that yet.
    pub(in crate::heads) fn lock_pending_shard(
        &self,
        shard: ShardId,
        epoch: EpochId,
    ) -> Result<MutexGuard<'_, Fingerprint>, HeadError> {
        let guard = self.shard_fingerprints[shard].lock();
        let is_pending = self.roster.get_roster().epochs.get_newest_id(shard) == epoch && !self.is_current(shard);
        is_pending.then_some(guard).ok_or(HeadError::OtherEpoch(shard))
    }

    /// Makes `head` the head of `log` on the way into `epoch`, whatever the slot of the stored one.
    ///
    /// With `is_undone`, a quorum lacks the stored head. Otherwise `head` is in the history of `epoch`, and no lower
    /// than any head that it has taken from earlier epochs.
    pub(crate) fn replace_head(
        &self,
        log: LogId,
        head: Option<&Arc<CertifiedRecord>>,
        epoch: EpochId,
        is_undone: bool,
    ) -> Result<(), HeadError> {
        let roster = self.roster.get_roster();
        let (shard, mut batch) = (roster.get_log_shard(log), WriteBatch::default());
        let mut fingerprint = self.lock_pending_shard(shard, epoch)?;
        let (old_head, old_id) = (self.get_head(log), self.get_head_id(log));
        let new_id = head.map_or_else(HeadId::default, |head| HeadId::new(head, &roster));
        let old = old_head
            .clone()
            .and_then(|record| Some(UnverifiedHead { file_key: record.get_file_key()?, record, epoch: old_id.epoch }));
        let is_kept = old.as_ref().map_or(Some(true), |old| match is_undone {
            true => Some(false),
            false => old.is_kept_by(head.map(Arc::as_ref), new_id.epoch),
        });
        self.update_state(shard, &mut batch, |state| {
            state.is_mixed = true;
            state.has_replaced_heads |= is_kept.is_none();
        });
        let old = old.filter(|_| is_kept != Some(true));
        if let Some(old) = &old {
            self.rewind_hook.read().iter().for_each(|hook| hook(old.file_key, new_id.slot, &mut batch));
        }
        if let Some(old) = old.as_ref().filter(|_| is_kept.is_none()) {
            batch.put(REPLACED_HEADS, old.encode_key(shard), old);
        }
        let previous_head = old_head.as_deref().filter(|old| old.slot < new_id.slot && is_kept != Some(false));
        let write = HeadWrite { log, old_head: old_head.as_deref(), previous_head, head, ids: (old_id, new_id) };
        self.hand_over(old.as_ref().filter(|_| is_kept.is_some()), head.map(Arc::as_ref), batch, |batch| {
            self.write_head(&write, &mut fingerprint, batch);
        });
        self.notify_change(&write, true);
        drop(fingerprint);
        head.into_iter().for_each(|head| self.notify_observers(head));
        Ok(())
    }

    /// Returns whether the certificate of `head` is invalid under this peer's roster.
    pub(in crate::heads) fn is_on_other_branch(&self, head: &CertifiedRecord) -> bool {
        head.verify(&self.roster.get_roster(), &*self.environment.signer).is_err()
    }

    /// Hands over the heads of `shard` that belong to a discarded roster branch, on the way into `epoch`.
    pub(crate) fn drop_discarded_heads(&self, shard: ShardId, epoch: EpochId) -> Result<(), HeadError> {
        let mut after = None;
        loop {
            let heads = self.list_shard(shard, after, SCAN_PAGE_LENGTH);
            let Some(last_head) = heads.last() else { return Ok(()) };
            after = Some(last_head.log);
            let mut discarded_heads = heads.iter().filter(|head| self.is_on_other_branch(head));
            discarded_heads.try_for_each(|head| self.replace_head(head.log, None, epoch, true))?;
        }
    }

    /// Has `write_batch` write `batch` with the changes of the undo hooks for `undone`. The caller holds the shard's lock.
    pub(in crate::heads) fn hand_over(
        &self,
        undone: Option<&UnverifiedHead>,
        current_head: Option<&CertifiedRecord>,
        mut batch: WriteBatch,
        write_batch: impl FnOnce(WriteBatch),
    ) {
        let Some(&UnverifiedHead { file_key, ref record, epoch }) = undone else { return write_batch(batch) };
        tracing::debug!(?file_key, record.slot, "the drive's history lacks a head of this peer");
        self.record_volume_name(file_key, record, &mut batch);
        let undone = UndoneHead { file_key, record, epoch, current_head };
        self.undo_hooks.read().iter().for_each(|hook| hook(&undone, &mut batch));
        write_batch(batch);
        self.undo_observers.read().iter().for_each(|observer| observer(&undone));
    }

    /// Returns the first `limit` heads of file logs in `shard` that follow `after`, for a peer that looks up all of them.
    pub(crate) fn list_unverified_heads(
        &self,
        shard: ShardId,
        after: Option<FileKey>,
        limit: usize,
    ) -> Vec<UnverifiedHead> {
        let describe_head = |record: Arc<CertifiedRecord>| {
            Some(UnverifiedHead { file_key: record.get_file_key()?, epoch: self.get_head_id(record.log).epoch, record })
        };
        // The page may include the control log.
        let heads = self.list_shard(shard, after.map(LogId::File), limit + 1);
        heads.into_iter().filter_map(describe_head).take(limit).collect()
    }

    /// Returns up to `limit` replaced heads of `shard` that wait for their lookup.
    pub(crate) fn list_replaced_heads(&self, shard: ShardId, limit: usize) -> Vec<UnverifiedHead> {
        let rows = self.environment.database.scan_prefix(REPLACED_HEADS, &shard.0.to_be_bytes(), None, limit);
        rows.into_iter().map(|(_, head)| head).collect()
    }

    /// Drops replaced heads of `shard`, each with whether the history of `epoch` has it.
    pub(crate) fn drop_replaced_heads<'a>(
        &self,
        shard: ShardId,
        epoch: EpochId,
        verdicts: impl IntoIterator<Item = (&'a UnverifiedHead, bool)>,
    ) -> Result<(), HeadError> {
        let (_guard, database) = (self.shard_fingerprints[shard].lock(), &self.environment.database);
        self.is_current_in(shard, epoch).then_some(()).ok_or(HeadError::OtherEpoch(shard))?;
        for (old, is_kept) in verdicts {
            let (mut batch, head) = (WriteBatch::default(), self.get_head(old.record.log));
            batch.delete(REPLACED_HEADS, old.encode_key(shard));
            self.hand_over(Some(old).filter(|_| !is_kept), head.as_deref(), batch, |batch| database.write(batch));
        }
        if self.list_replaced_heads(shard, 1).is_empty() {
            let mut batch = WriteBatch::default();
            self.update_state(shard, &mut batch, |state| state.has_replaced_heads = false);
            database.write(batch);
            self.epoch_changes.notify(usize::MAX);
        }
        Ok(())
    }
}
