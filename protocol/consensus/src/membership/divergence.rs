//! Detects that a peer has records which the servers have lost, as after most of them were restored from backups.
//!
//! The servers then decide those slots again, and heads compare by slot, so the laptop would show other content than
//! they do for one version. Only a restart of a quorum can undo a record, so after one the laptop looks up *every*
//! head of that shard. A head vouches for its predecessors by their hashes. One that is replaced by a record which
//! skips slots is kept until it has been looked up too.
//!
//! A server checks the shards that have run without it, since no restore of a shard completes without all its
//! acceptors. It compares hashes of pages first, because it has every head. It may have the only copy of a save, which
//! the acceptors then pull, so only another record in the same slot or a refusal shows that a head is lost.

mod lookups;
mod pauses;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use event_listener::Event;
use futures::future::join_all;
use futures::{StreamExt, stream};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::encode;
use meshdrive_core::environment::{MonotonicTime, Table, WriteBatch};
use meshdrive_core::ids::{BootId, Generation, RosterVersion, ShardId};
use meshdrive_core::record::{LogId, Record};
use meshdrive_core::roster::{PeerKind, Roster, Shard};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex as AsyncMutex;

use self::lookups::{EmptySlot, HASHED_PAGE_LENGTH, PAGE_LENGTH, RecordId, Verdict};
use self::pauses::PauseDetector;
use crate::heads::{HeadError, HeadGuard, HeadStore, list_active_acceptors};
use crate::membership::service::{BACKGROUND_TIMEOUT, Membership};

/// Its row with the empty key has the [`State`].
const DIVERGENCE: Table = Table(81);
/// Maps a shard to that shard and the boot IDs of its acceptors before its last complete check.
const CHECKED_BOOT_IDS: Table = Table(82);
/// Maps a shard, a log and a slot to the [`RecordId`] of a head whose successor skipped slots.
const REPLACED_HEADS: Table = Table(83);
/// The pause between two looks at the servers' boot IDs.
const OBSERVATION_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
/// The pause after an incomplete check, unless the roster or a boot ID changes.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));
/// The mean time between the lookups that empty [`REPLACED_HEADS`] while no quorum restarts.
const PRUNING_INTERVAL: Duration = Duration::from_secs(300);
/// The pause before a waiting call asks acceptors again that were catching up.
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the delay of `status` and of gossip by acceptors that do not answer.
const OPTIONAL_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// After gossip has waited for a confirmation in vain, it waits for no other for this long.
const CONFIRMATION_PAUSE: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_SHARDS: usize = 16;

#[derive(Default, Serialize, Deserialize)]
struct State {
    /// Only earlier releases fill these.
    samples: [Vec<(RecordId, Vec<BootId>)>; 3],
    is_diverged: bool,
}

/// Compares one peer's records with the servers'.
pub struct DivergenceDetector {
    membership: Arc<Membership>,
    /// The lossy recoveries that preceded this peer's database. A later one makes the peer discard its records anyway.
    lossy_recovery_count: usize,
    is_server: bool,
    /// Whether the roster's acceptors have had this peer's roster since its start.
    is_roster_confirmed: AtomicBool,
    is_diverged: AtomicBool,
    divergence: Event,
    /// The rows of [`CHECKED_BOOT_IDS`].
    checked_boot_ids: Mutex<BTreeMap<ShardId, Vec<BootId>>>,
    /// For each file shard, the newest generation at this peer's start or last complete check.
    checked_generations: Mutex<BTreeMap<ShardId, Generation>>,
    /// Held during [`Self::check_shards`].
    check_lock: AsyncMutex<()>,
    /// The end of the last [`CONFIRMATION_PAUSE`].
    pause_end: Mutex<Option<MonotonicTime>>,
    pause_detector: Arc<PauseDetector>,
}

