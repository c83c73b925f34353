//! Checks the records of a drive whose servers go back to backups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshdrive_consensus::heads::UndoneHead;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{FileKey, PeerId, RecordHash, RequestId, Slot, Version};
use meshdrive_core::record::{LogId, Record};
use meshdrive_core::roster::Roster;
use parking_lot::Mutex;

use crate::Services;
use crate::checker::{CheckResult, Checker, ensure};
use crate::faults::may_lose_records;

/// A record, or the empty log at slot 0.
pub type Position = (Slot, RecordHash);
const EMPTY_LOG: Position = (0, RecordHash::EMPTY_LOG);

pub fn get_position(head: Option<&CertifiedRecord>) -> Position {
    head.map_or(EMPTY_LOG, |head| (head.slot, head.compute_hash()))
}

#[derive(Default)]
pub struct History {
    /// Every record that a peer has had as a head.
    records: BTreeMap<RecordHash, Record>,
    /// How often a quorum has been rolled back.
    pub restore_count: u32,
    /// The servers that have lost state, and have not caught up since.
    rolled_back_servers: BTreeSet<PeerId>,
    /// The highest record of each log whose save began after the last restore.
    saved_records: BTreeMap<FileKey, Position>,
    /// The saves that the servers' disks must have, also if they are from a backup.
    pub stored_saves: BTreeSet<(FileKey, Position)>,
    /// The highest head of each log that a peer has had in each epoch.
    epoch_tips: BTreeMap<(EpochId, FileKey), Position>,
    /// Each version that a peer has read from the history in each epoch, with that peer.
    read_versions: BTreeMap<(EpochId, FileKey, Version), (PeerId, Entry)>,
    /// The last head that each peer has stored.
    last_heads: BTreeMap<(PeerId, FileKey), Position>,
    /// The heads that each peer has had since its start, without their ancestors and those that it has handed over.
    held_records: BTreeMap<(PeerId, FileKey), BTreeSet<Position>>,
}

impl History {
    fn is_ancestor(&self, ancestor: Position, (mut slot, mut hash): Position) -> bool {
        while slot > ancestor.0 {
            (slot, hash) = (slot - 1, self.records[&hash].previous_hash);
        }
        (slot, hash) == ancestor
    }

    fn is_on_one_chain(&self, first: Position, second: Position) -> bool {
        self.is_ancestor(first, second) || self.is_ancestor(second, first)
    }

    pub fn list_file_keys(&self) -> BTreeSet<FileKey> {
        self.records.values().filter_map(Record::get_file_key).collect()
    }

    /// Returns whether a quorum of some generation would be rolled back, if `server` were too.
    pub fn exceeds_fault_bound(&self, roster: &Roster, server: PeerId) -> bool {
        let sets = roster.iterate_shards().flat_map(|(_, shard)| &shard.generations);
        // A home's founder decides no record of a file.
        sets.filter(|set| set.acceptors.len() > 1)
            .any(|set| may_lose_records(roster, set, |id| id == server || self.rolled_back_servers.contains(&id)))
    }

    pub fn add_rollback(&mut self, roster: &Roster, server: PeerId) {
        if self.exceeds_fault_bound(roster, server) {
            self.restore_count += 1;
            self.saved_records.clear();
            self.stored_saves.clear();
        }
        self.rolled_back_servers.insert(server);
    }

    /// Returns whether each server has caught up since it lost state.
    pub fn has_no_rollbacks(&self) -> bool {
        self.rolled_back_servers.is_empty()
    }

    pub fn remove_rollback(&mut self, server: PeerId) {
        self.rolled_back_servers.remove(&server);
    }

    pub fn get_saved_record(&self, file_key: FileKey) -> Position {
        self.saved_records.get(&file_key).copied().unwrap_or(EMPTY_LOG)
    }

    /// Records that the call with `request_id`, which began after the last restore, has returned success.
    pub fn add_save(&mut self, request_id: RequestId) -> CheckResult {
        let records = self.records.iter().filter(|(_, record)| record.request_id == request_id);
        let records =
            Vec::from_iter(records.filter_map(|(&hash, record)| Some((record.get_file_key()?, (record.slot, hash)))));
        for (file_key, position) in records {
            let saved = self.get_saved_record(file_key);
            ensure!(
                self.is_on_one_chain(saved, position),
                SavesOutlastRestores,
                "the save in slot {} of {file_key:?} does not follow the one in slot {}",
                position.0,
                saved.0
            );
            self.saved_records.insert(file_key, saved.max(position));
            self.stored_saves.insert((file_key, position));
        }
        Ok(())
    }

    /// Returns the records of `stored_saves` from which `head` of `file_key` descends.
    pub fn list_stored_ancestors(&self, file_key: FileKey, head: Position) -> Vec<Record> {
        let saves = self.stored_saves.iter().filter(|&&(key, save)| key == file_key && self.is_ancestor(save, head));
        saves.map(|(_, (_, hash))| self.records[hash].clone()).collect()
    }

    /// Checks `head`, which a quorum has shown after the save of `saved`.
    pub fn check_latest_head(&self, file_key: FileKey, saved: Position, head: Position) -> CheckResult {
        ensure!(
            self.is_ancestor(saved, head),
            SavesOutlastRestores,
            "the head in slot {} of {file_key:?} does not descend from the save in slot {}",
            head.0,
            saved.0
        );
        Ok(())
    }

