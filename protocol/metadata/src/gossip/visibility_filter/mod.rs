//! The visibility filter, which every read, listing and event passes.
//!
//! A version passes when it is published, this peer has its key, its content can be fetched now, and the same holds for
//! every other part of its transaction. The head store has already verified its certificate, and a file key is only
//! reachable through its parent's entry, which has passed before.

mod moved_pins;
mod pinned_versions;
mod returned_parts;
mod transactions;
mod watermarks;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join, join_all};
use meshdrive_core::content::Availability;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::StorageError;
use meshdrive_core::ids::{FileKey, TransactionId, Version};

use self::transactions::Readiness;
pub(crate) use self::watermarks::read_watermark_version;
use self::watermarks::{ReadWatermark, ReadWatermarks};
use crate::gossip::Visibility;
use crate::gossip::context::Context;
use crate::gossip::messages::Coverage;
use crate::gossip::policy::{DEPENDENCY_TIMEOUT, Read};
use crate::gossip::view::{PublishedView, Selection, SnapshotEntry};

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
    /// Another log's version depends on one of this log, which has not arrived.
    Missing,
    Visible(Entry),
    /// No version from the read watermark on passes, so the read gets this older one, which a pin keeps. Or it gets
    /// a tombstone that does not count as returned, since its transaction replaces such a version.
    Pinned(Entry),
    /// No permitted version passes. It holds the newest one.
    Blocked(Entry, Blocker),
}

/// A file's newest version on its way through the checks.
struct Candidate {
    file_key: FileKey,
    entry: Entry,
    watermark: ReadWatermark,
    /// The result of [`VisibilityFilter::find_pinned_fallback`].
    pinned: Option<Entry>,
    /// Whether `entry` is at least everything that this peer showed before its start.
    is_confirmed: bool,
    /// `false` if the read may not use the published entry, so that `entry` only explains the failure.
    is_settled: bool,
    /// The visible version, or what blocks `entry`.
    result: Result<Entry, Blocker>,
}

pub(crate) struct VisibilityFilter {
    context: Arc<Context>,
    view: Arc<PublishedView>,
    availability: Arc<dyn Availability>,
    watermarks: ReadWatermarks,
    /// Serializes the updates of pinned versions.
    pinned_lock: DiskMutex<()>,
}

impl VisibilityFilter {
    pub fn new(context: Arc<Context>, view: Arc<PublishedView>, availability: Arc<dyn Availability>) -> Self {
        let watermarks = ReadWatermarks::new(context.environment.clone());
        Self { context, view, availability, watermarks, pinned_lock: DiskMutex::default() }
    }

    /// Decides what `read` shows of `file_key`, whose `coverage` was obtained before this call.
    pub async fn evaluate_log(&self, file_key: FileKey, coverage: Coverage, read: Read) -> Verdict {
        let build_blocked = |entry, blocker| Candidate {
            is_settled: false,
            result: Err(blocker),
            ..self.build_candidate(file_key, entry, false, read)
        };
        let candidate = match self.view.select_entries(&[file_key], coverage, read).await.pop() {
            Some(Selection::Published(Some(entry), is_confirmed)) => {
                self.build_candidate(file_key, entry, is_confirmed, read)
            }
            Some(Selection::Unpublished(Some(entry))) => {
                build_blocked(entry, Blocker::UnknownPart { is_available: false })
            }
            Some(Selection::Unsettled(entry)) => build_blocked(entry, Blocker::Outcome),
            Some(Selection::Unpublished(None)) => return Verdict::Missing,
            Some(Selection::Published(None, _)) | None => return Verdict::Absent,
        };
        self.evaluate_candidates(vec![candidate], read).await.pop().unwrap_or(Verdict::Absent)
    }

