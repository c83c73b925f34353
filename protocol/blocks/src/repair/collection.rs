//! Decides which replica references are no longer needed.
//!
//! A writer uses a receipt only in the two slots after one that was decided when it asked. So if a quorum shows head
//! `n` after a receipt was given, and slot `n + 2` is then decided, the history says for good whether it was used.
//! Clocks decide only when that question is asked.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::paxos::ConsensusError;
use meshdrive_core::content::Content;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::FileKey;
use meshdrive_core::record::{LogId, Record};

use crate::repair::history_search::{BLOCK_SUMMARIES, Fingerprint, HistoryIndexes};
use crate::repair::retention_states::{EvaluatedReference, ReceiptHorizon, RetentionState};
use crate::repair::{Repair, STEP_TIMEOUT};

/// A tree that no version names is kept for the retention period, but within these bounds. Its writer may be waiting
/// for other holders, and would have to ask for the receipts again.
const MIN_UNUSED_LIFETIME: Duration = Duration::from_secs(10);
const MAX_UNUSED_LIFETIME: Duration = Duration::from_secs(3600);
/// A purged tree is kept for this long, because the holders of the next version may still be applying a delta to it.
const MAX_PURGED_LIFETIME: Duration = Duration::from_secs(3600);
/// The second slot lets an appender collect its receipts while its predecessor's record is still undecided.
const RECEIPT_SLOT_COUNT: u64 = 2;

impl EvaluatedReference {
    /// Returns the content of `entry` if it is this tree.
    fn find_content<'a>(&self, entry: &'a Entry) -> Option<&'a Content> {
        entry.content.as_ref().filter(|content| content.root == self.reference.root)
    }

    /// Returns whether the tree is the newest version in `head`, and records that.
    pub fn match_head(&mut self, head: Option<&Record>) -> bool {
        self.expired_version = head.map_or(0, Record::get_expired_version);
        // Only the record after an intent shows whether it took effect.
        let intended_content = head.and_then(Record::get_intent).and_then(|intent| self.find_content(&intent.entry));
        self.intended_holders = intended_content.map(|content| content.holders.clone());
        let entry = head.and_then(|head| head.entry.as_ref()).filter(|entry| entry.version >= self.state.version);
        let newest = entry.and_then(|entry| Some((entry.version, self.find_content(entry)?)));
        self.is_newest = newest.is_some();
        if let Some((version, content)) = newest {
            let is_new = self.state == RetentionState { nonce: self.reference.nonce, ..RetentionState::default() };
            self.state.add_version(version, &content.list_tree_holders());
            self.state.restart_retention();
            if is_new {
                self.unchanged_state = self.state.clone();
            }
        }
        self.is_newest
    }

    /// Returns whether a version that this server has not seen may use the replica reference's receipts.
    pub fn is_open(&self) -> bool {
        !self.is_newest && self.state.horizon.is_none_or(|horizon| !horizon.is_closed)
    }

    /// Returns the version above which the history may name the tree without this server knowing.
    pub fn get_searched_version(&self) -> u64 {
        self.state.horizon.map_or(0, |horizon| horizon.searched_version).max(self.state.version)
    }
}

impl Repair {
    /// Makes this server forget what it has learned from the log of each undone head, whose slots and versions are used
    /// again. It releases nothing of a file for which `is_guarded` holds.
    pub fn follow_undone_heads(self: &Arc<Self>, is_guarded: impl Fn(FileKey) -> bool + Send + Sync + 'static) {
        _ = self.retention_states.release_guard.set(Box::new(is_guarded));
        let observer = Arc::downgrade(self);
        self.heads.add_undo_hook(Box::new(move |head, batch| {
            let Some(repair) = observer.upgrade() else { return };
            repair.retention_states.invalidate_loaded_states();
            repair.retention_states.delete_file_states(head.file_key, batch);
            repair.delete_undone_versions(head.file_key, batch);
            let (database, prefix) = (&repair.environment.database, head.file_key.to_bytes().to_vec());
            let summaries = database.iterate_prefix::<Vec<Fingerprint>>(BLOCK_SUMMARIES, prefix);
            summaries.for_each(|(key, _)| batch.delete(BLOCK_SUMMARIES, key));
        }));
        let observer = Arc::downgrade(self);
        self.heads.add_undo_observer(Box::new(move |head| {
            let Some(repair) = observer.upgrade() else { return };
            repair.retention_states.invalidate_loaded_states();
            repair.reported_files.lock().insert(head.file_key);
        }));
    }

