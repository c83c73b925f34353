//! The names with a special meaning in a synchronized directory.

use crate::insert_label;
use crate::lock_files::LockName;
use crate::shapefile::{PART_COUNT, PartName};
use crate::sqlite_files::Sidecar;
use crate::sync::keys::Key;

/// The prefixes and suffixes of the files that editors, browsers, file managers and file systems keep for themselves.
const TEMPORARY_PATTERNS: [(&str, &str); 11] = [
    ("", "~"),
    ("", ".tmp"),
    ("", ".crdownload"),
    ("", ".sv$"),
    ("", ".ac$"),
    ("#", "#"),
    (".goutputstream-", ""),
    (".fuse_hidden", ""),
    (".nfs0", ""),
    (".trash-", ""),
    (".meshdrive-partial-", ""),
];
const SYSTEM_NAMES: [&str; 6] =
    ["thumbs.db", "desktop.ini", ".ds_store", "lost+found", "$recycle.bin", "system volume information"];
const CONFLICT_LABEL_START: &str = " (conflict by ";

/// Returns whether an entry with `folded_name` is neither saved nor fetched.
pub fn is_local_only(folded_name: &str) -> bool {
    let matches_pattern = |(prefix, suffix): &(&str, &str)| {
        folded_name.strip_prefix(prefix).is_some_and(|remainder| remainder.ends_with(suffix))
    };
    TEMPORARY_PATTERNS.iter().any(matches_pattern)
        || SYSTEM_NAMES.contains(&folded_name)
        || LockName::parse(folded_name).is_some_and(|lock| !lock.is_ambiguous())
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

/// Returns whether `name` is from [`create_conflict_name`].
pub fn is_conflict_name(name: &str) -> bool {
    name.contains(CONFLICT_LABEL_START)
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
        assert!(["a.txt~", "~$a.xlsx", ".~lock.a.ods#", "a.dwl", "thumbs.db", ".a.swp"].into_iter().all(is_local_only));
        assert!(!["cargo.lock", "a.bak", "#", "field-journal", ".gitignore"].into_iter().any(is_local_only));
    }
}
