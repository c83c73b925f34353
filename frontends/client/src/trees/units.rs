//! Finds the files that only make sense together: a SQLite database with its sidecars, and the parts of a shapefile.

use std::collections::HashMap;

use futures::TryStreamExt;
use futures::future::{try_join, try_join_all};
use meshdrive_core::interface::{DirectoryEntry, Drive, DriveError, DriveResult, FileKind, ReadOptions, TreeEntry};
use meshdrive_core::path::DrivePath;

use super::restores::convert_version;
use super::walk::get_version;
use crate::ignore_absence;
use crate::shapefile::{MAIN_PART, PART_COUNT, PartName};
use crate::sqlite_files::{DATABASE_MAGIC, Sidecar, has_sidecar_prefix};

const SIDECAR_PREFIX_BYTES: u64 = 8;

/// Returns the paths that the other parts have if `main_path` is the main file of a unit.
pub fn list_part_paths(main_path: &DrivePath) -> Vec<DrivePath> {
    list_paths_by_kind(main_path).into_iter().flatten().collect()
}

/// As [`list_part_paths`], with one element for each kind of part. It is `None` if that path would be too long.
fn list_paths_by_kind(main_path: &DrivePath) -> Vec<Option<DrivePath>> {
    match PartName::parse(main_path) {
        Some(name) if name.index == MAIN_PART => (1..PART_COUNT).map(|index| Some(name.create_path(index))).collect(),
        None if Sidecar::parse_path(main_path).is_none() => {
            Sidecar::ALL.iter().map(|sidecar| sidecar.create_path(main_path)).collect()
        }
        _ => Vec::new(),
    }
}

/// Returns the file, if there is one, at each of `paths`.
async fn find_files(
    drive: &dyn Drive,
    paths: Vec<Option<DrivePath>>,
    options: ReadOptions,
) -> DriveResult<Vec<Option<TreeEntry>>> {
    let lookups = paths.into_iter().map(|path| async move {
        let Some(path) = path else { return Ok(None) };
        let info = ignore_absence(drive.get_info(&path, options).await)?.filter(|info| info.kind == FileKind::File);
        Ok(info.map(|info| {
            let (path, member) = (info.path.clone(), info.member.clone());
            TreeEntry { path, entry: DirectoryEntry { member, ..convert_version(info) } }
        }))
    });
    try_join_all(lookups).await
}

/// One kind of part, beside the source and the destination of a main file.
pub(super) struct PartPair {
    /// Its path beside the destination.
    pub path: DrivePath,
    pub source: Option<TreeEntry>,
    pub existing: Option<TreeEntry>,
}

/// Returns the pairs that have a file on either side. Fails if a sidecar of `source` can have no name beside `destination`.
pub(super) async fn find_part_pairs(
    drive: &dyn Drive,
    [source, destination]: [&DrivePath; 2],
    options: ReadOptions,
) -> DriveResult<Vec<PartPair>> {
    let (mut source_paths, paths) = (list_paths_by_kind(source), list_paths_by_kind(destination));
    // With another extension, as in `roads.shp.bak`, the copy is no part of a unit of that kind.
    if source_paths.len() != paths.len() {
        source_paths = vec![None; paths.len()];
    }
    let (sources, existing_parts) =
        try_join(find_files(drive, source_paths, options), find_files(drive, paths.clone(), options)).await?;
    let mut pairs = Vec::new();
    for ((path, part), existing) in paths.into_iter().zip(sources).zip(existing_parts) {
        match (path, part) {
            (Some(path), source) if source.is_some() || existing.is_some() => {
                pairs.push(PartPair { path, source, existing });
            }
            (None, Some(TreeEntry { path, entry })) => {
                let database = convert_version(drive.get_info(source, options).await?);
                if is_stored_sidecar(drive, vec![(source, &database)], vec![(&path, &entry)], options).await? {
                    let detail = format!("{path} belongs to this database, and its new name would be too long");
                    return Err(DriveError::InvalidRequest(detail));
                }
            }
            _ => {}
        }
    }
    Ok(pairs)
}

