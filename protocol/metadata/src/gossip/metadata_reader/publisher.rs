//! Passes changes through the visibility filter. Each file has its own task, so a version that waits delays no other
//! file.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::backoff::Backoff;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{MonotonicTime, Table, WriteBatch};
use meshdrive_core::ids::{BootId, FileKey, Version};
use meshdrive_core::interface::Consistency;
use meshdrive_core::path::{MAX_PATH_BYTES, fold_name};
use meshdrive_core::record::{LogId, RecordKind};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::event_paths::EventPath;
use crate::gossip::change_feed::{EventScope, FeedItem, MAX_BACKLOG, is_concerned};
use crate::gossip::messages::Change;
use crate::gossip::policy::Read;
use crate::gossip::skipped_versions::SkippedVersions;
use crate::gossip::view::iterate_other_parts;
use crate::gossip::visibility_filter::{Blocker, Verdict};
use crate::gossip::{MetadataReader, REPLACEMENT_MARKER_NAME, ReadPolicy, Visibility};

/// Maps a file key to its last [`Publication`]. A laptop receives each change from several servers,
/// and one of them may lag by any amount.
const PUBLICATIONS: Table = Table(46);
/// Longest wait for each request that an event needs. The visibility filter gives a check of content half of it.
const STEP_TIMEOUT: Duration = Duration::from_secs(4);
/// Time before a blocked file is checked again. It doubles up to the maximum.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));
/// How long a file waits for what may never come: the commit of an intent, or the record of a parent.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a version waits for the skipped versions before it. Then its streams end.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a version waits for a path before the event streams end. One in a replaced directory never gets a path.
const PATH_TIMEOUT: Duration = Duration::from_secs(15);
/// How long an event stream waits for content that seems unavailable. After a partition, liveness lags for seconds.
const CONTENT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a part of a transaction waits for the feed to bring the others of its directory, before they are requested.
const SIBLING_TIMEOUT: Duration = Duration::from_secs(1);
/// Most versions of one file that become events after an outage. Beyond that, its streams end.
const MAX_REPLAYED_VERSIONS: Version = 1000;

/// A version that became an event, and the watchers that existed then.
#[derive(Serialize, Deserialize)]
struct Publication {
    version: Version,
    boot_id: BootId,
    added_watcher_count: u64,
}

/// Makes the versions of `file_key` become events again.
pub(crate) fn forget_publication(file_key: FileKey, batch: &mut WriteBatch) {
    batch.delete(PUBLICATIONS, file_key.to_bytes());
}

/// The unpublished versions of one file.
#[derive(Default)]
struct Backlog {
    /// Versions up to this one are published, or older than the streams.
    base_version: Version,
    entries: BTreeMap<Version, Entry>,
    /// A version that a transaction has added or may add, and that only the visibility filter can read from the head.
    awaited_version: Version,
    /// The last record with an intent.
    intent_record: Option<Arc<CertifiedRecord>>,
    /// The first version that lacks a part in its own directory, and when the wait for that ends.
    sibling_deadline: Option<(Version, MonotonicTime)>,
    last_change_time: MonotonicTime,
    /// When the wait for the skipped versions ends.
    history_deadline: Option<MonotonicTime>,
    /// When the wait for a conclusive check of a version ends, which a later one has overtaken.
    omission_deadline: Option<MonotonicTime>,
    /// When the wait for the content of such a version ends.
    content_deadline: Option<MonotonicTime>,
    /// When the wait for the file's path ends.
    path_deadline: Option<MonotonicTime>,
    /// The paths of the `entries` that were saved at another one than the file's current path.
    saved_paths: BTreeMap<Version, Arc<str>>,
    /// The number of watchers that had been added at the last change.
    added_watcher_count: u64,
}

impl Backlog {
    fn append_backlog(&mut self, mut later: Self) {
        self.entries.append(&mut later.entries);
        self.awaited_version = self.awaited_version.max(later.awaited_version);
        self.intent_record = later.intent_record.or(self.intent_record.take());
        (self.last_change_time, self.added_watcher_count) = (later.last_change_time, later.added_watcher_count);
        self.advance_base(0);
    }

    fn get_last_version(&self) -> Version {
        self.entries.last_key_value().map_or(self.base_version, |(&version, _)| version)
    }

