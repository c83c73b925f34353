//! Heads of which a server at a slow site knows only the slot, until it needs their records.

use std::sync::atomic::Ordering;

use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::{BootId, DirectoryId, FileKey, NameHash, PeerId, ShardId, Slot, Version};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{AcceptorSet, Roster};
use serde::{Deserialize, Serialize};

use crate::heads::HeadStore;
use crate::heads::index::{Fingerprint, Index, LogRange, STORED_INDEX};

/// Maps a file key to its [`DeferredHead`].
const DEFERRED_HEADS: Table = Table(25);
/// The slots of the deferred heads.
const DEFERRED_INDEX: Index = Index { slots: Table(26), fingerprints: Table(27) };
/// The slots of the stored heads that deferred ones supersede.
const SUPERSEDED_INDEX: Index = Index { slots: Table(28), fingerprints: Table(29) };

/// Another server's unverified word that a file has a newer head than the stored one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredHead {
    /// The slot of that head.
    pub slot: Slot,
    /// The version of its entry.
    pub version: Version,
    /// The start of this server, and the number of its last quorum sync then, at which the stored head was the newest known.
    pub last_sync: (BootId, u64),
}

/// Returns whether `server` gets only the slots of most heads in `shard`.
///
/// That holds at a slow site, if the server does not vote in the shard and each quorum has a well-connected acceptor.
pub fn defers_shard(roster: &Roster, server: PeerId, shard: ShardId) -> bool {
    let is_slow = |peer| roster.get_peer(peer).is_some_and(|peer| !roster.get_site(peer).is_well_connected());
    let is_remote = |set: &AcceptorSet| set.find_index(server).is_none() && !set.has_quorum(is_slow);
    is_slow(server) && roster.get_shard(shard).is_some_and(|row| row.get_active_sets().iter().all(is_remote))
}

