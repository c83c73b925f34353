//! Directory listings.

use std::collections::BTreeMap;

use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash};
use meshdrive_core::record::Lease;

use crate::context::Context;
use crate::gate::Verdict;
use crate::messages::MAX_PAGE_LENGTH;
use crate::past_parts::PartRange;
use crate::policy::Read;
use crate::{Catalog, ReadError, ReadPolicy};

/// A page is read again if a transaction arrived while it was read. This bounds the repetitions.
const MAX_PAGE_ATTEMPTS: usize = 16;

/// One name in a directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedEntry {
    /// The name's log.
    pub file_key: FileKey,
    /// The exposed version, which is no tombstone.
    pub entry: Entry,
    /// `false` if no version passes the gate. Then `entry` is the newest one, of any kind, and only its name counts.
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

impl Catalog {
    /// Returns at most `limit` entries of `directory` whose name hashes are greater than `after`.
    pub async fn list_directory(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        policy: ReadPolicy,
    ) -> Result<EntryPage, ReadError> {
        let read = Read::begin(&self.context.environment, ReadPolicy { min_version: 0, ..policy });
        let limit = limit.clamp(1, MAX_PAGE_LENGTH);
        let page = self.source.refresh_page(directory, after, limit, read).await?;
        for _ in 0..MAX_PAGE_ATTEMPTS {
            let mut heads = self.context.heads.list_directory(directory, after, limit);
            let local_end =
                heads.get(limit - 1).and_then(|head| head.get_file_key()).map(|file_key| file_key.name_hash);
            let next = local_end.into_iter().chain(page.end).min();
            let is_in_page = |file_key: FileKey| {
                file_key.directory == directory
                    && Some(file_key.name_hash) > after
                    && next.is_none_or(|end| file_key.name_hash <= end)
            };
            heads.retain(|head| head.get_file_key().is_some_and(is_in_page));
            let verdicts = self.gate.evaluate_heads(&heads, page.coverage, read).await;
            let verdicts: PageVerdicts = (heads.iter().zip(verdicts))
                .filter_map(|(head, verdict)| Some((head.get_file_key()?, (verdict, head.lease))))
                .collect();
            if !has_partial_transaction(&self.context, &verdicts, is_in_page) {
                return Ok(EntryPage { entries: verdicts.into_iter().filter_map(build_listed_entry).collect(), next });
            }
        }
        Err(ReadError::Unavailable("the directory has a move or file set that is only partly available".to_owned()))
    }
}

/// Returns whether the page shows one part of a transaction or a later version of it, and an older version or nothing
/// for another part.
fn has_partial_transaction(context: &Context, verdicts: &PageVerdicts, is_in_page: impl Fn(FileKey) -> bool) -> bool {
    let mut transactions = BTreeMap::new();
    for (&file_key, (verdict, _)) in verdicts {
        let Verdict::Exposed(entry) = verdict else { continue };
        let range = PartRange { file_key, after: 0, last_version: entry.previous_part_version };
        for transaction in
            context.iterate_past_parts(range).flat_map(|part| part.transaction).chain(entry.transaction.clone())
        {
            transactions.insert(transaction.id, transaction.other_parts);
        }
    }
    transactions.into_values().flatten().any(|(part_key, version)| match verdicts.get(&part_key) {
        Some((Verdict::Exposed(part), _)) => part.version < version,
        Some((Verdict::Blocked(..), _)) => false,
        Some((Verdict::Absent, _)) | None => is_in_page(part_key),
    })
}

fn build_listed_entry((file_key, (verdict, lease)): (FileKey, (Verdict, Option<Lease>))) -> Option<ListedEntry> {
    match verdict {
        Verdict::Exposed(entry) if entry.kind != EntryKind::Tombstone => {
            Some(ListedEntry { file_key, entry, is_available: true, lease })
        }
        Verdict::Blocked(entry, _) => Some(ListedEntry { file_key, entry, is_available: false, lease }),
        Verdict::Exposed(_) | Verdict::Absent => None,
    }
}
