//! The visibility filter, which every read, listing and event passes.
//!
//! A version passes when this peer has its key, its content can be fetched now, and the same holds for every other
//! part of its transaction. The parts of its file's earlier transactions must be known too. The head store has already
//! verified its certificate, and a file key is only reachable through its parent's entry, which has passed before.

mod ancestors;
mod earlier_transactions;
mod long_histories;
mod moved_pins;
mod pinned_versions;
mod transactions;
mod watermarks;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::BitOr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use futures::{StreamExt, stream};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::content::{Availability, Content, Holder, StripeSet};
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::StorageError;
use meshdrive_core::ids::{FileKey, TransactionId, Version};
use meshdrive_core::record::{LogId, Record, RecordKind};

use self::transactions::{MAX_CONCURRENT_FETCHES, Transactions};
pub(crate) use self::transactions::{get_highest_version, iterate_other_parts};
use self::watermarks::{ReadWatermark, ReadWatermarks};
use crate::gossip::Visibility;
use crate::gossip::context::Context;
use crate::gossip::messages::{Coverage, PartRange};
use crate::gossip::policy::Read;
use crate::gossip::source::HeadSource;

/// Longest wait for a version's dependencies before a read falls back. It is two of the longest round trips.
const DEPENDENCY_TIMEOUT: Duration = Duration::from_secs(3);

/// Indexes into the result of [`VisibilityFilter::rank_choices`].
const PREFERRED: usize = 0;
const FALLBACK: usize = 1;
const PINNED: usize = 2;

/// Why a version does not pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Blocker {
    #[error("this peer has no grant for its key")]
    Key,
    #[error("no live server holds all of its content")]
    Content,
    #[error("another part of its move or file set is unavailable")]
    OtherPart,
    #[error("another part of its move or file set has not reached this peer")]
    UnknownPart {
        /// Whether the version has its own key and content.
        is_available: bool,
    },
    #[error("the outcome of a move or file set that affects it is unknown")]
    Outcome,
}

impl Blocker {
    /// Returns whether the version would pass without its transactions.
    pub fn is_other_part(self) -> bool {
        matches!(self, Self::OtherPart | Self::UnknownPart { is_available: true })
    }
}

/// What a read may show of one file.
pub(crate) enum Verdict {
    /// The log has no version.
    Absent,
    Visible(Entry),
    /// No version from the read watermark on passes, so the read gets this older one, which a pin keeps. Or it gets
    /// a tombstone that does not count as returned, since its transaction replaces such a version.
    Pinned(Entry),
    /// No permitted version passes. It holds the newest one.
    Blocked(Entry, Blocker),
}

/// How far a transaction is from passing.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Readiness {
    /// A part or one of its directories is not known here.
    Incomplete,
    /// A part is unavailable, and the transaction would hide an older version that is available.
    Superseding,
    /// A part is unavailable, and so is whatever it replaces.
    Unavailable,
    Ready,
}

/// A file's newest version on its way through the checks.
struct Candidate<'a> {
    file_key: FileKey,
    entry: &'a Entry,
    watermark: ReadWatermark,
    /// The result of [`VisibilityFilter::find_pinned_fallback`].
    pinned: Option<Entry>,
    /// Whether `entry` is at least everything that this peer showed before its start.
    is_confirmed: bool,
    /// `false` if an intent may have replaced `entry`.
    is_settled: bool,
    /// The visible version, or what blocks `entry`.
    result: Result<Entry, Blocker>,
}

pub(crate) struct VisibilityFilter {
    context: Arc<Context>,
    availability: Arc<dyn Availability>,
    watermarks: ReadWatermarks,
    /// Serializes the updates of pinned versions.
    pinned_lock: DiskMutex<()>,
    transactions: Transactions,
}

impl VisibilityFilter {
    pub fn new(context: Arc<Context>, source: Arc<dyn HeadSource>, availability: Arc<dyn Availability>) -> Self {
        let watermarks = ReadWatermarks::new(context.environment.clone());
        Self {
            transactions: Transactions { context: context.clone(), source, sync_lock: Default::default() },
            context,
            availability,
            watermarks,
            pinned_lock: DiskMutex::default(),
        }
    }

