//! Makes many files durable with one call for each file system.

use std::collections::HashMap;
use std::fs::File;
use std::io;

use crate::get_file_status;

/// A set of files. Its sync costs about as much as that of one file, and also writes the data of other programs.
#[derive(Default)]
pub struct FileSystemSync {
    /// By device, the first file that was added, or `None` if the file system has no such call.
    files: HashMap<u64, Option<File>>,
}

impl FileSystemSync {
    /// Returns whether [`Self::sync_files`] covers `file`. Call it before the first write: the system reports only the
    /// write errors since the first file was opened.
    pub fn add_file(&mut self, file: &File) -> bool {
        let select_file = || is_supported(file).then(|| file.try_clone().ok()).flatten();
        get_file_status(file)
            .is_ok_and(|status| self.files.entry(status.device_id).or_insert_with(select_file).is_some())
    }

    /// Makes the content and the attributes of the files durable.
    pub fn sync_files(self) -> io::Result<()> {
        self.files.values().flatten().try_for_each(sync_file_system)
    }
}

/// FUSE and network file systems may ignore `syncfs`, and before Linux 5.8 it reported no write error.
#[cfg(target_os = "linux")]
fn is_supported(file: &File) -> bool {
    /// ext4, XFS, Btrfs, F2FS and tmpfs, as `statfs(2)` lists them.
    const MAGIC_NUMBERS: [u32; 5] = [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x0102_1994];
    let system = rustix::system::uname();
    let release = system.release().to_string_lossy();
    let mut numbers = release.split('.').map(|number| number.parse::<u32>().unwrap_or(0));
    (numbers.next(), numbers.next()) >= (Some(5), Some(8))
        && rustix::fs::fstatfs(file).is_ok_and(|status| MAGIC_NUMBERS.contains(&(status.f_type as u32)))
}

#[cfg(target_os = "linux")]
fn sync_file_system(file: &File) -> io::Result<()> {
    Ok(rustix::fs::syncfs(file)?)
}

#[cfg(not(target_os = "linux"))]
fn is_supported(_file: &File) -> bool {
    false
}

#[cfg(not(target_os = "linux"))]
fn sync_file_system(_file: &File) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
