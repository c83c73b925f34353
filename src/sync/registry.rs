//! The pairs of directories that this user synchronizes. Each local file may belong to only one.
//!
//! Two processes that share a file would each take the other's fetches for edits, and copy them to another path.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{create_private_directory, open_directory_lock, try_lock_file};
use serde::{Deserialize, Serialize};

use super::roots::Roots;
use super::store::{PROCESS_LOCK_NAME, Store};
use crate::failure::create_usage_error;

const REGISTRATION_NAME: &str = "roots.json";

#[derive(Serialize, Deserialize)]
struct Registration {
    drive_id: String,
    local: PathBuf,
    remote: DrivePath,
    excluded_keys: Vec<String>,
}

/// Returns the two paths on the drive of a local directory that both `first` and `second` synchronize, if there is one.
/// The paths are folded, and end with `/` unless they are the root.
fn find_shared_paths(first: &Roots, second: &Roots) -> Option<[String; 2]> {
    [(first, second), (second, first)].into_iter().find_map(|(outer, inner)| {
        let key = outer.find_local_key(&inner.local).filter(|key| !outer.is_excluded(key))?;
        let join_names = |path: &str| -> String {
            path.split('/').filter(|name| !name.is_empty()).map(|name| format!("{name}/")).collect()
        };
        Some([join_names(&format!("{}/{key}", outer.remote.fold())), join_names(&inner.remote.fold())])
    })
}

/// Fails if `roots` and `other` synchronize the same local files.
pub fn check_disjoint_roots(roots: &Roots, other: &Roots) -> Result<()> {
    find_shared_paths(roots, other).map_or(Ok(()), |_| Err(create_overlap_error(roots, other, "")))
}

fn create_overlap_error(roots: &Roots, other: &Roots, further_remedy: &str) -> anyhow::Error {
    let remedy = if roots.local == other.local { "" } else { ", or exclude the inner one from the outer" };
    create_usage_error(format!(
        "cannot synchronize {} with /{}: it shares files with {}, which is synchronized with /{}; choose another local directory{remedy}{further_remedy}",
        roots.local.display(),
        roots.remote,
        other.local.display(),
        other.remote,
    ))
}

/// Fails if the pair whose state is in `directory` shares files with `roots`, and either runs, or would make passes in
/// turns copy a directory into itself.
fn check_registration(directory: &Path, drive_id: &str, roots: &Roots) -> Result<()> {
    let read_registration = || serde_json::from_slice(&fs::read(directory.join(REGISTRATION_NAME)).ok()?).ok();
    let Some(Registration { drive_id: other_drive_id, local, remote, excluded_keys }) = read_registration() else {
        return Ok(());
    };
    let other = Roots::new(local, remote, excluded_keys);
    let Some([first, second]) = find_shared_paths(roots, &other) else { return Ok(()) };
    let lock_result =
        File::options().write(true).open(directory.join(PROCESS_LOCK_NAME)).map(|file| try_lock_file(&file));
    let is_recursive = first != second && (first.starts_with(&second) || second.starts_with(&first));
    if matches!(lock_result, Ok(Err(TryLockError::WouldBlock))) {
        Err(create_overlap_error(roots, &other, ", or stop that process"))
    } else if is_recursive && other_drive_id == drive_id && other.local.exists() {
        Err(create_overlap_error(roots, &other, &format!(", or end that pair by deleting {}", directory.display())))
    } else {
        Ok(())
    }
}

/// Registers `roots` and opens their state in `directory`. Returns `None` if another process has it open.
pub fn open_registered_store(directory: &Path, drive_id: &str, roots: &Roots) -> Result<Option<Store>> {
    let parent = directory.parent().context("the state directory has no parent")?;
    let describe_failure = || format!("cannot open the synchronization state in {}", parent.display());
    create_private_directory(parent).with_context(describe_failure)?;
    let lock = open_directory_lock(parent).with_context(describe_failure)?;
    lock.lock().with_context(describe_failure)?;
    for entry in fs::read_dir(parent).with_context(describe_failure)? {
        let other_directory = entry?.path();
        if other_directory != directory {
            check_registration(&other_directory, drive_id, roots)?;
        }
    }
    let Some(store) = Store::open(directory)? else { return Ok(None) };
    let Roots { local, remote, excluded_keys, .. } = roots.clone();
    let local = local.to_string_lossy().into_owned().into();
    let registration = Registration { drive_id: drive_id.to_owned(), local, remote, excluded_keys };
    fs::write(directory.join(REGISTRATION_NAME), serde_json::to_vec(&registration)?).with_context(describe_failure)?;
    Ok(Some(store))
}