    /// Fails unless the states of `references` rest on the drive's present history, and no undone save needs their trees.
    fn check_not_undone(
        &self,
        file_key: FileKey,
        references: &[&mut EvaluatedReference],
    ) -> Result<(), ConsensusError> {
        let is_valid = self.heads.is_verified(self.roster.get_roster().get_log_shard(LogId::File(file_key)))
            && references.iter().all(|evaluated| self.retention_states.is_current(evaluated))
            && !self.retention_states.release_guard.get().is_some_and(|is_guarded| is_guarded(file_key));
        is_valid.then_some(()).ok_or_else(|| ConsensusError::Unavailable(format!("file {file_key} may be undone")))
    }

    /// Brings the retention states of `references`, which belong to one file, up to date with its log.
    ///
    /// With `closes_horizons`, it decides the slots in which a save in flight could still use their receipts.
    pub(crate) async fn evaluate_references(
        &self,
        references: &mut [EvaluatedReference],
        closes_horizons: bool,
        history_indexes: &HistoryIndexes,
    ) -> Result<(), ConsensusError> {
        let (file_key, reference_count) = (references[0].reference.file_key, references.len());
        let log = LogId::File(file_key);
        let local_head = self.heads.get_head(log);
        let mut references: Vec<&mut EvaluatedReference> = references.iter_mut().collect();
        references.retain_mut(|evaluated| !evaluated.match_head(local_head.as_deref().map(|head| &**head)));
        let (mut open_references, mut expired_references): (Vec<_>, Vec<_>) =
            references.into_iter().partition(|evaluated| evaluated.is_open());
        expired_references.retain(|evaluated| self.is_expired(evaluated));
        // Only replica references with closed receipt horizons are archived, and no later save closes those of a file
        // that has stopped growing.
        let has_many_versions = !open_references.is_empty() && self.has_many_versions(file_key, reference_count);
        let is_archivable = |evaluated: &EvaluatedReference| {
            has_many_versions && self.retention_states.get_idle_duration(&evaluated.state) >= Some(MIN_UNUSED_LIFETIME)
        };
        // An intent that has outlasted a pass was left unsettled by its writer, and may be an acknowledged version.
        let find_due_slot = |evaluated: &EvaluatedReference| match evaluated.state.horizon? {
            horizon if closes_horizons || is_archivable(evaluated) || self.is_expired(evaluated) => {
                Some(horizon.last_usable_slot)
            }
            _ => local_head.as_ref().filter(|_| evaluated.intended_holders.is_some()).map(|head| head.slot + 1),
        };
        if let Some(last_slot) = open_references.iter().filter_map(|evaluated| find_due_slot(evaluated)).max() {
            self.check_not_undone(file_key, &open_references)?;
            self.check_caught_up(log)?;
            for slot in last_slot.saturating_sub(RECEIPT_SLOT_COUNT - 1)..=last_slot {
                self.consensus.proposer.fill_slot(log, slot, STEP_TIMEOUT).await?;
            }
        }
        // A version may name the tree before the receipt horizon closes, and repair has to know that. For a save that
        // may have succeeded a moment ago, the local head is too old.
        let (slot, version) = (self.heads.get_slot(log), local_head.map_or(0, |head| head.get_version()));
        let is_waiting = |state: &RetentionState| {
            state.version > 0
                && state.idle_since.is_some()
                && state
                    .horizon
                    .is_some_and(|horizon| slot < horizon.last_usable_slot && version <= horizon.searched_version)
        };
        if expired_references.is_empty() && open_references.iter().all(|evaluated| is_waiting(&evaluated.state)) {
            return Ok(());
        }
        self.check_caught_up(log)?;
        let start_time = self.environment.get_time();
        let head = self.consensus.reader.read_latest(log, STEP_TIMEOUT).await?.head;
        let read_duration = self.environment.get_time() - start_time;
        let head: Option<&Record> = head.as_deref().map(|head| &**head);
        self.search_history(file_key, head.map_or(0, Record::get_version), &mut open_references, history_indexes)
            .await?;
        open_references.iter_mut().for_each(|evaluated| self.advance_horizon(evaluated, head));
        let mut references: Vec<_> = open_references.into_iter().chain(expired_references).collect();
        self.check_not_undone(file_key, &references)?;
        for evaluated in &mut references {
            evaluated.is_releasable = !evaluated.match_head(head)
                && evaluated.intended_holders.is_none()
                && !evaluated.is_open()
                && self.is_expired(evaluated);
        }
        let is_log_busy = self.is_log_busy(&references, read_duration);
        references.retain(|evaluated| evaluated.is_releasable && evaluated.state.version > 0);
        if let Some(content) = head.and_then(|head| head.entry.as_ref()?.content.as_ref())
            && content.has_delta()
            && !references.is_empty()
            && self.depends_on_predecessors(file_key, content).await
        {
            references.iter_mut().for_each(|evaluated| evaluated.is_releasable = false);
            return Ok(());
        }
        self.expire_versions(file_key, head, references, is_log_busy).await
    }

