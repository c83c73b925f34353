//! Fetches what the view lacks for a version, and selects the published entry that a read may use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Version};
use meshdrive_core::interface::Consistency;
use meshdrive_core::record::LogId;

use super::closure::{Closure, LostVersions, Walk};
use super::intents::MAX_CONCURRENT_FETCHES;
use super::{Basis, HELD_LOGS, LogView, Minimum, PublishedView, get_highest_version};
use crate::gossip::ReadPolicy;
use crate::gossip::messages::{
    ByteBudget, ClosureReply, Coverage, Dependency, MAX_CLOSURE_RANGES, PartRange, QueryClosures,
};
use crate::gossip::policy::Read;

/// A server sends the parts of a closure with at most this many, and a summary of a larger one.
const MAX_SENT_PARTS: usize = 6;
/// A laptop fetches the parts of a closure with more logs by itself. A summary has 37 bytes for each.
const MAX_SUMMARY_LENGTH: usize = 100_000;
/// How long a server may fetch history for a laptop's query, or for one batch of its own held logs.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause before a server's pass over its held logs. It grows while passes publish nothing.
const PASS_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
const PASS_BATCH_LENGTH: usize = 16;
/// The records of a transaction that are decided together reach a site in any order. A read waits this long for the
/// others, and asks its servers after each delay, before it asks a quorum.
const ARRIVAL_DELAYS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(8)];

/// What a read may use of one log.
pub(crate) enum Selection {
    /// The published entry, and whether it is at least everything that this peer showed before its start.
    Published(Option<Entry>, bool),
    /// The newest entry is not published, and a listing may omit the name: the log's minimum is a tombstone.
    Deleted(Option<Entry>),
    /// The newest entry is not published, and the published one may be older than the read allows.
    Unpublished(Option<Entry>),
    /// As [`Self::Unpublished`], but an intent of unknown outcome may have replaced the entry, or has it.
    Unsettled(Entry),
}

/// What some closures lack.
#[derive(Default, PartialEq, Eq)]
struct Missing {
    heads: BTreeMap<FileKey, Version>,
    parts: BTreeMap<FileKey, PartRange>,
}

impl Missing {
    fn add_closure(&mut self, closure: &Closure) {
        for (&file_key, &version) in &closure.missing_heads {
            self.heads.entry(file_key).and_modify(|known| *known = version.max(*known)).or_insert(version);
        }
        for &range in &closure.missing_parts {
            // The links from a later version may skip an earlier one, which is then still missing in the next round.
            let known = self.parts.entry(range.file_key).or_insert(range);
            *known = PartRange {
                after: known.after.min(range.after),
                last_version: known.last_version.max(range.last_version),
                ..range
            };
        }
    }
}

impl PublishedView {
    /// Publishes `entries`, which have taken effect, after fetching what they depend on. After a failure some are not.
    pub async fn publish_entries(&self, mut entries: Vec<(FileKey, &Entry)>, read: Read) {
        let attempt = |lost: &LostVersions| {
            let mut missing = Missing::default();
            entries.retain(|&(file_key, entry)| {
                let closure = self.publish_entry(file_key, entry, lost);
                missing.add_closure(&closure);
                !closure.is_complete()
            });
            missing
        };
        self.fetch_until_complete(attempt, read).await;
    }

    fn publish_entry(&self, file_key: FileKey, entry: &Entry, lost: &LostVersions) -> Closure {
        loop {
            let closure = self.find_publication(file_key, entry, lost, usize::MAX);
            if !closure.is_complete() {
                return closure;
            }
            if let Some(held_keys) = self.publish_closure(&closure) {
                held_keys.into_iter().for_each(|held_key| self.publish_stored(held_key));
                return closure;
            }
        }
    }

    /// Fetches what `attempt` lacks, and repeats it, until it lacks nothing or a round has changed nothing.
    async fn fetch_until_complete(&self, mut attempt: impl FnMut(&LostVersions) -> Missing, read: Read) {
        let (environment, mut lost) = (&self.context.environment, LostVersions::new());
        let (mut missing, mut previous) = (attempt(&lost), Missing::default());
        let is_disconnected = read.is_offline() && !self.context.has_live_server();
        while missing != previous && missing != Missing::default() && !is_disconnected {
            let step = read.limit_wait(environment);
            let ranges = Vec::from_iter(missing.parts.values().copied());
            lost.extend(join(self.fetch_heads(&missing.heads, step), self.fetch_parts(ranges, step)).await.0);
            previous = std::mem::replace(&mut missing, attempt(&lost));
            if environment.get_time() >= read.deadline {
                return;
            }
        }
    }

