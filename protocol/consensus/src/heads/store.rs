//! Storage and verification of heads.

use std::borrow::Cow;
use std::sync::{Arc, Weak};
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::certificate::{CertifiedRecord, VerificationError};
use meshdrive_core::content::Content;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Environment, Table, WriteBatch};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId, ShardId, Slot};
use meshdrive_core::record::{Intent, LogId, Record};
use meshdrive_roster::RosterStore;
use parking_lot::RwLock;

use crate::heads::index::{Fingerprint, LogRange, STORED_INDEX};
use crate::heads::provenance::is_credible;
use crate::heads::{HeadError, HeadGuard, UndoHook, UndoObserver};

/// Maps a file key to its head.
const FILE_HEADS: Table = Table(20);
/// Maps a shard to the head of its control log.
const CONTROL_HEADS: Table = Table(23);
/// Maps a directory ID and a file key to that file key, if its head names the ID.
const DIRECTORY_LOGS: Table = Table(24);
/// Longest wait for the roster version that verifies a record.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(10);

/// A batch of heads ends with the head that reaches this size. It occupies the slowest uplink for under a second.
pub const MAX_BATCH_BYTES: usize = 256 << 10;

/// Receives each new head. Concurrent calls for one log may arrive out of slot order.
pub type HeadObserver = Box<dyn Fn(&Arc<CertifiedRecord>) + Send + Sync>;

/// One advance of a head.
pub struct HeadChange<'a> {
    /// The new head.
    pub head: &'a Arc<CertifiedRecord>,
    /// The head that it replaces, which may be any number of slots older.
    pub previous_head: Option<&'a CertifiedRecord>,
    /// Whether [`HeadStore::pull_shards`] fetched the new head.
    pub is_pulled: bool,
}

