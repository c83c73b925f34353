//! What the type of a file system guarantees. Only Linux is asked.

use std::fs::File;
use std::path::Path;

/// ext4, XFS, Btrfs, F2FS and ZFS, as `statfs(2)` identifies them.
const CHANGE_TIME_MAGIC_NUMBERS: [u32; 5] = [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x2fc1_2fc1];
/// NFS, CIFS and SMB 2.
#[cfg(unix)]
const DELEGATION_MAGIC_NUMBERS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

#[cfg(target_os = "linux")]
fn read_magic_number(file: &File) -> Option<u32> {
    rustix::fs::fstatfs(file).ok().map(|status| status.f_type as u32)
}

#[cfg(not(target_os = "linux"))]
fn read_magic_number(_file: &File) -> Option<u32> {
    None
}

/// Returns whether each write to a closed file in `directory` is known to give it a new change time.
///
/// On tmpfs a write through `mmap` does not, and on FAT and exFAT a program can set that time back.
pub fn has_reliable_change_times(directory: &Path) -> bool {
    let magic_number = File::open(directory).ok().and_then(|file| read_magic_number(&file));
    magic_number.is_some_and(|number| CHANGE_TIME_MAGIC_NUMBERS.contains(&number))
}

/// Returns whether the file system refuses a lease on `file`, even a closed one, unless its server has delegated it.
#[cfg(unix)]
pub(crate) fn needs_delegation_for_lease(file: &File) -> bool {
    read_magic_number(file).is_some_and(|number| DELEGATION_MAGIC_NUMBERS.contains(&number))
}
