//! The versions that this peer makes visible.

mod event_paths;
pub(crate) mod publisher;
mod withheld_versions;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::BoxStream;
use meshdrive_consensus::heads::{HeadChange, HeadStore};
use meshdrive_consensus::paxos::{CommitEvent, Consensus};
use meshdrive_core::content::Availability;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{Environment, MonotonicTime, StorageError};
use meshdrive_core::ids::{DirectoryId, FileKey, ShardId, Slot, Version};
use meshdrive_core::interface::{Consistency, DEFAULT_TIMEOUT};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::{LogId, Record, SignedRecord};
use meshdrive_core::volumes::Scope;
use meshdrive_roster::RosterStore;
use prometheus_client::registry::Registry;

use self::publisher::EventPublisher;
use self::withheld_versions::WithheldVersions;
use crate::gossip::change_feed::ChangeFeed;
use crate::gossip::context::{Context, FileSignals};
use crate::gossip::directory_use::record_use;
use crate::gossip::dissemination::Disseminator;
use crate::gossip::hedging::Hedger;
use crate::gossip::laptop::LaptopSource;
use crate::gossip::messages::{Change, Coverage};
use crate::gossip::metrics::Metrics;
use crate::gossip::policy::Read;
use crate::gossip::proposals::ProposalExchange;
use crate::gossip::scopes::has_quorum;
use crate::gossip::server::ServerSource;
use crate::gossip::source::HeadSource;
use crate::gossip::view::{PublishedView, get_highest_version, iterate_other_parts};
use crate::gossip::visibility_filter::{Blocker, Verdict, VisibilityFilter};
use crate::gossip::{ReadError, ReadPolicy, ServerLiveness, Visibility};

/// Time between a waiting read's checks of what no push announces, such as a holder's return.
pub(super) const RECHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the search for the intents that a new directory completes. The readers of the others retry by themselves.
const MAX_WOKEN_INTENTS: usize = 16;
/// How long a stream of the whole drive waits for the syncs of the homes that have a live quorum. A later one ends it.
const HOME_SYNC_TIMEOUT: Duration = Duration::from_secs(2);

type EntryResult = Result<Option<Entry>, ReadError>;

/// Reads, lists and watches entries through the visibility filter.
pub struct MetadataReader {
    pub(crate) context: Arc<Context>,
    pub(crate) source: Arc<dyn HeadSource>,
    pub(crate) view: Arc<PublishedView>,
    pub(crate) visibility_filter: VisibilityFilter,
    pub(crate) feed: Arc<ChangeFeed>,
    pub(crate) signals: FileSignals,
    withheld: WithheldVersions,
    proposals: Arc<ProposalExchange>,
}

