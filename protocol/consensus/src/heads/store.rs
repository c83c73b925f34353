//! Storage and verification of heads.

pub(super) mod change_queue;
pub(super) mod epochs;
mod rebuilds;
pub(super) mod undone;
mod undone_volumes;
pub(super) mod volume_totals;

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::certificate::{CertifiedRecord, VerificationError};
use meshdrive_core::content::Content;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Environment, Table, WriteBatch};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId, ShardId, Slot};
use meshdrive_core::record::{Intent, LogId, Record};
use meshdrive_roster::RosterStore;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Mutex as AsyncMutex, Semaphore};

use crate::heads::index::{Fingerprint, HeadId, LogRange, STORED_INDEX};
use crate::heads::provenance::is_credible;
use crate::heads::store::change_queue::ChangeQueue;
use crate::heads::store::epochs::{StateEpoch, load_state_epochs};
use crate::heads::store::undone::RewindHook;
use crate::heads::store::volume_totals::VolumeTotals;
use crate::heads::{HeadError, ShardTable, UndoHook, UndoObserver, Voucher};

/// The heads that all pulls of this peer request at once, about 0.9 MB. A catch-up pulls every shard, and on a slow link
/// more requests would all time out, and be sent again.
pub(super) const FETCH_WINDOW_LENGTH: usize = 1024;

/// Maps a file key to its head.
pub(super) const FILE_HEADS: Table = Table(20);
/// Maps a shard to the head of its control log.
const CONTROL_HEADS: Table = Table(23);
/// Maps a directory ID and a file key to that file key, if its head names the ID.
const DIRECTORY_LOGS: Table = Table(24);
/// Longest wait for the roster version that verifies a record.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(10);
/// Longest wait of a received record for its shard to become current.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(3);

/// A batch of heads ends with the head that reaches this size. It occupies the slowest uplink for under a second.
pub const MAX_BATCH_BYTES: usize = 256 << 10;

/// Receives each new head. Concurrent calls for one log may arrive out of slot order.
pub type HeadObserver = Box<dyn Fn(&Arc<CertifiedRecord>) + Send + Sync>;

/// One advance of a head.
pub struct HeadChange<'a> {
    /// The new head.
    pub head: &'a Arc<CertifiedRecord>,
    /// The head that it replaces, which may be any number of slots older. It is `None` if that head was undone.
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

/// One change of the stored head of a log.
pub(super) struct HeadWrite<'a> {
    pub log: LogId,
    pub old_head: Option<&'a CertifiedRecord>,
    /// `old_head`, unless it is known to be no ancestor of `head`.
    pub previous_head: Option<&'a CertifiedRecord>,
    pub head: Option<&'a Arc<CertifiedRecord>>,
    /// The IDs of `old_head` and `head`.
    pub ids: (HeadId, HeadId),
}

/// The highest certified record known of each file log and control log. Within an epoch, heads only advance.
pub struct HeadStore {
    pub(crate) environment: Environment,
    pub(crate) roster: Arc<RosterStore>,
    /// The fingerprint of each shard. Its lock also serializes the shard's updates.
    pub(crate) shard_fingerprints: ShardTable<DiskMutex<Fingerprint>>,
    observers: RwLock<Arc<[Arc<HeadObserver>]>>,
    change_observers: RwLock<Vec<ChangeObserver>>,
    write_hooks: RwLock<Vec<WriteHook>>,
    writer: RwLock<Option<HeadWriter>>,
    /// The epoch of each shard's heads. It changes only under the shard's lock.
    pub(super) state_epochs: ShardTable<Mutex<StateEpoch>>,
    /// Held while services are adding their undo hooks.
    pub(super) startup_lock: Arc<AsyncMutex<()>>,
    pub(super) rewind_hook: RwLock<Option<RewindHook>>,
    pub(super) undo_hooks: RwLock<Vec<UndoHook>>,
    pub(super) undo_observers: RwLock<Vec<UndoObserver>>,
    /// Notified when a shard enters an epoch, and when it is verified.
    pub(super) epoch_changes: Event,
    pub(super) change_queue: ChangeQueue,
    volume_totals: VolumeTotals,
    /// Has a permit for each head that pulls may still request.
    pub(super) fetch_window: Semaphore,
}