impl DivergenceDetector {
    /// Starts guarding the heads of this peer, whose database has seen `lossy_recovery_count` such recoveries.
    pub fn start(membership: Arc<Membership>, lossy_recovery_count: usize) -> Arc<Self> {
        let database = &membership.environment.database;
        let state: State = database.get_value(DIVERGENCE, &[]).unwrap_or_default();
        let mut rows = database.scan_prefix(CHECKED_BOOT_IDS, &[], None, usize::MAX);
        rows.retain(|(_, (shard, _))| *shard != ShardId::ROSTER);
        let roster = membership.roster.get_roster();
        let detector = Arc::new(Self {
            is_server: roster
                .get_peer(membership.environment.peer_id)
                .is_some_and(|peer| peer.kind == PeerKind::Server),
            is_roster_confirmed: AtomicBool::default(),
            checked_boot_ids: Mutex::new(rows.into_iter().map(|(_, row)| row).collect()),
            checked_generations: Mutex::new(
                roster.iterate_file_shards().map(|(shard, row)| (shard, row.get_generation())).collect(),
            ),
            pause_detector: PauseDetector::start(membership.environment.clone()),
            membership,
            lossy_recovery_count,
            is_diverged: state.is_diverged.into(),
            divergence: Event::new(),
            check_lock: AsyncMutex::default(),
            pause_end: Mutex::default(),
        });
        detector.get_heads().set_guard(Arc::<Self>::downgrade(&detector));
        detector
    }

    /// Returns whether the servers have lost records that this peer has. That lasts as long as its database.
    pub fn is_diverged(&self) -> bool {
        self.is_diverged.load(Ordering::Acquire)
    }

    /// Checks the shards whenever servers have restarted, and returns when [`Self::is_diverged`] holds.
    pub async fn wait_for_divergence(&self) {
        let environment = &self.membership.environment;
        let (mut observation_backoff, mut retry_backoff) = (OBSERVATION_BACKOFF, RETRY_BACKOFF);
        let (mut checked_view, mut retry_time) = (None, None);
        let mut pruning_time = environment.get_time() + environment.generate_jitter(PRUNING_INTERVAL);
        loop {
            let (divergence, view) = (self.divergence.listen(), Some(self.observe_servers()));
            if self.is_diverged() {
                return;
            }
            if view != checked_view {
                (checked_view, retry_backoff, retry_time) = (view, RETRY_BACKOFF, Some(environment.get_time()));
            }
            if retry_time.is_some_and(|time| time <= environment.get_time()) {
                let is_complete = self.check_shards().await;
                retry_time = (!is_complete).then(|| environment.get_time() + retry_backoff.take_delay());
            } else if pruning_time <= environment.get_time() {
                self.prune_replaced_heads().await;
                pruning_time = environment.get_time() + environment.generate_jitter(PRUNING_INTERVAL);
            }
            _ = environment.run_with_timeout(observation_backoff.take_delay(), divergence).await;
        }
    }

    /// Checks the shards whose acceptors have restarted, for a few seconds at most.
    pub async fn check_now(&self) {
        _ = self.membership.environment.run_with_timeout(OPTIONAL_CHECK_TIMEOUT, self.check_shards()).await;
    }

    fn get_heads(&self) -> &HeadStore {
        &self.membership.consensus.reader.logs.heads
    }

    fn is_comparable(&self, roster: &Roster) -> bool {
        roster.lossy_recovery_versions.len() == self.lossy_recovery_count
    }

    /// Stores the divergence without a sync.
    fn record_divergence(&self) {
        let state = State { is_diverged: true, ..State::default() };
        self.membership.environment.database.put_value(DIVERGENCE, [], &state);
        self.is_diverged.store(true, Ordering::Release);
        self.divergence.notify(usize::MAX);
    }

    fn observe_servers(&self) -> (RosterVersion, Vec<Option<BootId>>) {
        let roster = self.membership.roster.get_roster();
        (
            roster.version,
            roster.iterate_servers().map(|server| self.membership.liveness.get_boot_id(server.id)).collect(),
        )
    }

    /// Returns the boot IDs of the live acceptors in `row`.
    fn list_boot_ids(&self, row: &Shard) -> Vec<BootId> {
        let acceptors = row.get_acceptor_set().acceptors.iter();
        acceptors.filter_map(|&server| self.membership.liveness.get_boot_id(server)).collect()
    }

