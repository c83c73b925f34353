//! Directory listings.

mod partial_moves;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Slot, Version};
use meshdrive_core::interface::Consistency;
use meshdrive_core::record::{Lease, LogId};

use crate::gossip::context::Context;
use crate::gossip::messages::{Coverage, MAX_PAGE_LENGTH, PartRange};
use crate::gossip::policy::Read;
use crate::gossip::visibility_filter::{Blocker, Verdict};
use crate::gossip::{MetadataReader, ReadError, ReadPolicy, Visibility};

/// A log is read again if the page shows another part of a later transaction. This bounds the repetitions that find no
/// newer version.
const MAX_FAILED_ATTEMPTS: usize = 16;

/// One name in a directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedEntry {
    /// The name's log.
    pub file_key: FileKey,
    /// The visible version.
    pub entry: Entry,
    /// `false` if no version passes the visibility filter. Then `entry` is the newest one, of any kind, and only its
    /// name counts.
    pub is_available: bool,
    /// The explicit lease in the newest record. It may have expired.
    pub lease: Option<Lease>,
}

/// One page of a directory, in the order of the name hashes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EntryPage {
    /// The entries. A page may be short or empty although more follow.
    pub entries: Vec<ListedEntry>,
    /// The `after` of the next page, or `None` at the end of the directory.
    pub next: Option<NameHash>,
}

/// The verdicts for a range of a directory, which may span several [`HeadPage`]s.
#[derive(Default)]
struct Listing {
    entries: BTreeMap<FileKey, ListedEntry>,
    /// The evaluated slot of each log, and its visible version. A log without a version that passes has `Version::MAX`.
    positions: BTreeMap<FileKey, (Slot, Version)>,
    /// The versions that the transactions of the visible versions have added to other logs of the directory.
    required_versions: BTreeMap<FileKey, Version>,
    /// The logs that are blocked because a part or the outcome of a transaction is unknown.
    uncertain_keys: BTreeSet<FileKey>,
    has_tombstones: bool,
}

impl Listing {
    /// Returns the logs in `range` that show an older version, or none, than a transaction in another log implies.
    fn list_lagging_logs(&mut self, range: &HeadPage) -> Vec<FileKey> {
        let positions = &self.positions;
        self.required_versions
            .retain(|file_key, required| positions.get(file_key).is_none_or(|(_, version)| version < required));
        self.required_versions.keys().copied().filter(|&file_key| range.contains(file_key)).collect()
    }
}

/// The local heads of one page.
struct HeadPage {
    heads: Vec<Arc<CertifiedRecord>>,
    directory: DirectoryId,
    after: Option<NameHash>,
    next: Option<NameHash>,
}

impl HeadPage {
    /// Reads at most `limit` heads of `directory` between `after` and `covered_end`.
    fn read(
        context: &Context,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        covered_end: Option<NameHash>,
    ) -> Self {
        let mut heads = context.heads.list_directory(directory, after, limit);
        let local_end = heads.get(limit - 1).and_then(|head| head.get_file_key()).map(|file_key| file_key.name_hash);
        let page = Self { heads: Vec::new(), directory, after, next: local_end.into_iter().chain(covered_end).min() };
        heads.retain(|head| head.get_file_key().is_some_and(|file_key| page.contains(file_key)));
        Self { heads, ..page }
    }

    fn contains(&self, file_key: FileKey) -> bool {
        file_key.directory == self.directory
            && Some(file_key.name_hash) > self.after
            && self.next.is_none_or(|end| file_key.name_hash <= end)
    }
}

