//! Recognizes a local file that is older than the last `get` to its path, and so lacks the version fetched then.
//!
//! An editor may replace a file by a new one at each save, so no identifier survives an edit. But every edit of the
//! fetched copy is written after the fetch, and not in a directory that was elsewhere at that time.

use std::path::{Path, PathBuf};
use std::{fs, io};

use meshdrive_core::interface::{Etag, FileId};
use meshdrive_platform::{FileStatus, get_path_status};
use serde::{Deserialize, Serialize};

use crate::base_versions::BaseVersion;

const SECOND_NS: i64 = 1_000_000_000;
/// FAT rounds modification times to this.
const COARSE_TIME_NS: i64 = 2 * SECOND_NS;
/// More than the number of backup disks that take turns at one path.
const MAX_CONTENT_HASHES: usize = 16;
/// The most versions that an edit is compared with.
const MAX_EARLIER_ETAGS: usize = 4;
/// The most entries of one directory that are searched for a renamed copy.
const MAX_SEARCHED_ENTRIES: usize = 256;

/// The file that the last `get` of a new version wrote at one local path. All times are those of its file system.
#[derive(Clone, Serialize, Deserialize)]
pub struct CopyOrigin {
    /// Identifies the drive and the path on it.
    pub source_hash: [u8; 32],
    pub etag: Etag,
    /// Identifies the other paths to which the file has been saved since.
    #[serde(default)]
    pub destination_hashes: Vec<[u8; 32]>,
    /// The hashes of the last contents that `get` wrote at the path, in hexadecimal and newest first.
    #[serde(default)]
    content_hashes: Vec<String>,
    /// The file ID and the etag of each of them. Earlier releases recorded none, so the oldest may be missing.
    #[serde(default)]
    content_versions: Vec<(FileId, Etag)>,
    /// The bases that the path has had since its last `put`, newest first.
    #[serde(default)]
    pub earlier_etags: Vec<Etag>,
    /// Whether a copy of one of them is known to exist.
    #[serde(default)]
    pub has_earlier_copy: bool,
    #[serde(default)]
    file_id: u64,
    created_ns: Option<i64>,
    /// Stands in for `created_ns` on a file system without it.
    #[serde(default)]
    changed_ns: i64,
    modified_ns: i64,
    directory_created_ns: Option<i64>,
}

impl CopyOrigin {
    /// Describes the download at `temporary_path`, which is about to be renamed within its directory.
    pub fn describe_download(temporary_path: &Path, source_hash: [u8; 32], etag: Etag) -> io::Result<Self> {
        let (FileStatus { file_id, created_ns, changed_ns, modified_ns, .. }, directory) =
            read_statuses(temporary_path)?;
        let (destination_hashes, content_hashes, directory_created_ns) = (Vec::new(), Vec::new(), directory.created_ns);
        Ok(Self {
            source_hash,
            etag,
            destination_hashes,
            content_hashes,
            content_versions: Vec::new(),
            earlier_etags: Vec::new(),
            has_earlier_copy: false,
            file_id,
            created_ns,
            changed_ns,
            modified_ns,
            directory_created_ns,
        })
    }

    /// Records the download's `content_hash` and `file_id`, and those of the `earlier` downloads.
    pub fn with_contents(mut self, content_hash: blake3::Hash, file_id: FileId, earlier: Option<&Self>) -> Self {
        self.content_hashes = vec![content_hash.to_string()];
        self.content_versions = vec![(file_id, self.etag)];
        if let Some(earlier) = earlier {
            self.content_hashes.extend(earlier.content_hashes.iter().take(MAX_CONTENT_HASHES - 1).cloned());
            self.content_versions.extend(earlier.content_versions.iter().take(MAX_CONTENT_HASHES - 1).cloned());
        }
        self
    }

    /// Returns the file ID, if it was recorded, and the etag of the last download that had `content_hash`.
    pub fn find_version(&self, content_hash: blake3::Hash) -> Option<(Option<FileId>, Etag)> {
        let index = self.list_content_hashes().position(|hash| hash == content_hash)?;
        match self.content_versions.get(index) {
            Some((file_id, etag)) => Some((Some(*file_id), *etag)),
            None => (index == 0).then_some((None, self.etag)),
        }
    }

    /// Records what has become of the copy of `base` at `path`, before the download takes that path.
    pub fn with_earlier_copy(mut self, path: &Path, base: Option<&BaseVersion>, earlier: Option<&Self>) -> Self {
        if let Some(earlier) = earlier.filter(|earlier| base.is_some_and(|base| earlier.has_content_of(base))) {
            (self.earlier_etags, self.has_earlier_copy) = (earlier.earlier_etags.clone(), earlier.has_earlier_copy);
        }
        if let Some(base_etag) = base.map(|base| &base.etag).filter(|etag| **etag != self.etag) {
            self.earlier_etags.insert(0, *base_etag);
            self.earlier_etags.truncate(MAX_EARLIER_ETAGS);
            self.has_earlier_copy |=
                path.symlink_metadata().is_err() && earlier.is_some_and(|earlier| earlier.is_renamed_from(path));
        }
        self
    }