    fn has_live_quorum(&self, row: &Shard) -> bool {
        row.get_acceptor_set().has_quorum(|server| self.membership.liveness.is_live(server))
    }

    /// Returns whether this peer has been an acceptor of the file `shard` ever since its start or last complete check.
    fn is_continuous_acceptor(&self, shard: ShardId, row: &Shard) -> bool {
        let Some(first_generation) = self.checked_generations.lock().get(&shard).copied() else { return false };
        let mut sets = row.generations.iter().skip(first_generation as usize);
        sets.all(|set| set.acceptors.contains(&self.membership.environment.peer_id))
    }

    /// Returns whether a quorum of the acceptors may have restarted without this peer since the last complete check of
    /// `shard`.
    fn needs_check(&self, shard: ShardId, row: &Shard) -> bool {
        if self.is_server && self.is_continuous_acceptor(shard, row) {
            return false;
        }
        let checked_boot_ids = self.checked_boot_ids.lock().get(&shard).cloned().unwrap_or_default();
        let get_boot_id = |server| self.membership.liveness.get_boot_id(server);
        row.get_acceptor_set().has_quorum(|server| get_boot_id(server).is_none_or(|id| !checked_boot_ids.contains(&id)))
    }

    /// Checks each shard that needs it and has a live quorum. Returns whether all those checks were complete.
    async fn check_shards(&self) -> bool {
        let _guard = self.check_lock.lock().await;
        let roster = self.membership.roster.get_roster();
        let rows =
            roster.iterate_shards().filter(|&(shard, row)| self.has_live_quorum(row) && self.needs_check(shard, row));
        // The roster is the last shard, and goes first: if it has forked, no acceptor knows this peer's generations.
        let checks = Vec::from_iter(rows.map(|(shard, row)| self.check_shard(&roster, shard, row)));
        let results = stream::iter(checks.into_iter().rev()).buffer_unordered(MAX_CONCURRENT_SHARDS);
        results.collect::<Vec<_>>().await.iter().all(Option::is_some)
    }

    /// Returns `None` unless the acceptors have every record of `shard` that this peer has had.
    async fn check_shard(&self, roster: &Roster, shard: ShardId, row: &Shard) -> Option<()> {
        let (boot_ids, mut after) = (self.list_boot_ids(row), None);
        if shard == ShardId::ROSTER {
            self.check_records(roster, row, &[RecordId::from(&*self.membership.roster.get_head())], EmptySlot::Lost)
                .await?;
            self.is_roster_confirmed.store(true, Ordering::Release);
        } else {
            loop {
                let heads = self.get_heads().list_shard(shard, after, HASHED_PAGE_LENGTH);
                let Some(last_head) = heads.last() else { break };
                self.is_comparable(roster).then_some(())?;
                if !(self.is_server && self.membership.is_page_equal((shard, row), after, &heads).await) {
                    self.check_heads(roster, row, &heads, self.get_empty_slot()).await?;
                }
                after = Some(last_head.log);
            }
            // These come last, because heads are replaced during the listing.
            self.check_replaced_heads(roster, shard, row).await?;
            self.checked_generations.lock().insert(shard, row.get_generation());
        }
        let database = &self.membership.environment.database;
        database.put_value(CHECKED_BOOT_IDS, shard.0.to_be_bytes(), &(shard, &boot_ids));
        self.checked_boot_ids.lock().insert(shard, boot_ids);
        Some(())
    }

    /// Returns `None` unless the acceptors in `row` have those of `heads` that belong to file logs.
    async fn check_heads(
        &self,
        roster: &Roster,
        row: &Shard,
        heads: &[Arc<CertifiedRecord>],
        empty_slot: EmptySlot,
    ) -> Option<()> {
        let file_heads = heads.iter().filter(|head| head.get_file_key().is_some());
        let records = Vec::from_iter(file_heads.map(|head| RecordId::from(&**head)));
        for page in records.chunks(PAGE_LENGTH) {
            self.check_records(roster, row, page, empty_slot).await?;
        }
        Some(())
    }

