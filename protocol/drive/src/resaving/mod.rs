//! Saves again what a restore from backups or a recovery has undone.
//!
//! The batch that drops an undone head also stores its versions (`undone_saves`). Their content is then exempt from
//! eviction and collection until `save` has succeeded, or the user dismisses them.

mod lost_content;
mod lost_moves;
mod originals;
mod reports;
mod rollbacks;
mod save;
mod version_status;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use meshdrive_blocks::repair::Repair;
use meshdrive_blocks::transfer::BlockService;
use meshdrive_consensus::heads::HeadStore;
use meshdrive_consensus::membership::Membership;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::{LogId, RecordKind};
use meshdrive_metadata::gossip::MetadataReader;
use meshdrive_metadata::namespace::Namespace;
use meshdrive_roster::{DiscardedBranch, Revocation, RosterStore};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell};

use self::originals::UndoneDirectories;
use crate::undone_saves::{RowKey, UNDONE_SAVES, UndoneSave, group_units, iterate_rows, list_stored_objects};
use crate::{FileSaver, Pins};

const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// The author saves at once. Another peer waits until it has seen no peer save anything again for this long, so that
/// usually one peer uploads the content.
const HOLDER_DELAY: Duration = Duration::from_secs(2);
/// The same for a peer that lacks some of the content.
const FETCH_DELAY: Duration = Duration::from_secs(6);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// The longest pause between the attempts to fetch content that no server has had.
const MAX_FETCH_RETRY_DELAY: Duration = Duration::from_secs(600);
const MAX_CONCURRENT_UNITS: usize = 16;

/// What this process knows of one row.
#[derive(Default)]
struct RowState {
    /// Whether this peer has all the content of the newest version.
    is_local: bool,
    /// When the preconditions of a save first held.
    start_time: Option<MonotonicTime>,
    next_attempt_time: MonotonicTime,
    error: Option<DriveError>,
}

/// Keeps this peer's undone saves, and saves them again.
pub struct Resaver {
    environment: Environment,
    roster: Arc<RosterStore>,
    heads: Arc<HeadStore>,
    store: Arc<dyn ChunkStore>,
    block_service: Arc<BlockService>,
    metadata_reader: Arc<MetadataReader>,
    namespace: Arc<Namespace>,
    repair: Arc<Repair>,
    membership: Arc<Membership>,
    liveness: Arc<dyn Liveness>,
    pins: Arc<Pins>,
    saver: Arc<FileSaver>,
    /// They are loaded when the first manifest is opened.
    discarded_branches: Mutex<Option<Vec<DiscardedBranch>>>,
    /// The rows whose content is retained.
    row_states: Mutex<BTreeMap<RowKey, RowState>>,
    /// When this peer last saw the marker of another peer in the log of a row.
    marker_time: Mutex<MonotonicTime>,
    /// Held while a row is rewritten or deleted.
    row_lock: Mutex<()>,
    /// The logs whose next head is written together with a row.
    pending_logs: Mutex<BTreeSet<FileKey>>,
    rollback_plan: tokio::sync::Mutex<rollbacks::RollbackPlan>,
    new_rows: Notify,
    retained_rows: Notify,
    /// Signals that rows are retained or deleted.
    progress: Notify,
}

/// The services that a [`Resaver`] uses.
pub(crate) struct ResaverServices<'a> {
    pub environment: &'a Environment,
    pub roster: &'a Arc<RosterStore>,
    pub heads: &'a Arc<HeadStore>,
    pub store: &'a Arc<dyn ChunkStore>,
    pub block_service: &'a Arc<BlockService>,
    pub metadata_reader: &'a Arc<MetadataReader>,
    pub namespace: &'a Arc<Namespace>,
    pub repair: &'a Arc<Repair>,
    pub membership: &'a Arc<Membership>,
    pub liveness: Arc<dyn Liveness>,
    pub pins: &'a Arc<Pins>,
    pub saver: &'a Arc<FileSaver>,
}

