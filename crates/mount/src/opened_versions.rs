//! Remembers which version of each file a program has opened, long after it closed the file.
//!
//! An editor reads a file, closes it, and later replaces it. That save is based on the version that it read, whatever
//! other programs have read since.

use std::collections::HashMap;

use hashlink::LruCache;
use meshdrive_drive::VersionInfo;
use serde::{Deserialize, Serialize};

use crate::processes::{Caller, ProcessKey};

/// Each opener has its own bound, so an indexer that opens every file cannot evict an editor's entries.
const MAX_FILES_PER_OPENER: usize = 16_384;
/// The openers that have exited are dropped each time this many new ones have appeared.
const PRUNING_INTERVAL: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Opener {
    Process(ProcessKey),
    /// Any process in this leader's session, such as the steps of a shell script.
    Session(ProcessKey),
    AnyProcess,
}

#[derive(Default)]
pub struct OpenedVersions {
    /// For each opener, the etag by file ID.
    etags: HashMap<Opener, LruCache<String, String>>,
    opener_count_after_pruning: usize,
}

/// Each opener's file IDs and etags, least recently used first.
#[derive(Default, Serialize, Deserialize)]
pub struct Snapshot(Vec<(Opener, Vec<(String, String)>)>);

impl OpenedVersions {
    pub fn from_snapshot(snapshot: Snapshot) -> Self {
        let mut versions = Self::default();
        for (opener, etags) in snapshot.0 {
            versions.get_etags(opener).extend(etags);
        }
        versions
    }

    pub fn create_snapshot(&self) -> Snapshot {
        let copy_etags = |etags: &LruCache<String, String>| etags.clone().into_iter().collect();
        Snapshot(self.etags.iter().map(|(opener, etags)| (*opener, copy_etags(etags))).collect())
    }

    fn get_etags(&mut self, opener: Opener) -> &mut LruCache<String, String> {
        self.etags.entry(opener).or_insert_with(|| LruCache::new(MAX_FILES_PER_OPENER))
    }

    pub fn record_read(&mut self, caller: Caller, version: &VersionInfo) {
        for opener in [Opener::Process(caller.process), Opener::Session(caller.session_leader), Opener::AnyProcess] {
            self.record_version(opener, version);
        }
    }

    /// Only the writer itself knows the content: a later `echo > file` of the same shell is based on nothing.
    pub fn record_write(&mut self, caller: Caller, version: &VersionInfo) {
        self.record_version(Opener::Process(caller.process), version);
    }

    fn record_version(&mut self, opener: Opener, version: &VersionInfo) {
        if self.etags.len() >= self.opener_count_after_pruning + PRUNING_INTERVAL {
            self.etags.retain(|opener, _| match opener {
                Opener::Process(process) | Opener::Session(process) => process.is_running(),
                Opener::AnyProcess => true,
            });
            self.opener_count_after_pruning = self.etags.len();
        }
        self.get_etags(opener).insert(version.file_id.clone(), version.etag.clone());
    }

    /// Records that this mount replaced or removed `old_version`. That makes no local program stale: as on a local
    /// disk, they coordinate among themselves, as git's processes do.
    pub fn advance_version(&mut self, old_version: &VersionInfo, new_version: Option<&VersionInfo>) {
        for etags in self.etags.values_mut().filter(|etags| etags.peek(&old_version.file_id) == Some(&old_version.etag))
        {
            etags.remove(&old_version.file_id);
            if let Some(version) = new_version {
                etags.insert(version.file_id.clone(), version.etag.clone());
            }
        }
    }

    /// Records that `caller` renamed `moved` over `replaced`, where it became `new_version`.
    pub fn record_move(
        &mut self,
        caller: Caller,
        moved: &VersionInfo,
        replaced: Option<&VersionInfo>,
        new_version: &VersionInfo,
    ) {
        match replaced {
            Some(replaced) => self.advance_version(replaced, Some(new_version)),
            None if moved.file_id != new_version.file_id => self.record_creation(new_version),
            None => {}
        }
        self.advance_version(moved, Some(new_version));
        self.record_write(caller, new_version);
    }

    /// Forgets the earlier files at the path of `version`, which this mount has created where none existed.
    pub fn record_creation(&mut self, version: &VersionInfo) {
        for etags in self.etags.values_mut() {
            etags.remove(&version.file_id);
        }
    }

    /// Returns the etag that the calling process opened, if `current` has superseded it.
    pub fn find_own_stale_base(&self, caller: Caller, current: &VersionInfo) -> Option<String> {
        self.find_stale_etag(&[Opener::Process(caller.process)], current)
    }

    /// As [`Self::find_own_stale_base`]. A caller that never opened the file, such as `mv` in a script, is taken to
    /// act for the nearest process that did.
    pub fn find_stale_base(&self, caller: Caller, current: &VersionInfo) -> Option<String> {
        let Caller { process, parent, session_leader } = caller;
        let openers =
            [Opener::Process(process), Opener::Process(parent), Opener::Session(session_leader), Opener::AnyProcess];
        self.find_stale_etag(&openers, current)
    }

    fn find_stale_etag(&self, openers: &[Opener], current: &VersionInfo) -> Option<String> {
        let etag = openers.iter().find_map(|opener| self.etags.get(opener)?.peek(&current.file_id))?;
        (*etag != current.etag).then(|| etag.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_caller(process_id: i32, session_id: i32) -> Caller {
        let [process, session_leader] =
            [process_id, session_id].map(|process_id| ProcessKey { process_id, start_time: 0 });
        Caller { process, parent: session_leader, session_leader }
    }

    fn create_version(etag: &str) -> VersionInfo {
        VersionInfo { etag: etag.to_owned(), ..VersionInfo::default() }
    }

    #[test]
    fn read_by_an_indexer_refreshes_neither_an_editor_nor_a_script() {
        let mut opened = OpenedVersions::default();
        let (editor, script_step, indexer) = (create_caller(11, 10), create_caller(12, 10), create_caller(21, 20));
        let [first, second] = ["1", "2"].map(create_version);
        opened.record_read(editor, &first);
        opened.record_read(indexer, &second);
        assert_eq!(opened.find_stale_base(editor, &second), Some(first.etag.clone()));
        assert_eq!(opened.find_stale_base(script_step, &second), Some(first.etag));
        assert_eq!(opened.find_own_stale_base(script_step, &second), None);

        opened.record_read(editor, &second);
        assert_eq!(opened.find_stale_base(editor, &second), None);
    }

    #[test]
    fn local_save_advances_only_the_openers_that_were_current() {
        let mut opened = OpenedVersions::default();
        let (stale_editor, current_editor) = (create_caller(11, 10), create_caller(12, 10));
        let [first, second, third] = ["1", "2", "3"].map(create_version);
        opened.record_read(stale_editor, &first);
        opened.record_read(current_editor, &second);
        opened.advance_version(&second, Some(&third));
        assert_eq!(opened.find_stale_base(stale_editor, &third), Some(first.etag));
        assert_eq!(opened.find_stale_base(current_editor, &third), None);
    }
}
