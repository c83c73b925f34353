//! Metadata, positional I/O, locks and syncs.

use std::fs::{File, TryLockError};
use std::io;
use std::os::windows::fs::{FileExt as _, OpenOptionsExt};
use std::os::windows::io::AsRawHandle;
use std::path::Path;

use windows_sys::Win32::Foundation::{
    ERROR_CRC, ERROR_DISK_CORRUPT, ERROR_FILE_CORRUPT, ERROR_INVALID_FUNCTION, ERROR_IO_DEVICE, ERROR_NOT_SUPPORTED,
};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, FILE_APPEND_DATA, FILE_BASIC_INFO, FILE_FLAG_BACKUP_SEMANTICS,
    FILE_FLAG_OPEN_REPARSE_POINT, FILE_READ_ATTRIBUTES, FileBasicInfo, GetFileInformationByHandle,
    GetFileInformationByHandleEx, LockFile,
};

use super::ffi::{check_result, get_error_code};
use super::{is_sharing_violation, set_read_only};
use crate::FileStatus;

/// The start of 1970, in the 100 ns intervals since 1601 that Windows counts.
const UNIX_EPOCH_INTERVALS: i64 = 116_444_736_000_000_000;

/// Returns the status of `path`, without following a symbolic link. It conflicts with no program's share mode.
pub fn get_path_status(path: &Path) -> io::Result<FileStatus> {
    let flags = FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT;
    get_file_status(&File::options().access_mode(FILE_READ_ATTRIBUTES).custom_flags(flags).open(path)?)
}

/// Returns the status of an open file.
pub fn get_file_status(file: &File) -> io::Result<FileStatus> {
    let (mut identity, mut times) = (BY_HANDLE_FILE_INFORMATION::default(), FILE_BASIC_INFO::default());
    let (handle, size) = (file.as_raw_handle(), size_of_val(&times) as u32);
    // SAFETY: the handle is open, and each structure is the one that its call fills in.
    unsafe {
        check_result(GetFileInformationByHandle(handle, &mut identity))?;
        check_result(GetFileInformationByHandleEx(handle, FileBasicInfo, (&raw mut times).cast(), size))?;
    }
    Ok(FileStatus {
        changed_ns: times.ChangeTime.saturating_sub(UNIX_EPOCH_INTERVALS).saturating_mul(100),
        device_id: identity.dwVolumeSerialNumber.into(),
        file_id: u64::from(identity.nFileIndexHigh) << 32 | u64::from(identity.nFileIndexLow),
        link_count: identity.nNumberOfLinks.into(),
        ..FileStatus::from_portable_metadata(&file.metadata()?)
    })
}

/// Fails with [`io::ErrorKind::Unsupported`]. A link needs a privilege, and a target such as `\\host\share`, which
/// another member chose, would make Windows send the user's credentials there.
pub fn create_symlink(_target: &[u8], _path: &Path) -> io::Result<()> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "symbolic links are not created on Windows"))
}

/// Makes the content of the file at `path` durable. That needs write access, so a read-only file is briefly writable.
pub fn sync_file(path: &Path) -> io::Result<()> {
    let open_file = || File::options().write(true).open(path);
    if !path.metadata()?.permissions().readonly() {
        return open_file()?.sync_all();
    }
    set_read_only(path, false)?;
    let file = open_file();
    set_read_only(path, true)?;
    file?.sync_all()
}

/// Makes the names in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    // For a directory this is the right to add a subdirectory, which users have even in `C:\`.
    let file =
        File::options().access_mode(FILE_APPEND_DATA).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(directory)?;
    match file.sync_all() {
        // A network share has no such operation.
        Err(error) if matches!(get_error_code(&error), ERROR_INVALID_FUNCTION | ERROR_NOT_SUPPORTED) => Ok(()),
        result => result,
    }
}

/// Opens the file `.lock` in `directory`, because a directory itself cannot be locked.
pub fn open_directory_lock(directory: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).open(directory.join(".lock"))
}

/// Locks one byte far past the end of `file`, because [`File::try_lock`] would block other handles' reads.
pub fn try_lock_file(file: &File) -> Result<(), TryLockError> {
    // SAFETY: the handle is open.
    check_result(unsafe { LockFile(file.as_raw_handle(), 0, u32::MAX >> 1, 1, 0) }).map_err(|error| {
        if is_sharing_violation(&error) { TryLockError::WouldBlock } else { TryLockError::Error(error) }
    })
}

/// Returns whether `error`, from opening or reading a file, says nothing about the stored bytes.
pub fn is_transient_error(error: &io::Error) -> bool {
    error.raw_os_error().is_some()
        && !matches!(get_error_code(error), ERROR_CRC | ERROR_DISK_CORRUPT | ERROR_FILE_CORRUPT | ERROR_IO_DEVICE)
}

/// Reads and writes at an offset. Unlike on Unix, they move the file's cursor.
pub trait FileExt {
    /// Reads into `buffer`, and returns the number of bytes read.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Writes all of `bytes`.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl FileExt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.seek_read(buffer, offset)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let length = buffer.len();
        let read_from = |index: usize| self.seek_read(&mut buffer[index..], offset + index as u64);
        transfer_all(length, io::ErrorKind::UnexpectedEof, read_from)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let write_from = |index: usize| self.seek_write(&bytes[index..], offset + index as u64);
        transfer_all(bytes.len(), io::ErrorKind::WriteZero, write_from)
    }
}

/// Repeats `transfer_from` until it has transferred `length` bytes. Fails with `error_kind` if a call transfers none.
fn transfer_all(
    length: usize,
    error_kind: io::ErrorKind,
    mut transfer_from: impl FnMut(usize) -> io::Result<usize>,
) -> io::Result<()> {
    let mut index = 0;
    while index < length {
        match transfer_from(index)? {
            0 => return Err(error_kind.into()),
            byte_count => index += byte_count,
        }
    }
    Ok(())
}

/// Returns `false`: the mount point of a volume is a link, and stays one without the volume.
pub fn is_mount_point(_path: &Path) -> io::Result<bool> {
    Ok(false)
}