impl Resaver {
    pub(crate) fn start(services: ResaverServices) -> Arc<Self> {
        let (environment, heads) = (services.environment, services.heads);
        let (discarded_branches, row_states, marker_time, row_lock, pending_logs, new_rows, retained_rows, progress) =
            Default::default();
        let resaver = Arc::new(Self {
            environment: environment.clone(),
            roster: services.roster.clone(),
            heads: heads.clone(),
            store: services.store.clone(),
            block_service: services.block_service.clone(),
            metadata_reader: services.metadata_reader.clone(),
            namespace: services.namespace.clone(),
            repair: services.repair.clone(),
            membership: services.membership.clone(),
            liveness: services.liveness,
            pins: services.pins.clone(),
            saver: services.saver.clone(),
            discarded_branches,
            row_states,
            marker_time,
            row_lock,
            pending_logs,
            rollback_plan: Default::default(),
            new_rows,
            retained_rows,
            progress,
        });
        let (reader, runtime) = (Arc::downgrade(services.metadata_reader), environment.runtime.clone());
        heads.add_undo_hook(Box::new(move |head, batch| {
            let Some(reader) = reader.upgrade() else { return };
            let entries = reader.list_held_entries(head.file_key);
            let save = UndoneSave::new(head.file_key, head.record, entries, runtime.get_wall_time_ns());
            save.filter(|save| !save.file_key.is_internal()).inspect(|save| save.add_to(batch));
        }));
        let hook = Arc::downgrade(&resaver);
        heads.add_write_hook(Box::new(move |previous_head, head, batch| {
            if let Some((this, previous_head)) = hook.upgrade().zip(previous_head) {
                this.keep_held_versions(previous_head, head, batch);
            }
        }));
        let observer = Arc::downgrade(&resaver);
        heads.add_undo_observer(Box::new(move |_| _ = observer.upgrade().inspect(|this| this.new_rows.notify_one())));
        let observer = Arc::downgrade(&resaver);
        heads.add_observer(Box::new(move |head| _ = observer.upgrade().inspect(|this| this.observe_head(head))));
        let guard = Arc::downgrade(&resaver);
        services.repair.follow_undone_heads(move |file_key| {
            guard.upgrade().is_none_or(|this| {
                this.iterate_rows(&file_key.to_bytes()).any(|save| !this.row_states.lock().contains_key(&save.key))
            })
        });
        environment.spawn(resaver.clone().retain_continuously());
        environment.spawn(resaver.clone().save_continuously());
        environment.spawn(resaver.clone().check_holders_continuously());
        resaver
    }

