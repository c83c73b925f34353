//! What the user and each process have had of each file. It gathers the [`Evidence`] of a save, and decides nothing.
//!
//! `evidence` derives it from the records below, and `lineage` finds the records of the files that a file succeeds.
//!
//! | Row of the [`BaseStore`] | Content |
//! | --- | --- |
//! | File ID | The versions that were read and saved |
//! | `entry-` and the hash of a path | A copy of the last such row at that path, for when a directory above it is replaced |
//! | `moved-` and that key | The user's last rename of a directory away from that path |
//! | `directory-` and its ID | That the user has had a file below that directory |
//! | `partial-` and an etag | That the user has read only a part of that version |

mod evidence;
mod lineage;
mod moved_directories;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
use meshdrive_client::shapefile::PartName;
use meshdrive_client::{Bases, Evidence, FileBases};
use meshdrive_core::codec::truncate_hash;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::interface::{BaseKind, Drive, Etag, FileId, VersionInfo};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use rangemap::RangeSet;

pub use self::evidence::is_repository_path;
use self::lineage::Lineage;
use crate::UnsavedStore;
use crate::base_store::BaseStore;
use crate::peer_view::PeerView;
use crate::processes::{Caller, ProcessKey};

/// The bound of each table in memory.
const MAX_RECENT_FILES: usize = 1024;

type ProcessFileTable<T> = Mutex<LruCache<(ProcessKey, FileId), T>>;

pub struct CallerHistory {
    drive: Arc<dyn Drive>,
    timeout: Duration,
    own_peer: String,
    store: Arc<BaseStore>,
    /// Hashes the paths in `store`.
    key: SecretKey,
    lineage: Lineage,
    /// The versions whose lineage has been searched.
    traced_etags: Mutex<LruCache<Etag, ()>>,
    /// What the user has read of each partly read version.
    read_ranges: Mutex<LruCache<Etag, RangeSet<u64>>>,
    /// The version of a document that a process has loaded or saved last.
    loaded_documents: ProcessFileTable<Etag>,
    /// For the next save of a file that a process has emptied.
    truncations: ProcessFileTable<Evidence>,
}

/// An inherited etag begins with the ID of its file.
fn format_partial_key(etag: &str) -> String {
    format!("partial-{}", &etag[etag.find('"').unwrap_or(0)..])
}

impl CallerHistory {
    pub fn new(unsaved: &UnsavedStore, store: Arc<BaseStore>, peer_view: Arc<PeerView>, own_peer: String) -> Self {
        let UnsavedStore { drive, timeout, key, .. } = unsaved.clone();
        Self {
            lineage: Lineage::new(drive.clone(), peer_view, timeout),
            traced_etags: Mutex::new(LruCache::new(MAX_RECENT_FILES)),
            read_ranges: Mutex::new(LruCache::new(MAX_RECENT_FILES)),
            loaded_documents: Mutex::new(LruCache::new(MAX_RECENT_FILES)),
            truncations: Mutex::new(LruCache::new(MAX_RECENT_FILES)),
            drive,
            timeout,
            own_peer,
            store,
            key,
        }
    }

    /// Returns the key of each directory above `path`, and then that of `path`.
    fn derive_path_keys(&self, path: &DrivePath) -> Vec<String> {
        let derive_key = |key: &mut String, name| {
            let digest = self.key.derive_key("base path", &format!("{key}/{name}"));
            *key = format!("entry-{:032x}", u128::from_be_bytes(truncate_hash(*digest.as_bytes())));
            Some(key.clone())
        };
        path.fold().split('/').scan(String::new(), derive_key).collect()
    }

    fn get_note(&self, key: &str) -> Option<String> {
        self.store.get_user_bases(key).get_last_etag().cloned()
    }

    /// Stores `text` in a row of the user that describes no file.
    fn set_note(&self, key: &str, text: Option<&str>) {
        self.store.update_user_bases(key, |bases| {
            bases.user = Bases::default();
            text.inspect(|text| bases.user.record_read(text));
        });
    }