    /// Fetches heads with `versions`: from this laptop's servers, or else from a quorum. Returns the lost versions.
    async fn fetch_heads(&self, versions: &BTreeMap<FileKey, Version>, read: Read) -> Vec<(FileKey, Version)> {
        let list_missing = || {
            let parts = versions.iter().map(|(&file_key, &version)| (file_key, version));
            Vec::from_iter(parts.filter(|&(file_key, version)| self.intents.read_entry(file_key, version).is_none()))
        };
        if !read.is_latest() && !versions.is_empty() {
            _ = self.source.refresh_files(&Vec::from_iter(versions.keys().copied()), read).await;
            for delay in ARRIVAL_DELAYS {
                let missing_keys = Vec::from_iter(list_missing().into_iter().map(|(file_key, _)| file_key));
                if !missing_keys.is_empty() && self.context.environment.get_remaining_time(read.deadline) > delay {
                    self.context.environment.sleep(delay).await;
                    _ = self.source.refresh_files(&missing_keys, read).await;
                }
            }
        }
        let read = Read { policy: ReadPolicy { consistency: Consistency::Latest, ..read.policy }, ..read };
        let find_lost = |(file_key, version)| async move {
            let timeout = self.context.environment.get_remaining_time(read.deadline);
            let head = self.context.consensus.reader.read_latest(LogId::File(file_key), timeout).await.ok()?.head;
            let entry = match &head {
                Some(head) => self.intents.settle_head(head, read).await?,
                None => None,
            };
            // The record of a version is decided before any other record names that version.
            entry.is_none_or(|entry| entry.version < version).then_some((file_key, version))
        };
        let results = stream::iter(list_missing()).map(find_lost).buffer_unordered(MAX_CONCURRENT_FETCHES);
        results.filter_map(std::future::ready).collect().await
    }

    /// Stores the parts in `ranges`, or a summary of them: from this laptop's servers, or else from the acceptors.
    async fn fetch_parts(&self, ranges: Vec<PartRange>, read: Read) {
        let context = &self.context;
        let fetch_history = |range: PartRange| async move {
            let (mut missing, mut previous) = (range, PartRange { last_version: 0, ..range });
            while missing != previous && !missing.is_empty() {
                context.fetch_part_history(missing, context.environment.get_remaining_time(read.deadline)).await;
                (previous, missing) = (missing, context.find_missing_parts(missing));
            }
        };
        for mut batch in ranges.chunks(MAX_CLOSURE_RANGES) {
            while !batch.is_empty() {
                let known = Vec::from_iter(batch.iter().map(|&range| context.is_summarized(range)));
                let answered_count = self.source.refresh_closures(batch, read).await;
                let answered = batch.split_off(..if answered_count == 0 { batch.len() } else { answered_count });
                let is_missing = |&(&range, was_summarized): &(&PartRange, bool)| {
                    context.read_part_link(range.file_key, range.last_version).is_none()
                        && (was_summarized || !context.is_summarized(range))
                };
                let missing = answered.into_iter().flatten().zip(known).filter(is_missing).map(|(&range, _)| range);
                stream::iter(Vec::from_iter(missing)).for_each_concurrent(MAX_CONCURRENT_FETCHES, fetch_history).await;
            }
        }
    }

