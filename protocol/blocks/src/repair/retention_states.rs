//! What earlier passes learned about each replica reference, and the uptime clock that retention is counted on.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meshdrive_core::codec::encode;
use meshdrive_core::content::Holder;
use meshdrive_core::environment::{Environment, MonotonicTime, Table, WriteBatch};
use meshdrive_core::ids::{BootId, FileKey, Slot, Version};
use serde::{Deserialize, Serialize};

use crate::transfer::ReplicaReference;

/// Maps a file key and a tree root to a [`RetentionState`].
const RETENTION_STATES: Table = Table(90);
/// One row: the uptime, summed over all starts.
const UPTIME: Table = Table(91);
/// A new clock starts here, so that a new server can date a copied tree as idle since before its own first start.
const INITIAL_UPTIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
/// The boot ID of a holder that must be asked before it counts.
pub(crate) const UNCONFIRMED: BootId = BootId(0);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RetentionState {
    /// The nonce of the replica reference that `horizon` applies to. A new receipt or copy changes it.
    pub nonce: u64,
    /// The newest version known to name the tree, or 0.
    pub version: Version,
    /// The servers that may hold the tree, each with the boot ID under which it said so for `version`.
    pub holders: Vec<Holder>,
    /// The uptime at which the tree was first seen not to be the file's newest version.
    pub idle_since: Option<Duration>,
    pub horizon: Option<ReceiptHorizon>,
}

/// Bounds the records that can still use the replica reference's receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReceiptHorizon {
    /// The last slot in which a writer can use them.
    pub last_usable_slot: Slot,
    /// The history up to this version has been searched for the tree.
    pub searched_version: Version,
    /// Whether that search covered `last_usable_slot`.
    pub is_closed: bool,
}

impl RetentionState {
    /// Records that the decided `version` names the tree, with the receipts of `holders`.
    pub fn add_version(&mut self, version: Version, holders: &[Holder]) {
        if version > self.version {
            self.version = version;
            self.restart_retention();
            // A holder of an earlier version may release the tree when that version expires.
            self.holders.iter_mut().for_each(|holder| holder.boot_id = UNCONFIRMED);
            holders.iter().for_each(|&holder| self.set_holder(holder));
        }
    }

    pub fn restart_retention(&mut self) {
        self.idle_since = None;
        self.horizon.take_if(|horizon| horizon.is_closed);
    }

    /// Replaces what is known of the server of `holder`. A holder without stripes is forgotten.
    pub fn set_holder(&mut self, holder: Holder) {
        match self.holders.iter_mut().find(|other| other.peer == holder.peer) {
            Some(other) => *other = holder,
            None => self.holders.push(holder),
        }
        self.holders.retain(|holder| holder.stripes.0 != 0);
    }
}

/// A replica reference on its way through one pass.
pub(crate) struct EvaluatedReference {
    pub reference: ReplicaReference,
    pub state: RetentionState,
    /// The value that needs no write: the stored one, or one that follows from the file's head alone.
    pub unchanged_state: RetentionState,
    /// The version in the stored state.
    pub stored_version: Version,
    /// Whether the tree is the file's newest version.
    pub is_newest: bool,
    /// The holders in the file's head, if that is an unsettled intent that names the tree.
    pub intended_holders: Option<Vec<Holder>>,
    /// The newest expired version in the file's head.
    pub expired_version: Version,
    /// Whether a quorum read in this pass has shown that no version needs the tree, or ever will.
    pub is_releasable: bool,
    /// The count of undone heads when `state` was loaded.
    undo_count: u64,
}

pub(crate) struct RetentionStateTable {
    environment: Environment,
    uptime_at_start: Duration,
    start_time: MonotonicTime,
    undo_count: AtomicU64,
    /// Tells whether a file has an undone save whose content only the replica references retain so far.
    pub release_guard: OnceLock<Box<dyn Fn(FileKey) -> bool + Send + Sync>>,
}

fn build_key(reference: &ReplicaReference) -> Vec<u8> {
    encode(&(reference.file_key, reference.root))
}