impl MetadataReader {
    /// Returns at most `limit` entries of `directory` whose name hashes are greater than `after`. The page is empty
    /// only at the end of the directory.
    pub async fn list_directory(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<EntryPage, ReadError> {
        self.list_range(Listing::default(), directory, after, limit, policy).await
    }

    /// Like [`MetadataReader::list_directory`], but with the tombstones.
    pub async fn list_logs(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<EntryPage, ReadError> {
        self.list_range(Listing { has_tombstones: true, ..Listing::default() }, directory, after, limit, policy).await
    }

    /// Adds pages to `listing` until it has `limit` entries or, after the timeout, any. No transaction is split anywhere
    /// in the range that they cover, whereas a file that is renamed between two replies may be in neither.
    async fn list_range(
        &self,
        mut listing: Listing,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<EntryPage, ReadError> {
        let (context, limit) = (&*self.context, limit.clamp(1, MAX_PAGE_LENGTH));
        let mut range = HeadPage { heads: Vec::new(), directory, after, next: after };
        let deadline = context.environment.get_time().saturating_add(policy.timeout);
        loop {
            let read = Read::begin(&context.environment, ReadPolicy { min_version: 0, ..policy });
            context.check_acceptors(context.get_shard(directory), read).await?;
            let covered = self.source.refresh_page(directory, range.next, limit, read).await?;
            // A page on a slow link may outlast the timeout, and its versions still need their checks.
            let is_late = context.environment.get_time() >= read.deadline && policy.consistency == Consistency::Local;
            let read =
                if is_late && covered.end.is_some() { Read::begin(&context.environment, read.policy) } else { read };
            let page = HeadPage::read(context, directory, range.next, limit, covered.end);
            range.next = page.next;
            self.add_heads(&mut listing, &page.heads, covered.coverage, read).await;
            let min_length = if context.environment.get_time() < deadline { limit } else { 1 };
            if !listing.has_tombstones && listing.entries.len() < min_length && range.next.is_some() {
                continue;
            }
            if page.after != after {
                // A file may have been created in the earlier pages, and its copy deleted from this one.
                let mut earlier = HeadPage { heads: Vec::new(), directory, after, next: after };
                while earlier.next != page.after {
                    earlier = HeadPage::read(context, directory, earlier.next, MAX_PAGE_LENGTH, page.after);
                    self.add_heads(&mut listing, &earlier.heads, covered.coverage, read).await;
                }
            }
            self.complete_transactions(&mut listing, &range, covered.coverage, read).await?;
            self.confirm_moved_copies(&mut listing, &range, covered.coverage, read).await?;
            self.resolve_partial_moves(&mut listing, read)?;
            if listing.has_tombstones || !listing.entries.is_empty() || range.next.is_none() {
                let mut entries = Vec::from_iter(listing.entries.into_values());
                let is_truncated = entries.len() > limit;
                entries.truncate(limit);
                let next = if is_truncated { entries.last().map(|last| last.file_key.name_hash) } else { range.next };
                return Ok(EntryPage { entries, next });
            }
        }
    }

    /// Evaluates those of `heads` that `listing` lacks.
    async fn add_heads(&self, listing: &mut Listing, heads: &[Arc<CertifiedRecord>], coverage: Coverage, read: Read) {
        let is_new = |head: &&Arc<CertifiedRecord>| {
            head.get_file_key().and_then(|key| listing.positions.get(&key)).is_none_or(|&(slot, _)| slot < head.slot)
        };
        let (heads, roster) = (Vec::from_iter(heads.iter().filter(is_new).cloned()), self.context.roster.get_roster());
        for (head, verdict) in heads.iter().zip(self.visibility_filter.evaluate_heads(&heads, coverage, read).await) {
            let Some(file_key) = head.get_file_key() else { continue };
            let version = match &verdict {
                Verdict::Visible(entry) => {
                    let range = PartRange { file_key, after: 0, last_version: entry.previous_part_version };
                    let own_parts = self
                        .context
                        .iterate_past_parts(range)
                        .chain(entry.transaction.is_some().then(|| entry.clone()));
                    let transactions = own_parts
                        .filter(|part| !roster.predates_lossy_recovery(part))
                        .flat_map(|part| part.transaction);
                    let parts = transactions.flat_map(|transaction| transaction.other_parts);
                    for (part_key, version) in parts.filter(|(part_key, _)| part_key.directory == file_key.directory) {
                        let required = listing.required_versions.entry(part_key).or_default();
                        *required = version.max(*required);
                    }
                    entry.version
                }
                Verdict::Blocked(..) | Verdict::Pinned(_) => Version::MAX,
                Verdict::Absent => 0,
            };
            listing.positions.insert(file_key, (head.slot, version));
            match verdict {
                Verdict::Blocked(_, Blocker::UnknownPart { .. } | Blocker::Outcome) => {
                    listing.uncertain_keys.insert(file_key)
                }
                _ => listing.uncertain_keys.remove(&file_key),
            };
            let is_listed = |listed: &ListedEntry| {
                listing.has_tombstones || !listed.is_available || listed.entry.kind != EntryKind::Tombstone
            };
            match self.build_listed_entry(file_key, verdict, head.lease, read).filter(is_listed) {
                Some(listed) => listing.entries.insert(file_key, listed),
                None => listing.entries.remove(&file_key),
            };
        }
    }

    /// Reads the lagging logs of `range` again until it has none. The other logs keep their verdicts, so that renames
    /// of different files cannot prolong that together.
    async fn complete_transactions(
        &self,
        listing: &mut Listing,
        range: &HeadPage,
        coverage: Coverage,
        read: Read,
    ) -> Result<(), ReadError> {
        let (mut failure_count, mut lagging_keys) = (0, listing.list_lagging_logs(range));
        while !lagging_keys.is_empty() {
            let has_expired = failure_count > 0 && self.context.environment.get_time() >= read.deadline;
            if failure_count == MAX_FAILED_ATTEMPTS || has_expired {
                let detail = "the directory has a move or file set that is only partly available";
                return Err(ReadError::Unavailable(detail.to_owned()));
            }
            let get_version = |position: Option<&(Slot, Version)>| position.map_or(0, |&(_, version)| version);
            let old_versions =
                Vec::from_iter(lagging_keys.iter().map(|key| get_version(listing.positions.remove(key).as_ref())));
            let heads =
                Vec::from_iter(lagging_keys.iter().filter_map(|&key| self.context.heads.get_head(LogId::File(key))));
            self.add_heads(listing, &heads, coverage, read).await;
            let new_versions = lagging_keys.iter().map(|key| get_version(listing.positions.get(key)));
            let is_late = self.context.environment.get_time() >= read.deadline;
            failure_count += usize::from(is_late || new_versions.eq(old_versions));
            lagging_keys = listing.list_lagging_logs(range);
        }
        Ok(())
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
        let page = HeadPage::read(&self.context, directory, after, limit, covered.end);
        let build_entry = |head: &Arc<CertifiedRecord>| {
            let entry = head.get_parent_intent().map(|intent| &intent.entry).or(head.entry.as_ref());
            let (file_key, entry) = head.get_file_key().zip(entry.cloned())?;
            Some(ListedEntry { file_key, entry, is_available: false, lease: head.lease })
        };
        Ok(EntryPage { entries: page.heads.iter().filter_map(build_entry).collect(), next: page.next })
    }

    fn build_listed_entry(
        &self,
        file_key: FileKey,
        verdict: Verdict,
        lease: Option<Lease>,
        read: Read,
    ) -> Option<ListedEntry> {
        match verdict {
            Verdict::Visible(entry) | Verdict::Pinned(entry) => {
                Some(ListedEntry { file_key, entry, is_available: true, lease })
            }
            // The move has not arrived whole, so its source is still listed under the old name. A pin needs the
            // new name anyway, because a head that is older than its subscription causes no event.
            Verdict::Blocked(entry, Blocker::UnknownPart { .. })
                if !read.is_latest()
                    && read.policy.visibility != Visibility::Peek
                    && self.visibility_filter.is_new_name(
                        file_key,
                        &entry,
                        self.new_parts.lock().get(&file_key).copied(),
                    ) =>
            {
                None
            }
            Verdict::Blocked(entry, _) if self.visibility_filter.has_pinned_former_name(file_key, &entry, read) => None,
            Verdict::Blocked(entry, _) => Some(ListedEntry { file_key, entry, is_available: false, lease }),
            Verdict::Absent => None,
        }
    }
}