impl HeadStore {
    /// Opens the stored heads and serves other peers' pulls.
    pub fn start(environment: Environment, roster: Arc<RosterStore>) -> Arc<Self> {
        // This may remove heads, so it precedes the fingerprints.
        let state_epochs = load_state_epochs(&environment, &roster);
        let database = environment.database.clone();
        let load_fingerprint = move |shard| {
            let children = STORED_INDEX.read_child_fingerprints(&*database, LogRange::from_shard(shard));
            DiskMutex::new(children.into_iter().sum())
        };
        let shard_fingerprints = ShardTable::new(roster.clone(), load_fingerprint);
        let store = Arc::new(Self {
            fetch_window: Semaphore::new(FETCH_WINDOW_LENGTH),
            change_queue: ChangeQueue::load(&*environment.database),
            volume_totals: VolumeTotals::load(&*environment.database, &roster),
            state_epochs,
            environment,
            roster,
            shard_fingerprints,
            observers: RwLock::default(),
            change_observers: RwLock::default(),
            write_hooks: RwLock::default(),
            writer: RwLock::default(),
            startup_lock: Arc::default(),
            rewind_hook: RwLock::default(),
            undo_hooks: RwLock::default(),
            undo_observers: RwLock::default(),
            epoch_changes: Event::new(),
        });
        store.serve_pulls();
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
        self.get_head_id(log).slot
    }

    pub(crate) fn get_head_id(&self, log: LogId) -> HeadId {
        STORED_INDEX.read_id(&*self.environment.database, self.roster.get_roster().get_log_shard(log), log)
    }

    /// Returns the fingerprint of the heads of `shard`.
    pub fn get_shard_fingerprint(&self, shard: ShardId) -> Fingerprint {
        self.shard_fingerprints.get(shard).map(|fingerprint| *fingerprint.lock()).unwrap_or_default()
    }

    /// Returns the fingerprint of all heads.
    pub fn get_fingerprint(&self) -> Fingerprint {
        self.roster.get_roster().iterate_file_shards().map(|(shard, _)| self.get_shard_fingerprint(shard)).sum()
    }

    /// Verifies and stores `record` unless its slot is known, and returns whether it is the new head. It refuses a
    /// record that was certified before the newest epoch of its shard.
    ///
    /// A newer roster that the verification needs is fetched from `source`.
    pub async fn add_record(&self, record: Arc<CertifiedRecord>, source: PeerId) -> Result<bool, HeadError> {
        self.add_vouched_record(record, source, None).await
    }

    /// Fetches the roster that `voucher` names from `source`. It fails if that is on another branch.
    pub async fn accept_voucher(&self, voucher: &Voucher, source: PeerId) -> Result<(), HeadError> {
        Ok(self.roster.fetch_position(voucher.position, source, ROSTER_TIMEOUT).await.map(drop)?)
    }

    /// Like [`Self::add_record`], but also takes a record of an earlier epoch if the server `source` has given a
    /// `voucher` that [`Self::accept_voucher`] has accepted.
    pub async fn add_vouched_record(
        &self,
        record: Arc<CertifiedRecord>,
        source: PeerId,
        voucher: Option<&Voucher>,
    ) -> Result<bool, HeadError> {
        // An earlier roster may lack the volume, and so the shard.
        if record.roster_version > self.roster.get_roster().version {
            self.roster.fetch_version(record.roster_version, source, ROSTER_TIMEOUT).await?;
        }
        let shard = self.roster.get_roster().get_log_shard(record.log);
        if self.shard_fingerprints.get(shard).is_none() || shard == ShardId::ROSTER {
            return Err(HeadError::UnsupportedLog(record.log));
        }
        if self.is_current(shard) && record.slot <= self.get_slot(record.log) {
            return Ok(false);
        }
        self.verify_record(&record, source).await?;
        if !self.is_current(shard) {
            _ = self.environment.run_with_timeout(EPOCH_TIMEOUT, self.wait_until_current(shard)).await;
        }
        let roster = self.roster.get_roster();
        let vouched_epoch =
            voucher.filter(|_| self.predates_epoch(&record)).and_then(|it| it.get_epoch(&roster, shard));
        let result = self.advance_head(&record, vouched_epoch.unwrap_or_else(|| record.get_epoch(&roster)), false);
        result.inspect_err(|_| self.roster.compare_logs(source))
    }

