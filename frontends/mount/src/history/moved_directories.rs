//! The user's own renames of directories. A new file at a path that such a rename has vacated takes the place of the file
//! that it has moved, as in `mv job old; cp -r ~/job job; rm -r old`.

use meshdrive_core::interface::{Consistency, DriveResult, FileKind, PageRequest, ReadOptions};
use meshdrive_core::path::DrivePath;

use super::CallerHistory;

/// The row that counts the renames, and so orders them.
const MOVE_COUNT_KEY: &str = "move-count";
/// A tree with more directories than this is presumed to have a colleague's file.
const MAX_SEARCHED_DIRECTORIES: usize = 8;

/// A rename that has vacated one of the directories above a path. Its row has the form `NUMBER:DIRECTORY_ID`.
pub(super) struct DirectoryMove {
    key_index: usize,
    number: u64,
    /// `None` if the directory had only the user's own saves, which a new file cannot make a colleague lose.
    directory_id: Option<String>,
}

impl CallerHistory {
    /// Returns the user's last rename of a directory away from a path with one of `path_keys`.
    pub(super) fn find_last_move(&self, path_keys: &[String]) -> Option<DirectoryMove> {
        let moves = path_keys.iter().enumerate().filter_map(|(key_index, key)| {
            let note = self.get_note(&format!("moved-{key}"))?;
            // Earlier releases stored neither part.
            let (number, id) = note.split_once(':').unwrap_or_default();
            Some(DirectoryMove {
                key_index,
                number: number.parse().unwrap_or(0),
                directory_id: (!id.is_empty()).then(|| id.to_owned()),
            })
        });
        moves.max_by_key(|directory_move| directory_move.number)
    }

    /// Records that the user renamed the directory with `directory_id` away from `path`.
    pub fn record_directory_move(&self, path: &DrivePath, directory_id: &str) {
        let number = self.get_note(MOVE_COUNT_KEY).and_then(|text| text.parse::<u64>().ok()).unwrap_or(0) + 1;
        self.set_note(MOVE_COUNT_KEY, Some(&number.to_string()));
        self.set_move(path, number, directory_id);
        self.lineage.clear_directory_paths();
    }

    fn set_move(&self, path: &DrivePath, number: u64, directory_id: &str) {
        let key = self.derive_path_keys(path).pop().unwrap_or_default();
        self.set_note(&format!("moved-{key}"), Some(&format!("{number}:{directory_id}")));
    }

    /// Records if the rename of `from` that has just ended has moved only the user's own saves. The next use of a name such
    /// as `new` is then not judged by what colleagues later do to those files.
    pub async fn inspect_directory_move(&self, from: &DrivePath, to: &DrivePath, directory_id: &str) {
        let find_number = || {
            let last_move = self.find_last_move(&self.derive_path_keys(from))?;
            (last_move.directory_id.as_deref() == Some(directory_id)).then_some(last_move.number)
        };
        if self.has_only_own_saves(to, directory_id).await == Ok(true)
            && let Some(number) = find_number()
        {
            self.set_move(from, number, "");
        }
    }

    async fn has_only_own_saves(&self, path: &DrivePath, directory_id: &str) -> DriveResult<bool> {
        let options = ReadOptions { consistency: Consistency::Latest, timeout: self.timeout, ..ReadOptions::default() };
        let mut directories = vec![(path.clone(), directory_id.to_owned())];
        for _ in 0..MAX_SEARCHED_DIRECTORIES {
            let Some((path, directory_id)) = directories.pop() else { return Ok(true) };
            let page = self.drive.list_directory(&path, PageRequest::default(), options).await?;
            if page.next_cursor.is_some() {
                return Ok(false);
            }
            for entry in page.entries {
                let is_saved =
                    |etag: String| self.store.get_user_bases(&entry.file_id.to_string()).get_last_etag() == Some(&etag);
                match (entry.kind, &entry.directory_id) {
                    _ if entry.file_id.get_directory().to_string() != directory_id => return Ok(false),
                    (FileKind::Directory, Some(id)) => directories.push((path.join(&entry.name)?, id.clone())),
                    _ if entry.peer == self.own_peer && entry.etag.map(String::from).is_some_and(is_saved) => {}
                    _ => return Ok(false),
                }
            }
        }
        Ok(directories.is_empty())
    }

    /// Returns where `path` has gone with a directory that the user renamed. With `is_directory`, that can be `path` itself.
    pub(super) async fn find_moved_path(&self, path: &DrivePath, is_directory: bool) -> DriveResult<Option<DrivePath>> {
        let keys = self.derive_path_keys(path);
        let last_move = self.find_last_move(&keys[..keys.len() - usize::from(!is_directory)]);
        let Some(DirectoryMove { key_index: index, directory_id: Some(id), .. }) = last_move else { return Ok(None) };
        let Some(directory) = self.lineage.locate_directory(&id, path).await? else { return Ok(None) };
        let moved_path = path.iterate_names().skip(index + 1).try_fold(directory, |parent, name| parent.join(name));
        Ok(moved_path.ok().filter(|moved_path| moved_path.fold() != path.fold()))
    }

    /// Returns where the entries are of the directory that the user has removed from `path` or renamed away from it.
    pub async fn find_displaced_directory(&self, path: &DrivePath) -> DriveResult<Option<DrivePath>> {
        match self.lineage.find_last_entry(path).await? {
            Some(deletion) if deletion.peer != self.own_peer => Ok(None),
            Some(deletion) if !self.lineage.is_renamed(&deletion).await? => Ok(Some(path.clone())),
            _ => self.find_moved_path(path, true).await,
        }
    }
}
