//! Finds the files that only make sense together: a SQLite database with its sidecars, and the parts of a shapefile.

use std::collections::HashMap;

use meshdrive_core::path::DrivePath;

use crate::shapefile::PartName;
use crate::sqlite_files::Sidecar;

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
