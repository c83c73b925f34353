//! The versions that this peer exposes.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use meshdrive_core::content::Availability;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{DirectoryId, FileKey, ShardId, Slot, Version};
use meshdrive_core::record::{LogId, SignedRecord};
use meshdrive_heads::{HeadChange, HeadStore};
use meshdrive_lease::Consensus;
use meshdrive_roster::RosterStore;
use prometheus_client::registry::Registry;

use crate::context::{Context, FileSignals};
use crate::dissemination::Disseminator;
use crate::events::{ChangeFeed, EventPublisher};
use crate::gate::{Gate, Verdict, get_highest_version, iterate_other_parts};
use crate::hedging::Hedger;
use crate::laptop::LaptopSource;
use crate::messages::Change;
use crate::metrics::Metrics;
use crate::policy::Read;
use crate::proposals::ProposalExchange;
use crate::server::ServerSource;
use crate::source::{Coverage, HeadSource};
use crate::{Exposure, ReadError, ReadPolicy, ServerLiveness};

/// Time between a waiting read's checks of what no push announces, such as a holder's return.
const RECHECK_INTERVAL: Duration = Duration::from_millis(200);

type EntryResult = Result<Option<Entry>, ReadError>;

/// Reads, lists and watches entries through the readiness gate.
pub struct Catalog {
    pub(crate) context: Arc<Context>,
    pub(crate) source: Arc<dyn HeadSource>,
    pub(crate) gate: Gate,
    pub(crate) feed: Arc<ChangeFeed>,
    pub(crate) signals: FileSignals,
    proposals: Arc<ProposalExchange>,
}

