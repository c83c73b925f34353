//! What this peer knows of moves and file sets: whether an intent took effect, and where the other parts are.

use std::sync::Arc;

use futures::{StreamExt, stream};
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{FileKey, TransactionId, Version};
use meshdrive_core::record::{Intent, LogId, Record};

use crate::gossip::context::Context;
use crate::gossip::messages::Coverage;
use crate::gossip::policy::Read;
use crate::gossip::source::HeadSource;

/// Has a row for each transaction that has passed the visibility filter and raised the read watermarks of all its
/// parts.
const RETURNED_TRANSACTIONS: Table = Table(47);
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

pub(super) struct Transactions {
    pub context: Arc<Context>,
    pub source: Arc<dyn HeadSource>,
    /// Held during a quorum sync that looks for a directory.
    pub sync_lock: tokio::sync::Mutex<()>,
}

impl Transactions {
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

    /// Returns the ID of the transaction of `entry`, unless it has none or this peer has returned it.
    pub fn find_unreturned_transaction(&self, entry: &Entry) -> Option<TransactionId> {
        let id = entry.transaction.as_ref()?.id;
        self.context.environment.database.get(RETURNED_TRANSACTIONS, &id.0).is_none().then_some(id)
    }

    /// Returns the other parts of the transaction of `entry`, except unknown ones that a recovery since may have lost.
    pub fn iterate_remaining_parts(&self, entry: &Entry) -> impl Iterator<Item = (FileKey, Version)> {
        let is_complete = !self.context.roster.get_roster().predates_lossy_recovery(entry);
        iterate_other_parts(entry).filter(move |&(key, version)| is_complete || self.read_entry(key, version).is_some())
    }

    pub fn record_returned(&self, entry: &Entry) {
        if let Some(id) = self.find_unreturned_transaction(entry) {
            self.context.environment.database.put_value(RETURNED_TRANSACTIONS, id.0, &true);
        }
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
            Some(head) if head.slot == intent.primary_slot => {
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

    /// Returns whether `read` must see `intent` as having taken effect, or `None` if that cannot be found out.
    pub async fn settle_intent(&self, intent: &Intent, read: Read) -> Option<bool> {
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

    /// Fetches the heads of the missing ones among `parts`: from this laptop's servers, or else from a quorum.
    /// The parts that it cannot fetch stay missing.
    pub async fn fetch_parts(&self, mut parts: Vec<(FileKey, Version)>, read: Read) {
        let mut list_missing = || {
            parts.retain(|&(file_key, version)| self.read_entry(file_key, version).is_none());
            parts.iter().map(|&(file_key, _)| file_key).collect::<Vec<_>>()
        };
        if !read.is_latest() {
            let _ = self.source.refresh_files(&list_missing(), read).await;
        }
        self.read_at_quorums(list_missing(), read).await;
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
}