    /// Returns the bases by which a replacement or a removal of `version` by `caller` is judged.
    pub fn get_bases(&self, caller: Caller, version: &VersionInfo) -> FileBases {
        let (file_id, keys) = (version.file_id.to_string(), self.derive_path_keys(&version.path));
        let Some((key, directory_keys)) = keys.split_last() else { return FileBases::default() };
        let mut path_bases = self.store.get_bases(caller.process, key);
        // The user may have renamed the directory of the file that they know, and be done with that file. A shapefile's
        // part is still refused, because no comparison covers the parts that a save leaves alone.
        if PartName::parse(&version.path).is_none() && self.find_last_move(directory_keys).is_some() {
            let last_etag = std::mem::take(&mut path_bases.user).get_last_etag().cloned();
            last_etag.inspect(|etag| path_bases.user.record_possession(etag));
        }
        let mut bases = self.store.get_bases(caller.process, &file_id);
        bases.inherit_bases(path_bases, &file_id);
        bases
    }

    /// Applies `update` to the bases of the file of `version`, and copies them to its path.
    pub fn update_bases(&self, caller: Caller, version: &VersionInfo, update: impl FnOnce(&mut FileBases)) {
        let (file_id, key) =
            (version.file_id.to_string(), self.derive_path_keys(&version.path).pop().unwrap_or_default());
        let (path_bases, mut updated_bases) = (self.store.get_bases(caller.process, &key), FileBases::default());
        self.store.update_bases(caller.process, &file_id, |bases| {
            bases.inherit_bases(path_bases, &file_id);
            update(bases);
            updated_bases = bases.qualify_etags(&file_id);
        });
        if updated_bases.user.get_last_etag().is_some() {
            self.store.update_bases(caller.process, &key, |bases| *bases = updated_bases);
        }
    }

    /// Records that the user has had a file below each of the directories with `directory_ids`.
    pub fn record_directories(&self, directory_ids: impl Iterator<Item = String>) {
        directory_ids.for_each(|id| self.set_note(&format!("directory-{id}"), Some("")));
    }

    /// Records the first read of `version` through a handle. Returns whether [`Self::record_read_range`] must follow.
    pub fn record_read(&self, caller: Caller, version: &VersionInfo) -> bool {
        let (bases, etag) = (self.get_bases(caller, version), version.etag.to_string());
        let may_have_older_version = version.version > 1 || bases.has_saved_other_version(&etag);
        // `head` and file managers read a part. That does not show that another program's save rests on this version.
        if version.size > 0 && may_have_older_version && !bases.is_known_to_user(&etag) {
            self.set_note(&format_partial_key(&etag), Some(&etag));
        }
        self.update_bases(caller, version, |bases| bases.record_read(&etag));
        self.get_note(&format_partial_key(&etag)).is_some()
    }

    /// Records that the bytes in `range` of `version` were read. Returns whether others remain.
    pub fn record_read_range(&self, version: &VersionInfo, range: Range<u64>) -> bool {
        let mut read_ranges = self.read_ranges.lock();
        let mut ranges = read_ranges.remove(&version.etag).unwrap_or_default();
        ranges.insert(range);
        let is_partial = ranges.gaps(&(0..version.size)).next().is_some();
        match is_partial {
            true => drop(read_ranges.insert(version.etag, ranges)),
            false => self.set_note(&format_partial_key(&version.etag.to_string()), None),
        }
        is_partial
    }

    /// Returns whether another read of `version` by `caller` would change no record.
    pub fn is_read_recorded(&self, caller: Caller, version: &VersionInfo) -> bool {
        let FileBases { user, program } = self.store.get_bases(caller.process, &version.file_id.to_string());
        let etag = version.etag.to_string();
        user.has_read_version(&etag) && (program.has_read_version(&etag) || !self.store.keeps_process_bases)
    }

