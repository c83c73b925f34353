//! Directory listings. All pages of one listing show the same snapshot of the published directory.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{BootId, DirectoryId, FileKey, NameHash};
use meshdrive_core::interface::Consistency;
use meshdrive_core::record::LogId;

use crate::gossip::messages::{Coverage, MAX_PAGE_LENGTH};
use crate::gossip::metadata_reader::RECHECK_INTERVAL;
use crate::gossip::policy::Read;
use crate::gossip::view::{Selection, Snapshot, SnapshotEntry};
use crate::gossip::visibility_filter::{Overrides, Verdict};
use crate::gossip::{ListedEntry, MetadataReader, ReadError, ReadPolicy, Visibility};

/// A short page reads at least this many logs at a time, since many may be deleted.
const MIN_SCAN_LENGTH: usize = 64;

/// One page of a directory, in the order of the name hashes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EntryPage<C = NameHash> {
    /// The entries. A page may be short or empty although more follow.
    pub entries: Vec<ListedEntry>,
    /// Where the next page begins, or `None` at the end of the directory.
    pub next: Option<C>,
}

/// Where a listing continues. Only the peer that has returned it knows it, until that peer stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListingCursor {
    boot_id: BootId,
    /// `None` while a laptop still fetches the heads that follow `after`.
    snapshot_id: Option<u64>,
    overrides_id: u64,
    after: NameHash,
}

impl fmt::Display for ListingCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}.{}", self.boot_id, self.snapshot_id.unwrap_or(0), self.overrides_id, self.after)
    }
}

impl FromStr for ListingCursor {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let [boot_id, snapshot_id, overrides_id, after] = Vec::from_iter(text.split('.'))[..] else { return Err(()) };
        Ok(Self {
            boot_id: BootId(boot_id.parse().or(Err(()))?),
            snapshot_id: Some(snapshot_id.parse().or(Err(()))?).filter(|&id| id > 0),
            overrides_id: overrides_id.parse().or(Err(()))?,
            after: after.parse().or(Err(()))?,
        })
    }
}

/// The logs of a directory that follow `after`, up to `end` or the end of the directory.
#[derive(Clone, Copy)]
struct NameRange {
    directory: DirectoryId,
    after: Option<NameHash>,
    end: Option<NameHash>,
}

impl NameRange {
    fn contains(self, file_key: FileKey) -> bool {
        self.end.is_none_or(|end| file_key.name_hash <= end)
    }
}

/// What one call lists.
#[derive(Clone, Copy)]
struct PageQuery {
    limit: usize,
    has_tombstones: bool,
    /// Whether the call may be one of several that list a directory together.
    is_continuation: bool,
    coverage: Coverage,
    policy: ReadPolicy,
}

