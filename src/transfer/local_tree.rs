//! Listing local trees as the drive will see them, where names compare without regard to letter case.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use meshdrive_core::interface::{DriveError, VersionInfo};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{get_mode, unescape_name};

use super::exclusions::ExcludedPaths;
use super::local_content::get_modified_ns;
use super::partial_files::is_partial_name;
use super::secrets::Secrets;
use crate::failure::create_usage_error;

/// The mode of a new directory from a system without modes.
const DEFAULT_MODE: u32 = 0o755;

/// What a transfer keeps of a directory.
#[derive(Clone, Copy)]
pub struct DirectoryAttributes {
    pub mode: u32,
    pub modified_ns: i64,
}

impl DirectoryAttributes {
    pub fn read_local(path: &Path) -> Result<Self> {
        let metadata = fs::metadata(path)?;
        let mode = get_mode(&metadata).unwrap_or(DEFAULT_MODE);
        Ok(Self { mode, modified_ns: get_modified_ns(&metadata).unwrap_or_default() })
    }
}

/// A local file, symbolic link or directory, and where to save it.
#[derive(Clone)]
pub struct UploadItem {
    /// Canonical, except for its last name.
    pub local_path: PathBuf,
    pub remote_path: DrivePath,
    pub is_symlink: bool,
}

impl UploadItem {
    /// Returns 0 if the file cannot be read.
    pub fn read_size(&self) -> u64 {
        fs::metadata(&self.local_path).map_or(0, |metadata| metadata.len())
    }
}

pub enum LocalEntry {
    File(UploadItem),
    Colliding(Collision),
    Directory {
        item: UploadItem,
        attributes: DirectoryAttributes,
        is_empty: bool,
    },
    /// A path that belongs to meshdrive itself, and the reason.
    Excluded(PathBuf, &'static str),
}

/// A local entry that has the same path on the drive as another.
pub struct Collision {
    pub item: UploadItem,
    other_path: PathBuf,
    /// Whether it is a file, and no other has exactly its spelling on the drive.
    is_eligible: bool,
    is_first: bool,
}

impl Collision {
    /// Returns whether this is the one entry to save: the one that the drive's `existing` file is named after, or else
    /// the first. Any other choice could replace what an earlier `put` saved from another file.
    pub fn is_selected(&self, existing: Option<&VersionInfo>) -> bool {
        let name = self.item.remote_path.iterate_names().next_back();
        self.is_eligible && existing.map_or(self.is_first, |info| info.path.iterate_names().next_back() == name)
    }

    pub fn into_error(self) -> anyhow::Error {
        let (local_path, other_path) = (self.item.local_path.display(), self.other_path.display());
        let detail = format!(
            "{local_path} is not saved: {other_path} has the same path on the drive, which ignores letter case and \
             Unicode normalization; rename one of them"
        );
        anyhow::Error::from(DriveError::PathConflict(detail)).context(self.item.remote_path)
    }
}

/// Yields each root and everything below it. An error concerns one entry, and the iteration continues after it.
pub struct LocalTree<'a> {
    secrets: &'a Secrets,
    excluded: &'a ExcludedPaths,
    /// Each element holds the local entries that have the same path on the drive.
    unvisited: Vec<Vec<UploadItem>>,
    ready: Vec<Result<LocalEntry>>,
    /// Where a drive is mounted below a root. Saving it could copy the drive into itself without end.
    mount_points: Vec<PathBuf>,
}

impl<'a> LocalTree<'a> {
    /// A symbolic link is followed only if it is one of `roots`.
    pub fn new(roots: Vec<Result<UploadItem>>, secrets: &'a Secrets, excluded: &'a ExcludedPaths) -> Self {
        let mut mount_points = list_drive_mount_points();
        mount_points.retain(|mount_point| roots.iter().flatten().all(|root| root.local_path != *mount_point));
        let mut tree = Self { secrets, excluded, unvisited: Vec::new(), ready: Vec::new(), mount_points };
        tree.enqueue_siblings(roots);
        tree
    }

    fn enqueue_siblings(&mut self, items: Vec<Result<UploadItem>>) {
        let mut group_indexes = BTreeMap::new();
        let mut groups: Vec<Vec<UploadItem>> = Vec::new();
        for item in items {
            match item.and_then(|item| self.excluded.check_reachable(&item.remote_path).map(|()| item)) {
                Ok(item) => {
                    let index = *group_indexes.entry(item.remote_path.fold()).or_insert(groups.len());
                    groups.resize_with(groups.len().max(index + 1), Vec::new);
                    if groups[index].iter().all(|other| other.local_path != item.local_path) {
                        groups[index].push(item);
                    }
                }
                Err(error) => self.ready.push(Err(error)),
            }
        }
        self.unvisited.extend(groups.into_iter().rev());
    }