    /// Fails if this server is an acceptor of `log` that is catching up. The shard then probably has no quorum, and the pass
    /// would wait for a timeout on each of its files.
    fn check_caught_up(&self, log: LogId) -> Result<(), ConsensusError> {
        let shard = self.roster.get_roster().get_log_shard(log);
        match self.consensus.recovery.is_catching_up(shard) {
            true => Err(ConsensusError::Unavailable(format!("shard {shard} is catching up"))),
            false => Ok(()),
        }
    }

    /// `head` comes from a quorum read that began after the replica reference was read, and the history is searched up
    /// to it.
    fn advance_horizon(&self, evaluated: &mut EvaluatedReference, head: Option<&Record>) {
        if evaluated.match_head(head) {
            return;
        }
        let head_slot = head.map_or(0, |head| head.slot);
        let earlier_horizon = evaluated.state.horizon.filter(|_| evaluated.intended_holders.is_none());
        let last_usable_slot =
            earlier_horizon.map_or(head_slot + RECEIPT_SLOT_COUNT, |horizon| horizon.last_usable_slot);
        let searched_version = head.map_or(0, Record::get_version);
        evaluated.state.horizon =
            Some(ReceiptHorizon { last_usable_slot, searched_version, is_closed: head_slot >= last_usable_slot });
        evaluated.state.idle_since.get_or_insert(self.retention_states.get_uptime());
    }

    /// Returns whether the tree of `evaluated` has been idle for its whole lifetime, or its version has expired.
    pub(crate) fn is_expired(&self, evaluated: &EvaluatedReference) -> bool {
        let idle_duration = self.retention_states.get_idle_duration(&evaluated.state);
        idle_duration.is_some_and(|idle_duration| idle_duration >= self.get_lifetime(evaluated))
    }

    pub(crate) fn get_lifetime(&self, evaluated: &EvaluatedReference) -> Duration {
        let (EvaluatedReference { reference, state, .. }, retention) = (evaluated, self.get_retention());
        if state.version == 0 {
            retention.clamp(MIN_UNUSED_LIFETIME, MAX_UNUSED_LIFETIME)
        } else if state.version <= evaluated.expired_version {
            Duration::ZERO
        } else if self.roster.get_roster().is_purged(reference.file_key, reference.root, state.version) {
            retention.min(MAX_PURGED_LIFETIME)
        } else {
            retention
        }
    }

    pub(crate) fn get_retention(&self) -> Duration {
        Duration::from_secs(self.roster.get_roster().retention_seconds)
    }
}