impl RetentionStateTable {
    pub fn open(environment: Environment) -> Self {
        let is_new = environment.database.scan_prefix::<RetentionState>(RETENTION_STATES, &[], None, 1).is_empty();
        let uptime_at_start = environment.database.get_value(UPTIME, &[]).unwrap_or_default();
        let uptime_at_start = if is_new { INITIAL_UPTIME.max(uptime_at_start) } else { uptime_at_start };
        environment.database.put_value(UPTIME, [], &uptime_at_start);
        let (undo_count, release_guard) = Default::default();
        Self { start_time: environment.get_time(), environment, uptime_at_start, undo_count, release_guard }
    }

    /// Returns how long this server has run, plus a constant. A crash, a suspend or an old disk can only make it too low.
    pub fn get_uptime(&self) -> Duration {
        self.uptime_at_start + (self.environment.get_time() - self.start_time)
    }

    pub fn store_uptime(&self) {
        self.environment.database.put_value(UPTIME, [], &self.get_uptime());
    }

    /// Returns how long the tree of `state` has not been the file's newest version.
    pub fn get_idle_duration(&self, state: &RetentionState) -> Option<Duration> {
        state.idle_since.map(|since| self.get_uptime().saturating_sub(since))
    }

    pub fn load_retention_state(&self, reference: ReplicaReference) -> EvaluatedReference {
        let undo_count = self.undo_count.load(Ordering::SeqCst);
        let mut state: RetentionState =
            self.environment.database.get_value(RETENTION_STATES, &build_key(&reference)).unwrap_or_default();
        if state.nonce != reference.nonce {
            // Only a newer version restarts the retention of a version. If copies did, holders that ask each other for
            // a tree that has expired elsewhere would keep it forever.
            let idle_since = state.idle_since.filter(|_| state.version > 0);
            state = RetentionState { nonce: reference.nonce, idle_since, horizon: None, ..state };
        }
        let unchanged_state = state.clone();
        EvaluatedReference {
            reference,
            stored_version: state.version,
            state,
            unchanged_state,
            is_newest: false,
            intended_holders: None,
            expired_version: 0,
            is_releasable: false,
            undo_count,
        }
    }

    pub fn store_retention_state(&self, evaluated: &EvaluatedReference) {
        if evaluated.state != evaluated.unchanged_state {
            self.write_retention_state(evaluated);
        }
    }

    /// Like [`Self::store_retention_state`], also if the state seems unchanged.
    pub fn write_retention_state(&self, evaluated: &EvaluatedReference) {
        if self.is_current(evaluated) {
            self.environment.database.put_value(RETENTION_STATES, build_key(&evaluated.reference), &evaluated.state);
        }
    }

    /// Takes over what another holder says: that `version` names the tree, and has been idle for `idle_duration`.
    ///
    /// Unless `is_new_reference`, other servers may count on this one, so the tree's remaining retention can only grow.
    pub fn adopt_version(
        &self,
        state: &mut RetentionState,
        version: Version,
        idle_duration: Option<Duration>,
        is_new_reference: bool,
    ) {
        let idle_since = idle_duration.map(|duration| self.get_uptime().saturating_sub(duration));
        if is_new_reference {
            *state = RetentionState { version, idle_since, ..RetentionState::default() };
        } else {
            state.add_version(version, &[]);
            match state.idle_since.zip(idle_since) {
                Some((own, requested)) => state.idle_since = Some(own.max(requested)),
                None => state.restart_retention(),
            }
        }
    }

    /// Returns whether no head has been undone since `evaluated` was loaded.
    pub fn is_current(&self, evaluated: &EvaluatedReference) -> bool {
        evaluated.undo_count == self.undo_count.load(Ordering::SeqCst)
    }

    /// Makes [`Self::is_current`] false for all that is loaded.
    pub fn invalidate_loaded_states(&self) {
        self.undo_count.fetch_add(1, Ordering::SeqCst);
    }

    /// Deletes the retention states of `file_key` in `batch`.
    pub fn delete_file_states(&self, file_key: FileKey, batch: &mut WriteBatch) {
        let rows = self.environment.database.iterate_prefix::<RetentionState>(RETENTION_STATES, encode(&file_key));
        rows.for_each(|(key, _)| batch.delete(RETENTION_STATES, key));
    }

    pub fn delete_retention_state(&self, reference: &ReplicaReference) {
        self.environment.database.delete_value(RETENTION_STATES, build_key(reference));
    }
}