    /// Decides what a listing shows of each of `logs`. Unless `is_whole`, the directory has further pages.
    ///
    /// A fallback to a version before a transaction counts only if no other result depends on that transaction. Another
    /// page may, so then only a pinned file has such a fallback.
    pub async fn evaluate_page(
        &self,
        logs: &[SnapshotEntry],
        is_whole: bool,
        coverage: Coverage,
        read: Read,
    ) -> Vec<Verdict> {
        let mut verdicts = Vec::from_iter(logs.iter().map(|_| Verdict::Absent));
        let (mut indexes, mut required_indexes) = (Vec::from_iter(0..logs.len()), BTreeSet::new());
        loop {
            let build_candidate = |&index: &usize| {
                let SnapshotEntry { file_key, entry, watermark_version, is_confirmed, .. } = &logs[index];
                let is_confirmed = *is_confirmed && coverage == Coverage::Current;
                let mut candidate = self.build_candidate(*file_key, entry.clone()?, is_confirmed, read);
                let (entry, version) = (&candidate.entry, candidate.watermark.version);
                let entry_version = entry.version;
                let is_required =
                    required_indexes.contains(&index) || (!is_whole && self.get_pinned_entry(*file_key).is_none());
                // A read that began after the snapshot may have raised the read watermark above it.
                if version > entry.version.max(*watermark_version)
                    || (is_required && version < entry.get_last_part_version())
                {
                    candidate.watermark = ReadWatermark { version: entry.version, entry: None, confirmed_in: None };
                }
                Some((index, (candidate, is_required && *watermark_version <= entry_version)))
            };
            let (evaluated, candidates): (Vec<_>, Vec<_>) = indexes.iter().filter_map(build_candidate).unzip();
            let (candidates, requirements): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
            let results = self.evaluate_candidates(candidates, read).await.into_iter().zip(requirements);
            for (index, (verdict, is_required)) in evaluated.into_iter().zip(results) {
                verdicts[index] = match verdict {
                    Verdict::Blocked(entry, _) if is_required && entry.is_tombstone() => Verdict::Visible(entry),
                    verdict => verdict,
                };
            }
            indexes = self.list_lagging_logs(logs, &verdicts);
            indexes.retain(|&index| required_indexes.insert(index));
            if indexes.is_empty() {
                return verdicts;
            }
        }
    }

    /// Returns the indexes of the `verdicts` that show a state before a part on which another of them depends.
    fn list_lagging_logs(&self, logs: &[SnapshotEntry], verdicts: &[Verdict]) -> Vec<usize> {
        let find_fallback = |(index, (log, verdict)): (usize, (&SnapshotEntry, &Verdict))| {
            let version = match verdict {
                Verdict::Visible(entry) => entry.version,
                // It is listed as the unavailable file that it deletes.
                Verdict::Blocked(entry, _) if entry.is_tombstone() => entry.version - 1,
                _ => return None,
            };
            (version < log.entry.as_ref()?.get_last_part_version()).then_some((index, version))
        };
        let fallbacks = Vec::from_iter(logs.iter().zip(verdicts).enumerate().filter_map(find_fallback));
        if fallbacks.is_empty() {
            return Vec::new();
        }
        let shown = Vec::from_iter(logs.iter().zip(verdicts).filter_map(|(log, verdict)| match verdict {
            Verdict::Blocked(entry, _) if entry.is_tombstone() => {
                Some((log.file_key, Entry { version: entry.version - 1, transaction: None, ..entry.clone() }))
            }
            Verdict::Visible(entry) | Verdict::Blocked(entry, _) => Some((log.file_key, entry.clone())),
            _ => None,
        }));
        let required = self.list_unreturned_versions(shown.iter().map(|(file_key, entry)| (*file_key, entry)));
        let is_lagging = |&(index, version): &(usize, Version)| {
            let file_key = logs[index].file_key;
            version < required.get(&file_key).copied().unwrap_or(0).max(self.get_watermark_version(file_key))
        };
        fallbacks.into_iter().filter(is_lagging).map(|(index, _)| index).collect()
    }

    async fn evaluate_candidates(&self, mut candidates: Vec<Candidate>, read: Read) -> Vec<Verdict> {
        for rank in [PREFERRED, FALLBACK, PINNED] {
            let undecided = candidates.iter_mut().filter(|candidate| candidate.result.is_err());
            self.make_choices_visible(undecided.collect(), rank, read).await;
        }
        let build_verdict = |Candidate { file_key, entry, watermark, result, .. }| match result {
            Ok(visible) if self.would_hide_pinned_version(file_key, &visible, read) => Verdict::Pinned(visible),
            Ok(visible) if visible.version < watermark.version => Verdict::Pinned(visible),
            Ok(visible) => Verdict::Visible(visible),
            Err(blocker) => Verdict::Blocked(entry, blocker),
        };
        candidates.into_iter().map(build_verdict).collect()
    }