    fn get_empty_slot(&self) -> EmptySlot {
        if self.is_server { EmptySlot::Pending } else { EmptySlot::Lost }
    }

    /// Looks up and deletes the rows of `shard` in [`REPLACED_HEADS`].
    async fn check_replaced_heads(&self, roster: &Roster, shard: ShardId, row: &Shard) -> Option<()> {
        let database = &self.membership.environment.database;
        loop {
            let rows = database.scan_prefix(REPLACED_HEADS, &shard.0.to_be_bytes(), None, PAGE_LENGTH);
            let (keys, records): (Vec<_>, Vec<RecordId>) = rows.into_iter().unzip();
            self.check_records(roster, row, &records, EmptySlot::Lost).await?;
            keys.into_iter().for_each(|key| database.delete_value(REPLACED_HEADS, key));
            if records.len() < PAGE_LENGTH {
                return Some(());
            }
        }
    }

    async fn prune_replaced_heads(&self) {
        let roster = self.membership.roster.get_roster();
        let rows = roster.iterate_file_shards().filter(|(_, row)| self.has_live_quorum(row));
        let checks = Vec::from_iter(rows.map(|(shard, row)| self.check_replaced_heads(&roster, shard, row)));
        stream::iter(checks).buffer_unordered(MAX_CONCURRENT_SHARDS).count().await;
    }

    /// Returns `None` unless the acceptors in `row` have all `records`.
    async fn check_records(
        &self,
        roster: &Roster,
        row: &Shard,
        records: &[RecordId],
        empty_slot: EmptySlot,
    ) -> Option<()> {
        (!self.is_diverged() && self.is_comparable(roster)).then_some(())?;
        let verdict = self.membership.look_up_records(roster, row, records, empty_slot).await;
        if verdict == Verdict::Lost {
            self.record_divergence();
        }
        (verdict == Verdict::Kept).then_some(())
    }

    /// Returns once the acceptors have `heads`, which are of one shard, or this peer's records are lost or about to be
    /// discarded.
    async fn wait_for_verdict(&self, heads: &[Arc<CertifiedRecord>], empty_slot: EmptySlot) -> Option<()> {
        loop {
            let roster = Some(self.membership.roster.get_roster()).filter(|roster| self.is_comparable(roster))?;
            let row = roster.get_shard(roster.get_log_shard(heads.first()?.log))?;
            if self.check_heads(&roster, row, heads, empty_slot).await.is_some() {
                return Some(());
            }
            self.check_shard(&roster, ShardId::ROSTER, &roster.roster_shard).await;
            (!self.is_diverged()).then_some(())?;
            self.membership.environment.sleep(CONFIRMATION_RETRY_DELAY).await;
        }
    }

    /// Returns whether the head of `log` needs a lookup that can succeed, and no recent one has timed out.
    fn is_optional_check_due(&self, log: LogId) -> bool {
        let roster = self.membership.roster.get_roster();
        !self.is_head_trusted(log)
            && roster.get_shard(roster.get_log_shard(log)).is_some_and(|row| self.has_live_quorum(row))
            && *self.pause_end.lock() <= Some(self.membership.environment.get_time())
    }

    fn pause_optional_checks(&self) {
        *self.pause_end.lock() = Some(self.membership.environment.get_time() + CONFIRMATION_PAUSE);
    }
}

#[async_trait]
impl HeadGuard for DivergenceDetector {
    fn is_head_trusted(&self, log: LogId) -> bool {
        let roster = self.membership.roster.get_roster();
        let shard = roster.get_log_shard(log);
        // A server that has survived a recovery has merged its records with those of the others.
        !self.is_diverged()
            && (self.is_server && !self.is_comparable(&roster)
                || roster.get_shard(shard).is_some_and(|row| !self.needs_check(shard, row)))
    }

    fn may_have_missed_restart(&self) -> bool {
        self.pause_detector.has_recent_pause()
    }