/// Receives the changes of each log in slot order. It runs under the shard's lock, so it may read heads, but must
/// neither add records nor read fingerprints.
pub type ChangeObserver = Box<dyn Fn(&HeadChange<'_>) + Send + Sync>;

/// Given the previous head and the new head, adds changes to the batch that stores the new head.
pub type WriteHook = Box<dyn Fn(Option<&CertifiedRecord>, &CertifiedRecord, &mut WriteBatch) + Send + Sync>;

/// Given the previous head and the new head, writes the batch that stores the new head, under a lock of its own.
pub type HeadWriter = Box<dyn Fn(Option<&CertifiedRecord>, &CertifiedRecord, WriteBatch) + Send + Sync>;

/// The highest certified record known of each file log and control log. Heads only advance.
pub struct HeadStore {
    pub(crate) environment: Environment,
    pub(crate) roster: Arc<RosterStore>,
    /// The fingerprint of each shard. Its lock also serializes the shard's updates.
    pub(crate) shard_fingerprints: Vec<DiskMutex<Fingerprint>>,
    observers: RwLock<Arc<[Arc<HeadObserver>]>>,
    change_observers: RwLock<Vec<ChangeObserver>>,
    write_hook: RwLock<Option<WriteHook>>,
    writer: RwLock<Option<HeadWriter>>,
    guard: RwLock<Option<Weak<dyn HeadGuard>>>,
    pub(super) undo_hooks: RwLock<Vec<UndoHook>>,
    pub(super) undo_observers: RwLock<Vec<UndoObserver>>,
    /// Notified when a shard enters an epoch, and when it is verified.
    pub(super) epoch_changes: Event,
}

impl HeadStore {
    /// Opens the stored heads and serves other peers' pulls.
    pub fn start(environment: Environment, roster: Arc<RosterStore>) -> Arc<Self> {
        let load_fingerprint = |(shard, _)| {
            let children = STORED_INDEX.read_child_fingerprints(&*environment.database, LogRange::from_shard(shard));
            DiskMutex::new(children.into_iter().sum())
        };
        let current_roster = roster.get_roster();
        let shard_fingerprints = current_roster.iterate_file_shards().map(load_fingerprint).collect();
        let store = Arc::new(Self {
            environment,
            roster,
            shard_fingerprints,
            observers: RwLock::default(),
            change_observers: RwLock::default(),
            write_hook: RwLock::default(),
            writer: RwLock::default(),
            guard: RwLock::default(),
            undo_hooks: RwLock::default(),
            undo_observers: RwLock::default(),
            epoch_changes: Event::new(),
        });
        store.serve_pulls();
        store.serve_conflict_reports();
        store
    }

    /// Returns the head of `log`.
    pub fn get_head(&self, log: LogId) -> Option<Arc<CertifiedRecord>> {
        let (table, key) = locate_head(log)?;
        self.environment.database.get_value(table, &key)
    }

    /// Gives the holders of `content` that have voted for the head of `file_key` their boot IDs, so that they count.
    pub fn resolve_holders(&self, file_key: FileKey, content: &mut Content) {
        if let Some(head) = content.is_held_by_voters().then(|| self.get_head(LogId::File(file_key))).flatten() {
            head.resolve_holders(content, &self.roster.get_roster());
        }
    }

    /// Returns the highest parent intent above `intent` that the heads show to have the same outcome, or `intent` itself.
    pub fn find_deciding_intent<'a>(&self, intent: &'a Intent) -> Cow<'a, Intent> {
        let mut intent = Cow::Borrowed(intent);
        while let Some(head) = intent.parent.and_then(|_| self.get_head(LogId::File(intent.primary)))
            && let Some(parent) = intent.find_parent_intent(&head)
        {
            intent = Cow::Owned(parent.clone());
        }
        intent
    }

    /// Returns the heads of a prefix of `logs`: as many as fit in [`MAX_BATCH_BYTES`], and at least the first.
    pub fn get_head_batch(&self, logs: impl IntoIterator<Item = LogId>) -> Vec<Option<Arc<CertifiedRecord>>> {
        let database = &self.environment.database;
        let mut byte_count = 0;
        let read_head = |log| {
            (byte_count < MAX_BATCH_BYTES).then(|| {
                let value = locate_head(log).and_then(|(table, key)| database.get(table, &key));
                // A missing head costs a lookup too.
                byte_count += value.as_ref().map_or(size_of::<LogId>(), |value| value.len());
                value.map(|value| database.decode_value(&value))
            })
        };
        logs.into_iter().map_while(read_head).collect()
    }

    /// Returns the slot of the head of `log`, or 0. It is cheaper than [`HeadStore::get_head`].
    pub fn get_slot(&self, log: LogId) -> Slot {
        STORED_INDEX.read_slot(&*self.environment.database, self.roster.get_roster().get_log_shard(log), log)
    }

    /// Returns the fingerprint of the heads of `shard`.
    pub fn get_shard_fingerprint(&self, shard: ShardId) -> Fingerprint {
        self.shard_fingerprints.get(usize::from(shard.0)).map(|fingerprint| *fingerprint.lock()).unwrap_or_default()
    }

    /// Returns the fingerprint of all heads.
    pub fn get_fingerprint(&self) -> Fingerprint {
        self.shard_fingerprints.iter().map(|fingerprint| *fingerprint.lock()).sum()
    }

    /// Verifies and stores `record` unless its slot is known, and returns whether it is the new head.
    ///
    /// A newer roster that the verification needs is fetched from `source`.
    pub async fn add_record(&self, record: Arc<CertifiedRecord>, source: PeerId) -> Result<bool, HeadError> {
        if !self.verify_new_record(&record, source).await? {
            return Ok(false);
        }
        // The next slot's record names the head's hash, which the guard checks.
        if let Some(guard) = self.get_guard().filter(|_| record.slot > self.get_slot(record.log) + 1) {
            guard.prepare_replacement(record.log).await?;
        }
        Ok(self.add_verified_record(record))
    }

    /// See [`HeadGuard::is_head_trusted`].
    pub(crate) fn is_head_trusted(&self, log: LogId) -> bool {
        self.get_guard().is_none_or(|guard| guard.is_head_trusted(log))
    }

    /// See [`HeadGuard::may_have_missed_restart`].
    pub(crate) fn may_have_missed_restart(&self) -> bool {
        self.get_guard().is_some_and(|guard| guard.may_have_missed_restart())
    }

    /// See [`HeadGuard::confirm_head`].
    pub(crate) async fn confirm_head(&self, log: LogId, timeout: Duration) -> Result<(), HeadError> {
        let Some(guard) = self.get_guard() else { return Ok(()) };
        guard.confirm_head(log, timeout).await
    }

    /// See [`HeadGuard::prepare_sharing`].
    pub async fn prepare_sharing(&self, heads: &[Arc<CertifiedRecord>]) -> Result<(), HeadError> {
        let Some(guard) = self.get_guard() else { return Ok(()) };
        guard.prepare_sharing(heads).await
    }

    /// Makes each later head subject to `guard`.
    pub fn set_guard(&self, guard: Weak<dyn HeadGuard>) {
        *self.guard.write() = Some(guard);
    }

    pub(super) fn get_guard(&self) -> Option<Arc<dyn HeadGuard>> {
        self.guard.read().as_ref()?.upgrade()
    }

    /// Returns `false`, without verifying `record`, if its slot is known.
    pub(crate) async fn verify_new_record(&self, record: &CertifiedRecord, source: PeerId) -> Result<bool, HeadError> {
        let mut roster = self.roster.get_roster();
        if usize::from(roster.get_log_shard(record.log).0) >= self.shard_fingerprints.len() {
            return Err(HeadError::UnsupportedLog(record.log));
        }
        if record.slot <= self.get_slot(record.log) {
            return Ok(false);
        }
        loop {
            match record.verify(&roster, &*self.environment.signer) {
                Ok(_) if self.report_conflict(&roster, record, source) => {
                    return Err(HeadError::UnconfirmedRecord(record.log));
                }
                Ok(_) if is_credible(&roster, record, source, self.environment.peer_id) => return Ok(true),
                Ok(_) => return Err(HeadError::UnconfirmedRecord(record.log)),
                Err(VerificationError::RosterTooOld) => {
                    // The certificate's generation may be newer than the roster that the record names.
                    let version = record.roster_version.max(roster.version + 1);
                    roster = self.roster.fetch_version(version, source, ROSTER_TIMEOUT).await?;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Stores `record`, without a sync, unless its slot is known. Returns whether it is the new head.
    pub fn add_verified_record(&self, record: Arc<CertifiedRecord>) -> bool {
        self.adopt_head(&record, false)
    }

    pub(crate) fn adopt_head(&self, record: &Arc<CertifiedRecord>, is_pulled: bool) -> bool {
        let is_new = self.write_head(record, is_pulled).is_some();
        if is_new {
            let observers = self.observers.read().clone();
            observers.iter().for_each(|observer| observer(record));
        }
        is_new
    }

    /// Returns `None` if `record` is not a new head.
    fn write_head(&self, record: &Arc<CertifiedRecord>, is_pulled: bool) -> Option<()> {
        let database = &*self.environment.database;
        let (table, key) = locate_head(record.log)?;
        let shard = self.roster.get_roster().get_log_shard(record.log);
        let mut fingerprint = self.shard_fingerprints.get(usize::from(shard.0))?.lock();
        let old_head: Option<CertifiedRecord> = database.get_value(table, &key);
        let old_slot = old_head.as_ref().map_or(0, |head| head.slot);
        if record.slot <= old_slot {
            return None;
        }
        let mut batch = WriteBatch::default();
        self.get_guard().is_none_or(|guard| guard.admit_head(old_head.as_ref(), record, &mut batch)).then_some(())?;
        STORED_INDEX.update_slot(database, shard, record.log, (old_slot, record.slot), &mut batch);
        if let Some(file_key) = record.get_file_key() {
            let encode_key = |directory: DirectoryId| [&directory.0[..], &key].concat();
            for directory in old_head.iter().flat_map(|head| iterate_directory_ids(head)) {
                batch.delete(DIRECTORY_LOGS, encode_key(directory));
            }
            for directory in iterate_directory_ids(record) {
                batch.put(DIRECTORY_LOGS, encode_key(directory), &file_key);
            }
        }
        batch.put(table, key, record);
        if let Some(write_hook) = &*self.write_hook.read() {
            write_hook(old_head.as_ref(), record, &mut batch);
        }
        match &*self.writer.read() {
            Some(write_batch) => write_batch(old_head.as_ref(), record, batch),
            None => database.write(batch),
        }
        fingerprint.advance_log(record.log, old_slot, record.slot);
        let change = HeadChange { head: record, previous_head: old_head.as_ref(), is_pulled };
        self.change_observers.read().iter().for_each(|observer| observer(&change));
        Some(())
    }

    /// Calls `observer` synchronously, outside this store's locks, for each new head.
    pub fn add_observer(&self, observer: HeadObserver) {
        let mut observers = self.observers.write();
        *observers = observers.iter().cloned().chain([Arc::new(observer)]).collect();
    }

    /// Calls `observer` for each new head, after it is readable.
    pub fn add_change_observer(&self, observer: ChangeObserver) {
        self.change_observers.write().push(observer);
    }

    /// Calls `hook` under the shard's lock for each new head, before it is readable. It must not call this store.
    pub fn set_write_hook(&self, hook: WriteHook) {
        *self.write_hook.write() = Some(hook);
    }

    /// Leaves the write of each new head to `writer`, which runs under the shard's lock. It may only read heads.
    pub fn set_writer(&self, writer: HeadWriter) {
        *self.writer.write() = Some(writer);
    }

    /// Returns the first `limit` heads of `shard` that follow `after` in a fixed order.
    ///
    /// It sees every head whose write hook has already run.
    pub fn list_shard(&self, shard: ShardId, after: Option<LogId>, limit: usize) -> Vec<Arc<CertifiedRecord>> {
        drop(self.shard_fingerprints.get(usize::from(shard.0)).map(DiskMutex::lock));
        let slots = STORED_INDEX.list_slots(&*self.environment.database, LogRange::from_shard(shard), after, limit);
        slots.into_iter().filter_map(|(log, _)| self.get_head(log)).collect()
    }

    /// Returns the first `limit` heads of `directory` whose name hashes are greater than `after`, in that order.
    pub fn list_directory(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
    ) -> Vec<Arc<CertifiedRecord>> {
        let after_key = after.map(|name_hash| FileKey { directory, name_hash }.to_bytes());
        let after_key = after_key.as_ref().map(|key| &key[..]);
        let rows = self.environment.database.scan_prefix(FILE_HEADS, &directory.0, after_key, limit);
        rows.into_iter().map(|(_, head)| head).collect()
    }

    /// Returns the logs whose head has `directory` as the ID of its entry or of its intent's entry.
    ///
    /// There are several only while a move of the directory is unsettled or partly known here.
    pub fn find_directory_logs(&self, directory: DirectoryId) -> Vec<FileKey> {
        let rows = self.environment.database.scan_prefix(DIRECTORY_LOGS, &directory.0, None, usize::MAX);
        rows.into_iter().map(|(_, file_key)| file_key).collect()
    }
}

fn locate_head(log: LogId) -> Option<(Table, Vec<u8>)> {
    match log {
        LogId::File(file_key) => Some((FILE_HEADS, file_key.to_bytes().into())),
        LogId::Control(shard) => Some((CONTROL_HEADS, shard.0.to_be_bytes().into())),
        LogId::Roster => None,
    }
}

fn iterate_directory_ids(record: &Record) -> impl Iterator<Item = DirectoryId> {
    let intent_entry = record.get_intent().map(|intent| &intent.entry);
    record.entry.iter().chain(intent_entry).filter_map(|entry| entry.directory_id)
}