impl Catalog {
    /// Starts gossip and the catch-up, and publishes the records that `consensus` certifies.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        heads: Arc<HeadStore>,
        consensus: Arc<Consensus>,
        liveness: Arc<ServerLiveness>,
        availability: Arc<dyn Availability>,
    ) -> Arc<Self> {
        let is_server = liveness.get_topology().is_server(environment.peer_id);
        let hedger = Hedger::new(environment.clone(), liveness.clone());
        let context =
            Arc::new(Context { environment, roster, heads, consensus, liveness, hedger, metrics: Metrics::default() });
        let (feed, changes) = ChangeFeed::new();
        let source: Arc<dyn HeadSource> = match is_server {
            true => ServerSource::start(context.clone(), feed.clone()),
            false => LaptopSource::start(context.clone(), feed.clone()),
        };
        let gate = Gate::new(context.clone(), source.clone(), availability);
        let proposals = ProposalExchange::start(&context, is_server);
        let catalog =
            Arc::new(Self { context: context.clone(), source, gate, feed, signals: FileSignals::new(), proposals });
        let weak_catalog = Arc::downgrade(&catalog);
        context.heads.add_change_observer(Box::new(move |change| {
            if let Some(catalog) = weak_catalog.upgrade() {
                catalog.handle_change(change);
            }
        }));
        let (announcements, source) = (Disseminator::start(&context, is_server), Arc::downgrade(&catalog.source));
        context.consensus.set_publisher(Box::new(move |record| {
            // A quorum has just voted for this slot, so no later one was decided before this peer started.
            if let Some((source, file_key)) = source.upgrade().zip(record.get_file_key()) {
                source.record_quorum_access(file_key);
            }
            drop(announcements.try_send(record.clone()));
        }));
        EventPublisher::start(catalog.clone(), changes);
        catalog
    }

    fn handle_change(&self, &HeadChange { head, previous_head, is_pulled }: &HeadChange) {
        self.context.metrics.pulled_heads.inc_by(u64::from(is_pulled));
        let Some(file_key) = head.get_file_key() else { return };
        let committed_intents = self.gate.observe_head(head, previous_head.map(|previous_head| &**previous_head));
        self.source.handle_change(file_key, &Change::new(head, previous_head, committed_intents));
        let part_keys = head.entry.iter().flat_map(iterate_other_parts).map(|(part_key, _)| part_key);
        for changed_key in part_keys.chain([file_key]) {
            self.signals.get_signal(changed_key).notify(usize::MAX);
        }
    }

    /// Returns the version of `file_key` that `policy` selects, also a tombstone, or `None` if it has none.
    ///
    /// It waits for `policy.min_version`, and for an unavailable file unless the read is `offline`.
    pub async fn get_entry(&self, file_key: FileKey, policy: ReadPolicy) -> Result<Option<Entry>, ReadError> {
        self.read_entry(file_key, Read::begin(&self.context.environment, policy)).await
    }

    async fn read_entry(&self, file_key: FileKey, mut read: Read) -> EntryResult {
        // An acknowledged transaction raises the floors of parts whose heads may not have arrived.
        read.policy.min_version = read.policy.min_version.max(self.gate.get_floor_version(file_key));
        let environment = &self.context.environment;
        loop {
            let change = self.signals.get_signal(file_key).listen();
            let coverage = self.refresh_file(file_key, read).await?;
            if let ControlFlow::Break(result) = self.attempt_read(file_key, coverage, read).await {
                return result;
            }
            let _ = environment
                .run_with_timeout(environment.get_remaining_time(read.deadline).min(RECHECK_INTERVAL), change)
                .await;
            // A pushed head is evaluated at once. Only if it is not enough does a laptop subscribe again.
            if let ControlFlow::Break(result) = self.attempt_read(file_key, coverage, read).await {
                return result;
            }
        }
    }

    /// Answers `read` from the local head, unless it should wait.
    async fn attempt_read(&self, file_key: FileKey, coverage: Coverage, read: Read) -> ControlFlow<EntryResult> {
        let min_version = read.policy.min_version;
        let has_expired = || self.context.environment.get_time() >= read.deadline;
        ControlFlow::Break(match self.evaluate_file(file_key, coverage, read).await {
            Verdict::Absent if min_version == 0 => Ok(None),
            Verdict::Exposed(entry) if entry.version >= min_version => Ok(Some(entry)),
            Verdict::Blocked(entry, blocker) if read.is_offline() || has_expired() => {
                Err(ReadError::Unavailable(format!("version {} is unavailable: {blocker}", entry.version)))
            }
            _ if has_expired() => {
                Err(ReadError::Unavailable(format!("version {min_version} has not reached this peer")))
            }
            _ => return ControlFlow::Continue(()),
        })
    }

    /// Makes the head of `file_key` fit for `read`, and returns its coverage.
    pub(crate) async fn refresh_file(&self, file_key: FileKey, read: Read) -> Result<Coverage, ReadError> {
        let Context { environment, heads, consensus, .. } = &*self.context;
        let log = LogId::File(file_key);
        if read.is_latest() {
            let latest = consensus.read_latest(log, environment.get_remaining_time(read.deadline)).await;
            latest.map_err(|error| ReadError::Unavailable(error.to_string()))?;
            self.source.record_quorum_access(file_key);
            return Ok(Coverage::Current);
        }
        match self.source.refresh_files(&[file_key], read).await {
            // Only a missing head needs coverage to be an answer.
            Err(error) if !read.is_offline() || heads.get_slot(log) == 0 => Err(error),
            _ => Ok(self.source.get_coverage(file_key)),
        }
    }

    /// Passes the local head through the gate. One below the read's `min_version` counts as absent: its checks could
    /// outlast the awaited version's arrival.
    pub(crate) async fn evaluate_file(&self, file_key: FileKey, coverage: Coverage, read: Read) -> Verdict {
        let head = self.context.heads.get_head(LogId::File(file_key));
        let head = head.filter(|head| get_highest_version(head) >= read.policy.min_version);
        self.gate.evaluate_heads(head.as_slice(), coverage, read).await.pop().unwrap_or(Verdict::Absent)
    }

    /// Returns the entry that has the ID `directory`: the directory itself, or what replaced it after its removal.
    pub async fn find_directory(
        &self,
        directory: DirectoryId,
        policy: ReadPolicy,
    ) -> Result<Option<(FileKey, Entry)>, ReadError> {
        let read = Read::begin(&self.context.environment, ReadPolicy { min_version: 0, ..policy });
        let mut visited_keys = BTreeSet::new();
        let mut replacement = None;
        for is_refreshed in [false, true] {
            // Reading the tombstone of a move fetches the other part, which adds a log.
            while let Some(file_key) = self
                .context
                .heads
                .find_directory_logs(directory)
                .into_iter()
                .find(|file_key| visited_keys.insert(*file_key))
            {
                match self.read_entry(file_key, read).await?.filter(|entry| entry.directory_id == Some(directory)) {
                    Some(entry) if entry.kind == EntryKind::Directory => return Ok(Some((file_key, entry))),
                    Some(entry) => replacement = Some((file_key, entry)),
                    None => {}
                }
            }
            if is_refreshed || replacement.is_some() {
                break;
            }
            self.source.refresh_directory_logs(directory, read).await?;
            visited_keys.clear();
        }
        Ok(replacement)
    }

    /// Waits briefly for a record of `file_key` after `known_slot`. It bypasses the gate and may never be decided, so
    /// it serves only to predict a commit's base. The slot before it is decided.
    pub async fn wait_for_proposal(&self, file_key: FileKey, known_slot: Slot) -> Option<SignedRecord> {
        self.proposals.wait_for_proposal(file_key, known_slot).await
    }

    /// Records an acknowledged write: `local` reads of `file_key` never show less than `version`.
    pub fn raise_floor(&self, file_key: FileKey, version: Version) {
        self.gate.record_acknowledged(file_key, version);
    }

    /// Returns the newest version of `file_key` that this peer has shown or acknowledged.
    pub fn get_floor_version(&self, file_key: FileKey) -> Version {
        self.gate.get_floor_version(file_key)
    }

    /// Returns the versions of other files to which [`Catalog::record_shown`] of `entry` would raise their floors.
    pub fn list_unshown_parts(&self, file_key: FileKey, entry: &Entry) -> Vec<(FileKey, Version)> {
        self.gate.list_unshown_parts(file_key, entry)
    }

    /// Makes `entry`, which a read with [`Exposure::Peek`] returned, the version that reads fall back to.
    pub fn record_shown(&self, file_key: FileKey, entry: Entry) {
        self.gate.record_shown(file_key, &entry);
    }

    /// Streams each version at any depth below `directory` that is exposed after this call returns, in order for each
    /// file.
    ///
    /// The stream ends rather than skip a change: when the consumer lags too far, or when a laptop has lost all of its
    /// sessions at once.
    pub async fn watch_tree(
        &self,
        directory: DirectoryId,
        exposure: Exposure,
        timeout: Duration,
    ) -> Result<BoxStream<'static, (FileKey, Entry)>, ReadError> {
        self.watch_path(directory, Vec::new(), exposure, timeout).await
    }

    /// Like [`Catalog::watch_tree`], but the stream covers the whole drive once a directory leaves one of `path_keys`.
    pub async fn watch_path(
        &self,
        directory: DirectoryId,
        path_keys: Vec<FileKey>,
        exposure: Exposure,
        timeout: Duration,
    ) -> Result<BoxStream<'static, (FileKey, Entry)>, ReadError> {
        let deadline = self.context.environment.get_time().saturating_add(timeout);
        // The first wait keeps the catch-up's old versions out of the stream, and the second covers the new tree.
        self.source.wait_for_feed(None, deadline).await?;
        let stream = self.feed.add_watcher(directory, path_keys, exposure)?;
        self.source.wait_for_feed(Some(directory), deadline).await?;
        Ok(stream)
    }

    /// Returns the shards without a quorum sync since this start. None means that this peer has caught up.
    pub fn list_unsynced_shards(&self) -> Vec<ShardId> {
        self.source.list_unsynced_shards()
    }

    /// Adds the counters of gossip and the gate to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.context.metrics.register_counters(registry);
    }
}