    /// Drops the versions up to `version`, and those beyond the replay limit.
    fn advance_base(&mut self, version: Version) {
        let replay_base = self.get_last_version().saturating_sub(MAX_REPLAYED_VERSIONS);
        self.base_version = self.base_version.max(version);
        self.entries.retain(|&version, _| version > self.base_version.max(replay_base));
    }

    fn has_skipped_versions(&self) -> bool {
        self.get_last_version() - self.base_version > self.entries.len() as Version
    }

    fn exceeds_replay_limit(&self) -> bool {
        self.get_last_version() - self.base_version > MAX_REPLAYED_VERSIONS
    }

    fn discard_versions(&mut self) {
        (self.awaited_version, self.history_deadline, self.omission_deadline) = (0, None, None);
        self.content_deadline = None;
        self.advance_base(self.get_last_version());
    }

    fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.awaited_version <= self.base_version
    }
}

pub(super) fn build_step_policy() -> ReadPolicy {
    ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Local, STEP_TIMEOUT) }
}

pub(crate) struct EventPublisher {
    pub(super) metadata_reader: Arc<MetadataReader>,
    /// Has a key for each file whose task runs, with the changes that the task has not taken yet.
    inboxes: Mutex<BTreeMap<FileKey, Option<Backlog>>>,
}

impl EventPublisher {
    pub fn start(metadata_reader: Arc<MetadataReader>, mut changes: mpsc::Receiver<FeedItem>) {
        let environment = metadata_reader.context.environment.clone();
        let publisher = Arc::new(Self { metadata_reader, inboxes: Mutex::default() });
        environment.spawn(publisher.clone().report_withheld_versions());
        environment.spawn(async move {
            while let Some(item) = changes.recv().await {
                match item {
                    FeedItem::Change(change) => publisher.dispatch_change(&change),
                    FeedItem::CommittedIntents(intents) => publisher.await_intents(&intents),
                }
            }
        });
    }

    fn dispatch_change(self: &Arc<Self>, Change { head, previous_version, committed_intents, .. }: &Change) {
        let Some(file_key) = head.get_file_key() else { return };
        let batched = if let RecordKind::Write { batched } = &head.kind { &batched[..] } else { &[] };
        let entries = batched.iter().chain(&head.entry).filter(|entry| entry.version > *previous_version);
        // A laptop does not store a head that a lookup has overtaken.
        self.metadata_reader.visibility_filter.record_voters(file_key, head);
        self.await_intents(committed_intents);
        let backlog = Backlog {
            base_version: *previous_version,
            entries: entries.map(|entry| (entry.version, entry.clone())).collect(),
            awaited_version: head.get_intent().map_or(0, |intent| intent.entry.version),
            intent_record: head.get_intent().map(|_| head.clone()),
            ..Backlog::default()
        };
        self.add_backlog(file_key, backlog);
    }

    /// Adds a backlog for each of the committed `intents`. A stream that began after an intent has none for it.
    fn await_intents(self: &Arc<Self>, intents: &[(FileKey, Version)]) {
        for &(part_key, version) in intents {
            let base_version = version.saturating_sub(1);
            self.add_backlog(part_key, Backlog { base_version, awaited_version: version, ..Backlog::default() });
        }
    }

    /// Queues `versions`, which have taken effect in one scope, behind their files' own changes. Those show the versions
    /// that the streams lack. A laptop's heads may be ahead of its feed.
    pub(super) fn queue_versions(&self, versions: Vec<(FileKey, Version)>) {
        let Some(&(first_key, _)) = versions.first() else { return };
        let scope = self.metadata_reader.context.get_scope(first_key.directory);
        let (metadata_reader, environment) = (self.metadata_reader.clone(), &self.metadata_reader.context.environment);
        let deadline = environment.get_time() + HISTORY_TIMEOUT;
        environment.spawn(async move {
            if metadata_reader.source.flush_feed(scope, deadline).await {
                metadata_reader.feed.push_item(|| FeedItem::CommittedIntents(versions));
            } else {
                metadata_reader.feed.end_scope_streams(&metadata_reader.context.roster.get_roster(), scope);
            }
        });
    }