    /// Returns whether the saving program knows the version with `etag`, as far as the mount can tell programs apart.
    fn is_known_to_saver(&self, bases: &FileBases, etag: &str) -> bool {
        if self.store.keeps_process_bases { bases.is_known_to_program(etag) } else { bases.is_known_to_user(etag) }
    }

    /// Records that `caller` has loaded `version` as a document, and not merely read it.
    pub fn record_load(&self, caller: Caller, version: &VersionInfo) {
        self.loaded_documents.lock().insert((caller.process, version.file_id), version.etag);
    }

    /// Records that `caller` has closed the document `version`.
    pub fn record_unload(&self, caller: Caller, version: &VersionInfo) {
        self.store.update_bases(caller.process, &version.file_id.to_string(), FileBases::record_unlock);
    }

    /// Records that `caller` saved `version` in place of `replaced`. An append to unread content is only a change.
    pub fn record_save(
        &self,
        caller: Caller,
        replaced: Option<&VersionInfo>,
        version: &VersionInfo,
        is_replacement: bool,
    ) {
        if let Some(etag) = self.loaded_documents.lock().get_mut(&(caller.process, version.file_id)) {
            *etag = version.etag;
        }
        let replaced_etag = replaced.map(|replaced| replaced.etag.to_string());
        self.update_bases(caller, version, |bases| {
            if is_replacement || replaced_etag.as_ref().is_none_or(|etag| self.is_known_to_saver(bases, etag)) {
                bases.record_save(replaced_etag.as_deref(), &version.etag.to_string());
            }
            if version.base == Some(BaseKind::Doubtful) {
                bases.user.record_conflict_copy();
            }
        });
    }

    /// Records that the user's append or change of attributes turned `replaced_etag` into `version`.
    pub fn record_own_change(&self, replaced_etag: Etag, version: &VersionInfo) {
        self.store.update_user_bases(&version.file_id.to_string(), |bases| {
            bases.record_own_change(&replaced_etag.to_string(), &version.etag.to_string())
        });
    }

    /// Records that a kept edit of the version with `base_etag` was saved as `version`.
    pub fn record_retry(&self, base_etag: Option<Etag>, version: &VersionInfo) {
        let (base_etag, etag) = (base_etag.map(String::from), version.etag.to_string());
        self.store.update_user_bases(&version.file_id.to_string(), |bases| match base_etag.as_deref() {
            // Only an append can have such a base, and it leaves its user as stale as they were.
            Some(base_etag) if bases.find_older_base(base_etag).is_some() => bases.record_own_change(base_etag, &etag),
            base_etag => bases.record_save(base_etag, &etag),
        });
    }

    /// Records that `caller` deleted `version` or renamed it away.
    pub fn record_removal(&self, caller: Caller, version: &VersionInfo) {
        let etag = version.etag.to_string();
        self.store.update_bases(caller.process, &version.file_id.to_string(), |bases| bases.record_removal(&etag));
    }

    /// Records that `caller` renamed `moved` over `replaced`, where it became `version`. A rename is no read, so the user
    /// knows `version` only if they knew `moved`.
    pub async fn record_move(
        &self,
        caller: Caller,
        moved: &VersionInfo,
        replaced: Option<&VersionInfo>,
        version: &VersionInfo,
    ) {
        let (source, etag) = (self.get_bases(caller, moved), version.etag.to_string());
        if source.user.get_last_etag().is_none() {
            return;
        }
        let has_older_base = source.has_older_base(&*self.drive, moved, self.timeout).await;
        self.update_bases(caller, version, |bases| match has_older_base {
            true => bases.record_stale_move(source.qualify_etags(&moved.file_id.to_string()), &etag),
            false => bases.record_move(&source, replaced.map(|replaced| replaced.etag.to_string()).as_deref(), &etag),
        });
    }
}
