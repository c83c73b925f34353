//! The temporary files of downloads. A download locks its file, so an unlocked one was left by a killed process.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use meshdrive_platform::{remove_file, try_lock_file};

pub const PARTIAL_PREFIX: &str = ".meshdrive-partial-";
/// Begins with [`PARTIAL_PREFIX`], and names the files that a later download may continue.
pub const RESUMABLE_PREFIX: &str = ".meshdrive-partial-resumable-";
/// How long those are kept after their last write.
const RESUMABLE_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// Version 0.1.0 named its temporary files with this prefix and 6 random letters and digits.
const LEGACY_PREFIX: &str = ".meshdrive-";

pub fn create_partial_builder() -> tempfile::Builder<'static, 'static> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(PARTIAL_PREFIX);
    builder
}

/// Returns whether `name` is that of a temporary file. A word or a number, as in `.meshdrive-config`,
/// `.meshdrive-Backup` or `.meshdrive-old123`, is no random suffix.
pub fn is_partial_name(name: &OsStr) -> bool {
    let is_random = |suffix: &str| {
        let word = suffix.trim_matches(|character: char| character.is_ascii_digit()).as_bytes();
        let is_word = word.iter().skip(1).all(u8::is_ascii_lowercase) || word.iter().all(u8::is_ascii_uppercase);
        suffix.len() == 6 && suffix.bytes().all(|byte| byte.is_ascii_alphanumeric()) && !is_word
    };
    let name = name.to_str().unwrap_or_default();
    name.starts_with(PARTIAL_PREFIX) || name.strip_prefix(LEGACY_PREFIX).is_some_and(is_random)
}

/// Deletes the temporary files in `directory` that no process writes or will continue. One that cannot be deleted only takes space.
pub fn remove_abandoned_files(directory: &Path) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        remove_abandoned_file(&entry.path());
    }
}

/// Deletes `path` if it is such a file. Returns `false` if it is locked or cannot be deleted now.
pub fn remove_abandoned_file(path: &Path) -> bool {
    let has_prefix =
        |prefix: &str| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(prefix.as_bytes()));
    let is_expired = |metadata: &fs::Metadata| {
        metadata.modified().is_ok_and(|time| time.elapsed().is_ok_and(|age| age > RESUMABLE_LIFETIME))
    };
    let is_temporary = has_prefix(PARTIAL_PREFIX)
        && (path.symlink_metadata())
            .is_ok_and(|metadata| metadata.is_file() && (!has_prefix(RESUMABLE_PREFIX) || is_expired(&metadata)));
    !is_temporary || File::open(path).is_ok_and(|file| try_lock_file(&file).is_ok()) && remove_file(path).is_ok()
}
