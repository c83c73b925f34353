//! Finds the versions that name the trees of replica references.
//!
//! Only the whole history shows that no version names a tree. So that this is read once and not for each abandoned
//! upload, a *summary* of each block of versions stays on the disk.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use hashlink::LruCache;
use meshdrive_consensus::paxos::{ConsensusError, PastEntries};
use meshdrive_core::content::{Holder, TreeRoot};
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{FileKey, Version};
use parking_lot::Mutex;

use crate::repair::retention_states::EvaluatedReference;
use crate::repair::{Repair, STEP_TIMEOUT};

/// Maps a file key and the big-endian number of a complete block to the [`Fingerprint`] of each tree that it names.
pub(crate) const BLOCK_SUMMARIES: Table = Table(99);
/// The versions in a block. The first block begins with version 1.
pub(crate) const BLOCK_LENGTH: u64 = 512;
/// More than the files that a pass evaluates at once.
const MAX_INDEXED_FILES: usize = 256;

/// The first bytes of the ID of a tree. A false match costs one read of a block.
pub(crate) type Fingerprint = [u8; 4];

fn compute_fingerprint(root: TreeRoot) -> Fingerprint {
    std::array::from_fn(|index| root.id.0[index])
}

fn build_summary_key(file_key: FileKey, block: u64) -> Vec<u8> {
    [&file_key.to_bytes()[..], &block.to_be_bytes()].concat()
}

/// The part of a file's history that one pass has read.
#[derive(Default)]
struct HistoryIndex {
    /// By block.
    versions: HashMap<u64, RangeInclusive<Version>>,
    /// The newest of `versions` that names each tree, with its holders.
    trees: HashMap<TreeRoot, (Version, Vec<Holder>)>,
}

impl HistoryIndex {
    fn covers_versions(&self, block: u64, versions: &RangeInclusive<Version>) -> bool {
        self.versions.get(&block).is_some_and(|read| read.contains(versions.start()) && read.contains(versions.end()))
    }

    /// Adds the versions that name `references` to their retention states. Drops those for which no version up to
    /// `version` matters.
    fn update_references(&self, references: &mut Vec<&mut EvaluatedReference>, version: Version) {
        references.retain_mut(|evaluated| {
            if let Some((version, holders)) = self.trees.get(&evaluated.reference.root) {
                evaluated.state.add_version(*version, holders);
            }
            evaluated.get_searched_version() < version
        });
    }
}

/// The replica references of a file with many versions fill many pages, in no order of age. They share one read of the
/// history.
pub(crate) struct HistoryIndexes(Mutex<LruCache<FileKey, Arc<tokio::sync::Mutex<HistoryIndex>>>>);

impl Default for HistoryIndexes {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_INDEXED_FILES)))
    }
}

impl Repair {
    /// Finds the newest version that names each of `references`, in a history that includes `last_version`.
    pub(crate) async fn search_history(
        &self,
        file_key: FileKey,
        last_version: Version,
        references: &mut [&mut EvaluatedReference],
        indexes: &HistoryIndexes,
    ) -> Result<(), ConsensusError> {
        let index = indexes.0.lock().entry(file_key).or_insert_with(Arc::default).clone();
        let index = &mut *index.lock().await;
        let mut references: Vec<&mut EvaluatedReference> =
            references.iter_mut().map(|evaluated| &mut **evaluated).collect();
        let mut end = last_version;
        loop {
            index.update_references(&mut references, end);
            let Some(searched_version) = references.iter().map(|evaluated| evaluated.get_searched_version()).min()
            else {
                return Ok(());
            };
            let fingerprints =
                references.iter().map(|evaluated| compute_fingerprint(evaluated.reference.root)).collect();
            let versions = searched_version + 1..=end;
            let Some((block, versions)) = self.find_unread_block(file_key, versions, &fingerprints, index).await else {
                return Ok(());
            };
            end = self.index_versions(file_key, block, versions, index).await?;
        }
    }

    /// Returns the last block with `versions` that `index` lacks and that may name one of `fingerprints`, with the
    /// versions to read of it.
    async fn find_unread_block(
        &self,
        file_key: FileKey,
        versions: RangeInclusive<Version>,
        fingerprints: &HashSet<Fingerprint>,
        index: &HistoryIndex,
    ) -> Option<(u64, RangeInclusive<Version>)> {
        let (first_version, last_version) = versions.into_inner();
        for block in ((first_version - 1) / BLOCK_LENGTH..=(last_version - 1) / BLOCK_LENGTH).rev() {
            let end = last_version.min((block + 1) * BLOCK_LENGTH);
            // A complete block is read whole, for its summary.
            let is_complete = end.is_multiple_of(BLOCK_LENGTH);
            let versions = (block * BLOCK_LENGTH + 1).max(if is_complete { 0 } else { first_version })..=end;
            let may_match = || {
                let key = build_summary_key(file_key, block);
                let summary = self.environment.database.get_value::<Vec<Fingerprint>>(BLOCK_SUMMARIES, &key);
                summary.is_none_or(|summary| summary.iter().any(|fingerprint| fingerprints.contains(fingerprint)))
            };
            if !index.covers_versions(block, &versions) && (!is_complete || may_match()) {
                return Some((block, versions));
            }
            tokio::task::consume_budget().await;
        }
        None
    }

    /// Returns the version before `versions`, or 0 if that one is collected.
    async fn index_versions(
        &self,
        file_key: FileKey,
        block: u64,
        versions: RangeInclusive<Version>,
        index: &mut HistoryIndex,
    ) -> Result<Version, ConsensusError> {
        let PastEntries { entries, collected_version } =
            self.consensus.reader.read_past_entries(file_key, versions.clone(), STEP_TIMEOUT).await?;
        let previous_version = if collected_version > 0 { 0 } else { versions.start() - 1 };
        if entries.len() as u64 == BLOCK_LENGTH {
            let contents = entries.iter().flat_map(|entry| &entry.content);
            let summary: Vec<_> = contents.map(|content| compute_fingerprint(content.root)).collect();
            self.environment.database.put_value(BLOCK_SUMMARIES, build_summary_key(file_key, block), &summary);
        }
        for entry in entries {
            if let Some(content) = entry.content
                && index.trees.get(&content.root).is_none_or(|(version, _)| *version < entry.version)
            {
                index.trees.insert(content.root, (entry.version, content.list_tree_holders()));
            }
        }
        index.versions.insert(block, versions);
        // An acceptor reads its own history without waiting.
        tokio::task::yield_now().await;
        Ok(previous_version)
    }
}
