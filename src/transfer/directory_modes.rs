//! Creating the directories of a tree on either side, with their permission bits and modification times.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use filetime::FileTime;
use meshdrive_client::retry_write;
use meshdrive_client::trees::is_volume_root;
use meshdrive_core::interface::{Attributes, Drive, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{HAS_MODES, create_directory, read_umask, set_mode};
use parking_lot::Mutex;

use super::local_tree::{DirectoryAttributes, UploadItem};
use super::partial_files::remove_abandoned_files;
use crate::copy_records::{CopyRecords, Modes};
use crate::session::Session;

/// A download needs these bits on each directory that it writes in.
const OWNER_ACCESS: u32 = 0o700;

/// Creates `item` on the drive, and saves each attribute that the local directory did not have at the last transfer.
/// If it `restores_mode`, an unchanged mode is saved as the drive had it then.
pub async fn upload_directory(
    session: &Session,
    records: &CopyRecords,
    UploadItem { local_path, remote_path, .. }: &UploadItem,
    DirectoryAttributes { mode, modified_ns }: DirectoryAttributes,
    existing: Option<VersionInfo>,
    restores_mode: bool,
) -> Result<()> {
    let unchanged_modes = records.get_record(remote_path, local_path)?.modes.filter(|modes| modes.local == mode);
    let is_new_mode = HAS_MODES && (unchanged_modes.is_none() || restores_mode);
    let remote_mode = unchanged_modes.filter(|_| restores_mode).map_or(mode, |modes| modes.remote);
    let is_new_time = records.get_directory_time(remote_path, local_path)? != Some(modified_ns);
    if remote_path.is_root() {
        return Ok(());
    }
    let attributes = Attributes {
        mode: (is_new_mode || existing.is_none()).then_some(remote_mode),
        modified_ns: (is_new_time || existing.is_none()).then_some(modified_ns),
        ..Attributes::default()
    };
    let options = WriteOptions { attributes: attributes.clone(), ..session.create_write_options(remote_path, None) };
    let info = match existing {
        Some(info) => info,
        None => retry_write(options.clone(), |options| session.drive.create_directory(remote_path, options)).await?,
    };
    if is_volume_root(info.directory_id.as_deref()) {
        return Ok(());
    }
    if attributes.mode.is_some_and(|mode| mode != info.mode)
        || attributes.modified_ns.is_some_and(|time| time != info.modified_ns)
    {
        retry_write(options, |options| session.drive.set_attributes(remote_path, options)).await?;
    }
    if attributes.mode.is_some() {
        records.set_modes(remote_path, local_path, Modes { local: mode, remote: remote_mode })?;
    }
    attributes.modified_ns.map_or(Ok(()), |time| records.set_directory_time(remote_path, local_path, time))
}

/// The local directories of one download.
pub struct LocalDirectories<'a> {
    records: &'a CopyRecords,
    umask: u32,
    /// They get their times, and any mode that denies the owner access, after their files. Parents come first.
    prepared: Mutex<Vec<PreparedDirectory>>,
}

struct PreparedDirectory {
    remote_path: DrivePath,
    local_path: PathBuf,
    modified_ns: i64,
    restricted_mode: Option<u32>,
}

impl<'a> LocalDirectories<'a> {
    /// No other thread may create a file meanwhile, because the umask can be read only by replacing it.
    pub fn new(records: &'a CopyRecords) -> Self {
        Self { records, umask: read_umask(), prepared: Mutex::default() }
    }

    /// Creates `local_path` if it is missing. It gets `mode` if it is new, or if `mode` changed since the last transfer.
    pub fn prepare_directory(
        &self,
        remote_path: &DrivePath,
        local_path: &Path,
        attributes: DirectoryAttributes,
    ) -> Result<()> {
        let DirectoryAttributes { mode, modified_ns } = attributes;
        let is_new = create_local_directory(local_path, mode)?;
        remove_abandoned_files(local_path);
        let (mode, writable_mode) = (mode & 0o777, mode & 0o777 | OWNER_ACCESS);
        let recorded_modes = self.records.get_record(remote_path, local_path)?.modes;
        let keeps_own_mode = !is_new && recorded_modes.is_none();
        self.prepared.lock().push(PreparedDirectory {
            remote_path: remote_path.clone(),
            local_path: local_path.to_owned(),
            modified_ns,
            restricted_mode: (mode != writable_mode && !keeps_own_mode).then_some(mode),
        });
        if keeps_own_mode {
            let local = DirectoryAttributes::read_local(local_path)?.mode;
            return self.records.set_modes(remote_path, local_path, Modes { local, remote: mode });
        }
        if is_new || recorded_modes.is_some_and(|modes| modes.remote != writable_mode) {
            self.apply_mode(remote_path, local_path, writable_mode)?;
        }
        Ok(())
    }

    /// Gives the directories their times, and the read-only ones their modes. Returns one result for each.
    pub fn finish_directories(&self) -> impl Iterator<Item = Result<()>> {
        let directories = std::mem::take(&mut *self.prepared.lock()).into_iter().rev();
        directories.map(|PreparedDirectory { remote_path, local_path, modified_ns, restricted_mode }| {
            // The drive's root has no time.
            if !remote_path.is_root() {
                let time = std::time::SystemTime::try_from(jiff::Timestamp::from_nanosecond(modified_ns.into())?)?;
                // Only the owner may set it. The resulting time is recorded, so no `put` saves it.
                filetime::set_file_mtime(&local_path, FileTime::from_system_time(time)).ok();
                let local_time = DirectoryAttributes::read_local(&local_path)?.modified_ns;
                self.records.set_directory_time(&remote_path, &local_path, local_time)?;
            }
            restricted_mode.map_or(Ok(()), |mode| self.apply_mode(&remote_path, &local_path, mode))
        })
    }

    fn apply_mode(&self, remote_path: &DrivePath, local_path: &Path, mode: u32) -> Result<()> {
        // A file system without modes, such as FAT, refuses this. Its own mode is recorded, so no `put` saves it.
        set_mode(local_path, mode & !self.umask).ok();
        let local = DirectoryAttributes::read_local(local_path)?.mode;
        self.records.set_modes(remote_path, local_path, Modes { local, remote: mode })
    }
}

/// Returns whether the directory is new. Refuses a symbolic link: an earlier `get` may have created it, with a target
/// that another member chose.
fn create_local_directory(path: &Path, mode: u32) -> Result<bool> {
    match path.symlink_metadata() {
        Ok(metadata) if metadata.is_dir() => Ok(false),
        Ok(metadata) => {
            let kind = if metadata.is_symlink() { "symbolic link" } else { "file" };
            bail!("{} is a {kind} here and a directory on the drive: remove or rename the {kind}", path.display())
        }
        Err(_) => {
            let result = create_directory(path, mode | OWNER_ACCESS);
            result.map(|()| true).with_context(|| format!("cannot create the directory {}", path.display()))
        }
    }
}