    /// Decides what `read` shows for each of `heads`, which were read after `coverage` was obtained.
    pub async fn evaluate_heads(&self, heads: &[Arc<CertifiedRecord>], coverage: Coverage, read: Read) -> Vec<Verdict> {
        let intents = heads.iter().filter_map(|head| head.get_intent()).collect();
        self.transactions.refresh_primaries(intents, self.limit_wait(read)).await;
        let mut candidates =
            join_all(heads.iter().map(|head| self.find_candidate(head, coverage, self.limit_wait(read)))).await;
        for rank in [PREFERRED, FALLBACK, PINNED] {
            let undecided = candidates.iter_mut().flatten().filter(|candidate| candidate.result.is_err());
            self.make_choices_visible(undecided.collect(), rank, read).await;
        }
        let build_verdict = |Candidate { file_key, entry, watermark, result, .. }| match result {
            Ok(visible) if self.would_hide_pinned_version(file_key, &visible, read) => Verdict::Pinned(visible),
            Ok(visible) if visible.version < watermark.version => Verdict::Pinned(visible),
            Ok(visible) => Verdict::Visible(visible),
            Err(blocker) => Verdict::Blocked(entry.clone(), blocker),
        };
        candidates.into_iter().map(|candidate| candidate.map_or(Verdict::Absent, build_verdict)).collect()
    }

    /// Makes visible each candidate's choice of `rank` if it passes.
    async fn make_choices_visible(&self, candidates: Vec<&mut Candidate<'_>>, rank: usize, read: Read) {
        let choices: Vec<(Entry, &mut Candidate)> = (candidates.into_iter())
            .filter_map(|candidate| Some((self.rank_choices(candidate, read)[rank]?.clone(), candidate)))
            .collect();
        let versions: Vec<_> = choices.iter().map(|(entry, candidate)| (candidate.file_key, entry)).collect();
        let results = self.check_versions(&versions, read).await;
        for ((entry, candidate), result) in choices.into_iter().zip(results) {
            let is_newest = candidate.is_settled && entry.version == candidate.entry.version;
            if result.is_ok()
                && read.policy.visibility != Visibility::Peek
                && !self.would_hide_pinned_version(candidate.file_key, &entry, read)
            {
                self.record_visibility(candidate.file_key, &entry, is_newest && candidate.is_confirmed);
                self.record_shown_tombstone(candidate.file_key, &entry);
            }
            if result.is_ok() || is_newest {
                candidate.result = result.map(|()| entry);
            }
        }
    }

    /// Shortens the deadline of one step of `read`, so that time is left for a fallback.
    fn limit_wait(&self, read: Read) -> Read {
        let environment = &self.context.environment;
        let timeout = (environment.get_remaining_time(read.deadline) / 2).min(DEPENDENCY_TIMEOUT);
        if read.is_latest() { read } else { Read { deadline: environment.get_time() + timeout, ..read } }
    }

