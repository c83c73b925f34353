//! Describes one entry of the local directory.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use meshdrive_client::sqlite_files::{DATABASE_MAGIC, Sidecar, has_sidecar_prefix};
use meshdrive_platform::{
    FileStatus, HAS_DEFERRED_DELETION, LocalKind, get_path_status, is_mount_point, is_open_for_writing,
    open_without_access_time,
};

use crate::sync::model::names::strip_sidecar_suffix;
use crate::sync::model::{Kind, Stamp};

pub const SIDECAR_PREFIX_BYTES: usize = 8;

pub fn is_executable(mode: u32) -> bool {
    mode & 0o100 != 0
}

/// Returns `mode` with the execute permission for those who may read, or for nobody.
pub fn set_executable_bits(mode: u32, is_executable: bool) -> u32 {
    if is_executable { mode | 0o100 | (mode & 0o444) >> 2 } else { mode & !0o111 }
}

fn create_stamp(path: &Path, status: &FileStatus) -> io::Result<Stamp> {
    // Windows copies the creation time from a file that just had the same name.
    let identity = (status.file_id, status.created_ns.filter(|_| cfg!(unix)));
    if status.kind == LocalKind::Directory {
        return Ok(Stamp { identity, is_mount_point: is_mount_point(path)?, ..Stamp::default() });
    }
    let FileStatus { size, modified_ns, changed_ns, .. } = *status;
    let is_symlink = status.kind == LocalKind::Symlink;
    let is_executable = status.mode.filter(|_| !is_symlink).map(is_executable);
    Ok(Stamp {
        identity,
        size,
        modified_ns,
        changed_ns,
        is_executable,
        is_symlink,
        other_link_count: status.link_count.saturating_sub(1),
        is_mount_point: false,
    })
}

pub fn read_stamp(path: &Path) -> io::Result<Stamp> {
    create_stamp(path, &get_path_status(path)?)
}

pub fn read_accessed_ns(path: &Path) -> Option<i64> {
    jiff::Timestamp::try_from(path.symlink_metadata().ok()?.accessed().ok()?).ok()?.as_nanosecond().try_into().ok()
}

/// Backdates the access time of the file at `path`, and returns it. Returns `None` if a read would not change it.
pub fn reset_access_time(path: &Path) -> Option<i64> {
    /// Systems update a younger time late: after a tick, an hour (NTFS) or a day (FAT).
    const AGE: Duration = Duration::from_secs(2 * 24 * 3600);
    let backdate = || {
        filetime::set_file_atime(path, (std::time::SystemTime::now() - AGE).into()).ok()?;
        read_accessed_ns(path)
    };
    let unread_ns = (!path.is_symlink()).then(backdate)??;
    File::open(path).ok()?.take(1).read_to_end(&mut Vec::new()).ok()?;
    (read_accessed_ns(path)? != unread_ns).then(backdate)?
}

/// Returns the time since `time_ns`, or zero if that is in the future.
pub fn compute_age(time_ns: i64) -> Duration {
    Duration::from_nanos((jiff::Timestamp::now().as_nanosecond() - i128::from(time_ns)).try_into().unwrap_or(0))
}

pub fn is_missing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// Reads at most the first `length` bytes of the file at `path`.
pub fn read_prefix(path: &Path, length: usize) -> io::Result<Vec<u8>> {
    let mut prefix = Vec::new();
    open_without_access_time(path)?.take(length as u64).read_to_end(&mut prefix).map(|_| prefix)
}

/// SQLite takes an empty file for a new database.
pub fn is_database(path: &Path) -> bool {
    path.is_file()
        && read_prefix(path, DATABASE_MAGIC.len()).is_ok_and(|prefix| prefix.is_empty() || prefix == DATABASE_MAGIC)
}

pub fn list_sidecar_paths(database_path: &Path) -> [PathBuf; 3] {
    Sidecar::ALL.map(|sidecar| {
        let mut path = database_path.as_os_str().to_owned();
        path.push(sidecar.get_suffix());
        path.into()
    })
}

/// Returns `None` if nothing is at `path`, or only a sidecar of SQLite that holds no data.
pub fn inspect_path(path: &Path) -> io::Result<Option<(Kind, Stamp)>> {
    inspect_entry(path, is_database)
}

/// As [`inspect_path`] beside a database. It does not open that file, whose opens this process may be blocking.
pub fn inspect_sidecar(path: &Path) -> io::Result<Option<(Kind, Stamp)>> {
    inspect_entry(path, |_| true)
}

fn inspect_entry(path: &Path, is_database: fn(&Path) -> bool) -> io::Result<Option<(Kind, Stamp)>> {
    if HAS_DEFERRED_DELETION && is_sidecar_in_use(path) {
        // A handle would keep a journal that SQLite deletes to commit, so the file is presumed to have content.
        return Ok(Some((Kind::Sidecar, Stamp::default())));
    }
    let inspect = || {
        let status = get_path_status(path)?;
        let kind = match status.kind {
            LocalKind::Directory => Some(Kind::Directory),
            LocalKind::Symlink => Some(Kind::File),
            LocalKind::File => classify_file(path, is_database)?,
            LocalKind::Other => return Err(io::Error::other("it is not a file, directory or symbolic link")),
        };
        Ok(kind.zip(Some(create_stamp(path, &status)?)))
    };
    inspect().or_else(|error| if is_missing(&error) { Ok(None) } else { Err(error) })
}

/// Returns whether `path` has the name of a sidecar of a database that is open for writing.
fn is_sidecar_in_use(path: &Path) -> bool {
    path.to_str()
        .and_then(strip_sidecar_suffix)
        .map(Path::new)
        .is_some_and(|database_path| is_open_for_writing(database_path).unwrap_or(false) && is_database(database_path))
}

/// A name such as `field-journal` is a sidecar's only with a sidecar's content.
fn classify_file(path: &Path, is_database: fn(&Path) -> bool) -> io::Result<Option<Kind>> {
    let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    let Some(database_name) = strip_sidecar_suffix(name) else { return Ok(Some(Kind::File)) };
    let prefix = read_prefix(path, SIDECAR_PREFIX_BYTES)?;
    Ok(if !has_sidecar_prefix(&prefix) {
        Some(Kind::File)
    } else if prefix.iter().all(|byte| *byte == 0) {
        (!is_database(&path.with_file_name(database_name))).then_some(Kind::File)
    } else {
        (!name.ends_with(Sidecar::LogIndex.get_suffix())).then_some(Kind::Sidecar)
    })
}
