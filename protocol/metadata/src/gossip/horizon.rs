//! Keeps the published view whole although the parts of old transactions are collected.
//!
//! A collected part no longer names the other logs of its transaction. So such a link counts as satisfied only once this peer
//! has *crossed* the horizon: it has synced all stored logs after the horizon's seal, and has dropped the entries that it
//! would show in place of a part from before the horizon.

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::checkpoints::Checkpoints;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Environment, Table, WriteBatch, wait_until};
use meshdrive_core::ids::{FileKey, RosterVersion, Version};
use meshdrive_core::interface::Consistency;
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Scope;
use meshdrive_roster::RosterStore;
use serde::{Deserialize, Serialize};

use crate::gossip::context::Context;
use crate::gossip::policy::Read;
use crate::gossip::view::HELD_LOGS;
use crate::gossip::visibility_filter::WATERMARKS;
use crate::gossip::{MetadataReader, ReadPolicy};

/// Its row with the empty key has the [`State`].
const HORIZON_STATE: Table = Table(153);
/// Maps a checkpoint and a file key to a part that has outdated a fallback of that log, and is later than the checkpoint.
const OUTDATED_FALLBACKS: Table = Table(154);
/// Laptops spread their syncs over this fraction of the retention period, unless a read needs one.
const SYNC_DELAY_DIVISOR: u32 = 32;
const MAX_SYNC_DELAY: Duration = Duration::from_secs(600);
/// How long a laptop tries to publish one log after its sync.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(10);
const SCAN_PAGE_LENGTH: usize = 256;

/// The roster versions are those of checkpoints.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct State {
    /// The roster branches that this peer had left. Another branch uses the versions again.
    branch_count: u32,
    /// The last complete sync began after this one.
    synced: RosterVersion,
    /// The horizon that this peer has crossed, and its seal.
    crossed: (RosterVersion, RosterVersion),
    /// Every part from before this one is in a stored head, unless the log is not stored. A lagging server lowers it.
    complete: RosterVersion,
    /// The value of `complete` after the sync in progress.
    next_complete: RosterVersion,
}

pub(crate) struct Horizon {
    environment: Environment,
    state: DiskMutex<State>,
    changes: Event,
}

impl Horizon {
    pub fn load(environment: Environment, roster: &RosterStore) -> Self {
        let branch_count = roster.count_discarded_branches();
        let stored = environment.database.get_value::<State>(HORIZON_STATE, &[]);
        let state = stored.filter(|state| state.branch_count == branch_count);
        let state = DiskMutex::new(state.unwrap_or(State { branch_count, ..State::default() }));
        Self { environment, state, changes: Event::new() }
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        let old_state = *state;
        update(&mut state);
        if *state != old_state {
            self.environment.database.put_value(HORIZON_STATE, [], &*state);
            self.changes.notify(usize::MAX);
        }
    }

    /// Returns the checkpoint after which this peer has last synced. It speaks of heads that are read after this call.
    pub fn get_synced_checkpoint(&self) -> RosterVersion {
        self.state.lock().synced
    }

    /// Returns whether this laptop may take heads from a server that has last synced after `checkpoint`.
    pub fn admit_server(&self, checkpoint: RosterVersion) -> bool {
        let is_admitted = checkpoint >= self.state.lock().crossed.1;
        if is_admitted {
            self.update_state(|state| {
                state.complete = state.complete.min(checkpoint);
                state.next_complete = state.next_complete.min(checkpoint);
            });
        }
        is_admitted
    }
}

impl Context {
    fn get_checkpoints(&self) -> Checkpoints {
        self.roster.get_roster().get_checkpoints(Scope::HashShards)
    }

    async fn wait_for_checkpoints(&self, condition: impl Fn(Checkpoints) -> bool) -> Checkpoints {
        let mut roster = self.roster.get_roster();
        while !condition(roster.get_checkpoints(Scope::HashShards)) {
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
        roster.get_checkpoints(Scope::HashShards)
    }

    /// Waits up to `timeout` until this peer has crossed the horizon of its present roster, and returns whether it has.
    pub async fn wait_for_crossing(&self, timeout: Duration) -> bool {
        let (horizon, deadline) = (self.get_checkpoints().get_horizon(), self.environment.get_time() + timeout);
        let has_crossed = || self.horizon.state.lock().crossed.0 >= horizon;
        self.wait_for_condition(&self.horizon.changes, deadline, has_crossed).await
    }

    /// Returns the next page of the file keys that begin the keys of `table`.
    pub fn list_table_keys(&self, table: Table, after: Option<FileKey>) -> Vec<FileKey> {
        let start = after.map(|file_key| [&file_key.to_bytes()[..], &[u8::MAX; 8]].concat());
        let start = start.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let rows = self.environment.database.scan(table, start, Bound::Unbounded, SCAN_PAGE_LENGTH);
        let mut file_keys =
            Vec::from_iter(rows.iter().filter_map(|(key, _)| Some(FileKey::from_bytes(*key.first_chunk()?))));
        file_keys.dedup();
        file_keys
    }
}

impl MetadataReader {
    pub(super) fn follow_checkpoints(self: &Arc<Self>) {
        self.context.environment.spawn(self.clone().sync_after_checkpoints());
        self.context.environment.spawn(self.clone().cross_horizons());
    }

