//! Private, durable files and directories.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, bail};
use meshdrive_platform::{create_file, get_mode, open_directory_lock, rename_file, set_mode, sync_directory};

/// An operator may share a secret with a group, but not with everyone.
pub(crate) const OTHER_USERS_MODE: u32 = 0o007;

const DIRECTORY_MODE: u32 = 0o700;

pub(crate) const SECRET_MODE: u32 = 0o600;

/// The exclusive lock of a data directory.
pub(crate) struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing the file is not enough: a child that another thread has forked shares the lock until its `exec`.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// Takes the exclusive lock, which the operating system releases when the process ends.
pub(crate) fn lock_directory(path: &Path) -> Result<DirectoryLock> {
    let directory = open_directory_lock(path).with_context(|| format!("cannot open {}", path.display()))?;
    match directory.try_lock() {
        Ok(()) => Ok(DirectoryLock(directory)),
        Err(TryLockError::WouldBlock) => {
            bail!("the data directory {} is locked: it is already in use by another meshdrive process", path.display())
        }
        Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
    }
}

/// Creates `path` and its missing parents for this user only, durably.
pub(crate) fn create_private_directory(path: &Path) -> Result<()> {
    let create_directory = || {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        meshdrive_platform::create_private_directory(&path)?;
        path.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
    };
    create_directory().with_context(|| format!("cannot create the directory {}", path.display()))
}

/// Replaces the file `name` in `directory` atomically and durably.
pub fn write_file(directory: &Path, name: &str, mode: u32, content: &[u8]) -> Result<()> {
    let path = directory.join(name);
    let replace_file = || {
        let mut file = tempfile::Builder::new().make_in(directory, |path| create_file(path, mode))?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        rename_file(file.path(), &path)?;
        sync_directory(directory)
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Makes `directory` private if it is open to all users, as one that existed before the provisioning may be.
pub(crate) fn restrict_directory(directory: &Path) {
    let mode = fs::metadata(directory).ok().as_ref().and_then(get_mode).unwrap_or(DIRECTORY_MODE);
    if mode & OTHER_USERS_MODE != 0
        && let Err(error) = set_mode(directory, DIRECTORY_MODE)
    {
        tracing::warn!(
            "cannot change the mode of {} from {mode:o} to {DIRECTORY_MODE:o}: {error}",
            directory.display()
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_lock_is_released_although_its_descriptor_has_a_duplicate() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let lock = lock_directory(directory.path())?;
        let _duplicate = lock.0.try_clone()?;
        assert!(lock_directory(directory.path()).is_err());
        drop(lock);
        lock_directory(directory.path()).map(drop)
    }
}