    fn add_backlog(self: &Arc<Self>, file_key: FileKey, mut backlog: Backlog) {
        let environment = &self.metadata_reader.context.environment;
        if file_key.is_internal() || backlog.is_empty() || self.metadata_reader.context.is_hidden(file_key) {
            return;
        }
        backlog.last_change_time = environment.get_time();
        backlog.added_watcher_count = self.metadata_reader.feed.get_added_count();
        let mut inboxes = self.inboxes.lock();
        let is_full = inboxes.len() == MAX_BACKLOG;
        match inboxes.get_mut(&file_key) {
            Some(Some(inbox)) => inbox.append_backlog(backlog),
            Some(inbox) => {
                *inbox = Some(backlog);
                self.metadata_reader.signals.get_signal(file_key).notify(usize::MAX);
            }
            None if is_full => self.metadata_reader.feed.end_streams(),
            None => {
                inboxes.insert(file_key, None);
                environment.spawn(self.clone().drain_backlog(file_key, backlog));
            }
        }
    }

    async fn drain_backlog(self: Arc<Self>, file_key: FileKey, mut backlog: Backlog) {
        let environment = &self.metadata_reader.context.environment;
        backlog.advance_base(self.read_publication(file_key).map_or(0, |publication| publication.version));
        let mut backoff = RETRY_BACKOFF;
        loop {
            let change = self.metadata_reader.signals.get_signal(file_key).listen();
            {
                let mut inboxes = self.inboxes.lock();
                if let Some(later) = inboxes.get_mut(&file_key).and_then(Option::take) {
                    backlog.append_backlog(later);
                }
                let MetadataReader { context, feed, .. } = &*self.metadata_reader;
                if backlog.is_empty() || !feed.has_watchers() || context.is_hidden(file_key) {
                    inboxes.remove(&file_key);
                    return;
                }
            }
            self.publish_versions(file_key, &mut backlog).await;
            if !backlog.is_empty() {
                let _ = environment.run_with_timeout(backoff.take_delay(), change).await;
            }
        }
    }

    /// Sends `entry` again if it is the last publication of `file_key`, and returns whether that or a later version is.
    /// Returns `None` while the file's task runs, or its path is unknown.
    pub(super) async fn repeat_publication(&self, file_key: FileKey, entry: &Entry) -> Option<bool> {
        let MetadataReader { context, visibility_filter, feed, .. } = &*self.metadata_reader;
        let path = self.metadata_reader.find_path(file_key, Some(entry), build_step_policy()).await?;
        let inboxes = self.inboxes.lock();
        (!inboxes.contains_key(&file_key)).then_some(())?;
        let Some(last) = self.read_publication(file_key).filter(|last| last.version >= entry.version) else {
            return Some(feed.list_visibilities(&path.scope).is_empty());
        };
        let informed_count = if last.boot_id == context.environment.boot_id { last.added_watcher_count } else { 0 };
        (last.version == entry.version).then_some(())?;
        if feed.list_visibilities(&path.scope).iter().any(|&visibility| visibility != Visibility::Peek) {
            visibility_filter.record_returned(file_key, entry);
        }
        feed.repeat_event(&path.scope, (file_key, entry.clone()), informed_count);
        self.store_publication(file_key, entry.version);
        Some(true)
    }

    fn store_publication(&self, file_key: FileKey, version: Version) {
        let MetadataReader { context, feed, .. } = &*self.metadata_reader;
        let publication =
            Publication { version, boot_id: context.environment.boot_id, added_watcher_count: feed.get_added_count() };
        context.environment.database.put_value(PUBLICATIONS, file_key.to_bytes(), &publication);
    }

    fn read_publication(&self, file_key: FileKey) -> Option<Publication> {
        self.metadata_reader.context.environment.database.get_value(PUBLICATIONS, &file_key.to_bytes())
    }

    /// Returns whether any path of `file_key`, which never leaves or enters a volume, may start with the folded `prefix`.
    fn may_have_prefix(&self, file_key: FileKey, prefix: &str) -> bool {
        let roster = self.metadata_reader.context.roster.get_roster();
        match roster.get_directory_volume(file_key.directory) {
            Some(volume) => is_concerned(prefix, &fold_name(&volume.name)),
            None => (prefix.split_once('/'))
                .is_none_or(|(name, _)| roster.iterate_volumes().all(|volume| fold_name(&volume.name) != name)),
        }
    }

    fn begin_step(&self) -> Read {
        Read::begin(&self.metadata_reader.context.environment, build_step_policy())
    }

