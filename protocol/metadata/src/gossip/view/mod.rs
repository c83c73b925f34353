//! The published view: one version of each log, with whole transactions only.
//!
//! A version depends on the earlier versions of its log, and a part of a transaction also on the other parts and on the
//! directories above them. The view includes all that its versions depend on, and only advances. A log's published
//! entry is that of its head, unless the log is *held*: then a row has the entry, and is written together with the head.

mod closure;
mod completion;
mod cuts;
mod intents;
mod snapshots;

use std::sync::Arc;

use event_listener::Event;
use meshdrive_consensus::heads::QueuedChange;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{BootId, FileKey, Version};
use meshdrive_core::record::{LogId, Record};
use serde::{Deserialize, Serialize};

use self::closure::Closure;
pub(crate) use self::completion::Selection;
pub(crate) use self::cuts::ChangedLog;
pub(crate) use self::intents::{Intents, get_highest_version, iterate_other_parts};
use self::snapshots::Snapshots;
pub(crate) use self::snapshots::{Snapshot, SnapshotEntry};
use crate::gossip::context::Context;
use crate::gossip::messages::Coverage;
use crate::gossip::source::HeadSource;

/// Maps the file key of each held log to its [`LogView`].
pub(crate) const HELD_LOGS: Table = Table(72);
/// Bounds the work that the arrival of one head causes. A read publishes whatever is left.
const MAX_EAGER_STEPS: usize = 1024;

/// The lowest version that a laptop may show of a log whose head it does not store. All that it depends on is published.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Minimum {
    version: Version,
    is_tombstone: bool,
    /// In a later epoch the version may be undone. Every server then has what remains of it.
    epoch: EpochId,
}

/// What the published entry of a held log proves. It is the [`Coverage`] of the log when it became held.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Basis {
    Unknown,
    Stale,
    Current(BootId),
}

/// What the view has of one log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct LogView {
    entry: Option<Entry>,
    /// Present only without `entry`.
    minimum: Option<Minimum>,
    /// `None` if the log is not held.
    basis: Option<Basis>,
}

impl LogView {
    const UNKNOWN: Self = Self { entry: None, minimum: None, basis: Some(Basis::Unknown) };

    fn get_version(&self) -> Version {
        self.entry.as_ref().map(|entry| entry.version).or(self.minimum.map(|minimum| minimum.version)).unwrap_or(0)
    }

    fn raise_entry(&mut self, entry: &Entry) {
        if entry.version >= self.get_version() {
            (self.entry, self.minimum) = (Some(entry.clone()), None);
        }
    }
}

pub(crate) struct PublishedView {
    context: Arc<Context>,
    source: Arc<dyn HeadSource>,
    pub intents: Intents,
    /// Its lock serializes all changes of the view. It is taken after a shard's lock.
    snapshots: DiskMutex<Snapshots>,
    /// Notified when a log becomes held.
    holds: Event,
}

impl PublishedView {
    /// Makes every later head pass through the view.
    pub fn start(context: Arc<Context>, source: Arc<dyn HeadSource>) -> Arc<Self> {
        let intents = Intents { context: context.clone(), source: source.clone() };
        let view = Arc::new(Self { context, source, intents, snapshots: DiskMutex::default(), holds: Event::new() });
        let (weak_view, database) = (Arc::downgrade(&view), view.context.environment.database.clone());
        view.context.heads.set_writer(Box::new(move |old_head, head, batch| {
            match weak_view.upgrade().zip(head.get_file_key()) {
                Some((view, file_key)) => view.write_head(file_key, old_head.map(|old| &**old), head, batch),
                None => database.write(batch),
            }
        }));
        if view.context.is_server() {
            view.serve_closures();
            view.context.environment.spawn(view.clone().complete_held_logs());
        }
        view
    }

    fn read_row(&self, file_key: FileKey) -> Option<LogView> {
        let log: LogView = self.context.environment.database.get_value(HELD_LOGS, &file_key.to_bytes())?;
        let is_outdated = log.minimum.is_some_and(|minimum| minimum.epoch != self.context.get_epoch(file_key));
        Some(if is_outdated { LogView::UNKNOWN } else { log })
    }

    pub fn is_held(&self, file_key: FileKey) -> bool {
        self.read_row(file_key).is_some()
    }

