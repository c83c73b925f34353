//! Deletes the heads of the directories that a laptop no longer uses. Each read watermark remains as a floor.
//!
//! It runs while the laptop starts, so no read, lookup or stream has used those heads.

use std::collections::BTreeSet;

use meshdrive_consensus::heads::HeadStore;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Environment, WriteBatch};
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::record::LogId;

use crate::gossip::MetadataReader;
use crate::gossip::directory_use::{USE_DAYS, get_day};
use crate::gossip::laptop::coverage::CoverageMarks;
use crate::gossip::metadata_reader::publisher::forget_publication;

/// A synchronized tree may be far larger than the cache, and must not be fetched again after each start.
const MIN_IDLE_DAYS: u64 = 7;
/// Bounds the delay of one start. The next continues.
const MAX_EVICTED_HEADS: usize = 250_000;
const PAGE_LENGTH: usize = 256;

/// Reads page by page, so heads may be deleted meanwhile.
fn iterate_heads(heads: &HeadStore, directory: DirectoryId) -> impl Iterator<Item = (FileKey, CertifiedRecord)> {
    let list_page = move |after| Some(heads.list_directory(directory, after, PAGE_LENGTH)).filter(|it| !it.is_empty());
    let pages =
        std::iter::successors(list_page(None), move |page| list_page(Some(page.last()?.get_file_key()?.name_hash)));
    pages.flatten().filter_map(|head| Some((head.get_file_key()?, std::sync::Arc::unwrap_or_clone(head))))
}

/// The directories that one start evicts.
pub struct Eviction(BTreeSet<DirectoryId>);

impl Eviction {
    /// Selects the directories, and forgets that a server has confirmed them. It must precede [`MetadataReader::start`].
    ///
    /// It keeps `pinned`, those that were used recently or have an entry for which `is_local` holds, and all above them.
    pub fn begin(
        environment: &Environment,
        heads: &HeadStore,
        pinned: BTreeSet<DirectoryId>,
        is_local: &dyn Fn(&Entry) -> bool,
    ) -> Self {
        let (database, today) = (&environment.database, get_day(environment));
        let is_kept = |&directory: &DirectoryId| {
            database.get_value(USE_DAYS, &directory.0).is_some_and(|day| today.abs_diff(day) <= MIN_IDLE_DAYS)
                || pinned.contains(&directory)
                || iterate_heads(heads, directory).any(|(_, head)| head.entry.iter().any(is_local))
        };
        let directories =
            std::iter::successors(heads.find_next_directory(None), |&it| heads.find_next_directory(Some(it)));
        let (kept, mut evicted): (BTreeSet<_>, BTreeSet<_>) = directories.partition(is_kept);
        let mut unvisited = Vec::from_iter(kept.into_iter().chain(pinned));
        while let Some(directory) = unvisited.pop() {
            let parents = heads.find_directory_logs(directory).into_iter().map(|link| link.directory);
            unvisited.extend(parents.filter(|parent| evicted.remove(parent)));
        }
        evicted.retain(|directory| *directory != DirectoryId::ROOT && !directory.is_internal());
        let marks = CoverageMarks::new(environment.clone());
        evicted.iter().for_each(|&directory| marks.remove_directory(directory));
        Self(evicted)
    }

    /// Deletes the heads. It must precede all reads of `reader`.
    pub fn finish(self, reader: &MetadataReader, is_local: &dyn Fn(&Entry) -> bool) {
        let (database, heads) = (&reader.context.environment.database, &reader.context.heads);
        self.0.iter().for_each(|directory| database.delete_value(USE_DAYS, directory.0));
        let logs = self.0.into_iter().flat_map(|directory| iterate_heads(heads, directory));
        let evicted = logs.filter(|(file_key, head)| reader.evict_head(*file_key, head, is_local));
        let head_count = evicted.take(MAX_EVICTED_HEADS).count();
        tracing::debug!(head_count, "evicted unused heads");
    }
}

impl MetadataReader {
    /// Deletes `head` and what is derived from it, unless other rows still depend on it. Returns whether it did.
    fn evict_head(&self, file_key: FileKey, head: &CertifiedRecord, is_local: &dyn Fn(&Entry) -> bool) -> bool {
        let filter = &self.visibility_filter;
        if self.view.is_held(file_key)
            || head.get_intent().is_some()
            || self.get_pinned_entry(file_key).is_some()
            || self.list_held_entries(file_key).iter().any(is_local)
            || head.entry.iter().any(|entry| !filter.list_replaced_pins(file_key, entry).is_empty())
        {
            return false;
        }
        // A later read of another part would raise the read watermarks through this log.
        if let Some(entry) = head.entry.as_ref().filter(|entry| entry.get_last_part_version() > 0) {
            filter.record_returned(file_key, entry);
        }
        let mut batch = WriteBatch::default();
        self.context.raise_floor(file_key, self.get_watermark_version(file_key), &mut batch);
        filter.forget_log(file_key, &mut batch);
        forget_publication(file_key, &mut batch);
        self.context.forget_past_parts(file_key, &mut batch);
        self.context.heads.evict_head(LogId::File(file_key), batch)
    }
}
