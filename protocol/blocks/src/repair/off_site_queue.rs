//! The files of homes whose newest version is at one site only, in the order in which this server sends them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hashlink::LruCache;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::ids::{FileKey, PeerId, VolumeId};

use crate::transfer::SizeClass;

/// About 50 MB. Further files wait for the pass that follows when the queue is empty.
const MAX_QUEUED_FILES: usize = 1 << 18;
/// Files whose last copy is remembered, so that the cost of an append follows its length.
const MAX_COPIED_TREES: usize = 4096;
/// The copies of each [`SizeClass`] that run at once. Short ones hide a satellite link's round trips.
const MAX_RUNNING_COUNTS: [usize; 3] = [64, 8, 1];

/// A file's newest version, which no other site has.
#[derive(Clone, Copy)]
pub(crate) struct QueuedVersion {
    pub root: TreeRoot,
    /// The bytes that have not left yet.
    pub byte_count: u64,
    pub class: SizeClass,
    /// The author's wall clock at the save.
    pub saved_ns: i64,
}

struct QueuedFile {
    version: QueuedVersion,
    /// The time of the oldest known save since the last one that has left.
    oldest_saved_ns: i64,
}

#[derive(Default)]
pub(crate) struct OffSiteQueue {
    files: BTreeMap<FileKey, QueuedFile>,
    /// For each class, the files without a running copy, newest first.
    waiting: [BTreeSet<(Reverse<i64>, FileKey)>; 3],
    running: BTreeSet<FileKey>,
    running_counts: [usize; 3],
    copied_trees: Option<LruCache<FileKey, (PeerId, TreeRoot)>>,
    has_overflowed: bool,
}

impl OffSiteQueue {
    /// Replaces the queued version of `file_key`. `None` removes the file.
    pub fn set_version(&mut self, file_key: FileKey, version: Option<QueuedVersion>) {
        let old_file = self.files.remove(&file_key);
        if let Some(QueuedFile { version, .. }) = &old_file {
            self.waiting[version.class as usize].remove(&(Reverse(version.saved_ns), file_key));
        }
        let Some(version) = version else { return };
        if self.files.len() == MAX_QUEUED_FILES {
            self.has_overflowed = true;
            return;
        }
        let oldest_saved_ns = old_file.map_or(version.saved_ns, |file| file.oldest_saved_ns.min(version.saved_ns));
        self.files.insert(file_key, QueuedFile { version, oldest_saved_ns });
        if !self.running.contains(&file_key) {
            self.waiting[version.class as usize].insert((Reverse(version.saved_ns), file_key));
        }
    }

    pub fn get_version(&self, file_key: FileKey) -> Option<QueuedVersion> {
        self.files.get(&file_key).map(|file| file.version)
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Returns whether files were left out.
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Returns whether files were left out that fit now.
    pub fn take_overflow(&mut self) -> bool {
        self.is_empty() && std::mem::take(&mut self.has_overflowed)
    }

    /// Returns the next file, which is running until [`Self::end_copy`].
    pub fn begin_copy(&mut self) -> Option<(FileKey, QueuedVersion)> {
        let mut classes =
            (0..MAX_RUNNING_COUNTS.len()).filter(|&class| self.running_counts[class] < MAX_RUNNING_COUNTS[class]);
        let (_, file_key) = classes.find_map(|class| self.waiting[class].pop_first())?;
        let version = self.files[&file_key].version;
        self.running.insert(file_key);
        self.running_counts[version.class as usize] += 1;
        Some((file_key, version))
    }

    /// Records that `byte_count` more bytes of the queued `root` have left.
    pub fn record_progress(&mut self, file_key: FileKey, root: TreeRoot, byte_count: u64) {
        if let Some(file) = self.files.get_mut(&file_key).filter(|file| file.version.root == root) {
            file.version.byte_count = file.version.byte_count.saturating_sub(byte_count).max(1);
        }
    }

    /// Ends the copy of `version`. The file waits again unless `holder` has its newest version now.
    pub fn end_copy(&mut self, file_key: FileKey, version: QueuedVersion, holder: Option<PeerId>) {
        self.running.remove(&file_key);
        self.running_counts[version.class as usize] -= 1;
        let mut newest = self.get_version(file_key);
        if let Some(holder) = holder {
            let copied_trees = self.copied_trees.get_or_insert_with(|| LruCache::new(MAX_COPIED_TREES));
            copied_trees.insert(file_key, (holder, version.root));
            newest.take_if(|newest| newest.root == version.root);
            self.set_version(file_key, None);
        }
        self.set_version(file_key, newest);
    }

    /// Returns the last tree of `file_key` that has left, and its holder.
    pub fn get_copied_tree(&self, file_key: FileKey) -> Option<(PeerId, TreeRoot)> {
        self.copied_trees.as_ref()?.peek(&file_key).copied()
    }

    /// Returns the queued bytes of `volume`, and the time of its oldest save.
    pub fn summarize_volume(&self, volume: VolumeId) -> (u64, Option<i64>) {
        let files = self.files.iter().filter(|(file_key, _)| file_key.directory.get_volume_id() == Some(volume));
        let byte_count = files.clone().map(|(_, file)| file.version.byte_count).sum();
        (byte_count, files.map(|(_, file)| file.oldest_saved_ns).min())
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::ids::{DirectoryId, NameHash, ObjectId};

    use super::*;

    const VOLUME: VolumeId = VolumeId(1);

    fn add_version(queue: &mut OffSiteQueue, name: u8, byte_count: u64, saved_ns: i64) -> FileKey {
        let file_key = FileKey { directory: DirectoryId::for_volume_root(VOLUME), name_hash: NameHash([name; 16]) };
        let root = TreeRoot { id: ObjectId([saved_ns as u8; 32]), height: 0 };
        let class = SizeClass::from_length(byte_count as usize);
        queue.set_version(file_key, Some(QueuedVersion { root, byte_count, class, saved_ns }));
        file_key
    }

    #[test]
    fn newest_small_files_leave_first_and_long_files_one_at_a_time() {
        let mut queue = OffSiteQueue::default();
        for (name, byte_count) in [(1, 100), (2, 1 << 30), (3, 100), (4, 500_000), (5, 1 << 30)] {
            add_version(&mut queue, name, byte_count, name.into());
        }
        let order = Vec::from_iter(std::iter::from_fn(|| queue.begin_copy()).map(|(_, version)| version.saved_ns));
        assert_eq!(order, [3, 1, 4, 5]);
    }

    #[test]
    fn age_of_a_file_counts_from_its_oldest_save_that_has_not_left() {
        let mut queue = OffSiteQueue::default();
        add_version(&mut queue, 1, 100, 1);
        add_version(&mut queue, 1, 200, 2);
        assert_eq!(queue.summarize_volume(VOLUME), (200, Some(1)));
        let (file_key, version) = queue.begin_copy().unwrap();
        add_version(&mut queue, 1, 300, 3);
        assert!(queue.begin_copy().is_none());
        queue.end_copy(file_key, version, Some(PeerId(7)));
        assert_eq!(queue.summarize_volume(VOLUME), (300, Some(3)));
        let (_, version) = queue.begin_copy().unwrap();
        queue.end_copy(file_key, version, Some(PeerId(7)));
        assert_eq!(queue.summarize_volume(VOLUME), (0, None));
    }
}
