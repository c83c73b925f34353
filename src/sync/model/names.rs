//! The names with a special meaning in a synchronized directory.

use meshdrive_client::insert_label;
use meshdrive_client::lock_files::LockName;
use meshdrive_client::shapefile::{PART_COUNT, PartName};
use meshdrive_client::sqlite_files::Sidecar;

use crate::sync::model::keys::{Key, split_key};

/// The prefixes and suffixes of editors' backups and of unfinished downloads.
const TEMPORARY_PATTERNS: [(&str, &str); 6] =
    [("", "~"), ("", ".tmp"), ("", ".crdownload"), ("", ".sv$"), ("", ".ac$"), ("#", "#")];
/// The prefixes of the files that a file system or a library is writing, or has deleted while they are open.
const SYSTEM_FILE_PREFIXES: [&str; 3] = [".goutputstream-", ".fuse_hidden", ".nfs0"];
const DIRECTORY_METADATA_NAMES: [&str; 3] = ["thumbs.db", "desktop.ini", ".ds_store"];
const RESERVED_NAMES: [&str; 3] = ["lost+found", "$recycle.bin", "system volume information"];
const RESERVED_PREFIXES: [&str; 2] = [".trash-", ".meshdrive-partial-"];
/// The files and directories of a repository that only git writes, besides those such as `ORIG_HEAD` and `MERGE_MSG`.
const GIT_STATE_NAMES: [&str; 11] = [
    "head",
    "refs",
    "packed-refs",
    "reftable",
    "logs",
    "objects",
    "index",
    "shallow",
    "rebase-merge",
    "rebase-apply",
    "sequencer",
];
const CONFLICT_LABEL_START: &str = " (conflict by ";
const GIT_CONFLICT_LABEL_START: &str = ".conflict-by-";

/// Why a file is neither saved nor fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IgnoredKind {
    /// It has the name of a backup or an unfinished file. A user may have chosen that name too.
    Temporary,
    /// It marks a document as open.
    Lock,
    /// A file manager keeps previews or view settings in it, which end with the directory.
    DirectoryMetadata,
    /// A file system, a library or git uses it during an operation.
    System,
}

/// Returns whether a file or directory with `folded_name` belongs to the system, and is neither saved nor fetched.
pub fn is_reserved_name(folded_name: &str) -> bool {
    RESERVED_NAMES.contains(&folded_name) || RESERVED_PREFIXES.iter().any(|prefix| folded_name.starts_with(prefix))
}

/// Returns why a file at `key` is neither saved nor fetched, if it is not. A directory of that name is.
pub fn classify_ignored_file(key: &str) -> Option<IgnoredKind> {
    let name = split_key(key).1;
    let matches_pattern = |(prefix, suffix): &(&str, &str)| {
        name.strip_prefix(prefix).is_some_and(|remainder| remainder.ends_with(suffix))
    };
    if DIRECTORY_METADATA_NAMES.contains(&name) {
        Some(IgnoredKind::DirectoryMetadata)
    } else if SYSTEM_FILE_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
        || key.strip_suffix(".lock").is_some_and(is_git_state)
    {
        Some(IgnoredKind::System)
    } else if LockName::parse(name).is_some_and(|lock| !lock.is_ambiguous()) {
        Some(IgnoredKind::Lock)
    } else {
        TEMPORARY_PATTERNS.iter().any(matches_pattern).then_some(IgnoredKind::Temporary)
    }
}

/// Returns whether only git writes the file at `key`. It reads such a file under its lock, and keeps no copy between runs.
pub fn is_git_state(key: &str) -> bool {
    let is_state_name = |name: &str| {
        GIT_STATE_NAMES.contains(&name) || ["_head", "_msg", "_editmsg"].iter().any(|end| name.ends_with(end))
    };
    key.split_once(".git/").is_some_and(|(_, relative_key)| relative_key.split('/').any(is_state_name))
}