    /// Sends the versions of `backlog` that pass the visibility filter, and drops the ones that those supersede.
    async fn publish_versions(self: &Arc<Self>, file_key: FileKey, backlog: &mut Backlog) {
        let MetadataReader { context, visibility_filter, feed, .. } = &*self.metadata_reader;
        let now = context.environment.get_time();
        let is_abandoned = now > backlog.last_change_time + ABANDONMENT_TIMEOUT;
        let Some(mut path) = self.locate_backlog(file_key, backlog).await else {
            if is_abandoned {
                backlog.discard_versions();
            }
            return;
        };
        // The versions that the heads have skipped may have been saved at any earlier path of the directory.
        let has_unknown_paths = path.has_moved
            && backlog.has_skipped_versions()
            && feed.has_event_stream(backlog.added_watcher_count, |prefix| self.may_have_prefix(file_key, prefix));
        if feed.list_visibilities(&path.scope).is_empty() && !has_unknown_paths {
            return backlog.discard_versions();
        }
        if is_abandoned {
            backlog.awaited_version = 0;
        }
        // A server whose session began later may have known more than the streams have received.
        if let Some(last) = self.read_publication(file_key).filter(|last| last.boot_id == context.environment.boot_id)
            && feed.has_early_watcher(&path.scope, last.added_watcher_count)
        {
            backlog.base_version = last.version;
            backlog.advance_base(0);
        }
        let known_count = backlog.entries.len();
        if self.complete_backlog(file_key, backlog).await {
            backlog.history_deadline = None;
        } else if !backlog.exceeds_replay_limit()
            && now < *backlog.history_deadline.get_or_insert(now + HISTORY_TIMEOUT)
        {
            return;
        } else {
            feed.end_tree_streams(&path.scope);
            let may_need_file = |prefix: &str| has_unknown_paths && self.may_have_prefix(file_key, prefix);
            feed.end_event_streams(backlog.added_watcher_count, may_need_file);
            return backlog.discard_versions();
        }
        if backlog.entries.len() != known_count {
            let Some(later_path) = self.locate_backlog(file_key, backlog).await else { return };
            path = later_path;
        }
        let scope = &path.scope;
        if feed.list_visibilities(scope).is_empty() {
            return backlog.discard_versions();
        }
        let checked_count = self.count_checkable_versions(file_key, backlog);
        let versions: Vec<_> = backlog.entries.values().take(checked_count).map(|entry| (file_key, entry)).collect();
        let results = visibility_filter.check_versions(&versions, self.begin_step()).await;
        let is_available = |result: &Result<(), Blocker>| result.err().is_none_or(Blocker::is_other_part);
        // A version that passes proves that all parts of the transactions before it are known, so those go out too.
        let count_passed =
            |results: &[Result<(), Blocker>]| results.iter().rposition(Result::is_ok).map_or(0, |index| index + 1);
        let mut passed_count = count_passed(&results);
        // Only an answer shows that a version is unavailable.
        let is_inconclusive = |result: &Result<(), Blocker>| {
            matches!(result, Err(Blocker::UnconfirmedContent | Blocker::UnknownPart { is_available: false }))
        };
        match results[..passed_count].iter().position(is_inconclusive) {
            None => backlog.omission_deadline = None,
            Some(index) if now < *backlog.omission_deadline.get_or_insert(now + HISTORY_TIMEOUT) => {
                passed_count = count_passed(&results[..index]);
            }
            Some(_) => {
                feed.end_tree_streams(scope);
                return backlog.discard_versions();
            }
        }
        let needs_file = |prefix: &str| {
            scope.path.is_none() || scope.path.iter().chain(&scope.saved_paths).any(|path| path.starts_with(prefix))
        };
        let omitted_index = results[..passed_count].iter().position(|result| !is_available(result));
        let mut has_omission = false;
        match omitted_index.filter(|_| feed.has_event_stream(backlog.added_watcher_count, needs_file)) {
            None => backlog.content_deadline = None,
            Some(index) if now < *backlog.content_deadline.get_or_insert(now + CONTENT_TIMEOUT) => {
                passed_count = count_passed(&results[..index]);
            }
            Some(_) => (has_omission, backlog.content_deadline) = (true, None),
        }
        let results = backlog.entries.values().zip(results).take(passed_count);
        let mut published_version = None;
        for (entry, _) in results.filter(|(_, result)| is_available(result)) {
            let saved_paths = backlog.saved_paths.get(&entry.version).into_iter().cloned().collect();
            let scope = &EventScope { saved_paths, ..scope.clone() };
            if feed.list_visibilities(scope).iter().any(|&visibility| visibility != Visibility::Peek) {
                visibility_filter.record_returned(file_key, entry);
            }
            feed.send_event(scope, file_key, entry.clone());
            // No change names the other parts of a version that came from the history.
            if entry.version < backlog.get_last_version() {
                self.queue_versions(self.metadata_reader.view.intents.list_committed_intents(entry));
            }
            published_version = Some(entry.version);
        }
        if has_omission {
            feed.end_event_streams(backlog.added_watcher_count, needs_file);
        }
        if let Some(version) = published_version {
            self.store_publication(file_key, version);
            backlog.advance_base(version);
        }
    }