    async fn sync_after_checkpoints(self: Arc<Self>) {
        let (context, horizon) = (&self.context, &self.context.horizon);
        loop {
            let synced = horizon.get_synced_checkpoint();
            context.wait_for_checkpoints(|checkpoints| checkpoints.get_last() > synced).await;
            if !context.is_server() {
                let retention = Duration::from_secs(context.roster.get_roster().retention_seconds);
                let delay = context.environment.generate_jitter((retention / SYNC_DELAY_DIVISOR).min(MAX_SYNC_DELAY));
                let urgency = context.wait_for_checkpoints(|checkpoints| checkpoints.get_seal() > synced);
                _ = context.environment.run_with_timeout(delay, urgency).await;
            }
            let checkpoint = context.get_checkpoints().get_last();
            horizon.update_state(|state| state.next_complete = checkpoint);
            self.source.sync_stored_heads(checkpoint).await;
            self.visit_logs(&[HELD_LOGS, WATERMARKS], async |file_key| self.note_outdated_fallbacks(file_key)).await;
            horizon.update_state(|state| (state.synced, state.complete) = (checkpoint, state.next_complete));
            if context.is_server() {
                let crossed = horizon.state.lock().crossed.0;
                context.collect_past_parts(crossed).await;
                context.consensus.recovery.collection_clock.observe_roster().await;
            } else {
                // A server does that by itself. A laptop would lose the held entries at a later horizon.
                self.visit_logs(&[HELD_LOGS], async |file_key| self.publish_head(file_key).await).await;
            }
        }
    }

    async fn visit_logs<F: Future<Output = ()>>(&self, tables: &[Table], visit: impl Fn(FileKey) -> F) {
        for &table in tables {
            let mut file_keys = self.context.list_table_keys(table, None);
            while let Some(&last_key) = file_keys.last() {
                for file_key in file_keys {
                    visit(file_key).await;
                    tokio::task::consume_budget().await;
                }
                file_keys = self.context.list_table_keys(table, Some(last_key));
            }
        }
    }

    async fn publish_head(&self, file_key: FileKey) {
        if let Some(entry) = self.view.intents.read_entry(file_key, self.view.get_version(file_key) + 1) {
            let read = Read::begin(&self.context.environment, ReadPolicy::new(Consistency::Local, PUBLICATION_TIMEOUT));
            self.view.publish_entries(vec![(file_key, &entry)], read).await;
        }
    }

    /// Returns whether a read of `file_key` may get a state from before `version`.
    fn has_fallback_below(&self, file_key: FileKey, version: Version) -> bool {
        self.view.get_version(file_key) < version
            || self.list_held_entries(file_key).iter().any(|entry| entry.version < version)
    }

    fn note_outdated_fallbacks(&self, file_key: FileKey) {
        let head = self.context.heads.get_head(LogId::File(file_key));
        // An intent may have committed before the checkpoint.
        let entry =
            head.as_ref().and_then(|head| head.get_intent().map(|intent| &intent.entry).or(head.entry.as_ref()));
        let part_version = entry.map_or(0, Entry::get_last_part_version);
        if self.has_fallback_below(file_key, part_version) {
            let key = [&self.context.horizon.state.lock().complete.to_be_bytes()[..], &file_key.to_bytes()].concat();
            self.context.environment.database.put_value(OUTDATED_FALLBACKS, key, &(file_key, part_version));
        }
    }

    async fn cross_horizons(self: Arc<Self>) {
        let (context, Horizon { state, changes, .. }) = (&self.context, &self.context.horizon);
        loop {
            let crossed = state.lock().crossed.0;
            let checkpoints = context.wait_for_checkpoints(|checkpoints| checkpoints.get_horizon() > crossed).await;
            let (horizon, seal) = (checkpoints.get_horizon(), checkpoints.get_seal());
            wait_until(changes, || (state.lock().synced >= seal).then_some(())).await;
            let database = &context.environment.database;
            let rows = database.iterate_prefix::<(FileKey, Version)>(OUTDATED_FALLBACKS, Vec::new());
            for (key, (file_key, version)) in rows.take_while(|(key, _)| key[..] < horizon.to_be_bytes()[..]) {
                self.drop_fallbacks_below(file_key, version);
                database.delete_value(OUTDATED_FALLBACKS, key);
                tokio::task::consume_budget().await;
            }
            context.horizon.update_state(|state| state.crossed = (horizon, seal));
        }
    }

    /// Makes reads of `file_key` wait until `version` or a later one is published and available.
    fn drop_fallbacks_below(&self, file_key: FileKey, version: Version) {
        // That version may have been aborted or undone.
        if self.view.intents.read_entry(file_key, version).is_none() {
            return;
        }
        if self.view.get_version(file_key) < version {
            self.view.clear_log(file_key);
            self.view.publish_stored(file_key);
        }
        if self.list_held_entries(file_key).iter().any(|entry| entry.version < version) {
            let mut batch = WriteBatch::default();
            self.visibility_filter.forget_log(file_key, &mut batch);
            self.context.environment.database.write(batch);
        }
    }
}
