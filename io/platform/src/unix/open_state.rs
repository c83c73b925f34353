//! Detects open files with the kernel's file leases, which it grants only if no conflicting descriptor exists.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crate::{OpenBlocker, OpenState};

/// If the regular file at `path` is closed, makes each `open` of it wait until the result is dropped, on Linux.
///
/// That includes this process's own. The file can still be renamed, replaced and deleted.
pub fn block_opens(path: &Path) -> io::Result<OpenBlocker> {
    let file = match File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW).open(path) {
        // Another descriptor has a write lease.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(OpenState::OpenForWriting.into()),
        file => file?,
    };
    if set_lease(&file, true).is_ok() {
        return Ok(OpenBlocker { state: OpenState::Closed, _leased_file: Some(file) });
    }
    Ok(OpenBlocker::from(match set_lease(&file, false) {
        Ok(()) => OpenState::OpenForReading,
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => OpenState::OpenForWriting,
        Err(_) => OpenState::Unknown,
    }))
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
