//! Detects open files with the kernel's file leases, which it grants only if no conflicting descriptor exists.
//!
//! While a lease is held, a conflicting `open` waits, or fails with `EWOULDBLOCK` if it has `O_NONBLOCK`, as those of
//! `tar` do (fcntl(2), "Leases"). So no query of a path that programs use takes a write lease. The system does not answer on
//! macOS, and on Linux for another user's file or on a network file system. The file then counts as closed.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crate::OpenBlocker;
use crate::file_systems::needs_delegation_for_lease;

/// Returns the file with its lease, or fails with [`io::ErrorKind::WouldBlock`] if a descriptor or lease conflicts.
fn open_with_lease(path: &Path, is_exclusive: bool) -> io::Result<Option<File>> {
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW).open(path)?;
    match set_lease(&file, is_exclusive) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock && !needs_delegation_for_lease(&file) => Err(error),
        result => Ok(result.is_ok().then_some(file)),
    }
}

/// Returns whether any process, this one included, can write to the regular file at `path` through a descriptor or a
/// mapping. It holds a read lease for one system call, which affects no reader.
pub fn is_open_for_writing(path: &Path) -> io::Result<bool> {
    match open_with_lease(path, false) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(true),
        result => result.map(|_| false),
    }
}

/// Returns whether a process that this one may inspect has the file at any of `paths` open, under any name. It takes no
/// lease, and reads every such process's descriptors.
pub fn is_any_file_open(paths: &[&Path]) -> bool {
    let list_entries = |directory: &Path| std::fs::read_dir(directory).into_iter().flatten().flatten();
    let mut descriptors = list_entries("/proc".as_ref()).flat_map(|process| list_entries(&process.path().join("fd")));
    let identities = Vec::from_iter(paths.iter().filter_map(|path| read_identity(path)));
    !identities.is_empty()
        && descriptors.any(|entry| read_identity(&entry.path()).is_some_and(|identity| identities.contains(&identity)))
}

/// Returns the device and inode numbers of the file to which `path` leads. It waits for no server or FUSE daemon.
#[cfg(target_os = "linux")]
fn read_identity(path: &Path) -> Option<(u32, u32, u64)> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

    let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    Some((status.stx_dev_major, status.stx_dev_minor, status.stx_ino))
}

#[cfg(not(target_os = "linux"))]
fn read_identity(_path: &Path) -> Option<(u32, u32, u64)> {
    None
}

/// If the regular file at `path` is closed, blocks each `open` of it until the result is dropped, on Linux.
///
/// That includes this process's own. The file can still be renamed, replaced and deleted.
pub fn block_opens(path: &Path) -> io::Result<OpenBlocker> {
    match open_with_lease(path, true) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            Ok(OpenBlocker { is_open: true, _leased_file: None })
        }
        result => Ok(OpenBlocker { is_open: false, _leased_file: result? }),
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps F_SETLEASE")]
fn set_lease(file: &File, is_exclusive: bool) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    /// From `asm-generic/fcntl.h`.
    const F_SETSIG: i32 = 10;
    let lease_type = if is_exclusive { libc::F_WRLCK } else { libc::F_RDLCK };
    // A conflicting `open` signals the holder. The default, SIGIO, would end this process, whereas SIGURG is ignored.
    for (command, argument) in [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, lease_type)] {
        // SAFETY: the descriptor is open, and both commands take an integer.
        if unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } == -1 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn set_lease(_file: &File, _is_exclusive: bool) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Returns whether `error` means that another program has the file open or locked. Only Windows has such errors.
pub fn is_sharing_violation(_error: &io::Error) -> bool {
    false
}