/// Returns at most the first `length` bytes of the version `entry` at `path`, or `None` unless that is a regular file.
async fn read_prefix(
    drive: &dyn Drive,
    (path, entry): (&DrivePath, &DirectoryEntry),
    length: u64,
    options: ReadOptions,
) -> DriveResult<Option<Vec<u8>>> {
    if entry.kind != FileKind::File || entry.symlink {
        return Ok(None);
    }
    let options = ReadOptions { file_key: Some(entry.file_id.0), version: Some(get_version(entry)?), ..options };
    let reader = drive.open_file(path, options).await?;
    let length = length.min(reader.get_info().size);
    if length == 0 {
        return Ok(Some(Vec::new()));
    }
    Ok(Some(reader.read_range(0..length, options.timeout).await?.try_collect::<Vec<_>>().await?.concat()))
}

/// Returns whether any of `databases` is a SQLite database, and any of `sidecars` has the content of a sidecar. A name
/// such as `field-journal` does not make a file a part of `field`.
pub(super) async fn is_stored_sidecar(
    drive: &dyn Drive,
    databases: Vec<(&DrivePath, &DirectoryEntry)>,
    sidecars: Vec<(&DrivePath, &DirectoryEntry)>,
    options: ReadOptions,
) -> DriveResult<bool> {
    let mut has_database = false;
    for file in databases {
        has_database = has_database || has_database_prefix(drive, file, options).await?;
    }
    for file in sidecars.into_iter().take_while(|_| has_database).collect::<Vec<_>>() {
        if read_prefix(drive, file, SIDECAR_PREFIX_BYTES, options)
            .await?
            .is_some_and(|prefix| has_sidecar_prefix(&prefix))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn has_database_prefix(
    drive: &dyn Drive,
    file: (&DrivePath, &DirectoryEntry),
    options: ReadOptions,
) -> DriveResult<bool> {
    Ok(read_prefix(drive, file, DATABASE_MAGIC.len() as u64, options).await?.as_deref() == Some(DATABASE_MAGIC))
}

/// Returns whether the drive has a SQLite database at `path`.
pub async fn is_stored_database(drive: &dyn Drive, path: &DrivePath, options: ReadOptions) -> DriveResult<bool> {
    match ignore_absence(drive.get_info(path, options).await)? {
        Some(info) => has_database_prefix(drive, (path, &convert_version(info)), options).await,
        None => Ok(false),
    }
}

/// Groups `items` into units. The main file is the first of each group.
///
/// `is_sidecar` gets a database, an item with the name of one of its sidecars, and the kind of that name.
pub fn group_by_unit<T>(
    items: Vec<T>,
    get_path: impl Fn(&T) -> &DrivePath,
    is_sidecar: impl Fn(&T, &T, Sidecar) -> bool,
) -> Vec<Vec<T>> {
    let indexes: HashMap<_, _> = items.iter().enumerate().map(|(index, item)| (get_path(item).fold(), index)).collect();
    let find_main_index = |item: &T| match Sidecar::parse_path(get_path(item)) {
        Some((path, kind)) => indexes.get(&path.fold()).filter(|index| {
            // The main file of a unit is no part of another.
            let path = get_path(&items[**index]);
            Sidecar::parse_path(path).is_none()
                && PartName::parse(path).is_none()
                && is_sidecar(&items[**index], item, kind)
        }),
        None => indexes.get(&PartName::parse(get_path(item))?.key),
    };
    let main_indexes = Vec::from_iter(items.iter().map(|item| find_main_index(item).copied()));
    let mut units = Vec::from_iter(items.iter().map(|_| Vec::new()));
    for ((index, item), main_index) in items.into_iter().enumerate().zip(main_indexes) {
        match main_index.filter(|main_index| *main_index != index) {
            Some(main_index) => units[main_index].push(item),
            None => units[index].insert(0, item),
        }
    }
    units.retain(|unit| !unit.is_empty());
    units
}
