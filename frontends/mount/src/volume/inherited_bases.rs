//! Carries the bases of a file to the file that succeeds it: after a rename, and after the replacement of a directory
//! above it. Both give a path another file ID.

use meshdrive_client::shapefile::PartName;
use meshdrive_client::{Bases, FileBases};
use meshdrive_core::codec::truncate_hash;
use meshdrive_core::interface::{DriveResult, MoveTracing, PageRequest, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::Volume;
use super::bases::is_repository_change;
use super::renaming::get_folded_name;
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
    pub(super) fn get_inherited_bases(
        &self,
        caller: Caller,
        path: &DrivePath,
        file_id: &str,
        current_etag: Option<&str>,
    ) -> FileBases {
        let mut bases = self.bases.get_bases(caller.process, file_id);
        let (mut path_bases, (key, is_original)) = (self.get_path_bases(caller, path), self.create_path_key(path));
        if path_bases.user.get_last_etag().is_none() && is_original {
            path_bases = self.get_format_3_bases(caller, path);
        }
        let is_new_to_user = bases.user == Bases::default();
        bases.inherit_bases(path_bases, file_id);
        // The user has renamed the directory of the file that they know. Whether they are still editing that is unknown.
        // A shapefile's part is still refused, because no comparison covers the parts that a save leaves alone.
        if let Some(etag) = current_etag
            && is_new_to_user
            && PartName::parse(path).is_none()
            && !is_original
            && self.bases.get_user_bases(&key).get_last_etag().is_none()
        {
            bases.add_possible_base(etag);
        }
        bases
    }

    pub(super) fn update_file_bases(&self, caller: Caller, version: &VersionInfo, update: impl FnOnce(&mut FileBases)) {
        let (path_bases, mut updated_bases) = (self.get_path_bases(caller, &version.path), FileBases::default());
        self.bases.update_bases(caller.process, &version.file_id.to_string(), |bases| {
            bases.inherit_bases(path_bases, &version.file_id.to_string());
            update(bases);
            updated_bases = bases.qualify_etags(&version.file_id.to_string());
        });
        if updated_bases.user.get_last_etag().is_some() {
            let (key, _) = self.create_path_key(&version.path);
            self.bases.update_bases(caller.process, &key, |bases| *bases = updated_bases);
        }
    }

    /// Gives `current`, unless the user has saved it, the bases that they have for a name from which a colleague renamed it.
    pub(super) async fn inherit_renamed_bases(&self, caller: Caller, current: &VersionInfo) -> DriveResult<()> {
        if self.traced_etags.lock().contains_key(&current.etag)
            || is_repository_change(caller, &current.path)
            || self.get_judged_bases(caller, current).user.has_save_or_inherited_base()
        {
            return Ok(());
        }
        let versions = self.list_recent_versions(current, MoveTracing::Follow).await?;
        let is_same_file = |version: &&VersionInfo| !version.deleted || version.file_id != current.file_id;
        let sources = versions.iter().take_while(is_same_file).filter(|version| version.file_id != current.file_id);
        let source_bases = sources.filter(|version| !version.deleted).find_map(|version| {
            let candidates = [
                (self.bases.get_bases(caller.process, &version.file_id.to_string()), false),
                (self.get_removed_file_bases(&version.file_id.to_string()), true),
            ];
            let (bases, is_erased) =
                candidates.into_iter().find(|(bases, _)| bases.is_known_to_user(&version.etag.to_string()))?;
            Some((bases.qualify_etags(&version.file_id.to_string()), is_erased))
        });
        self.traced_etags.lock().insert(current.etag, ());
        if let Some((source_bases, is_erased)) = source_bases {
            self.update_file_bases(caller, current, |bases| {
                bases.merge_bases(source_bases, &current.file_id.to_string());
                if is_erased {
                    bases.add_possible_base(&current.etag.to_string());
                }
            });
        }
        Ok(())
    }

    /// A rotation or a backup replaces the earlier one from the same name, and is no edit of it. So `replaced` loses the
    /// bases that it has from the name of `moved`, unless a colleague has edited it under its new name.
    pub(super) async fn remove_rotated_bases(
        &self,
        caller: Caller,
        moved: &VersionInfo,
        replaced: &VersionInfo,
    ) -> DriveResult<()> {
        let remove_bases = |bases: &mut FileBases| {
            bases.remove_inherited_bases(&moved.file_id.to_string(), &replaced.etag.to_string())
        };
        let bases = self.get_judged_bases(caller, replaced);
        let mut remaining_bases = bases.clone();
        remove_bases(&mut remaining_bases);
        let is_inherited = remaining_bases != bases;
        // The user's save under the old name has erased their reads of it.
        let may_be_erased = !bases.user.has_save_or_inherited_base()
            && self.bases.get_user_bases(&moved.file_id.to_string()).has_ever_read();
        // Users who take turns each rename the other's version over their own earlier backup.
        let may_be_backup =
            moved.peer != self.lease_records.own_peer && bases.find_older_base(&replaced.etag.to_string()).is_some();
        if !is_inherited && !may_be_erased && !may_be_backup {
            return Ok(());
        }
        let versions = self.list_recent_versions(replaced, MoveTracing::Link).await?;
        let is_arrival = |version: &VersionInfo| {
            version.moved_from.as_ref().is_some_and(|path| get_folded_name(path) == get_folded_name(&moved.path))
        };
        let is_colleagues_edit = |pair: &[VersionInfo]| {
            pair[0].peer != self.lease_records.own_peer && pair[0].content_id != pair[1].content_id
        };
        let is_edited = versions.windows(2).take_while(|pair| !is_arrival(&pair[0])).any(is_colleagues_edit);
        let arrival = versions.iter().find(|version| is_arrival(version));
        self.update_file_bases(caller, replaced, |bases| match (is_edited, arrival) {
            (true, _) if is_inherited => bases.add_possible_base(&replaced.etag.to_string()),
            (true, Some(arrival)) if may_be_erased => {
                bases.user.record_read(&arrival.etag.to_string());
                bases.add_possible_base(&replaced.etag.to_string());
            }
            (false, Some(_)) if may_be_backup && !is_inherited => bases.add_possible_base(&replaced.etag.to_string()),
            (false, _) => remove_bases(bases),
            (true, _) => {}
        });
        Ok(())
    }

    /// Returns whether only colleagues have written `moved` since its creation, and `replaced` is its unchanged predecessor
    /// at the same path. The rename of one over the other then carries no edit of the user, whatever they have read.
    pub(super) async fn is_rotation_of_colleagues_file(
        &self,
        caller: Caller,
        moved: &VersionInfo,
        replaced: &VersionInfo,
    ) -> DriveResult<bool> {
        let bases = self.get_judged_bases(caller, replaced);
        let has_other_base = bases.has_saved_other_version(&replaced.etag.to_string())
            || bases.find_older_base(&replaced.etag.to_string()).is_some();
        if !has_other_base || moved.peer == self.lease_records.own_peer {
            return Ok(false);
        }
        let is_predecessor = |version: &VersionInfo| {
            version.etag == replaced.etag
                && version.moved_from.as_ref().is_some_and(|path| path.fold() == moved.path.fold())
        };
        if !self.list_recent_versions(replaced, MoveTracing::Link).await?.iter().any(is_predecessor) {
            return Ok(false);
        }
        let versions = self.list_recent_versions(moved, MoveTracing::Link).await?;
        let is_colleagues_write = |version: &&VersionInfo| {
            !version.deleted && version.peer != self.lease_records.own_peer && version.moved_from.is_none()
        };
        let earlier_version = versions.iter().find(|version| !is_colleagues_write(version));
        Ok(earlier_version
            .is_some_and(|version| version.moved_to.as_ref().is_some_and(|path| path.fold() == replaced.path.fold())))
    }

    /// Returns the last versions at the path of `current`, newest first.
    async fn list_recent_versions(&self, current: &VersionInfo, moves: MoveTracing) -> DriveResult<Vec<VersionInfo>> {
        let page = PageRequest { limit: Some(MAX_TRACED_VERSIONS), ..PageRequest::default() };
        let options = ReadOptions { moves, newest_first: true, timeout: self.timeout, ..ReadOptions::default() };
        Ok(self.peer_view.run_online(self.drive.list_history(&current.path, page, options)).await?.versions)
    }
}
