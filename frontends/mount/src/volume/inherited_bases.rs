//! Carries the bases of a file to the file that succeeds it: after a rename, and after the replacement of a directory
//! above it. Both give a path another file ID.

use meshdrive_client::{Bases, FileBases};
use meshdrive_core::codec::truncate_hash;
use meshdrive_core::interface::{Drive, DriveResult, MoveTracing, PageRequest, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::Volume;
use super::bases::is_repository_change;
use crate::processes::Caller;

/// A colleague's rename is found if the file has had at most this many versions since.
const MAX_TRACED_VERSIONS: usize = 64;

impl Volume {
    fn create_key(&self, prefix: &str, text: &str) -> String {
        let digest = self.unsaved.key.derive_key("base path", &text);
        format!("{prefix}-{:032x}", u128::from_be_bytes(truncate_hash(*digest.as_bytes())))
    }

    /// Returns the key of a second copy of the bases at `path`. It outlasts a colleague's replacement of a directory above
    /// `path`, and follows the user's own rename of one. The second value is false if such a rename has affected it.
    fn create_path_key(&self, path: &DrivePath) -> (String, bool) {
        self.derive_path_key(path, Bases::get_last_etag)
    }

    /// `select_key` chooses among the keys of a directory. One that the user has renamed away leaves its key first.
    fn derive_path_key(&self, path: &DrivePath, select_key: fn(&Bases) -> Option<&String>) -> (String, bool) {
        let (mut key, mut is_original) = (String::new(), true);
        for (index, name) in path.fold().split('/').enumerate() {
            if index > 0
                && let Some(moved_key) = self.find_moved_key(&key, select_key)
            {
                (key, is_original) = (moved_key, false);
            }
            key = self.create_key("entry", &format!("{key}/{name}"));
        }
        (key, is_original)
    }

    /// Returns the key from which those of its entries derive, if a rename has involved the directory with `key`.
    fn find_moved_key(&self, key: &str, select_key: fn(&Bases) -> Option<&String>) -> Option<String> {
        select_key(&self.bases.get_user_bases(&format!("moved-{key}"))).cloned()
    }

    /// Records that the user renamed a directory, which now has `etag`.
    pub(super) fn record_directory_move(&self, from: &DrivePath, to: &DrivePath, etag: &str) {
        let [from_key, to_key] = [from, to].map(|path| self.create_path_key(path).0);
        let source_key = self.find_moved_key(&from_key, Bases::get_last_etag).unwrap_or_else(|| from_key.clone());
        for (key, moved_key) in [(from_key, etag), (to_key, &source_key)] {
            self.bases.update_user_bases(&format!("moved-{key}"), |bases| {
                bases.user = Bases::default();
                bases.user.record_read(&source_key);
                bases.user.record_read(moved_key);
            });
        }
    }

    /// Returns the bases of the file that the user has known last at `path`.
    fn get_path_bases(&self, caller: Caller, path: &DrivePath) -> FileBases {
        let [mut bases, earlier_bases] = [Bases::get_last_etag, Bases::get_first_etag]
            .map(|select_key| self.bases.get_bases(caller.process, &self.derive_path_key(path, select_key).0));
        bases.inherit_bases(earlier_bases, "none");
        bases
    }

    /// As [`Self::get_path_bases`], for what format 3 has stored.
    fn get_format_3_bases(&self, caller: Caller, path: &DrivePath) -> FileBases {
        // Format 3 had this key, and did not store the file's ID.
        let mut key = self.create_key("path", &path.fold());
        let get_parent = |path: &DrivePath| path.split_last().map(|(parent, _)| parent);
        for directory in std::iter::successors(get_parent(path), get_parent) {
            let bases = self.bases.get_user_bases(&self.create_key("directory", &directory.fold()));
            key.extend(bases.get_last_etag().map(String::as_str));
        }
        self.bases.get_bases(caller.process, &key).qualify_etags("unknown")
    }

    /// Returns the bases by which a save or a removal of the file with `file_id` at `path` by `caller` is judged.
    pub(super) fn get_inherited_bases(&self, caller: Caller, path: &DrivePath, file_id: &str) -> FileBases {
        let mut bases = self.bases.get_bases(caller.process, file_id);
        let path_bases = self.get_path_bases(caller, path);
        let has_no_later_row = path_bases.user.get_last_etag().is_none() && self.create_path_key(path).1;
        bases.inherit_bases(if has_no_later_row { self.get_format_3_bases(caller, path) } else { path_bases }, file_id);
        bases
    }

    pub(super) fn update_file_bases(&self, caller: Caller, version: &VersionInfo, update: impl FnOnce(&mut FileBases)) {
        let (path_bases, mut updated_bases) = (self.get_path_bases(caller, &version.path), FileBases::default());
        self.bases.update_bases(caller.process, &version.file_id, |bases| {
            bases.inherit_bases(path_bases, &version.file_id);
            update(bases);
            updated_bases = bases.qualify_etags(&version.file_id);
        });
        if updated_bases.user.get_last_etag().is_some() {
            let (key, _) = self.create_path_key(&version.path);
            self.bases.update_bases(caller.process, &key, |bases| *bases = updated_bases);
        }
    }

    /// Gives `current`, unless the user knows it, the bases that they have for a name from which a colleague renamed it.
    pub(super) async fn inherit_renamed_bases(&self, caller: Caller, current: &VersionInfo) -> DriveResult<()> {
        if self.traced_etags.lock().contains_key(&current.etag)
            || is_repository_change(caller, &current.path)
            || self.get_judged_bases(caller, current).user.get_last_etag().is_some()
        {
            return Ok(());
        }
        let page = PageRequest { limit: Some(MAX_TRACED_VERSIONS), ..PageRequest::default() };
        let (moves, timeout) = (MoveTracing::Follow, self.timeout);
        let options = ReadOptions { moves, newest_first: true, timeout, ..ReadOptions::default() };
        let history = self.peer_view.run_online(self.drive.list_history(&current.path, page, options)).await?;
        let is_same_file = |version: &&VersionInfo| !version.deleted || version.file_id != current.file_id;
        let source_bases = history.versions.iter().take_while(is_same_file).find_map(|version| {
            let bases = self.bases.get_bases(caller.process, &version.file_id);
            bases.is_known_to_user(&version.etag).then(|| bases.qualify_etags(&version.file_id))
        });
        self.traced_etags.lock().insert(current.etag.clone(), ());
        if let Some(source_bases) = source_bases {
            self.update_file_bases(caller, current, |bases| bases.inherit_bases(source_bases, &current.file_id));
        }
        Ok(())
    }
}