    async fn find_candidate<'a>(&self, head: &'a Record, coverage: Coverage, read: Read) -> Option<Candidate<'a>> {
        let file_key = head.get_file_key()?;
        let (entry, is_settled) = match head.get_intent() {
            None => (head.entry.as_ref()?, true),
            Some(intent) => match self.transactions.settle_intent(intent, read).await {
                Some(true) => (&intent.entry, true),
                Some(false) => (head.entry.as_ref()?, true),
                None => (
                    head.entry.as_ref().filter(|entry| entry.kind != EntryKind::Tombstone).unwrap_or(&intent.entry),
                    false,
                ),
            },
        };
        // An offline read ignores a pending intent without confirming the primary head.
        let is_confirmed = coverage == Coverage::Current && !(read.is_offline() && head.get_intent().is_some());
        Some(Candidate {
            file_key,
            entry,
            watermark: self.watermarks.get_watermark(file_key),
            pinned: self.find_pinned_fallback(file_key, read),
            is_confirmed,
            is_settled,
            result: Err(Blocker::Outcome),
        })
    }

    /// Returns the versions that `read` may show without going backward, the preferred one first.
    fn rank_choices<'a>(&self, candidate: &'a Candidate, read: Read) -> [Option<&'a Entry>; 3] {
        let Candidate { entry, watermark, pinned, is_settled, .. } = candidate;
        let newest = Some(*entry).filter(|entry| *is_settled && entry.version >= watermark.version);
        // A read watermark above the head was raised by a concurrent read of a newer head.
        let is_watermark_usable = (*is_settled && watermark.version > entry.version)
            || read.is_offline()
            || (watermark.confirmed_in == Some(self.context.environment.boot_id) && !read.is_latest());
        let is_watermark_useful = watermark.version >= read.policy.min_version
            && newest.is_none_or(|entry| entry.version > watermark.version);
        let returned = watermark.entry.as_ref().filter(|_| is_watermark_usable && is_watermark_useful);
        let replaces_file = returned.is_some_and(|returned| returned.kind == EntryKind::File)
            && (entry.kind == EntryKind::File || self.awaits_pinned_part(entry, read));
        let is_moved = entry.kind == EntryKind::Tombstone && entry.transaction.is_some();
        let pinned = pinned.as_ref().filter(|_| is_watermark_usable && (entry.kind == EntryKind::File || is_moved));
        // A program has replaced the file by deleting or moving it first.
        let is_recreated = entry.kind == EntryKind::File && pinned.is_some();
        let returned = returned.filter(|returned| !is_recreated || returned.kind != EntryKind::Tombstone);
        let prefers_returned = || match read.policy.visibility {
            Visibility::Returned => true,
            Visibility::Pinned => self.get_pinned_entry(candidate.file_key).is_some(),
            Visibility::Newest | Visibility::Peek => false,
        };
        if replaces_file && prefers_returned() { [returned, newest, pinned] } else { [newest, returned, pinned] }
    }

    /// Checks whether each of `versions`, which have all taken effect, passes now.
    pub async fn check_versions(&self, versions: &[(FileKey, &Entry)], read: Read) -> Vec<Result<(), Blocker>> {
        // The read watermarks of a transaction's parts rise together, so the parts are checked together only once.
        // But parts that can still fall back to their pinned versions must do that together.
        let find_transaction = |&(file_key, entry): &(FileKey, &Entry)| {
            let id = entry.transaction.as_ref()?.id;
            let has_fallback =
                || self.find_pinned_fallback(file_key, read).is_some_and(|old| old.version < entry.version);
            (self.transactions.find_unreturned_transaction(entry).is_some() || has_fallback()).then_some(id)
        };
        let transaction_ids: Vec<Option<TransactionId>> = versions.iter().map(find_transaction).collect();
        let transactions: BTreeMap<_, _> =
            transaction_ids.iter().zip(versions).filter_map(|(id, version)| Some(((*id)?, *version))).collect();
        let check_transaction =
            |(id, (file_key, entry))| async move { (id, self.check_transaction(file_key, entry, read).await) };
        let (mut results, transaction_results, blocked_indexes) = join3(
            self.check_dependencies(versions, read),
            join_all(transactions.into_iter().map(check_transaction)),
            self.check_earlier_transactions(versions, read),
        )
        .await;
        let transaction_results = BTreeMap::from_iter(transaction_results);
        for (index, (result, id)) in results.iter_mut().zip(transaction_ids).enumerate() {
            let (file_key, entry) = versions[index];
            let is_pinned =
                || self.find_permitted_pinned_entry(file_key, read).is_some_and(|old| old.version < entry.version);
            *result = match id.map_or(Readiness::Ready, |id| transaction_results[&id]) {
                _ if blocked_indexes.contains(&index) => Err(Blocker::UnknownPart { is_available: result.is_ok() }),
                // It was complete when it was returned, so a file that a pin still keeps must not return.
                Readiness::Incomplete
                    if entry.kind == EntryKind::Tombstone
                        && self.transactions.find_unreturned_transaction(entry).is_none() =>
                {
                    *result
                }
                Readiness::Incomplete => Err(Blocker::UnknownPart { is_available: result.is_ok() }),
                // The destination of a move is listed as unavailable, so its source must not be listed as well,
                // unless a pin keeps the file under that name.
                Readiness::Unavailable if entry.kind == EntryKind::Tombstone && !is_pinned() => *result,
                Readiness::Superseding | Readiness::Unavailable => result.and(Err(Blocker::OtherPart)),
                Readiness::Ready => *result,
            };
            if result.is_ok() && self.hides_only_readable_version(file_key, entry, read).await {
                *result = Err(Blocker::OtherPart);
            }
            self.context.metrics.blocked_versions.inc_by(u64::from(result.is_err()));
        }
        results
    }

    /// Returns the indexes of the `versions` that follow a transaction whose parts are not all known here.
    ///
    /// The parts need not pass: lost content in one file must not block the later versions of another for good.
    async fn check_earlier_transactions(&self, versions: &[(FileKey, &Entry)], read: Read) -> BTreeSet<usize> {
        let transactions = &self.transactions;
        let ranges: Vec<(usize, PartRange)> = (versions.iter().enumerate())
            .filter_map(|(index, &(file_key, entry))| {
                Some((index, transactions.find_unreturned_range(file_key, entry)?))
            })
            .collect();
        let fetch_range = |(index, range)| async move {
            (index, range, transactions.fetch_past_parts(range, self.limit_wait(read)).await)
        };
        let mut fetches = stream::iter(ranges).map(fetch_range).buffer_unordered(MAX_CONCURRENT_FETCHES);
        let mut blocked_indexes = BTreeSet::new();
        // One part of each transaction, and the indexes of the versions that follow it.
        let mut earlier_parts = BTreeMap::new();
        while let Some((index, range, is_complete)) = fetches.next().await {
            if !is_complete {
                blocked_indexes.insert(index);
                continue;
            }
            for part in transactions.iterate_unreturned_parts(range) {
                let id = part.transaction.as_ref().map(|transaction| transaction.id);
                let (_, _, indexes) = earlier_parts.entry(id).or_insert((range.file_key, part, Vec::new()));
                indexes.push(index);
            }
        }
        let list_blocked = |(file_key, part, indexes): (FileKey, Entry, Vec<usize>)| async move {
            if self.fetch_transaction(file_key, &part, read).await.is_some() { Vec::new() } else { indexes }
        };
        let checks = stream::iter(earlier_parts.into_values()).map(list_blocked);
        blocked_indexes.extend(checks.buffer_unordered(MAX_CONCURRENT_FETCHES).concat().await);
        blocked_indexes
    }

    /// Checks that every part of the transaction of `entry` is known here with its directories, and is superseded
    /// or passes.
    async fn check_transaction(&self, file_key: FileKey, entry: &Entry, read: Read) -> Readiness {
        let Some(mut parts) = self.fetch_transaction(file_key, entry, read).await else { return Readiness::Incomplete };
        parts.push((file_key, entry.clone()));
        let mut parts: Vec<_> = parts.iter().map(|(part_key, part)| (*part_key, part)).collect();
        let results = self.check_dependencies(&parts, read).await;
        let is_blocking = |&(result, (_, part)): &(&Result<(), Blocker>, &(FileKey, &Entry))| {
            result.is_err() && !self.may_be_lost(part)
        };
        let blocking_keys = Vec::from_iter(results.iter().zip(&parts).filter(is_blocking).map(|(_, &(key, _))| key));
        // The local head of another part may be old, and the content of a superseded version is collected.
        let other_keys = Vec::from_iter(blocking_keys.iter().copied().filter(|&part_key| part_key != file_key));
        self.transactions.refresh_parts(other_keys, self.limit_wait(read)).await;
        parts.retain(|&(part_key, part)| {
            part_key == file_key || self.transactions.read_entry(part_key, part.version + 1).is_none()
        });
        if !parts.iter().any(|(part_key, _)| blocking_keys.contains(part_key)) {
            return Readiness::Ready;
        }
        let find_replaced_file = |&(part_key, part): &(FileKey, &Entry)| {
            let returned = self.watermarks.get_watermark(part_key).entry?;
            let is_replaced = [returned.kind, part.kind] == [EntryKind::File; 2] && returned.version < part.version;
            is_replaced.then_some((part_key, returned))
        };
        let replaced_files: Vec<_> = parts.iter().filter_map(find_replaced_file).collect();
        let replaced_files: Vec<_> = replaced_files.iter().map(|(part_key, returned)| (*part_key, returned)).collect();
        match self.check_dependencies(&replaced_files, read).await.iter().any(Result::is_ok) {
            true => Readiness::Superseding,
            false => Readiness::Unavailable,
        }
    }

    /// Returns whether the drive was recovered, and some of the content of `entry` was saved only on removed servers.
    ///
    /// If such a part is unavailable, it does not block the others, since it may never return.
    pub fn may_be_lost(&self, entry: &Entry) -> bool {
        let roster = self.context.roster.get_roster();
        let is_enrolled = |holder: &&Holder| roster.get_peer(holder.peer).is_none_or(|peer| peer.removed_at.is_none());
        let get_stripes = |holder: &Holder| if holder.is_delta_holder() { StripeSet::ALL.0 } else { holder.stripes.0 };
        let lacks_stripes = |content: &Content| {
            content.holders.iter().filter(is_enrolled).map(get_stripes).fold(0, BitOr::bitor) != StripeSet::ALL.0
        };
        !roster.recovery_versions.is_empty() && entry.content.as_ref().is_some_and(lacks_stripes)
    }

    /// Returns the other parts of the transaction of `entry` that are not superseded, or `None` unless every part is
    /// known here with its directories.
    async fn fetch_transaction(&self, file_key: FileKey, entry: &Entry, read: Read) -> Option<Vec<(FileKey, Entry)>> {
        self.transactions.record_outcome(entry, true);
        self.transactions.fetch_parts(iterate_other_parts(entry).collect(), self.limit_wait(read)).await;
        let mut parts = Vec::new();
        // For each other directory, whether its parts include one that is no tombstone.
        let mut directories = BTreeMap::new();
        for (part_key, version) in self.transactions.iterate_remaining_parts(entry) {
            let newest = self.transactions.read_entry(part_key, version)?;
            *directories.entry(part_key.directory).or_insert(false) |= newest.kind != EntryKind::Tombstone;
            parts.extend((newest.version == version).then_some((part_key, newest)));
        }
        directories.remove(&file_key.directory);
        let fetch_ancestors = |(directory, has_live_part)| {
            self.transactions.fetch_ancestors(directory, has_live_part, self.limit_wait(read))
        };
        (!join_all(directories.into_iter().map(fetch_ancestors)).await.contains(&false)).then_some(parts)
    }

    /// Checks the key and the content of each of `versions`.
    async fn check_dependencies(&self, versions: &[(FileKey, &Entry)], read: Read) -> Vec<Result<(), Blocker>> {
        let mut contents: Vec<_> =
            versions.iter().filter_map(|(file_key, entry)| Some((*file_key, entry.content.clone()?))).collect();
        contents.iter_mut().for_each(|(file_key, content)| self.context.heads.resolve_holders(*file_key, content));
        let mut availabilities = Vec::new().into_iter();
        if !contents.is_empty() {
            let timeout = self.context.environment.get_remaining_time(self.limit_wait(read).deadline);
            availabilities =
                self.availability.check_contents(&contents, timeout.min(DEPENDENCY_TIMEOUT)).await.into_iter();
        }
        let check_entry = |(_, entry): &(FileKey, &Entry)| {
            let is_available = entry.content.is_none() || availabilities.next() == Some(true);
            self.context.roster.get_drive_key(entry.manifest.key_version).ok_or(Blocker::Key)?;
            is_available.then_some(()).ok_or(Blocker::Content)
        };
        versions.iter().map(check_entry).collect()
    }

    /// Raises the read watermark of `file_key` to `entry`, and the read watermarks of the other parts with it.
    fn raise_watermarks(&self, file_key: FileKey, entry: &Entry, is_confirmed: bool) {
        let confirmed_in = is_confirmed.then_some(self.context.environment.boot_id);
        let mut watermarks =
            vec![(file_key, ReadWatermark { version: entry.version, entry: Some(entry.clone()), confirmed_in })];
        if self.transactions.find_unreturned_transaction(entry).is_some() {
            watermarks.extend(self.build_part_watermarks(entry));
        }
        self.watermarks.raise_watermarks(watermarks);
    }

    fn build_part_watermarks(&self, entry: &Entry) -> Vec<(FileKey, ReadWatermark)> {
        self.transactions
            .iterate_remaining_parts(entry)
            .map(|(part_key, version)| (part_key, self.build_watermark(part_key, version)))
            .collect()
    }

    fn build_watermark(&self, file_key: FileKey, version: Version) -> ReadWatermark {
        let entry = self.transactions.read_entry(file_key, version).filter(|entry| entry.version == version);
        ReadWatermark { version, entry, confirmed_in: None }
    }

    /// Returns whether `version` is provably at least everything that this peer showed before its start.
    fn is_version_confirmed(&self, file_key: FileKey, version: Version) -> bool {
        self.transactions.source.get_coverage(file_key) == Coverage::Current
            && self
                .context
                .heads
                .get_head(LogId::File(file_key))
                .is_some_and(|head| get_highest_version(&head) == version)
    }

    pub fn get_watermark_version(&self, file_key: FileKey) -> Version {
        self.watermarks.get_watermark(file_key).version
    }

    /// Returns whether, as far as this peer knows, the name did not exist before the transactions of `entry`.
    ///
    /// A missing read watermark may have been lost in a crash or with a disk. So a name without one is new only if this
    /// start has seen it absent at `absent_version`, just before the last transaction. If that has moved a file
    /// away, it may also be just before the transaction that brought the file, if this peer has missed that.
    pub fn is_new_name(&self, file_key: FileKey, entry: &Entry, absent_version: Option<Version>) -> bool {
        let watermark = self.watermarks.get_watermark(file_key);
        let part_version = entry.get_last_part_version();
        let was_absent = absent_version.is_some_and(|version| {
            let has_missed_arrival = entry.kind == EntryKind::Tombstone
                && entry.transaction.is_some()
                && entry.previous_part_version > version
                && self.read_part(file_key, entry.previous_part_version).is_none();
            let first_version = if has_missed_arrival { entry.previous_part_version } else { part_version };
            version + 1 == first_version
                && watermark.version < first_version
                && self.is_absence_complete(file_key, version)
        });
        watermark.version < part_version
            && watermark.entry.map_or(was_absent, |returned| returned.kind == EntryKind::Tombstone)
    }

    /// Returns `false` if the tombstone `version` is a move, and this peer lacks a part of it or of an earlier one.
    fn is_absence_complete(&self, file_key: FileKey, version: Version) -> bool {
        let has_part = |(part_key, part_version)| self.transactions.read_entry(part_key, part_version).is_some();
        let Some(mut part) = self.read_part(file_key, version) else { return true };
        while iterate_other_parts(&part).all(has_part) {
            match self.read_part(file_key, part.previous_part_version).filter(|earlier| earlier.version < part.version)
            {
                Some(earlier) => part = earlier,
                None => return part.previous_part_version == 0,
            }
        }
        false
    }

    /// Makes the heads of `file_keys` as recent as `read` asks for, if that is possible.
    pub async fn refresh_heads(&self, file_keys: Vec<FileKey>, read: Read) {
        self.transactions.refresh_parts(file_keys, self.limit_wait(read)).await;
    }

    pub async fn sync_watermarks(&self) -> Result<(), StorageError> {
        self.watermarks.sync_watermarks().await
    }

    /// Raises the read watermark of `file_key` to `version`, which a reply to a client has named without passing the
    /// visibility filter.
    ///
    /// Little follows from that: the retry of an old write, or a lease, may name a version whose successors or other
    /// parts are unknown here.
    pub fn record_acknowledged(&self, file_key: FileKey, version: Version) {
        self.raise_delivered_version(file_key, version);
        let watermark = self.build_watermark(file_key, version);
        match &watermark.entry {
            Some(entry) => self.raise_watermarks(file_key, entry, self.is_version_confirmed(file_key, version)),
            None => self.watermarks.raise_watermarks(vec![(file_key, watermark)]),
        }
    }

    /// Raises the read watermark of `file_key` to `entry`, which has passed the visibility filter.
    pub fn record_returned(&self, file_key: FileKey, entry: &Entry) {
        self.record_visibility(file_key, entry, self.is_version_confirmed(file_key, entry.version));
    }

    /// Returns the other parts of the unshown transactions of `file_key`, up to and including that of `entry`.
    pub fn list_unreturned_parts(&self, file_key: FileKey, entry: &Entry) -> Vec<(FileKey, Version)> {
        let range = self.transactions.find_unreturned_range(file_key, entry);
        let earlier_parts = range.into_iter().flat_map(|range| self.transactions.iterate_unreturned_parts(range));
        let own_part = self.transactions.find_unreturned_transaction(entry).map(|_| entry.clone());
        earlier_parts.chain(own_part).flat_map(|part| Vec::from_iter(iterate_other_parts(&part))).collect()
    }

    /// Raises the read watermarks for `entry`, which has passed the visibility filter, and for the transactions before
    /// it.
    fn record_visibility(&self, file_key: FileKey, entry: &Entry, is_confirmed: bool) {
        // A crash may lose any suffix of these writes, and a transaction that is marked as returned raises no read
        // watermark again.
        self.raise_watermarks(file_key, entry, is_confirmed);
        if let Some(range) = self.transactions.find_unreturned_range(file_key, entry) {
            for part in self.transactions.iterate_unreturned_parts(range) {
                self.watermarks.raise_watermarks(self.build_part_watermarks(&part));
                self.transactions.record_returned(&part);
            }
            self.transactions.record_range_returned(range);
        }
        self.transactions.record_returned(entry);
    }

    /// Keeps what `head` proves about its transaction, and the part that it supersedes. Returns the local intents
    /// that take effect through it.
    pub fn observe_head(&self, head: &Record, previous_head: Option<&Record>) -> Vec<(FileKey, Version)> {
        let previous_entry = previous_head.and_then(|previous_head| self.transactions.get_decided_entry(previous_head));
        if let Some((file_key, previous_entry)) = head.get_file_key().zip(previous_entry)
            && previous_entry.version < get_highest_version(head)
        {
            self.context.store_past_part(file_key, previous_entry);
        }
        let Some(entry) = &head.entry else { return Vec::new() };
        let is_first_proof = self.transactions.record_outcome(entry, true);
        // The visibility filter may have learned the outcome from a quorum before the primary's record arrives.
        let is_primary = matches!(head.kind, RecordKind::Write { .. });
        if is_first_proof || is_primary { self.list_committed_intents(entry) } else { Vec::new() }
    }

    /// Returns the other parts of the transaction of `entry`, which has taken effect, whose local heads are intents.
    pub fn list_committed_intents(&self, entry: &Entry) -> Vec<(FileKey, Version)> {
        let is_intent = |&(part_key, version): &(FileKey, Version)| {
            let part_head = self.context.heads.get_head(LogId::File(part_key));
            part_head.is_some_and(|head| head.get_intent().is_some_and(|intent| intent.entry.version == version))
        };
        iterate_other_parts(entry).filter(is_intent).collect()
    }
}
