//! Chooses the version against which a save is encoded.
//!
//! That is the version it replaces. A program that saves by temporary file and rename writes a new name, so the
//! candidates are then the files of that directory which this peer has recently read or saved.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use hashlink::LruCache;
use meshdrive_core::chunk_store::{ChunkStore, Protection};
use meshdrive_core::content::{Content, TreeRoot};
use meshdrive_core::content_tree::{Aligner, ContentError, ObjectSource, Tree};
use meshdrive_core::ids::{FileKey, KeyVersion};
use meshdrive_core::interface::WriteMode;
use meshdrive_core::path::DrivePath;
use meshdrive_core::roster::Roster;
use meshdrive_metadata::namespace::{FileVersion, PendingWrite, PredictedHead, PreparedContent};
use parking_lot::Mutex;

use crate::saving::FileSaver;
use crate::saving::chunker::Chunker;

/// A shorter file is one short object, and an index page would cost much of what a patch saves.
const MIN_FILE_BYTES: u64 = 4096;
/// Ranges under this fraction of a chunk, on average, are only compressed. Each would make readers decode a whole chunk.
const MIN_RANGE_DIVISOR: u64 = 2;
/// A busy peer compares no new file of up to this length with others. The search costs more than a patch could save.
const MAX_IMPORTED_BYTES: u64 = 16 << 10;
const MAX_RECENT_FILES: usize = 1024;
/// Each candidate costs the decryption of a chunk.
const MAX_CANDIDATE_COUNT: usize = 3;

/// A version whose chunks a save may reuse or patch.
#[derive(Clone)]
pub(super) struct DeltaReference {
    file_key: FileKey,
    pub tree: Tree,
    pub content: Content,
    /// The oldest key version under which its keys were sealed.
    pub key_version: KeyVersion,
}

impl DeltaReference {
    fn from_version(version: &FileVersion) -> Option<Self> {
        let FileVersion { file_key, entry, manifest, .. } = version;
        let (content, content_key) = (entry.content.clone(), manifest.content_key.clone());
        let prepared = PreparedContent { size: manifest.size, content, content_key, ..Default::default() };
        Self::from_prepared(*file_key, prepared, entry.manifest.key_version)
    }

    pub fn from_prepared(file_key: FileKey, prepared: PreparedContent, key_version: KeyVersion) -> Option<Self> {
        let content = prepared.content.filter(|_| prepared.size >= MIN_FILE_BYTES)?;
        Some(Self {
            file_key,
            tree: Tree::new(content.root, prepared.content_key?, prepared.size),
            content,
            key_version,
        })
    }
}

/// A reference whose index pages are on this peer.
pub(super) struct OpenReference {
    pub reference: DeltaReference,
    pub aligner: Aligner,
    pub objects: Arc<LocalObjects>,
}

/// Reads the objects that are on this peer, and keeps them there. A download would delay the save.
pub(super) struct LocalObjects {
    store: Arc<dyn ChunkStore>,
    protection: Protection,
}

#[async_trait]
impl ObjectSource for LocalObjects {
    async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError> {
        self.protection.add(object.id);
        let build_error = || ContentError::Unavailable(format!("object {} is not on this peer", object.id));
        self.store.get(object.id).await.ok_or_else(build_error)
    }
}

/// The files that this peer has read or saved last.
pub(super) struct RecentFiles {
    files: Mutex<LruCache<FileKey, (DrivePath, DeltaReference)>>,
    /// The number of purged trees in the roster when `files` was last cleared.
    purge_count: AtomicUsize,
    /// The trees that a purge on this peer is replacing.
    excluded_roots: Mutex<LruCache<TreeRoot, ()>>,
}

impl RecentFiles {
    pub fn new() -> Self {
        Self {
            files: Mutex::new(LruCache::new(MAX_RECENT_FILES)),
            purge_count: AtomicUsize::new(0),
            excluded_roots: Mutex::new(LruCache::new(MAX_RECENT_FILES)),
        }
    }