pub(crate) fn has_deferred_rows(database: &(dyn Database + 'static)) -> bool {
    !database.scan_prefix::<DeferredHead>(DEFERRED_HEADS, &[], None, 1).is_empty()
}

impl HeadStore {
    /// Returns whether any head is deferred.
    pub fn has_deferred_heads(&self) -> bool {
        self.may_have_deferred_heads.load(Ordering::Acquire) && has_deferred_rows(&*self.environment.database)
    }

    /// Returns the deferred head of `file_key`. It is newer than the stored one.
    pub fn get_deferred_head(&self, file_key: FileKey) -> Option<DeferredHead> {
        self.may_have_deferred_heads.load(Ordering::Acquire).then_some(())?;
        self.environment.database.get_value(DEFERRED_HEADS, &file_key.to_bytes())
    }

    /// Returns the first `limit` files of `directory` with a deferred head whose name hashes are greater than `after`.
    pub fn list_deferred_files(&self, directory: DirectoryId, after: Option<NameHash>, limit: usize) -> Vec<FileKey> {
        if !self.may_have_deferred_heads.load(Ordering::Acquire) {
            return Vec::new();
        }
        let after_key = after.map(|name_hash| FileKey { directory, name_hash }.to_bytes());
        let after_key = after_key.as_ref().map(|key| &key[..]);
        let rows =
            self.environment.database.scan_prefix::<DeferredHead>(DEFERRED_HEADS, &directory.0, after_key, limit);
        rows.into_iter().filter_map(|(key, _)| key.try_into().ok()).map(FileKey::from_bytes).collect()
    }

    /// Returns the slot of the deferred head of `log`, or else of its stored head, or 0.
    pub fn get_known_slot(&self, log: LogId) -> Slot {
        let LogId::File(file_key) = log else { return self.get_slot(log) };
        self.get_deferred_head(file_key).map_or_else(|| self.get_slot(log), |head| head.slot)
    }

    /// Returns the fingerprint that all heads would have with the records of the deferred ones.
    pub fn get_known_fingerprint(&self) -> Fingerprint {
        let shards = (0..self.shard_fingerprints.len() as u16).map(ShardId);
        shards.map(|shard| self.read_known_fingerprint(LogRange::from_shard(shard))).sum()
    }

    /// Stores `head` without a sync, unless its slot is known. An earlier deferred head passes on its `last_sync`.
    pub fn defer_head(&self, file_key: FileKey, head: DeferredHead) {
        self.may_have_deferred_heads.store(true, Ordering::Release);
        self.replace_deferred_head(file_key, |stored_slot, previous| match previous {
            Some(previous) if previous.slot >= head.slot => Some(previous),
            Some(previous) => Some(DeferredHead { last_sync: previous.last_sync, ..head }),
            None => Some(head).filter(|head| head.slot > stored_slot),
        });
    }

    /// Forgets the deferred head of `file_key` if it is at `slot`, which a quorum has shown to be undecided.
    pub fn discard_deferred_head(&self, file_key: FileKey, slot: Slot) {
        self.replace_deferred_head(file_key, |_, previous| previous.filter(|previous| previous.slot != slot));
    }

    /// `select_head` gets the slot of the stored head, and the deferred head so far.
    fn replace_deferred_head(
        &self,
        file_key: FileKey,
        select_head: impl FnOnce(Slot, Option<DeferredHead>) -> Option<DeferredHead>,
    ) {
        let shard = self.roster.get_roster().get_directory_shard(file_key.directory);
        let _guard = self.shard_fingerprints[usize::from(shard.0)].lock();
        let (stored_slot, previous) = (self.get_slot(LogId::File(file_key)), self.get_deferred_head(file_key));
        let next = select_head(stored_slot, previous);
        if next != previous {
            let [previous, next] = [previous, next].map(|head| head.map(|head| (stored_slot, head)));
            let mut batch = WriteBatch::default();
            self.update_deferral(file_key, previous, next, &mut batch);
            self.environment.database.write(batch);
        }
    }

    /// Adds to `batch` the change from `previous` to `next`, each a stored slot and the deferred head above it. The
    /// caller holds the shard's lock.
    pub(crate) fn update_deferral(
        &self,
        file_key: FileKey,
        previous: Option<(Slot, DeferredHead)>,
        next: Option<(Slot, DeferredHead)>,
        batch: &mut WriteBatch,
    ) {
        let (database, log) = (&*self.environment.database, LogId::File(file_key));
        let shard = self.roster.get_roster().get_log_shard(log);
        let [old_slots, new_slots] =
            [previous, next].map(|deferral| deferral.map_or((0, 0), |(stored_slot, head)| (stored_slot, head.slot)));
        if old_slots.0 != new_slots.0 {
            SUPERSEDED_INDEX.update_slot(database, shard, log, (old_slots.0, new_slots.0), batch);
        }
        DEFERRED_INDEX.update_slot(database, shard, log, (old_slots.1, new_slots.1), batch);
        match next {
            Some((_, head)) => batch.put(DEFERRED_HEADS, file_key.to_bytes(), &head),
            None => batch.delete(DEFERRED_HEADS, file_key.to_bytes()),
        }
    }

    pub(crate) fn read_known_fingerprint(&self, range: LogRange) -> Fingerprint {
        if range.depth == 0 {
            return self.read_known_children(range).into_iter().sum();
        }
        let [stored, superseded, deferred] =
            self.read_indexes(range, |index| index.read_fingerprint(&*self.environment.database, range));
        stored.replace_heads(superseded, deferred)
    }

    pub(crate) fn read_known_children(&self, range: LogRange) -> Vec<Fingerprint> {
        let [stored, superseded, deferred] =
            self.read_indexes(range, |index| index.read_child_fingerprints(&*self.environment.database, range));
        let children = stored.into_iter().zip(superseded).zip(deferred);
        children.map(|((stored, superseded), deferred)| stored.replace_heads(superseded, deferred)).collect()
    }

    /// Reads the stored, superseded and deferred slots of `range` at one moment.
    fn read_indexes<T>(&self, range: LogRange, read_index: impl Fn(Index) -> T) -> [T; 3] {
        let _guard = self.shard_fingerprints[usize::from(range.shard.0)].lock();
        [STORED_INDEX, SUPERSEDED_INDEX, DEFERRED_INDEX].map(read_index)
    }
}
