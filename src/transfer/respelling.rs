//! Renames the local copies whose names have changed on the drive only in letter case.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meshdrive_core::path::{DrivePath, fold_name};
use meshdrive_platform::{rename_no_replace, unescape_name};

use crate::base_versions::BaseVersionStore;
use crate::copy_records::CopyRecords;

pub struct Respeller<'a> {
    bases: &'a BaseVersionStore,
    records: &'a CopyRecords,
    /// The entries of each local directory that has been read, by their folded names.
    directories: HashMap<PathBuf, HashMap<String, PathBuf>>,
}

impl<'a> Respeller<'a> {
    pub fn new(bases: &'a BaseVersionStore, records: &'a CopyRecords) -> Self {
        Self { bases, records, directories: HashMap::new() }
    }

    /// If `local_path` is missing, renames to it the copy of `remote_path` that an earlier transfer spelled differently.
    pub fn respell_copy(&mut self, remote_path: &DrivePath, local_path: &Path) -> Result<()> {
        let (Some(directory), Some((_, name)), Err(_)) =
            (local_path.parent(), remote_path.split_last(), local_path.symlink_metadata())
        else {
            return Ok(());
        };
        let entries = self
            .directories
            .entry(directory.to_owned())
            .or_insert_with(|| list_entries(directory).map(|(name, path)| (fold_name(&name), path)).collect());
        if let Some(old_path) = entries.remove(&fold_name(name))
            && self.records.get_record(remote_path, &old_path)?.modes.is_some()
        {
            rename_no_replace(&old_path, local_path)
                .with_context(|| format!("cannot rename {}", old_path.display()))?;
            self.move_records(remote_path, &old_path, local_path)?;
        }
        Ok(())
    }

    fn move_records(&self, remote_path: &DrivePath, old_path: &Path, new_path: &Path) -> Result<()> {
        if let Some(base) = self.bases.get_base(remote_path, old_path)? {
            self.bases.set_base(remote_path, new_path, &base)?;
            self.bases.remove_base(remote_path, old_path)?;
        }
        self.records.move_records(remote_path, old_path, new_path)?;
        if new_path.symlink_metadata()?.is_dir() {
            for (name, path) in list_entries(new_path) {
                if let (Ok(remote_path), Some(local_name)) = (remote_path.join(&name), path.file_name()) {
                    self.move_records(&remote_path, &old_path.join(local_name), &path)?;
                }
            }
        }
        Ok(())
    }
}

/// Yields the name on the drive and the local path of each readable entry.
fn list_entries(directory: &Path) -> impl Iterator<Item = (String, PathBuf)> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((unescape_name(&entry.file_name())?, entry.path())))
}
