//! Syncs the stored logs after each checkpoint, and then crosses its [horizon](super::horizon).

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::checkpoints::Checkpoints;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Table, wait_until};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Version};
use meshdrive_core::interface::Consistency;
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Scope;

use crate::gossip::context::Context;
use crate::gossip::policy::Read;
use crate::gossip::view::HELD_LOGS;
use crate::gossip::watermarks::WATERMARKS;
use crate::gossip::{MetadataReader, ReadPolicy};

/// Maps a checkpoint and a file key to a part that has outdated a fallback of that log, and is later than the checkpoint.
const OUTDATED_FALLBACKS: Table = Table(154);
/// Laptops spread their syncs over this fraction of the retention period, unless a read needs one.
const SYNC_DELAY_DIVISOR: u32 = 32;
const MAX_SYNC_DELAY: Duration = Duration::from_secs(600);
/// How long a laptop tries to publish one log after its sync.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(10);
const SCAN_PAGE_LENGTH: usize = 256;

impl Context {
    async fn wait_for_checkpoints(&self, scope: Scope, condition: impl Fn(Checkpoints) -> bool) -> Checkpoints {
        let mut roster = self.roster.get_roster();
        while !condition(roster.get_checkpoints(scope)) {
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
        roster.get_checkpoints(scope)
    }

    /// Waits up to `timeout` until this peer has crossed the horizon of `scope` in its present roster, and returns whether it has.
    pub async fn wait_for_crossing(&self, scope: Scope, timeout: Duration) -> bool {
        let horizon = self.roster.get_roster().get_checkpoints(scope).get_horizon();
        let has_crossed = || self.horizon.get_state(scope).crossed.0 >= horizon;
        self.wait_for_condition(&self.horizon.changes, self.environment.get_time() + timeout, has_crossed).await
    }

    /// Calls `visit` for each file key of `scope` that begins a key of `table`.
    pub async fn visit_logs<F: Future<Output = ()>>(&self, scope: Scope, table: Table, visit: impl Fn(FileKey) -> F) {
        let roster = self.roster.get_roster();
        let volume = match scope {
            Scope::HashShards => None,
            Scope::Home(shard) => roster.get_shard_volume(shard).map(|volume| volume.id),
        };
        // The keys of a volume are adjacent, and its root directory has the first.
        let directory = volume.map_or(DirectoryId::ROOT, DirectoryId::for_volume_root);
        let mut start = Bound::Included(FileKey { directory, name_hash: NameHash([0; _]) }.to_bytes().to_vec());
        loop {
            let rows = self.environment.database.scan(
                table,
                start.as_ref().map(Vec::as_slice),
                Bound::Unbounded,
                SCAN_PAGE_LENGTH,
            );
            let mut file_keys =
                Vec::from_iter(rows.iter().filter_map(|(key, _)| Some(FileKey::from_bytes(*key.first_chunk()?))));
            file_keys.dedup();
            file_keys.retain(|file_key| volume.is_none() || file_key.directory.get_volume_id() == volume);
            let Some(last_key) = file_keys.last() else { return };
            start = Bound::Excluded([&last_key.to_bytes()[..], &[u8::MAX; 8]].concat());
            for file_key in file_keys {
                if self.get_scope(file_key.directory) == scope {
                    visit(file_key).await;
                }
                tokio::task::consume_budget().await;
            }
        }
    }
}

impl MetadataReader {
    pub(super) fn follow_checkpoints(self: &Arc<Self>) {
        self.context.environment.spawn(self.clone().follow_scopes());
    }

    /// Starts the tasks of each scope at its first checkpoint.
    async fn follow_scopes(self: Arc<Self>) {
        let (Context { environment, roster: store, .. }, mut followed_scopes) = (&*self.context, BTreeSet::new());
        loop {
            let roster = store.get_roster();
            for &scope in roster.checkpoints.keys().filter(|&&scope| followed_scopes.insert(scope)) {
                environment.spawn(self.clone().sync_after_checkpoints(scope));
                environment.spawn(self.clone().cross_horizons(scope));
            }
            store.wait_for_version(roster.version + 1).await;
        }
    }

    async fn sync_after_checkpoints(self: Arc<Self>, scope: Scope) {
        let (context, horizon) = (&self.context, &self.context.horizon);
        loop {
            let synced = horizon.get_synced_checkpoint(scope);
            context.wait_for_checkpoints(scope, |checkpoints| checkpoints.get_last() > synced).await;
            if !context.is_server() {
                let retention = Duration::from_secs(context.roster.get_roster().retention_seconds);
                let delay = context.environment.generate_jitter((retention / SYNC_DELAY_DIVISOR).min(MAX_SYNC_DELAY));
                let urgency = context.wait_for_checkpoints(scope, |checkpoints| checkpoints.get_seal() > synced);
                _ = context.environment.run_with_timeout(delay, urgency).await;
            }
            let checkpoint = context.roster.get_roster().get_checkpoints(scope).get_last();
            horizon.update_state(scope, |state| state.next_complete = checkpoint);
            self.source.sync_stored_heads(scope, checkpoint).await;
            for table in [HELD_LOGS, WATERMARKS] {
                context.visit_logs(scope, table, async |file_key| self.note_outdated_fallbacks(scope, file_key)).await;
            }
            horizon.update_state(scope, |state| (state.synced, state.complete) = (checkpoint, state.next_complete));
            if context.is_server() {
                context.collect_past_parts(scope, horizon.get_state(scope).crossed.0).await;
                context.consensus.recovery.observe_roster().await;
            } else {
                // A server does that by itself. A laptop would lose the held entries at a later horizon.
                context.visit_logs(scope, HELD_LOGS, async |file_key| self.publish_head(file_key).await).await;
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

    fn note_outdated_fallbacks(&self, scope: Scope, file_key: FileKey) {
        let head = self.context.heads.get_head(LogId::File(file_key));
        // An intent may have committed before the checkpoint.
        let entry =
            head.as_ref().and_then(|head| head.get_intent().map(|intent| &intent.entry).or(head.entry.as_ref()));
        let part_version = entry.map_or(0, Entry::get_last_part_version);
        if self.has_fallback_below(file_key, part_version) {
            let key =
                [&self.context.horizon.get_state(scope).complete.to_be_bytes()[..], &file_key.to_bytes()].concat();
            self.context.environment.database.put_value(OUTDATED_FALLBACKS, key, &(file_key, part_version));
        }
    }

    async fn cross_horizons(self: Arc<Self>, scope: Scope) {
        let (context, get_state) = (&self.context, || self.context.horizon.get_state(scope));
        loop {
            let crossed = get_state().crossed.0;
            let checkpoints =
                context.wait_for_checkpoints(scope, |checkpoints| checkpoints.get_horizon() > crossed).await;
            let (horizon, seal) = (checkpoints.get_horizon(), checkpoints.get_seal());
            wait_until(&context.horizon.changes, || (get_state().synced >= seal).then_some(())).await;
            let database = &context.environment.database;
            let rows = database.iterate_prefix::<(FileKey, Version)>(OUTDATED_FALLBACKS, Vec::new());
            for (key, (file_key, version)) in rows.take_while(|(key, _)| key[..] < horizon.to_be_bytes()[..]) {
                if context.get_scope(file_key.directory) == scope {
                    self.drop_fallbacks_below(file_key, version);
                    database.delete_value(OUTDATED_FALLBACKS, key);
                }
                tokio::task::consume_budget().await;
            }
            context.horizon.update_state(scope, |state| state.crossed = (horizon, seal));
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
            self.visibility_filter.end_fallbacks(file_key, version);
        }
    }
}
