//! The journal and the log beside a local SQLite database, and the spatial indexes beside a shapefile.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use meshdrive_client::shapefile::{FIRST_INDEX_PART, MAIN_PART, PART_COUNT, PartName};
use meshdrive_client::sqlite_files::{DATABASE_MAGIC, Sidecar};
use meshdrive_core::path::DrivePath;

/// A journal or log of a database. It need not exist on either side.
pub struct SidecarPaths {
    pub kind: Sidecar,
    pub remote_path: DrivePath,
    pub local_path: PathBuf,
}

/// Returns the paths of the files that SQLite would apply to the database at `remote_path` and `local_path`.
pub fn list_sidecars(remote_path: &DrivePath, local_path: &Path) -> Vec<SidecarPaths> {
    let create_paths = |kind: Sidecar| {
        Some(SidecarPaths {
            kind,
            remote_path: kind.create_path(remote_path)?,
            local_path: add_suffix(local_path, kind),
        })
    };
    [Sidecar::Journal, Sidecar::Log].into_iter().filter_map(create_paths).collect()
}

pub fn add_suffix(database_path: &Path, kind: Sidecar) -> PathBuf {
    let mut path = database_path.as_os_str().to_owned();
    path.push(kind.get_suffix());
    path.into()
}

pub fn is_database(path: &Path) -> bool {
    read_prefix(path, DATABASE_MAGIC.len()) == DATABASE_MAGIC
}

/// Returns the bytes that identify a sidecar, or none if `path` is not a readable regular file.
pub fn read_sidecar_prefix(path: &Path) -> Vec<u8> {
    read_prefix(path, 8)
}

fn read_prefix(path: &Path, length: usize) -> Vec<u8> {
    let mut prefix = Vec::new();
    if path.is_file() {
        File::open(path).and_then(|file| file.take(length as u64).read_to_end(&mut prefix)).ok();
    }
    prefix
}

/// Returns the paths of the spatial indexes on both sides, if `remote_path` is the `.shp` of a shapefile.
pub fn list_spatial_indexes(remote_path: &DrivePath, local_path: &Path) -> Vec<(DrivePath, PathBuf)> {
    list_shapefile_parts(remote_path, local_path).into_iter().skip(FIRST_INDEX_PART).collect()
}

/// As [`list_spatial_indexes`], for all parts.
pub fn list_shapefile_parts(remote_path: &DrivePath, local_path: &Path) -> Vec<(DrivePath, PathBuf)> {
    let Some(name) = PartName::parse(remote_path).filter(|name| name.index == MAIN_PART) else { return Vec::new() };
    let create_paths = |index| {
        let remote_path = name.create_path(index);
        let extension = remote_path.as_str().rsplit('.').next().unwrap_or_default();
        let uppercase_path = Some(local_path.with_extension(extension.to_uppercase())).filter(|path| path.exists());
        let local_path = uppercase_path.unwrap_or_else(|| local_path.with_extension(extension));
        (remote_path, local_path)
    };
    (0..PART_COUNT).map(create_paths).collect()
}