impl MetadataReader {
    /// Returns at most `limit` entries of `directory`. A listing without `cursor` takes a snapshot, which its further
    /// pages show too.
    pub async fn list_directory(
        &self,
        directory: DirectoryId,
        cursor: Option<ListingCursor>,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<EntryPage<ListingCursor>, ReadError> {
        self.list_snapshot(directory, cursor, (limit, false), policy).await
    }

    /// Like [`Self::list_directory`], and with the tombstones if `has_tombstones`.
    ///
    /// A laptop first stores all heads of the directory. While that outlasts the timeout, pages are empty.
    pub(crate) async fn list_snapshot(
        &self,
        directory: DirectoryId,
        cursor: Option<ListingCursor>,
        (limit, has_tombstones): (usize, bool),
        policy: ReadPolicy,
    ) -> Result<EntryPage<ListingCursor>, ReadError> {
        let (environment, boot_id) = (&self.context.environment, self.context.environment.boot_id);
        if cursor.is_some_and(|cursor| cursor.boot_id != boot_id) {
            return Err(ReadError::UnknownCursor);
        }
        let mut range = NameRange { directory, after: cursor.map(|cursor| cursor.after), end: None };
        let (snapshot, coverage) = match cursor.and_then(|cursor| cursor.snapshot_id) {
            Some(id) => {
                let snapshot = self.view.open_snapshot(directory, id).ok_or(ReadError::UnknownCursor)?;
                (snapshot, self.source.get_directory_coverage(directory))
            }
            None => {
                let (pause_time, mut coverage) =
                    (environment.get_time().saturating_add(policy.timeout), Coverage::Current);
                loop {
                    let (covered, page_coverage) = self.cover_page(range, MAX_PAGE_LENGTH, policy).await?;
                    (range.after, coverage) = (covered.end, coverage.min(page_coverage));
                    let Some(after) = covered.end else { break };
                    if environment.get_time() >= pause_time {
                        let next = Some(ListingCursor { boot_id, snapshot_id: None, overrides_id: 0, after });
                        return Ok(EntryPage { entries: Vec::new(), next });
                    }
                }
                if cursor.is_some() {
                    coverage = coverage.min(self.source.get_directory_coverage(directory));
                }
                self.publish_range(range, has_tombstones, coverage, policy).await?;
                (self.view.create_snapshot(directory), coverage)
            }
        };
        let query = PageQuery { limit, has_tombstones, is_continuation: range.after.is_some(), coverage, policy };
        let kept_overrides = &self.visibility_filter.overrides;
        let overrides = match cursor.filter(|cursor| cursor.snapshot_id.is_some()) {
            Some(cursor) => kept_overrides.lock().find_overrides(cursor.overrides_id),
            None => self.decide_overrides(&snapshot, directory, query).await.map(Arc::new),
        };
        let overrides = overrides.ok_or(ReadError::UnknownCursor)?;
        let EntryPage { entries, next } = self.read_snapshot(&snapshot, &overrides, range, query).await?;
        let build_cursor = |after| {
            snapshot.retain();
            let overrides_id = kept_overrides.lock().retain_overrides(overrides);
            ListingCursor { boot_id, snapshot_id: Some(snapshot.id), overrides_id, after }
        };
        Ok(EntryPage { entries, next: next.map(build_cursor) })
    }

    /// Evaluates together all logs of `snapshot` whose transactions replace a pinned version, since the pin may advance
    /// between two pages. Returns `None` if the snapshot has ended.
    async fn decide_overrides(
        &self,
        snapshot: &Snapshot<'_>,
        directory: DirectoryId,
        query: PageQuery,
    ) -> Option<Overrides> {
        let (filter, read) = (&self.visibility_filter, self.begin_page(query.policy));
        let mut next = (read.permits_pins() && filter.has_pinned_files(&directory.0)).then_some(None);
        let mut logs = Vec::new();
        while let Some(after) = next {
            let (page, end) = snapshot.read_page(after, MAX_PAGE_LENGTH)?;
            logs.extend(page.into_iter().filter(|log| {
                log.entry.as_ref().is_some_and(|entry| !filter.list_replaced_pins(log.file_key, entry).is_empty())
            }));
            next = end.map(Some);
        }
        let verdicts = filter.evaluate_page(&logs, true, query.coverage, read).await;
        let pairs = logs.iter().zip(verdicts);
        Some(pairs.map(|(log, verdict)| (log.file_key, self.build_listed_entry(log, verdict, read))).collect())
    }

    /// Returns at most `limit` entries of `directory` whose name hashes are greater than `after`. The page is empty only
    /// at the end of the directory.
    ///
    /// Each call takes its own snapshot, so a file that is renamed between two may be in both or neither.
    pub async fn list_entries(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<EntryPage, ReadError> {
        let (mut fetched, mut coverage) = (NameRange { directory, after, end: None }, Coverage::Current);
        loop {
            let (covered, page_coverage) = self.cover_page(fetched, limit, policy).await?;
            (fetched.after, coverage) = (covered.end, coverage.min(page_coverage));
            let is_deleted = |head: &Arc<CertifiedRecord>| head.entry.as_ref().is_none_or(Entry::is_tombstone);
            if covered.end.is_some() && self.read_heads(covered, limit).0.iter().all(is_deleted) {
                continue;
            }
            let query = PageQuery { limit, has_tombstones: false, is_continuation: after.is_some(), coverage, policy };
            let page = self.list_range(NameRange { after, ..covered }, query).await?;
            if !page.entries.is_empty() || page.next.is_none() {
                return Ok(page);
            }
        }
    }

    /// Like [`MetadataReader::list_entries`], but with the tombstones.
    pub async fn list_logs(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<EntryPage, ReadError> {
        let (range, coverage) = self.cover_page(NameRange { directory, after, end: None }, limit, policy).await?;
        self.list_range(
            range,
            PageQuery { limit, has_tombstones: true, is_continuation: after.is_some(), coverage, policy },
        )
        .await
    }

    /// Updates at least the first `limit` heads of `range`, unless a slow link carries fewer. Returns their range.
    async fn cover_page(
        &self,
        range: NameRange,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<(NameRange, Coverage), ReadError> {
        let (context, read) = (&*self.context, self.begin_page(policy));
        self.record_use(range.directory);
        let shard = context.wait_for_shard(range.directory, read).await?;
        context.check_acceptors(shard, read).await?;
        let covered =
            self.source.refresh_page(range.directory, range.after, limit.clamp(1, MAX_PAGE_LENGTH), read).await?;
        context.check_epoch(shard, read).await?;
        self.reach_floors(range.directory, covered.end, read).await?;
        Ok((NameRange { end: covered.end, ..range }, covered.coverage))
    }

    /// Each step of a listing has the whole timeout, since a page on a slow link may outlast it.
    fn begin_page(&self, policy: ReadPolicy) -> Read {
        Read::begin(&self.context.environment, ReadPolicy { min_version: 0, ..policy })
    }

    async fn list_range(&self, range: NameRange, query: PageQuery) -> Result<EntryPage, ReadError> {
        self.publish_range(range, query.has_tombstones, query.coverage, query.policy).await?;
        self.read_snapshot(&self.view.create_snapshot(range.directory), &Overrides::new(), range, query).await
    }

    /// Publishes the held logs of `range` as far as possible. It fails if a read with `policy` may not use one's
    /// published entry, unless that is a pin's.
    async fn publish_range(
        &self,
        range: NameRange,
        has_tombstones: bool,
        coverage: Coverage,
        policy: ReadPolicy,
    ) -> Result<(), ReadError> {
        let (environment, mut read) = (&self.context.environment, self.begin_page(policy));
        let needs_tombstones = has_tombstones && !read.is_offline();
        let mut file_keys = self.view.list_held_logs(range.directory, range.after, range.end, needs_tombstones);
        while !file_keys.is_empty() {
            let selections = self.view.select_entries(&file_keys, coverage, read).await;
            // The reply to a write names its version, even if the earlier transactions of its log are unknown here.
            let is_backward = |file_key| {
                let (returned, published) = (self.get_watermark_version(file_key), self.view.get_version(file_key));
                published < returned && self.view.intents.read_entry(file_key, published + 1).is_some()
            };
            let (old_count, mut selections) = (file_keys.len(), selections.iter());
            file_keys.retain(|&file_key| match selections.next() {
                Some(Selection::Published(..)) => is_backward(file_key),
                Some(Selection::Deleted(_)) => needs_tombstones || is_backward(file_key),
                _ => true,
            });
            if file_keys.is_empty() || policy.visibility == Visibility::Peek {
                break;
            } else if file_keys.len() < old_count {
                read = self.begin_page(policy);
            } else if policy.consistency == Consistency::Offline || environment.get_time() >= read.deadline {
                let detail = "the directory has a move or file set that has reached this peer only in part";
                return Err(ReadError::Unavailable(detail.to_owned()));
            } else {
                environment.sleep(environment.get_remaining_time(read.deadline).min(RECHECK_INTERVAL)).await;
            }
        }
        Ok(())
    }

    /// Returns the first entries of `range` in `snapshot`.
    async fn read_snapshot(
        &self,
        snapshot: &Snapshot<'_>,
        overrides: &Overrides,
        mut range: NameRange,
        query: PageQuery,
    ) -> Result<EntryPage, ReadError> {
        let (environment, limit) = (&self.context.environment, query.limit.clamp(1, MAX_PAGE_LENGTH));
        let deadline = self.begin_page(query.policy).deadline;
        let (mut entries, mut is_continuation) = (Vec::new(), query.is_continuation);
        loop {
            let (mut logs, end) = snapshot
                .read_page(range.after, (limit * 2).clamp(MIN_SCAN_LENGTH, MAX_PAGE_LENGTH))
                .ok_or(ReadError::UnknownCursor)?;
            logs.retain(|log| range.contains(log.file_key));
            let mut next = end.into_iter().chain(range.end).min();
            // A deleted name gives an entry only if a read falls back to its earlier version.
            let is_counted = |log: &SnapshotEntry| {
                query.has_tombstones || log.entry.as_ref().is_some_and(|entry| !entry.is_tombstone())
            };
            if let Some((excess_index, _)) =
                logs.iter().enumerate().filter(|(_, log)| is_counted(log)).nth(limit - entries.len())
            {
                logs.truncate(excess_index);
                next = logs.last().map(|last| last.file_key.name_hash);
            }
            let (overridden, logs): (Vec<_>, Vec<_>) =
                logs.into_iter().partition(|log| overrides.contains_key(&log.file_key));
            let is_whole = !is_continuation && next.is_none() && overrides.is_empty();
            let read = self.begin_page(query.policy);
            let verdicts = self.visibility_filter.evaluate_page(&logs, is_whole, query.coverage, read).await;
            let listed =
                logs.iter().zip(verdicts).filter_map(|(log, verdict)| self.build_listed_entry(log, verdict, read));
            let listed = listed.chain(overridden.iter().filter_map(|log| overrides[&log.file_key].clone()));
            entries.extend(
                listed.filter(|listed| query.has_tombstones || !listed.is_available || !listed.entry.is_tombstone()),
            );
            entries.sort_by_cached_key(|listed| listed.file_key);
            // Deleted names that fall back have filled the page, so the directory is not listed whole after all.
            if entries.len() > limit && is_whole {
                (entries, is_continuation) = (Vec::new(), true);
                continue;
            } else if entries.len() > limit {
                entries.truncate(limit);
                next = entries.last().map(|last| last.file_key.name_hash);
            }
            let min_length = if environment.get_time() < deadline { limit } else { 1 };
            if next.is_none() || next == range.end || entries.len() >= min_length {
                return Ok(EntryPage { entries, next });
            }
            (range.after, is_continuation) = (next, true);
        }
    }

    /// Returns the first `limit` stored heads of `range`, and the end of the range that they cover.
    fn read_heads(&self, range: NameRange, limit: usize) -> (Vec<Arc<CertifiedRecord>>, Option<NameHash>) {
        let limit = limit.clamp(1, MAX_PAGE_LENGTH);
        let mut heads = self.context.heads.list_directory(range.directory, range.after, limit);
        let local_end = heads.get(limit - 1).and_then(|head| head.get_file_key()).map(|file_key| file_key.name_hash);
        heads.retain(|head| head.get_file_key().is_some_and(|file_key| range.contains(file_key)));
        (heads, local_end.into_iter().chain(range.end).min())
    }

    /// Like [`MetadataReader::list_logs`], but it bypasses the visibility filter, ignores transactions' intents and
    /// counts parent intents. So the result must not reach a client.
    pub async fn peek_directory(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<EntryPage, ReadError> {
        let (read, limit) = (Read::begin(&self.context.environment, policy), limit.clamp(1, MAX_PAGE_LENGTH));
        let covered = self.source.refresh_page(directory, after, limit, read).await?;
        let (heads, next) = self.read_heads(NameRange { directory, after, end: covered.end }, limit);
        let build_entry = |head: &Arc<CertifiedRecord>| {
            let entry = head.get_parent_intent().map(|intent| &intent.entry).or(head.entry.as_ref());
            let (file_key, entry) = head.get_file_key().zip(entry.cloned())?;
            Some(ListedEntry { file_key, entry, is_available: false, lease: head.lease })
        };
        Ok(EntryPage { entries: heads.iter().filter_map(build_entry).collect(), next })
    }

    fn build_listed_entry(&self, log: &SnapshotEntry, verdict: Verdict, read: Read) -> Option<ListedEntry> {
        let &SnapshotEntry { file_key, lease, newest_version, .. } = log;
        self.record_read(file_key, [verdict.get_shown_version(), newest_version], read);
        let (entry, is_available) = match verdict {
            _ if self.context.is_deleted_volume(file_key) || self.context.is_hidden(file_key) => return None,
            Verdict::Visible(entry) | Verdict::Pinned(entry) => (entry, true),
            Verdict::Blocked(entry, _) => (entry, false),
            // A pin needs an unpublished name too, because a head that is older than its subscription causes no event.
            Verdict::Absent if read.policy.visibility == Visibility::Peek => {
                (self.context.heads.get_head(LogId::File(file_key))?.entry.clone()?, false)
            }
            Verdict::Absent | Verdict::Missing => return None,
        };
        Some(ListedEntry { file_key, entry, is_available, lease })
    }
}
