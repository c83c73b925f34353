//! The temporary file of a long download, which a later `get` continues.
//!
//! A second file lists a checkpoint for each MiB: a hash of the version, the destination and all bytes so far. Only bytes
//! that match their checkpoint are kept, so neither file needs a sync, and nothing of another version is ever used.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use meshdrive_core::interface::VersionInfo;
use meshdrive_platform::{
    FileExt, LocalKind, create_file, get_file_status, get_mode, get_path_status, is_owned_by_user, open_no_follow,
    set_mode, try_lock_file,
};
use parking_lot::Mutex;
use tempfile::TempPath;

use super::partial_files::RESUMABLE_PREFIX;

const CHECKPOINT_BYTES: u64 = 1 << 20;
const CHECKPOINTS_EXTENSION: &str = "hashes";

/// The content files that this process has opened.
static OPENED_PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// A locked file with the first bytes of one version. It stays on the disk when it is dropped.
pub struct ResumableFile {
    path: PathBuf,
    pub file: File,
    checkpoints: File,
    checkpoint_key: [u8; 32],
    /// Has hashed the content of `file`.
    pub hasher: blake3::Hasher,
}

impl ResumableFile {
    /// Opens or creates the temporary file for `target_path`, and keeps what it has of `version`.
    ///
    /// It fails if another process is writing the file, or if that is not a regular file of this user.
    pub fn open(target_path: &Path, version: &VersionInfo) -> io::Result<Self> {
        let target_bytes = target_path.as_os_str().as_encoded_bytes();
        let path = target_path.with_file_name(format!("{RESUMABLE_PREFIX}{:.16}", blake3::hash(target_bytes).to_hex()));
        let (file_id, etag) = (version.file_id.to_string(), version.etag.to_string());
        let identity = [file_id.as_bytes(), etag.as_bytes(), target_bytes].join(&0);
        let checkpoint_key = blake3::hash(&identity).into();
        let mut partial = Self::open_files(path, checkpoint_key, version.mode)?;
        if partial.file.metadata()?.len() > 0 && partial.verify_content() == 0 {
            // Another version may have had another mode.
            remove_files(&partial.path);
            partial = Self::open_files(partial.path, checkpoint_key, version.mode)?;
        }
        let length = partial.hasher.count();
        for (mut file, length) in
            [(&partial.file, length), (&partial.checkpoints, length / CHECKPOINT_BYTES * blake3::OUT_LEN as u64)]
        {
            file.set_len(length)?;
            file.seek(SeekFrom::Start(length))?;
        }
        OPENED_PATHS.lock().push(partial.path.clone());
        Ok(partial)
    }

    fn open_files(path: PathBuf, checkpoint_key: [u8; 32], mode: u32) -> io::Result<Self> {
        let file = open_own_file(&path, mode & 0o777 | 0o600)?;
        let checkpoints = open_own_file(&path.with_extension(CHECKPOINTS_EXTENSION), 0o600)?;
        Ok(Self { path, file, checkpoints, checkpoint_key, hasher: blake3::Hasher::new() })
    }

    /// Hashes the bytes up to the first checkpoint that does not match, and returns their length.
    fn verify_content(&mut self) -> u64 {
        let (mut block, mut expected) = (vec![0; CHECKPOINT_BYTES as usize], [0; blake3::OUT_LEN]);
        while self.checkpoints.read_exact(&mut expected).is_ok()
            && self.file.read_exact_at(&mut block, self.hasher.count()).is_ok()
        {
            let mut hasher = self.hasher.clone();
            if self.compute_checkpoint(hasher.update(&block)) != expected {
                break;
            }
            self.hasher = hasher;
        }
        self.hasher.count()
    }

    fn compute_checkpoint(&self, hasher: &blake3::Hasher) -> blake3::Hash {
        blake3::keyed_hash(&self.checkpoint_key, hasher.finalize().as_bytes())
    }

    /// Hashes `bytes`, which the caller appends to `file`, and writes the checkpoints that they complete.
    pub fn record_bytes(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let length = bytes.len().min((CHECKPOINT_BYTES - self.hasher.count() % CHECKPOINT_BYTES) as usize);
            self.hasher.update(&bytes[..length]);
            bytes = &bytes[length..];
            if self.hasher.count().is_multiple_of(CHECKPOINT_BYTES) {
                let checkpoint = self.compute_checkpoint(&self.hasher);
                self.checkpoints.write_all(checkpoint.as_bytes())?;
            }
        }
        Ok(())
    }

    /// Turns the complete file into an ordinary temporary one, with no permission that `mode` lacks.
    pub fn finish_download(self, mode: u32) -> io::Result<(TempPath, File)> {
        fs::remove_file(self.path.with_extension(CHECKPOINTS_EXTENSION))?;
        let (path, current_mode) = (TempPath::try_from_path(self.path)?, get_mode(&self.file.metadata()?));
        if let Some(current_mode) = current_mode
            && mode & 0o600 != 0o600
        {
            // A file system without modes may refuse this.
            set_mode(&path, current_mode & mode).ok();
        }
        Ok((path, self.file))
    }

    /// Deletes the file, whose download cannot be continued.
    pub fn discard_download(self) {
        remove_files(&self.path);
    }
}

/// Deletes the unfinished downloads of this process, which the user has cancelled.
pub fn discard_all_downloads() {
    OPENED_PATHS.lock().iter().for_each(|path| remove_files(path));
}

/// A file that cannot be deleted only takes space.
fn remove_files(path: &Path) {
    fs::remove_file(path.with_extension(CHECKPOINTS_EXTENSION)).ok();
    fs::remove_file(path).ok();
}

/// Opens and locks `path`. Its name is predictable, so it may be a link or another user's file.
fn open_own_file(path: &Path, mode: u32) -> io::Result<File> {
    let file = match create_file(path, mode) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => open_no_follow(path)?,
        file => file?,
    };
    let status = get_file_status(&file)?;
    try_lock_file(&file)?;
    // The process that held the lock may have renamed the file since it was opened here.
    let is_own = (status.kind, status.link_count) == (LocalKind::File, 1)
        && is_owned_by_user(&file)?
        && get_path_status(path)?.file_id == status.file_id;
    if is_own { Ok(file) } else { Err(io::Error::other(format!("{} is not this user's file", path.display()))) }
}
