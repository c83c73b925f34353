//! Directory listings.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash};
use meshdrive_core::record::Lease;

use crate::gossip::context::Context;
use crate::gossip::messages::{MAX_PAGE_LENGTH, PartRange};
use crate::gossip::policy::Read;
use crate::gossip::visibility_filter::{Blocker, Verdict};
use crate::gossip::{MetadataReader, ReadError, ReadPolicy, Visibility};

/// A page is read again if a transaction arrived while it was read. This bounds the repetitions.
const MAX_PAGE_ATTEMPTS: usize = 16;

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

type PageVerdicts = BTreeMap<FileKey, (Verdict, Option<Lease>)>;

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
    /// Returns at most `limit` entries of `directory` whose name hashes are greater than `after`.
    pub async fn list_directory(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<EntryPage, ReadError> {
        let mut page = self.list_logs(directory, after, limit, policy).await?;
        page.entries.retain(|listed| !listed.is_available || listed.entry.kind != EntryKind::Tombstone);
        Ok(page)
    }

    /// Like [`MetadataReader::list_directory`], but with the tombstones.
    pub async fn list_logs(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<EntryPage, ReadError> {
        let read = Read::begin(&self.context.environment, ReadPolicy { min_version: 0, ..policy });
        let limit = limit.clamp(1, MAX_PAGE_LENGTH);
        self.context.check_acceptors(self.context.get_shard(directory), read).await?;
        let covered = self.source.refresh_page(directory, after, limit, read).await?;
        for _ in 0..MAX_PAGE_ATTEMPTS {
            let page = HeadPage::read(&self.context, directory, after, limit, covered.end);
            let verdicts = self.visibility_filter.evaluate_heads(&page.heads, covered.coverage, read).await;
            let verdicts: PageVerdicts = (page.heads.iter().zip(verdicts))
                .filter_map(|(head, verdict)| Some((head.get_file_key()?, (verdict, head.lease))))
                .collect();
            if !has_partial_transaction(&self.context, &verdicts, |file_key| page.contains(file_key)) {
                let build_entry =
                    |(file_key, (verdict, lease))| self.build_listed_entry(file_key, verdict, lease, read);
                return Ok(EntryPage {
                    entries: verdicts.into_iter().filter_map(build_entry).collect(),
                    next: page.next,
                });
            }
        }
        Err(ReadError::Unavailable("the directory has a move or file set that is only partly available".to_owned()))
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
                        self.new_parts.lock().contains(&file_key),
                    ) =>
            {
                None
            }
            Verdict::Blocked(entry, _) => Some(ListedEntry { file_key, entry, is_available: false, lease }),
            Verdict::Absent => None,
        }
    }
}

/// Returns whether the page shows one part of a transaction or a later version of it, and an older version or nothing
/// for another part.
fn has_partial_transaction(context: &Context, verdicts: &PageVerdicts, is_in_page: impl Fn(FileKey) -> bool) -> bool {
    let mut transactions = BTreeMap::new();
    for (&file_key, (verdict, _)) in verdicts {
        let Verdict::Visible(entry) = verdict else { continue };
        let range = PartRange { file_key, after: 0, last_version: entry.previous_part_version };
        for transaction in
            context.iterate_past_parts(range).flat_map(|part| part.transaction).chain(entry.transaction.clone())
        {
            transactions.insert(transaction.id, transaction.other_parts);
        }
    }
    transactions.into_values().flatten().any(|(part_key, version)| match verdicts.get(&part_key) {
        Some((Verdict::Visible(part), _)) => part.version < version,
        Some((Verdict::Blocked(..) | Verdict::Pinned(_), _)) => false,
        Some((Verdict::Absent, _)) | None => is_in_page(part_key),
    })
}