    /// Checks the rows of the log of `head` again if that may be the marker of another peer.
    fn observe_head(&self, head: &CertifiedRecord) {
        if head.get_file_key().is_some_and(|file_key| self.pending_logs.lock().remove(&file_key)) {
            self.new_rows.notify_one();
        }
        let is_marker = head.kind == RecordKind::Noop && head.writer != self.environment.peer_id;
        let Some(prefix) = head.get_file_key().filter(|_| is_marker).map(|key| key.to_bytes().to_vec()) else { return };
        let mut states = self.row_states.lock();
        for (_, state) in states.range_mut(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix)) {
            state.next_attempt_time = MonotonicTime::ZERO;
            *self.marker_time.lock() = self.environment.get_time();
            self.retained_rows.notify_one();
        }
    }

    fn iterate_rows(&self, prefix: &[u8]) -> impl Iterator<Item = UndoneSave> + use<'_> {
        iterate_rows(&*self.environment.database, prefix)
    }

    /// Exempts the content of each new row from eviction. Unlike a save, that waits for no other peer.
    async fn retain_continuously(self: Arc<Self>) {
        loop {
            for save in self.iterate_rows(&[]).filter(|save| !self.row_states.lock().contains_key(&save.key)) {
                let mut is_local = None;
                for entry in save.iterate_entries().filter(|entry| entry.kind == EntryKind::File) {
                    let Some(content) = &entry.content else {
                        is_local.get_or_insert(true);
                        continue;
                    };
                    let (ids, is_complete) = list_stored_objects(&*self.store, content.root).await;
                    let result = self.pins.trees.retain_objects(ids).await;
                    let result = result.inspect_err(|error| tracing::warn!(%error, "cannot retain an undone save"));
                    // A power loss can leave cache entries whose bytes never reached the disk.
                    is_local.get_or_insert(is_complete && result.ok().is_none_or(|(_, missing)| missing.is_empty()));
                }
                let versions = Vec::from_iter(save.iterate_entries().map(|entry| (entry.version, entry.kind)));
                if !save.is_unconfirmed {
                    tracing::info!(file_key = ?save.file_key, ?versions, ?is_local, "a restore has undone these versions");
                }
                let state = RowState { is_local: is_local == Some(true), ..RowState::default() };
                self.row_states.lock().insert(save.key, state);
                self.retained_rows.notify_one();
                tokio::task::consume_budget().await;
            }
            self.progress.notify_waiters();
            self.new_rows.notified().await;
        }
    }

    async fn save_continuously(self: Arc<Self>) {
        loop {
            self.retained_rows.notified().await;
            while let Some(delay) = self.run_pass().await {
                self.environment.sleep(MIN_RETRY_DELAY).await;
                _ = self
                    .environment
                    .run_with_timeout(delay.saturating_sub(MIN_RETRY_DELAY), self.retained_rows.notified())
                    .await;
            }
        }
    }

    /// Tries to save each unit. Returns the pause before the next pass, unless no row is left.
    async fn run_pass(&self) -> Option<Duration> {
        self.iterate_rows(&[]).for_each(|save| self.settle_intent(save));
        let (directories, refresh) = (self.list_undone_directories(), OnceCell::new());
        let units = stream::iter(group_units(self.iterate_rows(&[])));
        units.for_each_concurrent(MAX_CONCURRENT_UNITS, |keys| self.attempt_unit(keys, &directories, &refresh)).await;
        if self.are_all_verified() && !self.iterate_rows(&[]).any(|save| save.is_file() || self.is_committed(&save)) {
            // A later undone head may need the rows of its directories, and comes with another pass.
            let keys = Vec::from_iter(self.row_states.lock().keys().cloned());
            keys.iter().for_each(|key| self.update_row(key, None));
            return None;
        }
        let (states, now) = (self.row_states.lock(), self.environment.get_time());
        let delays = states.values().filter_map(|state| state.next_attempt_time.checked_sub(now));
        Some(delays.min().unwrap_or_default().min(MAX_RETRY_DELAY))
    }

    /// Returns whether another log shows that the transaction of the intent of `save` has committed.
    fn is_committed(&self, save: &UndoneSave) -> bool {
        let Some(transaction) = save.intended_entry.as_ref().and_then(|entry| entry.transaction.as_ref()) else {
            return false;
        };
        let is_part = |entry: &Entry| entry.transaction.as_ref().is_some_and(|other| other.id == transaction.id);
        transaction.other_parts.iter().any(|&(file_key, _)| {
            self.heads.get_head(LogId::File(file_key)).is_some_and(|head| head.entry.iter().any(is_part))
                || self.iterate_rows(&file_key.to_bytes()).any(|other| other.entries.iter().any(is_part))
        })
    }

    fn settle_intent(&self, mut save: UndoneSave) {
        if self.is_committed(&save) {
            save.entries.splice(..0, save.intended_entry.take());
            self.update_row(&save.key, Some(&save));
        }
    }

    /// `refresh` has the result of asking the servers for undone changes, which a pass does once.
    async fn attempt_unit(
        &self,
        keys: Vec<RowKey>,
        directories: &UndoneDirectories,
        refresh: &OnceCell<DriveResult<()>>,
    ) {
        let (database, now) = (&self.environment.database, self.environment.get_time());
        let due_times = keys.iter().map(|key| Some(self.row_states.lock().get(key)?.next_attempt_time));
        if due_times.min().flatten().is_none_or(|time| time > now) {
            return;
        }
        let mut saves: Vec<UndoneSave> = keys.iter().filter_map(|key| database.get_value(UNDONE_SAVES, key)).collect();
        if saves.iter().all(|save| self.is_foreign(save)) {
            return saves.iter().for_each(|save| self.update_row(&save.key, None));
        }
        let (mut result, mut age) = (self.check_preconditions(&saves), Duration::ZERO);
        if result.is_ok() {
            let get_start_time = |key| Some(*self.row_states.lock().get_mut(key)?.start_time.get_or_insert(now));
            age = now - keys.iter().filter_map(get_start_time).max().unwrap_or(now);
            let idle_duration = age.min(now.saturating_sub(*self.marker_time.lock()));
            let is_author = saves.iter().any(|save| save.entries[0].author == self.environment.peer_id);
            if is_author || idle_duration >= HOLDER_DELAY {
                result = async {
                    refresh.get_or_init(|| self.membership.refresh_undone_changes(STEP_TIMEOUT)).await.clone()?;
                    self.check_preconditions(&saves)?;
                    self.save_unit(&mut saves, directories, idle_duration >= FETCH_DELAY).await
                }
                .await;
            } else if saves.iter().all(|save| self.is_in_local_head(save)) {
                saves.iter_mut().for_each(|save| save.entries.clear());
            }
        }
        if let Err(error) = &result {
            tracing::debug!(file_key = ?saves.first().map(|save| save.file_key), %error, "cannot save an undone version again");
        }
        let is_lost = matches!(result, Err(DriveError::NotFound { .. }));
        let delay = (age / 2).clamp(MIN_RETRY_DELAY, if is_lost { MAX_FETCH_RETRY_DELAY } else { MAX_RETRY_DELAY });
        let next_attempt_time = self.environment.get_time() + delay / 2 + self.environment.generate_jitter(delay / 2);
        for save in &saves {
            self.update_row(
                &save.key,
                Some(save).filter(|save| save.is_file() && !(is_lost && self.is_past_retention(save))),
            );
            if let Some(state) = self.row_states.lock().get_mut(&save.key) {
                (state.error, state.next_attempt_time) = (result.clone().err(), next_attempt_time);
            }
        }
    }

    /// Returns whether this peer's head shows that the newest version of `save` is saved again.
    fn is_in_local_head(&self, save: &UndoneSave) -> bool {
        let head = self.heads.get_head(LogId::File(save.file_key));
        let newest = head.and_then(|head| self.namespace.open_version(save.file_key, head.entry.clone()?).ok());
        let original = self.open_original(save.file_key, &save.entries[0]).ok();
        newest
            .zip(original)
            .is_some_and(|(newest, original)| newest.get_original() == Some(original.version.get_reference()))
    }

    /// A save waits until this peer knows all that is undone of its directory, and the revocations are repeated.
    fn check_preconditions(&self, saves: &[UndoneSave]) -> DriveResult<()> {
        saves.iter().try_for_each(|save| self.check_verified(save.file_key.directory))?;
        let (roster, changes) = (self.roster.get_roster(), self.roster.list_undone_changes());
        let mut revocations = changes.iter().filter(|change| !matches!(change.revocation, Revocation::Purge(..)));
        match revocations.any(|change| change.is_automatic(&roster)) {
            true => Err(DriveError::Unavailable("an admin's peer must first repeat the undone revocations".to_owned())),
            false => Ok(()),
        }
    }

    fn check_verified(&self, directory: DirectoryId) -> DriveResult<()> {
        let is_verified = self.heads.is_verified(self.roster.get_roster().get_directory_shard(directory));
        is_verified
            .then_some(())
            .ok_or_else(|| DriveError::CatchingUp("this peer is still comparing its records".into()))
    }

    fn are_all_verified(&self) -> bool {
        self.roster.get_roster().iterate_file_shards().all(|(shard, _)| self.heads.is_verified(shard))
    }

    /// A clock may end only the report of a save that this peer cannot read.
    fn is_past_retention(&self, save: &UndoneSave) -> bool {
        let age_ns = self.environment.runtime.get_wall_time_ns().saturating_sub(save.stored_ns);
        let has_object =
            |entry: &Entry| entry.content.as_ref().is_none_or(|content| self.store.contains(content.root.id));
        u64::try_from(age_ns / 1_000_000_000).is_ok_and(|age| age > self.roster.get_roster().retention_seconds)
            && !save.entries.iter().any(has_object)
    }

    /// Returns whether this peer has no access to `save`, and only suspects it or has neither its key nor its content.
    fn is_foreign(&self, save: &UndoneSave) -> bool {
        let (roster, directory) = (self.roster.get_roster(), save.file_key.directory);
        let is_undone_volume = directory.get_volume_id().is_some_and(|id| roster.get_volume(id).is_none())
            || save.entries.iter().any(|entry| self.heads.find_undone_volume(save.file_key, entry).is_some());
        let is_useful = |entry: &Entry| {
            entry.content.as_ref().is_some_and(|content| self.store.contains(content.root.id))
                || self.open_original(save.file_key, entry).is_ok()
        };
        (is_undone_volume || roster.is_hidden(self.environment.peer_id, directory))
            && (save.is_unconfirmed || !save.entries.iter().any(is_useful))
    }

    async fn is_stored(&self, entry: &Entry) -> bool {
        let Some(content) = &entry.content else { return true };
        list_stored_objects(&*self.store, content.root).await.1
    }

    /// Replaces or deletes the row `key`, unless it is deleted already.
    fn update_row(&self, key: &RowKey, save: Option<&UndoneSave>) {
        let (_guard, database) = (self.row_lock.lock(), &self.environment.database);
        let Some(stored) = database.get_value::<UndoneSave>(UNDONE_SAVES, key) else { return };
        match save {
            Some(save) if save.entries == stored.entries => return,
            Some(save) => database.put_value(UNDONE_SAVES, key.clone(), save),
            None => {
                database.delete_value(UNDONE_SAVES, key.clone());
                self.row_states.lock().remove(key);
                self.progress.notify_waiters();
            }
        }
        self.pins.trees.request_sweep();
    }
}
