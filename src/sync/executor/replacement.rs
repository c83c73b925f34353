//! Replaces the local files of a unit, although a program may open or save one at any moment.
//!
//! A check before a rename cannot rule that out. So each old file is only moved aside, and is checked again when no
//! program can open it any more. If it is in use or has changed, all files are put back.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use meshdrive_client::generate_idempotency_key;
use meshdrive_platform::{
    OpenBlocker, block_opens, copy_access, create_file, create_symlink, get_path_status, is_open_for_writing,
    remove_file, rename_no_replace, replace_file, sync_directory,
};
use tempfile::TempPath;

use super::Interruption;
use super::units::{Sharing, check_local_parts, check_sidecars, compute_local_hash};
use crate::sync::Part;
use crate::sync::local_entries::{inspect_sidecar, read_accessed_ns, read_stamp, reset_access_time};
use crate::sync::model::names::strip_sidecar_suffix;
use crate::sync::model::{ContentHash, Kind, Stamp};
use crate::transfer::partial_files::PARTIAL_PREFIX;

/// The new state of the part at `index`: a file, or none.
pub struct Replacement {
    pub index: usize,
    pub new_file: Option<TempPath>,
    /// The content that the pull has read at the path, and has found to be on the drive or in a conflict copy.
    pub old_hash: Option<ContentHash>,
    pub new_hash: Option<ContentHash>,
}

/// A fetched file before any program has used it.
#[derive(Clone, Copy)]
pub struct PlacedFile {
    pub stamp: Stamp,
    pub accessed_ns: Option<i64>,
    /// The access time of the old file after its replacement, unless a program still had it open.
    pub replaced_accessed_ns: Option<i64>,
}

struct Exchange<'a> {
    index: usize,
    part: &'a Part,
    new_file: Option<(TempPath, PlacedFile)>,
    /// Where the old file is while it is checked.
    backup_path: PathBuf,
    old_hash: Option<ContentHash>,
    new_hash: Option<ContentHash>,
}

fn create_temporary_path(part: &Part) -> PathBuf {
    part.local_path.with_file_name(format!("{PARTIAL_PREFIX}{}", generate_idempotency_key()))
}

/// Moves `new_path` to `path`, and what is at `path` to `backup_path`. Either file may be absent.
fn exchange_files(new_path: Option<&Path>, path: &Path, backup_path: Option<&Path>) -> io::Result<()> {
    match (new_path, backup_path) {
        (Some(new_path), Some(backup_path)) => replace_file(new_path, path, backup_path),
        (Some(new_path), None) => rename_no_replace(new_path, path),
        (None, Some(backup_path)) => rename_no_replace(path, backup_path),
        (None, None) => Ok(()),
    }
}

/// No program opens the temporary name `path`, so a write lease on it disturbs none, and finds the readers of all users.
fn check_displaced_file(path: &Path, expected: &Stamp, sharing: Sharing) -> Result<()> {
    let is_in_use = match sharing {
        _ if expected.is_symlink => false,
        Sharing::Readers => is_open_for_writing(path)?,
        Sharing::Exclusive => block_opens(path)?.is_open,
    };
    ensure!(!is_in_use, Interruption::OpenFile);
    ensure!(read_stamp(path)?.has_same_write(expected), Interruption::LocalChange);
    Ok(())
}

impl Exchange<'_> {
    fn get_old_stamp(&self) -> Option<&Stamp> {
        self.part.node.local.as_ref().map(|local| &local.stamp)
    }

    fn get_backup_path(&self) -> Option<&Path> {
        self.get_old_stamp().map(|_| &*self.backup_path)
    }

    fn apply_exchange(&self, label: &str) -> io::Result<()> {
        let path = &self.part.local_path;
        // A sidecar without data counts as absent.
        let is_absent_sidecar = strip_sidecar_suffix(&self.part.key).is_some() && self.get_old_stamp().is_none();
        if is_absent_sidecar && path.exists() && inspect_sidecar(path)?.is_none() {
            remove_file(path)?;
        }
        let result = exchange_files(self.new_file.as_ref().map(|(path, _)| &**path), path, self.get_backup_path());
        // Between the two renames of a system without an exchange, a program can create a file at `path`.
        if let Some(stamp) = self.get_old_stamp().filter(|_| result.is_err() && self.backup_path.exists()) {
            self.discard_file(&self.backup_path, stamp, self.old_hash, label)?;
        }
        result
    }

    fn check_old_file(&self, sharing: Sharing) -> Result<()> {
        self.get_old_stamp().map_or(Ok(()), |stamp| check_displaced_file(&self.backup_path, stamp, sharing))
    }

    fn read_old_accessed_ns(&self) -> Option<i64> {
        self.check_old_file(Sharing::Exclusive).ok().and_then(|()| read_accessed_ns(&self.backup_path))
    }

    fn revert_exchange(&self, label: &str) -> io::Result<()> {
        let displaced_path = create_temporary_path(self.part);
        let result = exchange_files(
            self.get_backup_path(),
            &self.part.local_path,
            self.new_file.as_ref().map(|_| &*displaced_path),
        );
        match (result, &self.new_file) {
            (Ok(()), Some((_, placed))) => self.discard_file(&displaced_path, &placed.stamp, self.new_hash, label),
            (Err(_), _) if self.get_old_stamp().is_some() => {
                rename_no_replace(&self.backup_path, &self.part.get_conflict_path(label))
            }
            (result, _) => result,
        }
    }

    /// Deletes the displaced file at `path` if it has no writer and its bytes have `hash`. Otherwise a program has reached
    /// it after all, and it is kept as a refused edit. An equal stamp proves nothing: some writes leave it as it was.
    fn discard_file(&self, path: &Path, stamp: &Stamp, hash: Option<ContentHash>, label: &str) -> io::Result<()> {
        let is_saved = check_displaced_file(path, stamp, Sharing::Readers).is_ok()
            && compute_local_hash(path, stamp).is_ok_and(|current_hash| Some(current_hash) == hash);
        if is_saved { remove_file(path) } else { rename_no_replace(path, &self.part.get_conflict_path(label)) }
    }
}