    /// Publishes the stored heads of `file_keys` if possible, and returns what `read` may use of each log. `coverage`
    /// was obtained before this call.
    pub async fn select_entries(&self, file_keys: &[FileKey], coverage: Coverage, read: Read) -> Vec<Selection> {
        let (context, step) = (&self.context, read.limit_wait(&self.context.environment));
        let read_head = |&file_key: &FileKey| context.heads.get_head(LogId::File(file_key));
        let mut heads = Vec::from_iter(file_keys.iter().map(read_head));
        let mut rows = Vec::from_iter(file_keys.iter().map(|&file_key| self.read_row(file_key)));
        let find_minimum =
            |(&file_key, row): (&FileKey, &Option<LogView>)| Some((file_key, row.as_ref()?.minimum?.version));
        let minimums = BTreeMap::from_iter(file_keys.iter().zip(&rows).filter_map(find_minimum));
        if !minimums.is_empty() {
            if !read.is_offline() || context.has_live_server() {
                self.fetch_heads(&minimums, step).await.into_iter().for_each(|(lost_key, _)| self.clear_log(lost_key));
            }
            minimums.keys().for_each(|&file_key| _ = self.replace_minimum(file_key));
            heads = file_keys.iter().map(read_head).collect();
            rows = file_keys.iter().map(|&file_key| self.read_row(file_key)).collect();
        }
        self.intents
            .refresh_primaries(heads.iter().flatten().filter_map(|head| head.get_intent()).collect(), step)
            .await;
        let step = read.limit_wait(&context.environment);
        let settlements = join_all(heads.iter().map(async |head| match head {
            Some(head) => self.intents.settle_head(head, step).await,
            None => Some(None),
        }));
        let newest_entries = settlements.await;
        let is_held = |index: usize| rows[index].is_some();
        let unpublished = (0..file_keys.len()).filter(|&index| is_held(index));
        let unpublished = unpublished.filter_map(|index| Some((file_keys[index], newest_entries[index]??)));
        self.publish_entries(unpublished.collect(), read).await;
        let select_entry = |index: usize| {
            let (file_key, head, newest) = (file_keys[index], heads[index].as_ref(), newest_entries[index]);
            // An offline read ignores a pending intent without confirming the primary head.
            let intent = head.and_then(|head| head.get_intent());
            let is_current = coverage == Coverage::Current && !(read.is_offline() && intent.is_some());
            let log = match newest.filter(|_| !is_held(index)) {
                Some(newest) => return Selection::Published(newest.cloned(), is_current),
                None => self.get_log(file_key),
            };
            let is_complete = newest.is_some_and(|newest| newest.map_or(0, |entry| entry.version) <= log.get_version());
            let is_confirmed = log.basis == Some(Basis::Current(context.environment.boot_id));
            let is_known = log.entry.is_some() || log.basis != Some(Basis::Unknown);
            let is_deleted = log.minimum.is_some_and(|minimum| minimum.is_tombstone);
            match (newest, intent) {
                _ if is_deleted && (read.is_offline() || is_confirmed && !read.is_latest()) => {
                    Selection::Deleted(newest.flatten().cloned())
                }
                _ if log.minimum.is_some() => Selection::Unpublished(newest.flatten().cloned()),
                _ if is_complete => {
                    if is_current && !is_confirmed && log.basis.is_some() {
                        self.confirm_log(file_key);
                    }
                    Selection::Published(log.entry, is_current || is_confirmed)
                }
                _ if (is_confirmed && !read.is_latest()) || (is_known && read.is_offline()) => {
                    Selection::Published(log.entry, is_confirmed)
                }
                (None, Some(intent)) => {
                    let existing = head.and_then(|head| head.entry.as_ref()).filter(|entry| !entry.is_tombstone());
                    Selection::Unsettled(existing.unwrap_or(&intent.entry).clone())
                }
                _ => Selection::Unpublished(newest.flatten().cloned()),
            }
        };
        (0..file_keys.len()).map(select_entry).collect()
    }

    /// Records that the published entry of `file_key` is at least everything that this peer showed before its start.
    fn confirm_log(&self, file_key: FileKey) {
        let (environment, _guard) = (&self.context.environment, self.snapshots.lock());
        if let Some(log) = self.read_row(file_key) {
            let log = LogView { basis: Some(Basis::Current(environment.boot_id)), ..log };
            environment.database.put_value(HELD_LOGS, file_key.to_bytes(), &log);
        }
    }

    /// Fetches the head with `version` of `file_key`, which is known to have taken effect. Returns whether it is lost.
    pub async fn fetch_head(&self, file_key: FileKey, version: Version, read: Read) -> bool {
        !self.fetch_heads(&[(file_key, version)].into(), read.limit_wait(&self.context.environment)).await.is_empty()
    }

    /// Returns the held logs of `directory` after `after` and up to `end`. One whose newest known version is a
    /// tombstone that only its minimum names counts only with `has_tombstones`.
    pub fn list_held_logs(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        end: Option<NameHash>,
        has_tombstones: bool,
    ) -> Vec<FileKey> {
        let rows = self.context.environment.database.iterate_prefix::<LogView>(HELD_LOGS, directory.0.into());
        let logs = rows.filter_map(|(key, log)| Some((FileKey::from_bytes(key.try_into().ok()?), log)));
        let is_deleted = |file_key, minimum: Minimum| {
            let head = self.context.heads.get_head(LogId::File(file_key));
            minimum.is_tombstone && head.is_none_or(|head| get_highest_version(&head) <= minimum.version)
        };
        let is_needed = |(file_key, log): &(FileKey, LogView)| {
            Some(file_key.name_hash) > after
                && end.is_none_or(|end| file_key.name_hash <= end)
                && (has_tombstones || !log.minimum.is_some_and(|minimum| is_deleted(*file_key, minimum)))
        };
        logs.filter(is_needed).map(|(file_key, _)| file_key).collect()
    }