    /// Returns whether `base` is the fetched version, or a later one with its content, as after a `chmod`.
    pub fn has_content_of(&self, base: &BaseVersion) -> bool {
        self.etag == base.etag || self.list_content_hashes().next() == Some(base.content_hash)
    }

    /// Returns whether `status` is that of the fetched file, with no write since.
    pub fn is_unmodified(&self, status: &FileStatus) -> bool {
        (status.file_id, status.created_ns, status.modified_ns) == (self.file_id, self.created_ns, self.modified_ns)
    }

    /// Returns whether `path` is the very file that was fetched.
    pub fn describes_file(&self, path: &Path) -> bool {
        let status = fs::canonicalize(path).and_then(|path| get_path_status(&path));
        status.is_ok_and(|status| (status.file_id, status.created_ns) == (self.file_id, self.created_ns))
    }

    /// Returns whether the fetched file exists at `path` with one name changed: its own, or that of a directory that has
    /// been created again since.
    fn is_renamed_from(&self, path: &Path) -> bool {
        let is_new = |path: &&Path| get_path_status(path).ok().is_none_or(|status| status.created_ns > self.created_ns);
        path.ancestors().take_while(is_new).any(|renamed_path| {
            let remainder = path.strip_prefix(renamed_path).unwrap_or(path);
            let entries = renamed_path.parent().and_then(|parent| fs::read_dir(parent).ok()).into_iter().flatten();
            let mut paths = entries.flatten().take(MAX_SEARCHED_ENTRIES).map(|entry| entry.path());
            paths.any(|other_path| self.describes_file(&PathBuf::from_iter(other_path.iter().chain(remainder))))
        })
    }

    /// Records a save of `content_hash` to the path with `path_hash`, and returns whether that has changed anything.
    ///
    /// The save of an edit settles which version the file rests on, also if a later edit returns to the fetched content.
    pub fn record_save(&mut self, path_hash: [u8; 32], content_hash: blake3::Hash) -> bool {
        if !self.is_copy_of(path_hash) {
            self.destination_hashes.push(path_hash);
            return true;
        }
        let is_edit = path_hash == self.source_hash && self.list_content_hashes().next() != Some(content_hash);
        if !is_edit || self.earlier_etags.is_empty() {
            return false;
        }
        (self.earlier_etags, self.has_earlier_copy) = Default::default();
        true
    }

    pub fn without_content_hashes(self) -> Self {
        Self { content_hashes: Vec::new(), content_versions: Vec::new(), ..self }
    }

    /// Returns whether the file has been fetched from or saved to the path with `path_hash`.
    pub fn is_copy_of(&self, path_hash: [u8; 32]) -> bool {
        self.source_hash == path_hash || self.destination_hashes.contains(&path_hash)
    }

    pub fn list_content_hashes(&self) -> impl Iterator<Item = blake3::Hash> {
        self.content_hashes.iter().filter_map(|hash| hash.parse().ok())
    }

    /// Returns whether the file at `path` was moved or restored there from before the download.
    pub fn is_newer_than(&self, path: &Path, follows_link: bool) -> io::Result<bool> {
        let (file, directory) = read_statuses(&if follows_link { fs::canonicalize(path)? } else { path.to_owned() })?;
        let fetched_ns = self.created_ns.unwrap_or(self.changed_ns);
        let tolerance_ns = if file.modified_ns % COARSE_TIME_NS == 0 { COARSE_TIME_NS } else { 0 };
        // A program that preserves the time may round it to seconds.
        let is_time_kept = file.modified_ns == self.modified_ns
            || file.modified_ns % SECOND_NS == 0 && file.modified_ns.abs_diff(self.modified_ns) < SECOND_NS as u64;
        let is_restored = !is_time_kept && file.modified_ns < fetched_ns - tolerance_ns;
        let Some(created_ns) = self.created_ns.and(file.created_ns) else { return Ok(is_restored) };
        let is_in_older_directory = directory.created_ns != self.directory_created_ns
            && directory.created_ns.is_some_and(|created_ns| created_ns < fetched_ns);
        Ok(created_ns < fetched_ns || created_ns > fetched_ns && (is_restored || is_in_older_directory))
    }
}

/// Returns the status of `path` and of its directory.
fn read_statuses(path: &Path) -> io::Result<(FileStatus, FileStatus)> {
    Ok((get_path_status(path)?, get_path_status(path.parent().unwrap_or(path))?))
}