/// Returns the name or key of the database, if `name` has the suffix of a SQLite sidecar.
pub fn strip_sidecar_suffix(name: &str) -> Option<&str> {
    let database_name = Sidecar::ALL.iter().find_map(|sidecar| name.strip_suffix(sidecar.get_suffix()))?;
    Some(database_name).filter(|name| !name.is_empty() && !name.ends_with('/'))
}

/// Returns the part of a shapefile that `key` names, if any.
pub fn parse_shapefile_part(key: &str) -> Option<PartName> {
    PartName::parse(&key.parse().ok()?)
}

/// Returns every key that can belong to the unit of `key`. The first is the main file, which has the lease.
pub fn list_unit_keys(key: &str) -> Vec<Key> {
    if let Some(part) = parse_shapefile_part(key) {
        return (0..PART_COUNT).map(|index| part.create_path(index).to_string()).collect();
    }
    let can_be_database = |key: &&str| parse_shapefile_part(key).is_none() && strip_sidecar_suffix(key).is_none();
    match Some(strip_sidecar_suffix(key).unwrap_or(key)).filter(can_be_database) {
        Some(main_key) => {
            let suffixes = [""].into_iter().chain(Sidecar::ALL.map(Sidecar::get_suffix));
            suffixes.map(|suffix| format!("{main_key}{suffix}")).collect()
        }
        None => vec![key.to_owned()],
    }
}

/// Returns the name under which a refused edit of `name` is kept. The parts of a unit remain a unit.
pub fn create_conflict_name(name: &str, author_and_time: &str) -> String {
    let main_name = strip_sidecar_suffix(name).unwrap_or(name);
    insert_label(main_name, &format!("{CONFLICT_LABEL_START}{author_and_time})")) + &name[main_name.len()..]
}

/// As [`create_conflict_name`], for a file of git. It is a valid name of a reference, so a refused commit becomes a branch.
pub fn create_git_conflict_name(name: &str, author_and_time: &str) -> String {
    format!(
        "{name}{GIT_CONFLICT_LABEL_START}{}",
        author_and_time.replace(|character: char| !character.is_alphanumeric(), "-")
    )
}

/// Returns whether the name of `key` is that of a refused edit.
pub fn is_conflict_key(key: &str) -> bool {
    let name = split_key(key).1;
    name.contains(CONFLICT_LABEL_START) || name.contains(GIT_CONFLICT_LABEL_START) && key.contains(".git/")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_of_a_unit_gives_the_same_unit() {
        for key in ["a/roads.dbf", "a/b.gpkg-wal", "notes", "a/-wal", "a-wal-wal", "roads.shp-wal"] {
            let unit = list_unit_keys(key);
            assert!(unit.iter().any(|other| other == key), "{key}");
            assert!(unit.iter().all(|other| list_unit_keys(other) == unit), "{key}");
        }
    }

    #[test]
    fn only_temporary_and_lock_files_stay_local() {
        let is_ignored = |key| classify_ignored_file(key).is_some();
        assert!(
            ["a.txt~", "~$a.xlsx", ".~lock.a.ods#", "a.dwl", "thumbs.db", ".a.swp", ".git/index.lock"]
                .into_iter()
                .all(is_ignored)
        );
        assert!(
            !["cargo.lock", "a.bak", "#", "field-journal", ".gitignore", "a~/b", "index.lock"]
                .into_iter()
                .any(is_ignored)
        );
    }

    #[test]
    fn files_that_users_edit_in_a_repository_are_no_state_of_git() {
        assert!(
            [".git/head", "a/.git/refs/heads/config", "a.git/packed-refs", ".git/modules/b/index"]
                .into_iter()
                .all(is_git_state)
        );
        assert!(
            ![".git/config", ".git/hooks/pre-commit", "a.git/notes.txt", "refs/heads/main"]
                .into_iter()
                .any(is_git_state)
        );
    }
}
