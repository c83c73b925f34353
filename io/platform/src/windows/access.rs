//! Permissions. A file has no mode: it is private, or it inherits the access control list of its directory.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::{HandleOrInvalid, OwnedHandle};
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::{
    ERROR_ACCESS_DENIED, ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED, GENERIC_READ, GENERIC_WRITE,
};
use windows_sys::Win32::Security::{DACL_SECURITY_INFORMATION, GetFileSecurityW, SetFileSecurityW};
use windows_sys::Win32::Storage::FileSystem::{
    CREATE_NEW, CreateDirectoryW, CreateFileW, FILE_FLAG_OPEN_REPARSE_POINT, FILE_SHARE_DELETE, FILE_SHARE_READ,
    FILE_SHARE_WRITE,
};

use super::ffi::{check_result, encode_path, get_error_code};
use super::security::create_private_object;

const SHARED_MODE_BITS: u32 = 0o077;

/// Returns `None`.
pub fn get_mode(_metadata: &Metadata) -> Option<u32> {
    None
}

/// Has no effect.
pub fn set_mode(_path: &Path, _mode: u32) -> io::Result<()> {
    Ok(())
}

/// Sets or clears the read-only attribute.
pub fn set_read_only(path: &Path, is_read_only: bool) -> io::Result<()> {
    let mut permissions = fs::metadata(path)?.permissions();
    permissions.set_readonly(is_read_only);
    fs::set_permissions(path, permissions)
}

/// Gives the file at `target` the discretionary access control list of `source`.
pub fn copy_access(source: &Path, target: &Path, _mode: u32) -> io::Result<()> {
    /// A list has at most 64 KiB, and follows a short header.
    const MAX_DESCRIPTOR_BYTES: u32 = 1 << 17;
    let (source, target, part) = (encode_path(source)?, encode_path(target)?, DACL_SECURITY_INFORMATION);
    let (mut buffer, mut length) = (vec![0_u64; MAX_DESCRIPTOR_BYTES as usize / size_of::<u64>()], 0);
    let descriptor = buffer.as_mut_ptr().cast();
    // SAFETY: the paths end with NUL, the buffer has the stated size, and the first call fills it with a descriptor.
    let result = unsafe {
        check_result(GetFileSecurityW(source.as_ptr(), part, descriptor, MAX_DESCRIPTOR_BYTES, &mut length))
            .and_then(|()| check_result(SetFileSecurityW(target.as_ptr(), part, descriptor)))
    };
    match result {
        // FAT has no lists. If a share forbids changes of them, the target keeps the one that it was created with.
        Err(error)
            if matches!(get_error_code(&error), ERROR_ACCESS_DENIED | ERROR_INVALID_FUNCTION | ERROR_NOT_SUPPORTED) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Opens a file for reading.
pub fn open_without_access_time(path: &Path) -> io::Result<File> {
    File::open(path)
}

/// Returns 0.
pub fn read_umask() -> u32 {
    0
}

/// Creates `path` and its missing parents, with `mode` as in [`create_file`]. An existing directory stays as it is.
pub fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    if mode & SHARED_MODE_BITS != 0 {
        return fs::create_dir_all(path);
    }
    let path = std::path::absolute(path)?;
    let missing_directories: Vec<_> = path.ancestors().take_while(|ancestor| !ancestor.is_dir()).collect();
    missing_directories.into_iter().rev().try_for_each(|directory| {
        let encoded_path = encode_path(directory)?;
        // SAFETY: the path ends with NUL, and the attributes are valid during the call.
        create_private_object(|attributes| check_result(unsafe { CreateDirectoryW(encoded_path.as_ptr(), attributes) }))
            .or_else(|error| if directory.is_dir() { Ok(()) } else { Err(error) })
    })
}

/// Creates a new file, open for reading and writing. It is private if `mode` gives access only to the owner.
pub fn create_file(path: &Path, mode: u32) -> io::Result<File> {
    if mode & SHARED_MODE_BITS != 0 {
        return File::create_new(path);
    }
    let (path, access, flags) = (encode_path(path)?, GENERIC_READ | GENERIC_WRITE, FILE_FLAG_OPEN_REPARSE_POINT);
    let share_mode = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;
    create_private_object(|attributes| {
        // SAFETY: the path ends with NUL, the attributes are valid during the call, and nothing else owns the handle.
        let handle = unsafe {
            let handle = CreateFileW(path.as_ptr(), access, share_mode, attributes, CREATE_NEW, flags, null_mut());
            HandleOrInvalid::from_raw_handle(handle)
        };
        OwnedHandle::try_from(handle).map(File::from).map_err(|_| io::Error::last_os_error())
    })
}

/// Opens an existing file for reading and writing. For a symbolic link, it opens the link itself.
pub fn open_no_follow(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).custom_flags(FILE_FLAG_OPEN_REPARSE_POINT).open(path)
}

/// Returns whether this process may write the file at `path`. Unlike on Unix, closing it releases no other handle's lock.
pub fn is_writable(path: &Path) -> bool {
    File::options().write(true).open(path).is_ok()
}
