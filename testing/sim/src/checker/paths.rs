//! Checks the log that a call has used against the directories that its path has had since the call began.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::encryption::SecretKey;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey, RequestId, Slot};
use meshdrive_core::interface::TreeMark;
use meshdrive_core::path::{DrivePath, derive_file_key};

use super::{CheckResult, Model, ensure};

#[derive(Default)]
pub struct Paths {
    /// The highest mark of each log whose call has returned.
    marks: BTreeMap<FileKey, Slot>,
    /// The start of each write, and the path of the log that decides its request ID.
    requests: BTreeMap<RequestId, (CallStart, DrivePath)>,
}

/// What had happened when a call began.
#[derive(Clone)]
pub struct CallStart {
    naming_key: Option<SecretKey>,
    version_counts: BTreeMap<FileKey, usize>,
    marks: BTreeMap<FileKey, Slot>,
}

impl CallStart {
    /// Checks that `path` has led to `used_key` at some time since the call began.
    pub fn check_path(&self, model: &Model, path: &DrivePath, used_key: FileKey) -> CheckResult {
        let Some(naming_key) = &self.naming_key else { return Ok(()) };
        let (mut directories, mut file_keys) = (BTreeSet::from([DirectoryId::ROOT]), Vec::new());
        for name in path.iterate_names() {
            file_keys = directories.iter().map(|&directory| derive_file_key(naming_key, directory, name)).collect();
            let list_entries = |file_key: &FileKey| {
                let first_index = self.version_counts.get(file_key).map_or(0, |count| count.saturating_sub(1));
                &model.get_entries(*file_key)[first_index..]
            };
            directories = file_keys.iter().flat_map(list_entries).filter_map(|entry| entry.directory_id).collect();
        }
        ensure!(file_keys.contains(&used_key), PathsAreCurrent, "a call for {path:?} uses {used_key:?}");
        Ok(())
    }
}

impl Model {
    /// Without `naming_key`, which a peer lacks until it has its grant, paths are not checked.
    pub fn capture_start(&self, naming_key: Option<SecretKey>) -> CallStart {
        let count_versions = |file_key| (file_key, self.get_entries(file_key).len());
        let version_counts = self.list_file_keys().into_iter().map(count_versions).collect();
        CallStart { naming_key, version_counts, marks: self.paths.marks.clone() }
    }

    pub fn add_request_path(&mut self, request_id: RequestId, start: CallStart, path: DrivePath) {
        self.paths.requests.insert(request_id, (start, path));
    }

    pub fn add_mark(&mut self, TreeMark { file_key, slot }: TreeMark) {
        self.count_event("marks of directories");
        self.paths.marks.entry(file_key).and_modify(|highest| *highest = slot.max(*highest)).or_insert(slot);
    }

    /// Checks `entry`, which takes effect, also if its writer never learns of that.
    pub(super) fn check_entry_path(&self, file_key: FileKey, entry: &Entry) -> CheckResult {
        let Some((start, path)) = self.paths.requests.get(&entry.request_id) else { return Ok(()) };
        for (log, _) in entry.ancestry.list_logs(file_key.directory).into_iter().flatten() {
            let follows_mark = start.marks.get(&log).is_none_or(|&slot| entry.ancestry.follows_slot(log, slot));
            ensure!(follows_mark, PathsAreCurrent, "a write to {path:?} misses a mark of {log:?} from before its call");
        }
        start.check_path(self, path, file_key)
    }
}