    /// Returns the published entry of `file_key` if that log is held.
    pub fn get_held_entry(&self, file_key: FileKey) -> Option<Entry> {
        self.read_row(file_key)?.entry
    }

    /// Ends the snapshots of the directory of `file_key`, and keeps of that log only what its head proves by itself.
    pub fn clear_log(&self, file_key: FileKey) {
        let (mut snapshots, mut batch) = (self.snapshots.lock(), WriteBatch::default());
        snapshots.end_snapshots(file_key.directory);
        let head = self.context.heads.get_head(LogId::File(file_key));
        let head = head.as_deref().map(|head| &**head);
        self.write_log(file_key, LogView::UNKNOWN, (head, head), &mut batch);
        self.context.environment.database.write(batch);
    }

    /// `head` must have been read before this call, so that it is published if the log has no row.
    fn read_log(&self, file_key: FileKey, head: Option<&Record>) -> LogView {
        self.read_row(file_key).unwrap_or_else(|| self.build_unheld_log(head))
    }

    /// Only a head that format 4 or earlier has stored can be an intent without a row.
    fn build_unheld_log(&self, head: Option<&Record>) -> LogView {
        LogView {
            entry: head.and_then(|head| self.intents.get_decided_entry(head)).cloned(),
            minimum: None,
            basis: None,
        }
    }

    fn get_log(&self, file_key: FileKey) -> LogView {
        let head = self.context.heads.get_head(LogId::File(file_key));
        self.read_log(file_key, head.as_deref().map(|head| &**head))
    }

    /// Returns the version of `file_key` up to which the view has all dependencies.
    pub fn get_version(&self, file_key: FileKey) -> Version {
        self.get_log(file_key).get_version()
    }

    fn get_last_part_version(&self, file_key: FileKey) -> Version {
        let log = self.get_log(file_key);
        log.entry.as_ref().map_or(log.get_version(), Entry::get_last_part_version)
    }

    /// Returns whether the view has everything that `entry` depends on.
    pub fn includes(&self, file_key: FileKey, entry: &Entry) -> bool {
        entry.get_last_part_version() == 0 || entry.get_last_part_version() <= self.get_version(file_key)
    }

    /// Returns whether the view has `file_key` as deleted at `version` or later, without storing its head.
    pub fn has_tombstone_minimum(&self, file_key: FileKey, version: Version) -> bool {
        let minimum = self.read_row(file_key).and_then(|log| log.minimum);
        minimum.is_some_and(|minimum| minimum.is_tombstone && minimum.version >= version)
    }

    fn find_basis(&self, file_key: FileKey, head: Option<&Record>) -> Basis {
        match self.source.get_coverage(file_key) {
            Coverage::Current if head.is_none_or(|head| head.get_intent().is_none()) => {
                Basis::Current(self.context.environment.boot_id)
            }
            Coverage::Current | Coverage::Stale => Basis::Stale,
            Coverage::Unknown => Basis::Unknown,
        }
    }

    /// Writes `batch`, which replaces `old_head` by `head`, and holds the log if `head` has an intent or a new part.
    fn write_head(&self, file_key: FileKey, old_head: Option<&Record>, head: &Record, mut batch: WriteBatch) {
        let mut snapshots = self.snapshots.lock();
        let row = self.read_row(file_key);
        let has_intent = old_head.into_iter().chain([head]).any(|record| record.get_intent().is_some());
        let old_version = old_head.map_or(0, Record::get_version);
        let has_new_part = head.entry.as_ref().is_some_and(|entry| entry.get_last_part_version() > old_version);
        if row.is_some() || has_intent || has_new_part || snapshots.is_recording(file_key) {
            let log = row.unwrap_or_else(|| self.build_unheld_log(old_head));
            snapshots.record_change(file_key, || self.build_snapshot_entry(file_key, log.clone()));
            self.write_log(file_key, log, (old_head, Some(head)), &mut batch);
        }
        self.context.environment.database.write(batch);
    }