impl MetadataReader {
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
        let horizon = super::horizon::Horizon::load(environment.clone(), &roster);
        let context = Arc::new(Context {
            environment,
            roster,
            heads,
            consensus,
            liveness,
            hedger,
            horizon,
            metrics: Metrics::default(),
            reported_usage: Default::default(),
        });
        if is_server {
            context.serve_volume_roots();
        }
        let (feed, changes) = ChangeFeed::new();
        let source: Arc<dyn HeadSource> = match is_server {
            true => ServerSource::start(context.clone(), feed.clone()),
            false => LaptopSource::start(context.clone(), feed.clone(), availability.clone()),
        };
        let view = PublishedView::start(context.clone(), source.clone());
        let visibility_filter = VisibilityFilter::new(context.clone(), view.clone(), availability);
        let proposals = ProposalExchange::start(&context, is_server);
        let metadata_reader = Arc::new(Self {
            context: context.clone(),
            source,
            view,
            visibility_filter,
            feed,
            signals: FileSignals::new(),
            withheld: WithheldVersions::default(),
            proposals,
        });
        let weak_metadata_reader = Arc::downgrade(&metadata_reader);
        context.heads.add_change_observer(Box::new(move |change| {
            if let Some(metadata_reader) = weak_metadata_reader.upgrade() {
                metadata_reader.handle_change(change);
            }
        }));
        let (announcements, source) =
            (Disseminator::start(&context, is_server), Arc::downgrade(&metadata_reader.source));
        let proposals = Arc::downgrade(&metadata_reader.proposals);
        context.environment.spawn(context.consensus.subscribe_events().for_each(move |event| {
            match event {
                CommitEvent::Proposed(write) => {
                    _ = proposals.upgrade().map(|proposals| proposals.publish_update(&write))
                }
                CommitEvent::Certified(record) => {
                    // A quorum has just voted for this slot, so no later one was decided before this peer started.
                    if let Some((source, file_key)) = source.upgrade().zip(record.get_file_key()) {
                        source.record_quorum_access(file_key);
                    }
                    drop(announcements.try_send(record));
                }
            }
            std::future::ready(())
        }));
        metadata_reader.watch_undone_heads();
        metadata_reader.follow_checkpoints();
        context.environment.spawn(metadata_reader.clone().follow_access_changes());
        EventPublisher::start(metadata_reader.clone(), changes);
        metadata_reader
    }

    fn handle_change(&self, &HeadChange { head, previous_head, is_pulled }: &HeadChange) {
        self.context.metrics.pulled_heads.inc_by(u64::from(is_pulled));
        let Some(file_key) = head.get_file_key() else { return };
        self.visibility_filter.record_voters(file_key, head);
        let committed_intents =
            self.view.intents.observe_head(head, previous_head.map(|previous_head| &**previous_head));
        let change = Change::new(head, previous_head, committed_intents);
        if head.get_intent().is_some() || head.entry.iter().any(|entry| entry.get_last_part_version() > 0) {
            self.view.publish_stored(file_key);
        }
        let dependent_keys = self.list_dependent_intents(head);
        dependent_keys.iter().for_each(|&dependent_key| self.view.publish_stored(dependent_key));
        self.source.handle_change(file_key, &change);
        let part_keys = head.entry.iter().flat_map(iterate_other_parts).map(|(part_key, _)| part_key);
        let primary_key = head.get_intent().map(|intent| intent.primary);
        for changed_key in part_keys.chain([file_key]).chain(primary_key).chain(dependent_keys) {
            self.signals.get_signal(changed_key).notify(usize::MAX);
        }
    }

    /// Returns some of the logs whose parent intents have arrived before `head`, and may take effect through it.
    fn list_dependent_intents(&self, head: &Record) -> Vec<FileKey> {
        let list_directories = |record: &Record| {
            let entries = record.list_new_entries().into_iter().filter(|entry| entry.kind == EntryKind::Directory);
            Vec::from_iter(entries.filter_map(|entry| entry.directory_id))
        };
        let (mut directories, mut file_keys) = (list_directories(head), Vec::new());
        while let Some(directory) = directories.pop().filter(|_| file_keys.len() < MAX_WOKEN_INTENTS) {
            let children = self.context.heads.list_directory(directory, None, MAX_WOKEN_INTENTS);
            for child in children.iter().filter(|child| child.get_parent_intent().is_some()) {
                directories.extend(list_directories(child));
                file_keys.extend(child.get_file_key());
            }
        }
        file_keys
    }

    /// Returns the version of `file_key` that `policy` selects, also a tombstone, or `None` if it has none.
    ///
    /// It waits for `policy.min_version`, and for an unavailable file unless the read is `offline`.
    pub async fn get_entry(&self, file_key: FileKey, policy: ReadPolicy) -> Result<Option<Entry>, ReadError> {
        self.read_entry(file_key, Read::begin(&self.context.environment, policy)).await
    }

    async fn read_entry(&self, file_key: FileKey, mut read: Read) -> EntryResult {
        let (environment, mut is_first_attempt) = (&self.context.environment, true);
        loop {
            let change = self.signals.get_signal(file_key).listen();
            let coverage = self.refresh_file(file_key, read).await?;
            if std::mem::take(&mut is_first_attempt) {
                self.visibility_filter.fetch_acknowledged_head(file_key, read).await;
                // The root entry of a deleted volume is absent, although this peer may have delivered it.
                if !self.context.is_deleted_volume(file_key) {
                    read.policy.min_version = self.visibility_filter.get_min_version(file_key, read);
                }
            }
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
        let has_expired = || {
            self.context.environment.get_time() >= read.deadline
                || self.context.is_cut_off(self.context.get_shard(file_key.directory))
        };
        ControlFlow::Break(match self.evaluate_file(file_key, coverage, read).await {
            Verdict::Absent if min_version == 0 => Ok(None),
            Verdict::Visible(entry) | Verdict::Pinned(entry) if entry.version >= min_version => Ok(Some(entry)),
            Verdict::Blocked(
                entry,
                Blocker::Content | Blocker::UnconfirmedContent | Blocker::OtherPart | Blocker::Deferred,
            ) if !read.policy.needs_content && entry.version >= min_version => Ok(Some(entry)),
            Verdict::Blocked(entry, blocker) if read.is_offline() || has_expired() => {
                Err(ReadError::Unavailable(format!("version {} is unavailable: {blocker}", entry.version)))
            }
            Verdict::Missing if read.is_offline() || has_expired() => Err(ReadError::Unavailable(
                "a move or file set has changed it, and has reached this peer only in part".to_owned(),
            )),
            _ if has_expired() => {
                Err(ReadError::Unavailable(format!("version {min_version} has not reached this peer")))
            }
            _ => return ControlFlow::Continue(()),
        })
    }

    /// Returns whether a read of `file_key` on this peer begins with a request to its servers.
    pub fn needs_lookup(&self, file_key: FileKey) -> bool {
        !self.context.has_volume_root(file_key) && self.source.needs_lookup(file_key)
    }

    /// Makes a laptop look up the logs of a path in one request, which the reads of those logs then share.
    pub(crate) fn prefetch_path(&self, path_keys: &[FileKey]) {
        let is_known = |file_key: &FileKey| {
            self.context.knows_volume(file_key.directory) && !self.context.has_volume_root(*file_key)
        };
        self.source.prefetch_path(&Vec::from_iter(path_keys.iter().copied().filter(is_known)));
    }

    /// Makes a laptop fetch its servers' heads of `file_keys`, if it can within `timeout`.
    pub async fn refresh_heads(&self, file_keys: &[FileKey], timeout: Duration) {
        let read = Read::begin(&self.context.environment, ReadPolicy::new(Consistency::Offline, timeout));
        _ = self.source.refresh_files(file_keys, read).await;
    }

    /// Keeps a laptop from evicting the heads of `directory` soon.
    pub(super) fn record_use(&self, directory: DirectoryId) {
        if !self.context.is_server() {
            record_use(&self.context.environment, directory);
        }
    }

    /// Makes the head of `file_key` fit for `read`, and returns its coverage.
    pub(crate) async fn refresh_file(&self, file_key: FileKey, read: Read) -> Result<Coverage, ReadError> {
        let Context { environment, heads, consensus, .. } = &*self.context;
        let log = LogId::File(file_key);
        let shard = self.context.wait_for_shard(file_key.directory, read).await?;
        self.record_use(file_key.directory);
        if self.find_volume_root(file_key, environment.get_remaining_time(read.deadline)).await {
            return Ok(Coverage::Current);
        }
        self.context.check_acceptors(shard, read).await?;
        if read.is_latest() {
            let latest = consensus.reader.read_latest_entry(log, environment.get_remaining_time(read.deadline)).await;
            latest.map_err(|error| ReadError::Unavailable(error.to_string()))?;
            self.source.record_quorum_access(file_key);
            return Ok(Coverage::Current);
        }
        match self.source.refresh_files(&[file_key], read).await {
            // Only a missing head needs coverage to be an answer.
            Err(error) if !read.is_offline() || heads.get_slot(log) == 0 => Err(error),
            // The servers' reply may have revealed a new epoch.
            _ => {
                self.context.check_epoch(shard, read).await?;
                self.reach_floor(file_key, read).await.map(|()| self.source.get_coverage(file_key))
            }
        }
    }

    /// Passes the local head through the visibility filter. One below the read's `min_version` counts as absent: its
    /// checks could outlast the awaited version's arrival.
    pub(crate) async fn evaluate_file(&self, file_key: FileKey, coverage: Coverage, read: Read) -> Verdict {
        let head = self.context.heads.get_head(LogId::File(file_key));
        let has_no_entry = head.as_ref().is_none_or(|head| head.entry.is_none());
        let root_copy = has_no_entry.then(|| self.context.get_volume_root(file_key)).flatten();
        if root_copy.as_ref().or(head.as_ref()).map_or(0, |head| get_highest_version(head)) < read.policy.min_version
            || self.context.is_deleted_volume(file_key)
        {
            return Verdict::Absent;
        }
        let verdict = match root_copy.and_then(|record| record.entry.clone()) {
            Some(entry) if self.context.has_manifest_key(file_key, &entry) => Verdict::Visible(entry),
            Some(entry) => Verdict::Blocked(entry, Blocker::Key),
            None => self.visibility_filter.evaluate_log(file_key, coverage, read).await,
        };
        let newest_version = head.map_or(0, |head| self.view.intents.get_decided_version(&head));
        self.record_read(file_key, [verdict.get_shown_version(), newest_version], read);
        verdict
    }

    /// Returns the entry that has the ID `directory`: the directory itself, or what replaced it after its removal.
    pub async fn find_directory(
        &self,
        directory: DirectoryId,
        policy: ReadPolicy,
    ) -> Result<Option<(FileKey, Entry)>, ReadError> {
        let read = Read::begin(&self.context.environment, ReadPolicy { min_version: 0, ..policy });
        let volume = self.context.roster.get_roster().get_directory_volume(directory).map(|volume| volume.root);
        if let Some(root) = volume.filter(|_| directory.is_volume_root()) {
            return Ok(self.read_entry(root, read).await?.map(|entry| (root, entry)));
        }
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

    /// Waits briefly for a record of `file_key` after `known_slot`. It bypasses the visibility filter and may never be
    /// decided, so it serves only to predict a commit's base. The slot before it is decided.
    pub async fn wait_for_proposal(&self, file_key: FileKey, known_slot: Slot) -> Option<SignedRecord> {
        self.proposals.wait_for_proposal(file_key, known_slot).await
    }

    /// Records an acknowledged write: `local` reads of `file_key` never show less than `version`.
    pub fn raise_watermark(&self, file_key: FileKey, version: Version) {
        // A listing needs the version published, also if this peer loses its servers before the next read.
        if let Some(entry) = self.visibility_filter.record_acknowledged(file_key, version) {
            let (environment, view) = (&self.context.environment, self.view.clone());
            let read = Read::begin(environment, ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT));
            environment.spawn(async move { view.publish_entries(vec![(file_key, &entry)], read).await });
        }
    }

    /// Waits until no read after a restart can be older than what reads and writes have returned so far.
    pub async fn sync_watermarks(&self) -> Result<(), StorageError> {
        self.visibility_filter.sync_watermarks().await
    }

    /// Returns the newest version of `file_key` that this peer has returned or acknowledged.
    pub fn get_watermark_version(&self, file_key: FileKey) -> Version {
        self.visibility_filter.get_watermark_version(file_key)
    }

    /// Returns the versions of other files to which [`MetadataReader::record_returned`] of `entry` would raise their
    /// read watermarks.
    pub fn list_unreturned_parts(&self, file_key: FileKey, entry: &Entry) -> Vec<(FileKey, Version)> {
        self.visibility_filter.list_unreturned_parts(file_key, entry)
    }

    /// Returns whether a recovery of the drive may have lost the content of `entry`, which then blocks no other part.
    pub fn may_be_lost(&self, entry: &Entry) -> bool {
        self.visibility_filter.may_be_lost(entry)
    }

    /// Makes `entry`, which a read with [`Visibility::Peek`] returned, the version that reads fall back to.
    pub fn record_returned(&self, file_key: FileKey, entry: Entry) {
        self.visibility_filter.record_returned(file_key, &entry);
    }

    /// Streams each version at any depth below `directory` that becomes visible after this call returns, in order for
    /// each file.
    ///
    /// The stream ends rather than skip a change: when the consumer lags too far, or when a laptop has lost all of its
    /// sessions at once. A stream of the root directory needs only one scope, and ends when a further one is synced.
    pub async fn watch_tree(
        &self,
        directory: DirectoryId,
        visibility: Visibility,
        timeout: Duration,
    ) -> Result<BoxStream<'static, (FileKey, Entry)>, ReadError> {
        self.watch_path(directory, Vec::new(), None, visibility, timeout).await
    }

    /// Like [`MetadataReader::watch_tree`], but the stream covers the whole drive once a directory leaves one of
    /// `path_keys`.
    ///
    /// With a folded `prefix`, it has only the versions whose paths start with that, and ends rather than omit one.
    pub async fn watch_path(
        &self,
        directory: DirectoryId,
        path_keys: Vec<FileKey>,
        prefix: Option<String>,
        visibility: Visibility,
        timeout: Duration,
    ) -> Result<BoxStream<'static, (FileKey, Entry)>, ReadError> {
        Ok(self.add_watcher(directory, path_keys, prefix, visibility, timeout).await?.1)
    }

    /// Like [`MetadataReader::watch_path`], and also returns the watcher's index for [`Self::narrow_watcher`].
    pub(crate) async fn add_watcher(
        &self,
        directory: DirectoryId,
        path_keys: Vec<FileKey>,
        prefix: Option<String>,
        visibility: Visibility,
        timeout: Duration,
    ) -> Result<(u64, BoxStream<'static, (FileKey, Entry)>), ReadError> {
        let deadline = self.context.environment.get_time().saturating_add(timeout);
        // The first wait keeps the catch-up's old versions out of the stream, and the second covers the new tree.
        let scope = match directory {
            DirectoryId::ROOT => self.wait_for_any_feed(deadline).await?,
            _ => self.context.get_scope(directory),
        };
        self.source.wait_for_feed(scope, None, deadline).await?;
        let stream = self.feed.add_watcher(directory, path_keys, prefix, visibility)?;
        self.source.wait_for_feed(scope, Some(directory), deadline).await?;
        Ok(stream)
    }

    /// Restricts the watcher `index` to the last of `directories`, which are in the logs `path_keys`. It changes nothing if
    /// one of them has left its log, or the feed cannot be flushed.
    pub(crate) async fn narrow_watcher(&self, index: u64, path_keys: &[FileKey], directories: &[DirectoryId]) {
        let Some(((first_tree, old_tree), &tree)) = self.feed.get_watcher_trees(index).zip(directories.last()) else {
            return;
        };
        let scope = self.context.get_scope(tree);
        let is_covered = first_tree == DirectoryId::ROOT || self.context.get_scope(first_tree) == scope;
        let has_directory = |(&file_key, &directory): (&FileKey, &DirectoryId)| {
            self.context.heads.get_head(LogId::File(file_key)).is_some_and(|head| {
                let mut entries = head.entry.iter().chain(head.get_intent().map(|intent| &intent.entry));
                entries.all(|entry| entry.directory_id == Some(directory))
            })
        };
        // The heads show the earlier displacements, and a later one widens the watcher.
        if tree == old_tree
            || !is_covered
            || !self.feed.extend_watcher_path(index, path_keys)
            || !path_keys.iter().zip(directories).all(has_directory)
        {
            return;
        }
        // A lagging server must still send the versions of the directories that had this path meanwhile.
        let deadline = self.context.environment.get_time() + DEFAULT_TIMEOUT;
        for scope in BTreeSet::from([self.context.get_scope(first_tree), scope]) {
            if !self.source.flush_feed(scope, deadline).await {
                return;
            }
        }
        self.feed.narrow_watcher(index, path_keys, tree);
    }

    /// Returns the scope that a stream of the whole drive begins with: the hash shards or, if those are cut off, a home.
    async fn wait_for_any_feed(&self, deadline: MonotonicTime) -> Result<Scope, ReadError> {
        let context = &self.context;
        let result = self.source.wait_for_feed(Scope::HashShards, None, deadline).await;
        let roster = context.roster.get_roster();
        let is_live_home = |scope: &Scope| matches!(*scope, Scope::Home(shard) if has_quorum(&roster, shard, |server| context.liveness.is_live(server)));
        let home_deadline =
            if result.is_ok() { deadline.min(context.environment.get_time() + HOME_SYNC_TIMEOUT) } else { deadline };
        let wait_for_home = async |scope| self.source.wait_for_feed(scope, None, home_deadline).await.map(|()| scope);
        let homes = join_all(roster.iterate_scopes().filter(is_live_home).map(wait_for_home)).await;
        result.map(|()| Scope::HashShards).or_else(|error| homes.into_iter().flatten().next().ok_or(error))
    }

    /// Streams the entry of each arriving record that acquires or releases a lease. It bypasses the visibility filter,
    /// and skips records while the consumer lags.
    pub fn watch_leases(&self) -> BoxStream<'static, (FileKey, Entry)> {
        self.feed.add_lease_watcher()
    }

    /// Returns the shards without a quorum sync since this start. None means that this peer has caught up on every scope.
    pub fn list_unsynced_shards(&self) -> Vec<ShardId> {
        let scopes = self.context.roster.get_roster().iterate_scopes();
        scopes.flat_map(|scope| self.source.list_unsynced_shards(scope)).collect()
    }

    /// Returns whether this peer has caught up on `scope` since its start.
    pub fn has_caught_up(&self, scope: Scope) -> bool {
        self.source.list_unsynced_shards(scope).is_empty()
    }

    /// Returns whether a shard of `scope` has no live quorum, although another scope has one.
    pub fn is_scope_cut_off(&self, scope: Scope) -> bool {
        self.context.is_scope_cut_off(scope)
    }

    /// Adds the counters of gossip and the visibility filter to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.context.metrics.register_counters(registry);
    }

    /// Records that a pin keeps the content of `entry`, which has passed the visibility filter, unless it keeps a newer
    /// version.
    pub fn record_pinned(&self, file_key: FileKey, entry: &Entry) {
        self.visibility_filter.record_pinned(file_key, entry);
    }

    /// Records that no pin keeps `file_key` any more.
    pub fn record_unpinned(&self, file_key: FileKey) {
        self.visibility_filter.record_unpinned(file_key);
    }

    /// Returns the version of `file_key` that a pin keeps.
    pub fn get_pinned_entry(&self, file_key: FileKey) -> Option<Entry> {
        self.visibility_filter.get_pinned_entry(file_key)
    }

    /// Records that a client gets the content of `entry`. No read falls back behind it or its transactions afterwards.
    pub fn record_delivered(&self, file_key: FileKey, entry: &Entry) {
        self.visibility_filter.record_delivered(file_key, entry);
    }
}