    pub fn record_file(&self, path: &DrivePath, reference: Option<DeltaReference>) {
        if let Some(reference) = reference {
            self.files.lock().insert(reference.file_key, (path.clone(), reference));
        }
    }

    /// Forgets all files after a purge. Any of them may have the purged bytes, which a save would bring back.
    fn observe_purges(&self, roster: &Roster) {
        let purge_count = roster.purged_versions.len();
        if self.purge_count.swap(purge_count, Ordering::Relaxed) != purge_count {
            self.files.lock().clear();
        }
    }

    /// Returns the files of which `path` may be a new version, the likeliest first.
    fn list_candidates(&self, path: &DrivePath, size: Option<u64>) -> Vec<DeltaReference> {
        let files = self.files.lock();
        let ranked = files.iter().rev().filter_map(|(_, (other_path, reference))| {
            let rank = rank_candidate(path, other_path)?;
            Some(((rank, size.map(|size| size.abs_diff(reference.tree.size))), reference))
        });
        let mut ranked: Vec<_> = ranked.collect();
        ranked.sort_by_cached_key(|(rank, _)| *rank);
        ranked.into_iter().take(MAX_CANDIDATE_COUNT).map(|(_, reference)| reference.clone()).collect()
    }
}

/// Returns 0 for the same path, 1 for the same stem, and 2 for any sibling of a name that looks temporary. Other files
/// are no candidates, so that the files of an import do not depend on each other.
fn rank_candidate(path: &DrivePath, other_path: &DrivePath) -> Option<u8> {
    let split_name = |path: &'_ DrivePath| path.as_str().rfind('/').map_or(0, |index| index + 1);
    let (directory, name) = path.as_str().split_at(split_name(path));
    let (other_directory, other_name) = other_path.as_str().split_at(split_name(other_path));
    if directory != other_directory {
        return None;
    }
    let separators = ['.', '~', '#'];
    let [stem, other_stem] = [name, other_name].map(|name| name.split(separators).find(|part| !part.is_empty()));
    let is_temporary = || {
        name.starts_with(separators)
            || name.contains("tmp")
            || name.contains("TMP")
            || name.ends_with(".temp")
            || !name.contains('.') && other_name.contains('.')
    };
    if stem == other_stem { Some(u8::from(name != other_name)) } else { is_temporary().then_some(2) }
}

impl FileSaver {
    /// Makes `version` a candidate for later saves in its directory.
    pub fn record_read(&self, path: &DrivePath, version: &FileVersion) {
        self.recent_files.observe_purges(&self.roster.get_roster());
        self.recent_files.record_file(path, DeltaReference::from_version(version));
    }

    /// Keeps later saves on this peer from encoding their bodies against the tree `root`.
    pub(crate) fn exclude_reference(&self, root: TreeRoot) {
        self.recent_files.excluded_roots.lock().insert(root, ());
    }

    /// Returns the version against which the unread body of `chunker` is encoded, if there is a usable one.
    pub(super) async fn choose_reference(
        &self,
        write: &PendingWrite<'_>,
        head: &PredictedHead,
        mode: &WriteMode,
        chunker: &mut Chunker,
    ) -> Option<OpenReference> {
        self.recent_files.observe_purges(&self.roster.get_roster());
        let size = chunker.get_length();
        if size.is_some_and(|size| size < MIN_FILE_BYTES) {
            return None;
        }
        let (offset, range_count) = match mode {
            WriteMode::Replace | WriteMode::Restore { .. } => {
                return self.choose_whole_reference(write, head, chunker).await;
            }
            WriteMode::Append => return None,
            WriteMode::Patch { offset } => (*offset, 1),
            WriteMode::Edit { ranges, .. } => (ranges.first()?.start, ranges.len() as u64),
        };
        let min_size = range_count * u64::from(self.roster.get_roster().chunk_size) / MIN_RANGE_DIVISOR;
        let reference = DeltaReference::from_version(head.file.as_ref()?)
            .filter(|reference| offset < reference.tree.size && size.is_none_or(|size| size >= min_size))?;
        let mut opened = self.open_reference(reference, size).await?;
        opened.aligner.seek_base(offset);
        Some(opened)
    }