/// Applies all `replacements`, or none. Returns the new files by the index of their part.
///
/// It syncs the directory only before it deletes an old file.
pub fn replace_files(
    parts: &[Part],
    replacements: Vec<Replacement>,
    sharing: Sharing,
    conflict_label: &str,
) -> Result<BTreeMap<usize, PlacedFile>> {
    let (mut exchanges, mut blockers) = (Vec::new(), Vec::<OpenBlocker>::new());
    let is_atomic = replacements.len() == 1;
    check_local_parts(parts, sharing)?;
    for Replacement { index, new_file, old_hash, new_hash } in replacements {
        let describe_file = |path: TempPath| {
            let accessed_ns = reset_access_time(&path);
            read_stamp(&path).map(|stamp| (PlacedFile { stamp, accessed_ns, replaced_accessed_ns: None }, path))
        };
        let new_file = new_file.map(describe_file).transpose()?.map(|(placed, path)| (path, placed));
        // A program that opens a new part waits until the others are there too.
        if let Some((path, _)) = new_file.as_ref().filter(|(_, placed)| !is_atomic && !placed.stamp.is_symlink) {
            blockers.push(block_opens(path)?);
        }
        exchanges.push(Exchange {
            index,
            part: &parts[index],
            new_file,
            backup_path: create_temporary_path(&parts[index]),
            old_hash,
            new_hash,
        });
    }
    // Only a write lease finds the readers of other users. Until an exchange is reverted, they would open parts of two states.
    for part in
        parts.iter().filter(|part| !is_atomic && part.get_local_file().is_some_and(|local| !local.stamp.is_symlink))
    {
        ensure!(exchanges.is_empty() || !block_opens(&part.local_path)?.is_open, Interruption::OpenFile);
    }
    let mut applied_count = 0;
    let result = exchanges.iter().try_for_each(|exchange| {
        exchange.apply_exchange(conflict_label)?;
        applied_count += 1;
        exchange.check_old_file(sharing)
    });
    if let Err(error) = result.and_then(|()| check_sidecars(parts)) {
        let results = Vec::from_iter(
            exchanges[..applied_count].iter().rev().map(|exchange| exchange.revert_exchange(conflict_label)),
        );
        return Err(results.into_iter().find_map(Result::err).map_or(error, Into::into));
    }
    let mut placed_files = BTreeMap::new();
    for exchange in &exchanges {
        if let Some((_, placed)) = exchange.new_file {
            // The rename has changed the stamp. If a program has too, the earlier one makes the file count as edited.
            let stamp = read_stamp(&exchange.part.local_path).ok().filter(|stamp| stamp.has_same_write(&placed.stamp));
            let replaced_accessed_ns = exchange.read_old_accessed_ns();
            placed_files.insert(
                exchange.index,
                PlacedFile { stamp: stamp.unwrap_or(placed.stamp), replaced_accessed_ns, ..placed },
            );
        }
    }
    drop(blockers);
    if exchanges.iter().any(|exchange| exchange.get_old_stamp().is_some()) {
        sync_directory(parts[0].get_directory())?;
    }
    for exchange in &exchanges {
        if let Some(stamp) = exchange.get_old_stamp() {
            exchange.discard_file(&exchange.backup_path, stamp, exchange.old_hash, conflict_label)?;
        }
    }
    Ok(placed_files)
}

/// Makes a durable copy of each local file of `parts`, under the name of a refused edit. Returns the copies.
///
/// Renames would be quicker, but a crash between two would split the unit.
pub fn copy_to_conflict_paths(parts: &[Part], label: &str) -> Result<Vec<PathBuf>> {
    let mut copies = Vec::new();
    for part in parts {
        let Some(local) = part.node.local.as_ref().filter(|local| local.kind != Kind::Directory) else { continue };
        let copy_path = TempPath::try_from_path(create_temporary_path(part))?;
        if local.stamp.is_symlink {
            create_symlink(fs::read_link(&part.local_path)?.as_os_str().as_encoded_bytes(), &copy_path)?;
        } else {
            let mode = get_path_status(&part.local_path)?.mode.unwrap_or_default() | 0o600;
            let (mut original, mut copy) = (File::open(&part.local_path)?, create_file(&copy_path, 0o600)?);
            io::copy(&mut original, &mut copy)?;
            copy.set_modified(original.metadata()?.modified()?)?;
            copy_access(&part.local_path, &copy_path, mode)?;
            copy.sync_all()?;
        }
        copies.push((copy_path, part.get_conflict_path(label)));
    }
    check_local_parts(parts, Sharing::Readers)?;
    for (copy_path, kept_path) in &copies {
        rename_no_replace(copy_path, kept_path)?;
    }
    sync_directory(parts[0].get_directory())?;
    Ok(copies.into_iter().map(|(_, kept_path)| kept_path).collect())
}
