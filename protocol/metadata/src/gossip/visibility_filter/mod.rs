//! The visibility filter, which every read, listing and event passes.
//!
//! A version passes when it is published, this peer has its key, its content can be fetched now, and the same holds for
//! every other part of its transaction. The head store has already verified its certificate, and a file key is only
//! reachable through its parent's entry, which has passed before.

mod listing_overrides;
mod pinned_versions;
mod pinned_view;
mod returned_parts;
mod transactions;
mod voters;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join, join_all};
use meshdrive_core::content::{Availability, Presence};
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::StorageError;
use meshdrive_core::ids::{FileKey, TransactionId, Version};

use self::listing_overrides::ListingOverrides;
pub(crate) use self::listing_overrides::Overrides;
use self::transactions::Readiness;
use self::voters::RecentVoters;
use crate::gossip::Visibility;
use crate::gossip::context::Context;
use crate::gossip::messages::Coverage;
use crate::gossip::policy::{DEPENDENCY_TIMEOUT, Read};
use crate::gossip::view::{PublishedView, Selection, SnapshotEntry};
use crate::gossip::watermarks::{ReadWatermark, ReadWatermarks};

/// Indexes into the result of [`VisibilityFilter::rank_choices`].
const PREFERRED: usize = 0;
const FALLBACK: usize = 1;
const PINNED: usize = 2;
const DEFERRED: usize = 3;
const DEFERRED_PINNED: usize = 4;

/// Why a version does not pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Blocker {
    #[error("this peer has no grant for its key")]
    Key,
    #[error("no live server holds all of its content")]
    Content,
    #[error("no server that holds all of its content has answered in time")]
    UnconfirmedContent,
    #[error("another part of its move or file set is unavailable")]
    OtherPart,
    #[error("a pin does not have all of its move or file set yet")]
    Deferred,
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
    /// No version from the read watermark on passes, so the read gets this older one, which a pin keeps.
    Pinned(Entry),
    /// No permitted version passes. It holds the newest one.
    Blocked(Entry, Blocker),
}

impl Verdict {
    /// Returns the version that the read gets, or 0.
    pub fn get_shown_version(&self) -> Version {
        match self {
            Self::Visible(entry) | Self::Pinned(entry) => entry.version,
            Self::Absent | Self::Missing | Self::Blocked(..) => 0,
        }
    }
}

/// A file's newest version on its way through the checks.
struct Candidate {
    file_key: FileKey,
    entry: Entry,
    watermark: ReadWatermark,
    /// The result of [`VisibilityFilter::find_pinned_fallback`].
    pinned: Option<Entry>,
    /// The version that a pin keeps, if the read may get it and only a deferral has blocked it.
    deferred_pinned: Option<Entry>,
    /// Whether `entry` is at least everything that this peer showed before its start.
    is_confirmed: bool,
    /// `false` if the read may not use the published entry, so that `entry` only explains the failure.
    is_settled: bool,
    /// Whether the read must have the transactions of `entry`, so that none is deferred.
    is_required: bool,
    /// Whether the read is a listing, which shows the state before a deferred version.
    is_listed: bool,
    /// The visible version, or what blocks `entry`.
    result: Result<Entry, Blocker>,
}

pub(crate) struct VisibilityFilter {
    context: Arc<Context>,
    view: Arc<PublishedView>,
    availability: Arc<dyn Availability>,
    pub(super) watermarks: ReadWatermarks,
    /// Serializes the updates of pinned versions.
    pinned_lock: DiskMutex<()>,
    pub overrides: DiskMutex<ListingOverrides>,
    recent_voters: RecentVoters,
}