    async fn confirm_head(&self, log: LogId, timeout: Duration) -> Result<(), HeadError> {
        let roster = self.membership.roster.get_roster();
        let shard = roster.get_log_shard(log);
        let is_exempt =
            self.is_server && roster.get_shard(shard).is_some_and(|row| self.is_continuous_acceptor(shard, row));
        if let Some(head) = self.get_heads().get_head(log).filter(|head| !is_exempt && head.get_file_key().is_some()) {
            let verdict = self.wait_for_verdict(std::slice::from_ref(&head), self.get_empty_slot());
            self.membership
                .environment
                .run_with_timeout(timeout, verdict)
                .await
                .or(Err(HeadError::UncheckedRecord(log)))?;
        }
        (!self.is_diverged()).then_some(()).ok_or(HeadError::Diverged)
    }

    async fn prepare_replacement(&self, log: LogId) -> Result<(), HeadError> {
        if !self.is_server
            && self.is_optional_check_due(log)
            && self.confirm_head(log, OPTIONAL_CHECK_TIMEOUT).await.is_err()
        {
            self.pause_optional_checks();
        }
        (!self.is_diverged()).then_some(()).ok_or(HeadError::Diverged)
    }

    async fn prepare_sharing(&self, heads: &[Arc<CertifiedRecord>]) -> Result<(), HeadError> {
        let (roster, mut heads_by_shard) = (self.membership.roster.get_roster(), BTreeMap::<_, Vec<_>>::new());
        for head in heads {
            heads_by_shard.entry(roster.get_log_shard(head.log)).or_default().push(head.clone());
        }
        heads_by_shard.retain(|_, heads| self.is_optional_check_due(heads[0].log));
        let checks =
            Vec::from_iter(heads_by_shard.values().map(|heads| self.wait_for_verdict(heads, self.get_empty_slot())));
        if !checks.is_empty()
            && self.membership.environment.run_with_timeout(OPTIONAL_CHECK_TIMEOUT, join_all(checks)).await.is_err()
        {
            self.pause_optional_checks();
        }
        (!self.is_diverged()).then_some(()).ok_or(HeadError::Diverged)
    }

    async fn check_conflict(&self, log: LogId) {
        if let Some(head) = self.get_heads().get_head(log).filter(|head| head.get_file_key().is_some()) {
            _ = self
                .membership
                .environment
                .run_with_timeout(
                    BACKGROUND_TIMEOUT,
                    self.wait_for_verdict(std::slice::from_ref(&head), EmptySlot::Lost),
                )
                .await;
        }
    }

    fn has_later_vote(&self, record: &Record) -> bool {
        self.membership.consensus.has_later_vote(record)
    }

    /// Records name their roster only by its version, so those of a forked roster would pass for current ones.
    fn may_share_heads(&self, shard: ShardId) -> bool {
        let roster = self.membership.roster.get_roster();
        let is_exempt = || {
            !self.is_comparable(&roster)
                || list_active_acceptors(&roster, shard).contains(&self.membership.environment.peer_id)
        };
        !self.is_diverged() && (self.is_roster_confirmed.load(Ordering::Acquire) || is_exempt())
    }

    fn admit_head(
        &self,
        previous_head: Option<&CertifiedRecord>,
        head: &CertifiedRecord,
        batch: &mut WriteBatch,
    ) -> bool {
        let roster = self.membership.roster.get_roster();
        match previous_head
            .filter(|head| !self.is_server && head.get_file_key().is_some() && self.is_comparable(&roster))
        {
            Some(previous) if previous.slot + 1 < head.slot => {
                let shard = roster.get_log_shard(head.log).0.to_be_bytes();
                let key = [&shard[..], &encode(&(previous.log, previous.slot))].concat();
                batch.put(REPLACED_HEADS, key, &RecordId::from(previous));
            }
            Some(previous) if previous.compute_hash() != head.previous_hash => self.record_divergence(),
            _ => {}
        }
        !self.is_diverged()
    }
}