    /// Makes visible each candidate's choice of `rank` if it passes.
    async fn make_choices_visible(&self, candidates: Vec<&mut Candidate>, rank: usize, read: Read) {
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

    fn limit_wait(&self, read: Read) -> Read {
        read.limit_wait(&self.context.environment)
    }

    fn build_candidate(&self, file_key: FileKey, entry: Entry, is_confirmed: bool, read: Read) -> Candidate {
        Candidate {
            file_key,
            entry,
            watermark: self.watermarks.get_watermark(file_key),
            pinned: self.find_pinned_fallback(file_key, read),
            is_confirmed,
            is_settled: true,
            result: Err(Blocker::Outcome),
        }
    }

    /// Returns the versions that `read` may show without going backward, the preferred one first.
    fn rank_choices<'a>(&self, candidate: &'a Candidate, read: Read) -> [Option<&'a Entry>; 3] {
        let Candidate { entry, watermark, pinned, is_settled, .. } = candidate;
        let newest = Some(entry).filter(|entry| *is_settled && entry.version >= watermark.version);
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
        // In the first seconds of an outage the holders of a newer version still seem live.
        let prefers_returned = || match read.policy.visibility {
            Visibility::Returned => true,
            Visibility::Newest if !read.is_offline() => false,
            Visibility::Newest | Visibility::Pinned => self.get_pinned_entry(candidate.file_key).is_some(),
            Visibility::Peek => false,
        };
        if replaces_file && prefers_returned() { [returned, newest, pinned] } else { [newest, returned, pinned] }
    }

    /// Checks whether each of `versions`, which have all taken effect, passes now.
    pub async fn check_versions(&self, versions: &[(FileKey, &Entry)], read: Read) -> Vec<Result<(), Blocker>> {
        let (mut results, readinesses) =
            join(self.check_dependencies(versions, read), self.check_transactions(versions, read)).await;
        for ((result, &(file_key, entry)), readiness) in results.iter_mut().zip(versions).zip(readinesses) {
            let is_pinned =
                || self.find_permitted_pinned_entry(file_key, read).is_some_and(|old| old.version < entry.version);
            *result = match readiness {
                None => Err(Blocker::UnknownPart { is_available: result.is_ok() }),
                // The destination of a move is listed as unavailable, so its source must not be listed as well,
                // unless a pin keeps the file under that name.
                Some(Readiness::Unavailable) if entry.kind == EntryKind::Tombstone && !is_pinned() => *result,
                Some(Readiness::Superseding | Readiness::Unavailable) => result.and(Err(Blocker::OtherPart)),
                Some(Readiness::Ready) => *result,
            };
            if result.is_ok() && self.hides_only_readable_version(file_key, entry, read).await {
                *result = Err(Blocker::OtherPart);
            }
            self.context.metrics.blocked_versions.inc_by(u64::from(result.is_err()));
        }
        results
    }

    /// Publishes `versions`, and returns the readiness of each one's transaction, or `None` if it is not published.
    async fn check_transactions(&self, versions: &[(FileKey, &Entry)], read: Read) -> Vec<Option<Readiness>> {
        let is_published = |&(file_key, entry): &(FileKey, &Entry)| self.view.includes(file_key, entry);
        let mut published_flags = Vec::from_iter(versions.iter().map(is_published));
        if published_flags.contains(&false) {
            self.view
                .publish_entries(versions.iter().copied().filter(|version| !is_published(version)).collect(), read)
                .await;
            published_flags = versions.iter().map(is_published).collect();
        }
        // The read watermarks of a transaction's parts rise together, so the parts are checked together only once.
        // But parts that can still fall back to their pinned versions must do that together.
        let find_transaction = |(&(file_key, entry), &is_published): (&(FileKey, &Entry), &bool)| {
            let id = entry.transaction.as_ref().filter(|_| is_published)?.id;
            let has_fallback =
                || self.find_pinned_fallback(file_key, read).is_some_and(|old| old.version < entry.version);
            (self.has_unreturned_transaction(file_key, entry) || has_fallback()).then_some(id)
        };
        let ids: Vec<Option<TransactionId>> = versions.iter().zip(&published_flags).map(find_transaction).collect();
        let transactions =
            BTreeMap::from_iter(ids.iter().zip(versions).filter_map(|(id, version)| Some(((*id)?, *version))));
        let check_transaction =
            |(id, (file_key, entry))| async move { (id, self.check_transaction(file_key, entry, read).await) };
        let results = BTreeMap::from_iter(join_all(transactions.into_iter().map(check_transaction)).await);
        let get_readiness = |(id, is_published): (Option<_>, bool)| {
            is_published.then(|| id.map_or(Readiness::Ready, |id| results[&id]))
        };
        ids.into_iter().zip(published_flags).map(get_readiness).collect()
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

    pub fn get_watermark_version(&self, file_key: FileKey) -> Version {
        self.watermarks.get_watermark(file_key).version
    }

    pub async fn sync_watermarks(&self) -> Result<(), StorageError> {
        self.watermarks.sync_watermarks().await
    }
}