    /// Returns the number of entries of `backlog` before the first that lacks a part which the feed is about to bring.
    ///
    /// A check would request that part, on a laptop from its servers and then from a quorum, and so would every watcher.
    fn count_checkable_versions(&self, file_key: FileKey, backlog: &mut Backlog) -> usize {
        let MetadataReader { context, view, .. } = &*self.metadata_reader;
        let is_missing = |(part_key, version): (FileKey, Version)| {
            part_key.directory == file_key.directory && view.intents.read_entry(part_key, version).is_none()
        };
        let lacks_sibling =
            |entry: &Entry| !view.includes(file_key, entry) && iterate_other_parts(entry).any(is_missing);
        let mut entries = backlog.entries.values().enumerate();
        let Some((index, entry)) = entries.find(|(_, entry)| entry.transaction.is_some() && lacks_sibling(entry))
        else {
            return backlog.entries.len();
        };
        let now = context.environment.get_time();
        backlog.sibling_deadline.take_if(|&mut (version, _)| version != entry.version);
        let &mut (_, deadline) = backlog.sibling_deadline.get_or_insert((entry.version, now + SIBLING_TIMEOUT));
        if now < deadline { index } else { backlog.entries.len() }
    }

    /// Adds the awaited version of `backlog` if the stored heads show that its intent has taken effect. Returns whether
    /// they do, or the feed is about to bring the outcome.
    fn settle_from_feed(&self, file_key: FileKey, backlog: &mut Backlog) -> bool {
        let MetadataReader { context, view, .. } = &*self.metadata_reader;
        let Some(record) = backlog.intent_record.clone() else { return false };
        let Some(intent) = record.get_intent().filter(|it| it.entry.version == backlog.awaited_version) else {
            return false;
        };
        if view.intents.get_decided_version(&record) == backlog.awaited_version {
            backlog.entries.insert(backlog.awaited_version, intent.entry.clone());
            backlog.advance_base(0);
            return true;
        }
        intent.primary.directory == file_key.directory
            && context.environment.get_time() < backlog.last_change_time + SIBLING_TIMEOUT
    }

    /// Returns the folded path at which a move has replaced the directory of `file_key`, or one above it.
    async fn find_replaced_path(&self, mut file_key: FileKey) -> Option<Arc<str>> {
        let (metadata_reader, policy) = (&self.metadata_reader, build_step_policy());
        for _ in 0..MAX_PATH_BYTES {
            let move_log = FileKey::for_directory_moves(file_key.directory);
            let marker = metadata_reader.get_entry(move_log, policy).await.ok()??;
            (metadata_reader.context.open_manifest(move_log, &marker)?.name == REPLACEMENT_MARKER_NAME).then_some(())?;
            // The first part of the marker's transaction is in the log that named the directory.
            file_key = marker.transaction?.other_parts.first()?.0;
            let entry = metadata_reader.get_entry(file_key, policy).await.ok()??;
            if let Some(path) = metadata_reader.find_path(file_key, Some(&entry), policy).await {
                return path.scope.path;
            }
        }
        None
    }

