//! Permissions.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, chown};
use std::path::Path;

use rustix::fs::{Mode, OFlags};

/// Returns the nine permission bits, or `None` on Windows.
pub fn get_mode(metadata: &Metadata) -> Option<u32> {
    Some(metadata.mode() & 0o777)
}

/// Sets the nine permission bits. The others stay, such as the set-group-ID bit that a directory has inherited.
pub fn set_mode(path: &Path, mode: u32) -> io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(fs::metadata(path)?.mode() & 0o7000 | mode & 0o777))
}

/// Clears or sets the owner's write permission.
pub fn set_read_only(path: &Path, is_read_only: bool) -> io::Result<()> {
    let mode = fs::metadata(path)?.mode();
    set_mode(path, if is_read_only { mode & !0o200 } else { mode | 0o200 })
}

/// Gives the file at `target` the owner, the group and the access control list of `source`, and then `mode`.
///
/// If the group or the list cannot be set, only the owner gets access. An owner that cannot be set stays this user.
pub fn copy_access(source: &Path, target: &Path, mode: u32) -> io::Result<()> {
    let (old, new) = (source.symlink_metadata()?, target.symlink_metadata()?);
    let has_group = old.gid() == new.gid() || chown(target, None, Some(old.gid())).is_ok();
    let mode = if has_group && copy_access_lists(source, target).is_ok() { mode } else { mode & 0o700 };
    if get_mode(&target.symlink_metadata()?) != Some(mode) {
        // A file system without modes refuses this, and gives both files the same one.
        set_mode(target, mode).or_else(|error| if old.mode() == new.mode() { Ok(()) } else { Err(error) })?;
    }
    if old.uid() != new.uid() {
        chown(target, Some(old.uid()), None).ok();
    }
    Ok(())
}

#[cfg(target_os = "linux")]
fn copy_access_lists(source: &Path, target: &Path) -> rustix::io::Result<()> {
    use rustix::fs::{XattrFlags, lgetxattr, lremovexattr, lsetxattr};
    use rustix::io::Errno;

    /// `XATTR_SIZE_MAX` of Linux.
    const MAX_VALUE_BYTES: usize = 1 << 16;
    let mut value = vec![0; MAX_VALUE_BYTES];
    for name in ["system.posix_acl_access", "system.nfs4_acl"] {
        match lgetxattr(source, name, &mut value[..]) {
            Ok(length) => lsetxattr(target, name, &value[..length], XattrFlags::empty())?,
            Err(Errno::NOTSUP) => {}
            // The target may have inherited the default list of its directory.
            Err(Errno::NODATA) => match lremovexattr(target, name) {
                Err(Errno::NODATA | Errno::NOTSUP) => {}
                result => result?,
            },
            Err(errno) => return Err(errno),
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn copy_access_lists(_source: &Path, _target: &Path) -> rustix::io::Result<()> {
    Ok(())
}

/// Opens a file for reading. On Linux, the owner's reads through it do not change the access time.
pub fn open_without_access_time(path: &Path) -> io::Result<File> {
    #[cfg(target_os = "linux")]
    if let Ok(file) = File::options().read(true).custom_flags(libc::O_NOATIME).open(path) {
        return Ok(file);
    }
    File::open(path)
}

/// Returns the umask. No other thread may create a file meanwhile, because it can be read only by replacing it.
pub fn read_umask() -> u32 {
    let umask = rustix::process::umask(Mode::RWXG | Mode::RWXO);
    rustix::process::umask(umask);
    (0..9).map(|bit| 1 << bit).filter(|&bit| umask.contains(Mode::from_raw_mode(bit as _))).sum()
}

/// Creates `path` and its missing parents, with `mode` as in [`create_file`]. An existing directory stays as it is.
pub fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(mode & 0o777).create(path)
}

/// Creates a new file, open for reading and writing, with the nine permission bits of `mode` less the umask.
pub fn create_file(path: &Path, mode: u32) -> io::Result<File> {
    File::options().read(true).write(true).create_new(true).mode(mode & 0o777).open(path)
}

/// Opens an existing file for reading and writing, without following a symbolic link.
pub fn open_no_follow(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).custom_flags(OFlags::NOFOLLOW.bits().cast_signed()).open(path)
}

/// Returns whether the user of this process owns `file`.
pub fn is_owned_by_user(file: &File) -> io::Result<bool> {
    Ok(file.metadata()?.uid() == rustix::process::geteuid().as_raw())
}

/// Returns whether this process may write the file at `path`, without opening it.
pub fn is_writable(path: &Path) -> bool {
    rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok()
}