    async fn choose_whole_reference(
        &self,
        write: &PendingWrite<'_>,
        head: &PredictedHead,
        chunker: &mut Chunker,
    ) -> Option<OpenReference> {
        let size = chunker.get_length();
        if let Some(reference) = head.file.as_ref().and_then(DeltaReference::from_version) {
            return self.open_reference(reference, size).await;
        }
        if size.is_some_and(|size| size <= MAX_IMPORTED_BYTES) && self.consensus.proposer.is_busy() {
            return None;
        }
        let mut fallback = None;
        for candidate in self.recent_files.list_candidates(write.get_path(), size) {
            // A restore may have given the path to a volume with other keys.
            if !self.roster.get_roster().have_same_keys(candidate.file_key.directory, write.get_file_key().directory) {
                continue;
            }
            let Some(mut opened) = self.open_reference(candidate, size).await else { continue };
            if opened.aligner.resembles(chunker.peek_first_chunk()).await {
                return Some(opened);
            }
            // The first chunk of a longer file may be new.
            let is_similar = |size: u64| size.abs_diff(opened.reference.tree.size) < size / 4;
            if fallback.is_none() && chunker.peek_whole_body().is_none() && size.is_none_or(is_similar) {
                fallback = Some(opened);
            }
        }
        fallback
    }

    /// Returns whether the unread body of `chunker` begins like its reference, so that little of it will be sent.
    pub(super) async fn is_probably_patch(
        &self,
        write: &PendingWrite<'_>,
        head: &PredictedHead,
        chunker: &mut Chunker,
    ) -> bool {
        let Some(mut opened) = self.choose_whole_reference(write, head, chunker).await else { return false };
        opened.aligner.resembles(chunker.peek_first_chunk()).await
    }

    /// Refuses a reference whose keys a removed member may know, or for whose holders the save would have to wait.
    async fn open_reference(&self, mut reference: DeltaReference, size: Option<u64>) -> Option<OpenReference> {
        let (roster, block_service, store) =
            (self.roster.get_roster(), &self.uploader.block_service, self.uploader.store.clone());
        reference.content = block_service.locate_content(reference.file_key, &reference.content, Duration::ZERO).await;
        if reference.key_version < self.get_first_key_version(reference.file_key)
            || self.recent_files.excluded_roots.lock().contains_key(&reference.tree.root)
            || reference.content.count_replicas(|holder| self.liveness.is_live(holder.peer)) == 0
        {
            return None;
        }
        let objects = Arc::new(LocalObjects { protection: store.protect(&[]), store });
        let aligner = Aligner::open(&reference.tree, objects.clone(), roster.chunk_size as usize, size).await.ok()?;
        Some(OpenReference { reference, aligner, objects })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_related_or_temporary_names_in_one_directory_have_candidates() {
        let rank_path = |path: &str| rank_candidate(&path.parse().unwrap(), &"job/roads.csv".parse().unwrap());
        assert_eq!(rank_path("job/roads.csv"), Some(0));
        for name in ["roads.csv.Xa3f9Q", ".roads.csv.swp", "roads.new.csv", "roads.csv~"] {
            assert_eq!(rank_path(&format!("job/{name}")), Some(1), "{name}");
        }
        for name in ["lu4821k.tmp", ".goutputstream-4XQ2", "sedA81bQ2", "tmpa7_x.csv", "~WRD0001"] {
            assert_eq!(rank_path(&format!("job/{name}")), Some(2), "{name}");
        }
        for path in ["job/roads2.csv", "job/temperature.csv", "other/roads.csv", "roads.csv"] {
            assert_eq!(rank_path(path), None, "{path}");
        }
    }
}