impl VisibilityFilter {
    pub fn new(context: Arc<Context>, view: Arc<PublishedView>, availability: Arc<dyn Availability>) -> Self {
        let watermarks = ReadWatermarks::new(context.environment.clone());
        let (pinned_lock, overrides, recent_voters) = Default::default();
        Self { context, view, availability, watermarks, pinned_lock, overrides, recent_voters }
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
            Some(Selection::Unpublished(Some(entry)) | Selection::Deleted(Some(entry))) => {
                build_blocked(entry, Blocker::UnknownPart { is_available: false })
            }
            Some(Selection::Unsettled(entry)) => build_blocked(entry, Blocker::Outcome),
            Some(Selection::Unpublished(None) | Selection::Deleted(None)) => return Verdict::Missing,
            Some(Selection::Published(None, _)) | None => return Verdict::Absent,
        };
        match self.evaluate_candidates(vec![candidate], read).await.pop() {
            // The name is absent in both states, so the tombstone need not count as returned.
            Some(Verdict::Blocked(entry, Blocker::Deferred))
                if entry.is_tombstone() && !self.find_earlier_state(file_key).has_name =>
            {
                Verdict::Visible(entry)
            }
            verdict => verdict.unwrap_or(Verdict::Absent),
        }
    }

    /// Decides what a listing shows of each of `logs`. Unless `is_whole`, the directory has further pages.
    ///
    /// A fallback to a version before a transaction counts only if no other result depends on that transaction. Another
    /// page may, so then there is no such fallback.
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
                let is_required = required_indexes.contains(&index) || !is_whole;
                let versions = if is_required { entry.get_last_part_version() } else { 0 }..=entry.version;
                candidate.pinned.take_if(|pinned| !versions.contains(&pinned.version));
                (candidate.is_required, candidate.is_listed) = (is_required, true);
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
            indexes = self.list_lagging_logs(logs, &verdicts, read);
            indexes.retain(|&index| required_indexes.insert(index));
            if indexes.is_empty() {
                break;
            }
        }
        for (log, verdict) in logs.iter().zip(&mut verdicts) {
            if matches!(verdict, Verdict::Blocked(_, Blocker::Deferred))
                && !self.find_earlier_state(log.file_key).has_name
            {
                *verdict = Verdict::Absent;
            }
        }
        verdicts
    }

    /// Returns the indexes of the `verdicts` that show a state before a part on which another of them depends.
    fn list_lagging_logs(&self, logs: &[SnapshotEntry], verdicts: &[Verdict], read: Read) -> Vec<usize> {
        let find_fallback = |(index, (log, verdict)): (usize, (&SnapshotEntry, &Verdict))| {
            let version = match verdict {
                Verdict::Visible(entry) | Verdict::Pinned(entry) => entry.version,
                Verdict::Blocked(_, Blocker::Deferred) => self.find_earlier_state(log.file_key).version,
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
        let has_pins = read.permits_pins() && self.has_pinned_files(&[]);
        let list_parts = |entries: Vec<(FileKey, &Entry)>| match has_pins {
            true => self.list_unsettled_parts(entries),
            false => self.list_unreturned_versions(entries),
        };
        let (mut shown, mut parts) = (Vec::new(), Vec::new());
        for (&SnapshotEntry { file_key, .. }, verdict) in logs.iter().zip(verdicts) {
            match verdict {
                Verdict::Absent | Verdict::Missing | Verdict::Blocked(_, Blocker::Deferred) => {}
                // The file that it deletes depends on the earlier parts of its log.
                Verdict::Blocked(entry, _) if entry.is_tombstone() => {
                    let earlier_parts = list_parts(vec![(file_key, &Entry { transaction: None, ..entry.clone() })]);
                    parts.extend(earlier_parts.into_iter().filter(|&(part_key, _)| part_key != file_key));
                }
                Verdict::Visible(entry) | Verdict::Pinned(entry) | Verdict::Blocked(entry, _) => {
                    shown.push((file_key, entry));
                }
            }
        }
        parts.extend(list_parts(shown));
        // The highest version of each log comes last, and stays.
        parts.sort_unstable();
        let required = BTreeMap::from_iter(parts);
        let is_lagging = |&(index, version): &(usize, Version)| {
            let file_key = logs[index].file_key;
            // `required` has no version up to these bounds.
            let floor =
                if has_pins { self.get_settled_version(file_key) } else { self.get_watermark_version(file_key) };
            version < required.get(&file_key).copied().unwrap_or(0).max(floor)
        };
        fallbacks.into_iter().filter(is_lagging).map(|(index, _)| index).collect()
    }

    async fn evaluate_candidates(&self, mut candidates: Vec<Candidate>, read: Read) -> Vec<Verdict> {
        for rank in [PREFERRED, FALLBACK, PINNED, DEFERRED, DEFERRED_PINNED] {
            let undecided = candidates.iter_mut().filter(|candidate| candidate.result.is_err());
            self.make_choices_visible(undecided.collect(), rank, read).await;
        }
        let build_verdict = |Candidate { entry, watermark, result, .. }| match result {
            Ok(visible) if visible.version < watermark.version => Verdict::Pinned(visible),
            Ok(visible) => Verdict::Visible(visible),
            Err(blocker) => Verdict::Blocked(entry, blocker),
        };
        candidates.into_iter().map(build_verdict).collect()
    }

    /// Makes visible each candidate's choice of `rank` if it passes.
    async fn make_choices_visible(&self, candidates: Vec<&mut Candidate>, rank: usize, read: Read) {
        let mut choices: Vec<(Entry, &mut Candidate)> = (candidates.into_iter())
            .filter_map(|candidate| Some((self.rank_choices(candidate, read)[rank]?.clone(), candidate)))
            .collect();
        let versions: Vec<_> = choices.iter().map(|(entry, candidate)| (candidate.file_key, entry)).collect();
        let mut results = self.check_versions(&versions, read).await;
        if read.permits_pins() && rank != DEFERRED_PINNED {
            let indexes = Vec::from_iter((0..choices.len()).filter(|&index| !choices[index].1.is_required));
            let versions = Vec::from_iter(indexes.iter().map(|&index| versions[index]));
            let deferrals = self.list_deferrals(&versions, rank != DEFERRED, read).await;
            for (index, _) in indexes.into_iter().zip(deferrals).filter(|&(_, is_deferred)| is_deferred) {
                let (entry, candidate) = &mut choices[index];
                if self.get_pinned_entry(candidate.file_key).as_ref() == Some(entry) {
                    candidate.deferred_pinned = Some(entry.clone());
                }
                results[index] = Err(Blocker::Deferred);
            }
        }
        for ((entry, candidate), result) in choices.into_iter().zip(results) {
            let is_newest = candidate.is_settled && entry.version == candidate.entry.version;
            if result.is_ok() && read.policy.visibility != Visibility::Peek {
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
            watermark: self.watermarks.get_watermark(file_key),
            pinned: self.find_pinned_fallback(file_key, read),
            deferred_pinned: None,
            is_confirmed,
            is_settled: true,
            is_required: false,
            is_listed: false,
            result: Err(Blocker::Outcome),
            entry,
        }
    }

    /// Returns whether `read` may get a version below the newest. An earlier start may have left `watermark` too low.
    fn permits_fallback(&self, watermark: &ReadWatermark, read: Read) -> bool {
        read.is_offline() || (watermark.confirmed_in == Some(self.context.environment.boot_id) && !read.is_latest())
    }

    /// Returns the versions that `read` may show without going backward, the preferred one first.
    fn rank_choices<'a>(&self, candidate: &'a Candidate, read: Read) -> [Option<&'a Entry>; 5] {
        let Candidate { entry, watermark, pinned, is_settled, .. } = candidate;
        let newest = Some(entry).filter(|entry| *is_settled && entry.version >= watermark.version);
        // A read watermark above the head was raised by a concurrent read of a newer head.
        let is_watermark_usable =
            (*is_settled && watermark.version > entry.version) || self.permits_fallback(watermark, read);
        let is_watermark_useful = watermark.version >= read.policy.min_version
            && newest.is_none_or(|entry| entry.version > watermark.version);
        let returned = watermark.entry.as_ref().filter(|_| is_watermark_usable && is_watermark_useful);
        let replaces_file = returned.is_some_and(|returned| [returned.kind, entry.kind] == [EntryKind::File; 2]);
        let pinned = pinned.as_ref().filter(|_| is_watermark_usable && entry.kind != EntryKind::Directory);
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
        // Without an earlier state, a deferred version is better than none if all of its transactions are available.
        let may_omit = candidate.is_listed || entry.is_tombstone();
        let deferred = newest.filter(|_| {
            candidate.result == Err(Blocker::Deferred)
                && (!may_omit || self.find_earlier_state(candidate.file_key).has_name)
        });
        let [first, second] = if replaces_file && prefers_returned() { [returned, newest] } else { [newest, returned] };
        let deferred_pinned = candidate.deferred_pinned.as_ref().filter(|_| !candidate.is_listed);
        [first, second, pinned, deferred, deferred_pinned]
    }

    /// Checks whether each of `versions`, which have all taken effect, passes now.
    pub async fn check_versions(&self, versions: &[(FileKey, &Entry)], read: Read) -> Vec<Result<(), Blocker>> {
        let (mut results, readinesses) =
            join(self.check_dependencies(versions, read), self.check_transactions(versions, read)).await;
        for ((result, (_, entry)), readiness) in results.iter_mut().zip(versions).zip(readinesses) {
            *result = match readiness {
                None => Err(Blocker::UnknownPart { is_available: result.is_ok() }),
                // The destination of a move is listed as unavailable, so its source must not be listed as well.
                Some(Readiness::Unavailable) if entry.kind == EntryKind::Tombstone => *result,
                Some(Readiness::Superseding | Readiness::Unavailable) => result.and(Err(Blocker::OtherPart)),
                Some(Readiness::Ready) => *result,
            };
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
        let find_transaction = |(&(file_key, entry), &is_published): (&(FileKey, &Entry), &bool)| {
            let id = entry.transaction.as_ref().filter(|_| is_published)?.id;
            self.has_unreturned_transaction(file_key, entry).then_some(id)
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
        contents.iter_mut().for_each(|(file_key, content)| self.resolve_holders(*file_key, content));
        let mut availabilities = Vec::new().into_iter();
        if !contents.is_empty() {
            let timeout = self.context.environment.get_remaining_time(self.limit_wait(read).deadline);
            availabilities =
                self.availability.check_contents(&contents, timeout.min(DEPENDENCY_TIMEOUT)).await.into_iter();
        }
        let check_entry = |&(file_key, entry): &(FileKey, &Entry)| {
            let presence = entry.content.as_ref().and_then(|_| availabilities.next());
            let is_available = entry.content.is_none() || presence == Some(Presence::Present);
            self.context.has_manifest_key(file_key, entry).then_some(()).ok_or(Blocker::Key)?;
            is_available.then_some(()).ok_or(match presence {
                Some(Presence::Absent) => Blocker::Content,
                _ => Blocker::UnconfirmedContent,
            })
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