    /// Advances `log` to the entry of `head` if that has no further part, and stores or deletes its row. Returns whether
    /// the log is held.
    fn write_log(
        &self,
        file_key: FileKey,
        mut log: LogView,
        (old_head, head): (Option<&Record>, Option<&Record>),
        batch: &mut WriteBatch,
    ) -> bool {
        let entry = head.and_then(|head| head.entry.as_ref());
        if let Some(entry) = entry.filter(|entry| entry.get_last_part_version() <= log.get_version()) {
            log.raise_entry(entry);
        }
        if log.basis.is_some() {
            // The entry of a held log may advance without a new head, which would queue the change.
            self.context.heads.queue_change(file_key, QueuedChange::default(), batch);
        }
        let is_held = log.minimum.is_some()
            || head.is_some_and(|head| head.get_intent().is_some() || head.get_version() > log.get_version());
        if is_held {
            log.basis = log.basis.or_else(|| Some(self.find_basis(file_key, old_head)));
            batch.put(HELD_LOGS, file_key.to_bytes(), &log);
            self.holds.notify(1);
        } else if log.basis.is_some() {
            batch.delete(HELD_LOGS, file_key.to_bytes());
        }
        is_held
    }

    /// Adds all of `closure`, which is complete, to the view at once. Returns the logs that it has advanced and that are
    /// still held, or `None` if a log with a minimum has got a head since the closure was computed.
    fn publish_closure(&self, closure: &Closure) -> Option<Vec<FileKey>> {
        let (mut snapshots, mut batch, mut held_keys) = (self.snapshots.lock(), WriteBatch::default(), Vec::new());
        for (&file_key, &version) in &closure.versions {
            let head = self.context.heads.get_head(LogId::File(file_key));
            let head = head.as_deref().map(|head| &**head);
            let mut log = self.read_log(file_key, head);
            if version <= log.get_version() {
                continue;
            }
            snapshots.record_change(file_key, || self.build_snapshot_entry(file_key, log.clone()));
            match closure.entries.get(&file_key) {
                Some(entry) => log.raise_entry(entry),
                None if head.is_some() => return None,
                None => {
                    log.minimum = Some(Minimum {
                        version,
                        is_tombstone: closure.is_tombstone(file_key),
                        epoch: self.context.get_epoch(file_key),
                    })
                }
            }
            if self.write_log(file_key, log, (head, head), &mut batch) {
                held_keys.push(file_key);
            }
        }
        if !batch.changes.is_empty() {
            self.context.environment.database.write(batch);
        }
        Some(held_keys)
    }

    /// Publishes the version of a log's minimum, if its head has that as a committed intent.
    fn replace_minimum(&self, file_key: FileKey) -> Option<()> {
        let (mut snapshots, mut batch) = (self.snapshots.lock(), WriteBatch::default());
        let (mut log, head) = (self.read_row(file_key)?, self.context.heads.get_head(LogId::File(file_key))?);
        let version = log.minimum?.version;
        let entry = self.intents.get_decided_entry(&head).filter(|entry| entry.version == version)?;
        snapshots.record_change(file_key, || self.build_snapshot_entry(file_key, log.clone()));
        log.raise_entry(entry);
        self.write_log(file_key, log, (Some(&head), Some(&head)), &mut batch);
        self.context.environment.database.write(batch);
        Some(())
    }

    /// Publishes the head of `file_key`, and those that have waited for it, as far as the stored records allow.
    pub fn publish_stored(&self, file_key: FileKey) {
        let (mut unvisited, mut step_count) = (vec![file_key], 0);
        while let Some(file_key) = unvisited.pop().filter(|_| step_count < MAX_EAGER_STEPS) {
            let Some(log) = self.read_row(file_key) else { continue };
            let Some(entry) = self.intents.read_entry(file_key, log.get_version() + 1) else { continue };
            let closure = self.find_publication(file_key, &entry, &Default::default(), MAX_EAGER_STEPS - step_count);
            step_count += closure.step_count + 1;
            if closure.is_complete() {
                unvisited.extend(self.publish_closure(&closure).into_iter().flatten());
            }
        }
    }

    /// Returns whether a laptop must store the head of `file_key` before it publishes a version of it.
    fn needs_head(&self, file_key: FileKey, kind: EntryKind) -> bool {
        self.context.heads.get_slot(LogId::File(file_key)) > 0
            || (kind != EntryKind::Tombstone && self.source.get_coverage(file_key) != Coverage::Unknown)
    }
}