    /// Checks the certificate of `record`, and that `source` may pass it on.
    pub async fn verify_record(&self, record: &CertifiedRecord, source: PeerId) -> Result<(), HeadError> {
        let mut roster = self.roster.get_roster();
        loop {
            match record.verify(&roster, &*self.environment.signer) {
                Ok(_) if is_credible(&roster, record, source, self.environment.peer_id) => return Ok(()),
                Ok(_) => return Err(HeadError::UnconfirmedRecord(record.log)),
                Err(VerificationError::RosterTooOld) => {
                    // The certificate's generation may be newer than the roster that the record names.
                    let version = record.roster_version.max(roster.version + 1);
                    roster = self.roster.fetch_version(version, source, ROSTER_TIMEOUT).await?;
                }
                Err(error) => {
                    self.roster.compare_logs(source);
                    return Err(error.into());
                }
            }
        }
    }

    /// Stores `record`, without a sync, unless its slot is known or its epoch is over. Returns whether it is the new head.
    pub fn add_verified_record(&self, record: Arc<CertifiedRecord>) -> bool {
        self.advance_head(&record, record.get_epoch(&self.roster.get_roster()), false).unwrap_or(false)
    }

    /// Like [`Self::add_verified_record`], for a `record` in the history of `epoch`. It fails unless the shard is current
    /// in `epoch`.
    pub(crate) fn advance_head(
        &self,
        record: &Arc<CertifiedRecord>,
        epoch: EpochId,
        is_pulled: bool,
    ) -> Result<bool, HeadError> {
        let (log, roster) = (record.log, self.roster.get_roster());
        let shard = roster.get_log_shard(log);
        let lock = self
            .shard_fingerprints
            .get(shard)
            .filter(|_| shard != ShardId::ROSTER)
            .ok_or(HeadError::UnsupportedLog(log))?;
        let mut fingerprint = lock.lock();
        // The roster is read under the lock, so the heads that the next epoch merges cannot change any more.
        self.is_current_in(shard, epoch).then_some(()).ok_or(HeadError::OtherEpoch(shard))?;
        let old_id = self.get_head_id(log);
        if record.slot <= old_id.slot {
            return Ok(false);
        }
        let old_head = (old_id.slot > 0).then(|| self.get_head(log)).flatten();
        let (old_head, ids) = (old_head.as_deref(), (old_id, HeadId::new(record, &roster)));
        let write = HeadWrite { log, old_head, previous_head: old_head, head: Some(record), ids };
        self.write_head(&write, &mut fingerprint, WriteBatch::default());
        self.notify_change(&write, is_pulled);
        drop(fingerprint);
        self.notify_observers(record);
        Ok(true)
    }

    /// Deletes a laptop's head of `log` together with `batch`, unless it may be undone. Returns whether it did.
    pub fn evict_head(&self, log: LogId, batch: WriteBatch) -> bool {
        let shard = self.roster.get_roster().get_log_shard(log);
        let mut fingerprint = self.shard_fingerprints[shard].lock();
        let Some(old_head) = self.get_head(log).filter(|_| self.is_verified(shard)) else { return false };
        let ids = (self.get_head_id(log), HeadId::default());
        let write = HeadWrite { log, old_head: Some(&old_head), previous_head: None, head: None, ids };
        self.write_head(&write, &mut fingerprint, batch);
        true
    }