    /// Records a head of `peer`, whose heads belong to `epoch` if that is known.
    fn add_head(&mut self, peer: PeerId, epoch: Option<EpochId>, head: &CertifiedRecord) -> CheckResult {
        let (Some(file_key), position) = (head.get_file_key(), get_position(Some(head))) else { return Ok(()) };
        tracing::debug!(%peer, ?file_key, ?position, ?epoch, "head");
        self.records.insert(position.1, head.signed.record.clone());
        self.remove_ancestors(peer, file_key, position);
        self.last_heads.insert((peer, file_key), position);
        self.held_records.entry((peer, file_key)).or_default().insert(position);
        let Some(epoch) = epoch else { return Ok(()) };
        let tip = self.epoch_tips.get(&(epoch, file_key)).copied().unwrap_or(EMPTY_LOG);
        ensure!(
            self.is_on_one_chain(tip, position),
            EpochsHaveOneHistory,
            "peer {peer} has {position:?} of {file_key:?} in epoch {epoch}, which also has {tip:?}"
        );
        self.epoch_tips.insert((epoch, file_key), tip.max(position));
        Ok(())
    }

    /// Records `entries`, which `peer` has read from the history of `file_key` in `epoch`.
    pub fn add_read_versions(
        &mut self,
        peer: PeerId,
        (epoch, file_key): (EpochId, FileKey),
        entries: Vec<Entry>,
    ) -> CheckResult {
        // The peer was right to keep a head whose version the history has.
        if let Some(held) = self.held_records.get_mut(&(peer, file_key)).filter(|held| held.len() > 1) {
            let head = self.last_heads[&(peer, file_key)];
            let is_read =
                |hash: &RecordHash| self.records[hash].entry.as_ref().is_some_and(|entry| entries.contains(entry));
            held.retain(|position| *position == head || !is_read(&position.1));
        }
        for entry in entries {
            let (version, request_id) = (entry.version, entry.request_id);
            let (other_peer, expected) = self.read_versions.entry((epoch, file_key, version)).or_insert((peer, entry));
            ensure!(
                request_id == expected.request_id,
                EpochsHaveOneHistory,
                "peers {other_peer} and {peer} read different entries as version {version} of {file_key:?} in epoch {epoch}"
            );
        }
        Ok(())
    }

    fn remove_ancestors(&mut self, peer: PeerId, file_key: FileKey, position: Position) {
        let mut held = self.held_records.remove(&(peer, file_key)).unwrap_or_default();
        held.retain(|&record| !self.is_ancestor(record, position));
        self.held_records.insert((peer, file_key), held);
    }

    fn add_undone_head(&mut self, peer: PeerId, &UndoneHead { file_key, record, .. }: &UndoneHead) -> CheckResult {
        let position = get_position(Some(record));
        tracing::info!(%peer, ?file_key, ?position, "undone");
        ensure!(
            self.restore_count > 0,
            OnlyRestoresUndoRecords,
            "peer {peer} drops {position:?} of {file_key:?}, although no quorum was rolled back"
        );
        self.remove_ancestors(peer, file_key, position);
        Ok(())
    }

    /// Returns the logs in which a peer has replaced a head by one that does not descend from it, and has not reported that.
    pub fn list_logs_with_dropped_heads(&self) -> Vec<(PeerId, FileKey)> {
        self.held_records.iter().filter(|(_, held)| held.len() > 1).map(|(&log, _)| log).collect()
    }

    /// Returns the heads of `file_key` that a peer has dropped silently, and that `head` does not descend from.
    pub fn list_dropped_records(&self, file_key: FileKey, head: Position) -> Vec<(PeerId, Record)> {
        let rows = self.held_records.iter().filter(|((_, key), _)| *key == file_key);
        let held = rows.flat_map(|(&(peer, _), positions)| positions.iter().map(move |&position| (peer, position)));
        let dropped = held.filter(|&(_, position)| !self.is_ancestor(position, head));
        dropped.map(|(peer, (_, hash))| (peer, self.records[&hash].clone())).collect()
    }
}

/// Gives the violations of a [`History`] to the schedule's checker.
pub struct HistoryChecker {
    pub history: Mutex<History>,
    checker: Arc<Checker>,
}

impl HistoryChecker {
    pub fn new(checker: Arc<Checker>) -> Arc<Self> {
        Arc::new(Self { history: Mutex::default(), checker })
    }

    pub fn check(&self, update: impl FnOnce(&mut History) -> CheckResult) {
        let result = update(&mut self.history.lock());
        self.checker.check(|_| result);
    }

    /// Follows the heads of a peer that has just started.
    pub fn watch_peer(self: &Arc<Self>, services: &Services) {
        let (peer, heads, roster) = (services.environment.peer_id, &services.heads, Arc::downgrade(&services.roster));
        self.history.lock().held_records.retain(|&(holder, _), _| holder != peer);
        let (this, weak_heads) = (self.clone(), Arc::downgrade(heads));
        let add_head = move |head: &Arc<CertifiedRecord>| {
            let shard = roster.upgrade().map(|roster| roster.get_roster().get_log_shard(head.log));
            let epoch = weak_heads.upgrade().zip(shard).and_then(|(heads, shard)| heads.get_history_epoch(shard));
            this.checker.add_count("heads in local epochs", epoch.is_some_and(EpochId::is_local).into());
            this.check(|history| history.add_head(peer, epoch, head));
        };
        let file_keys = self.history.lock().list_file_keys();
        file_keys
            .into_iter()
            .filter_map(|file_key| heads.get_head(LogId::File(file_key)))
            .for_each(|head| add_head(&head));
        heads.add_observer(Box::new(add_head));
        let this = self.clone();
        heads.add_undo_observer(Box::new(move |undone| {
            this.checker.add_count("undone heads", 1);
            this.check(|history| history.add_undone_head(peer, undone));
        }));
    }
}