    /// Fetches the history that a server's held logs lack, so that its site can list them after losing its link. Missing
    /// heads arrive by gossip.
    pub(super) async fn complete_held_logs(self: Arc<Self>) {
        let (environment, mut backoff) = (&self.context.environment, PASS_BACKOFF);
        let list_keys = |after: Option<FileKey>| {
            let after = after.map(FileKey::to_bytes);
            let rows = environment.database.scan_prefix::<LogView>(
                HELD_LOGS,
                &[],
                after.as_ref().map(|key| &key[..]),
                PASS_BATCH_LENGTH,
            );
            let keys = rows.into_iter().filter_map(|(key, _)| key.try_into().ok().map(FileKey::from_bytes));
            Some(Vec::from_iter(keys)).filter(|file_keys| !file_keys.is_empty())
        };
        loop {
            if list_keys(None).is_none() {
                wait_until(&self.holds, || list_keys(None)).await;
                backoff = PASS_BACKOFF;
            }
            environment.sleep(backoff.take_delay()).await;
            let mut after = None;
            while let Some(file_keys) = list_keys(after) {
                after = file_keys.last().copied();
                if self.complete_batch(file_keys).await {
                    backoff = PASS_BACKOFF;
                }
            }
        }
    }

    /// Returns whether a published version has advanced.
    async fn complete_batch(&self, mut file_keys: Vec<FileKey>) -> bool {
        file_keys.retain(|&file_key| self.source.get_coverage(file_key) == Coverage::Current);
        let find_unpublished =
            |&file_key: &FileKey| Some((file_key, self.intents.read_entry(file_key, self.get_version(file_key) + 1)?));
        let entries = Vec::from_iter(file_keys.iter().filter_map(find_unpublished));
        let attempt = |lost: &LostVersions| {
            let mut missing = Missing::default();
            entries
                .iter()
                .for_each(|(file_key, entry)| missing.add_closure(&self.publish_entry(*file_key, entry, lost)));
            Missing { heads: BTreeMap::new(), ..missing }
        };
        self.fetch_until_complete(attempt, self.begin_history_read()).await;
        entries.iter().any(|(file_key, entry)| self.get_version(*file_key) >= entry.version)
    }

    fn begin_history_read(&self) -> Read {
        Read::begin(&self.context.environment, ReadPolicy::new(Consistency::Local, HISTORY_TIMEOUT))
    }

    pub(super) fn serve_closures(self: &Arc<Self>) {
        self.context.environment.serve(self, |view, _, QueryClosures(mut ranges)| async move {
            ranges.truncate(MAX_CLOSURE_RANGES);
            let (mut budget, read) = (ByteBudget::new(), view.begin_history_read());
            let replies = stream::iter(ranges).map(|range| view.describe_closure(range, read));
            let replies = replies.buffered(PASS_BATCH_LENGTH);
            let replies = replies.take_while(|reply| std::future::ready(budget.admit_record(reply))).collect().await;
            (replies, view.context.roster.get_roster().get_position())
        });
    }

    /// Returns what the parts in `range` depend on, besides all that the earlier versions of its log do.
    async fn describe_closure(&self, range: PartRange, read: Read) -> ClosureReply {
        if range.is_empty() || self.intents.read_entry(range.file_key, range.last_version).is_none() {
            return ClosureReply::Unknown;
        }
        let mut reply = ClosureReply::Unknown;
        let attempt = |lost: &LostVersions| {
            let get_floor = |file_key| if file_key == range.file_key { range.after } else { 0 };
            let find_closure = |has_directories| {
                self.find_closure(|takes_newest| {
                    let walk = Walk::new(self, &get_floor, lost);
                    let mut walk = Walk { takes_newest, has_directories, max_part_count: MAX_SENT_PARTS, ..walk };
                    walk.add_version(range.file_key, range.last_version);
                    walk
                })
            };
            let (mut closure, mut missing) = (find_closure(true), Missing::default());
            missing.add_closure(&closure);
            let has_last_part =
                |(file_key, part): &(FileKey, Entry)| (*file_key, part.version) == (range.file_key, range.last_version);
            if !closure.is_complete() || closure.versions.len() > MAX_SUMMARY_LENGTH {
                return missing;
            } else if closure.parts.len() <= MAX_SENT_PARTS && closure.parts.iter().any(has_last_part) {
                reply = ClosureReply::Parts(std::mem::take(&mut closure.parts));
                return missing;
            }
            let part_keys = BTreeSet::from_iter(find_closure(false).versions.into_keys());
            let describe_version = |(&file_key, &version)| Dependency {
                file_key,
                version,
                is_tombstone: closure.is_tombstone(file_key),
                is_part: part_keys.contains(&file_key),
            };
            reply = ClosureReply::Summary(closure.versions.iter().map(describe_version).collect());
            missing
        };
        self.fetch_until_complete(attempt, read).await;
        reply
    }
}