    /// Writes `write` together with `batch`. `fingerprint` is the locked one of the log's shard.
    pub(super) fn write_head(&self, write: &HeadWrite, fingerprint: &mut Fingerprint, mut batch: WriteBatch) {
        let HeadWrite { log, old_head, previous_head, head, ids } = *write;
        let (database, Some((table, key))) = (&*self.environment.database, locate_head(log)) else { return };
        let shard = self.roster.get_roster().get_log_shard(log);
        STORED_INDEX.update_head(database, shard, log, ids, &mut batch);
        fingerprint.replace_head(log, ids.0, ids.1);
        self.queue_write(write, &mut batch);
        if let LogId::File(file_key) = log {
            update_directory_logs(file_key, old_head, head.map(Arc::as_ref), &mut batch);
            if let Some(volume) = file_key.directory.get_volume_id() {
                self.update_totals(write, volume, shard, &mut batch);
            }
        }
        let Some(head) = head else {
            batch.delete(table, key);
            return database.write(batch);
        };
        batch.put(table, key, head);
        self.write_hooks.read().iter().for_each(|hook| hook(previous_head, head, &mut batch));
        match &*self.writer.read() {
            Some(write_batch) => write_batch(previous_head, head, batch),
            None => database.write(batch),
        }
    }

    pub(super) fn notify_change(&self, &HeadWrite { head, previous_head, .. }: &HeadWrite, is_pulled: bool) {
        if let Some(head) = head {
            let change = HeadChange { head, previous_head, is_pulled };
            self.change_observers.read().iter().for_each(|observer| observer(&change));
        }
    }

    pub(super) fn notify_observers(&self, head: &Arc<CertifiedRecord>) {
        let observers = self.observers.read().clone();
        observers.iter().for_each(|observer| observer(head));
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
    pub fn add_write_hook(&self, hook: WriteHook) {
        self.write_hooks.write().push(hook);
    }

    /// Leaves the write of each new head to `writer`, which runs under the shard's lock. It may only read heads.
    pub fn set_writer(&self, writer: HeadWriter) {
        *self.writer.write() = Some(writer);
    }

    /// Returns the first `limit` heads of `shard` that follow `after` in a fixed order.
    ///
    /// It sees every head whose write hook has already run.
    pub fn list_shard(&self, shard: ShardId, after: Option<LogId>, limit: usize) -> Vec<Arc<CertifiedRecord>> {
        drop(self.shard_fingerprints.get(shard).map(DiskMutex::lock));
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

    /// Returns the first directory after `after` in which a log has a head.
    pub fn find_next_directory(&self, after: Option<DirectoryId>) -> Option<DirectoryId> {
        let last_key = after.map(|directory| FileKey { directory, name_hash: NameHash([u8::MAX; _]) }.to_bytes());
        let last_key = last_key.as_ref().map(|key| &key[..]);
        let rows = self.environment.database.scan_prefix::<CertifiedRecord>(FILE_HEADS, &[], last_key, 1);
        Some(rows.first()?.1.get_file_key()?.directory)
    }

    /// Returns the logs whose head has `directory` as the ID of its entry or of its intent's entry.
    ///
    /// There are several only while a move of the directory is unsettled or partly known here.
    pub fn find_directory_logs(&self, directory: DirectoryId) -> Vec<FileKey> {
        let rows = self.environment.database.scan_prefix(DIRECTORY_LOGS, &directory.0, None, usize::MAX);
        rows.into_iter().map(|(_, file_key)| file_key).collect()
    }
}

/// Adds to `batch` what makes [`DIRECTORY_LOGS`] follow the head of `file_key` from `old_head` to `head`.
pub(super) fn update_directory_logs(
    file_key: FileKey,
    old_head: Option<&CertifiedRecord>,
    head: Option<&CertifiedRecord>,
    batch: &mut WriteBatch,
) {
    let encode_key = |directory: DirectoryId| [&directory.0[..], &file_key.to_bytes()].concat();
    for directory in old_head.into_iter().flat_map(|head| iterate_directory_ids(head)) {
        batch.delete(DIRECTORY_LOGS, encode_key(directory));
    }
    for directory in head.into_iter().flat_map(|head| iterate_directory_ids(head)) {
        batch.put(DIRECTORY_LOGS, encode_key(directory), &file_key);
    }
}

pub(super) fn locate_head(log: LogId) -> Option<(Table, Vec<u8>)> {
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