    /// Directories with one path on the drive are merged.
    fn visit_group(&mut self, mut group: Vec<UploadItem>) {
        if group.iter().all(is_directory) {
            let mut children = Vec::new();
            for item in group {
                let entry = self.read_directory(item, &mut children);
                self.ready.push(entry);
            }
            self.enqueue_siblings(children);
        } else if group.len() == 1 {
            self.ready.extend(group.pop().map(|item| Ok(LocalEntry::File(item))));
        } else {
            group.sort_by(|left, right| left.local_path.cmp(&right.local_path));
            let get_name = |item: &UploadItem| item.remote_path.iterate_names().next_back().map(str::to_owned);
            for (index, item) in group.iter().enumerate() {
                let is_unique = group.iter().filter(|other| get_name(other) == get_name(item)).count() == 1;
                self.ready.push(Ok(LocalEntry::Colliding(Collision {
                    item: item.clone(),
                    other_path: group[(index + 1) % group.len()].local_path.clone(),
                    is_eligible: is_unique && !is_directory(item),
                    is_first: index == 0,
                })));
            }
        }
    }

    fn is_excluded(&self, entry: &fs::DirEntry, remote_parent: &DrivePath) -> bool {
        let find_path = || remote_parent.join(&unescape_name(&entry.file_name())?).ok();
        self.excluded.has_path_below(remote_parent)
            && find_path().is_some_and(|path| self.excluded.contains_path(&path))
    }

    fn read_directory(&mut self, item: UploadItem, children: &mut Vec<Result<UploadItem>>) -> Result<LocalEntry> {
        if self.mount_points.contains(&item.local_path) {
            return Ok(LocalEntry::Excluded(item.local_path, "a drive is mounted there"));
        }
        if self.secrets.is_private_directory(&item.local_path) {
            return Ok(LocalEntry::Excluded(item.local_path, "it holds private keys of meshdrive"));
        }
        let describe_failure = || format!("cannot read the directory {}", item.local_path.display());
        let attributes = DirectoryAttributes::read_local(&item.local_path).with_context(describe_failure)?;
        let mut is_empty = true;
        for entry in fs::read_dir(&item.local_path).with_context(describe_failure)? {
            let entry = entry.with_context(describe_failure)?;
            if is_partial_name(&entry.file_name()) && !entry.path().is_dir() {
                self.ready.push(Ok(LocalEntry::Excluded(entry.path(), "it is a partial download")));
            } else if !self.is_excluded(&entry, &item.remote_path) {
                is_empty = false;
                children.push(convert_entry(&entry, &item.remote_path));
            }
        }
        Ok(LocalEntry::Directory { item, attributes, is_empty })
    }
}

impl Iterator for LocalTree<'_> {
    type Item = Result<LocalEntry>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.ready.is_empty() {
            let group = self.unvisited.pop()?;
            self.visit_group(group);
        }
        self.ready.pop()
    }
}

/// Returns the source and the mount point of each mounted file system.
#[cfg(target_os = "linux")]
pub fn list_mounts() -> Vec<(String, PathBuf)> {
    let mounts = procfs::mounts().into_iter().flatten();
    // The library decodes the kernel's other escapes.
    mounts.map(|mount| (mount.fs_spec, mount.fs_file.replace("\\040", " ").into())).collect()
}

#[cfg(not(target_os = "linux"))]
pub fn list_mounts() -> Vec<(String, PathBuf)> {
    Vec::new()
}

pub fn list_drive_mount_points() -> Vec<PathBuf> {
    list_mounts().into_iter().filter(|(source, _)| source == "meshdrive").map(|(_, path)| path).collect()
}

fn is_directory(item: &UploadItem) -> bool {
    !item.is_symlink && item.local_path.is_dir()
}

pub fn convert_to_text(path: &Path) -> Result<&str> {
    path.to_str().ok_or_else(|| create_usage_error(format!("the name {path:?} is not UTF-8")))
}

pub fn convert_to_drive_name(local_name: &OsStr) -> Result<String> {
    let text = convert_to_text(local_name.as_ref())?;
    unescape_name(local_name)
        .ok_or_else(|| create_usage_error(format!("the name {text:?} is reserved on Windows: rename it")))
}

fn convert_entry(entry: &fs::DirEntry, remote_parent: &DrivePath) -> Result<UploadItem> {
    let local_path = entry.path();
    let convert = || {
        let remote_path = remote_parent.join(&convert_to_drive_name(&entry.file_name())?)?;
        let file_type = entry.file_type()?;
        if !(file_type.is_dir() || file_type.is_file() || file_type.is_symlink()) {
            return Err(anyhow!("it is not a file, directory or symbolic link"));
        }
        Ok(UploadItem { local_path: local_path.clone(), remote_path, is_symlink: file_type.is_symlink() })
    };
    convert().with_context(|| format!("cannot save {}", local_path.display()))
}
