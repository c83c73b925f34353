//! Fetches, in pages, what a laptop needs for its first read of a file that was often saved by rename.
//!
//! The visibility filter needs the head of each temporary name. A lookup for each would fill a slow link.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::Consistency;

use crate::gossip::ReadPolicy;
use crate::gossip::messages::{MAX_PAGE_LENGTH, PartRange};
use crate::gossip::policy::Read;
use crate::gossip::visibility_filter::{VisibilityFilter, iterate_other_parts};

/// Up to this many missing parts are looked up one by one.
const MAX_SINGLE_LOOKUPS: usize = 128;
/// The listing of a directory ends after this many heads for each missing part.
const MAX_HEADS_PER_PART: usize = 8;
/// The replies to an abandoned request can delay those to the next one.
const MAX_FAILED_ATTEMPTS: usize = 2;

impl VisibilityFilter {
    /// Fetches the transactions before the newest version of `file_key`, if this is a laptop that lacks many. Returns
    /// whether that was progress, so that the timeout of `read` begins again.
    pub async fn prefetch_earlier_transactions(&self, file_key: FileKey, read: Read) -> bool {
        let (context, transactions) = (&self.context, &self.transactions);
        if read.is_offline() || context.liveness.get_topology().is_server(context.environment.peer_id) {
            return false;
        }
        let range =
            transactions.read_entry(file_key, 0).and_then(|entry| transactions.find_unreturned_range(file_key, &entry));
        let is_long = |range: &PartRange| range.last_version - range.after > MAX_SINGLE_LOOKUPS as u64;
        let Some(range) = range.filter(is_long) else { return false };
        let measure_missing = || (context.find_missing_parts(range), self.count_missing_parts(range));
        let (mut missing, mut has_progress, mut failure_count) = (measure_missing(), false, 0);
        // A laptop that gets nothing at all has the other half of its timeout for a fallback.
        while failure_count < if has_progress { MAX_FAILED_ATTEMPTS } else { 1 } {
            let policy = ReadPolicy::new(Consistency::Local, read.policy.timeout / if has_progress { 1 } else { 2 });
            let (missing_range, missing_counts) = &missing;
            if !missing_range.is_empty() {
                transactions.source.refresh_past_parts(*missing_range, Read::begin(&context.environment, policy)).await;
            } else if let Some((&directory, count)) =
                missing_counts.iter().find(|&(_, &count)| count > MAX_SINGLE_LOOKUPS)
            {
                self.refresh_directory(directory, count * MAX_HEADS_PER_PART, policy).await;
            } else {
                break;
            }
            let is_progress = std::mem::replace(&mut missing, measure_missing()) != missing;
            has_progress |= is_progress;
            failure_count = if is_progress { 0 } else { failure_count + 1 };
        }
        has_progress
    }

    /// Counts, for each directory, the files with missing other parts of the transactions in `range`.
    fn count_missing_parts(&self, range: PartRange) -> BTreeMap<DirectoryId, usize> {
        let (mut counts, mut counted_keys) = (BTreeMap::new(), BTreeSet::new());
        for part in self.transactions.iterate_unreturned_parts(range) {
            for (part_key, version) in iterate_other_parts(&part) {
                if self.transactions.read_entry(part_key, version).is_none() && counted_keys.insert(part_key) {
                    *counts.entry(part_key.directory).or_default() += 1;
                }
            }
        }
        counts
    }

    /// Fetches the pages of `directory` until it has `max_head_count` heads, or one fails.
    async fn refresh_directory(&self, directory: DirectoryId, max_head_count: usize, policy: ReadPolicy) {
        let (mut after, mut head_count) = (None, 0);
        while head_count < max_head_count {
            let read = Read::begin(&self.context.environment, policy);
            let page = self.transactions.source.refresh_page(directory, after, MAX_PAGE_LENGTH, read).await;
            let Some(end) = page.ok().and_then(|page| page.end) else { return };
            let heads = self.context.heads.list_directory(directory, after, MAX_PAGE_LENGTH);
            head_count +=
                heads.iter().filter_map(|head| head.get_file_key()).filter(|key| key.name_hash <= end).count();
            after = Some(end);
        }
    }
}
