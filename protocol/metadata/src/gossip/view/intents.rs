//! Finds out whether an intent has taken effect, and so which entry of a head is the newest.

use std::sync::Arc;

use futures::{StreamExt, stream};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::record::{Intent, LogId, Record, RecordKind};

use crate::gossip::context::Context;
use crate::gossip::messages::Coverage;
use crate::gossip::policy::Read;
use crate::gossip::source::HeadSource;

/// Most quorum reads in flight for one read's missing parts.
pub(super) const MAX_CONCURRENT_FETCHES: usize = 64;

/// Returns the versions that the transaction of `entry` adds to other logs.
pub(crate) fn iterate_other_parts(entry: &Entry) -> impl Iterator<Item = (FileKey, Version)> {
    entry.transaction.iter().flat_map(|transaction| transaction.other_parts.iter().copied())
}

/// Returns the version of `head` if its intent, where it has one, takes effect.
pub(crate) fn get_highest_version(head: &Record) -> Version {
    head.get_intent().map_or(head.get_version(), |intent| intent.entry.version)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum LocalOutcome {
    /// Holds whether the transaction committed.
    Decided(bool),
    /// The local head of this log is before the deciding slot.
    Pending(FileKey),
    /// The local primary head is past the deciding slot.
    Overwritten,
}

pub(crate) struct Intents {
    pub context: Arc<Context>,
    pub source: Arc<dyn HeadSource>,
}

impl Intents {
    fn read_outcome(&self, entry: &Entry) -> Option<bool> {
        self.context.read_outcome(entry.transaction.as_ref()?.id)
    }

    /// Stores the outcome of the transaction of `entry`, if it has one. Returns whether the outcome was unknown.
    pub fn record_outcome(&self, entry: &Entry, is_committed: bool) -> bool {
        let Some(transaction) = entry.transaction.as_ref().filter(|_| self.read_outcome(entry).is_none()) else {
            return false;
        };
        self.context.store_outcome(transaction.id, is_committed);
        true
    }

    fn find_local_outcome(&self, intent: &Intent) -> LocalOutcome {
        if let Some(is_committed) = self.read_outcome(&intent.entry) {
            return LocalOutcome::Decided(is_committed);
        }
        let head = self.context.heads.get_head(LogId::File(intent.primary));
        match head.as_ref().filter(|head| head.slot >= intent.primary_slot) {
            None => LocalOutcome::Pending(intent.primary),
            Some(head) if intent.is_committed_by(head) => LocalOutcome::Decided(true),
            Some(head) if let Some(parent) = intent.find_parent_intent(head) => self.find_local_outcome(parent),
            Some(head) if head.slot == intent.primary_slot || intent.is_aborted_by(head) => {
                self.record_outcome(&intent.entry, false);
                LocalOutcome::Decided(false)
            }
            Some(_) => LocalOutcome::Overwritten,
        }
    }

    /// Returns the newest entry of `head` that is known here to have taken effect.
    pub fn get_decided_entry<'a>(&self, head: &'a Record) -> Option<&'a Entry> {
        let intent = head.get_intent().filter(|intent| self.find_local_outcome(intent) == LocalOutcome::Decided(true));
        intent.map(|intent| &intent.entry).or(head.entry.as_ref())
    }

    pub fn get_decided_version(&self, head: &Record) -> Version {
        self.get_decided_entry(head).map_or(0, |entry| entry.version)
    }

    /// Updates the primary heads of the pending ones among `intents`, in one request.
    pub async fn refresh_primaries(&self, intents: Vec<&Intent>, read: Read) {
        let find_primary = |intent| match self.find_local_outcome(intent) {
            LocalOutcome::Pending(primary) => Some(primary),
            LocalOutcome::Decided(_) | LocalOutcome::Overwritten => None,
        };
        let primaries: Vec<FileKey> = intents.into_iter().filter_map(find_primary).collect();
        if !primaries.is_empty() && !read.is_latest() {
            // After a failure, `settle_intent` asks a quorum.
            let _ = self.source.refresh_files(&primaries, read).await;
        }
    }

    /// Returns the entry that `read` must take as the newest of `head`, or `None` if an unknown outcome decides that.
    pub async fn settle_head<'a>(&self, head: &'a Record, read: Read) -> Option<Option<&'a Entry>> {
        Some(match head.get_intent() {
            Some(intent) if self.settle_intent(intent, read).await? => Some(&intent.entry),
            _ => head.entry.as_ref(),
        })
    }

    /// Returns whether `read` must see `intent` as having taken effect, or `None` if that cannot be found out.
    async fn settle_intent(&self, intent: &Intent, read: Read) -> Option<bool> {
        // Behind an old primary head, this peer may have returned the transaction before its restart.
        let primary = self.context.heads.find_deciding_intent(intent).primary;
        let is_primary_current = self.source.get_coverage(primary) == Coverage::Current && !read.is_latest();
        match self.find_local_outcome(intent) {
            LocalOutcome::Decided(is_committed) => Some(is_committed),
            LocalOutcome::Pending(key) if read.is_offline() || (is_primary_current && key == primary) => Some(false),
            LocalOutcome::Pending(_) | LocalOutcome::Overwritten => {
                let timeout = self.context.environment.get_remaining_time(read.deadline);
                let outcome = self.context.consensus.reader.read_intent_outcome(intent, timeout).await.ok()?;
                Some(
                    outcome
                        .inspect(|&is_committed| _ = self.record_outcome(&intent.entry, is_committed))
                        .unwrap_or(false),
                )
            }
        }
    }

    /// Returns the newest entry of `file_key` that is known to have taken effect, if it reaches `min_version`.
    pub fn read_entry(&self, file_key: FileKey, min_version: Version) -> Option<Entry> {
        let head = self.context.heads.get_head(LogId::File(file_key))?;
        self.get_decided_entry(&head).filter(|entry| entry.version >= min_version).cloned()
    }

    /// Makes the heads of `file_keys` as recent as `read` asks for, if that is possible.
    pub async fn refresh_parts(&self, file_keys: Vec<FileKey>, read: Read) {
        if read.is_latest() {
            self.read_at_quorums(file_keys, read).await;
        } else if !file_keys.is_empty() {
            let _ = self.source.refresh_files(&file_keys, read).await;
        }
    }

    async fn read_at_quorums(&self, file_keys: Vec<FileKey>, read: Read) {
        let Context { environment, consensus, .. } = &*self.context;
        let read_head = |file_key| async move {
            let _ = consensus
                .reader
                .read_latest(LogId::File(file_key), environment.get_remaining_time(read.deadline))
                .await;
        };
        stream::iter(file_keys).for_each_concurrent(MAX_CONCURRENT_FETCHES, read_head).await;
    }

    /// Keeps what `head` proves about its transaction, and the part that it supersedes. Returns the local intents
    /// that take effect through it.
    pub fn observe_head(&self, head: &Record, previous_head: Option<&Record>) -> Vec<(FileKey, Version)> {
        let previous_entry = previous_head.and_then(|previous_head| self.get_decided_entry(previous_head));
        // An intent supersedes the entry of its own head, which this peer may not have had before.
        let entries = previous_entry.into_iter().chain(head.entry.as_ref().filter(|&it| Some(it) != previous_entry));
        for entry in entries.filter(|entry| entry.version < get_highest_version(head)) {
            head.get_file_key().inspect(|&file_key| self.context.store_past_part(file_key, entry));
        }
        let Some(entry) = &head.entry else { return Vec::new() };
        let is_first_proof = self.record_outcome(entry, true);
        // The visibility filter may have learned the outcome from a quorum before the primary's record arrives.
        let is_primary = matches!(head.kind, RecordKind::Write { .. });
        if is_first_proof || is_primary { self.list_committed_intents(entry) } else { Vec::new() }
    }

    /// Returns the other parts of the transaction of `entry`, which has taken effect, whose local heads are intents.
    pub fn list_committed_intents(&self, entry: &Entry) -> Vec<(FileKey, Version)> {
        let is_intent = |&(part_key, version): &(FileKey, Version)| {
            let part_head = self.context.heads.get_head(LogId::File(part_key));
            part_head.is_some_and(|head| head.get_intent().is_some_and(|intent| intent.entry.version == version))
        };
        iterate_other_parts(entry).filter(is_intent).collect()
    }
}