    /// Returns the path of `file_key`, with the other paths of `entries`, which it also returns by their versions.
    async fn find_paths(
        &self,
        file_key: FileKey,
        entries: &[&Entry],
        has_event_stream: bool,
    ) -> Option<(EventPath, BTreeMap<Version, Arc<str>>)> {
        let (metadata_reader, policy) = (&self.metadata_reader, build_step_policy());
        let saved_entries = if has_event_stream { entries } else { &[] };
        for entry in saved_entries {
            metadata_reader.wait_for_ancestors(file_key, entry, policy).await?;
        }
        let (mut path, mut saved_paths) =
            (metadata_reader.find_path(file_key, entries.first().copied(), policy).await?, BTreeMap::new());
        for &entry in saved_entries {
            let saved_path = metadata_reader.find_other_path((file_key, entry), &path, policy).await.ok()?;
            saved_paths.extend(saved_path.map(|saved_path| (entry.version, saved_path)));
        }
        path.scope.saved_paths = saved_paths.values().cloned().collect();
        Some((path, saved_paths))
    }

    /// Returns the path of `file_key`. If it stays unknown, this ends the event streams that may need `backlog`.
    async fn locate_backlog(&self, file_key: FileKey, backlog: &mut Backlog) -> Option<EventPath> {
        let (MetadataReader { context, feed, .. }, added_count) = (&*self.metadata_reader, backlog.added_watcher_count);
        let head = context.heads.get_head(LogId::File(file_key)).filter(|_| backlog.entries.is_empty());
        let head_entry =
            head.as_ref().and_then(|head| head.get_intent().map(|intent| &intent.entry).or(head.entry.as_ref()));
        let entries = Vec::from_iter(backlog.entries.values().chain(head_entry));
        let (path, saved_paths) =
            self.find_paths(file_key, &entries, feed.has_event_stream(u64::MAX, |_| true)).await.unzip();
        backlog.saved_paths = saved_paths.unwrap_or_default();
        // An intent may never take effect. If it does, the record that settles it brings its entry.
        if backlog.entries.is_empty() {
            return path;
        }
        let now = context.environment.get_time();
        if path.is_some() {
            backlog.path_deadline = None;
        } else if now >= *backlog.path_deadline.get_or_insert(now + PATH_TIMEOUT) {
            // The deletions that follow the replacement of a directory never get a path, and concern only its prefix.
            if backlog.entries.values().all(|entry| entry.kind == EntryKind::Tombstone)
                && let Some(replaced_path) = self.find_replaced_path(file_key).await
            {
                feed.end_event_streams(added_count, |prefix| is_concerned(prefix, &replaced_path));
                backlog.discard_versions();
            } else {
                feed.end_event_streams(added_count, |prefix| self.may_have_prefix(file_key, prefix));
            }
        }
        path
    }

    /// Adds the awaited version if it has taken effect, and the versions that the heads skipped.
    ///
    /// Returns `false` if too many were skipped, if some are collected, or if the acceptors did not answer.
    async fn complete_backlog(&self, file_key: FileKey, backlog: &mut Backlog) -> bool {
        let read = self.begin_step();
        if backlog.awaited_version > backlog.get_last_version()
            && !self.settle_from_feed(file_key, backlog)
            && let Ok(coverage) = self.metadata_reader.refresh_file(file_key, read).await
            && let Verdict::Visible(entry)
            | Verdict::Blocked(
                entry,
                Blocker::Key
                | Blocker::Content
                | Blocker::UnconfirmedContent
                | Blocker::OtherPart
                | Blocker::UnknownPart { .. },
            ) = self.metadata_reader.evaluate_file(file_key, coverage, read).await
        {
            backlog.entries.insert(entry.version, entry);
            backlog.advance_base(0);
        }
        if backlog.exceeds_replay_limit() {
            return false;
        }
        let versions = backlog.base_version.saturating_add(1)..backlog.get_last_version();
        let mut skipped_versions = versions.filter(|version| !backlog.entries.contains_key(version));
        let Some(first_skipped) = skipped_versions.next() else { return true };
        let skipped_range = first_skipped..=skipped_versions.next_back().unwrap_or(first_skipped);
        match self.metadata_reader.source.read_skipped_versions(file_key, skipped_range, STEP_TIMEOUT).await {
            Some(SkippedVersions::Entries(entries)) => {
                backlog.entries.extend(entries.into_iter().map(|entry| (entry.version, entry)));
                true
            }
            Some(SkippedVersions::Collected) => {
                backlog.history_deadline = Some(MonotonicTime::ZERO);
                false
            }
            None => false,
        }
    }
}
